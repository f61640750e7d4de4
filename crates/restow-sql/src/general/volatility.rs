//! Keeps each call of `random()` on the rows that it was written for.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, Result, plan_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
};

use super::ordinal::ORDINAL;
use super::programs::is_program_call;
use super::subqueries::{list_outer_columns, reads_work_table};

/// Starts the name of a `WITH` query that is evaluated once. The capital letter keeps it apart from written names.
pub(super) const SHARED_QUERY_PREFIX: &str = "Shared";

/// Returns whether the root of `expr` can give another value for the same row.
pub(super) fn is_random(expr: &Expr) -> bool {
    expr.is_volatile_node()
        && !is_program_call(expr)
        && !matches!(expr, Expr::ScalarFunction(call) if call.func == *ORDINAL)
}

pub(super) fn contains_random(expr: &Expr) -> bool {
    expr.exists(|node| Ok(is_random(node))).unwrap_or(true)
}

/// Returns whether the filters at the root of `plan`, or a join below them, have a random predicate. DataFusion would
/// move it below a grouping or a join, where it decides on other rows.
pub(super) fn has_random_predicate(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => {
            contains_random(&filter.predicate) || has_random_predicate(&filter.input)
        }
        LogicalPlan::Join(join) => join.filter.as_ref().is_some_and(contains_random),
        _ => false,
    }
}

/// Moves the conjuncts that are not volatile into one filter below the others, from where they can be pushed down.
pub(super) fn separate_volatile_conjuncts(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut input = &plan;
    let mut conjuncts = Vec::new();
    while let LogicalPlan::Filter(filter) = input {
        conjuncts.splice(..0, split_conjunction(&filter.predicate).into_iter().cloned());
        input = &filter.input;
    }
    let (volatile, others): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(Expr::is_volatile);
    let mut separated = input.clone();
    for predicate in conjunction(others).into_iter().chain(volatile) {
        separated = LogicalPlan::Filter(Filter::try_new(predicate, Arc::new(separated))?);
    }
    Ok(Transformed::yes(separated))
}

/// Replaces the copies of each shared `WITH` query by references to one materialized result.
///
/// DataFusion's planner would keep the copies of a query that has a lateral or a correlated subquery.
pub(super) fn materialize_shared_queries(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Each reads only earlier ones.
    let mut queries: Vec<(MaterializedCteScan, LogicalPlan)> = Vec::new();
    let replace_copy = |node: LogicalPlan| {
        let name = match &node {
            LogicalPlan::SubqueryAlias(copy) if copy.alias.table().starts_with(SHARED_QUERY_PREFIX) => {
                copy.alias.to_string()
            }
            _ => return Ok(Transformed::no(node)),
        };
        if !list_outer_columns(&node).is_empty() || reads_work_table(&node) {
            return plan_err!(
                "a WITH query that calls random() and is used twice cannot name an outer column or the rows of a \
                 recursive query; move it to the start of the statement"
            );
        }
        let index = queries.iter().position(|(scan, _)| scan.name == name).unwrap_or_else(|| {
            queries.push((
                MaterializedCteScan::new(MaterializedCteId::next(), name, node.schema().clone()),
                node,
            ));
            queries.len() - 1
        });
        Ok(Transformed::yes(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(
            queries[index].0.clone(),
        ))))
    };
    let plan = plan.transform_up_with_subqueries(replace_copy)?.data;
    queries.into_iter().rev().try_fold(plan, |plan, (scan, query)| {
        let node = MaterializedCte::try_new(scan.id, scan.name, query.into(), plan.into())?;
        Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(node)))
    })
}

/// Gives each reference to the materialized `WITH` query `id` the `schema` of that query.
pub(super) fn retype_references(
    plan: LogicalPlan,
    id: MaterializedCteId,
    schema: &DFSchemaRef,
) -> Result<LogicalPlan> {
    let retype_node = |mut node| {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = &mut node
            && scan.id == id
        {
            scan.schema = schema.clone();
        }
        Ok(Transformed::yes(node))
    };
    Ok(plan.transform_up_with_subqueries(retype_node)?.data)
}
