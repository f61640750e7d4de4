//! The fault harness finds nothing in the real system, and finds each injected bug.

use clap::Parser;
use restow_bench::faults::{Options, run_faults};
use restow_testkit::history::ViolationKind::{self, *};
use restow_types::InjectedBug;

use crate::support::BINARY;

fn parse_options(arguments: &str) -> Options {
    Options::parse_from(["faults", "--restow-binary", BINARY].into_iter().chain(arguments.split_whitespace()))
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_under_faults() {
    let report = run_faults(parse_options("--seed 1 --duration 40s")).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert_eq!(report.verdict.unchecked_answer_count, 0, "{report}");
    for role in ["append", "query", "scan", "reorganize"] {
        assert!(report.summary.get_outcome_count(role, "ok") > 0, "{report}");
    }
    for path in [
        "versions from relays",
        "answers from global indexes",
        "answers from exchanges",
        "changes of partitions",
        "verified partition copies",
        "rounds of racing statements",
    ] {
        assert!(report.summary.coverage[path] > 0, "{report}");
    }
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_streams_split_and_merge_and_consumers_are_killed() {
    let report = run_faults(parse_options("--seed 2 --duration 20s --changing-streams")).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    for path in ["splits of write streams", "appends with offsets", "killed consumers"] {
        assert!(report.summary.coverage[path] > 0, "{report}");
    }
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_the_nodes_of_a_query_confirm_different_versions() {
    let arguments = "--seed 5 --nodes 7 --duration 12s --faults pause,isolate --wide-index-queries";
    let report = run_faults(parse_options(arguments)).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert_eq!(report.verdict.unchecked_answer_count, 0, "{report}");
    assert!(report.summary.coverage["replies trimmed to an earlier version"] > 0, "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_rows_are_deleted_updated_and_merged() {
    let report = run_faults(parse_options("--seed 3 --duration 20s --changing-rows")).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert_eq!(report.verdict.unchecked_answer_count, 0, "{report}");
    for path in [
        "changes of rows",
        "dropped columns",
        "reads of changed rows from global indexes",
        "inserts of blocks from nodes",
    ] {
        assert!(report.summary.coverage[path] > 0, "{report}");
    }
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_containers_expire_and_indexes_cover_some_of_them() {
    let report = run_faults(parse_options("--seed 4 --duration 40s --expiring-rows")).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert_eq!(report.verdict.unchecked_answer_count, 0, "{report}");
    for path in ["answers from partitions and containers after an expiry", "replacements of copies"] {
        assert!(report.summary.coverage[path] > 0, "{report}");
    }
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_and_appends_succeed_while_containers_lose_their_majority() {
    let options = parse_options("--seed 1 --duration 20s --single-faults --faults lose-majority");
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_two_disks_of_a_container_are_old() {
    let options = parse_options("--seed 1 --duration 30s --single-faults --faults two-old-disks");
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_a_node_returns_with_a_lost_history() {
    let options = parse_options("--seed 1 --duration 20s --single-faults --faults lost-history");
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert!(report.summary.coverage["quarantines"] > 0, "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_clean_while_a_table_log_reboots_without_the_directory() {
    let arguments = "--seed 1 --nodes 9 --duration 5s --single-faults --faults reboot-without-directory";
    let report = run_faults(parse_options(arguments)).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert!(report.summary.coverage["returns of a table without the directory"] > 0, "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_one_node_lacks_a_working_disk_or_descriptors() {
    let faults = "failed-write,failed-read,hung-read,nearly-full-disk,no-inodes,no-descriptors";
    let options = parse_options(&format!("--seed 1 --duration 40s --single-faults --faults {faults}"));
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_one_link_is_slow_or_lossy_or_one_disk_is_slow() {
    let options =
        parse_options("--seed 1 --duration 30s --single-faults --faults slow-link,lossy-link,slow-disk");
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    println!("{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_the_cluster_grows() {
    let options = parse_options("--seed 1 --nodes 6 --duration 15s --single-faults --faults grow");
    let report = run_faults(options).await.unwrap();
    assert!(report.verdict.violations.is_empty(), "{report}");
    assert!(report.summary.coverage["added nodes"] >= 2, "{report}");
    println!("{report}");
}

const MAX_RUN_COUNT: usize = 4;

/// A run ends at the first expected violation, usually after one fault. Its duration is only a bound.
///
/// If the nodes notice an injected loss themselves, they stop serving and no client can observe it. Only such a run is
/// followed by another, on a new cluster.
async fn assert_bug_is_detected(bug: InjectedBug, arguments: &str, expected_kinds: &[ViolationKind]) {
    let nodes = if arguments.contains("--nodes") { "" } else { "--nodes 3" };
    for _ in 0..MAX_RUN_COUNT {
        let mut options = parse_options(&format!("{nodes} --duration 5m --single-faults {arguments}"));
        options.node_environment = vec![(InjectedBug::VARIABLE.to_owned(), format!("{bug:?}"))];
        options.stopping_violations = expected_kinds.to_vec();
        let report = run_faults(options).await.unwrap();
        println!("{report}");
        if expected_kinds.iter().any(|kind| report.verdict.has_violation(*kind)) {
            return;
        }
        let has_stopped =
            expected_kinds.contains(&LostAppend) && report.verdict.has_violation(UnhealthyCluster);
        assert!(has_stopped, "the checker has missed {bug:?}");
    }
    panic!("the cluster stopped in each of {MAX_RUN_COUNT} runs before a client could observe {bug:?}");
}

/// The ways in which a lost commit shows, depending on what is requested first.
const LOSS_KINDS: &[ViolationKind] = &[LostAppend, StaleVersion, InconsistentReceipt];

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_an_acknowledgement_before_sync() {
    // The lost commit can be the table's creation, and every request then fails.
    let expected_kinds = [LOSS_KINDS, &[UnexpectedError]].concat();
    assert_bug_is_detected(InjectedBug::AcknowledgeBeforeSync, "--faults power-loss-all", &expected_kinds)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_stale_version_read() {
    assert_bug_is_detected(InjectedBug::StaleVersionRead, "--faults isolate", &[StaleVersion]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_node_that_confirms_versions_by_a_lease() {
    assert_bug_is_detected(InjectedBug::ConfirmByLease, "--faults reset-connections", &[StaleVersion]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_reply_that_is_not_trimmed_to_the_version() {
    // On three nodes, one of them usually has all the partitions of a query.
    let arguments = "--nodes 7 --faults reset-connections --wide-index-queries";
    assert_bug_is_detected(InjectedBug::MisstateIncrements, arguments, &[WrongAnswer]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_skipped_conflict_check() {
    assert_bug_is_detected(
        InjectedBug::SkipConflictCheck,
        "--faults reset-connections",
        &[OverlappingCommits],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_early_collection() {
    assert_bug_is_detected(InjectedBug::CollectEarly, "--faults reset-connections", &[EarlyExpiry]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_duplicate_on_resume() {
    assert_bug_is_detected(InjectedBug::DuplicateOnResume, "--faults reset-connections", &[WrongAnswer])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_vote_with_an_old_disk() {
    // The lost commit can be one of the directory, such as a table's drop.
    let expected_kinds = [LOSS_KINDS, &[WrongCatalog]].concat();
    assert_bug_is_detected(InjectedBug::VoteWithOldDisk, "--faults hidden-rollback", &expected_kinds).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_partition_that_misses_an_append() {
    assert_bug_is_detected(InjectedBug::PartitionMissesAppend, "--faults reset-connections", &[WrongAnswer])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_partition_that_reads_past_the_version() {
    assert_bug_is_detected(
        InjectedBug::PartitionReadsPastVersion,
        "--faults reset-connections",
        &[WrongAnswer],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_partition_that_reads_deleted_rows() {
    let arguments = "--faults reset-connections --changing-rows";
    assert_bug_is_detected(InjectedBug::PartitionReadsDeletedRows, arguments, &[ReturnedRow, DuplicateKey])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_partition_that_reads_expired_rows() {
    let arguments = "--faults reset-connections --expiring-rows";
    assert_bug_is_detected(InjectedBug::PartitionReadsExpiredRows, arguments, &[ReturnedRow]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_a_reply_that_hides_uncovered_rows() {
    let arguments = "--faults reset-connections --expiring-rows";
    assert_bug_is_detected(InjectedBug::HideUncoveredRows, arguments, &[WrongAnswer, LostAppend]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checker_detects_changes_that_commit_out_of_order() {
    let arguments = "--faults reset-connections --changing-rows";
    assert_bug_is_detected(InjectedBug::SkipChangeOrder, arguments, &[DuplicateKey, LostUpdate, ReturnedRow])
        .await;
}
