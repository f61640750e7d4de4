//! Reads a result that is too large for one reply of a partition through its index too, a few containers at a time.
//!
//! Each part is complete for its containers, so its rows go to the caller at once, and the containers can answer for
//! whatever remains.

use std::sync::Arc;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use restow_protocol::messages::query::ScanTask;
use restow_types::{Result, RowIdSet};

use super::ScanSummary;
use super::page::PageReader;
use crate::global_index::{IndexScan, IndexScanOutcome, TableRoutes};

/// A part that is too large is divided into this many.
const PART_DIVISOR: usize = 4;

pub(super) struct IndexParts {
    routes: Arc<TableRoutes>,
    /// The containers that remain, the oldest first.
    pub tasks: Vec<ScanTask>,
    part_length: usize,
}

impl IndexParts {
    /// All of `tasks` together have proved too large.
    pub fn new(routes: Arc<TableRoutes>, tasks: Vec<ScanTask>) -> Self {
        Self { routes, part_length: tasks.len().div_ceil(PART_DIVISOR), tasks }
    }

    /// Returns the final rows of the newest containers, or `None` if the index answers for no more of them.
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
            let start = self.tasks.len().saturating_sub(self.part_length);
            let containers =
                RowIdSet::for_containers(self.tasks[start..].iter().map(|task| task.manifest.container));
            let mut read_view = view.to_read_view();
            read_view.row_ids = read_view.row_ids.to_intersection(&containers);
            match client.run_until_deadline(scan.run_scan(self.routes.clone(), Some(&read_view))).await? {
                IndexScanOutcome::Complete(batches, _) => {
                    self.tasks.truncate(start);
                    return Ok(Some(batches));
                }
                IndexScanOutcome::TooLarge if self.part_length > 1 => {
                    self.part_length = self.part_length.div_ceil(PART_DIVISOR);
                }
                _ => break,
            }
        }
        Ok(None)
    }
}
