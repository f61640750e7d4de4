//! Lets the load generators wait for each other and share values, through a table.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, StringArray};
use futures::stream;
use restow_client::{AppendOptions, Client, SqlOptions, TableOptions};
use restow_types::{Error, Result, TableSchema, deserialize, serialize};
use restow_wait::Polling;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Options;
use crate::systems::is_transient;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Exchange {
    client: Client,
    table: String,
    run: String,
    generator_index: usize,
    generator_count: usize,
    timeout: Duration,
}

/// Each of `rows` is a step and a value.
fn create_batch(rows: &[(String, Vec<u8>)]) -> Result<RecordBatch> {
    let columns: [(_, ArrayRef); 2] = [
        ("step", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.0)))),
        ("value", Arc::new(BinaryArray::from_iter_values(rows.iter().map(|row| &row.1)))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

impl Exchange {
    pub async fn open(client: Client, options: &Options) -> Result<Self> {
        let table = format!("{}_exchange", options.table);
        let schema = TableSchema::from_arrow(&create_batch(&[])?.schema())?;
        client.create_table_if_missing(&table, schema, TableOptions::default()).await?;
        let generator_index = options.generator_index;
        let generator_count = options.generators;
        let stress_duration =
            options.stress_delay.map_or(Duration::ZERO, |delay| delay + options.scan_duration);
        let timeout = options.step_timeout + stress_duration;
        let exchange =
            Self { client, table, run: options.run.clone(), generator_index, generator_count, timeout };
        let step = quote_string(&format!("{}/start", exchange.run));
        // No generator passes the first step before all have made this check.
        let earlier_steps = exchange.select_rows("step", &format!("step = {step}")).await?;
        if earlier_steps.iter().any(|batch| batch.num_rows() > 0) {
            let run = exchange.run;
            return Err(Error::invalid_input(format!(
                "an earlier run has the name {run:?}; pass another --run"
            )));
        }
        exchange.gather("open", &()).await?;
        Ok(exchange)
    }

    /// Repeats `attempt` until it gives a value, through any failure that a fault can explain.
    pub async fn wait_for_value<T>(
        &self,
        step: &str,
        attempt: impl AsyncFn() -> Result<Option<T>>,
    ) -> Result<T> {
        let poll = async || match attempt().await {
            Err(error) if is_transient(&error) => Ok(None),
            result => result.map_err(|error| error.with_context(format_args!("step {step}"))),
        };
        let polling = Polling { timeout: self.timeout, interval: POLL_INTERVAL };
        polling.wait_for_value(&format!("step {step} has ended on every generator"), poll).await
    }

    /// Waits until every generator has reached `step` of this run, and returns their values in any order.
    pub async fn gather<T: Serialize + DeserializeOwned>(&self, step: &str, value: &T) -> Result<Vec<T>> {
        self.append_and_wait(step, value).await
    }

    /// Like [`Self::gather`], but returns the values by the index of their generator.
    pub async fn gather_in_order<T: Serialize + DeserializeOwned>(
        &self,
        step: &str,
        value: &T,
    ) -> Result<Vec<T>> {
        let mut values: Vec<(usize, T)> = self.append_and_wait(step, &(self.generator_index, value)).await?;
        values.sort_by_key(|(index, _)| *index);
        Ok(values.into_iter().map(|(_, value)| value).collect())
    }

    async fn append_and_wait<T: DeserializeOwned>(
        &self,
        step: &str,
        value: &impl Serialize,
    ) -> Result<Vec<T>> {
        let step = format!("{}/{step}", self.run);
        self.append_rows(&step, &[(step.clone(), serialize(value))]).await?;
        self.wait_for_values(&step).await
    }

    /// Sends each generator the one of `values` that has its index. Returns what all have sent to this one.
    pub async fn scatter<T: Serialize + DeserializeOwned>(&self, step: &str, values: &[T]) -> Result<Vec<T>> {
        let step = format!("{}/{step}", self.run);
        let rows =
            values.iter().enumerate().map(|(index, value)| (format!("{step}/{index}"), serialize(value)));
        self.append_rows(&step, &Vec::from_iter(rows)).await?;
        self.wait_for_values(&format!("{step}/{}", self.generator_index)).await
    }

    async fn append_rows(&self, step: &str, rows: &[(String, Vec<u8>)]) -> Result<()> {
        let batch = create_batch(rows)?;
        let options = AppendOptions::with_id(format!("{step}/{}", self.generator_index));
        let append = async || {
            self.client.append(&self.table, stream::iter([Ok(batch.clone())]), &options).await.map(Some)
        };
        self.wait_for_value(step, append).await.map(drop)
    }

    async fn wait_for_values<T: DeserializeOwned>(&self, step: &str) -> Result<Vec<T>> {
        let filter = format!("step = {}", quote_string(step));
        let count_values = async || {
            let batches = self.select_rows("step", &filter).await?;
            Ok((batches.iter().map(RecordBatch::num_rows).sum::<usize>() >= self.generator_count)
                .then_some(()))
        };
        self.wait_for_value(step, count_values).await?;
        self.read_values(&filter).await
    }

    /// Returns the values of every run's steps that end in `suffix`.
    pub async fn read_earlier_values<T: DeserializeOwned>(&self, suffix: &str) -> Result<Vec<T>> {
        self.read_values(&format!("ends_with(step, {})", quote_string(suffix))).await
    }

    async fn read_values<T: DeserializeOwned>(&self, filter: &str) -> Result<Vec<T>> {
        let batches =
            self.wait_for_value(filter, async || self.select_rows("value", filter).await.map(Some)).await?;
        batches
            .iter()
            .flat_map(|batch| batch.column(0).as_binary::<i32>().iter().flatten())
            .map(deserialize)
            .collect()
    }

    async fn select_rows(&self, column: &str, filter: &str) -> Result<Vec<RecordBatch>> {
        let query = format!("SELECT {column} FROM \"{}\" WHERE {filter}", self.table.replace('"', "\"\""));
        self.client.sql(&query, &SqlOptions::default()).await?.collect_batches().await
    }
}

fn quote_string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
