//! The nodes of one query confirm their versions at the same time, and none of them stays dependent on a slow leader.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use restow_testkit::faults::FaultCluster;
use restow_types::GroupId;

use super::*;
use crate::support::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn replies_of_different_versions_are_trimmed_to_the_least() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(KEY_COUNT as u64).await;
    fixture.append_ids(0..100).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let is_finished = AtomicBool::new(false);
    let append_rows = async {
        // Every tenth append seals its container.
        for start in (100..).step_by(100).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
            fixture.append_ids(start..start + 100).await;
        }
    };
    let check_until_trimmed = async |statement| {
        let client = fixture.cluster.create_client().with_timeout(Duration::from_secs(120));
        let mut trimmed_count = 0;
        wait_until(&format!("replies to {statement} are trimmed"), async || {
            let answers = join_all((0..4).map(|_| check_query(&client, statement))).await;
            trimmed_count += answers.iter().map(|answer| answer.summary.trimmed_reply_count).sum::<u64>();
            trimmed_count >= 2
        })
        .await;
    };
    let statements = [
        RANGE,
        "SELECT id, key FROM events WHERE key >= 0 AND id % 10 = 3",
        "SELECT id, _row_id FROM events WHERE key > 10 ORDER BY id DESC LIMIT 5",
        "SELECT key % 3, count(*), max(id) FROM events WHERE key >= 0 GROUP BY 1",
    ];
    let run_queries = async {
        join_all(statements.map(check_until_trimmed)).await;
        is_finished.store(true, Ordering::Relaxed);
    };
    tokio::join!(append_rows, run_queries);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_answers_version_reads_late_hands_the_log_over() {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    let FaultCluster { processes, network, .. } =
        FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let fixture = Fixture { client: processes.create_client(), cluster: processes };
    fixture.create_table(4000).await;
    fixture.append_ids(0..KEY_COUNT).await;
    let group = GroupId::Table(fixture.get_snapshot().await.id);
    let mut leader = None;
    wait_until("the log has a leader", async || {
        leader = fixture.cluster.find_leader(group).await;
        leader.is_some()
    })
    .await;
    let slow_node = leader.unwrap();
    let mut other_nodes = (0..5).filter(|index| *index != slow_node).map(|index| NodeId(index as u32 + 1));
    fixture.create_index([(); 4].map(|()| Vec::from_iter(other_nodes.next()))).await;
    let expected = check_indexed_query(&fixture.client, RANGE).await.rows;

    network.delay_responses(slow_node, Duration::from_millis(100));
    let run_queries = async {
        loop {
            assert_eq!(
                run_query(&fixture.client, RANGE, &SqlOptions::default()).await.unwrap().rows,
                expected
            );
        }
    };
    let wait_for_handover = wait_until("another voter leads", async || {
        fixture.cluster.find_leader(group).await.is_some_and(|leader| leader != slow_node)
    });
    tokio::select! {
        () = run_queries => {}
        () = wait_for_handover => {}
    }
}
