//! Casts that can round or fail.
//!
//! Arrow truncates where SQL rounds, and reads a timestamp without a zone as a local time. DataFusion's optimizer
//! also removes a cast from a comparison, and its error with it. It does not look into these calls.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, Decimal128Array, Float32Array, Float64Array, Int64Array,
    IntervalMonthDayNanoArray, MapArray, StringArray, StructArray, UInt64Array, make_array,
};
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Float32Type, Float64Type, TimeUnit};
use arrow::util::display::array_value_to_string;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarUDF, lit};
use restow_types::get_nanoseconds_per_unit;

use super::numbers::MAX_EXACT_EXPONENT;
use super::text::format_values;
use super::time::{convert_to_intervals, get_counts, set_time_type};
use super::time_conversions::{convert_seconds, convert_to_local_times};
use super::{WIDE_INTEGER, call_function, define_function};
use crate::constant::{Constant, parse_interval, remove_time_of_day, scale_number};
use crate::general::number_origins::{DECLARED_CAST, get_element_type};
use crate::time_zone::has_transitions;

/// `Cast(value, null)` and `TryCast(value, null)` convert to the type of the null.
pub(in crate::general) const CAST: &str = "Cast";
const TRY_CAST: &str = "TryCast";
/// Like [`CAST`], and fails in place of rounding text or a float field to a decimal. It is for a cast that the statement has not written.
const EXACT_CAST: &str = "ExactCast";
/// A `DOUBLE` holds every integer of this many digits, so Arrow's division by a power of ten rounds only once.
pub(in crate::general) const MAX_EXACT_DIGITS: u8 = 15;

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 3] {
    let get_type = |types: &[DataType]| Ok(types[1].clone());
    [
        define_function(CAST, get_type, |arguments, target| cast_strictly(&arguments[0], target)),
        define_function(EXACT_CAST, get_type, |arguments, target| cast_exactly(&arguments[0], target)),
        define_function(TRY_CAST, get_type, |arguments, target| convert_values(&arguments[0], target)),
    ]
}

/// Returns the call that replaces `expr`, if it is a cast that DataFusion must not run.
pub(in crate::general) fn replace_cast(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (name, operand, target) = match expr {
        Expr::Cast(node) => (CAST, &node.expr, node.field.data_type()),
        Expr::TryCast(node) => (TRY_CAST, &node.expr, node.field.data_type()),
        _ => return Ok(None),
    };
    let source = operand.get_type(schema)?;
    reject_number_as_date(&source, target)?;
    let is_implicit = matches!(expr, Expr::Cast(node) if node.field.name() != DECLARED_CAST);
    if is_implicit && get_element_type(&source).is_nested() && rounds_floats(&source, target) {
        return Ok(Some(call_function(
            EXACT_CAST,
            vec![*operand.clone(), lit(ScalarValue::try_new_null(target)?)],
        )));
    }
    if is_exact_in_arrow(&source, target) || !arrow::compute::can_cast_types(&source, target) {
        return Ok(None);
    }
    let name = if is_implicit && parses_decimals(&source, target) { EXACT_CAST } else { name };
    Ok(Some(call_function(name, vec![*operand.clone(), lit(ScalarValue::try_new_null(target)?)])))
}

/// Returns whether the cast converts text to a decimal, also as an element or a field.
fn parses_decimals(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        _ if let Some(pairs) = pair_children(source, target) => pairs
            .into_iter()
            .any(|(child, target)| target.is_some_and(|target| parses_decimals(child.data_type(), target))),
        (DataType::Dictionary(_, value_type), _) => parses_decimals(value_type, target),
        (_, DataType::Dictionary(_, value_type)) => parses_decimals(source, value_type),
        _ => source.is_string() && target.is_decimal(),
    }
}

/// Returns whether the cast converts a float to a decimal, also as an element, a field or a part of a map's entry.
fn rounds_floats(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        _ if let Some(pairs) = pair_children(source, target) => pairs
            .into_iter()
            .any(|(child, target)| target.is_some_and(|target| rounds_floats(child.data_type(), target))),
        (DataType::Map(entries, _), DataType::Map(target, _)) => {
            rounds_floats(entries.data_type(), target.data_type())
        }
        _ => source.is_floating() && target.is_decimal(),
    }
}

pub(super) fn cast_exactly(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    if !parses_arrays(array.data_type(), target)
        && let Some(result) = convert_children(array, target, cast_exactly)?
    {
        return Ok(result);
    }
    match target {
        DataType::Dictionary(_, value_type) => Ok(cast(&cast_exactly(array, value_type)?, target)?),
        DataType::Decimal128(_, scale) if parses_decimals(array.data_type(), target) => {
            let texts = cast(array, &DataType::Utf8)?;
            let decimals = cast_strictly(&texts, target)?;
            let is_rounded =
                |text: &&str| scale_number(text.trim_ascii(), (*scale).into()).is_some_and(|it| !it.is_exact);
            match texts.as_string::<i32>().iter().flatten().find(is_rounded) {
                Some(text) => exec_err!(
                    "the text {text:?} is read as a {target}, which would round it; cast the text to DOUBLE or to a \
                     decimal of another scale"
                ),
                None => Ok(decimals),
            }
        }
        DataType::Decimal128(..) if array.data_type().is_floating() => {
            let decimals = convert_values(array, target)?;
            let floats = cast(array, &DataType::Float64)?;
            let restored = cast(&convert_values(&decimals, array.data_type())?, &DataType::Float64)?;
            let mut pairs =
                floats.as_primitive::<Float64Type>().iter().zip(restored.as_primitive::<Float64Type>());
            match pairs.find_map(|(float, restored)| float.filter(|_| float != restored)) {
                Some(float) => exec_err!(
                    "the float {float:?} in a struct or a map is read as a {target}, which would round it or overflow; \
                     cast the decimal field beside it to DOUBLE"
                ),
                None => Ok(decimals),
            }
        }
        DataType::Map(entries, is_sorted)
            if let DataType::Struct(fields) = entries.data_type()
                && rounds_floats(array.data_type(), target) =>
        {
            let maps = compact_children(array)?;
            let maps = maps.as_map();
            let columns = maps.entries().columns().iter().zip(fields);
            let columns = columns.map(|(column, field)| cast_exactly(column, field.data_type()));
            let values = StructArray::try_new(fields.clone(), columns.collect::<Result<_>>()?, None)?;
            let nulls = maps.nulls().cloned();
            Ok(Arc::new(MapArray::try_new(
                entries.clone(),
                maps.offsets().clone(),
                values,
                nulls,
                *is_sorted,
            )?))
        }
        _ => cast_strictly(array, target),
    }
}

/// Arrow would count days, so that 20260130 would be in the year 57440.
fn reject_number_as_date(source: &DataType, target: &DataType) -> Result<()> {
    if source.is_numeric() && *target == DataType::Date32 {
        return plan_err!(
            "cannot cast a number of type {source} to DATE; write the date as text, such as '2026-01-30', or add a \
             number of days to DATE '1970-01-01'"
        );
    }
    Ok(())
}

fn is_exact_in_arrow(source: &DataType, target: &DataType) -> bool {
    use DataType::{Decimal128, Float32, Float64, Null};
    match (source, target) {
        _ if source == target => true,
        _ if parses_arrays(source, target) => false,
        (DataType::List(_), _) if target.is_string() => false,
        _ if source.is_nested() || target.is_nested() => pair_children(source, target)
            .into_iter()
            .flatten()
            .all(|(child, target)| target.is_none_or(|target| is_exact_in_arrow(child.data_type(), target))),
        (Null, _) | (Float32, Float64) => true,
        (Decimal128(precision, 0..), Float64) => *precision <= MAX_EXACT_DIGITS,
        _ if source.is_integer() && target.is_integer() => {
            source.primitive_width() < target.primitive_width()
                && (source.is_unsigned_integer() || target.is_signed_integer())
        }
        (_, Decimal128(..)) => count_digits(source)
            .zip(count_digits(target))
            .is_some_and(|(source, target)| source.0 <= target.0 && source.1 <= target.1),
        _ => source.is_integer() && target.is_floating() || source.is_string() && target.is_string(),
    }
}

pub(in crate::general) fn parses_arrays(source: &DataType, target: &DataType) -> bool {
    source.is_string() && matches!(target, DataType::List(item) if !item.data_type().is_nested())
}

/// Returns each field of a list or a struct with the type that it is cast to, or `None` for other types.
fn pair_children<'a>(
    source: &'a DataType,
    target: &'a DataType,
) -> Option<Vec<(&'a FieldRef, Option<&'a DataType>)>> {
    use DataType::{FixedSizeList, LargeList, List, Struct};
    match (source, target) {
        (
            List(item) | LargeList(item) | FixedSizeList(item, _),
            List(target) | LargeList(target) | FixedSizeList(target, _),
        ) => Some(vec![(item, Some(target.data_type()))]),
        (Struct(fields), Struct(targets)) => {
            let find_target =
                |field: &FieldRef| targets.find(field.name()).map(|(_, target)| target.data_type());
            Some(fields.iter().map(|field| (field, find_target(field))).collect())
        }
        _ => None,
    }
}

/// Casts the elements of a list or the fields of a struct with `convert`, and leaves the rest to Arrow.
fn convert_children(
    array: &ArrayRef,
    target: &DataType,
    convert: fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<Option<ArrayRef>> {
    if parses_arrays(array.data_type(), target) {
        let lists = restow_nested::split_arrays(cast(array, &DataType::Utf8)?.as_string());
        return convert_children(&(Arc::new(lists) as ArrayRef), target, convert);
    }
    let Some(pairs) = pair_children(array.data_type(), target) else { return Ok(None) };
    let data = compact_children(array)?.to_data();
    let mut fields = Vec::new();
    let mut children = Vec::new();
    for ((field, target), child) in pairs.into_iter().zip(data.child_data()) {
        let child = convert(&make_array(child.clone()), target.unwrap_or(field.data_type()))?;
        fields.push(Arc::new(Field::new(field.name(), child.data_type().clone(), true)));
        children.push(child.to_data());
    }
    let data_type = match array.data_type() {
        DataType::List(_) => DataType::List(fields.remove(0)),
        DataType::LargeList(_) => DataType::LargeList(fields.remove(0)),
        DataType::FixedSizeList(_, length) => DataType::FixedSizeList(fields.remove(0), *length),
        _ => DataType::Struct(fields.into()),
    };
    let converted = make_array(data.into_builder().data_type(data_type).child_data(children).build()?);
    Ok(Some(ColumnarValue::Array(converted).cast_to(target, None)?.into_array(array.len())?))
}

/// The children of a slice or of a null can have values that are no part of the array.
fn compact_children(array: &ArrayRef) -> Result<ArrayRef> {
    let indices: UInt64Array =
        (0..array.len()).map(|row| array.is_valid(row).then_some(row as u64)).collect();
    Ok(take(array, &indices, None)?)
}

/// Returns the numbers of digits before and after the decimal point.
pub(in crate::general) fn count_digits(data_type: &DataType) -> Option<(i16, i8)> {
    use DataType::*;
    Some(match data_type {
        Int8 | UInt8 => (3, 0),
        Int16 | UInt16 => (5, 0),
        Int32 | UInt32 => (10, 0),
        Int64 | UInt64 => (20, 0),
        Decimal128(precision, scale) => (i16::from(*precision) - i16::from(*scale), *scale),
        _ => return None,
    })
}

pub(in crate::general) fn cast_strictly(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    let result =
        convert_children(array, target, cast_strictly)?.map_or_else(|| convert_values(array, target), Ok)?;
    if result.logical_null_count() == array.logical_null_count() {
        return Ok(result);
    }
    let row = (0..array.len()).find(|row| result.is_null(*row) && array.is_valid(*row)).unwrap_or(0);
    let value = array_value_to_string(array, row)?;
    let source = array.data_type();
    let cause = if source.is_string() { "it is malformed or overflows" } else { "it overflows" };
    exec_err!(
        "cannot cast the {source} value {value:?} to {target}: {cause}; use another type, or TRY_CAST for a null"
    )
}

/// A value that `target` cannot hold becomes null.
fn convert_values(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    use DataType::{Date32, Decimal128, Float32, Float64, Timestamp, Utf8};
    let source = array.data_type();
    reject_number_as_date(source, target)?;
    let converted: ArrayRef = match (source, target) {
        _ if target.is_string()
            && let Some(texts) = format_values(array)? =>
        {
            Arc::new(texts)
        }
        _ if source == target => return Ok(array.clone()),
        _ if let Some(result) = convert_children(array, target, convert_values)? => return Ok(result),
        _ if source.is_string() && target.is_binary() => {
            let texts = cast(array, &Utf8)?;
            Arc::new(texts.as_string::<i32>().iter().map(|text| decode_bytes(text?)).collect::<BinaryArray>())
        }
        _ if source.is_string() && !target.is_string() => {
            return parse_values(cast(array, &Utf8)?.as_string(), target);
        }
        (Float32 | Float64, _) if target.is_integer() => {
            let floats = cast(array, &Float64)?;
            Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even))
        }
        (DataType::Duration(_), DataType::Interval(_)) => Arc::new(convert_to_intervals(array)?),
        (Float64, Float32) => {
            let narrow =
                |value: f64| Some(value as f32).filter(|result| result.is_finite() || !value.is_finite());
            Arc::new(array.as_primitive::<Float64Type>().unary_opt::<_, Float32Type>(narrow))
        }
        (Decimal128(_, scale @ 0..), Float64) if has_exact_doubles(array, *scale) => array.clone(),
        (Float64, Decimal128(precision, scale)) if let Some(digits) = scale_short_doubles(array, *scale) => {
            return Ok(Arc::new(
                digits.null_if_overflow_precision(*precision).with_data_type(target.clone()),
            ));
        }
        // Through the shortest digits that identify the value, which are those that it was written with.
        (Float32 | Float64, Decimal128(..)) | (Decimal128(..), Float32 | Float64) => {
            return parse_values(cast(array, &Utf8)?.as_string(), target);
        }
        (Decimal128(..), _) if target.is_integer() => cast(array, &WIDE_INTEGER)?,
        (Timestamp(source_unit, _), Timestamp(unit, _)) => {
            let source_ns = i128::from(get_nanoseconds_per_unit(*source_unit));
            let counts =
                get_counts(array)?.unary_opt(|count| round_instant(i128::from(count) * source_ns, *unit));
            return set_time_type(counts, target);
        }
        (Timestamp(_, Some(zone)), Date32 | DataType::Time64(_)) if has_transitions(zone) => {
            convert_to_local_times(array)?
        }
        (Date32, Timestamp(..)) => {
            return convert_values(&cast(array, &Timestamp(TimeUnit::Second, None))?, target);
        }
        (_, Timestamp(..)) if source.is_numeric() => return convert_seconds(array, target),
        _ => array.clone(),
    };
    Ok(cast_with_options(&converted, target, &CastOptions::default())?)
}

/// Returns whether `DOUBLE`s hold the digits of `decimals` and the power of ten, so that Arrow's division rounds once.
fn has_exact_doubles(decimals: &ArrayRef, scale: i8) -> bool {
    let digits = decimals.as_primitive::<Decimal128Type>().values();
    u64::from(scale.unsigned_abs()) <= MAX_EXACT_EXPONENT
        && digits.iter().all(|digits| digits.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS)
}

/// Returns the digits of `doubles`, if each is the `DOUBLE` of a decimal of `scale` and at most [`MAX_EXACT_DIGITS`].
fn scale_short_doubles(doubles: &ArrayRef, scale: i8) -> Option<Decimal128Array> {
    let exponent = u64::try_from(scale).ok().filter(|exponent| *exponent <= MAX_EXACT_EXPONENT)?;
    let factor = 10i128.pow(exponent as u32) as f64;
    let scale_value = |value: f64| {
        let digits = (value * factor).round();
        let is_short = digits.abs() < 10i64.pow(MAX_EXACT_DIGITS.into()) as f64 && digits / factor == value;
        if is_short { Ok(i128::from(digits as i64)) } else { Err(()) }
    };
    doubles.as_primitive::<Float64Type>().try_unary(scale_value).ok()
}

fn parse_values(texts: &StringArray, target: &DataType) -> Result<ArrayRef> {
    let texts = || texts.iter().map(|text| Some(text?.trim_ascii()));
    // A finite number that is too large would be parsed as an infinity.
    let is_in_range =
        |text: &str, is_infinite: bool| !is_infinite || !text.contains(|digit: char| digit.is_ascii_digit());
    Ok(match target {
        DataType::Float64 => {
            let parse =
                |text: &str| text.parse().ok().filter(|value: &f64| is_in_range(text, value.is_infinite()));
            Arc::new(texts().map(|text| parse(text?)).collect::<Float64Array>())
        }
        DataType::Float32 => {
            let parse =
                |text: &str| text.parse().ok().filter(|value: &f32| is_in_range(text, value.is_infinite()));
            Arc::new(texts().map(|text| parse(text?)).collect::<Float32Array>())
        }
        _ if target.is_signed_integer() => {
            cast(&texts().map(|text| text?.parse::<i64>().ok()).collect::<Int64Array>(), target)?
        }
        DataType::Decimal128(precision, scale) => {
            let values: Decimal128Array = texts().map(|text| parse_decimal(text?, *scale)).collect();
            let values: arrow::array::PrimitiveArray<Decimal128Type> =
                values.null_if_overflow_precision(*precision);
            Arc::new(values.with_data_type(target.clone()))
        }
        DataType::Timestamp(unit, _) => {
            let parse = |text| match Constant::parse_instant(text)? {
                Constant::Instant(instant) => round_instant(instant, *unit),
                _ => None,
            };
            set_time_type(texts().map(|text| parse(text?)).collect::<Int64Array>(), target)?
        }
        // Arrow would convert a time with an offset to UTC first.
        DataType::Date32 => {
            cast(&texts().map(|text| text.map(remove_time_of_day)).collect::<StringArray>(), target)?
        }
        DataType::Interval(_) => {
            cast(&texts().map(|text| parse_interval(text?)).collect::<IntervalMonthDayNanoArray>(), target)?
        }
        _ => cast(&texts().collect::<StringArray>(), target)?,
    })
}

/// Decodes `\x6162` and `\x61\x62`. Text without `\x` stands for its own bytes.
fn decode_bytes(text: &str) -> Option<Vec<u8>> {
    if !text.contains("\\x") {
        return Some(text.into());
    }
    let digits = text.strip_prefix("\\x")?.replace("\\x", "");
    let decode_pair = |pair: &[u8]| {
        Some((char::from(pair[0]).to_digit(16)? * 16 + char::from(*pair.get(1)?).to_digit(16)?) as u8)
    };
    digits.as_bytes().chunks(2).map(decode_pair).collect()
}

/// Rounds a half away from zero.
fn parse_decimal(text: &str, scale: i8) -> Option<i128> {
    text.parse::<f64>().ok()?;
    let (sign, digits) = text.strip_prefix('-').map_or((1, text), |digits| (-1, digits));
    let floor = scale_number(digits, scale.into())?.value;
    // Of 39 digits, the last can be read only if the number fits an `i128`.
    let has_half = match scale_number(digits, i64::from(scale) + 1)?.value {
        i128::MAX => digits
            .split_once('.')
            .and_then(|(_, fraction)| fraction.as_bytes().get(usize::try_from(scale).ok()?))
            .is_some_and(|digit| (b'5'..=b'9').contains(digit)),
        tenths => tenths % 10 >= 5,
    };
    Some(sign * floor.checked_add(has_half.into())?)
}

/// Converts nanoseconds to `unit`, and rounds a half away from zero.
pub(super) fn round_instant(instant: i128, unit: TimeUnit) -> Option<i64> {
    let unit_ns = i128::from(get_nanoseconds_per_unit(unit));
    (instant.checked_add(instant.signum() * (unit_ns / 2))? / unit_ns).try_into().ok()
}
