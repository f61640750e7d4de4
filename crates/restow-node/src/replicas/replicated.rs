//! Runs a state machine of `restow-state` as a Raft group, for the directory and the table logs.

use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;
use restow_consensus::{
    Consensus, ConsensusError, Group, GroupHandle, GroupOptions, LogPosition, SnapshotEncoder, StateMachine,
};
use restow_protocol::HandlerError;
use restow_types::{Error, NodeId, Record, Result, VoterLog, serialize_record};
use tokio::sync::watch;

use crate::replicas::stored_record::decode_or_exit;
use crate::{check_leadership, convert_consensus_error};

/// Several times the largest valid command, so that an invalid one cannot flood the log.
const MAX_COMMAND_BYTES: usize = 4 << 20;

pub trait ReplicatedState: Record + Clone + Send + Sync + 'static {
    type Command: Record;
    type Output: Send + 'static;

    fn apply_command(&mut self, command: Self::Command) -> Result<Self::Output>;

    /// Follows each [`Self::apply_command`].
    fn record_position(&mut self, _position: LogPosition) {}
}

/// The files that commands and snapshots name. A check that fails starts a copy of the missing ones; see
/// [`StateMachine::has_entry_payload`].
pub trait PayloadStore<S: ReplicatedState>: Send + Sync {
    fn has_command_payload(&self, source: NodeId, command: &S::Command) -> bool;
    fn has_state_payload(&self, source: NodeId, state: &S) -> bool;
    /// Returns whether a copy that one of the checks started is still running.
    fn is_fetching(&self) -> bool;
}

/// Returns an idempotent command that must be applied before the state serves a read or another command.
pub type Prerequisite<S> = Box<dyn Fn(&S) -> Option<<S as ReplicatedState>::Command> + Send + Sync>;

pub struct Replicated<S: ReplicatedState> {
    group: Group<Result<S::Output>>,
    state: watch::Receiver<S>,
    applied_position: Arc<Mutex<LogPosition>>,
    find_prerequisite: Prerequisite<S>,
}

impl<S: ReplicatedState> Replicated<S> {
    pub async fn open(consensus: &Consensus, options: GroupOptions, initial_state: S) -> Result<Self> {
        Self::open_with_payloads(consensus, options, initial_state, None).await
    }

    pub async fn open_with_payloads(
        consensus: &Consensus,
        options: GroupOptions,
        initial_state: S,
        payloads: Option<Arc<dyn PayloadStore<S>>>,
    ) -> Result<Self> {
        let (sender, state) = watch::channel(initial_state);
        let applied_position = Arc::default();
        let applier = Applier { state: sender, applied_position: Arc::clone(&applied_position), payloads };
        let group = consensus.open_group(options, applier).await?;
        Ok(Self { group, state, applied_position, find_prerequisite: Box::new(|_| None) })
    }

    pub fn with_prerequisite(self, find_prerequisite: Prerequisite<S>) -> Self {
        Self { find_prerequisite, ..self }
    }

    pub async fn commit_prerequisite(&self) -> Result<(), HandlerError> {
        let Some(command) = self.read_applied(&self.find_prerequisite) else { return Ok(()) };
        match self.group.propose(serialize_record(&command)).await {
            // The caller's own command has not been submitted.
            Err(ConsensusError::OutcomeUnknown(message)) => Err(Error::unavailable(message).into()),
            result => result.map(drop).map_err(convert_consensus_error),
        }
    }

    pub fn check_leadership(&self) -> Result<(), HandlerError> {
        check_leadership(&self.group)
    }

    pub async fn propose(&self, command: &S::Command) -> Result<S::Output, HandlerError> {
        self.check_leadership()?;
        self.commit_prerequisite().await?;
        let command = serialize_record(command);
        if command.len() > MAX_COMMAND_BYTES {
            let message =
                format!("the request has {} bytes; the limit is {MAX_COMMAND_BYTES}", command.len());
            return Err(Error::invalid_input(message).into());
        }
        Ok(self.group.propose(command).await.map_err(convert_consensus_error)??)
    }

    /// Passes `read` a state that includes every command that committed before this call.
    pub async fn read_linearizable<T>(&self, read: impl FnOnce(&S) -> T) -> Result<T, HandlerError> {
        self.check_leadership()?;
        self.commit_prerequisite().await?;
        self.group.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
        Ok(self.read_applied(read))
    }

    /// Calls `read` if this replica may take part in a quorum read. The state includes the applied entries of that log.
    pub fn read_as_voter<T>(&self, read: impl FnOnce(VoterLog, &S) -> Option<T>) -> Option<T> {
        let log = self.group.get_voter_log()?;
        self.read_applied(|state| (self.find_prerequisite)(state).is_none().then(|| read(log, state))?)
    }

    /// Passes `read` this replica's state, which may be stale. The consensus thread waits while `read` runs.
    pub fn read_applied<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.state.borrow())
    }

    /// Returns the position of the last command or snapshot that this replica has begun to apply.
    pub fn get_applied_position(&self) -> LogPosition {
        *self.applied_position.lock()
    }

    /// Waits until the applied state satisfies `condition`. Fails once the replica is removed.
    pub async fn wait_until(&self, condition: impl FnMut(&S) -> bool) -> Result<()> {
        self.state.clone().wait_for(condition).await.map(drop).map_err(report_removal)
    }

    /// Waits until this replica leads and has applied every entry of earlier terms. Fails once it is removed.
    pub async fn wait_until_leader(&self) -> Result<()> {
        let mut statuses = self.group.subscribe_to_status();
        statuses.wait_for(|status| status.is_ready_leader).await.map(drop).map_err(report_removal)?;
        // The last status of a replica that was removed as a deposed leader still says that it leads.
        statuses.has_changed().map(drop).map_err(report_removal)
    }

    pub fn subscribe_to_state(&self) -> watch::Receiver<S> {
        self.state.clone()
    }

    pub fn get_group(&self) -> GroupHandle {
        GroupHandle::clone(&self.group)
    }
}

fn report_removal(_: impl Display) -> Error {
    Error::unavailable("the replica has been removed")
}

struct Applier<S: ReplicatedState> {
    state: watch::Sender<S>,
    applied_position: Arc<Mutex<LogPosition>>,
    payloads: Option<Arc<dyn PayloadStore<S>>>,
}

impl<S: ReplicatedState> StateMachine for Applier<S> {
    type Output = Result<S::Output>;

    fn apply(&mut self, position: LogPosition, command: &[u8]) -> Self::Output {
        let command = decode_or_exit(position, command);
        *self.applied_position.lock() = position;
        let mut output = None;
        self.state.send_modify(|state| {
            output = Some(state.apply_command(command));
            state.record_position(position);
        });
        output.expect("send_modify calls its argument")
    }

    fn create_snapshot(&self) -> Vec<u8> {
        serialize_record(&*self.state.borrow())
    }

    fn capture_snapshot(&self) -> Option<SnapshotEncoder> {
        let state = S::clone(&self.state.borrow());
        Some(Box::new(move || serialize_record(&state)))
    }

    fn restore_snapshot(&mut self, position: LogPosition, snapshot: &[u8]) -> Result<()> {
        *self.applied_position.lock() = position;
        self.state.send_replace(decode_or_exit(position, snapshot));
        Ok(())
    }

    fn has_entry_payload(&mut self, source: NodeId, position: LogPosition, command: &[u8]) -> bool {
        let Some(payloads) = &self.payloads else { return true };
        payloads.has_command_payload(source, &decode_or_exit(position, command))
    }

    fn has_snapshot_payload(&mut self, source: NodeId, position: LogPosition, snapshot: &[u8]) -> bool {
        let Some(payloads) = &self.payloads else { return true };
        !payloads.is_fetching() && payloads.has_state_payload(source, &decode_or_exit(position, snapshot))
    }
}
