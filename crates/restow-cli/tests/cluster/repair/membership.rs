use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use restow_client::{Operation, ReorganizeOptions, ScanOptions};
use restow_scan::{ScanOutput, ScanPlan};
use restow_types::ColumnId;

use super::*;
use crate::support::{assert_exit_code, assert_failure, run_restow};
use crate::values::get_schema;

async fn replace_founders(cluster: &mut ProcessCluster) {
    for name in ["node1", "node2", "node3"] {
        join_node(cluster).await;
        run_restow_json(cluster, &["cluster", "remove", name]).await;
    }
    wait_until("the founders have deleted their replicas", async || {
        (0..3).all(|index| count_container_files(cluster, index) == 0)
    })
    .await;
}

async fn restart_all_with_one_empty_node_first(cluster: &mut ProcessCluster, index: usize) {
    cluster.kill_all_nodes();
    cluster.wipe_node(index).unwrap();
    cluster.spawn_node(index).unwrap();
    let client = cluster.create_client();
    wait_until("the node has run alone for a second", async || {
        client.get_status().await[index].status.as_ref().is_ok_and(|status| status.uptime_seconds >= 1)
    })
    .await;
    cluster.restart_stopped_nodes().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_while_every_node_is_replaced() {
    let (mut cluster, client) = start_with_table(3, None).await;
    // This one knows only the founders, and sends nothing until they hold no replica.
    let idle_client = cluster.create_client();
    idle_client.get_table_snapshot(TABLE).await.unwrap();
    let is_done = AtomicBool::new(false);
    let append = async {
        let mut end = 100;
        while !is_done.load(Ordering::SeqCst) {
            append_values(&client, end..end + 2).await.unwrap();
            end += 2;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        end
    };
    let (end, ()) = tokio::join!(append, async {
        replace_founders(&mut cluster).await;
        is_done.store(true, Ordering::SeqCst);
    });
    append_batches(&idle_client, end..end + 10).await;
    assert_values(&cluster, 0..end + 10).await;

    // A founder whose disk is empty must not create a second directory.
    restart_all_with_one_empty_node_first(&mut cluster, 0).await;
    // The directory needs this replica's answer, and only the peers know that it has one.
    restart_all_with_one_empty_node_first(&mut cluster, 4).await;
    (0..3).for_each(|index| cluster.kill_node(index));
    append_batches(&client, end + 10..end + 40).await;
    assert_values(&cluster, 0..end + 40).await;
    wait_for_full_groups(&cluster, &client, &[3, 4, 5]).await;
    assert_replicas_agree(&cluster).await;
    assert_eq!(run_restow_json(&cluster, &["status"]).await["is_healthy"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verification_follows_a_moved_replica() {
    let (mut cluster, client) = start_with_table(3, None).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    join_node(&mut cluster).await;
    run_restow_json(&cluster, &["cluster", "drain", "node1", "--timeout", "120s"]).await;
    wait_for_full_groups(&cluster, &client, &[1, 2, 3]).await;
    cluster.kill_node(0);
    let results = client.verify_container(&snapshot, snapshot.containers[0].definition.id).await.unwrap();
    let intact_count = results.iter().flat_map(|(_, it)| it).filter(|it| it.problems.is_empty()).count();
    assert_eq!(intact_count, 3, "{results:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_client_outlives_every_node_that_it_has_used() {
    let (mut cluster, _) = start_with_table(3, None).await;
    let options = restow_client::ClientOptions::without_organizing();
    let idle_client = Client::connect_with_options(cluster.get_cluster_file(), options).await.unwrap();
    idle_client.get_table_snapshot(TABLE).await.unwrap();
    replace_founders(&mut cluster).await;
    // No node is stopped, so this only updates the cluster file.
    cluster.restart_stopped_nodes().await.unwrap();
    (0..3).for_each(|index| cluster.kill_node(index));
    idle_client.get_table_snapshot(TABLE).await.expect("the idle client knows no live node");
    assert_eq!(idle_client.list_tables().await.unwrap(), [TABLE]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_finds_the_replacement_of_a_table_whose_known_replicas_are_gone() {
    let (mut cluster, client) = start_with_table(3, None).await;
    let idle_client = cluster.create_client();
    idle_client.get_table_snapshot(TABLE).await.unwrap();
    replace_founders(&mut cluster).await;
    wait_for_full_groups(&cluster, &client, &[3, 4, 5]).await;
    client.get_pool().refresh_topology().await;
    idle_client.get_pool().refresh_topology().await;
    (0..3).for_each(|index| cluster.kill_node(index));
    client.drop_table(TABLE).await.unwrap();
    let new_table = create_table(&client, 20).await;
    assert_eq!(idle_client.get_table_snapshot(TABLE).await.unwrap().id, new_table);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_of_replaced_blocks_follows_replicas_that_all_move() {
    const ROW_COUNT: i64 = 6_000_000;
    let mut cluster =
        start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, u32::MAX.into()).await;
    append_values(&client, 0..ROW_COUNT).await.unwrap();
    let mut scans = Vec::new();
    for no_pushdown in [false, true] {
        let reader = cluster.create_client();
        let view = reader.get_table_view(TABLE, None).await.unwrap();
        let output = ScanOutput::Rows { projection: vec![ColumnId(1)], top_k: None };
        let plan = ScanPlan { columns: get_schema().columns, filter: None, output, use_pruning: true };
        let mut scan = reader.scan(&view, plan, Vec::new(), ScanOptions { no_pushdown }).unwrap();
        let first_batch = scan.try_next().await.unwrap().unwrap();
        assert!(scan.get_statistics().scan.rows_matched < ROW_COUNT as u64 / 2);
        scans.push((first_batch, scan));
    }
    let operation = Operation::Recluster { columns: vec!["value".to_owned()], use_curve: false };
    let report = client.reorganize(TABLE, &operation, &ReorganizeOptions::default()).await.unwrap();
    assert!(!report.into_receipts().unwrap().is_empty());
    replace_founders(&mut cluster).await;

    for (first_batch, scan) in scans {
        let mut counts = vec![0_u8; ROW_COUNT as usize];
        for batch in [vec![first_batch], scan.try_collect().await.unwrap()].concat() {
            batch
                .column(0)
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .for_each(|value| counts[*value as usize] += 1);
        }
        assert_eq!(counts.iter().position(|count| *count != 1), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_grows_to_five_balanced_nodes_and_shrinks_to_three() {
    let (mut cluster, client) = start_with_table(1, SHORT_REPAIR_DELAY).await;
    for _ in 0..4 {
        join_node(&mut cluster).await;
    }
    wait_until("the 18 container replicas are balanced", async || {
        let nodes = client.describe_cluster().await.unwrap().nodes;
        nodes.iter().all(|node| (3..=4).contains(&node.load.container_count) && node.load.log_count == 2)
    })
    .await;
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, 4]).await;

    // The founder was once the sole voter of every group, which an empty disk must not bring back.
    restart_all_with_one_empty_node_first(&mut cluster, 0).await;
    append_batches(&client, 100..130).await;
    assert_values(&cluster, 0..130).await;

    for name in ["node1", "node4"] {
        assert_eq!(run_restow_json(&cluster, &["cluster", "drain", name]).await["state"], "drained");
    }
    assert_failure(&run_restow(&cluster, &["cluster", "drain", "node2"]).await, 2, "join a node first");
    assert_failure(&run_restow(&cluster, &["cluster", "drain", "node9"]).await, 2, "no node is named");
    cluster.kill_node(0);
    cluster.kill_node(3);
    wait_for_full_groups(&cluster, &client, &[1, 2, 4]).await;
    cluster.kill_node(1);
    append_batches(&client, 130..160).await;
    assert_values(&cluster, 0..160).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_joins_through_the_commands_and_an_unmarked_one_is_rejected() {
    let (mut cluster, client) = start_with_table(3, None).await;
    let address = cluster.reserve_free_address().unwrap();
    let join = ["cluster", "join", "extra", "--address", &address, "--rack", "r9", "--config", "nodes.json"];
    assert_exit_code(&run_restow(&cluster, &join).await, 0);
    assert_failure(&run_restow(&cluster, &join).await, 2, "unique name");
    let directory = cluster.get_directory();
    let config = std::fs::read_to_string(directory.join("nodes.json")).unwrap();
    std::fs::write(
        directory.join("unmarked.json"),
        config.replace(r#""joined": true"#, r#""joined": false"#),
    )
    .unwrap();
    let start_node = |config: &str| {
        let mut command = tokio::process::Command::from(cluster.create_command());
        command.args([
            "node",
            "--config",
            &format!("{config}.json"),
            "--name",
            "extra",
            "--data-dir",
            config,
        ]);
        let log = std::fs::File::create(directory.join(format!("{config}.log"))).unwrap();
        command.current_dir(directory).stderr(log).kill_on_drop(true).spawn().unwrap()
    };

    let mut unmarked_node = start_node("unmarked");
    wait_until("the directory rejects the node", async || {
        std::fs::read_to_string(directory.join("unmarked.log")).unwrap().contains("rejects this node")
    })
    .await;
    unmarked_node.kill().await.unwrap();
    assert_eq!(client.describe_cluster().await.unwrap().nodes.len(), 3);

    let _node = start_node("nodes");
    wait_until("the node has joined", async || client.describe_cluster().await.unwrap().nodes.len() == 4)
        .await;
    run_restow_json(&cluster, &["cluster", "drain", "node2"]).await;
    let node = &run_restow_json(&cluster, &["cluster", "nodes"]).await["nodes"][3];
    assert_eq!((node["rack"].as_str(), node["replica_count"].as_u64()), (Some("r9"), Some(8)));
    let replicas = &run_restow_json(&cluster, &["inspect", TABLE]).await["containers"][0]["replicas"];
    assert!(replicas.as_array().unwrap().contains(&"extra".into()), "{replicas}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_is_not_healthy_until_a_grown_cluster_has_copied_every_container() {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 1, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 10).await;
    append_batches(&client, 0..1000).await;
    for _ in 0..2 {
        let index = cluster.add_node().unwrap();
        cluster.spawn_node(index).unwrap();
    }
    wait_until("three nodes are healthy", async || {
        let status = run_restow_json(&cluster, &["status"]).await;
        status["is_healthy"] == true && status["nodes"].as_array().unwrap().len() == 3
    })
    .await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    assert!(snapshot.containers.iter().all(|entry| entry.replicas.len() == 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_node_of_a_dropped_container_is_not_removed_while_queries_may_read_it() {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 6, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 0..10).await;
    let replicas = client.get_table_snapshot(TABLE).await.unwrap().containers[0].replicas.clone();
    for node in &replicas {
        super::forced_recovery::wait_for_replicas(&cluster, &client, node.0 as usize - 1).await;
    }
    client.drop_table(TABLE).await.unwrap();
    let names = Vec::from_iter(replicas.iter().map(|node| format!("node{node}")));
    for name in &names[..2] {
        run_restow_json(&cluster, &["cluster", "remove", name]).await;
    }
    run_restow_json(&cluster, &["cluster", "drain", &names[2]]).await;
    let output =
        crate::support::run_restow(&cluster, &["cluster", "remove", &names[2], "--timeout", "3s"]).await;
    crate::support::assert_failure(&output, 6, "");
    cluster.kill_node(replicas[2].0 as usize - 1);
    run_restow_json(&cluster, &["cluster", "remove", &names[2]]).await;
}
