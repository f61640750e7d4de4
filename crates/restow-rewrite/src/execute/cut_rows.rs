//! Rewrites blocks in the order of a [`CutLayout`].
//!
//! The input stays in memory encoded, at about a fifth of its decoded size, and only the rows of one output
//! block are decoded at a time. Nothing spills, so the caller limits the size of the input.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array, new_empty_array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take_arrays};
use arrow::datatypes::{DataType, Int64Type};
use restow_format::{Chunk, DataBlockReader};
use restow_types::{Column, ColumnId, CutLayout, Result};

use super::RewriteOptions;
use super::input::{InputRows, truncate_values};
use super::output::OutputWriter;
use crate::cuts::{CutPoints, choose_zone_rows};
use crate::plan::get_column;

/// Twice the size below which a leader merges blocks.
const BLOCK_ROWS: usize = 1 << 18;
/// A read has at most about this many bytes, even if they do not compress.
const READ_DECODED_BYTES: u64 = 16 << 20;
const MAX_CHUNKS_PER_READ: usize = 1 << 14;

struct EncodedZone {
    /// The positions of the rows in the whole input.
    rows: Range<u32>,
    row_offset_base: i64,
    /// The position in its block of the first row.
    first_position: i64,
    /// Indexed by column id.
    chunks: Vec<Option<Chunk>>,
}

impl EncodedZone {
    /// `rows` are positions in the zone.
    fn decode_column(&self, column: usize, data_type: &DataType, rows: &[u32]) -> Result<ArrayRef> {
        if column != ColumnId::ROW_ID.0 as usize {
            return decode_chunk(&self.chunks[column], data_type, rows);
        }
        let offsets = match &self.chunks[column] {
            Some(chunk) => chunk.decode_rows(rows)?.as_primitive::<Int64Type>().clone(),
            None => {
                Int64Array::from_iter_values(rows.iter().map(|row| self.first_position + i64::from(*row)))
            }
        };
        Ok(Arc::new(offsets.unary::<_, Int64Type>(|offset| offset + self.row_offset_base)))
    }
}

fn decode_chunk(chunk: &Option<Chunk>, data_type: &DataType, rows: &[u32]) -> Result<ArrayRef> {
    match chunk {
        Some(chunk) if chunk.get_row_count() == rows.len() => chunk.decode_all(),
        Some(chunk) => chunk.decode_rows(rows),
        None => Ok(new_null_array(data_type, rows.len())),
    }
}

fn concatenate_arrays(
    arrays: impl Iterator<Item = Result<ArrayRef>>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let arrays = arrays.collect::<Result<Vec<_>>>()?;
    if arrays.is_empty() {
        return Ok(new_empty_array(data_type));
    }
    Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}

/// Calls `visit_zone` with the index of each zone, and its chunks of `columns`.
fn visit_chunks(
    reader: &DataBlockReader,
    columns: &[ColumnId],
    mut visit_zone: impl FnMut(usize, &[Option<Chunk>]) -> Result<()>,
) -> Result<()> {
    let zones: Vec<_> = (0..reader.get_zone_count()).collect();
    let read_count = reader.get_decoded_size().div_ceil(READ_DECODED_BYTES).max(1) as usize;
    for zones in zones.chunks(zones.len().div_ceil(read_count).clamp(1, MAX_CHUNKS_PER_READ / columns.len()))
    {
        let requests: Vec<_> = zones.iter().flat_map(|zone| columns.iter().map(|id| (*zone, *id))).collect();
        let chunks = reader.read_chunks(&requests)?;
        zones
            .iter()
            .zip(chunks.chunks(columns.len()))
            .try_for_each(|(zone, chunks)| visit_zone(*zone, chunks))?;
    }
    Ok(())
}

/// Returns one in `stride` values of `column`, at the same rows for every column. Strings become short binary.
pub fn read_cut_column(readers: &[&DataBlockReader], column: &Column, stride: usize) -> Result<ArrayRef> {
    let (data_type, mut arrays) = (column.column_type.to_arrow(), Vec::new());
    for reader in readers {
        visit_chunks(reader, &[column.id], |zone, chunks| {
            // The offset within each stride varies, so that data with a period is sampled evenly.
            let row_count = reader.get_zone_rows(zone).len();
            let rows = (0..row_count.div_ceil(stride))
                .map(|index| index * stride + (index * 13 + zone * 7) % stride);
            let rows: Vec<_> = rows.filter(|row| *row < row_count).map(|row| row as u32).collect();
            arrays.push(truncate_values(&decode_chunk(&chunks[0], &data_type, &rows)?));
            Ok(())
        })?;
    }
    concatenate_arrays(arrays.into_iter(), &data_type)
}

pub(super) fn write_cut_rows(
    input: &InputRows,
    layout: &CutLayout,
    options: &RewriteOptions,
    output: &mut OutputWriter,
) -> Result<()> {
    layout.validate(input.view.schema)?;
    let (zones, decoded_bytes) = read_zones(input)?;
    let mut points = CutPoints::new(layout, |id| {
        let data_type = get_column(input.view.schema, id)?.column_type.to_arrow();
        let decode_zone = |zone: &EncodedZone| {
            let rows: Vec<_> = (0..zone.rows.len() as u32).collect();
            truncate_values(&zone.decode_column(id.0 as usize, &data_type, &rows)?)
        };
        concatenate_arrays(zones.iter().map(decode_zone), &data_type)
    })?;
    let row_count = zones.last().map_or(0, |zone| zone.rows.end) as usize;
    let zone_rows = choose_zone_rows(layout, row_count);
    let row_bytes = decoded_bytes as usize / row_count.max(1);
    let block_rows = (options.memory_budget_bytes / 4 / row_bytes.max(1)).clamp(zone_rows, BLOCK_ROWS);
    let blocks = points.cut_points(layout, zone_rows, block_rows);
    let mut destinations = vec![0; row_count];
    for (row, position) in points.list_rows().into_iter().zip(0..) {
        destinations[row as usize] = position;
    }
    drop(points);
    blocks
        .into_iter()
        .try_for_each(|block| write_block(input, &zones, &destinations, block, zone_rows, output))
}

/// Returns every zone of the input, and their decoded size.
fn read_zones(input: &InputRows) -> Result<(Vec<EncodedZone>, u64)> {
    let columns: Vec<_> = (0..input.arrow_schema.fields().len() as u32).map(ColumnId).collect();
    let (mut zones, mut decoded_bytes) = (Vec::<EncodedZone>::new(), 0);
    for block in input.blocks {
        let block = input.view.open_covered_block(block)?;
        decoded_bytes += block.reader.get_decoded_size();
        visit_chunks(&block.reader, &columns, |zone, chunks| {
            let (start, positions) =
                (zones.last().map_or(0, |zone| zone.rows.end), block.reader.get_zone_rows(zone));
            zones.push(EncodedZone {
                rows: start..start + positions.len() as u32,
                row_offset_base: block.row_offset_base as i64,
                first_position: positions.start as i64,
                chunks: chunks.to_vec(),
            });
            Ok(())
        })?;
    }
    Ok((zones, decoded_bytes))
}

/// Writes the input rows whose destinations are in `block`. Each zone is in arrival order, which compresses best.
fn write_block(
    input: &InputRows,
    zones: &[EncodedZone],
    destinations: &[u32],
    block: Range<usize>,
    zone_rows: usize,
    output: &mut OutputWriter,
) -> Result<()> {
    let mut output_zones = vec![Vec::with_capacity(zone_rows); block.len().div_ceil(zone_rows)];
    let (mut selections, mut indexes) = (Vec::new(), 0u32..);
    let (start, length) = (block.start as u32, block.len() as u32);
    for zone in zones {
        let destinations = &destinations[zone.rows.start as usize..zone.rows.end as usize];
        let is_selected = |row: usize| destinations[row].wrapping_sub(start) < length;
        let rows =
            Vec::from_iter(BooleanBuffer::collect_bool(destinations.len(), is_selected).set_indices_u32());
        for (row, index) in rows.iter().zip(&mut indexes) {
            output_zones[((destinations[*row as usize] - start) / zone_rows as u32) as usize].push(index);
        }
        if !rows.is_empty() {
            selections.push((zone, rows));
        }
    }
    let mut columns = Vec::new();
    for (index, field) in input.arrow_schema.fields().iter().enumerate() {
        let arrays = selections.iter().map(|(zone, rows)| zone.decode_column(index, field.data_type(), rows));
        columns.push(concatenate_arrays(arrays, field.data_type())?);
    }

    let row_offsets = columns[0].as_primitive::<Int64Type>().values();
    for mut indexes in output_zones {
        indexes.sort_by_key(|index| row_offsets[*index as usize]);
        output.write_rows(&take_arrays(&columns, &UInt32Array::from(indexes), None)?)?;
        output.end_zone()?;
    }
    output.end_block()
}
