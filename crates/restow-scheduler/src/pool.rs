//! Threads of one priority with a bounded, fair queue.

use std::cell::{Cell, OnceCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use restow_types::{Error, Result};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::continuation::deliver_and_continue;
use crate::fair_queue::{FairQueue, JobCounts, JobKey};
use crate::{Owner, Priority, estimate_thread_cpu_time};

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
    /// The time that the thread's job has been blocked, and the start of its current wait.
    static BLOCKED_TIME: Cell<(Duration, Option<Instant>)> = const { Cell::new((Duration::ZERO, None)) };
    static CURRENT_POOL: OnceCell<Arc<Shared>> = const { OnceCell::new() };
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
    /// The running jobs that are between two calls of [`set_thread_blocked`].
    blocked_count: usize,
    config: PoolConfig,
    is_closed: bool,
}

#[derive(Clone, Copy)]
struct PoolConfig {
    name: &'static str,
    priority: Priority,
    max_thread_count: usize,
    max_blocked_count: usize,
    /// See [`WorkerPool::with_cpu_time_rounds`].
    quantum: Option<Duration>,
    set_up_thread: fn(),
}

impl State {
    /// Returns the number of running jobs from which on no other starts.
    fn get_job_limit(&self) -> usize {
        self.config.max_thread_count + self.blocked_count.min(self.config.max_blocked_count)
    }

    fn needs_thread(&self, job_count: usize) -> bool {
        self.thread_count < job_count.min(self.get_job_limit())
    }

    fn count_startable_jobs(&self) -> usize {
        self.queue.waiting_count.min(self.get_job_limit().saturating_sub(self.queue.running_count))
    }

    fn estimate_delay(&self, job_count: usize) -> Duration {
        self.queue.mean_duration * job_count as u32 / self.get_job_limit() as u32
    }

    /// Returns a thread that the caller must wake. While a job can start, some thread is waking or none is idle.
    fn take_idle_thread(&mut self) -> Option<Arc<Condvar>> {
        let is_needed = self.waking_thread_count < self.count_startable_jobs().min(MAX_WAKING_THREAD_COUNT);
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
    /// A copy of that in `shared`, which needs no lock.
    config: PoolConfig,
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
        let max_thread_count = max_thread_count.max(1);
        Self::from_config(PoolConfig {
            name,
            priority,
            max_thread_count,
            max_blocked_count: 0,
            quantum: None,
            set_up_thread: || {},
        })
    }

    fn from_config(config: PoolConfig) -> Self {
        let state = State {
            queue: FairQueue::new(config.quantum.unwrap_or_default()),
            arrival_count: 0,
            thread_count: 0,
            idle_threads: Vec::new(),
            waking_thread_count: 0,
            blocked_count: 0,
            config,
            is_closed: false,
        };
        Self { config, shared: Arc::new(Shared { state: Mutex::new(state) }) }
    }

    /// Makes each thread call `set_up_thread` before its first job.
    pub fn with_thread_setup(self, set_up_thread: fn()) -> Self {
        Self::from_config(PoolConfig { set_up_thread, ..self.config })
    }

    /// Lets up to `max_blocked_count` jobs that have called [`set_thread_blocked`] run beside the other ones.
    pub fn with_blocked_threads(self, max_blocked_count: usize) -> Self {
        Self::from_config(PoolConfig { max_blocked_count, ..self.config })
    }

    /// Lets each connection use `quantum` in a round, and charges a job only its CPU time and the waits that it reports
    /// to [`set_thread_blocked`]. A short job that is preempted would otherwise cost its owner dozens of turns.
    pub fn with_cpu_time_rounds(self, quantum: Duration) -> Self {
        Self::from_config(PoolConfig { quantum: Some(quantum), ..self.config })
    }

    pub fn get_max_thread_count(&self) -> usize {
        self.config.max_thread_count
    }

    pub fn get_backlog(&self, owner: &Owner) -> Backlog {
        let state = self.shared.state.lock();
        let jobs = state.queue.count_jobs(owner);
        // Each other flow runs at most one job for each of the owner's, and the rest of its round.
        let connection_job_count = jobs.of_connection + state.queue.estimate_jobs_per_round();
        let user_job_count = jobs.of_user.min(connection_job_count * jobs.connection_count);
        let earlier_count = jobs.total.min((user_job_count + 1) * jobs.user_count);
        let waiting_count = (earlier_count + 1).saturating_sub(state.get_job_limit());
        Backlog { jobs, owner_delay: state.estimate_delay(waiting_count) }
    }

    pub fn count_waiting_jobs(&self) -> usize {
        self.shared.state.lock().queue.waiting_count
    }

    /// Returns the time until every job that waits now has started.
    pub fn estimate_total_delay(&self) -> Duration {
        let state = self.shared.state.lock();
        state.estimate_delay(state.queue.waiting_count)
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
        let name = self.config.name;
        let deadline = options.deadline;
        let run_unless_late = move || match deadline {
            Some(deadline) if Instant::now() >= deadline => {
                Err(Error::overloaded(format!("timed out in the {name} queue; retry later")))
            }
            _ => job(),
        };
        // A background thread can wait long for a core, and must not hold a connection's stream meanwhile.
        let may_continue = !matches!(self.config.priority, Priority::Background | Priority::Idle);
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
                self.config.name, jobs.total
            )));
        }
        if state.needs_thread(jobs.total + 1) {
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
        let shared = self.shared.clone();
        let config = self.config;
        let spawn_thread = move || start_thread(shared, config, config.priority);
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

/// `added_priority` is relative to that of the calling thread.
fn start_thread(shared: Arc<Shared>, config: PoolConfig, added_priority: Priority) -> Result<()> {
    let run_thread = move || {
        HAS_LOW_PRIORITY.set(config.priority != Priority::Normal);
        added_priority.apply_to_current_thread();
        (config.set_up_thread)();
        CURRENT_POOL.with(|pool| run_jobs(pool.get_or_init(|| shared)));
    };
    let thread = std::thread::Builder::new().name(config.name.to_owned()).spawn(run_thread);
    thread
        .map(drop)
        .map_err(|error| Error::overloaded(format!("cannot start a {} thread: {error}", config.name)))
}

/// Tells the pool of the calling thread, if it has one, that its job starts or stops waiting for something other than
/// a core. Another job can start meanwhile. Each call with true is followed by one with false.
pub fn set_thread_blocked(is_blocked: bool) {
    let Some(shared) = CURRENT_POOL.with(|pool| pool.get().cloned()) else { return };
    let (blocked_time, start_time) = BLOCKED_TIME.get();
    let wait = start_time.map_or(Duration::ZERO, |time| time.elapsed());
    BLOCKED_TIME.set((blocked_time + wait, is_blocked.then(Instant::now)));
    let mut state = shared.state.lock();
    if !is_blocked {
        state.blocked_count -= 1;
        return;
    }
    state.blocked_count += 1;
    // The new thread inherits this one's priority. If it cannot start, the jobs wait for the running ones.
    if state.needs_thread(state.queue.running_count + state.queue.waiting_count)
        && start_thread(shared.clone(), state.config, Priority::Normal).is_ok()
    {
        state.thread_count += 1;
    }
    let idle_thread = state.take_idle_thread();
    drop(state);
    idle_thread.inspect(|wakeup| _ = wakeup.notify_one());
}

fn run_jobs(shared: &Shared) {
    let mut state = shared.state.lock();
    let wakeup = Arc::new(Condvar::new());
    let mut has_released_memory = false;
    while !state.is_closed {
        let next_job = if state.count_startable_jobs() > 0 { state.queue.start_job() } else { None };
        let Some((job, started_job)) = next_job else {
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
        let charges_cpu_time = state.config.quantum.is_some();
        let (duration, cost) = MutexGuard::unlocked(&mut state, || {
            idle_threads.into_iter().flatten().for_each(|wakeup| _ = wakeup.notify_one());
            run_timed_job(job, charges_cpu_time)
        });
        state.queue.end_job(started_job, duration, cost);
    }
}

/// Returns the duration of `job`, and what its owner pays.
fn run_timed_job(job: Job, charges_cpu_time: bool) -> (Duration, Duration) {
    let start_time = Instant::now();
    let start_cpu_time = charges_cpu_time.then(estimate_thread_cpu_time);
    // A panic drops the job's sender, which fails that call alone.
    let _ = catch_unwind(AssertUnwindSafe(job));
    let duration = start_time.elapsed();
    let (blocked_time, _) = BLOCKED_TIME.take();
    let cpu_time = start_cpu_time.map(|start| estimate_thread_cpu_time().saturating_sub(start));
    (duration, cpu_time.map_or(duration, |cpu_time| cpu_time + blocked_time))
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
    async fn blocked_jobs_let_others_start_up_to_their_limit() {
        let pool = WorkerPool::new("test", Priority::Low, 1).with_blocked_threads(3);
        let peak_count = Arc::new(Mutex::new((0, 0)));
        let run_jobs = async |is_blocked: bool| {
            // It opens only once that many jobs run at the same time.
            let barrier = Arc::new(Barrier::new(if is_blocked { 4 } else { 1 }));
            let calls = (0..40).map(|_| {
                let barrier = barrier.clone();
                let counts = peak_count.clone();
                pool.run_job(move || {
                    let count_job = |change: i32| {
                        let (running_count, max_count) = &mut *counts.lock();
                        *running_count += change;
                        *max_count = (*running_count).max(*max_count);
                    };
                    count_job(1);
                    is_blocked.then(|| set_thread_blocked(true));
                    barrier.wait();
                    std::thread::sleep(Duration::from_micros(200));
                    is_blocked.then(|| set_thread_blocked(false));
                    count_job(-1);
                    Ok(())
                })
            });
            assert!(join_all(calls).await.iter().all(Result::is_ok));
            std::mem::take(&mut *peak_count.lock()).1
        };
        for is_blocked in [true, false, true] {
            assert_eq!(run_jobs(is_blocked).await, if is_blocked { 4 } else { 1 });
        }
    }

    #[tokio::test]
    async fn a_job_pays_for_a_wait_only_if_it_reports_it() {
        let wait = Duration::from_millis(200);
        let pool = WorkerPool::new("test", Priority::Normal, 1);
        for is_reported in [true, false] {
            let job = move || {
                is_reported.then(|| set_thread_blocked(true));
                std::thread::sleep(wait);
                is_reported.then(|| set_thread_blocked(false));
            };
            let (duration, cost) =
                pool.run_job(move || Ok(run_timed_job(Box::new(job), true))).await.unwrap();
            assert!(duration >= wait);
            assert_eq!(cost >= wait, is_reported, "{cost:?}");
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
