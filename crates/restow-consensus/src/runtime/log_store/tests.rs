use std::fs;

use rand::{Rng, SeedableRng};
use restow_types::TableId;

use super::*;
use crate::storage::{Entry, LogHeader};
use crate::{Checkpoint, LogPosition, Membership};

const ENTRY_COUNT: u64 = 3;

#[test]
fn any_flipped_byte_leaves_a_log_that_opens_and_is_complete_or_marked_as_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = LogStore::open(directory.path()).unwrap();
    for last_index in 1..=ENTRY_COUNT {
        let write = GroupWrite {
            group_id: GroupId::Directory,
            header: LogHeader { term: 1, last_index, ..LogHeader::default() },
            entries: vec![Entry { term: 1, is_membership: false, data: "command".into() }],
            checkpoint: CheckpointChange::Keep,
        };
        store.write_groups(&[write]).unwrap();
    }
    let expected = store.load_group(GroupId::Directory).unwrap();
    drop(store);

    let path = directory.path().join("engine/0000000000000001.raftlog");
    let original = fs::read(&path).unwrap();
    for (offset, mask) in (0..original.len()).zip([1, 0x80, 0xff].into_iter().cycle()) {
        let mut bytes = original.clone();
        bytes[offset] ^= mask;
        fs::write(&path, bytes).unwrap();
        let store = LogStore::open(directory.path());
        let mut store = store.unwrap_or_else(|error| panic!("offset {offset}: {error}"));
        let stored = store.load_group(GroupId::Directory).unwrap();
        let is_complete = (stored.header, &stored.entries) == (expected.header, &expected.entries);
        assert!(is_complete || stored.header.is_corrupt, "offset {offset}");
    }
}

#[test]
fn a_record_that_does_not_decode_fails_the_opening_and_stays() {
    let region = get_region(GroupId::Directory);
    let keys = [
        (STORE_REGION, HEADER_KEY),
        (region, HEADER_KEY),
        (region, &get_entry_key(1)),
        (region, CHECKPOINT_KEY),
    ];
    for (region, key) in keys {
        for (value, expected_message) in [(&[0x80, 0, 4][..], "format version 4"), (&[0xff], "is not valid")]
        {
            let directory = tempfile::tempdir().unwrap();
            let mut store = LogStore::open(directory.path()).unwrap();
            let checkpoint = Checkpoint {
                position: LogPosition::default(),
                membership: Membership::default(),
                state: "state".into(),
            };
            let write = GroupWrite {
                group_id: GroupId::Directory,
                header: LogHeader { term: 1, last_index: 1, ..LogHeader::default() },
                entries: vec![Entry { term: 1, is_membership: false, data: "command".into() }],
                checkpoint: CheckpointChange::Store(checkpoint),
            };
            store.write_groups(&[write]).unwrap();
            let mut batch = LogBatch::default();
            batch.put(region, key.to_vec(), value.to_vec()).unwrap();
            store.engine.take().unwrap().write(&mut batch, true).unwrap();

            for _ in 0..2 {
                let error = LogStore::open(directory.path()).err().unwrap();
                assert_eq!(error.kind, restow_types::ErrorKind::InvalidInput);
                assert!(error.message.contains(expected_message), "{error}");
            }
            assert!(!directory.path().join("corrupt").exists());
        }
    }
}

const GROUP_COUNT: u32 = 6;

fn list_engine_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let mut paths = restow_test_files::list_files(&directory.join("engine"));
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths
}

/// Appends, truncates, compacts and removes groups, of which the later ones are seldom written.
fn write_randomly(store: &mut LogStore, groups: &mut [StoredGroup], random: &mut impl Rng) {
    let index = (0..GROUP_COUNT - 1).take_while(|_| random.random_bool(0.3)).count();
    let group_id = GroupId::Table(TableId(index as u32));
    let group = &mut groups[index];
    if index > 0 && random.random_bool(0.05) {
        *group = StoredGroup::default();
        return store.remove_group(group_id).unwrap();
    }
    let header = &mut group.header;
    header.term += 1;
    group.entries.truncate(group.entries.len().saturating_sub(random.random_range(0..2)));
    let compacted_count = group.entries.len().saturating_sub(random.random_range(2..8));
    group.entries.drain(..compacted_count);
    header.start.index += compacted_count as u64;
    let entry =
        Entry { term: header.term, is_membership: false, data: vec![random.random(); 128 << 10].into() };
    let entries = vec![entry; random.random_range(0..4)];
    group.entries.extend(entries.clone());
    header.last_index = header.start.index + group.entries.len() as u64;
    let position = LogPosition { term: header.term, index: 0 };
    let new = Checkpoint { position, state: "state".into(), ..Checkpoint::default() };
    let checkpoint = match random.random_range(0..3) {
        0 => CheckpointChange::Keep,
        1 => CheckpointChange::Store(group.checkpoint.insert(new).clone()),
        _ => group.checkpoint.take().map_or(CheckpointChange::Keep, |_| CheckpointChange::Delete),
    };
    store.write_groups(&[GroupWrite { group_id, header: *header, entries, checkpoint }]).unwrap();
    store.purge_obsolete_files();
}

/// Returns whether each group is as it was written.
fn compare_groups(store: &mut LogStore, groups: &[StoredGroup]) -> Vec<(bool, StoredGroup)> {
    let load_group = |(expected, index): (&StoredGroup, u32)| {
        let stored = store.load_group(GroupId::Table(TableId(index))).unwrap();
        let is_equal = (stored.header, &stored.entries, &stored.checkpoint)
            == (expected.header, &expected.entries, &expected.checkpoint);
        (is_equal, stored)
    };
    groups.iter().zip(0..).map(load_group).collect()
}

#[test]
fn purges_change_no_group_and_a_lost_end_of_the_rewrite_queue_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut groups = vec![StoredGroup::default(); GROUP_COUNT as usize];
    let mut stale_record_count = 0;
    for _ in 0..8 {
        let mut store = LogStore::open(directory.path()).unwrap();
        stale_record_count += store.stale_records.len();
        assert!(compare_groups(&mut store, &groups).iter().all(|(is_equal, _)| *is_equal));
        (0..400).for_each(|_| write_randomly(&mut store, &mut groups, &mut random));
    }
    assert!(stale_record_count > 0, "raft-engine brings back no deleted record");

    // Only the first group is written from here on, so the others end up in the rewrite queue.
    let mut store = LogStore::open(directory.path()).unwrap();
    let first_file = list_engine_files(directory.path(), "raftlog").pop().unwrap();
    while first_file.exists() {
        let group_id = GroupId::Directory;
        let header = LogHeader::default();
        let state = vec![0; 4 << 20].into();
        let checkpoint = Checkpoint { state, ..Checkpoint::default() };
        let checkpoint = CheckpointChange::Store(checkpoint);
        store.write_groups(&[GroupWrite { group_id, header, entries: Vec::new(), checkpoint }]).unwrap();
        store.purge_obsolete_files();
    }
    drop(store);
    let last_file = list_engine_files(directory.path(), "rewrite").pop().unwrap();
    File::options().write(true).open(&last_file).unwrap().set_len(100).unwrap();
    let mut store = LogStore::open(directory.path()).unwrap();
    assert!(compare_groups(&mut store, &groups).iter().all(|(_, stored)| stored.header.is_corrupt));
}

#[test]
fn a_file_whose_header_did_not_fit_on_the_disk_is_removed() {
    let directory = tempfile::tempdir().unwrap();
    LogStore::open(directory.path()).unwrap().write_groups(&[]).unwrap();
    let blank_file = directory.path().join("engine/0000000000000002.raftlog");
    fs::write(&blank_file, [0; 24]).unwrap();
    let store = LogStore::open(directory.path()).unwrap();
    assert!(store.header.write_count == 1 && store.header.corruption_write == 0 && !blank_file.exists());
}
