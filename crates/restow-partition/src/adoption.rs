//! Replaces some of a copy's rows by a segment in which another copy has already ordered and encoded them.
//!
//! An adoption never changes the coverage, so it needs no rule about fills, slices or expiry.

use std::slice::from_ref;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use restow_format::{DeletedRows, find_key_bounds};
use restow_types::{Result, RowIdSet, SegmentHeader};

use crate::block_decoder::filter_rows;
use crate::merge::write_merged_segment;
use crate::{PartitionContents, PartitionStore, Segment};

/// The segments that an adopted one has only a part of are rewritten without it, up to this many times its size. That
/// aligns them with the other copy's, so it is needed once.
const MAX_REWRITE_FACTOR: u64 = 2;

impl PartitionContents {
    pub fn iter_overlapping_segments(&self, row_ids: &RowIdSet) -> impl Iterator<Item = &Segment> {
        self.get_segments().iter().filter(|segment| segment.row_ids.overlaps_set(row_ids))
    }

    /// Returns whether adopting the segment of `header` would spare the copy a flush or a merge.
    pub fn gains_from_segment(&self, SegmentHeader { row_ids, decoded_bytes, .. }: &SegmentHeader) -> bool {
        let divided = self.iter_overlapping_segments(row_ids).filter(|it| !row_ids.contains_set(&it.row_ids));
        (self.tail_row_ids.overlaps_set(row_ids) || self.iter_overlapping_segments(row_ids).nth(1).is_some())
            && divided.map(|it| it.blocks.decoded_bytes).sum::<u64>() <= MAX_REWRITE_FACTOR * decoded_bytes
    }
}

impl PartitionStore {
    /// Counts the purges and the changes of lineage. After either, a segment that was checked before may hold rows that
    /// the copy must not have.
    pub fn get_generation(&self) -> u64 {
        *self.generation.lock()
    }

    /// Returns false, and discards `segment`, if the copy lacks some of its row ids, has changed meanwhile, or is no
    /// longer of `generation`. It holds about `memory_bytes` of rows at a time.
    pub fn adopt_segment(&self, segment: Segment, generation: u64, memory_bytes: u64) -> Result<bool> {
        let contents = self.get_contents();
        let removed = Vec::from_iter(contents.iter_overlapping_segments(&segment.row_ids).cloned());
        let mut added = vec![segment];
        let mut replace_rows = || {
            for Segment { row_ids, blocks } in &removed {
                let remainder =
                    Segment { row_ids: row_ids.to_difference(&added[0].row_ids), blocks: blocks.clone() };
                if !remainder.row_ids.is_empty() {
                    let writer = self.create_writer().with_buffer_time(blocks.buffer_time);
                    let inputs = from_ref(&remainder);
                    added.push(write_merged_segment(
                        writer,
                        &self.layout,
                        inputs,
                        DeletedRows::NONE,
                        memory_bytes,
                    )?);
                }
            }
            self.install_segments(&removed, &added, generation)
        };
        let result = replace_rows();
        if result == Ok(true) { removed } else { added }.iter().for_each(Segment::delete_file);
        result
    }

    /// The first of `added` is the adopted segment, and the others have the remaining rows of `removed`.
    fn install_segments(&self, removed: &[Segment], added: &[Segment], generation: u64) -> Result<bool> {
        let row_ids = &added[0].row_ids;
        let _guard = self.flush_lock.lock();
        let before = self.get_contents();
        let tail_row_ids = before.tail_row_ids.to_intersection(row_ids);
        let kept_ids = before.tail_row_ids.to_difference(row_ids);
        let kept_batches = (!tail_row_ids.is_empty()).then(|| -> Result<Vec<RecordBatch>> {
            let batches = before.tail.list_batches()?.into_iter().filter(|it| may_have_rows(it, &kept_ids));
            batches.map(|batch| filter_rows(&batch, &kept_ids)).collect()
        });
        let kept_batches = kept_batches.transpose()?;
        let current_generation = self.generation.lock();
        Ok(self.update_contents(|contents| {
            let overlapping = Vec::from_iter(contents.iter_overlapping_segments(row_ids));
            let is_unchanged = *current_generation == generation
                && contents.get_coverage().contains_set(row_ids)
                && contents.tail_row_ids.to_intersection(row_ids) == tail_row_ids
                && overlapping.len() == removed.len()
                && overlapping.iter().zip(removed).all(|(left, right)| left.is_same_as(right));
            if !is_unchanged {
                return false;
            }
            if let Some(batches) = kept_batches {
                contents.tail = contents.tail.with_first_batches(before.tail.count_rows(), batches);
                contents.tail_row_ids = contents.tail_row_ids.to_difference(row_ids);
                self.policy.record_flush();
            }
            contents.replace_segments(removed, added.iter().cloned());
            true
        }))
    }
}

fn may_have_rows(batch: &RecordBatch, row_ids: &RowIdSet) -> bool {
    let bounds = find_key_bounds(batch.column(0).as_primitive::<Int64Type>().values(), |id| id);
    bounds.is_some_and(|(min, max)| row_ids.overlaps_range(&(min as u64..max as u64 + 1)))
}
