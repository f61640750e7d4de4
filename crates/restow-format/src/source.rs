//! Where the bytes of blocks come from.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use restow_types::{BlockDescriptor, ContentHash, Error, Result};

use crate::{DataBlockReader, EncodedBlock};

/// The bytes of one block: in memory, in a container file or on another node.
pub trait BlockSource: Send + Sync {
    /// Returns one buffer per range. A range past the end of the block is an error.
    ///
    /// A call can cost a round trip, so readers batch their ranges. Readers verify checksums.
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>>;

    /// Returns true if reading a few more kilobytes than are needed costs next to nothing.
    fn is_local(&self) -> bool {
        false
    }

    /// Starts reading `range` from the disk without waiting, because [`Self::read_ranges`] will soon need it.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Makes the next reads come from the disk, and not from the system's page cache.
    fn evict_cached_pages(&self) {}

    /// Reports that the last read failed its checksum, and returns whether the next one reads another copy.
    fn report_corruption(&self) -> bool {
        false
    }
}

/// Reads `ranges` and passes them to `verify`, from each copy that `source` has until one is accepted.
pub fn read_verified_ranges<T>(
    source: &dyn BlockSource,
    ranges: &[Range<u64>],
    verify: impl Fn(Vec<Bytes>) -> Result<T>,
) -> Result<T> {
    loop {
        let result = verify(if ranges.is_empty() { Vec::new() } else { source.read_ranges(ranges)? });
        if result.is_ok() || !source.report_corruption() {
            return result;
        }
    }
}

impl BlockSource for Bytes {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let read_range = |range: &Range<u64>| {
            if range.start > range.end || range.end > self.len() as u64 {
                return Err(Error::corruption(format!(
                    "range {range:?} is outside a block of {} bytes",
                    self.len()
                )));
            }
            Ok(self.slice(range.start as usize..range.end as usize))
        };
        ranges.iter().map(read_range).collect()
    }

    fn is_local(&self) -> bool {
        true
    }
}

/// The blocks of one container.
pub trait BlockStore: Send + Sync {
    /// Called once per block in every scan, also when the block's metadata is cached, so it must be cheap.
    /// A missing block is an error, here or on the first read (invariant I9).
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>>;

    /// Returns a reader that the store keeps open, and that needs no cache.
    fn find_resident_block(&self, _block: &BlockDescriptor) -> Option<&DataBlockReader> {
        None
    }

    /// Returns true if opening and reading a block never wait.
    fn is_in_memory(&self) -> bool {
        false
    }
}

/// Blocks in memory, found by content hash.
#[derive(Clone, Debug, Default)]
pub struct MemoryBlockStore {
    blocks: HashMap<ContentHash, Arc<Bytes>>,
}

impl MemoryBlockStore {
    pub fn insert_block(&mut self, block: &EncodedBlock) {
        self.blocks.insert(block.fingerprint.hash, Arc::new(block.bytes.clone()));
    }
}

impl BlockStore for MemoryBlockStore {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        match self.blocks.get(&block.fingerprint.hash) {
            Some(bytes) => Ok(bytes.clone()),
            None => Err(Error::corruption(format!("block {} is not in the store", block.id))),
        }
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

/// Data blocks in memory, by the index of their ids. A scan reads their chunks in place, and caches nothing of them
/// that would outlast the store.
pub struct ResidentBlockStore(Vec<DataBlockReader>);

impl ResidentBlockStore {
    /// Scans verify no checksum of a chunk, so this process must have encoded `blocks` or checked their hashes.
    pub fn new<'a>(blocks: impl Iterator<Item = &'a EncodedBlock>) -> Result<Self> {
        blocks.map(DataBlockReader::from_verified_block).collect::<Result<_>>().map(Self)
    }
}

impl BlockStore for ResidentBlockStore {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        let source = self.find_resident_block(block).map(|reader| reader.source.clone());
        source.ok_or_else(|| Error::corruption(format!("block {} is not in the store", block.id)))
    }

    fn find_resident_block(&self, block: &BlockDescriptor) -> Option<&DataBlockReader> {
        self.0.get(block.id.index as usize)
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}
