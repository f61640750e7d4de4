//! Replicas move: after a node dies, joins or is drained, and after a forced recovery.

mod dead_nodes;
mod emptied_disks;
mod forced_recovery;
mod joined_nodes;
mod local_incarnations;
mod lost_deletions;
pub mod lost_history;
mod majority_outages;
mod membership;
mod moved_groups;
pub mod old_disks;
mod random_recoveries;
mod scenario;
mod slow_copies;
mod slow_links;
mod stale_logs;
mod unreadable_files;

use std::collections::BTreeSet;
use std::time::Duration;

use restow_client::Client;
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{GroupId, NodeId};

use crate::support::{run_restow_json, start_cluster_with, wait_until};
use crate::values::{TABLE, append_batches, append_values, assert_values, create_table};

const SHORT_REPAIR_DELAY: Option<Duration> = Some(Duration::from_secs(1));
/// Keeps a stopped node in the logs, so that its replicas of them become stale.
const LONG_VOTER_TIMEOUT: Option<u64> = Some(3600);

/// Starts a cluster whose table holds the values `0..100`, in five sealed containers and an open one.
async fn start_with_table(node_count: usize, repair_delay: Option<Duration>) -> (ProcessCluster, Client) {
    let options = ClusterOptions { node_count, repair_delay, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    let table = create_table(&client, 20).await;
    append_batches(&client, 0..100).await;
    client.wait_for_placement(table).await.unwrap();
    wait_for_full_groups(&cluster, &client, &Vec::from_iter(0..node_count)).await;
    cluster.wait_until_ready().await.unwrap();
    (cluster, client)
}

/// Waits until the node at each of `indexes` has marked its disk as current.
async fn wait_for_log_markers(cluster: &ProcessCluster, indexes: &[usize]) {
    let is_marked = |index: &usize| {
        std::fs::read(cluster.get_log_marker_path(*index)).is_ok_and(|bytes| bytes.first() == Some(&1))
    };
    wait_until("the disks are marked as current", async || indexes.iter().all(is_marked)).await;
}

/// Returns the ids of the expired containers of the first table that the node at `index` has stored.
fn read_stored_expiries(cluster: &ProcessCluster, index: usize) -> Vec<u32> {
    let path = cluster.get_data_directory(index).join("known-commits.json");
    let file: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let ranges = file["contents"]["released_containers"]["0"].clone();
    let ranges: Option<Vec<std::ops::Range<u32>>> = serde_json::from_value(ranges).unwrap();
    ranges.into_iter().flatten().flatten().collect()
}

/// Adds a node and starts it, without listing it in the cluster file.
async fn join_node(cluster: &mut ProcessCluster) -> usize {
    let index = cluster.add_node().unwrap();
    cluster.spawn_node(index).unwrap();
    cluster.wait_until_ready().await.unwrap();
    index
}

/// Waits until the table log lists only the nodes at `indexes`, and those hold exactly the replicas that it lists.
async fn wait_for_full_groups(cluster: &ProcessCluster, client: &Client, indexes: &[usize]) {
    let nodes: BTreeSet<_> = indexes.iter().map(|index| cluster.get_nodes()[*index].id).collect();
    wait_until("every group has its replicas", async || {
        let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
        let reports = client.get_status().await;
        let find_holders = |group: GroupId| -> BTreeSet<NodeId> {
            let reports = reports.iter().filter(|report| nodes.contains(&report.node.id));
            let holders = reports.filter(|report| {
                let replicas = report.status.iter().flat_map(|status| &status.replicas);
                replicas.into_iter().any(|replica| replica.group == group && replica.problem.is_none())
            });
            holders.map(|report| report.node.id).collect()
        };
        let has_its_replicas = snapshot.containers.iter().all(|entry| {
            let holders = find_holders(GroupId::Container(snapshot.get_container_key(entry.definition.id)));
            holders.len() == nodes.len().min(3) && holders == entry.replicas.iter().copied().collect()
        });
        let logs = [GroupId::Directory, GroupId::Table(snapshot.id)];
        let log_size = nodes.len().min(5);
        has_its_replicas
            && logs.iter().all(|log| find_holders(*log).len() >= log_size)
            && client.describe_cluster().await.unwrap().changes.is_empty()
    })
    .await;
}

async fn assert_replicas_agree(cluster: &ProcessCluster) {
    assert_eq!(run_restow_json(cluster, &["verify", TABLE]).await["is_intact"], true);
}

fn count_container_files(cluster: &ProcessCluster, index: usize) -> usize {
    let entries = std::fs::read_dir(cluster.get_data_directory(index).join("containers")).unwrap().flatten();
    entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "restow")).count()
}
