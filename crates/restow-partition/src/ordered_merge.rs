//! Merges segments in a k-d order that exceed the memory, into one k-d tree.
//!
//! A sample gives the top levels of the tree, whose leaves fit the memory. One pass over the key columns finds the zones
//! that have rows of each leaf. The inputs are in a similar order, so most zones have rows of one leaf, and the second
//! pass reads little more than the inputs' size.

use std::ops::Range;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{sort_to_indices, take_record_batch};
use arrow::datatypes::Int64Type;
use restow_format::DeletedRows;
use restow_rewrite::kd_tree::{ComparableColumn, KdTree};
use restow_types::{BlockDescriptor, Column, KdTreeLayout, KeyCell, Result};

use crate::merge::sample_rows;
use crate::{IndexLayout, RowExtractor, Segment, SegmentWriter};

/// The sizes of leaves then vary by about a sixteenth.
const SAMPLED_ROWS_PER_LEAF: u64 = 256;
const MAX_SAMPLE_LENGTH: u64 = 1 << 20;
/// The mean leaf fills this share of the memory.
const LEAF_MEMORY_SHARE: f64 = 0.8;
const MAX_ZONES_PER_READ: usize = 16;

struct LeafRouter {
    tree: KdTree,
    sample_row_ids: Vec<i64>,
    /// `_row_id`, and then the columns of the order.
    columns: Vec<Column>,
}

impl LeafRouter {
    fn new(layout: &IndexLayout, order: &KdTreeLayout, inputs: &[Segment], leaf_count: u64) -> Result<Self> {
        let mut columns = vec![Column::for_row_id()];
        for id in &order.columns {
            columns.push(layout.columns[layout.find_position(*id)?].clone());
        }
        let sample =
            sample_rows(inputs, &columns, MAX_SAMPLE_LENGTH.min(leaf_count * SAMPLED_ROWS_PER_LEAF))?;
        let sample = take_record_batch(&sample, &sort_to_indices(sample.column(0), None, None)?)?;
        let leaf_length = sample.num_rows().div_ceil(leaf_count as usize).max(1);
        Ok(Self {
            tree: KdTree::new(order, &sample.columns()[1..], leaf_length)?,
            sample_row_ids: get_row_ids(&sample).to_vec(),
            columns,
        })
    }

    /// Passes to `visit_rows` the positions of the rows of each leaf that overlaps `points`. `keys` has [`Self::columns`].
    fn visit_leaves(
        &self,
        keys: &RecordBatch,
        points: Range<usize>,
        mut visit_rows: impl FnMut(&[u32]),
    ) -> Result<()> {
        let columns = keys.columns()[1..].iter().map(ComparableColumn::new).collect::<Result<Vec<_>>>()?;
        let row_ids = (get_row_ids(keys), &self.sample_row_ids[..]);
        self.tree.visit_leaves(&Vec::from_iter(&columns), row_ids, &[points], |_, rows| visit_rows(rows));
        Ok(())
    }

    /// Returns for each leaf the zones that have its rows, each as the position of its block and its index there.
    fn list_leaf_zones(&self, blocks: &[(&Segment, &BlockDescriptor)]) -> Result<Vec<Vec<(u32, u32)>>> {
        let mut leaf_zones = vec![Vec::new(); self.tree.leaves.len()];
        for (position, (input, descriptor)) in blocks.iter().enumerate() {
            let block = input.blocks.open_block(descriptor)?;
            let zones = Vec::from_iter(0..block.reader.get_zone_count());
            for zones in zones.chunks(MAX_ZONES_PER_READ) {
                let keys = block.read_columns(zones, &self.columns, |length| (0..length as u32).collect())?;
                let first_row = block.reader.get_zone_rows(zones[0]).start;
                let mut leaves = leaf_zones.iter_mut();
                self.visit_leaves(&keys, 0..self.sample_row_ids.len(), |rows| {
                    let leaf = leaves.next().expect("each leaf is visited once");
                    let has_rows = |zone: &&usize| {
                        let Range { start, end } = block.reader.get_zone_rows(**zone);
                        let index = rows.partition_point(|row| first_row + (*row as usize) < start);
                        rows.get(index).is_some_and(|row| first_row + (*row as usize) < end)
                    };
                    leaf.extend(zones.iter().filter(has_rows).map(|zone| (position as u32, *zone as u32)));
                })?;
            }
        }
        Ok(leaf_zones)
    }
}

fn get_row_ids(rows: &RecordBatch) -> &[i64] {
    rows.column(0).as_primitive::<Int64Type>().values()
}

/// Writes the rows of `inputs`, whose blocks are `blocks`, as one run for each leaf.
pub(crate) fn merge_ordered_blocks(
    writer: &mut SegmentWriter,
    (layout, order): (&IndexLayout, &KdTreeLayout),
    inputs: &[Segment],
    blocks: &[(&Segment, &BlockDescriptor)],
    purged_rows: &DeletedRows,
    memory_bytes: u64,
) -> Result<()> {
    let input_bytes: u64 = inputs.iter().map(|input| input.blocks.decoded_bytes).sum();
    let leaf_count = (input_bytes as f64 / LEAF_MEMORY_SHARE / memory_bytes.max(1) as f64).ceil() as u64;
    let router = LeafRouter::new(layout, order, inputs, leaf_count)?;
    let key_positions = router.columns.iter().map(|column| layout.find_position(column.id));
    let key_positions = key_positions.collect::<Result<Vec<_>>>()?;
    let cell = KeyCell::for_whole_space(layout.axes.len());
    for (leaf, zones) in router.tree.leaves.iter().zip(router.list_leaf_zones(blocks)?) {
        for block_zones in zones.chunk_by(|left, right| left.0 == right.0) {
            let (input, descriptor) = blocks[block_zones[0].0 as usize];
            let block = input.blocks.open_block(descriptor)?;
            let runs = block_zones.chunk_by(|left, right| left.1 + 1 == right.1);
            for run in runs.flat_map(|run| run.chunks(MAX_ZONES_PER_READ)) {
                let zones = run[0].1 as usize..run[0].1 as usize + run.len();
                let rows = RowExtractor::read_zone_groups(layout, &cell, &block, [zones], &input.row_ids)?;
                let mut positions = Vec::new();
                router.visit_leaves(&rows.project(&key_positions)?, leaf.points.clone(), |rows| {
                    positions.extend_from_slice(rows)
                })?;
                let rows = take_record_batch(&rows, &UInt32Array::from(positions))?;
                writer.add_rows(purged_rows.filter_batch(rows, 0)?);
                // The sample does not show the sizes of strings.
                if writer.get_pending_bytes() as u64 > memory_bytes + memory_bytes / 4 {
                    writer.write_run()?;
                }
            }
        }
        writer.write_run()?;
        writer.store_blocks()?;
    }
    Ok(())
}
