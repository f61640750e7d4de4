//! Chooses the column types of a new table, such that every value of the file survives.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, TimeUnit};
use restow_types::{Error, LogicalType, Result, TableSchema};

use super::profile::{ColumnProfile, Kind, KindSummary, NumberSummary, Profile};
use super::serial_dates::is_date_name;
use crate::{SerialDates, TextOptions};

const TYPED_KINDS: [(Kind, &str); 3] =
    [(Kind::Number, "numbers"), (Kind::Date, "dates"), (Kind::Boolean, "booleans")];

/// Appends to `notes` why a column that mostly holds numbers, dates or booleans is text.
pub(crate) fn infer_columns(
    profile: &Profile,
    options: &TextOptions,
    notes: &mut Vec<String>,
) -> Result<TableSchema> {
    let mut fields = Vec::new();
    for column in profile.columns.iter().filter(|column| !column.name.is_empty()) {
        if column.is_quoted {
            notes.push(format!(
                "column {:?} is text because its numbers are quoted and other numbers are not",
                column.name
            ));
        }
        if let Some(logical_type) = column.infer_logical_type().filter(|_| !column.is_declared_text(options))
        {
            fields.push(logical_type.create_field(&column.name));
            continue;
        }
        let data_type = match column.is_declared_text(options) {
            true => DataType::Utf8,
            false => column.resolve_ambiguous_kinds(profile.is_point_usual)?.infer_type(options, notes)?,
        };
        fields.push(Field::new(&column.name, data_type, true));
    }
    TableSchema::from_arrow(&Schema::new(fields))
}

impl Profile {
    /// Applies to the profile of one file. A row of units would otherwise turn every column into text.
    pub fn check_second_header(&self, options: &TextOptions) -> Result<()> {
        let columns = self.columns.iter();
        check_labels(
            columns.filter(|column| !column.name.is_empty() && !column.is_declared_text(options)).collect(),
        )
    }
}

fn check_labels(columns: Vec<&ColumnProfile>) -> Result<()> {
    let has_one_label = |column: &&ColumnProfile| {
        let label = column.get_kind(Kind::Text);
        let follows_label =
            |kind: Kind| column.get_kind(kind).count > 1 && column.get_kind(kind).line > label.line;
        label.count == 1 && TYPED_KINDS.iter().any(|(kind, _)| follows_label(*kind))
    };
    let labelled: Vec<_> = columns.iter().copied().filter(has_one_label).collect();
    let has_other_label = |line| labelled[1..].iter().any(|column| column.get_kind(Kind::Text).line == line);
    let is_only_value = |line| {
        let summaries = columns.iter().flat_map(|column| &column.kinds);
        columns.len() > 1
            && summaries.filter(|summary| summary.count > 0 && summary.line <= line).count() == 1
    };
    match labelled.first().map(|first| (first, first.get_kind(Kind::Text).line)) {
        Some((first, line)) if has_other_label(line) || is_only_value(line) => {
            let KindSummary { line, example, .. } = first.get_kind(Kind::Text);
            Err(Error::invalid_input(format!(
                "line {line}, column {:?}: the row has labels such as {example:?} where later rows have values; \
                 remove it if it holds units, pass --header-line {line} if it holds the column names, or pass \
                 --text-column for each such column",
                first.name
            )))
        }
        _ => Ok(()),
    }
}

impl ColumnProfile {
    fn is_declared_text(&self, options: &TextOptions) -> bool {
        self.is_quoted || options.text_columns.iter().any(|name| self.name.eq_ignore_ascii_case(name))
    }

    /// Returns `None` unless every value is an object or an array.
    fn infer_logical_type(&self) -> Option<LogicalType> {
        let value_count: u64 = self.kinds.iter().map(|summary| summary.count).sum();
        self.nested.infer_type().filter(|_| value_count > 0 && self.nested.value_count == value_count)
    }

    fn get_kind(&self, kind: Kind) -> &KindSummary {
        &self.kinds[kind as usize]
    }

    /// Counts the values that may be numbers or codes as what the column's other values show them to be.
    fn resolve_ambiguous_kinds(&self, is_point_usual: bool) -> Result<Self> {
        let mut column = self.clone();
        let numbers = self.summarize_numbers();
        if numbers.has_point || numbers.has_negative {
            column.merge_kinds(Kind::NumberOrCode, Kind::Number);
        }
        let dotted = self.get_kind(Kind::DottedDigits);
        let is_text = [Kind::Code, Kind::Text].iter().any(|kind| self.get_kind(*kind).count > 0);
        if numbers.has_point || !is_point_usual && self.has_non_address {
            column.merge_kinds(Kind::DottedDigits, Kind::Number);
        } else if dotted.count > 0 && self.has_non_address && !is_text {
            return Err(Error::invalid_input(format!(
                "{}, column {1:?}: {2:?} may be a code or a number with points between its thousands; pass \
                 --text-column {1:?} or --decimal-mark comma",
                dotted.describe_location(),
                self.name,
                dotted.example
            )));
        }
        Ok(column)
    }

    fn merge_kinds(&mut self, source: Kind, target: Kind) {
        let source = std::mem::take(&mut self.kinds[source as usize]);
        self.kinds[target as usize].merge_summary(source);
    }

    fn infer_type(&self, options: &TextOptions, notes: &mut Vec<String>) -> Result<DataType> {
        let value_count: u64 = self.kinds.iter().map(|summary| summary.count).sum();
        let marker = self.get_kind(Kind::MissingMarker);
        let is_majority = |kind: Kind| self.get_kind(kind).count * 2 > value_count - marker.count;
        let Some((kind, kind_name)) = TYPED_KINDS.into_iter().find(|(kind, _)| is_majority(*kind)) else {
            if value_count == 0 {
                notes.push(format!("column {:?} is text because it has no values", self.name));
            }
            return Ok(DataType::Utf8);
        };
        let is_outlier = |(index, summary): &(usize, &KindSummary)| {
            summary.count > 0 && ![kind as usize, Kind::MissingMarker as usize].contains(index)
        };
        if let Some((_, outlier)) =
            self.kinds.iter().enumerate().filter(is_outlier).min_by_key(|(_, summary)| summary.line)
        {
            notes.push(format!(
                "column {:?} is text although most of its values are {kind_name}, because {} has {:?}",
                self.name,
                outlier.describe_location(),
                outlier.example
            ));
            return Ok(DataType::Utf8);
        }
        if marker.count > 0 {
            return Err(Error::invalid_input(format!(
                "{}, column {1:?}: found {2:?} among {kind_name}; pass --null-value {2:?} to read it as null, \
                 or --text-column {1:?} to store the column as text",
                marker.describe_location(),
                self.name,
                marker.example
            )));
        }
        Ok(match kind {
            Kind::Number => self.infer_number_type(options)?,
            Kind::Date => self.infer_date_type(self.has_time, options),
            _ => DataType::Boolean,
        })
    }

    fn infer_number_type(&self, options: &TextOptions) -> Result<DataType> {
        let numbers = self.summarize_numbers();
        let may_be_dates = !numbers.exceeds_serial_dates && !numbers.needs_float && is_date_name(&self.name);
        match options.serial_dates {
            None if may_be_dates => {
                let first = self.get_kind(Kind::Number);
                Err(Error::invalid_input(format!(
                    "{}, column {:?}: {:?} is ambiguous, because the column's name and all its \
                     values fit spreadsheet serial dates; pass --serial-dates 1900 (or 1904, for a workbook in \
                     that date system) to read dates, or --serial-dates none to read numbers",
                    first.describe_location(),
                    self.name,
                    first.example
                )))
            }
            Some(SerialDates::Since1900 | SerialDates::Since1904) if may_be_dates => {
                Ok(self.infer_date_type(numbers.has_point, options))
            }
            _ => Ok(numbers.infer_type()),
        }
    }

    fn infer_date_type(&self, has_time: bool, options: &TextOptions) -> DataType {
        if !has_time {
            return DataType::Date32;
        }
        let unit = if self.has_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
        let zone = options.time_zone.map(|zone| zone.to_string().into());
        DataType::Timestamp(unit, zone.or_else(|| self.has_offset.then(|| "UTC".into())))
    }
}

impl NumberSummary {
    pub(super) fn infer_type(&self) -> DataType {
        let digit_count = self.integer_digit_count + self.fraction_digit_count;
        match (self.has_point || self.needs_float, self.exceeds_integer, self.exceeds_float) {
            (false, false, _) => DataType::Int64,
            (true, _, false) => DataType::Float64,
            (true, _, true) if !self.needs_float && digit_count <= DECIMAL128_MAX_PRECISION.into() => {
                DataType::Decimal128(DECIMAL128_MAX_PRECISION, self.fraction_digit_count as i8)
            }
            (true, _, true) if !self.exceeds_long_float => DataType::Float64,
            _ => DataType::Utf8,
        }
    }
}
