//! Asks as few of several equivalent nodes as a version read needs, and more of them once one is late.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use restow_types::NodeId;

use crate::ConnectionPool;

/// A call is hedged after this many times the mean duration of a read.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Each read moves the mean duration by this fraction of its difference.
const MEAN_DIVISOR: u32 = 8;
/// A node that was late or has failed is the last choice for this long.
const PENALTY_PERIOD: Duration = Duration::from_millis(200);

/// What one reader has learned from its calls to one set of nodes.
#[derive(Default)]
pub(super) struct CallHistory(Mutex<HistoryState>);

#[derive(Default)]
struct HistoryState {
    penalty_ends: Vec<(NodeId, Instant)>,
    turn: usize,
    mean_duration: Duration,
}

impl HistoryState {
    fn find_penalty_end(&self, node: NodeId) -> Option<Instant> {
        self.penalty_ends.iter().find(|(other, _)| *other == node).map(|(_, time)| *time)
    }
}

pub(super) struct CallPlan {
    /// In the order in which they are asked.
    pub nodes: Vec<NodeId>,
    /// The number of nodes that are asked at once, and the number that each hedge or failure adds.
    pub first_count: usize,
    pub hedge_count: usize,
    pub hedge_delay: Duration,
}

impl CallHistory {
    pub fn get_hedge_delay(&self) -> Duration {
        (self.0.lock().mean_duration * HEDGE_DELAY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.0.lock().find_penalty_end(node).is_some_and(|time| Instant::now() < time)
    }

    /// Puts the late and the suspected nodes last. With `rotates`, the others take turns, so overlapping reads depend on
    /// different nodes. Without it, a reader stays with one node until that is late, and needs few connections.
    pub fn sort_nodes(&self, pool: &ConnectionPool, nodes: &mut [NodeId], rotates: bool) {
        let mut state = self.0.lock();
        let now = Instant::now();
        if rotates && !nodes.is_empty() {
            state.turn += 1;
            nodes.rotate_left(state.turn % nodes.len());
        }
        nodes.sort_by_cached_key(|node| {
            (pool.is_suspected(*node), state.find_penalty_end(*node).filter(|time| !rotates || now < *time))
        });
    }

    fn add_penalty(&self, node: NodeId) {
        let penalty_ends = &mut self.0.lock().penalty_ends;
        penalty_ends.retain(|(other, _)| *other != node);
        penalty_ends.push((node, Instant::now() + PENALTY_PERIOD));
    }

    /// Passes each response to `decide`, and returns its first result. Returns `None` once every node of `plan` has
    /// answered without one. `call_node` returns `None` for a failure.
    pub async fn call_nodes<U, T, F: Future<Output = Option<U>>>(
        &self,
        pool: &ConnectionPool,
        plan: CallPlan,
        mut call_node: impl FnMut(NodeId) -> F,
        mut decide: impl FnMut(NodeId, U) -> Option<T>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let mut remaining_nodes = plan.nodes.into_iter();
        let mut calls = FuturesUnordered::new();
        let mut pending =
            PendingNodes { history: self, nodes: Vec::new(), late_time: start_time + plan.hedge_delay / 2 };
        let mut added_count = plan.first_count;
        loop {
            for node in remaining_nodes.by_ref().take(added_count) {
                let call = call_node(node);
                calls.push(async move { (node, call.await) });
                pending.nodes.push(node);
            }
            added_count = plan.hedge_count;
            if calls.is_empty() {
                return None;
            }
            let hedge_time = Instant::now() + plan.hedge_delay;
            while !calls.is_empty() {
                let next_response = match remaining_nodes.len() {
                    0 => Ok(calls.next().await),
                    _ => tokio::time::timeout_at(hedge_time.into(), calls.next()).await,
                };
                let Ok(Some((node, response))) = next_response else {
                    pending.nodes.iter().for_each(|node| drop(pool.peers.probe_node(*node)));
                    break;
                };
                pending.nodes.retain(|other| *other != node);
                let Some(response) = response else {
                    self.add_penalty(node);
                    break;
                };
                if let Some(result) = decide(node, response) {
                    self.record_duration(start_time.elapsed());
                    return Some(result);
                }
            }
        }
    }

    /// One stall of all nodes must not postpone the hedges of many later reads.
    fn record_duration(&self, duration: Duration) {
        let duration = duration.min(self.get_hedge_delay());
        let mean = &mut self.0.lock().mean_duration;
        *mean = (*mean * (MEAN_DIVISOR - 1) + duration) / MEAN_DIVISOR;
    }
}

/// Penalizes the nodes that have not answered when their read ends, or when a later read has answered for it.
struct PendingNodes<'a> {
    history: &'a CallHistory,
    nodes: Vec<NodeId>,
    /// Before this time, a node is merely not the fastest.
    late_time: Instant,
}

impl Drop for PendingNodes<'_> {
    fn drop(&mut self) {
        if !self.nodes.is_empty() && self.late_time <= Instant::now() {
            self.nodes.iter().for_each(|node| self.history.add_penalty(*node));
        }
    }
}
