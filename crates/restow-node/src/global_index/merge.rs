//! The maintenance of a table's partitions: flushes tails, spills and merges segments, and deletes what is corrupt,
//! expired or moved. A secondary copy first tries to take each job's output from the primary (`shared_segments`).

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_partition::{Segment, SegmentBlocks};
use restow_protocol::messages::index_feed::MaintenanceJob;
use restow_scheduler::WorkerPool;
use restow_types::Result;
use tokio::task::JoinSet;

use super::follower::get_partition_directory;
use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy};
use crate::process::disk::WriteKind;
use crate::process::metrics::metric;

/// A merge of at most this share of the build memory needs no permit, so tails stay short beside a large job.
pub(super) const SMALL_MERGE_DIVISOR: u64 = 16;
/// A merge of more than the build memory can take hours. It uses this share of it and no permit, so it delays no build.
const STREAMING_MERGE_DIVISOR: u64 = 4;
/// The running spills hold this share of it in all. They wait for no build, since appends would then wait for them.
pub(super) const SPILL_DIVISOR: usize = 2;
/// Flushes and spills are urgent while the rows that wait for them have this share of the memory for new rows. Appends
/// wait long before that, unless this node is behind the others.
const URGENT_BACKLOG_DIVISOR: usize = 3;
/// A smaller job costs less than the calls that fetch its output.
const MIN_SHARED_JOB_BYTES: u64 = 512 << 10;

const JOBS: [MaintenanceJob; 3] = [MaintenanceJob::Flush, MaintenanceJob::Spill, MaintenanceJob::Merge];

/// What a copy needs next, of one [`MaintenanceJob`].
enum Step {
    Flush,
    RemoveCorrupt,
    RemoveExpired(Vec<Segment>),
    Spill(Vec<Segment>),
    SmallMerge(Vec<Segment>),
    LargeMerge(Vec<Segment>),
}

impl GlobalIndexService {
    pub(super) fn get_spill_bytes(&self) -> u64 {
        (self.build_bytes / SPILL_DIVISOR) as u64
    }

    /// A node that fell behind until it dropped rows would cost the others far more than these jobs cost its queries.
    pub(super) fn choose_maintenance_workers(&self) -> &WorkerPool {
        match self.sum_unflushed_bytes(|_| true) > self.new_row_bytes / URGENT_BACKLOG_DIVISOR {
            true => &self.urgent_maintenance_workers,
            false => &self.maintenance_workers,
        }
    }

    fn get_small_merge_bytes(&self) -> u64 {
        self.build_bytes as u64 / SMALL_MERGE_DIVISOR
    }
}

impl IndexFollower {
    pub(super) async fn merge_segments(self: &Arc<Self>) -> Infallible {
        let mut swept_summary = None;
        let mut jobs = JoinSet::new();
        loop {
            // Choosing a merge takes time for each segment, so an event reviews only what it can have changed.
            let (kinds, changed_copy) = tokio::select! {
                () = self.flush_wakeup.notified() => (&JOBS[..1], None),
                () = self.merge_wakeup.notified() => (&JOBS[..], None),
                Some(result) = jobs.join_next() => (&JOBS[..], result.ok()),
            };
            let Some(state) = self.get_state() else { continue };
            let summary = &state.outline.summary;
            if swept_summary.replace((summary.lineage, summary.indexes_version))
                != Some((summary.lineage, summary.indexes_version))
            {
                let state = state.clone();
                _ = tokio::task::spawn_blocking(move || delete_unused_directories(&state)).await;
            }
            let budget_bytes = self.service.new_row_bytes / self.service.count_copies().max(1);
            for copy in state.copies.values().filter(|copy| changed_copy.is_none_or(|id| id == copy.id)) {
                copy.store.set_buffer_budget(budget_bytes);
                for &job in kinds {
                    let Ok(guard) = copy.get_job_lock(job).clone().try_lock_owned() else { continue };
                    let Some(step) = self.choose_step(copy, job) else { continue };
                    let follower = self.clone();
                    let copy = copy.clone();
                    jobs.spawn(async move {
                        follower.run_step(&copy, job, step).await;
                        drop(guard);
                        copy.id
                    });
                }
            }
        }
    }

    fn choose_step(&self, copy: &Arc<PartitionCopy>, job: MaintenanceJob) -> Option<Step> {
        let service = &self.service;
        let store = &copy.store;
        // The state is read second, so that no new row looks expired.
        let contents = store.get_contents();
        let state = self.get_state()?;
        state.copies.get(&copy.id).filter(|current| Arc::ptr_eq(current, copy))?;
        let small_bytes = service.get_small_merge_bytes();
        match job {
            // Buffered segments stay in memory, so without spills only the limit on tails bounds it.
            // Expired rows are removed only from segments.
            MaintenanceJob::Flush => ((store.is_flush_due() && service.check_disk().is_ok())
                || !state.list_indexed_rows(copy).contains_set(contents.get_tail_row_ids()))
            .then_some(Step::Flush),
            MaintenanceJob::Spill if copy.is_suspect.swap(false, Ordering::Relaxed) => {
                Some(Step::RemoveCorrupt)
            }
            MaintenanceJob::Spill => {
                let indexed_row_ids = state.list_indexed_rows(copy);
                let expired =
                    contents.get_segments().iter().filter(|it| !indexed_row_ids.overlaps_set(&it.row_ids));
                let expired = Some(Vec::from_iter(expired.cloned())).filter(|it| !it.is_empty());
                let choose_spill =
                    || store.choose_spill(service.get_spill_bytes()).filter(|_| service.check_disk().is_ok());
                (expired.map(Step::RemoveExpired))
                    .or_else(|| choose_spill().map(Step::Spill))
                    .or_else(|| store.choose_merge(0..small_bytes).map(Step::SmallMerge))
            }
            MaintenanceJob::Merge if !copy.is_built() || state.is_in_first_build() => None,
            MaintenanceJob::Merge => {
                let inputs = store.choose_merge(small_bytes..service.build_bytes as u64);
                let inputs = inputs.or_else(|| Some(vec![state.choose_segment_to_trim(copy, &contents)?]))?;
                // A merge that fills the disk would lose its inputs.
                let byte_count = sum_bytes(&inputs, SegmentBlocks::sum_encoded_bytes);
                service.node.disk.check_write(WriteKind::Reorganization, byte_count).ok()?;
                Some(Step::LargeMerge(inputs))
            }
        }
    }

    async fn run_step(self: &Arc<Self>, copy: &Arc<PartitionCopy>, job: MaintenanceJob, step: Step) {
        let service = &self.service;
        let shared_rows = match &step {
            Step::Flush => Some((
                copy.store.get_contents().get_tail_row_ids().clone(),
                copy.store.get_tail_bytes() as u64,
            )),
            Step::Spill(inputs) | Step::LargeMerge(inputs) if inputs.len() > 1 => Some((
                inputs.iter().map(|it| &it.row_ids).collect(),
                sum_bytes(inputs, |it| it.decoded_bytes),
            )),
            _ => None,
        };
        if let Some((row_ids, MIN_SHARED_JOB_BYTES..)) = shared_rows
            && self.adopt_primary_segments(copy, job, row_ids).await
        {
            return;
        }
        let workers = &service.maintenance_workers;
        match step {
            Step::Flush => self.flush_copy(copy).await,
            Step::RemoveCorrupt => {
                let remove_segments = |copy: &PartitionCopy| {
                    metric!(IntCounterVec, "restow_corrupt_segments_total", "Partition segments discarded")
                        .inc_by(copy.store.remove_reported_segments() as u64);
                    Ok(())
                };
                self.run_maintenance(&service.build_workers, copy, remove_segments).await;
            }
            Step::RemoveExpired(segments) => {
                let remove_segments = move |copy: &PartitionCopy| {
                    copy.store.remove_segments(&segments);
                    Ok(())
                };
                self.run_maintenance(workers, copy, remove_segments).await;
            }
            Step::Spill(_) => self.spill_copy(copy).await,
            Step::SmallMerge(inputs) => {
                let max_bytes = service.get_small_merge_bytes();
                self.run_maintenance(workers, copy, move |it| it.store.merge_segments(&inputs, max_bytes))
                    .await;
            }
            Step::LargeMerge(_) => self.merge_large_segments(copy).await,
        }
    }

    pub(super) async fn flush_copy(&self, copy: &Arc<PartitionCopy>) {
        let spill_bytes = self.service.get_spill_bytes();
        let flush = move |copy: &PartitionCopy| copy.store.flush_new_rows(spill_bytes);
        self.run_maintenance(self.service.choose_maintenance_workers(), copy, flush).await;
    }

    pub(super) async fn spill_copy(&self, copy: &Arc<PartitionCopy>) {
        let service = &self.service;
        let max_bytes = service.get_spill_bytes();
        let inputs = copy.store.list_spill_inputs(max_bytes);
        let kibibytes = sum_bytes(&inputs, |it| it.decoded_bytes).min(max_bytes) >> 10;
        let _permit = service.spill_permits.acquire_many(kibibytes as u32).await;
        if !inputs.is_empty() {
            let spill = move |copy: &PartitionCopy| copy.store.spill_segments(&inputs);
            self.run_maintenance(service.choose_maintenance_workers(), copy, spill).await;
        }
    }

    async fn merge_large_segments(&self, copy: &Arc<PartitionCopy>) {
        let service = &self.service;
        let _guard = self.large_merge_lock.lock().await;
        let Some(Step::LargeMerge(inputs)) = self.choose_step(copy, MaintenanceJob::Merge) else { return };
        let max_bytes = service.build_bytes as u64;
        let (_permit, max_bytes) = match sum_bytes(&inputs, |it| it.decoded_bytes) > max_bytes {
            true => (None, max_bytes / STREAMING_MERGE_DIVISOR),
            false => (service.acquire_build_memory().await, max_bytes),
        };
        let merge = move |copy: &PartitionCopy| copy.store.merge_segments(&inputs, max_bytes);
        self.run_maintenance(&service.build_workers, copy, merge).await;
    }

    async fn run_maintenance(
        &self,
        workers: &WorkerPool,
        copy: &Arc<PartitionCopy>,
        job: impl FnOnce(&PartitionCopy) -> Result<()> + Send + 'static,
    ) {
        let job_copy = copy.clone();
        if let Err(error) = self.service.run_write_job(workers, move || job(&job_copy)).await {
            tracing::warn!("discarding rows of partition {} of table {}: {error}", copy.id, self.table);
        }
        // Whatever was discarded is filled again.
        self.lag_wakeup.notify_one();
    }
}

impl FollowerState {
    /// A first build gains more from the cores and the memory than a merge does.
    fn is_in_first_build(&self) -> bool {
        self.copies.values().any(|copy| self.is_in_first_build_of(copy))
    }
}

fn sum_bytes(segments: &[Segment], measure_bytes: fn(&SegmentBlocks) -> u64) -> u64 {
    segments.iter().map(|segment| measure_bytes(&segment.blocks)).sum()
}

fn delete_unused_directories(state: &FollowerState) {
    let delete_others = |parent: &Path, kept: HashSet<PathBuf>| {
        let paths = std::fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| !kept.contains(path)).for_each(|path| _ = std::fs::remove_dir_all(path));
    };
    state.directory.parent().inspect(|parent| delete_others(parent, [state.directory.clone()].into()));
    let directories =
        state.copies.keys().map(|partition| get_partition_directory(&state.directory, *partition));
    delete_others(&state.directory, directories.collect());
}
