//! Requests about one node.

use std::collections::BTreeMap;

use std::time::Duration;

use restow_types::{ContainerKey, GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Access, Request};

#[derive(Debug, Serialize, Deserialize)]
pub struct Ping;

impl Request for Ping {
    const METHOD: &'static str = "node.ping";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Asks whether the node reaches `node` directly, and so could forward connections to it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbePeer {
    pub node: NodeId,
}

impl Request for ProbePeer {
    const METHOD: &'static str = "node.probe_peer";
    const IS_READ_ONLY: bool = true;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Asks which of `nodes` the node does not know to be down. It answers at once, and pings them for the next request.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListReachablePeers {
    pub nodes: Vec<NodeId>,
}

impl Request for ListReachablePeers {
    const METHOD: &'static str = "node.list_reachable_peers";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<NodeId>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Asks which of the node's links to `nodes` are cut.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckLinks {
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFault {
    /// The other end of the link.
    pub node: NodeId,
    /// The node through which it is reached instead.
    pub forwarder: Option<NodeId>,
}

impl Request for CheckLinks {
    const METHOD: &'static str = "node.check_links";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<LinkFault>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Makes the node sync a small file, which shows a stall even if it has nothing else to write.
#[derive(Debug, Serialize, Deserialize)]
pub struct TestDisk;

impl Request for TestDisk {
    const METHOD: &'static str = "node.test_disk";
    const IS_READ_ONLY: bool = true;
    /// See [`DiskStatus::stall_duration`].
    type Response = Option<Duration>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Reads the counters and histograms that `/metrics` exports.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetMetrics;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MetricSeries {
    /// A counter's value, or the number of a histogram's observations.
    pub count: f64,
    pub sum: f64,
    /// Each upper bound of a histogram, and the number of observations up to it.
    pub buckets: Vec<(f64, u64)>,
}

impl Request for GetMetrics {
    const METHOD: &'static str = "node.get_metrics";
    const IS_READ_ONLY: bool = true;
    /// By the metric's name and its label values, joined by spaces.
    type Response = BTreeMap<String, MetricSeries>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Monitor
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetNodeStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub pid: u32,
    pub uptime_seconds: u64,
    pub cpu_time: Duration,
    /// Whether the node has registered this boot and has read the replicas that were assigned to it before.
    pub is_registered: bool,
    pub replicas: Vec<ReplicaStatus>,
    pub disk: DiskStatus,
    pub memory: MemoryStatus,
    pub queue: QueueStatus,
    /// Describes each container that the node leads and that rejects appends until its merges catch up.
    pub overloads: Vec<String>,
    /// Describes the data that the node has quarantined, and the peers that it rejects for their histories.
    pub history_problems: Vec<String>,
    /// By method, the requests that the process has handled.
    pub request_counts: BTreeMap<String, u64>,
}

/// The pages of scans that wait for a thread.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QueueStatus {
    pub waiting_count: usize,
    /// The estimated time until the waiting pages of short queries have started.
    pub delay_ms: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MemoryStatus {
    pub limit_bytes: u64,
    /// Since the process started. 0 where the operating system does not report it.
    pub peak_resident_bytes: u64,
    /// The block metadata and the chunks that are cached now.
    pub cache_bytes: u64,
}

/// How well a node can do a leader's work, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HealthLevel {
    Healthy,
    /// It stores appends, but merges are rejected or soon will be.
    LowOnSpace,
    /// Its disk is full, failing or stalled, or it lacks file descriptors.
    Impaired,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HealthReport {
    pub level: HealthLevel,
    pub can_write_log: bool,
    /// What the entries of appends may still add to the Raft log.
    pub spare_log_bytes: u64,
    /// What merges and other reorganizations may still write.
    pub spare_merge_bytes: u64,
}

impl HealthReport {
    /// Returns whether this node should lead in place of `other`. Between two that are low on space, it takes twice
    /// the spare bytes, so that a leadership does not move back and forth as both disks fill.
    pub fn is_better_than(&self, other: &Self) -> bool {
        self.level < other.level
            || (self.level == HealthLevel::LowOnSpace
                && other.level == HealthLevel::LowOnSpace
                && self.spare_merge_bytes > other.spare_merge_bytes.saturating_mul(2))
    }
}

/// The counters start with the node's process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskStatus {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Why the node stores no more blocks.
    pub write_rejection: Option<String>,
    /// Describes failed or blocked reads, or a lack of file descriptors.
    pub impairment: Option<String>,
    /// For how long no write has completed, once that is a second or more.
    pub stall_duration: Option<Duration>,
    pub scrub_pass_count: u64,
    pub scrubbed_bytes: u64,
    /// The corrupt blocks that were replaced with a peer's copy.
    pub repaired_block_count: u64,
    /// The container files whose metadata was rewritten, or that are copied again from their peers.
    pub repaired_file_count: u64,
    /// The replicas with a corrupt block that no peer has supplied yet.
    pub corruption: BTreeMap<ContainerKey, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub is_leader: bool,
    pub term: u64,
    /// For a log that has shrunk, the voters that it cannot do without. No other node can replace one, whatever that
    /// node reports.
    pub reduced_voters: Option<Vec<NodeId>>,
    /// Why the replica is not open, does not vote or accepts no writes.
    pub problem: Option<String>,
}

impl NodeStatus {
    /// Returns whether each of the node's replicas can take part in elections and commits.
    pub fn is_ready(&self) -> bool {
        self.is_registered
            && self.disk.stall_duration.is_none()
            && self.replicas.iter().all(|replica| replica.problem.is_none())
    }

    /// Iterates over the logs that have shrunk, each with its [`ReplicaStatus::reduced_voters`].
    pub fn iter_reduced_logs(&self) -> impl Iterator<Item = (GroupId, Vec<NodeId>)> {
        self.replicas.iter().filter_map(|replica| Some((replica.group, replica.reduced_voters.clone()?)))
    }

    /// Adds a problem for each of `reduced_logs` in which `node`, whose status this is, does not vote.
    ///
    /// A node that was paused or cut off does not know that a log has shrunk without it. Only the others do.
    pub fn add_missing_votes(&mut self, node: NodeId, reduced_logs: &[(GroupId, Vec<NodeId>)]) {
        for &(group, _) in reduced_logs.iter().filter(|(_, voters)| !voters.contains(&node)) {
            let problem = Some("the replica is not a voter yet".to_owned());
            match self.replicas.iter_mut().find(|replica| replica.group == group) {
                Some(replica) => replica.problem = replica.problem.take().or(problem),
                None => {
                    let replica =
                        ReplicaStatus { group, is_leader: false, term: 0, reduced_voters: None, problem };
                    self.replicas.push(replica);
                }
            }
        }
    }
}

impl Request for GetNodeStatus {
    const METHOD: &'static str = "node.get_status";
    const IS_READ_ONLY: bool = true;
    type Response = NodeStatus;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}
