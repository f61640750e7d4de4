//! Scans the newest appends of a reply apart from its other rows, so that the client can drop them.
//!
//! The nodes of one query confirm their versions at the same time, and may find different ones. The query reads the least.

use futures::future::try_join_all;
use restow_protocol::Caller;
use restow_protocol::messages::global_index::{Increment, MAX_PARTITION_RESULT_BYTES, ScanPartitions};
use restow_state::table::TableSnapshot;
use restow_types::{InjectedBug, Result, RowIdSet, TableVersion};

use super::QueryService;
use super::partition_pages::ScannedRows;

/// If the versions of two replies differ by more appends, the client asks one of the nodes again.
const MAX_INCREMENT_COUNT: usize = 4;

/// Returns the ids of the newest appends after `known_version`, the oldest first.
///
/// `known_version` is the node's at the arrival of the request. The query's other nodes got theirs at about that time,
/// so they rarely confirm an earlier one.
pub(super) fn list_increment_row_ids(snapshot: &TableSnapshot, known_version: TableVersion) -> Vec<RowIdSet> {
    let appends = snapshot.recent_appends.iter_after(known_version).take(MAX_INCREMENT_COUNT);
    let mut increments = Vec::from_iter(appends.filter_map(|append| {
        let entry = snapshot.get_container(append.container)?;
        let start = append.rows.blocks.iter().map(|block| block.row_offsets.start).min()?;
        let end = append.rows.blocks.iter().map(|block| block.row_offsets.end).max()?;
        // An append that seals its container also adds the ids after its last row.
        Some(entry.list_row_ids(end).to_difference(&RowIdSet::for_container(append.container, 0..start)))
    }));
    increments.reverse();
    increments
}

impl QueryService {
    /// Scans `row_ids` with `scan_rows`. The payload ends with the rows of each of `increment_row_ids`.
    pub(super) async fn scan_with_increments<F: Future<Output = Result<Option<ScannedRows>>>>(
        &self,
        caller: &Caller,
        request: ScanPartitions,
        row_ids: RowIdSet,
        increment_row_ids: Vec<RowIdSet>,
        scan_rows: impl Fn(ScanPartitions, RowIdSet) -> F,
    ) -> Result<Option<(ScannedRows, Vec<Increment>)>> {
        if increment_row_ids.is_empty() {
            return Ok(scan_rows(request, row_ids).await?.map(|rows| (rows, Vec::new())));
        }
        let mut parts = vec![row_ids];
        for ids in &increment_row_ids {
            parts.push(parts[0].to_intersection(ids));
            parts[0] = parts[0].to_difference(ids);
        }
        let scans = parts.iter().map(|row_ids| scan_rows(request.clone(), row_ids.clone()));
        let results = Box::pin(try_join_all(scans)).await?;
        let Some(results) = Option::<Vec<_>>::from_iter(results) else { return Ok(None) };
        let payloads = Vec::from_iter(results.iter().map(|rows| &rows.payload[..]));
        if payloads.iter().map(|payload| payload.len() as u64).sum::<u64>() > MAX_PARTITION_RESULT_BYTES {
            return Ok(None);
        }
        let get_length =
            |payload: &[u8]| if InjectedBug::MisstateIncrements.is_active() { 0 } else { payload.len() };
        let increments = (parts.into_iter().zip(&payloads).skip(1))
            .map(|(row_ids, payload)| Increment { row_ids, payload_length: get_length(payload) })
            .collect();
        let mut total = ScannedRows {
            payload: self.responses.charge_payload(caller.connection_id, payloads.concat().into()),
            statistics: Default::default(),
            service_time: Default::default(),
        };
        for rows in results {
            total.statistics += rows.statistics;
            total.service_time += rows.service_time;
        }
        Ok(Some((total, increments)))
    }
}
