//! Turns subqueries into joins. Only scalar subqueries that name no outer column remain.
//!
//! It replaces DataFusion's rules, which reject many forms and answer some wrongly. It runs before types are
//! coerced, so the comparisons that it creates follow the same rules as written ones.

mod correlation;
mod domain;
mod expressions;
mod reduction;
mod references;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result, plan_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Projection, lit};

use self::expressions::OuterRows;
pub(super) use self::references::list_outer_columns;
use self::references::{
    contains_node, get_subquery, has_column, has_expression, is_lateral, list_expression_columns,
};
use super::provider::ScanProvider;
use super::volatility::is_random;

/// A copy can contain subqueries itself, so nesting doubles the plan at each level.
const MAX_COPIED_STEP_COUNT: usize = 4096;
/// The aggregates whose value for no rows is zero. That of the others is null.
const COUNTING_AGGREGATES: [&str; 2] = ["count", "regr_count"];
/// Starts the name of a column that numbers the outer rows of a random subquery.
const ROW_NUMBER_PREFIX: &str = "OuterRow";

#[derive(Default)]
struct Rewriter {
    name_count: usize,
    copied_step_count: usize,
}

pub(super) fn rewrite_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    if let Some(column) = list_outer_columns(&plan).first() {
        return plan_err!(
            "a subquery names the column {column}, which is not available there; group by it, or use LATERAL"
        );
    }
    let mut rewriter = Rewriter::default();
    let reduce_rows =
        if calls_random(&plan) { reduction::reduce_outer_rows } else { reduction::reduce_lateral_rows };
    let rewrite_node = |node| rewriter.rewrite_node(reduce_rows(node)?);
    // From the root down, so that a node names no outer column by the time it is rewritten.
    Ok(plan.transform_down_with_subqueries(rewrite_node)?.data)
}

impl Rewriter {
    /// A correlated subquery that calls `random()` runs for each outer row, so its domain includes the row's number.
    fn rewrite_node(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        if !needs_row_numbers(&plan) {
            return self.join_subqueries(plan);
        }
        let columns = list_columns(plan.schema());
        let numbered = plan.map_children(|input| self.number_rows(input))?.data.recompute_schema()?;
        project_plan(self.join_subqueries(numbered)?.data, columns).map(Transformed::yes)
    }

    /// The numbers follow the order of the rows, so each copy of the result has the same.
    fn number_rows(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        if is_lateral(&plan) {
            return Ok(Transformed::no(plan));
        }
        let number = row_number().alias(format!("{ROW_NUMBER_PREFIX}{}", self.create_column().name));
        LogicalPlanBuilder::from(plan).window([number])?.build().map(Transformed::yes)
    }

    fn join_subqueries(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let mut has_subquery = false;
        plan.apply_expressions(|expr| {
            has_subquery |= needs_join(expr);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let rewritten = match plan {
            LogicalPlan::Join(join) if is_lateral(&join.right) => self.rewrite_lateral_join(join)?,
            _ if !has_subquery => return Ok(Transformed::no(plan)),
            LogicalPlan::Filter(filter) => self.rewrite_filter(filter)?,
            LogicalPlan::Join(join) => self.rewrite_join(join)?,
            _ => self.rewrite_expressions(plan)?,
        };
        Ok(Transformed::yes(rewritten))
    }

    fn rewrite_filter(&mut self, filter: Filter) -> Result<LogicalPlan> {
        let columns = list_columns(filter.input.schema());
        let conjuncts = split_conjunction_owned(filter.predicate).into_iter();
        let (mut remaining, plain): (Vec<_>, Vec<_>) =
            conjuncts.partition(|expr| needs_join(expr) || expr.is_volatile());
        let mut rows = OuterRows::new(add_filter(Arc::unwrap_or_clone(filter.input), plain)?);
        // A program in a subquery sees only the rows that the other conjuncts keep (invariant I8).
        remaining.sort_by_key(is_volatile);
        for conjunct in remaining {
            if is_volatile(&conjunct) && needs_join(&conjunct) && !calls_random(&rows.plan) {
                rows = OuterRows::new(rows.plan);
            }
            self.apply_conjunct(&mut rows, conjunct)?;
        }
        project_plan(rows.plan, columns)
    }

    /// Rewrites a node with one input.
    fn rewrite_expressions(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut rows = match plan.inputs()[..] {
            [input] if !matches!(plan, LogicalPlan::Limit(_)) => OuterRows::new(input.clone()),
            _ => {
                return reject_subquery(
                    "EXISTS, IN or a correlated subquery in VALUES, LIMIT or an ASOF join",
                );
            }
        };
        let columns = list_columns(plan.schema());
        let names = NamePreserver::new(&plan);
        let replace_subqueries = |expr: Expr| {
            let name = names.save(&expr);
            Ok(if needs_join(&expr) { name.restore(self.replace_subqueries(&mut rows, expr)?) } else { expr })
        };
        let exprs: Vec<_> = plan.expressions().into_iter().map(replace_subqueries).collect::<Result<_>>()?;
        let mut exprs = exprs.into_iter();
        // The expressions need the new input.
        let plan = plan.map_children(|_| Ok(Transformed::yes(rows.plan.clone())))?.data;
        let plan = plan
            .map_expressions(|expr| Ok(Transformed::yes(exprs.next().unwrap_or(expr))))?
            .data
            .recompute_schema()?;
        if plan.schema().fields().len() == columns.len() { Ok(plan) } else { project_plan(plan, columns) }
    }

    fn rewrite_join(&mut self, mut join: Join) -> Result<LogicalPlan> {
        let columns = list_columns(&join.schema);
        let conjuncts = join.filter.take().into_iter().flat_map(split_conjunction_owned);
        if join.join_type == JoinType::Inner {
            let (with_subquery, plain): (Vec<_>, Vec<_>) = conjuncts.partition(needs_join);
            join.filter = conjunction(plain);
            let filter = Filter::try_new(
                conjunction(with_subquery).unwrap_or(lit(true)),
                LogicalPlan::Join(join).into(),
            )?;
            return self.rewrite_filter(filter);
        }
        let mut sides = [&join.left, &join.right].map(|side| OuterRows::new(side.as_ref().clone()));
        let mut replace_subquery = |expr: Expr| {
            if get_subquery(&expr).is_none() || !needs_join(&expr) {
                return Ok(Transformed::no(expr));
            }
            let mut named_columns = list_expression_columns(&expr, &DFSchema::empty());
            named_columns.extend(expr.column_refs().into_iter().cloned());
            let has_columns = |side: &&mut OuterRows| {
                named_columns.iter().all(|column| has_column(side.plan.schema(), column))
            };
            match sides.iter_mut().find(has_columns) {
                Some(side) => {
                    Ok(Transformed::new(self.replace_subqueries(side, expr)?, true, TreeNodeRecursion::Jump))
                }
                None => reject_subquery("a subquery in the ON of an outer join that names both sides"),
            }
        };
        // A subquery in the subject of another must be joined to the same side, even if it names no column.
        let conjuncts = conjuncts.map(|expr| Ok(expr.transform_down(&mut replace_subquery)?.data));
        join.filter = conjunction(conjuncts.collect::<Result<Vec<_>>>()?);
        [join.left, join.right] = sides.map(|side| Arc::new(side.plan));
        project_plan(LogicalPlan::Join(join).recompute_schema()?, columns)
    }

    fn rewrite_lateral_join(&mut self, mut join: Join) -> Result<LogicalPlan> {
        let columns = list_columns(&join.schema);
        if join.join_type == JoinType::Inner
            && join.on.is_empty()
            && domain::is_unnest_of_outer_row(&join.right)
        {
            let rows = self.unnest_outer_rows(&join.left, Arc::unwrap_or_clone(join.right))?;
            return project_plan(add_filter(rows, join.filter)?, columns);
        }
        let domain = self.create_domain(&join.left, &join.right)?;
        join.right = Arc::new(self.join_domain(Arc::unwrap_or_clone(join.right), &domain)?);
        let conditions = domain.list_conditions().into_iter().map(references::bind_expression);
        join.filter = conjunction(conditions.collect::<Result<Vec<_>>>()?.into_iter().chain(join.filter));
        project_plan(LogicalPlan::Join(join).recompute_schema()?, columns)
    }

    /// The capital letter keeps the name apart from those in the query.
    fn create_column(&mut self) -> Column {
        self.name_count += 1;
        Column::from_name(format!("Subquery{}", self.name_count))
    }

    /// Returns a copy of `plan` that gives the same rows.
    fn copy_plan(&mut self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        if calls_random(plan) || reads_work_table(plan) {
            return reject_subquery(
                "a subquery that depends on random() or on the rows of a recursive query",
            );
        }
        plan.apply_with_subqueries(|_| {
            self.copied_step_count += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if self.copied_step_count > MAX_COPIED_STEP_COUNT {
            return plan_err!(
                "the subqueries repeat more than {MAX_COPIED_STEP_COUNT} steps of the plan; write some of them as joins"
            );
        }
        Ok(plan.clone())
    }
}

/// Returns whether the root of `plan` has a correlated or lateral subquery that calls `random()`.
fn needs_row_numbers(plan: &LogicalPlan) -> bool {
    let draws_for_each_row =
        |subquery: &LogicalPlan| calls_random(subquery) && !list_outer_columns(subquery).is_empty();
    let mut needs_numbers =
        matches!(plan, LogicalPlan::Join(join) if is_lateral(&join.right) && draws_for_each_row(&join.right));
    let _ = plan.apply_expressions(|expr| {
        needs_numbers |=
            contains_node(expr, |node| get_subquery(node).is_some_and(|it| draws_for_each_row(&it.subquery)));
        Ok(TreeNodeRecursion::Continue)
    });
    needs_numbers
}

fn reject_subquery<T>(description: &str) -> Result<T> {
    plan_err!("{description} is not supported; write it as a join")
}

/// Returns whether `expr` has a subquery that DataFusion cannot run by itself.
fn needs_join(expr: &Expr) -> bool {
    contains_node(expr, |node| match node {
        Expr::ScalarSubquery(node) => {
            !node.outer_ref_columns.is_empty() || !list_outer_columns(&node.subquery).is_empty()
        }
        _ => get_subquery(node).is_some(),
    })
}

/// Returns whether `expr` or one of its subqueries calls a program or `random()`.
pub(super) fn is_volatile(expr: &Expr) -> bool {
    contains_node(expr, |node| {
        node.is_volatile_node()
            || get_subquery(node).is_some_and(|node| has_expression(&node.subquery, &Expr::is_volatile_node))
    })
}

pub(super) fn calls_random(plan: &LogicalPlan) -> bool {
    has_expression(plan, &is_random)
}

/// Returns whether `plan` reads the latest rows of a recursive query that it is a part of.
pub(super) fn reads_work_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::RecursiveQuery(_) => false,
        LogicalPlan::TableScan(_) => ScanProvider::from_plan(plan).is_none(),
        _ => plan.inputs().into_iter().any(reads_work_table),
    }
}

/// Returns the value of the aggregate `call`, from a `value` that is null if the group has no rows.
fn complete_aggregate(call: &Expr, value: Expr) -> Expr {
    match call {
        Expr::Alias(alias) => complete_aggregate(&alias.expr, value),
        Expr::AggregateFunction(call) if COUNTING_AGGREGATES.contains(&call.func.name()) => {
            coalesce(vec![value, lit(0i64)])
        }
        _ => value,
    }
}

fn list_columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

fn project_plan(input: LogicalPlan, columns: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    Projection::try_new(columns.into_iter().collect(), Arc::new(input)).map(LogicalPlan::Projection)
}

fn add_filter(input: LogicalPlan, conjuncts: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    match conjunction(conjuncts) {
        Some(predicate) => Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

fn join_plans(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    condition: Option<Expr>,
) -> Result<LogicalPlan> {
    let condition = condition.or_else(|| (join_type != JoinType::Inner).then(|| lit(true)));
    let null_equality = NullEquality::NullEqualsNothing;
    Join::try_new(
        left.into(),
        right.into(),
        Vec::new(),
        condition,
        join_type,
        JoinConstraint::On,
        null_equality,
        false,
    )
    .map(LogicalPlan::Join)
}
