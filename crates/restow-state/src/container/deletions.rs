//! The deletions that a container holds. Their blocks are in no manifest, and stay as long as the container.

use std::ops::RangeInclusive;

use restow_types::{BlockFingerprint, BlockId, ContainerVersion, RowIdSet};
use serde::{Deserialize, Serialize};

use super::{ContainerState, Rejection};
use crate::table::DeletionSummary;

/// The leader merges this many small blocks into one.
const MERGED_BLOCK_COUNT: usize = 32;
/// Readers fetch the newest blocks right after their commits, and would otherwise decode a merged block for each.
const UNMERGED_BLOCK_COUNT: usize = 16;
const MAX_SMALL_BLOCK_BYTES: u64 = 512 << 10;

/// What makes an append a change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    /// Blocks of the commit's upload. The commit sets their `versions`.
    pub deletion_blocks: Vec<DeletionBlock>,
    /// For the receipt, in which an updated row counts once.
    pub row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionBlock {
    pub id: BlockId,
    pub fingerprint: BlockFingerprint,
    /// Those of the changes whose deletions it has.
    pub versions: RangeInclusive<ContainerVersion>,
    /// See [`DeletionSummary::targets`].
    pub targets: RowIdSet,
    /// Whether it is an archive of uploaded blocks, each with its version.
    pub is_merged: bool,
}

impl ContainerState {
    /// In the order of their commits.
    pub fn get_deletion_blocks(&self) -> &[DeletionBlock] {
        &self.deletion_blocks
    }

    pub fn find_deletion_block(&self, id: BlockId) -> Option<&DeletionBlock> {
        self.deletion_blocks.iter().rfind(|block| block.id == id)
    }

    /// Returns consecutive small blocks, if there are enough for a merge.
    pub fn plan_deletion_merge(&self) -> Option<&[DeletionBlock]> {
        let older_blocks =
            &self.deletion_blocks[..self.deletion_blocks.len().checked_sub(UNMERGED_BLOCK_COUNT)?];
        let mut runs = older_blocks.split(|block| block.fingerprint.length > MAX_SMALL_BLOCK_BYTES);
        runs.find_map(|run| run.get(..MERGED_BLOCK_COUNT))
    }

    pub(super) fn summarize_deletions(&self) -> Option<Box<DeletionSummary>> {
        let version = self.get_version().min(*self.deletion_blocks.last()?.versions.end());
        let targets = self.deletion_blocks.iter().map(|block| &block.targets).collect();
        Some(Box::new(DeletionSummary { version, targets }))
    }

    pub(super) fn add_deletion_blocks(&mut self, blocks: Vec<DeletionBlock>, version: ContainerVersion) {
        self.deletion_blocks
            .extend(blocks.into_iter().map(|block| DeletionBlock { versions: version..=version, ..block }));
    }

    pub(super) fn merge_deletion_blocks(
        &mut self,
        block: DeletionBlock,
        replaced_blocks: &[BlockId],
    ) -> Result<(), Rejection> {
        if !self.closed_uploads.close(block.id.upload) {
            return Err(Rejection::UploadClosed(block.id.upload));
        }
        let mut runs = self.deletion_blocks.windows(replaced_blocks.len().max(1));
        let start =
            runs.position(|run| run.iter().map(|block| &block.id).eq(replaced_blocks)).ok_or_else(|| {
                Rejection::Invalid(format!("the deletion blocks that {} replaces have changed", block.id))
            })?;
        self.deletion_blocks.splice(start..start + replaced_blocks.len(), [block]);
        Ok(())
    }
}
