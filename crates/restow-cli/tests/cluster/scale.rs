//! Several load generators share one table, and each checks its answers against all their appends.

use std::path::Path;

use clap::Parser;
use futures::future::{join_all, select_all};
use restow_bench::scale::{Agent, Options, Report, StressReport, run_benchmark};
use restow_client::{Client, ClientOptions};
use restow_types::Result;

use crate::support::{start_cluster, wait_until};

async fn run_generator(cluster_file: &Path, index: usize, arguments: &str) -> Result<Report> {
    let arguments = format!(
        "scale --generator-index {index} --rows 200000 --container-rows 10000 --clients 6 --append-rows 200 \
         --append-rate 12 --concurrency 4 --query-timeout 60s {arguments} --cluster"
    );
    run_benchmark(Options::parse_from(arguments.split(' ').chain(cluster_file.to_str()))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_generators_get_exact_answers_from_routed_partitions() {
    let cluster = start_cluster().await;
    let cluster_file = cluster.get_directory().join("cluster.json");
    let arguments = "--generators 2 --load-concurrency 1 --routing region --partitions 3 --duration 2s --stress-delay 0s --scan-duration 2s";
    for report in join_all([0, 1].map(|index| run_generator(&cluster_file, index, arguments))).await {
        let report = report.unwrap();
        report.verification.check_answers().unwrap();
        assert!(report.verification.checked_count >= 4 && report.container_count > 15, "{report}");
        assert_eq!(report.stress.len(), 4);
        assert!(report.all_rows_check_seconds.is_some());
        for stress in &report.stress {
            match stress {
                StressReport::LongScan(scan) => assert!(scan.row_count > 190_000, "{stress}"),
                StressReport::Rewrites(totals) => assert!(totals.commit_count > 0, "{stress}"),
                StressReport::Failure(error) => panic!("{error}"),
                StressReport::Herd(totals) => assert!(totals.round_count > 0, "{stress}"),
                StressReport::HotBlock(summary) => assert!(summary.count >= 300, "{stress}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_with_fewer_generators_continues_after_a_killed_run() {
    let cluster = start_cluster().await;
    let cluster_file = cluster.get_directory().join("cluster.json");
    let client =
        Client::connect_with_options(&cluster_file, ClientOptions::without_organizing()).await.unwrap();
    let wait_for_rows = async |row_count: u64| {
        wait_until("the generators have appended the rows", async || {
            client.get_table_snapshot("telemetry").await.is_ok_and(|it| it.get_row_count() >= row_count)
        })
        .await;
    };
    // One generator ends early, so the table lacks every third batch after that.
    let arguments =
        "--generators 3 --load-concurrency 1 --run killed --duration 1h --scan-rate 0 --delete-rate 0.01";
    let mut generators =
        Vec::from_iter((0..3).map(|index| Box::pin(run_generator(&cluster_file, index, arguments))));
    for row_count in [201_000, 203_000] {
        tokio::select! {
            () = wait_for_rows(row_count) => {}
            (result, ..) = select_all(&mut generators) => panic!("{result:?}"),
        }
        generators.pop();
    }
    drop(generators);

    let error = run_generator(&cluster_file, 0, "--run killed").await.unwrap_err();
    assert!(error.message.contains("pass another --run"), "{error}");
    let arguments = "--generators 2 --duration 1s --delete-rate 2 --delete-shipments 3 --kinds-alone --replace-clients-at 200ms --move-regions-at 0s --hot-point-at 0s";
    for report in join_all([0, 1].map(|index| run_generator(&cluster_file, index, arguments))).await {
        let report = report.unwrap();
        report.verification.check_answers().unwrap();
        assert_eq!((report.container_count, report.trials.len()), (21, 5));
        assert!(report.trials.iter().any(|trial| trial.operations.contains_key("lookup after deletion")));
        for trial in &report.trials {
            assert!(trial.interactive.count >= 4 && trial.requests_per_query >= 1.0, "{trial}");
            assert_eq!(trial.operations["append"].count, 12, "{trial}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_concurrent_load_is_exact_and_the_report_has_bare_calls_and_each_generator() {
    let cluster = start_cluster().await;
    let cluster_file = cluster.get_directory().join("cluster.json");
    let agent = Agent::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let port = agent.get_port().unwrap();
    let agent = tokio::spawn(agent.serve());
    let arguments =
        format!("--generators 2 --load-concurrency 6 --duration 2s --agent-port {} --bare-calls 4", port);
    for (index, report) in
        join_all([0, 1].map(|index| run_generator(&cluster_file, index, &arguments))).await.iter().enumerate()
    {
        let report = report.as_ref().unwrap();
        report.verification.check_answers().unwrap();
        assert!(report.bare_calls[0].latencies.count >= 4, "{}", report.bare_calls[0]);
        let trial = &report.trials[0];
        assert_eq!(trial.operations["table scan"].count, 1, "{trial}");
        let query_counts = Vec::from_iter(trial.generators.iter().map(|generator| generator.queries.count));
        assert!(query_counts.len() == 2 && query_counts.iter().sum::<usize>() == trial.interactive.count);
        // Only the first generator reads the servers' counters.
        let text = trial.to_string();
        assert_eq!(text.contains("1 servers:"), index == 0, "{text}");
    }
    agent.abort();
}
