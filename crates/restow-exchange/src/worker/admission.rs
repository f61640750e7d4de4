//! Limits the running tasks of a node, and rejects a new exchange that the others would make late.
//!
//! All nodes have about the same exchanges, so they agree on which to reject. See journal/work-admission.md.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::{Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Each uses all threads.
const MAX_RUNNING_TASKS: usize = 4;
/// The rest of a timeout allows for the estimate's error, and for the time between the tasks.
const MAX_TIMEOUT_FRACTION: f64 = 0.4;
/// The weight of the latest exchange in the mean.
const SMOOTHING_FACTOR: f64 = 0.125;

/// The time for which the tasks of one exchange have had permits.
#[derive(Default)]
pub(super) struct TaskTime(Mutex<Duration>);

pub(super) struct TaskQueue {
    permits: Semaphore,
    /// Only the first task that holds it waits for a permit, so exchanges that have started finish first.
    first_task_turn: tokio::sync::Mutex<()>,
    /// The mean [`TaskTime`] of recent exchanges.
    mean_task_time: Mutex<Option<Duration>>,
}

pub(super) struct TaskPermit<'a> {
    _permit: SemaphorePermit<'a>,
    start_time: Instant,
    task_time: &'a TaskTime,
}

impl TaskQueue {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_RUNNING_TASKS),
            first_task_turn: tokio::sync::Mutex::default(),
            mean_task_time: Mutex::default(),
        }
    }

    /// An exchange that need not wait for a permit is always admitted.
    pub fn admit_exchange(&self, exchange_count: usize, timeout: Duration) -> Result<()> {
        let mean_task_time = self.mean_task_time.lock().unwrap_or_default();
        let waiting_count = (exchange_count + 1).saturating_sub(MAX_RUNNING_TASKS);
        let delay = mean_task_time.mul_f64(waiting_count as f64 / MAX_RUNNING_TASKS as f64);
        if self.permits.available_permits() == 0
            && delay.as_secs_f64() > timeout.as_secs_f64() * MAX_TIMEOUT_FRACTION
        {
            return Err(Error::overloaded(format!(
                "the query would wait about {delay:.1?} for {exchange_count} other large queries, and {timeout:.1?} of its \
                 timeout remain; retry later, or raise the timeout"
            )));
        }
        Ok(())
    }

    pub async fn acquire_permit<'a>(&'a self, task_time: &'a TaskTime) -> Result<TaskPermit<'a>> {
        let is_first_task = task_time.0.lock().is_zero();
        let _turn = if is_first_task { Some(self.first_task_turn.lock().await) } else { None };
        let permit = self.permits.acquire().await.map_err(Error::internal)?;
        Ok(TaskPermit { _permit: permit, start_time: Instant::now(), task_time })
    }

    pub fn record_exchange(&self, task_time: &TaskTime) {
        let Some(latest) = Some(*task_time.0.lock()).filter(|time| !time.is_zero()) else { return };
        let mut mean = self.mean_task_time.lock();
        let earlier = mean.unwrap_or(latest);
        *mean = Some(earlier.mul_f64(1.0 - SMOOTHING_FACTOR) + latest.mul_f64(SMOOTHING_FACTOR));
    }
}

impl Drop for TaskPermit<'_> {
    fn drop(&mut self) {
        *self.task_time.0.lock() += self.start_time.elapsed();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    fn acquire_all_permits<'a>(queue: &'a TaskQueue, task_time: &'a TaskTime) -> Vec<TaskPermit<'a>> {
        let acquire_permit = |_| queue.acquire_permit(task_time).now_or_never().unwrap().unwrap();
        (0..MAX_RUNNING_TASKS).map(acquire_permit).collect()
    }

    #[test]
    fn an_exchange_is_rejected_only_if_it_would_wait_for_much_of_its_timeout() {
        let queue = TaskQueue::new();
        let task_time = TaskTime(Duration::from_secs(2).into());
        queue.record_exchange(&task_time);
        let timeout = Duration::from_secs(10);
        assert!(queue.admit_exchange(100, timeout).is_ok(), "a permit is free");
        let _permits = acquire_all_permits(&queue, &task_time);
        assert!(queue.admit_exchange(10, timeout).is_ok());
        assert!(queue.admit_exchange(12, timeout).is_err());
        assert!(queue.admit_exchange(12, 2 * timeout).is_ok());
    }

    #[test]
    fn a_later_task_overtakes_all_first_tasks_but_one() {
        let queue = TaskQueue::new();
        let (started, new) = (TaskTime(Duration::from_secs(1).into()), TaskTime::default());
        let mut permits = acquire_all_permits(&queue, &started);
        let mut first = pin!(queue.acquire_permit(&new));
        let mut second = pin!(queue.acquire_permit(&new));
        let mut later = pin!(queue.acquire_permit(&started));
        assert!([&mut first, &mut second, &mut later].iter_mut().all(|it| it.now_or_never().is_none()));
        permits.truncate(MAX_RUNNING_TASKS - 2);
        let _permit = first.now_or_never().unwrap();
        assert!(second.now_or_never().is_none());
        assert!(later.now_or_never().is_some());
    }
}
