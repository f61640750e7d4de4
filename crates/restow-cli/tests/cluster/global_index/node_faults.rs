//! Nodes that answer clients but cannot keep their copies, and nodes that are removed.

use std::time::Duration;

use restow_testkit::faults::{DiskSwitch, Endpoint, FaultCluster};
use restow_types::DiskFault;

use super::*;
use crate::support::{BINARY, run_restow, run_restow_json};

/// A query that waits for four version reads of an isolated node takes 20 s.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(15);

async fn start_five_nodes() -> FaultCluster {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_index_avoids_a_hung_disk() {
    let cluster = start_five_nodes().await;
    let client = cluster.processes.create_client();
    let schema = TableSchema::from_arrow(&create_rows(0..0).schema()).unwrap();
    client.create_table(TABLE, schema, TableOptions::default()).await.unwrap();
    append_batch(&client, create_rows(0..100_000)).await;
    cluster.set_disk_switch(1, DiskSwitch::HungSync, true).unwrap();
    wait_until("the status reports the stalled disk", async || {
        append_batch(&client, create_rows(0..1)).await;
        String::from_utf8_lossy(&run_restow(&cluster.processes, &["status"]).await.stdout).contains("stalled")
    })
    .await;
    let creation = ["global-index", "create", TABLE, "--key", "key", "--hash", "--timeout", "10s"];
    let mut indexes = Vec::new();
    wait_until("the index exists", async || {
        run_restow(&cluster.processes, &creation).await;
        indexes = client.get_table_snapshot(TABLE).await.unwrap().global_indexes.indexes.clone();
        !indexes.is_empty()
    })
    .await;
    let is_affected = |partition: &Partition| partition.nodes.contains(&NodeId(2));
    assert!(!indexes[0].partitions.iter().any(is_affected), "a partition is on the hung disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_bypass_two_nodes_that_are_cut_off_together() {
    let FaultCluster { processes, network, .. } = start_five_nodes().await;
    let fixture = Fixture { client: processes.create_client(), cluster: processes };
    fixture.create_table(4000).await;
    fixture.append_ids(0..5000).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    check_indexed_query(&fixture.client, LOOKUP).await;
    for (minority, majority) in [0, 1].into_iter().flat_map(|index| (2..5).map(move |other| (index, other))) {
        network.separate_endpoints(Endpoint::Node(minority), Endpoint::Node(majority));
    }
    fixture.append_ids(5000..6000).await;
    // No lookup may wait the 5 s of a version read, and only the first the 2.5 s after which the node gives up.
    for timeout_ms in [4000, 2500, 2500] {
        let client = fixture.client.with_timeout(Duration::from_millis(timeout_ms));
        let answer = run_query(&client, LOOKUP, &SqlOptions::default()).await;
        assert_eq!(answer.expect("the lookup waits for its only copy").rows.len(), 6);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_node_moves_its_partitions_without_an_organizer() {
    let fixture = Fixture::start_with_index(1000).await;
    run_restow_json(&fixture.cluster, &["cluster", "remove", "node4"]).await;
    let is_affected = |partition: &Partition| partition.nodes.contains(&NodeId(4));
    assert!(!fixture.list_partitions().await.iter().any(is_affected), "a partition is on the removed node");
    fixture.assert_copies_are_exact().await;
}

/// The table has one container, and no index.
async fn start_with_disk_faults(row_count: i64) -> Fixture {
    let options = ClusterOptions {
        enable_disk_faults: true,
        memory_limit_bytes: Some(256 << 20),
        ..Default::default()
    };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 24).await;
    fixture.append_ids(0..row_count).await;
    fixture
}

/// Returns the index of the node that has no replica of the table's only container.
async fn find_node_without_replica(fixture: &Fixture) -> usize {
    let replicas = fixture.get_snapshot().await.containers.iter().next().unwrap().replicas.clone();
    (0..4).find(|index| !replicas.contains(&NodeId(*index as u32 + 1))).unwrap()
}

fn hang_syncs(fixture: &Fixture, index: usize) {
    let fault = DiskFault::Slow { read_delay: Duration::ZERO, sync_delay: Duration::from_secs(3600) };
    fixture.cluster.set_disk_fault(index, Some(fault)).unwrap();
}

fn place_all_partitions_on(index: usize) -> [Vec<NodeId>; 4] {
    [(); 4].map(|()| vec![NodeId(index as u32 + 1)])
}

#[tokio::test(flavor = "multi_thread")]
async fn the_containers_answer_for_an_only_copy_whose_reads_hang() {
    let fixture = start_with_disk_faults(300_000).await;
    let index = find_node_without_replica(&fixture).await;
    fixture.create_index(place_all_partitions_on(index)).await;
    fixture.cluster.set_disk_fault(index, Some(DiskFault::HungRead)).unwrap();
    for _ in 0..3 {
        let answer = check_query(&fixture.client.with_timeout(2 * QUERY_TIMEOUT), LOOKUP).await;
        assert_eq!((answer.rows.len(), answer.summary.partitions_scanned), (300, 0));
    }
    fixture.cluster.set_disk_fault(index, None).unwrap();
    check_indexed_query(&fixture.client, LOOKUP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn splitting_a_partition_on_a_disk_that_fails_reads_is_unavailable_and_not_corrupt() {
    let fixture = start_with_disk_faults(300_000).await;
    let index = find_node_without_replica(&fixture).await;
    fixture.create_index(place_all_partitions_on(index)).await;
    let table = fixture.client.get_table_snapshot(TABLE).await.unwrap().id;
    let partition = fixture.list_partitions().await.remove(0);
    fixture.cluster.set_disk_fault(index, Some(DiskFault::FailedRead)).unwrap();
    let error = fixture.client.choose_partition_split(table, &partition, false).await.unwrap_err();
    assert_eq!(error.kind, restow_client::ErrorKind::Unavailable, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_syncs_hang_stops_taking_new_rows_and_is_bypassed() {
    const APPEND_ROWS: i64 = 100_000;
    let fixture = start_with_disk_faults(KEY_COUNT).await;
    let index = find_node_without_replica(&fixture).await;
    fixture.create_index(place_all_partitions_on(index)).await;
    hang_syncs(&fixture, index);
    let mut row_count = KEY_COUNT;
    let mut append_and_look_up = async || {
        fixture.append_ids(row_count..row_count + APPEND_ROWS).await;
        row_count += APPEND_ROWS;
        let client = fixture.client.with_timeout(2 * QUERY_TIMEOUT);
        let answer = run_query(&client, LOOKUP, &SqlOptions::default()).await.unwrap();
        assert_eq!(answer.rows.len() as i64, row_count / KEY_COUNT);
        answer.summary.partitions_scanned
    };
    wait_until("the node has detected the stall", async || {
        append_and_look_up().await;
        let status = fixture.client.get_status().await.remove(index).status;
        status.is_ok_and(|status| status.disk.stall_duration.is_some())
    })
    .await;
    // Each append has 3.2 MB, and the tails hold about 20 MB.
    for _ in 0..12 {
        append_and_look_up().await;
    }
    assert_eq!(append_and_look_up().await, 0, "the node holds every new row in memory");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_without_an_organizer_moves_off_a_disk_that_starts_to_hang() {
    let fixture = start_with_disk_faults(300_000).await;
    let index = find_node_without_replica(&fixture).await;
    hang_syncs(&fixture, index);
    let build = fixture.create_index(place_all_partitions_on(index));
    tokio::time::timeout(Duration::from_secs(120), build).await.expect("the build waits for the disk");
    check_indexed_query(&fixture.client, LOOKUP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_organizer_replaces_the_copies_on_a_disk_whose_reads_hang() {
    let fixture = Fixture::start(ClusterOptions { enable_disk_faults: true, ..Default::default() }).await;
    fixture.create_table(4000).await;
    fixture.append_ids(0..5000).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    fixture.cluster.set_disk_fault(1, Some(DiskFault::HungRead)).unwrap();
    wait_until("no partition is on the node", async || {
        fixture.list_partitions().await.iter().all(|partition| !partition.nodes.contains(&NodeId(2)))
    })
    .await;
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_query_fails_while_organizers_move_copies_off_a_paused_isolated_or_emptied_node() {
    let options = ClusterOptions { node_count: 5, ..ClusterOptions::default() };
    let FaultCluster { processes, network, .. } =
        FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let mut fixture = Fixture { client: processes.create_client(), cluster: processes };
    fixture.create_table(4000).await;
    fixture.append_ids(0..KEY_COUNT).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let mut row_count = KEY_COUNT;
    let mut check_until_moved = async |fixture: &Fixture, index: usize| {
        wait_until("the partition is on other nodes", async || {
            fixture.append_ids(row_count..row_count + KEY_COUNT).await;
            row_count += KEY_COUNT;
            let client = fixture.client.with_timeout(2 * QUERY_TIMEOUT);
            let answer = run_query(&client, LOOKUP, &SqlOptions::default()).await.unwrap();
            assert_eq!(answer.rows.len() as i64, row_count / KEY_COUNT);
            check_query(&client, RANGE).await;
            !fixture.list_partitions().await[1].nodes.contains(&NodeId(index as u32 + 1))
        })
        .await;
    };
    let find_holder = async |fixture: &Fixture| {
        fixture.assert_copies_are_exact().await;
        fixture.list_partitions().await[1].nodes[0].0 as usize - 1
    };

    let index = find_holder(&fixture).await;
    fixture.cluster.pause_node(index).unwrap();
    check_until_moved(&fixture, index).await;
    fixture.cluster.resume_node(index).unwrap();
    fixture.cluster.wait_until_ready().await.unwrap();

    let index = find_holder(&fixture).await;
    for other in (0..5).filter(|other| *other != index) {
        network.separate_endpoints(Endpoint::Node(index), Endpoint::Node(other));
    }
    check_until_moved(&fixture, index).await;
    network.heal_partitions();
    fixture.cluster.wait_until_ready().await.unwrap();

    let index = find_holder(&fixture).await;
    fixture.cluster.wipe_node(index).unwrap();
    check_until_moved(&fixture, index).await;
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_splits_a_partition_whose_only_copy_is_down() {
    let mut fixture = start_with_disk_faults(30_000).await;
    let index = find_node_without_replica(&fixture).await;
    fixture.create_index(place_all_partitions_on(index)).await;
    let partitions = fixture.list_partitions().await;
    fixture.cluster.kill_node(index);
    let arguments = ["global-index", "split", TABLE, &partitions[0].id.to_string()];
    assert_eq!(run_restow_json(&fixture.cluster, &arguments).await["partition_count"], partitions.len() + 1);
    check_query(&fixture.client, LOOKUP).await;
}
