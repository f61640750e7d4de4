//! The thread that feeds the core and dispatches its effects.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Instant;

use bytes::Bytes;
use restow_types::{Error, GroupId, NodeId, Result, VoterLog, WitnessRecord, deserialize, serialize};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use super::erased::{AnyOutput, AnyStateMachine};
use super::workers::{CheckpointTask, EncodingTask, LogTask};
use super::{CheckpointStore, GroupOptions, MessageSender, Witness};
use crate::effects::{Outcome, Request, RequestId, WitnessCall};
use crate::message::{Body, Message};
use crate::multi_raft::MultiRaft;
use crate::replica::ReplicaOptions;
use crate::settings::{SizeLimits, TICK_INTERVAL};
use crate::storage::StoredGroup;
use crate::{Checkpoint, ConsensusError, GroupStatus, LogPosition};

/// The number of inputs after which effects are dispatched even if more are queued.
const MAX_INPUTS_PER_ROUND: usize = 1024;
/// The number of small messages that share one network buffer.
const MAX_MESSAGES_PER_BUFFER: usize = 1024;
/// The size above which a message gets a network buffer of its own.
const MAX_SMALL_MESSAGE_BYTES: usize = 4096;
/// A round that reaches more nodes, such as the heartbeats of many groups, leaves its writes to other threads.
const MAX_IMMEDIATE_DESTINATIONS: usize = 4;

/// One opening of a replica. A handle of a removed replica never reaches its successor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReplicaKey {
    pub group_id: GroupId,
    generation: u64,
}

/// What a replica publishes. The channels close when it is removed.
#[derive(Clone)]
pub struct GroupWatches {
    pub status: watch::Receiver<GroupStatus>,
    pub voter_log: watch::Receiver<Option<VoterLog>>,
}

pub struct NewGroup {
    pub options: GroupOptions,
    /// The witness, and the runtime on which its calls run.
    pub witness: Option<(Arc<dyn Witness>, Handle)>,
    pub stored: StoredGroup,
    pub external_checkpoint: Option<Checkpoint>,
    pub state_machine: AnyStateMachine,
}

pub enum Input {
    Messages { from: NodeId, bytes: Bytes },
    Request { key: ReplicaKey, request: Request, reply: oneshot::Sender<Outcome<AnyOutput>> },
    Wake(GroupId),
    ConnectionFailed(NodeId),
    PayloadArrived(GroupId),
    PeerHints(GroupId, Vec<NodeId>),
    Open(Box<NewGroup>, oneshot::Sender<Result<(ReplicaKey, GroupWatches)>>),
    Remove(GroupId, oneshot::Sender<Result<()>>),
    WritesCompleted { sequence: u64 },
    WriteFailed(Error),
    DiskStall(bool),
    EncodingCompleted(ReplicaKey, Vec<u8>),
    CheckpointCompleted(ReplicaKey, Result<()>),
    WitnessCallCompleted(ReplicaKey, Result<WitnessRecord>),
    FenceObserved { group_id: GroupId, fence_term: u64 },
    Observation(ReplicaKey, LogPosition),
    Incarnation(ReplicaKey),
    Divergence { key: ReplicaKey, term: u64 },
    Stop,
}

struct OpenGroup {
    key: ReplicaKey,
    status: watch::Sender<GroupStatus>,
    voter_log: watch::Sender<Option<VoterLog>>,
    witness: Option<(Arc<dyn Witness>, Handle)>,
    checkpoint_store: Option<Arc<dyn CheckpointStore>>,
}

pub struct Driver {
    core: MultiRaft<AnyStateMachine>,
    sender: Arc<dyn MessageSender>,
    inputs: Sender<Input>,
    log_tasks: Sender<LogTask>,
    checkpoint_tasks: Sender<CheckpointTask>,
    encoding_tasks: Sender<EncodingTask>,
    queued_message_bytes: Arc<AtomicUsize>,
    groups: HashMap<GroupId, OpenGroup>,
    /// The groups closed during this boot. They have existed here, so they are never trusted again.
    closed_groups: HashSet<GroupId>,
    replies: HashMap<RequestId, oneshot::Sender<Outcome<AnyOutput>>>,
    /// The source of request ids and generations.
    last_id: u64,
    is_stopping: bool,
}

fn is_large(message: &Message) -> bool {
    let Message::Group(_, envelope) = message else { return false };
    match &envelope.body {
        Body::Append(segment) | Body::CopyResponse { segment, .. } => {
            segment.entries.iter().map(|entry| entry.data.len() + 16).sum::<usize>() > MAX_SMALL_MESSAGE_BYTES
        }
        Body::SnapshotChunk(_) => true,
        _ => false,
    }
}

impl Driver {
    pub fn new(
        node_id: NodeId,
        sender: Arc<dyn MessageSender>,
        inputs: Sender<Input>,
        log_tasks: Sender<LogTask>,
        checkpoint_tasks: Sender<CheckpointTask>,
        encoding_tasks: Sender<EncodingTask>,
        queued_message_bytes: Arc<AtomicUsize>,
    ) -> Self {
        Self {
            core: MultiRaft::new(node_id, SizeLimits::default(), rand::random()),
            sender,
            inputs,
            log_tasks,
            checkpoint_tasks,
            encoding_tasks,
            queued_message_bytes,
            groups: HashMap::new(),
            closed_groups: HashSet::new(),
            replies: HashMap::new(),
            last_id: 0,
            is_stopping: false,
        }
    }

    pub fn run(mut self, inputs: &Receiver<Input>) {
        let mut next_tick = Instant::now() + TICK_INTERVAL;
        while !self.is_stopping {
            let first = if self.core.needs_ticks() {
                inputs.recv_timeout(next_tick.saturating_duration_since(Instant::now())).ok()
            } else {
                let input = inputs.recv().unwrap_or(Input::Stop);
                next_tick = Instant::now() + TICK_INTERVAL;
                Some(input)
            };
            for input in first.into_iter().chain(inputs.try_iter()).take(MAX_INPUTS_PER_ROUND) {
                self.handle_input(input);
            }
            // Missed ticks are skipped and queued heartbeats come first, so a starved thread starts no election.
            let now = Instant::now();
            if now >= next_tick {
                self.core.tick();
                next_tick = now + TICK_INTERVAL;
            }
            self.dispatch_effects();
        }
    }

    fn is_open(&self, key: ReplicaKey) -> bool {
        self.groups.get(&key.group_id).is_some_and(|group| group.key == key)
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Messages { from, bytes } => {
                self.queued_message_bytes.fetch_sub(bytes.len(), Ordering::Relaxed);
                match deserialize::<Vec<Message>>(&bytes) {
                    Ok(messages) => {
                        messages.into_iter().for_each(|message| self.core.receive_message(from, message))
                    }
                    Err(error) => tracing::warn!("dropped a consensus message from node {from}: {error}"),
                }
            }
            Input::Request { key, request, reply } if self.is_open(key) => {
                self.last_id += 1;
                self.replies.insert(self.last_id, reply);
                self.core.submit_request(key.group_id, self.last_id, request);
            }
            Input::Request { key, reply, .. } => {
                let error =
                    Error::unavailable(format!("the replica of {} was removed from this node", key.group_id));
                let _ = reply.send(Err(ConsensusError::NotSubmitted(error)));
            }
            Input::ConnectionFailed(peer) => self.core.report_connection_failure(peer),
            Input::Wake(group_id) => self.core.wake_group(group_id),
            Input::PayloadArrived(group_id) => self.core.notify_payload_arrived(group_id),
            Input::PeerHints(group_id, peer_hints) => self.core.set_peer_hints(group_id, peer_hints),
            Input::Open(group, reply) => {
                // If the caller has gone, no handle exists, and the replica would block every later opening.
                if let Err(Ok((key, _))) = reply.send(self.open_group(*group)) {
                    self.close_group(key.group_id);
                }
            }
            Input::Remove(group_id, reply) => {
                self.close_group(group_id);
                let _ = self.log_tasks.send(LogTask::Remove(group_id, reply));
            }
            Input::WritesCompleted { sequence } => self.core.complete_writes(sequence),
            Input::WriteFailed(error) => self.core.set_storage_failure(Some(error.message)),
            Input::DiskStall(is_stalled) => self.core.set_disk_stall(is_stalled),
            Input::EncodingCompleted(key, state) => {
                if self.is_open(key) {
                    self.core.complete_encoding(key.group_id, state);
                }
            }
            Input::CheckpointCompleted(key, result) => {
                if self.is_open(key) {
                    self.core.complete_checkpoint(key.group_id, result);
                }
            }
            Input::WitnessCallCompleted(key, result) => {
                if self.is_open(key) {
                    self.core.complete_witness_call(key.group_id, result);
                }
            }
            Input::FenceObserved { group_id, fence_term } => self.core.observe_fence(group_id, fence_term),
            Input::Observation(key, position) => {
                if self.is_open(key) {
                    self.core.report_observation(key.group_id, position);
                }
            }
            Input::Incarnation(key) => {
                if self.is_open(key) {
                    self.core.confirm_incarnation(key.group_id);
                }
            }
            Input::Divergence { key, term } => {
                if self.is_open(key) {
                    self.core.report_divergence(key.group_id, term);
                }
            }
            Input::Stop => self.is_stopping = true,
        }
    }

    fn open_group(&mut self, group: NewGroup) -> Result<(ReplicaKey, GroupWatches)> {
        let NewGroup { options, witness, mut stored, external_checkpoint, state_machine } = group;
        let GroupOptions {
            group_id,
            initial_voters,
            peer_hints,
            is_trusted,
            may_have_lost_log,
            needs_incarnation,
            has_promise,
            silent_voter_timeout,
            has_current_disk,
            checkpoint_store,
        } = options;
        let is_new = stored.header.term == 0 && external_checkpoint.is_none();
        stored.header.is_corrupt |= is_new && may_have_lost_log;
        let options = ReplicaOptions {
            group_id,
            initial_voters,
            peer_hints,
            skips_recovery_gate: is_trusted && is_new && !self.closed_groups.contains(&group_id),
            has_witness: witness.is_some(),
            needs_incarnation,
            has_promise,
            silent_voter_ticks: silent_voter_timeout.div_duration_f64(TICK_INTERVAL) as u64,
            has_current_disk: has_current_disk && !is_new,
            stored,
            has_external_checkpoints: checkpoint_store.is_some(),
            external_checkpoint,
        };
        self.core.open_group(options, state_machine)?;
        self.last_id += 1;
        let key = ReplicaKey { group_id, generation: self.last_id };
        let status = watch::Sender::default();
        let voter_log = watch::Sender::default();
        let watches = GroupWatches { status: status.subscribe(), voter_log: voter_log.subscribe() };
        self.groups.insert(group_id, OpenGroup { key, status, voter_log, witness, checkpoint_store });
        // The caller must see the replica's own status, not the default.
        self.dispatch_effects();
        Ok((key, watches))
    }

    fn close_group(&mut self, group_id: GroupId) {
        self.core.close_group(group_id);
        if let Some(group) = self.groups.remove(&group_id) {
            group.voter_log.send_replace(None);
            self.closed_groups.insert(group_id);
        }
    }

    fn dispatch_effects(&mut self) {
        let effects = self.core.take_effects();
        for (group_id, voter_log) in effects.voter_logs {
            if let Some(group) = self.groups.get(&group_id) {
                group.voter_log.send_replace(voter_log);
            }
        }
        self.send_messages(effects.messages);
        if let Some(batch) = effects.write_batch {
            let _ = self.log_tasks.send(LogTask::Write(batch));
        }
        for (group_id, encoder) in effects.encodings {
            if let Some(group) = self.groups.get(&group_id) {
                let _ = self.encoding_tasks.send((group.key, encoder));
            }
        }
        for (group_id, checkpoint) in effects.checkpoints {
            if let Some(OpenGroup { key, checkpoint_store: Some(store), .. }) = self.groups.get(&group_id) {
                let _ = self.checkpoint_tasks.send(CheckpointTask::Store(*key, store.clone(), checkpoint));
            }
        }
        for (group_id, call) in effects.witness_calls {
            self.spawn_witness_call(group_id, call);
        }
        for (group_id, status) in effects.statuses {
            if let Some(group) = self.groups.get(&group_id) {
                tracing::debug!(group = %group_id, ?status, "the replica's status changed");
                group.status.send_replace(status);
            }
        }
        for (request_id, outcome) in effects.outcomes {
            if let Some(reply) = self.replies.remove(&request_id) {
                let _ = reply.send(outcome);
            }
        }
    }

    fn spawn_witness_call(&self, group_id: GroupId, call: WitnessCall) {
        let Some(OpenGroup { key, witness: Some((witness, runtime)), .. }) = self.groups.get(&group_id)
        else {
            return;
        };
        let key = *key;
        let witness = witness.clone();
        let inputs = self.inputs.clone();
        runtime.spawn(async move {
            let result = match call {
                WitnessCall::Read => witness.publish_position(Default::default()).await,
                WitnessCall::Fence => witness.fence_terms().await,
                WitnessCall::Publish(position) => witness.publish_position(position).await,
            };
            let _ = inputs.send(Input::WitnessCallCompleted(key, result));
        });
    }

    /// Packs the messages for each node into few buffers, in order.
    fn send_messages(&self, messages: Vec<(NodeId, Message)>) {
        let mut buffers: BTreeMap<NodeId, Vec<Message>> = BTreeMap::new();
        for (to, message) in messages {
            let buffer = buffers.entry(to).or_default();
            let is_last = is_large(&message) || buffer.len() + 1 == MAX_MESSAGES_PER_BUFFER;
            buffer.push(message);
            if is_last {
                self.sender.send_message(to, serialize(&std::mem::take(buffer)).into());
            }
        }
        let is_urgent = buffers.len() <= MAX_IMMEDIATE_DESTINATIONS;
        for (to, buffer) in buffers.into_iter().filter(|(_, buffer)| !buffer.is_empty()) {
            if is_urgent {
                self.sender.send_message_now(to, serialize(&buffer).into());
            } else {
                self.sender.send_message(to, serialize(&buffer).into());
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = self.log_tasks.send(LogTask::Stop);
        let _ = self.checkpoint_tasks.send(CheckpointTask::Stop);
    }
}
