//! A byte-bounded cache of parsed block metadata, and optionally of chunks.

use std::any::{Any, TypeId};
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_types::{BlockDescriptor, ContentHash, Error, Result};

use crate::chunk_cache::{ChunkCache, create_chunk_cache};
use crate::{BlockKind, BlockStore, DataBlockMetadata, DataBlockReader};

const ESTIMATED_ENTRY_BYTES: u64 = 16 << 10;

/// What is parsed from a block: a function of its bytes alone.
///
/// An entry must not hold a [`crate::BlockSource`]. Blocks of different containers can have equal bytes, and
/// one of them can be freed while the other is being read.
pub trait CacheEntry: Any + Send + Sync {
    /// Returns the bytes of memory that the entry holds once all its lazy parts are loaded.
    fn get_memory_size(&self) -> usize;
}

type Key = (ContentHash, TypeId);

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<Key, Arc<dyn CacheEntry>> for MemoryWeighter {
    fn weight(&self, _: &Key, entry: &Arc<dyn CacheEntry>) -> u64 {
        (size_of::<Key>() + entry.get_memory_size()) as u64
    }
}

/// Entries of any type, keyed by content hash (invariant I2).
pub struct BlockCache {
    entries: Cache<Key, Arc<dyn CacheEntry>, MemoryWeighter>,
    chunks: Option<Arc<ChunkCache>>,
}

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let estimated_count = (capacity_bytes / ESTIMATED_ENTRY_BYTES).max(1) as usize;
        Self { entries: Cache::with_weighter(estimated_count, capacity_bytes, MemoryWeighter), chunks: None }
    }

    /// Makes the readers that this cache opens share their chunks, in another `capacity_bytes`.
    pub fn with_chunk_cache(self, capacity_bytes: u64) -> Self {
        Self { chunks: Some(Arc::new(create_chunk_cache(capacity_bytes))), ..self }
    }

    /// Returns the `T` of the block with `hash`, and calls `load` on a miss.
    ///
    /// Concurrent misses each call their own `load`, so a slow source delays only its own reader.
    pub fn get_or_load<T: CacheEntry>(
        &self,
        hash: ContentHash,
        load: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let key = (hash, TypeId::of::<T>());
        if let Some(entry) = self.entries.get(&key) {
            let entry: Arc<dyn Any + Send + Sync> = entry;
            return entry.downcast().map_err(|_| Error::internal("a cache entry has the wrong type"));
        }
        let entry = Arc::new(load()?);
        self.entries.insert(key, entry.clone());
        Ok(entry)
    }

    /// Opens a data block of `store` with cached metadata.
    pub fn open_data_block(
        &self,
        store: &dyn BlockStore,
        block: &BlockDescriptor,
    ) -> Result<DataBlockReader> {
        self.open_columnar_block(store, block, BlockKind::Data)
    }

    /// Opens a block of `kind` that a [`crate::DataBlockWriter`] wrote.
    pub fn open_columnar_block(
        &self,
        store: &dyn BlockStore,
        block: &BlockDescriptor,
        kind: BlockKind,
    ) -> Result<DataBlockReader> {
        let source = store.open_block(block)?;
        let metadata = self.get_or_load(block.fingerprint.hash, || {
            DataBlockMetadata::read(source.as_ref(), &block.fingerprint, kind)
        })?;
        let chunk_cache = self.chunks.clone().map(|chunks| (chunks, block.fingerprint.hash));
        Ok(DataBlockReader::new(metadata, source).with_chunk_cache(chunk_cache))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.weight() + self.chunks.as_ref().map_or(0, |chunks| chunks.weight())
    }
}
