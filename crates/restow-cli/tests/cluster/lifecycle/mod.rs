//! Schema changes, data retention, backup and restore, through the command line.

mod backup;
mod columns;
mod deletions;
mod retention;

use restow_testkit::ProcessCluster;

use crate::support::{assert_exit_code, run_restow};

/// Returns the result as CSV without its header.
async fn run_sql(cluster: &ProcessCluster, query: &str, options: &[&str]) -> String {
    let output = run_restow(cluster, &[&["sql", query, "--format", "csv"], options].concat()).await;
    assert_exit_code(&output, 0);
    let text = String::from_utf8(output.stdout).unwrap();
    text.split_once('\n').map_or("", |(_, rows)| rows.trim_end()).to_owned()
}
