//! The leader's part after a forced recovery: it collects what the directory and the containers know of its table.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, stream};
use restow_protocol::messages::directory::{DirectoryContainers, ListContainers, ReleaseContainer};
use restow_protocol::messages::recovery::{
    ConfirmTable, ContainerStateReport, FindRecordedAppends, FollowSeal, ReadContainerState, ReadIdArchive,
    ReconcileTable, Reconciliation, SalvageContainer,
};
use restow_protocol::{HandlerError, Request};
use restow_state::container::{AppendRecord, CommitId};
use restow_state::directory::{TableBranch, TableEntry};
use restow_state::table::{
    ContainerEntry, RECOVERED_COLUMN_PREFIX, RecoveryCommand, RecoveryStep, StreamCommand, TableCommand,
    TableSnapshot, TableState, WitnessUpdate,
};
use restow_types::{
    ContainerId, ContainerKey, ContainerVersion, Error, GroupId, Lineage, LogPosition, Result, TableId,
};

use super::segment_tasks::SegmentedLog;
use super::{RETRY_DELAY, TableLogService};
use crate::container::run_blocking;
use crate::node::CALL_TIMEOUT;
use crate::recovery::collect_table_inventory;

const MAX_CONCURRENT_CONTAINERS: usize = 64;
/// About half a megabyte.
const IMPORT_PAGE_LENGTH: usize = 8192;

/// Runs on every replica of the table's log until it is removed.
pub(super) async fn complete_recoveries(replica: Arc<SegmentedLog>) -> Result<()> {
    let SegmentedLog { table, log, .. } = &*replica;
    loop {
        log.wait_until(|state| state.get_recovery().is_some() && !state.is_dropped()).await?;
        log.wait_until_leader().await?;
        if let Err(error) = async { Round::start(&replica).await?.adopt_containers().await }.await {
            tracing::warn!("the recovery of the log of table {table} is not complete; retrying: {error:?}");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Tells the directory about a restore that format version 2 has completed. A later one does that before it ends.
pub(super) async fn confirm_earlier_restore(replica: Arc<SegmentedLog>, entry: TableEntry) -> Result<()> {
    let SegmentedLog { node, table, log, .. } = &*replica;
    if !entry.options.is_restoring {
        return Ok(());
    }
    loop {
        log.wait_until(|state| !state.get_snapshot().options.is_restoring).await?;
        log.wait_until_leader().await?;
        if node.call_directory(&ConfirmTable { table: *table }).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

impl TableLogService {
    pub fn describe_branch(&self, table: TableId, position: LogPosition) -> Result<TableBranch> {
        let log = self
            .get_log(table)
            .map_err(|_| Error::unavailable(format!("the log of table {table} is not open")))?;
        Ok(log.read_applied(|state| state.describe_branch(position)))
    }

    pub(super) async fn reconcile_table(
        self: Arc<Self>,
        ReconcileTable { table, live_nodes, lost_blocks }: ReconcileTable,
    ) -> Result<Reconciliation, HandlerError> {
        let describe_recovery = |state: &TableState| {
            let pending_count = state.get_recovery()?.pending_containers.len();
            Some(Reconciliation::Recovering { pending_count, error: state.check_recovered().err()? })
        };
        match self.read_unless_dropped(table, describe_recovery).await? {
            None => return Ok(Reconciliation::Complete { repeated_row_count: 0 }),
            Some(Some(recovery)) => return Ok(recovery),
            Some(None) => {}
        }
        let replica = self.get_replica(table)?;
        if replica.log.read_applied(|state| !state.get_pending_containers().is_empty()) {
            self.propose(table, TableCommand::ChangeStreams(StreamCommand::DiscardPending)).await?;
        }
        Round::start(&replica).await?.follow_directory().await?;
        // As a task, a long repetition finishes although the request times out.
        let repetition = tokio::spawn({
            let replica = replica.clone();
            async move { replica.repeat_deletions(&live_nodes, &lost_blocks).await }
        });
        repetition.await.map_err(Error::internal)??;
        Ok(Reconciliation::Complete { repeated_row_count: replica.take_repeated_row_count().await? })
    }

    pub(super) async fn find_recorded_appends(
        self: Arc<Self>,
        FindRecordedAppends { table, ids }: FindRecordedAppends,
    ) -> Result<Vec<AppendRecord>, HandlerError> {
        let replica = self.get_replica(table)?;
        replica.log.read_linearizable(|_| ()).await?;
        Ok(replica.find_recorded_appends(ids).await?)
    }

    pub(super) async fn salvage_container(
        self: Arc<Self>,
        SalvageContainer { key, has_intact_rows }: SalvageContainer,
    ) -> Result<Option<String>, HandlerError> {
        let ContainerKey { table, container } = key;
        let append_id = format!("salvage/{:032x}", rand::random::<u128>());
        self.propose(table, TableCommand::Recover(RecoveryCommand::StartSalvage { container, append_id }))
            .await?;
        let salvage = self.get_log(table)?.read_applied(|state| {
            Some((
                state.get_salvage_append_id(container)?.clone(),
                state.get_container(container).ok()?.replicas.clone(),
            ))
        });
        let Some((append_id, replicas)) = salvage else { return Ok(None) };
        // An expired container that has not followed its seal would reject appends, and not pass them on.
        let deadline = Instant::now() + CALL_TIMEOUT;
        self.node.pool.call_leader(GroupId::Container(key), &replicas, &FollowSeal { key }, deadline).await?;
        if !has_intact_rows {
            self.propose(table, TableCommand::Recover(RecoveryCommand::ExpireContainer(container))).await?;
        }
        Ok(has_intact_rows.then_some(append_id))
    }
}

impl SegmentedLog {
    /// It also works while the log is recovering.
    async fn find_recorded_appends(&self, ids: Vec<CommitId>) -> Result<Vec<AppendRecord>> {
        let (mut recorded, runs) = self.log.read_applied(|state| {
            let known_ids = state.get_append_ids();
            let recent = Vec::from_iter(ids.iter().filter_map(|id| known_ids.find_recent_append(*id)));
            (recent, Vec::from_iter(known_ids.iter_segments()))
        });
        let store = self.store.clone();
        recorded.extend(run_blocking(move || store.find_appends(&runs, &ids)).await?);
        self.log.read_applied(|state| recorded.retain(|it| state.is_append_current(it)));
        Ok(recorded.into_iter().map(|it| it.append).collect())
    }
}

/// One pass over the containers that the log has now.
struct Round<'a> {
    replica: &'a SegmentedLog,
    snapshot: TableSnapshot,
    container_count: u32,
    pending_containers: Option<BTreeSet<ContainerId>>,
    /// It is later than `snapshot`, so it has each placement that `snapshot` has copied and that is not lost.
    directory: DirectoryContainers,
}

impl<'a> Round<'a> {
    async fn start(replica: &'a SegmentedLog) -> Result<Self, HandlerError> {
        // The steps name the lineage.
        replica.log.commit_prerequisite().await?;
        let (snapshot, container_count, pending_containers) = replica.log.read_applied(|state| {
            let pending_containers = state.get_recovery().map(|it| it.pending_containers.clone());
            (state.get_snapshot().clone(), state.get_next_open_id().0, pending_containers)
        });
        let directory = replica.node.call_directory(&ListContainers { table: replica.table }).await?;
        Ok(Self { replica, snapshot, container_count, pending_containers, directory })
    }

    /// Copies the placements, and removes the containers that only the log or only the directory still has.
    async fn follow_directory(&self) -> Result<(), HandlerError> {
        let checks =
            Vec::from_iter(self.snapshot.containers.iter().map(|entry| self.follow_placement(entry)));
        let results: Vec<_> =
            stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CONTAINERS).collect().await;
        results.into_iter().collect::<Result<(), _>>()?;
        for &container in self.directory.placements.keys() {
            if container.0 < self.container_count && self.snapshot.get_container(container).is_none() {
                let key = self.snapshot.get_container_key(container);
                self.replica.node.call_directory(&ReleaseContainer { key }).await?;
            }
        }
        Ok(())
    }

    async fn follow_placement(&self, entry: &ContainerEntry) -> Result<(), HandlerError> {
        let container = entry.definition.id;
        let placement = self.directory.placements.get(&container);
        if self.directory.released_containers.contains(&container) {
            return self.propose_step(RecoveryStep::ExpireContainer(container)).await;
        }
        let command = match placement {
            None if entry.needs_placement() => {
                return self.propose_step(RecoveryStep::ConfirmContainer(container)).await;
            }
            Some(placement) if self.has_survivor(container) => {
                if placement.replicas == entry.replicas {
                    return Ok(());
                }
                let replicas = placement.replicas.clone();
                TableCommand::SetReplicas { container, replicas, placement_version: placement.version }
            }
            _ => {
                tracing::warn!(
                    "discarding {}, which has no surviving replica",
                    self.snapshot.get_container_key(container)
                );
                // No client has read the lineage of a running recovery.
                let is_recovering = self.pending_containers.is_some();
                let lineage = if is_recovering { self.snapshot.lineage } else { Lineage(rand::random()) };
                TableCommand::Recover(RecoveryCommand::DiscardContainer { container, lineage })
            }
        };
        self.replica.log.propose(&command).await.map(drop)
    }

    fn has_survivor(&self, container: ContainerId) -> bool {
        let holders =
            self.directory.placements.get(&container).map(|it| it.list_holders()).unwrap_or_default();
        holders.iter().any(|node| !self.directory.lost_nodes.contains(node))
    }

    async fn adopt_containers(&self) -> Result<(), HandlerError> {
        let SegmentedLog { node, table, log, .. } = self.replica;
        let Some(pending_containers) = &self.pending_containers else { return Ok(()) };
        let known_count = self.directory.count_container_ids();
        if log.read_applied(|state| state.get_container_count()) < known_count {
            // Format version 2 has started this recovery, without an inventory.
            let inventory = collect_table_inventory(node, *table, &[]).await?;
            let command = RecoveryCommand::Start { lineage: Lineage(rand::random()), inventory };
            return log.propose(&TableCommand::Recover(command)).await.map(drop);
        }
        self.follow_directory().await?;
        let containers =
            Vec::from_iter(pending_containers.iter().copied().filter(|id| self.has_survivor(*id)));
        let visits = Vec::from_iter(containers.iter().map(|id| self.adopt_unless_appended(*id)));
        let results: Vec<_> = stream::iter(visits).buffered(MAX_CONCURRENT_CONTAINERS).collect().await;
        // The ids of a container's successors show where it was sealed early, so the last container goes first.
        for (container, is_adopted) in containers.into_iter().zip(results).rev() {
            if !is_adopted? {
                self.adopt_with_appends(container).await?;
            }
        }
        self.propose_step(RecoveryStep::CompleteAndSeal).await
    }

    /// Returns `false`, and changes nothing, if the container has appends whose ids the log lacks.
    async fn adopt_unless_appended(&self, container: ContainerId) -> Result<bool, HandlerError> {
        let report = self.read_container(container, None).await?;
        if !report.appends.is_empty() || !report.id_archives.is_empty() {
            return Ok(false);
        }
        self.adopt_report(container, report).await.map(|()| true)
    }

    async fn adopt_with_appends(&self, container: ContainerId) -> Result<(), HandlerError> {
        let mut report = self.read_container(container, None).await?;
        if let Some(version) = self.find_first_retried_version(container, &report).await? {
            report = self.read_container(container, Some(ContainerVersion(version.0 - 1))).await?;
        }
        // From here on the container cannot lose the appends whose ids the log imports.
        let update = WitnessUpdate::PublishPosition(report.position);
        self.replica.log.propose(&TableCommand::Witness { container, update }).await?;
        let witness = self.replica.log.read_applied(|state| state.get_witness_record(container))?;
        if report.position.term < witness.fence_term {
            return Err(witness.create_fenced_error(report.position).into());
        }
        let key = self.snapshot.get_container_key(container);
        let mut appends = std::mem::take(&mut report.appends);
        for &block in &report.id_archives {
            appends.extend(self.call_container(container, &ReadIdArchive { key, block }).await?);
            if appends.len() >= IMPORT_PAGE_LENGTH {
                self.import_appends(container, std::mem::take(&mut appends)).await?;
            }
        }
        self.import_appends(container, appends).await?;
        self.adopt_report(container, report).await
    }

    /// Returns the version of the container's first append that was retried in a later container.
    ///
    /// A lost entry had sealed the container before that version, so no commit from there on was acknowledged.
    async fn find_first_retried_version(
        &self,
        container: ContainerId,
        report: &ContainerStateReport,
    ) -> Result<Option<ContainerVersion>> {
        let mut candidates = report.appends.clone();
        candidates.retain(|append| append.receipt.version > report.min_version);
        let ids = Vec::from_iter(candidates.iter().map(|append| append.id));
        let recorded = self.replica.find_recorded_appends(ids).await?;
        let retried_ids = BTreeSet::from_iter(
            recorded.iter().filter(|it| it.receipt.container > container).map(|it| it.id),
        );
        let source_appends =
            report.publication.source_appends.iter().filter(|it| it.version > report.min_version);
        let repeated_version =
            self.replica.log.read_applied(|state| state.find_repeated_offsets(container, source_appends));
        let retried_appends = candidates.iter().filter(|it| retried_ids.contains(&it.id));
        Ok(retried_appends.map(|it| it.receipt.version).chain(repeated_version).min())
    }

    async fn import_appends(
        &self,
        container: ContainerId,
        appends: Vec<AppendRecord>,
    ) -> Result<(), HandlerError> {
        let log = &self.replica.log;
        for page in appends.chunks(IMPORT_PAGE_LENGTH) {
            let has_capacity = log.wait_until(|state| state.get_append_ids().check_capacity().is_ok());
            _ = tokio::time::timeout(CALL_TIMEOUT, has_capacity).await;
            log.read_applied(|state| state.get_append_ids().check_capacity())?;
            let command =
                TableCommand::ImportAppends { container, appends: page.to_vec(), is_last_page: false };
            log.propose(&command).await?;
        }
        Ok(())
    }

    async fn read_container(
        &self,
        container: ContainerId,
        max_version: Option<ContainerVersion>,
    ) -> Result<ContainerStateReport> {
        let (published_version, witness) = self.replica.log.read_applied(|state| {
            Result::<_>::Ok((
                state.get_container(container)?.publication.version,
                state.get_witness_record(container)?,
            ))
        })?;
        // A recovered column that no container has shown yet has a provisional type.
        let schema = &self.snapshot.schema;
        let first_recovered = schema.columns.iter().find(|it| it.name.starts_with(RECOVERED_COLUMN_PREFIX));
        let request = ReadContainerState {
            key: self.snapshot.get_container_key(container),
            fence_term: witness.fence_term,
            published_version,
            max_version,
            column_count: first_recovered.map_or(schema.get_next_column_id(), |column| column.id).0 - 1,
        };
        self.call_container(container, &request).await
    }

    async fn call_container<R: Request>(&self, container: ContainerId, request: &R) -> Result<R::Response> {
        let group = GroupId::Container(self.snapshot.get_container_key(container));
        let holders = self.directory.placements[&container].list_holders();
        let deadline = Instant::now() + CALL_TIMEOUT;
        Ok(self.replica.node.pool.call_leader(group, &holders, request, deadline).await?.0)
    }

    async fn adopt_report(
        &self,
        container: ContainerId,
        report: ContainerStateReport,
    ) -> Result<(), HandlerError> {
        let ContainerStateReport { publication, position, lost_columns: columns, .. } = report;
        let publication = Box::new(publication);
        self.propose_step(RecoveryStep::AdoptContainer { container, publication, position, columns }).await
    }

    async fn propose_step(&self, step: RecoveryStep) -> Result<(), HandlerError> {
        if self.pending_containers.is_none() {
            return Ok(());
        }
        let command = TableCommand::ContinueRecovery { lineage: self.snapshot.lineage, step };
        self.replica.log.propose(&command).await.map(drop)
    }
}
