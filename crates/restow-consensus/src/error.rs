//! The error of a proposal, a read barrier or a change of leader or members.

use restow_types::{Error, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    /// The request was not submitted. Retry on `leader_hint`, or on another replica.
    #[error("this replica is not the leader (leader_hint: {leader_hint:?})")]
    NotLeader { leader_hint: Option<NodeId> },
    /// The request had no effect and never will. The kind is `Unavailable`, `Overloaded` or `InvalidInput`.
    #[error(transparent)]
    NotSubmitted(Error),
    /// The command is in a log and may commit.
    #[error("{0}")]
    OutcomeUnknown(String),
}

impl From<ConsensusError> for Error {
    fn from(error: ConsensusError) -> Self {
        match error {
            ConsensusError::NotLeader { .. } => Self::unavailable(error),
            ConsensusError::NotSubmitted(cause) => cause,
            ConsensusError::OutcomeUnknown(_) => Self::outcome_unknown(error),
        }
    }
}
