//! The offsets of a time zone in every year.

use arrow::array::timezone::Tz;
use chrono::{Datelike, Days, NaiveDate, NaiveDateTime, Offset, TimeZone};

/// The time zone database applies its rules only up to this year.
const LAST_LISTED_YEAR: i32 = 9998;

pub(crate) fn is_utc(zone: &str) -> bool {
    matches!(zone, "UTC" | "Etc/UTC" | "+00:00")
}

/// Returns false if the offset of `zone` is known to be fixed.
pub(crate) fn has_transitions(zone: &str) -> bool {
    !is_utc(zone) && !zone.starts_with(['+', '-'])
}

/// Moves a later time into a listed year with the same calendar, to which the same rules apply.
fn move_to_listed_year(time: NaiveDateTime) -> NaiveDateTime {
    if time.year() <= LAST_LISTED_YEAR {
        return time;
    }
    let get_calendar =
        |year| NaiveDate::from_yo_opt(year, 1).map(|start| (start.weekday(), start.leap_year()));
    let calendar = get_calendar(time.year());
    let year = (0..=LAST_LISTED_YEAR).rev().find(|year| get_calendar(*year) == calendar);
    year.and_then(|year| time.with_year(year)).unwrap_or(time)
}

/// Returns the offset from UTC in seconds.
pub(crate) fn get_offset(zone: Tz, utc_time: NaiveDateTime) -> i32 {
    zone.offset_from_utc_datetime(&move_to_listed_year(utc_time)).fix().local_minus_utc()
}

/// Like PostgreSQL, takes the later of two equal local times, and the earlier offset for a skipped one.
pub(crate) fn find_local_offset(zone: Tz, local_time: NaiveDateTime) -> Option<i32> {
    Some(match zone.offset_from_local_datetime(&move_to_listed_year(local_time)).latest() {
        Some(offset) => offset.fix().local_minus_utc(),
        None => get_offset(zone, local_time.checked_sub_days(Days::new(1))?),
    })
}
