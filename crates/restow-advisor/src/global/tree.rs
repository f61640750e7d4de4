//! Divides key space into cells with similar numbers of rows, at points that few queries cross.
//!
//! Every split point is the key of a sampled row, so the cells, which all readers receive, hold no query's constant.

use restow_types::{KeyCell, KeyRegion, PartitionSample, SplitPoint};

/// The shares of rows by which a split may miss its target, in order of preference.
const SHARE_OFFSETS: [f64; 9] = [0.0, -0.03, 0.03, -0.06, 0.06, -0.09, 0.09, -0.12, 0.12];
/// An isolating split moves at least this share of the rows away from all but this share of the queries.
const MIN_COLD_ROW_SHARE: f64 = 0.3;
const MAX_COLD_QUERY_SHARE: f64 = 0.07;
const QUANTILE_COUNT: usize = 32;

/// A k-d tree in which each split is followed by its lower and then its upper subtree. `None` is a leaf.
#[derive(Clone, Default)]
pub(super) struct CellTree {
    pub nodes: Vec<Option<SplitPoint>>,
    /// Each with its number of sampled rows.
    pub leaves: Vec<(KeyCell, usize)>,
}

impl CellTree {
    /// It has fewer leaves than `leaf_count` if the sample has too few distinct keys.
    pub fn new(sample: PartitionSample, leaf_count: usize) -> Self {
        let mut tree = Self::default();
        tree.add_subtree(KeyCell::for_whole_space(sample.keys.len()), sample, leaf_count, 0);
        tree
    }

    fn add_subtree(&mut self, cell: KeyCell, sample: PartitionSample, leaf_count: usize, depth: usize) {
        let row_count = sample.keys[0].len();
        let target_share = (leaf_count / 2) as f64 / leaf_count as f64;
        let point = (leaf_count > 1).then(|| choose_split(&cell, &sample, target_share, depth)).flatten();
        self.nodes.push(point);
        let Some((point, halves)) = point.and_then(|point| Some((point, cell.split_at(point)?))) else {
            return self.leaves.push((cell, row_count));
        };
        let lower_row_count = sample.keys[point.axis].iter().filter(|key| **key < point.key).count();
        let lower_leaf_count =
            ((leaf_count * lower_row_count + row_count / 2) / row_count).clamp(1, leaf_count - 1);
        for (half, leaf_count) in halves.into_iter().zip([lower_leaf_count, leaf_count - lower_leaf_count]) {
            let sample = restrict_sample(&sample, &half, point.axis);
            self.add_subtree(half, sample, leaf_count, depth + 1);
        }
    }
}

pub(super) fn restrict_sample(sample: &PartitionSample, half: &KeyCell, axis: usize) -> PartitionSample {
    let select_keys = |keys: &Vec<i64>| {
        let rows = keys.iter().zip(&sample.keys[axis]).filter(|(_, key)| half.0[axis].contains_key(**key));
        rows.map(|(key, _)| *key).collect()
    };
    PartitionSample {
        keys: sample.keys.iter().map(select_keys).collect(),
        queries: sample.queries.iter().filter(|query| query.overlaps_cell(half)).cloned().collect(),
    }
}

/// A possible split of a cell.
struct SplitOption {
    point: SplitPoint,
    lower_row_share: f64,
    /// The queries that overlap each half.
    query_counts: [usize; 2],
}

/// Lists the splits near `shares` of the rows that leave rows on both sides, starting with axis `first_axis`.
fn list_options(
    cell: &KeyCell,
    sample: &PartitionSample,
    shares: &[f64],
    first_axis: usize,
) -> Vec<SplitOption> {
    let mut options = Vec::new();
    for axis in (0..sample.keys.len()).map(|offset| (first_axis + offset) % sample.keys.len()) {
        let mut keys = sample.keys[axis].clone();
        keys.sort_unstable();
        // A key that many rows share cannot be divided, so the split moves to the next one.
        let first_rank = keys.partition_point(|key| Some(key) == keys.first());
        for share in shares {
            let Some(&key) = keys.get(((share * keys.len() as f64) as usize).max(first_rank)) else {
                continue;
            };
            let point = SplitPoint { axis, key };
            let Some(halves) = cell.split_at(point) else { continue };
            let count_queries =
                |half| sample.queries.iter().filter(|it: &&KeyRegion| it.overlaps_cell(&half)).count();
            let lower_row_share = keys.partition_point(|other| *other < key) as f64 / keys.len() as f64;
            options.push(SplitOption { point, lower_row_share, query_counts: halves.map(count_queries) });
        }
    }
    options
}

fn choose_split(
    cell: &KeyCell,
    sample: &PartitionSample,
    target_share: f64,
    depth: usize,
) -> Option<SplitPoint> {
    let options = list_options(cell, sample, &SHARE_OFFSETS.map(|offset| target_share + offset), depth);
    let max_offset = 2.0 * SHARE_OFFSETS[SHARE_OFFSETS.len() - 1];
    let get_rank = |option: &&SplitOption| {
        let is_uneven = (option.lower_row_share - target_share).abs() > max_offset;
        (is_uneven, option.query_counts[0] + option.query_counts[1])
    };
    options.iter().min_by_key(get_rank).map(|option| option.point)
}

/// Returns a split of `cell` into halves with about equal numbers of rows.
pub fn choose_median_split(cell: &KeyCell, sample: &PartitionSample) -> Option<SplitPoint> {
    choose_split(cell, sample, 0.5, 0)
}

/// Returns the split that separates the most rows from nearly all queries, so that a hot cell's copies are small.
pub fn choose_isolating_split(cell: &KeyCell, sample: &PartitionSample) -> Option<SplitPoint> {
    let shares = Vec::from_iter((1..QUANTILE_COUNT).map(|index| index as f64 / QUANTILE_COUNT as f64));
    let max_query_count = (sample.queries.len() as f64 * MAX_COLD_QUERY_SHARE) as usize;
    let options = list_options(cell, sample, &shares, 0).into_iter().filter_map(|option| {
        let cold_half = option.query_counts.iter().position(|count| *count <= max_query_count)?;
        let cold_share = [option.lower_row_share, 1.0 - option.lower_row_share][cold_half];
        (max_query_count > 0 && cold_share >= MIN_COLD_ROW_SHARE).then_some((cold_share, option.point))
    });
    options.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, point)| point)
}

#[cfg(test)]
mod tests {
    use restow_types::KeyInterval;

    use super::*;

    fn create_grid_sample(queries: Vec<KeyRegion>) -> PartitionSample {
        let keys =
            vec![(0..10_000).map(|row| row % 100).collect(), (0..10_000).map(|row| row / 100).collect()];
        PartitionSample { keys, queries }
    }

    fn create_square(min: i64, max: i64) -> KeyRegion {
        KeyRegion(vec![vec![KeyInterval { min, max }]; 2])
    }

    #[test]
    fn leaves_have_similar_sizes_and_avoid_the_queries() {
        let query = create_square(46, 53);
        let tree = CellTree::new(create_grid_sample(vec![query.clone()]), 12);
        assert_eq!(tree.leaves.len(), 12);
        assert!(tree.leaves.iter().all(|(_, row_count)| (500..1300).contains(row_count)));
        assert_eq!(tree.leaves.iter().filter(|(cell, _)| query.overlaps_cell(cell)).count(), 1);
    }

    #[test]
    fn rows_at_one_point_stay_in_one_leaf() {
        let sample =
            PartitionSample { keys: vec![[vec![7; 900], vec![9; 100]].concat()], queries: Vec::new() };
        let tree = CellTree::new(sample, 16);
        assert_eq!(Vec::from_iter(tree.leaves.iter().map(|(_, row_count)| *row_count)), [900, 100]);
    }

    #[test]
    fn only_concentrated_queries_are_isolated() {
        let cell = KeyCell::for_whole_space(2);
        let point =
            choose_isolating_split(&cell, &create_grid_sample(vec![create_square(5, 10); 32])).unwrap();
        assert!((11..15).contains(&point.key), "{point:?}");
        let scattered = (0..32).map(|index| create_square(3 * index, 3 * index + 5)).collect();
        assert_eq!(choose_isolating_split(&cell, &create_grid_sample(scattered)), None);
    }
}
