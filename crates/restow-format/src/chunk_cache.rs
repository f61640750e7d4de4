//! A byte-bounded cache of verified chunks and decoded dictionaries, which lets the scans of one block share reads.

use arrow::array::ArrayRef;
use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_types::ContentHash;

const ESTIMATED_ENTRY_BYTES: u64 = 8 << 10;
/// The key, the entry and their allocations.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// A block's hash, and the start and the end of the entry's bytes in it.
pub(crate) type Key = (ContentHash, u32, u32);

#[derive(Clone)]
pub(crate) enum Entry {
    /// Consecutive chunks of one column.
    Segment(Bytes),
    Dictionary(ArrayRef),
}

#[derive(Clone)]
pub(crate) struct MemoryWeighter;

impl Weighter<Key, Entry> for MemoryWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        let byte_count = match entry {
            Entry::Segment(bytes) => bytes.len(),
            Entry::Dictionary(array) => array.get_buffer_memory_size(),
        };
        (ENTRY_OVERHEAD_BYTES + byte_count) as u64
    }
}

/// Its eviction policy keeps entries that were read twice when a long scan passes through.
pub(crate) type ChunkCache = Cache<Key, Entry, MemoryWeighter>;

pub(crate) fn create_chunk_cache(capacity_bytes: u64) -> ChunkCache {
    crate::cache::create_cache(capacity_bytes, ESTIMATED_ENTRY_BYTES, MemoryWeighter)
}
