//! Keeps a backlog of appends in the client.
//!
//! Each append that waits at a container's leader is rejected at the seal, and then looks for the next leader. With
//! thousands waiting, those calls alone would keep the backlog from shrinking.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use restow_types::{Error, Result, TableId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

/// Opening takes one round trip, so this allows thousands of appends a second.
const MAX_OPENING_APPEND_COUNT: usize = 16;

struct StreamQueue {
    permits: Arc<Semaphore>,
    opened_count: AtomicU64,
}

/// By table and write stream.
#[derive(Default)]
pub(crate) struct StreamQueues(Mutex<HashMap<(TableId, u32), Weak<StreamQueue>>>);

/// The right to open an upload for the first time. An append that is uploaded again does not queue again.
pub(super) struct StreamTurn {
    queue: Arc<StreamQueue>,
    _permit: OwnedSemaphorePermit,
}

impl StreamTurn {
    pub fn record_progress(&self) {
        self.queue.opened_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl StreamQueues {
    /// Waits in arrival order. Fails if no earlier append opens its upload before a deadline from `get_deadline`.
    pub(super) async fn wait_for_turn(
        &self,
        table: TableId,
        stream: u32,
        get_deadline: impl Fn() -> Instant,
    ) -> Result<StreamTurn> {
        let queue = self.get_queue(table, stream);
        let mut acquire_permit = pin!(queue.permits.clone().acquire_owned());
        loop {
            let opened_count = queue.opened_count.load(Ordering::Relaxed);
            if let Ok(permit) = timeout_at(get_deadline().into(), &mut acquire_permit).await {
                return Ok(StreamTurn { queue, _permit: permit.map_err(Error::internal)? });
            }
            if queue.opened_count.load(Ordering::Relaxed) == opened_count {
                return Err(Error::unavailable(format!(
                    "this client's earlier appends to write stream {stream} cannot start; retry"
                )));
            }
        }
    }

    pub(super) fn has_appends(&self, table: TableId, stream: u32) -> bool {
        self.0.lock().get(&(table, stream)).is_some_and(|queue| queue.strong_count() > 0)
    }

    fn get_queue(&self, table: TableId, stream: u32) -> Arc<StreamQueue> {
        let mut queues = self.0.lock();
        queues.get(&(table, stream)).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(MAX_OPENING_APPEND_COUNT));
            let queue = Arc::new(StreamQueue { permits, opened_count: AtomicU64::new(0) });
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert((table, stream), Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::try_join_all;
    use restow_types::ErrorKind;

    use super::*;

    #[tokio::test]
    async fn a_full_stream_holds_back_only_its_own_appends() {
        let queues = StreamQueues::default();
        let get_deadline = || Instant::now() + Duration::from_millis(5);
        let wait_for_turn = |stream| queues.wait_for_turn(TableId(1), stream, get_deadline);
        let mut turns = try_join_all((0..MAX_OPENING_APPEND_COUNT).map(|_| wait_for_turn(0))).await.unwrap();
        assert_eq!(wait_for_turn(0).await.err().unwrap().kind, ErrorKind::Unavailable);
        assert!(wait_for_turn(1).await.is_ok());

        // The wait outlasts its first deadline, because the queue moves meanwhile.
        let mut waiter = pin!(wait_for_turn(0));
        assert!(futures::poll!(&mut waiter).is_pending());
        turns[0].record_progress();
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert!(futures::poll!(&mut waiter).is_pending());
        turns.pop();
        assert!(waiter.await.is_ok());
    }
}
