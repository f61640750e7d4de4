//! Chooses the replica for a read, and the next one after a failure.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use restow_protocol::Request;
use restow_protocol::messages::node::Ping;
use restow_types::{ContainerKey, Error, ErrorKind, NodeId, Result};

use crate::Client;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// A read that takes this long is followed by a ping. A busy node still answers that at once, so only a paused
/// or partitioned one is given up, and overload causes no duplicate work.
const PING_DELAY: Duration = Duration::from_millis(150);
const PING_TIMEOUT: Duration = Duration::from_millis(250);
/// Outlasts the transport's own detection of a silent node.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
struct NodeLoad {
    /// This client's reads in flight. A slow node accumulates them, and so gets fewer.
    read_count: u32,
    missed_ping_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct NodeLoads(Mutex<HashMap<NodeId, NodeLoad>>);

struct LoadGuard<'a>(&'a NodeLoads, NodeId);

impl NodeLoads {
    fn update_load<T>(&self, node: NodeId, update: impl FnOnce(&mut NodeLoad) -> T) -> T {
        update(self.0.lock().entry(node).or_default())
    }

    fn add_read(&self, node: NodeId) -> LoadGuard<'_> {
        self.update_load(node, |load| load.read_count += 1);
        LoadGuard(self, node)
    }
}

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        self.0.update_load(self.1, |load| load.read_count -= 1);
    }
}

/// The failures of one read since it last made progress.
#[derive(Clone, Debug, Default)]
pub(super) struct RetryState {
    /// The nodes that failed in this round. A round ends when a container has no replica left.
    failures: Vec<(NodeId, Error)>,
    round_count: u32,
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

    /// Starts the next round, and returns how long to wait first. Fails at the deadline, or at once if every
    /// replica is corrupt.
    pub fn start_next_round(&mut self, client: &Client) -> Result<Duration> {
        let deadline = *self.deadline.get_or_insert_with(|| client.get_call_deadline());
        let backoff = (MIN_BACKOFF * (1 << self.round_count.min(8))).min(MAX_BACKOFF);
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
        candidates.min_by_key(|node| {
            let load = self.shared.scan_resources.loads.update_load(*node, |load| *load);
            let is_silent = load.missed_ping_time.is_some_and(|time| time.elapsed() < AVOIDANCE_PERIOD);
            (self.shared.pool.is_suspected(*node), is_silent, load.read_count, rand::random::<u32>())
        })
    }

    /// Gives up on a silent node only in the first round, so that a read also succeeds on a slow network.
    pub(super) async fn call_replica<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        retry: &RetryState,
    ) -> Result<(R::Response, Bytes)> {
        let _load = self.shared.scan_resources.loads.add_read(node);
        tokio::select! {
            biased;
            result = self.shared.pool.call_with_payload(node, request, Bytes::new()) => Ok(result?),
            error = self.detect_silence(node), if retry.round_count == 0 => Err(error),
        }
    }

    async fn detect_silence(&self, node: NodeId) -> Error {
        let pool = &self.shared.pool;
        loop {
            tokio::time::sleep(PING_DELAY).await;
            if tokio::time::timeout(PING_TIMEOUT, pool.call(node, &Ping)).await.is_err() {
                let loads = &self.shared.scan_resources.loads;
                loads.update_load(node, |load| load.missed_ping_time = Some(Instant::now()));
                let name = pool.get_node_name(node);
                return Error::unavailable(format!(
                    "node {name} did not answer a ping within {PING_TIMEOUT:?}"
                ));
            }
        }
    }

    /// Calls replicas, starting with `preferred_node`, until one answers. Returns that node too.
    /// A later version's list of replicas takes the place of `replicas`.
    pub(super) async fn call_any_replica<R: Request>(
        &self,
        key: ContainerKey,
        replicas: &[NodeId],
        mut preferred_node: Option<NodeId>,
        request: &R,
    ) -> Result<(NodeId, R::Response, Bytes)> {
        let mut retry = RetryState::default();
        loop {
            let latest = self.get_cached_snapshot(key.table);
            let entry = latest.as_ref().and_then(|latest| latest.get_container(key.container));
            let replicas = entry.map_or(replicas, |entry| &entry.replicas);
            let Some(node) = preferred_node.take().or_else(|| self.choose_replica(replicas, &retry)) else {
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
}
