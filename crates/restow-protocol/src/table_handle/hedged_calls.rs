//! Asks as few of several equivalent nodes as a version read needs, and more of them once one is late.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use restow_types::NodeId;

use super::call_history::{CallHistory, Preference};
use crate::ConnectionPool;

/// How long a node's calls go on after their read has ended.
const SPARE_CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct CallPlan {
    /// In the order in which they are asked.
    pub nodes: Vec<NodeId>,
    /// The number of nodes that are asked at once, and the number that each hedge or failure adds.
    pub first_count: usize,
    pub hedge_count: usize,
    pub hedge_delay: Duration,
}

impl CallPlan {
    /// Passes each response to `decide`, and returns its first result. Returns `None` once every node has answered
    /// without one. `call_node` returns `None` for a failure.
    pub async fn call_nodes<U: Send + 'static, T, F: Future<Output = Option<U>> + Send + 'static>(
        self,
        pool: &ConnectionPool,
        history: &Arc<CallHistory>,
        mut call_node: impl FnMut(NodeId) -> F,
        mut decide: impl FnMut(NodeId, U) -> Option<T>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let mut remaining_nodes = self.nodes.into_iter();
        let late_time = start_time + self.hedge_delay / 2;
        let mut pending =
            PendingCalls { history, calls: FuturesUnordered::new(), nodes: Vec::new(), late_time };
        let mut added_count = self.first_count;
        loop {
            for node in remaining_nodes.by_ref().take(added_count) {
                pending.calls.push(measure_call(history.clone(), node, call_node(node)));
                pending.nodes.push(node);
            }
            added_count = self.hedge_count;
            if pending.calls.is_empty() {
                return None;
            }
            let hedge_time = Instant::now() + self.hedge_delay;
            while !pending.calls.is_empty() {
                let next_response = match remaining_nodes.len() {
                    0 => Ok(pending.calls.next().await),
                    _ => tokio::time::timeout_at(hedge_time.into(), pending.calls.next()).await,
                };
                let Ok(Some((node, response))) = next_response else {
                    pending.nodes.iter().for_each(|node| drop(pool.peers.probe_node(*node)));
                    break;
                };
                pending.nodes.retain(|other| *other != node);
                let Some(response) = response else { break };
                if let Some(result) = decide(node, response) {
                    history.record_read(start_time.elapsed());
                    return Some(result);
                }
            }
        }
    }
}

async fn measure_call<U>(
    history: Arc<CallHistory>,
    node: NodeId,
    call: impl Future<Output = Option<U>>,
) -> (NodeId, Option<U>) {
    let _guard = history.start_call(node);
    let response = call.await;
    if response.is_none() {
        history.add_penalty(node);
    }
    (node, response)
}

/// The calls that have not been answered. Some can remain when their read ends, or when a later read has answered for it.
struct PendingCalls<'a, F: Future + Send + 'static> {
    history: &'a CallHistory,
    calls: FuturesUnordered<F>,
    nodes: Vec<NodeId>,
    /// Before this time, a node is merely not the fastest.
    late_time: Instant,
}

impl<F: Future + Send + 'static> Drop for PendingCalls<'_, F> {
    fn drop(&mut self) {
        if self.nodes.is_empty() {
            return;
        }
        if self.late_time <= Instant::now() {
            self.nodes.iter().for_each(|node| self.history.add_penalty(*node));
        }
        if self.history.preference == Preference::LowLatency
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            // Cancelling a call would cost a message, and hide its node's latency.
            let calls = std::mem::take(&mut self.calls);
            runtime.spawn(async move { tokio::time::timeout(SPARE_CALL_TIMEOUT, calls.count()).await });
        }
    }
}
