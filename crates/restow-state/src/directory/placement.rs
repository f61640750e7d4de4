//! Chooses the nodes of a new group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use restow_types::{GroupId, NodeId};

use super::NodeEntry;

const CONTAINER_REPLICA_COUNT: usize = 3;
const LOG_REPLICA_COUNT: usize = 5;

/// Returns how many replicas `group` has in a cluster of `node_count` nodes.
pub fn get_replica_count(group: GroupId, node_count: usize) -> usize {
    match group {
        GroupId::Directory | GroupId::Table(_) if node_count >= LOG_REPLICA_COUNT => LOG_REPLICA_COUNT,
        _ => CONTAINER_REPLICA_COUNT.min(node_count),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaPlacement {
    pub node: NodeId,
    /// The node's boot nonce when the replica was placed. While the node still runs that boot, it cannot have
    /// lost a vote or an entry of the group, so it may create the replica without the recovery gate.
    pub boot_nonce: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeLoad {
    pub replica_count: u32,
    /// The groups in which the node is the first replica, which leads at first.
    pub first_replica_count: u32,
}

/// Prefers available nodes, then unused racks, then nodes with few replicas. The first replica is the
/// available one that is first in the fewest groups.
///
/// An unavailable node is chosen only when too few are available, so that the group has its full size and
/// the node catches up when it returns.
pub(super) fn choose_replicas(
    group: GroupId,
    nodes: &BTreeMap<NodeId, NodeEntry>,
    unavailable_nodes: &[NodeId],
) -> Vec<ReplicaPlacement> {
    let mut chosen: Vec<&NodeEntry> = Vec::new();
    for _ in 0..get_replica_count(group, nodes.len()) {
        let candidates =
            nodes.values().filter(|node| chosen.iter().all(|other| other.info.id != node.info.id));
        let best = candidates.min_by_key(|node| {
            let rack_mates =
                chosen.iter().filter(|other| node.info.rack.is_some() && other.info.rack == node.info.rack);
            // Breaking ties by a hash spreads a node's groups over many peers, which share its repair.
            let tie_breaker =
                restow_types::ContentHash::compute(&restow_types::serialize(&(group, node.info.id)));
            (
                unavailable_nodes.contains(&node.info.id),
                rack_mates.count(),
                node.load.replica_count,
                tie_breaker,
            )
        });
        chosen.extend(best);
    }
    chosen.sort_by_key(|node| (unavailable_nodes.contains(&node.info.id), node.load.first_replica_count));
    chosen.iter().map(|node| ReplicaPlacement { node: node.info.id, boot_nonce: node.boot_nonce }).collect()
}
