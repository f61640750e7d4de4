//! Predicate-driven cuts: orders rows so that queries like those of a [`CutLayout`] read few zones.
//!
//! Each row becomes a point with one coordinate per column. The points are cut in two recursively, at zone
//! boundaries, so the result is a k-d tree whose leaves are zones. Nothing stores that tree: queries prune by
//! the ordinary bounds of blocks and zones. journal/learned-layout.md has the measurements.

mod axis;
mod partition;

use std::ops::Range;

use arrow::array::ArrayRef;
use restow_types::{ColumnId, CutLayout, MAX_CUT_COLUMNS, RangeTest, Result};

use axis::{Axis, Interval, NULL_COORDINATE};
use partition::Partitioner;
pub use partition::ZONE_GROUP_LENGTH;

/// Fewer rows than this gain too little from a layout or an index.
pub const MIN_LAID_OUT_ROWS: u64 = 8192;
/// Leaders merge no block that has this many rows.
pub const MIN_UNMERGED_ROWS: u64 = 1 << 17;

const SHORT_RUN_ROWS: usize = 1 << 16;
const SHORT_RUN_ZONE_ROWS: usize = 256;
const MEDIUM_RUN_ROWS: usize = 1 << 19;

/// Returns the zone size for ordering `row_count` rows by `layout`.
///
/// A selective query reads about one zone of each short run, however small that zone is.
pub fn choose_zone_rows(layout: &CutLayout, row_count: usize) -> usize {
    match row_count {
        ..SHORT_RUN_ROWS => SHORT_RUN_ZONE_ROWS,
        SHORT_RUN_ROWS..MEDIUM_RUN_ROWS => layout.zone_rows as usize / 2,
        _ => layout.zone_rows as usize,
    }
}

#[derive(Clone, Copy)]
struct Point {
    coordinates: [u32; MAX_CUT_COLUMNS],
    /// The position in the input.
    row: u32,
}

/// The least box around the non-null coordinates of some points.
#[derive(Clone, Copy)]
pub struct PointBounds {
    /// The least coordinate minus one, which makes null the greatest value.
    below_min: [u32; MAX_CUT_COLUMNS],
    max: [u32; MAX_CUT_COLUMNS],
}

impl PointBounds {
    const EMPTY: Self =
        Self { below_min: [u32::MAX; MAX_CUT_COLUMNS], max: [NULL_COORDINATE; MAX_CUT_COLUMNS] };

    fn from_points(points: &[Point]) -> Self {
        let convert_point = |point: &Point| Self {
            below_min: point.coordinates.map(|coordinate| coordinate.wrapping_sub(1)),
            max: point.coordinates,
        };
        points.iter().map(convert_point).fold(Self::EMPTY, Self::to_union)
    }

    pub fn to_union(self, other: Self) -> Self {
        Self {
            below_min: std::array::from_fn(|axis| self.below_min[axis].min(other.below_min[axis])),
            max: std::array::from_fn(|axis| self.max[axis].max(other.max[axis])),
        }
    }
}

/// A predicate in coordinates: the intervals of each axis that it tests.
#[derive(Clone)]
pub struct QueryBox(Vec<(usize, Vec<Interval>)>);

impl QueryBox {
    pub fn overlaps_bounds(&self, bounds: &PointBounds) -> bool {
        self.0.iter().all(|(axis, intervals)| {
            intervals.iter().any(|(min, max)| *min <= bounds.max[*axis] && *max > bounds.below_min[*axis])
        })
    }
}

/// Rows as points, at first in input order.
#[derive(Clone)]
pub struct CutPoints {
    axes: Vec<(ColumnId, Axis)>,
    points: Vec<Point>,
}

impl CutPoints {
    /// `read_column` returns each of the columns of `layout`, which is valid, with the same rows.
    pub fn new(
        layout: &CutLayout,
        mut read_column: impl FnMut(ColumnId) -> Result<ArrayRef>,
    ) -> Result<Self> {
        let (mut axes, mut points) = (Vec::new(), Vec::new());
        for (axis_index, column) in layout.columns.iter().enumerate() {
            let tests = layout.predicates.iter().flat_map(|predicate| &predicate.tests);
            let (axis, coordinates) =
                Axis::fit_column(&read_column(*column)?, tests.filter(|test| test.column == *column))?;
            let create_point = |row| Point { coordinates: [NULL_COORDINATE; MAX_CUT_COLUMNS], row };
            points.extend((points.len() as u32..coordinates.len() as u32).map(create_point));
            for (point, coordinate) in points.iter_mut().zip(coordinates) {
                point.coordinates[axis_index] = coordinate;
            }
            axes.push((*column, axis));
        }
        Ok(Self { axes, points })
    }

    /// Leaves out the tests of other columns.
    pub fn convert_predicate(&self, tests: &[RangeTest]) -> QueryBox {
        let convert_test = |test: &RangeTest| {
            let index = self.axes.iter().position(|(column, _)| *column == test.column)?;
            Some((index, test.ranges.iter().map(|range| self.axes[index].1.locate_range(range)).collect()))
        };
        QueryBox(tests.iter().filter_map(convert_test).collect())
    }

    /// Orders the points for the predicates of `layout`, in zones of `zone_length` points.
    ///
    /// Returns the ranges of the subtrees that make good blocks: all have about `block_length` points, and at
    /// least half as many unless there is only one.
    pub fn cut_points(
        &mut self,
        layout: &CutLayout,
        zone_length: usize,
        block_length: usize,
    ) -> Vec<Range<usize>> {
        let queries: Vec<_> = (layout.predicates.iter())
            .map(|predicate| (predicate.weight as f32, self.convert_predicate(&predicate.tests)))
            .collect();
        let partitioner = Partitioner::new(&queries, self.axes.len(), zone_length, block_length);
        let mut blocks: Vec<Range<usize>> = Vec::new();
        for length in partitioner.order_points(&mut self.points) {
            let start = blocks.last().map_or(0, |block| block.end);
            let is_remainder = self.points.len() - start < block_length / 2;
            match blocks.last_mut() {
                Some(last) if last.len() < block_length / 2 || is_remainder => last.end += length,
                _ => blocks.push(start..start + length),
            }
        }
        blocks
    }

    /// Returns the input position of each point, in the current order.
    pub fn list_rows(&self) -> Vec<u32> {
        self.points.iter().map(|point| point.row).collect()
    }

    pub fn compute_zone_bounds(&self, zone_length: usize) -> Vec<PointBounds> {
        self.points.chunks(zone_length).map(PointBounds::from_points).collect()
    }
}
