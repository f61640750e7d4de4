//! The health of each node.

use futures::future::join_all;
use restow_protocol::NodeEntry;
use restow_protocol::messages::node::{GetNodeStatus, NodeStatus, QueueStatus};
use restow_types::Result;
use serde::Serialize;

use crate::Client;

#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: NodeEntry,
    /// Whether the operator has removed the node, which only the cluster file still lists.
    pub is_removed: bool,
    /// The error says why the node did not answer.
    pub status: Result<NodeStatus>,
}

/// What `restow status` and the web console show of a node.
#[derive(Serialize)]
pub struct NodeSummary<'a> {
    pub name: &'a str,
    pub address: &'a str,
    pub state: &'static str,
    pub pid: Option<u32>,
    pub uptime_seconds: Option<u64>,
    pub replica_count: usize,
    pub leader_count: usize,
    pub disk: Option<DiskSummary>,
    pub queue: Option<QueueStatus>,
    pub problems: Vec<String>,
}

#[derive(Serialize)]
pub struct DiskSummary {
    pub free_bytes: u64,
    pub total_bytes: u64,
    pub scrub_pass_count: u64,
    pub scrubbed_bytes: u64,
    pub repaired_block_count: u64,
    pub repaired_file_count: u64,
}

impl NodeReport {
    pub fn summarize_health(&self) -> NodeSummary<'_> {
        let status = self.status.as_ref().ok();
        let replicas = status.map_or(&[][..], |status| &status.replicas);
        let replica_problems = replicas
            .iter()
            .filter_map(|replica| Some(format!("{}: {}", replica.group, replica.problem.as_ref()?)));
        let disk = status.map(|status| &status.disk);
        let disk_problems = disk.into_iter().flat_map(|disk| {
            let damage = disk.damage.iter().map(|(key, problem)| format!("{key}: {problem}"));
            disk.write_refusal.clone().into_iter().chain(damage)
        });
        NodeSummary {
            name: &self.node.name,
            address: &self.node.address,
            state: status
                .map_or("unreachable", |status| if status.is_ready() { "ready" } else { "recovering" }),
            pid: status.map(|status| status.pid),
            uptime_seconds: status.map(|status| status.uptime_seconds),
            replica_count: replicas.len(),
            leader_count: replicas.iter().filter(|replica| replica.is_leader).count(),
            disk: disk.map(|disk| DiskSummary {
                free_bytes: disk.free_bytes,
                total_bytes: disk.total_bytes,
                scrub_pass_count: disk.scrub_pass_count,
                scrubbed_bytes: disk.scrubbed_bytes,
                repaired_block_count: disk.repaired_block_count,
                repaired_file_count: disk.repaired_file_count,
            }),
            queue: status.map(|status| status.queue),
            problems: self
                .status
                .as_ref()
                .err()
                .map(ToString::to_string)
                .into_iter()
                .chain(disk_problems)
                .chain(replica_problems)
                .collect(),
        }
    }
}

impl Client {
    /// Asks every node for its status, starting with those of the cluster file, in its order. It needs no leader or majority.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        let pool = &self.shared.pool;
        pool.refresh_topology().await;
        let reports = pool.list_nodes().into_iter().map(|node| async move {
            let call = async { Ok(pool.call(node.id, &GetNodeStatus).await?) };
            let status = self.run_until_deadline(call).await;
            NodeReport { is_removed: pool.is_removed(node.id), node, status }
        });
        join_all(reports).await
    }
}
