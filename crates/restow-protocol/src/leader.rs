//! Calls the leader of a Raft group, through redirects and failovers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use restow_types::{Error, ErrorKind, GroupId, NodeId, Result};
use tokio::sync::Notify;

use crate::{CallError, ConnectionPool, Request};

/// After this long without a response, another replica is asked too. A follower redirects, which is cheap, and
/// starts an election if its leader is gone.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_EARLY_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Later, the delay is this fraction of the time waited, so that many callers cannot keep a group from recovering.
const RETRY_DELAY_DIVISOR: u32 = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl ConnectionPool {
    /// Sends `request` to the leader among `replicas`, and returns the response and the node that gave it.
    /// If none of them serves it, the directory is asked whether the group has moved.
    ///
    /// `request` must be idempotent: it is sent again after a redirect, a lost connection, `Unavailable` or
    /// `OutcomeUnknown`, and two replicas can have it at once. Any other error of a handler is final. At
    /// `deadline` the error is `OutcomeUnknown` if a request that is not read-only may have been submitted,
    /// and otherwise `Unavailable`.
    pub async fn call_leader<R: Request>(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        request: &R,
        deadline: Instant,
    ) -> Result<(R::Response, NodeId)> {
        // The attempts that were sent and are not known to have been refused.
        let unresolved_count = AtomicUsize::new(0);
        let mut last_error = None;
        let failures = Notify::new();
        let follow_moves = async {
            failures.notified().await;
            Box::pin(self.track_location(group)).await
        };
        let calls = async {
            tokio::select! {
                biased;
                result = self.retry_on_replicas(group, replicas, request, &unresolved_count, &failures, &mut last_error) => result,
                never = follow_moves => match never {},
            }
        };
        let result = tokio::time::timeout_at(deadline.into(), calls).await;
        let may_be_submitted = !R::IS_READ_ONLY && unresolved_count.into_inner() > 0;
        let error = match result {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(error)) => error,
            Err(_) => {
                let cause =
                    last_error.map_or_else(|| "no replica responded".to_owned(), |error| error.message);
                Error::unavailable(format!("timed out waiting for the leader of {group}: {cause}"))
            }
        };
        // These kinds promise that nothing was submitted, which an earlier attempt can contradict.
        if may_be_submitted
            && matches!(
                error.kind,
                ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::PermissionDenied
            )
        {
            return Err(error.with_kind(ErrorKind::OutcomeUnknown));
        }
        Err(error)
    }

    /// Notifies `failures` when an attempt stalls, or as many have failed as there are replicas.
    pub(crate) async fn retry_on_replicas<R: Request>(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        request: &R,
        unresolved_count: &AtomicUsize,
        failures: &Notify,
        last_error: &mut Option<Error>,
    ) -> Result<(R::Response, NodeId)> {
        self.discover_nodes(replicas).await;
        let cached_leader = self.leader_hints.read().get(&group).copied();
        let mut selector =
            ReplicaSelector { group, replicas, hint: cached_leader, next_index: 0, busy: Vec::new() };
        let mut attempts = FuturesUnordered::new();
        let mut failure_count = 0;
        let (start_time, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
        loop {
            if let Some(node) = selector.select_replica(self) {
                attempts
                    .push(async move { (node, self.attempt_call(node, request, unresolved_count).await) });
            }
            let mut next_attempt_time = tokio::time::Instant::now() + HEDGE_DELAY;
            loop {
                let (node, result) = tokio::select! {
                    biased;
                    Some(outcome) = attempts.next() => outcome,
                    () = tokio::time::sleep_until(next_attempt_time) => {
                        failures.notify_one();
                        selector.busy.iter().for_each(|node| drop(self.probe_node(*node)));
                        break;
                    }
                };
                selector.busy.retain(|busy| *busy != node);
                match result {
                    Ok(response) => {
                        if cached_leader != Some(node) {
                            self.leader_hints.write().insert(group, node);
                        }
                        return Ok((response, node));
                    }
                    Err(CallError::Failed(error)) if !is_transient(&error) => return Err(error),
                    Err(error @ CallError::NotLeader { leader }) => {
                        selector.hint = leader.filter(|leader| *leader != node);
                        self.discover_nodes(selector.hint.as_slice()).await;
                        last_error.get_or_insert_with(|| error.into());
                    }
                    Err(error) => *last_error = Some(error.into()),
                }
                failure_count += 1;
                if failure_count < replicas.len() {
                    break;
                }
                next_attempt_time =
                    tokio::time::Instant::now() + retry_delay.mul_f64(rand::random_range(0.5..1.0));
                let max_delay = (start_time.elapsed() / RETRY_DELAY_DIVISOR)
                    .clamp(MAX_EARLY_RETRY_DELAY, MAX_RETRY_DELAY);
                retry_delay = (retry_delay * 2).min(max_delay);
            }
        }
    }

    async fn attempt_call<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        unresolved_count: &AtomicUsize,
    ) -> Result<R::Response, CallError> {
        let connection = self.connect(node, request.get_channel()).await?;
        unresolved_count.fetch_add(1, Ordering::Relaxed);
        let result = connection.call(request, Bytes::new()).await;
        match &result {
            Err(
                CallError::ConnectionLost(_)
                | CallError::Failed(Error { kind: ErrorKind::OutcomeUnknown, .. }),
            ) => {}
            _ => drop(unresolved_count.fetch_sub(1, Ordering::Relaxed)),
        }
        Ok(result?.0)
    }
}

fn is_transient(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
}

struct ReplicaSelector<'a> {
    group: GroupId,
    replicas: &'a [NodeId],
    /// The presumed leader.
    hint: Option<NodeId>,
    next_index: usize,
    /// The replicas with an attempt in flight.
    busy: Vec<NodeId>,
}

impl ReplicaSelector<'_> {
    /// Prefers the hint, then takes turns. Followers that keep naming a dead leader thus get turns too, and
    /// suspected replicas, which the pool probes by itself, are used only when no other is left.
    fn select_replica(&mut self, pool: &ConnectionPool) -> Option<NodeId> {
        let is_idle = |node: &NodeId| !self.busy.contains(node);
        let hint = self.hint.take().filter(|hint| is_idle(hint) && !pool.is_suspected(*hint));
        let node = hint.or_else(|| {
            let replicas = pool.resolve_replicas(self.group, self.replicas);
            let replica_count = replicas.len();
            let mut indexes = (0..replica_count)
                .map(|offset| (self.next_index + offset) % replica_count)
                .filter(|index| is_idle(&replicas[*index]));
            let index = indexes
                .clone()
                .find(|index| !pool.is_suspected(replicas[*index]))
                .or_else(|| indexes.next())?;
            self.next_index = index + 1;
            Some(replicas[index])
        })?;
        self.busy.push(node);
        Some(node)
    }
}
