//! Keeps the kernel's process-wide locks from stopping every thread when a load begins. See journal/append-latency.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

use super::memory::read_resident_bytes;

/// Enough for the files and connections of most nodes. The table takes 8 bytes for each.
const DESCRIPTOR_COUNT: i32 = 1 << 14;
/// A collapse that takes longer has waited for a thread that has no core.
const MAX_COLLAPSE_TIME: Duration = Duration::from_millis(5);
const COLLAPSE_PAUSE: Duration = Duration::from_millis(2);
const CONTENTION_SAMPLE_TIME: Duration = Duration::from_millis(500);

/// Grows the table of file descriptors now. Each doubling waits for an RCU grace period, which takes tens of milliseconds
/// on a busy machine, and meanwhile no thread can open a file or accept a connection.
pub fn reserve_descriptors() {
    restow_format::raise_open_file_limit();
    std::thread::spawn(|| rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), DESCRIPTOR_COUNT - 1).map(drop));
}

/// Moves the heap to huge pages, up to a resident size of `max_bytes`, while the node's threads get their cores.
///
/// Each collapse waits for the page faults of all threads, and blocks later ones. So one preempted scan of low priority
/// would stop the appends too.
pub fn start_heap_collapse(max_bytes: u64) {
    std::thread::spawn(move || {
        wait_for_free_cores();
        let start_time = Cell::new(Instant::now());
        restow_allocator::collapse_heap(|| {
            if start_time.get().elapsed() > MAX_COLLAPSE_TIME {
                wait_for_free_cores();
            }
            std::thread::sleep(COLLAPSE_PAUSE);
            start_time.set(Instant::now());
            read_resident_bytes().is_some_and(|bytes| bytes < max_bytes)
        });
    });
}

/// Returns once less than one thread, on average, has waited for a core.
fn wait_for_free_cores() {
    loop {
        let start_delay = read_run_queue_delay();
        std::thread::sleep(CONTENTION_SAMPLE_TIME);
        if read_run_queue_delay().saturating_sub(start_delay) < CONTENTION_SAMPLE_TIME {
            return;
        }
    }
}

/// Returns the time that this process's threads have waited for a core, or zero where the kernel does not say.
fn read_run_queue_delay() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let texts = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("schedstat")).ok());
    texts.filter_map(|text| text.split_whitespace().nth(1)?.parse().ok()).map(Duration::from_nanos).sum()
}
