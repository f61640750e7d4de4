//! The id of the commit of a statement or an append, and the one decision between that commit and a cancellation.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use restow_protocol::messages::append_stages::AppendTrace;
use restow_types::container::SourceRange;
use restow_types::table::CHANGE_SOURCE;
use restow_types::{ContentHash, Error, ErrorKind, Result, TableId, serialize};

use crate::append::CommitTime;
use crate::{
    AppendOptions, Client, Receipt, TableSnapshot, Upload, format_table_id, needs_retry_hint, parse_table_id,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Decision {
    Commit,
    Cancel,
}

/// Belongs to one run of one statement or append; see [`Client::sql_with_commit`] and [`Client::append_with_commit`].
#[derive(Debug)]
pub struct StatementCommit {
    /// The given or random id, without the table that it names.
    base_id: String,
    pub(crate) options: AppendOptions,
    /// Replaces `options` once the commit is known to be a change.
    change_options: OnceLock<AppendOptions>,
    source: Option<SourceRange>,
    /// The columns of the key that an append merges on, if any.
    pub(crate) merge_on: Vec<String>,
    /// False for a random id, which no earlier commit has.
    pub(crate) may_be_retry: bool,
    /// Identifies the contents in place of the rows, which a query need not repeat.
    pub(crate) statement_digest: OnceLock<u128>,
    /// The name of the table that the statement writes.
    pub(crate) target_name: OnceLock<String>,
    /// The first version of that table that the statement has read.
    read_target: OnceLock<Arc<TableSnapshot>>,
    decision: OnceLock<Decision>,
    /// The table that the given id names; see [`format_table_id`].
    pub(crate) stated_table: Option<TableId>,
    /// The table that this run has submitted its commit to, unless that has certainly failed.
    submitted_table: Mutex<Option<TableId>>,
    trace: OnceLock<AppendTrace>,
    pub(crate) receipt: OnceLock<Receipt>,
}

impl StatementCommit {
    /// `None` or an empty `id` is a random id.
    pub fn new(id: Option<String>) -> Arc<Self> {
        let id = id.filter(|id| !id.is_empty());
        let may_be_retry = id.is_some();
        Self::for_append(id.map(AppendOptions::with_id).unwrap_or_default(), may_be_retry)
    }

    /// `may_be_retry` is false for a random id.
    pub fn for_append(options: AppendOptions, may_be_retry: bool) -> Arc<Self> {
        Arc::new(Self::create(options, may_be_retry, ""))
    }

    /// An append of the rows that `source` describes, which also stores the end of its offsets. It fails with `Conflict`
    /// unless they start at the stored end, or the table has none. The source's name is the routing key.
    pub fn for_source(source: SourceRange, id: Option<String>) -> Result<Arc<Self>> {
        source.validate()?;
        if source.is_change() {
            return Err(Error::invalid_input(format!(
                "source {:?} is reserved; use another name",
                source.source
            )));
        }
        let may_be_retry = id.is_some();
        let id = id.unwrap_or_else(|| AppendOptions::default().id);
        let options = AppendOptions { id, routing_key: Some(source.source.clone()) };
        Ok(Arc::new(Self { source: Some(source), ..Self::create(options, may_be_retry, "") }))
    }

    /// An append that replaces the rows whose columns `merge_on` equal those of one of its rows. Of its own rows with one
    /// key, it keeps the last. It needs [`Right::Editor`](crate::Right), and has no routing key.
    pub fn for_merge(merge_on: Vec<String>, id: Option<String>) -> Result<Arc<Self>> {
        if merge_on.is_empty() {
            return Err(Error::invalid_input("merge_on is empty; list the columns of the key, or omit it"));
        }
        let may_be_retry = id.is_some();
        let options = id.map(AppendOptions::with_id).unwrap_or_default();
        let commit = Self { merge_on, ..Self::create(options, may_be_retry, "") };
        commit.mark_change();
        Ok(Arc::new(commit))
    }

    /// Returns a commit with the same id, for a statement of a transaction that may be cancelled by itself.
    pub fn copy_id(&self) -> Arc<Self> {
        Self::for_append(AppendOptions { id: self.get_id(), ..self.options.clone() }, self.may_be_retry)
    }

    /// Like [`Self::for_append`], but an append under the same id does not pass for this replacement of a table.
    pub fn for_replacement(options: AppendOptions, may_be_retry: bool) -> Arc<Self> {
        Arc::new(Self::create(options, may_be_retry, "/replacement"))
    }

    fn create(options: AppendOptions, may_be_retry: bool, id_suffix: &str) -> Self {
        let (base_id, stated_table) = parse_table_id(&options.id).unzip();
        let base_id = base_id.unwrap_or(&options.id).to_owned();
        Self {
            change_options: OnceLock::new(),
            source: None,
            merge_on: Vec::new(),
            options: AppendOptions { id: format!("{base_id}{id_suffix}"), ..options },
            base_id,
            may_be_retry: may_be_retry || stated_table.is_some(),
            statement_digest: OnceLock::new(),
            target_name: OnceLock::new(),
            read_target: OnceLock::new(),
            decision: OnceLock::new(),
            stated_table,
            submitted_table: Mutex::new(None),
            trace: OnceLock::new(),
            receipt: OnceLock::new(),
        }
    }

    /// Returns the id for a retry. Once a commit with a random id has begun, the id names its table too.
    pub fn get_id(&self) -> String {
        let is_random = !self.may_be_retry || self.stated_table.is_some();
        let submitted_table = self.submitted_table.lock().filter(|_| is_random);
        match submitted_table.or(self.stated_table) {
            Some(table) => format_table_id(&self.base_id, table),
            None => self.base_id.clone(),
        }
    }

    /// Returns the id under which the table records the commit, and the routing key.
    pub fn get_options(&self) -> &AppendOptions {
        self.change_options.get().unwrap_or(&self.options)
    }

    /// Routes the commit to the table's changes.
    pub(crate) fn mark_change(&self) {
        let routing_key = Some(CHANGE_SOURCE.to_owned());
        self.change_options.get_or_init(|| AppendOptions { id: self.options.id.clone(), routing_key });
    }

    pub(crate) fn is_change(&self) -> bool {
        self.change_options.get().is_some()
    }

    pub(crate) fn get_source(&self) -> Option<SourceRange> {
        if self.is_change() { Some(SourceRange::for_change(0)) } else { self.source.clone() }
    }

    /// Keeps the statement from committing, and returns true, unless its commit has begun. Whoever ends a statement
    /// from outside may report a failure only after true, and otherwise awaits it or reports `OutcomeUnknown`.
    pub fn try_cancel(&self) -> bool {
        *self.decision.get_or_init(|| Decision::Cancel) == Decision::Cancel
    }

    pub fn has_begun(&self) -> bool {
        self.decision.get() == Some(&Decision::Commit)
    }

    /// Names the id in an error of kind `OutcomeUnknown`. `parameter` is what the caller writes before it.
    pub fn add_retry_hint(&self, error: Error, parameter: &str) -> Error {
        if !needs_retry_hint(&error) {
            return error;
        }
        Error::outcome_unknown(format!(
            "{error}; it may have committed, so retry only with {parameter}{}",
            self.get_id()
        ))
    }

    /// Precedes every request that can commit the statement.
    pub fn begin(&self) -> Result<()> {
        match self.decision.get_or_init(|| Decision::Commit) {
            Decision::Commit => Ok(()),
            Decision::Cancel => Err(Error::unavailable("the statement was cancelled before its commit")),
        }
    }

    /// Like [`Self::begin`], for a request that commits rows to `table`.
    pub(crate) fn begin_on_table(&self, table: TableId) -> Result<()> {
        *self.submitted_table.lock() = Some(table);
        self.begin().inspect_err(|_| *self.submitted_table.lock() = None)
    }

    pub async fn commit_upload(&self, mut upload: Upload) -> Result<Receipt> {
        if let Some(keys) = upload.merge_keys.take() {
            return Box::pin(upload.commit_merge(&keys, self)).await;
        }
        let result = self.submit_upload(&mut upload).await;
        upload.end_change_turn().await;
        result
    }

    /// After a certain failure the id does not name the table, whose drop would leave a retry without an outcome.
    pub(crate) async fn submit_upload(&self, upload: &mut Upload) -> Result<Receipt> {
        self.begin_on_table(upload.get_table_id())?;
        let result = upload.commit(Vec::new()).await;
        if result.as_ref().is_err_and(|error| error.kind != ErrorKind::OutcomeUnknown) {
            *self.submitted_table.lock() = None;
        }
        self.trace.get_or_init(|| std::mem::take(&mut upload.timer.trace));
        result
    }

    /// Returns where the time of the append went, once its commit has ended.
    pub fn get_trace(&self) -> Option<&AppendTrace> {
        self.trace.get()
    }

    /// Returns the receipt of an `INSERT` that has succeeded outside a transaction. That of a retry is the first one.
    pub fn get_receipt(&self) -> Option<Receipt> {
        self.receipt.get().copied()
    }

    pub(crate) fn record_read(&self, name: &str, snapshot: &Arc<TableSnapshot>) {
        if self.target_name.get().is_some_and(|target| target.eq_ignore_ascii_case(name)) {
            self.read_target.get_or_init(|| snapshot.clone());
        }
    }

    /// Returns the id and the contents hash of the table that the statement both reads and writes.
    pub(crate) fn identify_read_target(&self) -> Option<(TableId, ContentHash)> {
        self.read_target.get().map(|snapshot| (snapshot.id, snapshot.compute_contents_hash()))
    }

    pub(crate) fn get_statement_digest(&self) -> Option<u128> {
        self.statement_digest.get().copied()
    }
}

impl Client {
    pub(crate) async fn upload_statement_rows(
        &self,
        table: &str,
        snapshot: &Arc<TableSnapshot>,
        batches: BoxStream<'_, Result<RecordBatch>>,
        commit: &StatementCommit,
    ) -> Result<Upload> {
        let mut upload = self.upload_rows(table, snapshot, batches, commit, CommitTime::Later).await?;
        upload.statement_digest = commit.get_statement_digest();
        Ok(upload)
    }
}

pub(crate) fn compute_digest(value: &impl serde::Serialize) -> u128 {
    let hash = ContentHash::compute(&serialize(value));
    u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
