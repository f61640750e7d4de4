//! Bounds and null counts of arrays.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::datatypes::Decimal128Type;
use multiversion::multiversion;
use restow_types::{ColumnStatistics, ColumnType, Result, Value};

use super::{Number, StringBuffers, get_column_type, match_column_type, read_prefix, select_non_null};

/// String and binary bounds are truncated to this length.
pub const MAX_BOUND_BYTES: usize = 64;

/// Returns the statistics that a zone with these values stores.
///
/// Long bounds are truncated by bytes, the unit of comparison, so a string bound need not be valid UTF-8.
pub fn compute_statistics(array: &dyn Array) -> Result<ColumnStatistics> {
    let (min, max) = match find_min_max(array)? {
        None => (None, None),
        Some((Value::Bytes(min), Value::Bytes(max))) => {
            let upper_bound = match max.get(..MAX_BOUND_BYTES) {
                Some(prefix) if max.len() > MAX_BOUND_BYTES => get_prefix_successor(prefix),
                _ => Some(max),
            };
            (
                Some(Value::Bytes(min[..min.len().min(MAX_BOUND_BYTES)].to_vec())),
                upper_bound.map(Value::Bytes),
            )
        }
        Some((min, max)) => (Some(min), Some(max)),
    };
    Ok(ColumnStatistics { null_count: array.null_count() as u64, min, max })
}

/// Returns the least string above every string that starts with `prefix`, if there is one.
pub(super) fn get_prefix_successor(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

/// Returns the exact least and greatest non-null values under invariant I7. Zeros and NaNs are canonical.
pub fn find_min_max(array: &dyn Array) -> Result<Option<(Value, Value)>> {
    Ok(match_column_type!(get_column_type(array)?,
        T => find_key_bounds(&select_non_null(&T::get_values(array), array.nulls()), T::get_order_key)
            .map(|(min, max)| (T::from_order_key(min).to_value(), T::from_order_key(max).to_value())),
        decimal => {
            let values = select_non_null(array.as_primitive::<Decimal128Type>().values(), array.nulls());
            values.iter().min().zip(values.iter().max()).map(|(min, max)| (Value::Decimal(*min), Value::Decimal(*max)))
        },
        bytes => find_string_bounds(&StringBuffers::new(array))
            .map(|(min, max)| (Value::Bytes(min.to_vec()), Value::Bytes(max.to_vec()))),
    ))
}

/// Returns the least and the greatest key.
#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
pub fn find_key_bounds<T: Copy, F: Fn(T) -> i64>(values: &[T], get_key: F) -> Option<(i64, i64)> {
    let (mut min, mut max) = (i64::MAX, i64::MIN);
    for value in values {
        let key = get_key(*value);
        (min, max) = (min.min(key), max.max(key));
    }
    (min <= max).then_some((min, max))
}

/// The first 15 bytes of a string, zero-padded, then its length up to 16. Unequal keys order as their strings
/// do, and equal keys mean equal strings unless both are longer than 15 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PrefixKey(u128);

impl PrefixKey {
    pub const MAX_EXACT_BYTES: usize = 15;

    #[inline(always)]
    pub fn new(bytes: &[u8], range: Range<usize>) -> Self {
        let prefix = read_prefix(bytes, range.start, range.len().min(Self::MAX_EXACT_BYTES));
        Self(prefix.swap_bytes() | range.len().min(Self::MAX_EXACT_BYTES + 1) as u128)
    }

    #[inline(always)]
    pub fn is_truncated(self) -> bool {
        usize::from(self.0 as u8) > Self::MAX_EXACT_BYTES
    }
}

fn find_string_bounds<'a>(strings: &StringBuffers<'a>) -> Option<(&'a [u8], &'a [u8])> {
    let get_entry =
        |range: Range<usize>| (PrefixKey::new(strings.bytes, range.clone()), &strings.bytes[range]);
    let mut min = get_entry(strings.iter_non_null().next()?);
    let mut max = min;
    for range in strings.iter_non_null() {
        let key = PrefixKey::new(strings.bytes, range.clone());
        // One branch that is rarely taken, also when many values equal a bound.
        let is_tied = key.is_truncated() & ((key == min.0) | (key == max.0));
        if (key.0.wrapping_sub(min.0.0) > max.0.0 - min.0.0) | is_tied {
            (min, max) = (min.min(get_entry(range.clone())), max.max(get_entry(range)));
        }
    }
    Some((min.1, max.1))
}
