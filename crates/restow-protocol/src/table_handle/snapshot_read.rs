//! Reads a table's current version (promise P3), as a delta of the cached snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::lazy;
use rand::seq::SliceRandom;
use restow_types::table::{ContainerEntry, TableSnapshot};
use restow_types::{Error, ErrorKind, GroupId, NodeId, Result, TableId, TableVersion, VoterLog};

use super::quorum_read::Witness;
use super::relay_tree::RelayTree;
use super::shared_reads::Pacing;
use super::{TableHandle, TreeMember};
use crate::ConnectionPool;
use crate::messages::table::{ReadTable, ReadTableReplica, RelayTableRead, ReplicaRead, TableUpdate};

/// After this long a client asks the leader again, which may have become quiet.
const CLIENT_RELAY_PERIOD: Duration = Duration::from_secs(30);
/// After this long a node looks for changes of the cluster's members and of the log's voters.
const TREE_POSITION_PERIOD: Duration = Duration::from_secs(1);
/// How long a client that has relays waits for the leader, to renew them or after they have failed.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(300);
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval of a node's reads while it has no snapshot, each of which would send a whole one.
const FIRST_READ_INTERVAL: Duration = Duration::from_secs(1);
/// A node whose scans wait for a core spaces its reads by half of that wait, up to this. More reads would only take
/// CPU time from the scans.
const MAX_LOADED_READ_INTERVAL: Duration = Duration::from_millis(10);
/// Each scan moves the mean of that wait by this fraction of its difference.
const QUEUE_DELAY_DIVISOR: u32 = 16;
/// After this many reads of one version, the next is unlikely enough to differ that a scan starts without it.
const STABLE_READ_COUNT: u32 = 8;
/// Clients use this many of the first nodes of the tree, or one in [`CLIENT_RELAY_DIVISOR`] if that is more.
const MIN_CLIENT_RELAY_COUNT: usize = 16;
const CLIENT_RELAY_DIVISOR: usize = 4;

impl ConnectionPool {
    /// Returns the relays for a client of `table` in random order. `voters` are those of its log.
    pub fn choose_client_relays(&self, table: TableId, voters: &[NodeId]) -> Vec<NodeId> {
        let tree = self.create_relay_tree(table, voters);
        let count = MIN_CLIENT_RELAY_COUNT.max(tree.get_nodes().len() / CLIENT_RELAY_DIVISOR);
        let mut relays = Vec::from_iter(tree.get_nodes().iter().copied().take(count));
        relays.shuffle(&mut rand::rng());
        relays.truncate(MIN_CLIENT_RELAY_COUNT);
        relays
    }

    fn create_relay_tree(&self, table: TableId, voters: &[NodeId]) -> RelayTree {
        let nodes = self.list_nodes().into_iter().map(|node| node.id).filter(|node| !self.is_removed(*node));
        RelayTree::new(table, nodes.collect(), voters)
    }
}

impl TableHandle {
    /// Returns the result of the last read, which may be stale.
    pub fn get_cached_snapshot(&self) -> Option<Arc<TableSnapshot>> {
        self.cached_snapshot.lock().snapshot.clone()
    }

    /// Returns the start of the latest read that has succeeded.
    pub fn get_last_read_time(&self) -> Option<Instant> {
        self.cached_snapshot.lock().read_time
    }

    /// Returns the cached snapshot if it is probably current, and no other query would share the next read. The
    /// caller may scan it, but returns no row before [`Self::confirm_snapshot`] has.
    pub fn predict_snapshot(&self) -> Option<Arc<TableSnapshot>> {
        let is_stable = self.unchanged_read_count.load(Ordering::Relaxed) >= STABLE_READ_COUNT;
        (is_stable && self.pool.scan_count.get_count() == 0).then(|| self.get_cached_snapshot())?
    }

    /// Returns whether a linearizable read finds the version of `snapshot`.
    ///
    /// `witness` replaces one call of that read. It is a node that was sent a request after the query began, and that
    /// reports its replica of the table's log only if that has the version of `snapshot`.
    pub async fn confirm_snapshot(
        self: &Arc<Self>,
        snapshot: &Arc<TableSnapshot>,
        witness: Witness<impl Future<Output = Option<VoterLog>> + Send + 'static>,
        deadline: Instant,
    ) -> Result<bool> {
        let current = match witness.filter(|_| self.relays.is_empty()) {
            Some((node, log)) => {
                let update = Some(TableUpdate::Delta(snapshot.get_delta(snapshot.version)));
                let response = log.map(|log| Some(ReplicaRead { log: log?, update }));
                self.read_version(Some(snapshot.clone()), Some((node, response)), deadline).await?
            }
            None => Box::pin(self.read_snapshot_unless_dropped(deadline)).await?,
        };
        Ok(current.is_some_and(|it| (it.lineage, it.version) == (snapshot.lineage, snapshot.version)))
    }

    /// Sends the next read to the voters. A relay delays its reads in order to batch them, most of all under load.
    pub fn bypass_relays_once(&self) {
        self.is_next_read_direct.store(true, Ordering::Relaxed);
    }

    /// Records that a query is about to wait for this node's next read, which may then skip the relays.
    pub fn record_waiting_query(&self) {
        self.tree_member.iter().for_each(|member| member.direct_reads.record_waiting_query());
    }

    /// Records how long one of this node's scans has waited for a core.
    pub fn record_queue_delay(&self, delay: Duration) {
        if let Some(member) = &self.tree_member {
            let mean = &mut *member.queue_delay.lock();
            *mean = (*mean * (QUEUE_DELAY_DIVISOR - 1) + delay.min(4 * MAX_LOADED_READ_INTERVAL))
                / QUEUE_DELAY_DIVISOR;
        }
    }

    /// Returns the relay that answered the latest read.
    pub fn get_relay(&self) -> Option<NodeId> {
        self.relays.get_last_relay()
    }

    /// Returns the voters of the table's log, as last reported.
    pub fn list_voters(&self) -> Vec<NodeId> {
        self.quorum.list_voters()
    }

    /// Returns whether this node reaches neither a relay nor a majority of the voters.
    pub fn is_isolated(&self) -> bool {
        !self.reaches_majority() && self.relays.list_reachable_nodes(&self.pool).is_empty()
    }

    /// Also returns true while the voters are unknown.
    fn reaches_majority(&self) -> bool {
        let own_id = self.tree_member.as_ref().map(|member| member.id);
        let voters = self.list_voters();
        let reachable =
            voters.iter().filter(|node| Some(**node) == own_id || !self.pool.is_suspected(**node));
        voters.is_empty() || reachable.count() > voters.len() / 2
    }

    /// Returns the current version. Fails with `InvalidInput` if the table has been dropped.
    pub async fn read_snapshot(self: &Arc<Self>, deadline: Instant) -> Result<Arc<TableSnapshot>> {
        self.read_snapshot_unless_dropped(deadline).await?.ok_or_else(|| self.create_dropped_error())
    }

    pub async fn read_snapshot_unless_dropped(
        self: &Arc<Self>,
        deadline: Instant,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        let create_read = || {
            let paced_handle = self.clone();
            let handle = self.clone();
            (move || paced_handle.get_pacing(), async move { handle.send_read(deadline).await })
        };
        loop {
            // The shared read has the deadline of the caller that created it, which may be earlier or later.
            let read = self.reads.join_read(self.get_pacing(), create_read);
            match tokio::time::timeout_at(deadline.into(), read).await {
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

    fn get_pacing(&self) -> Pacing {
        match &self.tree_member {
            None => Pacing::Client { scan_count: self.pool.scan_count.get_count() },
            Some(_) if self.get_last_read_time().is_none() => {
                Pacing::FirstRead { interval: FIRST_READ_INTERVAL }
            }
            Some(member) => {
                let loaded_interval = MAX_LOADED_READ_INTERVAL.min(*member.queue_delay.lock() / 2);
                Pacing::Node { interval: loaded_interval.max(*member.read_interval.lock()) }
            }
        }
    }

    async fn send_read(self: Arc<Self>, deadline: Instant) -> Result<Option<Arc<TableSnapshot>>> {
        let known = self.get_cached_snapshot();
        let member = self.tree_member.as_ref();
        if let Some(member) = member.filter(|_| self.relays.claim_renewal(TREE_POSITION_PERIOD)) {
            self.update_tree_position(member);
        }
        let witness = member.zip(known.as_ref().map(|it| it.version)).map(|(member, version)| {
            let handle = self.clone();
            (member.id, lazy(move |_| (handle.tree_member.as_ref()?.read_local_replica)(version)))
        });
        self.read_version(known, witness, deadline).await
    }

    fn update_tree_position(&self, member: &TreeMember) {
        let position =
            self.pool.create_relay_tree(self.location.id, &self.list_voters()).find_position(member.id);
        *member.read_interval.lock() = position.read_interval;
        member.direct_reads.set_interval(position.direct_interval);
        self.relays.replace_nodes(position.relays);
    }

    /// `witness` responds with the changes since `known`.
    async fn read_version(
        &self,
        known: Option<Arc<TableSnapshot>>,
        witness: Witness<impl Future<Output = Option<ReplicaRead>> + Send + 'static>,
        deadline: Instant,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        let start_time = Instant::now();
        let known_version = known.as_ref().map(|known| known.version);
        let mut update = self.read_update(known_version, witness, deadline).await?;
        if let (Some(TableUpdate::Delta(delta)), Some(known)) = (&update, &known)
            && delta.lineage != known.lineage
        {
            update = Box::pin(self.read_update(None, None::<(_, std::future::Pending<_>)>, deadline)).await?;
        }
        let snapshot = match (update, known) {
            (None, _) => return Ok(None),
            (Some(TableUpdate::Snapshot(snapshot)), _) => {
                self.discover_replicas(snapshot.containers.iter()).await;
                Arc::new(snapshot)
            }
            (Some(TableUpdate::Delta(delta)), Some(known)) if delta.lineage == known.lineage => {
                self.discover_replicas(delta.containers.iter()).await;
                // An overlapping read may have applied some of these changes already.
                let cached = self.get_cached_snapshot();
                let mut snapshot = cached
                    .filter(|it| it.lineage == known.lineage && it.version > known.version)
                    .unwrap_or(known);
                if delta.version > snapshot.version {
                    Arc::make_mut(&mut snapshot).apply_delta(delta);
                }
                snapshot
            }
            (Some(_), _) => {
                return Err(Error::internal("received neither a snapshot nor an applicable delta"));
            }
        };
        self.cache_snapshot(&snapshot, start_time);
        let read_count = self.unchanged_read_count.load(Ordering::Relaxed).saturating_add(1);
        let is_unchanged = known_version == Some(snapshot.version);
        self.unchanged_read_count.store(if is_unchanged { read_count } else { 0 }, Ordering::Relaxed);
        Ok(Some(snapshot))
    }

    /// Keeps the later of `snapshot` and the cached one.
    fn cache_snapshot(&self, snapshot: &Arc<TableSnapshot>, start_time: Instant) {
        let mut cached = self.cached_snapshot.lock();
        let is_later = match &cached.snapshot {
            Some(other) if other.lineage == snapshot.lineage => other.version < snapshot.version,
            _ => cached.read_time <= Some(start_time),
        };
        if is_later {
            cached.snapshot = Some(snapshot.clone());
        }
        cached.read_time = cached.read_time.max(Some(start_time));
    }

    async fn discover_replicas(&self, entries: impl Iterator<Item = &Arc<ContainerEntry>>) {
        let mut nodes = Vec::new();
        entries.for_each(|entry| nodes.extend(&entry.replicas));
        self.pool.discover_nodes(&nodes).await;
    }

    async fn read_update(
        &self,
        known_version: Option<TableVersion>,
        witness: Witness<impl Future<Output = Option<ReplicaRead>> + Send + 'static>,
        deadline: Instant,
    ) -> Result<Option<TableUpdate>> {
        let is_node = self.tree_member.is_some();
        let table = self.location.id;
        if self.is_next_read_direct.swap(false, Ordering::Relaxed) {
            let fallback = Box::pin(self.read_from_leader(known_version, false, deadline));
            let request =
                ReadTableReplica { table, known_version, accepts_relay: false, commits_with_peers: false };
            return match known_version {
                Some(_) => Box::pin(self.quorum.read_update(&self.pool, request, witness, fallback)).await,
                None => fallback.await,
            };
        }
        let is_direct = known_version.is_some()
            && self.tree_member.as_ref().is_some_and(|it| it.direct_reads.claim_read(Instant::now()))
            && !self.quorum.is_leader_slow()
            && self.reaches_majority();
        if is_node
            && !is_direct
            && let Some(update) = self.read_from_relays(known_version).await
        {
            return Ok(update);
        }
        let fallback = async {
            if is_direct && let Some(update) = Box::pin(self.read_from_relays(known_version)).await {
                return Ok(update);
            }
            match is_node {
                true => Box::pin(self.read_from_leader(known_version, false, deadline)).await,
                false => Box::pin(self.read_as_directed(known_version, deadline)).await,
            }
        };
        match known_version.filter(|_| is_node || self.relays.is_empty()) {
            Some(_) => {
                let request =
                    ReadTableReplica { table, known_version, accepts_relay: true, commits_with_peers: false };
                self.quorum.read_update(&self.pool, request, witness, fallback).await
            }
            None => fallback.await,
        }
    }

    /// A client's read from the leader, or from the relays that the leader names.
    async fn read_as_directed(
        &self,
        known_version: Option<TableVersion>,
        deadline: Instant,
    ) -> Result<Option<TableUpdate>> {
        let limit_deadline = |timeout| deadline.min(Instant::now() + timeout);
        let has_relays = !self.relays.is_empty();
        if !has_relays || self.relays.claim_renewal(CLIENT_RELAY_PERIOD) {
            let deadline = if has_relays { limit_deadline(RENEWAL_TIMEOUT) } else { deadline };
            match self.read_from_leader(known_version, true, deadline).await {
                Ok(Some(TableUpdate::Relays(nodes))) => {
                    self.pool.discover_nodes(&nodes).await;
                    self.relays.replace_nodes(nodes);
                }
                Err(error) if has_relays && error.kind == ErrorKind::Unavailable => {}
                result => {
                    if has_relays {
                        self.relays.replace_nodes(Vec::new());
                    }
                    return result;
                }
            }
        }
        if let Some(update) = self.read_from_relays(known_version).await {
            return Ok(update);
        }
        self.relays.replace_nodes(Vec::new());
        let deadline = known_version.map_or(deadline, |_| limit_deadline(FALLBACK_TIMEOUT));
        self.read_from_leader(known_version, false, deadline).await
    }

    /// Returns `None` if there is no relay, or all have failed.
    async fn read_from_relays(&self, known_version: Option<TableVersion>) -> Option<Option<TableUpdate>> {
        if self.relays.is_empty() {
            return None;
        }
        let request =
            RelayTableRead { table: self.location.id, known_version, log_replicas: self.list_voters() };
        let Some(response) = self.relays.read_update(&self.pool, request).await? else { return Some(None) };
        if !response.voters.is_empty() {
            self.quorum.update_voters(&response.voters);
        }
        Some(Some(response.update))
    }

    async fn read_from_leader(
        &self,
        known_version: Option<TableVersion>,
        accepts_relay: bool,
        deadline: Instant,
    ) -> Result<Option<TableUpdate>> {
        let table = self.location.id;
        let mut replicas = self.list_voters();
        replicas.retain(|node| !self.location.replicas.contains(node));
        replicas.splice(..0, self.location.replicas.iter().copied());
        let request = ReadTable { table, known_version, accepts_relay };
        let (update, node) =
            self.pool.call_leader(GroupId::Table(table), &replicas, &request, deadline).await?;
        // A follower names relays too.
        if matches!(update, Some(TableUpdate::Snapshot(_) | TableUpdate::Delta(_))) {
            self.quorum.record_leader(node);
        }
        Ok(update)
    }
}
