//! Measures append throughput, small-append latency and disjoint reorganizations on a local three-node cluster.
//!
//! Usage: `cargo run --release -p restow-testkit --example measure_writes -- target/release/restow`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::try_join_all;
use futures::stream;
use restow_client::{AppendOptions, Client, Error, ReorganizationRequest, Result, TableOptions};
use restow_rewrite::{Reorganization, RewriteOptions, RowOrder, plan_reorganization};
use restow_testkit::{ClusterOptions, ProcessCluster, TelemetryGenerator, TelemetryOptions};
use restow_types::{ColumnId, ContainerId, DataBlockInfo, TableSchema};

const BULK_ROW_COUNT: u64 = 10_000_000;
const SMALL_APPEND_ROW_COUNT: u64 = 10_000;
const SMALL_APPEND_INTERVAL: Duration = Duration::from_millis(20);
const SMALL_APPEND_COUNT: u32 = 500;
const PART_COUNT: i64 = 40;
const PART_ROW_COUNT: i64 = 100_000;

#[tokio::main]
async fn main() -> Result<()> {
    let binary =
        std::env::args().nth(1).ok_or_else(|| Error::invalid_input("pass the path of the restow binary"))?;
    let cluster =
        ProcessCluster::start(binary, ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await?;
    let client = cluster.create_client();
    let generator = TelemetryGenerator::new(TelemetryOptions::for_row_count(1, BULK_ROW_COUNT));
    let create_batch = |start| generator.generate_batch(start..start + SMALL_APPEND_ROW_COUNT);
    let batches: Vec<_> =
        (0..BULK_ROW_COUNT).step_by(SMALL_APPEND_ROW_COUNT as usize).map(create_batch).collect();
    create_table(&client, "telemetry", &batches[0]).await?;

    for _ in 0..3 {
        measure_bulk_append(&client, &batches).await?;
    }
    measure_small_appends(&client, "telemetry", &batches).await?;

    let parts: Vec<_> = (0..=PART_COUNT).map(create_part).collect::<Result<_>>()?;
    create_table(&client, "parts", &parts[0]).await?;
    for part in &parts[1..] {
        append_batches(&client, "parts", std::slice::from_ref(part)).await?;
    }
    let small_batches = [parts[0].slice(0, SMALL_APPEND_ROW_COUNT as usize)];
    measure_small_appends(&client, "parts", &small_batches).await?;
    for client_count in [4, PART_COUNT] {
        // Its own runtime keeps the appender's tasks out of the rewriters' queues.
        let cluster_file = cluster.get_cluster_file();
        let rewriters = tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Runtime::new().map_err(Error::internal)?;
            runtime.block_on(measure_reorganizations(&cluster_file, client_count))
        });
        measure_small_appends(&client, "parts", &small_batches).await?;
        rewriters.await.map_err(Error::internal)??;
    }
    Ok(())
}

async fn create_table(client: &Client, name: &str, sample: &RecordBatch) -> Result<()> {
    client
        .create_table(name, TableSchema::from_arrow(&sample.schema())?, TableOptions::default())
        .await
        .map(drop)
}

fn create_part(part: i64) -> Result<RecordBatch> {
    let create_column = |factor: i64, offset: i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(
            (0..PART_ROW_COUNT).map(|row| row * factor % 1_000_003 + offset),
        ))
    };
    let columns =
        [("part", create_column(0, part)), ("a", create_column(7919, 0)), ("b", create_column(104_729, 0))];
    Ok(RecordBatch::try_from_iter(columns)?)
}

async fn append_batches(client: &Client, table: &str, batches: &[RecordBatch]) -> Result<u64> {
    let batches: Vec<_> = batches.iter().cloned().map(Ok).collect();
    Ok(client.append(table, stream::iter(batches), &AppendOptions::default()).await?.bytes_written)
}

async fn measure_bulk_append(client: &Client, batches: &[RecordBatch]) -> Result<()> {
    let columns = batches.iter().flat_map(RecordBatch::columns);
    let arrow_bytes =
        columns.map(|array| array.to_data().get_slice_memory_size()).sum::<Result<usize, _>>()?;
    let start = Instant::now();
    let bytes_written = append_batches(client, "telemetry", batches).await?;
    let seconds = start.elapsed().as_secs_f64();
    println!(
        "one append of {BULK_ROW_COUNT} rows: {seconds:.2} s, {:.0} MB/s of Arrow, {bytes_written} bytes written",
        arrow_bytes as f64 / 1e6 / seconds
    );
    Ok(())
}

/// Open loop: latency counts from the scheduled send time.
async fn measure_small_appends(client: &Client, table: &str, batches: &[RecordBatch]) -> Result<()> {
    let start = tokio::time::Instant::now();
    let send_append = async |(index, batch): (u32, &RecordBatch)| {
        let send_time = start + SMALL_APPEND_INTERVAL * index;
        tokio::time::sleep_until(send_time).await;
        append_batches(client, table, std::slice::from_ref(batch)).await.map(|_| send_time.elapsed())
    };
    let mut latencies =
        try_join_all((0..SMALL_APPEND_COUNT).zip(batches.iter().cycle()).map(&send_append)).await?;
    latencies.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{table}: appends of {SMALL_APPEND_ROW_COUNT} rows: p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}"
    );
    Ok(())
}

/// Each client reclusters its own part again and again, while the small appends run.
async fn measure_reorganizations(cluster_file: &Path, client_count: i64) -> Result<()> {
    let start = Instant::now();
    let rewrite_part = async |part| {
        let client = Client::connect(cluster_file).await?;
        let mut commit_count = 0;
        while start.elapsed() < SMALL_APPEND_INTERVAL * SMALL_APPEND_COUNT {
            recluster_part(&client, part, ColumnId(2 + commit_count as u32 % 2)).await?;
            commit_count += 1;
        }
        Ok::<_, Error>(commit_count)
    };
    let commit_count: usize = try_join_all((1..=client_count).map(&rewrite_part)).await?.iter().sum();
    let rate = commit_count as f64 / start.elapsed().as_secs_f64();
    println!(
        "  beside {client_count} clients reclustering disjoint parts of {PART_ROW_COUNT} rows: {rate:.0} commits/s"
    );
    Ok(())
}

async fn recluster_part(client: &Client, part: i64, column: ColumnId) -> Result<()> {
    let snapshot = client.get_table_snapshot("parts").await?;
    let base_version = snapshot.containers[0].publication.version;
    let base = client.open_container(&snapshot, ContainerId(0), base_version).await?;
    let is_part = |block: &DataBlockInfo| block.row_offsets.start as i64 == (part - 1) * PART_ROW_COUNT;
    let reorganization = Reorganization::Recluster(RowOrder::Columns(vec![column]));
    let plan =
        tokio::task::block_in_place(|| plan_reorganization(&base.get_view(), &reorganization, &is_part))?;
    let plan = plan.ok_or_else(|| Error::internal(format!("part {part} has no block")))?;
    let request = ReorganizationRequest {
        id: format!("{part}/{base_version}"),
        request_digest: 0,
        base_version,
        reserved_blocks: plan.get_touched_blocks(),
        description: String::new(),
    };
    let removed_blocks = plan.get_removed_blocks();
    let outcome = client.rewrite_container(&base, request, removed_blocks, move |view, sink| {
        plan.execute(view, &RewriteOptions::default(), sink)
    });
    outcome.await.result.map(drop)
}
