//! Replaces the log and the state with a snapshot from a peer.

use raft::eraftpb::HardState;
use restow_types::{NodeId, Result};

use super::Replica;
use super::inbound::to_raft_entries;
use super::log::MemoryLog;
use super::open::create_raft;
use super::snapshot::{IncomingSnapshot, Snapshots};
use super::witness::get_state_order;
use crate::message::{Body, Snapshot};
use crate::{Checkpoint, StateMachine};

impl<M: StateMachine> Replica<M> {
    /// Returns whether `snapshot` has something that the log lacks, and every committed entry that it holds.
    fn should_replace_log(&self, snapshot: &Snapshot, leader_term: Option<u64>) -> bool {
        let position = snapshot.checkpoint.position;
        let last = snapshot.get_last_position();
        let is_newer = get_state_order(position) > get_state_order(self.get_commit_position())
            && !self.has_position(position);
        let has_complete_tail = match leader_term {
            Some(term) => last.term == term,
            None => self.get_copy_min_log_position().is_some_and(|min_log_position| last >= min_log_position),
        };
        is_newer || (!snapshot.tail.is_empty() && has_complete_tail && last > self.get_last_position())
    }

    fn has_snapshot_payloads(&mut self, source: NodeId, snapshot: &Snapshot) -> bool {
        let Checkpoint { position, state, .. } = &snapshot.checkpoint;
        self.state_machine.has_snapshot_payload(source, *position, state)
            && self.find_missing_payload(source, &snapshot.get_tail_segment()).is_none()
    }

    /// Installs a complete snapshot, once the state machine has its payloads.
    pub(super) fn install_received_snapshot(&mut self) {
        let Some(IncomingSnapshot { sender, is_from_leader, snapshot: Some(snapshot), .. }) =
            &self.snapshots.incoming
        else {
            return;
        };
        let sender = *sender;
        let leader_term = is_from_leader.then_some(sender.term);
        let snapshot = snapshot.clone();
        let is_current = match leader_term {
            Some(term) => term == self.raft.term && self.get_leader() == Some(sender.node),
            None => self.is_copying(),
        };
        let positions = Vec::from_iter(snapshot.get_tail_segment().iter_positions());
        if is_current && leader_term.is_some() && !self.check_commit(sender.node, sender.term, positions) {
            return;
        }
        let replaces_log = is_current && self.should_replace_log(&snapshot, leader_term);
        if replaces_log && !self.has_snapshot_payloads(sender.node, &snapshot) {
            return;
        }
        self.snapshots.incoming = None;
        if !is_current {
            return;
        }
        let position = snapshot.checkpoint.position;
        let last = snapshot.get_last_position();
        if replaces_log && let Err(error) = self.replace_log(snapshot) {
            return self.halt(format!("cannot install the snapshot at {position}: {error}"));
        }
        self.learn_commit(position);
        if leader_term.is_none() {
            if replaces_log {
                self.restart_copy(sender.node);
            }
            return;
        }
        let matched = [last, position].into_iter().find(|&position| self.has_position(position));
        let commit = Some(self.get_commit_position()).filter(|_| !self.may_have_diverged(sender.term));
        if let Some(index) = matched.max(commit).map(|position| position.index) {
            self.send_response(
                sender.node,
                sender.challenge,
                Body::AppendResponse { index, rejection_hint: None },
            );
        }
    }

    /// Builds a new raft-rs instance, because its own `restore` never lowers the commit index.
    fn replace_log(&mut self, snapshot: Snapshot) -> Result<()> {
        let tail = to_raft_entries(&snapshot.get_tail_segment());
        let checkpoint = snapshot.checkpoint;
        let hard_state = HardState { commit: checkpoint.position.index, ..self.raft.hard_state() };
        let log = MemoryLog::new(checkpoint.position);
        let leader_id = self.raft.leader_id;
        self.raft = create_raft(self.node_id, log, hard_state, &checkpoint.membership, self.limits)?;
        self.raft.leader_id = leader_id;
        self.raft.raft_log.append(&tail);
        self.membership = checkpoint.membership.clone();
        self.checkpoints.discard_checkpoints();
        self.blocked_appends.clear();
        self.snapshots = Snapshots::default();
        self.snapshots.installed = Some(checkpoint);
        Ok(())
    }

    pub(super) fn restore_received_snapshot(&mut self, snapshot: &Checkpoint) {
        let position = snapshot.position;
        if let Err(error) = self.state_machine.restore_snapshot(position, &snapshot.state) {
            return self.halt(format!("cannot restore the snapshot at {position}: {error}"));
        }
        self.applied = position;
        if !self.is_restoring() {
            self.checkpoints.record_received_snapshot(snapshot);
        }
        self.abandon_proposals("a snapshot replaced the log");
    }
}
