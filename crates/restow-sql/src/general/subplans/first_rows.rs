//! Finds the first rows of each group on the nodes, and restricts a scan to those rows by their `_row_id`.
//!
//! The operators above the scan stay, and compute the same result from far fewer rows.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate as AggregateNode, BinaryExpr, Expr, Filter, LogicalPlan, Operator, SortExpr, Window,
};
use restow_scan::{Aggregate, AggregateFunction, Expression};
use restow_types::{ColumnId, ColumnType};

use super::SubplanRunner;
use crate::general::functions::CAST;
use crate::general::provider::{MAX_ROW_IDS_PER_SCAN, ScanProvider};
use crate::general::pushdown::{RowSource, find_call, find_input_column, replace_scan};
use crate::general::scan_exec::test_row_ids;
use crate::general::wrap_error;

/// Each rank takes one scan.
const MAX_RANK: u64 = 10;
const MAX_GROUP_COUNT: usize = 8 << 20;

/// Returns true for a grouping that takes several values from one row of each group, as `DISTINCT ON` does.
pub(super) fn selects_one_row(node: &AggregateNode) -> bool {
    let orders = node.aggr_expr.iter().map(|expr| {
        let call = find_call(expr).filter(|call| call.func.name() == "first_value")?;
        (call.params.filter.is_none() && call.params.null_treatment.is_none())
            .then_some(&call.params.order_by)
    });
    let orders: Option<Vec<_>> = orders.collect();
    orders.is_some_and(|orders| orders.len() > 1 && orders.iter().all(|order| *order == orders[0]))
}

/// Returns the column of `predicate`, and the greatest value of it that passes.
fn find_upper_bound(predicate: &Expr) -> Option<(&Column, u64)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = predicate else { return None };
    let ScalarValue::UInt64(Some(value)) = right
        .as_literal()
        .filter(|value| value.data_type().is_integer())?
        .cast_to(&arrow::datatypes::DataType::UInt64)
        .ok()?
    else {
        return None;
    };
    let column = strip_integer_cast(left).try_as_col()?;
    match op {
        Operator::Eq | Operator::LtEq => Some((column, value)),
        Operator::Lt => Some((column, value.checked_sub(1)?)),
        _ => None,
    }
}

fn strip_integer_cast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(alias) => strip_integer_cast(&alias.expr),
        Expr::Cast(cast) if cast.field.data_type().is_integer() => strip_integer_cast(&cast.expr),
        Expr::ScalarFunction(call)
            if call.name() == CAST
                && call.args[1]
                    .as_literal()
                    .is_some_and(|target| target.data_type() == arrow::datatypes::DataType::Int64) =>
        {
            strip_integer_cast(&call.args[0])
        }
        _ => expr,
    }
}

/// Returns the window under `plan` whose only function is the `row_number` that `column` passes on.
fn find_row_number<'a>(plan: &'a LogicalPlan, column: &Column) -> Option<&'a Window> {
    let index = plan.schema().maybe_index_of_column(column)?;
    match plan {
        LogicalPlan::Projection(node) => find_row_number(&node.input, find_input_column(node, column)?),
        LogicalPlan::SubqueryAlias(node) => {
            find_row_number(&node.input, &node.input.schema().qualified_field(index).into())
        }
        LogicalPlan::Window(node) => {
            (node.window_expr.len() == 1 && index == node.input.schema().fields().len()).then_some(node)
        }
        _ => None,
    }
}

impl SubplanRunner<'_> {
    /// Handles a filter such as `row_number() OVER (PARTITION BY key ORDER BY time DESC) = 1`.
    pub(super) async fn restrict_ranked_rows(&self, filter: &Filter) -> Result<Option<LogicalPlan>> {
        let find_window = |predicate| {
            let (column, max_rank) =
                find_upper_bound(predicate).filter(|(_, rank)| (1..=MAX_RANK).contains(rank))?;
            let window = find_row_number(&filter.input, column)?;
            let Expr::WindowFunction(call) = strip_integer_cast(&window.window_expr[0]) else { return None };
            (call.fun.name() == "row_number").then_some((window, &call.params, max_rank))
        };
        let Some((window, call, max_rank)) =
            split_conjunction(&filter.predicate).into_iter().find_map(find_window)
        else {
            return Ok(None);
        };
        let provider =
            self.find_first_rows(&window.input, &call.partition_by, &call.order_by, max_rank).await?;
        let input = provider.and_then(|provider| replace_scan(&filter.input, provider));
        input
            .map(|input| Filter::try_new(filter.predicate.clone(), input).map(LogicalPlan::Filter))
            .transpose()
    }

    /// Handles a grouping for which [`selects_one_row`] is true. It changes the first row of each group, and so the
    /// order of the groups.
    pub(super) async fn restrict_first_values(&self, node: &AggregateNode) -> Result<Option<LogicalPlan>> {
        let Some(call) = find_call(&node.aggr_expr[0]) else { return Ok(None) };
        let provider = self.find_first_rows(&node.input, &node.group_expr, &call.params.order_by, 1).await?;
        let mut node = node.clone();
        Ok(provider.and_then(|provider| replace_scan(&node.input, provider)).map(|input| {
            node.input = input;
            LogicalPlan::Aggregate(node)
        }))
    }

    /// Returns the scan under `plan`, restricted to the first `row_count` rows of each group.
    async fn find_first_rows(
        &self,
        plan: &LogicalPlan,
        keys: &[Expr],
        order: &[SortExpr],
        row_count: u64,
    ) -> Result<Option<ScanProvider>> {
        let convert_inputs = |source: RowSource| {
            let keys: Vec<_> =
                keys.iter().map(|key| source.converter.convert_expression(key)).collect::<Option<_>>()?;
            let order = source.convert_order(order)?.remove_group_keys(&keys);
            Some((source.provider.clone(), keys, order))
        };
        let Some((mut provider, keys, order)) = RowSource::from_plan(plan).and_then(convert_inputs) else {
            return Ok(None);
        };
        // Few rows share a time, so this would return most rows, which an exchange need not.
        let is_time = |key: &Expression| {
            let column =
                if let Expression::Column(id) = key { provider.scan.table.get_column(*id) } else { None };
            column.is_some_and(|column| matches!(column.column_type, ColumnType::Timestamp { .. }))
        };
        if self.log.exchange_options.is_some() && keys.iter().any(is_time) {
            return Ok(None);
        }
        let (row, decoder) = order.encode_value(Expression::Column(ColumnId::ROW_ID), &ColumnType::Int64);
        let aggregate = Aggregate { function: AggregateFunction::Min, argument: Some(row) };
        let mut row_ids: Vec<i64> = Vec::new();
        for rank in 0..row_count {
            let filters = Vec::from_iter((rank > 0).then(|| !test_row_ids(&row_ids)));
            let max_group_count = if row_count == 1 {
                MAX_GROUP_COUNT
            } else {
                MAX_ROW_IDS_PER_SCAN / (row_count as usize - 1)
            };
            let groups = self
                .collect_groups(&provider, filters, keys.clone(), vec![aggregate.clone()], max_group_count)
                .await?;
            let Some(groups) = groups else { return Ok(None) };
            let first_row_ids = decoder.decode_values(groups.column(keys.len())).map_err(wrap_error)?;
            row_ids.extend(first_row_ids.as_primitive::<Int64Type>().iter().flatten());
        }
        row_ids.sort_unstable();
        // The rows have passed the filters already, but those may prune better than the ids.
        let mut filtered_scan = provider.scan.clone();
        filtered_scan.filters.push(test_row_ids(&row_ids[..row_ids.len().min(MAX_ROW_IDS_PER_SCAN)]));
        if filtered_scan.can_filters_fail(&filtered_scan.filters) {
            provider.scan.filters.clear();
        }
        provider.row_ids = Some(Arc::from(row_ids));
        Ok(Some(provider))
    }
}
