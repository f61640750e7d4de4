//! The quad-tree index block: a grid over two coordinate columns, and the cell of each covered block.
//!
//! Every point has a 128-bit key of 64 base-4 digits, and a cell is a key prefix. So each row is in exactly
//! one cell of each depth, whatever its coordinates. The first digit tells the points inside the root box
//! from all others, which have a subtree of their own over the whole range of floats.

use std::ops::RangeInclusive;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use restow_types::{
    BlockFingerprint, Column, ColumnId, Error, ErrorKind, IndexDefinition, Result, TableSchema, deserialize,
    get_f64_order_key, serialize,
};
use serde::{Deserialize, Serialize};

use crate::{BlockBuilder, BlockKind, BlockSource, DataBlockReader, EncodedBlock};
use crate::{check_section_layout, read_footer};

/// The bits of a key that hold x, and those that hold y. Masked keys order like the positions on that axis.
pub const KEY_AXIS_MASKS: [u128; 2] = [(u128::MAX / 3) >> 2, ((u128::MAX / 3) >> 2) << 1];
/// Bounds the footer before it is parsed. A cell takes at most 20 bytes.
const MAX_QUAD_TREE_BYTES: u64 = 128 << 10;
const AXIS_BITS: u32 = 63;
const MAX_POSITION: u64 = (1 << AXIS_BITS) - 1;

/// A rectangle, edges included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundingBox {
    pub x_min: f64,
    pub y_min: f64,
    pub x_max: f64,
    pub y_max: f64,
}

impl BoundingBox {
    /// Longitude and latitude, in degrees.
    pub const GEOGRAPHIC: Self = Self { x_min: -180.0, y_min: -90.0, x_max: 180.0, y_max: 90.0 };

    #[inline]
    pub fn contains_point(&self, x: f64, y: f64) -> bool {
        self.x_min <= x && x <= self.x_max && self.y_min <= y && y <= self.y_max
    }
}

/// A point on the grid. Positions have 63 bits, and never decrease as a coordinate grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GridPoint {
    /// The point is outside the root box, or has a null or NaN coordinate.
    pub is_outside: bool,
    pub x: u64,
    pub y: u64,
}

impl GridPoint {
    #[inline]
    pub fn get_key(self) -> u128 {
        let interleave = |x: u32, y: u32| u128::from(spread_bits(y) << 1 | spread_bits(x));
        let high = interleave((self.x >> 32) as u32, (self.y >> 32) as u32);
        u128::from(self.is_outside) << (2 * AXIS_BITS) | high << 64 | interleave(self.x as u32, self.y as u32)
    }

    /// Returns the position of `key` along the x axis (`axis` 0) or the y axis (`axis` 1).
    pub fn extract_position(key: u128, axis: usize) -> u64 {
        (0..AXIS_BITS as usize).map(|bit| ((key >> (2 * bit + axis)) as u64 & 1) << bit).sum()
    }
}

/// Moves bit `i` of `value` to bit `2 * i`.
#[inline]
fn spread_bits(value: u32) -> u64 {
    let mut bits = u64::from(value);
    bits = (bits | bits << 16) & 0x0000_ffff_0000_ffff;
    bits = (bits | bits << 8) & 0x00ff_00ff_00ff_00ff;
    bits = (bits | bits << 4) & 0x0f0f_0f0f_0f0f_0f0f;
    bits = (bits | bits << 2) & 0x3333_3333_3333_3333;
    (bits | bits << 1) & 0x5555_5555_5555_5555
}

/// The keys that share their first `depth` digits. Cells sort in preorder: a cell precedes its descendants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    first_key: u128,
    depth: u8,
}

impl Cell {
    /// The depth of the root box, and of the cell that holds every point outside it.
    pub const ROOT_DEPTH: u8 = 1;
    /// The depth of a cell that holds one key.
    pub const MAX_DEPTH: u8 = 64;

    /// Returns the cell of `depth` that contains `key`. `depth` is clamped to the valid depths.
    pub fn for_key(key: u128, depth: u8) -> Self {
        let depth = depth.clamp(Self::ROOT_DEPTH, Self::MAX_DEPTH);
        Self { first_key: key & !Self::get_suffix_mask(depth), depth }
    }

    /// Returns the least depth at which two keys are in different cells; `MAX_DEPTH` if they are equal.
    pub fn find_separating_depth(left: u128, right: u128) -> u8 {
        (((left ^ right).leading_zeros() / 2) as u8 + 1).min(Self::MAX_DEPTH)
    }

    pub fn get_depth(self) -> u8 {
        self.depth
    }

    pub fn get_keys(self) -> RangeInclusive<u128> {
        self.first_key..=self.first_key | Self::get_suffix_mask(self.depth)
    }

    pub fn contains_cell(self, other: Self) -> bool {
        self.depth <= other.depth && self.get_keys().contains(&other.first_key)
    }

    fn get_suffix_mask(depth: u8) -> u128 {
        u128::MAX.checked_shr(2 * u32::from(depth)).unwrap_or(0)
    }

    /// Returns whether the cell is in the subtree of the points outside the root box.
    pub fn is_outside(self) -> bool {
        self.first_key >> (2 * AXIS_BITS) != 0
    }
}

/// The coordinate columns and the root box of a tree. Cells of equal grids belong to one tree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grid {
    pub x: ColumnId,
    pub y: ColumnId,
    pub root: BoundingBox,
}

impl Grid {
    /// Returns the point of each row. `x` and `y` have numeric types.
    pub fn locate_points(&self, x: &ArrayRef, y: &ArrayRef) -> Result<Vec<GridPoint>> {
        let (x, y) = (convert_coordinates(x)?, convert_coordinates(y)?);
        Ok(x.iter().zip(&y).map(|(x, y)| self.locate_point(x, y)).collect())
    }

    #[inline]
    pub fn locate_point(&self, x: Option<f64>, y: Option<f64>) -> GridPoint {
        match (x, y) {
            (Some(x), Some(y)) if self.root.contains_point(x, y) => self.locate_inside(x, y),
            _ => locate_outside(x, y),
        }
    }

    /// Clamps a point that is outside the root box.
    #[inline]
    fn locate_inside(&self, x: f64, y: f64) -> GridPoint {
        // Halving keeps the differences finite. The cast saturates, and maps the NaN of a zero width to 0.
        let scale = |value: f64, min: f64, max: f64| {
            let fraction = (value / 2.0 - min / 2.0) / (max / 2.0 - min / 2.0);
            ((fraction * (1u64 << AXIS_BITS) as f64) as i64).max(0) as u64
        };
        let BoundingBox { x_min, y_min, x_max, y_max } = self.root;
        GridPoint { is_outside: false, x: scale(x, x_min, x_max), y: scale(y, y_min, y_max) }
    }

    /// Returns whether `cell` may hold a point of `region`. A point on a split line is in the upper cell.
    pub fn intersects_cell(&self, region: &BoundingBox, cell: Cell) -> bool {
        let (BoundingBox { x_min, y_min, x_max, y_max }, root) = (*region, self.root);
        let (low, high) = if cell.is_outside() {
            if root.contains_point(x_min, y_min) && root.contains_point(x_max, y_max) {
                return false;
            }
            (locate_outside(Some(x_min), Some(y_min)), locate_outside(Some(x_max), Some(y_max)))
        } else {
            if x_max < root.x_min || root.x_max < x_min || y_max < root.y_min || root.y_max < y_min {
                return false;
            }
            (self.locate_inside(x_min, y_min), self.locate_inside(x_max, y_max))
        };
        let overlaps = |axis, low, high| {
            let (first_key, last_key) = cell.get_keys().into_inner();
            low <= GridPoint::extract_position(last_key, axis)
                && GridPoint::extract_position(first_key, axis) <= high
        };
        overlaps(0, low.x, high.x) && overlaps(1, low.y, high.y)
    }
}

/// Orders nulls first and NaNs last.
#[inline]
fn locate_outside(x: Option<f64>, y: Option<f64>) -> GridPoint {
    let get_position = |value: Option<f64>| {
        value
            .map_or(0, |value| ((get_f64_order_key(value) >> 1) as u64 ^ 1 << (AXIS_BITS - 1)) & MAX_POSITION)
    };
    GridPoint { is_outside: true, x: get_position(x), y: get_position(y) }
}

/// Converts numeric coordinates to the floats that the grid divides.
pub fn convert_coordinates(array: &ArrayRef) -> Result<Float64Array> {
    Ok(cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}

/// Returns the columns `x` and `y` of `schema`, if they can be the coordinates of a tree.
pub fn get_coordinate_columns(schema: &TableSchema, x: ColumnId, y: ColumnId) -> Result<[&Column; 2]> {
    let get_column = |id| match schema.get_stored_column(id) {
        Some(column) if x == y => Err(Error::invalid_input(format!(
            "both coordinates are column {:?}; name two different columns",
            column.name
        ))),
        Some(column) if column.column_type.to_arrow().is_numeric() => Ok(column),
        Some(column) => Err(Error::invalid_input(format!(
            "coordinate column {:?} has type {}; name an integer, float or decimal column",
            column.name, column.column_type
        ))),
        None => Err(Error::invalid_input(format!("the table has no coordinate column with id {id}"))),
    };
    Ok([get_column(x)?, get_column(y)?])
}

/// States that every row of covered block `i` is in `cells[i]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuadTreeBlock {
    pub grid: Grid,
    pub cells: Vec<Cell>,
}

impl QuadTreeBlock {
    pub fn encode_block(&self) -> Result<EncodedBlock> {
        BlockBuilder::new(BlockKind::QuadTree).finish(&serialize(self))
    }

    pub fn read_block(source: &dyn BlockSource, fingerprint: &BlockFingerprint) -> Result<Self> {
        if fingerprint.length > MAX_QUAD_TREE_BYTES {
            return Err(Error::corruption(format!(
                "a quad-tree block has {} bytes and the limit is {MAX_QUAD_TREE_BYTES}",
                fingerprint.length
            )));
        }
        let footer = read_footer(source, fingerprint, BlockKind::QuadTree)?;
        let block: Self = deserialize(&footer).map_err(|error| error.with_kind(ErrorKind::Corruption))?;
        let BoundingBox { x_min, y_min, x_max, y_max } = block.grid.root;
        if ![x_min, y_min, x_max, y_max].iter().all(|edge| edge.is_finite()) || x_min > x_max || y_min > y_max
        {
            return Err(Error::corruption(format!("the root {:?} is empty or infinite", block.grid.root)));
        }
        let is_invalid = |cell: &&Cell| {
            **cell != Cell::for_key(cell.first_key, cell.depth) || cell.first_key >> (2 * AXIS_BITS) > 1
        };
        match block.cells.iter().find(is_invalid) {
            Some(cell) => Err(Error::corruption(format!("{cell:?} is not a cell of a quad-tree"))),
            None => Ok(block),
        }
    }
}

/// Checks an untrusted quad-tree block against every row of the blocks that it covers (invariant I5).
///
/// `covered` opens the blocks one at a time, so memory does not grow with their number.
pub fn validate_quad_tree_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    covered: impl ExactSizeIterator<Item = Result<DataBlockReader>>,
) -> Result<IndexDefinition> {
    check_section_layout(&block.fingerprint, Vec::new())?;
    let QuadTreeBlock { grid, cells } = QuadTreeBlock::read_block(&block.bytes, &block.fingerprint)
        .map_err(|error| error.with_kind(ErrorKind::InvalidInput))?;
    let columns = get_coordinate_columns(schema, grid.x, grid.y)?;
    if cells.len() != covered.len() {
        return Err(Error::invalid_input(format!(
            "the quad-tree block has {} cells for {} covered blocks; it needs one for each",
            cells.len(),
            covered.len()
        )));
    }
    for (position, (cell, reader)) in cells.iter().zip(covered).enumerate() {
        let reader = reader?;
        let keys = cell.get_keys();
        for zone in 0..reader.get_zone_count() {
            let chunks = reader.read_chunks(&columns.map(|column| (zone, column.id)))?;
            let decode_axis = |axis: usize| match &chunks[axis] {
                Some(chunk) => chunk.decode_all(),
                None => {
                    Ok(std::sync::Arc::new(Float64Array::new_null(reader.get_zone_rows(zone).len())) as _)
                }
            };
            let points = grid.locate_points(&decode_axis(0)?, &decode_axis(1)?)?;
            if !points.iter().all(|point| keys.contains(&point.get_key())) {
                return Err(Error::invalid_input(format!(
                    "zone {zone} of covered block {position} has a row outside its quad-tree cell {cell:?}"
                )));
            }
        }
    }
    Ok(IndexDefinition::QuadTree { x: grid.x, y: grid.y })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRID: Grid = Grid { x: ColumnId(1), y: ColumnId(2), root: BoundingBox::GEOGRAPHIC };
    const COORDINATES: [f64; 13] = [
        f64::NEG_INFINITY,
        -999.0,
        -180.0,
        -90.0,
        -45.0,
        -0.0,
        0.0,
        1e-9,
        45.0,
        90.0,
        180.0,
        180.5,
        f64::MAX,
    ];

    fn find_cell(x: f64, y: f64, depth: u8) -> Cell {
        Cell::for_key(GRID.locate_point(Some(x), Some(y)).get_key(), depth)
    }

    #[test]
    fn a_box_intersects_the_cell_of_every_point_on_its_edges() {
        for (index, &x) in COORDINATES.iter().enumerate() {
            for &y in &COORDINATES {
                for depth in [1, 2, 3, 30, 64] {
                    let cell = find_cell(x, y, depth);
                    let point = BoundingBox { x_min: x, y_min: y, x_max: x, y_max: y };
                    let wider = BoundingBox { x_min: COORDINATES[index / 2], y_max: f64::MAX, ..point };
                    assert!(GRID.intersects_cell(&point, cell), "{point:?} {cell:?}");
                    assert!(GRID.intersects_cell(&wider, cell), "{wider:?} {cell:?}");
                }
            }
        }
    }

    #[test]
    fn a_box_inside_one_quadrant_intersects_no_other_cell() {
        let region = BoundingBox { x_min: 0.0, y_min: 0.0, x_max: 180.0, y_max: 90.0 };
        for (x, y) in [(-1.0, 1.0), (1.0, -1.0), (-1.0, -1.0), (200.0, 1.0), (f64::NAN, 1.0)] {
            assert!(!GRID.intersects_cell(&region, find_cell(x, y, 2)), "({x}, {y})");
        }
    }

    #[test]
    fn null_nan_and_out_of_range_points_have_distinct_keys_outside_the_root() {
        let keys =
            [None, Some(f64::NEG_INFINITY), Some(-181.0), Some(181.0), Some(f64::INFINITY), Some(-f64::NAN)]
                .map(|x| GRID.locate_point(x, Some(0.0)).get_key());
        assert!(keys.is_sorted_by(|left, right| left < right), "{keys:x?}");
        assert!(keys.iter().all(|key| Cell::for_key(*key, Cell::ROOT_DEPTH).is_outside()));
        assert_eq!(find_cell(-0.0, 0.0, 64), find_cell(0.0, -0.0, 64));
    }

    #[test]
    fn reading_rejects_invalid_cells_and_roots() {
        let read_back = |block: &QuadTreeBlock| {
            let encoded = block.encode_block().unwrap();
            QuadTreeBlock::read_block(&encoded.bytes, &encoded.fingerprint)
        };
        let valid = QuadTreeBlock { grid: GRID, cells: vec![find_cell(1.0, 2.0, 9)] };
        assert_eq!(read_back(&valid).unwrap(), valid);
        for (first_key, depth) in [(0, 0), (0, 65), (1, 3), (2 << 126, 1)] {
            assert!(
                read_back(&QuadTreeBlock { grid: GRID, cells: vec![Cell { first_key, depth }] }).is_err()
            );
        }
        let grid = Grid { root: BoundingBox { x_max: f64::NAN, ..GRID.root }, ..GRID };
        assert!(read_back(&QuadTreeBlock { grid, ..valid }).is_err());
    }
}
