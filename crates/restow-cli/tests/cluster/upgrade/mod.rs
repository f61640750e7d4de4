//! The data directories, export and backups of earlier releases, which tests/fixtures/write_fixture.py wrote.

mod changes;
mod later_versions;
mod released_cluster;
mod released_files;
mod replay;
mod unwritten_log;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::ipc::reader::StreamReader;
use restow_protocol::ClusterConfig;
use restow_testkit::{ClusterOptions, ProcessCluster};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures");

/// An extracted copy of an archive.
struct Fixture(TempDir);

impl Fixture {
    /// Release 0.1.0 wrote format 1, 0.2.0 format 2, and commit f1f3d9e format 3.
    fn extract(format_version: u8) -> Self {
        let directory = TempDir::with_prefix("restow-").unwrap();
        let archive_path = format!("{FIXTURE_DIRECTORY}/format-{format_version}.tar.xz");
        let status = Command::new("tar").args(["-xf", &archive_path, "-C"]).arg(directory.path()).status();
        assert!(status.unwrap().success());
        Self(directory)
    }

    fn list_tables(&self) -> Vec<String> {
        let summary = self.read_json("expected/summary.json");
        let mut tables = Vec::from_iter(summary["table_versions"].as_object().unwrap().keys().cloned());
        tables.sort();
        tables
    }

    /// Returns the file of the append to `table` with this index.
    fn get_input(&self, table: &str, index: usize) -> String {
        let summary = self.read_json("expected/summary.json");
        let mut appends =
            summary["appends"].as_array().unwrap().iter().filter(|append| append["table"] == table);
        self.get_argument(appends.nth(index).unwrap()["file"].as_str().unwrap())
    }

    fn read_config(&self) -> ClusterConfig {
        ClusterConfig::read(&self.get_path("cluster/nodes.json")).unwrap()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn get_argument(&self, name: &str) -> String {
        self.get_path(name).to_str().unwrap().to_owned()
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    /// Starts the released cluster, on free ports.
    async fn start_cluster(&self) -> ProcessCluster {
        let directory = Some(self.get_path("cluster"));
        let node_count = self.read_config().cluster.nodes.len();
        let options = ClusterOptions { node_count, directory, renew_ports: true, ..Default::default() };
        start_cluster_with(options).await
    }

    /// Returns `_row_id` and every column of `table`, as the release answered.
    fn read_expected_rows(&self, table: &str) -> RecordBatch {
        read_arrow_file(&self.get_path(&format!("expected/{table}.arrow")))
    }
}

fn read_arrow_file(path: &Path) -> RecordBatch {
    let reader = StreamReader::try_new(File::open(path).unwrap(), None).unwrap();
    concat_batches(&reader.schema(), &reader.map(Result::unwrap).collect::<Vec<_>>()).unwrap()
}

async fn query_rows(cluster: &ProcessCluster, query: &str, options: &[&str]) -> RecordBatch {
    let arguments = [&["sql", query, "--format", "arrow", "--output", "rows.arrow"], options].concat();
    assert_exit_code(&run_restow(cluster, &arguments).await, 0);
    read_arrow_file(&cluster.get_directory().join("rows.arrow"))
}

async fn read_table(cluster: &ProcessCluster, table: &str, options: &[&str]) -> RecordBatch {
    query_rows(cluster, &format!("SELECT _row_id, * FROM {table} ORDER BY _row_id"), options).await
}

#[track_caller]
fn assert_same_rows(actual: &RecordBatch, expected: &RecordBatch) {
    assert_eq!((actual.num_rows(), actual.num_columns()), (expected.num_rows(), expected.num_columns()));
    for (field, expected) in expected.schema().fields().iter().zip(expected.columns()) {
        let actual = cast(actual.column_by_name(field.name()).unwrap(), field.data_type()).unwrap();
        assert!(&actual == expected, "column {} differs", field.name());
    }
}
