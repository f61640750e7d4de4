//! The table log's rules for deletions that a forced recovery loses, and for deleted values that outlast their rows.

use restow_state::table::{
    DeletionSummary, Publication, PurgeStep, RecoveryCommand, RecoveryStep, RepetitionStep, TableCommand,
    TableInventory, TableOptions, TableState,
};
use restow_types::{
    ColumnId, ColumnStatistics, ContainerId, ContainerVersion, ContentHash, Lineage, LogPosition, RowIdSet,
    TableId, Value,
};

use crate::fixtures::create_schema;

const CONTAINER: ContainerId = ContainerId(0);
const TERM: u64 = 1;

/// Version 2 deletes a row of the container itself.
fn create_publication(version: u64) -> Publication {
    let mut publication = Publication {
        version: ContainerVersion(version),
        manifest_hash: ContentHash::compute(&version.to_le_bytes()),
        deletions: (version >= 2).then(|| {
            Box::new(DeletionSummary {
                version: ContainerVersion(2),
                targets: RowIdSet::for_containers([CONTAINER]),
            })
        }),
        ..Publication::default()
    };
    publication.statistics.row_count = 10;
    let bounds =
        ColumnStatistics { min: Some(Value::Int(1)), max: Some(Value::Int(9)), ..Default::default() };
    publication.statistics.columns = [(ColumnId(1), bounds)].into_iter().collect();
    publication
}

fn create_table() -> TableState {
    let mut table = TableState::new(TableId(0), create_schema(), TableOptions::default());
    table.apply(TableCommand::EnableChanges).unwrap();
    let publication = create_publication(3);
    let position = LogPosition { term: TERM, index: 3 };
    table
        .apply(TableCommand::Publish { container: CONTAINER, publication, position, appends: Vec::new() })
        .unwrap();
    table
}

fn rewind_container(table: &mut TableState, version: u64, lineage: Lineage) {
    let fence_term = table.get_witness_record(CONTAINER).unwrap().fence_term;
    let publication = create_publication(version);
    table.apply(TableCommand::Rewind { container: CONTAINER, publication, fence_term, lineage }).unwrap();
}

fn apply_recovery_command(table: &mut TableState, command: RecoveryCommand) {
    table.apply(TableCommand::Recover(command)).unwrap();
}

#[test]
fn each_command_that_can_lose_a_deletion_sets_the_fence() {
    let lineage = Lineage(7);
    for (version, is_lost) in [(2, false), (1, true)] {
        let mut table = create_table();
        rewind_container(&mut table, version, lineage);
        assert_eq!(table.check_readable().is_err(), is_lost);
    }
    let mut table = create_table();
    apply_recovery_command(&mut table, RecoveryCommand::DiscardContainer { container: CONTAINER, lineage });
    assert!(table.has_deletion_fence());
    for has_cached_deletions in [false, true] {
        let mut table = TableState::new(TableId(0), create_schema(), TableOptions::default());
        let inventory = TableInventory { has_cached_deletions, ..TableInventory::default() };
        apply_recovery_command(&mut table, RecoveryCommand::Start { lineage, inventory });
        assert_eq!(table.has_deletion_fence(), has_cached_deletions);
        assert_eq!(table.get_change_count().is_some(), has_cached_deletions);
    }
}

/// The log knows an unplaced container 0, of which the nodes and the directory have no trace.
#[test]
fn a_forced_log_opens_no_container_that_cached_deletions_can_name() {
    for (write_streams, container_count) in [(0, 1), (0, 4), (1, 1), (1, 4), (3, 3), (3, 7)] {
        let options = TableOptions { write_streams, ..TableOptions::default() };
        let mut table = TableState::new(TableId(0), create_schema(), options);
        let inventory = TableInventory { container_count, has_cached_deletions: true, ..Default::default() };
        apply_recovery_command(&mut table, RecoveryCommand::Start { lineage: Lineage(7), inventory });
        let steps = table.get_recovery().unwrap().pending_containers.clone().into_iter();
        for step in steps.map(RecoveryStep::ConfirmContainer).chain([RecoveryStep::CompleteAndSeal]) {
            table.apply(TableCommand::ContinueRecovery { lineage: Lineage(7), step }).unwrap();
        }
        let ids = Vec::from_iter(table.get_snapshot().iter_open_containers().map(|it| it.definition.id.0));
        assert_eq!(ids.len(), write_streams.max(1) as usize, "{ids:?}");
        assert!(ids.iter().all(|id| *id >= container_count), "{ids:?} with {container_count} containers");
    }
}

#[test]
fn only_a_repetition_that_has_seen_the_latest_loss_removes_the_fence() {
    let mut table = create_table();
    let apply_step =
        |table: &mut _, step| apply_recovery_command(table, RecoveryCommand::RepeatDeletions(step));
    rewind_container(&mut table, 1, Lineage(7));
    apply_step(&mut table, RepetitionStep::Start { row_count: 5 });
    rewind_container(&mut table, 0, Lineage(8));
    apply_step(&mut table, RepetitionStep::Finish { lineage: Lineage(7) });
    assert!(!table.is_readable());

    apply_step(&mut table, RepetitionStep::Start { row_count: 2 });
    let fenced_version = table.get_snapshot().version;
    for _ in 0..2 {
        apply_step(&mut table, RepetitionStep::Finish { lineage: Lineage(8) });
        assert!(table.is_readable() && table.get_snapshot().expiry_version > fenced_version);
        assert_eq!(table.get_repeated_row_count(), 5);
    }
}

#[test]
fn an_expiry_of_deleted_rows_needs_a_purge_unless_one_has_finished_with_them() {
    let run_purge = |table: &mut TableState| {
        table.apply(TableCommand::Purge(PurgeStep::Start)).unwrap();
        let version = table.get_snapshot().purge.unwrap().version;
        table.apply(TableCommand::Purge(PurgeStep::Finish(version))).unwrap();
    };
    for is_purged in [false, true] {
        let mut table = create_table();
        if is_purged {
            run_purge(&mut table);
        }
        apply_recovery_command(&mut table, RecoveryCommand::ExpireContainer(CONTAINER));
        assert_eq!(table.has_expired_deleted_rows(), !is_purged);
        assert_eq!(table.find_due_purge_step(0), (!is_purged).then_some(PurgeStep::Plan));
        run_purge(&mut table);
        assert!(!table.has_expired_deleted_rows() && table.find_due_purge_step(0).is_none());
    }
}

#[test]
fn a_late_publication_loses_its_bounds_only_if_no_later_state_can_accept_it() {
    let mut table = create_table();
    table.apply(TableCommand::Purge(PurgeStep::Start)).unwrap();
    let keeps_bounds = |table: &TableState, version, term| {
        let mut publication = create_publication(version);
        table.remove_obsolete_bounds(CONTAINER, &mut publication, term);
        publication.statistics.get_column(ColumnId(1)).is_some()
    };
    assert!(!keeps_bounds(&table, 2, TERM));
    assert!(keeps_bounds(&table, 3, TERM) && keeps_bounds(&table, 4, TERM));
    // This leader can follow a rewind that the log's leader has yet to apply.
    assert!(keeps_bounds(&table, 2, TERM + 1));
    apply_recovery_command(&mut table, RecoveryCommand::ExpireContainer(CONTAINER));
    assert!(!keeps_bounds(&table, 3, TERM + 1));
}
