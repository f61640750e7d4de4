//! Slices the input of an aggregation that stores a row's values many times, once for each grouping set and aggregate.
//!
//! DataFusion reserves that memory only after it has stored a whole batch.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};

use super::row_sizes::{get_fixed_size, group_rows, measure_rows};
use super::streams::slice_batches;
use crate::work_limits::reserve_memory;

/// Fewer copies of a batch are not worth a second evaluation of the expressions.
const MIN_COPY_COUNT: usize = 4;

pub(super) fn copies_values(aggregate: &AggregateExec) -> bool {
    aggregate.mode().input_mode() == AggregateInputMode::Raw
        && list_stored_expressions(aggregate).iter().map(|(_, copy_count)| copy_count).sum::<usize>()
            >= MIN_COPY_COUNT
}

/// Returns the keys and arguments of a variable size that a group may keep, each with its number of copies.
fn list_stored_expressions(aggregate: &AggregateExec) -> Vec<(Arc<dyn PhysicalExpr>, usize)> {
    let sets = aggregate.group_expr().groups();
    // A set has `true` for each key that it omits.
    let count_sets = |index: usize| sets.iter().filter(|set| !set[index]).count();
    let keys = aggregate.group_expr().input_exprs().into_iter().enumerate();
    let calls = aggregate.aggr_expr().iter();
    let calls = calls.filter(|call| call.is_distinct() || get_fixed_size(call.field().data_type()).is_none());
    let arguments = calls.flat_map(|call| call.expressions()).map(|argument| (argument, sets.len().max(1)));
    let schema = aggregate.input().schema();
    let has_variable_size = |expr: &Arc<dyn PhysicalExpr>| {
        expr.data_type(&schema).is_ok_and(|data_type| get_fixed_size(&data_type).is_none())
    };
    let expressions = keys.map(|(index, key)| (key, count_sets(index))).chain(arguments);
    expressions.filter(|(expr, _)| has_variable_size(expr) && !is_volatile(expr)).collect()
}

pub(super) fn slice_input(
    aggregate: &AggregateExec,
    input: SendableRecordBatchStream,
    batch_bytes: usize,
) -> SendableRecordBatchStream {
    let expressions = list_stored_expressions(aggregate);
    slice_batches(input, move |batch| {
        let sizes = measure_copies(&batch, &expressions);
        group_rows(&sizes, batch_bytes).into_iter().map(move |(rows, byte_count)| {
            if byte_count > batch_bytes {
                reserve_memory("one row of a grouping", byte_count)?;
            }
            Ok(batch.slice(rows.start, rows.len()))
        })
    })
}

fn measure_copies(batch: &RecordBatch, expressions: &[(Arc<dyn PhysicalExpr>, usize)]) -> Vec<usize> {
    let mut sizes = vec![0; batch.num_rows()];
    for (expr, copy_count) in expressions {
        // The aggregation reports the error, unless a `FILTER` excludes the row.
        let Ok(values) = expr.evaluate(batch) else { continue };
        let row_count = if matches!(values, ColumnarValue::Scalar(_)) { 1 } else { batch.num_rows() };
        let Ok(values) = values.into_array(row_count) else { continue };
        for (size, value_bytes) in sizes.iter_mut().zip(measure_rows([&values], row_count).iter().cycle()) {
            *size += value_bytes * copy_count;
        }
    }
    sizes
}
