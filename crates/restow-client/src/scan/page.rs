//! Reads one page of a scan, on a node or in this process.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use restow_protocol::RetryState;
use restow_protocol::messages::query::{ScanPage, ScanPageResponse, ScanTask};
use restow_protocol::page_payload::decode_batches;
use restow_scan::{CancellationSource, CompiledScan, PageOptions, ScanTarget};
use restow_scheduler::{Priority, WorkerPool, get_core_count};
use restow_types::{Error, ErrorCode, ErrorKind, NodeId, Result};

use tokio::sync::SemaphorePermit;

use super::TableView;
use crate::Client;

/// A local page includes round trips, and no other query waits for its thread.
const LOCAL_PAGE_DURATION: Duration = Duration::from_millis(200);

/// A client that filters for busy nodes may share their cores, so it does so at the priority of their scans.
static FALLBACK_THREADS: LazyLock<WorkerPool> =
    LazyLock::new(|| WorkerPool::new("local filter", Priority::Low, get_core_count()));

/// What every page of one scan shares.
pub(super) struct PageReader {
    pub client: Client,
    pub view: TableView,
    pub plan: Bytes,
    pub program_binaries: Vec<Bytes>,
    pub compiled: CompiledScan,
    pub is_local: bool,
    /// The number of nodes that the first pages go to.
    pub fan_out: OnceLock<u32>,
    pub page_counts: super::hedge::PageCounts,
}

/// Where a page is scanned.
pub(super) enum Route {
    /// On the request's node, or without pushdown in this process.
    Replica,
    /// On the request's node, which reads from these replicas.
    ReadCache(Vec<NodeId>),
    /// On the request's node if it is idle, beside a late request to another replica.
    Hedge,
    /// In this process, because the replicas have rejected.
    Fallback { _permit: SemaphorePermit<'static> },
}

pub(super) struct PageRequest {
    pub node: NodeId,
    pub route: Route,
    pub tasks: Vec<ScanTask>,
    pub retry: RetryState,
    /// The backoff before the request is sent.
    pub delay: Duration,
}

#[derive(Default)]
pub(super) struct ReceivedPage {
    pub response: ScanPageResponse,
    pub batches: Vec<RecordBatch>,
    pub byte_count: u64,
    pub is_hedged: bool,
}

impl PageReader {
    pub async fn read_page(
        self: Arc<Self>,
        PageRequest { node, route, tasks, retry, .. }: &PageRequest,
        options: PageOptions,
        service_time: Duration,
    ) -> Result<ReceivedPage> {
        if self.is_local || matches!(route, Route::Fallback { .. }) {
            let pool = (!self.is_local).then(|| &*FALLBACK_THREADS);
            return Box::pin(self.scan_locally(*node, tasks.clone(), options, pool)).await;
        }
        let log_sender = self.view.witness_slot.as_ref().and_then(|slot| slot.claim_for_node(*node));
        let snapshot = self.view.get_snapshot();
        let request = ScanPage {
            assumed_version: log_sender.is_some().then_some((snapshot.lineage, snapshot.version)),
            table: snapshot.id,
            plan: self.plan.clone(),
            programs: self.program_binaries.clone(),
            tasks: tasks.clone(),
            options,
            service_time,
            fan_out: self.fan_out.get().copied().unwrap_or(0),
            timeout: match route {
                Route::Hedge => Some(self.client.get_pool().get_load_config().hedge.page_timeout),
                _ => self.client.get_deadline().map(|time| time.saturating_duration_since(Instant::now())),
            },
            read_cache_sources: if let Route::ReadCache(sources) = route {
                sources.clone()
            } else {
                Vec::new()
            },
        };
        let _short_scan = service_time.is_zero().then(|| self.client.get_pool().track_short_scan());
        let send_time = Instant::now();
        let (mut response, payload) = match self.client.call_replica(*node, &request, retry).await {
            // Each replica can have other corrupt blocks, and only a local scan chooses a replica for each block.
            Err(error)
                if restow_scan::is_work_limit_error(&error)
                    || error.code == Some(ErrorCode::DeletionsExpired)
                    || (error.kind == ErrorKind::Corruption && retry.get_round_count() > 0) =>
            {
                // One row of such a page can take long, so it stays off the threads that all clients share.
                let options = request.options.clone();
                return Box::pin(self.clone().scan_locally(*node, tasks.clone(), options, None)).await;
            }
            result => result?,
        };
        if let Some((sender, log)) = log_sender.zip(response.table_log.take()) {
            _ = sender.send(log);
        }
        if response.outcomes.len() != tasks.len() {
            let outcome_count = response.outcomes.len();
            let task_count = tasks.len();
            return Err(Error::internal(format!(
                "node {node} answered {outcome_count} of {task_count} tasks"
            )));
        }
        let loads = self.client.get_pool().get_loads();
        let now = Instant::now();
        let response_delay = (now - send_time).saturating_sub(response.service_time);
        loads.record_delays(*node, response.load.queue_delay, response_delay, now);
        for (task, _) in tasks.iter().zip(&response.load.is_hot).filter(|(_, is_hot)| **is_hot) {
            loads.record_hot_container(
                self.view.get_snapshot().get_container_key(task.manifest.container),
                now,
            );
        }
        Ok(ReceivedPage {
            response,
            byte_count: payload.len() as u64,
            batches: decode_batches(self.compiled.get_page_schema(), payload)?,
            is_hedged: false,
        })
    }

    /// Without `pool`, the page runs on a thread of the caller's runtime.
    async fn scan_locally(
        self: Arc<Self>,
        node: NodeId,
        tasks: Vec<ScanTask>,
        options: PageOptions,
        pool: Option<&WorkerPool>,
    ) -> Result<ReceivedPage> {
        let snapshot = self.view.get_snapshot();
        let mut inputs = Vec::new();
        for task in tasks {
            let container = task.manifest.container;
            let version = task.manifest.version;
            let store = self.client.open_remote_store(snapshot, container, version);
            store.prefer_replica(node);
            inputs.push((task, self.client.get_manifest(snapshot, container, version).await?, store));
        }
        let deleted_rows = self.client.load_deleted_rows(&self.view).await?;
        let cancellation = CancellationSource::default();
        let flag = cancellation.get_flag();
        let scan =
            restow_sql::inherit_work_limits(move || {
                let _guard = flag.apply_to_thread();
                let targets: Vec<_> =
                    inputs
                        .iter()
                        .map(|(task, manifest, store)| {
                            ScanTarget::new(task.manifest.container, manifest, store, &deleted_rows)
                                .with_range(task.stripe, task.cursor, task.row_count_limit)
                        })
                        .collect();
                let options = PageOptions { max_duration: LOCAL_PAGE_DURATION, ..options };
                let page =
                    self.compiled.scan_page(&targets, &self.client.shared.scan_resources.cache, &options)?;
                let response = ScanPageResponse {
                    outcomes: page.cursors.into_iter().map(Ok).collect(),
                    statistics: page.statistics,
                    ..ScanPageResponse::default()
                };
                let byte_count = inputs.iter().map(|(_, _, store)| store.get_received_bytes()).sum();
                Ok(ReceivedPage { response, batches: page.batches, byte_count, is_hedged: false })
            });
        match pool {
            Some(pool) => pool.run_job(scan).await,
            None => tokio::task::spawn_blocking(scan).await.map_err(Error::internal)?,
        }
    }
}
