//! Reviews one container: reads its workload, asks the advisor about each part, and commits what it recommends.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use restow_advisor::{Advice, Advisor, AdvisorOptions, ContainerContext, Recommendation};
use restow_format::BlockCache;
use restow_protocol::messages::container::GetReplicaStatus;
use restow_rewrite::{
    BlockSink, ContainerView, LayoutChange, Plan, Reorganization, plan_layout_change, plan_reorganization,
};
use restow_types::{BlockDescriptor, ContainerId, Error, ErrorKind, QuerySample, Result, TableId};
use tokio::sync::Semaphore;

use super::{DESCRIPTION_PREFIX, OrganizeOptions, OrganizeStep};
use crate::reorganize::REWRITE_THREADS;
use crate::{Client, ContainerOutcome, ContainerSnapshot, ReorganizationRequest};

/// One change can enable the next, as when blocks need two indexes.
const MAX_ROUND_COUNT: usize = 4;
const BLOCK_CACHE_BYTES: u64 = 32 << 20;

pub(super) struct Reviewer {
    pub client: Client,
    pub options: Arc<OrganizeOptions>,
    cache: Arc<BlockCache>,
    jobs: Semaphore,
}

/// What the advisor knows about one version of a container.
struct Evidence {
    base: ContainerSnapshot,
    samples: Vec<QuerySample>,
    context: ContainerContext,
    options: AdvisorOptions,
}

impl Evidence {
    fn create_advisor<'a>(&'a self, view: &'a ContainerView<'a>) -> Advisor<'a> {
        Advisor::new(view, &self.samples, self.context, &self.options)
    }
}

fn has_committed(step: &OrganizeStep) -> bool {
    step.outcome.as_ref().is_some_and(|outcome| outcome.result.is_ok())
}

fn has_conflict(step: &OrganizeStep) -> bool {
    let error = step.outcome.as_ref().and_then(|outcome| outcome.result.as_ref().err());
    error.is_some_and(|error| error.kind == ErrorKind::Conflict)
}

impl Reviewer {
    pub fn new(client: Client, mut options: OrganizeOptions) -> Result<Self> {
        options.validate_limits()?;
        options.advisor.max_part_bytes =
            options.advisor.max_part_bytes.min(options.rewrite.memory_budget_bytes as u64 / 2);
        // For the quad-tree policy. Tiles in time order suit only queries much shorter than their container.
        options.rewrite.tile_zone_count = 1;
        let (cache, jobs) = (Arc::new(BlockCache::new(BLOCK_CACHE_BYTES)), Semaphore::new(options.job_count));
        Ok(Self { client, options: Arc::new(options), cache, jobs })
    }

    /// Returns the attempted changes or, if there are none, the advice. A failure is in the outcome of a step.
    pub async fn review_container(&self, table: TableId, container: ContainerId) -> Vec<OrganizeStep> {
        let mut steps = Vec::new();
        for round in 0..MAX_ROUND_COUNT {
            let mut new_steps = match self.run_round(table, container).await {
                Ok(new_steps) => new_steps,
                Err(error) => vec![create_failed_step(container, error)],
            };
            // The leader's merges take new blocks too, so one conflict does not mean that a rival is at work.
            let is_finished =
                !new_steps.iter().any(|step| has_committed(step) || (round == 0 && has_conflict(step)));
            new_steps.retain(|step| round == 0 || step.outcome.is_some());
            steps.extend(new_steps);
            if is_finished {
                break;
            }
        }
        steps
    }

    async fn run_round(&self, table: TableId, container: ContainerId) -> Result<Vec<OrganizeStep>> {
        // The manifest is read once a job is free, so that it is still current when its blocks are reserved.
        let permit = self.jobs.acquire().await;
        let Some(evidence) = self.read_evidence(table, container).await? else { return Ok(Vec::new()) };
        drop(permit);
        let parts = evidence.create_advisor(&evidence.base.get_view()).list_parts();
        let reviews =
            stream::iter(parts.into_iter().rev()).map(|part| self.review_part(evidence.clone(), part));
        let results: Vec<_> = reviews.buffered(self.options.job_count).collect().await;
        Ok(results
            .into_iter()
            .map(|result| result.unwrap_or_else(|error| create_failed_step(container, error)))
            .collect())
    }

    async fn read_evidence(&self, table: TableId, container: ContainerId) -> Result<Option<Arc<Evidence>>> {
        let client = &self.client;
        let snapshot = client.refresh_table_snapshot(table).await?;
        let Some(entry) = snapshot.get_container(container) else { return Ok(None) };
        let request = GetReplicaStatus { key: snapshot.get_container_key(container) };
        let (base, samples, statuses) = tokio::try_join!(
            client.open_container(&snapshot, container, entry.publication.version),
            client.collect_samples(&snapshot, container, !self.options.is_dry_run),
            client.call_available_nodes(entry.replicas.clone(), &request),
        )?;
        let (first_container, first_row) = snapshot.layout.first_row;
        let context = ContainerContext {
            replaced_bytes: statuses.iter().map(|status| status.retained_bytes).max().unwrap_or(0),
            size: entry.publication.size,
            table_size: snapshot.sum_sizes(),
            has_learned_cuts: snapshot.layout.cuts.is_some(),
            first_maintained_row: (snapshot.layout.cuts.is_some() && !entry.publication.is_sealed)
                .then_some(if first_container == container { first_row } else { 0 }),
        };
        Ok(Some(Arc::new(Evidence { base, samples, context, options: self.options.advisor.clone() })))
    }

    async fn review_part(
        &self,
        evidence: Arc<Evidence>,
        part: Vec<Arc<BlockDescriptor>>,
    ) -> Result<OrganizeStep> {
        let _permit = self.jobs.acquire().await;
        let (base, cache) = (evidence.base.clone(), self.cache.clone());
        let advise = REWRITE_THREADS.run_job(move || {
            let view = evidence.base.get_view();
            let advice = evidence.create_advisor(&view).advise(&part, &cache)?;
            let plan = match &advice {
                Advice::Reorganize(recommendation) => create_plan(&view, recommendation)?,
                Advice::DoNothing(_) => None,
            };
            Ok((advice, plan))
        });
        let container = base.id;
        let (recommendation, plan) = match self.client.run_until_deadline(advise).await? {
            (Advice::Reorganize(recommendation), plan) => (recommendation, plan),
            (Advice::DoNothing(explanation), _) => {
                return Ok(OrganizeStep { container, explanation, is_recommended: false, outcome: None });
            }
        };
        let explanation = recommendation.describe(&base.table.schema);
        let mut step = OrganizeStep { container, explanation, is_recommended: true, outcome: None };
        if let Some(plan) = plan.filter(|_| !self.options.is_dry_run) {
            let start = Instant::now();
            let outcome = self.commit_plan(&base, plan, &step.explanation).await;
            if outcome.result.is_ok() {
                // Without the update, new rows only miss the layout until the next commit.
                _ = self
                    .client
                    .learn_layout(&base, &recommendation, self.options.advisor.max_index_share)
                    .await;
            }
            let rate_per_job = self.options.max_write_rate / self.options.job_count as f64;
            let min_duration = Duration::from_secs_f64(outcome.bytes_written as f64 / rate_per_job);
            tokio::time::sleep_until((start + min_duration).into()).await;
            step.outcome = Some(outcome);
        }
        Ok(step)
    }

    async fn commit_plan(&self, base: &ContainerSnapshot, plan: Plan, explanation: &str) -> ContainerOutcome {
        let request = ReorganizationRequest {
            id: format!("{:032x}", rand::random::<u128>()),
            request_digest: 0,
            base_version: base.manifest.version,
            reserved_blocks: plan.get_touched_blocks(),
            description: format!("{DESCRIPTION_PREFIX}{explanation}"),
        };
        let (options, removed_blocks) = (self.options.clone(), plan.get_removed_blocks());
        let write_blocks =
            move |view: &ContainerView, sink: &mut dyn BlockSink| plan.execute(view, &options.rewrite, sink);
        self.client.rewrite_container(base, request, removed_blocks, write_blocks).await
    }
}

fn create_failed_step(container: ContainerId, error: Error) -> OrganizeStep {
    let outcome = Some(ContainerOutcome { container, bytes_written: 0, result: Err(error) });
    OrganizeStep { container, explanation: "the review failed".to_owned(), is_recommended: false, outcome }
}

fn create_plan(view: &ContainerView, recommendation: &Recommendation) -> Result<Option<Plan>> {
    let LayoutChange { blocks, .. } = &recommendation.change;
    let Some((x, y)) = recommendation.quad_tree_columns else {
        return Ok(plan_layout_change(view, &recommendation.change));
    };
    let selected: Vec<_> = blocks.iter().filter_map(|id| view.manifest.find_block(*id)?.as_data()).collect();
    plan_reorganization(view, &Reorganization::Absorb { x, y }, &|block| selected.contains(&block))
}
