//! Scans the containers of a task in this process, in pages that are far larger than those of a client's scan.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_format::{DeletedRows, RowIdBitmap, decode_deletion_block};
use restow_protocol::messages::query::ScanTask;
use restow_scan::{CompiledScan, Page, PageOptions, ScanStatistics, ScanTarget};
use restow_sql::BatchStream;
use restow_types::{Error, Result, TableId};

use super::{OpenContainer, Worker};
use crate::stripes::{compute_part_rows, split_task};

/// A page cannot be cancelled, and each one repeats the groups that it shares with others.
const GROUP_PAGE_DURATION: Duration = Duration::from_secs(1);
const ROW_PAGE_DURATION: Duration = Duration::from_millis(100);

/// The stripes that one thread has yet to scan.
pub(super) type ThreadShare = Vec<(ScanTask, OpenContainer)>;

/// Reads a share page by page.
pub(super) struct ShareScan {
    worker: Arc<Worker>,
    share: ThreadShare,
    statistics: Arc<Mutex<ScanStatistics>>,
}

/// Returns consecutive stripes for each thread, and the indices of the containers that cannot be opened.
pub(super) async fn divide_containers(
    worker: &Worker,
    table: TableId,
    tasks: &[ScanTask],
    thread_count: usize,
) -> (Vec<ThreadShare>, Vec<(u32, Error)>) {
    let results = join_all(tasks.iter().map(|task| (worker.resources.open_container)(table, *task))).await;
    let mut opened = Vec::new();
    let mut rejected = Vec::new();
    for (index, (task, result)) in tasks.iter().zip(results).enumerate() {
        match result {
            Ok(container) => {
                opened.push((*task, container.1.row_count / u64::from(task.stripe.count.max(1)), container))
            }
            Err(error) => rejected.push((index as u32, error)),
        }
    }
    let total_rows: u64 = opened.iter().map(|(_, row_count, _)| row_count).sum();
    let part_rows = compute_part_rows(total_rows, thread_count);
    let mut shares = vec![ThreadShare::new(); thread_count];
    let mut earlier_rows = 0;
    for (task, row_count, container) in opened {
        for (stripe, stripe_rows) in split_task(task, row_count, part_rows) {
            let thread_index = (earlier_rows + stripe_rows / 2) * thread_count as u64 / (total_rows + 1);
            shares[thread_index as usize].push((stripe, container.clone()));
            earlier_rows += stripe_rows;
        }
    }
    shares.retain(|share| !share.is_empty());
    (shares, rejected)
}

/// Masks the rows in `deletion_blocks`, which are the caller's own, and so reach no cache.
pub(super) fn add_deleted_rows(shares: &mut [ThreadShare], deletion_blocks: &[Bytes]) -> Result<()> {
    if deletion_blocks.is_empty() {
        return Ok(());
    }
    // Ids of other rows could take any amount of memory.
    let mut stored_ids = RowIdBitmap::new();
    for (task, (_, manifest, _)) in shares.iter().flatten() {
        let first_id = task.manifest.container.get_first_row_id() as u64;
        let end = manifest.iter_data_blocks().map(|(_, block)| block.row_offsets.end).max().unwrap_or(0);
        stored_ids.insert_range(first_id..first_id + end);
    }
    let mut rows = DeletedRows::default();
    for block in deletion_blocks {
        rows.add_rows(&(decode_deletion_block(block)? & &stored_ids));
    }
    shares.iter_mut().flatten().for_each(|(_, (.., deleted_rows))| *deleted_rows = rows.clone());
    Ok(())
}

impl ShareScan {
    /// `scan` determines the order of the stripes.
    pub fn new(
        worker: Arc<Worker>,
        scan: &CompiledScan,
        mut share: ThreadShare,
        statistics: Arc<Mutex<ScanStatistics>>,
    ) -> Self {
        if scan.prefers_later_rows() {
            share.reverse();
        }
        Self { worker, share, statistics }
    }

    /// Returns the next page of `scan`, which ends at `max_bytes`, or `None` after the last.
    pub async fn scan_page(&mut self, scan: &Arc<CompiledScan>, max_bytes: u64) -> Result<Option<Page>> {
        if self.share.is_empty() {
            return Ok(None);
        }
        let options = PageOptions {
            max_bytes,
            max_group_count: u64::MAX,
            max_duration: if scan.has_partial_groups() { GROUP_PAGE_DURATION } else { ROW_PAGE_DURATION },
            use_filter_cache: false,
            ..PageOptions::default()
        };
        let (worker, scan) = (self.worker.clone(), scan.clone());
        let share = std::mem::take(&mut self.share);
        let scan_share = move || {
            let targets =
                Vec::from_iter(share.iter().map(|(task, (store, manifest, deleted_rows))| {
                    ScanTarget::new(task.manifest.container, manifest, store.as_ref(), deleted_rows)
                        .with_range(task.stripe, task.cursor, task.row_count_limit)
                }));
            let page = scan.scan_page(&targets, &worker.resources.cache, &options);
            page.map(|page| (page, share))
        };
        let (page, share) = tokio::task::spawn_blocking(scan_share).await.map_err(Error::internal)??;
        *self.statistics.lock() += page.statistics;
        let remaining = share.into_iter().zip(&page.cursors);
        self.share = remaining
            .filter_map(|((task, container), cursor)| {
                Some((ScanTask { cursor: (*cursor)?, ..task }, container))
            })
            .collect();
        Ok(Some(page))
    }

    /// Returns the batches of every page of `scan`, which does not aggregate.
    pub fn into_batches(self, scan: Arc<CompiledScan>) -> BatchStream {
        let scan_next = |(mut share, scan): (Self, _)| async move {
            let page = share.scan_page(&scan, PageOptions::default().max_bytes).await?;
            Result::<_>::Ok(page.map(|page| (stream::iter(page.batches).map(Ok), (share, scan))))
        };
        stream::try_unfold((self, scan), scan_next).try_flatten().boxed()
    }
}
