//! Sends the rows of appended blocks to the copies of their partitions, ahead of the append's commit.
//!
//! The container's leader splits each block once, while it stages it. Large parts go straight to their nodes. Small ones
//! go through one node of each of about √N groups, so an append costs its leader √N calls. No answer depends on any of
//! this: `pushed_rows` keeps a part until a publication names its block, and `fill` fetches what has not arrived.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::UInt32Array;
use arrow::compute::take_record_batch;
use restow_format::{DataBlockReader, EncodedBlock};
use restow_partition::{IndexLayout, RowExtractor, SourceBlock};
use restow_protocol::messages::index_feed::{BlockPart, EncodedPartitionRows};
use restow_protocol::page_payload::encode_batches;
use restow_state::table::TableSnapshot;
use restow_types::{ContainerId, NodeId, Result, RowIdSet, TableId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::GlobalIndexService;
use super::feed_links::DeliveryGuard;
use crate::node::CALL_TIMEOUT;
use crate::process::metrics::metric;

/// The indexes that a block is split by are read again at this age. New partitions take longer to build.
const INDEX_REFRESH_PERIOD: Duration = Duration::from_secs(1);
/// At this age, a block waits for that read.
const MAX_INDEX_AGE: Duration = Duration::from_secs(15);
/// The upload of a block with this many rows waits for its parts to arrive, which take longer than a commit.
const MIN_AWAITED_ROW_COUNT: u64 = 1 << 15;
/// An append waits at most this long for the feed, when it opens and for each large block.
const MAX_FEED_WAIT: Duration = Duration::from_secs(2);
/// The rest of a larger append would only evict its own first parts, so `fill` fetches it.
const MAX_PUSHED_ROW_COUNT: u64 = 1 << 24;
/// From this row of an append on, its parts become segments before its commit. Tails take the rows before it at once.
const MIN_BULK_ROW_COUNT: u64 = 1 << 19;
/// Unless those segments would have fewer rows than this on average.
const MIN_BULK_SEGMENT_ROW_COUNT: usize = 512;
/// The parts of a block are taken to have this many times its bytes, until it has been split.
const SPLIT_GROWTH_FACTOR: usize = 4;
/// Up to this many nodes get their parts directly.
const MAX_DIRECT_NODE_COUNT: usize = 16;
/// So does a part of this size, whose bytes cost more than a call.
const MIN_DIRECT_PART_BYTES: usize = 32 << 10;

impl GlobalIndexService {
    /// Returns whether the table had a global index at this node's last version read.
    pub fn has_indexes(&self, table: TableId) -> bool {
        let snapshot = self.node.versions.find_handle(table).and_then(|handle| handle.get_cached_snapshot());
        snapshot.is_some_and(|snapshot| !snapshot.global_indexes.indexes.is_empty())
    }

    /// Delays an append while the indexes have more rows than they can take. It waits for no unresponsive node.
    pub async fn wait_for_feed_capacity(&self, table: TableId) {
        if !self.links.has_capacity() && self.has_indexes(table) {
            let _timer = start_feed_timer("backpressure");
            _ = timeout(MAX_FEED_WAIT, self.links.wait_for_capacity()).await;
        }
    }

    /// `block` has been validated as the rows at `row_positions` of an append.
    pub async fn feed_block(
        self: &Arc<Self>,
        table: TableId,
        block: EncodedBlock,
        row_positions: Range<u64>,
    ) {
        if row_positions.start >= MAX_PUSHED_ROW_COUNT {
            return;
        }
        let is_awaited = row_positions.end - row_positions.start >= MIN_AWAITED_ROW_COUNT;
        let deadline = Instant::now() + MAX_FEED_WAIT;
        if is_awaited {
            self.wait_for_feed_capacity(table).await;
        }
        let (delivery, delivered) = oneshot::channel();
        let service = self.clone();
        let is_bulk = is_awaited && row_positions.end >= MIN_BULK_ROW_COUNT;
        tokio::spawn(async move {
            if let Err(error) = service.push_block(table, block, is_bulk, Arc::new(delivery)).await {
                tracing::debug!("cannot push a block of table {table} to its global indexes: {error}");
            }
        });
        if is_awaited {
            _ = tokio::time::timeout_at(deadline.into(), delivered).await;
        }
    }

    async fn push_block(
        &self,
        table: TableId,
        block: EncodedBlock,
        is_bulk: bool,
        delivery: DeliveryGuard,
    ) -> Result<()> {
        let Some(snapshot) = self.read_indexed_snapshot(table).await? else { return Ok(()) };
        let charge = self.links.charge_bytes(block.bytes.len() * SPLIT_GROWTH_FACTOR)?;
        let timer = start_feed_timer("split");
        let parts = self.urgent_workers.run_job(move || split_block(&snapshot, &block)).await?;
        drop((timer, charge));
        let node_count = parts.len();
        let row_counts = || parts.iter().flat_map(|it| &it.batches).flat_map(|it| &it.row_counts);
        let row_count: usize = row_counts().map(|(_, count)| *count as usize).sum();
        let is_bulk = is_bulk && row_count >= row_counts().count() * MIN_BULK_SEGMENT_ROW_COUNT;
        let is_direct = is_bulk
            || node_count <= MAX_DIRECT_NODE_COUNT
            || parts.iter().map(BlockPart::sum_bytes).sum::<usize>() >= node_count * MIN_DIRECT_PART_BYTES;
        let group_size = if is_direct { 1 } else { node_count.isqrt() + 1 };
        let mut parts = parts.into_iter().peekable();
        while parts.peek().is_some() {
            self.links.send_to_group(parts.by_ref().take(group_size).collect(), is_bulk, Some(&delivery));
        }
        Ok(())
    }

    /// Returns a recent snapshot, if it has a global index.
    async fn read_indexed_snapshot(&self, table: TableId) -> Result<Option<Arc<TableSnapshot>>> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        // The leaders of a table without an index need no list of its containers.
        if !self.has_indexes(table)
            && !self
                .node
                .get_table(table)?
                .read_recent_header(INDEX_REFRESH_PERIOD, deadline)
                .await?
                .has_global_indexes
        {
            return Ok(None);
        }
        let handle = self.node.versions.get_handle(table);
        let age = handle.get_last_read_time().map_or(Duration::MAX, |time| time.elapsed());
        let snapshot = match age < MAX_INDEX_AGE && self.has_indexes(table) {
            true => handle.get_cached_snapshot(),
            false => handle.read_snapshot_unless_dropped(deadline).await?,
        };
        if (INDEX_REFRESH_PERIOD..MAX_INDEX_AGE).contains(&age) {
            tokio::spawn(async move { handle.read_snapshot_unless_dropped(deadline).await });
        }
        Ok(snapshot.filter(|snapshot| !snapshot.global_indexes.indexes.is_empty()))
    }
}

/// Returns one part for each node that has a copy of a partition, sorted by node.
fn split_block(snapshot: &TableSnapshot, block: &EncodedBlock) -> Result<Vec<BlockPart>> {
    let source = SourceBlock { reader: DataBlockReader::from_block(block)?, row_id_base: 0 };
    let all_rows = RowIdSet::for_container(ContainerId(0), 0..u64::MAX);
    let mut batches: BTreeMap<NodeId, Vec<EncodedPartitionRows>> = BTreeMap::new();
    for index in &snapshot.global_indexes.indexes {
        let layout = IndexLayout::new(&index.definition, &snapshot.schema)?;
        let cells = Vec::from_iter(index.partitions.iter().map(|partition| partition.cell.clone()));
        let mut extractor = RowExtractor::new(&layout, &cells);
        source.iter_zone_groups(0).try_for_each(|zones| extractor.add_zones(&source, zones, &all_rows))?;
        let (rows, row_counts) = extractor.finish_as_one_batch()?;

        let mut selections: BTreeMap<NodeId, (Vec<_>, Vec<u32>)> = BTreeMap::new();
        let mut first_row = 0;
        for (partition, row_count) in index.partitions.iter().zip(row_counts) {
            for node in &partition.nodes {
                let (row_counts, positions) = selections.entry(*node).or_default();
                row_counts.push((partition.id, row_count));
                positions.extend(first_row..first_row + row_count);
            }
            first_row += row_count;
        }
        for (node, (row_counts, positions)) in selections {
            let payload = match positions.is_empty() {
                true => Default::default(),
                false => encode_batches(&[take_record_batch(&rows, &UInt32Array::from(positions))?])?,
            };
            batches.entry(node).or_default().push(EncodedPartitionRows {
                index: index.id,
                row_counts,
                payload,
            });
        }
    }
    let create_part = |(destination, batches)| BlockPart {
        destination,
        table: snapshot.id,
        lineage: snapshot.lineage,
        block_hash: block.fingerprint.hash,
        batches,
    };
    Ok(batches.into_iter().map(create_part).collect())
}

pub(super) fn start_feed_timer(step: &str) -> prometheus::HistogramTimer {
    metric!(HistogramVec, "restow_index_feed_seconds", "Steps of the row feed of global indexes", step = step)
        .start_timer()
}
