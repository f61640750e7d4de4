//! `restow-bench organize`, whose oracle checks every answer while the table organizes itself.

use clap::Parser;
use restow_bench::organize::{Options, run_benchmark};

use crate::support::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_query_on_every_schema_is_answered_exactly() {
    for scenario in ["learn --schema clicks", "flip --schema survey", "scans --schema telemetry"] {
        let arguments = format!(
            "organize {scenario} --rows 100000 --duration 2s --phases 2 --phase-queries 100 --restow-binary"
        );
        let options = Options::parse_from(arguments.split_whitespace().chain([BINARY]));
        assert!(run_benchmark(&options).await.unwrap().answer_count > 0, "{scenario}");
    }
}
