//! Lets the followers of a group without a witness commit by themselves, so that a read need not wait for a slow leader.
//!
//! An entry that a majority has synced in the entry's own term is committed, whoever counts them. A follower counts
//! as a leader does: under one challenge (see `session`), and with the membership that precedes the entry.
//!
//! The leader's commit index can then be behind a follower's. So each replica that is counted first raises its
//! **bound** to the entry, and a read accepts the leader's state only if no bound of a majority is later.

use std::collections::BTreeMap;

use raft::StateRole;
use raft::eraftpb::EntryType;
use restow_types::NodeId;

use super::Replica;
use super::inbound::Sender;
use crate::message::Body;
use crate::{LogPosition, StateMachine};

#[derive(Default)]
pub struct PeerCommit {
    pub bound: LogPosition,
    /// The last entry for which a reader waits.
    target: LogPosition,
    /// The entry of the latest probes, until they must be sent again.
    probed_position: LogPosition,
    /// The latest entry that each peer has confirmed under the current challenge.
    confirmations: BTreeMap<NodeId, LogPosition>,
    /// The entry and the challenge of each peer's latest probe, until this replica has synced that entry.
    unanswered_probes: BTreeMap<NodeId, (LogPosition, u64)>,
}

impl PeerCommit {
    pub fn allow_probe(&mut self) {
        self.probed_position = LogPosition::default();
    }

    pub fn discard_confirmations(&mut self) {
        self.confirmations.clear();
        self.allow_probe();
    }
}

impl<M: StateMachine> Replica<M> {
    /// A restart forgets the bound. Every entry that was committed with this replica's help is within its log by the
    /// time that it votes again.
    pub(super) fn get_peer_commit_bound(&self) -> LogPosition {
        match self.gate.as_ref().filter(|_| self.witness.is_none()) {
            Some(gate) => self.get_last_position().max(gate.min_log_position.unwrap_or_default()),
            None => self.peer_commit.bound,
        }
    }

    pub(super) fn request_peer_commit(&mut self) {
        self.peer_commit.target = self.get_last_position();
    }

    pub(super) fn receive_commit_probe(&mut self, sender: Sender, position: LogPosition) {
        self.peer_commit.unanswered_probes.insert(sender.node, (position, sender.challenge));
    }

    pub(super) fn receive_commit_confirmation(&mut self, sender: Sender, position: LogPosition) {
        if sender.challenge == self.session.challenge {
            let confirmed = self.peer_commit.confirmations.entry(sender.node).or_default();
            *confirmed = position.max(*confirmed);
        }
    }

    /// Returns whether this replica may be counted for the entry at `position`.
    fn can_confirm(&self, position: LogPosition) -> bool {
        position.term == self.raft.term
            && position.index <= self.raft.raft_log.persisted
            && self.has_position(position)
    }

    pub(super) fn advance_peer_commit(&mut self) {
        if self.witness.is_some() || self.raft.state != StateRole::Follower || !self.counts_in_quorum_read() {
            return;
        }
        for (node, (position, challenge)) in std::mem::take(&mut self.peer_commit.unanswered_probes) {
            if self.can_confirm(position) {
                self.peer_commit.bound = position.max(self.peer_commit.bound);
                self.send_response(node, challenge, Body::CommitProbeResponse(position));
            } else if position.term >= self.raft.term {
                self.peer_commit.unanswered_probes.insert(node, (position, challenge));
            }
        }
        let target = self.peer_commit.target;
        if target.term != self.raft.term || target.index <= self.raft.raft_log.committed {
            return;
        }
        // A bound on an entry that stalled disks cannot commit would stop the leader's reads.
        let target = self.get_position(target.index.min(self.raft.raft_log.persisted));
        if target > self.peer_commit.probed_position
            && target.index > self.raft.raft_log.committed
            && self.can_confirm(target)
        {
            self.peer_commit.probed_position = target;
            // Readers see an applied state at once, and the bound only at the end of a flush, before the probes leave.
            self.peer_commit.bound = target.max(self.peer_commit.bound);
            let leader = self.get_leader();
            for member in self.get_other_members() {
                if self.membership.is_voter(member) && Some(member) != leader {
                    self.send_request(member, Body::CommitProbe(target));
                }
            }
        }
        if let Some(position) = self.find_confirmed_position() {
            debug_assert!(position <= self.peer_commit.bound, "only a probed entry is confirmed");
            self.learn_commit(position);
        }
    }

    /// Returns the last uncommitted entry that this replica and enough peers have confirmed.
    fn find_confirmed_position(&self) -> Option<LogPosition> {
        let confirmations = &self.peer_commit.confirmations;
        let is_confirmed = |position: &LogPosition| {
            let has_entry =
                |node| confirmations.get(&node).is_some_and(|it| it.term == position.term && it >= position);
            position.index > self.raft.raft_log.committed
                && self.can_confirm(*position)
                && self.membership.is_quorum(|node| node == self.node_id || has_entry(node))
        };
        let position = confirmations.values().copied().filter(is_confirmed).max()?;
        let entries = self.get_entries(self.applied.index + 1, position.index, None);
        entries.iter().all(|entry| entry.get_entry_type() == EntryType::EntryNormal).then_some(position)
    }
}
