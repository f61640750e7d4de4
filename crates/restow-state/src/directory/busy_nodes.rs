//! The nodes that a new container avoids, so that its appends are fast.
//!
//! By load alone, a node that is new or was slow for a while would get and lead every container until it had caught up.
//! It would then take the appends of all write streams.

use std::collections::{BTreeMap, BTreeSet};

use restow_types::{ContainerId, ContainerKey, GroupId, NodeId};

use super::{CONTAINER_REPLICA_COUNT, DirectoryState};

/// A node gets at most about this many times its share of consecutive containers.
const MAX_SHARE_FACTOR: usize = 2;

#[derive(Default)]
pub(super) struct BusyNodes {
    pub slow_nodes: Vec<NodeId>,
    /// Every append and every query of the table waits for these.
    pub log_replicas: Vec<NodeId>,
    /// Those of the table's latest containers.
    pub recent_replicas: BTreeSet<NodeId>,
    /// The latest container of which each is the first replica, among as many containers as there are nodes.
    pub led_containers: BTreeMap<NodeId, ContainerId>,
}

impl DirectoryState {
    pub(super) fn find_busy_nodes(&self, ContainerKey { table, container }: ContainerKey) -> BusyNodes {
        let get_replicas = |group| self.get_placement(group).map_or(&[][..], |it| &it.replicas);
        let node_count = self.count_active_nodes();
        let recent_count = node_count / (MAX_SHARE_FACTOR * CONTAINER_REPLICA_COUNT);
        let mut nodes =
            BusyNodes { log_replicas: get_replicas(GroupId::Table(table)).to_vec(), ..BusyNodes::default() };
        for (age, container) in (0..container.0).rev().map(ContainerId).take(node_count).enumerate() {
            let replicas = get_replicas(GroupId::Container(ContainerKey { table, container }));
            if age < recent_count {
                nodes.recent_replicas.extend(replicas);
            }
            if let Some(leader) = replicas.first() {
                nodes.led_containers.entry(*leader).or_insert(container);
            }
        }
        nodes
    }
}
