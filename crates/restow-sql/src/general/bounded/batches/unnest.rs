//! Slices the input of an `unnest`, which copies the other columns of a row to all its elements at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, GenericListArray, OffsetSizeTrait, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::unnest::{ListUnnest, UnnestExec};

use super::row_sizes::{group_rows, measure_rows};
use super::streams::slice_batches;
use crate::work_limits::reserve_memory;

/// Each output row has an index for each list.
const INDEX_BYTES: usize = size_of::<i64>();

type Slices = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

pub(super) fn slice_input(
    unnest: &UnnestExec,
    input: SendableRecordBatchStream,
    batch_bytes: usize,
) -> SendableRecordBatchStream {
    let lists: Arc<[ListUnnest]> = unnest.list_column_indices().into();
    slice_batches(input, move |batch| {
        let is_list = |index| lists.iter().any(|list| list.index_in_input_schema == index);
        let copied_columns = batch.columns().iter().enumerate().filter(|(index, _)| !is_list(*index));
        let copied_sizes = measure_rows(copied_columns.map(|(_, column)| column), batch.num_rows());
        let output_counts = count_output_rows(&batch, &lists);
        let sizes = Vec::from_iter(
            (copied_sizes.iter().zip(&output_counts))
                .map(|(size, row_count)| (size + lists.len() * INDEX_BYTES).saturating_mul(*row_count)),
        );
        let lists = lists.clone();
        group_rows(&sizes, batch_bytes).into_iter().flat_map(move |(rows, byte_count)| -> Slices {
            let slice = batch.slice(rows.start, rows.len());
            if byte_count <= batch_bytes {
                return Box::new(std::iter::once(Ok(slice)));
            }
            split_row(slice, lists.clone(), output_counts[rows.start], byte_count, batch_bytes)
        })
    })
}

/// Lists of one depth are unnested side by side, and those of different depths multiply at worst.
fn count_output_rows(batch: &RecordBatch, lists: &[ListUnnest]) -> Vec<usize> {
    let mut counts_by_depth = BTreeMap::new();
    for list in lists {
        let column = batch.column(list.index_in_input_schema);
        let counts = counts_by_depth.entry(list.depth).or_insert_with(|| vec![1; batch.num_rows()]);
        for (row, count) in counts.iter_mut().enumerate().filter(|(row, _)| column.is_valid(*row)) {
            *count = count_elements(column, row..row + 1, list.depth).max(*count);
        }
    }
    let multiply_counts =
        |row| counts_by_depth.values().map(|counts| counts[row]).fold(1, usize::saturating_mul);
    (0..batch.num_rows()).map(multiply_counts).collect()
}

/// Returns the number of values that are `depth` levels below `rows`.
fn count_elements(array: &dyn Array, rows: Range<usize>, depth: usize) -> usize {
    fn count_in_list<O: OffsetSizeTrait>(
        list: &GenericListArray<O>,
        rows: Range<usize>,
        depth: usize,
    ) -> usize {
        let offsets = list.value_offsets();
        count_elements(list.values(), offsets[rows.start].as_usize()..offsets[rows.end].as_usize(), depth)
    }
    match (array.data_type(), depth) {
        (DataType::List(_), 1..) => count_in_list(array.as_list::<i32>(), rows.clone(), depth - 1),
        (DataType::LargeList(_), 1..) => count_in_list(array.as_list::<i64>(), rows.clone(), depth - 1),
        (DataType::FixedSizeList(_, length), 1..) => {
            let elements = rows.start * *length as usize..rows.end * *length as usize;
            count_elements(array.as_fixed_size_list().values(), elements, depth - 1)
        }
        _ => 0,
    }
    .max(rows.len())
}

/// Returns copies of `row` with consecutive parts of its lists. Its output has `output_count` rows and `byte_count` bytes.
fn split_row(
    row: RecordBatch,
    lists: Arc<[ListUnnest]>,
    output_count: usize,
    byte_count: usize,
    batch_bytes: usize,
) -> Slices {
    let can_split = lists.iter().all(|list| {
        let data_type = row.column(list.index_in_input_schema).data_type();
        list.depth == 1 && matches!(data_type, DataType::List(_) | DataType::LargeList(_))
    });
    let output_row_bytes = byte_count / output_count;
    let part_length = if can_split { (batch_bytes / output_row_bytes).max(1) } else { output_count };
    Box::new((0..output_count).step_by(part_length).map(move |start| {
        if output_row_bytes * part_length > batch_bytes {
            reserve_memory("unnest", output_row_bytes * part_length)?;
        }
        let mut columns = row.columns().to_vec();
        for index in lists.iter().filter(|_| can_split).map(|list| list.index_in_input_schema) {
            columns[index] = match row.column(index).as_list_opt::<i32>() {
                Some(list) => slice_list(list, start, part_length)?,
                None => slice_list(row.column(index).as_list::<i64>(), start, part_length)?,
            };
        }
        Ok(RecordBatch::try_new(row.schema(), columns)?)
    }))
}

/// `list` has one row. A part past its end is empty.
fn slice_list<O: OffsetSizeTrait>(
    list: &GenericListArray<O>,
    start: usize,
    length: usize,
) -> Result<ArrayRef> {
    let elements = list.value(0);
    let start = start.min(elements.len());
    let elements = elements.slice(start, length.min(elements.len() - start));
    let (field, _, _, nulls) = list.clone().into_parts();
    let offsets = OffsetBuffer::<O>::from_lengths([elements.len()]);
    Ok(Arc::new(GenericListArray::try_new(field, offsets, elements, nulls)?))
}
