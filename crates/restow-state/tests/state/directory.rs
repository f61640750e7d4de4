use std::collections::BTreeSet;

use restow_state::directory::{
    Announcer, AssignmentCursor, ClusterInventory, DirectoryCommand, DirectoryState, NodeHealth, NodeInfo,
    RecoveryCommand, find_placement_group,
};
use restow_state::table::{Publication, TableCommand, TableOptions, TableState};
use restow_types::{
    ContainerId, ContainerKey, ContainerVersion, GroupId, LogPosition, NodeId, TableId, deserialize_record,
    serialize_record,
};

use crate::fixtures::create_schema;

fn create_table(directory: &mut DirectoryState, name: &str, request_id: u128) {
    let name = name.to_owned();
    let schema = create_schema();
    let options = Default::default();
    let command = DirectoryCommand::CreateTable {
        absent_nodes: Vec::new(),
        is_staged: false,
        lineage: Default::default(),
        name,
        schema,
        options,
        request_id,
        unavailable_nodes: vec![],
    };
    directory.apply(command).unwrap();
}

/// Returns a directory with one table. Node `i` is in rack `i % 3`.
pub fn create_directory(node_count: u32) -> DirectoryState {
    let mut directory = DirectoryState::new((0..node_count).map(|index| NodeInfo {
        id: NodeId(index),
        name: index.to_string(),
        address: String::new(),
        rack: Some((index % 3).to_string()),
    }));
    create_table(&mut directory, "trips", 1);
    directory
}

pub fn place_container(
    directory: &mut DirectoryState,
    container: u32,
    unavailable_nodes: &[NodeId],
) -> Vec<NodeId> {
    let key = ContainerKey { table: TableId(0), container: ContainerId(container) };
    directory
        .apply(DirectoryCommand::PlaceContainer {
            key,
            placement_group: Vec::new(),
            unavailable_nodes: unavailable_nodes.to_vec(),
            slow_nodes: Vec::new(),
            spreads_appends: false,
        })
        .unwrap();
    directory.get_placement(GroupId::Container(key)).unwrap().replicas.clone()
}

#[test]
fn replicas_are_balanced_and_on_distinct_racks() {
    let mut directory = create_directory(12);
    assert_eq!(directory.get_placement(GroupId::Table(TableId(0))).unwrap().replicas.len(), 5);
    for container in 0..100 {
        let replicas = place_container(&mut directory, container, &[]);
        assert_eq!(replicas.iter().map(|node| node.0 % 3).collect::<BTreeSet<_>>().len(), 3);
    }
    let counts: BTreeSet<_> = directory.iter_nodes().map(|node| node.load.container_count).collect();
    assert!(counts.last().unwrap() - counts.first().unwrap() <= 1, "{counts:?}");
}

#[test]
fn a_container_avoids_slow_nodes_unless_a_rack_has_no_other_and_then_does_not_start_there() {
    let mut directory = create_directory(9);
    let slow_nodes = Vec::from([0, 1, 4, 7].map(NodeId));
    for container in (0..20).map(ContainerId) {
        let key = ContainerKey { table: TableId(0), container };
        let command = DirectoryCommand::PlaceContainer {
            key,
            placement_group: [0, 1, 2].map(NodeId).into(),
            unavailable_nodes: Vec::new(),
            slow_nodes: slow_nodes.clone(),
            spreads_appends: false,
        };
        directory.apply(command).unwrap();
        let replicas = &directory.get_placement(GroupId::Container(key)).unwrap().replicas;
        assert_eq!(
            Vec::from_iter(replicas.iter().map(|node| slow_nodes.contains(node))),
            [false, false, true]
        );
        assert_eq!(replicas[2].0 % 3, 1);
    }
}

#[test]
fn a_node_that_is_no_longer_slow_does_not_take_the_appends_of_all_streams() {
    const NODE: NodeId = NodeId(17);
    let place_containers = |spreads_appends| {
        let mut directory = create_directory(120);
        let log_replicas = directory.get_placement(GroupId::Table(TableId(0))).unwrap().replicas.clone();
        let place_container = |container| {
            let key = ContainerKey { table: TableId(0), container: ContainerId(container) };
            let command = DirectoryCommand::PlaceContainer {
                key,
                placement_group: Vec::new(),
                unavailable_nodes: Vec::new(),
                slow_nodes: Vec::from_iter((container < 2400).then_some(NODE)),
                spreads_appends,
            };
            directory.apply(command).unwrap();
            directory.get_placement(GroupId::Container(key)).unwrap().replicas.clone()
        };
        let placements = Vec::from_iter((0..2464).map(place_container));
        let count_latest =
            |is_counted: fn(&&Vec<NodeId>) -> bool| placements[2400..].iter().filter(is_counted).count();
        let log_leader_count = placements.iter().filter(|it| log_replicas.contains(&it[0])).count();
        (count_latest(|it| it.contains(&NODE)), count_latest(|it| it[0] == NODE), log_leader_count)
    };
    let (replica_count, leader_count, log_leader_count) = place_containers(true);
    assert!((3..=4).contains(&replica_count) && leader_count <= 2, "{replica_count}, {leader_count}");
    assert_eq!(log_leader_count, 0);
    // The entries of storage format 3 still have their earlier effect.
    let (replica_count, leader_count, _) = place_containers(false);
    assert!(replica_count >= 55 && leader_count >= 15, "{replica_count}, {leader_count}");
}

#[test]
fn a_stream_stays_on_its_nodes_for_placement_groups_that_need_no_balancing() {
    const STREAM_COUNT: usize = 4;
    let mut directory = create_directory(30);
    let options = TableOptions { write_streams: STREAM_COUNT as u32, ..TableOptions::default() };
    let mut table = TableState::new(TableId(0), create_schema(), options);
    let mut node_sets = Vec::new();
    for container in (0..1200).map(ContainerId) {
        let key = ContainerKey { table: TableId(0), container };
        let placement_group = find_placement_group(&table, container);
        directory
            .apply(DirectoryCommand::PlaceContainer {
                key,
                placement_group,
                unavailable_nodes: Vec::new(),
                slow_nodes: Vec::new(),
                spreads_appends: true,
            })
            .unwrap();
        let replicas = directory.get_placement(GroupId::Container(key)).unwrap().replicas.clone();
        node_sets.push(BTreeSet::from_iter(replicas.clone()));
        table.apply(TableCommand::SetReplicas { container, replicas, placement_version: 0 }).unwrap();
        let publication =
            Publication { version: ContainerVersion(1), is_sealed: true, ..Publication::default() };
        table
            .apply(TableCommand::Publish {
                container,
                publication,
                position: LogPosition::default(),
                appends: Vec::new(),
            })
            .unwrap();
        assert_eq!(directory.plan_changes(&NodeHealth::default()), [], "after container {container}");
    }
    assert_eq!(node_sets[..10].iter().flatten().collect::<BTreeSet<_>>().len(), 30);
    let newest: Vec<_> = node_sets[900..].iter().step_by(STREAM_COUNT).collect();
    let group_count = newest.chunk_by(|left, right| left == right).count();
    assert!(
        (19..=23).contains(&group_count),
        "{group_count} placement groups of {} containers",
        newest.len()
    );
}

#[test]
fn an_unavailable_node_is_chosen_last_and_placement_is_idempotent() {
    assert!(!place_container(&mut create_directory(4), 0, &[NodeId(1)]).contains(&NodeId(1)));
    let mut directory = create_directory(3);
    let replicas = place_container(&mut directory, 0, &[NodeId(1)]);
    assert_eq!(replicas[2], NodeId(1));
    assert_eq!(place_container(&mut directory, 0, &[NodeId(0)]), replicas);
}

#[test]
fn a_container_in_one_rack_is_listed_while_another_rack_has_room() {
    let mut directory = create_directory(9);
    let other_nodes = Vec::from_iter((0..9).filter(|index| index % 3 != 0).map(NodeId));
    place_container(&mut directory, 0, &[]);
    place_container(&mut directory, 1, &other_nodes[1..]);
    place_container(&mut directory, 2, &other_nodes);
    let group = GroupId::Container(ContainerKey { table: TableId(0), container: ContainerId(2) });
    assert_eq!(directory.list_single_rack_containers(&NodeHealth::default()), [group]);
    let health = NodeHealth { full: BTreeSet::from_iter(other_nodes.clone()), ..NodeHealth::default() };
    assert_eq!(directory.list_single_rack_containers(&health), []);
    let health = NodeHealth { unavailable: health.full, ..NodeHealth::default() };
    assert_eq!(directory.list_single_rack_containers(&health), []);
    for node in other_nodes {
        directory.apply(DirectoryCommand::SetNodeLiveness { node, is_dead: true }).unwrap();
    }
    assert_eq!(directory.list_single_rack_containers(&NodeHealth::default()), []);
}

#[test]
fn a_table_name_is_reused_only_after_a_drop_and_its_id_never() {
    let mut directory = create_directory(3);
    create_table(&mut directory, "TRIPS", 2);
    assert_eq!(directory.find_table("Trips").unwrap().request_id, 1);
    directory.apply(DirectoryCommand::DropTable { table: TableId(0) }).unwrap();
    create_table(&mut directory, "trips", 3);
    directory.apply(DirectoryCommand::DropTable { table: TableId(0) }).unwrap();
    assert_eq!(directory.find_table("trips").unwrap().id, TableId(1));
}

#[test]
fn the_followers_share_the_announcements_of_a_large_cluster() {
    for (node_count, expected_counts) in [(30, vec![30]), (100, vec![25; 4])] {
        let mut directory = create_directory(node_count);
        for info in Vec::from_iter(directory.iter_nodes().map(|node| node.info.clone())) {
            directory.apply(DirectoryCommand::RegisterNode { info, boot_nonce: 1 }).unwrap();
        }
        let topology = directory.get_topology();
        let leader = topology.directory_replicas[1];
        let mut counts = std::collections::BTreeMap::new();
        for node in (0..node_count).map(NodeId) {
            *counts.entry(topology.choose_announcer(node, leader)).or_insert(0) += 1;
        }
        assert_eq!(counts.contains_key(&leader), node_count == 30);
        assert_eq!(Vec::from_iter(counts.into_values()), expected_counts);
    }
}

#[test]
fn a_placement_reaches_the_nodes_that_hold_the_container_and_its_release_every_node() {
    let mut directory = create_directory(30);
    let mut announcer = Announcer::default();
    announcer.take_assigned_nodes(&directory);
    announcer.take_broadcast(&directory);
    let mut replicas = place_container(&mut directory, 0, &[]);
    replicas.sort_unstable();
    assert_eq!(announcer.take_assigned_nodes(&directory), replicas);
    let cursor = directory.create_assignment_page(replicas[0], AssignmentCursor::default()).next_cursor;

    let key = ContainerKey { table: TableId(0), container: ContainerId(0) };
    directory.apply(DirectoryCommand::ReleaseContainer { key }).unwrap();
    assert_eq!(announcer.take_assigned_nodes(&directory), replicas);
    assert_eq!(announcer.take_broadcast(&directory), None);
    assert_eq!(directory.create_assignment_page(replicas[0], cursor).released_containers, [key]);
    for node in (0..30).map(NodeId) {
        let page = directory.create_assignment_page(node, AssignmentCursor::default());
        assert_eq!(page.released_containers, [key]);
    }
}

#[test]
fn a_recovery_keeps_a_table_with_a_random_id_apart_from_lost_ones() {
    let create_table = |directory: &mut DirectoryState, name: &str, min_id: Option<u32>| {
        let mut command = DirectoryCommand::CreateTable {
            name: name.to_owned(),
            schema: create_schema(),
            options: TableOptions::default(),
            request_id: 0,
            unavailable_nodes: Vec::new(),
            lineage: Default::default(),
            absent_nodes: Vec::new(),
            is_staged: false,
        };
        if let Some(min_id) = min_id.map(TableId) {
            command = DirectoryCommand::CreateTableWithId { min_id, command: Box::new(command) };
        }
        directory.apply(command).unwrap();
        directory.find_table(name).unwrap().clone()
    };
    let random_id = TableId::RANDOM_RANGE.start + 100;
    let mut directory = create_directory(3);
    let mut lost_directory = directory.clone();
    let table_count = directory.get_table_count() as u32;
    let lost_ids =
        [("dropped", None), ("lost", None), ("lower", Some(random_id - 9)), ("gone", Some(random_id + 9))];
    let lost_tables = lost_ids.map(|(name, id)| create_table(&mut lost_directory, name, id));
    assert_eq!(create_table(&mut directory, "new", Some(random_id)).id.0, random_id);
    assert_eq!(create_table(&mut directory, "next", Some(random_id)).id.0, random_id + 1);

    let inventory = ClusterInventory {
        survivors: vec![directory.iter_nodes().next().unwrap().info.id],
        table_count: table_count + 2,
        tables: lost_tables.iter().map(|table| (table.id, table.clone())).collect(),
        dropped_tables: [lost_tables[0].id, lost_tables[3].id].into(),
        ..ClusterInventory::default()
    };
    directory.apply(DirectoryCommand::Recover(RecoveryCommand::AdoptInventory(Box::new(inventory)))).unwrap();
    let directory: DirectoryState = deserialize_record(&serialize_record(&directory)).unwrap();
    let ids = ["dropped", "lost", "lower", "gone", "new", "next"]
        .map(|name| Some(directory.find_table(name)?.id.0));
    assert_eq!(
        ids,
        [None, Some(table_count + 1), Some(random_id - 9), None, Some(random_id), Some(random_id + 1)]
    );
    assert_eq!(directory.get_table_count() as u32, table_count + 6);
}
