//! `restow sql`: runs one statement and writes its result, or starts the prompt.

mod csv;
pub(super) mod destination;
pub(super) mod format;
mod prompt;

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use restow_client::{Client, ScanSummary, SqlOptions, SqlResult, SqlStatistics, StatementCommit};
use restow_types::{Error, Result, TableVersion};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use self::destination::Destination;
use self::format::Format;
use crate::options::ClientOptions;
use crate::output::warn_after_commit;
use crate::progress::Progress;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The batches that a query may produce ahead of the encoder.
const PREFETCH_BATCH_COUNT: usize = 8;
/// More than a statement may have, so that a longer one is rejected instead of truncated.
const MAX_STDIN_BYTES: u64 = 2 << 20;

/// The time in which a statement that has timed out can report what it was waiting for.
const TIMEOUT_REPORT_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// A SELECT, EXPLAIN [ANALYZE], INSERT, DELETE, UPDATE, MERGE, CREATE, ALTER, DROP, SHOW or DESCRIBE statement
    /// [default: a prompt on a terminal, and otherwise stdin]
    #[arg(allow_hyphen_values = true)]
    query: Option<String>,
    #[command(flatten)]
    client: ClientOptions,
    /// Makes a retry of INSERT, DELETE, UPDATE, MERGE or CREATE TABLE ... AS safe [default: random]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// The format of the result [default: by the extension of --output, or else table]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// In CSV and TSV, write text exactly, without the apostrophe that keeps =, +, - and @ from starting a formula
    #[arg(long)]
    exact_text: bool,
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
    /// Also read the zones in which the same filter has matched nothing before
    #[arg(long)]
    no_filter_cache: bool,
    /// Read the table as it was at version V
    #[arg(long, value_name = "V")]
    at_version: Option<u64>,
    /// Write the version read and the work done to FILE, as JSON
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
}

pub(super) fn parse_program_argument(argument: &str) -> Result<(String, PathBuf), &'static str> {
    match argument.split_once('=') {
        Some((name, path)) if !name.is_empty() && !path.is_empty() => Ok((name.to_owned(), path.into())),
        _ => Err("expected NAME=FILE, such as is_warm=warm.wat"),
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let arguments = Arc::new(arguments);
    let options =
        restow_client::ClientOptions { use_filter_cache: !arguments.no_filter_cache, ..Default::default() };
    let statement = match &arguments.query {
        Some(query) => query.clone(),
        None if io::stdin().is_terminal() => {
            if arguments.id.is_some() {
                return Err(Error::invalid_input(
                    "--id names one statement; pass the statement as an argument",
                ));
            }
            let client = Client::connect_with_options(&arguments.client.cluster, options).await?;
            return prompt::run_prompt(&client, arguments).await;
        }
        None => io::read_to_string(io::stdin().take(MAX_STDIN_BYTES)).map_err(|error| {
            Error::invalid_input(format!("cannot read the statement from stdin: {error}"))
        })?,
    };
    let client = arguments
        .client
        .connect_with_options(restow_client::ClientOptions { organize: None, ..options })
        .await?
        .with_node_organizing();
    execute_statement(&client, &arguments, statement, &StatementCommit::new(arguments.id.clone()))
        .await
        .map(drop)
}

fn add_retry_hint(error: Error, commit: &StatementCommit) -> Error {
    commit.add_retry_hint(error, "restow sql --id ")
}

/// Returns the number of rows. Dropping the future cancels the statement.
async fn execute_statement(
    client: &Client,
    arguments: &Arc<Arguments>,
    statement: String,
    commit: &Arc<StatementCommit>,
) -> Result<u64> {
    let has_committed = Arc::new(AtomicBool::new(false));
    let (destination, writer) = Destination::open(arguments.output.as_deref())?;
    let progress = Progress::start_bar("scanned", "rows", None);
    // In its own task, a computation that does not yield cannot delay the timeout.
    let mut tasks = JoinSet::new();
    tasks.spawn({
        let client = client.clone();
        let arguments = arguments.clone();
        let bar = progress.clone();
        let commit = commit.clone();
        let has_committed = has_committed.clone();
        async move {
            let result = client.sql_with_commit(&statement, &create_options(&arguments)?, &commit).await?;
            has_committed.store(commit.has_begun(), Ordering::Relaxed);
            let statistics = write_result(result, &arguments, writer, &bar).await?;
            arguments.stats.as_deref().map_or(Ok(()), |path| write_statistics(&statistics, path))?;
            Ok(statistics.rows_returned)
        }
    });
    let outcome = async { tasks.join_next().await.expect("a task was spawned").map_err(Error::internal)? };
    let watchdog = client.get_deadline().map_or(client.clone(), |deadline| {
        client.with_timeout(deadline.saturating_duration_since(Instant::now()) + TIMEOUT_REPORT_DELAY)
    });
    let mut outcome = std::pin::pin!(outcome);
    let result = match watchdog.run_until_deadline(async { Ok(outcome.as_mut().await) }).await {
        Ok(result) => result,
        Err(timeout) if commit.try_cancel() => Err(timeout),
        // Only the statement knows the outcome of its commit, and it observes the deadline itself.
        Err(_) => outcome.await,
    };
    let result = match result {
        Ok(row_count) => destination.commit().map(|()| row_count),
        // The reader of the pipe has all the rows that it needs.
        Err(_) if destination.is_pipe_closed() => Ok(0),
        Err(error) => Err(error),
    };
    if result.is_err() && has_committed.load(Ordering::Relaxed) {
        warn_after_commit(
            result.map(drop).map_err(|error| error.with_context("the statement has committed")),
        );
        return Ok(0);
    }
    result.map_err(|error| add_retry_hint(error, commit))
}

async fn write_result(
    mut result: SqlResult,
    arguments: &Arguments,
    writer: destination::Writer,
    bar: &ProgressBar,
) -> Result<SqlStatistics> {
    let format = arguments.format.or_else(|| Format::from_path(arguments.output.as_deref()?));
    // The bar must not be drawn between rows, which a pipe may pass on to the same terminal.
    let mut next_batch = read_batch(&mut result, bar).await?;
    if arguments.output.is_none() {
        bar.finish_and_clear();
    }
    let mut encoder =
        format.unwrap_or(Format::Table).create_encoder(result.get_schema(), writer, !arguments.exact_text)?;
    let (sender, mut receiver) = mpsc::channel(PREFETCH_BATCH_COUNT);
    let mut reader = JoinSet::new();
    reader.spawn(send_batches(result, sender, bar.clone()));
    while let Some(batch) = next_batch {
        encoder.write_batch(batch)?;
        // Lets a cancellation take effect even if the next batch is ready.
        tokio::task::yield_now().await;
        next_batch = receiver.recv().await;
    }
    let statistics = reader.join_next().await.expect("a task was spawned").map_err(Error::internal)??;
    encoder.finish().map(|()| statistics)
}

/// Runs the query while another task encodes its rows.
async fn send_batches(
    mut result: SqlResult,
    sender: mpsc::Sender<RecordBatch>,
    bar: ProgressBar,
) -> Result<SqlStatistics> {
    while let Some(batch) = read_batch(&mut result, &bar).await? {
        sender.send(batch).await.map_err(Error::internal)?;
    }
    Ok(result.get_statistics())
}

async fn read_batch(result: &mut SqlResult, bar: &ProgressBar) -> Result<Option<RecordBatch>> {
    loop {
        let batch = tokio::time::timeout(PROGRESS_INTERVAL, result.try_next()).await;
        let ScanSummary { scan, stage_count, finished_stage_count, .. } = result.get_scan_summary();
        bar.set_position(scan.rows_scanned);
        if stage_count > 0 {
            bar.set_message(format!("finished {finished_stage_count} of {stage_count} stages, scanned"));
        }
        if let Ok(batch) = batch {
            return batch;
        }
    }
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

fn write_statistics(statistics: &SqlStatistics, path: &Path) -> Result<()> {
    let json = serde_json::to_string(statistics).map_err(Error::internal)?;
    destination::open_descriptor_link(path)
        .unwrap_or_else(|| File::create(path))
        .and_then(|mut file| file.write_all((json + "\n").as_bytes()))
        .map_err(|error| Error::invalid_input(format!("cannot write --stats {}: {error}", path.display())))
}
