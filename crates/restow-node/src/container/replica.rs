//! One replica of a container, and the reads that queries make on it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use restow_consensus::Group;
use restow_format::{BlockSource, BlockStore, ContainerFile, StoredBlock};
use restow_state::container::{Archive, ContainerDefinition, ContainerState};
use restow_types::{
    BlockDescriptor, BlockId, ContainerKey, ContainerVersion, ContentHash, Error, GroupId, LogPosition,
    Manifest, Result,
};
use tokio::sync::watch;

use super::SharedResources;
use super::archives::ArchiveContents;
use super::garbage_collection::RetentionSchedule;
use super::leadership::Leadership;
use super::merge::MergeTiming;
use super::scrub::SuspectBlocks;
use super::state_machine::ApplyOutcome;
use super::transfer::MissingBlocks;
use super::workers::run_blocking;
use crate::process::disk::WriteKind;

/// Queries ask for the few latest published versions. A longer one rebuilds its manifest on a miss.
const CACHED_MANIFEST_COUNT: usize = 16;
/// A published version usually reaches a follower of an active group within this time, without a request.
const WAKE_DELAY: Duration = Duration::from_millis(2);
/// A replica that stores no blocks is unlikely to catch up, so its readers are soon sent to another.
const MAX_BAD_DISK_LAG_WAIT: Duration = Duration::from_millis(10);

/// The part of a replica that its state machine shares.
pub(super) struct ReplicaStorage {
    pub file: ContainerFile,
    /// The consensus thread writes it, so a reader holds the lock briefly and never during I/O.
    pub state: RwLock<ContainerState>,
    /// The position of `state`. It changes under the write lock of `state`.
    applied_position: Mutex<LogPosition>,
    /// Signalled after each change to `state`, and after a block is staged.
    pub changes: watch::Sender<()>,
    pub missing_blocks: MissingBlocks,
    /// The blocks that were archived since the node last evicted such blocks from its cache.
    pub archived_hashes: Mutex<Vec<ContentHash>>,
    pub suspect_blocks: Arc<SuspectBlocks>,
    /// When version ages last reached this replica, by any path. Those in `state` were measured before that.
    pub age_arrival_time: Mutex<Instant>,
    /// A copy from `state`, so that a scan checks it without a lock.
    oldest_readable_version: AtomicU64,
    manifests: RwLock<VecDeque<Arc<Manifest>>>,
}

impl ReplicaStorage {
    pub fn new(file: ContainerFile, definition: ContainerDefinition) -> Self {
        let suspect_blocks = Arc::new(SuspectBlocks::default());
        let reported_blocks = suspect_blocks.clone();
        file.set_corruption_listener(move |id| reported_blocks.add_block(id));
        Self {
            file,
            suspect_blocks,
            state: RwLock::new(ContainerState::new(definition)),
            applied_position: Mutex::default(),
            changes: watch::Sender::new(()),
            missing_blocks: MissingBlocks::default(),
            archived_hashes: Mutex::default(),
            age_arrival_time: Mutex::new(Instant::now()),
            oldest_readable_version: AtomicU64::new(0),
            manifests: RwLock::default(),
        }
    }

    pub fn update_state<T>(&self, position: LogPosition, update: impl FnOnce(&mut ContainerState) -> T) -> T {
        let mut state = self.state.write();
        let result = update(&mut state);
        *self.applied_position.lock() = position;
        self.oldest_readable_version.store(state.get_oldest_readable_version().0, Ordering::SeqCst);
        drop(state);
        self.changes.send_replace(());
        result
    }

    /// The restored state can lack unpublished versions of the current one, and then reuses their numbers.
    pub fn restore_state(&self, position: LogPosition, restored: ContainerState) {
        self.update_state(position, |state| {
            *self.age_arrival_time.lock() = Instant::now();
            *state = restored;
            self.clear_manifests();
        });
    }

    /// The caller holds the write lock of `state`.
    pub fn clear_manifests(&self) {
        self.manifests.write().clear();
    }

    pub fn get_applied_position(&self) -> LogPosition {
        *self.applied_position.lock()
    }

    pub async fn wait_for_state(&self, condition: impl Fn(&ContainerState) -> bool) {
        // The sender is part of `self`, so the channel cannot close.
        let _ = self.changes.subscribe().wait_for(|()| condition(&self.state.read())).await;
    }
}

pub struct ContainerReplica {
    pub(super) key: ContainerKey,
    pub(super) shared: Arc<SharedResources>,
    pub(super) storage: Arc<ReplicaStorage>,
    pub(super) group: Group<ApplyOutcome>,
    /// Present while this replica leads and has applied the entries of earlier terms.
    pub(super) leadership: watch::Sender<Option<Arc<Leadership>>>,
    pub(super) retention_schedule: Mutex<RetentionSchedule>,
    pub(super) merge_timing: MergeTiming,
}

impl ContainerReplica {
    /// Starts the replica's task, which ends when its group is removed. An idle replica has no timer.
    pub(super) fn start(
        key: ContainerKey,
        shared: Arc<SharedResources>,
        storage: Arc<ReplicaStorage>,
        group: Group<ApplyOutcome>,
    ) -> Arc<Self> {
        let replica = Arc::new(Self {
            key,
            shared,
            storage,
            group,
            leadership: watch::Sender::new(None),
            retention_schedule: Mutex::default(),
            merge_timing: MergeTiming::default(),
        });
        tokio::spawn(replica.clone().run_tasks());
        replica
    }

    async fn run_tasks(self: Arc<Self>) {
        tokio::select! {
            () = self.follow_leadership() => {}
            () = self.fetch_missing_blocks() => {}
            () = self.sweep_file() => {}
            () = self.wake_for_commit_ids() => {}
            () = self.repair_suspect_blocks() => {}
            () = self.store_checkpoints_when_idle() => {}
        }
        self.leadership.send_replace(None);
        // Until now, a repair could report the replica again.
        let disk = &self.shared.node.disk;
        disk.update_status(|status| drop(status.corruption.remove(&self.key)));
        disk.set_group_readable(GroupId::Container(self.key), true);
    }

    /// Returns the manifest of `version`, waiting until `deadline` if this replica lags (invariant I2).
    ///
    /// Fails with `VersionExpired`, with `Unavailable` at the deadline, and with `Corruption` if the
    /// manifest's hash is not `expected_hash`.
    pub async fn wait_for_manifest(
        &self,
        version: ContainerVersion,
        expected_hash: Option<ContentHash>,
        deadline: Instant,
    ) -> Result<Arc<Manifest>> {
        let mut archives = Vec::new();
        let manifest = loop {
            self.check_readable(version)?;
            let cached = find_version(&self.storage.manifests.read(), version);
            if let Some(manifest) = cached {
                break manifest;
            }
            if let Some(manifest) = self.build_manifest(self.storage.state.read(), version, &archives)? {
                break manifest;
            }
            if version > self.storage.state.read().get_version() {
                self.wait_for_version(version, deadline).await?;
            } else {
                let storage = self.storage.clone();
                archives = run_blocking(move || storage.read_version_archives(version)).await?;
            }
        };
        match expected_hash {
            Some(expected_hash) if expected_hash != manifest.hash => {
                // If this version was lost before its publication, the leader replaces the state.
                self.group.wake();
                Err(Error::corruption(format!(
                    "node {} has manifest hash {} for version {version} of {}, expected {expected_hash}",
                    self.shared.node.id, manifest.hash, self.key
                )))
            }
            _ => Ok(manifest),
        }
    }

    /// Fails with `VersionExpired` if `version` is older than the oldest readable one (invariant I9).
    pub fn check_readable(&self, version: ContainerVersion) -> Result<()> {
        if version.0 >= self.storage.oldest_readable_version.load(Ordering::SeqCst) {
            return Ok(());
        }
        self.storage.state.read().check_readable(version)
    }

    /// Fails with `VersionExpired` for a block that has been collected or archived, and with `Unavailable` for one
    /// that this replica has yet to copy.
    pub(super) fn open_stored_block(&self, id: BlockId) -> Result<Arc<StoredBlock>> {
        self.storage.file.get_block(id).ok_or_else(|| {
            let key = self.key;
            let node = self.shared.node.id;
            if self.storage.missing_blocks.is_known_garbage(id)
                || self.storage.state.read().is_block_garbage(id)
            {
                Error::version_expired(format!(
                    "version expired: block {id} of {key} has been collected; run the query again"
                ))
            } else {
                let fingerprint = self.storage.state.read().find_fingerprint(id);
                self.storage.require_blocks(None, fingerprint.map(|fingerprint| (id, fingerprint.hash)));
                Error::unavailable(format!("node {node} has not copied block {id} of {key} yet"))
            }
        })
    }

    pub(super) async fn wait_for_version(&self, version: ContainerVersion, deadline: Instant) -> Result<()> {
        let wait_for_apply = || self.storage.wait_for_state(|state| state.get_version() >= version);
        if tokio::time::timeout(WAKE_DELAY, wait_for_apply()).await.is_ok() {
            return Ok(());
        }
        self.group.wake();
        let deadline = match self.check_disk(WriteKind::Append, 0).and(self.shared.node.disk.check_stall()) {
            Ok(()) => deadline,
            Err(_) => deadline.min(Instant::now() + MAX_BAD_DISK_LAG_WAIT),
        };
        let result = tokio::time::timeout_at(deadline.into(), wait_for_apply()).await;
        result.or_else(|_| self.storage.state.read().check_readable(version))
    }

    /// Returns `None` if `state` lacks the version, or if it needs an archive that is not in `archives`.
    fn build_manifest(
        &self,
        state: RwLockReadGuard<ContainerState>,
        version: ContainerVersion,
        archives: &[(BlockId, Arc<ArchiveContents>)],
    ) -> Result<Option<Arc<Manifest>>> {
        let find_index =
            |archive: &Archive| Some(&archives.iter().find(|(id, _)| *id == archive.id)?.1.index);
        let indexes: Option<Vec<_>> = state.iter_version_archives(version).map(find_index).collect();
        let Some(indexes) = indexes.filter(|_| version <= state.get_version()) else { return Ok(None) };
        let manifest = Arc::new(state.get_archived_manifest(version, &indexes)?);
        // Locked before `state` is released, so that a restore clears this manifest too.
        let mut manifests = self.storage.manifests.write();
        drop(state);
        // Scans cache what they derive by the address of the manifest, so concurrent callers share one.
        if let Some(existing) = find_version(&manifests, version) {
            return Ok(Some(existing));
        }
        manifests.truncate(CACHED_MANIFEST_COUNT - 1);
        manifests.push_front(manifest.clone());
        Ok(Some(manifest))
    }

    pub(super) fn get_latest_manifest(&self) -> Result<Arc<Manifest>> {
        let state = self.storage.state.read();
        let version = state.get_version();
        let manifest = self.build_manifest(state, version, &[])?;
        manifest.ok_or_else(|| Error::internal("the latest version is archived"))
    }
}

fn find_version(manifests: &VecDeque<Arc<Manifest>>, version: ContainerVersion) -> Option<Arc<Manifest>> {
    manifests.iter().find(|manifest| manifest.version == version).cloned()
}

impl BlockStore for ContainerReplica {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        self.open_block_source(block.id)
    }
}
