//! The cost of a scan of a table, as its client sees it.

use std::ops::AddAssign;
use std::time::Duration;

use crate::ScanStatistics;

/// The cost of a scan so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScanSummary {
    pub scan: ScanStatistics,
    /// The bytes of Arrow pages or, without pushdown, of block ranges.
    pub bytes_received: u64,
    pub request_count: u64,
    /// The requests that were repeated, wholly or partly, because a replica failed or rejected.
    pub retry_count: u64,
    /// The requests that went to a node without a replica, and those that this process ran instead of a busy node.
    pub read_cache_request_count: u64,
    pub fallback_request_count: u64,
    /// The requests that other replicas answered because the first was late.
    pub hedged_request_count: u64,
    /// The partitions of a global index that were read in place of the containers.
    pub partitions_scanned: u64,
    /// The replies of partitions whose newest rows were dropped, because another reply had an earlier version.
    pub trimmed_reply_count: u64,
    pub containers_scanned: u64,
    pub containers_pruned: u64,
    /// Whether the scan has proved large, and the nodes merge its groups.
    pub is_exchanged: bool,
    /// The tasks that nodes ran for an exchange, and the bytes that those tasks passed on.
    pub exchange_task_count: u64,
    pub exchanged_bytes: u64,
    /// The stages of the exchanges that have started, and those of them that have ended.
    pub stage_count: u64,
    pub finished_stage_count: u64,
    /// Those of the median and of the last task that read containers for an exchange.
    pub scan_task_durations: [Duration; 2],
    /// From the start of an exchange until the client has its result.
    pub exchange_duration: Duration,
}

impl AddAssign for ScanSummary {
    fn add_assign(&mut self, other: Self) {
        self.scan += other.scan;
        self.bytes_received += other.bytes_received;
        self.request_count += other.request_count;
        self.retry_count += other.retry_count;
        self.read_cache_request_count += other.read_cache_request_count;
        self.fallback_request_count += other.fallback_request_count;
        self.hedged_request_count += other.hedged_request_count;
        self.partitions_scanned += other.partitions_scanned;
        self.trimmed_reply_count += other.trimmed_reply_count;
        self.containers_scanned += other.containers_scanned;
        self.containers_pruned += other.containers_pruned;
        self.is_exchanged |= other.is_exchanged;
        self.exchange_task_count += other.exchange_task_count;
        self.exchanged_bytes += other.exchanged_bytes;
        self.stage_count += other.stage_count;
        self.finished_stage_count += other.finished_stage_count;
        self.scan_task_durations = self.scan_task_durations.max(other.scan_task_durations);
        self.exchange_duration += other.exchange_duration;
    }
}
