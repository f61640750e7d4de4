//! Compares a column with a constant in the column's own type, without rounding.
//!
//! Both planners use this, so a predicate means the same in both, and a column is never cast, which would
//! prevent pruning.

use std::sync::LazyLock;

use arrow::compute::kernels::cast_utils::{
    IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config, string_to_datetime,
};
use arrow::datatypes::IntervalMonthDayNano;
use chrono::{DateTime, TimeDelta, Utc};
use regex::Regex;
use restow_scan::ComparisonOperator;
use restow_types::{ColumnType, Value, get_nanoseconds_per_unit};

use crate::time_zone::find_local_offset;

pub(crate) const NANOSECONDS_PER_DAY: i64 = 86_400_000_000_000;
const DATE_LENGTH: usize = "YYYY-MM-DD".len();

#[derive(Clone, Debug)]
pub(crate) enum Constant {
    Boolean(bool),
    /// A decimal number with an optional exponent, `NaN` or `inf`.
    Number(String),
    /// A string, which is parsed as the type that it is compared with.
    Text(String),
    /// Nanoseconds since the Unix epoch.
    Instant(i128),
}

/// The greatest integer that is not above a number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Floor {
    /// Saturates outside the range of every column type.
    pub value: i128,
    pub is_exact: bool,
}

impl Constant {
    /// Parses a date or a timestamp. One without a zone is in UTC.
    pub fn parse_instant(text: &str) -> Option<Self> {
        // Arrow rejects a local time that is skipped or repeated.
        if let Some((local_text, name)) = text.rsplit_once(' ')
            && name.starts_with(|first: char| first.is_ascii_alphabetic())
            && let Ok(zone) = restow_types::parse_time_zone(name)
        {
            let time = string_to_datetime(&Utc, &format!("{local_text} UTC")).ok()?;
            let offset = TimeDelta::seconds(find_local_offset(zone, time.naive_utc())?.into());
            return time.checked_sub_signed(offset).map(Self::from_time);
        }
        string_to_datetime(&Utc, text).ok().map(Self::from_time)
    }

    pub fn from_time(time: DateTime<Utc>) -> Self {
        Self::Instant(
            i128::from(time.timestamp()) * 1_000_000_000 + i128::from(time.timestamp_subsec_nanos()),
        )
    }

    /// Returns an operator and a value of `column_type` such that `column operator value` is equivalent to
    /// `column requested self`, or `None` if the constant is not comparable with that type.
    pub fn bind_comparison(
        &self,
        requested: ComparisonOperator,
        column_type: &ColumnType,
    ) -> Option<(ComparisonOperator, Value)> {
        let value = match (self, column_type) {
            (Self::Boolean(value), ColumnType::Boolean) => Value::Boolean(*value),
            (Self::Text(text), ColumnType::Binary) if is_encoded_binary(text) => return None,
            (Self::Text(text), ColumnType::String | ColumnType::Binary) => Value::Bytes(text.clone().into()),
            (Self::Number(text) | Self::Text(text), ColumnType::Float64) => Value::Float(parse_float(text)?),
            (Self::Number(text) | Self::Text(text), ColumnType::Float32) => {
                return Some(bind_float32(requested, parse_float(text)?));
            }
            _ => return bind_floor(requested, self.get_floor(column_type)?, column_type),
        };
        Some((requested, value))
    }

    /// Returns the value of `column_type` that equals the constant, `Some(None)` if no value does, or `None`
    /// if the constant is not comparable with that type.
    pub fn find_equal_value(&self, column_type: &ColumnType) -> Option<Option<Value>> {
        let (operator, value) = self.bind_comparison(ComparisonOperator::Equal, column_type)?;
        Some((operator == ComparisonOperator::Equal).then_some(value))
    }

    /// Measures the constant in the unit of `column_type`.
    fn get_floor(&self, column_type: &ColumnType) -> Option<Floor> {
        let nanoseconds_per_unit = match column_type {
            ColumnType::Date => Some(i128::from(NANOSECONDS_PER_DAY)),
            ColumnType::Timestamp { unit, .. } => Some(i128::from(get_nanoseconds_per_unit(*unit))),
            _ => None,
        };
        match (self, nanoseconds_per_unit) {
            (Self::Instant(instant), Some(unit)) => {
                Some(Floor { value: instant.div_euclid(unit), is_exact: instant % unit == 0 })
            }
            (Self::Text(text), Some(_)) if *column_type == ColumnType::Date => {
                Self::parse_instant(remove_time_of_day(text))?.get_floor(column_type)
            }
            (Self::Text(text), Some(_)) => Self::parse_instant(text)?.get_floor(column_type),
            (Self::Number(text) | Self::Text(text), None) => match column_type {
                ColumnType::Decimal { scale, .. } => scale_number(text, i64::from(*scale)),
                _ => scale_number(text, 0),
            },
            _ => None,
        }
    }
}

/// Returns the date with which a valid timestamp starts, whatever its offset, or else `text`.
pub(crate) fn remove_time_of_day(text: &str) -> &str {
    let is_timestamp = text.len() > DATE_LENGTH && Constant::parse_instant(text).is_some();
    text.get(..DATE_LENGTH).filter(|_| is_timestamp).unwrap_or(text)
}

/// Returns whether `text` is a UUID or has a `\x` escape, so that it stands for other bytes than its own.
pub(crate) fn is_encoded_binary(text: &str) -> bool {
    let groups = text.split('-');
    text.contains("\\x")
        || groups.clone().map(str::len).eq([8, 4, 4, 4, 12])
            && groups.flat_map(str::bytes).all(|byte| byte.is_ascii_hexdigit())
}

/// Returns whether the timestamp `text` has an offset or the name of a zone.
pub(crate) fn has_zone(text: &str) -> bool {
    let time = text.trim().split_once(['T', 't', ' ']).map_or("", |(_, time)| time);
    time.contains(|character: char| matches!(character, '+' | '-') || character.is_ascii_alphabetic())
}

/// A number without a unit is in seconds. A fraction of a year is rounded to months, and a month has 30 days.
pub(crate) fn parse_interval(text: &str) -> Option<IntervalMonthDayNano> {
    static FRACTION: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"([-+]?[0-9]*\.[0-9]+)\s*([A-Za-z]+)").expect("the pattern is valid"));
    let parse_truncated = |text: &str| {
        parse_interval_month_day_nano_config(text, IntervalParseConfig::new(IntervalUnit::Second)).ok()
    };
    let mut interval = parse_truncated(text)?;
    for (component, [amount, unit]) in FRACTION.captures_iter(text).map(|groups| groups.extract()) {
        let amount: f64 = amount.parse().ok()?;
        let truncated = parse_truncated(component)?;
        let remainder = match parse_truncated(&format!("1 {unit}"))?.months {
            0 => continue,
            1 => {
                let days = amount.fract() * 30.0 - f64::from(truncated.days);
                IntervalMonthDayNano::new(0, 0, (days * 86_400e6).round() as i64 * 1000)
            }
            month_count => {
                let months =
                    (amount * f64::from(month_count)).round_ties_even() - f64::from(truncated.months);
                IntervalMonthDayNano::new(months as i32, 0, 0)
            }
        };
        interval = interval.checked_add(remainder)?;
    }
    Some(interval)
}

/// Returns the length of an interval in UTC, unless it has months, whose length varies.
pub(crate) fn get_interval_nanoseconds(interval: IntervalMonthDayNano) -> Option<i64> {
    let days_ns = i64::from(interval.days).checked_mul(NANOSECONDS_PER_DAY)?;
    days_ns.checked_add(interval.nanoseconds).filter(|_| interval.months == 0)
}

/// Returns a canonical float, so that DataFusion's simplifier can compare constants by their bits.
fn parse_float(text: &str) -> Option<f64> {
    let value: f64 = text.parse().ok()?;
    Some(if value.is_nan() { f64::NAN } else { value + 0.0 })
}

/// Rounds to the nearest `f32`, so that `x = 0.1` finds the row that was written as 0.1.
fn bind_float32(requested: ComparisonOperator, value: f64) -> (ComparisonOperator, Value) {
    let rounded = value as f32 + 0.0;
    if rounded.is_finite() || !value.is_finite() {
        return (requested, Value::Float(rounded.into()));
    }
    let floor = if value > 0.0 { f32::MAX } else { f32::NEG_INFINITY };
    bind_between_values(requested, Value::Float(floor.into()), Value::Float(f64::NEG_INFINITY))
}

fn bind_floor(
    requested: ComparisonOperator,
    floor: Floor,
    column_type: &ColumnType,
) -> Option<(ComparisonOperator, Value)> {
    use ComparisonOperator::{Equal, GreaterOrEqual, Less, LessOrEqual};
    let (min, max) = column_type.get_integer_range()?.into_inner();
    let create_value = |value: i128| match column_type {
        ColumnType::Decimal { .. } => Value::Decimal(value),
        _ if min == 0 => Value::UInt(value as u64),
        _ => Value::Int(value as i64),
    };
    Some(if floor.value < min {
        let never_holds = matches!(requested, Equal | Less | LessOrEqual);
        (if never_holds { Less } else { GreaterOrEqual }, create_value(min))
    } else if floor.is_exact && floor.value <= max {
        (requested, create_value(floor.value))
    } else {
        bind_between_values(requested, create_value(floor.value.min(max)), create_value(min))
    })
}

/// Binds a constant that is above `floor` and below the next value of the type. A result that is the same
/// for every value is written as a comparison with the type's `min`, which keeps it null for a null.
fn bind_between_values(
    requested: ComparisonOperator,
    floor: Value,
    min: Value,
) -> (ComparisonOperator, Value) {
    use ComparisonOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    match requested {
        Equal => (Less, min),
        NotEqual => (GreaterOrEqual, min),
        Less | LessOrEqual => (LessOrEqual, floor),
        Greater | GreaterOrEqual => (Greater, floor),
    }
}

/// Returns the floor of `text` times 10 to the power `scale`.
pub(crate) fn scale_number(text: &str, scale: i64) -> Option<Floor> {
    let approximation: f64 = text.parse().ok()?;
    let is_negative = text.starts_with('-');
    let unsigned = text.trim_start_matches(['-', '+']);
    if unsigned.starts_with(char::is_alphabetic) {
        return Some(Floor {
            value: if approximation < 0.0 { i128::MIN } else { i128::MAX },
            is_exact: false,
        });
    }
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (integer_digits, fraction_digits) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let mut remaining_count = integer_digits.len() as i64 + i64::from(exponent.parse::<i32>().ok()?) + scale;
    let mut magnitude = 0i128;
    let mut is_exact = true;
    for digit in integer_digits.bytes().chain(fraction_digits.bytes()) {
        if remaining_count > 0 {
            magnitude = magnitude.saturating_mul(10).saturating_add((digit - b'0').into());
        } else {
            is_exact &= digit == b'0';
        }
        remaining_count -= 1;
    }
    magnitude = magnitude.saturating_mul(10i128.saturating_pow(remaining_count.clamp(0, 40) as u32));
    let value = if is_negative { -magnitude - i128::from(!is_exact) } else { magnitude };
    Some(Floor { value, is_exact })
}

#[cfg(test)]
mod tests {
    use ComparisonOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};

    use super::*;

    fn evaluate_comparison<T: Ord>(left: T, operator: ComparisonOperator, right: T) -> bool {
        match operator {
            Equal => left == right,
            NotEqual => left != right,
            Less => left < right,
            LessOrEqual => left <= right,
            Greater => left > right,
            GreaterOrEqual => left >= right,
        }
    }

    #[test]
    fn bound_comparisons_agree_with_exact_arithmetic() {
        for tenths in (-1310..1310).step_by(5) {
            let constant = Constant::Number(format!("{tenths}e-1"));
            for requested in [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual] {
                let (operator, value) = constant.bind_comparison(requested, &ColumnType::Int8).unwrap();
                for stored in -128..=127 {
                    let actual = evaluate_comparison(&Value::Int(stored), operator, &value);
                    let expected = evaluate_comparison(stored * 10, requested, tenths);
                    assert_eq!(actual, expected, "{stored} {requested:?} {constant:?}");
                }
            }
        }
    }

    #[test]
    fn numbers_scale_without_rounding() {
        for (text, scale, value, is_exact) in [
            ("19.99", 2, 1999, true),
            ("-0.005", 2, -1, false),
            (".5", 1, 5, true),
            ("12E3", -2, 120, true),
            ("0e999", 0, 0, true),
            ("9007199254740993.0", 0, 9_007_199_254_740_993, true),
            ("1e999", 0, i128::MAX, true),
            ("-NaN", 0, i128::MAX, false),
            ("-inf", 0, i128::MIN, false),
        ] {
            assert_eq!(scale_number(text, scale), Some(Floor { value, is_exact }), "{text}");
        }
        assert_eq!(scale_number("1x", 0), None);
    }

    #[test]
    fn timestamps_keep_their_zone_and_precision() {
        let column_type =
            ColumnType::Timestamp { unit: restow_types::TimeUnit::Millisecond, time_zone: None };
        let bind_text =
            |text: &str| Constant::Text(text.into()).bind_comparison(GreaterOrEqual, &column_type);
        assert_eq!(bind_text("1970-01-01 05:30:00.007+05:30"), Some((GreaterOrEqual, Value::Int(7))));
        assert_eq!(bind_text("1969-12-31T23:59:59.999000001Z"), Some((Greater, Value::Int(-1))));
        assert_eq!(bind_text("9999-12-31"), Some((GreaterOrEqual, Value::Int(253_402_214_400_000))));
        assert_eq!(bind_text("yesterday"), None);
    }
}
