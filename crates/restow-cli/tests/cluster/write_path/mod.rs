//! Appends, uploads, garbage collection and verification, on a table with one integer column.

mod aging;
mod appends;
mod bad_disks;
mod collection;
mod commit_outcomes;
mod corruption;
mod drops;
mod early_seals;
mod id_checks;
mod lost_files;
mod node_health;
mod replication;
mod streams;
mod unreadable_segments;
mod uploads;
mod witness;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::{TryStreamExt, stream};
use restow_client::{
    AppendOptions, Client, Operation, Receipt, ReorganizeOptions, Result, ScanOptions, TableOptions,
    TableView,
};
use restow_format::{BlockStreamWriter, EncodedBlock, StoredColumn, StreamOptions};
use restow_protocol::messages::container::ReplicaStatus;
use restow_scan::{ScanOutput, ScanPlan};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{ColumnId, ContainerId, ContainerKey, GroupId, TableSchema};

use crate::support::{start_cluster_with, wait_until};

const TABLE: &str = "numbers";
const SHORT_RETENTION: Duration = Duration::from_secs(1);

struct Fixture {
    cluster: ProcessCluster,
    client: Client,
    /// The table's first container.
    key: ContainerKey,
}

/// Returns distinct values that do not compress.
fn generate_values(indexes: Range<i64>) -> Vec<i64> {
    indexes
        .map(|index| {
            index.wrapping_mul(0x2545_f491_4f6c_dd1d).rotate_left(29).wrapping_mul(0x5851_f42d_4c95_7f2d)
        })
        .collect()
}

fn create_batch(indexes: Range<i64>) -> RecordBatch {
    RecordBatch::try_from_iter([("value", Arc::new(Int64Array::from(generate_values(indexes))) as ArrayRef)])
        .unwrap()
}

fn get_schema() -> TableSchema {
    TableSchema::from_arrow(&create_batch(0..0).schema()).unwrap()
}

fn encode_block(indexes: Range<i64>) -> EncodedBlock {
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&get_schema()), StreamOptions::default());
    writer.write_batch(create_batch(indexes).columns()).unwrap();
    writer.flush_blocks().unwrap().remove(0)
}

async fn append_rows(client: &Client, id: &str, indexes: Range<i64>) -> Result<Receipt> {
    client.append(TABLE, stream::iter([Ok(create_batch(indexes))]), &AppendOptions::with_id(id)).await
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with(
            ClusterOptions { no_merge: true, ..ClusterOptions::default() },
            TableOptions::default(),
        )
        .await
    }

    async fn start_with_retention(retention: Duration) -> Self {
        let options = ClusterOptions {
            no_merge: true,
            version_retention: Some(retention),
            ..ClusterOptions::default()
        };
        Self::start_with(options, TableOptions::default()).await
    }

    async fn start_with(options: ClusterOptions, table_options: TableOptions) -> Self {
        let mut cluster = start_cluster_with(options).await;
        let client = cluster.create_client();
        let snapshot = client.create_table(TABLE, get_schema(), table_options).await.unwrap();
        let key = snapshot.get_container_key(ContainerId(0));
        for node in &snapshot.containers[0].replicas {
            wait_until("the replica opens", async || client.get_replica_status(key, *node).await.is_ok())
                .await;
        }
        cluster.wait_until_ready().await.unwrap();
        Self { cluster, client, key }
    }

    async fn append_rows(&self, id: &str, indexes: Range<i64>) -> Receipt {
        append_rows(&self.client, id, indexes).await.unwrap()
    }

    /// Rewrites every block.
    async fn recluster_table(&self) {
        let operation = Operation::Recluster { columns: vec!["value".to_owned()], use_curve: false };
        let report = self.client.reorganize(TABLE, &operation, &ReorganizeOptions::default()).await.unwrap();
        assert!(!report.into_receipts().unwrap().is_empty());
    }

    async fn get_view(&self) -> TableView {
        self.client.get_table_view(TABLE, None).await.unwrap()
    }

    /// Returns the values in `_row_id` order.
    async fn read_values(&self, view: &TableView) -> Result<Vec<i64>> {
        let output = ScanOutput::Rows { projection: vec![ColumnId::ROW_ID, ColumnId(1)], top_k: None };
        let plan = ScanPlan { columns: get_schema().columns, filter: None, output, use_pruning: true };
        let batches: Vec<_> =
            self.client.scan(view, plan, Vec::new(), ScanOptions::default())?.try_collect().await?;
        let mut rows = Vec::new();
        for batch in batches {
            let [row_ids, values] =
                [0, 1].map(|index| batch.column(index).as_primitive::<Int64Type>().values());
            rows.extend(row_ids.iter().copied().zip(values.iter().copied()));
        }
        rows.sort_unstable();
        Ok(rows.into_iter().map(|(_, value)| value).collect())
    }

    async fn assert_rows(&self, expected_indexes: Range<i64>) {
        let values = self.read_values(&self.get_view().await).await.unwrap();
        assert!(
            values == generate_values(expected_indexes.clone()),
            "{} rows, expected {expected_indexes:?}",
            values.len()
        );
    }

    /// Returns the index of the node that leads the first container.
    async fn find_leader(&self) -> usize {
        let mut leader = None;
        wait_until("the container has a leader", async || {
            leader = self.cluster.find_leader(GroupId::Container(self.key)).await;
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    async fn get_replica_status(&self, index: usize) -> Result<ReplicaStatus> {
        self.client.get_replica_status(self.key, self.cluster.get_nodes()[index].id).await
    }

    async fn wait_for_replicas(
        &self,
        description: &str,
        indexes: &[usize],
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) {
        for &index in indexes {
            wait_until(description, async || {
                self.get_replica_status(index).await.is_ok_and(|status| condition(&status))
            })
            .await;
        }
    }

    async fn wait_for_collection(&self, indexes: &[usize]) {
        let version = self.client.get_table_snapshot(TABLE).await.unwrap().containers[0].publication.version;
        let has_only_live_blocks = |status: &ReplicaStatus| {
            status.version >= version && status.retained_bytes + status.staged_bytes == 0
        };
        self.wait_for_replicas("the garbage is freed", indexes, has_only_live_blocks).await;
    }

    fn get_file_path(&self, index: usize) -> std::path::PathBuf {
        let name = format!("{}-{}.restow", self.key.table, self.key.container);
        self.cluster.get_data_directory(index).join("containers").join(name)
    }
}

const ALL_NODES: &[usize] = &[0, 1, 2];

fn list_other_nodes(index: usize) -> [usize; 2] {
    [(index + 1) % 3, (index + 2) % 3]
}
