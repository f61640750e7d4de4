//! Calls one of several nodes: the choice among them, failover, hedging and backoff, for clients and nodes.

mod backoff;
mod hedge;
mod node_load;
mod rate_budget;
mod replica_failures;
mod rounds;
mod spare_node;

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use restow_scheduler::LoadConfig;
use restow_types::{Error, NodeId, Result};

pub use self::backoff::Backoff;
pub use self::hedge::Hedge;
pub use self::node_load::{NodeLoad, NodeLoads};
pub(crate) use self::rate_budget::RateBudget;
pub use self::replica_failures::ReplicaFailures;
pub use self::rounds::RetryState;
pub use self::spare_node::SpareNode;
use crate::{CallError, ConnectionPool, Request};

/// The delay before each attempt after the first round.
const ATTEMPT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(100));
/// Later, the delay is this fraction of the time waited, so that many callers cannot keep a group from recovering.
const LATE_RETRY_DELAY_DIVISOR: u32 = 8;
const MAX_LATE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Among the candidates that are not suspected, which is asked first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeOrder {
    /// The one with the lowest expected latency, unless its latest reads were late; see [`NodeLoads`].
    ByLoad,
    AsListed,
}

/// The default chooses by load, asks each candidate at most once, and hedges only for an unresponsive node.
#[derive(Clone, Copy)]
pub struct FailoverPolicy {
    pub order: NodeOrder,
    /// Asked first unless it is suspected. It need not be a candidate.
    pub preferred_node: Option<NodeId>,
    pub hedge: Hedge,
    /// No round but the first starts after this time. It ends no running attempt; use a timeout for that.
    pub retry_deadline: Option<Instant>,
    /// Whether another node is asked after this error of a handler. By default: `Unavailable`, `Overloaded` and
    /// `Corruption`. A redirect or a failed connection always leads to another node.
    pub is_retryable: fn(&Error) -> bool,
    /// Whether the call fails once only unresponsive nodes have it, and no other can be asked. For a caller that has
    /// another way to its result. Otherwise it waits for their connections to fail.
    pub fails_if_unresponsive: bool,
}

impl Default for FailoverPolicy {
    fn default() -> Self {
        Self {
            order: NodeOrder::ByLoad,
            preferred_node: None,
            hedge: Hedge::IfUnresponsive,
            retry_deadline: None,
            is_retryable: rounds::is_specific_to_node,
            fails_if_unresponsive: false,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub node: NodeId,
    /// Whether an earlier attempt is still running.
    pub is_hedge: bool,
}

impl ConnectionPool {
    /// Returns the tunables of the node or the client that owns this pool.
    pub fn get_load_config(&self) -> &LoadConfig {
        &self.loads.config
    }

    pub fn get_loads(&self) -> &NodeLoads {
        &self.loads
    }

    /// Returns the best of `candidates` that has not failed in the current round of `retry`.
    pub fn choose_node(&self, candidates: &[NodeId], order: NodeOrder, retry: &RetryState) -> Option<NodeId> {
        let now = Instant::now();
        let rank_by_load = |node: NodeId| {
            let state = self.loads.get_state(node);
            if state.is_skipped() && candidates.len() > 1 {
                self.loads.record_skipped_turn(node, candidates.len());
            }
            (state.is_skipped(), state.estimate_latency(now), rand::random::<u32>())
        };
        (candidates.iter().copied().filter(|node| !retry.has_failed(*node))).min_by_key(|node| {
            (self.is_suspected(*node), (order == NodeOrder::ByLoad).then(|| rank_by_load(*node)))
        })
    }

    /// Sends the idempotent `request` to one of `candidates`. Returns the response, its payload and its node.
    pub async fn call_any_node<R: Request>(
        &self,
        candidates: &[NodeId],
        policy: FailoverPolicy,
        request: &R,
    ) -> Result<((R::Response, Bytes), NodeId)> {
        let send = |attempt: Attempt| self.call_with_payload(attempt.node, request, Bytes::new());
        self.run_with_failover(policy, |_| candidates.to_vec(), send).await
    }

    /// Runs `run_attempt` on one node after another, or on several at once, and returns the first success and its
    /// node. The other attempts are dropped.
    ///
    /// `list_candidates` is called before each attempt, with the number of rounds that have failed. An attempt that
    /// fails with `NotLeader` and names a node is followed by one on that node.
    pub async fn run_with_failover<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        policy: FailoverPolicy,
        mut list_candidates: impl FnMut(u32) -> Vec<NodeId>,
        run_attempt: impl Fn(Attempt) -> F,
    ) -> Result<(T, NodeId)> {
        let start_time = Instant::now();
        let mut choice = NodeChoice { policy, hint: policy.preferred_node, ..NodeChoice::default() };
        let mut backoff = ATTEMPT_BACKOFF;
        let mut attempts = FuturesUnordered::new();
        loop {
            let candidates = list_candidates(choice.retry.get_round_count());
            let candidate_count = candidates.len();
            // `None` while the next attempt is a hedge.
            let mut retry_delay = None;
            let mut hedge = policy.hedge;
            match choice.take_next_node(self, candidates) {
                Ok(Some(node)) => {
                    let read = (policy.order == NodeOrder::ByLoad).then(|| self.loads.add_read(node));
                    let attempt = run_attempt(Attempt { node, is_hedge: !attempts.is_empty() });
                    attempts.push(async move {
                        let _read = read;
                        (node, attempt.await)
                    });
                }
                Ok(None) if attempts.is_empty() => retry_delay = Some(backoff.take_delay()),
                Err(error) if attempts.is_empty() => return Err(error),
                Ok(None) if choice.is_abandoned(self) => {
                    let name = self.get_node_name(choice.running_nodes[0]);
                    return Err(Error::unavailable(format!("node {name} is unresponsive")));
                }
                Err(error) if choice.is_abandoned(self) => return Err(error),
                Ok(None) | Err(_) => {}
            }
            loop {
                let wait_for_next_attempt = async {
                    match (retry_delay, choice.running_nodes.last()) {
                        (None, Some(node)) => self.wait_for_hedge(hedge, *node, start_time).await,
                        (delay, _) => tokio::time::sleep(delay.unwrap_or_default()).await,
                    }
                };
                let (node, result) = tokio::select! {
                    biased;
                    Some(outcome) = attempts.next() => outcome,
                    () = wait_for_next_attempt => break,
                };
                match result {
                    Ok(value) => {
                        choice.record_success(self, node, start_time.elapsed());
                        return Ok((value, node));
                    }
                    Err(error) => choice.record_failure(node, error)?,
                }
                self.discover_nodes(choice.hint.as_slice()).await;
                if choice.is_next_attempt_budgeted(self) {
                    retry_delay = None;
                } else if choice.is_leader_answering(self) {
                    retry_delay = None;
                    hedge = Hedge::After(MAX_LATE_RETRY_DELAY);
                } else if choice.failure_count < candidate_count || policy.retry_deadline.is_none() {
                    break;
                } else {
                    let late_delay = start_time.elapsed() / LATE_RETRY_DELAY_DIVISOR;
                    retry_delay = Some(backoff.take_delay().max(late_delay.min(MAX_LATE_RETRY_DELAY)));
                }
            }
        }
    }
}

/// What one call knows about its candidates.
#[derive(Default)]
struct NodeChoice {
    policy: FailoverPolicy,
    /// The preferred node, or the one that the latest redirect named.
    hint: Option<NodeId>,
    running_nodes: Vec<NodeId>,
    retry: RetryState,
    failure_count: usize,
}

impl NodeChoice {
    /// Returns `None` if no candidate is idle, and an error if no further round is allowed.
    fn take_next_node(
        &mut self,
        pool: &ConnectionPool,
        mut candidates: Vec<NodeId>,
    ) -> Result<Option<NodeId>> {
        let FailoverPolicy { order, retry_deadline, .. } = self.policy;
        let may_repeat = retry_deadline.is_some_and(|deadline| Instant::now() < deadline);
        let hint = self.hint.take().filter(|hint| {
            !self.running_nodes.contains(hint)
                && (may_repeat || !self.retry.has_failed(*hint))
                && !pool.is_suspected(*hint)
        });
        candidates.retain(|node| !self.running_nodes.contains(node));
        let mut node = hint.or_else(|| pool.choose_node(&candidates, order, &self.retry));
        if node.is_none() && (!candidates.is_empty() || self.running_nodes.is_empty()) {
            self.retry.start_next_round(pool, retry_deadline.unwrap_or_else(Instant::now))?;
            node = pool.choose_node(&candidates, order, &self.retry);
        }
        self.running_nodes.extend(node);
        Ok(node)
    }

    /// The nodes that were asked before `node` and have not answered get fewer reads for a while.
    fn record_success(&self, pool: &ConnectionPool, node: NodeId, duration: Duration) {
        for late_node in self.running_nodes.iter().take_while(|running| **running != node) {
            match self.policy.order {
                NodeOrder::ByLoad => pool.report_late_node(*late_node, duration),
                NodeOrder::AsListed => drop(pool.peers.probe_node(*late_node)),
            }
        }
        if matches!(self.policy.hedge, Hedge::WithinBudget(_)) {
            pool.loads.record_duration(duration, Instant::now());
        }
    }

    /// Returns the error if it is final.
    fn record_failure(&mut self, node: NodeId, error: CallError) -> Result<()> {
        self.running_nodes.retain(|running| *running != node);
        match error {
            CallError::Failed(error) if !(self.policy.is_retryable)(&error) => return Err(error),
            CallError::NotLeader { leader } => self.hint = leader.filter(|leader| *leader != node),
            _ => {}
        }
        self.retry.add_failure(node, error.into());
        self.failure_count += 1;
        Ok(())
    }

    fn is_abandoned(&self, pool: &ConnectionPool) -> bool {
        self.policy.fails_if_unresponsive && self.running_nodes.iter().all(|node| pool.is_suspected(*node))
    }

    /// Returns whether the latest redirect names a responsive node that already has the call.
    fn is_leader_answering(&self, pool: &ConnectionPool) -> bool {
        self.hint.is_some_and(|leader| self.running_nodes == [leader] && !pool.is_suspected(leader))
    }

    /// Returns whether the next attempt would duplicate an expensive one that may still succeed.
    fn is_next_attempt_budgeted(&self, pool: &ConnectionPool) -> bool {
        !matches!(self.policy.hedge, Hedge::After(_))
            && self.running_nodes.iter().any(|node| !pool.is_suspected(*node))
    }
}
