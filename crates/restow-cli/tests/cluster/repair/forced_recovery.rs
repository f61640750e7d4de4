use super::*;
use crate::support::{assert_failure, run_restow};

/// Waits until the node at `index` has applied every published version that it holds a replica of.
pub(super) async fn wait_for_replicas(cluster: &ProcessCluster, client: &Client, index: usize) {
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let node = cluster.get_nodes()[index].id;
    for entry in snapshot.containers.iter().filter(|entry| entry.replicas.contains(&node)) {
        let key = snapshot.get_container_key(entry.definition.id);
        wait_until("the replica has caught up", async || {
            client
                .get_replica_status(key, node)
                .await
                .is_ok_and(|status| status.version >= entry.publication.version)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_of_three_nodes_becomes_a_whole_cluster_again() {
    let (mut cluster, client) = start_with_table(3, None).await;
    wait_for_replicas(&cluster, &client, 2).await;
    let recover = ["cluster", "recover", "--lost", "node1,node2"];
    assert_failure(&run_restow(&cluster, &recover).await, 2, "answers, so it is not lost");
    cluster.wipe_node(0).unwrap();
    cluster.wipe_node(1).unwrap();
    assert_failure(&run_restow(&cluster, &["cluster", "recover", "--lost", "node1"]).await, 6, "node2");

    let preview = run_restow_json(&cluster, &recover).await;
    assert_eq!((preview["groups"].as_array().unwrap().len(), &preview["is_applied"]), (8, &false.into()));
    assert_failure(&run_restow(&cluster, &["status", "--timeout", "1s"]).await, 6, "");

    run_restow_json(&cluster, &[&recover[..], &["--accept-data-loss"]].concat()).await;
    assert_values(&cluster, 0..100).await;
    append_values(&client, 100..110).await.unwrap();

    cluster.restart_stopped_nodes().await.unwrap();
    wait_for_full_groups(&cluster, &client, &[0, 1, 2]).await;
    cluster.kill_node(2);
    append_batches(&client, 110..140).await;
    assert_values(&cluster, 0..140).await;
}

/// The earlier records are those of a survivor that is killed after it has forced a group, and before the placement follows.
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_is_repeated_after_its_survivor_restarts_with_the_earlier_placements() {
    let (mut cluster, client) = start_with_table(3, None).await;
    wait_for_replicas(&cluster, &client, 2).await;
    let records = cluster.get_data_directory(2).join("replicas");
    let earlier_records = cluster.get_directory().join("earlier-records");
    (0..2).for_each(|index| cluster.wipe_node(index).unwrap());
    cluster.pause_node(2).unwrap();
    restow_testkit::copy_directory(&records, &earlier_records).unwrap();
    cluster.resume_node(2).unwrap();
    let recover = ["cluster", "recover", "--lost", "node1,node2", "--accept-data-loss"];
    run_restow_json(&cluster, &recover).await;

    cluster.kill_node(2);
    std::fs::remove_dir_all(&records).unwrap();
    std::fs::rename(earlier_records, records).unwrap();
    cluster.spawn_node(2).unwrap();
    wait_until("the survivor answers", async || client.get_status().await[2].status.is_ok()).await;
    run_restow_json(&cluster, &recover).await;
    append_batches(&cluster.create_client(), 100..120).await;
    assert_values(&cluster, 0..120).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_file_without_a_survivor_is_rejected() {
    let (mut cluster, _client) = start_with_table(3, None).await;
    cluster.kill_all_nodes();
    let output = run_restow(&cluster, &["cluster", "recover", "--lost", "node1,node2,node3"]).await;
    assert_failure(&output, 2, "add a surviving node to the file");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_survivor_loses_exactly_the_commits_that_the_preview_names() {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, 60).await;
    append_batches(&client, 0..30).await;
    let replicas = client.get_table_snapshot(TABLE).await.unwrap().containers[0].replicas.clone();
    let [first, second, survivor] = [0, 1, 2].map(|index| replicas[index].0 as usize - 1);
    wait_for_replicas(&cluster, &client, survivor).await;
    // Longer than the survivor takes to store a checkpoint, which makes it apply the commits after its restart.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.kill_node(survivor);
    append_batches(&client, 30..50).await;
    cluster.kill_node(first);
    cluster.wipe_node(second).unwrap();
    cluster.spawn_node(survivor).unwrap();
    cluster.spawn_node(second).unwrap();

    let lost = &cluster.get_nodes()[first].name;
    let recover = ["cluster", "recover", "--lost", lost];
    wait_until("only the container needs force", async || {
        let output = run_restow(&cluster, &[&recover[..], &["--json"]].concat()).await;
        output.status.success() && {
            let groups = &crate::support::parse_json(&output)["groups"];
            groups.as_array().unwrap().len() == 1 && groups[0]["max_lost_row_count"] == 20
        }
    })
    .await;
    let lineage = client.get_table_snapshot(TABLE).await.unwrap().lineage;
    run_restow_json(&cluster, &[&recover[..], &["--accept-data-loss"]].concat()).await;
    assert_values(&cluster, 0..30).await;
    assert_ne!(client.get_table_snapshot(TABLE).await.unwrap().lineage, lineage);
    append_batches(&client, 30..90).await;
    assert_values(&cluster, 0..90).await;
    wait_for_full_groups(&cluster, &client, &Vec::from_iter((0..5).filter(|index| *index != first))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_after_the_loss_of_a_node_recovers_in_one_command_and_loses_nothing() {
    let (mut cluster, client) = start_with_table(3, None).await;
    let version = client.get_table_snapshot(TABLE).await.unwrap().version;
    // The second node stops before the logs can shrink to the two that remain.
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.spawn_node(1).unwrap();
    wait_until("the node answers", async || client.get_status().await[1].status.is_ok()).await;

    let report =
        run_restow_json(&cluster, &["cluster", "recover", "--lost", "node1", "--accept-data-loss"]).await;
    let groups = Vec::from_iter(report["groups"].as_array().unwrap().iter().map(|group| &group["group"]));
    assert_eq!(groups, ["the directory", "the log of table 0"]);
    assert_values(&cluster, 0..100).await;
    assert!(client.get_table_snapshot(TABLE).await.unwrap().version >= version);
    append_batches(&client, 100..140).await;
    assert_values(&cluster, 0..140).await;
}
