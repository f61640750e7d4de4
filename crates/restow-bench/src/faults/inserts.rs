//! Appends batches by `INSERT ... SELECT` from another table, with blocks that the nodes sort and encode.

use std::time::Duration;

use futures::stream;
use rand::Rng;
use restow_client::{AppendOptions, ExchangePolicy, SqlOptions, StatementCommit, TableOptions};
use restow_testkit::history::{Reply, Request};
use restow_types::{Error, Result};

use super::appends::{convert_receipt, generate_batch};
use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_INSERT_INTERVAL_MS: u64 = 400;
const MEAN_RETRY_INTERVAL_MS: u64 = 20;
/// Such a batch has dozens of ranges, and a block for each slice of them.
const MAX_ROW_COUNT: u64 = 2000;
const COLUMNS: &str = "batch, position, value, key, category, x, y, payload";

impl Worker {
    async fn add_source_rows(&self, batch: u64, row_count: u64) -> Result<()> {
        let client = self.client.with_timeout(REQUEST_TIMEOUT);
        let source = format!("{}_source", self.load.table);
        let rows = generate_batch(batch, row_count)?;
        client.create_table_for_append(&source, &rows.schema(), TableOptions::default()).await?;
        client
            .append(&source, stream::iter([Ok(rows)]), &AppendOptions::with_id(batch.to_string()))
            .await
            .map(drop)
    }

    /// The source has the rows of `batch`.
    pub async fn insert_rows(&self, batch: u64, row_count: u64, timeout: Duration) -> Result<Reply> {
        let table = &self.load.table;
        let statement = format!(
            "INSERT INTO {table} ({COLUMNS}) SELECT * FROM {table}_source WHERE batch = {batch} AND position < {row_count} ORDER BY position"
        );
        let commit = StatementCommit::new(Some(batch.to_string()));
        let client = self.client.with_timeout(timeout).with_exchange_policy(ExchangePolicy::Always);
        let summary =
            client.sql_with_commit(&statement, &SqlOptions::default(), &commit).await?.get_scan_summary();
        let is_from_nodes = summary.exchange_task_count > 0 && summary.bytes_received == 0;
        self.load.add_coverage("inserts of blocks from nodes", is_from_nodes.into());
        commit.get_receipt().map(convert_receipt).ok_or_else(|| Error::internal("the INSERT has no receipt"))
    }
}

/// Retries each statement until it is acknowledged, and then once more or with another statement.
pub(super) async fn run_inserts(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_INSERT_INTERVAL_MS).await {
        let batch = worker.load.allocate_id();
        let row_count = worker.random.random_range(1..=MAX_ROW_COUNT);
        if worker.add_source_rows(batch, row_count).await.is_err() {
            continue;
        }
        worker.load.inserted_batches.lock().insert(batch);
        loop {
            let timeout = worker.choose_timeout(0.3);
            if worker.append_batch(batch, row_count, timeout).await.is_ok() {
                break;
            }
            if !worker.wait_for_next_request(MEAN_RETRY_INTERVAL_MS).await {
                return;
            }
        }
        if worker.random.random_bool(0.5) {
            _ = worker.append_batch(batch, row_count, REQUEST_TIMEOUT).await;
        } else {
            let call = worker.insert_rows(batch, row_count + 1, REQUEST_TIMEOUT);
            _ = worker.record_operation(Request::ReuseId { batch }, call).await;
        }
    }
}
