//! Limits the CPU and the memory of organizers, for each client and for all clients of a process together.
//!
//! A change spends much of its time waiting for nodes, so more changes are in progress than may compute.

use std::sync::{Arc, LazyLock};

use restow_scheduler::get_core_count;
use restow_types::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// A change holds one unit for each `UNIT_BYTES` of its blocks, up to `MAX_UNITS_PER_CHANGE`.
const UNIT_BYTES: u64 = 8 << 20;
const MAX_UNITS_PER_CHANGE: u64 = 4;
const UNITS_PER_JOB: usize = 6;
const PROCESS_REVIEWS_PER_CORE: usize = 4;

static PROCESS_THREADS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(get_core_count()));
static PROCESS_REVIEWS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(PROCESS_REVIEWS_PER_CORE * get_core_count()));

pub(super) struct JobBudget {
    pub unit_count: usize,
    units: Semaphore,
    threads: Arc<Semaphore>,
}

/// The right to compute on one thread.
pub(super) type ThreadPermit = (OwnedSemaphorePermit, SemaphorePermit<'static>);

pub(super) fn count_units(byte_count: u64) -> usize {
    byte_count.div_ceil(UNIT_BYTES).clamp(1, MAX_UNITS_PER_CHANGE) as usize
}

/// Keeps the hundreds of clients that a process can have from claiming more containers than it can work on.
pub(super) fn try_acquire_review() -> Option<SemaphorePermit<'static>> {
    PROCESS_REVIEWS.try_acquire().ok()
}

impl JobBudget {
    pub fn new(job_count: usize) -> Self {
        let unit_count = UNITS_PER_JOB * job_count;
        Self { unit_count, units: Semaphore::new(unit_count), threads: Arc::new(Semaphore::new(job_count)) }
    }

    pub async fn acquire_memory(&self, byte_count: u64) -> Result<SemaphorePermit<'_>> {
        self.units.acquire_many(count_units(byte_count) as u32).await.map_err(Error::internal)
    }

    pub async fn acquire_thread(&self) -> Result<ThreadPermit> {
        let permit = self.threads.clone().acquire_owned().await.map_err(Error::internal)?;
        Ok((permit, PROCESS_THREADS.acquire().await.map_err(Error::internal)?))
    }
}
