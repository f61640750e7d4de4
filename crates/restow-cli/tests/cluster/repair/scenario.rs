//! A table, the nodes that hold each of its batches, and the checks of a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use restow_client::{AppendOptions, TableOptions};
use restow_protocol::messages::placement::GetPlacement;
use restow_types::{ContainerId, TableId};
use serde_json::Value;

use super::*;
use crate::support::{assert_exit_code, run_restow};
use crate::values::{create_batch, get_schema};

pub const BATCH_ROW_COUNT: i64 = 10;
/// The column `extra` has this multiple of `value`.
pub const EXTRA_FACTOR: i64 = 7;

struct Batch {
    container: ContainerId,
    has_extra_column: bool,
    /// Whether the table has the id of its append. A restore does not keep that.
    has_id: bool,
    /// The nodes whose disks have its rows.
    holders: BTreeSet<usize>,
}

pub struct Scenario {
    pub cluster: ProcessCluster,
    pub client: Client,
    pub table: TableId,
    has_extra_column: bool,
    has_dropped_table: bool,
    /// The batch at index `i` has the values from `i * BATCH_ROW_COUNT`.
    batches: Vec<Batch>,
    pub lost_nodes: Vec<usize>,
}

impl Scenario {
    /// Creates the table before `joined_count` more nodes join. Two batches fill a container.
    pub async fn start(options: ClusterOptions, joined_count: usize, write_streams: u32) -> Self {
        let mut cluster = start_cluster_with(ClusterOptions { no_merge: true, ..options }).await;
        let client = cluster.create_client();
        let container_rows = 2 * BATCH_ROW_COUNT as u64;
        let options = TableOptions { container_rows, write_streams, ..TableOptions::default() };
        let table = client.create_table(TABLE, get_schema(), options).await.unwrap().id;
        for _ in 0..joined_count {
            join_node(&mut cluster).await;
        }
        Self {
            cluster,
            client,
            table,
            has_extra_column: false,
            has_dropped_table: false,
            batches: Vec::new(),
            lost_nodes: Vec::new(),
        }
    }

    pub async fn start_with_nodes(node_count: usize, joined_count: usize) -> Self {
        Self::start(ClusterOptions { node_count, ..ClusterOptions::default() }, joined_count, 1).await
    }

    /// Like [`Self::start`], but a stopped node stays a voter of the logs, so that a recovery finds its stale replicas.
    pub async fn start_keeping_voters(
        options: ClusterOptions,
        joined_count: usize,
        write_streams: u32,
    ) -> Self {
        let options = ClusterOptions { voter_timeout_seconds: LONG_VOTER_TIMEOUT, ..options };
        Self::start(options, joined_count, write_streams).await
    }

    pub async fn start_with_kept_voters(node_count: usize, joined_count: usize) -> Self {
        let options = ClusterOptions { node_count, ..ClusterOptions::default() };
        Self::start_keeping_voters(options, joined_count, 1).await
    }

    /// Replaces the table with one whose container has exactly one replica outside its log's nodes. Returns those nodes.
    pub async fn create_table_with_one_survivor(&mut self, container_rows: u64) -> Vec<usize> {
        loop {
            self.client.drop_table(TABLE).await.unwrap();
            self.table = create_table(&self.client, container_rows).await;
            let log_nodes = self.list_log_holders().await;
            let key = restow_types::ContainerKey { table: self.table, container: ContainerId(0) };
            let holders = self.list_holders(GroupId::Container(key)).await;
            if holders.iter().filter(|index| !log_nodes.contains(index)).count() == 1 {
                return log_nodes;
            }
        }
    }

    /// Returns the CSV lines of the result, without the header.
    pub async fn run_sql(&self, statement: &str) -> Vec<String> {
        let output = run_restow(&self.cluster, &["sql", statement, "--format", "csv"]).await;
        assert_exit_code(&output, 0);
        String::from_utf8(output.stdout).unwrap().lines().skip(1).map(str::to_owned).collect()
    }

    pub async fn add_extra_column(&mut self) {
        self.run_sql(&format!("ALTER TABLE {TABLE} ADD COLUMN extra BIGINT")).await;
        self.has_extra_column = true;
    }

    async fn submit_batch(&self, index: usize, has_extra_column: bool) -> ContainerId {
        let values = index as i64 * BATCH_ROW_COUNT..(index as i64 + 1) * BATCH_ROW_COUNT;
        let mut batch = create_batch(values.clone());
        if has_extra_column {
            let extra: ArrayRef = Arc::new(Int64Array::from_iter_values(values.map(|it| it * EXTRA_FACTOR)));
            batch =
                RecordBatch::try_from_iter([("value", batch.column(0).clone()), ("extra", extra)]).unwrap();
        }
        let options = AppendOptions::with_id(index.to_string());
        self.client.append_reader(TABLE, std::iter::once(Ok(batch)), &options).await.unwrap().container
    }

    pub async fn append_batches(&mut self, count: usize) {
        for _ in 0..count {
            let has_extra_column = self.has_extra_column;
            let container = self.submit_batch(self.batches.len(), has_extra_column).await;
            self.batches.push(Batch { container, has_extra_column, has_id: true, holders: BTreeSet::new() });
        }
    }

    /// Replaces the table with the restore of its backup.
    pub async fn restore_table(&mut self) {
        let directory = tempfile::tempdir_in(self.cluster.get_directory()).unwrap();
        let backup = directory.path().join("backup");
        self.client.back_up_table(TABLE, &backup).await.unwrap();
        self.client.drop_table(TABLE).await.unwrap();
        self.has_dropped_table = true;
        self.client.restore_table(TABLE, &backup).await.unwrap();
        self.table = self.client.get_table_snapshot(TABLE).await.unwrap().id;
        for batch in &mut self.batches {
            batch.has_id = false;
            batch.holders.clear();
        }
    }

    pub async fn list_holders(&self, group: GroupId) -> Vec<usize> {
        let request = GetPlacement { group };
        let placement =
            self.client.get_pool().call_directory(&request, self.client.get_call_deadline()).await;
        placement.unwrap().unwrap().replicas.iter().map(|node| node.0 as usize - 1).collect()
    }

    pub async fn list_log_holders(&self) -> Vec<usize> {
        self.list_holders(GroupId::Table(self.table)).await
    }

    /// Waits until the running replicas are current, and records them.
    async fn record_holders(&mut self) {
        self.cluster.wait_until_ready().await.unwrap();
        wait_until("no replica moves", async || {
            self.client.describe_cluster().await.unwrap().changes.is_empty()
        })
        .await;
        let snapshot = self.client.wait_for_placement(self.table).await.unwrap();
        let is_running = |index: &usize| self.cluster.is_node_running(*index);
        for index in (0..self.cluster.get_nodes().len()).filter(is_running) {
            super::forced_recovery::wait_for_replicas(&self.cluster, &self.client, index).await;
        }
        for batch in &mut self.batches {
            let replicas = snapshot.get_container(batch.container).unwrap().replicas.iter();
            let holders = replicas.map(|node| node.0 as usize - 1);
            batch.holders =
                holders.filter(|index| is_running(index) || batch.holders.contains(index)).collect();
        }
    }

    /// The nodes keep their disks, and start again with [`Self::destroy_disks`].
    pub async fn stop_nodes(&mut self, indexes: &[usize]) {
        self.record_holders().await;
        indexes.iter().for_each(|index| self.cluster.kill_node(*index));
    }

    /// Starts every node but the lost ones.
    pub async fn destroy_disks(&mut self, emptied_nodes: &[usize], lost_nodes: &[usize]) {
        self.record_holders().await;
        let destroyed_nodes = [emptied_nodes, lost_nodes].concat();
        destroyed_nodes.iter().for_each(|index| self.cluster.kill_node(*index));
        for index in destroyed_nodes {
            self.cluster.wipe_node(index).unwrap();
            self.batches.iter_mut().for_each(|batch| _ = batch.holders.remove(&index));
        }
        self.lost_nodes = lost_nodes.to_vec();
        self.start_stopped_nodes().await;
    }

    pub async fn start_stopped_nodes(&mut self) {
        for index in self.list_live_nodes() {
            if !self.cluster.is_node_running(index) {
                self.cluster.spawn_node(index).unwrap();
            }
        }
        wait_until("the nodes answer", async || {
            let reports = self.cluster.create_client().get_status().await;
            self.list_live_nodes().into_iter().all(|index| reports[index].status.is_ok())
        })
        .await;
    }

    pub fn list_live_nodes(&self) -> Vec<usize> {
        (0..self.cluster.get_nodes().len()).filter(|index| !self.lost_nodes.contains(index)).collect()
    }

    pub fn create_recovery_arguments(&self, accepts_loss: bool) -> Vec<String> {
        let lost =
            self.lost_nodes.iter().map(|index| format!("--lost={}", self.cluster.get_nodes()[*index].name));
        let acceptance = accepts_loss.then(|| "--accept-data-loss".to_owned());
        ["cluster", "recover"].map(str::to_owned).into_iter().chain(lost).chain(acceptance).collect()
    }

    pub async fn run_recovery(&self, accepts_loss: bool) -> Value {
        let arguments = self.create_recovery_arguments(accepts_loss);
        run_restow_json(&self.cluster, &Vec::from_iter(arguments.iter().map(String::as_str))).await
    }

    /// Returns the indexes of the batches in the table. Each must be whole, and there once.
    async fn read_batches(&self) -> BTreeSet<usize> {
        let query = format!(
            "SELECT value / {BATCH_ROW_COUNT}, count(*), count(DISTINCT value) FROM {TABLE} GROUP BY 1"
        );
        let parse_line = |line: String| {
            let index = line.strip_suffix(&format!(",{BATCH_ROW_COUNT},{BATCH_ROW_COUNT}"));
            index.unwrap_or_else(|| panic!("a batch is partial or repeated: {line}")).parse().unwrap()
        };
        self.run_sql(&query).await.into_iter().map(parse_line).collect()
    }

    /// Checks that every batch with a surviving replica is kept. Returns the lost rows of each container.
    pub async fn assert_survivors_are_kept(&self) -> BTreeMap<ContainerId, u64> {
        let kept_batches = self.read_batches().await;
        let mut lost_row_counts = BTreeMap::new();
        for (index, batch) in
            self.batches.iter().enumerate().filter(|(index, _)| !kept_batches.contains(index))
        {
            assert!(batch.holders.is_empty(), "batch {index} is lost, but was on nodes {:?}", batch.holders);
            *lost_row_counts.entry(batch.container).or_default() += BATCH_ROW_COUNT as u64;
        }
        lost_row_counts
    }

    /// Recovers, and checks the rows and both reports. Returns the number of lost rows.
    pub async fn recover_cluster(&self) -> u64 {
        let estimate = self.run_recovery(false).await;
        let report = self.run_recovery(true).await;
        let lost_row_counts = self.assert_survivors_are_kept().await;
        let is_within = |row_count: u64, group: &Value| {
            group["max_lost_row_count"].as_u64().is_none_or(|it| it >= row_count)
        };
        for report in [estimate, report] {
            let groups = report["groups"].as_array().unwrap();
            let find_group = |name: &str| groups.iter().find(|group| group["group"] == name);
            assert!(is_within(lost_row_counts.values().sum(), &report), "{lost_row_counts:?}: {report}");
            for (container, row_count) in &lost_row_counts {
                let is_reported = match find_group(&format!("container {container} of table {}", self.table))
                {
                    Some(group) => is_within(*row_count, group),
                    // Only the lost disks may know of a container that has no replica left.
                    None => {
                        let mut batches = self.batches.iter().filter(|batch| batch.container == *container);
                        find_group("the directory").is_some() && batches.all(|batch| batch.holders.is_empty())
                    }
                };
                assert!(is_reported, "container {container} has lost {row_count} rows: {report}");
            }
        }
        lost_row_counts.values().sum()
    }

    /// Gives the column `extra` its name again, or adds it again if no row of it has survived.
    pub async fn repair_extra_column(&self) {
        let schema = self.client.get_table_snapshot(TABLE).await.unwrap().schema.clone();
        let action = match schema.columns.get(1).map(|column| column.name.as_str()) {
            None if self.has_extra_column => "ADD COLUMN extra BIGINT",
            Some("recovered_column_2") => "RENAME COLUMN recovered_column_2 TO extra",
            _ => return,
        };
        self.run_sql(&format!("ALTER TABLE {TABLE} {action}")).await;
    }

    /// Repeats every append, after which the table must have each batch once.
    pub async fn retry_appends(&mut self) {
        let kept_batches = self.read_batches().await;
        for index in 0..self.batches.len() {
            if self.batches[index].has_id || !kept_batches.contains(&index) {
                self.batches[index].container =
                    self.submit_batch(index, self.batches[index].has_extra_column).await;
                self.batches[index].has_id = true;
            }
        }
        self.assert_all_batches().await;
    }

    pub async fn assert_all_batches(&self) {
        assert_eq!(self.read_batches().await, (0..self.batches.len()).collect());
        if self.has_extra_column {
            let row_count =
                self.batches.iter().filter(|it| it.has_extra_column).count() as i64 * BATCH_ROW_COUNT;
            let query = format!(
                "SELECT count(extra), count(*) FILTER (WHERE extra = value * {EXTRA_FACTOR}) FROM {TABLE}"
            );
            assert_eq!(self.run_sql(&query).await, [format!("{row_count},{row_count}")]);
        }
    }

    pub async fn restart_nodes(&mut self) {
        self.cluster.kill_all_nodes();
        self.start_stopped_nodes().await;
        self.cluster.wait_until_ready().await.unwrap();
    }

    pub async fn remove_node(&mut self, index: usize) {
        let name = self.cluster.get_nodes()[index].name.clone();
        if self.has_dropped_table {
            // A running node with the last replica of that table is removed only after the version retention.
            run_restow_json(&self.cluster, &["cluster", "drain", &name, "--timeout", "120s"]).await;
            self.cluster.kill_node(index);
        }
        run_restow_json(&self.cluster, &["cluster", "remove", &name, "--timeout", "120s"]).await;
        self.cluster.kill_node(index);
        if !self.lost_nodes.contains(&index) {
            self.lost_nodes.push(index);
        }
    }

    pub async fn wait_for_full_groups(&self) {
        wait_for_full_groups(&self.cluster, &self.client, &self.list_live_nodes()).await;
    }
}
