use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use restow_client::ErrorKind;

use super::*;
use crate::support::{assert_failure, parse_json, run_restow, run_restow_json};

pub(super) async fn verify_table(fixture: &Fixture) {
    verify_containers(fixture, 1).await;
}

pub(super) async fn verify_containers(fixture: &Fixture, container_count: usize) {
    let report = run_restow_json(&fixture.cluster, &["verify", TABLE]).await;
    assert_eq!(report["is_intact"], true);
    assert_eq!(report["replicas"].as_array().unwrap().len(), 3 * container_count);
}

#[tokio::test]
async fn a_verification_continues_after_its_version_has_expired() {
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    fixture.append_rows("first", 0..1000).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    fixture.recluster_table().await;
    fixture.wait_for_collection(ALL_NODES).await;
    let results = fixture.client.verify_container(&snapshot, fixture.key.container).await.unwrap();
    let intact_count = results.iter().flat_map(|(_, it)| it).filter(|it| it.problems.is_empty()).count();
    assert_eq!(intact_count, 3, "{results:?}");
}

#[tokio::test]
async fn commits_go_on_without_a_follower_which_then_fetches_only_what_is_not_garbage() {
    let mut fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    fixture.append_rows("before", 0..1000).await;
    let leader = fixture.find_leader().await;
    let [absent, present] = list_other_nodes(leader);
    fixture.cluster.pause_node(absent).unwrap();
    fixture.append_rows("paused", 1000..2000).await;
    fixture.cluster.kill_node(absent);
    fixture.append_rows("dead", 2000..3000).await;
    fixture.recluster_table().await;
    fixture.append_rows("live", 3000..4000).await;
    fixture.wait_for_collection(&[leader, present]).await;
    assert_failure(
        &run_restow(&fixture.cluster, &["verify", TABLE]).await,
        6,
        &fixture.cluster.get_nodes()[absent].name,
    );

    fixture.cluster.restart_stopped_nodes().await.unwrap();
    verify_table(&fixture).await;
    fixture.cluster.kill_node(leader);
    fixture.append_rows("after", 4000..5000).await;
    fixture.assert_rows(0..5000).await;
}

#[tokio::test]
async fn replica_whose_disk_or_file_is_lost_copies_the_container() {
    let mut fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    fixture.append_rows("first", 0..1000).await;
    fixture.recluster_table().await;
    fixture.wait_for_collection(ALL_NODES).await;
    fixture.append_rows("second", 1000..2000).await;
    for &index in ALL_NODES {
        fixture.cluster.kill_node(index);
        match index {
            0 => fixture.cluster.wipe_node(index).unwrap(),
            1 => std::fs::remove_file(fixture.get_file_path(index)).unwrap(),
            _ => std::fs::write(fixture.get_file_path(index), "not a container file").unwrap(),
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        verify_table(&fixture).await;
    }
    fixture.assert_rows(0..2000).await;
}

#[tokio::test]
async fn verify_reports_a_flipped_byte_and_the_replica_is_repaired() {
    let fixture = Fixture::start().await;
    fixture.append_rows("id", 0..100_000).await;
    let operation = Operation::AddIndex { column: "value".to_owned(), included: Vec::new() };
    fixture
        .client
        .reorganize(TABLE, &operation, &ReorganizeOptions::default())
        .await
        .unwrap()
        .into_receipts()
        .unwrap();
    verify_table(&fixture).await;

    let file = std::fs::File::options().read(true).write(true).open(fixture.get_file_path(1)).unwrap();
    // The data block has 800,000 bytes and follows less than 200,000 bytes of metadata.
    let mut byte = [0];
    let offset = 400_000;
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    let output = run_restow(&fixture.cluster, &["verify", TABLE, "--json"]).await;
    assert_failure(&output, 1, &format!("container 0 on {}", fixture.cluster.get_nodes()[1].name));
    assert_eq!(parse_json(&output)["error"]["kind"], "Corruption");
    fixture.assert_rows(0..100_000).await;
    wait_until("the block is replaced", async || {
        run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_append_survives_once_while_leaders_die_under_rewrites_and_collection() {
    let options = ClusterOptions { version_retention: Some(SHORT_RETENTION), ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with(options, TableOptions::default()).await;
    let is_stopped = Arc::new(AtomicBool::new(false));
    let client = fixture.client.clone();
    let is_appender_stopped = is_stopped.clone();
    let appender = tokio::spawn(async move {
        let mut row_count = 0;
        while !is_appender_stopped.load(Ordering::Relaxed) {
            append_rows(&client, &row_count.to_string(), row_count..row_count + 100).await.unwrap();
            row_count += 100;
        }
        row_count
    });
    let client = fixture.client.clone();
    let is_rewriter_stopped = is_stopped.clone();
    let rewriter = tokio::spawn(async move {
        let mut commit_count = 0;
        while !is_rewriter_stopped.load(Ordering::Relaxed) {
            let operation = match commit_count % 2 {
                0 => Operation::Recluster { columns: vec!["value".to_owned()], use_curve: false },
                _ => Operation::AddIndex { column: "value".to_owned(), included: Vec::new() },
            };
            match client
                .reorganize(TABLE, &operation, &ReorganizeOptions::default())
                .await
                .unwrap()
                .into_receipts()
            {
                Ok(receipts) => commit_count += receipts.len(),
                Err(error) => {
                    assert!(matches!(error.kind, ErrorKind::Conflict | ErrorKind::VersionExpired), "{error}")
                }
            }
        }
        commit_count
    });

    for round in 0..6 {
        let leader = fixture.find_leader().await;
        wait_for_commits(&fixture).await;
        if round % 2 == 0 {
            fixture.cluster.kill_node(leader)
        } else {
            fixture.cluster.pause_node(leader).unwrap()
        }
        wait_for_commits(&fixture).await;
        if round % 2 == 1 {
            fixture.cluster.resume_node(leader).unwrap();
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
    }
    is_stopped.store(true, Ordering::Relaxed);
    let row_count = appender.await.unwrap();
    assert!(rewriter.await.unwrap() > 0);
    fixture.wait_for_collection(ALL_NODES).await;
    fixture.assert_rows(0..row_count).await;
    verify_table(&fixture).await;
}

async fn wait_for_commits(fixture: &Fixture) {
    let start_version = fixture.get_view().await.get_version();
    wait_until("more commits are published", async || {
        fixture.get_view().await.get_version().0 > start_version.0 + 30
    })
    .await;
}
