//! `restow backup` and `restow restore`.

use std::path::PathBuf;

use restow_client::BackupSummary;
use restow_types::Result;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_diagnostic, print_json, print_line, warn_after_commit};
use crate::report::add_error_field;

#[derive(clap::Args)]
pub struct Arguments {
    /// The table to back up, or the new table to restore into
    table: String,
    /// The directory of the backup
    directory: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_backup(arguments: Arguments) -> Result<()> {
    let backup = async {
        arguments.client.connect().await?.back_up_table(&arguments.table, &arguments.directory).await
    };
    print_outcome(&arguments, "backed up", backup.await)
}

pub async fn run_restore(arguments: Arguments) -> Result<()> {
    let restore = async {
        let client = arguments.client.connect().await?;
        let summary = client.restore_table(&arguments.table, &arguments.directory).await?;
        // The table is complete, so a missing view does not fail the command.
        match client.restore_views(&arguments.table, &arguments.directory).await {
            Ok(outcomes) => {
                for (view, error) in
                    outcomes.into_iter().filter_map(|(view, outcome)| Some((view, outcome.err()?)))
                {
                    print_diagnostic(format_args!("warning: view {view:?} was not restored: {error}"));
                }
            }
            Err(error) => print_diagnostic(format_args!("warning: no view was restored: {error}")),
        }
        Ok(summary)
    };
    print_outcome(&arguments, "restored", restore.await)
}

fn print_outcome(arguments: &Arguments, action: &str, outcome: Result<BackupSummary>) -> Result<()> {
    if arguments.json {
        let fields = outcome.as_ref().map_or_else(|_| json!({}), |summary| json!(summary));
        warn_after_commit(print_json(&add_error_field(fields, outcome.as_ref().err())));
    } else if let Ok(BackupSummary { version, row_count, byte_count }) = outcome {
        let table = &arguments.table;
        warn_after_commit(print_line(format_args!(
            "{action} {table}: {row_count} rows, {byte_count} bytes, version {version}"
        )));
    }
    outcome.map(drop)
}
