//! The state that the scans of one statement share.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use restow_scan::ScanSummary;
use restow_types::directory::ViewDefinition;
use restow_types::{Column, ColumnId, Result, TableSchema, TableVersion};

use super::SqlOptions;
use crate::expansion::open_system_table;
use crate::general::Destination;
use crate::work_limits::WorkLimits;
use crate::{Database, TableReader, run_until_deadline};

static ROW_ID_COLUMN: LazyLock<Column> = LazyLock::new(Column::for_row_id);

/// Identifies a scan in a plan. One scan can run several times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ScanId(usize);

pub(crate) struct QueryContext {
    pub database: Box<dyn Database>,
    pub options: SqlOptions,
    pub limits: Arc<WorkLimits>,
    /// The value of `now()`.
    pub started_at: DateTime<Utc>,
    /// Whether the statement is an `EXPLAIN ANALYZE`.
    pub is_analyzed: AtomicBool,
    /// Set before the query of an `INSERT` or a `CREATE TABLE ... AS` is planned.
    pub destination: OnceLock<Destination>,
    /// Set before the general planner runs.
    statement: OnceLock<String>,
    version: OnceLock<TableVersion>,
    /// The version and the row count of the commit of an `INSERT`.
    insertion: OnceLock<(TableVersion, u64)>,
    scan_count: AtomicUsize,
    /// Whether the syntax tree differs from the text, and can name system tables.
    is_expanded: AtomicBool,
    /// The definitions that the statement has read.
    pub views: Mutex<Vec<ViewDefinition>>,
    /// Set while the columns of all views are listed, which plans them.
    pub is_listing_columns: AtomicBool,
    /// The statistics of each run of each scan.
    runs: Mutex<Vec<(ScanId, Arc<Mutex<ScanSummary>>)>>,
    /// Receives the number of rows that the scans have matched, when the statement ends.
    pub matched_row_sink: OnceLock<Arc<AtomicU64>>,
}

/// The one version of a table that a statement reads (promise P2).
pub(crate) struct QueryTable {
    pub query: Arc<QueryContext>,
    pub name: String,
    pub reader: Box<dyn TableReader>,
}

impl QueryContext {
    pub fn new(database: Box<dyn Database>, options: &SqlOptions) -> Arc<Self> {
        Self::with_start_time(database, options, Utc::now())
    }

    pub fn with_start_time(
        database: Box<dyn Database>,
        options: &SqlOptions,
        started_at: DateTime<Utc>,
    ) -> Arc<Self> {
        Arc::new(Self {
            limits: WorkLimits::new(database.get_deadline(), options.memory.clone()),
            database,
            options: options.clone(),
            started_at,
            is_analyzed: AtomicBool::new(false),
            destination: OnceLock::new(),
            statement: OnceLock::new(),
            version: OnceLock::new(),
            insertion: OnceLock::new(),
            scan_count: AtomicUsize::new(0),
            is_expanded: AtomicBool::new(false),
            views: Mutex::default(),
            is_listing_columns: AtomicBool::new(false),
            runs: Mutex::default(),
            matched_row_sink: OnceLock::new(),
        })
    }

    pub async fn open_table(self: &Arc<Self>, name: &str) -> Result<Arc<QueryTable>> {
        let system_table =
            if self.is_expanded() { Box::pin(open_system_table(name, self)).await? } else { None };
        let reader = match system_table {
            Some(reader) => reader,
            None => self.database.open_table(name, self.options.at_version).await?,
        };
        reader.get_version().inspect(|version| self.record_version(*version));
        Ok(Arc::new(QueryTable { query: self.clone(), name: name.to_owned(), reader }))
    }

    pub fn find_view(&self, name: &str) -> Option<ViewDefinition> {
        self.views.lock().iter().find(|view| view.name.eq_ignore_ascii_case(name)).cloned()
    }

    /// Yields, so that [`crate::stack::poll_statement`] continues on a stack that holds the view's syntax tree.
    pub async fn add_view(&self, view: ViewDefinition) {
        self.views.lock().push(view);
        tokio::task::yield_now().await;
    }

    pub fn mark_expanded(&self) {
        self.is_expanded.store(true, Ordering::Relaxed);
    }

    pub fn is_expanded(&self) -> bool {
        self.is_expanded.load(Ordering::Relaxed)
    }

    pub async fn run_until_deadline<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        run_until_deadline(self.database.get_deadline(), operation).await
    }

    pub fn record_statement(&self, statement: &str) {
        self.statement.get_or_init(|| statement.to_owned());
    }

    pub fn get_statement(&self) -> &str {
        self.statement.get().map_or("", String::as_str)
    }

    /// Keeps the first version recorded.
    pub fn record_version(&self, version: TableVersion) {
        self.version.get_or_init(|| version);
    }

    pub fn get_version(&self) -> Option<TableVersion> {
        self.insertion.get().map(|(version, _)| version).or(self.version.get()).copied()
    }

    pub fn record_insertion(&self, version: TableVersion, row_count: u64) {
        self.insertion.get_or_init(|| (version, row_count));
    }

    pub fn get_inserted_row_count(&self) -> u64 {
        self.insertion.get().map_or(0, |(_, row_count)| *row_count)
    }

    pub fn allocate_scan_id(&self) -> ScanId {
        ScanId(self.scan_count.fetch_add(1, Ordering::Relaxed))
    }

    pub fn track_scan(&self, scan: ScanId, summary: Arc<Mutex<ScanSummary>>) {
        self.options.memory.iter().for_each(|memory| memory.track_scan(summary.clone()));
        self.runs.lock().push((scan, summary));
    }

    pub fn count_runs(&self) -> usize {
        self.runs.lock().len()
    }

    /// Stops counting the rows of the runs after the first `run_count`, which another plan reads again. Their requests
    /// and bytes still count.
    pub fn discard_scanned_rows(&self, run_count: usize) {
        for (_, summary) in &mut self.runs.lock()[run_count..] {
            // A task of the old plan may still update the old summary.
            let ScanSummary { bytes_received, request_count, retry_count, .. } = *summary.lock();
            *summary = Arc::new(Mutex::new(ScanSummary {
                bytes_received,
                request_count,
                retry_count,
                ..ScanSummary::default()
            }));
        }
    }

    /// Sums the runs of one scan, or of all. Returns `None` if there are none.
    pub fn sum_statistics(&self, scan: Option<ScanId>) -> Option<ScanSummary> {
        let runs = self.runs.lock();
        let selected = runs.iter().filter(|(id, _)| scan.is_none_or(|scan| scan == *id));
        selected.map(|(_, summary)| *summary.lock()).reduce(|mut total, summary| {
            total += summary;
            total
        })
    }
}

impl Drop for QueryContext {
    fn drop(&mut self) {
        self.limits.mark_ended();
        if let Some(sink) = self.matched_row_sink.get()
            && let Some(summary) = self.sum_statistics(None)
        {
            sink.store(summary.scan.rows_matched, Ordering::Relaxed);
        }
    }
}

impl QueryTable {
    pub fn get_schema(&self) -> &TableSchema {
        self.reader.get_schema()
    }

    pub fn get_column(&self, id: ColumnId) -> Option<&Column> {
        if id == ColumnId::ROW_ID { Some(&ROW_ID_COLUMN) } else { self.get_schema().get_column(id) }
    }

    /// Finds a stored column or `_row_id` by name in any letter case.
    pub fn find_column(&self, name: &str) -> Option<&Column> {
        let mut columns = self.get_schema().columns.iter().chain([&*ROW_ID_COLUMN]);
        columns.find(|column| column.name.eq_ignore_ascii_case(name))
    }

    pub fn get_row_count(&self) -> u64 {
        self.reader.iter_row_counts().map(|(_, row_count)| row_count).sum()
    }

    /// Returns the `_row_id` that `position` others precede, or `None` past the last row.
    pub fn find_row_id(&self, mut position: u64) -> Option<i64> {
        for (container, row_count) in self.reader.iter_row_counts() {
            if position < row_count {
                return Some(container.get_first_row_id() + position as i64);
            }
            position -= row_count;
        }
        None
    }
}
