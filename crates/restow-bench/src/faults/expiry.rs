//! Appends to and queries a table whose containers expire within seconds. Its global indexes cover only some of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::stream;
use rand::Rng;
use restow_client::{SqlOptions, StatementCommit, TableOptions};
use restow_testkit::history::{Reply, Request};
use restow_types::{Result, TableSchema};

use super::global_indexes::IndexKeys;
use super::load::{Load, REQUEST_TIMEOUT, Worker};

const RETENTION_MS: u64 = 4000;
const BATCH_ROWS: u64 = 400;
const CONTAINER_ROWS: u64 = 3 * BATCH_ROWS;
/// So that the first indexes have several partitions.
const INITIAL_BATCH_COUNT: u64 = 30;
const INDEX_KEYS: [IndexKeys; 2] = [(&["position"], true), (&["position"], false)];
const MEAN_APPEND_INTERVAL_MS: u64 = 150;
const MEAN_READ_INTERVAL_MS: u64 = 15;
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) fn get_table_name(load: &Load) -> String {
    format!("{}_expiring", load.table)
}

fn create_rows(batch: u64) -> Result<RecordBatch> {
    let batches: ArrayRef = Arc::new(Int64Array::from_value(batch as i64, BATCH_ROWS as usize));
    let positions = Arc::new(Int64Array::from_iter_values(0..BATCH_ROWS as i64));
    Ok(RecordBatch::try_from_iter([("batch", batches), ("position", positions)])?)
}

pub(super) async fn create_table(worker: &Worker, write_streams: u32) -> Result<()> {
    let table = get_table_name(&worker.load);
    let schema = TableSchema::from_arrow(&create_rows(0)?.schema())?;
    let options = TableOptions {
        write_streams,
        container_rows: CONTAINER_ROWS,
        retention_ms: Some(RETENTION_MS),
        ..TableOptions::default()
    };
    worker.client.create_table(&table, schema, options).await?;
    for _ in 0..INITIAL_BATCH_COUNT {
        worker.append_expiring_batch(worker.load.allocate_id(), REQUEST_TIMEOUT).await?;
    }
    worker.create_global_indexes(&table, &INDEX_KEYS).await
}

pub(super) async fn run_appends(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_APPEND_INTERVAL_MS).await {
        let batch = worker.load.allocate_id();
        // The checker needs the receipt of every append, so none is given up.
        let mut timeout = worker.choose_timeout(0.1);
        while worker.append_expiring_batch(batch, timeout).await.is_err() {
            timeout = REQUEST_TIMEOUT;
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

pub(super) async fn run_reads(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_READ_INTERVAL_MS).await {
        let random = &mut worker.random;
        let start = random.random_range(0..BATCH_ROWS);
        let end = if random.random() { start + 1 } else { random.random_range(start + 1..=BATCH_ROWS) };
        let options = SqlOptions { no_index: random.random_bool(0.1), ..SqlOptions::default() };
        let is_grouped = random.random();
        let lists_containers = random.random_bool(0.3);
        _ = worker.read_expiring_rows(start..end, is_grouped, options).await;
        if lists_containers {
            _ = worker.list_expiring_containers().await;
        }
    }
}

impl Worker {
    async fn append_expiring_batch(&self, batch: u64, timeout: Duration) -> Result<Reply> {
        let call = async {
            let commit = StatementCommit::new(Some(batch.to_string()));
            let rows = stream::iter([create_rows(batch)]);
            let client = self.client.with_timeout(timeout);
            let receipt = client.append_with_commit(&get_table_name(&self.load), rows, &commit).await?;
            Ok(Reply::ExpiringAppended { version: receipt.version.0, container: receipt.container.0 })
        };
        let request = Request::AppendExpiring { batch, row_count: BATCH_ROWS, retention_ms: RETENTION_MS };
        self.record_timed_operation(request, timeout, call).await
    }

    /// With `is_grouped` the nodes aggregate, and otherwise they return each row.
    async fn read_expiring_rows(
        &self,
        positions: Range<u64>,
        is_grouped: bool,
        options: SqlOptions,
    ) -> Result<Reply> {
        let filter = match positions.end - positions.start {
            1 => format!("position = {}", positions.start),
            _ => format!("position >= {} AND position < {}", positions.start, positions.end),
        };
        let source = format!("{} WHERE {filter}", get_table_name(&self.load));
        let query = match is_grouped {
            true => format!("SELECT batch, count(*), sum(position) FROM {source} GROUP BY batch"),
            false => format!("SELECT batch, 1::BIGINT, position FROM {source}"),
        };
        let call = async {
            let mut result = self.client.with_timeout(REQUEST_TIMEOUT).sql(&query, &options).await?;
            let mut totals: BTreeMap<u64, (u64, u64)> = BTreeMap::new();
            for rows in result.collect_batches().await? {
                let get_value =
                    |column: usize, row| rows.column(column).as_primitive::<Int64Type>().value(row);
                for row in 0..rows.num_rows() {
                    let (count, sum) = totals.entry(get_value(0, row) as u64).or_default();
                    *count += get_value(1, row) as u64;
                    *sum += get_value(2, row) as u64;
                }
            }
            let summary = result.get_scan_summary();
            let has_expired_rows = totals.keys().next().is_some_and(|batch| *batch > INITIAL_BATCH_COUNT);
            let uses_both_paths = summary.partitions_scanned > 0 && summary.containers_scanned > 0;
            let path = "answers from partitions and containers after an expiry";
            self.load.add_coverage(path, (uses_both_paths && has_expired_rows).into());
            let batches = totals.into_iter().map(|(batch, (count, sum))| (batch, count, sum)).collect();
            Ok(Reply::ExpiringRead {
                version: result.get_statistics().version.unwrap_or_default().0,
                batches,
            })
        };
        self.record_operation(Request::ReadExpiring { positions }, call).await
    }

    async fn list_expiring_containers(&self) -> Result<Reply> {
        let call = async {
            let client = self.client.with_timeout(REQUEST_TIMEOUT);
            let snapshot = client.get_table_snapshot(&get_table_name(&self.load)).await?;
            let containers = snapshot.containers.iter().map(|entry| entry.definition.id.0).collect();
            Ok(Reply::ExpiringListed { version: snapshot.version.0, containers })
        };
        self.record_operation(Request::ListExpiring, call).await
    }
}
