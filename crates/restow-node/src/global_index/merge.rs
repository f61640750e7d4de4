//! The maintenance of a table's partitions: flushes tails, merges segments, and deletes what is corrupt, expired or
//! moved.

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use restow_partition::{Segment, SegmentBlocks};
use restow_scheduler::WorkerPool;
use restow_types::Result;
use tokio::task::JoinSet;

use super::follower::get_partition_directory;
use super::{FollowerState, IndexFollower, PartitionCopy};
use crate::process::disk::WriteKind;
use crate::process::metrics::metric;

/// A merge of at most this share of the build memory needs no permit, so tails stay short beside a large job.
pub(super) const SMALL_MERGE_DIVISOR: u64 = 16;
/// A merge of more than the build memory can take hours. It uses this share of it and no permit, so it delays no build.
const STREAMING_MERGE_DIVISOR: u64 = 4;
/// The tails of a node's copies may together hold this share of the memory for new rows before their flush.
const TAIL_BUDGET_DIVISOR: usize = 2;

impl IndexFollower {
    pub(super) async fn merge_segments(self: &Arc<Self>) -> Infallible {
        let mut swept_summary = None;
        let mut large_merges = JoinSet::new();
        loop {
            tokio::select! {
                () = self.merge_wakeup.notified() => {}
                Some(_) = large_merges.join_next() => {}
            }
            let Some(state) = self.get_state() else { continue };
            let summary = &state.outline.summary;
            if swept_summary.replace((summary.lineage, summary.indexes_version))
                != Some((summary.lineage, summary.indexes_version))
            {
                let state = state.clone();
                _ = tokio::task::spawn_blocking(move || delete_unused_directories(&state)).await;
            }
            let tail_bytes =
                self.service.new_row_bytes / TAIL_BUDGET_DIVISOR / self.service.count_copies().max(1);
            state.copies.values().for_each(|copy| copy.store.set_tail_budget(tail_bytes));
            join_all(state.copies.values().map(|copy| self.maintain_copy(copy))).await;
            let max_bytes = self.service.build_bytes as u64;
            // A first build gains more from the cores and the memory than a merge does.
            let is_in_first_build = state.outline.global_indexes.indexes.iter().any(|index| {
                !index.is_readable() && state.copies.values().any(|it| it.index == index.id && !it.is_built())
            });
            let may_merge = large_merges.is_empty() && !is_in_first_build;
            let mut copies = state.copies.values().filter(|copy| copy.is_built() && may_merge);
            let sizes = max_bytes / SMALL_MERGE_DIVISOR..max_bytes;
            let choose_inputs = |copy: &PartitionCopy| {
                copy.store.choose_merge(sizes.clone()).or_else(|| {
                    // The state is read second, so that no new row looks expired.
                    let contents = copy.store.get_contents();
                    let latest = self.get_state()?;
                    Some(vec![latest.choose_segment_to_trim(copy, &contents)?])
                })
            };
            // A merge that fills the disk would lose its inputs.
            let has_space = |inputs: &Vec<Segment>| {
                let byte_count = sum_bytes(inputs, SegmentBlocks::sum_encoded_bytes);
                self.service.node.disk.check_write(WriteKind::Reorganization, byte_count).is_ok()
            };
            if let Some((copy, inputs)) =
                copies.find_map(|it| Some((it.clone(), choose_inputs(it).filter(has_space)?)))
            {
                let follower = self.clone();
                large_merges.spawn(async move {
                    let is_streaming = sum_bytes(&inputs, |it| it.decoded_bytes) > max_bytes;
                    let (_permit, max_bytes) = match is_streaming {
                        true => (None, max_bytes / STREAMING_MERGE_DIVISOR),
                        false => (follower.service.acquire_build_memory().await, max_bytes),
                    };
                    follower
                        .run_maintenance(&follower.service.build_workers, &copy, move |copy| {
                            copy.store.merge_segments(&inputs, max_bytes)
                        })
                        .await;
                });
            }
        }
    }

    async fn maintain_copy(&self, copy: &Arc<PartitionCopy>) {
        let workers = &self.service.maintenance_workers;
        if copy.is_suspect.swap(false, Ordering::Relaxed) {
            let remove_segments = |copy: &PartitionCopy| {
                let counter =
                    metric!(IntCounterVec, "restow_corrupt_segments_total", "Partition segments discarded");
                counter.inc_by(copy.store.remove_reported_segments() as u64);
                Ok(())
            };
            self.run_maintenance(&self.service.build_workers, copy, remove_segments).await;
        }
        let contents = copy.store.get_contents();
        let mut expired = contents.get_segments().to_vec();
        let Some(state) = self.get_state() else { return };
        let indexed_row_ids = state.list_indexed_rows(copy);
        expired.retain(|segment| !indexed_row_ids.overlaps_set(&segment.row_ids));
        if !expired.is_empty() {
            self.run_maintenance(workers, copy, move |copy| {
                copy.store.remove_segments(&expired);
                Ok(())
            })
            .await;
        }
        // Small segments stay in memory, so without merges only the limit on tails bounds it.
        // Expired rows are removed only from segments.
        if (copy.store.is_flush_due() && self.service.check_disk().is_ok())
            || !indexed_row_ids.contains_set(contents.get_tail_row_ids())
        {
            self.run_maintenance(workers, copy, |copy| copy.store.flush_tail()).await;
            self.merge_wakeup.notify_one();
        }
        let max_bytes = self.service.build_bytes as u64 / SMALL_MERGE_DIVISOR;
        let inputs =
            copy.store.choose_prepared_merge(max_bytes).filter(|_| self.service.check_disk().is_ok());
        if let Some(inputs) = inputs.or_else(|| copy.store.choose_merge(0..max_bytes)) {
            self.run_maintenance(workers, copy, move |copy| copy.store.merge_segments(&inputs, max_bytes))
                .await;
            self.merge_wakeup.notify_one();
        }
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
        self.fill_wakeup.notify_one();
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
