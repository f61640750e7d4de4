//! Opens and removes this node's replicas of the directory, of table logs and of containers.
//!
//! The directory decides which replicas a node holds. A node pulls those decisions, so one code path creates a
//! new replica, one that moves here, one that was placed while the node was down, and one that was lost with its
//! disk. A replica is deleted only when the directory has committed the drop of its table, the release of its
//! container, or a later placement without it, and never because it is not listed.

mod dropped_tables;
mod erasure;
mod forced_recovery;
mod handover;
mod health;
mod lifecycle;
mod membership;
pub(crate) mod record;
pub(crate) mod replicated;
pub(crate) mod stored_record;
mod synchronization;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use restow_consensus::GroupHandle;
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::{Authenticator, Router, TableHandle};
use restow_state::directory::Assignment;
use restow_types::{ContainerKey, Error, GroupId, Result, TableId};
use tokio::sync::{Notify, watch};

use crate::Node;
use crate::container::ContainerService;
use crate::directory::DirectoryService;
use crate::process::data_directory::DataDirectory;
use crate::table_log::TableLogService;
use dropped_tables::{DroppedTables, open_dropped_tables};
use record::ReplicaRecord;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MARKER_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

pub struct ReplicaManager {
    pub(crate) node: Arc<Node>,
    pub(crate) directory: Arc<DirectoryService>,
    pub(crate) table_logs: Arc<TableLogService>,
    containers: Arc<ContainerService>,
    authenticator: Arc<Authenticator>,
    pub(crate) record_directory: PathBuf,
    disk_id: u64,
    /// Whether the node had a record of the directory at its start. Otherwise it may be founding the cluster.
    had_directory_record: bool,
    /// It has a group before that group is assigned.
    logs_of_earlier_disks: Mutex<BTreeSet<GroupId>>,
    /// Makes the node register again, and read its assignments from the start.
    directory_recovery: Notify,
    is_registered: AtomicBool,
    replicas: Mutex<BTreeMap<GroupId, ReplicaSlot>>,
    released_containers: Mutex<HashSet<ContainerKey>>,
    /// It includes the drops that earlier runs of the node have seen.
    dropped_tables: watch::Sender<DroppedTables>,
}

/// Exists while the task that owns the replica runs.
struct ReplicaSlot {
    /// The assignment with the greatest placement version.
    assignment: watch::Sender<Assignment>,
    /// The open replica, or why it is not open.
    replica: watch::Sender<Result<OpenReplica>>,
    /// Whether the drop of its table or the release of its container is known.
    drop_signal: watch::Sender<bool>,
    erasure: Arc<erasure::ReplicaErasure>,
}

#[derive(Clone)]
struct OpenReplica {
    group: GroupHandle,
    /// The version in the replica's record.
    placement_version: u64,
    /// Held from a read of the directory's change to the end of the membership change that it calls for.
    membership_lock: Arc<tokio::sync::Mutex<()>>,
}

impl ReplicaManager {
    /// Reopens the recorded replicas and follows the directory, both in the background.
    pub fn start(
        node: Arc<Node>,
        directory: Arc<DirectoryService>,
        table_logs: Arc<TableLogService>,
        containers: Arc<ContainerService>,
        authenticator: Arc<Authenticator>,
        data_directory: &DataDirectory,
    ) -> Result<Arc<Self>> {
        let record_directory = data_directory.replica_record_directory.clone();
        let records = ReplicaRecord::read_all(&record_directory)?;
        let has_directory_record = records.iter().any(|record| record.assignment.group == GroupId::Directory);
        let manager = Arc::new(Self {
            node,
            directory,
            table_logs,
            containers,
            authenticator,
            record_directory,
            disk_id: data_directory.disk_id,
            had_directory_record: has_directory_record,
            logs_of_earlier_disks: Mutex::default(),
            directory_recovery: Notify::new(),
            is_registered: AtomicBool::new(false),
            replicas: Mutex::default(),
            released_containers: Mutex::default(),
            dropped_tables: open_dropped_tables(data_directory.dropped_tables_file.clone()),
        });
        for record in records {
            manager
                .node
                .known_commits
                .record_directory_position(record.directory_position.unwrap_or_default(), &[]);
            manager.assign_replica(record.assignment.clone(), Some(record));
        }
        tokio::spawn(Arc::clone(&manager).hand_over_leaderships());
        tokio::spawn(Arc::clone(&manager).follow_directory());
        tokio::spawn(Arc::clone(&manager).renew_log_marker());
        Ok(manager)
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::answer_probe);
        router.register(self, Self::change_membership);
        router.register(self, Self::wait_for_catch_up);
        router.register(self, Self::list_retained_containers);
        router.register(self, Self::list_held_containers);
        router.register(self, Self::preview_recovery);
        router.register(self, Self::read_inventory);
        router.register(self, Self::force_recovery);
        router.register(self, Self::resynchronize);
        router.register(self, Self::erase_purged_rows);
        self.register_history_handlers(router);
    }

    pub fn is_registered(&self) -> bool {
        self.is_registered.load(Ordering::Acquire)
    }

    /// Runs forever. It starts once the disk lacks no entry of a log that its node has acknowledged.
    async fn renew_log_marker(self: Arc<Self>) {
        let Some(marker) = self.node.consensus.get_log_marker() else { return };
        while !marker.was_disk_current() && !self.are_logs_voting() {
            tokio::time::sleep(MARKER_POLL_INTERVAL).await;
        }
        while marker.confirm_disk().is_ok() {
            tokio::time::sleep(MARKER_RENEWAL_INTERVAL).await;
        }
    }

    fn are_logs_voting(&self) -> bool {
        let is_current = |(group, replica): (GroupId, Result<OpenReplica>)| {
            group.is_container() || replica.is_ok_and(|it| it.group.get_status().non_voting_reason.is_none())
        };
        self.is_registered() && self.list_live_replicas().into_iter().all(is_current)
    }

    /// Lists the replicas, each with its handle if it is open.
    pub(crate) fn list_replica_handles(&self) -> Vec<(GroupId, Option<GroupHandle>)> {
        self.list_live_replicas()
            .into_iter()
            .map(|(group, replica)| (group, replica.ok().map(|it| it.group)))
            .collect()
    }

    pub(crate) fn count_dropped_tables(&self) -> usize {
        self.dropped_tables.borrow().ids.len()
    }

    fn list_live_replicas(&self) -> Vec<(GroupId, Result<OpenReplica>)> {
        let replicas = self.replicas.lock();
        let live_replicas = replicas.iter().filter(|(group, _)| !self.is_dropped(**group));
        live_replicas.map(|(group, slot)| (*group, slot.replica.borrow().clone())).collect()
    }

    fn subscribe_to_replica(&self, group: GroupId) -> Result<watch::Receiver<Result<OpenReplica>>> {
        let replica = self.replicas.lock().get(&group).map(|slot| slot.replica.subscribe());
        replica.ok_or_else(|| Error::unavailable(format!("node {} has no replica of {group}", self.node.id)))
    }

    /// Whatever keeps this replica from opening, another one can serve the caller.
    fn get_open_replica(&self, group: GroupId) -> Result<OpenReplica> {
        let replica = self.subscribe_to_replica(group)?.borrow().clone();
        replica.map_err(|error| error.with_kind(restow_types::ErrorKind::Unavailable))
    }

    fn is_dropped(&self, group: GroupId) -> bool {
        group.get_table().is_some_and(|table| self.table_logs.is_dropped(table))
            || matches!(group, GroupId::Container(key) if self.released_containers.lock().contains(&key))
    }

    /// Passes a newer assignment to the task that owns the replica, or starts that task.
    fn assign_replica(self: &Arc<Self>, assignment: Assignment, record: Option<ReplicaRecord>) {
        let mut replicas = self.replicas.lock();
        if let Some(slot) = replicas.get(&assignment.group) {
            if assignment.placement.version > slot.assignment.borrow().placement.version {
                slot.assignment.send_replace(assignment);
            }
            return;
        }
        // Without a record, nothing proves that this placement is later than the one that put files here.
        if record.is_none() && !assignment.placement.list_holders().contains(&self.node.id) {
            return;
        }
        if let Some(table) = &assignment.table {
            self.node.tables.write().entry(table.id).or_insert_with(|| {
                let replicas = assignment.table_log_replicas.clone();
                TableHandle::new(
                    Arc::clone(&self.node.pool),
                    TableLocation { id: table.id, name: table.name.clone(), replicas },
                )
            });
        }
        let group = assignment.group;
        let (assignment, assignments) = watch::channel(assignment);
        let replica = watch::Sender::new(Err(Error::unavailable("the replica is opening")));
        let drop_signal = watch::Sender::new(false);
        replicas.insert(
            group,
            ReplicaSlot {
                assignment,
                replica: replica.clone(),
                drop_signal: drop_signal.clone(),
                erasure: Arc::default(),
            },
        );
        tokio::spawn(Arc::clone(self).run_replica(record, assignments, replica, drop_signal.subscribe()));
    }

    fn mark_dropped(&self, tables: Vec<TableId>, containers: Vec<ContainerKey>) {
        if tables.is_empty() && containers.is_empty() {
            return;
        }
        self.dropped_tables
            .send_if_modified(|known| tables.iter().filter(|id| known.ids.insert(**id)).count() > 0);
        tables.into_iter().for_each(|table| self.table_logs.mark_dropped(table));
        let replicas = self.replicas.lock();
        self.released_containers.lock().extend(containers);
        for (_, slot) in replicas.iter().filter(|(group, _)| self.is_dropped(**group)) {
            slot.drop_signal.send_if_modified(|is_dropped| !std::mem::replace(is_dropped, true));
        }
    }
}
