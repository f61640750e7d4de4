//! Gives up the blocks of a container that no replica has intact. One change copies the container's other rows and the
//! deletions that it holds, and the table's log expires the container as it publishes that change.

use std::sync::Arc;

use futures::StreamExt;
use restow_format::{RowIdBitmap, decode_deletion_block};
use restow_protocol::messages::recovery::{LostBlock, SalvageContainer};
use restow_rewrite::{RewriteOptions, read_rows_by_id};
use restow_types::{ContainerKey, ContainerVersion, Result};

use super::run_blocking;
use crate::append::read_on_thread;
use crate::{AppendOptions, Client, ContainerEntry, StatementCommit, TableSnapshot};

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
        // The container is sealed now, and as a change the copy misses no deletion of its rows.
        let commit = StatementCommit::for_append(AppendOptions::with_id(append_id), true);
        let mut change = self.open_change(name, &commit).await?;
        let snapshot = change.snapshot.clone();
        let Some(entry) = snapshot.get_container(key.container).filter(|_| snapshot.id == key.table) else {
            return Ok(());
        };
        let mut container = self.open_container(&snapshot, key.container, entry.publication.version).await?;
        let held_deletions = self.read_held_deletions(&snapshot, entry).await?;
        let blocks = &mut Arc::make_mut(&mut container.manifest).blocks;
        blocks
            .retain(|block| block.as_data().is_some() && lost_blocks.iter().all(|lost| lost.id != block.id));
        if blocks.is_empty() && held_deletions.is_empty() {
            return send_request(false).await.map(drop);
        }
        let deleted_rows = self.load_deleted_rows(&snapshot.clone().into()).await?;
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

    /// Returns the rows of other containers of `snapshot` that the deletions in `holder` name.
    async fn read_held_deletions(
        &self,
        snapshot: &TableSnapshot,
        holder: &ContainerEntry,
    ) -> Result<RowIdBitmap> {
        let mut row_ids = RowIdBitmap::new();
        let Some(summary) = &holder.publication.deletions else { return Ok(row_ids) };
        let store = self.open_remote_store(snapshot, holder.definition.id, holder.publication.version);
        for (_, block) in store.read_deletions(holder.publication.manifest_hash, ContainerVersion(0)).await? {
            row_ids |= decode_deletion_block(&block)?;
        }
        for (target, _) in summary.targets.iter_container_ranges() {
            if target == holder.definition.id || snapshot.get_container(target).is_none() {
                row_ids.remove_range(target.get_row_ids());
            }
        }
        Ok(row_ids)
    }
}
