//! The result of a statement.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use restow_scan::ScanSummary;
use restow_types::{Result, TableVersion};
use serde::Serialize;

use super::query::QueryContext;
use crate::{BatchStream, run_until_deadline};

/// The work that a statement has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SqlStatistics {
    /// The version of the first table that the statement names, if it names one that still exists.
    pub version: Option<TableVersion>,
    /// The rows in the zones read.
    pub rows_scanned: u64,
    pub rows_returned: u64,
    pub bytes_received: u64,
}

/// A stream of rows. They are a complete result only if the stream ends without an error. Dropping it
/// cancels the query.
pub struct SqlResult {
    schema: SchemaRef,
    batches: BatchStream,
    query: Arc<QueryContext>,
    rows_returned: u64,
}

impl SqlResult {
    pub(crate) fn new(schema: SchemaRef, batches: BatchStream, query: Arc<QueryContext>) -> Self {
        let batches = match query.database.get_deadline() {
            None => batches,
            deadline => {
                let read_batch = move |mut batches: BatchStream| async move {
                    let batch = run_until_deadline(deadline, batches.try_next()).await?;
                    Ok(batch.map(|batch| (batch, batches)))
                };
                stream::try_unfold(batches, read_batch).boxed()
            }
        };
        Self { schema, batches, query, rows_returned: 0 }
    }

    pub(crate) fn from_batch(batch: RecordBatch, query: Arc<QueryContext>) -> Self {
        Self::new(batch.schema(), stream::iter([Ok(batch)]).boxed(), query)
    }

    /// Every field is nullable. `INSERT`, `CREATE`, `ALTER` and `DROP` have no fields.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Returns the cost of all the statement's scans so far.
    pub fn get_scan_summary(&self) -> ScanSummary {
        self.query.sum_statistics(None).unwrap_or_default()
    }

    /// The counts are final once the stream has ended.
    pub fn get_statistics(&self) -> SqlStatistics {
        let summary = self.get_scan_summary();
        SqlStatistics {
            version: self.query.get_version(),
            rows_scanned: summary.scan.rows_scanned,
            rows_returned: self.rows_returned,
            bytes_received: summary.bytes_received,
        }
    }

    /// Returns the number of rows that the statement has inserted, updated or deleted.
    pub fn get_inserted_row_count(&self) -> u64 {
        self.query.get_inserted_row_count()
    }

    /// Reads the remaining rows into memory.
    pub async fn collect_batches(&mut self) -> Result<Vec<RecordBatch>> {
        self.try_collect().await
    }
}

impl Stream for SqlResult {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            let Self { batches, query, .. } = &mut *self;
            let item = ready!(query.limits.call_function(|| batches.poll_next_unpin(context)));
            match &item {
                Some(Ok(batch)) if batch.num_rows() == 0 => continue,
                Some(Ok(batch)) => self.rows_returned += batch.num_rows() as u64,
                Some(Err(_)) | None => self.batches = stream::empty().boxed(),
            }
            return Poll::Ready(item);
        }
    }
}
