//! Upper bounds of the memory and the time of one call of a function, from its arguments.

use std::collections::HashSet;

use arrow::array::{Array, AsArray, GenericListArray, OffsetSizeTrait};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit, i256};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;

use super::functions::MAX_SLICE_BYTES;
use crate::general::node_functions::measure_pattern;

pub(super) const LIKE: &str = "Like";
pub(super) const MATCH_REGEX: &str = "MatchRegex";

/// Their result can be far larger than their arguments, or their time is quadratic.
pub(super) const SUPERLINEAR_FUNCTIONS: [&str; 18] = [
    "array_repeat",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
    "array_resize",
    "array_to_string",
    "btrim",
    "generate_series",
    "levenshtein",
    "lpad",
    "ltrim",
    "range",
    "regexp_count",
    "regexp_replace",
    "repeat",
    "replace",
    "rpad",
    "rtrim",
];
const NANOSECONDS_PER_DAY: f64 = 86_400e9;
const MIN_DAYS_PER_MONTH: f64 = 28.0;
/// The `regex` crate rejects a pattern that compiles to more.
const MAX_REGEX_BYTES: usize = 10 << 20;
const MAX_CHARACTER_BYTES: usize = 4;
/// A step of `levenshtein` always takes its worst time, unlike one of a pattern.
const LEVENSHTEIN_STEP_WEIGHT: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Cost {
    pub byte_count: usize,
    pub step_count: usize,
}

/// The size of an array's values as if they shared no bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct ValueSize {
    pub total_bytes: usize,
    /// At least the size of the largest value, and exact for one row.
    max_bytes: usize,
}

pub(super) fn estimate_cost(name: &str, arguments: &[ColumnarValue], row_count: usize) -> Result<Cost> {
    let sizes = Vec::from_iter(arguments.iter().map(|argument| measure_argument(argument, row_count)));
    let input_bytes = sizes.iter().map(|size| size.total_bytes).fold(0, usize::saturating_add);
    let first = sizes.first().copied().unwrap_or_default();
    let sum_max_bytes = |start: usize| sizes.iter().skip(start).map(|size| size.max_bytes).sum::<usize>();
    let find_max_count = || -> Result<usize> {
        let Some(counts) = arguments.get(1) else { return Ok(0) };
        let counts = cast(&counts.to_array(row_count)?, &DataType::Int64)?;
        Ok(max(counts.as_primitive::<Int64Type>()).map_or(0, |count| count.max(0) as usize))
    };
    let count_first_elements =
        || arguments.first().and_then(|list| count_elements(list, row_count)).unwrap_or(first.total_bytes);
    let factors = match name {
        "repeat" => [first.total_bytes, find_max_count()?],
        "array_repeat" => [first.total_bytes + row_count * size_of::<u64>(), find_max_count()?],
        "lpad" | "rpad" => [row_count * MAX_CHARACTER_BYTES, find_max_count()?],
        "array_resize" => [row_count * (size_of::<i256>() + sum_max_bytes(2)), find_max_count()?],
        "range" | "generate_series" => [size_of::<i64>(), count_range_values(arguments, row_count)?],
        "replace" => {
            [count_matches(arguments, row_count).unwrap_or(first.total_bytes + row_count), sum_max_bytes(2)]
        }
        "array_replace" => [row_count, sum_max_bytes(2)],
        "array_replace_all" | "array_replace_n" => [count_first_elements() + row_count, sum_max_bytes(2)],
        // Without flags, one match is replaced, and each reference to a group can copy it.
        "regexp_replace"
            if let [_, _, replacement] = arguments
                && let Some(text) = get_single_text(replacement) =>
        {
            [first.total_bytes, text.matches(['$', '\\']).count()]
        }
        // Each reference of two bytes to a group can copy a match.
        "regexp_replace" => [first.total_bytes + row_count, sum_max_bytes(2)],
        "array_to_string" => [count_first_elements() + row_count, sum_max_bytes(1)],
        "concat_ws" => [first.total_bytes, arguments.len()],
        _ => [0, 0],
    };
    let step_weight = match name {
        "levenshtein" => LEVENSHTEIN_STEP_WEIGHT,
        LIKE | MATCH_REGEX | "btrim" | "ltrim" | "rtrim" | "array_has_all" | "array_has_any" => 1,
        _ => name.starts_with("regexp_").into(),
    };
    let pattern_bytes = sizes.get(1).map_or(0, |size| size.max_bytes);
    let position_count = match name {
        "array_has_all" | "array_has_any" => count_first_elements(),
        _ => first.total_bytes,
    };
    let regex_bytes = match arguments.get(1) {
        Some(ColumnarValue::Array(patterns)) if name == MATCH_REGEX || name.starts_with("regexp_") => {
            estimate_compiled_bytes(patterns)?
        }
        _ => 0,
    };
    Ok(Cost {
        byte_count: input_bytes
            .saturating_add(regex_bytes)
            .saturating_add(factors[0].saturating_mul(factors[1])),
        step_count: position_count.saturating_mul(pattern_bytes * step_weight),
    })
}

/// A kernel keeps each distinct pattern that it has compiled. The result is exact only up to one slice's limit.
fn estimate_compiled_bytes(patterns: &dyn Array) -> Result<usize> {
    let patterns = cast(patterns, &DataType::Utf8View)?;
    let mut byte_count = 0;
    for pattern in HashSet::<&str>::from_iter(patterns.as_string_view().iter().flatten()) {
        byte_count += measure_pattern(pattern).map_or(0, |size| size.estimate_bytes().min(MAX_REGEX_BYTES));
        if byte_count > MAX_SLICE_BYTES {
            break;
        }
    }
    Ok(byte_count)
}

/// Returns the text of a constant, or of an array of one row.
fn get_single_text(argument: &ColumnarValue) -> Option<&str> {
    match argument {
        ColumnarValue::Scalar(value) => value.try_as_str()?,
        ColumnarValue::Array(array) if array.len() == 1 && array.is_valid(0) => match array.data_type() {
            DataType::Utf8 => Some(array.as_string::<i32>().value(0)),
            DataType::LargeUtf8 => Some(array.as_string::<i64>().value(0)),
            DataType::Utf8View => Some(array.as_string_view().value(0)),
            _ => None,
        },
        ColumnarValue::Array(_) => None,
    }
}

/// Returns how often the second argument occurs in the first, if each has one value for all rows.
fn count_matches(arguments: &[ColumnarValue], row_count: usize) -> Option<usize> {
    let [text, pattern, ..] = arguments else { return None };
    Some(get_single_text(text)?.matches(get_single_text(pattern)?).count().saturating_mul(row_count))
}

/// Returns the number of elements in all rows, if `argument` is a list whose elements are not nested.
fn count_elements(argument: &ColumnarValue, row_count: usize) -> Option<usize> {
    let (list, copy_count) = match argument {
        ColumnarValue::Array(array) => (array.as_list_opt::<i32>()?, 1),
        ColumnarValue::Scalar(ScalarValue::List(list)) => (&**list, row_count),
        ColumnarValue::Scalar(_) => return None,
    };
    let offsets = list.value_offsets();
    let element_count = (offsets[list.len()] - offsets[0]) as usize;
    (!list.values().data_type().is_nested()).then(|| element_count.saturating_mul(copy_count))
}

fn measure_argument(argument: &ColumnarValue, row_count: usize) -> ValueSize {
    match argument {
        ColumnarValue::Array(array) => measure_array(array),
        ColumnarValue::Scalar(value) => {
            let max_bytes = match value.try_as_str() {
                Some(text) => text.map_or(0, str::len),
                None => value.to_array().map_or(0, |array| measure_array(&array).total_bytes),
            };
            ValueSize { total_bytes: max_bytes.saturating_mul(row_count), max_bytes }
        }
    }
}

pub(super) fn measure_array(array: &dyn Array) -> ValueSize {
    let repeat_size = |max_bytes: usize| ValueSize { total_bytes: max_bytes * array.len(), max_bytes };
    let bound_by_total = |total_bytes: usize| ValueSize { total_bytes, max_bytes: total_bytes };
    match array.data_type() {
        DataType::Utf8 => measure_offsets(array.as_string::<i32>().offsets()),
        DataType::LargeUtf8 => measure_offsets(array.as_string::<i64>().offsets()),
        DataType::Binary => measure_offsets(array.as_binary::<i32>().offsets()),
        DataType::LargeBinary => measure_offsets(array.as_binary::<i64>().offsets()),
        DataType::Utf8View => sum_lengths(array.as_string_view().lengths().map(|length| length as usize)),
        DataType::BinaryView => sum_lengths(array.as_binary_view().lengths().map(|length| length as usize)),
        DataType::List(_) => bound_by_total(measure_list(array.as_list::<i32>())),
        DataType::LargeList(_) => bound_by_total(measure_list(array.as_list::<i64>())),
        DataType::Map(..) => {
            let map = array.as_map();
            bound_by_total(measure_elements(map.entries(), map.offsets()))
        }
        DataType::FixedSizeList(..) => {
            bound_by_total(measure_array(array.as_fixed_size_list().values()).total_bytes)
        }
        DataType::Struct(_) => bound_by_total(
            array.as_struct().columns().iter().map(|column| measure_array(column).total_bytes).sum(),
        ),
        DataType::Dictionary(..) => repeat_size(measure_array(array.as_any_dictionary().values()).max_bytes),
        DataType::Boolean | DataType::Null => repeat_size(1),
        data_type => match data_type.primitive_width() {
            Some(width) => repeat_size(width),
            None => bound_by_total(array.get_buffer_memory_size()),
        },
    }
}

/// Returns the `total_bytes` of [`measure_array`], without a pass over plain strings.
pub(super) fn measure_total_bytes(array: &dyn Array) -> usize {
    let offsets = match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().value_offsets(),
        DataType::Binary => array.as_binary::<i32>().value_offsets(),
        _ => return measure_array(array).total_bytes,
    };
    (offsets[array.len()] - offsets[0]) as usize
}

fn measure_offsets<O: OffsetSizeTrait>(offsets: &OffsetBuffer<O>) -> ValueSize {
    sum_lengths(offsets.lengths())
}

fn sum_lengths(lengths: impl Iterator<Item = usize>) -> ValueSize {
    lengths.fold(ValueSize::default(), |size, length| ValueSize {
        total_bytes: size.total_bytes + length,
        max_bytes: size.max_bytes.max(length),
    })
}

fn measure_list<O: OffsetSizeTrait>(list: &GenericListArray<O>) -> usize {
    measure_elements(list.values(), list.offsets())
}

/// An empty element still has an offset.
fn measure_elements<O: OffsetSizeTrait>(elements: &dyn Array, offsets: &[O]) -> usize {
    let start = offsets[0].as_usize();
    let length = offsets[offsets.len() - 1].as_usize() - start;
    measure_array(&elements.slice(start, length)).total_bytes.max(length * size_of::<O>())
}

/// The arguments are `[start, ]stop[, step]`.
fn count_range_values(arguments: &[ColumnarValue], row_count: usize) -> Result<usize> {
    let convert_argument = |argument: &ColumnarValue| convert_to_numbers(&argument.to_array(row_count)?);
    let columns = arguments.iter().map(convert_argument).collect::<Result<Vec<_>>>()?;
    let count_values = |row: usize| {
        let (start, stop, step) = match &columns[..] {
            [stop] => (0, stop[row]?, 1),
            [start, stop] => (start[row]?, stop[row]?, 1),
            [start, stop, step, ..] => (start[row]?, stop[row]?, step[row]?),
            [] => return None,
        };
        Some((stop - start).checked_div(step)?.clamp(0, usize::MAX as i128) as usize)
    };
    Ok((0..row_count).filter_map(count_values).fold(row_count, usize::saturating_add))
}

/// A date, a timestamp or an interval becomes nanoseconds.
fn convert_to_numbers(array: &dyn Array) -> Result<Vec<Option<i128>>> {
    let unit: i128 = match array.data_type() {
        DataType::Date32 => NANOSECONDS_PER_DAY as i128,
        DataType::Timestamp(TimeUnit::Second, _) => 1_000_000_000,
        DataType::Date64 | DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000,
        _ => 1,
    };
    if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let convert_interval = |interval: IntervalMonthDayNano| {
            let day_count = f64::from(interval.months) * MIN_DAYS_PER_MONTH + f64::from(interval.days);
            (day_count * NANOSECONDS_PER_DAY) as i128 + i128::from(interval.nanoseconds)
        };
        return Ok(intervals.iter().map(|interval| interval.map(convert_interval)).collect());
    }
    let integers = cast(array, &DataType::Int64)?;
    Ok(integers.as_primitive::<Int64Type>().iter().map(|value| Some(i128::from(value?) * unit)).collect())
}
