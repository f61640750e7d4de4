//! Log positions, and the table log's record of each container's Raft group (invariant I11).

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Error;

/// The high bits of a term are its epoch. Only a fence or a forced recovery starts a new one.
const EPOCH_SHIFT: u32 = 32;
/// Leaves 2^26 epochs below the greatest term that a replica accepts.
const MAX_SKIPPED_EPOCH: u32 = (1 << 31) - (1 << 26);

/// Returns the epoch of `term`. An entry that was committed and not published can be lost between epochs.
pub fn get_epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

/// Returns the first term of the epoch after that of `term`.
pub fn get_next_epoch_term(term: u64) -> u64 {
    (get_epoch(term) + 1) << EPOCH_SHIFT
}

/// The identity of a log entry. Positions order by term, then index, as Raft compares logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "index {} of term {}", self.index, self.term)
    }
}

/// What a witness stores about one group. It lets a restarted replica vote while a peer is dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessRecord {
    /// Leaders of lower terms cannot publish.
    pub fence_term: u64,
    /// Every acknowledged entry is at or before this position.
    pub published: LogPosition,
}

impl WitnessRecord {
    /// Starts an epoch in which no replica has voted yet.
    pub fn fence_terms(&mut self) {
        self.fence_term = get_next_epoch_term(self.fence_term.max(self.published.term));
    }

    /// Like [`Self::fence_terms`], but skips the epochs before `min_epoch`.
    pub fn fence_terms_from(&mut self, min_epoch: u32) {
        self.fence_terms();
        self.fence_term = self.fence_term.max(u64::from(min_epoch.min(MAX_SKIPPED_EPOCH)) << EPOCH_SHIFT);
    }

    /// Records `position`, which a leader has applied and which has that leader's term.
    ///
    /// Returns `false` if the leader is fenced. It must then acknowledge nothing, not even an older commit.
    #[must_use]
    pub fn publish_position(&mut self, position: LogPosition) -> bool {
        let is_accepted = position.term >= self.fence_term;
        if is_accepted {
            self.published = self.published.max(position);
        }
        is_accepted
    }

    pub fn create_fenced_error(&self, position: LogPosition) -> Error {
        Error::unavailable(format!(
            "the leader of term {} cannot publish, because a recovery fenced the terms before {}; retry",
            position.term, self.fence_term
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_advances_with_any_minimum_epoch_and_stays_a_valid_term() {
        let mut record = WitnessRecord::default();
        let epochs = [0, 1000, 1000, 500, 0].map(|min_epoch| {
            record.fence_terms_from(min_epoch);
            get_epoch(record.fence_term)
        });
        assert_eq!(epochs, [1, 1000, 1001, 1002, 1003]);
        record.fence_terms_from(u32::MAX);
        assert!(record.fence_term < u64::MAX / 2);
    }
}
