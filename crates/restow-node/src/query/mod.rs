//! The caches and queues that scans and raw reads share. Any replica that has the named version answers alone (invariant I2).

mod admission;
mod cache_limit;
mod container_scan;
mod deleted_rows;
pub(crate) mod exchange_resources;
mod increments;
mod late_rows;
mod partition_pages;
mod partition_scan;
mod raw_read;
mod read_cache;
mod recent_counts;
mod response_budget;
mod short_page;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use restow_format::BlockCache;
use restow_protocol::messages::node::QueueStatus;
use restow_protocol::messages::query::{LONG_SCAN_SERVICE_TIME, ManifestReference};
use restow_protocol::{Caller, Router};
use restow_sandbox::Program;
use restow_scan::{CompiledScan, PageOptions, ScanCache, ScanPlan};
use restow_scheduler::{JobOptions, LoadConfig, Owner, Priority, WorkerPool};
use restow_types::{ContainerKey, Error, Manifest, Result, TableId, deserialize};
use tokio::runtime::Handle;

use crate::Node;
use crate::container::{ContainerReplica, ContainerService};
use crate::global_index::GlobalIndexService;
use crate::organize::workload::WorkloadService;
use crate::process::memory::MemoryUse;
use crate::table_log::TableLogService;
use admission::{PageDemand, ScanPools, get_scan_thread_count};
use read_cache::ReadCache;
use recent_counts::RecentCounts;
use response_budget::ResponseBudget;

const MAX_PROGRAM_COUNT: usize = 64;
/// A replica that lags for longer rejects, and the client tries another.
const MAX_LAG_WAIT: Duration = Duration::from_millis(100);

pub struct QueryService {
    node: Arc<Node>,
    config: LoadConfig,
    containers: Arc<ContainerService>,
    table_logs: Arc<TableLogService>,
    blocks: Arc<BlockCache>,
    cache: ScanCache,
    pub workload: Arc<WorkloadService>,
    global_indexes: Arc<GlobalIndexService>,
    read_cache: ReadCache,
    scan_counts: RecentCounts<ContainerKey>,
    scans: ScanPools,
    /// Separate from `scans`, so that reorganizations, read caches and local filtering go on while filters pile up.
    /// A read costs about as much as sending its bytes, and a client makes hundreds in turn, so it has that priority.
    raw_reads: WorkerPool,
    responses: Arc<ResponseBudget>,
}

impl QueryService {
    pub fn new(
        node: &Arc<Node>,
        containers: Arc<ContainerService>,
        table_logs: Arc<TableLogService>,
        partition_directory: PathBuf,
    ) -> Arc<Self> {
        let memory = node.memory_limit;
        restow_sandbox::set_memory_limit(memory.get_share(MemoryUse::Sandboxes) as usize);
        let blocks = BlockCache::new(memory.get_share(MemoryUse::MetadataCache))
            .with_chunk_cache(memory.get_share(MemoryUse::ChunkCache));
        let blocks = Arc::new(blocks);
        tokio::spawn(cache_limit::limit_caches(memory, blocks.clone()));
        tokio::spawn(containers.clone().evict_archived_blocks(blocks.clone()));
        let thread_count = memory.limit_thread_count(get_scan_thread_count(&node.config, node.id));
        let workload = WorkloadService::new(!node.config.no_merge);
        let config = *node.pool.get_load_config();
        Arc::new(Self {
            node: node.clone(),
            config,
            global_indexes: GlobalIndexService::start(
                node.clone(),
                containers.clone(),
                workload.clone(),
                partition_directory,
            ),
            containers,
            table_logs,
            cache: ScanCache::new(blocks.clone()),
            blocks,
            workload,
            read_cache: ReadCache::new(node.pool.clone()),
            scan_counts: RecentCounts::new(),
            scans: ScanPools::new(
                thread_count,
                memory.get_blocked_thread_count(),
                Handle::current().metrics().num_workers(),
                config.admission,
            ),
            raw_reads: WorkerPool::new("raw read", Priority::Normal, thread_count),
            responses: ResponseBudget::new(memory.get_share(MemoryUse::Responses)),
        })
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.blocks.get_used_bytes()
    }

    pub fn get_queue_status(&self) -> QueueStatus {
        let delay_ms = self.scans.estimate_queue_delay().as_secs_f64() * 1e3;
        QueueStatus { waiting_count: self.scans.count_waiting_pages(), delay_ms }
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register_with_payload(self, |service, request, _| service.handle_scan_page(request));
        router.register_with_payload(self, |service, request, _| service.handle_read_block_ranges(request));
        router.register(self, Self::handle_read_manifest);
        router.register_with_payload(self, |service, request, _| service.handle_scan_partitions(request));
        self.workload.register_handlers(router);
        self.global_indexes.register_handlers(router);
    }

    /// Chooses the queue for the next page of a query that has had `service_time`.
    fn admit_job(
        &self,
        caller: &Caller,
        service_time: Duration,
        timeout: Option<Duration>,
        uses_read_cache: bool,
        arrival_time: Instant,
    ) -> Result<(&WorkerPool, JobOptions)> {
        let options = JobOptions {
            owner: get_owner(caller),
            deferral: service_time.min(self.config.admission.max_deferral),
            deadline: timeout.and_then(|timeout| arrival_time.checked_add(timeout)),
        };
        let demand = PageDemand { owner: &options.owner, service_time, timeout, uses_read_cache };
        Ok((self.scans.admit_page(&demand)?, options))
    }

    async fn open_version(
        &self,
        table: TableId,
        reference: ManifestReference,
        deadline: Instant,
    ) -> Result<(Arc<ContainerReplica>, Arc<Manifest>)> {
        let replica = self.containers.get_replica(ContainerKey { table, container: reference.container })?;
        let manifest = replica.wait_for_manifest(reference.version, reference.hash, deadline).await?;
        Ok((replica, manifest))
    }
}

fn compile_scan(plan: &[u8], programs: &[Bytes]) -> Result<CompiledScan> {
    compile_plan(&deserialize(plan)?, programs)
}

fn compile_plan(plan: &ScanPlan, programs: &[Bytes]) -> Result<CompiledScan> {
    let programs = programs.iter().map(|binary| Program::load(binary)).collect::<Result<_>>()?;
    CompiledScan::new(plan, programs)
}

fn get_owner(caller: &Caller) -> Owner {
    Owner { user: caller.user.clone(), connection_id: caller.connection_id }
}

/// A client may ask for smaller pages than the default, and only a long scan for longer ones.
fn limit_page_options(options: &PageOptions, service_time: Duration, allowed_bytes: u64) -> PageOptions {
    let mut limits = PageOptions::default();
    if service_time >= LONG_SCAN_SERVICE_TIME {
        limits.max_duration = PageOptions::MAX_WALL_TIME;
    }
    PageOptions {
        max_bytes: options.max_bytes.min(limits.max_bytes).min(allowed_bytes),
        max_group_count: options.max_group_count.min(limits.max_group_count),
        max_duration: options.max_duration.min(limits.max_duration),
        ..options.clone()
    }
}

fn check_limit(name: &str, value: u64, limit: u64) -> Result<()> {
    if value > limit {
        return Err(Error::invalid_input(format!("{name} is {value}; the limit is {limit} per request")));
    }
    Ok(())
}
