//! Commits whose block descriptors take several log entries. The descriptor of a block of 1,024 columns has 140 KB.

use std::sync::Arc;

use restow_types::{BlockDescriptor, BlockId, ContentHash, UploadId, serialize};

use super::{Commit, CommitReceipt, ContainerCommand, ContainerState, Rejection};

/// A log keeps its latest 256 entries whatever their size, and they must stay far below its limit.
const TARGET_ENTRY_BYTES: usize = 1 << 20;

impl ContainerCommand {
    /// Returns the commands to apply first, in order, and the one that then has the effect and the outcome of `self`.
    pub fn split_commit(mut self) -> (Vec<Self>, Self) {
        let Some(commit) = self.get_commit_mut() else { return (Vec::new(), self) };
        let mut stages = Vec::new();
        let mut staged_blocks = Vec::new();
        let mut byte_count = 0;
        for block in std::mem::take(&mut commit.added_blocks) {
            if byte_count >= TARGET_ENTRY_BYTES {
                let blocks = std::mem::take(&mut commit.added_blocks);
                staged_blocks.extend(blocks.iter().map(|block| (block.id, block.fingerprint.hash)));
                stages.push(Self::StageDescriptors { upload: commit.upload, blocks });
                byte_count = 0;
            }
            byte_count += serialize(&block).len();
            commit.added_blocks.push(block);
        }
        if stages.is_empty() {
            (stages, self)
        } else {
            (stages, Self::CommitStaged { staged_blocks, command: Box::new(self) })
        }
    }

    fn get_commit_mut(&mut self) -> Option<&mut Commit> {
        match self {
            Self::Commit(commit) | Self::CommitPurge(commit) | Self::CommitAppend { commit, .. } => {
                Some(commit)
            }
            _ => None,
        }
    }
}

impl ContainerState {
    pub(super) fn stage_descriptors(
        &mut self,
        upload: UploadId,
        blocks: Vec<BlockDescriptor>,
    ) -> Result<(), Rejection> {
        if self.is_upload_closed(upload) {
            return Err(Rejection::UploadClosed(upload));
        }
        self.staged_descriptors.entry(upload).or_default().extend(blocks.into_iter().map(Arc::new));
        Ok(())
    }

    pub(super) fn discard_closed_descriptors(&mut self) {
        self.staged_descriptors.retain(|upload, _| !self.closed_uploads.contains(*upload));
    }

    pub(super) fn commit_staged(
        &mut self,
        term: u64,
        staged_blocks: &[(BlockId, ContentHash)],
        mut command: ContainerCommand,
    ) -> Result<Option<CommitReceipt>, Rejection> {
        if let Some(commit) = command.get_commit_mut() {
            let descriptors = self.staged_descriptors.remove(&commit.upload).unwrap_or_default();
            // A part of the blocks must never commit.
            if !descriptors
                .iter()
                .map(|block| (block.id, block.fingerprint.hash))
                .eq(staged_blocks.iter().copied())
            {
                self.closed_uploads.close(commit.upload);
            }
            commit.added_blocks.splice(..0, descriptors.into_iter().map(Arc::unwrap_or_clone));
        }
        self.apply(term, command)
    }
}
