//! The blocks of one container version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BlockDescriptor, BlockId, ContainerVersion, ContentHash, DataBlockInfo, IndexBlockInfo};

/// The blocks that are live at one container version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: ContainerVersion,
    /// A hash chain over every commit up to `version`.
    pub hash: ContentHash,
    pub row_count: u64,
    /// Sorted by id, so that a position in this list means the same on every replica.
    pub blocks: Vec<Arc<BlockDescriptor>>,
}

impl Manifest {
    pub fn find_block(&self, id: BlockId) -> Option<&Arc<BlockDescriptor>> {
        self.blocks.binary_search_by_key(&id, |block| block.id).ok().map(|index| &self.blocks[index])
    }

    pub fn iter_data_blocks(&self) -> impl Iterator<Item = (&Arc<BlockDescriptor>, &DataBlockInfo)> {
        self.blocks.iter().filter_map(|block| Some((block, block.as_data()?)))
    }

    pub fn iter_index_blocks(&self) -> impl Iterator<Item = (&Arc<BlockDescriptor>, &IndexBlockInfo)> {
        self.blocks.iter().filter_map(|block| Some((block, block.as_index()?)))
    }
}
