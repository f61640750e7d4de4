//! Opens and removes this node's replicas of table logs and containers.
//!
//! The directory decides which replicas a node holds. A node pulls those decisions, so one code path creates a
//! new replica, one that was placed while the node was down, and one that was lost with its disk. A replica is
//! deleted only when the directory has committed the drop of its table or the release of its container, never
//! because it is not listed.

mod record;
mod synchronization;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_consensus::{GroupOptions, GroupStatus, Role};
use restow_protocol::TableHandle;
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::messages::node::ReplicaStatus;
use restow_types::{ContainerKey, Error, GroupId, Result, TableId};
use tokio::sync::{SetOnce, watch};

use crate::Node;
use crate::container::ContainerService;
use crate::node::CALL_TIMEOUT;
use crate::table_log::TableLogService;
use record::ReplicaRecord;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct ReplicaManager {
    node: Arc<Node>,
    table_logs: Arc<TableLogService>,
    containers: Arc<ContainerService>,
    record_directory: PathBuf,
    /// Identifies this run of the node's process.
    boot_nonce: u64,
    is_registered: AtomicBool,
    replicas: Mutex<BTreeMap<GroupId, Replica>>,
    /// For each local replica, set when its drop becomes known.
    drop_signals: Mutex<HashMap<GroupId, Arc<SetOnce<()>>>>,
    released_containers: Mutex<HashSet<ContainerKey>>,
}

/// The status of an open replica, or why it is not open.
type Replica = Result<watch::Receiver<GroupStatus>>;

impl ReplicaManager {
    /// Reopens the recorded replicas and follows the directory, both in the background.
    pub fn start(
        node: Arc<Node>,
        table_logs: Arc<TableLogService>,
        containers: Arc<ContainerService>,
        record_directory: PathBuf,
    ) -> Result<Arc<Self>> {
        let records = ReplicaRecord::read_all(&record_directory)?;
        let manager = Arc::new(Self {
            node,
            table_logs,
            containers,
            record_directory,
            boot_nonce: rand::random(),
            is_registered: AtomicBool::new(false),
            replicas: Mutex::default(),
            drop_signals: Mutex::default(),
            released_containers: Mutex::default(),
        });
        for record in records {
            manager.add_replica(record, true);
        }
        tokio::spawn(Arc::clone(&manager).follow_directory());
        Ok(manager)
    }

    pub fn is_registered(&self) -> bool {
        self.is_registered.load(Ordering::Acquire)
    }

    /// Describes the replicas of the tables that are not dropped.
    pub fn list_replicas(&self) -> Vec<ReplicaStatus> {
        let replicas = self.replicas.lock();
        let live_replicas = replicas.iter().filter(|(group, _)| !self.is_dropped(**group));
        live_replicas
            .map(|(&group, replica)| match replica {
                Ok(status) => describe_replica(group, &status.borrow()),
                Err(error) => {
                    ReplicaStatus { group, is_leader: false, term: 0, problem: Some(error.to_string()) }
                }
            })
            .collect()
    }

    /// Starts the task that owns the replica, unless the replica has one.
    fn add_replica(self: &Arc<Self>, record: ReplicaRecord, is_recorded: bool) {
        let mut replicas = self.replicas.lock();
        if replicas.contains_key(&record.get_group_id()) {
            return;
        }
        replicas.insert(record.get_group_id(), Err(Error::unavailable("the replica is opening")));
        let table = &record.assignment.table;
        self.node.tables.write().entry(table.id).or_insert_with(|| {
            let replicas = record.assignment.table_log_replicas.clone();
            TableHandle::new(
                Arc::clone(&self.node.pool),
                TableLocation { id: table.id, name: table.name.clone(), replicas },
            )
        });
        let drop_signal = Arc::clone(self.drop_signals.lock().entry(record.get_group_id()).or_default());
        tokio::spawn(Arc::clone(self).run_replica(record, is_recorded, drop_signal));
    }

    fn mark_dropped(&self, table: TableId) {
        self.table_logs.mark_dropped(table);
        let mut drop_signals = self.drop_signals.lock();
        for (_, drop_signal) in drop_signals.extract_if(|group, _| get_table(*group) == Some(table)) {
            let _ = drop_signal.set(());
        }
    }

    fn mark_released(&self, key: ContainerKey) {
        self.released_containers.lock().insert(key);
        if let Some(drop_signal) = self.drop_signals.lock().remove(&GroupId::Container(key)) {
            let _ = drop_signal.set(());
        }
    }

    /// Returns whether the group's table is dropped, or data retention has removed its container.
    fn is_dropped(&self, group: GroupId) -> bool {
        get_table(group).is_some_and(|table| self.table_logs.is_dropped(table))
            || matches!(group, GroupId::Container(key) if self.released_containers.lock().contains(&key))
    }

    async fn run_replica(
        self: Arc<Self>,
        mut record: ReplicaRecord,
        mut is_recorded: bool,
        drop_signal: Arc<SetOnce<()>>,
    ) {
        let group = record.get_group_id();
        let mut retry_delay = MIN_RETRY_DELAY;
        while !drop_signal.initialized() {
            let replica = self.open_replica(&mut record, &mut is_recorded).await;
            let failure = replica.as_ref().err().cloned();
            self.replicas.lock().insert(group, replica);
            let Some(error) = failure else { break };
            tracing::warn!("cannot open the replica of {group}; retrying in {retry_delay:?}: {error}");
            tokio::time::sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }

        // The wait starts when this process learns of the drop, so a restart only lengthens it (invariant I9).
        drop_signal.wait().await;
        let retention = self.node.config.version_retention;
        tokio::time::sleep(retention.saturating_add(retention / 16)).await;
        if let GroupId::Container(key) = group {
            self.containers.mark_expired(key);
        }
        while let Err(error) = self.remove_replica(&record).await {
            tracing::warn!("cannot remove the replica of {group}; retrying in {MAX_RETRY_DELAY:?}: {error}");
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
        self.replicas.lock().remove(&group);
        tracing::info!("removed the replica of {group}, which was dropped or has expired");
    }

    /// The record is written first and removed last, so every replica on disk has one.
    async fn open_replica(&self, record: &mut ReplicaRecord, is_recorded: &mut bool) -> Replica {
        let table = record.assignment.table.id;
        if !*is_recorded {
            if let Some(container) = record.assignment.container {
                let snapshot =
                    self.node.get_table(table)?.read_snapshot(Instant::now() + CALL_TIMEOUT).await?;
                let entry = snapshot.get_container(container);
                record.definition = Some(
                    entry.ok_or_else(|| Error::internal("the table log lacks the container"))?.definition,
                );
            }
            record.write(&self.record_directory).await?;
            *is_recorded = true;
        }
        let placement = &record.assignment.placement;
        let mut options =
            GroupOptions::new(record.get_group_id(), placement.iter().map(|replica| replica.node).collect());
        options.is_trusted = placement
            .iter()
            .any(|replica| replica.node == self.node.id && replica.boot_nonce == Some(self.boot_nonce));
        match record.definition {
            Some(definition) => {
                let key = ContainerKey { table, container: definition.id };
                self.containers.open_replica(key, definition, options).await
            }
            None => self.table_logs.open_replica(&record.assignment.table, options).await,
        }
    }

    async fn remove_replica(&self, record: &ReplicaRecord) -> Result<()> {
        match record.get_group_id() {
            GroupId::Container(key) => self.containers.remove_replica(key).await?,
            _ => self.table_logs.remove_replica(record.assignment.table.id).await?,
        }
        record.remove(&self.record_directory).await
    }
}

fn get_table(group: GroupId) -> Option<TableId> {
    match group {
        GroupId::Table(table) | GroupId::Container(ContainerKey { table, .. }) => Some(table),
        GroupId::Directory => None,
    }
}

pub fn describe_replica(group: GroupId, status: &GroupStatus) -> ReplicaStatus {
    let problem = status.failure.clone().or_else(|| status.mute_reason.as_ref().map(ToString::to_string));
    ReplicaStatus { group, is_leader: status.role == Role::Leader, term: status.term, problem }
}
