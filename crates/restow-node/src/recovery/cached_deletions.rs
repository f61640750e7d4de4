//! Hands the deleted rows in this node's memory to a forced recovery, which may lose their blocks.
//!
//! A forced table log gives none of these ids to a new row, and a node that took no part in its recovery discards them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use restow_format::{MAX_DELETION_BLOCK_ROWS, RowIdBitmap, decode_deletion_block, encode_deletion_blocks};
use restow_protocol::messages::recovery::{CachedDeletions, ListCachedDeletions, ReadCachedDeletions};
use restow_types::table::DeletionView;
use restow_types::{Error, NodeId, Result, TableId};

use super::RecoveryService;
use crate::Node;
use crate::container::run_blocking;

/// Returns the answer of each of `nodes`, in their order.
pub(super) async fn list_cached_deletions(
    node: &Node,
    table: TableId,
    nodes: &[NodeId],
) -> Result<Vec<CachedDeletions>> {
    node.pool.discover_nodes(nodes).await;
    let list_views = async |id: &NodeId| {
        node.pool.call(*id, &ListCachedDeletions { table }).await.map_err(|error| {
            let name = node.pool.get_node_name(*id);
            Error::from(error).with_context(format_args!(
                "node {name:?} may have deleted row ids of table {table}; start it, or name it as lost"
            ))
        })
    };
    try_join_all(nodes.iter().map(list_views)).await
}

/// Returns the latest cached version of each lineage of `table`, with a node that has it. Each of `nodes` must answer.
async fn list_cached_views(
    node: &Node,
    table: TableId,
    nodes: &[NodeId],
) -> Result<Vec<(NodeId, DeletionView)>> {
    let mut latest_views = HashMap::new();
    for (id, cached) in nodes.iter().zip(list_cached_deletions(node, table, nodes).await?) {
        for view in cached.views {
            let latest = latest_views.entry(view.lineage).or_insert((*id, view));
            if (view.position, view.expiry_version) > (latest.1.position, latest.1.expiry_version) {
                *latest = (*id, view);
            }
        }
    }
    Ok(latest_views.into_values().collect())
}

/// Returns the deleted rows of `table` that any of `nodes` has in memory.
pub async fn read_cached_deletions(node: &Node, table: TableId, nodes: &[NodeId]) -> Result<RowIdBitmap> {
    let mut rows = RowIdBitmap::new();
    for (id, view) in list_cached_views(node, table, nodes).await? {
        let mut request = ReadCachedDeletions { table, view, first_row_id: 0 };
        while let ((), block) = node.pool.call_with_payload(id, &request, Bytes::new()).await?
            && !block.is_empty()
        {
            let row_ids = run_blocking(move || decode_deletion_block(&block)).await?;
            request.first_row_id = row_ids.max().unwrap_or_default() + 1;
            rows |= row_ids;
        }
    }
    Ok(rows)
}

impl RecoveryService {
    pub(super) async fn list_cached_deletions(
        self: Arc<Self>,
        request: ListCachedDeletions,
    ) -> Result<CachedDeletions> {
        Ok(self.node.deletions.describe_table(request.table))
    }

    pub(super) async fn read_cached_deletions(
        self: Arc<Self>,
        request: ReadCachedDeletions,
    ) -> Result<((), Bytes)> {
        let ReadCachedDeletions { table, view, first_row_id } = request;
        let rows = (self.node.deletions.find_rows(table, view)).ok_or_else(|| {
            Error::unavailable(format!("the deleted rows of table {table} are no longer cached"))
        })?;
        run_blocking(move || {
            let row_ids = rows.iter_rows(first_row_id..u64::MAX >> 1).take(MAX_DELETION_BLOCK_ROWS as usize);
            let block = encode_deletion_blocks(row_ids.collect())?.pop();
            Ok(((), block.map(|block| block.bytes).unwrap_or_default()))
        })
        .await
    }
}
