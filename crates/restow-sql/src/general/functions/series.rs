//! `generate_series` and `range` of timestamps.
//!
//! DataFusion's give null outside the years 1677 to 2262, and end at a local time that a change of the clocks skips or
//! repeats.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, ListArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::{Result, exec_datafusion_err, exec_err, internal_err};

use super::cast_strictly;
use super::time::{Calendar, convert_to_intervals, create_range_error, get_counts, set_time_type};

/// Returns `None` unless `types` are those of the arguments of a series of timestamps.
pub(super) fn get_series_type(types: &[DataType]) -> Option<DataType> {
    let [DataType::Timestamp(start_unit, zone), DataType::Timestamp(end_unit, _), DataType::Interval(_)] =
        types
    else {
        return None;
    };
    let unit = TimeUnit::Microsecond.max(*start_unit).max(*end_unit);
    Some(DataType::new_list(DataType::Timestamp(unit, zone.clone()), true))
}

/// `arguments` are the starts, the ends and the steps.
pub(super) fn generate_timestamps(
    arguments: &[ArrayRef],
    data_type: &DataType,
    includes_end: bool,
) -> Result<ArrayRef> {
    let DataType::List(item) = data_type else { return internal_err!("{data_type} is not a list") };
    let calendar = Calendar::new(item.data_type())?;
    let has_nanoseconds = matches!(item.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _));
    let starts = get_counts(&cast_strictly(&arguments[0], item.data_type())?)?;
    let ends = get_counts(&cast_strictly(&arguments[1], item.data_type())?)?;
    let steps = convert_to_intervals(&arguments[2])?;
    let nulls = NullBuffer::union(NullBuffer::union(starts.nulls(), ends.nulls()).as_ref(), steps.nulls());
    let mut counts = Vec::new();
    let mut offsets = vec![0];
    for row in 0..starts.len() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            let step = steps.value(row);
            let end = ends.value(row);
            let direction = find_direction(step, has_nanoseconds)?;
            // With both bounds in the calendar, a sum that overflows is beyond the end.
            calendar
                .get_local_time(starts.value(row))
                .and(calendar.get_local_time(end))
                .ok_or_else(create_range_error)?;
            let mut next = Some(starts.value(row));
            while let Some(count) =
                next.filter(|count| end.cmp(count) == direction || includes_end && *count == end)
            {
                counts.push(count);
                next = calendar.add_interval(count, step);
                if count != end && next.is_some_and(|next| next.cmp(&count) != direction) {
                    return exec_err!(
                        "the step of a series ends on a day that its time zone skips; use a step in hours"
                    );
                }
                next = next.filter(|_| count != end);
            }
        }
        offsets.push(
            i32::try_from(counts.len())
                .map_err(|_| exec_datafusion_err!("a series has too many elements"))?,
        );
    }
    let values = set_time_type(Int64Array::from(counts), item.data_type())?;
    Ok(Arc::new(ListArray::try_new(item.clone(), OffsetBuffer::new(offsets.into()), values, nulls)?))
}

/// Returns the order of each element relative to the previous one.
fn find_direction(step: IntervalMonthDayNano, has_nanoseconds: bool) -> Result<Ordering> {
    if !has_nanoseconds && step.nanoseconds % 1000 != 0 {
        return exec_err!(
            "the step of a series has nanoseconds, and its bounds have none; cast them to TIMESTAMP(9)"
        );
    }
    let signs = [step.months.cmp(&0), step.days.cmp(&0), step.nanoseconds.cmp(&0)];
    match [Ordering::Less, Ordering::Greater].map(|sign| signs.contains(&sign)) {
        [true, false] => Ok(Ordering::Less),
        [false, true] => Ok(Ordering::Greater),
        _ => exec_err!("the step of a series must not be 0 or have mixed signs"),
    }
}
