//! Serves the table logs of which this node holds a replica.

pub(crate) mod batches;
mod change_turns;
mod early_seal;
mod global_indexes;
mod id_run;
mod log_space;
mod lookups;
mod lost_deletions;
pub(crate) mod observers;
mod purges;
mod recovery;
mod rename;
mod retention;
mod segment_file;
mod segment_store;
mod segment_tasks;
mod slow_leader;
mod stream_policy;
mod streams;
pub(crate) mod version_relay;

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::RwLock;
use restow_consensus::{GroupHandle, GroupOptions};
use restow_protocol::messages::directory::{PlaceContainers, ReleaseTable};
use restow_protocol::messages::recovery::ConfirmTable;
use restow_protocol::messages::table::{
    AlterTable, Batch, DropTable, FindAppends, Publish, PublishResponse, ReadContainerEntry, ReadTable,
    ReadTableHeader, ReadTableReplica, ReplicaRead, RestoreTable, RewindContainer, SetReplicas, TableHeader,
    TableUpdate, UpdateWitness,
};
use restow_protocol::messages::workload::SetTableLayout;
use restow_protocol::{Authenticated, Caller, HandlerError, Router};
use restow_state::directory::{TableEntry, find_placement_group};
use restow_state::table::{
    ContainerEntry, Publication, RecoveryCommand, RestoreStep, TableCommand, TableState, WitnessUpdate,
    create_dropped_table_error,
};
use restow_types::{ContainerId, GroupId, Lineage, Result, TableId, TableVersion, VoterLog, WitnessRecord};

use self::retention::apply_retention;
use self::segment_store::{SegmentStore, ignore_missing_file};
use self::segment_tasks::SegmentedLog;
use crate::Node;
use crate::container::run_blocking;
use crate::repair::report_container_weights;
use crate::replicas::replicated::{Replicated, ReplicatedState};
use crate::table_log::version_relay::DirectReaders;

const MAX_PLACEMENT_BATCH: usize = 64;
/// After this long a follower answers a quorum read with the entries that it has applied.
const PEER_COMMIT_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl ReplicatedState for TableState {
    type Command = TableCommand;
    type Output = TableVersion;

    fn apply_command(&mut self, command: TableCommand) -> Result<TableVersion> {
        self.apply(command)
    }
}

type TableLog = Replicated<TableState>;

pub struct TableLogService {
    node: Arc<Node>,
    logs: RwLock<HashMap<TableId, Arc<SegmentedLog>>>,
    /// Answers for these tables need no leader, and remain possible after their logs are deleted.
    dropped_tables: RwLock<HashSet<TableId>>,
    direct_readers: DirectReaders,
    organizer_leases: global_indexes::OrganizerLeases,
    change_turns: change_turns::ChangeTurns,
    container_checks: early_seal::ContainerChecks,
    log_space: Arc<log_space::LogSpace>,
}

impl TableLogService {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        let service = Arc::new(Self {
            node,
            logs: RwLock::default(),
            dropped_tables: RwLock::default(),
            direct_readers: DirectReaders::default(),
            organizer_leases: Default::default(),
            change_turns: Default::default(),
            container_checks: Default::default(),
            log_space: Arc::default(),
        });
        service.node.versions.set_table_logs(service.clone());
        service
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::read_table);
        router.register(self, Self::read_table_replica);
        router.register(self, Self::relay_table_read);
        router.register(self, Self::report_slow_leader);
        router.register(self, Self::read_table_header);
        router.register(self, Self::read_container_entry);
        router.register(self, Self::read_table_cut);
        router.register(self, Self::read_schemas);
        router.register(self, Self::find_table_version);
        router.register(self, Self::list_publications);
        router.register(self, Self::find_appends);
        router.register(self, async |service: Arc<Self>, batch: Batch<FindAppends>| {
            batches::handle_batch(batch, |request| service.clone().find_appends(request)).await
        });
        router.register(self, Self::import_appends);
        router.register(self, Self::read_source_offsets);
        router.register(self, Self::claim_change_turn);
        router.register(self, Self::update_change_turn);
        router.register(self, Self::read_append_route);
        router.register(self, Self::start_purge);
        router.register(self, Self::find_expired_deletions);
        router.register(self, Self::finish_purge);
        router.register(self, Self::report_stream_load);
        router.register(self, Self::change_streams);
        router.register(self, segment_tasks::handle_copy_segment);
        router.register_with_payload(self, segment_tasks::handle_read_segment);
        router.register(self, segment_tasks::handle_verify_logs);
        router.register(self, Self::record_log_position);
        router.register(self, Self::publish);
        router.register(self, async |service: Arc<Self>, batch: Batch<Publish>| {
            batches::handle_batch(batch, |request| service.clone().publish(request)).await
        });
        router.register(self, Self::check_open_container);
        router.register(self, Self::update_witness);
        router.register(self, Self::set_replicas);
        router.register(self, Self::rewind_container);
        router.register(self, Self::reconcile_table);
        router.register(self, Self::read_fenced_table);
        router.register(self, Self::find_recorded_appends);
        router.register(self, Self::salvage_container);
        router.register(self, Self::alter_table);
        router.register(self, Self::restore_table);
        router.register(self, Self::set_table_layout);
        router.register(self, Self::invalidate_name);
        router.register(self, Self::drop_table);
        self.register_index_handlers(router);
    }

    pub async fn open_replica(&self, table: &TableEntry, options: GroupOptions) -> Result<GroupHandle> {
        let initial_state = TableState::new(table.id, table.initial_schema.clone(), table.options)
            .with_lineage(table.initial_lineage);
        let directory = self.get_segment_directory(table.id);
        let store = Arc::new(run_blocking(move || SegmentStore::open(directory)).await?);
        let log =
            TableLog::open_with_payloads(&self.node.consensus, options, initial_state, Some(store.clone()));
        let log = Arc::new(log.await?.with_prerequisite(self.node.history.create_lineage_check()));
        let replica = Arc::new(SegmentedLog {
            node: self.node.clone(),
            table: table.id,
            log: log.clone(),
            store,
            stream_loads: Default::default(),
            slow_leader_reports: Default::default(),
            repetition_lock: Default::default(),
        });
        self.logs.write().insert(table.id, Arc::clone(&replica));
        tokio::spawn(recovery::complete_recoveries(Arc::clone(&replica)));
        tokio::spawn(lost_deletions::remove_deletion_fences(Arc::clone(&replica)));
        tokio::spawn(recovery::confirm_earlier_restore(Arc::clone(&replica), table.clone()));
        tokio::spawn(streams::follow_load(Arc::clone(&replica)));
        tokio::spawn(replica.run_tasks());
        let group = log.get_group();
        tokio::spawn(apply_retention(Arc::clone(&self.node), table.id, Arc::clone(&log)));
        tokio::spawn(report_container_weights(Arc::clone(&self.node), table.id, Arc::clone(&log)));
        tokio::spawn(run_leader_tasks(Arc::clone(&self.node), table.id, log));
        Ok(group)
    }

    pub async fn remove_replica(&self, table: TableId) -> Result<()> {
        self.logs.write().remove(&table);
        self.node.consensus.remove_group(GroupId::Table(table)).await?;
        let directory = self.get_segment_directory(table);
        run_blocking(move || ignore_missing_file(std::fs::remove_dir_all(directory))).await
    }

    fn get_segment_directory(&self, table: TableId) -> PathBuf {
        self.node.container_directory.with_file_name("tables").join(table.to_string())
    }

    /// Records that the directory has committed the drop of `table`.
    pub fn mark_dropped(&self, table: TableId) {
        self.dropped_tables.write().insert(table);
        self.node.known_commits.forget_dropped_table(table);
    }

    pub fn is_dropped(&self, table: TableId) -> bool {
        self.dropped_tables.read().contains(&table)
    }

    async fn read_table(
        self: Arc<Self>,
        input: Authenticated<ReadTable>,
    ) -> Result<Option<TableUpdate>, HandlerError> {
        let Authenticated { caller, request } = input;
        let ReadTable { table, known_version, accepts_relay } = request;
        // A follower refers too, so that many clients do not poll a group that has no leader.
        if accepts_relay && !self.is_dropped(table) && !self.direct_readers.admit_reader(&caller) {
            let voters =
                self.get_log(table)?.get_group().get_voter_log().map_or(Vec::new(), |log| log.voters);
            let mut relays = self.node.pool.choose_client_relays(table, &voters);
            relays.retain(|node| *node != self.node.id);
            if !relays.is_empty() {
                return Ok(Some(TableUpdate::Relays(relays)));
            }
        }
        self.read_version(table, |state| caller.create_table_update(state.get_snapshot(), known_version))
            .await
    }

    async fn read_table_replica(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ReadTableReplica>,
    ) -> Result<Option<ReplicaRead>, HandlerError> {
        if request.accepts_relay && !self.direct_readers.admit_reader(&caller) {
            return Ok(None);
        }
        let group = self.get_log(request.table)?.get_group();
        let has_uncommitted_entries = |log: &VoterLog| !log.is_leader && log.applied < log.last;
        let Some(earlier) =
            group.get_voter_log().filter(|log| request.commits_with_peers && has_uncommitted_entries(log))
        else {
            return self.read_replica(&caller, request);
        };
        _ = Box::pin(tokio::time::timeout(PEER_COMMIT_TIMEOUT, group.commit_with_peers(earlier.last))).await;
        let mut read = self.read_replica(&caller, request)?;
        // The entries that have arrived since cannot have committed before the read began.
        if let Some(read) = read.as_mut().filter(|read| read.log.voters == earlier.voters) {
            read.log.last = earlier.last;
        }
        Ok(read)
    }

    /// Returns this replica's response in a quorum read.
    fn read_replica(
        &self,
        caller: &Caller,
        request: ReadTableReplica,
    ) -> Result<Option<ReplicaRead>, HandlerError> {
        if restow_types::InjectedBug::StaleVersionRead.is_active() {
            return Ok(None);
        }
        Ok(self.get_log(request.table)?.read_as_voter(|log, state| {
            let create_update = |version| caller.create_table_update(state.get_snapshot(), Some(version));
            (!state.is_dropped() && state.is_readable())
                .then(|| ReplicaRead { log, update: request.known_version.map(create_update) })
        }))
    }

    /// Returns this replica's response in a quorum read, if it has the given version of `table`.
    pub fn read_log_at_version(&self, table: TableId, version: (Lineage, TableVersion)) -> Option<VoterLog> {
        self.get_log(table).ok()?.read_as_voter(|log, state| {
            let snapshot = state.get_snapshot();
            let is_readable = !state.is_dropped() && state.is_readable();
            (is_readable && (snapshot.lineage, snapshot.version) == version).then_some(log)
        })
    }

    async fn read_table_header(
        self: Arc<Self>,
        ReadTableHeader { table, known_version }: ReadTableHeader,
    ) -> Result<Option<TableHeader>, HandlerError> {
        self.read_unless_dropped(table, |state| TableHeader::new(state.get_snapshot(), known_version)).await
    }

    async fn read_container_entry(
        self: Arc<Self>,
        ReadContainerEntry { table, container }: ReadContainerEntry,
    ) -> Result<Option<Arc<ContainerEntry>>, HandlerError> {
        Ok(self
            .read_unless_dropped(table, |state| state.get_container(container).cloned())
            .await?
            .transpose()?)
    }

    async fn publish(self: Arc<Self>, request: Publish) -> Result<PublishResponse, HandlerError> {
        let Publish { table, container, mut publication, base_hash, position, appends } = request;
        if let Ok(log) = self.get_log(table) {
            log.read_applied(|state| {
                state.remove_obsolete_bounds(container, &mut publication, position.term)
            });
        }
        let Publication { version, manifest_hash, is_sealed, .. } = publication;
        let row_count = publication.statistics.row_count;
        let find_rejection = |state: &TableState| {
            let entry = state.get_snapshot().get_container(container)?;
            let published = &entry.publication;
            // A leader that lacks the sealed version could not follow the seal.
            if state.get_recovery().is_none()
                && !state.is_descendant(container, version, manifest_hash, base_hash)
            {
                let record = state.get_witness_record(container).ok()?;
                let Publication { version, manifest_hash, .. } = *published;
                return Some(PublishResponse::OtherBase { record, version, manifest_hash });
            }
            entry
                .is_sealed_against(is_sealed, row_count)
                .then(|| PublishResponse::Sealed(Box::new(published.clone())))
        };
        let command =
            TableCommand::PublishDescendant { container, publication, base_hash, position, appends };
        match self.propose(table, command).await {
            Ok(version) => {
                let log = self.get_log(table)?;
                let needs_import = log.read_applied(|it| it.get_append_ids().needs_import(container));
                Ok(PublishResponse::Published {
                    version,
                    needs_import,
                    log_position: observers::get_log_position(&log),
                })
            }
            Err(error) => match self.get_witness_record(table, container) {
                Ok(record) if position.term < record.fence_term => Ok(PublishResponse::Fenced(record)),
                // A follower's entry can be older than a rewind.
                _ if matches!(error, HandlerError::NotLeader { .. }) => Err(error),
                _ => self
                    .read_unless_dropped(table, find_rejection)
                    .await
                    .ok()
                    .flatten()
                    .flatten()
                    .ok_or(error),
            },
        }
    }

    /// A record only advances, so one that is read after the update is as safe as the update's own.
    async fn update_witness(self: Arc<Self>, request: UpdateWitness) -> Result<WitnessRecord, HandlerError> {
        let UpdateWitness { table, container, mut update } = request;
        if update == WitnessUpdate::FenceTerms {
            let min_epoch = self.node.history.get_min_fence_epoch(table).try_into().unwrap_or(u32::MAX);
            update = WitnessUpdate::FenceTermsFrom { min_epoch };
        }
        if update != WitnessUpdate::PublishPosition(Default::default()) {
            self.propose(table, TableCommand::Witness { container, update }).await?;
        } else if self.is_dropped(table) {
            // After a restart, no other request makes the log of a dropped table apply its last entries.
            self.get_log(table)?.get_group().wake();
        }
        self.get_witness_record(table, container)
    }

    async fn set_replicas(self: Arc<Self>, request: SetReplicas) -> Result<(), HandlerError> {
        let SetReplicas { table, container, replicas, placement_version } = request;
        self.propose(table, TableCommand::SetReplicas { container, replicas, placement_version })
            .await
            .map(drop)
    }

    async fn rewind_container(
        self: Arc<Self>,
        request: RewindContainer,
    ) -> Result<WitnessRecord, HandlerError> {
        let RewindContainer { table, container, publication, fork, fence_term } = request;
        let lineage = Lineage(rand::random());
        let command = match fork {
            Some(fork) => TableCommand::Recover(RecoveryCommand::ReplaceHistory {
                container,
                fork,
                fence_term,
                lineage,
            }),
            None => TableCommand::Rewind { container, publication, fence_term, lineage },
        };
        self.propose(table, command).await?;
        self.get_witness_record(table, container)
    }

    fn get_witness_record(
        &self,
        table: TableId,
        container: ContainerId,
    ) -> Result<WitnessRecord, HandlerError> {
        Ok(self.get_log(table)?.read_applied(|state| state.get_witness_record(container))?)
    }

    async fn alter_table(self: Arc<Self>, request: AlterTable) -> Result<TableVersion, HandlerError> {
        let AlterTable { table, change, request_id, base_version } = request;
        self.propose_if_current(table, base_version, TableCommand::Alter { change, request_id }).await
    }

    async fn restore_table(self: Arc<Self>, request: RestoreTable) -> Result<TableVersion, HandlerError> {
        if request.step == RestoreStep::Finish {
            self.node.call_directory(&ConfirmTable { table: request.table }).await?;
        }
        self.propose(request.table, TableCommand::Restore(request.step)).await
    }

    async fn set_table_layout(
        self: Arc<Self>,
        request: SetTableLayout,
    ) -> Result<TableVersion, HandlerError> {
        let SetTableLayout { table, layout, base_version } = request;
        layout.check_size()?;
        self.propose_if_current(table, base_version, TableCommand::SetLayout(layout)).await
    }

    async fn drop_table(self: Arc<Self>, request: DropTable) -> Result<(), HandlerError> {
        let DropTable { table, contents_hash } = request;
        if !self.is_dropped(table) {
            let command = contents_hash
                .map_or(TableCommand::Drop, |contents_hash| TableCommand::DropUnchanged { contents_hash });
            self.get_log(table)?.propose(&command).await?;
        }
        Ok(())
    }

    fn get_log(&self, table: TableId) -> Result<Arc<TableLog>, HandlerError> {
        Ok(self.get_replica(table)?.log.clone())
    }

    fn get_replica(&self, table: TableId) -> Result<Arc<SegmentedLog>, HandlerError> {
        self.logs.read().get(&table).cloned().ok_or(HandlerError::NotLeader { leader: None })
    }

    /// Like [`Self::read_unless_dropped`], for a version that a query will read (promise P3).
    async fn read_version<T>(
        &self,
        table: TableId,
        read: impl FnOnce(&TableState) -> T,
    ) -> Result<Option<T>, HandlerError> {
        let read = |state: &TableState| state.check_readable().map(|()| read(state));
        Ok(self.read_unless_dropped(table, read).await?.transpose()?)
    }

    async fn read_unless_dropped<T>(
        &self,
        table: TableId,
        read: impl FnOnce(&TableState) -> T,
    ) -> Result<Option<T>, HandlerError> {
        if self.is_dropped(table) {
            return Ok(None);
        }
        if restow_types::InjectedBug::StaleVersionRead.is_active() {
            return Ok(Some(self.get_log(table)?.read_applied(read)));
        }
        self.get_log(table)?.read_linearizable(|state| (!state.is_dropped()).then(|| read(state))).await
    }

    async fn propose_if_current(
        &self,
        table: TableId,
        base_version: TableVersion,
        command: TableCommand,
    ) -> Result<TableVersion, HandlerError> {
        self.propose(table, TableCommand::IfCurrent { base_version, command: Box::new(command) }).await
    }

    async fn propose(&self, table: TableId, command: TableCommand) -> Result<TableVersion, HandlerError> {
        if self.is_dropped(table) {
            return Err(create_dropped_table_error(table).into());
        }
        let log = self.get_log(table)?;
        log.check_leadership()?;
        log.read_applied(|state| state.check_recovered_for(&command))?;
        log.propose(&command).await
    }
}

/// Carries out the steps in the directory that the table's state calls for, whenever this replica leads.
///
/// The work derives from the replicated state alone and each step is idempotent, so a new leader resumes it
/// after any crash. The task ends once the table's name is released or the replica is removed.
async fn run_leader_tasks(node: Arc<Node>, table: TableId, log: Arc<TableLog>) -> Result<()> {
    loop {
        log.wait_until(|state| state.is_dropped() || iter_unplaced_containers(state).next().is_some())
            .await?;
        log.wait_until_leader().await?;
        let result = if log.read_applied(TableState::is_dropped) {
            match node.call_directory(&ReleaseTable { table }).await {
                Ok(()) => return Ok(()),
                Err(error) => Err(error.into()),
            }
        } else {
            place_containers(&node, table, &log).await
        };
        if let Err(error) = result {
            tracing::warn!("cannot update the directory for table {table}; retrying: {error:?}");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn iter_unplaced_containers(state: &TableState) -> impl Iterator<Item = ContainerId> {
    let pending_entries = state.get_pending_containers().iter().filter(|entry| entry.needs_placement());
    state.get_snapshot().containers.iter_unplaced().chain(pending_entries).map(|entry| entry.definition.id)
}

/// The chosen nodes create their replicas when they see the placement in the directory.
async fn place_containers(node: &Node, table: TableId, log: &TableLog) -> Result<(), HandlerError> {
    let containers = log.read_applied(|state| {
        let containers = iter_unplaced_containers(state).take(MAX_PLACEMENT_BATCH);
        containers.map(|container| (container, find_placement_group(state, container))).collect()
    });
    let request = PlaceContainers { table, containers };
    if request.containers.is_empty() {
        return Ok(());
    }
    let placements = node.call_directory(&request).await?;
    let proposals =
        request.containers.into_iter().zip(placements).map(async |((container, _), placement)| {
            let replicas = placement.replicas;
            let placement_version = placement.version;
            log.propose(&TableCommand::SetReplicas { container, replicas, placement_version }).await
        });
    try_join_all(proposals).await.map(drop)
}
