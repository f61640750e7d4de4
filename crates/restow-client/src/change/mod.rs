//! Changes: commits that delete rows and add others. See docs/changing-rows.md.
//!
//! A change takes the table's turn, reads the table, and commits like an append. The commit fails with `Conflict` if
//! another change has committed since that read, which the turn makes rare.

mod merge_keys;
mod turn;

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::stream::BoxStream;
use restow_format::RowIdBitmap;
use restow_sql::TableEditor;
use restow_types::{Error, ErrorCode, Result, TableSchema, TableVersion};

pub(crate) use self::merge_keys::MergeKeys;
pub(crate) use self::turn::ChangeTurn;
use crate::{Client, Receipt, StatementCommit, TableSnapshot, Transaction, Upload};

/// A change that has the turn, and has read its table.
pub(crate) struct RowChange {
    /// It lacks `transaction`, which will own the upload and so a clone of this client.
    client: Client,
    transaction: Option<Arc<Transaction>>,
    name: String,
    pub snapshot: Arc<TableSnapshot>,
    commit: Arc<StatementCommit>,
    turn: ChangeTurn,
    upload: Option<Upload>,
}

impl Client {
    /// Waits for the turn of the table that has `name`, and then reads its version.
    pub(crate) async fn open_change(&self, name: &str, commit: &Arc<StatementCommit>) -> Result<RowChange> {
        let mut cached_table = self.find_cached_table(name).map(|(handle, _)| handle.get_location().id);
        loop {
            let is_cached = cached_table.is_some();
            let table = match cached_table.take() {
                Some(table) => table,
                None => self.get_append_table(name, commit).await?.id,
            };
            let turn = match ChangeTurn::claim(self, table).await {
                Err(error) if is_cached || error.is_rejection(ErrorCode::TableDropped) => continue,
                result => result?,
            };
            self.get_table_handle(table)?.bypass_relays_once();
            let snapshot = self.get_append_table(name, commit).await?;
            if snapshot.id == table {
                return Ok(RowChange::new(self, name, snapshot, commit, turn));
            }
        }
    }
}

impl RowChange {
    /// `snapshot` has been read after `turn` began.
    pub fn new(
        client: &Client,
        name: &str,
        snapshot: Arc<TableSnapshot>,
        commit: &Arc<StatementCommit>,
        turn: ChangeTurn,
    ) -> Self {
        commit.mark_change();
        Self {
            client: client.with_transaction(None, None),
            transaction: client.transaction.clone(),
            name: name.to_owned(),
            snapshot,
            commit: commit.clone(),
            turn,
            upload: None,
        }
    }

    /// Uploads all the rows that the change adds, which may be none.
    pub async fn upload_rows(&mut self, batches: BoxStream<'_, Result<RecordBatch>>) -> Result<()> {
        let upload = self.client.upload_statement_rows(&self.name, &self.snapshot, batches, &self.commit);
        self.upload = Some(upload.await?);
        Ok(())
    }

    pub fn count_uploaded_rows(&self) -> u64 {
        self.upload.as_ref().map_or(0, Upload::get_appended_row_count)
    }

    /// Returns an upload that only has to be committed, and that keeps the turn until then.
    async fn finish_upload(self, deleted_rows: RowIdBitmap, row_count: u64) -> Result<Upload> {
        let mut upload =
            self.upload.ok_or_else(|| Error::internal("the change has not uploaded its rows"))?;
        upload.write_deletions(self.turn, deleted_rows, row_count, 0).await?;
        Ok(upload)
    }

    /// `row_count` is for the receipt.
    pub async fn commit_change(self, deleted_rows: RowIdBitmap, row_count: u64) -> Result<Receipt> {
        let commit = self.commit.clone();
        commit.commit_upload(self.finish_upload(deleted_rows, row_count).await?).await
    }
}

#[async_trait]
impl TableEditor for RowChange {
    fn get_schema(&self) -> &TableSchema {
        &self.snapshot.schema
    }

    async fn add_rows(&mut self, batches: BoxStream<'_, Result<RecordBatch>>) -> Result<()> {
        self.upload_rows(batches).await
    }

    async fn commit(
        self: Box<Self>,
        deleted_rows: RowIdBitmap,
        row_count: u64,
    ) -> Result<(TableVersion, u64)> {
        let Some(transaction) = self.transaction.clone() else {
            return self.commit_change(deleted_rows, row_count).await.map(|it| (it.version, it.row_count));
        };
        let name = self.name.clone();
        let schema = self.snapshot.schema.clone();
        transaction.defer_change(&name, schema, self.finish_upload(deleted_rows, row_count).await?);
        Ok((TableVersion::default(), row_count))
    }

    async fn abort(self: Box<Self>) {
        self.turn.end().await;
    }
}
