//! Lets the secondary copies of a partition take the output of a flush, a spill or a merge from the primary, so that each
//! row is ordered and encoded by one copy. Nothing depends on it: a secondary that gets nothing runs the job itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use restow_partition::Segment;
use restow_protocol::messages::index_feed::{MaintenanceJob, ShareMaintenance};
use restow_types::{Error, Lineage, NodeId, Result, RowIdSet, SegmentHeader};
use tokio::time::timeout;

use super::merge::SMALL_MERGE_DIVISOR;
use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy, run_while_ok};
use crate::process::metrics::metric;

/// A secondary waits this long for a flush or a spill. It waits for a merge while the primary is healthy.
/// It also stops waiting once the tails take no more rows.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const SPILL_TIMEOUT: Duration = Duration::from_secs(10);
/// The primary can have rows that are still queued here.
const COVERAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// Counts a job in [`PartitionCopy::waiting_job_count`] until it is dropped.
struct WaitGuard<'a>(&'a AtomicUsize);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl FollowerState {
    /// Returns the node that runs the jobs of the partition of `copy`, which this module calls its primary. Copies that
    /// were created together have the least node as theirs, so the jobs of such partitions are spread by id instead.
    fn find_encoding_node(&self, copy: &PartitionCopy) -> Option<NodeId> {
        let index = self.find_index(copy)?;
        let partition = index.get_partition(copy.id)?;
        Some(match partition.primary_node.is_none() && index.primary_only_rows.is_none() {
            true => partition.nodes[copy.id.0 as usize % partition.nodes.len()],
            false => partition.get_primary_node(),
        })
    }
}

impl GlobalIndexService {
    pub(super) async fn share_maintenance(
        self: Arc<Self>,
        ShareMaintenance { table, lineage, partition, job, row_ids }: ShareMaintenance,
    ) -> Result<Vec<(SegmentHeader, bool)>> {
        let follower = self.find_follower(table).ok_or_else(|| self.create_missing_copy_error(partition))?;
        let copy = self.find_copy(table, partition)?;
        // Two copies that each took the other for the primary would wait for each other.
        let check_copy = || {
            self.check_disk_failure_duration()?;
            let state = follower.get_state().filter(|state| state.snapshot.lineage == lineage);
            (copy.is_built() && state.and_then(|state| state.find_encoding_node(&copy)) == Some(self.node.id))
                .then_some(())
                .ok_or_else(|| self.create_missing_copy_error(partition))
        };
        check_copy()?;
        let task = tokio::spawn(follower.clone().run_shared_job(copy.clone(), job, row_ids));
        let outputs = run_while_ok(task, check_copy).await?.map_err(Error::internal)?;
        check_copy()?;
        Ok(outputs.iter().map(|it| (it.to_header(), it.blocks.buffer_time.is_some())).collect())
    }
}

impl IndexFollower {
    async fn run_shared_job(
        self: Arc<Self>,
        copy: Arc<PartitionCopy>,
        job: MaintenanceJob,
        row_ids: RowIdSet,
    ) -> Vec<Segment> {
        let list_outputs = || {
            let contents = copy.store.get_contents();
            let segments = contents.iter_overlapping_segments(&row_ids);
            Vec::from_iter(
                segments
                    .filter(|it| job == MaintenanceJob::Flush || it.blocks.buffer_time.is_none())
                    .cloned(),
            )
        };
        // This node's state can be older than the secondary's.
        if !copy.store.get_contents().get_coverage().contains_set(&row_ids) {
            _ = self.read_current_state().await;
        }
        let guard = copy.get_job_lock(job).lock().await;
        if list_outputs().is_empty() && self.service.check_disk().is_ok() {
            match job {
                MaintenanceJob::Flush
                    if copy.store.get_contents().get_tail_row_ids().overlaps_set(&row_ids) =>
                {
                    self.flush_copy(&copy).await;
                }
                MaintenanceJob::Spill => self.spill_copy(&copy).await,
                MaintenanceJob::Flush | MaintenanceJob::Merge => {}
            }
        }
        drop(guard);
        self.merge_wakeup.notify_one();
        list_outputs()
    }

    /// Returns whether `copy` has taken a segment with some of `row_ids` from the primary.
    pub(super) async fn adopt_primary_segments(
        &self,
        copy: &Arc<PartitionCopy>,
        job: MaintenanceJob,
        row_ids: RowIdSet,
    ) -> bool {
        let service = &self.service;
        let Some(state) = self.get_state().filter(|_| copy.is_built()) else { return false };
        let Some(primary) = state.find_encoding_node(copy).filter(|it| *it != service.node.id) else {
            return false;
        };
        let lineage = state.snapshot.lineage;
        drop(state);
        let start_time = Instant::now();
        let check_wait = || {
            let has_room = || !service.are_tails_full(std::iter::once(copy));
            let may_wait = match job {
                MaintenanceJob::Flush => start_time.elapsed() < FLUSH_TIMEOUT && has_room(),
                MaintenanceJob::Spill => start_time.elapsed() < SPILL_TIMEOUT && has_room(),
                MaintenanceJob::Merge => true,
            };
            (may_wait && !service.node.pool.is_suspected(primary))
                .then_some(())
                .ok_or_else(|| Error::unavailable(format!("node {primary} is late")))
        };
        let _guard = (job != MaintenanceJob::Merge).then(|| {
            copy.waiting_job_count.fetch_add(1, Ordering::Relaxed);
            WaitGuard(&copy.waiting_job_count)
        });
        let mut is_adopted = false;
        let adopt_segments = async {
            check_wait()?;
            let request = ShareMaintenance { table: self.table, lineage, partition: copy.id, job, row_ids };
            for (header, is_buffered) in service.node.pool.call(primary, &request).await? {
                // The output of a large merge would delay the next flushes and spills.
                let is_small = header.decoded_bytes <= service.build_bytes as u64;
                if (is_small || job == MaintenanceJob::Merge)
                    && copy.store.get_contents().gains_from_segment(&header)
                {
                    is_adopted |= self.adopt_segment(copy, (primary, lineage), &header, is_buffered).await?;
                }
            }
            Ok(())
        };
        if let Err(error) = run_while_ok(adopt_segments, check_wait).await.flatten() {
            tracing::debug!("cannot take the segments of partition {} from node {primary}: {error}", copy.id);
        }
        let outcome = if is_adopted { "adopted" } else { "repeated" };
        metric!(
            IntCounterVec,
            "restow_secondary_jobs_total",
            "Flushes and merges of secondary copies",
            outcome = outcome
        )
        .inc();
        is_adopted
    }

    async fn adopt_segment(
        &self,
        copy: &Arc<PartitionCopy>,
        (primary, lineage): (NodeId, Lineage),
        header: &SegmentHeader,
        is_buffered: bool,
    ) -> Result<bool> {
        let service = &self.service;
        // The segment can lack purged rows, so scans must first know of that purge. It can also have rows that this copy
        // has purged. If that purge begins after this read, it changes the generation.
        let generation = copy.store.get_generation();
        let Some(state) = self.read_current_state().await?.filter(|it| it.snapshot.lineage == lineage) else {
            return Ok(false);
        };
        let purged_view = state.snapshot.get_purged_view();
        let purged_rows = service.node.load_deleted_rows(self.table, purged_view).await?;
        let mut changes = self.subscribe_to_coverage();
        let is_covered =
            changes.wait_for(|()| copy.store.get_contents().get_coverage().contains_set(&header.row_ids));
        if timeout(COVERAGE_TIMEOUT, is_covered).await.is_err() {
            return Ok(false);
        }
        let workers = service.choose_maintenance_workers();
        let mut writer = copy.store.create_writer().with_buffer_time(is_buffered.then(Instant::now));
        for descriptor in &header.manifest.blocks {
            let bytes = self.read_segment_block(copy.id, primary, header, descriptor.id).await?;
            let descriptor = descriptor.clone();
            let add_block = move || writer.copy_block(&descriptor, bytes).map(|()| writer);
            writer = service.run_write_job(workers, add_block).await?;
        }
        let copy = copy.clone();
        let row_ids = header.row_ids.clone();
        let memory_bytes = service.build_bytes as u64 / SMALL_MERGE_DIVISOR;
        let install_segment = move || {
            let segment = writer.finish(row_ids)?;
            if purged_view.is_some() && segment.has_any_row(&purged_rows) != Ok(false) {
                segment.delete_file();
                return Ok(false);
            }
            copy.store.adopt_segment(segment, generation, memory_bytes)
        };
        service.run_write_job(workers, install_segment).await
    }
}
