//! The task that owns one replica: it opens it, records each new placement, and deletes it.

use std::sync::Arc;
use std::time::Instant;

use restow_consensus::{GroupHandle, GroupOptions, Role};
use restow_protocol::Backoff;
use restow_state::container::ContainerDefinition;
use restow_state::directory::Assignment;
use restow_types::{ContainerKey, Error, GroupId, Result};
use tokio::sync::watch;

use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, OpenReplica, ReplicaManager, ReplicaRecord};
use crate::node::CALL_TIMEOUT;
use crate::process::data_directory::is_upgraded_disk;

impl ReplicaManager {
    pub(super) async fn run_replica(
        self: Arc<Self>,
        mut record: Option<ReplicaRecord>,
        mut assignments: watch::Receiver<Assignment>,
        replica: watch::Sender<Result<OpenReplica>>,
        mut drop_signal: watch::Receiver<bool>,
    ) {
        let group = assignments.borrow().group;
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            if *drop_signal.borrow_and_update() {
                self.delete_dropped_replica(group).await;
                self.replicas.lock().remove(&group);
                return;
            }
            let assignment = assignments.borrow_and_update().clone();
            let is_holder = assignment.placement.list_holders().contains(&self.node.id);
            let result = if is_holder {
                self.hold_replica(assignment, &mut record, &replica).await
            } else {
                self.release_replica(assignment, &mut record, &replica).await
            };
            if let Err(error) = result {
                tracing::warn!("cannot update the replica of {group}; retrying: {error}");
                self.node.disk.request_trial();
                if replica.borrow().is_err() {
                    let _ = replica.send_replace(Err(error));
                }
                backoff.wait_before_retry().await;
            } else if is_holder {
                tokio::select! {
                    _ = assignments.changed() => {}
                    _ = drop_signal.changed() => {}
                }
            } else {
                let mut replicas = self.replicas.lock();
                if assignments.has_changed().ok() != Some(true) {
                    replicas.remove(&group);
                    return;
                }
            }
        }
    }

    async fn delete_dropped_replica(&self, group: GroupId) {
        // The wait starts when this process learns of the drop, so a restart only lengthens it (invariant I9).
        let retention = self.node.config.version_retention;
        let erasure = self.replicas.lock().get(&group).map(|slot| slot.erasure.clone()).unwrap_or_default();
        _ = tokio::time::timeout(retention.saturating_add(retention / 16), erasure.removal.notified()).await;
        if let GroupId::Container(key) = group {
            self.containers.mark_expired(key);
        }
        while let Err(error) = self.delete_replica(group).await {
            tracing::warn!("cannot remove the replica of {group}; retrying in {MAX_RETRY_DELAY:?}: {error}");
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
        tracing::info!("removed the replica of {group}, which was dropped or has expired");
    }

    /// The record is written first and removed last, so every replica on disk has one.
    async fn hold_replica(
        &self,
        assignment: Assignment,
        record: &mut Option<ReplicaRecord>,
        replica: &watch::Sender<Result<OpenReplica>>,
    ) -> Result<()> {
        let definition = match (record.as_ref().and_then(|record| record.definition), assignment.group) {
            (None, GroupId::Container(key)) => Some(self.read_definition(key).await?),
            (definition, _) => definition,
        };
        let first_disk_id = match record {
            Some(record) => record.first_disk_id,
            None => (!self.logs_of_earlier_disks.lock().contains(&assignment.group)).then_some(self.disk_id),
        };
        let record = self
            .update_record(
                record,
                ReplicaRecord { assignment, definition, first_disk_id, directory_position: None },
            )
            .await?;
        let placement = &record.assignment.placement;
        let open_replica = replica.borrow().clone();
        let (group, membership_lock) = match open_replica {
            Ok(OpenReplica { group, membership_lock, .. }) => {
                group.set_peer_hints(placement.replicas.clone());
                (group, membership_lock)
            }
            Err(_) => (self.open_replica(record).await?, Arc::default()),
        };
        let _ = replica.send_replace(Ok(OpenReplica {
            group,
            placement_version: placement.version,
            membership_lock,
        }));
        Ok(())
    }

    /// Records the placement first, so that a restart finishes the deletion and never opens a part of the replica.
    async fn release_replica(
        &self,
        assignment: Assignment,
        record: &mut Option<ReplicaRecord>,
        replica: &watch::Sender<Result<OpenReplica>>,
    ) -> Result<()> {
        let Assignment { group, placement, .. } = assignment.clone();
        if record.as_ref().is_some_and(|it| it.assignment.placement.list_holders().contains(&self.node.id)) {
            // Only a forced recovery can have made it that, and the placement follows.
            let status = self.get_open_replica(group).map(|replica| replica.group.get_status());
            if status.is_ok_and(|it| it.role == Role::Leader && self.is_sole_voter(&it.membership)) {
                return Err(Error::unavailable("the replica is the only voter of its group"));
            }
        }
        let new_record = ReplicaRecord {
            assignment,
            definition: None,
            first_disk_id: Some(self.disk_id),
            directory_position: None,
        };
        let result = self.update_record(record, new_record).await.map(drop);
        let close_replica = || replica.send_replace(Err(Error::unavailable("the replica has moved"))).is_ok();
        // The record may need the space, the inode or the descriptor of the file. A container without its file
        // restarts as an empty replica.
        if let (Err(_), GroupId::Container(key)) = (&result, group) {
            close_replica();
            self.containers.remove_replica(key).await?;
        }
        result?;
        let was_open = close_replica();
        self.delete_replica(group).await?;
        if was_open {
            tracing::info!(
                "removed the replica of {group}, which has moved to nodes {:?}",
                placement.replicas
            );
        }
        Ok(())
    }

    async fn update_record<'a>(
        &self,
        record: &'a mut Option<ReplicaRecord>,
        mut new_record: ReplicaRecord,
    ) -> Result<&'a ReplicaRecord> {
        let get_version = |record: &ReplicaRecord| record.assignment.placement.version;
        if record.as_ref().map(get_version) != Some(get_version(&new_record)) {
            new_record.directory_position = Some(self.node.known_commits.get_position(GroupId::Directory));
            let _write = self.node.disk.track_write();
            new_record.write(&self.record_directory).await?;
        }
        Ok(record.insert(new_record))
    }

    async fn read_definition(&self, key: ContainerKey) -> Result<ContainerDefinition> {
        let table = self.node.get_table(key.table)?;
        Ok(table.read_container_entry(key.container, Instant::now() + CALL_TIMEOUT).await?.definition)
    }

    async fn open_replica(&self, record: &ReplicaRecord) -> Result<GroupHandle> {
        let Assignment { group, table, placement, .. } = &record.assignment;
        let initial_replicas = &placement.initial_replicas;
        let mut options =
            GroupOptions::new(*group, initial_replicas.iter().map(|replica| replica.node).collect());
        options.peer_hints = placement.replicas.clone();
        // A change can start before the first replicas have opened. A node that leaves `replicas` returns to them
        // only with an open replica, so in this run it has either been there since the placement or opened it before.
        options.is_trusted = placement.replicas.contains(&self.node.id)
            && (initial_replicas.iter()).any(|replica| {
                replica.node == self.node.id && replica.boot_nonce == Some(self.node.history.run_id)
            });
        // A container's table log proves what it has acknowledged. The logs have no such witness.
        options.may_have_lost_log =
            !group.is_container() && !self.has_begun_on_this_disk(record.first_disk_id);
        options.needs_incarnation = match group {
            GroupId::Directory => self.had_directory_record || options.may_have_lost_log,
            GroupId::Table(_) => true,
            GroupId::Container(_) => false,
        };
        options.has_promise = matches!(group, GroupId::Table(table) if self.node.history.has_promise(*table));
        // The marker does not cover a container's file.
        options.has_current_disk = !group.is_container()
            && self.node.consensus.get_log_marker().is_some_and(|marker| marker.was_disk_current());
        options.silent_voter_timeout = self.node.config.repair_delay;
        match (*group, table, record.definition) {
            (GroupId::Directory, ..) => self.directory.open_replica(options).await,
            (GroupId::Table(_), Some(table), _) => self.table_logs.open_replica(table, options).await,
            (GroupId::Container(key), _, Some(definition)) => {
                self.containers.open_replica(key, definition, options).await
            }
            _ => Err(Error::internal(format!("the record of {group} is incomplete"))),
        }
    }

    pub(super) fn has_begun_on_this_disk(&self, first_disk_id: Option<u64>) -> bool {
        first_disk_id.map_or(is_upgraded_disk(self.disk_id), |id| id == self.disk_id)
    }

    async fn delete_replica(&self, group: GroupId) -> Result<()> {
        match group {
            // Its record stays, so that a founder does not create the directory again.
            GroupId::Directory => return self.directory.remove_replica().await,
            GroupId::Table(table) => {
                self.table_logs.remove_replica(table).await?;
                self.node.history.forget_promise(table).await?;
            }
            GroupId::Container(key) => self.containers.remove_replica(key).await?,
        }
        ReplicaRecord::remove(group, &self.record_directory).await
    }
}
