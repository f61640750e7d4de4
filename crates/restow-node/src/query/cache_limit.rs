//! Shrinks the block caches by what the uses without a budget take: replica state, Raft logs and connections.
//!
//! Those cannot be rejected or evicted, so the node measures its resident size instead of accounting for them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_format::BlockCache;

use crate::process::kernel_stalls::start_heap_collapse;
use crate::process::memory::{MemoryLimit, MemoryUse, read_resident_bytes};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Past this share of the limit all threads release their free memory, which costs page faults, at each check.
const PRESSURE_SHARE: f64 = 0.5;
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Below that share they do so after the node has grown by this much, since idle threads would keep theirs forever.
const RELEASE_GROWTH_BYTES: u64 = 64 << 20;
/// They wait until it has kept that growth for this long. A large query reuses what it frees, and zeroing those pages again
/// took a third of its time.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
/// Between two checks, jobs on wide rows can free this much without reusing it. So freed pages are purged at once while
/// the node is closer than that to its limit, or past [`TARGET_SHARE`].
const PURGE_HEADROOM_BYTES: u64 = 128 << 20;
/// Purging lowers the resident size that caused it, so it goes on for this long.
const PURGE_DURATION: Duration = Duration::from_secs(10);
/// The rest of the limit, but at least this many bytes, is for what grows between two checks, as when a rebuild starts.
const TARGET_SHARE: f64 = 0.85;
const MIN_HEADROOM_BYTES: u64 = 64 << 20;
/// The caches keep a tenth of their capacity, without which every page would parse its blocks again.
const MIN_CAPACITY_DIVISOR: u64 = 10;
/// A node uses huge pages once its caches have this size, which shows that it serves queries.
const HUGE_PAGE_CACHE_BYTES: u64 = 16 << 20;
/// Huge pages add up to 200 MiB, which a smaller limit cannot spare.
const HUGE_PAGE_LIMIT_BYTES: u64 = 1 << 30;

pub(super) async fn limit_caches(memory: MemoryLimit, cache: Arc<BlockCache>) {
    let full_capacities = [MemoryUse::MetadataCache, MemoryUse::ChunkCache].map(|it| memory.get_share(it));
    let mut current_capacities = full_capacities;
    let mut min_resident_bytes = u64::MAX;
    let target_bytes =
        ((memory.get_bytes() as f64 * TARGET_SHARE) as u64).min(memory.get_bytes() - MIN_HEADROOM_BYTES);
    let purge_threshold_bytes = target_bytes.min(memory.get_bytes().saturating_sub(PURGE_HEADROOM_BYTES));
    let mut growth_time = None;
    let mut purge_end_time = None;
    let mut has_huge_pages = false;
    let mut is_heap_collapsed = false;
    // Before any load, since the kernel's work for it waits for every core.
    if memory.get_bytes() >= HUGE_PAGE_LIMIT_BYTES {
        std::thread::spawn(restow_allocator::collapse_hot_code);
    }
    while let Some(mut resident_bytes) = read_resident_bytes() {
        if resident_bytes > purge_threshold_bytes {
            if purge_end_time.replace(Instant::now() + PURGE_DURATION).is_none() {
                let _ = tokio::task::spawn_blocking(|| restow_allocator::set_immediate_purge(true)).await;
            }
        } else if purge_end_time.take_if(|time| *time <= Instant::now()).is_some() {
            restow_allocator::set_immediate_purge(false);
        }
        let uses_huge_pages = purge_end_time.is_none()
            && memory.get_bytes() >= HUGE_PAGE_LIMIT_BYTES
            && (has_huge_pages || cache.get_used_bytes() >= HUGE_PAGE_CACHE_BYTES);
        if std::mem::replace(&mut has_huge_pages, uses_huge_pages) != uses_huge_pages {
            restow_allocator::set_huge_pages(uses_huge_pages);
            if uses_huge_pages && !std::mem::replace(&mut is_heap_collapsed, true) {
                start_heap_collapse((memory.get_bytes() as f64 * PRESSURE_SHARE) as u64);
            }
        }
        let has_pressure = resident_bytes as f64 > memory.get_bytes() as f64 * PRESSURE_SHARE;
        min_resident_bytes = min_resident_bytes.min(resident_bytes);
        let has_grown = resident_bytes - min_resident_bytes > RELEASE_GROWTH_BYTES;
        growth_time = has_grown.then(|| growth_time.unwrap_or_else(Instant::now));
        if has_pressure || growth_time.is_some_and(|time| time.elapsed() >= RELEASE_DELAY) {
            let _ = tokio::task::spawn_blocking(restow_allocator::release_free_memory).await;
            resident_bytes = read_resident_bytes().unwrap_or(resident_bytes);
            min_resident_bytes = resident_bytes;
        }
        let other_bytes = resident_bytes.saturating_sub(cache.get_used_bytes());
        let free_bytes = target_bytes.saturating_sub(other_bytes);
        let capacities = compute_capacities(free_bytes, full_capacities);
        if capacities != current_capacities {
            if capacities == compute_capacities(0, full_capacities) {
                let other_mib = other_bytes >> 20;
                let limit_mib = memory.get_bytes() >> 20;
                tracing::warn!(
                    "the node uses {other_mib} MiB beside its caches, and its memory limit is {limit_mib} MiB; raise \
                     memory_limit or add nodes"
                );
            }
            let (cache, [metadata_bytes, chunk_bytes]) = (cache.clone(), capacities);
            let _ =
                tokio::task::spawn_blocking(move || cache.set_capacities(metadata_bytes, chunk_bytes)).await;
            current_capacities = capacities;
        }
        let is_near_limit = has_pressure || resident_bytes + PURGE_HEADROOM_BYTES > purge_threshold_bytes;
        tokio::time::sleep(if is_near_limit { PRESSURE_CHECK_INTERVAL } else { CHECK_INTERVAL }).await;
    }
}

/// Divides `free_bytes` between the metadata cache and the chunk cache. The chunk cache shrinks first, because
/// parsing a block's metadata again costs far more for each byte than reading a chunk again.
fn compute_capacities(free_bytes: u64, [full_metadata_bytes, full_chunk_bytes]: [u64; 2]) -> [u64; 2] {
    let clamp_capacity =
        |bytes: u64, full_bytes: u64| bytes.clamp(full_bytes / MIN_CAPACITY_DIVISOR, full_bytes);
    let chunk_bytes = clamp_capacity(free_bytes.saturating_sub(full_metadata_bytes), full_chunk_bytes);
    [clamp_capacity(free_bytes.saturating_sub(chunk_bytes), full_metadata_bytes), chunk_bytes]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chunk_cache_shrinks_before_the_metadata_cache_and_both_keep_a_minimum() {
        let capacities =
            [1000, 300, 150, 100, 0].map(|free_bytes| compute_capacities(free_bytes, [100, 200]));
        assert_eq!(capacities, [[100, 200], [100, 200], [100, 50], [80, 20], [10, 20]]);
    }
}
