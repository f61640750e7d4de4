//! The file operations that a container file needs, behind a trait so that tests can simulate crashes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use restow_types::DiskFault;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;

use super::RunningReads;
use super::read_scheduler::track_disk_read;

pub(super) trait Device: Send + Sync {
    /// Reads exactly `range`. The caller has bounded its length.
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>>;
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes every completed write durable.
    fn sync_writes(&self) -> io::Result<()>;
    /// Returns the space of `range` to the file system, where the file system supports that.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    /// Makes the next read of `range` come from the disk, where the system supports that.
    fn evict_cached_pages(&self, _range: Range<u64>) {}
    /// Starts reading `range` into the page cache, where the system supports that.
    fn prefetch_pages(&self, _range: Range<u64>) {}
    /// A scan reads a few columns of each block, so the system's own read-ahead would mostly read other columns.
    fn disable_read_ahead(&self) {}
    /// Returns whether another program has deleted, replaced or truncated the file.
    fn is_lost(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Stores what is left of the open file at its path again, and accepts its length.
    fn restore_file(&self) -> io::Result<()> {
        Ok(())
    }
    /// Makes the two methods above do nothing.
    fn detach_path(&self) {}
    fn get_running_reads(&self) -> Arc<RunningReads> {
        Arc::default()
    }
}

/// Appends to `bytes` as much of `range` as the page cache has. Returns false if the rest must come from the disk.
#[cfg(target_os = "linux")]
fn read_cached_pages(file: &File, bytes: &mut Vec<u8>, range: Range<u64>) -> bool {
    let length = (range.end - range.start) as usize;
    bytes.resize(length, 0);
    let flags = rustix::io::ReadWriteFlags::NOWAIT;
    let result = rustix::io::preadv2(file, &mut [io::IoSliceMut::new(bytes)], range.start, flags);
    bytes.truncate(result.unwrap_or(0));
    result.map_or_else(|error| error != Errno::AGAIN, |read_count| read_count == length)
}

#[cfg(not(target_os = "linux"))]
fn read_cached_pages(_: &File, _: &mut Vec<u8>, _: Range<u64>) -> bool {
    true
}

impl Device for File {
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        DiskFault::check_range_read(self, &range)?;
        let length = (range.end - range.start) as usize;
        let mut bytes = Vec::with_capacity(length);
        let is_cached = read_cached_pages(self, &mut bytes, range.start..range.end);
        let mut read_remainder = || -> io::Result<()> {
            while bytes.len() < length {
                let offset = range.start + bytes.len() as u64;
                match rustix::io::pread(self, spare_capacity(&mut bytes), offset) {
                    Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Ok(_) | Err(Errno::INTR) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(())
        };
        if is_cached { read_remainder() } else { track_disk_read(length as u64, read_remainder) }?;
        bytes.truncate(length);
        Ok(bytes)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        DiskFault::check_write()?;
        self.write_all_at(bytes, offset)
    }

    fn sync_writes(&self) -> io::Result<()> {
        DiskFault::check_sync()?;
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self, range: Range<u64>) {
        let length = std::num::NonZeroU64::new(range.end - range.start);
        let _ = rustix::fs::fadvise(self, range.start, length, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn prefetch_pages(&self, range: Range<u64>) {
        if let length @ Some(_) = std::num::NonZeroU64::new(range.end.saturating_sub(range.start)) {
            let _ = rustix::fs::fadvise(self, range.start, length, rustix::fs::Advice::WillNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn disable_read_ahead(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        use rustix::fs::FallocateFlags;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(self, flags, range.start, range.end - range.start) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn punch_hole(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}

/// Raises the soft limit on open files to the hard limit, once per process: each container file and each
/// connection holds one descriptor, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let maximum = getrlimit(Resource::Nofile).maximum;
        // After a failure the old limit applies, and an open that exceeds it reports the error.
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    });
}
