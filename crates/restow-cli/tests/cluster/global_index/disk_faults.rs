//! Indexes are designed and built beside files that hang or cannot be read.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use restow_client::TableView;
use restow_protocol::messages::global_index::{ContainerSample, SampleContainers};
use restow_protocol::messages::query::ManifestReference;
use restow_types::{Column, DiskFault, ErrorKind};

use super::*;
use crate::support::{assert_exit_code, run_restow};

const CONTAINER_ROWS: i64 = KEY_COUNT;
const CREATION: [&str; 7] = ["global-index", "create", TABLE, "--key", "key", "--timeout", "60s"];

/// Each of the three nodes has all 13 containers.
async fn start_three_nodes() -> Fixture {
    let options =
        ClusterOptions { node_count: 3, no_merge: true, enable_disk_faults: true, ..Default::default() };
    let cluster = start_cluster_with(options).await;
    let fixture = Fixture { client: cluster.create_client(), cluster };
    fixture.create_table(CONTAINER_ROWS as u64).await;
    for index in 0..13 {
        fixture.append_ids(index * CONTAINER_ROWS..(index + 1) * CONTAINER_ROWS).await;
    }
    wait_until("every replica is intact", async || {
        run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success()
    })
    .await;
    fixture
}

/// Makes the node at each index fail the reads of the container at that index.
async fn make_files_unreadable(fixture: &Fixture, containers: &[u32]) {
    let table = fixture.get_snapshot().await.id;
    for (index, container) in containers.iter().enumerate() {
        let name = format!("containers/{table}-{container}.restow");
        let inode = fixture.cluster.get_data_directory(index).join(name).metadata().unwrap().ino();
        fixture.cluster.set_disk_fault(index, Some(DiskFault::UnreadableFile { inode })).unwrap();
    }
}

fn define_index(view: &TableView) -> GlobalIndexDefinition {
    let column = view.get_schema().find_column("key").unwrap().id;
    GlobalIndexDefinition {
        axes: vec![KeyAxis { column, is_hashed: false }],
        columns: vec![column],
        order: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_is_built_while_each_node_cannot_read_another_container() {
    let fixture = start_three_nodes().await;
    // A build asks these replicas first.
    make_files_unreadable(&fixture, &[0, 1, 2]).await;
    assert_exit_code(&run_restow(&fixture.cluster, &CREATION).await, 0);
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 13);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_sampled_while_each_node_cannot_read_another_container() {
    let fixture = start_three_nodes().await;
    let view = fixture.client.get_table_view(TABLE, None).await.unwrap();
    // Three nodes have six orders, so three of the containers are asked for on the same nodes in turn.
    let mut groups: HashMap<_, Vec<_>> = HashMap::new();
    for entry in view.get_snapshot().containers.iter().take(13) {
        let mut replicas = entry.replicas.to_vec();
        replicas.rotate_left(entry.definition.id.0 as usize % 3);
        groups.entry(replicas).or_default().push(entry.definition.id.0);
    }
    let expected = fixture.client.plan_global_index(&view, define_index(&view)).await.unwrap();
    make_files_unreadable(&fixture, &groups.values().find(|group| group.len() >= 3).unwrap()[..3]).await;
    let change = fixture.client.plan_global_index(&view, define_index(&view)).await.unwrap();
    let list_splits = |change| {
        let GlobalIndexChange::Create { tree, .. } = change else { panic!("expected a creation") };
        Vec::from_iter(tree.into_iter().filter(|node| matches!(node, PartitionTreeNode::Split(_))))
    };
    assert_eq!(list_splits(change), list_splits(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sample_is_unavailable_and_not_corrupt_while_an_intact_replica_is_down() {
    let mut fixture = start_three_nodes().await;
    let view = fixture.client.get_table_view(TABLE, None).await.unwrap();
    fixture.cluster.set_disk_fault(2, Some(DiskFault::FailedRead)).unwrap();
    (0..2).for_each(|index| fixture.cluster.kill_node(index));
    let client = fixture.client.with_timeout(Duration::from_secs(4));
    let error = client.plan_global_index(&view, define_index(&view)).await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded), "{error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_reads_hang_rejects_samples_and_builds() {
    let fixture = start_three_nodes().await;
    let snapshot = fixture.get_snapshot().await;
    fixture.cluster.set_disk_fault(1, Some(DiskFault::HungRead)).unwrap();
    let manifest = ManifestReference::for_published_version(snapshot.containers.iter().next().unwrap());
    let containers = vec![ContainerSample { manifest, points: vec![0] }];
    let request = SampleContainers { table: snapshot.id, columns: vec![Column::for_row_id()], containers };
    let call = fixture.client.get_pool().call(NodeId(2), &request);
    let result = tokio::time::timeout(Duration::from_secs(30), call).await.expect("the sample hangs");
    assert_eq!(restow_types::Error::from(result.unwrap_err()).kind, ErrorKind::Unavailable);

    assert_exit_code(&run_restow(&fixture.cluster, &CREATION).await, 0);
    let logs = [0, 2].map(|index| std::fs::read_to_string(fixture.cluster.get_log_file(index)).unwrap());
    assert!(logs.concat().contains("the disk of node node2 blocks reads of"), "a build timed out");
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 13);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_moves_off_a_node_where_only_the_write_of_a_segment_hangs() {
    let options = ClusterOptions { enable_disk_faults: true, ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 24).await;
    fixture.append_ids(0..300_000).await;
    fixture.cluster.set_disk_fault(1, Some(DiskFault::HungPartitionWrite)).unwrap();
    let build = fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)]));
    tokio::time::timeout(Duration::from_secs(60), build).await.expect("the build waits for the write");
    assert_ne!(fixture.list_partitions().await[1].nodes, [NodeId(2)]);
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 300);
}
