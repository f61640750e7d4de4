//! `restow export` and `restow import`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use restow_client::{AppendOptions, ExportedContainer, ImportOutcome, count_live_rows, get_container_path};
use restow_types::{ContainerId, Result};

use super::append::retry::{FileOutcome, TableTarget, append_new_files, check_retry_table};
use crate::options::ClientOptions;
use crate::output::print_diagnostic;
use crate::progress::Progress;
use crate::report::{Item, Report};

#[derive(clap::Args)]
pub struct ExportArguments {
    table: String,
    /// Gets one file per container, all of one table version; created if missing, and must hold no other export or backup
    directory: PathBuf,
    /// Export only this container [default: every container that has rows]
    #[arg(long, value_name = "ID")]
    container: Option<u32>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct ImportArguments {
    /// Created from the first file's schema and options if missing
    table: String,
    /// Files from `restow export`; each is one atomic append
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Makes a retry safe, even with other files. The files get the ids ID/0, ID/1 and so on [default: random]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_export(arguments: ExportArguments) -> Result<()> {
    let mut report = Report::new(Some("export".to_owned()), arguments.json);
    let result = export_containers(&arguments, &mut report).await;
    report.finish(result)
}

async fn export_containers(arguments: &ExportArguments, report: &mut Report) -> Result<()> {
    let client = arguments.client.connect().await?;
    let table = client.get_table_snapshot(&arguments.table).await?;
    report.set_base_version(table.version);
    let _output = client.open_export_directory(&table, &arguments.directory).await?;
    let deleted_rows = client.load_deleted_rows(&table.clone().into()).await?;
    let row_counts = BTreeMap::from_iter(count_live_rows(&table, &deleted_rows));
    let filled_entries = row_counts.iter().filter(|(_, row_count)| **row_count > 0);
    let containers = match arguments.container {
        Some(id) => vec![ContainerId(id)],
        None => filled_entries.map(|(id, _)| *id).collect(),
    };
    let progress = Progress::start_bar("exporting", "containers", Some(containers.len() as u64));
    for container in progress.wrap_iter(containers.into_iter()) {
        let path = get_container_path(&arguments.directory, container);
        let result = client.export_container(&table, container, path.clone()).await;
        report.add_item(Item {
            name: path.display().to_string(),
            id: container.to_string(),
            row_count: row_counts.get(&container).copied().filter(|_| result.is_ok()).unwrap_or(0),
            bytes_written: *result.as_ref().unwrap_or(&0),
            outcome: result.map(|_| table.version),
        });
    }
    Ok(())
}

pub async fn run_import(arguments: ImportArguments) -> Result<()> {
    let mut report = Report::new(arguments.id.clone(), arguments.json);
    let result = import_files(&arguments, &mut report).await;
    report.finish(result)
}

async fn import_files(arguments: &ImportArguments, report: &mut Report) -> Result<()> {
    let client = arguments.client.connect().await?;
    let (first, _) = ExportedContainer::open_file(&arguments.files[0])?;
    check_retry_table(&client, &arguments.table, arguments.id.as_deref(), None).await?;
    let schema = (*first.schema).clone();
    let table = client
        .find_or_create_table(&arguments.table, schema, first.table_options, report.get_table_creation())
        .await?;
    check_retry_table(&client, &arguments.table, arguments.id.as_deref(), Some(table.id)).await?;
    report.set_base_version(table.version);
    report.add_table_to_id(table.id);
    let progress = Progress::start_bar("importing", "files", Some(arguments.files.len() as u64));
    let append_file = async |index: usize, options: AppendOptions, _| {
        let outcome =
            client.import_container(&arguments.table, arguments.files[index].clone(), &options).await;
        outcome.inspect(|_| progress.inc(1))
    };
    let target = TableTarget {
        client: &client,
        name: &arguments.table,
        table: &table,
        routing_key: None,
        append_file,
        expected_files: Vec::new(),
    };
    let outcomes = append_new_files(target, &arguments.files, report.get_id(), arguments.id.is_some()).await;
    for (path, outcome) in arguments.files.iter().zip(outcomes) {
        report.add_item(create_import_item(path, outcome));
    }
    Ok(())
}

fn create_import_item(path: &Path, (id, outcome): FileOutcome<ImportOutcome>) -> Item {
    let name = path.display().to_string();
    let ImportOutcome { append, layout } = match outcome {
        Ok(outcome) => outcome,
        Err(error) => return Item { name, id, row_count: 0, bytes_written: 0, outcome: Err(error) },
    };
    let layout = layout.transpose().unwrap_or_else(|error| {
        print_diagnostic(format_args!(
            "warning: {name}: the rows are imported, but not their layout: {error}"
        ));
        None
    });
    let bytes_written = append.bytes_written + layout.map_or(0, |receipt| receipt.bytes_written);
    Item {
        name,
        id,
        row_count: append.row_count,
        bytes_written,
        outcome: Ok(layout.unwrap_or(append).version),
    }
}
