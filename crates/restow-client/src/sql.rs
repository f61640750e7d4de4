//! Runs SQL statements on the cluster. `restow-sql` plans them.

use std::any::Any;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use async_trait::async_trait;
use futures::StreamExt;
use parking_lot::Mutex;
use restow_sandbox::Program;
use restow_scan::ScanPlan;
use restow_sql::{
    BatchStream, Database, ExchangeJob, ExchangeOptions, PendingChange, RunningScan, SqlOptions, SqlResult,
    StatementDescription, StoredRows, TableEditor, TableReader, TableWriter,
};
use restow_types::directory::ViewDefinition;
use restow_types::{ContainerId, Error, ErrorKind, Result, TableSchema, TableVersion};

use crate::global_index::{IndexUse, UnversionedTable};
use crate::scan::{PredictedTable, PreparedScan};
use crate::statement_commit::compute_digest;
use crate::stored_rows::StatementTarget;
use crate::{
    Client, PinnedVersions, SchemaChange, StatementCommit, TableOptions, TableSnapshot, TableView,
    Transaction,
};

struct ClusterDatabase {
    client: Client,
    /// Set once a scan of the statement has proved too large for a global index.
    index_use: Arc<OnceLock<IndexUse>>,
    commit: Arc<StatementCommit>,
    /// The versions that the current attempt of a change reads. It runs several queries.
    change_versions: Mutex<Option<Arc<PinnedVersions>>>,
}

impl ClusterDatabase {
    fn new(client: Client, commit: Arc<StatementCommit>) -> Self {
        Self { client, index_use: Arc::default(), commit, change_versions: Mutex::default() }
    }

    fn get_pinned_versions(&self) -> Option<Arc<PinnedVersions>> {
        self.change_versions.lock().clone().or_else(|| self.client.pinned_versions.clone())
    }
}

struct ClusterTable {
    client: Client,
    view: TableView,
    index_use: IndexUse,
}

struct ClusterTableWriter {
    client: Client,
    name: String,
    snapshot: Arc<TableSnapshot>,
    commit: Arc<StatementCommit>,
}

impl Client {
    /// Runs one statement. A query reads one version of each table that it names.
    pub async fn sql(&self, statement: &str, options: &SqlOptions) -> Result<SqlResult> {
        let commit = StatementCommit::new(None);
        let result = self.sql_with_commit(statement, options, &commit).await;
        result.map_err(|error| commit.add_retry_hint(error, "sql_with_commit and the id "))
    }

    /// Like [`Self::sql`], with an id. For 24 hours, a retry of a statement that commits rows with the same id
    /// changes nothing and succeeds. Another statement with that id on the same table is an error.
    pub async fn sql_with_commit(
        &self,
        statement: &str,
        options: &SqlOptions,
        commit: &Arc<StatementCommit>,
    ) -> Result<SqlResult> {
        let (client, _permit) = self.admit_statement(statement).await?;
        let database = ClusterDatabase::new(client, commit.clone());
        self.delegate_future(pin!(restow_sql::run_statement(Box::new(database), statement, options))).await
    }

    /// Parses a statement and plans a `SELECT`, without running either.
    pub async fn describe_sql(&self, statement: &str, options: &SqlOptions) -> Result<StatementDescription> {
        restow_sql::describe_statement(
            Box::new(ClusterDatabase::new(self.clone(), StatementCommit::new(None))),
            statement,
            options,
        )
        .await
    }
}

#[async_trait]
impl Database for ClusterDatabase {
    fn get_deadline(&self) -> Option<Instant> {
        self.client.get_deadline()
    }

    async fn open_table(&self, name: &str, at_version: Option<TableVersion>) -> Result<Box<dyn TableReader>> {
        let view = match (self.get_pinned_versions(), at_version) {
            (Some(versions), None) => Box::pin(versions.get_table_view(&self.client, name)).await?,
            _ => self.client.get_table_view(name, at_version).await?,
        };
        self.commit.record_read(name, view.get_snapshot());
        let index_use = self.index_use.get().copied().unwrap_or_default();
        Ok(Box::new(ClusterTable { client: self.client.clone(), view, index_use }))
    }

    async fn open_unversioned_table(&self, name: &str) -> Option<Box<dyn TableReader>> {
        if self.get_pinned_versions().is_some() {
            return None;
        }
        match UnversionedTable::open(&self.client, name, &self.index_use).await {
            Some(table) => Some(Box::new(table)),
            None => Some(Box::new(PredictedTable::open(&self.client, name)?)),
        }
    }

    fn get_exchange_options(&self) -> Option<ExchangeOptions> {
        // The nodes plan a statement again from its text, and could not derive the queries of a change.
        self.client.get_exchange_options().filter(|_| !self.commit.is_change())
    }

    async fn run_exchange(&self, job: ExchangeJob) -> Result<BatchStream> {
        self.client.run_exchange(job).await
    }

    async fn has_table(&self, name: &str) -> Result<bool> {
        Ok(self.client.find_table_snapshot(name).await?.is_some())
    }

    async fn list_tables(&self) -> Result<Vec<String>> {
        let mut names = self.client.list_tables().await?;
        self.client.transaction.iter().for_each(|transaction| transaction.update_table_list(&mut names));
        Ok(names)
    }

    async fn find_view(&self, name: &str) -> Result<Option<ViewDefinition>> {
        self.client.find_view(name).await
    }

    async fn list_views(&self) -> Result<Vec<String>> {
        self.client.list_views().await
    }

    async fn create_view(&self, view: ViewDefinition, replaces: bool) -> Result<()> {
        self.commit.begin()?;
        self.client.create_view(view, replaces).await
    }

    async fn drop_view(&self, name: &str) -> Result<()> {
        self.commit.begin()?;
        self.client.drop_view(name).await
    }

    fn get_pending_change(&self) -> Option<PendingChange> {
        self.client.transaction.as_ref()?.get_pending_change()
    }

    fn read_pending_rows(&self) -> Result<RecordBatch> {
        self.client
            .transaction
            .as_ref()
            .ok_or_else(|| Error::internal("the statement has no transaction"))?
            .read_pending_rows()
    }

    async fn find_earlier_commit(
        &self,
        name: &str,
        statement: &str,
        statement_with_sources: &str,
        is_change: bool,
    ) -> Result<Option<(TableVersion, u64)>> {
        let Self { client, commit, .. } = self;
        if is_change {
            commit.mark_change();
        }
        let digest = compute_digest(&statement);
        if commit.statement_digest.set(digest).is_err() {
            return Err(Error::invalid_input(
                "commit has been used for a statement; create one for each run",
            ));
        }
        commit.target_name.get_or_init(|| name.to_owned());
        if !commit.may_be_retry {
            return Ok(None);
        }
        let earlier = match client.find_earlier_append(name, commit).await {
            Err(error) if error.kind == ErrorKind::InvalidInput && statement_with_sources != statement => {
                let digest = compute_digest(&statement_with_sources);
                let earlier = client.find_named_append(name, commit.get_options(), Some(digest)).await?;
                Some(earlier.filter(|(_, receipt)| receipt.is_some()).ok_or(error)?)
            }
            result => result?,
        };
        let Some((_, Some(receipt))) = earlier else { return Ok(None) };
        commit.begin()?;
        commit.receipt.get_or_init(|| receipt);
        Ok(Some((receipt.version, receipt.row_count)))
    }

    async fn create_table(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
        if_not_exists: bool,
    ) -> Result<TableVersion> {
        if let Some(transaction) = &self.client.transaction {
            return transaction
                .create_table(name, schema, options, if_not_exists)
                .await
                .map(|()| TableVersion::default());
        }
        self.commit.begin()?;
        let snapshot = if if_not_exists {
            self.client.create_table_if_missing(name, schema, options).await?
        } else {
            self.client.create_table(name, schema, options).await?
        };
        Ok(snapshot.version)
    }

    async fn open_writer(&self, name: &str) -> Result<Box<dyn TableWriter>> {
        // Of the statements with a writer, only `INSERT` has a digest, and uses its id.
        let snapshot = match self.commit.get_statement_digest() {
            Some(_) if let Some(transaction) = &self.client.transaction => {
                return transaction.open_writer(name).await;
            }
            Some(_) => self.client.get_append_table(name, &self.commit).await?,
            None => self.client.get_table_snapshot(name).await?,
        };
        Ok(Box::new(ClusterTableWriter {
            client: self.client.clone(),
            name: name.to_owned(),
            snapshot,
            commit: self.commit.clone(),
        }))
    }

    async fn open_editor(&self, name: &str) -> Result<Box<dyn TableEditor>> {
        self.client.transaction.as_deref().map_or(Ok(()), Transaction::check_unchanged)?;
        let change = self.client.open_change(name, &self.commit).await?;
        let versions = self.client.pinned_versions.clone().unwrap_or_default();
        versions.pin_changed_table(name, &change.snapshot)?;
        *self.change_versions.lock() = Some(versions);
        Ok(Box::new(change))
    }

    async fn rename_table(&self, name: &str, new_name: &str) -> Result<()> {
        self.commit.begin()?;
        self.client.rename_table(name, new_name).await
    }

    async fn create_table_with_rows(
        &self,
        name: &str,
        schema: &Schema,
        StoredRows { batches, job }: StoredRows,
        options: TableOptions,
        replaces: bool,
    ) -> Result<(TableVersion, u64)> {
        self.client.transaction.as_deref().map_or(Ok(()), Transaction::check_unchanged)?;
        let receipt = self
            .client
            .create_table_with_rows(name, schema, batches, job, options, replaces, &self.commit)
            .await?;
        Ok((receipt.version, receipt.row_count))
    }

    async fn drop_table(&self, name: &str, if_exists: bool) -> Result<()> {
        if let Some(transaction) = &self.client.transaction {
            return transaction.drop_table(name, if_exists).await;
        }
        self.commit.begin()?;
        if if_exists {
            self.client.drop_table_if_exists(name).await.map(drop)
        } else {
            self.client.drop_table(name).await
        }
    }
}

#[async_trait]
impl TableWriter for ClusterTableWriter {
    fn get_schema(&self) -> &TableSchema {
        &self.snapshot.schema
    }

    async fn alter_table(&self, change: SchemaChange) -> Result<TableVersion> {
        self.commit.begin()?;
        self.client.alter_snapshot(&self.snapshot, change).await
    }

    async fn append_rows(&self, StoredRows { batches, job }: StoredRows) -> Result<(TableVersion, u64)> {
        let Self { client, name, snapshot, commit } = self;
        let target = StatementTarget { name, snapshot, commit, is_staged: false };
        let receipt = client.commit_stored_rows(target, batches, job).await?;
        commit.receipt.get_or_init(|| receipt);
        Ok((receipt.version, receipt.row_count))
    }
}

impl TableReader for ClusterTable {
    fn get_version(&self) -> Option<TableVersion> {
        Some(self.view.get_version())
    }

    fn get_schema(&self) -> &TableSchema {
        self.view.get_schema()
    }

    fn get_options(&self) -> TableOptions {
        self.view.get_snapshot().options
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(self.view.iter_row_counts())
    }

    fn share_view(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        Some(Arc::new(self.view.clone()))
    }

    fn start_scan(
        &self,
        plan: ScanPlan,
        programs: Vec<Arc<Program>>,
        no_pushdown: bool,
    ) -> Result<RunningScan> {
        let batches = self.client.start_scan(
            &self.view,
            PreparedScan::new(&plan, programs)?,
            no_pushdown,
            self.index_use,
        )?;
        Ok(RunningScan {
            summary: batches.share_statistics(),
            batches: self.client.delegate_stream(batches.boxed()),
        })
    }
}
