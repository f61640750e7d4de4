//! The threaded runtime and its async handles.
#![allow(unused_variables)]

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use restow_types::{GroupId, NodeId, Result};
use tokio::sync::watch;

use crate::{Checkpoint, ConsensusError, GroupStatus, LogPosition, StateMachine};

/// The network. The receiving node passes each buffer to [`Consensus::receive_message`].
pub trait MessageSender: Send + Sync + 'static {
    /// Queues `message` for node `to` without blocking. Messages may be lost, duplicated or reordered.
    fn send_message(&self, to: NodeId, message: Bytes);
}

/// Durable storage for a group's latest checkpoint. Both methods run on a background thread and may block.
pub trait CheckpointStore: Send + Sync + 'static {
    /// Returns the latest stored checkpoint. It is called once, by `open_group`.
    fn load_checkpoint(&self) -> Result<Option<Checkpoint>>;

    /// Replaces the checkpoint atomically and syncs it. The log is compacted only after `Ok`.
    fn store_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()>;
}

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub node_id: NodeId,
    /// The directory of the log store, which all groups share. It is created if it is missing.
    pub log_directory: PathBuf,
}

impl ConsensusConfig {
    pub fn new(node_id: NodeId, log_directory: impl Into<PathBuf>) -> Self {
        Self { node_id, log_directory: log_directory.into() }
    }
}

#[derive(Clone)]
pub struct GroupOptions {
    pub group_id: GroupId,
    /// The voters with which the group was created, the same on every replica and at every start.
    ///
    /// The first one starts the first election at once.
    pub initial_voters: Vec<NodeId>,
    /// Other nodes that may hold replicas now. A replica that joins later, or lost its disk, probes them too.
    pub peer_hints: Vec<NodeId>,
    /// Skips the recovery gate. Set it only if this replica cannot have existed before: its placement was
    /// decided during this boot of this node. It is ignored if the group has stored state.
    pub is_trusted: bool,
    /// Where checkpoints are stored. With `None`, they are stored in the log store.
    pub checkpoint_store: Option<Arc<dyn CheckpointStore>>,
}

impl GroupOptions {
    /// Returns the options of a replica that passes the recovery gate and keeps checkpoints in the log store.
    pub fn new(group_id: GroupId, initial_voters: Vec<NodeId>) -> Self {
        Self { group_id, initial_voters, peer_hints: Vec::new(), is_trusted: false, checkpoint_store: None }
    }
}

/// All replicas of one node. Clones share one runtime.
#[derive(Clone)]
pub struct Consensus {}

impl Consensus {
    /// Opens the log store and starts the threads. It blocks while the log store is read.
    pub fn start(config: ConsensusConfig, sender: Arc<dyn MessageSender>) -> Result<Self> {
        todo!()
    }

    /// Queues a buffer that node `from` passed to its [`MessageSender`]. It does not block.
    pub fn receive_message(&self, from: NodeId, message: Bytes) {
        todo!()
    }

    /// Creates or reopens a replica. On return, `state_machine` has applied the locally known commits.
    ///
    /// Fails with `InvalidInput` if the group is already open.
    pub async fn open_group<S: StateMachine>(
        &self,
        options: GroupOptions,
        state_machine: S,
    ) -> Result<Group<S::Output>> {
        todo!()
    }

    /// Closes the replica if it is open, and deletes its log. A later `open_group` starts empty.
    pub async fn remove_group(&self, group_id: GroupId) -> Result<()> {
        todo!()
    }

    /// Stops the threads and closes the log store. Pending requests fail.
    pub fn shut_down(&self) {
        todo!()
    }
}

/// One replica, whose state machine returns `O`. Dropping the handle does not close the replica.
///
/// Every request wakes an idle group and ends by itself within a few seconds.
pub struct Group<O> {
    output: PhantomData<fn() -> O>,
}

impl<O> Clone for Group<O> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<O: Send + 'static> Group<O> {
    /// Replicates `command`, which must not be empty, and returns the output of applying it on this replica.
    pub async fn propose(&self, command: impl Into<Bytes>) -> Result<O, ConsensusError> {
        todo!()
    }

    /// Like `propose`, but fails with `NotLeader` unless the entry gets the term `term`.
    pub async fn propose_in_term(&self, term: u64, command: impl Into<Bytes>) -> Result<O, ConsensusError> {
        todo!()
    }

    /// Waits until the local state machine has applied every command that committed before this call.
    ///
    /// It works on any replica; a follower asks the leader. Returns the applied position.
    pub async fn wait_for_read_barrier(&self) -> Result<LogPosition, ConsensusError> {
        todo!()
    }

    /// Makes an idle replica contact its leader and catch up, or start an election if the leader is gone.
    pub fn wake(&self) {
        todo!()
    }

    /// Repeats the pending `has_entry_payload` or `has_snapshot_payload` question.
    pub fn notify_payload_arrived(&self) {
        todo!()
    }

    /// Stores a checkpoint of the applied state now, and waits until it is durable.
    pub async fn store_checkpoint(&self) -> Result<()> {
        todo!()
    }

    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }

    /// Returns a channel of status changes. It closes when the replica is removed.
    pub fn subscribe_to_status(&self) -> watch::Receiver<GroupStatus> {
        todo!()
    }

    /// Hands the leadership to the voter `target`, and waits until this replica sees it lead.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<(), ConsensusError> {
        todo!()
    }

    /// Changes the membership by joint consensus, and waits until the change is complete. It is idempotent.
    ///
    /// A new voter must be a learner that has caught up, or the call fails with `Unavailable`: add it to
    /// `learners` first, then retry. A leader that is not in `voters` transfers the leadership and returns
    /// `NotLeader`.
    pub async fn change_membership(
        &self,
        voters: BTreeSet<NodeId>,
        learners: BTreeSet<NodeId>,
    ) -> Result<(), ConsensusError> {
        todo!()
    }
}
