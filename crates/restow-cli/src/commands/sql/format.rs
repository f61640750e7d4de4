//! Encodes a result in bounded memory.

use std::error::Error as StandardError;
use std::io::Write;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamWriter;
use arrow::json::writer::{JsonArray, LineDelimited};
use arrow::util::display::FormatOptions;
use arrow::util::pretty::pretty_format_batches_with_options;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use restow_types::{Error, Result};

use super::csv::prepare_batch;
use super::destination::Writer;
use super::json::{JsonWriter, create_json_writer};

/// Aligning columns needs all their rows, so a longer result is printed as several tables.
const TABLE_ROWS: usize = 10_000;
const MAX_ROW_GROUP_BYTES: usize = 64 << 20;

type EncodeResult<T> = Result<T, Box<dyn StandardError>>;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Aligned text
    Table,
    /// With a header line
    Csv,
    /// Like csv, with tabs
    Tsv,
    /// An array with one object per row
    Json,
    /// One object per line
    #[value(alias = "ndjson")]
    Jsonl,
    /// The Arrow IPC stream format
    Arrow,
    /// Compressed with Snappy
    Parquet,
}

pub enum Encoder {
    Table { writer: Writer, pending: Vec<RecordBatch> },
    Csv { csv: Box<arrow::csv::Writer<Writer>>, escapes_formulas: bool },
    Json(JsonWriter<JsonArray>),
    JsonLines(JsonWriter<LineDelimited>),
    Arrow(Box<StreamWriter<Writer>>),
    Parquet(Box<ArrowWriter<Writer>>),
}

impl Format {
    pub fn from_path(path: &Path) -> Option<Self> {
        clap::ValueEnum::from_str(path.extension()?.to_str()?, true).ok()
    }

    /// `escapes_formulas` applies to CSV and TSV.
    pub fn create_encoder(
        self,
        schema: &SchemaRef,
        writer: Writer,
        escapes_formulas: bool,
    ) -> Result<Encoder> {
        self.start_output(schema, writer, escapes_formulas).map_err(convert_error)
    }

    fn start_output(
        self,
        schema: &SchemaRef,
        writer: Writer,
        escapes_formulas: bool,
    ) -> EncodeResult<Encoder> {
        // An empty batch makes the text formats print their header even if no rows follow.
        let header = Some(RecordBatch::new_empty(schema.clone())).filter(|batch| batch.num_columns() > 0);
        Ok(match self {
            Self::Table => Encoder::Table { writer, pending: Vec::from_iter(header) },
            Self::Csv | Self::Tsv => {
                let delimiter = if matches!(self, Self::Csv) { b',' } else { b'\t' };
                let csv = Box::new(arrow::csv::WriterBuilder::new().with_delimiter(delimiter).build(writer));
                let mut encoder = Encoder::Csv { csv, escapes_formulas };
                header.map_or(Ok(()), |header| encoder.encode_batch(header))?;
                encoder
            }
            Self::Json => Encoder::Json(create_json_writer(writer)),
            Self::Jsonl => Encoder::JsonLines(create_json_writer(writer)),
            Self::Arrow => Encoder::Arrow(Box::new(StreamWriter::try_new(writer, schema)?)),
            Self::Parquet => {
                let properties = WriterProperties::builder()
                    .set_compression(Compression::SNAPPY)
                    .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES));
                Encoder::Parquet(Box::new(ArrowWriter::try_new(
                    writer,
                    schema.clone(),
                    Some(properties.build()),
                )?))
            }
        })
    }
}

impl Encoder {
    pub fn write_batch(&mut self, batch: RecordBatch) -> Result<()> {
        self.encode_batch(batch).map_err(convert_error)
    }

    pub fn finish(self) -> Result<()> {
        self.finish_output().map_err(convert_error)
    }

    fn encode_batch(&mut self, batch: RecordBatch) -> EncodeResult<()> {
        match self {
            Self::Table { writer, pending } => {
                pending.push(batch);
                if pending.iter().map(RecordBatch::num_rows).sum::<usize>() >= TABLE_ROWS {
                    write_table(writer, &std::mem::take(pending))?;
                }
            }
            Self::Csv { csv, escapes_formulas } => csv.write(&prepare_batch(&batch, *escapes_formulas)?)?,
            Self::Json(json) => json.write(&batch)?,
            Self::JsonLines(json) => json.write(&batch)?,
            Self::Arrow(stream) => stream.write(&batch)?,
            Self::Parquet(file) => file.write(&batch)?,
        }
        Ok(())
    }

    fn finish_output(self) -> EncodeResult<()> {
        let mut writer = match self {
            Self::Table { mut writer, pending } => write_table(&mut writer, &pending).map(|()| writer)?,
            // It flushes after every batch.
            Self::Csv { .. } => return Ok(()),
            Self::Json(mut json) => {
                json.finish()?;
                let mut writer = json.into_inner();
                writeln!(writer).map(|()| writer)?
            }
            Self::JsonLines(mut json) => json.finish().map(|()| json.into_inner())?,
            Self::Arrow(stream) => stream.into_inner()?,
            Self::Parquet(file) => file.into_inner()?,
        };
        Ok(writer.flush()?)
    }
}

fn write_table(writer: &mut Writer, batches: &[RecordBatch]) -> EncodeResult<()> {
    if !batches.is_empty() {
        writeln!(
            writer,
            "{}",
            pretty_format_batches_with_options(batches, &FormatOptions::new().with_null("NULL"))?
        )?;
    }
    Ok(())
}

/// The causes are the user's to fix: a full disk, or a type that the format lacks.
fn convert_error(error: Box<dyn StandardError>) -> Error {
    Error::invalid_input(format!("cannot write the result: {error}"))
}
