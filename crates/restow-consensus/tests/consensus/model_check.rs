//! Exhaustive checks of `recovery_model` and `history_model`. Each variant of a design that removes one rule must fail.

use stateright::{Checker, HasDiscoveries, Model};

use crate::history_model::{HistoryDesign, HistoryModel};
use crate::recovery_model::{Design, RecoveryModel, Voters};

const THREE_VOTERS: Voters = (0b111, 0b111);
const FOUR_VOTERS: Voters = (0b1111, 0b1111);
/// Node 3 replaces node 2.
const REPLACEMENT: Voters = (0b0111, 0b1011);
const SHRINKING: Voters = (0b111, 0b011);
const GROWTH: Voters = (0b011, 0b111);

fn check_model(design: Design, voters: Voters, max_elections: u8, max_rollbacks: u8) {
    let model = RecoveryModel { design, voters, max_elections, max_rollbacks };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("voters {voters:?}, {max_elections} elections: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn expect_counterexample(design: Design, voters: Voters) {
    expect_counterexample_with(design, voters, 1);
}

fn expect_counterexample_with(design: Design, voters: Voters, max_rollbacks: u8) {
    let model = RecoveryModel { design, voters, max_elections: 2, max_rollbacks };
    let checker =
        model.checker().threads(4).finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery("safe").into_actions());
}

#[test]
fn witness_is_safe_with_one_bad_disk() {
    check_model(Design::Complete, THREE_VOTERS, 2, 1);
}

#[test]
#[ignore = "visits millions of states; run it with --release"]
fn witness_is_safe_with_more_faults() {
    check_model(Design::Complete, THREE_VOTERS, 2, 2);
    check_model(Design::Complete, THREE_VOTERS, 3, 1);
    check_model(Design::Complete, REPLACEMENT, 2, 1);
}

#[test]
fn witness_is_safe_with_two_bad_disks() {
    check_model(Design::Complete, THREE_VOTERS, 1, 2);
}

#[test]
fn witness_is_unsafe_if_restarted_replicas_trust_each_other() {
    expect_counterexample_with(Design::NoWitnessIfAllPeersAnswer, THREE_VOTERS, 2);
}

#[test]
fn witness_is_unsafe_without_a_fence() {
    expect_counterexample(Design::NoFence, THREE_VOTERS);
}

#[test]
fn witness_is_unsafe_if_the_fence_starts_no_epoch() {
    expect_counterexample(Design::FenceWithoutEpoch, THREE_VOTERS);
}

#[test]
fn witness_is_unsafe_if_a_membership_change_is_not_published() {
    expect_counterexample(Design::UnpublishedJointEntry, REPLACEMENT);
}

#[test]
fn witness_is_unsafe_if_only_the_joint_entry_is_published() {
    expect_counterexample(Design::NoEntryAfterJointEntry, REPLACEMENT);
}

#[test]
fn gate_is_safe_with_three_voters_and_while_they_shrink_to_two_or_grow_again() {
    for voters in [THREE_VOTERS, SHRINKING, GROWTH] {
        check_model(Design::Gate, voters, 2, 1);
    }
}

#[test]
fn gate_is_safe_with_four_voters() {
    check_model(Design::Gate, FOUR_VOTERS, 1, 1);
}

#[test]
#[ignore = "visits millions of states; run it with --release"]
fn gate_is_safe_with_more_elections() {
    check_model(Design::Gate, FOUR_VOTERS, 2, 1);
    check_model(Design::Gate, SHRINKING, 3, 1);
}

#[test]
fn gate_is_unsafe_if_one_of_three_voters_recovers_from_one_peer() {
    expect_counterexample(Design::GateWithAnyQuorum, THREE_VOTERS);
}

#[test]
fn gate_is_safe_with_any_number_of_emptied_disks() {
    check_model(Design::MarkedEmptyDisks, THREE_VOTERS, 2, 3);
    for voters in [SHRINKING, GROWTH] {
        check_model(Design::MarkedEmptyDisks, voters, 1, 3);
    }
}

#[test]
fn gate_is_unsafe_unless_an_emptied_replica_is_marked_until_it_has_caught_up() {
    expect_counterexample_with(Design::UnmarkedEmptyDisks, THREE_VOTERS, 2);
    expect_counterexample_with(Design::MarkedUntilFirstEntry, THREE_VOTERS, 2);
}

/// The bounds are the numbers of commits, of copies of the state, and of continuations.
fn create_history_model(design: HistoryDesign, bounds: [u8; 3]) -> HistoryModel {
    let [max_commits, max_copies, max_continuations] = bounds;
    HistoryModel { design, max_commits, max_copies, max_continuations }
}

fn check_history_model(bounds: [u8; 3]) {
    let model = create_history_model(HistoryDesign::Incarnations, bounds);
    let checker = model.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn expect_history_counterexample(design: HistoryDesign, bounds: [u8; 3], property: &'static str) {
    let checker = create_history_model(design, bounds).checker().threads(4);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{property}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn incarnations_keep_a_returning_node_from_changing_a_newer_history() {
    [[3, 0, 1], [2, 1, 1], [1, 0, 2], [2, 0, 2]].into_iter().for_each(check_history_model);
}

#[test]
#[ignore = "visits millions of states; run it with --release"]
fn incarnations_are_safe_in_longer_histories() {
    [[1, 0, 3], [3, 2, 1], [3, 0, 2], [2, 1, 2]].into_iter().for_each(check_history_model);
}

#[test]
fn term_gaps_let_a_returning_node_change_a_newer_history_in_four_ways() {
    for (bounds, property) in [
        ([3, 0, 2], "no lost log wins an election"),
        ([2, 0, 2], "no lost forced recovery is followed"),
        ([1, 0, 3], "no forced recovery adopts a lost history"),
        ([2, 1, 2], "no node copies a lost entry"),
    ] {
        expect_history_counterexample(HistoryDesign::TermGaps, bounds, property);
    }
}

#[test]
fn incarnations_are_unsafe_without_the_handshake_the_veto_or_the_common_participants() {
    expect_history_counterexample(
        HistoryDesign::NoHandshake,
        [2, 0, 2],
        "no lost forced recovery is followed",
    );
    expect_history_counterexample(HistoryDesign::NoVeto, [2, 2, 1], "no node copies a lost entry");
    expect_history_counterexample(HistoryDesign::ClockDecides, [1, 0, 2], "no newer history is quarantined");
}
