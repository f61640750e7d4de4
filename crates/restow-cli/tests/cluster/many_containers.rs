//! Key summaries and version relays, which serve tables with many containers and many clients.

use futures::future::join_all;
use restow_client::{Client, Operation, ReorganizeOptions, SqlOptions};
use restow_protocol::messages::table::{ReadTable, TableUpdate};
use restow_testkit::ClusterOptions;
use restow_types::GroupId;

use crate::support::{start_cluster_with, wait_until};
use crate::values::{TABLE, append_values, create_table};

const CONTAINER_COUNT: i64 = 200;
const KEY_COUNT: i64 = 1000;

/// Returns the number of rows that match, and the number of containers scanned.
async fn count_rows(client: &Client, filter: &str) -> (usize, usize) {
    let run_query = async |prefix: &str| {
        let query = format!("{prefix} SELECT * FROM {TABLE} WHERE value {filter}");
        client.sql(&query, &SqlOptions::default()).await.unwrap().collect_batches().await.unwrap()
    };
    let plan =
        arrow::util::pretty::pretty_format_batches(&run_query("EXPLAIN ANALYZE").await).unwrap().to_string();
    let scanned_count = plan.split_once("containers_scanned=").unwrap().1.split(' ').next().unwrap();
    (run_query("").await.iter().map(|batch| batch.num_rows()).sum(), scanned_count.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_skips_the_sealed_containers_that_lack_its_key() {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 5, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 3).await;
    // Each container's bounds admit every key.
    for key in 1..=CONTAINER_COUNT {
        append_values(&client, [-key, key, KEY_COUNT + key]).await.unwrap();
    }
    assert_eq!(count_rows(&client, "= 0").await, (0, CONTAINER_COUNT as usize));

    let operation = Operation::AddIndex { column: "value".to_owned(), included: Vec::new() };
    let report = client.reorganize(TABLE, &operation, &ReorganizeOptions::default()).await.unwrap();
    assert_eq!(report.into_receipts().unwrap().len(), CONTAINER_COUNT as usize);
    // A sealed container without an index, and an open one, are never excluded.
    append_values(&client, [-1, 7, KEY_COUNT]).await.unwrap();
    append_values(&client, [7, 500]).await.unwrap();
    let cases = [("= 7", 3, 3), ("= 500", 1, 2), ("IN (8, 9, 600)", 2, 4), ("= 100", 1, 3)];
    let wait_for_summaries = async || {
        for (filter, expected_row_count, expected_container_count) in cases {
            wait_until(filter, async || {
                let (row_count, container_count) = count_rows(&client, filter).await;
                assert_eq!(row_count, expected_row_count, "{filter}");
                container_count == expected_container_count
            })
            .await;
        }
    };
    wait_for_summaries().await;
    cluster.kill_node(0);
    wait_for_summaries().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relayed_version_reads_are_never_stale() {
    let cluster = start_cluster_with(ClusterOptions { node_count: 5, ..ClusterOptions::default() }).await;
    let writer = cluster.create_client();
    let table = create_table(&writer, 2).await;
    let readers: Vec<_> = (0..200).map(|_| cluster.create_client()).collect();
    for value in 0..30 {
        if value == 20 {
            cluster.pause_node(4).unwrap();
        }
        append_values(&writer, [value]).await.unwrap();
        for snapshot in join_all(readers.iter().map(|reader| reader.get_table_snapshot(TABLE))).await {
            assert_eq!(snapshot.unwrap().get_row_count(), value as u64 + 1);
        }
    }
    let nodes: Vec<_> = cluster.get_nodes().iter().map(|node| node.id).collect();
    let request = ReadTable { table, known_version: None, accepts_relay: true };
    let read_table = async |reader: &Client| {
        let call = reader.get_pool().call_leader(
            GroupId::Table(table),
            &nodes,
            &request,
            reader.get_call_deadline(),
        );
        call.await.unwrap().0
    };
    let updates = join_all(readers.iter().map(read_table)).await;
    assert!(updates.iter().any(|update| matches!(update, Some(TableUpdate::Relays(_)))));
}
