//! Combines a node's calls to a table log, so that a busy leader gets fewer and larger ones. No call waits for a timer.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::messages::table::{Batch, BatchableRequest};
use restow_protocol::{HandlerError, Request, TableHandle};
use restow_types::{Result, TableId};
use tokio::sync::oneshot;

/// With two, a request rarely waits while the leader is fast.
const MAX_RUNNING_CALL_COUNT: usize = 2;
const MAX_BATCH_LENGTH: usize = 32;
/// After this long, each request of a batch is sent alone, and the next batch starts.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

type QueuedRequest<R> = (Arc<R>, oneshot::Sender<<R as Request>::Response>);

struct Queue<R: BatchableRequest> {
    requests: VecDeque<QueuedRequest<R>>,
    running_count: usize,
}

/// A table has a queue while any of its calls runs.
pub(crate) struct CallBatcher<R: BatchableRequest>(Mutex<HashMap<TableId, Queue<R>>>);

impl<R: BatchableRequest> Default for CallBatcher<R> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<R: BatchableRequest> CallBatcher<R> {
    /// Like [`TableHandle::call_leader`], except that after any error the request may have had its effect.
    pub async fn call_leader(
        self: &Arc<Self>,
        table: &Arc<TableHandle>,
        request: Arc<R>,
        deadline: Instant,
    ) -> Result<R::Response> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queues = self.0.lock();
            let create_queue = || Queue { requests: VecDeque::new(), running_count: 0 };
            let queue = queues.entry(table.get_location().id).or_insert_with(create_queue);
            queue.requests.push_back((request.clone(), sender));
            if queue.running_count < MAX_RUNNING_CALL_COUNT {
                queue.running_count += 1;
                tokio::spawn(self.clone().send_batches(table.clone()));
            }
        }
        match tokio::time::timeout_at(deadline.min(Instant::now() + BATCH_TIMEOUT).into(), receiver).await {
            Ok(Ok(response)) => Ok(response),
            _ => table.call_leader(&*request, deadline).await,
        }
    }

    async fn send_batches(self: Arc<Self>, table: Arc<TableHandle>) {
        while let Some(batch) = self.take_batch(table.get_location().id) {
            let (requests, senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let responses = table.call_leader(&Batch(requests), Instant::now() + BATCH_TIMEOUT).await;
            for (sender, response) in senders.into_iter().zip(responses.unwrap_or_default()) {
                _ = response.map(|response| sender.send(response));
            }
        }
    }

    /// Ends one running call if no request waits.
    fn take_batch(&self, table: TableId) -> Option<Vec<QueuedRequest<R>>> {
        let mut queues = self.0.lock();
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
