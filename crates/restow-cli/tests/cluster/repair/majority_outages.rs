//! The outages with a majority of the nodes up, which docs/guarantees.md lists. Each test fails while its outage exists.
//! `old_disks` has the wait for observers.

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
    let has_heartbeat = |index| cluster.get_data_directory(index).join("raft/heartbeat").exists();
    wait_until("every disk has a heartbeat", async || (0..5).all(has_heartbeat)).await;
    cluster.kill_all_nodes();
    (0..4).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_append_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an outage with a majority up")]
async fn most_of_five_machines_may_reboot_together_just_after_one_has_died() {
    let (mut cluster, _) = start_with_table(5, None).await;
    cluster.kill_all_nodes();
    for index in 0..4 {
        remove_disk_heartbeat(&cluster, index);
        cluster.spawn_node(index).unwrap();
    }
    assert_append_succeeds(&cluster).await;
}
