//! Early seals, and a table log's recovery, on the state machines alone.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_state::container::{CommitId, CommitKind, ContainerCommand, ContainerState, Rejection};
use restow_state::table::{RecoveryStep, TableCommand, TableOptions, TableState};
use restow_types::{
    ContainerId, ContainerVersion, ErrorKind, Lineage, LogPosition, Result, TableId, TableVersion,
};

use crate::fixtures::*;

const ROW_LIMIT: u64 = 12;
const LINEAGE: Lineage = Lineage(7);

/// One write stream. The test decides when each container publishes.
struct Stream {
    table: TableState,
    containers: Vec<ContainerState>,
    upload_count: u64,
}

impl Stream {
    fn new() -> Self {
        let options = TableOptions { container_rows: ROW_LIMIT, ..TableOptions::default() };
        let table = TableState::new(TableId(0), create_schema(), options);
        Self { containers: vec![create_container(ROW_LIMIT)], table, upload_count: 0 }
    }

    fn open_containers(&mut self) {
        let entries = self.table.get_snapshot().containers.iter().skip(self.containers.len());
        self.containers.extend(entries.map(|entry| ContainerState::new(entry.definition)));
    }

    /// Commits one row, unless the table log has the id.
    fn append_row(&mut self, index: usize, id: u64) {
        let id = CommitId::for_append("", &id.to_string());
        if self.table.get_append_ids().find_recent_append(id).is_none() {
            self.upload_count += 1;
            let commit = create_commit(self.upload_count, CommitKind::Append, vec![describe_data(1)]);
            let commit = Box::new(restow_state::container::Commit { id, ..commit });
            let command =
                ContainerCommand::CommitAppend { commit, checked_version: ContainerVersion(0), source: None };
            assert!(matches!(self.containers[index].apply(TERM, command), Ok(_) | Err(Rejection::Sealed)));
        }
    }

    fn merge_blocks(&mut self, index: usize) {
        let container = &mut self.containers[index];
        let manifest = container.get_manifest(container.get_version()).unwrap();
        let removed_blocks = Vec::from_iter(manifest.iter_data_blocks().map(|(block, _)| block.id));
        self.upload_count += 1;
        let kind = describe_reorganization(manifest.version.0, &removed_blocks);
        let commit = create_commit(self.upload_count, kind, vec![describe_data(manifest.row_count)]);
        let commit = Box::new(restow_state::container::Commit { id: CommitId::FOR_MERGE, ..commit });
        container.apply(TERM, ContainerCommand::Commit(commit)).unwrap();
    }

    fn publish_container(&mut self, index: usize) -> Result<TableVersion> {
        let state = &mut self.containers[index];
        let container = ContainerId(index as u32);
        let result = self.table.apply(TableCommand::Publish {
            container,
            publication: state.get_publication(),
            position: LogPosition { term: TERM, index: self.upload_count },
            appends: state.list_unpublished_appends(ContainerVersion(0)),
        });
        if result.is_err() {
            let publication = self.table.get_container(container).unwrap().publication.clone();
            let published_manifest = state.get_manifest(publication.version).unwrap();
            state.apply(TERM, ContainerCommand::Seal(Box::new(publication.clone()))).unwrap();
            assert_eq!(state.get_publication(), publication);
            assert_eq!(state.get_manifest(state.get_version()).unwrap(), published_manifest);
        }
        self.open_containers();
        result
    }

    fn seal_early(&mut self, index: usize) -> Result<TableVersion> {
        let result = self.table.apply(TableCommand::SealEarly { container: ContainerId(index as u32) });
        self.open_containers();
        result
    }

    fn continue_recovery(&mut self, step: RecoveryStep) {
        self.table.apply(TableCommand::ContinueRecovery { lineage: LINEAGE, step }).unwrap();
    }

    /// Returns the row count of the first readable version after the log has returned to `old_table`.
    fn recover_table(&mut self, old_table: TableState) -> u64 {
        self.table = old_table;
        self.table.apply(TableCommand::StartRecovery { lineage: LINEAGE, lost_nodes: Vec::new() }).unwrap();
        let container_count = self.containers.len() as u32;
        while let Some(recovery) = self.table.get_recovery().cloned() {
            assert_eq!(self.table.check_recovered().unwrap_err().kind, ErrorKind::Unavailable);
            assert_eq!(self.seal_early(0).unwrap_err().kind, ErrorKind::Unavailable);
            self.continue_recovery(RecoveryStep::Finish { container_count });
            for container in recovery.pending_containers {
                self.publish_container(container.0 as usize).unwrap();
                self.continue_recovery(RecoveryStep::ConfirmContainer(container));
            }
        }
        self.table.get_snapshot().get_row_count()
    }
}

/// Appends go to any container, as those of clients with old snapshots do.
fn run_random_history(seed: u64) {
    let mut stream = Stream::new();
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut ids = BTreeSet::new();
    let mut sealed_row_counts = Vec::new();
    for _ in 0..200 {
        let last_index = stream.containers.len() - 1;
        let index = *[last_index, last_index.saturating_sub(1), 0].choose(&mut random).unwrap();
        match random.random_range(0..20) {
            0..12 => {
                let id = random.random_range(0..60);
                ids.insert(id);
                stream.append_row(index, id);
            }
            12..14 => stream.merge_blocks(index),
            14..19 => _ = stream.publish_container(index),
            _ => _ = stream.seal_early(index).unwrap(),
        }
        let entries = stream.table.get_snapshot().containers.iter().filter(|it| it.publication.is_sealed);
        let row_counts = Vec::from_iter(entries.map(|entry| entry.publication.statistics.row_count));
        assert!(row_counts.starts_with(&sealed_row_counts), "seed {seed}: a sealed container has changed");
        sealed_row_counts = row_counts;
    }
    for id in &ids {
        // The first publication can seal the container, or reveal its seal.
        for _ in 0..2 {
            let index = stream.containers.len() - 1;
            stream.append_row(index, *id);
            _ = stream.publish_container(index);
        }
    }
    for index in 0..stream.containers.len() {
        _ = stream.publish_container(index);
        stream.publish_container(index).unwrap();
    }
    let stored_row_count: u64 = stream.containers.iter().map(ContainerState::get_row_count).sum();
    let expected = ids.len() as u64;
    assert_eq!(
        (stream.table.get_snapshot().get_row_count(), stored_row_count),
        (expected, expected),
        "seed {seed}"
    );
}

#[test]
fn every_append_counts_once_and_no_sealed_container_grows() {
    (0..500).for_each(run_random_history);
}

#[test]
fn a_discarded_commit_causes_no_conflict_and_hides_none() {
    let mut stream = Stream::new();
    (0..2).for_each(|id| stream.append_row(0, id));
    let [indexed_block, other_block] = [1, 2].map(|sequence| get_block_id(sequence, 0));
    let commit = create_commit(100, describe_reorganization(2, &[]), vec![describe_index(&[indexed_block])]);
    stream.containers[0].apply(TERM, ContainerCommand::Commit(Box::new(commit))).unwrap();
    stream.append_row(0, 2);
    stream.publish_container(0).unwrap();
    stream.merge_blocks(0);
    stream.seal_early(0).unwrap();
    stream.publish_container(0).unwrap_err();
    let can_commit = |block, base_version| {
        stream.containers[0].check_reorganization([block], ContainerVersion(base_version)).is_ok()
    };
    assert!(can_commit(other_block, 2) && !can_commit(other_block, 1));
    assert!(can_commit(indexed_block, 3) && !can_commit(indexed_block, 2));
}

/// An outage can outlast the version retention, so no retained index shows when a block was last touched.
#[test]
fn a_discarded_commit_causes_no_conflict_and_hides_none_after_a_collection() {
    let mut stream = Stream::new();
    (0..2).for_each(|id| stream.append_row(0, id));
    let [indexed_block, other_block] = [1, 2].map(|sequence| get_block_id(sequence, 0));
    for commit in [
        create_commit(100, describe_reorganization(2, &[]), vec![describe_index(&[indexed_block])]),
        create_commit(101, describe_reorganization(3, &[get_block_id(100, 0)]), Vec::new()),
    ] {
        stream.containers[0].apply(TERM, ContainerCommand::Commit(Box::new(commit))).unwrap();
    }
    stream.append_row(0, 2);
    stream.publish_container(0).unwrap();
    let discarded_index = describe_index(&[indexed_block, other_block]);
    let commit = create_commit(102, describe_reorganization(5, &[]), vec![discarded_index]);
    stream.containers[0].apply(TERM, ContainerCommand::Commit(Box::new(commit))).unwrap();
    stream.merge_blocks(0);
    let collection = ContainerCommand::Collect { oldest_readable_version: ContainerVersion(5) };
    stream.containers[0].apply(TERM, collection).unwrap();
    stream.seal_early(0).unwrap();
    stream.publish_container(0).unwrap_err();
    let check_block = |block, base_version| {
        stream.containers[0].check_reorganization([block], ContainerVersion(base_version))
    };
    check_block(other_block, 2).unwrap();
    check_block(other_block, 1).unwrap_err();
    check_block(indexed_block, 4).unwrap();
    check_block(indexed_block, 3).unwrap_err();
}

#[test]
fn a_recovered_table_log_has_no_version_until_it_has_the_rows_behind_every_lost_seal() {
    for knows_early_seal in [false, true] {
        let mut stream = Stream::new();
        let old_table = stream.table.clone();
        for id in 0..3 * ROW_LIMIT {
            let index = stream.containers.len() - 1;
            stream.append_row(index, id);
            stream.publish_container(index).unwrap();
            if id == ROW_LIMIT + 2 {
                stream.seal_early(index).unwrap();
                if knows_early_seal {
                    stream.publish_container(index).unwrap_err();
                }
            }
        }
        assert_eq!(stream.recover_table(old_table), 3 * ROW_LIMIT);
        assert_eq!(stream.table.get_snapshot().containers.count_entries(), stream.containers.len());
    }
}

#[test]
fn a_recovered_table_log_expires_what_the_directory_has_released() {
    let mut stream = Stream::new();
    stream.table.apply(TableCommand::StartRecovery { lineage: LINEAGE, lost_nodes: Vec::new() }).unwrap();
    stream.continue_recovery(RecoveryStep::ExpireContainer(ContainerId(0)));
    stream.continue_recovery(RecoveryStep::ConfirmContainer(ContainerId(1)));
    stream.continue_recovery(RecoveryStep::Finish { container_count: 2 });
    stream.table.check_recovered().unwrap();
    let entries = stream.table.get_snapshot().containers.iter();
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.definition.id)), [ContainerId(1)]);
}
