//! Chooses the root box of a new quad-tree.

use restow_format::build_array;
use restow_format::quad_tree::{BoundingBox, Grid, convert_coordinates, get_coordinate_columns};
use restow_types::{Column, ColumnId, Result, Statistics};

use super::input::InputRows;

/// The root is geographic if more than this share of the finite points are valid longitudes and latitudes.
const MIN_GEOGRAPHIC_SHARE: f64 = 0.9;
/// At each end of an axis, one value in this many may be an outlier, such as a sentinel for "unknown".
const VALUES_PER_OUTLIER: usize = 100;
const STEPS_PER_HALF_WIDTH: f64 = 8.0;
/// Keeps the edges of a narrow range from having most digits of its values.
const MIN_RELATIVE_WIDTH: f64 = 1.0 / (1_u64 << 24) as f64;

pub(super) fn derive_grid(input: &InputRows, x: ColumnId, y: ColumnId) -> Result<Grid> {
    let [x_column, y_column] = get_coordinate_columns(input.view.schema, x, y)?;
    let sample = input.sample_columns(&[x, y])?;
    let x_sample = convert_coordinates(&sample[0])?;
    let y_sample = convert_coordinates(&sample[1])?;
    let points = x_sample.iter().zip(&y_sample).filter_map(|(x, y)| x.zip(y));
    let points: Vec<_> = points.filter(|(x, y)| x.is_finite() && y.is_finite()).collect();

    let geographic_count =
        points.iter().filter(|(x, y)| BoundingBox::GEOGRAPHIC.contains_point(*x, *y)).count();
    if points.is_empty() || geographic_count as f64 > MIN_GEOGRAPHIC_SHARE * points.len() as f64 {
        return Ok(Grid { x, y, root: BoundingBox::GEOGRAPHIC });
    }
    let mut statistics = Statistics::default();
    for data in input.blocks.iter().filter_map(|block| block.as_data()) {
        statistics.merge(&data.statistics);
    }
    let (x_values, y_values) = points.into_iter().unzip();
    let (x_min, x_max) = derive_range(x_values, x_column, &statistics)?;
    let (y_min, y_max) = derive_range(y_values, y_column, &statistics)?;
    Ok(Grid { x, y, root: BoundingBox { x_min, y_min, x_max, y_max } })
}

/// Returns the column's bounds, clamped where outliers would take the precision from the other values.
fn derive_range(mut values: Vec<f64>, column: &Column, statistics: &Statistics) -> Result<(f64, f64)> {
    values.sort_unstable_by(f64::total_cmp);
    let outlier_count = values.len() / VALUES_PER_OUTLIER;
    let (low, high) = (values[outlier_count], values[values.len() - 1 - outlier_count]);
    let (min, max) = ((low - (high - low)).max(f64::MIN), (high + (high - low)).min(f64::MAX));

    let bounds = statistics.get_column(column.id).unwrap_or_default();
    let bounds = build_array(&column.column_type, [bounds.min.as_ref(), bounds.max.as_ref()])?;
    let bounds = convert_coordinates(&bounds)?;
    // `min` and `max` ignore a NaN bound.
    Ok(round_range(min.max(bounds.value(0)), max.min(bounds.value(1))))
}

fn round_range(min: f64, max: f64) -> (f64, f64) {
    let step = choose_step(min, max);
    // The quotient of a tiny value can underflow to zero.
    let round_up = |value: f64| {
        ((value / step).ceil().max(if value > 0.0 { 1.0 } else { f64::MIN }) * step).min(f64::MAX)
    };
    (-round_up(-min), round_up(max))
}

/// Returns a power of two, of which the edges of a root are multiples. So an edge is not the value of some row, which
/// would outlive that row's purge.
fn choose_step(min: f64, max: f64) -> f64 {
    let magnitude = min.abs().max(max.abs());
    let half_width =
        if min == max { magnitude } else { (max / 2.0 - min / 2.0).max(magnitude * MIN_RELATIVE_WIDTH) };
    let power_of_two = f64::from_bits(half_width.to_bits() & f64::INFINITY.to_bits());
    (power_of_two / STEPS_PER_HALF_WIDTH).max(f64::MIN_POSITIVE)
}

/// Returns false if an edge can be the value of a row, as in a tree of storage format 3.
pub(crate) fn has_round_edges(root: &BoundingBox) -> bool {
    let is_round = |min: f64, max: f64| {
        // Rounding can have doubled the width.
        let step = choose_step(min, max) / 2.0;
        [min, max].into_iter().all(|edge| edge % step == 0.0 || edge.abs() == f64::MAX)
    };
    *root == BoundingBox::GEOGRAPHIC || (is_round(root.x_min, root.x_max) && is_round(root.y_min, root.y_max))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rounded_range_contains_its_values_and_has_round_edges() {
        let values = [
            f64::MIN,
            -1e300,
            -1234.567,
            -1e-310,
            0.0,
            0.1,
            1023.9,
            1024.0,
            1.7e18,
            1.7e18 + 4096.0,
            f64::MAX,
        ];
        for (index, low) in values.into_iter().enumerate() {
            for &high in &values[index..] {
                let (min, max) = round_range(low, high);
                let root = BoundingBox { x_min: min, y_min: min, x_max: max, y_max: max };
                assert!(min <= low && high <= max && has_round_edges(&root), "{low} to {high}: {root:?}");
            }
        }
        assert!(!has_round_edges(&BoundingBox { x_min: 0.0, y_min: 0.0, x_max: 1234.567, y_max: 1.0 }));
    }
}
