//! One table on one local cluster: loads it, and runs phases of queries beside appends.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use restow_client::{AppendOptions, Client, SqlOptions, TableOptions};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{ContainerId, ContainerVersion, Error, Result, TableSchema};
use tokio::task::JoinSet;

use super::Options;
use super::datasets::Dataset;
use super::oracle::{AnswerRecord, AppendRecord};
use super::queries::Template;
use crate::systems::read_cpu_time;

pub const TABLE: &str = "events";
const LOAD_BATCH_ROWS: u64 = 1 << 18;
const LOAD_CONCURRENCY: usize = 6;
const MIN_CONTAINER_ROWS: u64 = 250_000;
const REGION_COUNT: usize = 500;
/// A container's history holds its last 1,000 commits, so it is read before it can overflow.
const HISTORY_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The positions of the kinds of query in [`Run::templates`].
pub const REGION: usize = 0;
pub const LOOKUP: usize = 1;
pub const OPPOSITE: usize = 2;
pub const FULL_SCAN: usize = 3;

#[derive(Clone)]
pub struct Phase {
    /// Each query has one of these templates, with equal chances.
    pub mix: &'static [usize],
    /// The rows on which queries are centered, as shares of the loaded rows before the newest row.
    pub hot_ages: Range<f64>,
    /// Selects the popular regions.
    pub region_seed: u64,
    /// The phase ends at whichever comes first.
    pub duration: Duration,
    pub query_count: u64,
}

/// The bytes of all commits, those of the nodes' merges included.
#[derive(Default)]
pub struct WriteMeter {
    versions: HashMap<ContainerId, ContainerVersion>,
    pub appended_bytes: u64,
    pub rewritten_bytes: u64,
    /// The number and the bytes of the reorganizations of each kind.
    pub changes: BTreeMap<String, (u64, u64)>,
}

pub struct Run {
    pub options: Options,
    pub cluster: ProcessCluster,
    /// Does not organize.
    pub client: Client,
    pub dataset: Dataset,
    pub templates: [Template; 4],
    pub start: Instant,
    pub appends: Mutex<Vec<AppendRecord>>,
    pub answers: Mutex<Vec<AnswerRecord>>,
    pub write_meter: tokio::sync::Mutex<WriteMeter>,
    row_count: AtomicU64,
    query_count: AtomicU64,
    node_process_ids: Vec<u32>,
}

impl Run {
    pub async fn load_table(options: &Options) -> Result<Arc<Self>> {
        let binary = crate::find_restow_binary(options.restow_binary.clone())?;
        let cluster = ProcessCluster::start(binary, ClusterOptions::default()).await?;
        let (client, dataset) =
            (cluster.create_client(), Dataset::new(options.schema, options.seed, options.rows));
        let container_rows =
            options.container_rows.unwrap_or(dataset.get_rows_per_day().max(MIN_CONTAINER_ROWS));
        let schema = TableSchema::from_arrow(&dataset.generate_batch(0..1).schema())?;
        client
            .create_table(TABLE, schema, TableOptions { container_rows, ..TableOptions::default() })
            .await?;
        let statuses = client.get_status().await.into_iter().map(|report| Ok(report.status?.pid));
        let templates = dataset.list_templates();
        let mut run = Arc::new(Self {
            node_process_ids: statuses.collect::<Result<_>>()?,
            options: options.clone(),
            templates: [templates.region, templates.lookup, templates.opposite, templates.full_scan],
            cluster,
            client,
            dataset,
            start: Instant::now(),
            appends: Mutex::default(),
            answers: Mutex::default(),
            write_meter: Default::default(),
            row_count: AtomicU64::new(0),
            query_count: AtomicU64::new(0),
        });
        let appends = stream::iter((0..options.rows).step_by(LOAD_BATCH_ROWS as usize)).map(|start| {
            tokio::spawn(
                run.clone().append_rows(run.allocate_rows(LOAD_BATCH_ROWS.min(options.rows - start))),
            )
        });
        let results = appends.buffered(LOAD_CONCURRENCY).map(|result| result.map_err(Error::internal)?);
        results.try_collect::<()>().await?;
        Arc::get_mut(&mut run).ok_or_else(|| Error::internal("an append outlived the load"))?.start =
            Instant::now();
        Ok(run)
    }

    /// Returns the CPU seconds of this process and of the nodes so far.
    pub fn read_cpu_seconds(&self) -> f64 {
        let process_ids = self.node_process_ids.iter().copied().chain([std::process::id()]);
        process_ids.filter_map(read_cpu_time).sum::<Duration>().as_secs_f64()
    }

    /// Runs one closed loop of queries on each of `clients`, and appends. Returns the phase's period.
    pub async fn run_phase(self: &Arc<Self>, clients: &[Client], phase: Phase) -> Result<Range<Duration>> {
        let start = self.start.elapsed();
        let regions = Arc::new(self.choose_regions(&phase));
        let last_query = self.query_count.load(SeqCst).saturating_add(phase.query_count);
        let mut analysts = JoinSet::new();
        for client in clients {
            let (run, client, phase, regions) =
                (self.clone(), client.clone(), phase.clone(), regions.clone());
            analysts.spawn(async move {
                let take_number = |count| (count < last_query).then_some(count + 1);
                while run.start.elapsed() - start < phase.duration
                    && let Ok(number) = run.query_count.fetch_update(SeqCst, SeqCst, take_number)
                {
                    run.run_query(&client, &phase, &regions, number).await?;
                }
                Result::<()>::Ok(())
            });
        }
        let (mut appends, mut queries) = (JoinSet::new(), std::pin::pin!(analysts.join_all()));
        let mut append_ticks =
            tokio::time::interval(Duration::from_secs_f64(1.0 / self.options.append_rate.max(1e-6)));
        let mut history_ticks = tokio::time::interval(HISTORY_POLL_INTERVAL);
        let results = loop {
            tokio::select! {
                results = &mut queries => break results,
                _ = append_ticks.tick() => drop(appends.spawn(self.clone().append_rows(self.allocate_rows(self.options.append_rows)))),
                _ = history_ticks.tick() => drop(appends.spawn(self.clone().update_write_meter())),
            }
        };
        let end = self.start.elapsed();
        results.into_iter().chain(appends.join_all().await).collect::<Result<()>>()?;
        self.clone().update_write_meter().await?;
        Ok(start..end)
    }

    fn allocate_rows(&self, row_count: u64) -> Range<u64> {
        let start = self.row_count.fetch_add(row_count, SeqCst);
        start..start + row_count
    }

    async fn append_rows(self: Arc<Self>, rows: Range<u64>) -> Result<()> {
        let batches = stream::iter([Ok(self.dataset.generate_batch(rows.clone()))]);
        let receipt =
            self.client.append(TABLE, batches, &AppendOptions::with_id(rows.start.to_string())).await?;
        self.appends.lock().push(AppendRecord {
            rows,
            version: receipt.version.0,
            container: receipt.container.0,
        });
        Ok(())
    }

    async fn update_write_meter(self: Arc<Self>) -> Result<()> {
        let mut meter = self.write_meter.lock().await;
        let snapshot = self.client.get_table_snapshot(TABLE).await?;
        for entry in snapshot.containers.iter() {
            let (container, version) = (entry.definition.id, entry.publication.version);
            let known_version = meter.versions.insert(container, version).unwrap_or_default();
            if known_version == version {
                continue;
            }
            for commit in self.client.get_container_history(&snapshot, container).await? {
                if commit.receipt.version <= known_version {
                    continue;
                }
                let byte_count = commit.receipt.byte_count;
                if commit.is_append {
                    meter.appended_bytes += byte_count;
                    continue;
                }
                meter.rewritten_bytes += byte_count;
                let kind =
                    commit.annotation.description.split(": ").nth(1).unwrap_or("merges and other commits");
                let totals = meter.changes.entry(kind.to_owned()).or_default();
                *totals = (totals.0 + 1, totals.1 + byte_count);
            }
        }
        Ok(())
    }

    fn draw_hot_row(&self, phase: &Phase, random: &mut ChaCha8Rng) -> u64 {
        let age = random.random_range(phase.hot_ages.clone()) * self.options.rows as f64;
        self.row_count.load(SeqCst).saturating_sub(age as u64 + 1)
    }

    fn choose_regions(&self, phase: &Phase) -> Vec<RecordBatch> {
        let mut random = ChaCha8Rng::seed_from_u64(self.options.seed ^ phase.region_seed << 32);
        let rows = std::iter::repeat_with(|| random.random_range(0..self.options.rows));
        let rows = rows.filter(|row| self.dataset.is_region_center(*row)).take(REGION_COUNT);
        rows.map(|row| self.dataset.generate_batch(row..row + 1)).collect()
    }

    async fn run_query(
        &self,
        client: &Client,
        phase: &Phase,
        regions: &[RecordBatch],
        number: u64,
    ) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(self.options.seed);
        random.set_stream(number);
        let position = phase.mix[random.random_range(0..phase.mix.len())];
        let template = &self.templates[position];
        let popularity = Zipf::new(regions.len() as f64, 1.0).map_err(Error::internal)?;
        let query = loop {
            let row = self.draw_hot_row(phase, &mut random);
            let rows = (
                &regions[random.sample(popularity) as usize - 1],
                &self.dataset.generate_batch(row..row + 1),
            );
            if let Some(query) = template.draw_query(TABLE, rows, &mut random)? {
                break query;
            }
        };
        let start = Instant::now();
        let mut result = client.sql(&query.sql, &SqlOptions::default()).await?;
        let batches = result.collect_batches().await?;
        let (latency, statistics) = (start.elapsed(), result.get_statistics());
        let mut hash_sum = 0u64;
        for batch in &batches {
            hash_sum = template.hash_rows(batch)?.into_iter().fold(hash_sum, u64::wrapping_add);
        }
        self.answers.lock().push(AnswerRecord {
            template: position,
            key_ranges: query.key_ranges,
            version: statistics.version.unwrap_or_default().0,
            row_count: batches.iter().map(|batch| batch.num_rows() as u64).sum(),
            hash_sum,
            rows_scanned: statistics.rows_scanned,
            end_time: self.start.elapsed(),
            latency,
        });
        Ok(())
    }
}
