//! The declaration of a call, and the ways in which one fails.

use restow_types::directory::Right;
use restow_types::{Error, NodeId, TableId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What the caller of a request must hold. A node passes every check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access<'a> {
    /// Any valid token. The handler must reveal nothing about tables that the caller cannot read.
    AnyToken,
    /// At least this right on the table.
    Table(TableId, Right),
    TableName(&'a str, Right),
    /// A right with which the caller can have opened an upload. The handler checks that it is the owner.
    Upload(TableId),
    /// The permission to read metrics, which a cluster admin has too.
    Monitor,
    /// The admin right on all tables.
    ClusterAdmin,
    /// The node token.
    Node,
}

/// Each channel is a separate connection, so that large transfers never delay small calls or heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Consensus,
    Small,
    Scan,
    /// The first page of a client's only scan. A node may give the connection a thread of its own.
    SingleScan,
    /// The blocks of appends between nodes, and a client's appends of one small block.
    Append,
    Bulk,
}

pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A unique name, such as `"table.read"`. Frames carry its hash.
    const METHOD: &'static str;
    /// The method's name in metrics and messages.
    const LABEL: &'static str = Self::METHOD;
    /// The handler of a read-only request is aborted when its caller drops the call or disconnects, and a lost
    /// response is `Unavailable`. Any other handler runs to completion, and a lost response is
    /// `OutcomeUnknown`.
    const IS_READ_ONLY: bool;
    const CHANNEL: Channel = Channel::Small;

    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Returns what the caller must hold, such as `Access::Table(self.table, Right::Reader)` or `Access::Node`.
    /// The router checks it before the handler runs. It has no default, so that no request is open by omission.
    fn get_required_access(&self) -> Access<'_>;

    fn get_channel(&self) -> Channel {
        Self::CHANNEL
    }
}

/// Returns the 32-bit FNV-1a hash of `method`. The router rejects collisions at registration.
pub const fn compute_method_id(method: &str) -> u32 {
    let bytes = method.as_bytes();
    let mut hash = 0x811c_9dc5_u32;
    let mut index = 0;
    while index < bytes.len() {
        hash = (hash ^ bytes[index] as u32).wrapping_mul(0x0100_0193);
        index += 1;
    }
    hash
}

/// The failure of a handler. A handler that never redirects can return [`Error`] instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandlerError {
    /// This node does not lead the group, or has no replica of it, and did not submit the request.
    NotLeader {
        leader: Option<NodeId>,
    },
    Failed(Error),
}

impl From<Error> for HandlerError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// The failure of one call to one node. `?` converts it to the [`Error`] that it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallError {
    /// There is no connection to the node, so the request was not sent. The kind is `Unavailable`.
    Unreachable(Error),
    /// The connection failed before the response arrived. See [`Request::IS_READ_ONLY`] for the kind.
    ConnectionLost(Error),
    /// See [`HandlerError::NotLeader`].
    NotLeader { leader: Option<NodeId> },
    /// The node rejected the credentials or the request, or the handler failed.
    Failed(Error),
}

impl From<HandlerError> for CallError {
    fn from(error: HandlerError) -> Self {
        match error {
            HandlerError::NotLeader { leader } => Self::NotLeader { leader },
            HandlerError::Failed(error) => Self::Failed(error),
        }
    }
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Unreachable(error) | CallError::ConnectionLost(error) | CallError::Failed(error) => {
                error
            }
            CallError::NotLeader { .. } => {
                Error::unavailable("the replica is not the leader; a leader needs a majority of the replicas")
            }
        }
    }
}
