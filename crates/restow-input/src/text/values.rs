//! Converts text to the type of a column, without loss.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryBuilder, BooleanBuilder, Decimal128Builder, Float32Builder, Float64Builder, Int64Builder,
    StringBuilder, UInt64Builder,
};
use arrow::compute::cast;
use chrono::{NaiveDateTime, NaiveTime, TimeDelta, TimeZone};
use restow_types::{Column, ColumnType, LogicalType, Result, TimeUnit};

use super::dates::split_timestamp;
use super::nested::{ArrayShapes, convert_to_json};
use super::numbers::{Number, find_decimal_mark, is_number, parse_special_float};
use super::records::{Cell, Origin};
use super::serial_dates::{convert_serial, is_plausible_serial};
use super::value_error::ValueError;
use crate::{DateOrder, DecimalMark, TextOptions};

/// A spreadsheet shows a number of this many digits as `1.23457E+11`, and saves it so.
const MIN_ROUNDED_DIGITS: i32 = 12;

#[derive(Clone, Copy)]
pub(super) struct Conventions {
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    /// Whether `1.234` has a decimal point unless the column proves otherwise.
    pub is_point_usual: bool,
    /// Whether each value must prove its own decimal mark.
    pub has_mixed_marks: bool,
}

pub(super) struct ColumnBuilder<'a> {
    scalars: ScalarBuilder<'a>,
    is_json: bool,
    /// For an array column, whose elements are in `scalars`.
    shapes: Option<ArrayShapes>,
    pub row_count: usize,
}

pub(super) struct ScalarBuilder<'a> {
    parser: ValueParser<'a>,
    values: Values,
}

struct ValueParser<'a> {
    column_type: &'a ColumnType,
    conventions: Conventions,
    options: &'a TextOptions,
}

enum Values {
    Boolean(BooleanBuilder),
    /// Integers of any width but `UInt64`, dates and timestamps.
    Signed(Int64Builder),
    Unsigned(UInt64Builder),
    Float32(Float32Builder),
    Float64(Float64Builder),
    Decimal(Decimal128Builder),
    String(StringBuilder),
    Binary(BinaryBuilder),
}

macro_rules! with_builder {
    ($values:expr, $builder:ident => $body:expr) => {
        match $values {
            Values::Boolean($builder) => $body,
            Values::Signed($builder) => $body,
            Values::Unsigned($builder) => $body,
            Values::Float32($builder) => $body,
            Values::Float64($builder) => $body,
            Values::Decimal($builder) => $body,
            Values::String($builder) => $body,
            Values::Binary($builder) => $body,
        }
    };
}

impl<'a> ColumnBuilder<'a> {
    pub fn new(column: &'a Column, conventions: Conventions, options: &'a TextOptions) -> Self {
        let (scalar_type, shapes) = match &column.logical_type {
            Some(LogicalType::Array(element_type)) => (element_type, Some(ArrayShapes::default())),
            _ => (&column.column_type, None),
        };
        let is_json = column.logical_type == Some(LogicalType::Json);
        Self { scalars: ScalarBuilder::new(scalar_type, conventions, options), is_json, shapes, row_count: 0 }
    }

    pub fn add_null(&mut self) {
        match &mut self.shapes {
            Some(shapes) => shapes.add_null(),
            None => self.scalars.add_null(),
        }
        self.row_count += 1;
    }

    pub fn add_value(&mut self, cell: Option<Cell>) -> Result<(), ValueError> {
        let has_value = |cell: &Cell| {
            !cell.text.trim_ascii().is_empty() || self.is_json && cell.origin == Origin::JsonString
        };
        match &mut self.shapes {
            None if !self.is_json => self.scalars.add_value(cell)?,
            shapes => match (shapes, cell.filter(has_value)) {
                (Some(shapes), Some(cell)) => shapes.add_array(cell.text, &mut self.scalars)?,
                (Some(shapes), None) => shapes.add_null(),
                (None, Some(cell)) => {
                    self.scalars.add_value(Some(Cell { text: &convert_to_json(cell)?, ..cell }))?
                }
                (None, None) => self.scalars.add_null(),
            },
        }
        self.row_count += 1;
        Ok(())
    }

    pub fn finish_array(self) -> Result<ArrayRef> {
        let values = self.scalars.finish_array()?;
        self.shapes.into_iter().try_fold(values, |elements, shapes| shapes.finish_array(elements))
    }
}

impl<'a> ScalarBuilder<'a> {
    fn new(column_type: &'a ColumnType, conventions: Conventions, options: &'a TextOptions) -> Self {
        let values = match column_type {
            ColumnType::Boolean => Values::Boolean(Default::default()),
            ColumnType::UInt64 => Values::Unsigned(Default::default()),
            ColumnType::Float32 => Values::Float32(Default::default()),
            ColumnType::Float64 => Values::Float64(Default::default()),
            ColumnType::Decimal { .. } => {
                Values::Decimal(Decimal128Builder::new().with_data_type(column_type.to_arrow()))
            }
            ColumnType::String => Values::String(Default::default()),
            ColumnType::Binary => Values::Binary(Default::default()),
            _ => Values::Signed(Default::default()),
        };
        Self { parser: ValueParser { column_type, conventions, options }, values }
    }

    /// Unlike a field, a blank element of an array is no null.
    pub fn add_element(&mut self, element: Option<&str>) -> Result<(), ValueError> {
        // A space would be read as a separator of thousands, and NumPy writes one between elements.
        let has_several_numbers = |text: &str| {
            text.contains(char::is_whitespace) && self.parser.column_type.to_arrow().is_numeric()
        };
        let text = match (element, self.parser.column_type) {
            (_, ColumnType::String) => element,
            (Some(""), ColumnType::Binary) => Some("\\x"),
            (Some(text), _) if text.trim_ascii().is_empty() || has_several_numbers(text) => {
                return Err(ValueError::Malformed);
            }
            _ => element,
        };
        self.add_value(text.map(|text| Cell { text, origin: Origin::JsonValue }))
    }

    fn add_null(&mut self) {
        with_builder!(&mut self.values, builder => builder.append_null());
    }

    fn add_value(&mut self, cell: Option<Cell>) -> Result<(), ValueError> {
        let keeps_spaces = matches!(self.values, Values::String(_));
        let Some(Cell { text: untrimmed, origin }) =
            cell.filter(|cell| keeps_spaces || !cell.text.trim_ascii().is_empty())
        else {
            self.add_null();
            return Ok(());
        };
        let text = untrimmed.trim_ascii();
        let parser = &self.parser;
        match &mut self.values {
            Values::Boolean(builder) => builder.append_value(parse_boolean(text)?),
            Values::Signed(builder) => builder.append_value(match parser.column_type {
                ColumnType::Date => parser.parse_date(text, origin)?,
                ColumnType::Timestamp { unit, time_zone } => {
                    parser.parse_timestamp(text, origin, *unit, time_zone.as_deref())?
                }
                _ => parser.parse_exact(text, origin)? as i64,
            }),
            Values::Unsigned(builder) => builder.append_value(parser.parse_exact(text, origin)? as u64),
            Values::Decimal(builder) => builder.append_value(parser.parse_exact(text, origin)?),
            Values::Float32(builder) => builder.append_value(parser.parse_float(text, origin)?),
            Values::Float64(builder) => builder.append_value(parser.parse_float(text, origin)?),
            Values::String(builder) => builder.append_value(untrimmed),
            Values::Binary(builder) => {
                builder.append_value(parse_hexadecimal(text).ok_or(ValueError::Malformed)?)
            }
        }
        Ok(())
    }

    fn finish_array(mut self) -> Result<ArrayRef> {
        let array: ArrayRef = with_builder!(&mut self.values, builder => Arc::new(builder.finish()));
        Ok(cast(&array, &self.parser.column_type.to_arrow())?)
    }
}

impl ValueParser<'_> {
    fn parse_number<'t>(&self, text: &'t str, origin: Origin) -> Result<Number<'t>, ValueError> {
        let mark = if origin == Origin::JsonValue {
            Some(DecimalMark::Point)
        } else if self.conventions.has_mixed_marks && text.contains(['.', ',']) && is_number(text) {
            Some(find_decimal_mark(text, false).ok_or(ValueError::MixedDecimalMarks)?)
        } else {
            self.conventions.decimal_mark
        };
        let number = match mark {
            Some(mark) => Number::parse(text, mark),
            None => Number::parse_plain(text.into())
                .filter(|number| self.conventions.is_point_usual || !number.has_point())
                .or_else(|| Number::parse(text, DecimalMark::Point).filter(|_| !text.contains(['.', ',']))),
        };
        match number {
            Some(number) if number.has_leading_zero() && !self.options.allow_leading_zeros => {
                Err(ValueError::LeadingZero)
            }
            Some(number) => Ok(number),
            None if is_number(text) => {
                Err(mark.map_or(ValueError::AmbiguousNumber, ValueError::OtherDecimalMark))
            }
            None => Err(ValueError::Malformed),
        }
    }

    /// Parses an integer or a decimal, and checks that it is in the range of the column's type.
    fn parse_exact(&self, text: &str, origin: Origin) -> Result<i128, ValueError> {
        let range = self.column_type.get_integer_range();
        let scale = if let ColumnType::Decimal { scale, .. } = *self.column_type { scale } else { 0 };
        let number = self.parse_number(text, origin)?;
        let fraction_length = number.get_fraction_digits().len() as i32;
        if number.get_exponent().is_some_and(|exponent| {
            exponent >= MIN_ROUNDED_DIGITS - 1 && (1..exponent).contains(&fraction_length)
        }) {
            return Err(ValueError::RoundedBySpreadsheet);
        }
        let small_integer = number.text.parse::<i64>().ok().filter(|_| scale == 0).map(i128::from);
        let value = small_integer.or_else(|| number.scale_exactly(scale.into()));
        value.filter(|value| range.is_some_and(|range| range.contains(value))).ok_or(ValueError::Inexact)
    }

    /// Rounds a fraction to the nearest float, but never changes a long whole number, which may be an id.
    fn parse_float<T: std::str::FromStr + Into<f64> + Copy>(
        &self,
        text: &str,
        origin: Origin,
    ) -> Result<T, ValueError> {
        if parse_special_float(text).is_some() {
            return text.parse().map_err(|_| ValueError::Malformed);
        }
        let number = self.parse_number(text, origin)?;
        let value = number.text.parse::<T>().map_err(|_| ValueError::Malformed)?;
        // Below this limit a `REAL` holds every whole number, and only a fraction is rounded.
        let changes_integer_part =
            |exact: f64| exact.abs() > f64::from(1 << f32::MANTISSA_DIGITS) && exact.trunc() != value.into();
        let is_rounded_to_real = || {
            // With a fraction of zeros or beyond `BIGINT`, a whole number can be the shortest digits of a `REAL`.
            let has_shortest_digits = || {
                let shortest = Number::parse_plain(format!("{:e}", value.into() as f32).into());
                shortest.is_some_and(|it| it.iter_significant_digits().eq(number.iter_significant_digits()))
            };
            size_of::<T>() == 4
                && number.get_exponent().is_none()
                && number.text.parse::<f64>().is_ok_and(changes_integer_part)
                && !(number.text.parse::<i64>().is_err() && has_shortest_digits())
        };
        let is_underflow = value.into() == 0.0 && number.iter_significant_digits().next().is_some();
        let is_exact = value.into().is_finite()
            && !is_underflow
            && !number.is_inexact_integer()
            && !is_rounded_to_real();
        if is_exact { Ok(value) } else { Err(ValueError::Inexact) }
    }

    fn parse_serial_date(&self, text: &str, origin: Origin) -> Result<NaiveDateTime, ValueError> {
        let number = self.parse_number(text, origin).map_err(|error| match error {
            ValueError::LeadingZero => ValueError::Malformed,
            error => error,
        })?;
        match self.options.serial_dates {
            Some(system) => convert_serial(&number, system).ok_or(ValueError::Malformed),
            None if is_plausible_serial(&number) => Err(ValueError::SerialDate),
            None => Err(ValueError::Malformed),
        }
    }

    /// Returns the wall-clock time and the offset that `text` states.
    fn parse_local_time(
        &self,
        text: &str,
        origin: Origin,
    ) -> Result<(NaiveDateTime, Option<i32>), ValueError> {
        let Some(timestamp) = split_timestamp(text) else {
            return Ok((self.parse_serial_date(text, origin)?, None));
        };
        let order = match self.conventions.date_order {
            _ if timestamp.has_short_year() && self.options.date_order.is_none() => {
                return Err(ValueError::AmbiguousDate);
            }
            // A date with points has the day first, even if other dates of its column do not.
            Some(order)
                if self.options.date_order.is_none()
                    && timestamp.needs_order()
                    && timestamp.find_date_order().is_some_and(|own_order| own_order != order) =>
            {
                return Err(ValueError::NoSuchDate(order));
            }
            Some(order) if timestamp.conflicts_with_order(order) => {
                return Err(ValueError::AmbiguousNamedMonth);
            }
            None if timestamp.needs_order() => return Err(ValueError::AmbiguousDate),
            order => order.unwrap_or(DateOrder::DayFirst),
        };
        Ok((timestamp.resolve_date(order).ok_or(ValueError::NoSuchDate(order))?, timestamp.offset_seconds))
    }

    fn parse_date(&self, text: &str, origin: Origin) -> Result<i64, ValueError> {
        let (time, _) = self.parse_local_time(text, origin)?;
        if time.time() == NaiveTime::MIN {
            Ok(time.date().to_epoch_days().into())
        } else {
            Err(ValueError::Inexact)
        }
    }

    fn parse_timestamp(
        &self,
        text: &str,
        origin: Origin,
        unit: TimeUnit,
        column_zone: Option<&str>,
    ) -> Result<i64, ValueError> {
        let (time, offset_seconds) = self.parse_local_time(text, origin)?;
        let instant = match (offset_seconds, column_zone, self.options.time_zone) {
            // The column's other values are in the zone of the option.
            (Some(0), None, Some(zone)) if zone.from_utc_datetime(&time).naive_local() != time => {
                return Err(ValueError::UnexpectedOffset);
            }
            (None | Some(0), None, _) | (None, Some("UTC" | "+00:00" | "Etc/UTC"), None) => time,
            (Some(_), None, _) => return Err(ValueError::UnexpectedOffset),
            (Some(seconds), Some(_), _) => time - TimeDelta::seconds(seconds.into()),
            (None, Some(_), Some(zone)) => {
                zone.from_local_datetime(&time).single().ok_or(ValueError::ClockChange)?.naive_utc()
            }
            (None, Some(_), None) => return Err(ValueError::MissingOffset),
        }
        .and_utc();
        let units_per_second = 1000u32.pow(unit as u32);
        let nanoseconds = instant.timestamp_subsec_nanos();
        let unit_ns = 1_000_000_000 / units_per_second;
        let count = i128::from(instant.timestamp()) * i128::from(units_per_second)
            + i128::from(nanoseconds / unit_ns);
        i64::try_from(count).ok().filter(|_| nanoseconds % unit_ns == 0).ok_or(ValueError::Inexact)
    }
}

fn parse_boolean(text: &str) -> Result<bool, ValueError> {
    let words = ["false", "true", "f", "t", "no", "yes", "n", "y", "0", "1"];
    let index = words.iter().position(|word| word.eq_ignore_ascii_case(text)).ok_or(ValueError::Malformed)?;
    Ok(index % 2 == 1)
}

fn parse_hexadecimal(text: &str) -> Option<Vec<u8>> {
    let parse_digit = |digit: &u8| char::from(*digit).to_digit(16);
    let parse_pair = |pair: &[u8]| Some((parse_digit(&pair[0])? * 16 + parse_digit(pair.get(1)?)?) as u8);
    text.strip_prefix("\\x").unwrap_or(text).as_bytes().chunks(2).map(parse_pair).collect()
}
