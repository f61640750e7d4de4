//! Moves filters, projections, limits, top-k and aggregates from an optimized plan into its scans.

mod aggregate;
mod grouping_sets;
mod order;
mod row_source;

use std::collections::HashSet;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, FetchType, Filter, GroupingSet, Limit, LogicalPlan, Projection, SkipType, Sort, TableScan,
};
use restow_scan::{Expression, ScanOutput};

use self::aggregate::absorb_aggregate;
pub(super) use self::aggregate::{RowDecoder, RowOrder, convert_argument, find_call};
use self::grouping_sets::push_grouping_sets;
use self::order::{break_group_ties, push_top_k};
pub(super) use self::row_source::{RowSource, replace_scan};
use super::programs::contains_program_call;
use super::provider::ScanProvider;

pub(super) fn push_into_scans(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |node: LogicalPlan| {
        Ok(match push_node(&node) {
            Some(rewritten) => Transformed::yes(rewritten),
            None => Transformed::no(node),
        })
    };
    Ok(plan.transform_up_with_subqueries(rewrite_node)?.data)
}

/// Returns `plan` with its root moved into the scan below it. Its inputs have been pushed down.
pub(super) fn push_node(plan: &LogicalPlan) -> Option<LogicalPlan> {
    let mut provider = match plan {
        LogicalPlan::TableScan(node) => absorb_table_scan(ScanProvider::from_plan(plan)?, node)?,
        LogicalPlan::SubqueryAlias(alias) => ScanProvider::from_plan(&alias.input)?,
        LogicalPlan::Projection(projection) => absorb_projection(projection)?,
        LogicalPlan::Aggregate(aggregate)
            if let [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] = &aggregate.group_expr[..] =>
        {
            return push_grouping_sets(aggregate, sets);
        }
        LogicalPlan::Aggregate(aggregate) => absorb_aggregate(aggregate)?,
        LogicalPlan::Filter(filter) => return push_filter(filter),
        LogicalPlan::Sort(sort) => {
            return match sort.fetch.and_then(|row_count| push_top_k(&sort.input, &sort.expr, row_count)) {
                Some(input) => Some(LogicalPlan::Sort(Sort { input, ..sort.clone() })),
                None => break_group_ties(sort),
            };
        }
        LogicalPlan::Limit(limit) => {
            let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?)
            else {
                return None;
            };
            let input = push_top_k(&limit.input, &[], skip.checked_add(fetch)?)?;
            return Some(LogicalPlan::Limit(Limit { input, ..limit.clone() }));
        }
        _ => return None,
    };
    provider.schema = plan.schema().clone();
    Some(provider.into_plan())
}

fn absorb_table_scan(mut provider: ScanProvider, node: &TableScan) -> Option<ScanProvider> {
    let filters = node.filters.iter().map(|filter| provider.convert_table_filter(filter));
    provider.scan.filters = filters.collect::<Option<_>>()?;
    if let (ScanOutput::Rows { projection, .. }, Some(indices)) =
        (&mut provider.scan.output, &node.projection)
    {
        *projection = indices.iter().map(|index| projection.get(*index).copied()).collect::<Option<_>>()?;
    }
    Some(provider)
}

fn absorb_projection(node: &Projection) -> Option<ScanProvider> {
    let mut provider = ScanProvider::from_plan(&node.input)?;
    let converter = provider.get_converter()?;
    let convert_column = |expr: &Expr| match converter.find_stored_value(find_column(expr)?)? {
        Expression::Column(id) => Some(*id),
        _ => None,
    };
    let columns: Vec<_> = node.expr.iter().map(convert_column).collect::<Option<_>>()?;
    let has_repetition = columns.iter().collect::<HashSet<_>>().len() < columns.len();
    match &mut provider.scan.output {
        ScanOutput::Rows { projection, .. } if !has_repetition => *projection = columns,
        _ => return None,
    }
    Some(provider)
}

/// DataFusion pushes no program call into a scan, because it is declared volatile. The calls move only if
/// every other predicate does, since a trap counts only on a row that passes those (invariant I8).
fn push_filter(node: &Filter) -> Option<LogicalPlan> {
    let source = RowSource::from_plan(&node.input)?;
    let mut pushed = Vec::new();
    let mut remaining = Vec::new();
    for predicate in split_conjunction(&node.predicate) {
        match source.converter.convert_expression(predicate) {
            Some(expression) => pushed.push(expression),
            None if contains_program_call(predicate) => remaining.push(predicate.clone()),
            None => return None,
        }
    }
    let scan = source.modify_scan(|provider| provider.scan.filters.extend(pushed))?;
    Some(match conjunction(remaining) {
        Some(predicate) => LogicalPlan::Filter(Filter::try_new(predicate, scan).ok()?),
        None => std::sync::Arc::unwrap_or_clone(scan),
    })
}

/// Returns the input column that `node` passes on unchanged as `output`.
pub(super) fn find_input_column<'a>(node: &'a Projection, output: &Column) -> Option<&'a Column> {
    find_column(node.expr.get(node.schema.maybe_index_of_column(output)?)?)
}

pub(super) fn find_column(mut expr: &Expr) -> Option<&Column> {
    while let Expr::Alias(alias) = expr {
        expr = &alias.expr;
    }
    expr.try_as_col()
}
