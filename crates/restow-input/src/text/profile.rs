//! Summarizes every value of each column, from which its type, decimal mark and date order follow.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use chrono::Timelike;
use restow_types::{Error, MAX_COLUMN_COUNT, Result, TableSchema};

use super::columns::{find_key, find_table_column};
use super::dates::split_timestamp;
use super::nested::NestedProfile;
use super::numbers::{
    Number, find_decimal_mark, format_shortest_to_even, parse_special_float, proves_decimal_comma,
};
use super::records::{Cell, Key, Origin, RecordSink};
use super::serial_dates::is_plausible_serial;
use crate::{DateOrder, DecimalMark, TextOptions};

/// What spreadsheets and databases write for a missing or failed value.
const MISSING_MARKERS: [&str; 13] = [
    "-", "#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!", "\\N", "N/A", "NA", "None",
    "NULL",
];
/// Every whole number of this many digits is a `BIGINT`.
const EXACT_INTEGER_DIGITS: usize = 18;
const GROUP_DIGITS: usize = 3;
const MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Boolean,
    Number,
    Date,
    /// A number whose spelling matters, such as `007`.
    Code,
    /// A whole number with a plus sign, spaces or an unsigned exponent, like a phone number or the hash `12e45`.
    NumberOrCode,
    /// Groups of three digits between points, like an IP address or a number of a locale with a decimal comma.
    DottedDigits,
    MissingMarker,
    Text,
}

#[derive(Clone, Default)]
pub(super) struct KindSummary {
    pub count: u64,
    /// The first value of the kind, and its line.
    pub example: String,
    pub line: u64,
    /// The file of that line, if the input is a directory.
    file_name: Option<String>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct NumberSummary {
    pub has_point: bool,
    pub has_negative: bool,
    /// A number has an exponent, or is NaN or infinite.
    pub needs_float: bool,
    pub exceeds_integer: bool,
    /// A number would read back from a `DOUBLE` with other digits.
    pub exceeds_float: bool,
    /// Such a number is not a `DOUBLE` that was printed with 17 digits either, as `0.10000000000000001` is.
    pub exceeds_long_float: bool,
    /// A number is outside the usual range of spreadsheet serial dates.
    pub exceeds_serial_dates: bool,
    pub integer_digit_count: usize,
    pub fraction_digit_count: usize,
}

#[derive(Clone, Default)]
pub(super) struct ColumnProfile {
    pub name: String,
    /// Indexed by [`Kind`].
    pub kinds: [KindSummary; Kind::Text as usize + 1],
    /// Those of the first value that proves one. A value that contradicts them fails to parse.
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    /// Whether the option says that the year comes first.
    is_year_first: bool,
    /// Whether a value cannot be read with a decimal comma.
    has_point_proof: bool,
    /// The columns with a decimal comma in those files in which this column's point is only assumed.
    pub comma_columns: BTreeSet<String>,
    /// Another column of such a file that proves its locale even if it is stored as text.
    pub comma_proof_column: Option<String>,
    /// Whether a value with a comma is a number only under a decimal comma.
    has_comma_proof: bool,
    /// Whether a value is a list such as `1,2,3`, beside which `1,2` is one too.
    has_comma_list: bool,
    /// The delimiter of each file whose numbers have a point or a comma, with its own or its usual decimal mark.
    file_marks: Vec<(u8, DecimalMark)>,
    /// Indexed by [`DecimalMark`], since a later value may decide how the earlier ones read.
    pub numbers: [NumberSummary; 2],
    /// Whether a value of the kind [`Kind::DottedDigits`] is no IPv4 address.
    pub has_non_address: bool,
    /// Whether quotes mark its numbers as text.
    pub is_quoted: bool,
    pub nested: NestedProfile,
    pub has_time: bool,
    pub has_offset: bool,
    pub has_nanoseconds: bool,
    /// Whether a value may turn out to be ambiguous, inconsistent with others, or out of range.
    pub may_fail: bool,
}

#[derive(Clone)]
pub(crate) struct Profile {
    pub(super) columns: Vec<ColumnProfile>,
    pub is_point_usual: bool,
    decimal_mark: Option<DecimalMark>,
    is_year_first: bool,
}

impl Profile {
    pub fn new(names: &[String], is_point_usual: bool, options: &TextOptions) -> Self {
        let is_year_first = options.date_order == Some(DateOrder::YearFirst);
        let mut profile =
            Self { columns: Vec::new(), is_point_usual, decimal_mark: options.decimal_mark, is_year_first };
        names.iter().for_each(|name| profile.add_column(name));
        profile
    }

    fn add_column(&mut self, name: &str) {
        self.columns.push(ColumnProfile {
            name: name.to_owned(),
            decimal_mark: self.decimal_mark,
            is_year_first: self.is_year_first,
            ..Default::default()
        });
    }

    fn find_or_add_column(&mut self, name: &str, position: usize) -> Result<&mut ColumnProfile> {
        if let Some(index) = find_key(&self.columns, |column| &column.name, name, position) {
            return Ok(&mut self.columns[index]);
        }
        let index = self.columns.len();
        if index == MAX_COLUMN_COUNT {
            return Err(Error::invalid_input(format!(
                "key {name:.80?}: the objects have more than {MAX_COLUMN_COUNT} different keys; remove some"
            )));
        }
        self.add_column(name.trim());
        Ok(&mut self.columns[index])
    }

    /// Returns whether only reading the rows shows if each value fits its inferred type.
    pub fn may_fail(&self) -> bool {
        self.columns.iter().any(|column| column.may_fail)
    }

    /// Applies to the profile of one whole file.
    pub(super) fn record_file_marks(&mut self, delimiter: u8) {
        let usual_mark = if self.is_point_usual { DecimalMark::Point } else { DecimalMark::Comma };
        let comma_columns = self.columns.iter().filter(|column| column.has_comma_numbers());
        let comma_columns = BTreeSet::from_iter(comma_columns.map(|column| column.name.clone()));
        let proof_column = self.columns.iter().find(|column| column.proves_comma_locale());
        let proof_name = proof_column.map(|column| column.name.clone());
        for column in &mut self.columns {
            if self.decimal_mark.is_none()
                && column.decimal_mark == Some(DecimalMark::Point)
                && !column.has_point_proof
            {
                column.comma_columns.clone_from(&comma_columns);
                column.comma_proof_column = proof_name.clone().filter(|name| *name != column.name);
            }
            if column.decimal_mark.is_some() || column.numbers.iter().any(|summary| summary.has_point) {
                column.file_marks.push((delimiter, column.decimal_mark.unwrap_or(usual_mark)));
            }
        }
    }

    pub fn set_file_name(&mut self, name: Option<String>) {
        let summaries = self.columns.iter_mut().flat_map(|column| &mut column.kinds);
        summaries.for_each(|summary| summary.file_name.clone_from(&name));
    }

    /// Adds the profile of a later file, which may spell the names of `table` in another way.
    pub fn merge_file(
        &mut self,
        mut later: Self,
        table: Option<&TableSchema>,
        adds_columns: bool,
    ) -> Result<()> {
        for column in self.columns.iter_mut().chain(&mut later.columns) {
            if let Some(target) = table.and_then(|table| find_table_column(table, &column.name)) {
                column.name.clone_from(&target.name);
            }
        }
        let is_known = |name: &str| find_key(&self.columns, |column| &column.name, name, 0).is_some();
        later.columns.retain(|column| adds_columns && !column.name.is_empty() || is_known(&column.name));
        self.merge_profile(later)
    }

    /// Adds the profile of the following chunk.
    pub fn merge_profile(&mut self, later: Self) -> Result<()> {
        for (index, later) in later.columns.into_iter().enumerate() {
            let column = self.find_or_add_column(&later.name, index)?;
            for (summary, later) in column.kinds.iter_mut().zip(later.kinds) {
                summary.merge_summary(later);
            }
            column.decimal_mark = column.decimal_mark.or(later.decimal_mark);
            column.date_order = column.date_order.or(later.date_order);
            for file_mark in later.file_marks {
                if !column.file_marks.contains(&file_mark) {
                    column.file_marks.push(file_mark);
                }
            }
            column
                .numbers
                .iter_mut()
                .zip(later.numbers)
                .for_each(|(summary, later)| summary.merge_summary(later));
            column.nested.merge_profile(later.nested);
            column.may_fail |= later.may_fail;
            column.has_point_proof |= later.has_point_proof;
            column.comma_columns.extend(later.comma_columns);
            column.comma_proof_column = column.comma_proof_column.take().or(later.comma_proof_column);
            column.has_comma_proof |= later.has_comma_proof;
            column.has_comma_list |= later.has_comma_list;
            column.has_non_address |= later.has_non_address;
            column.is_quoted |= later.is_quoted;
            column.has_time |= later.has_time;
            column.has_offset |= later.has_offset;
            column.has_nanoseconds |= later.has_nanoseconds;
        }
        Ok(())
    }
}

pub(super) fn is_missing_marker(text: &str) -> bool {
    MISSING_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

impl KindSummary {
    pub fn describe_location(&self) -> String {
        match &self.file_name {
            Some(name) => format!("line {} of {name}", self.line),
            None => format!("line {}", self.line),
        }
    }

    pub fn merge_summary(&mut self, other: Self) {
        if self.count == 0 { *self = other } else { self.count += other.count }
    }
}

impl RecordSink for Profile {
    fn add_cell(&mut self, key: Key, cell: Option<Cell>, line: u64) -> Result<()> {
        let is_point_usual = self.is_point_usual;
        let has_mark_option = self.decimal_mark.is_some();
        let column = match key {
            Key::Index(index) => &mut self.columns[index],
            Key::Name { name, position } => self.find_or_add_column(name, position)?,
        };
        let Some(Cell { text, origin }) = cell.filter(|cell| !cell.text.trim_ascii().is_empty()) else {
            return Ok(());
        };
        let mut kind = column.classify_value(text.trim_ascii(), origin, is_point_usual);
        let may_be_dotted =
            kind == Kind::Number && column.decimal_mark == Some(DecimalMark::Comma) && !has_mark_option;
        if may_be_dotted && text.matches('.').count() > 1 && !text.contains([',', '-', '(']) {
            kind = Kind::DottedDigits;
            column.has_non_address |= text.trim_ascii().parse::<Ipv4Addr>().is_err();
        }
        let summary = &mut column.kinds[kind as usize];
        if summary.count == 0 {
            summary.example = text.chars().take(80).collect();
            summary.line = line;
        }
        summary.count += 1;
        Ok(())
    }
}

impl ColumnProfile {
    /// Files that differ in both delimiter and decimal mark come from different locales, so one proves nothing about
    /// the values of another.
    pub fn has_mixed_marks(&self) -> bool {
        self.file_marks.iter().any(|(delimiter, mark)| {
            self.file_marks.iter().any(|other| other.0 != *delimiter && other.1 != *mark)
        })
    }

    /// Returns whether the column has a decimal comma, and more numbers than text.
    fn has_comma_numbers(&self) -> bool {
        let count_values = |kind: Kind| self.kinds[kind as usize].count;
        self.decimal_mark == Some(DecimalMark::Comma)
            && count_values(Kind::Number) + count_values(Kind::DottedDigits) > count_values(Kind::Text)
    }

    fn proves_comma_locale(&self) -> bool {
        self.has_comma_proof && !self.has_comma_list || self.has_non_address && self.has_comma_numbers()
    }

    /// Summarizes the numbers as they will be read.
    pub fn summarize_numbers(&self) -> NumberSummary {
        let mut summary = self.numbers[self.decimal_mark.unwrap_or(DecimalMark::Point) as usize];
        if self.has_mixed_marks() {
            self.numbers.iter().for_each(|other| summary.merge_summary(*other));
        }
        summary
    }

    fn classify_value(&mut self, text: &str, origin: Origin, is_point_usual: bool) -> Kind {
        if origin == Origin::JsonValue && text.starts_with(['{', '[']) {
            self.nested.add_value(text);
            return Kind::Text;
        }
        let plain = Number::parse_plain(text.into());
        if plain.is_none() && self.add_timestamp(text) {
            return Kind::Date;
        }
        if let Some(kind) = self.add_number(text, plain, origin, is_point_usual) {
            return kind;
        }
        let is_any_of = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
        if parse_special_float(text).is_some() {
            self.numbers.iter_mut().for_each(|summary| summary.needs_float = true);
            Kind::Number
        } else if origin != Origin::JsonString && is_any_of(&["true", "false"]) {
            Kind::Boolean
        } else if is_missing_marker(text) {
            Kind::MissingMarker
        } else {
            self.has_comma_list |= text.bytes().all(|byte| byte.is_ascii_digit() || byte == b',')
                && text.matches(',').count() > 1;
            Kind::Text
        }
    }

    fn add_timestamp(&mut self, text: &str) -> bool {
        // `1.10.26` and `10-20-30` are more often versions and codes.
        let Some(timestamp) = split_timestamp(text)
            .filter(|value| !value.has_short_year() || text.contains('/'))
            .filter(|value| self.is_year_first || !value.starts_with_zero_year())
        else {
            return false;
        };
        self.date_order = self.date_order.or_else(|| timestamp.find_date_order());
        self.has_time |= timestamp.time.is_some();
        self.has_offset |= timestamp.offset_seconds.is_some();
        self.has_nanoseconds |= timestamp.time.is_some_and(|time| time.nanosecond() % 1000 != 0);
        self.may_fail |= timestamp.needs_order() || self.has_nanoseconds;
        true
    }

    /// Returns `None` if `text` is no number.
    fn add_number(
        &mut self,
        text: &str,
        plain: Option<Number>,
        origin: Origin,
        is_point_usual: bool,
    ) -> Option<Kind> {
        // An earlier chunk may have proved a comma, under which `1.234` is a whole number.
        let reads_one_way = |number: &Number| {
            !number.has_point()
                || origin == Origin::JsonValue
                || self.decimal_mark == Some(DecimalMark::Point)
                    && number.get_fraction_digits().len() != GROUP_DIGITS
        };
        let is_plain = plain.is_some();
        if let Some(number) = plain.filter(reads_one_way) {
            let summary = NumberSummary::for_number(&number);
            self.has_point_proof |= summary.has_point;
            self.numbers.iter_mut().for_each(|total| total.merge_summary(summary));
            return Some(classify_number(&number, text, origin));
        }
        self.has_comma_proof = self.has_comma_proof || text.contains(',') && proves_decimal_comma(text);
        if text.as_bytes()[0].is_ascii_alphabetic() {
            return None;
        }
        self.decimal_mark = self.decimal_mark.or_else(|| find_decimal_mark(text, is_point_usual));
        self.has_point_proof =
            self.has_point_proof || find_decimal_mark(text, false) == Some(DecimalMark::Point);
        let mut kind = None;
        for mark in MARKS {
            if let Some(number) = Number::parse(text, mark) {
                self.numbers[mark as usize].merge_summary(NumberSummary::for_number(&number));
                kind = kind.or(Some(classify_number(&number, text, origin)));
            }
        }
        self.may_fail |= kind.is_some() && !(is_plain && self.decimal_mark == Some(DecimalMark::Point));
        kind
    }
}

fn classify_number(number: &Number, text: &str, origin: Origin) -> Kind {
    let resembles_code = || match number.get_exponent() {
        None => text.starts_with('+') || text.bytes().any(|byte| byte == b' '),
        Some(_) => !text.contains(['+', '-']),
    };
    match origin {
        Origin::Field if number.has_leading_zero() => Kind::Code,
        Origin::Field if !number.has_point() && resembles_code() => Kind::NumberOrCode,
        Origin::JsonString => Kind::Code,
        Origin::Field | Origin::JsonValue => Kind::Number,
    }
}

impl NumberSummary {
    pub fn for_number(number: &Number) -> Self {
        let integer = number.get_integer_digits();
        let fraction = number.get_fraction_digits();
        let needs_float = number.get_exponent().is_some();
        let has_other_digits = !needs_float
            && !number.survives_as_float(|value| format!("{value:e}"))
            && !number.survives_as_float(format_shortest_to_even);
        let is_inexact_integer = number.is_inexact_integer();
        Self {
            has_point: number.has_point(),
            has_negative: number.text.starts_with('-'),
            needs_float,
            exceeds_integer: !needs_float
                && integer.len() > EXACT_INTEGER_DIGITS
                && number.text.parse::<i64>().is_err(),
            exceeds_float: has_other_digits || is_inexact_integer,
            exceeds_long_float: is_inexact_integer
                || has_other_digits && !number.survives_as_float(|value| format!("{value:.16e}")),
            exceeds_serial_dates: !is_plausible_serial(number),
            integer_digit_count: integer.len(),
            fraction_digit_count: fraction.len(),
        }
    }

    pub fn merge_summary(&mut self, other: Self) {
        self.has_point |= other.has_point;
        self.has_negative |= other.has_negative;
        self.needs_float |= other.needs_float;
        self.exceeds_integer |= other.exceeds_integer;
        self.exceeds_float |= other.exceeds_float;
        self.exceeds_long_float |= other.exceeds_long_float;
        self.exceeds_serial_dates |= other.exceeds_serial_dates;
        self.integer_digit_count = self.integer_digit_count.max(other.integer_digit_count);
        self.fraction_digit_count = self.fraction_digit_count.max(other.fraction_digit_count);
    }
}
