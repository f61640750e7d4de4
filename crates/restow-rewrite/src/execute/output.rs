//! Encodes ordered rows as data blocks, and keeps those for the indexes that will cover them.

use std::sync::Arc;

use arrow::array::ArrayRef;
use restow_format::quad_tree::{Cell, Grid, QuadTreeBlock};
use restow_format::{BlockSource, BlockStreamWriter, DataBlockReader, EncodedBlock, StreamOptions};
use restow_types::{BlockId, Result, TableSchema};

use super::distribute::InputBlock;
use super::input::list_rewritten_columns;
use super::spill::Spill;
use super::{BlockSink, RewriteOptions};
use crate::MAX_COVERED_BLOCKS;

pub(super) struct OutputWriter<'a> {
    sink: &'a mut dyn BlockSink,
    writer: BlockStreamWriter,
    /// The cell of the rows in `writer`, on the grid of `tree_block`.
    cell: Option<Cell>,
    /// The next quad-tree block, and the data blocks that it covers so far.
    tree_block: Option<(QuadTreeBlock, Vec<BlockId>)>,
    /// Holds the bytes of `written_blocks`. `None` if no index needs them.
    spill: Option<Spill>,
    written_blocks: Vec<InputBlock>,
}

impl<'a> OutputWriter<'a> {
    pub fn new(
        schema: &TableSchema,
        keeps_blocks: bool,
        options: &RewriteOptions,
        sink: &'a mut dyn BlockSink,
    ) -> Self {
        let stream_options = StreamOptions { zone_rows: options.zone_rows, ..StreamOptions::default() };
        Self {
            sink,
            writer: BlockStreamWriter::new(list_rewritten_columns(schema), stream_options),
            cell: None,
            tree_block: None,
            spill: keeps_blocks.then(|| Spill::new(options, options.memory_budget_bytes / 4)),
            written_blocks: Vec::new(),
        }
    }

    /// `arrays` are the columns of `list_rewritten_columns`.
    pub fn write_rows(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        self.writer.write_batch(arrays)?.into_iter().try_for_each(|block| self.write_data_block(block))
    }

    /// Declares that the rows up to the next call, or to [`Self::end_block`], are in `cell`.
    pub fn start_cell(&mut self, grid: &Grid, cell: Cell) -> Result<()> {
        if self.cell != Some(cell) {
            self.end_block()?;
        }
        if self.tree_block.as_ref().is_none_or(|(block, _)| block.grid != *grid) {
            self.write_tree_block()?;
            self.tree_block = Some((QuadTreeBlock { grid: *grid, cells: Vec::new() }, Vec::new()));
        }
        self.cell = Some(cell);
        Ok(())
    }

    pub fn end_zone(&mut self) -> Result<()> {
        self.writer.end_zone()?.into_iter().try_for_each(|block| self.write_data_block(block))
    }

    pub fn end_block(&mut self) -> Result<()> {
        self.writer.flush_blocks()?.into_iter().try_for_each(|block| self.write_data_block(block))?;
        self.cell = None;
        Ok(())
    }

    /// Returns the data blocks that were written, if it keeps them.
    pub fn finish(mut self) -> Result<Vec<InputBlock>> {
        self.write_tree_block()?;
        Ok(self.written_blocks)
    }

    /// Assigns a data block to the current cell, if there is one.
    pub fn add_to_cell(&mut self, id: BlockId) -> Result<()> {
        if let (Some(cell), Some((tree_block, covered_blocks))) = (self.cell, &mut self.tree_block) {
            tree_block.cells.push(cell);
            covered_blocks.push(id);
            if covered_blocks.len() == MAX_COVERED_BLOCKS {
                self.write_tree_block()?;
            }
        }
        Ok(())
    }

    pub fn write_data_block(&mut self, block: EncodedBlock) -> Result<()> {
        let id = self.sink.write_block(block.clone(), Vec::new())?;
        self.add_to_cell(id)?;
        let Some(spill) = &self.spill else { return Ok(()) };
        let row_count = DataBlockReader::from_block(&block)?.get_row_count();
        let source: Arc<dyn BlockSource> = if spill.reserve_memory(block.bytes.len()) {
            Arc::new(block.bytes)
        } else {
            spill.write_bytes(&block.bytes)?
        };
        self.written_blocks.push(InputBlock {
            id,
            source,
            fingerprint: block.fingerprint,
            row_offset_base: 0,
            row_count,
        });
        Ok(())
    }

    fn write_tree_block(&mut self) -> Result<()> {
        if let Some((block, covered_blocks)) = self.tree_block.as_mut().filter(|(_, ids)| !ids.is_empty()) {
            self.sink.write_block(block.encode_block()?, std::mem::take(covered_blocks))?;
            block.cells.clear();
        }
        Ok(())
    }
}
