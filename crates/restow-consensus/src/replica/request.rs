//! Proposals, and the requests that wait for a condition.

use std::collections::VecDeque;

use bytes::Bytes;
use restow_types::{Error, NodeId};

use super::Replica;
use crate::effects::{Reply, Request, RequestId};
use crate::settings::{MAX_LOG_BYTES, MAX_PENDING_ENTRIES, REQUEST_TIMEOUT_TICKS, TICK_INTERVAL};
use crate::storage::Entry;
use crate::{ConsensusError, LogPosition, MAX_COMMAND_BYTES, Membership, StateMachine};

/// The limit on a group's pending checkpoint, transfer and membership requests.
const MAX_WAITER_COUNT: usize = 256;

struct Proposal {
    request_id: RequestId,
    position: LogPosition,
    deadline_tick: u64,
}

enum Condition {
    Checkpoint { index: u64 },
    Compaction { index: u64 },
    Leader(NodeId),
    Membership(Membership),
}

struct Waiter {
    request_id: RequestId,
    condition: Condition,
    deadline_tick: u64,
}

#[derive(Default)]
pub struct Requests {
    proposals: VecDeque<Proposal>,
    waiters: Vec<Waiter>,
    has_unsent_entries: bool,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.proposals.is_empty() && self.waiters.is_empty()
    }

    pub fn has_checkpoint_request(&self) -> bool {
        self.waiters.iter().any(|waiter| matches!(waiter.condition, Condition::Checkpoint { .. }))
    }

    /// Returns the index up to which the log should be compacted, whatever followers then need a snapshot.
    pub fn get_compaction_index(&self) -> u64 {
        let get_index = |waiter: &Waiter| match waiter.condition {
            Condition::Compaction { index } => index,
            _ => 0,
        };
        self.waiters.iter().map(get_index).max().unwrap_or(0)
    }
}

impl<M: StateMachine> Replica<M> {
    pub fn submit_request(&mut self, request_id: RequestId, request: Request) {
        self.record_activity();
        let result = match request {
            Request::Propose { command, required_term } => {
                self.submit_proposal(request_id, command, required_term)
            }
            Request::ReadBarrier => self.submit_read(request_id),
            Request::CommitWithPeers => {
                self.request_peer_commit();
                self.complete_request(request_id, None);
                Ok(())
            }
            Request::StoreCheckpoint => {
                self.add_waiter(request_id, Condition::Checkpoint { index: self.applied.index })
            }
            Request::RewriteCheckpoint => {
                self.checkpoints.durable_index = 0;
                self.add_waiter(request_id, Condition::Checkpoint { index: self.applied.index })
            }
            Request::CompactLog => {
                self.add_waiter(request_id, Condition::Compaction { index: self.checkpoints.durable_index })
            }
            Request::TransferLeadership(target) => self.submit_transfer(request_id, target),
            Request::AwaitIncarnation => {
                self.await_incarnation();
                self.outcomes
                    .push((request_id, Ok(Reply { position: self.get_last_position(), output: None })));
                Ok(())
            }
            Request::PreviewForcedRecovery => self.preview_forced_recovery(request_id),
            Request::ForceCommit { expected_last } => self.force_commit(request_id, expected_last),
            Request::ForceRecovery { expected_last, command } => self
                .force_recovery(expected_last, command)
                .and_then(|()| self.add_waiter(request_id, Condition::Leader(self.node_id))),
            Request::ChangeMembership { voters, learners } => {
                let target = Membership { voters, learners, ..Membership::default() };
                target
                    .validate()
                    .map_err(ConsensusError::NotSubmitted)
                    .and_then(|()| self.add_waiter(request_id, Condition::Membership(target)))
            }
        };
        if let Err(error) = result {
            self.outcomes.push((request_id, Err(error)));
        }
    }

    pub(super) fn complete_request(&mut self, request_id: RequestId, output: Option<M::Output>) {
        self.outcomes.push((request_id, Ok(Reply { position: self.applied, output })));
    }

    /// Returns the error of a request that another replica may be able to serve.
    pub(super) fn create_redirect(&self) -> ConsensusError {
        let leader_hint = self.get_leader().filter(|&leader| leader != self.node_id);
        let reason = self
            .get_failure()
            .cloned()
            .or_else(|| self.get_non_voting_reason().map(|reason| reason.to_string()));
        match (leader_hint, reason) {
            (None, Some(reason)) => ConsensusError::NotSubmitted(Error::unavailable(format!(
                "{} is unavailable on node {}: {reason}",
                self.group_id, self.node_id
            ))),
            _ => ConsensusError::NotLeader { leader_hint },
        }
    }

    fn get_deadline_tick(&self) -> u64 {
        self.tick_count + u64::from(REQUEST_TIMEOUT_TICKS)
    }

    /// Appends an empty entry on a leader whose disk has failed. If it commits, `tick_leader` hands over.
    fn test_peer_disks(&mut self) {
        if self.is_leader() && self.raft.raft_log.persisted == self.raft.raft_log.last_index() {
            let entry = Entry { term: 0, is_membership: false, data: Bytes::new() };
            self.requests.has_unsent_entries |= self.raft.append_entry(&mut [entry.to_raft(0)]);
        }
    }

    /// Appends an entry to the leader's log. The next flush sends it, together with any others.
    pub(super) fn append_entry(
        &mut self,
        is_membership: bool,
        data: Bytes,
    ) -> Result<LogPosition, ConsensusError> {
        if !self.is_leader() || self.get_failure().is_some() {
            self.test_peer_disks();
            return Err(self.create_redirect());
        }
        if let Some(transferee) = self.raft.lead_transferee {
            return Err(ConsensusError::NotLeader { leader_hint: super::from_raft_id(transferee) });
        }
        let log = &self.raft.raft_log;
        let pending_count = log.last_index() - log.applied;
        let log_bytes = log.store.get_byte_count();
        if pending_count >= MAX_PENDING_ENTRIES
            || log_bytes >= MAX_LOG_BYTES
            || !self.raft.append_entry(&mut [Entry { term: 0, is_membership, data }.to_raft(0)])
        {
            return Err(ConsensusError::NotSubmitted(Error::overloaded(format!(
                "{} has {pending_count} uncommitted entries (limit {MAX_PENDING_ENTRIES}) and a log of \
                 {log_bytes} bytes (limit {MAX_LOG_BYTES}); retry later",
                self.group_id
            ))));
        }
        self.requests.has_unsent_entries = true;
        Ok(self.get_last_position())
    }

    fn submit_proposal(
        &mut self,
        request_id: RequestId,
        command: Bytes,
        required_term: Option<u64>,
    ) -> Result<(), ConsensusError> {
        if !(1..=MAX_COMMAND_BYTES).contains(&command.len()) {
            return Err(ConsensusError::NotSubmitted(Error::invalid_input(format!(
                "command has {} bytes; it must have 1 to {MAX_COMMAND_BYTES}",
                command.len()
            ))));
        }
        if self.is_leader() && required_term.is_some_and(|term| term != self.raft.term) {
            return Err(ConsensusError::NotLeader { leader_hint: self.get_leader() });
        }
        let position = self.append_entry(false, command)?;
        // Proposals of an earlier term that were overwritten here may still commit from another log.
        if self.requests.proposals.back().is_some_and(|last| last.position.index >= position.index) {
            self.abandon_proposals("the leader changed");
        }
        let deadline_tick = self.get_deadline_tick();
        self.requests.proposals.push_back(Proposal { request_id, position, deadline_tick });
        Ok(())
    }

    /// Completes the proposals that the entry just applied decides. `output` is that entry's.
    pub(super) fn resolve_proposals(&mut self, mut output: Option<M::Output>) {
        let applied = self.applied;
        let is_decided =
            |position: LogPosition| position.index <= applied.index || position.term < applied.term;
        while let Some(proposal) =
            self.requests.proposals.pop_front_if(|proposal| is_decided(proposal.position))
        {
            if proposal.position == applied {
                self.complete_request(proposal.request_id, output.take());
            } else if self.witness.is_some() {
                // The entry that replaced it may be lost before it is published.
                self.abandon_proposal(&proposal, "the leader changed");
            } else {
                let error = ConsensusError::NotLeader { leader_hint: self.get_leader() };
                self.outcomes.push((proposal.request_id, Err(error)));
            }
        }
    }

    fn abandon_proposal(&mut self, proposal: &Proposal, reason: &str) {
        let message = format!("the entry at {} of {} may commit: {reason}", proposal.position, self.group_id);
        self.outcomes.push((proposal.request_id, Err(ConsensusError::OutcomeUnknown(message))));
    }

    pub(super) fn abandon_proposals(&mut self, reason: &str) {
        for proposal in std::mem::take(&mut self.requests.proposals) {
            self.abandon_proposal(&proposal, reason);
        }
    }

    fn add_waiter(&mut self, request_id: RequestId, condition: Condition) -> Result<(), ConsensusError> {
        if self.requests.waiters.len() >= MAX_WAITER_COUNT {
            let message = format!("{} has {MAX_WAITER_COUNT} pending operations; retry later", self.group_id);
            return Err(ConsensusError::NotSubmitted(Error::overloaded(message)));
        }
        let deadline_tick = self.get_deadline_tick();
        self.requests.waiters.push(Waiter { request_id, condition, deadline_tick });
        Ok(())
    }

    fn submit_transfer(&mut self, request_id: RequestId, target: NodeId) -> Result<(), ConsensusError> {
        if !self.is_leader() {
            return Err(self.create_redirect());
        }
        if !self.membership.voters.contains(&target) {
            let message = format!("target {target} is not a voter of {}", self.group_id);
            return Err(ConsensusError::NotSubmitted(Error::invalid_input(message)));
        }
        self.add_waiter(request_id, Condition::Leader(target))?;
        self.start_leader_transfer(target);
        Ok(())
    }

    fn check_condition(&mut self, condition: &Condition) -> Result<bool, ConsensusError> {
        match condition {
            Condition::Checkpoint { index } => Ok(self.checkpoints.durable_index >= *index),
            Condition::Compaction { index } => Ok(self.raft.raft_log.store.get_start().index >= *index),
            Condition::Leader(target) => match self.get_leader() {
                Some(leader) if leader == *target => Ok(true),
                Some(_) if self.raft.lead_transferee.is_none() => {
                    Err(ConsensusError::NotSubmitted(Error::unavailable(format!(
                        "node {target} did not take over the leadership of {}",
                        self.group_id
                    ))))
                }
                _ => Ok(false),
            },
            Condition::Membership(target) => self.advance_membership_change(target),
        }
    }

    pub(super) fn advance_requests(&mut self) {
        for waiter in std::mem::take(&mut self.requests.waiters) {
            match self.check_condition(&waiter.condition) {
                Ok(true) => self.complete_request(waiter.request_id, None),
                Ok(false) => self.requests.waiters.push(waiter),
                Err(error) => self.outcomes.push((waiter.request_id, Err(error))),
            }
        }
        if std::mem::take(&mut self.requests.has_unsent_entries) && self.is_leader() {
            self.raft.bcast_append();
        }
    }

    pub(super) fn fail_checkpoint_requests(&mut self, error: &Error) {
        let is_checkpoint = |waiter: &mut Waiter| matches!(waiter.condition, Condition::Checkpoint { .. });
        for waiter in self.requests.waiters.extract_if(.., is_checkpoint) {
            self.outcomes.push((waiter.request_id, Err(ConsensusError::NotSubmitted(error.clone()))));
        }
    }

    pub(super) fn expire_requests(&mut self) {
        let now = self.tick_count;
        let get_reason =
            || format!("the replica closed, or {:?} passed", TICK_INTERVAL * REQUEST_TIMEOUT_TICKS);
        while let Some(proposal) =
            self.requests.proposals.pop_front_if(|proposal| proposal.deadline_tick <= now)
        {
            self.abandon_proposal(&proposal, &get_reason());
        }
        for waiter in self.requests.waiters.extract_if(.., |waiter| waiter.deadline_tick <= now) {
            let message = format!("the operation on {} is not complete: {}", self.group_id, get_reason());
            self.outcomes.push((waiter.request_id, Err(ConsensusError::OutcomeUnknown(message))));
        }
    }
}
