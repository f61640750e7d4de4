//! Keeps short runs of a write stream's containers on the same nodes.
//!
//! A query over a period reads consecutive containers, and costs one request for each node that it reaches. See
//! journal/scaling.md.

use restow_types::{ContainerId, NodeId};

use super::DirectoryState;
use super::balancing::BALANCE_TOLERANCE;
use crate::table::{ContainerEntry, TableSnapshot};

/// Longer runs would put the newest rows, which get most reads, on too few nodes.
const MAX_RUN_LENGTH: usize = 4;

/// Returns the nodes of the run that `container` can continue, or none if it should start a new one.
pub fn find_run_nodes(snapshot: &TableSnapshot, container: ContainerId) -> Vec<NodeId> {
    let find_predecessor =
        |entry: &&ContainerEntry| snapshot.get_container(entry.definition.predecessor?).map(|entry| &**entry);
    let entry = snapshot.get_container(container).map(|entry| &**entry);
    let mut predecessors = std::iter::successors(entry, find_predecessor).skip(1).take(MAX_RUN_LENGTH);
    let Some(last) = predecessors.next() else { return Vec::new() };
    let has_same_nodes =
        |entry: &&ContainerEntry| entry.replicas.iter().all(|node| last.replicas.contains(node));
    let run_length = 1 + predecessors.take_while(has_same_nodes).count();
    if run_length < MAX_RUN_LENGTH { last.replicas.clone() } else { Vec::new() }
}

impl DirectoryState {
    /// Returns whether one more container on each of `nodes` gives balancing nothing to undo. In a cluster with few
    /// containers it never does, so a small table still spreads over all nodes.
    pub(super) fn may_extend_run(&self, nodes: &[NodeId]) -> bool {
        let keepers = self.iter_nodes().filter(|node| node.keeps_replicas());
        let loads: Vec<_> = keepers.map(|node| node.load.container_weight as f64).collect();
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
