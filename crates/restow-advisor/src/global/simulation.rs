//! Runs a balancer against a model of a cluster, in which a new copy is built after one review.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use restow_types::table::GlobalIndexChange;
use restow_types::{
    ColumnId, CopyReport, GlobalIndex, GlobalIndexDefinition, GlobalIndexId, GlobalIndexes, KeyAxis, KeyCell,
    NodeId, NodeIndexReport, Partition, PartitionId, PartitionSize, PartitionState, PrimaryOnlyRows,
    TableVersion,
};

use super::{Balancer, ClusterReport};

const NODE_COUNT: u32 = 120;
const PARTITION_COUNT: usize = 720;
const PARTITION_BYTES: u64 = 1000;
/// Room for a second copy of 60% of the partitions.
const MAX_BYTES: u64 = PARTITION_COUNT as u64 * PARTITION_BYTES * 16 / 10;
const REVIEW_INTERVAL: Duration = Duration::from_millis(1500);
const TOTAL_LOAD: f64 = 60.0;

struct Simulation {
    balancer: Balancer,
    indexes: GlobalIndexes,
    built_copies: HashSet<(PartitionId, NodeId)>,
    loads: Vec<f64>,
    /// The average over minutes, which no test outlasts.
    sustained_loads: Vec<f64>,
    /// The cores that node 0 uses for other work.
    relay_load: f64,
    /// Multiplies the size of each partition, and the budget.
    byte_scale: u64,
    /// The nodes below this id miss the reviews.
    unresponsive_node_count: u32,
    cpu_times: Vec<Duration>,
    now: Instant,
}

/// The partition at `first_position` is read most.
fn create_zipf_loads(first_position: usize) -> Vec<f64> {
    let mut weights = Vec::from_iter((1..=PARTITION_COUNT).map(|rank| 1.0 / rank as f64));
    weights.rotate_right(first_position);
    let sum: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| TOTAL_LOAD * weight / sum).collect()
}

impl Simulation {
    /// Returns a cluster that has been balanced for Zipf traffic.
    fn start(relay_load: f64) -> Self {
        let create_partition = |position: usize| Partition {
            id: PartitionId(position as u64),
            cell: KeyCell::for_whole_space(1),
            nodes: vec![NodeId(position as u32 % NODE_COUNT)],
            state: PartitionState::Serving,
            changed_at: TableVersion(0),
            primary_node: None,
        };
        let create_index = |is_hashed: bool| GlobalIndex {
            id: GlobalIndexId(is_hashed.into()),
            definition: Arc::new(GlobalIndexDefinition {
                axes: vec![KeyAxis { column: ColumnId(1), is_hashed }],
                columns: Vec::new(),
                order: None,
            }),
            created_at: TableVersion(0),
            excluded_row_ids: Default::default(),
            coverage_changed_at: TableVersion(0),
            primary_only_rows: None,
            partitions: (0..PARTITION_COUNT)
                .filter(|it| (it % 6 == 1) == is_hashed)
                .map(create_partition)
                .collect(),
        };
        let mut simulation = Self {
            balancer: Balancer::default(),
            indexes: GlobalIndexes {
                indexes: [false, true].map(create_index).into(),
                ..GlobalIndexes::default()
            },
            built_copies: HashSet::new(),
            loads: create_zipf_loads(0),
            sustained_loads: create_zipf_loads(0),
            relay_load,
            byte_scale: 1,
            unresponsive_node_count: 0,
            cpu_times: vec![Duration::ZERO; NODE_COUNT as usize],
            now: Instant::now(),
        };
        simulation.build_copies();
        simulation.run_reviews(60);
        simulation
    }

    fn build_copies(&mut self) {
        let partitions = self.indexes.iter_partitions();
        self.built_copies =
            partitions.flat_map(|(_, it)| it.nodes.iter().map(|node| (it.id, *node))).collect();
    }

    fn leave_old_rows_to_primaries(&mut self) {
        let index = &mut self.indexes.indexes[0];
        let rows = PrimaryOnlyRows {
            row_ids: Default::default(),
            statistics: Default::default(),
            lineage: Default::default(),
        };
        index.primary_only_rows = Some(Arc::new(rows));
        self.balancer.secondary_shares.insert(index.id, 0.25);
    }

    fn list_copies(&self, node: NodeId) -> Vec<CopyReport> {
        let partitions = self.indexes.iter_partitions().filter(|(_, it)| it.nodes.contains(&node));
        let create_report = |partition: &Partition| {
            let is_built = |node: &NodeId| self.built_copies.contains(&(partition.id, *node));
            let built_count = partition.nodes.iter().filter(|node| is_built(node)).count();
            let get_share = |loads: &[f64]| {
                if is_built(&node) { loads[partition.id.0 as usize] / built_count as f64 } else { 0.0 }
            };
            CopyReport {
                partition: partition.id,
                is_built: is_built(&node),
                size: PartitionSize {
                    row_count: 1000,
                    byte_count: PARTITION_BYTES * self.byte_scale,
                    segment_count: 1,
                },
                recent_load: get_share(&self.loads),
                sustained_load: get_share(&self.sustained_loads),
                ..CopyReport::default()
            }
        };
        partitions.map(|(_, partition)| create_report(partition)).collect()
    }

    /// A query takes twice the CPU time that its partition records.
    fn compute_process_load(&self, node: u32) -> f64 {
        let query_load: f64 = self.list_copies(NodeId(node)).iter().map(|copy| copy.recent_load).sum();
        2.0 * query_load + if node == 0 { self.relay_load } else { 0.0 }
    }

    /// Returns the ratio of the mean node's load to the busiest one's, which is the share of the cluster that can be used.
    fn compute_efficiency(&self) -> f64 {
        let loads = Vec::from_iter((0..NODE_COUNT).map(|node| self.compute_process_load(node)));
        loads.iter().sum::<f64>() / f64::from(NODE_COUNT) / loads.into_iter().fold(0.0, f64::max)
    }

    /// Returns the number of changes.
    fn run_reviews(&mut self, review_count: usize) -> usize {
        let mut change_count = 0;
        for _ in 0..review_count {
            self.now += REVIEW_INTERVAL;
            let create_report = |node: u32| {
                let used_time = REVIEW_INTERVAL.mul_f64(self.compute_process_load(node));
                self.cpu_times[node as usize] += used_time;
                let copies = self.list_copies(NodeId(node));
                let cpu_time = self.cpu_times[node as usize];
                (
                    NodeId(node),
                    Some(NodeIndexReport {
                        classes: Vec::new(),
                        copies,
                        has_space: true,
                        is_above_reserve: true,
                        is_impaired: false,
                        cpu_time,
                    }),
                )
            };
            let mut reports: ClusterReport = (0..NODE_COUNT).map(create_report).collect();
            reports
                .values_mut()
                .take(self.unresponsive_node_count as usize)
                .for_each(|report| *report = None);
            let plan =
                self.balancer.plan_changes(&self.indexes, &reports, MAX_BYTES * self.byte_scale, self.now);
            self.build_copies();
            change_count += plan.changes.len();
            for change in plan.changes {
                let GlobalIndexChange::SetNodes { partition: id, nodes } = change else {
                    panic!("{change:?}")
                };
                assert!(nodes.iter().any(|node| self.built_copies.contains(&(id, *node))));
                let mut partitions = self.indexes.indexes.iter_mut().flat_map(|index| &mut index.partitions);
                let partition = partitions.find(|partition| partition.id == id).unwrap();
                partition.set_nodes(nodes);
                partition.changed_at.0 += 1;
            }
            let count_full_copies = |(index, partition): (&GlobalIndex, &Partition)| {
                let share = self.balancer.secondary_shares.get(&index.id).copied().unwrap_or(1.0);
                1.0 + share * (partition.nodes.len() - 1) as f64
            };
            let copy_count: f64 = self.indexes.iter_partitions().map(count_full_copies).sum();
            assert!(copy_count * PARTITION_BYTES as f64 <= MAX_BYTES as f64);
        }
        change_count
    }
}

#[test]
fn a_relay_gets_less_query_load_and_the_copies_then_stay() {
    let mut simulation = Simulation::start(0.8);
    assert!(simulation.compute_efficiency() > 0.8, "{}", simulation.compute_efficiency());
    let change_count = simulation.run_reviews(40);
    assert!(change_count <= 10, "{change_count}");
}

#[test]
fn the_partitions_of_a_hashed_index_get_second_copies_first() {
    let simulation = Simulation::start(0.0);
    let count_single_copies =
        |index: &GlobalIndex| index.partitions.iter().filter(|it| it.nodes.len() == 1).count();
    assert!(count_single_copies(&simulation.indexes.indexes[0]) > 0);
    assert_eq!(count_single_copies(&simulation.indexes.indexes[1]), 0);
}

/// Expected failure: the queries of a single copy read the containers while its node is down.
#[test]
#[should_panic(expected = "partitions have one copy")]
fn each_partition_survives_a_node_although_the_budget_is_short() {
    let simulation = Simulation::start(0.0);
    let count = simulation.indexes.iter_partitions().filter(|(_, it)| it.nodes.len() == 1).count();
    assert!(count == 0, "{count} partitions have one copy");
}

#[test]
fn a_pause_in_the_queries_removes_no_copy_of_a_hot_partition() {
    let mut simulation = Simulation::start(0.0);
    let loads = std::mem::replace(&mut simulation.loads, vec![0.0; PARTITION_COUNT]);
    simulation.run_reviews(20);
    simulation.loads = loads;
    assert!(simulation.compute_efficiency() > 0.8, "{}", simulation.compute_efficiency());
}

#[test]
fn missed_reports_do_not_free_space_or_move_copies() {
    let mut simulation = Simulation::start(0.0);
    simulation.unresponsive_node_count = NODE_COUNT / 3;
    assert_eq!(simulation.run_reviews(4), 0);
}

#[test]
fn a_node_with_large_copies_keeps_them_during_a_restart_and_loses_them_after_minutes() {
    let mut simulation = Simulation::start(0.0);
    simulation.byte_scale = 10_000_000;
    let count_copies = |simulation: &Simulation| simulation.list_copies(NodeId(0)).len();
    let initial_count = count_copies(&simulation);
    simulation.unresponsive_node_count = 1;
    simulation.run_reviews(100);
    assert_eq!(count_copies(&simulation), initial_count);
    simulation.run_reviews(310);
    assert!(2 * count_copies(&simulation) < initial_count);
}

#[test]
fn the_primaries_of_a_lost_rack_are_replaced_at_once_and_its_other_copies_a_few_at_a_time() {
    const RACK_SIZE: u32 = 12;
    let mut simulation = Simulation::start(0.0);
    simulation.balancer.racks =
        (0..NODE_COUNT).map(|id| (NodeId(id), (id / RACK_SIZE).to_string())).collect();
    simulation.leave_old_rows_to_primaries();
    simulation.run_reviews(60);
    simulation.byte_scale = 50_000;
    // Returns how many partitions with a live copy have a lost one that is primary, and how many another.
    let count_lost_copies = |simulation: &Simulation| {
        let mut counts = [0, 0];
        for (index, partition) in simulation.indexes.iter_partitions() {
            let lost_count = partition.nodes.iter().filter(|node| node.0 < RACK_SIZE).count();
            let is_primary = index.primary_only_rows.is_some() && partition.get_primary_node().0 < RACK_SIZE;
            counts[usize::from(!is_primary)] += usize::from((1..partition.nodes.len()).contains(&lost_count));
        }
        counts
    };
    simulation.unresponsive_node_count = RACK_SIZE;
    simulation.run_reviews(19);
    let [primary_count, other_count] = count_lost_copies(&simulation);
    assert!(primary_count > 20 && other_count > 20, "{primary_count}, {other_count}");
    simulation.run_reviews(1);
    assert!((other_count / 2..other_count).contains(&count_lost_copies(&simulation)[1]));
    for _ in 0..60 {
        simulation.run_reviews(1);
        assert!([0, primary_count].contains(&count_lost_copies(&simulation)[0]));
    }
    assert_eq!(count_lost_copies(&simulation), [0, 0]);
}

#[test]
fn a_node_keeps_the_only_copies_of_old_rows_longer_than_its_other_copies() {
    let mut simulation = Simulation::start(0.0);
    simulation.byte_scale = 40_000;
    simulation.leave_old_rows_to_primaries();
    let count_primaries = |simulation: &Simulation| {
        let partitions = simulation.indexes.indexes[0].partitions.iter();
        partitions.filter(|it| it.get_primary_node() == NodeId(0) && it.nodes.len() > 1).count()
    };
    simulation.run_reviews(60);
    let primary_count = count_primaries(&simulation);
    let copy_count = simulation.list_copies(NodeId(0)).len();
    assert!(primary_count > 0);
    simulation.unresponsive_node_count = 1;
    simulation.run_reviews(10);
    assert!(simulation.list_copies(NodeId(0)).len() < copy_count);
    assert_eq!(count_primaries(&simulation), primary_count);
    simulation.run_reviews(40);
    assert_eq!(count_primaries(&simulation), 0);
}

#[test]
fn a_full_budget_makes_room_for_a_moved_region_and_for_a_hot_point() {
    let mut hot_point_loads = Vec::from_iter(create_zipf_loads(0).into_iter().map(|load| load / 2.0));
    hot_point_loads[PARTITION_COUNT - 1] += TOTAL_LOAD / 2.0;
    for loads in [create_zipf_loads(PARTITION_COUNT / 2), hot_point_loads] {
        let mut simulation = Simulation::start(0.0);
        let initial_efficiency = simulation.compute_efficiency();
        simulation.loads = loads;
        assert!(simulation.compute_efficiency() < 0.2);
        simulation.run_reviews(14);
        let efficiency = simulation.compute_efficiency();
        assert!(efficiency > 0.8 * initial_efficiency, "{efficiency} after {initial_efficiency}");
    }
}

#[test]
fn an_index_is_unused_only_if_all_its_nodes_say_so() {
    let simulation = Simulation::start(0.0);
    for has_all_reports in [false, true] {
        let create_report = |node: u32| {
            let mut copies = simulation.list_copies(NodeId(node));
            copies.iter_mut().for_each(|copy| copy.idle_time = Duration::from_hours(4));
            let report = NodeIndexReport {
                classes: Vec::new(),
                copies,
                has_space: true,
                is_above_reserve: true,
                is_impaired: false,
                cpu_time: Duration::ZERO,
            };
            (NodeId(node), Some(report))
        };
        let mut reports: ClusterReport = (0..NODE_COUNT).map(create_report).collect();
        let index = &simulation.indexes.indexes[1];
        if !has_all_reports {
            let silent_node = index.partitions[0].nodes[0];
            let is_only_copy = |partition: &Partition| partition.nodes == [silent_node];
            assert!(!index.partitions.iter().any(is_only_copy));
            reports.insert(silent_node, None);
        }
        let plan = Balancer::default().plan_changes(&simulation.indexes, &reports, MAX_BYTES, simulation.now);
        let is_drop = |change: &_| matches!(change, GlobalIndexChange::Drop { index: id } if *id == index.id);
        assert_eq!(plan.changes.iter().any(is_drop), has_all_reports);
    }
}

#[test]
fn loads_that_only_vary_copy_no_large_partition() {
    let mut simulation = Simulation::start(0.0);
    simulation.byte_scale = 10_000_000;
    let mean_loads = simulation.loads.clone();
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let list_copies = |simulation: &Simulation| simulation.built_copies.clone();
    let initial_copies = list_copies(&simulation);
    for _ in 0..40 {
        simulation.loads = mean_loads.iter().map(|load| load * random.random_range(0.5..1.5)).collect();
        simulation.run_reviews(1);
    }
    assert_eq!(list_copies(&simulation).difference(&initial_copies).count(), 0);
}

#[test]
fn copies_that_share_a_rack_get_one_in_another() {
    let mut simulation = Simulation::start(0.0);
    let get_rack = |node: &NodeId| node.0 % 3;
    simulation.balancer.racks =
        (0..NODE_COUNT).map(NodeId).map(|node| (node, get_rack(&node).to_string())).collect();
    let count_exposed = |simulation: &Simulation| {
        let partitions = simulation.indexes.iter_partitions().filter(|(_, it)| it.nodes.len() > 1);
        partitions
            .filter(|(_, it)| it.nodes.iter().all(|node| get_rack(node) == get_rack(&it.nodes[0])))
            .count()
    };
    assert!(count_exposed(&simulation) > 20);
    simulation.run_reviews(120);
    assert_eq!(count_exposed(&simulation), 0);
}

#[test]
fn second_copies_give_up_their_space_before_those_of_a_paused_load() {
    let mut simulation = Simulation::start(0.0);
    let has_needed_copies = |simulation: &Simulation| {
        let max_copy_load = 0.3 * TOTAL_LOAD / f64::from(NODE_COUNT);
        let get_copy_load =
            |it: &Partition| simulation.sustained_loads[it.id.0 as usize] / it.nodes.len() as f64;
        simulation.indexes.iter_partitions().all(|(_, it)| get_copy_load(it) <= max_copy_load)
    };
    assert!(has_needed_copies(&simulation));
    simulation.loads = vec![0.0; PARTITION_COUNT];
    simulation.loads[PARTITION_COUNT / 2] = TOTAL_LOAD;
    simulation.run_reviews(14);
    assert!(has_needed_copies(&simulation));
}

#[test]
fn short_secondary_copies_give_each_partition_two_racks_and_keep_the_primaries_in_place() {
    let mut simulation = Simulation::start(0.0);
    let get_rack = |node: &NodeId| node.0 % 10;
    simulation.balancer.racks =
        (0..NODE_COUNT).map(NodeId).map(|node| (node, get_rack(&node).to_string())).collect();
    simulation.leave_old_rows_to_primaries();
    let list_primaries = |simulation: &Simulation| {
        Vec::from_iter(simulation.indexes.indexes[0].partitions.iter().map(Partition::get_primary_node))
    };
    let primaries = list_primaries(&simulation);
    simulation.loads = create_zipf_loads(PARTITION_COUNT / 2);
    simulation.sustained_loads = simulation.loads.clone();
    simulation.run_reviews(120);
    for (_, partition) in simulation.indexes.iter_partitions() {
        let racks = HashSet::<_>::from_iter(partition.nodes.iter().map(get_rack));
        assert!(racks.len() >= 2, "{partition:?}");
    }
    assert_eq!(list_primaries(&simulation), primaries);
    assert!(simulation.compute_efficiency() > 0.8, "{}", simulation.compute_efficiency());
    let change_count = simulation.run_reviews(40);
    assert!(change_count <= 10, "{change_count}");
}

#[test]
fn a_new_index_is_activated_without_its_last_partitions_unless_it_replaces_another() {
    for (late_count, is_replacement, is_expected) in
        [(15, false, true), (16, false, false), (1, true, false), (0, true, true)]
    {
        let mut simulation = Simulation::start(0.0);
        let [index, other] = &mut simulation.indexes.indexes[..] else { panic!("there are two indexes") };
        let change = index.partitions[0].id;
        index.partitions.iter_mut().for_each(|it| it.state = PartitionState::Building(change));
        if is_replacement {
            other.definition = index.definition.clone();
            other.excluded_row_ids = restow_types::RowIdSet::for_containers([restow_types::ContainerId(0)]);
        }
        let late_ids = Vec::from_iter(index.partitions[..late_count].iter().map(|it| it.id));
        simulation.built_copies.retain(|(id, _)| !late_ids.contains(id));
        let create_report =
            |node| NodeIndexReport { copies: simulation.list_copies(node), ..Default::default() };
        let reports = (0..NODE_COUNT).map(NodeId).map(|node| (node, Some(create_report(node)))).collect();
        let plan = Balancer::default().plan_changes(&simulation.indexes, &reports, MAX_BYTES, simulation.now);
        let is_activated = plan.changes.contains(&GlobalIndexChange::Activate { partition: change });
        assert_eq!(is_activated, is_expected, "{late_count} late partitions");
    }
}

#[test]
fn only_the_hot_partitions_of_a_first_build_get_copies_and_only_if_those_will_fit() {
    for (final_container_count, expected_copy_count) in [(10, 3), (100, 1)] {
        let mut simulation = Simulation::start(0.0);
        simulation.indexes.indexes.truncate(1);
        let index = &mut simulation.indexes.indexes[0];
        let hot_id = index.partitions[0].id;
        for partition in &mut index.partitions {
            partition.state = PartitionState::Building(hot_id);
            partition.set_nodes(vec![partition.nodes[0]]);
        }
        let create_report = |node| {
            let mut copies = simulation.list_copies(node);
            for copy in &mut copies {
                copy.is_built = false;
                copy.container_count = 1;
                copy.size.byte_count = PARTITION_BYTES / 10;
                copy.recent_load = if copy.partition == hot_id { 0.8 } else { 0.01 };
            }
            NodeIndexReport { copies, has_space: true, ..Default::default() }
        };
        let reports = (0..NODE_COUNT).map(NodeId).map(|node| (node, Some(create_report(node)))).collect();
        let mut balancer = Balancer::default();
        balancer.container_counts.insert(GlobalIndexId(0), final_container_count);
        let plan = balancer.plan_changes(&simulation.indexes, &reports, MAX_BYTES, simulation.now);
        let copy_count = match &plan.changes[..] {
            [] => 1,
            [GlobalIndexChange::SetNodes { partition, nodes }] if *partition == hot_id => nodes.len(),
            changes => panic!("{changes:?}"),
        };
        assert_eq!(copy_count, expected_copy_count, "{final_container_count} containers");
    }
}

#[test]
fn an_index_of_trillions_of_rows_outlasts_an_idle_weekend() {
    let simulation = Simulation::start(0.0);
    for (idle_day_count, is_expected) in [(3, false), (30, true)] {
        let create_report = |node| {
            let mut copies = simulation.list_copies(node);
            for copy in &mut copies {
                copy.idle_time = Duration::from_hours(24 * idle_day_count);
                copy.size.row_count = 30_000_000_000;
            }
            NodeIndexReport { copies, ..Default::default() }
        };
        let reports = (0..NODE_COUNT).map(NodeId).map(|node| (node, Some(create_report(node)))).collect();
        let plan = Balancer::default().plan_changes(&simulation.indexes, &reports, MAX_BYTES, simulation.now);
        assert_eq!(plan.changes.contains(&GlobalIndexChange::Drop { index: GlobalIndexId(1) }), is_expected);
    }
}
