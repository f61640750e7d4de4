//! Plans a recorded statement on a node, and runs the operators of its stages.

use std::sync::Arc;
use std::task::Poll;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_types::{Error, OperatorMetrics, Result};
use tokio::sync::OnceCell;

use super::join::SharedTables;
use super::leaf::LeafStreams;
use super::recording::{ReplayedStatement, replay_statement};
use super::split::split_plan;
use super::split_points::SplitPoints;
use super::{Stage, StageOutput, create_exchange_schema};
use crate::general::floats::canonicalize_array;
use crate::general::operator_metrics::{add_metrics, measure_operators};
use crate::general::session::{SESSION, create_task_context};
use crate::general::stored_numbers::StoredConversion;
use crate::general::{
    PushedQuery, convert_batch, convert_execution_error, execute_in_context, finish_stage_plan,
    push_down_query, resolve_query,
};
use crate::work_limits::WorkLimits;
use crate::{BatchStream, QueryMemory, stack};

/// It differs from the seeds of DataFusion's hash tables, which hold the rows of few partitions.
const PARTITION_SEED: u64 = 0x5245_5354_4f57;

/// The memory, the cancellation, the metrics and the shared join tables of one task.
pub struct WorkerLimits {
    limits: Arc<WorkLimits>,
    operators: Arc<Mutex<Vec<OperatorMetrics>>>,
    shared_tables: Arc<SharedTables>,
}

struct CancellationGuard(Arc<WorkLimits>);

/// The stages of one statement, by id. `None` is one that differs from the client's.
pub struct WorkerPlan(Vec<Option<Arc<StageOperators>>>);

/// How the rows of an output are divided between its partitions.
#[derive(Clone)]
pub enum Partitioning {
    /// By [`hash_columns`] of the columns with these indices. Without columns, the rows of a slice keep their order, in the first
    /// partition of that slice that the output has.
    Hash(Vec<usize>),
    /// By the `UInt32` column with this index, in place of a hash.
    Position(usize),
}

pub struct StageOperators {
    /// Those of the stage's scan, if it has one, and then of its inputs.
    pub input_schemas: Vec<SchemaRef>,
    pub output_schema: SchemaRef,
    pub partitioning: Partitioning,
    /// That of `plan`, which has the keys that are not among the columns of the output.
    schema: SchemaRef,
    key_indices: Vec<usize>,
    column_count: usize,
    output: StageOutput,
    split_points: OnceCell<Arc<SplitPoints>>,
    /// Present if the stage stores its rows.
    conversion: Option<Arc<StoredConversion>>,
    plan: LogicalPlan,
    /// Planning the operators recurses over its expressions.
    statement: Arc<str>,
}

/// Keys that are equal under invariant I7 have the same hash, on every node. There is at least one.
pub fn hash_columns(keys: &[ArrayRef]) -> Result<Vec<u32>> {
    let keys = keys.iter().map(canonicalize_array);
    let keys: Vec<_> = keys.collect::<Result<_, _>>().map_err(convert_execution_error)?;
    let mut hashes = vec![0; keys[0].len()];
    create_hashes(&keys, &RandomState::with_seed(PARTITION_SEED), &mut hashes).map_err(Error::internal)?;
    // The hashes of consecutive integers are not independent enough in any one range of bits.
    let mix_bits = |hash: u64| (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    Ok(hashes.into_iter().map(|hash| mix_bits(hash) as u32).collect())
}

impl WorkerLimits {
    pub fn new(memory: QueryMemory) -> Self {
        Self {
            limits: WorkLimits::new(None, Some(Arc::new(memory))),
            operators: Arc::default(),
            shared_tables: Arc::default(),
        }
    }

    /// Returns the sums over the finished runs of the stage.
    pub fn get_operator_metrics(&self) -> Vec<OperatorMetrics> {
        self.operators.lock().clone()
    }

    pub fn get_peak_bytes(&self) -> usize {
        self.limits.get_memory().get_peak_bytes()
    }

    /// Dropping the result makes the task's running computations fail.
    pub fn create_cancellation_guard(&self) -> impl Drop + Send + use<> {
        CancellationGuard(self.limits.clone())
    }

    /// Returns a function that sets the size of one reservation. Dropping it frees that memory.
    pub fn create_reservation(&self, name: &str) -> impl FnMut(usize) -> Result<()> + Send + use<> {
        let reservation =
            MemoryConsumer::new(name).register(&(self.limits.get_memory().clone() as Arc<dyn MemoryPool>));
        move |byte_count| reservation.try_resize(byte_count).map_err(convert_execution_error)
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.mark_ended();
    }
}

impl WorkerPlan {
    /// `statement` is that of an [`crate::ExchangeJob`], and is not trusted.
    pub async fn new(statement: &[u8], limits: &WorkerLimits) -> Result<Self> {
        let (text, parse_query) = replay_statement(statement, limits.limits.get_memory().clone())?;
        let text: Arc<str> = text.into();
        let create_stages = async {
            let ReplayedStatement { query, context, subplan_log, fingerprints, stores_rows } = parse_query()?;
            let options = subplan_log.exchange_options;
            let options =
                options.ok_or_else(|| Error::invalid_input("the statement has no exchange options"))?;
            let (query, resolved) = resolve_query(&query, &context, None).await?;
            let PushedQuery { plan, schema, origins, .. } =
                push_down_query(query, &resolved, &context, Some(subplan_log)).await?;
            let conversion =
                stores_rows.then(|| StoredConversion::new(&schema, &origins, &context)).transpose()?;
            let stages = split_plan(plan, options, stores_rows)
                .map_err(Error::internal)?
                .map_or_else(Vec::new, |split| split.stages);
            let create_operators = |(stage, fingerprint): (&Stage, u64)| {
                let is_equal = stage.compute_fingerprint() == fingerprint;
                is_equal
                    .then(|| {
                        StageOperators::new(stage, &stages, text.clone(), conversion.clone()).map(Arc::new)
                    })
                    .transpose()
            };
            stages.iter().zip(fingerprints).map(create_operators).collect::<Result<_>>()
        };
        let stages =
            stack::poll_with_stack(&text, limits.limits.clone().poll_future(Box::pin(create_stages))).await;
        // The client has planned the same statement, so no error is one of its input.
        stages
            .map(Self)
            .map_err(|error| Error::conflict(format!("a node cannot plan the statement: {error}")))
    }

    pub fn get_stage(&self, id: usize) -> Result<Arc<StageOperators>> {
        let operators = self.0.get(id).cloned().flatten();
        operators.ok_or_else(|| Error::conflict(format!("stage {id} differs between the client and a node")))
    }
}

impl StageOperators {
    fn new(
        stage: &Stage,
        stages: &[Stage],
        statement: Arc<str>,
        conversion: Option<Arc<StoredConversion>>,
    ) -> Result<Self> {
        let scan_schema = stage.scan.iter().map(|provider| provider.schema.inner().clone());
        let input_schemas = stage.inputs.iter().map(|input| stages[input.stage].create_output_schema());
        Ok(Self {
            input_schemas: scan_schema.chain(input_schemas).collect(),
            output_schema: stage.create_output_schema(),
            partitioning: match stage.output {
                StageOutput::Ranges(_) => Partitioning::Position(stage.column_count),
                _ => Partitioning::Hash(stage.key_indices.clone()),
            },
            key_indices: stage.key_indices.clone(),
            column_count: stage.column_count,
            output: stage.output.clone(),
            split_points: OnceCell::new(),
            conversion: conversion.filter(|_| matches!(stage.output, StageOutput::StoredRows)),
            schema: create_exchange_schema(stage.plan.schema(), stage.plan.schema().fields().len()),
            plan: finish_stage_plan(stage.plan.clone()).map_err(Error::internal)?,
            statement,
        })
    }

    /// Runs the operators once, on one thread. `inputs` has one element for each of [`Self::input_schemas`].
    pub async fn execute(&self, mut inputs: Vec<BatchStream>, limits: &WorkerLimits) -> Result<BatchStream> {
        let StageOutput::Ranges(options) = &self.output else {
            let batches = self.execute_plan(inputs, limits).await?;
            let Some(conversion) = self.conversion.clone() else { return Ok(batches) };
            let limits = limits.limits.clone();
            return Ok(batches
                .map(move |rows| limits.call_function(|| conversion.convert_rows(&rows?)))
                .boxed());
        };
        let (sample, sample_schema) =
            inputs.pop().zip(self.input_schemas.last()).expect("ranges have a sample");
        let read_split_points = async || {
            let sample = concat_batches(sample_schema, &sample.try_collect::<Vec<_>>().await?)?;
            SplitPoints::new(&sample, options).map(Arc::new).map_err(convert_execution_error)
        };
        let split_points = self.split_points.get_or_try_init(read_split_points).await?.clone();
        let (key_indices, column_count) = (self.key_indices.clone(), self.column_count);
        let schema = self.output_schema.clone();
        let assign_rows = move |rows: Result<RecordBatch>| {
            let rows = rows?;
            let columns = split_points
                .assign_rows(&rows.columns()[..column_count], rows.project(&key_indices)?.columns());
            Ok(RecordBatch::try_new(schema.clone(), columns.map_err(convert_execution_error)?)?)
        };
        Ok(self.execute_plan(inputs, limits).await?.map(assign_rows).boxed())
    }

    async fn execute_plan(&self, inputs: Vec<BatchStream>, limits: &WorkerLimits) -> Result<BatchStream> {
        let leaves = LeafStreams::new(inputs, limits.shared_tables.clone());
        let (limits, totals) = (limits.limits.clone(), limits.operators.clone());
        let create_root =
            limits.clone().poll_future(SESSION.query_planner().create_physical_plan(&self.plan, &*SESSION));
        let root = stack::poll_with_stack(&self.statement, create_root).await.map_err(Error::internal)?;
        let root = measure_operators(root).map_err(Error::internal)?;
        let context = create_task_context(limits.get_memory().clone(), leaves);
        let mut batches = limits.call_function(|| execute_in_context(&root, context))?;
        let schema = self.schema.clone();
        let batches =
            stream::poll_fn(move |context| limits.call_function(|| batches.poll_next_unpin(context)));
        let record_metrics = stream::poll_fn(move |_| {
            add_metrics(&root, &mut totals.lock());
            Poll::Ready(None)
        });
        Ok(batches.map(move |batch| convert_batch(&batch?, &schema)).chain(record_metrics.fuse()).boxed())
    }
}
