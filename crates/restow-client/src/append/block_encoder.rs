//! Encodes the result of a large query on a node, as an append would in the client.

use arrow::array::RecordBatch;
use bytes::Bytes;
use restow_exchange::BlockEncoder;
use restow_format::EncodedBlock;
use restow_sql::measure_batch;
use restow_types::{KdTreeLayout, Result, TableSchema, deserialize, serialize};

use super::convert_columns;
use super::decoded_size::choose_slice_rows;
use super::segments::{Segment, SegmentBuilder};
use crate::TableSnapshot;

struct SegmentEncoder {
    schema: TableSchema,
    kd_tree: Option<KdTreeLayout>,
    builder: SegmentBuilder,
    /// The size of the rows in `builder`.
    held_bytes: usize,
    max_held_bytes: usize,
}

pub(crate) fn serialize_block_format(snapshot: &TableSnapshot) -> Bytes {
    serialize(&(&*snapshot.schema, &snapshot.layout.kd_tree)).into()
}

/// A [`restow_exchange::BlockEncoderFactory`].
pub fn create_block_encoder(block_format: &[u8], max_held_bytes: usize) -> Result<Box<dyn BlockEncoder>> {
    let (schema, kd_tree): (TableSchema, Option<KdTreeLayout>) = deserialize(block_format)?;
    kd_tree.iter().try_for_each(|kd_tree| kd_tree.validate(&schema))?;
    Ok(Box::new(SegmentEncoder {
        schema,
        kd_tree,
        builder: SegmentBuilder::default(),
        held_bytes: 0,
        max_held_bytes,
    }))
}

impl SegmentEncoder {
    fn encode_segment(&mut self, segment: Segment) -> Result<Vec<EncodedBlock>> {
        self.held_bytes = 0;
        segment.encode_blocks(&self.schema, self.kd_tree.as_ref())
    }
}

impl BlockEncoder for SegmentEncoder {
    fn add_rows(&mut self, rows: &RecordBatch) -> Result<Vec<EncodedBlock>> {
        let mut blocks = Vec::new();
        let mut remaining = rows.clone();
        while let row_count @ 1.. = choose_slice_rows(&remaining)? {
            let slice = remaining.slice(0, row_count);
            remaining = remaining.slice(row_count, remaining.num_rows() - row_count);
            self.held_bytes += measure_batch(&slice);
            match self.builder.add_rows(convert_columns(&self.schema, &slice)?)? {
                Some(segment) => blocks.extend(self.encode_segment(segment)?),
                None if self.held_bytes >= self.max_held_bytes => blocks.extend(self.flush_blocks()?),
                None => {}
            }
        }
        Ok(blocks)
    }

    fn flush_blocks(&mut self) -> Result<Vec<EncodedBlock>> {
        self.builder.finish().map_or(Ok(Vec::new()), |segment| self.encode_segment(segment))
    }
}
