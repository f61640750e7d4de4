//! Futures that continue on the thread of the job that they wait for.
//!
//! Handing a result to an async task wakes another thread, which costs more than a short scan does, and that thread
//! then finds the result in no cache. See journal/query-cost.md.

use std::cell::{Cell, RefCell};
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// A future takes a few units of its tokio task's budget of 128, and one that finds none left is woken again.
const MAX_BATCH_LENGTH: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Other,
    /// The thread is delivering a job's result, and holds no lock.
    Delivering,
    Continuing,
}

thread_local! {
    static PHASE: Cell<Phase> = const { Cell::new(Phase::Other) };
    /// The latest batch that this thread has spawned.
    static OPEN_BATCH: RefCell<Weak<Batch>> = const { RefCell::new(Weak::new()) };
}

struct Task {
    /// `None` once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    runtime: Handle,
}

/// The futures that one thread has woken in a row, as a version read wakes its queries. A tokio task for each would
/// wake the other workers, and each of them would run the same code from cold caches. `None` once it has started.
type Batch = Mutex<Option<Vec<Arc<Task>>>>;

impl Task {
    fn add_to_batch(self: Arc<Self>) {
        let open_batch = OPEN_BATCH.try_with(|batch| batch.borrow().upgrade()).ok().flatten();
        if let Some(batch) = open_batch
            && let Some(tasks) = &mut *batch.lock()
            && tasks.len() < MAX_BATCH_LENGTH
            && tasks[0].runtime.id() == self.runtime.id()
        {
            return tasks.push(self);
        }
        let runtime = self.runtime.clone();
        let batch = Arc::new(Mutex::new(Some(vec![self])));
        _ = OPEN_BATCH.try_with(|open_batch| open_batch.replace(Arc::downgrade(&batch)));
        runtime.spawn(async move {
            let tasks = batch.lock().take();
            tasks.into_iter().flatten().for_each(|task| task.poll_future());
        });
    }

    fn poll_future(self: &Arc<Self>) {
        let mut slot = self.future.lock();
        let waker = Waker::from(self.clone());
        if slot
            .as_mut()
            .is_some_and(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready())
        {
            *slot = None;
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if PHASE.get() == Phase::Delivering {
            PHASE.set(Phase::Continuing);
            let _context = self.runtime.enter();
            self.poll_future();
        } else {
            self.add_to_batch();
        }
    }
}

/// Runs `future` on the calling thread until it first waits. The thread of a [`crate::WorkerPool`] job continues it
/// when that job ends, and the current runtime does after any other event.
///
/// So `future` must not block, nor take a lock that a thread of higher priority needs often.
pub fn start_continuable(future: BoxFuture<'static, ()>) {
    Arc::new(Task { future: Mutex::new(Some(future)), runtime: Handle::current() }).poll_future();
}

/// Returns whether the caller is a future that a job's thread is continuing.
pub fn is_continuing_job() -> bool {
    PHASE.get() == Phase::Continuing
}

/// Calls `deliver`, and runs the future of [`start_continuable`] that it wakes.
pub(crate) fn deliver_and_continue(deliver: impl FnOnce()) {
    struct PhaseGuard;
    impl Drop for PhaseGuard {
        fn drop(&mut self) {
            PHASE.set(Phase::Other);
        }
    }
    let _guard = PhaseGuard;
    PHASE.set(Phase::Delivering);
    deliver();
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::oneshot;

    use super::*;
    use crate::{Priority, WorkerPool};

    #[tokio::test]
    async fn a_future_continues_on_its_jobs_thread_and_otherwise_on_the_runtime() {
        let (release, released) = mpsc::channel::<()>();
        let (sender, receiver) = oneshot::channel();
        start_continuable(Box::pin(async move {
            let pool = WorkerPool::new("test", Priority::Normal, 1);
            pool.run_job(move || Ok(released.recv().is_ok())).await.unwrap();
            let after_job = is_continuing_job();
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            tokio::task::yield_now().await;
            sender.send((after_job, is_continuing_job())).unwrap();
        }));
        drop(release);
        assert_eq!(receiver.await, Ok((true, false)));
    }
}
