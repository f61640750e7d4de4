//! Follows one table's log for this node's partitions: turns each version that is read into the state of its copies.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use restow_partition::{IndexLayout, PartitionFingerprint, PartitionStore};
use restow_protocol::messages::index_feed::ExtractionTarget;
use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::{Backoff, TableHandle};
use restow_state::table::{Ancestor, TableOutline, TableSnapshot};
use restow_types::{Error, GlobalIndex, GlobalIndexId, GroupId, PartitionId, Result, RowIdSet, TableId};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::copy::BuildRole;
use super::donors::list_building_nodes;
use super::pushed_rows::PartQueue;
use super::{GlobalIndexService, PartitionCopy, run_while_ok};
use crate::node::CALL_TIMEOUT;

/// The pause between reads that no query asks for. It grows while the table does not change.
const IDLE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));
/// The same while rows are pushed. Their publications are listed only for a while.
const FED_READ_INTERVAL: Duration = Duration::from_millis(100);
/// Rows that were pushed get this long after their publication to arrive, before they are fetched.
const PUSH_GRACE_PERIOD: Duration = Duration::from_millis(25);
/// Or this long for each node with a copy. In a larger cluster parts take longer, and all its nodes would fetch at once.
const PUSH_GRACE_PERIOD_PER_NODE: Duration = Duration::from_micros(300);
/// Or as long as a fetch has lately taken, up to this. A slow fetch would gain little, and slow the replicas further.
const MAX_PUSH_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// The duration of an older fetch no longer counts.
const FETCH_DURATION_LIFETIME: Duration = Duration::from_secs(2);
/// Longer than the pause between idle reads, so that it lasts from one to the next.
const RECORD_SUSPENSION: Duration = Duration::from_secs(12);
/// Queries stop waiting once no version read has succeeded for this long.
const MAX_VERSION_WAIT: Duration = Duration::from_millis(2500);
/// Missed rows are fetched at once for this long after a query.
const QUERIED_PERIOD: Duration = Duration::from_secs(10);

/// A table version, and this node's partitions in it.
pub struct FollowerState {
    pub snapshot: Arc<TableSnapshot>,
    pub outline: TableOutline,
    pub copies: Arc<HashMap<PartitionId, Arc<PartitionCopy>>>,
    pub(super) directory: PathBuf,
    /// The nodes that have a copy.
    pub(super) node_count: usize,
    pub(super) layouts: Arc<HashMap<GlobalIndexId, (Arc<IndexLayout>, SchemaRef)>>,
}

pub struct IndexFollower {
    pub(super) service: Arc<GlobalIndexService>,
    pub(super) table: TableId,
    versions: Arc<TableHandle>,
    /// The start of the first version read since the last one that succeeded.
    version_request_time: Mutex<Option<Instant>>,
    query_time: Mutex<Option<Instant>>,
    /// Held while the state changes, and while a pushed part looks for its publication.
    pub(super) is_stopped: Mutex<bool>,
    state: Mutex<Option<Arc<FollowerState>>>,
    pub(super) part_queue: Mutex<PartQueue>,
    /// The published rows that were not pushed, or whose grace period has ended.
    overdue_row_ids: Mutex<RowIdSet>,
    /// The start and the end of the latest fetch of new rows.
    pub(super) latest_fetch: Mutex<Option<Range<Instant>>>,
    /// Signalled when the state changes, and when rows are added.
    pub(super) coverage_changes: watch::Sender<()>,
    pub(super) read_wakeup: Notify,
    pub(super) part_wakeup: Notify,
    /// Notified when a copy lacks rows that are probably on their way.
    pub(super) lag_wakeup: Notify,
    pub(super) fill_wakeup: Notify,
    pub(super) flush_wakeup: Notify,
    pub(super) merge_wakeup: Notify,
    /// The table's copies run one large merge at a time.
    pub(super) large_merge_lock: tokio::sync::Mutex<()>,
}

impl IndexFollower {
    pub(super) fn start(service: Arc<GlobalIndexService>, table: TableId) -> Arc<Self> {
        let follower = Arc::new(Self {
            versions: service.node.versions.get_handle(table),
            service,
            table,
            version_request_time: Mutex::default(),
            query_time: Mutex::default(),
            is_stopped: Mutex::default(),
            state: Mutex::default(),
            part_queue: Mutex::default(),
            overdue_row_ids: Mutex::default(),
            latest_fetch: Mutex::default(),
            coverage_changes: watch::Sender::new(()),
            read_wakeup: Notify::new(),
            part_wakeup: Notify::new(),
            lag_wakeup: Notify::new(),
            fill_wakeup: Notify::new(),
            flush_wakeup: Notify::new(),
            merge_wakeup: Notify::new(),
            large_merge_lock: Default::default(),
        });
        tokio::spawn(follower.clone().run_tasks());
        follower
    }

    /// Returns the latest state, which may be stale.
    pub fn get_state(&self) -> Option<Arc<FollowerState>> {
        self.state.lock().clone()
    }

    /// Returns the result of a read that starts after this call (promise P3), or `None` for a dropped table.
    pub async fn read_current_state(&self) -> Result<Option<Arc<FollowerState>>> {
        let now = Instant::now();
        self.version_request_time.lock().get_or_insert(now);
        let snapshot = self.versions.read_snapshot_unless_dropped(now + CALL_TIMEOUT).await?;
        *self.version_request_time.lock() = None;
        let Some(snapshot) = snapshot else {
            self.read_wakeup.notify_one();
            return Ok(None);
        };
        let state = self.get_state().filter(|state| state.includes_snapshot(&snapshot));
        state.map_or_else(|| self.advance_state(), Ok).map(Some)
    }

    /// Like [`Self::read_current_state`], but fails early on an isolated node, whose clients can still ask others.
    pub async fn read_state_for_query(&self) -> Result<Option<Arc<FollowerState>>> {
        let check_connectivity = || {
            if self.versions.is_isolated() || self.is_version_read_late(MAX_VERSION_WAIT) {
                return Err(Error::unavailable(format!(
                    "the node cannot read the version of table {} from a relay or from the table log",
                    self.table
                )));
            }
            Ok(())
        };
        self.versions.record_waiting_query();
        run_while_ok(self.read_current_state(), check_connectivity).await?
    }

    pub(super) fn is_version_read_late(&self, max_wait: Duration) -> bool {
        self.version_request_time.lock().is_some_and(|time| time.elapsed() >= max_wait)
    }

    pub fn subscribe_to_coverage(&self) -> watch::Receiver<()> {
        self.coverage_changes.subscribe()
    }

    /// Has the corrupt segments of `copy` found, discarded and filled again.
    pub fn report_corruption(&self, copy: &PartitionCopy) {
        copy.is_suspect.store(true, Ordering::Relaxed);
        self.merge_wakeup.notify_one();
    }

    pub fn record_query_arrival(&self) {
        if self.query_time.lock().replace(Instant::now()).is_none_or(|time| time.elapsed() >= QUERIED_PERIOD)
        {
            self.fill_wakeup.notify_one();
        }
    }

    pub fn record_queue_delay(&self, delay: Duration) {
        self.versions.record_queue_delay(delay);
    }

    pub(super) fn is_queried(&self) -> bool {
        self.query_time.lock().is_some_and(|time| time.elapsed() < QUERIED_PERIOD)
    }

    pub fn flush_tail_if_due(&self, copy: &PartitionCopy) {
        if copy.store.is_flush_due() {
            self.flush_wakeup.notify_one();
        }
    }

    async fn run_tasks(self: Arc<Self>) {
        tokio::select! {
            () = self.follow_table() => {}
            never = self.add_queued_parts() => match never {},
            never = self.request_late_rows() => match never {},
            never = self.fill_partitions() => match never {},
            never = self.merge_segments() => match never {},
        };
        *self.is_stopped.lock() = true;
        *self.state.lock() = None;
        let directory = self.get_table_directory();
        _ = tokio::task::spawn_blocking(|| std::fs::remove_dir_all(directory)).await;
        self.service.followers.write().remove(&self.table);
        self.service.staged_parts.lock().remove_parts(Some(self.table));
    }

    /// Reads the version when no query does. Returns once the table is dropped or has no partition here.
    async fn follow_table(&self) {
        let mut backoff = IDLE_BACKOFF;
        let mut previous_version = None;
        loop {
            let is_recent =
                self.versions.get_last_read_time().is_some_and(|it| it.elapsed() < FED_READ_INTERVAL);
            let result =
                if is_recent { self.advance_state().map(Some) } else { self.read_current_state().await };
            match result {
                Ok(None) => return,
                Ok(Some(state)) => {
                    self.suspend_workload_record(&state);
                    state.copies.values().for_each(|copy| self.flush_tail_if_due(copy));
                    let spill_bytes = self.service.get_spill_bytes();
                    if state.copies.values().any(|copy| copy.store.choose_spill(spill_bytes).is_some()) {
                        self.merge_wakeup.notify_one();
                    }
                    if previous_version.replace(state.snapshot.version) != Some(state.snapshot.version) {
                        backoff.reset_delay();
                    }
                }
                Err(error) => {
                    tracing::warn!("cannot read the version of table {}: {error}", self.table);
                    let request = GetPlacement { group: GroupId::Table(self.table) };
                    if let Ok(None) = self.service.node.call_directory(&request).await {
                        return;
                    }
                }
            }
            tokio::select! {
                () = sleep(backoff.take_delay()) => {}
                () = self.read_wakeup.notified() => sleep(FED_READ_INTERVAL).await,
            }
            self.service.staged_parts.lock().remove_parts(None);
            let mut is_stopped = self.is_stopped.lock();
            if !self.is_queried() && self.get_state().is_some_and(|state| state.copies.is_empty()) {
                *is_stopped = true;
                return;
            }
        }
    }

    async fn request_late_rows(&self) -> Infallible {
        loop {
            self.lag_wakeup.notified().await;
            let Some(state) = self.get_state() else { continue };
            sleep(self.choose_grace_period(state.node_count)).await;
            self.mark_rows_overdue(&state);
            if state.lacks_unclaimed_rows() {
                self.fill_wakeup.notify_one();
            }
        }
    }

    fn choose_grace_period(&self, node_count: usize) -> Duration {
        let fetch = self.latest_fetch.lock().clone().filter(|it| it.end.elapsed() < FETCH_DURATION_LIFETIME);
        let fetch_duration = fetch.map_or(Duration::ZERO, |it| MAX_PUSH_GRACE_PERIOD.min(it.end - it.start));
        PUSH_GRACE_PERIOD.max(PUSH_GRACE_PERIOD_PER_NODE * node_count as u32).max(fetch_duration)
    }

    fn mark_rows_overdue(&self, state: &FollowerState) {
        let mut overdue = self.overdue_row_ids.lock();
        *overdue = overdue.to_union(&state.outline.summary.row_ids);
    }

    /// Leaves out the `missing` rows that are probably on their way. Under steady appends some always are, and the end of
    /// each fill would start the next.
    pub(super) fn select_overdue_rows(&self, missing: &RowIdSet) -> RowIdSet {
        let overdue = missing.to_intersection(&self.overdue_row_ids.lock());
        if overdue != *missing {
            self.lag_wakeup.notify_one();
        }
        overdue
    }

    /// Makes the latest snapshot that this node has read the state, after adding the pushed rows that it publishes.
    fn advance_state(&self) -> Result<Arc<FollowerState>> {
        let is_stopped = self.is_stopped.lock();
        let snapshot = self.versions.get_cached_snapshot().filter(|_| !*is_stopped);
        let snapshot =
            snapshot.ok_or_else(|| Error::unavailable("the node has stopped following the table"))?;
        let previous = self.get_state().filter(|state| state.is_inherited_by(&snapshot));
        if let Some(state) = previous.clone().filter(|state| state.includes_snapshot(&snapshot)) {
            return Ok(state);
        }
        let state = Arc::new(self.create_state(snapshot, previous.as_deref())?);
        let are_rows_pushed =
            previous.as_ref().map_or(Ok(false), |it| self.add_published_rows(&state, it))?;
        *self.state.lock() = Some(state.clone());

        let summary = &state.outline.summary;
        let has_only_new_rows = previous.is_some_and(|previous| {
            let previous = &previous.outline.summary;
            previous.indexes_version == summary.indexes_version
                && summary.row_ids.contains_set(&previous.row_ids)
        });
        if !has_only_new_rows {
            self.merge_wakeup.notify_one();
        }
        if !(has_only_new_rows && are_rows_pushed) {
            self.mark_rows_overdue(&state);
            self.fill_wakeup.notify_one();
        }
        self.suspend_workload_record(&state);
        self.report_new_rows(&state);
        Ok(state)
    }

    /// The queries that an index is about to take over must not make organizers rewrite the containers for them.
    fn suspend_workload_record(&self, state: &FollowerState) {
        if !state.outline.global_indexes.indexes.iter().all(GlobalIndex::is_readable) {
            self.service.workload.suspend_record(self.table, RECORD_SUSPENSION);
        }
    }

    /// Wakes the queries that wait for rows, and the tasks that the copies of `state` now need.
    pub(super) fn report_new_rows(&self, state: &FollowerState) {
        self.coverage_changes.send_replace(());
        if state.needs_fill() {
            self.lag_wakeup.notify_one();
        }
        state.copies.values().for_each(|copy| self.flush_tail_if_due(copy));
    }

    /// `previous` is an earlier version of the history of `snapshot`.
    fn create_state(
        &self,
        snapshot: Arc<TableSnapshot>,
        previous: Option<&FollowerState>,
    ) -> Result<FollowerState> {
        let outline = snapshot.to_outline();
        if let Some(state) = previous.filter(|it| {
            it.snapshot.lineage == snapshot.lineage
                && it.outline.summary.indexes_version == outline.summary.indexes_version
        }) {
            return Ok(FollowerState {
                snapshot,
                outline,
                copies: state.copies.clone(),
                directory: state.directory.clone(),
                node_count: state.node_count,
                layouts: state.layouts.clone(),
            });
        }
        let own_id = self.service.node.id;
        // Copies outlive an incarnation, unless this node has followed a version that it has lost.
        let directory = match (previous, self.get_state()) {
            (Some(previous), _) => previous.directory.clone(),
            (None, Some(_)) => self.get_table_directory().join(snapshot.lineage.to_string()),
            (None, None) => self.get_table_directory().join(snapshot.get_root_lineage().to_string()),
        };
        let mut copies = HashMap::new();
        let mut layouts = HashMap::new();
        for index in &outline.global_indexes.indexes {
            let layout = Arc::new(IndexLayout::new(&index.definition, &outline.schema)?);
            let fixed_definition = index.definition.without_predicates();
            for partition in index.partitions.iter().filter(|partition| partition.nodes.contains(&own_id)) {
                let existing = previous.and_then(|state| state.copies.get(&partition.id)).cloned();
                let compute_fingerprint = |lineage| {
                    PartitionFingerprint::compute(self.table, lineage, &fixed_definition, &partition.cell)
                };
                let fingerprint = compute_fingerprint(snapshot.lineage);
                let create_copy = || {
                    let path = get_partition_directory(&directory, partition.id);
                    let store =
                        PartitionStore::new(layout.clone(), partition.cell.clone(), fingerprint, path);
                    store.set_buffer_phase(partition.id);
                    let is_dependent = !list_building_nodes(index, partition).contains(&own_id);
                    let role = if is_dependent { BuildRole::Joining } else { BuildRole::Independent };
                    PartitionCopy::new(partition.id, index.id, store, role)
                };
                let copy = existing.unwrap_or_else(create_copy);
                copy.is_primary.store(partition.get_primary_node() == own_id, Ordering::Relaxed);
                let ancestors = snapshot.ancestors.iter();
                let inherited =
                    ancestors.map(|it| (compute_fingerprint(it.lineage), it.free_row_ids.clone()));
                // The files of storage format 3 have a fingerprint of the whole definition.
                let root_lineage = snapshot.get_root_lineage();
                let earlier = PartitionFingerprint::compute(
                    self.table,
                    root_lineage,
                    &index.definition,
                    &partition.cell,
                );
                let free_row_ids =
                    snapshot.ancestors.first().map(|it| it.free_row_ids.clone()).unwrap_or_default();
                copy.store
                    .set_fingerprints(fingerprint, inherited.chain([(earlier, free_row_ids)]).collect());
                copies.insert(partition.id, copy);
            }
            layouts.insert(index.id, (layout.clone(), layout.create_schema()));
        }
        self.service.fan_out.remove_served_classes(self.table, &outline.global_indexes);
        Ok(FollowerState {
            node_count: outline.global_indexes.list_nodes().len(),
            snapshot,
            outline,
            copies: Arc::new(copies),
            directory,
            layouts: Arc::new(layouts),
        })
    }

    fn get_table_directory(&self) -> PathBuf {
        self.service.directory.join(self.table.to_string())
    }
}

type IndexPartitions = (GlobalIndexId, Vec<PartitionId>);

impl FollowerState {
    /// A copy can be ahead of its state, since it takes segments from other nodes.
    fn is_inherited_by(&self, snapshot: &TableSnapshot) -> bool {
        let has_lost_rows = |ancestor: &Ancestor| {
            let mut contents = self.copies.values().map(|copy| copy.store.get_contents());
            contents.any(|it| it.get_coverage().overlaps_set(&ancestor.free_row_ids))
        };
        snapshot.shares_history_with(&self.snapshot)
            && !snapshot.find_ancestor(self.snapshot.lineage).is_some_and(has_lost_rows)
    }

    fn includes_snapshot(&self, snapshot: &TableSnapshot) -> bool {
        self.snapshot.lineage == snapshot.lineage && self.snapshot.version >= snapshot.version
    }

    pub(super) fn needs_fill(&self) -> bool {
        let row_ids = &self.outline.summary.row_ids;
        self.copies.values().any(|copy| {
            let contents = copy.store.get_contents();
            let coverage = contents.get_coverage();
            !copy.is_built()
                || !(coverage.contains_set(row_ids)
                    || coverage.contains_set(&self.select_required_rows(copy, row_ids)))
        })
    }

    /// Like [`Self::needs_fill`], but a fill that starts for rows which are only queued would fetch the newest ones too.
    fn lacks_unclaimed_rows(&self) -> bool {
        self.copies.values().any(|copy| {
            let required = self.select_required_rows(copy, &self.outline.summary.row_ids);
            let unclaimed = required.to_difference(&copy.claimed_row_ids.lock());
            !copy.is_built() || !copy.store.get_contents().get_coverage().contains_set(&unclaimed)
        })
    }

    /// Returns the selected partitions of each index that has any, and their cells in the same order.
    pub(super) fn list_targets(
        &self,
        is_selected: impl Fn(PartitionId) -> bool,
    ) -> (Vec<IndexPartitions>, Arc<[ExtractionTarget]>) {
        let mut ids = Vec::new();
        let mut targets = Vec::new();
        for index in &self.outline.global_indexes.indexes {
            let partitions = index.partitions.iter().filter(|partition| is_selected(partition.id));
            let (partition_ids, cells): (Vec<_>, Vec<_>) =
                partitions.map(|it| (it.id, it.cell.clone())).unzip();
            if !cells.is_empty() {
                let IndexLayout { axes, columns, .. } = &*self.layouts[&index.id].0;
                targets.push(ExtractionTarget { axes: axes.clone(), columns: columns.clone(), cells });
                ids.push((index.id, partition_ids));
            }
        }
        (ids, targets.into())
    }
}

pub(super) fn get_partition_directory(lineage_directory: &Path, partition: PartitionId) -> PathBuf {
    lineage_directory.join(partition.to_string())
}
