//! Converts raft-rs's messages, and withholds those that promise something until it is durable.

use raft::eraftpb::{self, MessageType};
use restow_types::NodeId;

use super::{Replica, from_raft_id};
use crate::effects::Effects;
use crate::message::{Body, Envelope, LogSegment, Message, VoteKind};
use crate::storage::Entry;
use crate::{LogPosition, StateMachine};

pub type OutboundMessage = (NodeId, Envelope);

fn convert_body(message: &eraftpb::Message) -> Option<Body> {
    let position = LogPosition { term: message.log_term, index: message.index };
    let commit = LogPosition { term: message.commit_term, index: message.commit };
    let request_vote = |kind| Body::VoteRequest { kind, last: position, commit };
    let answer_vote = |is_pre_vote| Body::VoteResponse { is_pre_vote, is_granted: !message.reject, commit };
    Some(match message.get_msg_type() {
        MessageType::MsgAppend => Body::Append(LogSegment {
            previous: position,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            commit_index: message.commit,
        }),
        MessageType::MsgAppendResponse => Body::AppendResponse {
            index: message.index,
            rejection_hint: message
                .reject
                .then_some(LogPosition { term: message.log_term, index: message.reject_hint }),
        },
        MessageType::MsgRequestPreVote => request_vote(VoteKind::PreVote),
        MessageType::MsgRequestVote if message.context.is_empty() => request_vote(VoteKind::Election),
        MessageType::MsgRequestVote => request_vote(VoteKind::Forced),
        MessageType::MsgRequestPreVoteResponse => answer_vote(true),
        MessageType::MsgRequestVoteResponse => answer_vote(false),
        MessageType::MsgTimeoutNow => Body::TimeoutNow,
        _ => return None,
    })
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn send_request(&mut self, to: NodeId, body: Body) {
        self.send_response(to, self.session.challenge, body);
    }

    pub(super) fn send_response(&mut self, to: NodeId, challenge: u64, body: Body) {
        self.outbox.push((to, Envelope { term: self.raft.term, session: self.session.id, challenge, body }));
    }

    /// Moves raft-rs's messages to the outbox. Its responses answer the request that had `request_challenge`.
    pub(super) fn collect_raft_messages(&mut self, request_challenge: u64) {
        for message in std::mem::take(&mut self.raft.msgs) {
            let Some(to) = from_raft_id(message.to) else { continue };
            if message.get_msg_type() == MessageType::MsgSnapshot {
                self.offer_snapshot(to);
            } else if let Some(body) = convert_body(&message) {
                let is_response = matches!(body, Body::AppendResponse { .. } | Body::VoteResponse { .. });
                let challenge = if is_response { request_challenge } else { self.session.challenge };
                let session = self.session.id;
                self.outbox.push((to, Envelope { term: message.term, session, challenge, body }));
            }
        }
    }

    fn requires_durability(&self, envelope: &Envelope) -> bool {
        match envelope.body {
            Body::VoteRequest { kind, .. } => kind != VoteKind::PreVote,
            Body::VoteResponse { is_pre_vote, .. } => !is_pre_vote,
            Body::AppendResponse { .. } => true,
            // A leader sends entries while it syncs them. Only a sole voter leads before its term is durable.
            Body::Append(_) | Body::CopyResponse { .. } => {
                self.is_leader() && envelope.term > self.persistence.durable_header.term
            }
            _ => false,
        }
    }

    pub(super) fn release_messages(&mut self, effects: &mut Effects<M::Output>) {
        let group_id = self.group_id;
        let mut send = |(to, envelope)| effects.messages.push((to, Message::Group(group_id, envelope)));
        self.persistence.released_messages.drain(..).for_each(&mut send);
        for message in std::mem::take(&mut self.outbox) {
            if self.requires_durability(&message.1) && self.persistence.has_pending_writes() {
                self.persistence.withhold_message(message);
            } else {
                send(message);
            }
        }
    }
}
