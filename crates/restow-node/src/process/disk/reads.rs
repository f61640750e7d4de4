//! Detects a disk that fails or blocks reads, by reading one page of an unnamed file from the device.
//!
//! A failed read of any other file can be one bad sector, which a peer's copy repairs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use restow_types::DiskFault;

use super::stall::{OperationGuard, RunningOperations};
use super::{Disk, POLL_INTERVAL};

const TRIAL_TIMEOUT: Duration = Duration::from_millis(800);
/// A read that takes this long is a stall even if trials succeed, as with one bad file.
pub const READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct ReadMonitor {
    running_trials: Arc<RunningOperations>,
    running_reads: Arc<RunningOperations>,
    has_hung_container_read: AtomicBool,
    /// Why the latest trial failed.
    failure: Mutex<Option<String>>,
}

fn read_from_device(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    DiskFault::check_read(file)?;
    file.read_exact_at(&mut [0], 0)
}

impl Disk {
    /// Tracks a read that takes milliseconds on a working disk.
    pub fn track_read(&self) -> OperationGuard {
        self.read_monitor.running_reads.start_operation()
    }

    /// Records whether a read of a container file has been running for about [`READ_TIMEOUT`].
    pub fn set_hung_container_read(&self, is_hung: bool) {
        self.read_monitor.has_hung_container_read.store(is_hung, Ordering::Relaxed);
    }

    pub fn has_hung_container_read(&self) -> bool {
        self.read_monitor.has_hung_container_read.load(Ordering::Relaxed)
    }

    pub fn is_read_trial_hung(&self) -> bool {
        self.read_monitor.running_trials.find_older_than(READ_TIMEOUT).is_some()
    }

    /// Returns whether a new file can be written and read, so that an unreadable one is not the disk's fault. It blocks.
    pub fn can_write_and_read(&self) -> bool {
        self.try_synced_write().and_then(|file| read_from_device(&file)).is_ok()
    }

    pub(super) fn find_read_problem(&self) -> Option<String> {
        let name = &self.node_name;
        let monitor = &self.read_monitor;
        let late_time = (monitor.running_trials.find_older_than(TRIAL_TIMEOUT))
            .or_else(|| monitor.running_reads.find_older_than(READ_TIMEOUT));
        match (late_time, &*monitor.failure.lock()) {
            (Some(time), _) => {
                Some(format!("the disk of node {name} has not completed a read for {:.1?}", time.elapsed()))
            }
            (None, Some(cause)) => Some(format!("the disk of node {name} fails reads: {cause}")),
            (None, None) => self
                .has_hung_container_read()
                .then(|| format!("the disk of node {name} blocks a read of a container file")),
        }
    }

    pub(super) fn run_read_trials(&self) {
        let monitor = &self.read_monitor;
        let mut trial_file = None;
        let mut has_failed = false;
        loop {
            // A second file tells a failing disk from one bad sector.
            if (trial_file.is_none() || has_failed)
                && let Ok(file) = self.try_synced_write()
            {
                trial_file = Some(file);
            }
            if let Some(file) = &trial_file {
                let _trial = monitor.running_trials.start_operation();
                let failure = read_from_device(file).err().map(|error| error.to_string());
                has_failed = failure.is_some();
                *monitor.failure.lock() = failure;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
