//! The file descriptors that the process can still open. Each container replica and each connection holds one.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};

/// Each count is followed by a pause of this many times its duration, which grows with the count.
const COUNT_PAUSE_FACTOR: u32 = 1000;
/// A count in a storm of connections is slow, and would otherwise mark the node as impaired for minutes after it.
const MAX_COUNT_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct DescriptorCounter {
    open_count: AtomicU64,
}

pub(super) struct DescriptorUsage {
    pub free_count: u64,
    pub limit: u64,
    /// New replicas leave this many for connections, the Raft log and temporary files.
    pub reserved_count: u64,
}

impl DescriptorCounter {
    /// Returns when the next count is due.
    pub fn count_descriptors(&self) -> Instant {
        let start_time = Instant::now();
        let open_count = std::fs::read_dir("/dev/fd").map_or(0, Iterator::count);
        self.open_count.store(open_count as u64, Ordering::Relaxed);
        start_time + MAX_COUNT_PAUSE.min(start_time.elapsed() * COUNT_PAUSE_FACTOR)
    }

    pub fn measure_usage(&self) -> DescriptorUsage {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        // A new descriptor gets the lowest free number, which follows a growth since the last count.
        let lowest_free = File::open("/dev/null").map_or(limit, |file| file.as_raw_fd() as u64);
        let open_count = self.open_count.load(Ordering::Relaxed).max(lowest_free);
        DescriptorUsage {
            free_count: limit.saturating_sub(open_count),
            limit,
            reserved_count: (limit / 8).clamp(16, 256),
        }
    }
}
