//! Encodes a result in bounded memory.

use std::error::Error as StandardError;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use arrow::json::writer::{JsonArray, JsonFormat, LineDelimited};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use arrow::util::pretty::pretty_format_batches_with_options;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use restow_nested::JsonEncoderFactory;
use restow_types::{Error, Result};

use super::csv::CsvWriter;
use super::destination::Writer;
use crate::terminal::escape_controls;

/// Aligning columns needs all their rows, so a longer result is printed as several tables.
const TABLE_ROWS: usize = 10_000;
const MAX_ROW_GROUP_BYTES: usize = 64 << 20;

type JsonWriter<F> = arrow::json::Writer<Writer, F>;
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
    Csv(CsvWriter),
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
        Ok(match self {
            Self::Table => {
                // An empty batch makes the table print its header even if no rows follow.
                let header =
                    Some(RecordBatch::new_empty(schema.clone())).filter(|batch| batch.num_columns() > 0);
                Encoder::Table { writer, pending: Vec::from_iter(header) }
            }
            Self::Csv | Self::Tsv => {
                let delimiter = if matches!(self, Self::Csv) { b',' } else { b'\t' };
                let mut csv = CsvWriter { writer, delimiter, escapes_formulas };
                csv.write_header(schema)?;
                Encoder::Csv(csv)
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
                    convert_parquet_schema(schema),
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
            Self::Csv(csv) => csv.write_batch(&batch)?,
            Self::Json(json) => json.write(&batch)?,
            Self::JsonLines(json) => json.write(&batch)?,
            Self::Arrow(stream) => stream.write(&batch)?,
            Self::Parquet(file) => file.write(&convert_parquet_batch(&batch)?)?,
        }
        Ok(())
    }

    fn finish_output(self) -> EncodeResult<()> {
        let mut writer = match self {
            Self::Table { mut writer, pending } => write_table(&mut writer, &pending).map(|()| writer)?,
            Self::Csv(csv) => csv.writer,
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

fn convert_parquet_schema(schema: &Schema) -> SchemaRef {
    Arc::new(Schema::new(schema.fields().iter().map(convert_parquet_field).collect::<Vec<_>>()))
}

/// Parquet has no unit of seconds, and Arrow's writer would store such values as plain integers.
fn convert_parquet_field(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Timestamp(TimeUnit::Second, zone) => {
            DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
        }
        DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
        DataType::List(item) => DataType::List(convert_parquet_field(item)),
        DataType::LargeList(item) => DataType::LargeList(convert_parquet_field(item)),
        DataType::FixedSizeList(item, length) => {
            DataType::FixedSizeList(convert_parquet_field(item), *length)
        }
        DataType::Map(entries, is_sorted) => DataType::Map(convert_parquet_field(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(convert_parquet_field).collect()),
        _ => return field.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}

fn convert_parquet_batch(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let schema = convert_parquet_schema(batch.schema_ref());
    let options = CastOptions { safe: false, ..CastOptions::default() };
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast_with_options(column, field.data_type(), &options));
    let columns = columns.collect::<Result<_, _>>()?;
    RecordBatch::try_new_with_options(
        schema,
        columns,
        &RecordBatchOptions::new().with_row_count(Some(batch.num_rows())),
    )
}

fn create_json_writer<F: JsonFormat>(writer: Writer) -> JsonWriter<F> {
    let builder = arrow::json::WriterBuilder::new().with_explicit_nulls(true);
    builder.with_encoder_factory(Arc::new(JsonEncoderFactory)).build(writer)
}

/// A table is read on a terminal even through a pipe, and its cells are aligned as they are escaped.
fn escape_cells(batch: &RecordBatch) -> EncodeResult<RecordBatch> {
    let options = FormatOptions::new().with_null("NULL").with_display_error(false);
    let mut columns = Vec::new();
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        // Arrow's table would print the error of a value that has no text, such as an infinite date, as that value.
        let formatter = ArrayFormatter::try_new(column, &options)?;
        let format_cell =
            |row| Ok(Some(escape_controls(&formatter.value(row).try_to_string()?).into_owned()));
        let cells = (0..column.len()).map(format_cell).collect::<Result<StringArray, ArrowError>>()?;
        columns.push((escape_controls(field.name()), Arc::new(cells) as ArrayRef, true));
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}

fn write_table(writer: &mut Writer, batches: &[RecordBatch]) -> EncodeResult<()> {
    if !batches.is_empty() {
        let batches: Vec<_> = batches.iter().map(escape_cells).collect::<EncodeResult<_>>()?;
        writeln!(
            writer,
            "{}",
            pretty_format_batches_with_options(&batches, &FormatOptions::new().with_null("NULL"))?
        )?;
    }
    Ok(())
}

/// The causes are the user's to fix: a full disk, or a type that the format lacks.
fn convert_error(error: Box<dyn StandardError>) -> Error {
    Error::invalid_input(format!("cannot write the result: {error}"))
}
