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
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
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
use restow_scan::{AggregateFunction, aggregate_frames, take_rows};
use restow_types::ColumnType;

use super::streams::create_stream;
use super::window_frames::Frame;
use super::{BATCH_ROWS, Plan, measure_batch, try_hold_bytes};
use crate::general::stages::CONTINUED_PREFIX;
use crate::general::wrap_error;
use crate::scan::parse_aggregate_function;

/// A large partition is held only while the whole query is within this share of its memory.
const HELD_SHARE_DIVISOR: usize = 2;
/// The frames, the results and the copies of a partition take about this many times its size.
const HELD_OVERHEAD_FACTOR: usize = 2;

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
        frame: Frame,
        value: Evaluator,
        is_last: bool,
    },
    Aggregate {
        frame: Frame,
        function: AggregateFunction,
        value: Evaluator,
        filter: Option<Evaluator>,
        /// See [`CONTINUED_PREFIX`].
        initial_state: Option<Evaluator>,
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
    reservation: MemoryReservation,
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

impl Function {
    fn from_expression(expr: &Arc<dyn WindowExpr>, input_schema: &SchemaRef) -> Option<Self> {
        let result_type = expr.field().ok()?.data_type().clone();
        let key_type = if let [key] = expr.order_by() { key.expr.data_type(input_schema).ok() } else { None };
        let frame = Frame::new(expr.get_window_frame(), key_type.as_ref());
        let convert_aggregate = |call: &AggregateFunctionExpr, filter: Option<&Evaluator>| {
            let arguments = call.expressions();
            let (name, value, initial_state) = match &arguments[..] {
                [value] => (call.fun().name(), value, None),
                [value, state] => (call.fun().name().strip_prefix(CONTINUED_PREFIX)?, value, Some(state)),
                _ => return None,
            };
            let function = parse_aggregate_function(name)?;
            let data_type = value.data_type(input_schema).ok()?;
            let is_stored = ColumnType::from_arrow(&data_type).is_some_and(|it| it.to_arrow() == data_type);
            let is_supported = data_type.is_primitive() && is_stored || function == AggregateFunction::Count;
            frame.filter(|_| is_supported && !call.is_distinct()).map(|frame| Self::Aggregate {
                frame,
                function,
                value: value.clone(),
                filter: filter.cloned(),
                initial_state: initial_state.cloned(),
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
            name @ ("first_value" | "last_value") if result_type.is_primitive() => {
                Some(Self::FrameEdge { frame: frame?, value: value?.clone(), is_last: name == "last_value" })
            }
            _ => None,
        }
    }

    /// `rows` are whole partitions.
    fn evaluate(
        &self,
        expr: &dyn WindowExpr,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
    ) -> Result<ArrayRef> {
        let find_peers =
            || find_runs(expr.partition_by().iter().chain(expr.order_by().iter().map(|key| &key.expr)), rows);
        // Each row, with its partition.
        let positions = partitions.iter().flat_map(|range| range.clone().map(move |row| (row, range)));
        let list_frames = |frame: &Frame| {
            if !frame.has_peers {
                return frame.list_frames(partitions, (0..rows.num_rows()).map(|row| row..row + 1), None);
            }
            let key = expr.order_by().first().filter(|_| frame.reads_key());
            let values = key.map(|key| evaluate_column(&key.expr, rows)).transpose()?;
            let key = values.as_deref().zip(key.map(|key| key.options.descending));
            frame.list_frames(partitions, find_peers()?.into_iter(), key)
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
            Self::FrameEdge { frame, value, is_last } => {
                let find_source = |frame: Range<u32>| if *is_last { frame.last() } else { frame.min() };
                let indices: UInt32Array = list_frames(frame)?.into_iter().map(find_source).collect();
                take(&evaluate_column(value, rows)?, &indices, None)?
            }
            Self::Aggregate { frame, function, value, filter, initial_state } => {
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
                let states = initial_state.as_ref().map(|state| evaluate_column(state, rows)).transpose()?;
                aggregate_frames(*function, &values, &list_frames(frame)?, states.as_ref())
                    .map_err(wrap_error)?
            }
        })
    }
}

impl WindowFunctions {
    /// Returns `None` unless `operator` is a window, all of whose functions are supported.
    pub fn new(operator: &Plan) -> Option<Self> {
        let exprs = match operator.downcast_ref::<BoundedWindowAggExec>() {
            Some(window) if window.input_order_mode != InputOrderMode::Sorted => return None,
            Some(window) => window.window_expr(),
            None => operator.downcast_ref::<WindowAggExec>()?.window_expr(),
        };
        // The operator's own `partition_keys` are empty in a session with one target partition.
        let partition_keys =
            exprs.iter().map(|expr| expr.partition_by()).min_by_key(|keys| keys.len())?.to_vec();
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

    fn evaluate(
        &self,
        batches: Vec<RecordBatch>,
        reservation: MemoryReservation,
    ) -> Result<SendableRecordBatchStream> {
        let Some(schema) = batches.first().map(RecordBatch::schema) else {
            return Ok(create_stream(self.schema.clone(), stream::empty()));
        };
        let rows = concat_batches(&schema, &batches)?;
        drop(batches);
        let mut columns = rows.columns().to_vec();
        let mut partitions = (None, Vec::new());
        for (function, expr) in &self.functions {
            if partitions.0 != Some(expr.partition_by()) {
                partitions = (Some(expr.partition_by()), find_runs(expr.partition_by().iter(), &rows)?);
            }
            columns.push(function.evaluate(expr.as_ref(), &rows, &partitions.1)?);
        }
        let output = RecordBatch::try_new(self.schema.clone(), columns)?;
        let row_count = output.num_rows();
        // A slice would be charged for the buffers of the whole output, so a long one is copied in parts.
        let copy_rows = move |start: usize| {
            let _held = &reservation;
            if row_count <= 2 * BATCH_ROWS {
                return Ok(output.clone());
            }
            let indices =
                UInt32Array::from_iter_values(start as u32..row_count.min(start + 2 * BATCH_ROWS) as u32);
            take_rows(&output, &indices).map_err(wrap_error)
        };
        Ok(create_stream(
            self.schema.clone(),
            stream::iter((0..row_count).step_by(2 * BATCH_ROWS)).map(copy_rows),
        ))
    }

    /// Returns the first row of the last partition that starts in `rows`. `previous` is the batch before them.
    fn find_last_start(&self, previous: Option<&RecordBatch>, rows: &RecordBatch) -> Result<Option<usize>> {
        let mut last_start = 0;
        // Partitions are mostly short, and then one starts among the last rows.
        for row_count in [rows.num_rows().min(BATCH_ROWS / 16), rows.num_rows()] {
            let offset = rows.num_rows() - row_count;
            if let [_, .., last] = &find_runs(self.partition_keys.iter(), &rows.slice(offset, row_count))?[..]
            {
                last_start = offset + last.start;
                break;
            }
        }
        let Some(previous) = previous.filter(|_| last_start == 0) else {
            return Ok(Some(last_start).filter(|start| *start > 0));
        };
        let seam = concat_batches(
            rows.schema_ref(),
            [&previous.slice(previous.num_rows() - 1, 1), &rows.slice(0, 1)],
        )?;
        Ok((find_runs(self.partition_keys.iter(), &seam)?.len() > 1).then_some(0))
    }

    /// `execute_operator` runs DataFusion's operator on the rest of `input`, once a partition exceeds `max_bytes` and
    /// the free memory.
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
        let reservation = MemoryConsumer::new("a window").register(context.memory_pool());
        let shared = Arc::new((self, execute_operator, context));
        let read_partitions = move |reader: Option<Reader>| {
            let shared = shared.clone();
            async move {
                let (functions, execute_operator, context) = &*shared;
                let Some(mut reader) = reader else { return Result::<_>::Ok(None) };
                let try_hold_rows = |reader: &Reader| {
                    let byte_count = reader.pending_bytes * HELD_OVERHEAD_FACTOR;
                    try_hold_bytes(&reader.reservation, byte_count, context, HELD_SHARE_DIVISOR)
                };
                while reader.pending_bytes <= max_bytes || try_hold_rows(&reader) {
                    let Some(rows) = reader.input.try_next().await? else {
                        return Ok(Some((functions.evaluate(reader.pending, reader.reservation)?, None)));
                    };
                    if rows.num_rows() == 0 {
                        continue;
                    }
                    if let Some(start) = functions.find_last_start(reader.pending.last(), &rows)? {
                        let rest = rows.slice(start, rows.num_rows() - start);
                        reader.pending_bytes = measure_batch(&rest);
                        let mut whole = std::mem::replace(&mut reader.pending, vec![rest]);
                        whole.push(rows.slice(0, start));
                        return Ok(Some((
                            functions.evaluate(whole, reader.reservation.take())?,
                            Some(reader),
                        )));
                    }
                    reader.pending_bytes += measure_batch(&rows).max(rows.num_rows() * size_of::<u64>());
                    reader.pending.push(rows);
                }
                let Reader { input, pending, .. } = reader;
                let rest = create_stream(input.schema(), stream::iter(pending).map(Ok).chain(input));
                Ok(Some((execute_operator(rest, context.clone())?, None)))
            }
        };
        let reader = Reader { input, pending: Vec::new(), pending_bytes: 0, reservation };
        create_stream(schema, stream::try_unfold(Some(reader), read_partitions).try_flatten())
    }
}
