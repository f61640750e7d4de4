//! Reboots the machines of the table's log while the directory is down. The table must return without the directory, and
//! no node may quarantine anything, since no disk is old.

use rand::Rng;
use rand::seq::SliceRandom;
use restow_protocol::messages::placement::GetPlacement;
use restow_types::{Error, GroupId, Result};

use super::FaultKind;
use super::final_check::retry_until_recovery;
use super::injection::{Injector, PROGRESS_TIMEOUT};

/// The replicas start a local incarnation about this long after their reboot.
const LOCAL_INCARNATION_DELAY_MS: (u64, u64) = (5000, 9000);

impl Injector<'_> {
    pub async fn reboot_without_directory(&mut self) -> Result<()> {
        self.wait_for_full_logs().await?;
        let read_snapshot = async || self.operator.client.get_table_snapshot(&self.load.table).await;
        let table = retry_until_recovery(read_snapshot).await?.id;
        let mut log_nodes = self.list_replicas(GroupId::Table(table)).await?;
        let mut directory_nodes = self.list_replicas(GroupId::Directory).await?;
        directory_nodes.sort_by_key(|node| log_nodes.contains(node));
        directory_nodes.truncate(directory_nodes.len() / 2 + 1);
        let replica_count = log_nodes.len();
        log_nodes.retain(|node| !directory_nodes.contains(node));
        log_nodes.shuffle(&mut self.random);
        // docs/guarantees.md: a replica that restarts while it and its missing peers are a majority waits for them.
        let must_return = replica_count - log_nodes.len() < replica_count / 2;
        let paused = log_nodes.last().copied().filter(|_| self.random.random_bool(0.5));
        let rebooted = &log_nodes[..log_nodes.len() - usize::from(paused.is_some())];
        let details =
            format!("node indexes {directory_nodes:?} die, {rebooted:?} reboot, {paused:?} is paused");
        self.record_fault(FaultKind::RebootWithoutDirectory, details);

        directory_nodes.iter().for_each(|node| self.cluster.processes.kill_machine(*node));
        let paused = paused.filter(|node| self.cluster.processes.is_node_running(*node));
        paused.iter().try_for_each(|node| self.cluster.processes.pause_node(*node))?;
        self.reboot_machines(rebooted)?;
        self.sleep_randomly(LOCAL_INCARNATION_DELAY_MS.0, LOCAL_INCARNATION_DELAY_MS.1).await;
        self.reboot_machines(Vec::from_iter(rebooted.iter().min().copied()).as_slice())?;
        paused.iter().try_for_each(|node| self.cluster.processes.resume_node(*node))?;
        if must_return {
            retry_until_recovery(async || self.operator.client.get_table_snapshot(&self.load.table).await)
                .await?;
            self.load.add_coverage("returns of a table without the directory", 1);
            self.wait_for_appends(PROGRESS_TIMEOUT).await;
        }

        self.heal_faults().await?;
        self.cluster.processes.wait_until_ready().await?;
        for node in self.cluster.list_nodes() {
            if self.cluster.processes.get_data_directory(node).join("quarantine").exists() {
                self.load
                    .record_problem(format_args!("node{} has quarantined commits after reboots", node + 1));
            }
        }
        Ok(())
    }

    fn reboot_machines(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|node| self.cluster.processes.kill_machine(*node));
        for &node in nodes {
            self.cluster.drop_unsynced_writes(node, &mut self.random)?;
            self.cluster.processes.spawn_node(node)?;
        }
        Ok(())
    }

    /// Returns node indexes.
    async fn list_replicas(&self, group: GroupId) -> Result<Vec<usize>> {
        let client = &self.operator.client;
        let read_placement = async || {
            let placement =
                client.get_pool().call_directory(&GetPlacement { group }, client.get_call_deadline()).await?;
            placement.ok_or_else(|| Error::unavailable(format!("{group} has no placement")))
        };
        Ok(retry_until_recovery(read_placement).await?.replicas.iter().map(|id| id.0 as usize - 1).collect())
    }
}
