//! Shrinks the block caches by what the uses without a budget take: replica state, Raft logs and connections.
//!
//! Those cannot be refused or evicted, so the node measures its resident size instead of accounting for them.

use std::sync::Arc;
use std::time::Duration;

use restow_format::BlockCache;

use crate::memory::{MemoryLimit, MemoryUse, read_resident_bytes};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Past this share of the limit the node releases its free memory, which costs page faults, and checks more often.
const PRESSURE_SHARE: f64 = 0.5;
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The rest of the limit is for what grows between two checks.
const TARGET_SHARE: f64 = 0.85;
/// The caches keep this share of their capacity, without which every page would parse its blocks again.
const MIN_CAPACITY_SHARE: f64 = 0.1;

pub(super) async fn limit_caches(memory: MemoryLimit, cache: Arc<BlockCache>) {
    let [metadata_bytes, chunk_bytes] =
        [MemoryUse::MetadataCache, MemoryUse::ChunkCache].map(|it| memory.get_share(it));
    let mut current_share = 1.0;
    while let Some(mut resident_bytes) = read_resident_bytes() {
        let has_pressure = resident_bytes as f64 > memory.get_bytes() as f64 * PRESSURE_SHARE;
        if has_pressure {
            let _ = tokio::task::spawn_blocking(restow_allocator::release_free_memory).await;
            resident_bytes = read_resident_bytes().unwrap_or(resident_bytes);
        }
        let other_bytes = resident_bytes.saturating_sub(cache.get_used_bytes());
        let share = compute_capacity_share(memory.get_bytes(), other_bytes, metadata_bytes + chunk_bytes);
        if share != current_share {
            if share == MIN_CAPACITY_SHARE {
                let (other_mib, limit_mib) = (other_bytes >> 20, memory.get_bytes() >> 20);
                tracing::warn!(
                    "the node uses {other_mib} MiB beside its caches, and its memory limit is {limit_mib} MiB; raise \
                     memory_limit or add nodes"
                );
            }
            let (cache, scale) = (cache.clone(), move |bytes: u64| (bytes as f64 * share) as u64);
            let resize = move || cache.set_capacities(scale(metadata_bytes), scale(chunk_bytes));
            let _ = tokio::task::spawn_blocking(resize).await;
            current_share = share;
        }
        tokio::time::sleep(if has_pressure { PRESSURE_CHECK_INTERVAL } else { CHECK_INTERVAL }).await;
    }
}

fn compute_capacity_share(limit_bytes: u64, other_bytes: u64, full_capacity_bytes: u64) -> f64 {
    let free_bytes = limit_bytes as f64 * TARGET_SHARE - other_bytes as f64;
    (free_bytes / full_capacity_bytes as f64).clamp(MIN_CAPACITY_SHARE, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caches_yield_to_other_uses_down_to_a_minimum() {
        let shares = [0, 550, 700, 2000].map(|other_bytes| compute_capacity_share(1000, other_bytes, 300));
        assert_eq!(shares, [1.0, 1.0, 0.5, MIN_CAPACITY_SHARE]);
    }
}
