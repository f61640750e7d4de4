//! In a large cluster, most nodes read their versions through relays, and get new rows through another node.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use restow_types::NO_DIRECT_READS_VARIABLE;

use super::*;
use crate::support::BINARY;

const NODE_COUNT: u32 = 18;

/// Appends each key once, and asserts that new clients, which choose among all copies, see that at once.
async fn append_and_check(fixture: &Fixture, row_count: &mut i64) {
    fixture.append_ids(*row_count..*row_count + KEY_COUNT).await;
    *row_count += KEY_COUNT;
    let expected = [format!("{row_count}|{}", *row_count * (*row_count - 1) / 2)];
    let check = async |_| {
        let client = fixture.cluster.create_client().with_timeout(Duration::from_secs(120));
        wait_until("partitions answer", async || {
            let statement = "SELECT count(*), sum(id) FROM events WHERE key >= 0";
            let answer = run_query(&client, statement, &SqlOptions::default()).await.unwrap();
            assert_eq!(answer.rows, expected);
            answer.summary.partitions_scanned == 4
        })
        .await;
    };
    join_all((0..6).map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_sees_the_latest_append_while_relays_are_paused_killed_and_emptied() {
    check_faults_of_relays(vec![(NO_DIRECT_READS_VARIABLE.to_owned(), "1".to_owned())]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_sees_the_latest_append_while_quiet_nodes_skip_their_failing_relays() {
    check_faults_of_relays(Vec::new()).await;
}

async fn check_faults_of_relays(environment: Vec<(String, String)>) {
    let options =
        ClusterOptions { node_count: NODE_COUNT as usize, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = ProcessCluster::create(BINARY, options).unwrap();
    (0..NODE_COUNT as usize).for_each(|index| cluster.extend_command(index, Vec::new(), environment.clone()));
    cluster.start_nodes().await.unwrap();
    let mut fixture = Fixture { client: cluster.create_client(), cluster };
    fixture.create_table(4000).await;
    let mut row_count = KEY_COUNT;
    fixture.append_ids(0..row_count).await;
    fixture
        .create_index([1, 2, 3, 4].map(|first| (first..=NODE_COUNT).step_by(4).map(NodeId).collect()))
        .await;
    fixture.assert_copies_are_exact().await;
    for _ in 0..5 {
        append_and_check(&fixture, &mut row_count).await;
    }
    let read_counts = fixture.count_requests("table.relay_read").await;
    let mut relays = Vec::from_iter((0..read_counts.len()).filter(|index| read_counts[*index] > 0));
    assert!(relays.len() >= 3, "{read_counts:?}");
    relays.sort_by_key(|index| std::cmp::Reverse(read_counts[*index]));

    // The first node of each group of five forwards the new rows of the others.
    for node in [relays[0], 5] {
        fixture.cluster.pause_node(node).unwrap();
        append_and_check(&fixture, &mut row_count).await;
        fixture.cluster.resume_node(node).unwrap();
        append_and_check(&fixture, &mut row_count).await;
    }
    assert!(
        fixture.read_metric(10, "restow_index_feed_bytes_total").await > 0.0,
        "the node forwards no rows"
    );
    for node in [10, relays[1]] {
        fixture.cluster.wipe_node(node).unwrap();
        for _ in 0..3 {
            append_and_check(&fixture, &mut row_count).await;
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        append_and_check(&fixture, &mut row_count).await;
    }
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_reads_give_each_query_every_acknowledged_append_exactly_once() {
    const APPEND_COUNT: i64 = 60;
    let options = ClusterOptions { node_count: 9, ..ClusterOptions::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(7 * KEY_COUNT as u64).await;
    fixture.append_ids(0..KEY_COUNT).await;
    fixture.create_index([1, 2, 3, 4].map(|first| (first..=9).step_by(4).map(NodeId).collect())).await;
    fixture.assert_copies_are_exact().await;

    let acknowledged_count = AtomicI64::new(KEY_COUNT);
    let append_rows = async {
        for index in 1..APPEND_COUNT {
            fixture.append_ids(index * KEY_COUNT..(index + 1) * KEY_COUNT).await;
            acknowledged_count.store((index + 1) * KEY_COUNT, Ordering::SeqCst);
        }
    };
    let run_queries = async |_| {
        let client = fixture.cluster.create_client().with_timeout(Duration::from_secs(120));
        let mut row_count = 0;
        let mut indexed_count = 0;
        while row_count < APPEND_COUNT * KEY_COUNT {
            let min_count = acknowledged_count.load(Ordering::SeqCst).max(row_count);
            let statement = "SELECT count(*), sum(id) FROM events WHERE key >= 0";
            let answer = run_query(&client, statement, &SqlOptions::default()).await.unwrap();
            row_count = answer.rows[0].split('|').next().unwrap().parse().unwrap();
            assert!(
                row_count >= min_count && row_count % KEY_COUNT == 0,
                "{row_count} rows, expected {min_count}"
            );
            assert_eq!(answer.rows, [format!("{row_count}|{}", row_count * (row_count - 1) / 2)]);
            indexed_count += answer.summary.partitions_scanned;
        }
        indexed_count
    };
    let ((), indexed_counts) = tokio::join!(append_rows, join_all((0..12).map(run_queries)));
    assert!(indexed_counts.iter().sum::<u64>() > 0);
    fixture.assert_copies_are_exact().await;
}
