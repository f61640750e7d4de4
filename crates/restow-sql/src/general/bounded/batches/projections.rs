//! Slices the input of a projection whose results are wide, so that its functions leave memory to other operators.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::TryStreamExt;

use super::Plan;
use super::row_sizes::get_fixed_size;
use super::streams::{create_stream, execute_on_stream, slice_batches};
use crate::general::measure_batch;

/// It is also the length of the first slice, whose results show the width of the rows.
const MIN_SLICE_ROWS: usize = 1024;
/// A function reserves twice the size of its result.
const COPY_COUNT: usize = 2;

pub(super) fn computes_variable_values(projection: &ProjectionExec) -> bool {
    let schema = projection.schema();
    let mut outputs = projection.expr().iter().zip(schema.fields());
    outputs.any(|(item, field)| !item.expr.is::<Column>() && get_fixed_size(field.data_type()).is_none())
}

pub(super) fn execute_projection(
    projection: &Plan,
    partition: usize,
    context: Arc<TaskContext>,
    batch_bytes: usize,
) -> Result<SendableRecordBatchStream> {
    let slice_rows = Arc::new(AtomicUsize::new(MIN_SLICE_ROWS));
    let next_slice_rows = slice_rows.clone();
    let input = slice_batches(projection.children()[0].execute(partition, context.clone())?, move |batch| {
        let slice_rows = slice_rows.clone();
        let mut offset = 0;
        std::iter::from_fn(move || {
            let row_count = slice_rows.load(Ordering::Relaxed).min(batch.num_rows() - offset);
            offset += row_count;
            (row_count > 0).then(|| Ok(batch.slice(offset - row_count, row_count)))
        })
    });
    let batches = execute_on_stream(projection, input, partition, context)?.inspect_ok(move |batch| {
        let row_bytes = (measure_batch(batch) / batch.num_rows().max(1)).max(1);
        next_slice_rows.store((batch_bytes / COPY_COUNT / row_bytes).max(MIN_SLICE_ROWS), Ordering::Relaxed);
    });
    Ok(create_stream(projection.schema(), batches))
}
