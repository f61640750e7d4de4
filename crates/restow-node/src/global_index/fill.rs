//! Gives partitions the rows that they lack: after their creation, a restart, corruption or a missed append.
//!
//! A fill takes what it can from a copy that holds the cell, and the rest from the containers (`build`).

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, try_join_all};
use rand::seq::SliceRandom;
use restow_partition::SegmentWriter;
use restow_protocol::FailoverPolicy;
use restow_protocol::messages::index_feed::{ListSegments, MAX_ROW_SOURCES, ReadSegmentBlock, RowSource};
use restow_protocol::messages::index_shuffle::ShuffleId;
use restow_types::{Error, NodeId, Partition, PartitionId, Result, RowIdSet, SegmentHeader};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::catch_up::share_catch_ups;
use super::merge::SMALL_MERGE_DIVISOR;
use super::{FollowerState, IndexFollower, PartitionCopy, run_while_ok};
use crate::node::CALL_TIMEOUT;
use crate::process::metrics::metric;

/// A copy that has fallen behind by at most this many of the table's rows does not wait for another copy's build.
const MAX_CATCH_UP_ROWS: u64 = 1 << 26;
/// Its queries wait for at most this many, which take seconds.
const MAX_AWAITED_ROWS: u64 = 1 << 23;
/// They wait at most this long for one fill, whatever delays it.
const MAX_AWAITED_TIME: Duration = Duration::from_secs(5);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A pass over the containers costs as much as copying every partition of the index, so a fill asks a donor that is up but
/// fails for this long.
const DONOR_RETRY_PERIOD: Duration = Duration::from_secs(5);
/// A block has at most 24 MiB.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Adds the same row ids to some partitions of one index, with one pass over the containers.
pub(super) struct Fill {
    pub follower: Arc<IndexFollower>,
    pub state: Arc<FollowerState>,
    pub copies: Vec<Arc<PartitionCopy>>,
    pub row_ids: RowIdSet,
}

impl IndexFollower {
    pub(super) async fn fill_partitions(self: &Arc<Self>) -> Infallible {
        let mut fills = JoinSet::new();
        // When the feed is late, all nodes miss rows, and their fetches would slow the replicas that take the appends.
        // So copies that no query reads get them at a random later time.
        let mut deferral_end: Option<Instant> = None;
        loop {
            tokio::select! {
                () = self.fill_wakeup.notified() => {}
                Some(()) = OptionFuture::from(deferral_end.map(|time| sleep_until(time.into()))) => {}
                Some(_) = fills.join_next() => {}
            }
            let Some(state) = self.get_state() else { continue };
            let may_defer =
                deferral_end.take_if(|time| *time <= Instant::now()).is_none() && !self.is_queried();
            let mut groups: HashMap<_, Vec<_>> = HashMap::new();
            for copy in state.copies.values() {
                if !copy.are_files_loaded.swap(true, Ordering::Relaxed) {
                    let copy = copy.clone();
                    _ = tokio::task::spawn_blocking(move || copy.store.load_files()).await;
                }
                let row_ids = &state.select_required_rows(copy, &state.outline.summary.row_ids);
                let mut claimed = copy.claimed_row_ids.lock();
                let contents = copy.store.get_contents();
                if copy.is_built() && contents.get_coverage().contains_set(row_ids) {
                    continue;
                }
                let missing = row_ids.to_difference(contents.get_coverage());
                let unclaimed = missing.to_difference(&claimed);
                // Under steady appends some parts are always queued, and queries can wait for those.
                let is_filling = copy.running_fill_count.load(Ordering::Relaxed) > 0;
                if !is_filling && unclaimed.is_empty() && !copy.is_built() {
                    copy.set_built(true);
                    self.merge_wakeup.notify_one();
                } else if is_filling && !copy.is_built() {
                    // No query waits, so one later fill takes all the rows that are missed until the running ones end.
                } else if may_defer && copy.is_built() && !unclaimed.is_empty() {
                    deferral_end.get_or_insert_with(|| {
                        Instant::now()
                            + self.service.pacer.get_cycle_duration(state.node_count).mul_f64(rand::random())
                    });
                } else if !unclaimed.is_empty() {
                    *claimed = claimed.to_union(&unclaimed);
                    copy.running_fill_count.fetch_add(1, Ordering::Relaxed);
                    groups.entry((copy.index, unclaimed)).or_default().push(copy.clone());
                }
            }
            self.extend_coverage(&state, &mut fills);
            let new_fills = groups.into_iter().map(|((_, row_ids, ..), copies)| Fill {
                follower: self.clone(),
                state: state.clone(),
                copies,
                row_ids,
            });
            for fill in share_catch_ups(new_fills.collect()) {
                fills.spawn(fill.run_fill());
            }
        }
    }
}

impl Fill {
    async fn run_fill(self) {
        if let Err(error) = self.add_rows_or_bypass().await {
            self.bypass_copies();
            tracing::warn!("cannot fill partitions of table {}; retrying: {error}", self.follower.table);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        for copy in &self.copies {
            let mut claimed = copy.claimed_row_ids.lock();
            *claimed = claimed.to_difference(&self.row_ids);
            copy.running_fill_count.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Stops the wait of queries if the fill is late or its disk hangs, and goes on.
    async fn add_rows_or_bypass(&self) -> Result<()> {
        let deadline = Instant::now() + MAX_AWAITED_TIME;
        let check_progress = || match Instant::now() < deadline {
            true => self.follower.service.check_disk(),
            false => Err(Error::unavailable("the fill is late")),
        };
        let mut fill = pin!(self.add_rows());
        if let Ok(result) = run_while_ok(&mut fill, check_progress).await {
            return result;
        }
        self.bypass_copies();
        fill.await
    }

    /// It may leave some of the rows to the next fill.
    async fn add_rows(&self) -> Result<()> {
        // Small segments stay in memory too, and nothing merges them while a flush hangs.
        while self.follower.service.are_tails_full(self.copies.iter()) {
            tokio::time::sleep(FLUSH_POLL_INTERVAL).await;
        }
        let sources = self.list_sources(&self.row_ids).await?;
        if sources.is_empty() {
            // The rows have expired, or the lineage has changed.
            return self.follower.read_current_state().await.map(drop);
        }
        let row_count: u64 = sources.iter().map(|source| source.row_count).sum();
        let is_catch_up = row_count <= MAX_CATCH_UP_ROWS
            && sources.len() < MAX_ROW_SOURCES
            && !self.lacks_most_containers(&self.copies[0]);
        let is_small =
            self.copies.iter().all(|copy| copy.is_built()) && self.fill_tails(&sources).await.is_ok();
        let size = if is_small { "small" } else { "large" };
        metric!(
            IntCounterVec,
            "restow_partition_fills_total",
            "Fills of rows that partitions lacked",
            size = size
        )
        .inc();
        if is_small {
            self.follower.coverage_changes.send_replace(());
            return Ok(());
        }
        // A copy usually falls behind in an overload, which queries of the containers would make many times worse.
        if row_count <= MAX_AWAITED_ROWS && is_catch_up && self.copies.iter().all(|copy| copy.is_built()) {
            return self.catch_up().await;
        }
        self.bypass_copies();
        let service = &self.follower.service;
        if let Some(shuffle) = self.find_shuffle() {
            return self.read_containers(&self.copies, Some(shuffle), &service.build_permits).await;
        }
        if is_catch_up {
            return self.catch_up().await;
        }
        self.read_copies_or_containers(None).await
    }

    /// Reads the containers for those of the copies to which no other copy gives any row.
    pub(super) async fn read_copies_or_containers(&self, shuffle: Option<ShuffleId>) -> Result<()> {
        let mut lacking_copies = Vec::new();
        for copy in &self.copies {
            if !self.read_other_copy(copy).await? {
                lacking_copies.push(copy.clone());
            }
        }
        if lacking_copies.is_empty() {
            return Ok(());
        }
        self.read_containers(&lacking_copies, shuffle, &self.follower.service.build_permits).await
    }

    /// Sends the queries of the copies elsewhere, until they lack no row.
    fn bypass_copies(&self) {
        self.copies.iter().for_each(|copy| copy.set_built(false));
        self.follower.coverage_changes.send_replace(());
    }

    async fn catch_up(&self) -> Result<()> {
        self.read_containers(&self.copies, None, &self.follower.service.catch_up_permits).await
    }

    /// Queries wait for this, so it takes no permit and writes no segment.
    async fn fill_tails(&self, sources: &[RowSource]) -> Result<()> {
        let is_selected = |id| self.copies.iter().any(|copy| copy.id == id);
        let rows = self.follower.fetch_new_rows(&self.state, sources, is_selected).await?;
        let has_added_rows = self.follower.service.add_new_rows(&self.state, &rows)?;
        self.follower.merge_wakeup.notify_one();
        has_added_rows.then_some(()).ok_or_else(|| Error::overloaded("the tails are waiting for a flush"))
    }

    pub(super) async fn list_sources(&self, row_ids: &RowIdSet) -> Result<Vec<RowSource>> {
        // The manifests of the fill's own version may have expired.
        let state = self.follower.get_state().filter(|it| it.snapshot.lineage == self.state.snapshot.lineage);
        Ok(state.map_or(Vec::new(), |state| RowSource::list_sources(&state.snapshot, row_ids)))
    }

    pub(super) async fn write_run(&self, mut writer: SegmentWriter) -> Result<SegmentWriter> {
        self.check_writable(writer.get_pending_bytes())?;
        let write = move || writer.write_run().and_then(|()| writer.store_blocks()).map(|()| writer);
        self.run_write_job(write).await
    }

    async fn run_write_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = &self.follower.service;
        service.run_write_job(&service.build_workers, job).await
    }

    pub(super) async fn finish_segments(
        &self,
        copies: &[Arc<PartitionCopy>],
        writers: Vec<SegmentWriter>,
        row_ids: &RowIdSet,
    ) -> Result<()> {
        self.check_writable(writers.iter().map(SegmentWriter::get_pending_bytes).sum())?;
        // The rows can come from a node that has purged some, so scans must first know of that purge.
        self.follower.read_current_state().await?;
        let jobs =
            copies.iter().cloned().zip(writers).filter(|_| !row_ids.is_empty()).map(|(copy, writer)| {
                let row_ids = row_ids.clone();
                self.run_write_job(move || writer.finish(row_ids).map(|it| copy.store.add_segment(it)))
            });
        try_join_all(jobs).await?;
        self.follower.coverage_changes.send_replace(());
        self.follower.merge_wakeup.notify_one();
        Ok(())
    }

    /// Fails once the disk is full, or none of the partitions is on this node any more.
    fn check_writable(&self, byte_count: usize) -> Result<()> {
        let state = self.follower.get_state();
        let mut current_copies = state.iter().flat_map(|state| state.copies.values());
        if !current_copies.any(|current| self.copies.iter().any(|copy| Arc::ptr_eq(copy, current))) {
            return Err(Error::unavailable("the partitions have been removed from this node"));
        }
        self.follower.service.check_fill_write(byte_count as u64).inspect_err(|_| {
            self.copies.iter().for_each(|copy| copy.is_fill_rejected.store(true, Ordering::Relaxed));
        })
    }

    /// Copies segments from a partition whose cell contains that of `copy`. Returns whether that added any rows.
    async fn read_other_copy(&self, copy: &Arc<PartitionCopy>) -> Result<bool> {
        let node = &self.follower.service.node;
        let table = self.follower.table;
        let partitions = self.state.outline.global_indexes.iter_partitions();
        let partitions = partitions
            .filter(|(index, it)| index.id == copy.index && it.cell.contains_cell(&copy.store.cell));
        let mut donors =
            Vec::from_iter(partitions.flat_map(|(_, it)| it.nodes.iter().map(move |node| (it, *node))));
        donors.retain(|(it, donor)| it.is_readable() && (it.id, *donor) != (copy.id, node.id));
        donors.shuffle(&mut rand::rng());
        donors.sort_by_key(|(_, donor)| (*donor != node.id, node.pool.is_suspected(*donor)));
        let deadline = Instant::now() + DONOR_RETRY_PERIOD;
        let mut donors = VecDeque::from_iter(donors.into_iter().map(|donor| (donor, Instant::now())));
        while let Some(((partition, donor), call_time)) = donors.pop_front() {
            sleep_until(call_time.into()).await;
            let request =
                ListSegments { table, lineage: self.state.outline.summary.lineage, partition: partition.id };
            let response = tokio::time::timeout(CALL_TIMEOUT, node.pool.call(donor, &request)).await;
            let mut has_added_rows = false;
            let mut has_failed = !matches!(response, Ok(Ok(_)));
            for header in response.into_iter().flatten().flatten() {
                let row_ids = header.row_ids.to_intersection(&self.row_ids);
                let row_ids = row_ids.to_difference(copy.store.get_contents().get_coverage());
                // The next listing has the rows of a segment that the donor has just merged.
                if !row_ids.is_empty() {
                    let is_copied = self.copy_segment(copy, partition, donor, &header, row_ids).await.is_ok();
                    has_added_rows |= is_copied;
                    has_failed |= !is_copied;
                }
            }
            if has_added_rows {
                return Ok(true);
            }
            self.check_writable(0)?;
            if has_failed && !node.pool.is_suspected(donor) && Instant::now() < deadline {
                donors.push_back(((partition, donor), Instant::now() + RETRY_DELAY));
            }
        }
        Ok(false)
    }

    async fn copy_segment(
        &self,
        copy: &Arc<PartitionCopy>,
        partition: &Partition,
        donor: NodeId,
        header: &SegmentHeader,
        row_ids: RowIdSet,
    ) -> Result<()> {
        let service = &self.follower.service;
        let is_verbatim = partition.id == copy.id && row_ids == header.row_ids;
        // The newest segments overlap the rows that the copy has been fed, and must not wait for another copy's build.
        let is_small = header.decoded_bytes <= service.build_bytes as u64 / SMALL_MERGE_DIVISOR;
        let _permit = if is_verbatim || is_small { None } else { service.acquire_build_memory().await };
        let mut writer = copy.store.create_writer();
        for descriptor in &header.manifest.blocks {
            self.check_writable(descriptor.fingerprint.length as usize)?;
            let bytes = self.follower.read_segment_block(partition.id, donor, header, descriptor.id).await?;
            let copy = copy.clone();
            let descriptor = descriptor.clone();
            let row_ids = row_ids.clone();
            let add_block = move || {
                match is_verbatim {
                    true => writer.copy_block(&descriptor, bytes)?,
                    false => writer.copy_block_rows(&descriptor, bytes, &copy.store.cell, &row_ids)?,
                }
                Ok(writer)
            };
            writer = self.run_write_job(add_block).await?;
            if writer.get_pending_bytes() >= service.build_bytes {
                writer = self.write_run(writer).await?;
            }
        }
        self.finish_segments(std::slice::from_ref(copy), vec![writer], &row_ids).await
    }
}

impl IndexFollower {
    pub(super) async fn read_segment_block(
        &self,
        partition: PartitionId,
        donor: NodeId,
        header: &SegmentHeader,
        block: restow_types::BlockId,
    ) -> Result<bytes::Bytes> {
        let request = ReadSegmentBlock { table: self.table, partition, segment: header.manifest.hash, block };
        let pool = &self.service.node.pool;
        let donors = [donor];
        let call = pool.call_any_node(&donors, FailoverPolicy::default(), &request);
        Ok(tokio::time::timeout(BLOCK_TIMEOUT, call).await.map_err(Error::unavailable)??.0.1)
    }
}
