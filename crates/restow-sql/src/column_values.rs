//! Converts the values that a statement stores to the type of their column.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use restow_nested::{convert_elements, encode_as_json, validate_documents};
use restow_types::{Column, LogicalType, Result, find_list_item};

use crate::SessionZone;
use crate::general::cast_values;

/// Converts as `CAST` does. The result has the type of [`Column::to_arrow`].
pub fn convert_to_column(values: &ArrayRef, column: &Column, zone: Option<&SessionZone>) -> Result<ArrayRef> {
    match &column.logical_type {
        None => cast_values(values, &column.column_type.to_arrow(), zone),
        Some(LogicalType::Json) => {
            let documents = match values.data_type().is_nested() {
                true => Arc::new(encode_as_json(values)?),
                false => cast_values(values, &DataType::Utf8, zone)?,
            };
            validate_documents(documents.as_string()).map(|()| documents)
        }
        Some(LogicalType::Array(element_type)) => {
            let is_text = values.data_type().is_string() || values.data_type().is_null();
            let lists = match find_list_item(values.data_type()) {
                None if is_text => &cast_values(values, &DataType::new_list(DataType::Utf8, true), zone)?,
                _ => values,
            };
            Ok(Arc::new(convert_elements(lists, |elements| {
                cast_values(elements, &element_type.to_arrow(), zone)
            })?))
        }
    }
}
