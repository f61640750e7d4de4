//! Gives one node a lost history, and lets it return while the load continues the newer one.
//!
//! The load is cut off from the copy of the disks to their return, so it has no commit in the lost history. Every promise
//! must therefore hold for it, and no forced recovery may be needed.

use std::time::Duration;

use rand::Rng;
use restow_client::{AppendOptions, Client, ClientOptions, SqlOptions};
use restow_testkit::faults::Endpoint;
use restow_types::{Error, Result};

use super::FaultKind;
use super::appends::generate_batch;
use super::final_check::retry_until_recovery;
use super::injection::{HOLD_TIMEOUT, Injector};
use super::load::REQUEST_TIMEOUT;

/// The load never uses these batch numbers, so the checker rejects any of their rows.
const FIRST_LOST_BATCH: u64 = 1 << 30;
const LOST_BATCH_ROW_COUNT: u64 = 10_000;
const MAX_LOST_BATCH_COUNT: u64 = 12;
const MAX_RESTART_COUNT: usize = 2;

impl Injector<'_> {
    pub async fn return_with_lost_history(&mut self, node: usize) -> Result<()> {
        let restart_count = self.random.random_range(0..=MAX_RESTART_COUNT);
        let is_paused = self.random.random_bool(0.5);
        let details = format!("node{}, after {restart_count} restarts; it is paused: {is_paused}", node + 1);
        self.record_fault(FaultKind::LostHistory, details);
        let nodes = self.cluster.list_nodes();
        let others = Vec::from_iter(nodes.iter().copied().filter(|other| *other != node));
        self.wait_for_full_logs().await?;
        nodes
            .iter()
            .for_each(|node| self.cluster.network.reject_link(Endpoint::Node(*node), Endpoint::Clients));
        self.cluster.processes.kill_all_nodes();
        others.iter().try_for_each(|other| self.cluster.copy_disk(*other))?;

        let client = Client::with_options(
            self.cluster.get_direct_cluster_file()?,
            ClientOptions::without_organizing(),
        );
        for _ in 0..=restart_count {
            self.cluster.processes.kill_all_nodes();
            nodes.iter().try_for_each(|node| self.cluster.processes.spawn_node(*node))?;
            self.append_lost_rows(&client).await?;
        }
        self.change_lost_catalog(&client).await?;

        match is_paused {
            true => self.cluster.processes.pause_node(node)?,
            false => self.cluster.processes.kill_node(node),
        }
        others.iter().for_each(|other| self.cluster.processes.kill_node(*other));
        others.iter().try_for_each(|other| self.cluster.restore_disk(*other))?;
        self.cluster.network.reset_connections();
        self.cluster.network.heal_partitions();
        others.iter().try_for_each(|other| self.cluster.processes.spawn_node(*other))?;
        self.wait_for_appends(HOLD_TIMEOUT).await;
        self.sleep_randomly(0, 3000).await;

        match is_paused {
            true => self.cluster.processes.resume_node(node)?,
            false => self.cluster.processes.spawn_node(node)?,
        }
        self.wait_for_quarantine(node).await
    }

    async fn append_lost_rows(&mut self, client: &Client) -> Result<()> {
        for _ in 0..self.random.random_range(1..=MAX_LOST_BATCH_COUNT) {
            let batch = FIRST_LOST_BATCH + self.load.allocate_id();
            let options = AppendOptions::with_id(batch.to_string());
            let create_rows = || futures::stream::iter([generate_batch(batch, LOST_BATCH_ROW_COUNT)]);
            let append_batch = async || {
                client.with_timeout(REQUEST_TIMEOUT).append(&self.load.table, create_rows(), &options).await
            };
            retry_until_recovery(append_batch).await?;
        }
        Ok(())
    }

    /// Adds a column, and gives the table's name to another table.
    async fn change_lost_catalog(&mut self, client: &Client) -> Result<()> {
        let table = &self.load.table;
        for statement in [
            format!("ALTER TABLE {table} ADD COLUMN lost BIGINT"),
            format!("ALTER TABLE {table} RENAME TO {table}_lost"),
            format!("CREATE TABLE {table} (lost BIGINT)"),
        ] {
            client.with_timeout(HOLD_TIMEOUT).sql(&statement, &SqlOptions::default()).await?;
        }
        Ok(())
    }

    /// The node must report the quarantine. It is then deleted, as by an operator.
    async fn wait_for_quarantine(&self, node: usize) -> Result<()> {
        let id = self.cluster.processes.get_nodes()[node].id;
        let directory = self.cluster.processes.get_data_directory(node).join("quarantine");
        let check_status = async || {
            let client = self.operator.client.with_timeout(Duration::from_secs(2));
            let report = client.get_status().await.into_iter().find(|report| report.node.id == id);
            let problems = report.and_then(|report| report.status.ok()).map(|status| status.history_problems);
            let is_reported =
                problems.is_some_and(|it| it.iter().any(|problem| problem.contains("quarantined")));
            (is_reported && directory.exists())
                .then_some(())
                .ok_or_else(|| Error::unavailable(format!("node {id} has not quarantined its lost history")))
        };
        retry_until_recovery(check_status).await?;
        self.load.add_coverage("quarantines", 1);
        std::fs::remove_dir_all(directory).map_err(Error::internal)
    }
}
