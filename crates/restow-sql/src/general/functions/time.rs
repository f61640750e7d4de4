//! Calendar arithmetic for every year and zone.
//!
//! DataFusion's converts to nanoseconds, which end in the year 2262, and fails on a local time that a change of
//! the clocks skips or repeats.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, IntervalMonthDayNanoArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
};
use chrono::{DateTime, Datelike, Days, Months, NaiveDate, NaiveDateTime, TimeDelta};
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err, exec_err, internal_err};
use datafusion::logical_expr::ScalarUDF;
use restow_types::get_nanoseconds_per_unit;

use super::{WIDE_INTEGER, cast_strictly, define_function, get_first_type};
use crate::constant::{Constant, NANOSECONDS_PER_DAY, get_interval_nanoseconds};
use crate::time_zone::{find_local_offset, get_offset};

/// `AddInterval(timestamp, interval)` adds months and days in the timestamp's zone.
pub(in crate::general) const ADD_INTERVAL: &str = "AddInterval";
/// `date_bin(width, timestamp[, origin])`. Months are those of the timestamp's zone.
pub(in crate::general) const BIN_TIME: &str = "BinTime";
/// The nanoseconds from the Unix epoch to a date or a timestamp, as a decimal, which holds them for every year.
pub(in crate::general) const EPOCH_NANOSECONDS: &str = "EpochNanoseconds";
/// The nanoseconds in an interval or a duration. A month counts as 30 days.
pub(in crate::general) const INTERVAL_LENGTH: &str = "IntervalLength";
/// `extract(epoch FROM interval)`, in which a year has 365.25 days.
pub(in crate::general) const INTERVAL_SECONDS: &str = "IntervalSeconds";
/// `ScaleInterval(interval, factor, divisor)`. A fraction of a month becomes days, and one of a day time.
pub(in crate::general) const SCALE_INTERVAL: &str = "ScaleInterval";
/// Splits a duration into days and the time below a day.
pub(in crate::general) const TO_INTERVAL: &str = "ToInterval";
/// `date_trunc(field, timestamp)`.
pub(in crate::general) const TRUNCATE_TIME: &str = "TruncateTime";

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
const DAY: i128 = NANOSECONDS_PER_DAY as i128;

/// Converts between the values of a timestamp type and local times.
pub(in crate::general) struct Calendar {
    unit_ns: i128,
    zone: Option<Tz>,
}

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 8] {
    [
        define_function(ADD_INTERVAL, get_first_type, add_intervals),
        define_function(BIN_TIME, |types| Ok(types[1].clone()), bin_times),
        define_function(EPOCH_NANOSECONDS, |_| Ok(WIDE_INTEGER), count_epoch_nanoseconds),
        define_function(INTERVAL_LENGTH, |_| Ok(WIDE_INTEGER), measure_intervals),
        define_function(
            TO_INTERVAL,
            |_| Ok(DataType::Interval(IntervalUnit::MonthDayNano)),
            |arguments, _| Ok(Arc::new(convert_to_intervals(&arguments[0])?)),
        ),
        define_function(INTERVAL_SECONDS, |_| Ok(DataType::Float64), count_seconds),
        define_function(
            SCALE_INTERVAL,
            |_| Ok(DataType::Interval(IntervalUnit::MonthDayNano)),
            scale_intervals,
        ),
        define_function(TRUNCATE_TIME, |types| Ok(types[1].clone()), truncate_times),
    ]
}

/// Returns whether `text` is a timestamp that microseconds cannot hold.
pub(in crate::general) fn has_nanoseconds(text: &str) -> bool {
    matches!(Constant::parse_instant(text), Some(Constant::Instant(instant)) if instant % 1000 != 0)
}

/// Returns the numbers of units in timestamps or durations.
pub(in crate::general) fn get_counts(array: &dyn Array) -> Result<Int64Array> {
    Ok(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// Returns `None` unless `value` is a timestamp that nanoseconds can hold.
pub(in crate::general) fn find_epoch_nanoseconds(value: &ScalarValue) -> Option<i64> {
    let DataType::Timestamp(unit, _) = value.data_type() else { return None };
    get_counts(&value.to_array().ok()?).ok()?.iter().next()??.checked_mul(get_nanoseconds_per_unit(unit))
}

/// The inverse of [`get_counts`].
pub(super) fn set_time_type(counts: Int64Array, data_type: &DataType) -> Result<ArrayRef> {
    Ok(arrow::array::make_array(counts.into_data().into_builder().data_type(data_type.clone()).build()?))
}

pub(super) fn create_range_error() -> DataFusionError {
    exec_datafusion_err!("a timestamp is out of the range of its type")
}

impl Calendar {
    pub fn new(data_type: &DataType) -> Result<Self> {
        let DataType::Timestamp(unit, zone) = data_type else {
            return internal_err!("{data_type} is not a timestamp");
        };
        Ok(Self {
            unit_ns: get_nanoseconds_per_unit(*unit).into(),
            zone: zone.as_deref().map(str::parse).transpose()?,
        })
    }

    /// Returns the local time at `count`, and its offset from UTC in seconds.
    pub fn get_local_time(&self, count: i64) -> Option<(NaiveDateTime, i32)> {
        let instant = i128::from(count) * self.unit_ns;
        let seconds = instant.div_euclid(NANOSECONDS_PER_SECOND).try_into().ok()?;
        let time =
            DateTime::from_timestamp(seconds, instant.rem_euclid(NANOSECONDS_PER_SECOND) as u32)?.naive_utc();
        let offset = self.zone.map_or(0, |zone| get_offset(zone, time));
        Some((time.checked_add_signed(TimeDelta::seconds(offset.into()))?, offset))
    }

    /// Returns the count at which the clocks of UTC show the local time of `count`.
    pub fn convert_to_local(&self, count: i64) -> Option<i64> {
        let offset_ns = i128::from(self.get_local_time(count)?.1) * NANOSECONDS_PER_SECOND;
        self.count_units(i128::from(count) * self.unit_ns + offset_ns)
    }

    /// The inverse of [`Self::convert_to_local`].
    pub fn convert_from_local(&self, count: i64) -> Option<i64> {
        self.count_units(self.find_instant(Self { zone: None, ..*self }.get_local_time(count)?.0)?)
    }

    fn find_instant(&self, local_time: NaiveDateTime) -> Option<i128> {
        let offset = self.zone.map_or(Some(0), |zone| find_local_offset(zone, local_time))?;
        let time = local_time.and_utc();
        Some(
            i128::from(time.timestamp() - i64::from(offset)) * NANOSECONDS_PER_SECOND
                + i128::from(time.timestamp_subsec_nanos()),
        )
    }

    fn count_units(&self, instant: i128) -> Option<i64> {
        instant.div_euclid(self.unit_ns).try_into().ok()
    }

    pub fn add_interval(&self, count: i64, interval: IntervalMonthDayNano) -> Option<i64> {
        let mut instant = i128::from(count) * self.unit_ns;
        if interval.months != 0 || interval.days != 0 {
            let time = add_months(self.get_local_time(count)?.0, interval.months);
            instant = self.find_instant(time?.checked_add_signed(TimeDelta::days(interval.days.into()))?)?;
        }
        self.count_units(instant + i128::from(interval.nanoseconds))
    }

    /// Returns the latest time up to `count` that lies a multiple of `width_months` from the local time `origin`.
    fn bin_by_months(&self, count: i64, width_months: i32, origin: NaiveDateTime) -> Option<i64> {
        let time = self.get_local_time(count)?.0;
        let distance = (time.year() - origin.year()) * 12 + time.month() as i32 - origin.month() as i32;
        let months = distance.checked_sub(distance.rem_euclid(width_months))?;
        let find_start = |months| self.count_units(self.find_instant(add_months(origin, months)?)?);
        find_start(months)
            .filter(|start| *start <= count)
            .or_else(|| find_start(months.checked_sub(width_months)?))
    }

    /// Truncates the local time to a multiple of `width_ns`, which divides an hour, and keeps its offset.
    fn truncate_to_width(&self, count: i64, width_ns: i128) -> Option<i64> {
        let instant = i128::from(count) * self.unit_ns;
        let offset = if self.zone.is_some() { self.get_local_time(count)?.1 } else { 0 };
        self.count_units(
            instant - (instant + i128::from(offset) * NANOSECONDS_PER_SECOND).rem_euclid(width_ns),
        )
    }

    fn truncate_to_date(&self, count: i64, truncate: fn(NaiveDate) -> Option<NaiveDate>) -> Option<i64> {
        self.count_units(self.find_instant(truncate(self.get_local_time(count)?.0.date())?.into())?)
    }
}

/// A day that the resulting month lacks becomes its last.
fn add_months(time: NaiveDateTime, month_count: i32) -> Option<NaiveDateTime> {
    let months = Months::new(month_count.unsigned_abs());
    if month_count < 0 { time.checked_sub_months(months) } else { time.checked_add_months(months) }
}

fn add_intervals(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let calendar = Calendar::new(data_type)?;
    let counts = get_counts(&arguments[0])?;
    let intervals = convert_to_intervals(&arguments[1])?;
    let add_interval =
        |(count, interval)| calendar.add_interval(count, interval).ok_or_else(create_range_error);
    let sums = counts
        .iter()
        .zip(&intervals)
        .map(|(count, interval)| count.zip(interval).map(add_interval).transpose());
    set_time_type(sums.collect::<Result<_>>()?, data_type)
}

fn bin_times(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let calendar = Calendar::new(data_type)?;
    let counts = get_counts(&arguments[1])?;
    let origins = arguments
        .get(2)
        .map_or_else(|| Ok(Int64Array::from_value(0, counts.len())), |origins| get_counts(origins))?;
    let origin_calendar = arguments
        .get(2)
        .map_or(Ok(Calendar { unit_ns: 1, zone: None }), |origins| Calendar::new(origins.data_type()))?;
    let bin_time = |((width, count), origin): ((IntervalMonthDayNano, i64), i64)| {
        if let IntervalMonthDayNano { months: months @ 1.., days: 0, nanoseconds: 0 } = width {
            let origin = origin_calendar.get_local_time(origin);
            return origin
                .and_then(|(origin, _)| calendar.bin_by_months(count, months, origin))
                .ok_or_else(create_range_error);
        }
        let Some(width_ns @ 1..) = get_interval_nanoseconds(width) else {
            return exec_err!(
                "the width of date_bin must be positive, and have either months or shorter units"
            );
        };
        let instant = i128::from(count) * calendar.unit_ns;
        calendar
            .count_units(
                instant
                    - (instant - i128::from(origin) * origin_calendar.unit_ns).rem_euclid(width_ns.into()),
            )
            .ok_or_else(create_range_error)
    };
    let widths = convert_to_intervals(&arguments[0])?;
    let rows =
        widths.iter().zip(&counts).zip(&origins).map(|((width, count), origin)| width.zip(count).zip(origin));
    set_time_type(rows.map(|row| row.map(bin_time).transpose()).collect::<Result<_>>()?, data_type)
}

enum Truncation {
    Width(i128),
    Date(fn(NaiveDate) -> Option<NaiveDate>),
}

fn parse_truncation(field: &str) -> Result<Truncation> {
    fn start_year(year: i32) -> Option<NaiveDate> {
        NaiveDate::from_yo_opt(year, 1)
    }
    let lowercase = field.to_ascii_lowercase();
    Ok(match lowercase.strip_suffix('s').unwrap_or(&lowercase) {
        "microsecond" => Truncation::Width(1_000),
        "millisecond" => Truncation::Width(1_000_000),
        "second" => Truncation::Width(NANOSECONDS_PER_SECOND),
        "minute" => Truncation::Width(60 * NANOSECONDS_PER_SECOND),
        "hour" => Truncation::Width(3600 * NANOSECONDS_PER_SECOND),
        "day" => Truncation::Date(Some),
        "week" => Truncation::Date(|date| {
            date.checked_sub_days(Days::new(date.weekday().num_days_from_monday().into()))
        }),
        "month" => Truncation::Date(|date| date.with_day(1)),
        "quarter" => {
            Truncation::Date(|date| NaiveDate::from_ymd_opt(date.year(), date.month0() / 3 * 3 + 1, 1))
        }
        "year" => Truncation::Date(|date| start_year(date.year())),
        "decade" => Truncation::Date(|date| start_year(date.year().div_euclid(10) * 10)),
        _ => {
            return exec_err!(
                "date_trunc has the unknown field {field:?}; use microsecond, millisecond, second, minute, hour, day, \
                 week, month, quarter, year or decade"
            );
        }
    })
}

fn truncate_times(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let calendar = Calendar::new(data_type)?;
    let counts = get_counts(&arguments[1])?;
    let fields = cast(&arguments[0], &DataType::Utf8)?;
    let mut parsed = ("day", Truncation::Date(Some));
    let mut results = Vec::with_capacity(counts.len());
    for (field, count) in fields.as_string::<i32>().iter().zip(&counts) {
        if let Some(field) = field.filter(|field| *field != parsed.0) {
            parsed = (field, parse_truncation(field)?);
        }
        let truncate = |count| match parsed.1 {
            Truncation::Width(width_ns) => calendar.truncate_to_width(count, width_ns),
            Truncation::Date(truncate) => calendar.truncate_to_date(count, truncate),
        };
        results
            .push(field.and(count).map(|count| truncate(count).ok_or_else(create_range_error)).transpose()?);
    }
    set_time_type(results.into(), data_type)
}

/// Carries each 24 hours into a day, so that the order of the fields is that of the lengths.
pub(in crate::general) fn normalize_intervals(array: &ArrayRef) -> Result<ArrayRef> {
    let normalize = |interval: IntervalMonthDayNano| {
        if interval.months != 0 {
            return exec_err!(
                "an interval with months cannot be sorted or grouped; use extract(epoch FROM ...)"
            );
        }
        split_days(i128::from(interval.days) * DAY + i128::from(interval.nanoseconds))
    };
    let intervals: IntervalMonthDayNanoArray = convert_to_intervals(array)?.try_unary(normalize)?;
    Ok(Arc::new(intervals))
}

fn split_days(length: i128) -> Result<IntervalMonthDayNano> {
    let days = (length / DAY).try_into().map_err(|_| create_range_error())?;
    Ok(IntervalMonthDayNano::new(0, days, (length % DAY) as i64))
}

pub(super) fn convert_to_intervals(array: &dyn Array) -> Result<IntervalMonthDayNanoArray> {
    let DataType::Duration(unit) = array.data_type() else {
        let intervals =
            cast_strictly(&array.slice(0, array.len()), &DataType::Interval(IntervalUnit::MonthDayNano))?;
        return Ok(intervals.as_primitive::<IntervalMonthDayNanoType>().clone());
    };
    get_counts(array)?
        .try_unary(|count| split_days(i128::from(count) * i128::from(get_nanoseconds_per_unit(*unit))))
}

fn count_seconds(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    Ok(Arc::new(convert_to_intervals(&arguments[0])?.unary::<_, Float64Type>(|interval| {
        let days = f64::from(interval.months / 12) * 365.25
            + f64::from(interval.months % 12 * 30)
            + f64::from(interval.days);
        days * 86_400.0 + interval.nanoseconds as f64 / 1e9
    })))
}

fn scale_intervals(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let scale_interval = |((interval, factor), divisor): ((IntervalMonthDayNano, f64), f64)| {
        let scale = |value: f64| value * factor / divisor;
        let months = scale(interval.months.into());
        let own_days = scale(interval.days.into());
        let carried_days = (months.fract() * 30e6).round() / 1e6;
        let day_fraction = own_days.fract() + carried_days.fract();
        let days = own_days.trunc() + carried_days.trunc() + day_fraction.trunc();
        let microseconds =
            (scale(interval.nanoseconds as f64 / 1e3) + day_fraction.fract() * 86_400e6).round();
        if !(months.abs() <= i32::MAX.into()
            && days.abs() <= i32::MAX.into()
            && microseconds.abs() < i64::MAX as f64 / 1e3)
        {
            return exec_err!("an interval multiplied by {factor} and divided by {divisor} overflows");
        }
        Ok(IntervalMonthDayNano::new(months as i32, days as i32, microseconds as i64 * 1000))
    };
    let intervals = convert_to_intervals(&arguments[0])?;
    let [factors, divisors] = [1, 2].map(|index| arguments[index].as_primitive::<Float64Type>());
    let rows = intervals
        .iter()
        .zip(factors)
        .zip(divisors)
        .map(|((interval, factor), divisor)| interval.zip(factor).zip(divisor));
    Ok(Arc::new(
        rows.map(|row| row.map(scale_interval).transpose()).collect::<Result<IntervalMonthDayNanoArray>>()?,
    ))
}

fn count_epoch_nanoseconds(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let unit_ns = match arguments[0].data_type() {
        DataType::Timestamp(unit, _) => get_nanoseconds_per_unit(*unit).into(),
        _ => DAY,
    };
    let instants: Decimal128Array = get_counts(&arguments[0])?.unary(|count| i128::from(count) * unit_ns);
    Ok(Arc::new(instants.with_data_type(WIDE_INTEGER)))
}

fn measure_intervals(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let lengths: Decimal128Array = convert_to_intervals(&arguments[0])?.unary(|interval| {
        (i128::from(interval.months) * 30 + i128::from(interval.days)) * DAY
            + i128::from(interval.nanoseconds)
    });
    Ok(Arc::new(lengths.with_data_type(WIDE_INTEGER)))
}
