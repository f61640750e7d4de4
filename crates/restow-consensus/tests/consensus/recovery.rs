use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use restow_consensus::{GroupOptions, LogPosition, NonVotingReason};
use restow_test_files::copy_directory;
use restow_types::NodeId;

use crate::cluster::{Cluster, GROUP, MemoryWitness, wait_for, wait_until};

fn get_log_file(cluster: &Cluster, node: u32) -> PathBuf {
    let paths =
        fs::read_dir(cluster.get_path(node).join("engine")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "raftlog")).max().unwrap()
}

/// Flips a bit of the stored `command`.
fn corrupt_command(cluster: &Cluster, node: u32, command: &str) {
    let path = get_log_file(cluster, node);
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(command.len()).position(|window| window == command.as_bytes()).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Commits on nodes 0 and 1 while node 2 lags, applies `corrupt_disk` to node 1, and isolates node 0.
async fn check_commit_survives(corrupt_disk: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::start(3).await;
    cluster.commit("first").await;
    cluster.stop_node(1);
    copy_directory(&cluster.get_path(1), &cluster.get_path("backup")).unwrap();
    let restarted = cluster.start_node(1).await;
    restarted.read_commands().await;
    cluster.isolate_nodes([2]);
    cluster.commit("second").await;
    cluster.stop_node(1);
    corrupt_disk(&cluster);
    cluster.isolate_nodes([0]);
    let corrupt = cluster.start_node(1).await;

    let expected = Some(NonVotingReason::AwaitingPeers { missing: vec![NodeId(0)] });
    wait_until("node 2 reports its state", || corrupt.group.get_status().non_voting_reason == expected).await;
    assert!(cluster.replicas[&2].group.wait_for_read_barrier().await.is_err());
    let error = corrupt.group.wait_for_read_barrier().await.unwrap_err();
    assert!(error.to_string().contains("no answer from nodes [0]"), "{error}");

    cluster.isolate_nodes([]);
    for replica in cluster.replicas.values() {
        assert_eq!(replica.read_commands().await, ["first", "second"]);
    }
}

#[tokio::test]
async fn wiped_replica_and_lagging_replica_never_serve_a_state_without_a_commit() {
    check_commit_survives(|cluster| fs::remove_dir_all(cluster.get_path(1)).unwrap()).await;
}

#[tokio::test]
async fn rolled_back_replica_and_lagging_replica_never_serve_a_state_without_a_commit() {
    check_commit_survives(|cluster| {
        copy_directory(&cluster.get_path("backup"), &cluster.get_path(1)).unwrap();
    })
    .await;
}

#[tokio::test]
async fn corrupt_replica_and_lagging_replica_never_serve_a_state_without_a_commit() {
    check_commit_survives(|cluster| corrupt_command(cluster, 1, "second")).await;
}

#[tokio::test]
async fn untrusted_empty_replicas_bootstrap_once_all_have_answered() {
    let mut cluster = Cluster::new(3);
    for node in 0..3 {
        cluster.start_node(node).await;
    }
    cluster.commit("a").await;
    assert_eq!(cluster.replicas[&2].read_commands().await, ["a"]);
}

#[tokio::test]
async fn cold_start_of_four_out_of_five_recovers_a_commit_that_two_of_them_hold() {
    let mut cluster = Cluster::start(5).await;
    cluster.commit("a").await;
    for replica in cluster.replicas.values() {
        replica.read_commands().await;
        replica.group.store_checkpoint().await.unwrap();
    }
    cluster.isolate_nodes([0, 1]);
    cluster.commit("b").await;
    (0..5).for_each(|node| cluster.stop_node(node));
    cluster.isolate_nodes([]);
    for node in 0..4 {
        cluster.start_node(node).await;
    }
    assert_eq!(cluster.replicas[&0].read_commands().await, ["a", "b"]);
}

#[tokio::test]
async fn sole_replica_recovers_from_a_torn_write() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit("a").await;
    cluster.stop_node(0);
    let path = get_log_file(&cluster, 0);
    let bytes = fs::read(&path).unwrap();
    fs::write(path, [&bytes[..], &bytes[40..70]].concat()).unwrap();
    assert_eq!(cluster.start_node(0).await.read_commands().await, ["a"]);
}

#[tokio::test]
async fn sole_replica_that_lost_synced_records_stays_unavailable_across_restarts() {
    let mut cluster = Cluster::start(1).await;
    for command in ["first", "second", "third"] {
        cluster.commit(command).await;
    }
    cluster.stop_node(0);
    corrupt_command(&cluster, 0, "second");
    for _ in 0..2 {
        let group = cluster.start_node(0).await.group;
        assert_eq!(
            group.get_status().non_voting_reason,
            Some(NonVotingReason::MajorityCorrupt { corrupt: vec![NodeId(0)] })
        );
        assert!(group.propose("fourth").await.unwrap_err().to_string().contains("lost synced log records"));
        cluster.stop_node(0);
    }
}

#[tokio::test]
async fn no_flipped_byte_makes_a_sole_replica_lose_a_commit_silently() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit("first").await;
    cluster.commit("second").await;
    cluster.stop_node(0);
    copy_directory(&cluster.get_path(0), &cluster.get_path("backup")).unwrap();
    let path = get_log_file(&cluster, 0);
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        copy_directory(&cluster.get_path("backup"), &cluster.get_path(0)).unwrap();
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        fs::write(&path, bytes).unwrap();
        let replica = cluster.start_node(0).await;
        if !matches!(
            replica.group.get_status().non_voting_reason,
            Some(NonVotingReason::MajorityCorrupt { .. })
        ) {
            assert_eq!(replica.read_commands().await, ["first", "second"], "offset {offset}");
        }
        cluster.stop_node(0);
    }
}

#[tokio::test]
async fn replica_with_an_unreadable_log_rebuilds_from_its_peers() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit("a").await;
    cluster.stop_node(2);
    let path = get_log_file(&cluster, 2);
    fs::write(&path, [0x55; 100]).unwrap();
    fs::write(path.with_file_name("0000000000000002.raftlog"), [0x55; 100]).unwrap();
    assert_eq!(cluster.start_node(2).await.read_commands().await, ["a"]);
    assert!(cluster.get_path(2).join("corrupt").exists());
}

/// Commits `command` and publishes it, as an embedder does before it acknowledges.
async fn publish_command(cluster: &Cluster, command: &'static str) -> LogPosition {
    cluster.commit(command).await;
    wait_for("a position is published", async || {
        let group = &cluster.replicas[&cluster.wait_for_leader().await].group;
        let position = group.wait_for_read_barrier().await.ok()?;
        let mut record = cluster.witness.as_ref()?.0.lock();
        group.observe_fence(record.fence_term);
        record.publish_position(position).then_some(position)
    })
    .await
}

/// Returns a cluster in which node 2 has "first" and lacks "second", node 1 is wiped and node 0 is stopped.
async fn lose_second_commit(is_published: bool) -> Cluster {
    let mut cluster = Cluster::start_with_witness(3, Some(Arc::new(MemoryWitness::default()))).await;
    publish_command(&cluster, "first").await;
    cluster.replicas[&2].read_commands().await;
    cluster.isolate_nodes([2]);
    cluster.move_leader(0).await;
    if is_published {
        publish_command(&cluster, "second").await;
    } else {
        cluster.commit("second").await;
    }
    cluster.replicas[&0].group.store_checkpoint().await.unwrap();
    cluster.stop_node(0);
    cluster.stop_node(1);
    fs::remove_dir_all(cluster.get_path(1)).unwrap();
    cluster.isolate_nodes([]);
    cluster.start_node(1).await;
    cluster
}

#[tokio::test]
async fn witness_lets_two_survivors_proceed_and_the_third_drops_its_unpublished_commit() {
    let mut cluster = lose_second_commit(false).await;
    publish_command(&cluster, "third").await;
    let returned = cluster.start_node(0).await;
    assert_eq!(returned.read_commands().await, ["first", "third"]);
}

#[tokio::test]
async fn witness_blocks_survivors_that_lack_a_published_commit() {
    let mut cluster = lose_second_commit(true).await;
    let min_log_position = cluster.witness.as_ref().unwrap().0.lock().published;
    let expected = Some(NonVotingReason::CatchingUp { min_log_position });
    wait_until("the replica is fenced", || {
        cluster.replicas[&1].group.get_status().non_voting_reason == expected
    })
    .await;
    assert!(cluster.replicas[&2].group.wait_for_read_barrier().await.is_err());
    cluster.start_node(0).await;
    assert_eq!(cluster.replicas[&2].read_commands().await, ["first", "second"]);
}

#[tokio::test]
async fn forced_recovery_keeps_one_survivor_and_replaces_the_state_of_returning_replicas() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit("kept").await;
    let survivor = cluster.replicas[&2].clone();
    survivor.read_commands().await;
    let rejection = survivor.group.preview_forced_recovery().await.unwrap_err();
    assert!(rejection.message.contains("leads it"), "{rejection}");
    cluster.isolate_nodes([2]);
    cluster.commit("lost").await;
    for node in 0..2 {
        cluster.replicas[&node].read_commands().await;
        cluster.replicas[&node].group.store_checkpoint().await.unwrap();
    }
    (0..2).for_each(|node| cluster.stop_node(node));

    let last =
        wait_for("the preview succeeds", async || survivor.group.preview_forced_recovery().await.ok()).await;
    assert!(survivor.group.force_recovery(LogPosition::default(), Default::default()).await.is_err());
    survivor.group.force_recovery(last, "marker".into()).await.unwrap();
    cluster.isolate_nodes([]);
    cluster.commit("new").await;
    for node in 0..2 {
        let returned = cluster.start_node(node).await;
        assert_eq!(returned.read_commands().await, ["kept", "marker", "new"]);
        assert!(returned.group.get_status().membership.learners.contains(&NodeId(node)));
    }
}

#[tokio::test]
async fn a_log_that_is_told_of_a_lost_commit_stops_even_after_a_checkpoint() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit("first").await;
    let group = cluster.replicas[&0].group.clone();
    group.store_checkpoint().await.unwrap();
    let kept_position = group.wait_for_read_barrier().await.unwrap();
    copy_directory(&cluster.get_path(0), &cluster.get_path("backup")).unwrap();
    cluster.commit("lost").await;
    let lost_position = group.wait_for_read_barrier().await.unwrap();

    for position in [kept_position, lost_position] {
        cluster.stop_node(0);
        fs::remove_dir_all(cluster.get_path(0)).unwrap();
        copy_directory(&cluster.get_path("backup"), &cluster.get_path(0)).unwrap();
        let options = GroupOptions { needs_incarnation: true, ..cluster.get_options(GROUP) };
        let group = cluster.start_node_with(0, options).await.group;
        let reason = NonVotingReason::AwaitingIncarnation {
            last: kept_position,
            replicas: vec![NodeId(0)],
            voter_sets: vec![[NodeId(0)].into()],
        };
        wait_until("the log waits", || group.get_status().non_voting_reason.as_ref() == Some(&reason)).await;
        group.report_observation(position);
        group.confirm_incarnation();
        if position == kept_position {
            cluster.commit("second").await;
        } else {
            group.propose("second").await.unwrap_err();
            let reason = NonVotingReason::CatchingUp { min_log_position: lost_position };
            wait_until("the log stops", || group.get_status().non_voting_reason.as_ref() == Some(&reason))
                .await;
        }
    }
}

/// The newer history has an entry of a later term at that index, and both have a checkpoint and a restart after it.
#[tokio::test]
async fn a_replica_that_returns_with_a_lost_commit_stops_its_group_even_after_checkpoints() {
    let mut cluster = Cluster::start(5).await;
    cluster.commit("first").await;
    for node in 0..4 {
        cluster.replicas[&node].read_commands().await;
        cluster.replicas[&node].group.store_checkpoint().await.unwrap();
        copy_directory(&cluster.get_path(node), &cluster.get_path(format!("backup{node}"))).unwrap();
    }
    cluster.commit("lost").await;
    let lost_commands = cluster.replicas[&4].read_commands().await;
    cluster.replicas[&4].group.store_checkpoint().await.unwrap();
    (0..5).for_each(|node| cluster.stop_node(node));
    for node in 0..4 {
        fs::remove_dir_all(cluster.get_path(node)).unwrap();
        fs::rename(cluster.get_path(format!("backup{node}")), cluster.get_path(node)).unwrap();
    }
    for command in ["second", "third"] {
        for node in 0..4 {
            cluster.start_node(node).await;
        }
        cluster.commit(command).await;
        for node in 0..4 {
            cluster.replicas[&node].read_commands().await;
            cluster.replicas[&node].group.store_checkpoint().await.unwrap();
        }
        (0..4).for_each(|node| cluster.stop_node(node));
    }
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    let is_stopped = |node| {
        cluster.replicas[&node].group.get_status().non_voting_reason == Some(NonVotingReason::Diverged)
    };
    wait_until("every replica stops", || (0..5).all(is_stopped)).await;
    assert_eq!(cluster.replicas[&4].list.0.lock().commands, lost_commands);
}
