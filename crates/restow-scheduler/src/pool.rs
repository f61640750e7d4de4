//! Threads of one priority with a bounded, fair queue.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use restow_types::{Error, Result};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::continuation::deliver_and_continue;
use crate::fair_queue::{FairQueue, JobCounts, JobKey};
use crate::{Owner, Priority};

/// A user and a connection may together hold as many jobs as there are free slots, so none can take them all.
const QUEUE_CAPACITY: usize = 16_384;
/// At most this many threads have been woken and have yet to run. Each wakes more if jobs still wait. On a machine
/// without idle cores, the threads that run then take those jobs, with warm caches and no context switch.
const MAX_WAKING_THREAD_COUNT: usize = 2;
/// A thread without a job for this long releases its allocator's free memory. See journal/allocator.md.
const IDLE_RELEASE_DELAY: Duration = Duration::from_secs(1);
/// After this much longer it exits, unless it is the last. Its heap would otherwise keep what other threads have freed.
const IDLE_EXIT_DELAY: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 10 });

thread_local! {
    static HAS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone, Debug, Default)]
pub struct JobOptions {
    pub owner: Owner,
    /// The owner's jobs that arrive within this time run first.
    pub deferral: Duration,
    /// A job that has not started by then fails with `Overloaded`.
    pub deadline: Option<Instant>,
}

/// The state of a pool, seen from one owner.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    pub jobs: JobCounts,
    /// The time until a new job of the owner would start, which is less if the owner has few.
    pub owner_delay: Duration,
}

struct State {
    queue: FairQueue<Job>,
    arrival_count: u64,
    thread_count: usize,
    /// The thread that became idle last is woken first. So a burst's extra threads stay idle afterwards, and release
    /// their memory.
    idle_threads: Vec<Arc<Condvar>>,
    /// The threads that were taken from `idle_threads`, and have not run since.
    waking_thread_count: usize,
    is_closed: bool,
}

impl State {
    /// Returns a thread that the caller must wake. While a job waits, some thread is waking or none is idle.
    fn take_idle_thread(&mut self) -> Option<Arc<Condvar>> {
        let is_needed = self.waking_thread_count < self.queue.waiting_count.min(MAX_WAKING_THREAD_COUNT);
        let wakeup = self.idle_threads.pop_if(|_| is_needed)?;
        self.waking_thread_count += 1;
        Some(wakeup)
    }
}

struct Shared {
    state: Mutex<State>,
}

/// Threads start when they are needed, and end when they have long been idle or the pool is dropped.
pub struct WorkerPool {
    name: &'static str,
    priority: Priority,
    max_thread_count: usize,
    set_up_thread: fn(),
    shared: Arc<Shared>,
}

/// Removes a job from the queue when its caller is cancelled.
struct CancelGuard<'a>(&'a Shared, &'a Owner, JobKey);

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        let _job = self.0.state.lock().queue.cancel_job(self.1, self.2);
    }
}

impl WorkerPool {
    pub fn new(name: &'static str, priority: Priority, max_thread_count: usize) -> Self {
        let state = State {
            queue: FairQueue::new(),
            arrival_count: 0,
            thread_count: 0,
            idle_threads: Vec::new(),
            waking_thread_count: 0,
            is_closed: false,
        };
        let shared = Arc::new(Shared { state: Mutex::new(state) });
        Self { name, priority, max_thread_count: max_thread_count.max(1), set_up_thread: || {}, shared }
    }

    /// Makes each thread call `set_up_thread` before its first job.
    pub fn with_thread_setup(mut self, set_up_thread: fn()) -> Self {
        self.set_up_thread = set_up_thread;
        self
    }

    pub fn get_max_thread_count(&self) -> usize {
        self.max_thread_count
    }

    pub fn get_backlog(&self, owner: &Owner) -> Backlog {
        let state = self.shared.state.lock();
        let jobs = state.queue.count_jobs(owner);
        // Each other flow runs at most one job for each of the owner's.
        let user_job_count = jobs.of_user.min((jobs.of_connection + 1) * jobs.connection_count);
        let earlier_count = jobs.total.min((user_job_count + 1) * jobs.user_count);
        let waiting_count = (earlier_count + 1).saturating_sub(self.max_thread_count);
        Backlog { jobs, owner_delay: self.estimate_delay(&state, waiting_count) }
    }

    pub fn count_waiting_jobs(&self) -> usize {
        self.shared.state.lock().queue.waiting_count
    }

    /// Returns the time until every job that waits now has started.
    pub fn estimate_total_delay(&self) -> Duration {
        let state = self.shared.state.lock();
        self.estimate_delay(&state, state.queue.waiting_count)
    }

    fn estimate_delay(&self, state: &State, job_count: usize) -> Duration {
        state.queue.mean_duration * job_count as u32 / self.max_thread_count as u32
    }

    /// Runs the node's or the client's own `job`.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_job_with(&JobOptions::default(), job).await
    }

    /// Fails at once with `Overloaded` if the queue is full. Dropping the future cancels a job that still waits.
    pub async fn run_job_with<T: Send + 'static>(
        &self,
        options: &JobOptions,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let name = self.name;
        let deadline = options.deadline;
        let run_unless_late = move || match deadline {
            Some(deadline) if Instant::now() >= deadline => {
                Err(Error::overloaded(format!("timed out in the {name} queue; retry later")))
            }
            _ => job(),
        };
        // A background thread can wait long for a core, and must not hold a connection's stream meanwhile.
        let may_continue = self.priority != Priority::Background;
        let run_and_deliver = move || {
            let result = run_unless_late();
            let deliver = || drop(sender.send(result));
            if may_continue { deliver_and_continue(deliver) } else { deliver() }
        };
        let key = self.push_job(options, Box::new(run_and_deliver))?;
        let guard = CancelGuard(&self.shared, &options.owner, key);
        let result = receiver.await;
        std::mem::forget(guard);
        result.map_err(|_| Error::internal(format!("a {name} job panicked; see the log")))?
    }

    fn push_job(&self, options: &JobOptions, job: Job) -> Result<JobKey> {
        let due_time = Instant::now() + options.deferral;
        let mut state = self.shared.state.lock();
        let jobs = state.queue.count_jobs(&options.owner);
        if jobs.of_user + jobs.of_connection >= QUEUE_CAPACITY - jobs.total {
            return Err(Error::overloaded(format!(
                "the {} queue has {} jobs; retry later",
                self.name, jobs.total
            )));
        }
        if jobs.total >= state.thread_count && state.thread_count < self.max_thread_count {
            match self.spawn_thread() {
                Ok(()) => state.thread_count += 1,
                Err(error) if state.thread_count == 0 => return Err(error),
                Err(_) => {}
            }
        }
        state.arrival_count += 1;
        let key = (due_time, state.arrival_count);
        state.queue.push_job(&options.owner, key, job);
        let idle_thread = state.take_idle_thread();
        drop(state);
        idle_thread.inspect(|wakeup| _ = wakeup.notify_one());
        Ok(key)
    }

    fn spawn_thread(&self) -> Result<()> {
        let name = self.name;
        let priority = self.priority;
        let set_up_thread = self.set_up_thread;
        let shared = self.shared.clone();
        let run_thread = move || {
            HAS_LOW_PRIORITY.set(priority != Priority::Normal);
            priority.apply_to_current_thread();
            set_up_thread();
            run_jobs(&shared);
        };
        let spawn_thread = move || {
            let thread = std::thread::Builder::new().name(name.to_owned()).spawn(run_thread);
            thread
                .map(drop)
                .map_err(|error| Error::overloaded(format!("cannot start a {name} thread: {error}")))
        };
        // A thread inherits its creator's priority, and cannot raise it.
        let Some(runtime) = Handle::try_current().ok().filter(|_| HAS_LOW_PRIORITY.get()) else {
            return spawn_thread();
        };
        let shared = self.shared.clone();
        runtime.spawn(async move { spawn_thread().inspect_err(|_| shared.state.lock().thread_count -= 1) });
        Ok(())
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_closed = true;
        state.waking_thread_count += state.idle_threads.len();
        state.idle_threads.drain(..).for_each(|wakeup| _ = wakeup.notify_one());
    }
}

fn run_jobs(shared: &Shared) {
    let mut state = shared.state.lock();
    let wakeup = Arc::new(Condvar::new());
    let mut has_released_memory = false;
    while !state.is_closed {
        let Some((job, started_job)) = state.queue.start_job() else {
            if !has_released_memory {
                if !wait_for_job(&mut state, &wakeup, false, IDLE_RELEASE_DELAY) {
                    MutexGuard::unlocked(&mut state, restow_allocator::release_thread_memory);
                    has_released_memory = true;
                }
            } else if state.thread_count == 1 {
                wait_for_job(&mut state, &wakeup, true, Duration::MAX);
            } else if !wait_for_job(&mut state, &wakeup, true, IDLE_EXIT_DELAY) && state.thread_count > 1 {
                state.thread_count -= 1;
                return;
            }
            continue;
        };
        has_released_memory = false;
        let idle_threads: [_; MAX_WAKING_THREAD_COUNT] = std::array::from_fn(|_| state.take_idle_thread());
        let duration = MutexGuard::unlocked(&mut state, || {
            idle_threads.into_iter().flatten().for_each(|wakeup| _ = wakeup.notify_one());
            let start_time = Instant::now();
            // A panic drops the job's sender, which fails that call alone.
            let _ = catch_unwind(AssertUnwindSafe(job));
            start_time.elapsed()
        });
        state.queue.end_job(started_job, duration);
    }
}

/// Returns false after `timeout`. A thread that has released its memory is woken last.
fn wait_for_job(
    state: &mut MutexGuard<State>,
    wakeup: &Arc<Condvar>,
    has_released_memory: bool,
    timeout: Duration,
) -> bool {
    let index = if has_released_memory { 0 } else { state.idle_threads.len() };
    state.idle_threads.insert(index, wakeup.clone());
    let is_notified = !wakeup.wait_for(state, timeout).timed_out();
    // A job can take the thread from the list just after the timeout. Its notification then ends a later wait.
    let is_taken = state.idle_threads.extract_if(.., |other| Arc::ptr_eq(other, wakeup)).count() == 0;
    state.waking_thread_count -= usize::from(is_taken);
    is_notified || is_taken
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use futures::future::{BoxFuture, join_all};
    use futures::{FutureExt, poll};
    use restow_types::ErrorKind;

    use super::*;

    /// Returns a pool whose only thread is busy until the sender is dropped.
    fn create_blocked_pool() -> (WorkerPool, mpsc::Sender<()>) {
        let pool = WorkerPool::new("test", Priority::Normal, 1);
        let (started_sender, started) = mpsc::channel();
        let (release, released) = mpsc::channel();
        let job = move || {
            started_sender.send(()).unwrap();
            Ok(released.recv().is_ok())
        };
        let mut call = pool.run_job(job).boxed();
        assert!((&mut call).now_or_never().is_none());
        started.recv().unwrap();
        drop(call);
        (pool, release)
    }

    fn create_options(user: &str, connection_id: u64) -> JobOptions {
        JobOptions { owner: Owner { user: user.into(), connection_id }, ..JobOptions::default() }
    }

    /// Returns the call if the job was queued.
    fn queue_job(pool: &WorkerPool, options: JobOptions) -> Option<BoxFuture<'_, Result<()>>> {
        let mut call = async move { pool.run_job_with(&options, || Ok(())).await }.boxed();
        let result = (&mut call).now_or_never();
        result
            .map(|result| assert_eq!(result.unwrap_err().kind, ErrorKind::Overloaded))
            .is_none()
            .then_some(call)
    }

    #[tokio::test]
    async fn every_idle_thread_starts_a_job_of_a_burst_while_the_others_block() {
        let thread_count = 4 * MAX_WAKING_THREAD_COUNT;
        let pool = WorkerPool::new("test", Priority::Normal, thread_count);
        // The first burst starts the threads, and the later ones find them idle.
        for _ in 0..50 {
            let barrier = Arc::new(Barrier::new(thread_count));
            let calls = (0..thread_count).map(|_| {
                let barrier = barrier.clone();
                pool.run_job(move || Ok(barrier.wait().is_leader()))
            });
            assert_eq!(join_all(calls).await.into_iter().filter(|it| *it == Ok(true)).count(), 1);
        }
    }

    #[tokio::test]
    async fn a_job_overtakes_a_deferred_one_only_within_the_deferral() {
        let (pool, release) = create_blocked_pool();
        let order = Arc::new(Mutex::new(Vec::new()));
        let submit = async |name, deferral| {
            let order = order.clone();
            let job = move || {
                order.lock().push(name);
                Ok(())
            };
            pool.run_job_with(&JobOptions { deferral, ..JobOptions::default() }, job).await
        };
        let mut old_call = Box::pin(submit("old", Duration::from_millis(10)));
        assert!(poll!(&mut old_call).is_pending());
        tokio::time::sleep(Duration::from_millis(20)).await;
        let new_calls = [submit("long", Duration::from_secs(3600)), submit("short", Duration::ZERO)];
        let mut calls = join_all(new_calls.map(Box::pin).into_iter().chain([old_call]));
        assert!(poll!(&mut calls).is_pending());
        drop(release);
        calls.await;
        assert_eq!(*order.lock(), ["old", "short", "long"]);
    }

    #[test]
    fn a_connection_that_fills_its_share_is_rejected_until_it_cancels_and_others_are_not() {
        let (pool, _release) = create_blocked_pool();
        let mut calls: Vec<_> = std::iter::from_fn(|| queue_job(&pool, create_options("a", 1))).collect();
        assert_eq!(calls.len(), QUEUE_CAPACITY / 3);
        calls.pop();
        assert!(queue_job(&pool, create_options("a", 1)).is_some());
        for options in [create_options("a", 2), create_options("b", 3)] {
            let backlog = pool.get_backlog(&options.owner);
            assert!(backlog.owner_delay * 100 < pool.estimate_total_delay(), "{backlog:?}");
            assert!(queue_job(&pool, options).is_some());
        }
    }

    #[tokio::test]
    async fn the_threads_of_a_burst_exit_under_a_steady_load() {
        let pool = WorkerPool::new("test", Priority::Normal, 8);
        let barrier = Arc::new(Barrier::new(8));
        let wait_for_others = |barrier: Arc<Barrier>| pool.run_job(move || Ok(barrier.wait().is_leader()));
        join_all(std::iter::repeat_n(barrier, 8).map(wait_for_others)).await;
        let polling =
            restow_wait::Polling { timeout: Duration::from_secs(60), interval: Duration::from_millis(5) };
        let have_exited = async || {
            pool.run_job(|| Ok(())).await.unwrap();
            pool.shared.state.lock().thread_count <= 2
        };
        polling.wait_until("the idle threads have exited", have_exited).await;
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_thread_does_not_inherit_the_priority_of_the_job_that_starts_it() {
        let read_niceness = || Ok(rustix::process::getpriority_process(None).unwrap());
        let low_pool = WorkerPool::new("low", Priority::Low, 1);
        let runtime = Handle::current();
        let run_inner_job =
            move || runtime.block_on(WorkerPool::new("normal", Priority::Normal, 1).run_job(read_niceness));
        assert_eq!(low_pool.run_job(run_inner_job).await, read_niceness());
    }

    #[tokio::test]
    async fn a_job_past_its_deadline_does_not_run() {
        let pool = WorkerPool::new("test", Priority::Normal, 1);
        let options = JobOptions { deadline: Some(Instant::now()), ..JobOptions::default() };
        assert_eq!(pool.run_job_with(&options, || Ok(())).await.unwrap_err().kind, ErrorKind::Overloaded);
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_own_job() {
        let pool = WorkerPool::new("test", Priority::Background, 1);
        assert_eq!(pool.run_job::<()>(|| panic!("expected")).await.unwrap_err().kind, ErrorKind::Internal);
        assert_eq!(pool.run_job(|| Ok(7)).await, Ok(7));
    }
}
