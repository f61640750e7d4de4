//! Self-organization: applies what the advisor recommends, once, continuously or in the background.

mod background;
mod budget;
mod change_log;
mod layout_map;
mod learned_layout;
mod lease;
mod review;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use restow_advisor::measure_gain;
pub use restow_advisor::{AdvisorOptions, MeasuredGain};
use restow_protocol::Request;
use restow_protocol::messages::workload::{ContainerLoad, ListWorkloads, ReadWorkload};
use restow_rewrite::RewriteOptions;
use restow_scheduler::get_core_count;
use restow_types::container::CommitSummary;
use restow_types::{ContainerId, ContainerVersion, Error, ErrorKind, NodeId, Result, TableVersion, Workload};

pub use background::BackgroundOrganizer;
pub use change_log::OrganizeChangeLog;
use review::Reviewer;

use crate::global_index::IndexReviewer;
use crate::{Client, ContainerOutcome, GlobalIndexChange, TableSnapshot};

/// A node that has not answered by then is left out. Its replicas have samples too.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
/// Starts the description of each commit of an organizer.
const DESCRIPTION_PREFIX: &str = "organize: ";
const MAX_BACKGROUND_JOBS: usize = 8;
const MAX_ONE_SHOT_JOBS: usize = 16;
const MAX_JOB_COUNT: usize = 256;
/// Whoever asks for one pass expects the queries to go on. With this, two or three queries that would each gain a
/// whole scan justify a rewrite.
const ONE_SHOT_RECURRENCE: f64 = 500.0;

#[derive(Clone, Debug)]
pub struct OrganizeOptions {
    pub advisor: AdvisorOptions,
    /// The most threads that compute at once, each with its own memory budget. A large change takes them all.
    pub job_count: usize,
    /// After each commit, its job pauses until the mean upload rate is within this many bytes per second, or until the
    /// client's deadline.
    pub max_write_rate: f64,
    pub rewrite: RewriteOptions,
    /// Explains the advice, and changes nothing.
    pub is_dry_run: bool,
}

impl Default for OrganizeOptions {
    /// Waits for each change to pay off.
    fn default() -> Self {
        Self {
            advisor: AdvisorOptions::default(),
            job_count: get_core_count().min(MAX_BACKGROUND_JOBS),
            max_write_rate: 100e6,
            rewrite: RewriteOptions::default(),
            is_dry_run: false,
        }
    }
}

impl OrganizeOptions {
    /// The defaults of a single pass that a user has asked for and waits for.
    pub fn for_one_shot() -> Self {
        let mut options = Self {
            job_count: get_core_count().min(MAX_ONE_SHOT_JOBS),
            max_write_rate: 1e15,
            ..Self::default()
        };
        options.advisor.recurrence = ONE_SHOT_RECURRENCE;
        options.advisor.merge_period = Duration::ZERO;
        options
    }

    /// Returns the options with as many threads as fit `memory_bytes`.
    pub fn with_memory_limit(mut self, memory_bytes: usize) -> Self {
        self.rewrite.memory_budget_bytes = self.rewrite.memory_budget_bytes.min(memory_bytes);
        self.job_count = self.job_count.min(memory_bytes / self.rewrite.memory_budget_bytes);
        self
    }

    fn validate_limits(&self) -> Result<()> {
        if !(1..=MAX_JOB_COUNT).contains(&self.job_count) {
            let job_count = self.job_count;
            return Err(Error::invalid_input(format!(
                "job_count is {job_count}; choose 1 to {MAX_JOB_COUNT}"
            )));
        }
        let AdvisorOptions { recurrence, max_index_share, .. } = self.advisor;
        for (name, value, min) in [
            ("max_write_rate", self.max_write_rate, 1.0),
            ("recurrence", recurrence, 0.0),
            ("max_index_share", max_index_share, 0.0),
        ] {
            if !(min..=1e15).contains(&value) {
                return Err(Error::invalid_input(format!("{name} is {value}; choose {min} to 1e15")));
            }
        }
        self.rewrite.validate_limits()
    }
}

/// What the advisor said about a container, and what came of it.
#[derive(Clone, Debug)]
pub struct OrganizeStep {
    pub container: ContainerId,
    /// The change with its reason and cost, or why there is none.
    pub explanation: String,
    pub is_recommended: bool,
    /// `None` if nothing was attempted. `Conflict` means that another client does the work.
    pub outcome: Option<ContainerOutcome>,
}

#[derive(Clone, Debug)]
pub struct OrganizeReport {
    /// The table version that the call read.
    pub table_version: TableVersion,
    /// In container order. Containers without a recorded query are left out.
    pub steps: Vec<OrganizeStep>,
    /// Each committed change of a global index, with the table version that it made.
    pub global_index_changes: Vec<(TableVersion, GlobalIndexChange)>,
    /// Whether global indexes were still being built or balanced after a minute. The nodes complete that.
    pub has_pending_index_builds: bool,
}

/// The totals of a client's background reorganizations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OrganizeTotals {
    /// The times that a container was evaluated.
    pub review_count: u64,
    pub commit_count: u64,
    pub conflict_count: u64,
    pub failure_count: u64,
    pub rows_rewritten: u64,
    pub bytes_written: u64,
    /// The part of `bytes_written` that did not commit.
    pub bytes_wasted: u64,
}

impl OrganizeTotals {
    pub fn add_step(&mut self, step: &OrganizeStep) {
        self.review_count += 1;
        let Some(outcome) = &step.outcome else { return };
        self.bytes_written += outcome.bytes_written;
        match &outcome.result {
            Ok(receipt) => {
                self.commit_count += 1;
                self.rows_rewritten += receipt.row_count;
            }
            Err(error) => {
                self.bytes_wasted += outcome.bytes_written;
                self.conflict_count += u64::from(error.kind == ErrorKind::Conflict);
                self.failure_count += u64::from(error.kind != ErrorKind::Conflict);
            }
        }
    }
}

/// Returns the error of a pass that has committed some changes and failed with `error` for another.
///
/// Every other kind would say that nothing was committed. A later pass that commits nothing reports `error` itself.
pub fn create_incomplete_pass_error(error: &Error) -> Error {
    Error::outcome_unknown(format!("{error}; other changes have committed, so organize the table again"))
}

impl Client {
    /// Applies what the advisor recommends for each container of `table`, until nothing more pays off.
    pub async fn organize(&self, table: &str, options: &OrganizeOptions) -> Result<OrganizeReport> {
        let reviewer = Reviewer::new(self.clone(), options.clone())?;
        let snapshot = self.get_table_snapshot(table).await?;
        let change_log = OrganizeChangeLog::default();
        let mut index_reviewer =
            IndexReviewer::new(self.clone(), snapshot.id, options.advisor.clone(), Some(change_log.clone()));
        let review_indexes = async {
            let has_pending_builds = match options.is_dry_run {
                true => false,
                false => self.run_until_deadline(index_reviewer.review_until_built()).await?,
            };
            Ok::<_, Error>((has_pending_builds, self.list_container_loads(&snapshot).await?))
        };
        let (has_pending_index_builds, loads) =
            review_indexes.await.map_err(|error| change_log.convert_error(error))?;
        let containers = loads.into_iter().map(|load| load.container);
        // The newest containers are usually the busiest, so they get the index space and set the learned layout.
        let reviews = stream::iter(Vec::from_iter(containers.rev()))
            .map(|container| reviewer.review_container(snapshot.id, container, true));
        let mut steps = reviews.buffer_unordered(reviewer.budget.get_max_review_load()).concat().await;
        steps.sort_by_key(|step| step.container);
        Ok(OrganizeReport {
            table_version: snapshot.version,
            steps,
            global_index_changes: change_log.list_global_index_changes(),
            has_pending_index_builds,
        })
    }

    /// Sums the nodes' records of each queried container, in the order of ids. It needs the organizer right.
    pub async fn list_container_loads(&self, snapshot: &TableSnapshot) -> Result<Vec<ContainerLoad>> {
        Ok(self.read_container_loads(snapshot).await?.0)
    }

    /// Like [`Self::list_container_loads`], and also returns the number of nodes that did not answer.
    pub async fn read_container_loads(
        &self,
        snapshot: &TableSnapshot,
    ) -> Result<(Vec<ContainerLoad>, usize)> {
        let nodes: BTreeSet<_> =
            snapshot.containers.iter().flat_map(|entry| entry.replicas.clone()).collect();
        let node_count = nodes.len();
        let lists = self.call_available_nodes(nodes, &ListWorkloads { table: snapshot.id }).await?;
        let unresponsive_count = node_count - lists.len();
        let mut totals = BTreeMap::new();
        // A node keeps the record of an expired container while it keeps its replica.
        for load in
            lists.into_iter().flatten().filter(|load| snapshot.get_container(load.container).is_some())
        {
            let add_load = |total: &mut ContainerLoad| {
                total.query_count += load.query_count;
                total.rows_scanned += load.rows_scanned;
            };
            totals.entry(load.container).and_modify(add_load).or_insert(load);
        }
        Ok((totals.into_values().collect(), unresponsive_count))
    }

    /// Returns the gain of each commit in one container's `history`: the queries since the organizers' previous
    /// commit, against those until their next. A gain is `None` for another kind of commit, if nodes no longer
    /// remember such queries, and for a token without the organizer right.
    pub async fn measure_gains(
        &self,
        snapshot: &TableSnapshot,
        history: &[CommitSummary],
    ) -> Vec<Option<MeasuredGain>> {
        let organized =
            history.iter().filter(|commit| commit.annotation.description.starts_with(DESCRIPTION_PREFIX));
        let versions: Vec<_> = organized.map(|commit| commit.receipt.version).collect();
        let samples = match history.first().filter(|_| !versions.is_empty()) {
            Some(commit) => {
                self.read_workload(snapshot, commit.receipt.container, false)
                    .await
                    .unwrap_or_default()
                    .samples
            }
            None => Vec::new(),
        };
        let measure_commit = |commit: &CommitSummary| {
            let version = commit.receipt.version;
            let position = versions.binary_search(&version).ok()?;
            let previous = versions[..position].last().copied().unwrap_or_default();
            let next = versions.get(position + 1).copied().unwrap_or(ContainerVersion(u64::MAX));
            measure_gain(&samples, previous..version, version..next)
        };
        history.iter().map(measure_commit).collect()
    }

    async fn read_workload(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        starts_review: bool,
    ) -> Result<Workload> {
        let replicas =
            snapshot.get_container(container).map(|entry| entry.replicas.clone()).unwrap_or_default();
        let request = ReadWorkload { key: snapshot.get_container_key(container), starts_review };
        let mut total = Workload::default();
        for workload in self.call_available_nodes(replicas, &request).await? {
            total.samples.extend(workload.samples);
            total.rewritten_rows = total.rewritten_rows.max(workload.rewritten_rows);
            total.classes.extend(workload.classes);
        }
        Ok(total)
    }

    /// Returns the responses of the nodes that answer. Fails only if none does.
    async fn call_available_nodes<R: Request>(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        request: &R,
    ) -> Result<Vec<R::Response>> {
        let calls = join_all(nodes.into_iter().map(|node| self.call_with_node_timeout(node, request)));
        let mut responses = Vec::new();
        let mut first_error = None;
        for result in self.run_until_deadline(async { Ok(calls.await) }).await? {
            match result {
                Ok(response) => responses.push(response),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.filter(|_| responses.is_empty()).map_or(Ok(responses), Err)
    }

    async fn call_with_node_timeout<R: Request>(&self, node: NodeId, request: &R) -> Result<R::Response> {
        let result = tokio::time::timeout(NODE_TIMEOUT, self.get_pool().call(node, request)).await;
        let name = || self.get_pool().get_node_name(node);
        Ok(result.map_err(|_| {
            Error::unavailable(format!("node {} did not answer within {NODE_TIMEOUT:?}", name()))
        })??)
    }
}
