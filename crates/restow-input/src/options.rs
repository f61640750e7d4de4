//! The options that settle what a text file leaves open. Error messages name them as command line options.

use std::str::FromStr;

use arrow::array::timezone::Tz;

#[derive(Clone, Debug, Default)]
pub struct TextOptions {
    /// The field delimiter, an ASCII character. The default is a comma, semicolon, tab or `|`, by the first rows.
    pub delimiter: Option<u8>,
    /// The line of the column names, counted from 1. The default is the first line that is not a title.
    pub header_line: Option<u64>,
    /// The default is taken from each column's unambiguous values.
    pub decimal_mark: Option<DecimalMark>,
    /// The default is taken from each column's unambiguous values.
    pub date_order: Option<DateOrder>,
    /// How numbers in a column of dates are read. The default is an error.
    pub serial_dates: Option<SerialDates>,
    /// The zone of timestamps without an offset. The default is UTC.
    pub time_zone: Option<Tz>,
    /// Values that are read as null, besides an empty field.
    pub null_values: Vec<String>,
    /// Columns whose type is text instead of being inferred.
    pub text_columns: Vec<String>,
    /// What to do with a last row that is labelled as a total. The default is an error.
    pub total_row: Option<TotalRow>,
    /// Skips the file's columns that the table lacks.
    pub ignore_unknown_columns: bool,
    /// Gives each field of a struct or a nested object its own column, such as `gps_lat`, in place of one JSON column.
    pub flatten: bool,
    /// Reads `007` as 7 in a numeric column.
    pub allow_leading_zeros: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    YearFirst,
}

/// The date system of a spreadsheet that has saved its dates as numbers of days.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SerialDates {
    Since1900,
    Since1904,
    /// No number is a date.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TotalRow {
    Skip,
    Keep,
}

impl FromStr for DecimalMark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("expected point or comma"),
        }
    }
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "dmy" => Ok(Self::DayFirst),
            "mdy" => Ok(Self::MonthFirst),
            "ymd" => Ok(Self::YearFirst),
            _ => Err("expected dmy, mdy or ymd"),
        }
    }
}

impl FromStr for SerialDates {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "1900" => Ok(Self::Since1900),
            "1904" => Ok(Self::Since1904),
            "none" => Ok(Self::None),
            _ => Err("expected 1900, 1904 or none"),
        }
    }
}

impl FromStr for TotalRow {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "skip" => Ok(Self::Skip),
            "keep" => Ok(Self::Keep),
            _ => Err("expected skip or keep"),
        }
    }
}
