//! Why a value cannot be stored in its column, and what the user can do about it.

use restow_types::{Column, ColumnType, LogicalType};

use crate::{DateOrder, DecimalMark};

#[derive(Clone, Copy)]
pub(super) enum ValueError {
    Malformed,
    InvalidJson,
    InvalidArray,
    Inexact,
    LeadingZero,
    RoundedBySpreadsheet,
    AmbiguousNumber,
    MixedDecimalMarks,
    OtherDecimalMark(DecimalMark),
    AmbiguousDate,
    AmbiguousNamedMonth,
    NoSuchDate(DateOrder),
    SerialDate,
    UnexpectedOffset,
    MissingOffset,
    ClockChange,
}

impl ValueError {
    /// Returns whether another value of the column might settle how this one reads.
    pub fn is_ambiguity(self) -> bool {
        matches!(self, Self::AmbiguousNumber | Self::AmbiguousDate)
    }

    pub fn describe_cause(self, text: &str, column: &Column) -> String {
        let document = text;
        let text = format!("{:?}", text.chars().take(80).collect::<String>());
        let column_type = match &column.logical_type {
            Some(LogicalType::Array(element_type)) => element_type,
            _ => &column.column_type,
        };
        match self {
            Self::InvalidJson => {
                let cause = restow_nested::validate_json(document).err().map(|error| error.message);
                format!("{text} is {}; correct it, or create the column as TEXT", cause.unwrap_or_default())
            }
            Self::InvalidArray => {
                format!("cannot parse {text} as an array of one dimension; write it like [1, 2] or {{1,2}}")
            }
            Self::Malformed if column.is_array() => {
                format!("cannot parse an element of {text} as {column_type}")
            }
            Self::Malformed => {
                let example = match column_type {
                    ColumnType::Boolean => "true",
                    ColumnType::Binary => "hexadecimal 00ff",
                    ColumnType::Date => "2026-01-30",
                    ColumnType::Timestamp { .. } => "2026-01-30 08:15:00",
                    _ => "1234",
                };
                format!(
                    "cannot parse {text} as {column_type}; write it like {example}, or pass --null-value {text} to \
                     read it as null"
                )
            }
            Self::Inexact => format!(
                "{text} does not fit the type {column_type} without loss; correct it, or create the table with a \
                 wider type"
            ),
            Self::LeadingZero => format!(
                "{text} would lose its leading zeros in the type {column_type}; create the column as TEXT, or pass \
                 --allow-leading-zeros"
            ),
            Self::RoundedBySpreadsheet => format!(
                "{text} has fewer digits than the number that it stands for, as when a spreadsheet rounds an id; \
                 export the column as text, or write all digits"
            ),
            Self::AmbiguousNumber => format!(
                "{text} is ambiguous, because no value in the column shows whether its mark separates thousands or \
                 decimals; pass --decimal-mark point or --decimal-mark comma"
            ),
            Self::MixedDecimalMarks => format!(
                "{text} is ambiguous, because the directory has files with different delimiters and decimal marks; \
                 append them separately, or pass --decimal-mark if one holds for all"
            ),
            Self::OtherDecimalMark(mark) => format!(
                "{text} does not fit the column's decimal {}; write the column in one style, or pass --decimal-mark",
                if mark == DecimalMark::Point { "point" } else { "comma" }
            ),
            Self::AmbiguousDate => format!(
                "{text} is ambiguous, because the file does not show the order of day, month and year; pass \
                 --date-order dmy, mdy or ymd"
            ),
            Self::AmbiguousNamedMonth => format!(
                "{text} is ambiguous with --date-order ymd, because a month's name usually follows the day; write \
                 the years with four digits, as in 2026-01-30, or load the column as text with --text-column"
            ),
            Self::NoSuchDate(order) => format!(
                "{text} is not a date in the column's order, which is {} first; correct it, or pass --date-order",
                ["day", "month", "year"][order as usize]
            ),
            Self::SerialDate => format!(
                "{text} is a number, such as a spreadsheet's serial date; pass --serial-dates 1900 (or 1904, for a \
                 workbook in that date system), or write it like 2026-01-30"
            ),
            Self::UnexpectedOffset => {
                format!(
                    "{text} has an offset and the column has no time zone; create the column as TIMESTAMPTZ"
                )
            }
            Self::MissingOffset => {
                format!("{text} has no offset and the column has the type {column_type}; pass --time-zone")
            }
            Self::ClockChange => {
                format!("{text} is skipped or repeated by a clock change in the --time-zone; add its offset")
            }
        }
    }
}
