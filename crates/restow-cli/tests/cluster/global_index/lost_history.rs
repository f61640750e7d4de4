//! Partitions with the rows of a lost history, whose row ids the newer history uses again.

use std::time::Duration;

use restow_protocol::messages::global_index::ScanPartitions;
use restow_protocol::messages::history::ReadKnownCommits;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials, Request};
use restow_testkit::faults::{Endpoint, FaultCluster};
use restow_types::{GroupId, TableId};

use super::*;
use crate::repair::lost_history::wait_for_quarantine;
use crate::repair::old_disks::{copy_disks, restart_from_copies};
use crate::support::BINARY;

/// One more than the replicas of the table's log and of its container, and the log's other observers.
const NODE_COUNT: usize = 13;

/// Without `keeps_known_commits`, the node crashes before it has stored the position of any lost commit.
async fn check_return_with_only_partitions(keeps_known_commits: bool) {
    let repair_delay = Some(Duration::from_secs(5));
    let options = ClusterOptions { node_count: NODE_COUNT, repair_delay, ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 30).await;
    fixture.append_ids(0..1000).await;
    let config = ClusterConfig::read(&fixture.cluster.get_directory().join("nodes.json")).unwrap();
    let pool = ConnectionPool::new(Credentials::for_node(&config, NodeId(1)), &config.cluster.nodes);
    let request = ReadKnownCommits { logs: vec![GroupId::Table(TableId(0))] };
    let mut uninformed_nodes = Vec::new();
    for node in &config.cluster.nodes {
        if pool.call(node.id, &request).await.unwrap().logs.is_empty() {
            uninformed_nodes.push(node.id);
        }
    }
    let node = uninformed_nodes.pop().unwrap();
    let returning = node.0 as usize - 1;
    fixture.create_index([(); 4].map(|()| vec![node])).await;
    check_indexed_query(&fixture.client, RANGE).await;
    let others = Vec::from_iter((0..NODE_COUNT).filter(|index| *index != returning));
    copy_disks(&fixture.cluster, &others);

    if !keeps_known_commits {
        let next_id = std::cell::Cell::new(100_000);
        // The rows of one append can be divided between a tail and prepared segments, neither of which is full.
        let has_file = async || {
            fixture.append_ids(next_id.replace(next_id.get() + 600_000)..next_id.get()).await;
            fixture.assert_copies_are_exact().await;
            fixture.list_segment_files(returning).len() >= 4
        };
        wait_until("the node has lost rows in files", has_file).await;
    }
    // The first record to reach the file can be from before the copies.
    let path = fixture.cluster.get_data_directory(returning).join("known-commits.json");
    for start in [50_000, 60_000, 70_000] {
        let contents = std::fs::read(&path).ok();
        fixture.append_ids(start..start + 10_000).await;
        check_indexed_query(&fixture.client, RANGE).await;
        wait_until("the node stores a commit", async || std::fs::read(&path).ok() != contents).await;
    }
    fixture.cluster.kill_all_nodes();
    restart_from_copies(&mut fixture.cluster, &others);
    fixture.client = fixture.cluster.create_client();
    wait_until("the table returns", async || fixture.client.get_table_snapshot(TABLE).await.is_ok()).await;
    fixture.append_ids(1000..31_000).await;

    if !keeps_known_commits {
        std::fs::remove_file(path).unwrap();
    }
    fixture.cluster.spawn_node(returning).unwrap();
    if keeps_known_commits {
        wait_for_quarantine(&fixture.cluster, returning).await;
    }
    check_indexed_query(&fixture.client, RANGE).await;
    check_indexed_query(&fixture.client, LOOKUP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_only_partitions_of_a_lost_history_gives_them_up() {
    check_return_with_only_partitions(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_loads_no_index_file_with_lost_rows_although_it_knows_no_lost_commit() {
    check_return_with_only_partitions(false).await;
}

/// The node resumes with its memory, and only clients reach it. A query of a given version needs no confirmation by it.
#[tokio::test(flavor = "multi_thread")]
async fn neither_a_resumed_node_nor_a_client_answers_from_a_lost_history() {
    let repair_delay = Some(Duration::from_secs(5));
    let options = ClusterOptions { node_count: 5, repair_delay, no_merge: true, ..ClusterOptions::default() };
    let FaultCluster { processes, network, .. } =
        FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let mut fixture = Fixture { client: processes.create_client(), cluster: processes };
    fixture.create_table(1_000_000).await;
    fixture.append_ids(0..1000).await;
    // Without a replica on that node, the container stays open, and both histories use the same row ids.
    let replicas = fixture.get_snapshot().await.containers[0].replicas.clone();
    let node = (1..=5).map(NodeId).find(|node| !replicas.contains(node)).unwrap();
    let returning = node.0 as usize - 1;
    fixture.create_index([(); 4].map(|()| vec![node])).await;
    check_indexed_query(&fixture.client, RANGE).await;
    let others = Vec::from_iter((0..5).filter(|index| *index != returning));
    copy_disks(&fixture.cluster, &others);
    for start in (50_000..60_000).step_by(1000) {
        fixture.append_ids(start..start + 1000).await;
    }
    check_indexed_query(&fixture.client, RANGE).await;

    fixture.cluster.pause_node(returning).unwrap();
    restart_from_copies(&mut fixture.cluster, &others);
    for other in others {
        network.separate_endpoints(Endpoint::Node(returning), Endpoint::Node(other));
    }
    let client = fixture.cluster.create_client();
    wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
    let version = append_batch(&client, create_rows(1000..2000)).await;
    fixture.cluster.resume_node(returning).unwrap();

    let client = fixture.cluster.create_client();
    let count_scans = async || {
        let status = client.get_status().await.swap_remove(returning).status.unwrap();
        status.request_counts[ScanPartitions::METHOD]
    };
    let scan_count = count_scans().await;
    let statement = "SELECT id FROM events WHERE key = 7";
    wait_until("a query asks the resumed node", async || {
        assert_eq!(check_query_at(&client, statement, Some(version)).await.rows, ["1", "1001"]);
        count_scans().await > scan_count
    })
    .await;
    // This client has cached a version of the lost history, with a greater number.
    assert_eq!(check_query(&fixture.client, statement).await.rows, ["1", "1001"]);
}
