//! The threads that keep disk access and verification off the async and consensus threads.

use std::panic::{AssertUnwindSafe, catch_unwind};

use restow_types::{Error, Result};
use tokio::sync::{Semaphore, oneshot};

/// A background thread gets about a third of the CPU time of a normal thread that competes with it.
const BACKGROUND_NICENESS: i32 = 5;

/// Appends and reorganizations share no queue, so verifying a reorganization never delays an append (I5).
pub(super) struct Workers {
    append_permits: Semaphore,
    background_threads: rayon::ThreadPool,
    /// One merge runs at a time on a node.
    pub merge_permit: Semaphore,
}

impl Workers {
    pub fn new() -> Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let background_threads = rayon::ThreadPoolBuilder::new()
            .num_threads(core_count.max(2))
            .thread_name(|index| format!("verify-{index}"))
            .start_handler(|_| lower_thread_priority())
            .build()
            .map_err(Error::internal)?;
        Ok(Self {
            append_permits: Semaphore::new(core_count),
            background_threads,
            merge_permit: Semaphore::new(1),
        })
    }

    pub async fn run_for_append<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _permit = self.append_permits.acquire().await.map_err(Error::internal)?;
        run_blocking(work).await
    }

    /// Skips `work` if the future is dropped before a thread is free.
    pub async fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.background_threads.spawn(move || {
            // A panic that reached rayon would abort the node.
            if !sender.is_closed()
                && let Ok(result) = catch_unwind(AssertUnwindSafe(work))
            {
                let _ = sender.send(result);
            }
        });
        receiver.await.map_err(|_| Error::internal("a verification thread panicked; see the node's log"))?
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

/// Only Linux has a priority per thread; elsewhere the call would lower the whole process.
fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(BACKGROUND_NICENESS)
    {
        tracing::warn!("cannot lower the priority of a verification thread: {error}");
    }
}
