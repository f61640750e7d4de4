//! Tells a paused or partitioned node from a busy one, long before its connections time out.
//!
//! A busy node answers a ping at once. One that does not is suspected until it does, by every user of the pool.
//!
//! If most pings or responses are slow, the cause is this process or its network, and all its timeouts grow. Otherwise it would
//! replace working connections, and the handshakes would keep it behind.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use restow_types::{Error, NodeId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::messages::node::Ping;
use crate::peers::Peer;
use crate::transport::Connection;
use crate::{Congestion, ConnectionPool};

/// A call that takes this long is followed by a ping, and an answer to one stands for this long.
const PING_DELAY: Duration = Duration::from_millis(150);
/// The timeout of a ping is counted in ticks, so a backlog in this process does not count as unresponsiveness of the
/// node.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const TIMEOUT_TICK_COUNT: u32 = 5;
/// The timeout of a ping is about this many times the median of the recent ones.
const MEDIAN_DURATION_FACTOR: u32 = 4;
const MAX_TIMEOUT_FACTOR: u32 = 4;
const DURATION_VALIDITY: Duration = Duration::from_secs(5);
/// One or two nodes that were paused say nothing about this process.
const MIN_DURATION_COUNT: usize = 3;
const MAX_DURATION_COUNT: usize = 15;

/// The duration and the end of the latest answered ping of each of a few nodes, the oldest first.
pub(crate) struct PingDurations {
    pings: Mutex<Vec<(NodeId, Duration, Instant)>>,
    congestion: Arc<Congestion>,
}

impl PingDurations {
    pub fn new(congestion: Arc<Congestion>) -> Self {
        Self { pings: Mutex::default(), congestion }
    }

    fn record_duration(&self, node: NodeId, duration: Duration) {
        let mut pings = self.pings.lock();
        pings.retain(|ping| ping.0 != node);
        if pings.len() == MAX_DURATION_COUNT {
            pings.remove(0);
        }
        pings.push((node, duration, Instant::now()));
    }

    /// Returns by how much this process extends its timeouts of pings and connections.
    pub fn get_timeout_factor(&self) -> u32 {
        if self.congestion.is_congested() {
            return MAX_TIMEOUT_FACTOR;
        }
        let mut pings = self.pings.lock();
        pings.retain(|ping| ping.2.elapsed() < DURATION_VALIDITY);
        if pings.len() < MIN_DURATION_COUNT {
            return 1;
        }
        let mut durations = Vec::from_iter(pings.iter().map(|ping| ping.1));
        durations.sort_unstable();
        let timeout = durations[(durations.len() - 1) / 2] * MEDIAN_DURATION_FACTOR;
        (timeout.div_duration_f64(TICK_INTERVAL * TIMEOUT_TICK_COUNT) as u32).clamp(1, MAX_TIMEOUT_FACTOR)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeState {
    /// With the end of the last ping.
    Idle(Option<Instant>),
    Running,
    Unresponsive,
}

impl ProbeState {
    fn is_ping_due(self) -> bool {
        matches!(self, Self::Idle(time) if time.is_none_or(|time| time.elapsed() >= PING_DELAY))
    }
}

/// At most one ping is in flight per node.
pub(crate) struct Probe(watch::Sender<ProbeState>);

impl Default for Probe {
    fn default() -> Self {
        Self(watch::Sender::new(ProbeState::Idle(None)))
    }
}

impl Probe {
    pub fn is_unresponsive(&self) -> bool {
        *self.0.borrow() == ProbeState::Unresponsive
    }

    /// Returns whether a ping is due, in which case the caller must run [`Peer::send_ping`].
    pub fn claim_ping(&self) -> bool {
        self.0.send_if_modified(|state| {
            let is_due = state.is_ping_due();
            if is_due {
                *state = ProbeState::Running;
            }
            is_due
        })
    }

    /// Waits until no ping is in flight or it is overdue, and returns `false` in the second case.
    pub async fn wait_for_answer(&self) -> bool {
        let mut states = self.0.subscribe();
        states
            .wait_for(|state| *state != ProbeState::Running)
            .await
            .is_ok_and(|it| *it != ProbeState::Unresponsive)
    }
}

impl Peer {
    /// A failure of `connection` ends the probe's state too, since the pool then suspects the node for that.
    pub async fn send_ping(
        &self,
        connection: Arc<Connection>,
        durations: &PingDurations,
        on_unresponsive: impl FnOnce(),
    ) {
        let start_time = Instant::now();
        let ping = async {
            connection.wait_until_established().await?;
            connection.call(&Ping, Bytes::new()).await
        };
        let report_unresponsive = async {
            let mut response_count = connection.get_response_count();
            let mut tick_count = 0;
            while tick_count < TIMEOUT_TICK_COUNT
                || tick_count < TIMEOUT_TICK_COUNT * durations.get_timeout_factor()
            {
                sleep(TICK_INTERVAL).await;
                // The ping's response may be queued behind others.
                let earlier_count = std::mem::replace(&mut response_count, connection.get_response_count());
                tick_count = if response_count > earlier_count { 0 } else { tick_count + 1 };
            }
            self.probe.0.send_replace(ProbeState::Unresponsive);
            on_unresponsive();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = ping => if result.is_ok() {
                durations.record_duration(self.entry.id, start_time.elapsed());
            },
            () = report_unresponsive => {}
        }
        self.probe.0.send_replace(ProbeState::Idle(Some(Instant::now())));
    }
}

impl ConnectionPool {
    /// Completes once `node` has missed a ping. Run it beside a call, which the node is expected to queue for
    /// `queue_delay`. The interval between pings grows with the time waited.
    pub async fn wait_until_unresponsive(&self, node: NodeId, queue_delay: Duration) -> Error {
        self.wait_for_missed_ping(node, queue_delay, true).await
    }

    /// Without `sends_pings`, it waits for a ping that a hedge or a missing heartbeat has caused.
    pub(crate) async fn wait_for_missed_ping(
        &self,
        node: NodeId,
        queue_delay: Duration,
        sends_pings: bool,
    ) -> Error {
        let start_time = Instant::now();
        loop {
            let count_responses = || self.peers.find_peer(node).map(|peer| peer.count_responses());
            let response_count = count_responses();
            sleep(PING_DELAY.max(queue_delay).max(start_time.elapsed())).await;
            // Any response or heartbeat shows as much as that to a ping.
            if count_responses() > response_count {
                continue;
            }
            let has_recent_ping =
                self.peers.find_peer(node).is_some_and(|peer| !peer.probe.0.borrow().is_ping_due());
            let sends_ping = sends_pings
                && !has_recent_ping
                && self.peers.late_call_ping_budget.try_spend(Instant::now().into_std());
            let peer = if sends_ping { self.peers.probe_node(node) } else { self.peers.find_peer(node) };
            let Some(peer) = peer else { continue };
            if !peer.probe.wait_for_answer().await {
                let name = self.get_node_name(node);
                let timeout = TICK_INTERVAL * TIMEOUT_TICK_COUNT;
                return Error::unavailable(format!("node {name} did not answer a ping within {timeout:?}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timeouts_grow_only_while_the_pings_of_most_nodes_are_slow() {
        let durations = PingDurations::new(Congestion::for_current_runtime());
        let record_pings = |ids: &[u32], milliseconds| {
            ids.iter()
                .for_each(|id| durations.record_duration(NodeId(*id), Duration::from_millis(milliseconds)));
            durations.get_timeout_factor()
        };
        assert_eq!(record_pings(&[1, 2, 1, 2], 1500), 1, "two paused nodes");
        assert_eq!(record_pings(&[3, 4, 5], 1), 1);
        assert_eq!(record_pings(&[3, 4, 5], 130), 2);
        assert_eq!(record_pings(&[3], 1500), MAX_TIMEOUT_FACTOR);
        durations.pings.lock().iter_mut().for_each(|ping| ping.2 -= DURATION_VALIDITY);
        assert_eq!(durations.get_timeout_factor(), 1);
    }
}
