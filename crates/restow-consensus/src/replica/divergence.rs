//! Stops a group that has continued without acknowledged entries, until a forced recovery.
//!
//! A container's leader sees that when the witness has published a state that it lacks, and any replica when another
//! log contradicts an entry that it has committed. Incarnations keep such logs apart, so the second is a last defense.

use restow_types::{NodeId, get_epoch};

use super::Replica;
use super::gate::Gate;
use super::inbound::Sender;
use crate::message::Body;
use crate::{LogPosition, StateMachine};

impl<M: StateMachine> Replica<M> {
    pub(super) fn is_diverged(&self) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.is_diverged)
    }

    /// Stops this replica and its peers, unless a recovery has started an epoch after that of `term`.
    pub fn report_divergence(&mut self, term: u64) {
        if self.is_diverged() || get_epoch(term) < get_epoch(self.raft.term) {
            return;
        }
        tracing::error!(group = %self.group_id, "the replica stops: its group has lost acknowledged commits");
        self.stop_participation(self.raft.term.max(term), "the group has lost acknowledged commits");
        self.gate = Some(Gate::for_divergence(self.is_corrupt(), &mut self.random));
        self.get_other_members().into_iter().for_each(|peer| self.send_request(peer, Body::Diverged));
    }

    /// Returns whether a log of `term` that holds `positions` can also hold this replica's commits, and stops if not.
    ///
    /// A later epoch may have lost them; `witness` handles that.
    pub(super) fn check_commit(
        &mut self,
        source: NodeId,
        term: u64,
        positions: impl IntoIterator<Item = LogPosition>,
    ) -> bool {
        let commit = self.get_commit_position();
        let is_conflicting = |position: LogPosition| {
            (position.index <= commit.index && position.term > commit.term)
                || (position.index >= commit.index && (1..commit.term).contains(&position.term))
        };
        if get_epoch(term) != get_epoch(commit.term) || !positions.into_iter().any(is_conflicting) {
            return true;
        }
        tracing::error!(group = %self.group_id, "the log of node {source} lacks the committed entry at {commit}");
        // Without a witness, a later epoch comes from a forced recovery, which `source` has yet to follow.
        self.report_divergence(if self.witness.is_none() {
            self.raft.term.min(term)
        } else {
            self.raft.term
        });
        false
    }

    /// Stops a leader that has missed the report. One of a later epoch comes from a recovery, and is followed.
    pub(super) fn answer_leader_after_divergence(&mut self, sender: Sender) {
        if get_epoch(sender.term) > get_epoch(self.raft.term) {
            self.gate = Some(Gate::new(self.is_corrupt(), &mut self.random));
            self.peer_hints.insert(sender.node);
            self.send_recovery_probes();
        } else {
            self.send_request(sender.node, Body::Diverged);
        }
    }
}
