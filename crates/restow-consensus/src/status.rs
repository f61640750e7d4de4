//! What a replica reports about itself.

use std::collections::BTreeSet;
use std::fmt;

use restow_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::LogPosition;

/// The replicas of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub voters: BTreeSet<NodeId>,
    /// The previous voters during joint consensus, when a decision needs a majority of both sets.
    pub outgoing_voters: BTreeSet<NodeId>,
    /// Replicas that receive the log and do not vote.
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn from_voters(voters: impl IntoIterator<Item = NodeId>) -> Self {
        Self { voters: voters.into_iter().collect(), ..Self::default() }
    }

    /// Returns every voter, outgoing voter and learner.
    pub fn get_nodes(&self) -> BTreeSet<NodeId> {
        self.voters.iter().chain(&self.outgoing_voters).chain(&self.learners).copied().collect()
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing_voters.contains(&node)
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Returns the sets of which a decision needs a majority.
    pub fn get_voter_sets(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing_voters].into_iter().filter(|voters| !voters.is_empty())
    }

    /// Returns whether the nodes that satisfy `predicate` can decide.
    pub(crate) fn is_quorum(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        self.get_voter_sets()
            .all(|voters| voters.iter().filter(|&&voter| predicate(voter)).count() > voters.len() / 2)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        if self.voters.is_empty() || !self.voters.is_disjoint(&self.learners) {
            return Err(Error::invalid_input(format!(
                "voters {:?} must not be empty and must not overlap learners {:?}",
                self.voters, self.learners
            )));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

/// Why a replica does not vote (I11).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NonVotingReason {
    /// Too few peers have answered to prove which commits the group has acknowledged. If none is missing, the replica
    /// waits for its witness.
    AwaitingPeers { missing: Vec<NodeId> },
    /// A majority has lost synced writes or whole disks, so acknowledged commits may be gone.
    MajorityCorrupt { corrupt: Vec<NodeId> },
    /// The log ends before `min_log_position`, the best position among the peers.
    CatchingUp { min_log_position: LogPosition },
    /// A majority has restarted, so the embedder must call [`GroupHandle::confirm_incarnation`](crate::GroupHandle).
    /// The log ends at `last`, and `replicas` have answered this one, itself included. A commit needs a majority of
    /// one of `voter_sets`, or is of a later membership.
    AwaitingIncarnation { last: LogPosition, replicas: Vec<NodeId>, voter_sets: Vec<BTreeSet<NodeId>> },
    /// The group has continued without acknowledged commits.
    Diverged,
}

fn join_nodes(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for NonVotingReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AwaitingPeers { missing } if missing.is_empty() => {
                write!(
                    formatter,
                    "most replicas restarted, and wait for the table's log to confirm their commits"
                )
            }
            Self::AwaitingIncarnation { .. } => {
                write!(
                    formatter,
                    "most replicas restarted, and wait for other nodes to confirm their commits"
                )
            }
            Self::Diverged => write!(
                formatter,
                "the replicas have lost acknowledged commits, as when most of their disks return to old copies; \
                 force a recovery with `restow cluster recover`"
            ),
            Self::AwaitingPeers { missing } => write!(
                formatter,
                "the replica restarted and cannot prove that it holds every acknowledged commit until more \
                 peers answer; no answer from nodes [{}]",
                join_nodes(missing)
            ),
            Self::MajorityCorrupt { corrupt } => write!(
                formatter,
                "nodes [{}] have emptied disks or lost synced log records, so acknowledged commits may be missing; \
                 restore their disks, or force a recovery with `restow cluster recover`",
                join_nodes(corrupt)
            ),
            Self::CatchingUp { min_log_position } => {
                write!(
                    formatter,
                    "the replica is copying the log up to {min_log_position}; if no disk has that entry any more, force a \
                     recovery with `restow cluster recover`"
                )
            }
        }
    }
}

/// A replica's view of its group. It changes with elections and membership, not with each commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub role: Role,
    pub term: u64,
    /// The last known leader of `term`. In an idle group it may have died since.
    pub leader: Option<NodeId>,
    /// Whether this replica is the leader and has applied every entry of earlier terms.
    pub is_ready_leader: bool,
    /// The applied membership.
    pub membership: Membership,
    pub non_voting_reason: Option<NonVotingReason>,
    /// Why the replica accepts no writes: a failed write to the log store, or a state that cannot be restored.
    pub failure: Option<String>,
    /// Whether the replica hears its leader and has still not stored what was committed 5 seconds ago.
    pub is_lagging: bool,
}
