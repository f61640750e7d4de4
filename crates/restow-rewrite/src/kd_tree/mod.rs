//! Predicate-driven k-d trees: orders rows so that queries like those of a [`KdTreeLayout`] read few zones.
//!
//! Each row becomes a point with one coordinate per column. The points are split in two recursively, at zone
//! boundaries, so the result is a k-d tree whose leaves are zones. For more rows than fit in memory, a
//! [`KdTree`] takes the top levels from a sample. Nothing stores the tree: queries prune by the ordinary bounds
//! of blocks and zones. journal/learned-layout.md has the measurements.

mod axis;
mod demand;
mod partition;
mod tree;

use arrow::array::ArrayRef;
use multiversion::multiversion;
use restow_types::{ColumnId, KdTreeLayout, MAX_KD_TREE_COLUMNS, RangeTest, Result};

pub use axis::{Axis, Interval, NULL_COORDINATE};
use demand::{Demand, QueryBox, Shape};
use partition::Partitioner;
pub use partition::ZONE_GROUP_LENGTH;
pub use tree::{ComparableColumn, KdTree, Leaf};

/// Fewer rows than this gain too little from a layout or an index.
pub const MIN_LAID_OUT_ROWS: u64 = 8192;
/// Leaders merge no block that has this many rows.
pub const MIN_UNMERGED_ROWS: u64 = 1 << 17;

const SHORT_RUN_ROWS: usize = 1 << 16;
const SHORT_RUN_ZONE_ROWS: usize = 256;
const MEDIUM_RUN_ROWS: usize = 1 << 19;
/// The ranks of a column are taken from this many of the rows that are ordered together.
const RANK_SAMPLE_LENGTH: usize = 1 << 13;
const NARROW_LANE_COUNT: usize = 4;
const WIDE_LANE_COUNT: usize = (MAX_KD_TREE_COLUMNS + 1).next_power_of_two();

/// Returns the zone size for ordering `row_count` rows by `layout`.
///
/// A selective query reads about one zone of each short run, however small that zone is.
pub fn choose_zone_rows(layout: &KdTreeLayout, row_count: usize) -> usize {
    match row_count {
        ..SHORT_RUN_ROWS => SHORT_RUN_ZONE_ROWS,
        SHORT_RUN_ROWS..MEDIUM_RUN_ROWS => layout.zone_rows as usize / 2,
        _ => layout.zone_rows as usize,
    }
}

/// Returns the positions of the rows in the order of `layout`, which is valid, for zones of `zone_rows`.
///
/// `read_column` returns each column of `layout`, with the same rows in the order of appending.
pub fn order_rows(
    layout: &KdTreeLayout,
    zone_rows: usize,
    read_column: impl FnMut(ColumnId) -> Result<ArrayRef>,
) -> Result<Vec<u32>> {
    order_with_shapes(layout, zone_rows, read_column, |axes| demand::collect_shapes(layout, axes))
}

fn order_with_shapes(
    layout: &KdTreeLayout,
    zone_rows: usize,
    read_column: impl FnMut(ColumnId) -> Result<ArrayRef>,
    list_shapes: impl FnOnce(&[Axis]) -> Vec<Shape>,
) -> Result<Vec<u32>> {
    Ok(match layout.columns.len() < NARROW_LANE_COUNT {
        true => KdTreePoints::<NARROW_LANE_COUNT>::new(layout, RANK_SAMPLE_LENGTH, read_column)?.into_order(
            layout,
            list_shapes,
            zone_rows,
        ),
        false => KdTreePoints::<WIDE_LANE_COUNT>::new(layout, RANK_SAMPLE_LENGTH, read_column)?.into_order(
            layout,
            list_shapes,
            zone_rows,
        ),
    })
}

/// The coordinates of a row and, in the last lane, its position in the input. It fills one SIMD register.
#[derive(Clone, Copy)]
struct Point<const N: usize>([u32; N]);

impl<const N: usize> Point<N> {
    #[inline]
    fn get_row(&self) -> u32 {
        self.0[N - 1]
    }

    #[inline]
    fn get_coordinate(&self, axis: usize) -> u32 {
        if axis < N - 1 { self.0[axis] } else { NULL_COORDINATE }
    }

    /// Orders points by `axis`, and then by input order.
    #[inline]
    fn get_key(&self, axis: usize) -> u64 {
        u64::from(self.0[axis % N]) << u32::BITS | u64::from(self.get_row())
    }
}

/// The least box around the non-null coordinates of some points.
#[derive(Clone, Copy)]
struct PointBounds {
    /// The least coordinate minus one, which makes null the greatest value.
    below_min: [u32; MAX_KD_TREE_COLUMNS],
    max: [u32; MAX_KD_TREE_COLUMNS],
}

impl PointBounds {
    const EMPTY: Self =
        Self { below_min: [u32::MAX; MAX_KD_TREE_COLUMNS], max: [NULL_COORDINATE; MAX_KD_TREE_COLUMNS] };

    fn from_points<const N: usize>(points: &[Point<N>]) -> Self {
        summarize_points(points).bounds
    }

    #[inline]
    fn add_point<const N: usize>(self, point: &Point<N>) -> Self {
        Self {
            below_min: std::array::from_fn(|axis| {
                self.below_min[axis].min(point.get_coordinate(axis).wrapping_sub(1))
            }),
            max: std::array::from_fn(|axis| self.max[axis].max(point.get_coordinate(axis))),
        }
    }
}

struct PointSummary {
    bounds: PointBounds,
    null_counts: [u32; MAX_KD_TREE_COLUMNS],
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn summarize_points<const N: usize>(points: &[Point<N>]) -> PointSummary {
    let mut below_min = [u32::MAX; N];
    let mut max = [NULL_COORDINATE; N];
    let mut null_counts = [0_u32; N];
    for Point(lanes) in points {
        for lane in 0..N {
            below_min[lane] = below_min[lane].min(lanes[lane].wrapping_sub(1));
            max[lane] = max[lane].max(lanes[lane]);
            null_counts[lane] = null_counts[lane].wrapping_add(u32::from(lanes[lane] == NULL_COORDINATE));
        }
    }
    let mut summary = PointSummary { bounds: PointBounds::EMPTY, null_counts: [0; MAX_KD_TREE_COLUMNS] };
    let axes = ..MAX_KD_TREE_COLUMNS.min(N - 1);
    summary.bounds.below_min[axes].copy_from_slice(&below_min[axes]);
    summary.bounds.max[axes].copy_from_slice(&max[axes]);
    summary.null_counts[axes].copy_from_slice(&null_counts[axes]);
    summary
}

/// Rows as points, at first in input order.
struct KdTreePoints<const N: usize> {
    /// One for each column of the layout.
    axes: Vec<Axis>,
    points: Vec<Point<N>>,
}

impl<const N: usize> KdTreePoints<N> {
    fn new(
        layout: &KdTreeLayout,
        max_sample_length: usize,
        mut read_column: impl FnMut(ColumnId) -> Result<ArrayRef>,
    ) -> Result<Self> {
        let mut axes = Vec::new();
        let mut points = Vec::new();
        for (axis_index, column) in layout.columns.iter().enumerate() {
            let (axis, coordinates) =
                Axis::fit_column(&read_column(*column)?, iter_tests(layout, *column), max_sample_length)?;
            let create_point =
                |row| Point(std::array::from_fn(|lane| if lane == N - 1 { row } else { NULL_COORDINATE }));
            points.extend((points.len() as u32..coordinates.len() as u32).map(create_point));
            for (point, coordinate) in points.iter_mut().zip(coordinates) {
                point.0[axis_index] = coordinate;
            }
            axes.push(axis);
        }
        Ok(Self { axes, points })
    }

    /// A zone is sorted by the first column that queries test for equality, and then in input order. Both
    /// compress well.
    fn into_order(
        mut self,
        layout: &KdTreeLayout,
        list_shapes: impl FnOnce(&[Axis]) -> Vec<Shape>,
        zone_rows: usize,
    ) -> Vec<u32> {
        let queries = QueryBox::list_from_layout(layout, &self.axes);
        Partitioner::order_points(
            &mut self.points,
            self.axes.len(),
            zone_rows,
            Demand::new(&queries, list_shapes(&self.axes)),
        );
        let key_axis =
            layout.columns.iter().position(|id| iter_tests(layout, *id).any(RangeTest::is_equality));
        let Some(key_axis) = key_axis else { return self.points.iter().map(Point::get_row).collect() };
        let mut keys: Vec<_> = self.points.iter().map(|point| point.get_key(key_axis)).collect();
        keys.chunks_mut(zone_rows).for_each(<[u64]>::sort_unstable);
        keys.into_iter().map(|key| key as u32).collect()
    }
}

fn iter_tests(layout: &KdTreeLayout, column: ColumnId) -> impl Iterator<Item = &RangeTest> {
    layout.predicates.iter().flat_map(|predicate| &predicate.tests).filter(move |test| test.column == column)
}
