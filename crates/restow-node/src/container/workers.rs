//! The threads that keep disk access and verification off the async and consensus threads.

use std::sync::LazyLock;

use restow_protocol::messages::container::TransferClass;
use restow_scheduler::{LoadConfig, Priority, StarvationProbe, WorkerPool, get_core_count};
use restow_types::Result;
use tokio::sync::Semaphore;

use super::write_budget::WriteBudget;
use crate::process::memory::MemoryLimit;

/// Hashing this much takes about 100 µs, like the two hand-offs of using another thread.
const MAX_INLINE_HASH_BYTES: usize = 384 << 10;
/// A verification of this many uploaded bytes takes about half a second of one core.
const MAX_SHORT_VERIFICATION_BYTES: u64 = 16 << 20;
const SHORT_VERIFICATION_THREAD_COUNT: usize = 2;
/// One thread of normal priority weighs as much as about this many of low priority.
const LOW_THREADS_PER_NORMAL_THREAD: usize = 9;

/// Appends and reorganizations share no queue, so verifying a reorganization never delays an append (I5).
pub(super) struct Workers {
    appends: WorkerPool,
    background: WorkerPool,
    /// On a busy host, a client would wait nine times as long for `background`, and time out.
    short_verifications: WorkerPool,
    /// Runs one long verification at a time while `background` is starved.
    long_verifications: WorkerPool,
    background_probe: StarvationProbe,
    /// Runs the merges that have fallen behind, at the priority of the appends that cause them.
    urgent_merges: WorkerPool,
    /// Hashes the blocks of reorganizations. A merge waits for it on a thread of `background`.
    reorganizations: WorkerPool,
    repairs: WorkerPool,
    pub write_budget: WriteBudget,
    /// One merge that is not urgent runs at a time on a node.
    pub merge_permit: Semaphore,
}

impl Workers {
    pub fn new(memory: MemoryLimit, config: &LoadConfig) -> Self {
        Self {
            appends: WorkerPool::new("append", Priority::Normal, get_core_count()),
            background: WorkerPool::new(
                "verification",
                Priority::Low,
                memory.limit_thread_count(get_core_count()),
            ),
            short_verifications: WorkerPool::new(
                "short verification",
                Priority::Normal,
                SHORT_VERIFICATION_THREAD_COUNT,
            ),
            long_verifications: WorkerPool::new("long verification", Priority::Normal, 1),
            background_probe: StarvationProbe::new(Priority::Low),
            urgent_merges: WorkerPool::new("merge", Priority::Normal, 1),
            reorganizations: WorkerPool::new("block hash", Priority::Low, get_core_count()),
            repairs: WorkerPool::new("repair", Priority::Background, get_core_count().div_ceil(4).max(2))
                .with_thread_setup(restow_format::lower_thread_read_priority),
            write_budget: WriteBudget::new(config.write_budget),
            merge_permit: Semaphore::new(1),
        }
    }

    pub async fn run_for_append<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.appends.run_job(work).await
    }

    /// Reads or hashes a block at the priority of `class`.
    pub async fn run_for_transfer<T: Send + 'static>(
        &self,
        class: TransferClass,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match class {
            TransferClass::Append => run_blocking(work).await,
            TransferClass::Reorganization => self.reorganizations.run_job(work).await,
            TransferClass::Repair => self.repairs.run_job(work).await,
        }
    }

    /// Like [`Self::run_for_transfer`], for `work` that only hashes a block of `byte_count` bytes.
    pub async fn run_hash<T: Send + 'static>(
        &self,
        class: TransferClass,
        byte_count: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if byte_count <= MAX_INLINE_HASH_BYTES { work() } else { self.run_for_transfer(class, work).await }
    }

    /// Returns the threads for a verification that starts now: the pool's, divided among its jobs.
    pub fn choose_verification_thread_count(&self) -> usize {
        self.background.get_max_thread_count()
            / (1 + self.background.get_backlog(&Default::default()).jobs.total)
    }

    /// Runs `verify`, which takes its number of threads, for a client that has uploaded `byte_count` bytes.
    pub async fn run_verification<T: Send + 'static>(
        &self,
        byte_count: u64,
        verify: impl FnOnce(usize) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let short_count = self.short_verifications.get_backlog(&Default::default()).jobs.total;
        let is_short = byte_count <= MAX_SHORT_VERIFICATION_BYTES;
        if is_short
            && (short_count < SHORT_VERIFICATION_THREAD_COUNT
                || self.background_probe.detect_starvation().await)
        {
            return self.short_verifications.run_job(move || verify(1)).await;
        }
        if !is_short && self.background_probe.detect_starvation().await {
            // They take the share of the cores that all threads of `background` would, however few blocks there are.
            let thread_count = self.background.get_max_thread_count().div_ceil(LOW_THREADS_PER_NORMAL_THREAD);
            return self.long_verifications.run_job(move || verify(thread_count)).await;
        }
        let thread_count = self.choose_verification_thread_count();
        self.run_in_background(move || verify(thread_count)).await
    }

    pub async fn run_for_urgent_merge<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.urgent_merges.run_job(work).await
    }

    /// Skips `work` if the future is dropped before a thread is free.
    pub async fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.background.run_job(work).await
    }
}

/// Tokio's blocking pool wakes its threads in turn, so a steady load keeps all the threads of its worst burst busy, each
/// with a heap of its own. See journal/retained-state.md.
static DISK_THREADS: LazyLock<WorkerPool> = LazyLock::new(|| WorkerPool::new("disk", Priority::Normal, 512));

pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    DISK_THREADS.run_job(work).await
}
