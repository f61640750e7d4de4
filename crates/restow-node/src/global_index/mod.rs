//! Keeps this node's partitions of global indexes. docs/global-indexes.md describes the design.
//!
//! Each table with partitions here has a `follower`, which reads its versions. `feed` pushes the rows of appends through
//! `feed_links` to the `pushed_rows` of each node. `fill` copies the rows that a partition lacks from `donors` or, through `build` and `shuffle`, from the
//! containers, and `merge` keeps its segments few. `query::partition_scan` serves the queries, and `key_search` helps the
//! lookups that wait for a first build.

mod build;
mod build_priority;
mod catch_up;
mod copy;
mod coverage;
mod disk_health;
mod donors;
mod extraction;
mod fan_out;
mod feed;
mod feed_backlog;
mod feed_links;
mod feed_pacing;
mod fill;
mod follower;
mod key_search;
mod merge;
mod new_rows;
mod pacing;
mod purge;
mod pushed_rows;
mod sample;
mod shared_page;
mod shared_segments;
mod shuffle;
mod shuffle_buffer;
mod slices;
mod verification;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use restow_protocol::messages::global_index::{
    ReadIndexReport, ReadStaleOutline, RelayStaleOutline, SamplePartition,
};
use restow_protocol::{Request, Router};
use restow_scheduler::{Priority, WorkerPool, get_core_count};
use restow_state::table::TableOutline;
use restow_types::{
    Error, ErrorKind, GroupId, NodeId, NodeIndexReport, PartitionId, PartitionSample, Result, TableId,
    TableVersion,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Node;
use crate::container::ContainerService;
use crate::node::CALL_TIMEOUT;
use crate::organize::workload::WorkloadService;
use crate::process::memory::{MemoryUse, count_nodes_on_host};
pub use copy::PartitionCopy;
pub use coverage::list_uncovered_rows;
pub use disk_health::run_while_ok;
pub use fan_out::FanOutRecords;
pub use follower::{FollowerState, IndexFollower};

/// The rows of a partition from which a split point is chosen.
const SAMPLE_ROW_COUNT: u64 = 1024;
/// Each buffer of a build can pass its limit by a zone of about 4 MiB, which matters on a small node.
const ZONE_RESERVE_BYTES: u64 = 6 << 20;

pub struct GlobalIndexService {
    node: Arc<Node>,
    containers: Arc<ContainerService>,
    workload: Arc<WorkloadService>,
    /// Has one subdirectory for each table, named by its id.
    directory: PathBuf,
    followers: RwLock<HashMap<TableId, Arc<IndexFollower>>>,
    pub fan_out: FanOutRecords,
    shuffles: shuffle::Shuffles,
    feed_routes: feed::RouteCache,
    key_searches: key_search::KeySearches,
    links: Arc<feed_links::FeedLinks>,
    bulk_links: Arc<feed_links::FeedLinks>,
    staged_parts: Mutex<pushed_rows::StagedParts>,
    /// For the rows that queries wait for.
    urgent_workers: WorkerPool,
    /// A split that waited for fetches of late rows would cause more of them.
    split_workers: WorkerPool,
    /// For the blocks of large appends, which would delay both.
    bulk_workers: WorkerPool,
    /// A sample is small, and the index that it is for ends an overload. So it waits for no build and no scan.
    sample_workers: WorkerPool,
    /// For other nodes' builds, which this node's own must not delay.
    source_workers: WorkerPool,
    build_workers: WorkerPool,
    idle_workers: build_priority::IdleWorkers,
    /// For flushes and small merges. Each query pays for a backlog of them, so they wait for no build.
    maintenance_workers: WorkerPool,
    /// For the same while they are behind. They have the priority of the appends that cause them.
    urgent_maintenance_workers: WorkerPool,
    /// All of them together allow builds and merges to hold `build_bytes` of decoded rows.
    build_permits: Semaphore,
    /// The same for the fills of copies that have fallen behind.
    catch_up_permits: Semaphore,
    /// One for each KiB of decoded rows that spills may hold.
    spill_permits: Semaphore,
    build_bytes: usize,
    /// The limit of one fetch of new rows, of the pushed rows that wait for their publication, of those that wait for a
    /// flush, and of the buffered segments.
    new_row_bytes: usize,
    pacer: pacing::CallPacer,
    /// When the disk last rejected a write of a fill.
    fill_rejection_time: Mutex<Option<Instant>>,
}

impl GlobalIndexService {
    /// Resumes following the tables that have files in `directory`.
    pub fn start(
        node: Arc<Node>,
        containers: Arc<ContainerService>,
        workload: Arc<WorkloadService>,
        directory: PathBuf,
    ) -> Arc<Self> {
        let thread_count = node.memory_limit.limit_thread_count(get_core_count());
        let share_bytes = node.memory_limit.get_share(MemoryUse::PartitionBuilds);
        let build_bytes = (share_bytes - ZONE_RESERVE_BYTES) as usize;
        let host_node_count = count_nodes_on_host(&node.config, node.id);
        let idle_thread_count = thread_count.min(get_core_count().div_ceil(host_node_count));
        let service = Arc::new(Self {
            build_bytes,
            new_row_bytes: share_bytes as usize,
            pacer: pacing::CallPacer::new(host_node_count, get_core_count()),
            feed_routes: feed::RouteCache::default(),
            links: feed_links::FeedLinks::new(node.pool.clone(), node.id, share_bytes as usize / 2, false),
            bulk_links: feed_links::FeedLinks::new(node.pool.clone(), node.id, share_bytes as usize, true),
            staged_parts: Mutex::default(),
            node,
            containers,
            workload,
            directory,
            followers: RwLock::default(),
            fan_out: FanOutRecords::default(),
            shuffles: shuffle::Shuffles::new(build_bytes, thread_count),
            key_searches: Default::default(),
            sample_workers: WorkerPool::new("index sample", Priority::Normal, thread_count),
            urgent_workers: WorkerPool::new("new rows", Priority::Normal, thread_count),
            split_workers: WorkerPool::new("split", Priority::Normal, thread_count),
            bulk_workers: WorkerPool::new("bulk split", Priority::Low, thread_count),
            source_workers: WorkerPool::new("extraction", Priority::Low, thread_count)
                .with_thread_setup(restow_format::lower_thread_read_priority),
            build_workers: WorkerPool::new("partition build", Priority::Low, thread_count)
                .with_thread_setup(restow_format::lower_thread_read_priority),
            idle_workers: build_priority::IdleWorkers::new(idle_thread_count),
            maintenance_workers: WorkerPool::new(
                "partition maintenance",
                Priority::Low,
                thread_count.div_ceil(2),
            ),
            urgent_maintenance_workers: WorkerPool::new(
                "partition maintenance, urgent",
                Priority::Normal,
                thread_count.div_ceil(2),
            ),
            build_permits: Semaphore::new(build::CONCURRENT_SLICE_COUNT as usize),
            catch_up_permits: Semaphore::new(build::CONCURRENT_SLICE_COUNT as usize),
            spill_permits: Semaphore::new((build_bytes / merge::SPILL_DIVISOR) >> 10),
            fill_rejection_time: Mutex::default(),
        });
        service.node.global_indexes.get_or_init(|| service.clone());
        for entry in std::fs::read_dir(&service.directory).into_iter().flatten().flatten() {
            if let Ok(table) = entry.file_name().to_string_lossy().parse() {
                service.get_follower(TableId(table));
            }
        }
        service
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::receive_rows);
        router.register_with_payload(self, |service, request, _| service.extract_rows(request));
        router.register_with_payload(self, |service, request, _| service.read_segment_block(request));
        router.register_with_payload(self, |service, request, _| service.shuffle_rows(request));
        router.register_with_payload(self, |service, request, _| service.sample_containers(request));
        router.register(self, Self::digest_container_cells);
        router.register(self, Self::digest_partition_copy);
        router.register(self, Self::find_key_containers);
        router.register(self, Self::list_segments);
        router.register(self, Self::share_maintenance);
        router.register(self, Self::read_report);
        router.register(self, Self::relay_stale_outline);
        router.register(self, Self::sample_partition);
    }

    /// Starts a follower if there is none. One that has nothing to do ends by itself.
    pub fn get_follower(self: &Arc<Self>, table: TableId) -> Arc<IndexFollower> {
        self.find_follower(table).unwrap_or_else(|| {
            self.followers
                .write()
                .entry(table)
                .or_insert_with(|| IndexFollower::start(self.clone(), table))
                .clone()
        })
    }

    /// Reserves all of `build_bytes`.
    async fn acquire_build_memory(&self) -> Option<SemaphorePermit<'_>> {
        self.build_permits.acquire_many(build::CONCURRENT_SLICE_COUNT).await.ok()
    }

    fn find_follower(&self, table: TableId) -> Option<Arc<IndexFollower>> {
        self.followers.read().get(&table).cloned()
    }

    fn find_state(&self, table: TableId) -> Option<Arc<FollowerState>> {
        self.find_follower(table)?.get_state()
    }

    fn find_copy(&self, table: TableId, partition: PartitionId) -> Result<Arc<PartitionCopy>> {
        let copy = self.find_state(table).and_then(|state| state.copies.get(&partition).cloned());
        copy.ok_or_else(|| self.create_missing_copy_error(partition))
    }

    pub fn create_missing_copy_error(&self, partition: PartitionId) -> Error {
        Error::unavailable(format!("node {} has no complete copy of partition {partition}", self.node.id))
    }

    async fn relay_stale_outline(
        self: Arc<Self>,
        RelayStaleOutline { table }: RelayStaleOutline,
    ) -> Result<Option<TableOutline>> {
        match self.find_state(table) {
            Some(state) => Ok(Some(state.outline.clone())),
            None => Ok(self.call_table_leader(table, &ReadStaleOutline { table }).await?.0),
        }
    }

    /// Also returns the leader.
    async fn call_table_leader<R: Request>(
        &self,
        table: TableId,
        request: &R,
    ) -> Result<(R::Response, NodeId)> {
        // Without replicas, the pool asks the directory for them.
        let replicas = self.node.get_table(table).map_or(Vec::new(), |it| it.get_location().replicas.clone());
        self.node
            .pool
            .call_leader(GroupId::Table(table), &replicas, request, Instant::now() + CALL_TIMEOUT)
            .await
    }

    /// Reads the table's version if this node's indexes are older than `indexes_version`.
    async fn read_state(
        self: &Arc<Self>,
        table: TableId,
        indexes_version: Option<TableVersion>,
    ) -> Result<Option<Arc<FollowerState>>> {
        let state = self.find_state(table);
        if indexes_version > state.as_ref().map(|state| state.outline.summary.indexes_version) {
            return self.get_follower(table).read_current_state().await;
        }
        Ok(state)
    }

    /// Fails while the node cannot keep its copies current, so that organizers replace them.
    async fn read_report(self: Arc<Self>, request: ReadIndexReport) -> Result<NodeIndexReport> {
        self.check_disk_failure_duration()?;
        if let Some(follower) = self.find_follower(request.table)
            && follower.is_version_read_late(disk_health::REPLACEMENT_DELAY)
        {
            follower.read_state_for_query().await?;
        }
        let state = self.read_state(request.table, request.indexes_version).await?;
        let copies = state.iter().flat_map(|state| {
            state.copies.values().map(|copy| copy.create_report(&state.list_indexed_rows(copy)))
        });
        Ok(NodeIndexReport {
            classes: if request.lists_classes {
                self.fan_out.list_classes(request.table)
            } else {
                Vec::new()
            },
            copies: copies.collect(),
            cpu_time: cpu_time::ProcessTime::now().as_duration(),
            has_space: self.has_space_for_copies(),
            is_above_reserve: self.is_above_reserve(),
            is_impaired: self.node.disk.check_health().is_err(),
        })
    }

    async fn sample_partition(self: Arc<Self>, request: SamplePartition) -> Result<PartitionSample> {
        let copy = self.find_copy(request.table, request.partition)?;
        // A split point must not be a value that a purge has erased from the index.
        let deadline = std::time::Instant::now() + crate::node::CALL_TIMEOUT;
        let snapshot = self.node.versions.get_handle(request.table).read_snapshot(deadline).await?;
        let deleted_rows = self.node.load_deleted_rows(request.table, snapshot.get_deletion_view()).await?;
        let sample = move || {
            Ok(PartitionSample {
                keys: copy.store.sample_keys(SAMPLE_ROW_COUNT, &deleted_rows)?,
                queries: copy.list_queries(),
            })
        };
        // The containers have the rows, so an unreadable copy is no corruption of the table.
        self.source_workers.run_job(sample).await.map_err(|error| match error.kind {
            ErrorKind::Corruption => error.with_kind(ErrorKind::Unavailable),
            _ => error,
        })
    }
}
