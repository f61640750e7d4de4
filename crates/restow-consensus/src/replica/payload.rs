//! The payload gate (I1): an entry enters a follower's log only when the data that it names is there.

use std::collections::VecDeque;

use restow_types::NodeId;

use super::Replica;
use super::inbound::Sender;
use crate::message::LogSegment;
use crate::settings::MAX_INFLIGHT_APPENDS;
use crate::{LogPosition, StateMachine};

/// An append that waits for a payload, and those that arrived after it.
pub type BlockedAppends = VecDeque<(Sender, LogSegment)>;

impl<M: StateMachine> Replica<M> {
    /// Removes and returns the part of `segment` that starts with the first entry whose payload is missing.
    pub(super) fn split_off_blocked_entries(
        &mut self,
        source: NodeId,
        segment: &mut LogSegment,
    ) -> Option<LogSegment> {
        if segment.previous.index < self.raft.raft_log.committed || !self.has_position(segment.previous) {
            return None;
        }
        let offset = self.find_missing_payload(source, segment)?;
        let entries = segment.entries.split_off(offset);
        let term = segment.entries.last().map_or(segment.previous.term, |entry| entry.term);
        let previous = LogPosition { term, index: segment.previous.index + offset as u64 };
        Some(LogSegment { previous, entries, commit_index: segment.commit_index })
    }

    /// Returns the offset of the first new entry whose payload is missing.
    pub(super) fn find_missing_payload(&mut self, source: NodeId, segment: &LogSegment) -> Option<usize> {
        let mut missing_offset = None;
        // Asking about every entry lets the state machine fetch their payloads concurrently.
        for (offset, entry) in segment.entries.iter().enumerate() {
            let position =
                LogPosition { term: entry.term, index: segment.previous.index + 1 + offset as u64 };
            let is_ready = entry.is_membership
                || entry.data.is_empty()
                || self.has_position(position)
                || self.state_machine.has_entry_payload(source, position, &entry.data);
            if !is_ready {
                missing_offset.get_or_insert(offset);
            }
        }
        missing_offset
    }

    pub(super) fn append_when_payloads_arrive(&mut self, sender: Sender, segment: LogSegment) {
        // A segment that connects to the log supersedes the blocked ones only if it brings entries.
        if self.has_position(segment.previous) && !segment.entries.is_empty() {
            self.blocked_appends.clear();
        }
        self.blocked_appends.retain(|(blocked_sender, _)| blocked_sender.term == sender.term);
        if self.blocked_appends.is_empty() {
            self.append_or_block(sender, segment);
        } else if !segment.entries.is_empty() && self.blocked_appends.len() <= MAX_INFLIGHT_APPENDS {
            self.blocked_appends.push_back((sender, segment));
        } else if let Some((_, last_segment)) = self.blocked_appends.back_mut() {
            last_segment.commit_index = last_segment.commit_index.max(segment.commit_index);
        }
    }

    /// Returns `false` if a part of `segment` waits for a payload. That part goes to the front of the queue.
    fn append_or_block(&mut self, sender: Sender, mut segment: LogSegment) -> bool {
        if !self.check_divergence(sender.node, sender.term, &segment) {
            return true;
        }
        let Some(blocked) = self.split_off_blocked_entries(sender.node, &mut segment) else {
            self.step_append(sender, &segment);
            return true;
        };
        if !segment.entries.is_empty() {
            self.step_append(sender, &segment);
        }
        self.blocked_appends.push_front((sender, blocked));
        false
    }

    /// Asks the state machine again about the entries and the snapshot that wait for payloads.
    pub fn retry_blocked_input(&mut self) {
        while let Some((sender, segment)) = self.blocked_appends.pop_front() {
            let is_current = sender.term == self.raft.term && self.get_leader() == Some(sender.node);
            if is_current && !self.append_or_block(sender, segment) {
                break;
            }
        }
        self.install_received_snapshot();
        self.request_copy_if_blocked();
    }
}
