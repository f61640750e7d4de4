//! Moves a sort with a limit into a scan, and spares a sort of groups the earlier sort by their first rows.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{Field, Schema};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection, Sort, SortExpr};
use restow_scan::{MAX_TOP_K_ROWS, ScanOutput, TopK};

use super::find_input_column;
use super::row_source::{RowSource, replace_scan};
use crate::general::provider::ScanProvider;
use crate::scan::create_group_limit;

/// Its capital letters keep it apart from the names in a query.
pub(super) const FIRST_ROW_NAME: &str = "FirstRow";

/// Returns `plan` with its scan limited to the first `row_count` rows or groups in the order of `keys`.
pub(super) fn push_top_k(
    plan: &LogicalPlan,
    keys: &[SortExpr],
    row_count: usize,
) -> Option<Arc<LogicalPlan>> {
    let Some(source) = RowSource::from_plan(plan) else { return limit_groups(plan, keys, row_count) };
    let sort_keys = source.convert_order(keys)?.keys;
    let row_count = Some(row_count as u64).filter(|count| (1..=MAX_TOP_K_ROWS).contains(count))?;
    // The rows of a top-k arrive in its own order, in which the ties of the sort above are in `_row_id` order.
    source.modify_scan(|provider| {
        if let ScanOutput::Rows { top_k, .. } = &mut provider.scan.output {
            *top_k = Some(TopK { sort_keys, row_count });
        }
    })
}

/// Returns the index of the column of the scan under `plan` that `column` passes on.
fn trace_column(plan: &LogicalPlan, column: &Column) -> Option<usize> {
    match plan {
        LogicalPlan::Projection(node) => trace_column(&node.input, find_input_column(node, column)?),
        LogicalPlan::Filter(node) => trace_column(&node.input, column),
        _ => plan.schema().maybe_index_of_column(column),
    }
}

/// Returns true if two groups of `provider`, the scan under `plan`, can be equal in `keys`.
fn can_groups_tie(plan: &LogicalPlan, keys: &[SortExpr], provider: &ScanProvider) -> bool {
    let ScanOutput::Aggregates { group_keys, .. } = &provider.scan.output else { return true };
    let indices: Vec<_> = keys.iter().filter_map(|key| trace_column(plan, key.expr.try_as_col()?)).collect();
    (0..group_keys.len()).any(|key| !indices.contains(&key))
}

fn limit_groups(plan: &LogicalPlan, keys: &[SortExpr], row_count: usize) -> Option<Arc<LogicalPlan>> {
    let mut leaf = plan;
    while let LogicalPlan::Projection(node) = leaf {
        leaf = &node.input;
    }
    let mut provider = ScanProvider::from_plan(leaf)?;
    let convert_key = |key: &SortExpr| {
        let index = trace_column(plan, key.expr.try_as_col()?)?;
        let is_encoded = provider.row_decoders.iter().any(|(encoded_index, _)| *encoded_index == index);
        (!is_encoded).then_some((index, SortOptions { descending: !key.asc, nulls_first: key.nulls_first }))
    };
    let mut fields: Vec<_> = keys.iter().map(convert_key).collect::<Option<_>>()?;
    let can_tie = can_groups_tie(plan, keys, &provider);
    let (first_row, _) = provider.scan.create_first_row_aggregate();
    let ScanOutput::Aggregates { group_keys, aggregates, limit: limit @ None, .. } =
        &mut provider.scan.output
    else {
        return None;
    };
    if can_tie {
        fields.push((group_keys.len() + aggregates.len(), SortOptions::default()));
        aggregates.push(first_row);
    }
    *limit = Some(create_group_limit(&fields, row_count)?);
    provider.scan.is_supported().then(|| replace_scan(plan, provider))?
}

/// Breaks the ties of a sort of groups by their first rows, so that its input needs no order.
pub(super) fn break_group_ties(sort: &Sort) -> Option<LogicalPlan> {
    let input = expose_first_row(&sort.input, &|provider| can_groups_tie(&sort.input, &sort.expr, provider))?;
    let mut keys = sort.expr.clone();
    keys.push(SortExpr::new(Column::from_name(FIRST_ROW_NAME).into(), true, false));
    let sorted = LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(input), fetch: sort.fetch });
    let columns = sort.input.schema().columns().into_iter().map(Expr::Column).collect();
    Some(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(sorted)).ok()?))
}

/// Appends the column [`FIRST_ROW_NAME`] to the grouping under `plan`, if `can_tie` is true for it.
pub(super) fn expose_first_row(
    plan: &LogicalPlan,
    can_tie: &dyn Fn(&ScanProvider) -> bool,
) -> Option<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(node) => {
            let exprs = node.expr.iter().cloned().chain([Column::from_name(FIRST_ROW_NAME).into()]).collect();
            let input = Arc::new(expose_first_row(&node.input, can_tie)?);
            Some(LogicalPlan::Projection(Projection::try_new(exprs, input).ok()?))
        }
        LogicalPlan::Filter(node) => {
            let input = Arc::new(expose_first_row(&node.input, can_tie)?);
            Some(LogicalPlan::Filter(Filter::try_new(node.predicate.clone(), input).ok()?))
        }
        _ => {
            let mut provider = ScanProvider::from_plan(plan).filter(can_tie)?;
            let (first_row, column_type) = provider.scan.create_first_row_aggregate();
            let ScanOutput::Aggregates { aggregates, limit: None, .. } = &mut provider.scan.output else {
                return None;
            };
            aggregates.push(first_row);
            let field = Field::new(FIRST_ROW_NAME, column_type.to_arrow(), true);
            let column = DFSchema::try_from(Schema::new(vec![field])).ok()?;
            provider.schema = Arc::new(provider.schema.join(&column).ok()?);
            provider.is_sorted_later = true;
            provider.scan.is_supported().then(|| provider.into_plan())
        }
    }
}
