//! Nodes that answer their peers and cannot do some job.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use futures::StreamExt;
use restow_client::ErrorKind;
use restow_protocol::messages::container::ReportCorruption;
use restow_protocol::messages::node::GetNodeStatus;
use restow_protocol::messages::query::ReadBlockRanges;
use restow_types::DiskFault;

use super::replication::verify_table;
use super::*;
use crate::support::{assert_exit_code, run_restow, run_restow_json};

const SHORT_REPAIR_DELAY: Option<Duration> = Some(Duration::from_secs(1));
const CONTAINER_ROWS: i64 = 100;

async fn start_fixture(node_count: usize, repair_delay: Option<Duration>, container_rows: i64) -> Fixture {
    let options = ClusterOptions {
        node_count,
        repair_delay,
        no_merge: true,
        version_retention: Some(Duration::from_secs(5)),
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    let table_options = TableOptions { container_rows: container_rows as _, ..TableOptions::default() };
    Fixture::start_with(options, table_options).await
}

async fn start_with_one_container(node_count: usize, repair_delay: Option<Duration>) -> Fixture {
    let fixture = start_fixture(node_count, repair_delay, 1_000_000).await;
    fixture.append_rows("first", 0..1000).await;
    verify_table(&fixture).await;
    fixture
}

fn corrupt_block(path: &Path, rows: Range<i64>) {
    let block = encode_block(rows).bytes;
    let bytes = std::fs::read(path).unwrap();
    let start = (0..bytes.len()).step_by(4096).find(|start| bytes[*start..].starts_with(&block));
    let offset = start.unwrap() + block.len() / 2;
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
}

impl Fixture {
    async fn fill_containers(&self, indexes: Range<i64>) {
        for index in indexes {
            self.append_rows(&index.to_string(), index * CONTAINER_ROWS..(index + 1) * CONTAINER_ROWS).await;
        }
    }

    /// Returns the indexes of the nodes of each container.
    async fn list_replicas(&self) -> Vec<Vec<usize>> {
        let snapshot = self.client.get_table_snapshot(TABLE).await.unwrap();
        let find_index = |id| self.cluster.get_nodes().iter().position(|node| node.id == id).unwrap();
        snapshot
            .containers
            .iter()
            .map(|entry| entry.replicas.iter().copied().map(find_index).collect())
            .collect()
    }

    async fn wait_for_state_of_node(&self, index: usize, expected_state: &str) {
        wait_until(&format!("the node is {expected_state}"), async || {
            run_restow_json(&self.cluster, &["status"]).await["nodes"][index]["state"] == expected_state
        })
        .await;
    }

    async fn wait_for_leader(&self, group: GroupId, condition: impl Fn(usize) -> bool) -> usize {
        let mut leader = None;
        wait_until(&format!("{group} has the expected leader"), async || {
            leader = self.cluster.find_leader(group).await.filter(|leader| condition(*leader));
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    async fn wait_until_moved(&self, index: usize) {
        wait_until("no container lists the node, which has deleted its file", async || {
            self.list_replicas().await.iter().all(|replicas| !replicas.contains(&index))
                && !self.get_file_path(index).exists()
        })
        .await;
    }

    fn make_file_unreadable(&self, index: usize) {
        let inode = self.get_file_path(index).metadata().unwrap().ino();
        self.cluster.set_disk_fault(index, Some(DiskFault::UnreadableFile { inode })).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_fails_writes_or_reads_loses_its_replicas_and_gets_no_new_ones() {
    for fault in [DiskFault::FailedWrite, DiskFault::FailedRead] {
        let mut fixture = start_fixture(5, SHORT_REPAIR_DELAY, CONTAINER_ROWS).await;
        fixture.fill_containers(0..3).await;
        let index = fixture.list_replicas().await[0][0];
        fixture.cluster.set_disk_fault(index, Some(fault)).unwrap();
        fixture.fill_containers(3..10).await;
        fixture.wait_until_moved(index).await;
        fixture.wait_for_state_of_node(index, "degraded").await;
        fixture.cluster.kill_node((index + 1) % 5);
        fixture.fill_containers(10..12).await;
        fixture.assert_rows(0..12 * CONTAINER_ROWS).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_disk_loses_all_of_several_hundred_replicas() {
    let options = ClusterOptions {
        node_count: 4,
        repair_delay: SHORT_REPAIR_DELAY,
        no_merge: true,
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    let fixture =
        Fixture::start_with(options, TableOptions { write_streams: 360, ..TableOptions::default() }).await;
    let containers = fixture.list_replicas().await;
    let count_replicas =
        |containers: &[Vec<usize>], index| containers.iter().filter(|it| it.contains(&index)).count();
    let index = (0..4).max_by_key(|index| count_replicas(&containers, *index)).unwrap();
    let mut replica_count = count_replicas(&containers, index);
    assert!(replica_count > 256, "{replica_count}");
    fixture.cluster.set_disk_fault(index, Some(DiskFault::FailedWrite)).unwrap();
    fixture.client.create_table("other", get_schema(), TableOptions::default()).await.unwrap();
    while replica_count > 0 {
        wait_until(&format!("one of {replica_count} replicas has moved"), async || {
            let new_count = count_replicas(&fixture.list_replicas().await, index);
            new_count < std::mem::replace(&mut replica_count, new_count)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_inodes_gets_no_new_replicas() {
    let fixture = start_fixture(4, None, CONTAINER_ROWS).await;
    let index = fixture.list_replicas().await[0][0];
    fixture.cluster.set_disk_fault(index, Some(DiskFault::NoInodes)).unwrap();
    fixture.fill_containers(0..10).await;
    let containers = fixture.list_replicas().await;
    assert!(containers[1..].iter().all(|replicas| !replicas.contains(&index)), "{containers:?}");
    fixture.wait_for_state_of_node(index, "degraded").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_errors_at_a_start_discard_no_file() {
    let mut fixture = start_with_one_container(3, None).await;
    fixture.cluster.kill_all_nodes();
    for index in 0..3 {
        fixture.make_file_unreadable(index);
        fixture.cluster.spawn_node(index).unwrap();
    }
    for index in 0..3 {
        let corrupt_path = fixture.get_file_path(index).with_added_extension("corrupt");
        wait_until("the node has tried to open the file", async || {
            corrupt_path.exists()
                || fixture.cluster.read_log_tail(index).contains("cannot update the replica of container")
        })
        .await;
        assert!(!corrupt_path.exists());
        fixture.cluster.set_disk_fault(index, None).unwrap();
    }
    fixture.cluster.wait_until_ready().await.unwrap();
    fixture.assert_rows(0..1000).await;
    verify_table(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_file_cannot_be_opened_moves() {
    let mut fixture = start_with_one_container(4, SHORT_REPAIR_DELAY).await;
    let index = fixture.list_replicas().await[0][0];
    fixture.cluster.kill_node(index);
    fixture.make_file_unreadable(index);
    fixture.cluster.spawn_node(index).unwrap();
    wait_until("the replica has moved", async || !fixture.list_replicas().await[0].contains(&index)).await;
    fixture.assert_rows(0..1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_file_stays_unreadable_hands_over_and_moves() {
    let fixture = start_with_one_container(4, SHORT_REPAIR_DELAY).await;
    let leader = fixture.find_leader().await;
    fixture.make_file_unreadable(leader);
    fixture.recluster_table().await;
    wait_until("the replica has moved", async || !fixture.list_replicas().await[0].contains(&leader)).await;
    fixture.assert_rows(0..1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_low_on_space_hands_over() {
    let fixture = start_with_one_container(3, None).await;
    let mut row_count = 1000;
    // The first is enough for appends and not for merges.
    for (group, capacity) in
        [(GroupId::Container(fixture.key), 11 << 20), (GroupId::Table(fixture.key.table), 7 << 20)]
    {
        let leader = fixture.wait_for_leader(group, |_| true).await;
        fixture.cluster.set_disk_fault(leader, Some(DiskFault::Capacity(capacity))).unwrap();
        fixture.recluster_table().await;
        fixture.append_rows(&capacity.to_string(), row_count..row_count + 1000).await;
        row_count += 1000;
        fixture.wait_for_leader(group, |successor| successor != leader).await;
        fixture.cluster.set_disk_fault(leader, None).unwrap();
    }
    fixture.assert_rows(0..row_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_cannot_merge_hands_over_to_a_voter_that_is_only_low_on_space() {
    let fixture = start_with_one_container(3, None).await;
    let leader = fixture.find_leader().await;
    // Merges leave 12 MiB of a small disk free, and it is low on space below 18 MiB.
    for (index, capacity) in
        list_other_nodes(leader).map(|index| (index, 17 << 20)).into_iter().chain([(leader, 11 << 20)])
    {
        fixture.cluster.set_disk_fault(index, Some(DiskFault::Capacity(capacity))).unwrap();
    }
    fixture.recluster_table().await;
    assert_ne!(fixture.find_leader().await, leader);
    fixture.assert_rows(0..1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_full_disk_rejects_no_append_while_another_voter_is_briefly_slow() {
    let fixture = start_with_one_container(3, None).await;
    let mut row_count = 1000;
    for is_leader_full in [true, false] {
        let leader = fixture.find_leader().await;
        let [follower, slow_index] = list_other_nodes(leader);
        let fault = DiskFault::Slow { read_delay: Duration::ZERO, sync_delay: Duration::from_secs(3) };
        fixture.cluster.set_disk_fault(slow_index, Some(fault)).unwrap();
        let slow_node = fixture.cluster.get_nodes()[slow_index].id;
        fixture
            .client
            .create_table(&format!("t{row_count}"), get_schema(), TableOptions::default())
            .await
            .unwrap();
        wait_until("the disk has stalled", async || {
            let status = fixture.client.get_pool().call(slow_node, &GetNodeStatus).await;
            status.is_ok_and(|status| status.disk.stall_duration.is_some())
        })
        .await;
        let full_index = if is_leader_full { leader } else { follower };
        fixture.cluster.set_disk_fault(full_index, Some(DiskFault::Capacity(0))).unwrap();
        fixture.cluster.set_disk_fault(slow_index, None).unwrap();
        fixture.append_rows(&row_count.to_string(), row_count..row_count + 100).await;
        row_count += 100;
        fixture.cluster.set_disk_fault(full_index, None).unwrap();
        fixture.wait_for_state_of_node(full_index, "ready").await;
    }
    fixture.assert_rows(0..row_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_hangs_on_one_file_hands_over_and_rejects_its_reads() {
    let fixture = start_with_one_container(3, None).await;
    let leader = fixture.find_leader().await;
    let inode = fixture.get_file_path(leader).metadata().unwrap().ino();
    fixture.cluster.set_disk_fault(leader, Some(DiskFault::HungFile { inode })).unwrap();
    fixture.recluster_table().await;
    fixture.wait_for_state_of_node(leader, "degraded").await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let version = snapshot.containers[0].publication.version;
    let manifest = fixture.client.get_manifest(&snapshot, fixture.key.container, version).await.unwrap();
    let request = ReadBlockRanges {
        container: fixture.key,
        version,
        block: manifest.blocks[0].id,
        ranges: vec![0..1, 2..3],
    };
    let node = fixture.cluster.get_nodes()[leader].id;
    wait_until("the node rejects a read", async || {
        let result = fixture.client.get_pool().call(node, &request).await;
        result.is_err_and(|error| restow_types::Error::from(error).message.contains("blocks reads"))
    })
    .await;
    fixture.assert_rows(0..1000).await;
    fixture.cluster.set_disk_fault(leader, None).unwrap();
    fixture.wait_for_state_of_node(leader, "ready").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_or_hung_reads_on_the_leader_of_a_table_log_fail_no_append() {
    // The ids of 4,096 appends go to a segment, which the leader reads for each later append.
    let mut row_count = 4200;
    let fixture = start_fixture(3, None, 1_000_000).await;
    let append_row = async |index: i64| fixture.append_rows(&index.to_string(), index..index + 1).await;
    stream::iter(0..row_count).map(append_row).buffer_unordered(64).count().await;
    let directory = fixture.cluster.get_data_directory(0).join("tables");
    wait_until("the table log has a segment", async || {
        restow_testkit::list_files(&directory).iter().any(|path| path.extension() == Some("segment".as_ref()))
    })
    .await;
    for fault in [DiskFault::FailedRead, DiskFault::HungRead] {
        let leader = fixture.wait_for_leader(GroupId::Table(fixture.key.table), |_| true).await;
        fixture.cluster.set_disk_fault(leader, Some(fault)).unwrap();
        for _ in 0..10 {
            append_row(row_count).await;
            row_count += 1;
        }
        fixture.wait_for_state_of_node(leader, "degraded").await;
        fixture.cluster.set_disk_fault(leader, None).unwrap();
        fixture.wait_for_state_of_node(leader, "ready").await;
    }
    assert_eq!(fixture.read_values(&fixture.get_view().await).await.unwrap().len(), row_count as usize);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_clients_are_served_while_a_leader_has_no_file_descriptor() {
    let fixture = start_with_one_container(3, None).await;
    let leader = fixture.wait_for_leader(GroupId::Directory, |_| true).await;
    fixture.cluster.limit_open_files(leader, Some(0)).unwrap();
    for statement in
        ["INSERT INTO numbers VALUES (1)", "SELECT count(*) FROM numbers", "CREATE TABLE t (a INT)"]
    {
        assert_exit_code(&run_restow(&fixture.cluster, &["sql", statement]).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_hold_at_most_three_quarters_of_the_file_descriptors_of_a_node() {
    let fixture = start_with_one_container(3, None).await;
    fixture.cluster.limit_open_files(0, Some(400)).unwrap();
    let mut cluster_file =
        restow_client::ClusterFile::read(&fixture.cluster.get_directory().join("cluster.json")).unwrap();
    cluster_file.nodes.truncate(1);
    let mut clients = Vec::new();
    for _ in 0..400 {
        let options = restow_client::ClientOptions::without_organizing();
        let client = restow_client::Client::with_options(cluster_file.clone(), options);
        if client.get_pool().call(cluster_file.nodes[0].id, &GetNodeStatus).await.is_ok() {
            clients.push(client);
        }
    }
    assert!((280..=300).contains(&clients.len()), "{} clients are connected", clients.len());
    fixture.append_rows("second", 1000..1100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_without_file_descriptors_hands_over_although_a_voter_is_dead() {
    let mut fixture = start_with_one_container(3, None).await;
    let leader = fixture.find_leader().await;
    fixture.cluster.kill_node((leader + 1) % 3);
    fixture.append_rows("second", 1000..1100).await;
    fixture.cluster.limit_open_files(leader, Some(0)).unwrap();
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", "INSERT INTO numbers VALUES (1)"]).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_are_rejected_before_they_fill_the_raft_logs_of_a_majority() {
    let fixture = start_with_one_container(5, None).await;
    let kept_replicas = fixture.list_replicas().await[0][..2].to_vec();
    let set_faults = |fault| {
        for index in (0..5).filter(|index| !kept_replicas.contains(index)) {
            fixture.cluster.set_disk_fault(index, fault).unwrap();
        }
    };
    set_faults(Some(DiskFault::FreeSpace(1 << 20)));
    let mut attempt_count = 0;
    wait_until("an append is rejected", async || {
        attempt_count += 1;
        let result = append_rows(&fixture.client, &attempt_count.to_string(), 0..1).await;
        result
            .is_err_and(|error| error.kind == ErrorKind::Overloaded && error.message.contains("table's log"))
    })
    .await;
    fixture.client.create_table("other", get_schema(), TableOptions::default()).await.unwrap();
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", "DROP TABLE other"]).await, 0);
    set_faults(None);
    wait_until("appends resume", async || append_rows(&fixture.client, "last", 0..1).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_raft_log_is_full_deletes_the_files_of_a_dropped_table() {
    let fixture = start_with_one_container(3, None).await;
    fixture.cluster.set_disk_fault(0, Some(DiskFault::Full)).unwrap();
    fixture.append_rows("second", 1000..1100).await;
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", "DROP TABLE numbers"]).await, 0);
    wait_until("the file is deleted", async || !fixture.get_file_path(0).exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_removed_during_a_repair_leaves_no_corruption_in_the_status() {
    let options = ClusterOptions {
        node_count: 1,
        version_retention: Some(SHORT_RETENTION),
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    let fixture = Fixture::start_with(options, TableOptions::default()).await;
    let version = fixture.append_rows("first", 0..5000).await.container_version;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let manifest = fixture.client.get_manifest(&snapshot, fixture.key.container, version).await.unwrap();
    corrupt_block(&fixture.get_file_path(0), 0..5000);
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", "DROP TABLE numbers"]).await, 0);
    // The repair is retried while the removal waits for its sync.
    let fault = DiskFault::Slow { read_delay: Duration::ZERO, sync_delay: Duration::from_secs(4) };
    fixture.cluster.set_disk_fault(0, Some(fault)).unwrap();
    let request = ReportCorruption { key: fixture.key, block: manifest.blocks[0].id };
    _ = fixture.client.get_pool().call(fixture.cluster.get_nodes()[0].id, &request).await;
    wait_until("the file is deleted", async || !fixture.get_file_path(0).exists()).await;
    wait_until("the status lists no corruption", async || {
        let status = fixture.client.get_status().await.remove(0).status;
        status.is_ok_and(|status| status.disk.corruption.is_empty())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_format_version_does_not_stop_a_node() {
    let mut fixture = start_with_one_container(3, None).await;
    fixture.cluster.kill_node(0);
    for name in ["replicas/table-0-container-0.json", "replicas/table-0-log.json", "raft/disk.json"] {
        let path = fixture.cluster.get_data_directory(0).join(name);
        let mut text = std::fs::read(&path).unwrap();
        let field = br#""format_version": "#;
        let offset = text.windows(field.len()).position(|window| window == field).unwrap() + field.len();
        text[offset] ^= 4;
        std::fs::write(path, text).unwrap();
    }
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    verify_table(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_succeeds_although_each_node_has_another_corrupt_block() {
    const BLOCK_ROWS: i64 = 5000;
    for container_rows in [BLOCK_ROWS, 1_000_000] {
        let fixture = start_fixture(3, None, container_rows).await;
        let get_rows = |index: usize| index as i64 * BLOCK_ROWS..(index as i64 + 1) * BLOCK_ROWS;
        for index in 0..3 {
            fixture.append_rows(&index.to_string(), get_rows(index)).await;
        }
        assert_eq!(run_restow_json(&fixture.cluster, &["verify", TABLE]).await["is_intact"], true);
        for index in 0..3 {
            let container = if container_rows == BLOCK_ROWS { index } else { 0 };
            let path = fixture.get_file_path(index).with_file_name(format!("0-{container}.restow"));
            corrupt_block(&path, get_rows(index));
        }
        fixture.assert_rows(0..3 * BLOCK_ROWS).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_succeeds_although_each_node_has_many_corrupt_blocks_and_repairs_none() {
    const BLOCK_ROWS: i64 = 5000;
    const BLOCK_COUNT: i64 = 60;
    let fixture = start_fixture(3, None, 1_000_000).await;
    let get_rows = |index: i64| index * BLOCK_ROWS..(index + 1) * BLOCK_ROWS;
    for index in 0..BLOCK_COUNT {
        fixture.append_rows(&index.to_string(), get_rows(index)).await;
    }
    verify_table(&fixture).await;
    for &index in ALL_NODES {
        fixture.cluster.set_disk_fault(index, Some(DiskFault::Full)).unwrap();
    }
    for index in 0..BLOCK_COUNT {
        corrupt_block(&fixture.get_file_path(index as usize % 3), get_rows(index));
    }
    fixture.assert_rows(0..BLOCK_COUNT * BLOCK_ROWS).await;
}

fn create_options_for_drop() -> ClusterOptions {
    let version_retention = Some(SHORT_RETENTION);
    ClusterOptions { enable_disk_faults: true, version_retention, ..ClusterOptions::default() }
}

async fn fill_most_disks_and_drop_table(fixture: &Fixture) {
    for index in 0..2 {
        fixture.cluster.set_disk_fault(index, Some(DiskFault::FullUntilFreed)).unwrap();
    }
    let output = run_restow(&fixture.cluster, &["sql", "DROP TABLE numbers"]).await;
    assert!(output.status.success(), "DROP TABLE cannot make room: {output:?}");
    wait_until("the files are deleted", async || (0..3).all(|index| !fixture.get_file_path(index).exists()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_dropped_although_another_program_has_filled_most_disks() {
    let fixture = Fixture::start_with(create_options_for_drop(), TableOptions::default()).await;
    fixture.append_rows("id", 0..1000).await;
    wait_until("each node has the file", async || (0..3).all(|index| fixture.get_file_path(index).exists()))
        .await;
    fill_most_disks_and_drop_table(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_dropped_although_most_disks_fill_right_after_its_append() {
    let fixture = Fixture::start_with(create_options_for_drop(), TableOptions::default()).await;
    fixture.append_rows("id", 0..1000).await;
    fill_most_disks_and_drop_table(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_dropped_although_a_disk_fills_before_its_file_exists() {
    let cluster = start_cluster_with(create_options_for_drop()).await;
    cluster.set_disk_fault(1, Some(DiskFault::FullUntilFreed)).unwrap();
    let client = cluster.create_client();
    let snapshot = client.create_table(TABLE, get_schema(), TableOptions::default()).await.unwrap();
    let fixture = Fixture { cluster, client, key: snapshot.get_container_key(ContainerId(0)) };
    fixture.append_rows("id", 0..1000).await;
    fill_most_disks_and_drop_table(&fixture).await;
}

/// Beside other busy programs, a lower priority makes a small reorganization take over nine times as long.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_small_reorganization_is_read_and_verified_at_normal_priority() {
    let fixture = start_fixture(1, None, 1_000_000).await;
    fixture.append_rows("first", 0..1000).await;
    fixture.recluster_table().await;
    let directory = PathBuf::from(format!("/proc/{}", fixture.cluster.get_nodes()[0].pid.unwrap()));
    // The fields that follow the thread's name start with the third, and the nice value is the 19th.
    let read_thread = |directory: &Path| {
        let text = std::fs::read_to_string(directory.join("stat")).ok()?;
        let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
        Some((name.to_owned(), fields.split(' ').nth(16)?.to_owned()))
    };
    let normal_niceness = read_thread(&directory).unwrap().1;
    let entries = std::fs::read_dir(directory.join("task")).unwrap().flatten();
    let threads = Vec::from_iter(entries.filter_map(|entry| read_thread(&entry.path())));
    for name in ["raw read", "short verificat"] {
        assert!(threads.contains(&(name.to_owned(), normal_niceness.clone())), "{name}: {threads:?}");
    }
}
