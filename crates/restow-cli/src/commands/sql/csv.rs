//! Prepares a batch for CSV: nested values become text, and text cannot become a spreadsheet formula.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

pub fn prepare_batch(batch: &RecordBatch, escapes_formulas: bool) -> Result<RecordBatch, ArrowError> {
    let mut columns: Vec<(Cow<str>, ArrayRef)> = Vec::new();
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let is_text = match field.data_type() {
            DataType::Dictionary(_, values) => values.is_string(),
            data_type => data_type.is_string() || data_type.is_nested(),
        };
        let mut column = if is_text { cast(column, &DataType::Utf8)? } else { column.clone() };
        if let Some(texts) = column.as_string_opt::<i32>()
            && escapes_formulas
            && texts.iter().flatten().any(is_formula)
        {
            column = Arc::new(StringArray::from_iter(texts.iter().map(|text| text.map(escape_formula))));
        }
        columns.push((
            if escapes_formulas { escape_formula(field.name()) } else { field.name().into() },
            column,
        ));
    }
    RecordBatch::try_from_iter(columns)
}

/// A spreadsheet evaluates a field with such a start, even in quotes. A signed number is harmless.
fn is_formula(text: &str) -> bool {
    match text.trim_ascii_start().as_bytes() {
        [b'=' | b'@', ..] => true,
        [b'+' | b'-', rest @ ..] => !rest.iter().all(|byte| byte.is_ascii_digit() || *byte == b'.'),
        _ => false,
    }
}

fn escape_formula(text: &str) -> Cow<'_, str> {
    if is_formula(text) { format!("'{text}").into() } else { text.into() }
}
