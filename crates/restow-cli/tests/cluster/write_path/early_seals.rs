//! A write stream continues in a new container while most replicas of its open one are out. Five nodes keep the table
//! log available.

use restow_client::{ErrorKind, ReorganizationRequest};
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions};
use restow_protocol::messages::table::SetReplicas;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_rewrite::{Plan, Reorganization, RewriteOptions, plan_reorganization};
use restow_testkit::faults::{DiskSwitch, Endpoint, FaultCluster};
use restow_types::{DiskFault, IndexDefinition};

use super::*;
use crate::support::{BINARY, assert_exit_code, run_restow, run_restow_json};
use crate::values::{self, append_values, assert_values};

fn get_cluster_options() -> ClusterOptions {
    ClusterOptions { node_count: 5, no_merge: true, enable_disk_faults: true, ..ClusterOptions::default() }
}

/// Appends the values `0..10` to a new table. Returns the node indexes of its container's leader and followers.
async fn create_table(cluster: &mut ProcessCluster) -> (Client, ContainerKey, [usize; 3]) {
    let client = cluster.create_client();
    let key = ContainerKey { table: values::create_table(&client, 1000).await, container: ContainerId(0) };
    append_values(&client, 0..10).await.unwrap();
    let replicas = client.get_table_snapshot(values::TABLE).await.unwrap().containers[0].replicas.clone();
    for node in &replicas {
        wait_until("the replica has the append", async || {
            client.get_replica_status(key, *node).await.is_ok_and(|status| status.version.0 == 1)
        })
        .await;
    }
    cluster.wait_until_ready().await.unwrap();
    let leader = cluster.find_leader(GroupId::Container(key)).await;
    let mut indexes = Vec::from_iter(replicas.iter().map(|node| node.0 as usize - 1));
    indexes.sort_by_key(|index| Some(*index) != leader);
    (client, key, indexes.try_into().unwrap())
}

/// Checks a new append and two retries, from a client that still routes to the first container.
async fn assert_appends_continue(cluster: &ProcessCluster, client: &Client) {
    let receipt = append_values(client, 10..20).await.unwrap();
    assert!(receipt.container > ContainerId(0), "{receipt:?}");
    assert_eq!(append_values(client, 10..20).await.unwrap().version, receipt.version);
    assert_eq!(append_values(client, 0..10).await.unwrap().container, ContainerId(0));
    assert_values(cluster, 0..20).await;
}

/// The two nodes still reach each other and the clients.
fn isolate_nodes(cluster: &FaultCluster, pair: [usize; 2]) {
    for other in (0..5).filter(|index| !pair.contains(index)) {
        for index in pair {
            cluster.network.separate_endpoints(Endpoint::Node(index), Endpoint::Node(other));
        }
    }
}

async fn reorganize_first_container(client: &Client) {
    let operation = Operation::Recluster { columns: vec!["value".to_owned()], use_curve: false };
    let report = client.reorganize(values::TABLE, &operation, &ReorganizeOptions::default()).await.unwrap();
    assert_eq!(report.into_receipts().unwrap()[0].container, ContainerId(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_with_two_replicas_dead_and_the_table_survives_a_backup() {
    let mut cluster = start_cluster_with(get_cluster_options()).await;
    let (client, _, [leader, follower, _]) = create_table(&mut cluster).await;
    cluster.kill_node(leader);
    cluster.kill_node(follower);
    assert_appends_continue(&cluster, &client).await;

    cluster.restart_stopped_nodes().await.unwrap();
    reorganize_first_container(&client).await;
    assert_values(&cluster, 0..20).await;
    let directory = cluster.get_directory().join("backup");
    client.back_up_table(values::TABLE, &directory).await.unwrap();
    client.restore_table("restored", &directory).await.unwrap();
    let describe_table = async |name| {
        let snapshot = client.get_table_snapshot(name).await.unwrap();
        let entries = snapshot.containers.iter();
        Vec::from_iter(entries.map(|it| (it.publication.statistics.row_count, it.publication.is_sealed)))
    };
    assert_eq!(describe_table("restored").await, describe_table(values::TABLE).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_replica_serves_a_published_append_whose_commit_it_has_forgotten() {
    let mut cluster = start_cluster_with(get_cluster_options()).await;
    let (client, _, [leader, follower, last]) = create_table(&mut cluster).await;
    cluster.kill_node(follower);
    append_values(&client, 10..20).await.unwrap();
    // It has stored the entry, but neither the commit index nor a checkpoint.
    cluster.kill_node(last);
    cluster.kill_node(leader);
    cluster.spawn_node(last).unwrap();
    cluster.spawn_node(follower).unwrap();
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_with_two_disks_hung() {
    let mut cluster = FaultCluster::start(BINARY.as_ref(), get_cluster_options(), &[]).await.unwrap();
    let (client, _, [_, first, second]) = create_table(&mut cluster.processes).await;
    for index in [first, second] {
        cluster.set_disk_switch(index, DiskSwitch::HungSync, true).unwrap();
    }
    assert_appends_continue(&cluster.processes, &client).await;
}

/// The table's log learns the replicas of a move only after the container's voters have changed.
#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_with_two_disks_hung_of_which_the_table_log_lists_one() {
    let mut cluster = FaultCluster::start(BINARY.as_ref(), get_cluster_options(), &[]).await.unwrap();
    let (client, key, voters @ [leader, kept, added]) = create_table(&mut cluster.processes).await;
    let removed = (0..5).find(|index| !voters.contains(index)).unwrap();
    let config = ClusterConfig::read(&cluster.processes.get_directory().join("nodes.json")).unwrap();
    let nodes = Vec::from_iter(config.cluster.nodes.iter().map(|node| node.id));
    let pool = ConnectionPool::new(Credentials::for_node(&config, nodes[0]), &config.cluster.nodes);
    let replicas = [leader, kept, removed].map(|index| nodes[index]).into();
    let request =
        SetReplicas { table: key.table, container: key.container, replicas, placement_version: 1 << 20 };
    pool.call_leader(GroupId::Table(key.table), &nodes, &request, client.get_call_deadline()).await.unwrap();
    for index in [kept, added] {
        cluster.set_disk_switch(index, DiskSwitch::HungSync, true).unwrap();
    }
    assert_appends_continue(&cluster.processes, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_continue_with_two_disks_full() {
    for full_positions in [[0, 1], [1, 2]] {
        let mut cluster = start_cluster_with(get_cluster_options()).await;
        let (client, _, indexes) = create_table(&mut cluster).await;
        for position in full_positions {
            cluster.set_disk_fault(indexes[position], Some(DiskFault::Capacity(1 << 20))).unwrap();
        }
        assert_appends_continue(&cluster, &client).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_an_early_seal_left_out_is_discarded_and_its_retry_counts_once() {
    let mut cluster = FaultCluster::start(BINARY.as_ref(), get_cluster_options(), &[]).await.unwrap();
    let (client, key, [leader, follower, third]) = create_table(&mut cluster.processes).await;
    let snapshot = client.get_table_snapshot(values::TABLE).await.unwrap();
    let get_version = async |index: usize| {
        client.get_replica_status(key, cluster.processes.get_nodes()[index].id).await.unwrap().version.0
    };
    // Its id is checked with its first block, so the two replicas can commit it without the table log.
    let mut upload = client.open_append(&snapshot, "10..20", "10..20").await.unwrap();
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&snapshot.schema), StreamOptions::default());
    writer.write_batch(values::create_batch(10..20).columns()).unwrap();
    upload.write_block(writer.flush_blocks().unwrap().remove(0), Vec::new()).await.unwrap();
    wait_until("the block is staged", async || upload.get_bytes_written() > 0).await;
    isolate_nodes(&cluster, [leader, follower]);
    let receipt = upload.commit(Vec::new()).await.unwrap();
    assert!(receipt.container > ContainerId(0), "{receipt:?}");
    assert_eq!((get_version(leader).await, get_version(third).await), (2, 1));
    assert_values(&cluster.processes, 0..20).await;

    cluster.network.heal_partitions();
    wait_until("the commit is discarded", async || get_version(leader).await == 1).await;
    // This snapshot routes to the first container.
    let mut stale_upload = client.open_append(&snapshot, "empty", "empty").await.unwrap();
    assert!(stale_upload.commit(Vec::new()).await.unwrap().container > ContainerId(0));
    reorganize_first_container(&client).await;
    assert_eq!(append_values(&client, 10..20).await.unwrap().version, receipt.version);
    assert_values(&cluster.processes, 0..20).await;
    assert_eq!(run_restow_json(&cluster.processes, &["verify", values::TABLE]).await["is_intact"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_discarded_reorganization_commits_again_after_its_base_version_has_expired() {
    let options = ClusterOptions { version_retention: Some(Duration::from_secs(1)), ..get_cluster_options() };
    let mut cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let (client, key, [leader, first, second]) = create_table(&mut cluster.processes).await;
    let writer = client.with_timeout(Duration::from_secs(120));
    let plan_change = async |id: &str, create_change: fn(IndexDefinition) -> Reorganization| {
        let snapshot = client.get_table_snapshot(values::TABLE).await.unwrap();
        let base_version = snapshot.containers[0].publication.version;
        let base = client.open_container(&snapshot, key.container, base_version).await.unwrap();
        let change = create_change(IndexDefinition::Secondary { key: snapshot.schema.columns[0].id });
        let plan = plan_reorganization(&base.get_view(), &change, &|_| true).unwrap().unwrap();
        let request = ReorganizationRequest {
            id: id.to_owned(),
            request_digest: 0,
            base_version,
            reserved_blocks: Vec::new(),
            description: String::new(),
        };
        (base, request, plan)
    };
    let commit_change = async |(base, request, plan): (_, _, Plan)| {
        let outcome =
            writer.rewrite_container(&base, request, plan.get_removed_blocks(), move |view, sink| {
                plan.execute(view, &RewriteOptions::default(), sink)
            });
        outcome.await.result.unwrap()
    };
    commit_change(plan_change("add", Reorganization::AddIndex).await).await;
    // It stages no block, so the leader proposes it without its followers.
    let index_drop = plan_change("drop", Reorganization::DropIndex).await;
    append_values(&client, 10..20).await.unwrap();
    wait_until("the base version has expired", async || {
        let status = client.get_replica_status(key, cluster.processes.get_nodes()[leader].id).await;
        status.is_ok_and(|status| status.oldest_readable_version.0 == 3)
    })
    .await;
    let set_hung_disks = |is_hung| {
        for index in [first, second] {
            cluster.set_disk_switch(index, DiskSwitch::HungSync, is_hung).unwrap();
        }
    };
    set_hung_disks(true);
    let seal_early = async {
        assert!(append_values(&client, 20..30).await.unwrap().container > key.container);
        set_hung_disks(false);
    };
    let (receipt, ()) = tokio::join!(commit_change(index_drop), seal_early);
    assert_eq!(receipt.container_version.0, 4);
    assert_values(&cluster.processes, 0..30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_container_is_sealed_while_its_successor_would_have_no_better_nodes() {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 3, ..get_cluster_options() }).await;
    let (client, _, [_, first, second]) = create_table(&mut cluster).await;
    for index in [first, second] {
        cluster.set_disk_fault(index, Some(DiskFault::Capacity(1 << 20))).unwrap();
    }
    assert_eq!(append_values(&client, 10..20).await.unwrap_err().kind, ErrorKind::Overloaded);
    assert_eq!(client.get_table_snapshot(values::TABLE).await.unwrap().containers.count_entries(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_continues_after_its_container_was_sealed_early_and_has_expired() {
    let mut cluster = start_cluster_with(get_cluster_options()).await;
    let (client, key, [_, followers @ ..]) = create_table(&mut cluster).await;
    let snapshot = client.get_table_snapshot(values::TABLE).await.unwrap();
    let mut upload = client.open_append(&snapshot, "20..30", "20..30").await.unwrap();
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&snapshot.schema), StreamOptions::default());
    writer.write_batch(values::create_batch(20..30).columns()).unwrap();
    upload.write_block(writer.flush_blocks().unwrap().remove(0), Vec::new()).await.unwrap();
    wait_until("the block is staged", async || upload.get_bytes_written() > 0).await;

    followers.iter().for_each(|index| cluster.pause_node(*index).unwrap());
    append_values(&cluster.create_client(), 10..20).await.unwrap();
    let statement = format!("ALTER TABLE {} SET (retention = '1s')", values::TABLE);
    assert_exit_code(&run_restow(&cluster, &["sql", &statement]).await, 0);
    wait_until("the first container has expired", async || {
        client.get_table_snapshot(values::TABLE).await.unwrap().get_container(key.container).is_none()
    })
    .await;
    followers.iter().for_each(|index| cluster.resume_node(*index).unwrap());
    assert!(upload.commit(Vec::new()).await.unwrap().container > key.container);
    assert_values(&cluster, 10..30).await;
}
