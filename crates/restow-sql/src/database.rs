//! What SQL needs of a cluster. `restow-client` implements it.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use async_trait::async_trait;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use restow_format::RowIdBitmap;
use restow_sandbox::Program;
use restow_scan::{ScanPlan, ScanSummary};
use restow_types::directory::{ViewDefinition, create_missing_view_error};
use restow_types::table::{SchemaChange, TableOptions};
use restow_types::{ContainerId, Error, Result, TableSchema, TableVersion};

use crate::exchange::{ExchangeJob, ExchangeOptions};

pub type BatchStream = BoxStream<'static, Result<RecordBatch>>;

/// The rows of an `INSERT` or a `CREATE TABLE ... AS`.
pub struct StoredRows {
    /// If there is a job, they are computed only once they are polled.
    pub batches: BatchStream,
    /// Its last stage yields the same rows, for the nodes to encode as blocks.
    pub job: Option<ExchangeJob>,
}

impl From<BatchStream> for StoredRows {
    fn from(batches: BatchStream) -> Self {
        Self { batches, job: None }
    }
}

/// The tables of a cluster, for one statement. Table names match in any letter case.
#[async_trait]
pub trait Database: Send + Sync {
    /// Returns the time at which a query fails if it has not ended.
    fn get_deadline(&self) -> Option<Instant>;

    /// Opens the table's current version, or `at_version`.
    async fn open_table(&self, name: &str, at_version: Option<TableVersion>) -> Result<Box<dyn TableReader>>;

    /// Opens a table for one pushed-down scan, which chooses the version. The schema may be outdated, and the reader
    /// may list no row counts. If the scan fails while the reader has no version, it has returned no row, and the
    /// caller opens the table in the ordinary way. Returns `None` for a table that gains nothing from this.
    async fn open_unversioned_table(&self, name: &str) -> Option<Box<dyn TableReader>>;

    /// Returns `None` if every query runs in this process.
    fn get_exchange_options(&self) -> Option<ExchangeOptions> {
        None
    }

    /// Runs the stages of `job` on the nodes. The result depends on no node any more.
    async fn run_exchange(&self, _job: ExchangeJob) -> Result<BatchStream> {
        Err(Error::internal("the database has no exchanges"))
    }

    async fn has_table(&self, name: &str) -> Result<bool>;

    /// Returns the names of the tables, sorted.
    async fn list_tables(&self) -> Result<Vec<String>>;

    async fn find_view(&self, _name: &str) -> Result<Option<ViewDefinition>> {
        Ok(None)
    }

    /// Returns the names of the views, sorted.
    async fn list_views(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn create_view(&self, _view: ViewDefinition, _replaces: bool) -> Result<()> {
        Err(Error::internal("the database has no views"))
    }

    async fn drop_view(&self, name: &str) -> Result<()> {
        Err(create_missing_view_error(name))
    }

    /// Returns the change that the statement's transaction has not committed yet.
    fn get_pending_change(&self) -> Option<PendingChange> {
        None
    }

    /// Returns the rows that [`Self::get_pending_change`] adds, with all columns of their table.
    fn read_pending_rows(&self) -> Result<RecordBatch> {
        Err(Error::internal("the statement has no transaction"))
    }

    /// Precedes a statement that commits rows to the table. If it is a retry of one that has committed, returns that
    /// table version and the number of rows. `statement` has the values of its parameters.
    /// `statement_with_sources` is the first attempt's `statement` if the table has got the name of a source since.
    /// `is_change` is true for a statement that can delete rows.
    async fn find_earlier_commit(
        &self,
        _name: &str,
        _statement: &str,
        _statement_with_sources: &str,
        _is_change: bool,
    ) -> Result<Option<(TableVersion, u64)>> {
        Ok(None)
    }

    async fn create_table(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
        if_not_exists: bool,
    ) -> Result<TableVersion>;

    /// Opens the table's current version for a change that is planned against its schema.
    async fn open_writer(&self, name: &str) -> Result<Box<dyn TableWriter>>;

    /// Waits for the table's earlier changes. Until the next call, each table is then opened at one version, and this one
    /// at the editor's.
    async fn open_editor(&self, _name: &str) -> Result<Box<dyn TableEditor>> {
        Err(Error::internal("the database cannot change rows"))
    }

    async fn rename_table(&self, name: &str, new_name: &str) -> Result<()>;

    /// Creates or replaces a table as one atomic step, and returns its version and the number of rows.
    async fn create_table_with_rows(
        &self,
        name: &str,
        schema: &Schema,
        rows: StoredRows,
        options: TableOptions,
        replaces: bool,
    ) -> Result<(TableVersion, u64)>;

    async fn drop_table(&self, name: &str, if_exists: bool) -> Result<()>;
}

pub struct PendingChange {
    pub table: String,
    /// The columns of the rows that the change adds to the stored ones. `None` if it drops, creates or replaces the table.
    pub appended_schema: Option<Arc<TableSchema>>,
}

/// A table as its name led to it. No change reaches a table that has taken the name since.
#[async_trait]
pub trait TableWriter: Send + Sync {
    fn get_schema(&self) -> &TableSchema;

    /// Fails with `Conflict` if the table's schema or name has changed since it was opened.
    async fn alter_table(&self, change: SchemaChange) -> Result<TableVersion>;

    /// Appends all of `rows` or nothing, and returns the table version and the number of rows.
    async fn append_rows(&self, rows: StoredRows) -> Result<(TableVersion, u64)>;
}

/// One commit that deletes rows of a table and adds others.
#[async_trait]
pub trait TableEditor: Send {
    fn get_schema(&self) -> &TableSchema;

    /// Precedes the commit, exactly once.
    async fn add_rows(&mut self, batches: BoxStream<'_, Result<RecordBatch>>) -> Result<()>;

    /// Returns the table version and `row_count`, or those of an earlier commit with the statement's id. Fails with
    /// `Conflict` if another change has committed since the editor was opened.
    async fn commit(
        self: Box<Self>,
        deleted_rows: RowIdBitmap,
        row_count: u64,
    ) -> Result<(TableVersion, u64)>;

    async fn abort(self: Box<Self>);
}

/// One version of one table.
pub trait TableReader: Send + Sync {
    /// Returns `None` for an unversioned table until its scan has chosen one.
    fn get_version(&self) -> Option<TableVersion>;

    fn get_schema(&self) -> &TableSchema;

    fn get_options(&self) -> TableOptions {
        TableOptions::default()
    }

    /// Returns the row count of each container, in `_row_id` order. It includes deleted rows, so it answers no query.
    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_>;

    /// Returns what [`Database::run_exchange`] needs to read this version, or `None` if it cannot.
    fn share_view(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        None
    }

    /// Starts a scan. The plan calls `programs` by index. With `no_pushdown`, it runs in this process.
    fn start_scan(
        &self,
        plan: ScanPlan,
        programs: Vec<Arc<Program>>,
        no_pushdown: bool,
    ) -> Result<RunningScan>;
}

pub struct RunningScan {
    pub batches: BatchStream,
    /// The scan updates it as it runs.
    pub summary: Arc<Mutex<ScanSummary>>,
}

/// Runs an operation that submits no commit, and fails it with `Unavailable` at `deadline`.
pub async fn run_until_deadline<T>(
    deadline: Option<Instant>,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(deadline) = deadline else { return operation.await };
    let result = tokio::time::timeout_at(deadline.into(), operation).await;
    result.map_err(|_| create_deadline_error())?
}

pub(crate) fn create_deadline_error() -> Error {
    Error::unavailable("timed out; retry with a longer timeout")
}
