//! The container replicas of one node, and the write path.
//!
//! A commit passes through `staging` (open an upload, write its blocks), `transfer` (copy them to the
//! followers), `commit` (verify and propose), `state_machine` (apply) and `publication` (the table log).

mod append_admission;
mod append_fence;
mod append_ids;
mod archives;
mod commit;
mod copied_blocks;
mod corrupt_blocks;
mod deletions;
mod disk_failure;
mod forks;
mod garbage_collection;
mod garbage_limit;
mod hung_reads;
mod index_feed;
mod inspection;
mod leadership;
mod load_reports;
mod lost_blocks;
mod merge;
mod merge_backlog;
mod publication;
mod purge;
mod quotas;
mod recovery;
mod replica;
mod scrub;
mod seal_deferral;
mod single_call;
mod staging;
mod state_machine;
mod transfer;
mod unreadable_files;
mod uploads;
mod witness;
mod workers;
mod write_budget;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use restow_consensus::{GroupHandle, GroupOptions};
use restow_format::ContainerFile;
use restow_protocol::Router;
use restow_protocol::messages::table::{FindAppends, Publish};
use restow_state::container::ContainerDefinition;
use restow_types::{ContainerKey, Error, ErrorKind, GroupId, Result};

pub(crate) use self::deletions::unpack_deletion_block;
use self::quotas::UploadQuotas;
pub use self::replica::ContainerReplica;
use self::replica::ReplicaStorage;
pub(crate) use self::scrub::MAX_FIRST_PASS_DELAY;
use self::state_machine::ContainerStateMachine;
pub use self::state_machine::read_container_state;
use self::transfer::PushBudgets;
use self::unreadable_files::UnreadableFiles;
use self::witness::TableLogWitness;
use self::workers::Workers;
pub(crate) use self::workers::run_blocking;
use crate::Node;
use crate::repair::RepairThrottle;
use crate::table_log::batches::{BatchDestination, CallBatcher};

pub struct ContainerService {
    shared: Arc<SharedResources>,
    replicas: RwLock<HashMap<ContainerKey, Arc<ContainerReplica>>>,
    /// The dropped containers whose version retention has ended here.
    expired_containers: RwLock<HashSet<ContainerKey>>,
    unreadable_files: UnreadableFiles,
}

/// What all replicas of a node share.
struct SharedResources {
    node: Arc<Node>,
    upload_quotas: Arc<UploadQuotas>,
    workers: Workers,
    push_budgets: PushBudgets,
    repair_throttle: RepairThrottle,
    publications: Arc<CallBatcher<Publish>>,
    id_lookups: Arc<CallBatcher<FindAppends>>,
    /// For the lookups that have a `min_version`.
    replica_id_lookups: Arc<CallBatcher<FindAppends>>,
}

impl ContainerService {
    pub fn new(node: Arc<Node>) -> Result<Arc<Self>> {
        let shared = SharedResources {
            repair_throttle: RepairThrottle::new(node.config.repair_megabytes_per_second),
            upload_quotas: UploadQuotas::new(&node.config.settings),
            workers: Workers::new(node.memory_limit, node.pool.get_load_config()),
            replica_id_lookups: CallBatcher::new(BatchDestination::AnyReplica(node.clone())),
            node,
            push_budgets: PushBudgets::default(),
            publications: CallBatcher::new(BatchDestination::Leader),
            id_lookups: CallBatcher::new(BatchDestination::Leader),
        };
        let service = Arc::new(Self {
            shared: Arc::new(shared),
            replicas: RwLock::default(),
            expired_containers: RwLock::default(),
            unreadable_files: UnreadableFiles::default(),
        });
        tokio::spawn(service.clone().run_scrubs());
        tokio::spawn(service.clone().watch_reads());
        Ok(service)
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, staging::handle_open_upload);
        router.register_with_payload(self, staging::handle_write_block);
        router.register(self, copied_blocks::handle_copy_block);
        router.register(self, append_admission::handle_drain_appends);
        router.register(self, append_fence::handle_fence_appends);
        router.register(self, append_ids::handle_find_commit_ids);
        router.register(self, append_ids::handle_find_append);
        router.register(self, seal_deferral::handle_defer_seal);
        router.register(self, staging::handle_renew_upload);
        router.register(self, leadership::handle_get_leader_term);
        router.register(self, staging::handle_abort_upload);
        router.register(self, commit::handle_commit_upload);
        router.register_with_payload(self, single_call::handle_commit_append);
        router.register_with_payload(self, transfer::handle_push_block);
        router.register_with_payload(self, transfer::handle_fetch_block);
        router.register_with_payload(self, corrupt_blocks::handle_fetch_corrupt_block);
        router.register_with_payload(self, deletions::handle_read_deletions);
        router.register(self, deletions::handle_repeat_deletions);
        router.register(self, recovery::handle_read_container_state);
        router.register(self, recovery::handle_read_id_archive);
        router.register(self, recovery::handle_follow_seal);
        router.register(self, forks::handle_find_fork_base);
        router.register(self, corrupt_blocks::handle_find_lost_blocks);
        router.register(self, unreadable_files::handle_abandon_file);
        router.register(self, disk_failure::handle_check_disk);
        router.register(self, disk_failure::handle_check_voter);
        router.register(self, disk_failure::handle_find_garbage);
        router.register(self, scrub::handle_report_corruption);
        router.register(self, inspection::handle_read_history);
        router.register(self, inspection::handle_get_replica_status);
        router.register(self, inspection::handle_verify_replica);
    }

    /// Fails with `Unavailable` if this node has no open replica of the container.
    pub fn get_replica(&self, key: ContainerKey) -> Result<Arc<ContainerReplica>> {
        let replica = self.replicas.read().get(&key).cloned();
        replica.ok_or_else(|| {
            if self.expired_containers.read().contains(&key) {
                return Error::version_expired(format!(
                    "version expired: {key} has been deleted; run the query again"
                ));
            }
            Error::unavailable(format!("node {} has no replica of {key}", self.shared.node.id))
        })
    }

    /// Makes reads fail with `VersionExpired` once the replica is removed.
    pub fn mark_expired(&self, key: ContainerKey) {
        self.expired_containers.write().insert(key);
    }

    /// Creates or reopens a replica. It is called at every start, and again after it has failed.
    pub async fn open_replica(
        self: &Arc<Self>,
        key: ContainerKey,
        definition: ContainerDefinition,
        mut options: GroupOptions,
    ) -> Result<GroupHandle> {
        self.expired_containers.write().remove(&key);
        let file = self.open_file(key, &options).await?;
        let storage = Arc::new(ReplicaStorage::new(file, definition));
        options.checkpoint_store = Some(storage.clone());
        let node = &self.shared.node;
        let witness = Arc::new(TableLogWitness { table: node.get_table(key.table)?, key });
        let state_machine = ContainerStateMachine(storage.clone());
        let group = node.consensus.open_group_with_witness(options, witness, state_machine).await?;
        let handle = GroupHandle::clone(&group);
        self.replicas.write().insert(key, ContainerReplica::start(key, self.shared.clone(), storage, group));
        Ok(handle)
    }

    /// Closes the replica, if it is open, and deletes its file and its Raft log.
    pub async fn remove_replica(&self, key: ContainerKey) -> Result<()> {
        let replica = self.replicas.write().remove(&key);
        self.unreadable_files.lock().remove(&key);
        run_blocking(move || Ok(replica.inspect(|replica| replica.storage.file.detach_path()))).await?;
        self.shared.node.disk.update_status(|status| drop(status.corruption.remove(&key)));
        // A full Raft log may need the space of the file.
        let result = self.shared.node.consensus.remove_group(GroupId::Container(key)).await;
        let path = self.get_file_path(key);
        run_blocking(move || match std::fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(describe_file_error(&path, error)),
            _ => result,
        })
        .await
    }

    /// A replica whose file is missing or corrupt starts again as an empty one, which copies the container
    /// from its peers before it votes (invariant I11). A corrupt file is kept for the operator. An I/O error may be
    /// transient, so it only fails this attempt. If that lasts, the replica moves, or `unreadable_files` applies.
    async fn open_file(&self, key: ContainerKey, options: &GroupOptions) -> Result<ContainerFile> {
        let has_peers = options.peer_hints.iter().any(|peer| *peer != self.shared.node.id);
        let path = self.get_file_path(key);
        let disk = self.shared.node.disk.clone();
        let open_existing_file = move || {
            if !path.try_exists().map_err(|error| describe_file_error(&path, error))? {
                return Ok(None);
            }
            match ContainerFile::open(&path) {
                Err(error)
                    if error.kind == ErrorKind::Corruption && has_peers && disk.can_write_and_read() =>
                {
                    tracing::error!("{error}; copying {key} from its other replicas");
                    disk.update_status(|status| status.repaired_file_count += 1);
                    let result = std::fs::rename(&path, path.with_added_extension("corrupt"));
                    result.map(|()| None).map_err(|error| describe_file_error(&path, error))
                }
                result => result.map(Some),
            }
        };
        let result = match run_blocking(open_existing_file).await {
            Err(error) if error.kind == ErrorKind::Internal => {
                self.rename_unreadable_file(key, error).await?;
                Ok(None)
            }
            result => result,
        };
        self.unreadable_files.lock().remove(&key);
        if let Some(file) = result? {
            return Ok(file);
        }
        self.shared.node.disk.check_descriptors()?;
        if has_peers && !options.is_trusted {
            self.shared.node.consensus.reset_group(options.group_id).await?;
        }
        let path = self.get_file_path(key);
        run_blocking(move || ContainerFile::create(&path, Bytes::new())).await
    }

    fn get_file_path(&self, key: ContainerKey) -> PathBuf {
        self.shared.node.container_directory.join(get_container_file_name(key))
    }
}

pub(crate) fn get_container_file_name(key: ContainerKey) -> String {
    format!("{}-{}.restow", key.table, key.container)
}

fn describe_file_error(path: &Path, error: io::Error) -> Error {
    Error::internal(format!("{}: {error}", path.display()))
}
