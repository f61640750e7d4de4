//! Where each group is, and the steps by which that changes.

use std::collections::BTreeSet;

use restow_types::{ContentHash, Error, GroupId, NodeId, Result, serialize};
use serde::{Deserialize, Serialize};

use super::busy_nodes::BusyNodes;
use super::{
    CONTAINER_REPLICA_COUNT, DirectoryState, InitialReplica, NodeEntry, NodeState, Placement, ReplicaChange,
    get_replica_count,
};

const WEIGHT_UNIT_BYTES: u64 = 256 << 20;

/// Returns the [`Placement::weight`] of a container of `byte_count` bytes.
pub fn compute_weight(byte_count: u64) -> u32 {
    byte_count.div_ceil(WEIGHT_UNIT_BYTES).clamp(1, u16::MAX.into()) as u32
}

/// A step of a change of replicas. It has no effect unless the placement has the version that it names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChangeStep {
    Start {
        target: Vec<NodeId>,
    },
    Cancel,
    /// The group has committed `replicas` as its only members.
    Finish {
        replicas: Vec<NodeId>,
    },
    /// A forced recovery has made `voter` the only voter. The other survivors become voters again.
    Reset {
        voter: NodeId,
        survivors: Vec<NodeId>,
    },
}

impl DirectoryState {
    /// Returns `None` for a group that was dropped or released.
    pub fn get_placement(&self, group: GroupId) -> Option<&Placement> {
        self.placements.get(&group)
    }

    pub fn iter_placements(&self) -> impl Iterator<Item = (GroupId, &Placement)> {
        self.placements.iter().map(|(group, placement)| (*group, placement))
    }

    /// Iterates over the placements that have a change.
    pub fn iter_changing_placements(&self) -> impl Iterator<Item = (GroupId, &Placement)> {
        self.changing_groups.iter().map(|group| (*group, &self.placements[group]))
    }

    /// Prefers available nodes, then unused racks, then nodes that are not slow, then `placement_group`, then nodes
    /// without a recent container, then nodes with little load. The first replica is the available one that is least busy,
    /// and then first in the fewest groups.
    ///
    /// An unavailable node is chosen only when too few are available, so that the group has its full size and
    /// the node catches up when it returns. One of `absent_nodes`, or a lost one, is instead added by a later change.
    pub(super) fn place_group(
        &mut self,
        group: GroupId,
        placement_group: &[NodeId],
        unavailable_nodes: &[NodeId],
        absent_nodes: &[NodeId],
        BusyNodes { slow_nodes, log_replicas, recent_replicas, led_containers }: &BusyNodes,
    ) {
        if self.placements.contains_key(&group) {
            return;
        }
        let unavailable_nodes = BTreeSet::from_iter(unavailable_nodes);
        let is_unavailable = |node: &NodeEntry| node.is_dead || unavailable_nodes.contains(&node.info.id);
        let compute_tie_breaker = create_tie_breaker(group);
        let placement_group =
            if self.may_extend_placement_group(placement_group) { placement_group } else { &[] };
        let mut chosen: Vec<&NodeEntry> = Vec::new();
        for _ in 0..get_replica_count(group, self.count_active_nodes()) {
            let candidates = self.iter_nodes().filter(|node| {
                node.state == NodeState::Active
                    && !self.is_node_lost(node)
                    && chosen.iter().all(|other| other.info.id != node.info.id)
            });
            let best = candidates.min_by_key(|node| {
                let load = node.load.get_weight(group);
                let ends_placement_group = !placement_group.contains(&node.info.id);
                (
                    is_unavailable(node),
                    count_same_rack_nodes(node, &chosen),
                    slow_nodes.contains(&node.info.id),
                    ends_placement_group,
                    recent_replicas.contains(&node.info.id),
                    load,
                    compute_tie_breaker(node),
                )
            });
            chosen.extend(best);
        }
        let is_present = |node: &&NodeEntry| !absent_nodes.contains(&node.info.id);
        if chosen.iter().copied().filter(is_present).count() > chosen.len() / 2 {
            chosen.retain(is_present);
        }
        chosen.sort_by_key(|node| {
            let id = &node.info.id;
            (
                is_unavailable(node),
                slow_nodes.contains(id),
                log_replicas.contains(id),
                led_containers.get(id),
                node.load.first_replica_count,
            )
        });
        let replicas =
            chosen.iter().map(|node| InitialReplica { node: node.info.id, boot_nonce: node.boot_nonce });
        let weight = if group.is_container() { self.compute_mean_weight() } else { 1 };
        self.set_placement(group, Some(Placement { weight, ..Placement::new(replicas.collect()) }));
    }

    /// A new container has this weight until its table's log reports one. With its actual size, the containers of
    /// many write streams would all go to the same lightest nodes.
    pub(super) fn compute_mean_weight(&self) -> u32 {
        let weight: u64 = self.iter_nodes().map(|node| node.load.container_weight).sum();
        let count: u64 = self.iter_nodes().map(|node| u64::from(node.load.container_count)).sum();
        weight.checked_div(count).unwrap_or(1) as u32
    }

    /// Adds a node that has returned to the logs that shrank to two replicas without it.
    ///
    /// The planner would do so a moment later, when the node has already reported that it is ready.
    pub(super) fn rejoin_logs(&mut self, node: NodeId) -> Result<()> {
        let is_log = |(group, _): &(GroupId, _)| !group.is_container();
        let logs: Vec<_> = (self.iter_placements().take_while(is_log))
            .filter(|(_, placement)| placement.replicas.len() == 2 && !placement.replicas.contains(&node))
            .map(|(group, placement)| (group, placement.version, [&placement.replicas[..], &[node]].concat()))
            .collect();
        for (group, version, target) in logs {
            self.change_placement(group, version, ChangeStep::Start { target })?;
        }
        Ok(())
    }

    pub(super) fn change_placement(&mut self, group: GroupId, version: u64, step: ChangeStep) -> Result<()> {
        let Some(placement) = self.get_placement(group).filter(|placement| placement.version == version)
        else {
            return Ok(());
        };
        let mut placement = Placement { version: version + 1, ..placement.clone() };
        let start_change = |target| Some(ReplicaChange { target, is_cancelled: false });
        match (step, &mut placement.change) {
            (ChangeStep::Start { target }, None) => placement.change = start_change(target),
            (ChangeStep::Cancel, Some(change)) => (change.is_cancelled, placement.version) = (true, version),
            (ChangeStep::Finish { replicas }, Some(_)) => {
                placement.replicas = replicas;
                placement.change = None;
            }
            (ChangeStep::Reset { voter, survivors }, _) => {
                placement.replicas = vec![voter];
                placement.change = start_change(survivors);
            }
            _ => return Ok(()),
        }
        let is_member = |id| self.nodes.get(id).is_some_and(|node| node.state != NodeState::Removed);
        let holders = placement.list_holders();
        if placement.get_final_replicas().is_empty() || !holders.iter().all(is_member) {
            return Err(Error::invalid_input(format!("{holders:?} are not valid replicas of {group}")));
        }
        self.set_placement(group, Some(placement));
        Ok(())
    }

    /// Keeps the loads, the assignment logs and the topology consistent with the placements.
    pub(super) fn set_placement(&mut self, group: GroupId, placement: Option<Placement>) {
        let previous = self.placements.remove(&group);
        let mut holders = BTreeSet::new();
        for (placement, count) in [(&previous, -1), (&placement, 1)] {
            let Some(placement) = placement else { continue };
            for (index, id) in placement.get_final_replicas().iter().enumerate() {
                self.nodes
                    .entry(*id)
                    .and_modify(|node| node.load.add_groups(group, placement, index == 0, count));
            }
            for id in placement.list_holders() {
                holders.insert(id);
                self.nodes
                    .entry(id)
                    .and_modify(|node| node.replica_count = node.replica_count.saturating_add_signed(count));
            }
        }
        self.changing_groups.remove(&group);
        self.irregular_groups.remove(&group);
        let Some(placement) = placement else { return };
        if previous.is_none_or(|previous| previous.version != placement.version) {
            self.log_assignment(group, holders);
        }
        if placement.change.is_some() {
            self.changing_groups.insert(group);
        }
        let nodes = self.get_nodes(&placement.replicas);
        if !group.is_container()
            || nodes.len() != CONTAINER_REPLICA_COUNT
            || nodes.iter().any(|node| count_same_rack_nodes(node, &nodes) > 0)
        {
            self.irregular_groups.insert(group);
        }
        if group == GroupId::Directory {
            self.topology.set_directory_replicas(placement.list_holders());
        }
        self.placements.insert(group, placement);
    }
}

pub(super) fn count_same_rack_nodes(node: &NodeEntry, others: &[&NodeEntry]) -> usize {
    let is_in_same_rack =
        |other: &&&NodeEntry| other.info.id != node.info.id && other.info.rack == node.info.rack;
    if node.info.rack.is_some() { others.iter().filter(is_in_same_rack).count() } else { 0 }
}

/// Breaking ties by a hash spreads a node's groups over many peers, which share its repair.
pub(super) fn create_tie_breaker(group: GroupId) -> impl Fn(&NodeEntry) -> u64 {
    let hash = ContentHash::compute(&serialize(&group));
    let seed = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
    move |node| {
        let mix = |value: u64| (value ^ (value >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(seed ^ u64::from(node.info.id.0)))
    }
}
