//! Sorts rows by quad-tree key, and cuts the sorted stream into leaves.
//!
//! Every cell is a contiguous range of keys, so one pass with a window of one leaf finds all levels.

use std::collections::VecDeque;

use arrow::array::BinaryArray;
use restow_format::quad_tree::{Cell, Grid};
use restow_types::Result;

use super::RewriteOptions;
use super::input::{InputRows, get_array};
use super::output::OutputWriter;
use super::sort::{KeyedBatch, Sorter, get_key_prefix};
use super::tile::write_tiles;
use crate::plan::LeafRule;

pub(super) fn write_leaves(
    input: &InputRows,
    grid: &Grid,
    rule: &LeafRule,
    options: &RewriteOptions,
    output: &mut OutputWriter,
) -> Result<()> {
    let mut sorter = Sorter::new(&input.arrow_schema, options);
    let (mut min_key, mut max_key) = (u128::MAX, 0);
    input.for_each_batch(|batch| {
        let points = grid.locate_points(get_array(&batch, grid.x), get_array(&batch, grid.y))?;
        let keys = points.iter().map(|point| {
            let key = point.get_key();
            (min_key, max_key) = (min_key.min(key), max_key.max(key));
            key.to_be_bytes()
        });
        sorter.push_batch(&batch, BinaryArray::from_iter_values(keys))
    })?;

    let min_split_depth = Cell::find_separating_depth(min_key, max_key);
    let mut window = Window { source: sorter.finish()?, batches: VecDeque::new(), keys: VecDeque::new() };
    let mut previous_key = None;
    loop {
        let max_row_count = window.fill_batches(options)?;
        let Some(&first_key) = window.keys.front() else { return Ok(()) };
        let cell = match rule {
            LeafRule::Keep(cell) => *cell,
            LeafRule::Absorb(tree) => tree.find_leaf(first_key),
            LeafRule::Split => {
                // The largest cell without the previous leaf's rows and without too many rows. Rows at one
                // point cannot be separated, and get several blocks in a cell of the greatest depth.
                let excluded_keys = previous_key.into_iter().chain(window.keys.get(max_row_count).copied());
                let depths = excluded_keys.map(|key| Cell::find_separating_depth(first_key, key));
                Cell::for_key(first_key, depths.fold(min_split_depth, u8::max))
            }
        };
        let last_key = *cell.get_keys().end();
        let row_count = window.keys.partition_point(|key| *key <= last_key).clamp(1, max_row_count);
        previous_key = Some(window.keys[row_count - 1]);
        output.start_cell(grid, cell)?;
        write_tiles(&window.take_rows(row_count), input.view.schema, grid, options, output)?;
    }
}

/// The next rows of the sorted stream.
struct Window<Source> {
    source: Source,
    batches: VecDeque<(KeyedBatch, usize)>,
    /// The key of every row of `batches`.
    keys: VecDeque<u128>,
}

impl<Source: Iterator<Item = Result<KeyedBatch>>> Window<Source> {
    /// Returns how many rows the next leaf may have. The window holds more, unless the stream has ended.
    fn fill_batches(&mut self, options: &RewriteOptions) -> Result<usize> {
        let mut byte_count: usize = self.batches.iter().map(|(_, byte_count)| byte_count).sum();
        while self.keys.len() <= options.max_leaf_rows {
            if byte_count > options.memory_budget_bytes / 2 && self.keys.len() > 1 {
                return Ok(self.keys.len() - 1);
            }
            let Some(batch) = self.source.next().transpose()? else { break };
            self.keys.extend(batch.get_keys().iter().flatten().map(get_key_prefix));
            let batch_bytes = batch.compute_byte_count();
            byte_count += batch_bytes;
            self.batches.push_back((batch, batch_bytes));
        }
        Ok(options.max_leaf_rows)
    }

    fn take_rows(&mut self, mut row_count: usize) -> Vec<KeyedBatch> {
        self.keys.drain(..row_count);
        let mut taken = Vec::new();
        while row_count > 0
            && let Some((KeyedBatch(batch), byte_count)) = self.batches.pop_front()
        {
            let part = KeyedBatch(batch.slice(0, row_count.min(batch.num_rows())));
            if row_count < batch.num_rows() {
                let remainder = KeyedBatch(batch.slice(row_count, batch.num_rows() - row_count));
                self.batches.push_front((remainder, byte_count - part.compute_byte_count()));
            }
            row_count -= part.0.num_rows();
            taken.push(part);
        }
        taken
    }
}
