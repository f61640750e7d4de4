//! A container replica's part in a purge: it verifies the rewrite, and then erases what that has replaced.

use restow_protocol::Backoff;
use restow_rewrite::PurgedRows;
use restow_state::container::ContainerCommand;
use restow_types::{ContainerVersion, Result};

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

    /// Waits until the file has no block with a row that is purged in `version`. Its checkpoints still have their bounds.
    pub async fn free_purged_blocks(
        &self,
        version: ContainerVersion,
        is_immediate: bool,
        mut backoff: Backoff,
    ) -> Result<()> {
        let storage = &self.storage;
        loop {
            let erasure_version = {
                let state = storage.state.read();
                let erasure_version = state.get_erasure_version();
                if state.get_version() >= version && state.get_oldest_readable_version() >= erasure_version {
                    break;
                }
                erasure_version
            };
            let leadership = self.leadership.borrow().clone().filter(|_| is_immediate);
            if let Some(leadership) = leadership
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
