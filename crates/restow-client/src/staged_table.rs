//! Creates or replaces a table together with its rows, as one atomic step.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use restow_protocol::messages::directory::{
    CreateTable, DiscardTable, FindPublishedTable, FindTable, ListEarlierAttempts, PublishTable,
    RenewStagedTable,
};
use restow_sql::ExchangeJob;
use restow_types::directory::create_duplicate_name_error;
use restow_types::{Error, ErrorKind, Result, TableId, TableSchema};

use crate::statement_commit::compute_digest;
use crate::stored_rows::StatementTarget;
use crate::{
    Client, Receipt, StatedTable, StatementCommit, TableOptions, TableSnapshot, create_dropped_retry_error,
    derive_table_schema,
};

/// The directory discards a staged table by itself, so the request only frees its space sooner.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);
/// An attempt whose table another attempt may have discarded waits this long for the other's publication.
const OTHER_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const OTHER_ATTEMPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Creates a table with the columns of `schema` and the rows of `batches`. With `replaces`, it takes the name of an
    /// existing table, which is dropped. A query reads the old table or all of the new one.
    ///
    /// If the table that has `name` has a commit with the id of `commit`, this is a retry: it changes nothing, and
    /// returns the first receipt.
    pub async fn create_table_with_commit(
        &self,
        name: &str,
        schema: &Schema,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        options: TableOptions,
        replaces: bool,
        commit: &StatementCommit,
    ) -> Result<Receipt> {
        self.create_table_with_rows(name, schema, batches.boxed(), None, options, replaces, commit).await
    }

    /// `batches` and `job` are those of [`restow_sql::StoredRows`].
    #[expect(clippy::too_many_arguments, reason = "it adds one to those of the public method")]
    pub(crate) async fn create_table_with_rows(
        &self,
        name: &str,
        schema: &Schema,
        batches: BoxStream<'_, Result<RecordBatch>>,
        job: Option<ExchangeJob>,
        options: TableOptions,
        replaces: bool,
        commit: &StatementCommit,
    ) -> Result<Receipt> {
        if !replaces && !commit.may_be_retry && self.find_table_snapshot(name).await?.is_some() {
            return Err(create_duplicate_name_error(name));
        }
        let schema = derive_table_schema(schema)?;
        let table = self.stage_table(name, schema, options, commit).await.map_err(mark_unsubmitted)?;
        let mut is_published = false;
        let publish = async {
            self.discard_earlier_attempts(table, commit).await.map_err(mark_unsubmitted)?;
            // This follows the staging, so an earlier attempt has begun its publication by now, or shares this table.
            if commit.may_be_retry
                && let Some((existing, receipt)) = self.find_settled_append(name, commit).await?
            {
                match receipt {
                    Some(receipt) if commit.get_statement_digest().is_some() => {
                        return commit.begin().map(|()| receipt);
                    }
                    // An append under a used id only compares the rows.
                    Some(_) => {
                        return self
                            .upload_statement_rows(name, &existing, batches, commit)
                            .await?
                            .commit(Vec::new())
                            .await;
                    }
                    None if !replaces => return Err(create_duplicate_name_error(name)),
                    None => {}
                }
            }
            self.check_earlier_publication(name, commit).await?;
            let snapshot = self.wait_for_placement(table).await?;
            let target = StatementTarget { name, snapshot: &snapshot, commit, is_staged: true };
            let receipt = self.commit_stored_rows(target, batches, job).await.map_err(mark_unsubmitted)?;
            let request_id = self.create_request_id().await?;
            commit.begin_on_table(table)?;
            let source = commit.identify_read_target();
            self.call_directory(&PublishTable { table, name: name.to_owned(), replaces, source, request_id })
                .await?;
            is_published = true;
            Ok(receipt)
        };
        let result = tokio::select! {
            result = publish => result,
            error = self.renew_staged_table(table) => Err(error),
        };
        if let Err(error) = &result
            && commit.may_be_retry
            && self.is_caused_by_discard(error, table).await
        {
            return self.wait_for_other_attempt(name, commit).await;
        }
        if !is_published {
            self.discard_staged_table(table).await;
        }
        result
    }

    /// Keeps a delayed request from publishing the table of an earlier attempt with a stated id, unless that is
    /// `own_table`. [`Self::stage_table`] does so only for an attempt with the same name and columns. An id of the
    /// caller's own can also belong to independent statements on other tables, so their tables stay.
    async fn discard_earlier_attempts(&self, own_table: TableId, commit: &StatementCommit) -> Result<()> {
        let Some(stated_table) = commit.stated_table else { return Ok(()) };
        let mut tables = self.call_directory(&ListEarlierAttempts { table: own_table }).await?;
        if stated_table != own_table && !tables.contains(&stated_table) {
            tables.push(stated_table);
        }
        for table in tables {
            match self.call_directory(&DiscardTable { table }).await {
                // The token can lack the right on that table's name, and still read the receipt.
                Err(error) if error.kind == ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Fails if the table that the id of `commit` names was published and has been dropped or replaced since, even if
    /// the id has published another table afterwards.
    async fn check_earlier_publication(&self, name: &str, commit: &StatementCommit) -> Result<()> {
        let Some(table) = commit.stated_table else { return Ok(()) };
        if !matches!(self.find_stated_table(name, table).await?, StatedTable::Dropped) {
            return Ok(());
        }
        match self.call_directory(&RenewStagedTable { table }).await {
            Ok(_) => Err(create_dropped_retry_error(name)),
            // It was discarded without a publication.
            Err(error) if error.kind == ErrorKind::InvalidInput => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Does not outlast the client's deadline.
    pub(crate) async fn discard_staged_table(&self, table: TableId) {
        let deadline = self.get_call_deadline().min(Instant::now() + DISCARD_TIMEOUT);
        _ = self.get_pool().call_directory(&DiscardTable { table }, deadline).await;
    }

    async fn is_caused_by_discard(&self, error: &Error, table: TableId) -> bool {
        let is_rejection = |error: &Error| error.kind == ErrorKind::InvalidInput;
        is_rejection(error)
            && self.call_directory(&RenewStagedTable { table }).await.is_err_and(|it| is_rejection(&it))
    }

    /// Returns the receipt of the overlapping attempt with the same id. An ingest has consumed its rows, and so cannot
    /// compare them with that attempt's.
    async fn wait_for_other_attempt(&self, name: &str, commit: &StatementCommit) -> Result<Receipt> {
        commit.begin()?;
        let deadline = self.get_call_deadline().min(Instant::now() + OTHER_ATTEMPT_TIMEOUT);
        while commit.get_statement_digest().is_some() && Instant::now() < deadline {
            if let Ok(Some((_, Some(receipt)))) = self.find_settled_append(name, commit).await {
                return Ok(receipt);
            }
            tokio::time::sleep(OTHER_ATTEMPT_POLL_INTERVAL).await;
        }
        Err(Error::outcome_unknown(
            "the new table was discarded, after a timeout or by another attempt with this id, which may still commit",
        ))
    }

    /// Waits for a pending replacement, during which a cached `name` still gives the old table. Fails if an
    /// attempt with a stated random id has published a table that has been dropped or replaced since, or that still
    /// has its first name, and that is not `name`.
    async fn find_settled_append(
        &self,
        name: &str,
        commit: &StatementCommit,
    ) -> Result<Option<(Arc<TableSnapshot>, Option<Receipt>)>> {
        self.call_directory(&FindTable { name: name.to_owned() }).await?;
        let earlier = self.find_earlier_append(name, commit).await?;
        if commit.stated_table.is_none() || matches!(earlier, Some((_, Some(_)))) {
            return Ok(earlier);
        }
        // Each attempt can stage its own table, so the published one need not be the one that the id names.
        let request =
            FindPublishedTable { name: name.to_owned(), commit_digest: compute_commit_digest(commit) };
        let Some(table) = self.call_directory(&request).await? else { return Ok(earlier) };
        let holder = self.call_directory(&FindTable { name: name.to_owned() }).await?;
        if holder.is_some_and(|holder| holder.id == table) {
            return Ok(earlier);
        }
        match self.find_stated_table(name, table).await? {
            StatedTable::Dropped => Err(create_dropped_retry_error(name)),
            StatedTable::Renamed(snapshot) => {
                let receipt = self.find_append(&snapshot, &commit.options, commit.get_statement_digest());
                Ok(receipt.await?.map(|receipt| (snapshot, Some(receipt))).or(earlier))
            }
            StatedTable::Unchanged => Err(Error::invalid_input(format!(
                "an earlier attempt with this id has committed under another table name, so table {name:?} is \
                 unchanged; use a new id only if that table is to get the rows too"
            ))),
        }
    }

    /// Returns a staged table without rows. At most one of it and the staged tables of earlier attempts is published.
    pub(crate) async fn stage_table(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
        commit: &StatementCommit,
    ) -> Result<TableId> {
        let identity = (&commit.options.id, commit.options.get_routing_key(), commit.get_statement_digest());
        // An attempt must not publish the rows that another has computed from an earlier version. Of two such
        // attempts, the later one finds its source replaced.
        let source = commit.identify_read_target();
        let creation_id = (u128::from(compute_commit_digest(commit)) << u64::BITS)
            | (compute_digest(&(name, &schema, options, identity, source)) >> u64::BITS);
        loop {
            let request = CreateTable {
                name: name.to_owned(),
                schema: schema.clone(),
                options,
                request_id: self.create_request_id().await?,
                creation_id,
                is_staged: true,
            };
            let table = self.cache_table(self.call_directory(&request).await?.location).get_location().id;
            if !commit.may_be_retry {
                return Ok(table);
            }
            let find_rows = async {
                self.find_append(&*self.wait_for_placement(table).await?, &commit.options, None).await
            };
            match find_rows.await {
                Ok(None) => return Ok(table),
                Err(error) if !self.is_caused_by_discard(&error, table).await => return Err(error),
                _ => {}
            }
            self.call_directory(&DiscardTable { table }).await?;
        }
    }

    /// Returns only if the table has been discarded.
    pub(crate) async fn renew_staged_table(&self, table: TableId) -> Error {
        let mut interval = DISCARD_TIMEOUT;
        loop {
            match self.call_directory(&RenewStagedTable { table }).await {
                Ok(next_interval) => interval = next_interval,
                Err(error) if error.kind == ErrorKind::InvalidInput => return error,
                Err(_) => {}
            }
            tokio::time::sleep(interval).await;
        }
    }
}

/// Returns the upper half of each attempt's `creation_id`. It excludes the name and the columns, which a retry need
/// not repeat.
fn compute_commit_digest(commit: &StatementCommit) -> u64 {
    compute_digest(&commit.options.id) as u64
}

/// No reader sees a staged table, so every outcome before its publication is a failure.
pub(crate) fn mark_unsubmitted(error: Error) -> Error {
    if error.kind != ErrorKind::OutcomeUnknown {
        return error;
    }
    let context =
        "the statement has had no effect, since its new table was not published; while staging that table";
    error.with_context(context).with_kind(ErrorKind::Unavailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_outcome_before_the_publication_says_that_the_statement_had_no_effect() {
        let error = mark_unsubmitted(Error::outcome_unknown("timed out after the commit was submitted"));
        assert_eq!(error.kind, ErrorKind::Unavailable);
        assert!(error.message.starts_with("the statement has had no effect"), "{error}");
        let conflict = Error::conflict("another commit won");
        assert_eq!(mark_unsubmitted(conflict.clone()), conflict);
    }
}
