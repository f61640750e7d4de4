//! Checkpoints and log compaction. The log is compacted only up to a durable checkpoint.

use restow_types::Result;

use super::{Replica, ReplicaOptions};
use crate::effects::Effects;
use crate::settings::REQUEST_TIMEOUT_TICKS;
use crate::storage::CheckpointChange;
use crate::{Checkpoint, StateMachine};

pub struct Checkpoints {
    is_external: bool,
    /// The index of the latest checkpoint that is durable where this group keeps its checkpoints.
    pub durable_index: u64,
    /// The index of the checkpoint that is being encoded or stored.
    pending_index: Option<u64>,
    /// The checkpoint whose state is being encoded, unless a peer's snapshot has replaced that state.
    captured: Option<Checkpoint>,
    /// The result of that encoding, until the next flush.
    encoded_state: Option<Vec<u8>>,
    /// The index of a peer's snapshot in the log store, which an external checkpoint makes obsolete.
    received_index: Option<u64>,
    pub bytes_since_checkpoint: usize,
    state_bytes: usize,
    /// The tick before which a failed checkpoint is not retried unless a request asks for it.
    retry_tick: u64,
}

impl Checkpoints {
    pub fn new(options: &ReplicaOptions, latest: Option<&Checkpoint>) -> Self {
        let is_external = options.has_external_checkpoints;
        // An older checkpoint counts as index 0, because it may hold entries that were lost since.
        let get_index = |checkpoint: &Option<Checkpoint>| {
            let is_latest = |position| latest.is_some_and(|latest| latest.position == position);
            checkpoint
                .as_ref()
                .map(|stored| if is_latest(stored.position) { stored.position.index } else { 0 })
        };
        let own = if is_external { &options.external_checkpoint } else { &options.stored.checkpoint };
        Self {
            is_external,
            durable_index: get_index(own).unwrap_or(0),
            pending_index: None,
            captured: None,
            encoded_state: None,
            received_index: get_index(&options.stored.checkpoint).filter(|_| is_external),
            bytes_since_checkpoint: 0,
            state_bytes: latest.map_or(0, |checkpoint| checkpoint.state.len()),
            retry_tick: 0,
        }
    }

    /// Disregards the earlier checkpoints, because a peer's snapshot has replaced the log.
    pub fn discard_checkpoints(&mut self) {
        self.durable_index = 0;
        self.pending_index = self.pending_index.map(|_| 0);
        self.captured = None;
        self.received_index = None;
    }

    /// Records that a peer's snapshot is durable in the log store.
    pub fn record_received_snapshot(&mut self, snapshot: &Checkpoint) {
        self.bytes_since_checkpoint = 0;
        self.state_bytes = snapshot.state.len();
        if self.is_external {
            self.received_index = Some(snapshot.position.index);
        } else {
            self.durable_index = snapshot.position.index;
        }
    }
}

impl<M: StateMachine> Replica<M> {
    /// Returns the applied state, unless a peer's snapshot is about to replace it.
    pub(super) fn create_checkpoint(&self) -> Option<Checkpoint> {
        (!self.is_restoring()).then(|| self.wrap_applied_state(self.state_machine.create_snapshot()))
    }

    fn wrap_applied_state(&self, state: Vec<u8>) -> Checkpoint {
        Checkpoint { position: self.applied, membership: self.membership.clone(), state: state.into() }
    }

    pub(super) fn start_checkpoint_if_due(&mut self, effects: &mut Effects<M::Output>) {
        if let Some(state) = self.checkpoints.encoded_state.take() {
            match self.checkpoints.captured.take() {
                Some(checkpoint) => {
                    self.store_checkpoint(Checkpoint { state: state.into(), ..checkpoint }, effects)
                }
                None => self.checkpoints.pending_index = None,
            }
        }
        let checkpoints = &self.checkpoints;
        // Scaling the interval with the state keeps the cost of checkpoints proportional to the log's.
        let interval_bytes = self.limits.checkpoint_interval_bytes.max(checkpoints.state_bytes);
        let is_due = (checkpoints.bytes_since_checkpoint >= interval_bytes
            || checkpoints.received_index.is_some())
            && self.tick_count >= checkpoints.retry_tick;
        if checkpoints.pending_index.is_some() || !(is_due || self.requests.has_checkpoint_request()) {
            return;
        }
        if self.is_restoring() {
            return;
        }
        self.checkpoints.pending_index = Some(self.applied.index);
        self.checkpoints.bytes_since_checkpoint = 0;
        if let Some(encoder) = self.state_machine.capture_snapshot() {
            self.checkpoints.captured = Some(self.wrap_applied_state(Vec::new()));
            effects.encodings.push((self.group_id, encoder));
        } else if let Some(checkpoint) = self.create_checkpoint() {
            self.store_checkpoint(checkpoint, effects);
        }
    }

    pub fn complete_encoding(&mut self, state: Vec<u8>) {
        self.checkpoints.encoded_state = Some(state);
    }

    fn store_checkpoint(&mut self, checkpoint: Checkpoint, effects: &mut Effects<M::Output>) {
        self.checkpoints.state_bytes = checkpoint.state.len();
        if self.checkpoints.is_external {
            effects.checkpoints.push((self.group_id, checkpoint));
        } else {
            self.persistence.checkpoint_change = CheckpointChange::Store(checkpoint);
        }
    }

    pub fn complete_checkpoint(&mut self, result: Result<()>) {
        let checkpoints = &mut self.checkpoints;
        let Some(index) = checkpoints.pending_index.take() else { return };
        if let Err(error) = result {
            tracing::warn!(group = %self.group_id, "cannot store the checkpoint at index {index}: {error}");
            checkpoints.retry_tick = self.tick_count + u64::from(REQUEST_TIMEOUT_TICKS);
            return self.fail_checkpoint_requests(&error);
        }
        checkpoints.durable_index = checkpoints.durable_index.max(index);

        if checkpoints.received_index.take_if(|received_index| *received_index <= index).is_some() {
            self.persistence.checkpoint_change = CheckpointChange::Delete;
        }
    }

    pub(super) fn compact_log(&mut self) {
        let log = &mut self.raft.raft_log;
        let durable_index = self.checkpoints.durable_index;
        let requested_index = self.requests.get_compaction_index().min(durable_index);
        let index = durable_index.saturating_sub(self.limits.retained_entry_count).max(requested_index);
        // The receiver of a snapshot continues from the entries after it.
        let transfer_index = self.snapshots.get_outgoing_index(log.store.get_byte_count());
        log.store.compact_entries(index.min(log.persisted).min(transfer_index.unwrap_or(u64::MAX)));
    }
}
