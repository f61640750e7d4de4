//! Serves one page of a scan of containers.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use restow_advisor::global::FanOutPage;
use restow_format::{BlockStore, DeletedRows, read_thread_disk_time};
use restow_protocol::messages::query::{
    LONG_SCAN_SERVICE_TIME, MAX_HOT_SCAN_TASKS, MAX_SCAN_TASKS, NodeLoad, ScanPage, ScanPageResponse,
    ScanTask,
};
use restow_protocol::page_payload::{encode_result, get_decoded_size};
use restow_protocol::{Authenticated, Caller};
use restow_scan::{ScanCursor, ScanPlan, ScanTarget};
use restow_scheduler::{estimate_thread_cpu_time, read_thread_cpu_time};
use restow_types::{ContainerKey, Error, ErrorKind, Manifest, Result, deserialize};

use super::short_page::PageThread;
use super::{MAX_LAG_WAIT, MAX_PROGRAM_COUNT, QueryService, check_limit, compile_plan, limit_page_options};
use crate::process::metrics::metric;

const MAX_READ_CACHE_SOURCES: usize = 8;

type OpenVersion = (Arc<dyn BlockStore>, Arc<Manifest>, DeletedRows);

impl QueryService {
    pub(super) async fn handle_scan_page(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ScanPage>,
    ) -> Result<(ScanPageResponse, Bytes)> {
        check_limit("the number of tasks", request.tasks.len() as u64, MAX_SCAN_TASKS as u64)?;
        check_limit("the number of programs", request.programs.len() as u64, MAX_PROGRAM_COUNT as u64)?;
        let source_count = request.read_cache_sources.len() as u64;
        check_limit("the number of read cache sources", source_count, MAX_READ_CACHE_SOURCES as u64)?;
        let arrival_time = Instant::now();
        let task_count = request.tasks.len();
        let is_hot = self.record_scan(&request, arrival_time);
        let table_log =
            request.assumed_version.and_then(|it| self.table_logs.read_log_at_version(request.table, it));
        let result = self.run_page(&caller, request, arrival_time).await;
        let long_scans = self.scans.get_long_scan_load(&super::get_owner(&caller));
        let load = NodeLoad { queue_delay: self.scans.estimate_queue_delay(), is_hot, long_scans };
        match result {
            Ok((response, payload)) => Ok((ScanPageResponse { load, table_log, ..response }, payload)),
            // As a response, a rejection carries the load, which tells the client where and when to retry.
            Err(error) if error.kind == ErrorKind::Overloaded => {
                metric!(
                    IntCounterVec,
                    "restow_refused_pages_total",
                    "Scan pages rejected for load",
                    user = &*caller.user
                )
                .inc();
                let outcomes = vec![Err(error); task_count];
                Ok((ScanPageResponse { outcomes, load, ..ScanPageResponse::default() }, Bytes::new()))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns, for each task of a narrow scan, whether its container is hot.
    fn record_scan(&self, request: &ScanPage, now: Instant) -> Vec<bool> {
        let tasks = request.tasks.iter().filter(|_| request.tasks.len() <= MAX_HOT_SCAN_TASKS);
        let counts = tasks.map(|task| {
            let key = ContainerKey { table: request.table, container: task.manifest.container };
            let scan_count = usize::from(task.cursor == ScanCursor::default());
            self.scan_counts.record_events(&key, scan_count, now) >= self.config.routing.hot_scan_count
        });
        counts.collect()
    }

    async fn run_page(
        self: &Arc<Self>,
        caller: &Caller,
        mut request: ScanPage,
        arrival_time: Instant,
    ) -> Result<(ScanPageResponse, Bytes)> {
        let ScanPage { table, service_time, timeout, ref read_cache_sources, .. } = request;
        let uses_read_cache = !read_cache_sources.is_empty();
        let mut versions = Vec::with_capacity(request.tasks.len());
        for task in &request.tasks {
            let deleted_rows = self.node.load_deleted_rows(table, task.deletions).await?;
            versions.push(if uses_read_cache {
                let version =
                    Box::pin(self.read_cache.open_version(table, task.manifest, read_cache_sources)).await;
                version.map(|(store, manifest)| (Arc::new(store) as _, manifest, deleted_rows))
            } else {
                let version = self.open_version(table, task.manifest, arrival_time + MAX_LAG_WAIT).await;
                version.and_then(|(replica, manifest)| {
                    replica.check_reads().map(|()| (replica as _, manifest, deleted_rows))
                })
            });
        }
        let connection_id = caller.connection_id;
        let mut inline_part = None;
        if service_time.is_zero() && !uses_read_cache && request.programs.is_empty() {
            let scan_page = |thread, plan| self.scan_page(connection_id, &request, &versions, thread, &plan);
            inline_part = self.scans.run_inline_page(connection_id, &request.plan, scan_page);
        }
        if let Some(part) = inline_part.take_if(|part| self.is_page_complete(&request, part)) {
            return Ok(part);
        }
        if let Some((response, payload)) = &inline_part {
            advance_request(&mut request, &mut versions, response, payload);
        }
        let (pool, options) = self.admit_job(caller, service_time, timeout, uses_read_cache, arrival_time)?;
        // Compiling a program can outlast the interval of the connection's heartbeats.
        let permit = request
            .programs
            .is_empty()
            .then(|| self.scans.acquire_connection_permit(pool, &options.owner))
            .flatten();
        let service = self.clone();
        let scan_page = move || {
            let plan = deserialize(&request.plan)?;
            let part = service.scan_page(connection_id, &request, &versions, PageThread::Dedicated, &plan)?;
            Ok(match inline_part {
                Some(first_part) => service.join_parts(connection_id, first_part, part),
                None => part,
            })
        };
        if permit.is_some() { scan_page() } else { pool.run_job_with(&options, scan_page).await }
    }

    /// Returns false if only the time limit of a network thread may have ended the page.
    fn is_page_complete(&self, request: &ScanPage, (response, payload): &(ScanPageResponse, Bytes)) -> bool {
        !response.outcomes.iter().any(|outcome| matches!(outcome, Ok(Some(_))))
            || request.options.max_duration <= self.config.admission.inline_page_duration
            || 2 * get_decoded_size(payload) as u64 >= request.options.max_bytes
    }

    /// `second` has an outcome for each task that `first` left unfinished.
    fn join_parts(
        &self,
        connection_id: u64,
        (mut first, first_payload): (ScanPageResponse, Bytes),
        (second, second_payload): (ScanPageResponse, Bytes),
    ) -> (ScanPageResponse, Bytes) {
        let unfinished = first.outcomes.iter_mut().filter(|outcome| matches!(outcome, Ok(Some(_))));
        unfinished.zip(second.outcomes).for_each(|(outcome, later_outcome)| *outcome = later_outcome);
        first.statistics += second.statistics;
        first.service_time += second.service_time;
        (first, self.responses.charge_payload(connection_id, [first_payload, second_payload].concat().into()))
    }

    fn scan_page(
        &self,
        connection_id: u64,
        request: &ScanPage,
        versions: &[Result<OpenVersion>],
        thread: PageThread,
        plan: &ScanPlan,
    ) -> Result<(ScanPageResponse, Bytes)> {
        let start_cpu_time = estimate_thread_cpu_time();
        let long_page_start = (request.service_time >= LONG_SCAN_SERVICE_TIME).then(Instant::now);
        let start_disk_time = read_thread_disk_time();
        let mut options = limit_page_options(
            &request.options,
            request.service_time,
            self.responses.get_allowance(connection_id)?,
        );
        options.max_duration = thread.limit_duration(options.max_duration);
        let scan = compile_plan(plan, &request.programs)?;
        let mut targets = Vec::with_capacity(versions.len());
        for (task, version) in request.tasks.iter().zip(versions) {
            if let Ok((store, manifest, deleted_rows)) = version {
                targets.push(
                    ScanTarget::new(
                        task.manifest.container,
                        manifest,
                        thread.choose_store(store.as_ref()),
                        deleted_rows,
                    )
                    .with_range(task.stripe, task.cursor, task.row_count_limit),
                );
            }
        }
        let page = scan.scan_page(&targets, &self.cache, &options)?;
        if request.read_cache_sources.is_empty() && request.fan_out > 0 {
            self.workload.record_page(
                request.table,
                &scan,
                &targets,
                &page,
                options.allows_organizing,
                start_cpu_time,
            );
        }
        let mut cursors = page.cursors.into_iter();
        let outcomes = versions.iter().map(|version| match version {
            Ok(_) => cursors.next().ok_or_else(|| Error::internal("the page has too few cursors")),
            Err(error) => Err(error.clone()),
        });
        let payload = encode_result(&page.batches)?;
        let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
        let response = ScanPageResponse {
            outcomes: outcomes.collect(),
            statistics: page.statistics,
            // A scan that mostly waits for the disk is a long one too, and gains as much from an index.
            service_time: cpu_time + (read_thread_disk_time() - start_disk_time),
            ..ScanPageResponse::default()
        };
        self.scans.record_page(connection_id, thread, request.service_time, response.service_time);
        if let Some(start_time) = long_page_start {
            self.scans.record_long_page(cpu_time, start_time.elapsed());
        }
        let record = FanOutPage {
            fan_out: request.fan_out,
            is_first_page: request.service_time.is_zero(),
            cpu_time: response.service_time,
            rows_matched: response.statistics.rows_matched,
        };
        self.global_indexes.fan_out.record_page(request.table, &scan, &record);
        Ok((response, self.responses.charge_payload(connection_id, payload)))
    }
}

/// Leaves in `request` and `versions` what remains after the first part of the page.
fn advance_request(
    request: &mut ScanPage,
    versions: &mut Vec<Result<OpenVersion>>,
    response: &ScanPageResponse,
    payload: &[u8],
) {
    let tasks = std::mem::take(&mut request.tasks).into_iter().zip(std::mem::take(versions));
    let remaining = tasks.zip(&response.outcomes).filter_map(|((task, version), outcome)| {
        Some((ScanTask { cursor: (*outcome.as_ref().ok()?)?, ..task }, version))
    });
    (request.tasks, *versions) = remaining.unzip();
    request.service_time += response.service_time;
    request.options.max_bytes -= get_decoded_size(payload) as u64;
}
