//! Brings the table to a prefix of the generator's rows that has at least `--rows`.
//!
//! The generators append consecutive batches in turn, and no batch is sent far ahead of the table's rows. So the rows
//! arrive nearly in order, and each container has one period of time.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use restow_client::TableSnapshot;
use restow_types::{Error, Result};

use super::Generator;
use super::appends::{AppendPlan, PLAN_STEP_SUFFIX};
use super::phase::Phase;
use crate::harness::get_append_id;
use crate::oracle::AppendRecord;
use crate::print_progress;
use crate::systems::System;

/// Streams fill unevenly, so each of their containers is loaded in about this many appends.
const ROUTED_APPENDS_PER_CONTAINER: u64 = 4;
/// Bounds the memory of a batch, whatever `--container-rows` is.
const MAX_BATCH_ROWS: u64 = 1 << 21;
/// A batch waits while this many times `--load-concurrency` earlier ones are missing.
const WINDOW_FACTOR: u64 = 2;
const REPAIR_CONCURRENCY: usize = 16;
const IDS_PER_REQUEST: usize = 512;
/// A waiting generator reads the row count at this interval times the square of the batches that are before its own.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);

impl Generator {
    /// Returns the phase of loading, unless the table already had the rows.
    pub(super) async fn prepare_table(&self) -> Result<Option<Phase>> {
        self.complete_earlier_deletions().await?;
        let own_result = if self.is_first() { self.complete_earlier_plan().await } else { Ok(0) };
        let results: Result<Vec<u64>> =
            self.exchange.gather("start", &own_result).await?.into_iter().collect();
        let stored_row_count = results?.into_iter().max().unwrap_or(0);
        let row_count = stored_row_count.max(self.options.rows);
        let mut load = None;
        if stored_row_count < row_count {
            let batch_rows = match self.options.get_stream_count() as u64 {
                1 => self.options.container_rows,
                count => (self.options.container_rows * count).div_ceil(ROUTED_APPENDS_PER_CONTAINER),
            };
            let plan =
                AppendPlan::new(&self.options, stored_row_count..row_count, batch_rows.min(MAX_BATCH_ROWS));
            self.publish_plan("load", &plan).await?;
            let ((), phase) = self.run_phase("load", async || self.load_batches(&plan).await).await?;
            if self.is_first() {
                let loaded_row_count = row_count - stored_row_count;
                print_progress(format_args!(
                    "loaded {loaded_row_count} rows in {:.1} s\n{phase}",
                    phase.get_seconds()
                ));
            }
            load = Some(phase);
        }
        self.harness.acknowledge_version(self.read_snapshot().await?.version.0);
        let row_indexes = self.harness.allocate_rows(row_count);
        self.harness.lock_history().appends = vec![AppendRecord::new(row_indexes, 0)];
        Ok(load)
    }

    pub(super) async fn read_snapshot(&self) -> Result<Arc<TableSnapshot>> {
        let read = async || self.client.get_table_snapshot(&self.options.table).await.map(Some);
        self.exchange.wait_for_value("reading the table", read).await
    }

    /// Sends the appends that a killed run skipped before its last one. Returns the table's row count.
    async fn complete_earlier_plan(&self) -> Result<u64> {
        let table = &self.options.table;
        let plans: Vec<AppendPlan> = self.exchange.read_earlier_values(PLAN_STEP_SUFFIX).await?;
        let plan = plans.into_iter().max_by_key(|plan| (plan.rows.start, plan.creation_time));
        let plan = plan.unwrap_or_else(|| AppendPlan::new(&self.options, 0..0, 1));
        if plan.data_options != self.options.describe_data() {
            return Err(Error::invalid_input(format!(
                "table {table:?} was loaded with {}; pass the same options, or another --table",
                plan.data_options
            )));
        }
        let snapshot = self.read_snapshot().await?;
        if snapshot.get_row_count() == plan.rows.end {
            return Ok(plan.rows.end);
        }
        let batches = Vec::from_iter(plan.iter_batches());
        let list_appends = |batch| self.system.list_append_options(&get_append_id(batch));
        let appends = Vec::from_iter(batches.iter().flat_map(list_appends));
        let mut is_used = Vec::new();
        for appends in appends.chunks(IDS_PER_REQUEST) {
            is_used.extend(self.client.find_used_append_ids(&snapshot, appends).await?);
        }
        let mut batches = Vec::from_iter(batches.iter().zip(is_used.chunks(self.options.get_stream_count())));
        batches.truncate(
            batches.iter().rposition(|(_, is_used)| is_used.contains(&true)).map_or(0, |it| it + 1),
        );
        let row_count = batches.last().map_or(plan.rows.start, |(batch, _)| batch.end);
        let incomplete = batches.into_iter().filter(|(_, is_used)| is_used.contains(&false));
        let incomplete = Vec::from_iter(incomplete.map(|(batch, _)| batch.clone()));
        let repairs = stream::iter(incomplete).map(|batch| self.append_batch(batch, u64::MAX));
        repairs.buffer_unordered(REPAIR_CONCURRENCY).try_collect::<()>().await?;
        match self.read_snapshot().await?.get_row_count() {
            stored_row_count if stored_row_count == row_count => Ok(row_count),
            stored_row_count if stored_row_count > row_count && self.has_earlier_updates().await? => {
                Ok(row_count)
            }
            stored_row_count => Err(Error::invalid_input(format!(
                "table {table:?} has {stored_row_count} rows, but earlier runs appended {row_count}; pass another --table"
            ))),
        }
    }

    async fn load_batches(&self, plan: &AppendPlan) -> Result<()> {
        let options = &self.options;
        let batches = plan.iter_batches().skip(options.generator_index).step_by(options.generators);
        let max_missing_count = (options.load_concurrency - 1) * WINDOW_FACTOR;
        let appends = stream::iter(batches).map(|batch| self.append_batch(batch, max_missing_count));
        let concurrency = (options.load_concurrency as usize).div_ceil(options.generators);
        let mut appends = std::pin::pin!(appends.buffer_unordered(concurrency));
        let mut progress_time = Instant::now();
        while appends.try_next().await?.is_some() {
            if self.is_first() && progress_time.elapsed() > PROGRESS_INTERVAL {
                progress_time = Instant::now();
                print_progress(format_args!(
                    "the table has {} rows",
                    self.read_snapshot().await?.get_row_count()
                ));
            }
        }
        Ok(())
    }

    /// Sends the batch once at most `max_missing_count` batches before it are missing.
    async fn append_batch(&self, batch: Range<u64>, max_missing_count: u64) -> Result<()> {
        let id = get_append_id(&batch);
        let harness = self.harness.clone();
        let row_indexes = batch.clone();
        let generate = move || harness.workload.generator.generate_batch(row_indexes);
        let rows = tokio::task::spawn_blocking(generate).await.map_err(Error::internal)?;
        self.wait_for_turn(&batch, max_missing_count).await?;
        let append = async || self.system.append_rows(&id, rows.clone()).await.map(Some);
        self.exchange.wait_for_value(&id, append).await.map(drop)
    }

    async fn wait_for_turn(&self, batch: &Range<u64>, max_missing_count: u64) -> Result<()> {
        let deadline = Instant::now() + self.options.step_timeout;
        while Instant::now() < deadline {
            let missing_row_count = batch.start.saturating_sub(self.read_snapshot().await?.get_row_count());
            match missing_row_count.div_ceil(batch.end - batch.start).saturating_sub(max_missing_count) {
                0 => return Ok(()),
                count => tokio::time::sleep(POLL_INTERVAL * count.min(8).pow(2) as u32).await,
            }
        }
        Err(Error::unavailable(format!("no generator appended the rows before {} in time", batch.start)))
    }
}
