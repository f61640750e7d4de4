//! Limits the scans of all the clients of a runtime to what their process and its network can receive.
//!
//! The signal is the **transit delay** of responses: a call's duration less its time on the node, plus the wait in the
//! runtime's queue. It grows when the process lacks CPU time or its host drops packets, and not when nodes are busy.
//! The limit follows it by Little's law. So the excess waits in the clients' admission queues, where it costs nothing and
//! can be rejected, instead of delaying every other call of the process. All clients get the same limit, which leaves
//! a light one unaffected. See journal/client-collapse.md.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{self, Handle};

/// The limit keeps the mean transit delay at this plus [`BASE_DELAY_FACTOR`] times the base delay.
const TARGET_DELAY: Duration = Duration::from_millis(60);
const BASE_DELAY_FACTOR: f64 = 1.5;
/// Each window with less delay lowers the base delay by this fraction of the difference.
const BASE_DELAY_DIVISOR: u32 = 16;
/// The limit changes once in each window, which has at least this duration and this many responses.
const WINDOW_DURATION: Duration = Duration::from_millis(100);
const MIN_RESPONSE_COUNT: u32 = 8;
const MIN_CHANGE_FACTOR: f64 = 0.6;
const MAX_CHANGE_FACTOR: f64 = 1.4;
/// The limit does not fall while all clients together have at most this many scans. The delay is then not theirs.
const MIN_TOTAL_SCAN_COUNT: usize = 16;
/// A limit ends once it is this high, or no window has ended for [`LIMIT_LIFETIME`].
const MAX_LIMIT: f64 = 4096.0;
const LIMIT_LIFETIME: Duration = Duration::from_secs(5);
/// The process counts as congested for this long after the limit has fallen.
const CONGESTION_PERIOD: Duration = Duration::from_secs(2);

pub struct Congestion {
    runtime_id: runtime::Id,
    scan_count: AtomicUsize,
    state: Mutex<State>,
}

/// Counts a scan as in flight until it is dropped.
pub struct CountedScan(Arc<Congestion>);

#[derive(Default)]
struct State {
    window: Window,
    /// The part of the transit delay that no limit removes, such as the distance to the nodes.
    base_delay: Option<Duration>,
    /// One late window may be a pause of the process.
    was_late: bool,
    /// The limit on each client's scans, and when it was set.
    limit: Option<(f64, Instant)>,
    decrease_time: Option<Instant>,
}

#[derive(Default)]
struct Window {
    start_time: Option<Instant>,
    response_count: u32,
    total_transit_delay: Duration,
    total_node_time: Duration,
    min_transit_delay: Option<Duration>,
    /// Of the runtime's global queue, which has the tasks that other threads have spawned or woken.
    min_queued_task_count: Option<usize>,
    /// The most scans that one client, and that all clients, had when one of them started a scan.
    max_client_scan_count: usize,
    max_total_scan_count: usize,
}

#[derive(Clone, Copy)]
struct Response {
    transit_delay: Duration,
    node_time: Duration,
}

impl Congestion {
    /// Returns the instance that the clients of the current runtime share.
    pub fn for_current_runtime() -> Arc<Self> {
        static INSTANCES: Mutex<Vec<Weak<Congestion>>> = Mutex::new(Vec::new());
        let runtime_id = Handle::current().id();
        let mut instances = INSTANCES.lock();
        instances.retain(|instance| instance.strong_count() > 0);
        let existing = instances.iter().filter_map(Weak::upgrade).find(|it| it.runtime_id == runtime_id);
        existing.unwrap_or_else(|| {
            let instance =
                Arc::new(Self { runtime_id, scan_count: AtomicUsize::new(0), state: Mutex::default() });
            instances.push(Arc::downgrade(&instance));
            instance
        })
    }

    /// Returns how many scans of one client may wait for their first page.
    pub fn get_scan_limit(&self, now: Instant) -> usize {
        self.state.lock().get_limit(now).map_or(usize::MAX, |limit| limit as usize)
    }

    /// `client_scan_count` includes the new scan.
    pub fn count_scan(self: &Arc<Self>, client_scan_count: usize) -> CountedScan {
        let total_count = self.scan_count.fetch_add(1, Ordering::Relaxed) + 1;
        // The scans can run on another runtime than the connections.
        let queued_task_count = Handle::try_current().map_or(0, |it| it.metrics().global_queue_depth());
        self.state.lock().window.record_scan(client_scan_count, total_count, queued_task_count);
        CountedScan(Arc::clone(self))
    }

    /// Returns whether a late call is more likely due to this process than to its node.
    pub(crate) fn is_congested(&self) -> bool {
        self.state.lock().decrease_time.is_some_and(|time| time.elapsed() < CONGESTION_PERIOD)
    }

    pub(crate) fn record_response(&self, send_time: Instant, node_time: Duration) {
        let now = Instant::now();
        let transit_delay = (now - send_time).saturating_sub(node_time);
        self.state.lock().record_response(Response { transit_delay, node_time }, now);
    }
}

impl Drop for CountedScan {
    fn drop(&mut self) {
        self.0.scan_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Window {
    fn record_scan(&mut self, client_scan_count: usize, total_scan_count: usize, queued_task_count: usize) {
        self.min_queued_task_count =
            Some(queued_task_count.min(self.min_queued_task_count.unwrap_or(usize::MAX)));
        self.max_client_scan_count = self.max_client_scan_count.max(client_scan_count);
        self.max_total_scan_count = self.max_total_scan_count.max(total_scan_count);
    }
}

impl State {
    fn get_limit(&self, now: Instant) -> Option<f64> {
        self.limit.filter(|(_, time)| now < *time + LIMIT_LIFETIME).map(|(limit, _)| limit)
    }

    fn record_response(&mut self, response: Response, now: Instant) {
        let Response { transit_delay, node_time } = response;
        let window = &mut self.window;
        window.response_count += 1;
        window.total_transit_delay += transit_delay;
        window.total_node_time += node_time;
        window.min_transit_delay =
            Some(window.min_transit_delay.map_or(transit_delay, |it| it.min(transit_delay)));
        let duration = now.saturating_duration_since(*window.start_time.get_or_insert(now));
        if duration >= WINDOW_DURATION && window.response_count >= MIN_RESPONSE_COUNT {
            let window = std::mem::replace(window, Window { start_time: Some(now), ..Window::default() });
            self.update_limit(&window, duration, now);
        }
    }

    fn update_limit(&mut self, window: &Window, duration: Duration, now: Instant) {
        let transit_delay = window.total_transit_delay / window.response_count;
        let node_time = window.total_node_time / window.response_count;
        let queued_task_count = window.min_queued_task_count.unwrap_or(0);
        let delay =
            transit_delay + duration.mul_f64(queued_task_count as f64 / f64::from(window.response_count));
        let can_decrease =
            window.max_total_scan_count > MIN_TOTAL_SCAN_COUNT && window.max_client_scan_count > 1;
        let mut limit = self.get_limit(now);
        let base_delay = self.base_delay.get_or_insert(window.min_transit_delay.unwrap_or_default());
        *base_delay -= base_delay.saturating_sub(transit_delay) / BASE_DELAY_DIVISOR;
        let target_delay = TARGET_DELAY + base_delay.mul_f64(BASE_DELAY_FACTOR);
        let is_late = delay > target_delay;
        let was_late = std::mem::replace(&mut self.was_late, is_late);
        let factor = (node_time + target_delay).div_duration_f64(node_time + delay);
        let factor = factor.clamp(MIN_CHANGE_FACTOR, MAX_CHANGE_FACTOR);
        if !is_late {
            limit = limit.map(|limit| limit * factor).filter(|limit| *limit < MAX_LIMIT);
        } else if can_decrease && was_late {
            let scan_count = limit.unwrap_or(MAX_LIMIT).min(window.max_client_scan_count as f64 + 1.0);
            limit = Some((scan_count * factor).max(1.0));
            self.decrease_time = Some(now);
        } else if was_late && (1..=MIN_TOTAL_SCAN_COUNT).contains(&window.max_total_scan_count) {
            *base_delay = transit_delay.max(*base_delay);
        } else if was_late && window.max_client_scan_count == 1 {
            *base_delay += transit_delay.saturating_sub(*base_delay) / BASE_DELAY_DIVISOR;
        }
        self.limit = limit.map(|limit| (limit, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_TIME: Duration = Duration::from_millis(15);
    const CLIENT_COUNT: usize = 10;
    const SLOT_COUNT: usize = 400;

    struct Simulation {
        state: State,
        now: Instant,
    }

    impl Simulation {
        fn new() -> Self {
            Self { state: State::default(), now: Instant::now() }
        }

        /// Runs clients that always have a backlog behind a link of `capacity` responses a second. Returns the rate and
        /// the transit delay at the end.
        fn run_clients(&mut self, seconds: u64, capacity: f64, distance: Duration) -> (f64, Duration) {
            let end_time = self.now + Duration::from_secs(seconds);
            loop {
                let limit =
                    self.state.get_limit(self.now).map_or(SLOT_COUNT, |it| SLOT_COUNT.min(it as usize));
                let scan_count = limit * CLIENT_COUNT;
                let rate = capacity.min(scan_count as f64 / (NODE_TIME + distance).as_secs_f64());
                let transit_delay =
                    Duration::from_secs_f64(scan_count as f64 / rate).saturating_sub(NODE_TIME);
                self.now += Duration::from_secs_f64(1.0 / rate);
                self.state.window.record_scan(limit, scan_count, 0);
                let response = Response { transit_delay, node_time: NODE_TIME };
                self.state.record_response(response, self.now);
                if self.now >= end_time {
                    return (rate, transit_delay);
                }
            }
        }
    }

    #[test]
    fn the_limit_keeps_a_starved_process_busy_without_a_queue_and_ends_with_the_starvation() {
        let mut simulation = Simulation::new();
        let distance = Duration::from_millis(2);
        simulation.run_clients(1, 500_000.0, distance);
        assert_eq!(simulation.state.limit, None);
        for seconds in [2, 60] {
            let (rate, delay) = simulation.run_clients(seconds, 1500.0, distance);
            assert!(rate == 1500.0 && delay < 2 * TARGET_DELAY, "{rate} a second after {delay:?}");
        }
        simulation.run_clients(3, 500_000.0, distance);
        assert_eq!(simulation.state.limit, None);
    }

    #[test]
    fn a_delay_that_no_limit_removes_does_not_keep_one() {
        let mut simulation = Simulation::new();
        simulation.run_clients(1, 500_000.0, Duration::from_millis(2));
        simulation.run_clients(6, 500_000.0, Duration::from_millis(150));
        assert_eq!(simulation.state.limit, None);
    }

    #[test]
    fn tasks_that_wait_in_the_runtime_lower_the_limit_and_a_single_pause_does_not() {
        let find_limit = |queued_task_counts: &[usize]| {
            let mut state = State::default();
            let mut now = Instant::now();
            for queued_task_count in queued_task_counts.iter().flat_map(|count| [*count; 101]) {
                now += Duration::from_millis(1);
                state.window.record_scan(100, 100, queued_task_count);
                let response = Response { transit_delay: Duration::ZERO, node_time: NODE_TIME };
                state.record_response(response, now);
            }
            state.get_limit(now)
        };
        assert_eq!(find_limit(&[0, 500, 0, 500, 0]), None);
        assert!(find_limit(&[0, 500, 500, 500]).is_some_and(|limit| limit < 60.0));
    }
}
