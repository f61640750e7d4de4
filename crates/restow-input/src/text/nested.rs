//! The values of JSON and array columns in text files.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray, NullBufferBuilder};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use restow_nested::{quote_special_floats, split_array, validate_json, visit_members};
use restow_types::{ColumnType, LogicalType, Result};

use super::numbers::Number;
use super::profile::NumberSummary;
use super::records::{Cell, Origin};
use super::value_error::ValueError;
use super::values::ScalarBuilder;

/// Summarizes the objects and arrays of one column of JSON Lines.
#[derive(Clone, Copy, Default)]
pub(super) struct NestedProfile {
    pub value_count: u64,
    /// Whether a value is an object, or contains one or another array.
    needs_json: bool,
    /// Whether a value is nested too deeply for a JSON column, or has half of a surrogate pair.
    needs_text: bool,
    has_strings: bool,
    has_booleans: bool,
    numbers: Option<NumberSummary>,
}

/// The offsets and nulls of arrays, whose elements go to a [`ScalarBuilder`].
#[derive(Default)]
pub(super) struct ArrayShapes {
    lengths: Vec<usize>,
    validity: Vec<bool>,
}

impl NestedProfile {
    /// `json` is an object or an array.
    pub fn add_value(&mut self, json: &str) {
        self.value_count += 1;
        match convert_to_json(Cell { text: json, origin: Origin::JsonValue }) {
            Err(_) => self.needs_text = true,
            Ok(_) if self.needs_json || json.starts_with('{') => self.needs_json = true,
            Ok(Cow::Borrowed(json)) => _ = visit_members(json, |_| true, |element| self.add_element(element)),
            // It has a special float, which a string of the same spelling must not be taken for.
            Ok(Cow::Owned(_)) => {
                let plain = json.replace("NaN", "0e0").replace("Infinity", "0e0");
                _ = visit_members(&plain, |_| true, |element| self.add_element(element));
            }
        }
    }

    fn add_element(&mut self, element: &str) {
        match element.as_bytes()[0] {
            b'n' => {}
            b'"' => self.has_strings = true,
            b't' | b'f' => self.has_booleans = true,
            _ => match Number::parse_plain(element.into()) {
                Some(number) => {
                    self.numbers.get_or_insert_default().merge_summary(NumberSummary::for_number(&number))
                }
                None => self.needs_json = true,
            },
        }
    }

    pub fn merge_profile(&mut self, other: Self) {
        self.value_count += other.value_count;
        self.needs_json |= other.needs_json;
        self.needs_text |= other.needs_text;
        self.has_strings |= other.has_strings;
        self.has_booleans |= other.has_booleans;
        other.numbers.inspect(|numbers| self.numbers.get_or_insert_default().merge_summary(*numbers));
    }

    /// Arrays whose elements are of one kind give an array column. Returns `None` for text.
    pub fn infer_type(&self) -> Option<LogicalType> {
        let element_type = match (self.has_strings, self.has_booleans, self.numbers) {
            _ if self.needs_text => return None,
            _ if self.needs_json => None,
            (_, false, None) => Some(ColumnType::String),
            (false, true, None) => Some(ColumnType::Boolean),
            (false, false, Some(numbers)) => Some(numbers.infer_type())
                .filter(DataType::is_numeric)
                .and_then(|it| ColumnType::from_arrow(&it)),
            _ => None,
        };
        Some(element_type.map_or(LogicalType::Json, LogicalType::Array))
    }
}

/// Returns the document that `cell` stands for in a JSON column.
pub(super) fn convert_to_json(cell: Cell<'_>) -> Result<Cow<'_, str>, ValueError> {
    if cell.origin == Origin::JsonString {
        return Ok(serde_json::Value::from(cell.text).to_string().into());
    }
    if validate_json(cell.text).is_ok() {
        return Ok(cell.text.into());
    }
    let quoted = quote_special_floats(cell.text);
    validate_json(&quoted).map(|()| quoted.into()).map_err(|_| ValueError::InvalidJson)
}

impl ArrayShapes {
    pub fn add_null(&mut self) {
        self.lengths.push(0);
        self.validity.push(false);
    }

    pub fn add_array(&mut self, text: &str, builder: &mut ScalarBuilder) -> Result<(), ValueError> {
        let elements = split_array(text).ok_or(ValueError::InvalidArray)?;
        for element in &elements {
            builder.add_element(element.as_deref())?;
        }
        self.lengths.push(elements.len());
        self.validity.push(true);
        Ok(())
    }

    pub fn finish_array(self, elements: ArrayRef) -> Result<ArrayRef> {
        let mut nulls = NullBufferBuilder::new(self.validity.len());
        nulls.append_slice(&self.validity);
        let field = Field::new_list_field(elements.data_type().clone(), true).into();
        Ok(Arc::new(ListArray::try_new(
            field,
            OffsetBuffer::from_lengths(self.lengths),
            elements,
            nulls.finish(),
        )?))
    }
}
