//! What a replica reports about itself.

use std::collections::BTreeSet;
use std::fmt;

use restow_types::NodeId;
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
pub enum MuteReason {
    /// Too few peers have answered to prove which commits the group has acknowledged.
    AwaitingPeers { missing: Vec<NodeId> },
    /// The log ends before `floor`, the best position among the peers.
    CatchingUp { floor: LogPosition },
}

impl fmt::Display for MuteReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AwaitingPeers { missing } => {
                let missing: Vec<String> = missing.iter().map(NodeId::to_string).collect();
                write!(
                    formatter,
                    "the replica restarted and cannot prove that it holds every acknowledged commit until \
                     more peers answer; no answer from nodes [{}]",
                    missing.join(", ")
                )
            }
            Self::CatchingUp { floor } => write!(formatter, "the replica is copying the log up to {floor}"),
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
    pub mute_reason: Option<MuteReason>,
    /// Why the replica accepts no writes: a failed write to the log store, or a state that cannot be restored.
    pub failure: Option<String>,
}
