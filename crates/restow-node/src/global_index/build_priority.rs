//! Runs the build of a further index on idle cores, unless the queries leave none.
//!
//! A table's first indexes usually end an overload, so their builds outrank the long scans that wait for them. A later one
//! only improves on a workload that is being served, and must not slow it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_scheduler::{Priority, WorkerPool, read_thread_cpu_time};
use restow_types::{GlobalIndexId, Result};

use super::FollowerState;

/// The build of a smaller table takes about a second.
const MIN_DEFERRED_ROW_COUNT: u64 = 1 << 23;
/// A job is starved if it has taken this long, and has had a core for less than this share of the time.
const MIN_STARVED_DURATION: Duration = Duration::from_secs(1);
const STARVED_SHARE_DIVISOR: u32 = 20;
/// Builds then run at their usual priority for this long, since they may be what ends the overload.
const BOOST_PERIOD: Duration = Duration::from_secs(30);

impl FollowerState {
    /// Returns whether index `id` is in a long first build, and another was serving before its creation.
    pub(super) fn is_build_deferrable(&self, id: GlobalIndexId) -> bool {
        let indexes = &self.outline.global_indexes;
        let index = indexes.indexes.iter().find(|index| index.id == id && !index.is_readable());
        index.is_some_and(|index| {
            indexes.iter_partitions().any(|(_, it)| it.is_readable() && it.changed_at < index.created_at)
                && self.snapshot.get_row_count() >= MIN_DEFERRED_ROW_COUNT
        })
    }
}

pub(super) struct IdleWorkers {
    pub extractions: WorkerPool,
    pub writes: WorkerPool,
    starvation_time: Arc<Mutex<Option<Instant>>>,
}

impl IdleWorkers {
    pub fn new(thread_count: usize) -> Self {
        let create_pool = |name| {
            WorkerPool::new(name, Priority::Idle, thread_count)
                .with_thread_setup(restow_format::lower_thread_read_priority)
        };
        Self {
            extractions: create_pool("idle extraction"),
            writes: create_pool("idle build"),
            starvation_time: Arc::default(),
        }
    }

    /// Returns the pool for the next job, and a timer through which that job must run.
    pub fn choose_pool<'a>(
        &self,
        is_deferrable: bool,
        idle: &'a WorkerPool,
        usual: &'a WorkerPool,
    ) -> (&'a WorkerPool, JobTimer) {
        match is_deferrable && !self.is_boosted() {
            true => (idle, JobTimer(Some(self.starvation_time.clone()))),
            false => (usual, JobTimer(None)),
        }
    }

    fn is_boosted(&self) -> bool {
        self.starvation_time.lock().is_some_and(|time| time.elapsed() < BOOST_PERIOD)
    }
}

/// Detects the starvation of a job on an idle thread.
#[derive(Default)]
pub(super) struct JobTimer(Option<Arc<Mutex<Option<Instant>>>>);

impl JobTimer {
    pub fn run_job<T>(self, job: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(starvation_time) = self.0 else { return job() };
        let start_time = Instant::now();
        let start_cpu_time = read_thread_cpu_time();
        let result = job();
        let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
        if start_time.elapsed() >= MIN_STARVED_DURATION.max(cpu_time * STARVED_SHARE_DIVISOR) {
            *starvation_time.lock() = Some(Instant::now());
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_job_moves_the_later_ones_off_the_idle_threads() {
        let workers = IdleWorkers::new(1);
        let usual = WorkerPool::new("usual", Priority::Low, 1);
        let choose_pool = |is_deferrable| workers.choose_pool(is_deferrable, &workers.writes, &usual);
        let is_idle = |is_deferrable| std::ptr::eq(choose_pool(is_deferrable).0, &workers.writes);
        assert!(is_idle(true) && !is_idle(false));
        let wait_without_core = || {
            std::thread::sleep(MIN_STARVED_DURATION);
            Ok(())
        };
        choose_pool(true).1.run_job(wait_without_core).unwrap();
        assert!(!is_idle(true));
    }
}
