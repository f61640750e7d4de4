//! Sort keys for a recluster: by columns, or along a Hilbert curve.

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, Rows, SortField};
use restow_format::{DeletedRows, MAX_ZONE_ROWS, RowIdBitmap};
use restow_types::{ColumnId, ContainerId, Result};

use super::RewriteOptions;
use super::input::{InputRows, truncate_values};
use super::output::OutputWriter;
use super::sort::{SortKey, Sorter};
use crate::{ContainerView, RowOrder};

/// Each column is divided into `2^RANK_BITS` ranges with equal numbers of sampled rows.
const RANK_BITS: u32 = 10;

pub(super) fn write_sorted_rows(
    input: &InputRows,
    order: &RowOrder,
    options: &RewriteOptions,
    output: &mut OutputWriter,
) -> Result<()> {
    let mut sorter = Sorter::new(&input.arrow_schema, options);
    match order {
        RowOrder::Columns(columns) => push_by_columns(input, columns, &mut sorter)?,
        RowOrder::Curve(columns) => {
            let samples = input.sample_columns(columns)?.into_iter().map(|sample| encode_rows(&[sample]));
            let samples = samples.collect::<Result<Vec<_>>>()?;
            let boundaries: Vec<_> = samples.iter().map(find_rank_boundaries).collect();
            input.for_each_batch(|batch| {
                sorter.push_batch(&batch, compute_curve_keys(input, &batch, columns, &boundaries)?)
            })?;
        }
    }
    sorter.finish()?.try_for_each(|rows| output.write_rows(rows?.get_columns()))
}

/// Returns the rows of `container` that are not deleted, in the order of appending, with the columns of the table.
pub fn read_rows_by_id(
    view: &ContainerView,
    container: ContainerId,
    deleted_rows: DeletedRows,
    options: &RewriteOptions,
) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
    let schema = view.schema.to_stored_arrow();
    Ok(sort_by_offset(view, options)?.map(move |rows| {
        let rows = deleted_rows.filter_batch(rows?, container.get_first_row_id())?;
        Ok(RecordBatch::try_new(schema.clone(), rows.columns()[1..].to_vec())?)
    }))
}

/// Passes the table's columns for each row offset of the container to `visit_rows`, in order, with nulls for a purged
/// row. Returns the ids of those.
pub fn visit_row_offsets(
    view: &ContainerView,
    container: ContainerId,
    options: &RewriteOptions,
    mut visit_rows: impl FnMut(&[ArrayRef]) -> Result<()>,
) -> Result<RowIdBitmap> {
    let first_row_id = container.get_first_row_id() as u64;
    let mut purged_rows = RowIdBitmap::new();
    let mut next_offset = 0;
    let mut visit_offsets = |rows: &RecordBatch, end_offset: u64| {
        let offsets = rows.column(0).as_primitive::<Int64Type>().values();
        let mut stored_rows = offsets.iter().zip(0..).peekable();
        while next_offset < end_offset {
            let step = next_offset..end_offset.min(next_offset + MAX_ZONE_ROWS as u64);
            next_offset = step.end;
            let indexes = UInt32Array::from_iter(step.map(|offset| {
                let row = stored_rows.next_if(|(stored, _)| **stored as u64 == offset).map(|(_, row)| row);
                if row.is_none() {
                    purged_rows.insert(first_row_id + offset);
                }
                row
            }));
            visit_rows(&take_arrays(&rows.columns()[1..], &indexes, None)?)?;
        }
        Result::<()>::Ok(())
    };
    for rows in sort_by_offset(view, options)? {
        let rows = rows?;
        let last_offset = rows.column(0).as_primitive::<Int64Type>().values().last().copied();
        visit_offsets(&rows, last_offset.map_or(0, |offset| offset as u64 + 1).min(view.manifest.row_count))?;
    }
    visit_offsets(&RecordBatch::new_empty(InputRows::new(view, &[]).arrow_schema), view.manifest.row_count)?;
    Ok(purged_rows)
}

/// The batches have the columns of `list_rewritten_columns`.
fn sort_by_offset(
    view: &ContainerView,
    options: &RewriteOptions,
) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
    let blocks: Vec<_> = view.manifest.iter_data_blocks().map(|(block, _)| block.clone()).collect();
    let input = InputRows::new(view, &blocks);
    let mut sorter = Sorter::new(&input.arrow_schema, options);
    push_by_columns(&input, &[], &mut sorter)?;
    let schema = input.arrow_schema;
    Ok(sorter
        .finish()?
        .map(move |rows| Ok(RecordBatch::try_new(schema.clone(), rows?.get_columns().to_vec())?)))
}

fn push_by_columns(input: &InputRows, columns: &[ColumnId], sorter: &mut Sorter) -> Result<()> {
    input.for_each_batch(|batch| {
        let ids = columns.iter().chain([&ColumnId::ROW_ID]);
        let arrays = ids.map(|id| input.get_array(&batch, *id).cloned()).collect::<Result<Vec<_>>>()?;
        sorter.push_batch(&batch, encode_rows(&arrays)?.try_into_binary()?)
    })
}

/// Encodes each row as bytes that order like its values.
fn encode_rows(arrays: &[ArrayRef]) -> Result<Rows> {
    let fields = arrays.iter().map(|array| SortField::new(array.data_type().clone())).collect();
    Ok(RowConverter::new(fields)?.convert_columns(arrays)?)
}

/// Returns the least value of each rank but the first.
fn find_rank_boundaries(sample: &Rows) -> Vec<SortKey<'_>> {
    let mut values: Vec<_> = sample.iter().map(|row| SortKey::new(row.data())).collect();
    values.sort_unstable();
    (1..1 << RANK_BITS).map(|rank| values[(rank * values.len()) >> RANK_BITS]).collect()
}

/// A key is the position on the curve, followed by the row offset.
fn compute_curve_keys(
    input: &InputRows,
    batch: &RecordBatch,
    columns: &[ColumnId],
    boundaries: &[Vec<SortKey>],
) -> Result<BinaryArray> {
    let mut axes = Vec::new();
    for (id, boundaries) in columns.iter().zip(boundaries) {
        let values = encode_rows(&[truncate_values(input.get_array(batch, *id)?)?])?;
        let find_rank = |value: SortKey| boundaries.partition_point(|boundary| *boundary <= value) as u16;
        axes.push(values.iter().map(|row| find_rank(SortKey::new(row.data()))).collect());
    }
    let row_offsets = input.get_array(batch, ColumnId::ROW_ID)?.as_primitive::<Int64Type>().values();
    let unused_bits = u128::BITS - RANK_BITS * columns.len() as u32;
    let keys = compute_hilbert_positions(axes).into_iter().zip(row_offsets);
    Ok(BinaryArray::from_iter_values(
        keys.map(|(position, offset)| (position << unused_bits | *offset as u128).to_be_bytes()),
    ))
}

/// Skilling's transposition algorithm, one axis at a time over all rows, so that its loops vectorize.
fn compute_hilbert_positions(mut axes: Vec<Vec<u16>>) -> Vec<u128> {
    let Some((first_axis, other_axes)) = axes.split_first_mut() else { return Vec::new() };
    let mut positions = vec![0u128; first_axis.len()];
    for bit in (1..RANK_BITS).rev() {
        let low_bits = (1 << bit) - 1;
        let select_if_set = |value: u16| (value >> bit & 1) * low_bits;
        first_axis.iter_mut().for_each(|first| *first ^= select_if_set(*first));
        for axis in other_axes.iter_mut() {
            for (first, value) in first_axis.iter_mut().zip(axis) {
                let inverted = select_if_set(*value);
                let exchanged = (*first ^ *value) & low_bits & !inverted;
                *first ^= inverted | exchanged;
                *value ^= exchanged;
            }
        }
    }
    for (row, position) in positions.iter_mut().enumerate() {
        // Interleaving the axes gives the Gray code of the position; a running parity decodes it.
        let mut parity = 0;
        for bit in (0..RANK_BITS).rev() {
            for axis in &axes {
                parity ^= axis[row] >> bit & 1;
                *position = *position << 1 | u128::from(parity);
            }
        }
    }
    positions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_curve_positions_are_adjacent_points() {
        for axis_count in 1..=4 {
            let point_count = 1u16 << (3 * axis_count);
            let axes: Vec<Vec<u16>> = (0..axis_count)
                .map(|axis| (0..point_count).map(|point| point >> (3 * axis) & 7).collect())
                .collect();
            let positions = compute_hilbert_positions(axes.clone());
            let mut points: Vec<_> = (0..positions.len()).collect();
            points.sort_by_key(|point| positions[*point]);
            for pair in points.windows(2) {
                let distance: u16 = axes.iter().map(|axis| axis[pair[0]].abs_diff(axis[pair[1]])).sum();
                assert_eq!((distance, positions[pair[1]] - positions[pair[0]]), (1, 1), "{axis_count} axes");
            }
        }
    }
}
