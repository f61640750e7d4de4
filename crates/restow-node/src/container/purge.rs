//! A container replica's part in a purge: it verifies the rewrite, and then erases what that has replaced.

use restow_protocol::Backoff;
use restow_rewrite::PurgedRows;
use restow_state::container::ContainerCommand;
use restow_types::{BlockDescriptor, Column, ContainerVersion, Error, Result};

use super::ContainerReplica;
use super::leadership::get_call_deadline;

impl ContainerReplica {
    /// Returns the rows that a reorganization may leave out (invariant I5).
    pub(super) async fn load_purged_rows(&self) -> Result<PurgedRows> {
        let node = &self.shared.node;
        let snapshot = node.versions.get_handle(self.key.table).read_snapshot(get_call_deadline()).await?;
        let rows = node.load_deleted_rows(self.key.table, snapshot.get_purged_view()).await?;
        Ok(PurgedRows { container: self.key.container, rows })
    }

    /// Rejects an append that began before the drop of a column, and has outlasted the start of its purge.
    pub(super) fn check_appended_columns(&self, blocks: &[BlockDescriptor]) -> Result<()> {
        let header =
            self.shared.node.get_table(self.key.table).ok().and_then(|table| table.get_cached_header());
        let has_values = |column: &&Column| {
            let mut statistics =
                blocks.iter().filter_map(|block| block.get_statistics()?.get_column(column.id));
            statistics.any(|statistics| statistics.min.is_some())
        };
        header.iter().flat_map(|header| &header.purged_columns).find(has_values).map_or(Ok(()), |column| {
            Err(Error::invalid_input(format!(
                "the rows have values of the column with id {}, which has been dropped and purged since the append \
                 began; append them without it",
                column.id
            )))
        })
    }

    /// Fails with `Conflict` if a live block has one of `columns`.
    pub fn check_purged_columns(&self, columns: &[Column]) -> Result<()> {
        let state = self.storage.state.read();
        let mut live_entries = state.iter_blocks().filter(|entry| entry.removed_at.is_none());
        live_entries.find(|entry| entry.descriptor.has_any_column(columns)).map_or(Ok(()), |entry| {
            Err(Error::conflict(format!(
                "block {} of {} has a dropped column",
                entry.descriptor.id, self.key
            )))
        })
    }

    /// Waits until the file has no block with a row that is purged in `version`. Its checkpoints still have their bounds.
    pub async fn free_purged_blocks(
        &self,
        version: ContainerVersion,
        is_immediate: bool,
        mut backoff: Backoff,
    ) -> Result<()> {
        let storage = &self.storage;
        loop {
            let (erasure_version, has_constants) = {
                let state = storage.state.read();
                let erasure_version = state.get_erasure_version();
                let has_constants = state.has_constants(version);
                if state.get_version() >= version
                    && state.get_oldest_readable_version() >= erasure_version
                    && !has_constants
                {
                    break;
                }
                (erasure_version, has_constants)
            };
            let leadership = self.leadership.borrow().clone();
            if let Some(leadership) = leadership.as_ref().filter(|_| has_constants) {
                _ = leadership
                    .propose_command(&ContainerCommand::EraseConstants { last_version: version })
                    .await;
            }
            if let Some(leadership) = leadership.filter(|_| is_immediate)
                && leadership.publish_version(erasure_version).await.is_ok()
            {
                let command = ContainerCommand::Collect { oldest_readable_version: erasure_version };
                _ = leadership.propose_command(&command).await;
            }
            self.group.wake();
            backoff.wait_before_retry().await;
        }
        // An upload that never commits can hold the same rows.
        let mut blocks = Vec::from_iter(storage.file.list_blocks().into_iter().map(|(id, _)| id));
        loop {
            self.sweep_once().await?;
            blocks.retain(|id| {
                storage.file.get_block(*id).is_some() && storage.state.read().find_fingerprint(*id).is_none()
            });
            if blocks.is_empty() {
                return Ok(());
            }
            self.group.wake();
            backoff.wait_before_retry().await;
        }
    }
}
