//! A forced recovery repeats the lost deletions that a node has in memory, and reports the others.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use restow_client::SqlOptions;
use restow_format::{RowIdBitmap, encode_deletion_blocks};
use restow_protocol::messages::recovery::{RecoverCluster, RecoveryScope};
use restow_types::{ErrorKind, Result, TableVersion};
use serde_json::{Value, json};

use super::forced_recovery::wait_for_replicas;
use super::*;
use crate::support::{assert_exit_code, parse_json, run_restow};

async fn delete_values(cluster: &ProcessCluster, condition: &str) {
    assert_exit_code(
        &run_restow(cluster, &["sql", &format!("DELETE FROM {TABLE} WHERE {condition}")]).await,
        0,
    );
}

#[track_caller]
fn assert_reports_lost_deletions(report: &Value, expected_repetitions: Value) {
    let mut groups = report["groups"].as_array().unwrap().iter();
    let group = groups.find(|group| group["loses_deletions"] == true);
    assert!(group.is_some_and(|group| group["loss"].as_str().unwrap().contains("may RETURN")), "{report}");
    assert_eq!(report["repeated_deletions"], expected_repetitions, "{report}");
}

/// The second of three deletions is corrupt on every replica.
async fn check_corrupt_deletion_block(is_cached: bool) {
    let (mut cluster, client) = start_with_table(3, None).await;
    for condition in ["value >= 90", "value BETWEEN 80 AND 89", "value < 10"] {
        delete_values(&cluster, condition).await;
    }
    assert_values(&cluster, 10..80).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let holder = snapshot.iter_deletion_holders().next().unwrap().definition.id;
    let first_row_id = restow_types::ContainerId(4).get_first_row_id() as u64;
    let block = encode_deletion_blocks(RowIdBitmap::from_iter(first_row_id..first_row_id + 10))
        .unwrap()
        .remove(0)
        .bytes;
    assert_replicas_agree(&cluster).await;
    for index in 0..3 {
        let path =
            cluster.get_data_directory(index).join(format!("containers/{}-{holder}.restow", snapshot.id));
        let offset =
            std::fs::read(&path).unwrap().windows(block.len()).position(|bytes| bytes == block).unwrap();
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[!block[block.len() / 2]], (offset + block.len() / 2) as u64).unwrap();
    }
    if !is_cached {
        for index in 0..3 {
            cluster.kill_node(index);
            cluster.restart_stopped_nodes().await.unwrap();
        }
    }
    assert!(!run_restow(&cluster, &["verify", TABLE]).await.status.success());

    let report = run_restow_json(&cluster, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_reports_lost_deletions(&report, if is_cached { json!({ TABLE: 10 }) } else { json!({}) });
    assert_values(&cluster, 10..if is_cached { 80 } else { 90 }).await;
    assert_replicas_agree(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_deletion_block_is_replaced_from_the_memory_of_a_node() {
    check_corrupt_deletion_block(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_deletion_block_that_no_node_has_in_memory_is_given_up() {
    check_corrupt_deletion_block(false).await;
}

/// The table has the values `0..30`, in one open container.
async fn start_five_nodes(voter_timeout_seconds: Option<u64>) -> (ProcessCluster, Client) {
    let options =
        ClusterOptions { node_count: 5, no_merge: true, voter_timeout_seconds, ..ClusterOptions::default() };
    let cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, 60).await;
    append_batches(&client, 0..30).await;
    (cluster, client)
}

async fn move_partitions(client: &Client, node: NodeId) {
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let moves = snapshot.global_indexes.iter_partitions().map(|(_, partition)| {
        restow_client::GlobalIndexChange::SetNodes { partition: partition.id, nodes: vec![node] }
    });
    client.change_global_indexes(snapshot.id, snapshot.version, moves.collect()).await.unwrap();
}

/// The partition's node then has the table's deleted row ids in memory.
async fn wait_for_partition_scan(client: &Client) {
    wait_until("a partition has answered", async || {
        let query = format!("SELECT value FROM {TABLE} WHERE value = 5");
        let mut result = client.sql(&query, &Default::default()).await.unwrap();
        result.collect_batches().await.is_ok() && result.get_scan_summary().partitions_scanned > 0
    })
    .await;
}

/// Returns the index of the lost node. The surviving replica lacks the deletion of the values from 20 to 29.
///
/// With `loses_logs`, most disks of the table's log and of the directory are lost too.
async fn start_with_lost_deletion(loses_logs: bool) -> (ProcessCluster, usize) {
    let (mut cluster, client) = start_five_nodes(LONG_VOTER_TIMEOUT.filter(|_| loses_logs)).await;
    // Its partitions make the other nodes read the deletions.
    run_restow_json(&cluster, &["global-index", "create", TABLE, "--key", "value", "--hash"]).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let replicas = &snapshot.containers[0].replicas;
    let other_node =
        cluster.get_nodes().iter().map(|node| node.id).find(|id| !replicas.contains(id)).unwrap();
    move_partitions(&client, other_node).await;
    let [first, second, survivor] = [0, 1, 2].map(|index| replicas[index].0 as usize - 1);
    wait_for_replicas(&cluster, &client, survivor).await;
    // Longer than the survivor takes to store a checkpoint, which makes it apply the commits after its restart.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.kill_node(survivor);
    delete_values(&cluster, "value >= 20").await;
    wait_for_partition_scan(&client).await;
    cluster.kill_node(first);
    cluster.wipe_node(second).unwrap();
    if loses_logs {
        let is_unused = |node: &NodeId| *node != other_node && !replicas.contains(node);
        let index = cluster.get_nodes().iter().position(|node| is_unused(&node.id)).unwrap();
        cluster.wipe_node(index).unwrap();
        cluster.spawn_node(index).unwrap();
    }
    cluster.spawn_node(survivor).unwrap();
    cluster.spawn_node(second).unwrap();

    let recover = ["cluster", "recover", "--lost", &cluster.get_nodes()[first].name];
    wait_until("the expected groups need force", async || {
        let output = run_restow(&cluster, &[&recover[..], &["--json"]].concat()).await;
        output.status.success() && {
            let groups = &parse_json(&output)["groups"];
            match loses_logs {
                true => groups.as_array().unwrap().len() > 2,
                false => groups.as_array().unwrap().len() == 1 && groups[0]["loses_deletions"] == true,
            }
        }
    })
    .await;
    (cluster, first)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_a_lagging_survivor_lacks_is_repeated_from_the_memory_of_another_node() {
    let (cluster, lost_index) = start_with_lost_deletion(false).await;
    let recover =
        ["cluster", "recover", "--lost", &cluster.get_nodes()[lost_index].name, "--accept-data-loss"];
    let report = run_restow_json(&cluster, &recover).await;
    assert_reports_lost_deletions(&report, json!({ TABLE: 10 }));
    assert_values(&cluster, 0..20).await;
}

/// Only the nodes' part runs here, as after an interrupted command. Queries and an update wait for the table meanwhile.
async fn check_fenced_recovery(loses_logs: bool) {
    let (cluster, lost_index) = start_with_lost_deletion(loses_logs).await;
    let mut live_nodes: Vec<_> = cluster.get_nodes().iter().map(|node| node.id).collect();
    let lost_nodes = vec![live_nodes.remove(lost_index)];
    let coordinator = live_nodes[0];
    let request = RecoverCluster { scope: RecoveryScope::Cluster, live_nodes, lost_nodes };
    let client = cluster.create_client();
    let is_recovered = AtomicBool::new(false);
    let recover = async {
        client.get_pool().call(coordinator, &request).await.unwrap();
        is_recovered.store(true, Ordering::Relaxed);
    };
    let repeat_statement = async |statement: String| {
        while !is_recovered.load(Ordering::Relaxed) {
            // A statement that began before the recovery can last until its timeout.
            let row_count =
                count_result_rows(&client.with_timeout(Duration::from_secs(2)), &statement, None).await;
            assert!(
                statement.starts_with("UPDATE") || row_count.unwrap_or(0) == 0,
                "deleted rows have returned"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let query = format!("SELECT value FROM {TABLE} WHERE value >= 20");
    let update = format!("UPDATE {TABLE} SET value = value WHERE value >= 20");
    tokio::join!(recover, repeat_statement(query.clone()), repeat_statement(update));
    let row_count = count_result_rows(&cluster.create_client(), &query, None).await.unwrap();
    assert_eq!(row_count, 0, "deleted rows have returned");
    assert_values(&cluster, 0..20).await;
    let last_fenced_version =
        TableVersion(client.get_table_snapshot(TABLE).await.unwrap().expiry_version.0 - 1);
    let error = count_result_rows(&client, &query, Some(last_fenced_version)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::VersionExpired, "{error}");

    delete_values(&cluster, "value >= 15").await;
    assert_values(&cluster, 0..15).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_deletion_is_repeated_before_its_table_serves_again() {
    check_fenced_recovery(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_deletion_is_repeated_before_a_forced_table_log_serves_again() {
    check_fenced_recovery(true).await;
}

/// A recovery of only the logs asks for no repetition, like one whose coordinator has died.
#[tokio::test(flavor = "multi_thread")]
async fn the_leader_of_a_forced_table_log_removes_its_fence() {
    let (mut cluster, client) = start_five_nodes(LONG_VOTER_TIMEOUT).await;
    let replicas = client.get_table_snapshot(TABLE).await.unwrap().containers[0].replicas.clone();
    for node in &replicas {
        wait_for_replicas(&cluster, &client, node.0 as usize - 1).await;
    }
    delete_values(&cluster, "value >= 20").await;
    // One of the other two replicas then reads the deletion.
    cluster.kill_node(replicas[0].0 as usize - 1);
    assert_values(&cluster, 0..20).await;
    let lost_nodes = Vec::from_iter((1..=5).map(NodeId).filter(|node| !replicas[1..].contains(node)));
    lost_nodes.iter().for_each(|node| cluster.kill_node(node.0 as usize - 1));

    let report = client.recover_cluster(&lost_nodes, RecoveryScope::Logs).await.unwrap();
    assert!(report.failures.is_empty() && report.groups.len() >= 2, "{report:?}");
    let query = format!("SELECT value FROM {TABLE}");
    wait_until("the table serves", async || {
        count_result_rows(&cluster.create_client(), &query, None).await.is_ok()
    })
    .await;
    assert_values(&cluster, 0..20).await;
}

/// The first recovery has no trace of the later containers, except in the deleted row ids of the drained node.
#[tokio::test(flavor = "multi_thread")]
async fn cached_deletions_of_a_forgotten_container_delete_no_later_rows() {
    const SURVIVOR: usize = 4;
    const DRAINED: usize = 5;
    let options = ClusterOptions {
        node_count: 6,
        no_merge: true,
        voter_timeout_seconds: LONG_VOTER_TIMEOUT,
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_with(options).await;
    let ids = Vec::from_iter(cluster.get_nodes().iter().map(|node| node.id));
    run_restow_json(&cluster, &["cluster", "drain", "node6"]).await;
    let client = cluster.create_client();
    let table = create_table(&client, 20).await;
    append_batches(&client, 0..10).await;
    client.wait_for_placement(table).await.unwrap();
    run_restow_json(&cluster, &["global-index", "create", TABLE, "--key", "value", "--hash"]).await;
    move_partitions(&client, ids[DRAINED]).await;
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, SURVIVOR]).await;
    cluster.kill_node(SURVIVOR);
    append_batches(&client, 10..100).await;
    delete_values(&cluster, "value >= 10").await;
    wait_for_partition_scan(&client).await;

    (0..SURVIVOR).for_each(|index| cluster.kill_node(index));
    cluster.spawn_node(SURVIVOR).unwrap();
    let client = cluster.create_client();
    wait_until("the survivor answers", async || client.get_status().await[SURVIVOR].status.is_ok()).await;
    let report = client.recover_cluster(&ids[..SURVIVOR], RecoveryScope::Cluster).await.unwrap();
    assert!(report.failures.is_empty(), "{report:?}");
    run_restow_json(&cluster, &["cluster", "undrain", "node6"]).await;
    append_batches(&client, 1000..1100).await;
    client.wait_for_placement(table).await.unwrap();
    wait_for_full_groups(&cluster, &client, &[SURVIVOR, DRAINED]).await;
    wait_for_replicas(&cluster, &client, DRAINED).await;

    cluster.kill_node(SURVIVOR);
    let report = client.recover_cluster(&ids[..DRAINED], RecoveryScope::Cluster).await.unwrap();
    assert!(report.failures.is_empty(), "{report:?}");
    let query = format!("SELECT value FROM {TABLE} WHERE value >= 1000");
    let row_count = count_result_rows(&cluster.create_client(), &query, None).await.unwrap();
    assert_eq!(row_count, 100, "repeated deletions: {:?}", report.repeated_deletions);
}

async fn count_result_rows(
    client: &Client,
    statement: &str,
    at_version: Option<TableVersion>,
) -> Result<usize> {
    let mut result = client.sql(statement, &SqlOptions { at_version, ..SqlOptions::default() }).await?;
    Ok(result.collect_batches().await?.iter().map(|batch| batch.num_rows()).sum())
}
