//! Notices that the leader of a table's log answers much later than one of its followers.
//!
//! While an entry is in flight, only the leader can confirm a version. So a slow one delays every query of the table.

use std::time::{Duration, Instant};

/// A leader is slow if its latency exceeds this many times the fastest follower's, plus [`MIN_EXCESS_LATENCY`].
const LATENCY_FACTOR: u32 = 2;
const MIN_EXCESS_LATENCY: Duration = Duration::from_millis(5);
/// It is reported after a window in which at most one read in [`FAST_READ_DIVISOR`] found it otherwise.
const WINDOW: Duration = Duration::from_secs(2);
const MIN_READ_COUNT: u32 = 16;
const FAST_READ_DIVISOR: u32 = 4;
/// A reader that has reported one leader reports no other for this long. If that is slow too, the cause is probably
/// its work as the leader.
const SUCCESSOR_GRACE_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SlowLeaderDetector {
    window: ReadWindow,
    report_time: Option<Instant>,
    grace_end: Option<Instant>,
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
        self.grace_end = self.report_time.map(|time| time + SUCCESSOR_GRACE_PERIOD);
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
        let is_reported = window.read_count >= MIN_READ_COUNT
            && window.fast_read_count * FAST_READ_DIVISOR <= window.read_count
            && self.grace_end <= Some(now);
        if is_reported {
            self.report_time = Some(now);
        }
        is_reported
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

    #[test]
    fn the_successor_of_a_reported_leader_is_not_reported_soon() {
        let mut detector = SlowLeaderDetector::default();
        let start_time = Instant::now();
        let mut report_seconds = Vec::new();
        for elapsed in (0..100_000).step_by(10).map(Duration::from_millis) {
            if detector.record_read(Duration::from_millis(100), Duration::ZERO, start_time + elapsed) {
                report_seconds.push(elapsed.as_secs());
                detector.record_new_leader();
            }
        }
        assert_eq!(report_seconds, [2, 62]);
    }
}
