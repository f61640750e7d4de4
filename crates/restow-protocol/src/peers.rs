//! The connections of a pool, and what it knows about the node behind each.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use restow_types::{Error, NodeId, Result};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;

use crate::failover::RateBudget;
use crate::probe::{PingDurations, Probe};
use crate::routing::{PollSchedule, Route};
use crate::transport::{Connection, open_stream};
use crate::{Channel, Congestion, Credentials, NodeEntry};

/// Calls fail at once for this long after their connection failed.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A node that no call needs is reconnected after this fraction of its outage so far, up to the limits below.
const OUTAGE_DIVISOR: u32 = 8;
const MAX_CLIENT_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const MAX_NODE_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A connection that fails after this long may have cost a saturated node a handshake. A rejected one costs nothing.
const MIN_TIMED_OUT_DURATION: Duration = Duration::from_secs(1);
/// After such a failure, no channel reconnects for up to half of the outage so far. The limit is this delay for each
/// node past the first few, so that the handshakes that all processes offer to one node do not grow with the cluster.
const TIMEOUT_DELAY_PER_NODE: Duration = Duration::from_millis(25);
const UNDELAYED_NODE_COUNT: usize = 32;
/// A client reconnects to one of its nodes that are down in each such interval, however many there are.
const DOWN_PEER_RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the connections that a process opens only for a ping while its scans' connection is open.
const PING_CONNECTION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PING_CONNECTION_BURST: u32 = 4;
/// Bounds the pings that follow late calls. Past it, a node is pinged once it has missed a heartbeat.
const LATE_CALL_PING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LATE_CALL_PING_BURST: u32 = 64;
/// With glibc's defaults, each unresponsive name server adds 5 s to a lookup.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(20);
/// In a saturated cluster most nodes miss a ping now and then, and a search for each would add to the load.
const MAX_SEARCH_COUNT: usize = 3;
/// The responses of more scans could delay a ping on their connection past its timeout.
const MAX_SCANS_BEFORE_PING: usize = 2;
const CHANNEL_COUNT: usize = Channel::Bulk as usize + 1;

/// The part of a pool that its background tasks use. They hold it weakly while they wait.
pub(crate) struct Peers {
    pub credentials: Arc<Credentials>,
    pub runtime: Handle,
    pub congestion: Arc<Congestion>,
    by_id: RwLock<HashMap<NodeId, Arc<Peer>>>,
    /// Notified when a connection fails to a node whose last one worked.
    pub new_failure: Notify,
    /// Limits the searches for a forwarder.
    pub search_permits: Arc<Semaphore>,
    pub poll_schedule: Mutex<PollSchedule>,
    down_peer_reconnect_budget: RateBudget,
    ping_connection_budget: RateBudget,
    pub late_call_ping_budget: RateBudget,
    pub ping_durations: Arc<PingDurations>,
    pub consensus_failure_handler: OnceLock<Box<dyn Fn(NodeId) + Send + Sync>>,
}

pub(crate) struct Peer {
    pub entry: NodeEntry,
    /// What `entry.address` resolved to. It is locked during a lookup, and cleared when a connection cannot be opened.
    addresses: tokio::sync::Mutex<Option<Arc<[SocketAddr]>>>,
    /// Set when a connection fails, and cleared when one is established. It has the time of the first failure.
    pub failed_channel: Mutex<Option<(Channel, Instant)>>,
    /// The least time from the failure of a connection to the next one. It is zero unless the latest has timed out.
    min_reconnect_delay: Mutex<Duration>,
    pub probe: Probe,
    pub route: Mutex<Route>,
    /// Whether a user of the pool has needed the node since its route was last checked. A check makes other nodes
    /// ping this one, so if their failures started checks too, those of a dead node would never end.
    pub is_needed: AtomicBool,
    /// Indexed by channel.
    connections: [ConnectionSlot; CHANNEL_COUNT],
}

/// The latest connection, with the task that runs it.
type ConnectionSlot = Mutex<Option<(Arc<Connection>, AbortHandle)>>;

impl Peer {
    fn new(entry: NodeEntry) -> Arc<Self> {
        Arc::new(Self {
            entry,
            addresses: Default::default(),
            failed_channel: Mutex::default(),
            min_reconnect_delay: Mutex::default(),
            probe: Probe::default(),
            route: Mutex::default(),
            is_needed: AtomicBool::new(false),
            connections: Default::default(),
        })
    }

    pub async fn resolve_address(&self) -> Result<Arc<[SocketAddr]>> {
        let look_up = async {
            let mut cached = self.addresses.lock().await;
            if let Some(addresses) = &*cached {
                return Ok(Arc::clone(addresses));
            }
            let addresses = tokio::net::lookup_host(&self.entry.address).await.map_err(Error::unavailable)?;
            Ok(Arc::clone(cached.insert(addresses.collect())))
        };
        let result = tokio::time::timeout(RESOLUTION_TIMEOUT, look_up).await;
        result.map_err(|_| {
            Error::unavailable(format!("the name was not resolved within {RESOLUTION_TIMEOUT:?}"))
        })?
    }

    pub fn has_failed(&self) -> bool {
        self.failed_channel.lock().is_some() || self.probe.is_unresponsive()
    }

    fn clear_failure(&self) {
        *self.failed_channel.lock() = None;
        *self.min_reconnect_delay.lock() = Duration::ZERO;
    }

    /// Returns the connection in `slot`, unless it failed at least `delay` ago and no timeout demands a longer pause.
    fn find_connection<'a>(
        &self,
        slot: &'a Option<(Arc<Connection>, AbortHandle)>,
        delay: Duration,
    ) -> Option<&'a Arc<Connection>> {
        let (connection, _) = slot.as_ref()?;
        let is_recent =
            |time: tokio::time::Instant| time.elapsed() < delay.max(*self.min_reconnect_delay.lock());
        connection.get_failure_time().is_none_or(is_recent).then_some(connection)
    }

    pub fn has_connection(&self, channel: Channel) -> bool {
        self.connections[channel as usize].lock().is_some()
    }

    /// A handshake costs more than many pings, so a ping shares the connection of a few scans if there is no other.
    fn choose_ping_channel(&self, connection_budget: &RateBudget) -> Channel {
        let scan_count = (self.connections[Channel::Scan as usize].lock().as_ref())
            .map(|(connection, _)| connection.count_running_calls());
        let shares_connection = !self.has_connection(Channel::Small)
            && scan_count.is_some_and(|count| {
                count <= MAX_SCANS_BEFORE_PING || !connection_budget.try_spend(Instant::now())
            });
        if shares_connection { Channel::Scan } else { Channel::Small }
    }

    /// Counts the responses and heartbeats on the open connections.
    pub fn count_responses(&self) -> u64 {
        let count = |slot: &ConnectionSlot| slot.lock().as_ref().map_or(0, |(it, _)| it.get_response_count());
        self.connections.iter().map(count).sum()
    }

    pub fn get_forwarder(&self) -> Option<Arc<Peer>> {
        self.route.lock().forwarder.clone()
    }

    /// Fails the calls in flight, so that their retries use the current route.
    pub fn reset_connections(&self) {
        self.close_connections(&format!("the route to node {} has changed", self.entry.name));
        self.clear_failure();
    }

    fn close_connections(&self, cause: &str) {
        for (connection, task) in self.connections.iter().filter_map(|slot| slot.lock().take()) {
            task.abort();
            // This ends a ping in flight.
            connection.close(Error::unavailable(cause));
        }
    }
}

impl Peers {
    pub fn new(credentials: Credentials, nodes: &[NodeEntry]) -> Arc<Self> {
        let congestion = Congestion::for_current_runtime();
        Arc::new(Self {
            credentials: Arc::new(credentials),
            runtime: Handle::current(),
            by_id: RwLock::new(nodes.iter().map(|entry| (entry.id, Peer::new(entry.clone()))).collect()),
            new_failure: Notify::new(),
            search_permits: Arc::new(Semaphore::new(MAX_SEARCH_COUNT)),
            poll_schedule: Mutex::default(),
            down_peer_reconnect_budget: RateBudget::new(DOWN_PEER_RECONNECT_INTERVAL, 1),
            ping_connection_budget: RateBudget::new(PING_CONNECTION_INTERVAL, MAX_PING_CONNECTION_BURST),
            late_call_ping_budget: RateBudget::new(LATE_CALL_PING_INTERVAL, MAX_LATE_CALL_PING_BURST),
            ping_durations: Arc::new(PingDurations::new(Arc::clone(&congestion))),
            congestion,
            consensus_failure_handler: OnceLock::new(),
        })
    }

    pub fn find_peer(&self, node: NodeId) -> Option<Arc<Peer>> {
        self.by_id.read().get(&node).cloned()
    }

    /// Like [`Self::find_peer`], for a caller that needs a working route to the node.
    pub fn find_needed_peer(&self, node: NodeId) -> Option<Arc<Peer>> {
        let peer = self.find_peer(node)?;
        if !peer.is_needed.load(Ordering::Relaxed) {
            peer.is_needed.store(true, Ordering::Relaxed);
        }
        Some(peer)
    }

    /// Returns whether a connection has failed or a ping is overdue, and in the first case reconnects.
    pub fn is_suspected(self: &Arc<Self>, peer: &Arc<Peer>) -> bool {
        let Some((channel, failure_time)) = *peer.failed_channel.lock() else {
            return peer.probe.is_unresponsive();
        };
        // Only a new connection ends the suspicion, and the other channels may be open: after a power loss, an idle
        // connection fails long after they have been reopened.
        let max_delay =
            if self.credentials.is_client() { MAX_CLIENT_RECONNECT_DELAY } else { MAX_NODE_RECONNECT_DELAY };
        let delay = (failure_time.elapsed() / OUTAGE_DIVISOR).clamp(RECONNECT_DELAY, max_delay);
        let is_due = peer.find_connection(&peer.connections[channel as usize].lock(), delay).is_none();
        let is_paced = || self.credentials.is_client() && peer.route.lock().is_down;
        if is_due && (!is_paced() || self.down_peer_reconnect_budget.try_spend(Instant::now())) {
            self.reconnect_after(peer, channel, delay);
        }
        true
    }

    pub fn count_peers(&self) -> usize {
        self.by_id.read().len()
    }

    pub fn list_peers(&self) -> Vec<Arc<Peer>> {
        self.by_id.read().values().cloned().collect()
    }

    /// Adds a node, or changes its address. Connections to the old address end when that process does.
    pub fn set_peer(&self, entry: NodeEntry) {
        if self.find_peer(entry.id).is_none_or(|peer| peer.entry != entry) {
            self.by_id.write().insert(entry.id, Peer::new(entry));
        }
    }

    /// Pings `node` in the background, unless that was just done. Returns `None` if the node is unknown.
    pub fn probe_node(self: &Arc<Self>, node: NodeId) -> Option<Arc<Peer>> {
        let peer = self.find_peer(node)?;
        if peer.probe.claim_ping() {
            let connection =
                self.get_connection(&peer, peer.choose_ping_channel(&self.ping_connection_budget));
            let peer = Arc::clone(&peer);
            let peers = Arc::downgrade(self);
            let durations = Arc::clone(&self.ping_durations);
            self.runtime.spawn(async move {
                let check_route = || drop(peers.upgrade().inspect(|peers| peers.request_route_check(&peer)));
                peer.send_ping(connection, &durations, check_route).await;
                if !peer.has_failed() {
                    peer.route.lock().is_down = false;
                }
            });
        }
        Some(peer)
    }

    pub fn get_connection(self: &Arc<Self>, peer: &Arc<Peer>, channel: Channel) -> Arc<Connection> {
        self.reconnect_after(peer, channel, RECONNECT_DELAY)
    }

    /// Returns the latest connection, or a new one if that failed at least `delay` ago.
    fn reconnect_after(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        channel: Channel,
        delay: Duration,
    ) -> Arc<Connection> {
        let mut slot = peer.connections[channel as usize].lock();
        if let Some(connection) = peer.find_connection(&slot, delay) {
            return Arc::clone(connection);
        }
        let is_measured = channel == Channel::Scan && self.credentials.is_client();
        let connection = Arc::new(Connection::new(is_measured.then(|| Arc::clone(&self.congestion))));
        let credentials = Arc::clone(&self.credentials);
        let task = run_connection(
            Arc::clone(&connection),
            Arc::downgrade(self),
            Arc::clone(peer),
            channel,
            credentials,
        );
        *slot = Some((Arc::clone(&connection), self.runtime.spawn(task).abort_handle()));
        connection
    }
}

/// Returns the longest pause after a connection that has timed out.
fn compute_timeout_delay(outage_duration: Duration, node_count: usize) -> Duration {
    (outage_duration / 2).min(TIMEOUT_DELAY_PER_NODE * node_count.saturating_sub(UNDELAYED_NODE_COUNT) as u32)
}

async fn run_connection(
    connection: Arc<Connection>,
    peers: Weak<Peers>,
    peer: Arc<Peer>,
    channel: Channel,
    credentials: Arc<Credentials>,
) {
    let NodeEntry { id, name, address, .. } = &peer.entry;
    let forwarder = peer.get_forwarder();
    let first_hop = forwarder.as_ref().unwrap_or(&peer);
    // A slow name server says nothing about the node, so the lookup precedes the connection's timeout.
    let resolution = first_hop.resolve_address().await;
    let start_time = Instant::now();
    let is_established = AtomicBool::new(false);
    let connect = async {
        resolution?;
        let stream =
            open_stream(&peer, forwarder.as_deref(), &credentials, channel == Channel::SingleScan).await?;
        is_established.store(true, Ordering::Relaxed);
        peer.clear_failure();
        peer.route.lock().is_down = false;
        Ok(stream)
    };
    let probe_peer = || drop(peers.upgrade().map(|peers| peers.probe_node(*id)));
    // Callers get the connection only under the slot's lock, and hold it until their frame is queued.
    let try_retire = || {
        let mut slot = peer.connections[channel as usize].lock();
        Arc::strong_count(&connection) <= 2 && !connection.is_waiting() && slot.take().is_some()
    };
    let get_timeout_factor = || peers.upgrade().map_or(1, |peers| peers.ping_durations.get_timeout_factor());
    let Some(cause) = connection.run(connect, probe_peer, try_retire, get_timeout_factor).await else {
        return;
    };
    if !is_established.into_inner()
        && let Ok(mut addresses) = first_hop.addresses.try_lock()
    {
        *addresses = None;
    }
    let has_timed_out = start_time.elapsed() >= MIN_TIMED_OUT_DURATION;
    let node_count = peers.upgrade().filter(|_| has_timed_out).map_or(0, |peers| peers.count_peers());
    let is_new_failure = {
        // After a change of the route, the failure says nothing about the new one.
        let slot = peer.connections[channel as usize].lock();
        if !slot.as_ref().is_some_and(|(current, _)| Arc::ptr_eq(current, &connection)) {
            return;
        }
        let mut failed_channel = peer.failed_channel.lock();
        let failure_time = failed_channel.map_or_else(Instant::now, |(_, time)| time);
        // The jitter spreads the processes, which have all seen the node fail at once.
        *peer.min_reconnect_delay.lock() =
            compute_timeout_delay(failure_time.elapsed(), node_count).mul_f64(rand::random_range(0.5..1.0));
        failed_channel.replace((channel, failure_time)).is_none()
    };
    connection.close(cause.with_context(format_args!("node {name} at {address}")));
    let Some(peers) = peers.upgrade() else { return };
    if is_new_failure {
        peers.new_failure.notify_waiters();
    }
    peers.request_route_check(&peer);
    if let Some(handler) = peers.consensus_failure_handler.get().filter(|_| channel == Channel::Consensus) {
        handler(*id);
    }
}

impl Drop for Peers {
    fn drop(&mut self) {
        for peer in self.by_id.get_mut().values() {
            peer.route.lock().forwarder = None;
            peer.close_connections("the connection pool was dropped");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lasting_reconnects_of_all_nodes_to_a_saturated_one_do_not_grow_with_the_cluster() {
        let outage_duration = Duration::from_secs(60);
        for node_count in [3, 32, 120, 460, 1000] {
            assert_eq!(compute_timeout_delay(Duration::ZERO, node_count), Duration::ZERO);
            let interval = MIN_TIMED_OUT_DURATION + compute_timeout_delay(outage_duration, node_count);
            let rate = node_count as f64 / interval.as_secs_f64();
            assert!(rate < 40.0, "{rate} connections a second from {node_count} nodes");
        }
        assert_eq!(compute_timeout_delay(outage_duration, UNDELAYED_NODE_COUNT), Duration::ZERO);
    }
}
