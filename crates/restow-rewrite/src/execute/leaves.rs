//! Sorts rows by quad-tree key, and splits the sorted stream into leaves.
//!
//! Every cell is a contiguous range of keys, so one pass with a window of one leaf finds all levels.

use std::collections::VecDeque;

use arrow::array::{Array, AsArray, BinaryArray};
use arrow::compute::{cast, interleave};
use arrow::datatypes::{DataType, Int64Type};
use restow_format::quad_tree::{Cell, Grid};
use restow_types::Result;

use super::RewriteOptions;
use super::input::{InputRows, find_rewritten_column};
use super::output::OutputWriter;
use super::sort::{SortedIterator, SortedRows, Sorter, get_key_prefix};
use super::tile::{LeafRow, find_time_column, order_rows};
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
        let points =
            grid.locate_points(input.get_array(&batch, grid.x)?, input.get_array(&batch, grid.y)?)?;
        let keys = points.iter().map(|point| {
            let key = point.get_key();
            (min_key, max_key) = (min_key.min(key), max_key.max(key));
            key.to_be_bytes()
        });
        sorter.push_batch(&batch, BinaryArray::from_iter_values(keys))
    })?;

    let min_split_depth = Cell::find_separating_depth(min_key, max_key);
    let time_index = find_rewritten_column(input.view.schema, find_time_column(input.view.schema))?;
    let mut window = Window::new(sorter.finish()?, time_index);
    let mut previous_key = None;
    loop {
        let max_row_count = window.fill_rows(options)?;
        let Some(first_key) = window.rows.front().map(|row| row.key) else { return Ok(()) };
        let cell = match rule {
            LeafRule::Keep(cell) => *cell,
            LeafRule::Absorb(tree) => tree.find_leaf(first_key),
            LeafRule::Split => {
                // The largest cell without the previous leaf's rows and without too many rows. Rows at one
                // point cannot be separated, and get several blocks in a cell of the greatest depth.
                let excluded_keys =
                    previous_key.into_iter().chain(window.rows.get(max_row_count).map(|row| row.key));
                let depths = excluded_keys.map(|key| Cell::find_separating_depth(first_key, key));
                Cell::for_key(first_key, depths.fold(min_split_depth, u8::max))
            }
        };
        let last_key = *cell.get_keys().end();
        let row_count = window.rows.partition_point(|row| row.key <= last_key).clamp(1, max_row_count);
        previous_key = Some(window.rows[row_count - 1].key);
        output.start_cell(grid, cell)?;
        window.write_rows(row_count, input.arrow_schema.fields().len(), options, output)?;
    }
}

/// The next rows of the sorted stream.
struct Window {
    source: SortedIterator,
    time_index: usize,
    rows: VecDeque<LeafRow>,
    /// Holds the values of `rows`.
    batches: VecDeque<SortedRows>,
    /// The number of batches that have left `batches`.
    first_batch: u32,
}

impl Window {
    fn new(source: SortedIterator, time_index: usize) -> Self {
        Self { source, time_index, rows: VecDeque::new(), batches: VecDeque::new(), first_batch: 0 }
    }

    /// Returns how many rows the next leaf may have. The window holds more, unless the stream has ended.
    fn fill_rows(&mut self, options: &RewriteOptions) -> Result<usize> {
        let mut byte_count: usize = self.batches.iter().map(|batch| batch.byte_count).sum();
        while self.rows.len() <= options.max_leaf_rows {
            if byte_count > options.memory_budget_bytes / 2 && self.rows.len() > 1 {
                return Ok(self.rows.len() - 1);
            }
            let Some(sorted) = self.source.next().transpose()? else { break };
            let times = cast(sorted.batch.0.column(self.time_index), &DataType::Int64)?;
            let keys = sorted.batch.get_keys();
            let times = times.as_primitive::<Int64Type>();
            let batch = self.first_batch + self.batches.len() as u32;
            self.rows.extend((0..keys.len() as u32).map(|row| LeafRow {
                key: get_key_prefix(keys.value(row as usize)),
                time: if times.is_valid(row as usize) { times.value(row as usize) } else { i64::MIN },
                batch,
                row,
            }));
            byte_count += sorted.byte_count;
            self.batches.push_back(sorted);
        }
        Ok(options.max_leaf_rows)
    }

    /// Orders the first `row_count` rows as one leaf, and moves them to `output`.
    fn write_rows(
        &mut self,
        row_count: usize,
        column_count: usize,
        options: &RewriteOptions,
        output: &mut OutputWriter,
    ) -> Result<()> {
        let mut rows: Vec<_> = self.rows.drain(..row_count).collect();
        order_rows(&mut rows, options);
        let columns: Vec<Vec<&dyn Array>> = (0..column_count)
            .map(|index| self.batches.iter().map(|sorted| sorted.batch.0.column(index).as_ref()).collect())
            .collect();
        for zone in rows.chunks(options.zone_rows) {
            let indices: Vec<_> =
                zone.iter().map(|row| ((row.batch - self.first_batch) as usize, row.row as usize)).collect();
            let arrays = columns.iter().map(|arrays| interleave(arrays, &indices));
            output.write_rows(&arrays.collect::<Result<Vec<_>, _>>()?)?;
        }
        let next_batch =
            self.rows.front().map_or(self.first_batch + self.batches.len() as u32, |row| row.batch);
        self.batches.drain(..(next_batch - self.first_batch) as usize);
        self.first_batch = next_batch;
        Ok(())
    }
}
