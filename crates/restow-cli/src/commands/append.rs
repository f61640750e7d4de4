//! `restow append`: one atomic append per file.

use std::path::{Path, PathBuf};

use indicatif::{ProgressBar, ProgressStyle};
use restow_client::{AppendOptions, Client, Receipt, TableOptions};
use restow_types::{Error, ErrorKind, Result, TableSchema, TableVersion};

use crate::input::InputFile;
use crate::options::ClientOptions;
use crate::report::{Item, Report};

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Parquet files, Arrow IPC files or Arrow IPC streams
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Makes a retry safe. The first file has the id ID/0, the second ID/1, and so on [default: random]
    #[arg(long)]
    id: Option<String>,
    /// Selects the write stream [default: each file's id]
    #[arg(long, value_name = "KEY")]
    routing_key: Option<String>,
    /// Create the table from the first file's schema if it is missing
    #[arg(long)]
    create: bool,
    /// Seal a container after the append that brings it to this many rows
    #[arg(long, value_name = "N", requires = "create", default_value_t = TableOptions::default().container_rows)]
    container_rows: u64,
    /// The number of containers that take appends at one time
    #[arg(long, value_name = "N", requires = "create", default_value_t = TableOptions::default().write_streams)]
    write_streams: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut report = Report::new(arguments.id.clone(), arguments.json);
    let result = append_files(&arguments, &mut report).await;
    report.finish(result)
}

async fn append_files(arguments: &Arguments, report: &mut Report) -> Result<()> {
    let client = arguments.client.connect().await?;
    // A pipe can be read only once, so the file that gave the schema stays open for its append.
    let mut first_input = None;
    let table_version = resolve_table(&client, arguments, &mut first_input).await;
    report.set_base_version(table_version.clone().unwrap_or_default());
    for (index, path) in arguments.files.iter().enumerate() {
        let id = format!("{}/{index}", report.get_id());
        let options = AppendOptions { id: id.clone(), routing_key: arguments.routing_key.clone() };
        let receipt = match &table_version {
            Ok(_) => append_file(&client, &arguments.table, path, first_input.take(), &options).await,
            Err(error) => Err(error.clone()),
        };
        report.add_item(Item {
            name: path.display().to_string(),
            id,
            row_count: receipt.as_ref().map_or(0, |receipt| receipt.row_count),
            bytes_written: receipt.as_ref().map_or(0, |receipt| receipt.bytes_written),
            outcome: receipt.map(|receipt| receipt.version),
        });
    }
    Ok(())
}

/// Returns the current version of the table, after creating it if `--create` asks for that.
async fn resolve_table(
    client: &Client,
    arguments: &Arguments,
    first_input: &mut Option<InputFile>,
) -> Result<TableVersion> {
    let options = TableOptions {
        write_streams: arguments.write_streams,
        container_rows: arguments.container_rows,
        ..TableOptions::default()
    };
    options.validate()?;
    if !arguments.create {
        return Ok(client.get_table_snapshot(&arguments.table).await?.version);
    }
    if let Some(snapshot) = client.find_table_snapshot(&arguments.table).await? {
        return Ok(snapshot.version);
    }
    let input = first_input.insert(open_input(client, &arguments.files[0]).await?);
    let schema = TableSchema::from_arrow(input.get_schema())?;
    match client.create_table_if_missing(&arguments.table, schema, options).await {
        // Whether or not the table now exists, no file has been submitted.
        Err(error) if error.kind == ErrorKind::OutcomeUnknown => Err(error.with_kind(ErrorKind::Unavailable)),
        result => Ok(result?.version),
    }
}

async fn open_input(client: &Client, path: &Path) -> Result<InputFile> {
    let path = path.to_owned();
    let task = tokio::task::spawn_blocking(move || InputFile::open(&path));
    client.run_until_deadline(async { task.await.map_err(Error::internal)? }).await
}

async fn append_file(
    client: &Client,
    table: &str,
    path: &Path,
    open_file: Option<InputFile>,
    options: &AppendOptions,
) -> Result<Receipt> {
    let input = match open_file {
        Some(input) => input,
        None => open_input(client, path).await?,
    };
    let progress = create_progress_bar(path, input.get_row_count())?;
    let reader_progress = progress.clone();
    let batches = input
        .inspect(move |batch| reader_progress.inc(batch.as_ref().map_or(0, |batch| batch.num_rows() as u64)));
    let receipt = client.append_reader(table, batches, options).await;
    progress.finish_and_clear();
    receipt
}

/// The bar is drawn only if stderr is a terminal.
fn create_progress_bar(path: &Path, row_count: Option<u64>) -> Result<ProgressBar> {
    let (progress, template) = match row_count {
        Some(row_count) => {
            (ProgressBar::new(row_count), "{msg} {wide_bar} {human_pos}/{human_len} rows, {eta} left")
        }
        None => (ProgressBar::no_length(), "{msg} {human_pos} rows"),
    };
    let style = ProgressStyle::with_template(template).map_err(Error::internal)?;
    Ok(progress.with_style(style).with_message(path.display().to_string()))
}
