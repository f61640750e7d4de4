//! The files of a container give I/O errors, or block their reads, from a start on.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use restow_types::DiskFault;

use super::forced_recovery::wait_for_replicas;
use super::*;
use crate::support::run_restow;

/// Returns a cluster of three nodes whose only container holds the values `0..10`.
async fn start_with_container(repair_delay: Option<Duration>) -> (ProcessCluster, Client) {
    let options = ClusterOptions {
        repair_delay,
        no_merge: true,
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    let cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 0..10).await;
    for index in 0..3 {
        wait_for_replicas(&cluster, &client, index).await;
    }
    (cluster, client)
}

fn get_file_path(cluster: &ProcessCluster, index: usize) -> PathBuf {
    cluster.get_data_directory(index).join("containers/0-0.restow")
}

fn is_file_renamed(cluster: &ProcessCluster, index: usize) -> bool {
    get_file_path(cluster, index).with_added_extension("unreadable-1").exists()
}

fn restart_with_unreadable_files(cluster: &mut ProcessCluster, unreadable_count: usize) {
    cluster.kill_all_nodes();
    for index in 0..unreadable_count {
        let inode = get_file_path(cluster, index).metadata().unwrap().ino();
        cluster.set_disk_fault(index, Some(DiskFault::UnreadableFile { inode })).unwrap();
    }
    (0..3).for_each(|index| cluster.spawn_node(index).unwrap());
}

/// The attempts span several repair delays.
async fn assert_files_stay(cluster: &ProcessCluster, unreadable_count: usize) {
    for index in 0..unreadable_count {
        wait_until("the node has tried to open the file eight times", async || {
            assert!(!is_file_renamed(cluster, index));
            let log = std::fs::read_to_string(cluster.get_log_file(index)).unwrap();
            log.matches("cannot update the replica of container").count() >= 8
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_unreadable_files_are_replaced_from_the_third() {
    let (mut cluster, _) = start_with_container(SHORT_REPAIR_DELAY).await;
    restart_with_unreadable_files(&mut cluster, 2);
    cluster.wait_until_ready().await.unwrap();
    assert!((0..2).all(|index| is_file_renamed(&cluster, index)));
    assert_values(&cluster, 0..10).await;
    assert_replicas_agree(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_files_stay_while_the_third_replica_lacks_a_commit() {
    let (mut cluster, client) = start_with_container(SHORT_REPAIR_DELAY).await;
    let old_file = std::fs::read(get_file_path(&cluster, 2)).unwrap();
    append_batches(&client, 10..20).await;
    cluster.kill_all_nodes();
    std::fs::write(get_file_path(&cluster, 2), old_file).unwrap();
    restart_with_unreadable_files(&mut cluster, 2);
    assert_files_stay(&cluster, 2).await;
    (0..2).for_each(|index| cluster.set_disk_fault(index, None).unwrap());
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_forced_recovery_gives_up_three_unreadable_files() {
    let (mut cluster, client) = start_with_container(SHORT_REPAIR_DELAY).await;
    restart_with_unreadable_files(&mut cluster, 3);
    assert_files_stay(&cluster, 3).await;
    let report = run_restow_json(&cluster, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_eq!(report["max_lost_row_count"], 10, "{report}");
    assert!((0..3).all(|index| is_file_renamed(&cluster, index)));
    assert_values(&cluster, 0..0).await;
    append_batches(&client, 0..20).await;
    assert_values(&cluster, 0..20).await;
}

/// The first node has the only copy of the container, and cannot open it.
async fn start_with_unopened_copy(create_fault: fn(u64) -> DiskFault) -> ProcessCluster {
    let (mut cluster, client) = start_with_container(None).await;
    cluster.kill_all_nodes();
    let inode = get_file_path(&cluster, 0).metadata().unwrap().ino();
    cluster.set_disk_fault(0, Some(create_fault(inode))).unwrap();
    (1..3).for_each(|index| cluster.wipe_node(index).unwrap());
    (0..3).for_each(|index| cluster.spawn_node(index).unwrap());
    wait_until("the nodes answer", async || client.get_status().await.iter().all(|it| it.status.is_ok()))
        .await;
    cluster
}

/// The directory is recovered, and the table's log then waits for the container's only copy.
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_fails_after_a_change_has_an_unknown_outcome() {
    let cluster = start_with_unopened_copy(|inode| DiskFault::UnreadableFile { inode }).await;
    let output =
        run_restow(&cluster, &["cluster", "recover", "--accept-data-loss", "--timeout", "150s"]).await;
    crate::support::assert_failure(&output, 7, "the other groups are recovered");
}

async fn check_recovery_waits_for_the_only_copy(create_fault: fn(u64) -> DiskFault) {
    let cluster = start_with_unopened_copy(create_fault).await;
    let recover = ["cluster", "recover", "--accept-data-loss"];
    let output = run_restow(&cluster, &[&recover[..], &["--timeout", "25s"]].concat()).await;
    assert!(!output.status.success(), "{output:?}");
    cluster.set_disk_fault(0, None).unwrap();
    run_restow_json(&cluster, &recover).await;
    assert_values(&cluster, 0..10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_recovery_waits_for_the_only_copy_of_a_container_to_open() {
    tokio::join!(
        check_recovery_waits_for_the_only_copy(|_| DiskFault::HungRead),
        check_recovery_waits_for_the_only_copy(|inode| DiskFault::UnreadableFile { inode })
    );
}
