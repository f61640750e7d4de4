//! The process's tokio runtimes, and waiting for them without the GIL.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::prelude::*;
use restow_scheduler::poll_on_caller_thread;
use restow_types::{Error, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::error::CallResult;
use crate::network::Network;

const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A query that lasts longer on its caller's thread becomes a task, so that `sql` returns and signals are handled.
const CALLER_THREAD_TIMEOUT: Duration = Duration::from_millis(20);
/// Huge pages for the code of queries take a few milliseconds, which a short script would not win back.
const HUGE_PAGE_OPERATION_COUNT: u64 = 64;

pub struct Runtimes {
    pub network: Network,
    tasks: Runtime,
    operation_count: AtomicU64,
}

/// They are never dropped, so exit waits for no task.
static RUNTIMES: OnceLock<std::io::Result<Runtimes>> = OnceLock::new();
/// Comparing process ids instead would take nine system calls for each query.
static IS_FORKED: AtomicBool = AtomicBool::new(false);

/// Returns whether this process is a fork of one that had started the runtime.
///
/// Such a process inherits locks and wait queues of threads that it lacks, including the process-wide ones of
/// parking_lot and rayon, so even a new runtime could deadlock.
fn is_forked() -> bool {
    IS_FORKED.load(Ordering::Relaxed)
}

#[allow(unsafe_code)]
fn register_fork_handler() -> std::io::Result<()> {
    extern "C" fn mark_forked() {
        IS_FORKED.store(true, Ordering::Relaxed);
    }
    // SAFETY: the handler only stores to an atomic, which the child of a fork may do, and Python never unloads a module.
    match unsafe { libc::pthread_atfork(None, None, Some(mark_forked)) } {
        0 => Ok(()),
        code => Err(std::io::Error::from_raw_os_error(code)),
    }
}

/// Starts the runtimes at the first call.
pub fn get_runtimes() -> Result<&'static Runtimes> {
    check_process()?;
    let start_runtimes = || {
        register_fork_handler()?;
        // After `faulthandler.enable()`, a trap's signal would end the process.
        restow_sandbox::disable_signal_handlers();
        let tasks = Builder::new_multi_thread().enable_all().thread_name("restow").build()?;
        Ok(Runtimes { network: Network::start()?, tasks, operation_count: AtomicU64::new(0) })
    };
    let runtimes = RUNTIMES.get_or_init(start_runtimes);
    runtimes.as_ref().map_err(|error| Error::internal(format!("cannot start the client's threads: {error}")))
}

impl Runtimes {
    fn spawn<T: Send + 'static>(&'static self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let guard = self.network.track_task();
        Task(self.tasks.spawn(future.map(move |output| (output, guard).0)))
    }

    /// Runs `operation` on the calling thread while it is short. Returns its task if it has not ended by then.
    pub fn start_operation(&'static self, mut operation: BoxFuture<'static, ()>) -> Option<Task<()>> {
        if self.operation_count.fetch_add(1, Ordering::Relaxed) == HUGE_PAGE_OPERATION_COUNT {
            self.tasks.spawn_blocking(restow_allocator::collapse_hot_code);
        }
        let poll_operation = poll_fn(|context| poll_on_caller_thread(operation.as_mut(), context));
        let outcome = self.network.block_on(async { timeout(CALLER_THREAD_TIMEOUT, poll_operation).await });
        (outcome != Ok(Some(()))).then(|| self.spawn(operation))
    }
}

/// Dropping it cancels the task.
pub struct Task<T>(JoinHandle<T>);

impl<T> Task<T> {
    pub fn abort(&self) {
        self.0.abort();
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.abort();
    }
}

fn check_process() -> Result<()> {
    if is_forked() {
        return Err(Error::invalid_input(
            "this process was forked after its parent had used restow, whose threads do not survive a fork; \
             start workers with multiprocessing.get_context(\"spawn\"), or fork before the first operation",
        ));
    }
    Ok(())
}

/// A value that belongs to the runtime. A forked process can neither use nor drop it.
pub struct ProcessLocal<T>(Option<T>);

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }

    pub fn get(&self) -> Result<&T> {
        check_process()?;
        Ok(self.0.as_ref().expect("only drop takes the value"))
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if is_forked() {
            std::mem::forget(self.0.take());
        }
    }
}

/// Starts a task, which is cancelled if the returned future is dropped.
pub fn spawn_task<T: Send + 'static>(
    operation: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<impl Future<Output = Result<T>> + Send> {
    let mut task = get_runtimes()?.spawn(operation);
    Ok(async move { (&mut task.0).await.map_err(Error::internal)? })
}

/// Runs `operation` as a task, so that a computation that does not yield cannot delay a signal handler.
pub fn run_task<T: Send + 'static>(
    py: Python<'_>,
    operation: impl Future<Output = Result<T>> + Send + 'static,
) -> CallResult<T> {
    Ok(wait_interruptibly(py, spawn_task(operation)?)??)
}

/// Waits for `future` without the GIL, and drops it if a signal handler raises an exception.
///
/// `future` is polled outside the runtime, so it may only wait for tasks and channels. It is polled at least
/// every [`SIGNAL_POLL_INTERVAL`].
pub fn wait_interruptibly<T: Send>(py: Python<'_>, future: impl Future<Output = T> + Send) -> PyResult<T> {
    let mut future = pin!(future);
    py.check_signals()?;
    // Releasing the GIL would let another thread take it, and this one would wait to get it back.
    if let Some(output) = future.as_mut().now_or_never() {
        return Ok(output);
    }
    loop {
        if let Poll::Ready(output) = py.detach(|| poll_until_timeout(future.as_mut())) {
            return Ok(output);
        }
        py.check_signals()?;
    }
}

/// Like [`wait_interruptibly`], for a thread that may not take the GIL.
pub fn wait_without_signals<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = poll_until_timeout(future.as_mut()) {
            return output;
        }
    }
}

/// Uses no timer of the runtime, which would not fire while all workers compute.
fn poll_until_timeout<F: Future>(mut future: Pin<&mut F>) -> Poll<F::Output> {
    let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
    let deadline = Instant::now() + SIGNAL_POLL_INTERVAL;
    loop {
        let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
        match deadline.checked_duration_since(Instant::now()) {
            Some(remaining) if poll.is_pending() => thread::park_timeout(remaining),
            _ => return poll,
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
