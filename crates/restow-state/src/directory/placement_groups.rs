//! Keeps a few consecutive containers of a write stream, a placement group, on the same nodes.
//!
//! A query over a period reads consecutive containers, and costs one request for each node that it reaches. See
//! journal/scaling.md.

use restow_types::{ContainerId, NodeId};

use super::DirectoryState;
use super::balancing::BALANCE_TOLERANCE;
use crate::table::{ContainerEntry, TableState};

/// Larger placement groups would put the newest rows, which get most reads, on too few nodes.
const MAX_PLACEMENT_GROUP_SIZE: usize = 4;

/// Returns the nodes of the placement group that `container` can continue, or none if it should start a new one.
pub fn find_placement_group(table: &TableState, container: ContainerId) -> Vec<NodeId> {
    let find_entry = |id| {
        table.get_snapshot().get_container(id).or(table.find_pending_container(id)).map(|entry| &**entry)
    };
    let find_predecessor = |entry: &&ContainerEntry| find_entry(entry.definition.predecessor?);
    let mut predecessors =
        std::iter::successors(find_entry(container), find_predecessor).skip(1).take(MAX_PLACEMENT_GROUP_SIZE);
    let Some(last) = predecessors.next() else { return Vec::new() };
    let has_same_nodes =
        |entry: &&ContainerEntry| entry.replicas.iter().all(|node| last.replicas.contains(node));
    let group_size = 1 + predecessors.take_while(has_same_nodes).count();
    if group_size < MAX_PLACEMENT_GROUP_SIZE { last.replicas.clone() } else { Vec::new() }
}

impl DirectoryState {
    /// Returns whether one more container on each of `nodes` gives balancing nothing to undo. In a cluster with few
    /// containers it never does, so a small table still spreads over all nodes.
    pub(super) fn may_extend_placement_group(&self, nodes: &[NodeId]) -> bool {
        let eligible_nodes = self.iter_nodes().filter(|node| node.keeps_replicas());
        let loads: Vec<_> = eligible_nodes.map(|node| node.load.container_weight as f64).collect();
        let mean_load = loads.iter().sum::<f64>() / loads.len() as f64;
        let max_load = loads.into_iter().fold(mean_load, f64::min) + mean_load * BALANCE_TOLERANCE;
        let added_weight = u64::from(self.compute_mean_weight());
        nodes.iter().all(|id| {
            self.nodes
                .get(id)
                .is_some_and(|node| (node.load.container_weight + added_weight) as f64 <= max_load)
        })
    }
}
