//! Reads an input file, or a directory of them, as a stream of record batches, in bounded memory.
//!
//! The format is recognized by content, not by name: Parquet, an Arrow IPC file or stream, JSON Lines, or
//! delimited text such as CSV and TSV, each optionally compressed with gzip or zstd. A problem with a file is
//! always `InvalidInput`.

mod concatenation;
mod dataset;
mod flatten;
mod ipc;
mod messages;
mod options;
mod pandas_index;
mod parquet_file;
mod partitions;
mod table_formats;
mod text;

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use restow_types::{Error, Result, TableSchema};

pub use self::messages::{ParsedMessages, parse_json_messages};
pub use self::options::{DateOrder, DecimalMark, SerialDates, TextOptions, TotalRow};

const MAGIC_BYTES: u64 = 8;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Yields the batches of one input. The first is empty, so that a file without rows still has its schema checked.
pub struct InputFile {
    schema: SchemaRef,
    row_count: Option<u64>,
    notes: Vec<String>,
    /// `None` after an error.
    batches: Option<Batches>,
}

/// The bytes of a file, of which the first have been read.
struct Content {
    magic: Vec<u8>,
    remainder: Remainder,
}

enum Remainder {
    RegularFile(File),
    Stream(Box<dyn Read + Send>),
}

enum Format {
    Parquet,
    ArrowFile,
    ArrowStream,
    Text { is_plain_pipe: bool },
}

impl InputFile {
    /// Opens a file, a pipe or a directory, and blocks until its schema is known.
    ///
    /// Text is converted to the column types of `table`. Without `table`, the types are inferred from every row.
    pub fn open(path: &Path, table: Option<&TableSchema>, options: &TextOptions) -> Result<Self> {
        dataset::open_dataset(path, table, options)
    }

    fn new(schema: SchemaRef, batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static) -> Self {
        let batches = std::iter::once(Ok(RecordBatch::new_empty(schema.clone()))).chain(batches);
        Self { schema, row_count: None, notes: Vec::new(), batches: Some(Box::new(batches)) }
    }

    fn from_reader(mut reader: impl RecordBatchReader + Send + 'static) -> Self {
        let schema = reader.schema();
        Self::new(schema, std::iter::from_fn(move || run_decoder(|| reader.next().transpose()).transpose()))
    }

    /// `convert` returns batches of `schema`.
    fn map_batches(
        self,
        schema: SchemaRef,
        mut convert: impl FnMut(RecordBatch) -> Result<RecordBatch> + Send + 'static,
    ) -> Self {
        let batches = self.batches.into_iter().flatten().map(move |batch| convert(batch?));
        Self { schema, batches: Some(Box::new(batches)), ..self }
    }

    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Returns the number of rows if the format states it, and an estimate for text.
    pub fn get_row_count(&self) -> Option<u64> {
        self.row_count
    }

    /// Returns the decisions about text files that the user should see, such as skipped title lines.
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

impl Content {
    /// Returns the decompressed content of the file at `path`.
    fn recognize_file(path: &Path) -> Result<(Self, Format)> {
        let mut content = Content::open_file(path).map_err(convert_read_error)?;
        let is_pipe = matches!(content.remainder, Remainder::Stream(_));
        let is_compressed = match content.magic[..] {
            [0x1f, 0x8b, ..] => {
                content = Content::open_stream(flate2::read::MultiGzDecoder::new(content.into_stream()))?;
                true
            }
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
                content = Content::open_stream(
                    zstd::Decoder::new(content.into_stream()).map_err(convert_read_error)?,
                )?;
                true
            }
            _ => false,
        };
        let format_name = match content.magic[..] {
            [b'P', b'A', b'R', b'1', ..] => return Ok((content, Format::Parquet)),
            [b'A', b'R', b'R', b'O', b'W', b'1', ..] => return Ok((content, Format::ArrowFile)),
            [0xff, 0xff, 0xff, 0xff, ..] => return Ok((content, Format::ArrowStream)),
            [b'P', b'K', 3, 4, ..] => {
                "a zip archive or a workbook; extract it, or save the sheet as \"CSV UTF-8\""
            }
            [0xfd, b'7', b'z', b'X', b'Z', ..] => "compressed with xz; decompress it, or use gzip or zstd",
            [b'B', b'Z', b'h', b'1'..=b'9', b'1', b'A', b'Y', ..] => {
                "compressed with bzip2; decompress it, or use gzip or zstd"
            }
            _ => return Ok((content, Format::Text { is_plain_pipe: is_pipe && !is_compressed })),
        };
        Err(Error::invalid_input(format!("the file is {format_name}")))
    }

    fn open_file(path: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let magic = read_magic(&mut file)?;
        let is_regular = file.metadata()?.is_file();
        let remainder =
            if is_regular { Remainder::RegularFile(file) } else { Remainder::Stream(Box::new(file)) };
        Ok(Self { magic, remainder })
    }

    fn open_stream(mut stream: impl Read + Send + 'static) -> Result<Self> {
        let magic = read_magic(&mut stream).map_err(convert_read_error)?;
        Ok(Self { magic, remainder: Remainder::Stream(Box::new(stream)) })
    }

    fn into_stream(self) -> Box<dyn Read + Send> {
        let magic = io::Cursor::new(self.magic);
        match self.remainder {
            Remainder::RegularFile(file) => Box::new(magic.chain(file)),
            Remainder::Stream(stream) => Box::new(magic.chain(stream)),
        }
    }

    /// Copies a stream to a temporary file, for a format that needs random access.
    fn into_file(self) -> Result<File> {
        if let Remainder::RegularFile(file) = self.remainder {
            return Ok(file);
        }
        let copy_stream = |mut file: File| {
            let mut stream = io::BufReader::with_capacity(1 << 18, self.into_stream());
            io::copy(&mut stream, &mut file)?;
            file.rewind().map(|()| file)
        };
        tempfile::tempfile().and_then(copy_stream).map_err(|error| {
            Error::invalid_input(format!(
                "cannot read the input into a file under TMPDIR: {error}; check that the input is not truncated \
                 or corrupt, and that TMPDIR has space"
            ))
        })
    }
}

fn read_magic(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut magic = Vec::new();
    stream.take(MAGIC_BYTES).read_to_end(&mut magic).map(|_| magic)
}

fn convert_read_error(error: io::Error) -> Error {
    Error::invalid_input(format!("cannot read the file: {error}"))
}

/// The Parquet and Arrow decoders panic on some corrupt files, which is the input's fault like any error.
fn run_decoder<T, E: Display>(decode: impl FnOnce() -> Result<T, E>) -> Result<T> {
    let cause = match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the decoder panicked".to_owned(),
    };
    Err(Error::invalid_input(format!("the file is corrupt or truncated: {cause}")))
}
