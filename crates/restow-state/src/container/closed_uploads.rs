//! The uploads that can no longer commit (invariant I10).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use restow_types::UploadId;

/// An entry of a new term closes every upload of earlier terms, so only the latest term needs a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ClosedUploads {
    /// Every upload below this id is closed.
    first_open: UploadId,
    /// The closed sequence numbers of `first_open.term` above `first_open.sequence`.
    later_sequences: BTreeSet<u64>,
}

impl ClosedUploads {
    pub fn contains(&self, upload: UploadId) -> bool {
        upload < self.first_open
            || (upload.term == self.first_open.term && self.later_sequences.contains(&upload.sequence))
    }

    pub fn close_earlier_terms(&mut self, term: u64) {
        if term > self.first_open.term {
            *self = Self { first_open: UploadId { term, sequence: 0 }, later_sequences: BTreeSet::new() };
        }
    }

    /// Closes `upload`, and returns whether it was an open upload of the latest term.
    pub fn close(&mut self, upload: UploadId) -> bool {
        if upload.term != self.first_open.term || self.contains(upload) {
            return false;
        }
        self.later_sequences.insert(upload.sequence);
        while self.later_sequences.remove(&self.first_open.sequence) {
            self.first_open.sequence += 1;
        }
        true
    }
}
