//! Decides which replicas to move: first to repair, drain and resize groups, then to balance the nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use restow_types::{GroupId, NodeId};

use super::placement::{count_rack_mates, create_tie_breaker};
use super::{ChangeStep, DirectoryCommand, DirectoryState, NodeEntry, Placement, get_replica_count};

/// A node copies at most this many replicas at once.
const MAX_INCOMING_CHANGES: u32 = 4;
/// Balancing adds or removes at most this many of a node's replicas at once, which leaves room for repairs.
const MAX_BALANCING_CHANGES: u32 = 2;
/// This and the next limit bound the time of one plan. The next plan continues the work.
const MAX_PLANNED_CHANGES: usize = 128;
const MAX_BALANCING_TARGETS: usize = 8;
/// Nodes whose container counts are within this fraction of the mean are balanced.
pub(super) const BALANCE_TOLERANCE: f64 = 0.05;

/// What the directory's leader observes. It is not replicated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeHealth {
    /// The nodes that did not answer the latest probe.
    pub unavailable: BTreeSet<NodeId>,
    /// The nodes that began to answer recently. They take part in repairs, but not in balancing.
    pub unsettled: BTreeSet<NodeId>,
    /// The nodes that lack the disk space for another replica.
    pub full: BTreeSet<NodeId>,
}

struct Planner<'a> {
    state: &'a DirectoryState,
    health: &'a NodeHealth,
    active_node_count: usize,
    /// The racks of the nodes that keep replicas. A node without a rack counts as one.
    rack_count: usize,
    /// The nodes that can take a replica.
    targets: Vec<&'a NodeEntry>,
    /// The number of changes that add each node, and that remove it.
    incoming: BTreeMap<NodeId, u32>,
    outgoing: BTreeMap<NodeId, u32>,
    commands: Vec<DirectoryCommand>,
}

impl DirectoryState {
    /// Returns the changes to start and to cancel now.
    pub fn plan_changes(&self, health: &NodeHealth) -> Vec<DirectoryCommand> {
        let keepers = || self.iter_nodes().filter(|node| node.keeps_replicas());
        let racks: BTreeSet<_> = keepers().map(|node| node.info.rack.as_ref().ok_or(node.info.id)).collect();
        let is_target = |id| !health.unavailable.contains(id) && !health.full.contains(id);
        let mut planner = Planner {
            state: self,
            health,
            active_node_count: self.count_active_nodes(),
            rack_count: racks.len().max(1),
            targets: keepers().filter(|node| is_target(&node.info.id)).collect(),
            incoming: BTreeMap::new(),
            outgoing: BTreeMap::new(),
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
}

impl<'a> Planner<'a> {
    fn review_running_changes(&mut self) {
        for (group, placement) in self.state.iter_changing_placements() {
            let Some(change) = placement.change.as_ref().filter(|change| !change.is_cancelled) else {
                continue;
            };
            let is_usable = |id| self.state.nodes[&id].keeps_replicas() && !self.health.full.contains(&id);
            if !placement.iter_added_nodes().all(is_usable) {
                self.add_command(group, placement, ChangeStep::Cancel);
            } else if self.has_majority(&placement.replicas) {
                // A group without a majority copies nothing, so it must not block other changes.
                self.count_change(&placement.replicas, &change.target);
            }
        }
    }

    fn plan_repairs(&mut self) {
        let mut candidates = Vec::new();
        for (group, placement) in self.state.iter_placements().filter(|(_, it)| it.change.is_none()) {
            let nodes = self.get_nodes(&placement.replicas);
            let expected_count = get_replica_count(group, self.active_node_count);
            let needs_change = nodes.len() != expected_count
                || nodes.iter().any(|node| !node.keeps_replicas() || self.is_rack_crowded(node, &nodes));
            if needs_change && self.has_majority(&placement.replicas) {
                let live_count = nodes.iter().filter(|node| !node.is_dead).count();
                candidates.push((Reverse(expected_count.saturating_sub(live_count)), group, placement));
            }
        }
        // The groups that miss most replicas come first. Among equals, the directory and the table logs do.
        candidates.sort_by_key(|(missing_count, group, _)| (*missing_count, *group));
        for (_, group, placement) in candidates {
            if self.commands.len() >= MAX_PLANNED_CHANGES {
                break;
            }
            if let Some(target) = self.choose_repair(group, placement).filter(|it| self.has_majority(it)) {
                self.start_change(group, placement, target);
            }
        }
    }

    /// Returns the replicas after adding, removing or replacing one.
    fn choose_repair(&self, group: GroupId, placement: &Placement) -> Option<Vec<NodeId>> {
        let mut nodes = self.get_nodes(&placement.replicas);
        let expected_count = get_replica_count(group, self.active_node_count);
        let worst = *nodes.iter().max_by_key(|node| {
            let is_surplus_and_down = nodes.len() > expected_count && !self.is_available(node.info.id);
            (node.is_dead, !node.keeps_replicas(), is_surplus_and_down, count_rack_mates(node, &nodes))
        })?;
        let removes_node = nodes.len() >= expected_count || !worst.keeps_replicas();
        nodes.retain(|node| !removes_node || node.info.id != worst.info.id);
        if nodes.len() < expected_count {
            let added = self.choose_target(group, placement, &nodes)?;
            let is_improvement = count_rack_mates(added, &nodes) < count_rack_mates(worst, &nodes);
            if removes_node && worst.keeps_replicas() && !is_improvement {
                return None;
            }
            nodes.push(added);
        }
        Some(nodes.iter().map(|node| node.info.id).collect())
    }

    /// Returns `None` while the nodes of the best racks are busy, because a worse rack would need a second move.
    fn choose_target(
        &self,
        group: GroupId,
        placement: &Placement,
        kept: &[&NodeEntry],
    ) -> Option<&'a NodeEntry> {
        let compute_tie_breaker = create_tie_breaker(group);
        let candidates = self.targets.iter().filter(|node| !placement.replicas.contains(&node.info.id));
        let get_incoming_count = |node: &NodeEntry| get_count(&self.incoming, node.info.id);
        let best = candidates.min_by_key(|node| {
            // The least busy nodes finish a repair soonest. Balancing corrects their loads later.
            let load = node.load.get_group_count(group);
            (count_rack_mates(node, kept), get_incoming_count(node), load, compute_tie_breaker(node))
        });
        best.copied().filter(|node| get_incoming_count(node) < MAX_INCOMING_CHANGES)
    }

    /// Moves containers from the nodes with most of them to the nodes with fewest, oldest first.
    fn plan_balancing(&mut self) {
        let keepers = self.state.iter_nodes().filter(|node| node.keeps_replicas());
        let mut loads: BTreeMap<_, _> =
            keepers.map(|node| (node.info.id, node.load.container_count)).collect();
        let mean_load = loads.values().map(|load| f64::from(*load)).sum::<f64>() / loads.len() as f64;
        let is_balanced = |load: u32| (f64::from(load) - mean_load).abs() <= mean_load * BALANCE_TOLERANCE;
        let mut sources: Vec<_> = loads.keys().copied().filter(|id| self.is_settled(*id)).collect();
        let mut targets = self.targets.clone();
        targets.retain(|node| self.is_settled(node.info.id) && has_capacity(&self.incoming, node.info.id));
        targets.sort_by_key(|node| node.load.container_count);
        let mut moved_groups = BTreeSet::new();
        for target in targets.into_iter().take(MAX_BALANCING_TARGETS) {
            let target_load = loads[&target.info.id];
            sources.sort_by_key(|id| Reverse(loads[id]));
            let is_worth_moving =
                |load| load > target_load + 1 && !(is_balanced(load) && is_balanced(target_load));
            let found = (sources.iter().copied())
                .take_while(|source| is_worth_moving(loads[source]))
                .filter(|source| has_capacity(&self.outgoing, *source))
                .find_map(|source| {
                    Some((source, self.find_movable_container(source, target, &moved_groups)?))
                });
            let Some((source, (group, placement))) = found else { continue };
            let kept = placement.replicas.iter().copied().filter(|id| *id != source);
            self.start_change(group, placement, kept.chain([target.info.id]).collect());
            moved_groups.insert(group);
            loads.entry(source).and_modify(|load| *load -= 1);
            loads.insert(target.info.id, target_load + 1);
        }
    }

    fn find_movable_container(
        &self,
        source: NodeId,
        target: &NodeEntry,
        moved_groups: &BTreeSet<GroupId>,
    ) -> Option<(GroupId, &'a Placement)> {
        let groups = self.state.get_assignment_log(source).iter().copied();
        let containers =
            groups.filter(|group| matches!(group, GroupId::Container(_)) && !moved_groups.contains(group));
        containers.filter_map(|group| Some((group, self.state.get_placement(group)?))).find(
            |(_, placement)| {
                let replicas = &placement.replicas;
                if placement.change.is_some()
                    || !replicas.contains(&source)
                    || replicas.contains(&target.info.id)
                {
                    return false;
                }
                let mut kept = self.get_nodes(replicas);
                kept.retain(|node| node.info.id != source);
                kept.iter().all(|node| node.keeps_replicas() && self.is_available(node.info.id))
                    && count_rack_mates(target, &kept) <= count_rack_mates(&self.state.nodes[&source], &kept)
            },
        )
    }

    fn start_change(&mut self, group: GroupId, placement: &Placement, target: Vec<NodeId>) {
        self.count_change(&placement.replicas, &target);
        self.add_command(group, placement, ChangeStep::Start { target });
    }

    fn add_command(&mut self, group: GroupId, placement: &Placement, step: ChangeStep) {
        self.commands.push(DirectoryCommand::ChangePlacement { group, version: placement.version, step });
    }

    fn count_change(&mut self, replicas: &[NodeId], target: &[NodeId]) {
        for (counts, nodes, others) in
            [(&mut self.incoming, target, replicas), (&mut self.outgoing, replicas, target)]
        {
            nodes
                .iter()
                .filter(|id| !others.contains(id))
                .for_each(|id| *counts.entry(*id).or_default() += 1);
        }
    }

    fn get_nodes(&self, ids: &[NodeId]) -> Vec<&'a NodeEntry> {
        ids.iter().map(|id| &self.state.nodes[id]).collect()
    }

    /// Returns whether the rack of `node` has more of `nodes` than an even spread over all racks would give it.
    fn is_rack_crowded(&self, node: &NodeEntry, nodes: &[&NodeEntry]) -> bool {
        count_rack_mates(node, nodes) >= nodes.len().div_ceil(self.rack_count)
    }

    fn is_available(&self, id: NodeId) -> bool {
        !self.health.unavailable.contains(&id)
    }

    fn is_settled(&self, id: NodeId) -> bool {
        self.is_available(id) && !self.health.unsettled.contains(&id)
    }

    fn has_majority(&self, replicas: &[NodeId]) -> bool {
        replicas.iter().filter(|id| self.is_available(**id)).count() > replicas.len() / 2
    }
}

fn get_count(counts: &BTreeMap<NodeId, u32>, id: NodeId) -> u32 {
    counts.get(&id).copied().unwrap_or(0)
}

fn has_capacity(change_counts: &BTreeMap<NodeId, u32>, id: NodeId) -> bool {
    get_count(change_counts, id) < MAX_BALANCING_CHANGES
}
