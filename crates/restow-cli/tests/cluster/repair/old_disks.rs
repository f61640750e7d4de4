//! Most disks of a group return to old copies. Every answer is then exact or an error.

use std::ops::Range;

use restow_client::TableOptions;
use restow_protocol::messages::node::Ping;
use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::messages::table::ReadTableReplica;
use restow_testkit::copy_directory;

use super::*;
use crate::support::{assert_exit_code, assert_failure, run_restow};
use crate::values::get_schema;

const RECOVER: [&str; 3] = ["cluster", "recover", "--accept-data-loss"];

/// Starts a cluster whose table holds the values `0..10`, and returns the node indexes of its only container.
async fn start_with_container(
    node_count: usize,
    repair_delay: Option<Duration>,
    container_rows: u64,
) -> (ProcessCluster, Client, Vec<usize>) {
    let options = ClusterOptions { node_count, repair_delay, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, container_rows).await;
    append_batches(&client, 0..10).await;
    wait_for_full_groups(&cluster, &client, &Vec::from_iter(0..node_count)).await;
    cluster.wait_until_ready().await.unwrap();
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let indexes = Vec::from_iter(snapshot.containers[0].replicas.iter().map(|node| node.0 as usize - 1));
    for index in &indexes {
        super::forced_recovery::wait_for_replicas(&cluster, &client, *index).await;
    }
    (cluster, client, indexes)
}

/// One node is paused at a time.
fn copy_disks(cluster: &ProcessCluster, indexes: &[usize]) {
    for &index in indexes {
        let directory = cluster.get_data_directory(index);
        cluster.pause_node(index).unwrap();
        copy_directory(&directory, &directory.with_extension("copy")).unwrap();
        cluster.resume_node(index).unwrap();
    }
}

fn restart_from_copies(cluster: &mut ProcessCluster, indexes: &[usize]) {
    for &index in indexes {
        let directory = cluster.get_data_directory(index);
        cluster.wipe_node(index).unwrap();
        std::fs::rename(directory.with_extension("copy"), directory).unwrap();
    }
    indexes.iter().for_each(|index| cluster.spawn_node(*index).unwrap());
}

async fn assert_unavailable(cluster: &ProcessCluster) {
    let query = format!("SELECT sum(value) FROM {TABLE}");
    assert_exit_code(&run_restow(cluster, &["sql", &query, "--timeout", "4s"]).await, 6);
}

async fn wait_for_problem(client: &Client, is_selected: impl Fn(GroupId) -> bool, expected: &str) {
    wait_until(&format!("a replica reports {expected:?}"), async || {
        let statuses = client.get_status().await.into_iter().flat_map(|report| report.status);
        let mut replicas = statuses.flat_map(|status| status.replicas).filter(|it| is_selected(it.group));
        replicas.any(|replica| replica.problem.is_some_and(|problem| problem.contains(expected)))
    })
    .await;
}

fn is_table_log(group: GroupId) -> bool {
    matches!(group, GroupId::Table(_))
}

/// The lost commits add `lost_values`. All three replicas then start together, so none is missing.
async fn check_container_behind_its_publication(container_rows: u64, lost_values: Range<i64>) {
    let (mut cluster, client, indexes) = start_with_container(5, None, container_rows).await;
    copy_disks(&cluster, &indexes[..2]);
    cluster.kill_node(indexes[2]);
    append_batches(&client, lost_values).await;
    restart_from_copies(&mut cluster, &indexes[..2]);
    cluster.spawn_node(indexes[2]).unwrap();
    append_batches(&client, 10..60).await;
    assert_unavailable(&cluster).await;
    wait_for_problem(&client, GroupId::is_container, "cluster recover").await;
    assert!(!run_restow(&cluster, &["verify", TABLE, "--timeout", "3s"]).await.status.success());

    run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_container_behind_its_publication_acknowledges_nothing_and_needs_a_forced_recovery() {
    check_container_behind_its_publication(1000, 100..130).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_container_behind_its_publication_is_reported_and_recovered() {
    check_container_behind_its_publication(40, 100..130).await;
}

/// Leaves the values `10..40` on only one node, which is stopped. Returns its index too.
async fn restart_four_old_disks(repair_delay: Option<Duration>) -> (ProcessCluster, Client, usize) {
    let (mut cluster, client, indexes) = start_with_container(5, repair_delay, 1000).await;
    let current = indexes[0];
    let others = Vec::from_iter((0..5).filter(|index| *index != current));
    copy_disks(&cluster, &others);
    append_batches(&client, 10..20).await;
    // The log and the container now commit only with that node, which stores the commit index with each entry.
    let outsider = *others.iter().find(|index| !indexes.contains(index)).unwrap();
    [outsider, indexes[1]].into_iter().for_each(|index| cluster.kill_node(index));
    append_batches(&client, 20..40).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &others);
    (cluster, client, current)
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_replicas_of_a_log_wait_for_a_silent_voter() {
    let (mut cluster, client, _) = restart_four_old_disks(None).await;
    assert_unavailable(&cluster).await;
    wait_for_problem(&client, is_table_log, "no answer from nodes").await;
    cluster.restart_stopped_nodes().await.unwrap();
    assert_values(&cluster, 0..40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_stops_when_a_dead_voter_returns_with_commits_that_its_log_has_lost() {
    let (mut cluster, _, current) = restart_four_old_disks(Some(Duration::from_secs(5))).await;
    let client = cluster.create_client();
    wait_until("the log has a leader", async || {
        cluster.find_leader(GroupId::Table(restow_types::TableId(0))).await.is_some()
    })
    .await;
    cluster.spawn_node(current).unwrap();
    wait_for_problem(&client, is_table_log, "cluster recover").await;
    assert_unavailable(&cluster).await;
}

async fn list_log_nodes(client: &Client) -> Vec<usize> {
    let group = GroupId::Table(client.get_table_snapshot(TABLE).await.unwrap().id);
    let placement =
        client.get_pool().call_directory(&GetPlacement { group }, client.get_call_deadline()).await;
    placement.unwrap().unwrap().replicas.iter().map(|it| it.0 as usize - 1).collect()
}

/// Appends values from 10 on, until the node at `observer` has stored the position of one of these appends.
async fn append_until_observed(cluster: &ProcessCluster, client: &Client, observer: usize) {
    let path = cluster.get_data_directory(observer).join("table-logs.json");
    let mut value_count = 10;
    // The first two changes of the file can record earlier entries.
    for _ in 0..3 {
        let contents = std::fs::read(&path).ok();
        for _ in 0..100 {
            append_batches(client, value_count..value_count + 10).await;
            value_count += 10;
            if std::fs::read(&path).ok() != contents {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_log_whose_every_disk_is_old_is_detected_by_the_other_nodes() {
    let (mut cluster, client, _) = start_with_container(8, None, 100_000).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let indexes = list_log_nodes(&client).await;
    copy_disks(&cluster, &indexes);
    append_until_observed(&cluster, &client, (0..8).find(|index| !indexes.contains(index)).unwrap()).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &indexes);
    (0..8).filter(|index| !indexes.contains(index)).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_unavailable(&cluster).await;
    wait_for_problem(&client, is_table_log, "cluster recover").await;

    run_restow_json(&cluster, &RECOVER).await;
    assert_ne!(cluster.create_client().get_table_snapshot(TABLE).await.unwrap().lineage, snapshot.lineage);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_table_log_does_not_wait_for_drained_observers() {
    let (mut cluster, client, _) = start_with_container(8, None, 1000).await;
    for index in 5..8 {
        run_restow_json(&cluster, &["cluster", "drain", &cluster.get_nodes()[index].name]).await;
    }
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, 4]).await;
    cluster.kill_all_nodes();
    (0..5).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_values(&cluster, 0..10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_table_log_waits_for_its_observers_although_one_is_drained() {
    let (mut cluster, client, _) = start_with_container(5, None, 100_000).await;
    // The logs stay on the first five nodes, so the directory does not wait for the others.
    for _ in 5..8 {
        join_node(&mut cluster).await;
    }
    run_restow_json(&cluster, &["cluster", "drain", &cluster.get_nodes()[7].name]).await;
    let log_nodes = [0, 1, 2, 3, 4];
    assert_eq!(BTreeSet::from_iter(list_log_nodes(&client).await), log_nodes.into());
    copy_disks(&cluster, &log_nodes);
    append_until_observed(&cluster, &client, 5).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &log_nodes);
    wait_until("the directory is available", async || client.describe_cluster().await.is_ok()).await;
    assert_unavailable(&cluster).await;
    wait_for_problem(&client, is_table_log, "wait for other nodes").await;
    cluster.spawn_node(5).unwrap();
    wait_for_problem(&client, is_table_log, "cluster recover").await;
    assert_unavailable(&cluster).await;
}

/// Five of six nodes continue from old disks, and replace the replicas of the sixth before it returns.
async fn check_return_after_replacement(is_in_log: bool) {
    let (mut cluster, client, indexes) = start_with_container(6, Some(Duration::from_secs(3)), 100_000).await;
    let log_nodes = list_log_nodes(&client).await;
    let current = indexes.into_iter().chain(0..6).find(|it| log_nodes.contains(it) == is_in_log).unwrap();
    let others = Vec::from_iter((0..6).filter(|index| *index != current));
    copy_disks(&cluster, &others);
    if is_in_log {
        // A replica stores the commit index with the next entry.
        append_batches(&client, 10..40).await;
        let version = client.get_table_snapshot(TABLE).await.unwrap().version;
        let request = ReadTableReplica { table: restow_types::TableId(0), known_version: Some(version) };
        wait_until("the replica has the whole log", async || {
            let read = client.get_pool().call(cluster.get_nodes()[current].id, &request).await;
            read.is_ok_and(|read| read.is_some())
        })
        .await;
    } else {
        append_until_observed(&cluster, &client, current).await;
    }
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &others);
    let client = cluster.create_client();
    wait_until("the current node's replicas are replaced", async || {
        client
            .describe_cluster()
            .await
            .is_ok_and(|it| it.changes.is_empty() && it.nodes[current].replica_count == 0)
    })
    .await;
    assert_values(&cluster, 0..10).await;
    let file_count = count_container_files(&cluster, current);
    cluster.spawn_node(current).unwrap();
    wait_for_problem(&client, is_table_log, "have lost acknowledged commits").await;
    assert_unavailable(&cluster).await;
    assert_eq!(count_container_files(&cluster, current), file_count);

    run_restow_json(&cluster, &RECOVER).await;
    append_batches(&client, 10..20).await;
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_stops_when_its_only_current_node_returns_after_its_replacement() {
    check_return_after_replacement(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_stops_when_the_only_current_replica_of_its_log_returns_after_its_replacement() {
    check_return_after_replacement(true).await;
}

/// The sixth node has lost containers. The table reuses the ids of some while it is away, and would reach the others later.
#[tokio::test(flavor = "multi_thread")]
async fn the_containers_of_a_lost_history_never_join_their_table_again() {
    let (mut cluster, client, _) = start_with_container(5, Some(Duration::from_secs(3)), 20).await;
    let current = join_node(&mut cluster).await;
    let log_nodes = [0, 1, 2, 3, 4];
    copy_disks(&cluster, &log_nodes);
    append_batches(&client, 1000..1400).await;
    append_until_observed(&cluster, &client, current).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &log_nodes);
    let client = cluster.create_client();
    wait_until("the current node counts as dead", async || {
        client.describe_cluster().await.is_ok_and(|it| it.nodes[current].is_dead)
    })
    .await;
    append_batches(&client, 10..200).await;
    cluster.spawn_node(current).unwrap();
    wait_for_problem(&client, is_table_log, "have lost acknowledged commits").await;
    run_restow_json(&cluster, &RECOVER).await;

    // Every container then has a replica on that node.
    for index in 0..3 {
        run_restow_json(&cluster, &["cluster", "drain", &cluster.get_nodes()[index].name]).await;
    }
    append_batches(&client, 200..400).await;
    wait_for_full_groups(&cluster, &client, &[3, 4, current]).await;
    assert_values(&cluster, 0..400).await;
    assert_replicas_agree(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_with_a_longer_and_different_history_gets_a_new_lineage() {
    let (mut cluster, client, indexes) = start_with_container(3, None, 1000).await;
    let paths = [0, 1, 2].map(|index| cluster.get_data_directory(index).join("containers/0-0.restow"));
    let shared_version = client.get_table_snapshot(TABLE).await.unwrap().version.to_string();
    copy_disks(&cluster, &indexes);
    append_batches(&client, 10..50).await;
    wait_until("the file has every commit", async || {
        let output = run_restow(&cluster, &["inspect", paths[0].to_str().unwrap(), "--json"]).await;
        output.status.success() && crate::support::parse_json(&output)["row_count"] == 50
    })
    .await;
    cluster.kill_all_nodes();
    let longer_file = std::fs::read(&paths[0]).unwrap();
    restart_from_copies(&mut cluster, &indexes);
    cluster.wait_until_ready().await.unwrap();
    let client = cluster.create_client();
    assert_eq!(append_values(&client, 50..60).await.unwrap().container.0, 0);
    let lineage = client.get_table_snapshot(TABLE).await.unwrap().lineage;
    cluster.kill_all_nodes();
    std::fs::write(&paths[0], longer_file).unwrap();
    paths[1..].iter().for_each(|path| std::fs::remove_file(path).unwrap());
    (0..3).for_each(|index| cluster.spawn_node(index).unwrap());
    wait_for_problem(&client, GroupId::is_container, "cluster recover").await;
    wait_until("the log is available", async || client.get_table_snapshot(TABLE).await.is_ok()).await;

    let report = run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..50).await;
    assert_ne!(client.get_table_snapshot(TABLE).await.unwrap().lineage, lineage);
    assert_eq!(report["max_lost_row_count"], 10, "{report}");
    let query = format!("SELECT sum(value) FROM {TABLE}");
    let output =
        run_restow(&cluster, &["sql", &query, "--at-version", &shared_version, "--format", "csv"]).await;
    assert!(output.stdout.ends_with(b"\n45\n"), "{output:?}");
    // Only the retry of the lost append adds rows.
    append_batches(&client, 0..60).await;
    assert_values(&cluster, 0..60).await;
}

/// Nothing can tell this from a restart.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "acknowledged rows are missing without an error")]
async fn a_table_stops_when_every_disk_is_old() {
    let (mut cluster, client, indexes) = start_with_container(3, None, 1000).await;
    copy_disks(&cluster, &indexes);
    append_batches(&client, 10..30).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &indexes);
    let result = cluster.create_client().get_table_snapshot(TABLE).await;
    assert!(
        result.ok().is_none_or(|it| it.get_row_count() == 30),
        "acknowledged rows are missing without an error"
    );
}

/// If a node that knew a lost table returns, its replicas must not be taken for those of a new one.
#[tokio::test(flavor = "multi_thread")]
async fn a_directory_that_continues_from_old_disks_reuses_no_table_id() {
    let (mut cluster, client, indexes) = start_with_container(3, None, 1000).await;
    copy_disks(&cluster, &indexes);
    let lost_table = client.create_table("lost", get_schema(), TableOptions::default()).await.unwrap();
    let mut table_ids = BTreeSet::from([lost_table.id]);
    for _ in 0..2 {
        cluster.kill_all_nodes();
        restart_from_copies(&mut cluster, &indexes);
        cluster.wait_until_ready().await.unwrap();
        copy_disks(&cluster, &indexes);
        let table = cluster.create_client().create_table("new", get_schema(), TableOptions::default()).await;
        assert!(table_ids.insert(table.unwrap().id), "the id of the lost table is reused");
    }
}

/// The joined node is no replica of the directory, and its copies of the tokens and tables are ahead of the old disks.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_knows_lost_entries_of_the_directory_learns_new_tables_and_tokens() {
    let (mut cluster, client, _) = start_with_container(5, None, 1000).await;
    join_node(&mut cluster).await;
    let (indexes, node) = ([0, 1, 2, 3, 4], cluster.get_nodes()[5].id);
    let create_reader = async |cluster: &ProcessCluster, name: &str| {
        let client = cluster.create_client();
        let table = client.create_table(name, get_schema(), TableOptions::default()).await.unwrap().id;
        let (grant, file) = (format!("reader:{name}"), format!("{name}.json"));
        let token =
            run_restow_json(cluster, &["token", "create", name, "--grant", &grant, "--output", &file]).await;
        let reader = Client::connect(&cluster.get_directory().join(file)).await.unwrap();
        reader.get_pool().discover_nodes(&[node]).await;
        wait_until("the joined node accepts the token for the table", async || {
            let request = ReadTableReplica { table, known_version: None };
            matches!(
                reader.get_pool().call(node, &request).await,
                Ok(_) | Err(restow_protocol::CallError::NotLeader { .. })
            )
        })
        .await;
        (token["id"].to_string(), reader)
    };
    let is_denied = async |reader: &Client| {
        let result = reader.get_pool().call(node, &Ping).await.map_err(restow_types::Error::from);
        result.is_err_and(|error| error.kind == restow_types::ErrorKind::PermissionDenied)
    };
    let (kept_token, kept_reader) = create_reader(&cluster, "kept").await;
    copy_disks(&cluster, &indexes);
    let mut lost_tokens = Vec::new();
    for name in ["lost1", "lost2", "lost3"] {
        lost_tokens.push(create_reader(&cluster, name).await.0);
    }
    indexes.iter().for_each(|index| cluster.kill_node(*index));
    restart_from_copies(&mut cluster, &indexes);
    wait_until("the directory is available", async || client.describe_cluster().await.is_ok()).await;

    run_restow_json(&cluster, &["token", "revoke", &kept_token]).await;
    wait_until("the revocation takes effect", async || is_denied(&kept_reader).await).await;
    assert!(!lost_tokens.contains(&create_reader(&cluster, "new").await.0));
}

/// Four old disks lose the drop of the table, which then takes the values `10..20`. The fifth node returns.
async fn lose_drop_and_append() -> ProcessCluster {
    let (mut cluster, client, _) = start_with_container(5, Some(Duration::from_secs(3)), 1000).await;
    let others = [0, 1, 2, 3];
    copy_disks(&cluster, &others);
    assert_exit_code(&run_restow(&cluster, &["sql", &format!("DROP TABLE {TABLE}")]).await, 0);
    let path = cluster.get_data_directory(4).join("dropped_tables.json");
    wait_until("the fifth node stores the drop", async || path.exists()).await;
    // The directory now commits only with that node, which stores the commit index with each entry.
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    for name in ["first", "second"] {
        client.create_table(name, get_schema(), TableOptions::default()).await.unwrap();
    }
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &others);
    let client = cluster.create_client();
    wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
    append_batches(&client, 10..20).await;
    cluster.spawn_node(4).unwrap();
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn the_estimate_names_a_table_whose_lost_drop_the_recovery_would_repeat() {
    let mut cluster = lose_drop_and_append().await;
    let estimate = run_restow_json(&cluster, &["cluster", "recover"]).await;
    let is_dropped = |group: &serde_json::Value| {
        group["table"] == TABLE && group["loss"].as_str().unwrap().contains("is DROPPED with all its rows")
    };
    assert!(estimate["groups"].as_array().unwrap().iter().any(is_dropped), "{estimate}");

    cluster.kill_node(4);
    run_restow_json(&cluster, &[&RECOVER[..], &["--lost", &cluster.get_nodes()[4].name]].concat()).await;
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_keeps_a_table_that_has_taken_appends_since_its_drop_was_lost() {
    let mut cluster = lose_drop_and_append().await;
    let name = cluster.get_nodes()[4].name.clone();
    for extra_arguments in [&[][..], &["--drop-table", "other"]] {
        let output = run_restow(&cluster, &[&RECOVER[..], extra_arguments].concat()).await;
        assert_failure(&output, 2, &format!("nodes [{name:?}] know of a drop of tables [{TABLE:?}]"));
    }

    cluster.kill_node(4);
    run_restow_json(&cluster, &[&RECOVER[..], &["--lost", &name]].concat()).await;
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_repeats_a_lost_drop_that_the_operator_confirms() {
    let cluster = lose_drop_and_append().await;
    run_restow_json(&cluster, &[&RECOVER[..], &["--drop-table", TABLE]].concat()).await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 100..110).await;
    assert_values(&cluster, 100..110).await;
}

/// Four old disks lose the values `1000..1400`, and the table takes `new_values`. The fifth node returns. It has a replica
/// of the directory, so the directory needs a recovery too.
async fn lose_containers_and_append(new_values: Range<i64>) -> ProcessCluster {
    let (mut cluster, client, _) = start_with_container(5, Some(Duration::from_secs(3)), 20).await;
    let others = [0, 1, 2, 3];
    copy_disks(&cluster, &others);
    append_batches(&client, 1000..1400).await;
    // The directory now commits only with that node, which stores the commit index with each entry.
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    for name in ["first", "second"] {
        client.create_table(name, get_schema(), TableOptions::default()).await.unwrap();
    }
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &others);
    let client = cluster.create_client();
    wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
    append_batches(&client, new_values).await;
    client.wait_for_placement(client.get_table_snapshot(TABLE).await.unwrap().id).await.unwrap();
    cluster.spawn_node(4).unwrap();
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    wait_for_problem(&client, is_table_log, "cluster recover").await;
    cluster
}

/// Returns what `report` says about the table's log.
fn get_log_loss(report: &serde_json::Value) -> &str {
    let mut losses = report["groups"].as_array().unwrap().iter().filter(|group| group["table"] == TABLE);
    losses.next().unwrap()["loss"].as_str().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_directory_adopts_no_container_of_a_lost_history() {
    let mut cluster = lose_containers_and_append(10..20).await;
    let estimate = run_restow_json(&cluster, &["cluster", "recover"]).await;
    let report = run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..20).await;
    for report in [estimate, report] {
        assert!(get_log_loss(&report).contains("of that history stay LOST"), "{report}");
    }

    append_batches(&cluster.create_client(), 20..100).await;
    assert_values(&cluster, 0..100).await;
    cluster.wait_until_ready().await.unwrap();
    let paths = restow_testkit::list_files(&cluster.get_data_directory(4).join("containers"));
    let lost_paths = paths.iter().filter(|path| path.to_string_lossy().contains(".restow.lost-"));
    assert!(lost_paths.count() > 1, "the files of the lost containers are deleted: {paths:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_without_later_appends_gets_the_containers_of_its_lost_history_back() {
    let cluster = lose_containers_and_append(10..10).await;
    let estimate = run_restow_json(&cluster, &["cluster", "recover"]).await;
    assert!(get_log_loss(&estimate).contains("those appends may RETURN"), "{estimate}");
    run_restow_json(&cluster, &RECOVER).await;
    assert!(cluster.create_client().get_table_snapshot(TABLE).await.unwrap().get_row_count() > 20);
}

/// Two of the four nodes that have continued are lost, so the others may be stale, and every container must be adopted.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "rows of the lost history have returned")]
async fn a_lost_history_stays_lost_without_a_quorum_of_the_later_one() {
    let mut cluster = lose_containers_and_append(10..20).await;
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    let lost = format!("--lost={},{}", cluster.get_nodes()[0].name, cluster.get_nodes()[1].name);
    let report = run_restow_json(&cluster, &[&RECOVER[..], &[&lost]].concat()).await;
    assert!(get_log_loss(&report).contains("those appends may RETURN"), "{report}");
    let snapshot = cluster.create_client().get_table_snapshot(TABLE).await.unwrap();
    assert!(snapshot.get_row_count() <= 20, "rows of the lost history have returned");
}

/// The fifth node is paused, so it remembers the containers that have expired in the lost history.
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_keeps_new_containers_whose_ids_have_expired_in_a_lost_history() {
    let mut cluster = start_cluster_with(ClusterOptions {
        node_count: 5,
        repair_delay: Some(Duration::from_secs(3)),
        version_retention: Some(Duration::from_secs(2)),
        no_merge: true,
        ..ClusterOptions::default()
    })
    .await;
    let client = cluster.create_client();
    create_table(&client, 20).await;
    append_batches(&client, 0..10).await;
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, 4]).await;
    let others = [0, 1, 2, 3];
    for index in others {
        super::forced_recovery::wait_for_replicas(&cluster, &client, index).await;
    }
    copy_disks(&cluster, &others);
    append_batches(&client, 1000..1150).await;
    let statement = format!("ALTER TABLE {TABLE} SET (retention = '1s')");
    assert_exit_code(&run_restow(&cluster, &["sql", &statement]).await, 0);
    wait_until("the sealed containers are deleted", async || count_container_files(&cluster, 4) <= 1).await;
    // The directory now commits only with the fifth node.
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    for name in ["first", "second"] {
        client.create_table(name, get_schema(), TableOptions::default()).await.unwrap();
    }
    cluster.pause_node(4).unwrap();
    others.into_iter().for_each(|index| cluster.kill_node(index));
    restart_from_copies(&mut cluster, &others);
    let client = cluster.create_client();
    wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
    append_batches(&client, 10..300).await;
    cluster.resume_node(4).unwrap();
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    wait_for_problem(&client, is_table_log, "cluster recover").await;
    run_restow_json(&cluster, &RECOVER).await;
    assert_values(&cluster, 0..300).await;
}

/// Stops every node, once the directory has committed with the fifth, and starts the other four from their copies.
async fn continue_without_fifth_node(cluster: &mut ProcessCluster) -> Client {
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    for name in ["first", "second"] {
        cluster.create_client().create_table(name, get_schema(), TableOptions::default()).await.unwrap();
    }
    cluster.kill_all_nodes();
    restart_from_copies(cluster, &[0, 1, 2, 3]);
    let client = cluster.create_client();
    wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
    client
}

/// Each restart starts epochs in the container, and skips a random number of terms in the table's log. Without
/// `is_replaced`, the node with that history returns while it is still a voter of the container.
async fn check_lost_history_with_restarts(restart_count: i64, is_replaced: bool) {
    let (mut cluster, _, indexes) = start_with_container(5, Some(Duration::from_secs(5)), 1000).await;
    let current = indexes[0];
    let others = Vec::from_iter((0..5).filter(|index| *index != current));
    copy_disks(&cluster, &others);
    for start in (0..restart_count).map(|index| 1000 + 10 * index) {
        cluster.kill_all_nodes();
        cluster.restart_stopped_nodes().await.unwrap();
        append_batches(&cluster.create_client(), start..start + 10).await;
    }
    // The log and the container now commit only with that node, which stores the commit index with each entry.
    let outsider = *others.iter().find(|index| !indexes.contains(index)).unwrap();
    [outsider, indexes[1]].into_iter().for_each(|index| cluster.kill_node(index));
    append_batches(&cluster.create_client(), 2000..2020).await;
    cluster.kill_all_nodes();
    restart_from_copies(&mut cluster, &others);
    let client = cluster.create_client();
    let current_id = cluster.get_nodes()[current].id;
    wait_until("the table returns with the required replicas", async || {
        let snapshot = client.get_table_snapshot(TABLE).await;
        snapshot.is_ok_and(|it| !(is_replaced && it.containers[0].replicas.contains(&current_id)))
    })
    .await;
    append_batches(&client, 10..30).await;
    cluster.spawn_node(current).unwrap();
    wait_for_problem(&client, is_table_log, "cluster recover").await;
    wait_until("the recovery ends", async || run_restow(&cluster, &RECOVER).await.status.success()).await;
    assert_values(&cluster, 0..30).await;
    cluster.wait_until_ready().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_lost_history_has_more_fences_replaces_no_newer_rows() {
    check_lost_history_with_restarts(2, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_member_whose_lost_history_has_later_terms_replaces_no_newer_rows() {
    check_lost_history_with_restarts(4, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_table_does_not_take_the_name_of_a_newer_one() {
    let (mut cluster, client, _) = start_with_container(5, Some(Duration::from_secs(3)), 1000).await;
    copy_disks(&cluster, &[0, 1, 2, 3]);
    let lost_table = client.create_table("twice", get_schema(), TableOptions::default()).await.unwrap();
    let request = ReadTableReplica { table: lost_table.id, known_version: None };
    wait_until("the fifth node has the table's log", async || {
        client.get_pool().call(cluster.get_nodes()[4].id, &request).await.is_ok_and(|read| read.is_some())
    })
    .await;
    let client = continue_without_fifth_node(&mut cluster).await;
    let table = client.create_table("twice", get_schema(), TableOptions::default()).await.unwrap();
    cluster.spawn_node(4).unwrap();
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    run_restow_json(&cluster, &RECOVER).await;
    let client = cluster.create_client();
    assert_eq!(client.get_table_snapshot("twice").await.unwrap().id, table.id);
    let name = format!("twice_recovered_{}", lost_table.id);
    assert_eq!(client.get_table_snapshot(&name).await.unwrap().id, lost_table.id);
}

/// Four old disks lose a rename of the table to `retired`, and then run `newer_statements`. The fifth node returns.
async fn lose_rename(newer_statements: &[&str]) -> ProcessCluster {
    let (mut cluster, _, _) = start_with_container(5, Some(Duration::from_secs(3)), 1000).await;
    copy_disks(&cluster, &[0, 1, 2, 3]);
    let statement = format!("ALTER TABLE {TABLE} RENAME TO retired");
    assert_exit_code(&run_restow(&cluster, &["sql", &statement]).await, 0);
    let path = cluster.get_data_directory(4).join("access.json");
    let has_rename = async || std::fs::read_to_string(&path).is_ok_and(|text| text.contains("retired"));
    wait_until("the fifth node stores the rename", has_rename).await;
    let client = continue_without_fifth_node(&mut cluster).await;
    for statement in newer_statements {
        assert_exit_code(&run_restow(&cluster, &["sql", statement]).await, 0);
    }
    append_batches(&client, 10..20).await;
    cluster.spawn_node(4).unwrap();
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    cluster
}

async fn check_lost_rename(lost_indexes: &[usize]) {
    let mut cluster = lose_rename(&[]).await;
    lost_indexes.iter().for_each(|index| cluster.kill_node(*index));
    let options = Vec::from_iter(
        lost_indexes.iter().map(|index| format!("--lost={}", cluster.get_nodes()[*index].name)),
    );
    let arguments = Vec::from_iter(RECOVER.into_iter().chain(options.iter().map(String::as_str)));
    run_restow_json(&cluster, &arguments).await;
    let result = cluster.create_client().get_table_snapshot("retired").await;
    assert!(result.is_err(), "the rename of the lost history has returned");
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_applies_no_rename_of_a_lost_history() {
    check_lost_rename(&[]).await;
}

/// The two survivors of the newer history may be stale, so the renames that the nodes know must be adopted.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the rename of the lost history has returned")]
async fn a_lost_rename_stays_lost_without_a_quorum_of_the_later_history() {
    check_lost_rename(&[0, 1]).await;
}

/// Waits until the replica of `group` on each of the five nodes has stopped for lost commits.
async fn wait_for_stopped_replicas(client: &Client, group: GroupId) {
    wait_until(&format!("every replica of {group} has stopped"), async || {
        let statuses = client.get_status().await.into_iter().flat_map(|report| report.status);
        let replicas = statuses.flat_map(|status| status.replicas).filter(|it| it.group == group);
        replicas.filter_map(|it| it.problem).filter(|it| it.contains("cluster recover")).count() == 5
    })
    .await;
}

/// The newer rename gives the other nodes' copies the greatest version, so the recovery ignores the fifth node's.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the node checks rights by the name of the lost history")]
async fn a_node_forgets_a_lost_rename_after_the_recovery() {
    let cluster =
        lose_rename(&["CREATE TABLE other (k BIGINT)", "ALTER TABLE other RENAME TO renamed"]).await;
    wait_for_stopped_replicas(&cluster.create_client(), GroupId::Directory).await;
    run_restow_json(&cluster, &RECOVER).await;
    let table = cluster.create_client().get_table_snapshot(TABLE).await.unwrap().id;
    let grant = format!("reader:{TABLE}");
    run_restow_json(&cluster, &["token", "create", "ada", "--grant", &grant, "--output", "ada.json"]).await;
    let reader = Client::connect(&cluster.get_directory().join("ada.json")).await.unwrap();
    let node = cluster.get_nodes()[4].id;
    wait_until("the node accepts the token", async || reader.get_pool().call(node, &Ping).await.is_ok())
        .await;
    let result = reader.get_pool().call(node, &ReadTableReplica { table, known_version: None }).await;
    let error_kind = result.err().map(|error| restow_types::Error::from(error).kind);
    let is_denied = error_kind == Some(restow_types::ErrorKind::PermissionDenied);
    assert!(!is_denied, "the node checks rights by the name of the lost history");
}
