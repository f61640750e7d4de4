//! Reads a result that is too large for one reply of a partition through its index too, a range of row ids at a time.
//!
//! Each part is complete for its rows, so its rows go to the caller at once, and the containers can answer for
//! whatever remains.

use std::sync::Arc;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use restow_protocol::messages::global_index::MAX_PARTITION_RESULT_BYTES;
use restow_protocol::messages::query::ScanTask;
use restow_sql::measure_batch;
use restow_types::{Result, RowIdSet};

use super::page::PageReader;
use super::{ScanSummary, TableView};
use crate::global_index::{IndexScan, IndexScanOutcome, TableRoutes};

/// A part that is too large is divided into this many.
const PART_DIVISOR: u64 = 4;
/// A part of fewer rows has values so large that the containers' pages suit them better.
const MIN_PART_ROWS: u64 = 1 << 14;

pub(super) struct IndexParts {
    routes: Arc<TableRoutes>,
    /// The containers that remain, the oldest first. The `row_count_limit` of the last hides the rows that have been read.
    pub tasks: Vec<ScanTask>,
    /// Of the table's rows, matching or not.
    part_row_count: u64,
}

fn count_rows(view: &TableView, task: &ScanTask) -> u64 {
    task.row_count_limit.unwrap_or_else(|| view.get_row_count(view.get_entry(task)))
}

impl IndexParts {
    /// All of `tasks` together have proved too large.
    pub fn new(routes: Arc<TableRoutes>, view: &TableView, tasks: Vec<ScanTask>) -> Self {
        let row_count: u64 = tasks.iter().map(|task| count_rows(view, task)).sum();
        Self { routes, part_row_count: row_count.div_ceil(PART_DIVISOR), tasks }
    }

    /// Returns the ids of the newest part, the number of tasks that remain after it, and the rows of the last of those.
    fn plan_part(&self, view: &TableView) -> (RowIdSet, usize, Option<u64>) {
        let mut sets = Vec::new();
        let mut missing_count = self.part_row_count;
        for (position, task) in self.tasks.iter().enumerate().rev() {
            let row_count = count_rows(view, task);
            let first_offset = row_count.saturating_sub(missing_count);
            // The ids past the end of a sealed container join it to the next, which keeps the set short.
            let end_offset = task.row_count_limit.unwrap_or(u64::MAX);
            sets.push(RowIdSet::for_container(task.manifest.container, first_offset..end_offset));
            missing_count -= row_count - first_offset;
            if missing_count == 0 {
                let task_count = position + usize::from(first_offset > 0);
                return (sets.iter().collect(), task_count, Some(first_offset).filter(|count| *count > 0));
            }
        }
        (sets.iter().collect(), 0, None)
    }

    /// Returns the matches among the newest rows that remain, or `None` if the index answers for no more of them.
    pub async fn read_part(
        &mut self,
        reader: &PageReader,
        summary: &Mutex<ScanSummary>,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let PageReader { client, view, compiled, plan, program_binaries, .. } = reader;
        let scan = IndexScan {
            client,
            compiled,
            plan,
            programs: program_binaries,
            summary,
            list_matching_rows: None,
        };
        while !self.tasks.is_empty() {
            let (row_ids, task_count, row_count_limit) = self.plan_part(view);
            let mut read_view = view.to_read_view();
            read_view.row_ids = read_view.row_ids.to_intersection(&row_ids);
            match client.run_until_deadline(scan.run_scan(self.routes.clone(), Some(&read_view))).await? {
                IndexScanOutcome::Complete(batches, _) => {
                    self.tasks.truncate(task_count);
                    if let Some(task) = self.tasks.last_mut() {
                        task.row_count_limit = row_count_limit.or(task.row_count_limit);
                    }
                    let byte_count = batches.iter().map(measure_batch).sum::<usize>() as u64;
                    if byte_count < MAX_PARTITION_RESULT_BYTES / PART_DIVISOR {
                        self.part_row_count *= 2;
                    }
                    return Ok(Some(batches));
                }
                IndexScanOutcome::TooLarge if self.part_row_count > MIN_PART_ROWS => {
                    self.part_row_count /= PART_DIVISOR;
                }
                _ => break,
            }
        }
        Ok(None)
    }
}
