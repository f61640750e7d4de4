// The planner itself has no clock; the measurement times it.
#![allow(clippy::disallowed_methods)]

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use restow_state::directory::{
    ChangeStep, DirectoryCommand, DirectoryState, NodeHealth, NodeInfo, NodeState,
};
use restow_types::{GroupId, NodeId, TableId};

use crate::directory::{create_directory, place_container};

fn create_filled_directory(node_count: u32, container_count: u32) -> DirectoryState {
    let mut directory = create_directory(node_count);
    (0..container_count).for_each(|container| drop(place_container(&mut directory, container, &[])));
    directory
}

fn join_node(directory: &mut DirectoryState, id: u32, rack: &str) {
    let info =
        NodeInfo { id: NodeId(id), name: id.to_string(), address: String::new(), rack: Some(rack.into()) };
    directory.apply(DirectoryCommand::RegisterNode { info, boot_nonce: 1 }).unwrap();
}

fn kill_nodes(directory: &mut DirectoryState, ids: &[u32]) -> NodeHealth {
    let unavailable: BTreeSet<_> = ids.iter().copied().map(NodeId).collect();
    for &node in &unavailable {
        directory.apply(DirectoryCommand::SetNodeLiveness { node, is_dead: true }).unwrap();
    }
    NodeHealth { unavailable, ..NodeHealth::default() }
}

/// Starts changes until the planner has none left. Returns the duration of the slowest plan.
fn start_changes(directory: &mut DirectoryState, health: &NodeHealth) -> Duration {
    let mut max_duration = Duration::ZERO;
    loop {
        let start = Instant::now();
        let commands = directory.plan_changes(health);
        max_duration = max_duration.max(start.elapsed());
        if commands.is_empty() {
            return max_duration;
        }
        commands.into_iter().for_each(|command| directory.apply(command).unwrap());
    }
}

/// Runs changes until there are none, checks the limit of each node, and returns the number of changes and rounds.
fn run_changes(directory: &mut DirectoryState, health: &NodeHealth) -> (usize, usize) {
    let mut change_count = 0;
    for round in 0..10_000 {
        start_changes(directory, health);
        let changes: Vec<_> =
            directory.iter_changing_placements().map(|(group, it)| (group, it.clone())).collect();
        if changes.is_empty() {
            return (change_count, round);
        }
        let mut incoming_counts = BTreeMap::new();
        for (group, placement) in changes {
            placement.iter_added_nodes().for_each(|node| *incoming_counts.entry(node).or_insert(0) += 1);
            let change = placement.change.unwrap();
            let replicas = if change.is_cancelled { placement.replicas } else { change.target };
            let (version, step) = (placement.version, ChangeStep::Finish { replicas });
            directory.apply(DirectoryCommand::ChangePlacement { group, version, step }).unwrap();
            change_count += 1;
        }
        assert!(incoming_counts.values().all(|count| *count <= 4), "{incoming_counts:?}");
    }
    panic!("the planner does not converge");
}

/// Asserts that every container is on three live nodes in distinct racks.
fn assert_full_groups(directory: &DirectoryState) {
    let nodes: BTreeMap<_, _> = directory.iter_nodes().map(|node| (node.info.id, node)).collect();
    for (group, placement) in directory.iter_placements() {
        assert!(placement.replicas.iter().all(|id| nodes[id].keeps_replicas()), "{group}");
        let racks: BTreeSet<_> = placement.replicas.iter().map(|id| &nodes[id].info.rack).collect();
        assert_eq!(racks.len(), 3, "{group}");
    }
}

#[test]
fn a_dead_node_costs_one_move_per_replica_and_all_nodes_of_its_rack_share_them() {
    let mut directory = create_filled_directory(30, 300);
    let replica_count = directory.iter_nodes().next().unwrap().replica_count as usize;
    let health = kill_nodes(&mut directory, &[0]);
    let (change_count, round_count) = run_changes(&mut directory, &health);
    assert!((replica_count..replica_count + 3).contains(&change_count), "{change_count} of {replica_count}");
    assert!(round_count <= 2, "{round_count}");
    assert_full_groups(&directory);
}

#[test]
fn nothing_moves_for_a_node_that_is_not_dead_yet_or_in_a_group_without_a_majority() {
    let mut directory = create_filled_directory(12, 100);
    let health = NodeHealth { unavailable: [NodeId(1)].into(), ..NodeHealth::default() };
    assert_eq!(directory.plan_changes(&health), []);
    let replicas = place_container(&mut directory, 0, &[]);
    let health = kill_nodes(&mut directory, &[replicas[0].0, replicas[1].0]);
    run_changes(&mut directory, &health);
    assert_eq!(place_container(&mut directory, 0, &[]), replicas);
}

#[test]
fn a_new_node_gets_its_share_once_it_is_settled() {
    let mut directory = create_filled_directory(6, 140);
    join_node(&mut directory, 6, "3");
    assert_eq!(
        directory.plan_changes(&NodeHealth { unsettled: [NodeId(6)].into(), ..NodeHealth::default() }),
        []
    );
    assert_eq!(directory.plan_changes(&NodeHealth { full: [NodeId(6)].into(), ..NodeHealth::default() }), []);
    let (change_count, _) = run_changes(&mut directory, &NodeHealth::default());
    assert!(change_count <= 63, "{change_count}");
    assert!(directory.iter_nodes().all(|node| (57..=63).contains(&node.load.container_count)));
    assert_full_groups(&directory);
}

#[test]
fn replicas_spread_again_when_a_dead_rack_returns() {
    let mut directory = create_filled_directory(9, 60);
    let health = kill_nodes(&mut directory, &[0, 3, 6]);
    run_changes(&mut directory, &health);
    assert!(directory.iter_nodes().all(|node| node.is_dead == (node.replica_count == 0)));
    [0, 3, 6].into_iter().for_each(|id| join_node(&mut directory, id, "0"));
    run_changes(&mut directory, &NodeHealth::default());
    assert_full_groups(&directory);
}

#[test]
fn a_change_to_a_node_that_dies_is_cancelled_and_a_stale_step_has_no_effect() {
    let mut directory = create_filled_directory(3, 1);
    join_node(&mut directory, 3, "0");
    directory.apply(DirectoryCommand::SetNodeState { node: NodeId(0), state: NodeState::Draining }).unwrap();
    let starts = directory.plan_changes(&NodeHealth::default());
    start_changes(&mut directory, &NodeHealth::default());
    assert!(
        directory
            .apply(DirectoryCommand::SetNodeState { node: NodeId(0), state: NodeState::Removed })
            .is_err()
    );
    let health = kill_nodes(&mut directory, &[3]);
    assert_eq!(run_changes(&mut directory, &health).0, 3);
    assert_eq!(directory.get_placement(GroupId::Directory).unwrap().replicas, [0, 1, 2].map(NodeId));
    let expected = directory.clone();
    starts.into_iter().for_each(|command| directory.apply(command).unwrap());
    assert_eq!(directory, expected);
}

#[test]
fn a_dropped_table_leaves_no_load_and_no_change() {
    let mut directory = create_filled_directory(6, 20);
    let health = kill_nodes(&mut directory, &[5]);
    start_changes(&mut directory, &health);
    directory.apply(DirectoryCommand::DropTable { table: TableId(0) }).unwrap();
    assert_eq!(directory.iter_changing_placements().count(), 0);
    assert_eq!(directory.iter_nodes().map(|node| node.replica_count).sum::<u32>(), 5);
}

#[test]
#[ignore = "a measurement"]
fn measure_planning_at_the_design_limit() {
    let start = Instant::now();
    let mut directory = create_filled_directory(1000, 40_000);
    println!("placement: {:.1?} each", start.elapsed() / 40_000);
    println!("state: {} bytes", restow_types::serialize(&directory).len());
    println!("slowest plan, no work: {:.1?}", start_changes(&mut directory, &NodeHealth::default()));
    for dead_nodes in [vec![7], Vec::from_iter((10..100).step_by(3))] {
        let dead_count = dead_nodes.len();
        let health = kill_nodes(&mut directory, &[dead_nodes, vec![7]].concat());
        let duration = start_changes(&mut directory, &health);
        println!(
            "{dead_count} dead: slowest plan {duration:.1?}; (moves, rounds) {:?}",
            run_changes(&mut directory, &health)
        );
    }
    assert_full_groups(&directory);
}
