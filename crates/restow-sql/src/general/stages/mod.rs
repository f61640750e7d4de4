//! Runs the large part of a plan on the nodes. See docs/large-queries.md and journal/exchanges.md.
//!
//! [`split`] cuts a plan into stages and a remainder for the client. No plan is serialized: each node plans the
//! [`recording`] of the statement again, and runs the stages that it gets only if they equal the client's.

mod join;
mod leaf;
mod order_column;
mod partial_aggregates;
mod recording;
mod split;
mod split_points;
mod storing;
mod worker;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::{Either, select, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_scan::{ScanOutput, ScanSummary};
use restow_types::{Error, Result};
use tokio::sync::{Notify, Semaphore};

pub(super) use self::join::replace_stage_join;
pub(super) use self::leaf::LeafExec;
use self::leaf::LeafStreams;
pub(super) use self::order_column::is_order_column;
pub(super) use self::partial_aggregates::{CONTINUED_PREFIX, is_exact_phase};
pub(super) use self::recording::SubplanLog;
use self::split::{SplitPlan, split_plan};
use self::split_points::{RangeOptions, create_range_fields};
pub use self::worker::{Partitioning, StageOperators, WorkerLimits, WorkerPlan, hash_columns};
use super::plan_text::{describe_operators, describe_stage_operators};
use super::provider::ScanProvider;
use super::session::{SESSION, create_task_context};
use super::{convert_execution_error, create_root, execute_in_context, finish_stage_plan, get_output_type};
use crate::exchange::{
    ExchangeJob, ExchangeOptions, StageDescription, StageInput, StageScan, StageStatistics,
};
use crate::query::{QueryContext, QueryTable};
use crate::scan::Scan;
use crate::{BatchStream, stack};

/// A scan that returns this many rows, or this many bytes, costs the client more than starting again on the nodes.
const LARGE_SCAN_ROWS: u64 = 400_000;
const LARGE_SCAN_BYTES: u64 = 2 << 20;

/// Operators that run on the nodes, once for each share of a scan or each slice of the partitions of their inputs.
struct Stage {
    /// Its leaves are the scan, if there is one, and then the inputs.
    plan: LogicalPlan,
    scan: Option<ScanProvider>,
    inputs: Vec<StageInput>,
    /// The columns of `plan` by which its rows are partitioned.
    key_indices: Vec<usize>,
    /// Later columns of `plan` are only keys.
    column_count: usize,
    output: StageOutput,
    statistics: Arc<Mutex<StageStatistics>>,
}

#[derive(Clone, Debug, Hash)]
enum StageOutput {
    /// They are partitioned by the hash of the keys.
    Rows,
    /// They are partitioned by ranges of the keys. The last input of the stage is their sample, and is no leaf.
    Ranges(RangeOptions),
    /// The client reads them slice by slice, each in the order of the plan.
    SortedRows,
    /// Like `SortedRows`, but converted for the statement's table, as its blocks.
    StoredRows,
}

/// Connects the scans of the client's plan to the decision on where the query runs.
pub(super) struct LargeScanSignal {
    /// Notified by a scan once it proves large.
    pub proof: Notify,
    /// It has no permits, and is closed once the query stays in the client. Until then a large scan waits, since the plan's
    /// tasks would delay the decision.
    pub continuation: Semaphore,
}

/// A plan that moves to the nodes if it proves large before it has returned a row.
pub(super) struct DistributablePlan {
    /// Its scans are pushed down.
    plan: LogicalPlan,
    query: Arc<QueryContext>,
    options: ExchangeOptions,
    tables: Vec<Arc<QueryTable>>,
    subplan_log: Arc<SubplanLog>,
    replacement: Mutex<Option<Replacement>>,
}

/// What has replaced the client's first plan.
struct Replacement {
    stages: Vec<Stage>,
    root: Arc<dyn ExecutionPlan>,
}

/// Returns whether a scan with this output has proved large.
pub(super) fn is_large_scan(output: &ScanOutput, summary: &ScanSummary) -> bool {
    match output {
        ScanOutput::Rows { top_k: None, .. } => summary.scan.rows_matched >= LARGE_SCAN_ROWS,
        ScanOutput::Aggregates { limit: None, .. } => {
            summary.bytes_received >= LARGE_SCAN_BYTES || summary.is_exchanged
        }
        _ => false,
    }
}

/// Returns whether the operators above `scan` move to the nodes before it has returned a row.
pub(crate) fn is_known_to_move(scan: &Scan) -> bool {
    returns_all_rows(scan)
        && scan.table.get_row_count() >= LARGE_SCAN_ROWS
        && DistributablePlan::find_options(&scan.table.query, std::slice::from_ref(&scan.table)).is_some()
}

fn returns_all_rows(scan: &Scan) -> bool {
    matches!(scan.output, ScanOutput::Rows { top_k: None, .. }) && scan.filters.is_empty()
}

/// Exchanges hold the string and binary types of stored columns, whose buffers have only the values of their rows.
fn create_exchange_schema(schema: &DFSchema, column_count: usize) -> SchemaRef {
    let fields = schema.fields()[..column_count].iter();
    let fields = fields.map(|field| Field::new(field.name(), get_output_type(field.data_type()), true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

impl LargeScanSignal {
    fn new() -> Arc<Self> {
        Arc::new(Self { proof: Notify::new(), continuation: Semaphore::new(0) })
    }
}

impl Stage {
    fn create_output_schema(&self) -> SchemaRef {
        let schema = create_exchange_schema(self.plan.schema(), self.column_count);
        if !matches!(self.output, StageOutput::Ranges(_)) {
            return schema;
        }
        let fields = schema.fields().iter().cloned().chain(create_range_fields().map(Arc::new));
        Arc::new(Schema::new(Vec::from_iter(fields)))
    }

    fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        let text = self.plan.display_indent_schema().to_string();
        (text, &self.inputs, &self.key_indices, self.column_count, &self.output).hash(&mut hasher);
        hasher.finish()
    }

    fn describe_stage(&self, id: usize) -> Vec<String> {
        let names = self.key_indices.iter().map(|index| self.plan.schema().field(*index).name().as_str());
        let mut heading = format!("Stage {id} on the nodes");
        if !self.key_indices.is_empty() {
            let method = if matches!(self.output, StageOutput::Ranges(_)) { "ranges of " } else { "" };
            heading += &format!(", partitioned by {method}{}", Vec::from_iter(names).join(", "));
        }
        let mut lines = vec![heading + ":"];
        let StageStatistics {
            task_durations,
            row_count,
            byte_count,
            spilled_bytes,
            operators,
            peak_memory_bytes,
        } = self.statistics.lock().clone();
        if let Some(last) = task_durations.last() {
            lines.push(format!(
                "  tasks={} median_task={:.1?} last_task={last:.1?} rows={row_count} bytes={byte_count} \
                 peak_memory_bytes={peak_memory_bytes} spilled_bytes={spilled_bytes}",
                task_durations.len(),
                task_durations[task_durations.len() / 2]
            ));
        }
        // It reads no input, so it waits for nothing. A node's plan of the stage is the same.
        let plan_operators =
            |plan| SESSION.query_planner().create_physical_plan(&plan, &*SESSION).now_or_never()?.ok();
        if let Some(root) = finish_stage_plan(self.plan.clone()).ok().and_then(plan_operators) {
            let scan = self.scan.as_ref().map(|provider| &provider.scan);
            lines.extend(
                describe_stage_operators(&root, scan, &operators).iter().map(|line| format!("  {line}")),
            );
        }
        lines
    }
}

impl DistributablePlan {
    /// Returns `None` if the nodes cannot run a part of the query, or if its tables are small.
    pub fn new(
        plan: &LogicalPlan,
        query: &Arc<QueryContext>,
        tables: &[Arc<QueryTable>],
        subplan_log: Arc<SubplanLog>,
    ) -> Option<Arc<Self>> {
        Some(Arc::new(Self {
            options: subplan_log.exchange_options?,
            plan: plan.clone(),
            query: query.clone(),
            tables: tables.to_vec(),
            subplan_log,
            replacement: Mutex::default(),
        }))
    }

    /// Returns the options if a query of `tables` may run on the nodes.
    pub fn find_options(query: &QueryContext, tables: &[Arc<QueryTable>]) -> Option<ExchangeOptions> {
        let options = query.database.get_exchange_options().filter(|_| !query.options.no_pushdown)?;
        let is_large =
            |table: &Arc<QueryTable>| options.is_forced || table.get_row_count() >= LARGE_SCAN_ROWS;
        (tables.iter().any(is_large) && tables.iter().all(|table| table.reader.share_view().is_some()))
            .then_some(options)
    }

    /// Without a filter, the size of a scan is known before it runs.
    fn is_known_large(&self) -> bool {
        let is_large = |provider: &ScanProvider| {
            returns_all_rows(&provider.scan) && provider.estimate_row_count() >= LARGE_SCAN_ROWS
        };
        self.options.is_forced
            || self
                .plan
                .exists(|node| Ok(ScanProvider::find_in_plan(node).is_some_and(is_large)))
                .unwrap_or(false)
    }

    /// `root` is the client's plan for the whole query.
    pub fn execute(self: Arc<Self>, root: Arc<dyn ExecutionPlan>) -> BatchStream {
        let start = async move {
            let statement = self.query.get_statement();
            stack::poll_statement(statement, &self.query, Box::pin(self.start_execution(root))).await
        };
        stream::once(start).try_flatten().boxed()
    }

    async fn start_execution(&self, root: Arc<dyn ExecutionPlan>) -> Result<BatchStream> {
        let memory = self.query.limits.get_memory();
        let run_count = self.query.count_runs();
        let mut local_batches = None;
        let signal = LargeScanSignal::new();
        if !self.is_known_large() {
            let mut batches = execute_in_context(&root, create_task_context(memory.clone(), signal.clone()))?;
            if let Either::Right((first, _)) = select(Box::pin(signal.proof.notified()), batches.next()).await
            {
                signal.continuation.close();
                return Ok(match first {
                    Some(first) => stream::iter([first]).chain(batches).boxed(),
                    None => stream::empty().boxed(),
                });
            }
            local_batches = Some(batches);
        }
        let result = match self.create_stages(false) {
            Ok(None) => {
                signal.continuation.close();
                return local_batches.map_or_else(|| super::execute_plan(&root, memory), Ok);
            }
            Ok(Some((split, statement))) => {
                drop(local_batches);
                self.query.discard_scanned_rows(run_count);
                self.run_stages(split, statement).await
            }
            Err(error) => Err(error),
        };
        match result {
            Err(error) if ExchangeOptions::falls_back(self.options.is_forced, &error) => {
                self.query.discard_scanned_rows(run_count);
                let root =
                    create_root(self.plan.clone(), &self.query).await.map_err(convert_execution_error)?;
                *self.replacement.lock() = Some(Replacement { stages: Vec::new(), root: root.clone() });
                super::execute_plan(&root, memory)
            }
            result => result,
        }
    }

    /// Also returns the statement that nodes plan.
    fn create_stages(&self, stores_rows: bool) -> Result<Option<(SplitPlan, Bytes)>> {
        let Some(split) =
            split_plan(self.plan.clone(), self.options, stores_rows).map_err(Error::internal)?
        else {
            return Ok(None);
        };
        let fingerprints = split.stages.iter().map(Stage::compute_fingerprint).collect();
        let statement = recording::record_statement(
            &self.query,
            &self.tables,
            &self.subplan_log,
            fingerprints,
            stores_rows,
        )?;
        Ok(statement.map(|statement| (split, statement)))
    }

    /// Every job has ended before the client's part starts, so that no failure of a node follows the first row.
    async fn run_stages(&self, split: SplitPlan, statement: Bytes) -> Result<BatchStream> {
        let SplitPlan { stages, result_stages, remainder } = split;
        let memory = self.query.limits.get_memory().clone();
        let reservation =
            MemoryConsumer::new("the recorded statement").register(&(memory.clone() as Arc<dyn MemoryPool>));
        reservation.try_grow(statement.len()).map_err(convert_execution_error)?;
        let run_job =
            |id: &usize| self.query.database.run_exchange(self.create_job(&stages, *id, &statement));
        let results = try_join_all(result_stages.iter().map(run_job)).await?;
        let root = create_root(remainder, &self.query).await.map_err(Error::internal)?;
        *self.replacement.lock() = Some(Replacement { stages, root: root.clone() });
        execute_in_context(&root, create_task_context(memory, LeafStreams::new(results, Arc::default())))
    }

    fn create_job(&self, stages: &[Stage], last_stage: usize, statement: &Bytes) -> ExchangeJob {
        let summary = Arc::<Mutex<ScanSummary>>::default();
        self.query.track_scan(self.query.allocate_scan_id(), summary.clone());
        let mut descriptions = Vec::new();
        add_descriptions(stages, last_stage, &mut descriptions);
        let schema = stages[last_stage].create_output_schema();
        ExchangeJob { statement: statement.clone(), stages: descriptions, schema, summary }
    }

    /// Returns `None` unless another plan has replaced the client's first.
    pub fn describe_replacement(&self) -> Option<Vec<String>> {
        let replacement = self.replacement.lock();
        let Replacement { stages, root } = replacement.as_ref()?;
        let stage_lines = stages.iter().enumerate().rev().flat_map(|(id, stage)| stage.describe_stage(id));
        Some(describe_operators(root).into_iter().chain(stage_lines).collect())
    }
}

/// Appends the stages that stage `id` needs, and then that one, unless `descriptions` has them.
fn add_descriptions(stages: &[Stage], id: usize, descriptions: &mut Vec<StageDescription>) {
    if descriptions.iter().any(|description| description.id == id) {
        return;
    }
    let stage = &stages[id];
    stage.inputs.iter().for_each(|input| add_descriptions(stages, input.stage, descriptions));
    let describe_scan = |ScanProvider { scan, .. }: &ScanProvider| {
        let (plan, programs) = scan.create_plan();
        let view = scan.table.reader.share_view().expect("`find_options` has checked the views");
        StageScan { view, plan, programs, summary: scan.track_new_run() }
    };
    descriptions.push(StageDescription {
        id,
        scan: stage.scan.as_ref().map(describe_scan),
        inputs: stage.inputs.clone(),
        is_partitioned: !stage.key_indices.is_empty() || !matches!(stage.output, StageOutput::Rows),
        statistics: stage.statistics.clone(),
    });
}
