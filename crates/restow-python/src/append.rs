//! Appends Arrow streams and files.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::Schema;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use pyo3::prelude::*;
use pyo3::types::PyIterator;
use restow_client::{Client, Receipt, TableOptions, TableSnapshot};
use restow_input::{InputFile, TextOptions};
use restow_types::{Error, Result, TableSchema, parse_time_zone};
use tokio::sync::mpsc;

use crate::arrow_stream::{convert_input_error, import_stream};
use crate::batch_copy::copy_batch;
use crate::commit::Commit;
use crate::error::CallResult;
use crate::input_sample::InputSample;
use crate::runtime::{run_task, spawn_task, wait_interruptibly};

/// The batches that the caller may read ahead of the upload.
const QUEUE_LENGTH: usize = 2;

#[derive(Clone, FromPyObject)]
#[pyo3(from_item_all)]
pub struct AppendRequest {
    table: String,
    commit: Commit,
    create: bool,
    /// Whether the input can be read again after a failure.
    is_repeatable: bool,
    container_rows: Option<u64>,
    write_streams: Option<u32>,
}

impl AppendRequest {
    fn create_options(&self) -> Result<TableOptions> {
        let defaults = TableOptions::default();
        if self.container_rows == Some(0) {
            return Err(Error::invalid_input("container_rows is 0; it must be at least 1"));
        }
        let table_options = TableOptions {
            container_rows: self.container_rows.unwrap_or(defaults.container_rows),
            write_streams: TableOptions::convert_write_streams(self.write_streams)?,
            ..defaults
        };
        table_options.validate()?;
        Ok(table_options)
    }

    async fn needs_table(&self, client: &Client) -> Result<bool> {
        Ok(self.create && client.find_append_view(&self.table, &self.commit.0).await?.is_none())
    }

    /// Fails if the append would, whatever its rows.
    async fn check_target(self, client: Client) -> Result<()> {
        self.create_options()?;
        match self.create {
            true => self.needs_table(&client).await.map(drop),
            false => client.get_append_view(&self.table, &self.commit.0).await.map(drop),
        }
    }

    async fn create_table(&self, client: &Client, schema: &Schema, options: TableOptions) -> Result<()> {
        client.find_or_create_append_table(&self.table, schema, options, &self.commit.1).await.map(drop)
    }
}

/// Appends the streams in `capsules` as one commit. They are read on the calling thread, because a producer may
/// run Python code.
pub fn append_streams(
    client: Client,
    request: AppendRequest,
    capsules: Bound<'_, PyIterator>,
    sample: &InputSample,
) -> CallResult<Receipt> {
    let py = capsules.py();
    if !request.is_repeatable {
        run_task(py, request.clone().check_target(client.clone()))?;
    }
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    let mut upload = Box::pin(spawn_task(upload_batches(client, request, receiver))?);
    for capsule in capsules {
        let reader = import_stream(&capsule?)?;
        // An empty batch carries the schema of a stream that has no rows.
        let mut next_batch = Some(RecordBatch::new_empty(reader.schema()));
        let mut batches = reader.flat_map(|batch| match batch {
            Ok(batch) => Box::new(copy_batch(batch)) as Box<dyn Iterator<Item = _> + Send>,
            Err(error) => Box::new(std::iter::once(Err(error))),
        });
        let mut read_batch = || {
            let batch =
                py.detach(|| batches.next().map(|batch| batch.inspect(|batch| sample.add_batch(batch))));
            batch.transpose().map_err(convert_input_error)
        };
        // Python may have taken these rows from its source already, so they are sampled before a send can fail.
        let mut first_batch = Some(read_batch()?);
        while let Some(batch) = next_batch {
            let send = std::pin::pin!(sender.send(Some(batch)));
            match wait_interruptibly(py, select(send, &mut upload))? {
                Either::Left((Ok(()), _)) => {}
                // The upload ends early only with an error.
                Either::Left((Err(_), upload)) => return Ok(wait_interruptibly(py, upload)??),
                Either::Right((result, _)) => return Ok(result?),
            }
            next_batch = first_batch.take().map_or_else(&mut read_batch, Ok)?;
        }
    }
    Ok(wait_interruptibly(py, async {
        _ = sender.send(None).await;
        upload.await
    })??)
}

/// Commits only after a `None`, so a caller that fails and drops its sender appends nothing.
async fn upload_batches(
    client: Client,
    request: AppendRequest,
    receiver: mpsc::Receiver<Option<RecordBatch>>,
) -> Result<Receipt> {
    let table_options = request.create_options()?;
    let mut batches = Box::pin(stream::try_unfold(receiver, |mut receiver| async move {
        let batch = receiver.recv().await.ok_or_else(|| Error::invalid_input("the append was cancelled"))?;
        Ok(batch.map(|batch| (batch, receiver)))
    }));
    let first_batch = client.run_until_deadline(batches.try_next()).await?.ok_or_else(|| {
        Error::invalid_input("data is an empty iterable, which has no schema; pass at least one table")
    })?;
    if request.needs_table(&client).await? {
        request.create_table(&client, &first_batch.schema(), table_options).await?;
    }
    let batches = stream::iter([Ok(first_batch)]).chain(batches);
    client.append_with_commit(&request.table, batches, &request.commit.0).await
}

/// Passes the reader's notes about a text file to `report_note`, before anything commits, because it can raise.
pub fn append_file(
    client: Client,
    request: AppendRequest,
    path: PathBuf,
    text_options: TextOptions,
    report_note: &Bound<'_, PyAny>,
) -> CallResult<Receipt> {
    let py = report_note.py();
    let table_options = request.create_options()?;
    let (input, table) = run_task(py, open_file(client.clone(), request.clone(), path, text_options))?;
    for note in input.get_notes() {
        report_note.call1((note,))?;
    }
    run_task(py, async move {
        if table.is_none() {
            let schema = input.get_schema().clone();
            request.create_table(&client, &schema, table_options).await?;
        }
        client.append_parsed_rows(&request.table, table.as_ref(), input, &request.commit.0).await
    })
}

/// Also returns the table that the file is parsed for, unless it has to be created.
async fn open_file(
    client: Client,
    request: AppendRequest,
    path: PathBuf,
    text_options: TextOptions,
) -> Result<(InputFile, Option<Arc<TableSnapshot>>)> {
    let table = match request.needs_table(&client).await? {
        true => None,
        false => Some(client.get_append_view(&request.table, &request.commit.0).await?),
    };
    let open = move |path: &Path, schema: Option<&TableSchema>| InputFile::open(path, schema, &text_options);
    let target = table.as_deref().map(|table| (table, request.commit.0.get_options()));
    Ok((client.open_append_file(path, target, open, InputFile::get_schema).await?, table))
}

/// The attributes of `restow.TextOptions`.
#[derive(FromPyObject)]
pub struct TextArguments {
    delimiter: Option<String>,
    header_line: Option<u64>,
    decimal_mark: Option<String>,
    date_order: Option<String>,
    serial_dates: Option<String>,
    time_zone: Option<String>,
    null_values: Vec<String>,
    text_columns: Vec<String>,
    total_row: Option<String>,
    ignore_unknown_columns: bool,
    flatten: bool,
    allow_leading_zeros: bool,
}

impl TextArguments {
    pub fn into_options(self) -> Result<TextOptions> {
        let parse_delimiter = |text: String| match text.as_bytes() {
            [delimiter] => Ok(*delimiter),
            _ => Err(Error::invalid_input(format!("delimiter is {text:?}; expected one ASCII character"))),
        };
        Ok(TextOptions {
            delimiter: self.delimiter.map(parse_delimiter).transpose()?,
            header_line: self.header_line,
            decimal_mark: parse_option("decimal_mark", self.decimal_mark)?,
            date_order: parse_option("date_order", self.date_order)?,
            serial_dates: parse_option("serial_dates", self.serial_dates)?,
            time_zone: self
                .time_zone
                .as_deref()
                .map(parse_time_zone)
                .transpose()
                .map_err(|error| error.with_context("time_zone"))?,
            null_values: self.null_values,
            text_columns: self.text_columns,
            total_row: parse_option("total_row", self.total_row)?,
            ignore_unknown_columns: self.ignore_unknown_columns,
            flatten: self.flatten,
            allow_leading_zeros: self.allow_leading_zeros,
        })
    }
}

fn parse_option<T: FromStr<Err: std::fmt::Display>>(name: &str, text: Option<String>) -> Result<Option<T>> {
    let parse_text = |text: String| {
        text.parse().map_err(|error| Error::invalid_input(format!("{name} is {text:?}; {error}")))
    };
    text.map(parse_text).transpose()
}
