//! Spreadsheet serial dates: the number of days since an epoch, with the time of day as the fraction.

use std::ops::RangeInclusive;

use chrono::{NaiveDate, NaiveDateTime, TimeDelta};

use super::numbers::Number;
use crate::SerialDates;

/// The years 1927 to 2099.
const PLAUSIBLE_DAYS: RangeInclusive<u32> = 10_000..=73_050;
/// Spreadsheets count a 29 February 1900 as day 60, and end with the year 9999.
const VALID_DAYS: RangeInclusive<u32> = 61..=2_957_003;
const SECONDS_PER_DAY: f64 = 86_400.0;
/// A column name has one of these anywhere, as in `DateOfBirth` and `Lieferdatum`.
const DATE_WORDS: [&str; 8] =
    ["date", "datetime", "timestamp", "datum", "fecha", "birthday", "deadline", "dob"];
/// A column name ends with one of these, as in `ship_day` and `seen_at`.
const LAST_WORDS: [&str; 18] = [
    "at", "created", "day", "dt", "due", "end", "expires", "expiry", "modified", "month", "on", "since",
    "start", "time", "ts", "until", "updated", "when",
];

fn parse_whole_days(number: &Number) -> Option<u32> {
    let is_plain = !number.text.starts_with('-') && number.get_exponent().is_none();
    number.get_integer_digits().parse().ok().filter(|_| is_plain)
}

pub(super) fn is_plausible_serial(number: &Number) -> bool {
    number.get_integer_digits().len() == 5
        && parse_whole_days(number).is_some_and(|days| PLAUSIBLE_DAYS.contains(&days))
}

/// A number alone cannot tell a date from a price, so a column counts only if its name suggests a date.
pub(super) fn is_date_name(name: &str) -> bool {
    let mut separated = String::new();
    for (previous, letter) in std::iter::once(' ').chain(name.chars()).zip(name.chars()) {
        if previous.is_lowercase() && letter.is_uppercase() {
            separated.push(' ');
        }
        separated.extend(letter.to_lowercase());
    }
    let words = separated.split(|letter: char| !letter.is_alphabetic());
    let words: Vec<_> = words.filter(|word| !word.is_empty() && *word != "utc").collect();
    let is_rate = words.contains(&"per");
    let is_compound =
        |word: &str| word.ends_with("date") && !word.ends_with("idate") || word.ends_with("datum");
    words.iter().any(|word| DATE_WORDS.contains(word))
        || words.last().is_some_and(|word| is_compound(word) || LAST_WORDS.contains(word) && !is_rate)
}

/// Returns a whole second if the digits written cannot tell the value from one, and else the nearest millisecond.
pub(super) fn convert_serial(number: &Number, system: SerialDates) -> Option<NaiveDateTime> {
    let epoch = match system {
        SerialDates::Since1900 => NaiveDate::from_ymd_opt(1899, 12, 30)?,
        SerialDates::Since1904 => NaiveDate::from_ymd_opt(1904, 1, 1)?,
        SerialDates::None => return None,
    };
    let days = parse_whole_days(number).filter(|days| VALID_DAYS.contains(days))?;
    let digits = number.get_fraction_digits();
    let seconds = format!("0.{digits}").parse::<f64>().ok()? * SECONDS_PER_DAY;
    let rounding_error = SECONDS_PER_DAY * 0.5 / 10f64.powf(digits.len() as f64);
    let seconds = if (seconds - seconds.round()).abs() <= rounding_error { seconds.round() } else { seconds };
    let offset = TimeDelta::days(days.into()) + TimeDelta::milliseconds((seconds * 1e3).round() as i64);
    Some(NaiveDateTime::from(epoch) + offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_suggests_a_date_counts() {
        for name in ["ts", "Ship Day", "seen_at", "DateOfBirth", "l_shipdate", "Lieferdatum", "time (UTC)"] {
            assert!(is_date_name(name), "{name}");
        }
        for name in ["zip", "lat", "days", "time_ms", "candidate", "revenue_per_day", "day_count", ""] {
            assert!(!is_date_name(name), "{name}");
        }
    }

    #[test]
    fn a_time_is_rounded_to_the_digits_written() {
        for (text, system, expected) in [
            ("46052", SerialDates::Since1900, "2026-01-30 00:00:00"),
            ("44590.84375", SerialDates::Since1904, "2026-01-30 20:15:00"),
            ("46052.333333", SerialDates::Since1900, "2026-01-30 08:00:00"),
            ("46052.3333391204", SerialDates::Since1900, "2026-01-30 08:00:00.500"),
        ] {
            let number = Number::parse_plain(text.into()).unwrap();
            assert_eq!(convert_serial(&number, system).unwrap().to_string(), expected);
        }
    }
}
