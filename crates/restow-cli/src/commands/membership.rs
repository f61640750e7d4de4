//! `restow cluster nodes`, `join`, `drain`, `undrain` and `remove`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use restow_client::{Client, NodeState};
use restow_protocol::{ClusterConfig, NodeEntry, get_next_node_id, write_private_json_file};
use restow_types::directory::CONTAINER_REPLICA_COUNT;
use restow_types::{Error, NodeId, Result};
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_diagnostic, print_json, print_line, print_table, warn_after_commit};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show how many replicas each node holds, and the replicas that are moving
    Nodes(CommonArguments),
    /// Add a node to the nodes' configuration; it joins the cluster when it starts
    Join(JoinArguments),
    /// Move every replica off a node, which may be dead, and place no new one on it
    Drain {
        #[command(flatten)]
        arguments: NodeArguments,
        /// Return at once; the cluster drains the node by itself
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a drained node hold replicas again
    Undrain(NodeArguments),
    /// Drain a node, which may be dead, and then remove it for good
    Remove(NodeArguments),
}

#[derive(clap::Args)]
pub struct CommonArguments {
    #[command(flatten)]
    client: ClientOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The name of the node
    node: String,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The name of the new node
    node: String,
    /// The address at which other nodes and clients reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Replicas of one group go to distinct racks
    #[arg(long)]
    rack: Option<String>,
    /// The nodes' configuration, which is rewritten
    #[arg(long, value_name = "FILE", default_value = "restow-data/nodes.json")]
    config: PathBuf,
}

pub async fn run(command: Command) -> Result<()> {
    let (arguments, state, waits_for_drain) = match command {
        Command::Nodes(arguments) => return print_nodes(arguments).await,
        Command::Join(arguments) => return add_node(arguments),
        Command::Drain { arguments, no_wait } => (arguments, NodeState::Draining, !no_wait),
        Command::Undrain(arguments) => (arguments, NodeState::Active, false),
        Command::Remove(arguments) => (arguments, NodeState::Removed, true),
    };
    let client = arguments.common.client.connect().await?;
    let name = arguments.node;
    let node = client.find_node(&name).await?;
    // Every other kind would say that nothing was committed.
    let create_unknown_error = |error: Error| {
        Error::outcome_unknown(format!("{error}; the state of {name} has changed, so run the command again"))
    };
    if waits_for_drain && !client.get_pool().is_removed(node) {
        let nodes = client.describe_cluster().await?.nodes;
        let was_draining =
            nodes.iter().any(|entry| entry.info.id == node && entry.state == NodeState::Draining);
        client.set_node_state(node, NodeState::Draining).await?;
        let result = set_state_after_drain(&client, node, &name, state).await;
        result.map_err(|error| if was_draining { error } else { create_unknown_error(error) })?;
    } else {
        client.set_node_state(node, state).await?;
    }
    let complete_change = async {
        if state == NodeState::Removed {
            client.move_partitions_off_removed_nodes().await.map_err(|error| {
                error.with_context(format_args!("{name} is removed, but not all its partitions have moved"))
            })?;
        }
        count_replicas(&client, node).await
    };
    let replica_count = complete_change.await.map_err(create_unknown_error)?;
    let state = describe_state(state, replica_count);
    warn_after_commit(if arguments.common.json {
        print_json(&json!({ "name": name, "state": state, "replica_count": replica_count }))
    } else {
        print_line(format_args!("{name} is {state}"))
    });
    Ok(())
}

async fn set_state_after_drain(client: &Client, node: NodeId, name: &str, state: NodeState) -> Result<()> {
    let drain = client.run_until_deadline(wait_for_drain(client, node, name)).await;
    drain.map_err(|error| error.with_context(format_args!("{name} is still draining")))?;
    if state == NodeState::Removed {
        let expiry = client.run_until_deadline(wait_for_retained_replicas(client, node, name)).await;
        expiry.map_err(|error| {
            error.with_context(format_args!("{name} still serves dropped or expired containers"))
        })?;
    }
    client.set_node_state(node, state).await
}

async fn count_replicas(client: &Client, node: NodeId) -> Result<u32> {
    let nodes = client.describe_cluster().await?.nodes;
    Ok(nodes.iter().find(|entry| entry.info.id == node).map_or(0, |entry| entry.replica_count))
}

async fn wait_for_drain(client: &Client, node: NodeId, name: &str) -> Result<()> {
    let mut reported_progress = String::new();
    let mut poll_interval = MIN_POLL_INTERVAL;
    loop {
        let nodes = client.describe_cluster().await?.nodes;
        let Some(entry) = nodes.iter().find(|entry| entry.info.id == node && entry.replica_count > 0) else {
            return Ok(());
        };
        let mut progress = format!("replicas left on {name}: {}", entry.replica_count);
        if nodes.iter().filter(|entry| entry.keeps_replicas()).count() < CONTAINER_REPLICA_COUNT {
            progress +=
                "; too few active nodes are alive to take them, so start a dead one or join a new one";
        }
        if progress != reported_progress {
            print_diagnostic(&progress);
            reported_progress = progress;
        }
        tokio::time::sleep(poll_interval).await;
        poll_interval = (poll_interval * 3 / 2).min(MAX_POLL_INTERVAL);
    }
}

/// A dropped or expired container is not moved, so its last node stays for the version retention.
async fn wait_for_retained_replicas(client: &Client, node: NodeId, name: &str) -> Result<()> {
    let mut reported_count = None;
    while let count @ 1.. = client.count_last_retained_replicas(node).await? {
        if reported_count.replace(count) != Some(count) {
            print_diagnostic(format_args!(
                "only {name} has {count} dropped or expired containers that running queries may read; waiting for \
                 their version retention, or until you stop the node"
            ));
        }
        tokio::time::sleep(MAX_POLL_INTERVAL).await;
    }
    Ok(())
}

fn describe_state(state: NodeState, replica_count: u32) -> &'static str {
    match state {
        NodeState::Active => "active",
        NodeState::Draining if replica_count > 0 => "draining",
        NodeState::Draining => "drained",
        NodeState::Removed => "removed",
    }
}

/// The file itself cannot hold a lock, because each change replaces it.
fn lock_parent_directory(path: &Path) -> std::io::Result<File> {
    let directory = File::open(std::path::absolute(path)?.with_file_name("."))?;
    directory.lock()?;
    Ok(directory)
}

fn add_node(arguments: JoinArguments) -> Result<()> {
    let JoinArguments { node: name, address, rack, config: path } = arguments;
    let _lock = lock_parent_directory(&path).map_err(|error| {
        Error::invalid_input(format!("cannot lock the directory of {}: {error}", path.display()))
    })?;
    let mut config = ClusterConfig::read(&path)?;
    let id = get_next_node_id(&config.cluster.nodes);
    let entry = NodeEntry { id, name: name.clone(), address, rack, joined: true, ..NodeEntry::default() };
    entry.split_address()?;
    config.cluster.nodes.push(entry);
    config.cluster.validate()?;
    write_private_json_file(&path, &config)?;
    let path = path.display();
    warn_after_commit(print_line(format_args!(
        "added {name} with id {id}; copy {path} to every node, and run on the new one:\n  \
         restow node --config {path} --name {name} --data-dir DIR"
    )));
    Ok(())
}

async fn print_nodes(arguments: CommonArguments) -> Result<()> {
    let cluster = arguments.client.connect().await?.describe_cluster().await?;
    let get_names = |ids: &[NodeId]| {
        let find_name =
            |id| cluster.nodes.iter().find(|node| node.info.id == id).map(|node| &*node.info.name);
        ids.iter().copied().filter_map(find_name).collect::<Vec<_>>()
    };
    let nodes = cluster.nodes.iter().filter(|node| node.state != NodeState::Removed);
    let changes = cluster.changes.iter().filter_map(|(group, placement)| {
        Some((group, get_names(&placement.replicas), get_names(&placement.change.as_ref()?.target)))
    });
    if arguments.json {
        let nodes = nodes.map(|node| {
            json!({
                "name": node.info.name, "address": node.info.address, "rack": node.info.rack,
                "state": describe_state(node.state, node.replica_count), "is_dead": node.is_dead,
                "replica_count": node.replica_count, "container_count": node.load.container_count,
            })
        });
        let changes =
            changes.map(|(group, from, to)| json!({ "group": group.to_string(), "from": from, "to": to }));
        return print_json(&json!({
            "nodes": nodes.collect::<Vec<_>>(),
            "changes": changes.collect::<Vec<_>>(),
            "degraded_group_count": cluster.degraded_group_count,
        }));
    }
    let rows = nodes.map(|node| {
        let liveness = if node.is_dead { ", dead" } else { "" };
        [
            node.info.name.clone(),
            node.info.rack.clone().unwrap_or_default(),
            format!("{}{liveness}", describe_state(node.state, node.replica_count)),
            node.replica_count.to_string(),
            node.load.container_count.to_string(),
        ]
    });
    print_table(["NODE", "RACK", "STATE", "REPLICAS", "CONTAINERS"], rows)?;
    for (group, from, to) in changes {
        print_line(format_args!("moving {group} from {} to {}", from.join(","), to.join(",")))?;
    }
    print_line(format_args!("groups with a replica on a dead node: {}", cluster.degraded_group_count))
}
