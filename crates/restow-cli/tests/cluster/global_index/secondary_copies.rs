//! Secondary copies leave out old containers, which the primary copy of each partition answers for.

use restow_client::{ClientOptions, GlobalIndexStatus, OrganizeOptions};
use restow_types::{ContainerId, KdTreeLayout};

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
