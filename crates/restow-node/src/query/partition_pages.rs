//! Scans fixed contents of partitions, and packs the result.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use restow_format::read_thread_disk_time;
use restow_partition::{LookupKey, PartitionContents, Segment};
use restow_protocol::Caller;
use restow_protocol::messages::global_index::{MAX_PARTITION_RESULT_BYTES, ScanPartitions};
use restow_protocol::page_payload::encode_result;
use restow_scan::{
    ArrayTarget, CompiledScan, DeletedRows, PageOptions, ScanCursor, ScanPlan, ScanStatistics, ScanTarget,
};
use restow_scheduler::{estimate_thread_cpu_time, read_thread_cpu_time};
use restow_types::{ColumnId, ContainerId, Error, ErrorKind, InjectedBug, Result, RowIdSet, Value};

use super::response_budget::Charge;
use super::short_page::PageThread;
use super::{QueryService, compile_plan, compile_scan, limit_page_options};
use crate::global_index::{PartitionCopy, run_while_ok};
use crate::process::metrics::metric;

/// A longer scan is left to the containers, which divide it among many cores.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(500);
/// A result of this size that exceeds the response budget is left to the containers, which return it page by page.
const MIN_PAGED_RESULT_BYTES: u64 = 1 << 20;

/// A scan of fixed contents. It runs page by page, so that it shares the threads as a scan of containers does.
struct PartitionScan {
    request: ScanPartitions,
    copies: Vec<(Arc<PartitionCopy>, Arc<PartitionContents>)>,
    row_ids: RowIdSet,
    deleted_rows: DeletedRows,
    compiled: Option<CompiledScan>,
    /// The tails that remain, by the index of their copy, and the segments that remain.
    tails: Vec<(usize, ScanCursor)>,
    segments: Vec<SegmentScan>,
    batches: Vec<RecordBatch>,
    /// For `batches`, between pages.
    charge: Option<Charge>,
    statistics: ScanStatistics,
    service_time: Duration,
}

struct SegmentScan {
    segment: Segment,
    cursor: ScanCursor,
    /// Those of a list of keys that pass the segment's filters.
    keys: Option<(ColumnId, Vec<Value>)>,
    /// The ascending positions of the blocks that can match.
    blocks: Vec<u32>,
}

pub(super) struct ScannedRows {
    pub payload: Bytes,
    pub statistics: ScanStatistics,
    pub service_time: Duration,
}

impl QueryService {
    /// Scans the rows of `copies` that have one of `row_ids`. Returns `None` if the scan or its result is too large.
    pub(super) async fn run_partition_scan(
        self: &Arc<Self>,
        caller: &Caller,
        request: ScanPartitions,
        copies: Vec<(Arc<PartitionCopy>, Arc<PartitionContents>)>,
        row_ids: RowIdSet,
        deleted_rows: DeletedRows,
        arrival_time: Instant,
    ) -> Result<Option<ScannedRows>> {
        let timeout = request.timeout;
        let mut scan = Box::new(PartitionScan {
            request,
            copies,
            row_ids,
            deleted_rows,
            compiled: None,
            tails: Vec::new(),
            segments: Vec::new(),
            batches: Vec::new(),
            charge: None,
            statistics: ScanStatistics::default(),
            service_time: Duration::ZERO,
        });
        let check_reads = || self.global_indexes.check_disk_reads();
        let connection_id = caller.connection_id;
        if scan.request.programs.is_empty() {
            check_reads()?;
            let plan = scan.request.plan.clone();
            let scan_page = |thread, plan| scan.scan_page(self, connection_id, thread, Some(plan));
            if let Some(Some(rows)) = self.scans.run_inline_page(connection_id, &plan, scan_page) {
                return Ok(Some(rows));
            }
        }
        loop {
            check_reads()?;
            let (pool, options) = self.admit_job(caller, scan.service_time, timeout, false, arrival_time)?;
            let service = self.clone();
            let job = pool.run_job_with(&options, move || {
                Ok((scan.scan_page(&service, connection_id, PageThread::Dedicated, None), scan))
            });
            let result;
            (result, scan) = run_while_ok(job, check_reads).await??;
            match result {
                Ok(Some(rows)) => return Ok(Some(rows)),
                Ok(None) if scan.is_too_large() => return Ok(None),
                Ok(None) => {}
                Err(error)
                    if error.kind == ErrorKind::Overloaded && scan.sum_bytes() >= MIN_PAGED_RESULT_BYTES =>
                {
                    return Ok(None);
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl PartitionScan {
    fn sum_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.get_array_memory_size() as u64).sum()
    }

    fn is_too_large(&self) -> bool {
        self.sum_bytes() > MAX_PARTITION_RESULT_BYTES || self.service_time > MAX_SERVICE_TIME
    }

    /// Returns the result after the last page. A page that fails can be repeated. `plan` is the request's, if decoded.
    fn scan_page(
        &mut self,
        service: &QueryService,
        connection_id: u64,
        thread: PageThread,
        plan: Option<ScanPlan>,
    ) -> Result<Option<ScannedRows>> {
        let start_cpu_time = estimate_thread_cpu_time();
        let defaults = PageOptions::default();
        let options = PageOptions {
            use_filter_cache: self.request.use_filter_cache,
            max_duration: thread.limit_duration(defaults.max_duration),
            ..defaults
        };
        let options = limit_page_options(
            &options,
            std::time::Duration::ZERO,
            service.responses.get_allowance(connection_id)?,
        );
        let compiled = match self.compiled.take() {
            Some(compiled) => compiled,
            None => self.prepare_scan(plan)?,
        };
        let compiled = &*self.compiled.insert(compiled);
        let get_visible_row_ids = |row_ids: &RowIdSet| {
            let is_visible =
                self.row_ids.contains_set(row_ids) || InjectedBug::PartitionReadsPastVersion.is_active();
            (!is_visible).then_some(&self.row_ids)
        };
        let tail_zones =
            Vec::from_iter(self.tails.iter().map(|(index, _)| self.copies[*index].1.list_tail_zones()));
        let tail_statistics = Vec::from_iter(self.tails.iter().map(|(index, _)| {
            let (copy, contents) = &self.copies[*index];
            let find_position = |id| copy.store.layout.columns.iter().position(|column| column.id == id);
            let find_statistics = |id| Some((id, contents.find_tail_statistics(find_position(id)?)?));
            Vec::from_iter(compiled.iter_range_columns().filter_map(find_statistics))
        }));
        let tails = Vec::from_iter(self.tails.iter().enumerate().map(|(position, (index, cursor))| {
            let (copy, contents) = &self.copies[*index];
            ArrayTarget {
                columns: &copy.store.layout.columns,
                zones: &tail_zones[position],
                statistics: &tail_statistics[position],
                cursor: *cursor,
                visible_row_ids: get_visible_row_ids(contents.get_tail_row_ids()),
                deleted_rows: &self.deleted_rows,
            }
        }));
        let targets = Vec::from_iter(self.segments.iter().map(
            |SegmentScan { segment: Segment { row_ids, blocks }, cursor, keys, blocks: positions }| {
                ScanTarget {
                    cursor: *cursor,
                    possible_blocks: Some(positions),
                    possible_keys: keys.as_ref().map(|(column, keys)| (*column, &keys[..])),
                    visible_row_ids: get_visible_row_ids(row_ids),
                    ..ScanTarget::new(
                        ContainerId(0),
                        &blocks.manifest,
                        thread.choose_store(blocks.store.as_ref()),
                        &self.deleted_rows,
                    )
                }
            },
        ));
        let start_disk_time = read_thread_disk_time();
        if thread == PageThread::Dedicated && self.segments.iter().any(|it| it.segment.blocks.is_cold()) {
            compiled.submit_reads(&targets, &service.cache)?;
        }
        let page = compiled.scan_page_with_arrays(&tails, &targets, &service.cache, &options)?;
        let has_waited_for_disk = read_thread_disk_time() > start_disk_time;
        for ((index, cursor), (scanned_count, _)) in self.tails.iter().zip(&page.target_row_counts) {
            if *scanned_count > 0 && *cursor == ScanCursor::default() {
                let (copy, contents) = &self.copies[*index];
                copy.store.record_tail_scan(contents);
            }
        }
        let now = Instant::now();
        for (scan, (scanned_count, _)) in
            self.segments.iter().zip(page.target_row_counts.iter().skip(tails.len()))
        {
            if *scanned_count > 0 && scan.cursor == ScanCursor::default() {
                scan.segment.blocks.record_scan(now, has_waited_for_disk);
            }
        }
        let mut cursors = page.cursors.into_iter();
        let mut advance_cursor =
            |cursor: &mut ScanCursor| cursors.next().flatten().map(|it| *cursor = it).is_some();
        self.tails.retain_mut(|(_, cursor)| advance_cursor(cursor));
        self.segments.retain_mut(|scan| advance_cursor(&mut scan.cursor));
        self.batches.extend(page.batches);
        self.statistics += page.statistics;
        let is_finished = self.tails.is_empty() && self.segments.is_empty();
        let payload = is_finished.then(|| encode_result(&self.batches)).transpose()?;
        let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
        service.scans.record_page(connection_id, thread, self.service_time, cpu_time);
        self.service_time += cpu_time;
        let Some(payload) = payload else {
            self.charge = Some(service.responses.charge_bytes(connection_id, self.sum_bytes()));
            return Ok(None);
        };
        for (copy, _) in &self.copies {
            let describe_query = || service.global_indexes.describe_query(self.request.table, copy, compiled);
            copy.record_query(self.service_time / self.copies.len() as u32, describe_query);
        }
        metric!(IntCounterVec, "restow_partition_scans_total", "Scans of global index partitions").inc();
        let payload = service.responses.charge_payload(connection_id, payload);
        Ok(Some(ScannedRows { payload, statistics: self.statistics, service_time: self.service_time }))
    }

    fn prepare_scan(&mut self, plan: Option<ScanPlan>) -> Result<CompiledScan> {
        self.tails.clear();
        self.segments.clear();
        let compiled = match plan {
            Some(plan) => compile_plan(&plan, &self.request.programs)?,
            None => compile_scan(&self.request.plan, &self.request.programs)?,
        };
        for (index, (copy, contents)) in self.copies.iter().enumerate() {
            let is_stored = |id: &&_| copy.store.layout.columns.iter().any(|column| column.id == **id);
            if let Some(id) = compiled.get_read_columns().iter().find(|id| !is_stored(id)) {
                return Err(Error::invalid_input(format!(
                    "partition {} does not store column id {id}",
                    copy.id
                )));
            }
            if self.row_ids.overlaps_set(contents.get_tail_row_ids()) {
                self.tails.push((index, ScanCursor::default()));
            }
            let may_match = |it: &_| compiled.may_match_any(ContainerId(0)..=ContainerId::MAX, it);
            let segments = contents
                .iter_matching_segments(may_match)
                .filter(|it| it.blocks.manifest.row_count > 0 && self.row_ids.overlaps_set(&it.row_ids));
            let column = copy.store.layout.axes[0].column;
            let keys = LookupKey::list_keys(&copy.store.layout, &copy.store.cell, |id| {
                compiled.find_column_ranges(id)
            });
            let is_list = compiled.find_column_ranges(column).is_some_and(|ranges| ranges.len() > 1);
            for segment in segments {
                let mut blocks =
                    if keys.is_some() { Vec::new() } else { segment.blocks.list_matching_blocks(may_match) };
                let mut possible_keys = Vec::new();
                for key in keys.iter().flatten() {
                    let block_count = blocks.len();
                    blocks.extend(segment.blocks.iter_key_blocks(key));
                    possible_keys.extend((is_list && blocks.len() > block_count).then(|| key.value.clone()));
                }
                blocks.sort_unstable();
                blocks.dedup();
                if !blocks.is_empty() {
                    let keys = (!possible_keys.is_empty()).then_some((column, possible_keys));
                    let cursor = ScanCursor::default();
                    self.segments.push(SegmentScan { segment: segment.clone(), cursor, keys, blocks });
                }
            }
        }
        // Top-k queries mostly want the newest rows, whose bound then prunes the others.
        self.segments.reverse();
        Ok(compiled)
    }
}
