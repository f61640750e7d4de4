//! Serves scans of global index partitions. A partition answers only for rows that it covers (invariant I12).

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use restow_partition::{PartitionContents, Segment, compute_region};
use restow_protocol::messages::global_index::{
    MAX_PARTITION_RESULT_BYTES, MAX_SCANNED_PARTITIONS, PartitionCoverage, PartitionOutcome, RequestedRows,
    ScanPartitions, ScanPartitionsResponse,
};
use restow_protocol::page_payload::encode_batches;
use restow_protocol::{Authenticated, Caller};
use restow_scan::{CompiledScan, PageOptions, ScanCursor, ScanStatistics, ScanTarget};
use restow_scheduler::read_thread_cpu_time;
use restow_types::{ContainerId, Error, ErrorKind, InjectedBug, ReadView, Result, RowIdSet};

use super::response_budget::Charge;
use super::{MAX_PROGRAM_COUNT, QueryService, check_limit, compile_scan, limit_page_options};
use crate::global_index::{FollowerState, IndexFollower, PartitionCopy, run_while_ok};
use crate::process::metrics::metric;

/// A query waits this long for a copy that lacks a few rows, and then goes to another.
const MAX_FILL_WAIT: Duration = Duration::from_millis(300);
/// A longer scan is left to the containers, which divide it among many cores.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(500);
/// A result of this size that exceeds the response budget is left to the containers, which return it page by page.
const MIN_PAGED_RESULT_BYTES: u64 = 1 << 20;

/// A scan of fixed contents. It runs page by page, so that it shares the threads as a scan of containers does.
struct PartitionScan {
    request: ScanPartitions,
    copies: Vec<(Arc<PartitionCopy>, Arc<PartitionContents>)>,
    row_ids: RowIdSet,
    compiled: Option<CompiledScan>,
    /// The segments that remain.
    segments: Vec<(Segment, ScanCursor)>,
    batches: Vec<RecordBatch>,
    /// For `batches`, between pages.
    charge: Option<Charge>,
    statistics: ScanStatistics,
    service_time: Duration,
}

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
        let indexes = state.map(|state| state.outline.global_indexes.clone());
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
        let Some((view, state)) = resolve_rows(follower, &request).await? else {
            return Ok((PartitionOutcome::Outdated, Bytes::new()));
        };
        *busy_time = arrival_time.elapsed();
        let copies = self.wait_for_coverage(follower, &state, &request, &view.row_ids).await?;
        let timeout = request.timeout;
        let queue_time = Instant::now();
        let mut scan = Box::new(PartitionScan {
            request,
            copies,
            row_ids: view.row_ids.clone(),
            compiled: None,
            segments: Vec::new(),
            batches: Vec::new(),
            charge: None,
            statistics: ScanStatistics::default(),
            service_time: Duration::ZERO,
        });
        let check_reads = || self.global_indexes.check_disk_reads();
        loop {
            check_reads()?;
            let (pool, options) = self.admit_job(caller, scan.service_time, timeout, false, arrival_time)?;
            let service = self.clone();
            let connection_id = caller.connection_id;
            let job =
                pool.run_job_with(&options, move || Ok((scan.scan_page(&service, connection_id), scan)));
            let result;
            (result, scan) = run_while_ok(job, check_reads).await??;
            match result {
                Ok(Some(payload)) => {
                    *busy_time += scan.service_time;
                    follower.record_scan_wait(queue_time.elapsed().saturating_sub(scan.service_time));
                    scan.copies.iter().for_each(|(copy, _)| follower.flush_tail_if_due(copy));
                    metric!(
                        IntCounterVec,
                        "restow_partition_scans_total",
                        "Scans of global index partitions"
                    )
                    .inc();
                    let cells = scan.copies.iter().map(|(copy, _)| copy.store.cell.clone()).collect();
                    let coverage = PartitionCoverage { cells, view, statistics: scan.statistics };
                    return Ok((PartitionOutcome::Scanned(coverage), payload));
                }
                Ok(None) if scan.is_too_large() => return Ok((PartitionOutcome::TooLarge, Bytes::new())),
                Ok(None) => {}
                Err(error)
                    if error.kind == ErrorKind::Overloaded && scan.sum_bytes() >= MIN_PAGED_RESULT_BYTES =>
                {
                    return Ok((PartitionOutcome::TooLarge, Bytes::new()));
                }
                Err(error) if error.kind == ErrorKind::Corruption => {
                    scan.copies.iter().for_each(|(copy, _)| follower.report_corruption(copy));
                    return Err(error.with_kind(ErrorKind::Unavailable));
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn wait_for_coverage(
        &self,
        follower: &IndexFollower,
        state: &FollowerState,
        request: &ScanPartitions,
        row_ids: &RowIdSet,
    ) -> Result<Vec<(Arc<PartitionCopy>, Arc<PartitionContents>)>> {
        let deadline = tokio::time::Instant::now() + MAX_FILL_WAIT;
        let mut changes = follower.subscribe_to_coverage();
        let mut copies = Vec::new();
        for id in &request.partitions {
            let create_error = || self.global_indexes.create_missing_copy_error(*id);
            let copy = state.copies.get(id).ok_or_else(create_error)?;
            let mut contents = copy.store.get_contents();
            while !contents.get_coverage().contains_set(row_ids) {
                // No fill brings back rows that have expired since the query's version.
                let is_expected = copy.is_built() && state.outline.summary.row_ids.contains_set(row_ids);
                if !is_expected {
                    return Err(create_error());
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
        RequestedRows::Current { schema_version } => {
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

impl PartitionScan {
    fn sum_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.get_array_memory_size() as u64).sum()
    }

    fn is_too_large(&self) -> bool {
        self.sum_bytes() > MAX_PARTITION_RESULT_BYTES || self.service_time > MAX_SERVICE_TIME
    }

    /// Returns the payload after the last page.
    fn scan_page(&mut self, service: &QueryService, connection_id: u64) -> Result<Option<Bytes>> {
        let start_cpu_time = read_thread_cpu_time();
        let options =
            PageOptions { use_filter_cache: self.request.use_filter_cache, ..PageOptions::default() };
        let options = limit_page_options(
            &options,
            std::time::Duration::ZERO,
            service.responses.get_allowance(connection_id)?,
        );
        let compiled = match self.compiled.take() {
            Some(compiled) => compiled,
            None => self.prepare_scan()?,
        };
        let targets = self.segments.iter().map(|(Segment { row_ids, blocks }, cursor)| {
            let is_visible =
                self.row_ids.contains_set(row_ids) || InjectedBug::PartitionReadsPastVersion.is_active();
            ScanTarget {
                cursor: *cursor,
                visible_row_ids: (!is_visible).then_some(&self.row_ids),
                ..ScanTarget::new(ContainerId(0), &blocks.manifest, blocks.store.as_ref())
            }
        });
        let page = compiled.scan_page(&Vec::from_iter(targets), &service.cache, &options)?;
        let remaining = std::mem::take(&mut self.segments).into_iter().zip(page.cursors);
        self.segments = remaining.filter_map(|((segment, _), cursor)| Some((segment, cursor?))).collect();
        self.batches.extend(page.batches);
        self.statistics += page.statistics;
        let payload = self.segments.is_empty().then(|| encode_batches(&self.batches)).transpose()?;
        self.service_time += read_thread_cpu_time().saturating_sub(start_cpu_time);
        for (copy, _) in self.copies.iter().filter(|_| payload.is_some()) {
            let describe_query =
                || compute_region(&copy.store.layout.axes, |id| compiled.find_column_ranges(id));
            copy.record_query(self.service_time / self.copies.len() as u32, describe_query);
        }
        self.compiled = Some(compiled);
        self.charge =
            payload.is_none().then(|| service.responses.charge_bytes(connection_id, self.sum_bytes()));
        Ok(payload.map(|payload| service.responses.charge_payload(connection_id, payload)))
    }

    fn prepare_scan(&mut self) -> Result<CompiledScan> {
        let compiled = compile_scan(&self.request.plan, &self.request.programs)?;
        for (copy, contents) in &self.copies {
            let is_stored = |id: &&_| copy.store.layout.columns.iter().any(|column| column.id == **id);
            if let Some(id) = compiled.get_read_columns().iter().find(|id| !is_stored(id)) {
                return Err(Error::invalid_input(format!(
                    "partition {} does not store column id {id}",
                    copy.id
                )));
            }
            let tail = copy.store.encode_tail_selection(contents, |id| compiled.find_column_ranges(id))?;
            let segments = contents.get_segments().iter().chain([&tail]);
            let segments = segments
                .filter(|it| it.blocks.manifest.row_count > 0 && self.row_ids.overlaps_set(&it.row_ids));
            self.segments.extend(segments.map(|segment| (segment.clone(), ScanCursor::default())));
        }
        // Top-k queries mostly want the newest rows, whose bound then prunes the others.
        self.segments.reverse();
        Ok(compiled)
    }
}
