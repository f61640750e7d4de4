//! Divides the rows that one thread of a task yields between the partitions of its output.

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::concat;
use arrow::datatypes::UInt32Type;
use bytes::Bytes;
use restow_protocol::messages::exchange::TaskReport;
use restow_scan::{sort_by_bucket, take_values};
use restow_sql::{Partitioning, hash_columns, measure_batch};
use restow_types::Result;

use crate::chunk_codec::encode_chunk;
use crate::output::{ChunkHeader, ChunkStore};

/// Rows are held back until the mean chunk has this many, since each chunk has a fixed cost on both sides.
const MEAN_CHUNK_ROWS: usize = 1024;
/// It is the size of the operators' batches.
const MAX_CHUNK_ROWS: usize = 8192;

/// The columns of the batches of one stream.
#[derive(Clone)]
pub(super) struct StreamLayout {
    pub partitioning: Partitioning,
    /// Later columns are only keys, and are not stored.
    pub column_count: usize,
}

#[derive(Default)]
struct PendingRows {
    batches: Vec<RecordBatch>,
    partitions: Vec<u32>,
    byte_count: usize,
}

pub(super) struct PartitionWriter {
    streams: Vec<(StreamLayout, PendingRows)>,
    /// For all streams together.
    max_pending_bytes: usize,
    /// Those of the latest flush, which has stored a copy of the exact size.
    encoded_bytes: Vec<u8>,
    store: ChunkStore,
    report: TaskReport,
}

pub(super) fn select_partition(hash: u32, partition_count: usize) -> u32 {
    ((u64::from(hash) * partition_count as u64) >> 32) as u32
}

impl PartitionWriter {
    pub fn new(
        layouts: &[StreamLayout],
        partition_count: u32,
        max_pending_bytes: usize,
        store: ChunkStore,
    ) -> Self {
        Self {
            streams: layouts.iter().map(|layout| (layout.clone(), PendingRows::default())).collect(),
            max_pending_bytes,
            encoded_bytes: Vec::new(),
            store,
            report: TaskReport {
                partition_bytes: vec![0; partition_count as usize],
                ..TaskReport::default()
            },
        }
    }

    /// Rows without keys go to `default_partition`. It calls `visit_hashes` with the hashes of the keys of the others.
    pub fn add_rows(
        &mut self,
        stream_index: usize,
        rows: &RecordBatch,
        default_partition: u32,
        mut visit_hashes: impl FnMut(&[u32]),
    ) -> Result<()> {
        let partition_count = self.report.partition_bytes.len();
        let max_row_count = (MEAN_CHUNK_ROWS * partition_count).max(MAX_CHUNK_ROWS);
        for start in (0..rows.num_rows()).step_by(max_row_count) {
            let rows = rows.slice(start, max_row_count.min(rows.num_rows() - start));
            let (layout, pending) = &mut self.streams[stream_index];
            let select_partition = |hash: &u32| select_partition(*hash, partition_count);
            match &layout.partitioning {
                Partitioning::Hash(indices) if indices.is_empty() => {
                    pending.partitions.extend(std::iter::repeat_n(default_partition, rows.num_rows()));
                }
                Partitioning::Hash(indices) => {
                    let hashes = hash_columns(rows.project(indices)?.columns())?;
                    visit_hashes(&hashes);
                    pending.partitions.extend(hashes.iter().map(select_partition));
                }
                Partitioning::Position(index) => {
                    let positions = rows.column(*index).as_primitive::<UInt32Type>().values();
                    pending.partitions.extend(positions.iter().map(select_partition));
                }
            }
            let rows = rows.project(&Vec::from_iter(0..layout.column_count))?;
            // A row without columns still has to be read.
            pending.byte_count += measure_batch(&rows).max(rows.num_rows());
            pending.batches.push(rows);
            if pending.partitions.len() >= max_row_count {
                self.flush_stream(stream_index)?;
            }
            let sizes = self.streams.iter().map(|(_, pending)| pending.byte_count);
            if sizes.clone().sum::<usize>() >= self.max_pending_bytes {
                let largest = sizes.enumerate().max_by_key(|(_, byte_count)| *byte_count);
                self.flush_stream(largest.map_or(stream_index, |(index, _)| index))?;
            }
        }
        Ok(())
    }

    fn flush_stream(&mut self, stream_index: usize) -> Result<()> {
        let PendingRows { batches, partitions, byte_count } =
            std::mem::take(&mut self.streams[stream_index].1);
        let Some(first_batch) = batches.first() else { return Ok(()) };
        let row_bytes = byte_count.div_ceil(partitions.len());
        let (order, offsets) = sort_by_bucket(&partitions, self.report.partition_bytes.len());
        // One column at a time stays in the CPU's cache.
        let sort_column = |index: usize| {
            let values = concat(&Vec::from_iter(batches.iter().map(|rows| rows.column(index).as_ref())))?;
            if partitions.is_sorted() { Ok(values) } else { take_values(&values, &order) }
        };
        let columns = (0..first_batch.num_columns()).map(sort_column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(partitions.len()));
        let rows = RecordBatch::try_new_with_options(first_batch.schema(), columns, &options)?;
        drop(batches);
        let bytes = &mut self.encoded_bytes;
        bytes.clear();
        let mut headers = Vec::new();
        for (partition, range) in offsets.windows(2).enumerate() {
            self.report.partition_bytes[partition] += ((range[1] - range[0]) * row_bytes) as u64;
            for start in (range[0]..range[1]).step_by(MAX_CHUNK_ROWS) {
                let chunk = rows.slice(start, MAX_CHUNK_ROWS.min(range[1] - start));
                let offset = bytes.len();
                encode_chunk(chunk, bytes)?;
                let range = offset..bytes.len();
                headers.push(ChunkHeader {
                    partition: partition as u32,
                    stream_index: stream_index as u32,
                    range,
                });
            }
        }
        self.report.row_count += partitions.len() as u64;
        self.store.add_chunks(Bytes::copy_from_slice(bytes), headers)
    }

    /// Returns the chunks, and their sizes in a report.
    pub fn finish(mut self) -> Result<(ChunkStore, TaskReport)> {
        (0..self.streams.len()).try_for_each(|index| self.flush_stream(index))?;
        Ok((self.store, self.report))
    }
}
