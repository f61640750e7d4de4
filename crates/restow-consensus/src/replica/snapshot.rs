//! Transfers a snapshot in chunks that the receiver pulls one at a time, so it never fills a connection.

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use restow_types::{NodeId, deserialize, serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::inbound::Sender;
use super::membership::to_conf_state;
use super::{Replica, to_raft_id};
use crate::message::{Body, SnapshotChunk};
use crate::settings::{MAX_LOG_BYTES, MAX_SNAPSHOT_BYTES, RETRY_TICKS, SNAPSHOT_RETRY_TICKS};
use crate::{Checkpoint, Membership, StateMachine};

const EXPIRY_TICKS: u32 = 5 * SNAPSHOT_RETRY_TICKS;

struct OutgoingSnapshot {
    index: u64,
    membership: Membership,
    checksum: u64,
    bytes: Bytes,
    unused_ticks: u32,
}

struct IncomingSnapshot {
    sender: Sender,
    is_from_leader: bool,
    checksum: u64,
    bytes: Vec<u8>,
    /// Set once all bytes have arrived, while the snapshot waits for its payload.
    checkpoint: Option<Checkpoint>,
    stalled_ticks: u32,
}

#[derive(Default)]
pub struct Snapshots {
    outgoing: Option<OutgoingSnapshot>,
    incoming: Option<IncomingSnapshot>,
    /// A snapshot that raft-rs accepted and the next write must store.
    pub installed: Option<Checkpoint>,
}

impl Snapshots {
    /// Returns the index after which the log is kept for a transfer, unless that makes the log too large.
    pub fn get_outgoing_index(&self, log_bytes: usize) -> Option<u64> {
        self.outgoing.as_ref().filter(|_| log_bytes < MAX_LOG_BYTES / 8).map(|outgoing| outgoing.index)
    }

    pub fn is_receiving(&self) -> bool {
        self.incoming.is_some()
    }
}

impl<M: StateMachine> Replica<M> {
    /// Sends the first chunk. A repeated offer names the same snapshot, so the receiver keeps what it has.
    pub(super) fn offer_snapshot(&mut self, to: NodeId) {
        let first_index = self.raft.raft_log.first_index();
        self.snapshots
            .outgoing
            .take_if(|outgoing| outgoing.index + 1 < first_index || outgoing.membership != self.membership);
        if self.snapshots.outgoing.is_none() {
            let Some(checkpoint) = self.create_checkpoint() else { return };
            let bytes = Bytes::from(serialize(&checkpoint));
            self.snapshots.outgoing = Some(OutgoingSnapshot {
                index: checkpoint.position.index,
                membership: checkpoint.membership,
                checksum: xxh3_64(&bytes),
                bytes,
                unused_ticks: 0,
            });
        }
        if let Some(outgoing) = &self.snapshots.outgoing {
            self.answer_snapshot_request(to, outgoing.checksum, 0);
        }
    }

    pub(super) fn answer_snapshot_request(&mut self, from: NodeId, checksum: u64, offset: u64) {
        let is_from_leader = self.is_leader();
        let Some(outgoing) = &mut self.snapshots.outgoing else { return };
        let total_bytes = outgoing.bytes.len();
        if outgoing.checksum != checksum || offset >= total_bytes as u64 {
            return;
        }
        outgoing.unused_ticks = 0;
        let bytes = outgoing
            .bytes
            .slice(offset as usize..total_bytes.min(offset as usize + self.limits.message_bytes));
        self.peers.entry(from).or_default().snapshot_ticks = 0;
        let chunk =
            SnapshotChunk { checksum, total_bytes: total_bytes as u64, offset, bytes, is_from_leader };
        self.send_request(from, Body::SnapshotChunk(chunk));
    }

    pub(super) fn receive_snapshot_chunk(&mut self, sender: Sender, chunk: SnapshotChunk) {
        let SnapshotChunk { checksum, total_bytes, offset, is_from_leader, .. } = chunk;
        let is_accepted = if is_from_leader { self.accept_leader(sender) } else { self.accept_copy(sender) };
        if !is_accepted || total_bytes > MAX_SNAPSHOT_BYTES || self.persistence.failure.is_some() {
            return;
        }
        if offset == 0
            && self.snapshots.incoming.as_ref().is_none_or(|incoming| incoming.checksum != checksum)
        {
            self.snapshots.incoming = Some(IncomingSnapshot {
                sender,
                is_from_leader,
                checksum,
                bytes: Vec::new(),
                checkpoint: None,
                stalled_ticks: 0,
            });
        }
        let Some(incoming) =
            self.snapshots.incoming.as_mut().filter(|incoming| incoming.checksum == checksum)
        else {
            return;
        };
        (incoming.sender, incoming.is_from_leader, incoming.stalled_ticks) = (sender, is_from_leader, 0);
        if incoming.checkpoint.is_some() || offset != incoming.bytes.len() as u64 {
            return;
        }
        incoming.bytes.extend_from_slice(&chunk.bytes);
        let offset = incoming.bytes.len() as u64;
        if offset < total_bytes {
            return self.send_request(sender.node, Body::SnapshotRequest { checksum, offset });
        }
        let bytes = std::mem::take(&mut incoming.bytes);
        incoming.checkpoint = deserialize::<Checkpoint>(&bytes).ok().filter(|checkpoint| {
            xxh3_64(&bytes) == checksum
                && checkpoint.membership.validate().is_ok()
                && (1..=sender.term).contains(&checkpoint.position.term)
                && checkpoint.position.index < u64::MAX / 2
        });
        self.snapshots.incoming.take_if(|incoming| incoming.checkpoint.is_none());
        self.install_received_snapshot();
    }

    /// Passes a complete snapshot to raft-rs, once the state machine has its payload.
    pub(super) fn install_received_snapshot(&mut self) {
        let Some(IncomingSnapshot { sender, is_from_leader, checkpoint: Some(checkpoint), .. }) =
            &self.snapshots.incoming
        else {
            return;
        };
        let (sender, is_from_leader, position) = (*sender, *is_from_leader, checkpoint.position);
        let is_current = if is_from_leader {
            sender.term == self.raft.term && self.get_leader() == Some(sender.node)
        } else {
            self.is_copying()
        };
        let replaces_log = position.index > self.raft.raft_log.committed && !self.has_position(position);
        if is_current
            && replaces_log
            && !self.state_machine.has_snapshot_payload(sender.node, position, &checkpoint.state)
        {
            return;
        }
        let incoming = self.snapshots.incoming.take();
        let Some(checkpoint) = incoming.and_then(|incoming| incoming.checkpoint).filter(|_| is_current)
        else {
            return;
        };
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (position.index, position.term);
        metadata.set_conf_state(to_conf_state(&checkpoint.membership));
        if replaces_log && self.raft.restore(snapshot) {
            self.membership = checkpoint.membership.clone();
            self.raft.raft_log.applied = position.index;
            self.snapshots.installed = Some(checkpoint);
            self.blocked_appends.clear();
        }
        self.learn_commit(position);
        if is_from_leader {
            let body = Body::AppendResponse { index: self.raft.raft_log.committed, rejection_hint: None };
            self.send_response(sender.node, sender.challenge, body);
        } else {
            self.restart_copy(sender.node);
        }
    }

    pub(super) fn restore_received_snapshot(&mut self, snapshot: &Checkpoint) {
        let position = snapshot.position;
        if let Err(error) = self.state_machine.restore_snapshot(position, &snapshot.state) {
            return self.halt(format!("cannot restore the snapshot at {position}: {error}"));
        }
        self.applied = position;
        self.checkpoints.record_received_snapshot(snapshot);
        self.abandon_proposals("a snapshot replaced the log");
    }

    pub(super) fn tick_snapshots(&mut self) {
        self.snapshots.outgoing.take_if(|outgoing| {
            outgoing.unused_ticks += 1;
            outgoing.unused_ticks >= EXPIRY_TICKS
        });
        self.snapshots.incoming.take_if(|incoming| {
            incoming.stalled_ticks += 1;
            incoming.stalled_ticks
                >= if incoming.checkpoint.is_some() { EXPIRY_TICKS } else { SNAPSHOT_RETRY_TICKS * 2 }
        });
        if let Some(incoming) = &self.snapshots.incoming
            && incoming.checkpoint.is_none()
            && incoming.stalled_ticks.is_multiple_of(RETRY_TICKS)
        {
            let body =
                Body::SnapshotRequest { checksum: incoming.checksum, offset: incoming.bytes.len() as u64 };
            self.send_request(incoming.sender.node, body);
        }
        if self.is_leader() {
            self.get_other_members().into_iter().for_each(|member| self.restart_stalled_transfer(member));
        }
    }

    fn restart_stalled_transfer(&mut self, member: NodeId) {
        let progress = self.raft.prs().get(to_raft_id(member));
        if progress.is_none_or(|progress| progress.state != ProgressState::Snapshot) {
            return;
        }
        let peer = self.peers.entry(member).or_default();
        peer.snapshot_ticks += 1;
        if peer.snapshot_ticks >= SNAPSHOT_RETRY_TICKS {
            let sender = Sender { node: member, term: self.raft.term, challenge: self.session.challenge };
            let message = eraftpb::Message { reject: true, ..Default::default() };
            self.step_raft(sender, MessageType::MsgSnapStatus, message);
        }
    }
}
