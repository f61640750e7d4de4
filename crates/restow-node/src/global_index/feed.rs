//! Sends the rows of appended blocks to the copies of their partitions, ahead of the append's commit.
//!
//! The container's leader splits each block once, while it stages it. Large parts go straight to their nodes. Small ones
//! go through one node of each of about √N groups, so an append costs its leader √N calls. No answer depends on any of
//! this: `pushed_rows` keeps a part until a publication names its block, and `fill` fetches what has not arrived.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use restow_format::EncodedBlock;
use restow_partition::{BlockSplitter, PartitionBatch};
use restow_protocol::messages::index_feed::{BlockPart, EncodedPartitionRows};
use restow_protocol::page_payload::encode_batches;
use restow_scheduler::get_core_count;
use restow_state::table::TableSnapshot;
use restow_types::{Error, Lineage, NodeId, Result, TableId, TableVersion};
use tokio::time::timeout;

use super::GlobalIndexService;
use super::feed_links::PendingPartCount;
use crate::node::CALL_TIMEOUT;
use crate::process::metrics::metric;

/// The indexes that a block is split by are read again at this age. New partitions take longer to build.
const INDEX_REFRESH_PERIOD: Duration = Duration::from_secs(1);
/// At this age, a block waits for that read.
const MAX_INDEX_AGE: Duration = Duration::from_secs(15);
/// The longest that a block waits for its parts to leave or, if it is large, to arrive.
const HEAD_START: Duration = Duration::from_millis(50);
/// The parts of a block with this many rows take longer than a commit.
const MIN_LARGE_BLOCK_ROW_COUNT: u64 = 1 << 15;
/// A bulk block waits at most this long for half of the nodes.
const MAX_BULK_WAIT: Duration = Duration::from_secs(5);
/// The rest of a larger append would only evict its own first parts, so `fill` fetches it.
const MAX_PUSHED_ROW_COUNT: u64 = 1 << 24;
/// From this row of an append on, its parts become segments before its commit. Tails take the rows before it at once.
const MIN_BULK_ROW_COUNT: u64 = 1 << 19;
/// The parts of a block are taken to have this many times its bytes, until it has been split.
const SPLIT_GROWTH_FACTOR: usize = 4;
/// The parts of one container's admitted appends may take this share of the memory for new rows.
const ADMISSION_DIVISOR: usize = 4;
/// Nor may those appends exceed what its cores replicate, split and send in about 0.2 s. A backlog that is admitted at once
/// would saturate the leader's network.
static MAX_ADMITTED_BYTES: LazyLock<usize> = LazyLock::new(|| (1 << 20) * get_core_count());
/// Up to this many nodes get their parts directly.
const MAX_DIRECT_NODE_COUNT: usize = 16;
/// So does a part of this size, whose bytes cost more than a call.
const MIN_DIRECT_PART_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockSize {
    Small,
    /// It has an admission of its own.
    Large,
    /// A large block from [`MIN_BULK_ROW_COUNT`] on. It is admitted once most nodes have taken their parts.
    Bulk,
}

/// Where the rows of a table go, in one version of its indexes.
struct FeedRoutes {
    table: TableId,
    version: (Lineage, TableVersion),
    splitter: BlockSplitter,
    /// Those that have a copy.
    nodes: Vec<NodeId>,
}

/// The routes of the tables that this node has lately fed, each with the time of its last use.
#[derive(Default)]
pub(super) struct RouteCache(Mutex<HashMap<TableId, (Instant, Arc<FeedRoutes>)>>);

impl RouteCache {
    fn get_routes(&self, snapshot: &TableSnapshot) -> Result<Arc<FeedRoutes>> {
        let version = (snapshot.lineage, snapshot.global_indexes.changed_at);
        if let Some((use_time, routes)) = self.0.lock().get_mut(&snapshot.id)
            && routes.version == version
        {
            *use_time = Instant::now();
            return Ok(routes.clone());
        }
        let splitter = BlockSplitter::new(&snapshot.global_indexes.indexes, &snapshot.schema)?;
        let nodes = snapshot.global_indexes.list_nodes();
        let routes = Arc::new(FeedRoutes { table: snapshot.id, version, splitter, nodes });
        let mut tables = self.0.lock();
        tables.retain(|_, (use_time, _)| use_time.elapsed() < MAX_INDEX_AGE);
        tables.insert(snapshot.id, (Instant::now(), routes.clone()));
        Ok(routes)
    }

    fn find_routes(&self, table: TableId) -> Option<Arc<FeedRoutes>> {
        self.0.lock().get(&table).map(|(_, routes)| routes.clone())
    }
}

impl GlobalIndexService {
    /// Returns whether the table had a global index at this node's last version read.
    pub fn has_indexes(&self, table: TableId) -> bool {
        let snapshot = self.node.versions.find_handle(table).and_then(|handle| handle.get_cached_snapshot());
        snapshot.is_some_and(|snapshot| !snapshot.global_indexes.indexes.is_empty())
    }

    /// Delays the admission of an append while the upkeep of the table's indexes is overloaded.
    pub async fn wait_for_feed_capacity(&self, table: TableId) {
        if let Some(routes) = self.feed_routes.find_routes(table).filter(|_| self.has_indexes(table)) {
            self.links.wait_for_capacity(table, &routes.nodes).await;
        }
    }

    /// Returns the bytes that the admitted appends of one container may have. The feed learns of them only later.
    pub fn find_admission_limit(&self, table: TableId) -> Option<u64> {
        let memory_bytes = self.new_row_bytes / ADMISSION_DIVISOR / SPLIT_GROWTH_FACTOR;
        self.has_indexes(table).then_some(memory_bytes.min(*MAX_ADMITTED_BYTES) as u64)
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
        let size = match row_positions.end - row_positions.start {
            ..MIN_LARGE_BLOCK_ROW_COUNT => BlockSize::Small,
            _ if row_positions.end < MIN_BULK_ROW_COUNT => BlockSize::Large,
            _ => BlockSize::Bulk,
        };
        let pending_count = PendingPartCount::default();
        let mut pending_parts = pending_count.subscribe();
        let service = self.clone();
        let push = tokio::spawn(async move {
            service.push_block(table, block, size, pending_count).await.unwrap_or_else(|error| {
                tracing::debug!("cannot push a block of table {table} to its global indexes: {error}");
                0
            })
        });
        if size == BlockSize::Small {
            // If a publication overtook the split, every node would fetch the rows, and delay the next splits.
            if self.has_indexes(table) {
                _ = timeout(HEAD_START, push).await;
            }
            return;
        }
        let part_count = push.await.unwrap_or_default();
        if size == BlockSize::Bulk {
            _ = timeout(MAX_BULK_WAIT, pending_parts.wait_for(|count| *count <= part_count / 2)).await;
        }
        _ = timeout(HEAD_START, pending_parts.wait_for(|count| *count == 0)).await;
    }

    /// Returns the number of parts, once they are queued.
    async fn push_block(
        &self,
        table: TableId,
        block: EncodedBlock,
        size: BlockSize,
        pending_count: PendingPartCount,
    ) -> Result<usize> {
        let Some(snapshot) = self.read_indexed_snapshot(table).await? else { return Ok(0) };
        let routes = self.feed_routes.get_routes(&snapshot)?;
        let (links, workers) = match size {
            BlockSize::Bulk => (&self.bulk_links, &self.bulk_workers),
            BlockSize::Small | BlockSize::Large => (&self.links, &self.split_workers),
        };
        let turn = match size {
            BlockSize::Small => None,
            _ => Some(links.wait_for_block_turn(table, &routes.nodes).await),
        };
        let charge = links.charge_bytes(None, block.bytes.len() * SPLIT_GROWTH_FACTOR);
        let _charge = charge.ok_or_else(|| Error::overloaded("too many blocks wait for their split"))?;
        drop(turn);
        let timer = start_feed_timer("split");
        let parts = workers.run_job(move || routes.split_block(&block)).await?;
        drop(timer);
        let node_count = parts.len();
        let is_direct = size == BlockSize::Bulk
            || node_count <= MAX_DIRECT_NODE_COUNT
            || parts.iter().map(BlockPart::sum_bytes).sum::<usize>() >= node_count * MIN_DIRECT_PART_BYTES;
        let group_size = if is_direct { 1 } else { node_count.isqrt() + 1 };
        let pending_count = (size != BlockSize::Small).then_some(&pending_count);
        let handle = self.node.get_table(table)?;
        let mut parts = parts.into_iter().peekable();
        while parts.peek().is_some() {
            links.send_to_group(
                parts.by_ref().take(group_size),
                &handle.get_location().replicas,
                pending_count,
            );
        }
        Ok(node_count)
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

impl FeedRoutes {
    /// Returns one part for each node that has a copy of a partition, sorted by node.
    fn split_block(&self, block: &EncodedBlock) -> Result<Vec<BlockPart>> {
        let mut batches: BTreeMap<NodeId, Vec<EncodedPartitionRows>> = BTreeMap::new();
        self.splitter.split_block(block, |PartitionBatch { index, nodes, row_counts, rows }| {
            let payload = if rows.num_rows() == 0 { Bytes::new() } else { encode_batches(&[rows])? };
            let batch = EncodedPartitionRows { index, row_counts, payload };
            for (node, batch) in nodes.iter().zip(std::iter::repeat_n(batch, nodes.len())) {
                batches.entry(*node).or_default().push(batch);
            }
            Ok(())
        })?;
        let create_part = |(destination, batches)| BlockPart {
            destination,
            table: self.table,
            lineage: self.version.0,
            block_hash: block.fingerprint.hash,
            batches,
        };
        Ok(batches.into_iter().map(create_part).collect())
    }
}

pub(super) fn start_feed_timer(step: &str) -> prometheus::HistogramTimer {
    metric!(HistogramVec, "restow_index_feed_seconds", "Steps of the row feed of global indexes", step = step)
        .start_timer()
}
