//! Plans any query with DataFusion.
//!
//! The stages, in order: [`names`] and [`syntax`] resolve and rewrite the syntax tree, DataFusion plans it,
//! [`subqueries`] turns subqueries into joins, [`constants`] gives each expression its types, DataFusion
//! analyzes, [`overflow`] checks arithmetic and casts, DataFusion optimizes, [`pushdown`] moves work into scans,
//! [`guards`] orders what can fail, [`row_order`] makes the order of rows independent of the layout where it can
//! show, [`floats`] applies the float order of invariant I7, and [`physical`] keeps execution on one partition
//! with stable sorts. [`stages`] runs the large part of a pushed-down plan on the nodes.

mod accumulators;
mod aggregates;
mod arg_extreme;
mod arithmetic;
mod asof_join;
mod bounded;
mod calls;
mod common_type;
mod constants;
mod conversion;
mod date_diff;
mod dependencies;
mod distinct_values;
mod exact_sums;
mod expression;
mod filter_conversion;
mod floats;
mod functions;
mod geography;
mod grouping_sets;
mod guards;
mod ignored_clauses;
mod infallible;
mod join_inference;
mod join_keys;
mod join_order;
mod join_programs;
mod join_row_order;
mod json_functions;
mod json_outputs;
mod labels;
mod leaf_types;
mod local_operator;
mod lookup;
mod memory;
mod names;
mod nested_extreme;
mod node_functions;
mod null_safe_joins;
mod number_origins;
mod operator_metrics;
mod optimizer;
mod ordered_merge;
mod ordinal;
mod ordinal_sorts;
mod overflow;
mod parallel;
mod percentile_cont;
mod physical;
mod placeholders;
mod plan_text;
mod planner_hooks;
mod polygon;
mod polygon_columns;
mod predicate;
mod probe_slices;
mod programs;
mod provider;
mod pushdown;
mod random_draws;
mod recursive_types;
mod regression;
mod reusable;
mod row_encoding;
mod row_order;
mod scalar_functions;
mod scan_exec;
mod session;
mod session_zone;
mod shape;
mod sorted_aggregate;
mod source_exec;
mod spill_files;
mod stages;
mod stored_numbers;
mod subplans;
mod subqueries;
mod syntax;
mod text_operands;
mod time_ranges;
mod time_shifts;
mod volatility;
mod wrapper_exec;
mod zoned_frames;

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, DataFusionError};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{self, ColumnDef, Query, Statement};
use futures::StreamExt;
use futures::future::BoxFuture;
use restow_types::{Error, LogicalType, Result};

pub use self::bounded::measure_batch;
pub(crate) use self::filter_conversion::{ConvertedFilter, convert_filter, create_double_call};
pub use self::memory::{MAX_QUERY_MEMORY_BYTES, QueryMemory, SharedMemory};
pub(crate) use self::node_functions::describe_definition;
pub use self::node_functions::install_scan_functions;
use self::number_origins::Origin;
use self::optimizer::OptimizerState;
use self::plan_text::describe_operators;
pub use self::predicate::parse_predicate;
pub(crate) use self::reusable::ReusablePlan;
use self::session::{Catalog, SESSION};
pub(crate) use self::stages::is_known_to_move;
use self::stages::{DistributablePlan, SubplanLog};
pub use self::stages::{Partitioning, StageOperators, WorkerLimits, WorkerPlan, hash_columns};
pub(crate) use self::stored_numbers::Destination;
use self::subplans::SubplanRunner;
use super::expansion::views::{Relation, ViewInliner, open_relation};
use super::query::{QueryContext, QueryTable};
use crate::{BatchStream, SessionZone};

pub(super) struct GeneralPlan {
    pub schema: SchemaRef,
    /// Those of the columns of `schema`.
    origins: Vec<Origin>,
    root: Arc<dyn ExecutionPlan>,
    /// The plans that ran during planning.
    subplans: Vec<Arc<dyn ExecutionPlan>>,
    /// `None` if the whole query runs in this process.
    distributable: Option<Arc<DistributablePlan>>,
    memory: Arc<QueryMemory>,
}

/// `opened_table` is a table of the query whose version has already been read.
pub(super) async fn plan_query(
    query: &Query,
    context: &Arc<QueryContext>,
    opened_table: Option<Arc<QueryTable>>,
) -> Result<GeneralPlan> {
    create_plan(query, context, opened_table, false).await
}

/// Like [`plan_query`], and runs the [`subplans`] whose results can be pushed into scans.
pub(super) async fn prepare_query(
    query: &Query,
    context: &Arc<QueryContext>,
    opened_table: Option<Arc<QueryTable>>,
) -> Result<GeneralPlan> {
    create_plan(query, context, opened_table, true).await
}

async fn create_plan(
    query: &Query,
    context: &Arc<QueryContext>,
    opened_table: Option<Arc<QueryTable>>,
    runs_subplans: bool,
) -> Result<GeneralPlan> {
    let (query, resolved) = resolve_query(query, context, opened_table).await?;
    let exchange_options = DistributablePlan::find_options(context, &resolved.tables);
    let subplan_log = runs_subplans.then(|| SubplanLog::new(exchange_options));
    let PushedQuery { plan, schema, origins, subplans } =
        push_down_query(query, &resolved, context, subplan_log.clone()).await?;
    let distributable =
        subplan_log.and_then(|log| DistributablePlan::new(&plan, context, &resolved.tables, log));
    let root = create_root(plan, context).await.map_err(convert_planning_error)?;
    Ok(GeneralPlan {
        schema,
        origins,
        root,
        subplans,
        distributable,
        memory: context.limits.get_memory().clone(),
    })
}

/// A logical plan whose scans are pushed down.
struct PushedQuery {
    plan: LogicalPlan,
    schema: SchemaRef,
    origins: Vec<Origin>,
    subplans: Vec<Arc<dyn ExecutionPlan>>,
}

/// The client and the nodes must derive the same plan. Without `subplan_log`, no subplan runs.
async fn push_down_query(
    query: Query,
    resolved: &Resolution,
    context: &Arc<QueryContext>,
    subplan_log: Option<Arc<SubplanLog>>,
) -> Result<PushedQuery> {
    let state = OptimizerState::for_query(context);
    let (plan, outputs) =
        create_logical_plan(query, &resolved.get_catalog(context), &state).map_err(convert_planning_error)?;
    let schema = resolved.create_result_schema(plan.schema(), &outputs);
    let origins = outputs.origins;
    let plan = join_order::reorder_joins(plan, false).map_err(convert_planning_error)?;
    let Some(subplan_log) = subplan_log else {
        let plan = pushdown::push_into_scans(plan).map_err(convert_planning_error)?;
        return Ok(PushedQuery { plan, schema, origins, subplans: Vec::new() });
    };
    let runner = SubplanRunner::new(&state, context.limits.get_memory().clone(), subplan_log);
    let plan = runner.push_into_scans(plan).await.map_err(convert_planning_error)?;
    // The result of a subplan can remove a subquery, so only this plan shows which ones will run.
    shape::check_recursive_references(&plan, &[], true).map_err(convert_planning_error)?;
    Ok(PushedQuery { plan, schema, origins, subplans: runner.take_executed_plans() })
}

/// Returns the type that the context of each placeholder gives it, by the placeholder's name.
pub(super) async fn infer_parameter_types(
    query: &Query,
    context: &Arc<QueryContext>,
) -> Result<HashMap<String, Option<DataType>>> {
    let (query, resolved) = resolve_query(query, context, None).await?;
    let plan = SqlToRel::new(&resolved.get_catalog(context))
        .sql_statement_to_plan(Statement::Query(Box::new(query)));
    plan.and_then(labels::remove_labels).and_then(placeholders::infer_types).map_err(convert_planning_error)
}

/// What the names in a query refer to.
struct Resolution {
    names: names::Names,
    tables: Vec<Arc<QueryTable>>,
    has_row_id: bool,
}

/// Opens the tables of `query`, and returns it as DataFusion should see it.
async fn resolve_query(
    query: &Query,
    context: &Arc<QueryContext>,
    opened_table: Option<Arc<QueryTable>>,
) -> Result<(Query, Resolution)> {
    let mut tables = Vec::from_iter(opened_table);
    let mut source = Cow::Borrowed(query);
    let mut inliner = ViewInliner::default();
    loop {
        let has_row_id = shape::check_query_shape(&source)?;
        ignored_clauses::reject_ignored_clauses(&source)?;
        let mut query = Query::clone(&source);
        let names = names::resolve_names(&mut query)?;
        let mut views = Vec::new();
        for name in &names.tables {
            if !tables.iter().any(|table| table.name.eq_ignore_ascii_case(name)) {
                match open_relation(name, context).await? {
                    Relation::Table(table) => tables.push(table),
                    Relation::View(view) => views.push(view),
                }
            }
        }
        if views.is_empty() {
            syntax::scopes::resolve_scopes(&mut query, &tables, has_row_id)?;
            return Ok((query, Resolution { names, tables, has_row_id }));
        }
        inliner.inline_views(source.to_mut(), &views, context)?;
    }
}

/// Returns the names of the tables and views that `query` reads, with repetitions.
pub(super) fn list_table_names(mut query: Query) -> Result<Vec<String>> {
    shape::check_query_shape(&query)?;
    Ok(names::resolve_names(&mut query)?.tables)
}

/// [`plan_query`], for the callers that planning itself can reach.
pub(super) fn plan_query_boxed<'a>(
    query: &'a Query,
    context: &'a Arc<QueryContext>,
) -> BoxFuture<'a, Result<GeneralPlan>> {
    Box::pin(plan_query(query, context, None))
}

impl Resolution {
    fn get_catalog<'a>(&'a self, context: &'a QueryContext) -> Catalog<'a> {
        Catalog { tables: &self.tables, programs: &context.options.programs, has_row_id: self.has_row_id }
    }

    fn create_result_schema(&self, plan_schema: &DFSchema, outputs: &OutputKinds) -> SchemaRef {
        let mut used_names = HashMap::new();
        let convert_field = |(index, field): (usize, &Arc<Field>)| {
            let name = names::make_name_unique(
                &self.names.restore_case(field.name(), &self.tables),
                &mut used_names,
            );
            match get_output_type(field.data_type()) {
                DataType::Utf8 if outputs.json_indexes.contains(&index) => {
                    LogicalType::Json.create_field(&name)
                }
                data_type => Field::new(name, data_type, true),
            }
        };
        Arc::new(Schema::new(Vec::from_iter(plan_schema.fields().iter().enumerate().map(convert_field))))
    }
}

/// What the Arrow types of a plan's outputs do not show.
struct OutputKinds {
    origins: Vec<Origin>,
    json_indexes: Vec<usize>,
}

fn create_logical_plan(
    query: Query,
    catalog: &Catalog,
    state: &OptimizerState,
) -> datafusion::common::Result<(LogicalPlan, OutputKinds)> {
    let plan = SqlToRel::new(catalog).sql_statement_to_plan(Statement::Query(Box::new(query)))?;
    let (plan, outputs) = analyze_plan(plan, state)?;
    Ok((SESSION.optimizer().optimize(plan, state, |_, _| {})?, outputs))
}

/// Runs the stages between DataFusion's planner and its optimizer.
fn analyze_plan(
    plan: LogicalPlan,
    state: &OptimizerState,
) -> datafusion::common::Result<(LogicalPlan, OutputKinds)> {
    shape::check_plan_depth(&plan).map_err(wrap_error)?;
    shape::check_plan_types(&plan)?;
    shape::check_recursive_references(&plan, &[], false)?;
    let json_indexes = json_outputs::list_json_outputs(&plan);
    let plan = volatility::materialize_shared_queries(json_outputs::skip_validations(plan)?)?;
    let plan = grouping_sets::normalize_grouping_sets(plan)?;
    let plan = labels::remove_labels(plan)?;
    let plan = random_draws::name_random_subqueries(random_draws::project_random_keys(plan)?)?;
    let plan = random_draws::draw_above_unnest(subqueries::rewrite_subqueries(plan)?)?;
    shape::check_plan_depth(&plan).map_err(wrap_error)?;
    let (plan, origins) = constants::bind_constants(plan, state)?;
    let plan = SESSION.analyzer().execute_and_check(plan, SESSION.config_options(), |_, _| {})?;
    let plan = expression::rewrite_expressions(plan, constants::prepare_for_folding)?;
    let plan = bounded::bound_constant_operators(plan)?;
    let plan = join_programs::defer_join_programs(plan, state)?;
    Ok((optimizer::separate_deep_projections(plan)?.0, OutputKinds { origins, json_indexes }))
}

/// The scans of `plan` have been pushed down.
fn finish_logical_plan(plan: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
    finish_with_order(plan, |plan| row_order::enforce_row_order(plan, false))
}

fn finish_with_order(
    plan: LogicalPlan,
    order_rows: fn(LogicalPlan) -> datafusion::common::Result<LogicalPlan>,
) -> datafusion::common::Result<LogicalPlan> {
    let plan = programs::defer_program_calls(plan)?;
    let plan = null_safe_joins::extract_null_safe_keys(plan)?;
    let plan = guards::guard_fallible_operands(plan)?;
    let plan = time_shifts::replace_time_shifts(order_rows(plan)?)?;
    bounded::bound_expressions(zoned_frames::replace_zoned_frames(floats::apply_float_order(plan)?)?)
}

async fn create_physical_plan(plan: LogicalPlan) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    let plan = join_keys::project_join_keys(finish_logical_plan(plan)?)?;
    SESSION.query_planner().create_physical_plan(&plan, &*SESSION).await
}

/// Like [`finish_logical_plan`], for a stage, whose plan has the sorts that it needs.
fn finish_stage_plan(plan: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
    join_keys::project_join_keys(finish_with_order(plan, row_order::keep_input_order)?)
}

fn execute_plan(root: &Arc<dyn ExecutionPlan>, memory: &Arc<QueryMemory>) -> Result<BatchStream> {
    execute_in_context(root, session::create_task_context(memory.clone(), Arc::new(())))
}

fn execute_in_context(
    root: &Arc<dyn ExecutionPlan>,
    context: datafusion::common::Result<Arc<TaskContext>>,
) -> Result<BatchStream> {
    let batches = context.and_then(|context| root.execute(0, context));
    Ok(batches.map_err(convert_execution_error)?.map(|batch| batch.map_err(convert_execution_error)).boxed())
}

/// Like [`create_physical_plan`], and measures the operators of an `EXPLAIN ANALYZE`.
async fn create_root(
    plan: LogicalPlan,
    context: &QueryContext,
) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    let root = create_physical_plan(plan).await?;
    if context.is_analyzed.load(Ordering::Relaxed) {
        operator_metrics::measure_operators(root)
    } else {
        Ok(root)
    }
}

impl GeneralPlan {
    pub fn execute(&self) -> Result<BatchStream> {
        let schema = self.schema.clone();
        let batches = match &self.distributable {
            Some(plan) => plan.clone().execute(self.root.clone()),
            None => execute_plan(&self.root, &self.memory)?,
        };
        Ok(batches.map(move |batch| convert_batch(&batch?, &schema)).boxed())
    }

    pub fn describe_plan(&self) -> Vec<String> {
        let mut lines = vec!["Planner: general".to_owned()];
        let replacement = self.distributable.as_ref().and_then(|plan| plan.describe_replacement());
        lines.extend(replacement.unwrap_or_else(|| describe_operators(&self.root)));
        lines.extend((!self.subplans.is_empty()).then(|| "Run during planning:".to_owned()));
        lines.extend(self.subplans.iter().flat_map(describe_operators));
        lines
    }
}

/// Returns the Arrow type that `CAST` gives to an SQL type.
pub(super) fn convert_data_type(data_type: ast::DataType) -> Result<DataType> {
    let catalog = Catalog { tables: &[], programs: &[], has_row_id: false };
    let definition = ColumnDef { name: "value".into(), data_type, options: Vec::new() };
    let schema = SqlToRel::new(&catalog).build_schema(vec![definition]).map_err(convert_planning_error)?;
    Ok(schema.field(0).data_type().clone())
}

/// Converts values as `CAST` does.
pub fn cast_values(values: &ArrayRef, data_type: &DataType, zone: Option<&SessionZone>) -> Result<ArrayRef> {
    let operand =
        zone.map_or_else(|| Ok(values.clone()), |zone| session_zone::prepare_values(values, data_type, zone));
    operand.and_then(|operand| functions::cast_strictly(&operand, data_type)).map_err(convert_planning_error)
}

/// `name` is in lowercase.
pub(crate) fn is_aggregate_function(name: &str) -> bool {
    SESSION.aggregate_functions().contains_key(name)
}

/// `name` is in lowercase.
pub(super) fn is_function(name: &str) -> bool {
    SESSION.scalar_functions().contains_key(name) || SESSION.aggregate_functions().contains_key(name)
}

/// Results use the string and binary types of stored columns, which every Arrow reader supports.
fn get_output_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        other => other.clone(),
    }
}

/// Gives the columns of `batch` the names and types of `schema`.
fn convert_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns =
        batch.columns().iter().zip(schema.fields()).map(|(column, field)| cast(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
}

fn wrap_error(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// Whatever prevents planning is a property of the statement, so its kind is `InvalidInput`.
fn convert_planning_error(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(cause) => {
            cause.downcast_ref::<Error>().cloned().unwrap_or_else(|| Error::invalid_input(cause))
        }
        root => Error::invalid_input(root.message()),
    }
}

/// A plan reads and writes no file but its own temporary ones.
fn is_spill_error(error: &DataFusionError) -> bool {
    matches!(error, DataFusionError::IoError(_))
        || matches!(error, DataFusionError::ArrowError(cause, _) if matches!(**cause, ArrowError::IoError(..)))
}

fn convert_execution_error(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::Internal(_) => Error::internal(error),
        root if is_spill_error(root) => Error::invalid_input(format!(
            "the query does not fit in memory, and cannot spill more to TMPDIR; filter or aggregate its inputs \
                 first: {error}"
        )),
        DataFusionError::ResourcesExhausted(cause) => Error::invalid_input(format!(
            "the query needs too much memory; filter or aggregate its inputs first: {cause}"
        )),
        _ => convert_planning_error(error),
    }
}
