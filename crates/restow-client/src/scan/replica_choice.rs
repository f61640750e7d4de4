//! Chooses the replica for a read, and the next one after a failure.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use restow_protocol::Request;
use restow_types::{Error, ErrorKind, NodeId, Result};

use crate::Client;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// The reads that this client has in flight on each node. A slow node accumulates them, and so gets fewer.
#[derive(Default)]
pub(super) struct NodeLoads(Mutex<HashMap<NodeId, u32>>);

struct LoadGuard<'a>(&'a NodeLoads, NodeId);

impl NodeLoads {
    fn add_read(&self, node: NodeId) -> LoadGuard<'_> {
        *self.0.lock().entry(node).or_default() += 1;
        LoadGuard(self, node)
    }
}

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).and_modify(|count| *count -= 1);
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
            let load = self.shared.scan_resources.loads.0.lock().get(node).copied().unwrap_or(0);
            (self.shared.pool.is_suspected(*node), load, rand::random::<u32>())
        })
    }

    pub(super) async fn call_replica<R: Request>(
        &self,
        node: NodeId,
        request: &R,
    ) -> Result<(R::Response, Bytes)> {
        let _load = self.shared.scan_resources.loads.add_read(node);
        Ok(self.shared.pool.call_with_payload(node, request, Bytes::new()).await?)
    }

    /// Calls replicas, starting with `preferred_node`, until one answers. Returns that node too.
    pub(super) async fn call_any_replica<R: Request>(
        &self,
        replicas: &[NodeId],
        mut preferred_node: Option<NodeId>,
        request: &R,
    ) -> Result<(NodeId, R::Response, Bytes)> {
        let mut retry = RetryState::default();
        loop {
            let Some(node) = preferred_node.take().or_else(|| self.choose_replica(replicas, &retry)) else {
                tokio::time::sleep(retry.start_next_round(self)?).await;
                continue;
            };
            match self.run_until_deadline(self.call_replica(node, request)).await {
                Ok((response, payload)) => return Ok((node, response, payload)),
                Err(error) => retry.record_failure(node, error)?,
            }
        }
    }
}
