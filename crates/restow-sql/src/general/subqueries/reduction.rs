//! Moves conditions to the outer rows of a lateral join, and conditions and limits to those of a correlated subquery
//! that calls `random()`, which runs for each outer row.
//!
//! The optimizer cannot do this later, because the domain is a separate copy of the outer rows, and because nothing
//! passes the window that numbers those of a random subquery.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, LogicalPlanBuilder, SkipType, SortExpr};

use super::references::{has_column, has_subquery, is_lateral, list_expression_columns};
use super::{add_filter, is_volatile, needs_row_numbers};

/// Moves the conditions of a filter below the lateral joins of its input, so that their domains have only the outer rows
/// that pass.
pub(super) fn reduce_lateral_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(node) = &plan else { return Ok(plan) };
    if !has_lateral_join(&node.input) {
        return Ok(plan);
    }
    let (kept, moved): (Vec<_>, Vec<_>) = (split_conjunction_owned(node.predicate.clone()).into_iter())
        .partition(|expr| is_volatile(expr) || has_subquery(expr));
    add_filter(push_conjuncts(node.input.as_ref().clone(), moved, has_lateral_join)?, kept)
}

/// `plan` names no outer column.
pub(super) fn reduce_outer_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Filter(_) => push_conjuncts(plan, Vec::new(), has_random_subquery),
        LogicalPlan::Limit(node) if has_random_subquery(&node.input) => {
            let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                (node.get_skip_type()?, node.get_fetch_type()?)
            else {
                return Ok(plan);
            };
            let row_count = skip.saturating_add(fetch).min(i64::MAX as usize);
            replace_input(plan, |input| push_limit(input, Vec::new(), row_count))
        }
        _ => Ok(plan),
    }
}

fn has_random_subquery(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(needs_row_numbers(node))).unwrap_or(false)
}

fn has_lateral_join(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Join(join) => {
            is_lateral(&join.right) || has_lateral_join(&join.left) || has_lateral_join(&join.right)
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => has_lateral_join(plan.inputs()[0]),
        _ => false,
    }
}

/// Filters `plan` by `conjuncts`, which are not volatile, as far below the subqueries that `has_target` finds as their
/// columns allow.
fn push_conjuncts(
    plan: LogicalPlan,
    conjuncts: Vec<Expr>,
    has_target: fn(&LogicalPlan) -> bool,
) -> Result<LogicalPlan> {
    if !has_target(&plan) {
        return add_filter(plan, conjuncts);
    }
    match plan {
        LogicalPlan::Filter(node) => {
            let (kept, mut moved): (Vec<_>, Vec<_>) =
                split_conjunction_owned(node.predicate).into_iter().partition(is_volatile);
            moved.extend(conjuncts);
            add_filter(push_conjuncts(Arc::unwrap_or_clone(node.input), moved, has_target)?, kept)
        }
        LogicalPlan::Join(mut join) if matches!(join.join_type, JoinType::Inner | JoinType::Left) => {
            let can_filter_right = join.join_type == JoinType::Inner && !is_lateral(&join.right);
            let (left, others): (Vec<_>, Vec<_>) =
                conjuncts.into_iter().partition(|expr| has_all_columns(join.left.schema(), expr));
            let (right, kept): (Vec<_>, Vec<_>) = others
                .into_iter()
                .partition(|expr| can_filter_right && has_all_columns(join.right.schema(), expr));
            join.left = Arc::new(push_conjuncts(Arc::unwrap_or_clone(join.left), left, has_target)?);
            if can_filter_right {
                join.right = Arc::new(push_conjuncts(Arc::unwrap_or_clone(join.right), right, has_target)?);
            }
            add_filter(LogicalPlan::Join(join), kept)
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            let mut moved = Vec::new();
            let mut kept = Vec::new();
            for conjunct in conjuncts {
                match map_to_input(&plan, &conjunct) {
                    Some(mapped) => moved.push(mapped),
                    None => kept.push(conjunct),
                }
            }
            add_filter(replace_input(plan, |input| push_conjuncts(input, moved, has_target))?, kept)
        }
        _ => add_filter(plan, conjuncts),
    }
}

/// Returns a plan whose first `row_count` rows in the order of `keys` are those of `plan`. Ties keep the order of rows.
fn push_limit(plan: LogicalPlan, keys: Vec<SortExpr>, row_count: usize) -> Result<LogicalPlan> {
    if !has_random_subquery(&plan) {
        let rows = LogicalPlanBuilder::from(plan);
        let sorted = if keys.is_empty() { rows } else { rows.sort(keys)? };
        return sorted.limit(0, Some(row_count))?.build();
    }
    let is_plain = |key: &SortExpr| !key.expr.is_volatile() && !has_subquery(&key.expr);
    let input_keys = match &plan {
        LogicalPlan::Sort(node) if keys.is_empty() && node.expr.iter().all(is_plain) => {
            Some(node.expr.clone())
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            keys.iter().map(|key| Some(key.with_expr(map_to_input(&plan, &key.expr)?))).collect()
        }
        // Each left row gives at least one row.
        LogicalPlan::Join(join) if join.join_type == JoinType::Left => {
            keys.iter().all(|key| has_all_columns(join.left.schema(), &key.expr)).then_some(keys)
        }
        _ => None,
    };
    match input_keys {
        Some(keys) => replace_input(plan, |input| push_limit(input, keys, row_count)),
        None => Ok(plan),
    }
}

/// Replaces the first input of `plan` by one with the same columns.
fn replace_input(
    plan: LogicalPlan,
    rewrite_input: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let mut rewrite_input = Some(rewrite_input);
    let rewritten = plan.map_children(|input| match rewrite_input.take() {
        Some(rewrite_input) => rewrite_input(input).map(Transformed::yes),
        None => Ok(Transformed::no(input)),
    })?;
    Ok(rewritten.data)
}

fn has_all_columns(schema: &DFSchema, expr: &Expr) -> bool {
    let subquery_columns = list_expression_columns(expr, &DFSchema::empty());
    expr.column_refs().into_iter().chain(&subquery_columns).all(|column| has_column(schema, column))
}

/// Writes `expr` on the input of a projection or an alias. Returns `None` if it reads a computed column, or has a
/// correlated subquery.
fn map_to_input(plan: &LogicalPlan, expr: &Expr) -> Option<Expr> {
    let find_input_column = |column: &Column| {
        let index = plan.schema().maybe_index_of_column(column)?;
        match plan {
            LogicalPlan::Projection(node) => node.expr[index].clone().unalias().try_as_col().cloned(),
            _ => Some(Column::from(plan.inputs()[0].schema().qualified_field(index))),
        }
    };
    let mut is_mapped = list_expression_columns(expr, &DFSchema::empty()).is_empty();
    let mapped = expr.clone().transform_up(|node| {
        let column = node.try_as_col().map(find_input_column);
        is_mapped &= column != Some(None);
        Ok(column.flatten().map_or(Transformed::no(node), |column| Transformed::yes(column.into())))
    });
    mapped.ok().filter(|_| is_mapped).map(|mapped| mapped.data)
}
