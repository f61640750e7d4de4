//! The cluster continues from old disks, and a node returns with the lost history. It changes nothing of the newer one,
//! and no forced recovery is needed.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Instant;

use restow_client::TableOptions;
use restow_protocol::messages::history::{AddIncarnation, ReadKnownCommits};
use restow_protocol::messages::node::Ping;
use restow_protocol::messages::query::ListHeldContainers;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_types::directory::{DirectoryBranch, Incarnation};
use restow_types::{ErrorKind, TableId};

use super::old_disks::{RECOVER, copy_disks, restart_from_copies};
use super::*;
use crate::support::{assert_exit_code, assert_failure, run_restow};
use crate::values::get_schema;

/// Returns the directory of the quarantine that `restow status` reports for the node at `index`.
pub async fn wait_for_quarantine(cluster: &ProcessCluster, index: usize) -> PathBuf {
    let client = cluster.create_client();
    wait_until("the node reports a quarantine", async || {
        let status = client.get_status().await.swap_remove(index).status;
        status
            .is_ok_and(|status| status.history_problems.iter().any(|problem| problem.contains("quarantined")))
    })
    .await;
    let directory = cluster.get_data_directory(index).join("quarantine");
    std::fs::read_dir(directory).unwrap().next().unwrap().unwrap().path()
}

fn create_node_pool(cluster: &ProcessCluster) -> ConnectionPool {
    let config = ClusterConfig::read(&cluster.get_directory().join("nodes.json")).unwrap();
    ConnectionPool::new(Credentials::for_node(&config, NodeId(1)), &config.cluster.nodes)
}

/// Five nodes whose table holds the values `0..10`. One has a replica of its container, and the others' disks are copied.
struct Fork {
    cluster: ProcessCluster,
    returning: usize,
    others: Vec<usize>,
    is_paused: bool,
}

impl Fork {
    async fn start(container_rows: u64) -> Self {
        let options = ClusterOptions {
            node_count: 5,
            repair_delay: Some(Duration::from_secs(5)),
            version_retention: Some(Duration::from_secs(20)),
            no_merge: true,
            ..ClusterOptions::default()
        };
        let mut cluster = start_cluster_with(options).await;
        let client = cluster.create_client();
        create_table(&client, container_rows).await;
        append_batches(&client, 0..10).await;
        wait_for_full_groups(&cluster, &client, &[0, 1, 2, 3, 4]).await;
        cluster.wait_until_ready().await.unwrap();
        for index in 0..5 {
            super::forced_recovery::wait_for_replicas(&cluster, &client, index).await;
        }
        let returning =
            client.get_table_snapshot(TABLE).await.unwrap().containers[0].replicas[0].0 as usize - 1;
        let others = Vec::from_iter((0..5).filter(|index| *index != returning));
        copy_disks(&cluster, &others);
        Self { cluster, returning, others, is_paused: false }
    }

    fn create_client(&self) -> Client {
        self.cluster.create_client()
    }

    /// Returns the CSV lines of the result, without the header.
    async fn run_sql(&self, statement: &str) -> Vec<String> {
        let output = run_restow(&self.cluster, &["sql", statement, "--format", "csv"]).await;
        assert_exit_code(&output, 0);
        String::from_utf8(output.stdout).unwrap().lines().skip(1).map(str::to_owned).collect()
    }

    fn restart_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.cluster.kill_machine(*index));
        indexes.iter().for_each(|index| self.cluster.spawn_node(*index).unwrap());
    }

    /// Each restart starts an incarnation of both logs, and epochs in the containers.
    async fn append_between_restarts(&mut self, restart_count: i64) {
        for start in (0..restart_count).map(|index| 5000 + 10 * index) {
            self.restart_nodes(&[0, 1, 2, 3, 4]);
            self.cluster.wait_until_ready().await.unwrap();
            append_batches(&self.create_client(), start..start + 10).await;
        }
    }

    async fn wait_until_commits_are_known(&self) {
        let pool = create_node_pool(&self.cluster);
        let request = ReadKnownCommits { logs: vec![GroupId::Directory, GroupId::Table(TableId(0))] };
        wait_until("every node knows the same commits", async || {
            let mut positions = BTreeSet::new();
            for node in self.cluster.get_nodes() {
                let Ok(known) = pool.call(node.id, &request).await else { return false };
                positions.insert(Vec::from_iter(known.logs.into_values().map(|log| log.position)));
            }
            positions.len() == 1
        })
        .await;
    }

    /// Ends the lost history, and starts the other four nodes from their copies.
    async fn continue_from_old_disks(&mut self) -> Client {
        // The returning node stores a record for each of these logs.
        for name in ["first", "second"] {
            self.create_client().create_table(name, get_schema(), TableOptions::default()).await.unwrap();
        }
        self.cluster.wait_until_ready().await.unwrap();
        self.wait_until_commits_are_known().await;
        match self.is_paused {
            true => self.cluster.pause_node(self.returning).unwrap(),
            false => self.cluster.kill_node(self.returning),
        }
        self.others.iter().for_each(|index| self.cluster.kill_node(*index));
        restart_from_copies(&mut self.cluster, &self.others);
        let client = self.create_client();
        wait_until("the table returns", async || client.get_table_snapshot(TABLE).await.is_ok()).await;
        client
    }

    async fn return_node(&mut self) -> PathBuf {
        match self.is_paused {
            true => self.cluster.resume_node(self.returning).unwrap(),
            false => self.cluster.spawn_node(self.returning).unwrap(),
        }
        wait_for_quarantine(&self.cluster, self.returning).await
    }

    /// Stops two nodes of the newer history for good, so that it has no majority left.
    async fn lose_two_nodes(&mut self) {
        self.cluster.wait_until_ready().await.unwrap();
        for index in &self.others {
            super::forced_recovery::wait_for_replicas(&self.cluster, &self.create_client(), *index).await;
        }
        self.others[..2].iter().for_each(|index| self.cluster.kill_node(*index));
    }

    async fn recover_without_two_nodes(&self) {
        let names = Vec::from_iter(
            self.others[..2].iter().map(|index| self.cluster.get_nodes()[*index].name.clone()),
        );
        run_restow_json(&self.cluster, &[&RECOVER[..], &["--lost", &names.join(",")]].concat()).await;
    }

    /// Checks the rows once every running node is ready and has its replicas, and that no lost table has returned.
    async fn assert_newer_history(&mut self, values: Range<i64>) {
        let client = self.create_client();
        let running = Vec::from_iter((0..5).filter(|index| self.cluster.is_node_running(*index)));
        self.cluster.wait_until_ready().await.unwrap();
        wait_for_full_groups(&self.cluster, &client, &running).await;
        assert_values(&self.cluster, values).await;
        assert_replicas_agree(&self.cluster).await;
        let tables = client.list_tables().await.unwrap();
        assert!(
            !tables.iter().any(|name| ["first", "second", "retired"].contains(&name.as_str())),
            "{tables:?}"
        );
        for index in self.others.iter().copied() {
            assert!(
                !self.cluster.get_data_directory(index).join("quarantine").exists(),
                "node index {index}"
            );
        }
    }

    async fn assert_column_names(&self, expected: &[&str]) {
        let snapshot = self.create_client().get_table_snapshot(TABLE).await.unwrap();
        assert_eq!(
            Vec::from_iter(snapshot.schema.columns.iter().map(|column| column.name.as_str())),
            expected
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_lost_history_wins_no_election_although_the_other_nodes_restart_as_it_returns() {
    let mut fork = Fork::start(100_000).await;
    append_batches(&fork.create_client(), 1000..4000).await;
    fork.append_between_restarts(4).await;
    let client = fork.continue_from_old_disks().await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN newer BIGINT")).await;
    append_batches(&client, 10..30).await;
    fork.restart_nodes(&fork.others.clone());
    fork.return_node().await;
    fork.assert_newer_history(0..30).await;
    fork.assert_column_names(&["value", "newer"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_history_with_a_forced_recovery_of_its_own_is_not_followed() {
    let mut fork = Fork::start(1000).await;
    for index in fork.others[..3].iter().copied() {
        fork.cluster.wipe_node(index).unwrap();
    }
    fork.restart_nodes(&fork.others.clone()[..3]);
    wait_until("the recovery ends", async || run_restow(&fork.cluster, &RECOVER).await.status.success())
        .await;
    append_batches(&fork.create_client(), 1000..1030).await;
    wait_for_full_groups(&fork.cluster, &fork.create_client(), &[0, 1, 2, 3, 4]).await;
    let client = fork.continue_from_old_disks().await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN newer BIGINT")).await;
    append_batches(&client, 10..30).await;
    fork.return_node().await;
    fork.assert_newer_history(0..30).await;
    fork.assert_column_names(&["value", "newer"]).await;
}

/// The lost history has appends and containers, and gives the table's name to another one.
async fn start_with_lost_appends_and_renames() -> Fork {
    let mut fork = Fork::start(20).await;
    append_batches(&fork.create_client(), 1000..1200).await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} RENAME TO retired")).await;
    create_table(&fork.create_client(), 20).await;
    append_batches(&fork.continue_from_old_disks().await, 10..20).await;
    fork
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_appends_and_renames_stay_lost_although_two_nodes_restart() {
    let mut fork = start_with_lost_appends_and_renames().await;
    fork.restart_nodes(&fork.others.clone()[..2]);
    fork.return_node().await;
    fork.assert_newer_history(0..20).await;
    assert_eq!(run_restow_json(&fork.cluster, &RECOVER).await["groups"], serde_json::json!([]));

    // The table now reaches the ids of the lost containers.
    append_batches(&fork.create_client(), 20..260).await;
    fork.assert_newer_history(0..260).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_appends_and_renames_stay_lost_without_a_majority_of_the_newer_history() {
    let mut fork = start_with_lost_appends_and_renames().await;
    fork.lose_two_nodes().await;
    fork.return_node().await;
    fork.recover_without_two_nodes().await;
    fork.assert_newer_history(0..20).await;
}

/// Only two of the four nodes that took part in both histories are left, so neither side gives way by itself.
#[tokio::test(flavor = "multi_thread")]
async fn two_histories_stay_apart_until_a_recovery_decides_between_them() {
    let mut fork = Fork::start(1000).await;
    fork.append_between_restarts(1).await;
    append_batches(&fork.continue_from_old_disks().await, 10..20).await;
    fork.lose_two_nodes().await;
    fork.cluster.spawn_node(fork.returning).unwrap();
    let client = fork.create_client();
    wait_until("the status names the conflict", async || {
        let status = client.get_status().await.swap_remove(fork.returning).status;
        status
            .is_ok_and(|it| it.history_problems.iter().any(|problem| problem.contains("has another history")))
    })
    .await;

    fork.cluster.kill_node(fork.returning);
    let lost = [fork.returning, fork.others[0], fork.others[1]]
        .map(|index| fork.cluster.get_nodes()[index].name.clone());
    run_restow_json(&fork.cluster, &[&RECOVER[..], &["--lost", &lost.join(",")]].concat()).await;
    fork.return_node().await;
    fork.assert_newer_history(0..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_forgets_the_names_tokens_and_drops_of_a_lost_history() {
    let mut fork = Fork::start(1000).await;
    let create_reader = async |fork: &Fork, user: &str| {
        let grant = format!("reader:{TABLE}");
        let file = format!("{user}.json");
        run_restow_json(&fork.cluster, &["token", "create", user, "--grant", &grant, "--output", &file])
            .await;
        Client::connect(&fork.cluster.get_directory().join(file)).await.unwrap()
    };
    let node = fork.cluster.get_nodes()[fork.returning].id;
    let lost_reader = create_reader(&fork, "lost").await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} RENAME TO retired")).await;
    fork.run_sql("DROP TABLE retired").await;
    let directory = fork.cluster.get_data_directory(fork.returning);
    wait_until("the node stores the rename and the drop", async || {
        let names = std::fs::read_to_string(directory.join("access.json")).unwrap();
        names.contains("retired") && directory.join("dropped_tables.json").exists()
    })
    .await;
    let client = fork.continue_from_old_disks().await;
    fork.run_sql("CREATE TABLE other (k BIGINT)").await;
    fork.run_sql("ALTER TABLE other RENAME TO renamed").await;
    append_batches(&client, 10..20).await;
    let reader = create_reader(&fork, "newer").await;
    fork.return_node().await;
    fork.assert_newer_history(0..20).await;

    wait_until("the node accepts the token", async || reader.get_pool().call(node, &Ping).await.is_ok())
        .await;
    let result = reader.get_pool().call(node, &ListHeldContainers { table: TableId(0) }).await;
    let error_kind = result.err().map(|error| restow_types::Error::from(error).kind);
    assert_ne!(error_kind, Some(ErrorKind::PermissionDenied));
    assert!(lost_reader.get_pool().call(node, &Ping).await.is_err());
}

/// The paused node still has the expired containers, and remembers their release.
#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_treats_no_new_container_as_one_that_has_expired_in_a_lost_history() {
    let mut fork = Fork { is_paused: true, ..Fork::start(20).await };
    let client = fork.create_client();
    append_batches(&client, 1000..1150).await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} SET (retention = '1s')")).await;
    let has_release = async || {
        let directory = fork.cluster.get_data_directory(fork.returning).join("containers");
        let is_held = |id: &u32| directory.join(format!("0-{id}.restow")).exists();
        read_stored_expiries(&fork.cluster, fork.returning).iter().any(is_held)
    };
    wait_until("the node knows an expiry", has_release).await;
    append_batches(&fork.continue_from_old_disks().await, 10..100).await;
    fork.return_node().await;
    append_batches(&fork.create_client(), 100..300).await;
    fork.assert_newer_history(0..300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_with_later_fences_leaves_no_replica_behind_or_diverged() {
    let mut fork = Fork { is_paused: true, ..Fork::start(1000).await };
    fork.append_between_restarts(2).await;
    append_batches(&fork.continue_from_old_disks().await, 10..30).await;
    fork.return_node().await;
    fork.assert_newer_history(0..30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_quarantine_whose_rows_can_be_exported_and_imported() {
    let mut fork = Fork::start(1000).await;
    fork.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN note TEXT")).await;
    append_batches(&fork.create_client(), 1000..1020).await;
    fork.run_sql(&format!("INSERT INTO {TABLE} VALUES (2000, 'last')")).await;
    super::forced_recovery::wait_for_replicas(&fork.cluster, &fork.create_client(), fork.returning).await;
    append_batches(&fork.continue_from_old_disks().await, 10..20).await;
    let quarantine = fork.return_node().await;
    fork.assert_newer_history(0..20).await;
    let quarantine = quarantine.to_str().unwrap();
    let status = run_restow_json(&fork.cluster, &["status"]).await;
    assert_eq!(status["is_healthy"], false);
    let problem = status["nodes"][fork.returning]["problems"][0].as_str().unwrap();
    assert!(
        problem.contains(&format!("restow export-quarantine {quarantine}")) && problem.contains(TABLE),
        "{problem}"
    );

    let report = run_restow_json(&fork.cluster, &["export-quarantine", quarantine, "saved"]).await;
    assert_eq!(report["files"].as_array().unwrap().len(), 1, "{report}");
    run_restow_json(&fork.cluster, &["import", "saved", report["files"][0]["path"].as_str().unwrap()]).await;
    assert_eq!(fork.run_sql("SELECT count(*), max(value), max(note) FROM saved").await, ["31,2000,last"]);
    assert_failure(
        &run_restow(&fork.cluster, &["export-quarantine", quarantine, "saved"]).await,
        2,
        "is not empty",
    );
    let output = run_restow(&fork.cluster, &["export-quarantine", "saved", "other"]).await;
    assert_failure(&output, 2, "has no quarantined replica");

    std::fs::remove_dir_all(quarantine).unwrap();
    wait_until("the cluster is healthy", async || {
        run_restow_json(&fork.cluster, &["status"]).await["is_healthy"] == true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_export_of_a_quarantine_leaves_out_deleted_rows_and_dropped_columns() {
    let mut fork = Fork::start(1000).await;
    for statement in [
        "ALTER TABLE events ADD COLUMN note TEXT",
        "INSERT INTO events VALUES (100, 'private'), (101, 'private')",
        "DELETE FROM events WHERE value IN (3, 100)",
        "UPDATE events SET value = 200 WHERE value = 4",
        "ALTER TABLE events DROP COLUMN note",
    ] {
        fork.run_sql(statement).await;
    }
    super::forced_recovery::wait_for_replicas(&fork.cluster, &fork.create_client(), fork.returning).await;
    append_batches(&fork.continue_from_old_disks().await, 10..20).await;
    let quarantine = fork.return_node().await;
    let report =
        run_restow_json(&fork.cluster, &["export-quarantine", quarantine.to_str().unwrap(), "saved"]).await;
    let file = &report["files"][0];
    assert_eq!((&file["row_count"], &file["has_all_deletions"]), (&10.into(), &true.into()), "{report}");
    run_restow_json(&fork.cluster, &["import", "saved", file["path"].as_str().unwrap()]).await;
    let expected = ["0", "1", "2", "5", "6", "7", "8", "9", "101", "200"];
    assert_eq!(fork.run_sql("SELECT * FROM saved ORDER BY value").await, expected);
}

/// Its containers were sealed before the histories parted, so they can have the only copies of rows of both.
#[tokio::test(flavor = "multi_thread")]
async fn a_returning_node_keeps_the_sealed_containers_of_both_histories() {
    let mut fork = Fork::start(10).await;
    append_batches(&fork.create_client(), 1000..1030).await;
    fork.continue_from_old_disks().await;
    let quarantine = fork.return_node().await;
    assert!(!quarantine.join("0-0.restow").exists());
    fork.assert_newer_history(0..10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_misses_the_restart_of_current_disks_quarantines_nothing() {
    check_late_restarts(None, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_misses_the_reboot_of_current_disks_quarantines_nothing() {
    // The directory waits this long for the first late node, and then starts an incarnation.
    check_late_restarts(Some(Duration::from_secs(5)), true).await;
}

async fn check_late_restarts(repair_delay: Option<Duration>, is_reboot: bool) {
    let (mut cluster, client) = start_with_table(8, repair_delay).await;
    let late_nodes = [0, 6, 7];
    for round in 0..2 {
        if is_reboot {
            cluster.kill_all_nodes()
        } else {
            cluster.kill_all_processes()
        }
        (0..8)
            .filter(|index| !late_nodes.contains(index))
            .for_each(|index| cluster.spawn_node(index).unwrap());
        wait_until("the directory has continued", async || client.describe_cluster().await.is_ok()).await;
        cluster.restart_stopped_nodes().await.unwrap();
        append_batches(&client, 100 + 20 * round..120 + 20 * round).await;
    }
    assert_values(&cluster, 0..140).await;
    assert!((0..8).all(|index| !cluster.get_data_directory(index).join("quarantine").exists()));
}

/// The test acts as a replica that was paused between its poll, which four nodes answered, and its proposal.
#[tokio::test(flavor = "multi_thread")]
async fn an_incarnation_of_the_directory_that_commits_after_other_commands_makes_no_node_quarantine_them() {
    let (mut cluster, client) = start_with_table(8, None).await;
    let pool = create_node_pool(&cluster);
    let mut incarnation = Incarnation { id: 7, ..Incarnation::default() };
    let mut branch = DirectoryBranch::default();
    for node in &cluster.get_nodes()[..4] {
        let known = pool.call(node.id, &ReadKnownCommits { logs: vec![GroupId::Directory] }).await.unwrap();
        branch.position = branch.position.max(known.logs[&GroupId::Directory].position);
        incarnation.participants.insert(node.id, known.run_id);
    }
    incarnation.directory = Some(branch);
    let request =
        AddIncarnation { replica_runs: incarnation.participants.clone(), incarnation, ..Default::default() };

    append_batches(&client, 100..200).await;
    let incarnation_count = pool.call_directory(&request, Instant::now() + Duration::from_secs(60)).await;
    append_batches(&client, 200..300).await;
    cluster.wait_until_ready().await.unwrap();
    assert!((0..8).all(|index| !cluster.get_data_directory(index).join("quarantine").exists()));
    assert_eq!(incarnation_count, Ok(0));
    assert_values(&cluster, 0..300).await;
}
