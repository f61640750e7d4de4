//! Orders the rows inside a leaf: spatial tiles of a few zones, each in time order.
//!
//! A zone then has tight bounds on both coordinates and on time. journal/quad-tree.md has the measurements.

use arrow::array::{Array, AsArray};
use arrow::compute::{cast, interleave};
use arrow::datatypes::{DataType, Int64Type};
use restow_format::quad_tree::Grid;
use restow_types::{ColumnId, ColumnType, Result, TableSchema};

use super::RewriteOptions;
use super::input::get_array;
use super::output::OutputWriter;
use super::sort::KeyedBatch;

#[derive(Clone, Copy)]
struct LeafRow {
    position: [u64; 2],
    time: i64,
    batch: u32,
    row: u32,
}

pub(super) fn write_tiles(
    batches: &[KeyedBatch],
    schema: &TableSchema,
    grid: &Grid,
    options: &RewriteOptions,
    output: &mut OutputWriter,
) -> Result<()> {
    let time_column = find_time_column(schema);
    let mut rows = Vec::with_capacity(batches.iter().map(|batch| batch.0.num_rows()).sum());
    for (KeyedBatch(batch), batch_index) in batches.iter().zip(0..) {
        let points = grid.locate_points(get_array(batch, grid.x), get_array(batch, grid.y))?;
        let times = cast(get_array(batch, time_column), &DataType::Int64)?;
        let values = points.iter().zip(times.as_primitive::<Int64Type>()).zip(0..);
        rows.extend(values.map(|((point, time), row)| LeafRow {
            position: [point.x, point.y],
            time: time.unwrap_or(i64::MIN),
            batch: batch_index,
            row,
        }));
    }
    order_rows(&mut rows, options);

    let columns: Vec<Vec<&dyn Array>> = (0..=schema.columns.len())
        .map(|index| batches.iter().map(|batch| batch.0.column(index).as_ref()).collect())
        .collect();
    for zone in rows.chunks(options.zone_rows) {
        let indices: Vec<_> = zone.iter().map(|row| (row.batch as usize, row.row as usize)).collect();
        let arrays = columns.iter().map(|arrays| interleave(arrays, &indices));
        output.write_rows(&arrays.collect::<Result<Vec<_>, _>>()?)?;
    }
    Ok(())
}

/// Returns the first timestamp column, or else the row offset, which follows the order of arrival.
fn find_time_column(schema: &TableSchema) -> ColumnId {
    let column =
        schema.columns.iter().find(|column| matches!(column.column_type, ColumnType::Timestamp { .. }));
    column.map_or(ColumnId::ROW_ID, |column| column.id)
}

/// Halves `rows` across their longer side, at a zone boundary, until each part is one tile.
fn order_rows(rows: &mut [LeafRow], options: &RewriteOptions) {
    let zone_count = rows.len().div_ceil(options.zone_rows);
    let get_extent = |axis: usize| {
        let positions = rows.iter().map(|row| row.position[axis]);
        let (min, max) = positions.fold((u64::MAX, 0), |(min, max), value| (min.min(value), max.max(value)));
        max - min
    };
    let extents = if zone_count > options.tile_zone_count { [0, 1].map(get_extent) } else { [0, 0] };
    if extents == [0, 0] {
        return rows.sort_unstable_by_key(|row| row.time);
    }
    let axis = usize::from(extents[1] > extents[0]);
    let middle = zone_count / 2 * options.zone_rows;
    rows.select_nth_unstable_by_key(middle, |row| row.position[axis]);
    let (lower, upper) = rows.split_at_mut(middle);
    order_rows(lower, options);
    order_rows(upper, options);
}
