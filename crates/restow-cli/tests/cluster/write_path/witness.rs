//! A container recovers through the table log while one of its replicas is dead. Five nodes keep that log available.

use restow_client::ErrorKind;

use super::*;
use crate::support::run_restow_json;

/// Several times the duration of a recovery. If a wrong one took longer, the test would only be weaker.
const REJECTION_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the node indexes of the container's leader and of its followers too.
async fn start_five_nodes() -> (Fixture, [usize; 3]) {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    let fixture = Fixture::start_with(options, TableOptions::default()).await;
    fixture.append_rows("first", 0..100).await;
    let leader = fixture.find_leader().await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut indexes: Vec<_> =
        snapshot.containers[0].replicas.iter().map(|node| node.0 as usize - 1).collect();
    indexes.sort_by_key(|index| *index != leader);
    fixture.wait_for_replicas("the append is applied", &indexes, |status| status.version.0 == 1).await;
    (fixture, indexes.try_into().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_with_one_replica_dead_and_another_restarted_or_wiped() {
    let (mut fixture, [dead, restarted, wiped]) = start_five_nodes().await;
    fixture.cluster.kill_node(dead);
    fixture.cluster.spawn_node(restarted).unwrap();
    fixture.append_rows("restarted", 100..200).await;
    fixture.cluster.wait_until_ready().await.unwrap();

    fixture.cluster.wipe_node(wiped).unwrap();
    fixture.cluster.spawn_node(wiped).unwrap();
    fixture.append_rows("wiped", 200..300).await;
    fixture.assert_rows(0..300).await;

    fixture.cluster.restart_stopped_nodes().await.unwrap();
    assert_eq!(run_restow_json(&fixture.cluster, &["verify", TABLE]).await["is_intact"], true);
}

async fn assert_read_is_unavailable(fixture: &mut Fixture, view: &TableView) {
    let client = fixture.client.clone();
    fixture.client = client.with_timeout(REJECTION_TIMEOUT);
    let error = fixture.read_values(view).await.unwrap_err();
    fixture.client = client;
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
}

/// Commits on A and B while C is down, corrupts the disk of B, and pauses A.
async fn check_survivors_without_a_commit(is_wiped: bool) {
    let (mut fixture, [a, b, c]) = start_five_nodes().await;
    let directory = fixture.cluster.get_data_directory(b);
    fixture.cluster.kill_node(b);
    let old_copy = directory.with_extension("copy");
    restow_testkit::copy_directory(&directory, &old_copy).unwrap();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.cluster.kill_node(c);
    fixture.append_rows("second", 100..200).await;
    let view = fixture.get_view().await;

    fixture.cluster.wipe_node(b).unwrap();
    if !is_wiped {
        std::fs::rename(old_copy, directory).unwrap();
    }
    fixture.cluster.pause_node(a).unwrap();
    // Its blocks are unavailable too, so C cannot catch up before B starts.
    fixture.cluster.spawn_node(c).unwrap();
    fixture.cluster.spawn_node(b).unwrap();
    assert_read_is_unavailable(&mut fixture, &view).await;
    assert!(fixture.append_rows("third", 200..300).await.container > fixture.key.container);
    assert_eq!(fixture.append_rows("second", 100..200).await.container, fixture.key.container);
    let view = fixture.get_view().await;
    assert_read_is_unavailable(&mut fixture, &view).await;
    for index in [b, c] {
        assert!(fixture.get_replica_status(index).await.ok().is_none_or(|status| status.version.0 <= 1));
    }

    fixture.cluster.resume_node(a).unwrap();
    fixture.append_rows("third", 200..300).await;
    fixture.assert_rows(0..300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_replica_and_lagging_replica_never_serve_a_state_without_a_commit() {
    check_survivors_without_a_commit(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_replica_and_lagging_replica_never_serve_a_state_without_a_commit() {
    check_survivors_without_a_commit(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unpublished_entry_whose_only_block_is_corrupt_is_discarded() {
    // A block at the end of the journal is dropped when the file opens, and an earlier one fails when it is read.
    for later_block_count in [0, 1] {
        let (mut fixture, [leader, first, second]) = start_five_nodes().await;
        let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
        let mut upload = fixture.client.open_append(&snapshot, "second", "second").await.unwrap();
        [first, second].into_iter().for_each(|index| fixture.cluster.kill_node(index));
        let block = encode_block(100..5000);
        upload.write_block(block.clone(), Vec::new()).await.unwrap();
        for _ in 0..later_block_count {
            upload.write_block(encode_block(5000..5010), Vec::new()).await.unwrap();
        }
        // Only the leader logs the append, which then commits in the next container.
        upload.commit(Vec::new()).await.unwrap();
        fixture.cluster.kill_node(leader);
        let path = fixture.get_file_path(leader);
        let bytes = std::fs::read(&path).unwrap();
        // A leader that stalls for a second steps down before it has the block.
        if let Some(page_index) = bytes.chunks(4096).position(|page| page.starts_with(&block.bytes[..64])) {
            super::corruption::flip_byte(&path, (page_index * 4096 + block.bytes.len() / 2) as u64);
        }

        fixture.cluster.restart_stopped_nodes().await.unwrap();
        fixture.recluster_table().await;
        fixture.assert_rows(0..5000 + 10 * later_block_count).await;
    }
}
