//! Several load generators share one table, and each checks its answers against all their appends.

use clap::Parser;
use futures::future::join_all;
use restow_bench::scale::{Options, StressReport, run_benchmark};

use crate::support::start_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn two_generators_get_exact_answers_from_routed_partitions() {
    let cluster = start_cluster().await;
    let cluster_file = cluster.get_directory().join("cluster.json");
    for run in ["first", "second"] {
        let run_generator = |index: usize| {
            let arguments = format!(
                "scale --generators 2 --generator-index {index} --run {run} --rows 200000 --container-rows 10000 \
                 --partitions 3 --clients 6 --append-rows 600 --concurrency 4 --duration 2s --query-timeout 60s \
                 --stress-delay 0s --scan-duration 2s --cluster"
            );
            run_benchmark(Options::parse_from(arguments.split(' ').chain(cluster_file.to_str())))
        };
        for report in join_all([0, 1].map(run_generator)).await {
            let report = report.unwrap();
            report.verification.check_answers().unwrap();
            assert!(report.verification.checked_count >= 4 && report.container_count > 15, "{report}");
            assert_eq!(report.stress.len(), 3);
            for stress in &report.stress {
                match stress {
                    StressReport::LongScan { row_count, .. } => assert!(*row_count > 190_000, "{stress}"),
                    StressReport::Failure(error) => panic!("{error}"),
                    StressReport::Herd(totals) => assert!(totals.round_count > 0, "{stress}"),
                    StressReport::HotBlock(summary) => assert!(summary.count >= 300, "{stress}"),
                }
            }
        }
    }
}
