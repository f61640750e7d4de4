//! Reads an input file as a stream of record batches. The format is recognized by content, not by name.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufReader, Cursor, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::{FileReader, StreamReader};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use restow_types::{Error, Result};

const PARQUET_MAGIC: &[u8] = b"PAR1";
const ARROW_FILE_MAGIC: &[u8] = b"ARROW1";
const ARROW_STREAM_MAGIC: &[u8] = &[0xff; 4];
const TARGET_BATCH_BYTES: u64 = 8 << 20;
const MAX_BATCH_ROWS: u64 = 16_384;

/// Yields the batches of one file. The first is empty, so that a file without rows still has its schema checked.
pub struct InputFile {
    schema: SchemaRef,
    /// The number of rows, if the format states it.
    row_count: Option<u64>,
    empty_batch: Option<RecordBatch>,
    /// `None` after an error.
    reader: Option<Box<dyn RecordBatchReader + Send>>,
}

impl InputFile {
    /// Reads the file's schema. An Arrow stream may come from a pipe, such as `/dev/stdin`.
    pub fn open(path: &Path) -> Result<Self> {
        let describe = |error| Error::invalid_input(format!("cannot read the file: {error}"));
        let mut file = File::open(path).map_err(describe)?;
        let mut magic = Vec::new();
        (&mut file).take(ARROW_FILE_MAGIC.len() as u64).read_to_end(&mut magic).map_err(describe)?;
        if magic.starts_with(PARQUET_MAGIC) {
            Self::open_parquet(file)
        } else if magic.starts_with(ARROW_FILE_MAGIC) {
            Ok(Self::new(run_decoder(|| FileReader::try_new_buffered(file, None))?, None))
        } else if magic.starts_with(ARROW_STREAM_MAGIC) {
            let stream = BufReader::new(Cursor::new(magic).chain(file));
            Ok(Self::new(run_decoder(|| StreamReader::try_new(stream, None))?, None))
        } else {
            Err(Error::invalid_input(
                "the file is not Parquet, an Arrow IPC file or an Arrow IPC stream; convert it",
            ))
        }
    }

    fn open_parquet(file: File) -> Result<Self> {
        let builder = run_decoder(|| ParquetRecordBatchReaderBuilder::try_new(file))?;
        let row_count = u64::try_from(builder.metadata().file_metadata().num_rows()).ok();
        let row_groups = builder.metadata().row_groups().iter();
        let row_widths = row_groups.filter_map(|group| group.total_byte_size().checked_div(group.num_rows()));
        let row_width = row_widths.max().unwrap_or(1).max(1).unsigned_abs();
        let batch_rows = (TARGET_BATCH_BYTES / row_width).clamp(1, MAX_BATCH_ROWS);
        Ok(Self::new(run_decoder(|| builder.with_batch_size(batch_rows as usize).build())?, row_count))
    }

    fn new(reader: impl RecordBatchReader + Send + 'static, row_count: Option<u64>) -> Self {
        let schema = reader.schema();
        let empty_batch = Some(RecordBatch::new_empty(schema.clone()));
        Self { schema, row_count, empty_batch, reader: Some(Box::new(reader)) }
    }

    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn get_row_count(&self) -> Option<u64> {
        self.row_count
    }
}

impl Iterator for InputFile {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(batch) = self.empty_batch.take() {
            return Some(Ok(batch));
        }
        let mut reader = self.reader.take()?;
        let batch = run_decoder(|| reader.next().transpose()).transpose()?;
        self.reader = batch.is_ok().then_some(reader);
        Some(batch)
    }
}

/// The Parquet and Arrow decoders panic on some damaged files, which is the input's fault like any error.
fn run_decoder<T, E: Display>(decode: impl FnOnce() -> Result<T, E>) -> Result<T> {
    let cause = match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the decoder panicked".to_owned(),
    };
    Err(Error::invalid_input(format!("the file is damaged or truncated: {cause}")))
}
