//! The top levels of a k-d tree, chosen on a sample. They divide any number of rows into leaves of equal size.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use restow_types::{ColumnId, KdTreeLayout, MAX_KD_TREE_COLUMNS, Result, get_f64_order_key};

use super::axis::{Axis, convert_to_numbers, get_prefix, normalize_number};
use super::demand::{Demand, QueryBox, Shape, Sides, collect_shapes, measure_sides};
use super::partition::{Partitioner, Subtree};
use super::{KdTreePoints, Point, PointBounds, WIDE_LANE_COUNT, order_with_shapes};

/// The values of one column, in a form that compares like them. Null is the least.
pub struct ComparableColumn {
    /// Of a number, or of the first 8 bytes of a string.
    order_keys: Vec<i64>,
    /// Breaks the ties of `order_keys`.
    strings: Option<BinaryArray>,
}

impl ComparableColumn {
    pub fn new(array: &ArrayRef) -> Result<Self> {
        if matches!(array.data_type(), DataType::Utf8 | DataType::Binary) {
            let strings: BinaryArray = cast(array, &DataType::Binary)?.as_binary().clone();
            let get_key = |value: Option<&[u8]>| value.map_or(0, get_prefix) as i64 ^ i64::MIN;
            return Ok(Self { order_keys: strings.iter().map(get_key).collect(), strings: Some(strings) });
        }
        let get_key =
            |value: Option<f64>| value.map_or(i64::MIN, |it| get_f64_order_key(normalize_number(it)));
        Ok(Self { order_keys: convert_to_numbers(array)?.iter().map(get_key).collect(), strings: None })
    }
}

fn get_bytes(array: &BinaryArray, row: usize) -> Option<&[u8]> {
    array.is_valid(row).then(|| array.value(row))
}

pub struct Leaf {
    /// The range of [`KdTree::sample_order`] that is in the leaf.
    pub points: Range<usize>,
    /// For each column of the layout, the sampled rows whose values are the nearest split points below and above.
    pub split_rows: [[Option<u32>; 2]; MAX_KD_TREE_COLUMNS],
    shapes: Vec<Shape>,
    sides: Sides,
}

pub struct KdTree {
    layout: KdTreeLayout,
    axes: Vec<Axis>,
    sample: Vec<ComparableColumn>,
    root: Subtree,
    /// The positions of the sampled rows, leaf by leaf.
    pub sample_order: Vec<u32>,
    pub leaves: Vec<Leaf>,
}

impl KdTree {
    /// `sample` has each column of `layout`, which is valid, with the same rows in the order of appending. Each
    /// leaf but the last gets `leaf_length` of them.
    pub fn new(layout: &KdTreeLayout, sample: &[ArrayRef], leaf_length: usize) -> Result<Self> {
        let mut arrays = sample.iter().cloned();
        let read_column = |id| {
            arrays.next().ok_or_else(|| restow_types::Error::internal(format!("column {id} has no sample")))
        };
        let KdTreePoints { axes, mut points } =
            KdTreePoints::<WIDE_LANE_COUNT>::new(layout, usize::MAX, read_column)?;
        let queries = QueryBox::list_from_layout(layout, &axes);
        let demand = Demand::new(&queries, collect_shapes(layout, &axes));
        let mut root = Partitioner::order_points(&mut points, axes.len(), leaf_length, demand);
        let mut leaves = Vec::new();
        let mut pending = vec![(&mut root, [[None; 2]; MAX_KD_TREE_COLUMNS])];
        while let Some((subtree, split_rows)) = pending.pop() {
            match subtree {
                Subtree::Zone { points: range, shapes } => leaves.push(Leaf {
                    points: range.clone(),
                    split_rows,
                    shapes: std::mem::take(shapes),
                    sides: measure_sides(&PointBounds::from_points(&points[range.clone()])),
                }),
                Subtree::Split { axis, split_row, sides, .. } => {
                    for (side_index, side) in sides.iter_mut().enumerate().rev() {
                        let mut split_rows = split_rows;
                        axis.inspect(|axis| split_rows[*axis][1 - side_index] = Some(*split_row));
                        pending.push((side, split_rows));
                    }
                }
            }
        }
        Ok(Self {
            layout: layout.clone(),
            axes,
            sample: sample.iter().map(ComparableColumn::new).collect::<Result<_>>()?,
            root,
            sample_order: points.iter().map(Point::get_row).collect(),
            leaves,
        })
    }

    /// Returns the positions of the rows of `columns`, leaf by leaf, and the number of rows in each leaf.
    ///
    /// `columns` are those of the layout. `arrival_keys` follow the order of appending, as `sample_arrival_keys` do.
    pub fn route_rows(
        &self,
        columns: &[ArrayRef],
        arrival_keys: &[i64],
        sample_arrival_keys: &[i64],
    ) -> Result<(Vec<u32>, Vec<usize>)> {
        let columns = columns.iter().map(ComparableColumn::new).collect::<Result<Vec<_>>>()?;
        let mut order = Vec::with_capacity(arrival_keys.len());
        let mut row_counts = Vec::with_capacity(self.leaves.len());
        let all_points = 0..self.sample_order.len();
        let arrival_keys = (arrival_keys, sample_arrival_keys);
        self.visit_leaves(&Vec::from_iter(&columns), arrival_keys, &[all_points], |_, rows| {
            order.extend(rows);
            row_counts.push(rows.len());
        });
        Ok((order, row_counts))
    }

    /// Passes the positions of the rows of each leaf that overlaps one of `point_ranges` to `visit_rows`, with
    /// the index of that range. The other arguments are those of [`Self::route_rows`].
    pub fn visit_leaves(
        &self,
        columns: &[&ComparableColumn],
        (arrival_keys, sample_arrival_keys): (&[i64], &[i64]),
        point_ranges: &[Range<usize>],
        mut visit_rows: impl FnMut(usize, &[u32]),
    ) {
        let mut order: Vec<u32> = (0..arrival_keys.len() as u32).collect();
        let mut upper_rows = vec![0; order.len()];
        let mut pending = vec![(&self.root, 0..self.sample_order.len(), &mut order[..])];
        while let Some((subtree, points, rows)) = pending.pop() {
            let overlaps = |range: &Range<usize>| range.start < points.end && points.start < range.end;
            let Some(range_index) = point_ranges.iter().position(overlaps) else { continue };
            let Subtree::Split { axis, split_row, split_position, sides } = subtree else {
                visit_rows(range_index, rows);
                continue;
            };
            let split_row = *split_row as usize;
            let split_key = sample_arrival_keys[split_row];
            let lower_count = match axis.map(|axis| (columns[axis], &self.sample[axis])) {
                None => partition_rows(rows, &mut upper_rows, |row| arrival_keys[row] < split_key),
                Some((ComparableColumn { order_keys, strings }, sample)) => {
                    let split_value = sample.order_keys[split_row];
                    if let Some((strings, sample_strings)) = strings.as_ref().zip(sample.strings.as_ref()) {
                        let split = (get_bytes(sample_strings, split_row), split_key);
                        partition_rows(rows, &mut upper_rows, |row| match order_keys[row] {
                            value if value == split_value => {
                                (get_bytes(strings, row), arrival_keys[row]) < split
                            }
                            value => value < split_value,
                        })
                    } else {
                        let join_keys =
                            |value: i64, key: i64| i128::from(value) << i64::BITS | i128::from(key as u64);
                        let split = join_keys(split_value, split_key);
                        partition_rows(rows, &mut upper_rows, |row| {
                            join_keys(order_keys[row], arrival_keys[row]) < split
                        })
                    }
                }
            };
            let (lower, upper) = rows.split_at_mut(lower_count);
            pending.push((&sides[1], *split_position..points.end, upper));
            pending.push((&sides[0], points.start..*split_position, lower));
        }
    }

    /// Like [`super::order_rows`] for the rows of `leaf`, but continues the tree's view of the queries.
    pub fn order_leaf(
        &self,
        leaf: &Leaf,
        zone_rows: usize,
        read_column: impl FnMut(ColumnId) -> Result<ArrayRef>,
    ) -> Result<Vec<u32>> {
        order_with_shapes(&self.layout, zone_rows, read_column, |axes| self.magnify_shapes(leaf, axes))
    }

    fn magnify_shapes(&self, leaf: &Leaf, leaf_axes: &[Axis]) -> Vec<Shape> {
        let mut shapes = leaf.shapes.clone();
        for (index, axes) in self.axes.iter().zip(leaf_axes).enumerate() {
            let magnification = match axes {
                (Axis::Linear { scale, .. }, Axis::Linear { scale: leaf_scale, .. }) => {
                    (leaf_scale / scale) as f32
                }
                _ => 1.0 / leaf.sides[index],
            };
            let widths = shapes.iter_mut().filter_map(|shape| shape.widths[index].as_mut());
            widths.for_each(|width| *width = super::demand::magnify_width(*width, magnification));
        }
        shapes
    }
}

/// Moves the rows that pass `is_lower` to the front, without reordering either side, and returns their number.
fn partition_rows(rows: &mut [u32], upper_rows: &mut [u32], is_lower: impl Fn(usize) -> bool) -> usize {
    let mut lower_count = 0;
    for index in 0..rows.len() {
        // Writing to both sides avoids a branch that cannot be predicted.
        let row = rows[index];
        rows[lower_count] = row;
        upper_rows[index - lower_count] = row;
        lower_count += usize::from(is_lower(row as usize));
    }
    let upper_count = rows.len() - lower_count;
    rows[lower_count..].copy_from_slice(&upper_rows[..upper_count]);
    lower_count
}
