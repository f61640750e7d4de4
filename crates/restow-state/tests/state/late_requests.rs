//! A copy of a request has no effect, however late it arrives.

use restow_state::directory::{
    ClusterInventory, DirectoryCommand, DirectoryState, NameCommand, NodeState, RecoveryCommand, RequestId,
};
use restow_state::table::{GlobalIndexChange, PartitionTreeNode, TableCommand, TableState};
use restow_types::{
    ColumnId, ErrorKind, GlobalIndexDefinition, KeyAxis, NodeId, TableId, TableLayout, TableVersion,
};

use crate::directory::create_directory;
use crate::fixtures::create_schema;

fn create_request(directory: &DirectoryState, command: DirectoryCommand) -> DirectoryCommand {
    let base_count = directory.count_requests();
    DirectoryCommand::ApplyOnce {
        request_id: RequestId { nonce: base_count, base_count },
        command: Box::new(command),
    }
}

#[test]
fn request_that_is_older_than_every_recorded_outcome_has_no_effect() {
    let mut directory = create_directory(5);
    let set_state = |state| DirectoryCommand::SetNodeState { node: NodeId(0), state };
    let drain = create_request(&directory, set_state(NodeState::Draining));
    directory.apply(drain.clone()).unwrap();
    for index in 0..5000 {
        directory.apply(create_request(&directory, set_state(NodeState::Active))).unwrap();
        let expected = if index < 4095 { Ok(()) } else { Err(ErrorKind::OutcomeUnknown) };
        assert_eq!(directory.apply(drain.clone()).map_err(|error| error.kind), expected);
        assert_eq!(directory.count_active_nodes(), 5);
    }
}

#[test]
fn rename_whose_table_is_released_meanwhile_is_rejected_in_every_copy() {
    let mut directory = create_directory(3);
    let name = directory.get_table(TableId(0)).unwrap().name.clone();
    let rename = NameCommand::RenameTable { name, new_name: "other".to_owned(), change_id: 0 };
    let request = create_request(&directory, DirectoryCommand::ChangeName(rename));
    directory.apply(request.clone()).unwrap();
    directory.apply(DirectoryCommand::DropTable { table: TableId(0) }).unwrap();
    assert!(directory.apply(request).unwrap_err().message.contains("does not exist"));
}

#[test]
fn late_copies_change_neither_the_layout_nor_the_name_version() {
    let mut table = TableState::new(TableId(0), create_schema(), Default::default());
    let guard_command = |base_version, command| TableCommand::IfCurrent {
        base_version: TableVersion(base_version),
        command: Box::new(command),
    };
    let set_layout =
        |max_index_percent| TableCommand::SetLayout(TableLayout { max_index_percent, ..Default::default() });
    let first_commands = [guard_command(0, set_layout(10)), guard_command(1, TableCommand::InvalidateName)];
    for command in first_commands.iter().cloned().chain([guard_command(2, set_layout(20))]) {
        table.apply(command).unwrap();
    }
    let expected = table.clone();
    let outcomes = first_commands.map(|command| table.apply(command).map_err(|error| error.kind));
    assert_eq!(outcomes, [Err(ErrorKind::Conflict), Ok(TableVersion(2))]);
    assert_eq!(table, expected);
}

#[test]
fn change_of_global_indexes_conflicts_with_a_rename_unless_it_has_committed() {
    let mut table = TableState::new(TableId(0), create_schema(), Default::default());
    let guard_command =
        |base_version, command| TableCommand::IfCurrent { base_version, command: Box::new(command) };
    let change_indexes = |request_id, base_version, change| {
        let changes = vec![change];
        guard_command(
            base_version,
            TableCommand::ChangeGlobalIndexes {
                request_id,
                base_version,
                changes,
                sample_version: base_version,
            },
        )
    };
    let axes = vec![KeyAxis { column: ColumnId(1), is_hashed: true }];
    let definition = GlobalIndexDefinition { axes, columns: vec![ColumnId(1)], order: None };
    let tree = vec![PartitionTreeNode::Leaf(vec![NodeId(1)])];
    let creation = change_indexes(1, TableVersion(0), GlobalIndexChange::Create { definition, tree });
    let version = table.apply(creation.clone()).unwrap();
    let index = table.get_snapshot().global_indexes.indexes[0].id;
    let name_version = table.apply(guard_command(version, TableCommand::InvalidateName)).unwrap();

    assert_eq!(table.apply(creation), Ok(version));
    let outcome = table.apply(change_indexes(2, version, GlobalIndexChange::Drop { index }));
    assert_eq!(outcome.map_err(|error| error.kind), Err(ErrorKind::Conflict));
    table.apply(change_indexes(3, name_version, GlobalIndexChange::Drop { index })).unwrap();
}

/// Only a confirmed table keeps its name if a forced recovery of the directory loses its publication.
fn stage_table(directory: &mut DirectoryState, name: &str) -> TableId {
    let creation = DirectoryCommand::CreateTable {
        name: name.to_owned(),
        schema: create_schema(),
        options: Default::default(),
        request_id: 1,
        unavailable_nodes: Vec::new(),
        lineage: Default::default(),
        absent_nodes: Vec::new(),
        is_staged: true,
    };
    directory.apply(creation).unwrap();
    *directory.get_staged_tables().first().unwrap()
}

#[test]
fn an_aborted_replacement_keeps_the_source_and_reports_a_conflict_to_every_copy() {
    let mut directory = create_directory(3);
    let source = TableId(0);
    let name = directory.get_table(source).unwrap().name.clone();
    let table = stage_table(&mut directory, &name);
    let create_replacement = |directory: &DirectoryState, source| {
        let command = NameCommand::ReplaceSource {
            table,
            name: name.clone(),
            source,
            contents_hash: Default::default(),
            change_id: directory.count_requests(),
        };
        create_request(directory, DirectoryCommand::ChangeName(command))
    };
    let other_source = create_replacement(&directory, TableId(7));
    assert_eq!(directory.apply(other_source).unwrap_err().kind, ErrorKind::Conflict);

    let change_id = directory.count_requests();
    let replacement = create_replacement(&directory, source);
    directory.apply(replacement.clone()).unwrap();
    let create_abort =
        |change_id| DirectoryCommand::ChangeName(NameCommand::AbortReplacement { source, change_id });
    directory.apply(create_abort(change_id + 1)).unwrap();
    assert!(directory.is_name_changing(&name));
    directory.apply(create_abort(change_id)).unwrap();
    assert_eq!(directory.apply(replacement).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(directory.find_table(&name).unwrap().id, source);
    assert!(!directory.is_name_changing(&name) && directory.check_not_discarded(table).is_err());
}

#[test]
fn replacement_is_confirmed_without_a_second_request() {
    let mut directory = create_directory(3);
    let name = directory.get_table(TableId(0)).unwrap().name.clone();
    let table = stage_table(&mut directory, &name);
    assert!(!directory.is_table_confirmed(table));
    let publication = NameCommand::PublishTable { table, name: name.clone(), replaces: true };
    directory.apply(create_request(&directory, DirectoryCommand::ChangeName(publication))).unwrap();
    directory.apply(DirectoryCommand::DropTable { table: TableId(0) }).unwrap();
    assert_eq!(directory.find_table(&name).unwrap().id, table);
    assert!(directory.is_table_confirmed(table));
}

#[test]
fn forced_recovery_does_not_repeat_a_rename_that_the_nodes_know_to_be_finished() {
    let mut directory = create_directory(3);
    let table = TableId(0);
    let begin_rename = |directory: &mut DirectoryState, new_name: &str, change_id| {
        let name = directory.get_table(table).unwrap().name.clone();
        let rename = NameCommand::RenameTable { name, new_name: new_name.to_owned(), change_id };
        directory.apply(DirectoryCommand::ChangeName(rename)).unwrap();
    };
    let finish_rename =
        |change_id| DirectoryCommand::ChangeName(NameCommand::FinishRename { table, change_id });
    begin_rename(&mut directory, "second", 1);
    let stale_directory = directory.clone();
    directory.apply(finish_rename(1)).unwrap();
    begin_rename(&mut directory, "third", 2);
    directory.apply(finish_rename(2)).unwrap();

    for (known_state, expected_name) in [(&stale_directory, "second"), (&directory, "third")] {
        let renames = known_state.get_renames().clone();
        let inventory = ClusterInventory { survivors: vec![NodeId(0)], renames, ..Default::default() };
        let mut recovered = stale_directory.clone();
        recovered
            .apply(DirectoryCommand::Recover(RecoveryCommand::AdoptInventory(Box::new(inventory))))
            .unwrap();
        recovered.apply(finish_rename(1)).unwrap();
        assert_eq!(recovered.get_table(table).unwrap().name, expected_name);
    }
}
