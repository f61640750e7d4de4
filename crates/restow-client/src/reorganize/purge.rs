//! Erases deleted rows and dropped columns: rewrites the containers without them, and has every node erase its older copies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, stream};
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::messages::purge::{ErasePurgedRows, FindExpiredDeletions, FinishPurge, StartPurge};
use restow_protocol::{Backoff, ConnectionPool};
use restow_rewrite::{PurgedRows, RewriteOptions, plan_purge};
use restow_types::directory::NodeState;
use restow_types::{ContainerId, Error, ErrorKind, Result, TableId, TableVersion};
use serde::Serialize;

use super::purged_constants::ConstantSearch;
use crate::{Client, ReorganizationRequest, TableSnapshot, TableView};

const CONCURRENT_CONTAINER_COUNT: usize = 4;
const CONFLICT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(5));
/// Lets the short queries that are reading replaced blocks finish before an immediate erasure.
const QUERY_GRACE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct PurgeSummary {
    /// Earlier table versions can no longer be read.
    pub first_readable_version: TableVersion,
    /// The rows that have left the table's containers during the call.
    pub row_count: u64,
}

impl Client {
    /// Returns once no file of any node has a row that was deleted, or a column that was dropped, before the call. It fails while a node is down.
    ///
    /// A query that began before it can get `VersionExpired`.
    pub async fn purge_table(&self, name: &str, options: &RewriteOptions) -> Result<PurgeSummary> {
        options.validate_limits()?;
        let before = self.get_table_snapshot(name).await?;
        self.start_purge(before.id).await?;
        let snapshot = self.complete_purge(before.id, options, true).await?;
        let get_count = |snapshot: &TableSnapshot, id| {
            snapshot.get_container(id).map_or(0, |it| it.publication.purged_row_count)
        };
        let ids = snapshot.containers.iter().map(|entry| entry.definition.id);
        Ok(PurgeSummary {
            first_readable_version: snapshot
                .purge
                .map_or(snapshot.expiry_version, |it| it.version.max(snapshot.expiry_version)),
            row_count: ids.map(|id| get_count(&snapshot, id).saturating_sub(get_count(&before, id))).sum(),
        })
    }

    /// Finishes the latest purge of a table with a node's connections. It waits for the version retention.
    pub async fn finish_purge(
        pool: ConnectionPool,
        location: TableLocation,
        options: RewriteOptions,
    ) -> Result<()> {
        let client = Self::from_pool(pool, None, false);
        let table = location.id;
        let handle = client.cache_table(location);
        let snapshot = client.complete_purge(table, &options, false).await?;
        let version = snapshot.purge.map(|purge| purge.version).unwrap_or_default();
        handle.call_leader(&FinishPurge { table, version }, client.get_call_deadline()).await
    }

    pub(super) async fn start_purge(&self, table: TableId) -> Result<()> {
        self.get_table_handle(table)?.call_leader(&StartPurge { table }, self.get_call_deadline()).await
    }

    /// Returns a version whose purge no node has a value of.
    async fn complete_purge(
        &self,
        table: TableId,
        options: &RewriteOptions,
        is_immediate: bool,
    ) -> Result<Arc<TableSnapshot>> {
        let concurrency = if is_immediate { CONCURRENT_CONTAINER_COUNT } else { 1 };
        loop {
            let snapshot = self.rewrite_purged_containers(table, options, concurrency).await?;
            if is_immediate {
                tokio::time::sleep(QUERY_GRACE_PERIOD).await;
            }
            match self.erase_on_nodes(&snapshot, is_immediate).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return result.map(|()| snapshot),
            }
        }
    }

    /// Returns a version whose containers and metadata have no value of its purge.
    async fn rewrite_purged_containers(
        &self,
        table: TableId,
        options: &RewriteOptions,
        concurrency: usize,
    ) -> Result<Arc<TableSnapshot>> {
        let mut backoff = CONFLICT_BACKOFF;
        let mut snapshot = self.refresh_table_snapshot(table).await?;
        let mut clean_containers = BTreeSet::new();
        let mut has_clean_constants = false;
        loop {
            let rows = self.load_deleted_rows(&TableView::for_purged_rows(snapshot.clone())).await?;
            // The counts can also differ because a forced recovery has lost the deletions of purged rows.
            let due_containers = Vec::from_iter(snapshot.containers.iter().filter_map(|entry| {
                let purged_rows = PurgedRows { container: entry.definition.id, rows: rows.clone() };
                // An index can have a dropped column that the statistics no longer show.
                let is_due = ![0, entry.publication.purged_row_count].contains(&purged_rows.count_rows())
                    || (!snapshot.get_purged_columns().is_empty() && entry.publication.version.0 > 0);
                (is_due && !clean_containers.contains(&entry.definition.id)).then_some(purged_rows)
            }));
            let handle = self.get_table_handle(table)?;
            let has_expired_rows = !has_clean_constants
                && handle.call_leader(&FindExpiredDeletions { table }, self.get_call_deadline()).await?;
            let results = if has_expired_rows || !(has_clean_constants || due_containers.is_empty()) {
                // Only the rows themselves show which constants are their values.
                let search = match has_expired_rows {
                    true => ConstantSearch::AllBlocks(rows),
                    false => ConstantSearch::PurgedBlocks(due_containers),
                };
                let result = self.replace_purged_constants(&snapshot, search, concurrency).await;
                has_clean_constants = result.is_ok();
                Vec::from_iter(result.err().map(Err))
            } else if due_containers.is_empty() {
                match self.finish_index_changes(&snapshot).await {
                    Ok(()) => return Ok(snapshot),
                    Err(error) => vec![Err(error)],
                }
            } else {
                let rewrites = Vec::from_iter(
                    due_containers
                        .into_iter()
                        .map(|rows| self.purge_container(&snapshot, rows, options.clone())),
                );
                stream::iter(rewrites).buffer_unordered(concurrency).collect().await
            };
            if results.iter().any(Result::is_err) {
                backoff.wait_before_retry().await;
            }
            let earlier = std::mem::replace(&mut snapshot, self.refresh_table_snapshot(table).await?);
            // Nodes verify against the latest purge.
            if (snapshot.lineage, snapshot.purge) != (earlier.lineage, earlier.purge) {
                clean_containers.clear();
                has_clean_constants = false;
                continue;
            }
            for result in results {
                match result {
                    Ok(container) => _ = clean_containers.insert(container),
                    Err(error)
                        if matches!(
                            error.kind,
                            ErrorKind::Conflict | ErrorKind::VersionExpired | ErrorKind::OutcomeUnknown
                        ) => {}
                    Err(error) => return Err(error),
                }
            }
        }
    }

    async fn purge_container(
        &self,
        snapshot: &Arc<TableSnapshot>,
        purged_rows: PurgedRows,
        options: RewriteOptions,
    ) -> Result<ContainerId> {
        let container = purged_rows.container;
        let base_version = snapshot.containers[container.0 as usize].publication.version;
        let base = self.open_container(snapshot, container, base_version).await?;
        let planned_base = base.clone();
        let planning =
            self.choose_planning_threads().run_job(move || plan_purge(&planned_base.get_view(), purged_rows));
        let Some(plan) = self.run_until_deadline(planning).await? else { return Ok(container) };
        let request = ReorganizationRequest {
            id: format!("{:032x}", rand::random::<u128>()),
            request_digest: 0,
            base_version,
            reserved_blocks: plan.get_touched_blocks(),
            description: "purge deleted rows".to_owned(),
        };
        let removed_blocks = plan.get_removed_blocks();
        let outcome = self.rewrite_container(&base, request, removed_blocks, move |view, sink| {
            plan.execute(view, &options, sink)
        });
        outcome
            .await
            .result
            .map(|_| container)
            .map_err(|error| error.with_context(format_args!("container {container}")))
    }

    /// Asks every node, since one that has lost its replicas while it was down still has their files.
    async fn erase_on_nodes(&self, snapshot: &TableSnapshot, is_immediate: bool) -> Result<()> {
        let container_count = snapshot.containers.get_id_count() as u32;
        let mut request = ErasePurgedRows {
            table: snapshot.id,
            attempt: rand::random::<u64>().max(1),
            container_count,
            is_immediate,
        };
        // Until a node has had the request, it can commit an append with a purged column to any new container.
        let mut may_miss_appends = !snapshot.get_purged_columns().is_empty();
        // A replica or a partition can be copied from a node that is yet to erase it, so the last round finds nothing.
        loop {
            let mut nodes = self.describe_cluster().await?.nodes;
            nodes.retain(|node| node.state != NodeState::Removed);
            self.get_pool().discover_nodes(&Vec::from_iter(nodes.iter().map(|node| node.info.id))).await;
            let calls = Vec::from_iter(nodes.iter().map(|node| {
                self.get_pool().call(node.info.id, &request).map_err(|error| {
                    Error::from(error)
                        .with_context(format_args!("node {:?} may still have deleted rows", node.info.name))
                })
            }));
            let has_erased = self.run_until_deadline(try_join_all(calls)).await?.contains(&true);
            if std::mem::take(&mut may_miss_appends) {
                request.container_count =
                    self.refresh_table_snapshot(snapshot.id).await?.containers.get_id_count() as u32;
            } else if !has_erased {
                return Ok(());
            }
        }
    }
}
