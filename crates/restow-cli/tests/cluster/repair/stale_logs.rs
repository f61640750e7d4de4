//! A recovered directory or table log takes over what the nodes hold, and the command reports what is lost.

use std::process::Stdio;

use futures::{StreamExt, TryStreamExt, stream};
use restow_client::{AppendOptions, ReorganizationRequest, TableOptions};
use restow_format::{BlockStreamWriter, ContainerFile, StoredColumn, StreamOptions};
use restow_protocol::messages::directory::CreateTable;
use restow_protocol::messages::placement::GetPlacement;
use restow_rewrite::{Reorganization, RewriteOptions, plan_reorganization};
use restow_testkit::faults::{Endpoint, FaultCluster};
use restow_types::{ColumnType, ContainerId, ContainerKey, IndexDefinition};

use super::scenario::{BATCH_ROW_COUNT, Scenario};
use super::*;
use crate::support::{BINARY, assert_failure, run_restow};
use crate::values::{create_batch, get_schema};

/// The founders hold the directory and the table's log. Later containers go to the nodes that have joined.
async fn start_with_stale_founders() -> Scenario {
    let mut scenario = Scenario::start_with_kept_voters(5, 3).await;
    scenario.append_batches(1).await;
    scenario.stop_nodes(&[0, 1]).await;
    scenario
}

const OTHER_FOUNDERS: [usize; 3] = [2, 3, 4];

#[tokio::test(flavor = "multi_thread")]
async fn containers_that_both_logs_have_lost_keep_their_rows_and_their_ids() {
    let mut scenario = start_with_stale_founders().await;
    scenario.append_batches(15).await;
    scenario.destroy_disks(&OTHER_FOUNDERS, &[]).await;
    scenario.recover_cluster().await;
    scenario.append_batches(16).await;
    scenario.retry_appends().await;
    scenario.restart_nodes().await;
    scenario.assert_all_batches().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn containers_whose_placements_are_lost_are_repaired_and_moved() {
    let mut scenario = Scenario::start_with_kept_voters(8, 0).await;
    let log_nodes = scenario.list_log_holders().await;
    // The table's log keeps a current majority.
    let mut founders = Vec::from_iter(0..5);
    founders.sort_by_key(|index| !log_nodes.contains(index));
    scenario.stop_nodes(&founders[..2]).await;
    scenario.append_batches(12).await;
    scenario.destroy_disks(&founders[2..], &[]).await;
    scenario.recover_cluster().await;
    scenario.retry_appends().await;
    for index in 5..8 {
        scenario.remove_node(index).await;
    }
    scenario.wait_for_full_groups().await;
    scenario.assert_all_batches().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reports_name_a_container_whose_table_log_has_forgotten_its_rows() {
    let check_report = async |emptied_nodes: &[usize], lost_nodes: &[usize]| {
        let mut scenario = Scenario::start_with_kept_voters(3, 0).await;
        scenario.append_batches(1).await;
        scenario.stop_nodes(&[0]).await;
        scenario.append_batches(1).await;
        scenario.destroy_disks(emptied_nodes, lost_nodes).await;
        assert_eq!(scenario.recover_cluster().await, BATCH_ROW_COUNT as u64);
    };
    tokio::join!(check_report(&[1, 2], &[]), check_report(&[], &[1, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reports_name_a_table_whose_log_waits_for_the_directory() {
    let mut scenario = Scenario::start_with_kept_voters(8, 0).await;
    scenario.stop_nodes(&[0, 1]).await;
    scenario.run_sql("CREATE TABLE orders (n BIGINT) WITH (write_streams = 1)").await;
    scenario.run_sql("INSERT INTO orders VALUES (1), (2), (3)").await;
    let snapshot = scenario.client.get_table_snapshot("orders").await.unwrap();
    let container = GroupId::Container(snapshot.get_container_key(ContainerId(0)));
    // The container has no replica and no placement left, and its table's log keeps a majority.
    assert_eq!(BTreeSet::from_iter(scenario.list_holders(container).await), OTHER_FOUNDERS.into());
    let log_nodes = scenario.list_holders(GroupId::Table(snapshot.id)).await;
    assert!((5..8).all(|index| log_nodes.contains(&index)), "{log_nodes:?}");
    for index in 5..8 {
        super::forced_recovery::wait_for_replicas(&scenario.cluster, &scenario.client, index).await;
    }
    scenario.cluster.kill_all_nodes();
    OTHER_FOUNDERS.iter().for_each(|index| scenario.cluster.wipe_node(*index).unwrap());
    scenario.start_stopped_nodes().await;

    for accepts_loss in [false, true] {
        let report = scenario.run_recovery(accepts_loss).await;
        let mut groups = report["groups"].as_array().unwrap().iter().filter(|it| it["table"] == "orders");
        let has_bound = groups.any(|it| it["max_lost_row_count"].as_u64().is_none_or(|count| count >= 3));
        assert!(has_bound, "{report}");
    }
    assert_eq!(scenario.run_sql("SELECT count(*) FROM orders").await, ["0"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_column_keeps_its_type_although_an_earlier_container_has_it_only_in_a_hash_index() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.append_batches(8).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN extra BYTEA")).await;
    let client = scenario.client.clone();
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let change = Reorganization::AddIndex(IndexDefinition::Hash { key: snapshot.schema.columns[1].id });
    for entry in snapshot.containers.iter().filter(|entry| entry.publication.is_sealed) {
        let base_version = entry.publication.version;
        let base = client.open_container(&snapshot, entry.definition.id, base_version).await.unwrap();
        let plan = plan_reorganization(&base.get_view(), &change, &|_| true).unwrap().unwrap();
        let request = ReorganizationRequest {
            id: "index".to_owned(),
            request_digest: 0,
            base_version,
            reserved_blocks: Vec::new(),
            description: String::new(),
        };
        let outcome = client.rewrite_container(&base, request, Vec::new(), move |view, sink| {
            plan.execute(view, &RewriteOptions::default(), sink)
        });
        outcome.await.result.unwrap();
    }
    let rows = ["(-1, X'ff')"; 2 * BATCH_ROW_COUNT as usize].join(", ");
    for _ in 0..4 {
        scenario.run_sql(&format!("INSERT INTO {TABLE} VALUES {rows}")).await;
    }
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    assert_eq!(snapshot.schema.columns[1].column_type, ColumnType::Binary);
    let query = format!("SELECT count(*) > 0 FROM {TABLE} WHERE recovered_column_2 = X'ff'");
    assert_eq!(scenario.run_sql(&query).await, ["true"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_estimate_counts_no_rows_as_kept_if_the_survivor_lacks_a_block() {
    let mut scenario = Scenario::start_with_kept_voters(3, 0).await;
    scenario.append_batches(1).await;
    scenario.stop_nodes(&[1, 2]).await;
    let paths = restow_testkit::list_files(&scenario.cluster.get_data_directory(0).join("containers"));
    let path = paths.iter().find(|path| path.extension().is_some_and(|it| it == "restow")).unwrap();
    wait_until("the replica has stored its checkpoint", async || {
        ContainerFile::open_read_only(path)
            .is_ok_and(|it| it.read_checkpoint().is_ok_and(|it| !it.is_empty()))
    })
    .await;
    scenario.cluster.kill_node(0);
    let file = ContainerFile::open(path).unwrap();
    file.free_blocks(&[file.list_blocks()[0].0]).unwrap();
    drop(file);
    scenario.lost_nodes = vec![1, 2];
    scenario.start_stopped_nodes().await;

    let report = scenario.run_recovery(false).await;
    let groups = report["groups"].as_array().unwrap();
    let group = groups.iter().find(|it| it["group"] == "container 0 of table 0").unwrap();
    assert!(group["loss"].as_str().unwrap().contains("keeps at least 0 rows"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_table_stays_restored_and_an_unfinished_restore_stays_unreadable() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.append_batches(11).await;
    scenario.restore_table().await;
    let log_nodes = scenario.list_log_holders().await;
    let options = TableOptions { is_restoring: true, ..TableOptions::default() };
    let table = scenario.client.create_table("unfinished", get_schema(), options).await.unwrap().id;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.recover_cluster().await;
    scenario.append_batches(3).await;
    scenario.retry_appends().await;

    let log_nodes = scenario.list_holders(GroupId::Table(table)).await;
    scenario.destroy_disks(&log_nodes[..4], &[]).await;
    scenario.recover_cluster().await;
    let output = run_restow(&scenario.cluster, &["sql", "SELECT * FROM unfinished"]).await;
    assert_failure(&output, 2, "is being restored");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_column_returns_under_another_name_and_a_new_one_is_null() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.add_extra_column().await;
    scenario.append_batches(8).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN discount BIGINT")).await;
    assert_eq!(scenario.run_sql(&format!("SELECT count(discount) FROM {TABLE}")).await, ["0"]);
    assert_replicas_agree(&scenario.cluster).await;

    let query = format!("SELECT count(*) > 0 AND count(*) = count(recovered_column_2) FROM {TABLE}");
    assert_eq!(scenario.run_sql(&query).await, ["true"]);
    scenario.restore_table().await;
    assert_eq!(scenario.run_sql(&query).await, ["true"]);
}

/// Only the table's log stores the name of an added column.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the column has lost its name")]
async fn an_added_column_keeps_its_name_when_every_disk_of_the_log_is_lost() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.add_extra_column().await;
    scenario.append_batches(8).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
    assert_eq!(snapshot.schema.columns[1].name, "extra", "the column has lost its name");
}

/// Only the table's log stores the logical type of an added column.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the columns have lost their types")]
async fn added_json_and_array_columns_keep_their_types_when_every_disk_of_the_log_is_lost() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    for column in ["doc JSON", "tags TEXT[]"] {
        scenario.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN {column}")).await;
    }
    let list_types = async |scenario: &Scenario| {
        let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
        [1, 2].map(|index| snapshot.schema.columns[index].format_type())
    };
    let expected = list_types(&scenario).await;
    for _ in 0..8 {
        let rows = format!("SELECT n, '{{}}', ['a'] FROM generate_series(1, {BATCH_ROW_COUNT}) AS n");
        scenario.run_sql(&format!("INSERT INTO {TABLE} {rows}")).await;
    }
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    assert_eq!(list_types(&scenario).await, expected, "the columns have lost their types");
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_add_no_rows_to_the_sealed_containers_that_a_table_log_has_lost() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.append_batches(10).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    scenario.retry_appends().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_was_retried_across_a_lost_early_seal_appears_once() {
    let options = ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let client = cluster.processes.create_client();
    create_table(&client, 1000).await;
    append_values(&client, 0..10).await.unwrap();
    cluster.add_node().await.unwrap();
    cluster.processes.wait_until_ready().await.unwrap();
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let key = snapshot.get_container_key(ContainerId(0));
    let leader = cluster.processes.find_leader(GroupId::Container(key)).await.unwrap();
    let mut replicas = snapshot.containers[0].replicas.iter().map(|node| node.0 as usize - 1);
    let pair = [leader, replicas.find(|index| *index != leader).unwrap()];

    // Its id is checked with its first block, so the two replicas can commit it without the table log.
    let mut upload = client.open_append(&snapshot, "10..20", "10..20").await.unwrap();
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&snapshot.schema), StreamOptions::default());
    writer.write_batch(create_batch(10..20).columns()).unwrap();
    upload.write_block(writer.flush_blocks().unwrap().remove(0), Vec::new()).await.unwrap();
    wait_until("the block is staged", async || upload.get_bytes_written() > 0).await;
    let others = Vec::from_iter((0..6).filter(|index| !pair.contains(index)));
    for (index, other) in pair.iter().flat_map(|index| others.iter().map(move |other| (*index, *other))) {
        cluster.network.separate_endpoints(Endpoint::Node(index), Endpoint::Node(other));
    }
    assert!(upload.commit(Vec::new()).await.unwrap().container > ContainerId(0));
    append_values(&client, 20..30).await.unwrap();
    let leader_id = cluster.processes.get_nodes()[leader].id;
    assert_eq!(client.get_replica_status(key, leader_id).await.unwrap().version.0, 2);
    super::forced_recovery::wait_for_replicas(&cluster.processes, &client, 5).await;

    cluster.processes.kill_all_nodes();
    cluster.network.reset_connections();
    cluster.network.heal_partitions();
    others[..3].iter().for_each(|index| cluster.wipe_disk(*index).unwrap());
    (0..6).for_each(|index| cluster.processes.spawn_node(index).unwrap());
    wait_until("the nodes answer", async || client.get_status().await.iter().all(|it| it.status.is_ok()))
        .await;
    run_restow_json(&cluster.processes, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_values(&cluster.processes, 0..30).await;
    append_batches(&client, 0..40).await;
    assert_values(&cluster.processes, 0..40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_log_without_a_survivor_is_rebuilt_and_containers_without_one_are_discarded() {
    let mut scenario = Scenario::start_with_nodes(10, 0).await;
    scenario.append_batches(20).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&[], &log_nodes).await;
    scenario.recover_cluster().await;
    scenario.retry_appends().await;
    for index in log_nodes {
        scenario.remove_node(index).await;
    }
    scenario.restore_table().await;
    scenario.assert_all_batches().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_without_a_survivor_loses_only_its_own_rows() {
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    scenario.append_batches(8).await;
    let replicas = scenario
        .list_holders(GroupId::Container(restow_types::ContainerKey {
            table: scenario.table,
            container: ContainerId(1),
        }))
        .await;
    scenario.destroy_disks(&[], &replicas).await;
    assert!(!scenario.run_recovery(false).await["unrecoverable_containers"].as_array().unwrap().is_empty());
    assert!(scenario.recover_cluster().await > 0);
    scenario.retry_appends().await;
    scenario.remove_node(replicas[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_directory_has_the_drops_renames_and_tables_that_the_nodes_know() {
    let version_retention = Some(Duration::from_secs(3));
    let options = ClusterOptions { node_count: 5, version_retention, ..ClusterOptions::default() };
    let mut scenario = Scenario::start_keeping_voters(options, 3, 1).await;
    for statement in ["CREATE TABLE dropped (n BIGINT)", "CREATE TABLE first AS SELECT 1 AS n"] {
        scenario.run_sql(statement).await;
    }
    scenario.stop_nodes(&[0, 1]).await;
    for statement in
        ["DROP TABLE dropped", "ALTER TABLE first RENAME TO renamed", "CREATE TABLE first AS SELECT 2 AS n"]
    {
        scenario.run_sql(statement).await;
    }
    // It returns once every node has the latest names.
    scenario.run_sql(&format!("ALTER TABLE {TABLE} RENAME TO other")).await;
    scenario.run_sql(&format!("ALTER TABLE other RENAME TO {TABLE}")).await;
    let directory = scenario.cluster.get_data_directory(5);
    wait_until("a node has stored the drop and the names", async || {
        let names = std::fs::read_to_string(directory.join("access.json")).unwrap();
        directory.join("dropped_tables.json").exists()
            && names.contains("renamed")
            && !names.contains("other")
            && names.matches(TABLE).count() == 2
    })
    .await;
    // Until then, the table's log would repeat its drop.
    wait_until("the dropped table is deleted", async || {
        (5..8).all(|index| {
            !scenario.cluster.get_data_directory(index).join("replicas/table-1-log.json").exists()
        })
    })
    .await;
    scenario.destroy_disks(&[], &OTHER_FOUNDERS).await;
    scenario.cluster.kill_all_nodes();
    scenario.start_stopped_nodes().await;
    scenario.run_recovery(true).await;
    assert_eq!(scenario.cluster.create_client().list_tables().await.unwrap(), [TABLE, "first", "renamed"]);
    assert_eq!(scenario.run_sql("SELECT renamed.n, first.n FROM renamed, first").await, ["1,2"]);
    scenario.run_sql("CREATE TABLE dropped (n BIGINT)").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_whose_drop_no_survivor_knows_yields_its_name_to_the_newer_one() {
    let mut scenario = start_with_stale_founders().await;
    scenario.run_sql(&format!("DROP TABLE {TABLE}")).await;
    scenario.run_sql(&format!("CREATE TABLE {TABLE} (newer BIGINT)")).await;
    let table = scenario.client.get_table_snapshot(TABLE).await.unwrap().id;
    let directories = [5, 6, 7].map(|index| scenario.cluster.get_data_directory(index));
    wait_until("a joined node has a replica of the newer table's log", async || {
        directories.iter().any(|path| path.join(format!("replicas/table-{table}-log.json")).exists())
    })
    .await;
    scenario.lost_nodes = OTHER_FOUNDERS.to_vec();
    scenario.cluster.kill_all_nodes();
    // A crash can come before the node has stored the drop.
    directories.iter().for_each(|path| _ = std::fs::remove_file(path.join("dropped_tables.json")));
    scenario.start_stopped_nodes().await;
    scenario.run_recovery(true).await;

    let client = scenario.cluster.create_client();
    assert_eq!(client.get_table_snapshot(TABLE).await.unwrap().id, table);
    let name = format!("{TABLE}_recovered_{}", scenario.table);
    assert_eq!(client.get_table_snapshot(&name).await.unwrap().id, scenario.table);
    let query = format!("SELECT count(*) FROM {name}");
    assert_eq!(scenario.run_sql(&query).await, [BATCH_ROW_COUNT.to_string()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_table_log_has_the_reorganizations_of_its_sealed_containers() {
    let version_retention = Some(Duration::from_secs(1));
    let options = ClusterOptions { node_count: 8, version_retention, ..ClusterOptions::default() };
    let mut scenario = Scenario::start_keeping_voters(options, 0, 1).await;
    scenario.append_batches(24).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.stop_nodes(&log_nodes[..1]).await;
    run_restow_json(&scenario.cluster, &["index", TABLE, "--column", "value"]).await;
    let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
    for entry in snapshot.containers.iter().filter(|entry| entry.publication.is_sealed) {
        let key = snapshot.get_container_key(entry.definition.id);
        for node in entry.replicas.iter().filter(|node| node.0 as usize - 1 != log_nodes[0]) {
            wait_until("the earlier version has expired", async || {
                let status = scenario.client.get_replica_status(key, *node).await.unwrap();
                status.oldest_readable_version == entry.publication.version
            })
            .await;
        }
    }
    scenario.destroy_disks(&[], &log_nodes[1..]).await;
    scenario.recover_cluster().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_containers_avoid_the_lost_nodes() {
    let mut scenario = Scenario::start_with_nodes(3, 0).await;
    scenario.append_batches(1).await;
    scenario.destroy_disks(&[], &[1, 2]).await;
    assert_eq!(scenario.recover_cluster().await, 0);
    scenario.append_batches(4).await;
    for _ in 0..2 {
        join_node(&mut scenario.cluster).await;
    }
    scenario.remove_node(1).await;
    scenario.remove_node(2).await;
    scenario.assert_all_batches().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staged_table_does_not_stop_the_recovery_and_gets_no_name() {
    let mut scenario = Scenario::start_with_nodes(3, 0).await;
    scenario.append_batches(1).await;
    let client = &scenario.client;
    let name = "staged".to_owned();
    let options = TableOptions::default();
    let request = CreateTable {
        name,
        schema: get_schema(),
        options,
        request_id: Default::default(),
        creation_id: 1,
        is_staged: true,
    };
    let table =
        client.get_pool().call_directory(&request, client.get_call_deadline()).await.unwrap().location.id;
    let key = restow_types::ContainerKey { table, container: ContainerId(0) };
    wait_until("its container opens", async || client.get_replica_status(key, NodeId(1)).await.is_ok()).await;
    scenario.destroy_disks(&[], &[1, 2]).await;
    assert_eq!(scenario.recover_cluster().await, 0);
    assert_eq!(scenario.client.list_tables().await.unwrap(), [TABLE]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_ends_although_its_command_is_killed() {
    let mut scenario = Scenario::start_with_nodes(3, 0).await;
    scenario.append_batches(3).await;
    scenario.destroy_disks(&[], &[1, 2]).await;
    let mut command = tokio::process::Command::from(scenario.cluster.create_command());
    let mut command =
        command.args(scenario.create_recovery_arguments(true)).stdout(Stdio::null()).spawn().unwrap();
    scenario.client.with_timeout(Duration::from_secs(120)).describe_cluster().await.unwrap();
    command.kill().await.unwrap();
    scenario.assert_all_batches().await;
    assert_eq!(scenario.run_recovery(true).await["groups"].as_array().unwrap().len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_a_crash_of_every_node_interrupts_is_completed_by_the_next() {
    let mut scenario = start_with_stale_founders().await;
    scenario.append_batches(7).await;
    scenario.destroy_disks(&OTHER_FOUNDERS[..1], &OTHER_FOUNDERS[1..]).await;
    let mut command = tokio::process::Command::from(scenario.cluster.create_command());
    command.args(scenario.create_recovery_arguments(true)).stdout(Stdio::null()).stderr(Stdio::null());
    let mut command = command.spawn().unwrap();
    scenario.client.with_timeout(Duration::from_secs(120)).describe_cluster().await.unwrap();
    scenario.cluster.kill_all_nodes();
    command.kill().await.unwrap();
    scenario.start_stopped_nodes().await;
    scenario.run_recovery(true).await;
    scenario.assert_survivors_are_kept().await;
    scenario.retry_appends().await;
    scenario.wait_for_full_groups().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_survivor_keeps_the_last_append_of_a_sealed_container() {
    let mut scenario = Scenario::start_with_kept_voters(8, 0).await;
    let key = restow_types::ContainerKey { table: scenario.table, container: ContainerId(0) };
    scenario.append_batches(1).await;
    let leader = scenario.cluster.find_leader(GroupId::Container(key)).await.unwrap();
    let mut followers = scenario.list_holders(GroupId::Container(key)).await;
    followers.retain(|index| *index != leader);
    scenario.stop_nodes(&followers[..1]).await;
    scenario.append_batches(1).await;
    // It has stored the entry, but neither the commit index nor a checkpoint.
    scenario.cluster.kill_node(followers[1]);
    scenario.cluster.kill_node(leader);
    scenario.lost_nodes = vec![leader, followers[0]];
    scenario.start_stopped_nodes().await;
    scenario.run_recovery(true).await;
    scenario.assert_all_batches().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_add_no_rows_after_their_container_has_archived_its_ids() {
    const APPEND_COUNT: i64 = 1600;
    let mut scenario = Scenario::start_with_nodes(8, 0).await;
    // The container must have a replica outside the nodes of its table's log.
    let log_nodes = loop {
        scenario.client.drop_table(TABLE).await.unwrap();
        scenario.table = create_table(&scenario.client, 1 << 20).await;
        let log_nodes = scenario.list_log_holders().await;
        let key = restow_types::ContainerKey { table: scenario.table, container: ContainerId(0) };
        if scenario.list_holders(GroupId::Container(key)).await.iter().any(|it| !log_nodes.contains(it)) {
            break log_nodes;
        }
    };
    let client = scenario.client.clone();
    let append_all = async || {
        let appends = stream::iter(0..APPEND_COUNT).map(|value| append_values(&client, value..value + 1));
        appends.buffer_unordered(16).try_collect::<Vec<_>>().await.unwrap();
    };
    append_all().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    append_all().await;
    assert_values(&scenario.cluster, 0..APPEND_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_table_log_applies_no_retention_that_may_have_been_changed() {
    let mut scenario = Scenario::start_with_kept_voters(3, 0).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1h')")).await;
    scenario.append_batches(2).await;
    scenario.stop_nodes(&[0]).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = 'none')")).await;
    scenario.destroy_disks(&[], &[1, 2]).await;
    scenario.recover_cluster().await;
    assert_eq!(scenario.client.get_table_snapshot(TABLE).await.unwrap().options.retention_ms, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_directory_keeps_the_moves_that_it_has_lost() {
    let mut scenario = Scenario::start_with_kept_voters(15, 0).await;
    scenario.append_batches(4).await;
    let log_nodes = scenario.list_log_holders().await;
    scenario.stop_nodes(&[0, 1]).await;
    for index in log_nodes {
        let name = &scenario.cluster.get_nodes()[index].name;
        run_restow_json(&scenario.cluster, &["cluster", "drain", name]).await;
    }
    scenario.destroy_disks(&OTHER_FOUNDERS, &[]).await;
    scenario.recover_cluster().await;
    scenario.append_batches(2).await;
    scenario.retry_appends().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_replica_does_not_undo_an_expiry_that_a_running_node_knows() {
    let version_retention = Some(Duration::from_secs(1));
    let options = ClusterOptions { node_count: 5, version_retention, ..ClusterOptions::default() };
    let mut scenario = Scenario::start_keeping_voters(options, 3, 1).await;
    scenario.append_batches(40).await;
    scenario.stop_nodes(&[0]).await;
    let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
    let stale_node = scenario.cluster.get_nodes()[0].id;
    let joined_nodes = Vec::from_iter(scenario.cluster.get_nodes()[5..].iter().map(|node| node.id));
    let entries = snapshot.containers.iter().filter(|entry| {
        entry.publication.is_sealed
            && entry.replicas.contains(&stale_node)
            && entry.replicas.iter().any(|node| joined_nodes.contains(node))
    });
    let expired_ids = Vec::from_iter(entries.map(|entry| entry.definition.id));
    assert!(!expired_ids.is_empty());
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    wait_until("the joined nodes have deleted the sealed containers", async || {
        let is_deleted = |index, id: &ContainerId| {
            !scenario
                .cluster
                .get_data_directory(index)
                .join(format!("containers/{}-{id}.restow", scenario.table))
                .exists()
        };
        (5..8).all(|index| expired_ids.iter().all(|id| is_deleted(index, id)))
    })
    .await;
    scenario.lost_nodes = vec![1, 2, 3, 4];
    (1..5).for_each(|index| scenario.cluster.kill_node(index));
    scenario.start_stopped_nodes().await;

    scenario.run_recovery(true).await;
    let snapshot = scenario.cluster.create_client().get_table_snapshot(TABLE).await.unwrap();
    assert!(expired_ids.iter().all(|id| snapshot.get_container(*id).is_none()), "expired rows have returned");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_replica_does_not_undo_an_expiry_that_a_restarted_node_knew() {
    let retention = Duration::from_secs(20);
    let options =
        ClusterOptions { node_count: 5, version_retention: Some(retention), ..ClusterOptions::default() };
    let mut scenario = Scenario::start_keeping_voters(options, 3, 1).await;
    scenario.append_batches(40).await;
    scenario.stop_nodes(&[0]).await;
    let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    let nodes = Vec::from_iter(scenario.cluster.get_nodes().iter().map(|node| node.id));
    let mut entries = snapshot.containers.iter().filter(|entry| entry.publication.is_sealed);
    let (entry, joined_node) = entries
        .find_map(|entry| {
            let joined_node = nodes[5..].iter().find(|node| entry.replicas.contains(node))?;
            entry.replicas.contains(&nodes[0]).then_some((entry, *joined_node))
        })
        .unwrap();
    let key = snapshot.get_container_key(entry.definition.id);
    wait_until("the joined node has stored the expiry", async || {
        read_stored_expiries(&scenario.cluster, joined_node.0 as usize - 1).contains(&key.container.0)
    })
    .await;
    scenario.lost_nodes = vec![1, 2, 3, 4];
    scenario.cluster.kill_all_nodes();
    scenario.start_stopped_nodes().await;

    scenario.run_recovery(true).await;
    scenario.wait_for_full_groups().await;
    assert!(scenario.client.get_table_snapshot(TABLE).await.unwrap().get_container(key.container).is_none());
    assert_replicas_agree(&scenario.cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_replica_does_not_undo_an_expiry_that_only_a_node_without_any_replica_of_it_knew() {
    let mut scenario = Scenario::start_with_kept_voters(5, 1).await;
    scenario.append_batches(3).await;
    let key = ContainerKey { table: scenario.table, container: ContainerId(0) };
    let holders = scenario.list_holders(GroupId::Container(key)).await;
    assert!(!holders.contains(&5) && !scenario.list_log_holders().await.contains(&5), "{holders:?}");
    scenario.stop_nodes(&holders[..1]).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    let has_expiry = async || read_stored_expiries(&scenario.cluster, 5).contains(&0);
    wait_until("the joined node has stored the expiry", has_expiry).await;
    scenario.lost_nodes = Vec::from_iter((0..5).filter(|index| *index != holders[0]));
    scenario.cluster.kill_all_nodes();
    scenario.start_stopped_nodes().await;

    scenario.run_recovery(true).await;
    let query = format!("SELECT count(*) FROM {TABLE} WHERE value < {}", 2 * BATCH_ROW_COUNT);
    assert_eq!(scenario.run_sql(&query).await, ["0"], "expired rows have returned");
}

/// The survivor's disk equals that of a cluster in which nothing has expired.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "expired rows have returned")]
async fn an_expiry_that_no_survivor_knows_stays_in_effect() {
    let mut scenario = Scenario::start_with_kept_voters(3, 0).await;
    scenario.append_batches(4).await;
    scenario.stop_nodes(&[0]).await;
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    wait_until("the rows expire", async || {
        scenario.client.get_table_snapshot(TABLE).await.is_ok_and(|it| it.get_row_count() == 0)
    })
    .await;
    scenario.lost_nodes = vec![1, 2];
    (1..3).for_each(|index| scenario.cluster.kill_node(index));
    scenario.start_stopped_nodes().await;
    scenario.run_recovery(true).await;
    let snapshot = scenario.cluster.create_client().get_table_snapshot(TABLE).await.unwrap();
    assert_eq!(snapshot.get_row_count(), 0, "expired rows have returned");
}

#[tokio::test(flavor = "multi_thread")]
async fn row_ids_keep_increasing_in_a_write_stream_whose_earlier_containers_have_expired() {
    let options = ClusterOptions { node_count: 5, ..ClusterOptions::default() };
    let mut scenario = Scenario::start(options, 5, 2).await;
    let client = scenario.client.clone();
    let append_to_stream = async |stream: &str, values| {
        let options = AppendOptions { routing_key: Some(stream.to_owned()), ..AppendOptions::default() };
        let batches = std::iter::once(Ok(create_batch(values)));
        client.append_reader(TABLE, batches, &options).await.unwrap().container
    };
    for stream in ["1", "0", "1", "0"] {
        append_to_stream(stream, -2 * BATCH_ROW_COUNT..0).await;
    }
    let earlier_ids = [append_to_stream("0", 0..1).await, append_to_stream("1", 1..2).await];
    assert_eq!(earlier_ids, [5, 4].map(ContainerId));
    scenario.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    for container in (0..4).map(ContainerId) {
        let request =
            GetPlacement { group: GroupId::Container(ContainerKey { table: scenario.table, container }) };
        wait_until("the sealed container is released", async || {
            client.get_pool().call_directory(&request, client.get_call_deadline()).await.unwrap().is_none()
        })
        .await;
    }
    let log_nodes = scenario.list_log_holders().await;
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;

    assert!(append_to_stream("0", 2..3).await >= earlier_ids[0]);
    assert!(append_to_stream("1", 3..4).await >= earlier_ids[1]);
    let query = format!("SELECT value FROM {TABLE} WHERE value IN (0, 2) ORDER BY _row_id");
    assert_eq!(scenario.run_sql(&query).await, ["0", "2"]);
}
