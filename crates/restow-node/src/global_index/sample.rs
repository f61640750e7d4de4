//! Samples the rows of containers, for the design of a global index.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use bytes::Bytes;
use restow_format::{BlockStore, DataBlockReader};
use restow_partition::SourceBlock;
use restow_protocol::messages::global_index::{
    ContainerSample, MAX_SAMPLE_POINTS, ROWS_PER_SAMPLE_POINT, SampleContainers,
};
use restow_protocol::page_payload::encode_batches;
use restow_types::{Column, ContainerId, ContainerKey, Error, ErrorKind, Manifest, Result, TableId};

use super::GlobalIndexService;
use super::extraction::MAX_LAG_WAIT;

const MAX_SAMPLE_BYTES: usize = 32 << 20;

impl GlobalIndexService {
    pub(super) async fn sample_containers(
        self: Arc<Self>,
        request: SampleContainers,
    ) -> Result<(usize, Bytes)> {
        let SampleContainers { table, columns, containers } = request;
        let point_count: usize = containers.iter().map(|sample| sample.points.len().max(1)).sum();
        if point_count > MAX_SAMPLE_POINTS {
            return Err(Error::invalid_input(format!(
                "the sample has {point_count} points; the limit is {MAX_SAMPLE_POINTS} per request"
            )));
        }
        let columns: Arc<[Column]> = columns.into();
        let deadline = Instant::now() + MAX_LAG_WAIT;
        let mut batches = Vec::new();
        let mut byte_count = 0;
        let mut sampled_count = 0;
        for sample in containers {
            match self.sample_replica(table, sample, columns.clone(), byte_count, deadline).await {
                Ok(rows) => {
                    byte_count += rows.iter().map(RecordBatch::get_array_memory_size).sum::<usize>();
                    batches.extend(rows);
                    sampled_count += 1;
                }
                Err(error) if sampled_count == 0 || error.kind == ErrorKind::InvalidInput => {
                    return Err(error);
                }
                Err(_) => break,
            }
        }
        // Each thread of `sample_workers` may be blocked in a read.
        let encode_rows = move || Ok((sampled_count, encode_batches(&batches)?));
        tokio::task::spawn_blocking(encode_rows).await.map_err(Error::internal)?
    }

    /// `byte_count` is the size of the request's earlier samples.
    async fn sample_replica(
        &self,
        table: TableId,
        ContainerSample { manifest: reference, points }: ContainerSample,
        columns: Arc<[Column]>,
        byte_count: usize,
        deadline: Instant,
    ) -> Result<Vec<RecordBatch>> {
        let container = reference.container;
        let replica = self.containers.get_replica(ContainerKey { table, container })?;
        let manifest = replica.wait_for_manifest(reference.version, reference.hash, deadline).await?;
        self.run_read_job(&self.sample_workers, replica, move |replica| {
            sample_container(container, &manifest, replica, &points, &columns, byte_count)
        })
        .await
    }
}

fn sample_container(
    container: ContainerId,
    manifest: &Manifest,
    store: &dyn BlockStore,
    points: &[u64],
    columns: &[Column],
    mut byte_count: usize,
) -> Result<Vec<RecordBatch>> {
    let mut batches = Vec::new();
    let mut block_rows = 0..0;
    for (block, data) in manifest.iter_data_blocks() {
        block_rows = block_rows.end..block_rows.end + data.statistics.row_count;
        let block_points = Vec::from_iter(points.iter().filter(|point| block_rows.contains(point)));
        if block_points.is_empty() {
            continue;
        }
        let source = SourceBlock {
            reader: DataBlockReader::open(store.open_block(block)?, &block.fingerprint)?,
            row_id_base: container.get_first_row_id() + data.row_offset_base as i64,
        };
        let zones = block_points
            .iter()
            .filter_map(|point| source.reader.find_zone((*point - block_rows.start) as usize));
        for zones in Vec::from_iter(zones).chunk_by(usize::eq) {
            let rows = source.sample_zone(zones[0], columns, zones.len() * ROWS_PER_SAMPLE_POINT as usize)?;
            byte_count += rows.get_array_memory_size();
            if byte_count > MAX_SAMPLE_BYTES {
                return Err(Error::invalid_input(format!(
                    "the sample of the key columns exceeds {MAX_SAMPLE_BYTES} bytes; choose columns with smaller values"
                )));
            }
            batches.push(rows);
        }
    }
    Ok(batches)
}
