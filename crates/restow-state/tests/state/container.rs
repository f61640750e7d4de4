use restow_state::container::{
    COMMIT_ID_RETENTION_MS, Commit, CommitKind, CommitReceipt, ContainerCommand, ContainerState, Rejection,
};
use restow_types::{BlockId, ContainerVersion, ErrorKind};

use crate::fixtures::*;

fn apply_commit(state: &mut ContainerState, commit: Commit) -> Result<CommitReceipt, Rejection> {
    state.apply(TERM, ContainerCommand::Commit(Box::new(commit))).map(Option::unwrap)
}

fn create_append(sequence: u64, row_count: u64) -> Commit {
    create_commit(sequence, CommitKind::Append, vec![describe_data(row_count)])
}

/// Returns a container at version 1, with two blocks of 10 rows.
fn create_loaded_container() -> (ContainerState, BlockId, BlockId) {
    let mut state = create_container(100);
    apply_commit(&mut state, create_commit(0, CommitKind::Append, vec![describe_data(10); 2])).unwrap();
    (state, get_block_id(0, 0), get_block_id(0, 1))
}

fn create_rewrite(sequence: u64, base_version: u64, block: BlockId) -> Commit {
    create_commit(sequence, describe_reorganization(base_version, &[block]), vec![describe_data(10)])
}

fn list_blocks(state: &ContainerState, version: u64) -> Vec<BlockId> {
    state.get_manifest(ContainerVersion(version)).unwrap().blocks.iter().map(|block| block.id).collect()
}

#[test]
fn appends_get_consecutive_row_offsets() {
    let (mut state, ..) = create_loaded_container();
    apply_commit(&mut state, create_append(1, 5)).unwrap();
    let manifest = state.get_manifest(ContainerVersion(2)).unwrap();
    let offsets: Vec<_> = manifest
        .iter_data_blocks()
        .map(|(_, data)| (data.row_offset_base, data.row_offsets.clone()))
        .collect();
    assert_eq!(offsets, [(0, 0..10), (10, 10..20), (20, 20..25)]);
    assert_eq!(state.get_manifest(ContainerVersion(1)).unwrap().row_count, 20);
}

#[test]
fn reorganizations_of_disjoint_blocks_both_commit() {
    let (mut state, first, second) = create_loaded_container();
    apply_commit(&mut state, create_rewrite(1, 1, first)).unwrap();
    apply_commit(&mut state, create_append(2, 5)).unwrap();
    apply_commit(&mut state, create_rewrite(3, 1, second)).unwrap();
    assert_eq!(list_blocks(&state, 4), [1, 2, 3].map(|sequence| get_block_id(sequence, 0)));
    assert_eq!(list_blocks(&state, 1), [first, second]);
}

#[test]
fn a_replaced_block_conflicts_even_with_a_refreshed_base_version() {
    let (mut state, first, _) = create_loaded_container();
    apply_commit(&mut state, create_rewrite(1, 1, first)).unwrap();
    let expected = Rejection::Conflict { blocks: vec![first], winning_version: Some(ContainerVersion(2)) };
    assert_eq!(apply_commit(&mut state, create_rewrite(2, 1, first)), Err(expected.clone()));
    assert_eq!(apply_commit(&mut state, create_rewrite(3, 2, first)), Err(expected));
    assert!(state.is_block_garbage(get_block_id(2, 0)));
}

#[test]
fn an_index_drop_is_rejected_even_after_the_block_that_a_conflicting_commit_replaced_is_collected() {
    let (mut state, first, second) = create_loaded_container();
    let index = create_commit(1, describe_reorganization(1, &[]), vec![describe_index(&[first, second])]);
    apply_commit(&mut state, index).unwrap();
    apply_commit(&mut state, create_rewrite(2, 2, first)).unwrap();
    let create_drop = |sequence, base_version| {
        create_commit(sequence, describe_reorganization(base_version, &[get_block_id(1, 0)]), Vec::new())
    };
    assert!(matches!(apply_commit(&mut state, create_drop(3, 2)), Err(Rejection::Conflict { .. })));
    state.apply(TERM, ContainerCommand::Collect { oldest_readable_version: ContainerVersion(3) }).unwrap();
    assert_eq!(apply_commit(&mut state, create_drop(4, 2)), Err(Rejection::BaseExpired(ContainerVersion(2))));
    apply_commit(&mut state, create_drop(5, 3)).unwrap();
}

#[test]
fn an_index_is_removed_with_its_last_covered_block() {
    let (mut state, first, second) = create_loaded_container();
    let index = create_commit(1, describe_reorganization(1, &[]), vec![describe_index(&[first, second])]);
    apply_commit(&mut state, index).unwrap();
    apply_commit(&mut state, create_rewrite(2, 2, first)).unwrap();
    assert!(list_blocks(&state, 3).contains(&get_block_id(1, 0)));
    apply_commit(&mut state, create_rewrite(3, 2, second)).unwrap();
    assert!(!list_blocks(&state, 4).contains(&get_block_id(1, 0)));
}

#[test]
fn dropping_an_index_touches_its_covered_blocks() {
    let (mut state, first, second) = create_loaded_container();
    let index = create_commit(1, describe_reorganization(1, &[]), vec![describe_index(&[first])]);
    apply_commit(&mut state, index).unwrap();
    let drop_index = create_commit(2, describe_reorganization(2, &[get_block_id(1, 0)]), Vec::new());
    apply_commit(&mut state, drop_index).unwrap();
    assert!(matches!(apply_commit(&mut state, create_rewrite(3, 2, first)), Err(Rejection::Conflict { .. })));
    apply_commit(&mut state, create_rewrite(4, 2, second)).unwrap();
}

#[test]
fn malformed_reorganizations_change_no_version() {
    let (mut state, first, second) = create_loaded_container();
    let mut foreign_block = create_rewrite(5, 1, first);
    foreign_block.added_blocks[0].id = second;
    for commit in [
        create_commit(1, describe_reorganization(1, &[first, first]), vec![describe_data(20)]),
        create_commit(2, describe_reorganization(1, &[first]), vec![describe_data(9)]),
        create_commit(
            3,
            describe_reorganization(1, &[first]),
            vec![describe_data(10), describe_index(&[first])],
        ),
        create_rewrite(4, 7, first),
        foreign_block,
        create_commit(6, CommitKind::Append, vec![describe_index(&[first])]),
    ] {
        let outcome = apply_commit(&mut state, commit.clone());
        assert!(matches!(outcome, Err(Rejection::Invalid(_))), "{commit:?} gave {outcome:?}");
    }
    assert_eq!(state.get_version(), ContainerVersion(1));
}

#[test]
fn an_upload_of_an_earlier_term_cannot_commit() {
    let mut state = create_container(100);
    let commit = create_append(0, 5);
    assert!(!state.is_block_garbage(get_block_id(0, 0)));
    let outcome = state.apply(TERM + 1, ContainerCommand::Commit(Box::new(commit.clone())));
    assert_eq!(outcome, Err(Rejection::UploadClosed(commit.upload)));
    state.apply(TERM + 1, ContainerCommand::FinalizeEarlierTerms).unwrap();
    assert!(state.is_block_garbage(get_block_id(0, 0)));
}

#[test]
fn collection_expires_versions_and_releases_their_blocks() {
    let (mut state, first, second) = create_loaded_container();
    apply_commit(&mut state, create_rewrite(1, 1, first)).unwrap();
    assert!(!state.is_block_garbage(first));
    state.apply(TERM, ContainerCommand::Collect { oldest_readable_version: ContainerVersion(9) }).unwrap();
    assert_eq!(state.get_manifest(ContainerVersion(1)).unwrap_err().kind, ErrorKind::VersionExpired);
    assert_eq!(list_blocks(&state, 2), [second, get_block_id(1, 0)]);
    assert!(state.is_block_garbage(first) && !state.is_block_garbage(second));
}

#[test]
fn an_append_commits_only_if_the_container_knows_every_id_since_its_check() {
    let mut state = create_container(100);
    let commit_append = |state: &mut ContainerState, commit, checked_version| {
        let commit = Box::new(commit);
        let checked_version = ContainerVersion(checked_version);
        state.apply(TERM, ContainerCommand::CommitAppend { commit, checked_version, source: None })
    };
    let (first, second) = (create_append(0, 5), create_append(1, 5));
    commit_append(&mut state, first.clone(), 0).unwrap();
    let receipt = commit_append(&mut state, second.clone(), 0).unwrap();
    assert_eq!(state.list_unpublished_appends(ContainerVersion(1))[0].get_receipt(0).ok(), receipt);

    state.apply(TERM, ContainerCommand::DiscardAppends { last_version: ContainerVersion(1) }).unwrap();
    assert_eq!(state.count_append_records(), 1);
    let retry = Commit { id: first.id, ..create_append(2, 5) };
    assert_eq!(commit_append(&mut state, retry, 0), Err(Rejection::IdCheckOutdated));
    assert_eq!(commit_append(&mut state, Commit { id: second.id, ..create_append(3, 5) }, 1), Ok(receipt));
    let other_contents = Commit { id: second.id, content_digest: 1, ..create_append(4, 5) };
    assert_eq!(commit_append(&mut state, other_contents, 1), Err(Rejection::IdReused));
    assert_eq!(state.get_row_count(), 10);
}

#[test]
fn commit_ids_expire_only_after_the_retention_period() {
    let mut state = create_container(100);
    let original = create_append(0, 1);
    apply_commit(&mut state, original.clone()).unwrap();
    apply_commit(&mut state, Commit { clock_ms: COMMIT_ID_RETENTION_MS, ..create_append(1, 1) }).unwrap();
    assert!(state.find_receipt(original.id, 0).unwrap().is_some());
    apply_commit(&mut state, Commit { clock_ms: COMMIT_ID_RETENTION_MS + 1, ..create_append(2, 1) }).unwrap();
    assert_eq!(state.find_receipt(original.id, 0), Ok(None));

    let clock_ms = 2 * COMMIT_ID_RETENTION_MS + 1;
    state.apply(TERM, ContainerCommand::AdvanceClock { clock_ms }).unwrap();
    assert!(state.has_commit_ids());
    state.apply(TERM, ContainerCommand::AdvanceClock { clock_ms: clock_ms + 1 }).unwrap();
    assert!(!state.has_commit_ids());
}

#[test]
fn an_append_whose_id_may_have_been_reused_is_below_every_inferred_seal() {
    const HOUR_MS: u64 = 3_600_000;
    let mut state = create_container(100);
    apply_commit(&mut state, create_append(0, 1)).unwrap();
    apply_commit(&mut state, Commit { clock_ms: 20 * HOUR_MS, ..create_append(1, 1) }).unwrap();
    let get_version = |hours| state.get_min_seal_version(std::time::Duration::from_millis(hours * HOUR_MS));
    assert_eq!(get_version(48), ContainerVersion(1));
    // Had it been published, a short retention would have collected its version.
    assert_eq!(get_version(1), ContainerVersion(0));
}

/// A recovery through the witness can lose the entry of the later term, and continue from a log that has the commit.
#[test]
fn a_block_is_not_garbage_while_another_log_can_still_commit_it() {
    let mut diverged = create_container(100);
    let mut survivor = create_container(100);
    diverged.apply(TERM + 1, ContainerCommand::CloseUploads(Vec::new())).unwrap();
    apply_commit(&mut survivor, create_append(0, 5)).unwrap();
    assert_eq!(list_blocks(&survivor, 1), [get_block_id(0, 0)]);
    assert!(!diverged.is_block_garbage(get_block_id(0, 0)));
}

/// A lagging follower needs this answer to accept the old entries, before which the new term commits nothing.
#[test]
fn a_collected_block_stays_garbage_in_a_term_that_is_not_published_yet() {
    let (mut state, first, _) = create_loaded_container();
    apply_commit(&mut state, create_rewrite(1, 1, first)).unwrap();
    state.apply(TERM, ContainerCommand::Collect { oldest_readable_version: ContainerVersion(2) }).unwrap();
    state.apply(TERM + 1, ContainerCommand::CloseUploads(Vec::new())).unwrap();
    assert!(state.is_block_garbage(first));
}

#[test]
fn split_commit_has_the_effect_of_the_whole_and_commits_no_part() {
    let commit = create_commit(0, CommitKind::Append, vec![describe_data(1); 60_000]);
    let whole = ContainerCommand::Commit(Box::new(commit));
    let (stages, last) = whole.clone().split_commit();
    assert!(stages.len() > 1);
    assert_eq!(last.list_added_blocks(), whole.list_added_blocks());
    let apply_commands = |stages: &[ContainerCommand], last_term, last: &ContainerCommand| {
        let mut state = create_container(u64::MAX);
        stages.iter().for_each(|stage| assert_eq!(state.apply(TERM, stage.clone()), Ok(None)));
        (state.apply(last_term, last.clone()), state)
    };
    assert!(apply_commands(&stages, TERM, &last) == apply_commands(&[], TERM, &whole));
    for (outcome, state) in
        [apply_commands(&stages[1..], TERM, &last), apply_commands(&stages, TERM + 1, &last)]
    {
        assert!(matches!(outcome, Err(Rejection::UploadClosed(_))));
        assert_eq!(state.get_row_count(), 0);
    }
}
