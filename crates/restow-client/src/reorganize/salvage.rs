//! Gives up the blocks of a container that no replica has intact. One append copies the container's other rows, and
//! the table's log expires the container as it publishes that append.

use std::sync::Arc;

use restow_protocol::messages::recovery::{LostBlock, SalvageContainer};
use restow_rewrite::{RewriteOptions, read_rows_by_id};
use restow_types::{ContainerKey, Result};

use super::run_blocking;
use crate::{AppendOptions, Client, ContainerSnapshot, StatementCommit};

impl Client {
    /// A repeated call completes an interrupted one.
    pub(crate) async fn salvage_container(
        &self,
        name: &str,
        key: ContainerKey,
        lost_blocks: &[LostBlock],
    ) -> Result<()> {
        // It opens the handle of the table.
        self.get_table_snapshot(name).await?;
        let handle = self.get_table_handle(key.table)?;
        let send_request = async |has_intact_rows| {
            handle.call_leader(&SalvageContainer { key, has_intact_rows }, self.get_call_deadline()).await
        };
        let Some(append_id) = send_request(true).await? else { return Ok(()) };
        // It is sealed now, so this version has all its rows.
        let Some(mut container) = self.open_current_container(key).await? else { return Ok(()) };
        let blocks = &mut Arc::make_mut(&mut container.manifest).blocks;
        blocks
            .retain(|block| block.as_data().is_some() && lost_blocks.iter().all(|lost| lost.id != block.id));
        if blocks.is_empty() {
            return send_request(false).await.map(drop);
        }
        let snapshot = container.table.clone();
        let read_rows = move || read_rows_by_id(&container.get_view(), &RewriteOptions::default());
        let batches = run_blocking(read_rows).await?;
        self.append_parsed_rows(
            name,
            Some(&snapshot),
            batches,
            &StatementCommit::for_append(AppendOptions::with_id(append_id), true),
        )
        .await
        .map(drop)
    }

    /// Returns `None` if the container has expired.
    async fn open_current_container(&self, key: ContainerKey) -> Result<Option<ContainerSnapshot>> {
        let snapshot = self.refresh_table_snapshot(key.table).await?;
        let Some(entry) = snapshot.get_container(key.container) else { return Ok(None) };
        self.open_container(&snapshot, key.container, entry.publication.version).await.map(Some)
    }
}
