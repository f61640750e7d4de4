//! Chooses the replica for a read, and the next one after a failure.

use std::time::{Duration, Instant};

use bytes::Bytes;
use restow_protocol::Request;
use restow_types::{ContainerKey, Error, ErrorKind, NodeId, Result};

use crate::Client;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// While its best replica costs less, a hot container gains nothing from read caches. The client's own reads in
/// flight count too, because a replica that its network limits reports no queue.
const MIN_BUSY_REPLICA_COST: Duration = Duration::from_millis(4);
/// Enough to outlast an election.
const MAX_SILENCE_DETECTION_ROUNDS: u32 = 5;
/// A read cache must be this many times better than the replica, to pay for its misses.
const READ_CACHE_COST_FACTOR: u32 = 2;
/// The number of consecutive nodes of the cluster file among which a container's read caches are.
const MAX_READ_CACHE_NODES: usize = 32;

/// The failures of one read since it last made progress.
#[derive(Clone, Debug, Default)]
pub(super) struct RetryState {
    /// The nodes that failed in this round. A round ends when a container has no replica left.
    failures: Vec<(NodeId, Error)>,
    round_count: u32,
    /// Whether a node has answered with a refusal, which shows that the network works.
    pub has_response: bool,
    deadline: Option<Instant>,
}

impl RetryState {
    /// Returns `error` if no other replica can do better.
    pub fn record_failure(&mut self, node: NodeId, error: Error) -> Result<()> {
        if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::Corruption) {
            return Err(error);
        }
        self.failures.push((node, error));
        Ok(())
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.failures.iter().any(|(failed_node, _)| *failed_node == node)
    }

    /// Returns whether every node that was asked in the first round is only busy.
    pub fn is_first_round_refused(&self) -> bool {
        self.round_count == 0 && self.failures.iter().all(|(_, error)| error.kind == ErrorKind::Overloaded)
    }

    /// Starts the next round, and returns how long to wait first. Fails at the deadline, or at once if every
    /// replica is corrupt.
    pub fn start_next_round(&mut self, client: &Client) -> Result<Duration> {
        let deadline = *self.deadline.get_or_insert_with(|| client.get_call_deadline());
        let (loads, now) = (&client.shared.scan_resources.loads, Instant::now());
        let hints = self.failures.iter().map(|(node, _)| loads.get_state(*node).estimate_queue_delay(now));
        let backoff = (MIN_BACKOFF * (1 << self.round_count.min(8))).max(hints.min().unwrap_or_default());
        let backoff = backoff.min(MAX_BACKOFF);
        let backoff = backoff.mul_f64(rand::random_range(0.5..1.0));
        self.round_count += 1;
        let errors = self.failures.drain(..).map(|(_, error)| error);
        // A replica that is only busy or down may yet answer, so its error says what the caller should do.
        let error = errors
            .min_by_key(|error| (error.kind == ErrorKind::Corruption, error.kind != ErrorKind::Overloaded));
        let error = error.unwrap_or_else(|| Error::unavailable("the container has no replicas"));
        if error.kind == ErrorKind::Corruption || Instant::now() + backoff >= deadline {
            return Err(error.with_context("no replica could answer"));
        }
        Ok(backoff)
    }
}

impl Client {
    /// Returns the reachable replica with the least load, or `None` if all have failed in this round.
    pub(super) fn choose_replica(&self, replicas: &[NodeId], retry: &RetryState) -> Option<NodeId> {
        let candidates = replicas.iter().copied().filter(|node| !retry.has_failed(*node));
        let now = Instant::now();
        candidates.min_by_key(|node| {
            let state = self.shared.scan_resources.loads.get_state(*node);
            let is_suspected = self.shared.pool.is_suspected(*node);
            (is_suspected, state.estimate_latency(now), rand::random::<u32>())
        })
    }

    /// Returns a node without a replica that would answer well before `best_replica`, if the container is hot.
    ///
    /// All clients try the nodes in one order, so a container is cached on no more of them than its load needs.
    pub(super) fn choose_read_cache(
        &self,
        key: ContainerKey,
        replicas: &[NodeId],
        best_replica: NodeId,
        retry: &RetryState,
    ) -> Option<NodeId> {
        let (loads, nodes, now) =
            (&self.shared.scan_resources.loads, self.shared.pool.get_listed_nodes(), Instant::now());
        let replica_cost = loads.get_state(best_replica).estimate_cost(now);
        if !self.overflow_policy.use_read_caches
            || replica_cost < MIN_BUSY_REPLICA_COST
            || !loads.is_container_hot(key, now)
            // After one read cache has failed, the replicas decide.
            || retry.round_count > 0
            || retry.failures.iter().any(|(node, _)| !replicas.contains(node))
        {
            return None;
        }
        let max_cost = replica_cost / READ_CACHE_COST_FACTOR;
        let first_index = (key.table.0 as usize).wrapping_add(key.container.0 as usize).wrapping_mul(7919);
        let offsets = 0..nodes.len().min(MAX_READ_CACHE_NODES);
        offsets.map(|offset| nodes[first_index.wrapping_add(offset) % nodes.len()].id).find(|node| {
            let state = loads.get_state(*node);
            !replicas.contains(node)
                && state.estimate_cost(now) < max_cost
                && !self.shared.pool.is_removed(*node)
                && !self.shared.pool.is_suspected(*node)
        })
    }

    /// Gives up on a silent node only in the first round, so that a read also succeeds on a slow network. While
    /// other replicas answer that they lag, as they do until a dead leader is replaced, it does so for a few more.
    pub(super) async fn call_replica<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        retry: &RetryState,
    ) -> Result<(R::Response, Bytes)> {
        let (pool, read) = (&self.shared.pool, self.shared.scan_resources.loads.add_read(node));
        let detection_round_count = if retry.has_response { MAX_SILENCE_DETECTION_ROUNDS } else { 1 };
        tokio::select! {
            biased;
            result = pool.call_with_payload(node, request, Bytes::new()) => Ok(result?),
            error = pool.wait_for_silence(node, read.queue_delay), if retry.round_count < detection_round_count => Err(error),
        }
    }

    /// Calls replicas, starting with `preferred_node`, until one answers. Returns that node too.
    /// A later version's list of replicas replaces `replicas`. `damaged_nodes` are used only if no other is left.
    pub(super) async fn call_any_replica<R: Request>(
        &self,
        key: ContainerKey,
        replicas: &[NodeId],
        mut preferred_node: Option<NodeId>,
        damaged_nodes: &[NodeId],
        request: &R,
    ) -> Result<(NodeId, R::Response, Bytes)> {
        let mut retry = RetryState::default();
        loop {
            let mut candidates = self.list_latest_replicas(key, replicas);
            // An intact replica that is down is worth waiting for.
            if candidates.iter().any(|node| !damaged_nodes.contains(node)) {
                candidates.retain(|node| !damaged_nodes.contains(node));
            }
            let preferred_node = preferred_node.take().filter(|node| !damaged_nodes.contains(node));
            let Some(node) = preferred_node.or_else(|| self.choose_replica(&candidates, &retry)) else {
                let backoff = retry.start_next_round(self)?;
                self.refresh_replicas(key.table);
                tokio::time::sleep(backoff).await;
                continue;
            };
            match self.run_until_deadline(self.call_replica(node, request, &retry)).await {
                Ok((response, payload)) => return Ok((node, response, payload)),
                Err(error) => retry.record_failure(node, error)?,
            }
        }
    }

    /// Returns the replicas in the newest snapshot that this client has, or else `replicas`.
    pub(super) fn list_latest_replicas(&self, key: ContainerKey, replicas: &[NodeId]) -> Vec<NodeId> {
        let latest = self.get_cached_snapshot(key.table);
        let entry = latest.as_ref().and_then(|latest| latest.get_container(key.container));
        entry.map_or(replicas, |entry| &entry.replicas).to_vec()
    }
}
