//! Serves scans and raw reads. Any replica that has the named version answers alone (invariant I2).

mod scheduler;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use restow_format::{BlockCache, BlockSource, KeyFilterSlice};
use restow_protocol::Router;
use restow_protocol::messages::key_summary::ReadKeyFilters;
use restow_protocol::messages::query::{
    MAX_READ_BYTES, MAX_READ_RANGES, MAX_SCAN_TASKS, ManifestReference, ReadBlockRanges, ReadManifest,
    ScanPage, ScanPageResponse, encode_batches,
};
use restow_sandbox::Program;
use restow_scan::{CompiledScan, PageOptions, ScanCache};
use restow_types::{ContainerKey, Error, Manifest, Result, TableId};

use crate::container::{ContainerReplica, ContainerService};
use crate::workload::WorkloadService;
use scheduler::Scheduler;

const BLOCK_CACHE_BYTES: u64 = 1 << 30;
const MAX_PROGRAM_COUNT: usize = 64;
/// A replica that lags for longer refuses, and the client tries another.
const MAX_LAG_WAIT: Duration = Duration::from_millis(100);

type OpenVersion = (Arc<ContainerReplica>, Arc<Manifest>);

pub struct QueryService {
    containers: Arc<ContainerService>,
    cache: ScanCache,
    workload: Arc<WorkloadService>,
    scans: Scheduler,
    /// Separate from `scans`, so that reorganizations and local filtering go on while filters pile up.
    raw_reads: Scheduler,
}

impl QueryService {
    pub fn new(containers: Arc<ContainerService>) -> Result<Arc<Self>> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Arc::new(Self {
            containers,
            workload: Arc::default(),
            cache: ScanCache::new(Arc::new(BlockCache::new(BLOCK_CACHE_BYTES))),
            // With two threads, a page that waits for the disk or for a slow program does not stop a small node.
            scans: Scheduler::new("scan", core_count.max(2))?,
            raw_reads: Scheduler::new("raw read", core_count.div_ceil(4).max(2))?,
        }))
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register_with_payload(self, |service, request, _| service.handle_scan_page(request));
        router.register_with_payload(self, |service, request, _| service.handle_read_block_ranges(request));
        router.register(self, Self::handle_read_manifest);
        router.register(self, Self::handle_read_key_filters);
        self.workload.register_handlers(router);
    }

    async fn handle_scan_page(self: Arc<Self>, request: ScanPage) -> Result<(ScanPageResponse, Bytes)> {
        check_limit("the number of tasks", request.tasks.len() as u64, MAX_SCAN_TASKS as u64)?;
        check_limit("the number of programs", request.programs.len() as u64, MAX_PROGRAM_COUNT as u64)?;
        let deadline = Instant::now() + MAX_LAG_WAIT;
        let mut versions = Vec::with_capacity(request.tasks.len());
        for task in &request.tasks {
            versions.push(self.open_version(request.table, task.manifest, deadline).await);
        }
        let service = self.clone();
        self.scans.run(request.service_time, move || service.scan_page(&request, &versions)).await
    }

    fn scan_page(
        &self,
        request: &ScanPage,
        versions: &[Result<OpenVersion>],
    ) -> Result<(ScanPageResponse, Bytes)> {
        let start_time = Instant::now();
        let programs = request.programs.iter().map(|binary| Program::load(binary)).collect::<Result<_>>()?;
        let scan = CompiledScan::new(&request.plan, programs)?;
        let mut targets = Vec::with_capacity(versions.len());
        for (task, version) in request.tasks.iter().zip(versions) {
            if let Ok((replica, manifest)) = version {
                targets.push(task.to_target(manifest, replica.as_ref()));
            }
        }
        let page = scan.scan_page(&targets, &self.cache, &limit_page_options(&request.options))?;
        self.workload.record_page(request.table, &scan, &targets, &page);
        let mut cursors = page.cursors.into_iter();
        let outcomes = versions.iter().map(|version| match version {
            Ok(_) => cursors.next().ok_or_else(|| Error::internal("the page has too few cursors")),
            Err(error) => Err(error.clone()),
        });
        let payload = encode_batches(scan.get_page_schema(), &page.batches)?;
        let response = ScanPageResponse {
            outcomes: outcomes.collect(),
            statistics: page.statistics,
            service_time: start_time.elapsed(),
        };
        Ok((response, payload))
    }

    async fn handle_read_manifest(self: Arc<Self>, request: ReadManifest) -> Result<Arc<Manifest>> {
        Ok(self.open_version(request.table, request.manifest, Instant::now() + MAX_LAG_WAIT).await?.1)
    }

    async fn handle_read_block_ranges(self: Arc<Self>, request: ReadBlockRanges) -> Result<((), Bytes)> {
        let lengths = request.ranges.iter().map(|range| range.end.saturating_sub(range.start));
        check_limit("the number of ranges", request.ranges.len() as u64, MAX_READ_RANGES as u64)?;
        check_limit("the total length of the ranges", lengths.fold(0, u64::saturating_add), MAX_READ_BYTES)?;
        let replica = self.containers.get_replica(request.container)?;
        replica.check_readable(request.version)?;
        let block = replica.open_stored_block(request.block)?;
        let read = move || match &block.read_ranges(&request.ranges)?[..] {
            [buffer] => Ok(((), buffer.clone())),
            buffers => Ok(((), buffers.concat().into())),
        };
        self.raw_reads.run(Duration::ZERO, read).await
    }

    async fn handle_read_key_filters(
        self: Arc<Self>,
        request: ReadKeyFilters,
    ) -> Result<Vec<Result<Option<Vec<KeyFilterSlice>>>>> {
        let mut versions = Vec::new();
        for manifest in request.manifests {
            versions.push(self.open_version(request.table, manifest, Instant::now()).await);
        }
        let service = self.clone();
        let read_filters = move |version: Result<OpenVersion>| {
            let (replica, manifest) = version?;
            service.cache.read_key_filters(&manifest, replica.as_ref(), request.column, request.slice)
        };
        self.raw_reads.run(Duration::ZERO, move || Ok(versions.into_iter().map(read_filters).collect())).await
    }

    async fn open_version(
        &self,
        table: TableId,
        reference: ManifestReference,
        deadline: Instant,
    ) -> Result<OpenVersion> {
        let replica = self.containers.get_replica(ContainerKey { table, container: reference.container })?;
        let manifest = replica.wait_for_manifest(reference.version, reference.hash, deadline).await?;
        Ok((replica, manifest))
    }
}

/// A client may ask for smaller pages than the default, but not for larger ones.
fn limit_page_options(options: &PageOptions) -> PageOptions {
    let limits = PageOptions::default();
    PageOptions {
        max_bytes: options.max_bytes.min(limits.max_bytes),
        max_group_count: options.max_group_count.min(limits.max_group_count),
        max_duration: options.max_duration.min(limits.max_duration),
        top_k_bound: options.top_k_bound.clone(),
    }
}

fn check_limit(name: &str, value: u64, limit: u64) -> Result<()> {
    if value > limit {
        return Err(Error::invalid_input(format!("{name} is {value}; the limit is {limit} per request")));
    }
    Ok(())
}
