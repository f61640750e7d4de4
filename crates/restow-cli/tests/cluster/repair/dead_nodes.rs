use clap::Parser;
use restow_bench::node_failure;
use restow_client::{AppendOptions, TableOptions};
use restow_testkit::faults::{Endpoint, FaultCluster};
use restow_types::DiskFault;

use super::*;
use crate::support::{BINARY, send_http_request};
use crate::values::{create_batch, get_schema};

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_leader_of_the_directory_is_replaced_in_every_group_without_a_request() {
    let (mut cluster, client) = start_with_table(6, SHORT_REPAIR_DELAY).await;
    let mut live: Vec<_> = (0..6).collect();
    let dead = cluster.find_leader(GroupId::Directory).await.unwrap();
    cluster.kill_node(dead);
    live.retain(|index| *index != dead);
    // A status request goes to no leader, so it wakes no group.
    wait_until("five live nodes hold the directory", async || {
        let statuses = client.get_status().await.into_iter().filter_map(|report| report.status.ok());
        statuses
            .flat_map(|status| status.replicas)
            .filter(|replica| replica.group == GroupId::Directory)
            .count()
            == 5
    })
    .await;
    wait_for_full_groups(&cluster, &client, &live).await;
    assert_replicas_agree(&cluster).await;

    // Each repair restores the tolerance of one more failure.
    cluster.kill_node(live.remove(0));
    append_batches(&client, 100..130).await;
    assert_values(&cluster, 0..130).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_returning_node_deletes_moved_replicas_only_once_the_directory_says_so() {
    let (mut cluster, client) = start_with_table(4, SHORT_REPAIR_DELAY).await;
    cluster.kill_node(0);
    let file_count = count_container_files(&cluster, 0);
    assert!(file_count > 0);
    run_restow_json(&cluster, &["cluster", "drain", "node1"]).await;
    wait_for_full_groups(&cluster, &client, &[1, 2, 3]).await;
    append_batches(&client, 100..120).await;

    cluster.kill_all_nodes();
    cluster.spawn_node(0).unwrap();
    wait_until("the node has run alone for a while", async || {
        client.get_status().await[0].status.as_ref().is_ok_and(|status| status.uptime_seconds >= 3)
    })
    .await;
    assert_eq!(count_container_files(&cluster, 0), file_count);

    cluster.restart_stopped_nodes().await.unwrap();
    wait_until("the moved replicas are deleted", async || count_container_files(&cluster, 0) == 0).await;
    assert_values(&cluster, 0..120).await;

    run_restow_json(&cluster, &["cluster", "undrain", "node1"]).await;
    wait_until("balancing has used the node", async || count_container_files(&cluster, 0) >= 3).await;
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3]).await;
    assert_values(&cluster, 0..120).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_to_a_node_that_dies_is_cancelled_and_repeated_elsewhere() {
    let options = ClusterOptions {
        repair_delay: SHORT_REPAIR_DELAY,
        repair_rate: 1.try_into().ok(),
        no_merge: true,
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, u32::MAX.into()).await;
    // About 3 MB in 12 blocks, so that the copy takes a few seconds.
    for start in (0..2_400_000).step_by(200_000) {
        append_values(&client, start..start + 200_000).await.unwrap();
    }
    let first_target = join_node(&mut cluster).await;
    run_restow_json(&cluster, &["cluster", "drain", "node1", "--no-wait"]).await;
    wait_until("the copy has started", async || count_container_files(&cluster, first_target) == 1).await;
    cluster.kill_node(first_target);
    let second_target = join_node(&mut cluster).await;

    assert_eq!(run_restow_json(&cluster, &["cluster", "remove", "node4"]).await["state"], "removed");
    assert_eq!(run_restow_json(&cluster, &["cluster", "remove", "node1"]).await["state"], "removed");
    wait_for_full_groups(&cluster, &client, &[1, 2, second_target]).await;
    assert_replicas_agree(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn benchmark_loses_no_request_with_the_leader_of_the_table_log() {
    let arguments = "node-failure --nodes 5 --targets table-log-leader --rows 100000 --container-rows 20000 \
                     --duration 1s --rate 100 --concurrency 2 --repair-delay 1s --latency-limit 2m \
                     --query-timeout 2m --stall-limit 2m --failure-duration 1s --failure-latency-limit 2m \
                     --restow-binary";
    let options =
        node_failure::Options::parse_from(arguments.split_whitespace().chain([crate::support::BINARY]));
    let report = node_failure::run_benchmark(options).await.unwrap();
    report.check_targets().unwrap();
    let failure = &report.failures[0];
    assert!(failure.container_count > 0 && failure.load.interactive.count > 0, "{failure}");
}

/// Kills the first node, and then restarts or wipes the others.
async fn check_restarts_with_a_dead_node(node_count: usize, repair_delay: Option<Duration>) {
    let (mut cluster, client) = start_with_table(node_count, repair_delay).await;
    cluster.kill_node(0);
    if node_count == 3 {
        wait_until("the logs have shrunk to two replicas", async || {
            let description = client.describe_cluster().await.unwrap();
            description.nodes[0].load.log_count == 0 && description.changes.is_empty()
        })
        .await;
    }
    (1..node_count).for_each(|index| cluster.spawn_node(index).unwrap());
    check_wipe_and_second_failure(&mut cluster, &client).await;
}

/// Wipes the second node while the first is down, restarts the first, and kills the third.
async fn check_wipe_and_second_failure(cluster: &mut ProcessCluster, client: &Client) {
    append_batches(client, 100..130).await;
    cluster.wait_until_ready().await.unwrap();
    cluster.wipe_node(1).unwrap();
    cluster.spawn_node(1).unwrap();
    append_batches(client, 130..160).await;
    assert_values(cluster, 0..160).await;

    // Once the node is ready again, another may fail.
    cluster.restart_stopped_nodes().await.unwrap();
    cluster.kill_node(2);
    append_batches(client, 160..190).await;
    assert_values(cluster, 0..190).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_survive_restarts_after_one_has_died() {
    check_restarts_with_a_dead_node(3, SHORT_REPAIR_DELAY).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_nodes_survive_restarts_while_one_dies() {
    check_restarts_with_a_dead_node(4, None).await;
}

/// After a reboot nothing shows that a disk is current, so the restarted replicas would wait for the dead voter.
async fn check_reboots_after_a_death(node_count: usize) {
    let (mut cluster, client) = start_with_table(node_count, None).await;
    cluster.kill_node(0);
    wait_until("the dead node has left the logs", async || {
        let description = client.describe_cluster().await.unwrap();
        description.nodes[0].load.log_count == 0 && description.changes.is_empty()
    })
    .await;
    cluster.kill_all_nodes();
    for index in 1..node_count {
        cluster.spawn_node(index).unwrap();
    }
    append_batches(&client, 100..130).await;
    assert_values(&cluster, 0..130).await;

    cluster.restart_stopped_nodes().await.unwrap();
    wait_for_full_groups(&cluster, &client, &Vec::from_iter(0..node_count)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_logs_remove_or_replace_a_dead_voter_long_before_the_repair_delay() {
    tokio::join!(check_reboots_after_a_death(5), check_reboots_after_a_death(6));
}

/// The stopped node is still one of each log's four voters when the restarts begin.
#[tokio::test(flavor = "multi_thread")]
async fn four_nodes_survive_a_rolling_restart_and_a_wipe_while_one_is_unresponsive() {
    let (mut cluster, client) = start_with_table(4, None).await;
    cluster.kill_node(0);
    for index in 1..4 {
        cluster.spawn_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    check_wipe_and_second_failure(&mut cluster, &client).await;
}

/// A replica that opens after its log has begun to shrink, or in another run than the directory knows, must not wait
/// for the dead node. Each is a race that few tables meet.
#[tokio::test(flavor = "multi_thread")]
async fn tables_that_are_created_long_after_a_death_work() {
    let (mut cluster, client) = start_with_table(3, SHORT_REPAIR_DELAY).await;
    cluster.kill_node(2);
    wait_until("the node is dead", async || client.describe_cluster().await.unwrap().nodes[2].is_dead).await;
    let create_tables = async {
        for number in 0..150 {
            let options = TableOptions { write_streams: 1, ..TableOptions::default() };
            client.create_table(&format!("table{number}"), get_schema(), options).await.unwrap();
        }
    };
    let restart_survivors = async {
        for round in 1..=6 {
            wait_until("more tables exist", async || client.list_tables().await.unwrap().len() > 20 * round)
                .await;
            cluster.spawn_node(round % 2).unwrap();
        }
    };
    tokio::join!(create_tables, restart_survivors);
    let options = AppendOptions { id: "first".to_owned(), routing_key: None };
    client.append_reader("table149", std::iter::once(Ok(create_batch(0..10))), &options).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_node_is_not_ready_before_it_votes() {
    let (cluster, client) = start_with_table(3, SHORT_REPAIR_DELAY).await;
    let count_logs = async || {
        let description = client.describe_cluster().await.unwrap();
        description.changes.is_empty().then_some(description.nodes[2].load.log_count)
    };
    cluster.pause_node(2).unwrap();
    wait_until("the logs have shrunk", async || count_logs().await == Some(0)).await;
    cluster.resume_node(2).unwrap();
    wait_until("the node is ready", async || {
        client.get_status().await[2].status.as_ref().is_ok_and(|status| status.is_ready())
    })
    .await;
    // Only the resumed node's vote can now replace that of the paused one.
    cluster.pause_node(0).unwrap();
    append_batches(&client, 100..130).await;
    assert_values(&cluster, 0..130).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_off_while_the_logs_shrink_fails_its_readiness_probe() {
    let options = ClusterOptions { repair_delay: SHORT_REPAIR_DELAY, ..ClusterOptions::default() };
    let cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let client = cluster.processes.create_client();
    let address = &cluster.processes.get_nodes()[2].address;
    let is_ready =
        async || send_http_request(address, "/health/ready", None).await.starts_with("HTTP/1.1 200");
    wait_until("the node is ready", is_ready).await;
    (0..2).for_each(|index| cluster.network.separate_endpoints(Endpoint::Node(index), Endpoint::Node(2)));
    wait_until("the logs have shrunk", async || {
        client.describe_cluster().await.is_ok_and(|description| description.nodes[2].load.log_count == 0)
    })
    .await;
    let response = send_http_request(address, "/health/ready", None).await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
    cluster.network.heal_partitions();
    wait_until("the node is ready again", is_ready).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_falls_behind_on_a_full_disk_is_reported_and_moved() {
    let options = ClusterOptions {
        repair_delay: SHORT_REPAIR_DELAY,
        enable_disk_faults: true,
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, u32::MAX.into()).await;
    append_batches(&client, 0..20).await;
    cluster.set_disk_fault(1, Some(DiskFault::Capacity(1 << 20))).unwrap();
    append_batches(&client, 20..40).await;
    wait_until("the status names the replica", async || {
        let node = &run_restow_json(&cluster, &["status"]).await["nodes"][1];
        assert_eq!(node["state"], "degraded");
        node["problems"].to_string().contains("does not keep up")
    })
    .await;

    let new_node = join_node(&mut cluster).await;
    wait_until("the replica has moved", async || {
        count_container_files(&cluster, 1) == 0 && count_container_files(&cluster, new_node) == 1
    })
    .await;
    assert_replicas_agree(&cluster).await;
    cluster.kill_node(0);
    append_batches(&client, 40..60).await;
    assert_values(&cluster, 0..60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_a_dead_joined_node_although_the_founders_answer_late() {
    let (mut cluster, _) = start_with_table(3, None).await;
    let joined = join_node(&mut cluster).await;
    cluster.kill_node(joined);
    let mut node_count = 0;
    wait_until("the founders answer a new client", async || {
        let client = Client::connect(cluster.get_cluster_file()).await.unwrap();
        (0..3).for_each(|index| cluster.pause_node(index).unwrap());
        let (reports, ()) = tokio::join!(client.get_status(), async {
            // Longer than a refresh of the topology waits.
            tokio::time::sleep(Duration::from_millis(650)).await;
            (0..3).for_each(|index| cluster.resume_node(index).unwrap());
        });
        node_count = reports.len();
        reports[..3].iter().all(|report| report.status.is_ok())
    })
    .await;
    assert_eq!(node_count, 4);
}
