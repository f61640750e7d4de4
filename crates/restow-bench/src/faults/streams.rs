//! Splits and merges write streams under the other clients, and runs consumers of sources that are killed at any step.
//!
//! The consumers have a table of their own, with one row for each offset.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::{TryStreamExt, stream};
use rand::Rng;
use rand::seq::IteratorRandom;
use restow_client::{ErrorKind, SourceRange, SqlOptions, StatementCommit, TableOptions};
use restow_protocol::messages::directory::FindTable;
use restow_protocol::messages::streams::ChangeStreams;
use restow_types::{GroupId, Result, TableSchema};

use super::load::{Load, REQUEST_TIMEOUT, Worker};

pub(super) const CONSUMER_COUNT: usize = 6;
/// Two consumers compete for each.
const SOURCE_COUNT: i64 = 3;
const MAX_BATCH_ROWS: u64 = 50;
const CONTAINER_ROWS: u64 = 5000;
const MAX_STREAM_COUNT: usize = 6;
const MEAN_CHANGE_INTERVAL_MS: u64 = 700;
const MEAN_BATCH_INTERVAL_MS: u64 = 100;

/// The acknowledged ranges of offsets, by source.
pub(super) type AcknowledgedOffsets = BTreeMap<i64, Vec<Range<u64>>>;

fn get_table_name(load: &Load) -> String {
    format!("{}_messages", load.table)
}

fn generate_batch(source: i64, offsets: Range<u64>) -> Result<RecordBatch> {
    let sources = Int64Array::from_iter_values(offsets.clone().map(|_| source));
    let offsets = Int64Array::from_iter_values(offsets.map(|offset| offset as i64));
    let columns = [("source", sources), ("position", offsets)];
    Ok(RecordBatch::try_from_iter_with_nullable(
        columns.map(|(name, array)| (name, Arc::new(array) as ArrayRef, true)),
    )?)
}

pub(super) async fn create_message_table(worker: &Worker) -> Result<()> {
    let schema = TableSchema::from_arrow(&generate_batch(0, 0..0)?.schema())?;
    let options = TableOptions { container_rows: CONTAINER_ROWS, ..TableOptions::default() };
    worker.client.create_table(&get_table_name(&worker.load), schema, options).await.map(drop)
}

pub(super) async fn run_stream_changes(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await {
        let table =
            if worker.random.random() { worker.load.table.clone() } else { get_table_name(&worker.load) };
        _ = change_streams(&mut worker, &table).await;
    }
}

async fn change_streams(worker: &mut Worker, table: &str) -> Result<()> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.get_table_snapshot(table).await?;
    let stream_count = snapshot.iter_open_containers().count();
    let entry = snapshot.iter_open_containers().choose(&mut worker.random);
    let stream = entry.map_or(0, |entry| entry.stream);
    let is_split = stream == 0 || worker.random.random_range(0..MAX_STREAM_COUNT) >= stream_count;
    let (stream, part_count) = if is_split { (stream, 2) } else { ((stream - 1) / 2, 1) };
    let request = ChangeStreams {
        table: snapshot.id,
        stream,
        part_count,
        pending_count: worker.random.random_range(0..3),
    };
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let location = client.get_pool().call_directory(&FindTable { name: table.to_owned() }, deadline).await?;
    let replicas = location.map(|location| location.replicas).unwrap_or_default();
    client.get_pool().call_leader(GroupId::Table(snapshot.id), &replicas, &request, deadline).await?;
    if client.get_table_snapshot(table).await?.iter_open_containers().count() != stream_count {
        worker
            .load
            .add_coverage(if is_split { "splits of write streams" } else { "merges of write streams" }, 1);
    }
    Ok(())
}

/// Each run starts from the stored offset, and ends at an error or when it is killed.
pub(super) async fn run_consumer(mut worker: Worker, index: usize) {
    let source = index as i64 % SOURCE_COUNT;
    while worker.wait_for_next_request(MEAN_BATCH_INTERVAL_MS).await {
        match consume_source(&mut worker, source).await {
            Ok(()) => worker.load.add_coverage("killed consumers", 1),
            Err(error) if error.kind == ErrorKind::Conflict => {
                worker.load.add_coverage("conflicts of offsets", 1)
            }
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::Unavailable | ErrorKind::OutcomeUnknown | ErrorKind::Overloaded
                ) => {}
            Err(error) => worker.load.record_problem(format_args!("{} has failed: {error}", worker.name)),
        }
    }
}

async fn consume_source(worker: &mut Worker, source: i64) -> Result<()> {
    let client = worker.client.clone();
    let load = worker.load.clone();
    let table = get_table_name(&load);
    let list_ends = |ranges: &Vec<Range<u64>>| ranges.iter().map(|range| range.end).max();
    let acknowledged_end = load.acknowledged_offsets.lock().get(&source).and_then(list_ends);
    let stored_end =
        client.with_timeout(REQUEST_TIMEOUT).get_offsets(&table).await?.get(&source.to_string()).copied();
    if stored_end < acknowledged_end {
        load.record_problem(format_args!(
            "source {source} ends at {stored_end:?}, but {acknowledged_end:?} was acknowledged"
        ));
    }
    let mut start = stored_end.unwrap_or(0);
    while worker.wait_for_next_request(MEAN_BATCH_INTERVAL_MS).await {
        let offsets = start..start + worker.random.random_range(1..=MAX_BATCH_ROWS);
        let commit = StatementCommit::for_source(
            SourceRange { source: source.to_string(), offsets: offsets.clone() },
            None,
        )?;
        let append = client.append_with_commit(
            &table,
            stream::iter([generate_batch(source, offsets.clone())]),
            &commit,
        );
        let Ok(result) = tokio::time::timeout(worker.choose_timeout(0.2), append).await else { break };
        result?;
        start = offsets.end;
        load.acknowledged_offsets.lock().entry(source).or_default().push(offsets);
        load.add_coverage("appends with offsets", 1);
    }
    Ok(())
}

/// Records a problem unless each source has one row for each offset up to its stored end, which covers every
/// acknowledged append.
pub(super) async fn check_message_table(worker: &Worker) -> Result<()> {
    let load = &worker.load;
    let table = get_table_name(load);
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let ends = client.get_offsets(&table).await?;
    let query = format!("SELECT source, position FROM {table} ORDER BY _row_id");
    let mut positions = BTreeMap::<i64, Vec<i64>>::new();
    for batch in client.sql(&query, &SqlOptions::default()).await?.try_collect::<Vec<_>>().await? {
        let [sources, offsets] = [0, 1].map(|index| batch.column(index).as_primitive::<Int64Type>().values());
        sources
            .iter()
            .zip(offsets)
            .for_each(|(source, offset)| positions.entry(*source).or_default().push(*offset));
    }
    // The append of a killed consumer can still be published.
    if client.get_offsets(&table).await? != ends {
        return Err(restow_types::Error::unavailable("the offsets have changed during the check"));
    }
    for source in 0..SOURCE_COUNT {
        let end = ends.get(&source.to_string()).copied().unwrap_or(0);
        let rows = positions.remove(&source).unwrap_or_default();
        if !rows.iter().copied().eq(0..end as i64) {
            load.record_problem(format_args!(
                "source {source} ends at {end}, and its {} rows are not its offsets in order",
                rows.len()
            ));
        }
        let mut ranges = load.acknowledged_offsets.lock().get(&source).cloned().unwrap_or_default();
        ranges.push(end..end);
        ranges.sort_by_key(|range| range.start);
        if ranges.windows(2).any(|pair| pair[0].end > pair[1].start) || ranges.last() != Some(&(end..end)) {
            load.record_problem(format_args!(
                "the acknowledged offsets of source {source} overlap, or pass its end, {end}"
            ));
        }
    }
    Ok(())
}
