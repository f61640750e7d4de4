//! Replaces nodes, so that replicas move while other faults happen.

use std::time::Duration;

use restow_client::{NodeState, RecoveryScope};
use restow_types::{Error, NodeId, Result};
use tokio::task::JoinSet;

use super::final_check::retry_until_recovery;
use super::injection::Injector;
use super::load::Worker;

const FORCED_RECOVERY_DELAY: Duration = Duration::from_secs(10);

pub(super) struct Departure {
    node: usize,
    /// Retries through the episode's other faults.
    drain_request: JoinSet<Result<()>>,
}

impl Injector<'_> {
    pub async fn add_nodes(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            self.cluster.add_node().await?;
        }
        self.load.cluster_file.lock().nodes = self.cluster.processes.get_nodes().to_vec();
        Ok(())
    }

    pub async fn start_departure(&mut self, node: usize, is_destroyed: bool) -> Result<()> {
        if is_destroyed {
            self.cluster.destroy_node(node)?;
        }
        self.add_nodes(1).await?;
        let client = self.operator.client.clone();
        let id = self.cluster.processes.get_nodes()[node].id;
        let mut drain_request = JoinSet::new();
        // The replicas of a destroyed node start to move without a request.
        if !is_destroyed {
            drain_request.spawn(async move {
                retry_until_recovery(|| client.set_node_state(id, NodeState::Draining)).await
            });
        }
        self.departure = Some(Departure { node, drain_request });
        Ok(())
    }

    /// Waits until the departing node holds no replica, and removes it.
    pub async fn finish_departure(&mut self, may_force_recovery: bool) -> Result<()> {
        let Some(Departure { node, drain_request }) = self.departure.take() else { return Ok(()) };
        drain_request.join_all().await.into_iter().collect::<Result<()>>()?;
        let id = self.cluster.processes.get_nodes()[node].id;
        let remove_node = async {
            // A group that has no spare node waits for a dead one until it is drained.
            for state in [NodeState::Draining, NodeState::Removed] {
                retry_until_recovery(|| self.operator.client.set_node_state(id, state)).await?;
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            result = remove_node => result?,
            () = self.operator.force_log_recoveries(id), if may_force_recovery => {}
        }
        self.cluster.destroy_node(node)
    }

    /// Waits until no table log changes its replicas, and those of three nodes have grown back to three.
    pub async fn wait_for_full_logs(&self) -> Result<()> {
        let check_logs = async || {
            let description = self.operator.client.describe_cluster().await?;
            let nodes = description.nodes.iter().filter(|node| node.state == NodeState::Active);
            let log_counts: Vec<_> = nodes.map(|node| node.load.log_count).collect();
            let has_shrunk_log =
                log_counts.len() == 3 && log_counts.iter().any(|count| *count != log_counts[0]);
            if has_shrunk_log || description.changes.iter().any(|(group, _)| !group.is_container()) {
                return Err(Error::unavailable(format!(
                    "the nodes hold {log_counts:?} logs, or one is moving"
                )));
            }
            Ok(())
        };
        retry_until_recovery(check_logs).await
    }
}

impl Worker {
    /// Repeats `restow cluster recover` for the directory and the table logs. A container must never need it.
    async fn force_log_recoveries(&self, lost_node: NodeId) {
        loop {
            tokio::time::sleep(FORCED_RECOVERY_DELAY).await;
            // The log recovery also marks the node as lost, which would help a removal that needs no force.
            if self.count_recovered_logs(lost_node, RecoveryScope::Estimate).await > 0 {
                let log_count = self.count_recovered_logs(lost_node, RecoveryScope::Logs).await;
                self.load.add_coverage("forced recoveries of a log", log_count);
            }
        }
    }

    /// Counts the logs that an estimate names, or that a recovery without failures has forced.
    async fn count_recovered_logs(&self, lost_node: NodeId, scope: RecoveryScope) -> u64 {
        let report = self.client.recover_cluster(&[lost_node], scope).await.unwrap_or_default();
        let is_complete = scope == RecoveryScope::Estimate || report.failures.is_empty();
        report.groups.iter().filter(|loss| is_complete && !loss.group.is_container()).count() as u64
    }
}
