//! The tunables of the load controls of nodes and clients.
//!
//! docs/overload.md describes the controls, and journal/load-controls.md has what each one gains.

use std::time::Duration;

/// Each control receives its own section.
#[derive(Clone, Copy, Debug)]
pub struct LoadConfig {
    pub admission: AdmissionConfig,
    pub write_budget: WriteBudgetConfig,
    pub throttle: ThrottleConfig,
    pub routing: RoutingConfig,
    pub hedge: HedgeConfig,
}

/// How a node queues scan pages, and when it rejects them.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionConfig {
    /// The longest expected wait of a new query. It is also about how long a backlog outlasts its load.
    pub max_queue_delay: Duration,
    /// A new query waits for at most its remaining time divided by this. The rest is for the estimate's error and
    /// later pages.
    pub timeout_divisor: u32,
    /// Replaces `max_queue_delay` for a small backlog, in which waiting costs less than retrying.
    pub max_small_backlog_delay: Duration,
    /// A backlog is small if the caller's connection has fewer pages in the queue than this.
    pub small_connection_backlog: usize,
    /// A backlog is also small if the whole queue has fewer pages than this.
    pub small_total_backlog: usize,
    /// A caller is light, and runs at normal priority, if its competitors average this many times as many pages.
    pub light_caller_ratio: usize,
    /// The pages that one user may have at normal priority, for each thread of that pool.
    pub light_jobs_per_thread: usize,
    /// A page lets its connection's later pages go first for as long as its query has run, but at most this long.
    pub max_deferral: Duration,
    /// The CPU time of short pages that a connection may use in each round of its user's connections. So the pages of
    /// equally busy clients start in the order of their arrival. See journal/query-tail.md.
    pub connection_quantum: Duration,
    /// After a longer page, none runs on its connection's own thread. Waking a pool's thread then adds only a few percent.
    pub max_connection_page_duration: Duration,
    /// The duration of a page on a network thread. The scan continues in a queue.
    pub inline_page_duration: Duration,
    /// Pages run there only while all short ones take at most this share of a core for every two network threads.
    pub inline_time_percent: u32,
}

/// How a node limits the disk writes of reorganizations and repairs while it takes appends.
#[derive(Clone, Copy, Debug)]
pub struct WriteBudgetConfig {
    /// A larger block is written and synced in pieces of this size.
    pub piece_bytes: usize,
    /// Over all blocks. It must be at least `piece_bytes`.
    pub max_unsynced_bytes: usize,
    /// The limits end this long after the last append.
    pub append_period: Duration,
}

/// How many scans of a client may wait for their first page, and when the client rejects queries.
#[derive(Clone, Copy, Debug)]
pub struct ThrottleConfig {
    /// A scan holds a slot until its first page arrives.
    pub slots_per_core: usize,
    /// The slots of a machine with few cores.
    pub min_slot_count: usize,
    /// Rejections lower the limit on held slots to no less than this.
    pub min_limit: f64,
    /// Each answered scan raises a lowered limit by this much, which is thus the share of scans that nodes reject.
    pub limit_gain: f64,
    /// A lowered limit, and the state of overload, end this long after the last rejection.
    pub rejection_period: Duration,
    /// A growing queue is an overload once a scan has waited this long.
    pub max_queue_delay: Duration,
    /// That wait is at most the query's timeout divided by this.
    pub timeout_divisor: u32,
    /// A scan that finds this many waiting is rejected.
    pub max_queue_length: usize,
    /// A slot expires after one to two of these periods, because its stream may not be polled.
    pub slot_period: Duration,
}

/// Where a client sends its pages.
#[derive(Clone, Copy, Debug)]
pub struct RoutingConfig {
    /// A node with a longer queue has no idle core, so dividing a short query there would only add requests.
    pub busy_queue_delay: Duration,
    /// A node reports a container as hot while this many narrow scans of it start there in a second.
    pub hot_scan_count: usize,
    /// How long a client uses such a report.
    pub hot_period: Duration,
    /// While its best replica costs less, a hot container gains nothing from read caches. The client's own reads in
    /// flight count too, because a replica that its network limits reports no queue.
    pub min_busy_replica_cost: Duration,
    /// A read cache must be this many times better than the replica, to pay for its misses.
    pub read_cache_cost_factor: u32,
    /// The number of consecutive nodes of the cluster file among which a container's read caches are.
    pub max_read_cache_nodes: usize,
}

/// When a late read is sent to another node too.
#[derive(Clone, Copy, Debug)]
pub struct HedgeConfig {
    /// The hedge delay of a scan page, which runs for at most 50 ms.
    pub page_delay: Duration,
    /// The timeout in a hedged page's request. A node rejects a hedge that would wait, so an overload duplicates no scan.
    pub page_timeout: Duration,
    /// A read is late after its hedge delay plus this many times the queue delay that its node has reported, and never
    /// before this many times the usual duration of a read.
    pub queue_delay_factor: u32,
    /// Caps that usual duration, and so how much a slow period delays the detection of a failed node.
    pub max_usual_duration: Duration,
    /// A process may send one hedge in each such interval.
    pub interval: Duration,
    /// It may send another for this many reads, which bounds what a stall of all nodes adds to their load.
    pub reads_per_hedge: u32,
    /// The hedges that it may send at once after a pause.
    pub max_burst: u32,
}

impl LoadConfig {
    /// In a large cluster, one node's rejections must not hold up a client's scans of all the others.
    pub fn for_node_count(node_count: usize) -> Self {
        let mut config = Self::default();
        let throttle = &mut config.throttle;
        throttle.min_limit =
            (node_count as f64 / 4.0).clamp(throttle.min_limit, throttle.min_slot_count as f64 / 2.0);
        config
    }
}

impl Default for LoadConfig {
    fn default() -> Self {
        Self {
            admission: AdmissionConfig {
                max_queue_delay: Duration::from_millis(500),
                timeout_divisor: 4,
                max_small_backlog_delay: Duration::from_secs(10),
                small_connection_backlog: 4,
                small_total_backlog: 256,
                light_caller_ratio: 4,
                light_jobs_per_thread: 4,
                max_deferral: Duration::from_millis(200),
                connection_quantum: Duration::from_millis(4),
                max_connection_page_duration: Duration::from_millis(2),
                inline_page_duration: Duration::from_millis(1),
                inline_time_percent: 70,
            },
            write_budget: WriteBudgetConfig {
                piece_bytes: 1 << 20,
                max_unsynced_bytes: 2 << 20,
                append_period: Duration::from_secs(1),
            },
            throttle: ThrottleConfig {
                slots_per_core: 64,
                min_slot_count: 128,
                min_limit: 4.0,
                limit_gain: 0.05,
                rejection_period: Duration::from_secs(1),
                max_queue_delay: Duration::from_secs(2),
                timeout_divisor: 4,
                max_queue_length: 65_536,
                slot_period: Duration::from_secs(2),
            },
            routing: RoutingConfig {
                busy_queue_delay: Duration::from_millis(20),
                hot_scan_count: 20,
                hot_period: Duration::from_secs(2),
                min_busy_replica_cost: Duration::from_millis(4),
                read_cache_cost_factor: 2,
                max_read_cache_nodes: 32,
            },
            hedge: HedgeConfig {
                page_delay: Duration::from_millis(150),
                page_timeout: Duration::from_millis(50),
                queue_delay_factor: 3,
                max_usual_duration: Duration::from_millis(400),
                interval: Duration::from_millis(200),
                reads_per_hedge: 10,
                max_burst: 32,
            },
        }
    }
}
