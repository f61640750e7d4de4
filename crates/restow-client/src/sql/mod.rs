//! SQL statements.

mod options;

use std::pin::Pin;
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use restow_types::{Result, TableVersion};

pub use options::SqlOptions;

/// The work that a statement has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct SqlStatistics {
    /// The version of the first table that the statement names, if it names one that still exists.
    pub version: Option<TableVersion>,
    /// The rows in the zones read.
    pub rows_scanned: u64,
    pub rows_returned: u64,
    pub bytes_received: u64,
}

/// A stream of rows. They are a complete result only if the stream ends without an error.
pub struct SqlResult {}

impl SqlResult {
    pub fn get_schema(&self) -> &SchemaRef {
        todo!()
    }

    /// The counts are final once the stream has ended.
    pub fn get_statistics(&self) -> SqlStatistics {
        todo!()
    }

    /// Reads the remaining rows into memory.
    pub async fn collect_batches(&mut self) -> Result<Vec<RecordBatch>> {
        todo!()
    }
}

impl futures::Stream for SqlResult {
    type Item = Result<RecordBatch>;

    fn poll_next(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        todo!()
    }
}

impl crate::Client {
    /// Runs one statement.
    pub async fn sql(&self, _statement: &str, _options: &SqlOptions) -> Result<SqlResult> {
        todo!()
    }
}
