//! Table schemas and their mapping to Arrow.

use std::collections::HashSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::{self, DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use crate::added_fields::is_before_v4;
use crate::{ColumnId, Error, LogicalType, Result, deserialize_since_v4};

pub const ROW_ID_COLUMN_NAME: &str = "_row_id";
pub const MAX_COLUMN_COUNT: usize = 1024;
pub const MAX_COLUMN_NAME_BYTES: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeUnit {
    Second,
    Millisecond,
    Microsecond,
    Nanosecond,
}

impl From<TimeUnit> for datatypes::TimeUnit {
    fn from(unit: TimeUnit) -> Self {
        match unit {
            TimeUnit::Second => Self::Second,
            TimeUnit::Millisecond => Self::Millisecond,
            TimeUnit::Microsecond => Self::Microsecond,
            TimeUnit::Nanosecond => Self::Nanosecond,
        }
    }
}

pub fn get_nanoseconds_per_unit(unit: impl Into<datatypes::TimeUnit>) -> i64 {
    match unit.into() {
        datatypes::TimeUnit::Second => 1_000_000_000,
        datatypes::TimeUnit::Millisecond => 1_000_000,
        datatypes::TimeUnit::Microsecond => 1_000,
        datatypes::TimeUnit::Nanosecond => 1,
    }
}

/// The type in which blocks store a column. Every column is nullable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    Boolean,
    Int8,
    Int16,
    Int32,
    Int64,
    UInt8,
    UInt16,
    UInt32,
    UInt64,
    Float32,
    Float64,
    Decimal { precision: u8, scale: i8 },
    String,
    Binary,
    Date,
    Timestamp { unit: TimeUnit, time_zone: Option<Arc<str>> },
}

impl ColumnType {
    /// Returns the type that stores `data_type` without loss, or `None` if there is none.
    pub fn from_arrow(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Int8 => Self::Int8,
            DataType::Int16 => Self::Int16,
            DataType::Int32 => Self::Int32,
            DataType::Int64 => Self::Int64,
            DataType::UInt8 => Self::UInt8,
            DataType::UInt16 => Self::UInt16,
            DataType::UInt32 => Self::UInt32,
            DataType::UInt64 => Self::UInt64,
            DataType::Float16 | DataType::Float32 => Self::Float32,
            DataType::Float64 => Self::Float64,
            DataType::Decimal32(precision, scale)
            | DataType::Decimal64(precision, scale)
            | DataType::Decimal128(precision, scale)
            | DataType::Decimal256(precision @ ..=38, scale) => {
                Self::Decimal { precision: *precision, scale: *scale }
            }
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Self::String,
            DataType::Binary
            | DataType::LargeBinary
            | DataType::BinaryView
            | DataType::FixedSizeBinary(_) => Self::Binary,
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Timestamp(unit, time_zone) => {
                let unit = match unit {
                    datatypes::TimeUnit::Second => TimeUnit::Second,
                    datatypes::TimeUnit::Millisecond => TimeUnit::Millisecond,
                    datatypes::TimeUnit::Microsecond => TimeUnit::Microsecond,
                    datatypes::TimeUnit::Nanosecond => TimeUnit::Nanosecond,
                };
                Self::Timestamp { unit, time_zone: time_zone.clone() }
            }
            DataType::Dictionary(_, values) => return Self::from_arrow(values),
            DataType::RunEndEncoded(_, values) => return Self::from_arrow(values.data_type()),
            _ => return None,
        })
    }

    /// Returns the Arrow type in which blocks are written and read.
    pub fn to_arrow(&self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Int8 => DataType::Int8,
            Self::Int16 => DataType::Int16,
            Self::Int32 => DataType::Int32,
            Self::Int64 => DataType::Int64,
            Self::UInt8 => DataType::UInt8,
            Self::UInt16 => DataType::UInt16,
            Self::UInt32 => DataType::UInt32,
            Self::UInt64 => DataType::UInt64,
            Self::Float32 => DataType::Float32,
            Self::Float64 => DataType::Float64,
            Self::Decimal { precision, scale } => DataType::Decimal128(*precision, *scale),
            Self::String => DataType::Utf8,
            Self::Binary => DataType::Binary,
            Self::Date => DataType::Date32,
            Self::Timestamp { unit, time_zone } => DataType::Timestamp((*unit).into(), time_zone.clone()),
        }
    }

    /// Returns the range of a type that is stored as an integer, in its stored units: a decimal's is unscaled.
    #[inline]
    pub fn get_integer_range(&self) -> Option<RangeInclusive<i128>> {
        Some(match self {
            Self::Int8 => i8::MIN.into()..=i8::MAX.into(),
            Self::Int16 => i16::MIN.into()..=i16::MAX.into(),
            Self::Int32 | Self::Date => i32::MIN.into()..=i32::MAX.into(),
            Self::Int64 | Self::Timestamp { .. } => i64::MIN.into()..=i64::MAX.into(),
            Self::UInt8 => 0..=u8::MAX.into(),
            Self::UInt16 => 0..=u16::MAX.into(),
            Self::UInt32 => 0..=u32::MAX.into(),
            Self::UInt64 => 0..=u64::MAX.into(),
            Self::Decimal { precision, .. } => {
                let max = 10i128.checked_pow((*precision).into())? - 1;
                -max..=max
            }
            _ => return None,
        })
    }

    /// Checks the parameters of a type that came from a client.
    pub fn validate(&self) -> Result<()> {
        match self {
            Self::Decimal { precision, scale } => datatypes::validate_decimal_precision_and_scale::<
                datatypes::Decimal128Type,
            >(*precision, *scale),
            Self::Timestamp { time_zone: Some(time_zone), .. } => time_zone.parse::<Tz>().map(drop),
            _ => Ok(()),
        }
        .map_err(Error::invalid_input)
    }

    /// Returns whether the values are strings or binary values.
    pub fn has_bytes(&self) -> bool {
        matches!(self, Self::String | Self::Binary)
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_arrow().fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub column_type: ColumnType,
    /// What the stored values stand for, if the column holds JSON or arrays.
    #[serde(default, deserialize_with = "deserialize_since_v4", skip_serializing_if = "is_before_v4")]
    pub logical_type: Option<LogicalType>,
}

impl Column {
    /// Returns a column without a logical type.
    pub fn new(id: ColumnId, name: impl Into<String>, column_type: ColumnType) -> Self {
        Self { id, name: name.into(), column_type, logical_type: None }
    }

    /// Returns the `_row_id` pseudo-column.
    pub fn for_row_id() -> Self {
        Self::new(ColumnId::ROW_ID, ROW_ID_COLUMN_NAME, ColumnType::Int64)
    }

    /// Returns the field that appends take and SQL returns.
    pub fn to_arrow(&self) -> Field {
        self.logical_type.as_ref().map_or_else(|| self.to_stored_arrow(), |it| it.create_field(&self.name))
    }

    /// Returns the field of the values in blocks and in the results of scans.
    pub fn to_stored_arrow(&self) -> Field {
        Field::new(&self.name, self.column_type.to_arrow(), true)
    }

    /// Returns the name of the type that users see.
    pub fn format_type(&self) -> String {
        self.logical_type.as_ref().map_or_else(|| self.column_type.to_string(), LogicalType::to_string)
    }

    pub fn is_array(&self) -> bool {
        matches!(self.logical_type, Some(LogicalType::Array(_)))
    }

    fn validate_type(&self) -> Result<()> {
        match &self.logical_type {
            Some(logical_type) if logical_type.get_stored_type() != self.column_type => {
                Err(Error::invalid_input(format!("{logical_type} is not stored as {}", self.column_type)))
            }
            Some(LogicalType::Array(element_type)) => element_type.validate(),
            _ => self.column_type.validate(),
        }
    }
}

/// The columns of a table, without `_row_id`. Both lists together have each id from 1 to their total length once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableSchema {
    /// Sorted by id.
    pub columns: Vec<Column>,
    /// In the order of their drops, without names. Blocks can store them until a purge.
    #[serde(default, deserialize_with = "deserialize_since_v4", skip_serializing_if = "is_before_v4")]
    pub dropped_columns: Vec<Column>,
}

impl TableSchema {
    pub fn new(columns: Vec<Column>) -> Self {
        Self { columns, dropped_columns: Vec::new() }
    }

    pub fn from_arrow(schema: &Schema) -> Result<Self> {
        let mut columns = Vec::new();
        for (field, id) in schema.fields().iter().zip(1..) {
            let logical_type = LogicalType::from_arrow(field);
            let stored_type = logical_type.as_ref().map(LogicalType::get_stored_type);
            let column_type = stored_type.or(ColumnType::from_arrow(field.data_type())).ok_or_else(|| {
                Error::invalid_input(format!(
                    "column {:?} has the unsupported type {}; convert it to a boolean, integer, float, decimal \
                     of at most 38 digits, string, binary, date or timestamp, to an array of those, or to JSON",
                    field.name(),
                    field.data_type()
                ))
            })?;
            columns.push(Column { id: ColumnId(id), name: field.name().clone(), column_type, logical_type });
        }
        let schema = Self::new(columns);
        schema.validate()?;
        Ok(schema)
    }

    pub fn to_arrow(&self) -> SchemaRef {
        Arc::new(Schema::new(self.columns.iter().map(Column::to_arrow).collect::<Vec<_>>()))
    }

    pub fn to_stored_arrow(&self) -> SchemaRef {
        Arc::new(Schema::new(self.columns.iter().map(Column::to_stored_arrow).collect::<Vec<_>>()))
    }

    /// Returns the index of a column in `columns`.
    pub fn find_position(&self, id: ColumnId) -> Option<usize> {
        let index = (id.0 as usize).checked_sub(1)?;
        match self.columns.get(index) {
            Some(column) if column.id == id => Some(index),
            _ => self.columns.binary_search_by_key(&id, |column| column.id).ok(),
        }
    }

    /// Returns `None` for a dropped column.
    pub fn get_column(&self, id: ColumnId) -> Option<&Column> {
        self.find_position(id).map(|index| &self.columns[index])
    }

    /// Also returns a dropped column.
    pub fn get_stored_column(&self, id: ColumnId) -> Option<&Column> {
        self.get_column(id).or_else(|| self.dropped_columns.iter().find(|column| column.id == id))
    }

    pub fn is_dropped(&self, id: ColumnId) -> bool {
        self.dropped_columns.iter().any(|column| column.id == id)
    }

    /// Returns the greatest id that a column has had.
    pub fn count_column_ids(&self) -> usize {
        self.columns.len() + self.dropped_columns.len()
    }

    pub fn get_next_column_id(&self) -> ColumnId {
        ColumnId(self.count_column_ids() as u32 + 1)
    }

    /// Returns false unless `columns` has `id`.
    pub fn drop_column(&mut self, id: ColumnId) -> bool {
        let Some(index) = self.find_position(id) else { return false };
        let column = self.columns.remove(index);
        self.dropped_columns.push(Column { name: String::new(), ..column });
        true
    }

    /// Finds a column by name in any letter case. [`Self::validate`] makes the match unique.
    pub fn find_column(&self, name: &str) -> Result<&Column> {
        self.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name)).ok_or_else(|| {
            let names: Vec<_> = self.columns.iter().map(|column| column.name.as_str()).collect();
            Error::invalid_input(format!("no column is named {name:?}; the columns are {}", names.join(", ")))
        })
    }

    /// Checks a schema that came from a client.
    pub fn validate(&self) -> Result<()> {
        if self.columns.is_empty() || self.count_column_ids() > MAX_COLUMN_COUNT {
            let dropped_part = match self.dropped_columns.len() {
                0 => String::new(),
                count => format!(" and {count} dropped ones, which count toward the maximum"),
            };
            return Err(Error::invalid_input(format!(
                "the schema has {} columns{dropped_part}; a table needs 1 to {MAX_COLUMN_COUNT}",
                self.columns.len()
            )));
        }
        let dropped_ids = HashSet::<_>::from_iter(self.dropped_columns.iter().map(|column| column.id));
        let ids = (1..self.get_next_column_id().0).map(ColumnId);
        let expected_ids = Vec::from_iter(ids.filter(|id| !dropped_ids.contains(id)));
        if expected_ids.len() != self.columns.len() {
            return Err(Error::invalid_input(
                "dropped_columns repeats an id, or has one that no column has had",
            ));
        }
        self.dropped_columns.iter().try_for_each(Column::validate_type)?;
        let mut names = HashSet::new();
        for (column, expected_id) in self.columns.iter().zip(expected_ids) {
            let problem = if column.id != expected_id {
                format!("has id {}, expected {expected_id}", column.id)
            } else if !(1..=MAX_COLUMN_NAME_BYTES).contains(&column.name.len()) {
                format!("needs a name of 1 to {MAX_COLUMN_NAME_BYTES} bytes")
            } else if column.name.eq_ignore_ascii_case(ROW_ID_COLUMN_NAME) {
                "has a reserved name; rename it".to_owned()
            } else if !names.insert(column.name.to_ascii_lowercase()) {
                "repeats the name of another column, ignoring letter case; rename it".to_owned()
            } else if let Err(error) = column.validate_type() {
                format!("has an invalid type: {error}")
            } else {
                continue;
            };
            let name = &column.name[..column.name.floor_char_boundary(MAX_COLUMN_NAME_BYTES)];
            return Err(Error::invalid_input(format!("column {name:?} {problem}")));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_fields(fields: &[(&str, DataType)]) -> Result<TableSchema> {
        let fields: Vec<_> =
            fields.iter().map(|(name, data_type)| Field::new(*name, data_type.clone(), false)).collect();
        TableSchema::from_arrow(&Schema::new(fields))
    }

    #[test]
    fn arrow_variants_of_a_type_map_to_one_column_type() {
        let dictionary = DataType::Dictionary(Box::new(DataType::Int8), Box::new(DataType::LargeUtf8));
        let schema = convert_fields(&[("a", DataType::Utf8View), ("B", dictionary)]).unwrap();
        assert!(schema.columns.iter().all(|column| column.column_type == ColumnType::String));
        assert_eq!(schema.find_column("b").unwrap().id, ColumnId(2));
        assert_eq!(schema.get_column(ColumnId::ROW_ID), None);
    }

    #[test]
    fn invalid_schemas_name_the_column() {
        let unknown_zone = DataType::Timestamp(datatypes::TimeUnit::Second, Some("Mars/Olympus".into()));
        for (name, data_type, expected) in [
            ("tags", DataType::new_list(DataType::new_list(DataType::Int32, true), true), "unsupported type"),
            ("_ROW_ID", DataType::Int64, "reserved"),
            ("ID", DataType::Int64, "repeats"),
            ("at", unknown_zone, "Mars/Olympus"),
        ] {
            let error = convert_fields(&[("id", DataType::Int64), (name, data_type)]).unwrap_err();
            assert!(error.message.contains(name) && error.message.contains(expected), "{error}");
        }
    }
}
