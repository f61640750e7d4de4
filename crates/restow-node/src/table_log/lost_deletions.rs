//! The leader's part after a loss of deletions: it deletes the rows again whose ids a node has in memory, and then
//! removes the table's fence. Each attempt starts from the replicated state, so a new leader completes an interrupted one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_format::{RowIdBitmap, decode_deletion_block, encode_deletion_blocks};
use restow_protocol::HandlerError;
use restow_protocol::messages::directory::ListContainers;
use restow_protocol::messages::recovery::{ReadFencedTable, RepeatDeletions};
use restow_state::table::{
    CHANGE_SOURCE, RecoveryCommand, RepetitionStep, TableCommand, TableSnapshot, TableState,
};
use restow_types::{BlockId, ContainerId, ContainerVersion, Error, GroupId, NodeId, Result};

use super::TableLogService;
use super::segment_tasks::SegmentedLog;
use crate::container::run_blocking;
use crate::node::CALL_TIMEOUT;
use crate::recovery::read_cached_deletions;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A repetition counts as this many changes. So no change that has read the lost history has the next offset.
const SKIPPED_CHANGE_COUNT: u64 = 1 << 32;

/// Runs on every replica of the table's log until it is removed.
pub(super) async fn remove_deletion_fences(replica: Arc<SegmentedLog>) -> Result<()> {
    let SegmentedLog { node, table, log, .. } = &*replica;
    let is_due = |state: &TableState| {
        state.has_deletion_fence() && state.get_recovery().is_none() && !state.is_dropped()
    };
    loop {
        log.wait_until(is_due).await?;
        log.wait_until_leader().await?;
        let attempt = async {
            let lost_nodes = node.call_directory(&ListContainers { table: *table }).await?.lost_nodes;
            let mut nodes = Vec::from_iter(node.pool.list_nodes().iter().map(|node| node.id));
            nodes.retain(|id| !lost_nodes.contains(id) && !node.pool.is_removed(*id));
            replica.repeat_deletions(&nodes, &BTreeMap::new()).await
        };
        if let Err(error) = attempt.await {
            tracing::warn!("the lost deletions of table {table} have not been repeated; retrying: {error:?}");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl TableLogService {
    pub(super) async fn read_fenced_table(
        self: Arc<Self>,
        ReadFencedTable { table }: ReadFencedTable,
    ) -> Result<Option<TableSnapshot>, HandlerError> {
        let copy_snapshot =
            |state: &TableState| state.check_recovered().map(|()| state.get_snapshot().clone());
        Ok(self.read_unless_dropped(table, copy_snapshot).await?.transpose()?)
    }
}

impl SegmentedLog {
    /// Has an effect only if the table is fenced, or has `lost_blocks` of deleted row ids. Each of `nodes` must answer.
    pub(super) async fn repeat_deletions(
        &self,
        nodes: &[NodeId],
        lost_blocks: &BTreeMap<ContainerId, Vec<BlockId>>,
    ) -> Result<(), HandlerError> {
        let _guard = self.repetition_lock.lock().await;
        let find_snapshot = |state: &TableState| {
            let is_due = state.has_deletion_fence() || !lost_blocks.is_empty();
            state.check_recovered().map(|()| is_due.then(|| state.get_snapshot().clone()))
        };
        let Some(snapshot) = self.log.read_linearizable(find_snapshot).await?? else { return Ok(()) };
        let rows = self.find_returned_rows(&snapshot, nodes, lost_blocks).await?;
        if !rows.is_empty() {
            self.propose_repetition_step(RepetitionStep::Start { row_count: rows.len() }).await?;
        }
        for block in run_blocking(move || encode_deletion_blocks(rows)).await? {
            let route = self.log.read_linearizable(|state| {
                let entry = state.get_snapshot().route_append(CHANGE_SOURCE)?;
                (!entry.needs_placement()).then_some((entry.clone(), state.get_change_count()?))
            });
            let (entry, change_count) = route.await?.ok_or_else(|| {
                Error::unavailable(format!("the next container of table {} has no replicas yet", self.table))
            })?;
            let key = snapshot.get_container_key(entry.definition.id);
            let offsets = change_count..change_count + SKIPPED_CHANGE_COUNT;
            let request = RepeatDeletions { key, offsets, block: block.bytes };
            let deadline = Instant::now() + CALL_TIMEOUT;
            self.node.pool.call_leader(GroupId::Container(key), &entry.replicas, &request, deadline).await?;
        }
        self.propose_repetition_step(RepetitionStep::Finish { lineage: snapshot.lineage }).await?;
        Ok(self.log.read_applied(TableState::check_readable)?)
    }

    /// Returns the number of rows that have been deleted again since the last call.
    pub(super) async fn take_repeated_row_count(&self) -> Result<u64, HandlerError> {
        let _guard = self.repetition_lock.lock().await;
        let row_count = self.log.read_applied(TableState::get_repeated_row_count);
        if row_count > 0 {
            self.propose_repetition_step(RepetitionStep::ClearRowCount).await?;
        }
        Ok(row_count)
    }

    /// Returns the rows of `snapshot` that one of `nodes` knows as deleted, and that no intact block deletes.
    async fn find_returned_rows(
        &self,
        snapshot: &TableSnapshot,
        nodes: &[NodeId],
        lost_blocks: &BTreeMap<ContainerId, Vec<BlockId>>,
    ) -> Result<RowIdBitmap> {
        let mut stored_rows = RowIdBitmap::new();
        for entry in snapshot.containers.iter() {
            let first_row_id = entry.definition.id.get_first_row_id() as u64;
            stored_rows.insert_range(first_row_id..first_row_id + entry.publication.get_next_offset());
        }
        let mut rows = read_cached_deletions(&self.node, self.table, nodes).await? & stored_rows;
        for holder in Vec::from_iter(snapshot.iter_deletion_holders().filter(|_| !rows.is_empty())) {
            let lost_blocks = lost_blocks.get(&holder.definition.id).map_or(&[][..], Vec::as_slice);
            let store = self.node.open_holder_store(self.table, holder);
            let hash = holder.publication.manifest_hash;
            let blocks = store.read_deletions(hash, ContainerVersion(0), lost_blocks).await?;
            let subtract_blocks = move || {
                blocks.iter().try_fold(rows, |rows, (_, block)| Ok(rows - decode_deletion_block(block)?))
            };
            rows = run_blocking(subtract_blocks).await?;
        }
        Ok(rows)
    }

    async fn propose_repetition_step(&self, step: RepetitionStep) -> Result<(), HandlerError> {
        self.log.propose(&TableCommand::Recover(RecoveryCommand::RepeatDeletions(step))).await.map(drop)
    }
}
