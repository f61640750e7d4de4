//! Detects a column that follows arrival, such as a time. As an axis it would send all new rows to one cell.

/// The least rank correlation of such a column with the row ids.
const MIN_CORRELATION: f64 = 0.9;
/// A sample has this many adjacent rows from each of its points.
const GROUP_LENGTH: usize = 16;
/// A step from one group to the next is short if it passes at most this share of the sample's ranks.
const SHORT_STEP_DIVISOR: usize = 256;
/// The least share of short steps in one direction. Without a trend, at most half go either way.
const MIN_TREND_SHARE: f64 = 0.7;

/// `keys` are in the order of their rows' ids.
pub(super) fn follows_arrival(keys: &[i64]) -> bool {
    compute_rank_correlation(keys).abs() >= MIN_CORRELATION || has_local_trend(keys)
}

/// Computes Spearman's rank correlation of `keys` with their positions.
fn compute_rank_correlation(keys: &[i64]) -> f64 {
    let mut positions = Vec::from_iter(0..keys.len());
    positions.sort_by_key(|position| keys[*position]);
    let squares: f64 =
        positions.iter().enumerate().map(|(rank, it)| (rank.abs_diff(*it) as f64).powi(2)).sum();
    let count = keys.len() as f64;
    1.0 - 6.0 * squares / (count * (count * count - 1.0))
}

/// Returns whether `keys` mostly advance slowly in one direction. Concurrent appends of a backfill commit in any order, so
/// their times do that without any correlation with the row ids.
fn has_local_trend(keys: &[i64]) -> bool {
    let mut sorted_keys = keys.to_vec();
    sorted_keys.sort_unstable();
    let find_median_rank = |group: &[i64]| {
        let median = *group.to_vec().select_nth_unstable(GROUP_LENGTH / 2).1;
        sorted_keys.partition_point(|key| *key < median)
    };
    let ranks = Vec::from_iter(keys.chunks_exact(GROUP_LENGTH).map(find_median_rank));
    let steps = ranks.windows(2).map(|pair| (pair[0], pair[1]));
    let short_steps = steps.filter(|(from, to)| from.abs_diff(*to) <= keys.len() / SHORT_STEP_DIVISOR);
    let ascending_count = short_steps.clone().filter(|(from, to)| from < to).count();
    let descending_count = short_steps.filter(|(from, to)| from > to).count();
    ascending_count.max(descending_count) as f64 > MIN_TREND_SHARE * ranks.len() as f64
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const KEY_COUNT: i64 = 1 << 16;

    /// Calls `get_key` with the number of an append and an offset in it, for appends in a random order.
    fn create_keys(append_count: i64, mut get_key: impl FnMut(i64, i64) -> i64) -> Vec<i64> {
        let mut appends = Vec::from_iter(0..append_count);
        appends.shuffle(&mut rand::rngs::StdRng::seed_from_u64(1));
        let rows = appends.into_iter().flat_map(|it| (0..KEY_COUNT / append_count).map(move |row| (it, row)));
        rows.map(|(append, offset)| get_key(append, offset)).collect()
    }

    #[test]
    fn a_time_follows_arrival_in_whatever_order_its_appends_committed() {
        let mut random = rand::rngs::StdRng::seed_from_u64(2);
        for append_count in [1, 32, 512] {
            // One row in twenty is late.
            let keys = create_keys(append_count, |append, offset| {
                append * KEY_COUNT + offset - if random.random_ratio(1, 20) { 5000 } else { 0 }
            });
            assert!(follows_arrival(&keys), "{append_count} appends");
        }
    }

    #[test]
    fn random_routed_repeated_and_sorted_keys_do_not() {
        let mut random = rand::rngs::StdRng::seed_from_u64(2);
        let cases = [
            ("random", create_keys(1, |_, _| random.random())),
            ("routed", create_keys(512, |append, _| append * 1000 + random.random_range(0..1000))),
            ("repeated", create_keys(1, |_, _| i64::from(random.random_ratio(1, 3)))),
            ("sorted in each append", create_keys(64, |_, offset| offset)),
        ];
        for (name, keys) in cases {
            assert!(!follows_arrival(&keys), "{name}");
        }
    }
}
