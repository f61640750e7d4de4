//! Writes CSV and TSV in which null differs from an empty string, and text cannot become a spreadsheet formula.
//!
//! Arrow's writer has one quoting rule for all fields, so it writes the first two alike.

use std::borrow::Cow;
use std::io::Write;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use restow_nested::encode_as_json;

use super::destination::Writer;

/// A spreadsheet that expects another delimiter splits a field at these, and ignores the quotes around it.
const SEPARATORS: [char; 5] = [',', ';', '\t', '\n', '\r'];

pub struct CsvWriter {
    pub writer: Writer,
    pub delimiter: u8,
    pub escapes_formulas: bool,
}

impl CsvWriter {
    pub fn write_header(&mut self, schema: &Schema) -> Result<(), ArrowError> {
        for (index, field) in schema.fields().iter().enumerate() {
            self.write_text(field.name())?;
            self.end_field(index + 1 == schema.fields().len())?;
        }
        Ok(())
    }

    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        let options = FormatOptions::new().with_display_error(false);
        let convert_nested = |column: &ArrayRef| match column.data_type().is_nested() {
            true => Ok(Arc::new(encode_as_json(column)?) as _),
            false => Ok(column.clone()),
        };
        let arrays: Vec<_> = batch.columns().iter().map(convert_nested).collect::<Result<_, ArrowError>>()?;
        let mut columns = Vec::new();
        for column in &arrays {
            let formatter = ArrayFormatter::try_new(column, &options)?;
            columns.push((formatter, column.logical_nulls(), is_text(column.data_type())));
        }
        let mut field = String::new();
        for row in 0..batch.num_rows() {
            for (index, (formatter, nulls, is_text)) in columns.iter().enumerate() {
                if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                    field.clear();
                    formatter.value(row).write(&mut field)?;
                    if *is_text { self.write_text(&field)? } else { self.write_field(&field)? }
                } else if columns.len() == 1 && !is_text && !batch.column(0).data_type().is_binary() {
                    // Many readers skip an empty line, and this type has no empty value.
                    self.write_field("")?;
                }
                self.end_field(index + 1 == columns.len())?;
            }
        }
        Ok(self.writer.flush()?)
    }

    fn write_text(&mut self, text: &str) -> std::io::Result<()> {
        let text =
            if self.escapes_formulas { escape_formulas(text, self.delimiter.into()) } else { text.into() };
        self.write_field(&text)
    }

    fn write_field(&mut self, field: &str) -> std::io::Result<()> {
        let is_special = |byte: u8| byte == self.delimiter || matches!(byte, b'"' | b'\n' | b'\r');
        // Readers trim the spaces around an unquoted field.
        if field.is_empty() || field.trim_ascii().len() < field.len() || field.bytes().any(is_special) {
            write!(self.writer, "\"{}\"", field.replace('"', "\"\""))
        } else {
            self.writer.write_all(field.as_bytes())
        }
    }

    fn end_field(&mut self, is_last: bool) -> std::io::Result<()> {
        self.writer.write_all(&[if is_last { b'\n' } else { self.delimiter }])
    }
}

fn is_text(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_text(values),
        data_type => data_type.is_string(),
    }
}

/// Puts an apostrophe before each part of `text` that a spreadsheet could evaluate, even in quotes.
fn escape_formulas(text: &str, delimiter: char) -> Cow<'_, str> {
    let is_signed_number =
        text.starts_with(['+', '-']) && text[1..].bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    if is_signed_number || !text.bytes().any(|byte| matches!(byte, b'=' | b'@' | b'+' | b'-')) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len() + 1);
    for part in text.split_inclusive(|character| character != delimiter && SEPARATORS.contains(&character)) {
        // Only the first part can start with separators that are whitespace to a reader that does not split at them.
        let searched = if escaped.is_empty() { text } else { part };
        let content =
            searched.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
        if content.starts_with(['=', '@', '+', '-']) {
            escaped.push('\'');
        }
        escaped.push_str(part);
    }
    escaped.into()
}
