//! Scans one table version: prunes containers, fans out to replicas and merges their pages.

mod container_pruning;
mod driver;
mod exchange;
mod hedge;
mod index_parts;
mod page;
mod predicted_table;
mod remote_store;
mod replica_choice;
mod replica_lookup;
mod row_lookup;
mod table_view;
mod throttle;
mod work_admission;

use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::stream::{BoxStream, try_unfold};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use restow_format::BlockCache;
use restow_protocol::{ConnectionPool, DeletionCache};
use restow_sandbox::Program;
use restow_scan::{CompiledScan, ScanCache, ScanPlan};
use restow_types::{ContentHash, Manifest, Result, serialize};
use tokio::sync::Semaphore;

pub use exchange::{EXCHANGE_POLICY_VARIABLE, ExchangePolicy};
pub(crate) use predicted_table::PredictedTable;
pub use restow_scan::ScanSummary;
pub use table_view::{TableView, count_live_rows};
pub(crate) use throttle::{Admission, Throttle};

use crate::Client;
use crate::global_index::IndexUse;
use driver::ScanDriver;
use page::PageReader;
use replica_lookup::ReplicaSearches;

const METADATA_CACHE_BYTES: u64 = 128 << 20;
const CHUNK_CACHE_BYTES: u64 = 128 << 20;
const MANIFEST_CACHE_LENGTH: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct ScanOptions {
    /// Fetches column chunks and filters them in this process.
    pub no_pushdown: bool,
}

/// Where a client's scans go when a container's replicas are busy. Both are on by default.
#[derive(Clone, Copy, Debug)]
pub struct OverflowPolicy {
    /// Sends scans of a hot container to other nodes, which cache its chunks.
    pub use_read_caches: bool,
    /// Fetches chunks and filters them in this process after every replica has rejected.
    pub use_local_filtering: bool,
}

impl Default for OverflowPolicy {
    fn default() -> Self {
        Self { use_read_caches: true, use_local_filtering: true }
    }
}

/// What the scans of one client share. The caches are keyed by content hash, and unused with pushdown.
pub(crate) struct ScanResources {
    throttle: Arc<Throttle>,
    /// For the one scan at a time that reads the containers because a global index has failed (invariant I13).
    index_fallback: Arc<Semaphore>,
    cache: LazyLock<ScanCache>,
    manifests: LazyLock<Cache<ContentHash, Arc<Manifest>>>,
    deletions: DeletionCache,
    replica_searches: ReplicaSearches,
    overload: work_admission::OverloadState,
}

impl ScanResources {
    pub fn new(pool: &ConnectionPool) -> Self {
        Self {
            throttle: Throttle::for_pool(pool),
            index_fallback: Arc::new(Semaphore::new(1)),
            replica_searches: ReplicaSearches::default(),
            overload: Default::default(),
            deletions: DeletionCache::default(),
            cache: LazyLock::new(|| {
                ScanCache::new(Arc::new(
                    BlockCache::new(METADATA_CACHE_BYTES).with_chunk_cache(CHUNK_CACHE_BYTES),
                ))
            }),
            manifests: LazyLock::new(|| Cache::new(MANIFEST_CACHE_LENGTH)),
        }
    }
}

/// A plan, compiled for this process and serialized for the nodes.
pub(crate) struct PreparedScan {
    pub compiled: CompiledScan,
    pub plan: Bytes,
    pub program_binaries: Vec<Bytes>,
}

impl PreparedScan {
    pub fn new(plan: &ScanPlan, programs: Vec<Arc<Program>>) -> Result<Self> {
        let program_binaries = programs.iter().map(|program| program.get_binary().to_vec().into()).collect();
        let compiled = CompiledScan::without_work_limit(plan, programs)?
            .limit_merge_memory(restow_sql::get_merge_limit_bytes())
            .with_spill_budget(restow_sql::get_spill_budget());
        Ok(Self { compiled, plan: serialize(plan).into(), program_binaries })
    }
}

/// The final rows of a scan. It sends requests only while it is polled, and dropping it cancels them.
pub struct ScanStream {
    schema: SchemaRef,
    batches: BoxStream<'static, Result<RecordBatch>>,
    summary: Arc<Mutex<ScanSummary>>,
}

impl ScanStream {
    pub fn get_schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    pub fn get_statistics(&self) -> ScanSummary {
        *self.summary.lock()
    }

    /// Returns the statistics that the scan updates as it runs. They outlive the stream.
    pub(crate) fn share_statistics(&self) -> Arc<Mutex<ScanSummary>> {
        self.summary.clone()
    }
}

impl Stream for ScanStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(context)
    }
}

impl Client {
    /// Starts a scan of `view`. The plan calls `programs` by index.
    pub fn scan(
        &self,
        view: &TableView,
        plan: ScanPlan,
        programs: Vec<Arc<Program>>,
        options: ScanOptions,
    ) -> Result<ScanStream> {
        self.start_scan(view, PreparedScan::new(&plan, programs)?, options.no_pushdown, IndexUse::Whole)
    }

    pub(crate) fn start_scan(
        &self,
        view: &TableView,
        PreparedScan { compiled, plan, program_binaries }: PreparedScan,
        is_local: bool,
        index_use: IndexUse,
    ) -> Result<ScanStream> {
        self.note_query(view.get_snapshot().id);
        let schema = compiled.get_result_schema().clone();
        let routes = self
            .shared
            .routes
            .note_snapshot(view.get_snapshot())
            .filter(|_| index_use != IndexUse::None && !is_local);
        let reader = PageReader {
            client: self.clone(),
            view: view.clone(),
            plan,
            program_binaries,
            compiled,
            is_local,
            fan_out: Default::default(),
            page_counts: Default::default(),
        };
        let driver = ScanDriver::new(reader, routes, index_use)?;
        let summary = driver.summary.clone();
        let batches = try_unfold(Box::new(driver), |mut driver| async move {
            Ok(driver.read_next_batch().await?.map(|batch| (batch, driver)))
        });
        Ok(ScanStream { schema, batches: batches.boxed(), summary })
    }
}
