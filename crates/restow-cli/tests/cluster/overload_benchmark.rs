//! The overload benchmark's scenarios run and check their answers, at a small size.

use clap::Parser;
use restow_bench::overload::{Options, run_benchmark};

use crate::support::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn scenarios_report_only_correct_answers() {
    for scenario in ["hot-block --program-loops 100", "flood", "split-herd"] {
        let arguments =
            format!("overload {scenario} --rows 20000 --duration 300ms --filters 20 --restow-binary");
        let lines = run_benchmark(Options::parse_from(arguments.split(' ').chain([BINARY]))).await.unwrap();
        let conclusion = lines.last().unwrap();
        assert!(conclusion.ends_with("answers are correct") && !conclusion.starts_with("all 0"), "{lines:?}");
    }
}
