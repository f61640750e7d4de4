//! Charges the results of a window function, which DataFusion copies to every row without reserving memory.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{
    AccumulatorArgs, ExpressionArgs, PartitionEvaluatorArgs, StateFieldsArgs, WindowUDFFieldArgs,
};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, PartitionEvaluator, Signature, WindowFrame,
    WindowFrameUnits, WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
};
use datafusion::physical_expr::PhysicalExpr;

use super::BATCH_ROWS;
use super::cost::measure_array;
use crate::general::wrap_error;
use crate::work_limits::{check_interruption, reserve_memory};

/// The results exist as single values, as an array, and in the operator's output.
const COPY_COUNT: usize = 3;
const CHECK_INTERVAL_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq, Hash)]
struct BoundedAggregate {
    function: Arc<AggregateUDF>,
    /// Whether the frame is the whole partition, so that one result is copied to all its rows.
    is_constant: bool,
}

#[derive(Debug)]
struct BoundedAccumulator {
    accumulator: Box<dyn Accumulator>,
    is_constant: bool,
    row_count: usize,
    results: ResultCounter,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct BoundedWindow(Arc<WindowUDF>);

#[derive(Debug)]
struct BoundedEvaluator(Box<dyn PartitionEvaluator>, ResultCounter, Option<TrailingNulls>);

/// `lead` with `IGNORE NULLS` would search all the nulls at the end of a partition again for each row.
#[derive(Debug, Default)]
struct TrailingNulls {
    /// The latest input, and the index after its last value.
    values: Option<(ArrayRef, usize)>,
}

impl TrailingNulls {
    fn shorten_range(&mut self, values: &ArrayRef, range: &Range<usize>) -> Range<usize> {
        self.values.take_if(|(known, _)| !Arc::ptr_eq(known, values));
        let (_, end) = self.values.get_or_insert_with(|| {
            let null_count = (0..values.len()).rev().take_while(|row| values.is_null(*row)).count();
            (values.clone(), values.len() - null_count)
        });
        range.start..range.end.min((*end).max(range.start + 1))
    }
}

pub(super) fn skips_null_rows(name: &str, ignores_nulls: bool) -> bool {
    ignores_nulls && matches!(name, "lag" | "lead")
}

/// Sums the results of the current batch.
#[derive(Debug, Default)]
struct ResultCounter {
    result_count: usize,
    byte_count: usize,
    checked_bytes: usize,
}

pub(super) fn bound_window_function(
    function: WindowFunctionDefinition,
    frame: &WindowFrame,
    is_ordered: bool,
) -> WindowFunctionDefinition {
    match function {
        WindowFunctionDefinition::AggregateUDF(function) => {
            let has_only_peers = !is_ordered && frame.units != WindowFrameUnits::Rows;
            let is_constant =
                has_only_peers || (frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded());
            WindowFunctionDefinition::AggregateUDF(Arc::new(
                BoundedAggregate { function, is_constant }.into(),
            ))
        }
        WindowFunctionDefinition::WindowUDF(function) => {
            WindowFunctionDefinition::WindowUDF(Arc::new(BoundedWindow(function).into()))
        }
    }
}

impl ResultCounter {
    fn charge_result(&mut self, value: ScalarValue, copy_count: usize) -> Result<ScalarValue> {
        check_interruption().map_err(wrap_error)?;
        if self.result_count == BATCH_ROWS {
            *self = Self::default();
        }
        let value_bytes = match value.try_as_str() {
            Some(text) => text.map_or(0, str::len),
            None => measure_array(&value.to_array()?).total_bytes,
        };
        self.result_count += 1;
        self.byte_count = self.byte_count.saturating_add(value_bytes.saturating_mul(copy_count));
        if self.byte_count - self.checked_bytes >= CHECK_INTERVAL_BYTES {
            self.checked_bytes = self.byte_count;
            reserve_memory("a window function", self.byte_count.saturating_mul(COPY_COUNT))?;
        }
        Ok(value)
    }
}

impl BoundedAggregate {
    fn wrap_accumulator(&self, accumulator: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        let results = ResultCounter::default();
        Box::new(BoundedAccumulator { accumulator, is_constant: self.is_constant, row_count: 0, results })
    }
}

impl AggregateUDFImpl for BoundedAggregate {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn return_field(&self, fields: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(fields)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.function.state_fields(arguments)
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.function.default_value(data_type)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap_accumulator(self.function.accumulator(arguments)?))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap_accumulator(self.function.create_sliding_accumulator(arguments)?))
    }
}

impl Accumulator for BoundedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.row_count += values.first().map_or(0, |values| values.len());
        self.accumulator.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.accumulator.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.accumulator.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let copy_count = if self.is_constant { std::mem::take(&mut self.row_count) } else { 1 };
        self.results.charge_result(self.accumulator.evaluate()?, copy_count)
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.accumulator.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.accumulator.merge_batch(states)
    }
}

impl WindowUDFImpl for BoundedWindow {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn expressions(&self, arguments: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(arguments)
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(arguments)
    }

    fn partition_evaluator(&self, arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let skips_nulls = skips_null_rows(self.name(), arguments.ignore_nulls());
        let evaluator = self.0.partition_evaluator_factory(arguments)?;
        let trailing_nulls = (skips_nulls && !evaluator.is_causal()).then(TrailingNulls::default);
        Ok(Box::new(BoundedEvaluator(evaluator, ResultCounter::default(), trailing_nulls)))
    }
}

impl PartitionEvaluator for BoundedEvaluator {
    fn evaluate(&mut self, values: &[ArrayRef], range: &Range<usize>) -> Result<ScalarValue> {
        let range = self.2.as_mut().map_or(range.clone(), |nulls| nulls.shorten_range(&values[0], range));
        self.1.charge_result(self.0.evaluate(values, &range)?, 1)
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], row_count: usize) -> Result<ArrayRef> {
        self.0.evaluate_all(values, row_count)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.0.memoize(state)
    }

    fn get_range(&self, index: usize, row_count: usize) -> Result<Range<usize>> {
        self.0.get_range(index, row_count)
    }

    fn is_causal(&self) -> bool {
        self.0.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.0.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.0.uses_window_frame()
    }
}
