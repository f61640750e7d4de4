//! What clients and the table log know of a container and its commits.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::table::CHANGE_SOURCE;
use crate::{BlockId, ContainerId, ContainerVersion, ContentHash, Error, UploadId};

pub const MAX_SOURCE_NAME_BYTES: usize = 320;
/// The number of sources that one table can have.
pub const MAX_SOURCE_COUNT: usize = 4096;

/// What every replica of a container starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContainerDefinition {
    pub id: ContainerId,
    /// The append that brings the container to this many rows seals it.
    pub row_limit: u64,
    /// The container before this one in its write stream, if that was known when this one was created. In a table with
    /// automatic streams, only placement relies on it.
    pub predecessor: Option<ContainerId>,
}

/// Identifies a commit across retries (invariant I6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitId(pub [u8; 16]);

impl CommitId {
    /// The id of every merge by a node. A merge is never retried, so this id is not recorded.
    pub const FOR_MERGE: Self = Self([0; 16]);

    pub fn for_append(routing_key: &str, id: &str) -> Self {
        Self::derive(&[routing_key, id], false)
    }

    pub fn for_reorganization(id: &str) -> Self {
        Self::derive(&[id], true)
    }

    /// The kind is part of the id, so that a node can keep an organizer from taking the id of a future append.
    pub fn is_for_reorganization(self) -> bool {
        self.0[0] & 1 == 1
    }

    fn derive(parts: &[&str], is_for_reorganization: bool) -> Self {
        let mut hash = ContentHash::compute(&crate::serialize(parts));
        hash.0[0] = (hash.0[0] & !1) | u8::from(is_for_reorganization);
        Self(std::array::from_fn(|index| hash.0[index]))
    }
}

/// Describes a commit in the history. No rule depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitAnnotation {
    pub author: String,
    pub description: String,
    pub unix_time_ms: u64,
}

/// The result of a successful commit. A retry gets the same receipt, even from a successor container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitReceipt {
    pub container: ContainerId,
    pub version: ContainerVersion,
    /// The rows appended, changed or rewritten.
    pub row_count: u64,
    pub byte_count: u64,
}

/// One line of a container's history.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitSummary {
    pub receipt: CommitReceipt,
    pub is_append: bool,
    pub added_block_count: usize,
    pub removed_block_count: usize,
    pub annotation: CommitAnnotation,
}

impl CommitAnnotation {
    /// Returns the index at which a reorganization's predicate or box starts. Those can have a deleted value.
    pub fn find_constants(&self) -> Option<usize> {
        [" where ", " in box "].into_iter().filter_map(|marker| self.description.find(marker)).min()
    }
}

impl CommitSummary {
    /// Returns true for an append and for a leader's own merge, which has one of two descriptions.
    pub fn is_routine(&self) -> bool {
        let description = &self.annotation.description;
        let block_count =
            description.strip_prefix("merge ").and_then(|rest| rest.strip_suffix(" small blocks"));
        self.is_append
            || block_count.is_some_and(|count| count.parse::<usize>().is_ok())
            || description == "index new blocks by the learned layout"
    }
}

/// A committed append, as the table log keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendRecord {
    pub id: CommitId,
    /// Little-endian. As a variable-length integer it would take 19 bytes.
    pub content_digest: [u8; 16],
    pub receipt: CommitReceipt,
}

impl AppendRecord {
    /// Returns the receipt for a retry, unless the retry has other contents.
    pub fn get_receipt(&self, content_digest: u128) -> Result<CommitReceipt, Rejection> {
        if self.content_digest == content_digest.to_le_bytes() {
            Ok(self.receipt)
        } else {
            Err(Rejection::IdReused)
        }
    }
}

/// The part of a source, such as a Kafka partition, that an append holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SourceRange {
    pub source: String,
    pub offsets: Range<u64>,
}

impl SourceRange {
    /// Returns the range of the change that follows `change_count` others.
    pub fn for_change(change_count: u64) -> Self {
        Self { source: CHANGE_SOURCE.to_owned(), offsets: change_count..change_count.saturating_add(1) }
    }

    pub fn is_change(&self) -> bool {
        self.source == CHANGE_SOURCE
    }

    pub fn validate(&self) -> crate::Result<()> {
        let Self { source, offsets: Range { start, end } } = self;
        if !(1..=MAX_SOURCE_NAME_BYTES).contains(&source.len()) {
            return Err(Error::invalid_input(format!(
                "source has {} bytes; it must have from 1 to {MAX_SOURCE_NAME_BYTES}",
                source.len()
            )));
        }
        // An empty range could commit twice.
        if start >= end {
            return Err(Error::invalid_input(format!(
                "offsets is ({start}, {end}); the end is exclusive, and must be greater than the start"
            )));
        }
        Ok(())
    }
}

/// The offsets of one append to a container, or of consecutive ones from its source, with the version of the last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SourceAppend {
    pub version: ContainerVersion,
    pub range: SourceRange,
    /// Whether the table had no offsets of the source, so that the range could start anywhere.
    pub begins_source: bool,
}

/// Why a commit had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rejection {
    /// Another commit has touched `blocks` since the base version. `winning_version` is `None` if all of
    /// them have been collected.
    Conflict {
        blocks: Vec<BlockId>,
        winning_version: Option<ContainerVersion>,
    },
    /// The container takes no more appends; its successor does.
    Sealed,
    /// The container has committed too many appends since the table log was asked for this id.
    IdCheckOutdated,
    /// The upload has expired, has been used, or belongs to an earlier term.
    UploadClosed(UploadId),
    /// The id was committed with other contents.
    IdReused,
    Invalid(String),
    /// The base version has expired, so the blocks that a removed index covered at that version are unknown.
    BaseExpired(ContainerVersion),
    /// The append's offsets do not start where the source's stored ones end.
    OffsetMismatch {
        range: SourceRange,
        stored_end: u64,
    },
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict { blocks, winning_version } => {
                const LISTED_BLOCK_COUNT: usize = 8;
                let mut names: Vec<_> =
                    blocks.iter().take(LISTED_BLOCK_COUNT).map(BlockId::to_string).collect();
                if blocks.len() > LISTED_BLOCK_COUNT {
                    names.push(format!("and {} more", blocks.len() - LISTED_BLOCK_COUNT));
                }
                let winner = match winning_version {
                    Some(version) => format!("container version {version}"),
                    None => "an expired container version".to_owned(),
                };
                Self::conflict(format!(
                    "conflict: {winner} changed blocks {} after the base version; drop this plan",
                    names.join(", ")
                ))
            }
            Rejection::Sealed => Self::unavailable("the container is sealed; append to its successor"),
            Rejection::IdCheckOutdated => {
                Self::unavailable("the check of the append's id is outdated; retry")
            }
            Rejection::UploadClosed(upload) => {
                Self::unavailable(format!("upload {upload} has expired or ended; upload the blocks again"))
            }
            Rejection::IdReused => {
                Self::invalid_input("this id was already committed with different contents; use a new id")
            }
            Rejection::Invalid(message) => Self::invalid_input(message),
            Rejection::OffsetMismatch { range, .. } if range.is_change() => Self::conflict(
                "conflict: another statement has changed the table's rows since this one read them; run it again",
            ),
            Rejection::OffsetMismatch { range, stored_end } => Self::conflict(format!(
                "conflict: the offsets start at {}, but the table has source {:?} up to {stored_end}; continue from \
                 there",
                range.offsets.start, range.source
            )),
            Rejection::BaseExpired(version) => Self::version_expired(format!(
                "base_version {version} has expired; plan the reorganization again"
            )),
        }
    }
}
