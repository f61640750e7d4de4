//! Converts timestamps to and from local times, numbers and formatted text.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Float64Type, TimeUnit};
use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{DateTime, FixedOffset, TimeDelta, Utc};
use datafusion::common::{Result, exec_datafusion_err, internal_err};
use datafusion::logical_expr::ScalarUDF;

use super::casts::round_instant;
use super::time::{Calendar, create_range_error, get_counts, set_time_type};
use super::{define_function, get_first_type};
use crate::constant::Constant;
use crate::time_zone::find_local_offset;

/// `to_char(timestamp, pattern)` for a timestamp with a zone.
pub(in crate::general) const FORMAT_TIME: &str = "FormatTime";
/// Reads the time that a timestamp has in UTC as a local time in the zone of its type.
pub(in crate::general) const FROM_LOCAL_TIME: &str = "FromLocalTime";
/// `ParseTime(text, pattern, ..., null)` parses with the first pattern that matches, to the type of the null.
pub(in crate::general) const PARSE_TIME: &str = "ParseTime";
/// The local time of a timestamp, without a zone.
pub(in crate::general) const TO_LOCAL_TIME: &str = "ToLocalTime";

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 4] {
    let get_last_type = |types: &[DataType]| Ok(types[types.len() - 1].clone());
    [
        define_function(FORMAT_TIME, |_| Ok(DataType::Utf8), format_times),
        define_function(FROM_LOCAL_TIME, get_first_type, |arguments, _| {
            convert_from_local_times(&arguments[0])
        }),
        define_function(PARSE_TIME, get_last_type, parse_times),
        define_function(
            TO_LOCAL_TIME,
            |types| Ok(DataType::Timestamp(get_unit(&types[0])?, None)),
            |arguments, _| convert_to_local_times(&arguments[0]),
        ),
    ]
}

fn get_unit(data_type: &DataType) -> Result<TimeUnit> {
    match data_type {
        DataType::Timestamp(unit, _) => Ok(*unit),
        _ => internal_err!("{data_type} is not a timestamp"),
    }
}

fn map_counts(times: &ArrayRef, convert: fn(&Calendar, i64) -> Option<i64>) -> Result<Int64Array> {
    let calendar = Calendar::new(times.data_type())?;
    get_counts(times)?.try_unary(|count| convert(&calendar, count).ok_or_else(create_range_error))
}

pub(in crate::general) fn convert_from_local_times(times: &ArrayRef) -> Result<ArrayRef> {
    set_time_type(map_counts(times, Calendar::convert_from_local)?, times.data_type())
}

pub(in crate::general) fn convert_to_local_times(times: &ArrayRef) -> Result<ArrayRef> {
    let data_type = DataType::Timestamp(get_unit(times.data_type())?, None);
    set_time_type(map_counts(times, Calendar::convert_to_local)?, &data_type)
}

/// Reads numbers as seconds from the Unix epoch. A float is rounded to microseconds, and one out of range is null.
pub(super) fn convert_seconds(seconds: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let unit = get_unit(data_type)?;
    let counts = if seconds.data_type().is_floating() {
        cast(seconds, &DataType::Float64)?.as_primitive::<Float64Type>().unary_opt(|seconds| {
            let microseconds = Some((seconds * 1e6).round_ties_even()).filter(|count| count.is_finite())?;
            round_instant((microseconds as i128).checked_mul(1000)?, unit)
        })
    } else {
        let instants = cast(seconds, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 9))?;
        instants.as_primitive::<Decimal128Type>().unary_opt(|instant| round_instant(instant, unit))
    };
    set_time_type(counts, data_type)
}

fn format_times(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let calendar = Calendar::new(arguments[0].data_type())?;
    let format_time = |(count, pattern): (i64, &str)| {
        let time = calendar
            .get_local_time(count)
            .and_then(|(time, offset)| time.and_local_timezone(FixedOffset::east_opt(offset)?).single());
        let mut text = String::new();
        write!(text, "{}", time.ok_or_else(create_range_error)?.format(pattern)).map_err(|_| {
            exec_datafusion_err!("the time pattern {pattern:?} is not a valid strftime pattern")
        })?;
        Ok(text)
    };
    let counts = get_counts(&arguments[0])?;
    let rows = counts.iter().zip(arguments[1].as_string::<i32>());
    let texts = rows.map(|(count, pattern)| count.zip(pattern).map(format_time).transpose());
    Ok(Arc::new(texts.collect::<Result<StringArray>>()?))
}

fn parse_times(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let unit = get_unit(data_type)?;
    let texts = cast(&arguments[0], &DataType::Utf8)?;
    let parse_row = |(row, text): (usize, Option<&str>)| {
        let patterns = arguments[1..arguments.len() - 1].iter().filter(|patterns| patterns.is_valid(row));
        let mut patterns = patterns.map(|patterns| patterns.as_string::<i32>().value(row)).peekable();
        let (Some(text), Some(&first_pattern)) = (text, patterns.peek()) else { return Ok(None) };
        match patterns.find_map(|pattern| parse_time(text, pattern)).map(Constant::from_time) {
            Some(Constant::Instant(instant)) => {
                round_instant(instant, unit).map(Some).ok_or_else(create_range_error)
            }
            _ => {
                Err(exec_datafusion_err!("the text {text:?} is not a time of the pattern {first_pattern:?}"))
            }
        }
    };
    set_time_type(
        texts.as_string::<i32>().iter().enumerate().map(parse_row).collect::<Result<_>>()?,
        data_type,
    )
}

/// A field that the pattern lacks has its least value. A final ` %Z` is the name of a zone.
fn parse_time(text: &str, pattern: &str) -> Option<DateTime<Utc>> {
    let (text, pattern, zone) = match pattern.trim_end().strip_suffix(" %Z") {
        Some(pattern) => {
            let (text, name) = text.trim_end().rsplit_once(' ')?;
            (text, pattern, Some(restow_types::parse_time_zone(name).ok()?))
        }
        None if pattern.contains("%Z") => return None,
        None => (text, pattern, None),
    };
    let mut fields = Parsed::new();
    // chrono's `%f` is a count of nanoseconds, which would read `.5` as 5 ns.
    parse(&mut fields, text, StrftimeItems::new(&pattern.replace(".%f", "%.f"))).ok()?;
    if fields.timestamp().is_some() {
        return Some(fields.to_naive_datetime_with_offset(0).ok()?.and_utc());
    }
    // A setter changes nothing if its field has a value.
    _ = fields.set_ampm(false);
    _ = fields.set_hour12(12);
    _ = fields.set_minute(0);
    _ = fields.set_second(0);
    if fields.to_naive_date().is_err()
        && fields.isoweek().or(fields.week_from_mon()).or(fields.week_from_sun()).is_none()
    {
        _ = fields.set_month(1);
        _ = fields.set_day(1);
    }
    let time = fields.to_naive_date().ok()?.and_time(fields.to_naive_time().ok()?);
    let offset = zone.map_or(Some(fields.offset().unwrap_or(0)), |zone| find_local_offset(zone, time))?;
    time.and_utc().checked_sub_signed(TimeDelta::seconds(offset.into()))
}
