//! Detects that threads of low priority get almost no CPU time.
//!
//! A thread cannot raise its priority, so work that must end in time asks before it chooses its pool.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

use crate::{Priority, WorkerPool, read_thread_cpu_time};

/// Several time slices, since a thread that wakes gets its first one early.
const PROBE_CPU_TIME: Duration = Duration::from_millis(20);
/// Beside one busy thread of normal priority on its core, the probe needs about 200 ms.
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);
/// A result is reused for this long, so probes take at most 2% of a core.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

pub struct StarvationProbe {
    pool: WorkerPool,
    last_result: Mutex<Option<(Instant, bool)>>,
}

impl StarvationProbe {
    pub fn new(priority: Priority) -> Self {
        Self { pool: WorkerPool::new("starvation probe", priority, 1), last_result: Mutex::default() }
    }

    /// Returns whether a thread of this priority gets less than about a seventh of a core. Takes up to 150 ms.
    pub async fn detect_starvation(&self) -> bool {
        let mut last_result = self.last_result.lock().await;
        if let Some((time, is_starved)) = *last_result
            && time.elapsed() < RESULT_LIFETIME
        {
            return is_starved;
        }
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let use_cpu_time = move || {
            let end_time = read_thread_cpu_time() + PROBE_CPU_TIME;
            while read_thread_cpu_time() < end_time && Instant::now() < deadline {}
            Ok(Instant::now() >= deadline)
        };
        let result = tokio::time::timeout_at(deadline.into(), self.pool.run_job(use_cpu_time)).await;
        let is_starved = !matches!(result, Ok(Ok(false)));
        *last_result = Some((Instant::now(), is_starved));
        is_starved
    }
}
