//! Builds secondary and covering index blocks.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{concat, sort_to_indices, take_arrays};
use arrow::datatypes::Int64Type;
use restow_types::{ColumnId, IndexDefinition, Result, TableSchema};

use super::entries::{DistinctKeys, EntryLayout};
use super::{CoveredBlock, IndexHeader, normalize_index_definition};
use crate::{BlockStreamWriter, EncodedBlock, MAX_BLOCK_BYTES, MAX_BLOCK_ROWS, StreamOptions};

/// Shorter zones would add more to the size of an index than they save in a lookup.
const INDEX_ZONE_ROWS: usize = 1024;
/// A lookup reads a zone of each of the many small index blocks of new rows, so those have smaller zones.
const SMALL_INDEX_ZONE_ROWS: usize = 256;
const SMALL_INDEX_ENTRY_COUNT: usize = 1 << 16;
/// The limit on the decoded size of the data blocks under one index block, unless there is only one. The
/// builder holds at most about twice this much, plus 100 bytes per row.
const MAX_GROUP_DECODED_BYTES: u64 = 192 << 20;
/// Leaves room for the last zone and the footer.
const MAX_INDEX_BYTES: usize = MAX_BLOCK_BYTES - (8 << 20);

/// Indexes `covered`, and returns each index block with the range of `covered` that it covers.
///
/// A data block whose entries alone exceed the size of a block is left out, so queries scan it.
pub fn build_index_blocks(
    definition: &IndexDefinition,
    schema: &TableSchema,
    covered: &[CoveredBlock],
) -> Result<Vec<(EncodedBlock, Range<usize>)>> {
    let layout = EntryLayout::new(&normalize_index_definition(definition), schema)?;
    let mut index_blocks = Vec::new();
    let mut max_group_length = covered.len();
    let mut start = 0;
    while start < covered.len() {
        let group = collect_group(&layout, &covered[start..covered.len().min(start + max_group_length)])?;
        let end = start + group.block_count;
        match encode_entries(&layout, group.columns)? {
            Some(block) => index_blocks.push((block, start..end)),
            None if group.block_count == 1 => {}
            None => {
                max_group_length = group.block_count / 2;
                continue;
            }
        }
        start = end;
    }
    Ok(index_blocks)
}

/// The entries of consecutive data blocks.
struct EntryGroup {
    block_count: usize,
    columns: Vec<ArrayRef>,
}

/// Reads the longest prefix of `blocks` that is within the limits, and at least one block.
fn collect_group(layout: &EntryLayout, blocks: &[CoveredBlock]) -> Result<EntryGroup> {
    let mut parts = vec![Vec::new(); layout.columns.len()];
    let (mut block_count, mut row_count, mut byte_count) = (0, 0, 0);
    for block in blocks {
        row_count += block.reader.get_row_count();
        let max_byte_count = byte_count + block.reader.get_decoded_size();
        if block_count > 0 && (row_count > MAX_BLOCK_ROWS || max_byte_count > MAX_GROUP_DECODED_BYTES) {
            break;
        }
        layout.visit_entries(block, block_count, |arrays| {
            for (column_parts, array) in parts.iter_mut().zip(arrays) {
                byte_count += array.get_buffer_memory_size() as u64;
                column_parts.push(array);
            }
            Ok(())
        })?;
        block_count += 1;
    }
    let concatenate =
        |arrays: Vec<ArrayRef>| concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>());
    Ok(EntryGroup { block_count, columns: parts.into_iter().map(concatenate).collect::<Result<_, _>>()? })
}

/// Returns `None` if the entries do not fit one block.
fn encode_entries(layout: &EntryLayout, columns: Vec<ArrayRef>) -> Result<Option<EncodedBlock>> {
    let distinct = DistinctKeys::find(&columns[0])?;
    let header = IndexHeader::serialize(layout.columns[0].id, &distinct.compute_hashes()?);
    let zone_rows =
        if columns[0].len() < SMALL_INDEX_ENTRY_COUNT { SMALL_INDEX_ZONE_ROWS } else { INDEX_ZONE_ROWS };
    let options = StreamOptions { zone_rows, block_bytes: MAX_INDEX_BYTES, block_rows: usize::MAX };
    let mut writer = BlockStreamWriter::for_index(layout.kind, layout.columns.clone(), header, options);
    let mut blocks = Vec::new();
    let mut order = sort_entries(&distinct)?;
    if let Some(position) = layout.columns.iter().position(|column| column.id == ColumnId::ROW_ID) {
        // A key's rows compress best in arrival order, which a reorganization of their source may have lost.
        let row_offsets = columns[position].as_primitive::<Int64Type>().values();
        let get_key = |row: &u32| distinct.key_indices[*row as usize];
        for rows in order.chunk_by_mut(|left, right| get_key(left) == get_key(right)) {
            rows.sort_unstable_by_key(|row| row_offsets[*row as usize]);
        }
    }
    for rows in order.chunks(zone_rows) {
        if !blocks.is_empty() {
            return Ok(None);
        }
        blocks = writer.write_batch(&take_arrays(&columns, &UInt32Array::from(rows.to_vec()), None)?)?;
    }
    blocks.extend(writer.flush_blocks()?);
    Ok(blocks.pop().filter(|_| blocks.is_empty()))
}

/// Returns the rows in key order. This counting sort is stable, so the entries of a key keep their source order.
fn sort_entries(distinct: &DistinctKeys) -> Result<Vec<u32>> {
    let mut next_positions = vec![0u32; distinct.keys.len()];
    distinct.key_indices.iter().for_each(|key| next_positions[*key as usize] += 1);
    let mut position = 0;
    for key in sort_to_indices(&distinct.keys, None, None)?.values() {
        position += std::mem::replace(&mut next_positions[*key as usize], position);
    }
    let mut rows = vec![0; distinct.key_indices.len()];
    for (key, row) in distinct.key_indices.iter().zip(0..) {
        let position = &mut next_positions[*key as usize];
        rows[*position as usize] = row;
        *position += 1;
    }
    Ok(rows)
}
