//! What a process needs to reach every node and the directory. It spreads as deltas.

use std::collections::BTreeMap;

use crate::{NodeId, Record};
use serde::{Deserialize, Serialize};

use super::NodeInfo;

/// Up to this many nodes, the leader announces everything itself, which does not depend on a follower.
const MAX_LEADER_ANNOUNCED_NODE_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TopologyNode {
    pub info: NodeInfo,
    pub is_removed: bool,
    /// The topology version that last changed this entry.
    changed_at: u64,
}

/// A whole topology, or the changes after some version. A restart of a node does not change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Topology {
    pub version: u64,
    /// Includes a replica that is being added.
    pub directory_replicas: Vec<NodeId>,
    /// The nodes that have registered.
    pub nodes: BTreeMap<NodeId, TopologyNode>,
}

impl Record for Topology {
    const NAME: &'static str = "the topology";
    type V1 = Self;
}

impl Topology {
    /// Returns the changes after `known_version`, if there are any.
    pub fn get_delta(&self, known_version: u64) -> Option<Self> {
        let changed_nodes = self.nodes.iter().filter(|(_, node)| node.changed_at > known_version);
        (self.version > known_version).then(|| Self {
            version: self.version,
            directory_replicas: self.directory_replicas.clone(),
            nodes: changed_nodes.map(|(id, node)| (*id, node.clone())).collect(),
        })
    }

    /// Applies a delta that was requested for this version or an earlier one. An older delta has no effect.
    pub fn apply_delta(&mut self, delta: Self) {
        if delta.version > self.version {
            self.version = delta.version;
            self.directory_replicas = delta.directory_replicas;
            self.nodes.extend(delta.nodes);
        }
    }

    /// Keeps only the nodes that `version` had, and makes any topology of the directory replace them.
    pub fn forget_changes_after(&mut self, version: u64) {
        self.nodes.retain(|_, node| node.changed_at <= version);
        self.version = self.version.min(1);
    }

    /// Returns the replica of the directory that announces changes to `node`, and that `node` then reads them from.
    /// In a large cluster, the followers share that work.
    pub fn choose_announcer(&self, node: NodeId, leader: NodeId) -> NodeId {
        let mut followers = self.directory_replicas.iter().copied().filter(|replica| *replica != leader);
        let index = (node.0 as usize).checked_rem(followers.clone().count());
        let is_large = self.nodes.len() > MAX_LEADER_ANNOUNCED_NODE_COUNT;
        index.filter(|_| is_large).and_then(|index| followers.nth(index)).unwrap_or(leader)
    }

    pub fn set_node(&mut self, info: &NodeInfo, is_removed: bool) {
        if self.nodes.get(&info.id).is_none_or(|node| (&node.info, node.is_removed) != (info, is_removed)) {
            self.version += 1;
            self.nodes
                .insert(info.id, TopologyNode { info: info.clone(), is_removed, changed_at: self.version });
        }
    }

    pub fn set_directory_replicas(&mut self, replicas: Vec<NodeId>) {
        if self.directory_replicas != replicas {
            self.version += 1;
            self.directory_replicas = replicas;
        }
    }
}
