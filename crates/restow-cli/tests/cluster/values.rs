//! A table of one integer column, whose rows identify the append that wrote them.

use std::fmt::Debug;
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::ipc::reader::StreamReader;
use parquet::arrow::ArrowWriter;
use restow_client::{AppendOptions, Client, Receipt, Result, TableOptions};
use restow_testkit::ProcessCluster;
use restow_types::{TableId, TableSchema};

use crate::support::{assert_exit_code, run_restow};

pub const TABLE: &str = "events";

pub fn create_batch(values: impl IntoIterator<Item = i64>) -> RecordBatch {
    RecordBatch::try_from_iter([("value", Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)])
        .unwrap()
}

pub fn get_schema() -> TableSchema {
    TableSchema::from_arrow(&create_batch(0..0).schema()).unwrap()
}

pub async fn create_table(client: &Client, container_rows: u64) -> TableId {
    client
        .create_table(
            TABLE,
            get_schema(),
            TableOptions { container_rows, write_streams: 1, ..TableOptions::default() },
        )
        .await
        .unwrap()
        .id
}

pub async fn append_values(
    client: &Client,
    values: impl IntoIterator<Item = i64> + Debug,
) -> Result<Receipt> {
    let options = AppendOptions { id: format!("{values:?}"), routing_key: None };
    client.append_reader(TABLE, std::iter::once(Ok(create_batch(values))), &options).await
}

/// Appends `values` in batches of 10.
pub async fn append_batches(client: &Client, values: Range<i64>) {
    for start in values.step_by(10) {
        append_values(client, start..start + 10).await.unwrap();
    }
}

/// Asserts that a new client process reads exactly `expected`, each value once.
pub async fn assert_values(cluster: &ProcessCluster, expected: Range<i64>) {
    let output =
        run_restow(cluster, &["sql", &format!("SELECT value FROM {TABLE}"), "--format", "arrow"]).await;
    assert_exit_code(&output, 0);
    let mut values = Vec::new();
    for batch in StreamReader::try_new(&output.stdout[..], None).unwrap() {
        values.extend_from_slice(batch.unwrap().column(0).as_primitive::<Int64Type>().values());
    }
    values.sort_unstable();
    assert_eq!(values, expected.collect::<Vec<_>>());
}

pub fn write_parquet_file(path: &Path, batch: &RecordBatch) {
    let mut writer = ArrowWriter::try_new(File::create(path).unwrap(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.close().unwrap();
}
