//! A plan of one scan and a few local steps, which holds no table version and so can serve later queries.
//!
//! It runs on one batch, and mostly without DataFusion's operators, whose setup costs more than a small result does.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{
    SortColumn, SortOptions, concat_batches, filter_record_batch, lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, SkipType, Volatility};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{Query, Statement};
use futures::{FutureExt, TryStreamExt};
use restow_scan::{Expression, ScanOutput, SortKey};
use restow_scheduler::leave_caller_thread;
use restow_types::{ColumnId, ErrorKind, Result};

use super::local_operator::LocalOperator;
use super::optimizer::OptimizerState;
use super::provider::ScanProvider;
use super::pushdown::{RowDecoder, push_into_scans};
use super::scan_exec::decode_scan_batch;
use super::session::SESSION;
use super::{
    Resolution, analyze_plan, convert_batch, convert_execution_error, finish_logical_plan, resolve_query,
};
use crate::ordered_scan::execute_in_row_id_order;
use crate::query::QueryTable;
use crate::scan::{Scan, find_or_append};
use crate::sort::{collect_within, sort_batches};

/// Beside more ungrouped rows than this, planning again costs little, and the general plan streams them.
const MAX_ROW_COUNT: u64 = 1 << 16;
/// The same holds for larger rows, and for the results of the functions on them.
const MAX_SCAN_BYTES: usize = 16 << 20;
const MAX_FUNCTION_BYTES: usize = 64 << 20;
/// A window's time can be quadratic in its rows.
const MAX_CALLER_THREAD_ROW_COUNT: usize = 1024;

type Evaluator = Arc<dyn PhysicalExpr>;

enum Step {
    Project {
        columns: Vec<Evaluator>,
        schema: SchemaRef,
    },
    Filter(Evaluator),
    /// Ties keep their order.
    Sort {
        keys: Vec<(Evaluator, SortOptions)>,
        limit: Option<usize>,
    },
    Slice {
        offset: usize,
        limit: Option<usize>,
    },
    Operator(LocalOperator),
}

pub(crate) struct ReusablePlan {
    pub schema: SchemaRef,
    /// Whether it may serve a later query, which it may not if it depends on the time.
    pub is_immutable: bool,
    filters: Vec<Expression>,
    output: ScanOutput,
    input_order: Vec<SortKey>,
    is_in_row_id_order: bool,
    row_decoders: Vec<(usize, RowDecoder)>,
    scan_schema: SchemaRef,
    steps: Vec<Step>,
}

impl ReusablePlan {
    /// `query` names only `table`, once. Returns `None` if it is invalid, is volatile, or needs another step.
    pub fn new(query: &Query, table: &Arc<QueryTable>) -> Option<Self> {
        let (plan, resolved) = plan_one_table(query, table)?;
        let volatility = find_volatility(&plan).filter(|it| *it != Volatility::Volatile)?;
        let state = OptimizerState::for_query(&table.query);
        let (plan, outputs) = analyze_plan(plan, &state).ok()?;
        let plan = SESSION.optimizer().optimize(plan, &state, |_, _| {}).ok()?;
        let schema = resolved.create_result_schema(plan.schema(), &outputs);
        let plan = finish_logical_plan(push_into_scans(plan).ok()?).ok()?;
        let mut node = &plan;
        let mut steps = Vec::new();
        while let [input] = node.inputs()[..] {
            steps.push(convert_node(node, input)?);
            node = input;
        }
        steps.reverse();
        let provider = ScanProvider::from_plan(node).filter(|provider| provider.row_ids.is_none())?;
        Some(Self {
            schema,
            is_immutable: volatility == Volatility::Immutable,
            filters: provider.scan.filters,
            output: provider.scan.output,
            input_order: provider.scan.input_order,
            is_in_row_id_order: provider.is_in_row_id_order && !provider.is_sorted_later,
            row_decoders: provider.row_decoders,
            scan_schema: provider.schema.inner().clone(),
            steps,
        })
    }

    /// `table` has the schema of the planned one. Only its rows that pass `filters`, which cannot fail, are read.
    pub fn create_scan(&self, table: &Arc<QueryTable>, mut filters: Vec<Expression>) -> Scan {
        let mut scan = Scan::new(table.clone(), self.output.clone());
        filters.extend(self.filters.iter().cloned());
        scan.filters = filters;
        scan.input_order = self.input_order.clone();
        scan
    }

    /// Returns whether a scan that matches `row_count` rows is too large for this plan.
    pub fn is_too_large(&self, row_count: u64) -> bool {
        matches!(self.output, ScanOutput::Rows { top_k: None, .. }) && row_count > MAX_ROW_COUNT
    }

    /// Returns `None` if the scan is large or a row fails. The general plan then gives the answer or the error.
    pub async fn execute(&self, scan: &Scan) -> Result<Option<RecordBatch>> {
        match self.collect_scan(scan).await {
            Err(error) if error.kind != ErrorKind::InvalidInput => Err(error),
            Ok(Some(batches)) => {
                let limits = scan.table.query.limits.restrict_memory(MAX_FUNCTION_BYTES);
                Ok(limits.poll_future(self.apply_steps(batches)).await.ok().flatten())
            }
            _ => Ok(None),
        }
    }

    async fn apply_steps(&self, batches: Vec<RecordBatch>) -> Result<Option<RecordBatch>> {
        let rows = match batches.first() {
            Some(first) => concat_batches(first.schema_ref(), &batches)?,
            None => RecordBatch::new_empty(self.scan_schema.clone()),
        };
        let decoders = if batches.is_empty() { &[][..] } else { &self.row_decoders };
        let mut rows = decode_scan_batch(rows, decoders, &self.scan_schema)?;
        for step in &self.steps {
            if matches!(step, Step::Operator(_)) && rows.num_rows() as u64 > MAX_ROW_COUNT {
                return Ok(None);
            }
            if matches!(step, Step::Operator(_)) && rows.num_rows() > MAX_CALLER_THREAD_ROW_COUNT {
                leave_caller_thread().await;
            }
            rows = step.apply(rows).await?;
        }
        convert_batch(&rows, &self.schema).map(Some)
    }

    async fn collect_scan(&self, scan: &Scan) -> Result<Option<Vec<RecordBatch>>> {
        let max_group_bytes = scan.get_max_buffered_bytes();
        let max_bytes = max_group_bytes.min(MAX_SCAN_BYTES);
        match &scan.output {
            ScanOutput::Aggregates { .. } if self.is_in_row_id_order => {
                collect_within(execute_in_row_id_order(scan)?, u64::MAX, max_group_bytes).await
            }
            ScanOutput::Aggregates { .. } => collect_within(scan.execute()?, u64::MAX, max_group_bytes).await,
            ScanOutput::Rows { projection, top_k: None } if self.is_in_row_id_order => {
                let mut projection = projection.clone();
                let fields = [(find_or_append(&mut projection, &ColumnId::ROW_ID), SortOptions::default())];
                let mut scan = scan.clone();
                scan.output = ScanOutput::Rows { projection, top_k: None };
                let Some(batches) = collect_within(scan.execute()?, MAX_ROW_COUNT, max_bytes).await? else {
                    return Ok(None);
                };
                Ok(Some(sort_batches(&batches, &fields, None)?.try_collect().await?))
            }
            // Such a scan cannot stop at its limit, and the general plan reads it in ranges.
            ScanOutput::Rows { top_k: Some(top_k), .. }
                if top_k.sort_keys.is_empty() && scan.can_filters_fail(&scan.filters) =>
            {
                Ok(None)
            }
            ScanOutput::Rows { .. } => collect_within(scan.execute()?, MAX_ROW_COUNT, max_bytes).await,
        }
    }
}

/// Returns the plan of `query` before any rewrite, or `None` unless it is valid and reads only `table`, once.
pub(super) fn plan_one_table(query: &Query, table: &Arc<QueryTable>) -> Option<(LogicalPlan, Resolution)> {
    // The only table is open, so this waits for nothing.
    let (query, resolved) =
        Box::pin(resolve_query(query, &table.query, Some(table.clone()))).now_or_never()?.ok()?;
    let catalog = resolved.get_catalog(&table.query);
    let plan = SqlToRel::new(&catalog).sql_statement_to_plan(Statement::Query(Box::new(query))).ok()?;
    let mut node = &plan;
    while let [input] = node.inputs()[..] {
        node = input;
    }
    let mut leaf_count = 0;
    let count_leaf = |node: &LogicalPlan| {
        leaf_count += usize::from(node.inputs().is_empty());
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(count_leaf).ok()?;
    let is_one_scan =
        leaf_count == 1 && resolved.tables.len() == 1 && ScanProvider::find_in_plan(node).is_some();
    is_one_scan.then_some((plan, resolved))
}

/// Returns the greatest volatility of the functions in `plan`. Folding its constants would replace `now()`.
pub(super) fn find_volatility(plan: &LogicalPlan) -> Option<Volatility> {
    let mut volatility = Volatility::Immutable;
    let mut visit_expression = |expr: &Expr| {
        if let Expr::ScalarFunction(call) = expr {
            volatility = volatility.max(call.func.signature().volatility);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(|node| node.apply_expressions(|expr| expr.apply(&mut visit_expression))).ok()?;
    Some(volatility)
}

fn convert_node(node: &LogicalPlan, input: &LogicalPlan) -> Option<Step> {
    let mut properties = ExecutionProps::new();
    properties.config_options = Some(SESSION.config_options().clone());
    let compile = |expr: &Expr| {
        create_physical_expr(expr, input.schema(), &properties, &PhysicalPlanningContext::default()).ok()
    };
    Some(match node {
        LogicalPlan::SubqueryAlias(_) => Step::Slice { offset: 0, limit: None },
        LogicalPlan::Projection(projection) => Step::Project {
            columns: projection.expr.iter().map(compile).collect::<Option<_>>()?,
            schema: projection.schema.inner().clone(),
        },
        LogicalPlan::Filter(filter) => Step::Filter(compile(&filter.predicate)?),
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().map(|key| {
                Some((
                    compile(&key.expr)?,
                    SortOptions { descending: !key.asc, nulls_first: key.nulls_first },
                ))
            });
            Step::Sort { keys: keys.collect::<Option<_>>()?, limit: sort.fetch }
        }
        LogicalPlan::Limit(limit) => match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
            (SkipType::Literal(offset), FetchType::Literal(limit)) => Step::Slice { offset, limit },
            _ => return None,
        },
        LogicalPlan::Window(_) | LogicalPlan::Aggregate(_) => {
            Step::Operator(LocalOperator::new(node, input)?)
        }
        _ => return None,
    })
}

impl Step {
    async fn apply(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let row_count = rows.num_rows();
        let evaluate = |evaluator: &Evaluator| {
            evaluator
                .evaluate(&rows)
                .and_then(|value| value.into_array(row_count))
                .map_err(convert_execution_error)
        };
        Ok(match self {
            Self::Project { columns, schema } => {
                let columns = columns.iter().map(evaluate).collect::<Result<_>>()?;
                let options = RecordBatchOptions::new().with_row_count(Some(row_count));
                RecordBatch::try_new_with_options(schema.clone(), columns, &options)?
            }
            Self::Filter(predicate) => match evaluate(predicate)?.as_boolean_opt() {
                Some(matches) => filter_record_batch(&rows, matches)?,
                None => rows.slice(0, 0),
            },
            Self::Sort { keys, limit } => {
                let convert_key = |(key, options): &(Evaluator, SortOptions)| {
                    Ok(SortColumn { values: evaluate(key)?, options: Some(*options) })
                };
                let mut columns = keys.iter().map(convert_key).collect::<Result<Vec<_>>>()?;
                let positions: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..row_count as u32));
                columns.push(SortColumn { values: positions, options: None });
                take_record_batch(&rows, &lexsort_to_indices(&columns, *limit)?)?
            }
            Self::Operator(operator) => Box::pin(operator.execute(rows)).await?,
            Self::Slice { offset, limit } => {
                let offset = row_count.min(*offset);
                rows.slice(offset, limit.unwrap_or(usize::MAX).min(row_count - offset))
            }
        })
    }
}
