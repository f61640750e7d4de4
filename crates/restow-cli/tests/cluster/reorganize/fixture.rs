//! A cluster with one table `t`, and the queries whose answers no reorganization may change.

use std::ops::Range;
use std::process::Output;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::util::pretty::pretty_format_batches;
use restow_client::{AppendOptions, Client, ContainerSnapshot, SqlOptions, TableOptions};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{ContainerId, TableSchema};
use serde_json::Value;

use crate::support::{run_restow, run_restow_json, start_cluster_with};

pub const SPLIT_WORLD: &str = "split t --columns x,y --box=-180,-90,180,90";

const PREDICATES: [&str; 8] = [
    "true",
    "k = 77",
    "k BETWEEN 100 AND 120",
    "k IN (11, 222, 333, 444, 9999)",
    "k IS NULL",
    "name = 'name-42' AND k > 200",
    "x BETWEEN 0 AND 90 AND y BETWEEN -45 AND 0",
    "(x >= 170 OR x <= -170) AND y IS NOT NULL",
];

/// Returns rows whose `n` is their number in `numbers`, spread evenly over the world.
pub fn create_rows(numbers: Range<i64>) -> RecordBatch {
    let spread = |number: i64, step: f64, extent: f64| Some(((number as f64 * step).fract() - 0.5) * extent);
    create_points(
        numbers.clone().map(|n| (spread(n, 0.754_877_666, 360.0), spread(n, 0.569_840_291, 180.0))),
        numbers.start,
    )
}

pub fn create_points(
    points: impl IntoIterator<Item = (Option<f64>, Option<f64>)>,
    first_number: i64,
) -> RecordBatch {
    let (x, y): (Vec<_>, Vec<_>) = points.into_iter().unzip();
    let numbers = first_number..first_number + x.len() as i64;
    let columns: [(&str, ArrayRef); 5] = [
        ("x", Arc::new(Float64Array::from(x))),
        ("y", Arc::new(Float64Array::from(y))),
        ("n", Arc::new(Int64Array::from_iter_values(numbers.clone()))),
        (
            "k",
            Arc::new(
                numbers.clone().map(|n| Some(n * 7919 % 500).filter(|k| *k > 9)).collect::<Int64Array>(),
            ),
        ),
        ("name", Arc::new(StringArray::from_iter_values(numbers.map(|n| format!("name-{}", n % 97))))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

pub async fn append_batch(client: &Client, table: &str, batch: RecordBatch) {
    let options = AppendOptions { id: rand::random::<u128>().to_string(), routing_key: None };
    client.append_reader(table, std::iter::once(Ok(batch)), &options).await.unwrap();
}

pub struct Fixture {
    pub cluster: ProcessCluster,
    pub client: Client,
}

impl Fixture {
    /// Appends `batch_count` batches of [`create_rows`] to one container.
    pub async fn start(batch_count: i64, batch_rows: i64) -> Self {
        Self::start_with(TableOptions::default(), batch_count, batch_rows).await
    }

    pub async fn start_with(options: TableOptions, batch_count: i64, batch_rows: i64) -> Self {
        let cluster =
            start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
        let fixture = Self { client: cluster.create_client(), cluster };
        let schema = TableSchema::from_arrow(&create_rows(0..1).schema()).unwrap();
        fixture.client.create_table("t", schema, options).await.unwrap();
        for index in 0..batch_count {
            fixture.append_batch(create_rows(index * batch_rows..(index + 1) * batch_rows)).await;
        }
        fixture
    }

    pub async fn append_batch(&self, batch: RecordBatch) {
        append_batch(&self.client, "t", batch).await;
    }

    /// Runs a command whose arguments contain no spaces, with `--json`.
    pub async fn run_command(&self, command: &str) -> Output {
        run_restow(&self.cluster, &command.split(' ').chain(["--json"]).collect::<Vec<_>>()).await
    }

    pub async fn run_successfully(&self, command: &str) -> Value {
        run_restow_json(&self.cluster, &command.split(' ').collect::<Vec<_>>()).await
    }

    pub async fn get_version(&self) -> u64 {
        self.client.get_table_snapshot("t").await.unwrap().version.0
    }

    pub async fn open_first_container(&self, table: &str) -> ContainerSnapshot {
        let table = self.client.get_table_snapshot(table).await.unwrap();
        self.client
            .open_container(&table, ContainerId(0), table.containers[0].publication.version)
            .await
            .unwrap()
    }

    /// Returns the formatted rows, and the number of rows scanned.
    pub async fn run_query(&self, query: &str, options: &SqlOptions) -> (String, u64) {
        let mut result = self.client.sql(query, options).await.unwrap();
        let batches = result.collect_batches().await.unwrap();
        (pretty_format_batches(&batches).unwrap().to_string(), result.get_statistics().rows_scanned)
    }

    /// Answers queries of every access path, and asserts that each equals its answer without pruning.
    pub async fn read_answers(&self, table: &str) -> Vec<String> {
        let mut answers = Vec::new();
        for predicate in PREDICATES {
            for output in ["count(*), sum(n), sum(n * k), max(name), sum(y), count(x)", "count(*), sum(n)"] {
                let query = format!("SELECT {output} FROM {table} WHERE {predicate}");
                let (answer, _) = self.run_query(&query, &SqlOptions::default()).await;
                let (expected, _) =
                    self.run_query(&query, &SqlOptions { no_index: true, ..SqlOptions::default() }).await;
                assert_eq!(answer, expected, "{query}");
                answers.push(answer);
            }
            let query = format!("SELECT * FROM {table} WHERE {predicate} LIMIT 20");
            answers.push(
                self.run_query(&format!("SELECT * FROM ({query}) ORDER BY n"), &SqlOptions::default())
                    .await
                    .0,
            );
        }
        answers
    }
}
