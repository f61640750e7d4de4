//! Turns a comparison of a truncated time with a constant into a range of the time itself, by which a scan can prune.

use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveTime};
use restow_scan::{ComparisonOperator, Expression};
use restow_types::{ColumnType, Value, get_nanoseconds_per_unit};

use crate::constant::NANOSECONDS_PER_DAY;
use crate::time_zone::is_utc;

/// The periods to whose starts a function truncates, in the unit of its input.
#[derive(Clone, Copy)]
enum Periods {
    Fixed { width: i64, origin: i64 },
    Months { count: u32, units_per_day: i64 },
}

/// A function that truncates `input`, a timestamp in UTC or without a zone.
pub(super) struct Truncation {
    input: Expression,
    input_type: ColumnType,
    periods: Periods,
    /// The units of the input in one of the result.
    result_scale: i64,
}

fn get_units_per_day(column_type: &ColumnType) -> Option<i64> {
    let ColumnType::Timestamp { unit, time_zone } = column_type else { return None };
    time_zone.as_deref().is_none_or(is_utc).then(|| NANOSECONDS_PER_DAY / get_nanoseconds_per_unit(*unit))
}

impl Truncation {
    pub fn for_date_cast(input: Expression, input_type: ColumnType) -> Option<Self> {
        let width = get_units_per_day(&input_type)?;
        Some(Self { input, input_type, periods: Periods::Fixed { width, origin: 0 }, result_scale: width })
    }

    /// Returns `None` unless `field` is a number of months.
    pub fn for_calendar_field(field: &str, input: Expression, input_type: ColumnType) -> Option<Self> {
        let count = match field.to_ascii_lowercase().as_str() {
            "month" => 1,
            "quarter" => 3,
            "year" => 12,
            _ => return None,
        };
        let periods = Periods::Months { count, units_per_day: get_units_per_day(&input_type)? };
        Some(Self { input, input_type, periods, result_scale: 1 })
    }

    pub fn for_time_bucket(input: Expression, input_type: ColumnType, width: i64, origin: i64) -> Self {
        Self { input, input_type, periods: Periods::Fixed { width, origin }, result_scale: 1 }
    }

    /// Returns the first start of a period after `time`.
    fn find_next_start(&self, time: i64) -> Option<i64> {
        match self.periods {
            Periods::Fixed { width, origin } => {
                time.checked_add(width - time.checked_sub(origin)?.rem_euclid(width))
            }
            Periods::Months { count, units_per_day } => {
                let date =
                    DateTime::from_timestamp_secs(time.div_euclid(units_per_day).checked_mul(86_400)?)?;
                let start = NaiveDate::from_ymd_opt(date.year(), date.month0() / count * count + 1, 1)?;
                let next_start = start.checked_add_months(Months::new(count))?.and_time(NaiveTime::MIN);
                (next_start.and_utc().timestamp() / 86_400).checked_mul(units_per_day)
            }
        }
    }

    /// Returns the equivalent of `function(input) operator value`, or `None` at the limits of the input's type.
    pub fn convert_comparison(&self, operator: ComparisonOperator, value: &Value) -> Option<Expression> {
        use ComparisonOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        let Value::Int(value) = value else { return None };
        let time = value.checked_mul(self.result_scale)?;
        // The inputs whose result is `value`. There are none if it starts no period.
        let start = self.find_next_start(time.checked_sub(1)?)?;
        let end = self.find_next_start(time)?;
        let compare_input = |operator, bound| {
            let literal =
                Expression::Literal { value: Some(Value::Int(bound)), column_type: self.input_type.clone() };
            Expression::Compare { operator, left: self.input.clone().into(), right: literal.into() }
        };
        let test_range =
            || Expression::And(vec![compare_input(GreaterOrEqual, start), compare_input(Less, end)]);
        Some(match operator {
            Equal => test_range(),
            NotEqual => !test_range(),
            Less => compare_input(Less, start),
            LessOrEqual => compare_input(Less, end),
            Greater => compare_input(GreaterOrEqual, end),
            GreaterOrEqual => compare_input(GreaterOrEqual, start),
        })
    }
}
