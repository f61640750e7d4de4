//! A byte-bounded cache of verified chunks, which lets the scans of one block share reads and decoding.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_types::{ContentHash, Result};

use crate::{BlockSource, Section, read_sections};

const ESTIMATED_CHUNK_BYTES: u64 = 8 << 10;
/// The key, the entry and their allocations.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Decoded values are several times larger than their chunk, and slower to read from memory than to decode
/// again unless they stay in the processor's caches. So they are kept only for a chunk that is decoded this often.
const POPULAR_DECODE_COUNT: u32 = 8;
const POPULAR_DECODE_WINDOW: Duration = Duration::from_millis(100);

/// A block's hash, and the offset of the chunk in it.
type Key = (ContentHash, u32);

#[derive(Debug)]
pub(crate) struct CachedChunk {
    pub bytes: Bytes,
    values: Option<ArrayRef>,
    /// The start of the current window, and the full decodes in it.
    recent_decodes: Mutex<(Instant, u32)>,
    cache: Weak<ChunkCache>,
    key: Key,
}

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<Key, Arc<CachedChunk>> for MemoryWeighter {
    fn weight(&self, _: &Key, chunk: &Arc<CachedChunk>) -> u64 {
        let decoded_bytes = chunk.values.as_ref().map_or(0, |values| values.get_buffer_memory_size());
        (ENTRY_OVERHEAD_BYTES + chunk.bytes.len() + decoded_bytes) as u64
    }
}

/// Its eviction policy keeps chunks that were read twice when a long scan passes through.
pub(crate) struct ChunkCache(Cache<Key, Arc<CachedChunk>, MemoryWeighter>);

impl ChunkCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let estimated_count = (capacity_bytes / ESTIMATED_CHUNK_BYTES).max(1) as usize;
        Self(Cache::with_weighter(estimated_count, capacity_bytes, MemoryWeighter))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.weight()
    }

    /// Returns `sections` of the block with `hash`, and reads the missing ones with one call to `source`.
    pub fn read_chunks(
        self: &Arc<Self>,
        hash: ContentHash,
        source: &dyn BlockSource,
        sections: &[Section],
    ) -> Result<Vec<Arc<CachedChunk>>> {
        let mut chunks: Vec<_> = sections.iter().map(|section| self.0.get(&(hash, section.offset))).collect();
        let missing: Vec<_> = sections
            .iter()
            .zip(&chunks)
            .filter(|(_, chunk)| chunk.is_none())
            .map(|(section, _)| *section)
            .collect();
        if !missing.is_empty() {
            let empty_slots = chunks.iter_mut().filter(|chunk| chunk.is_none());
            for ((slot, section), bytes) in empty_slots.zip(&missing).zip(read_sections(source, &missing)?) {
                // A slice would keep its whole read buffer alive.
                *slot = Some(self.insert_chunk((hash, section.offset), Bytes::copy_from_slice(&bytes), None));
            }
        }
        Ok(chunks.into_iter().flatten().collect())
    }

    fn insert_chunk(self: &Arc<Self>, key: Key, bytes: Bytes, values: Option<ArrayRef>) -> Arc<CachedChunk> {
        let (recent_decodes, cache) = (Mutex::new((Instant::now(), 0)), Arc::downgrade(self));
        let chunk = Arc::new(CachedChunk { bytes, values, recent_decodes, cache, key });
        self.0.insert(key, chunk.clone());
        chunk
    }
}

impl CachedChunk {
    /// Returns all values of the chunk, and keeps the output of `decode` if the chunk is popular.
    pub fn share_values(&self, decode: impl FnOnce() -> Result<ArrayRef>) -> Result<ArrayRef> {
        if let Some(values) = &self.values {
            return Ok(values.clone());
        }
        let (values, now) = (decode()?, Instant::now());
        let mut recent = self.recent_decodes.lock();
        let is_same_window = now.saturating_duration_since(recent.0) < POPULAR_DECODE_WINDOW;
        *recent = if is_same_window { (recent.0, recent.1 + 1) } else { (now, 1) };
        if recent.1 == POPULAR_DECODE_COUNT
            && let Some(cache) = self.cache.upgrade()
        {
            cache.insert_chunk(self.key, self.bytes.clone(), Some(values.clone()));
        }
        Ok(values)
    }
}
