//! Copies move off a node that lacks the disk space to fill them.

use std::time::Duration;

use restow_client::OrganizeOptions;
use restow_types::{DiskFault, ErrorKind};

use super::*;

const ROW_COUNT: i64 = 100_000;
const BUILD_TIMEOUT: Duration = Duration::from_secs(60);
/// The node at index 1.
const FULL_NODE: NodeId = NodeId(2);

async fn start_with_rows() -> Fixture {
    let options = ClusterOptions { enable_disk_faults: true, ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 24).await;
    fixture.append_ids(0..ROW_COUNT).await;
    fixture
}

/// Leaves `FULL_NODE` with `spare_bytes` more than a fill must leave free.
async fn limit_free_space(fixture: &Fixture, spare_bytes: i64) {
    let total_bytes = fixture.client.get_status().await.remove(1).status.unwrap().disk.total_bytes;
    let free_bytes = (total_bytes / 10).min(2 << 30).saturating_add_signed(spare_bytes);
    fixture.cluster.set_disk_fault(1, Some(DiskFault::FreeSpace(free_bytes))).unwrap();
}

async fn has_copy_on_full_node(fixture: &Fixture) -> bool {
    fixture.list_partitions().await.iter().any(|partition| partition.nodes.contains(&FULL_NODE))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_build_moves_off_a_node_that_has_less_spare_space_than_its_partition() {
    let fixture = start_with_rows().await;
    limit_free_space(&fixture, 1000).await;
    let build = fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)]));
    tokio::time::timeout(BUILD_TIMEOUT, build).await.expect("the build waits for free space");
    assert!(!has_copy_on_full_node(&fixture).await);
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_moves_off_a_node_with_low_space() {
    let fixture = start_with_rows().await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    limit_free_space(&fixture, -1000).await;
    let partition = fixture.list_partitions().await[1].id;
    let point = SplitPoint { axis: 0, key: 400 };
    let split = fixture.apply_changes(vec![GlobalIndexChange::Split { partition, point }]);
    tokio::time::timeout(BUILD_TIMEOUT, split).await.expect("the split waits for free space");
    assert!(!has_copy_on_full_node(&fixture).await);
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 100);
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_organizer_replaces_a_serving_copy_that_its_node_has_no_space_to_fill() {
    let fixture = start_with_rows().await;
    fixture.create_index([1, 3, 3, 4].map(|id| vec![NodeId(id)])).await;
    limit_free_space(&fixture, -1000).await;
    let partition = fixture.list_partitions().await[1].id;
    fixture.apply_changes(vec![GlobalIndexChange::SetNodes { partition, nodes: vec![FULL_NODE] }]).await;
    wait_until("the copy is replaced", async || {
        fixture.client.organize(TABLE, &OrganizeOptions::default()).await.unwrap();
        !has_copy_on_full_node(&fixture).await
    })
    .await;
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_is_created_after_every_node_has_rejected_a_fill() {
    let fixture = start_with_rows().await;
    let client = &fixture.client;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let total_bytes = client.get_status().await.remove(0).status.unwrap().disk.total_bytes;
    let set_spare_bytes = |spare_bytes: i64| {
        let free_bytes = (total_bytes / 10).min(2 << 30).saturating_add_signed(spare_bytes);
        for index in 0..4 {
            fixture.cluster.set_disk_fault(index, Some(DiskFault::FreeSpace(free_bytes))).unwrap();
        }
    };
    let plan_creation = async |column: &str| {
        let snapshot = fixture.get_snapshot().await;
        let definition = GlobalIndexDefinition {
            axes: vec![KeyAxis { column: snapshot.schema.find_column(column).unwrap().id, is_hashed: true }],
            ..GlobalIndexDefinition::clone(&snapshot.global_indexes.indexes[0].definition)
        };
        client.plan_global_index(&snapshot.into(), definition).await
    };
    let creation = plan_creation("id").await.unwrap();
    set_spare_bytes(-1000);
    let snapshot = fixture.get_snapshot().await;
    client.change_global_indexes(snapshot.id, snapshot.version, vec![creation]).await.unwrap();
    wait_until("every node has rejected a fill", async || {
        let statuses = client.describe_global_indexes(&*fixture.get_snapshot().await).await;
        let status = &statuses[1];
        let copies = Vec::from_iter(status.copies.iter().flatten());
        let mut nodes = status.index.partitions.iter().flat_map(|partition| &partition.nodes);
        nodes.all(|id| copies.iter().any(|(node, copy)| node == id && copy.is_fill_rejected))
    })
    .await;
    assert_eq!(plan_creation("noise").await.unwrap_err().kind, ErrorKind::Overloaded);

    set_spare_bytes(900 << 20);
    fixture.apply_changes(vec![plan_creation("noise").await.unwrap()]).await;
    assert_eq!(fixture.get_snapshot().await.global_indexes.indexes.len(), 3);
    fixture.assert_copies_are_exact().await;
}
