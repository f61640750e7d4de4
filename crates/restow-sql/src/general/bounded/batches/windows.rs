//! Computes the common window functions on whole partitions at once. DataFusion computes one value at a time.
//!
//! The input is sorted by partition. Rows are held until a partition ends, and DataFusion's operator takes over at a
//! partition that is too large to hold.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, Scalar, UInt32Array, UInt64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{concat_batches, is_null, not, nullif, partition, prep_null_mask_filter, take};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, WindowExpr,
};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};
use futures::{StreamExt, TryStreamExt, stream};
use restow_scan::{AggregateFunction, aggregate_frames};
use restow_types::ColumnType;

use super::streams::create_stream;
use super::{BATCH_ROWS, Plan, measure_batch};
use crate::general::wrap_error;
use crate::scan::parse_aggregate_function;

type Evaluator = Arc<dyn PhysicalExpr>;

enum Function {
    RowNumber,
    Rank {
        is_dense: bool,
    },
    /// `lag` and `lead`. A positive distance looks at later rows.
    Shift {
        value: Evaluator,
        distance: i64,
        default: ScalarValue,
    },
    /// `first_value` and `last_value`.
    FrameEdge {
        value: Evaluator,
        is_last: bool,
    },
    Aggregate {
        function: AggregateFunction,
        value: Evaluator,
        filter: Option<Evaluator>,
    },
}

/// The functions of one window operator.
pub(super) struct WindowFunctions {
    functions: Vec<(Function, Arc<dyn WindowExpr>)>,
    /// Those that all the functions have.
    partition_keys: Vec<Evaluator>,
    schema: SchemaRef,
}

/// The rows that have been read and not evaluated. They start at a partition.
struct Reader {
    input: SendableRecordBatchStream,
    pending: Vec<RecordBatch>,
    pending_bytes: usize,
}

fn evaluate_column(evaluator: &Evaluator, rows: &RecordBatch) -> Result<ArrayRef> {
    evaluator.evaluate(rows)?.into_array(rows.num_rows())
}

/// Returns the runs of rows that are equal in `keys`.
fn find_runs<'a>(keys: impl Iterator<Item = &'a Evaluator>, rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
    let columns: Vec<_> = keys.map(|key| evaluate_column(key, rows)).collect::<Result<_>>()?;
    Ok(if columns.is_empty() {
        std::iter::once(0..rows.num_rows()).collect()
    } else {
        partition(&columns)?.ranges()
    })
}

/// Returns the distance of a bound of a `ROWS` frame from the current row. Other frames may only end at its peers.
fn find_distance(frame: &WindowFrame, bound: &WindowFrameBound) -> Option<i64> {
    let (offset, sign) = match bound {
        WindowFrameBound::CurrentRow => return Some(0),
        WindowFrameBound::Preceding(offset) => (offset, -1),
        WindowFrameBound::Following(offset) => (offset, 1),
    };
    match offset {
        _ if offset.is_null() => Some(sign * i64::from(u32::MAX)),
        ScalarValue::UInt64(Some(count)) if frame.units == WindowFrameUnits::Rows => {
            Some(sign * (*count).min(u32::MAX.into()) as i64)
        }
        _ => None,
    }
}

impl Function {
    fn from_expression(expr: &Arc<dyn WindowExpr>, input_schema: &SchemaRef) -> Option<Self> {
        let result_type = expr.field().ok()?.data_type().clone();
        let frame = expr.get_window_frame();
        let has_simple_frame =
            [&frame.start_bound, &frame.end_bound].into_iter().all(|it| find_distance(frame, it).is_some());
        let convert_aggregate = |call: &AggregateFunctionExpr, filter: Option<&Evaluator>| {
            let function = parse_aggregate_function(call.fun().name())?;
            let [value] = &call.expressions()[..] else { return None };
            let data_type = value.data_type(input_schema).ok()?;
            let is_stored = ColumnType::from_arrow(&data_type).is_some_and(|it| it.to_arrow() == data_type);
            let is_supported = data_type.is_primitive() && is_stored || function == AggregateFunction::Count;
            (is_supported && has_simple_frame && !call.is_distinct()).then(|| Self::Aggregate {
                function,
                value: value.clone(),
                filter: filter.cloned(),
            })
        };
        if let Some(call) = expr.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
            return convert_aggregate(call.get_aggregate_expr(), call.filter_expr());
        }
        if let Some(call) = expr.as_any().downcast_ref::<SlidingAggregateWindowExpr>() {
            return convert_aggregate(call.get_aggregate_expr(), call.filter_expr());
        }
        let call = expr.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
        let call = call
            .as_any()
            .downcast_ref::<WindowUDFExpr>()
            .filter(|it| !it.is_reversed() && !it.ignore_nulls())?;
        let get_literal = |index: usize| Some(call.args().get(index)?.downcast_ref::<Literal>()?.value());
        let value =
            call.args().first().filter(|it| it.data_type(input_schema).is_ok_and(|it| it == result_type));
        match call.fun().name() {
            "row_number" if result_type == DataType::UInt64 => Some(Self::RowNumber),
            name @ ("rank" | "dense_rank") if result_type == DataType::UInt64 => {
                Some(Self::Rank { is_dense: name == "dense_rank" })
            }
            name @ ("lag" | "lead") => {
                let distance = match call.args().len() {
                    1 => 1,
                    _ => match get_literal(1)? {
                        ScalarValue::Int64(distance) => i64::from(i32::try_from((*distance)?).ok()?),
                        _ => return None,
                    },
                };
                // Only a value of a fixed size may be copied to many rows.
                let default = match call.args().len() {
                    3 => get_literal(2)
                        .filter(|it| it.data_type() == result_type && result_type.is_primitive())?
                        .clone(),
                    _ => ScalarValue::Null,
                };
                Some(Self::Shift {
                    value: value?.clone(),
                    distance: if name == "lag" { -distance } else { distance },
                    default,
                })
            }
            name @ ("first_value" | "last_value") if has_simple_frame && result_type.is_primitive() => {
                Some(Self::FrameEdge { value: value?.clone(), is_last: name == "last_value" })
            }
            _ => None,
        }
    }

    /// `rows` are whole partitions.
    fn evaluate(&self, expr: &dyn WindowExpr, rows: &RecordBatch) -> Result<ArrayRef> {
        let partitions = find_runs(expr.partition_by().iter(), rows)?;
        let find_peers =
            || find_runs(expr.partition_by().iter().chain(expr.order_by().iter().map(|key| &key.expr)), rows);
        // Each row, with its partition.
        let positions = partitions.iter().flat_map(|range| range.clone().map(move |row| (row, range)));
        let list_frames = || -> Result<Vec<Range<u32>>> {
            let frame = expr.get_window_frame();
            let [start, end] =
                [&frame.start_bound, &frame.end_bound].map(|it| find_distance(frame, it).unwrap_or(0));
            let create_frame = |current: &Range<usize>, partition: &Range<usize>| {
                let clamp_row = |row: i64| row.clamp(partition.start as i64, partition.end as i64) as u32;
                let first = clamp_row(current.start as i64 + start);
                first..clamp_row(current.end as i64 + end).max(first)
            };
            if frame.units == WindowFrameUnits::Rows {
                return Ok(positions
                    .clone()
                    .map(|(row, partition)| create_frame(&(row..row + 1), partition))
                    .collect());
            }
            let peers = find_peers()?;
            let row_peers = peers.iter().flat_map(|range| std::iter::repeat_n(range, range.len()));
            Ok(positions
                .clone()
                .zip(row_peers)
                .map(|((_, partition), peers)| create_frame(peers, partition))
                .collect())
        };
        Ok(match self {
            Self::RowNumber => Arc::new(UInt64Array::from(Vec::from_iter(
                positions.map(|(row, range)| (row - range.start + 1) as u64),
            ))),
            Self::Rank { is_dense } => {
                let mut ranks = Vec::with_capacity(rows.num_rows());
                let mut partition_starts = partitions.iter().map(|range| range.start).peekable();
                let mut next_rank = 1;
                for peers in find_peers()? {
                    if partition_starts.next_if_eq(&peers.start).is_some() {
                        next_rank = 1;
                    }
                    ranks.resize(peers.end, next_rank);
                    next_rank += if *is_dense { 1 } else { peers.len() as u64 };
                }
                Arc::new(UInt64Array::from(ranks))
            }
            Self::Shift { value, distance, default } => {
                let find_source = |(row, range): (usize, &Range<usize>)| {
                    row.checked_add_signed(*distance as isize)
                        .filter(|row| range.contains(row))
                        .map(|row| row as u32)
                };
                let indices: UInt32Array = positions.map(find_source).collect();
                let shifted = take(&evaluate_column(value, rows)?, &indices, None)?;
                if default.is_null() {
                    shifted
                } else {
                    zip(&is_null(&indices)?, &Scalar::new(default.to_array()?), &shifted)?
                }
            }
            Self::FrameEdge { value, is_last } => {
                let find_source = |frame: Range<u32>| if *is_last { frame.last() } else { frame.min() };
                let indices: UInt32Array = list_frames()?.into_iter().map(find_source).collect();
                take(&evaluate_column(value, rows)?, &indices, None)?
            }
            Self::Aggregate { function, value, filter } => {
                let mut values = evaluate_column(value, rows)?;
                if *function == AggregateFunction::Count {
                    let ones = BooleanArray::from(vec![true; values.len()]).into_parts().0;
                    values = Arc::new(BooleanArray::new(ones, values.logical_nulls()));
                }
                if let Some(filter) = filter {
                    let mask = evaluate_column(filter, rows)?;
                    let mask = mask.as_boolean();
                    let mask = if mask.null_count() > 0 { prep_null_mask_filter(mask) } else { mask.clone() };
                    values = nullif(&values, &not(&mask)?)?;
                }
                aggregate_frames(*function, &values, &list_frames()?).map_err(wrap_error)?
            }
        })
    }
}

impl WindowFunctions {
    /// Returns `None` unless `operator` is a window, all of whose functions are supported.
    pub fn new(operator: &Plan) -> Option<Self> {
        let (exprs, partition_keys) = match operator.downcast_ref::<BoundedWindowAggExec>() {
            Some(window) if window.input_order_mode != InputOrderMode::Sorted => return None,
            Some(window) => (window.window_expr(), window.partition_keys()),
            None => {
                operator.downcast_ref::<WindowAggExec>().map(|it| (it.window_expr(), it.partition_keys()))?
            }
        };
        let input_schema = operator.children()[0].schema();
        let convert_expression = |expr: &Arc<dyn WindowExpr>| {
            let keys = expr.partition_by().iter().chain(expr.order_by().iter().map(|key| &key.expr));
            let is_stable = !keys.clone().any(is_volatile);
            let has_keys = partition_keys.iter().all(|key| expr.partition_by().contains(key));
            Some((
                Function::from_expression(expr, &input_schema).filter(|_| is_stable && has_keys)?,
                expr.clone(),
            ))
        };
        let functions = exprs.iter().map(convert_expression).collect::<Option<_>>()?;
        Some(Self { functions, partition_keys, schema: operator.schema() })
    }

    fn evaluate(&self, batches: &[RecordBatch]) -> Result<SendableRecordBatchStream> {
        let mut slices = Vec::new();
        if let Some(first) = batches.first() {
            let rows = concat_batches(first.schema_ref(), batches)?;
            let results =
                self.functions.iter().map(|(function, expr)| function.evaluate(expr.as_ref(), &rows));
            let columns = rows.columns().iter().cloned().map(Ok).chain(results).collect::<Result<_>>()?;
            let output = RecordBatch::try_new(self.schema.clone(), columns)?;
            let row_count = output.num_rows();
            // A slice would be charged for the buffers of the whole output, so a long one is copied in parts.
            for start in (0..row_count).step_by(2 * BATCH_ROWS) {
                let indices =
                    UInt32Array::from_iter_values(start as u32..row_count.min(start + 2 * BATCH_ROWS) as u32);
                slices.push(match indices.len() == row_count {
                    true => Ok(output.clone()),
                    false => Ok(arrow::compute::take_record_batch(&output, &indices)?),
                });
            }
        }
        Ok(create_stream(self.schema.clone(), stream::iter(slices)))
    }

    /// Returns the first row of the last partition that starts in `rows`. `previous` is the batch before them.
    fn find_last_start(&self, previous: Option<&RecordBatch>, rows: &RecordBatch) -> Result<Option<usize>> {
        let last_start = find_runs(self.partition_keys.iter(), rows)?.last().map_or(0, |range| range.start);
        let Some(previous) = previous.filter(|_| last_start == 0) else {
            return Ok(Some(last_start).filter(|start| *start > 0));
        };
        let seam = concat_batches(
            rows.schema_ref(),
            [&previous.slice(previous.num_rows() - 1, 1), &rows.slice(0, 1)],
        )?;
        Ok((find_runs(self.partition_keys.iter(), &seam)?.len() > 1).then_some(0))
    }

    /// `execute_operator` runs DataFusion's operator on the rest of `input`, once a partition exceeds `max_bytes`.
    pub fn execute(
        self,
        input: SendableRecordBatchStream,
        max_bytes: usize,
        context: Arc<TaskContext>,
        execute_operator: impl Fn(
            SendableRecordBatchStream,
            Arc<TaskContext>,
        ) -> Result<SendableRecordBatchStream>
        + Send
        + Sync
        + 'static,
    ) -> SendableRecordBatchStream {
        let schema = self.schema.clone();
        let shared = Arc::new((self, execute_operator, context));
        let read_partitions = move |reader: Option<Reader>| {
            let shared = shared.clone();
            async move {
                let (functions, execute_operator, context) = &*shared;
                let Some(mut reader) = reader else { return Result::<_>::Ok(None) };
                while reader.pending_bytes <= max_bytes {
                    let Some(rows) = reader.input.try_next().await? else {
                        return Ok(Some((functions.evaluate(&reader.pending)?, None)));
                    };
                    if rows.num_rows() == 0 {
                        continue;
                    }
                    if let Some(start) = functions.find_last_start(reader.pending.last(), &rows)? {
                        let rest = rows.slice(start, rows.num_rows() - start);
                        reader.pending_bytes = measure_batch(&rest);
                        let mut whole = std::mem::replace(&mut reader.pending, vec![rest]);
                        whole.push(rows.slice(0, start));
                        return Ok(Some((functions.evaluate(&whole)?, Some(reader))));
                    }
                    reader.pending_bytes += measure_batch(&rows).max(rows.num_rows() * size_of::<u64>());
                    reader.pending.push(rows);
                }
                let Reader { input, pending, .. } = reader;
                let rest = create_stream(input.schema(), stream::iter(pending).map(Ok).chain(input));
                Ok(Some((execute_operator(rest, context.clone())?, None)))
            }
        };
        let reader = Reader { input, pending: Vec::new(), pending_bytes: 0 };
        create_stream(schema, stream::try_unfold(Some(reader), read_partitions).try_flatten())
    }
}
