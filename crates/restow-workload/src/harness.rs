//! Sends appends and queries to a system, and records them for the oracle.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use rand_chacha::ChaCha8Rng;
use restow_types::{Error, Result};
use serde::Serialize;

use crate::digest::Digest;
use crate::get_core_count;
use crate::oracle::{AnswerRecord, AppendRecord, History, Verification, verify_history};
use crate::systems::{System, is_transient, read_cpu_time};
use crate::workload::{Query, Workload};

const MIN_LOAD_BATCH_ROWS: u64 = 1 << 15;
const MAX_LOAD_BATCH_ROWS: u64 = 1 << 19;
const ANSWER_CHUNK_LENGTH: usize = 1024;
const MAX_LOAD_CONCURRENCY: usize = 8;
/// An append is retried for this long, because the oracle must learn its outcome.
const APPEND_RETRY_PERIOD: Duration = Duration::from_secs(120);
const APPEND_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The measurements of one successful operation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// From the scheduled send time to the last byte of the response.
    pub latency: Duration,
    pub rows_returned: u64,
    pub rows_scanned: u64,
    pub bytes_received: u64,
    pub request_count: u64,
}

/// Wall time and CPU time. A CPU time is `None` if it cannot be read on this machine.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub seconds: f64,
    pub client_cpu_seconds: Option<f64>,
    pub server_cpu_seconds: Option<f64>,
}

impl Usage {
    /// Each pair is the CPU time of the clients, and that of the servers.
    pub fn new(seconds: f64, before: [Option<Duration>; 2], after: [Option<Duration>; 2]) -> Self {
        let subtract = |index: usize| Some(after[index]?.checked_sub(before[index]?)?.as_secs_f64());
        Self { seconds, client_cpu_seconds: subtract(0), server_cpu_seconds: subtract(1) }
    }
}

pub struct Harness {
    pub workload: Workload,
    /// The rows that are appended or being appended.
    row_count: AtomicU64,
    acknowledged_version: AtomicU64,
    random_stream_count: AtomicU64,
    /// The attempts that failed and were repeated.
    append_failure_count: AtomicU64,
    history: Mutex<History>,
    /// The answers that `history` lacks. Growing one large list would stall every query for up to a second.
    answer_chunks: Mutex<Vec<Vec<AnswerRecord>>>,
}

impl Harness {
    pub fn new(workload: Workload) -> Arc<Self> {
        Arc::new(Self {
            workload,
            row_count: AtomicU64::new(0),
            acknowledged_version: AtomicU64::new(0),
            random_stream_count: AtomicU64::new(0),
            append_failure_count: AtomicU64::new(0),
            history: Mutex::default(),
            answer_chunks: Mutex::default(),
        })
    }

    pub fn get_row_count(&self) -> u64 {
        self.row_count.load(Ordering::SeqCst)
    }

    pub fn get_acknowledged_version(&self) -> u64 {
        self.acknowledged_version.load(Ordering::SeqCst)
    }

    /// Records that every later query must see `version`.
    pub fn acknowledge_version(&self, version: u64) {
        self.acknowledged_version.fetch_max(version, Ordering::SeqCst);
    }

    pub fn get_append_failure_count(&self) -> u64 {
        self.append_failure_count.load(Ordering::SeqCst)
    }

    pub fn allocate_rows(&self, row_count: u64) -> Range<u64> {
        let start = self.row_count.fetch_add(row_count, Ordering::SeqCst);
        start..start + row_count
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        let mut history = self.history.lock();
        history.answers.extend(std::mem::take(&mut *self.answer_chunks.lock()).into_iter().flatten());
        history
    }

    fn record_answer(&self, answer: AnswerRecord) {
        let mut chunks = self.answer_chunks.lock();
        match chunks.last_mut() {
            Some(chunk) if chunk.len() < ANSWER_CHUNK_LENGTH => chunk.push(answer),
            _ => chunks.push(vec![answer]),
        }
    }

    /// Keeps this harness's queries apart from those of other harnesses with the same seed.
    pub fn set_first_random_stream(&self, stream_id: u64) {
        self.random_stream_count.store(stream_id, Ordering::SeqCst);
    }

    /// Returns random numbers that no other part of the run uses.
    pub fn create_random_stream(&self) -> ChaCha8Rng {
        self.workload.create_random_stream(self.random_stream_count.fetch_add(1, Ordering::SeqCst))
    }

    /// Appends `row_count` rows in arrival order, in batches of about an hour.
    pub async fn load_rows(self: &Arc<Self>, system: &Arc<dyn System>, row_count: u64) -> Result<()> {
        let batch_rows =
            (self.workload.generator.get_rows_per_day() / 24).clamp(MIN_LOAD_BATCH_ROWS, MAX_LOAD_BATCH_ROWS);
        let concurrency = get_core_count().clamp(2, MAX_LOAD_CONCURRENCY);
        let appends = stream::iter((0..row_count).step_by(batch_rows as usize)).map(|start| {
            let row_indexes = self.allocate_rows(batch_rows.min(row_count - start));
            let harness = self.clone();
            let system = system.clone();
            let runtime = tokio::runtime::Handle::current();
            // Generating a batch of this size would block a worker for tens of milliseconds.
            tokio::task::spawn_blocking(move || {
                runtime.block_on(harness.append_rows(&*system, row_indexes, Instant::now()))
            })
        });
        let results = appends.buffered(concurrency).map(|result| result.map_err(Error::internal)?);
        results.try_for_each(async |_| Ok(())).await
    }

    /// Appends allocated rows. An error ends the run, since the table's contents are then unknown.
    pub async fn append_rows(
        &self,
        system: &dyn System,
        row_indexes: Range<u64>,
        send_time: Instant,
    ) -> Result<Sample> {
        let rows = self.workload.generator.generate_batch(row_indexes.clone());
        self.append_batch(system, row_indexes, rows, send_time).await
    }

    /// Like [`Self::append_rows`], for `rows` that are already generated.
    pub async fn append_batch(
        &self,
        system: &dyn System,
        row_indexes: Range<u64>,
        rows: RecordBatch,
        send_time: Instant,
    ) -> Result<Sample> {
        let id = get_append_id(&row_indexes);
        let version = loop {
            match system.append_rows(&id, rows.clone()).await {
                Ok(version) => break version,
                Err(error) if is_transient(&error) && send_time.elapsed() < APPEND_RETRY_PERIOD => {
                    self.append_failure_count.fetch_add(1, Ordering::SeqCst);
                    tokio::time::sleep(APPEND_RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error.with_context(format_args!("append {id}"))),
            }
        };
        let latency = send_time.elapsed();
        self.acknowledge_version(version);
        self.history.lock().appends.push(AppendRecord::new(row_indexes, version));
        Ok(Sample { latency, ..Sample::default() })
    }

    /// Runs a query once. `timeout` counts from `send_time`.
    pub async fn run_query(
        &self,
        system: &dyn System,
        query: Query,
        send_time: Instant,
        timeout: Duration,
    ) -> Result<Sample> {
        let min_version = self.get_acknowledged_version();
        let answer = tokio::time::timeout_at((send_time + timeout).into(), system.run_query(&query)).await;
        let latency = send_time.elapsed();
        let answer = answer.map_err(|_| Error::unavailable(format!("no answer within {timeout:?}")))??;
        let digest = Digest::from_batches(query.get_kind(), &answer.batches)?;
        self.record_answer(AnswerRecord {
            query,
            min_version,
            version: answer.version,
            later_version_count: answer.later_version_count,
            digest,
        });
        Ok(Sample {
            latency,
            rows_returned: digest.row_count,
            rows_scanned: answer.rows_scanned,
            bytes_received: answer.bytes_received,
            request_count: answer.request_count,
        })
    }

    /// Checks every answer so far. No append may be in flight.
    pub async fn verify_answers(self: &Arc<Self>) -> Result<Verification> {
        let harness = self.clone();
        let verify = move || verify_history(&harness.workload.generator, &harness.lock_history());
        tokio::task::spawn_blocking(verify).await.map_err(Error::internal)?
    }

    /// Like [`Self::verify_answers`], but no answer is checked twice.
    pub async fn verify_and_discard_answers(self: &Arc<Self>) -> Result<Verification> {
        let history = {
            let mut history = self.lock_history();
            let answers = std::mem::take(&mut history.answers);
            history.with_answers(answers)
        };
        let harness = self.clone();
        let verify = move || verify_history(&harness.workload.generator, &history);
        tokio::task::spawn_blocking(verify).await.map_err(Error::internal)?
    }
}

pub fn get_append_id(row_indexes: &Range<u64>) -> String {
    format!("rows-{}", row_indexes.start)
}

/// Runs `work`, and returns its output with the time that this process and the servers used meanwhile.
pub async fn measure_usage<T>(
    system: &dyn System,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Usage)> {
    let read_cpu_times = || [read_cpu_time(std::process::id()), system.get_server_cpu_time()];
    let start = Instant::now();
    let cpu_times_before = read_cpu_times();
    let output = work.await?;
    Ok((output, Usage::new(start.elapsed().as_secs_f64(), cpu_times_before, read_cpu_times())))
}
