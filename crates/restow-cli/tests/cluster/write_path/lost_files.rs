//! Files that lose more than a block. `ready` and a clean `restow verify` mean that the replica survives a restart.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use restow_format::ContainerFile;
use restow_protocol::messages::recovery::{BlockCondition, FetchCorruptBlock};
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_testkit::list_files;
use restow_types::{BlockId, DiskFault, UploadId};

use super::corruption::{ROOT_OFFSETS, ROW_COUNT, flip_byte, read_metadata_offset, start_fixture};
use super::*;
use crate::support::run_restow;

fn truncate_file(path: &Path) {
    std::fs::File::options().write(true).open(path).unwrap().set_len(0).unwrap();
}

async fn wait_for_checkpoint(path: &Path) {
    wait_until("the replica has stored its checkpoint", async || {
        ContainerFile::open_read_only(path)
            .is_ok_and(|it| it.read_checkpoint().is_ok_and(|it| !it.is_empty()))
    })
    .await;
}

async fn verify_until_clean(fixture: &Fixture) {
    wait_until("the verification is clean", async || {
        run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success()
    })
    .await;
}

async fn assert_restart_keeps_rows(fixture: &mut Fixture) {
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.assert_rows(0..ROW_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_file_is_complete_after_a_clean_verification() {
    let mut fixture = start_fixture(None).await;
    let faults: [fn(&Path); 3] =
        [truncate_file, |path| flip_byte(path, 0), |path| std::fs::remove_file(path).unwrap()];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let path = fixture.get_file_path(index);
        inject_fault(&path);
        verify_until_clean(&fixture).await;
        let file = ContainerFile::open_read_only(&path).unwrap();
        let blocks = file.list_blocks();
        assert_eq!(blocks.len(), 1);
        file.get_block(blocks[0].0).unwrap().read_all().unwrap();
    }
    assert_restart_keeps_rows(&mut fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_nodes_restore_their_deleted_container_files_without_a_request() {
    let mut fixture = start_fixture(None).await;
    let paths = [0, 1, 2].map(|index| fixture.get_file_path(index));
    paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    wait_until("the files exist again", async || paths.iter().all(|path| path.exists())).await;
    assert_restart_keeps_rows(&mut fixture).await;
}

#[test]
fn a_write_does_not_hide_the_truncation_of_a_container_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("container");
    let file = ContainerFile::create(&path, Default::default()).unwrap();
    let get_id = |index| BlockId { upload: UploadId { term: 1, sequence: 0 }, index };
    file.store_block(get_id(0), &[1; 100_000]).unwrap();
    let length = path.metadata().unwrap().len();
    assert_eq!(file.is_lost(), Ok(false));
    truncate_file(&path);
    file.store_block(get_id(1), &[2; 100_000]).unwrap();
    assert!(path.metadata().unwrap().len() > length);
    assert_eq!(file.is_lost(), Ok(true));
    file.restore_file().unwrap();
    assert_eq!(file.is_lost(), Ok(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_raft_log_is_complete_after_a_clean_verification() {
    let mut fixture = start_fixture(None).await;
    let faults: [fn(&Path); 3] =
        [truncate_file, |path| flip_byte(path, 600), |path| std::fs::remove_file(path).unwrap()];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let paths = list_files(&fixture.cluster.get_data_directory(index).join("raft/engine"));
        let is_log = |path: &&std::path::PathBuf| path.extension().is_some_and(|it| it == "raftlog");
        paths.iter().filter(is_log).for_each(|path| inject_fault(path));
        assert!(!run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success());
        verify_until_clean(&fixture).await;
    }
    assert_restart_keeps_rows(&mut fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_before_it_has_copied_the_blocks_that_its_file_lost() {
    let options = ClusterOptions { no_merge: true, enable_disk_faults: true, ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with(options, TableOptions::default()).await;
    fixture.append_rows("first", 0..100).await;
    fixture.wait_for_replicas("the append is applied", &[0], |status| status.version.0 == 1).await;
    wait_for_checkpoint(&fixture.get_file_path(0)).await;
    fixture.cluster.kill_node(0);
    let file = ContainerFile::open(&fixture.get_file_path(0)).unwrap();
    file.free_blocks(&[file.list_blocks()[0].0]).unwrap();
    drop(file);
    // No copy can succeed meanwhile.
    fixture.cluster.set_disk_fault(0, Some(DiskFault::Capacity(1 << 20))).unwrap();
    fixture.cluster.spawn_node(0).unwrap();
    let lacks_block = async || {
        let Ok(status) = fixture.client.get_status().await.swap_remove(0).status else { return false };
        assert!(!status.is_ready());
        status.replicas.iter().flat_map(|replica| &replica.problem).any(|it| it.contains("lacks 1 blocks"))
    };
    wait_until("the status names the lost block", lacks_block).await;

    fixture.cluster.set_disk_fault(0, None).unwrap();
    fixture.cluster.wait_until_ready().await.unwrap();
    assert_eq!(fixture.get_replica_status(0).await.unwrap().missing_block_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_metadata_block_is_rewritten_when_the_journal_is_full() {
    let fixture = start_fixture(None).await;
    let index = list_other_nodes(fixture.find_leader().await)[0];
    let path = fixture.get_file_path(index);
    wait_for_checkpoint(&path).await;
    ROOT_OFFSETS.into_iter().for_each(|offset| flip_byte(&path, read_metadata_offset(&path, offset)));
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "large", "large").await.unwrap();
    for row in ROW_COUNT..ROW_COUNT + 300 {
        upload.write_block(encode_block(row..row + 1), Vec::new()).await.unwrap();
    }
    upload.commit(Vec::new()).await.unwrap();
    let is_complete = |status: &ReplicaStatus| status.version.0 == 2 && status.missing_block_count == 0;
    fixture.wait_for_replicas("the replica has every block", &[index], is_complete).await;
    let log = std::fs::read_to_string(fixture.cluster.get_log_file(index)).unwrap();
    assert!(!log.contains("rejecting blocks"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verification_rewrites_a_corrupt_identity() {
    let mut fixture = start_fixture(None).await;
    let path = fixture.cluster.get_data_directory(0).join("identity.json");
    flip_byte(&path, std::fs::read_to_string(&path).unwrap().find("cluster_id").unwrap() as u64 + 20);
    assert!(!run_restow(&fixture.cluster, &["verify", TABLE]).await.status.success());
    assert_restart_keeps_rows(&mut fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verification_reports_the_identity_of_another_node_and_keeps_it() {
    let fixture = start_fixture(None).await;
    let [path, other_path] =
        [0, 1].map(|index| fixture.cluster.get_data_directory(index).join("identity.json"));
    std::fs::copy(&other_path, &path).unwrap();
    let output = run_restow(&fixture.cluster, &["verify", TABLE]).await;
    assert!(!output.status.success() && format!("{output:?}").contains("belongs to the node"), "{output:?}");
    assert_eq!(std::fs::read(path).unwrap(), std::fs::read(other_path).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_every_replica_has_lost_is_corrupt_and_stops_no_repair() {
    let mut fixture = start_fixture(None).await;
    wait_for_checkpoint(&fixture.get_file_path(0)).await;
    fixture.cluster.kill_all_nodes();
    let file = ContainerFile::open(&fixture.get_file_path(0)).unwrap();
    file.free_blocks(&[file.list_blocks()[0].0]).unwrap();
    drop(file);
    [1, 2].into_iter().for_each(|index| std::fs::remove_file(fixture.get_file_path(index)).unwrap());
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    let error = fixture.read_values(&fixture.get_view().await).await.unwrap_err();
    assert_eq!(error.kind, restow_client::ErrorKind::Corruption, "{error}");
    assert_eq!(fixture.append_rows("second", 0..10).await.container, fixture.key.container);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_copy_replaces_the_placeholder_of_a_lost_block() {
    let mut fixture = start_fixture(None).await;
    wait_for_checkpoint(&fixture.get_file_path(0)).await;
    fixture.cluster.kill_node(0);
    let file = ContainerFile::open(&fixture.get_file_path(0)).unwrap();
    let (id, length) = file.list_blocks()[0];
    file.free_blocks(&[id]).unwrap();
    file.store_corrupt_block(id, &vec![0; length as usize], ContainerFile::UNKNOWN_CHECKSUM).unwrap();
    // Otherwise a start would drop it as a torn write.
    file.write_checkpoint(file.read_checkpoint().unwrap()).unwrap();
    drop(file);
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    verify_until_clean(&fixture).await;
    fixture.cluster.kill_node(0);
    ContainerFile::open(&fixture.get_file_path(0)).unwrap().get_block(id).unwrap().read_all().unwrap();
}

/// Otherwise a peer that has applied the commit would store a placeholder, although this copy is intact.
#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_cannot_be_read_is_not_missing_before_its_commit_is_applied() {
    let options = ClusterOptions { node_count: 1, enable_disk_faults: true, ..ClusterOptions::default() };
    let fixture = Fixture::start_with(options, TableOptions::default()).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "id", "id").await.unwrap();
    let block = upload.write_block(encode_block(0..10), Vec::new()).await.unwrap();
    let config = ClusterConfig::read(&fixture.cluster.get_directory().join("nodes.json")).unwrap();
    let node = config.cluster.nodes[0].id;
    let pool = Arc::new(ConnectionPool::new(Credentials::for_node(&config, node), &config.cluster.nodes));
    let request = FetchCorruptBlock { key: fixture.key, block };
    let fetch_condition =
        async || pool.call_with_payload(node, &request, Default::default()).await.map(|it| it.0);
    wait_until("the block is staged", async || matches!(fetch_condition().await, Ok(BlockCondition::Intact)))
        .await;

    let inode = fixture.get_file_path(0).metadata().unwrap().ino();
    fixture.cluster.set_disk_fault(0, Some(DiskFault::UnreadableFile { inode })).unwrap();
    wait_until("the read fails", async || match fetch_condition().await {
        Ok(BlockCondition::Intact) => false,
        result => result.map(|condition| panic!("the block is {condition:?}")).is_err(),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_deletes_the_temporary_files_of_a_killed_node_and_no_others() {
    let mut fixture = start_fixture(None).await;
    fixture.cluster.kill_all_nodes();
    let directory = fixture.cluster.get_data_directory(0);
    let temporary_files =
        [".tmpAb12Cd", "replicas/.tmpAb12Cd", "raft/.tmpAb12Cd", "containers/7-7.restow.tmp"];
    let other_files = [".tmp-notes", "notes.tmp", "containers/7-7.restow.corrupt"];
    for name in temporary_files.iter().chain(&other_files) {
        std::fs::write(directory.join(name), "contents").unwrap();
    }
    assert_restart_keeps_rows(&mut fixture).await;
    assert_eq!(temporary_files.map(|name| directory.join(name).exists()), [false; 4]);
    assert_eq!(other_files.map(|name| directory.join(name).exists()), [true; 3]);
}
