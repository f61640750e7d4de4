//! A node's version reads, for its own queries and for the nodes and clients to which it is a relay.
//!
//! The voters of a table's log serve a few clients themselves, and name relays to the others. A relay answers each
//! request with a read that it started after the request arrived, which keeps promise P3.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::messages::table::{ReadTableReplica, RelayTableRead, RelayedUpdate};
use restow_protocol::{Authenticated, Caller, TableHandle};
use restow_types::{NodeId, Result, TableId};

use super::TableLogService;
use crate::node::CALL_TIMEOUT;

/// The leader admits clients until it has this many readers in a `READER_WINDOW`. Busy relays take every slot.
const MAX_DIRECT_READER_COUNT: usize = 16;
const READER_WINDOW: Duration = Duration::from_secs(1);
/// A whole container list can take longer than the call that needs it.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(60);
/// A node drops its snapshot of a table once nothing has used it for this long.
const SNAPSHOT_IDLE_PERIOD: Duration = Duration::from_secs(60);
/// More than a log has while its replicas move.
const MAX_REPLICA_HINT_COUNT: usize = 16;

/// The connections that have read versions from this node lately.
pub struct DirectReaders(Mutex<ReaderWindow>);

struct ReaderWindow {
    start_time: Instant,
    clients: HashSet<u64>,
    /// The number of reads of each node.
    node_read_counts: HashMap<NodeId, usize>,
    /// The nodes that read more than once in the previous window.
    relay_count: usize,
}

impl Default for DirectReaders {
    fn default() -> Self {
        Self(Mutex::new(ReaderWindow {
            start_time: Instant::now(),
            clients: Default::default(),
            node_read_counts: Default::default(),
            relay_count: 0,
        }))
    }
}

impl DirectReaders {
    /// Returns whether this node should serve `caller` itself.
    pub fn admit_reader(&self, caller: &Caller) -> bool {
        let window = &mut *self.0.lock();
        if window.start_time.elapsed() >= READER_WINDOW {
            window.start_time = Instant::now();
            window.clients.clear();
            window.relay_count = window.node_read_counts.drain().filter(|(_, count)| *count > 1).count();
        }
        if let Some(node) = caller.node {
            *window.node_read_counts.entry(node).or_default() += 1;
            return true;
        }
        window.clients.contains(&caller.connection_id)
            || (window.clients.len() + window.relay_count < MAX_DIRECT_READER_COUNT
                && window.clients.insert(caller.connection_id))
    }
}

/// The snapshots of the tables whose versions this node reads.
#[derive(Default)]
pub struct TableVersions {
    table_logs: OnceLock<Arc<TableLogService>>,
    /// Each flag is set by a use of the handle.
    handles: RwLock<HashMap<TableId, (Arc<TableHandle>, AtomicBool)>>,
}

impl TableVersions {
    pub(super) fn set_table_logs(&self, service: Arc<TableLogService>) {
        self.table_logs.get_or_init(|| service);
    }

    /// Returns this node's member of the table's relay tree. The node need not have a replica of the table.
    pub fn get_handle(&self, table: TableId) -> Arc<TableHandle> {
        self.get_handle_with_hint(table, &[])
    }

    /// Does not count as a use of the handle.
    pub fn find_handle(&self, table: TableId) -> Option<Arc<TableHandle>> {
        Some(self.handles.read().get(&table)?.0.clone())
    }

    fn get_handle_with_hint(&self, table: TableId, log_replicas: &[NodeId]) -> Arc<TableHandle> {
        if let Some((handle, is_used)) = self.handles.read().get(&table) {
            is_used.store(true, Ordering::Relaxed);
            return handle.clone();
        }
        let service =
            self.table_logs.get().expect("the table log service starts before those that read versions");
        let create_entry = || (service.start_handle(table, log_replicas), AtomicBool::new(true));
        self.handles.write().entry(table).or_insert_with(create_entry).0.clone()
    }

    /// Returns whether the table's handle has been removed.
    fn remove_idle_handle(&self, table: TableId) -> bool {
        let mut handles = self.handles.write();
        let is_idle = handles.get(&table).is_none_or(|(handle, is_used)| {
            !is_used.swap(false, Ordering::Relaxed) && Arc::strong_count(handle) == 1
        });
        if is_idle {
            handles.remove(&table);
        }
        is_idle
    }
}

impl TableLogService {
    fn start_handle(self: &Arc<Self>, table: TableId, log_replicas: &[NodeId]) -> Arc<TableHandle> {
        let node = self.node.clone();
        let location = node.get_table(table).map(|it| it.get_location().clone()).unwrap_or_else(|_| {
            let replicas = log_replicas.iter().copied().take(MAX_REPLICA_HINT_COUNT).collect();
            TableLocation { id: table, name: table.to_string(), replicas }
        });
        let service = self.clone();
        let caller = Caller::for_node(node.id);
        let read_local_replica = Box::new(move |version| {
            service
                .read_replica(
                    &caller,
                    ReadTableReplica {
                        table,
                        known_version: Some(version),
                        accepts_relay: true,
                        commits_with_peers: false,
                    },
                )
                .ok()?
        });
        let handle = TableHandle::for_relay(node.pool.clone(), location, node.id, read_local_replica);
        let first_reader = handle.clone();
        tokio::spawn(async move {
            _ = first_reader.read_snapshot_unless_dropped(Instant::now() + FIRST_READ_TIMEOUT).await;
            drop(first_reader);
            while !node.versions.remove_idle_handle(table) {
                tokio::time::sleep(SNAPSHOT_IDLE_PERIOD).await;
            }
        });
        handle
    }

    pub(super) async fn relay_table_read(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<RelayTableRead>,
    ) -> Result<Option<RelayedUpdate>> {
        if self.is_dropped(request.table) {
            return Ok(None);
        }
        let handle = self.node.versions.get_handle_with_hint(request.table, &request.log_replicas);
        if caller.node.is_none() {
            handle.record_waiting_query();
        }
        let snapshot = handle.read_snapshot_unless_dropped(Instant::now() + CALL_TIMEOUT).await?;
        Ok(snapshot.map(|snapshot| RelayedUpdate {
            update: caller.create_table_update(&snapshot, request.known_version),
            voters: handle.list_voters(),
        }))
    }
}
