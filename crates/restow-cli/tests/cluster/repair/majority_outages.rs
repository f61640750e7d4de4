//! The outages with a majority of the nodes up, which docs/guarantees.md lists. Each test fails while its outage exists.
//! `old_disks` has the wait for observers.

use super::scenario::Scenario;
use super::*;

async fn assert_append_succeeds(cluster: &ProcessCluster) {
    let client = cluster.create_client().with_timeout(Duration::from_secs(8));
    let result = append_values(&client, 100..110).await;
    assert!(result.is_ok(), "an outage with a majority up: {result:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn one_of_three_nodes_may_restart_just_after_another_has_died() {
    let (mut cluster, _) = start_with_table(3, None).await;
    [1, 2].into_iter().for_each(|index| cluster.pause_node(index).unwrap());
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    cluster.spawn_node(1).unwrap();
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn one_of_three_nodes_may_die_just_before_another_returns() {
    let (mut cluster, client) = start_with_table(3, None).await;
    cluster.kill_node(2);
    wait_until("the logs have shrunk", async || {
        client
            .describe_cluster()
            .await
            .is_ok_and(|it| it.changes.is_empty() && it.nodes[2].load.log_count == 0)
    })
    .await;
    cluster.kill_node(0);
    cluster.spawn_node(2).unwrap();
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn one_of_five_nodes_may_restart_while_two_are_down() {
    let (mut cluster, _) = start_with_table(5, None).await;
    (2..5).for_each(|index| cluster.kill_node(index));
    cluster.spawn_node(2).unwrap();
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn most_of_five_nodes_may_restart_together_while_one_is_down() {
    let (mut cluster, _) = start_with_table(5, None).await;
    wait_for_log_markers(&cluster, &[0, 1, 2, 3, 4]).await;
    cluster.kill_all_processes();
    (0..4).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn most_of_five_machines_may_reboot_together_just_after_one_has_died() {
    let (mut cluster, _) = start_with_table(5, None).await;
    cluster.kill_all_nodes();
    for index in 0..4 {
        cluster.spawn_node(index).unwrap();
    }
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_directory_may_reboot_while_half_of_all_nodes_are_down() {
    let (mut cluster, client) = start_with_table(10, Some(Duration::from_secs(3600))).await;
    let replicas = client.get_pool().get_directory_replicas();
    cluster.kill_all_nodes();
    replicas.iter().for_each(|node| cluster.spawn_node(node.0 as usize - 1).unwrap());
    wait_until("the directory has continued", async || client.describe_cluster().await.is_ok()).await;
    cluster.restart_stopped_nodes().await.unwrap();
    assert_values(&cluster, 0..100).await;
    assert!((0..10).all(|index| !cluster.get_data_directory(index).join("quarantine").exists()));
}

/// Stops three nodes of the directory that have no replica of a table's log, and restarts all nodes of that log.
async fn check_restart_without_directory(kill_node: fn(&mut ProcessCluster, usize)) {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    let mut log_nodes = scenario.list_log_holders().await;
    while !(5..8).all(|index| log_nodes.contains(&index)) {
        scenario.client.drop_table(TABLE).await.unwrap();
        scenario.table = create_table(&scenario.client, 1000).await;
        log_nodes = scenario.list_log_holders().await;
    }
    let Scenario { mut cluster, client, table, .. } = scenario;
    append_batches(&client, 0..10).await;
    cluster.wait_until_ready().await.unwrap();
    wait_for_log_markers(&cluster, &log_nodes).await;
    (0..8).for_each(|index| kill_node(&mut cluster, index));
    log_nodes.into_iter().for_each(|index| cluster.spawn_node(index).unwrap());
    let result = client.with_timeout(Duration::from_secs(15)).refresh_table_snapshot(table).await;
    assert_eq!(result.expect("an outage with a majority up").get_row_count(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_nodes_of_a_table_log_may_restart_while_the_directory_is_unavailable() {
    check_restart_without_directory(ProcessCluster::kill_node).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn the_machines_of_a_table_log_may_reboot_while_the_directory_is_unavailable() {
    check_restart_without_directory(ProcessCluster::kill_machine).await;
}
