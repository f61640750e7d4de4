//! Decides which page to request next, and from which node.
//!
//! Each unfinished task is in exactly one queued or running request. A page's rows and its cursors arrive
//! together or not at all, so repeating a failed request on another replica gives no duplicate and no gap.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use restow_protocol::RetryState;
use restow_protocol::messages::query::{
    LONG_SCAN_SERVICE_TIME, MAX_HOT_SCAN_TASKS, MAX_SCAN_TASKS, ScanTask,
};
use restow_scan::{PageOptions, ResultMerger};
use restow_scheduler::get_core_count;
use restow_sql::{BatchStream, measure_batch};
use restow_types::{Error, ErrorKind, NodeId, Result, RowIdSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::container_pruning::select_containers;
use super::index_parts::IndexParts;
use super::page::{PageReader, PageRequest, ReceivedPage, Route};
use super::throttle::ScanSlot;
use super::work_admission::{AdmittedScan, ScanWork, WorkAdmission};
use super::{ExchangePolicy, ScanSummary};
use crate::global_index::{CoverageGap, IndexScan, IndexScanOutcome, IndexUse, TableRoutes};

const MAX_RUNNING_REQUESTS: usize = 256;
/// The same for a scan that a global index could not answer. Every client may have one when a partition is lost.
const MAX_FALLBACK_REQUESTS: usize = 2;
/// A scan that needs more than one page is divided until it has this many requests. Without pushdown, it is
/// also the limit of running requests, since each takes a thread.
const LONG_SCAN_PARALLELISM: usize = 16;
const INDEX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The first page of a scan that reads most of this many rows only measures its cost.
const MIN_SAMPLED_SCAN_ROWS: u64 = 1 << 20;
const SAMPLE_PAGE_DURATION: Duration = Duration::from_micros(300);
/// Such a scan is then divided at once, into parts that take at least this long.
const MIN_PART_DURATION: Duration = Duration::from_millis(1);
const MAX_STRIPE_COUNT: u32 = 64;
/// Divided among a scan's requests, so that a reader that stops holds about this much.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;
/// A grouping starts again on the nodes once its pages and their plans are about to have this size, unless it is half done.
const MIN_EXCHANGED_BYTES: u64 = 4 << 20;
/// At this size it does so however far it has got. Page boundaries depend on the nodes' speed, but the pages have every group
/// at least once, so groups of this size always move.
const MAX_MERGED_BYTES: u64 = 16 << 20;
/// The first pages of a filtered scan of a few containers may have found all its rows, so its cost is taken to be at most
/// this many times theirs.
const MAX_NARROW_EXTRAPOLATION: f64 = 64.0;
/// The CPU time of fewer rows is mostly that of starting the scan.
const MIN_EXTRAPOLATED_ROWS: u64 = 256;

/// Pages that a process filters itself because nodes are busy. Its cores may be those of the nodes.
static FALLBACK_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(get_core_count().div_ceil(4)));

type PageResult = (PageRequest, Result<ReceivedPage>);

pub(super) struct ScanDriver {
    reader: Arc<PageReader>,
    is_started: bool,
    /// Those of the global indexes to try first.
    routes: Option<Arc<TableRoutes>>,
    index_use: IndexUse,
    index_parts: Option<IndexParts>,
    fallback_permit: Option<OwnedSemaphorePermit>,
    /// The pages of the containers that a global index covers. They are merged last, since output ends the permit.
    index_batches: Vec<RecordBatch>,
    /// Held until the first response. A scan that is rejected before its first page needs another.
    slot: Option<ScanSlot>,
    needs_slot: bool,
    /// `None` once the result is complete.
    merger: Option<ResultMerger>,
    queued_requests: VecDeque<PageRequest>,
    running_requests: FuturesUnordered<BoxFuture<'static, PageResult>>,
    /// Halved by each rejection and raised by each answer, so that a wide scan does not repeat all its requests in an
    /// overload.
    request_limit: usize,
    /// A page that arrived while an earlier one was being handed to the caller.
    early_result: Option<PageResult>,
    output: VecDeque<RecordBatch>,
    /// No request is given up before this time. It is renewed whenever the caller asks for a batch, since failures are
    /// handled only while the caller waits.
    retry_deadline: Instant,
    /// The failure of a page that this process filters, until a later page succeeds. Such a page retries its reads by
    /// itself, so its repetition is not awaited past `retry_deadline`.
    local_failure: Option<Error>,
    service_time: Duration,
    /// The rows of the containers, until the page that samples them has arrived.
    sampled_row_count: Option<u64>,
    progress: ScanProgress,
    /// The bytes of the pages and their plans. `None` unless the nodes may still take over the merge of the groups.
    merged_byte_count: Option<u64>,
    /// The result, once they have.
    exchanged_batches: Option<BatchStream>,
    /// `None` once the scan is admitted.
    admission: Option<WorkAdmission>,
    admitted_scan: Option<AdmittedScan>,
    pub summary: Arc<Mutex<ScanSummary>>,
}

/// How far an aggregation has got.
#[derive(Default)]
struct ScanProgress {
    cpu_time: Duration,
    total_row_count: u64,
    /// The rows of the finished tasks, pruned ones included.
    finished_row_count: u64,
    /// The size of the latest page and its plan, and the rows that it has scanned.
    latest_page_bytes: u64,
    latest_page_rows: u64,
}

impl ScanDriver {
    pub fn new(reader: PageReader, routes: Option<Arc<TableRoutes>>, index_use: IndexUse) -> Result<Self> {
        Ok(Self {
            is_started: false,
            routes,
            index_use,
            index_parts: None,
            fallback_permit: None,
            index_batches: Vec::new(),
            slot: None,
            needs_slot: true,
            merger: Some(ResultMerger::new(&reader.compiled)?),
            retry_deadline: reader.client.get_call_deadline(),
            local_failure: None,
            reader: Arc::new(reader),
            queued_requests: VecDeque::new(),
            running_requests: FuturesUnordered::new(),
            request_limit: MAX_RUNNING_REQUESTS,
            early_result: None,
            output: VecDeque::new(),
            service_time: Duration::ZERO,
            sampled_row_count: None,
            progress: ScanProgress::default(),
            merged_byte_count: None,
            admission: None,
            admitted_scan: None,
            exchanged_batches: None,
            summary: Arc::default(),
        })
    }

    /// Reads what a global index has. Returns the containers that remain, or `None` if the result is complete, or is
    /// to be read in parts.
    async fn scan_global_index(&mut self, routes: Arc<TableRoutes>) -> Result<Option<Vec<ScanTask>>> {
        let reader = &*self.reader;
        let PageReader { client, view, compiled, plan, program_binaries, .. } = reader;
        let tasks = LazyLock::new(|| select_containers(&reader.view, &reader.compiled));
        let list_rows = || RowIdSet::for_containers(tasks.iter().map(|task| task.manifest.container));
        let summary = &self.summary;
        let scan = IndexScan {
            client,
            compiled,
            plan,
            programs: program_binaries,
            summary,
            list_matching_rows: Some(&list_rows),
        };
        let read_view = view.to_read_view();
        let partial = loop {
            let outcome = match self.index_use {
                IndexUse::InParts => IndexScanOutcome::TooLarge,
                _ => client.run_until_deadline(scan.run_scan(routes.clone(), Some(&read_view))).await?,
            };
            let partial = match outcome {
                IndexScanOutcome::TooLarge if compiled.returns_all_matches() => {
                    self.index_parts = Some(IndexParts::new(routes, view, tasks.to_vec()));
                    return Ok(None);
                }
                IndexScanOutcome::Complete(batches, _) => {
                    self.merger = None;
                    self.output = batches.into();
                    return Ok(None);
                }
                IndexScanOutcome::Partial(Some(partial)) if partial.gap == CoverageGap::LostCopy => {
                    Some(partial)
                }
                IndexScanOutcome::Partial(partial) => break partial,
                IndexScanOutcome::TooLarge | IndexScanOutcome::Unsuitable | IndexScanOutcome::Outdated => {
                    break None;
                }
                IndexScanOutcome::Unavailable => None,
            };
            // Until it has the permit, the query keeps trying the index, which may be repaired meanwhile.
            let acquire_permit = client.shared.scan_resources.index_fallback.clone().acquire_owned();
            if let Ok(permit) = tokio::time::timeout(INDEX_RETRY_DELAY, acquire_permit).await {
                self.fallback_permit = permit.ok();
                break partial;
            }
        };
        if self.fallback_permit.is_some()
            || partial.as_ref().is_some_and(|it| it.gap == CoverageGap::FirstBuild)
        {
            // Nodes queue it behind the interactive queries, and behind the build that makes it unnecessary.
            self.service_time = LONG_SCAN_SERVICE_TIME;
            // Organizing the containers for it would spend the space that the copies need.
            reader.fan_out.get_or_init(|| 0);
        }
        let mut tasks = tasks.to_vec();
        if let Some(partial) = partial {
            let mut remaining = partial.remaining_row_ids;
            if partial.gap != CoverageGap::Excluded {
                let search = client.find_containers_without_keys(view.get_snapshot(), compiled, &remaining);
                remaining = remaining.to_difference(&search.await?);
            }
            tasks.retain(|task| remaining.contains_row(task.manifest.container.get_first_row_id() as u64));
            self.index_batches = partial.batches;
        }
        Ok(Some(tasks))
    }

    async fn start_scan(&mut self) -> Result<()> {
        let mut routes = self.routes.take();
        let partitions = routes.as_ref().and_then(|routes| routes.choose_partitions(&self.reader.compiled));
        let is_readable = partitions.map(|partitions| partitions[0].is_readable());
        if let Some(table_routes) = routes.as_ref().filter(|_| is_readable != Some(true))
            && let Some(scan) =
                Box::pin(self.reader.narrow_to_indexed_rows(table_routes, &self.summary)).await?
        {
            let reader = Arc::get_mut(&mut self.reader).expect("no page has been requested");
            reader.compiled = scan.compiled;
            reader.plan = scan.plan;
            routes = None;
        }
        let tasks = match routes.filter(|_| is_readable.is_some()) {
            Some(routes) => Box::pin(self.scan_global_index(routes)).await?,
            None => Some(select_containers(&self.reader.view, &self.reader.compiled)),
        };
        tasks.map_or(Ok(()), |tasks| self.start_container_scan(tasks))
    }

    fn start_container_scan(&mut self, tasks: Vec<ScanTask>) -> Result<()> {
        let PageReader { client, view, compiled, is_local, .. } = &*self.reader;
        // In an overload, whole first pages of the rejected scans would take much of the nodes' time.
        let needs_sample =
            || tasks.len() < LONG_SCAN_PARALLELISM || client.shared.scan_resources.overload.is_overloaded();
        if !is_local && compiled.reads_most_rows() && needs_sample() {
            let row_counts = tasks.iter().map(|task| view.get_entry(task).publication.statistics.row_count);
            self.sampled_row_count = Some(row_counts.sum()).filter(|count| *count >= MIN_SAMPLED_SCAN_ROWS);
        }
        if !is_local && compiled.is_aggregation() {
            let may_exchange = self.reader.client.exchange_policy != ExchangePolicy::Never;
            self.merged_byte_count = (may_exchange && compiled.has_partial_groups()).then_some(0);
            self.progress.total_row_count =
                tasks.iter().map(|task| view.get_row_count(view.get_entry(task))).sum();
            self.admission = self.reader.client.get_deadline().map(|_| WorkAdmission::default());
        }
        let mut summary = self.summary.lock();
        summary.containers_scanned = tasks.len() as u64;
        summary.containers_pruned =
            (self.reader.view.get_snapshot().containers.count_entries() - tasks.len()) as u64;
        drop(summary);
        self.queue_tasks(tasks, RetryState::default())?;
        self.reader.fan_out.get_or_init(|| self.queued_requests.len() as u32);
        Ok(())
    }

    pub async fn read_next_batch(&mut self) -> Result<Option<RecordBatch>> {
        match self.scan_until_batch().await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => {
                let PageReader { client, view, .. } = &*self.reader;
                Err(Box::pin(client.convert_scan_denial(view.get_snapshot().id, error)).await)
            }
            result => result,
        }
    }

    async fn scan_until_batch(&mut self) -> Result<Option<RecordBatch>> {
        self.retry_deadline = self.reader.client.get_call_deadline();
        if !std::mem::replace(&mut self.is_started, true) {
            self.start_scan().await?;
        }
        while let Some(mut parts) = self.index_parts.take_if(|_| self.output.is_empty()) {
            match Box::pin(parts.read_part(&self.reader, &self.summary)).await? {
                Some(batches) => {
                    self.output.extend(batches);
                    self.index_parts = Some(parts);
                }
                None => self.start_container_scan(parts.tasks)?,
            }
        }
        while self.output.is_empty() && self.merger.is_some() {
            if self.is_exchange_due() && Box::pin(self.start_exchange()).await? {
                break;
            }
            if self.running_requests.is_empty()
                && !self.queued_requests.is_empty()
                && std::mem::take(&mut self.needs_slot)
            {
                self.slot = Some(self.reader.client.acquire_scan_slot().await?);
            }
            self.start_requests();
            let result = match self.early_result.take() {
                Some(result) => Some(result),
                None => self.wait_for_result().await?,
            };
            match result {
                Some((request, page)) => self.handle_page(request, page)?,
                None => self.take_merged_batches().await?,
            }
        }
        // An aggregation has output only after its last page.
        self.admitted_scan = None;
        if let Some(batches) = &mut self.exchanged_batches {
            return batches.try_next().await;
        }
        // Polling sends the next requests, so that nodes scan while the caller processes this batch.
        self.start_requests();
        if self.early_result.is_none()
            && let Poll::Ready(result) = futures::poll!(self.running_requests.next())
        {
            self.early_result = result;
        }
        if self.merger.is_none() || !self.output.is_empty() {
            // A caller that stops reading must not hold up the client's other queries.
            self.fallback_permit = None;
        }
        Ok(self.output.pop_front())
    }

    fn count_done_rows(&self) -> u64 {
        self.progress.finished_row_count.max(self.summary.lock().scan.rows_scanned)
    }

    fn is_exchange_due(&self) -> bool {
        let Some(byte_count) = self.merged_byte_count else { return false };
        // The outstanding requests will be like the latest. An exchange discards the work of the running ones.
        let ScanProgress { latest_page_bytes, latest_page_rows, total_row_count, .. } = self.progress;
        let running_row_count = self.running_requests.len() as u64 * latest_page_rows;
        let expected_bytes = byte_count + self.get_request_count() as u64 * latest_page_bytes;
        self.reader.client.exchange_policy == ExchangePolicy::Always
            || expected_bytes >= MAX_MERGED_BYTES
            || expected_bytes >= MIN_EXCHANGED_BYTES
                && self.count_done_rows() + running_row_count <= total_row_count / 2
    }

    /// Decides on a scan that has just proved long, before its pages enter the nodes' queues for long scans.
    fn admit_long_scan(&mut self) -> Result<()> {
        let Some(mut admission) = self.admission.take() else { return Ok(()) };
        let PageReader { client, view, compiled, .. } = &*self.reader;
        let overload = &client.shared.scan_resources.overload;
        if !admission.is_contended(overload) {
            self.admitted_scan = Some(overload.register_scan());
            return Ok(());
        }
        let Some(deadline) = client.get_deadline() else { return Ok(()) };
        let tasks = select_containers(view, compiled);
        let nodes: HashSet<_> = tasks.iter().flat_map(|task| view.get_entry(task).replicas.iter()).collect();
        let done_row_count = self.count_done_rows();
        let mut factor =
            self.progress.total_row_count.saturating_sub(done_row_count) as f64 / done_row_count as f64;
        if tasks.len() < LONG_SCAN_PARALLELISM && !compiled.reads_most_rows() {
            factor = factor.min(MAX_NARROW_EXTRAPOLATION);
        }
        let work = ScanWork {
            cpu_time: self.progress.cpu_time.mul_f64(factor),
            node_count: nodes.len().max(1),
            request_count: LONG_SCAN_PARALLELISM,
        };
        let timeout = deadline.saturating_duration_since(Instant::now());
        admission.check_work(&work, timeout, overload)?;
        self.admitted_scan = Some(overload.register_scan());
        Ok(())
    }

    /// Returns false if the exchange has failed. The pages then continue where they were.
    async fn start_exchange(&mut self) -> Result<bool> {
        self.merged_byte_count = None;
        self.summary.lock().is_exchanged = true;
        self.exchanged_batches = self.reader.aggregate_on_nodes(&self.summary).await?;
        self.retry_deadline = self.reader.client.get_call_deadline();
        if self.exchanged_batches.is_some() {
            self.merger = None;
            self.fallback_permit = None;
            self.queued_requests.clear();
            self.running_requests.clear();
        }
        Ok(self.exchanged_batches.is_some())
    }

    async fn wait_for_result(&mut self) -> Result<Option<PageResult>> {
        let next_result = self.reader.client.run_until_deadline(self.running_requests.next().map(Ok));
        let Some(error) = &self.local_failure else { return next_result.await };
        let result = tokio::time::timeout_at(self.retry_deadline.into(), next_result).await;
        result.unwrap_or_else(|_| Err(error.clone()))
    }

    async fn take_merged_batches(&mut self) -> Result<()> {
        let Some(mut merger) = self.merger.take() else { return Ok(()) };
        for batch in std::mem::take(&mut self.index_batches) {
            self.output.extend(merger.add_batch(batch)?);
        }
        let is_long = merger.has_deferred_work();
        let take_batches = move || merger.take_batches().map(|part| part.map(|batches| (merger, batches)));
        let part = match is_long {
            true => tokio::task::spawn_blocking(take_batches).await.map_err(Error::internal)??,
            false => take_batches()?,
        };
        if let Some((merger, batches)) = part {
            self.merger = Some(merger);
            self.output.extend(batches);
        }
        Ok(())
    }

    fn handle_page(&mut self, request: PageRequest, page: Result<ReceivedPage>) -> Result<()> {
        let PageRequest { node, route, mut tasks, mut retry, .. } = request;
        {
            let mut summary = self.summary.lock();
            summary.request_count += 1;
            summary.read_cache_request_count += u64::from(matches!(route, Route::ReadCache(_)));
            summary.fallback_request_count += u64::from(matches!(route, Route::Fallback { .. }));
        }
        drop(route);
        self.release_slot(&page);
        let is_local_failure = |error: &&Error| self.reader.is_local && error.kind != ErrorKind::Corruption;
        self.local_failure = page.as_ref().err().filter(is_local_failure).cloned();
        let page = match page {
            Ok(page) => page,
            Err(error) => {
                self.summary.lock().retry_count += 1;
                if error.kind == ErrorKind::Corruption {
                    // One block fails the whole page, so the error says nothing about the node's other containers.
                    if tasks.len() > 1 {
                        self.queue_tasks(tasks.split_off(tasks.len() / 2), retry.clone())?;
                        return self.queue_tasks(tasks, retry);
                    }
                    retry.allow_repairs();
                }
                retry.record_failure(node, error)?;
                return self.queue_tasks(tasks, retry);
            }
        };

        let mut unfinished_tasks = Vec::new();
        let mut rejected_tasks = Vec::new();
        for (task, outcome) in tasks.into_iter().zip(page.response.outcomes) {
            match outcome {
                Ok(None) => {
                    if self.progress.total_row_count > 0 {
                        let view = &self.reader.view;
                        self.progress.finished_row_count +=
                            view.get_row_count(view.get_entry(&task)) / u64::from(task.stripe.count);
                    }
                }
                Ok(Some(cursor)) => unfinished_tasks.push(ScanTask { cursor, ..task }),
                Err(error) => {
                    retry.record_failure(node, error)?;
                    retry.has_response = true;
                    rejected_tasks.push(task);
                }
            }
        }
        self.service_time += page.response.service_time;
        self.progress.cpu_time += page.response.service_time;
        {
            let mut summary = self.summary.lock();
            summary.scan += page.response.statistics;
            summary.bytes_received += page.byte_count;
            summary.hedged_request_count += u64::from(page.is_hedged);
            summary.retry_count += u64::from(!rejected_tasks.is_empty());
        }
        if let Some(byte_count) = &mut self.merged_byte_count {
            self.progress.latest_page_bytes =
                (self.reader.plan.len() + page.batches.iter().map(measure_batch).sum::<usize>()) as u64;
            self.progress.latest_page_rows = page.response.statistics.rows_scanned;
            *byte_count += self.progress.latest_page_bytes;
        }
        if let Some(merger) = &mut self.merger {
            for batch in page.batches {
                self.output.extend(merger.add_batch(batch)?);
            }
        }
        self.queue_tasks(rejected_tasks, retry)?;
        let busy_queue_delay = self.reader.client.get_pool().get_load_config().routing.busy_queue_delay;
        let may_divide =
            self.service_time >= LONG_SCAN_SERVICE_TIME || page.response.load.queue_delay < busy_queue_delay;
        let mut part_count = if may_divide { 2 } else { 1 };
        if let Some(row_count) = self.sampled_row_count.take_if(|_| page.response.statistics.rows_scanned > 0)
        {
            let estimate =
                self.service_time.mul_f64(row_count as f64 / page.response.statistics.rows_scanned as f64);
            if estimate >= LONG_SCAN_SERVICE_TIME {
                // Nodes queue the parts behind the interactive queries.
                self.service_time = self.service_time.max(LONG_SCAN_SERVICE_TIME);
            }
            if may_divide || estimate >= LONG_SCAN_SERVICE_TIME {
                part_count = estimate.div_duration_f64(MIN_PART_DURATION) as usize;
            }
        }
        if let Some(admission) = self.admission.as_mut().filter(|_| !unfinished_tasks.is_empty()) {
            admission.record_load(page.response.load.long_scans);
            if self.service_time >= LONG_SCAN_SERVICE_TIME && self.count_done_rows() >= MIN_EXTRAPOLATED_ROWS
            {
                self.admit_long_scan()?;
            }
        }
        self.continue_tasks(unfinished_tasks, part_count)
    }

    /// A scan that has received a page needs no slot again, since delaying it would only prolong that work.
    fn release_slot(&mut self, page: &Result<ReceivedPage>) {
        let error = page.as_ref().map_or_else(Some, |page| page.response.outcomes.first()?.as_ref().err());
        let is_rejected = error.is_some_and(|error| error.kind == ErrorKind::Overloaded);
        self.request_limit = match is_rejected {
            true => (self.request_limit.min(self.running_requests.len() + 1) / 2).max(1),
            false => (self.request_limit + 1).min(MAX_RUNNING_REQUESTS),
        };
        self.needs_slot = is_rejected && self.service_time.is_zero();
        if let Some(slot) = self.slot.take() {
            slot.release(is_rejected);
        }
    }

    /// Queues the next page. A scan starts narrow because most need one page, and widens as it proves long.
    fn continue_tasks(&mut self, mut tasks: Vec<ScanTask>, part_count: usize) -> Result<()> {
        if let Some(bound) = self.merger.as_ref().and_then(ResultMerger::get_top_k_bound) {
            let PageReader { view, compiled, .. } = &*self.reader;
            tasks.retain(|task| {
                compiled.may_match_within(
                    task.manifest.container,
                    &view.get_entry(task).publication.statistics,
                    &bound,
                )
            });
        }
        let part_count = part_count.min(LONG_SCAN_PARALLELISM.saturating_sub(self.get_request_count()));
        let mut parts = VecDeque::from([tasks]);
        for _ in 1..part_count {
            let mut tasks = parts.pop_front().unwrap_or_default();
            if let [task] = tasks[..]
                && task.stripe.count < MAX_STRIPE_COUNT
            {
                tasks = task
                    .stripe
                    .split(task.cursor)
                    .map(|(stripe, cursor)| ScanTask { stripe, cursor, ..task })
                    .into();
            }
            let second_half = tasks.split_off(tasks.len().div_ceil(2));
            parts.extend([second_half, tasks]);
        }
        parts.into_iter().try_for_each(|tasks| self.queue_tasks(tasks, RetryState::default()))
    }

    /// Assigns `tasks` to few nodes: a task joins a request to any of its replicas before it starts a new one.
    fn queue_tasks(&mut self, tasks: Vec<ScanTask>, mut retry: RetryState) -> Result<()> {
        let PageReader { client, view, is_local, .. } = &*self.reader;
        let is_narrow = !is_local && self.summary.lock().containers_scanned <= MAX_HOT_SCAN_TASKS as u64;
        let mut delay = Duration::ZERO;
        let replica_map = client.get_replica_map(view.get_snapshot().id);
        let get_replicas = |task: &ScanTask| {
            replica_map.get_replicas(task.manifest.container, &view.get_entry(task).replicas)
        };
        if retry.iter_failed_nodes().next().is_some() {
            tasks.iter().try_for_each(|task| replica_map.check_retained(task.manifest.container))?;
        }
        if tasks.iter().any(|task| get_replicas(task).iter().all(|node| retry.has_failed(*node))) {
            let may_fall_back =
                is_narrow && client.overflow_policy.use_local_filtering && retry.is_first_round_rejected();
            retry.extend_deadline(self.retry_deadline);
            delay = retry.start_next_round(client.get_pool(), client.get_call_deadline())?;
            let containers = tasks.iter().map(|task| task.manifest.container).collect();
            client.refresh_replicas(view.get_snapshot().id, containers);
            if may_fall_back
                && let Ok(permit) = FALLBACK_PERMITS.try_acquire()
                && let Some(node) = client.choose_replica(get_replicas(&tasks[0]), &retry)
            {
                let route = Route::Fallback { _permit: permit };
                let delay = Duration::ZERO;
                self.queued_requests.push_back(PageRequest { node, route, tasks, retry, delay });
                return Ok(());
            }
        }
        let max_task_count = if *is_local { 1 } else { MAX_SCAN_TASKS };
        let keeps_replicas = !is_local
            && self.reader.compiled.prefers_same_replicas()
            && self.summary.lock().containers_scanned >= LONG_SCAN_PARALLELISM as u64;
        let mut requests: Vec<PageRequest> = Vec::new();
        for task in tasks {
            let replicas = get_replicas(&task);
            if is_narrow
                && let key = view.get_snapshot().get_container_key(task.manifest.container)
                && let Some(replica) = client.choose_replica(replicas, &retry)
                && let Some(node) = client.choose_read_cache(key, replicas, replica, &retry)
            {
                let is_source = |node: &NodeId| *node == replica || !client.get_pool().is_suspected(*node);
                let sources = replicas.iter().copied().filter(is_source).collect();
                let route = Route::ReadCache(sources);
                let retry = retry.clone();
                self.queued_requests.push_back(PageRequest { node, route, tasks: vec![task], retry, delay });
                continue;
            }
            let usual_replica =
                keeps_replicas.then(|| self.find_usual_replica(&task, replicas, &retry)).flatten();
            let replicas = usual_replica.as_ref().map_or(replicas, std::slice::from_ref);
            let candidates =
                requests.iter().enumerate().filter(|(_, request)| replicas.contains(&request.node));
            let index = match candidates.min_by_key(|(_, request)| request.tasks.len()) {
                Some((index, _)) => index,
                None => {
                    let node = self.choose_least_queued_replica(replicas, &retry).ok_or_else(|| {
                        Error::unavailable(format!("container {} has no replicas", task.manifest.container))
                    })?;
                    requests.push(PageRequest {
                        node,
                        route: Route::Replica,
                        tasks: Vec::new(),
                        retry: retry.clone(),
                        delay,
                    });
                    requests.len() - 1
                }
            };
            requests[index].tasks.push(task);
            if requests[index].tasks.len() == max_task_count {
                self.queued_requests.push_back(requests.swap_remove(index));
            }
        }
        self.queued_requests.extend(requests);
        Ok(())
    }

    /// Returns the replica that every client asks for a cached aggregate of the container, unless it has failed.
    fn find_usual_replica(&self, task: &ScanTask, replicas: &[NodeId], retry: &RetryState) -> Option<NodeId> {
        let compute_rank = |node: &NodeId| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((task.manifest.container, node))
        };
        let pool = self.reader.client.get_pool();
        replicas
            .iter()
            .copied()
            .min_by_key(compute_rank)
            .filter(|node| !retry.has_failed(*node) && !pool.is_suspected(*node))
    }

    /// A node's load does not include the requests that this scan has yet to send, which would otherwise all go to it.
    fn choose_least_queued_replica(&self, replicas: &[NodeId], retry: &RetryState) -> Option<NodeId> {
        let client = &self.reader.client;
        let best = client.choose_replica(replicas, retry)?;
        if self.queued_requests.is_empty() {
            return Some(best);
        }
        let others = replicas
            .iter()
            .copied()
            .filter(|node| !retry.has_failed(*node) && !client.get_pool().is_suspected(*node));
        let count_requests =
            |node: &NodeId| self.queued_requests.iter().filter(|request| request.node == *node).count();
        [best].into_iter().chain(others).min_by_key(count_requests)
    }

    fn start_requests(&mut self) {
        let max_running = if self.reader.is_local {
            LONG_SCAN_PARALLELISM
        } else if self.fallback_permit.is_some() {
            MAX_FALLBACK_REQUESTS
        } else {
            MAX_RUNNING_REQUESTS
        };
        while self.running_requests.len() < max_running.min(self.request_limit)
            && let Some(request) = self.queued_requests.pop_front()
        {
            let defaults = PageOptions::default();
            let request_count = (self.get_request_count() + 1).min(max_running) as u64;
            let options = PageOptions {
                max_bytes: defaults.max_bytes.min(MAX_BUFFERED_BYTES / request_count),
                max_duration: match self.sampled_row_count {
                    Some(_) => SAMPLE_PAGE_DURATION,
                    None if self.service_time >= LONG_SCAN_SERVICE_TIME
                        && self.reader.compiled.has_partial_groups() =>
                    {
                        PageOptions::MAX_WALL_TIME
                    }
                    None => defaults.max_duration,
                },
                top_k_bound: self.merger.as_ref().and_then(ResultMerger::get_top_k_bound),
                use_filter_cache: self.reader.client.shared.use_filter_cache,
                allows_organizing: self.reader.client.allows_node_organizing,
                ..defaults
            };
            let reader = self.reader.clone();
            let service_time = self.service_time;
            self.running_requests.push(Box::pin(async move {
                if !request.delay.is_zero() {
                    tokio::time::sleep(request.delay).await;
                }
                let page = reader.read_page_with_hedge(&request, options, service_time).await;
                (request, page)
            }));
        }
    }

    fn get_request_count(&self) -> usize {
        self.queued_requests.len() + self.running_requests.len()
    }
}
