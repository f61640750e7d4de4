//! Fetches a few recent rows that the row feed has not delivered into the tails of partitions, while queries wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::future::try_join_all;
use restow_partition::RowSlice;
use restow_protocol::messages::index_feed::{
    EncodedPartitionRows, ExtractedRows, ExtractionCursor, ExtractionTarget, MAX_ROW_SOURCES, RowSource,
};
use restow_protocol::page_payload::{decode_batches, get_decoded_size};
use restow_types::{Error, PartitionId, Result, RowIdSet};

use super::feed::start_feed_timer;
use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy};

/// Queries wait for at most this many of the table's rows. More are left to `fill`.
const MAX_NEW_ROWS: u64 = 1 << 21;
/// Long enough to outlast a load spike, since giving up sends every query of these partitions to the containers.
const NEW_ROWS_TIMEOUT: Duration = Duration::from_secs(2);

/// For each listed partition, all the rows of its cell that have one of `row_ids`.
pub(super) struct DecodedRows {
    pub row_ids: RowIdSet,
    /// A partition can have several.
    slices: Vec<(PartitionId, RowSlice)>,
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
        let _timer = start_feed_timer("fetch");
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
            let slices = batches.iter().map(|batch| state.decode_partition_rows(batch, 0));
            Ok(DecodedRows {
                row_ids: source.get_row_ids(),
                slices: slices.collect::<Result<Vec<_>>>()?.concat(),
            })
        };
        let fetches = try_join_all(sources.iter().map(fetch_source));
        let start_time = Instant::now();
        let result = tokio::time::timeout(NEW_ROWS_TIMEOUT, fetches).await;
        *self.latest_fetch.lock() = Some(start_time..Instant::now());
        result.map_err(Error::unavailable)?
    }
}

fn create_empty_page(targets: &[ExtractionTarget]) -> ExtractedRows {
    let batches = targets.iter().map(|target| (0, vec![0; target.cells.len()])).collect();
    ExtractedRows { batches, next_cursor: None }
}

impl FollowerState {
    /// Adds `row_id_base` to each `_row_id`. Returns nothing for an index that this version lacks.
    pub(super) fn decode_partition_rows(
        &self,
        EncodedPartitionRows { index, row_counts, payload }: &EncodedPartitionRows,
        row_id_base: i64,
    ) -> Result<Vec<(PartitionId, RowSlice)>> {
        let Some((_, schema)) = self.layouts.get(index) else { return Ok(Vec::new()) };
        let batch = decode_batches(schema, payload.clone())?.pop();
        let mut batch = batch.unwrap_or_else(|| RecordBatch::new_empty(schema.clone()));
        if row_id_base != 0 {
            let mut columns = batch.columns().to_vec();
            columns[0] =
                Arc::new(columns[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|id| id + row_id_base));
            batch = RecordBatch::try_new(schema.clone(), columns)?;
        }
        let mut rows = RowSlice::from(batch);
        let slices =
            row_counts.iter().map(|(id, count)| Some((*id, rows.split_first_rows(*count as usize)?)));
        let slices = slices.collect::<Option<_>>().filter(|_| rows.count_rows() == 0);
        slices.ok_or_else(|| Error::internal("a batch of new rows has other row counts"))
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
                    rows.slices.iter().all(|(id, _)| *id != copy.id)
                        || contents.get_coverage().contains_set(&rows.row_ids)
                });
                continue;
            }
            for rows in new_rows {
                let slices = rows.slices.iter().filter(|(id, _)| *id == copy.id);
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
        copies.any(|copy| is_tail_large(copy)) && self.sum_large_tail_bytes(|_| true) > self.new_row_bytes
    }

    /// Returns the bytes of published rows that wait for a flush, or for room in a tail, in all tables.
    pub(super) fn sum_unflushed_bytes(&self, is_counted: fn(&PartitionCopy) -> bool) -> usize {
        let queued_bytes: usize = self.followers.read().values().map(|it| it.sum_queued_bytes()).sum();
        queued_bytes + self.sum_large_tail_bytes(is_counted)
    }

    pub(super) fn count_copies(&self) -> usize {
        self.followers.read().values().filter_map(|it| Some(it.get_state()?.copies.len())).sum()
    }

    /// Returns the bytes that wait for a flush, in all tables.
    fn sum_large_tail_bytes(&self, is_counted: fn(&PartitionCopy) -> bool) -> usize {
        let states =
            Vec::from_iter(self.followers.read().values().filter_map(|follower| follower.get_state()));
        let copies = states.iter().flat_map(|state| state.copies.values());
        copies.filter(|copy| is_counted(copy)).map(|copy| copy.store.get_backlog_bytes()).sum()
    }
}

fn is_tail_large(copy: &PartitionCopy) -> bool {
    copy.store.get_backlog_bytes() > 0
}
