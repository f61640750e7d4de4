//! `restow history`: the commits of a table, with the table version that published each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use restow_client::{Client, MeasuredGain, PublishedVersion};
use restow_state::container::CommitSummary;
use restow_types::{ContainerId, ContainerVersion, Result, TableVersion};
use serde::Serialize;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_table};

const CONCURRENT_CONTAINER_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Show only the latest N table versions that published commits
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Serialize)]
struct HistoryEntry {
    version: TableVersion,
    container: ContainerId,
    container_version: ContainerVersion,
    /// `None` once the container has discarded its summary of the commit.
    #[serde(flatten)]
    details: Option<CommitDetails>,
}

#[derive(Serialize)]
struct CommitDetails {
    kind: &'static str,
    time: String,
    row_count: u64,
    byte_count: u64,
    added_block_count: usize,
    removed_block_count: usize,
    author: String,
    description: String,
    /// For an organizer's commit, while nodes remember queries from both before and after it.
    #[serde(skip_serializing_if = "Option::is_none")]
    measured_gain: Option<MeasuredGain>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.client.connect().await?;
    let (version, entries) = client.run_until_deadline(read_history(&client, &arguments)).await?;
    if arguments.json {
        return print_json(&json!({ "version": version, "commits": entries }));
    }
    let rows = entries.iter().map(|entry| {
        let show =
            |get_cell: fn(&CommitDetails) -> String| entry.details.as_ref().map(get_cell).unwrap_or_default();
        [
            entry.version.to_string(),
            format!("{}@{}", entry.container, entry.container_version),
            show(|details| details.time.clone()),
            show(|details| details.kind.to_owned()),
            show(|details| details.row_count.to_string()),
            show(|details| details.byte_count.to_string()),
            show(|details| format!("+{} -{}", details.added_block_count, details.removed_block_count)),
            show(|details| details.author.replace(char::is_control, " ")),
            show(|details| details.measured_gain.map(describe_gain).unwrap_or_default()),
            show(|details| details.description.replace(char::is_control, " ")),
        ]
    });
    print_table(
        [
            "VERSION",
            "CONTAINER",
            "TIME",
            "KIND",
            "ROWS",
            "BYTES",
            "BLOCKS",
            "AUTHOR",
            "ROWS PER QUERY",
            "DESCRIPTION",
        ],
        rows,
    )
}

fn describe_gain(gain: MeasuredGain) -> String {
    format!("{:.0} -> {:.0}", gain.rows_scanned_before, gain.rows_scanned_after)
}

async fn read_history(client: &Client, arguments: &Arguments) -> Result<(TableVersion, Vec<HistoryEntry>)> {
    let table = client.get_table_snapshot(&arguments.table).await?.id;
    let publications = client.list_publications(table, arguments.limit).await?;
    // This snapshot is read after the list, so it includes every listed version.
    let snapshot = client.refresh_table_snapshot(table).await?;
    let containers: BTreeSet<_> = publications.iter().map(|publication| publication.container).collect();
    let histories = stream::iter(containers).map(async |container| {
        let summaries = client.get_container_history(&snapshot, container).await?;
        let gains = client.measure_gains(&snapshot, &summaries).await;
        Result::<_>::Ok(Vec::from_iter(summaries.into_iter().zip(gains)))
    });
    let summaries: Vec<(CommitSummary, Option<MeasuredGain>)> =
        histories.buffer_unordered(CONCURRENT_CONTAINER_COUNT).try_concat().await?;
    let mut summaries: BTreeMap<_, _> = summaries
        .into_iter()
        .map(|entry| ((entry.0.receipt.container, entry.0.receipt.version), entry))
        .collect();

    let mut entries = Vec::new();
    for PublishedVersion { table_version, container, previous, position } in publications {
        for container_version in (previous.version.0 + 1..=position.version.0).map(ContainerVersion) {
            let details = summaries.remove(&(container, container_version)).map(describe_commit);
            entries.push(HistoryEntry { version: table_version, container, container_version, details });
        }
    }
    Ok((snapshot.version, entries))
}

fn describe_commit((summary, measured_gain): (CommitSummary, Option<MeasuredGain>)) -> CommitDetails {
    let time = UNIX_EPOCH + Duration::from_millis(summary.annotation.unix_time_ms);
    CommitDetails {
        kind: if summary.is_append { "append" } else { "reorganization" },
        time: humantime::format_rfc3339_millis(time).to_string(),
        row_count: summary.receipt.row_count,
        byte_count: summary.receipt.byte_count,
        added_block_count: summary.added_block_count,
        removed_block_count: summary.removed_block_count,
        author: summary.annotation.author,
        description: summary.annotation.description,
        measured_gain,
    }
}
