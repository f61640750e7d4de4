//! Linearizable read barriers, without leases or disk writes.
//!
//! Readers that arrive together form a round. For each round a leader asks its voters whether they have seen a
//! later term, and a follower asks its leader. The readers then wait until the leader's commit index is applied.
//!
//! raft-rs's ReadIndex is not used: it drops requests until the leader has committed in its term, never repeats
//! a lost one, and trusts the caller to keep contexts unique.

use std::collections::VecDeque;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use restow_types::{Error, NodeId, VoterLog};

use super::Replica;
use super::inbound::Sender;
use super::witness::get_state_order;
use crate::effects::{Effects, RequestId};
use crate::message::{Body, ReadContext};
use crate::settings::{MAX_PENDING_READS, READ_TIMEOUT_TICKS, RETRY_TICKS};
use crate::{ConsensusError, LogPosition, StateMachine};

/// Readers wait for the next round while this many are unanswered, so batches grow with the load.
const MAX_UNCONFIRMED_ROUNDS: u64 = 2;

enum Origin {
    Local(RequestId),
    Follower(NodeId, ReadContext),
}

struct Reader {
    origin: Origin,
    deadline_tick: u64,
    /// The first round that starts after the reader's arrival.
    round: u64,
}

pub struct Reads {
    boot_nonce: u64,
    started_round: u64,
    confirmed_round: u64,
    /// The term and leader for which `started_round` was sent, until it must be sent again.
    destination: Option<(u64, NodeId)>,
    unconfirmed: VecDeque<Reader>,
    /// Confirmed readers, each with the position that must be applied.
    unapplied: Vec<(Reader, LogPosition)>,
    /// The latest item of [`Effects::voter_logs`].
    published_log: Option<VoterLog>,
}

impl Reads {
    pub fn new(random: &mut ChaCha8Rng) -> Self {
        Self {
            boot_nonce: random.random(),
            started_round: 0,
            confirmed_round: 0,
            destination: None,
            unconfirmed: VecDeque::new(),
            unapplied: Vec::new(),
            published_log: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty() && self.unapplied.is_empty()
    }

    fn is_full(&self) -> bool {
        self.unconfirmed.len() + self.unapplied.len() >= MAX_PENDING_READS
    }

    fn is_own_context(&self, context: ReadContext) -> bool {
        context.boot_nonce == self.boot_nonce && context.round <= self.started_round
    }
}

impl<M: StateMachine> Replica<M> {
    fn add_reader(&mut self, origin: Origin) {
        let deadline_tick = self.tick_count + u64::from(READ_TIMEOUT_TICKS);
        self.reads.unconfirmed.push_back(Reader {
            origin,
            deadline_tick,
            round: self.reads.started_round + 1,
        });
    }

    pub(super) fn submit_read(&mut self, request_id: RequestId) -> Result<(), ConsensusError> {
        if self.reads.is_full() {
            let message = format!("{} has {MAX_PENDING_READS} pending reads; retry later", self.group_id);
            return Err(ConsensusError::NotSubmitted(Error::overloaded(message)));
        }
        // A short wait covers an ordinary restart. After that, another replica is the faster way.
        if self.fatal_failure.is_some() || (self.is_awaiting_peers() && self.tick_count > RETRY_TICKS.into())
        {
            return Err(self.create_redirect());
        }
        self.add_reader(Origin::Local(request_id));
        Ok(())
    }

    pub(super) fn receive_read_index_request(&mut self, from: NodeId, context: ReadContext) {
        if self.is_leader() && !self.reads.is_full() {
            self.record_activity();
            self.add_reader(Origin::Follower(from, context));
        }
    }

    pub(super) fn receive_read_confirmation(
        &mut self,
        sender: Sender,
        context: ReadContext,
        bound: LogPosition,
    ) {
        if self.accept_response(sender) && self.reads.is_own_context(context) {
            let peer = self.peers.entry(sender.node).or_default();
            if context.round > peer.read_round {
                peer.read_round = context.round;
                peer.read_bound = bound;
            }
        }
    }

    pub(super) fn receive_read_index(&mut self, context: ReadContext, commit: LogPosition) {
        if self.reads.is_own_context(context) {
            self.learn_commit(commit);
            self.confirm_rounds(context.round, commit);
        }
    }

    fn confirm_rounds(&mut self, round: u64, commit: LogPosition) {
        self.reads.confirmed_round = self.reads.confirmed_round.max(round);
        while let Some(reader) = self.reads.unconfirmed.pop_front_if(|reader| reader.round <= round) {
            match reader.origin {
                Origin::Local(_) => self.reads.unapplied.push((reader, commit)),
                Origin::Follower(node, context) => {
                    self.send_request(node, Body::ReadIndexResponse { context, commit });
                }
            }
        }
    }

    /// Confirms the rounds that a quorum has answered.
    ///
    /// An answer from an earlier term of this leader also counts: no later term had a leader when the reader
    /// arrived, and the current commit index covers all that had committed by then.
    fn confirm_leader_rounds(&mut self) {
        let rounds = self.reads.confirmed_round + 1..=self.reads.started_round;
        let commit = self.get_commit_position();
        let is_confirmed =
            |round: &u64| self.has_quorum(|peer| peer.read_round >= *round && peer.read_bound <= commit);
        if self.is_ready_leader()
            && let Some(round) = rounds.rev().find(is_confirmed)
        {
            self.confirm_rounds(round, commit);
        }
    }

    fn start_round_if_due(&mut self) {
        let (Some(leader), Some(newest)) = (self.get_leader(), self.reads.unconfirmed.back()) else { return };
        let reads = &self.reads;
        let destination = Some((self.raft.term, leader));
        let has_capacity = reads.started_round - reads.confirmed_round < MAX_UNCONFIRMED_ROUNDS;
        if reads.destination == destination && !(newest.round > reads.started_round && has_capacity) {
            return;
        }
        self.reads.started_round = newest.round.max(reads.started_round);
        self.reads.destination = destination;
        let context = ReadContext { boot_nonce: self.reads.boot_nonce, round: self.reads.started_round };
        if !self.is_leader() {
            return self.send_request(leader, Body::ReadIndexRequest(context));
        }
        for member in self.get_other_members() {
            if self.membership.is_voter(member) {
                self.send_request(member, Body::ReadProbe(context));
            }
        }
    }

    pub(super) fn advance_reads(&mut self) {
        if self.reads.is_empty() {
            return;
        }
        self.confirm_leader_rounds();
        self.start_round_if_due();
        // A sole voter is its own quorum.
        self.confirm_leader_rounds();
        let applied = get_state_order(self.applied);
        let completed: Vec<_> =
            self.reads.unapplied.extract_if(.., |(_, commit)| get_state_order(*commit) <= applied).collect();
        for (reader, _) in completed {
            if let Origin::Local(request_id) = reader.origin {
                self.complete_request(request_id, None);
            }
        }
    }

    /// A replica counts in a quorum read only while it would count in a commit.
    pub(super) fn counts_in_quorum_read(&self) -> bool {
        self.gate.is_none()
            && self.fatal_failure.is_none()
            && !self.is_restoring()
            && !self.membership.is_joint()
            && self.membership.is_voter(self.node_id)
    }

    pub(super) fn publish_voter_log(&mut self, effects: &mut Effects<M::Output>) {
        let log = self.counts_in_quorum_read().then(|| VoterLog {
            applied: self.applied,
            last: self.get_last_position(),
            peer_commit_bound: self.get_peer_commit_bound(),
            is_leader: self.is_ready_leader() && self.raft.raft_log.committed == self.applied.index,
            voters: self.membership.voters.iter().copied().collect(),
        });
        if self.reads.published_log != log {
            self.reads.published_log.clone_from(&log);
            effects.voter_logs.push((self.group_id, log));
        }
    }

    pub(super) fn tick_reads(&mut self) {
        self.reads.destination = None;
        self.expire_reads();
    }

    pub(super) fn expire_reads(&mut self) {
        let is_expired = |reader: &Reader| reader.deadline_tick <= self.tick_count;
        let mut expired: Vec<Reader> = self
            .reads
            .unapplied
            .extract_if(.., |(reader, _)| is_expired(reader))
            .map(|(reader, _)| reader)
            .collect();
        while let Some(reader) = self.reads.unconfirmed.pop_front_if(|reader| is_expired(reader)) {
            expired.push(reader);
        }
        for reader in expired {
            if let Origin::Local(request_id) = reader.origin {
                self.outcomes.push((request_id, Err(self.create_redirect())));
            }
        }
    }
}
