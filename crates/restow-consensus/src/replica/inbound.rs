//! Checks each message, and passes it to raft-rs or to the module that handles it.

use raft::Raft;
use raft::eraftpb::{self, MessageType};
use restow_types::NodeId;

use super::{Replica, to_raft_id};
use crate::message::{Body, Envelope, LogSegment, VoteKind};
use crate::{LogPosition, StateMachine};

/// The origin of a message.
#[derive(Clone, Copy)]
pub struct Sender {
    pub node: NodeId,
    pub term: u64,
    pub challenge: u64,
}

pub fn to_raft_entries(segment: &LogSegment) -> Vec<eraftpb::Entry> {
    (segment.previous.index + 1..).zip(&segment.entries).map(|(index, entry)| entry.to_raft(index)).collect()
}

fn create_vote_message(commit: LogPosition) -> eraftpb::Message {
    eraftpb::Message { commit: commit.index, commit_term: commit.term, ..Default::default() }
}

impl<M: StateMachine> Replica<M> {
    pub fn receive_envelope(&mut self, from: NodeId, envelope: Envelope) {
        let Envelope { term, session, challenge, body } = envelope;
        // raft-rs treats a message of term 0 as local, and adds 1 to terms without a check.
        if self.fatal_failure.is_some() || term == 0 || term > u64::MAX / 2 {
            return;
        }
        self.observe_session(from, session);
        let sender = Sender { node: from, term, challenge };
        match body {
            Body::RecoveryProbe { nonce } => self.answer_recovery_probe(from, nonce),
            Body::RecoveryProbeResponse { nonce, report } => self.receive_report(from, nonce, *report),
            Body::CopyRequest { min_log_position, next_index } => {
                self.answer_copy_request(from, min_log_position, next_index)
            }
            Body::SnapshotRequest { checksum, offset } => {
                self.answer_snapshot_request(from, checksum, offset)
            }
            Body::ReplacementRequest { epoch } => self.answer_replacement_request(from, epoch),
            Body::Diverged => self.report_divergence(term),
            Body::Append(_) | Body::Heartbeat { .. } if self.is_diverged() => {
                self.answer_leader_after_divergence(sender)
            }
            // The term may have been rolled back, so the replica could follow a deposed leader.
            _ if self.is_awaiting_peers() => {}
            Body::Append(_) | Body::Heartbeat { .. } | Body::ReadProbe(_) | Body::TimeoutNow
                if self.is_awaiting_incarnation() => {}
            Body::SnapshotChunk(chunk) if chunk.is_from_leader && self.is_awaiting_incarnation() => {}
            Body::Append(segment) => self.receive_append(sender, segment),
            Body::AppendResponse { index, rejection_hint } => {
                self.receive_append_response(sender, index, rejection_hint);
            }
            Body::Heartbeat { commit, is_idle, is_lagging } => {
                self.receive_heartbeat(sender, commit, is_idle, is_lagging)
            }
            Body::HeartbeatResponse { idle_index } => self.receive_heartbeat_response(sender, idle_index),
            Body::VoteRequest { kind, last, commit } => self.receive_vote_request(sender, kind, last, commit),
            Body::VoteResponse { is_pre_vote, is_granted, commit } => {
                self.receive_vote_response(sender, is_pre_vote, is_granted, commit);
            }
            Body::TimeoutNow => self.receive_timeout_now(sender),
            Body::Wake => self.receive_wake(from),
            Body::ReadProbe(context) => {
                self.accept_leader(sender);
                let peer_commit_bound = self.get_peer_commit_bound();
                self.send_request(from, Body::ReadProbeResponse { context, peer_commit_bound });
            }
            Body::ReadProbeResponse { context, peer_commit_bound } => {
                self.receive_read_confirmation(sender, context, peer_commit_bound)
            }
            Body::CommitProbe(position) => self.receive_commit_probe(sender, position),
            Body::CommitProbeResponse(position) => self.receive_commit_confirmation(sender, position),
            Body::ReadIndexRequest(context) => self.receive_read_index_request(from, context),
            Body::ReadIndexResponse { context, commit } => self.receive_read_index(context, commit),
            Body::CopyResponse { last, segment } => self.receive_copy(sender, last, segment),
            Body::SnapshotChunk(chunk) => self.receive_snapshot_chunk(sender, chunk),
        }
    }

    pub(super) fn step_raft(&mut self, sender: Sender, kind: MessageType, mut message: eraftpb::Message) {
        message.set_msg_type(kind);
        message.from = to_raft_id(sender.node);
        message.term = sender.term;
        let was_leader = self.is_leader();
        // The only errors are dropped proposals, which are never stepped.
        let _ = self.raft.step(message);
        self.observe_role_change(was_leader);
        self.collect_raft_messages(sender.challenge);
    }

    pub(super) fn observe_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.become_follower(term);
        }
    }

    /// Follows `sender`, which claims to lead. Returns `false` if its term is over.
    pub(super) fn accept_leader(&mut self, sender: Sender) -> bool {
        if sender.term < self.raft.term || (sender.term == self.raft.term && self.is_leader()) {
            return false;
        }
        let leader_id = to_raft_id(sender.node);
        if sender.term > self.raft.term || self.raft.leader_id != leader_id {
            self.raft.become_follower(sender.term, leader_id);
        }
        self.record_leader_contact();
        true
    }

    /// Records that a follower answered. Returns whether this replica leads the term of the response.
    pub(super) fn accept_response(&mut self, sender: Sender) -> bool {
        self.observe_term(sender.term);
        let is_current = self.is_leader() && sender.term == self.raft.term;
        if is_current {
            self.peers.entry(sender.node).or_default().ticks_since_contact = 0;
        }
        is_current
    }

    fn receive_append(&mut self, sender: Sender, segment: LogSegment) {
        if !segment.is_valid(sender.term) {
            return;
        }
        if !self.accept_leader(sender) {
            return self.send_request(sender.node, Body::HeartbeatResponse { idle_index: None });
        }
        // Dropping entries bounds the memory of a node whose disk accepts no writes.
        if self.persistence.failure.is_none() && !self.slowness.is_disk_stalled {
            self.append_when_payloads_arrive(sender, segment);
        }
    }

    pub(super) fn step_append(&mut self, sender: Sender, segment: &LogSegment) {
        let message = eraftpb::Message {
            index: segment.previous.index,
            log_term: segment.previous.term,
            commit: segment.commit_index,
            entries: to_raft_entries(segment).into(),
            ..Default::default()
        };
        self.step_raft(sender, MessageType::MsgAppend, message);
    }

    fn receive_append_response(&mut self, sender: Sender, index: u64, rejection_hint: Option<LogPosition>) {
        let hint = rejection_hint.unwrap_or_default();
        if !self.accept_response(sender)
            || sender.challenge != self.session.challenge
            || index.max(hint.index) > self.raft.raft_log.last_index()
        {
            return;
        }
        // Without this bound, a delayed rejection can move `next_idx` to or below `matched`, from where
        // raft-rs 0.7 never advances (fixed upstream after that release).
        let reject_hint = hint.index.max(self.get_matched_index(sender.node));
        if rejection_hint.is_some() && index <= self.get_matched_index(sender.node) {
            return;
        }
        let message = eraftpb::Message {
            index,
            reject: rejection_hint.is_some(),
            reject_hint,
            log_term: if reject_hint == hint.index { hint.term } else { 0 },
            ..Default::default()
        };
        self.step_raft(sender, MessageType::MsgAppendResponse, message);
        if let Some(progress) = self.raft.mut_prs().get_mut(to_raft_id(sender.node)) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    fn receive_vote_request(
        &mut self,
        sender: Sender,
        kind: VoteKind,
        last: LogPosition,
        commit: LogPosition,
    ) {
        let is_same_round = kind == VoteKind::PreVote && sender.term == self.raft.term + 1;
        // A granted pre-vote would start a term in which this replica cannot store its vote.
        let can_vote = self.gate.is_none() && self.persistence.failure.is_none();
        if !can_vote || (is_same_round && self.wins_pre_vote_tie(sender.node, last)) {
            return;
        }
        self.record_activity();
        let mut message = create_vote_message(commit);
        message.index = last.index;
        message.log_term = last.term;
        if kind == VoteKind::Forced {
            message.context = raft::CAMPAIGN_TRANSFER.into();
        }
        if kind == VoteKind::PreVote {
            return self.step_raft(sender, MessageType::MsgRequestPreVote, message);
        }
        let has_voted = |raft: &Raft<_>| raft.term == sender.term && raft.vote == to_raft_id(sender.node);
        let is_repeated = has_voted(&self.raft);
        self.step_raft(sender, MessageType::MsgRequestVote, message);
        if !is_repeated && has_voted(&self.raft) {
            self.restart_election_timer();
            self.back_off_after_vote();
        }
    }

    fn receive_vote_response(
        &mut self,
        sender: Sender,
        is_pre_vote: bool,
        is_granted: bool,
        commit: LogPosition,
    ) {
        if !is_pre_vote && sender.challenge != self.session.challenge {
            return self.observe_term(sender.term);
        }
        let kind = if is_pre_vote {
            MessageType::MsgRequestPreVoteResponse
        } else {
            MessageType::MsgRequestVoteResponse
        };
        let term = self.raft.term;
        self.step_raft(sender, kind, eraftpb::Message { reject: !is_granted, ..create_vote_message(commit) });
        if self.raft.term > term {
            self.extend_election_timeout();
        }
    }
}
