//! Updates whole shipments during a trial. Each update sets a column to itself, so it replaces the rows and must change
//! no answer.

use std::time::{Duration, Instant};

use restow_types::Result;
use tokio::time::sleep_until;

use super::Generator;
use crate::harness::Sample;
use crate::load_generator::iter_fixed_offsets;

const PLAN_STEP_SUFFIX: &str = "/update-plan";

impl Generator {
    /// Returns the shipments of each update that this generator is to send. They are of all ages, among `row_count` rows.
    pub(super) async fn plan_updates(&self, step: &str, row_count: u64) -> Result<Vec<Vec<i64>>> {
        let options = &self.options;
        if options.update_rate == 0.0 {
            return Ok(Vec::new());
        }
        let is_last = options.generator_index + 1 == options.generators;
        let generator = &self.harness.workload.generator;
        let update_count = iter_fixed_offsets(options.update_rate, options.duration).count() as u64;
        let find_shipments = |index: u64| {
            let rows = (0..row_count * (index + 1) / (update_count + 1)).rev().take(options.delete_shipments);
            Vec::from_iter(rows.filter_map(|row| generator.find_previous_shipment(row)))
        };
        let indexes = 0..if is_last { update_count } else { 0 };
        let plan = Vec::from_iter(indexes.map(find_shipments).filter(|ids| !ids.is_empty()));
        self.exchange.gather(&format!("{step}{PLAN_STEP_SUFFIX}"), &plan.len()).await?;
        Ok(plan)
    }

    /// If so, the table stores more rows than were appended, since it keeps the replaced ones.
    pub(super) async fn has_earlier_updates(&self) -> Result<bool> {
        Ok(!self.exchange.read_earlier_values::<usize>(PLAN_STEP_SUFFIX).await?.is_empty())
    }

    /// A table's changes wait for each other, so these are sent in turn. Latency counts from the scheduled time.
    pub(super) async fn run_updates(&self, plan: &[Vec<i64>], start: Instant) -> Result<Vec<Sample>> {
        let change = format!("UPDATE {} SET temperature_c = temperature_c", self.options.table);
        let mut samples = Vec::with_capacity(plan.len());
        for (ids, offset) in plan.iter().zip(iter_fixed_offsets(self.options.update_rate, Duration::MAX)) {
            let send_time = start + offset;
            sleep_until(send_time.into()).await;
            self.harness.acknowledge_version(self.change_shipments(&change, ids, None).await?);
            samples.push(Sample { latency: send_time.elapsed(), ..Sample::default() });
        }
        Ok(samples)
    }
}
