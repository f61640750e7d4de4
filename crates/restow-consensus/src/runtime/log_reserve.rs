//! Disk space that only the Raft log can use, so that a drop still commits after another program has filled the disk.
//!
//! Such a program soon takes any space that is freed. So a part is freed only for a write that has just failed.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use restow_types::DiskFault;

const RESERVE_BYTES: u64 = 8 << 20;
/// A write can also need blocks for the file system's own records.
const MIN_RELEASE_BYTES: u64 = 64 << 10;
const REFILL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LogReserve {
    /// It has no name, so a copy of the directory leaves it out.
    file: Option<File>,
    byte_count: u64,
    refill_time: Option<Instant>,
}

impl LogReserve {
    /// Runs `operation`, which adds `byte_count` bytes to a file in `directory`. While the disk is full, frees that many
    /// and repeats it.
    pub fn run_with_space<T>(
        &mut self,
        directory: &Path,
        byte_count: usize,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let byte_count = byte_count as u64;
        let mut result = DiskFault::check_allocation(byte_count, 0).and_then(|()| operation());
        if result.is_ok() && self.byte_count < RESERVE_BYTES {
            self.refill_if_due(directory);
        }
        let mut freed_bytes = 0;
        while result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
            let allocated_bytes = self.measure_allocated_bytes();
            if !self.release_bytes(MIN_RELEASE_BYTES.max(byte_count)) {
                break;
            }
            freed_bytes += allocated_bytes.saturating_sub(self.measure_allocated_bytes());
            result = DiskFault::check_allocation(byte_count, freed_bytes).and_then(|()| operation());
        }
        result
    }

    fn measure_allocated_bytes(&self) -> u64 {
        self.file.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |metadata| metadata.blocks() * 512)
    }

    /// Returns whether it has freed any.
    fn release_bytes(&mut self, byte_count: u64) -> bool {
        let Some(file) = self.file.as_ref().filter(|_| self.byte_count > 0) else { return false };
        self.byte_count = self.byte_count.saturating_sub(byte_count);
        file.set_len(self.byte_count).is_ok()
    }

    fn refill_if_due(&mut self, directory: &Path) {
        if self.refill_time.is_some_and(|time| time.elapsed() < REFILL_INTERVAL) {
            return;
        }
        self.refill_time = Some(Instant::now());
        self.file = self.file.take().or_else(|| tempfile::tempfile_in(directory).ok());
        let Some(file) = &self.file else { return };
        // An allocation that fails can keep a part.
        _ = rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, RESERVE_BYTES);
        self.byte_count = file.metadata().map_or(self.byte_count, |metadata| metadata.len());
    }
}
