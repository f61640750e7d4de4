//! `restow sql`: runs one statement and writes its result.

pub(super) mod destination;
pub(super) mod format;
mod json;

use std::fs;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use restow_client::{Client, SqlOptions, SqlResult};
use restow_types::{Error, Result, TableVersion};

use self::destination::Destination;
use self::format::Format;
use crate::options::ClientOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// A SELECT, EXPLAIN [ANALYZE], CREATE TABLE, ALTER TABLE, DROP TABLE, SHOW TABLES or DESCRIBE statement
    #[arg(allow_hyphen_values = true)]
    query: String,
    #[command(flatten)]
    client: ClientOptions,
    /// The format of the result [default: by the extension of --output, or else table]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Write the result to FILE, which is created only if the statement succeeds
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Make the filter program in FILE (.wasm or .wat) callable as NAME; may be repeated
    #[arg(long = "program", value_name = "NAME=FILE", value_parser = parse_program_argument)]
    programs: Vec<(String, PathBuf)>,
    /// Fetch column chunks and filter them here instead of on the nodes
    #[arg(long)]
    no_pushdown: bool,
    /// Read every zone, using no statistics and no index
    #[arg(long)]
    no_index: bool,
    /// Read the table as it was at version V
    #[arg(long, value_name = "V")]
    at_version: Option<u64>,
    /// Write the version read and the work done to FILE, as JSON
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
}

fn parse_program_argument(argument: &str) -> Result<(String, PathBuf), &'static str> {
    match argument.split_once('=') {
        Some((name, path)) if !name.is_empty() && !path.is_empty() => Ok((name.to_owned(), path.into())),
        _ => Err("expected NAME=FILE, such as is_warm=warm.wat"),
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.client.connect().await?;
    let (destination, writer) = Destination::open(arguments.output.as_deref())?;
    // In its own task, a computation that does not yield cannot delay the timeout.
    let task = tokio::spawn({
        let client = client.clone();
        async move { run_statement(&client, &arguments, writer).await }
    });
    match client.run_until_deadline(async { task.await.map_err(Error::internal)? }).await {
        Ok(()) => destination.commit(),
        // The reader of the pipe has all the rows that it needs.
        Err(_) if destination.is_pipe_closed() => Ok(()),
        Err(error) => Err(error),
    }
}

async fn run_statement(client: &Client, arguments: &Arguments, writer: destination::Writer) -> Result<()> {
    let mut result = client.sql(&arguments.query, &create_options(arguments)?).await?;
    let format = arguments.format.or_else(|| Format::from_path(arguments.output.as_deref()?));
    let mut encoder = format.unwrap_or(Format::Table).create_encoder(result.get_schema(), writer)?;
    while let Some(batch) = result.try_next().await? {
        encoder.write_batch(batch)?;
    }
    encoder.finish()?;
    arguments.stats.as_deref().map_or(Ok(()), |path| write_statistics(&result, path))
}

fn create_options(arguments: &Arguments) -> Result<SqlOptions> {
    let mut options = SqlOptions {
        no_pushdown: arguments.no_pushdown,
        no_index: arguments.no_index,
        at_version: arguments.at_version.map(TableVersion),
        ..SqlOptions::default()
    };
    for (name, path) in &arguments.programs {
        options.add_program_file(name, path)?;
    }
    Ok(options)
}

fn write_statistics(result: &SqlResult, path: &Path) -> Result<()> {
    let json = serde_json::to_string(&result.get_statistics()).map_err(Error::internal)?;
    fs::write(path, json + "\n")
        .map_err(|error| Error::invalid_input(format!("cannot write --stats {}: {error}", path.display())))
}
