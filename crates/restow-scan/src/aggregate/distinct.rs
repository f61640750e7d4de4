//! The partial state of `count(DISTINCT x)`: for each group, a list of its distinct values.
//!
//! A string in a list is its length as a varint, and its bytes. A list of other values starts with the number of bytes
//! that each of their keys takes, or is a serialized [`DenseSet`] if there are no groups.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::UInt32Type;
use restow_types::{ColumnType, Error, Result};

use super::dense_set::{BITMAP_TAG, DenseSet};
use super::few_groups::visit_null_rows;
use super::groups::GroupTable;
use super::interner::build_byte_array;
use super::keys::{build_array_with_nulls, get_bytes_accessor, has_variable_width, visit_keys};
use super::varint::{read_bytes, read_unsigned, write_unsigned};
use crate::WorkBudget;

/// Calls `$function::<WIDTH>` with the width in bytes as a constant.
macro_rules! dispatch_width {
    ($width:expr, $function:ident($($argument:expr),*)) => {
        match $width {
            1 => $function::<1>($($argument),*),
            2 => $function::<2>($($argument),*),
            4 => $function::<4>($($argument),*),
            8 => $function::<8>($($argument),*),
            _ => $function::<16>($($argument),*),
        }
    };
}

/// The distinct pairs of a value and a group.
pub(super) struct DistinctValues {
    column_type: ColumnType,
    /// The value is the first key. The caller adds the strings of a dictionary itself.
    pub pairs: GroupTable,
    /// Holds the values in place of `pairs`, until they prove sparse.
    dense_set: Option<DenseSet>,
}

impl DistinctValues {
    pub fn new(column_type: &ColumnType, has_groups: bool) -> Self {
        let key_types = [column_type.clone(), ColumnType::UInt32];
        Self {
            column_type: column_type.clone(),
            pairs: GroupTable::new(&key_types[..1 + usize::from(has_groups)]),
            dense_set: DenseSet::for_type(column_type).filter(|_| !has_groups),
        }
    }

    pub fn get_memory_size(&self) -> usize {
        self.dense_set.as_ref().map_or_else(|| self.pairs.get_memory_size(), DenseSet::get_memory_size)
    }

    /// Pairs `row_count` values with their groups. `values` is `None` if the caller has added them to `pairs`.
    pub fn add_rows(
        &mut self,
        values: Option<&ArrayRef>,
        group_indices: Option<&[usize]>,
        row_count: usize,
    ) -> Result<()> {
        if let Some(values) = values {
            if let Some(set) = &mut self.dense_set
                && set.add_values(values)?
            {
                return Ok(());
            }
            self.move_dense_set()?;
            self.pairs.add_key_values(0, values);
        }
        if let Some(indices) = group_indices {
            let indices: ArrayRef =
                Arc::new(UInt32Array::from_iter_values(indices.iter().map(|index| *index as u32)));
            self.pairs.add_key_values(1, &indices);
        }
        self.pairs.assign_groups(row_count).map(drop)
    }

    fn move_dense_set(&mut self) -> Result<()> {
        let Some(set) = self.dense_set.take() else { return Ok(()) };
        self.pairs.add_rows(&[set.to_array(&self.column_type)?]).map(drop)
    }

    /// Returns a binary array with the list of the non-null values of each group.
    pub fn into_lists(mut self, group_count: usize, budget: &WorkBudget) -> Result<ArrayRef> {
        if let Some(set) = &self.dense_set
            && set.get_memory_size() < set.count_keys() * size_of::<u32>()
        {
            let bytes = set.serialize();
            return build_byte_array(&ColumnType::Binary, &[0, bytes.len()], bytes, None);
        }
        self.move_dense_set()?;
        let pairs = self.pairs.into_key_arrays(budget)?;
        let mut values = pairs[0].clone();
        let mut value_offsets = vec![0, values.len()];
        if pairs.len() > 1 || values.null_count() > 0 {
            let mut groups = pairs.get(1).map_or_else(
                || vec![0; values.len()],
                |groups| groups.as_primitive::<UInt32Type>().values().to_vec(),
            );
            visit_null_rows(&values, |row| groups[row] = group_count as u32);
            let order;
            (order, value_offsets) = sort_by_bucket(&groups, group_count + 1);
            value_offsets.pop();
            values =
                take_arrays(&[values], &order.slice(0, value_offsets[group_count]), None)?.swap_remove(0);
        }
        let mut bytes = Vec::with_capacity(values.get_buffer_memory_size() + group_count);
        let mut offsets = vec![0];
        if has_variable_width(&self.column_type) {
            let get_bytes = get_bytes_accessor(&values);
            for range in value_offsets.windows(2) {
                for value in (range[0]..range[1]).map(&get_bytes) {
                    write_unsigned(&mut bytes, value.len() as u64);
                    bytes.extend_from_slice(value);
                }
                offsets.push(bytes.len());
            }
        } else {
            let mut magnitude_bits = 0;
            visit_keys(&values, |_, key| magnitude_bits |= key ^ (key >> 127))?;
            let width = ((129 - magnitude_bits.leading_zeros()).div_ceil(8) as usize).next_power_of_two();
            let keys = dispatch_width!(width, write_keys(&values))?;
            for range in value_offsets.windows(2) {
                bytes.push(width as u8);
                bytes.extend_from_slice(&keys[range[0] * width..range[1] * width]);
                offsets.push(bytes.len());
            }
        }
        build_byte_array(&ColumnType::Binary, &offsets, bytes, None)
    }
}

fn write_keys<const WIDTH: usize>(values: &dyn Array) -> Result<Vec<u8>> {
    let mut keys = vec![[0; WIDTH]; values.len()];
    visit_keys(values, |row, key| keys[row].copy_from_slice(&key.to_le_bytes()[..WIDTH]))?;
    Ok(keys.into_flattened())
}

fn read_keys<const WIDTH: usize>(bytes: &[u8], column_type: &ColumnType) -> Result<ArrayRef> {
    let read_key = |bytes: &[u8; WIDTH]| {
        let mut key = [0; 16];
        key[16 - WIDTH..].copy_from_slice(bytes);
        i128::from_le_bytes(key) >> (8 * (16 - WIDTH))
    };
    build_array_with_nulls(column_type, bytes.as_chunks::<WIDTH>().0.iter().map(read_key), None)
}

/// Returns the set of a page that has one in place of a list.
pub(super) fn find_dense_set(
    keys: &[ArrayRef],
    lists: &ArrayRef,
    column_type: &ColumnType,
) -> Result<Option<DenseSet>> {
    if !keys.is_empty() || lists.len() != 1 || has_variable_width(column_type) {
        return Ok(None);
    }
    get_bytes_accessor(lists)(0).strip_prefix(&[BITMAP_TAG]).map(DenseSet::deserialize).transpose()
}

/// Returns one row for each value of `lists`: the `keys` of its list, then the value.
pub(super) fn expand_lists(
    keys: &[ArrayRef],
    lists: &ArrayRef,
    column_type: &ColumnType,
) -> Result<Vec<ArrayRef>> {
    let get_list = get_bytes_accessor(lists);
    if let Some(set) = find_dense_set(keys, lists, column_type)? {
        return Ok(vec![set.to_array(column_type)?]);
    }
    let mut list_indices = Vec::new();
    let mut bytes = Vec::with_capacity(lists.to_data().get_slice_memory_size()?);
    let values = if has_variable_width(column_type) {
        let mut offsets = vec![0];
        for index in 0..lists.len() {
            let mut list = get_list(index);
            while !list.is_empty() {
                let length = read_unsigned(&mut list)?;
                bytes.extend_from_slice(read_bytes(&mut list, length)?);
                offsets.push(bytes.len());
            }
            list_indices.resize(offsets.len() - 1, index as u32);
        }
        build_byte_array(column_type, &offsets, bytes, None)?
    } else {
        let width = (0..lists.len()).find_map(|index| get_list(index).first().copied()).unwrap_or(1);
        for index in 0..lists.len() {
            match get_list(index) {
                [list_width @ (1 | 2 | 4 | 8 | 16), keys @ ..] if *list_width == width => {
                    bytes.extend_from_slice(keys)
                }
                _ => return Err(Error::internal("a list of distinct values is malformed")),
            }
            list_indices.resize(bytes.len() / usize::from(width), index as u32);
        }
        dispatch_width!(width, read_keys(&bytes, column_type))?
    };
    let mut columns = take_arrays(keys, &UInt32Array::from(list_indices), None)?;
    columns.push(values);
    Ok(columns)
}

/// Returns the rows in the order of their `buckets`, and the offset of each bucket followed by the row count.
pub fn sort_by_bucket(buckets: &[u32], bucket_count: usize) -> (UInt32Array, Vec<usize>) {
    let mut offsets = vec![0; bucket_count + 2];
    buckets.iter().for_each(|bucket| offsets[*bucket as usize + 2] += 1);
    (2..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
    let mut order = vec![0; buckets.len()];
    for (row, bucket) in buckets.iter().enumerate() {
        let position = &mut offsets[*bucket as usize + 1];
        order[*position] = row as u32;
        *position += 1;
    }
    offsets.pop();
    (order.into(), offsets)
}
