use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use restow_client::ErrorKind;
use restow_protocol::messages::placement::GetPlacement;
use restow_state::container::ContainerCommand;

use super::*;

/// Reads `view` until it expires. Every read before that is exact, and `retention` has passed since `start`.
async fn read_until_expiry(
    fixture: &Fixture,
    view: &TableView,
    expected: &[i64],
    start: Instant,
    retention: Duration,
) {
    wait_until("the version expires", async || match fixture.read_values(view).await {
        Ok(values) => {
            assert!(values == expected);
            false
        }
        Err(error) => {
            assert_eq!(error.kind, ErrorKind::VersionExpired, "{error}");
            assert!(start.elapsed() >= retention, "expired after {:?}", start.elapsed());
            true
        }
    })
    .await;
}

#[tokio::test]
async fn old_block_stays_readable_for_the_retention_after_its_replacement_and_then_expires() {
    let retention = Duration::from_secs(3);
    let fixture = Fixture::start_with_retention(retention).await;
    let version = fixture.append_rows("id", 0..50_000).await.container_version;
    let is_old = |status: &ReplicaStatus| status.oldest_readable_version == version;
    fixture.wait_for_replicas("the block is older than the retention", ALL_NODES, is_old).await;

    let view = fixture.get_view().await;
    let start = Instant::now();
    fixture.recluster_table().await;
    read_until_expiry(&fixture, &view, &generate_values(0..50_000), start, retention).await;
    fixture.wait_for_collection(ALL_NODES).await;
    assert_eq!(fixture.read_values(&view).await.unwrap_err().kind, ErrorKind::VersionExpired);
    fixture.assert_rows(0..50_000).await;
}

#[tokio::test]
async fn restart_never_shortens_the_retention() {
    let retention = Duration::from_secs(4);
    let mut fixture = Fixture::start_with_retention(retention).await;
    fixture.append_rows("id", 0..1000).await;
    let view = fixture.get_view().await;
    let start = Instant::now();
    fixture.recluster_table().await;
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    read_until_expiry(&fixture, &view, &generate_values(0..1000), start, retention).await;

    fixture.wait_for_collection(ALL_NODES).await;
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.assert_rows(0..1000).await;
}

#[tokio::test]
async fn container_is_collected_although_every_node_restarts_more_often_than_the_retention() {
    let retention = Duration::from_secs(4);
    let mut fixture = Fixture::start_with_retention(retention).await;
    fixture.append_rows("id", 0..1000).await;
    let start = Instant::now();
    fixture.recluster_table().await;
    wait_until("the replaced block is collected", async || {
        fixture.cluster.kill_all_nodes();
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        tokio::time::sleep(retention / 3).await;
        fixture.get_replica_status(0).await.unwrap().retained_bytes == 0
    })
    .await;
    assert!(start.elapsed() >= retention);
    fixture.assert_rows(0..1000).await;
}

/// Returns the term and the first age of each `RecordVersionAges` in a running replica's log.
fn read_age_records(fixture: &Fixture, index: usize) -> Vec<(u64, u64)> {
    let copy = tempfile::tempdir().unwrap();
    let path = copy.path().join("raft");
    fixture.cluster.pause_node(index).unwrap();
    restow_testkit::copy_directory(&fixture.cluster.get_data_directory(index).join("raft"), &path).unwrap();
    fixture.cluster.resume_node(index).unwrap();
    let log =
        restow_consensus::read_stored_groups(&path, &[GroupId::Container(fixture.key)]).unwrap().remove(0);
    let commands = log.entries.iter().filter(|entry| !entry.is_membership && !entry.data.is_empty());
    let read_record = |term, data| match restow_types::deserialize_record(data).unwrap() {
        ContainerCommand::RecordVersionAges(ages) => Some((term, ages.first()?.age_ms)),
        _ => None,
    };
    commands.filter_map(|entry| read_record(entry.term, &entry.data)).collect()
}

/// After a restart of every node, the elections can take most of a short run.
#[tokio::test(flavor = "multi_thread")]
async fn the_time_before_an_election_counts_toward_the_retention() {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with(options, TableOptions::default()).await;
    wait_until("the table's log has five voters", async || {
        let request = GetPlacement { group: GroupId::Table(fixture.key.table) };
        let placement =
            fixture.client.get_pool().call_directory(&request, fixture.client.get_call_deadline()).await;
        placement.is_ok_and(|it| it.is_some_and(|it| it.replicas.len() == 5))
    })
    .await;
    fixture.append_rows("id", 0..1000).await;
    fixture.recluster_table().await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let indexes = Vec::from_iter(snapshot.containers[0].replicas.iter().map(|node| node.0 as usize - 1));
    for index in &indexes {
        wait_until("the log has an age", async || !read_age_records(&fixture, *index).is_empty()).await;
    }
    let old_term = read_age_records(&fixture, indexes[0]).pop().unwrap().0;

    // The table's log waits for the other two nodes, and the container for that log.
    fixture.cluster.kill_all_nodes();
    indexes.iter().for_each(|index| fixture.cluster.spawn_node(*index).unwrap());
    fixture.wait_for_replicas("the replica opens", &indexes, |_| true).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    let is_new = |(term, _): &(u64, u64)| restow_types::get_epoch(*term) > restow_types::get_epoch(old_term);
    wait_until("a new leader records an age", async || {
        read_age_records(&fixture, indexes[0]).iter().any(is_new)
    })
    .await;
    let records = read_age_records(&fixture, indexes[0]);
    let index = records.iter().position(is_new).unwrap();
    assert!(records[index].1 >= records[index - 1].1 + 1999, "{records:?}");
}

#[tokio::test]
async fn disk_use_returns_to_the_live_size_after_repeated_rewrites() {
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    for index in 0..4 {
        fixture.append_rows(&index.to_string(), index * 150_000..(index + 1) * 150_000).await;
        fixture.recluster_table().await;
    }
    fixture.wait_for_collection(ALL_NODES).await;
    for &index in ALL_NODES {
        let live_bytes = fixture.get_replica_status(index).await.unwrap().live_bytes;
        let get_used_bytes = || fixture.get_file_path(index).metadata().unwrap().blocks() * 512;
        wait_until("the space is returned", async || get_used_bytes() <= live_bytes * 12 / 10).await;
    }
    fixture.assert_rows(0..600_000).await;
}

#[tokio::test]
async fn idle_container_is_collected_after_its_leader_dies() {
    let mut fixture = Fixture::start_with_retention(Duration::from_secs(8)).await;
    fixture.append_rows("id", 0..1000).await;
    fixture.recluster_table().await;
    // Lets the group go idle, so that no election timer is running.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let leader = fixture.find_leader().await;
    fixture.cluster.kill_node(leader);
    fixture.wait_for_collection(&list_other_nodes(leader)).await;
    fixture.assert_rows(0..1000).await;
}
