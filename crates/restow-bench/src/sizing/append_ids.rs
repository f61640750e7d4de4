//! Measures appends, seals, memory and repair of a table whose log holds millions of append ids.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::stream;
use restow_client::{AppendOptions, Client, Receipt, TableOptions, TableSnapshot};
use restow_protocol::messages::table::Publish;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_state::container::{AppendRecord, CommitId, CommitReceipt};
use restow_state::table::Publication;
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{
    ContainerId, ContainerVersion, Error, ErrorKind, GroupId, NodeId, Result, Statistics, TableId,
    TableSchema,
};

use super::format_spread;
use super::process::{read_heap_bytes, wait_until};
use crate::long_scan::measure_disk_use;

const TABLE: &str = "numbers";
/// Stream 0 takes real appends, and this container of the other stream only simulated ones.
const SIMULATED_CONTAINER: ContainerId = ContainerId(1);
const APPENDS_PER_CONTAINER: u64 = 20;
const MEASURED_SEAL_COUNT: u64 = 20;
const IDS_PER_PUBLICATION: u64 = 1024;
const SAMPLED_ID_COUNT: u64 = 100;
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node_binary: crate::NodeBinary,
    /// The number of ids in the retry period
    #[arg(long, value_name = "N", default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub ids: u64,
}

/// Publishes appends of one row that no container has committed, which is thousands of times faster than making them.
/// The table's log treats them like any others, but a query of their rows fails.
pub struct AppendSimulator {
    pool: ConnectionPool,
    nodes: Vec<NodeId>,
    table: TableId,
}

impl AppendSimulator {
    pub fn new(cluster: &ProcessCluster, table: &TableSnapshot) -> Result<Self> {
        let config = ClusterConfig::read(&cluster.get_directory().join("nodes.json"))?;
        let nodes: Vec<_> = cluster.get_nodes().iter().map(|node| node.id).collect();
        let pool = ConnectionPool::new(Credentials::for_node(&config, nodes[0]), &config.cluster.nodes);
        Ok(Self { pool, nodes, table: table.id })
    }

    /// Returns the options under which append `index` of `container` was published.
    pub fn get_append_options(container: ContainerId, index: u64) -> AppendOptions {
        AppendOptions { id: format!("{container}/{index}"), routing_key: Some("0".to_owned()) }
    }

    /// Publishes the appends `indexes` of `container`, which follow its earlier ones, as one table version.
    pub async fn publish_appends(&self, container: ContainerId, indexes: Range<u64>) -> Result<()> {
        let describe_append = |index: u64| AppendRecord {
            id: CommitId::for_append("0", &Self::get_append_options(container, index).id),
            content_digest: rand::random(),
            receipt: CommitReceipt {
                container,
                version: ContainerVersion(index + 1),
                row_count: 1,
                byte_count: 1000,
            },
        };
        let publication = Publication {
            version: ContainerVersion(indexes.end),
            statistics: Statistics { row_count: indexes.end, columns: Default::default() },
            ..Publication::default()
        };
        let appends = indexes.map(describe_append).collect();
        let request = Publish {
            table: self.table,
            container,
            publication,
            base_hash: Default::default(),
            position: Default::default(),
            appends,
        };
        let deadline = Instant::now() + PUBLICATION_TIMEOUT;
        self.pool.call_leader(GroupId::Table(self.table), &self.nodes, &request, deadline).await.map(drop)
    }
}

fn create_batch() -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([("value", Arc::new(Int64Array::from(vec![1])) as ArrayRef)])?)
}

async fn append_row(client: &Client, options: &AppendOptions) -> Result<Receipt> {
    client.append(TABLE, stream::iter([create_batch()]), options).await
}

pub async fn run_benchmark(options: Options) -> Result<Vec<String>> {
    let binary = options.node_binary.find_path()?;
    let mut cluster = ProcessCluster::start(binary, ClusterOptions::default()).await?;
    let client = cluster.create_client();
    let table_options =
        TableOptions { write_streams: 2, container_rows: APPENDS_PER_CONTAINER, ..TableOptions::default() };
    let table = client
        .create_table(TABLE, TableSchema::from_arrow(&create_batch()?.schema())?, table_options)
        .await?;
    let mut lines = vec![measure_seals(&client, 0).await?];

    let simulator = AppendSimulator::new(&cluster, &table)?;
    for start in (0..options.ids).step_by(IDS_PER_PUBLICATION as usize) {
        simulator
            .publish_appends(SIMULATED_CONTAINER, start..options.ids.min(start + IDS_PER_PUBLICATION))
            .await?;
        // A real append waits while the leader has too many ids to write, which a publication does not.
        let barrier = AppendSimulator::get_append_options(SIMULATED_CONTAINER, 0);
        wait_until("the ids are written", async || is_recognized(&client, &barrier).await).await?;
    }
    lines.push(measure_seals(&client, options.ids).await?);
    let segment_bytes = measure_disk_use(&cluster.get_data_directory(0).join("tables"));
    lines.push(format!("a replica of the log has {:.0} MB of segments", segment_bytes as f64 / 1e6));

    for index in 0..cluster.get_nodes().len() {
        cluster.wipe_node(index)?;
        let start_time = Instant::now();
        cluster.restart_stopped_nodes().await?;
        lines.push(format!(
            "node {index} is ready {:.1?} after it starts with an empty disk",
            start_time.elapsed()
        ));
    }
    for index in (0..SAMPLED_ID_COUNT).map(|sample| sample * options.ids / SAMPLED_ID_COUNT) {
        if !is_recognized(&client, &AppendSimulator::get_append_options(SIMULATED_CONTAINER, index)).await? {
            return Err(Error::corruption(format!("the id of append {index} was forgotten")));
        }
    }
    lines.push(format!("{SAMPLED_ID_COUNT} sampled ids are then recognized"));
    Ok(lines)
}

/// A simulated append had other contents, so its id is rejected.
async fn is_recognized(client: &Client, options: &AppendOptions) -> Result<bool> {
    match append_row(client, options).await {
        Err(error) if error.kind == ErrorKind::InvalidInput => Ok(true),
        result => result.map(|_| false),
    }
}

async fn measure_seals(client: &Client, id_count: u64) -> Result<String> {
    let mut append_times_ms = Vec::new();
    let mut seal_times_ms = Vec::new();
    for index in 1..=APPENDS_PER_CONTAINER * MEASURED_SEAL_COUNT {
        let options = AppendOptions { routing_key: Some("0".to_owned()), ..AppendOptions::default() };
        let start_time = Instant::now();
        append_row(client, &options).await?;
        let times_ms =
            if index % APPENDS_PER_CONTAINER == 1 { &mut seal_times_ms } else { &mut append_times_ms };
        times_ms.push(start_time.elapsed().as_secs_f64() * 1e3);
    }
    let mut heap_sizes_mb = Vec::new();
    for report in client.get_status().await {
        heap_sizes_mb.push(read_heap_bytes(report.status?.pid)? as f64 / 1e6);
    }
    Ok(format!(
        "{id_count} ids: an append takes {} ms, and the first after a seal {} ms; a node's heap is {} MB",
        format_spread(append_times_ms, 1),
        format_spread(seal_times_ms, 1),
        format_spread(heap_sizes_mb, 0)
    ))
}
