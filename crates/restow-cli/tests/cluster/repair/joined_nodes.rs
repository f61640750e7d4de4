//! A forced recovery whose oldest survivor, and whose cluster file, predate a node that has joined.

use restow_protocol::{ClusterConfig, ClusterFile, write_private_json_file};

use super::*;
use crate::support::{assert_failure, run_restow};

const RECOVER: [&str; 5] = ["cluster", "recover", "--lost", "node2,node3", "--accept-data-loss"];

/// Returns a cluster whose first node is down, and in which the joined fourth has the values `0..200`.
async fn replace_first_node() -> ProcessCluster {
    let (mut cluster, client) = start_with_table(3, SHORT_REPAIR_DELAY).await;
    cluster.kill_node(0);
    join_node(&mut cluster).await;
    wait_for_full_groups(&cluster, &client, &[1, 2, 3]).await;
    append_batches(&client, 100..200).await;
    wait_for_full_groups(&cluster, &client, &[1, 2, 3]).await;
    super::forced_recovery::wait_for_replicas(&cluster, &client, 3).await;
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    let mut file = ClusterFile::read(&cluster.get_cluster_file()).unwrap();
    file.nodes.truncate(3);
    write_private_json_file(&cluster.get_cluster_file(), &file).unwrap();
    cluster
}

/// Waits until the estimate fails with `expected`, and checks that the recovery then does too.
async fn assert_rejected(cluster: &ProcessCluster, expected_code: i32, expected: &str) {
    wait_until("the estimate is rejected", async || {
        String::from_utf8_lossy(&run_restow(cluster, &RECOVER[..4]).await.stderr).contains(expected)
    })
    .await;
    assert_failure(&run_restow(cluster, &RECOVER).await, expected_code, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_waits_for_a_node_that_only_a_survivors_configuration_lists() {
    let mut cluster = replace_first_node().await;
    cluster.kill_node(3);
    cluster.spawn_node(0).unwrap();
    assert_rejected(&cluster, 6, "start node \"node4\", or name it as lost").await;

    cluster.spawn_node(3).unwrap();
    let client = cluster.create_client();
    wait_until("the fourth node answers", async || client.get_status().await[3].status.is_ok()).await;
    run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_asks_for_a_node_that_a_survivor_knows_only_from_its_connection() {
    let mut cluster = replace_first_node().await;
    let path = cluster.get_directory().join("nodes.json");
    let mut config = ClusterConfig::read(&path).unwrap();
    let current_file = config.cluster.clone();
    config.cluster.nodes.truncate(3);
    write_private_json_file(&path, &config).unwrap();
    cluster.spawn_node(0).unwrap();
    assert_rejected(&cluster, 2, "the node with id 4 has connected").await;

    write_private_json_file(&cluster.get_cluster_file(), &current_file).unwrap();
    run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..200).await;
}
