//! Brings a few recent rows from the containers into the tails of partitions, while queries wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::future::try_join_all;
use restow_partition::{MAX_TAIL_BYTES, RowSlice};
use restow_protocol::messages::index_feed::{
    EncodedPartitionRows, ExtractedRows, ExtractionCursor, ExtractionTarget, MAX_ROW_SOURCES, NewRows,
    RowSource,
};
use restow_protocol::page_payload::{decode_batches, encode_batches, get_decoded_size};
use restow_types::{Error, GlobalIndexId, PartitionId, Result, RowIdSet};

use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy};

/// Queries wait for at most this many of the table's rows. More are left to `fill`.
const MAX_NEW_ROWS: u64 = 1 << 21;
/// Long enough to outlast a load spike, since giving up sends every query of these partitions to the containers.
const NEW_ROWS_TIMEOUT: Duration = Duration::from_secs(2);

/// For each listed partition, all the rows of its cell that have one of `row_ids`.
pub(super) struct DecodedRows {
    pub row_ids: RowIdSet,
    /// Each list is of one index, and shares one batch. A partition can be in several.
    batches: Vec<(GlobalIndexId, Vec<(PartitionId, RowSlice)>)>,
}

impl DecodedRows {
    fn iter_slices(&self) -> impl Iterator<Item = &(PartitionId, RowSlice)> {
        self.batches.iter().flat_map(|(_, slices)| slices)
    }

    pub fn estimate_bytes(&self) -> usize {
        self.iter_slices().map(|(_, slice)| slice.estimate_bytes()).sum()
    }

    /// Returns the rows of `partitions`, which are sorted.
    pub fn encode_partitions(&self, partitions: &[PartitionId]) -> Result<NewRows> {
        let mut batches = Vec::new();
        for (index, slices) in &self.batches {
            let slices = Vec::from_iter(slices.iter().filter(|(id, _)| partitions.binary_search(id).is_ok()));
            if let Some(rows) = RowSlice::join_slices(slices.iter().map(|(_, slice)| slice))? {
                let row_counts = slices.iter().map(|(id, slice)| (*id, slice.count_rows() as u32)).collect();
                batches.push(EncodedPartitionRows {
                    index: *index,
                    row_counts,
                    payload: encode_batches(&[rows])?,
                });
            }
        }
        Ok(NewRows { row_ids: self.row_ids.clone(), batches })
    }
}

impl IndexFollower {
    /// Returns the rows of `sources` for the selected partitions. Fails if they are too many, too large or too late.
    pub(super) async fn fetch_new_rows(
        &self,
        state: &FollowerState,
        sources: &[RowSource],
        is_selected: impl Fn(PartitionId) -> bool,
    ) -> Result<Vec<DecodedRows>> {
        let row_count: u64 = sources.iter().map(|source| source.row_count).sum();
        if row_count > MAX_NEW_ROWS || sources.len() >= MAX_ROW_SOURCES {
            return Err(Error::unavailable(format!("{row_count} new rows are too many to wait for")));
        }
        let (partitions, targets) = state.list_targets(is_selected);
        let total_bytes = AtomicUsize::new(0);
        let fetch_source = async |source: &RowSource| {
            let mut batches = Vec::new();
            let mut cursor = Some(ExtractionCursor::default());
            while let Some(position) = cursor.filter(|_| !partitions.is_empty()) {
                if total_bytes.load(Ordering::Relaxed) > self.service.new_row_bytes {
                    return Err(Error::unavailable("the new rows exceed the memory for partition builds"));
                }
                let (page, mut payload) = match source.row_count {
                    0 => (create_empty_page(&targets), Bytes::new()),
                    _ => self.service.fetch_rows(self.table, source, &targets, position).await?,
                };
                total_bytes.fetch_add(get_decoded_size(&payload), Ordering::Relaxed);
                for ((index, ids), (length, row_counts)) in partitions.iter().zip(page.batches) {
                    let row_counts = ids.iter().copied().zip(row_counts).collect();
                    batches.push(EncodedPartitionRows {
                        index: *index,
                        row_counts,
                        payload: payload.split_to(length),
                    });
                }
                cursor = page.next_cursor;
            }
            state.decode_rows(NewRows { row_ids: source.get_row_ids(), batches })
        };
        let fetches = try_join_all(sources.iter().map(fetch_source));
        tokio::time::timeout(NEW_ROWS_TIMEOUT, fetches).await.map_err(Error::unavailable)?
    }
}

fn create_empty_page(targets: &[ExtractionTarget]) -> ExtractedRows {
    let batches = targets.iter().map(|target| (0, vec![0; target.cells.len()])).collect();
    ExtractedRows { batches, next_cursor: None }
}

impl FollowerState {
    /// Leaves out the indexes that have been dropped.
    pub(super) fn decode_rows(&self, NewRows { row_ids, batches }: NewRows) -> Result<DecodedRows> {
        let mut decoded = Vec::new();
        for EncodedPartitionRows { index, row_counts, payload } in batches {
            let Some((_, schema)) = self.layouts.get(&index) else { continue };
            let batch = decode_batches(schema, payload)?.pop();
            let mut rows = RowSlice::from(batch.unwrap_or_else(|| RecordBatch::new_empty(schema.clone())));
            let slices =
                row_counts.into_iter().map(|(id, count)| Some((id, rows.split_first_rows(count as usize)?)));
            let slices = slices.collect::<Option<_>>().filter(|_| rows.count_rows() == 0);
            decoded.push((
                index,
                slices.ok_or_else(|| Error::internal("a batch of new rows has other row counts"))?,
            ));
        }
        Ok(DecodedRows { row_ids, batches: decoded })
    }
}

impl GlobalIndexService {
    /// Adds `new_rows` to those of their partitions that this node holds. Returns false if a tail had no room for them.
    pub(super) fn add_new_rows(&self, state: &FollowerState, new_rows: &[DecodedRows]) -> Result<bool> {
        let are_tails_full = !new_rows.is_empty() && self.are_tails_full(state.copies.values());
        let mut has_added_all_rows = true;
        for copy in state.copies.values() {
            if are_tails_full && is_tail_large(copy) {
                let contents = copy.store.get_contents();
                has_added_all_rows &= new_rows.iter().all(|rows| {
                    rows.iter_slices().all(|(id, _)| *id != copy.id)
                        || contents.get_coverage().contains_set(&rows.row_ids)
                });
                continue;
            }
            for rows in new_rows {
                let slices = rows.iter_slices().filter(|(id, _)| *id == copy.id);
                let slices = Vec::from_iter(slices.map(|(_, slice)| slice.clone()));
                if !slices.is_empty() && !copy.store.get_contents().get_coverage().contains_set(&rows.row_ids)
                {
                    copy.store.append_rows(&rows.row_ids, slices)?;
                }
            }
        }
        Ok(has_added_all_rows)
    }

    /// Returns whether one of `copies` must be flushed before it takes more rows.
    pub(super) fn are_tails_full<'a>(
        &self,
        mut copies: impl Iterator<Item = &'a Arc<PartitionCopy>>,
    ) -> bool {
        copies.any(|copy| is_tail_large(copy)) && self.sum_large_tail_bytes() > self.new_row_bytes
    }

    /// Returns the bytes that wait for a flush, in all tables.
    fn sum_large_tail_bytes(&self) -> usize {
        let states =
            Vec::from_iter(self.followers.read().values().filter_map(|follower| follower.get_state()));
        let copies = states.iter().flat_map(|state| state.copies.values());
        copies.map(|copy| copy.store.get_tail_bytes().saturating_sub(MAX_TAIL_BYTES)).sum()
    }
}

fn is_tail_large(copy: &PartitionCopy) -> bool {
    copy.store.get_tail_bytes() >= MAX_TAIL_BYTES
}
