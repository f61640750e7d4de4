//! Publications name the blocks and the bounds of their new rows, for the row feed of global indexes.

use restow_state::container::{CommitKind, ContainerCommand, ContainerState};
use restow_state::table::{TableCommand, TableOptions, TableSnapshot, TableState};
use restow_types::{
    BlockContent, ColumnId, ColumnStatistics, ContainerId, ContainerVersion, ContentHash, LogPosition,
    RowIdSet, Statistics, TableId, TableVersion, Value,
};

use crate::fixtures::{
    TERM, create_commit, create_container, create_schema, describe_data, describe_reorganization,
    get_block_id,
};

const CONTAINER: ContainerId = ContainerId(0);

fn get_hash(sequence: u64) -> ContentHash {
    ContentHash::compute(&sequence.to_le_bytes())
}

/// Appends ten rows whose value is `sequence`.
fn append_block(container: &mut ContainerState, sequence: u64) {
    let mut commit = create_commit(sequence, CommitKind::Append, vec![describe_data(10)]);
    let block = &mut commit.added_blocks[0];
    block.fingerprint.hash = get_hash(sequence);
    let BlockContent::Data(data) = &mut block.content else { unreachable!() };
    let value = Some(Value::Int(sequence as i64));
    data.statistics.columns =
        vec![(ColumnId(1), ColumnStatistics { null_count: 0, min: value.clone(), max: value })].into();
    container.apply(TERM, ContainerCommand::Commit(Box::new(commit))).unwrap();
}

/// A new leader, which does not know the published version, passes 0 as `base_version`.
fn publish(table: &mut TableState, container: &ContainerState, base_version: u64) {
    let appends = container.list_unpublished_appends(ContainerVersion(base_version));
    let mut publication = container.get_publication();
    publication.appended_rows = Some(Box::new(container.describe_appended_rows(&appends)));
    let position = LogPosition { term: TERM, index: publication.version.0 };
    table.apply(TableCommand::Publish { container: CONTAINER, publication, position, appends }).unwrap();
}

fn list_blocks(snapshot: &TableSnapshot) -> Vec<(ContentHash, u64)> {
    let appends = Vec::from_iter(snapshot.recent_appends.iter());
    appends.iter().rev().flat_map(|it| &it.rows.blocks).map(|it| (it.hash, it.row_offsets.start)).collect()
}

fn create_table() -> TableState {
    TableState::new(TableId(0), create_schema(), TableOptions { write_streams: 1, ..TableOptions::default() })
}

#[test]
fn each_appended_block_is_named_once_across_merges_batched_publications_and_overlapping_deltas() {
    let mut table = create_table();
    let mut container = create_container(1000);
    let mut snapshot = table.get_snapshot().clone();
    append_block(&mut container, 0);
    publish(&mut table, &container, 0);
    let first_delta = table.get_snapshot().get_delta(TableVersion(0));
    append_block(&mut container, 1);
    append_block(&mut container, 2);
    let kind = describe_reorganization(3, &[get_block_id(1, 0), get_block_id(2, 0)]);
    let merge = create_commit(3, kind, vec![describe_data(20)]);
    container.apply(TERM, ContainerCommand::Commit(Box::new(merge))).unwrap();
    publish(&mut table, &container, 1);
    append_block(&mut container, 4);
    publish(&mut table, &container, 0);

    let expected = [(0, 0), (1, 10), (2, 20), (4, 30)].map(|(sequence, offset)| (get_hash(sequence), offset));
    assert_eq!(list_blocks(table.get_snapshot()), expected);
    snapshot.apply_delta(first_delta);
    snapshot.apply_delta(table.get_snapshot().get_delta(TableVersion(0)));
    assert_eq!(list_blocks(&snapshot), expected);
    assert_eq!(snapshot.containers[0].publication.appended_rows, None);
}

#[test]
fn late_rows_are_skipped_only_if_known_bounds_exclude_each_of_them() {
    let mut table = create_table();
    let mut container = create_container(1000);
    for sequence in 0..3 {
        append_block(&mut container, sequence);
        publish(&mut table, &container, sequence);
    }
    let may_match = |snapshot: &TableSnapshot, offsets, value| {
        let contains_value = |_, bounds: &Statistics| {
            let column = bounds.get_column(ColumnId(1)).unwrap();
            column.min <= Some(Value::Int(value)) && Some(Value::Int(value)) <= column.max
        };
        snapshot.may_match_rows(&RowIdSet::for_container(CONTAINER, offsets), contains_value)
    };
    let snapshot = table.get_snapshot();
    assert!(!may_match(snapshot, 10..30, 0));
    assert!(may_match(snapshot, 9..30, 0));
    assert!(may_match(snapshot, 10..30, 1));
    assert!(!may_match(snapshot, 0..30, 7));
    assert!(may_match(snapshot, 0..31, 7), "the last row follows this version");
    assert!(snapshot.may_match_rows(&RowIdSet::for_container(ContainerId(9), 0..1), |_, _| false));

    let without_appends = TableSnapshot { recent_appends: Default::default(), ..snapshot.clone() };
    assert!(may_match(&without_appends, 10..30, 0));
    assert!(!may_match(&without_appends, 10..30, 7));
}
