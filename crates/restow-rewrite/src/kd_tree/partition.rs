//! Chooses each split greedily, by the rows that queries are expected to read on its two sides.

use std::ops::Range;

use super::demand::{Demand, Shape, measure_sides};
use super::{NULL_COORDINATE, Point, PointBounds, PointSummary, summarize_points};

/// Each aligned group of this many zones is a subtree, so one order shows the cost of two zone sizes.
pub const ZONE_GROUP_LENGTH: usize = 4;
/// A split may be at each multiple of this fraction of the points.
const SPLIT_POSITION_COUNT: usize = 8;
const SAMPLE_LENGTH: usize = 96;
const SELECTION_CHUNK_LENGTH: usize = 256;
/// Points stay in input order, which is usually that of time, unless a split saves this share of their cost.
const MIN_SAVING: f32 = 0.005;

/// One node of the k-d tree.
pub(super) enum Subtree {
    /// Holds the queries that overlap the zone.
    Zone { points: Range<usize>, shapes: Vec<Shape> },
    Split {
        /// `None` for a split by input order.
        axis: Option<usize>,
        /// The input position of the first point of the upper side.
        split_row: u32,
        /// Its position in the order.
        split_position: usize,
        sides: Box<[Subtree; 2]>,
    },
}

pub(super) struct Partitioner<const N: usize> {
    axis_count: usize,
    zone_length: usize,
    /// Buffers of [`Self::split_points`].
    keys: Vec<u64>,
    upper_points: Vec<Point<N>>,
}

impl<const N: usize> Partitioner<N> {
    /// `points` are in input order, and so is each zone afterwards.
    pub fn order_points(
        points: &mut [Point<N>],
        axis_count: usize,
        zone_length: usize,
        demand: Demand,
    ) -> Subtree {
        let summary = summarize_points(points);
        Self { axis_count, zone_length, keys: Vec::new(), upper_points: Vec::new() }
            .order_subtree(points, &summary, 0, demand)
    }

    /// `start` is the position of `points` among all.
    fn order_subtree(
        &mut self,
        points: &mut [Point<N>],
        summary: &PointSummary,
        start: usize,
        mut demand: Demand,
    ) -> Subtree {
        if points.len() <= self.zone_length {
            return Subtree::Zone { points: start..start + points.len(), shapes: demand.shapes };
        }
        demand.retain_repeats(&summary.bounds);
        let (axis, position) = self.choose_split(points, summary, &demand);
        let split_row = match axis {
            Some(axis) => self.split_points(points, axis, position),
            None => points[position].get_row(),
        };
        // No test matches a null, so only the other points attract the queries of the axis.
        let count_values = |part: &[Point<N>], summary: &PointSummary| {
            part.len() - axis.map_or(0, |axis| summary.null_counts[axis] as usize)
        };
        let value_count = count_values(points, summary).max(1) as f32;
        let outer_sides = measure_sides(&summary.bounds);
        let (lower, upper) = points.split_at_mut(position);
        let sides = [(lower, start), (upper, start + position)].map(|(part, start)| {
            let summary = summarize_points(part);
            let share = count_values(part, &summary) as f32 / value_count;
            self.order_subtree(part, &summary, start, demand.narrow_to_part(axis, &outer_sides, share))
        });
        Subtree::Split { axis, split_row, split_position: start + position, sides: Box::new(sides) }
    }

    /// Moves the `position` least points on `axis` to the front, without reordering either side, and returns the row of
    /// the next least. Equal coordinates divide by input order, which keeps the rows of a frequent value in time order.
    fn split_points(&mut self, points: &mut [Point<N>], axis: usize, position: usize) -> u32 {
        let split_key = self.select_key(points, axis, position);
        let upper_count = points.len() - position;
        if self.upper_points.len() <= upper_count {
            self.upper_points.resize(upper_count + 1, points[0]);
        }
        let upper_points = &mut self.upper_points[..];
        let mut lower_count = 0;
        for index in 0..points.len() {
            // Writing to both sides avoids a branch that cannot be predicted.
            let point = points[index];
            points[lower_count] = point;
            upper_points[index - lower_count] = point;
            lower_count += usize::from(point.get_key(axis) < split_key);
        }
        points[position..].copy_from_slice(&upper_points[..upper_count]);
        split_key as u32
    }

    /// Returns the key with `rank` smaller ones. A sample brackets it, so one pass leaves few keys to search.
    fn select_key(&mut self, points: &[Point<N>], axis: usize, rank: usize) -> u64 {
        let sample_length = (points.len().isqrt() * 2).min(points.len());
        let stride = points.len() / sample_length;
        let keys = &mut self.keys;
        keys.clear();
        keys.extend((0..sample_length).map(|index| points[index * stride].get_key(axis)));
        // Three standard deviations of the rank within a random sample.
        let margin = sample_length.isqrt() * 3 / 2;
        let sample_rank = rank * sample_length / points.len();
        let min = sample_rank.checked_sub(margin).map_or(0, |rank| *keys.select_nth_unstable(rank).1);
        let max = Some(sample_rank + margin).filter(|rank| *rank < sample_length);
        let max = max.map_or(u64::MAX, |rank| *keys.select_nth_unstable(rank).1);
        let mut select_within = |min: u64, max: u64| {
            keys.clear();
            let mut lower_count = 0;
            let mut buffer = [0; SELECTION_CHUNK_LENGTH];
            for chunk in points.chunks(SELECTION_CHUNK_LENGTH) {
                let mut count = 0;
                for key in chunk.iter().map(|point| point.get_key(axis)) {
                    buffer[count % SELECTION_CHUNK_LENGTH] = key;
                    count += usize::from(key.wrapping_sub(min) <= max - min);
                    lower_count += usize::from(key < min);
                }
                keys.extend_from_slice(&buffer[..count]);
            }
            let rank = rank.checked_sub(lower_count).filter(|rank| *rank < keys.len())?;
            Some(*keys.select_nth_unstable(rank).1)
        };
        select_within(min, max).or_else(|| select_within(0, u64::MAX)).expect("rank is below the point count")
    }

    /// Returns the axis, and the number of points on the lower side.
    fn choose_split(
        &self,
        points: &[Point<N>],
        PointSummary { bounds, null_counts }: &PointSummary,
        demand: &Demand,
    ) -> (Option<usize>, usize) {
        let group_length = self.zone_length * ZONE_GROUP_LENGTH;
        let step = if points.len() > group_length { group_length } else { self.zone_length };
        let step_count = points.len().div_ceil(step);
        let mut positions: Vec<_> = (1..SPLIT_POSITION_COUNT)
            .map(|index| (step_count * index / SPLIT_POSITION_COUNT).max(1) * step)
            .collect();
        positions.dedup();

        let sample_length = SAMPLE_LENGTH.min(points.len());
        let mut sample: Vec<_> =
            (0..sample_length).map(|index| points[index * points.len() / sample_length]).collect();
        let sample_bounds = PointBounds::from_points(&sample);
        let mut least_cost = 1.0 - MIN_SAVING;
        let mut best_split = (None, step_count / 2 * step);
        for (axis, null_count) in null_counts[..self.axis_count].iter().map(|it| *it as usize).enumerate() {
            // The values of a column that is nearly always null are too few for the sample and for `positions`.
            let null_position = null_count.min(points.len() - 1) / step * step;
            if null_position > 0 {
                let sides = measure_sides(bounds);
                let mut nulls = *bounds;
                nulls.below_min[axis] = u32::MAX;
                nulls.max[axis] = NULL_COORDINATE;
                let reader_ratio =
                    demand.count_readers(&nulls, &sides) / demand.count_readers(bounds, &sides);
                let cost = 1.0 - null_position as f32 / points.len() as f32 * (1.0 - reader_ratio);
                if cost < least_cost {
                    least_cost = cost;
                    best_split = (Some(axis), null_position);
                }
            }
            sample.sort_unstable_by_key(|point| point.0[axis % N]);
            // A few points that the sample misses can widen the bounds of every zone, so the ends are exact.
            let mut lower_end = PointBounds::EMPTY;
            let mut upper_end = PointBounds::EMPTY;
            let mut whole = sample_bounds;
            lower_end.below_min[axis] = bounds.below_min[axis];
            upper_end.max[axis] = bounds.max[axis];
            whole.below_min[axis] = bounds.below_min[axis];
            whole.max[axis] = bounds.max[axis];
            let sides = measure_sides(&whole);
            let mut costs = vec![0.0; positions.len()];
            let whole_cost = demand.count_readers(&whole, &sides);
            let get_share = |position: usize| position as f32 / points.len() as f32;
            let get_length = |position: usize| position * sample_length / points.len();
            let mut lower = lower_end;
            let mut length = 0;
            for (cost, &position) in costs.iter_mut().zip(&positions) {
                lower = sample[length..get_length(position)].iter().fold(lower, PointBounds::add_point);
                length = get_length(position);
                *cost = get_share(position) * demand.count_readers(&lower, &sides);
            }
            let mut upper = upper_end;
            let mut length = sample_length;
            for (cost, &position) in costs.iter_mut().zip(&positions).rev() {
                upper = sample[get_length(position)..length].iter().fold(upper, PointBounds::add_point);
                length = get_length(position);
                *cost =
                    (*cost + (1.0 - get_share(position)) * demand.count_readers(&upper, &sides)) / whole_cost;
                if *cost < least_cost && position > null_count {
                    least_cost = *cost;
                    best_split = (Some(axis), position);
                }
            }
        }
        best_split
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_split_takes_exactly_the_least_points_and_keeps_their_order() {
        let mut partitioner =
            Partitioner { axis_count: 1, zone_length: 1, keys: Vec::new(), upper_points: Vec::new() };
        for mut random in (0..400).map(ChaCha8Rng::seed_from_u64) {
            let length = random.random_range(2..3000_u32);
            // A period that equals the stride of the sample makes it miss the rank.
            let period = random.random_range(1..30);
            let spread = 1 << random.random_range(0..12);
            let create_point = |row| Point([row % period * 1000 + random.random_range(0..spread), 0, 0, row]);
            let mut points = Vec::from_iter((0..length).map(create_point));
            let position = random.random_range(1..points.len());
            let mut expected = Vec::from_iter(0..length);
            expected.sort_by_key(|row| points[*row as usize].0[0]);
            assert_eq!(partitioner.split_points(&mut points, 0, position), expected[position]);
            expected[..position].sort_unstable();
            expected[position..].sort_unstable();
            assert_eq!(Vec::from_iter(points.iter().map(Point::get_row)), expected);
        }
    }
}
