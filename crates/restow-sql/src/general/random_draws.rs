//! Draws one value of `random()` for each row that SQL gives it, where DataFusion's plan would draw more or fewer.

use std::cell::Cell;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, TableReference};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, LogicalPlan, LogicalPlanBuilder, Projection, Unnest, Window, lit,
};

use super::expression::rewrite_expressions;
use super::subqueries::{calls_random, list_outer_columns};
use super::volatility::contains_random;
use crate::scan::find_or_append;

/// A column that marks an `unnest` above which outputs have moved. The optimizer removes it.
const MOVED_MARKER: &str = "RandomOutputs";

/// Computes each random key of a window or of `DISTINCT ON` once, below it. The sort and the window would each draw
/// their own values, and so would each output of `DISTINCT ON`.
pub(super) fn project_random_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |plan: LogicalPlan| {
        let rewritten = match &plan {
            LogicalPlan::Window(node) => project_window_keys(node)?,
            LogicalPlan::Distinct(Distinct::On(node)) => project_distinct_keys(node)?,
            _ => None,
        };
        Ok(rewritten.map_or(Transformed::no(plan), Transformed::yes))
    };
    Ok(plan.transform_up_with_subqueries(rewrite_node)?.data)
}

fn project_window_keys(node: &Window) -> Result<Option<LogicalPlan>> {
    let mut keys = Vec::new();
    let mut replace_keys = |mut expr: Expr| {
        if let Expr::WindowFunction(call) = &mut expr {
            let sort_keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            replace_random_keys(call.params.partition_by.iter_mut().chain(sort_keys), &mut keys);
        }
        Ok(Transformed::yes(expr))
    };
    let mut calls = Vec::new();
    for call in &node.window_expr {
        let name = NamePreserver::new_for_projection().save(call);
        calls.push(name.restore(call.clone().transform_up(&mut replace_keys)?.data));
    }
    if keys.is_empty() {
        return Ok(None);
    }
    let window = Window::try_new(calls, add_keys(&node.input, keys)?)?;
    let outputs = node.schema.columns().into_iter().map(Expr::Column);
    project_plan(outputs.collect(), Arc::new(LogicalPlan::Window(window))).map(Some)
}

fn project_distinct_keys(node: &DistinctOn) -> Result<Option<LogicalPlan>> {
    let DistinctOn { mut on_expr, mut select_expr, mut sort_expr, input, schema: _ } = node.clone();
    let mut keys = Vec::new();
    let sort_keys = sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
    replace_random_keys(on_expr.iter_mut().chain(sort_keys), &mut keys);
    if keys.is_empty() {
        return Ok(None);
    }
    // The planner has replaced the name of an output in a key by its expression, so the two are one value.
    let mut is_selected = vec![false; keys.len()];
    for output in &mut select_expr {
        let value = output.clone().unalias();
        if let Some(index) = keys.iter().position(|key| *key == value).filter(|index| !is_selected[*index]) {
            is_selected[index] = true;
            *output =
                NamePreserver::new_for_projection().save(output).restore(create_key_column(index).into());
        }
    }
    let node = DistinctOn::try_new(on_expr, select_expr, sort_expr, add_keys(&input, keys)?)?;
    Ok(Some(LogicalPlan::Distinct(Distinct::On(node))))
}

/// Replaces each random one of `exprs` by the column of its index in `keys`.
fn replace_random_keys<'a>(exprs: impl Iterator<Item = &'a mut Expr>, keys: &mut Vec<Expr>) {
    for expr in exprs.filter(|expr| contains_random(expr)) {
        *expr = create_key_column(find_or_append(keys, &expr.clone().unalias())).into();
    }
}

/// The capital letters keep the name apart from those in the query.
fn create_key_column(index: usize) -> Column {
    Column::from_name(format!("RandomKey{index}"))
}

fn add_keys(input: &Arc<LogicalPlan>, keys: Vec<Expr>) -> Result<Arc<LogicalPlan>> {
    let columns = input.schema().columns().into_iter().map(Expr::Column);
    project_plan(columns.chain(name_keys(keys)).collect(), input.clone()).map(Arc::new)
}

fn name_keys(keys: Vec<Expr>) -> impl Iterator<Item = Expr> {
    keys.into_iter().enumerate().map(|(index, key)| key.alias(create_key_column(index).name))
}

fn project_plan(outputs: Vec<Expr>, input: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    Projection::try_new(outputs, input).map(LogicalPlan::Projection)
}

/// Gives each random subquery without an outer column its own name. DataFusion would run equal ones only once.
pub(super) fn name_random_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    let subquery_count = Cell::new(0);
    let name_subquery = |mut expr: Expr| {
        let Expr::ScalarSubquery(node) = &mut expr else { return Ok(Transformed::no(expr)) };
        if !calls_random(&node.subquery) || !list_outer_columns(&node.subquery).is_empty() {
            return Ok(Transformed::no(expr));
        }
        subquery_count.set(subquery_count.get() + 1);
        let name = TableReference::bare(format!("Random{}", subquery_count.get()));
        node.subquery = LogicalPlanBuilder::from(node.subquery.clone()).alias(name)?.build()?.into();
        Ok(Transformed::yes(expr))
    };
    rewrite_expressions(plan, |expr, _| expr.transform_up(name_subquery))
}

/// Moves the random outputs of a select list with `unnest` above it. The planner computes all other outputs below it.
pub(super) fn draw_above_unnest(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |plan: LogicalPlan| {
        let rewritten = match &plan {
            LogicalPlan::Unnest(node) if let LogicalPlan::Projection(input) = &*node.input => {
                move_random_outputs(node, merge_moved_outputs(input)?)?
            }
            _ => None,
        };
        Ok(rewritten.map_or(Transformed::no(plan), Transformed::yes))
    };
    Ok(plan.transform_up_with_subqueries(rewrite_node)?.data)
}

/// For `unnest(unnest(x))`, merges the outputs that have moved above the inner one into `node`, so that they move on.
fn merge_moved_outputs(node: &Projection) -> Result<Projection> {
    let moved = match &*node.input {
        LogicalPlan::Projection(moved)
            if matches!(*moved.input, LogicalPlan::Unnest(_))
                && moved.input.schema().has_column_with_unqualified_name(MOVED_MARKER) =>
        {
            moved
        }
        _ => return Ok(node.clone()),
    };
    let substitute = |expr: Expr| {
        Ok(match expr.try_as_col().and_then(|column| moved.schema.maybe_index_of_column(column)) {
            Some(index) => Transformed::yes(moved.expr[index].clone().unalias()),
            None => Transformed::no(expr),
        })
    };
    let merge_output = |output: &Expr| {
        let name = NamePreserver::new_for_projection().save(output);
        Ok(name.restore(output.clone().transform_up(substitute)?.data))
    };
    Projection::try_new(node.expr.iter().map(merge_output).collect::<Result<_>>()?, moved.input.clone())
}

/// `input` replaces that of `node`, and has the same columns.
fn move_random_outputs(node: &Unnest, input: Projection) -> Result<Option<LogicalPlan>> {
    let is_unnested = |column: &Column| node.exec_columns.iter().any(|other| other.name == column.name);
    let (moved, kept): (Vec<_>, Vec<_>) = (input.expr.into_iter().zip(input.schema.columns()))
        .partition(|(output, column)| contains_random(output) && !is_unnested(column));
    if moved.is_empty() {
        return Ok(None);
    }
    let mut operands = Vec::new();
    let mut rename_operand = |expr: Expr| {
        Ok(match expr {
            Expr::Column(_) => {
                Transformed::yes(create_key_column(find_or_append(&mut operands, &expr)).into())
            }
            _ => Transformed::no(expr),
        })
    };
    let mut outputs = Vec::new();
    for column in node.schema.columns() {
        outputs.push(match moved.iter().find(|(_, other)| *other == column) {
            Some((output, _)) => (output.clone().unalias().transform_up(&mut rename_operand)?.data)
                .alias_qualified(column.relation, column.name),
            None => Expr::Column(column),
        });
    }
    let inputs = kept.into_iter().map(|(output, _)| output).chain(name_keys(operands));
    let input = project_plan(inputs.chain([lit(true).alias(MOVED_MARKER)]).collect(), input.input)?;
    let unnest = Unnest::try_new(Arc::new(input), node.exec_columns.clone(), node.options.clone())?;
    project_plan(outputs, Arc::new(LogicalPlan::Unnest(unnest))).map(Some)
}
