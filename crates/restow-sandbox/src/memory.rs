//! The process-wide limit on the memory of instances. An instance counts with the full size of its memories,
//! which is about 2 MiB for a small program, of which a few pages are resident.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Condvar, Mutex};

/// Applies to the idle instances, and separately to the running ones.
static HALF_LIMIT_BYTES: AtomicUsize = AtomicUsize::new(256 << 20);
static RUNNING_BYTES: Mutex<usize> = Mutex::new(0);
static RUN_ENDED: Condvar = Condvar::new();

/// Replaces the default of 512 MiB. A larger instance still runs, alone.
pub fn set_memory_limit(bytes: usize) {
    HALF_LIMIT_BYTES.store(bytes / 2, Ordering::Relaxed);
}

pub(crate) fn get_idle_limit() -> usize {
    HALF_LIMIT_BYTES.load(Ordering::Relaxed)
}

pub(crate) struct RunningMemory(usize);

impl RunningMemory {
    /// Blocks until other threads have finished enough of their batches.
    pub fn reserve(bytes: usize) -> Self {
        let mut running_bytes = RUNNING_BYTES.lock();
        RUN_ENDED.wait_while(&mut running_bytes, |running_bytes| {
            *running_bytes > 0 && *running_bytes + bytes > HALF_LIMIT_BYTES.load(Ordering::Relaxed)
        });
        *running_bytes += bytes;
        Self(bytes)
    }
}

impl Drop for RunningMemory {
    fn drop(&mut self) {
        *RUNNING_BYTES.lock() -= self.0;
        RUN_ENDED.notify_all();
    }
}
