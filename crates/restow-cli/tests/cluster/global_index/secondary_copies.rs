//! Secondary copies leave out old containers, which the primary copy of each partition answers for.

use futures::future::join_all;
use restow_client::{ClientOptions, GlobalIndexStatus, OrganizeOptions};
use restow_types::{ContainerId, DiskFault, KdTreeLayout};

use super::*;

const CONTAINER_ROWS: i64 = 10_000;
const CONTAINER_COUNT: i64 = 20;
const ROW_COUNT: i64 = CONTAINER_COUNT * CONTAINER_ROWS;
/// They read the second partition, in the last two containers and in the first two.
const NEWEST: &str = "SELECT * FROM events WHERE key = 260 AND id >= 180000";
const OLDEST: &str = "SELECT * FROM events WHERE key = 260 AND id < 20000";

async fn append_containers(fixture: &Fixture) {
    fixture.create_table(CONTAINER_ROWS as u64).await;
    for part in 0..CONTAINER_COUNT {
        fixture.append_ids(part * CONTAINER_ROWS..(part + 1) * CONTAINER_ROWS).await;
    }
}

async fn describe_index(fixture: &Fixture) -> GlobalIndexStatus {
    fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await.remove(0)
}

async fn wait_for_stored_rows(fixture: &Fixture, expected_count: i64) {
    wait_until(&format!("the copies hold {expected_count} rows"), async || {
        let status = describe_index(fixture).await;
        status.copies.iter().flatten().map(|(_, copy)| copy.size.row_count).sum::<u64>()
            == expected_count as u64
    })
    .await;
}

/// Checks every answer until one has read one partition and `expected_count` containers.
async fn wait_for_container_count(fixture: &Fixture, statement: &str, expected_count: u64) {
    wait_until(&format!("{statement} reads a partition and {expected_count} containers"), async || {
        let summary = check_query(&fixture.client, statement).await.summary;
        (summary.partitions_scanned, summary.containers_scanned) == (1, expected_count)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secondary_copy_answers_for_new_rows_and_replaces_a_lost_primary() {
    let options = ClusterOptions { node_count: 5, ..Default::default() };
    let mut fixture = Fixture::start_with_fixed_layout(options).await;
    append_containers(&fixture).await;
    fixture.create_index([[1, 2], [4, 5], [2, 3], [1, 3]].map(|ids| ids.map(NodeId).into())).await;
    wait_for_stored_rows(&fixture, 2 * ROW_COUNT).await;
    let index = fixture.get_snapshot().await.global_indexes.indexes[0].id;
    for first_id in [13, 5, 15] {
        let first_container = ContainerId(first_id);
        fixture.apply_changes(vec![GlobalIndexChange::SetSecondaryCoverage { index, first_container }]).await;
        wait_for_stored_rows(&fixture, 2 * ROW_COUNT - i64::from(first_id) * CONTAINER_ROWS).await;
        fixture.assert_copies_are_exact().await;
        check_indexed_query(&fixture.client, RANGE).await;
    }
    // A new client has the latest routes, and no load by which to prefer the primary.
    for statement in [OLDEST, LOOKUP, NEWEST].repeat(4) {
        let summary = check_indexed_query(&fixture.cluster.create_client(), statement).await.summary;
        assert_eq!(summary.containers_scanned, 0, "{statement}");
    }

    fixture.cluster.kill_node(3);
    wait_for_container_count(&fixture, NEWEST, 0).await;
    wait_for_container_count(&fixture, LOOKUP, 15).await;
    assert_eq!(check_query(&fixture.client, OLDEST).await.rows.len(), 20);

    let partition = fixture.list_partitions().await[1].id;
    let nodes = vec![NodeId(1), NodeId(5)];
    fixture.apply_changes(vec![GlobalIndexChange::SetNodes { partition, nodes }]).await;
    assert_eq!(fixture.list_partitions().await[1].get_primary_node(), NodeId(5));
    wait_for_container_count(&fixture, OLDEST, 0).await;
    wait_for_stored_rows(&fixture, 2 * ROW_COUNT - 15 * CONTAINER_ROWS).await;
    fixture.assert_copies_are_exact().await;
}

/// The table has 20 containers. The primaries are on the nodes 1, 4, 2 and 1, and the secondaries leave out the first 15.
async fn start_with_short_secondaries(container_rows: i64) -> Fixture {
    let options = ClusterOptions { node_count: 5, enable_disk_faults: true, ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    let row_count = CONTAINER_COUNT * container_rows;
    fixture.create_table(container_rows as u64).await;
    for part in 0..CONTAINER_COUNT {
        fixture.append_ids(part * container_rows..(part + 1) * container_rows).await;
    }
    fixture.create_index([[1, 2], [4, 5], [2, 3], [1, 3]].map(|ids| ids.map(NodeId).into())).await;
    wait_for_stored_rows(&fixture, 2 * row_count).await;
    let index = fixture.get_snapshot().await.global_indexes.indexes[0].id;
    let first_container = ContainerId(15);
    fixture.apply_changes(vec![GlobalIndexChange::SetSecondaryCoverage { index, first_container }]).await;
    wait_for_stored_rows(&fixture, 2 * row_count - 15 * container_rows).await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_primary_answers_for_old_rows_before_it_has_caught_up() {
    // With these, the slice of the newest 16 containers is large enough for a file.
    let mut fixture = start_with_short_secondaries(2 * CONTAINER_ROWS).await;
    assert!(!fixture.list_segment_files(3).is_empty());
    // Without space for a fill, the copy cannot catch up.
    let total_bytes = fixture.client.get_status().await.remove(3).status.unwrap().disk.total_bytes;
    let fault = DiskFault::FreeSpace((total_bytes / 10).min(2 << 30) - 1000);
    fixture.cluster.kill_node(3);
    fixture.append_ids(2 * ROW_COUNT..2 * ROW_COUNT + CONTAINER_ROWS).await;
    fixture.cluster.set_disk_fault(3, Some(fault)).unwrap();
    fixture.cluster.spawn_node(3).unwrap();
    wait_until("the primary is behind", async || {
        let copies = describe_index(&fixture).await.copies.remove(1);
        copies.iter().any(|(node, copy)| *node == NodeId(4) && copy.is_fill_rejected)
    })
    .await;
    let statement = "SELECT * FROM events WHERE key = 260 AND id BETWEEN 200000 AND 239999";
    wait_until("the primary answers the first request", async || {
        let summary = check_query(&fixture.cluster.create_client(), statement).await.summary;
        (summary.partitions_scanned, summary.containers_scanned, summary.request_count) == (1, 0, 1)
    })
    .await;
    assert_eq!(check_query(&fixture.client, LOOKUP).await.rows.len(), 410);
    fixture.cluster.set_disk_fault(3, None).unwrap();
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_primaries_that_one_change_promotes_share_a_pass_over_the_old_containers() {
    let fixture = start_with_short_secondaries(CONTAINER_ROWS).await;
    let count_shared_pages = async || {
        let counts =
            join_all((0..5).map(|index| fixture.read_metric(index, "restow_shuffle_pages_total all")));
        counts.await.into_iter().sum::<f64>()
    };
    let earlier_count = count_shared_pages().await;
    let partitions = fixture.list_partitions().await;
    let promote = |(position, id): (usize, u32)| GlobalIndexChange::SetNodes {
        partition: partitions[position].id,
        nodes: vec![NodeId(id)],
    };
    fixture.apply_changes([(0, 2), (1, 5), (3, 3)].map(promote).into()).await;
    wait_for_stored_rows(&fixture, ROW_COUNT + 5 * CONTAINER_ROWS / 4).await;
    assert!(count_shared_pages().await >= earlier_count + 15.0);
    wait_for_container_count(&fixture, OLDEST, 0).await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_organizer_shortens_secondary_copies_until_each_partition_has_one_within_the_budget() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    append_containers(&fixture).await;
    let mut change = fixture.plan_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let GlobalIndexChange::Create { definition, .. } = &mut change else { panic!("{change:?}") };
    let columns = definition.columns[..2].to_vec();
    definition.order = Some(KdTreeLayout { columns, zone_rows: 1024, predicates: Vec::new() });
    fixture.apply_changes(vec![change]).await;
    let max_bytes = describe_index(&fixture).await.sum_bytes() * 7 / 4;
    let mut options = OrganizeOptions::default();
    options.advisor.max_index_share =
        max_bytes as f64 / (3 * fixture.get_snapshot().await.sum_sizes().data_bytes) as f64;
    let client =
        fixture.cluster.create_client_with(ClientOptions { organize: Some(options), ..Default::default() });
    // A scan of containers starts the client's organizer at once.
    run_query(&client, "SELECT count(*) FROM events WHERE noise = 1", &SqlOptions::default()).await.unwrap();
    wait_until("each partition has two copies within the budget", async || {
        run_query(&client, NEWEST, &SqlOptions::default()).await.unwrap();
        let status = describe_index(&fixture).await;
        status.is_complete()
            && status.copies.iter().all(|it| it.len() >= 2)
            && status.sum_bytes() <= max_bytes
    })
    .await;
    assert!(describe_index(&fixture).await.index.excluded_row_ids.is_empty());
    wait_for_container_count(&fixture, OLDEST, 0).await;
    fixture.assert_copies_are_exact().await;
}
