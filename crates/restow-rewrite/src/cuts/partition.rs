//! Chooses each cut greedily, by the rows that queries are expected to read on its two sides.
//!
//! Two predictions of future queries are added. *Repeats* are the sampled queries at their own positions.
//! *Shapes* have the sampled widths but may lie anywhere, which covers fresh parameters, sliding time windows
//! and regions that become popular later.

use std::collections::BTreeMap;

use restow_types::MAX_CUT_COLUMNS;

use super::axis::MAX_COORDINATE;
use super::{Point, PointBounds, QueryBox};

/// Each aligned group of this many zones is a subtree, so one order serves two zone sizes.
pub const ZONE_GROUP_LENGTH: usize = 4;
/// A cut may be at each multiple of this fraction of the points.
const CUT_POSITION_COUNT: usize = 8;
const SAMPLE_LENGTH: usize = 96;
const MAX_SHAPE_COUNT: usize = 16;
/// The weight of a query as a repeat, relative to its weight as a shape.
const REPEAT_WEIGHT: f32 = 0.25;
/// Points stay in input order, which is usually that of time, unless a cut saves this share of their cost.
const MIN_SAVING: f32 = 0.005;

/// Queries of about one size. Lengths are fractions of their axes.
#[derive(Clone, Copy)]
struct Shape {
    /// The expected number of these queries that overlap the current subtree.
    weight: f32,
    /// `None` for an axis that the queries do not test.
    widths: [Option<f32>; MAX_CUT_COLUMNS],
}

impl Shape {
    /// Returns the chance that a query which overlaps a box with the sides `outer` overlaps one inside it.
    fn compute_overlap_chance(&self, inner: &[f32; MAX_CUT_COLUMNS], outer: &[f32; MAX_CUT_COLUMNS]) -> f32 {
        let (mut inner_volume, mut outer_volume) = (1.0, 1.0);
        for (axis, width) in self.widths.iter().enumerate() {
            if let Some(width) = width {
                inner_volume *= inner[axis] + width;
                outer_volume *= outer[axis] + width;
            }
        }
        inner_volume / outer_volume
    }
}

/// Keeps the volume of a single point above zero.
const MIN_WIDTH: f32 = 1e-8;

fn measure_sides(bounds: &PointBounds) -> [f32; MAX_CUT_COLUMNS] {
    std::array::from_fn(|axis| {
        bounds.max[axis].saturating_sub(bounds.below_min[axis]) as f32 / MAX_COORDINATE as f32
    })
}

/// Groups queries whose widths are within about a factor of 4, and returns the heaviest groups.
fn collect_shapes(queries: &[(f32, QueryBox)]) -> Vec<Shape> {
    let mut groups = BTreeMap::new();
    for (weight, query) in queries {
        let mut shape = Shape { weight: *weight, widths: [None; MAX_CUT_COLUMNS] };
        for (axis, intervals) in &query.0 {
            let length: f32 = intervals.iter().map(|(min, max)| max.saturating_sub(*min) as f32).sum();
            let interval_count = intervals.len().max(1) as f32;
            shape.widths[*axis] = Some((length / interval_count / MAX_COORDINATE as f32).max(MIN_WIDTH));
            shape.weight *= interval_count;
        }
        let key = shape.widths.map(|width| width.map(|width| (width.log2() / 2.0).round() as i32));
        groups.entry(key).or_insert(Shape { weight: 0.0, ..shape }).weight += shape.weight;
    }
    let mut shapes: Vec<_> = groups.into_values().collect();
    shapes.sort_by(|left, right| right.weight.total_cmp(&left.weight));
    shapes.truncate(MAX_SHAPE_COUNT);
    shapes
}

/// The queries that overlap one subtree.
struct Demand<'a> {
    repeats: Vec<(f32, &'a QueryBox)>,
    shapes: Vec<Shape>,
}

impl Demand<'_> {
    /// Returns the expected number of queries that read a part of the subtree, whose own sides are `sides`.
    fn count_readers(&self, part: &PointBounds, sides: &[f32; MAX_CUT_COLUMNS]) -> f32 {
        let part_sides = measure_sides(part);
        let repeats = self.repeats.iter().filter(|(_, query)| query.overlaps_bounds(part));
        let shapes =
            self.shapes.iter().map(|shape| shape.weight * shape.compute_overlap_chance(&part_sides, sides));
        repeats.map(|(weight, _)| *weight).chain(shapes).sum()
    }

    /// Queries are assumed to follow the density of the data, so a part's share of points, and not its
    /// bounds, determines how many of each shape it gets.
    fn narrow_to_part(&self, axis: usize, side: f32, share: f32) -> Self {
        let narrow_shape = |shape: &Shape| Shape {
            weight: shape.weight
                * shape.widths[axis].map_or(1.0, |width| (share * side + width) / (side + width)),
            ..*shape
        };
        Self { repeats: self.repeats.clone(), shapes: self.shapes.iter().map(narrow_shape).collect() }
    }
}

struct Cut {
    axis: usize,
    /// The number of points on the lower side.
    position: usize,
    /// The length of the subtree along `axis`.
    side: f32,
}

pub(super) struct Partitioner<'a> {
    queries: &'a [(f32, QueryBox)],
    axis_count: usize,
    zone_length: usize,
    block_length: usize,
    subtree_lengths: Vec<usize>,
}

impl<'a> Partitioner<'a> {
    pub fn new(
        queries: &'a [(f32, QueryBox)],
        axis_count: usize,
        zone_length: usize,
        block_length: usize,
    ) -> Self {
        Self { queries, axis_count, zone_length, block_length, subtree_lengths: Vec::new() }
    }

    /// Returns the lengths of the largest subtrees that fit a block, in order.
    pub fn order_points(mut self, points: &mut [Point]) -> Vec<usize> {
        // A heavy sample stands for many different queries, so it says little about its own position.
        let mut weights: Vec<_> = self.queries.iter().map(|(weight, _)| *weight).collect();
        weights.sort_by(f32::total_cmp);
        let max_weight = weights.get(weights.len() * 3 / 4).copied().unwrap_or_default();
        let repeats =
            self.queries.iter().map(|(weight, query)| (weight.min(max_weight) * REPEAT_WEIGHT, query));
        let demand = Demand { repeats: repeats.collect(), shapes: collect_shapes(self.queries) };
        self.order_subtree(points, demand, false);
        self.subtree_lengths
    }

    fn order_subtree(&mut self, points: &mut [Point], mut demand: Demand, is_in_block: bool) {
        let is_block = !is_in_block && points.len() <= self.block_length;
        if is_block {
            self.subtree_lengths.push(points.len());
        }
        let is_in_block = is_in_block || is_block;
        let Some(Cut { axis, position, side }) = self.choose_cut(points, &mut demand) else {
            if points.len() > self.zone_length {
                points.sort_unstable_by_key(|point| point.row);
            }
            if !is_in_block {
                let length = self.block_length.next_multiple_of(self.zone_length);
                self.subtree_lengths.extend(points.chunks(length).map(<[Point]>::len));
            }
            return;
        };
        // Equal coordinates divide by input order, which keeps the rows of a frequent value in time order.
        points.select_nth_unstable_by_key(position, |point| {
            u64::from(point.coordinates[axis]) << u32::BITS | u64::from(point.row)
        });
        let point_count = points.len() as f32;
        let (lower, upper) = points.split_at_mut(position);
        for part in [lower, upper] {
            let part_demand = demand.narrow_to_part(axis, side, part.len() as f32 / point_count);
            self.order_subtree(part, part_demand, is_in_block);
        }
    }

    /// Also removes the repeats that miss `points` from `demand`.
    fn choose_cut(&self, points: &[Point], demand: &mut Demand) -> Option<Cut> {
        if points.len() <= self.zone_length {
            return None;
        }
        let group_length = self.zone_length * ZONE_GROUP_LENGTH;
        let step = if points.len() > group_length { group_length } else { self.zone_length };
        let step_count = points.len().div_ceil(step);
        let mut positions: Vec<_> = (1..CUT_POSITION_COUNT)
            .map(|index| (step_count * index / CUT_POSITION_COUNT).max(1) * step)
            .collect();
        positions.dedup();

        let sample_length = SAMPLE_LENGTH.min(points.len());
        let mut sample: Vec<_> =
            (0..sample_length).map(|index| points[index * points.len() / sample_length]).collect();
        let bounds = PointBounds::from_points(&sample);
        let sides = measure_sides(&bounds);
        demand.repeats.retain(|(_, query)| query.overlaps_bounds(&bounds));
        let mut least_cost = demand.count_readers(&bounds, &sides) * (1.0 - MIN_SAVING);
        let mut best_cut = None;
        for axis in 0..self.axis_count {
            sample.sort_unstable_by_key(|point| point.coordinates[axis]);
            for &position in &positions {
                let share = position as f32 / points.len() as f32;
                let (lower, upper) = sample.split_at((share * sample_length as f32) as usize);
                let count_readers = |part| demand.count_readers(&PointBounds::from_points(part), &sides);
                let cost = share * count_readers(lower) + (1.0 - share) * count_readers(upper);
                if cost < least_cost {
                    (least_cost, best_cut) = (cost, Some(Cut { axis, position, side: sides[axis] }));
                }
            }
        }
        best_cut
    }
}
