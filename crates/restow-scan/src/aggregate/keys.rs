//! Maps values of fixed width to integer keys that have the order and equality of invariant I7.

use arrow::array::{Array, ArrayData, ArrayRef, ArrowPrimitiveType, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::*;
use restow_types::{ColumnType, Error, Result, get_f64_order_key};

/// Calls `visit` with the index of each non-null row.
#[inline(always)]
pub(super) fn visit_valid_rows(array: &dyn Array, visit: impl FnMut(usize)) {
    match array.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(visit),
        None => (0..array.len()).for_each(visit),
    }
}

/// Calls `visit` with the index and the value of each non-null row.
#[inline(always)]
pub(super) fn visit_values<T: ArrowPrimitiveType>(
    array: &dyn Array,
    mut visit: impl FnMut(usize, T::Native),
) {
    let values: &[T::Native] = array.as_primitive::<T>().values();
    // Plain loops are inlined into the caller, whose captured state then stays in registers.
    if let Some(nulls) = array.nulls() {
        for row in nulls.valid_indices() {
            visit(row, values[row]);
        }
    } else {
        for (row, value) in values.iter().enumerate() {
            visit(row, *value);
        }
    }
}

/// Calls `visit` with the index and the key of each non-null row. The key of an integer is its value.
#[inline(always)]
pub(super) fn visit_keys(array: &dyn Array, mut visit: impl FnMut(usize, i128)) -> Result<()> {
    macro_rules! visit_integers {
        ($arrow_type:ty) => {
            visit_values::<$arrow_type>(array, |row, value| visit(row, value.into()))
        };
    }
    match array.data_type() {
        DataType::Boolean => {
            let values = array.as_boolean();
            visit_valid_rows(array, |row| visit(row, values.value(row).into()));
        }
        DataType::Int8 => visit_integers!(Int8Type),
        DataType::Int16 => visit_integers!(Int16Type),
        DataType::Int32 => visit_integers!(Int32Type),
        DataType::Int64 => visit_integers!(Int64Type),
        DataType::UInt8 => visit_integers!(UInt8Type),
        DataType::UInt16 => visit_integers!(UInt16Type),
        DataType::UInt32 => visit_integers!(UInt32Type),
        DataType::UInt64 => visit_integers!(UInt64Type),
        DataType::Decimal128(..) => visit_integers!(Decimal128Type),
        DataType::Date32 => visit_integers!(Date32Type),
        DataType::Timestamp(TimeUnit::Second, _) => visit_integers!(TimestampSecondType),
        DataType::Timestamp(TimeUnit::Millisecond, _) => visit_integers!(TimestampMillisecondType),
        DataType::Timestamp(TimeUnit::Microsecond, _) => visit_integers!(TimestampMicrosecondType),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => visit_integers!(TimestampNanosecondType),
        DataType::Float32 => {
            visit_values::<Float32Type>(array, |row, value| {
                visit(row, get_f64_order_key(value.into()).into())
            });
        }
        DataType::Float64 => {
            visit_values::<Float64Type>(array, |row, value| visit(row, get_f64_order_key(value).into()));
        }
        other => return Err(Error::internal(format!("the type {other} has no integer key"))),
    }
    Ok(())
}

pub(super) fn build_array_from_keys(
    column_type: &ColumnType,
    keys: impl ExactSizeIterator<Item = Option<i128>> + Clone,
) -> Result<ArrayRef> {
    let nulls =
        keys.clone().any(|key| key.is_none()).then(|| keys.clone().map(|key| key.is_some()).collect());
    build_array_with_nulls(column_type, keys.map(|key| key.unwrap_or(0)), nulls)
}

/// The inverse of [`visit_keys`]. It ignores the bits of a key that the type does not have. Zeros and NaNs are
/// canonical.
#[inline(always)]
pub(super) fn build_array_with_nulls(
    column_type: &ColumnType,
    keys: impl ExactSizeIterator<Item = i128>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    #[inline(always)]
    fn collect_values<T: ArrowNativeType>(
        keys: impl Iterator<Item = i128>,
        convert: impl Fn(i128) -> T,
    ) -> Buffer {
        keys.map(convert).collect::<Vec<T>>().into()
    }
    let convert_float = |key: i128| match key as i64 {
        i64::MAX => f64::NAN,
        key => f64::from_bits((key ^ ((key >> 63) & i64::MAX)) as u64),
    };
    let builder = ArrayData::builder(column_type.to_arrow()).len(keys.len());
    let values = match (column_type, column_type.to_arrow().primitive_width()) {
        (ColumnType::Boolean, _) => keys.map(|key| key == 1).collect::<BooleanBuffer>().into_inner(),
        (ColumnType::Float32, _) => collect_values(keys, |key| convert_float(key) as f32),
        (ColumnType::Float64, _) => collect_values(keys, convert_float),
        (_, Some(1)) => collect_values(keys, |key| key as u8),
        (_, Some(2)) => collect_values(keys, |key| key as u16),
        (_, Some(4)) => collect_values(keys, |key| key as u32),
        (_, Some(8)) => collect_values(keys, |key| key as u64),
        _ => collect_values(keys, |key| key),
    };
    Ok(make_array(builder.add_buffer(values).nulls(nulls).build()?))
}

pub(super) fn has_variable_width(column_type: &ColumnType) -> bool {
    matches!(column_type, ColumnType::String | ColumnType::Binary)
}

/// Returns a function from a row index to the bytes of that row of a string or binary array.
pub(crate) fn get_bytes_accessor<'a>(array: &'a dyn Array) -> impl Fn(usize) -> &'a [u8] {
    let (offsets, bytes) = match array.as_string_opt::<i32>() {
        Some(strings) => (strings.value_offsets(), strings.value_data()),
        None => (array.as_binary::<i32>().value_offsets(), array.as_binary::<i32>().value_data()),
    };
    move |row| &bytes[offsets[row] as usize..offsets[row + 1] as usize]
}
