use std::collections::BTreeSet;

use restow_state::directory::{DirectoryCommand, DirectoryState, NodeInfo};
use restow_types::{ContainerId, ContainerKey, GroupId, NodeId, TableId};

use crate::fixtures::create_schema;

fn create_table(directory: &mut DirectoryState, name: &str, request_id: u128) {
    let (name, schema, options) = (name.to_owned(), create_schema(), Default::default());
    let command =
        DirectoryCommand::CreateTable { name, schema, options, request_id, unavailable_nodes: vec![] };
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
        .apply(DirectoryCommand::PlaceContainer { key, unavailable_nodes: unavailable_nodes.to_vec() })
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
fn an_unavailable_node_is_chosen_last_and_placement_is_idempotent() {
    assert!(!place_container(&mut create_directory(4), 0, &[NodeId(1)]).contains(&NodeId(1)));
    let mut directory = create_directory(3);
    let replicas = place_container(&mut directory, 0, &[NodeId(1)]);
    assert_eq!(replicas[2], NodeId(1));
    assert_eq!(place_container(&mut directory, 0, &[NodeId(0)]), replicas);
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
