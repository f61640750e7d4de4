//! Keeps DataFusion's optimizer from changing the order of a join's rows where that order can show.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::LogicalPlan;

use super::ordinal::create_ordinal_name;
use super::row_order::{add_ordinal, needs_input_order, sort_and_project};

type Rewrite<'a> = &'a dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>;

/// Applies `eliminate_joins`, unless it takes the order of an ordered join from its right input.
pub(super) fn keep_left_inputs(
    plan: LogicalPlan,
    eliminate_joins: impl Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let count_joins = |plan: &LogicalPlan| {
        [JoinType::Right, JoinType::RightSemi].map(|join_type| count_ordered_joins(plan, join_type, false))
    };
    let rewritten = eliminate_joins(plan.clone())?;
    let keeps_order = !rewritten.transformed || count_joins(&rewritten.data) == count_joins(&plan);
    Ok(if keeps_order { rewritten } else { Transformed::no(plan) })
}

fn count_ordered_joins(plan: &LogicalPlan, join_type: JoinType, is_order_needed: bool) -> usize {
    let is_match = is_order_needed && matches!(plan, LogicalPlan::Join(join) if join.join_type == join_type);
    let mut count = usize::from(is_match);
    _ = plan.apply_subqueries(|subquery| {
        count += count_ordered_joins(subquery, join_type, false);
        Ok(TreeNodeRecursion::Continue)
    });
    let is_order_needed = needs_input_order(plan, is_order_needed);
    count
        + plan
            .inputs()
            .into_iter()
            .map(|input| count_ordered_joins(input, join_type, is_order_needed))
            .sum::<usize>()
}

/// Applies `push_limit` to one node, without limiting an input of a right join. That join's first rows follow the order
/// of its left input, so they can come from any row of its right input.
pub(super) fn keep_right_join_inputs(
    plan: LogicalPlan,
    push_limit: impl Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let has_limit = matches!(plan, LogicalPlan::Limit(_) | LogicalPlan::Sort(_));
    let Some(join) = has_limit.then(|| find_right_join(&plan).cloned()).flatten() else {
        return push_limit(plan);
    };
    let restore_join = |node| {
        Ok(match node {
            LogicalPlan::Join(_) => Transformed::new(join.clone(), true, TreeNodeRecursion::Stop),
            node => Transformed::no(node),
        })
    };
    push_limit(plan)?.map_data(|plan| Ok(plan.transform_down(restore_join)?.data))
}

/// Looks only through the nodes that a limit can pass in one step.
fn find_right_join(mut plan: &LogicalPlan) -> Option<&LogicalPlan> {
    loop {
        plan = match plan {
            LogicalPlan::Limit(node) => &*node.input,
            LogicalPlan::Sort(node) => &*node.input,
            LogicalPlan::Projection(node) => &*node.input,
            LogicalPlan::SubqueryAlias(node) => &*node.input,
            LogicalPlan::Join(join) if join.join_type == JoinType::Right => return Some(plan),
            _ => return None,
        };
    }
}

/// Applies `reorder_joins`, and sorts the rows of each ordered join that it reorders into the written order.
pub(super) fn keep_written_order(
    plan: LogicalPlan,
    reorder_joins: Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    add_sorts(plan, false, reorder_joins)?.transform_data(reorder_joins)
}

fn add_sorts(
    plan: LogicalPlan,
    is_order_needed: bool,
    reorder_joins: Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    let plan = plan.map_subqueries(|subquery| add_sorts(subquery, false, reorder_joins))?.data;
    if !is_order_needed || !is_reordered(&plan, reorder_joins)? {
        let is_order_needed = needs_input_order(&plan, is_order_needed);
        return plan.map_children(|input| add_sorts(input, is_order_needed, reorder_joins));
    }
    let schema = plan.schema().clone();
    let mut names = Vec::new();
    // An earlier pass can have numbered some of the inputs.
    let mut free_names = (0..).map(|index| create_ordinal_name(format_args!("OfInput{index}")));
    let mut number_input = |input| {
        let name = free_names.find(|name| !schema.has_column_with_unqualified_name(name)).unwrap_or_default();
        let numbered = add_ordinal(Arc::new(add_sorts(input, true, reorder_joins)?.data), &name);
        names.push(name);
        numbered.map(Arc::unwrap_or_clone)
    };
    let numbered =
        plan.map_children(|input| map_join_inputs(input, &mut number_input))?.data.recompute_schema()?;
    sort_and_project(numbered, &names, &schema).map(Transformed::yes)
}

fn is_inner_join(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join) if join.join_type == JoinType::Inner)
}

/// Returns whether `plan` is a tree of inner joins, or a filter of one, whose inputs `reorder_joins` permutes.
fn is_reordered(plan: &LogicalPlan, reorder_joins: Rewrite) -> Result<bool> {
    let join = if let LogicalPlan::Filter(filter) = plan { &filter.input } else { plan };
    if !is_inner_join(join) || !join.inputs().into_iter().any(is_inner_join) {
        return Ok(false);
    }
    let reordered = reorder_joins(plan.clone())?.data;
    let mut new_join = &reordered;
    while let [input] = new_join.inputs()[..] {
        new_join = input;
    }
    Ok(new_join.schema().columns() != join.schema().columns())
}

/// Applies `map_input` to each input of a tree of inner joins, from left to right.
fn map_join_inputs(
    plan: LogicalPlan,
    map_input: &mut dyn FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<Transformed<LogicalPlan>> {
    if !is_inner_join(&plan) {
        return map_input(plan).map(Transformed::yes);
    }
    plan.map_children(|input| map_join_inputs(input, map_input))?.map_data(LogicalPlan::recompute_schema)
}
