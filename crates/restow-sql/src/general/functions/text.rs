//! The text of the values that Arrow formats differently from PostgreSQL and DuckDB.

use std::fmt::{Debug, Write};

use arrow::array::{Array, AsArray, Int32Array, ListArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNano, TimeUnit};
use arrow::util::display::ArrayFormatter;
use datafusion::common::Result;
use restow_nested::quote_element;

use super::time::{Calendar, convert_to_intervals, get_counts};

/// Returns `None` for a type whose text is Arrow's.
pub(super) fn format_values(array: &dyn Array) -> Result<Option<StringArray>> {
    Ok(Some(match array.data_type() {
        DataType::Float32 => {
            array.as_primitive::<Float32Type>().iter().map(|value| value.map(format_float)).collect()
        }
        DataType::Float64 => {
            array.as_primitive::<Float64Type>().iter().map(|value| value.map(format_float)).collect()
        }
        DataType::Timestamp(_, zone) => {
            let calendar = Calendar::new(array.data_type())?;
            let format_count = |count| format_timestamp(&calendar, count, zone.is_some());
            get_counts(array)?.iter().map(|count| count.and_then(format_count)).collect()
        }
        DataType::Time32(_) | DataType::Time64(_) => {
            let counts = get_counts(&cast(array, &DataType::Time64(TimeUnit::Nanosecond))?)?;
            counts
                .iter()
                .map(|count| Some(format_interval(IntervalMonthDayNano::new(0, 0, count?))))
                .collect()
        }
        DataType::Duration(_) | DataType::Interval(_) => {
            convert_to_intervals(array)?.iter().map(|value| value.map(format_interval)).collect()
        }
        DataType::List(_) => format_lists(array.as_list())?,
        _ => return Ok(None),
    }))
}

/// Arrow's text has no quotes and shows no null element, so different lists would have the same one.
fn format_lists(lists: &ListArray) -> Result<StringArray> {
    let elements = lists.values();
    let texts = match format_values(elements)? {
        Some(texts) => texts,
        None if elements.data_type().is_binary() => {
            let digits = ArrayFormatter::try_new(elements, &Default::default())?;
            (0..elements.len())
                .map(|index| elements.is_valid(index).then(|| format!("\\x{}", digits.value(index))))
                .collect()
        }
        None => cast(elements, &DataType::Utf8)?.as_string().clone(),
    };
    let nulls = elements.logical_nulls();
    let format_element = |index: usize| match texts.is_valid(index).then(|| texts.value(index)) {
        Some(text) if elements.data_type().is_nested() => Some(text.into()),
        Some(text) => Some(quote_element(text)),
        None => nulls.as_ref().is_some_and(|nulls| nulls.is_null(index)).then_some("NULL".into()),
    };
    let format_list = |(row, bounds): (usize, &[i32])| {
        let indexes = lists.is_valid(row).then_some(bounds[0] as usize..bounds[1] as usize)?;
        Some(format!("[{}]", indexes.map(format_element).collect::<Option<Vec<_>>>()?.join(", ")))
    };
    Ok(lists.value_offsets().windows(2).enumerate().map(format_list).collect())
}

/// Returns the shortest digits that identify `value`, with a sign and two digits in any exponent.
fn format_float(value: impl Debug) -> String {
    let text = format!("{value:?}");
    match text.split_once('e').map(|(digits, exponent)| (digits, exponent.parse::<i32>())) {
        Some((digits, Ok(exponent))) => format!("{digits}e{exponent:+03}"),
        _ => text,
    }
}

fn format_fraction(nanoseconds: u64) -> String {
    format!(".{nanoseconds:09}").trim_end_matches('0').trim_end_matches('.').to_owned()
}

fn format_timestamp(calendar: &Calendar, count: i64, has_zone: bool) -> Option<String> {
    let (time, offset) = calendar.get_local_time(count)?;
    let fraction = format_fraction(time.and_utc().timestamp_subsec_nanos().into());
    let mut text = format!("{}{fraction}", time.format("%Y-%m-%d %H:%M:%S"));
    if has_zone {
        let sign = if offset < 0 { '-' } else { '+' };
        let seconds = offset.abs();
        let offset = format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
        text += offset.trim_end_matches(":00");
    }
    Some(text)
}

fn format_interval(interval: IntervalMonthDayNano) -> String {
    let mut text = String::new();
    for (count, unit) in
        [(interval.months / 12, "year"), (interval.months % 12, "month"), (interval.days, "day")]
    {
        if count != 0 {
            let _ = write!(text, "{count} {unit}{} ", if count == 1 { "" } else { "s" });
        }
    }
    if interval.nanoseconds != 0 || text.is_empty() {
        let sign = if interval.nanoseconds < 0 { "-" } else { "" };
        let length = interval.nanoseconds.unsigned_abs();
        let seconds = length / 1_000_000_000;
        let fraction = format_fraction(length % 1_000_000_000);
        let _ = write!(
            text,
            "{sign}{:02}:{:02}:{:02}{fraction}",
            seconds / 3600,
            seconds / 60 % 60,
            seconds % 60
        );
    }
    text.trim_end().to_owned()
}

/// Counts the bytes that start a character, in one pass over all the strings.
pub(super) fn count_characters(strings: &StringArray) -> Int32Array {
    const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
    let count_continuations = |word: u64| {
        let flags = (word & !(word << 1) & CONTINUATION_BITS) >> 7;
        (flags.wrapping_mul(0x0101_0101_0101_0101) >> 56) as i32
    };
    let offsets = strings.value_offsets();
    let bytes = &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize];
    let (words, last_bytes) = bytes.as_chunks();
    let mut last_word = [0; 8];
    last_word[..last_bytes.len()].copy_from_slice(last_bytes);
    // The continuation bytes before each word.
    let mut totals = vec![0; words.len() + 1];
    let mut total = 0;
    for (word, next_total) in words.iter().zip(&mut totals[1..]) {
        total += count_continuations(u64::from_le_bytes(*word));
        *next_total = total;
    }
    let count_before = |offset: &i32| {
        let position = (offset - offsets[0]) as usize;
        let word = u64::from_le_bytes(*words.get(position / 8).unwrap_or(&last_word));
        offset - totals[position / 8] - count_continuations(word & ((1 << (position % 8 * 8)) - 1))
    };
    let counts = Vec::from_iter(offsets.iter().map(count_before));
    let lengths = counts.windows(2).map(|pair| pair[1] - pair[0]);
    Int32Array::new(lengths.collect(), strings.nulls().cloned())
}
