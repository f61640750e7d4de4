//! Most disks of a group return to old copies. Every answer is then exact or an error.

use std::ops::Range;
use std::path::Path;

use restow_client::TableOptions;
use restow_protocol::messages::node::Ping;
use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::messages::table::ReadTableReplica;
use restow_testkit::copy_directory;

use super::lost_history::wait_for_quarantine;
use super::*;
use crate::support::{assert_exit_code, run_restow};
use crate::values::get_schema;

pub(super) const RECOVER: [&str; 3] = ["cluster", "recover", "--accept-data-loss"];

/// Starts a cluster whose table holds the values `0..10`, and returns the node indexes of its only container.
pub(super) async fn start_with_container(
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
pub fn copy_disks(cluster: &ProcessCluster, indexes: &[usize]) {
    for &index in indexes {
        let directory = cluster.get_data_directory(index);
        cluster.pause_node(index).unwrap();
        copy_directory(&directory, &directory.with_extension("copy")).unwrap();
        cluster.resume_node(index).unwrap();
    }
}

pub fn restart_from_copies(cluster: &mut ProcessCluster, indexes: &[usize]) {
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

/// Gives the files of `target` the contents that they have in `source`, and keeps their inodes.
fn roll_back_in_place(source: &Path, target: &Path) {
    for path in restow_testkit::list_files(target) {
        if !source.join(path.strip_prefix(target).unwrap()).exists() {
            std::fs::remove_file(path).unwrap();
        }
    }
    for path in restow_testkit::list_files(source) {
        let target_path = target.join(path.strip_prefix(source).unwrap());
        std::fs::create_dir_all(target_path.parent().unwrap()).unwrap();
        std::fs::write(target_path, std::fs::read(path).unwrap()).unwrap();
    }
}

/// No machine reboots, and the snapshots are seconds old. A second restart does not make the disks current either.
#[tokio::test(flavor = "multi_thread")]
async fn disks_that_are_rolled_back_in_place_wait_for_a_silent_voter() {
    let (mut cluster, client, indexes) = start_with_container(5, None, 1000).await;
    let others = Vec::from_iter((0..5).filter(|index| *index != indexes[0]));
    wait_for_log_markers(&cluster, &others).await;
    copy_disks(&cluster, &others);
    append_batches(&client, 10..20).await;
    // The log and the container now commit only with the first replica's node.
    let outsider = *others.iter().find(|index| !indexes.contains(index)).unwrap();
    [outsider, indexes[1]].into_iter().for_each(|index| cluster.kill_node(index));
    append_batches(&client, 20..40).await;
    cluster.kill_all_processes();
    for directory in others.iter().map(|index| cluster.get_data_directory(*index)) {
        roll_back_in_place(&directory.with_extension("copy"), &directory);
    }
    for _ in 0..2 {
        others.iter().for_each(|index| cluster.spawn_node(*index).unwrap());
        assert_unavailable(&cluster).await;
        wait_for_problem(&client, is_table_log, "no answer from nodes").await;
    }
    cluster.restart_stopped_nodes().await.unwrap();
    assert_values(&cluster, 0..40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_voter_that_returns_with_commits_that_its_log_has_lost_quarantines_them() {
    let (mut cluster, _, current) = restart_four_old_disks(Some(Duration::from_secs(5))).await;
    let client = cluster.create_client();
    wait_until("the log has a leader", async || {
        cluster.find_leader(GroupId::Table(restow_types::TableId(0))).await.is_some()
    })
    .await;
    cluster.spawn_node(current).unwrap();
    let quarantine = wait_for_quarantine(&cluster, current).await;
    let report =
        run_restow_json(&cluster, &["export-quarantine", quarantine.to_str().unwrap(), "saved"]).await;
    assert_eq!(report["files"][0]["row_count"], 40, "{report}");
    append_batches(&client, 10..20).await;
    assert_values(&cluster, 0..20).await;
}

pub(super) async fn list_log_nodes(client: &Client) -> Vec<usize> {
    let group = GroupId::Table(client.get_table_snapshot(TABLE).await.unwrap().id);
    let placement =
        client.get_pool().call_directory(&GetPlacement { group }, client.get_call_deadline()).await;
    placement.unwrap().unwrap().replicas.iter().map(|it| it.0 as usize - 1).collect()
}

/// Appends values from 10 on, until the node at `observer` has stored the position of one of these appends.
pub(super) async fn append_until_observed(cluster: &ProcessCluster, client: &Client, observer: usize) {
    let path = cluster.get_data_directory(observer).join("known-commits.json");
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
        let request = ReadTableReplica {
            table: restow_types::TableId(0),
            known_version: Some(version),
            accepts_relay: true,
            commits_with_peers: false,
        };
        wait_until("the replica has the whole log", async || {
            let read = client.get_pool().call(cluster.get_nodes()[current].id, &request).await;
            read.is_ok_and(|read| read.is_some_and(|read| read.log.applied == read.log.last))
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
    let paths = restow_testkit::list_files(&wait_for_quarantine(&cluster, current).await);
    assert_eq!(
        paths.iter().filter(|path| path.extension().is_some_and(|it| it == "restow")).count(),
        file_count
    );

    append_batches(&client, 10..20).await;
    assert_values(&cluster, 0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_current_node_of_a_table_quarantines_its_rows_after_its_replacement() {
    check_return_after_replacement(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_current_replica_of_a_log_quarantines_its_rows_after_its_replacement() {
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
    wait_for_quarantine(&cluster, current).await;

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
async fn a_directory_that_continues_from_old_disks_reuses_no_table_id_or_token_id() {
    let (mut cluster, client, indexes) = start_with_container(3, None, 1000).await;
    copy_disks(&cluster, &indexes);
    let lost_table = client.create_table("lost", get_schema(), TableOptions::default()).await.unwrap();
    let mut table_ids = BTreeSet::from([lost_table.id]);
    let create_token = async |cluster: &ProcessCluster, file: &str| {
        let arguments = ["token", "create", "ada", "--grant", "reader:events", "--output", file];
        run_restow_json(cluster, &arguments).await["id"].to_string()
    };
    let mut token_ids = BTreeSet::from([create_token(&cluster, "lost.json").await]);
    for file in ["first.json", "second.json"] {
        cluster.kill_all_nodes();
        restart_from_copies(&mut cluster, &indexes);
        cluster.wait_until_ready().await.unwrap();
        copy_disks(&cluster, &indexes);
        let table = cluster.create_client().create_table("new", get_schema(), TableOptions::default()).await;
        assert!(table_ids.insert(table.unwrap().id), "the id of the lost table is reused");
        assert!(token_ids.insert(create_token(&cluster, file).await), "the id of the lost token is reused");
    }
}

/// The joined node is no replica of the directory, and its copies of the tokens and tables are ahead of the old disks. It
/// answers, so the directory continues only by force.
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
            let request = ReadTableReplica {
                table,
                known_version: None,
                accepts_relay: true,
                commits_with_peers: false,
            };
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
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    wait_until("the recovery ends", async || run_restow(&cluster, &RECOVER).await.status.success()).await;

    run_restow_json(&cluster, &["token", "revoke", &kept_token]).await;
    wait_until("the revocation takes effect", async || is_denied(&kept_reader).await).await;
    assert!(!lost_tokens.contains(&create_reader(&cluster, "new").await.0));
}

/// The five disks of both logs lose the drop of the table, which the sixth node knows.
async fn lose_drop() -> ProcessCluster {
    let (mut cluster, client, _) = start_with_container(5, None, 1000).await;
    let joined = join_node(&mut cluster).await;
    let founders = [0, 1, 2, 3, 4];
    copy_disks(&cluster, &founders);
    assert_exit_code(&run_restow(&cluster, &["sql", &format!("DROP TABLE {TABLE}")]).await, 0);
    let path = cluster.get_data_directory(joined).join("dropped_tables.json");
    wait_until("the sixth node stores the drop", async || path.exists()).await;
    restart_from_copies(&mut cluster, &founders);
    wait_for_problem(&client, |group| group == GroupId::Directory, "cluster recover").await;
    let estimate = run_restow_json(&cluster, &["cluster", "recover"]).await;
    let is_dropped = |group: &serde_json::Value| {
        group["table"] == TABLE && group["loss"].as_str().unwrap().contains("is DROPPED with all its rows")
    };
    assert!(estimate["groups"].as_array().unwrap().iter().any(is_dropped), "{estimate}");
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_without_the_node_that_knows_a_lost_drop_keeps_the_table() {
    let mut cluster = lose_drop().await;
    cluster.kill_node(5);
    run_restow_json(&cluster, &[&RECOVER[..], &["--lost", &cluster.get_nodes()[5].name]].concat()).await;
    append_batches(&cluster.create_client(), 10..20).await;
    assert_values(&cluster, 0..20).await;
}

/// So the drop removes no row that it had not removed before.
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_repeats_a_lost_drop_of_a_table_that_can_take_no_append_until_then() {
    let cluster = lose_drop().await;
    let client = cluster.create_client();
    append_values(&client.with_timeout(Duration::from_secs(4)), 10..20).await.unwrap_err();
    run_restow_json(&cluster, &RECOVER).await;
    create_table(&client, 1000).await;
    append_batches(&client, 100..110).await;
    assert_values(&cluster, 100..110).await;
}

/// Each restart starts epochs in the container. Without `is_replaced`, the node with that history returns while it is
/// still a voter of the container.
async fn check_lost_history_with_restarts(restart_count: i64, is_replaced: bool) {
    let (mut cluster, client, indexes) = start_with_container(5, Some(Duration::from_secs(5)), 1000).await;
    let current = indexes[0];
    let others = Vec::from_iter((0..5).filter(|index| *index != current));
    copy_disks(&cluster, &others);
    client.create_table("twice", get_schema(), TableOptions::default()).await.unwrap();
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
    let table = client.create_table("twice", get_schema(), TableOptions::default()).await.unwrap();
    append_batches(&client, 10..30).await;
    cluster.spawn_node(current).unwrap();
    wait_for_quarantine(&cluster, current).await;
    cluster.wait_until_ready().await.unwrap();
    assert_values(&cluster, 0..30).await;
    wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, 4]).await;
    assert_replicas_agree(&cluster).await;
    let client = cluster.create_client();
    assert_eq!(client.list_tables().await.unwrap(), [TABLE, "twice"]);
    assert_eq!(client.get_table_snapshot("twice").await.unwrap().id, table.id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_lost_history_has_more_fences_replaces_no_newer_rows_or_names() {
    check_lost_history_with_restarts(2, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_member_whose_lost_history_has_later_terms_replaces_no_newer_rows_or_names() {
    check_lost_history_with_restarts(4, true).await;
}
