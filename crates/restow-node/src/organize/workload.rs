//! Records the queries that this node serves, and offers containers that waste scan time to organizers.
//!
//! The record is in memory only. Losing it delays reorganizations and changes nothing else.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use restow_advisor::{
    PageRecord, ReviewSchedule, ReviewerKind, TablePageRecord, TableSummary, WorkloadSummary,
};
use restow_protocol::messages::purge::DiscardWorkload;
use restow_protocol::messages::workload::{
    ClaimReview, ContainerLoad, FinishReview, ListWorkloads, ReadWorkload, RenewReview,
};
use restow_protocol::{Authenticated, Caller, Router};
use restow_scan::{CompiledScan, Page, ScanCursor, ScanTarget};
use restow_scheduler::read_thread_cpu_time;
use restow_types::{ContainerId, ContainerKey, Result, TableId, Workload};

use crate::process::metrics::metric;

/// Spreads the containers over this many locks.
const SHARD_COUNT: usize = 16;
/// Past this, the summary that has been idle the longest is dropped.
const MAX_SUMMARIES_PER_SHARD: usize = 128;
const MAX_TABLE_SUMMARY_COUNT: usize = 256;

/// A longer message of an organizer's failure is truncated in the log.
const MAX_FAILURE_CHARACTERS: usize = 1000;

pub(super) fn count_organizer_failure(user: &str) {
    metric!(
        IntCounterVec,
        "restow_organizer_failures_total",
        "Failed reviews of this node's replicas, and failures of its organizer",
        user = user
    )
    .inc();
}

struct ContainerRecord {
    summary: WorkloadSummary,
    schedule: ReviewSchedule,
}

struct TableRecord {
    summary: TableSummary,
    /// When an organizer last asked this node for work.
    poll_time: Option<Instant>,
}

/// A table with a container that is due for review by a node.
pub struct DueTable {
    pub table: TableId,
    pub poll_time: Option<Instant>,
    /// Whether a client has given up such a review.
    pub is_abandoned: bool,
}

pub struct WorkloadService {
    shards: [Mutex<HashMap<ContainerKey, ContainerRecord>>; SHARD_COUNT],
    tables: Mutex<HashMap<TableId, TableRecord>>,
    do_nodes_organize: bool,
    /// Until when each table's queries are not recorded.
    suspensions: RwLock<HashMap<TableId, Instant>>,
}

impl WorkloadService {
    pub fn new(do_nodes_organize: bool) -> Arc<Self> {
        Arc::new(Self {
            shards: Default::default(),
            tables: Mutex::default(),
            suspensions: RwLock::default(),
            do_nodes_organize,
        })
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::claim_review);
        router.register(self, Self::renew_review);
        router.register(self, Self::finish_review);
        router.register(self, Self::list_workloads);
        router.register(self, Self::read_workload);
        router.register(self, Self::discard_workload);
    }

    /// Records `page`, which `scan` produced from `targets` on this thread since its `start_cpu_time`.
    pub fn record_page(
        &self,
        table: TableId,
        scan: &CompiledScan,
        targets: &[ScanTarget],
        page: &Page,
        allows_organizing: bool,
        start_cpu_time: Duration,
    ) {
        if !scan.uses_pruning() || self.is_suspended(table) {
            return;
        }
        let now = Instant::now();
        let mut random = rand::rng();
        let columns = scan.list_tested_columns();
        let mut query = None;
        let mut total = TablePageRecord::default();
        let cpu_time = LazyCell::new(|| read_thread_cpu_time().saturating_sub(start_cpu_time));
        let mut describe_query = || Arc::clone(query.get_or_insert_with(|| Arc::new(scan.describe_query())));
        for (target, &(rows_scanned, rows_matched)) in targets.iter().zip(&page.target_row_counts) {
            let key = ContainerKey { table, container: target.container };
            let is_first_page = target.cursor == ScanCursor::default() && target.stripe.index == 0;
            total.container_rows += if is_first_page { target.manifest.row_count } else { 0 };
            total.rows_scanned += rows_scanned;
            total.rows_matched += rows_matched;
            let page_record =
                PageRecord { manifest: target.manifest, is_first_page, rows_scanned, rows_matched };
            let mut shard = self.get_shard(key).lock();
            evict_idlest(&mut shard, key, MAX_SUMMARIES_PER_SHARD, |record| {
                record.summary.get_activity_time()
            });
            let create_record =
                || ContainerRecord { summary: WorkloadSummary::new(now), schedule: ReviewSchedule::new(now) };
            let record = shard.entry(key).or_insert_with(create_record);
            record.summary.record_page(&page_record, now, &mut random, &mut describe_query);
            if !columns.is_empty() {
                let read_cpu_time =
                    || cpu_time.mul_f64(rows_scanned as f64 / page.statistics.rows_scanned.max(1) as f64);
                record.schedule.record_page(&page_record, allows_organizing, read_cpu_time);
            }
        }
        if columns.is_empty() {
            return;
        }
        total.cpu_time = (total.is_worth_timing() && !scan.has_residual_filter()).then(|| *cpu_time);
        let mut tables = self.tables.lock();
        evict_idlest(&mut tables, table, MAX_TABLE_SUMMARY_COUNT, |record| {
            record.summary.get_activity_time()
        });
        let record = tables
            .entry(table)
            .or_insert_with(|| TableRecord { summary: TableSummary::new(now), poll_time: None });
        record.summary.record_page(&columns, &total, now, &mut random, describe_query);
    }

    pub fn is_suspended(&self, table: TableId) -> bool {
        self.suspensions.read().get(&table).is_some_and(|end_time| Instant::now() < *end_time)
    }

    /// Discards the record of `table`, and keeps none for `duration`.
    pub fn suspend_record(&self, table: TableId, duration: Duration) {
        let now = Instant::now();
        let mut suspensions = self.suspensions.write();
        suspensions.retain(|_, end_time| now < *end_time);
        if suspensions.insert(table, now + duration).is_none() {
            self.discard_record(table);
        }
    }

    fn discard_record(&self, table: TableId) {
        self.shards.iter().for_each(|shard| shard.lock().retain(|key, _| key.table != table));
        self.tables.lock().remove(&table);
    }

    async fn discard_workload(self: Arc<Self>, request: DiscardWorkload) -> Result<()> {
        self.discard_record(request.table);
        Ok(())
    }

    pub fn list_due_tables(&self, now: Instant) -> Vec<DueTable> {
        let poll_times: Vec<_> =
            self.tables.lock().iter().map(|(table, record)| (*table, record.poll_time)).collect();
        let check_table = |(table, poll_time)| {
            let progress = self.compute_progress(table);
            let abandoned_flags = self.collect_from_table(table, |_, ContainerRecord { schedule, .. }| {
                schedule.find_due_waste(ReviewerKind::Node, progress, now).map(|_| schedule.is_abandoned(now))
            });
            (!abandoned_flags.is_empty()).then(|| DueTable {
                table,
                poll_time,
                is_abandoned: abandoned_flags.contains(&true),
            })
        };
        poll_times.into_iter().filter_map(check_table).collect()
    }

    fn get_shard(&self, key: ContainerKey) -> &Mutex<HashMap<ContainerKey, ContainerRecord>> {
        &self.shards[(key.table.0 as usize + key.container.0 as usize) % SHARD_COUNT]
    }

    fn collect_from_table<T>(
        &self,
        table: TableId,
        convert: impl Fn(ContainerKey, &ContainerRecord) -> Option<T>,
    ) -> Vec<T> {
        let mut items = Vec::new();
        for shard in &self.shards {
            let shard = shard.lock();
            let records = shard.iter().filter(|(key, _)| key.table == table);
            items.extend(records.filter_map(|(key, record)| convert(*key, record)));
        }
        items
    }

    fn sum_queried_rows(&self, table: TableId) -> u64 {
        self.collect_from_table(table, |_, record| Some(record.schedule.get_prunable_rows()))
            .into_iter()
            .sum()
    }

    fn compute_progress(&self, table: TableId) -> f64 {
        let queried_rows = self.sum_queried_rows(table);
        self.tables.lock().get(&table).map_or(0.0, |record| record.summary.compute_progress(queried_rows))
    }

    async fn claim_review(
        self: Arc<Self>,
        Authenticated { caller, request: ClaimReview { table } }: Authenticated<ClaimReview>,
    ) -> Result<Option<ContainerId>> {
        let now = Instant::now();
        let progress = self.compute_progress(table);
        let reviewer = get_reviewer_kind(&caller);
        self.tables.lock().entry(table).and_modify(|record| record.poll_time = Some(now));
        let find_due_waste = |schedule: &ReviewSchedule| {
            // The next short-lived client would give the review up too.
            let is_left_to_nodes = self.do_nodes_organize
                && schedule.is_abandoned(now)
                && schedule.find_due_waste(ReviewerKind::Node, progress, now).is_some();
            schedule
                .find_due_waste(reviewer, progress, now)
                .filter(|_| reviewer == ReviewerKind::Node || !is_left_to_nodes)
        };
        let due =
            self.collect_from_table(table, |key, record| Some((find_due_waste(&record.schedule)?, key)));
        let claim_container = |(_, key): (Duration, ContainerKey)| {
            let mut shard = self.get_shard(key).lock();
            let record = shard.get_mut(&key).filter(|record| find_due_waste(&record.schedule).is_some())?;
            record.schedule.start_review(progress, now);
            Some(key.container)
        };
        Ok(due.into_iter().max_by_key(|(waste, key)| (*waste, key.container)).and_then(claim_container))
    }

    async fn renew_review(self: Arc<Self>, RenewReview { key }: RenewReview) -> Result<()> {
        self.get_shard(key)
            .lock()
            .entry(key)
            .and_modify(|record| record.schedule.renew_review(Instant::now()));
        Ok(())
    }

    async fn finish_review(
        self: Arc<Self>,
        Authenticated { caller, request: FinishReview { key, result } }: Authenticated<FinishReview>,
    ) -> Result<()> {
        if let Some(error) = &result.failure {
            let message: String = error.to_string().chars().take(MAX_FAILURE_CHARACTERS).collect();
            tracing::warn!(
                "{key}: the organizer of user {:?} failed ({:?}): {message:?}",
                caller.user,
                error.kind
            );
            count_organizer_failure(&caller.user);
        }
        if let Some(record) = self.get_shard(key).lock().get_mut(&key) {
            let now = Instant::now();
            record.summary.add_rewritten_rows(result.rewritten_rows, now);
            record.schedule.finish_review(&result, get_reviewer_kind(&caller), now);
        }
        Ok(())
    }

    async fn list_workloads(self: Arc<Self>, request: ListWorkloads) -> Result<Vec<ContainerLoad>> {
        let now = Instant::now();
        Ok(self.collect_from_table(request.table, |key, record| {
            let [query_count, rows_scanned] = record.summary.get_totals(now);
            Some(ContainerLoad { container: key.container, query_count, rows_scanned })
        }))
    }

    async fn read_workload(self: Arc<Self>, request: ReadWorkload) -> Result<Workload> {
        let now = Instant::now();
        let table = request.key.table;
        let queried_rows = self.sum_queried_rows(table);
        let progress = self.compute_progress(table);
        let classes =
            self.tables.lock().get_mut(&table).map(|record| record.summary.list_classes(queried_rows, now));
        let mut shard = self.get_shard(request.key).lock();
        let record = shard.get_mut(&request.key).map(|ContainerRecord { summary, schedule }| {
            if request.starts_review {
                schedule.start_review(progress, now);
            }
            (summary.list_samples(now), summary.count_rewritten_rows(now))
        });
        let (samples, rewritten_rows) = record.unwrap_or_default();
        Ok(Workload { samples, classes: classes.unwrap_or_default(), rewritten_rows })
    }
}

fn get_reviewer_kind(caller: &Caller) -> ReviewerKind {
    if caller.node.is_some() { ReviewerKind::Node } else { ReviewerKind::Client }
}

/// Makes room for `key` in a map of at most `max_count` summaries.
pub(crate) fn evict_idlest<K: Copy + Eq + Hash, V>(
    summaries: &mut HashMap<K, V>,
    key: K,
    max_count: usize,
    get_activity_time: impl Fn(&V) -> Instant,
) {
    if summaries.len() >= max_count && !summaries.contains_key(&key) {
        let idlest = summaries.iter().min_by_key(|(_, summary)| get_activity_time(summary));
        idlest.map(|(key, _)| *key).and_then(|key| summaries.remove(&key));
    }
}
