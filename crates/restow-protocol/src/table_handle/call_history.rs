//! What one reader has learned from its version reads about a set of equivalent nodes. It affects latency only.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use restow_types::NodeId;

use crate::ConnectionPool;

/// A call is hedged after this many times the mean duration of a read.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Each read moves the mean duration by this fraction of its difference, and each call its node's latency.
const MEAN_DIVISOR: u32 = 8;
const LATENCY_DIVISOR: u32 = 16;
/// A latency counts half at this age, so that a node that was avoided is tried again.
const LATENCY_HALF_VALUE_AGE: Duration = Duration::from_secs(2);
/// A node that was late or has failed is the last choice for this long.
const PENALTY_PERIOD: Duration = Duration::from_millis(200);

/// A node whose call takes this long is queueing its calls. It counts as slow for this many times that duration.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(50);
const SLOW_PERIOD_FACTOR: u32 = 30;

/// How a reader chooses the nodes that it asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Preference {
    /// A client stays with one node until that is late, and so needs few connections.
    Sticky,
    /// A node asks those that have answered soonest, and that owe it no response.
    LowLatency,
}

pub(super) struct CallHistory {
    pub preference: Preference,
    state: Mutex<HistoryState>,
}

#[derive(Default)]
struct HistoryState {
    nodes: HashMap<NodeId, NodeHistory>,
    mean_duration: Duration,
}

#[derive(Clone, Copy, Default)]
struct NodeHistory {
    penalty_end: Option<Instant>,
    /// The smoothed duration of its calls, and the end of the latest.
    latency: Option<(Duration, Instant)>,
    running_count: u32,
    last_duration: Duration,
    /// Since when it has had running calls and has answered none.
    waiting_time: Option<Instant>,
}

impl NodeHistory {
    fn decay_latency(&self, now: Instant) -> Option<Duration> {
        let (latency, time) = self.latency?;
        Some(latency.div_f64(1.0 + (now - time).div_duration_f64(LATENCY_HALF_VALUE_AGE)))
    }

    /// A stalled node accumulates running calls, long before its latency shows the stall.
    fn estimate_cost(&self, now: Instant, default_latency: Duration) -> Duration {
        self.decay_latency(now).unwrap_or(default_latency) * (1 + self.running_count)
    }
}

impl CallHistory {
    pub fn new(preference: Preference) -> Arc<Self> {
        Arc::new(Self { preference, state: Mutex::default() })
    }

    pub fn get_hedge_delay(&self) -> Duration {
        (self.state.lock().mean_duration * HEDGE_DELAY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.state.lock().nodes.get(&node).is_some_and(|it| it.penalty_end > Some(Instant::now()))
    }

    /// Returns whether the latest call to `node` outlasted the hedge delay, or its running ones do.
    pub fn is_late(&self, node: NodeId) -> bool {
        let history = self.state.lock().nodes.get(&node).copied().unwrap_or_default();
        let wait = history.waiting_time.map_or(Duration::ZERO, |time| time.elapsed());
        wait.max(history.last_duration) > self.get_hedge_delay()
    }

    /// Returns whether `node` is late and has yet to answer a call, so that another would only lengthen its queue.
    pub fn is_backlogged(&self, node: NodeId) -> bool {
        self.is_late(node) && self.state.lock().nodes.get(&node).is_some_and(|it| it.running_count > 0)
    }

    /// Unlike [`Self::is_late`], this does not adapt to reads that are all slow.
    pub fn was_slow_lately(&self, node: NodeId, now: Instant) -> bool {
        let history = self.state.lock().nodes.get(&node).copied().unwrap_or_default();
        let period = history.last_duration.min(MAX_HEDGE_DELAY) * SLOW_PERIOD_FACTOR;
        history.waiting_time.is_some_and(|time| now >= time + SLOW_CALL_DURATION)
            || history.last_duration >= SLOW_CALL_DURATION
                && history.latency.is_some_and(|(_, end_time)| now < end_time + period)
    }

    pub fn estimate_latency(&self, node: NodeId) -> Option<Duration> {
        Some(self.state.lock().nodes.get(&node)?.latency?.0)
    }

    /// Puts the preferred nodes first, and the late and the suspected ones last.
    pub fn sort_nodes(&self, pool: &ConnectionPool, nodes: &mut [NodeId]) {
        let state = self.state.lock();
        let now = Instant::now();
        nodes.sort_by_cached_key(|node| {
            let history = state.nodes.get(node).copied().unwrap_or_default();
            let (penalty_end, cost) = match self.preference {
                Preference::Sticky => (history.penalty_end, Duration::ZERO),
                Preference::LowLatency => (
                    history.penalty_end.filter(|time| now < *time),
                    history.estimate_cost(now, state.mean_duration),
                ),
            };
            (pool.is_suspected(*node), penalty_end, cost)
        });
    }

    /// Like [`Self::sort_nodes`], but the first is the better of two random ones. All readers may prefer the same node,
    /// which then gets at most twice its share of their calls.
    pub fn spread_nodes(&self, pool: &ConnectionPool, nodes: &mut [NodeId]) {
        nodes.shuffle(&mut rand::rng());
        if nodes.len() > 1 {
            self.sort_nodes(pool, &mut nodes[..2]);
            self.sort_nodes(pool, &mut nodes[1..]);
        }
    }

    pub fn add_penalty(&self, node: NodeId) {
        self.state.lock().nodes.entry(node).or_default().penalty_end = Some(Instant::now() + PENALTY_PERIOD);
    }

    /// Counts a call to `node` as running until the guard is dropped.
    pub fn start_call(self: &Arc<Self>, node: NodeId) -> CallGuard {
        let start_time = Instant::now();
        let mut state = self.state.lock();
        let history = state.nodes.entry(node).or_default();
        history.running_count += 1;
        history.waiting_time.get_or_insert(start_time);
        CallGuard { history: self.clone(), node, start_time }
    }

    /// One stall of all nodes must not postpone the hedges of many later reads.
    pub fn record_read(&self, duration: Duration) {
        let duration = duration.min(self.get_hedge_delay());
        let mean = &mut self.state.lock().mean_duration;
        *mean = (*mean * (MEAN_DIVISOR - 1) + duration) / MEAN_DIVISOR;
    }
}

pub(super) struct CallGuard {
    history: Arc<CallHistory>,
    node: NodeId,
    start_time: Instant,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let now = Instant::now();
        let mut state = self.history.state.lock();
        // The first call also connects, so it is no better an estimate than the mean.
        let default_latency = state.mean_duration;
        let node = state.nodes.entry(self.node).or_default();
        node.running_count -= 1;
        node.waiting_time = (node.running_count > 0).then_some(now);
        node.last_duration = now - self.start_time;
        let latency = node.decay_latency(now).unwrap_or(default_latency);
        let sum = latency * (LATENCY_DIVISOR - 1) + (now - self.start_time);
        node.latency = Some((sum / LATENCY_DIVISOR, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterConfig, Credentials};

    /// Returns how many of 6,000 reads go first to each of four relays with these latencies and running calls.
    fn count_first_choices(relays: [(u64, u32); 4]) -> [usize; 4] {
        let config = ClusterConfig::generate(Vec::new()).unwrap();
        let pool = ConnectionPool::new(Credentials::for_client(&config.cluster), &[]);
        let history = CallHistory::new(Preference::LowLatency);
        let now = Instant::now();
        for (id, (latency_ms, running_count)) in (0..).zip(relays) {
            let latency = Some((Duration::from_millis(latency_ms), now));
            history
                .state
                .lock()
                .nodes
                .insert(NodeId(id), NodeHistory { latency, running_count, ..NodeHistory::default() });
        }
        let mut counts = [0; 4];
        for _ in 0..6000 {
            let mut nodes = [0, 1, 2, 3].map(NodeId);
            history.spread_nodes(&pool, &mut nodes);
            counts[nodes[0].0 as usize] += 1;
        }
        counts
    }

    #[test]
    fn a_node_counts_as_slow_in_proportion_to_its_latest_call() {
        let history = CallHistory::new(Preference::LowLatency);
        let now = Instant::now();
        let is_slow_after = |duration_ms, pause_ms| {
            let last_duration = Duration::from_millis(duration_ms);
            let node =
                NodeHistory { last_duration, latency: Some((last_duration, now)), ..Default::default() };
            history.state.lock().nodes.insert(NodeId(1), node);
            history.was_slow_lately(NodeId(1), now + Duration::from_millis(pause_ms))
        };
        assert!(!is_slow_after(10, 0));
        assert!(is_slow_after(100, 2000) && !is_slow_after(100, 4000));
        assert!(is_slow_after(1000, 20_000) && !is_slow_after(60_000, 40_000));
        assert!(!history.is_backlogged(NodeId(1)));
        let _call = history.start_call(NodeId(1));
        assert!(history.is_backlogged(NodeId(1)));
    }

    #[tokio::test]
    async fn the_slowest_relay_gets_no_read_and_the_fastest_twice_its_share() {
        let counts = count_first_choices([(5, 0), (6, 0), (7, 0), (100, 0)]);
        assert!(counts[3] == 0 && counts[0].abs_diff(3000) < 400, "{counts:?}");
        assert_eq!(
            count_first_choices([(5, 2), (6, 0), (7, 0), (8, 0)])[0],
            0,
            "the first relay has stalled"
        );
    }
}
