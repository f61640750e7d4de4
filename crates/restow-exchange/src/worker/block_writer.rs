//! Encodes the rows that one thread of a task yields as the data blocks of an append.

use arrow::array::RecordBatch;
use restow_format::{DataBlockReader, EncodedBlock};
use restow_protocol::messages::container::AppendSize;
use restow_protocol::messages::exchange::{OutputBlock, TaskReport};
use restow_types::Result;

use crate::output::{ChunkHeader, ChunkStore};

/// Encodes rows as a client's append does.
pub trait BlockEncoder: Send {
    /// Returns the blocks that `rows` complete.
    fn add_rows(&mut self, rows: &RecordBatch) -> Result<Vec<EncodedBlock>>;

    /// Returns the blocks of the remaining rows. Further rows may follow.
    fn flush_blocks(&mut self) -> Result<Vec<EncodedBlock>>;
}

/// Takes the `block_format` of [`crate::Job::encode_blocks`], which is not trusted, and the size of the rows to hold at most.
pub type BlockEncoderFactory = fn(&[u8], usize) -> Result<Box<dyn BlockEncoder>>;

pub(super) struct BlockWriter {
    encoder: Box<dyn BlockEncoder>,
    store: ChunkStore,
    report: TaskReport,
}

impl BlockWriter {
    pub fn new(encoder: Box<dyn BlockEncoder>, store: ChunkStore) -> Self {
        Self { encoder, store, report: TaskReport::default() }
    }

    pub fn add_rows(&mut self, rows: &RecordBatch, partition: u32) -> Result<()> {
        let blocks = self.encoder.add_rows(rows)?;
        self.store_blocks(blocks, partition)
    }

    pub fn flush_blocks(&mut self, partition: u32) -> Result<()> {
        let blocks = self.encoder.flush_blocks()?;
        self.store_blocks(blocks, partition)
    }

    fn store_blocks(&mut self, blocks: Vec<EncodedBlock>, partition: u32) -> Result<()> {
        for block in blocks {
            let row_count = DataBlockReader::from_block(&block)?.get_row_count() as u64;
            let size = AppendSize { row_count, byte_count: block.fingerprint.length };
            self.report.row_count += row_count;
            self.report.blocks.push(OutputBlock { partition, size });
            let header = ChunkHeader { partition, stream_index: 0, range: 0..block.bytes.len() };
            self.store.add_chunks(block.bytes, [header])?;
        }
        Ok(())
    }

    /// Returns the chunks, and a report that lists them in the same order.
    pub fn finish(self) -> (ChunkStore, TaskReport) {
        (self.store, self.report)
    }
}
