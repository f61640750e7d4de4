//! Bounds the batches of DataFusion's operators in bytes.
//!
//! An operator fills a batch with a fixed number of rows, however wide they are, and reserves no memory for it. A join,
//! an `unnest` or a grouping set can also copy one value to all those rows.

mod aggregates;
mod build_widths;
mod joins;
mod packed_sort;
mod projections;
mod row_sizes;
mod sorts;
mod streams;
mod unnest;
mod window_frames;
mod windows;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::{FilterExec, batch_filter};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::StreamExt;
use parking_lot::Mutex;

use self::joins::SharedJoin;
use self::row_sizes::can_have_wide_rows;
pub(in crate::general) use self::row_sizes::measure_widest_row;
pub(in crate::general) use self::streams::coalesce_batches;
use self::streams::{create_stream, limit_rows};
use self::windows::WindowFunctions;
use super::{BATCH_ROWS, measure_batch};
use crate::general::wrap_error;
use crate::general::wrapper_exec::{Wrapper, WrapperExec};
use crate::work_limits::check_unreserved_memory;

type Plan = Arc<dyn ExecutionPlan>;

/// The rows in a batch, for each class of rows from the narrowest to the widest.
const CLASS_BATCH_ROWS: [usize; 6] = [BATCH_ROWS, 1024, 128, 16, 4, 1];
/// The current batches of an operator's partitions take this share of the query's memory together.
const BATCH_SHARE_DIVISOR: usize = 8;
/// A join and a sort concatenate their short output batches up to this share of a batch's limit.
const OUTPUT_SHARE_DIVISOR: usize = 8;
const MAX_BATCH_BYTES: usize = 64 << 20;
/// Rows that an operator holds are concatenated, and nothing interrupts the work on them.
const MAX_HELD_BYTES: usize = 256 << 20;

/// Runs its operator with bounded batches.
type BoundedExec = WrapperExec<BatchBound>;

#[derive(Debug, Default)]
struct BatchBound {
    /// Set by the first partition of a join that starts.
    shared_join: Mutex<Option<Arc<SharedJoin>>>,
    /// What all partitions of a window have read.
    input_bytes: Arc<AtomicUsize>,
}

/// No later rule may depend on the type of an operator.
pub(in crate::general) fn bound_batches(plan: Plan) -> Result<Plan> {
    let has_wide_rows = can_have_wide_rows(&plan.schema());
    if has_wide_rows && let Some(repartition) = plan.downcast_ref::<RepartitionExec>() {
        // With this size, it passes each batch on as it is.
        return Ok(BoundedExec::wrap_operator(Arc::new(repartition.clone().with_batch_size(1)?)));
    }
    let needs_bound = if joins::find_build_index(&plan).is_some() {
        plan.children().iter().any(|input| can_have_wide_rows(&input.schema()))
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        aggregates::copies_values(aggregate)
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projections::computes_variable_values(projection)
    } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
        // DataFusion's own operator lets a small top-k stop early on an ordered input.
        sort.fetch()
            .is_none_or(|row_count| row_count > BATCH_ROWS || sort.input().output_ordering().is_none())
    } else if plan.is::<SortPreservingMergeExec>() {
        plan.fetch().is_none()
    } else {
        plan.is::<UnnestExec>()
            || plan.is::<WindowAggExec>()
            || WindowFunctions::new(&plan).is_some()
            || has_wide_rows && plan.is::<FilterExec>()
    };
    Ok(if needs_bound { BoundedExec::wrap_operator(plan) } else { plan })
}

fn get_limit_bytes(context: &TaskContext) -> usize {
    match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(limit_bytes) => limit_bytes,
        _ => usize::MAX,
    }
}

/// Returns the size up to which an operator with one partition fills its batches.
pub(in crate::general) fn get_output_bytes(context: &TaskContext) -> usize {
    MAX_BATCH_BYTES.min(get_limit_bytes(context) / BATCH_SHARE_DIVISOR) / OUTPUT_SHARE_DIVISOR
}

/// Resizes `reservation` for rows that could also take a slower path, unless the whole query would then have over one
/// part in `share_divisor` of its memory.
fn try_hold_bytes(
    reservation: &MemoryReservation,
    byte_count: usize,
    context: &TaskContext,
    share_divisor: usize,
) -> bool {
    let other_bytes = context.memory_pool().reserved().saturating_sub(reservation.size());
    byte_count <= MAX_HELD_BYTES
        && other_bytes + byte_count <= get_limit_bytes(context) / share_divisor
        && reservation.try_resize(byte_count).is_ok()
}

/// Returns the index in [`CLASS_BATCH_ROWS`] of the longest batch of such rows that fits in `batch_bytes`.
fn select_class(row_bytes: usize, batch_bytes: usize) -> usize {
    let fits_batch = |row_count: &usize| row_bytes.saturating_mul(*row_count) <= batch_bytes;
    CLASS_BATCH_ROWS.iter().position(fits_batch).unwrap_or(CLASS_BATCH_ROWS.len() - 1)
}

fn create_class_context(context: &Arc<TaskContext>, class: usize) -> Arc<TaskContext> {
    if class == 0 {
        return context.clone();
    }
    let config = context.session_config().clone().with_batch_size(CLASS_BATCH_ROWS[class]);
    // A sorter of shorter batches needs less memory to merge them.
    let merge_bytes = config.options().execution.sort_spill_reservation_bytes / 4;
    let config = config.with_sort_spill_reservation_bytes(merge_bytes);
    Arc::new(TaskContext::new(
        None,
        context.session_id(),
        config,
        HashMap::new(),
        HashMap::new(),
        HashMap::new(),
        HashMap::new(),
        context.runtime_env(),
    ))
}

impl Wrapper for BatchBound {
    fn create_copy(&self) -> Self {
        Self::default()
    }

    fn execute_operator(
        node: &BoundedExec,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let operator = &node.operator;
        let share_bytes = get_limit_bytes(&context) / BATCH_SHARE_DIVISOR;
        let batch_bytes = MAX_BATCH_BYTES.min(share_bytes / operator.output_partitioning().partition_count());
        let output_bytes = batch_bytes / OUTPUT_SHARE_DIVISOR;
        if let Some(build_index) = joins::find_build_index(operator) {
            let batches = joins::execute_join(node, build_index, partition, context, batch_bytes)?;
            Ok(coalesce_batches(batches, output_bytes))
        } else if let Some(sort) = operator.downcast_ref::<SortExec>() {
            sorts::execute_sort(sort, partition, context, output_bytes)
        } else if let Some(merge) = operator.downcast_ref::<SortPreservingMergeExec>() {
            sorts::execute_merge(merge, context, output_bytes)
        } else if let Some(unnest) = operator.downcast_ref::<UnnestExec>() {
            let input = unnest.input().execute(partition, context.clone())?;
            let input = unnest::slice_input(unnest, input, batch_bytes);
            streams::execute_on_stream(operator, input, partition, context)
        } else if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
            let input = aggregate.input().execute(partition, context.clone())?;
            let input = aggregates::slice_input(aggregate, input, batch_bytes);
            streams::execute_on_stream(operator, input, partition, context)
        } else if operator.is::<ProjectionExec>() {
            projections::execute_projection(operator, partition, context, batch_bytes)
        } else if operator.is::<WindowAggExec>() || operator.is::<BoundedWindowAggExec>() {
            let input = operator.children()[0].execute(partition, context.clone())?;
            let (window, input_bytes) = (operator.clone(), node.wrapper.input_bytes.clone());
            let execute_operator = move |input, context| {
                let input = if window.is::<WindowAggExec>() {
                    check_window_input(input, input_bytes.clone())
                } else {
                    input
                };
                streams::execute_on_stream(&window, input, partition, context)
            };
            match WindowFunctions::new(operator) {
                Some(functions) => Ok(functions.execute(input, output_bytes, context, execute_operator)),
                None => execute_operator(input, context),
            }
        } else if let Some(filter) = operator.downcast_ref::<FilterExec>() {
            Ok(coalesce_batches(execute_filter(filter, partition, context)?, batch_bytes))
        } else {
            Ok(coalesce_batches(operator.execute(partition, context)?, batch_bytes))
        }
    }
}

/// [`WindowAggExec`] collects its whole input, and then copies it in one call.
fn check_window_input(
    input: SendableRecordBatchStream,
    total_bytes: Arc<AtomicUsize>,
) -> SendableRecordBatchStream {
    let schema = input.schema();
    let batches = input.map(move |batch| {
        let batch = batch?;
        let byte_count = measure_batch(&batch).min(batch.get_array_memory_size());
        let byte_count = total_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        check_unreserved_memory("the input of a window function", byte_count).map_err(wrap_error)?;
        Ok(batch)
    });
    create_stream(schema, batches)
}

/// Unlike [`FilterExec`], it does not coalesce its output.
fn execute_filter(
    filter: &FilterExec,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let predicate = filter.predicate().clone();
    let projection = filter.projection().clone();
    let batches = filter.input().execute(partition, context)?.map(move |batch| {
        let batch = batch_filter(&batch?, &predicate)?;
        Ok(match &projection {
            Some(indices) => batch.project(indices)?,
            None => batch,
        })
    });
    Ok(limit_rows(create_stream(filter.schema(), batches), filter.fetch()))
}
