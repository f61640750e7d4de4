//! Maps values to the keys of an axis. The mapping is part of the stored format.
//!
//! Values that are equal under invariant I7 have equal keys, and on an axis that is not hashed a greater value never
//! has a smaller key. Different values may share a key, which only makes a cell coarser.

use std::ops::Bound;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, UInt64Type};
use restow_format::ValueRange;
use restow_types::{
    ColumnId, KeyAxis, KeyCell, KeyInterval, KeyRegion, Result, Value, get_f64_order_key,
    get_prefix_order_key,
};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const NULL_KEY: i64 = i64::MIN;

fn hash_order_key(key: i64) -> i64 {
    xxh3_64(&key.to_le_bytes()) as i64
}

pub fn compute_value_key(axis: KeyAxis, value: &Value) -> i64 {
    match value {
        _ if !axis.is_hashed => value.get_coarse_key(),
        Value::Bytes(bytes) => xxh3_64(bytes) as i64,
        _ => hash_order_key(value.get_coarse_key()),
    }
}

/// Returns the key of each row of `array`, which has the type of a stored column.
pub fn compute_keys(axis: KeyAxis, array: &ArrayRef) -> Result<Vec<i64>> {
    let mut keys = if matches!(array.data_type(), DataType::Utf8 | DataType::Binary) {
        let array = cast(array, &DataType::Binary)?;
        let get_key =
            |bytes| if axis.is_hashed { xxh3_64(bytes) as i64 } else { get_prefix_order_key(bytes) };
        array.as_binary::<i32>().iter().map(|bytes| get_key(bytes.unwrap_or_default())).collect()
    } else {
        let mut keys = compute_numeric_order_keys(array)?;
        if axis.is_hashed {
            keys.iter_mut().for_each(|key| *key = hash_order_key(*key));
        }
        keys
    };
    if let Some(nulls) = array.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| keys[row] = NULL_KEY);
    }
    Ok(keys)
}

/// Equals [`Value::get_coarse_key`] on each row that is not null.
fn compute_numeric_order_keys(array: &ArrayRef) -> Result<Vec<i64>> {
    Ok(match array.data_type() {
        DataType::Decimal128(..) => {
            let values = array.as_primitive::<Decimal128Type>().values();
            values.iter().map(|value| Value::Decimal(*value).get_coarse_key()).collect()
        }
        data_type if data_type.is_floating() => {
            let array = cast(array, &DataType::Float64)?;
            array
                .as_primitive::<Float64Type>()
                .values()
                .iter()
                .map(|value| get_f64_order_key(*value))
                .collect()
        }
        data_type if data_type.is_unsigned_integer() => {
            let array = cast(array, &DataType::UInt64)?;
            array.as_primitive::<UInt64Type>().values().iter().map(|value| *value as i64 ^ i64::MIN).collect()
        }
        _ => cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().values().to_vec(),
    })
}

/// Returns the region of a query, or `None` unless the query limits every axis.
///
/// `find_ranges` returns the sorted ranges to which the query limits a column, or `None` if null can match.
pub fn compute_region<'a>(
    axes: &[KeyAxis],
    find_ranges: impl Fn(ColumnId) -> Option<&'a [ValueRange]>,
) -> Option<KeyRegion> {
    let list_intervals = |axis: &KeyAxis| {
        let ranges = find_ranges(axis.column)?.iter();
        let mut intervals = ranges.map(|range| convert_range(*axis, range)).collect::<Option<Vec<_>>>()?;
        intervals.sort_unstable_by_key(|interval| (interval.min, interval.max));
        Some(intervals)
    };
    Some(KeyRegion(axes.iter().map(list_intervals).collect::<Option<_>>()?))
}

/// Returns false only if no row of `cell` has its value of `column` in `ranges`.
pub fn may_overlap_cell(axes: &[KeyAxis], cell: &KeyCell, column: ColumnId, ranges: &[ValueRange]) -> bool {
    axes.iter().zip(&cell.0).filter(|(axis, _)| axis.column == column).all(|(axis, side)| {
        let overlaps_side = |keys: KeyInterval| keys.min <= side.max && side.min <= keys.max;
        ranges.iter().any(|range| convert_range(*axis, range).is_none_or(overlaps_side))
    })
}

/// Returns `None` if the values in `range` can have any key.
fn convert_range(axis: KeyAxis, (start, end): &ValueRange) -> Option<KeyInterval> {
    let get_key = |bound: &Bound<Value>, unbounded_key| match bound {
        Bound::Included(value) | Bound::Excluded(value) => compute_value_key(axis, value),
        Bound::Unbounded => unbounded_key,
    };
    let is_single_value = matches!(start, Bound::Included(_)) && start == end;
    (is_single_value || !axis.is_hashed)
        .then(|| KeyInterval { min: get_key(start, i64::MIN), max: get_key(end, i64::MAX) })
}
