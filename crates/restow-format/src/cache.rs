//! A byte-bounded cache of parsed block metadata, and optionally of chunks.

use std::collections::HashSet;
use std::hash::Hash;
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use restow_types::{BlockDescriptor, BlockFingerprint, ContentHash, Result};

use crate::chunk_cache::{ChunkCache, create_chunk_cache};
use crate::{BlockKind, BlockSource, BlockStore, DataBlockMetadata, DataBlockReader};

const ESTIMATED_ENTRY_BYTES: u64 = 16 << 10;
/// A shard rejects an entry that is nearly as large as itself, and an entry can have several megabytes.
const MIN_SHARD_BYTES: u64 = 32 << 20;
const MAX_SHARD_COUNT: u64 = 64;

/// A block has one entry for each use. Every lookup probes the key filters of many blocks and opens few of them, so
/// the large directories of those few must not evict the filters.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum MetadataUse {
    Reading,
    IndexHeader,
}

type Key = (ContentHash, MetadataUse);

/// The metadata, and its size when it was last weighed.
///
/// It holds no [`BlockSource`]: blocks of different containers can have equal bytes, and one of them can be freed
/// while the other is being read.
type Entry = (Arc<DataBlockMetadata>, u64);

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<Key, Entry> for MemoryWeighter {
    fn weight(&self, _: &Key, (_, byte_count): &Entry) -> u64 {
        *byte_count
    }
}

pub(crate) fn create_cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    capacity_bytes: u64,
    estimated_entry_bytes: u64,
    weighter: W,
) -> Cache<K, V, W> {
    let options = OptionsBuilder::new()
        .shards(1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2())
        .estimated_items_capacity((capacity_bytes / estimated_entry_bytes).max(1) as usize)
        .weight_capacity(capacity_bytes)
        .build();
    Cache::with_options(
        options.expect("both capacities are set"),
        weighter,
        Default::default(),
        Default::default(),
    )
}

/// Entries are keyed by content hash (invariant I2).
pub struct BlockCache {
    entries: Arc<Cache<Key, Entry, MemoryWeighter>>,
    chunks: Option<Arc<ChunkCache>>,
}

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            entries: Arc::new(create_cache(capacity_bytes, ESTIMATED_ENTRY_BYTES, MemoryWeighter)),
            chunks: None,
        }
    }

    /// Makes the readers that this cache opens share their chunks, in another `capacity_bytes`.
    pub fn with_chunk_cache(self, capacity_bytes: u64) -> Self {
        Self { chunks: Some(Arc::new(create_chunk_cache(capacity_bytes))), ..self }
    }

    /// Returns metadata of an index block of `kind`, for its header. Opens the block only on a miss.
    pub fn load_index_metadata(
        &self,
        store: &dyn BlockStore,
        block: &BlockDescriptor,
        kind: BlockKind,
    ) -> Result<Arc<DataBlockMetadata>> {
        self.load_metadata(&block.fingerprint, kind, MetadataUse::IndexHeader, || store.open_block(block))
    }

    /// Concurrent misses each read their own source, so a slow source delays only its own reader.
    fn load_metadata(
        &self,
        fingerprint: &BlockFingerprint,
        kind: BlockKind,
        metadata_use: MetadataUse,
        open_source: impl FnOnce() -> Result<Arc<dyn BlockSource>>,
    ) -> Result<Arc<DataBlockMetadata>> {
        let key = (fingerprint.hash, metadata_use);
        if let Some((metadata, _)) = self.entries.get(&key) {
            return Ok(metadata);
        }
        let mut metadata = DataBlockMetadata::read(&*open_source()?, fingerprint, kind)?;
        // Most scans load few of the directories, so each is charged when it is loaded.
        let entries = Arc::downgrade(&self.entries);
        metadata.growth_listener = Some(Box::new(move || {
            if let Some(entries) = entries.upgrade()
                && let Some((metadata, _)) = entries.peek(&key)
            {
                let byte_count = metadata.get_memory_size() as u64;
                let _ = entries.replace(key, (metadata, byte_count), true);
            }
        }));
        let metadata = Arc::new(metadata);
        self.entries.insert(key, (metadata.clone(), metadata.get_memory_size() as u64));
        Ok(metadata)
    }

    /// Starts reading the footer of a data block, unless its metadata is cached.
    pub fn prefetch_metadata(&self, store: &dyn BlockStore, block: &BlockDescriptor) -> Result<()> {
        let BlockFingerprint { hash, length, footer_length, .. } = block.fingerprint;
        if !self.entries.contains_key(&(hash, MetadataUse::Reading)) {
            store.open_block(block)?.prefetch_range(length.saturating_sub(footer_length.into())..length);
        }
        Ok(())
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
        let metadata =
            self.load_metadata(&block.fingerprint, kind, MetadataUse::Reading, || Ok(source.clone()))?;
        let chunk_cache = self.chunks.clone().map(|chunks| (chunks, block.fingerprint.hash));
        Ok(DataBlockReader::new(metadata, source).with_chunk_cache(chunk_cache))
    }

    /// Changes the capacities, and evicts what no longer fits.
    pub fn set_capacities(&self, metadata_bytes: u64, chunk_bytes: u64) {
        self.entries.set_capacity(metadata_bytes);
        self.chunks.iter().for_each(|chunks| chunks.set_capacity(chunk_bytes));
    }

    /// Evicts everything about the blocks with these hashes, in time linear in the cache's size.
    pub fn remove_blocks(&self, hashes: &HashSet<ContentHash>) {
        self.entries.retain(|(hash, _), _| !hashes.contains(hash));
        self.chunks.iter().for_each(|chunks| chunks.retain(|(hash, ..), _| !hashes.contains(hash)));
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.weight() + self.chunks.as_ref().map_or(0, |chunks| chunks.weight())
    }
}
