//! The appends of a trial, which the generators send in turn, and their receipts.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use restow_protocol::messages::append_stages::AppendTrace;
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Generator, Options};
use crate::harness::{Sample, get_append_id};
use crate::load_generator::{OpenLoop, iter_fixed_offsets};
use crate::oracle::AppendRecord;
use crate::workload::Query;

pub(super) const PLAN_STEP_SUFFIX: &str = "/plan";

/// Divides rows into batches. It is published before any is sent, so that a later run can complete a killed one's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AppendPlan {
    pub rows: Range<u64>,
    /// A batch is one append per write stream.
    batch_rows: u64,
    /// The options that determine the rows and their streams.
    pub data_options: String,
    /// Orders the plans that start at the same row.
    pub creation_time: SystemTime,
}

impl AppendPlan {
    pub fn new(options: &Options, rows: Range<u64>, batch_rows: u64) -> Self {
        Self { rows, batch_rows, data_options: options.describe_data(), creation_time: SystemTime::now() }
    }

    pub fn for_trial(options: &Options, first_row: u64) -> Self {
        let stream_count = options.get_stream_count() as u64;
        let append_count = (options.append_rate * options.duration.as_secs_f64()).ceil() as u64;
        let batch_rows = options.append_rows * stream_count;
        Self::new(
            options,
            first_row..first_row + append_count.div_ceil(stream_count) * batch_rows,
            batch_rows,
        )
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let end = self.rows.end;
        let batch_rows = self.batch_rows;
        self.rows.clone().step_by(batch_rows as usize).map(move |start| start..end.min(start + batch_rows))
    }
}

/// One batch, and a lookup of its last row that another client started when the batch was acknowledged.
pub(super) struct AppendOutcome {
    pub send_time: Instant,
    pub append: Sample,
    pub trace: AppendTrace,
    pub lookup: Result<Sample>,
}

impl Generator {
    pub(super) async fn publish_plan(&self, step: &str, plan: &AppendPlan) -> Result<()> {
        self.exchange.gather(&format!("{step}{PLAN_STEP_SUFFIX}"), plan).await.map(drop)
    }

    /// Sends this generator's batches. The others' also advance the time that its queries favor.
    pub(super) async fn run_appends(&self, plan: &AppendPlan, start: Instant) -> Result<Vec<AppendOutcome>> {
        let Options { generators, generator_index, append_rate, query_timeout, .. } = self.options;
        let batch_rate = append_rate / self.options.get_stream_count() as f64;
        let batches = Vec::from_iter(plan.iter_batches());
        let offsets = iter_fixed_offsets(batch_rate, Duration::MAX).take(batches.len());
        let harness = self.harness.clone();
        let system = self.system.clone();
        let appends = OpenLoop::new(start).send_requests(offsets, move |index, send_time| {
            let harness = harness.clone();
            let system = system.clone();
            let batch = batches[index].clone();
            harness.allocate_rows(batch.end - batch.start);
            async move {
                if index % generators != generator_index {
                    return Ok(None);
                }
                let shipment_id = harness.workload.generator.generate_reading(batch.end - 1).shipment_id;
                let append = harness.append_rows(&*system, batch.clone(), send_time).await?;
                let trace = system.take_trace(&get_append_id(&batch));
                let lookup =
                    harness.run_query(&*system, Query::Lookup { shipment_id }, Instant::now(), query_timeout);
                Ok(Some(AppendOutcome { send_time, append, trace, lookup: lookup.await }))
            }
        });
        Ok(appends.collect_outputs().await?.into_iter().flatten().collect())
    }

    /// Gives the oracle the receipts of all generators for the rows from `first_row` on.
    pub(super) async fn share_receipts(&self, step: &str, first_row: u64) -> Result<()> {
        let mut versions = self.system.take_versions();
        let is_new = |append: &mut AppendRecord| append.row_indexes.start >= first_row;
        let mut receipts: Vec<_> = self.harness.lock_history().appends.extract_if(.., is_new).collect();
        for receipt in &mut receipts {
            receipt.partition_versions =
                versions.remove(&get_append_id(&receipt.row_indexes)).unwrap_or_default();
        }
        let receipts = self.exchange.gather(&format!("{step}/receipts"), &receipts).await?.concat();
        receipts.iter().for_each(|receipt| self.harness.acknowledge_version(receipt.version));
        let shared_row_count: u64 = receipts.iter().map(|it| it.row_indexes.end - it.row_indexes.start).sum();
        let planned_row_count = self.harness.get_row_count() - first_row;
        if shared_row_count != planned_row_count {
            return Err(Error::invalid_input(format!(
                "the generators appended {shared_row_count} rows, not {planned_row_count}; give all the same options"
            )));
        }
        self.harness.lock_history().appends.extend(receipts);
        Ok(())
    }
}
