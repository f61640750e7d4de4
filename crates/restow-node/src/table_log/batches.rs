//! Combines a node's calls to a table log, so that a busy leader gets fewer and larger ones. No call waits for a timer.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::messages::table::{Batch, BatchableRequest};
use restow_protocol::{FailoverPolicy, HandlerError, Hedge, Request, TableHandle};
use restow_types::{GroupId, Result, TableId};
use tokio::sync::oneshot;

use crate::Node;
use crate::node::CALL_TIMEOUT;

/// With two, a request rarely waits while the leader is fast.
const MAX_RUNNING_CALL_COUNT: usize = 2;
const MAX_BATCH_LENGTH: usize = 32;
/// After this long, each request of a batch is sent alone, and the next batch starts. That multiplies the calls to a slow
/// leader, so it leaves only the time to get each request's error.
const BATCH_TIMEOUT: Duration = CALL_TIMEOUT.saturating_sub(Duration::from_secs(1));
/// After this long, another follower is asked too.
const FOLLOWER_HEDGE_DELAY: Duration = Duration::from_millis(20);

type QueuedRequest<R> = (Arc<R>, oneshot::Sender<<R as Request>::Response>);

struct Queue<R: BatchableRequest> {
    requests: VecDeque<QueuedRequest<R>>,
    running_count: usize,
}

/// Which replica of the log gets a batch.
pub(crate) enum BatchDestination {
    Leader,
    /// This node's own, or else a follower. One that cannot answer redirects to the leader.
    AnyReplica(Arc<Node>),
}

pub(crate) struct CallBatcher<R: BatchableRequest> {
    destination: BatchDestination,
    /// A table has a queue while any of its calls runs.
    queues: Mutex<HashMap<TableId, Queue<R>>>,
}

impl<R: BatchableRequest> CallBatcher<R> {
    pub fn new(destination: BatchDestination) -> Arc<Self> {
        Arc::new(Self { destination, queues: Mutex::default() })
    }

    /// Like [`TableHandle::call_leader`], except that after any error the request may have had its effect.
    pub async fn call_leader(
        self: &Arc<Self>,
        table: &Arc<TableHandle>,
        request: Arc<R>,
        deadline: Instant,
    ) -> Result<R::Response> {
        match self.call_in_batch(table, request.clone(), deadline).await {
            Some(response) => Ok(response),
            None => table.call_leader(&*request, deadline).await,
        }
    }

    /// Returns `None` if the request or its batch has failed or timed out.
    pub async fn call_in_batch(
        self: &Arc<Self>,
        table: &Arc<TableHandle>,
        request: Arc<R>,
        deadline: Instant,
    ) -> Option<R::Response> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queues = self.queues.lock();
            let create_queue = || Queue { requests: VecDeque::new(), running_count: 0 };
            let queue = queues.entry(table.get_location().id).or_insert_with(create_queue);
            queue.requests.push_back((request, sender));
            if queue.running_count < MAX_RUNNING_CALL_COUNT {
                queue.running_count += 1;
                tokio::spawn(self.clone().send_batches(table.clone()));
            }
        }
        tokio::time::timeout_at(deadline.min(Instant::now() + BATCH_TIMEOUT).into(), receiver)
            .await
            .ok()?
            .ok()
    }

    async fn send_batches(self: Arc<Self>, table: Arc<TableHandle>) {
        while let Some(batch) = self.take_batch(table.get_location().id) {
            let (requests, senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let responses = self.send_batch(&table, &Batch(requests)).await;
            for (sender, response) in senders.into_iter().zip(responses.unwrap_or_default()) {
                _ = response.map(|response| sender.send(response));
            }
        }
    }

    async fn send_batch(&self, table: &TableHandle, batch: &Batch<R>) -> Option<Vec<Option<R::Response>>> {
        let BatchDestination::AnyReplica(node) = &self.destination else {
            return table.call_leader(batch, Instant::now() + BATCH_TIMEOUT).await.ok();
        };
        let location = table.get_location();
        let leader = node.pool.find_likely_leader(GroupId::Table(location.id), None);
        let followers = Vec::from_iter(location.replicas.iter().copied().filter(|it| Some(*it) != leader));
        let policy = FailoverPolicy {
            preferred_node: location.replicas.contains(&node.id).then_some(node.id),
            hedge: Hedge::WithinBudget(FOLLOWER_HEDGE_DELAY),
            fails_if_unresponsive: true,
            ..FailoverPolicy::default()
        };
        let call = node.pool.call_any_node(&followers, policy, batch);
        let ((responses, _), _) = tokio::time::timeout(BATCH_TIMEOUT, call).await.ok()?.ok()?;
        Some(responses)
    }

    /// Ends one running call if no request waits.
    fn take_batch(&self, table: TableId) -> Option<Vec<QueuedRequest<R>>> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&table).expect("a running call keeps its queue");
        let waiting =
            std::iter::from_fn(|| queue.requests.pop_front()).filter(|(_, sender)| !sender.is_closed());
        let batch = Vec::from_iter(waiting.take(MAX_BATCH_LENGTH));
        if !batch.is_empty() {
            return Some(batch);
        }
        queue.running_count -= 1;
        if queue.running_count == 0 {
            queues.remove(&table);
        }
        None
    }
}

/// The requests run together, so they share a read barrier or a sync of the log.
pub(super) async fn handle_batch<
    R: BatchableRequest,
    F: Future<Output = Result<R::Response, HandlerError>>,
>(
    Batch(requests): Batch<R>,
    handle_request: impl Fn(R) -> F,
) -> Result<Vec<Option<R::Response>>, HandlerError> {
    let results = join_all(requests.into_iter().map(Arc::unwrap_or_clone).map(handle_request)).await;
    let convert_result = |result| match result {
        Err(redirect @ HandlerError::NotLeader { .. }) => Err(redirect),
        result => Ok(result.ok()),
    };
    results.into_iter().map(convert_result).collect()
}
