//! Orders the rows inside a leaf: spatial tiles of a few zones, each in time order.
//!
//! A zone then has tight bounds on both coordinates and on time. journal/quad-tree.md has the measurements.

use restow_format::quad_tree::{GridPoint, KEY_AXIS_MASKS};
use restow_types::{ColumnId, ColumnType, TableSchema};

use super::RewriteOptions;

#[derive(Clone, Copy)]
pub(super) struct LeafRow {
    pub key: u128,
    pub time: i64,
    /// The row is at index `row` of the sorted stream's batch number `batch`.
    pub batch: u32,
    pub row: u32,
}

/// Returns the first timestamp column, or else the row offset, which follows the order of arrival.
pub(super) fn find_time_column(schema: &TableSchema) -> ColumnId {
    let column =
        schema.columns.iter().find(|column| matches!(column.column_type, ColumnType::Timestamp { .. }));
    column.map_or(ColumnId::ROW_ID, |column| column.id)
}

/// Halves `rows` across their longer side, at a zone boundary, until each part is one tile.
pub(super) fn order_rows(rows: &mut [LeafRow], options: &RewriteOptions) {
    let zone_count = rows.len().div_ceil(options.zone_rows);
    let get_extent = |axis: usize| {
        let keys = rows.iter().map(|row| row.key & KEY_AXIS_MASKS[axis]);
        let (min, max) = keys.fold((u128::MAX, 0), |(min, max), key| (min.min(key), max.max(key)));
        GridPoint::extract_position(max, axis) - GridPoint::extract_position(min, axis)
    };
    let extents = if zone_count > options.tile_zone_count { [0, 1].map(get_extent) } else { [0, 0] };
    if extents == [0, 0] {
        return rows.sort_unstable_by_key(|row| row.time);
    }
    let axis = usize::from(extents[1] > extents[0]);
    let middle = zone_count / 2 * options.zone_rows;
    rows.select_nth_unstable_by_key(middle, |row| row.key & KEY_AXIS_MASKS[axis]);
    let (lower, upper) = rows.split_at_mut(middle);
    order_rows(lower, options);
    order_rows(upper, options);
}
