//! Flipped bytes in each kind of file.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use restow_format::BlockStore as _;
use restow_protocol::messages::container::ReportCorruption;
use restow_protocol::messages::node::DiskStatus;
use restow_protocol::messages::recovery::FindLostBlocks;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_types::{DiskFault, Error, NodeId};

use super::replication::verify_table;
use super::*;
use crate::support::{assert_exit_code, run_restow, run_restow_json};

pub(super) const ROW_COUNT: i64 = 20_000;
const FORMAT_VERSION_OFFSET: u64 = 8;
pub(super) const ROOT_OFFSETS: [u64; 2] = [4096, 8192];

pub(super) fn flip_byte(path: &Path, offset: u64) {
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// Returns the offset of the middle of the only block, which is in a column chunk.
pub(super) fn find_block_offset(fixture: &Fixture, index: usize) -> u64 {
    let bytes = std::fs::read(fixture.get_file_path(index)).unwrap();
    let block = encode_block(0..ROW_COUNT).bytes;
    let page_index = bytes.chunks(4096).position(|page| page.starts_with(&block[..64])).unwrap();
    (page_index * 4096 + block.len() / 2) as u64
}

/// Returns the offset of the metadata block that the root at `root_offset` names.
pub(super) fn read_metadata_offset(path: &Path, root_offset: u64) -> u64 {
    let bytes = std::fs::read(path).unwrap();
    let decode = |length| restow_types::deserialize::<(u64, u64)>(&bytes[root_offset as usize..][..length]);
    (2..20).find_map(|length| decode(length).ok()).unwrap().1
}

pub(super) async fn start_fixture(scrub_interval: Option<Duration>) -> Fixture {
    let version_retention = Some(Duration::from_secs(5));
    let options =
        ClusterOptions { no_merge: true, scrub_interval, version_retention, ..ClusterOptions::default() };
    start_fixture_with(options).await
}

async fn start_fixture_with(options: ClusterOptions) -> Fixture {
    let fixture = Fixture::start_with(options, TableOptions::default()).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "id", "id").await.unwrap();
    upload.write_block(encode_block(0..ROW_COUNT), Vec::new()).await.unwrap();
    upload.commit(Vec::new()).await.unwrap();
    verify_table(&fixture).await;
    fixture
}

async fn wait_for_disk_status(fixture: &Fixture, index: usize, condition: impl Fn(&DiskStatus) -> bool) {
    wait_until("the disk's status changes", async || {
        fixture.client.get_status().await[index].status.as_ref().is_ok_and(|status| condition(&status.disk))
    })
    .await;
}

#[tokio::test]
async fn scrub_replaces_a_block_and_the_header_that_no_query_reads() {
    let fixture = start_fixture(Some(Duration::from_millis(200))).await;
    flip_byte(&fixture.get_file_path(0), find_block_offset(&fixture, 0));
    flip_byte(&fixture.get_file_path(1), FORMAT_VERSION_OFFSET);
    wait_for_disk_status(&fixture, 0, |disk| disk.repaired_block_count == 1).await;
    wait_for_disk_status(&fixture, 1, |disk| disk.repaired_file_count == 1).await;
    verify_table(&fixture).await;
    restow_format::ContainerFile::open_read_only(&fixture.get_file_path(1)).unwrap();
    let status = run_restow_json(&fixture.cluster, &["status"]).await;
    let get_count = |index: usize| status["nodes"][index]["disk"]["repaired_block_count"].as_u64().unwrap();
    assert_eq!([0, 1, 2].map(get_count), [1, 0, 0]);
}

#[tokio::test]
async fn a_verification_reports_its_repair_although_its_version_then_expires() {
    let version_retention = Some(Duration::from_secs(5));
    let options =
        ClusterOptions { no_merge: true, enable_disk_faults: true, version_retention, ..Default::default() };
    let fixture = start_fixture_with(options).await;
    for index in 0..120 {
        fixture.append_rows(&index.to_string(), index * 100..(index + 1) * 100).await;
    }
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let follower = (fixture.find_leader().await + 1) % 3;
    fixture.recluster_table().await;
    flip_byte(&fixture.get_file_path(follower), FORMAT_VERSION_OFFSET);
    let fault = DiskFault::Slow { read_delay: Duration::from_millis(300), sync_delay: Duration::ZERO };
    fixture.cluster.set_disk_fault(follower, Some(fault)).unwrap();
    let verification = fixture.client.verify_container(&snapshot, fixture.key.container);
    let (results, ()) = tokio::join!(verification, async {
        fixture.wait_for_collection(&[follower]).await;
        fixture.cluster.set_disk_fault(follower, None).unwrap();
    });
    let results = results.unwrap();
    let mut problems = results.iter().flat_map(|(_, result)| result).flat_map(|it| &it.problems);
    assert!(problems.any(|problem| problem.contains("repaired")), "{results:?}");
}

#[tokio::test]
async fn every_kind_of_read_succeeds_on_another_replica_and_repairs_the_corrupt_one() {
    let fixture = start_fixture(None).await;
    let query = "SELECT count(DISTINCT value) AS value_count FROM numbers";
    let commands: [&[&str]; 3] = [
        &["sql", query, "--format", "csv"],
        &["sql", query, "--format", "csv", "--no-pushdown"],
        &["export", TABLE, "exported"],
    ];
    for (index, arguments) in commands.into_iter().enumerate() {
        flip_byte(&fixture.get_file_path(index), find_block_offset(&fixture, index));
        wait_until("a read repairs the block", async || {
            let output = run_restow(&fixture.cluster, arguments).await;
            assert_exit_code(&output, 0);
            assert!(arguments[0] != "sql" || output.stdout == b"value_count\n20000\n");
            let reports = fixture.client.get_status().await;
            reports[index].status.as_ref().unwrap().disk.repaired_block_count > 0
        })
        .await;
    }
    verify_table(&fixture).await;
}

#[tokio::test]
async fn reorganization_commits_although_the_leader_verifies_it_against_a_corrupt_block() {
    let fixture = start_fixture(None).await;
    // In one round of three, the client reads the leader's copy, which is then repaired before the verification.
    for _ in 0..5 {
        let leader = fixture.find_leader().await;
        flip_byte(&fixture.get_file_path(leader), find_block_offset(&fixture, leader));
        run_restow_json(&fixture.cluster, &["index", TABLE, "--column", "value"]).await;
        verify_table(&fixture).await;
        run_restow_json(&fixture.cluster, &["index", TABLE, "--column", "value", "--drop"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_is_unavailable_and_not_corrupt_while_the_intact_replicas_are_down() {
    let mut fixture = start_fixture(None).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let container = fixture.key.container;
    let version = snapshot.containers[0].publication.version;
    let manifest = fixture.client.get_manifest(&snapshot, container, version).await.unwrap();
    flip_byte(&fixture.get_file_path(0), find_block_offset(&fixture, 0));
    fixture.cluster.kill_node(1);
    fixture.cluster.kill_node(2);

    let store =
        fixture.client.with_timeout(Duration::from_secs(3)).open_remote_store(&snapshot, container, version);
    let read_block = move || {
        let expected = encode_block(0..ROW_COUNT).bytes;
        let range = 0..expected.len() as u64;
        restow_format::read_verified_ranges(&*store.open_block(&manifest.blocks[0])?, &[range], |buffers| {
            if buffers[0] == expected {
                Ok(())
            } else {
                Err(restow_types::Error::corruption("a byte differs"))
            }
        })
    };
    let error = tokio::task::spawn_blocking(read_block).await.unwrap().unwrap_err();
    assert_eq!(error.kind, restow_client::ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn block_that_is_corrupt_on_every_replica_is_reported_and_never_served() {
    let fixture = start_fixture(None).await;
    ALL_NODES
        .iter()
        .for_each(|index| flip_byte(&fixture.get_file_path(*index), find_block_offset(&fixture, *index)));
    let error = fixture.read_values(&fixture.get_view().await).await.unwrap_err();
    assert_eq!(error.kind, restow_client::ErrorKind::Corruption, "{error}");
    wait_for_disk_status(&fixture, 0, |disk| disk.corruption.contains_key(&fixture.key)).await;
    assert_eq!(run_restow_json(&fixture.cluster, &["status"]).await["is_healthy"], false);

    flip_byte(&fixture.get_file_path(2), find_block_offset(&fixture, 2));
    for index in [0, 1] {
        wait_for_disk_status(&fixture, index, |disk| disk.repaired_block_count == 1).await;
    }
    verify_table(&fixture).await;
}

#[tokio::test]
async fn node_that_starts_with_a_corrupt_file_of_any_kind_rebuilds_it() {
    let mut fixture = start_fixture(None).await;
    for case_index in 0..10 {
        let index = case_index % 3;
        fixture.cluster.kill_node(index);
        let path = fixture.get_file_path(index);
        let directory = fixture.cluster.get_data_directory(index);
        let flip_metadata = |root_offset| flip_byte(&path, read_metadata_offset(&path, root_offset));
        let mut log_files = restow_testkit::list_files(&directory.join("raft/engine"));
        log_files.retain(|path| path.extension().is_some_and(|extension| extension == "raftlog"));
        match case_index {
            0 => flip_byte(&path, 0),
            1 => flip_byte(&path, FORMAT_VERSION_OFFSET),
            2 => flip_byte(&path, ROOT_OFFSETS[0]),
            3 | 4 => flip_metadata(ROOT_OFFSETS[case_index - 3]),
            5 => ROOT_OFFSETS.into_iter().for_each(flip_metadata),
            6 => log_files.iter().for_each(|path| flip_byte(path, 3)),
            7 => log_files.iter().for_each(|path| flip_byte(path, 600)),
            8 => flip_byte(&directory.join("raft/write-count"), 1),
            _ => restow_testkit::list_files(&directory.join("replicas"))
                .iter()
                .for_each(|path| flip_byte(path, 150)),
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        let first_row = ROW_COUNT + 10 * case_index as i64;
        let receipt = fixture.append_rows(&case_index.to_string(), first_row..first_row + 10).await;
        let is_complete = |status: &ReplicaStatus| {
            status.version >= receipt.container_version && status.missing_block_count == 0
        };
        fixture.wait_for_replicas("the replica has every block", &[index], is_complete).await;
        verify_table(&fixture).await;
    }
    fixture.assert_rows(0..ROW_COUNT + 100).await;
}

#[tokio::test]
async fn node_with_a_corrupt_identity_does_not_start_and_names_the_remedy() {
    let mut fixture = start_fixture(None).await;
    fixture.cluster.kill_node(0);
    let path = fixture.cluster.get_data_directory(0).join("identity.json");
    let cluster_id_offset = std::fs::read_to_string(&path).unwrap().find("cluster_id").unwrap() + 20;
    flip_byte(&path, cluster_id_offset as u64);
    let error = fixture.cluster.restart_stopped_nodes().await.unwrap_err();
    assert!(
        error.message.contains("identity.json is corrupt") && error.message.contains("delete"),
        "{error}"
    );
    std::fs::remove_file(path).unwrap();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    verify_table(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_is_corrupt_on_every_replica_does_not_stop_repairs_and_moves() {
    let mut fixture = start_fixture(None).await;
    fixture.append_rows("intact", ROW_COUNT..ROW_COUNT + 10).await;
    verify_table(&fixture).await;
    for index in 0..3 {
        flip_byte(&fixture.get_file_path(index), find_block_offset(&fixture, index));
    }
    fixture.cluster.wipe_node(0).unwrap();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    for name in ["node2", "node3"] {
        fixture.cluster.add_node().unwrap();
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        run_restow_json(&fixture.cluster, &["cluster", "remove", name, "--timeout", "120s"]).await;
    }

    let query = format!("SELECT count(value % 2) FROM {TABLE}");
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", &query]).await, 1);
    let query = format!("{query} WHERE _row_id >= {ROW_COUNT}");
    let output = run_restow(&fixture.cluster, &["sql", &query, "--format", "csv"]).await;
    assert!(output.stdout.ends_with(b"\n10\n"), "{output:?}");
    // The same flip makes a copy intact again, which then replaces the others.
    flip_byte(&fixture.get_file_path(0), find_block_offset(&fixture, 0));
    wait_until("every replica is intact", async || {
        run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success()
    })
    .await;
}

/// The corrupt block has the first `ROW_COUNT` values, and its container `intact_row_count` more.
async fn check_block_is_given_up(intact_row_count: i64) {
    let fixture = start_fixture(None).await;
    let intact_rows = ROW_COUNT..ROW_COUNT + intact_row_count;
    if intact_row_count > 0 {
        fixture.append_rows("intact", intact_rows.clone()).await;
        verify_table(&fixture).await;
    }
    for index in 0..3 {
        flip_byte(&fixture.get_file_path(index), find_block_offset(&fixture, index));
    }
    assert!(!run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success());
    for arguments in [&["cluster", "recover"][..], &["cluster", "recover", "--accept-data-loss"]] {
        let report = run_restow_json(&fixture.cluster, arguments).await;
        assert_eq!(report["max_lost_row_count"], ROW_COUNT, "{report}");
    }

    if intact_row_count > 0 {
        fixture.append_rows("intact", intact_rows.clone()).await;
    }
    fixture.append_rows("later", intact_rows.end..intact_rows.end + 10).await;
    run_restow_json(&fixture.cluster, &["verify", TABLE]).await;
    run_restow_json(&fixture.cluster, &["backup", TABLE, "backup"]).await;
    run_restow_json(&fixture.cluster, &["restore", "restored", "backup"]).await;
    fixture.assert_rows(ROW_COUNT..intact_rows.end + 10).await;
    let query = "SELECT count(*) FROM restored JOIN numbers USING (value)";
    let output = run_restow(&fixture.cluster, &["sql", query, "--format", "csv"]).await;
    assert!(output.stdout.ends_with(format!("\n{}\n", intact_row_count + 10).as_bytes()), "{output:?}");
    let report = run_restow_json(&fixture.cluster, &["cluster", "recover"]).await;
    assert_eq!(report["max_lost_row_count"], 0, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_recovery_gives_up_a_block_that_is_corrupt_on_every_replica() {
    tokio::join!(check_block_is_given_up(0), check_block_is_given_up(100));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_copies_no_deleted_row_and_keeps_the_deletions_that_its_container_holds() {
    let options = ClusterOptions { no_merge: true, ..ClusterOptions::default() };
    let mut fixture =
        Fixture::start_with(options, TableOptions { container_rows: 30_000, ..TableOptions::default() })
            .await;
    fixture.append_rows("sealed", -30_000..0).await;
    let snapshot = fixture.client.wait_for_placement(fixture.key.table).await.unwrap();
    fixture.key.container = snapshot.iter_open_containers().next().unwrap().definition.id;
    let mut upload = fixture.client.open_append(&snapshot, "id", "id").await.unwrap();
    upload.write_block(encode_block(0..ROW_COUNT), Vec::new()).await.unwrap();
    upload.commit(Vec::new()).await.unwrap();
    fixture.append_rows("intact", ROW_COUNT..ROW_COUNT + 100).await;
    let first_kept_id = fixture.key.container.get_first_row_id() + ROW_COUNT + 40;
    let statement = format!("DELETE FROM {TABLE} WHERE _row_id < {first_kept_id}");
    assert_exit_code(&run_restow(&fixture.cluster, &["sql", &statement]).await, 0);
    super::replication::verify_containers(&fixture, 2).await;
    (0..3).for_each(|index| flip_byte(&fixture.get_file_path(index), find_block_offset(&fixture, index)));
    assert!(!run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success());
    run_restow_json(&fixture.cluster, &["cluster", "recover", "--accept-data-loss"]).await;
    assert!(
        fixture
            .client
            .get_table_snapshot(TABLE)
            .await
            .unwrap()
            .get_container(fixture.key.container)
            .is_none()
    );
    fixture.assert_rows(ROW_COUNT + 40..ROW_COUNT + 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_recovery_keeps_a_block_that_one_replica_has_intact() {
    let fixture = start_fixture(None).await;
    for index in 0..2 {
        flip_byte(&fixture.get_file_path(index), find_block_offset(&fixture, index));
    }
    let blocks =
        restow_format::ContainerFile::open_read_only(&fixture.get_file_path(2)).unwrap().list_blocks();
    let request = ReportCorruption { key: fixture.key, block: blocks[0].0 };
    fixture.client.get_pool().call(fixture.cluster.get_nodes()[0].id, &request).await.unwrap();
    let report = run_restow_json(&fixture.cluster, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_eq!(report["groups"], serde_json::json!([]));
    fixture.assert_rows(0..ROW_COUNT).await;
}

/// The first block has a bad sector on each of the three replicas, and the second has 100 rows.
async fn start_with_bad_sectors(repair_delay: Duration) -> Fixture {
    let options = ClusterOptions {
        no_merge: true,
        enable_disk_faults: true,
        repair_delay: Some(repair_delay),
        ..ClusterOptions::default()
    };
    let fixture = start_fixture_with(options).await;
    fixture.append_rows("intact", ROW_COUNT..ROW_COUNT + 100).await;
    verify_table(&fixture).await;
    for index in 0..3 {
        let inode = fixture.get_file_path(index).metadata().unwrap().ino();
        let fault = DiskFault::BadSector { inode, offset: find_block_offset(&fixture, index) };
        fixture.cluster.set_disk_fault(index, Some(fault)).unwrap();
    }
    assert!(!run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success());
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_recovery_gives_up_a_block_whose_every_copy_has_a_bad_sector() {
    let fixture = start_with_bad_sectors(Duration::from_secs(3)).await;
    for arguments in [&["cluster", "recover"][..], &["cluster", "recover", "--accept-data-loss"]] {
        let report = run_restow_json(&fixture.cluster, arguments).await;
        assert_eq!(report["max_lost_row_count"], ROW_COUNT, "{report}");
    }
    fixture.assert_rows(ROW_COUNT..ROW_COUNT + 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_io_errors_end_within_the_repair_delay_is_not_given_up() {
    let fixture = start_with_bad_sectors(Duration::from_secs(3600)).await;
    let request = FindLostBlocks { key: fixture.key, holders: (1..=3).map(NodeId).collect() };
    let config = ClusterConfig::read(&fixture.cluster.get_directory().join("nodes.json")).unwrap();
    let pool =
        Arc::new(ConnectionPool::new(Credentials::for_node(&config, NodeId(1)), &config.cluster.nodes));
    let find_lost_blocks = async || Ok::<_, Error>(pool.call(NodeId(1), &request).await?);
    let error = find_lost_blocks().await.unwrap_err();
    assert!(error.message.contains("give the block up by repeating the command"), "{error}");

    // The holders that are asked first still fail.
    fixture.cluster.set_disk_fault(2, None).unwrap();
    assert!(find_lost_blocks().await.unwrap().is_empty());
    let report = run_restow_json(&fixture.cluster, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_eq!(report["max_lost_row_count"], 0, "{report}");
    fixture.assert_rows(0..ROW_COUNT + 100).await;
}
