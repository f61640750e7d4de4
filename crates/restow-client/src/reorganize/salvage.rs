//! Gives up the blocks of a container that no replica has intact. One change copies the container's other rows and the
//! deletions that it holds, and the table's log expires the container as it publishes that change.

use std::sync::Arc;

use futures::StreamExt;
use restow_format::{DeletedRows, RowIdBitmap, decode_deletion_block};
use restow_protocol::messages::recovery::{GroupLoss, SalvageContainer};
use restow_rewrite::{RewriteOptions, read_rows_by_id};
use restow_types::{BlockId, ContainerKey, ContainerVersion, GroupId, Result};

use super::run_blocking;
use crate::append::read_on_thread;
use crate::{AppendOptions, Client, ContainerEntry, StatementCommit, TableSnapshot};

impl Client {
    /// A repeated call completes an interrupted one.
    pub(crate) async fn salvage_container(
        &self,
        name: &str,
        key: ContainerKey,
        losses: &[GroupLoss],
    ) -> Result<()> {
        // It opens the handle of the table.
        self.get_table_snapshot(name).await?;
        let handle = self.get_table_handle(key.table)?;
        let send_request = async |has_intact_rows| {
            handle.call_leader(&SalvageContainer { key, has_intact_rows }, self.get_call_deadline()).await
        };
        let Some(append_id) = send_request(true).await? else { return Ok(()) };
        // The container is sealed now, and as a change the copy misses no deletion of its rows.
        let commit = StatementCommit::for_append(AppendOptions::with_id(append_id), true);
        let mut change = self.open_change(name, &commit).await?;
        let snapshot = change.snapshot.clone();
        let Some(entry) = snapshot.get_container(key.container).filter(|_| snapshot.id == key.table) else {
            return Ok(());
        };
        let mut container = self.open_container(&snapshot, key.container, entry.publication.version).await?;
        let mut deleted_rows = DeletedRows::default();
        let mut held_deletions = RowIdBitmap::new();
        for holder in snapshot.iter_deletion_holders() {
            let row_ids = self.read_intact_deletions(&snapshot, holder, losses).await?;
            deleted_rows.add_rows(&row_ids);
            if holder.definition.id == key.container {
                held_deletions = row_ids;
            }
        }
        for (target, _) in
            entry.publication.deletions.iter().flat_map(|it| it.targets.iter_container_ranges())
        {
            if target == key.container || snapshot.get_container(target).is_none() {
                held_deletions.remove_range(target.get_row_ids());
            }
        }
        let lost_blocks = list_lost_blocks(losses, key);
        let blocks = &mut Arc::make_mut(&mut container.manifest).blocks;
        blocks.retain(|block| block.as_data().is_some() && !lost_blocks.contains(&block.id));
        if blocks.is_empty() && held_deletions.is_empty() {
            return send_request(false).await.map(drop);
        }
        let read_rows = move || {
            let view = container.get_view();
            let schema = view.schema.to_arrow();
            let rows = read_rows_by_id(&view, key.container, deleted_rows, &RewriteOptions::default())?;
            Ok(rows.map(move |batch| restow_nested::decode_rows(&batch?, &schema)))
        };
        change.upload_rows(read_on_thread(run_blocking(read_rows).await?).boxed()).await?;
        let row_count = change.count_uploaded_rows();
        change.commit_change(held_deletions, row_count).await.map(drop)
    }

    /// Returns the rows that the intact deletion blocks of `holder` name.
    async fn read_intact_deletions(
        &self,
        snapshot: &TableSnapshot,
        holder: &ContainerEntry,
        losses: &[GroupLoss],
    ) -> Result<RowIdBitmap> {
        let lost_blocks = list_lost_blocks(losses, snapshot.get_container_key(holder.definition.id));
        let store = self.open_remote_store(snapshot, holder.definition.id, holder.publication.version);
        let mut row_ids = RowIdBitmap::new();
        for (_, block) in
            store.read_deletions(holder.publication.manifest_hash, ContainerVersion(0), &lost_blocks).await?
        {
            row_ids |= decode_deletion_block(&block)?;
        }
        Ok(row_ids)
    }
}

fn list_lost_blocks(losses: &[GroupLoss], key: ContainerKey) -> Vec<BlockId> {
    let losses = losses.iter().filter(|loss| loss.group == GroupId::Container(key));
    losses.flat_map(|loss| &loss.lost_blocks).map(|block| block.id).collect()
}
