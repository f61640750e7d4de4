//! `restow append`: one atomic append per file.

mod early_uploads;
pub(super) mod retry;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use indicatif::ProgressBar;
use restow_client::{
    AppendOptions, CHANGE_SOURCE, Client, Receipt, StatementCommit, TableCreation, TableOptions,
    TableSnapshot, Upload,
};
use restow_input::InputFile;
use restow_types::{ErrorKind, Result, TableSchema};

use self::early_uploads::EarlyUploads;
use self::retry::{TableTarget, append_new_files, check_retry_table, format_file_id};
use crate::options::ClientOptions;
use crate::output::print_diagnostic;
use crate::progress::Progress;
use crate::report::{Item, Report};
use crate::terminal::escape_controls;
use crate::text_options::TextArguments;

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Parquet, Arrow IPC, CSV, TSV or JSON Lines files, plain or with gzip or zstd, or directories of them; - reads stdin
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Makes a retry safe, even with other files. The files get the ids ID/0, ID/1 and so on [default: random]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Selects the write stream [default: each file's id]
    #[arg(long, value_name = "KEY")]
    routing_key: Option<String>,
    /// Replace the rows whose values in these columns equal those of a new row
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', conflicts_with = "routing_key")]
    merge_on: Vec<String>,
    /// Create the table from the first file's schema if it is missing
    #[arg(long)]
    create: bool,
    /// Seal a container after the append that brings it to this many rows [default: 50 million, or more at a high
    /// ingest rate]
    #[arg(long, value_name = "N", requires = "create")]
    container_rows: Option<NonZeroU64>,
    /// The number of containers that take appends at one time [default: follows the load]
    #[arg(long, value_name = "N", requires = "create")]
    write_streams: Option<u32>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    text: TextArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut report = Report::new(arguments.id.clone(), arguments.json);
    let result = append_files(&Arc::new(arguments), &mut report).await;
    report.finish(result)
}

async fn append_files(arguments: &Arc<Arguments>, report: &mut Report) -> Result<()> {
    let client = arguments.client.connect().await?;
    let progress = Progress::start_bar(describe_progress(&arguments.files, 0), "rows", None);
    // A pipe can be read only once, so the file that gave the schema stays open for its append.
    let mut first_input = None;
    check_retry_table(&client, &arguments.table, arguments.id.as_deref(), None).await?;
    let table =
        resolve_table(&client, arguments, &mut first_input, report.get_table_creation(), &progress).await;
    report.set_base_version(table.as_ref().map(|table| table.version).unwrap_or_default());
    table.iter().for_each(|table| report.add_table_to_id(table.id));
    let id_prefix = report.get_id().to_owned();
    let outcomes = match &table {
        Ok(table) => {
            let appender = FileAppender {
                client: client.clone(),
                arguments: arguments.clone(),
                progress: (*progress).clone(),
            };
            let mut early_uploads = EarlyUploads::new();
            let append_file = async |index: usize, options: AppendOptions, expected_files| {
                let upload_early = |index, options| appender.clone().upload_file(index, options, None);
                let early_upload = early_uploads.take_upload(
                    &arguments.files,
                    (index, &options),
                    expected_files,
                    upload_early,
                );
                if let Some(file) = early_upload.await {
                    // The table can have changed since the upload began, in which case the file is read again.
                    match appender.commit_file(file, &mut early_uploads).await {
                        Err(error) if error.kind == ErrorKind::InvalidInput => {}
                        result => return result,
                    }
                }
                let input = first_input.take_if(|_| index == 0);
                let file = appender.clone().upload_file(index, options, input).await?;
                appender.commit_file(file, &mut early_uploads).await
            };
            let change_key = (!arguments.merge_on.is_empty()).then(|| CHANGE_SOURCE.to_owned());
            let routing_key = change_key.or_else(|| arguments.routing_key.clone());
            let target = TableTarget {
                client: &client,
                name: &arguments.table,
                table,
                routing_key,
                append_file,
                expected_files: Vec::new(),
            };
            append_new_files(target, &arguments.files, &id_prefix, arguments.id.is_some()).await
        }
        Err(error) => (0..arguments.files.len())
            .map(|index| (format_file_id(&id_prefix, index), Err(error.clone())))
            .collect(),
    };
    drop(progress);
    for (path, (id, receipt)) in arguments.files.iter().zip(outcomes) {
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

/// Returns the table, after creating it if `--create` asks for that.
async fn resolve_table(
    client: &Client,
    arguments: &Arguments,
    first_input: &mut Option<InputFile>,
    creation: &TableCreation,
    progress: &ProgressBar,
) -> Result<Arc<TableSnapshot>> {
    let options = TableOptions {
        write_streams: TableOptions::convert_write_streams(arguments.write_streams)?,
        container_rows: arguments.container_rows.map_or(TableOptions::AUTOMATIC_CONTAINER_ROWS, u64::from),
        ..TableOptions::default()
    };
    options.validate()?;
    if !arguments.create {
        return client.get_append_view(&arguments.table, &StatementCommit::new(None)).await;
    }
    if let Some(snapshot) = client.find_append_view(&arguments.table, &StatementCommit::new(None)).await? {
        return Ok(snapshot);
    }
    let input = first_input.insert(open_input(client, arguments, &arguments.files[0], None, progress).await?);
    client.find_or_create_append_table(&arguments.table, input.get_schema(), options, creation).await
}

async fn open_input(
    client: &Client,
    arguments: &Arguments,
    path: &Path,
    target: Option<(&TableSnapshot, &AppendOptions)>,
    progress: &ProgressBar,
) -> Result<InputFile> {
    let owned_path = if path == Path::new("-") { "/dev/stdin".into() } else { path.to_owned() };
    let options = arguments.text.to_options();
    let open = move |path: &Path, schema: Option<&TableSchema>| InputFile::open(path, schema, &options);
    let input = client.open_append_file(owned_path, target, open, InputFile::get_schema).await?;
    input.get_notes().iter().for_each(|note| {
        progress.suspend(|| print_diagnostic(format_args!("note: {}: {note}", path.display())))
    });
    Ok(input)
}

#[derive(Clone)]
struct FileAppender {
    client: Client,
    arguments: Arc<Arguments>,
    /// Counts the rows that have been read, and names the files that have committed.
    progress: ProgressBar,
}

struct UploadedFile {
    index: usize,
    upload: Upload,
    commit: Arc<StatementCommit>,
}

impl FileAppender {
    /// `input` is the file, if it is open already.
    async fn upload_file(
        self,
        index: usize,
        options: AppendOptions,
        input: Option<InputFile>,
    ) -> Result<UploadedFile> {
        let Self { client, arguments, progress } = self;
        // Another table can have taken the name since the previous file.
        let table = client.get_append_view(&arguments.table, &StatementCommit::new(None)).await?;
        check_retry_table(&client, &arguments.table, arguments.id.as_deref(), Some(table.id)).await?;
        let input = match input {
            Some(input) => input,
            None => {
                open_input(&client, &arguments, &arguments.files[index], Some((&table, &options)), &progress)
                    .await?
            }
        };
        // The files that are not open yet count as many rows as this one.
        if let Some(row_count) = input.get_row_count() {
            Progress::set_length(
                &progress,
                "rows",
                progress.position() + row_count * (arguments.files.len() - index) as u64,
            );
        }
        let batches = input
            .inspect(move |batch| progress.inc(batch.as_ref().map_or(0, |batch| batch.num_rows() as u64)));
        let commit = match arguments.merge_on.is_empty() {
            true => StatementCommit::for_append(options, true),
            false => StatementCommit::for_merge(arguments.merge_on.clone(), Some(options.id))?,
        };
        let upload = client.upload_parsed_rows(&arguments.table, &table, batches, &commit).await?;
        Ok(UploadedFile { index, upload, commit })
    }

    async fn commit_file(
        &self,
        UploadedFile { index, upload, commit }: UploadedFile,
        early_uploads: &mut EarlyUploads<UploadedFile>,
    ) -> Result<Receipt> {
        let byte_count = upload.get_appended_bytes();
        let receipt = commit.commit_upload(upload).await?;
        early_uploads.record_commit(receipt.bytes_written > byte_count);
        self.progress.set_message(describe_progress(&self.arguments.files, index + 1));
        Ok(receipt)
    }
}

fn describe_progress(files: &[PathBuf], index: usize) -> String {
    let name = files
        .get(index)
        .map(|path| escape_controls(&path.display().to_string()).into_owned())
        .unwrap_or_default();
    if files.len() == 1 { name } else { format!("{index}/{} files, {name}", files.len()) }
}
