//! Readers. Each result is reduced to the digest that the checker recomputes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use futures::TryStreamExt;
use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use restow_client::{ExchangePolicy, SqlOptions, SqlResult};
use restow_testkit::history::{
    Answer, Filter, KEY_COUNT, NULL_CELL, Output, Query, Reply, Request, Row, TOP_ROW_COUNT, hash_cells,
    hash_text,
};
use restow_types::{Error, Result, TableVersion};

use super::load::{REQUEST_TIMEOUT, Worker};

/// Filters repeat, so that caches are used.
const FILTER_COUNT_PER_KIND: usize = 5;
const MEAN_INTERACTIVE_INTERVAL_MS: u64 = 40;
const MEAN_UNOPTIMIZED_INTERVAL_MS: u64 = 300;
const MEAN_EXCHANGE_INTERVAL_MS: u64 = 500;
const MEAN_SLOW_SCAN_INTERVAL_MS: u64 = 1000;
const MEAN_VERSION_READ_INTERVAL_MS: u64 = 400;
const MEAN_BURST_INTERVAL_MS: u64 = 10_000;
const BURST_CLIENT_COUNT: usize = 8;
const BURST_QUERIES_PER_CLIENT: usize = 50;
const SLOW_PROGRAM_ROW_COUNT: i64 = 1000;
/// Nodes reject a query that they expect to miss its deadline.
const BURST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SCAN_PAUSE: Duration = Duration::from_secs(30);
const PROGRAM: &str =
    r#"(module (func (export "filter") (param f64 f64) (result i32) (f64.gt (local.get 0) (local.get 1))))"#;
/// Loops, and then keeps every row.
const SLOW_PROGRAM: &str = r#"(module (func (export "filter") (param i64 i64) (result i32) (local $index i32)
    (loop $again (br_if $again (i32.lt_u
        (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 20000))))
    (i32.const 1)))"#;
pub(super) const OUTPUTS: [Output; 6] =
    [Output::Rows, Output::Keys, Output::Count, Output::UnionCount, Output::Groups, Output::Top];

pub(super) fn generate_filters(random: &mut impl Rng) -> Vec<Filter> {
    let mut filters = vec![Filter::All, Filter::KeyIsNull];
    for _ in 0..FILTER_COUNT_PER_KIND {
        let key = random.random_range(0..KEY_COUNT);
        let batch = random.random_range(2..3000);
        let (x, y) = (random.random_range(-180..180), random.random_range(-90..90));
        filters.extend([
            Filter::Key(key),
            Filter::Value(Row::generate(batch as u64 / 8, 0).value),
            Filter::KeyRange(key / 2, key / 2 + 5),
            Filter::BatchRange(batch, batch + 40),
            Filter::Region { x: (x, x + 20), y: (y, y + 10) },
            Filter::Program { min_x: x, y: (y, y + 1) },
        ]);
    }
    filters
}

fn format_sql(table: &str, query: &Query) -> String {
    let format_range = |column, (min, max): (i32, i32)| format!("{column} BETWEEN {min} AND {max}");
    let source = match query.filter {
        Filter::All => table.to_owned(),
        Filter::Key(key) => format!("{table} WHERE key = {key}"),
        Filter::Value(value) => format!("{table} WHERE value = {value}"),
        Filter::KeyIsNull => format!("{table} WHERE key IS NULL"),
        Filter::KeyRange(min, max) => format!("{table} WHERE key BETWEEN {min} AND {max}"),
        Filter::BatchRange(min, max) => format!("{table} WHERE batch >= {min} AND batch <= {max}"),
        Filter::Region { x, y } => {
            format!("{table} WHERE {} AND {}", format_range("x", x), format_range("y", y))
        }
        Filter::Position(position) => format!("{table} WHERE position = {position}"),
        Filter::Area { max_position, values: (min, max) } => {
            format!("{table} WHERE position <= {max_position} AND value BETWEEN {min} AND {max}")
        }
        Filter::Program { min_x, y } => {
            format!("{table} WHERE is_above(x, {min_x}.0) AND {}", format_range("y", y))
        }
        // The random argument defeats the nodes' filter caches.
        Filter::SlowProgram { batch, row_count } => format!(
            "{table} WHERE batch = {batch} AND position < {row_count} AND is_slow(position, {})",
            rand::random::<u32>()
        ),
    };
    match query.output {
        Output::Rows => {
            format!("SELECT batch, position, value, key, category, x, y, payload, _row_id FROM {source}")
        }
        Output::Keys => format!("SELECT key, value FROM {source}"),
        Output::Count => format!("SELECT count(*) FROM {source}"),
        Output::UnionCount => {
            format!("SELECT count(*) FROM (SELECT value FROM {source} UNION ALL SELECT value FROM {source})")
        }
        Output::Groups => {
            format!(
                "SELECT category, count(*), sum(position), sum(x), max(value) FROM {source} GROUP BY category"
            )
        }
        // A duplicated or a missing row changes the ranks, and so the rows that the join pairs.
        Output::RankedGroups => format!(
            "WITH ranked AS (SELECT *, row_number() OVER (ORDER BY key) AS rank, count(*) OVER () AS total FROM {source}) \
             SELECT a.category, count(*), sum(b.position), sum(a.x), max(b.value) FROM ranked a \
             FULL JOIN ranked b ON a.rank = b.rank AND a.rank <= b.total GROUP BY 1"
        ),
        Output::StagedGroups => format!(
            "WITH ranked AS (SELECT *, row_number() OVER (PARTITION BY batch) AS rank FROM {source}) \
             SELECT a.category, count(*), sum(b.position), sum(a.x), max(b.value) FROM ranked a \
             FULL JOIN ranked b ON a.batch = b.batch AND a.rank = b.rank GROUP BY 1"
        ),
        Output::Top => format!("SELECT value FROM {source} ORDER BY value DESC LIMIT {TOP_ROW_COUNT}"),
    }
}

/// Returns the cells of each column.
fn convert_columns(batch: &RecordBatch) -> Result<Vec<Vec<u64>>> {
    fn convert_values<T>(values: impl Iterator<Item = Option<T>>, convert: impl Fn(T) -> u64) -> Vec<u64> {
        values.map(|value| value.map_or(NULL_CELL, &convert)).collect()
    }
    let convert_column = |column: &dyn Array| match column.data_type() {
        DataType::Int64 => Ok(convert_values(column.as_primitive::<Int64Type>().iter(), i64::cast_unsigned)),
        DataType::Float64 => Ok(convert_values(column.as_primitive::<Float64Type>().iter(), f64::to_bits)),
        DataType::Utf8 => {
            Ok(convert_values(column.as_string::<i32>().iter(), |text| hash_text(text.as_bytes())))
        }
        other => Err(Error::internal(format!("a result column has the type {other}"))),
    };
    batch.columns().iter().map(|column| convert_column(column)).collect()
}

fn get_version(result: &SqlResult) -> Result<u64> {
    Ok(result.get_statistics().version.ok_or_else(|| Error::internal("the result has no version"))?.0)
}

impl Worker {
    /// Stops reading for `pause` after the first batch.
    pub async fn run_query(&self, query: Query, timeout: Duration, pause: Duration) -> Result<Reply> {
        let call = async {
            let Query { no_pushdown, no_index, .. } = query;
            let at_version = query.at_version.map(TableVersion);
            let mut options = SqlOptions { no_pushdown, no_index, at_version, ..SqlOptions::default() };
            match query.filter {
                Filter::Program { .. } => options.add_program("is_above", PROGRAM.as_bytes())?,
                Filter::SlowProgram { .. } => options.add_program("is_slow", SLOW_PROGRAM.as_bytes())?,
                _ => {}
            }
            let client = self.client.with_timeout(timeout);
            let mut result = client.sql(&format_sql(&self.load.table, &query), &options).await?;
            let mut answer = Answer::default();
            let mut row_ids = Answer::default();
            while let Some(batch) = result.try_next().await? {
                if answer.row_count == 0 && !pause.is_zero() {
                    self.load.sleep_while_running(pause).await;
                }
                let mut columns = convert_columns(&batch)?;
                let row_id_column = columns.pop_if(|_| query.output == Output::Rows);
                for index in 0..batch.num_rows() {
                    let rank = (query.output == Output::Top).then_some(answer.row_count);
                    let hash = hash_cells(columns.iter().map(|cells| cells[index]).chain(rank));
                    answer.add_row(hash);
                    row_id_column.iter().for_each(|cells| row_ids.add_row(hash_cells([hash, cells[index]])));
                }
                // The proxies share this runtime.
                tokio::task::yield_now().await;
            }
            let summary = result.get_scan_summary();
            self.load.add_coverage("pages from read caches", summary.read_cache_request_count);
            self.load
                .add_coverage("pages filtered locally after a rejection", summary.fallback_request_count);
            self.load.add_coverage("pages repeated after a failure", summary.retry_count);
            self.load.add_coverage("answers from global indexes", (summary.partitions_scanned > 0).into());
            let uses_both_paths = summary.partitions_scanned > 0 && summary.containers_scanned > 0;
            self.load.add_coverage("answers from partitions and containers", uses_both_paths.into());
            self.load.add_coverage("answers from exchanges", (summary.exchange_task_count > 0).into());
            self.load.add_coverage("replies trimmed to an earlier version", summary.trimmed_reply_count);
            self.load.add_coverage("hedged pages", summary.hedged_request_count);
            Ok(Reply::Answered { version: get_version(&result)?, answer, row_id_checksum: row_ids.checksum })
        };
        self.record_timed_operation(Request::Query(query.clone()), timeout, call).await
    }

    pub async fn count_batches(&self) -> Result<Reply> {
        let call = async {
            let statement = format!("SELECT batch, count(*) FROM {} GROUP BY batch", self.load.table);
            let mut result = self.client.sql(&statement, &SqlOptions::default()).await?;
            let mut row_counts = Vec::new();
            while let Some(batch) = result.try_next().await? {
                let columns = convert_columns(&batch)?;
                row_counts.extend(columns[0].iter().copied().zip(columns[1].iter().copied()));
            }
            Ok(Reply::Counted { version: get_version(&result)?, row_counts })
        };
        self.record_operation(Request::CountBatches, call).await
    }

    /// Returns a query with a small result.
    pub fn choose_query(&mut self) -> Query {
        let filter = *self.load.filters.choose(&mut self.random).unwrap_or(&Filter::All);
        let output = match OUTPUTS[self.random.random_range(0..OUTPUTS.len())] {
            Output::Rows | Output::Keys | Output::UnionCount if filter == Filter::All => Output::Count,
            output => output,
        };
        let known_version = self.load.known_version.load(Ordering::Relaxed);
        let max_age = if self.random.random_bool(0.5) { known_version.min(5) } else { known_version };
        let at_version =
            self.random.random_bool(0.1).then(|| known_version - self.random.random_range(0..=max_age));
        Query { filter, output, at_version, no_pushdown: false, no_index: false }
    }
}

pub(super) async fn run_interactive_queries(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_INTERACTIVE_INTERVAL_MS).await {
        let query = worker.choose_query();
        _ = worker.run_query(query, REQUEST_TIMEOUT, Duration::ZERO).await;
        // A new client has no cached version and no leader hint.
        if worker.random.random_bool(0.02) {
            worker.client = worker.load.create_worker(&worker.name).client;
        }
    }
}

/// Overloads the replicas of one container, so that queries are rejected, or go to read caches or to the client.
pub(super) async fn run_bursts(mut worker: Worker) {
    let clients = (1..=BURST_CLIENT_COUNT).map(|index| worker.load.create_worker(&format!("burst-{index}")));
    let clients: Vec<_> = clients.collect();
    while worker.wait_for_next_request(MEAN_BURST_INTERVAL_MS).await {
        let batch = worker.random.random_range(0..2);
        // The first reads many pages, and the second fills the queues, which local filtering needs.
        let filters = [
            Filter::BatchRange(batch, batch),
            Filter::SlowProgram { batch, row_count: SLOW_PROGRAM_ROW_COUNT },
        ];
        let filter = filters[worker.random.random_range(0..filters.len())];
        let create_query = |_| Query { filter, output: Output::Groups, ..worker.choose_query() };
        let queries: Vec<_> = (0..BURST_CLIENT_COUNT * BURST_QUERIES_PER_CLIENT).map(create_query).collect();
        let calls = clients.iter().cycle().zip(queries);
        join_all(calls.map(|(client, query)| client.run_query(query, BURST_TIMEOUT, Duration::ZERO))).await;
    }
}

pub(super) async fn run_version_reads(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_VERSION_READ_INTERVAL_MS).await {
        let call = async {
            let table =
                worker.client.with_timeout(REQUEST_TIMEOUT).get_table_snapshot(&worker.load.table).await?;
            let relay = worker.client.get_version_relay(table.id);
            worker.load.add_coverage("versions from relays", relay.is_some().into());
            Ok(Reply::VersionRead { version: table.version.0 })
        };
        _ = worker.record_operation(Request::ReadVersion, call).await;
    }
}

/// Runs queries without pushdown, without indexes, or without both.
pub(super) async fn run_unoptimized_queries(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_UNOPTIMIZED_INTERVAL_MS).await {
        let (no_pushdown, no_index) =
            [(true, false), (false, true), (true, true)][worker.random.random_range(0..3)];
        let query = Query { no_pushdown, no_index, ..worker.choose_query() };
        _ = worker.run_query(query, REQUEST_TIMEOUT, Duration::ZERO).await;
    }
}

/// Runs groupings, windows and joins on the nodes, however small they are.
pub(super) async fn run_exchanges(mut worker: Worker) {
    worker.client = worker.client.with_exchange_policy(ExchangePolicy::Always);
    while worker.wait_for_next_request(MEAN_EXCHANGE_INTERVAL_MS).await {
        let output = if worker.random.random_bool(0.5) { Output::Groups } else { Output::StagedGroups };
        let query = Query { output, ..worker.choose_query() };
        _ = worker.run_query(query.clone(), REQUEST_TIMEOUT, Duration::ZERO).await;
        if output == Output::StagedGroups {
            let query = Query { output: Output::RankedGroups, ..query };
            _ = worker.run_query(query, REQUEST_TIMEOUT, Duration::ZERO).await;
        }
    }
}

/// Reads the whole table with a pause, which outlasts the version retention in about half of the scans.
pub(super) async fn run_slow_scans(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_SLOW_SCAN_INTERVAL_MS).await {
        _ = worker.count_batches().await;
        let pause =
            worker.load.version_retention.mul_f64(worker.random.random_range(0.2..2.2)).min(MAX_SCAN_PAUSE);
        let no_pushdown = worker.random.random_bool(0.3);
        let query = Query { filter: Filter::All, output: Output::Rows, no_pushdown, ..worker.choose_query() };
        _ = worker.run_query(query, Duration::MAX, pause).await;
    }
}
