//! Chooses the queue of each scan page, and rejects a page that would wait too long.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use restow_protocol::messages::query::{LONG_SCAN_SERVICE_TIME, LongScanLoad};
use restow_protocol::{ClusterConfig, is_connection_thread};
use restow_scan::ScanPlan;
use restow_scheduler::{
    AdmissionConfig, Backlog, JobCounts, Owner, Priority, WorkerPool, get_core_count, set_thread_blocked,
};
use restow_types::{Error, NodeId, Result, deserialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::short_page::{InlineBudget, PageThread};
use crate::process::memory::count_nodes_on_host;
use crate::process::metrics::metric;

/// Bounds the work on one batch of rows, which no time limit interrupts.
const MAX_INLINE_PLAN_BYTES: usize = 2048;

/// The weight of the earlier pages in [`ScanPools::long_page_times`].
const LONG_PAGE_DECAY: f64 = 63.0 / 64.0;

pub(super) struct ScanPools {
    config: AdmissionConfig,
    /// Pages on an idle node, and those of light callers beside heavy ones. Fair queueing would start them next
    /// too, but at a priority at which they would wait for whatever else runs on the machine.
    light: WorkerPool,
    interactive: WorkerPool,
    long: WorkerPool,
    /// Decaying sums of the CPU time and the wall time of its pages.
    long_page_times: Mutex<(Duration, Duration)>,
    /// Separate, because these threads wait for other nodes on a cache miss.
    read_cache: WorkerPool,
    /// For pages that run on their connection's own thread.
    connection_permits: Semaphore,
    /// Whether the latest page was within `max_connection_page_duration`.
    are_pages_short: AtomicBool,
    inline_budget: InlineBudget,
}

/// What admission knows about a page.
pub(super) struct PageDemand<'a> {
    pub owner: &'a Owner,
    pub service_time: Duration,
    pub timeout: Option<Duration>,
    pub uses_read_cache: bool,
}

impl ScanPools {
    /// Up to `blocked_thread_count` further interactive pages can wait for the disk.
    pub fn new(
        thread_count: usize,
        blocked_thread_count: usize,
        network_thread_count: usize,
        config: AdmissionConfig,
    ) -> Self {
        Self {
            light: WorkerPool::new("light scan", Priority::Normal, thread_count.div_ceil(4) + 1),
            interactive: WorkerPool::new("scan", Priority::Low, thread_count)
                .with_blocked_threads(blocked_thread_count)
                .with_cpu_time_rounds(config.connection_quantum)
                .with_thread_setup(|| restow_format::set_disk_wait_listener(set_thread_blocked)),
            long: WorkerPool::new("long scan", Priority::Background, thread_count)
                .with_thread_setup(restow_format::lower_thread_read_priority),
            long_page_times: Mutex::default(),
            read_cache: WorkerPool::new("read cache scan", Priority::Low, thread_count),
            config,
            connection_permits: Semaphore::new(thread_count),
            are_pages_short: AtomicBool::new(false),
            inline_budget: InlineBudget::new(network_thread_count, config),
        }
    }

    /// Returns how long the node would need for its waiting short queries.
    pub fn estimate_queue_delay(&self) -> Duration {
        self.interactive.estimate_total_delay() + self.read_cache.estimate_total_delay()
    }

    /// Returns how long a new query of `owner` would wait for a thread.
    pub fn estimate_wait(&self, owner: &Owner) -> Duration {
        self.interactive.get_backlog(owner).owner_delay
    }

    pub fn record_long_page(&self, cpu_time: Duration, wall_time: Duration) {
        let mut sums = self.long_page_times.lock();
        *sums = (sums.0.mul_f64(LONG_PAGE_DECAY) + cpu_time, sums.1.mul_f64(LONG_PAGE_DECAY) + wall_time);
    }

    pub fn get_long_scan_load(&self, owner: &Owner) -> Option<LongScanLoad> {
        let jobs = self.long.get_backlog(owner).jobs;
        let thread_count = self.long.get_max_thread_count();
        let (cpu_time, wall_time) = (jobs.total >= thread_count).then(|| *self.long_page_times.lock())?;
        (!cpu_time.is_zero()).then(|| LongScanLoad {
            core_count: thread_count as f32 * cpu_time.div_duration_f32(wall_time).min(1.0),
            flow_count: (jobs.user_count * jobs.connection_count) as u32,
            connection_page_count: jobs.of_connection as u32,
        })
    }

    pub fn count_waiting_pages(&self) -> usize {
        [&self.light, &self.interactive, &self.long, &self.read_cache]
            .map(WorkerPool::count_waiting_jobs)
            .iter()
            .sum()
    }

    pub fn admit_page(&self, demand: &PageDemand) -> Result<&WorkerPool> {
        let pool = match demand {
            PageDemand { uses_read_cache: true, .. } => &self.read_cache,
            PageDemand { service_time, .. } if *service_time >= LONG_SCAN_SERVICE_TIME => &self.long,
            _ => &self.interactive,
        };
        let backlog = pool.get_backlog(demand.owner);
        if std::ptr::eq(pool, &self.interactive) && self.is_light_pool_open(backlog.jobs, demand.owner) {
            return Ok(&self.light);
        }
        check_delay(&backlog, demand, &self.config)?;
        Ok(pool)
    }

    /// Lets a page that was admitted to `pool` run on its connection's own thread, if it would overtake no other.
    pub fn acquire_connection_permit(&self, pool: &WorkerPool, owner: &Owner) -> Option<SemaphorePermit<'_>> {
        let is_allowed = is_connection_thread()
            && self.are_pages_short.load(Ordering::Relaxed)
            && (std::ptr::eq(pool, &self.light) || std::ptr::eq(pool, &self.interactive))
            && self.interactive.get_backlog(owner).jobs.total == 0;
        is_allowed.then(|| self.connection_permits.try_acquire().ok())?
    }

    /// Scans the first page of `plan` on the calling network thread, if it would overtake no other. Returns `None` if
    /// the page must go through [`Self::admit_page`].
    pub fn run_inline_page<T>(
        &self,
        connection_id: u64,
        plan: &[u8],
        scan_page: impl FnOnce(PageThread, ScanPlan) -> Result<T>,
    ) -> Option<T> {
        if plan.len() > MAX_INLINE_PLAN_BYTES
            || is_connection_thread()
            || self.interactive.count_waiting_jobs() + self.light.count_waiting_jobs() > 0
        {
            return None;
        }
        self.inline_budget.run_page(connection_id, |thread| {
            let plan = Some(deserialize(plan)?).filter(ScanPlan::has_only_cheap_operations);
            plan.map(|plan| scan_page(thread, plan)).transpose()
        })?
    }

    /// `service_time` is that of the query before this page.
    pub fn record_page(
        &self,
        connection_id: u64,
        thread: PageThread,
        service_time: Duration,
        cpu_time: Duration,
    ) {
        metric!(
            HistogramVec,
            "restow_page_cpu_seconds",
            "CPU time of scan pages",
            thread = thread.get_label()
        )
        .observe(cpu_time.as_secs_f64());
        if thread == PageThread::Dedicated && service_time < LONG_SCAN_SERVICE_TIME {
            self.inline_budget.record_dedicated_page(connection_id, cpu_time);
        }
        self.are_pages_short.store(cpu_time <= self.config.max_connection_page_duration, Ordering::Relaxed);
    }

    /// `jobs` are those of the interactive pool. One thread is only for light callers.
    fn is_light_pool_open(&self, jobs: JobCounts, owner: &Owner) -> bool {
        let get_light_jobs = || self.light.get_backlog(owner).jobs;
        let thread_count = self.light.get_max_thread_count();
        if is_light_caller(jobs, &self.config) {
            get_light_jobs().of_user < self.config.light_jobs_per_thread * thread_count
        } else {
            jobs.total == 0 && get_light_jobs().total + 1 < thread_count
        }
    }
}

/// Returns the size of each scan pool. Nodes on one host divide its cores, so that pages wait in the fair queues
/// and not in the kernel's. A container's three replicas together still use every core.
pub(super) fn get_scan_thread_count(config: &ClusterConfig, id: NodeId) -> usize {
    let default_count = get_core_count().div_ceil(count_nodes_on_host(config, id).min(3));
    config.settings.scan_threads.unwrap_or(default_count)
}

fn is_light_caller(jobs: JobCounts, config: &AdmissionConfig) -> bool {
    let is_light_flow = |own_count: usize, total_count: usize, flow_count: usize| {
        flow_count > 1
            && total_count - own_count >= config.light_caller_ratio * (own_count + 1) * (flow_count - 1)
    };
    is_light_flow(jobs.of_user, jobs.total, jobs.user_count)
        || (jobs.of_connection == 0 && is_light_flow(0, jobs.of_user, jobs.connection_count))
}

fn check_delay(backlog: &Backlog, demand: &PageDemand, config: &AdmissionConfig) -> Result<()> {
    let Backlog { jobs, owner_delay, .. } = *backlog;
    let timeout = demand.timeout.unwrap_or(Duration::MAX);
    let limit = if !demand.service_time.is_zero() {
        // Rejecting a query that has started would waste its earlier pages.
        timeout
    } else if jobs.of_connection < config.small_connection_backlog || jobs.total < config.small_total_backlog
    {
        config.max_small_backlog_delay.min(timeout / 2)
    } else {
        config.max_queue_delay.min(timeout / config.timeout_divisor)
    };
    if owner_delay > limit {
        return Err(Error::overloaded(format!(
            "the scan would wait {owner_delay:.0?} and the limit is {limit:.0?}; retry later"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use restow_scheduler::LoadConfig;

    use super::*;

    fn count_jobs(total: usize, of_user: usize, of_connection: usize, flow_counts: [usize; 2]) -> JobCounts {
        JobCounts {
            total,
            of_user,
            of_connection,
            user_count: flow_counts[0],
            connection_count: flow_counts[1],
        }
    }

    #[test]
    fn only_a_caller_with_far_fewer_pages_than_its_competitors_is_light() {
        let is_light = |jobs| is_light_caller(jobs, &LoadConfig::default().admission);
        assert!(is_light(count_jobs(600, 0, 0, [2, 1])), "beside another user's flood");
        assert!(is_light(count_jobs(600, 600, 0, [1, 9])), "beside a flood with the same token");
        assert!(!is_light(count_jobs(600, 600, 0, [1, 601])), "one of many equal clients");
        assert!(!is_light(count_jobs(600, 599, 75, [2, 8])), "part of the flood");
        assert!(!is_light(count_jobs(0, 0, 0, [1, 1])), "alone");
    }

    #[test]
    fn a_new_query_of_a_backlogged_connection_is_rejected_first() {
        let is_admitted = |of_connection, delay_ms, service_ms, timeout_ms: Option<u64>| {
            let owner = Owner::default();
            let delay = Duration::from_millis(delay_ms);
            let backlog = Backlog { jobs: count_jobs(1000, 1000, of_connection, [1, 2]), owner_delay: delay };
            let demand = PageDemand {
                owner: &owner,
                service_time: Duration::from_millis(service_ms),
                timeout: timeout_ms.map(Duration::from_millis),
                uses_read_cache: false,
            };
            check_delay(&backlog, &demand, &LoadConfig::default().admission).is_ok()
        };
        assert!(is_admitted(100, 400, 0, None));
        assert!(!is_admitted(100, 600, 0, None));
        assert!(is_admitted(1, 600, 0, None));
        assert!(is_admitted(100, 600, 1, None));
        assert!(!is_admitted(1, 600, 0, Some(1000)));
        assert!(!is_admitted(100, 600, 1, Some(500)));
    }
}
