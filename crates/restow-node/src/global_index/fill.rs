//! Gives partitions the rows that they lack: after their creation, a restart, corruption or a missed append.
//!
//! A fill takes what it can from a copy that holds the cell (`donors`), and the rest from the containers (`build`).

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, try_join_all};
use restow_partition::SegmentWriter;
use restow_protocol::messages::index_feed::{MAX_ROW_SOURCES, RowSource};
use restow_protocol::messages::index_shuffle::ShuffleId;
use restow_types::{Error, Result, RowIdSet};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::catch_up::share_catch_ups;
use super::copy::BuildRole;
use super::{FollowerState, IndexFollower, PartitionCopy, run_while_ok};
use crate::process::metrics::metric;

/// A copy that has fallen behind by at most this many of the table's rows does not wait for another copy's build.
const MAX_CATCH_UP_ROWS: u64 = 1 << 26;
/// Its queries wait for at most this many, which take seconds.
const MAX_AWAITED_ROWS: u64 = 1 << 23;
/// They wait at most this long for one fill, whatever delays it.
const MAX_AWAITED_TIME: Duration = Duration::from_secs(5);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A copy in its first build fetches the new rows that it has missed at most this often.
const FIRST_BUILD_CATCH_UP_INTERVAL: Duration = Duration::from_secs(1);
/// The first slices of an index for ranges serve most of its queries, while a lookup needs all. So they take the permits first.
const LOOKUP_BUILD_DELAY: Duration = Duration::from_millis(100);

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
                let unclaimed =
                    if copy.is_built() { self.select_overdue_rows(&unclaimed) } else { unclaimed };
                // Under steady appends some parts are always queued, and queries can wait for those.
                let fill_count = copy.running_fill_count.load(Ordering::Relaxed);
                let is_filling = fill_count > 0;
                // Queries of the newest rows would read the containers of the missed ones until the build has ended.
                let catches_up_in_build = || {
                    fill_count == 1
                        && self.is_queried()
                        && !copy.is_dependent()
                        && state.is_in_first_build_of(copy)
                };
                if !is_filling && unclaimed.is_empty() && !copy.is_built() {
                    copy.set_built(true);
                    self.merge_wakeup.notify_one();
                } else if is_filling && !copy.is_built() && !catches_up_in_build() {
                    // No query waits, so one later fill takes all the rows that are missed until the running ones end.
                } else if may_defer && copy.is_built() && !unclaimed.is_empty() {
                    deferral_end.get_or_insert_with(|| {
                        Instant::now()
                            + self.service.pacer.get_cycle_duration(state.node_count).mul_f64(rand::random())
                    });
                } else if !unclaimed.is_empty() {
                    *claimed = claimed.to_union(&unclaimed);
                    copy.running_fill_count.fetch_add(1, Ordering::Relaxed);
                    let dependent = copy.is_dependent().then_some(copy.id);
                    groups.entry((copy.index, unclaimed, dependent)).or_default().push(copy.clone());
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
        if let [copy] = &self.copies[..]
            && copy.is_dependent()
        {
            if !self.take_donor_slices(copy).await? {
                copy.set_build_role(BuildRole::Independent);
            }
            return Ok(());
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
            if self.copies[0].store.layout.order.is_none() && self.state.has_new_range_index() {
                tokio::time::sleep(LOOKUP_BUILD_DELAY).await;
            }
            return self.read_containers(&self.copies, Some(shuffle), &service.build_permits).await;
        }
        if is_catch_up {
            self.catch_up().await?;
            if self.copies.iter().all(|copy| {
                copy.running_fill_count.load(Ordering::Relaxed) > 1 && self.state.is_in_first_build_of(copy)
            }) {
                tokio::time::sleep(FIRST_BUILD_CATCH_UP_INTERVAL).await;
            }
            return Ok(());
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

    pub(super) async fn catch_up(&self) -> Result<()> {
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

    pub(super) async fn run_write_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = &self.follower.service;
        let is_deferrable = self.state.is_build_deferrable(self.copies[0].index);
        let idle_workers = &service.idle_workers;
        let (workers, timer) =
            idle_workers.choose_pool(is_deferrable, &idle_workers.writes, &service.build_workers);
        service.run_write_job(workers, move || timer.run_job(job)).await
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
    pub(super) fn check_writable(&self, byte_count: usize) -> Result<()> {
        let state = self.follower.get_state();
        let mut current_copies = state.iter().flat_map(|state| state.copies.values());
        if !current_copies.any(|current| self.copies.iter().any(|copy| Arc::ptr_eq(copy, current))) {
            return Err(Error::unavailable("the partitions have been removed from this node"));
        }
        self.follower.service.check_fill_write(byte_count as u64).inspect_err(|_| {
            self.copies.iter().for_each(|copy| copy.is_fill_rejected.store(true, Ordering::Relaxed));
        })
    }
}
