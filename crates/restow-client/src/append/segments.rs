//! Splits the rows of an append into segments, which are encoded in parallel.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, UInt32Array};
use arrow::compute::{concat, take_arrays};
use restow_format::{BlockStreamWriter, DEFAULT_ZONE_ROWS, EncodedBlock, StoredColumn, StreamOptions};
use restow_rewrite::find_rewritten_column;
use restow_rewrite::kd_tree::{MIN_LAID_OUT_ROWS, choose_zone_rows, order_rows};
use restow_types::{KdTreeLayout, Result, TableSchema};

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
    /// Orders the rows by `kd_tree` if there are enough. Their row ids follow the input order either way.
    pub fn encode_blocks(
        self,
        schema: &TableSchema,
        kd_tree: Option<&KdTreeLayout>,
    ) -> Result<Vec<EncodedBlock>> {
        let columns = StoredColumn::list_from_schema(schema);
        if let Some(kd_tree) = kd_tree.filter(|_| self.row_count >= MIN_LAID_OUT_ROWS as usize) {
            let blocks = self.encode_in_kd_tree_order(schema, &columns, kd_tree)?;
            // The stored offsets of an appended block must be a permutation of its own positions.
            if blocks.len() == 1 {
                return Ok(blocks);
            }
        }
        encode_batches(columns, DEFAULT_ZONE_ROWS, self.batches.into_iter().map(Ok))
    }

    fn encode_in_kd_tree_order(
        &self,
        schema: &TableSchema,
        columns: &[StoredColumn],
        kd_tree: &KdTreeLayout,
    ) -> Result<Vec<EncodedBlock>> {
        let concatenate_column = |index| {
            concat(&self.batches.iter().map(|arrays| &arrays[index] as &dyn Array).collect::<Vec<_>>())
        };
        let mut arrays: Vec<ArrayRef> =
            vec![Arc::new(Int64Array::from_iter_values(0..self.row_count as i64))];
        for index in 0..columns.len() {
            arrays.push(concatenate_column(index)?);
        }
        let zone_rows = choose_zone_rows(kd_tree, self.row_count);
        let rows = order_rows(kd_tree, zone_rows, |column| {
            Ok(arrays[find_rewritten_column(schema, column)?].clone())
        })?;
        let zones = rows
            .chunks(zone_rows)
            .map(|rows| Ok(take_arrays(&arrays, &UInt32Array::from(rows.to_vec()), None)?));
        encode_batches([&[StoredColumn::for_row_offsets()], columns].concat(), zone_rows, zones)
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

fn encode_batches(
    columns: Vec<StoredColumn>,
    zone_rows: usize,
    batches: impl Iterator<Item = Result<Vec<ArrayRef>>>,
) -> Result<Vec<EncodedBlock>> {
    // A segment bounds its blocks; the default size would often leave a tiny second block.
    let options = StreamOptions { zone_rows, block_bytes: SEGMENT_BYTES * 3 / 4, block_rows: usize::MAX };
    let mut writer = BlockStreamWriter::new(columns, options);
    let mut blocks = Vec::new();
    for arrays in batches {
        blocks.extend(writer.write_batch(&arrays?)?);
    }
    blocks.extend(writer.flush_blocks()?);
    Ok(blocks)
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
