//! `SHOW CREATE TABLE`.

use std::time::Duration;

use restow_types::table::TableOptions;
use restow_types::{Column, ColumnType, LogicalType};

use crate::expansion::templates::quote_identifier;
use crate::query::QueryTable;

/// Returns a statement that creates an empty table with the same columns and options.
pub(crate) fn format_table_definition(table: &QueryTable) -> String {
    let format_column = |column: &Column| {
        let type_name = match &column.logical_type {
            None => format_type(&column.column_type),
            Some(LogicalType::Json) => "JSON".to_owned(),
            Some(LogicalType::Array(element_type)) => format_type(element_type) + "[]",
        };
        format!("  {} {type_name}", quote_identifier(&column.name))
    };
    let columns = Vec::from_iter(table.get_schema().columns.iter().map(format_column)).join(",\n");
    let options = table.reader.get_options();
    let defaults = TableOptions::default();
    let settings = [
        (options.container_rows != defaults.container_rows)
            .then(|| format!("container_rows = {}", options.container_rows)),
        (options.write_streams != defaults.write_streams)
            .then(|| format!("write_streams = {}", options.write_streams)),
        options
            .retention_ms
            .map(|ms| format!("retention = '{}'", humantime::format_duration(Duration::from_millis(ms)))),
    ];
    let settings = Vec::from_iter(settings.into_iter().flatten()).join(", ");
    let clause = if settings.is_empty() { settings } else { format!(" WITH ({settings})") };
    format!("CREATE TABLE {} (\n{columns}\n){clause}", quote_identifier(&table.name))
}

/// SQL has no syntax for the zone of a column, so a comment names it.
fn format_type(column_type: &ColumnType) -> String {
    use ColumnType::*;
    let name = match column_type {
        Boolean => "BOOLEAN",
        Int8 => "TINYINT",
        Int16 => "SMALLINT",
        Int32 => "INT",
        Int64 => "BIGINT",
        UInt8 => "TINYINT UNSIGNED",
        UInt16 => "SMALLINT UNSIGNED",
        UInt32 => "INT UNSIGNED",
        UInt64 => "BIGINT UNSIGNED",
        Float32 => "REAL",
        Float64 => "DOUBLE",
        String => "TEXT",
        Binary => "BYTEA",
        Date => "DATE",
        Decimal { precision, scale } => return format!("DECIMAL({precision}, {scale})"),
        Timestamp { unit, time_zone } => {
            let precision = 9 - restow_types::get_nanoseconds_per_unit(*unit).ilog10();
            return match time_zone.as_deref() {
                None => format!("TIMESTAMP({precision})"),
                Some(zone) if crate::time_zone::is_utc(zone) => format!("TIMESTAMPTZ({precision})"),
                Some(zone) => format!("TIMESTAMPTZ({precision}) /* {} */", zone.replace('*', "")),
            };
        }
    };
    name.to_owned()
}
