//! A node with a long queue leaves a scan to another copy, and still answers it if that copy fails.

use std::convert::Infallible;

use futures::future::select_all;

use super::*;

/// Reads the first partition, and takes milliseconds each time, since a node caches no distinct counts.
const SLOW_QUERY: &str =
    "SELECT count(DISTINCT key) FROM events WHERE key < 250 AND sin(noise) + cos(id) + ln(id + 1) > -5";
const FLOOD_CLIENT_COUNT: usize = 16;
const QUERIES_PER_CLIENT: usize = 4;

/// Keeps the queue of the first node long. No other node has its partition.
async fn flood_first_node(cluster: &ProcessCluster, expected_rows: &[String]) -> Infallible {
    let clients = Vec::from_iter((0..FLOOD_CLIENT_COUNT).map(|_| cluster.create_client()));
    let run_queries = async |client: &Client| loop {
        assert_eq!(run_query(client, SLOW_QUERY, &SqlOptions::default()).await.unwrap().rows, expected_rows);
    };
    let analysts = clients.iter().cycle().take(FLOOD_CLIENT_COUNT * QUERIES_PER_CLIENT);
    select_all(analysts.map(|client| Box::pin(run_queries(client)))).await.0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_node_leaves_a_scan_to_another_copy_unless_that_fails() {
    let options = ClusterOptions { scan_thread_count: Some(1), ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(100_000).await;
    fixture.append_ids(0..100_000).await;
    let nodes: [&[u32]; 4] = [&[1], &[1, 2], &[3], &[4]];
    fixture.create_index(nodes.map(|ids| ids.iter().copied().map(NodeId).collect())).await;
    fixture.assert_copies_are_exact().await;
    let slow_rows = check_indexed_query(&fixture.client, SLOW_QUERY).await.rows;
    let lookup_rows = check_indexed_query(&fixture.client, LOOKUP).await.rows;

    // A new client knows no loads, and asks either copy first.
    let wait_for_requests = async |cluster: &ProcessCluster, expected_count: u64| {
        let has_expected_requests = async || {
            let Answer { rows, summary, .. } =
                run_query(&cluster.create_client(), LOOKUP, &SqlOptions::default()).await.unwrap();
            assert_eq!(rows, lookup_rows);
            (summary.request_count, summary.partitions_scanned) == (expected_count, 1)
                && summary.hedged_request_count + summary.retry_count == 0
        };
        let description = format!("a lookup takes {expected_count} requests");
        tokio::select! {
            () = wait_until(&description, has_expected_requests) => {}
            never = flood_first_node(cluster, &slow_rows) => match never {},
        }
    };
    wait_for_requests(&fixture.cluster, 2).await;
    // The busy node, the dead one, and the busy one again.
    fixture.cluster.kill_node(1);
    wait_for_requests(&fixture.cluster, 3).await;
}
