//! A token bucket, for the requests that a process sends because others are late.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Allows one action in each `interval`, and `max_burst` at once after a pause.
pub(crate) struct RateBudget {
    interval: Duration,
    max_burst: u32,
    /// When the actions so far will have been paid for.
    end_time: Mutex<Option<Instant>>,
}

impl RateBudget {
    pub const fn new(interval: Duration, max_burst: u32) -> Self {
        Self { interval, max_burst, end_time: Mutex::new(None) }
    }

    pub fn try_spend(&self, now: Instant) -> bool {
        let mut end_time = self.end_time.lock();
        let next_time = end_time.map_or(now, |time| time.max(now)) + self.interval;
        let is_allowed = next_time <= now + self.interval * self.max_burst;
        if is_allowed {
            *end_time = Some(next_time);
        }
        is_allowed
    }

    /// Allows one more action for each `divisor` calls of this.
    pub fn add_fraction(&self, divisor: u32) {
        let mut end_time = self.end_time.lock();
        *end_time = end_time.and_then(|time| time.checked_sub(self.interval / divisor));
    }
}
