//! Decides which replicas to move to repair, drain and resize groups. `balancing` follows when none is left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use restow_types::{GroupId, NodeId};

use super::placement::{count_same_rack_nodes, create_tie_breaker};
use super::{
    CONTAINER_REPLICA_COUNT, ChangeStep, DirectoryCommand, DirectoryState, NodeEntry, NodeState, Placement,
    get_replica_count,
};

/// A node copies at most this many replicas at once.
const MAX_INCOMING_CHANGES: u32 = 4;
/// The leader runs a task for each change, which makes a few calls every few seconds.
const MAX_RUNNING_CHANGES: usize = 1024;
/// It bounds the time of one plan. The next plan continues the work.
const MAX_PLANNED_CHANGES: usize = 128;
/// What the directory's leader observes. It is not replicated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeHealth {
    /// The nodes that did not answer the latest probe.
    pub unavailable: BTreeSet<NodeId>,
    /// The nodes that began or ceased to answer recently. They take no part in balancing.
    pub unsettled: BTreeSet<NodeId>,
    /// The unavailable nodes that have not answered at all for the voter timeout. They leave the logs.
    pub absent: BTreeSet<NodeId>,
    /// The nodes that lack the disk space for another replica.
    pub full: BTreeSet<NodeId>,
    /// The unavailable nodes that answer but whose disks have stalled, each with the replicas that it cannot open.
    pub stalled: BTreeMap<NodeId, BTreeSet<GroupId>>,
    /// The replicas that have not kept up with their groups for a while, although their nodes answer.
    pub lagging: BTreeSet<(GroupId, NodeId)>,
    /// The run of each unavailable node before its probe. The node may have registered again since.
    pub boot_nonces: BTreeMap<NodeId, Option<u64>>,
}

pub(super) struct Planner<'a> {
    pub state: &'a DirectoryState,
    pub health: &'a NodeHealth,
    active_node_count: usize,
    /// The racks of the nodes that keep replicas. A node without a rack counts as one.
    pub rack_count: usize,
    /// The nodes that can take a replica.
    pub targets: Vec<&'a NodeEntry>,
    /// The number of changes that add each node, and that remove it.
    pub incoming: BTreeMap<NodeId, u32>,
    pub outgoing: BTreeMap<NodeId, u32>,
    running_change_count: usize,
    /// The racks of the kept replicas of each group whose best target was busy. Other groups on them wait too.
    blocked_racks: BTreeSet<Vec<&'a Option<String>>>,
    commands: Vec<DirectoryCommand>,
}

impl DirectoryState {
    /// Returns the changes to start and to cancel now.
    pub fn plan_changes(&self, health: &NodeHealth) -> Vec<DirectoryCommand> {
        let eligible_nodes = || self.iter_nodes().filter(|node| node.keeps_replicas());
        let racks: BTreeSet<_> =
            eligible_nodes().map(|node| node.info.rack.as_ref().ok_or(node.info.id)).collect();
        let is_target = |id| !health.unavailable.contains(id) && !health.full.contains(id);
        let mut planner = Planner {
            state: self,
            health,
            active_node_count: self.count_active_nodes(),
            rack_count: racks.len().max(1),
            targets: eligible_nodes().filter(|node| is_target(&node.info.id)).collect(),
            incoming: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            running_change_count: 0,
            blocked_racks: BTreeSet::new(),
            commands: Vec::new(),
        };
        planner.review_running_changes();
        planner.plan_repairs();
        // The loads in the state do not include the repairs yet.
        if planner.commands.is_empty() {
            planner.plan_balancing();
        }
        planner.commands
    }

    /// Returns the nodes that have missed every probe for the settling time. It omits those that have registered again
    /// since the latest probe, and those that answer with a stalled disk.
    pub fn list_late_nodes(&self, health: &NodeHealth) -> Vec<NodeId> {
        let is_late = |node: &&NodeEntry| {
            let id = node.info.id;
            health.boot_nonces.get(&id) == Some(&node.boot_nonce)
                && !health.unsettled.contains(&id)
                && !health.stalled.contains_key(&id)
        };
        self.iter_nodes().filter(is_late).map(|node| node.info.id).collect()
    }

    /// Returns the containers whose replicas share one rack, if an active node that answers outside that rack has room for one.
    pub fn list_single_rack_containers(&self, health: &NodeHealth) -> Vec<GroupId> {
        let candidates =
            self.iter_nodes().filter(|node| node.state == NodeState::Active && !node.is_dead).filter(
                |node| !health.full.contains(&node.info.id) && !health.unavailable.contains(&node.info.id),
            );
        let racks: BTreeSet<_> = candidates.map(|node| &node.info.rack).collect();
        let is_in_single_rack = |group: &GroupId| {
            let Some(placement) = self.get_placement(*group) else { return false };
            let nodes = self.get_nodes(&placement.replicas);
            nodes.first().is_some_and(|node| {
                count_same_rack_nodes(node, &nodes) + 1 == nodes.len().max(CONTAINER_REPLICA_COUNT)
                    && racks.iter().any(|rack| **rack != node.info.rack)
            })
        };
        self.irregular_groups
            .iter()
            .copied()
            .filter(|group| group.is_container())
            .filter(is_in_single_rack)
            .collect()
    }
}

impl<'a> Planner<'a> {
    fn review_running_changes(&mut self) {
        for (group, placement) in self.state.iter_changing_placements() {
            let Some(change) = placement.change.as_ref().filter(|change| !change.is_cancelled) else {
                continue;
            };
            let is_usable = |id| {
                self.may_keep(group, &self.state.nodes[&id])
                    && !self.health.full.contains(&id)
                    && !self.is_unresponsive(id)
            };
            if !placement.iter_added_nodes().all(is_usable) {
                self.add_command(group, placement, ChangeStep::Cancel);
            } else if self.has_majority(&placement.replicas) {
                // A group without a majority copies nothing, so it must not block other changes.
                self.count_change(&placement.replicas, &change.target);
            }
        }
    }

    /// Returns the groups that can need a repair, in time that does not grow with the number of healthy containers.
    fn list_suspect_groups(&self) -> BTreeSet<GroupId> {
        let nodes = self.state.iter_nodes().filter(|node| !node.keeps_replicas() && node.replica_count > 0);
        let groups = nodes.flat_map(|node| self.state.get_assignment_log(node.info.id));
        groups
            .chain(&self.state.irregular_groups)
            .chain(self.health.lagging.iter().map(|(group, _)| group))
            .copied()
            .collect()
    }

    fn plan_repairs(&mut self) {
        let mut candidates = Vec::new();
        for group in self.list_suspect_groups() {
            let Some(placement) = self.state.get_placement(group).filter(|it| it.change.is_none()) else {
                continue;
            };
            let nodes = self.state.get_nodes(&placement.replicas);
            let expected_count = get_replica_count(group, self.active_node_count);
            let needs_change = nodes.len() != expected_count
                || nodes
                    .iter()
                    .any(|node| !self.may_keep(group, node) || self.violates_rack_spread(node, &nodes))
                || self.shrink_log(group, placement).is_some();
            if needs_change && self.has_majority(&placement.replicas) {
                let live_count = nodes.iter().filter(|node| !node.is_dead).count();
                candidates.push((Reverse(expected_count.saturating_sub(live_count)), group, placement));
            }
        }
        // The groups that miss most replicas come first. Among equals, the directory and the table logs do.
        candidates.sort_by_key(|(missing_count, group, _)| (*missing_count, *group));
        for (_, group, placement) in candidates {
            let is_at_limit = group.is_container() && self.running_change_count >= MAX_RUNNING_CHANGES;
            if is_at_limit || self.commands.len() >= MAX_PLANNED_CHANGES {
                continue;
            }
            let target = (self.choose_repair(group, placement))
                .or_else(|| self.remove_draining_replica(group, placement))
                .or_else(|| self.shrink_log(group, placement));
            if let Some(target) = target.filter(|target| self.has_majority(target)) {
                self.start_change(group, placement, target);
            }
        }
    }

    /// Returns the other replicas of a log that has one on a draining node, if only dead nodes could replace it.
    fn remove_draining_replica(&self, group: GroupId, placement: &Placement) -> Option<Vec<NodeId>> {
        let nodes = self.state.get_nodes(&placement.replicas);
        let draining = nodes.iter().find(|node| node.state != NodeState::Active)?.info.id;
        let live_count = nodes.iter().filter(|node| node.keeps_replicas()).count();
        let has_every_live_node =
            live_count == self.state.iter_nodes().filter(|it| it.keeps_replicas()).count();
        (!group.is_container() && has_every_live_node && live_count >= CONTAINER_REPLICA_COUNT)
            .then(|| placement.replicas.iter().copied().filter(|id| *id != draining).collect())
    }

    /// Returns the replicas of a log without one that is unresponsive, for which restarted peers would have to wait.
    ///
    /// A log of three needs both others for a commit already. Once that is the membership, each can recover from the
    /// other alone.
    fn shrink_log(&self, group: GroupId, placement: &Placement) -> Option<Vec<NodeId>> {
        if group.is_container() || placement.replicas.len() < 3 {
            return None;
        }
        if placement.replicas.len() > 3 {
            let absent = placement.replicas.iter().find(|id| self.is_absent(**id))?;
            return Some(placement.replicas.iter().copied().filter(|id| id != absent).collect());
        }
        // An open replica on a stalled disk still answers the probes of a peer that restarts.
        let answers_probes = |id: &NodeId| {
            !self.is_unresponsive(*id)
                || self.health.stalled.get(id).is_some_and(|unopened| !unopened.contains(&group))
        };
        let others: Vec<_> = placement.replicas.iter().copied().filter(answers_probes).collect();
        (others.len() == 2).then_some(others)
    }

    /// Returns the replicas after adding, removing or replacing one.
    fn choose_repair(&mut self, group: GroupId, placement: &Placement) -> Option<Vec<NodeId>> {
        let mut nodes = self.state.get_nodes(&placement.replicas);
        let expected_count = get_replica_count(group, self.active_node_count);
        let worst = *nodes.iter().max_by_key(|node| {
            let is_surplus_and_down = nodes.len() > expected_count && !self.is_available(node.info.id);
            (
                node.is_dead,
                !self.may_keep(group, node),
                is_surplus_and_down,
                count_same_rack_nodes(node, &nodes),
            )
        })?;
        let removes_node = nodes.len() >= expected_count || !worst.keeps_replicas();
        nodes.retain(|node| !removes_node || node.info.id != worst.info.id);
        if nodes.len() < expected_count {
            let added = self.choose_target(group, placement, &nodes)?;
            let is_improvement = count_same_rack_nodes(added, &nodes) < count_same_rack_nodes(worst, &nodes);
            if removes_node && self.may_keep(group, worst) && !is_improvement {
                return None;
            }
            nodes.push(added);
        }
        Some(nodes.iter().map(|node| node.info.id).collect())
    }

    /// Returns `None` while the nodes of the best racks are busy, because a worse rack would need a second move.
    fn choose_target(
        &mut self,
        group: GroupId,
        placement: &Placement,
        kept: &[&'a NodeEntry],
    ) -> Option<&'a NodeEntry> {
        let mut racks: Vec<_> = kept.iter().map(|node| &node.info.rack).collect();
        racks.sort_unstable();
        if self.blocked_racks.contains(&racks) {
            return None;
        }
        let compute_tie_breaker = create_tie_breaker(group);
        let candidates = self.targets.iter().filter(|node| !placement.replicas.contains(&node.info.id));
        let get_incoming_count = |node: &NodeEntry| get_count(&self.incoming, node.info.id);
        let best = *candidates.min_by_key(|node| {
            // The least busy nodes finish a repair soonest. Balancing corrects their loads later.
            let load = node.load.get_weight(group);
            (count_same_rack_nodes(node, kept), get_incoming_count(node), load, compute_tie_breaker(node))
        })?;
        if get_incoming_count(best) >= MAX_INCOMING_CHANGES {
            self.blocked_racks.insert(racks);
            return None;
        }
        Some(best)
    }

    pub fn start_change(&mut self, group: GroupId, placement: &Placement, target: Vec<NodeId>) {
        self.count_change(&placement.replicas, &target);
        self.add_command(group, placement, ChangeStep::Start { target });
    }

    fn add_command(&mut self, group: GroupId, placement: &Placement, step: ChangeStep) {
        self.commands.push(DirectoryCommand::ChangePlacement { group, version: placement.version, step });
    }

    fn count_change(&mut self, replicas: &[NodeId], target: &[NodeId]) {
        self.running_change_count += 1;
        for (counts, nodes, others) in
            [(&mut self.incoming, target, replicas), (&mut self.outgoing, replicas, target)]
        {
            nodes
                .iter()
                .filter(|id| !others.contains(id))
                .for_each(|id| *counts.entry(*id).or_default() += 1);
        }
    }

    fn may_keep(&self, group: GroupId, node: &NodeEntry) -> bool {
        node.keeps_replicas()
            && !self.health.lagging.contains(&(group, node.info.id))
            && (group.is_container() || !self.is_absent(node.info.id))
    }

    fn is_absent(&self, id: NodeId) -> bool {
        self.health.absent.contains(&id) && !self.has_restarted_since_probe(id)
    }

    fn has_restarted_since_probe(&self, id: NodeId) -> bool {
        self.health.boot_nonces.get(&id).is_some_and(|nonce| *nonce != self.state.nodes[&id].boot_nonce)
    }

    /// Returns whether the rack of `node` has more of `nodes` than an even spread over all racks would give it.
    fn violates_rack_spread(&self, node: &NodeEntry, nodes: &[&NodeEntry]) -> bool {
        count_same_rack_nodes(node, nodes) >= nodes.len().div_ceil(self.rack_count)
    }

    pub fn is_available(&self, id: NodeId) -> bool {
        !self.health.unavailable.contains(&id)
    }

    /// Returns whether the node's current run has not answered for a while, which can be less than the repair delay.
    fn is_unresponsive(&self, id: NodeId) -> bool {
        !self.is_available(id) && !self.health.unsettled.contains(&id) && !self.has_restarted_since_probe(id)
    }

    fn has_majority(&self, replicas: &[NodeId]) -> bool {
        replicas.iter().filter(|id| self.is_available(**id)).count() > replicas.len() / 2
    }
}

pub(super) fn get_count(counts: &BTreeMap<NodeId, u32>, id: NodeId) -> u32 {
    counts.get(&id).copied().unwrap_or(0)
}
