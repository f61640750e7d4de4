//! Aggregates a batch whose groups have many rows each, in small tables of plain numbers.
//!
//! Each group has several partial states, so that consecutive rows of one group do not wait for each other.

use arrow::array::{Array, AsArray};
use arrow::datatypes::*;
use restow_format::collect_mapped;
use restow_types::get_f64_order_key;

const STRIPE_COUNT: usize = 4;
/// With fewer rows than this for each group, merging the tables costs more than they save.
const MIN_ROWS_PER_GROUP: usize = 8;

pub(super) fn has_few_groups(row_count: usize, group_count: usize) -> bool {
    (1..=row_count / MIN_ROWS_PER_GROUP).contains(&group_count)
}

/// Combines the `values` of each group, in any order. `combine` leaves a value unchanged by `identity`.
#[inline(always)]
pub(super) fn reduce_groups<T: Copy>(
    values: &[T],
    group_indices: &[usize],
    group_count: usize,
    identity: T,
    combine: impl Fn(T, T) -> T,
) -> Vec<T> {
    let mut states = vec![[identity; STRIPE_COUNT]; group_count];
    let ((value_chunks, last_values), (group_chunks, last_groups)) =
        (values.as_chunks::<STRIPE_COUNT>(), group_indices.as_chunks::<STRIPE_COUNT>());
    for (values, groups) in value_chunks.iter().zip(group_chunks) {
        for stripe in 0..STRIPE_COUNT {
            let state = &mut states[groups[stripe]][stripe];
            *state = combine(*state, values[stripe]);
        }
    }
    for (value, group) in last_values.iter().zip(last_groups) {
        states[*group][0] = combine(states[*group][0], *value);
    }
    states.into_iter().map(|stripes| stripes.into_iter().fold(identity, &combine)).collect()
}

pub(super) fn visit_null_rows(array: &dyn Array, visit: impl FnMut(usize)) {
    if let Some(nulls) = array.nulls() {
        (!nulls.inner()).set_indices().for_each(visit);
    }
}

/// Calls `add_count` with groups and numbers of rows, which add up to the non-null rows of each group.
#[inline]
pub(super) fn count_values(
    array: &dyn Array,
    group_indices: &[usize],
    group_count: usize,
    mut add_count: impl FnMut(usize, u64),
) {
    if !has_few_groups(array.len(), group_count) {
        return super::keys::visit_valid_rows(array, |row| add_count(group_indices[row], 1));
    }
    let mut counts = vec![[0u64; STRIPE_COUNT]; group_count];
    let (chunks, last_groups) = group_indices.as_chunks::<STRIPE_COUNT>();
    chunks.iter().for_each(|groups| (0..STRIPE_COUNT).for_each(|stripe| counts[groups[stripe]][stripe] += 1));
    last_groups.iter().for_each(|group| counts[*group][0] += 1);
    let mut counts: Vec<u64> = counts.iter().map(|stripes| stripes.iter().sum()).collect();
    visit_null_rows(array, |row| counts[group_indices[row]] -= 1);
    counts.into_iter().enumerate().for_each(|(group, count)| add_count(group, count));
}

/// Returns the least or greatest key of each group that has one, or `None` if this method does not apply.
pub(super) fn find_extreme_keys(
    array: &dyn Array,
    group_indices: &[usize],
    group_count: usize,
    is_min: bool,
) -> Option<Vec<Option<i128>>> {
    if !has_few_groups(array.len(), group_count) {
        return None;
    }
    // Inverting the bits reverses the order.
    let inversion = if is_min { -1 } else { 0 };
    macro_rules! collect_keys {
        ($arrow_type:ty, $get_key:expr) => {
            collect_mapped(array.as_primitive::<$arrow_type>().values(), move |value| {
                $get_key(value.into()) ^ inversion
            })
        };
    }
    let get_integer_key = |value: i64| value;
    let mut keys = match array.data_type() {
        DataType::Float64 => collect_keys!(Float64Type, get_f64_order_key),
        DataType::Float32 => collect_keys!(Float32Type, get_f64_order_key),
        DataType::Int64 => collect_keys!(Int64Type, get_integer_key),
        DataType::Int32 => collect_keys!(Int32Type, get_integer_key),
        DataType::Int16 => collect_keys!(Int16Type, get_integer_key),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            collect_keys!(TimestampMicrosecondType, get_integer_key)
        }
        _ => return None,
    };
    // The least integer stands for "no key".
    if restow_format::find_key_bounds(&keys, |key| key)?.0 == i64::MIN {
        return None;
    }
    visit_null_rows(array, |row| keys[row] = i64::MIN);
    let extremes = reduce_groups(&keys, group_indices, group_count, i64::MIN, i64::max);
    Some(extremes.into_iter().map(|key| (key != i64::MIN).then_some((key ^ inversion).into())).collect())
}
