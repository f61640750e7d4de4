//! Chooses the segments to merge, and merges them in bounded memory.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use restow_format::{DeletedRows, get_array_value};
use restow_types::{BlockDescriptor, Column, KeyCell, Result};

use crate::block_decoder::BlockDecoder;
use crate::layout::create_schema;
use crate::ordered_merge::merge_ordered_blocks;
use crate::{IndexLayout, RowExtractor, Segment, SegmentWriter};

/// One read from each open block of a merge takes, in all, about this share of its memory.
const READ_AHEAD_DIVISOR: u64 = 16;
const MAX_ZONES_PER_READ: usize = 16;
/// A merge makes each row's segment at least this many times larger, which bounds how often a row is rewritten.
pub(crate) const MIN_GROWTH_FACTOR: u64 = 4;

/// Returns the last run of adjacent segments that is worth merging into at most `max_bytes`.
pub(crate) fn choose_merge(sizes: &[u64], max_bytes: u64) -> Option<Range<usize>> {
    (0..=sizes.len()).rev().find_map(|end| {
        let mut total = 0;
        let mut largest = 0;
        let mut best = None;
        for start in (0..end).rev() {
            total += sizes[start];
            largest = sizes[start].max(largest);
            if total > max_bytes || largest > max_bytes / MIN_GROWTH_FACTOR {
                break;
            }
            if end - start > 1 && total >= MIN_GROWTH_FACTOR * largest {
                best = Some(start..end);
            }
        }
        best
    })
}

/// What [`choose_paid_merge`] needs to know about a segment.
pub(crate) struct MergeInput {
    pub byte_count: u64,
    pub row_count: u64,
    pub scan_count: u64,
    pub has_file: bool,
}

/// Returns the adjacent segments whose merge would have saved their queries the most, if that is more than it costs.
/// A query saves as much with one segment fewer as `rows_per_scan` rows cost to merge.
pub(crate) fn choose_paid_merge(
    inputs: &[MergeInput],
    max_bytes: u64,
    rows_per_scan: u64,
) -> Option<Range<usize>> {
    let mut best = None;
    for end in 1..=inputs.len() {
        let mut total = MergeInput { byte_count: 0, row_count: 0, scan_count: 0, has_file: false };
        let mut max_scan_count = 0;
        let mut max_file_bytes = 0;
        for (start, input) in inputs[..end].iter().enumerate().rev() {
            total.byte_count += input.byte_count;
            if total.byte_count > max_bytes {
                break;
            }
            total.row_count += input.row_count;
            total.scan_count += input.scan_count;
            max_scan_count = input.scan_count.max(max_scan_count);
            max_file_bytes = max_file_bytes.max(if input.has_file { input.byte_count } else { 0 });
            let gain = ((total.scan_count - max_scan_count) * rows_per_scan).saturating_sub(total.row_count);
            // The growth bounds how often a row is written to the disk.
            if 2 * total.byte_count >= 3 * max_file_bytes && gain > best.as_ref().map_or(0, |(gain, _)| *gain)
            {
                best = Some((gain, start..end));
            }
        }
    }
    best.map(|(_, range)| range)
}

/// Holds about `memory_bytes` of rows at a time. Inputs of any size give one sorted run, or at most two k-d trees.
pub(crate) fn write_merged_segment(
    mut writer: SegmentWriter,
    layout: &IndexLayout,
    inputs: &[Segment],
    purged_rows: &DeletedRows,
    memory_bytes: u64,
) -> Result<Segment> {
    let cell = KeyCell::for_whole_space(layout.axes.len());
    let input_bytes: u64 = inputs.iter().map(|input| input.blocks.decoded_bytes).sum();
    let blocks =
        inputs.iter().flat_map(|input| input.blocks.manifest.blocks.iter().map(move |it| (input, &**it)));
    if layout.order.is_none() && input_bytes > memory_bytes {
        merge_sorted_blocks(&mut writer, layout, &cell, &Vec::from_iter(blocks), purged_rows, memory_bytes)?;
    } else if let Some(order) = layout.order.as_ref().filter(|_| input_bytes / 2 > memory_bytes) {
        merge_ordered_blocks(
            &mut writer,
            (layout, order),
            inputs,
            &Vec::from_iter(blocks),
            purged_rows,
            memory_bytes,
        )?;
    } else {
        let mut blocks = blocks.peekable();
        while blocks.peek().is_some() {
            writer.write_run()?;
            writer.store_blocks()?;
            let mut sources = Vec::new();
            let mut byte_count = 0;
            while let Some((input, block)) = blocks.next_if(|_| byte_count <= memory_bytes) {
                let source = input.blocks.open_block(block)?;
                byte_count += source.reader.get_decoded_size();
                if input.row_ids == input.blocks.stored_row_ids {
                    sources.push(source);
                } else {
                    let rows = RowExtractor::read_cell(layout, &cell, &source, &input.row_ids)?;
                    writer.add_rows(purged_rows.filter_batch(rows, 0)?);
                }
            }
            let row_count = sources.iter().map(|source| source.reader.get_row_count()).sum();
            let mut decoder = BlockDecoder::new(&layout.columns, row_count);
            sources.iter().try_for_each(|source| decoder.add_block(source))?;
            let rows = RecordBatch::try_new(layout.create_schema(), decoder.into_arrays())?;
            writer.add_rows(purged_rows.filter_batch(rows, 0)?);
        }
    }
    writer.write_run()?;
    writer.store_blocks()?;
    writer.assemble_segment(inputs.iter().map(|input| &input.row_ids).collect())
}

/// A k-way merge of blocks, each of which is sorted. It reads the next zones of the block whose unread rows may come
/// first, and writes the rows that no unread one precedes. Every row is written once, whatever the order of the inputs.
fn merge_sorted_blocks(
    writer: &mut SegmentWriter,
    layout: &IndexLayout,
    cell: &KeyCell,
    blocks: &[(&Segment, &BlockDescriptor)],
    purged_rows: &DeletedRows,
    memory_bytes: u64,
) -> Result<()> {
    // Each entry is a lower bound of a block's unread rows, the block's position and its next zone.
    let mut queue = BinaryHeap::new();
    for (position, (input, block)) in blocks.iter().enumerate() {
        let chunk =
            input.blocks.open_block(block)?.reader.read_chunks(&[(0, layout.axes[0].column)])?.remove(0);
        let first_value = chunk.map(|chunk| get_array_value(&chunk.decode_rows(&[0])?, 0)).transpose()?;
        queue.push(Reverse((first_value.flatten(), position, 0)));
    }
    let mut open_blocks = HashMap::new();
    while let Some(Reverse((mut bound, position, first_zone))) = queue.pop() {
        if writer.get_pending_bytes() as u64 >= memory_bytes {
            writer.write_run_through(Some(&bound))?;
            // Too many blocks overlap for one run.
            if writer.get_pending_bytes() as u64 > memory_bytes / 2 {
                writer.write_run()?;
            }
            writer.store_blocks()?;
        }
        let (input, descriptor) = blocks[position];
        let block = open_blocks.remove(&position).map_or_else(|| input.blocks.open_block(descriptor), Ok)?;
        let zone_count = block.reader.get_zone_count();
        let step_bytes = memory_bytes / READ_AHEAD_DIVISOR / (open_blocks.len() as u64 + 1);
        let step = (step_bytes * zone_count as u64 / block.reader.get_decoded_size().max(1)) as usize;
        let zones = first_zone..zone_count.min(first_zone + step.clamp(1, MAX_ZONES_PER_READ));
        let rows = RowExtractor::read_zone_groups(layout, cell, &block, [zones.clone()], &input.row_ids)?;
        if let Some(last_row) = rows.num_rows().checked_sub(1) {
            bound = layout.get_sort_value(&rows, last_row)?;
        }
        writer.add_rows(purged_rows.filter_batch(rows, 0)?);
        if zones.end < zone_count {
            queue.push(Reverse((bound, position, zones.end)));
            open_blocks.insert(position, block);
        }
    }
    Ok(())
}

/// Returns `columns` for about `row_count` evenly spread rows. It opens only the blocks that have one.
pub(crate) fn sample_rows(segments: &[Segment], columns: &[Column], row_count: u64) -> Result<RecordBatch> {
    let total_count: u64 = segments.iter().map(|segment| segment.blocks.manifest.row_count).sum();
    let stride = total_count.div_ceil(row_count).max(1) as usize;
    // One random row of each stride, so that the sample does not follow the order within zones.
    let strides = (0..total_count as usize).step_by(stride);
    let choose_row = |start: usize| rand::random_range(start..(start + stride).min(total_count as usize));
    let mut rows = strides.map(choose_row).peekable();
    let mut batches = Vec::new();
    let mut block_end = 0;
    for Segment { blocks, .. } in segments {
        for (descriptor, data) in blocks.manifest.iter_data_blocks() {
            let block_start = block_end;
            block_end += data.statistics.row_count as usize;
            if rows.peek().is_none_or(|row| *row >= block_end) {
                continue;
            }
            let block = blocks.open_block(descriptor)?;
            for zone in 0..block.reader.get_zone_count() {
                let Range { start, end } = block.reader.get_zone_rows(zone);
                let zone_rows = std::iter::from_fn(|| rows.next_if(|row| *row < block_start + end));
                let zone_rows = Vec::from_iter(zone_rows.map(|row| (row - block_start - start) as u32));
                if !zone_rows.is_empty() {
                    batches.push(block.read_columns(&[zone], columns, |_| zone_rows.clone())?);
                }
            }
        }
    }
    Ok(concat_batches(&create_schema(columns), &batches)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_appends_leave_few_segments_and_rewrite_each_row_a_few_times() {
        let mut sizes = Vec::new();
        let mut added_bytes = 0;
        let mut rewritten_bytes = 0;
        let mut max_count = 0;
        for index in 0..2000 {
            let size = 100 + index * 7 % 30;
            sizes.push(size);
            added_bytes += size;
            while let Some(range) = choose_merge(&sizes, 100_000) {
                let total = sizes[range.clone()].iter().sum();
                rewritten_bytes += total;
                sizes.splice(range, [total]);
            }
            max_count = sizes.len().max(max_count);
        }
        assert!(max_count <= 24, "{max_count} segments");
        assert!(rewritten_bytes <= 5 * added_bytes, "{rewritten_bytes} of {added_bytes} bytes");
    }

    #[test]
    fn segments_merge_early_only_once_their_queries_have_paid_for_it() {
        let choose_range = |inputs: &[(u64, u64)]| {
            let create_input = |&(row_count, scan_count)| MergeInput {
                byte_count: row_count,
                row_count,
                scan_count,
                has_file: row_count >= 1000,
            };
            choose_paid_merge(&Vec::from_iter(inputs.iter().map(create_input)), 10_000, 8)
        };
        assert_eq!(choose_range(&[(900, 500), (100, 100)]), None);
        assert_eq!(choose_range(&[(900, 500), (100, 200)]), Some(0..2));
        assert_eq!(choose_range(&[(4000, 9000), (900, 5000), (100, 200)]), Some(1..3));
        assert_eq!(choose_range(&[(4000, 9000), (1900, 5000), (100, 200)]), Some(0..3));
        assert_eq!(choose_range(&[(6000, 9000), (6000, 9000)]), None);
    }

    #[test]
    fn empty_segments_merge_and_full_ones_do_not() {
        assert_eq!(choose_merge(&[30, 0, 0], 100), Some(1..3));
        assert_eq!(choose_merge(&[30, 30, 30, 30], 100), None);
    }
}
