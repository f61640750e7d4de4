//! A node or client with a long round trip still tells live nodes from dead ones, and finds joined ones.

use std::process::Stdio;

use restow_client::ClusterFile;
use restow_testkit::faults::FaultCluster;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::*;
use crate::support::{BINARY, send_http_request};

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_with_slow_links_counts_only_the_stopped_node_as_dead() {
    let options =
        ClusterOptions { node_count: 5, repair_delay: SHORT_REPAIR_DELAY, ..ClusterOptions::default() };
    let mut cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let client = cluster.processes.create_client();
    (0..5).for_each(|index| cluster.network.delay_responses(index, Duration::from_millis(310)));
    // Longer than the repair delay, so that any false verdict precedes the true one.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.processes.kill_node(4);
    wait_until("only the stopped node is dead", async || {
        let nodes = client.describe_cluster().await.unwrap().nodes;
        nodes.iter().all(|node| node.is_dead == (node.info.id == NodeId(5)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_with_a_slow_link_learns_of_a_joined_node() {
    let mut cluster = FaultCluster::start(BINARY.as_ref(), ClusterOptions::default(), &[]).await.unwrap();
    let client = cluster.processes.create_client();
    cluster.add_node().await.unwrap();
    cluster.processes.wait_until_ready().await.unwrap();
    (0..4).for_each(|index| cluster.network.delay_responses(index, Duration::from_millis(510)));
    wait_until("the client knows the joined node", async || {
        client.get_pool().refresh_topology().await;
        client.get_pool().list_nodes().len() == 4
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_minority_of_the_nodes_counts_as_dead() {
    let options =
        ClusterOptions { node_count: 5, repair_delay: SHORT_REPAIR_DELAY, ..ClusterOptions::default() };
    let cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let client = cluster.processes.create_client();
    let leader = cluster.processes.find_leader(GroupId::Directory).await.unwrap_or_default();
    let slow_indexes = [(leader + 1) % 5, (leader + 2) % 5];
    slow_indexes.iter().for_each(|index| cluster.network.delay_responses(*index, Duration::from_millis(400)));
    wait_until("the slow nodes count as dead", async || {
        let nodes = client.describe_cluster().await.unwrap().nodes;
        nodes.iter().enumerate().all(|(index, node)| node.is_dead == slow_indexes.contains(&index))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_running_node_that_counts_as_dead() {
    let options =
        ClusterOptions { node_count: 5, repair_delay: SHORT_REPAIR_DELAY, ..ClusterOptions::default() };
    let cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let slow_index = (cluster.processes.find_leader(GroupId::Directory).await.unwrap_or_default() + 1) % 5;
    cluster.network.delay_responses(slow_index, Duration::from_millis(350));
    wait_until("the status reports the slow node", async || {
        let status = run_restow_json(&cluster.processes, &["status"]).await;
        status["is_healthy"] == false && status["nodes"][slow_index].to_string().contains("counts it as dead")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_and_the_console_name_a_late_node_before_it_counts_as_dead() {
    let repair_delay = Some(Duration::from_secs(3600));
    let options = ClusterOptions { node_count: 5, repair_delay, ..ClusterOptions::default() };
    let cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let slow_index = (cluster.processes.find_leader(GroupId::Directory).await.unwrap_or_default() + 1) % 5;
    cluster.network.delay_responses(slow_index, Duration::from_millis(350));
    let mut command = tokio::process::Command::from(cluster.processes.create_command());
    command.args(["gateway", "--flight-port", "0", "--http-port", "0", "--no-organize"]);
    let mut gateway = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(gateway.stdout.take().unwrap()).lines();
    lines.next_line().await.unwrap();
    let console_line = lines.next_line().await.unwrap().unwrap();
    let address = console_line.rsplit_once("//").unwrap().1.trim_end_matches('/');
    let token = ClusterFile::read(&cluster.processes.get_cluster_file()).unwrap().token;
    let expected_problem = "new replicas avoid it";
    wait_until("the status reports the late node", async || {
        let status = run_restow_json(&cluster.processes, &["status"]).await;
        status["is_healthy"] == false && status["nodes"][slow_index].to_string().contains(expected_problem)
    })
    .await;
    wait_until("the console reports the late node", async || {
        send_http_request(address, "/api/status", Some(&token)).await.contains(expected_problem)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_ready_with_a_container_in_one_rack_while_the_only_other_rack_is_down() {
    let repair_delay = Some(Duration::from_secs(3600));
    let options = ClusterOptions { node_count: 5, repair_delay, ..ClusterOptions::default() };
    let mut cluster = restow_testkit::ProcessCluster::create(BINARY, options).unwrap();
    let path = cluster.get_directory().join("nodes.json");
    let mut config = restow_protocol::ClusterConfig::read(&path).unwrap();
    for (node, rack) in config.cluster.nodes.iter_mut().zip(["a", "a", "a", "a", "b"]) {
        node.rack = Some(rack.to_owned());
    }
    restow_protocol::write_private_json_file(&path, &config).unwrap();
    cluster.start_nodes().await.unwrap();
    cluster.kill_node(4);
    let client = cluster.create_client();
    crate::values::create_table(&client, 1000).await;
    crate::values::append_batches(&client, 0..10).await;
    let snapshot = client.get_table_snapshot(crate::values::TABLE).await.unwrap();
    assert!(!snapshot.containers[0].replicas.contains(&cluster.get_nodes()[4].id));
    wait_until("the running nodes are ready", async || {
        let status = run_restow_json(&cluster, &["status"]).await;
        status["is_healthy"] == false && (0..4).all(|index| status["nodes"][index]["state"] == "ready")
    })
    .await;
}
