//! Matches the columns of a record batch to a table's, and converts their values without loss.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch, StringArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Decimal128Type, Field, FieldRef, Float32Type, Float64Type, Int64Type, Schema,
};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use restow_nested::{convert_elements, encode_arrays, encode_as_json, validate_documents};
use restow_types::{
    Column, ColumnType, Error, LogicalType, Result, TableSchema, find_list_item, get_nanoseconds_per_unit,
    is_json_field,
};

/// Seconds. It holds every Arrow duration of every unit.
const DURATION_TYPE: DataType = DataType::Decimal128(28, 9);

/// For each column of the table, its index in the input.
pub(super) type ColumnMapping = Vec<Option<usize>>;

/// Returns the schema of a new table that stores `input` without loss.
pub fn derive_table_schema(input: &Schema) -> Result<TableSchema> {
    input.fields().iter().try_for_each(|field| check_extension_types(field.name(), field))?;
    let fields = input.fields().iter().map(|field| match choose_logical_type(field) {
        Some(logical_type) => logical_type.create_field(field.name()),
        None => Field::new(field.name(), substitute_type(field.data_type()), true),
    });
    TableSchema::from_arrow(&Schema::new(fields.collect::<Vec<_>>()))
}

/// A list of plain values is an array, and any other nested value is JSON.
fn choose_logical_type(field: &Field) -> Option<LogicalType> {
    let data_type = get_value_type(field.data_type());
    match find_list_item(data_type) {
        _ if contains_interval(data_type) => None,
        Some(item) if !get_value_type(item.data_type()).is_nested() && !is_json_field(item) => Some(
            ColumnType::from_arrow(&substitute_type(item.data_type()))
                .map_or(LogicalType::Json, LogicalType::Array),
        ),
        _ => (data_type.is_nested() || is_json_field(field)).then_some(LogicalType::Json),
    }
}

/// Returns the type of the values of an encoded array.
fn get_value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => get_value_type(values),
        DataType::RunEndEncoded(_, values) => get_value_type(values.data_type()),
        _ => data_type,
    }
}

/// Returns the type that represents a type that tables lack, or else `data_type`.
fn substitute_type(data_type: &DataType) -> DataType {
    match get_value_type(data_type) {
        DataType::Null | DataType::Time32(_) | DataType::Time64(_) => DataType::Utf8,
        DataType::Duration(_) => DURATION_TYPE,
        data_type if data_type.is_nested() && !contains_interval(data_type) => DataType::Utf8,
        data_type => data_type.clone(),
    }
}

/// The Parquet decoder drops the months of an interval.
fn contains_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_))
        || list_child_fields(data_type).iter().any(|field| contains_interval(field.data_type()))
}

fn list_child_fields(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::Map(item, _) => std::slice::from_ref(item),
        DataType::Struct(fields) => fields,
        _ => find_list_item(data_type).map_or(&[], std::slice::from_ref),
    }
}

/// An extension type is stored as its storage type. Where that is an integer, it is a code for another value, as
/// 672 is for the pandas period 2026-01.
fn check_extension_types(column_name: &str, field: &Field) -> Result<()> {
    match field.extension_type_name() {
        Some(name) if field.data_type().is_integer() && name != "arrow.bool8" => {
            Err(Error::invalid_input(format!(
                "column {column_name:?} has the extension type {name}, whose integers stand for other values; convert \
             it before appending, such as to timestamps or text"
            )))
        }
        _ => list_child_fields(field.data_type())
            .iter()
            .try_for_each(|child| check_extension_types(column_name, child)),
    }
}

/// Matches columns by name, in any order and letter case, and checks that their types are convertible.
pub(super) fn map_columns(table: &TableSchema, input: &Schema) -> Result<ColumnMapping> {
    let mut indexes = BTreeMap::new();
    for (index, field) in input.fields().iter().enumerate() {
        let column = table
            .find_column(field.name())
            .map_err(|error| error.with_context("the input does not match the table"))?;
        if indexes.insert(column.id, index).is_some() {
            return Err(Error::invalid_input(format!(
                "the input has column {:?} twice; remove one",
                column.name
            )));
        }
        check_extension_types(field.name(), field)?;
        if !fits_column(get_value_type(field.data_type()), column) {
            return Err(Error::invalid_input(format!(
                "column {:?} has type {} in the input and type {} in the table; convert it before appending",
                column.name,
                field.data_type(),
                column.format_type()
            )));
        }
    }
    Ok(table.columns.iter().map(|column| indexes.get(&column.id).copied()).collect())
}

fn fits_column(input: &DataType, column: &Column) -> bool {
    match (&column.logical_type, find_list_item(input)) {
        (Some(LogicalType::Array(element_type)), Some(item)) => {
            is_convertible(item.data_type(), element_type)
        }
        (Some(LogicalType::Array(_)), None) => input.is_null(),
        _ => is_convertible(input, &column.column_type),
    }
}

fn is_convertible(input: &DataType, stored: &ColumnType) -> bool {
    if input.is_null() {
        return true;
    }
    let Some(input) = ColumnType::from_arrow(&substitute_type(input)) else { return false };
    match (&input, stored) {
        // A timestamp with a zone is an instant, and one without is a wall-clock time.
        (ColumnType::Timestamp { time_zone: left, .. }, ColumnType::Timestamp { time_zone: right, .. }) => {
            left.is_some() == right.is_some()
        }
        (ColumnType::String, ColumnType::Binary) => true,
        _ => input == *stored || (input.to_arrow().is_numeric() && stored.to_arrow().is_numeric()),
    }
}

/// Returns whether [`convert_batch`] would compute anything.
pub(super) fn needs_conversion(table: &TableSchema, mapping: &ColumnMapping, batch: &RecordBatch) -> bool {
    table.columns.iter().zip(mapping).any(|(column, index)| {
        index.is_some_and(|index| {
            column.logical_type.is_some() || *batch.column(index).data_type() != column.column_type.to_arrow()
        })
    })
}

/// Returns one array per column of the table. A column that the input lacks is null.
pub(super) fn convert_batch(
    table: &TableSchema,
    mapping: &ColumnMapping,
    batch: &RecordBatch,
) -> Result<Vec<ArrayRef>> {
    let convert_column = |(column, index): (&Column, &Option<usize>)| match index {
        None => Ok(new_null_array(&column.column_type.to_arrow(), batch.num_rows())),
        Some(index) => convert_values(batch.column(*index), column).map_err(|cause| {
            Error::invalid_input(format!(
                "column {:?}: cannot store {} as {} without loss: {cause}; convert it before appending",
                column.name,
                batch.column(*index).data_type(),
                column.format_type()
            ))
        }),
    };
    table.columns.iter().zip(mapping).map(convert_column).collect()
}

fn convert_values(values: &ArrayRef, column: &Column) -> Result<ArrayRef> {
    let convert_to = |values: &ArrayRef, column_type: &ColumnType| {
        convert_array(values, &column_type.to_arrow()).map_err(Error::invalid_input)
    };
    match &column.logical_type {
        Some(LogicalType::Array(element_type)) if !get_value_type(values.data_type()).is_null() => {
            let lists = cast_array(values, get_value_type(values.data_type()))?;
            let lists = convert_elements(&lists, |elements| convert_to(elements, element_type))?;
            Ok(Arc::new(encode_arrays(&lists)?))
        }
        Some(LogicalType::Json) => {
            let documents = convert_to(values, &ColumnType::String)?;
            validate_documents(documents.as_string()).map(|()| documents)
        }
        _ => convert_to(values, &column.column_type),
    }
}

fn cast_array(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let cast_strictly = |array: &dyn Array, data_type: &DataType| {
        cast_with_options(array, data_type, &CastOptions { safe: false, ..CastOptions::default() })
    };
    // Arrow scales between floats and decimals in floating point, which gives digits that neither value has.
    match array.data_type() {
        DataType::Float64 if data_type.is_decimal() => {
            cast_strictly(&format_floats::<Float64Type>(array), data_type)
        }
        source if source.is_floating() && data_type.is_decimal() => cast_strictly(
            &format_floats::<Float32Type>(&cast_strictly(array, &DataType::Float32)?),
            data_type,
        ),
        source if source.is_decimal() && data_type.is_floating() => {
            cast_strictly(&cast_strictly(array, &DataType::Utf8)?, data_type)
        }
        _ => cast_strictly(array, data_type),
    }
}

/// Writes a whole number exactly, and a fraction with the fewest digits that identify it.
fn format_floats<T: ArrowPrimitiveType<Native: Display + Into<f64>>>(array: &ArrayRef) -> StringArray {
    let format_value = |value: T::Native| {
        if value.into().fract() == 0.0 { format!("{value:.0}") } else { value.to_string() }
    };
    array.as_primitive::<T>().iter().map(|value| value.map(format_value)).collect()
}

fn convert_array(array: &ArrayRef, stored_type: &DataType) -> Result<ArrayRef, ArrowError> {
    match array.data_type() {
        data_type if data_type == stored_type => Ok(array.clone()),
        DataType::Dictionary(_, value_type) => convert_array(&cast_array(array, value_type)?, stored_type),
        DataType::RunEndEncoded(_, values) => {
            convert_array(&cast_array(array, values.data_type())?, stored_type)
        }
        DataType::Time32(_) | DataType::Time64(_) => {
            convert_array(&cast_array(array, &DataType::Utf8)?, stored_type)
        }
        DataType::Duration(unit) => {
            let nanoseconds_per_unit = i128::from(get_nanoseconds_per_unit(*unit));
            let counts = cast_array(array, &DataType::Int64)?;
            let seconds = (counts.as_primitive::<Int64Type>())
                .unary::<_, Decimal128Type>(|count| i128::from(count) * nanoseconds_per_unit);
            convert_array(&(Arc::new(seconds.with_data_type(DURATION_TYPE)) as ArrayRef), stored_type)
        }
        data_type if data_type.is_nested() => {
            convert_array(&(Arc::new(encode_as_json(array)?) as ArrayRef), stored_type)
        }
        data_type if data_type.is_primitive() => {
            // Arrow's casts round and truncate silently, so each value must survive the cast back.
            let converted = cast_array(array, stored_type)?;
            let restored = cast_array(&converted, data_type)?;
            if *restored == **array {
                return Ok(converted);
            }
            let row =
                (0..array.len()).find(|row| *restored.slice(*row, 1) != *array.slice(*row, 1)).unwrap_or(0);
            let (before, after) =
                (array_value_to_string(array, row)?, array_value_to_string(&converted, row)?);
            Err(ArrowError::CastError(format!("{before} would become {after}")))
        }
        _ => cast_array(array, stored_type),
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        Date64Array, DictionaryArray, Float32Array, Float64Array, Int8Array, Int64Array, NullArray,
        TimestampMillisecondArray, TimestampSecondArray,
    };
    use arrow::datatypes::Int8Type;

    use super::*;

    fn convert_column(input: impl Array + 'static, stored_type: &DataType) -> Result<ArrayRef> {
        let table =
            TableSchema::from_arrow(&Schema::new(vec![Field::new("value", stored_type.clone(), true)]))?;
        let batch = RecordBatch::try_from_iter([("VALUE", Arc::new(input) as ArrayRef)])?;
        Ok(convert_batch(&table, &map_columns(&table, &batch.schema())?, &batch)?.remove(0))
    }

    #[track_caller]
    fn assert_conversion(input: impl Array + 'static, expected: impl Array) {
        assert_eq!(convert_column(input, expected.data_type()).unwrap().to_data(), expected.to_data());
    }

    #[track_caller]
    fn assert_rejection(input: impl Array + 'static, stored_type: DataType, expected_message: &str) {
        let error = convert_column(input, &stored_type).unwrap_err();
        assert!(error.message.contains("\"value\"") && error.message.contains(expected_message), "{error}");
    }

    #[test]
    fn lossless_conversions_are_accepted() {
        assert_conversion(Int64Array::from(vec![Some(-128), None]), Int8Array::from(vec![Some(-128), None]));
        assert_conversion(Float32Array::from(vec![-0.0, f32::NAN]), Float64Array::from(vec![-0.0, f64::NAN]));
        assert_conversion(NullArray::new(1), StringArray::new_null(1));
        assert_conversion(
            DictionaryArray::<Int8Type>::from_iter(["a", "a"]),
            StringArray::from(vec!["a", "a"]),
        );
        assert_conversion(
            TimestampMillisecondArray::from(vec![2000]).with_timezone("Asia/Tokyo"),
            TimestampSecondArray::from(vec![2]).with_timezone("UTC"),
        );
    }

    #[test]
    fn lossy_conversions_are_rejected() {
        let second_type = TimestampSecondArray::new_null(0).data_type().clone();
        assert_rejection(Int64Array::from(vec![128]), DataType::Int8, "128");
        assert_rejection(Int64Array::from(vec![(1 << 53) + 1]), DataType::Float64, "9007199254740993");
        assert_rejection(Float64Array::from(vec![1.0, 1.5]), DataType::Int64, "1.5 would become 1");
        assert_rejection(Float64Array::from(vec![0.1]), DataType::Float32, "0.1");
        assert_rejection(Date64Array::from(vec![1]), DataType::Date32, "would become");
        assert_rejection(TimestampMillisecondArray::from(vec![1]), second_type.clone(), "would become");
        assert_rejection(TimestampSecondArray::from(vec![1]).with_timezone("UTC"), second_type, "has type");
        assert_rejection(StringArray::from(vec!["1"]), DataType::Int64, "has type Utf8");
    }

    #[test]
    fn columns_match_by_name_and_unknown_or_repeated_names_are_rejected() {
        let create_schema = |names: &[&str]| {
            Schema::new(names.iter().map(|name| Field::new(*name, DataType::Int8, true)).collect::<Vec<_>>())
        };
        let table = TableSchema::from_arrow(&create_schema(&["a", "b", "c"])).unwrap();
        assert_eq!(map_columns(&table, &create_schema(&["C", "a"])).unwrap(), [Some(1), None, Some(0)]);
        assert!(map_columns(&table, &create_schema(&["a", "d"])).unwrap_err().message.contains("\"d\""));
        assert!(map_columns(&table, &create_schema(&["a", "A"])).unwrap_err().message.contains("twice"));
    }
}
