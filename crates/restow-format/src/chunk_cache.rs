//! A byte-bounded cache of verified chunks and decoded dictionaries, which lets the scans of one block share reads.
//!
//! A lookup in a large hash table costs several misses of the CPU's caches, which is as much as filtering a chunk.
//! So a column's directory also has a [`SegmentSlot`] that points to each cached segment, until it is evicted.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_types::ContentHash;

use crate::encoding::{IndexedDictionary, prefetch_address};

const ESTIMATED_ENTRY_BYTES: u64 = 8 << 10;
/// The key, the entry and their allocations.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The read of a local segment that caches it.
const CACHING_READ_COUNT: u8 = 3;
/// The first hit in a slot, and then one in this many, is reported to the cache for its eviction policy.
const REPORTED_HIT_PERIOD: u8 = 64;

/// A block's hash, and the start and the end of the entry's bytes in it.
pub(crate) type Key = (ContentHash, u32, u32);

#[derive(Clone)]
pub(crate) enum Entry {
    Segment(Arc<CachedSegment>),
    Dictionary(Arc<IndexedDictionary>),
}

/// Consecutive chunks of one column.
pub(crate) struct CachedSegment {
    pub bytes: Arc<[u8]>,
    /// The slots of the column, and the index of the one that points to `bytes`.
    slot: Option<(Weak<[SegmentSlot]>, usize)>,
}

impl CachedSegment {
    pub fn new(bytes: Arc<[u8]>, slot: Option<(&Arc<[SegmentSlot]>, usize)>) -> Self {
        if let Some((slots, index)) = slot {
            *slots[index].0.lock() = SlotState { bytes: Some(bytes.clone()), use_count: 0 };
        }
        Self { bytes, slot: slot.map(|(slots, index)| (Arc::downgrade(slots), index)) }
    }
}

impl Drop for CachedSegment {
    fn drop(&mut self) {
        if let Some((slots, index)) = &self.slot
            && let Some(slots) = slots.upgrade()
        {
            let mut state = slots[*index].0.lock();
            if state.bytes.as_ref().is_some_and(|bytes| Arc::ptr_eq(bytes, &self.bytes)) {
                *state = SlotState::default();
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct SegmentSlot(Mutex<SlotState>);

#[derive(Default)]
struct SlotState {
    bytes: Option<Arc<[u8]>>,
    /// The hits since `bytes` was set, or else the reads since it was cleared.
    use_count: u8,
}

impl SegmentSlot {
    /// Returns the cached bytes, and whether to report this hit to the cache.
    #[inline]
    pub fn get_bytes(&self) -> Option<(Arc<[u8]>, bool)> {
        let mut state = self.0.lock();
        let bytes = state.bytes.clone()?;
        state.use_count = (state.use_count + 1) % REPORTED_HIT_PERIOD;
        Some((bytes, state.use_count == 1))
    }

    /// Starts loading the reference count of the cached bytes, which precedes them, into the CPU's caches.
    #[inline]
    pub fn prefetch_reference_count(&self) {
        if let Some(bytes) = &self.0.lock().bytes {
            prefetch_address(bytes.as_ptr().wrapping_sub(2 * size_of::<usize>()));
        }
    }

    /// Counts a read from the source, and returns whether that read should fill the cache.
    pub fn count_read(&self) -> bool {
        let mut state = self.0.lock();
        state.use_count = CACHING_READ_COUNT.min(state.use_count + 1);
        state.use_count == CACHING_READ_COUNT
    }
}

/// Points to the cached dictionary of a column, and counts the hits.
#[derive(Default)]
pub(crate) struct DictionarySlot(Mutex<Option<(Weak<IndexedDictionary>, u8)>>);

impl DictionarySlot {
    /// Returns `None` also for the hits that must be reported to the cache.
    #[inline]
    pub fn get_dictionary(&self) -> Option<Arc<IndexedDictionary>> {
        let mut state = self.0.lock();
        let (dictionary, use_count) = state.as_mut()?;
        *use_count = (*use_count + 1) % REPORTED_HIT_PERIOD;
        dictionary.upgrade().filter(|_| *use_count != 1)
    }

    /// Starts loading the dictionary's reference count and header into the CPU's caches.
    #[inline]
    pub fn prefetch_dictionary(&self) {
        if let Some((dictionary, _)) = &*self.0.lock() {
            prefetch_address(dictionary.as_ptr().cast::<usize>().wrapping_sub(2));
            prefetch_address(dictionary.as_ptr());
        }
    }

    pub fn set_dictionary(&self, dictionary: &Arc<IndexedDictionary>) {
        *self.0.lock() = Some((Arc::downgrade(dictionary), 1));
    }
}

#[derive(Clone)]
pub(crate) struct MemoryWeighter;

impl Weighter<Key, Entry> for MemoryWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        let byte_count = match entry {
            Entry::Segment(segment) => segment.bytes.len(),
            Entry::Dictionary(dictionary) => dictionary.get_memory_size(),
        };
        (ENTRY_OVERHEAD_BYTES + byte_count) as u64
    }
}

/// Its eviction policy keeps entries that were read twice when a long scan passes through.
pub(crate) type ChunkCache = Cache<Key, Entry, MemoryWeighter>;

pub(crate) fn create_chunk_cache(capacity_bytes: u64) -> ChunkCache {
    crate::cache::create_cache(capacity_bytes, ESTIMATED_ENTRY_BYTES, MemoryWeighter)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_keeps_no_bytes_that_the_cache_has_evicted() {
        let cache = create_chunk_cache(10_000);
        let slots: Arc<[SegmentSlot]> = (0..100).map(|_| SegmentSlot::default()).collect();
        for index in 0..slots.len() {
            let segment = CachedSegment::new(vec![0; 1000].into(), Some((&slots, index)));
            cache.insert((ContentHash::default(), index as u32, 0), Entry::Segment(segment.into()));
        }
        assert!((1..10).contains(&cache.len()));
        assert_eq!(slots.iter().filter_map(SegmentSlot::get_bytes).count(), cache.len());
    }
}
