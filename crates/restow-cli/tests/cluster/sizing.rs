//! The sizing benchmarks run, at a small size.

use clap::Parser;
use restow_bench::sizing::{Command, run_benchmark};

use crate::support::BINARY;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

async fn run_sizing(arguments: &str, extra_arguments: &[&str]) -> String {
    let arguments = ["sizing"].into_iter().chain(arguments.split(' ')).chain(extra_arguments.iter().copied());
    run_benchmark(Arguments::parse_from(arguments).command).await.unwrap().join("\n")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_simulated_cluster_repairs_the_loss_of_a_rack() {
    let report =
        run_sizing("simulate --nodes 50 --containers 500 --racks 5 --losses 1 --lose-rack", &[]).await;
    assert_eq!(report.matches("; 0 groups need a forced recovery and 0 are gone").count(), 2, "{report}");
}

/// Above 32 nodes, the directory's followers announce the placements.
#[tokio::test(flavor = "multi_thread")]
async fn idle_nodes_of_a_large_cluster_are_measured() {
    let arguments = "idle-node --nodes 33 --replicas 2 --settling-time 1s --duration 1s --restarts 1";
    run_sizing(arguments, &["--restow-binary", BINARY]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_is_filled_and_copied() {
    let report =
        run_sizing("full-container --size 1MB --append-rows 20000", &["--restow-binary", BINARY]).await;
    assert!(report.contains("copy: "), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_with_many_blocks_are_queried_and_copied() {
    let report = run_sizing("full-partition --blocks 9000", &["--restow-binary", BINARY]).await;
    assert!(report.contains("copy: "), "{report}");
}
