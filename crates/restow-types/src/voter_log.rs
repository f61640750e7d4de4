//! The rule of a quorum read, which keeps promise P3 in one round trip and without a clock.
//!
//! The reader asks voters for their logs. An entry that committed before the read began is in the log of one member of
//! every majority. So a voter's state is current if a majority proves either of these:
//!
//! - No log ends after that state.
//! - The state is a leader's, at its commit index, no log has an entry of a later term, and no
//!   [`VoterLog::peer_commit_bound`] is later. Nobody else commits an entry before a majority has one of these.
//!
//! The first needs no leader, and the second does not wait for entries that are in flight. See journal/version-reads.md.

use serde::{Deserialize, Serialize};

use crate::{LogPosition, NodeId};

/// What a voter reports. It changes before the voter acknowledges an entry or announces a commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterLog {
    pub applied: LogPosition,
    pub last: LogPosition,
    /// With this voter's help, followers may have committed up to here without their leader.
    pub peer_commit_bound: LogPosition,
    /// Whether the voter leads the term of `applied`, which is its commit index.
    pub is_leader: bool,
    /// The voters at `applied`, which include this one.
    pub voters: Vec<NodeId>,
}

impl VoterLog {
    /// Returns whether the state at `applied` has every entry that committed before the first of `logs` was read.
    ///
    /// `logs` are of distinct nodes, and include this one.
    pub fn is_current<'a>(&self, logs: impl IntoIterator<Item = &'a Self>) -> bool {
        let is_confirmation = |log: &&Self| {
            let follows_leader = log.last.term <= self.applied.term && log.peer_commit_bound <= self.applied;
            log.voters == self.voters && (log.last <= self.applied || (self.is_leader && follows_leader))
        };
        logs.into_iter().filter(is_confirmation).count() > self.voters.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each position is a term and an index.
    fn create_log(applied: (u64, u64), last: (u64, u64), voters: &[u32]) -> VoterLog {
        let [applied, last] = [applied, last].map(|(term, index)| LogPosition { term, index });
        let voters = voters.iter().copied().map(NodeId).collect();
        VoterLog { applied, last, peer_commit_bound: LogPosition::default(), is_leader: false, voters }
    }

    fn create_idle_log(index: u64, voters: &[u32]) -> VoterLog {
        create_log((1, index), (1, index), voters)
    }

    #[test]
    fn a_follower_is_current_only_if_no_log_of_a_majority_with_its_voters_ends_later() {
        let is_current = |logs: &[VoterLog]| logs[0].is_current(logs);
        let voters = &[1, 2, 3];
        let log = create_idle_log(7, voters);
        assert!(is_current(&[log.clone(), log.clone()]));
        assert!(is_current(&[log.clone(), create_log((1, 5), (1, 6), voters)]));
        assert!(!log.is_current([&log]), "one of three has answered");
        assert!(!is_current(&[log.clone(), create_idle_log(8, voters)]), "the first replica is stale");
        assert!(
            !is_current(&[log.clone(), create_log((1, 7), (1, 8), voters)]),
            "entry 8 may have committed"
        );
        assert!(!is_current(&[log.clone(), create_log((1, 5), (2, 6), voters)]), "term 2 has begun");
        assert!(!is_current(&[log, create_idle_log(7, &[1, 2, 4])]), "the voters differ");
        assert!(!is_current(&[(); 2].map(|()| create_idle_log(7, &[1, 2, 3, 4, 5]))), "the group has grown");
    }

    #[test]
    fn a_leader_is_current_beside_entries_in_flight_but_not_beside_a_later_term() {
        let voters = &[1, 2, 3];
        let leader = VoterLog { is_leader: true, ..create_log((1, 7), (1, 9), voters) };
        assert!(leader.is_current([&leader, &create_log((1, 6), (1, 9), voters)]));
        assert!(!leader.is_current([&leader]));
        assert!(!leader.is_current([&leader, &create_log((1, 6), (2, 8), voters)]));
        let follower = VoterLog { peer_commit_bound: leader.last, ..create_log((1, 7), (1, 9), voters) };
        assert!(!leader.is_current([&leader, &follower]), "another follower may have applied entry 9");
    }
}
