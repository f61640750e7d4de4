//! What a later release has stored is reported with both versions, and is never skipped or deleted.

use std::sync::Arc;

use bytes::Bytes;
use restow_consensus::{Consensus, ConsensusConfig, GroupOptions, LogPosition, MessageSender, StateMachine};
use restow_format::ContainerFile;
use restow_types::{ContainerId, ContainerKey, GroupId, NodeId, Result, TableId};

use super::*;
use crate::values::{append_batches, assert_values, create_table};

const BOTH_VERSIONS: &str = "format version 5, and this program reads up to version 4";

async fn start_stopped_node() -> ProcessCluster {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 1, ..Default::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 100).await;
    append_batches(&client, 0..10).await;
    cluster.kill_node(0);
    cluster
}

async fn assert_node_stops(cluster: &mut ProcessCluster, expected_message: &str) {
    std::fs::remove_file(cluster.get_log_file(0)).unwrap();
    cluster.spawn_node(0).unwrap();
    wait_until("the node stops", async || !cluster.reap_exited_nodes().is_empty()).await;
    let log = cluster.read_log_tail(0);
    assert!(log.contains(expected_message), "expected {expected_message:?} in: {log}");
}

/// Gives the file contents that only a later release could parse and checksum. Returns the earlier contents.
fn write_later_json(path: &Path, version: u32) -> Vec<u8> {
    let original = std::fs::read(path).unwrap();
    std::fs::write(path, format!(r#"{{"format_version": {version}, "contents": {{"new": []}}}}"#)).unwrap();
    original
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_json_file_stops_the_node() {
    let mut cluster = start_stopped_node().await;
    for name in ["identity.json", "raft/disk.json", "replicas/table-0-log.json"] {
        let path = cluster.get_data_directory(0).join(name);
        let original = write_later_json(&path, 5);
        assert_node_stops(&mut cluster, BOTH_VERSIONS).await;
        std::fs::write(path, original).unwrap();
    }
    cluster.restart_stopped_nodes().await.unwrap();
    assert_values(&cluster, 0..10).await;
}

/// Stands in for the node of a later release.
struct LaterRelease;

impl MessageSender for LaterRelease {
    fn send_message(&self, _: NodeId, _: Bytes) {}
}

impl StateMachine for LaterRelease {
    type Output = ();

    fn apply(&mut self, _: LogPosition, _: &[u8]) {}

    fn create_snapshot(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore_snapshot(&mut self, _: LogPosition, _: &[u8]) -> Result<()> {
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_or_unknown_command_stops_the_node_at_every_start() {
    let container = GroupId::Container(ContainerKey { table: TableId(0), container: ContainerId(0) });
    for (group, command, expected_message) in [
        (GroupId::Table(TableId(0)), &[0x80, 0, 5, 0], BOTH_VERSIONS),
        (container, &[0x80, 0, 2, 99], "the container's command is not valid in format version 2"),
    ] {
        let mut cluster = start_stopped_node().await;
        let config = ConsensusConfig::new(NodeId(1), cluster.get_data_directory(0).join("raft"));
        let consensus = Consensus::start(config, Arc::new(LaterRelease)).unwrap();
        let replica =
            consensus.open_group(GroupOptions::new(group, vec![NodeId(1)]), LaterRelease).await.unwrap();
        wait_until("the command commits", async || replica.propose(&command[..]).await.is_ok()).await;
        consensus.shut_down();
        for _ in 0..2 {
            assert_node_stops(&mut cluster, expected_message).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_or_export_is_rejected() {
    let fixture = Fixture::extract(1);
    let cluster = start_cluster_with(ClusterOptions { node_count: 1, ..Default::default() }).await;
    write_later_json(&fixture.get_path("backup/indexed/backup.json"), 4);
    let output = run_restow(&cluster, &["restore", "t", &fixture.get_argument("backup/indexed")]).await;
    assert_failure(&output, 2, "format version 4, and this program reads up to version 3");

    let file = ContainerFile::create(&fixture.get_path("later.restow"), Default::default()).unwrap();
    file.write_checkpoint("restow export 4\n".into()).unwrap();
    let output = run_restow(&cluster, &["import", "t", &fixture.get_argument("later.restow")]).await;
    assert_failure(&output, 2, "format version 4, and this program reads up to version 3");
}
