//! Orders the rows of an index whose queries also limit a time: by a k-d tree on its axes, and in each leaf by that time.
//!
//! A query then reads one run of adjacent zones from each leaf that it overlaps. A tree that also split by time would scatter
//! them, and would need the size of a query at each density of rows. See journal/segment-layout.md.

use std::ops::Bound::Included;

use arrow::array::ArrayRef;
use restow_rewrite::kd_tree::order_rows;
use restow_types::{ColumnId, KdTreeLayout, KeyAxis, Result, Value};

use crate::compute_keys;
use crate::keys::NULL_KEY;

/// A zone spans this share of a query's period. Half or twice as much changes the rows that it reads by a tenth.
const ZONE_PERIOD_SHARE: f64 = 0.6;
const SAMPLE_LENGTH: usize = 256;
/// This share of the rows at each end, such as late ones, does not count toward their period.
const OUTLIER_SHARE: f64 = 0.04;

/// Returns the geometric mean of the widths of the ranges that `order` has for `column`, if they are of integers.
fn compute_query_period(order: &KdTreeLayout, column: ColumnId) -> Option<f64> {
    let tests =
        order.predicates.iter().flat_map(|predicate| &predicate.tests).filter(|it| it.column == column);
    let logarithms = Vec::from_iter(tests.filter_map(|test| match test.ranges.first()? {
        (Included(Value::Int(start)), Included(Value::Int(end))) => {
            Some((start.abs_diff(*end) as f64 + 1.0).ln())
        }
        _ => None,
    }));
    (!logarithms.is_empty()).then(|| (logarithms.iter().sum::<f64>() / logarithms.len() as f64).exp())
}

fn measure_period(times: &[i64]) -> f64 {
    let sample = times.iter().step_by((times.len() / SAMPLE_LENGTH) | 1).filter(|time| **time != NULL_KEY);
    let mut sample = Vec::from_iter(sample);
    sample.sort_unstable();
    let outlier_count = (sample.len() as f64 * OUTLIER_SHARE) as usize;
    let ends = sample.get(outlier_count).zip(sample.iter().nth_back(outlier_count));
    ends.map_or(0.0, |(start, end)| start.abs_diff(**end) as f64 / (1.0 - 2.0 * OUTLIER_SHARE))
}

/// Returns the positions of the rows in the order in which to store them, in zones of `zone_rows`.
///
/// A column of `order` that is none of `axes` follows arrival, and counts as a time. Without one, the order is its k-d tree.
pub(crate) fn order_by_axes_and_time(
    axes: &[KeyAxis],
    order: &KdTreeLayout,
    zone_rows: usize,
    get_column: impl Fn(ColumnId) -> Result<ArrayRef>,
) -> Result<Vec<u32>> {
    let (columns, others): (Vec<_>, Vec<_>) =
        order.columns.iter().partition(|id| axes.iter().any(|axis| axis.column == **id));
    let time = others.into_iter().find_map(|column| Some((column, compute_query_period(order, column)?)));
    let Some((column, query_period)) = time.filter(|_| !columns.is_empty()) else {
        return order_rows(order, zone_rows, get_column);
    };
    let times = compute_keys(KeyAxis { column, is_hashed: false }, &get_column(column)?)?;
    let leaf_zone_count = (measure_period(&times) / (ZONE_PERIOD_SHARE * query_period)).round() as usize;
    let leaf_rows = zone_rows * leaf_zone_count.clamp(1, times.len().div_ceil(zone_rows).max(1));
    let mut positions = order_rows(&KdTreeLayout { columns, ..order.clone() }, leaf_rows, get_column)?;
    positions.chunks_mut(leaf_rows).for_each(|leaf| leaf.sort_by_key(|row| times[*row as usize]));
    Ok(positions)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use restow_types::{RangeTest, WeightedPredicate};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const ROW_COUNT: i64 = 1 << 17;
    const ZONE_ROWS: usize = 256;

    /// Column 1 is the time, and columns 2 and 3 are a position below 1,000.
    fn get_value(column: u32, row: i64) -> i64 {
        if column == 1 { row } else { (xxh3_64(&(row * 4 + i64::from(column)).to_le_bytes()) % 1000) as i64 }
    }

    /// Returns the zones and the runs of adjacent zones that a query with these widths reads, on average.
    fn count_zones_and_runs(widths: [i64; 3]) -> (usize, usize) {
        let create_test = |(column, width): (u32, i64)| RangeTest {
            column: ColumnId(column),
            ranges: vec![(Included(Value::Int(0)), Included(Value::Int(width)))],
        };
        let predicates =
            vec![WeightedPredicate { weight: 1, tests: (1..).zip(widths).map(create_test).collect() }];
        let order = KdTreeLayout { columns: [1, 2, 3].map(ColumnId).into(), zone_rows: 1024, predicates };
        let axes = [2, 3].map(|id| KeyAxis { column: ColumnId(id), is_hashed: false });
        let get_column = |id: ColumnId| {
            Ok(Arc::new(Int64Array::from_iter_values((0..ROW_COUNT).map(|row| get_value(id.0, row))))
                as ArrayRef)
        };
        let mut positions = order_by_axes_and_time(&axes, &order, ZONE_ROWS, get_column).unwrap();
        let zones = Vec::from_iter(positions.chunks(ZONE_ROWS).map(|rows| {
            [1, 2, 3].map(|column| {
                let values = rows.iter().map(|row| get_value(column, i64::from(*row)));
                values.clone().min().unwrap()..=values.max().unwrap()
            })
        }));
        positions.sort_unstable();
        assert!(positions.into_iter().eq(0..ROW_COUNT as u32));
        let mut zone_count = 0;
        let mut run_count = 0;
        for row in (0..100).map(|query| query * 1000) {
            let matches = Vec::from_iter(zones.iter().map(|bounds| {
                (1..).zip(bounds).zip(widths).all(|((column, bounds), width)| {
                    let start = get_value(column, row);
                    start <= *bounds.end() && *bounds.start() <= start + width
                })
            }));
            zone_count += matches.iter().filter(|is_match| **is_match).count();
            run_count += matches.split(|is_match| !is_match).filter(|run| !run.is_empty()).count();
        }
        (zone_count / 100, run_count / 100)
    }

    #[test]
    fn a_query_reads_few_runs_of_zones_whatever_its_period() {
        // Each matches the rows of about one zone.
        for widths in [[ROW_COUNT / 8, 125, 125], [ROW_COUNT / 512, 1000, 1000], [ROW_COUNT, 44, 44]] {
            let (zone_count, run_count) = count_zones_and_runs(widths);
            assert!(
                zone_count <= 9 && run_count <= 3,
                "{zone_count} zones in {run_count} runs for {widths:?}"
            );
        }
    }
}
