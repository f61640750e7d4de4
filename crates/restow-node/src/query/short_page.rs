//! Scans a short page on the network thread that holds its request, which saves waking two threads.
//!
//! That thread also serves consensus and appends. So such a page reads only cached chunks, has only cheap operations,
//! and ends after [`AdmissionConfig::inline_page_duration`]; and only a lightly loaded node does this. All else
//! goes to the fair queues. See journal/small-queries.md.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use restow_format::{BlockSource, BlockStore};
use restow_scheduler::{AdmissionConfig, estimate_thread_cpu_time, read_thread_cpu_time};
use restow_types::{BlockDescriptor, Error, Result};

/// A page that fails or takes over twice its duration is charged this many times its CPU time, which bounds the share
/// of the time that such pages take.
const PENALTY_FACTOR: u32 = 12;
/// How long a load on the dedicated threads keeps pages off the network threads after it has ended.
const MAX_LOAD_MEMORY: Duration = Duration::from_millis(50);

/// Which thread scans a page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageThread {
    /// It may wait for the disk, and compute for as long as a page lasts.
    Dedicated,
    /// It is shared by connections. The page has this duration.
    Network(Duration),
}

impl PageThread {
    pub fn limit_duration(self, duration: Duration) -> Duration {
        if let Self::Network(limit) = self { duration.min(limit) } else { duration }
    }

    /// Returns the store through which this thread reads the blocks of `store`.
    pub fn choose_store(self, store: &dyn BlockStore) -> &dyn BlockStore {
        if self == Self::Dedicated || store.is_in_memory() { store } else { &CacheOnlyStore }
    }

    pub fn get_label(self) -> &'static str {
        if self == Self::Dedicated { "dedicated" } else { "network" }
    }
}

/// Fails every read. Caches are keyed by content hash, so what a scan finds there needs no store (invariant I2).
struct CacheOnlyStore;

impl BlockStore for CacheOnlyStore {
    fn open_block(&self, _: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        thread_local!(static SOURCE: Arc<CacheOnlyStore> = Arc::new(CacheOnlyStore));
        Ok(SOURCE.with(Arc::clone))
    }
}

impl BlockSource for CacheOnlyStore {
    fn read_ranges(&self, _: &[Range<u64>]) -> Result<Vec<Bytes>> {
        Err(Error::unavailable("a chunk is not cached"))
    }

    fn is_local(&self) -> bool {
        true
    }
}

/// Leaky buckets, one for every two network threads. A connection always uses the same one, since only one thread at a
/// time reads its requests.
pub(super) struct InlineBudget {
    config: AdmissionConfig,
    /// When each bucket is empty again.
    drain_times: Box<[Mutex<Instant>]>,
}

impl InlineBudget {
    pub fn new(network_thread_count: usize, config: AdmissionConfig) -> Self {
        let drain_times = (0..network_thread_count.div_ceil(2)).map(|_| Mutex::new(Instant::now())).collect();
        Self { config, drain_times }
    }

    fn get_drain_time(&self, connection_id: u64) -> &Mutex<Instant> {
        &self.drain_times[connection_id as usize % self.drain_times.len()]
    }

    /// Returns `None` if the budget is used up, or if `scan_page` fails. A dedicated thread then finds the real error.
    pub fn run_page<T>(
        &self,
        connection_id: u64,
        scan_page: impl FnOnce(PageThread) -> Result<T>,
    ) -> Option<T> {
        let start_time = Instant::now();
        if !self.has_capacity(connection_id, start_time) {
            return None;
        }
        let page_duration = self.config.inline_page_duration;
        let start_cpu_time = estimate_thread_cpu_time();
        let page = scan_page(PageThread::Network(page_duration)).ok();
        let mut cost = start_time.elapsed();
        if page.is_none() || cost > 2 * page_duration {
            let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
            if page.is_none() || cpu_time > 2 * page_duration {
                cost += cpu_time * PENALTY_FACTOR;
            }
        }
        self.charge_time(connection_id, start_time, cost);
        page
    }

    /// Counts a short page of a dedicated thread too. A busy node's threads are awake anyway, and its network threads
    /// would delay more than they save.
    pub fn record_dedicated_page(&self, connection_id: u64, cpu_time: Duration) {
        let now = Instant::now();
        if *self.get_drain_time(connection_id).lock() < now + MAX_LOAD_MEMORY {
            self.charge_time(connection_id, now - cpu_time, cpu_time);
        }
    }

    fn has_capacity(&self, connection_id: u64, now: Instant) -> bool {
        *self.get_drain_time(connection_id).lock() <= now + self.config.inline_page_duration
    }

    fn charge_time(&self, connection_id: u64, start_time: Instant, cost: Duration) {
        let mut drain_time = self.get_drain_time(connection_id).lock();
        *drain_time = start_time.max(*drain_time) + cost * 100 / self.config.inline_time_percent;
    }
}

#[cfg(test)]
mod tests {
    use restow_scheduler::LoadConfig;

    use super::*;

    #[test]
    fn a_flood_gets_its_share_of_the_time_in_short_bursts() {
        let config = LoadConfig::default().admission;
        let budget = InlineBudget::new(2, config);
        let page_time = Duration::from_micros(100);
        let start_time = Instant::now() + Duration::from_secs(60);
        let outcomes = Vec::from_iter((0..10_000).map(|index| {
            let now = start_time + page_time * index;
            budget.has_capacity(index.into(), now).then(|| budget.charge_time(index.into(), now, page_time))
        }));
        assert_eq!(outcomes.iter().flatten().count() as u32 / 100, config.inline_time_percent);
        let longest_burst = outcomes.split(Option::is_none).map(<[_]>::len).max().unwrap();
        assert!(page_time * longest_burst as u32 <= 3 * config.inline_page_duration);
    }

    #[test]
    fn a_load_on_the_dedicated_threads_uses_up_the_budget_for_a_bounded_time() {
        let budget = InlineBudget::new(2, LoadConfig::default().admission);
        let start_time = Instant::now();
        (0..1000).for_each(|_| budget.record_dedicated_page(0, Duration::from_millis(5)));
        assert!(!budget.has_capacity(0, start_time + MAX_LOAD_MEMORY / 2));
        assert!(budget.has_capacity(0, Instant::now() + 2 * MAX_LOAD_MEMORY));
    }

    #[test]
    fn a_page_that_fails_is_charged_many_times_its_cpu_time() {
        let budget = InlineBudget::new(2, LoadConfig::default().admission);
        let cpu_time = Duration::from_millis(5);
        let start_time = Instant::now();
        let page = budget.run_page(0, |_| {
            let start_cpu_time = read_thread_cpu_time();
            while read_thread_cpu_time() < start_cpu_time + cpu_time {}
            CacheOnlyStore.read_ranges(&[])
        });
        assert!(page.is_none());
        assert!(!budget.has_capacity(0, start_time + cpu_time * PENALTY_FACTOR));
    }
}
