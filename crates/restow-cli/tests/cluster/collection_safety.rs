//! Collection never shortens a scan, and never takes live data.

use std::time::Duration;

use futures::TryStreamExt;
use restow_client::{ErrorKind, ReorganizeOptions, SqlOptions};
use restow_testkit::ClusterOptions;

use crate::support::{start_cluster_with, wait_until};
use crate::values::{TABLE, append_batches, append_values, assert_values, create_table};

const SHORT_RETENTION: Option<Duration> = Some(Duration::from_millis(100));

#[tokio::test(flavor = "multi_thread")]
async fn scan_that_resumes_after_its_blocks_were_freed_gets_version_expired() {
    // Many more pages than a scan reads ahead.
    const ROW_COUNT: i64 = 4_000_000;
    let options =
        ClusterOptions { version_retention: SHORT_RETENTION, no_merge: true, ..ClusterOptions::default() };
    let cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, u64::MAX).await;
    append_values(&client, 0..ROW_COUNT).await.unwrap();
    let mut scans = Vec::new();
    for no_pushdown in [false, true] {
        let options = SqlOptions { no_pushdown, ..SqlOptions::default() };
        let mut scan = client.sql(&format!("SELECT value, _row_id FROM {TABLE}"), &options).await.unwrap();
        scan.try_next().await.unwrap().unwrap();
        scans.push(scan);
    }

    client
        .recluster(TABLE, &["value"], &ReorganizeOptions::default())
        .await
        .unwrap()
        .into_receipts()
        .unwrap();
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let entry = &snapshot.containers[0];
    for node in &entry.replicas {
        wait_until("the replaced blocks are freed", async || {
            let status =
                client.get_replica_status(snapshot.get_container_key(entry.definition.id), *node).await;
            status.is_ok_and(|status| {
                status.version == entry.publication.version
                    && status.retained_bytes + status.staged_bytes == 0
            })
        })
        .await;
    }
    for mut scan in scans {
        let error = scan.collect_batches().await.map(drop).unwrap_err();
        assert_eq!(error.kind, ErrorKind::VersionExpired, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_whose_directory_was_moved_keeps_its_rows_through_a_collection() {
    let parent = tempfile::tempdir().unwrap();
    let start_cluster_in = |name| {
        let directory = Some(parent.path().join(name));
        start_cluster_with(ClusterOptions {
            directory,
            version_retention: SHORT_RETENTION,
            ..ClusterOptions::default()
        })
    };
    let cluster = start_cluster_in("old").await;
    create_table(&cluster.create_client(), 20).await;
    append_batches(&cluster.create_client(), 0..50).await;
    drop(cluster);
    std::fs::rename(parent.path().join("old"), parent.path().join("new")).unwrap();

    let cluster = start_cluster_in("new").await;
    let client = cluster.create_client();
    let receipt = append_values(&client, 50..55).await.unwrap();
    let key = client.get_table_snapshot(TABLE).await.unwrap().get_container_key(receipt.container);
    wait_until("a collection has run", async || {
        let status = client.get_replica_status(key, cluster.get_nodes()[0].id).await;
        status.is_ok_and(|status| status.oldest_readable_version >= receipt.container_version)
    })
    .await;
    assert_values(&cluster, 0..55).await;
}
