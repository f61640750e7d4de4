//! The threads that keep disk access and verification off the async and consensus threads.

use restow_scheduler::{Priority, WorkerPool, get_core_count};
use restow_types::{Error, Result};
use tokio::sync::Semaphore;

use crate::memory::MemoryLimit;

/// Appends and reorganizations share no queue, so verifying a reorganization never delays an append (I5).
pub(super) struct Workers {
    appends: WorkerPool,
    background: WorkerPool,
    /// One merge runs at a time on a node.
    pub merge_permit: Semaphore,
}

impl Workers {
    pub fn new(memory: MemoryLimit) -> Self {
        Self {
            appends: WorkerPool::new("append", Priority::Normal, get_core_count()),
            background: WorkerPool::new(
                "verification",
                Priority::Low,
                memory.limit_thread_count(get_core_count()),
            ),
            merge_permit: Semaphore::new(1),
        }
    }

    pub async fn run_for_append<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.appends.run_job(work).await
    }

    /// Skips `work` if the future is dropped before a thread is free.
    pub async fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.background.run_job(work).await
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}
