//! Linearizable reads of one table's log, for clients and nodes.
//!
//! `snapshot_read` has the read of a version, which `shared_reads` lets many callers share. It goes to the log's voters
//! (`quorum_read`) or, if the table has many readers, through `relays`, which are the nodes of its `relay_tree`.
//! A node with few queries skips its relays (`direct_reads`).

mod call_history;
mod direct_reads;
mod hedged_calls;
mod quorum_read;
mod relay_tree;
mod relays;
mod shared_reads;
mod slow_leader;
mod snapshot_read;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::table::{ContainerEntry, TableSnapshot};
use restow_types::{ContainerId, Error, GroupId, NodeId, Result, TableVersion};

use self::call_history::Preference;
use self::direct_reads::DirectReads;
use self::quorum_read::QuorumReader;
use self::relays::Relays;
pub(crate) use self::shared_reads::ScanCount;
use self::shared_reads::SharedReads;
use crate::messages::directory::TableLocation;
use crate::messages::table::{ReadContainerEntry, ReadTableHeader, ReplicaRead, TableHeader};
use crate::{ConnectionPool, Request};

/// Returns the response of a node's own replica of the table's log in a quorum read, given the version that it knows.
pub type LocalReplica = Box<dyn Fn(TableVersion) -> Option<ReplicaRead> + Send + Sync>;

/// Caches the latest snapshot of a table, and updates it with deltas.
pub struct TableHandle {
    pool: Arc<ConnectionPool>,
    location: TableLocation,
    cached_snapshot: Mutex<CachedSnapshot>,
    /// The number of reads since the version last changed.
    unchanged_read_count: AtomicU32,
    cached_header: Mutex<Option<TableHeader>>,
    header_read_time: Mutex<Option<Instant>>,
    is_next_read_direct: AtomicBool,
    /// A result is `None` for a dropped table.
    reads: Arc<SharedReads<Option<Arc<TableSnapshot>>>>,
    tree_member: Option<TreeMember>,
    relays: Relays,
    quorum: QuorumReader,
}

#[derive(Default)]
struct CachedSnapshot {
    snapshot: Option<Arc<TableSnapshot>>,
    /// The start of the latest read that has ended. Versions of different lineages have no other order.
    read_time: Option<Instant>,
}

/// A node that takes part in the table's relay tree.
struct TreeMember {
    id: NodeId,
    read_local_replica: LocalReplica,
    read_interval: Mutex<Duration>,
    /// The smoothed time that the node's scans wait for a core.
    queue_delay: Mutex<Duration>,
    direct_reads: DirectReads,
}

impl TableHandle {
    pub fn new(pool: Arc<ConnectionPool>, location: TableLocation) -> Arc<Self> {
        Self::create(pool, location, None)
    }

    /// Like [`Self::new`], for node `id`, whose version reads follow its position in the table's relay tree.
    pub fn for_relay(
        pool: Arc<ConnectionPool>,
        location: TableLocation,
        id: NodeId,
        read_local_replica: LocalReplica,
    ) -> Arc<Self> {
        let member = TreeMember {
            id,
            read_local_replica,
            read_interval: Mutex::default(),
            queue_delay: Mutex::default(),
            direct_reads: DirectReads::default(),
        };
        Self::create(pool, location, Some(member))
    }

    fn create(
        pool: Arc<ConnectionPool>,
        location: TableLocation,
        tree_member: Option<TreeMember>,
    ) -> Arc<Self> {
        let preference = if tree_member.is_some() { Preference::LowLatency } else { Preference::Sticky };
        Arc::new(Self {
            pool,
            quorum: QuorumReader::new(&location.replicas, preference),
            relays: Relays::new(preference),
            location,
            cached_snapshot: Mutex::default(),
            unchanged_read_count: AtomicU32::new(0),
            cached_header: Mutex::default(),
            header_read_time: Mutex::default(),
            is_next_read_direct: AtomicBool::new(false),
            reads: SharedReads::new(),
            tree_member,
        })
    }

    pub fn get_location(&self) -> &TableLocation {
        &self.location
    }

    /// Calls the leader of the table's log; see [`ConnectionPool::call_leader`].
    pub async fn call_leader<R: Request>(&self, request: &R, deadline: Instant) -> Result<R::Response> {
        let group = GroupId::Table(self.location.id);
        Ok(self.pool.call_leader(group, &self.location.replicas, request, deadline).await?.0)
    }

    /// Returns the result of the last [`Self::read_header`], which may be stale.
    pub fn get_cached_header(&self) -> Option<TableHeader> {
        self.cached_header.lock().clone()
    }

    pub fn clear_cached_header(&self) {
        *self.cached_header.lock() = None;
    }

    /// Returns the cached header, unless it was read more than `max_age` ago.
    pub async fn read_recent_header(&self, max_age: Duration, deadline: Instant) -> Result<TableHeader> {
        let is_recent = self.header_read_time.lock().is_some_and(|time| time.elapsed() < max_age);
        match self.get_cached_header().filter(|_| is_recent) {
            Some(header) => Ok(header),
            None => self.read_header(deadline).await,
        }
    }

    /// Returns the current header, with its layout. Only nodes may call this.
    pub async fn read_header(&self, deadline: Instant) -> Result<TableHeader> {
        let known = self.get_cached_header();
        let request = ReadTableHeader {
            table: self.location.id,
            known_version: known.as_ref().map(|known| known.version),
        };
        let mut header =
            self.call_leader(&request, deadline).await?.ok_or_else(|| self.create_dropped_error())?;
        if known.as_ref().is_some_and(|known| known.lineage != header.lineage) {
            *self.cached_header.lock() = None;
            return Box::pin(self.read_header(deadline)).await;
        }
        header.layout = header.layout.or_else(|| known?.layout);
        *self.header_read_time.lock() = Some(Instant::now());
        let mut cached_header = self.cached_header.lock();
        if cached_header.as_ref().is_none_or(|cached| cached.version < header.version) {
            *cached_header = Some(header.clone());
        }
        Ok(header)
    }

    /// Returns the current entry of `container`. Only nodes may call this.
    pub async fn read_container_entry(
        &self,
        container: ContainerId,
        deadline: Instant,
    ) -> Result<Arc<ContainerEntry>> {
        let request = ReadContainerEntry { table: self.location.id, container };
        self.call_leader(&request, deadline).await?.ok_or_else(|| self.create_dropped_error())
    }

    pub fn create_dropped_error(&self) -> Error {
        Error::invalid_input(format!("table {:?} has been dropped", self.location.name))
            .with_code(restow_types::ErrorCode::TableDropped)
    }
}
