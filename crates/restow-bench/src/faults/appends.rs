//! Appenders that time out, retry, race their own retries, reuse ids and give up.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use futures::stream;
use rand::Rng;
use rand::seq::IndexedRandom;
use restow_client::{AppendOptions, ErrorKind};
use restow_testkit::history::{Receipt, Reply, Request, Row};
use restow_types::Result;

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_APPEND_INTERVAL_MS: u64 = 60;
const MEAN_ABANDONED_APPEND_INTERVAL_MS: u64 = 1000;

pub(super) fn generate_batch(batch: u64, row_count: u64) -> Result<RecordBatch> {
    let rows: Vec<_> = (0..row_count).map(|position| Row::generate(batch, position)).collect();
    let collect_integers =
        |get: fn(&Row) -> Option<i64>| Arc::new(Int64Array::from_iter(rows.iter().map(get))) as ArrayRef;
    let collect_floats =
        |get: fn(&Row) -> f64| Arc::new(Float64Array::from_iter_values(rows.iter().map(get))) as ArrayRef;
    let payloads =
        StringArray::from_iter_values(rows.iter().map(|row| String::from_utf8_lossy(&row.payload)));
    let columns = [
        ("batch", collect_integers(|row| Some(row.batch))),
        ("position", collect_integers(|row| Some(row.position))),
        ("value", collect_integers(|row| Some(row.value))),
        ("key", collect_integers(|row| row.key)),
        ("category", collect_integers(|row| Some(row.category))),
        ("x", collect_floats(|row| row.x)),
        ("y", collect_floats(|row| row.y)),
        ("payload", Arc::new(payloads)),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))?)
}

pub(super) fn convert_receipt(receipt: restow_client::Receipt) -> Reply {
    Reply::Committed(Receipt {
        version: receipt.version.0,
        container: receipt.container.0,
        container_version: receipt.container_version.0,
        row_count: receipt.row_count,
    })
}

impl Worker {
    pub async fn append_batch(&self, batch: u64, row_count: u64, timeout: Duration) -> Result<Reply> {
        let call = self.send_rows(batch, row_count, timeout);
        let result = self.record_timed_operation(Request::Append { batch, row_count }, timeout, call).await;
        match &result {
            Ok(_) => {
                self.load.unresolved_batches.lock().remove(&batch);
                self.load.acknowledged_append_count.fetch_add(1, Ordering::Relaxed);
            }
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                self.load.unresolved_batches.lock().insert(batch, row_count);
            }
            Err(_) => {}
        }
        result
    }

    async fn send_rows(&self, batch: u64, row_count: u64, timeout: Duration) -> Result<Reply> {
        if self.load.inserted_batches.lock().contains(&batch) {
            return Box::pin(self.insert_rows(batch, row_count, timeout)).await;
        }
        let rows = stream::iter([generate_batch(batch, row_count)]);
        let options = AppendOptions::with_id(batch.to_string());
        self.client.with_timeout(timeout).append(&self.load.table, rows, &options).await.map(convert_receipt)
    }

    fn choose_row_count(&mut self) -> u64 {
        let max_row_count = match self.random.random_range(0..100) {
            0 => 20_000,
            1..10 => 2000,
            _ => 200,
        };
        self.random.random_range(1..=max_row_count)
    }
}

/// Retries each append until it is acknowledged, and sometimes again much later.
pub(super) async fn run_appends(mut worker: Worker) {
    let second_client = worker.load.create_worker(&worker.name.replace("append", "retry"));
    let mut acknowledged = Vec::new();
    while worker.wait_for_next_request(MEAN_APPEND_INTERVAL_MS).await {
        let batch = worker.load.allocate_id();
        let row_count = worker.choose_row_count();
        loop {
            let timeout = worker.choose_timeout(0.15);
            let races_retry = worker.random.random_bool(0.05);
            let retry =
                async { races_retry && second_client.append_batch(batch, row_count, timeout).await.is_ok() };
            if tokio::join!(worker.append_batch(batch, row_count, timeout), retry).0.is_ok() {
                acknowledged.push((batch, row_count));
                break;
            }
            if !worker.wait_for_next_request(MEAN_APPEND_INTERVAL_MS / 4).await {
                return;
            }
        }
        let Some(&(batch, row_count)) = acknowledged.choose(&mut worker.random) else { continue };
        match worker.random.random_range(0..100) {
            0..10 => _ = worker.append_batch(batch, row_count, REQUEST_TIMEOUT).await,
            10..13 => {
                let call = worker.send_rows(batch, row_count + 1, REQUEST_TIMEOUT);
                _ = second_client.record_operation(Request::ReuseId { batch }, call).await;
            }
            _ => {}
        }
    }
}

/// Sends each append once, with a short timeout. One that is rejected must never appear, and the final check
/// resolves those of unknown outcome.
pub(super) async fn run_abandoned_appends(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_ABANDONED_APPEND_INTERVAL_MS).await {
        let row_count = worker.choose_row_count();
        let timeout = worker.choose_timeout(1.0);
        _ = worker.append_batch(worker.load.allocate_id(), row_count, timeout).await;
    }
}
