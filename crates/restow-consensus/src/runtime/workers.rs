//! The threads that block on disks, or encode checkpoints.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::{Error, GroupId, Result};
use tokio::sync::oneshot;

use super::CheckpointStore;
use super::driver::{Input, ReplicaKey};
use super::log_store::LogStore;
use crate::storage::{GroupWrite, StoredGroup, WriteBatch};
use crate::{Checkpoint, SnapshotEncoder};

const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// No more batches join a sync once it has this many bytes.
const MAX_SYNC_BYTES: usize = 64 << 20;

pub enum LogTask {
    Write(WriteBatch),
    Load(GroupId, oneshot::Sender<Result<StoredGroup>>),
    Remove(GroupId, oneshot::Sender<Result<()>>),
    Verify(oneshot::Sender<Result<bool>>),
    Rewrite(oneshot::Sender<Result<()>>),
    Stop,
}

pub enum CheckpointTask {
    Store(ReplicaKey, Arc<dyn CheckpointStore>, Checkpoint),
    Flush(oneshot::Sender<()>),
    Stop,
}

pub type EncodingTask = (ReplicaKey, SnapshotEncoder);

#[derive(Default)]
pub struct LogActivity {
    /// When the running write to the log store began.
    pub write_time: Option<Instant>,
    /// Why the write that is being repeated has failed.
    pub failure: Option<String>,
}

fn count_entry_bytes(writes: &[GroupWrite]) -> usize {
    writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len()).sum()
}

/// Runs tasks in order. All write batches that queue up during one sync share the next.
pub fn run_log_tasks(
    mut store: LogStore,
    queue: &Receiver<LogTask>,
    inputs: &Sender<Input>,
    activity: &Mutex<LogActivity>,
) {
    // An empty batch stores what the opening found, and shows whether the disk takes writes.
    let mut tasks = VecDeque::from([LogTask::Write(WriteBatch { sequence: 0, writes: Vec::new() })]);
    while let Some(task) = tasks.pop_front().or_else(|| queue.recv().ok()) {
        activity.lock().write_time = Some(Instant::now());
        match task {
            LogTask::Write(mut batch) => {
                tasks.extend(queue.try_iter());
                let mut byte_count = count_entry_bytes(&batch.writes);
                while let Some(LogTask::Write(next)) = tasks
                    .pop_front_if(|task| matches!(task, LogTask::Write(_)) && byte_count < MAX_SYNC_BYTES)
                {
                    byte_count += count_entry_bytes(&next.writes);
                    batch.sequence = next.sequence;
                    batch.writes.extend(next.writes);
                }
                let mut is_retry = false;
                while let Err(error) = store.write_groups(&batch.writes) {
                    if !std::mem::replace(&mut is_retry, true) {
                        tracing::error!("{error}");
                    }
                    let _ = inputs.send(Input::WriteFailed(error.clone()));
                    *activity.lock() = LogActivity { write_time: None, failure: Some(error.message.clone()) };
                    if !wait_before_retry(&mut store, &batch, queue, &mut tasks, &error) {
                        return;
                    }
                    activity.lock().write_time = Some(Instant::now());
                }
                activity.lock().failure = None;
                let _ = inputs.send(Input::WritesCompleted { sequence: batch.sequence });
                store.purge_obsolete_files();
            }
            LogTask::Load(group_id, reply) => drop(reply.send(store.load_group(group_id))),
            LogTask::Remove(group_id, reply) => drop(reply.send(store.remove_group(group_id))),
            LogTask::Verify(reply) => drop(reply.send(store.verify_files())),
            LogTask::Rewrite(reply) => drop(reply.send(store.rewrite_files())),
            LogTask::Stop => return,
        }
        activity.lock().write_time = None;
    }
}

/// Handles tasks until the retry of `failed_batch` is due. Returns `false` if the thread must stop.
///
/// Groups without unwritten changes still load, so that a node with a full disk serves their reads.
fn wait_before_retry(
    store: &mut LogStore,
    failed_batch: &WriteBatch,
    queue: &Receiver<LogTask>,
    tasks: &mut VecDeque<LogTask>,
    error: &Error,
) -> bool {
    let deadline = Instant::now() + WRITE_RETRY_INTERVAL;
    let arrivals =
        std::iter::from_fn(|| queue.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok());
    for task in std::mem::take(tasks).into_iter().chain(arrivals) {
        match task {
            LogTask::Write(_) => tasks.push_back(task),
            LogTask::Load(group_id, reply) => {
                let has_group =
                    |batch: &WriteBatch| batch.writes.iter().any(|write| write.group_id == group_id);
                let is_unwritten = has_group(failed_batch)
                    || tasks.iter().any(|task| matches!(task, LogTask::Write(batch) if has_group(batch)));
                let _ =
                    reply.send(if is_unwritten { Err(error.clone()) } else { store.load_group(group_id) });
            }
            LogTask::Remove(_, reply) | LogTask::Rewrite(reply) => drop(reply.send(Err(error.clone()))),
            LogTask::Verify(reply) => drop(reply.send(Err(error.clone()))),
            LogTask::Stop => return false,
        }
    }
    true
}

pub fn run_checkpoint_tasks(queue: &Receiver<CheckpointTask>, inputs: &Sender<Input>) {
    for task in queue {
        match task {
            CheckpointTask::Store(key, store, checkpoint) => {
                let _ = inputs.send(Input::CheckpointCompleted(key, store.store_checkpoint(&checkpoint)));
            }
            CheckpointTask::Flush(reply) => drop(reply.send(())),
            CheckpointTask::Stop => return,
        }
    }
}

/// Returns once the driver has stopped.
pub fn run_encoding_tasks(queue: &Receiver<EncodingTask>, inputs: &Sender<Input>) {
    let _ =
        queue.iter().try_for_each(|(key, encode)| inputs.send(Input::EncodingCompleted(key, encode())).ok());
}
