//! Requests that find nodes and groups, move replicas, and force a recovery.

use std::collections::BTreeSet;

use restow_types::directory::{NodeEntry, NodeState, Placement, RequestId, Topology};
use restow_types::table::ContainerPosition;
use restow_types::{ContainerKey, GroupId, LogPosition, NodeId};
use serde::{Deserialize, Serialize};

use crate::node::HealthReport;
use crate::{Access, Request};

/// Asks any node for the changes that it knows after `known_version`.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetTopology {
    pub known_version: u64,
}

impl Request for GetTopology {
    const METHOD: &'static str = "node.get_topology";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Topology>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// A linearizable read of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetPlacement {
    pub group: GroupId,
}

impl Request for GetPlacement {
    const METHOD: &'static str = "directory.get_placement";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Placement>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// A linearizable read of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct DescribeCluster;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub nodes: Vec<NodeEntry>,
    /// The groups whose replicas are changing.
    pub changes: Vec<(GroupId, Placement)>,
    /// The number of groups with a replica on a dead node.
    pub degraded_group_count: usize,
    /// The groups that have fewer replicas than in a large cluster, each with its number of replicas.
    pub incomplete_groups: Vec<(GroupId, usize)>,
    /// The nodes that have missed every probe of the leader for the settling time, and have not restarted since.
    pub late_nodes: Vec<NodeId>,
    /// The containers whose replicas share one rack, although a node of another rack has room for one.
    pub single_rack_containers: Vec<GroupId>,
}

impl Request for DescribeCluster {
    const METHOD: &'static str = "directory.describe_cluster";
    const IS_READ_ONLY: bool = true;
    type Response = ClusterDescription;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SetNodeState {
    pub node: NodeId,
    pub state: NodeState,
    pub request_id: RequestId,
}

impl Request for SetNodeState {
    const METHOD: &'static str = "directory.set_node_state";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// The directory's liveness probe.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeNode;

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeCondition {
    /// Whether the node lacks the disk space, the working disk or the file descriptors for another replica.
    pub is_full: bool,
    pub is_disk_stalled: bool,
    pub health: HealthReport,
    /// The replicas that do not keep up with their groups. During a stall, those that are not open.
    pub lagging_groups: BTreeSet<GroupId>,
}

impl Request for ProbeNode {
    const METHOD: &'static str = "node.probe";
    const IS_READ_ONLY: bool = true;
    type Response = NodeCondition;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipStep {
    AddLearners,
    /// Makes the target the voters or, if the change is cancelled, removes the learners.
    Complete,
}

/// Asks a group's leader for one step of the change that the directory holds at `placement_version`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeMembership {
    pub group: GroupId,
    pub placement_version: u64,
    pub step: MembershipStep,
}

impl Request for ChangeMembership {
    const METHOD: &'static str = "replica.change_membership";
    const IS_READ_ONLY: bool = false;
    /// The voters after the step.
    type Response = Vec<NodeId>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Succeeds if, within a few seconds, the node's replica has every commit and its blocks.
#[derive(Debug, Serialize, Deserialize)]
pub struct WaitForCatchUp {
    pub group: GroupId,
    /// The node must have recorded this version, so that no earlier one can make it delete the replica.
    pub placement_version: u64,
}

impl Request for WaitForCatchUp {
    const METHOD: &'static str = "replica.wait_for_catch_up";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Describes the node's replicas that have no leader.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreviewRecovery {
    pub lost_nodes: Vec<NodeId>,
    /// `None` selects the replicas that are non-voting or have lost a majority.
    pub groups: Option<BTreeSet<GroupId>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryPreview {
    pub replicas: Vec<SurvivingReplica>,
    /// The selected groups that have a live leader.
    pub led_groups: Vec<GroupId>,
    /// Whether a replica is not open yet.
    pub has_unopened_replica: bool,
    /// The replicas that are not open and may have commits, each with the reason.
    pub unexamined_replicas: Vec<(GroupId, restow_types::Error)>,
    /// Until then, the node does not know a replica whose record is lost.
    pub is_registered: bool,
    /// The blocks that the node has copied, since its start, for groups without a leader.
    pub leaderless_copy_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurvivingReplica {
    pub group: GroupId,
    pub voters: Vec<NodeId>,
    /// Whether the replica waits for a lost node, or knows that a majority has lost its logs.
    pub is_stalled: bool,
    /// The position that a recovering replica must copy before it votes.
    pub min_log_position: Option<LogPosition>,
    /// Whether the replica has yet to learn which position it must copy.
    pub is_awaiting_peers: bool,
    /// The nodes that hold the group, if the replica's membership is outdated and needs other nodes.
    pub holders_after_moves: Option<Vec<NodeId>>,
    /// The last log entry that a recovery from this replica keeps.
    pub last_position: LogPosition,
    /// What the replica of a container has applied.
    pub container: Option<ContainerPosition>,
}

impl Request for PreviewRecovery {
    const METHOD: &'static str = "replica.preview_recovery";
    const IS_READ_ONLY: bool = true;
    type Response = RecoveryPreview;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Makes the node's replica the group's only voter, and has the directory rebuild the others from it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ForceRecovery {
    pub group: GroupId,
    pub expected_last_position: LogPosition,
    /// The other nodes that keep their replicas.
    pub other_survivors: Vec<NodeId>,
    /// The nodes whose inventories the recovered group takes over.
    pub live_nodes: Vec<NodeId>,
    pub lost_nodes: Vec<NodeId>,
}

impl Request for ForceRecovery {
    const METHOD: &'static str = "replica.force_recovery";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Makes a node forget what it has read from `group`. It follows the recovery of the directory, and precedes that of a
/// table log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Resynchronize {
    pub group: GroupId,
}

impl Request for Resynchronize {
    const METHOD: &'static str = "replica.resynchronize";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Tells the directory about a forced recovery.
#[derive(Debug, Serialize, Deserialize)]
pub struct ResetPlacement {
    pub group: GroupId,
    pub placement_version: u64,
    pub voter: NodeId,
    pub survivors: Vec<NodeId>,
}

impl Request for ResetPlacement {
    const METHOD: &'static str = "directory.reset_placement";
    const IS_READ_ONLY: bool = false;
    /// `false` if another change may have taken that version.
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Lists the node's dropped and expired containers that have rows. Running queries may still read them.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRetainedContainers;

impl Request for ListRetainedContainers {
    const METHOD: &'static str = "replica.list_retained_containers";
    const IS_READ_ONLY: bool = true;
    type Response = BTreeSet<ContainerKey>;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}
