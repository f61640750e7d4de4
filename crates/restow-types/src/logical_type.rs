//! The types that a column has for its users, on top of the [`ColumnType`] that blocks store.

use std::fmt;

use arrow::datatypes::{DataType, Field, FieldRef};
use serde::{Deserialize, Serialize};

use crate::ColumnType;

const EXTENSION_NAME_KEY: &str = "ARROW:extension:name";
const EXTENSION_METADATA_KEY: &str = "ARROW:extension:metadata";
const JSON_EXTENSION_NAME: &str = "arrow.json";

/// The crate restow-nested converts the values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogicalType {
    /// Valid JSON text, as it was appended.
    Json,
    /// One dimension of nullable elements of this type.
    Array(ColumnType),
}

impl LogicalType {
    /// Returns `None` unless `field` is marked as JSON, or is a list of a column type.
    pub fn from_arrow(field: &Field) -> Option<Self> {
        match find_list_item(field.data_type()) {
            Some(item) => ColumnType::from_arrow(item.data_type()).map(Self::Array),
            None => (field.extension_type_name() == Some(JSON_EXTENSION_NAME)
                && ColumnType::from_arrow(field.data_type()) == Some(ColumnType::String))
            .then_some(Self::Json),
        }
    }

    pub fn create_field(&self, name: &str) -> Field {
        match self {
            Self::Json => {
                let entries = [(EXTENSION_NAME_KEY, JSON_EXTENSION_NAME), (EXTENSION_METADATA_KEY, "")];
                let metadata = entries.map(|(key, value)| (key.to_owned(), value.to_owned()));
                Field::new(name, DataType::Utf8, true)
                    .with_metadata(std::collections::HashMap::from(metadata))
            }
            Self::Array(element_type) => {
                Field::new(name, DataType::new_list(element_type.to_arrow(), true), true)
            }
        }
    }

    pub fn get_stored_type(&self) -> ColumnType {
        match self {
            Self::Json => ColumnType::String,
            Self::Array(_) => ColumnType::Binary,
        }
    }
}

impl fmt::Display for LogicalType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Json => formatter.write_str("JSON"),
            Self::Array(element_type) => write!(formatter, "List({element_type})"),
        }
    }
}

pub fn is_json_field(field: &Field) -> bool {
    LogicalType::from_arrow(field) == Some(LogicalType::Json)
}

/// Returns the field of the elements, if `data_type` is any of Arrow's list types.
pub fn find_list_item(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView};
    match data_type {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            Some(item)
        }
        _ => None,
    }
}
