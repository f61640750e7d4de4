//! Routes the connections to a node through a third one while only the direct link is cut.
//!
//! Every call and every consensus message uses the route, so no layer above has to handle a partial partition.
//! The route changes only if a handshake through another node succeeds while neither a new direct connection nor
//! any open one gets an answer. A dead, paused or overloaded peer therefore keeps its direct route.
//!
//! A peer that no other node reaches either is down. It gets no further search until a node reports it as reachable,
//! and one request asks that for all such peers. So a lost rack costs a process what one lost node does.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use restow_types::{NodeId, Result};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::messages::node::{CheckLinks, LinkFault, ListReachablePeers, Ping, ProbePeer};
use crate::peers::{Peer, Peers};
use crate::transport::open_stream;
use crate::{Backoff, Channel, ConnectionPool, Router};

/// The route to one peer is checked at most this often, also while it is forwarded.
const CHECK_INTERVAL: Duration = Duration::from_millis(700);
/// Each check costs the peer a handshake, and every process checks a saturated one. So the interval of consecutive checks
/// grows, by one [`CHECK_INTERVAL`] for this many nodes at most.
const NODES_PER_CHECK_INTERVAL: usize = 32;
const MAX_CHECK_INTERVAL_FACTOR: usize = 16;
/// Between the requests about the peers that are down. It starts again when another peer goes down.
const POLL_BACKOFF: Backoff = Backoff::new(CHECK_INTERVAL, Duration::from_secs(8));
/// A client searches for a forwarder only if a ping stays overdue this long. A search costs up to four handshakes, and
/// in a load spike hundreds of clients have late pings.
const CLIENT_SEARCH_DELAY: Duration = Duration::from_millis(400);
const FORWARDER_CANDIDATE_COUNT: usize = 3;
const FORWARDER_SEARCH_TIMEOUT: Duration = Duration::from_millis(700);
/// A direct handshake gets this long, plus the next constant times as long as the forwarder's answer took.
const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(400);
const HANDSHAKE_TIMEOUT_FACTOR: u32 = 4;
/// A connection that takes longer would fail anyway.
const FORWARDED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// `CheckLinks` reports a peer that has answered no ping for this long.
const LINK_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CHECKED_LINK_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Route {
    pub forwarder: Option<Arc<Peer>>,
    /// Whether the last search found no node that reaches the peer, and the peer has not answered since.
    pub is_down: bool,
    is_task_running: bool,
    is_check_requested: bool,
    is_check_running: bool,
}

/// When a process may next ask about its peers that are down.
pub(crate) struct PollSchedule {
    next_time: Instant,
    backoff: Backoff,
}

impl Default for PollSchedule {
    fn default() -> Self {
        Self { next_time: Instant::now(), backoff: POLL_BACKOFF }
    }
}

impl PollSchedule {
    fn claim_poll(&mut self) -> bool {
        let is_due = Instant::now() >= self.next_time;
        if is_due {
            self.next_time = Instant::now() + self.backoff.take_delay();
        }
        is_due
    }
}

impl Peers {
    /// Checks the route to `peer` in the background, after a connection has failed or a ping is overdue.
    pub fn request_route_check(self: &Arc<Self>, peer: &Arc<Peer>) {
        if !peer.is_needed.load(Ordering::Relaxed) || self.credentials.is_node(peer.entry.id) {
            return;
        }
        let mut route = peer.route.lock();
        route.is_check_requested = true;
        if !std::mem::replace(&mut route.is_task_running, true) {
            self.runtime.spawn(maintain_route(Arc::downgrade(self), Arc::clone(peer)));
        }
    }

    async fn check_route(self: &Arc<Self>, peer: &Arc<Peer>) {
        peer.is_needed.store(false, Ordering::Relaxed);
        if peer.route.lock().is_down {
            self.poll_down_peers().await;
            if peer.route.lock().is_down {
                return;
            }
        }
        let start_time = Instant::now();
        let response_count = peer.count_responses();
        let current = peer.get_forwarder();
        let mut forwarder = match &current {
            Some(current) if !peer.has_failed() => Some(Arc::clone(current)),
            _ => timeout(FORWARDER_SEARCH_TIMEOUT, self.find_forwarder(peer)).await.ok().flatten(),
        };
        if forwarder.is_none() && peer.has_failed() {
            peer.route.lock().is_down = true;
            *self.poll_schedule.lock() = PollSchedule::default();
        }
        if let Some(candidate) = &forwarder {
            let confirm_timeout = async {
                let min_timeout = MIN_HANDSHAKE_TIMEOUT * self.ping_durations.get_timeout_factor();
                sleep(min_timeout + start_time.elapsed() * HANDSHAKE_TIMEOUT_FACTOR).await;
                if current.is_some() {
                    return true;
                }
                let has_no_answer = || {
                    peer.failed_channel.lock().is_some()
                        || peer.probe.is_unresponsive() && peer.count_responses() == response_count
                };
                has_no_answer()
                    && self.is_forwarded_handshake_faster(candidate, peer).await
                    && has_no_answer()
            };
            let is_link_cut = tokio::select! {
                biased;
                result = open_stream(peer, None, &self.credentials, false) => result.is_err(),
                is_confirmed = confirm_timeout => {
                    // The responses may have been the last ones, and an overdue ping is reported only once.
                    peer.route.lock().is_check_requested |= !is_confirmed && peer.probe.is_unresponsive();
                    is_confirmed
                }
            };
            forwarder = forwarder.filter(|_| is_link_cut);
        }
        let get_id = |forwarder: &Option<Arc<Peer>>| forwarder.as_ref().map(|it| it.entry.id);
        if get_id(&forwarder) == get_id(&current) {
            return;
        }
        let name = &peer.entry.name;
        match &forwarder {
            Some(forwarder) => {
                tracing::warn!("the link to node {name} is cut; using node {}", forwarder.entry.name)
            }
            None => tracing::info!("using the direct link to node {name} again"),
        }
        peer.route.lock().forwarder = forwarder;
        peer.reset_connections();
    }

    /// Runs beside a direct handshake that is late. A saturated peer answers a ping long before it completes a
    /// handshake, so only another handshake shows that the link is the cause.
    async fn is_forwarded_handshake_faster(&self, candidate: &Peer, peer: &Peer) -> bool {
        let start_time = Instant::now();
        let handshake = open_stream(peer, Some(candidate), &self.credentials, false);
        if !matches!(timeout(FORWARDED_HANDSHAKE_TIMEOUT, handshake).await, Ok(Ok(_))) {
            return false;
        }
        // A saturated peer answers some connections much later than others.
        sleep(start_time.elapsed() * HANDSHAKE_TIMEOUT_FACTOR).await;
        true
    }

    /// Returns whether `candidate` reaches `peer`.
    async fn ask_forwarder(self: &Arc<Self>, candidate: &Arc<Peer>, peer: &Peer) -> bool {
        let connection = self.get_connection(candidate, Channel::Small);
        let request = ProbePeer { node: peer.entry.id };
        connection.wait_until_established().await.is_ok()
            && matches!(connection.call(&request, Bytes::new()).await, Ok((true, _)))
    }

    /// Asks one node about all peers that are down, unless that was done lately. Those that it may reach are down no longer.
    async fn poll_down_peers(self: &Arc<Self>) {
        if !self.poll_schedule.lock().claim_poll() {
            return;
        }
        let mut peers = self.list_peers();
        peers.retain(|peer| peer.route.lock().is_down);
        let request = ListReachablePeers { nodes: peers.iter().map(|peer| peer.entry.id).collect() };
        let Some(witness) = self.list_candidates(&request.nodes).into_iter().next() else { return };
        let connection = self.get_connection(&witness, Channel::Small);
        let call = async {
            connection.wait_until_established().await?;
            connection.call(&request, Bytes::new()).await
        };
        if let Ok(Ok((reachable, _))) = timeout(FORWARDER_SEARCH_TIMEOUT, call).await {
            peers.retain(|peer| reachable.contains(&peer.entry.id));
            peers.iter().for_each(|peer| peer.route.lock().is_down = false);
        }
    }

    /// Lists the nodes to ask about `targets`, the best first. Those with an open connection cost no handshake.
    fn list_candidates(&self, targets: &[NodeId]) -> Vec<Arc<Peer>> {
        let mut candidates = self.list_peers();
        candidates.retain(|other| !targets.contains(&other.entry.id) && other.get_forwarder().is_none());
        candidates.sort_by_cached_key(|other| {
            (other.has_failed(), !other.has_connection(Channel::Small), rand::random::<u32>())
        });
        candidates
    }

    /// Returns the first of a few nodes that reaches `peer`.
    async fn find_forwarder(self: &Arc<Self>, peer: &Peer) -> Option<Arc<Peer>> {
        let candidates = self.list_candidates(&[peer.entry.id]);
        let ask_candidate =
            async |candidate: Arc<Peer>| self.ask_forwarder(&candidate, peer).await.then_some(candidate);
        let mut answers: FuturesUnordered<_> =
            candidates.into_iter().take(FORWARDER_CANDIDATE_COUNT).map(ask_candidate).collect();
        loop {
            if let Some(forwarder) = answers.next().await? {
                return Some(forwarder);
            }
        }
    }
}

/// Returns the time to the next check of a route, after `check_count` consecutive ones.
fn compute_check_interval(check_count: u32, node_count: usize) -> Duration {
    let max_factor = (node_count / NODES_PER_CHECK_INTERVAL).clamp(1, MAX_CHECK_INTERVAL_FACTOR) as u32;
    CHECK_INTERVAL * 2u32.saturating_pow(check_count).min(max_factor)
}

/// Runs while the route is forwarded or checks are requested, and holds the pool only during a check.
async fn maintain_route(peers: Weak<Peers>, peer: Arc<Peer>) {
    let read_settings =
        |peers: Arc<Peers>| (Arc::clone(&peers.search_permits), peers.credentials.is_client());
    let Some((search_permits, is_client)) = peers.upgrade().map(read_settings) else { return };
    let mut check_count = 0;
    loop {
        {
            let mut route = peer.route.lock();
            if !std::mem::take(&mut route.is_check_requested) && route.forwarder.is_none() {
                route.is_task_running = false;
                return;
            }
            route.is_check_running = true;
        }
        let is_direct = peer.get_forwarder().is_none();
        if is_direct && is_client && peer.failed_channel.lock().is_none() {
            sleep(CLIENT_SEARCH_DELAY).await;
            if !peer.has_failed() {
                peer.route.lock().is_check_running = false;
                continue;
            }
        }
        let _permit = match is_direct.then(|| search_permits.try_acquire()) {
            Some(Err(_)) => {
                let permit = search_permits.acquire().await;
                if !peer.has_failed() {
                    peer.route.lock().is_check_running = false;
                    continue;
                }
                permit.ok()
            }
            permit => permit.and_then(Result::ok),
        };
        let is_listed =
            |peers: &Arc<Peers>| peers.find_peer(peer.entry.id).is_some_and(|it| Arc::ptr_eq(&it, &peer));
        let Some(peers) = peers.upgrade().filter(is_listed) else { return };
        let interval = compute_check_interval(check_count, peers.count_peers());
        let next_check_time =
            Instant::now() + interval.max(CHECK_INTERVAL * peers.ping_durations.get_timeout_factor());
        peers.check_route(&peer).await;
        // A peer that is down gets no handshake.
        check_count = if peer.route.lock().is_down { 0 } else { check_count.saturating_add(1) };
        peer.route.lock().is_check_running = false;
        drop(peers);
        sleep_until(next_check_time).await;
    }
}

impl ConnectionPool {
    /// Makes the node that serves `router` answer pings, and forward connections for other nodes and for clients.
    pub fn register_forwarding(self: &Arc<Self>, router: &mut Router) {
        router.forwarding_pool = Some(Arc::clone(self));
        router.register(self, async |_, _: Ping| Result::<()>::Ok(()));
        router.register(self, async |pool: Arc<Self>, request: ProbePeer| {
            Result::<_>::Ok(pool.is_directly_reachable(request.node).await)
        });
        router.register(self, async |pool: Arc<Self>, ListReachablePeers { mut nodes }| {
            nodes.retain(|node| {
                pool.peers.probe_node(*node).is_some_and(|peer| !pool.peers.is_suspected(&peer))
            });
            Result::<_>::Ok(nodes)
        });
        router.register(self, async |pool: Arc<Self>, request: CheckLinks| {
            Result::<_>::Ok(pool.check_links(&request.nodes).await)
        });
    }

    /// Returns the links to `nodes` that are cut. It pings the first 16, and knows the others from their use.
    pub async fn check_links(&self, nodes: &[NodeId]) -> Vec<LinkFault> {
        let (pinged_nodes, other_nodes) = nodes.split_at(nodes.len().min(MAX_CHECKED_LINK_COUNT));
        let check_link = async |node: &NodeId| {
            self.peers.find_needed_peer(*node);
            let deadline = Instant::now() + LINK_CHECK_TIMEOUT;
            while !self.is_directly_reachable(*node).await {
                let forwarder = self.get_forwarder(*node);
                if forwarder.is_some() || Instant::now() >= deadline {
                    return Some(LinkFault { node: *node, forwarder });
                }
                sleep(LINK_CHECK_INTERVAL).await;
            }
            None
        };
        let known_faults = other_nodes
            .iter()
            .filter_map(|node| Some(LinkFault { node: *node, forwarder: Some(self.get_forwarder(*node)?) }));
        join_all(pinged_nodes.iter().map(check_link))
            .await
            .into_iter()
            .flatten()
            .chain(known_faults)
            .collect()
    }

    /// Like [`Self::get_forwarder`], after the check of the route that a failed call to `node` has started.
    pub async fn wait_for_forwarder(&self, node: NodeId) -> Option<NodeId> {
        let peer = self.peers.find_peer(node)?;
        let is_undecided = || {
            let route = peer.route.lock();
            route.forwarder.is_none() && (route.is_check_requested || route.is_check_running)
        };
        let deadline = Instant::now() + FORWARDER_SEARCH_TIMEOUT + MIN_HANDSHAKE_TIMEOUT;
        while is_undecided() && Instant::now() < deadline {
            sleep(LINK_CHECK_INTERVAL).await;
        }
        self.get_forwarder(node)
    }

    /// Returns the node through which this process reaches `node`, if the direct link is cut.
    pub fn get_forwarder(&self, node: NodeId) -> Option<NodeId> {
        Some(self.peers.find_peer(node)?.get_forwarder()?.entry.id)
    }

    async fn is_directly_reachable(&self, node: NodeId) -> bool {
        let Some(peer) = self.peers.probe_node(node) else { return false };
        peer.probe.wait_for_answer().await
            && !self.peers.is_suspected(&peer)
            && peer.get_forwarder().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lasting_checks_of_one_node_by_all_others_do_not_grow_with_the_cluster() {
        for node_count in [3, 63, 120, 460] {
            assert_eq!(compute_check_interval(0, node_count), CHECK_INTERVAL);
            let rate = node_count as f64 / compute_check_interval(100, node_count).as_secs_f64();
            assert!(rate < 100.0, "{rate} handshakes a second from {node_count} nodes");
        }
        assert_eq!(compute_check_interval(100, 12), CHECK_INTERVAL);
    }
}
