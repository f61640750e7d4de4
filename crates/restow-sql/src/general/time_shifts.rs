//! Adds a constant interval of a fixed length to timestamps as an integer. Arrow converts each one to a date and back.

use arrow::array::{AsArray, Int64Array};
use arrow::compute::kernels::numeric;
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};

use super::expression::rewrite_expressions;
use crate::constant::NANOSECONDS_PER_DAY;
use crate::time_zone::has_transitions;

/// In seconds it is about 30,000 years. Far beyond it, Arrow fails where the integers do not overflow.
const MAX_SECONDS: i64 = 1 << 40;

/// Its arguments are those of the operator.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TimeShift {
    /// In the unit of the timestamps.
    distance: i64,
    is_subtraction: bool,
    /// Neither a timestamp nor the distance is greater, unless Arrow's kernel runs.
    max_magnitude: i64,
    signature: Signature,
}

fn count_unit_nanoseconds(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}

/// Returns `interval` in the unit of `timestamp_type`, if it has the same length at every time.
pub(super) fn measure_interval(interval: &ScalarValue, timestamp_type: &DataType) -> Option<i64> {
    let (ScalarValue::IntervalMonthDayNano(Some(interval)), DataType::Timestamp(unit, zone)) =
        (interval, timestamp_type)
    else {
        return None;
    };
    let is_fixed =
        interval.months == 0 && (interval.days == 0 || !zone.as_deref().is_some_and(has_transitions));
    let nanoseconds =
        i128::from(interval.days) * i128::from(NANOSECONDS_PER_DAY) + i128::from(interval.nanoseconds);
    let unit_nanoseconds = i128::from(count_unit_nanoseconds(*unit));
    (is_fixed && nanoseconds % unit_nanoseconds == 0)
        .then_some(nanoseconds / unit_nanoseconds)?
        .try_into()
        .ok()
}

/// The types in `plan` have been coerced.
pub(super) fn replace_time_shifts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let replace_shift = |expr: Expr, schema: &DFSchema| {
        Ok(create_shift(&expr, schema).map_or(Transformed::no(expr), Transformed::yes))
    };
    rewrite_expressions(plan, |expr, schema| expr.transform_up(|expr| replace_shift(expr, schema)))
}

fn create_shift(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = expr
    else {
        return None;
    };
    let interval = right.as_literal().filter(|it| matches!(it, ScalarValue::IntervalMonthDayNano(_)))?;
    let ref data_type @ DataType::Timestamp(unit, _) = left.get_type(schema).ok()? else { return None };
    let max_magnitude =
        MAX_SECONDS.saturating_mul(1_000_000_000 / count_unit_nanoseconds(unit)).min(i64::MAX / 2);
    let distance =
        measure_interval(interval, data_type).filter(|it| (-max_magnitude..max_magnitude).contains(it))?;
    let is_subtraction = *op == Operator::Minus;
    let shift = TimeShift {
        distance,
        is_subtraction,
        max_magnitude,
        signature: Signature::any(2, Volatility::Immutable),
    };
    Some(ScalarUDF::from(shift).call(vec![(**left).clone(), (**right).clone()]))
}

impl ScalarUDFImpl for TimeShift {
    fn name(&self) -> &str {
        if self.is_subtraction { "subtract_interval" } else { "add_interval" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let times = call.args[0].to_array(call.number_rows)?;
        let counts = cast(&times, &DataType::Int64)?;
        let counts = counts.as_primitive::<Int64Type>();
        let is_near =
            |count: Option<i64>| (-self.max_magnitude..self.max_magnitude).contains(&count.unwrap_or(0));
        Ok(ColumnarValue::Array(if is_near(min(counts)) && is_near(max(counts)) {
            let distance = if self.is_subtraction { -self.distance } else { self.distance };
            let shifted: Int64Array = counts.unary(|count| count.wrapping_add(distance));
            cast(&shifted, times.data_type())?
        } else {
            let kernel = if self.is_subtraction { numeric::sub } else { numeric::add };
            kernel(&times, &call.args[1].to_array(times.len())?)?
        }))
    }
}
