//! The threaded runtime and its async handles.
//!
//! The driver thread owns the core and never touches a disk. The log thread syncs the writes of all groups
//! together, and the checkpoint thread writes to each [`CheckpointStore`].
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod driver;
mod erased;
mod group;
mod log_engine;
mod log_files;
mod log_marker;
mod log_records;
mod log_reserve;
mod log_store;
mod workers;

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, WitnessRecord};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, oneshot};

use self::driver::{Driver, Input};
use self::erased::erase_output;
pub use self::group::{Group, GroupHandle};
pub use self::log_marker::LogMarker;
use self::log_store::LogStore;
use self::workers::{CheckpointTask, LogActivity, LogTask};
use crate::{Checkpoint, StateMachine, StoredGroup};

/// Received messages are dropped while this many bytes wait for the driver thread.
const MAX_QUEUED_MESSAGE_BYTES: usize = 256 << 20;

/// The network. The receiving node passes each buffer to [`Consensus::receive_message`].
pub trait MessageSender: Send + Sync + 'static {
    /// Queues `message` for node `to` without blocking. Messages may be lost, duplicated or reordered.
    fn send_message(&self, to: NodeId, message: Bytes);

    /// Like [`Self::send_message`], but may spend a system call of this thread to spare the message a hand-off.
    fn send_message_now(&self, to: NodeId, message: Bytes) {
        self.send_message(to, message);
    }
}

/// Durable storage for a group's latest checkpoint. Both methods run on a background thread and may block.
pub trait CheckpointStore: Send + Sync + 'static {
    /// Returns the latest stored checkpoint. It is called once, by `open_group`.
    fn load_checkpoint(&self) -> Result<Option<Checkpoint>>;

    /// Replaces the checkpoint atomically and syncs it. The log is compacted only after `Ok`.
    fn store_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()>;
}

/// The outside record of a group's acknowledged entries. Each method changes the group's [`WitnessRecord`] in one
/// linearizable step and returns it. A call must end within a few seconds; a failed one is repeated.
///
/// In a group with a witness, a committed entry can be lost until it is published. So the embedder acknowledges
/// an entry only after [`WitnessRecord::publish_position`] has accepted its position or a later one of this leader.
#[async_trait]
pub trait Witness: Send + Sync + 'static {
    /// Runs [`WitnessRecord::fence_terms`]. It must never return the result of an earlier call.
    async fn fence_terms(&self) -> Result<WitnessRecord>;

    /// Runs [`WitnessRecord::publish_position`], and returns the record also when that rejects. The default
    /// position changes nothing, and may get a stale record.
    async fn publish_position(&self, position: LogPosition) -> Result<WitnessRecord>;
}

/// Reads the replicas of `group_ids` from the log store of a stopped node.
pub fn read_stored_groups(log_directory: &Path, group_ids: &[GroupId]) -> Result<Vec<StoredGroup>> {
    let mut store = LogStore::open(log_directory)?;
    group_ids.iter().map(|group_id| store.load_group(*group_id)).collect()
}

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub node_id: NodeId,
    /// The directory of the log store, which all groups share. It is created if it is missing.
    pub log_directory: PathBuf,
    /// The file of the store's [`LogMarker`], in shared memory.
    pub marker_path: Option<PathBuf>,
}

impl ConsensusConfig {
    pub fn new(node_id: NodeId, log_directory: impl Into<PathBuf>) -> Self {
        Self { node_id, log_directory: log_directory.into(), marker_path: None }
    }
}

#[derive(Clone)]
pub struct GroupOptions {
    pub group_id: GroupId,
    /// The voters with which the group was created, the same on every replica and at every start.
    ///
    /// The first one starts the first election at once.
    pub initial_voters: Vec<NodeId>,
    /// The voters now, as far as the embedder knows. A replica that joins later, or lost its disk, probes them too.
    pub peer_hints: Vec<NodeId>,
    /// Skips the recovery gate. Set it only if this replica cannot have existed before: its placement was
    /// decided during this boot of this node. It is ignored if the group has stored state.
    pub is_trusted: bool,
    /// Whether an earlier disk of this node may have held the replica. If it has no stored state, it then counts as
    /// having lost synced writes until it has caught up, and a majority of such replicas needs a forced recovery.
    pub may_have_lost_log: bool,
    /// Whether the replica votes only after [`GroupHandle::confirm_incarnation`] if a majority has restarted.
    pub needs_incarnation: bool,
    /// Whether it does so in any case; see [`GroupHandle::await_incarnation`].
    pub has_promise: bool,
    /// How long a replica without a witness waits for a silent voter, if the voters that are silent or have restarted
    /// form a majority.
    pub silent_voter_timeout: Duration,
    /// Whether the replica provably has every write that it has acknowledged; see [`LogMarker`]. It still passes the gate,
    /// but does not count as restarted for the two options above.
    pub has_current_disk: bool,
    /// Where checkpoints are stored. With `None`, they are stored in the log store.
    pub checkpoint_store: Option<Arc<dyn CheckpointStore>>,
}

impl GroupOptions {
    /// Returns the options of a replica that passes the recovery gate and keeps checkpoints in the log store.
    pub fn new(group_id: GroupId, initial_voters: Vec<NodeId>) -> Self {
        Self {
            group_id,
            initial_voters,
            peer_hints: Vec::new(),
            is_trusted: false,
            may_have_lost_log: false,
            needs_incarnation: false,
            has_promise: false,
            silent_voter_timeout: Duration::MAX,
            has_current_disk: false,
            checkpoint_store: None,
        }
    }
}

/// All replicas of one node. Clones share one runtime.
#[derive(Clone)]
pub struct Consensus {
    threads: Arc<Threads>,
}

struct Threads {
    inputs: Sender<Input>,
    log_tasks: Sender<LogTask>,
    checkpoint_tasks: Sender<CheckpointTask>,
    queued_message_bytes: Arc<AtomicUsize>,
    log_activity: Arc<Mutex<LogActivity>>,
    log_marker: Option<Arc<LogMarker>>,
    handles: Mutex<Vec<JoinHandle<()>>>,
    /// Excludes a group's opening during its removal, so that it never opens from a log that is still being written.
    lifecycles: Mutex<HashMap<GroupId, Arc<AsyncMutex<Lifecycle>>>>,
    /// Admits one removal at a time to the log thread, so that the writes of other groups wait for one sync at most.
    removal_queue: AsyncMutex<()>,
    /// The same for resets, which must not wait for the removals of a whole table.
    reset_queue: AsyncMutex<()>,
    /// Admits one checkpoint load at a time, so that a start with many groups needs one blocking thread.
    load_queue: AsyncMutex<()>,
}

#[derive(Default)]
struct Lifecycle {
    /// Whether the group has been opened since the checkpoint queue was last flushed after its removal.
    may_have_queued_checkpoint: bool,
}

impl Threads {
    async fn lock_lifecycle(&self, group_id: GroupId) -> OwnedMutexGuard<Lifecycle> {
        let lifecycle = Arc::clone(self.lifecycles.lock().entry(group_id).or_default());
        lifecycle.lock_owned().await
    }

    /// Waits until the checkpoint thread has no task of the group, which must be closed.
    async fn flush_checkpoints(&self, lifecycle: &Lifecycle) -> Result<()> {
        if lifecycle.may_have_queued_checkpoint {
            call_thread(&self.checkpoint_tasks, CheckpointTask::Flush).await?;
        }
        Ok(())
    }

    async fn remove_group(&self, group_id: GroupId, queue: &AsyncMutex<()>) -> Result<()> {
        let mut lifecycle = self.lock_lifecycle(group_id).await;
        let _queue_guard = queue.lock().await;
        let result = call_thread(&self.inputs, |reply| Input::Remove(group_id, reply)).await?;
        // The embedder may delete the checkpoint store next, so no call to it may be pending.
        self.flush_checkpoints(&lifecycle).await?;
        lifecycle.may_have_queued_checkpoint = false;
        let mut lifecycles = self.lifecycles.lock();
        // A reference besides those of the map and the guard belongs to a caller that waits for the lock.
        if Arc::strong_count(OwnedMutexGuard::mutex(&lifecycle)) == 2 {
            lifecycles.remove(&group_id);
        }
        result
    }

    fn request_stop(&self) {
        let _ = self.inputs.send(Input::Stop);
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.request_stop();
    }
}

fn create_shutdown_error() -> Error {
    Error::unavailable("the node is shutting down; retry on another node")
}

/// A panic aborts the process. Otherwise the node would answer probes, so its dead replicas would never be repaired.
fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    let run = || catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(run).map_err(|error| Error::internal(format!("cannot start thread {name}: {error}")))
}

/// Sends a task to a thread and waits for its reply.
async fn call_thread<T, R>(
    tasks: &Sender<T>,
    create_task: impl FnOnce(oneshot::Sender<R>) -> T,
) -> Result<R> {
    let (reply, result) = oneshot::channel();
    tasks.send(create_task(reply)).map_err(|_| create_shutdown_error())?;
    result.await.map_err(|_| create_shutdown_error())
}

impl Consensus {
    /// Opens the log store and starts the threads. It blocks while the log store is read.
    ///
    /// Fails with `Unavailable` while the disk's syncs fail, or while a new log store has no space.
    pub fn start(config: ConsensusConfig, sender: Arc<dyn MessageSender>) -> Result<Self> {
        let mut store = LogStore::open(&config.log_directory)?;
        let log_marker = config.marker_path.and_then(|path| store.open_marker(&path));
        let (inputs, input_queue) = mpsc::channel();
        let (log_tasks, log_queue) = mpsc::channel();
        let (checkpoint_tasks, checkpoint_queue) = mpsc::channel();
        let (encoding_tasks, encoding_queue) = mpsc::channel();
        let queued_message_bytes = Arc::new(AtomicUsize::new(0));
        let driver = Driver::new(
            config.node_id,
            sender,
            inputs.clone(),
            log_tasks.clone(),
            checkpoint_tasks.clone(),
            encoding_tasks,
            queued_message_bytes.clone(),
        );
        let log_inputs = inputs.clone();
        let checkpoint_inputs = inputs.clone();
        let encoding_inputs = inputs.clone();
        let log_activity = Arc::<Mutex<LogActivity>>::default();
        let activity = Arc::clone(&log_activity);
        let handles = vec![
            spawn_thread("raft-driver", move || driver.run(&input_queue))?,
            spawn_thread("raft-log", move || {
                workers::run_log_tasks(store, &log_queue, &log_inputs, &activity)
            })?,
            spawn_thread("raft-checkpoint", move || {
                workers::run_checkpoint_tasks(&checkpoint_queue, &checkpoint_inputs)
            })?,
            spawn_thread("raft-encoder", move || {
                workers::run_encoding_tasks(&encoding_queue, &encoding_inputs)
            })?,
        ];
        let threads = Threads {
            inputs,
            log_tasks,
            checkpoint_tasks,
            queued_message_bytes,
            log_activity,
            log_marker,
            handles: Mutex::new(handles),
            lifecycles: Mutex::default(),
            removal_queue: AsyncMutex::default(),
            reset_queue: AsyncMutex::default(),
            load_queue: AsyncMutex::default(),
        };
        Ok(Self { threads: Arc::new(threads) })
    }

    /// Queues a buffer that node `from` passed to its [`MessageSender`]. It does not block.
    pub fn receive_message(&self, from: NodeId, message: Bytes) {
        let queued_bytes = &self.threads.queued_message_bytes;
        if queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_MESSAGE_BYTES {
            queued_bytes.fetch_add(message.len(), Ordering::Relaxed);
            let _ = self.threads.inputs.send(Input::Messages { from, bytes: message });
        }
    }

    /// Reports that the connection to `peer` was closed or rejected, which is how the death of a process shows.
    pub fn report_connection_failure(&self, peer: NodeId) {
        let _ = self.threads.inputs.send(Input::ConnectionFailed(peer));
    }

    pub fn get_log_marker(&self) -> Option<&LogMarker> {
        self.threads.log_marker.as_deref()
    }

    /// Returns when the running write to the log store began, if there is one.
    pub fn get_log_write_time(&self) -> Option<Instant> {
        self.threads.log_activity.lock().write_time
    }

    /// Returns why the write that the log store is repeating has failed.
    pub fn get_log_failure(&self) -> Option<String> {
        self.threads.log_activity.lock().failure.clone()
    }

    /// Reports whether the node's disk has stopped completing writes. Its leaders then hand over to faster peers.
    pub fn report_disk_stall(&self, is_stalled: bool) {
        let _ = self.threads.inputs.send(Input::DiskStall(is_stalled));
    }

    /// Creates or reopens a replica. On return, `state_machine` has applied the locally known commits.
    ///
    /// Fails with `InvalidInput` if the group is already open.
    pub async fn open_group<S: StateMachine>(
        &self,
        options: GroupOptions,
        state_machine: S,
    ) -> Result<Group<S::Output>> {
        self.open_replica(options, None, state_machine).await
    }

    /// Like `open_group`, for a group that stays available when one replica is dead and another restarts.
    ///
    /// Every replica of the group must be opened this way, at every start.
    pub async fn open_group_with_witness<S: StateMachine>(
        &self,
        options: GroupOptions,
        witness: Arc<dyn Witness>,
        state_machine: S,
    ) -> Result<Group<S::Output>> {
        self.open_replica(options, Some(witness), state_machine).await
    }

    async fn open_replica<S: StateMachine>(
        &self,
        options: GroupOptions,
        witness: Option<Arc<dyn Witness>>,
        state_machine: S,
    ) -> Result<Group<S::Output>> {
        let threads = &self.threads;
        let group_id = options.group_id;
        let mut lifecycle = threads.lock_lifecycle(group_id).await;
        let stored = self.load_group(group_id).await?;
        let external_checkpoint = match options.checkpoint_store.clone() {
            Some(store) => {
                threads.flush_checkpoints(&lifecycle).await?;
                let _queue_guard = threads.load_queue.lock().await;
                // The checkpoint thread may have a backlog of other groups' checkpoints.
                let result = tokio::task::spawn_blocking(move || store.load_checkpoint()).await;
                result.map_err(|error| {
                    Error::unavailable(format!("cannot load the checkpoint of {group_id}: {error}"))
                })??
            }
            None => None,
        };
        let group = Box::new(driver::NewGroup {
            options,
            witness: witness.map(|witness| (witness, tokio::runtime::Handle::current())),
            stored,
            external_checkpoint,
            state_machine: erase_output(state_machine),
        });
        lifecycle.may_have_queued_checkpoint = true;
        let (key, watches) = call_thread(&threads.inputs, |reply| Input::Open(group, reply)).await??;
        Ok(Group::new(key, threads.inputs.clone(), watches))
    }

    /// Returns what the log store has of the replica, whether or not it is open.
    pub async fn load_group(&self, group_id: GroupId) -> Result<StoredGroup> {
        call_thread(&self.threads.log_tasks, |reply| LogTask::Load(group_id, reply)).await?
    }

    /// Closes the replica if it is open, and deletes its log. A later `open_group` starts empty.
    ///
    /// If the log store fails, the replica is closed all the same.
    pub async fn remove_group(&self, group_id: GroupId) -> Result<()> {
        self.threads.remove_group(group_id, &self.threads.removal_queue).await
    }

    /// Like `remove_group`, for a replica that is opened next. It does not wait for queued removals.
    pub async fn reset_group(&self, group_id: GroupId) -> Result<()> {
        self.threads.remove_group(group_id, &self.threads.reset_queue).await
    }

    /// Reads the log store from the disk, and returns whether it was intact. If not, it has been rewritten from memory.
    ///
    /// Writes wait meanwhile.
    pub async fn verify_log(&self) -> Result<bool> {
        call_thread(&self.threads.log_tasks, LogTask::Verify).await?
    }

    /// Erases the compacted entries, the replaced checkpoints and the removed groups from the log store's files.
    ///
    /// Writes wait meanwhile.
    pub async fn rewrite_log(&self) -> Result<()> {
        call_thread(&self.threads.log_tasks, LogTask::Rewrite).await?
    }

    /// Stops the threads and closes the log store. Pending requests fail.
    pub fn shut_down(&self) {
        self.threads.request_stop();
        for handle in self.threads.handles.lock().drain(..) {
            let _ = handle.join();
        }
    }
}
