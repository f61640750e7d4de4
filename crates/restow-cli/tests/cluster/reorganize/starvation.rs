//! Beside busy programs, a node verifies a reorganization at normal priority.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use restow_client::TableOptions;
use restow_testkit::ClusterOptions;
use restow_types::TableSchema;

use super::fixture::Fixture;
use crate::support::start_cluster_with;

/// With three, a thread at nice 10 gets at most 3.5% of their core. Other load only lowers that.
const BUSY_PROCESS_COUNT: usize = 3;
/// Each row has 1,000 random characters, so the rewrite has over 16 MiB.
const ROW_COUNT: i64 = 28_000;

/// It ends when dropped, or when this process does.
struct BusyProcess(Child);

impl BusyProcess {
    fn start(core: &str) -> Self {
        let arguments = ["-c", core, "sh", "-c", "while kill -0 $PPID; do :; done"];
        Self(Command::new("taskset").args(arguments).spawn().unwrap())
    }
}

impl Drop for BusyProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn get_last_allowed_core() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    cores.trim().rsplit([',', '-']).next().unwrap().to_owned()
}

/// Returns the name and the nice value of the thread or process at `directory`.
fn read_thread(directory: &Path) -> Option<(String, i32)> {
    let text = std::fs::read_to_string(directory.join("stat")).ok()?;
    // The fields that follow the name start with the third, and the nice value is the 19th.
    let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
    Some((name.to_owned(), fields.split(' ').nth(16)?.parse().ok()?))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_verification_runs_at_normal_priority_beside_busy_programs() {
    let options = ClusterOptions { node_count: 1, no_merge: true, ..ClusterOptions::default() };
    let cluster = start_cluster_with(options).await;
    let fixture = Fixture { client: cluster.create_client(), cluster };
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let texts = (0..ROW_COUNT).map(|_| Alphanumeric.sample_string(&mut random, 1000));
    let columns: [(&str, ArrayRef); 2] = [
        ("n", Arc::new(Int64Array::from_iter_values((0..ROW_COUNT).rev()))),
        ("text", Arc::new(StringArray::from_iter_values(texts))),
    ];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    let schema = TableSchema::from_arrow(&rows.schema()).unwrap();
    fixture.client.create_table("t", schema, TableOptions::default()).await.unwrap();
    fixture.append_batch(rows).await;

    let core = get_last_allowed_core();
    let pid = fixture.cluster.get_nodes()[0].pid.unwrap().to_string();
    // It fails if a thread ends meanwhile.
    crate::support::wait_until("the node is pinned", async || {
        let arguments = ["--all-tasks", "--cpu-list", "--pid", &core, &pid];
        Command::new("taskset").args(arguments).stdout(Stdio::null()).status().unwrap().success()
    })
    .await;
    let busy_processes = [(); BUSY_PROCESS_COUNT].map(|()| BusyProcess::start(&core));
    fixture.run_successfully("recluster t --by n --timeout 10m").await;
    drop(busy_processes);

    // A pool keeps its last thread.
    let directory = Path::new("/proc").join(pid);
    let entries = std::fs::read_dir(directory.join("task")).unwrap().flatten();
    let mut threads = Vec::from_iter(entries.filter_map(|entry| read_thread(&entry.path())));
    threads.retain(|(name, _)| name.contains("verificat"));
    assert_eq!(threads, [("long verificati".to_owned(), read_thread(&directory).unwrap().1)]);
}
