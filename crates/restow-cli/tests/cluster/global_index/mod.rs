//! Queries through global indexes give the containers' answers, whatever happens to the partitions.

mod builds;
mod busy_copies;
mod changes;
mod command;
mod confirmation;
mod coverage;
mod coverage_faults;
mod deletions;
mod disk_faults;
mod failures;
mod feed;
mod lost_history;
mod low_space;
mod node_faults;
mod relays;
mod secondary_copies;
mod values;
mod versions;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::util::display::array_value_to_string;
use futures::stream;
use restow_client::{
    AppendOptions, Client, GlobalIndexChange, ScanSummary, SqlOptions, TableOptions, TableSnapshot,
};
use restow_state::table::PartitionTreeNode;
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{
    GlobalIndexDefinition, KeyAxis, NodeId, Partition, Result, SplitPoint, TableSchema, TableVersion,
};

use crate::support::{start_cluster_with, wait_until};

const TABLE: &str = "events";
/// The keys are `0..KEY_COUNT`, in four partitions of equal width.
const KEY_COUNT: i64 = 1000;
/// Reads one partition, and all four.
const LOOKUP: &str = "SELECT * FROM events WHERE key = 260";
const RANGE: &str = "SELECT count(*), sum(id), max(noise) FROM events WHERE key BETWEEN 100 AND 899";

struct Fixture {
    cluster: ProcessCluster,
    client: Client,
}

#[derive(Debug)]
struct Answer {
    /// Sorted.
    rows: Vec<String>,
    version: Option<TableVersion>,
    summary: ScanSummary,
}

/// `noise` does not compress, so that a few rows make a segment large enough for a file.
fn create_rows(ids: Range<i64>) -> RecordBatch {
    let create_column = |get_value: fn(i64) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(ids.clone().map(get_value)))
    };
    let noise = create_column(|id| restow_testkit::history::hash_cells([id as u64]) as i64);
    let columns =
        [("id", create_column(|id| id)), ("key", create_column(|id| id * 7 % KEY_COUNT)), ("noise", noise)];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true))).unwrap()
}

async fn append_batch(client: &Client, rows: RecordBatch) -> TableVersion {
    client.append(TABLE, stream::iter([Ok(rows)]), &AppendOptions::default()).await.unwrap().version
}

async fn run_query(client: &Client, statement: &str, options: &SqlOptions) -> Result<Answer> {
    let mut result = client.sql(statement, options).await?;
    let mut rows = Vec::new();
    for batch in result.collect_batches().await? {
        for row in 0..batch.num_rows() {
            let format_value = |array: &ArrayRef| match array.is_null(row) {
                true => "NULL".to_owned(),
                false => array_value_to_string(array, row).unwrap(),
            };
            rows.push(Vec::from_iter(batch.columns().iter().map(format_value)).join("|"));
        }
    }
    rows.sort();
    Ok(Answer { rows, version: result.get_statistics().version, summary: result.get_scan_summary() })
}

/// Compares the answer with that of the same version's blocks, which the client reads and filters itself.
async fn check_query_at(client: &Client, statement: &str, at_version: Option<TableVersion>) -> Answer {
    let answer = run_query(client, statement, &SqlOptions { at_version, ..SqlOptions::default() }).await;
    let answer = answer.unwrap_or_else(|error| panic!("{statement}: {error:?}"));
    let options =
        SqlOptions { at_version: answer.version, no_pushdown: true, no_index: true, ..SqlOptions::default() };
    let expected = run_query(client, statement, &options).await.unwrap();
    assert_eq!(expected.summary.partitions_scanned, 0);
    assert!(answer.rows == expected.rows, "{statement}: got {answer:.300?}, expected {expected:.300?}");
    answer
}

async fn check_query(client: &Client, statement: &str) -> Answer {
    check_query_at(client, statement, None).await
}

/// Checks every answer until one comes from partitions. A busy machine can make any one query fall back.
async fn check_indexed_query_at(
    client: &Client,
    statement: &str,
    at_version: Option<TableVersion>,
) -> Answer {
    let mut answer = None;
    wait_until(&format!("a global index answers {statement}"), async || {
        answer.insert(check_query_at(client, statement, at_version).await).summary.partitions_scanned > 0
    })
    .await;
    answer.unwrap()
}

async fn check_indexed_query(client: &Client, statement: &str) -> Answer {
    check_indexed_query_at(client, statement, None).await
}

impl Fixture {
    async fn start(options: ClusterOptions) -> Self {
        let cluster =
            start_cluster_with(ClusterOptions { node_count: options.node_count.max(4), ..options }).await;
        Self { client: cluster.create_client(), cluster }
    }

    /// Disables the nodes' organizers, which would add a second copy to each partition within a second.
    async fn start_with_fixed_layout(options: ClusterOptions) -> Self {
        Self::start(ClusterOptions { no_merge: true, ..options }).await
    }

    /// The table has the ids `0..row_count` in three containers, and partition `i` is on the node at index `i`.
    async fn start_with_index(row_count: i64) -> Self {
        let fixture = Self::start_with_fixed_layout(ClusterOptions::default()).await;
        fixture.create_indexed_table(row_count).await;
        fixture
    }

    /// Like [`Self::start_with_index`], but the nodes' organizers run, and add and move copies.
    async fn start_with_organized_index(row_count: i64) -> Self {
        let fixture = Self::start(ClusterOptions::default()).await;
        fixture.create_indexed_table(row_count).await;
        fixture
    }

    async fn create_indexed_table(&self, row_count: i64) {
        self.create_table(row_count as u64 * 2 / 5).await;
        for part in 0..5 {
            self.append_ids(row_count * part / 5..row_count * (part + 1) / 5).await;
        }
        self.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    }

    async fn create_table(&self, container_rows: u64) {
        let schema = TableSchema::from_arrow(&create_rows(0..0).schema()).unwrap();
        let options = TableOptions { container_rows, ..TableOptions::default() };
        self.client.create_table(TABLE, schema, options).await.unwrap();
    }

    async fn create_index(&self, nodes: [Vec<NodeId>; 4]) {
        self.apply_changes(vec![self.plan_index(nodes).await]).await;
    }

    async fn plan_index(&self, nodes: [Vec<NodeId>; 4]) -> GlobalIndexChange {
        let schema = self.get_snapshot().await.schema.clone();
        let definition = GlobalIndexDefinition {
            axes: vec![KeyAxis { column: schema.find_column("key").unwrap().id, is_hashed: false }],
            columns: schema.columns.iter().map(|column| column.id).collect(),
            order: None,
        };
        let mut tree = Vec::new();
        for (index, nodes) in (1..).zip(nodes) {
            let point = SplitPoint { axis: 0, key: index * KEY_COUNT / 4 };
            tree.extend((index < 4).then_some(PartitionTreeNode::Split(point)));
            tree.push(PartitionTreeNode::Leaf(nodes));
        }
        GlobalIndexChange::Create { definition, tree }
    }

    /// Uses another client, so that `self.client` keeps its routes.
    async fn apply_changes(&self, changes: Vec<GlobalIndexChange>) {
        let client = self.cluster.create_client();
        let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
        client.change_global_indexes(snapshot.id, snapshot.version, changes).await.unwrap();
        client.activate_global_indexes(snapshot.id).await.unwrap();
    }

    async fn append_ids(&self, ids: Range<i64>) -> TableVersion {
        append_batch(&self.client, create_rows(ids)).await
    }

    async fn get_snapshot(&self) -> Arc<TableSnapshot> {
        self.client.get_table_snapshot(TABLE).await.unwrap()
    }

    async fn list_partitions(&self) -> Vec<Partition> {
        self.get_snapshot().await.global_indexes.indexes[0].partitions.clone()
    }

    async fn run_statement(&self, statement: &str) {
        self.cluster.create_client().sql(statement, &SqlOptions::default()).await.unwrap();
    }

    /// Returns how many requests of `method` each node has served.
    async fn count_requests(&self, method: &str) -> Vec<u64> {
        let statuses = self.client.get_status().await.into_iter().map(|report| report.status.unwrap());
        statuses.map(|status| status.request_counts.get(method).copied().unwrap_or(0)).collect()
    }

    fn get_partition_directory(&self, node_index: usize) -> PathBuf {
        self.cluster.get_data_directory(node_index).join("partitions")
    }

    fn list_segment_files(&self, node_index: usize) -> Vec<PathBuf> {
        restow_testkit::list_files(&self.get_partition_directory(node_index))
    }

    /// Waits until every copy is built, and asserts that each equals the containers.
    async fn assert_copies_are_exact(&self) {
        wait_until("every copy is built", async || {
            let snapshot = self.get_snapshot().await;
            let mut are_built = true;
            for index in &snapshot.global_indexes.indexes {
                for copy in self.client.verify_global_index(&snapshot, index).await.unwrap() {
                    are_built &= copy.result.unwrap().is_some();
                }
            }
            are_built
        })
        .await;
    }
}
