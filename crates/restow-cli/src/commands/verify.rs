//! `restow verify`: checks the checksums, statistics and indexes of a table on every replica.

use futures::StreamExt;
use restow_client::Client;
use restow_protocol::messages::container::ReplicaVerification;
use restow_types::{ContainerId, Error, ErrorKind, Result, TableVersion};
use serde::Serialize;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_line, print_table};
use crate::progress::Progress;
use crate::report::add_error_field;

const MAX_CONCURRENT_CONTAINERS: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    #[command(flatten)]
    client: ClientOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ReplicaReport {
    container: ContainerId,
    node: String,
    block_count: usize,
    byte_count: u64,
    errors: Vec<Error>,
}

/// Fails with `Corruption` if any replica has a problem, or else with the error of a replica that could not
/// be checked.
pub async fn run(arguments: Arguments) -> Result<()> {
    let result = async { verify_table(&arguments.client.connect().await?, &arguments.table).await }.await;
    let (version, reports) = match result {
        Err(error) if arguments.json => {
            return print_json(&add_error_field(json!({}), Some(&error))).and(Err(error));
        }
        result => result?,
    };
    let describe_errors = |report: &ReplicaReport| {
        let context = format!("container {} on {}", report.container, report.node);
        report.errors.iter().map(|error| error.clone().with_context(&context)).collect::<Vec<_>>()
    };
    let errors: Vec<_> = reports.iter().flat_map(describe_errors).collect();
    let error = errors.iter().min_by_key(|error| error.kind != ErrorKind::Corruption);
    if arguments.json {
        let fields = json!({ "version": version, "is_intact": errors.is_empty(), "replicas": reports });
        print_json(&add_error_field(fields, error))?;
    } else {
        print_table(["CONTAINER", "NODE", "BLOCKS", "BYTES", "RESULT"], reports.iter().map(format_row))?;
        errors.iter().try_for_each(print_line)?;
        if errors.is_empty() {
            print_line(format_args!(
                "version {version}: all {} replicas are intact and agree",
                reports.len()
            ))?;
        }
    }
    error.cloned().map_or(Ok(()), Err)
}

async fn verify_table(client: &Client, table: &str) -> Result<(TableVersion, Vec<ReplicaReport>)> {
    let snapshot = client.get_table_snapshot(table).await?;
    // An empty container has nothing to check, and its replicas may not exist yet.
    let containers = snapshot.containers.iter().filter(|entry| entry.publication.version.0 > 0);
    let progress = Progress::start_bar("verifying", "containers", Some(containers.clone().count() as u64));
    let verify_container = async |container| (container, client.verify_container(&snapshot, container).await);
    let ids = futures::stream::iter(containers.map(|entry| entry.definition.id));
    let mut results = ids.map(&verify_container).buffered(MAX_CONCURRENT_CONTAINERS);
    let mut reports = Vec::new();
    while let Some((container, replicas)) = results.next().await {
        progress.inc(1);
        for (node, result) in replicas? {
            let (verification, failure) = match result {
                Ok(verification) => (verification, None),
                Err(error) => (ReplicaVerification::default(), Some(error)),
            };
            reports.push(ReplicaReport {
                container,
                node: client.get_pool().get_node_name(node),
                block_count: verification.block_count,
                byte_count: verification.byte_count,
                errors: verification.problems.iter().map(Error::corruption).chain(failure).collect(),
            });
        }
    }
    Ok((snapshot.version, reports))
}

fn format_row(report: &ReplicaReport) -> [String; 5] {
    [
        report.container.to_string(),
        report.node.clone(),
        report.block_count.to_string(),
        report.byte_count.to_string(),
        report.errors.first().map_or_else(|| "intact".to_owned(), |error| format!("{:?}", error.kind)),
    ]
}
