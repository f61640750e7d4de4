//! Corrects the arguments or the results of DataFusion's functions, or computes them instead.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, ListBuilder, StringBuilder};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{binary, cast, interleave, is_null, take};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};
use regex::Regex;

use super::distant_dates::extract_field;
use super::series::generate_timestamps;
use super::time::convert_to_intervals;
use super::{Kernel, apply_kernel};
use crate::constant::NANOSECONDS_PER_DAY;
use crate::general::bounded::matches::{count_matches, locate_matches, replace_matches};
use crate::general::number_origins::get_element_type;
use crate::general::row_encoding::{encode_rows, is_encodable_nested_type};
use crate::general::session::SESSION;

pub(super) const CORRECTED_FUNCTIONS: [&str; 18] = [
    "array_max",
    "array_min",
    "array_remove",
    "array_remove_all",
    "date_part",
    "generate_series",
    "greatest",
    "least",
    "log",
    "lpad",
    "range",
    "regexp_count",
    "regexp_instr",
    "regexp_match",
    "regexp_replace",
    "rpad",
    "signum",
    "split_part",
];

pub(super) fn invoke_corrected(function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let result_type = call.return_type().clone();
    let is_timestamp_series = || matches!(get_element_type(&result_type), DataType::Timestamp(..));
    let kernel: Kernel = match function.name() {
        "array_remove" | "array_remove_all" if result_type.is_nested() => {
            return remove_elements(function, call);
        }
        "array_max" if is_encodable_nested_type(&result_type) => |lists, _| select_elements(&lists[0], true),
        "array_min" if is_encodable_nested_type(&result_type) => |lists, _| select_elements(&lists[0], false),
        "date_part" => return extract_field(function, call),
        "generate_series" | "range" if call.args[0].data_type() == DataType::Date32 => {
            check_date_steps(&call.args[2].to_array(1)?)?;
            return function.invoke_with_args(call);
        }
        "generate_series" if is_timestamp_series() => {
            |arguments, target| generate_timestamps(arguments, target, true)
        }
        "range" if is_timestamp_series() => |arguments, target| generate_timestamps(arguments, target, false),
        "greatest" if is_encodable_nested_type(&result_type) => |values, _| select_extremes(values, true),
        "least" if is_encodable_nested_type(&result_type) => |values, _| select_extremes(values, false),
        "log" => compute_logarithms,
        "regexp_count" => count_matches,
        "regexp_instr" => locate_matches,
        "regexp_replace" if call.args.len() == 4 && !result_type.is_null() => replace_matches,
        "regexp_match" if !result_type.is_null() => match_groups,
        "signum" if result_type.is_floating() => compute_signs,
        // A negative length would panic.
        "lpad" | "rpad" => {
            call.args[1] = apply_kernel(clamp_lengths, &call.args[1..2], &DataType::Int64)?;
            return function.invoke_with_args(call);
        }
        "split_part"
            if arrow::compute::min(get_integers(&call.args[2].to_array(1)?)?.as_primitive::<Int64Type>())
                < Some(0) =>
        {
            call.args[2] = apply_kernel(count_parts_from_start, &call.args, &DataType::Int64)?;
            return function.invoke_with_args(call);
        }
        _ => return function.invoke_with_args(call),
    };
    apply_kernel(kernel, &call.args, &result_type)
}

/// For a null element, DataFusion returns null, and PostgreSQL removes every null.
fn remove_elements(function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    if call.args[1].to_array(1)?.logical_null_count() == 0 {
        return function.invoke_with_args(call);
    }
    let row_count = call.number_rows;
    let has_null_element = is_null(&call.args[1].to_array(row_count)?)?;
    let list_call = ScalarFunctionArgs {
        args: call.args[..1].to_vec(),
        arg_fields: call.arg_fields[..1].to_vec(),
        ..call.clone()
    };
    let compacted =
        SESSION.scalar_functions()["array_compact"].invoke_with_args(list_call)?.into_array(row_count)?;
    let others = function.invoke_with_args(call)?.into_array(row_count)?;
    Ok(zip(&has_null_element, &cast(&compacted, others.data_type())?, &others)?.into())
}

/// DataFusion would drop the part of a day from each step.
fn check_date_steps(steps: &ArrayRef) -> Result<()> {
    if convert_to_intervals(steps)?.iter().flatten().any(|step| step.nanoseconds % NANOSECONDS_PER_DAY != 0) {
        return exec_err!(
            "the step of a series of dates must be whole days or months; cast the dates to TIMESTAMP"
        );
    }
    Ok(())
}

fn get_integers(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(cast(array, &DataType::Int64)?)
}

fn convert_arguments(arguments: &[ArrayRef], data_type: &DataType) -> Result<Vec<ArrayRef>> {
    arguments.iter().map(|argument| Ok(cast(argument, data_type)?)).collect()
}

fn clamp_lengths(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    Ok(Arc::new(
        get_integers(&arguments[0])?
            .as_primitive::<Int64Type>()
            .unary::<_, Int64Type>(|length| length.max(0)),
    ))
}

/// DataFusion splits from the end for a negative index, which finds other delimiters if they overlap.
fn count_parts_from_start(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let strings = convert_arguments(&arguments[..2], &DataType::Utf8)?;
    let indices = get_integers(&arguments[2])?;
    let convert_index = |((text, delimiter), index): ((Option<&str>, Option<&str>), Option<i64>)| {
        let index @ ..0 = index? else { return index };
        let part_count = if delimiter?.is_empty() { 1 } else { text?.split(delimiter?).count() as i64 };
        // A part before the first is empty, like one after the last.
        Some(if index < -part_count { part_count + 1 } else { part_count + 1 + index })
    };
    let rows = strings[0].as_string::<i32>().iter().zip(strings[1].as_string::<i32>());
    Ok(Arc::new(rows.zip(indices.as_primitive::<Int64Type>()).map(convert_index).collect::<Int64Array>()))
}

/// The logarithm of a power of the base is an integer, which a quotient of two logarithms can miss.
fn compute_logarithms(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let compute_logarithm = |base: f64, value: f64| {
        let quotient = value.log10() / base.log10();
        let integer = quotient.round();
        if (quotient - integer).abs() < 1e-12 && base.powf(integer) == value { integer } else { quotient }
    };
    let logarithms: Float64Array = match &convert_arguments(arguments, &DataType::Float64)?[..] {
        [values] => values.as_primitive::<Float64Type>().unary(f64::log10),
        [bases, values] => binary(
            bases.as_primitive::<Float64Type>(),
            values.as_primitive::<Float64Type>(),
            compute_logarithm,
        )?,
        _ => return exec_err!("log takes 1 or 2 arguments, not {}", arguments.len()),
    };
    Ok(cast(&logarithms, data_type)?)
}

/// The sign of NaN is 0.
fn compute_signs(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let values = cast(&arguments[0], &DataType::Float64)?;
    let signs: Float64Array = values
        .as_primitive::<Float64Type>()
        .unary(|value| f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)));
    Ok(cast(&signs, data_type)?)
}

/// Arrow omits a group that did not match, so that the later ones shift. Such a group is null.
fn match_groups(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let arguments = convert_arguments(arguments, &DataType::Utf8)?;
    let mut matches = ListBuilder::new(StringBuilder::new());
    let mut compiled: Option<((&str, &str), Regex)> = None;
    for row in 0..arguments[0].len() {
        if arguments.iter().any(|argument| argument.is_null(row)) {
            matches.append_null();
            continue;
        }
        let get_text =
            |index: usize| arguments.get(index).map_or("", |texts| texts.as_string::<i32>().value(row));
        let source = (get_text(1), get_text(2));
        let (_, regex) = match compiled.take().filter(|(previous, _)| *previous == source) {
            Some(entry) => compiled.insert(entry),
            None => compiled.insert((source, compile_pattern(source)?)),
        };
        // Without groups, the only element is the whole match.
        let first_index = usize::from(regex.captures_len() > 1);
        let groups = regex.captures(get_text(0));
        matches.append_option(
            groups.as_ref().map(|groups| groups.iter().skip(first_index).map(|group| Some(group?.as_str()))),
        );
    }
    Ok(cast(&matches.finish(), data_type)?)
}

fn compile_pattern((pattern, flags): (&str, &str)) -> Result<Regex> {
    let source = if flags.is_empty() { pattern.to_owned() } else { format!("(?{flags}){pattern}") };
    Regex::new(&source).map_err(|error| {
        exec_datafusion_err!(
            "regexp_match cannot compile the pattern {pattern:?} with the flags {flags:?}: {error}"
        )
    })
}

/// Selects the greatest or the least element of each list of lists or structs, as [`select_extremes`] does.
fn select_elements(lists: &ArrayRef, is_greatest: bool) -> Result<ArrayRef> {
    let (DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)) =
        lists.data_type()
    else {
        return exec_err!("array_min and array_max take an array, not {}", lists.data_type());
    };
    let lists = cast(lists, &DataType::LargeList(item.clone()))?;
    let lists = lists.as_list::<i64>();
    let keys = encode_rows(lists.values())?;
    let select_element = |(row, bounds): (usize, &[i64])| {
        let candidates =
            (bounds[0]..bounds[1]).filter(|index| lists.is_valid(row) && keys.is_valid(*index as usize));
        let get_key = |index: &i64| keys.value(*index as usize);
        if is_greatest { candidates.max_by_key(get_key) } else { candidates.min_by_key(get_key) }
    };
    let indices: Int64Array = lists.offsets().windows(2).enumerate().map(select_element).collect();
    Ok(take(lists.values(), &indices, None)?)
}

/// Selects among lists or structs, in which a null element is the greatest. A null argument is ignored.
fn select_extremes(arguments: &[ArrayRef], is_greatest: bool) -> Result<ArrayRef> {
    let keys: Vec<_> = arguments.iter().map(encode_rows).collect::<Result<_>>()?;
    let select_argument = |row: usize| {
        let candidates = (0..keys.len()).filter(|index| keys[*index].is_valid(row));
        let get_key = |index: &usize| keys[*index].value(row);
        let index = if is_greatest { candidates.max_by_key(get_key) } else { candidates.min_by_key(get_key) };
        (index.unwrap_or(0), row)
    };
    let indices: Vec<_> = (0..arguments[0].len()).map(select_argument).collect();
    Ok(interleave(&Vec::from_iter(arguments.iter().map(|argument| &**argument)), &indices)?)
}
