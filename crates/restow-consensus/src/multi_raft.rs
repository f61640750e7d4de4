//! The deterministic core: all replicas of one node, without I/O, a clock or ambient randomness.
//!
//! The embedder feeds it any number of inputs, then calls [`MultiRaft::take_effects`] and performs the I/O.
//! Inputs between two such calls share messages and one write batch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, WitnessRecord};

use crate::effects::{Effects, Request, RequestId};
use crate::message::{Body, Envelope, Message};
use crate::replica::{Replica, ReplicaOptions};
use crate::settings::{ELECTION_TIMEOUT_TICKS, PING_TICKS, SizeLimits};
use crate::storage::WriteBatch;
use crate::{ConsensusError, StateMachine};

pub struct MultiRaft<M: StateMachine> {
    node_id: NodeId,
    limits: SizeLimits,
    random: ChaCha8Rng,
    replicas: BTreeMap<GroupId, Box<Replica<M>>>,
    /// The groups that had an input since the last `take_effects`.
    changed_groups: BTreeSet<GroupId>,
    /// The groups that are not idle. Only these are ticked.
    awake_groups: BTreeSet<GroupId>,
    /// Per peer, the groups led by this node that became idle without that peer.
    lagging_groups: BTreeMap<NodeId, BTreeSet<GroupId>>,
    /// Per peer, the ticks since the first heartbeat or wake-up after which nothing came from it. All groups share
    /// it, so only the first of them waits a full election timeout for a dead leader.
    unanswered_ticks: BTreeMap<NodeId, u32>,
    ticks_since_ping: u32,
    next_write_sequence: u64,
    pending_batches: VecDeque<(u64, Vec<GroupId>)>,
    storage_failure: Option<String>,
    is_disk_stalled: bool,
    effects: Effects<M::Output>,
}

impl<M: StateMachine> MultiRaft<M> {
    /// `seed` must differ at every start, because nonces derive from it.
    pub fn new(node_id: NodeId, limits: SizeLimits, seed: [u8; 32]) -> Self {
        Self {
            node_id,
            limits,
            random: ChaCha8Rng::from_seed(seed),
            replicas: BTreeMap::new(),
            changed_groups: BTreeSet::new(),
            awake_groups: BTreeSet::new(),
            lagging_groups: BTreeMap::new(),
            unanswered_ticks: BTreeMap::new(),
            ticks_since_ping: 0,
            next_write_sequence: 1,
            pending_batches: VecDeque::new(),
            storage_failure: None,
            is_disk_stalled: false,
            effects: Effects::default(),
        }
    }

    pub fn open_group(&mut self, options: ReplicaOptions, state_machine: M) -> Result<()> {
        let group_id = options.group_id;
        if self.replicas.contains_key(&group_id) {
            return Err(Error::invalid_input(format!("{group_id} is already open on node {}", self.node_id)));
        }
        let random = ChaCha8Rng::from_seed(self.random.random());
        let mut replica = Replica::open(self.node_id, options, state_machine, self.limits, random)?;
        replica.set_storage_failure(self.storage_failure.clone());
        replica.set_disk_stall(self.is_disk_stalled);
        self.replicas.insert(group_id, Box::new(replica));
        self.changed_groups.insert(group_id);
        Ok(())
    }

    /// Drops the replica and fails its pending requests.
    pub fn close_group(&mut self, group_id: GroupId) {
        if let Some(replica) = self.replicas.remove(&group_id) {
            self.effects.outcomes.extend(replica.close());
        }
        self.awake_groups.remove(&group_id);
    }

    pub fn get_state_machine(&self, group_id: GroupId) -> Option<&M> {
        self.replicas.get(&group_id).map(|replica| replica.get_state_machine())
    }

    fn change_replica(&mut self, group_id: GroupId, change: impl FnOnce(&mut Replica<M>)) {
        if let Some(replica) = self.replicas.get_mut(&group_id) {
            change(replica);
            self.changed_groups.insert(group_id);
        }
    }

    pub fn submit_request(&mut self, group_id: GroupId, request_id: RequestId, request: Request) {
        if !self.replicas.contains_key(&group_id) {
            let error = Error::unavailable(format!("node {} has no replica of {group_id}", self.node_id));
            self.effects.outcomes.push((request_id, Err(ConsensusError::NotSubmitted(error))));
            return;
        }
        self.change_replica(group_id, |replica| replica.submit_request(request_id, request));
    }

    pub fn receive_message(&mut self, from: NodeId, message: Message) {
        self.unanswered_ticks.remove(&from);
        match message {
            _ if from == self.node_id => {}
            Message::Ping => self.effects.messages.push((from, Message::Pong)),
            Message::Pong => {
                for group_id in self.lagging_groups.remove(&from).unwrap_or_default() {
                    self.wake_group(group_id);
                }
            }
            Message::Group(group_id, envelope) => {
                self.change_replica(group_id, |replica| replica.receive_envelope(from, envelope));
            }
        }
    }

    /// Reports that the connection to `peer` failed. The groups that it leads replace it without a full timeout.
    ///
    /// A false report is safe, and changes no leader unless a majority makes it between two heartbeats.
    pub fn report_connection_failure(&mut self, peer: NodeId) {
        // The idle groups act on this when they wake.
        self.unanswered_ticks.insert(peer, ELECTION_TIMEOUT_TICKS.start);
        for group_id in &self.awake_groups {
            let replica =
                self.replicas.get_mut(group_id).filter(|replica| replica.get_leader() == Some(peer));
            if let Some(replica) = replica.filter(|_| peer != self.node_id) {
                replica.suspect_leader();
            }
        }
    }

    pub fn wake_group(&mut self, group_id: GroupId) {
        self.change_replica(group_id, Replica::record_activity);
    }

    pub fn set_peer_hints(&mut self, group_id: GroupId, peer_hints: Vec<NodeId>) {
        self.change_replica(group_id, |replica| replica.set_peer_hints(peer_hints));
    }

    pub fn notify_payload_arrived(&mut self, group_id: GroupId) {
        self.change_replica(group_id, Replica::retry_blocked_input);
    }

    /// Returns whether `tick` has any work. If not, the embedder needs no timer until the next input.
    pub fn needs_ticks(&self) -> bool {
        !self.awake_groups.is_empty() || !self.lagging_groups.is_empty()
    }

    /// Advances time by one [`TICK_INTERVAL`](crate::settings::TICK_INTERVAL).
    pub fn tick(&mut self) {
        self.unanswered_ticks.values_mut().for_each(|ticks| *ticks = ticks.saturating_add(1));
        let is_unresponsive = |node| {
            self.unanswered_ticks.get(&node).is_some_and(|&ticks| ticks >= ELECTION_TIMEOUT_TICKS.start)
        };
        for &group_id in &self.awake_groups {
            let Some(replica) = self.replicas.get_mut(&group_id) else { continue };
            replica.tick();
            if replica.get_leader().is_some_and(is_unresponsive) {
                replica.shorten_election_timeout();
            }
            self.changed_groups.insert(group_id);
        }
        self.ticks_since_ping += 1;
        if self.ticks_since_ping >= PING_TICKS {
            self.ticks_since_ping = 0;
            self.lagging_groups.retain(|peer, groups| {
                groups.retain(|group_id| {
                    self.replicas
                        .get(group_id)
                        .is_some_and(|replica| replica.get_lagging_peers().contains(peer))
                });
                !groups.is_empty()
            });
            self.effects.messages.extend(self.lagging_groups.keys().map(|&peer| (peer, Message::Ping)));
        }
    }

    /// Reports that every write batch up to `sequence` is durable.
    pub fn complete_writes(&mut self, sequence: u64) {
        self.set_storage_failure(None);
        while let Some((completed, groups)) = self.pending_batches.pop_front_if(|batch| batch.0 <= sequence) {
            for group_id in groups {
                self.change_replica(group_id, |replica| replica.complete_write(completed));
            }
        }
    }

    /// Reports that a write batch failed. The embedder retries it; until it completes, writes are rejected.
    pub fn set_storage_failure(&mut self, failure: Option<String>) {
        if self.storage_failure != failure {
            for (&group_id, replica) in &mut self.replicas {
                replica.set_storage_failure(failure.clone());
                self.changed_groups.insert(group_id);
            }
            self.storage_failure = failure;
        }
    }

    /// Reports whether the disk has stopped completing writes. Meanwhile the node's leaders hand over, and its
    /// followers accept no entries. A false report is safe.
    pub fn set_disk_stall(&mut self, is_stalled: bool) {
        if std::mem::replace(&mut self.is_disk_stalled, is_stalled) != is_stalled {
            for (&group_id, replica) in &mut self.replicas {
                replica.set_disk_stall(is_stalled);
                self.changed_groups.insert(group_id);
            }
        }
    }

    /// Reports the result of the group's encoder from [`Effects::encodings`].
    pub fn complete_encoding(&mut self, group_id: GroupId, state: Vec<u8>) {
        self.change_replica(group_id, |replica| replica.complete_encoding(state));
    }

    /// Reports the result of storing the group's checkpoint from [`Effects::checkpoints`].
    pub fn complete_checkpoint(&mut self, group_id: GroupId, result: Result<()>) {
        self.change_replica(group_id, |replica| replica.complete_checkpoint(result));
    }

    /// Reports the witness's record after the group's call from [`Effects::witness_calls`].
    pub fn complete_witness_call(&mut self, group_id: GroupId, result: Result<WitnessRecord>) {
        self.change_replica(group_id, |replica| replica.complete_witness_call(result));
    }

    pub fn observe_fence(&mut self, group_id: GroupId, fence_term: u64) {
        self.change_replica(group_id, |replica| replica.observe_fence(fence_term));
    }

    pub fn report_observation(&mut self, group_id: GroupId, position: LogPosition) {
        self.change_replica(group_id, |replica| replica.receive_observation(position));
    }

    pub fn confirm_incarnation(&mut self, group_id: GroupId) {
        self.change_replica(group_id, Replica::confirm_incarnation);
    }

    pub fn report_divergence(&mut self, group_id: GroupId, term: u64) {
        self.change_replica(group_id, |replica| replica.report_divergence(term));
    }

    /// Applies committed entries and returns the I/O that the inputs so far require.
    pub fn take_effects(&mut self) -> Effects<M::Output> {
        let mut effects = std::mem::take(&mut self.effects);
        let sequence = self.next_write_sequence;
        let mut writes = Vec::new();
        while let Some(group_id) = self.changed_groups.pop_first() {
            let Some(replica) = self.replicas.get_mut(&group_id) else { continue };
            writes.extend(replica.flush(sequence, &mut effects));
            if !replica.is_idle() {
                self.awake_groups.insert(group_id);
            } else if self.awake_groups.remove(&group_id) {
                for peer in replica.get_lagging_peers() {
                    self.lagging_groups.entry(peer).or_default().insert(group_id);
                }
            }
        }
        for (to, message) in &effects.messages {
            if let Message::Group(_, Envelope { body: Body::Wake | Body::Heartbeat { .. }, .. }) = message {
                self.unanswered_ticks.entry(*to).or_default();
            }
        }
        if !writes.is_empty() {
            self.next_write_sequence += 1;
            self.pending_batches.push_back((sequence, writes.iter().map(|write| write.group_id).collect()));
            effects.write_batch = Some(WriteBatch { sequence, writes });
        }
        effects
    }
}
