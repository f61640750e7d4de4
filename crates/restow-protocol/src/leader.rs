//! Calls the leader of a Raft group, through redirects and failovers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use restow_types::{Error, ErrorCode, ErrorKind, GroupId, NodeId, Result};
use tokio::sync::{Notify, SetOnce};

use crate::leader_search::SearchMember;
use crate::messages::compute_method_id;
use crate::{Attempt, CallError, Channel, ConnectionPool, FailoverPolicy, Hedge, NodeOrder, Request};

/// After this long without a response, another replica is asked too. A follower redirects, which is cheap, and
/// starts an election if its leader is gone.
const HEDGE_DELAY: Duration = Duration::from_millis(200);

/// What the attempts of one call have found so far.
#[derive(Default)]
pub(crate) struct CallProgress {
    /// The attempts that were sent and are not known to have been rejected.
    unresolved_count: AtomicUsize,
    /// The most informative error.
    last_error: Mutex<Option<Error>>,
    /// Notified when an attempt stalls, or as many have failed as there are replicas.
    is_delayed: Notify,
    /// Set at the first redirect, or once another call of the group has had one.
    search: SetOnce<SearchMember>,
    /// The nodes that have an attempt in flight.
    running_nodes: Mutex<Vec<NodeId>>,
}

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
        let progress = CallProgress::default();
        let follow_moves = async {
            progress.is_delayed.notified().await;
            Box::pin(self.track_location(group)).await
        };
        let calls = async {
            tokio::select! {
                biased;
                result = self.retry_on_replicas(group, replicas, request, deadline, &progress) => result,
                never = follow_moves => match never {},
            }
        };
        let result = tokio::time::timeout_at(deadline.into(), calls).await;
        let may_be_submitted = !R::IS_READ_ONLY && progress.unresolved_count.into_inner() > 0;
        let error = match result {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(error)) if !is_transient(&error) => error,
            Ok(Err(_)) | Err(_) => {
                let last_error = progress.last_error.into_inner();
                let cause =
                    last_error.map_or_else(|| "no replica responded".to_owned(), |error| error.message);
                Error::unavailable(format!("timed out waiting for the leader of {group}: {cause}"))
            }
        };
        // These errors promise that nothing was submitted, which an earlier attempt can contradict.
        if may_be_submitted
            && (matches!(
                error.kind,
                ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::PermissionDenied
            ) || matches!(group, GroupId::Table(_)) && error.is_rejection(ErrorCode::TableDropped))
        {
            return Err(error.with_kind(ErrorKind::OutcomeUnknown));
        }
        Err(error)
    }

    /// Returns the last known leader, or else `default`, unless that node is suspected.
    pub fn find_likely_leader(&self, group: GroupId, default: Option<NodeId>) -> Option<NodeId> {
        let hint = self.leader_hints.read().get(&group).copied();
        hint.or(default).filter(|node| !self.is_suspected(*node))
    }

    pub fn record_leader(&self, group: GroupId, node: NodeId) {
        if self.leader_hints.write().insert(group, node) != Some(node) {
            self.leader_searches.report_new_leader(group);
        }
    }

    /// Lets a caller tell a request that it has abandoned before sending it from one that may have arrived.
    pub async fn wait_for_connection(&self, node: NodeId, channel: Channel) -> Result<(), CallError> {
        self.connect(node, channel).await.map(drop)
    }

    pub(crate) async fn retry_on_replicas<R: Request>(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        request: &R,
        deadline: Instant,
        progress: &CallProgress,
    ) -> Result<(R::Response, NodeId)> {
        self.discover_nodes(replicas).await;
        loop {
            // Erasing its type keeps the futures of the callers within the compiler's recursion limit.
            let rounds = self.run_rounds(group, replicas, request, deadline, progress).boxed();
            tokio::select! {
                biased;
                result = rounds => return result,
                () = self.wait_for_new_leader(progress) => progress.running_nodes.lock().clear(),
            }
        }
    }

    /// Completes when another call has found a new leader, and no responsive node has this call.
    async fn wait_for_new_leader(&self, progress: &CallProgress) {
        let search = progress.search.wait().await;
        loop {
            search.wait_for_new_leader().await;
            if progress.running_nodes.lock().iter().all(|node| self.is_suspected(*node)) {
                return;
            }
        }
    }

    async fn run_rounds<R: Request>(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        request: &R,
        deadline: Instant,
        progress: &CallProgress,
    ) -> Result<(R::Response, NodeId)> {
        let cached_leader = self.leader_hints.read().get(&group).copied();
        let policy = FailoverPolicy {
            order: NodeOrder::AsListed,
            preferred_node: cached_leader,
            hedge: Hedge::After(HEDGE_DELAY),
            // The caller's timeout ends the call, so that the last moments before `deadline` are used too.
            retry_deadline: Some(deadline + Duration::from_secs(1)),
            is_retryable: is_transient,
            fails_if_unresponsive: false,
        };
        let mut attempt_count = 0;
        // The pool probes a suspected replica by itself, and a request that it cannot answer has an unknown outcome.
        let list_candidates = |_| {
            let mut candidates = self.resolve_replicas(group, replicas);
            if candidates.iter().any(|node| !self.is_suspected(*node)) {
                candidates.retain(|node| !self.is_suspected(*node));
            }
            attempt_count += 1;
            if attempt_count > candidates.len() {
                progress.is_delayed.notify_one();
            }
            candidates
        };
        let run_attempt = |Attempt { node, is_hedge }| async move {
            if is_hedge {
                progress.is_delayed.notify_one();
            }
            let result = self.attempt_call_unless_redirected(group, node, request, progress).await;
            result.inspect_err(|error| {
                let mut last_error = progress.last_error.lock();
                if last_error.is_none() || !matches!(error, CallError::NotLeader { .. }) {
                    *last_error = Some(error.clone().into());
                }
            })
        };
        let (response, node) = self.run_with_failover(policy, list_candidates, run_attempt).await?;
        if cached_leader != Some(node) {
            self.record_leader(group, node);
        }
        Ok((response, node))
    }

    async fn attempt_call_unless_redirected<R: Request>(
        &self,
        group: GroupId,
        node: NodeId,
        request: &R,
        progress: &CallProgress,
    ) -> Result<R::Response, CallError> {
        let join_search_if = |is_needed: bool| {
            if is_needed && !progress.search.initialized() {
                _ = progress
                    .search
                    .set(self.leader_searches.join_search(group, compute_method_id(R::METHOD)));
            }
            progress.search.get()
        };
        let search = join_search_if(self.leader_searches.is_running(group));
        if let Some(redirect) = search.and_then(|search| search.find_redirect(node, Instant::now())) {
            return Err(redirect);
        }
        progress.running_nodes.lock().push(node);
        let result = self.attempt_call(node, request, &progress.unresolved_count).await;
        progress.running_nodes.lock().retain(|running| *running != node);
        if let Some(search) = join_search_if(matches!(result, Err(CallError::NotLeader { .. }))) {
            search.record_result(node, &result, Instant::now());
        }
        result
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
