//! The partitions' side of a build: reads their rows from the containers, from many nodes at once.
//!
//! A build has rounds, each of which takes the next containers of every source node and makes one segment. In an
//! index's first build all its nodes compute the same rounds, so `shuffle` reads each container once for all of them.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use restow_partition::SegmentWriter;
use restow_protocol::ReplicaFailures;
use restow_protocol::messages::index_feed::{ExtractionCursor, MAX_ROW_SOURCES, RowSource};
use restow_protocol::messages::index_shuffle::{ShuffleId, ShuffleRows, ShuffledRows};
use restow_protocol::page_payload::decode_batches;
use restow_types::{Error, GlobalIndex, NodeId, Result, RowIdSet};
use tokio::time::{Instant, sleep_until};

use super::PartitionCopy;
use super::fill::Fill;
use super::pacing::CallPacer;
use super::shuffle::PAGE_DIVISOR;

/// A round takes containers of each source node until they have this many rows. It does not follow the node's memory,
/// since nodes with different rounds would wait for each other.
const ROUND_ROWS_PER_NODE: u64 = 1 << 21;
const CONCURRENT_CALL_COUNT: usize = 16;
/// The sources of a node that takes longer for one response are read from their other replicas.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the replicas of `source` in the order in which to ask them, which is the same on all nodes.
pub(super) fn iter_source_nodes(source: &RowSource) -> impl Iterator<Item = NodeId> {
    let mut nodes = source.replicas.clone();
    nodes.sort_unstable();
    let first_index = source.manifest.container.0 as usize % nodes.len().max(1);
    nodes.rotate_left(first_index);
    nodes.into_iter()
}

/// New containers are last in `sources`, so they change none of the earlier rounds' assignments.
fn divide_into_rounds(sources: Vec<RowSource>) -> Vec<Vec<RowSource>> {
    let mut rounds = Vec::new();
    let mut positions = HashMap::new();
    for source in sources {
        let (round, row_count) = positions.entry(iter_source_nodes(&source).next()).or_insert((0, 0));
        if *row_count >= ROUND_ROWS_PER_NODE {
            *round += 1;
            *row_count = 0;
        }
        *row_count += source.row_count;
        rounds.resize_with(rounds.len().max(*round + 1), Vec::new);
        rounds[*round].push(source);
    }
    rounds
}

/// Reads the containers for some copies of one index.
struct Build<'a> {
    fill: &'a Fill,
    /// In the order of the cells of `template`.
    copies: Vec<Arc<PartitionCopy>>,
    /// A request without sources.
    template: ShuffleRows,
    failures: ReplicaFailures,
    /// Only for a first build, which all nodes run at once.
    pacer: Option<CallPacer>,
}

impl Fill {
    /// Returns whether `copy` lacks this fill's rows in most of the table's containers.
    pub(super) fn lacks_most_containers(&self, copy: &PartitionCopy) -> bool {
        let missing = self.row_ids.to_difference(copy.store.get_contents().get_coverage());
        2 * missing.iter_container_ranges().count()
            > self.state.outline.summary.row_ids.iter_container_ranges().count()
    }

    fn is_in_first_build(&self, index: &GlobalIndex, copy: &PartitionCopy) -> bool {
        !index.is_readable() && self.lacks_most_containers(copy)
    }

    /// Returns the shuffle that this fill takes part in, if any.
    pub(super) fn find_shuffle(&self) -> Option<ShuffleId> {
        let outline = &self.state.outline;
        let index = outline.global_indexes.indexes.iter().find(|index| index.id == self.copies[0].index)?;
        let id =
            ShuffleId { lineage: outline.summary.lineage, index: index.id, created_at: index.created_at };
        self.is_in_first_build(index, &self.copies[0]).then_some(id)
    }

    /// Makes all nodes start a table's first builds in the same order.
    pub(super) async fn wait_for_earlier_shuffles(&self, shuffle: ShuffleId) {
        let mut changes = self.follower.subscribe_to_coverage();
        let has_earlier_shuffle = || {
            self.follower.get_state().is_some_and(|state| {
                let partitions = state.outline.global_indexes.iter_partitions();
                partitions.filter(|(index, _)| index.id < shuffle.index).any(|(index, partition)| {
                    state.copies.get(&partition.id).is_some_and(|copy| self.is_in_first_build(index, copy))
                })
            })
        };
        while has_earlier_shuffle() && changes.changed().await.is_ok() {}
    }

    /// Adds the fill's rows to `copies`. The caller holds a permit for the memory.
    pub(super) async fn read_containers(
        &self,
        copies: &[Arc<PartitionCopy>],
        shuffle: Option<ShuffleId>,
    ) -> Result<()> {
        let (ids, targets) = self.state.list_targets(|id| copies.iter().any(|copy| copy.id == id));
        let Some(target) = targets.first().cloned() else { return Ok(()) };
        let template = ShuffleRows {
            table: self.follower.table,
            shuffle,
            target,
            sources: Vec::new(),
            cursor: ExtractionCursor::default(),
            max_bytes: self.follower.service.build_bytes / PAGE_DIVISOR / 4,
            has_last_sources: false,
        };
        let copies = ids[0].1.iter().map(|id| self.state.copies[id].clone()).collect();
        let pacer = shuffle.map(|_| self.follower.service.pacer);
        let mut build = Build { fill: self, copies, template, failures: ReplicaFailures::default(), pacer };
        let mut rounds = divide_into_rounds(self.list_all_sources().await?).into_iter().peekable();
        while let Some(round) = rounds.next() {
            let next_sources = rounds.peek().into_iter().flatten();
            build
                .run_round(round, next_sources.filter_map(|it| iter_source_nodes(it).next()).collect())
                .await?;
        }
        Ok(())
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

impl Build<'_> {
    /// `next_nodes` are the source nodes of the next round.
    async fn run_round(&mut self, mut sources: Vec<RowSource>, next_nodes: HashSet<NodeId>) -> Result<()> {
        let fill = self.fill;
        let row_ids = join_row_ids(&sources);
        let service = &fill.follower.service;
        sources.retain(|source| source.row_count > 0);
        let nodes = HashSet::<_>::from_iter(sources.iter().flat_map(|source| &source.replicas).copied());
        service.node.pool.discover_nodes(&Vec::from_iter(nodes)).await;
        let mut requests = VecDeque::from(self.assign_sources(sources, ExtractionCursor::default())?);
        requests.iter_mut().for_each(|(node, request)| request.has_last_sources = !next_nodes.contains(node));
        // Otherwise all nodes would ask the same few at the same time.
        requests.make_contiguous().shuffle(&mut rand::rng());
        let mut writers = Vec::from_iter(self.copies.iter().map(|copy| copy.store.create_writer()));
        let mut calls = FuturesUnordered::new();
        loop {
            while calls.len() < CONCURRENT_CALL_COUNT
                && let Some((node, request)) = requests.pop_front()
            {
                let call_time = self.pacer.as_mut().map(|pacer| pacer.reserve_call_time(Instant::now()));
                calls.push(async move {
                    if let Some(call_time) = call_time {
                        sleep_until(call_time).await;
                    }
                    let call = service.node.pool.call_with_payload(node, &request, Bytes::new());
                    let result =
                        tokio::time::timeout(RESPONSE_TIMEOUT, call).await.map_err(Error::unavailable);
                    (node, result.and_then(|result| Ok(result?)), request)
                });
            }
            let Some((node, result, mut request)) = calls.next().await else { break };
            match result {
                Ok((response, payload)) => {
                    self.add_batches(&mut writers, &response, payload)?;
                    request.sources.drain(..response.finished_source_count.min(request.sources.len()));
                    request.cursor = response.cursor;
                    requests.extend((!request.sources.is_empty()).then_some((node, request)));
                }
                Err(error) => {
                    tracing::warn!("cannot read table {} on node {node} for a build: {error}", request.table);
                    self.failures.record_failure(request.sources[0].manifest.container, node, error);
                    requests.extend(self.assign_sources(request.sources, request.cursor)?);
                }
            }
            // A segment can end only between containers, since a rewritten one is not in the order of its row ids.
            if writers.iter().map(SegmentWriter::get_pending_bytes).sum::<usize>() >= service.build_bytes {
                writers = try_join_all(writers.into_iter().map(|writer| fill.write_run(writer))).await?;
            }
        }
        fill.finish_segments(&self.copies, writers, &row_ids).await
    }

    /// Returns one request for each node. `cursor` is the position in the first of `sources`.
    fn assign_sources(
        &self,
        sources: Vec<RowSource>,
        mut cursor: ExtractionCursor,
    ) -> Result<Vec<(NodeId, ShuffleRows)>> {
        let mut requests = BTreeMap::new();
        for source in sources {
            let node = self.failures.choose_replica(source.manifest.container, iter_source_nodes(&source))?;
            let create_request =
                || ShuffleRows { cursor: std::mem::take(&mut cursor), ..self.template.clone() };
            requests.entry(node).or_insert_with(create_request).sources.push(source);
        }
        Ok(Vec::from_iter(requests))
    }

    fn add_batches(
        &self,
        writers: &mut [SegmentWriter],
        response: &ShuffledRows,
        mut payload: Bytes,
    ) -> Result<()> {
        let lengths = &response.batch_lengths;
        let cell_count = writers.len();
        if !lengths.len().is_multiple_of(cell_count) || lengths.iter().sum::<usize>() != payload.len() {
            return Err(Error::internal(format!(
                "received {} batches for {cell_count} cells",
                lengths.len()
            )));
        }
        for (position, length) in (0..cell_count).cycle().zip(lengths) {
            let batches = decode_batches(&self.copies[position].schema, payload.split_to(*length))?;
            batches.into_iter().for_each(|rows| writers[position].add_rows(rows));
        }
        Ok(())
    }
}
