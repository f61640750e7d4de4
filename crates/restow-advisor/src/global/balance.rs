//! Keeps the copies of partitions where the load is, within the space budget.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use restow_types::table::{GlobalIndexChange, MAX_GLOBAL_INDEX_CHANGES};
use restow_types::{
    CopyReport, GlobalIndex, GlobalIndexId, GlobalIndexes, NodeId, NodeIndexReport, Partition, PartitionId,
    PartitionState, TableVersion,
};

use super::design::{MIN_PARTITION_ROWS, count_partitions};
use super::excess_load::{ExcessLoads, estimate_copy_seconds};
use super::node_load::NodeLoads;
use super::selection::BUILD_SECONDS_PER_ROW;

/// One copy may be lost without a fallback to the containers.
pub const MIN_COPY_COUNT: usize = 2;
/// A copy should take at most this share of a node's mean load, unless that is less than this many cores.
const MAX_COPY_LOAD_SHARE: f64 = 0.3;
const MIN_COPY_LOAD: f64 = 0.05;
/// The same in an index's first build, whose copies need only keep their nodes from saturating.
const MIN_FIRST_BUILD_COPY_LOAD: f64 = 0.1;
/// A node with more than this many times the mean load gives some of it away.
const MAX_NODE_LOAD_FACTOR: f64 = 1.15;
/// A copy with less than this share of that limit is not worth moving.
const MIN_MOVED_LOAD_SHARE: f64 = 0.03;
/// Loads are leveled only while at most one copy is being built for this many nodes, since copying is load too.
const NODES_PER_MOVE: usize = 16;
/// A partition has at most this many times its built copies, which supply the others and answer in their place.
const MAX_GROWTH_FACTOR: usize = 3;
/// Second copies are added up to the first share of the budget and removed past the second. The rest is for moves.
pub const FILLED_BUDGET_SHARE: f64 = 0.94;
const KEPT_BUDGET_SHARE: f64 = 0.97;
/// A node is replaced after it has missed this many reviews in a row for each node that missed the latest, up to the
/// maximum. Many misses at once usually mean overload, which new copies would add to.
const MISSED_REVIEWS_PER_NODE: u32 = 2;
const MAX_MISSED_REVIEWS: u32 = 20;
/// It must also have been missing for as long as replacing a node's copies takes, up to this. A restart then costs none.
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_mins(10);
/// One review replaces a copy of a failed node for this many live nodes, or this many bytes for each if that is more.
/// Copying a whole rack's at once would saturate the others, and a node that returns meanwhile keeps the rest.
const NODES_PER_REPLACEMENT: usize = 8;
const REPLACED_BYTES_PER_NODE: u64 = 4 << 20;
/// The only copy with a partition's old rows stays this many times as long, but longer than the others only up to the
/// maximum. Its successor needs a pass over the containers, on the disks that its queries read meanwhile.
const COMPLETE_COPY_DELAY_FACTOR: u32 = 10;
const MAX_COMPLETE_COPY_DELAY: Duration = Duration::from_mins(1);
/// A new index is activated once all but this share of its partitions are built, so a slow node delays only its own.
const LATE_PARTITION_DIVISOR: usize = 40;
/// A partition's load is known this long after its last change.
const SETTLING_TIME: Duration = Duration::from_secs(8);
/// A partition with this many times the mean rows is split, and neighbours with this many times fewer are merged.
const MAX_SIZE_FACTOR: u64 = 4;
/// A hot partition is split if its further copies take this share of its index's rows.
const MIN_ISOLATED_SHARE: f64 = 0.01;
const RECENT_USE_TIME: Duration = Duration::from_mins(10);
/// An unused index stays for this many times each node's share of its build, within these limits.
const UNUSED_TIME_FACTOR: f64 = 100.0;
const MIN_UNUSED_TIME: Duration = Duration::from_hours(3);
const MAX_UNUSED_TIME: Duration = Duration::from_hours(30 * 24);

/// The nodes that are not removed, with the reports of those that answered.
pub type ClusterReport = BTreeMap<NodeId, Option<NodeIndexReport>>;

#[derive(Default)]
pub struct BalancePlan {
    pub changes: Vec<GlobalIndexChange>,
    /// To be split at the median. No change touches these or the next.
    pub oversized_partitions: Vec<PartitionId>,
    /// To be split where that separates the queries from most rows.
    pub hot_partitions: Vec<PartitionId>,
    /// For each readable index.
    pub demands: HashMap<GlobalIndexId, IndexDemand>,
}

/// The space that an index needs.
#[derive(Default)]
pub struct IndexDemand {
    pub primary_bytes: u64,
    /// Those of the secondary copies that failures and the load need, if they left out no container.
    pub secondary_bytes: u64,
    /// The partitions whose load needs more than [`MIN_COPY_COUNT`] copies, with that number.
    pub hot_copy_counts: Vec<(PartitionId, usize)>,
}

/// What one organizer remembers between its reviews of a table.
#[derive(Default)]
pub struct Balancer {
    /// Those of the nodes that have one.
    pub racks: HashMap<NodeId, String>,
    /// The size of a secondary copy relative to its primary, for the indexes in which it is smaller.
    pub secondary_shares: HashMap<GlobalIndexId, f64>,
    /// The containers that each index is to cover. Without it, an index gets no further copy in its first build.
    pub container_counts: HashMap<GlobalIndexId, usize>,
    node_excesses: ExcessLoads<NodeId>,
    partition_excesses: ExcessLoads<PartitionId>,
    /// For the nodes that have missed the latest review: how many in a row, and the time of the first.
    missed_reviews: HashMap<NodeId, (u32, Instant)>,
    node_loads: NodeLoads,
    /// Each node's latest report of its copies. Without it, a missed report would look like free space.
    reported_copies: HashMap<NodeId, Vec<CopyReport>>,
    /// When each partition's latest change was first seen.
    change_times: HashMap<PartitionId, (TableVersion, Instant)>,
    /// The partitions that await activation and have had a built copy. In a large cluster few reviews get every report.
    built_partitions: HashSet<PartitionId>,
}

/// A partition during one review.
struct PlannedPartition<'a> {
    index: &'a GlobalIndex,
    partition: &'a Partition,
    nodes: Vec<NodeId>,
    built_nodes: Vec<NodeId>,
    /// The nodes whose disks reject the fill of their copies, in ascending order of the copies' sizes.
    rejecting_nodes: Vec<NodeId>,
    /// Also counts the built copies whose nodes missed this review, as those of a hot partition do first.
    donor_count: usize,
    row_count: u64,
    container_count: u32,
    primary_bytes: u64,
    /// Those of a secondary copy, which is what adding or removing a copy changes.
    byte_count: u64,
    recent_load: f64,
    sustained_load: f64,
    idle_time: Duration,
    /// Whether each of its nodes has answered this review. A silent one may have served the latest query.
    has_all_reports: bool,
    is_settled: bool,
    /// The further copies that its load has paid for.
    earned_copy_count: usize,
    /// Whether a change other than that of its nodes touches it.
    is_taken: bool,
}

impl PlannedPartition<'_> {
    fn get_copy_load(&self) -> f64 {
        self.recent_load / self.nodes.len().max(1) as f64
    }

    fn is_fully_built(&self) -> bool {
        self.nodes.iter().all(|node| self.built_nodes.contains(node))
    }

    /// Without its copy, a lookup by hash reads every container, while bounds limit other queries to a few.
    fn has_costly_fallback(&self) -> bool {
        self.index.definition.axes.iter().all(|axis| axis.is_hashed) && self.idle_time < RECENT_USE_TIME
    }

    /// Another copy would need a pass over the old containers to replace it.
    fn is_only_complete_copy(&self, node: NodeId) -> bool {
        self.index.primary_only_rows.is_some() && self.partition.get_primary_node() == node
    }

    fn is_serving(&self) -> bool {
        self.partition.state == PartitionState::Serving && !self.is_taken
    }
}

#[derive(Clone, Copy, Default)]
struct PlannedNode {
    load: f64,
    byte_count: u64,
    takes_copies: bool,
    /// Equal for the nodes of one rack.
    rack: Option<usize>,
}

struct Review<'a> {
    partitions: Vec<PlannedPartition<'a>>,
    /// Without the failed ones.
    nodes: BTreeMap<NodeId, PlannedNode>,
    /// The failed ones that keep the copies which alone have old rows.
    awaited_nodes: HashSet<NodeId>,
    /// That of the copies' queries alone.
    mean_load: f64,
    byte_count: u64,
    max_bytes: u64,
    plan: BalancePlan,
}

impl Balancer {
    /// `max_bytes` limits the size of all copies together.
    pub fn plan_changes(
        &mut self,
        indexes: &GlobalIndexes,
        reports: &ClusterReport,
        max_bytes: u64,
        now: Instant,
    ) -> BalancePlan {
        let mut review = self.start_review(indexes, reports, max_bytes, now);
        review.drop_indexes(indexes);
        review.activate_partitions(indexes, &mut self.built_partitions);
        review.replace_failed_nodes();
        review.charge_hot_partitions(&mut self.partition_excesses, now);
        review.remove_copies();
        review.add_copies();
        review.add_first_build_copies(&self.container_counts);
        review.level_nodes(&mut self.node_excesses, now);
        indexes.indexes.iter().for_each(|index| review.reshape_partitions(index));
        review.finish()
    }

    fn start_review<'a>(
        &mut self,
        indexes: &'a GlobalIndexes,
        reports: &ClusterReport,
        max_bytes: u64,
        now: Instant,
    ) -> Review<'a> {
        let mut nodes = BTreeMap::new();
        self.node_loads.add_reports(reports, now);
        let other_loads = self.node_loads.estimate_other_loads();
        let rack_names = Vec::from_iter(BTreeSet::from_iter(self.racks.values()));
        let missing_node_count = reports.values().filter(|report| report.is_none()).count() as u32;
        let max_missed_count = (MISSED_REVIEWS_PER_NODE * missing_node_count).clamp(1, MAX_MISSED_REVIEWS);
        let replacement_delay = compute_replacement_delay(reports);
        self.missed_reviews.retain(|node, _| matches!(reports.get(node), Some(None)));
        for (node, report) in reports {
            let has_failed = report.is_none() && {
                let (missed_count, first_time) = self.missed_reviews.entry(*node).or_insert((0, now));
                *missed_count += 1;
                *missed_count >= max_missed_count && now >= *first_time + replacement_delay
            };
            if !has_failed {
                let takes_copies =
                    report.as_ref().is_some_and(|report| report.has_space && !report.is_impaired);
                let rack = self.racks.get(node).and_then(|rack| rack_names.binary_search(&rack).ok());
                let load = other_loads.get(node).copied().unwrap_or(0.0);
                nodes.insert(*node, PlannedNode { load, byte_count: 0, takes_copies, rack });
            }
            self.reported_copies.extend(report.as_ref().map(|report| (*node, report.copies.clone())));
        }
        self.reported_copies.retain(|node, _| nodes.contains_key(node));
        let mut copies: HashMap<PartitionId, Vec<(NodeId, &CopyReport)>> = HashMap::new();
        for (node, node_copies) in &self.reported_copies {
            node_copies.iter().for_each(|copy| copies.entry(copy.partition).or_default().push((*node, copy)));
        }
        let previous_times = std::mem::take(&mut self.change_times);
        let partitions = Vec::from_iter(indexes.iter_partitions().map(|(index, partition)| {
            let previous =
                previous_times.get(&partition.id).filter(|(version, _)| *version == partition.changed_at);
            let change_time = previous.map_or(now, |(_, time)| *time);
            self.change_times.insert(partition.id, (partition.changed_at, change_time));
            let copies = copies.remove(&partition.id).unwrap_or_default();
            let built_nodes = copies.iter().filter(|(_, copy)| copy.is_built).map(|(node, _)| *node);
            let donor_count = built_nodes.clone().count();
            let built_nodes = built_nodes.filter(|node| reports[node].is_some()).collect();
            let mut rejected_copies = Vec::from_iter(copies.iter().filter(|(_, copy)| copy.is_fill_rejected));
            rejected_copies.sort_by_key(|(node, copy)| (copy.size.byte_count, *node));
            let has_all_reports =
                partition.nodes.iter().all(|node| matches!(reports.get(node), Some(Some(_))));
            let reports = || copies.iter().map(|(_, copy)| *copy);
            let primary_bytes = reports().map(|copy| copy.size.byte_count).max().unwrap_or(0);
            let secondary_share = self.secondary_shares.get(&index.id).copied().unwrap_or(1.0);
            PlannedPartition {
                index,
                partition,
                nodes: partition.nodes.clone(),
                built_nodes,
                rejecting_nodes: rejected_copies.iter().map(|(node, _)| *node).collect(),
                donor_count,
                row_count: reports().map(|copy| copy.size.row_count).max().unwrap_or(0),
                container_count: reports().map(|copy| copy.container_count).max().unwrap_or(0),
                primary_bytes,
                byte_count: (primary_bytes as f64 * secondary_share) as u64,
                recent_load: reports().map(|copy| copy.recent_load).sum(),
                sustained_load: reports().map(|copy| copy.sustained_load).sum(),
                idle_time: reports().map(|copy| copy.idle_time).min().unwrap_or_default(),
                has_all_reports,
                is_settled: now >= change_time + SETTLING_TIME,
                earned_copy_count: 0,
                is_taken: false,
            }
        }));
        let mean_load = partitions.iter().map(|it| it.recent_load).sum::<f64>() / nodes.len().max(1) as f64;
        let complete_copy_delay =
            (replacement_delay * COMPLETE_COPY_DELAY_FACTOR).min(MAX_COMPLETE_COPY_DELAY);
        let awaited = self.missed_reviews.iter().filter(|(_, (_, time))| now < *time + complete_copy_delay);
        let awaited_nodes = awaited.map(|(node, _)| *node).collect();
        let mut review = Review {
            partitions,
            nodes,
            awaited_nodes,
            mean_load,
            byte_count: 0,
            max_bytes,
            plan: BalancePlan::default(),
        };
        (0..review.partitions.len()).for_each(|position| review.account_copies(position, true));
        review
    }
}

/// A new organizer has no report of a failed node, so the mean of the others stands in for its size.
fn compute_replacement_delay(reports: &ClusterReport) -> Duration {
    let copies = reports.values().flatten().flat_map(|report| &report.copies);
    let byte_count: u64 = copies.map(|copy| copy.size.byte_count).sum();
    let mean_bytes = byte_count / reports.values().flatten().count().max(1) as u64;
    Duration::from_secs_f64(estimate_copy_seconds(mean_bytes)).min(MAX_REPLACEMENT_DELAY)
}

impl Review<'_> {
    /// Drops the indexes that are unused, and those that a wider one with the same keys has replaced.
    fn drop_indexes(&mut self, indexes: &GlobalIndexes) {
        for index in &indexes.indexes {
            let is_replaced = indexes.indexes.iter().any(|other| {
                other.id > index.id
                    && other.is_readable()
                    && index.excluded_row_ids.contains_set(&other.excluded_row_ids)
                    && other.definition.axes == index.definition.axes
                    && index.definition.columns.iter().all(|id| other.definition.columns.contains(id))
            });
            let mut partitions =
                Vec::from_iter(self.partitions.iter_mut().filter(|it| it.index.id == index.id));
            let row_count: u64 = partitions.iter().map(|partition| partition.row_count).sum();
            let build_seconds = row_count as f64 * BUILD_SECONDS_PER_ROW / self.nodes.len().max(1) as f64;
            let unused_time = Duration::from_secs_f64(UNUSED_TIME_FACTOR * build_seconds)
                .clamp(MIN_UNUSED_TIME, MAX_UNUSED_TIME);
            if is_replaced || partitions.iter().all(|it| it.has_all_reports && it.idle_time >= unused_time) {
                partitions.iter_mut().for_each(|partition| partition.is_taken = true);
                self.plan.changes.push(GlobalIndexChange::Drop { index: index.id });
            }
        }
    }

    fn activate_partitions(&mut self, indexes: &GlobalIndexes, built_partitions: &mut HashSet<PartitionId>) {
        let previously_built = std::mem::take(built_partitions);
        // For each change: its partitions that are not built, and how many of those it may have.
        let mut unbuilt_counts: BTreeMap<PartitionId, (usize, usize)> = BTreeMap::new();
        for partition in &self.partitions {
            if let PartitionState::Building(change) = partition.partition.state {
                // The parts of a split take over its load, so they need all copies. A new index needs one.
                let id = partition.partition.id;
                let is_built = if partition.index.is_readable() {
                    partition.is_fully_built()
                } else {
                    !partition.built_nodes.is_empty() || previously_built.contains(&id)
                };
                built_partitions.extend(is_built.then_some(id));
                let index = partition.index;
                let is_replacement = indexes
                    .indexes
                    .iter()
                    .any(|other| other.is_readable() && other.definition.axes == index.definition.axes);
                let max_count =
                    if is_replacement { 0 } else { index.partitions.len() / LATE_PARTITION_DIVISOR };
                unbuilt_counts.entry(change).or_insert((0, max_count)).0 +=
                    usize::from(!is_built || partition.is_taken);
            }
        }
        for (change, _) in unbuilt_counts.into_iter().filter(|(_, (count, max_count))| count <= max_count) {
            let states = [PartitionState::Building(change), PartitionState::Retiring(change)];
            self.partitions.iter_mut().for_each(|it| it.is_taken |= states.contains(&it.partition.state));
            self.plan.changes.push(GlobalIndexChange::Activate { partition: change });
        }
    }

    /// Keeps a failed node that has the only copy, since its return is the fastest repair. A node also counts as
    /// failed for each copy that it has no space to fill. Only the largest of a partition's such copies is kept.
    fn replace_failed_nodes(&mut self) {
        let mut count_budget = self.nodes.len().div_ceil(NODES_PER_REPLACEMENT);
        let mut byte_budget = self.nodes.len() as u64 * REPLACED_BYTES_PER_NODE;
        // The new primaries of one review share a pass over the old containers, so they all go first.
        let needs_promotion = |review: &Self, position: usize| {
            let partition = &review.partitions[position];
            let primary = partition.partition.get_primary_node();
            partition.is_only_complete_copy(primary) && !review.nodes.contains_key(&primary)
        };
        let mut positions = self.list_by_copy_load();
        positions.sort_by_key(|position| !needs_promotion(self, *position));
        for position in positions {
            let partition = &self.partitions[position];
            let mut nodes = partition.nodes.clone();
            let is_awaited =
                |node: &NodeId| self.awaited_nodes.contains(node) && partition.is_only_complete_copy(*node);
            nodes.retain(|node| {
                (self.nodes.contains_key(node) || is_awaited(node))
                    && !partition.rejecting_nodes.contains(node)
            });
            if partition.is_taken || nodes.len() == partition.nodes.len() {
                continue;
            }
            if nodes.is_empty() {
                let mut removed_nodes = partition.rejecting_nodes.clone();
                removed_nodes.pop();
                if self.add_copy(position) {
                    self.change_nodes(position, |nodes| nodes.retain(|node| !removed_nodes.contains(node)));
                }
            } else if !partition.built_nodes.is_empty()
                && (count_budget > 0 || byte_budget > 0 || needs_promotion(self, position))
            {
                count_budget = count_budget.saturating_sub(1);
                byte_budget = byte_budget.saturating_sub(partition.byte_count);
                self.change_nodes(position, |current| *current = nodes);
            } else if !partition.built_nodes.is_empty() {
                // No other partition may take the space of the replacement meanwhile.
                self.byte_count += partition.byte_count * (partition.nodes.len() - nodes.len()) as u64;
            }
        }
    }

    /// Leaves out the second copy that only guards against a failure.
    fn count_copies_for_load(&self, load: f64) -> usize {
        ((load / self.get_max_copy_load()).ceil() as usize).min(self.nodes.len()).max(1)
    }

    fn get_max_copy_load(&self) -> f64 {
        (self.mean_load * MAX_COPY_LOAD_SHARE).max(MIN_COPY_LOAD)
    }

    fn charge_hot_partitions(&mut self, excesses: &mut ExcessLoads<PartitionId>, now: Instant) {
        let max_copy_load = self.get_max_copy_load();
        let get_excess =
            |it: &PlannedPartition| (it.partition.id, it.recent_load - max_copy_load * it.nodes.len() as f64);
        excesses.add_loads(self.partitions.iter().map(get_excess), now);
        for partition in &mut self.partitions {
            partition.earned_copy_count =
                excesses.count_earned_copies(partition.partition.id, partition.byte_count);
        }
    }

    /// Returns whether `nodes` are in one rack, although a node of another could take a copy.
    fn is_in_one_rack(&self, nodes: &[NodeId]) -> bool {
        let get_rack = |node: &NodeId| self.nodes.get(node)?.rack;
        let Some(rack) = nodes.first().and_then(get_rack) else { return false };
        nodes.iter().all(|node| get_rack(node) == Some(rack))
            && self.nodes.values().any(|node| node.takes_copies && node.rack != Some(rack))
    }

    fn count_needed_copies(&self, load: f64) -> usize {
        self.count_copies_for_load(load).max(MIN_COPY_COUNT).min(self.nodes.len())
    }

    /// Returns the number of copies that the partition's load needs, has paid for, and its built copies can supply now.
    fn count_next_copies(&self, partition: &PlannedPartition) -> usize {
        let earned_count = partition.partition.nodes.len().saturating_add(partition.earned_copy_count);
        self.count_copies_for_load(partition.recent_load)
            .min(MAX_GROWTH_FACTOR * partition.donor_count)
            .min(earned_count)
    }

    /// Removes the copies that have not been needed for minutes. If the copies that the load needs now still do not
    /// fit, the least-read partitions give up those that it does not need.
    fn remove_copies(&mut self) {
        let sum_missing_bytes = |count_copies: &dyn Fn(&PlannedPartition) -> usize| -> u64 {
            let partitions = self.partitions.iter().filter(|it| it.is_serving());
            partitions.map(|it| it.byte_count * count_copies(it).saturating_sub(it.nodes.len()) as u64).sum()
        };
        let urgent_bytes = sum_missing_bytes(&|it| self.count_next_copies(it));
        let needed_bytes = sum_missing_bytes(&|it| self.count_needed_copies(it.recent_load));
        let preferred_bytes =
            sum_missing_bytes(&|it| if it.has_costly_fallback() { MIN_COPY_COUNT } else { 0 });
        let is_short_of_space = self.byte_count + needed_bytes > self.get_budget(FILLED_BUDGET_SHARE);
        let mut positions = self.list_by_copy_load();
        positions.reverse();
        positions.retain(|position| {
            let partition = &self.partitions[*position];
            partition.is_serving() && partition.is_settled && partition.is_fully_built()
        });
        for &position in &positions {
            let PlannedPartition { recent_load, sustained_load, .. } = self.partitions[position];
            // The slack keeps a varying load from adding and removing a copy in turn.
            let load = recent_load.max(sustained_load) * if is_short_of_space { 1.25 } else { 2.0 };
            while self.remove_busiest_copy(position, self.count_needed_copies(load)) {}
        }
        positions.sort_by_key(|position| self.partitions[*position].has_costly_fallback());
        // The copies that a paused load will need again go last, after all second copies.
        let passes =
            [1.0, 0.0].map(|sustained_weight| positions.iter().map(move |it| (*it, sustained_weight)));
        for (position, sustained_weight) in passes.into_iter().flatten() {
            let partition = &self.partitions[position];
            let load = partition.recent_load.max(sustained_weight * partition.sustained_load);
            let min_count = self.count_copies_for_load(load);
            let is_second_copy = partition.nodes.len() == MIN_COPY_COUNT
                && self.count_copies_for_load(partition.recent_load.max(partition.sustained_load)) == 1;
            let max_bytes = match preferred_bytes > 0 && is_second_copy && !partition.has_costly_fallback() {
                true => self.get_budget(FILLED_BUDGET_SHARE).saturating_sub(preferred_bytes),
                false => self.get_budget(KEPT_BUDGET_SHARE),
            };
            while self.byte_count + urgent_bytes > max_bytes && self.remove_busiest_copy(position, min_count)
            {
            }
        }
        // The budget can shrink below what the load needs, as when another index is built.
        for position in self.list_by_copy_load().into_iter().rev() {
            while self.byte_count > self.max_bytes
                && self.partitions[position].is_serving()
                && self.partitions[position].is_fully_built()
                && self.remove_busiest_copy(position, 1)
            {}
        }
    }

    fn remove_busiest_copy(&mut self, position: usize, min_count: usize) -> bool {
        let partition = &self.partitions[position];
        if partition.nodes.len() <= min_count {
            return false;
        }
        let node = self.find_busiest_node(&Vec::from_iter(
            partition.nodes.iter().copied().filter(|it| self.is_removable(partition, *it)),
        ));
        node.inspect(|node| self.change_nodes(position, |nodes| nodes.retain(|other| other != node)))
            .is_some()
    }

    /// Returns false for the only one of several copies that survives the loss of a rack, or that has the old rows.
    fn is_removable(&self, partition: &PlannedPartition, node: NodeId) -> bool {
        let nodes = &partition.nodes;
        let others = Vec::from_iter(nodes.iter().copied().filter(|other| *other != node));
        !partition.is_only_complete_copy(node)
            && (others.len() < MIN_COPY_COUNT || !self.is_in_one_rack(&others) || self.is_in_one_rack(nodes))
    }

    fn get_budget(&self, share: f64) -> u64 {
        (self.max_bytes as f64 * share) as u64
    }

    /// The busiest partitions come first, so a budget that is too small leaves the rarely read ones with one copy.
    fn add_copies(&mut self) {
        let mut positions = self.list_by_copy_load();
        for &position in &positions {
            let count = self.count_next_copies(&self.partitions[position]);
            while self.partitions[position].nodes.len() < count && self.add_copy_within_budget(position, 1.0)
            {
            }
        }
        // A later review removes one of those that share the rack.
        for &position in &positions {
            let nodes = &self.partitions[position].nodes;
            if nodes.len() >= MIN_COPY_COUNT && self.is_in_one_rack(nodes) {
                self.add_copy_within_budget(position, 1.0);
            }
        }
        positions.retain(|position| self.partitions[*position].nodes.len() < MIN_COPY_COUNT);
        positions.sort_by_key(|position| !self.partitions[*position].has_costly_fallback());
        for position in positions {
            let partition = &self.partitions[position];
            // A later partition would only have to return the space.
            if self.byte_count + partition.byte_count > self.get_budget(FILLED_BUDGET_SHARE) {
                break;
            }
            self.add_copy_within_budget(position, FILLED_BUDGET_SHARE);
        }
    }

    /// An index serves from its first slice on, so its hot partitions need copies before it is activated. Those take each
    /// slice from an earlier copy. All copies must fit at the sizes that they will have at the end.
    fn add_first_build_copies(&mut self, container_counts: &HashMap<GlobalIndexId, usize>) {
        let estimate_growth = |partition: &PlannedPartition| {
            let is_started = !partition.index.is_readable() && partition.container_count > 0;
            let final_count = *container_counts.get(&partition.index.id).filter(|_| is_started)?;
            let factor = final_count as f64 / f64::from(partition.container_count);
            Some((partition.byte_count as f64 * (factor - 1.0)) as u64)
        };
        let growths = Vec::from_iter(self.partitions.iter().map(estimate_growth));
        let copy_counts = self.partitions.iter().map(|partition| partition.nodes.len() as u64);
        let mut total_growth: u64 =
            growths.iter().zip(copy_counts).map(|(it, count)| it.unwrap_or(0) * count).sum();
        let max_copy_load = self.get_max_copy_load().max(MIN_FIRST_BUILD_COPY_LOAD);
        for position in self.list_by_copy_load() {
            let partition = &self.partitions[position];
            let Some(growth) = growths[position].filter(|_| !partition.is_taken) else { continue };
            let current_count = partition.partition.nodes.len();
            let count = ((partition.recent_load / max_copy_load).ceil() as usize)
                .min(MAX_GROWTH_FACTOR * current_count)
                .min(current_count.saturating_add(partition.earned_copy_count));
            let final_bytes = partition.byte_count + growth;
            while self.partitions[position].nodes.len() < count
                && self.byte_count + total_growth + final_bytes <= self.get_budget(FILLED_BUDGET_SHARE)
                && self.add_copy(position)
            {
                total_growth += growth;
            }
        }
    }

    /// Moves the busiest copies of each node that is far above the mean load: one review adds a copy on an idle node,
    /// and a later one removes the node's own. The excess must have lasted long enough to pay for the copy.
    fn level_nodes(&mut self, excesses: &mut ExcessLoads<NodeId>, now: Instant) {
        let mean_load =
            self.nodes.values().map(|node| node.load).sum::<f64>() / self.nodes.len().max(1) as f64;
        let max_load = (mean_load * MAX_NODE_LOAD_FACTOR).max(MIN_COPY_LOAD / MAX_COPY_LOAD_SHARE);
        excesses.add_loads(self.nodes.iter().map(|(id, node)| (*id, node.load - max_load)), now);
        let order = self.list_by_copy_load();
        let building_count = self.partitions.iter().filter(|it| !it.is_fully_built()).count();
        let mut move_count = self.nodes.len().div_ceil(NODES_PER_MOVE).saturating_sub(building_count);
        let mut nodes = Vec::from_iter(self.nodes.keys().copied());
        nodes.sort_by(|left, right| self.nodes[right].load.total_cmp(&self.nodes[left].load));
        for node in nodes {
            let mut positions = order.iter().copied();
            while self.nodes[&node].load > max_load
                && let Some(position) = positions.find(|it| self.partitions[*it].nodes.contains(&node))
            {
                let partition = &self.partitions[position];
                let count = partition.nodes.len();
                let copy_load = partition.get_copy_load();
                if !partition.is_serving()
                    || !partition.is_fully_built()
                    || partition.nodes != partition.partition.nodes
                    || partition.is_only_complete_copy(node)
                    || copy_load < MIN_MOVED_LOAD_SHARE * max_load
                {
                    continue;
                }
                let is_lighter = |other: &NodeId, added_load: f64| {
                    self.nodes.get(other).is_some_and(|it| it.load + added_load < self.nodes[&node].load)
                };
                if count <= self.count_needed_copies(partition.recent_load.max(partition.sustained_load)) {
                    let byte_count = partition.byte_count;
                    if move_count > 0
                        && excesses.count_earned_copies(node, byte_count) > 0
                        && self.choose_new_node(position).is_some_and(|other| is_lighter(&other, copy_load))
                        && self.add_copy_within_budget(position, 1.0)
                    {
                        move_count -= 1;
                        excesses.charge_copy(node, byte_count);
                    }
                } else if self.is_removable(partition, node)
                    && partition
                        .nodes
                        .iter()
                        .all(|it| *it == node || is_lighter(it, copy_load / (count - 1) as f64))
                {
                    self.change_nodes(position, |nodes| nodes.retain(|other| *other != node));
                }
            }
        }
    }

    fn reshape_partitions(&mut self, index: &GlobalIndex) {
        let of_index =
            || self.partitions.iter().filter(|it| it.index.id == index.id && it.partition.is_readable());
        let total_rows: u64 = of_index().map(|partition| partition.row_count).sum();
        let mean_rows = total_rows / count_partitions(total_rows, self.nodes.len()) as u64;
        let candidates = of_index().filter(|partition| {
            partition.is_serving()
                && partition.is_settled
                && partition.is_fully_built()
                && partition.nodes == partition.partition.nodes
        });
        let mut previous = None::<&PlannedPartition>;
        let mut plan = BalancePlan::default();
        for partition in candidates {
            let further_copy_count =
                self.count_needed_copies(partition.recent_load).saturating_sub(MIN_COPY_COUNT + 1);
            let is_cold = self.count_needed_copies(4.0 * partition.recent_load.max(partition.sustained_load))
                <= MIN_COPY_COUNT;
            let lower = previous.take().filter(|lower| {
                is_cold
                    && (lower.row_count + partition.row_count) * MAX_SIZE_FACTOR < mean_rows
                    && lower.partition.cell.join_with(&partition.partition.cell).is_some()
            });
            if partition.row_count > MAX_SIZE_FACTOR * mean_rows.max(MIN_PARTITION_ROWS) {
                plan.oversized_partitions.push(partition.partition.id);
            } else if (further_copy_count as u64 * partition.row_count) as f64
                > MIN_ISOLATED_SHARE * total_rows as f64
            {
                plan.hot_partitions.push(partition.partition.id);
            } else if let Some(lower) = lower {
                plan.changes.push(GlobalIndexChange::Merge {
                    lower: lower.partition.id,
                    upper: partition.partition.id,
                });
            } else if is_cold {
                previous = Some(partition);
            }
        }
        self.plan.changes.extend(plan.changes);
        self.plan.oversized_partitions.extend(plan.oversized_partitions);
        self.plan.hot_partitions.extend(plan.hot_partitions);
    }

    fn finish(mut self) -> BalancePlan {
        for position in self.list_by_copy_load() {
            let PlannedPartition { partition, nodes, .. } = &self.partitions[position];
            if *nodes != partition.nodes {
                self.plan
                    .changes
                    .push(GlobalIndexChange::SetNodes { partition: partition.id, nodes: nodes.clone() });
            }
        }
        self.plan.changes.truncate(MAX_GLOBAL_INDEX_CHANGES);
        for partition in self.partitions.iter().filter(|it| it.partition.is_readable()) {
            // In a pause the limit of a copy's load falls, and the sustained load alone would seem to need more copies.
            let kept_count = self.count_needed_copies(partition.sustained_load).min(partition.nodes.len());
            let copy_count = self.count_needed_copies(partition.recent_load).max(kept_count);
            let demand = self.plan.demands.entry(partition.index.id).or_default();
            demand.primary_bytes += partition.primary_bytes;
            demand.secondary_bytes += partition.primary_bytes * copy_count.saturating_sub(1) as u64;
            demand
                .hot_copy_counts
                .extend((copy_count > MIN_COPY_COUNT).then_some((partition.partition.id, copy_count)));
        }
        self.plan
    }

    /// Returns the positions of the partitions, the one with the busiest copies first.
    fn list_by_copy_load(&self) -> Vec<usize> {
        let mut positions = Vec::from_iter(0..self.partitions.len());
        let get_load = |position: &usize| self.partitions[*position].get_copy_load();
        positions.sort_by(|left, right| get_load(right).total_cmp(&get_load(left)));
        positions
    }

    /// Load decides while there is any, and bytes otherwise.
    fn rate_node(&self, node: &NodeId) -> f64 {
        let PlannedNode { load, byte_count, .. } = self.nodes.get(node).copied().unwrap_or_default();
        let mean_bytes = self.byte_count as f64 / self.nodes.len() as f64;
        load / self.mean_load.max(MIN_COPY_LOAD) + 0.25 * byte_count as f64 / mean_bytes.max(1.0)
    }

    fn find_busiest_node(&self, nodes: &[NodeId]) -> Option<NodeId> {
        nodes.iter().copied().max_by(|left, right| self.rate_node(left).total_cmp(&self.rate_node(right)))
    }

    /// A further copy is made from a built one, which costs far less than reading the containers again.
    fn add_copy_within_budget(&mut self, position: usize, budget_share: f64) -> bool {
        let partition = &self.partitions[position];
        partition.is_serving()
            && partition.donor_count > 0
            && self.byte_count + partition.byte_count <= self.get_budget(budget_share)
            && self.add_copy(position)
    }

    fn add_copy(&mut self, position: usize) -> bool {
        let node = self.choose_new_node(position);
        node.inspect(|node| self.change_nodes(position, |nodes| nodes.push(*node))).is_some()
    }

    fn choose_new_node(&self, position: usize) -> Option<NodeId> {
        let holders = &self.partitions[position].nodes;
        let nodes = self.nodes.iter().filter(|(id, node)| node.takes_copies && !holders.contains(id));
        let shared_rack = self.is_in_one_rack(holders).then(|| self.nodes[&holders[0]].rack);
        let nodes = nodes.filter(|(_, node)| Some(node.rack) != shared_rack);
        nodes.map(|(id, _)| *id).min_by(|left, right| self.rate_node(left).total_cmp(&self.rate_node(right)))
    }

    fn change_nodes(&mut self, position: usize, change: impl FnOnce(&mut Vec<NodeId>)) {
        self.account_copies(position, false);
        change(&mut self.partitions[position].nodes);
        self.partitions[position].nodes.sort_unstable();
        self.account_copies(position, true);
    }

    /// Adds the load and the bytes of a partition's copies to the totals, or subtracts them.
    fn account_copies(&mut self, position: usize, is_added: bool) {
        let partition = &self.partitions[position];
        let sign: i8 = if is_added { 1 } else { -1 };
        for id in &partition.nodes {
            let is_complete = partition.is_only_complete_copy(*id);
            let byte_count = if is_complete { partition.primary_bytes } else { partition.byte_count };
            let byte_count = i64::from(sign) * byte_count.max(1) as i64;
            if let Some(node) = self.nodes.get_mut(id) {
                node.load += f64::from(sign) * partition.get_copy_load();
                node.byte_count = node.byte_count.saturating_add_signed(byte_count);
                self.byte_count = self.byte_count.saturating_add_signed(byte_count);
            }
        }
    }
}
