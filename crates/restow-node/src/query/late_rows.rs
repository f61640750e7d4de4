//! Decides whether a scan of partitions needs rows that a copy lacks.
//!
//! Rows whose bounds fail the scan's predicates change no answer, whether the copy has all, some or none of them. That
//! holds only for added rows: a deletion can change any answer.

use restow_protocol::messages::global_index::ScanPartitions;
use restow_scan::CompiledScan;
use restow_state::table::TableSnapshot;
use restow_types::{ContainerId, Result, RowIdSet};

use super::compile_scan;
use crate::container::run_blocking;

pub(super) struct LateRowFilter<'a> {
    request: &'a ScanPartitions,
    /// Few scans meet late rows, so it is compiled on demand.
    scan: Option<CompiledScan>,
}

impl<'a> LateRowFilter<'a> {
    pub fn new(request: &'a ScanPartitions) -> Self {
        Self { request, scan: None }
    }

    /// Returns false only if the bounds in `snapshot` prove that no row with one of `row_ids` matches.
    pub async fn may_match(&mut self, snapshot: &TableSnapshot, row_ids: &RowIdSet) -> Result<bool> {
        let scan = self.get_scan().await?;
        Ok(snapshot.may_match_rows(row_ids, |container, bounds| scan.may_match(container, bounds)))
    }

    /// The same for many whole containers, all of which `snapshot` has. It tests each chunk of them first.
    pub async fn may_match_containers(
        &mut self,
        snapshot: &TableSnapshot,
        row_ids: &RowIdSet,
    ) -> Result<bool> {
        let scan = self.get_scan().await?;
        let get_row_id = |container: ContainerId| container.get_first_row_id() as u64;
        let chunks = snapshot.containers.iter_chunks().filter(|chunk| {
            let (first, last) = chunk.get_ids().into_inner();
            row_ids.overlaps_range(&(get_row_id(first)..get_row_id(last) + 1))
                && scan.may_match_any(first..=last, chunk.get_statistics())
        });
        Ok(chunks.flat_map(|chunk| chunk.get_entries()).any(|entry| {
            let id = entry.definition.id;
            row_ids.contains_row(get_row_id(id)) && scan.may_match(id, &entry.publication.statistics)
        }))
    }

    async fn get_scan(&mut self) -> Result<&CompiledScan> {
        let scan = match self.scan.take() {
            Some(scan) => scan,
            None if self.request.programs.is_empty() => compile_scan(&self.request.plan, &[])?,
            None => {
                let ScanPartitions { plan, programs, .. } = self.request.clone();
                run_blocking(move || compile_scan(&plan, &programs)).await?
            }
        };
        Ok(self.scan.insert(scan))
    }
}
