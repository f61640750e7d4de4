//! Deletes whole shipments during a trial, as requests for erasure do.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use restow_client::{SqlOptions, StatementCommit};
use restow_types::{Error, Result};
use tokio::time::sleep_until;

use super::Generator;
use crate::harness::Sample;
use crate::load_generator::iter_fixed_offsets;
use crate::workload::Query;

const PLAN_STEP_SUFFIX: &str = "/deletion-plan";
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 64;

/// One `DELETE`, and a lookup of its first shipment that another client started when it was acknowledged.
pub(super) struct DeletionOutcome {
    shipment_ids: Vec<i64>,
    version: u64,
    pub deletion: Sample,
    pub lookup: Result<Sample>,
}

impl Generator {
    /// Returns the shipments that this generator is to delete: the latest complete ones of some devices. They are
    /// published first, so that a later run can complete a killed one's deletions.
    pub(super) async fn plan_deletions(&self, step: &str, row_count: u64) -> Result<Vec<i64>> {
        let options = &self.options;
        let is_last = options.generator_index + 1 == options.generators;
        let count =
            iter_fixed_offsets(options.delete_rate, options.duration).count() * options.delete_shipments;
        let rows = (0..row_count).rev().take(if is_last { count } else { 0 });
        let generator = &self.harness.workload.generator;
        let mut ids = BTreeSet::from_iter(rows.filter_map(|row| generator.find_previous_shipment(row)));
        ids.retain(|id| !self.harness.lock_history().deletions.contains_key(id));
        let ids = Vec::from_iter(ids);
        self.exchange.gather(&format!("{step}{PLAN_STEP_SUFFIX}"), &ids).await?;
        Ok(ids)
    }

    /// A table's changes wait for each other, so these are sent in turn. Latency counts from the scheduled time.
    pub(super) async fn run_deletions(&self, ids: &[i64], start: Instant) -> Result<Vec<DeletionOutcome>> {
        let delete = async |(shipment_ids, offset): (Vec<i64>, Duration)| {
            let send_time = start + offset;
            sleep_until(send_time.into()).await;
            let version =
                self.delete_shipments(&shipment_ids, Some(format!("delete-{}", shipment_ids[0]))).await?;
            self.harness.acknowledge_version(version);
            let deletion = Sample { latency: send_time.elapsed(), ..Sample::default() };
            // The next deletion does not wait for this.
            Ok(async move {
                let query = Query::Lookup { shipment_id: shipment_ids[0] };
                let lookup =
                    self.harness.run_query(&*self.system, query, Instant::now(), self.options.query_timeout);
                Ok(DeletionOutcome { shipment_ids, version, deletion, lookup: lookup.await })
            })
        };
        let offsets = iter_fixed_offsets(self.options.delete_rate, Duration::MAX);
        let deletions = Vec::from_iter(ids.chunks(self.options.delete_shipments).map(Vec::from).zip(offsets));
        stream::iter(deletions).then(delete).try_buffered(MAX_CONCURRENT_LOOKUP_COUNT).try_collect().await
    }

    pub(super) async fn share_deletions(&self, step: &str, outcomes: &[DeletionOutcome]) -> Result<()> {
        let own =
            Vec::from_iter(outcomes.iter().flat_map(|it| it.shipment_ids.iter().map(|id| (*id, it.version))));
        let deletions = self.exchange.gather(&format!("{step}/deletions"), &own).await?.concat();
        deletions.iter().for_each(|(_, version)| self.harness.acknowledge_version(*version));
        self.harness.lock_history().deletions.extend(deletions);
        Ok(())
    }

    /// Deletes whatever remains of the shipments that earlier runs have planned to delete.
    pub(super) async fn complete_earlier_deletions(&self) -> Result<()> {
        let ids = self.exchange.read_earlier_values::<Vec<i64>>(PLAN_STEP_SUFFIX).await?.concat();
        if self.is_first() && !ids.is_empty() {
            self.delete_shipments(&ids, None).await?;
        }
        self.harness.lock_history().deletions.extend(ids.into_iter().map(|id| (id, 0)));
        Ok(())
    }

    async fn delete_shipments(&self, ids: &[i64], commit_id: Option<String>) -> Result<u64> {
        self.change_shipments(&format!("DELETE FROM {}", self.options.table), ids, commit_id).await
    }

    /// Runs `change`, a statement without its `WHERE`, on the shipments `ids`. Returns the version of the commit.
    /// With `commit_id`, a retry returns the first one's.
    pub(super) async fn change_shipments(
        &self,
        change: &str,
        ids: &[i64],
        commit_id: Option<String>,
    ) -> Result<u64> {
        let ids = Vec::from_iter(ids.iter().map(i64::to_string)).join(", ");
        let statement = format!("{change} WHERE shipment_id IN ({ids})");
        let run_statement = async || {
            let commit = StatementCommit::new(commit_id.clone());
            let result = self.client.sql_with_commit(&statement, &SqlOptions::default(), &commit).await?;
            let version = result.get_statistics().version;
            Ok(Some(version.ok_or_else(|| Error::internal("the change names no table version"))?.0))
        };
        self.exchange.wait_for_value("changing shipments", run_statement).await
    }
}
