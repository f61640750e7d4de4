//! Bounds the small calls of a node's feed, and decides which of them are late. It does no I/O.
//!
//! Each append has a part for every node, so calls, and not bytes, are what a large cluster pays for it. A link that waits
//! for its turn collects more parts for its call.

use std::time::{Duration, Instant};

/// About three times the CPU time of a call between machines.
const CORE_TIME_PER_CALL: Duration = Duration::from_millis(1);
/// The calls of a few appends do not wait.
const BURST_CALL_COUNT: u32 = 64;
/// A call is late after this many times the usual duration, and at least this long.
const LATE_FACTOR: u32 = 3;
const MIN_LATE_DURATION: Duration = Duration::from_millis(15);
/// Each call moves the usual duration by this fraction of its difference.
const DURATION_DIVISOR: u32 = 16;
/// At most one call in this many is repeated through another node, after a first few.
const CALLS_PER_REROUTE: u32 = 10;
const MAX_REROUTE_CREDIT: u32 = 4 * CALLS_PER_REROUTE;

pub(super) struct FeedPacer {
    interval: Duration,
    /// When the calls so far would have started at one in each `interval`.
    next_call_time: Instant,
    usual_duration: Duration,
    reroute_credit: u32,
}

impl FeedPacer {
    pub fn new(core_count: usize) -> Self {
        Self {
            interval: CORE_TIME_PER_CALL / core_count as u32,
            next_call_time: Instant::now(),
            usual_duration: Duration::ZERO,
            reroute_credit: MAX_REROUTE_CREDIT,
        }
    }

    /// Returns how long the next small call must wait.
    pub fn reserve_call(&mut self, now: Instant) -> Duration {
        self.next_call_time = self.next_call_time.max(now) + self.interval;
        (self.next_call_time - now).saturating_sub(BURST_CALL_COUNT * self.interval)
    }

    pub fn get_late_duration(&self) -> Duration {
        MIN_LATE_DURATION.max(LATE_FACTOR * self.usual_duration)
    }

    /// One stalled node barely changes what is usual.
    pub fn record_call(&mut self, duration: Duration) {
        let duration = duration.min(self.get_late_duration());
        self.usual_duration = (self.usual_duration * (DURATION_DIVISOR - 1) + duration) / DURATION_DIVISOR;
        self.reroute_credit = MAX_REROUTE_CREDIT.min(self.reroute_credit + 1);
    }

    /// If many calls are late, the cause is this node or an overload, and more calls would make it worse.
    pub fn try_reroute(&mut self) -> bool {
        self.reroute_credit
            .checked_sub(CALLS_PER_REROUTE)
            .map(|credit| self.reroute_credit = credit)
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_wait_only_beyond_the_rate_of_the_cores() {
        let mut pacer = FeedPacer::new(2);
        let start_time = Instant::now();
        for index in 0..100 {
            let now = start_time + index * Duration::from_millis(17);
            assert!((0..32).all(|_| pacer.reserve_call(now).is_zero()));
        }
        let now = start_time + Duration::from_secs(60);
        let delay = (0..BURST_CALL_COUNT + 2000).map(|_| pacer.reserve_call(now)).last();
        assert_eq!(delay, Some(Duration::from_secs(1)));
    }

    #[test]
    fn few_calls_are_rerouted_when_all_are_slow() {
        let mut pacer = FeedPacer::new(1);
        let mut count_reroutes = |get_duration: fn(u32) -> u64| {
            let is_rerouted = |index: &u32| {
                let duration = Duration::from_millis(get_duration(*index));
                let is_rerouted = duration > pacer.get_late_duration() && pacer.try_reroute();
                pacer.record_call(duration);
                is_rerouted
            };
            (0..1000).filter(is_rerouted).count()
        };
        assert_eq!(count_reroutes(|index| if index % 20 == 0 { 5000 } else { 1 }), 50);
        assert!(count_reroutes(|_| 80) < 10);
        assert!(count_reroutes(|index| if index % 5 == 0 { 5000 } else { 1 }) <= 104);
    }
}
