//! The outcomes of recent commits, by id (invariant I6).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{CommitId, CommitReceipt};

/// The promised 24 hours, plus slack for clock rate errors and for the time from proposal to reply.
pub const COMMIT_ID_RETENTION_MS: u64 = 25 * 60 * 60 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitRecord {
    pub receipt: CommitReceipt,
    pub content_digest: u128,
    pub clock_ms: u64,
    pub is_append: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct CommitRecords {
    pub by_id: BTreeMap<CommitId, CommitRecord>,
    by_clock: BTreeSet<(u64, CommitId)>,
}

impl CommitRecords {
    pub fn insert(&mut self, id: CommitId, record: CommitRecord) {
        self.by_id.insert(id, record);
        self.by_clock.insert((record.clock_ms, id));
    }

    pub fn remove_expired(&mut self, clock_ms: u64) {
        while let Some(&(record_clock_ms, id)) = self.by_clock.first()
            && record_clock_ms + COMMIT_ID_RETENTION_MS < clock_ms
        {
            self.by_clock.pop_first();
            self.by_id.remove(&id);
        }
    }
}
