//! Gives one partition the number of blocks that it has on a full node, with few rows in each, and measures its queries,
//! a restart and a copy.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use restow_client::{Client, GlobalIndexChange, SqlOptions, TableSnapshot};
use restow_partition::{IndexLayout, PartitionFingerprint, PartitionStore, RowExtractor};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::table::PartitionTreeNode;
use restow_types::{
    Error, GlobalIndex, GlobalIndexDefinition, KdTreeLayout, KeyAxis, NodeId, Result, RowIdSet,
};

use super::process::{get_node_status, measure_restart, read_heap_bytes, wait_until};

const TABLE: &str = "events";
const BLOCK_ROWS: usize = 16;
/// A partition has at least three, and its largest decides the cost of a query.
const SEGMENT_COUNT: u64 = 3;
/// Each row's `key` is its `position` times this odd number, modulo 2³².
const KEY_FACTOR: u64 = 2_654_435_761;
const QUERY_COUNT: u32 = 2000;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    #[command(flatten)]
    node_binary: crate::NodeBinary,
    /// The blocks of each of two partitions. At their real size of 2 MiB, the default is 150 GB
    #[arg(long, value_name = "N", default_value_t = 75_000, value_parser = clap::value_parser!(u64).range(3..))]
    blocks: u64,
}

pub async fn run_benchmark(options: Options) -> Result<Vec<String>> {
    // Without `no_merge`, a node's organizer would split the partitions.
    let cluster_options = ClusterOptions { node_count: 2, no_merge: true, ..ClusterOptions::default() };
    let mut cluster = ProcessCluster::start(options.node_binary.find_path()?, cluster_options).await?;
    let nodes = Vec::from_iter(cluster.get_nodes().iter().map(|node| node.id));
    let row_count = options.blocks * BLOCK_ROWS as u64;
    let table = create_indexed_table(&cluster.create_client(), row_count, nodes[0]).await?;
    cluster.kill_node(0);
    for index in &table.global_indexes.indexes {
        tokio::task::block_in_place(|| write_small_blocks(&cluster.get_data_directory(0), &table, index))?;
    }
    let start_time = Instant::now();
    measure_restart(&mut cluster, 0, &table).await?;
    let client = cluster.create_client();
    wait_until("both indexes answer", async || {
        Ok(check_lookup(&client, "key = 0", 0).await? && check_lookup(&client, "position = 0", 0).await?)
    })
    .await?;
    let heap_megabytes = read_heap_bytes(get_node_status(&client, nodes[0]).await?.pid)? as f64 / 1e6;
    let mut lines = vec![format!("restart: {:.1?}, heap {heap_megabytes:.0} MB", start_time.elapsed())];

    for (kind, column, factor) in [("lookup", "key", KEY_FACTOR), ("range", "position", 1)] {
        let start_cpu_time = get_node_status(&client, nodes[0]).await?.cpu_time;
        let mut indexed_count = 0;
        for _ in 0..QUERY_COUNT {
            let position = rand::random_range(0..row_count);
            let filter = format!("{column} = {}", (position * factor) as u32);
            indexed_count += u32::from(check_lookup(&client, &filter, position).await?);
        }
        let cpu_time = get_node_status(&client, nodes[0]).await?.cpu_time - start_cpu_time;
        lines.push(format!(
            "{kind}: {:.0?} of the node's CPU time; {indexed_count} of {QUERY_COUNT} used the index",
            cpu_time / QUERY_COUNT
        ));
    }

    let table = client.get_table_snapshot(TABLE).await?;
    let start_time = Instant::now();
    let partitions = table.global_indexes.iter_partitions();
    let changes =
        partitions.map(|(_, it)| GlobalIndexChange::SetNodes { partition: it.id, nodes: nodes.clone() });
    client.change_global_indexes(table.id, table.version, changes.collect()).await?;
    wait_for_second_copies(&client).await?;
    let block_time: Duration = start_time.elapsed() / (2 * options.blocks) as u32;
    lines.push(format!("copy: {block_time:.0?} for each block"));
    Ok(lines)
}

/// The table gets a sorted index on `key`, and one in a k-d order on `position`. Each is one partition on `node`.
async fn create_indexed_table(client: &Client, row_count: u64, node: NodeId) -> Result<Arc<TableSnapshot>> {
    let statement = format!(
        "CREATE TABLE {TABLE} AS SELECT n * {KEY_FACTOR} % 4294967296 AS key, n AS position FROM range({row_count}) t(n)"
    );
    client.sql(&statement, &SqlOptions::default()).await?;
    let table = client.get_table_snapshot(TABLE).await?;
    let columns = Vec::from_iter(table.schema.columns.iter().map(|column| column.id));
    let order = KdTreeLayout { columns: vec![columns[1]], zone_rows: 1024, predicates: Vec::new() };
    let changes = [(columns[0], None), (columns[1], Some(order))].map(|(column, order)| {
        let axes = vec![KeyAxis { column, is_hashed: order.is_none() }];
        let definition = GlobalIndexDefinition { axes, columns: columns.clone(), order };
        GlobalIndexChange::Create { definition, tree: vec![PartitionTreeNode::Leaf(vec![node])] }
    });
    client.change_global_indexes(table.id, table.version, changes.into()).await?;
    client.activate_global_indexes(table.id).await?;
    client.get_table_snapshot(TABLE).await
}

/// Replaces the files of the only partition of `index` by segments whose blocks have [`BLOCK_ROWS`] rows.
fn write_small_blocks(data_directory: &Path, table: &TableSnapshot, index: &GlobalIndex) -> Result<()> {
    let partition = &index.partitions[0];
    let directory =
        data_directory.join(format!("partitions/{}/{}/{}", table.id, table.lineage, partition.id));
    let layout = Arc::new(IndexLayout::new(&index.definition, &table.schema)?);
    let fingerprint =
        PartitionFingerprint::compute(table.id, table.lineage, &index.definition, &partition.cell);
    let store = PartitionStore::new(layout.clone(), partition.cell.clone(), fingerprint, directory);
    store.load_files();
    let contents = store.get_contents();
    let row_count = table.get_row_count();
    for part in 0..SEGMENT_COUNT {
        let ids = row_count * part / SEGMENT_COUNT..row_count * (part + 1) / SEGMENT_COUNT;
        let row_ids = RowIdSet::from_iter([ids]).to_intersection(contents.get_coverage());
        let mut writer = store.create_writer();
        for segment in contents.get_segments() {
            for block in &segment.blocks.manifest.blocks {
                let block = segment.blocks.open_block(block)?;
                writer.add_rows(RowExtractor::read_cell(&layout, &store.cell, &block, &row_ids)?);
            }
        }
        let ordered = writer.finish(row_ids.clone())?;
        let mut writer = store.create_writer();
        for block in &ordered.blocks.manifest.blocks {
            let rows =
                RowExtractor::read_cell(&layout, &store.cell, &ordered.blocks.open_block(block)?, &row_ids)?;
            for start in (0..rows.num_rows()).step_by(BLOCK_ROWS) {
                let mut block_writer = store.create_writer();
                block_writer.add_rows(rows.slice(start, BLOCK_ROWS.min(rows.num_rows() - start)));
                let blocks = block_writer.finish(row_ids.clone())?.blocks;
                for descriptor in &blocks.manifest.blocks {
                    writer.copy_block(descriptor, blocks.read_block(descriptor)?.bytes)?;
                }
            }
        }
        store.remove_segments(&[ordered]);
        writer.finish(row_ids)?;
    }
    store.remove_segments(contents.get_segments());
    Ok(())
}

async fn wait_for_second_copies(client: &Client) -> Result<()> {
    wait_until("the copies are built", async || {
        let statuses = client.describe_global_indexes(&*client.get_table_snapshot(TABLE).await?).await;
        let mut partitions = statuses.iter().flat_map(|status| &status.copies);
        Ok(partitions.all(|copies| copies.iter().filter(|(_, copy)| copy.is_built).count() == 2))
    })
    .await
}

/// Returns whether an index has answered.
async fn check_lookup(client: &Client, filter: &str, position: u64) -> Result<bool> {
    let statement = format!("SELECT position FROM {TABLE} WHERE {filter}");
    let mut result = client.sql(&statement, &SqlOptions::default()).await?;
    let batches = result.collect_batches().await?;
    let list_values = |batch: &RecordBatch| batch.column(0).as_primitive::<Int64Type>().values().to_vec();
    let positions = Vec::from_iter(batches.iter().flat_map(list_values));
    if positions != [position as i64] {
        return Err(Error::corruption(format!("{statement} returned {positions:?}, expected {position}")));
    }
    Ok(result.get_scan_summary().partitions_scanned > 0)
}
