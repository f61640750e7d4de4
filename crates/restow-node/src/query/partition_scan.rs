//! Serves scans of global index partitions. A partition answers only for rows that it covers (invariant I12).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use restow_partition::PartitionContents;
use restow_protocol::messages::global_index::{
    MAX_SCANNED_PARTITIONS, PartitionCoverage, PartitionOutcome, RequestedRows, ScanPartitions,
    ScanPartitionsResponse,
};
use restow_protocol::{Authenticated, Caller};
use restow_types::{Error, ErrorKind, InjectedBug, PartitionId, ReadView, Result, RowIdSet};

use super::increments::list_increment_row_ids;
use super::late_rows::LateRowFilter;
use super::partition_pages::ScannedRows;
use super::{MAX_PROGRAM_COUNT, QueryService, check_limit, get_owner};
use crate::global_index::{FollowerState, IndexFollower, PartitionCopy, list_uncovered_rows};
use crate::process::metrics::metric;

/// A query waits this long for a copy that lacks a few rows, and then goes to another.
const MAX_FILL_WAIT: Duration = Duration::from_millis(300);

impl QueryService {
    pub(super) async fn handle_scan_partitions(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ScanPartitions>,
    ) -> Result<(ScanPartitionsResponse, Bytes)> {
        check_limit(
            "the number of partitions",
            request.partitions.len() as u64,
            MAX_SCANNED_PARTITIONS as u64,
        )?;
        check_limit("the number of programs", request.programs.len() as u64, MAX_PROGRAM_COUNT as u64)?;
        let follower = self.global_indexes.get_follower(request.table);
        let lineage = request.lineage;
        let indexes_version = request.indexes_version;
        let accepts_indexes = request.accepts_indexes;
        let mut busy_time = Duration::ZERO;
        let (outcome, payload) = match self.scan_partitions(&caller, &follower, request, &mut busy_time).await
        {
            Ok((outcome, payload)) => (Ok(outcome), payload),
            Err(error) => (Err(error), Bytes::new()),
        };
        let state = follower.get_state().filter(|state| {
            let summary = &state.outline.summary;
            summary.lineage == lineage
                && summary.indexes_version > indexes_version
                && (accepts_indexes || outcome.is_err())
        });
        let indexes = state.and_then(|state| state.outline.global_indexes.get_delta(indexes_version));
        let queue_delay = self.scans.estimate_queue_delay();
        Ok((ScanPartitionsResponse { outcome, indexes, queue_delay, busy_time }, payload))
    }

    async fn scan_partitions(
        self: &Arc<Self>,
        caller: &Caller,
        follower: &IndexFollower,
        request: ScanPartitions,
        busy_time: &mut Duration,
    ) -> Result<(PartitionOutcome, Bytes)> {
        let arrival_time = Instant::now();
        follower.record_query_arrival();
        if let Some(id) = find_missing_copy(follower, &request) {
            return Err(self.global_indexes.create_missing_copy_error(id));
        }
        if request.max_queue_delay.is_some_and(|limit| self.scans.estimate_wait(&get_owner(caller)) > limit) {
            metric!(
                IntCounterVec,
                "restow_redirected_scans_total",
                "Scans of partitions left to another copy"
            )
            .inc();
            return Ok((PartitionOutcome::Busy, Bytes::new()));
        }
        let accepts_increments =
            matches!(request.rows, RequestedRows::Current { accepts_increments: true, .. });
        let known_version =
            accepts_increments.then(|| Some(follower.get_state()?.snapshot.version)).flatten();
        let Some((view, state)) = resolve_rows(follower, &request).await? else {
            return Ok((PartitionOutcome::Outdated, Bytes::new()));
        };
        *busy_time = arrival_time.elapsed();
        record_stage("version", *busy_time);
        let mut needed_row_ids = view.row_ids.to_difference(&request.pruned_row_ids);
        let copies = self.wait_for_coverage(follower, &state, &request, &mut needed_row_ids).await?;
        record_stage("rows", arrival_time.elapsed() - *busy_time);
        let mut uncovered_row_ids = list_uncovered_rows(&copies, &needed_row_ids, &request.skipped_row_ids);
        let gap = uncovered_row_ids.to_difference(&request.skipped_row_ids);
        // The bounds of an expired container are unknown.
        if !gap.is_empty()
            && state.outline.summary.row_ids.contains_set(&view.row_ids)
            && !LateRowFilter::new(&request).may_match_containers(&state.snapshot, &gap).await?
        {
            uncovered_row_ids = request.skipped_row_ids.clone();
        }
        if InjectedBug::HideUncoveredRows.is_active() {
            uncovered_row_ids = request.skipped_row_ids.clone();
        }
        let mut row_ids = view.row_ids.to_difference(&uncovered_row_ids);
        if InjectedBug::PartitionReadsExpiredRows.is_active() {
            let first_id = state.snapshot.containers.iter().next().map_or(0, |it| it.definition.id.0);
            row_ids =
                row_ids.to_union(&RowIdSet::for_containers((0..first_id).map(restow_types::ContainerId)));
        }
        if !uncovered_row_ids.is_empty() {
            if row_ids.is_empty() && copies.iter().any(|(copy, _)| !copy.is_built()) {
                return Err(self.global_indexes.create_missing_copy_error(request.partitions[0]));
            }
            if matches!(request.rows, RequestedRows::Current { .. }) {
                return Ok((PartitionOutcome::NeedsContainers, Bytes::new()));
            }
        }
        // This state is at least as new as the contents of the copies, which can lack what it has purged or dropped.
        let dropped_count = state.snapshot.schema.dropped_columns.len();
        if follower.get_state().is_none_or(|latest| {
            latest.snapshot.is_purged_since(view.version)
                || latest.snapshot.schema.dropped_columns.len() != dropped_count
        }) {
            return Ok((PartitionOutcome::Outdated, Bytes::new()));
        }
        let deletions = view.deletions.filter(|_| !InjectedBug::PartitionReadsDeletedRows.is_active());
        let deleted_rows = match self.node.load_deleted_rows(request.table, deletions).await {
            Err(error) if error.kind == ErrorKind::VersionExpired => {
                return Ok((PartitionOutcome::Outdated, Bytes::new()));
            }
            result => result?,
        };
        let queue_time = Instant::now();
        let increment_row_ids =
            known_version.map_or(Vec::new(), |version| list_increment_row_ids(&state.snapshot, version));
        let scan_rows = |request, row_ids| {
            self.run_partition_scan(
                caller,
                request,
                copies.clone(),
                row_ids,
                deleted_rows.clone(),
                arrival_time,
            )
        };
        let scan = self.scan_with_increments(caller, request, row_ids, increment_row_ids, scan_rows);
        let (ScannedRows { payload, statistics, service_time }, increments) = match scan.await {
            Ok(Some(rows)) => rows,
            Ok(None) => return Ok((PartitionOutcome::TooLarge, Bytes::new())),
            Err(error) if error.kind == ErrorKind::Corruption => {
                let scanned =
                    Vec::from_iter(copies.iter().map(|(copy, contents)| (&copy.store, &**contents)));
                restow_partition::PartitionStore::record_failed_scan(&scanned);
                copies.iter().for_each(|(copy, _)| follower.report_corruption(copy));
                return Err(error.with_kind(ErrorKind::Unavailable));
            }
            Err(error) => return Err(error),
        };
        *busy_time += service_time;
        let queue_delay = queue_time.elapsed().saturating_sub(service_time);
        follower.record_queue_delay(queue_delay);
        record_stage("queue", queue_delay);
        record_stage("scan", service_time);
        copies.iter().for_each(|(copy, _)| follower.flush_tail_if_due(copy));
        let cells = copies.iter().map(|(copy, _)| copy.store.cell.clone()).collect();
        Ok((
            PartitionOutcome::Scanned(PartitionCoverage {
                cells,
                view,
                increments,
                uncovered_row_ids,
                statistics,
            }),
            payload,
        ))
    }

    /// Removes from `row_ids` the late rows that the scan cannot match.
    async fn wait_for_coverage(
        &self,
        follower: &IndexFollower,
        state: &FollowerState,
        request: &ScanPartitions,
        row_ids: &mut RowIdSet,
    ) -> Result<Vec<(Arc<PartitionCopy>, Arc<PartitionContents>)>> {
        let deadline = tokio::time::Instant::now() + MAX_FILL_WAIT;
        let mut changes = follower.subscribe_to_coverage();
        let mut late_rows = LateRowFilter::new(request);
        let mut copies = Vec::new();
        for id in &request.partitions {
            let create_error = || self.global_indexes.create_missing_copy_error(*id);
            let copy = state.copies.get(id).ok_or_else(create_error)?;
            let mut contents = copy.store.get_contents();
            while !contents.get_coverage().contains_set(row_ids) {
                let is_built = copy.is_built();
                if !is_built && (!request.accepts_unbuilt_copies || copy.is_joining()) {
                    return Err(create_error());
                }
                let late_ids =
                    state.select_required_rows(copy, row_ids).to_difference(contents.get_coverage());
                if !is_built || late_ids.is_empty() {
                    break;
                }
                if !late_rows.may_match(&state.snapshot, &late_ids).await? {
                    *row_ids = row_ids.to_difference(&late_ids);
                    break;
                }
                // After `Unavailable` the client would scan the containers, which delays the rows even more.
                if tokio::time::timeout_at(deadline, changes.changed()).await.is_err() {
                    return Err(Error::overloaded(format!("partition {id} is waiting for its newest rows")));
                }
                contents = copy.store.get_contents();
            }
            copies.push((copy.clone(), contents));
        }
        Ok(copies)
    }
}

fn record_stage(stage: &str, duration: Duration) {
    metric!(
        HistogramVec,
        "restow_partition_scan_stage_seconds",
        "Stages of the scans of partitions",
        stage = stage
    )
    .observe(duration.as_secs_f64());
}

/// Returns a partition that no version read would make this node answer for, so that the client turns to another copy
/// without that wait. Copies move all the time, and a client learns of it from such a failure.
fn find_missing_copy(follower: &IndexFollower, request: &ScanPartitions) -> Option<PartitionId> {
    let state = follower.get_state().filter(|state| {
        let summary = &state.outline.summary;
        matches!(request.rows, RequestedRows::Current { .. })
            && summary.lineage == request.lineage
            && summary.indexes_version >= request.indexes_version
    })?;
    let is_usable = |copy: &Arc<PartitionCopy>| copy.is_built() || request.accepts_unbuilt_copies;
    request.partitions.iter().copied().find(|id| !state.copies.get(id).is_some_and(is_usable))
}

/// Returns the rows to read, and a state that is at least as new. Returns `None` if
/// the client's view of the table is outdated.
async fn resolve_rows(
    follower: &IndexFollower,
    request: &ScanPartitions,
) -> Result<Option<(ReadView, Arc<FollowerState>)>> {
    let has_lineage = |state: &Arc<FollowerState>| state.outline.summary.lineage == request.lineage;
    let view = match &request.rows {
        RequestedRows::Exactly(view) if view.lineage != request.lineage => return Ok(None),
        RequestedRows::Exactly(view) => view,
        RequestedRows::Current { schema_version, .. } => {
            let state = follower.read_state_for_query().await?.filter(has_lineage);
            let state = state.filter(|state| state.outline.summary.schema_version == *schema_version);
            return Ok(state.map(|it| (it.outline.summary.to_read_view(), it)));
        }
    };
    let mut changes = follower.subscribe_to_coverage();
    let wait_for_rows = async {
        loop {
            let state = follower.get_state().filter(has_lineage).filter(|state| {
                let summary = &state.outline.summary;
                summary.indexes_version >= request.indexes_version
                    && summary.row_ids.contains_set(&view.row_ids)
            });
            if state.is_some() || changes.changed().await.is_err() {
                return state;
            }
        }
    };
    // A read that is in flight often has the rows already.
    let state = tokio::select! {
        biased;
        state = wait_for_rows => state,
        state = follower.read_state_for_query() => state?.filter(has_lineage),
    };
    Ok(state.map(|state| (view.clone(), state)))
}
