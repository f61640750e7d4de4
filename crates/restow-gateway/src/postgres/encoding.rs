//! Encodes rows in PostgreSQL's text and binary formats.

use std::fmt::Write;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Date32Type, Field, Float32Type, Float64Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit, SchemaRef, TimeUnit,
};
use bytes::{BufMut, BytesMut};
use restow_nested::encode_as_json;
use restow_sql::{CopyEncoding, CopyFormat, PostgresType, SessionZone, cast_values, oids};

use super::error::{PostgresError, Result};

pub(super) const BINARY_COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub(super) const BINARY_COPY_TRAILER: &[u8] = &[0xff, 0xff];
/// From 1970 to PostgreSQL's epoch, the year 2000.
pub(super) const EPOCH_DAYS: i64 = 10_957;
pub(super) const SECONDS_PER_DAY: i64 = 86_400;
pub(super) const NUMERIC_NEGATIVE: u16 = 0x4000;

pub(super) enum RowLayout {
    /// `DataRow` messages, with whether each column is binary.
    Message(Vec<bool>),
    Copy(CopyFormat),
}

pub(super) struct RowEncoder {
    /// The columns that the client expects.
    pub schema: SchemaRef,
    pub layout: RowLayout,
    pub zone: SessionZone,
}

/// Appends the value of a row, which is not null.
type WriteValue = Box<dyn Fn(usize, &mut BytesMut)>;

struct ColumnEncoder {
    nulls: Option<arrow::buffer::NullBuffer>,
    write_value: WriteValue,
}

impl ColumnEncoder {
    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Writes the length first, which is -1 for a null.
    fn write_field(&self, row: usize, output: &mut BytesMut) {
        output.put_i32(-1);
        if !self.is_null(row) {
            let start = output.len();
            (self.write_value)(row, output);
            set_length(output, start, 0);
        }
    }
}

/// Stores the number of bytes from `start`, plus `extra`, in the four bytes before it.
fn set_length(output: &mut BytesMut, start: usize, extra: usize) {
    let length = (output.len() - start + extra) as i32;
    output[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

impl RowEncoder {
    /// Appends one message for each row, or nothing.
    pub fn encode_rows(&self, batch: &RecordBatch, output: &mut BytesMut) -> Result<()> {
        let create_column = |(index, (array, field)): (usize, (&ArrayRef, &std::sync::Arc<Field>))| {
            let is_binary = match &self.layout {
                RowLayout::Message(formats) => formats[index],
                RowLayout::Copy(format) => format.encoding == CopyEncoding::Binary,
            };
            let keeps_nanoseconds = matches!(self.layout, RowLayout::Copy(_));
            let array = convert_to_described_type(array, field.data_type(), &self.zone)?;
            ValueFormat { is_binary, keeps_nanoseconds, zone: &self.zone }.create_encoder(&array)
        };
        let columns = batch.columns().iter().zip(self.schema.fields()).enumerate().map(create_column);
        self.write_rows(&columns.collect::<Result<Vec<_>>>()?, batch.num_rows(), output);
        Ok(())
    }

    pub fn encode_header(&self, output: &mut BytesMut) -> Result<()> {
        let format = ValueFormat { is_binary: false, keeps_nanoseconds: true, zone: &self.zone };
        let names = self.schema.fields().iter().map(|field| StringArray::from(vec![field.name().as_str()]));
        let columns = names.map(|name| format.create_encoder(&(std::sync::Arc::new(name) as ArrayRef)));
        self.write_rows(&columns.collect::<Result<Vec<_>>>()?, 1, output);
        Ok(())
    }

    fn write_rows(&self, columns: &[ColumnEncoder], row_count: usize, output: &mut BytesMut) {
        let mut text = BytesMut::new();
        for row in 0..row_count {
            output.put_u8(if matches!(self.layout, RowLayout::Copy(_)) { b'd' } else { b'D' });
            output.put_i32(0);
            let start = output.len();
            match &self.layout {
                RowLayout::Copy(format) if format.encoding != CopyEncoding::Binary => {
                    for (index, column) in columns.iter().enumerate() {
                        if index > 0 {
                            output.put_u8(format.delimiter);
                        }
                        if column.is_null(row) {
                            output.put_slice(format.null.as_bytes());
                        } else {
                            text.clear();
                            (column.write_value)(row, &mut text);
                            write_copy_text(&text, format, output);
                        }
                    }
                    output.put_u8(b'\n');
                }
                _ => {
                    output.put_i16(columns.len() as i16);
                    columns.iter().for_each(|column| column.write_field(row, output));
                }
            }
            set_length(output, start, 4);
        }
    }
}

/// A prepared statement is described before its parameters are known.
fn convert_to_described_type(array: &ArrayRef, described: &DataType, zone: &SessionZone) -> Result<ArrayRef> {
    let [actual_oid, described_oid] =
        [array.data_type(), described].map(|it| PostgresType::from_arrow(it).oid);
    if actual_oid == described_oid {
        return Ok(array.clone());
    }
    let converted =
        cast_values(array, if described.is_null() { &DataType::Utf8 } else { described }, Some(zone))?;
    if described_oid != oids::TEXT
        && !array.data_type().is_null()
        && &cast_values(&converted, array.data_type(), Some(zone))? != array
    {
        let message =
            format!("cached plan must not change result type, from {described} to {}", array.data_type());
        return Err(PostgresError::new(super::error::states::FEATURE_NOT_SUPPORTED, message));
    }
    Ok(converted)
}

fn write_copy_text(text: &[u8], format: &CopyFormat, output: &mut BytesMut) {
    if format.encoding == CopyEncoding::Text {
        for byte in text {
            match byte {
                b'\n' => output.put_slice(b"\\n"),
                b'\r' => output.put_slice(b"\\r"),
                b'\t' => output.put_slice(b"\\t"),
                b'\0' => output.put_slice(b"\\000"),
                _ if *byte == b'\\' || *byte == format.delimiter => output.put_slice(&[b'\\', *byte]),
                _ => output.put_u8(*byte),
            }
        }
    } else if text == format.null.as_bytes()
        || text == b"\\."
        || text.iter().any(|byte| [format.delimiter, format.quote, b'\n', b'\r'].contains(byte))
    {
        write_quoted(text, format.quote, format.escape, output);
    } else {
        output.put_slice(text);
    }
}

fn write_quoted(text: &[u8], quote: u8, escape: u8, output: &mut BytesMut) {
    output.put_u8(quote);
    for byte in text {
        if *byte == quote || *byte == escape {
            output.put_u8(escape);
        }
        output.put_u8(*byte);
    }
    output.put_u8(quote);
}

/// Appends `text` as an element of an array literal.
pub(super) fn write_array_element(text: &[u8], output: &mut BytesMut) {
    let is_special = |byte: &u8| b"{}\",\\".contains(byte) || byte.is_ascii_whitespace();
    if text.is_empty() || text.eq_ignore_ascii_case(b"NULL") || text.iter().any(is_special) {
        write_quoted(text, b'"', b'\\', output);
    } else {
        output.put_slice(text);
    }
}

#[derive(Clone, Copy)]
struct ValueFormat<'a> {
    is_binary: bool,
    /// PostgreSQL has microseconds, and some drivers cannot parse more digits.
    keeps_nanoseconds: bool,
    zone: &'a SessionZone,
}

impl ValueFormat<'_> {
    fn create_encoder(self, array: &ArrayRef) -> Result<ColumnEncoder> {
        if let DataType::Dictionary(_, value_type) = array.data_type() {
            return self.create_encoder(&cast(array, value_type)?);
        }
        Ok(ColumnEncoder { nulls: array.logical_nulls(), write_value: self.create_writer(array)? })
    }

    fn create_writer(self, array: &ArrayRef) -> Result<WriteValue> {
        let is_binary = self.is_binary;
        let postgres_type = PostgresType::from_arrow(array.data_type());
        let list_integers =
            || Result::Ok(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone());
        Ok(match postgres_type.oid {
            oids::BOOL => {
                let values = array.as_boolean().clone();
                let bytes = if is_binary { [0, 1] } else { *b"ft" };
                Box::new(move |row, output| output.put_u8(bytes[usize::from(values.value(row))]))
            }
            oids::INT2 | oids::INT4 | oids::INT8 => {
                let values = list_integers()?;
                let length = postgres_type.get_length() as usize;
                match is_binary {
                    true => Box::new(move |row, output| output.put_int(values[row], length)),
                    false => Box::new(move |row, output| {
                        output.put_slice(itoa::Buffer::new().format(values[row]).as_bytes())
                    }),
                }
            }
            oids::FLOAT4 => {
                let values = cast(array, &DataType::Float32)?.as_primitive::<Float32Type>().values().clone();
                match is_binary {
                    true => Box::new(move |row, output| output.put_f32(values[row])),
                    false => Box::new(move |row, output| write_float(values[row], output)),
                }
            }
            oids::FLOAT8 => {
                let values = array.as_primitive::<Float64Type>().values().clone();
                match is_binary {
                    true => Box::new(move |row, output| output.put_f64(values[row])),
                    false => Box::new(move |row, output| write_float(values[row], output)),
                }
            }
            oids::NUMERIC if is_binary => {
                let texts = cast(array, &DataType::Utf8)?.as_string::<i32>().clone();
                Box::new(move |row, output| write_binary_numeric(texts.value(row), output))
            }
            oids::BYTEA => {
                let values = cast(array, &DataType::Binary)?.as_binary::<i32>().clone();
                match is_binary {
                    true => Box::new(move |row, output| output.put_slice(values.value(row))),
                    false => Box::new(move |row, output| write_hexadecimal(values.value(row), output)),
                }
            }
            oids::DATE => {
                let days = cast(array, &DataType::Date32)?.as_primitive::<Date32Type>().clone();
                if is_binary {
                    let days = days.try_unary::<_, Date32Type, _>(|day| {
                        day.checked_sub(EPOCH_DAYS as i32).ok_or_else(create_range_error)
                    })?;
                    Box::new(move |row, output| output.put_i32(days.value(row)))
                } else {
                    Box::new(move |row, output| write_time(days.value(row).into(), |_| {}, output))
                }
            }
            oids::TIME => {
                let counts = cast(&cast(array, &DataType::Time64(TimeUnit::Microsecond))?, &DataType::Int64)?;
                let counts = counts.as_primitive::<Int64Type>().values().clone();
                match is_binary {
                    true => Box::new(move |row, output| output.put_i64(counts[row])),
                    false => {
                        Box::new(move |row, output| write_microseconds(counts[row].unsigned_abs(), output))
                    }
                }
            }
            oids::TIMESTAMP | oids::TIMESTAMPTZ => self.create_timestamp_writer(array)?,
            oids::INTERVAL => {
                let intervals = cast_values(array, &DataType::Interval(IntervalUnit::MonthDayNano), None)?;
                let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>().values().clone();
                Box::new(move |row, output| write_interval(intervals[row], is_binary, output))
            }
            oids::JSON => create_text_writer(encode_as_json(array)?),
            oid if let Some(element_oid) = PostgresType::find_element_oid(oid) => {
                self.create_array_writer(array, element_oid)?
            }
            _ => create_text_writer(cast(array, &DataType::Utf8)?.as_string::<i32>().clone()),
        })
    }

    fn create_timestamp_writer(self, array: &ArrayRef) -> Result<WriteValue> {
        let (units_per_second, zone) = match array.data_type() {
            DataType::Timestamp(unit, zone) => {
                (1000_i64.pow(*unit as u32), zone.as_ref().map(|_| self.zone.clone()))
            }
            _ => (1, None),
        };
        let counts = cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone();
        let split_count = move |count: i64| {
            (
                count.div_euclid(units_per_second),
                (count.rem_euclid(units_per_second) * (1_000_000_000 / units_per_second)) as u32,
            )
        };
        if self.is_binary {
            let counts = counts.try_unary::<_, Int64Type, _>(|count| {
                let (seconds, nanoseconds) = split_count(count);
                let microseconds =
                    (i128::from(seconds) - i128::from(EPOCH_DAYS * SECONDS_PER_DAY)) * 1_000_000;
                i64::try_from(microseconds + i128::from(nanoseconds / 1000)).map_err(|_| create_range_error())
            })?;
            return Ok(Box::new(move |row, output| output.put_i64(counts.value(row))));
        }
        let resolution = if self.keeps_nanoseconds { 1 } else { 1000 };
        let is_utc = self.zone.is_utc();
        Ok(Box::new(move |row, output| {
            let (seconds, nanoseconds) = split_count(counts.value(row));
            let offset = zone.as_ref().map(|zone| if is_utc { 0 } else { zone.get_offset_seconds(seconds) });
            write_timestamp(seconds, nanoseconds - nanoseconds % resolution, offset, output)
        }))
    }

    fn create_array_writer(self, array: &ArrayRef, element_oid: u32) -> Result<WriteValue> {
        let lists = match array.data_type() {
            DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                cast(array, &DataType::List(item.clone()))?
            }
            _ => array.clone(),
        };
        let offsets = lists.as_list::<i32>().offsets().clone();
        let elements = self.create_encoder(lists.as_list::<i32>().values())?;
        let is_binary = self.is_binary;
        Ok(Box::new(move |row, output| {
            let indexes = offsets[row] as usize..offsets[row + 1] as usize;
            if is_binary {
                output.put_i32((!indexes.is_empty()).into());
                output.put_i32(indexes.clone().any(|index| elements.is_null(index)).into());
                output.put_u32(element_oid);
                if !indexes.is_empty() {
                    output.put_i32(indexes.len() as i32);
                    output.put_i32(1);
                }
                return indexes.for_each(|index| elements.write_field(index, output));
            }
            output.put_u8(b'{');
            for index in indexes.clone() {
                if index > indexes.start {
                    output.put_u8(b',');
                }
                if elements.is_null(index) {
                    output.put_slice(b"NULL");
                } else {
                    let mut text = BytesMut::new();
                    (elements.write_value)(index, &mut text);
                    write_array_element(&text, output);
                }
            }
            output.put_u8(b'}');
        }))
    }
}

fn create_range_error() -> PostgresError {
    PostgresError::new(
        "22008",
        "a date or a timestamp is out of the range of PostgreSQL's binary format; use the text format",
    )
}

fn create_text_writer(texts: StringArray) -> WriteValue {
    Box::new(move |row, output| output.put_slice(texts.value(row).as_bytes()))
}

/// Writes the shortest digits that identify `value`.
pub(super) fn write_float(value: impl ryu::Float, output: &mut BytesMut) {
    let mut buffer = ryu::Buffer::new();
    let text = buffer.format(value);
    match text.split_once('e') {
        Some((digits, exponent)) => {
            _ = write!(output, "{digits}e{:+03}", exponent.parse::<i32>().unwrap_or_default())
        }
        None if let Some(sign) = text.strip_suffix("inf") => _ = write!(output, "{sign}Infinity"),
        None => output.put_slice(text.strip_suffix(".0").unwrap_or(text).as_bytes()),
    }
}

pub(super) fn write_hexadecimal(bytes: &[u8], output: &mut BytesMut) {
    output.put_slice(b"\\x");
    output.extend(
        bytes
            .iter()
            .flat_map(|byte| [byte >> 4, byte & 15])
            .map(|digit| b"0123456789abcdef"[usize::from(digit)]),
    );
}

/// `text` has no exponent. The format has digits of base 10,000, aligned at the decimal point.
fn write_binary_numeric(text: &str, output: &mut BytesMut) {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let whole = whole.trim_start_matches('-');
    let whole_width = whole.len().next_multiple_of(4);
    let fraction_width = fraction.len().next_multiple_of(4);
    let padded = format!("{whole:0>whole_width$}{fraction:0<fraction_width$}");
    let parse_group =
        |group: &[u8]| group.iter().fold(0, |value, digit| value * 10 + i16::from(digit - b'0'));
    let groups = Vec::from_iter(padded.as_bytes().chunks(4).map(parse_group));
    let start = groups.iter().position(|group| *group != 0).unwrap_or(0);
    let end = groups.iter().rposition(|group| *group != 0).map_or(0, |index| index + 1);
    output.put_i16((end - start) as i16);
    output.put_i16(if end == 0 { 0 } else { (whole_width / 4) as i16 - 1 - start as i16 });
    output.put_u16(if text.starts_with('-') { NUMERIC_NEGATIVE } else { 0 });
    output.put_i16(fraction.len() as i16);
    groups[start..end].iter().for_each(|group| output.put_i16(*group));
}

fn write_padded(value: u64, width: usize, output: &mut BytesMut) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value);
    output.put_bytes(b'0', width.saturating_sub(digits.len()));
    output.put_slice(digits.as_bytes());
}

/// Writes the date `days` after 1970, then what `write_rest` adds, and then any era. Unlike chrono, it has every year.
pub(super) fn write_time(days: i64, write_rest: impl FnOnce(&mut BytesMut), output: &mut BytesMut) {
    // The calendar repeats every 400 years, so this is the same day in one of the years 1970 to 2369.
    const CYCLE_DAYS: i64 = 146_097;
    let date = Date32Type::to_naive_date_opt(days.rem_euclid(CYCLE_DAYS) as i32).unwrap_or_default();
    let year = i64::from(chrono::Datelike::year(&date)) + 400 * days.div_euclid(CYCLE_DAYS);
    write_padded(if year > 0 { year } else { 1 - year } as u64, 4, output);
    for field in [chrono::Datelike::month(&date), chrono::Datelike::day(&date)] {
        output.put_slice(&[b'-', b'0' + (field / 10) as u8, b'0' + (field % 10) as u8]);
    }
    write_rest(output);
    if year <= 0 {
        output.put_slice(b" BC");
    }
}

pub(super) fn write_timestamp(seconds: i64, nanoseconds: u32, offset: Option<i32>, output: &mut BytesMut) {
    let local_seconds = seconds.saturating_add(offset.unwrap_or(0).into());
    let write_rest = |output: &mut BytesMut| {
        output.put_u8(b' ');
        write_clock(local_seconds.rem_euclid(SECONDS_PER_DAY) as u64, nanoseconds, output);
        if let Some(offset) = offset {
            output.put_u8(if offset < 0 { b'-' } else { b'+' });
            write_clock(offset.unsigned_abs().into(), 0, output);
            let zero_field_count = usize::from(offset % 60 == 0) + usize::from(offset % 3600 == 0);
            output.truncate(output.len() - ":00".len() * zero_field_count);
        }
    };
    write_time(local_seconds.div_euclid(SECONDS_PER_DAY), write_rest, output);
}

fn write_clock(seconds: u64, mut nanoseconds: u32, output: &mut BytesMut) {
    write_padded(seconds / 3600, 2, output);
    for field in [seconds / 60 % 60, seconds % 60] {
        output.put_slice(&[b':', b'0' + (field / 10) as u8, b'0' + (field % 10) as u8]);
    }
    if nanoseconds > 0 {
        let mut width = 9;
        while nanoseconds.is_multiple_of(10) {
            nanoseconds /= 10;
            width -= 1;
        }
        output.put_u8(b'.');
        write_padded(nanoseconds.into(), width, output);
    }
}

pub(super) fn write_microseconds(count: u64, output: &mut BytesMut) {
    write_clock(count / 1_000_000, (count % 1_000_000) as u32 * 1000, output);
}

/// The text has the style `postgres`, in which a field after a negative one has an explicit sign.
fn write_interval(interval: IntervalMonthDayNano, is_binary: bool, output: &mut BytesMut) {
    let microseconds = interval.nanoseconds / 1000;
    if is_binary {
        output.put_i64(microseconds);
        output.put_i32(interval.days);
        return output.put_i32(interval.months);
    }
    let start = output.len();
    let mut plus = "";
    for (count, unit) in
        [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")]
    {
        if count != 0 {
            _ = write!(
                output,
                "{}{count} {unit}{} ",
                if count > 0 { plus } else { "" },
                if count == 1 { "" } else { "s" }
            );
            plus = if count < 0 { "+" } else { "" };
        }
    }
    if microseconds == 0 && output.len() > start {
        return output.truncate(output.len() - 1);
    }
    output.put_slice(if microseconds < 0 { "-" } else { plus }.as_bytes());
    write_microseconds(microseconds.unsigned_abs(), output);
}
