//! Keeps long scans, builds and moves from taking the disk from queries.
//!
//! A disk, or the throttle of a cloud volume, serves reads in their order of arrival, so a query waits for whatever was
//! submitted before it. No priority passes through those queues. So background threads pace themselves instead, at a
//! rate that halves whenever a query's read is slow, and grows while none is. Reads of the page cache never count, and
//! without queries that need the disk there is no limit.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A paced thread submits at most this much at a time.
pub(super) const MAX_PACED_READ_BYTES: u64 = 256 << 10;
/// A request takes the disk as long as this many bytes do.
const MIN_CHARGED_BYTES: u64 = 40 << 10;
/// Copying a gap of this size costs about as much as a second system call.
const MAX_COPIED_GAP_BYTES: u64 = 4096;
/// In bytes a second. Background work goes on at the least rate, even if queries alone saturate the disk.
const INITIAL_RATE: f64 = 64e6;
const MIN_RATE: f64 = 8e6;
/// The rate doubles in this time without a slow read.
const DOUBLING_TIME: Duration = Duration::from_secs(4);
/// The reads that one burst delays halve the rate only once.
const REDUCTION_INTERVAL: Duration = Duration::from_millis(200);
/// A read is slow if it takes this many times the usual least duration, and at least this long.
const SLOW_READ_FACTOR: u32 = 4;
const MIN_SLOW_READ_DURATION: Duration = Duration::from_millis(3);
/// Queries, or background threads, have stopped reading the disk after this long.
const ACTIVITY_PERIOD: Duration = Duration::from_millis(500);

static PACER: Mutex<ReadPacer> = Mutex::new(ReadPacer::new());

thread_local! {
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
    static WAIT_LISTENER: Cell<fn(bool)> = const { Cell::new(|_| {}) };
    static DISK_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Makes the calling thread's reads of container and segment files yield to those of other threads.
pub fn lower_thread_read_priority() {
    IS_BACKGROUND.set(true);
}

/// Returns how long the calling thread has waited for reads that the page cache did not have.
pub fn read_thread_disk_time() -> Duration {
    DISK_TIME.get()
}

/// Makes the calling thread call `listener` with true before each such wait, and with false after it.
pub fn set_disk_wait_listener(listener: fn(bool)) {
    WAIT_LISTENER.set(listener);
}

/// Runs `read`, which waits for the disk to deliver `byte_count` bytes.
pub(super) fn track_disk_read<T>(byte_count: u64, read: impl FnOnce() -> T) -> T {
    WAIT_LISTENER.get()(true);
    let start_time = Instant::now();
    let result = read();
    let now = Instant::now();
    WAIT_LISTENER.get()(false);
    DISK_TIME.set(DISK_TIME.get() + (now - start_time));
    match IS_BACKGROUND.get() {
        true => PACER.lock().record_background_read(byte_count, now),
        false => PACER.lock().record_query_read(now - start_time, now),
    }
    result
}

/// Returns the longest gap between two ranges that the calling thread reads with one system call.
///
/// A query has submitted its reads in advance, so only copying counts. A paced thread submits none, and pays for each.
pub(super) fn get_max_coalesced_gap() -> u64 {
    if IS_BACKGROUND.get() { MIN_CHARGED_BYTES } else { MAX_COPIED_GAP_BYTES }
}

/// Returns when the calling thread may read next, or `None` if it is not paced.
pub(super) fn find_read_time() -> Option<Instant> {
    IS_BACKGROUND.get().then(|| PACER.lock().find_read_time(Instant::now()))?
}

struct ReadPacer {
    query_time: Option<Instant>,
    background_time: Option<Instant>,
    /// It follows the fastest recent reads of queries.
    least_duration: Duration,
    limit: Option<RateLimit>,
}

struct RateLimit {
    /// That at `reduction_time`.
    rate: f64,
    reduction_time: Instant,
    next_read_time: Instant,
}

impl RateLimit {
    fn compute_rate(&self, now: Instant) -> f64 {
        self.rate * (now - self.reduction_time).div_duration_f64(DOUBLING_TIME).min(64.0).exp2()
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + ACTIVITY_PERIOD)
}

impl ReadPacer {
    const fn new() -> Self {
        Self { query_time: None, background_time: None, least_duration: Duration::ZERO, limit: None }
    }

    fn record_query_read(&mut self, duration: Duration, now: Instant) {
        let is_slow = duration > MIN_SLOW_READ_DURATION.max(self.least_duration * SLOW_READ_FACTOR);
        self.least_duration = duration.min(self.least_duration + duration.min(MIN_SLOW_READ_DURATION) / 64);
        self.query_time = Some(now);
        if !is_slow || !is_recent(self.background_time, now) {
            return;
        }
        match &mut self.limit {
            None => {
                self.limit = Some(RateLimit { rate: INITIAL_RATE, reduction_time: now, next_read_time: now })
            }
            Some(limit) if now >= limit.reduction_time + REDUCTION_INTERVAL => {
                // A rate that the threads have not reached would take several slow reads to have an effect.
                limit.rate =
                    (limit.compute_rate(now) / 2.0).clamp(MIN_RATE, INITIAL_RATE.max(4.0 * limit.rate));
                limit.reduction_time = now;
            }
            Some(_) => {}
        }
    }

    fn record_background_read(&mut self, byte_count: u64, now: Instant) {
        self.background_time = Some(now);
        if let Some(limit) = &mut self.limit {
            let duration =
                Duration::from_secs_f64(byte_count.max(MIN_CHARGED_BYTES) as f64 / limit.compute_rate(now));
            limit.next_read_time = limit.next_read_time.max(now) + duration;
        }
    }

    fn find_read_time(&mut self, now: Instant) -> Option<Instant> {
        self.limit.take_if(|_| !is_recent(self.query_time, now));
        self.limit.as_ref().map(|limit| limit.next_read_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK_RATE: f64 = 125e6;

    /// Runs a background thread beside a read of a query every 2 ms, on a disk that has a burst of 20 ms, as a throttle
    /// has. Returns the background's share of the disk and the share of slow queries, after the first second.
    fn simulate_reads(seconds: u32) -> (f64, f64) {
        let start_time = Instant::now();
        let mut pacer = ReadPacer::new();
        let mut backlog_bytes = 0.0f64;
        let mut background_bytes = 0;
        let mut slow_count = 0;
        let mut background_end = start_time;
        for step in 0..seconds * 10_000 {
            let now = start_time + Duration::from_micros(100) * step;
            backlog_bytes = (backlog_bytes - DISK_RATE / 1e4).max(-DISK_RATE / 50.0);
            let mut read_bytes = |byte_count: u64| {
                backlog_bytes += byte_count as f64;
                Duration::from_secs_f64(backlog_bytes.max(0.0) / DISK_RATE) + Duration::from_micros(200)
            };
            let read_time = pacer.find_read_time(now);
            if now >= background_end && read_time.is_none_or(|time| time <= now) {
                let byte_count = if read_time.is_some() { MAX_PACED_READ_BYTES } else { 4 << 20 };
                background_end = now + read_bytes(byte_count);
                pacer.record_background_read(byte_count, now);
                background_bytes += if step >= 10_000 { byte_count } else { 0 };
            }
            if step % 20 == 0 {
                let duration = read_bytes(100_000);
                pacer.record_query_read(duration, now);
                slow_count += u32::from(step >= 10_000 && duration > Duration::from_millis(10));
            }
        }
        let seconds = f64::from(seconds - 1);
        (background_bytes as f64 / seconds / DISK_RATE, f64::from(slow_count) / (500.0 * seconds))
    }

    #[test]
    fn background_reads_take_most_of_what_queries_leave_and_delay_few() {
        let (background_share, slow_share) = simulate_reads(30);
        assert!(background_share > 0.35 && slow_share < 0.005, "{background_share}, {slow_share}");
    }

    #[test]
    fn the_limit_needs_a_slow_query_beside_background_reads_and_ends_with_the_queries() {
        let now = Instant::now();
        let mut pacer = ReadPacer::new();
        pacer.record_query_read(Duration::from_millis(50), now);
        pacer.record_background_read(1 << 20, now);
        pacer.record_query_read(Duration::from_micros(200), now);
        assert_eq!(pacer.find_read_time(now), None);
        pacer.record_query_read(Duration::from_millis(50), now);
        pacer.record_background_read(1 << 20, now);
        assert!(pacer.find_read_time(now) > Some(now));
        assert_eq!(pacer.find_read_time(now + ACTIVITY_PERIOD), None);
    }
}
