//! A pool of threads that runs reads, least-served query first.
//!
//! A page's turn is its arrival time plus a handicap that grows with the time that its query has already used.
//! Short queries thus overtake long ones, and because the handicap is capped, none starves.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use restow_types::{Error, Result};
use tokio::sync::oneshot;

const MAX_QUEUE_LENGTH: usize = 4096;
const MAX_HANDICAP: Duration = Duration::from_millis(200);
/// Consensus, appends and the network run at nice 0, so they preempt scans when every core is busy.
const SCAN_THREAD_NICE: i32 = 5;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    /// By turn, then by arrival number.
    jobs: BTreeMap<(Instant, u64), Job>,
    arrival_count: u64,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    job_added: Condvar,
}

pub(super) struct Scheduler(Arc<Shared>);

/// Removes a job from the queue when its caller is cancelled.
struct QueuedJob<'a>(&'a Shared, (Instant, u64));

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        let _job = self.0.queue.lock().jobs.remove(&self.1);
    }
}

impl Scheduler {
    pub fn new(thread_name: &str, thread_count: usize) -> Result<Self> {
        let scheduler = Self(Arc::default());
        for _ in 0..thread_count {
            let shared = scheduler.0.clone();
            let thread =
                std::thread::Builder::new().name(thread_name.to_owned()).spawn(move || run_jobs(&shared));
            thread
                .map_err(|error| Error::internal(format!("cannot start a {thread_name} thread: {error}")))?;
        }
        Ok(scheduler)
    }

    /// Runs `job` for a query that has used `service_time`. Fails at once with `Overloaded` if the queue is full.
    pub async fn run<T: Send + 'static>(
        &self,
        service_time: Duration,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let turn = Instant::now() + service_time.min(MAX_HANDICAP);
        let _queued_job = {
            let mut queue = self.0.queue.lock();
            if queue.jobs.len() >= MAX_QUEUE_LENGTH {
                return Err(Error::overloaded(format!("{MAX_QUEUE_LENGTH} reads are waiting; retry later")));
            }
            queue.arrival_count += 1;
            let key = (turn, queue.arrival_count);
            queue.jobs.insert(key, Box::new(move || drop(sender.send(job()))));
            QueuedJob(&self.0, key)
        };
        self.0.job_added.notify_one();
        receiver.await.map_err(|_| Error::internal("the read panicked; see the node's log"))?
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.job_added.notify_all();
    }
}

fn run_jobs(shared: &Shared) {
    // On Linux this changes only the calling thread. It fails if the process already has a lower priority.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, SCAN_THREAD_NICE);
    loop {
        let mut queue = shared.queue.lock();
        shared.job_added.wait_while(&mut queue, |queue| queue.jobs.is_empty() && !queue.is_closed);
        let Some((_, job)) = queue.jobs.pop_first() else { return };
        drop(queue);
        // A panic drops the job's sender, which fails that call alone.
        let _ = catch_unwind(AssertUnwindSafe(job));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use restow_types::ErrorKind;

    use super::*;

    /// Returns a scheduler whose only thread is busy until the sender is dropped.
    fn create_blocked_scheduler() -> (Scheduler, mpsc::Sender<()>) {
        let scheduler = Scheduler::new("test", 1).unwrap();
        let (started_sender, started) = mpsc::channel();
        let (release, released) = mpsc::channel();
        let job = move || {
            started_sender.send(()).unwrap();
            Ok(released.recv().is_ok())
        };
        let mut call = scheduler.run(Duration::ZERO, job).boxed();
        assert!((&mut call).now_or_never().is_none());
        started.recv().unwrap();
        drop(call);
        (scheduler, release)
    }

    #[tokio::test]
    async fn a_new_query_overtakes_a_long_one_only_within_the_handicap() {
        let (scheduler, release) = create_blocked_scheduler();
        let order = Arc::new(Mutex::new(Vec::new()));
        let submit = |name, service_time| {
            let order = order.clone();
            let job = move || {
                order.lock().push(name);
                Ok(())
            };
            scheduler.run(service_time, job).boxed()
        };
        let mut old_call = submit("old long", Duration::MAX);
        assert!(poll!(&mut old_call).is_pending());
        tokio::time::sleep(MAX_HANDICAP).await;
        let mut calls = join_all([submit("long", Duration::MAX), submit("short", Duration::ZERO), old_call]);
        assert!(poll!(&mut calls).is_pending());
        drop(release);
        calls.await;
        assert_eq!(*order.lock(), ["old long", "short", "long"]);
    }

    #[tokio::test]
    async fn a_full_queue_refuses_until_a_caller_cancels() {
        let (scheduler, _release) = create_blocked_scheduler();
        let submit = || scheduler.run(Duration::ZERO, || Ok(())).boxed();
        let mut calls: Vec<_> = (0..MAX_QUEUE_LENGTH).map(|_| submit()).collect();
        assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
        assert_eq!(submit().await.unwrap_err().kind, ErrorKind::Overloaded);
        calls.pop();
        assert!(submit().now_or_never().is_none());
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_own_job() {
        let scheduler = Scheduler::new("test", 1).unwrap();
        let error = scheduler.run::<()>(Duration::ZERO, || panic!("expected")).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Internal);
        assert_eq!(scheduler.run(Duration::ZERO, || Ok(7)).await, Ok(7));
    }
}
