//! The running statements: their memory limits, their list, their cancellation and their metrics.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant, SystemTime};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use restow_client::{
    Error, MAX_QUERY_MEMORY_BYTES, QueryMemory, Result, SharedMemory, SqlOptions, SqlParameter,
    StatementCommit, measure_batch,
};
use restow_types::ErrorCode;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

use crate::caller::Caller;
use crate::metrics::Metrics;
use crate::query_log::{LogEntry, LogReader, QueryLog};
use crate::runtimes::RuntimeLease;

const MIN_MEMORY_LIMIT_BYTES: u64 = 256 << 20;
/// Operators reserve less than they allocate, and pages, results and caches reserve nothing.
const OPERATOR_SHARE_DIVISOR: u64 = 2;
const DEFAULT_QUERY_SHARE_DIVISOR: u64 = 4;
/// A query may spill this many times its memory limit, so that one runaway join does not fill the disk.
/// Half of that is for the copies that a merge in several passes writes before it deletes its inputs.
const SPILL_LIMIT_FACTOR: u64 = 8;
/// Queries are cancelled at this share of the limit, which leaves room for what they allocate until they stop.
const CANCELLATION_PERCENT: u64 = 80;
/// Past this share, the threads return their free memory, so that it does not get a query cancelled.
const RELEASE_PERCENT: u64 = 50;
const RELEASE_INTERVAL: Duration = Duration::from_millis(50);
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A query that is younger, and seems to hold less, is not the cause of a shortage.
const MIN_CANCELLED_AGE: Duration = Duration::from_millis(200);
const MIN_CANCELLED_BYTES: u64 = 16 << 20;
/// The time that a cancelled query gets to free its memory, before the next is cancelled.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_LISTED_TEXT_BYTES: usize = 1000;
const MAX_LOGGED_TEXT_BYTES: usize = 8000;
const LOG_SHARE_DIVISOR: u64 = 64;
const MAX_LOG_BYTES: u64 = 64 << 20;
/// Ids are random, so that they differ between gateways and restarts. JavaScript holds 53 bits exactly.
const ID_BITS: u32 = 53;
/// The memory of an ingest with messages of a few MiB.
pub(crate) const INGEST_BYTES: u64 = 32 << 20;
/// The ingests of one token get this share of the limit.
const INGEST_SHARE_DIVISOR: u64 = 4;

pub struct MemoryOptions {
    /// The limit of the process's resident memory.
    pub limit_bytes: u64,
    /// The limit of one query's joins, sorts and groupings. `None` is a quarter of `limit_bytes`, and at most 4 GiB.
    pub query_limit_bytes: Option<u64>,
    pub read_resident_bytes: fn() -> Option<u64>,
}

pub(crate) struct QueryRegistry {
    options: MemoryOptions,
    query_limit_bytes: usize,
    shared_memory: Arc<SharedMemory>,
    /// Whether the process was above [`CANCELLATION_PERCENT`] at the last check.
    is_short_of_memory: AtomicBool,
    queries: Mutex<BTreeMap<u64, Weak<RunningQuery>>>,
    metrics: Metrics,
    log: Arc<QueryLog>,
}

/// Is listed until it is dropped.
pub(crate) struct RunningQuery {
    id: u64,
    registry: Arc<QueryRegistry>,
    pub caller: Arc<Caller>,
    /// A cancelled computation holds the query until it stops, so no other token gets its threads before.
    runtime: OnceLock<Arc<RuntimeLease>>,
    text: String,
    start_time: Instant,
    pub memory: Arc<QueryMemory>,
    returned_bytes: AtomicU64,
    /// Returned or written.
    row_count: AtomicU64,
    rows_scanned: AtomicU64,
    pub commit: Arc<StatementCommit>,
    cancellation: SetOnce<Error>,
    /// The first value counts.
    outcome: SetOnce<Outcome>,
}

pub(crate) enum Outcome {
    Complete,
    Failed(Error),
    /// The caller has left before the end.
    Abandoned,
    /// The statement was only planned, and is counted when it runs.
    Described,
}

/// Interrupts the computations of a query whose call is dropped. They hold the query, and may not yield for long.
pub(crate) struct CallGuard(Option<Arc<QueryMemory>>);

impl QueryRegistry {
    pub fn new(options: MemoryOptions) -> Result<Arc<Self>> {
        let limit_bytes = options.limit_bytes;
        let operator_bytes = limit_bytes / OPERATOR_SHARE_DIVISOR;
        let default_bytes = (limit_bytes / DEFAULT_QUERY_SHARE_DIVISOR).min(MAX_QUERY_MEMORY_BYTES as u64);
        let query_limit_bytes = options.query_limit_bytes.unwrap_or(default_bytes);
        if limit_bytes < MIN_MEMORY_LIMIT_BYTES {
            return Err(Error::invalid_input(format!(
                "--memory-limit is {limit_bytes} bytes; it must be at least 256 MiB"
            )));
        }
        if !(1..=operator_bytes).contains(&query_limit_bytes) {
            return Err(Error::invalid_input(format!(
                "--query-memory-limit is {query_limit_bytes} bytes; it must be from 1 to {operator_bytes}, which is \
                 half of --memory-limit"
            )));
        }
        Ok(Arc::new(Self {
            options,
            query_limit_bytes: query_limit_bytes as usize,
            shared_memory: SharedMemory::new(operator_bytes as usize),
            is_short_of_memory: AtomicBool::new(false),
            queries: Mutex::default(),
            log: Arc::new(QueryLog::new((limit_bytes / LOG_SHARE_DIVISOR).min(MAX_LOG_BYTES) as usize)),
            metrics: Metrics::new().map_err(Error::internal)?,
        }))
    }

    pub fn get_limit_bytes(&self) -> u64 {
        self.options.limit_bytes
    }

    pub fn get_max_ingest_count(&self) -> usize {
        (self.options.limit_bytes / INGEST_SHARE_DIVISOR / INGEST_BYTES) as usize
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.is_short_of_memory.load(Ordering::Relaxed)
    }

    pub fn register_query(
        self: &Arc<Self>,
        caller: Arc<Caller>,
        text: &str,
        commit: Arc<StatementCommit>,
    ) -> Arc<RunningQuery> {
        let query = Arc::new(RunningQuery {
            id: rand::random_range(1..1 << ID_BITS),
            registry: self.clone(),
            caller,
            runtime: OnceLock::new(),
            text: truncate_text(text, MAX_LOGGED_TEXT_BYTES).to_owned(),
            start_time: Instant::now(),
            memory: Arc::new(QueryMemory::new(
                self.query_limit_bytes,
                self.query_limit_bytes as u64 * SPILL_LIMIT_FACTOR,
                self.shared_memory.clone(),
            )),
            returned_bytes: AtomicU64::new(0),
            row_count: AtomicU64::new(0),
            rows_scanned: AtomicU64::new(0),
            commit,
            cancellation: SetOnce::new(),
            outcome: SetOnce::new(),
        });
        self.queries.lock().insert(query.id, Arc::downgrade(&query));
        query
    }

    pub fn describe_queries(&self, caller: &Caller) -> Value {
        let describe_query = |query: Arc<RunningQuery>| {
            json!({
                "id": query.id,
                "user": query.caller.identity.user,
                "statement": truncate_text(&query.text, MAX_LISTED_TEXT_BYTES),
                "seconds": query.start_time.elapsed().as_secs_f64(),
                "memory_bytes": query.estimate_bytes(),
            })
        };
        let mut queries = Vec::from_iter(self.iter_visible_queries(caller));
        queries.sort_by_key(|query| query.start_time);
        json!({ "queries": Vec::from_iter(queries.into_iter().map(describe_query)) })
    }

    pub fn cancel_query(&self, caller: &Caller, id: u64) -> Result<()> {
        let query = self.iter_visible_queries(caller).find(|query| query.id == id).ok_or_else(|| {
            Error::invalid_input(format!(
                "query {id} has ended, runs in another gateway, or belongs to another token"
            ))
        })?;
        if !query.try_cancel(create_cancellation_error(format!(
            "user {:?} cancelled the query",
            caller.identity.user
        ))) {
            return Err(Error::invalid_input(format!("query {id} is committing, and cannot be cancelled")));
        }
        Ok(())
    }

    pub fn encode_metrics(&self) -> Result<String> {
        self.metrics.running_queries.set(self.queries.lock().len() as i64);
        self.metrics.reserved_bytes.set(self.shared_memory.get_reserved_bytes() as i64);
        self.metrics.resident_bytes.set((self.options.read_resident_bytes)().unwrap_or(0) as i64);
        self.metrics.limit_bytes.set(self.options.limit_bytes as i64);
        self.metrics.encode_text().map_err(Error::internal)
    }

    /// Cancels the largest queries while the process is near its limit. Runs forever.
    pub async fn enforce_memory_limit(&self) {
        let threshold_bytes = self.options.limit_bytes / 100 * CANCELLATION_PERCENT;
        let is_short = || (self.options.read_resident_bytes)().is_some_and(|bytes| bytes > threshold_bytes);
        let release_bytes = self.options.limit_bytes / 100 * RELEASE_PERCENT;
        let mut release_time = Instant::now();
        loop {
            tokio::time::sleep(MEMORY_CHECK_INTERVAL).await;
            let resident_bytes = (self.options.read_resident_bytes)().unwrap_or(0);
            if resident_bytes > release_bytes && release_time.elapsed() >= RELEASE_INTERVAL {
                restow_allocator::release_free_memory();
                release_time = Instant::now();
            }
            if resident_bytes > threshold_bytes {
                restow_allocator::release_free_memory();
                self.is_short_of_memory.store(is_short(), Ordering::Relaxed);
            } else {
                self.is_short_of_memory.store(false, Ordering::Relaxed);
            }
            if self.is_short_of_memory() && self.cancel_largest_query() {
                tokio::time::sleep(RELEASE_TIMEOUT).await;
            }
        }
    }

    fn cancel_largest_query(&self) -> bool {
        let is_candidate = |query: &Arc<RunningQuery>| {
            !query.cancellation.initialized()
                && !query.commit.has_begun()
                && (query.start_time.elapsed() >= MIN_CANCELLED_AGE
                    || query.estimate_bytes() >= MIN_CANCELLED_BYTES)
        };
        let candidates = self.list_queries().into_iter().filter(is_candidate);
        let Some(query) = candidates.max_by_key(|query| query.estimate_bytes()) else { return false };
        tracing::warn!(
            user = query.caller.identity.user,
            id = query.id,
            "cancelling a query for lack of memory"
        );
        query.try_cancel(Error::overloaded(format!(
            "the gateway is near its --memory-limit of {} bytes, and cancelled its largest query; filter or \
             aggregate the inputs first, or retry later",
            self.options.limit_bytes
        )))
    }

    fn list_queries(&self) -> Vec<Arc<RunningQuery>> {
        self.queries.lock().values().filter_map(Weak::upgrade).collect()
    }

    fn iter_visible_queries(&self, caller: &Caller) -> impl Iterator<Item = Arc<RunningQuery>> {
        self.list_queries()
            .into_iter()
            .filter(|query| caller.identity.can_control_queries(&query.caller.identity))
    }
}

impl RunningQuery {
    /// Returns false if its commit has begun. `error` would then tell the caller that nothing was committed.
    pub fn try_cancel(&self, error: Error) -> bool {
        let is_cancelled = self.commit.try_cancel();
        if is_cancelled {
            self.memory.cancel_query(error.clone());
            _ = self.cancellation.set(error);
        }
        is_cancelled
    }

    /// Awaits `operation` until the query is cancelled or its token is revoked. Run it on the call's task, because a
    /// computation can occupy the token's threads.
    pub async fn supervise_operation<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut guard = self.create_call_guard();
        let result = tokio::select! {
            result = operation => result,
            error = self.wait_for_cancellation() => Err(error),
        };
        guard.0 = None;
        result.inspect_err(|error| self.record_failure(error))
    }

    /// Runs `operation` on the token's threads, under [`Self::supervise_operation`]. Dropping the future cancels it.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.supervise_operation(async {
            let mut tasks = JoinSet::new();
            tasks.spawn_on(operation, self.get_runtime()?);
            tasks
                .join_next()
                .await
                .ok_or_else(|| Error::internal("the task has not started"))?
                .map_err(Error::internal)?
        })
        .await
    }

    /// Returns the token's threads.
    pub fn get_runtime(&self) -> Result<&Handle> {
        let lease = self.caller.lease_runtime()?;
        Ok(self.runtime.get_or_init(|| lease).get_handle())
    }

    /// Adds this query's limits and rights to the gateway's `options`.
    pub fn create_options(&self, options: &SqlOptions, parameters: Vec<SqlParameter>) -> SqlOptions {
        let log = LogReader { log: self.registry.log.clone(), reader: self.caller.identity.clone() };
        SqlOptions {
            parameters,
            memory: Some(self.memory.clone()),
            query_log: Some(Arc::new(log)),
            ..options.clone()
        }
    }

    /// Takes each item of the result, and then `None`.
    pub fn record_progress(&self, item: Option<&Result<RecordBatch>>, rows_scanned: u64) {
        self.rows_scanned.store(rows_scanned, Ordering::Relaxed);
        match item {
            Some(Ok(batch)) => {
                self.returned_bytes.fetch_add(measure_batch(batch) as u64, Ordering::Relaxed);
                self.row_count.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
            }
            Some(Err(error)) => self.record_failure(error),
            None => self.record_outcome(Outcome::Complete),
        }
    }

    /// Completes a statement without a result.
    pub fn record_change(&self, row_count: u64, rows_scanned: u64) {
        self.row_count.store(row_count, Ordering::Relaxed);
        self.record_progress(None, rows_scanned);
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.registry.query_limit_bytes
    }

    pub fn create_call_guard(&self) -> CallGuard {
        CallGuard(Some(self.memory.clone()))
    }

    /// Also cancels the query if its token is revoked.
    pub async fn wait_for_cancellation(&self) -> Error {
        tokio::select! {
            error = self.caller.wait_for_revocation() => { self.try_cancel(error); }
            _ = self.cancellation.wait() => {}
        }
        let error = self.cancellation.wait().await.clone();
        self.record_failure(&error);
        error
    }

    pub fn record_failure(&self, error: &Error) {
        self.record_outcome(Outcome::Failed(error.clone()));
    }

    /// Logs the query at once, so that the caller's next statement finds it.
    pub fn record_outcome(&self, outcome: Outcome) {
        let Some(outcome) = self.outcome.set(outcome).ok().and(self.outcome.get()) else { return };
        let Some(label) = outcome.format_label() else { return };
        let duration = self.start_time.elapsed();
        self.registry.log.add_entry(LogEntry {
            id: self.id,
            owner: self.caller.identity.clone(),
            statement: self.text.clone(),
            start_time: SystemTime::now() - duration,
            duration,
            rows_scanned: self.rows_scanned.load(Ordering::Relaxed),
            row_count: self.row_count.load(Ordering::Relaxed),
            byte_count: self.returned_bytes.load(Ordering::Relaxed),
            outcome: label,
            error: match outcome {
                Outcome::Failed(error) => {
                    Some(truncate_text(&error.message, MAX_LISTED_TEXT_BYTES).to_owned())
                }
                _ => None,
            },
        });
    }

    fn estimate_bytes(&self) -> u64 {
        self.memory.estimate_bytes(self.returned_bytes.load(Ordering::Relaxed))
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.iter().for_each(|memory| memory.cancel_query(Error::unavailable("the call has ended")));
    }
}

impl Drop for RunningQuery {
    fn drop(&mut self) {
        self.registry.queries.lock().remove(&self.id);
        self.record_outcome(Outcome::Abandoned);
        if let Some(label) = self.outcome.get().and_then(Outcome::format_label) {
            let durations =
                self.registry.metrics.durations.with_label_values(&[&self.caller.identity.user, &label]);
            durations.observe(self.start_time.elapsed().as_secs_f64());
        }
    }
}

impl Outcome {
    /// Returns `None` for an outcome that is neither counted nor logged.
    fn format_label(&self) -> Option<String> {
        match self {
            Self::Complete => Some("Ok".to_owned()),
            Self::Failed(error) => Some(format!("{:?}", error.kind)),
            Self::Abandoned => Some("Abandoned".to_owned()),
            Self::Described => None,
        }
    }
}

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

pub(crate) fn create_cancellation_error(cause: impl std::fmt::Display) -> Error {
    Error { code: Some(ErrorCode::Cancelled), ..Error::invalid_input(cause) }
}
