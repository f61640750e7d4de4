//! Cuts the rows of an append into segments, which are encoded in parallel.

use arrow::array::{Array, ArrayRef};
use restow_format::{BlockStreamWriter, DEFAULT_ZONE_ROWS, EncodedBlock, StoredColumn, StreamOptions};
use restow_types::Result;

/// Typical rows of this Arrow size encode to one block near the target block size.
const SEGMENT_BYTES: usize = 32 << 20;
/// What an array costs beyond its values, so that many tiny batches also fill a segment.
const ARRAY_OVERHEAD_BYTES: usize = 256;

/// Consecutive rows, as batches of one array per column.
#[derive(Default)]
pub(super) struct Segment {
    batches: Vec<Vec<ArrayRef>>,
    row_count: usize,
    byte_count: usize,
}

impl Segment {
    pub fn encode_blocks(self, columns: Vec<StoredColumn>) -> Result<Vec<EncodedBlock>> {
        // A segment bounds its blocks; the default size would often leave a tiny second block.
        let options = StreamOptions {
            block_bytes: SEGMENT_BYTES / 2,
            block_rows: usize::MAX,
            ..StreamOptions::default()
        };
        let mut writer = BlockStreamWriter::new(columns, options);
        let mut blocks = Vec::new();
        for arrays in self.batches {
            blocks.extend(writer.write_batch(&arrays)?);
        }
        blocks.extend(writer.flush_blocks()?);
        Ok(blocks)
    }

    fn add_batch(&mut self, arrays: Vec<ArrayRef>) -> Result<()> {
        for array in &arrays {
            self.byte_count += array.to_data().get_slice_memory_size()? + ARRAY_OVERHEAD_BYTES;
        }
        self.row_count += get_row_count(&arrays);
        self.batches.push(arrays);
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct SegmentBuilder {
    segment: Segment,
}

impl SegmentBuilder {
    /// Returns the segment that these rows completed. It ends at a zone boundary where they contain one.
    pub fn add_rows(&mut self, arrays: Vec<ArrayRef>) -> Result<Option<Segment>> {
        let row_count = get_row_count(&arrays);
        if row_count == 0 {
            return Ok(None);
        }
        self.segment.add_batch(arrays)?;
        if self.segment.byte_count < SEGMENT_BYTES
            && self.segment.row_count < StreamOptions::default().block_rows
        {
            return Ok(None);
        }
        let mut full_segment = std::mem::take(&mut self.segment);
        let excess_count = full_segment.row_count % DEFAULT_ZONE_ROWS;
        if let Some(arrays) =
            full_segment.batches.last_mut().filter(|_| (1..row_count).contains(&excess_count))
        {
            let kept_count = row_count - excess_count;
            self.segment
                .add_batch(arrays.iter().map(|array| array.slice(kept_count, excess_count)).collect())?;
            *arrays = arrays.iter().map(|array| array.slice(0, kept_count)).collect();
            full_segment.row_count -= excess_count;
        }
        Ok(Some(full_segment))
    }

    /// Returns the remaining rows, if there are any.
    pub fn finish(&mut self) -> Option<Segment> {
        Some(std::mem::take(&mut self.segment)).filter(|segment| segment.row_count > 0)
    }
}

fn get_row_count(arrays: &[ArrayRef]) -> usize {
    arrays.first().map_or(0, Array::len)
}
