//! Gives up the blocks of a container that no replica has intact. One change copies the container's other rows and the
//! deletions that it holds, and the table's log expires the container as it publishes that change.
//!
//! Before that, another change repeats the lost deletions that a node still has in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use restow_format::{DeletedRows, RowIdBitmap, decode_deletion_block};
use restow_protocol::messages::recovery::{
    GroupLoss, ListCachedDeletions, ReadCachedDeletions, SalvageContainer,
};
use restow_rewrite::{RewriteOptions, read_rows_by_id};
use restow_sql::TableEditor;
use restow_types::{BlockId, ContainerKey, ContainerVersion, GroupId, NodeId, Result, TableId};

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

    /// Deletes those of `cached_rows` that a forced recovery has brought back, and returns their number.
    pub(crate) async fn repeat_deletions(
        &self,
        name: &str,
        table: TableId,
        mut cached_rows: RowIdBitmap,
        losses: &[GroupLoss],
    ) -> Result<u64> {
        let mut change = self.open_change(name, &StatementCommit::new(None)).await?;
        let snapshot = change.snapshot.clone();
        let mut stored_rows = RowIdBitmap::new();
        for entry in snapshot.containers.iter().filter(|_| snapshot.id == table) {
            let id = entry.definition.id;
            // A table's log that has lost its first change lets other rows have the ids of lost ones.
            let loss =
                losses.iter().find(|it| it.group == GroupId::Container(snapshot.get_container_key(id)));
            let kept =
                loss.filter(|it| it.published.is_none() && it.lost_blocks.is_empty()).and_then(|it| it.kept);
            let row_count = entry.publication.get_next_offset().min(kept.map_or(u64::MAX, |it| it.row_count));
            stored_rows.insert_range(id.get_first_row_id() as u64..id.get_first_row_id() as u64 + row_count);
        }
        cached_rows &= stored_rows;
        for holder in snapshot.iter_deletion_holders() {
            cached_rows -= self.read_intact_deletions(&snapshot, holder, losses).await?;
        }
        let row_count = cached_rows.len();
        if row_count == 0 {
            Box::new(change).abort().await;
            return Ok(0);
        }
        change.upload_rows(futures::stream::empty().boxed()).await?;
        change.commit_change(cached_rows, row_count).await.map(|_| row_count)
    }

    /// Returns the deleted rows of each table, from the nodes that have its latest versions in memory.
    pub(crate) async fn read_cached_deletions(
        &self,
        nodes: &[NodeId],
    ) -> Result<BTreeMap<TableId, RowIdBitmap>> {
        let pool = self.get_pool();
        let lists = try_join_all(nodes.iter().map(|node| pool.call(*node, &ListCachedDeletions))).await?;
        let mut latest_views = HashMap::new();
        for (node, (table, view)) in
            nodes.iter().zip(lists).flat_map(|(node, list)| std::iter::repeat(node).zip(list))
        {
            let latest = latest_views.entry((table, view.lineage)).or_insert((*node, view));
            if (view.position, view.expiry_version) > (latest.1.position, latest.1.expiry_version) {
                *latest = (*node, view);
            }
        }
        let mut tables = BTreeMap::<_, RowIdBitmap>::new();
        for ((table, _), (node, view)) in latest_views {
            let mut request = ReadCachedDeletions { table, view, first_row_id: 0 };
            // A version leaves the cache once its table has had later changes, or has not been read for long.
            while let Ok(((), block)) = pool.call_with_payload(node, &request, Bytes::new()).await
                && !block.is_empty()
            {
                let row_ids = decode_deletion_block(&block)?;
                request.first_row_id = row_ids.max().unwrap_or_default() + 1;
                *tables.entry(table).or_default() |= row_ids;
            }
        }
        Ok(tables)
    }
}

fn list_lost_blocks(losses: &[GroupLoss], key: ContainerKey) -> Vec<BlockId> {
    let losses = losses.iter().filter(|loss| loss.group == GroupId::Container(key));
    losses.flat_map(|loss| &loss.lost_blocks).map(|block| block.id).collect()
}
