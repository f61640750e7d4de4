//! `restow inspect`: the containers, blocks and indexes of a table, or of a container file without a cluster.

mod global_indexes;
mod layout;

use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use restow_client::{Client, ContainerEntry, ExportedContainer, TableSnapshot, count_live_rows};
use restow_format::ContainerFile;
use restow_node::container::read_container_state;
use restow_types::{ContainerId, ContainerVersion, Error, Result};
use serde::Serialize;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_line, print_table};
use layout::Layout;

const CONCURRENT_CONTAINER_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// A table, or the path of a container file if it contains "/" or ends in ".restow"
    #[arg(value_name = "TABLE|FILE")]
    target: String,
    /// List every block. JSON output always does
    #[arg(long)]
    blocks: bool,
    /// List every partition of the global indexes. JSON output always does
    #[arg(long)]
    partitions: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Serialize)]
struct ContainerSummary {
    id: ContainerId,
    version: ContainerVersion,
    row_count: u64,
    /// The deleted rows that its blocks still hold.
    deleted_row_count: u64,
    is_sealed: bool,
    replicas: Vec<String>,
    #[serde(flatten)]
    layout: Layout,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let path = Path::new(&arguments.target);
    if path.is_file() && (arguments.target.contains('/') || arguments.target.ends_with(".restow")) {
        return inspect_file(path, &arguments);
    }
    let client = arguments.client.connect().await?;
    client.run_until_deadline(inspect_table(&client, &arguments)).await
}

async fn inspect_table(client: &Client, arguments: &Arguments) -> Result<()> {
    let mut snapshot = client.get_table_snapshot(&arguments.target).await?;
    if snapshot.containers.iter().any(|entry| entry.needs_placement()) {
        snapshot = client.wait_for_placement(snapshot.id).await?;
    }
    let deleted_rows = client.load_deleted_rows(&snapshot.clone().into()).await?;
    let entries = snapshot.containers.iter().zip(count_live_rows(&snapshot, &deleted_rows));
    let containers = stream::iter(entries)
        .map(|(entry, (_, row_count))| describe_container(client, &snapshot, entry, row_count));
    let containers: Vec<_> = containers.buffered(CONCURRENT_CONTAINER_COUNT).try_collect().await?;
    let global_indexes = global_indexes::describe_indexes(client, &snapshot).await;
    let version = snapshot.version;
    let row_count: u64 = containers.iter().map(|container| container.row_count).sum();
    let columns = &snapshot.schema.columns;
    if arguments.json {
        let columns =
            columns.iter().map(|column| json!({ "name": column.name, "type": column.format_type() }));
        return print_json(&json!({
            "id": snapshot.id,
            "version": version,
            "row_count": row_count,
            "options": snapshot.options,
            "columns": columns.collect::<Vec<_>>(),
            "containers": containers,
            "global_indexes": global_indexes,
        }));
    }
    print_line(format_args!("table {}: version {version}, {row_count} rows\n", arguments.target))?;
    print_table(
        ["COLUMN", "TYPE"],
        columns.iter().map(|column| [column.name.clone(), column.format_type()]),
    )?;
    print_line("")?;
    print_containers(&containers, arguments.blocks)?;
    global_indexes::print_indexes(&global_indexes, arguments.partitions)
}

async fn describe_container(
    client: &Client,
    snapshot: &TableSnapshot,
    entry: &ContainerEntry,
    row_count: u64,
) -> Result<ContainerSummary> {
    let id = entry.definition.id;
    let publication = &entry.publication;
    let manifest = client.get_manifest(snapshot, id, publication.version).await?;
    Ok(ContainerSummary {
        id,
        version: publication.version,
        row_count,
        deleted_row_count: manifest.row_count.saturating_sub(row_count),
        is_sealed: publication.is_sealed,
        replicas: entry.replicas.iter().map(|node| client.get_pool().get_node_name(*node)).collect(),
        layout: Layout::new(&manifest, Some(&snapshot.schema)),
    })
}

/// Describes an exported file, or a replica's last checkpoint, which can be behind the node's Raft log.
fn inspect_file(path: &Path, arguments: &Arguments) -> Result<()> {
    let file = ContainerFile::open_read_only(path)?;
    let mut deleted_row_count = 0;
    let (id, manifest, is_sealed, schema) = match ExportedContainer::read(&file)? {
        Some(ExportedContainer { container, manifest, table_options, schema, deleted_rows, .. }) => {
            deleted_row_count = deleted_rows.len();
            let is_sealed = manifest.row_count >= table_options.get_min_container_rows();
            (container, manifest, is_sealed, Some(schema))
        }
        None => {
            let state = read_container_state(&file)?.ok_or_else(|| {
                Error::invalid_input(format!(
                    "{} has no checkpoint yet; its commits, if any, are in its node's Raft log",
                    path.display()
                ))
            })?;
            (
                state.get_definition().id,
                state.get_manifest(state.get_version())?.into(),
                state.is_sealed(),
                None,
            )
        }
    };
    let version = manifest.version;
    let row_count = manifest.row_count.saturating_sub(deleted_row_count);
    let layout = Layout::new(&manifest, schema.as_deref());
    let containers = [ContainerSummary {
        id,
        version,
        row_count,
        deleted_row_count,
        is_sealed,
        replicas: Vec::new(),
        layout,
    }];
    if arguments.json {
        return print_json(&json!({ "version": version, "row_count": row_count, "containers": containers }));
    }
    print_containers(&containers, true)
}

fn print_containers(containers: &[ContainerSummary], lists_blocks: bool) -> Result<()> {
    let rows = containers.iter().map(|container| {
        [
            container.id.to_string(),
            container.version.to_string(),
            if container.is_sealed { "sealed" } else { "open" }.to_owned(),
            container.row_count.to_string(),
            container.layout.data_block_count.to_string(),
            container.layout.byte_count.to_string(),
            container.replicas.join(","),
            container.layout.format_indexes(),
        ]
    });
    print_table(["CONTAINER", "VERSION", "STATE", "ROWS", "BLOCKS", "BYTES", "REPLICAS", "INDEXES"], rows)?;
    for container in containers.iter().filter(|container| lists_blocks && !container.layout.blocks.is_empty())
    {
        print_line(format_args!("\ncontainer {}", container.id))?;
        container.layout.print_blocks()?;
    }
    Ok(())
}
