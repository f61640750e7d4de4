//! Queries that span covered and uncovered rows stay exact while containers expire, indexes are built again and nodes fail.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use restow_types::{ContainerId, ErrorKind};

use super::*;

/// One append fills a container, so container `i` has the ids from `i * CONTAINER_ROWS` on.
const CONTAINER_ROWS: i64 = 200;
/// Each has a filter, and the test of a key that equals it.
type KeyFilter = (&'static str, fn(i64) -> bool);
const FILTERS: [KeyFilter; 3] = [
    ("key = 350", |key| key == 350),
    ("key IN (1, 260, 999)", |key| [1, 260, 999].contains(&key)),
    ("key BETWEEN 240 AND 510", |key| (240..=510).contains(&key)),
];

/// Asserts that `ids` are the matches of consecutive whole containers, which include all of `required_ids`.
fn assert_whole_containers(mut ids: Vec<i64>, (filter, is_match): KeyFilter, required_ids: Range<i64>) {
    ids.sort_unstable();
    let mut bounds = Vec::from_iter(ids.first().into_iter().chain(ids.last()).copied());
    bounds
        .extend([required_ids.start, required_ids.end - 1].into_iter().filter(|_| !required_ids.is_empty()));
    let containers = bounds.iter().map(|id| id / CONTAINER_ROWS);
    let Some((first, last)) = containers.clone().min().zip(containers.max()) else { return };
    let expected =
        (first * CONTAINER_ROWS..(last + 1) * CONTAINER_ROWS).filter(|id| is_match(id * 7 % KEY_COUNT));
    assert!(expected.eq(ids.iter().copied()), "{filter} with the required ids {required_ids:?} gave {ids:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_exact_during_expiry_builds_and_the_loss_of_copies() {
    let fixture =
        Fixture::start_with_fixed_layout(ClusterOptions { node_count: 5, ..Default::default() }).await;
    fixture.create_table(CONTAINER_ROWS as u64).await;
    let acknowledged_count = Cell::new(0);
    let append_container = async || {
        let start = acknowledged_count.get();
        fixture.append_ids(start..start + CONTAINER_ROWS).await;
        acknowledged_count.set(start + CONTAINER_ROWS);
    };
    for _ in 0..20 {
        append_container().await;
    }
    let nodes = [[1, 2], [2, 3], [3, 4], [4, 5]].map(|ids| Vec::from(ids.map(NodeId)));
    fixture.create_index(nodes.clone()).await;
    fixture.run_statement("ALTER TABLE events SET (retention = '3s')").await;
    let append_rows = async {
        loop {
            append_container().await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };

    let answer_count = Cell::new(0);
    let combined_answer_count = Cell::new(0);
    let first_live_id = Cell::new(0);
    let run_queries = async |filter: KeyFilter| {
        let client = fixture.cluster.create_client();
        loop {
            let end_id = acknowledged_count.get();
            let statement = format!("SELECT id FROM events WHERE {}", filter.0);
            let answer = match run_query(&client, &statement, &SqlOptions::default()).await {
                Ok(answer) => answer,
                Err(error) if error.kind == ErrorKind::VersionExpired => continue,
                Err(error) => panic!("{statement}: {error:?}"),
            };
            // What has not expired after the query had not expired before it.
            let snapshot = fixture.get_snapshot().await;
            let start_id =
                i64::from(snapshot.containers.iter().next().unwrap().definition.id.0) * CONTAINER_ROWS;
            assert_whole_containers(
                answer.rows.iter().map(|id| id.parse().unwrap()).collect(),
                filter,
                start_id..end_id,
            );
            first_live_id.set(start_id);
            answer_count.update(|count| count + 1);
            let is_combined = answer.summary.partitions_scanned > 0 && answer.summary.containers_scanned > 0;
            combined_answer_count.update(|count| count + u32::from(is_combined));
        }
    };

    let wait_for_answers = async || {
        let min_count = answer_count.get() + 12;
        wait_until("12 more queries are answered", async || answer_count.get() >= min_count).await;
    };
    let commit_changes = async |changes| {
        let snapshot = fixture.get_snapshot().await;
        fixture.client.change_global_indexes(snapshot.id, snapshot.version, changes).await.unwrap();
        // It makes the nodes start their builds.
        fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await;
        wait_for_answers().await;
    };
    let inject_faults = async {
        let mut round = 0;
        while round < 2 || combined_answer_count.get() == 0 || first_live_id.get() < 30 * CONTAINER_ROWS {
            let snapshot = fixture.get_snapshot().await;
            let index = snapshot.global_indexes.indexes[0].id;
            let get_container =
                |age: usize| ContainerId(snapshot.containers.get_id_count().saturating_sub(age) as u32);
            commit_changes(vec![
                GlobalIndexChange::SetCoverage { index, first_container: get_container(10) },
                GlobalIndexChange::SetSecondaryCoverage { index, first_container: get_container(3) },
            ])
            .await;
            // This node has the primary copy of the second or the third partition.
            let node_index = 1 + round % 2;
            fixture.cluster.pause_node(node_index).unwrap();
            wait_for_answers().await;
            let partition = fixture.list_partitions().await[node_index].id;
            let nodes_left = vec![NodeId(node_index as u32 + 2)];
            commit_changes(vec![GlobalIndexChange::SetNodes { partition, nodes: nodes_left }]).await;
            let creation = fixture.plan_index(nodes.clone()).await;
            commit_changes(vec![GlobalIndexChange::Drop { index }, creation]).await;
            fixture.cluster.resume_node(node_index).unwrap();
            fixture.client.activate_global_indexes(snapshot.id).await.unwrap();
            round += 1;
        }
    };
    tokio::select! {
        () = append_rows => {}
        _ = join_all(FILTERS.map(run_queries)) => {}
        () = inject_faults => {}
    }
}
