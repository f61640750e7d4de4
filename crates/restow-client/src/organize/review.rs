//! Reviews one container: reads its workload, asks the advisor, and commits what it recommends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_advisor::{
    Advice, Advisor, AdvisorOptions, ContainerContext, IndexSpace, Recommendation, SearchOutcome,
};
use restow_format::BlockCache;
use restow_protocol::Request;
use restow_protocol::messages::container::GetReplicaStatus;
use restow_protocol::messages::workload::{FinishReview, RenewReview};
use restow_rewrite::{BlockSink, ContainerView, Plan, RewriteOptions, plan_layout_change};
use restow_types::{
    ContainerId, ContainerKey, Error, ErrorKind, Result, ReviewResult, ReviewTrigger, TableId,
};

use super::budget::{JobBudget, ThreadPermit};
use super::watch::POLL_INTERVAL;
use super::{DESCRIPTION_PREFIX, OrganizeChangeLog, OrganizeOptions, OrganizeStep};
use crate::global_index::limit_container_share;
use crate::{Client, ContainerOutcome, ContainerSnapshot, ReorganizationRequest, TableSnapshot};

/// A change can follow the removal of an index, or one of fewer blocks.
const MAX_ROUND_COUNT: usize = 4;
const BLOCK_CACHE_BYTES: u64 = 64 << 20;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A design is kept until its savings have grown by this factor. Past that, it was made for too few of the queries.
const MAX_SAVINGS_GROWTH: f64 = 5.0;
/// A review waits for its design to be amortized for at most this many times the duration of its search.
const MAX_WAITED_SEARCH_COUNT: u32 = 3;

pub(super) struct Reviewer {
    pub client: Client,
    pub options: Arc<OrganizeOptions>,
    cache: Arc<BlockCache>,
    pub budget: JobBudget,
    /// When the uploads so far would have ended at `max_write_rate`.
    upload_end_time: Mutex<Instant>,
    /// Gets each committed step at once. A cancelled review does not return its steps.
    pub change_log: Option<OrganizeChangeLog>,
}

/// Returns the rows that `step` rewrote, if it committed.
pub(super) fn get_committed_rows(step: &OrganizeStep) -> Option<u64> {
    Some(step.outcome.as_ref()?.result.as_ref().ok()?.row_count)
}

pub(super) fn has_changed_indexes(step: &OrganizeStep) -> bool {
    get_committed_rows(step) == Some(0)
}

fn get_error(step: &OrganizeStep) -> Option<&Error> {
    step.outcome.as_ref()?.result.as_ref().err()
}

impl Reviewer {
    pub fn new(client: Client, options: OrganizeOptions) -> Result<Self> {
        options.validate_limits()?;
        Ok(Self {
            client,
            cache: Arc::new(BlockCache::new(BLOCK_CACHE_BYTES)),
            budget: JobBudget::new(options.job_count),
            options: Arc::new(options),
            upload_end_time: Mutex::new(Instant::now()),
            change_log: None,
        })
    }

    /// Returns the attempted changes or, if there are none, the advice. A failure is in the outcome of a step.
    ///
    /// Unless `is_complete`, a further change waits for its turn among the other containers.
    pub async fn review_container(
        &self,
        table: TableId,
        container: ContainerId,
        is_complete: bool,
    ) -> Vec<OrganizeStep> {
        let mut result = ReviewResult::default();
        let renewals = async {
            loop {
                self.notify_replicas(table, container, |key| RenewReview { key }).await;
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
        };
        let steps = tokio::select! {
            steps = self.run_rounds(table, container, is_complete, &mut result) => steps,
            never = renewals => never,
        };
        result.failure =
            steps.iter().filter_map(get_error).find(|error| error.kind != ErrorKind::Conflict).cloned();
        self.notify_replicas(table, container, |key| FinishReview { key, result }).await;
        steps
    }

    /// A replica that misses the request ends the review after a timeout.
    async fn notify_replicas<R: Request>(
        &self,
        table: TableId,
        container: ContainerId,
        create_request: impl FnOnce(ContainerKey) -> R,
    ) {
        let snapshot =
            self.client.get_table_handle(table).ok().and_then(|handle| handle.get_cached_snapshot());
        let replicas =
            snapshot.and_then(|snapshot| Some(snapshot.get_container(container)?.replicas.clone()));
        if let Some(replicas) = replicas.filter(|_| !self.options.is_dry_run) {
            _ = self
                .client
                .call_available_nodes(replicas, &create_request(ContainerKey { table, container }))
                .await;
        }
    }

    async fn run_rounds(
        &self,
        table: TableId,
        container: ContainerId,
        is_complete: bool,
        result: &mut ReviewResult,
    ) -> Vec<OrganizeStep> {
        let mut steps = Vec::new();
        for round in 0..MAX_ROUND_COUNT {
            let step = self.run_round(table, container, result).await;
            let Some(step) = step.unwrap_or_else(|error| Some(create_failed_step(container, error))) else {
                break;
            };
            // The leader's merges take new blocks too, so one conflict does not mean that a conflicting commit is at
            // work.
            let is_first_conflict =
                round == 0 && get_error(&step).is_some_and(|error| error.kind == ErrorKind::Conflict);
            let is_finished =
                !is_first_conflict && (!is_complete || result.trigger != ReviewTrigger::Immediate);
            steps.extend((round == 0 || step.outcome.is_some()).then_some(step));
            if is_finished {
                break;
            }
        }
        steps
    }

    /// Returns `None` if the container is gone.
    async fn run_round(
        &self,
        table: TableId,
        container: ContainerId,
        result: &mut ReviewResult,
    ) -> Result<Option<OrganizeStep>> {
        result.trigger = ReviewTrigger::None;
        result.due_waste = None;
        let client = &self.client;
        let cached_snapshot = client.get_table_handle(table)?.get_cached_snapshot();
        let row_count = cached_snapshot
            .and_then(|it| Some(it.get_container(container)?.publication.statistics.row_count));
        // The wait can be long, and other changes take index space during it, so everything is read afterwards.
        let permit =
            client.run_until_deadline(self.budget.acquire_threads(row_count.unwrap_or_default())).await?;
        let snapshot = client.refresh_table_snapshot(table).await?;
        let Some((base, advisor)) =
            self.read_evidence(&snapshot, container, !self.options.is_dry_run).await?
        else {
            return Ok(None);
        };
        let space = list_index_spaces(&snapshot).get(&container).copied().unwrap_or_default();
        // The queries of a container that is most of its table show in its own waste.
        if advisor.uses_table_workload() && 2 * space.container.data_bytes <= space.table.data_bytes {
            result.trigger = ReviewTrigger::TableProgress;
        }
        let evidence_time = Instant::now();
        let job_base = base.clone();
        let cache = self.cache.clone();
        let thread_count = permit.get_thread_count();
        let advise = client
            .choose_planning_threads()
            .run_job(move || advisor.advise(&job_base.get_view(), space, &cache, thread_count));
        let create_step = |explanation, is_recommended| OrganizeStep {
            container,
            explanation,
            is_recommended,
            outcome: None,
        };
        let recommendation = match client.run_until_deadline(advise).await? {
            Advice::Reorganize(recommendation) => recommendation,
            Advice::Wait { explanation, missing_waste, search } => 'wait: {
                if let SearchOutcome::Unamortized(mut recommendation) = search
                    && self.wait_until_amortized(table, container, &mut recommendation, evidence_time).await?
                {
                    break 'wait recommendation;
                }
                let replica_count =
                    snapshot.get_container(container).map_or(1, |entry| entry.replicas.len().max(1));
                result.due_waste = Some(missing_waste / replica_count as u32);
                return Ok(Some(create_step(explanation, false)));
            }
            Advice::DoNothing(explanation) => return Ok(Some(create_step(explanation, false))),
        };
        let mut step = create_step(recommendation.describe(&snapshot.schema), true);
        let plan = plan_layout_change(&base.get_view(), &recommendation.change);
        let Some(plan) = plan.filter(|_| !self.options.is_dry_run) else { return Ok(Some(step)) };
        let start = Instant::now();
        let outcome = self.commit_plan(&base, plan, &step.explanation, permit).await;
        step.outcome = Some(outcome.clone());
        if let Ok(receipt) = &outcome.result {
            self.change_log.iter().for_each(|log| log.add_step(step.clone()));
            result.has_committed = true;
            result.rewritten_rows += receipt.row_count;
            let is_whole = 2 * receipt.row_count > base.manifest.row_count;
            result.trigger = if is_whole { ReviewTrigger::None } else { ReviewTrigger::Immediate };
            // Without the update, new rows only miss the layout until the next commit.
            let max_share = limit_container_share(&snapshot, self.options.advisor.max_index_share);
            _ = client.learn_layout(&base, &recommendation, max_share).await;
        }
        let pause_end = self.charge_upload(start, outcome.bytes_written);
        let pause_end = client.get_deadline().map_or(pause_end, |deadline| deadline.min(pause_end));
        tokio::time::sleep_until(pause_end.into()).await;
        Ok(Some(step))
    }

    /// Returns true once the queries since `evidence_time`, at which the search began, have amortized `recommendation`.
    /// Returns false as soon as their rate shows that another search is cheaper than the wait.
    async fn wait_until_amortized(
        &self,
        table: TableId,
        container: ContainerId,
        recommendation: &mut Recommendation,
        evidence_time: Instant,
    ) -> Result<bool> {
        let deadline = Instant::now() + MAX_WAITED_SEARCH_COUNT * evidence_time.elapsed();
        let initial_seconds = recommendation.saved_seconds;
        loop {
            let snapshot = self.client.refresh_table_snapshot(table).await?;
            let evidence = self.read_evidence(&snapshot, container, false).await?;
            let share =
                evidence.and_then(|(base, advisor)| advisor.update_savings(&base.get_view(), recommendation));
            let Some(share) = share.filter(|share| *share > 0.0) else { return Ok(false) };
            let saved_seconds = recommendation.saved_seconds;
            let due_seconds = saved_seconds / share;
            if due_seconds > MAX_SAVINGS_GROWTH * initial_seconds {
                return Ok(false);
            }
            if share >= 1.0 {
                return Ok(true);
            }
            let rate = (saved_seconds - initial_seconds) / evidence_time.elapsed().as_secs_f64();
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            if saved_seconds + rate * remaining_time.as_secs_f64() < due_seconds {
                return Ok(false);
            }
            tokio::time::sleep(remaining_time.min(POLL_INTERVAL)).await;
        }
    }

    async fn read_evidence(
        &self,
        snapshot: &Arc<TableSnapshot>,
        container: ContainerId,
        starts_review: bool,
    ) -> Result<Option<(ContainerSnapshot, Advisor)>> {
        let client = &self.client;
        let Some(entry) = snapshot.get_container(container) else { return Ok(None) };
        let request = GetReplicaStatus { key: snapshot.get_container_key(container) };
        let (base, workload, statuses) = tokio::try_join!(
            client.open_container(snapshot, container, entry.publication.version),
            client.read_workload(snapshot, container, starts_review),
            client.call_available_nodes(entry.replicas.clone(), &request),
        )?;
        let (first_container, first_row) = snapshot.layout.first_row;
        let context = ContainerContext {
            replaced_bytes: statuses.iter().map(|status| status.retained_bytes).max().unwrap_or(0),
            layout: snapshot.layout.clone(),
            global_indexes: (snapshot.global_indexes.indexes.iter())
                .filter(|index| {
                    index.is_readable()
                        && !index.excluded_row_ids.contains_row(container.get_first_row_id() as u64)
                })
                .map(|index| index.definition.clone())
                .collect(),
            first_maintained_row: (snapshot.layout.kd_tree.is_some() && !entry.publication.is_sealed)
                .then_some(if first_container == container { first_row } else { 0 }),
        };
        let max_index_share = limit_container_share(snapshot, self.options.advisor.max_index_share);
        let options = AdvisorOptions { max_index_share, ..self.options.advisor.clone() };
        let advisor = Advisor::new(&base.get_view(), &workload, context, &options);
        Ok(Some((base, advisor)))
    }

    /// Returns the time at which the mean rate of all uploads, one from `start` included, is within the limit.
    fn charge_upload(&self, start: Instant, byte_count: u64) -> Instant {
        let mut end = self.upload_end_time.lock();
        *end = start.max(*end) + Duration::from_secs_f64(byte_count as f64 / self.options.max_write_rate);
        *end
    }

    async fn commit_plan(
        &self,
        base: &ContainerSnapshot,
        plan: Plan,
        explanation: &str,
        permit: ThreadPermit,
    ) -> ContainerOutcome {
        let request = ReorganizationRequest {
            id: format!("{:032x}", rand::random::<u128>()),
            request_digest: 0,
            base_version: base.manifest.version,
            reserved_blocks: plan.get_touched_blocks(),
            description: format!("{DESCRIPTION_PREFIX}{explanation}"),
        };
        let options = self.options.clone();
        let removed_blocks = plan.get_removed_blocks();
        let write_blocks = move |view: &ContainerView, sink: &mut dyn BlockSink| {
            let options =
                RewriteOptions { thread_count: permit.get_thread_count(), ..options.rewrite.clone() };
            plan.execute(view, &options, sink)
        };
        let mut is_submitted = false;
        let before_commit = || {
            is_submitted = true;
            self.change_log.iter().for_each(OrganizeChangeLog::record_submission);
        };
        let client = &self.client;
        let outcome = client
            .rewrite_container_with_hook(base, request, removed_blocks, write_blocks, before_commit)
            .await;
        if let Some(log) = self.change_log.as_ref().filter(|_| is_submitted) {
            log.record_outcome(&outcome.result);
        }
        outcome
    }
}

pub(super) fn list_index_spaces(snapshot: &TableSnapshot) -> BTreeMap<ContainerId, IndexSpace> {
    let publications = || snapshot.containers.iter().map(|entry| &entry.publication);
    let sizes: Vec<_> = publications().map(|it| (it.size, it.statistics.row_count)).collect();
    let newest_sealed =
        publications().enumerate().filter(|(_, it)| it.is_sealed).map(|(index, _)| index).last();
    let ids = snapshot.containers.iter().map(|entry| entry.definition.id);
    ids.zip(IndexSpace::list_from_sizes(&sizes, newest_sealed)).collect()
}

fn create_failed_step(container: ContainerId, error: Error) -> OrganizeStep {
    let outcome = Some(ContainerOutcome { container, bytes_written: 0, result: Err(error) });
    OrganizeStep { container, explanation: "the review failed".to_owned(), is_recommended: false, outcome }
}
