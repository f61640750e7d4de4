//! Holds whole blocks in memory, so that a rewrite reads each once and not with a round trip per column.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_format::{BlockSource, BlockStore};
use restow_types::{BlockDescriptor, BlockId, Result};

use super::REWRITE_THREADS;
use crate::RemoteBlockStore;

const CONCURRENT_READ_COUNT: usize = 4;
/// A larger block is read in parts as usual, since round trips are little of its transfer time.
const MAX_PREFETCHED_BYTES: u64 = 16 << 20;

type PrefetchedBlocks = Arc<Mutex<HashMap<BlockId, Bytes>>>;

/// Clones share the prefetched blocks. The caller bounds their size.
#[derive(Clone)]
pub(super) struct PrefetchingStore {
    remote: RemoteBlockStore,
    blocks: PrefetchedBlocks,
}

impl PrefetchingStore {
    pub fn new(remote: RemoteBlockStore) -> Self {
        Self { remote, blocks: Arc::default() }
    }

    pub fn to_empty(&self) -> Self {
        Self::new(self.remote.clone())
    }

    /// Also serves the sources that are already open.
    pub async fn prefetch_blocks(&self, blocks: Vec<Arc<BlockDescriptor>>) -> Result<()> {
        let blocks = blocks.into_iter().filter(|block| block.fingerprint.length <= MAX_PREFETCHED_BYTES);
        let mut reads = Vec::new();
        for block in blocks {
            let store = self.clone();
            reads.push(REWRITE_THREADS.run_job(move || {
                let range = 0..block.fingerprint.length;
                let buffers = store.remote.open_block(&block)?.read_ranges(&[range])?;
                store.blocks.lock().extend(buffers.into_iter().map(|bytes| (block.id, bytes)));
                Ok(())
            }));
        }
        stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
    }
}

impl BlockStore for PrefetchingStore {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        let remote = self.remote.open_block(block)?;
        Ok(Arc::new(PrefetchedSource { id: block.id, remote, blocks: self.blocks.clone() }))
    }
}

struct PrefetchedSource {
    id: BlockId,
    remote: Arc<dyn BlockSource>,
    blocks: PrefetchedBlocks,
}

impl BlockSource for PrefetchedSource {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let bytes = self.blocks.lock().get(&self.id).cloned();
        bytes.map_or_else(|| self.remote.read_ranges(ranges), |bytes| bytes.read_ranges(ranges))
    }

    /// A damaged copy is discarded. The remote source then finds out which replica has the damage.
    fn report_damage(&self) -> bool {
        let was_prefetched = self.blocks.lock().remove(&self.id).is_some();
        was_prefetched || self.remote.report_damage()
    }
}
