//! Transactions of several statements, as far as they can be atomic.
//!
//! A [`Transaction`] defers the changes of one table, which one commit can express: new rows, a new or replacing table
//! with its rows, a drop, or one statement that changes rows.
//! [`PinnedVersions`] makes several queries read one version of each table.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_protocol::{Permissions, Right};
use restow_sql::{PendingChange, StoredRows, TableWriter};
use restow_types::directory::{create_duplicate_name_error, create_missing_table_error};
use restow_types::{Error, Result, TableSchema, TableVersion};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::{Client, SchemaChange, StatementCommit, TableOptions, TableSnapshot, TableView, Upload};

/// Past this size, rows are uploaded as they come, and the transaction can no longer read them.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

/// The version of each table at its first read, by lowercase name.
#[derive(Default)]
pub struct PinnedVersions(Mutex<HashMap<String, TableView>>);

impl PinnedVersions {
    pub(crate) async fn get_table_view(&self, client: &Client, name: &str) -> Result<TableView> {
        let key = name.to_ascii_lowercase();
        if let Some(view) = self.0.lock().get(&key) {
            return Ok(view.clone());
        }
        let view = client.get_table_view(name, None).await?;
        Ok(self.0.lock().entry(key).or_insert(view).clone())
    }

    /// A change must read the current version, so it fails if an earlier query has read other rows or columns.
    pub(crate) fn pin_changed_table(&self, name: &str, snapshot: &Arc<TableSnapshot>) -> Result<()> {
        let mut views = self.0.lock();
        let view = views.entry(name.to_ascii_lowercase()).or_insert_with(|| snapshot.clone().into());
        let pinned = view.get_snapshot();
        if !Arc::ptr_eq(pinned, snapshot)
            && (pinned.id, pinned.compute_contents_hash()) != (snapshot.id, snapshot.compute_contents_hash())
        {
            return Err(Error::conflict(format!(
                "conflict: table {name:?} has changed since the transaction first read it; run the transaction again"
            )));
        }
        Ok(())
    }
}

/// Runs one statement at a time. Dropping it, which must follow any failed statement, discards its changes.
pub struct Transaction {
    client: Client,
    /// Those of the client's token. Nodes check them too, but only once rows are uploaded.
    permissions: Permissions,
    commit: Arc<StatementCommit>,
    change: Mutex<Option<Change>>,
}

struct Change {
    table: String,
    action: Action,
    /// They have all the columns of the table.
    buffered_rows: Vec<RecordBatch>,
    buffered_bytes: usize,
    upload: Option<RunningUpload>,
}

#[derive(Clone)]
enum Action {
    Append(Arc<TableSnapshot>),
    Create {
        schema: Arc<TableSchema>,
        options: TableOptions,
        replaces: bool,
    },
    Drop,
    /// `DELETE`, `UPDATE` or `MERGE`. Its upload keeps the table's turn, and no other statement can follow it.
    ChangeRows(Arc<TableSchema>, Arc<Mutex<Option<Upload>>>),
}

struct RunningUpload {
    /// `None` commits the rows. Without it, the end of the channel fails the upload.
    sender: mpsc::Sender<Option<RecordBatch>>,
    task: JoinSet<Result<()>>,
}

struct DeferredWriter {
    transaction: Arc<Transaction>,
    schema: Arc<TableSchema>,
}

impl Client {
    /// Returns a clone whose `INSERT`, `DELETE`, `UPDATE`, `MERGE`, `DROP TABLE` and `CREATE TABLE` with columns only add
    /// to `transaction`, and whose queries see those changes or fail. Any other statement commits as usual, so check [`Transaction::check_unchanged`] first.
    pub fn with_transaction(
        &self,
        transaction: Option<Arc<Transaction>>,
        versions: Option<Arc<PinnedVersions>>,
    ) -> Self {
        let mut client = self.clone();
        client.transaction = transaction;
        client.pinned_versions = versions;
        client
    }
}

impl Change {
    fn new(table: &str, action: Action) -> Self {
        Self { table: table.to_owned(), action, buffered_rows: Vec::new(), buffered_bytes: 0, upload: None }
    }

    fn get_schema(&self) -> Result<&Arc<TableSchema>> {
        match &self.action {
            Action::Append(snapshot) => Ok(&snapshot.schema),
            Action::Create { schema, .. } | Action::ChangeRows(schema, _) => Ok(schema),
            Action::Drop => Err(create_missing_table_error(&self.table)),
        }
    }

    fn concatenate_rows(&self) -> Result<RecordBatch> {
        Ok(concat_batches(&self.get_schema()?.to_arrow(), &self.buffered_rows)?)
    }

    fn create_atomicity_error(&self) -> Error {
        Error::invalid_input(format!(
            "this statement cannot be atomic with the transaction's change of table {:?}; commit that first. A \
             transaction can drop, create and insert into one table, or have one DELETE, UPDATE or MERGE",
            self.table
        ))
    }
}

impl Transaction {
    pub fn new(client: Client, permissions: Permissions, commit: Arc<StatementCommit>) -> Arc<Self> {
        Arc::new(Self { client, permissions, commit, change: Mutex::default() })
    }

    pub fn get_commit(&self) -> &Arc<StatementCommit> {
        &self.commit
    }

    /// Precedes a statement that commits by itself.
    pub fn check_unchanged(&self) -> Result<()> {
        self.change.lock().as_ref().map_or(Ok(()), |change| Err(change.create_atomicity_error()))
    }

    /// Returns what the transaction does to `table`. Fails if it changes another one, or if the token lacks `right`.
    fn find_action(&self, table: &str, right: Right) -> Result<Option<Action>> {
        if !self.permissions.has_right(table, right) {
            return Err(Error::permission_denied(format!(
                "the token lacks the {right} right on table {table:?}; ask an admin for a token that has it"
            )));
        }
        match &*self.change.lock() {
            Some(change)
                if !change.table.eq_ignore_ascii_case(table)
                    || matches!(change.action, Action::ChangeRows(..)) =>
            {
                Err(change.create_atomicity_error())
            }
            change => Ok(change.as_ref().map(|change| change.action.clone())),
        }
    }

    pub(crate) async fn create_table(
        &self,
        table: &str,
        schema: TableSchema,
        options: TableOptions,
        if_not_exists: bool,
    ) -> Result<()> {
        let replaces = match self.find_action(table, Right::Admin)? {
            Some(Action::Drop) => true,
            None if self.client.find_table_snapshot(table).await?.is_none() => false,
            _ if if_not_exists => return Ok(()),
            _ => return Err(create_duplicate_name_error(table)),
        };
        *self.change.lock() =
            Some(Change::new(table, Action::Create { schema: schema.into(), options, replaces }));
        Ok(())
    }

    pub(crate) async fn drop_table(&self, table: &str, if_exists: bool) -> Result<()> {
        let is_stored = match self.find_action(table, Right::Admin)? {
            Some(Action::Append(_) | Action::ChangeRows(..)) => true,
            Some(Action::Create { replaces, .. }) => replaces,
            // A table that cannot be read can still be dropped.
            None if self.client.list_tables().await?.iter().any(|name| name.eq_ignore_ascii_case(table)) => {
                true
            }
            _ if if_exists => return Ok(()),
            _ => return Err(create_missing_table_error(table)),
        };
        *self.change.lock() = is_stored.then(|| Change::new(table, Action::Drop));
        Ok(())
    }

    /// Returns the columns that [`Self::add_rows`] takes from now on.
    pub async fn open_table(&self, table: &str) -> Result<Arc<TableSchema>> {
        if self.find_action(table, Right::Appender)?.is_none() {
            let snapshot = self.client.get_append_table(table, &self.commit).await?;
            *self.change.lock() = Some(Change::new(table, Action::Append(snapshot)));
        }
        self.use_change(|change| change.get_schema().cloned())
    }

    pub(crate) async fn open_writer(self: &Arc<Self>, table: &str) -> Result<Box<dyn TableWriter>> {
        Ok(Box::new(DeferredWriter { transaction: self.clone(), schema: self.open_table(table).await? }))
    }

    /// The statement has passed [`Self::check_unchanged`].
    pub(crate) fn defer_change(&self, table: &str, schema: Arc<TableSchema>, upload: Upload) {
        *self.change.lock() =
            Some(Change::new(table, Action::ChangeRows(schema, Arc::new(Some(upload).into()))));
    }

    fn use_change<T>(&self, function: impl FnOnce(&mut Change) -> Result<T>) -> Result<T> {
        function(
            self.change
                .lock()
                .as_mut()
                .ok_or_else(|| Error::internal("the transaction has no open table"))?,
        )
    }

    pub async fn add_rows(&self, batch: RecordBatch) -> Result<()> {
        let is_full = self.use_change(|change| {
            change.buffered_bytes += batch.get_array_memory_size();
            change.buffered_rows.push(batch);
            Ok(change.buffered_bytes > MAX_BUFFERED_BYTES)
        })?;
        if is_full { self.upload_buffered_rows().await } else { Ok(()) }
    }

    async fn upload_buffered_rows(&self) -> Result<()> {
        let (sender, batch) = self.use_change(|change| {
            let batch = change.concatenate_rows()?;
            change.buffered_rows.clear();
            change.buffered_bytes = 0;
            let upload = change
                .upload
                .get_or_insert_with(|| self.start_upload(change.table.clone(), change.action.clone()));
            Ok((upload.sender.clone(), batch))
        })?;
        if sender.send(Some(batch)).await.is_err() {
            return self
                .finish_upload()
                .await
                .and(Err(Error::internal("the upload has ended before its rows")));
        }
        Ok(())
    }

    fn start_upload(&self, table: String, action: Action) -> RunningUpload {
        let (sender, receiver) = mpsc::channel(1);
        let receive_batch = |mut receiver: mpsc::Receiver<Option<RecordBatch>>| async move {
            let batch =
                receiver.recv().await.ok_or_else(|| Error::unavailable("the transaction was rolled back"))?;
            Ok(batch.map(|batch| (batch, receiver)))
        };
        let batches = stream::try_unfold(receiver, receive_batch).fuse().boxed();
        let client = self.client.clone();
        let commit = self.commit.clone();
        let mut task = JoinSet::new();
        task.spawn(async move {
            match action {
                Action::Append(snapshot) => {
                    commit
                        .commit_upload(
                            client.upload_statement_rows(&table, &snapshot, batches, &commit).await?,
                        )
                        .await?
                }
                Action::Create { schema, options, replaces } => {
                    client
                        .create_table_with_commit(
                            &table,
                            &schema.to_arrow(),
                            batches,
                            options,
                            replaces,
                            &commit,
                        )
                        .await?
                }
                Action::Drop | Action::ChangeRows(..) => return Err(create_missing_table_error(&table)),
            };
            Ok(())
        });
        RunningUpload { sender, task }
    }

    async fn finish_upload(&self) -> Result<()> {
        let upload = self.use_change(|change| Ok(change.upload.take()))?;
        let RunningUpload { sender, mut task } =
            upload.ok_or_else(|| Error::internal("no upload has started"))?;
        // The task has the reason if it no longer receives.
        _ = sender.send(None).await;
        task.join_next()
            .await
            .ok_or_else(|| Error::internal("the upload has no task"))?
            .map_err(Error::internal)?
    }

    /// Makes all changes visible at once. After an error other than `OutcomeUnknown`, none is.
    pub async fn commit_changes(&self) -> Result<()> {
        let has_rows = |change: &Change| change.upload.is_some() || !change.buffered_rows.is_empty();
        let change =
            self.change.lock().as_ref().map(|it| (it.table.clone(), it.action.clone(), has_rows(it)));
        match change {
            None | Some((_, Action::Append(_), false)) => Ok(()),
            Some((_, Action::ChangeRows(_, upload), _)) => {
                let upload =
                    upload.lock().take().ok_or_else(|| Error::internal("the transaction has ended"))?;
                self.commit.commit_upload(upload).await.map(drop)
            }
            Some((table, Action::Drop, _)) => {
                self.commit.begin()?;
                self.client.drop_table_if_exists(&table).await.map(drop)
            }
            Some((table, Action::Create { schema, options, replaces: false }, false)) => {
                self.commit.begin()?;
                self.client.create_table(&table, Arc::unwrap_or_clone(schema), options).await.map(drop)
            }
            Some(_) => {
                self.upload_buffered_rows().await?;
                self.finish_upload().await
            }
        }
    }

    pub(crate) fn get_pending_change(&self) -> Option<PendingChange> {
        let change = self.change.lock();
        let change = change.as_ref()?;
        Some(PendingChange {
            table: change.table.clone(),
            appended_schema: match &change.action {
                Action::Append(snapshot) => Some(snapshot.schema.clone()),
                _ => None,
            },
        })
    }

    pub(crate) fn read_pending_rows(&self) -> Result<RecordBatch> {
        self.use_change(|change| match change.upload {
            _ if matches!(change.action, Action::ChangeRows(..)) => Err(Error::invalid_input(format!(
                "reading table {:?} is not supported after the transaction's DELETE, UPDATE or MERGE; commit first",
                change.table
            ))),
            None => change.concatenate_rows(),
            Some(_) => Err(Error::invalid_input(format!(
                "reading table {:?} is not supported once the transaction has added over {MAX_BUFFERED_BYTES} bytes to \
                 it; commit first",
                change.table
            ))),
        })
    }

    /// Adds a new table to the sorted `names`, or removes a dropped one.
    pub(crate) fn update_table_list(&self, names: &mut Vec<String>) {
        let Some(change) = &*self.change.lock() else { return };
        if !matches!(change.action, Action::Append(_)) {
            names.retain(|name| !name.eq_ignore_ascii_case(&change.table));
            names.extend(change.get_schema().ok().map(|_| change.table.clone()));
            names.sort_by_key(|name| name.to_ascii_lowercase());
        }
    }
}

#[async_trait]
impl TableWriter for DeferredWriter {
    fn get_schema(&self) -> &TableSchema {
        &self.schema
    }

    async fn alter_table(&self, _: SchemaChange) -> Result<TableVersion> {
        Err(Error::internal("ALTER TABLE cannot be deferred"))
    }

    /// No version has the rows yet.
    async fn append_rows(&self, StoredRows { mut batches, .. }: StoredRows) -> Result<(TableVersion, u64)> {
        let mut row_count = 0;
        while let Some(batch) = batches.try_next().await? {
            row_count += batch.num_rows() as u64;
            self.transaction.add_rows(batch).await?;
        }
        Ok((TableVersion::default(), row_count))
    }
}
