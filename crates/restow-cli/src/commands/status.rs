//! `restow status`: the health of each node, and the tables.

use std::time::Duration;

use restow_client::{NodeReport, NodeSummary};
use restow_types::{ErrorKind, Result};
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_line, print_table};
use crate::report::add_error_field;

/// Long enough for an election. The report of a cluster without a majority must not wait much longer.
const DEFAULT_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Succeeds whenever the directory answers, even if some nodes are down.
pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.client.connect().await?;
    let (reports, tables) = client.check_cluster_health(DEFAULT_DIRECTORY_TIMEOUT).await;
    let mut nodes: Vec<_> =
        reports.iter().filter(|report| !report.is_removed).map(NodeReport::summarize_health).collect();
    if arguments.json {
        let is_healthy =
            tables.is_ok() && nodes.iter().all(|node| node.state == "ready" && node.problems.is_empty());
        let fields = json!({ "is_healthy": is_healthy, "nodes": nodes, "tables": tables.as_ref().ok() });
        print_json(&add_error_field(fields, tables.as_ref().err()))?;
    } else if !tables.as_ref().is_err_and(|error| error.kind == ErrorKind::PermissionDenied) {
        // Ids go to the racks in turn. The length comes first so that node10 follows node9.
        nodes.sort_by_key(|node| (node.name.len(), node.name));
        print_nodes(&nodes)?;
        if let Ok(tables) = &tables {
            print_line(format_args!(
                "tables: {}",
                if tables.is_empty() { "none".to_owned() } else { tables.join(", ") }
            ))?;
        }
    }
    tables.map(drop)
}

fn print_nodes(nodes: &[NodeSummary]) -> Result<()> {
    let rows = nodes.iter().map(|node| {
        let uptime =
            node.uptime_seconds.map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
        [
            node.name.to_owned(),
            node.address.to_owned(),
            node.state.to_owned(),
            node.replica_count.to_string(),
            node.leader_count.to_string(),
            node.disk.as_ref().map(|disk| format!("{} MiB", disk.free_bytes >> 20)).unwrap_or_default(),
            (node.disk.as_ref())
                .map(|disk| (disk.repaired_block_count + disk.repaired_file_count).to_string())
                .unwrap_or_default(),
            uptime.map(|uptime| uptime.to_string()).unwrap_or_default(),
        ]
    });
    print_table(
        ["NODE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "DISK FREE", "DISK REPAIRS", "UPTIME"],
        rows,
    )?;
    for node in nodes {
        node.problems.iter().try_for_each(|problem| print_line(format_args!("{}: {problem}", node.name)))?;
    }
    Ok(())
}
