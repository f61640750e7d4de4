//! The nodes that hold a group.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId};

pub const CONTAINER_REPLICA_COUNT: usize = 3;
const LOG_REPLICA_COUNT: usize = 5;

/// Returns how many replicas `group` has in a cluster of `node_count` nodes.
///
/// A log has no witness. Four replicas tolerate no more failures than three, but a restarted one can recover while
/// another is dead (journal/recovery-gate.md).
pub fn get_replica_count(group: GroupId, node_count: usize) -> usize {
    node_count.min(if group.is_container() { CONTAINER_REPLICA_COUNT } else { LOG_REPLICA_COUNT })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InitialReplica {
    pub node: NodeId,
    /// The node's boot nonce when the replica was placed. While the node still runs that boot, it cannot have
    /// lost a vote or an entry of the group, so it may create the replica without the recovery gate.
    pub boot_nonce: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaChange {
    pub target: Vec<NodeId>,
    /// The group keeps the voters that it has, which may already be `target`.
    pub is_cancelled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// Increases when a change starts and when it ends.
    pub version: u64,
    /// The voters with which the group's Raft log begins.
    pub initial_replicas: Vec<InitialReplica>,
    /// The voters before `change`.
    pub replicas: Vec<NodeId>,
    pub change: Option<ReplicaChange>,
    /// A container's size, rounded up to units of 256 MiB, so that small containers are balanced by their count.
    pub weight: u32,
}

impl Placement {
    pub fn new(initial_replicas: Vec<InitialReplica>) -> Self {
        let replicas = initial_replicas.iter().map(|replica| replica.node).collect();
        Self { version: 0, initial_replicas, replicas, change: None, weight: 1 }
    }

    /// Returns the placement of the directory of a new cluster.
    pub fn for_founders(founders: impl IntoIterator<Item = NodeId>) -> Self {
        let founders: BTreeSet<_> = founders.into_iter().collect();
        let replicas = founders.iter().take(get_replica_count(GroupId::Directory, founders.len()));
        Self::new(replicas.map(|&node| InitialReplica { node, boot_nonce: None }).collect())
    }

    pub fn iter_added_nodes(&self) -> impl Iterator<Item = NodeId> {
        let target = self.change.iter().flat_map(|change| &change.target);
        target.copied().filter(|node| !self.replicas.contains(node))
    }

    /// Returns the nodes that must hold a replica. The group has committed the removal of every other node.
    pub fn list_holders(&self) -> Vec<NodeId> {
        self.replicas.iter().copied().chain(self.iter_added_nodes()).collect()
    }

    /// Returns whether `other` is known to place another container with the same id, as after a loss of log entries.
    pub fn has_other_origin(&self, other: &Self) -> bool {
        let differs = |(left, right): (&InitialReplica, &InitialReplica)| {
            left.node != right.node || left.boot_nonce.zip(right.boot_nonce).is_some_and(|(a, b)| a != b)
        };
        self.initial_replicas.len() != other.initial_replicas.len()
            || self.initial_replicas.iter().zip(&other.initial_replicas).any(differs)
    }

    pub fn get_final_replicas(&self) -> &[NodeId] {
        self.change
            .as_ref()
            .filter(|change| !change.is_cancelled)
            .map_or(&self.replicas, |change| &change.target)
    }
}
