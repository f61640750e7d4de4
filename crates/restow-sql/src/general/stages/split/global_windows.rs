//! Places a window without `PARTITION BY`, as a window over each range of its order. See journal/range-exchanges.md.
//!
//! A function that reads a few neighboring rows finds them in the range's overlap. Any other continues from the **context**
//! of the range, which has the states of the rows before it, and of all rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::rank::{dense_rank_udwf, rank_udwf};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{AggregateFunction as Call, NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, SortExpr, Window, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit, when,
};
use restow_scan::AggregateFunction;
use restow_types::ColumnType;

use super::fragment::Fragment;
use super::{Splitter, project_columns};
use crate::general::aggregates::find_exact_function;
use crate::general::row_order::list_columns;
use crate::general::stages::order_column::encode_order;
use crate::general::stages::partial_aggregates::Phase;
use crate::general::stages::split_points::{RangeOptions, create_range_fields};
use crate::scan::{find_or_append, parse_aggregate_function};

/// A range has four times as many rows of the sample as its overlap, so a longer one would leave few ranges.
const MAX_OVERLAP_ROWS: usize = 256;

enum Function {
    /// It reads at most this many rows before the current one, and after it.
    Neighbors([usize; 2]),
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    Ntile(i64),
    Aggregate(ExactCall, Extent),
}

#[derive(Clone)]
struct ExactCall {
    function: AggregateFunction,
    value: Expr,
    value_type: ColumnType,
}

/// Where a frame ends that starts at the first row.
#[derive(Clone, Copy, PartialEq)]
enum Extent {
    CurrentRow,
    LastPeer,
    LastRow,
}

/// The ranges whose states a column of the context combines.
#[derive(Clone, Copy)]
enum Span {
    EarlierRanges,
    EarlierPeerRanges,
    ThroughPeerRange,
    AllRanges,
}

/// Collects what the functions of one window need.
struct WindowBuilder {
    keys: Vec<SortExpr>,
    range_id: Expr,
    peer_range: Expr,
    /// Aggregates of the rows of each range.
    summaries: Vec<Expr>,
    /// Window functions over the summaries.
    contexts: Vec<Expr>,
    /// Window functions over each range, with its overlap and without it.
    neighbor_calls: Vec<Expr>,
    range_calls: Vec<Expr>,
}

impl Function {
    fn from_call(call: &WindowFunction, schema: &DFSchema) -> Option<Self> {
        let params = &call.params;
        let get_integer = |index: usize| match params.args.get(index)? {
            Expr::Literal(ScalarValue::Int64(value), _) => *value,
            _ => None,
        };
        let create_neighbors = |first: i64, last: i64| {
            let counts = [first.min(0), last.max(0)].map(|distance| distance.unsigned_abs() as usize);
            counts.iter().all(|count| *count <= MAX_OVERLAP_ROWS).then_some(Self::Neighbors(counts))
        };
        let frame = &params.window_frame;
        let measure_bound = |bound: &WindowFrameBound| match bound {
            _ if frame.units != WindowFrameUnits::Rows => None,
            WindowFrameBound::CurrentRow => Some(0),
            WindowFrameBound::Preceding(ScalarValue::UInt64(count)) => Some(-i64::try_from((*count)?).ok()?),
            WindowFrameBound::Following(ScalarValue::UInt64(count)) => i64::try_from((*count)?).ok(),
            _ => None,
        };
        let bounded_frame =
            || create_neighbors(measure_bound(&frame.start_bound)?, measure_bound(&frame.end_bound)?);
        let WindowFunctionDefinition::AggregateUDF(aggregate) = &call.fun else {
            return match call.fun.name() {
                "row_number" => Some(Self::RowNumber),
                "rank" => Some(Self::Rank),
                "dense_rank" if !params.order_by.is_empty() => Some(Self::DenseRank),
                "percent_rank" => Some(Self::PercentRank),
                "cume_dist" => Some(Self::CumulativeDistribution),
                "ntile" => get_integer(0).filter(|count| *count > 0).map(Self::Ntile),
                name @ ("lag" | "lead") if params.null_treatment != Some(NullTreatment::IgnoreNulls) => {
                    let offset = if params.args.len() == 1 { 1 } else { get_integer(1)? };
                    let distance = if name == "lag" { offset.checked_neg()? } else { offset };
                    create_neighbors(distance, distance)
                }
                "first_value" | "last_value" | "nth_value" => bounded_frame(),
                _ => None,
            };
        };
        let extent = match &frame.end_bound {
            _ if !frame.start_bound.is_unbounded() => return bounded_frame(),
            WindowFrameBound::CurrentRow if frame.units == WindowFrameUnits::Rows => Extent::CurrentRow,
            WindowFrameBound::CurrentRow if !params.order_by.is_empty() => Extent::LastPeer,
            bound if bound.is_unbounded() => Extent::LastRow,
            _ => return None,
        };
        let function =
            find_exact_function(aggregate).or_else(|| parse_aggregate_function(aggregate.name()))?;
        let [value] = &params.args[..] else { return None };
        let data_type = value.get_type(schema).ok()?;
        let value_type = ColumnType::from_arrow(&data_type).filter(|it| it.to_arrow() == data_type)?;
        // Each row gets a copy of the state.
        let has_small_state = data_type.is_primitive() || function == AggregateFunction::Count;
        let value = match &params.filter {
            Some(filter) => when((**filter).clone(), value.clone()).end().ok()?,
            None => value.clone(),
        };
        (has_small_state && !params.distinct)
            .then_some(Self::Aggregate(ExactCall { function, value, value_type }, extent))
    }
}

impl ExactCall {
    fn count_rows() -> Self {
        Self { function: AggregateFunction::Count, value: lit(1_i64), value_type: ColumnType::Int64 }
    }
}

fn name_expressions(prefix: &str, exprs: Vec<Expr>) -> Vec<Expr> {
    exprs.into_iter().enumerate().map(|(index, expr)| expr.alias(format!("{prefix}{index}"))).collect()
}

/// Returns the column that [`name_expressions`] makes of `expr`.
fn add_expression(prefix: &str, exprs: &mut Vec<Expr>, expr: Expr) -> Expr {
    Column::from_name(format!("{prefix}{}", find_or_append(exprs, &expr))).into()
}

fn add_window(input: LogicalPlan, calls: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(if calls.is_empty() { input } else { LogicalPlan::Window(Window::try_new(calls, Arc::new(input))?) })
}

fn create_running_frame(units: WindowFrameUnits, end: WindowFrameBound) -> WindowFrame {
    WindowFrame::new_bounds(units, WindowFrameBound::Preceding(ScalarValue::UInt64(None)), end)
}

impl WindowBuilder {
    fn has_only_peers(&self) -> Expr {
        (self.peer_range.clone() % lit(2_i64)).eq(lit(1_i64))
    }

    /// Returns a column of the context. `summary` gives the state of one range, and `phase` takes such states.
    fn combine_summaries(&mut self, summary: Expr, call: &ExactCall, phase: Phase, span: Span) -> Expr {
        let state = add_expression("Summary", &mut self.summaries, summary);
        let previous = WindowFrameBound::Preceding(ScalarValue::UInt64(Some(1)));
        let (key, end) = match span {
            Span::EarlierRanges => (&self.range_id, previous),
            Span::EarlierPeerRanges => (&self.peer_range, previous),
            Span::ThroughPeerRange => (&self.peer_range, WindowFrameBound::CurrentRow),
            Span::AllRanges => (&self.peer_range, WindowFrameBound::Following(ScalarValue::UInt64(None))),
        };
        let mut window =
            WindowFunction::new(phase.create_function(call.function, &call.value_type), vec![state]);
        window.params.order_by = vec![key.clone().sort(true, false)];
        window.params.window_frame = create_running_frame(WindowFrameUnits::Groups, end);
        add_expression("Context", &mut self.contexts, window.into())
    }

    fn aggregate_span(&mut self, call: &ExactCall, phase: Phase, span: Span) -> Expr {
        let summary =
            Phase::Partial.create_function(call.function, &call.value_type).call(vec![call.value.clone()]);
        self.combine_summaries(summary, call, phase, span)
    }

    fn count_span(&mut self, span: Span) -> Expr {
        self.aggregate_span(&ExactCall::count_rows(), Phase::Merge, span)
    }

    fn call_in_range(&mut self, mut call: WindowFunction, units: WindowFrameUnits) -> Expr {
        call.params.partition_by = vec![self.range_id.clone()];
        call.params.order_by = self.keys.clone();
        call.params.window_frame = create_running_frame(units, WindowFrameBound::CurrentRow);
        add_expression("InRange", &mut self.range_calls, call.into())
    }

    fn rank_in_range(&mut self, function: impl Into<WindowFunctionDefinition>) -> Expr {
        cast(
            self.call_in_range(WindowFunction::new(function, Vec::new()), WindowFrameUnits::Rows),
            DataType::Int64,
        )
    }

    fn aggregate_rows(&mut self, call: &ExactCall, extent: Extent) -> Result<Expr> {
        let (value, state, units) = match extent {
            Extent::LastRow => return Ok(self.aggregate_span(call, Phase::Merge, Span::AllRanges)),
            Extent::CurrentRow => {
                let state = self.aggregate_span(call, Phase::Combine, Span::EarlierRanges);
                (call.value.clone(), state, WindowFrameUnits::Rows)
            }
            // Peers that fill ranges are in the state, with those in later ranges.
            Extent::LastPeer => {
                let state = when(
                    self.has_only_peers(),
                    self.aggregate_span(call, Phase::Combine, Span::ThroughPeerRange),
                )
                .otherwise(self.aggregate_span(
                    call,
                    Phase::Combine,
                    Span::EarlierPeerRanges,
                ))?;
                (when(!self.has_only_peers(), call.value.clone()).end()?, state, WindowFrameUnits::Groups)
            }
        };
        let function = Phase::Continued.create_function(call.function, &call.value_type);
        Ok(self.call_in_range(WindowFunction::new(function, vec![value, state]), units))
    }

    fn create_result(&mut self, function: &Function, call: &WindowFunction) -> Result<Expr> {
        let divide_counts = |left, right| cast(left, DataType::Float64) / cast(right, DataType::Float64);
        Ok(match function {
            Function::Neighbors(_) => {
                let mut call = call.clone();
                call.params.partition_by = vec![self.range_id.clone()];
                add_expression("Neighbor", &mut self.neighbor_calls, call.into())
            }
            Function::RowNumber => {
                self.count_span(Span::EarlierRanges) + self.rank_in_range(row_number_udwf())
            }
            Function::Rank => self.count_span(Span::EarlierPeerRanges) + self.rank_in_range(rank_udwf()),
            Function::DenseRank => {
                let filter = Some(Box::new(!self.has_only_peers()));
                let count_keys = Call::new_udf(
                    count_udaf(),
                    vec![encode_order(self.keys.clone())],
                    true,
                    filter,
                    Vec::new(),
                    None,
                );
                let summary = Expr::AggregateFunction(count_keys);
                // Each odd peer range has one key.
                self.combine_summaries(
                    summary,
                    &ExactCall::count_rows(),
                    Phase::Merge,
                    Span::EarlierPeerRanges,
                ) + self.peer_range.clone() / lit(2_i64)
                    + self.rank_in_range(dense_rank_udwf())
            }
            Function::PercentRank => {
                let other_count = self.count_span(Span::AllRanges) - lit(1_i64);
                let divisor = when(other_count.clone().gt(lit(0_i64)), other_count).otherwise(lit(1_i64))?;
                divide_counts(self.create_result(&Function::Rank, call)? - lit(1_i64), divisor)
            }
            Function::CumulativeDistribution => {
                let extent = if self.keys.is_empty() { Extent::LastRow } else { Extent::LastPeer };
                divide_counts(
                    self.aggregate_rows(&ExactCall::count_rows(), extent)?,
                    self.count_span(Span::AllRanges),
                )
            }
            // The first tiles have one more row than the others.
            Function::Ntile(tile_count) => {
                let index = self.create_result(&Function::RowNumber, call)? - lit(1_i64);
                let tile_rows = self.count_span(Span::AllRanges) / lit(*tile_count);
                let long_count = self.count_span(Span::AllRanges) % lit(*tile_count);
                let long_tile = index.clone() / (tile_rows.clone() + lit(1_i64));
                when(long_tile.clone().lt(long_count.clone()), long_tile)
                    .otherwise((index - long_count) / tile_rows)?
                    + lit(1_i64)
            }
            Function::Aggregate(call, extent) => self.aggregate_rows(call, *extent)?,
        })
    }
}

impl Splitter {
    /// Returns `None`, and adds no stage, unless ranges can compute every function of `node`. `rows` have an order column.
    pub(super) fn place_global_window(&mut self, node: &Window, rows: Fragment) -> Result<Option<Fragment>> {
        let convert_expression = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::WindowFunction(call) if call.params.partition_by.is_empty() => {
                Some((Function::from_call(&call, rows.plan.schema())?, call))
            }
            _ => None,
        };
        let Some(functions) = node.window_expr.iter().map(convert_expression).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let keys = functions[0].1.params.order_by.clone();
        if functions.iter().any(|(_, call)| call.params.order_by != keys)
            || !self.prefers_ranges(&rows, &keys)
        {
            return Ok(None);
        }
        let [range_id, peer_range, is_overlap] =
            create_range_fields().map(|field| Expr::Column(Column::from_name(field.name())));
        let mut builder = WindowBuilder {
            keys: keys.clone(),
            range_id: range_id.clone(),
            peer_range: peer_range.clone(),
            summaries: Vec::new(),
            contexts: Vec::new(),
            neighbor_calls: Vec::new(),
            range_calls: Vec::new(),
        };
        let mut options = RangeOptions::default();
        let mut columns = list_columns(rows.plan.schema());
        for ((function, call), (qualifier, field)) in
            functions.iter().zip(node.schema.iter().skip(node.input.schema().fields().len()))
        {
            let result = cast(builder.create_result(function, call)?, field.data_type().clone());
            columns.push(result.alias_qualified(qualifier.cloned(), field.name()));
            match function {
                Function::Neighbors(counts) => {
                    options.overlap_row_counts =
                        [0, 1].map(|side| counts[side].max(options.overlap_row_counts[side]))
                }
                _ => options.peer_key_count = Some(keys.len()),
            }
        }

        let unique_keys = Vec::from_iter(keys.into_iter().chain(rows.get_order_key()));
        let has_overlap = options.overlap_row_counts != [0; 2];
        let remove_overlap = |plan: LogicalPlan| match has_overlap {
            true => LogicalPlanBuilder::from(plan).filter(!is_overlap.clone())?.build(),
            false => Ok(plan),
        };
        let mut rows = self.exchange_ranges(rows, &unique_keys, options)?;
        if !builder.contexts.is_empty() {
            let own_rows = Arc::new(remove_overlap(rows.plan.clone())?);
            let summaries = name_expressions("Summary", builder.summaries);
            let plan = LogicalPlan::Aggregate(Aggregate::try_new(
                own_rows,
                vec![range_id.clone(), peer_range],
                summaries,
            )?);
            let summaries = Fragment { plan, order_name: None, table_row_count: 1, ..rows.clone() };
            // A stage that reads only a broadcast runs once.
            let mut context = self.exchange_rows(summaries, &[], 0)?;
            let mut context_columns = vec![range_id.clone().alias("ContextRangeId")];
            for call in name_expressions("Context", builder.contexts) {
                context_columns.push(Column::from_name(call.name_for_alias()?).into());
                context.plan = add_window(context.plan, vec![call])?;
            }
            context.plan = project_columns(context.plan, context_columns)?;
            let context = self.exchange_rows(context, &[], 1)?;
            let join_keys =
                (vec![Column::from_name("ContextRangeId")], Vec::from_iter(range_id.try_as_col().cloned()));
            rows.plan = LogicalPlanBuilder::from(context.plan)
                .join(rows.plan, JoinType::Inner, join_keys, None)?
                .build()?;
            rows.inputs.extend(context.inputs);
        }
        if !builder.neighbor_calls.is_empty() || !builder.range_calls.is_empty() {
            rows = rows.sort_by_order();
        }
        let plan = add_window(rows.plan, name_expressions("Neighbor", builder.neighbor_calls))?;
        let plan = add_window(remove_overlap(plan)?, name_expressions("InRange", builder.range_calls))?;
        Ok(Some(Fragment { plan: project_columns(plan, columns)?, ..rows }))
    }
}
