//! Runs the small parts of a query while it is planned, so that their results can be pushed into its scans.
//!
//! Each rewrite is optional. It declines if its part is large or fails, and the unchanged plan then runs that part
//! again. The answer is the same either way.

mod first_rows;
mod join;
mod percentile;
mod ranges;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use restow_scan::{Aggregate, Expression, ScanOutput};
use restow_types::ErrorKind;

pub(super) use self::join::MAX_SMALL_ROW_COUNT;
use super::expression::rewrite_expressions;
use super::optimizer::OptimizerState;
use super::programs::is_program_call;
use super::provider::ScanProvider;
use super::pushdown::{push_into_scans, push_node};
use super::row_order::needs_input_order;
use super::scan_exec::{ScanExec, watch_scan};
use super::session::SESSION;
use super::stages::SubplanLog;
use super::{QueryMemory, create_physical_plan, execute_plan, wrap_error};
use crate::BatchStream;
use crate::scan::Scan;

/// The size of a result that is held for a rewrite.
const MAX_RESULT_BYTES: usize = 512 << 20;
/// A grouping that may have at most this many groups is declined as soon as its pages prove large.
const MAX_FEW_GROUPS: usize = 64;

pub(super) struct SubplanRunner<'a> {
    state: &'a OptimizerState,
    memory: Arc<QueryMemory>,
    /// For `EXPLAIN ANALYZE`.
    executed_plans: Arc<Mutex<Vec<Arc<dyn ExecutionPlan>>>>,
    log: Arc<SubplanLog>,
    /// Identifies this branch of planning. Each branch runs its subplans one after another.
    path: Vec<u32>,
    step_count: AtomicU32,
}

/// Returns true if `plan` can run by itself, and gives the same rows each time.
fn is_repeatable(plan: &LogicalPlan) -> bool {
    let is_volatile = |expr: &Expr| {
        Ok(matches!(expr, Expr::OuterReferenceColumn(..))
            || expr.is_volatile_node() && !is_program_call(expr))
    };
    let mut is_repeatable = true;
    let visit_node = |node: &LogicalPlan| {
        // The rows of a recursive or a materialized `WITH` query exist only inside that query.
        is_repeatable &= !matches!(node, LogicalPlan::TableScan(_) | LogicalPlan::MaterializedCte(_))
            || ScanProvider::find_in_plan(node).is_some();
        node.apply_expressions(|expr| {
            is_repeatable &= !expr.exists(is_volatile)?;
            Ok(TreeNodeRecursion::Continue)
        })
    };
    plan.apply_with_subqueries(visit_node).is_ok() && is_repeatable
}

fn list_scalar_subqueries(plan: &LogicalPlan) -> Result<Vec<Subquery>> {
    let mut subqueries = Vec::new();
    let mut visit_expr = |expr: &Expr| {
        if let Expr::ScalarSubquery(subquery) = expr
            && !subqueries.contains(subquery)
            && is_repeatable(&subquery.subquery)
        {
            subqueries.push(subquery.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(|node| node.apply_expressions(|expr| expr.apply(&mut visit_expr)))?;
    Ok(subqueries)
}

impl<'a> SubplanRunner<'a> {
    pub fn new(state: &'a OptimizerState, memory: Arc<QueryMemory>, log: Arc<SubplanLog>) -> Self {
        Self {
            state,
            memory,
            executed_plans: Arc::default(),
            log,
            path: Vec::new(),
            step_count: AtomicU32::new(0),
        }
    }

    pub fn take_executed_plans(&self) -> Vec<Arc<dyn ExecutionPlan>> {
        std::mem::take(&mut self.executed_plans.lock())
    }

    fn allocate_path(&self) -> Vec<u32> {
        [&self.path[..], &[self.step_count.fetch_add(1, Ordering::Relaxed)]].concat()
    }

    /// Returns a runner for subplans that run beside those of other branches.
    fn create_branch(&self) -> Self {
        Self {
            executed_plans: self.executed_plans.clone(),
            path: self.allocate_path(),
            ..Self::new(self.state, self.memory.clone(), self.log.clone())
        }
    }

    /// Like [`push_into_scans`], with the rewrites of this module.
    pub fn push_into_scans(&self, plan: LogicalPlan) -> BoxFuture<'_, Result<LogicalPlan>> {
        async move { self.push_subtree(self.inline_scalar_subqueries(plan).await?, false).await }.boxed()
    }

    async fn inline_scalar_subqueries(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let evaluate_subquery = async |(subquery, runner): (Subquery, Self)| {
            let subplan = runner.push_into_scans(LogicalPlan::clone(&subquery.subquery)).await?;
            let value = match runner.collect_plan(subplan, 1).await? {
                Some(batch) if batch.num_rows() == 1 => {
                    Some(ScalarValue::try_from_array(batch.column(0), 0)?)
                }
                Some(batch) => Some(ScalarValue::try_from(batch.column(0).data_type())?),
                None => None,
            };
            Result::<_>::Ok(value.map(|value| (subquery, value)))
        };
        let branches =
            list_scalar_subqueries(&plan)?.into_iter().map(|subquery| (subquery, self.create_branch()));
        let values = futures::future::try_join_all(Vec::from_iter(branches.map(evaluate_subquery))).await?;
        let values: HashMap<_, _> = values.into_iter().flatten().collect();
        if values.is_empty() {
            return Ok(plan);
        }
        let inline_value = |expr: Expr| {
            Ok(match &expr {
                Expr::ScalarSubquery(subquery) if let Some(value) = values.get(subquery) => {
                    Transformed::yes(Expr::Literal(value.clone(), None))
                }
                _ => Transformed::no(expr),
            })
        };
        let plan = rewrite_expressions(plan, |expr, _| expr.transform_down(inline_value))?;
        // Folding can fail on a constant that the query would not have evaluated.
        Ok(SESSION.optimizer().optimize(plan.clone(), self.state, |_, _| {}).unwrap_or(plan))
    }

    fn push_subtree(&self, plan: LogicalPlan, is_order_needed: bool) -> BoxFuture<'_, Result<LogicalPlan>> {
        async move {
            let is_input_order_needed = needs_input_order(&plan, is_order_needed);
            let mut inputs = Vec::new();
            for input in plan.inputs() {
                inputs.push(self.push_subtree(input.clone(), is_input_order_needed).await?);
            }
            let mut inputs = inputs.into_iter();
            let plan = plan.map_children(|input| Ok(Transformed::yes(inputs.next().unwrap_or(input))))?.data;
            let plan = plan.map_subqueries(|subquery| push_into_scans(subquery).map(Transformed::yes))?.data;
            let rewritten = match &plan {
                LogicalPlan::Join(node) if node.on.is_empty() => {
                    self.restrict_to_ranges(node).boxed().await?
                }
                LogicalPlan::AsOfJoin(node) => self.restrict_asof_input(node).boxed().await?,
                LogicalPlan::Join(node) => self.rewrite_join(node, is_order_needed).boxed().await?,
                LogicalPlan::Filter(node) => self.restrict_ranked_rows(node).boxed().await?,
                LogicalPlan::Aggregate(node) if !is_order_needed && first_rows::selects_one_row(node) => {
                    self.restrict_first_values(node).boxed().await?
                }
                LogicalPlan::Aggregate(node) => self.compute_percentiles(node).boxed().await?,
                _ => None,
            };
            Ok(rewritten.or_else(|| push_node(&plan)).unwrap_or(plan))
        }
        .boxed()
    }

    /// Runs a plan whose scans are pushed down. Returns `None` if it has more than `max_row_count` rows, or fails.
    async fn collect_plan(&self, plan: LogicalPlan, max_row_count: usize) -> Result<Option<RecordBatch>> {
        let run_plan = async {
            let Ok(root) = create_physical_plan(plan).await else { return Ok(None) };
            let batch = collect_batches(execute_plan(&root, &self.memory), max_row_count).await?;
            let empty_batch = || RecordBatch::new_empty(root.schema());
            let batch = batch.map(|batch| batch.unwrap_or_else(empty_batch));
            self.executed_plans.lock().push(root);
            Ok(batch)
        };
        self.log.resolve_subplan(self.allocate_path(), run_plan).await
    }

    /// Like [`Self::collect_plan`], for a grouping of the rows of `source` that pass `filters`. It also returns `None`
    /// if there is no group.
    async fn collect_groups(
        &self,
        source: &ScanProvider,
        filters: Vec<Expression>,
        group_keys: Vec<Expression>,
        aggregates: Vec<Aggregate>,
        max_row_count: usize,
    ) -> Result<Option<RecordBatch>> {
        let mut scan = Scan::new(
            source.scan.table.clone(),
            ScanOutput::Aggregates { unnest: None, group_keys, aggregates, limit: None },
        );
        scan.filters = source.scan.filters.iter().cloned().chain(filters).collect();
        let run_scan = async {
            let mut batches = scan.execute();
            if max_row_count <= MAX_FEW_GROUPS && self.log.exchange_options.is_some_and(|it| !it.is_forced) {
                let decline_scan = || Err(restow_types::Error::invalid_input("the scan has too many groups"));
                batches = batches.map(|batches| watch_scan(batches, scan.clone(), decline_scan));
            }
            let batch = collect_batches(batches, max_row_count).await?;
            self.executed_plans.lock().push(Arc::new(ScanExec::new(ScanProvider { scan, ..source.clone() })));
            Ok(batch.flatten())
        };
        self.log.resolve_subplan(self.allocate_path(), run_scan).await
    }
}

/// The inner `None` means that there was no batch. An error that a retry could fix fails the query.
async fn collect_batches(
    batches: restow_types::Result<BatchStream>,
    max_row_count: usize,
) -> Result<Option<Option<RecordBatch>>> {
    let collect_within_limits = async {
        let mut batches = batches?;
        let mut collected = Vec::new();
        let mut row_count = 0;
        let mut byte_count = 0;
        while let Some(batch) = batches.try_next().await? {
            row_count += batch.num_rows();
            let sizes = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
            byte_count += sizes.sum::<Result<usize, _>>()?;
            if row_count > max_row_count || byte_count > MAX_RESULT_BYTES {
                return Ok(None);
            }
            collected.push(batch);
        }
        Ok::<_, restow_types::Error>(Some(
            collected.first().map(|first| concat_batches(first.schema_ref(), &collected)).transpose()?,
        ))
    };
    match collect_within_limits.await {
        Err(error) if error.kind == ErrorKind::InvalidInput => Ok(None),
        result => result.map_err(wrap_error),
    }
}
