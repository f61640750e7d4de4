//! Hands the large scans and the stages of a query to `restow-exchange`.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use restow_exchange::{ContainerPart, Job, JobOptions, TableScan};
use restow_format::DeletedRows;
use restow_scan::CompiledScan;
use restow_sql::{BatchStream, ExchangeJob, ExchangeOptions, StageInput};
use restow_types::{Error, Result};

use super::container_pruning::select_containers;
use super::page::PageReader;
use super::{PreparedScan, ScanSummary, TableView};
use crate::Client;

/// Sets the [`ExchangePolicy`] of every new client, as `auto`, `always` or `never`.
pub const EXCHANGE_POLICY_VARIABLE: &str = "RESTOW_EXCHANGES";

/// When a client runs a part of a query on the nodes, beyond the pages of its scans. No policy changes an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangePolicy {
    /// Once the query proves large.
    Auto,
    /// Whenever it can, however small the query is. It is for tests.
    Always,
    Never,
}

impl ExchangePolicy {
    pub(crate) fn from_environment() -> Self {
        match std::env::var(EXCHANGE_POLICY_VARIABLE).as_deref() {
            Ok("always") => Self::Always,
            Ok("never") => Self::Never,
            Ok("auto" | "") | Err(_) => Self::Auto,
            Ok(value) => {
                tracing::warn!("{EXCHANGE_POLICY_VARIABLE} is {value:?}; expected auto, always or never");
                Self::Auto
            }
        }
    }
}

impl Client {
    /// Returns a clone whose queries follow `exchange_policy`.
    pub fn with_exchange_policy(&self, exchange_policy: ExchangePolicy) -> Self {
        let mut client = self.clone();
        client.exchange_policy = exchange_policy;
        client
    }

    pub(crate) fn get_exchange_options(&self) -> Option<ExchangeOptions> {
        (self.exchange_policy != ExchangePolicy::Never).then(|| ExchangeOptions {
            node_count: self.get_pool().get_listed_nodes().len(),
            is_forced: self.exchange_policy == ExchangePolicy::Always,
        })
    }

    fn create_job_options(&self, summary: Arc<Mutex<ScanSummary>>) -> JobOptions {
        JobOptions {
            pool: self.get_pool().clone(),
            is_forced: self.exchange_policy == ExchangePolicy::Always,
            deadline: self.get_deadline(),
            summary,
        }
    }

    fn defer_deleted_rows(&self, view: &TableView) -> BoxFuture<'static, Result<DeletedRows>> {
        let (client, view) = (self.clone(), view.clone());
        Box::pin(async move { client.load_deleted_rows(&view).await })
    }

    fn list_container_parts(
        &self,
        view: &TableView,
        compiled: &CompiledScan,
        summary: &Mutex<ScanSummary>,
    ) -> Vec<ContainerPart> {
        let tasks = select_containers(view, compiled);
        let mut summary = summary.lock();
        summary.containers_scanned = tasks.len() as u64;
        summary.containers_pruned = (view.get_snapshot().containers.count_entries() - tasks.len()) as u64;
        let replica_map = self.get_replica_map(view.get_snapshot().id);
        let create_part = |task| {
            let entry = view.get_entry(&task);
            let replicas = replica_map.get_replicas(task.manifest.container, &entry.replicas).to_vec();
            ContainerPart { task, replicas, row_count: view.get_row_count(entry) }
        };
        tasks.into_iter().map(create_part).collect()
    }

    pub(crate) async fn run_exchange(&self, exchange: ExchangeJob) -> Result<BatchStream> {
        let job = self.create_job(&exchange, None)?;
        let result = self.run_until_deadline(job.run_stages(exchange.schema)).await;
        result.inspect_err(|error| tracing::debug!("an exchange has failed: {error}"))
    }

    /// `block_format` is that of the last stage.
    pub(crate) fn create_job(&self, exchange: &ExchangeJob, block_format: Option<Bytes>) -> Result<Job> {
        let mut job = Job::new(self.create_job_options(exchange.summary.clone()));
        let mut indices = HashMap::new();
        for stage in &exchange.stages {
            let block_format = block_format.clone().filter(|_| indices.len() + 1 == exchange.stages.len());
            let inputs = stage
                .inputs
                .iter()
                .map(|input| StageInput { stage: indices[&input.stage], ..*input })
                .collect();
            let Some(scan) = &stage.scan else {
                indices.insert(
                    stage.id,
                    job.add_operators(&exchange.statement, stage, None, inputs, block_format)?,
                );
                continue;
            };
            let view: &TableView =
                scan.view.downcast_ref().ok_or_else(|| Error::internal("a scan has no table view"))?;
            self.note_query(view.get_snapshot().id);
            let PreparedScan { compiled, plan, program_binaries } =
                PreparedScan::new(&scan.plan, scan.programs.clone())?;
            let scan = TableScan {
                table: view.get_snapshot().id,
                containers: self.list_container_parts(view, &compiled, &scan.summary),
                compiled: &compiled,
                plan,
                programs: program_binaries,
                load_deleted_rows: self.defer_deleted_rows(view),
                summary: scan.summary.clone(),
            };
            indices.insert(
                stage.id,
                job.add_operators(&exchange.statement, stage, Some(scan), inputs, block_format)?,
            );
        }
        Ok(job)
    }
}

impl PageReader {
    /// Runs the whole scan, which aggregates, on the nodes. Returns `None` if its pages must continue instead.
    pub async fn aggregate_on_nodes(&self, summary: &Arc<Mutex<ScanSummary>>) -> Result<Option<BatchStream>> {
        let Self { client, view, compiled, .. } = self;
        let scan_summary = Arc::<Mutex<ScanSummary>>::default();
        let scan = TableScan {
            table: view.get_snapshot().id,
            containers: client.list_container_parts(view, compiled, &scan_summary),
            compiled,
            plan: self.plan.clone(),
            programs: self.program_binaries.clone(),
            load_deleted_rows: client.defer_deleted_rows(view),
            summary: scan_summary.clone(),
        };
        let options = client.create_job_options(summary.clone());
        let is_forced = options.is_forced;
        match client.run_until_deadline(Job::run_aggregation(options, scan)).await {
            Ok(batches) => {
                let ScanSummary { scan, scan_task_durations, .. } = *scan_summary.lock();
                let mut summary = summary.lock();
                summary.scan = scan;
                summary.scan_task_durations = scan_task_durations;
                Ok(Some(batches))
            }
            Err(error) if ExchangeOptions::falls_back(is_forced, &error) => {
                tracing::debug!("an exchange has failed: {error}");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}
