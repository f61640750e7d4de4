//! The uploads that can no longer commit (invariant I10).
//!
//! An entry of a new term closes every upload of earlier terms. But a recovery through the witness can lose that
//! entry, and continue from a log in which such an upload commits. So its outcome is final only once the new term has
//! been published. An upload that was closed in its own term has the same outcome in every log that has its commit,
//! because those logs share that term's entries.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use restow_types::UploadId;

/// The uploads of one term that an entry of that term has closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ClosedSequences {
    /// Every sequence number below this one is closed.
    first_open: u64,
    later: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ClosedUploads {
    latest_term: u64,
    /// An entry of this term has been published.
    published_term: u64,
    /// By term, from `published_term`.
    sequences: BTreeMap<u64, ClosedSequences>,
}

impl ClosedUploads {
    pub fn contains(&self, upload: UploadId) -> bool {
        upload.term < self.latest_term || self.is_final(upload)
    }

    /// Returns whether no recovery can give `upload` blocks that this state lacks.
    pub fn is_final(&self, upload: UploadId) -> bool {
        let is_closed = |closed: &ClosedSequences| {
            upload.sequence < closed.first_open || closed.later.contains(&upload.sequence)
        };
        upload.term < self.published_term || self.sequences.get(&upload.term).is_some_and(is_closed)
    }

    pub fn close_earlier_terms(&mut self, term: u64) {
        self.latest_term = self.latest_term.max(term);
    }

    pub fn finalize_earlier_terms(&mut self) {
        self.published_term = self.latest_term;
        self.sequences.retain(|term, _| *term >= self.published_term);
    }

    /// Closes `upload`, and returns whether it was an open upload of the latest term.
    pub fn close(&mut self, upload: UploadId) -> bool {
        if upload.term != self.latest_term || self.contains(upload) {
            return false;
        }
        let closed = self.sequences.entry(upload.term).or_default();
        closed.later.insert(upload.sequence);
        while closed.later.remove(&closed.first_open) {
            closed.first_open += 1;
        }
        true
    }
}
