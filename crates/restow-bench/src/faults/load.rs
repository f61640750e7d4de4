//! The table under test, and the clients that use it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_client::{Client, ClusterFile, TableOptions};
use restow_testkit::history::{Event, Filter, Recorder, Reply, Request, hash_text};
use restow_types::{Error, Result, TableSchema};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{
    Options, appends, catalog, changes, expiry, global_indexes, index_coverage, queries, races,
    reorganizations, streams,
};

/// Longer than any single fault lasts.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Small, so that a container is sealed every few seconds.
const CONTAINER_ROWS: u64 = 40_000;
const SMALL_CONTAINER_ROWS: u64 = 2000;
const INDEXED_CONTAINER_COUNT: usize = 140;
const WRITE_STREAM_COUNT: u32 = 2;
/// Enough that a whole-table scan takes many pages.
const INITIAL_APPEND_ROW_COUNTS: [u64; 2] = [150_000; 2];
/// Each client of these roles must make progress in a healthy cluster, and so must each that reorganizes.
const MONITORED_ROLES: [&str; 8] = [
    "account-query",
    "append",
    "change",
    "expiring-append",
    "expiring-query",
    "query",
    "partition-query",
    "version",
];
const WORKER_STOP_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct Load {
    pub table: String,
    pub recorder: Recorder,
    pub version_retention: Duration,
    pub filters: Vec<Filter>,
    /// The row count of each batch whose outcome is unknown.
    pub unresolved_batches: Mutex<BTreeMap<u64, u64>>,
    /// The batches whose every attempt is an `INSERT ... SELECT`.
    pub inserted_batches: Mutex<std::collections::BTreeSet<u64>>,
    pub acknowledged_append_count: AtomicU64,
    pub has_changing_streams: bool,
    pub has_changing_rows: bool,
    has_expiring_rows: bool,
    has_wide_index_queries: bool,
    pub acknowledged_offsets: Mutex<streams::AcknowledgedOffsets>,
    /// The greatest table version in any reply.
    pub known_version: AtomicU64,
    /// Changes when a node is replaced. Only new clients read it.
    pub cluster_file: Mutex<ClusterFile>,
    /// When each client with short requests last sent one that succeeded.
    progress_times: Mutex<BTreeMap<String, Instant>>,
    pub coverage: Mutex<BTreeMap<String, usize>>,
    seed: u64,
    next_id: AtomicU64,
    is_stopped: watch::Sender<bool>,
}

/// One client, with its own connections, caches and random numbers.
pub(super) struct Worker {
    pub load: Arc<Load>,
    pub name: String,
    pub client: Client,
    pub random: ChaCha8Rng,
}

impl Load {
    pub async fn create_table(
        cluster_file: ClusterFile,
        recorder: Recorder,
        options: &Options,
    ) -> Result<Arc<Self>> {
        let load = Arc::new(Self {
            table: format!("faults_{:08x}", rand::random::<u32>()),
            recorder,
            version_retention: options.version_retention,
            filters: queries::generate_filters(&mut ChaCha8Rng::seed_from_u64(options.seed)),
            unresolved_batches: Mutex::default(),
            inserted_batches: Mutex::default(),
            acknowledged_append_count: AtomicU64::new(0),
            has_changing_streams: options.changing_streams,
            has_changing_rows: options.changing_rows,
            has_expiring_rows: options.expiring_rows,
            has_wide_index_queries: options.wide_index_queries,
            acknowledged_offsets: Mutex::default(),
            known_version: AtomicU64::new(0),
            progress_times: Mutex::default(),
            coverage: Mutex::default(),
            seed: options.seed,
            cluster_file: Mutex::new(cluster_file),
            next_id: AtomicU64::new(0),
            is_stopped: watch::Sender::new(false),
        });
        let worker = load.create_worker("setup");
        let schema = TableSchema::from_arrow(&appends::generate_batch(0, 0)?.schema())?;
        let table_options = TableOptions {
            write_streams: if options.changing_streams {
                TableOptions::AUTOMATIC_WRITE_STREAMS
            } else {
                WRITE_STREAM_COUNT
            },
            container_rows: if options.many_containers { SMALL_CONTAINER_ROWS } else { CONTAINER_ROWS },
            ..TableOptions::default()
        };
        worker.client.create_table(&load.table, schema, table_options).await?;
        if options.changing_streams {
            streams::create_message_table(&worker).await?;
        }
        if options.changing_rows {
            changes::create_accounts(&worker, table_options.write_streams).await?;
        }
        if options.expiring_rows {
            expiry::create_table(&worker, table_options.write_streams).await?;
        }
        for row_count in INITIAL_APPEND_ROW_COUNTS {
            worker.append_batch(load.allocate_id(), row_count, Duration::MAX).await?;
        }
        if options.many_containers {
            for _ in 0..INDEXED_CONTAINER_COUNT {
                worker.append_batch(load.allocate_id(), SMALL_CONTAINER_ROWS, Duration::MAX).await?;
            }
            let call = async {
                let report = worker.client.add_index(&load.table, "value", &[], &Default::default()).await?;
                report.into_receipts().map(|_| Reply::Done)
            };
            worker.record_operation(Request::Organize, call).await?;
        }
        worker.create_global_indexes(&load.table, &global_indexes::INDEX_KEYS).await?;
        Ok(load)
    }

    pub fn create_worker(self: &Arc<Self>, name: &str) -> Worker {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(hash_text(name.as_bytes()));
        Worker {
            load: self.clone(),
            name: name.to_owned(),
            client: Client::with_options(
                self.cluster_file.lock().clone(),
                restow_client::ClientOptions::without_organizing(),
            ),
            random,
        }
    }

    pub fn start_workers(self: &Arc<Self>) -> JoinSet<()> {
        let mut workers = JoinSet::new();
        let create_workers =
            |role, count| (0..count).map(move |index| self.create_worker(&format!("{role}-{index}")));
        create_workers("append", 3).for_each(|worker| _ = workers.spawn(appends::run_appends(worker)));
        create_workers("abandon", 1)
            .for_each(|worker| _ = workers.spawn(appends::run_abandoned_appends(worker)));
        create_workers("query", 3)
            .for_each(|worker| _ = workers.spawn(queries::run_interactive_queries(worker)));
        create_workers("burst", 1).for_each(|worker| _ = workers.spawn(queries::run_bursts(worker)));
        create_workers("scan", 1)
            .for_each(|worker| _ = workers.spawn(queries::run_unoptimized_queries(worker)));
        create_workers("exchange", 1).for_each(|worker| _ = workers.spawn(queries::run_exchanges(worker)));
        create_workers("slow-scan", 2).for_each(|worker| _ = workers.spawn(queries::run_slow_scans(worker)));
        create_workers("reorganize", 2)
            .for_each(|worker| _ = workers.spawn(reorganizations::run_reorganizations(worker)));
        create_workers("catalog", 1)
            .for_each(|worker| _ = workers.spawn(catalog::run_catalog_changes(worker)));
        create_workers("race", 1).for_each(|worker| _ = workers.spawn(races::run_races(worker)));
        create_workers("organize", 1)
            .for_each(|worker| _ = workers.spawn(reorganizations::run_organizer(worker)));
        create_workers("partition-query", 2)
            .for_each(|worker| _ = workers.spawn(global_indexes::run_queries(worker)));
        create_workers("partition-change", 1)
            .for_each(|worker| _ = workers.spawn(global_indexes::run_changes(worker)));
        create_workers("coverage-change", 1)
            .for_each(|worker| _ = workers.spawn(index_coverage::run_changes(worker)));
        if self.has_wide_index_queries {
            create_workers("wide-partition-query", 4)
                .for_each(|worker| _ = workers.spawn(global_indexes::run_wide_queries(worker)));
        }
        if self.has_changing_streams {
            workers.spawn(streams::run_stream_changes(self.create_worker("stream-change")));
            for (index, worker) in create_workers("consumer", streams::CONSUMER_COUNT).enumerate() {
                workers.spawn(streams::run_consumer(worker, index));
            }
        }
        if self.has_changing_rows {
            create_workers("change", 3).for_each(|worker| _ = workers.spawn(changes::run_changes(worker)));
            create_workers("account-query", 2)
                .for_each(|worker| _ = workers.spawn(changes::run_reads(worker)));
            workers.spawn(changes::run_column_changes(self.create_worker("account-columns")));
            workers.spawn(super::inserts::run_inserts(self.create_worker("insert")));
            workers.spawn(changes::run_purges(self.create_worker("purge")));
            workers.spawn(changes::run_maintenance(self.create_worker("account-maintenance")));
        }
        if self.has_expiring_rows {
            create_workers("expiring-append", 2).for_each(|it| _ = workers.spawn(expiry::run_appends(it)));
            create_workers("expiring-query", 3).for_each(|it| _ = workers.spawn(expiry::run_reads(it)));
            let worker = self.create_worker("expiring-coverage");
            workers.spawn(index_coverage::run_changes_with_losses(worker, expiry::get_table_name(self)));
        }
        // Enough that the table log's leader refers readers to relays.
        create_workers("version", 40)
            .for_each(|worker| _ = workers.spawn(queries::run_version_reads(worker)));
        workers
    }

    /// Lets each worker finish its request.
    pub async fn stop_workers(&self, workers: JoinSet<()>) {
        self.is_stopped.send_replace(true);
        if tokio::time::timeout(WORKER_STOP_TIMEOUT, workers.join_all()).await.is_err() {
            self.record_problem(format_args!(
                "a request had no reply {WORKER_STOP_TIMEOUT:?} after the load ended"
            ));
        }
    }

    /// Waits until every monitored client has had success with a request that it sent after this call.
    pub async fn wait_for_every_client(&self, timeout: Duration) -> Result<()> {
        let start_time = Instant::now();
        let find_stalled_client = || {
            self.progress_times
                .lock()
                .iter()
                .find(|(_, time)| **time < start_time)
                .map(|(name, _)| name.clone())
        };
        while let Some(name) = find_stalled_client() {
            if start_time.elapsed() > timeout {
                return Err(Error::unavailable(format!("no request of {name} succeeded for {timeout:?}")));
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    pub fn is_running(&self) -> bool {
        !*self.is_stopped.borrow()
    }

    /// Returns early once the load has ended.
    pub async fn sleep_while_running(&self, duration: Duration) {
        _ = tokio::time::timeout(duration, self.is_stopped.subscribe().wait_for(|is_stopped| *is_stopped))
            .await;
    }

    /// Returns a new batch number or reorganization id.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn add_coverage(&self, path: &str, count: u64) {
        *self.coverage.lock().entry(path.to_owned()).or_default() += count as usize;
    }

    pub fn record_problem(&self, message: impl std::fmt::Display) {
        self.recorder.record_event(Event::Problem(message.to_string()));
    }
}

impl Worker {
    pub async fn record_operation(
        &self,
        request: Request,
        call: impl Future<Output = Result<Reply, Error>>,
    ) -> Result<Reply> {
        self.record_timed_operation(request, REQUEST_TIMEOUT, call).await
    }

    /// `timeout` is the one that `call` uses.
    pub async fn record_timed_operation(
        &self,
        request: Request,
        timeout: Duration,
        call: impl Future<Output = Result<Reply, Error>>,
    ) -> Result<Reply> {
        let start_time = Instant::now();
        let is_monitored = MONITORED_ROLES.iter().any(|role| self.name.starts_with(role))
            || matches!(request, Request::Reorganize(_));
        if is_monitored {
            self.load.progress_times.lock().entry(self.name.clone()).or_insert(start_time);
        }
        let reply =
            self.load.recorder.record_operation(&self.name, request, timeout < REQUEST_TIMEOUT, call).await?;
        if is_monitored {
            self.load.progress_times.lock().insert(self.name.clone(), start_time);
        }
        self.load.known_version.fetch_max(reply.get_version().unwrap_or(0), Ordering::Relaxed);
        Ok(reply)
    }

    /// Waits for up to twice `mean_ms`, and returns whether the load still runs.
    pub async fn wait_for_next_request(&mut self, mean_ms: u64) -> bool {
        self.load.sleep_while_running(Duration::from_millis(self.random.random_range(0..=2 * mean_ms))).await;
        self.load.is_running()
    }

    /// Returns a timeout that ends a commit at a random step, with probability `short_probability`.
    pub fn choose_timeout(&mut self, short_probability: f64) -> Duration {
        let short_timeout = Duration::from_secs_f64(0.001 * 300_f64.powf(self.random.random()));
        if self.random.random_bool(short_probability) { short_timeout } else { REQUEST_TIMEOUT }
    }
}
