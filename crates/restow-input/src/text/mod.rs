//! Reads CSV, TSV and JSON Lines.
//!
//! Types and conventions are never taken from a sample. A [`Profile`] of the whole input is computed before the
//! rows of a new table or of several files are read, and otherwise at the first value that is ambiguous by itself.

mod chunks;
mod columns;
mod comments;
mod dates;
mod delimited;
mod header;
mod inference;
mod nested;
mod numbers;
mod profile;
mod records;
mod row_numbers;
mod sample;
mod serial_dates;
mod titles;
mod value_error;
mod values;

use std::fs::File;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use restow_types::{Error, Result, TableSchema};

use self::chunks::{Chunk, ChunkReader, Position, Source, count_line_ends};
use self::columns::{BatchBuilder, ColumnPlan, resolve_name};
pub(crate) use self::inference::infer_columns;
pub(crate) use self::profile::Profile;
use self::records::{Cell, Key, Origin, RecordSink, Syntax};
use self::values::Conventions;
use crate::partitions::PartitionKey;
use crate::{InputFile, TextOptions};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const CHUNK_BYTES: usize = 1 << 20;
/// A short JSON object fills every column with nulls, so the chunks of a wide table are smaller.
const MAX_CHUNK_BYTES_TIMES_COLUMNS: usize = 16 << 20;

pub(crate) struct TextFile {
    source: Arc<Source>,
    syntax: Syntax,
    options: TextOptions,
    /// The position after the header.
    start: Position,
    estimated_line_count: u64,
}

/// A chunk, and its rows unless the conventions of the whole file are needed for them.
struct ParsedChunk {
    chunk: Chunk,
    batch: Result<Option<RecordBatch>>,
    has_settled_plan: bool,
}

/// Converts named values like the fields of a file, to those columns of `table` that they name.
pub(crate) fn convert_records(
    records: &[Vec<PartitionKey>],
    table: Option<&TableSchema>,
    options: &TextOptions,
) -> Result<RecordBatch> {
    fn add_records(
        records: &[Vec<PartitionKey>],
        options: &TextOptions,
        sink: &mut impl RecordSink,
    ) -> Result<()> {
        for (record, line) in records.iter().zip(1..) {
            for (position, (name, value)) in record.iter().enumerate() {
                // A path has another spelling for null, so its empty text is a value.
                let text = value.as_ref().filter(|text| !options.null_values.contains(text));
                let cell = text.map(|text| Cell { text, origin: Origin::Field });
                sink.add_cell(Key::Name { name, position }, cell, line)?;
            }
            sink.finish_record();
        }
        Ok(())
    }
    let mut profile = Profile::new(&[], true, options);
    add_records(records, options, &mut profile)?;
    let columns = match table {
        _ if profile.columns.is_empty() => Vec::new(),
        Some(table) => {
            let mut columns = Vec::new();
            for source in &profile.columns {
                columns.extend(resolve_name(table, &source.name, 1, options)?.cloned());
            }
            columns
        }
        None => infer_columns(&profile, options, &mut Vec::new())?.columns,
    };
    let TextOptions { decimal_mark, date_order, .. } = *options;
    let conventions = Conventions { decimal_mark, date_order, is_point_usual: true, has_mixed_marks: false };
    let mut plan = ColumnPlan::new(&TableSchema::new(columns), None, conventions, options)?;
    plan.adopt_conventions(&profile);
    let mut builder = BatchBuilder::new(&plan, options);
    add_records(records, options, &mut builder)?;
    builder.finish_batch()
}

fn recognize_syntax(text: &str, table: Option<&TableSchema>, options: &TextOptions) -> Result<Syntax> {
    let content = text.trim_start();
    let first_line = content.lines().next().unwrap_or("");
    let problem = if options.delimiter.is_some() {
        None
    } else if content.starts_with('{') {
        return Ok(Syntax::JsonLines);
    } else if content.strip_prefix('[').is_some_and(|rest| rest.trim_start().starts_with(['{', ']'])) {
        Some("the file is one JSON array; write one object per line, such as with jq -c '.[]'")
    } else if first_line.starts_with("```") {
        Some("the file starts with a Markdown code fence; remove both fences")
    } else if first_line.contains('\0') {
        Some("the file is not Parquet, Arrow or UTF-8 text; save it as \"CSV UTF-8\"")
    } else if content.lines().nth(1).is_some_and(|line| line.starts_with("{\"")) {
        Some("the line is not a JSON object, although the next one is; remove it")
    } else {
        None
    };
    match problem {
        Some(problem) => {
            let line = 1 + count_line_ends(&text.as_bytes()[..text.len() - content.len()]);
            Err(Error::invalid_input(format!("line {line}: {problem}")))
        }
        None => header::find_header(text, table, options).map(Syntax::Delimited),
    }
}

impl TextFile {
    /// Reads up to the end of the header. `table` helps to find that.
    pub fn open(
        file: File,
        is_plain_pipe: bool,
        table: Option<&TableSchema>,
        options: &TextOptions,
    ) -> Result<Arc<Self>> {
        let source = Arc::new(Source::new(file)?);
        let offset = if source.read_range(0, BYTE_ORDER_MARK.len())? == BYTE_ORDER_MARK {
            BYTE_ORDER_MARK.len() as u64
        } else {
            0
        };
        let mut start = Position { offset, line: 1 };
        let mut reader = ChunkReader {
            source: source.clone(),
            position: start,
            delimiter: None,
            chunk_bytes: CHUNK_BYTES,
        };
        let sample = reader.read_chunk()?;
        let mut syntax = recognize_syntax(sample.decode_text()?, table, options)?;
        if is_plain_pipe && !matches!(source.read_range(source.length - 1, 1)?[..], [b'\n' | b'\r']) {
            return Err(Error::invalid_input(
                "the pipe ended without a line break, so its producer may have failed within the last row; if \
                 the text is complete, end it with a line break, compress it with gzip, or pass a file",
            ));
        }
        if let Syntax::Delimited(header) = &mut syntax {
            start = Position { offset: offset + header.end.offset, line: header.end.line };
            let delimiter = Some(header.delimiter);
            let chunks = ChunkReader { position: start, delimiter, ..reader };
            if header.may_have_row_numbers && row_numbers::has_row_numbers(chunks, header, options)? {
                header.skip_row_numbers();
            }
        }
        let line_count = u128::from(count_line_ends(&sample.bytes)) * u128::from(source.length)
            / sample.bytes.len().max(1) as u128;
        let options = options.clone();
        Ok(Arc::new(Self { source, syntax, options, start, estimated_line_count: line_count as u64 }))
    }

    pub fn has_header(&self) -> bool {
        self.syntax.get_header().is_some()
    }

    /// Lists what is skipped.
    pub fn list_notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        let Some(header) = self.syntax.get_header() else { return notes };
        if header.skips_row_numbers {
            notes.push("skipped the first column, which has no name and holds row numbers".into());
        }
        if header.has_title {
            notes.push(format!(
                "skipped the title above the header in line {}; --header-line overrides this",
                header.line
            ));
        }
        notes
    }

    /// Converts the rows to the types of `table`. Without `profile`, that of this file is computed if it is needed.
    pub fn read_rows(self: &Arc<Self>, table: &TableSchema, profile: Option<&Profile>) -> Result<InputFile> {
        let plan = self.create_plan(table)?;
        let settled_plan = profile.map(|profile| settle_plan(&plan, profile)).transpose()?;
        let settled_plan = settled_plan.map_or_else(OnceLock::new, OnceLock::from);
        let schema = plan.schema.clone();
        let file = InputFile::new(schema, self.clone().read_batches(plan, Arc::new(settled_plan)));
        Ok(InputFile { row_count: Some(self.estimated_line_count), ..file })
    }

    /// Locales that write a decimal comma usually save with semicolons.
    fn is_point_usual(&self) -> bool {
        self.syntax.get_header().is_none_or(|header| header.delimiter != b';')
    }

    fn create_plan(&self, table: &TableSchema) -> Result<ColumnPlan> {
        let TextOptions { decimal_mark, date_order, .. } = self.options;
        let conventions = Conventions {
            decimal_mark,
            date_order,
            is_point_usual: self.is_point_usual(),
            has_mixed_marks: false,
        };
        ColumnPlan::new(table, self.syntax.get_header(), conventions, &self.options)
    }

    fn read_chunks(&self, chunk_bytes: usize) -> ChunkReader {
        let delimiter = self.syntax.get_header().map(|header| header.delimiter);
        ChunkReader { source: self.source.clone(), position: self.start, delimiter, chunk_bytes }
    }

    pub fn compute_profile(self: &Arc<Self>) -> Result<Profile> {
        let names = self.syntax.get_header().map_or(&[][..], |header| &header.names);
        let mut total = Profile::new(names, self.is_point_usual(), &self.options);
        for name in self.syntax.get_header().iter().flat_map(|header| &header.quoted_columns) {
            total.columns.iter_mut().for_each(|column| column.is_quoted |= column.name == *name);
        }
        let file = self.clone();
        let empty = total.clone();
        let profiles = self.read_chunks(CHUNK_BYTES).map_chunks(move |chunk| {
            let mut profile = empty.clone();
            file.syntax.read_records(&chunk, &file.options, &mut profile).map(|()| profile)
        });
        for profile in profiles {
            total.merge_profile(profile?)?;
        }
        if let Some(header) = self.syntax.get_header() {
            total.record_file_marks(header.delimiter);
        }
        Ok(total)
    }

    fn parse_chunk(
        &self,
        chunk: Chunk,
        first_plan: &ColumnPlan,
        settled_plan: Option<&ColumnPlan>,
    ) -> ParsedChunk {
        let mut builder = BatchBuilder::new(settled_plan.unwrap_or(first_plan), &self.options);
        let batch = match self.syntax.read_records(&chunk, &self.options, &mut builder) {
            Err(_) if builder.needs_profile && settled_plan.is_none() => Ok(None),
            result => result.and_then(|()| builder.finish_batch()).map(Some),
        };
        ParsedChunk { chunk, batch, has_settled_plan: settled_plan.is_some() }
    }

    /// The chunks before the first ambiguous value read the same under the settled plan, since the first value that
    /// proves a convention settles it. Later chunks need not, so those that were parsed ahead are parsed again.
    fn read_batches(
        self: Arc<Self>,
        plan: ColumnPlan,
        settled_plan: Arc<OnceLock<ColumnPlan>>,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        let column_count = if self.has_header() { 1 } else { plan.schema.fields().len().max(1) };
        let chunks = self.read_chunks(CHUNK_BYTES.min(MAX_CHUNK_BYTES_TIMES_COLUMNS / column_count));
        let file = self.clone();
        let first_plan = plan.clone();
        let shared_plan = settled_plan.clone();
        let parsed_chunks =
            chunks.map_chunks(move |chunk| Ok(file.parse_chunk(chunk, &first_plan, shared_plan.get())));
        parsed_chunks.map(move |parsed| {
            let mut parsed = parsed?;
            loop {
                if !parsed.has_settled_plan && settled_plan.get().is_some() {
                    parsed = self.parse_chunk(parsed.chunk, &plan, settled_plan.get());
                }
                if let Some(batch) = std::mem::replace(&mut parsed.batch, Ok(None))? {
                    return Ok(batch);
                }
                let new_plan = settle_plan(&plan, &self.compute_profile()?)?;
                settled_plan.get_or_init(|| new_plan);
            }
        })
    }
}

fn settle_plan(plan: &ColumnPlan, profile: &Profile) -> Result<ColumnPlan> {
    plan.check_assumed_points(profile)?;
    let mut plan = plan.clone();
    plan.adopt_conventions(profile);
    Ok(plan)
}
