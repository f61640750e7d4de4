//! `restow generate`, `restow demo` and the benchmark of the main job.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use clap::Parser;
use restow_bench::main_job::{Options, run_benchmark};
use restow_client::ClusterFile;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use crate::support::*;

fn create_demo_command(temporary_directory: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.env("TMPDIR", temporary_directory).args(["demo", "--rows", "100000"]);
    command
}

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

#[tokio::test]
async fn generated_parts_equal_the_whole() {
    let generate_lines = async |options: &[&str]| {
        let arguments = [&["generate", "--devices", "100"], options].concat();
        let output = run_command(Command::new(BINARY), Path::new("."), &arguments).await;
        assert_exit_code(&output, 0);
        String::from_utf8(output.stdout).unwrap().lines().skip(1).map(str::to_owned).collect::<Vec<_>>()
    };
    let whole = generate_lines(&["--rows", "20000"]).await;
    assert_eq!(whole.len(), 20_000);
    assert_eq!(generate_lines(&["--first-row", "9000", "--rows", "11000"]).await, whole[9000..]);
}

#[tokio::test]
async fn generated_parquet_file_can_be_appended() {
    let cluster = start_cluster().await;
    assert_exit_code(
        &run_restow(&cluster, &["generate", "--rows", "5000", "--output", "t.parquet"]).await,
        0,
    );
    let receipt = run_restow_json(&cluster, &["append", "telemetry", "t.parquet", "--create"]).await;
    assert_eq!(receipt["row_count"], 5000);
}

#[tokio::test(flavor = "multi_thread")]
async fn benchmark_answers_every_kind_of_query_exactly() {
    let arguments = "main-job --rows 200000 --container-rows 60000 --duration 1s --rate 100 --concurrency 2 \
                     --scan-rate 2 --reorganize-rate 2 --latency-limit 2m --query-timeout 2m --restow-binary";
    let options = Options::parse_from(arguments.split_whitespace().chain([BINARY]));
    let report = serde_json::to_value(run_benchmark(options).await.unwrap()).unwrap();
    assert_eq!(report["verification"]["wrong_count"], 0, "{}", report["verification"]);
    assert!(report["layout"]["cost"]["rows_rewritten"].as_u64().unwrap() >= 200_000);

    let trial = &report["trials"][0];
    assert_eq!(report["headline"]["rate"], trial["answered_rate"], "{trial}");
    assert_eq!(trial["appends"]["count"], 20);
    for kind in ["region", "lookup", "aggregate", "program", "table_scan"] {
        let summary = &trial["kinds"][kind];
        assert_eq!(summary["miss_count"], 0, "{trial}");
        assert!(summary["mean_rows_returned"].as_f64().unwrap() > 0.0, "{trial}");
    }
    assert!(report["verification"]["checked_count"].as_u64() > trial["interactive"]["count"].as_u64());
}

#[test]
fn demo_checks_its_answers_and_deletes_its_data() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_demo_command(directory.path()).output().unwrap();
    assert_exit_code(&output, 0);
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(text.matches("rows scanned").count(), 3, "{text}");
    assert!(text.contains("answers equal an independent evaluation"), "{text}");
    assert_eq!(count_entries(directory.path()), 0);
}

#[test]
fn interrupted_demo_stops_its_nodes_and_deletes_its_data() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_demo_command(directory.path());
    let mut demo = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let first_line = BufReader::new(demo.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let cluster_directory = first_line.strip_prefix("Started 3 nodes in ").unwrap();
    let cluster = ClusterFile::read(&Path::new(cluster_directory).join("cluster.json")).unwrap();

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(!demo.wait().unwrap().success());
    assert_eq!(count_entries(directory.path()), 0);
    for node in cluster.nodes {
        assert!(test_kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap()).is_err());
    }
}
