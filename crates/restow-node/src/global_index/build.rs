//! The partitions' side of a build: reads their rows from the containers, from many nodes at once.
//!
//! It reads two `slices` at a time, so that one is received while the other is ordered and written. In an index's first
//! build all its nodes ask the same replicas, so `shuffle` reads each container once for all of them.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use restow_partition::SegmentWriter;
use restow_protocol::ReplicaFailures;
use restow_protocol::messages::index_feed::{ExtractionCursor, MAX_ROW_SOURCES, RowSource};
use restow_protocol::messages::index_shuffle::{ShuffleId, ShuffleRows, ShuffledRows};
use restow_protocol::page_payload::decode_batches;
use restow_types::{ContainerId, Error, NodeId, Result, RowIdSet};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use super::PartitionCopy;
use super::fill::Fill;
use super::pacing::CallPacer;
use super::shuffle::PAGE_DIVISOR;
use super::slices::SlicePlanner;
use crate::process::metrics::metric;

/// The slices that share the memory of a build. Each holds one permit.
pub(super) const CONCURRENT_SLICE_COUNT: u32 = 2;
/// For each slice.
const CONCURRENT_CALL_COUNT: usize = 12;
/// The sources of a node that takes longer for one response, or for its next rows, are read from their other replicas.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(40);
/// Once all but this share of a slice's requests have finished, the others get as long again, and at least this long.
/// They then go to their next replicas.
const LATE_REQUEST_DIVISOR: usize = 8;
const MIN_LATE_DELAY: Duration = Duration::from_secs(2);

/// Reads the containers for some copies of one index.
struct Build<'a> {
    fill: &'a Fill,
    /// In the order of the cells of `template`.
    copies: Vec<Arc<PartitionCopy>>,
    /// A request without sources.
    template: ShuffleRows,
    slice_bytes: usize,
    planner: Mutex<SlicePlanner>,
    failures: Mutex<ReplicaFailures>,
    /// Only for a first build, which all nodes run at once.
    pacer: Option<Mutex<CallPacer>>,
}

/// What remains to be read of a slice from one node.
struct SourceRead {
    node: NodeId,
    request: ShuffleRows,
    /// The start of the first call since the latest rows.
    wait_start_time: Option<Instant>,
}

impl Fill {
    /// Returns whether `copy` lacks this fill's rows in most of the table's containers.
    pub(super) fn lacks_most_containers(&self, copy: &PartitionCopy) -> bool {
        let missing = self.row_ids.to_difference(copy.store.get_contents().get_coverage());
        2 * missing.iter_container_ranges().count()
            > self.state.list_indexed_rows(copy).iter_container_ranges().count()
    }

    /// Returns the shuffle that this fill takes part in, if any.
    pub(super) fn find_shuffle(&self) -> Option<ShuffleId> {
        let index = self.state.find_index(&self.copies[0])?;
        let is_first_build = !index.is_readable() && self.lacks_most_containers(&self.copies[0]);
        is_first_build.then(|| self.state.create_shuffle_id(index))
    }

    /// Adds the fill's rows to `copies`. Each slice takes one of `permits`, so that concurrent builds take turns.
    pub(super) async fn read_containers(
        &self,
        copies: &[Arc<PartitionCopy>],
        shuffle: Option<ShuffleId>,
        permits: &Semaphore,
    ) -> Result<()> {
        let service = &self.follower.service;
        let (ids, targets) = self.state.list_targets(|id| copies.iter().any(|copy| copy.id == id));
        let Some(target) = targets.first().cloned() else { return Ok(()) };
        let slice_bytes = service.build_bytes / CONCURRENT_SLICE_COUNT as usize;
        let build = Build {
            fill: self,
            copies: ids[0].1.iter().map(|id| self.state.copies[id].clone()).collect(),
            template: ShuffleRows {
                table: self.follower.table,
                shuffle,
                target,
                sources: Vec::new(),
                cursor: ExtractionCursor::default(),
                max_bytes: slice_bytes / PAGE_DIVISOR / 4,
                newest_needed_container: ContainerId::MAX,
            },
            slice_bytes,
            planner: Mutex::new(SlicePlanner::new(self.list_all_sources().await?, slice_bytes)),
            failures: Mutex::default(),
            pacer: shuffle.map(|_| Mutex::new(service.pacer)),
        };
        // A slice that fails cancels no other, so an unreadable container leaves the newer ones covered.
        join_all((0..CONCURRENT_SLICE_COUNT).map(|_| build.read_slices(permits))).await.into_iter().collect()
    }

    async fn list_all_sources(&self) -> Result<Vec<RowSource>> {
        let mut sources = Vec::new();
        loop {
            let page = self.list_sources(&self.row_ids.to_difference(&join_row_ids(&sources))).await?;
            let is_last_page = page.len() < MAX_ROW_SOURCES;
            sources.extend(page);
            if is_last_page {
                return Ok(sources);
            }
        }
    }
}

fn join_row_ids(sources: &[RowSource]) -> RowIdSet {
    Vec::from_iter(sources.iter().map(RowSource::get_row_ids)).iter().collect()
}

fn record_step(step: &str, start_time: Instant) {
    metric!(HistogramVec, "restow_index_slice_seconds", "Steps of the slices of builds", step = step)
        .observe(start_time.elapsed().as_secs_f64());
}

impl Build<'_> {
    async fn read_slices(&self, permits: &Semaphore) -> Result<()> {
        loop {
            let _permit = permits.acquire().await;
            let Some(slice) = self.planner.lock().start_slice() else { return Ok(()) };
            let start_time = Instant::now();
            let (writers, byte_count) = self.receive_rows(&slice).await?;
            record_step("receive", start_time);
            self.planner.lock().finish_slice(&slice, byte_count);
            let start_time = Instant::now();
            self.fill.finish_segments(&self.copies, writers, &join_row_ids(&slice)).await?;
            record_step("write", start_time);
        }
    }

    /// Returns a writer with the rows of each copy, and their decoded size.
    async fn receive_rows(&self, slice: &[RowSource]) -> Result<(Vec<SegmentWriter>, usize)> {
        let sources = Vec::from_iter(slice.iter().filter(|source| source.row_count > 0).cloned());
        let nodes = HashSet::<_>::from_iter(sources.iter().flat_map(|source| &source.replicas).copied());
        self.fill.follower.service.node.pool.discover_nodes(&Vec::from_iter(nodes)).await;
        let mut reads = VecDeque::from(self.assign_sources(sources, ExtractionCursor::default(), None)?);
        // Otherwise all nodes would ask the same few at the same time.
        reads.make_contiguous().shuffle(&mut rand::rng());
        let late_count = (reads.len() / LATE_REQUEST_DIVISOR).max(usize::from(reads.len() > 2));
        let start_time = Instant::now();
        let mut late_time = None;
        let mut late_nodes = HashSet::new();
        let mut writers = Vec::from_iter(self.copies.iter().map(|copy| copy.store.create_writer()));
        let mut byte_count = 0;
        let mut calls = FuturesUnordered::new();
        loop {
            while calls.len() < CONCURRENT_CALL_COUNT
                && let Some(read) = reads.pop_front()
            {
                calls.push(self.call_source(read));
            }
            if calls.len() + reads.len() <= late_count {
                late_time.get_or_insert_with(|| Instant::now() + start_time.elapsed().max(MIN_LATE_DELAY));
            }
            let Some((mut read, result)) = calls.next().await else { break };
            match result {
                Ok((response, payload)) => {
                    byte_count += self.add_batches(&mut writers, &response, payload)?;
                    read.advance(&response);
                }
                Err(error) => {
                    let SourceRead { node, request, .. } = read;
                    tracing::warn!("cannot read table {} on node {node} for a build: {error}", request.table);
                    self.failures.lock().record_failure(request.sources[0].manifest.container, node, error);
                    reads.extend(self.assign_sources(request.sources, request.cursor, None)?);
                    continue;
                }
            }
            let is_late =
                late_time.is_some_and(|time| time <= Instant::now()) && late_nodes.insert(read.node);
            if is_late {
                let moved =
                    self.assign_sources(read.request.sources, read.request.cursor, Some(read.node))?;
                // A request moves only once.
                late_nodes.extend(moved.iter().map(|read| read.node));
                reads.extend(moved);
            } else if !read.request.sources.is_empty() {
                reads.push_back(read);
            }
            // A segment can end only between containers, since a rewritten one is not in the order of its row ids.
            if writers.iter().map(SegmentWriter::get_pending_bytes).sum::<usize>() >= self.slice_bytes {
                writers = try_join_all(writers.into_iter().map(|writer| self.fill.write_run(writer))).await?;
            }
        }
        Ok((writers, byte_count))
    }

    async fn call_source(&self, mut read: SourceRead) -> (SourceRead, Result<(ShuffledRows, Bytes)>) {
        if let Some(call_time) =
            self.pacer.as_ref().map(|pacer| pacer.lock().reserve_call_time(Instant::now()))
        {
            sleep_until(call_time).await;
        }
        if read.wait_start_time.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_TIMEOUT {
            return (read, Err(Error::unavailable(format!("it has sent no rows for {PROGRESS_TIMEOUT:?}"))));
        }
        read.request.newest_needed_container = self.planner.lock().get_newest_needed_container();
        let pool = &self.fill.follower.service.node.pool;
        let call = pool.call_with_payload(read.node, &read.request, Bytes::new());
        let result = timeout(RESPONSE_TIMEOUT, call).await.map_err(Error::unavailable);
        (read, result.and_then(|result| Ok(result?)))
    }

    /// Returns one read for each node. `cursor` is the position in the first of `sources`.
    fn assign_sources(
        &self,
        sources: Vec<RowSource>,
        mut cursor: ExtractionCursor,
        late_node: Option<NodeId>,
    ) -> Result<Vec<SourceRead>> {
        let pool = &self.fill.follower.service.node.pool;
        let mut requests = BTreeMap::new();
        for source in sources {
            let mut nodes = source.replicas.clone();
            nodes.sort_by_key(|node| (pool.is_suspected(*node), Some(*node) == late_node));
            let node = self.failures.lock().choose_replica(source.manifest.container, nodes)?;
            let create_request =
                || ShuffleRows { cursor: std::mem::take(&mut cursor), ..self.template.clone() };
            requests.entry(node).or_insert_with(create_request).sources.push(source);
        }
        Ok(requests
            .into_iter()
            .map(|(node, request)| SourceRead { node, request, wait_start_time: None })
            .collect())
    }

    /// Returns the decoded size of the rows.
    fn add_batches(
        &self,
        writers: &mut [SegmentWriter],
        response: &ShuffledRows,
        mut payload: Bytes,
    ) -> Result<usize> {
        let lengths = &response.batch_lengths;
        let cell_count = writers.len();
        if !lengths.len().is_multiple_of(cell_count) || lengths.iter().sum::<usize>() != payload.len() {
            return Err(Error::internal(format!(
                "received {} batches for {cell_count} cells",
                lengths.len()
            )));
        }
        let sum_bytes =
            |writers: &[SegmentWriter]| writers.iter().map(SegmentWriter::get_pending_bytes).sum::<usize>();
        let earlier_bytes = sum_bytes(writers);
        for (position, length) in (0..cell_count).cycle().zip(lengths) {
            let batches = decode_batches(&self.copies[position].schema, payload.split_to(*length))?;
            batches.into_iter().for_each(|rows| writers[position].add_rows(rows));
        }
        Ok(sum_bytes(writers) - earlier_bytes)
    }
}

impl SourceRead {
    fn advance(&mut self, response: &ShuffledRows) {
        if response.batch_lengths.is_empty() {
            return;
        }
        let ShuffleRows { sources, cursor, .. } = &mut self.request;
        sources.drain(..response.finished_source_count.min(sources.len()));
        *cursor = ExtractionCursor::default();
        if let Some((source, position)) = sources.first_mut().zip(response.position) {
            (source.manifest, *cursor) = position;
        }
        self.wait_start_time = None;
    }
}
