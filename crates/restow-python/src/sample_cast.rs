//! Predicts the values that a column of a failed append has in a retry that gives it another type.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::DataType;

const MAX_SAMPLE_BYTES: usize = 32 << 10;

/// Returns the values without the buffers of their batch, or `None` if they exceed [`MAX_SAMPLE_BYTES`].
pub fn copy_sample(column: &ArrayRef) -> Option<ArrayRef> {
    let column = cast_strictly(column, get_plain_type(column.data_type()))?;
    let copy = take(&column, &UInt32Array::from_iter_values(0..column.len() as u32), None).ok()?;
    (copy.get_array_memory_size() <= MAX_SAMPLE_BYTES).then_some(copy)
}

/// Returns `None` if `target` cannot hold the values, or if conversions differ, as in rounding, units and time zones.
pub fn cast_sample(values: &ArrayRef, target: &DataType) -> Option<ArrayRef> {
    let source = values.data_type();
    let plain_target = get_plain_type(target);
    let has_zone = |data_type: &DataType| matches!(data_type, DataType::Timestamp(_, Some(_)));
    let is_ambiguous = has_zone(source) != has_zone(plain_target)
        || !source.is_string() && source.is_temporal() != plain_target.is_temporal()
        || plain_target.is_string() && !source.is_string() && !source.is_integer();
    if is_ambiguous {
        return None;
    }
    let converted = cast_strictly(values, plain_target)?;
    let needs_round_trip = !(source.is_string() || source.is_numeric() && plain_target.is_floating());
    if needs_round_trip && cast_strictly(&converted, source)? != values.clone() {
        return None;
    }
    cast_strictly(&converted, target)
}

/// Removes the encodings whose arrays share their values with other rows.
fn get_plain_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, value_type) => get_plain_type(value_type),
        DataType::Utf8View => &DataType::LargeUtf8,
        DataType::BinaryView => &DataType::LargeBinary,
        _ => data_type,
    }
}

fn cast_strictly(values: &ArrayRef, target: &DataType) -> Option<ArrayRef> {
    cast_with_options(values, target, &CastOptions { safe: false, ..CastOptions::default() }).ok()
}
