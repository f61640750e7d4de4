//! `md5`, `sha256`, `distance_m` and `time_bucket`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ScalarUDF, lit};
use restow_scan::EARTH_RADIUS_M;
use sha2::{Digest, Sha256};

use super::common_type::{get_text, is_instant};
use super::functions::{call_function, cast_strictly, define_function, widen_real};
use crate::constant::parse_interval;

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 4] {
    [
        define_function("md5", get_hash_type, |arguments, _| {
            hash_values(&arguments[0], |bytes| format!("{:x}", md5::compute(bytes)))
        }),
        define_function("sha256", get_hash_type, |arguments, _| {
            hash_values(&arguments[0], |bytes| format!("{:x}", Sha256::digest(bytes)))
        }),
        define_function("distance_m", get_distance_type, compute_distances),
        define_function("time_bucket", get_bucket_type, |_, _| internal_err!("time_bucket was not replaced")),
    ]
}

fn get_hash_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [value] if value.is_string() || value.is_binary() || value.is_null() => Ok(DataType::Utf8),
        _ => plan_err!("md5 and sha256 take one text or binary value; cast any other to TEXT"),
    }
}

fn hash_values(values: &ArrayRef, format_hash: fn(&[u8]) -> String) -> Result<ArrayRef> {
    let values = cast(values, &DataType::Binary)?;
    Ok(Arc::new(
        values.as_binary::<i32>().iter().map(|value| value.map(format_hash)).collect::<StringArray>(),
    ))
}

fn get_distance_type(types: &[DataType]) -> Result<DataType> {
    if types.len() != 4 || !types.iter().all(|it| it.is_numeric() || it.is_null()) {
        return plan_err!("distance_m takes the numbers lon, lat, other_lon and other_lat, in degrees");
    }
    Ok(DataType::Float64)
}

/// Uses the haversine formula, with functions that round alike on every machine. A `REAL` stands for the number that it
/// was written as.
fn compute_distances(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let convert_column = |values: &ArrayRef| -> Result<Float64Array> {
        Ok(match values.as_primitive_opt::<arrow::datatypes::Float32Type>() {
            Some(reals) => reals.unary(widen_real),
            None => cast_strictly(values, &DataType::Float64)?.as_primitive::<Float64Type>().clone(),
        })
    };
    let columns = arguments.iter().map(convert_column).collect::<Result<Vec<_>>>()?;
    let points = |index: usize| columns[index].iter().zip(&columns[index + 1]).map(|(lon, lat)| lon.zip(lat));
    let is_valid = |(lon, lat): &(f64, f64)| lon.abs() <= 180.0 && lat.abs() <= 90.0;
    let compute_haversine = |degrees: f64| libm::sin(degrees.to_radians() / 2.0).powi(2);
    let distances = points(0).zip(points(2)).map(|(start, end)| {
        let (start_lon, start_lat) = start.filter(is_valid)?;
        let (end_lon, end_lat) = end.filter(is_valid)?;
        let weight = libm::cos(start_lat.to_radians()) * libm::cos(end_lat.to_radians());
        let haversine =
            compute_haversine(end_lat - start_lat) + weight * compute_haversine(end_lon - start_lon);
        Some(2.0 * EARTH_RADIUS_M * libm::asin(haversine.sqrt().min(1.0)))
    });
    Ok(Arc::new(distances.collect::<Float64Array>()))
}

fn get_bucket_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [_, time] | [_, time, _] if is_instant(time) => Ok(time.clone()),
        _ => plan_err!("time_bucket takes an interval, a date or a timestamp, and an optional origin"),
    }
}

/// Returns the equivalent call of `date_bin`. The default origin is a Monday, or a 1 January for months.
pub(super) fn convert_time_bucket(call: &ScalarFunction) -> Result<Expr> {
    let mut arguments = call.args.clone();
    let width = match arguments[0].as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(width)) => *width,
        _ => get_text(&arguments[0]).and_then(parse_interval),
    };
    let Some(width) = width else {
        return plan_err!("the width of time_bucket must be a literal, such as INTERVAL '5 minutes'");
    };
    arguments[0] = lit(ScalarValue::IntervalMonthDayNano(Some(width)));
    if arguments.len() == 2 {
        arguments.push(lit(if width.months == 0 { "2000-01-03 00:00:00" } else { "2000-01-01 00:00:00" }));
    }
    Ok(call_function("date_bin", arguments))
}
