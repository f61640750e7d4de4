//! Remembers the zones in which a filter matched nothing, so that a repeat of the filter skips them.
//!
//! An entry is a fact about immutable bytes, so nothing invalidates it. Its key has the block's hash, and the
//! filter with its column ids, its resolved constants and the hashes of its programs; no name is part of it. A
//! zone is recorded only once every row of it has been tested by that filter and by nothing else.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_sandbox::Program;
use restow_types::{ContentHash, serialize};

use crate::ScanPlan;

const CAPACITY_BYTES: u64 = 32 << 20;
/// What an entry takes apart from its bits.
const ENTRY_BYTES: u64 = 160;
/// With fewer zones than this, testing constants costs little more than an entry does.
pub(crate) const MIN_CACHED_ZONE_COUNT: usize = 8;

/// The filter's hash, the block's hash, and the `_row_id` of the block's local offset 0.
type Key = (ContentHash, ContentHash, i64);

/// The serialized filter and the hashes of its programs. Most scans never need their hash.
pub(crate) struct FilterIdentity(Vec<u8>, OnceLock<ContentHash>);

impl FilterIdentity {
    /// Returns `None` for a plan that has no filter or must read every zone.
    pub fn new(plan: &ScanPlan, programs: &[Arc<Program>]) -> Option<Self> {
        let filter = plan.filter.as_ref().filter(|_| plan.use_pruning)?;
        let program_hashes: Vec<_> = programs.iter().map(|program| program.get_hash()).collect();
        Some(Self(serialize(&(filter, program_hashes)), OnceLock::new()))
    }

    pub fn get_hash(&self) -> ContentHash {
        *self.1.get_or_init(|| ContentHash::compute(&self.0))
    }
}

/// One bit for each zone of a block, set if the zone has no match.
pub(crate) struct EmptyZones(Box<[AtomicU64]>);

impl EmptyZones {
    pub fn contains(&self, zone: usize) -> bool {
        self.0[zone / 64].load(Ordering::Relaxed) >> (zone % 64) & 1 == 1
    }

    pub fn insert(&self, zone: usize) {
        self.0[zone / 64].fetch_or(1 << (zone % 64), Ordering::Relaxed);
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Arc<EmptyZones>> for EntryWeighter {
    fn weight(&self, _: &Key, zones: &Arc<EmptyZones>) -> u64 {
        ENTRY_BYTES + size_of_val(&*zones.0) as u64
    }
}

pub(crate) struct FilterCache(Cache<Key, Arc<EmptyZones>, EntryWeighter>);

impl FilterCache {
    pub fn new() -> Self {
        Self(Cache::with_weighter((CAPACITY_BYTES / ENTRY_BYTES) as usize, CAPACITY_BYTES, EntryWeighter))
    }

    pub fn get_or_create(&self, key: Key, zone_count: usize) -> Arc<EmptyZones> {
        self.0.get(&key).unwrap_or_else(|| {
            let zones =
                Arc::new(EmptyZones((0..zone_count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect()));
            self.0.insert(key, zones.clone());
            zones
        })
    }
}
