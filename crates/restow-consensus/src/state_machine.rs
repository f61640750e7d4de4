//! The interface between a Raft group and the state that it replicates.

use bytes::Bytes;
use restow_types::{LogPosition, NodeId, Record, Result, deserialize};
use serde::{Deserialize, Serialize};

use crate::Membership;

/// A group's state after it applied the entry at `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: LogPosition,
    pub membership: Membership,
    /// The result of [`StateMachine::create_snapshot`].
    pub state: Bytes,
}

impl Record for Checkpoint {
    const NAME: &'static str = "the checkpoint";
    type V1 = Self;

    fn deserialize_v2(body: &[u8]) -> Result<Self> {
        deserialize(body)
    }

    /// Version 3 also has the last position of each of the latest terms.
    fn deserialize_v3(body: &[u8]) -> Result<Self> {
        deserialize::<(Self, Vec<LogPosition>)>(body).map(|(checkpoint, _)| checkpoint)
    }
}

pub type SnapshotEncoder = Box<dyn FnOnce() -> Vec<u8> + Send>;

/// The replicated state of one group.
///
/// Every method runs on the node's one consensus thread, so none may block or do I/O. An implementation
/// usually holds an `Arc` of a lock or a watch channel that it shares with the readers of the state. It may
/// call the synchronous methods of [`Group`](crate::Group).
///
/// The object passed to `open_group` holds the state before the first entry, the same on every replica.
pub trait StateMachine: Send + 'static {
    /// The result of a command, returned to its proposer.
    type Output: Send + 'static;

    /// Applies a committed command. The result may depend only on the state and the arguments.
    ///
    /// Indexes increase and have gaps, because elections and membership changes also use entries. After a
    /// restart, the entries after the checkpoint are applied again.
    fn apply(&mut self, position: LogPosition, command: &[u8]) -> Self::Output;

    /// Serializes the state, for a checkpoint or for a lagging replica.
    fn create_snapshot(&self) -> Vec<u8>;

    /// Returns a function that gives the current result of `create_snapshot` later, on another thread.
    ///
    /// A state that can grow large needs it: no group of the node sends heartbeats during `create_snapshot`.
    fn capture_snapshot(&self) -> Option<SnapshotEncoder> {
        None
    }

    /// Replaces the state with a result of `create_snapshot`, from a checkpoint or from another replica.
    ///
    /// A snapshot from another replica is durable in the log store before this call. After a loss of
    /// unpublished entries or a forced recovery, its position may be lower than the applied one.
    fn restore_snapshot(&mut self, position: LogPosition, snapshot: &[u8]) -> Result<()>;

    /// Returns whether this replica durably holds the data that `command` names outside the log (I1).
    ///
    /// It is called before an entry from `source` enters the log, and never for a local proposal. After
    /// returning `false`, fetch the data and call [`Group::notify_payload_arrived`](crate::Group). The
    /// question is repeated until the answer is `true`, so the fetch must be deduplicated.
    fn has_entry_payload(&mut self, _source: NodeId, _position: LogPosition, _command: &[u8]) -> bool {
        true
    }

    /// Returns whether the data of an uncommitted entry in this replica's log has since been lost or corrupted.
    fn is_payload_lost(&self, _position: LogPosition, _command: &[u8]) -> bool {
        false
    }

    /// The counterpart of `has_entry_payload` for a snapshot.
    fn has_snapshot_payload(&mut self, _source: NodeId, _position: LogPosition, _snapshot: &[u8]) -> bool {
        true
    }
}
