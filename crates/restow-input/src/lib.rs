//! Reads an input file as a stream of record batches, in bounded memory.
//!
//! The format is recognized by content, not by name: Parquet, an Arrow IPC file or stream, JSON Lines, or
//! delimited text such as CSV and TSV. A problem with a file is always `InvalidInput`.

mod columnar;
mod options;
mod text;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use restow_types::{Error, Result, TableSchema};

pub use self::options::{DateOrder, DecimalMark, SerialDates, TextOptions, TotalRow};

const MAGIC_BYTES: u64 = 8;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Yields the batches of one file. The first is empty, so that a file without rows still has its schema checked.
pub struct InputFile {
    schema: SchemaRef,
    row_count: Option<u64>,
    notes: Vec<String>,
    /// `None` after an error.
    batches: Option<Batches>,
}

impl InputFile {
    /// Opens a file or a pipe, and blocks until its schema is known.
    ///
    /// Text is converted to the column types of `table`. Without `table`, the types are inferred from every row.
    pub fn open(path: &Path, table: Option<&TableSchema>, options: &TextOptions) -> Result<Self> {
        let mut file = File::open(path).map_err(convert_read_error)?;
        let mut magic = Vec::new();
        (&mut file).take(MAGIC_BYTES).read_to_end(&mut magic).map_err(convert_read_error)?;
        match columnar::Format::recognize_magic(&magic) {
            Some(format) => format.open_file(file, magic),
            None => text::open_file(file, &magic, table, options),
        }
    }

    fn new(schema: SchemaRef, batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static) -> Self {
        let batches = std::iter::once(Ok(RecordBatch::new_empty(schema.clone()))).chain(batches);
        Self { schema, row_count: None, notes: Vec::new(), batches: Some(Box::new(batches)) }
    }

    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Returns the number of rows if the format states it, and an estimate for text.
    pub fn get_row_count(&self) -> Option<u64> {
        self.row_count
    }

    /// Returns the decisions about a text file that the user should see, such as skipped title lines.
    pub fn get_notes(&self) -> &[String] {
        &self.notes
    }
}

impl Iterator for InputFile {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.batches.as_mut()?.next()?;
        if batch.is_err() {
            self.batches = None;
        }
        Some(batch)
    }
}

fn convert_read_error(error: std::io::Error) -> Error {
    Error::invalid_input(format!("cannot read the file: {error}"))
}
