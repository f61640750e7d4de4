//! The steps that make an upload a change.

use restow_format::{RowIdBitmap, encode_deletion_blocks};
use restow_protocol::messages::container::ChangeCommit;
use restow_sql::MAX_CHANGE_ATTEMPT_COUNT;
use restow_types::{Error, ErrorKind, Result};

use super::{Phase, Receipt, Upload};
use crate::StatementCommit;
use crate::change::{ChangeTurn, MergeKeys};

impl Upload {
    pub(crate) fn get_appended_row_count(&self) -> u64 {
        self.appended_size.row_count
    }

    /// Follows the blocks of the added rows. `deleted_rows` have been read during `turn`.
    pub(crate) async fn write_deletions(
        &mut self,
        turn: ChangeTurn,
        deleted_rows: RowIdBitmap,
        row_count: u64,
        key_digest: u64,
    ) -> Result<()> {
        self.change = Some(ChangeCommit { change_count: turn.change_count, row_count, key_digest });
        self.change_turn = Some(turn);
        let encode = tokio::task::spawn_blocking(move || encode_deletion_blocks(deleted_rows));
        for block in encode.await.map_err(Error::internal)?? {
            self.write_block(block, Vec::new()).await?;
        }
        Ok(())
    }

    pub(crate) async fn end_change_turn(&mut self) {
        if let Some(turn) = self.change_turn.take() {
            turn.end().await;
        }
    }

    /// Commits the uploaded rows in place of the stored ones with `keys`. Only their lookup needs the turn.
    pub(crate) async fn commit_merge(
        &mut self,
        keys: &MergeKeys,
        commit: &StatementCommit,
    ) -> Result<Receipt> {
        let client = self.client.clone();
        let table = self.get_table_id();
        let data_block_count = self.blocks.len();
        let mut attempt_count = 0;
        loop {
            let turn = ChangeTurn::claim(&client, table).await?;
            client.get_table_handle(table)?.bypass_relays_once();
            let lookup = async { keys.find_rows(&client, client.refresh_table_snapshot(table).await?).await };
            let deleted_rows = client.run_until_deadline(lookup).await?;
            let result = match self
                .write_deletions(turn, deleted_rows, self.get_appended_row_count(), keys.compute_digest())
                .await
            {
                Ok(()) => commit.submit_upload(self).await,
                Err(error) => Err(error),
            };
            self.end_change_turn().await;
            attempt_count += 1;
            if attempt_count == MAX_CHANGE_ATTEMPT_COUNT
                || !result.as_ref().is_err_and(|it| it.kind == ErrorKind::Conflict)
            {
                return result;
            }
            // The failure has ended the attempt, so the next one sends the data blocks again.
            self.blocks.truncate(data_block_count);
            self.phase = Phase::Writing;
        }
    }
}
