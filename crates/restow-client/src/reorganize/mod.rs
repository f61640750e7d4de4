//! Reorganizations of a table: one plan, one reservation and one commit per container.

mod backup;
mod backup_views;
mod cancellable_store;
mod container;
mod operations;
mod output_directory;
mod purge;
mod purged_constants;
mod restore;
mod salvage;
mod selection;
mod transfer;

use std::sync::Arc;

use futures::{StreamExt, stream};

use restow_rewrite::{Plan, Reorganization, RewriteOptions, plan_reorganization};
use restow_types::{ContainerId, ContainerVersion, ContentHash, Error, ErrorKind, Result, TableVersion};

pub use backup::{BackupSummary, get_container_path};
pub use container::{ContainerOutcome, ContainerSnapshot};
pub use operations::Operation;
pub use output_directory::OutputDirectory;
pub use purge::PurgeSummary;
pub use transfer::{ExportedContainer, ImportOutcome};

use crate::{Client, OpenOutcome, Receipt, ReorganizationRequest, TableSnapshot};
use selection::BlockSelection;

const MAX_REPLAN_COUNT: usize = 3;

#[derive(Clone, Debug)]
pub struct ReorganizeOptions {
    /// Repeating a call with its id returns the first outcomes. `None` draws a random id.
    pub id: Option<String>,
    /// A SQL predicate. Only the blocks whose bounds may match it are reorganized.
    pub predicate: Option<String>,
    /// Plans against the layout of this table version instead of the current one.
    pub base_version: Option<TableVersion>,
    /// The most containers that are rewritten at once, each on one thread with its own memory budget.
    pub container_concurrency: usize,
    /// Leaves conflicts to the commit rule, so a loser learns of its loss only after the whole upload. It
    /// gains nothing, and exists to test and measure that rule; see journal/verification.md.
    pub bypass_reservations: bool,
    pub rewrite: RewriteOptions,
}

impl Default for ReorganizeOptions {
    fn default() -> Self {
        Self {
            id: None,
            predicate: None,
            base_version: None,
            container_concurrency: 4,
            bypass_reservations: false,
            rewrite: RewriteOptions::default(),
        }
    }
}

/// What a reorganization did to a table. Containers commit or fail independently.
#[derive(Clone, Debug)]
pub struct ReorganizeReport {
    pub id: String,
    /// The table version that the call read.
    pub table_version: TableVersion,
    /// In container order. A container with nothing to do is left out.
    pub outcomes: Vec<ContainerOutcome>,
}

impl ReorganizeReport {
    /// Returns the receipt of every commit, or the error that [`Client::select_error`] chooses. Other containers
    /// can then have committed.
    pub fn into_receipts(self) -> Result<Vec<Receipt>> {
        if let Some(error) =
            Client::select_error(self.outcomes.iter().filter_map(|it| it.result.as_ref().err()))
        {
            return Err(error.clone());
        }
        self.outcomes.into_iter().map(|outcome| outcome.result).collect()
    }
}

/// What all containers of one call share.
#[derive(Clone)]
struct TableTask {
    snapshot: Arc<TableSnapshot>,
    id: String,
    description: String,
    request_digest: u128,
    reorganization: Reorganization,
    selection: Arc<BlockSelection>,
    options: ReorganizeOptions,
}

impl Client {
    /// Applies `operation` to each container of `table`.
    ///
    /// Blocks are reserved before any row is read. A container whose blocks are taken reports `Conflict`,
    /// having uploaded nothing, and is not retried. One that only its leader has merged, or whose base version has
    /// expired before its turn, is planned again.
    pub async fn reorganize(
        &self,
        table: &str,
        operation: &Operation,
        options: &ReorganizeOptions,
    ) -> Result<ReorganizeReport> {
        options.rewrite.validate_limits()?;
        let (snapshot, base_versions) = self.read_base_versions(table, options.base_version).await?;
        let reorganization = operation.resolve_columns(&snapshot.schema)?;
        if let (Reorganization::DropIndex(definition), None) = (&reorganization, &options.predicate) {
            self.discard_index(&snapshot, definition).await?;
        }
        let task = Arc::new(TableTask {
            id: options.id.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>())),
            description: options
                .predicate
                .as_ref()
                .map_or_else(|| operation.to_string(), |predicate| format!("{operation} where {predicate}")),
            request_digest: compute_request_digest(&reorganization, options),
            selection: Arc::new(BlockSelection::compile(&snapshot.schema, options.predicate.as_deref())?),
            snapshot,
            reorganization,
            options: options.clone(),
        });
        let containers: Vec<_> = (task.snapshot.containers.iter().zip(base_versions))
            .filter(|(entry, version)| version.0 > 0 && task.selection.may_match_container(entry))
            .map(|(entry, version)| (entry.definition.id, version))
            .collect();
        let mut outcomes: Vec<_> = stream::iter(containers)
            .map(|(container, version)| self.reorganize_past_merges(task.clone(), container, version))
            .buffer_unordered(options.container_concurrency.max(1))
            .filter_map(std::future::ready)
            .collect()
            .await;
        outcomes.sort_by_key(|outcome| outcome.container);
        Ok(ReorganizeReport { id: task.id.clone(), table_version: task.snapshot.version, outcomes })
    }

    /// Returns the current snapshot, and each container's version at `base_version`.
    async fn read_base_versions(
        &self,
        table: &str,
        base_version: Option<TableVersion>,
    ) -> Result<(Arc<TableSnapshot>, Vec<ContainerVersion>)> {
        if let Some(version) = base_version {
            let (snapshot, cut) = self.get_table_cut(table, version).await?;
            let positions = snapshot.containers.iter().map(|entry| cut.get_position(entry.definition.id));
            let versions = positions.map(|position| position.version).collect();
            return Ok((snapshot, versions));
        }
        let snapshot = self.get_table_snapshot(table).await?;
        let versions = snapshot.containers.iter().map(|entry| entry.publication.version).collect();
        Ok((snapshot, versions))
    }

    /// A leader postpones its merges only once a client has contacted it, which can be long after the call's start.
    async fn reorganize_past_merges(
        &self,
        mut task: Arc<TableTask>,
        container: ContainerId,
        mut base_version: ContainerVersion,
    ) -> Option<ContainerOutcome> {
        let mut remaining_count = if task.options.base_version.is_some() { 0 } else { MAX_REPLAN_COUNT };
        loop {
            let outcome = self.reorganize_container(task.clone(), container, base_version).await?;
            let has_expired = match outcome.result.as_ref().map_err(|error| error.kind) {
                Err(ErrorKind::Conflict) if remaining_count > 0 => false,
                Err(ErrorKind::VersionExpired) if remaining_count > 0 => true,
                _ => return Some(outcome),
            };
            let Ok(Some((snapshot, version))) =
                self.find_later_base(&task.snapshot, container, base_version, has_expired).await
            else {
                return Some(outcome);
            };
            // The later version can store columns that have been added meanwhile.
            task = Arc::new(TableTask { snapshot, ..TableTask::clone(&task) });
            base_version = version;
            remaining_count -= 1;
        }
    }

    /// Returns the latest snapshot and the container's version in it, if `base_version` has expired, or if the leader
    /// has merged blocks since and no client has reorganized the container.
    async fn find_later_base(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        base_version: ContainerVersion,
        has_expired: bool,
    ) -> Result<Option<(Arc<TableSnapshot>, ContainerVersion)>> {
        let latest = self.refresh_table_snapshot(snapshot.id).await?;
        if !has_expired {
            let mut commits = self.get_container_history(&latest, container).await?;
            commits.retain(|commit| commit.receipt.version > base_version && !commit.is_append);
            if commits.is_empty() || !commits.iter().all(|commit| commit.is_routine()) {
                return Ok(None);
            }
        }
        let entry = latest.get_container(container).filter(|_| latest.shares_history_with(snapshot));
        Ok(entry.map(|entry| (latest.clone(), entry.publication.version)))
    }

    async fn reorganize_container(
        &self,
        task: Arc<TableTask>,
        container: ContainerId,
        base_version: ContainerVersion,
    ) -> Option<ContainerOutcome> {
        let mut request = ReorganizationRequest {
            id: task.id.clone(),
            request_digest: task.request_digest,
            base_version,
            reserved_blocks: Vec::new(),
            description: task.description.clone(),
        };
        let result = match self.run_until_deadline(self.plan_container(&task, container, base_version)).await
        {
            Ok((base, Some(plan))) => {
                if !task.options.bypass_reservations {
                    request.reserved_blocks = plan.get_touched_blocks();
                }
                let outcome =
                    self.rewrite_container(&base, request, plan.get_removed_blocks(), move |view, sink| {
                        plan.execute(view, &task.options.rewrite, sink)
                    });
                return Some(outcome.await);
            }
            // An earlier call with this id can be the reason that there is nothing to do.
            Ok((_, None)) if task.options.id.is_some() => {
                self.find_earlier_commit(&task.snapshot, container, request).await.transpose()?
            }
            Ok((_, None)) => return None,
            Err(error) => Err(error),
        };
        Some(ContainerOutcome { container, bytes_written: 0, result })
    }

    async fn plan_container(
        &self,
        task: &Arc<TableTask>,
        container: ContainerId,
        base_version: ContainerVersion,
    ) -> Result<(ContainerSnapshot, Option<Plan>)> {
        let base = self.open_container(&task.snapshot, container, base_version).await?;
        let task = task.clone();
        self.choose_planning_threads()
            .run_job(move || {
                let filter = |block: &_| task.selection.may_match_block(container, block);
                let plan = plan_reorganization(&base.get_view(), &task.reorganization, &filter)?;
                Ok((base, plan))
            })
            .await
    }

    async fn find_earlier_commit(
        &self,
        snapshot: &Arc<TableSnapshot>,
        container: ContainerId,
        request: ReorganizationRequest,
    ) -> Result<Option<Receipt>> {
        match self.open_reorganization(snapshot, container, request).await? {
            OpenOutcome::Committed(receipt) => Ok(Some(receipt)),
            OpenOutcome::Opened(mut upload) => {
                upload.abort().await;
                Ok(None)
            }
        }
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

/// Leaves out the base version, which a retry may refresh.
fn compute_request_digest(reorganization: &Reorganization, options: &ReorganizeOptions) -> u128 {
    let hash = ContentHash::compute(&restow_types::serialize(&(reorganization, &options.predicate)));
    u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_conflict_does_not_hide_an_unknown_outcome() {
        let outcomes = [Error::conflict("taken"), Error::outcome_unknown("no reply")].map(|error| {
            ContainerOutcome { container: ContainerId(0), bytes_written: 0, result: Err(error) }
        });
        let report =
            ReorganizeReport { id: String::new(), table_version: TableVersion(0), outcomes: outcomes.into() };
        assert_eq!(report.into_receipts().unwrap_err().kind, ErrorKind::OutcomeUnknown);
    }
}
