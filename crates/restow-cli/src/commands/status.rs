//! `restow status`: the health of each node, and the tables.

use std::time::Duration;

use restow_client::{Client, NodeReport};
use restow_types::{ErrorKind, Result};
use serde::Serialize;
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

#[derive(Serialize)]
struct NodeSummary<'a> {
    name: &'a str,
    address: &'a str,
    state: &'static str,
    pid: Option<u32>,
    uptime_seconds: Option<u64>,
    replica_count: usize,
    leader_count: usize,
    disk: Option<DiskSummary>,
    problems: Vec<String>,
}

#[derive(Serialize)]
struct DiskSummary {
    free_bytes: u64,
    total_bytes: u64,
    scrub_pass_count: u64,
    scrubbed_bytes: u64,
    repaired_block_count: u64,
    repaired_file_count: u64,
}

/// Succeeds whenever the directory answers, even if some nodes are down.
pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.client.connect().await?;
    let (reports, tables) = tokio::join!(client.get_status(), list_tables(&client));
    let nodes: Vec<_> = reports.iter().filter(|report| !report.is_removed).map(summarize_node).collect();
    if arguments.json {
        let is_healthy =
            tables.is_ok() && nodes.iter().all(|node| node.state == "ready" && node.problems.is_empty());
        let fields = json!({ "is_healthy": is_healthy, "nodes": nodes, "tables": tables.as_ref().ok() });
        print_json(&add_error_field(fields, tables.as_ref().err()))?;
    } else if !tables.as_ref().is_err_and(|error| error.kind == ErrorKind::PermissionDenied) {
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

async fn list_tables(client: &Client) -> Result<Vec<String>> {
    match client.get_deadline() {
        Some(_) => client.list_tables().await,
        None => client.with_timeout(DEFAULT_DIRECTORY_TIMEOUT).list_tables().await,
    }
}

fn summarize_node(report: &NodeReport) -> NodeSummary<'_> {
    let status = report.status.as_ref().ok();
    let replicas = status.map_or(&[][..], |status| &status.replicas);
    let replica_problems = replicas
        .iter()
        .filter_map(|replica| Some(format!("{}: {}", replica.group, replica.problem.as_ref()?)));
    let disk = status.map(|status| &status.disk);
    let disk_problems = disk.into_iter().flat_map(|disk| {
        let damage = disk.damage.iter().map(|(key, problem)| format!("{key}: {problem}"));
        disk.write_refusal.clone().into_iter().chain(damage)
    });
    NodeSummary {
        name: &report.node.name,
        address: &report.node.address,
        state: status.map_or("unreachable", |status| if status.is_ready() { "ready" } else { "recovering" }),
        pid: status.map(|status| status.pid),
        uptime_seconds: status.map(|status| status.uptime_seconds),
        replica_count: replicas.len(),
        leader_count: replicas.iter().filter(|replica| replica.is_leader).count(),
        disk: disk.map(|disk| DiskSummary {
            free_bytes: disk.free_bytes,
            total_bytes: disk.total_bytes,
            scrub_pass_count: disk.scrub_pass_count,
            scrubbed_bytes: disk.scrubbed_bytes,
            repaired_block_count: disk.repaired_block_count,
            repaired_file_count: disk.repaired_file_count,
        }),
        problems: report
            .status
            .as_ref()
            .err()
            .map(ToString::to_string)
            .into_iter()
            .chain(disk_problems)
            .chain(replica_problems)
            .collect(),
    }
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
