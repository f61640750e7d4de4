//! Arithmetic on decimals and on a `BIGINT UNSIGNED` with a signed integer, and the rounding of floats.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, ArrowNativeTypeOp, AsArray, Decimal128Array, Float64Array, StringArray, new_empty_array,
};
use arrow::compute::kernels::numeric::rem;
use arrow::compute::{binary, cast, try_binary};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Float32Type, Float64Type, Int64Type,
};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::{Operator, ScalarUDF};

use super::{define_function, get_first_type};

/// Divides two `DOUBLE`s that were decimals, so a zero divisor is an error.
pub(in crate::general) const DECIMAL_DIVIDE: &str = "DecimalDivide";
pub(in crate::general) const DECIMAL_REMAINDER: &str = "DecimalRemainder";
/// `FormatRounded(decimal, scale)` is the text of `decimal`, without the zeros after `scale` decimal places.
pub(in crate::general) const FORMAT_ROUNDED: &str = "FormatRounded";
/// `MatchReal(value, number, ...)` is the first `number` whose nearest `REAL` is `value`, or else `value`. All are `DOUBLE`s.
pub(in crate::general) const MATCH_REAL: &str = "MatchReal";
/// Rounds a `DOUBLE` to a `BIGINT` number of decimal digits.
pub(in crate::general) const ROUND_FLOAT: &str = "RoundFloat";
/// Applies [`widen_real`].
pub(in crate::general) const WIDEN_REAL: &str = "WidenReal";
/// Converts an integer to [`WIDE_INTEGER`]. Unlike that of a cast, its result counts as an integer.
pub(in crate::general) const TO_WIDE_INTEGER: &str = "ToWideInteger";
/// A `DOUBLE` holds each power of ten up to this exponent.
pub(super) const MAX_EXACT_EXPONENT: u64 = 22;
/// No `DOUBLE` has a significant digit further from the decimal point.
const MAX_DIGIT_COUNT: u64 = 400;
/// The type of the operands and the results of [`WIDE_OPERATORS`].
pub(in crate::general) const WIDE_INTEGER: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);
pub(in crate::general) const WIDE_OPERATORS: [(Operator, &str); 5] = [
    (Operator::Plus, "WideAdd"),
    (Operator::Minus, "WideSubtract"),
    (Operator::Multiply, "WideMultiply"),
    (Operator::Divide, "WideDivide"),
    (Operator::Modulo, "WideRemainder"),
];

pub(super) fn create_functions() -> Vec<Arc<ScalarUDF>> {
    let [add, subtract, multiply, divide, remainder] = WIDE_OPERATORS.map(|(_, name)| name);
    vec![
        define_function(DECIMAL_DIVIDE, get_first_type, divide_decimals),
        define_function(DECIMAL_REMAINDER, get_remainder_type, |operands, _| {
            Ok(rem(&operands[0], &operands[1])?)
        }),
        define_function(FORMAT_ROUNDED, |_| Ok(DataType::Utf8), format_rounded),
        define_function(MATCH_REAL, get_first_type, match_reals),
        define_function(
            WIDEN_REAL,
            |_| Ok(DataType::Float64),
            |operands, _| {
                let reals = cast(&operands[0], &DataType::Float32)?;
                Ok(Arc::new(reals.as_primitive::<Float32Type>().unary::<_, Float64Type>(widen_real)))
            },
        ),
        define_function(ROUND_FLOAT, get_first_type, |operands, _| {
            let values = operands[0].as_primitive::<Float64Type>();
            let digits = operands[1].as_primitive::<Int64Type>();
            Ok(Arc::new(binary::<_, _, _, Float64Type>(values, digits, round_float)?))
        }),
        define_function(
            TO_WIDE_INTEGER,
            |_| Ok(WIDE_INTEGER),
            |operands, target| Ok(cast(&operands[0], target)?),
        ),
        define_function(add, get_first_type, |operands, _| combine_integers(operands, i128::add_checked)),
        define_function(subtract, get_first_type, |operands, _| {
            combine_integers(operands, i128::sub_checked)
        }),
        define_function(multiply, get_first_type, |operands, _| {
            combine_integers(operands, i128::mul_checked)
        }),
        define_function(divide, get_first_type, |operands, _| combine_integers(operands, i128::div_checked)),
        define_function(remainder, get_first_type, |operands, _| {
            combine_integers(operands, i128::mod_checked)
        }),
    ]
}

fn get_remainder_type(types: &[DataType]) -> Result<DataType> {
    Ok(rem(&new_empty_array(&types[0]), &new_empty_array(&types[1]))?.data_type().clone())
}

fn divide_decimals(operands: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let [dividends, divisors] = [0, 1].map(|index| operands[index].as_primitive::<Float64Type>());
    // A decimal has no negative zero.
    let divide = |dividend: f64, divisor: f64| Ok(dividend.div_checked(divisor)? + 0.0);
    let quotients: Float64Array = try_binary(dividends, divisors, divide)?;
    Ok(Arc::new(quotients))
}

fn format_rounded(operands: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let texts = cast(&operands[0], data_type)?;
    let rows = texts.as_string::<i32>().iter().zip(operands[1].as_primitive::<Int64Type>());
    let texts = rows.map(|(text, scale)| {
        let Some((integer, fraction)) = text?.split_once('.') else { return text };
        let scale = scale?.clamp(0, fraction.len() as i64) as usize;
        match scale.max(fraction.trim_end_matches('0').len()) {
            0 => Some(integer),
            digit_count => text?.get(..integer.len() + 1 + digit_count),
        }
    });
    Ok(Arc::new(texts.collect::<StringArray>()))
}

/// Returns the number with the fewest decimal places that identifies `value`, if it has at most 7, and otherwise `value`.
pub(in crate::general) fn widen_real(value: f32) -> f64 {
    let exact = f64::from(value);
    let mut numbers =
        [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7].into_iter().map(|factor| (exact * factor).round() / factor);
    numbers.find(|number| *number as f32 == value).unwrap_or(exact)
}

fn match_reals(operands: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let match_row = |(row, value): (usize, Option<f64>)| {
        let mut numbers =
            operands[1..].iter().map(|numbers| numbers.as_primitive::<Float64Type>().value(row));
        value.map(|value| numbers.find(|number| f64::from(*number as f32) == value).unwrap_or(value))
    };
    let values = operands[0].as_primitive::<Float64Type>().iter();
    Ok(Arc::new(values.enumerate().map(match_row).collect::<Float64Array>()))
}

/// Rounds the exact value, a half away from zero. The `DOUBLE` 528.05 is below 528.05, although ten times it is 5280.5.
fn round_float(value: f64, digit_count: i64) -> f64 {
    let exponent = digit_count.unsigned_abs().min(MAX_DIGIT_COUNT);
    let factor = 10f64.powi(exponent as i32);
    let scaled = if digit_count < 0 { value / factor } else { value * factor };
    if digit_count >= 0 && (exponent > MAX_EXACT_EXPONENT || scaled.abs() * f64::EPSILON >= 1.0) {
        return format!("{value:.*}", exponent as usize).parse().unwrap_or(value);
    }
    let mut rounded = scaled.round();
    if (rounded - scaled).abs() == 0.5 {
        let error =
            if digit_count < 0 { (-scaled).mul_add(factor, value) } else { value.mul_add(factor, -scaled) };
        if error * scaled < 0.0 {
            rounded = scaled.trunc();
        }
    }
    match digit_count {
        0.. => rounded / factor,
        _ if rounded == 0.0 => rounded,
        _ => Some(rounded * factor).filter(|result| result.is_finite()).unwrap_or(value),
    }
}

fn combine_integers(
    operands: &[ArrayRef],
    combine: fn(i128, i128) -> Result<i128, ArrowError>,
) -> Result<ArrayRef> {
    let [left, right] = [0, 1].map(|index| operands[index].as_primitive::<Decimal128Type>());
    let results: Decimal128Array = try_binary(left, right, combine)?;
    results.validate_decimal_precision(DECIMAL128_MAX_PRECISION)?;
    Ok(Arc::new(results.with_data_type(WIDE_INTEGER)))
}
