//! Notices that the leader of a table's log answers much later than one of its followers.
//!
//! A slow leader delays every commit of the table, and makes the followers exchange messages for its version reads.

use std::time::{Duration, Instant};

/// A leader is slow if its latency exceeds this many times the fastest follower's, plus [`MIN_EXCESS_LATENCY`].
const LATENCY_FACTOR: u32 = 2;
const MIN_EXCESS_LATENCY: Duration = Duration::from_millis(5);
/// It is reported after a window in which at most one read in [`FAST_READ_DIVISOR`] found it otherwise.
const WINDOW: Duration = Duration::from_secs(2);
const MIN_READ_COUNT: u32 = 16;
const FAST_READ_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct SlowLeaderDetector {
    window: ReadWindow,
}

#[derive(Default)]
struct ReadWindow {
    start_time: Option<Instant>,
    read_count: u32,
    fast_read_count: u32,
}

impl SlowLeaderDetector {
    pub fn record_new_leader(&mut self) {
        self.window = ReadWindow::default();
    }

    /// Returns true at the end of a window in which the leader was slow.
    pub fn record_read(
        &mut self,
        leader_latency: Duration,
        follower_latency: Duration,
        now: Instant,
    ) -> bool {
        self.window.read_count += 1;
        self.window.fast_read_count +=
            u32::from(leader_latency <= follower_latency * LATENCY_FACTOR + MIN_EXCESS_LATENCY);
        if now - *self.window.start_time.get_or_insert(now) < WINDOW {
            return false;
        }
        let window = std::mem::take(&mut self.window);
        window.read_count >= MIN_READ_COUNT && window.fast_read_count * FAST_READ_DIVISOR <= window.read_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of reports in 10 s, beside a follower that answers in 3 ms.
    fn count_reports(read_gap_ms: usize, get_leader_latency_ms: impl Fn(u64) -> u64) -> usize {
        let mut detector = SlowLeaderDetector::default();
        let start_time = Instant::now();
        let is_reported = |ms: &u64| {
            let [leader, follower, elapsed] = [get_leader_latency_ms(*ms), 3, *ms].map(Duration::from_millis);
            detector.record_read(leader, follower, start_time + elapsed)
        };
        (0..10_000).step_by(read_gap_ms).filter(is_reported).count()
    }

    #[test]
    fn only_a_leader_that_stays_slow_for_many_reads_is_reported() {
        assert_eq!(count_reports(5, |_| 100), 4);
        assert_eq!(count_reports(5, |_| 10), 0);
        assert_eq!(count_reports(5, |ms| if ms % 2000 < 1000 { 100 } else { 3 }), 0);
        assert_eq!(count_reports(500, |_| 100), 0);
    }
}
