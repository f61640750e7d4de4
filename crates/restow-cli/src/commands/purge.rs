//! `restow purge`: erases deleted rows from the files of all nodes.

use restow_client::PurgeSummary;
use restow_types::Result;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_line};
use crate::report::add_error_field;

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { table, json, client }: Arguments) -> Result<()> {
    let outcome = async { client.connect().await?.purge_table(&table, &Default::default()).await }.await;
    if json {
        let fields = outcome.as_ref().map_or_else(|_| json!({}), |summary| json!(summary));
        print_json(&add_error_field(fields, outcome.as_ref().err()))?;
    } else if let Ok(PurgeSummary { first_readable_version, row_count }) = outcome {
        print_line(format_args!(
            "purged {row_count} rows of {table}; its first readable version is {first_readable_version}"
        ))?;
    }
    outcome.map(drop)
}
