//! Replicas hold checkpoints at different entries, so they agree only if replaying the released entries gives exactly
//! the state that a released checkpoint converts to. That includes every manifest hash.

use std::collections::BTreeSet;
use std::fmt::Debug;

use restow_consensus::{Checkpoint, StoredGroup, read_stored_groups};
use restow_format::ContainerFile;
use restow_state::container::{ContainerCommand, ContainerState};
use restow_state::directory::{DirectoryCommand, DirectoryState, NodeInfo};
use restow_state::table::{TableCommand, TableState};
use restow_types::{ContainerId, ContainerKey, GroupId, Record, TableId, deserialize_record};

use super::*;

#[derive(Default)]
struct Coverage {
    /// The variants of the replayed commands.
    variants: BTreeSet<u8>,
    compared_checkpoint_count: usize,
    compacted_log_count: usize,
}

impl Coverage {
    /// Applies the whole log to `state`, and compares it with `checkpoint` on the way.
    fn replay_log<S: Record + PartialEq + Debug, C: Record, Outcome>(
        &mut self,
        mut state: S,
        log: &StoredGroup,
        checkpoint: Option<&Checkpoint>,
        apply: impl Fn(&mut S, u64, C) -> Outcome,
    ) -> S {
        let mut entries = log.entries.iter().zip(log.header.start.index + 1..).peekable();
        if log.header.start.index > 0 {
            // A compacted log continues from its checkpoint.
            self.compacted_log_count += 1;
            let checkpoint = checkpoint.unwrap();
            state = deserialize_record(&checkpoint.state).unwrap();
            while entries.next_if(|(_, index)| *index <= checkpoint.position.index).is_some() {}
        }
        for (entry, index) in entries {
            if !entry.is_membership && !entry.data.is_empty() {
                // From format 2 on, a marker and a version precede the variant.
                self.variants.insert(entry.data[if entry.data[0] == 0x80 { 3 } else { 0 }]);
                apply(&mut state, entry.term, deserialize_record(&entry.data).unwrap());
            }
            if let Some(checkpoint) = checkpoint.filter(|checkpoint| checkpoint.position.index == index) {
                assert_eq!(state, deserialize_record(&checkpoint.state).unwrap());
                self.compared_checkpoint_count += 1;
            }
        }
        state
    }
}

#[test]
fn logs_of_format_1_replay_to_their_checkpoints() {
    // The last test has the three missing variants.
    let expected_variants = [vec![0, 1, 2, 3, 4, 5, 6, 8, 9], Vec::from_iter(0..9), vec![0, 1, 2, 4, 5, 6]];
    let compacted_log_count = assert_logs_replay(&Fixture::extract(1), expected_variants);
    assert_eq!(compacted_log_count, 0, "the fixture's logs are not compacted");
}

#[test]
fn logs_of_format_2_replay_to_their_checkpoints() {
    let expected_variants = [
        vec![0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 11, 12],
        vec![1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 14, 15, 16, 17, 18],
        vec![0, 1, 2, 4, 5, 7, 8, 10],
    ];
    assert_logs_replay(&Fixture::extract(2), expected_variants);
}

#[test]
fn logs_of_format_3_replay_to_their_checkpoints() {
    let expected_variants = [
        vec![1, 3, 4, 6, 8, 9, 10, 12, 13, 14],
        vec![1, 2, 3, 6, 7, 9, 12, 14, 16, 17, 19, 20, 21],
        vec![0, 1, 2, 4, 5, 7, 10, 14],
    ];
    assert_logs_replay(&Fixture::extract(3), expected_variants);
}

/// `expected_variants` has the commands of the directory, the table logs and the containers. Returns the number of
/// compacted logs, whose replay starts at their checkpoint.
fn assert_logs_replay(fixture: &Fixture, expected_variants: [Vec<u8>; 3]) -> usize {
    let config = fixture.read_config();
    let [mut directories, mut tables, mut containers] = std::array::from_fn(|_| Coverage::default());
    for node in &config.cluster.nodes {
        let path = fixture.get_path("cluster").join(&node.name);
        // From format 3 on, ids can be random. A second opening of the logs could find them locked by a forked process.
        let record_names =
            std::fs::read_dir(path.join("replicas")).unwrap().map(|entry| entry.unwrap().file_name());
        let recorded_ids = record_names.filter_map(|name| name.to_str()?.split('-').nth(1)?.parse().ok());
        let table_ids = BTreeSet::from_iter((0..12).chain(recorded_ids).map(TableId));
        let mut groups = vec![GroupId::Directory];
        for &table in &table_ids {
            groups.push(GroupId::Table(table));
            groups.extend(
                (0..8).map(|id| GroupId::Container(ContainerKey { table, container: ContainerId(id) })),
            );
        }
        let logs = read_stored_groups(&path.join("raft"), &groups).unwrap();
        let read_log = |group| logs[groups.iter().position(|candidate| *candidate == group).unwrap()].clone();
        let founders = config.cluster.iter_founders().cloned().map(|founder| NodeInfo {
            id: founder.id,
            name: founder.name,
            address: founder.address,
            rack: founder.rack,
        });
        let log = read_log(GroupId::Directory);
        let directory = directories.replay_log(
            DirectoryState::new(founders),
            &log,
            log.checkpoint.as_ref(),
            |state, _, command| state.apply(command),
        );

        for entry in table_ids.iter().filter_map(|id| directory.get_table(*id)) {
            let log = read_log(GroupId::Table(entry.id));
            let state = TableState::new(entry.id, entry.initial_schema.clone(), entry.options)
                .with_lineage(entry.initial_lineage);
            let table = tables
                .replay_log(state, &log, log.checkpoint.as_ref(), |state, _, command| state.apply(command));

            for definition in table.get_snapshot().containers.iter().map(|container| container.definition) {
                let file_path = path.join(format!("containers/{}-{}.restow", entry.id, definition.id));
                let Ok(file) = ContainerFile::open_read_only(&file_path) else { continue };
                let bytes = file.read_checkpoint().unwrap();
                let checkpoint = (!bytes.is_empty()).then(|| deserialize_record(&bytes).unwrap());
                let log = read_log(GroupId::Container(table.get_snapshot().get_container_key(definition.id)));
                containers.replay_log(
                    ContainerState::new(definition),
                    &log,
                    checkpoint.as_ref(),
                    |state, term, command| state.apply(term, command),
                );
            }
        }
    }
    let coverages = [directories, tables, containers];
    assert_eq!(
        coverages.each_ref().map(|coverage| Vec::from_iter(coverage.variants.clone())),
        expected_variants
    );
    for coverage in &coverages {
        assert!(coverage.compared_checkpoint_count >= config.cluster.nodes.len());
    }
    coverages.iter().map(|coverage| coverage.compacted_log_count).sum()
}

#[test]
fn released_commands_of_dropped_tables_and_of_old_or_large_containers_decode() {
    assert_eq!(deserialize_record(&[9]), Ok(TableCommand::Drop));
    let expected =
        DirectoryCommand::SetContainerWeights { table: TableId(2), weights: vec![(ContainerId(3), 4)] };
    assert_eq!(deserialize_record(&[7, 2, 1, 3, 4]), Ok(expected));
    assert_eq!(deserialize_record(&[3, 0xac, 0x02]), Ok(ContainerCommand::AdvanceClock { clock_ms: 300 }));
}
