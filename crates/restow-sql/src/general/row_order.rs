//! Makes the order of rows follow `_row_id` wherever it can affect an answer (invariant I7).
//!
//! The need for order propagates from the root to the scans. Most operators keep the order of their input.
//! Those that do not (joins, windows and grouping) get inputs with an ordinal column, and their output is
//! sorted by it. See `journal/deterministic-answers.md`.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, Sort, SortExpr};
use restow_scan::ScanOutput;

use super::distinct_values::order_distinct_values;
use super::ordered_merge::merge_in_row_order;
use super::ordinal::{ORDINAL, create_ordinal_name};
use super::provider::ScanProvider;
use super::pushdown::find_input_column;
use super::regression::is_regression;
use super::sorted_aggregate::create_sorted_aggregate;
use super::stages::is_exact_phase;

const ORDER_INSENSITIVE_AGGREGATES: [&str; 16] = [
    "avg",
    "bit_and",
    "bit_or",
    "bit_xor",
    "bool_and",
    "bool_or",
    "count",
    "max",
    "median",
    "min",
    "percentile_cont",
    "stddev_pop",
    "stddev_samp",
    "sum",
    "var_pop",
    "var_samp",
];

/// With `is_order_needed`, the result's order and batch boundaries do not depend on the layout.
pub(super) fn enforce_row_order(plan: LogicalPlan, is_order_needed: bool) -> Result<LogicalPlan> {
    let plan = plan.map_subqueries(|subquery| enforce_row_order(subquery, false).map(Transformed::yes))?.data;
    if let Some(mut provider) = ScanProvider::from_plan(&plan) {
        provider.is_in_row_id_order = is_order_needed;
        return Ok(provider.into_plan());
    }
    let needs_input_order = needs_input_order(&plan, is_order_needed);
    let plan =
        plan.map_children(|input| enforce_row_order(input, needs_input_order).map(Transformed::yes))?.data;
    let plan = order_distinct_values(plan)?;
    match &plan {
        LogicalPlan::Aggregate(aggregate) if needs_input_order => {
            order_aggregation(aggregate, is_order_needed)
        }
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) | LogicalPlan::Window(_) if is_order_needed => {
            restore_input_order(plan)
        }
        _ => Ok(plan),
    }
}

/// For a plan that sorts the input of each operator that depends on its order.
pub(super) fn keep_input_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |node| match order_distinct_values(node)? {
        LogicalPlan::Aggregate(node) if node.aggr_expr.iter().any(is_order_sensitive) => {
            order_aggregation(&node, false)
        }
        node => Ok(node),
    };
    Ok(plan.transform_up(|node| rewrite_node(node).map(Transformed::yes))?.data)
}

/// `is_order_needed` tells whether the order of the output of `plan` can affect the answer.
pub(super) fn needs_input_order(plan: &LogicalPlan, is_order_needed: bool) -> bool {
    match plan {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::AsOfJoin(_) => true,
        // The output of each term is the input of the next iteration, which may need its order.
        LogicalPlan::RecursiveQuery(_) => true,
        // Any reference to it may need its order.
        LogicalPlan::MaterializedCte(_) => true,
        LogicalPlan::Sort(sort) => {
            can_tie(&sort.input, sort.expr.iter().filter_map(|key| key.expr.try_as_col()).collect())
        }
        LogicalPlan::Aggregate(aggregate) => {
            is_order_needed && !aggregate.group_expr.is_empty()
                || aggregate.aggr_expr.iter().any(is_order_sensitive)
        }
        _ => is_order_needed,
    }
}

pub(super) fn is_order_sensitive(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => is_order_sensitive(&alias.expr),
        Expr::AggregateFunction(call) => {
            !ORDER_INSENSITIVE_AGGREGATES.contains(&call.func.name())
                && !is_regression(&call.func)
                && !is_exact_phase(&call.func)
        }
        _ => true,
    }
}

/// Returns false if `columns` include every group key of `plan`, so that no two rows are equal in them.
fn can_tie(plan: &LogicalPlan, columns: Vec<&Column>) -> bool {
    let key_count = match plan {
        LogicalPlan::Filter(filter) => return can_tie(&filter.input, columns),
        LogicalPlan::Projection(node) => {
            return can_tie(
                &node.input,
                columns.into_iter().filter_map(|column| find_input_column(node, column)).collect(),
            );
        }
        LogicalPlan::Aggregate(node) if !matches!(node.group_expr[..], [Expr::GroupingSet(_)]) => {
            node.group_expr.len()
        }
        _ => match ScanProvider::from_plan(plan).map(|provider| provider.scan.output) {
            Some(ScanOutput::Aggregates { group_keys, .. }) => group_keys.len(),
            _ => return true,
        },
    };
    (0..key_count)
        .any(|key| columns.iter().all(|column| plan.schema().maybe_index_of_column(column) != Some(key)))
}

/// Breaks ties within the `ORDER BY` of each aggregate, and with `is_order_needed` orders the groups by their
/// first rows.
fn order_aggregation(node: &Aggregate, is_order_needed: bool) -> Result<LogicalPlan> {
    let name = create_ordinal_name(0);
    let ordinal = Expr::Column(Column::from_name(&name));
    let break_ties = |expr: &Expr| {
        let name = NamePreserver::new_for_projection().save(expr);
        match expr.clone().unalias() {
            Expr::AggregateFunction(mut call) if !call.params.order_by.is_empty() => {
                // Distinct values and a percentile's values have no ties that could show.
                if !call.params.distinct && !call.func.supports_within_group_clause() {
                    call.params.order_by.push(ordinal.clone().sort(true, false));
                }
                call.func = create_sorted_aggregate(call.func);
                name.restore(Expr::AggregateFunction(call))
            }
            Expr::AggregateFunction(call) if !node.group_expr.is_empty() && is_order_sensitive(expr) => {
                name.restore(Expr::AggregateFunction(merge_in_row_order(call, ordinal.clone())))
            }
            _ => expr.clone(),
        }
    };
    let mut aggregates: Vec<_> = node.aggr_expr.iter().map(break_ties).collect();
    let sorts_groups = is_order_needed && !node.group_expr.is_empty();
    aggregates.extend(sorts_groups.then(|| min(ordinal).alias(&name)));
    let input = add_ordinal(node.input.clone(), &name)?;
    let plan = LogicalPlan::Aggregate(Aggregate::try_new(input, node.group_expr.clone(), aggregates)?);
    if !sorts_groups {
        return Ok(plan);
    }
    // The grouping sets of one row share its ordinal, and differ in the grouping id.
    sort_and_project(plan, &[name, Aggregate::INTERNAL_GROUPING_ID.to_owned()], &node.schema)
}

/// Orders the output by the position in the first input, and then in the second.
fn restore_input_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    let mut names = Vec::new();
    let numbered = plan.map_children(|input| {
        names.push(create_ordinal_name(names.len()));
        let numbered_input = add_ordinal(Arc::new(input), &names[names.len() - 1])?;
        Ok(Transformed::yes(Arc::unwrap_or_clone(numbered_input)))
    })?;
    sort_and_project(numbered.data.recompute_schema()?, &names, &schema)
}

pub(super) fn list_columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

pub(super) fn add_ordinal(input: Arc<LogicalPlan>, name: &str) -> Result<Arc<LogicalPlan>> {
    let mut columns = list_columns(input.schema());
    columns.push(ORDINAL.call(Vec::new()).alias(name));
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input)?)))
}

/// Sorts by those of `key_names` that `plan` has, with nulls last, and keeps the columns of `schema`.
pub(super) fn sort_and_project(
    plan: LogicalPlan,
    key_names: &[String],
    schema: &DFSchema,
) -> Result<LogicalPlan> {
    let present_names = key_names.iter().filter(|name| plan.schema().has_column_with_unqualified_name(name));
    let keys = present_names.map(|name| SortExpr::new(Column::from_name(name).into(), true, false)).collect();
    let sorted = LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(plan), fetch: None });
    Ok(LogicalPlan::Projection(Projection::try_new(list_columns(schema), Arc::new(sorted))?))
}
