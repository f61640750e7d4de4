//! Splits a stream of batches into zones and blocks.

use std::mem;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use restow_types::Result;

use crate::{
    BlockKind, DEFAULT_ZONE_ROWS, DataBlockWriter, EncodedBlock, MAX_BLOCK_DECODED_BYTES, MAX_BLOCK_ROWS,
    MAX_BLOCK_ZONES, MAX_ZONE_ROWS, StoredColumn,
};

/// A zone ends before the row that would take its decoded size past this, unless that row is its first.
const TARGET_ZONE_BYTES: usize = 4 << 20;
/// One more zone of the greatest size still fits in a block of this size.
const MAX_TARGET_BLOCK_BYTES: usize = 24 << 20;

/// Values beyond the limits of the format are clamped.
#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    pub zone_rows: usize,
    /// A block ends with the zone that brings it to this encoded size.
    pub block_bytes: usize,
    /// A block ends with the zone that brings it to this many rows.
    pub block_rows: usize,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self { zone_rows: DEFAULT_ZONE_ROWS, block_bytes: 8 << 20, block_rows: 1 << 20 }
    }
}

/// Splits batches of any size into zones and blocks. The output does not depend on the batch boundaries.
///
/// After an error, discard the writer: the rows that were pending are lost.
pub struct BlockStreamWriter {
    options: StreamOptions,
    block: DataBlockWriter,
    /// The slices of batches that make up the current zone.
    pending_slices: Vec<Vec<ArrayRef>>,
    pending_rows: usize,
    pending_bytes: usize,
}

impl BlockStreamWriter {
    pub fn new(columns: Vec<StoredColumn>, options: StreamOptions) -> Self {
        Self::for_index(BlockKind::Data, columns, Vec::new(), options)
    }

    /// Writes striped blocks, in which all the columns of about `stripe_rows` rows are adjacent.
    pub fn with_stripes(columns: Vec<StoredColumn>, options: StreamOptions, stripe_rows: usize) -> Self {
        let shift = (stripe_rows / options.zone_rows.max(1)).max(1).ilog2();
        Self::for_index(BlockKind::Data, columns, vec![shift as u8], options)
    }

    /// See [`DataBlockWriter::for_index`].
    pub fn for_index(
        kind: BlockKind,
        columns: Vec<StoredColumn>,
        index_header: Vec<u8>,
        options: StreamOptions,
    ) -> Self {
        let options = StreamOptions {
            zone_rows: options.zone_rows.clamp(1, MAX_ZONE_ROWS),
            block_bytes: options.block_bytes.min(MAX_TARGET_BLOCK_BYTES),
            block_rows: options.block_rows.min(MAX_BLOCK_ROWS - MAX_ZONE_ROWS),
        };
        let block = DataBlockWriter::for_index(kind, columns, index_header);
        Self { options, block, pending_slices: Vec::new(), pending_rows: 0, pending_bytes: 0 }
    }

    /// Returns the blocks that these rows completed.
    pub fn write_batch(&mut self, arrays: &[ArrayRef]) -> Result<Vec<EncodedBlock>> {
        let row_count = self.block.check_arrays(arrays)?;
        let mut blocks = Vec::new();
        let mut start = 0;
        while start < row_count {
            let slice_rows = |count| arrays.iter().map(|array| array.slice(start, count)).collect::<Vec<_>>();
            let offered = (row_count - start).min(self.options.zone_rows - self.pending_rows);
            let accepted =
                self.count_fitting_rows(offered, |count| self.block.measure_arrays(&slice_rows(count)));
            if accepted > 0 {
                let slices = slice_rows(accepted);
                self.pending_bytes += self.block.measure_arrays(&slices);
                self.pending_rows += accepted;
                self.pending_slices.push(slices);
                start += accepted;
            }
            if accepted < offered || self.pending_rows == self.options.zone_rows {
                blocks.extend(self.end_zone()?);
            }
        }
        Ok(blocks)
    }

    /// Returns how many of the next `offered` rows fit in the current zone.
    fn count_fitting_rows(&self, offered: usize, measure_rows: impl Fn(usize) -> usize) -> usize {
        let is_fitting = |count| self.pending_bytes + measure_rows(count) <= TARGET_ZONE_BYTES;
        if is_fitting(offered) {
            return offered;
        }
        let counts: Vec<usize> = (1..offered).collect();
        counts.partition_point(|count| is_fitting(*count)).max(usize::from(self.pending_rows == 0))
    }

    /// Ends the current zone early. Returns the blocks that this completed.
    pub fn end_zone(&mut self) -> Result<Vec<EncodedBlock>> {
        let slices = mem::take(&mut self.pending_slices);
        self.pending_rows = 0;
        self.pending_bytes = 0;
        let Some(first) = slices.first() else { return Ok(Vec::new()) };
        let concatenate_column =
            |column| concat(&slices.iter().map(|arrays| &arrays[column] as &dyn Array).collect::<Vec<_>>());
        let arrays: Vec<ArrayRef> = (0..first.len()).map(concatenate_column).collect::<Result<_, _>>()?;
        self.block.write_zone(&arrays)?;

        let is_full = self.block.get_encoded_size() >= self.options.block_bytes
            || self.block.get_row_count() >= self.options.block_rows
            || self.block.get_zone_count() == MAX_BLOCK_ZONES
            || self.block.get_decoded_size() >= MAX_BLOCK_DECODED_BYTES / 2;
        Ok(if is_full { vec![self.finish_block()?] } else { Vec::new() })
    }

    /// Ends the current block, and returns the blocks that hold every pending row. The writer stays usable.
    pub fn flush_blocks(&mut self) -> Result<Vec<EncodedBlock>> {
        let mut blocks = self.end_zone()?;
        if self.block.get_row_count() > 0 {
            blocks.push(self.finish_block()?);
        }
        Ok(blocks)
    }

    fn finish_block(&mut self) -> Result<EncodedBlock> {
        let successor = self.block.create_successor();
        mem::replace(&mut self.block, successor).finish()
    }
}
