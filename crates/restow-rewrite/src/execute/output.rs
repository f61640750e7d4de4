//! Encodes ordered rows as data blocks, and builds the index blocks that cover them.

use arrow::array::ArrayRef;
use restow_format::quad_tree::{Cell, Grid, MAX_QUAD_TREE_CELLS, QuadTreeBlock};
use restow_format::{BlockStreamWriter, DataBlockReader, EncodedBlock, StreamOptions};
use restow_types::{BlockId, IndexDefinition, Result, TableSchema};

use super::input::list_rewritten_columns;
use super::{BlockSink, RewriteOptions};

/// Data blocks are indexed together until they reach one of these limits. Larger groups mean fewer probes
/// per lookup, and more memory to build and to verify.
const MAX_INDEX_GROUP_ROWS: usize = 1 << 20;
const MAX_INDEX_GROUP_DECODED_BYTES: u64 = 256 << 20;
const MAX_INDEX_GROUP_BLOCKS: usize = 256;

pub(super) struct OutputWriter<'a> {
    schema: &'a TableSchema,
    index_definitions: &'a [IndexDefinition],
    sink: &'a mut dyn BlockSink,
    writer: BlockStreamWriter,
    /// The cell of the rows in `writer`, on the grid of `tree_block`.
    cell: Option<Cell>,
    /// The next quad-tree block, and the data blocks that it covers so far.
    tree_block: Option<(QuadTreeBlock, Vec<BlockId>)>,
    unindexed_ids: Vec<BlockId>,
    unindexed_readers: Vec<DataBlockReader>,
}

impl<'a> OutputWriter<'a> {
    pub fn new(
        schema: &'a TableSchema,
        index_definitions: &'a [IndexDefinition],
        options: &RewriteOptions,
        sink: &'a mut dyn BlockSink,
    ) -> Self {
        let stream_options = StreamOptions { zone_rows: options.zone_rows, ..StreamOptions::default() };
        let writer = BlockStreamWriter::new(list_rewritten_columns(schema), stream_options);
        let (cell, tree_block, unindexed_ids, unindexed_readers) = Default::default();
        Self { schema, index_definitions, sink, writer, cell, tree_block, unindexed_ids, unindexed_readers }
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

    pub fn end_block(&mut self) -> Result<()> {
        self.writer.flush_blocks()?.into_iter().try_for_each(|block| self.write_data_block(block))?;
        self.cell = None;
        Ok(())
    }

    /// Adds a data block to every index of the plan.
    pub fn index_block(&mut self, id: BlockId, reader: DataBlockReader) -> Result<()> {
        let readers = || self.unindexed_readers.iter().chain([&reader]);
        if readers().map(|reader| reader.get_row_count()).sum::<usize>() > MAX_INDEX_GROUP_ROWS
            || readers().map(|reader| reader.get_decoded_size()).sum::<u64>() > MAX_INDEX_GROUP_DECODED_BYTES
            || self.unindexed_ids.len() == MAX_INDEX_GROUP_BLOCKS
        {
            self.write_index_blocks()?;
        }
        self.unindexed_ids.push(id);
        self.unindexed_readers.push(reader);
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.write_tree_block()?;
        self.write_index_blocks()
    }

    fn write_data_block(&mut self, block: EncodedBlock) -> Result<()> {
        let id = self.sink.write_block(block.clone(), Vec::new())?;
        if let (Some(cell), Some((tree_block, covered_blocks))) = (self.cell, &mut self.tree_block) {
            tree_block.cells.push(cell);
            covered_blocks.push(id);
            if covered_blocks.len() == MAX_QUAD_TREE_CELLS {
                self.write_tree_block()?;
            }
        }
        if self.index_definitions.is_empty() {
            return Ok(());
        }
        self.index_block(id, DataBlockReader::from_block(&block)?)
    }

    fn write_tree_block(&mut self) -> Result<()> {
        if let Some((block, covered_blocks)) = self.tree_block.as_mut().filter(|(_, ids)| !ids.is_empty()) {
            self.sink.write_block(block.encode_block()?, std::mem::take(covered_blocks))?;
            block.cells.clear();
        }
        Ok(())
    }

    fn write_index_blocks(&mut self) -> Result<()> {
        let (ids, readers) =
            (std::mem::take(&mut self.unindexed_ids), std::mem::take(&mut self.unindexed_readers));
        if ids.is_empty() {
            return Ok(());
        }
        for definition in self.index_definitions {
            todo!("{:?}", (definition, self.schema, readers.len()))
        }
        Ok(())
    }
}
