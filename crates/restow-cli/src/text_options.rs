//! The options for reading CSV, TSV and JSON Lines.

use arrow::array::timezone::Tz;
use restow_input::{DateOrder, DecimalMark, SerialDates, TextOptions, TotalRow};

#[derive(clap::Args)]
#[command(next_help_heading = "CSV and JSON Lines")]
pub struct TextArguments {
    /// The field delimiter, or "tab" [default: a comma, semicolon, tab or |, by the first rows]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// The line of the column names [default: the first that is not a title]
    #[arg(long, value_name = "N")]
    header_line: Option<u64>,
    /// With point, 1,234 is 1234; with comma, it is 1.234 [default: by each column's other values]
    #[arg(long, value_name = "point|comma")]
    decimal_mark: Option<DecimalMark>,
    /// How to read a date such as 03/04/2026 [default: by each column's other values]
    #[arg(long, value_name = "dmy|mdy|ymd")]
    date_order: Option<DateOrder>,
    /// Read numbers such as 46052 as dates of this spreadsheet date system, or with none as numbers [default: fail]
    #[arg(long, value_name = "1900|1904|none")]
    serial_dates: Option<SerialDates>,
    /// The zone of timestamps without an offset, such as Europe/Berlin
    #[arg(long, value_name = "ZONE", value_parser = restow_types::parse_time_zone)]
    time_zone: Option<Tz>,
    /// Read TEXT as null, like an empty field; may be repeated
    #[arg(long = "null-value", value_name = "TEXT", allow_hyphen_values = true)]
    null_values: Vec<String>,
    /// Create the column NAME as TEXT instead of inferring its type; may be repeated
    #[arg(long = "text-column", value_name = "NAME", requires = "create")]
    text_columns: Vec<String>,
    /// What to do with a last row that is labelled "Total" [default: fail]
    #[arg(long, value_name = "skip|keep")]
    total_row: Option<TotalRow>,
    /// Skip the columns that the table lacks
    #[arg(long)]
    ignore_unknown_columns: bool,
    /// Give each field of a struct or a nested object its own column, such as gps_lat, in place of JSON
    #[arg(long)]
    flatten: bool,
    /// Read 007 as 7 in a numeric column
    #[arg(long)]
    allow_leading_zeros: bool,
}

impl TextArguments {
    pub fn to_options(&self) -> TextOptions {
        TextOptions {
            delimiter: self.delimiter,
            header_line: self.header_line,
            decimal_mark: self.decimal_mark,
            date_order: self.date_order,
            serial_dates: self.serial_dates,
            time_zone: self.time_zone,
            null_values: self.null_values.clone(),
            text_columns: self.text_columns.clone(),
            total_row: self.total_row,
            ignore_unknown_columns: self.ignore_unknown_columns,
            flatten: self.flatten,
            allow_leading_zeros: self.allow_leading_zeros,
        }
    }
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [delimiter] => Ok(*delimiter),
        _ => Err("expected one ASCII character, or tab"),
    }
}
