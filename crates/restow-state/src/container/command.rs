//! The entries of a container's log, and their outcomes.

use serde::{Deserialize, Serialize};

use restow_types::{BlockDescriptor, BlockId, ContainerVersion, ContentHash, UploadId};

use super::{
    Archive, Change, CommitAnnotation, CommitId, CommitRecord, DeletionBlock, IdArchive, SourceCheck,
};
use crate::table::Publication;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ContainerCommand {
    /// Commits a reorganization.
    Commit(Box<Commit>),
    /// Makes the uploads unable to commit, so that their blocks can be freed (invariant I10).
    CloseUploads(Vec<UploadId>),
    /// Lets the blocks of all uploads of earlier terms be freed. The leader proposes it after a publication in its
    /// own term, which no recovery can lose.
    FinalizeEarlierTerms,
    /// Expires commit ids in a container that has no more commits; see [`Commit::clock_ms`].
    AdvanceClock { clock_ms: u64 },
    /// Expires older versions, and drops the blocks that only they contain (invariant I9). The leader
    /// proposes it once `oldest_readable_version` has been published for the whole retention period.
    Collect { oldest_readable_version: ContainerVersion },
    /// Replaces [`super::ContainerState::get_version_ages`], so that the next leader continues the retention
    /// periods of this one.
    RecordVersionAges(Vec<VersionAge>),
    /// Only in a log of format version 1, where a container copied its predecessor's append ids.
    Inherit { records: Vec<(CommitId, CommitRecord)>, clock_ms: u64, is_last_page: bool },
    /// Commits an append whose id the table log lacked when it had published `checked_version` (invariant I6).
    CommitAppend {
        commit: Box<Commit>,
        checked_version: ContainerVersion,
        #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
        source: Option<SourceCheck>,
    },
    /// Drops the ids of the appends up to `last_version`, and of earlier containers. The table log has them.
    DiscardAppends { last_version: ContainerVersion },
    /// Replaces the records of older versions, and `archived_blocks`, with the archive that holds them.
    AddArchive { archive: Archive, archived_blocks: Vec<BlockId> },
    /// The table log has sealed the container at this publication. Discards every later commit.
    Seal(Box<Publication>),
    /// Only in a log of format version 1. Commits an append or a reorganization.
    CommitV1(Box<Commit>),
    /// Keeps the next of a commit's added blocks, if all of them are too large for one entry, while `upload` is open.
    StageDescriptors { upload: UploadId, blocks: Vec<BlockDescriptor> },
    /// Applies the commit in `command`, with the upload's staged descriptors before its own added blocks.
    CommitStaged { staged_blocks: Vec<(BlockId, ContentHash)>, command: Box<ContainerCommand> },
    /// [`Self::DiscardAppends`], with a block that keeps the ids.
    ArchiveAppends(IdArchive),
    /// While true, no append seals the container. After it, the next append does if the container is full.
    SetSealDeferred(bool),
    /// Replaces consecutive, published deletion blocks with one that has their contents.
    MergeDeletions { block: DeletionBlock, replaced_blocks: Vec<BlockId> },
    /// [`Self::Commit`], whose added blocks may lack deleted rows or dropped columns. The leader has verified that.
    CommitPurge(Box<Commit>),
    /// Removes the predicates and boxes from the descriptions of the commits up to `last_version`.
    EraseConstants { last_version: ContainerVersion },
}

/// `version` was published at least `age_ms` before the log entry that says so was proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionAge {
    pub version: ContainerVersion,
    pub age_ms: u64,
}

impl ContainerCommand {
    /// Returns the blocks that a replica must hold before it acknowledges this entry (invariant I1).
    pub fn list_added_blocks(&self) -> Vec<(BlockId, ContentHash)> {
        match self {
            Self::Commit(commit)
            | Self::CommitPurge(commit)
            | Self::CommitV1(commit)
            | Self::CommitAppend { commit, .. } => {
                let deletions =
                    commit.get_deletion_blocks().iter().map(|block| (block.id, block.fingerprint.hash));
                commit
                    .added_blocks
                    .iter()
                    .map(|block| (block.id, block.fingerprint.hash))
                    .chain(deletions)
                    .collect()
            }
            Self::CommitStaged { staged_blocks, command } => {
                [&staged_blocks[..], &command.list_added_blocks()].concat()
            }
            Self::MergeDeletions { block, .. } => vec![(block.id, block.fingerprint.hash)],
            Self::ArchiveAppends(archive) => vec![(archive.id, archive.fingerprint.hash)],
            Self::AddArchive { archive, .. } => vec![(archive.id, archive.fingerprint.hash)],
            _ => Vec::new(),
        }
    }
}

/// An append or a reorganization, which the leader has verified.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub id: CommitId,
    /// Tells a retry from a reuse of the id: the digest of an append's rows, or of the request that a
    /// reorganization carries out.
    pub content_digest: u128,
    pub upload: UploadId,
    pub kind: CommitKind,
    /// Blocks of `upload`. In an append, each data block's row offsets start at 0, and the commit moves
    /// them to the end of the container, in this order.
    pub added_blocks: Vec<BlockDescriptor>,
    /// The container's clock when the leader took over, plus the leader's monotonic time since then. It
    /// never runs faster than real time, so commit ids never expire early.
    pub clock_ms: u64,
    pub annotation: CommitAnnotation,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    pub change: Option<Change>,
}

impl Commit {
    pub fn get_deletion_blocks(&self) -> &[DeletionBlock] {
        self.change.as_ref().map_or(&[], |change| &change.deletion_blocks)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommitKind {
    Append,
    Reorganization { base_version: ContainerVersion, removed_blocks: Vec<BlockId> },
}
