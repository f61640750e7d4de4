//! Parses common spellings of dates and timestamps.

use chrono::{Month, NaiveDate, NaiveDateTime, NaiveTime};

use crate::DateOrder;

/// Two-digit years from this one are in the 1900s, as in POSIX.
const CENTURY_PIVOT: u32 = 69;

/// A date with an optional time, whose day and month may not yet be told apart.
pub(super) struct Timestamp {
    date: DateFields,
    pub time: Option<NaiveTime>,
    pub offset_seconds: Option<i32>,
}

enum DateFields {
    Known(NaiveDate),
    /// A month's name after the day, as in `31-Jan-26`, that would be another date with the year first.
    NamedMonth(NaiveDate),
    /// Three numbers in the order written, of which the first has at most two digits.
    Unordered {
        numbers: [u32; 3],
        has_short_year: bool,
        has_points: bool,
        /// A year has at least two digits.
        starts_with_one_digit: bool,
    },
}

struct Scanner<'a>(&'a [u8]);

impl Timestamp {
    /// Returns the order of day and month that this value proves.
    pub fn find_date_order(&self) -> Option<DateOrder> {
        match self.date {
            DateFields::Unordered { numbers: [_, (13..), _], has_short_year: false, .. } => {
                Some(DateOrder::MonthFirst)
            }
            // No locale writes the month first with points.
            DateFields::Unordered { numbers: [first, ..], has_short_year: false, has_points, .. } => {
                (first > 12 || has_points).then_some(DateOrder::DayFirst)
            }
            _ => None,
        }
    }

    /// Returns whether the date depends on an order. With a two-digit year, the file cannot prove one.
    pub fn needs_order(&self) -> bool {
        matches!(self.date, DateFields::Unordered { numbers: [first, second, _], has_short_year, .. }
            if first != second || has_short_year)
    }

    pub fn has_short_year(&self) -> bool {
        matches!(self.date, DateFields::Unordered { has_short_year: true, .. })
    }

    /// Returns whether the value is like `00/12/31`, which is a date only with the year first.
    pub fn starts_with_zero_year(&self) -> bool {
        matches!(self.date, DateFields::Unordered { numbers: [0, ..], .. })
    }

    /// Returns whether `order` gives another date than the usual one, although it may be meant for another column.
    pub fn conflicts_with_order(&self, order: DateOrder) -> bool {
        order == DateOrder::YearFirst && matches!(self.date, DateFields::NamedMonth(_))
    }

    /// Returns `None` if there is no such date.
    pub fn resolve_date(&self, order: DateOrder) -> Option<NaiveDateTime> {
        let date = match self.date {
            DateFields::Known(date) | DateFields::NamedMonth(date) => date,
            DateFields::Unordered { starts_with_one_digit: true, .. } if order == DateOrder::YearFirst => {
                return None;
            }
            DateFields::Unordered { numbers: [first, second, third], has_short_year, .. } => {
                let (year, month, day) = match order {
                    DateOrder::DayFirst => (third, second, first),
                    DateOrder::MonthFirst => (third, first, second),
                    DateOrder::YearFirst => (first, second, third),
                };
                create_date(year, has_short_year, month, day)?
            }
        };
        Some(date.and_time(self.time.unwrap_or_default()))
    }
}

fn create_date(year: u32, has_short_year: bool, month: u32, day: u32) -> Option<NaiveDate> {
    let century = match (has_short_year, year < CENTURY_PIVOT) {
        (false, _) => 0,
        (true, true) => 2000,
        (true, false) => 1900,
    };
    NaiveDate::from_ymd_opt((century + year) as i32, month, day)
}

pub(super) fn split_timestamp(text: &str) -> Option<Timestamp> {
    let mut scanner = Scanner(text.as_bytes());
    let date = scanner.read_date()?;
    if scanner.0.is_empty() {
        return Some(Timestamp { date, time: None, offset_seconds: None });
    }
    scanner.skip_byte(b",");
    scanner.skip_byte(b" Tt")?;
    let time = Some(scanner.read_time()?);
    let offset_seconds = if scanner.0.is_empty() { None } else { Some(scanner.read_offset()?) };
    scanner.0.is_empty().then_some(Timestamp { date, time, offset_seconds })
}

impl Scanner<'_> {
    fn skip_byte(&mut self, allowed: &[u8]) -> Option<u8> {
        let (first, rest) =
            self.0.split_first().filter(|(first, _)| allowed.iter().any(|byte| byte == *first))?;
        self.0 = rest;
        Some(*first)
    }

    /// Skips `word` in any letter case, with an optional space before it.
    fn skip_word(&mut self, word: &str) -> bool {
        let rest = self.0.strip_prefix(b" ").or(self.0.strip_prefix("\u{202f}".as_bytes())).unwrap_or(self.0);
        let parts = rest
            .split_at_checked(word.len())
            .filter(|(start, _)| start.eq_ignore_ascii_case(word.as_bytes()));
        parts.map(|(_, rest)| self.0 = rest).is_some()
    }

    /// Reads 1 to `max_digits` digits, and returns their value and count.
    fn read_number(&mut self, max_digits: usize) -> Option<(u32, usize)> {
        let length = self.0.iter().take(max_digits).take_while(|byte| byte.is_ascii_digit()).count();
        let (digits, rest) = self.0.split_at(length);
        self.0 = rest;
        (length > 0).then(|| (digits.iter().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')), length))
    }

    fn read_two_digits(&mut self) -> Option<u32> {
        self.read_number(2).filter(|(_, length)| *length == 2).map(|(value, _)| value)
    }

    fn read_month_name(&mut self) -> Option<u32> {
        let (name, rest) =
            self.0.split_at(self.0.iter().take_while(|byte| byte.is_ascii_alphabetic()).count());
        let name = if name.eq_ignore_ascii_case(b"sept") { &name[..3] } else { name };
        let month: Month = str::from_utf8(name).ok()?.parse().ok()?;
        self.0 = rest;
        self.skip_byte(b".");
        Some(month.number_from_month())
    }

    /// Reads the year that ends `31 Jan 2026` or `Jan 31, 2026`. With `may_be_year`, `day` may be a year instead.
    fn finish_named_date(&mut self, month: u32, day: u32, may_be_year: bool) -> Option<DateFields> {
        self.skip_byte(b",");
        self.skip_byte(b" -/")?;
        let (year, length) = self.read_number(4).filter(|(_, length)| matches!(length, 2 | 4))?;
        let day_first = create_date(year, length == 2, month, day)?;
        let year_first = create_date(day, true, month, year).filter(|_| may_be_year && length == 2);
        Some(match year_first.is_some_and(|date| date != day_first) {
            true => DateFields::NamedMonth(day_first),
            false => DateFields::Known(day_first),
        })
    }

    fn read_date(&mut self) -> Option<DateFields> {
        let Some((first, first_length)) = self.read_number(4) else {
            let month = self.read_month_name()?;
            self.skip_byte(b" -")?;
            let (day, _) = self.read_number(2)?;
            return self.finish_named_date(month, day, false);
        };
        let separator = self.skip_byte(b"-/. ")?;
        let Some((second, _)) = self.read_number(2) else {
            let month = self.read_month_name()?;
            return self.finish_named_date(month, first, first_length == 2).filter(|_| first_length <= 2);
        };
        self.skip_byte(&[separator]).filter(|_| separator != b' ')?;
        let (third, third_length) = self.read_number(4)?;
        let has_short_year = match (first_length, third_length) {
            (4, ..=2) => return create_date(first, false, second, third).map(DateFields::Known),
            (..=2, 4) => false,
            (..=2, 2) => true,
            _ => return None,
        };
        let is_possible = match first {
            0 => first_length == 2 && has_short_year && create_date(first, true, second, third).is_some(),
            _ => first.min(second) <= 12 && (1..=31).contains(&second),
        };
        let starts_with_one_digit = first_length == 1;
        let numbers = [first, second, third];
        let has_points = separator == b'.';
        is_possible.then_some(DateFields::Unordered {
            numbers,
            has_short_year,
            has_points,
            starts_with_one_digit,
        })
    }

    fn read_time(&mut self) -> Option<NaiveTime> {
        let (mut hour, _) = self.read_number(2)?;
        self.skip_byte(b":")?;
        let minute = self.read_two_digits()?;
        let mut second = 0;
        let mut nanosecond = 0;
        if self.skip_byte(b":").is_some() {
            second = self.read_two_digits()?;
            if self.skip_byte(b".,").is_some() {
                let (fraction, length) = self.read_number(9)?;
                nanosecond = fraction * 10u32.pow(9 - length as u32);
            }
        }
        if !self.0.is_empty()
            && let Some(half) = ["am", "pm"].into_iter().position(|word| self.skip_word(word))
        {
            hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * half as u32)?;
        }
        NaiveTime::from_hms_nano_opt(hour, minute, second, nanosecond)
    }

    fn read_offset(&mut self) -> Option<i32> {
        if ["z", "utc", "gmt"].into_iter().any(|word| self.skip_word(word)) {
            return Some(0);
        }
        self.skip_byte(b" ");
        let sign = if self.skip_byte(b"+-")? == b'-' { -1 } else { 1 };
        let hours = self.read_two_digits().filter(|hours| *hours < 24)?;
        self.skip_byte(b":");
        let minutes =
            if self.0.is_empty() { 0 } else { self.read_two_digits().filter(|minutes| *minutes < 60)? };
        Some(sign * (hours * 3600 + minutes * 60) as i32)
    }
}
