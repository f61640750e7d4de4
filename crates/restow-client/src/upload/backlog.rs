//! Rejects the appends that would let a client's backlog grow while its table cannot keep up.
//!
//! A producer that waits for its appends has a backlog of a fixed size, and only waits longer. One that starts appends at
//! its own rate would build a backlog without limit, which would delay new appends long after the overload.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::{Error, Result, TableId};

/// An append that waits longer for its admission shows a backlog.
const MAX_NORMAL_WAIT: Duration = Duration::from_millis(500);
/// Time for the table's streams to split, before anything is rejected.
const GRACE_PERIOD: Duration = Duration::from_secs(3);
/// An overload ends once no append has waited for this long, or for as long as the last wait.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// A producer with up to this many appends in flight is never rejected, even while it is still filling its pool.
const MIN_APPEND_LIMIT: usize = 64;
/// After its first rejection, a producer may have as many appends as are admitted in this time, and at least this many.
const TARGET_WAIT: Duration = Duration::from_secs(1);
const MIN_ADAPTED_LIMIT: usize = 8;

#[derive(Default)]
struct Backlog {
    append_count: usize,
    overload: Option<Overload>,
}

struct Overload {
    start_time: Instant,
    end_time: Instant,
    max_append_count: usize,
    latest_wait: Duration,
    has_rejection: bool,
}

#[derive(Default)]
pub(crate) struct Backlogs(Mutex<HashMap<TableId, Weak<Mutex<Backlog>>>>);

/// Counts an append until it is dropped.
pub(crate) struct BacklogEntry {
    backlog: Arc<Mutex<Backlog>>,
    /// The count that included it at its start.
    position: usize,
}

impl Backlogs {
    /// Fails with `Overloaded`, before the append has cost anything.
    pub fn add_append(&self, table: TableId, now: Instant) -> Result<BacklogEntry> {
        let mut backlogs = self.0.lock();
        let shared = backlogs.get(&table).and_then(Weak::upgrade).unwrap_or_else(|| {
            let backlog = Arc::default();
            backlogs.retain(|_, backlog| backlog.strong_count() > 0);
            backlogs.insert(table, Arc::downgrade(&backlog));
            backlog
        });
        let Backlog { append_count, overload } = &mut *shared.lock();
        if let Some(overload) = overload
            && (overload.start_time + GRACE_PERIOD..overload.end_time).contains(&now)
            && *append_count >= overload.max_append_count
        {
            overload.has_rejection = true;
            overload.end_time = overload.end_time.max(now + MIN_OVERLOAD_DURATION);
            let cause = format_args!(
                "the table takes appends more slowly than this client starts them, and {append_count} are waiting"
            );
            return Err(Error::with_retry_delay(cause, overload.latest_wait));
        }
        *append_count += 1;
        Ok(BacklogEntry { backlog: shared.clone(), position: *append_count })
    }
}

impl BacklogEntry {
    /// Records that the append has been admitted after `wait`.
    pub fn record_wait(&self, wait: Duration, now: Instant) {
        let Backlog { append_count, overload } = &mut *self.backlog.lock();
        overload.take_if(|overload| overload.end_time <= now);
        if let Some(overload) = overload.as_mut().filter(|overload| overload.has_rejection) {
            // Little's law. One append moves the limit only a part of the way.
            let limit = self.position as f64 * TARGET_WAIT.div_duration_f64(wait.max(MAX_NORMAL_WAIT));
            overload.max_append_count =
                (3 * overload.max_append_count + limit as usize).div_ceil(4).max(MIN_ADAPTED_LIMIT);
        }
        if wait <= MAX_NORMAL_WAIT {
            return;
        }
        let end_time = now + wait.max(MIN_OVERLOAD_DURATION);
        let overload = overload.get_or_insert_with(|| Overload {
            start_time: now,
            end_time,
            // The count of a producer with a fixed pool is a little lower between two of its appends.
            max_append_count: (*append_count + *append_count / 4).max(MIN_APPEND_LIMIT),
            latest_wait: wait,
            has_rejection: false,
        });
        overload.end_time = overload.end_time.max(end_time);
        overload.latest_wait = wait;
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        self.backlog.lock().append_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SERVICE_TIME: Duration = Duration::from_millis(10);

    /// Serves one append in each step, after starting as many as `count_arrivals` returns for the step and the backlog.
    /// Returns the number of rejections, and the wait of each served append.
    fn simulate_queue(
        service_time: Duration,
        step_count: u32,
        count_arrivals: impl Fn(u32, usize) -> usize,
    ) -> (usize, Vec<Duration>) {
        let backlogs = Backlogs::default();
        let start = Instant::now();
        let mut queue = VecDeque::new();
        let mut rejected_count = 0;
        let mut waits = Vec::new();
        for step in 0..step_count {
            let now = start + step * service_time;
            for _ in 0..count_arrivals(step, queue.len()) {
                match backlogs.add_append(TableId(0), now) {
                    Ok(entry) => queue.push_back((entry, now)),
                    Err(error) => rejected_count += usize::from(error.get_retry_delay().is_some()),
                }
            }
            if let Some((entry, arrival_time)) = queue.pop_front() {
                entry.record_wait(now - arrival_time, now);
                waits.push(now - arrival_time);
            }
        }
        (rejected_count, waits)
    }

    #[test]
    fn a_producer_that_waits_for_its_appends_is_never_rejected() {
        for concurrency in [1, 100, 5000] {
            let (rejected_count, waits) =
                simulate_queue(SERVICE_TIME, 10_000, |_, length| concurrency - length);
            assert_eq!((rejected_count, waits.len()), (0, 10_000));
        }
    }

    #[test]
    fn the_backlog_of_slow_appends_shrinks_to_a_few() {
        let (_, waits) = simulate_queue(10 * SERVICE_TIME, 600, |_, _| 3);
        assert_eq!(waits.len(), 600);
        assert!(waits[200..].iter().all(|wait| *wait < Duration::from_secs(2)), "{waits:?}");
    }

    #[test]
    fn three_times_the_capacity_is_served_at_capacity_and_leaves_a_short_backlog() {
        let (rejected_count, waits) =
            simulate_queue(SERVICE_TIME, 6500, |step, _| if step < 6000 { 3 } else { step as usize % 2 });
        assert!(
            rejected_count > 11_000 && waits.len() > 6000,
            "{rejected_count} rejected, {} served",
            waits.len()
        );
        assert!(waits[2000..].iter().all(|wait| *wait < Duration::from_secs(2)));
        assert_eq!(waits.last(), Some(&Duration::ZERO));
    }
}
