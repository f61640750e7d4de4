//! Reads a file, or all the data files under a directory, as one input.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use restow_types::{Error, Result, TableSchema};
use walkdir::{DirEntry, WalkDir};

use crate::flatten::flatten_structs;
use crate::partitions::{add_partition_columns, read_partition_values};
use crate::text::{Profile, TextFile, infer_columns};
use crate::{Batches, Content, Format, InputFile, TextOptions, ipc, parquet_file, table_formats};

struct Dataset {
    root: PathBuf,
    paths: Vec<PathBuf>,
    options: TextOptions,
    /// Summarizes all text files, so that they share their conventions. One file for an existing table needs none.
    profile: Option<Profile>,
}

enum OpenFile {
    Text(Arc<TextFile>),
    Binary(InputFile),
}

pub(crate) fn open_dataset(
    root: &Path,
    table: Option<&TableSchema>,
    options: &TextOptions,
) -> Result<InputFile> {
    table_formats::check_ancestors(root)?;
    let paths = if root.is_dir() { list_data_files(root)? } else { vec![root.to_owned()] };
    let mut partition_values = read_partition_values(&paths, table, options)?;
    let mut dataset = Dataset { root: root.to_owned(), paths, options: options.clone(), profile: None };
    let first = dataset.open_file(0, table)?;
    let mut notes = Vec::new();
    dataset.profile = dataset.profile_text_files(&first, table, &mut notes)?;
    let first_text = if let OpenFile::Text(file) = &first { Some(file.clone()) } else { None };
    let first_table = match (table, &dataset.profile) {
        (None, Some(profile)) if first_text.is_some() => Some(infer_columns(profile, options, &mut notes)?),
        _ => table.cloned(),
    };
    let first = dataset.read_file(0, first, first_table.as_ref())?;
    notes.extend_from_slice(&first.notes);
    let header =
        add_partition_columns(RecordBatch::new_empty(first.schema.clone()), &partition_values.slice(0, 1))?;
    let is_missing = |name: &&String| {
        !header.schema_ref().fields().iter().any(|field| field.name().eq_ignore_ascii_case(name))
    };
    if let Some(name) = options.text_columns.iter().find(is_missing).filter(|_| table.is_none()) {
        return Err(Error::invalid_input(format!("--text-column {name:?} is not a column of the file")));
    }
    // Later text files get the types of the first. Only text needs this, and text has only stored types.
    let later_table = table.cloned().or_else(|| TableSchema::from_arrow(header.schema_ref()).ok());
    let dataset = Arc::new(dataset);
    // A file's column of the same name has decided the type, as the table will for a retry.
    if table.is_none()
        && let Ok(values) = read_partition_values(&dataset.paths, later_table.as_ref(), options)
    {
        partition_values = values;
    }
    if let Some(first_text) = first_text.filter(|_| table.is_none()) {
        // A table created for an input that is then rejected might have the wrong types for the retry.
        if dataset.profile.as_ref().is_some_and(Profile::may_fail) {
            let first = dataset.read_file(0, OpenFile::Text(first_text), first_table.as_ref())?;
            let mut batches =
                dataset.clone().read_batches(first, later_table.clone(), partition_values.clone());
            batches.try_for_each(|batch| batch.map(drop))?;
        }
    }
    let row_count = first.row_count.filter(|_| dataset.paths.len() == 1);
    let batches = dataset.read_batches(first, later_table, partition_values);
    Ok(InputFile { row_count, notes, ..InputFile::new(header.schema(), batches) })
}

impl Dataset {
    /// Returns `None` for the input itself, which the caller names.
    fn get_file_name(&self, index: usize) -> Option<String> {
        let name =
            self.paths[index].strip_prefix(&self.root).ok().filter(|_| self.paths[index] != self.root)?;
        Some(name.display().to_string())
    }

    fn locate_error(&self, index: usize, error: Error) -> Error {
        match self.get_file_name(index) {
            Some(name) => error.with_context(name),
            None => error,
        }
    }

    fn open_file(&self, index: usize, table: Option<&TableSchema>) -> Result<OpenFile> {
        let open_content = |(content, format): (Content, Format)| match format {
            Format::Parquet => parquet_file::open_file(content.into_file()?).map(OpenFile::Binary),
            Format::ArrowFile => ipc::open_file(content.into_file()?).map(OpenFile::Binary),
            Format::ArrowStream => ipc::open_stream(content.into_stream()).map(OpenFile::Binary),
            Format::Text { is_plain_pipe } => {
                TextFile::open(content.into_file()?, is_plain_pipe, table, &self.options).map(OpenFile::Text)
            }
        };
        let flatten_file = |file| match file {
            OpenFile::Binary(file) if self.options.flatten => flatten_structs(file).map(OpenFile::Binary),
            file => Ok(file),
        };
        let file = Content::recognize_file(&self.paths[index]).and_then(open_content).and_then(flatten_file);
        file.map_err(|error| self.locate_error(index, error))
    }

    /// Adds the notes of every text file to `notes`.
    fn profile_text_files(
        &self,
        first: &OpenFile,
        table: Option<&TableSchema>,
        notes: &mut Vec<String>,
    ) -> Result<Option<Profile>> {
        let mut profile_file = |index: usize, file: &Arc<TextFile>| {
            let name = self.get_file_name(index);
            let prefix = name.as_ref().map_or(String::new(), |name| format!("{name}: "));
            notes.extend(file.list_notes().iter().map(|note| format!("{prefix}{note}")));
            // Only the profile shows a decimal comma in a column that is left out.
            let may_omit_columns = self.options.ignore_unknown_columns && file.has_header();
            if table.is_some() && self.paths.len() == 1 && !may_omit_columns {
                return Ok(None);
            }
            let profile = file.compute_profile().and_then(|mut profile| {
                profile.set_file_name(name);
                table.map_or_else(|| profile.check_second_header(&self.options), |_| Ok(()))?;
                Ok(profile)
            });
            profile.map(Some).map_err(|error| self.locate_error(index, error))
        };
        let mut total = if let OpenFile::Text(file) = first { profile_file(0, file)? } else { None };
        // The first file's columns show where the headers of later files are.
        let later_table = table.cloned().or_else(|| match first {
            OpenFile::Text(_) => infer_columns(total.as_ref()?, &self.options, &mut Vec::new()).ok(),
            OpenFile::Binary(file) => TableSchema::from_arrow(&file.schema).ok(),
        });
        // A header lists all columns, whereas JSON objects can have new keys in any file.
        let adds_columns = table.is_some() || !matches!(first, OpenFile::Text(file) if file.has_header());
        for index in 1..self.paths.len() {
            if !matches!(Content::recognize_file(&self.paths[index]), Ok((_, Format::Text { .. }))) {
                continue;
            }
            let OpenFile::Text(file) = self.open_file(index, later_table.as_ref())? else { continue };
            match (&mut total, profile_file(index, &file)?) {
                (Some(total), Some(later)) => total.merge_file(later, later_table.as_ref(), adds_columns)?,
                (_, later) => total = later,
            }
        }
        Ok(total)
    }

    fn read_file(&self, index: usize, file: OpenFile, table: Option<&TableSchema>) -> Result<InputFile> {
        let file = match (file, table) {
            (OpenFile::Text(file), Some(table)) => file.read_rows(table, self.profile.as_ref()),
            (OpenFile::Text(file), None) => file.compute_profile().and_then(|profile| {
                file.read_rows(
                    &infer_columns(&profile, &self.options, &mut Vec::new())?,
                    self.profile.as_ref(),
                )
            }),
            (OpenFile::Binary(file), Some(table)) if self.options.ignore_unknown_columns => {
                remove_unknown_columns(file, table)
            }
            (OpenFile::Binary(file), _) => Ok(file),
        };
        file.map_err(|error| self.locate_error(index, error))
    }

    fn read_batches(
        self: Arc<Self>,
        first: InputFile,
        later_table: Option<TableSchema>,
        partition_values: RecordBatch,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        let mut first = Some(first);
        (0..self.paths.len()).flat_map(move |index| -> Batches {
            let table = later_table.as_ref();
            let open_later_file = || self.read_file(index, self.open_file(index, table)?, table);
            let file = match first.take().map_or_else(open_later_file, Ok) {
                Ok(file) => file,
                Err(error) => return Box::new([Err(error)].into_iter()),
            };
            let values = partition_values.slice(index, 1);
            let dataset = self.clone();
            Box::new(file.map(move |batch| {
                let batch = batch.and_then(|batch| add_partition_columns(batch, &values));
                batch.map_err(|error| dataset.locate_error(index, error))
            }))
        })
    }
}

fn remove_unknown_columns(file: InputFile, table: &TableSchema) -> Result<InputFile> {
    let fields = file.schema.fields();
    let indexes: Vec<_> =
        (0..fields.len()).filter(|index| table.find_column(fields[*index].name()).is_ok()).collect();
    let schema = Arc::new(file.schema.project(&indexes)?);
    Ok(file.map_batches(schema, move |batch| Ok(batch.project(&indexes)?)))
}

/// Lists the files by name, so that a retry reads the same rows in the same order.
fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>> {
    // Spark and pyarrow skip such names too: `_SUCCESS`, `_temporary`, `.part-0.crc`.
    let is_hidden = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() > 0 && (name.starts_with('.') || name.starts_with('_') && !name.contains('='))
    };
    let entries = WalkDir::new(directory).follow_links(true).sort_by_file_name().into_iter();
    let mut paths = Vec::new();
    for entry in entries.filter_entry(|entry| !is_hidden(entry)) {
        let entry =
            entry.map_err(|error| Error::invalid_input(format!("cannot list the directory: {error}")))?;
        if entry.file_type().is_dir() {
            table_formats::check_directory(entry.path())?;
        }
        if entry.file_type().is_file() {
            paths.push(entry.into_path());
        }
    }
    if paths.is_empty() {
        return Err(Error::invalid_input(
            "the directory has no files, apart from names that start with . or _",
        ));
    }
    Ok(paths)
}
