//! Hands the deleted rows in this node's memory to a forced recovery, which may lose their blocks.
//!
//! A node that has followed a lost history restarts, so each of these ids names the row that was deleted.

use std::sync::Arc;

use bytes::Bytes;
use restow_format::{MAX_DELETION_BLOCK_ROWS, encode_deletion_blocks};
use restow_protocol::messages::recovery::{ListCachedDeletions, ReadCachedDeletions};
use restow_types::table::DeletionView;
use restow_types::{Error, Result, TableId};

use super::RecoveryService;
use crate::container::run_blocking;

impl RecoveryService {
    pub(super) async fn list_cached_deletions(
        self: Arc<Self>,
        _: ListCachedDeletions,
    ) -> Result<Vec<(TableId, DeletionView)>> {
        Ok(self.node.deletions.list_views())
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
