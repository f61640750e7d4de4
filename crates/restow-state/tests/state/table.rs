use restow_state::table::{
    Publication, SchemaChange, TableCommand, TableCut, TableOptions, TableState, WitnessUpdate,
};
use restow_types::{
    ColumnType, ContainerId, ContainerVersion, ContentHash, ErrorKind, LogPosition, Result, Statistics,
    TableId, TableVersion,
};

use crate::fixtures::create_schema;

fn create_table(write_streams: u32) -> TableState {
    TableState::new(
        TableId(0),
        create_schema(),
        TableOptions { write_streams, container_rows: 100, ..TableOptions::default() },
    )
}

fn get_cut(table: &TableState, version: TableVersion) -> Result<TableCut> {
    table.get_history().get_cut(table.get_snapshot(), version, &|_| unreachable!("the table has no segment"))
}

fn publish_rows(
    table: &mut TableState,
    container: u32,
    version: u64,
    row_count: u64,
) -> Result<TableVersion> {
    let publication = Publication {
        version: ContainerVersion(version),
        manifest_hash: ContentHash::compute(&row_count.to_le_bytes()),
        statistics: Statistics { row_count, columns: Default::default() },
        is_sealed: row_count >= 100,
        ..Publication::default()
    };
    let position = LogPosition { term: 1, index: version };
    table.apply(TableCommand::Publish {
        container: ContainerId(container),
        publication,
        position,
        appends: Vec::new(),
    })
}

#[test]
fn a_fence_rejects_every_publication_of_an_earlier_term_and_makes_no_version() {
    let mut table = create_table(2);
    let version = publish_rows(&mut table, 0, 3, 30).unwrap();
    let fence = TableCommand::Witness { container: ContainerId(0), update: WitnessUpdate::FenceTerms };
    assert_eq!(table.apply(fence), Ok(version));
    for container_version in [2, 3, 4] {
        assert_eq!(
            publish_rows(&mut table, 0, container_version, 30).unwrap_err().kind,
            ErrorKind::Unavailable
        );
    }
    assert_eq!(
        table.get_witness_record(ContainerId(0)).unwrap().published,
        LogPosition { term: 1, index: 3 }
    );
    publish_rows(&mut table, 1, 1, 10).unwrap();
}

#[test]
fn a_late_publication_has_no_effect_and_the_history_has_the_version_that_included_it() {
    let mut table = create_table(1);
    let first = publish_rows(&mut table, 0, 3, 30).unwrap();
    let second = publish_rows(&mut table, 0, 5, 50).unwrap();
    assert_eq!(publish_rows(&mut table, 0, 2, 20), Ok(second));
    for (version, expected) in [(2, Some(first)), (3, Some(first)), (4, Some(second)), (6, None)] {
        let history = table.get_history();
        let found =
            history.find_table_version(ContainerId(0), ContainerVersion(version), &|_| unreachable!());
        assert_eq!(found, Ok(expected));
    }
    assert_eq!(publish_rows(&mut table, 0, 4, 40), Ok(second));
    assert_eq!(table.get_snapshot().get_row_count(), 50);
    assert_eq!(publish_rows(&mut table, 0, 5, 51).unwrap_err().kind, ErrorKind::Corruption);
}

#[test]
fn a_seal_opens_one_successor_in_the_same_stream() {
    let mut table = create_table(2);
    let sealed = table.get_snapshot().route_append("key").unwrap().definition.id;
    publish_rows(&mut table, sealed.0, 1, 100).unwrap();
    publish_rows(&mut table, sealed.0, 2, 100).unwrap();
    let snapshot = table.get_snapshot();
    assert_eq!(snapshot.containers.count_entries(), 3);
    assert_eq!(snapshot.route_append("key").unwrap().definition.predecessor, Some(sealed));
}

#[test]
fn a_delta_from_any_version_gives_the_current_snapshot() {
    let mut table = create_table(2);
    let mut snapshots = vec![table.get_snapshot().clone()];
    for (container, version, row_count) in [(0, 1, 10), (1, 1, 100), (0, 2, 100), (3, 1, 5), (2, 1, 7)] {
        publish_rows(&mut table, container, version, row_count).unwrap();
        snapshots.push(table.get_snapshot().clone());
    }
    table
        .apply(TableCommand::Alter {
            change: SchemaChange::AddColumn {
                name: "y".into(),
                column_type: ColumnType::String,
                logical_type: None,
            },
            request_id: 1,
        })
        .unwrap();
    for mut snapshot in snapshots {
        let cut = get_cut(&table, snapshot.version).unwrap();
        assert_eq!(
            cut.containers.values().map(|position| position.row_count).sum::<u64>(),
            snapshot.get_row_count()
        );
        assert_eq!(cut.schema, snapshot.schema);
        snapshot.apply_delta(table.get_snapshot().get_delta(snapshot.version));
        assert_eq!(&snapshot, table.get_snapshot());
    }
    assert!(table.get_snapshot().get_delta(table.get_snapshot().version).containers.is_empty());
}

#[test]
fn rejected_commands_change_nothing() {
    let mut table = create_table(1);
    let original = table.clone();
    assert!(
        table
            .apply(TableCommand::Alter {
                change: SchemaChange::AddColumn {
                    name: "X".into(),
                    column_type: ColumnType::Date,
                    logical_type: None
                },
                request_id: 2
            })
            .is_err()
    );
    assert!(publish_rows(&mut table, 9, 1, 1).is_err());
    assert_eq!(get_cut(&table, TableVersion(1)).unwrap_err().kind, ErrorKind::InvalidInput);
    assert_eq!(table, original);
}

#[test]
fn a_retried_schema_change_applies_once() {
    let mut table = create_table(1);
    let rename = |name: &str, request_id| TableCommand::Alter {
        change: SchemaChange::RenameColumn { column: restow_types::ColumnId(1), name: name.into() },
        request_id,
    };
    let first = table.apply(rename("first", 1)).unwrap();
    table.apply(rename("second", 2)).unwrap();
    assert_eq!(table.apply(rename("first", 1)), Ok(first));
    assert_eq!(table.get_snapshot().schema.columns[0].name, "second");
}

#[test]
fn chunks_follow_the_changes_of_their_containers() {
    let mut table = create_table(200);
    let mut snapshot = table.get_snapshot().clone();
    for (container, row_count) in [(0, 10), (63, 100), (64, 20), (200, 30), (1, 40)] {
        publish_rows(&mut table, container, 1, row_count).unwrap();
        let delta = table.get_snapshot().get_delta(snapshot.version);
        assert_eq!(delta.containers.len(), if row_count == 100 { 2 } else { 1 });
        snapshot.apply_delta(delta);
        assert_eq!(&snapshot, table.get_snapshot());
        let chunks = snapshot.containers.iter_chunks();
        assert_eq!(
            chunks.map(|chunk| chunk.get_statistics().row_count).sum::<u64>(),
            snapshot.get_row_count()
        );
    }
}

#[test]
fn a_sealed_container_expires_only_after_a_whole_retention_on_the_tables_clock() {
    let mut table = create_table(1);
    let change = SchemaChange::SetRetention { retention_ms: Some(5000) };
    table.apply(TableCommand::Alter { change, request_id: 1 }).unwrap();
    let sealed_version = publish_rows(&mut table, 0, 1, 100).unwrap();
    publish_rows(&mut table, 1, 1, 30).unwrap();
    let mut follower = table.get_snapshot().clone();
    // The first interval began before the seal, and the third is a former leader's repeat of the second.
    for (start_ms, elapsed_ms, expected_rows) in
        [(0, 9000, 130), (9000, 4999, 130), (9000, 4999, 130), (13_999, 1, 30), (14_000, 9000, 30)]
    {
        table.apply(TableCommand::AdvanceClock { start_ms, elapsed_ms }).unwrap();
        assert_eq!(table.get_snapshot().get_row_count(), expected_rows);
    }
    follower.apply_delta(table.get_snapshot().get_delta(follower.version));
    assert_eq!(&follower, table.get_snapshot());
    assert_eq!(get_cut(&table, follower.version).unwrap().get_position(ContainerId(0)).row_count, 0);
    assert_eq!(publish_rows(&mut table, 0, 1, 100), Ok(sealed_version));
    assert_eq!(publish_rows(&mut table, 0, 2, 100).unwrap_err().kind, ErrorKind::InvalidInput);
    assert_eq!(&follower, table.get_snapshot());
}

/// The hash of a version stands for its whole history.
fn publish_descendant(
    table: &mut TableState,
    version: u64,
    hash: &str,
    base: Option<&str>,
) -> Result<TableVersion> {
    table.apply(TableCommand::PublishDescendant {
        container: ContainerId(0),
        publication: Publication {
            version: ContainerVersion(version),
            manifest_hash: ContentHash::compute(hash.as_bytes()),
            ..Publication::default()
        },
        base_hash: base.map(|base| ContentHash::compute(base.as_bytes())).unwrap_or_default(),
        position: LogPosition { term: 1, index: version },
        appends: Vec::new(),
    })
}

#[test]
fn a_publication_gets_its_own_table_version_or_is_rejected() {
    let mut table = create_table(1);
    let first = publish_descendant(&mut table, 2, "ab", None).unwrap();
    assert_eq!(publish_descendant(&mut table, 2, "ab", None), Ok(first));
    let second = publish_descendant(&mut table, 4, "abcd", Some("ab")).unwrap();
    assert!(second > first);
    let expected_table = table.clone();
    for (version, hash, base) in [(2, "ab", None), (3, "abc", Some("ab")), (3, "abc", Some("abcd"))] {
        let error = publish_descendant(&mut table, version, hash, base).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
    }
    assert_eq!(table, expected_table);
}

#[test]
fn a_publication_of_another_history_is_rejected_at_any_version() {
    let mut table = create_table(1);
    publish_descendant(&mut table, 3, "abc", None).unwrap();
    let expected_table = table.clone();
    for hash in ["ax", "axy", "axyz"] {
        for base in [None, Some("a"), Some("axy"), Some(hash)] {
            publish_descendant(&mut table, hash.len() as u64, hash, base).unwrap_err();
        }
    }
    assert_eq!(table, expected_table);
}
