//! The requests that the core accepts, and the I/O that it asks for.

use std::collections::BTreeSet;

use bytes::Bytes;
use restow_types::{GroupId, NodeId, VoterLog};

use crate::message::Message;
use crate::storage::WriteBatch;
use crate::{Checkpoint, ConsensusError, GroupStatus, LogPosition, SnapshotEncoder};

/// Chosen by the embedder. Each request gets exactly one reply.
pub type RequestId = u64;

#[derive(Clone, Debug)]
pub enum Request {
    Propose { command: Bytes, required_term: Option<u64> },
    ReadBarrier,
    CommitWithPeers,
    StoreCheckpoint,
    RewriteCheckpoint,
    CompactLog,
    TransferLeadership(NodeId),
    ChangeMembership { voters: BTreeSet<NodeId>, learners: BTreeSet<NodeId> },
    AwaitIncarnation,
    PreviewForcedRecovery,
    ForceCommit { expected_last: LogPosition },
    ForceRecovery { expected_last: LogPosition, command: Bytes },
}

#[derive(Clone, Copy, Debug)]
pub enum WitnessCall {
    /// Returns the record, and changes nothing.
    Read,
    Fence,
    Publish(LogPosition),
}

#[derive(Debug)]
pub struct Reply<O> {
    /// The applied position when the request completed, or the last position for a preview.
    pub position: LogPosition,
    /// Set for a proposal.
    pub output: Option<O>,
}

pub type Outcome<O> = Result<Reply<O>, ConsensusError>;

pub struct Effects<O> {
    /// Safe to send at once: a message that depends on a write is withheld until that write is durable.
    pub messages: Vec<(NodeId, Message)>,
    pub write_batch: Option<WriteBatch>,
    /// The states to encode for checkpoints. At most one per group is pending.
    pub encodings: Vec<(GroupId, SnapshotEncoder)>,
    /// Checkpoints of the groups that keep them outside the log store.
    pub checkpoints: Vec<(GroupId, Checkpoint)>,
    /// At most one call per group is pending.
    pub witness_calls: Vec<(GroupId, WitnessCall)>,
    pub statuses: Vec<(GroupId, GroupStatus)>,
    /// Must be visible to readers before `write_batch` is written, since that write can commit an entry.
    pub voter_logs: Vec<(GroupId, Option<VoterLog>)>,
    pub outcomes: Vec<(RequestId, Outcome<O>)>,
}

impl<O> Default for Effects<O> {
    fn default() -> Self {
        Self {
            messages: Vec::new(),
            write_batch: None,
            encodings: Vec::new(),
            checkpoints: Vec::new(),
            witness_calls: Vec::new(),
            statuses: Vec::new(),
            voter_logs: Vec::new(),
            outcomes: Vec::new(),
        }
    }
}
