//! Stops a group that has continued without acknowledged entries, which takes a majority of old disks.
//!
//! A replica sees that when another log contradicts an entry that it has committed, and a container's leader when the
//! witness has published a state that it lacks. A node that is no longer a member asks whether the log has the commits
//! that it knows. Every replica then stays non-voting until a forced recovery.

use restow_types::{Error, NodeId, get_epoch};

use super::Replica;
use super::gate::Gate;
use super::inbound::Sender;
use crate::effects::RequestId;
use crate::message::Body;
use crate::{ConsensusError, LogPosition, StateMachine};

/// A commit of an earlier term than these cannot be checked.
const MAX_TERM_END_COUNT: usize = 1024;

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
        self.become_follower(self.raft.term.max(term));
        self.abandon_proposals("the group has lost acknowledged commits");
        self.blocked_appends.clear();
        self.snapshots.incoming = None;
        self.gate = Some(Gate::for_divergence(self.is_corrupt(), self.gate.is_none(), &mut self.random));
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

    /// Called before an entry of `term` is applied.
    pub(super) fn record_term_end(&mut self, term: u64) {
        if term != self.applied.term && self.witness.is_none() {
            self.term_ends.drain(..self.term_ends.len().saturating_sub(MAX_TERM_END_COUNT - 1));
            self.term_ends.push(self.applied);
        }
    }

    /// Stops the group if the applied log lacks the committed entry at `position`, even if that part is compacted.
    pub(super) fn confirm_commit(
        &mut self,
        request_id: RequestId,
        position: LogPosition,
    ) -> Result<(), ConsensusError> {
        let term_end =
            self.term_ends.iter().copied().chain([self.applied]).rfind(|end| end.term <= position.term);
        let is_lost = get_epoch(position.term) == get_epoch(self.applied.term)
            && term_end.is_some_and(|end| end.term < position.term || end.index < position.index);
        if !is_lost {
            self.complete_request(request_id, None);
            return Ok(());
        }
        let message = format!("{} lacks the committed entry at {position}", self.group_id);
        tracing::error!("{message}");
        self.report_divergence(self.raft.term);
        Err(ConsensusError::NotSubmitted(Error::unavailable(message)))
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
