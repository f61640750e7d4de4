//! Records the queries that this node serves, and offers containers that waste scan time to organizing clients.
//!
//! The record is in memory only. Losing it delays reorganizations and changes nothing else.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use restow_advisor::{PageRecord, WorkloadSummary};
use restow_protocol::Router;
use restow_protocol::messages::workload::{ClaimReview, ListWorkloads, ReadWorkload};
use restow_scan::{CompiledScan, Page, ScanCursor, ScanTarget};
use restow_types::{ContainerId, ContainerKey, QuerySample, Result, TableId};

/// Spreads the containers over this many locks.
const SHARD_COUNT: usize = 16;
/// Past this, the summary that has been idle the longest is dropped.
const MAX_SUMMARIES_PER_SHARD: usize = 128;

#[derive(Default)]
pub struct WorkloadService {
    shards: [Mutex<HashMap<ContainerKey, WorkloadSummary>>; SHARD_COUNT],
}

impl WorkloadService {
    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::claim_review);
        router.register(self, Self::list_workloads);
        router.register(self, Self::read_workload);
    }

    /// Records `page`, which `scan` produced from `targets`.
    pub fn record_page(&self, table: TableId, scan: &CompiledScan, targets: &[ScanTarget], page: &Page) {
        if !scan.uses_pruning() {
            return;
        }
        let (now, mut random, is_prunable) = (Instant::now(), rand::rng(), scan.is_prunable());
        let mut query = None;
        for (target, &(rows_scanned, rows_matched)) in targets.iter().zip(&page.target_row_counts) {
            let key = ContainerKey { table, container: target.container };
            let mut shard = self.get_shard(key).lock();
            if shard.len() >= MAX_SUMMARIES_PER_SHARD && !shard.contains_key(&key) {
                let oldest = shard.iter().min_by_key(|(_, summary)| summary.get_activity_time());
                oldest.map(|(key, _)| *key).and_then(|key| shard.remove(&key));
            }
            let is_first_page = target.cursor == ScanCursor::default() && target.stripe.index == 0;
            let record = PageRecord {
                manifest: target.manifest,
                is_first_page,
                is_prunable,
                rows_scanned,
                rows_matched,
            };
            let describe_query = || Arc::clone(query.get_or_insert_with(|| Arc::new(scan.describe_query())));
            let summary = shard.entry(key).or_insert_with(|| WorkloadSummary::new(now));
            summary.record_page(&record, now, &mut random, describe_query);
        }
    }

    fn get_shard(&self, key: ContainerKey) -> &Mutex<HashMap<ContainerKey, WorkloadSummary>> {
        &self.shards[(key.table.0 as usize + key.container.0 as usize) % SHARD_COUNT]
    }

    fn collect_from_table<T>(
        &self,
        table: TableId,
        convert: impl Fn(ContainerKey, &WorkloadSummary) -> Option<T>,
    ) -> Vec<T> {
        let mut items = Vec::new();
        for shard in &self.shards {
            let shard = shard.lock();
            let summaries = shard.iter().filter(|(key, _)| key.table == table);
            items.extend(summaries.filter_map(|(key, summary)| convert(*key, summary)));
        }
        items
    }

    async fn claim_review(self: Arc<Self>, request: ClaimReview) -> Result<Option<ContainerId>> {
        let now = Instant::now();
        let due =
            self.collect_from_table(request.table, |key, summary| Some((summary.find_due_rows(now)?, key)));
        let claim_container = |(_, key): (u64, ContainerKey)| {
            let mut shard = self.get_shard(key).lock();
            shard.get_mut(&key).filter(|summary| summary.find_due_rows(now).is_some())?.start_review(now);
            Some(key.container)
        };
        Ok(due.into_iter().max_by_key(|(row_count, _)| *row_count).and_then(claim_container))
    }

    async fn list_workloads(self: Arc<Self>, request: ListWorkloads) -> Result<Vec<ContainerId>> {
        Ok(self.collect_from_table(request.table, |key, _| Some(key.container)))
    }

    async fn read_workload(self: Arc<Self>, request: ReadWorkload) -> Result<Vec<QuerySample>> {
        let (now, mut shard) = (Instant::now(), self.get_shard(request.key).lock());
        let Some(summary) = shard.get_mut(&request.key) else { return Ok(Vec::new()) };
        if request.starts_review {
            summary.start_review(now);
        }
        Ok(summary.list_samples(now))
    }
}
