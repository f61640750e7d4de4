use std::collections::{BTreeMap, BTreeSet};

use restow_state::directory::{
    ChangeStep, DirectoryCommand, DirectoryState, NodeHealth, NodeInfo, NodeState, Placement, compute_weight,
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

/// Starts changes until the planner has none left.
fn start_changes(directory: &mut DirectoryState, health: &NodeHealth) {
    while let commands @ [_, ..] = &directory.plan_changes(health)[..] {
        commands.iter().for_each(|command| directory.apply(command.clone()).unwrap());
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
            let version = placement.version;
            let step = ChangeStep::Finish { replicas };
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
fn a_change_to_a_unresponsive_node_moves_elsewhere_before_that_node_is_dead() {
    let mut directory = create_filled_directory(6, 12);
    let mut health = kill_nodes(&mut directory, &[0]);
    start_changes(&mut directory, &health);
    let (group, placement) = directory.iter_changing_placements().find(|(it, _)| it.is_container()).unwrap();
    let target = placement.iter_added_nodes().next().unwrap();
    health.unavailable.insert(target);
    let unsettled_health = NodeHealth { unsettled: [target].into(), ..health.clone() };
    start_changes(&mut directory, &unsettled_health);
    assert!(!directory.get_placement(group).unwrap().change.as_ref().unwrap().is_cancelled);
    run_changes(&mut directory, &health);
    let replicas = &directory.get_placement(group).unwrap().replicas;
    assert!(replicas.len() == 3 && health.unavailable.iter().all(|node| !replicas.contains(node)));
}

#[test]
fn a_change_is_cancelled_if_its_new_replica_lags() {
    let mut directory = create_filled_directory(6, 12);
    let mut health = kill_nodes(&mut directory, &[0]);
    start_changes(&mut directory, &health);
    let (group, placement) = directory.iter_changing_placements().find(|(it, _)| it.is_container()).unwrap();
    health.lagging.extend(placement.iter_added_nodes().map(|node| (group, node)));
    start_changes(&mut directory, &health);
    assert!(directory.get_placement(group).unwrap().change.as_ref().unwrap().is_cancelled);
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
fn nodes_are_balanced_by_bytes_and_no_container_moves_twice() {
    let mut directory = create_filled_directory(12, 240);
    let has_first_node = |placement: &Placement| placement.replicas.contains(&NodeId(0));
    let large_containers = directory.iter_placements().filter_map(|(group, placement)| match group {
        GroupId::Container(key) if has_first_node(placement) => {
            Some((key.container, compute_weight(22_000_000_000)))
        }
        _ => None,
    });
    let weights = large_containers.collect();
    directory.apply(DirectoryCommand::SetContainerWeights { table: TableId(0), weights }).unwrap();
    let initial = directory.clone();
    let (change_count, _) = run_changes(&mut directory, &NodeHealth::default());
    let weights: BTreeSet<_> = directory.iter_nodes().map(|node| node.load.container_weight).collect();
    assert!(weights.last().unwrap() * 100 <= weights.first().unwrap() * 111, "{weights:?}");
    assert_full_groups(&directory);
    let count_moves = |(group, placement): (GroupId, &Placement)| {
        placement
            .replicas
            .iter()
            .filter(|id| !initial.get_placement(group).unwrap().replicas.contains(id))
            .count()
    };
    let net_move_count: usize = directory.iter_placements().map(count_moves).sum();
    assert!(change_count * 10 <= net_move_count * 12, "{change_count} changes for {net_move_count} moves");
}

#[test]
fn logs_of_three_nodes_shrink_to_two_while_one_is_unresponsive_and_grow_when_it_returns() {
    let mut directory = create_filled_directory(3, 1);
    let list_sizes = |directory: &DirectoryState| {
        Vec::from_iter(directory.iter_placements().map(|(_, placement)| placement.list_holders().len()))
    };
    let unresponsive_nodes = BTreeSet::from([NodeId(2)]);
    let health = NodeHealth { unavailable: unresponsive_nodes.clone(), ..NodeHealth::default() };
    assert_eq!(directory.plan_changes(&NodeHealth { unsettled: unresponsive_nodes, ..health.clone() }), []);
    run_changes(&mut directory, &health);
    assert_eq!(list_sizes(&directory), [2, 2, 3]);

    let mut after_partition = directory.clone();
    run_changes(&mut after_partition, &NodeHealth::default());
    assert_eq!(list_sizes(&after_partition), [3, 3, 3]);
    join_node(&mut directory, 2, "2");
    assert_eq!(list_sizes(&directory), [3, 3, 3]);
    // The latest probe is from before that registration.
    run_changes(&mut directory, &NodeHealth { boot_nonces: [(NodeId(2), None)].into(), ..health });
    assert_eq!(list_sizes(&directory), [3, 3, 3]);
}

#[test]
fn an_absent_node_leaves_the_logs_of_a_cluster_of_any_size_and_keeps_its_containers() {
    for node_count in [4, 5, 6, 12] {
        let mut directory = create_filled_directory(node_count, 12);
        let node = directory.get_placement(GroupId::Directory).unwrap().replicas[0];
        let count_containers = |directory: &DirectoryState| {
            directory.iter_nodes().find(|it| it.info.id == node).unwrap().load.container_count
        };
        let container_count = count_containers(&directory);
        let health =
            NodeHealth { unavailable: [node].into(), absent: [node].into(), ..NodeHealth::default() };
        run_changes(&mut directory, &health);
        for (_, placement) in directory.iter_placements().filter(|(group, _)| !group.is_container()) {
            assert!(!placement.replicas.contains(&node));
            assert_eq!(placement.replicas.len(), (node_count as usize - 1).min(5));
        }
        assert_eq!(count_containers(&directory), container_count);

        run_changes(&mut directory, &NodeHealth::default());
        let replicas = &directory.get_placement(GroupId::Directory).unwrap().replicas;
        assert_eq!(replicas.len(), (node_count as usize).min(5));
    }
}

#[test]
fn a_change_of_rack_spreads_the_replicas_again() {
    let mut directory = create_filled_directory(12, 60);
    join_node(&mut directory, 0, "1");
    run_changes(&mut directory, &NodeHealth::default());
    assert_full_groups(&directory);
}

#[test]
fn a_lagging_replica_moves_and_the_other_replicas_of_its_node_stay() {
    let mut directory = create_filled_directory(6, 12);
    run_changes(&mut directory, &NodeHealth::default());
    let (group, placement) = directory.iter_placements().find(|(group, _)| group.is_container()).unwrap();
    let node = placement.replicas[1];
    let health = NodeHealth {
        lagging: [(group, node)].into(),
        full: [node].into(),
        // This keeps balancing out of the count.
        unsettled: (0..6).map(NodeId).collect(),
        ..NodeHealth::default()
    };
    assert_eq!(run_changes(&mut directory, &health).0, 1);
    assert!(!directory.get_placement(group).unwrap().replicas.contains(&node));
    assert_full_groups(&directory);
}

#[test]
fn a_stalled_disk_shrinks_only_the_logs_that_its_node_cannot_open() {
    let mut directory = create_filled_directory(3, 1);
    let table_log = GroupId::Table(TableId(0));
    let health = NodeHealth {
        unavailable: [NodeId(0)].into(),
        stalled: [(NodeId(0), [table_log].into())].into(),
        ..NodeHealth::default()
    };
    run_changes(&mut directory, &health);
    let count_replicas = |group| directory.get_placement(group).unwrap().replicas.len();
    assert_eq!([GroupId::Directory, table_log].map(count_replicas), [3, 2]);
}

#[test]
fn a_node_drains_while_another_is_dead() {
    for (node_count, dead_nodes) in [(5, &[1][..]), (5, &[0, 1]), (6, &[0, 1]), (6, &[0, 1, 2])] {
        for node in [NodeId(0), NodeId(1)] {
            let mut directory = create_directory(node_count);
            let health = kill_nodes(&mut directory, dead_nodes);
            run_changes(&mut directory, &health);
            directory.apply(DirectoryCommand::SetNodeState { node, state: NodeState::Draining }).unwrap();
            run_changes(&mut directory, &health);
            for (group, Placement { replicas, .. }) in directory.iter_placements() {
                let live_count = replicas.iter().filter(|id| !health.unavailable.contains(id)).count();
                let has_majority = live_count > replicas.len() / 2;
                assert!(
                    !has_majority || (!replicas.contains(&node) && live_count >= 3),
                    "{group} is on {replicas:?} of {node_count} nodes; {node} drains, and {dead_nodes:?} are dead"
                );
            }
        }
    }
}
