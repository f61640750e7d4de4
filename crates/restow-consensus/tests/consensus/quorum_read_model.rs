//! A model of the quorum read (`VoterLog::is_current`) beside elections and commits, checked in every interleaving.
//!
//! Three voters run Raft, with atomic elections and whole logs as messages. The reader gets each voter's report at any
//! time after it has started, so a report can be arbitrarily old when it is used, as after a pause. Followers also commit
//! without their leader, and a read must then not go back behind them. The simulation
//! checks the same rule on the real replicas, with membership changes, but only for simultaneous reports.

use restow_types::{LogPosition, NodeId, VoterLog};
use stateright::{Checker, HasDiscoveries, Model, Property};

const VOTER_COUNT: usize = 3;
const MAX_TERM: u8 = 3;
const MAX_LOG_LENGTH: usize = 2;
const PROPERTY: &str = "a read has every entry that committed before it started";

/// Each weakens the rule, and the checker must find a stale read.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    IgnoreUnappliedEntries,
    TrustLeaderAlone,
    TrustLeaderBeforeItsFirstCommit,
    TrustFollowerLikeLeader,
    KeepEarlierReport,
    IgnorePeerCommitBound,
    OmitOwnPeerCommitBound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    term: u8,
    is_leader: bool,
    /// The term of each entry, and 0 after the last.
    log: [u8; MAX_LOG_LENGTH],
    commit_index: u8,
    /// A term and an index.
    peer_commit_bound: (u8, u8),
}

impl Voter {
    fn count_entries(&self) -> u8 {
        self.log.iter().filter(|term| **term > 0).count() as u8
    }

    fn get_position(&self, index: u8) -> LogPosition {
        let term = index.checked_sub(1).map_or(0, |offset| self.log[offset as usize]);
        LogPosition { term: term.into(), index: index.into() }
    }

    fn get_last_position(&self) -> LogPosition {
        self.get_position(self.count_entries())
    }

    /// Returns a follower's last entry, if that is of its current term.
    fn find_confirmable_entry(&self) -> Option<(u8, u8)> {
        (!self.is_leader && self.term > 0 && self.get_last_position().term == u64::from(self.term))
            .then(|| (self.term, self.count_entries()))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [Voter; VOTER_COUNT],
    /// The greatest commit index of any voter when the read started.
    min_index: Option<u8>,
    /// The log that each voter had when the request arrived, and its state when it answered.
    reports: [Option<(LogPosition, Voter)>; VOTER_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Elect { candidate: usize, voter: usize },
    Propose(usize),
    Replicate { leader: usize, follower: usize },
    Commit { leader: usize, follower: usize },
    ConfirmToPeer(usize),
    CommitWithPeer { follower: usize, peer: usize },
    StartRead,
    Report(usize),
    ReportLaterState(usize),
}

struct QuorumReadModel(Option<Bug>);

impl QuorumReadModel {
    fn has_bug(&self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    fn create_log(&self, (last, voter): &(LogPosition, Voter)) -> VoterLog {
        let (term, index) =
            if self.has_bug(Bug::IgnorePeerCommitBound) { (0, 0) } else { voter.peer_commit_bound };
        let applied = voter.get_position(voter.commit_index);
        let is_ready =
            applied.term == u64::from(voter.term) || self.has_bug(Bug::TrustLeaderBeforeItsFirstCommit);
        VoterLog {
            applied,
            last: if self.has_bug(Bug::IgnoreUnappliedEntries) { applied } else { *last },
            peer_commit_bound: LogPosition { term: term.into(), index: index.into() },
            is_leader: is_ready && (voter.is_leader || self.has_bug(Bug::TrustFollowerLikeLeader)),
            voters: (0..VOTER_COUNT as u32).map(NodeId).collect(),
        }
    }

    /// Returns the reports whose state the reader may return.
    fn list_accepted_logs(&self, state: &State) -> Vec<VoterLog> {
        let logs = Vec::from_iter(state.reports.iter().flatten().map(|voter| self.create_log(voter)));
        let is_accepted =
            |log: &&VoterLog| log.is_current(&logs) || (log.is_leader && self.has_bug(Bug::TrustLeaderAlone));
        logs.iter().filter(is_accepted).cloned().collect()
    }
}

impl Model for QuorumReadModel {
    type State = State;
    type Action = Action;

    /// The voters are symmetric, so any of them can be the first leader.
    fn init_states(&self) -> Vec<State> {
        Vec::from_iter(self.next_state(&State::default(), Action::Elect { candidate: 0, voter: 1 }))
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::StartRead);
        for node in 0..VOTER_COUNT {
            actions.extend([
                Action::Propose(node),
                Action::ConfirmToPeer(node),
                Action::Report(node),
                Action::ReportLaterState(node),
            ]);
            for other in (0..VOTER_COUNT).filter(|other| *other != node) {
                actions.extend([
                    Action::Elect { candidate: node, voter: other },
                    Action::Replicate { leader: node, follower: other },
                    Action::Commit { leader: node, follower: other },
                    Action::CommitWithPeer { follower: node, peer: other },
                ]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let voters = &state.voters;
        match action {
            Action::Elect { candidate, voter } => {
                let term = voters[candidate].term.max(voters[voter].term) + 1;
                if term > MAX_TERM
                    || voters[candidate].get_last_position() < voters[voter].get_last_position()
                {
                    return None;
                }
                next.voters[candidate] = Voter { term, is_leader: true, ..voters[candidate] };
                next.voters[voter] = Voter { term, is_leader: false, ..voters[voter] };
            }
            Action::Propose(leader) if voters[leader].is_leader => {
                *next.voters[leader].log.get_mut(voters[leader].count_entries() as usize)? =
                    voters[leader].term;
            }
            // A leader's first entry is of its own term.
            Action::Replicate { leader, follower }
                if voters[leader].is_leader
                    && voters[leader].term >= voters[follower].term
                    && voters[leader].get_last_position().term == u64::from(voters[leader].term) =>
            {
                let commit_index = voters[leader].commit_index.max(voters[follower].commit_index);
                let peer_commit_bound = voters[follower].peer_commit_bound;
                next.voters[follower] =
                    Voter { is_leader: false, commit_index, peer_commit_bound, ..voters[leader] };
            }
            // The follower may have voted in a later term since it acknowledged the entry.
            Action::Commit { leader, follower } if voters[leader].is_leader => {
                let last = voters[follower].get_last_position();
                if last.term != u64::from(voters[leader].term) {
                    return None;
                }
                next.voters[leader].commit_index = voters[leader].commit_index.max(last.index as u8);
            }
            Action::ConfirmToPeer(node) => {
                next.voters[node].peer_commit_bound = voters[node].find_confirmable_entry()?
            }
            // The peer may have voted in a later term since it confirmed the entry.
            Action::CommitWithPeer { follower, peer } => {
                let entry = voters[follower]
                    .find_confirmable_entry()
                    .filter(|it| *it == voters[peer].peer_commit_bound)?;
                next.voters[follower].commit_index = entry.1;
                if !self.has_bug(Bug::OmitOwnPeerCommitBound) {
                    next.voters[follower].peer_commit_bound = entry;
                }
            }
            Action::StartRead if state.min_index.is_none() => {
                next.min_index = voters.iter().map(|voter| voter.commit_index).max();
            }
            Action::Report(node)
                if state.reports[node].is_none()
                    && (state.min_index.is_some() || self.has_bug(Bug::KeepEarlierReport)) =>
            {
                next.reports[node] = Some((voters[node].get_last_position(), voters[node]));
            }
            Action::ReportLaterState(node) if !voters[node].is_leader => {
                let (last, voter) = next.reports[node].as_mut()?;
                if voters[node].get_position(voters[node].commit_index) < *last
                    || voter.commit_index == voter.count_entries()
                {
                    return None;
                }
                *voter = voters[node];
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROPERTY, |model: &Self, state: &State| {
                let min_index = u64::from(state.min_index.unwrap_or(0));
                model.list_accepted_logs(state).iter().all(|log| log.applied.index >= min_index)
            }),
            Property::always("all voters commit the same entries", |_, state: &State| {
                let agree = |left: &Voter, right: &Voter| {
                    let count = left.commit_index.min(right.commit_index) as usize;
                    left.log[..count] == right.log[..count]
                };
                state.voters.iter().all(|left| state.voters.iter().all(|right| agree(left, right)))
            }),
            Property::sometimes(
                "followers answer with an entry that no leader has committed",
                |model: &Self, state: &State| {
                    let leaders = state.voters.iter().filter(|voter| voter.is_leader);
                    let leader_index = leaders.map(|voter| u64::from(voter.commit_index)).max();
                    state.voters.iter().all(|voter| voter.term == 1)
                        && model
                            .list_accepted_logs(state)
                            .iter()
                            .any(|log| Some(log.applied.index) > leader_index)
                },
            ),
            Property::sometimes(
                "a leader answers beside an entry in flight",
                |model: &Self, state: &State| {
                    let are_in_flight =
                        state.reports.iter().flatten().all(|(_, it)| it.commit_index < it.count_entries());
                    are_in_flight && !model.list_accepted_logs(state).is_empty()
                },
            ),
            Property::sometimes("followers answer without their leader", |model: &Self, state: &State| {
                state.min_index > Some(0)
                    && state.reports.iter().flatten().all(|(_, voter)| !voter.is_leader)
                    && !model.list_accepted_logs(state).is_empty()
            }),
        ]
    }
}

#[test]
fn no_quorum_read_is_stale() {
    let checker = QuorumReadModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_condition_of_a_quorum_read_is_needed() {
    for bug in [
        Bug::IgnoreUnappliedEntries,
        Bug::TrustLeaderAlone,
        Bug::TrustLeaderBeforeItsFirstCommit,
        Bug::TrustFollowerLikeLeader,
        Bug::KeepEarlierReport,
        Bug::IgnorePeerCommitBound,
        Bug::OmitOwnPeerCommitBound,
    ] {
        let checker = QuorumReadModel(Some(bug)).checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(PROPERTY).is_some(), "{bug:?}");
    }
}
