//! Runs one task on all threads. Each thread runs the whole stage, on its stripes or on one slice at a time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_protocol::messages::exchange::{RunExchangeTask, TaskOutcome, TaskReport, TaskWork};
use restow_scan::{CompiledScan, PartialGroups, PartitionMerger, ScanStatistics};
use restow_sql::{BatchStream, QueryMemory, WorkerLimits};
use restow_types::{Error, Result};
use tokio::task::JoinSet;

use super::block_writer::BlockWriter;
use super::container_scan::{ShareScan, ThreadShare, add_deleted_rows, divide_containers};
use super::page_choice::PageChoice;
use super::partition_writer::PartitionWriter;
use super::stage::{Source, Stage};
use super::{Exchange, Worker};
use crate::chunk_codec::decode_chunk;
use crate::output::{ChunkStore, Output};
use crate::output_reader::{LostSource, ReceivedChunks, read_partitions};

/// The limit of a page of groups, and of the rows that a writer holds back.
const MAX_BUFFER_BYTES: usize = 48 << 20;
/// Neither buffer is reserved, so each takes only this share of a thread's memory.
const BUFFER_SHARE_DIVISOR: usize = 8;
/// A thread that encodes blocks has neither buffer, and holds this many times as much, since small blocks must be merged later.
const BLOCK_BUFFER_FACTOR: usize = 4;
/// The hash index and the spare capacity of merged groups take about as much as the groups.
const MERGE_OVERHEAD_FACTOR: usize = 2;
/// Each run of a stage holds about this many times the size of its broadcast inputs, so large ones leave room for fewer runs.
const JOIN_OVERHEAD_FACTOR: u64 = 4;
/// A run may store this many rows for each that it has read, beyond [`FREE_OUTPUT_ROWS`]. A join that multiplies its rows
/// further would fill the disk, whereas the client streams them under the query's own limits.
const MAX_ROW_EXPANSION: usize = 32;
const FREE_OUTPUT_ROWS: usize = 1 << 20;
/// Merged groups reach the operators in batches of this size, which stay in the CPU's cache.
const BATCH_ROWS: usize = 8192;

enum WorkItem {
    Containers(ThreadShare),
    Slice(Range<u32>),
}

enum Writer {
    Partitions(PartitionWriter),
    Blocks(BlockWriter),
}

struct Task {
    worker: Arc<Worker>,
    exchange: Arc<Exchange>,
    request: RunExchangeTask,
    stage: Stage,
    limits: WorkerLimits,
    remaining_items: Mutex<VecDeque<WorkItem>>,
    statistics: Arc<Mutex<ScanStatistics>>,
    lost_source: Arc<OnceLock<LostSource>>,
}

pub(super) async fn run_task(
    worker: Arc<Worker>,
    exchange: Arc<Exchange>,
    request: RunExchangeTask,
    definition: Bytes,
) -> Result<TaskOutcome> {
    let memory = QueryMemory::new(worker.get_operator_bytes(), 0, worker.operator_memory.clone());
    let limits = WorkerLimits::new(memory.with_spill_budget(worker.spill_budget.clone()));
    // It ends the computations that do not yield, as soon as this future is dropped.
    let _cancellation = limits.create_cancellation_guard();
    let stage = Stage::new(&definition, &request, &exchange, &limits).await?;
    let mut report =
        TaskReport { partition_bytes: vec![0; request.partition_count as usize], ..Default::default() };
    let broadcast_inputs = request.inputs.iter().filter(|input| input.is_broadcast);
    let broadcast_bytes = broadcast_inputs.fold(1, |total, input| input.byte_count.saturating_add(total));
    let max_run_count =
        (worker.get_operator_bytes() as u64 / JOIN_OVERHEAD_FACTOR / broadcast_bytes).max(1) as usize;
    // A thread that waits for its input leaves its core to another slice.
    let (items, max_thread_count): (VecDeque<_>, _) = match &request.work {
        TaskWork::Containers(tasks) => {
            let share_count = worker.resources.thread_count.min(max_run_count);
            let mut shares;
            (shares, report.rejected_containers) =
                divide_containers(&worker, request.table, tasks, share_count).await;
            add_deleted_rows(&mut shares, &stage.deleted_rows)?;
            (shares.into_iter().map(WorkItem::Containers).collect(), worker.resources.thread_count)
        }
        TaskWork::Slices(slices) => {
            (slices.iter().cloned().map(WorkItem::Slice).collect(), worker.resources.thread_count + 1)
        }
    };
    let thread_count = items.len().min(max_thread_count).min(max_run_count);
    let task = Arc::new(Task {
        worker,
        exchange,
        request,
        stage,
        limits,
        remaining_items: Mutex::new(items),
        statistics: Arc::default(),
        lost_source: Arc::default(),
    });
    let mut threads = JoinSet::from_iter((0..thread_count).map(|_| task.clone().run_items()));
    let mut chunks = Vec::new();
    while let Some(result) = threads.join_next().await {
        if let Some((node, error)) = task.lost_source.get() {
            return Ok(TaskOutcome::InputLost(*node, error.clone()));
        }
        let (store, part) = result.map_err(Error::internal)??;
        chunks.extend(store.chunks);
        report
            .partition_bytes
            .iter_mut()
            .zip(part.partition_bytes)
            .for_each(|(total, bytes)| *total += bytes);
        report.row_count += part.row_count;
        report.blocks.extend(part.blocks);
    }
    for chunk in &chunks {
        let byte_count = chunk.header.range.len() as u64;
        report.encoded_bytes += byte_count;
        report.spilled_bytes += if chunk.is_spilled() { byte_count } else { 0 };
    }
    // The output sorts its chunks in the same way.
    report.blocks.sort_by_key(|block| block.partition);
    report.statistics = *task.statistics.lock();
    report.operators = task.limits.get_operator_metrics();
    report.peak_memory_bytes = task.limits.get_peak_bytes() as u64;
    task.exchange.outputs.lock().insert(task.request.task, Arc::new(Output::new(chunks)));
    Ok(TaskOutcome::Finished(report))
}

impl Task {
    fn get_buffer_bytes(&self) -> usize {
        let thread_bytes = self.worker.get_operator_bytes() / self.worker.resources.thread_count;
        MAX_BUFFER_BYTES.min(thread_bytes / BUFFER_SHARE_DIVISOR)
    }

    async fn run_items(self: Arc<Self>) -> Result<(ChunkStore, TaskReport)> {
        let store = ChunkStore::new(self.worker.output_space.clone());
        let buffer_bytes = self.get_buffer_bytes();
        let mut writer = match &self.stage.block_format {
            Some(format) => {
                let encoder =
                    (self.worker.resources.create_block_encoder)(format, BLOCK_BUFFER_FACTOR * buffer_bytes)?;
                Writer::Blocks(BlockWriter::new(encoder, store))
            }
            None => Writer::Partitions(PartitionWriter::new(
                &self.stage.layouts,
                self.request.partition_count,
                buffer_bytes,
                store,
            )),
        };
        loop {
            let Some(item) = self.remaining_items.lock().pop_front() else { break };
            let (share, slice) = match item {
                WorkItem::Containers(share) => (share, 0..0),
                WorkItem::Slice(slice) => (Vec::new(), slice),
            };
            // Partial groups without keys must meet in one partition, and sorted rows keep the order of their slices.
            let last_partition =
                if self.stage.operators.is_some() { self.request.partition_count - 1 } else { 0 };
            let default_partition = slice.start.min(last_partition);
            let write_rows =
                |stream_index, rows: &RecordBatch, visit_hashes: &mut dyn FnMut(&[u32])| match &mut writer {
                    Writer::Partitions(writer) => {
                        writer.add_rows(stream_index, rows, default_partition, visit_hashes)
                    }
                    Writer::Blocks(writer) => writer.add_rows(rows, default_partition),
                };
            self.run_item(share, slice, write_rows).await?;
            if let Writer::Blocks(writer) = &mut writer {
                writer.flush_blocks(default_partition)?;
            }
        }
        match writer {
            Writer::Partitions(writer) => writer.finish(),
            Writer::Blocks(writer) => Ok(writer.finish()),
        }
    }

    /// `write_rows` takes the index of a stream, its rows, and a function to call with the hashes of their keys.
    async fn run_item(
        &self,
        share: ThreadShare,
        slice: Range<u32>,
        mut write_rows: impl FnMut(usize, &RecordBatch, &mut dyn FnMut(&[u32])) -> Result<()>,
    ) -> Result<()> {
        let start_scan = |scan| ShareScan::new(self.worker.clone(), scan, share, self.statistics.clone());
        let mut inputs: Vec<BatchStream> = Vec::new();
        match &self.stage.source {
            Source::Inputs => {}
            Source::Rows(scan) => inputs.push(start_scan(scan).into_batches(scan.clone())),
            Source::PartialGroups(scan, groups, row_scan) => {
                return self
                    .write_groups(start_scan(scan), scan, groups, row_scan.as_ref(), write_rows)
                    .await;
            }
            Source::CountedGroups(groups) => {
                let states = self.merge_groups(groups, &slice).await?.into_states()?;
                return write_rows(0, &states, &mut |_| {});
            }
            Source::MergedGroups(groups) => {
                let results = self.merge_groups(groups, &slice).await?.into_results()?;
                let starts = (0..results.num_rows()).step_by(BATCH_ROWS);
                let slice_results =
                    move |start: usize| Ok(results.slice(start, BATCH_ROWS.min(results.num_rows() - start)));
                inputs.push(stream::iter(starts.map(slice_results)).boxed());
            }
        }
        let input_row_count = Arc::new(AtomicUsize::new(0));
        let count_rows = |input: BatchStream| {
            let row_count = input_row_count.clone();
            input.inspect_ok(move |rows| _ = row_count.fetch_add(rows.num_rows(), Ordering::Relaxed)).boxed()
        };
        let mut batches = match &self.stage.operators {
            None => count_rows(inputs.swap_remove(0)),
            Some(operators) => {
                let schemas = &operators.input_schemas[inputs.len()..];
                let first_index = self.request.inputs.len() - schemas.len();
                for (index, schema) in (first_index..).zip(schemas) {
                    inputs.push(
                        self.read_input(index, &slice, vec![schema.clone()]).map_ok(|(_, rows)| rows).boxed(),
                    );
                }
                operators.execute(inputs.into_iter().map(count_rows).collect(), &self.limits).await?
            }
        };
        let mut output_row_count = 0;
        while let Some(rows) = batches.try_next().await? {
            output_row_count += rows.num_rows();
            let input_row_count = input_row_count.load(Ordering::Relaxed);
            if output_row_count > FREE_OUTPUT_ROWS + MAX_ROW_EXPANSION * input_row_count {
                return Err(Error::invalid_input(format!(
                    "a stage has made {output_row_count} rows of {input_row_count}; the limit is {MAX_ROW_EXPANSION} for each"
                )));
            }
            write_rows(0, &rows, &mut |_| {})?;
        }
        Ok(())
    }

    /// Writes each page of `share` as the groups of `scan`, or as the rows of `row_scan`.
    async fn write_groups(
        &self,
        mut share: ShareScan,
        scan: &Arc<CompiledScan>,
        groups: &PartialGroups,
        row_scan: Option<&Arc<CompiledScan>>,
        mut write_rows: impl FnMut(usize, &RecordBatch, &mut dyn FnMut(&[u32])) -> Result<()>,
    ) -> Result<()> {
        let mut choice = PageChoice::new(self.get_buffer_bytes() as u64, self.request.partition_count);
        loop {
            choice.is_grouped |= row_scan.is_none();
            let page_scan = row_scan.filter(|_| !choice.is_grouped).unwrap_or(scan);
            let Some(page) = share.scan_page(page_scan, choice.byte_count).await? else { return Ok(()) };
            let Some(first_batch) = page.batches.first() else { continue };
            let key_count = if choice.is_grouped { groups.get_streams()[0].key_count } else { 0 };
            let mut output_count = 0;
            for batch in &page.batches {
                let streams =
                    if choice.is_grouped { groups.split_page(batch) } else { groups.split_rows(batch) }?;
                for (index, rows) in &streams {
                    write_rows(*index, rows, &mut |hashes| choice.record_hashes(*index, hashes))?;
                }
                output_count += streams.iter().map(|(_, rows)| rows.num_rows()).max().unwrap_or(0);
            }
            choice.finish_page(
                &first_batch.columns()[..key_count],
                page.statistics.rows_matched,
                output_count,
            )?;
        }
    }

    async fn merge_groups<'a>(
        &self,
        groups: &'a PartialGroups,
        slice: &Range<u32>,
    ) -> Result<PartitionMerger<'a>> {
        let schemas = groups.get_streams().iter().map(|stream| stream.schema.clone()).collect();
        let mut input = self.read_input(0, slice, schemas);
        let mut merger = groups.create_merger()?;
        let mut reserve_memory = self.limits.create_reservation("the merge of groups");
        while let Some((stream_index, rows)) = input.try_next().await? {
            merger.add_rows(stream_index, &rows)?;
            reserve_memory(merger.get_memory_size() * MERGE_OVERHEAD_FACTOR)?;
        }
        Ok(merger)
    }

    /// Returns the rows of an input with the index of their stream. `schemas` has one element for each stream.
    fn read_input(
        &self,
        index: usize,
        slice: &Range<u32>,
        schemas: Vec<SchemaRef>,
    ) -> BoxStream<'static, Result<(usize, RecordBatch)>> {
        let input = &self.request.inputs[index];
        let partitions = if input.is_broadcast { 0..u32::MAX } else { slice.clone() };
        let (owner, exchange) = self.exchange.key;
        let responses =
            read_partitions(self.worker.clone(), exchange, owner, input.sources.clone(), partitions);
        let lost_source = self.lost_source.clone();
        let schemas: Arc<[_]> = schemas.into();
        let decode_response = move |ReceivedChunks { payload, headers }| {
            let schemas = schemas.clone();
            let chunks = stream::iter(headers).map(move |header| {
                let stream_index = header.stream_index as usize;
                let schema = schemas.get(stream_index);
                let schema = schema
                    .ok_or_else(|| Error::invalid_input(format!("the input has no stream {stream_index}")))?;
                let batches = decode_chunk(schema, payload.slice(header.range))?;
                Result::<_>::Ok(stream::iter(batches).map(move |rows| Ok((stream_index, rows))))
            });
            chunks.try_flatten()
        };
        let responses = responses.map_err(move |lost| lost_source.get_or_init(|| lost).1.clone());
        responses.map_ok(decode_response).try_flatten().boxed()
    }
}
