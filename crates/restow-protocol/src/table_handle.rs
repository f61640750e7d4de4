//! Linearizable reads of one table's log, for clients and nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use restow_types::table::{ContainerEntry, TableSnapshot};
use restow_types::{AppliedLog, ContainerId, Error, ErrorKind, GroupId, NodeId, Result, TableVersion};

use crate::messages::directory::TableLocation;
use crate::messages::table::{
    ReadContainerEntry, ReadTable, ReadTableHeader, RelayTableRead, TableHeader, TableUpdate,
};
use crate::quorum_read::QuorumReader;
use crate::read_pacing::ReadPacer;
use crate::relays::Relays;
use crate::{ConnectionPool, Request};

/// How long a client that has relays waits for the leader, to renew them or after they have failed.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(300);
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(1);
/// After a read, a relay pauses this many times as long as the read exceeded `FAST_READ_DURATION`. So a leader that is
/// busy gets fewer reads.
const RELAY_PAUSE_FACTOR: u32 = 3;
const FAST_READ_DURATION: Duration = Duration::from_millis(1);
const MAX_RELAY_INTERVAL: Duration = Duration::from_millis(40);
/// After this many reads of one version, the next is unlikely enough to differ that a scan starts without it.
const STABLE_READ_COUNT: u32 = 8;

type ReadFuture = BoxFuture<'static, Result<Option<Arc<TableSnapshot>>>>;

/// Caches the latest snapshot of a table, and updates it with deltas.
///
/// One read is in flight at a time. Callers that arrive meanwhile share the next one, which is sent after
/// they arrived and so reflects every commit acknowledged before their call (promise P3).
pub struct TableHandle {
    pool: Arc<ConnectionPool>,
    location: TableLocation,
    cached_snapshot: Mutex<Option<Arc<TableSnapshot>>>,
    /// The number of reads since the version last changed.
    unchanged_read_count: AtomicU32,
    cached_header: Mutex<Option<TableHeader>>,
    is_relay: bool,
    is_next_read_direct: AtomicBool,
    /// The read that has not been sent yet.
    next_read: Mutex<Option<WeakShared<ReadFuture>>>,
    /// The read that was created last, sent or not.
    last_read: Mutex<Option<WeakShared<ReadFuture>>>,
    /// The earliest time for the next read. It is locked while a read is in flight.
    next_read_time: tokio::sync::Mutex<Instant>,
    pacer: ReadPacer,
    relays: Relays,
    quorum: QuorumReader,
}

impl TableHandle {
    pub fn new(pool: Arc<ConnectionPool>, location: TableLocation) -> Arc<Self> {
        Self::create(pool, location, false)
    }

    /// Like [`Self::new`], but it pauses between reads of snapshots, for longer when the leader is slow.
    pub fn for_relay(pool: Arc<ConnectionPool>, location: TableLocation) -> Arc<Self> {
        Self::create(pool, location, true)
    }

    fn create(pool: Arc<ConnectionPool>, location: TableLocation, is_relay: bool) -> Arc<Self> {
        Arc::new(Self {
            pool,
            quorum: QuorumReader::new(&location.replicas),
            location,
            cached_snapshot: Mutex::default(),
            unchanged_read_count: AtomicU32::new(0),
            next_read: Mutex::default(),
            last_read: Mutex::default(),
            cached_header: Mutex::default(),
            is_relay,
            is_next_read_direct: AtomicBool::new(false),
            next_read_time: Instant::now().into(),
            pacer: ReadPacer::default(),
            relays: Relays::default(),
        })
    }

    pub fn get_location(&self) -> &TableLocation {
        &self.location
    }

    /// Returns the result of the last read, which may be stale.
    pub fn get_cached_snapshot(&self) -> Option<Arc<TableSnapshot>> {
        self.cached_snapshot.lock().clone()
    }

    /// Returns the cached snapshot if it is probably current, and no other query would share the next read. The
    /// caller may scan it, but returns no row before [`Self::confirm_snapshot`] has.
    pub fn predict_snapshot(&self) -> Option<Arc<TableSnapshot>> {
        let is_stable = self.unchanged_read_count.load(Ordering::Relaxed) >= STABLE_READ_COUNT;
        (is_stable && self.pool.scan_count.is_zero()).then(|| self.get_cached_snapshot())?
    }

    /// Returns whether a linearizable read finds the version of `snapshot`.
    ///
    /// `witness` replaces one call of that read. It is a node that was sent a request after the query began, and that
    /// reports its replica of the table's log only if that has the version of `snapshot`.
    pub async fn confirm_snapshot(
        self: &Arc<Self>,
        snapshot: &TableSnapshot,
        witness: Option<(NodeId, impl Future<Output = Option<AppliedLog>>)>,
        deadline: Instant,
    ) -> Result<bool> {
        if let Some((node, log)) = witness
            && self.relays.is_empty()
            && self.quorum.is_voter(node)
            && self.quorum.confirm_log(&self.pool, self.location.id, node, log).await
        {
            return Ok(true);
        }
        let current = Box::pin(self.read_snapshot_unless_dropped(deadline)).await?;
        Ok(current.is_some_and(|it| (it.lineage, it.version) == (snapshot.lineage, snapshot.version)))
    }

    /// Sends the next read to the leader. A relay delays its reads in order to batch them, most of all under load.
    pub fn bypass_relays_once(&self) {
        self.is_next_read_direct.store(true, Ordering::Relaxed);
    }

    /// Returns the relay that answered the latest read.
    pub fn get_relay(&self) -> Option<NodeId> {
        self.relays.get_preferred()
    }

    /// Calls the leader of the table's log; see [`ConnectionPool::call_leader`].
    pub async fn call_leader<R: Request>(&self, request: &R, deadline: Instant) -> Result<R::Response> {
        let group = GroupId::Table(self.location.id);
        Ok(self.pool.call_leader(group, &self.location.replicas, request, deadline).await?.0)
    }

    /// Returns the current version. Fails with `InvalidInput` if the table has been dropped.
    pub async fn read_snapshot(self: &Arc<Self>, deadline: Instant) -> Result<Arc<TableSnapshot>> {
        self.read_snapshot_unless_dropped(deadline).await?.ok_or_else(|| self.create_dropped_error())
    }

    pub async fn read_snapshot_unless_dropped(
        self: &Arc<Self>,
        deadline: Instant,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        loop {
            // The shared read has the deadline of the caller that created it, which may be earlier or later.
            match tokio::time::timeout_at(deadline.into(), self.join_next_read(deadline)).await {
                Ok(Err(error)) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {}
                Ok(result) => return result,
                Err(_) => {
                    let name = &self.location.name;
                    return Err(Error::unavailable(format!(
                        "timed out reading the version of table {name:?}"
                    )));
                }
            }
        }
    }

    /// Returns the result of the last [`Self::read_header`], which may be stale.
    pub fn get_cached_header(&self) -> Option<TableHeader> {
        self.cached_header.lock().clone()
    }

    pub fn clear_cached_header(&self) {
        *self.cached_header.lock() = None;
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

    fn join_next_read(self: &Arc<Self>, deadline: Instant) -> Shared<ReadFuture> {
        self.pacer.add_caller(&self.pool.scan_count);
        let mut next_read = self.next_read.lock();
        if let Some(read) = next_read.as_ref().and_then(WeakShared::upgrade) {
            return read;
        }
        let mut last_read = self.last_read.lock();
        let previous_read = last_read.as_ref().and_then(WeakShared::upgrade);
        let handle = Arc::clone(self);
        let read = async move {
            // Its own callers may have stopped polling it, and this read cannot start before it ends.
            if let Some(previous_read) = previous_read {
                _ = previous_read.await;
            }
            handle.send_read(deadline).await
        };
        let read = read.boxed().shared();
        *next_read = read.downgrade();
        *last_read = read.downgrade();
        read
    }

    async fn send_read(self: Arc<Self>, deadline: Instant) -> Result<Option<Arc<TableSnapshot>>> {
        let mut next_read_time = self.next_read_time.lock().await;
        if *next_read_time > Instant::now() {
            tokio::time::sleep_until((*next_read_time).into()).await;
        }
        self.pacer.wait_until_due(&self.pool.scan_count).await;
        let send_time = Instant::now();
        *self.next_read.lock() = None;
        let known = self.get_cached_snapshot();
        let known_version = known.as_ref().map(|known| known.version);
        let leader_read = async { Box::pin(self.read_update(known_version, deadline)).await };
        let mut update = match known_version.filter(|_| !self.is_relay && self.relays.is_empty()) {
            _ if self.is_next_read_direct.swap(false, Ordering::Relaxed) => {
                let request = ReadTable { table: self.location.id, known_version, accepts_relay: false };
                Box::pin(self.call_leader(&request, deadline)).await?
            }
            Some(version) => {
                self.quorum.read_update(&self.pool, self.location.id, version, leader_read).await?
            }
            None => leader_read.await?,
        };
        if let (Some(TableUpdate::Delta(delta)), Some(known)) = (&update, &known)
            && delta.lineage != known.lineage
        {
            update = Box::pin(self.read_update(None, deadline)).await?;
        }
        let snapshot = match (update, known) {
            (None, _) => return Ok(None),
            (Some(TableUpdate::Snapshot(snapshot)), _) => {
                self.discover_replicas(snapshot.containers.iter()).await;
                Arc::new(snapshot)
            }
            (Some(TableUpdate::Delta(delta)), Some(mut snapshot)) if delta.lineage == snapshot.lineage => {
                self.discover_replicas(delta.containers.iter()).await;
                if delta.version > snapshot.version {
                    Arc::make_mut(&mut snapshot).apply_delta(delta);
                }
                snapshot
            }
            (Some(_), _) => {
                return Err(Error::internal("received neither a snapshot nor an applicable delta"));
            }
        };
        *self.cached_snapshot.lock() = Some(Arc::clone(&snapshot));
        let read_count = self.unchanged_read_count.load(Ordering::Relaxed).saturating_add(1);
        let is_unchanged = known_version == Some(snapshot.version);
        self.unchanged_read_count.store(if is_unchanged { read_count } else { 0 }, Ordering::Relaxed);
        if self.is_relay {
            let duration = send_time.elapsed();
            let pause = duration.saturating_sub(FAST_READ_DURATION) * RELAY_PAUSE_FACTOR;
            *next_read_time = send_time + (duration + pause).min(MAX_RELAY_INTERVAL);
        }
        Ok(Some(snapshot))
    }

    async fn discover_replicas(&self, entries: impl Iterator<Item = &Arc<ContainerEntry>>) {
        let mut nodes = Vec::new();
        entries.for_each(|entry| nodes.extend(&entry.replicas));
        self.pool.discover_nodes(&nodes).await;
    }

    /// Asks the relays if there are any, and otherwise or after their failure the leader.
    async fn read_update(
        &self,
        known_version: Option<TableVersion>,
        deadline: Instant,
    ) -> Result<Option<TableUpdate>> {
        let table = self.location.id;
        let limit_deadline = |timeout| deadline.min(Instant::now() + timeout);
        let has_relays = !self.relays.is_empty();
        if !has_relays || self.relays.claim_renewal() {
            let deadline = if has_relays { limit_deadline(RENEWAL_TIMEOUT) } else { deadline };
            match self.call_leader(&ReadTable { table, known_version, accepts_relay: true }, deadline).await {
                Ok(Some(TableUpdate::Relays(nodes))) => {
                    self.pool.discover_nodes(&nodes).await;
                    self.relays.replace(nodes);
                }
                Err(error) if has_relays && error.kind == ErrorKind::Unavailable => {}
                result => {
                    if has_relays {
                        self.relays.replace(Vec::new());
                    }
                    return result;
                }
            }
        }
        if let Some(update) =
            self.relays.read_table(&self.pool, &RelayTableRead { table, known_version }).await
        {
            return Ok(update);
        }
        self.relays.replace(Vec::new());
        let deadline = known_version.map_or(deadline, |_| limit_deadline(FALLBACK_TIMEOUT));
        self.call_leader(&ReadTable { table, known_version, accepts_relay: false }, deadline).await
    }
}
