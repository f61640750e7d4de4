//! Commits the rows of an `INSERT` or a `CREATE TABLE ... AS`. See journal/stored-results.md.
//!
//! The nodes encode a large result, and the container's leader copies the blocks from them. If a node is lost with its blocks,
//! the statement runs again under the same id. That id and the statement's digest commit at most once (invariant I6).

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use restow_exchange::StoredBlocks;
use restow_protocol::messages::container::AppendSize;
use restow_sql::{ExchangeJob, ExchangeOptions};
use restow_types::{ErrorKind, Result};

use crate::append::serialize_block_format;
use crate::{Client, ExchangePolicy, Receipt, StatementCommit, TableSnapshot, Upload};

/// After this many losses of blocks, the rows pass through the client, which keeps them until they are committed.
const MAX_JOB_ATTEMPT_COUNT: usize = 2;

pub(crate) struct StatementTarget<'a> {
    pub name: &'a str,
    pub snapshot: &'a Arc<TableSnapshot>,
    pub commit: &'a StatementCommit,
    /// Whether only a later publication of the table shows the rows, so that this commit does not decide the statement.
    pub is_staged: bool,
}

impl StatementTarget<'_> {
    async fn commit_upload(&self, mut upload: Upload) -> Result<Receipt> {
        if self.is_staged { upload.commit(Vec::new()).await } else { self.commit.commit_upload(upload).await }
    }
}

impl Client {
    /// `batches` and `job` are those of [`restow_sql::StoredRows`].
    pub(crate) async fn commit_stored_rows(
        &self,
        target: StatementTarget<'_>,
        batches: BoxStream<'_, Result<RecordBatch>>,
        job: Option<ExchangeJob>,
    ) -> Result<Receipt> {
        let mut may_have_committed = false;
        let run_attempts = async {
            for _ in 0..MAX_JOB_ATTEMPT_COUNT {
                let Some(job) = &job else { break };
                let job = self.create_job(job, Some(serialize_block_format(target.snapshot)))?;
                let blocks = match self.run_until_deadline(job.encode_blocks()).await {
                    Err(error)
                        if ExchangeOptions::falls_back(
                            self.exchange_policy == ExchangePolicy::Always,
                            &error,
                        ) =>
                    {
                        tracing::debug!("an exchange has failed: {error}");
                        break;
                    }
                    result => result?,
                };
                match self.commit_blocks(&target, &blocks).await {
                    Err(error) if error.kind == ErrorKind::OutcomeUnknown => may_have_committed = true,
                    Err(error) if error.kind == ErrorKind::Conflict => {}
                    result => return result,
                }
            }
            target
                .commit_upload(
                    self.upload_statement_rows(target.name, target.snapshot, batches, target.commit).await?,
                )
                .await
        };
        match run_attempts.await {
            Err(error) if may_have_committed && !target.is_staged => {
                target.commit.begin_on_table(target.snapshot.id)?;
                Err(error.with_kind(ErrorKind::OutcomeUnknown))
            }
            result => result,
        }
    }

    async fn commit_blocks(&self, target: &StatementTarget<'_>, stored: &StoredBlocks) -> Result<Receipt> {
        let StatementTarget { snapshot, commit, .. } = target;
        let sizes = stored.blocks.iter().map(|(_, size)| size);
        let total = AppendSize {
            row_count: sizes.clone().map(|size| size.row_count).sum(),
            byte_count: sizes.map(|size| size.byte_count).sum(),
        };
        let options = commit.get_options();
        let mut upload = self.create_append(
            snapshot,
            &options.id,
            options.get_routing_key(),
            commit.get_source(),
            Some(total),
        );
        upload.backlog_entry = Some(self.shared.backlogs.add_append(snapshot.id, Instant::now())?);
        upload.statement_digest = commit.get_statement_digest();
        let mut upload = upload.open().await?;
        upload.copy_blocks(&stored.blocks).await?;
        target.commit_upload(upload).await
    }
}
