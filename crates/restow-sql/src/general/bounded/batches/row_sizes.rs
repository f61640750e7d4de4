//! The size of each row of a batch, as if its values shared no bytes.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use restow_scan::measure_longest_value;

/// A whole batch of rows up to this size is small under any memory limit.
const MAX_NARROW_ROW_BYTES: usize = 64;
const OFFSET_BYTES: usize = size_of::<i32>();

pub(super) fn get_fixed_size(data_type: &DataType) -> Option<usize> {
    match data_type {
        DataType::Boolean | DataType::Null => Some(1),
        DataType::FixedSizeBinary(length) => Some(*length as usize),
        _ => data_type.primitive_width(),
    }
}

pub(super) fn can_have_wide_rows(schema: &Schema) -> bool {
    let sizes = schema.fields().iter().map(|field| get_fixed_size(field.data_type()));
    sizes.sum::<Option<usize>>().is_none_or(|row_bytes| row_bytes > MAX_NARROW_ROW_BYTES)
}

pub(super) fn measure_rows<'a>(
    columns: impl IntoIterator<Item = &'a ArrayRef>,
    row_count: usize,
) -> Vec<usize> {
    let mut fixed_bytes = 0;
    let mut sizes = vec![0; row_count];
    for column in columns {
        match get_fixed_size(column.data_type()) {
            Some(size) => fixed_bytes += size,
            None => {
                fixed_bytes += OFFSET_BYTES;
                add_value_sizes(column, &mut sizes);
            }
        }
    }
    sizes.iter_mut().for_each(|size| *size += fixed_bytes);
    sizes
}

/// For narrow rows it can be an upper bound.
pub(in crate::general) fn measure_widest_row(batch: &RecordBatch) -> usize {
    let measure_column = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8 | DataType::Binary => Some(OFFSET_BYTES + measure_longest_value(column)),
        data_type => get_fixed_size(data_type),
    };
    // Most rows are narrow even with the longest value of each column.
    match batch.columns().iter().map(measure_column).sum() {
        Some(max_bytes @ ..=MAX_NARROW_ROW_BYTES) if batch.num_rows() > 0 => max_bytes,
        _ => measure_rows(batch.columns(), batch.num_rows()).into_iter().max().unwrap_or(0),
    }
}

/// Splits the rows into consecutive ranges of at most `max_bytes`, or of one row, and returns each with its size.
pub(super) fn group_rows(sizes: &[usize], max_bytes: usize) -> Vec<(Range<usize>, usize)> {
    let mut groups: Vec<(Range<usize>, usize)> = Vec::new();
    for (row, size) in sizes.iter().copied().enumerate() {
        match groups.last_mut() {
            Some((rows, byte_count)) if byte_count.saturating_add(size) <= max_bytes => {
                rows.end += 1;
                *byte_count += size;
            }
            _ => groups.push((row..row + 1, size)),
        }
    }
    groups
}

fn add_sizes(sizes: &mut [usize], additions: impl IntoIterator<Item = usize>) {
    sizes.iter_mut().zip(additions).for_each(|(size, addition)| *size += addition);
}

fn add_value_sizes(array: &ArrayRef, sizes: &mut [usize]) {
    match array.data_type() {
        DataType::Utf8 => add_sizes(sizes, array.as_string::<i32>().offsets().lengths()),
        DataType::LargeUtf8 => add_sizes(sizes, array.as_string::<i64>().offsets().lengths()),
        DataType::Binary => add_sizes(sizes, array.as_binary::<i32>().offsets().lengths()),
        DataType::LargeBinary => add_sizes(sizes, array.as_binary::<i64>().offsets().lengths()),
        DataType::Utf8View => add_sizes(sizes, array.as_string_view().lengths().map(|size| size as usize)),
        DataType::BinaryView => add_sizes(sizes, array.as_binary_view().lengths().map(|size| size as usize)),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            add_list_sizes(list.values(), list.offsets(), sizes);
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            add_list_sizes(list.values(), list.offsets(), sizes);
        }
        DataType::Map(..) => {
            let map = array.as_map();
            add_list_sizes(map.entries(), map.offsets(), sizes);
        }
        DataType::FixedSizeList(_, length) => {
            let offsets = Vec::from_iter((0..=array.len() as i64).map(|row| row * i64::from(*length)));
            add_list_sizes(array.as_fixed_size_list().values(), &offsets, sizes);
        }
        DataType::Struct(_) => add_sizes(sizes, measure_rows(array.as_struct().columns(), array.len())),
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            let value_sizes = measure_rows([dictionary.values()], dictionary.values().len());
            if !value_sizes.is_empty() {
                add_sizes(sizes, dictionary.normalized_keys().into_iter().map(|key| value_sizes[key]));
            }
        }
        _ => add_sizes(sizes, std::iter::repeat(array.get_buffer_memory_size() / array.len().max(1))),
    }
}

fn add_list_sizes<O: OffsetSizeTrait>(elements: &dyn Array, offsets: &[O], sizes: &mut [usize]) {
    let lengths = offsets.windows(2).map(|pair| (pair[1] - pair[0]).as_usize());
    if let Some(element_bytes) = get_fixed_size(elements.data_type()) {
        return add_sizes(sizes, lengths.map(|length| length * element_bytes));
    }
    let start = offsets[0].as_usize();
    let element_count = offsets[offsets.len() - 1].as_usize() - start;
    let mut element_sizes = measure_rows([&elements.slice(start, element_count)], element_count).into_iter();
    add_sizes(sizes, lengths.map(|length| element_sizes.by_ref().take(length).sum()));
}
