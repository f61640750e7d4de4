//! The health of each node.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::future::join_all;
use restow_protocol::NodeEntry;
use restow_protocol::messages::node::{
    CheckLinks, GetNodeStatus, LinkFault, NodeStatus, Ping, QueueStatus, TestDisk,
};
use restow_protocol::messages::placement::{ClusterDescription, GetTopology};
use restow_types::directory::{NodeState, get_replica_count};
use restow_types::{NodeId, Result};
use serde::Serialize;
use tokio::time::timeout;

use crate::Client;

/// A node that takes longer to answer a ping is tested only after it has given its status.
const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// A node ends its own tests before this.
const TEST_TIMEOUT: Duration = Duration::from_millis(1800);

/// What a node found when it tested its disk and its links.
#[derive(Default)]
struct TestResult {
    stall_duration: Option<Duration>,
    link_faults: Vec<LinkFault>,
}

#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: NodeEntry,
    /// Whether the operator has removed the node, which only the cluster file still lists.
    pub is_removed: bool,
    /// The error says why the node did not answer.
    pub status: Result<NodeStatus>,
    /// The cut links from this node to others, and from this client to it. [`Client::get_status`] leaves it empty.
    pub link_problems: Vec<String>,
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
    /// Gives a problem to each node that answers this client, but that the directory counts as dead or as late.
    fn add_liveness_problems(reports: &mut [Self], cluster: &ClusterDescription) {
        for report in reports.iter_mut().filter(|report| report.status.is_ok()) {
            if cluster.nodes.iter().any(|entry| entry.info.id == report.node.id && entry.is_dead) {
                let problem =
                    "the directory counts it as dead, since it answers its leader late or not at all";
                report.link_problems.push(problem.to_owned());
            } else if cluster.late_nodes.contains(&report.node.id) {
                let problem =
                    "new replicas avoid it, since it answers the directory's leader late or not at all";
                report.link_problems.push(problem.to_owned());
            }
        }
    }

    /// Gives a problem to each replica of a container that has yet to spread to a second rack, unless no node of another
    /// rack answers this client.
    fn add_rack_problems(reports: &mut [Self], cluster: &ClusterDescription) {
        let answering_nodes: HashSet<_> =
            reports.iter().filter(|it| it.status.is_ok()).map(|it| it.node.id).collect();
        let entries = cluster.nodes.iter().filter(|entry| answering_nodes.contains(&entry.info.id));
        if entries.map(|entry| &entry.info.rack).collect::<HashSet<_>>().len() < 2 {
            return;
        }
        let groups: HashSet<_> = cluster.single_rack_containers.iter().collect();
        for replica in reports.iter_mut().flat_map(|it| &mut it.status).flat_map(|it| &mut it.replicas) {
            if groups.contains(&replica.group) {
                replica.problem.get_or_insert_with(|| "all replicas are in one rack".to_owned());
            }
        }
    }

    /// Gives a problem to each replica of a group that can grow on the working nodes, and has yet to.
    fn add_missing_replicas(reports: &mut [Self], cluster: &ClusterDescription) {
        let is_usable = |report: &&Self| {
            let entry = cluster.nodes.iter().find(|entry| entry.info.id == report.node.id);
            entry.is_none_or(|entry| entry.state == NodeState::Active)
                && matches!(report.get_state(), "ready" | "recovering")
        };
        let node_count = reports.iter().filter(is_usable).count();
        let incomplete_groups: HashMap<_, _> = cluster.incomplete_groups.iter().cloned().collect();
        for replica in reports.iter_mut().flat_map(|it| &mut it.status).flat_map(|it| &mut it.replicas) {
            let expected_count = get_replica_count(replica.group, node_count);
            if let Some(count) =
                incomplete_groups.get(&replica.group).filter(|count| **count < expected_count)
            {
                replica
                    .problem
                    .get_or_insert_with(|| format!("the group has {count} of its {expected_count} replicas"));
            }
        }
    }

    fn get_state(&self) -> &'static str {
        let Ok(status) = &self.status else { return "unreachable" };
        let disk = &status.disk;
        let has_bad_disk =
            disk.stall_duration.is_some() || disk.write_rejection.is_some() || disk.impairment.is_some();
        if has_bad_disk || !self.link_problems.is_empty() {
            "degraded"
        } else if status.is_ready() {
            "ready"
        } else {
            "recovering"
        }
    }

    pub fn summarize_health(&self) -> NodeSummary<'_> {
        let status = self.status.as_ref().ok();
        let replicas = status.map_or(&[][..], |status| &status.replicas);
        let replica_problems = replicas
            .iter()
            .filter_map(|replica| Some(format!("{}: {}", replica.group, replica.problem.as_ref()?)));
        let disk = status.map(|status| &status.disk);
        let disk_problems = disk.into_iter().flat_map(|disk| {
            let corruption = disk.corruption.iter().map(|(key, problem)| format!("{key}: {problem}"));
            let stall = disk.stall_duration.map(|duration| {
                format!("the disk has stalled: no write or sync has completed for {duration:.1?}")
            });
            stall
                .into_iter()
                .chain(disk.write_rejection.clone())
                .chain(disk.impairment.clone())
                .chain(corruption)
        });
        NodeSummary {
            name: &self.node.name,
            address: &self.node.address,
            state: self.get_state(),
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
                .chain(self.link_problems.iter().cloned())
                .chain(disk_problems)
                .chain(replica_problems)
                .chain(status.into_iter().flat_map(|status| status.history_problems.clone()))
                .chain(status.into_iter().flat_map(|status| status.overloads.clone()))
                .collect(),
        }
    }
}

impl Client {
    /// Asks every node for its status, starting with those of the cluster file, in its order. It needs no leader or majority.
    /// The reports include each node that any node with a status knows.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        let pool = &self.shared.pool;
        pool.refresh_topology().await;
        let mut reports: Vec<NodeReport> = Vec::new();
        loop {
            let mut nodes = pool.list_nodes();
            reports.retain(|report| nodes.contains(&report.node));
            nodes.retain(|node| reports.iter().all(|report| report.node != *node));
            if nodes.is_empty() {
                break;
            }
            let new_reports = nodes.into_iter().map(async |node| {
                let status = self.get_node_status(node.id).await;
                NodeReport { is_removed: false, node, status, link_problems: Vec::new() }
            });
            reports.extend(join_all(new_reports).await);
        }
        reports.iter_mut().for_each(|report| report.is_removed = pool.is_removed(report.node.id));
        add_missing_voters(&mut reports);
        reports
    }

    /// Also applies the node's topology, because a refresh does not wait for a slow or distant node.
    async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        let pool = self.get_pool();
        let request = GetTopology { known_version: pool.subscribe_to_topology().borrow().version };
        let calls =
            async { Ok(tokio::try_join!(pool.call(node, &GetNodeStatus), pool.call(node, &request))?) };
        let (status, delta) = self.run_until_deadline(calls).await?;
        delta.into_iter().for_each(|delta| pool.apply_topology_delta(delta));
        Ok(status)
    }

    /// Like [`Self::get_status`], but the nodes also test their disks and links, which an idle cluster does not use.
    /// That takes a fraction of a second, or about 2 seconds during a fault.
    pub async fn check_health(&self) -> Vec<NodeReport> {
        let pool = &self.shared.pool;
        let (mut reports, (tested_nodes, mut results)) = tokio::join!(self.get_status(), async {
            let nodes = self.list_responsive_nodes().await;
            let results = self.test_nodes(&nodes).await;
            (nodes, results)
        });
        let answered = reports.iter().filter(|report| report.status.is_ok() && !report.is_removed);
        let answered_nodes = Vec::from_iter(answered.map(|report| report.node.id));
        if answered_nodes.iter().any(|node| !tested_nodes.contains(node)) {
            results.extend(self.test_nodes(&answered_nodes).await);
        }
        let retry_through_forwarder = async |report: &mut NodeReport| {
            if report.status.is_err() && pool.wait_for_forwarder(report.node.id).await.is_some() {
                report.status = self.get_node_status(report.node.id).await;
            }
        };
        join_all(reports.iter_mut().map(retry_through_forwarder)).await;
        let describe_forwarder = |forwarder: Option<NodeId>| {
            forwarder.map_or_else(
                || "no other node forwards its traffic".to_owned(),
                |node| format!("its traffic passes through node {}", pool.get_node_name(node)),
            )
        };
        for report in &mut reports {
            let Ok(status) = &mut report.status else { continue };
            let result = results.remove(&report.node.id).unwrap_or_default();
            status.disk.stall_duration = result.stall_duration.or(status.disk.stall_duration);
            for fault in result.link_faults {
                let name = pool.get_node_name(fault.node);
                let route = describe_forwarder(fault.forwarder);
                report.link_problems.push(format!("the link to node {name} is cut; {route}"));
            }
            if let forwarder @ Some(_) = pool.get_forwarder(report.node.id) {
                let route = describe_forwarder(forwarder);
                report.link_problems.push(format!("the link from this client is cut; {route}"));
            }
        }
        reports
    }

    /// Returns the reports of [`Self::check_health`] with the problems that only the directory knows, and the names of
    /// the tables. `directory_timeout` applies if this client has no deadline.
    pub async fn check_cluster_health(
        &self,
        directory_timeout: Duration,
    ) -> (Vec<NodeReport>, Result<Vec<String>>) {
        let client = match self.get_deadline() {
            Some(_) => self.clone(),
            None => self.with_timeout(directory_timeout),
        };
        let read_directory = async { tokio::try_join!(client.list_tables(), client.describe_cluster()) };
        let (mut reports, directory) = tokio::join!(self.check_health(), read_directory);
        let tables = directory.map(|(tables, cluster)| {
            NodeReport::add_missing_replicas(&mut reports, &cluster);
            NodeReport::add_liveness_problems(&mut reports, &cluster);
            NodeReport::add_rack_problems(&mut reports, &cluster);
            tables
        });
        (reports, tables)
    }

    async fn list_responsive_nodes(&self) -> Vec<NodeId> {
        let pool = &self.shared.pool;
        pool.refresh_topology().await;
        let ping_node = async |node: NodeEntry| {
            matches!(timeout(PING_TIMEOUT, pool.call(node.id, &Ping)).await, Ok(Ok(()))).then_some(node.id)
        };
        let nodes = pool.list_nodes().into_iter().filter(|node| !pool.is_removed(node.id));
        join_all(nodes.map(ping_node)).await.into_iter().flatten().collect()
    }

    /// Tests the disks of `nodes`, and only the links among those.
    async fn test_nodes(&self, nodes: &[NodeId]) -> HashMap<NodeId, TestResult> {
        let pool = &self.shared.pool;
        let test_node = |index: usize| async move {
            // Each node starts with other peers, since it pings only the first few.
            let request = CheckLinks { nodes: [&nodes[index + 1..], &nodes[..index]].concat() };
            let node = nodes[index];
            let calls =
                async { Ok(tokio::try_join!(pool.call(node, &TestDisk), pool.call(node, &request))?) };
            let (stall_duration, link_faults) =
                timeout(TEST_TIMEOUT, self.run_until_deadline(calls)).await.ok()?.ok()?;
            Some((node, TestResult { stall_duration, link_faults }))
        };
        join_all((0..nodes.len()).map(test_node)).await.into_iter().flatten().collect()
    }
}

fn add_missing_voters(reports: &mut [NodeReport]) {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let reduced_logs: Vec<_> = statuses.flat_map(NodeStatus::iter_reduced_logs).collect();
    for report in reports {
        if let Ok(status) = &mut report.status {
            status.add_missing_votes(report.node.id, &reduced_logs);
        }
    }
}
