//! Reviews containers as their nodes offer them.
//!
//! An idle client asks one node twice a second, whatever the number of nodes and containers, and a node offers a
//! container to one client at a time. So the cost of looking for work follows the number of clients, and the
//! cost of reviews follows the scan time that is wasted.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::{IndexedRandom, IteratorRandom};
use restow_protocol::messages::workload::ClaimReview;
use restow_types::{ContainerId, ErrorKind, NodeId, Result, TableId};
use tokio::sync::SemaphorePermit;

use super::budget::try_acquire_review;
use super::review::{Reviewer, get_committed_rows, has_changed_indexes, list_index_spaces};
use super::{OrganizeChangeLog, OrganizeOptions, OrganizeStep};
use crate::global_index::limit_container_share;
use crate::{Client, TableSnapshot};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Placement and sizes change slowly, so the table's log is read for only one poll in this many.
const POLLS_PER_REFRESH: usize = 16;
/// Most queries read new rows, so every other poll goes to a replica of one of this many newest containers.
const NEWEST_CONTAINER_COUNT: usize = 8;

impl Client {
    /// Organizes `table` continuously, and passes each step to `report_step`. Returns at the client's deadline, or with
    /// an error that waiting cannot cure, such as a missing right or a dropped table. After a change, the kind of that
    /// error is `OutcomeUnknown`.
    pub async fn watch_and_organize(
        &self,
        table: &str,
        options: &OrganizeOptions,
        report_step: impl FnMut(OrganizeStep),
    ) -> Result<()> {
        self.watch_and_log_changes(table, options, &OrganizeChangeLog::default(), report_step).await
    }

    /// Like [`Self::watch_and_organize`]. Whenever it ends or is dropped, each commit has been passed to `report_step`
    /// or is in `change_log`.
    pub async fn watch_and_log_changes(
        &self,
        table: &str,
        options: &OrganizeOptions,
        change_log: &OrganizeChangeLog,
        mut report_step: impl FnMut(OrganizeStep),
    ) -> Result<()> {
        let mut reviewer = Reviewer::new(self.clone(), options.clone())?;
        reviewer.change_log = Some(change_log.clone());
        let table = self.get_table_snapshot(table).await?.id;
        let add_uncommitted_step = |step| {
            if get_committed_rows(&step).is_none() {
                change_log.add_step(step);
            }
        };
        let log_failure = |error| tracing::warn!("table {table}: {error}");
        let mut watch = Box::pin(reviewer.watch_table(table, || true, add_uncommitted_step, log_failure));
        // A step is reported in the poll that adds it, so a cancellation finds none unreported.
        let watch_and_report = std::future::poll_fn(|context| {
            let poll = watch.as_mut().poll(context);
            change_log.take_steps().into_iter().for_each(&mut report_step);
            poll
        });
        let result = match self.get_deadline() {
            Some(deadline) => {
                tokio::time::timeout_at(deadline.into(), watch_and_report).await.unwrap_or(Ok(()))
            }
            None => watch_and_report.await,
        };
        result.map_err(|error| change_log.convert_error(error))
    }
}

impl Reviewer {
    /// Returns once `is_active` is false and no review is running.
    pub(super) async fn watch_containers(
        &self,
        table: TableId,
        is_active: impl Fn() -> bool,
        mut report_step: impl FnMut(OrganizeStep),
    ) -> Result<()> {
        let has_new_sizes = AtomicBool::new(false);
        let mut finder = WorkFinder {
            has_new_sizes: &has_new_sizes,
            client: &self.client,
            table,
            max_index_share: self.options.advisor.max_index_share,
            poll_count: rand::random::<u32>() as usize,
            last_source: None,
        };
        let mut reviews = FuturesUnordered::new();
        let mut running = HashMap::new();
        loop {
            let may_start =
                is_active() && running.values().sum::<usize>() < self.budget.get_max_review_load();
            let claim = async {
                if may_start { finder.claim_container().await } else { std::future::pending().await }
            };
            let mut claim = std::pin::pin!(claim);
            // A claim is not cancelled by a review that ends, because the node would not offer it again.
            let claimed = loop {
                if !may_start && running.is_empty() {
                    return Ok(());
                }
                tokio::select! {
                    claimed = &mut claim => break claimed?,
                    Some((container, steps)) = reviews.next() => {
                        running.remove(&container);
                        let steps: Vec<_> = steps;
                        has_new_sizes.fetch_or(steps.iter().any(has_changed_indexes), Relaxed);
                        steps.into_iter().for_each(&mut report_step);
                        if !may_start {
                            break None;
                        }
                    }
                }
            };
            if let Some((container, permit)) =
                claimed.filter(|(container, _)| !running.contains_key(container))
            {
                let snapshot = self.client.get_table_handle(table)?.get_cached_snapshot();
                let row_count = snapshot.and_then(|snapshot| {
                    Some(snapshot.get_container(container)?.publication.statistics.row_count)
                });
                running.insert(container, self.budget.count_threads(row_count.unwrap_or_default()));
                reviews.push(async move {
                    let _permit = permit;
                    (container, self.review_container(table, container, false).await)
                });
            }
        }
    }
}

type Claim = (ContainerId, SemaphorePermit<'static>);

struct WorkFinder<'a> {
    client: &'a Client,
    table: TableId,
    max_index_share: f64,
    /// Set when this client has changed an index, so that the space budget is checked at the next poll.
    has_new_sizes: &'a AtomicBool,
    poll_count: usize,
    /// The node that answered the last poll with a container.
    last_source: Option<NodeId>,
}

impl WorkFinder<'_> {
    async fn claim_container(&mut self) -> Result<Option<Claim>> {
        match self.poll_node().await {
            Err(error) if !matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => {
                Ok(None)
            }
            result => result,
        }
    }

    async fn poll_node(&mut self) -> Result<Option<Claim>> {
        let mut node = self.last_source.take();
        let mut oversized_container = None;
        if node.is_none() {
            tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            self.poll_count += 1;
            let is_refresh =
                self.has_new_sizes.swap(false, Relaxed) || self.poll_count.is_multiple_of(POLLS_PER_REFRESH);
            let snapshot = match self.client.get_table_handle(self.table)?.get_cached_snapshot() {
                Some(snapshot) if !is_refresh => snapshot,
                _ => self.client.refresh_table_snapshot(self.table).await?,
            };
            oversized_container = is_refresh.then(|| self.choose_oversized_container(&snapshot)).flatten();
            node = self.choose_node(&snapshot);
        }
        let Some((node, permit)) = node.zip(try_acquire_review()) else { return Ok(None) };
        if let Some(container) = oversized_container {
            return Ok(Some((container, permit)));
        }
        let container = self.client.call_with_node_timeout(node, &ClaimReview { table: self.table }).await?;
        self.last_source = container.map(|_| node);
        Ok(container.map(|container| (container, permit)))
    }

    /// A container that should return index space wastes no scan time, so no node would offer it.
    fn choose_oversized_container(&self, snapshot: &TableSnapshot) -> Option<ContainerId> {
        let spaces = list_index_spaces(snapshot).into_iter();
        let max_share = limit_container_share(snapshot, self.max_index_share);
        let oversized = spaces.filter(|(_, space)| space.has_excess(max_share));
        oversized.map(|(id, _)| id).choose(&mut rand::rng())
    }

    fn choose_node(&self, snapshot: &TableSnapshot) -> Option<NodeId> {
        let skipped_count = if self.poll_count.is_multiple_of(2) {
            snapshot.containers.count_entries().saturating_sub(NEWEST_CONTAINER_COUNT)
        } else {
            0
        };
        let entry = snapshot.containers.iter().skip(skipped_count).choose(&mut rand::rng());
        entry.and_then(|entry| entry.replicas.choose(&mut rand::rng()).copied())
    }
}
