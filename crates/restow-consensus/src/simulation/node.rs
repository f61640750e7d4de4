//! A simulated node: the embedder of one core.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use restow_types::{GroupId, NodeId, VoterLog};

use super::disk::Disk;
use super::machine::{Payloads, RecordingMachine, encode_command};
use super::oracle::Verdict;
use super::world::{Event, World};
use super::{InjectedBug, Workload};
use crate::effects::{Outcome, Request, RequestId};
use crate::multi_raft::MultiRaft;
use crate::replica::ReplicaOptions;
use crate::storage::WriteBatch;
use crate::{ConsensusError, GroupStatus, LogPosition, NonVotingReason, StateMachine};

pub const GROUP: GroupId = GroupId::Directory;
pub const SILENT_VOTER_TICKS: u64 = 100;

pub enum PendingRequest {
    Proposal,
    Read { required_count: usize },
    MembershipChange,
    Other,
}

/// What a crash destroys.
pub struct Process<M: StateMachine> {
    pub core: MultiRaft<RecordingMachine<M>>,
    pub status: GroupStatus,
    voter_log: Option<VoterLog>,
    pub unsynced_batches: VecDeque<WriteBatch>,
    pub requests: BTreeMap<RequestId, PendingRequest>,
    checked_position: LogPosition,
}

impl<M: StateMachine> Process<M> {
    pub fn get_machine(&self) -> &RecordingMachine<M> {
        self.core.get_state_machine(GROUP).expect("a process has its group open")
    }
}

pub struct Node<M: StateMachine> {
    pub process: Option<Process<M>>,
    /// Events for an earlier process are dropped.
    pub boot_count: u64,
    pub disk: Disk,
    pub backup: Disk,
    /// Whether the disk lost synced writes, and the replica has not passed the gate since.
    pub has_bad_disk: bool,
    pub payloads: Arc<Mutex<Payloads>>,
    pub paused_until_ms: u64,
    pub disk_full_until_ms: u64,
    /// No sync completes until the first time, and the core is told of a stall until the second.
    pub disk_stalled_until_ms: u64,
    pub stall_reported_until_ms: u64,
    /// The publications of this node are delayed until then.
    pub unpublished_until_ms: u64,
    pub tick_interval_ms: u64,
}

impl<M: StateMachine> Node<M> {
    pub fn new(bug: Option<InjectedBug>) -> Self {
        let is_unchecked = bug == Some(InjectedBug::IgnoreMissingPayload);
        Self {
            process: None,
            boot_count: 0,
            disk: Disk::default(),
            backup: Disk::default(),
            has_bad_disk: false,
            payloads: Arc::new(Mutex::new(Payloads { is_unchecked, ..Payloads::default() })),
            paused_until_ms: 0,
            disk_full_until_ms: 0,
            disk_stalled_until_ms: 0,
            stall_reported_until_ms: 0,
            unpublished_until_ms: 0,
            tick_interval_ms: crate::settings::TICK_INTERVAL.as_millis() as u64,
        }
    }
}

impl<W: Workload> World<W> {
    pub fn start_node(&mut self, index: usize, is_trusted: bool) -> Verdict {
        let node = &mut self.nodes[index];
        if node.process.is_some() {
            return Ok(());
        }
        let options = ReplicaOptions {
            group_id: GROUP,
            initial_voters: (0..self.config.voter_count as u32).map(NodeId).collect(),
            peer_hints: self.membership.get_nodes().into_iter().collect(),
            skips_recovery_gate: is_trusted || self.bug == Some(InjectedBug::VoteWithOldDisk),
            has_witness: self.config.has_witness,
            needs_incarnation: false,
            has_promise: false,
            silent_voter_ticks: SILENT_VOTER_TICKS,
            // Every third start follows a reboot.
            has_current_disk: !self.config.has_witness
                && !node.has_bad_disk
                && node.disk.log.header.term > 0
                && !node.boot_count.is_multiple_of(3),
            stored: node.disk.log.clone(),
            has_external_checkpoints: self.config.has_external_checkpoints,
            external_checkpoint: node.disk.external_checkpoint.clone(),
        };
        let mut core = MultiRaft::new(NodeId(index as u32), self.config.limits, self.random.random());
        let machine = RecordingMachine::new(self.workload.create_state_machine(), node.payloads.clone());
        core.open_group(options, machine).map_err(|error| error.message)?;
        node.boot_count += 1;
        node.process = Some(Process {
            core,
            status: GroupStatus::default(),
            voter_log: None,
            unsynced_batches: VecDeque::new(),
            requests: BTreeMap::new(),
            checked_position: LogPosition::default(),
        });
        self.schedule_event(index, 0..50, Event::Tick);
        self.flush_node(index)
    }

    /// Stops the process. Any prefix of its unsynced writes survives.
    pub fn crash_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(process) = node.process.take() else { return };
        let surviving_count = self.random.random_range(0..=process.unsynced_batches.len());
        process
            .unsynced_batches
            .into_iter()
            .take(surviving_count)
            .for_each(|batch| node.disk.store_batch(batch));
        self.statistics.crash_count += 1;
        self.statistics.replacement_count +=
            process.core.get_state_machine(GROUP).map_or(0, |m| m.replacement_count);
    }

    pub fn submit_request(&mut self, index: usize, request: Request) -> Verdict {
        let Some(process) = &mut self.nodes[index].process else { return Ok(()) };
        self.last_request_id += 1;
        let required_count = self.oracle.history.len();
        let pending = match request {
            Request::Propose { .. } => PendingRequest::Proposal,
            Request::ReadBarrier if self.bug == Some(InjectedBug::ReadWithoutBarrier) => {
                return self.oracle.check_read(&process.get_machine().history, required_count);
            }
            Request::ReadBarrier => PendingRequest::Read { required_count },
            Request::ChangeMembership { .. } => PendingRequest::MembershipChange,
            _ => PendingRequest::Other,
        };
        tracing::trace!(
            "{} ms: node {index} gets request {}: {request:?}",
            self.now_ms,
            self.last_request_id
        );
        process.requests.insert(self.last_request_id, pending);
        process.core.submit_request(GROUP, self.last_request_id, request);
        self.flush_node(index)
    }

    pub fn submit_proposal(&mut self, index: usize) -> Verdict {
        let node = &self.nodes[index];
        let Some(process) = &node.process else { return Ok(()) };
        let id = self.last_request_id + 1;
        let term = process.status.term;
        let command = self.workload.generate_command(&mut self.random, &process.get_machine().inner, term);
        node.payloads.lock().stored.insert(id);
        self.submit_request(
            index,
            Request::Propose { command: encode_command(id, &command), required_term: Some(term) },
        )
    }

    /// Performs the I/O that the core asks for, and checks its state and replies.
    pub fn flush_node(&mut self, index: usize) -> Verdict {
        let node = &mut self.nodes[index];
        let Some(process) = &mut node.process else { return Ok(()) };
        let effects = process.core.take_effects();
        if let Some((_, status)) = effects.statuses.into_iter().next_back() {
            tracing::trace!("{} ms: node {index} has {status:?}", self.now_ms);
            // One bad disk at a time loses no acknowledged entry.
            if status.non_voting_reason == Some(NonVotingReason::Diverged) {
                return Err(format!("node {index} reports a divergence"));
            }
            node.has_bad_disk &= status.non_voting_reason.is_some();
            process.status = status;
        }
        let new_voter_log = effects.voter_logs.into_iter().next_back().map(|(_, voter_log)| voter_log);
        if let Some(batch) = effects.write_batch {
            if self.bug == Some(InjectedBug::AcknowledgeBeforeSync) {
                process.core.complete_writes(batch.sequence);
            }
            process.unsynced_batches.push_back(batch);
            self.schedule_event(index, self.config.sync_delay_ms.clone(), Event::Sync);
        }
        let requested = std::mem::take(&mut self.nodes[index].payloads.lock().requested);
        if !requested.is_empty() {
            self.schedule_event(
                index,
                self.config.network_delay_ms.clone(),
                Event::PayloadsArrived(requested),
            );
        }
        for (_, encode) in effects.encodings {
            self.schedule_event(index, 0..200, Event::StateEncoded(encode()));
        }
        for (_, checkpoint) in effects.checkpoints {
            self.schedule_event(index, 0..200, Event::StoreCheckpoint(checkpoint));
        }
        for (_, call) in effects.witness_calls {
            self.schedule_event(index, self.config.witness_delay_ms.clone(), Event::WitnessCall(call));
        }
        for (to, message) in effects.messages {
            self.send_message(index, to, message)?;
        }
        self.check_applied_state(index)?;
        if let Some(voter_log) = new_voter_log {
            // Readers see an applied state at once, and the replica's new report only at the end of the flush.
            self.check_quorum_reads()?;
            self.nodes[index].process.as_mut().expect("a flush stops no process").voter_log = voter_log;
        }
        self.check_quorum_reads()?;
        effects.outcomes.into_iter().try_for_each(|(id, outcome)| self.check_outcome(index, id, outcome))
    }

    /// Checks the state of each replica that a quorum read would accept now.
    fn check_quorum_reads(&self) -> Verdict {
        let processes = || self.nodes.iter().filter_map(|node| node.process.as_ref());
        for process in processes().filter(|_| !self.config.has_witness) {
            let Some(log) = &process.voter_log else { continue };
            let logs = processes().filter_map(|other| other.voter_log.as_ref());
            if log.is_current(logs) {
                self.oracle.check_read(&process.get_machine().history, self.oracle.history.len())?;
            }
        }
        Ok(())
    }

    fn check_applied_state(&mut self, index: usize) -> Verdict {
        let node = &mut self.nodes[index];
        let Some(process) = &mut node.process else { return Ok(()) };
        let position = process.get_machine().position;
        if std::mem::replace(&mut process.checked_position, position) == position {
            return Ok(());
        }
        let machine = process.get_machine();
        let status = &process.status;
        self.workload.check_state(&machine.inner)?;
        let payloads = node.payloads.lock();
        if let Some(id) = machine.history.iter().find(|id| !payloads.stored.contains(id)) {
            return Err(format!("node {index} applied request {id} without its payload"));
        }
        drop(payloads);
        if !self.config.has_witness {
            return self.oracle.finalize_history(&machine.history);
        }
        if status.is_ready_leader && position.term == status.term {
            let event = Event::Publish { position, history: machine.history.clone() };
            self.schedule_event(index, self.config.witness_delay_ms.clone(), event);
        }
        Ok(())
    }

    fn check_outcome(&mut self, index: usize, id: RequestId, outcome: Outcome<RequestId>) -> Verdict {
        let Some(process) = &mut self.nodes[index].process else { return Ok(()) };
        tracing::trace!("{} ms: request {id} ends with {outcome:?}", self.now_ms);
        match (process.requests.remove(&id).ok_or(format!("request {id} got two replies"))?, outcome) {
            (PendingRequest::Proposal, Ok(reply)) if reply.output != Some(id) => {
                return Err(format!("request {id} got the output of request {:?}", reply.output));
            }
            (PendingRequest::Proposal, Ok(_)) => self.statistics.commit_count += 1,
            (PendingRequest::Proposal, Err(ConsensusError::OutcomeUnknown(_))) => {}
            (PendingRequest::Proposal, Err(_)) => self.oracle.check_rejection(id)?,
            (PendingRequest::Read { required_count }, Ok(_)) => {
                self.statistics.read_count += 1;
                self.oracle.check_read(&process.get_machine().history, required_count)?;
            }
            (PendingRequest::MembershipChange, Ok(_)) => {
                self.statistics.membership_change_count += 1;
                self.membership = process.status.membership.clone();
            }
            _ => {}
        }
        Ok(())
    }
}
