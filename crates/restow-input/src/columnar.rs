//! Reads Parquet and Arrow IPC.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufReader, Cursor, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow::array::RecordBatchReader;
use arrow::ipc::reader::{FileReader, StreamReader};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use restow_types::{Error, Result};

use crate::InputFile;

const TARGET_BATCH_BYTES: u64 = 8 << 20;
const MAX_BATCH_ROWS: u64 = 16_384;

pub(crate) enum Format {
    Parquet,
    ArrowFile,
    ArrowStream,
}

impl Format {
    pub fn recognize_magic(magic: &[u8]) -> Option<Self> {
        match magic {
            [b'P', b'A', b'R', b'1', ..] => Some(Self::Parquet),
            [b'A', b'R', b'R', b'O', b'W', b'1', ..] => Some(Self::ArrowFile),
            [0xff, 0xff, 0xff, 0xff, ..] => Some(Self::ArrowStream),
            _ => None,
        }
    }

    /// `magic` holds the bytes already read from `file`, which for an Arrow stream may be a pipe.
    pub fn open_file(self, file: File, magic: Vec<u8>) -> Result<InputFile> {
        Ok(match self {
            Self::Parquet => open_parquet(file)?,
            Self::ArrowFile => wrap_reader(run_decoder(|| FileReader::try_new_buffered(file, None))?),
            Self::ArrowStream => {
                let stream = BufReader::new(Cursor::new(magic).chain(file));
                wrap_reader(run_decoder(|| StreamReader::try_new(stream, None))?)
            }
        })
    }
}

fn open_parquet(file: File) -> Result<InputFile> {
    let builder = run_decoder(|| ParquetRecordBatchReaderBuilder::try_new(file))?;
    let row_count = u64::try_from(builder.metadata().file_metadata().num_rows()).ok();
    let row_groups = builder.metadata().row_groups().iter();
    let row_widths = row_groups.filter_map(|group| group.total_byte_size().checked_div(group.num_rows()));
    let row_width = row_widths.max().unwrap_or(1).max(1).unsigned_abs();
    let batch_rows = (TARGET_BATCH_BYTES / row_width).clamp(1, MAX_BATCH_ROWS);
    let reader = run_decoder(|| builder.with_batch_size(batch_rows as usize).build())?;
    Ok(InputFile { row_count, ..wrap_reader(reader) })
}

fn wrap_reader(mut reader: impl RecordBatchReader + Send + 'static) -> InputFile {
    let schema = reader.schema();
    InputFile::new(schema, std::iter::from_fn(move || run_decoder(|| reader.next().transpose()).transpose()))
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
