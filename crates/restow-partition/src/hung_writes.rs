//! Detects a write of a segment's file that does not return, while the rest of the disk may work.
//!
//! Only the calls to the file are timed, since ordering and encoding a segment can take minutes on a busy node.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::DiskFault;

const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// A working disk syncs at least this fast.
const MIN_BYTES_PER_SECOND: u64 = 4 << 20;

/// The deadline of each running write of this process.
static DEADLINES: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

/// Counts as a running write until it is dropped.
pub(crate) struct WriteGuard(Instant);

/// `byte_count` is how much the write may have to bring to the device.
pub(crate) fn track_write(byte_count: u64) -> WriteGuard {
    let deadline = Instant::now() + BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
    DEADLINES.lock().push(deadline);
    DiskFault::delay_partition_write();
    WriteGuard(deadline)
}

/// Returns whether a write of any partition of this process is running past its deadline.
pub fn has_hung_write() -> bool {
    let now = Instant::now();
    DEADLINES.lock().iter().any(|deadline| *deadline <= now)
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut deadlines = DEADLINES.lock();
        if let Some(index) = deadlines.iter().position(|deadline| *deadline == self.0) {
            deadlines.swap_remove(index);
        }
    }
}
