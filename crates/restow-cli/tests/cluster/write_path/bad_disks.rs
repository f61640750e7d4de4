//! Full disks and failed syncs.

use restow_client::ErrorKind;
use restow_types::DiskFault;

use super::replication::{verify_containers, verify_table};
use super::*;
use crate::support::run_restow_json;

/// What appends leave free on a small disk.
const RESERVED_BYTES: u64 = 8 << 20;

async fn start_fixture(node_count: usize, version_retention: Duration) -> Fixture {
    let options = ClusterOptions {
        node_count,
        no_merge: true,
        version_retention: Some(version_retention),
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    Fixture::start_with(options, TableOptions::default()).await
}

impl Fixture {
    fn set_disk_faults(&self, indexes: &[usize], fault: Option<DiskFault>) {
        indexes.iter().for_each(|index| self.cluster.set_disk_fault(*index, fault).unwrap());
    }

    async fn wait_for_append(&self, id: &str, indexes: Range<i64>) {
        wait_until("writes resume", async || match append_rows(&self.client, id, indexes.clone()).await {
            Ok(_) => true,
            Err(error) => {
                assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
                false
            }
        })
        .await;
    }

    async fn assert_rows_survive_restart(&mut self, expected_indexes: Range<i64>) {
        self.cluster.kill_all_nodes();
        self.cluster.restart_stopped_nodes().await.unwrap();
        self.assert_rows(expected_indexes).await;
    }
}

#[tokio::test]
async fn one_bad_disk_fails_no_append_whether_it_leads_the_container_or_the_table_log_or_follows() {
    let mut fixture = start_fixture(3, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    let mut row_count = 100;
    for fault in [DiskFault::Full, DiskFault::FailedSync, DiskFault::Capacity(0)] {
        for role_index in 0..3 {
            let container_leader = fixture.find_leader().await;
            let table_leader = fixture.cluster.find_leader(GroupId::Table(fixture.key.table)).await;
            let index = [container_leader, table_leader.unwrap_or(0), (container_leader + 1) % 3][role_index];
            fixture.set_disk_faults(&[index], Some(fault));
            for _ in 0..3 {
                fixture.append_rows(&row_count.to_string(), row_count..row_count + 100).await;
                row_count += 100;
            }
            assert_ne!(fixture.find_leader().await, index, "{fault:?}");
            fixture.assert_rows(0..row_count).await;

            fixture.set_disk_faults(&[index], None);
            let version = fixture.get_view().await.get_snapshot().containers[0].publication.version;
            fixture.wait_for_replicas("the replica catches up", &[index], |it| it.version >= version).await;
            fixture.cluster.wait_until_ready().await.unwrap();
        }
    }
    fixture.assert_rows_survive_restart(0..row_count).await;
    verify_table(&fixture).await;
}

#[tokio::test]
async fn without_a_majority_of_working_disks_appends_are_rejected_reads_go_on_and_writes_resume() {
    for (node_count, includes_leader) in [(1, true), (3, true), (3, false)] {
        let mut fixture = start_fixture(node_count, SHORT_RETENTION).await;
        fixture.append_rows("first", 0..100).await;
        let mut row_count = 100;
        for (fault, expected_message) in
            [(DiskFault::Full, "is full"), (DiskFault::FailedSync, "cannot sync")]
        {
            let leader = fixture.find_leader().await;
            let indexes: Vec<_> =
                (0..node_count).filter(|index| includes_leader || *index != leader).collect();
            fixture.set_disk_faults(&indexes, Some(fault));
            for _ in 0..2 {
                let error = append_rows(&fixture.client, "rejected", -100..0).await.unwrap_err();
                assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
                assert!(error.message.contains(expected_message), "{error}");
                fixture.assert_rows(0..row_count).await;
            }
            let status = run_restow_json(&fixture.cluster, &["status"]).await;
            assert_eq!(status["is_healthy"], false);
            assert!(
                status["nodes"][indexes[0]]["problems"].to_string().contains(expected_message),
                "{status}"
            );

            fixture.set_disk_faults(&indexes, None);
            fixture.wait_for_append(&row_count.to_string(), row_count..row_count + 100).await;
            row_count += 100;
            fixture.cluster.wait_until_ready().await.unwrap();
        }
        fixture.assert_rows_survive_restart(0..row_count).await;
    }
}

#[tokio::test]
async fn an_append_is_rejected_once_failed_disks_have_left_its_container_without_a_leader() {
    let fixture = start_fixture(3, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    let leader = fixture.find_leader().await;
    fixture.set_disk_faults(&[0, 1, 2], Some(DiskFault::FailedSync));
    // The followers' election fails their Raft logs.
    fixture.cluster.pause_node(leader).unwrap();
    wait_until("an append is rejected", async || {
        let client = fixture.client.with_timeout(Duration::from_secs(10));
        append_rows(&client, "rejected", -100..0).await.unwrap_err().kind == ErrorKind::Overloaded
    })
    .await;
    fixture.set_disk_faults(&[0, 1, 2], None);
    fixture.cluster.resume_node(leader).unwrap();
    fixture.wait_for_append("second", 100..200).await;
    fixture.assert_rows(0..200).await;
}

#[tokio::test]
async fn an_append_is_rejected_once_failed_disks_have_left_its_table_log_without_a_leader() {
    let fixture = start_fixture(3, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    let table_log = GroupId::Table(fixture.key.table);
    let log_leader = fixture.cluster.find_leader(table_log).await.unwrap();
    // A leader with a full disk hands over, so the container's leader is then another node than the log's.
    fixture.set_disk_faults(&[log_leader], Some(DiskFault::Full));
    fixture.append_rows("second", 100..200).await;
    let container_leader = fixture.find_leader().await;
    let followers: Vec<_> = (0..3).filter(|index| *index != container_leader).collect();
    fixture.set_disk_faults(&followers, Some(DiskFault::Full));
    fixture.cluster.pause_node(log_leader).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture.cluster.resume_node(log_leader).unwrap();

    let error = append_rows(&fixture.client, "rejected", -100..0).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
    fixture.set_disk_faults(&followers, None);
    fixture.wait_for_append("third", 200..300).await;
    fixture.assert_rows(0..300).await;
}

#[tokio::test]
async fn failed_sync_of_every_raft_log_acknowledges_nothing_and_the_change_resumes() {
    let mut fixture = start_fixture(3, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    fixture.set_disk_faults(ALL_NODES, Some(DiskFault::FailedSync));
    let client = fixture.client.with_timeout(Duration::from_secs(2));
    let error = client.create_table("other", get_schema(), TableOptions::default()).await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::OutcomeUnknown | ErrorKind::Unavailable), "{error}");
    fixture.assert_rows(0..100).await;
    assert_eq!(fixture.client.list_tables().await.unwrap(), [TABLE]);

    fixture.set_disk_faults(ALL_NODES, None);
    fixture.client.create_table_if_missing("other", get_schema(), TableOptions::default()).await.unwrap();
    fixture.assert_rows_survive_restart(0..100).await;
    assert_eq!(fixture.client.list_tables().await.unwrap(), [TABLE, "other"]);
}

#[tokio::test]
async fn collection_frees_full_disks_also_on_a_follower_that_lags_for_lack_of_space() {
    for is_follower_only in [false, true] {
        let fixture = start_fixture(3, Duration::from_secs(8)).await;
        fixture.append_rows("first", 0..1_000_000).await;
        fixture.recluster_table().await;
        let follower = (fixture.find_leader().await + 1) % 3;
        fixture.wait_for_replicas("the rewrite arrives", ALL_NODES, |status| status.version.0 == 2).await;
        let status = fixture.get_replica_status(follower).await.unwrap();
        assert!(status.retained_bytes > 1 << 20, "{status:?}");
        let capacity = RESERVED_BYTES + status.live_bytes + status.retained_bytes;
        let indexes = if is_follower_only { &[follower] } else { ALL_NODES };
        fixture.set_disk_faults(indexes, Some(DiskFault::Capacity(capacity)));
        let reports = fixture.client.get_status().await;
        assert!(reports[follower].status.as_ref().unwrap().disk.write_rejection.is_some());
        fixture.wait_for_append("second", 1_000_000..1_001_000).await;
        fixture.wait_for_collection(ALL_NODES).await;
        fixture.assert_rows(0..1_001_000).await;
        // The table log may seal a container early, but only if most of its replicas cannot store appends.
        let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
        let container_count = snapshot.containers.count_entries();
        assert!(container_count <= if is_follower_only { 1 } else { 2 }, "{container_count} containers");
        for entry in &snapshot.containers {
            let key = ContainerKey { container: entry.definition.id, ..fixture.key };
            for node in &entry.replicas {
                wait_until("the replica has no retained or staged bytes", async || {
                    let status = fixture.client.get_replica_status(key, *node).await;
                    status.is_ok_and(|status| status.retained_bytes + status.staged_bytes == 0)
                })
                .await;
            }
        }
        verify_containers(&fixture, container_count).await;
    }
}

#[tokio::test]
async fn a_node_starts_on_a_full_disk_and_waits_while_its_syncs_fail() {
    let mut fixture = start_fixture(1, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    fixture.set_disk_faults(&[0], Some(DiskFault::FailedSync));
    fixture.cluster.spawn_node(0).unwrap();
    let log_file = fixture.cluster.get_log_file(0);
    let has_logged = |text| std::fs::read_to_string(&log_file).unwrap().contains(text);
    wait_until("the node waits", async || has_logged("starts once its disk works")).await;
    fixture.set_disk_faults(&[0], None);
    fixture.cluster.wait_until_ready().await.unwrap();
    fixture.assert_rows(0..100).await;

    let mut fixture = start_fixture(3, SHORT_RETENTION).await;
    fixture.append_rows("first", 0..100).await;
    fixture.wait_for_replicas("the append is applied", ALL_NODES, |status| status.version.0 == 1).await;
    let follower = (fixture.find_leader().await + 1) % 3;
    fixture.set_disk_faults(&[follower], Some(DiskFault::Full));
    fixture.append_rows("second", 100..200).await;
    fixture.cluster.spawn_node(follower).unwrap();
    fixture.wait_for_replicas("the replica opens", &[follower], |_| true).await;
    fixture.assert_rows(0..200).await;
    fixture.set_disk_faults(&[follower], None);
    fixture.wait_for_replicas("the replica catches up", &[follower], |status| status.version.0 == 2).await;
}

/// The timeouts end the creations at each of their steps, as a table log on full disks does at the last.
#[tokio::test]
async fn a_creation_that_the_directory_has_committed_is_never_reported_as_not_submitted() {
    let fixture = start_fixture(3, SHORT_RETENTION).await;
    for index in 0..60 {
        let name = format!("table_{index}");
        let timeout = Duration::from_micros(500 * index);
        let result = fixture
            .client
            .with_timeout(timeout)
            .create_table(&name, get_schema(), TableOptions::default())
            .await;
        if result.is_err_and(|error| error.kind == ErrorKind::Unavailable) {
            assert!(!fixture.client.list_tables().await.unwrap().contains(&name), "{name}");
        }
    }
}
