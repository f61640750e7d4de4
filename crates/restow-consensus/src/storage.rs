//! The records that the core asks its embedder to store, and gets back after a restart.

use bytes::Bytes;
use raft::eraftpb;
use restow_types::{GroupId, NodeId, Record};
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, LogPosition, Membership};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    /// Whether `data` is a serialized [`Membership`]. Otherwise it is a command, or empty
    /// in an entry that only marks a position.
    pub is_membership: bool,
    pub data: Bytes,
}

impl Record for Entry {
    const NAME: &'static str = "the log entry";
    type V1 = Self;
}

impl Record for Membership {
    const NAME: &'static str = "the membership";
    type V1 = Self;
}

impl Entry {
    pub(crate) fn from_raft(entry: &eraftpb::Entry) -> Self {
        let is_membership = entry.get_entry_type() != eraftpb::EntryType::EntryNormal;
        Self { term: entry.term, is_membership, data: entry.data.clone() }
    }

    /// raft-rs reads only the type of a membership entry, because those are never stepped as proposals.
    pub(crate) fn to_raft(&self, index: u64) -> eraftpb::Entry {
        let mut entry =
            eraftpb::Entry { term: self.term, index, data: self.data.clone(), ..Default::default() };
        if self.is_membership {
            entry.set_entry_type(eraftpb::EntryType::EntryConfChangeV2);
        }
        entry
    }
}

/// The state of a replica apart from its entries and its checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHeader {
    pub term: u64,
    pub vote: Option<NodeId>,
    pub commit_index: u64,
    /// The position before the first entry.
    pub start: LogPosition,
    pub last_index: u64,
    /// Whether synced writes were lost, and the replica has not passed the recovery gate since.
    pub is_corrupt: bool,
}

/// A replica's part of the log store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredGroup {
    pub header: LogHeader,
    /// The entries after `header.start`.
    pub entries: Vec<Entry>,
    pub checkpoint: Option<Checkpoint>,
}

impl Record for StoredGroup {
    const NAME: &'static str = "the copy of a Raft log";
    type V1 = Self;
}

impl StoredGroup {
    /// Returns the position of the entry at `index`, or the nearest one that the log has.
    pub fn get_position(&self, index: u64) -> LogPosition {
        let start = self.header.start;
        let entries = &self.entries[..self.entries.len().min(index.saturating_sub(start.index) as usize)];
        entries.last().map_or(start, |entry| LogPosition {
            term: entry.term,
            index: start.index + entries.len() as u64,
        })
    }
}

#[derive(Clone, Debug, Default)]
pub enum CheckpointChange {
    #[default]
    Keep,
    Store(Checkpoint),
    Delete,
}

/// An atomic change to a [`StoredGroup`]. Entries outside the range that `header` gives are deleted.
#[derive(Clone, Debug)]
pub struct GroupWrite {
    pub group_id: GroupId,
    pub header: LogHeader,
    /// The entries that end at `header.last_index`.
    pub entries: Vec<Entry>,
    pub checkpoint: CheckpointChange,
}

/// Writes that share one sync. Batches must become durable in the order of `sequence`.
#[derive(Clone, Debug)]
pub struct WriteBatch {
    pub sequence: u64,
    pub writes: Vec<GroupWrite>,
}
