//! The first build of an index, with more rows than a source's buffer holds.

use restow_client::ClientOptions;

use super::*;
use crate::support::{assert_exit_code, run_restow};

const CONTAINER_ROWS: i64 = 400_000;
const CONTAINER_COUNT: i64 = 8;

async fn start_with_rows() -> Fixture {
    let options = ClusterOptions { node_count: 5, memory_limit_bytes: Some(256 << 20), ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(CONTAINER_ROWS as u64).await;
    for index in 0..CONTAINER_COUNT {
        fixture.append_ids(index * CONTAINER_ROWS..(index + 1) * CONTAINER_ROWS).await;
    }
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_build_is_exact_with_all_sources_and_with_a_dead_one() {
    let mut fixture = start_with_rows().await;
    for has_dead_source in [false, true] {
        if has_dead_source {
            let index = fixture.get_snapshot().await.global_indexes.indexes[0].id;
            fixture.apply_changes(vec![GlobalIndexChange::Drop { index }]).await;
            fixture.cluster.kill_node(4);
        }
        fixture
            .create_index(
                [vec![1], vec![2, 3], vec![3], vec![4]].map(|ids| ids.into_iter().map(NodeId).collect()),
            )
            .await;
        fixture.assert_copies_are_exact().await;
    }
    let status = fixture.client.get_status().await.remove(0).status.unwrap();
    assert!(status.request_counts["index.shuffle_rows"] > 0);
    assert!(status.memory.peak_resident_bytes <= status.memory.limit_bytes, "{:?}", status.memory);
}

#[tokio::test(flavor = "multi_thread")]
async fn containers_return_the_space_of_the_indexes_that_a_global_index_replaces() {
    let fixture = Fixture::start(ClusterOptions::default()).await;
    fixture.create_table(20_000).await;
    for part in 0..6 {
        fixture.append_ids(part * 20_000..(part + 1) * 20_000).await;
    }
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let arguments = ["index", TABLE, "--column", "key", "--include", "id,noise"];
    assert_exit_code(&run_restow(&fixture.cluster, &arguments).await, 0);
    let size = fixture.get_snapshot().await.sum_sizes();
    assert!(size.get_index_share() > 0.75, "{size:?}");
    let client = fixture.cluster.create_client_with(ClientOptions::default());
    wait_until("all indexes fit the budget", async || {
        // It keeps the client's organizer at work.
        run_query(&client, LOOKUP, &SqlOptions::default()).await.unwrap();
        let snapshot = fixture.get_snapshot().await;
        let size = snapshot.sum_sizes();
        let status = client.describe_global_indexes(&snapshot).await.remove(0);
        status.is_complete() && 3 * size.index_bytes + status.sum_bytes() <= 3 * size.data_bytes * 3 / 4
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_that_wait_for_a_first_build_read_only_the_containers_that_a_shared_pass_finds() {
    let options = ClusterOptions { node_count: 5, ..Default::default() };
    let mut fixture = Fixture::start_with_fixed_layout(options).await;
    // Each of the 20 containers has 200 keys from the whole range, so each key is in 4 of them.
    fixture.create_table(200).await;
    for part in 0..20 {
        fixture.append_ids(part * 200..(part + 1) * 200).await;
    }
    let snapshot = fixture.get_snapshot().await;
    let change = fixture.plan_index([1, 5, 5, 5].map(|id| vec![NodeId(id)])).await;
    fixture.cluster.kill_node(4);
    fixture.client.change_global_indexes(snapshot.id, snapshot.version, vec![change]).await.unwrap();
    // It makes node 1, which searches for the keys, start its build.
    fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await;
    let look_up = async |keys: String, expected_count: u64| {
        let statement = format!("SELECT * FROM events WHERE key IN ({keys})");
        wait_until(&format!("{statement} reads {expected_count} containers"), async || {
            check_query(&fixture.client, &statement).await.summary.containers_scanned == expected_count
        })
        .await;
    };
    // These are the keys of the ids 40 to 79, and then those of the ids 50 and 350.
    futures::future::join_all((40..80).map(|id| look_up((id * 7).to_string(), 4))).await;
    look_up("350, 450".to_owned(), 8).await;
}
