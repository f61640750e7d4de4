//! Disk faults that a test injects into a running node, without privileges.
//!
//! They are off unless the environment variable [`DISK_FAULT_VARIABLE`] names a file, which is then read before
//! each read, write and sync. A missing file means a working disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const DISK_FAULT_VARIABLE: &str = "RESTOW_DISK_FAULT_FILE";
const EIO: i32 = 5;

static FAULT_PATH: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os(DISK_FAULT_VARIABLE).map(PathBuf::from));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// The disk has this many bytes, of which the container files use their share. No write fails.
    Capacity(u64),
    /// No space is free, and every write to a container file or to the Raft log fails.
    Full,
    /// Every sync of a container file or of the Raft log fails.
    FailedSync,
    /// Every read of a container file, and every sync, takes this much longer.
    Slow { read_delay: Duration, sync_delay: Duration },
    /// Every write and sync of a container file or of the Raft log fails with an I/O error.
    FailedWrite,
    /// Every read of a container file or of a table log's segment fails.
    FailedRead,
    /// Those reads block until the fault ends.
    HungRead,
    /// Those of one file fail.
    UnreadableFile { inode: u64 },
    /// The disk reports this many free bytes. No write fails.
    FreeSpace(u64),
    /// No inode is free, so no replica can be created.
    NoInodes,
    /// The reads of one file block until the fault ends.
    HungFile { inode: u64 },
    /// Every read of a table log's segment fails, and no other.
    UnreadableSegments,
    /// The reads of one container file fail if they include the byte at `offset`.
    BadSector { inode: u64, offset: u64 },
    /// Like `Full`, but the Raft log can write into space that it has freed for that write.
    FullUntilFreed,
    /// The writes of partitions' files block until the fault ends, and no others.
    HungPartitionWrite,
}

impl DiskFault {
    /// Returns the fault that is injected into this process.
    #[inline]
    pub fn get_current() -> Option<Self> {
        if !super::HAS_TEST_HOOKS {
            return None;
        }
        crate::deserialize(&std::fs::read(FAULT_PATH.as_ref()?).ok()?).ok().flatten()
    }

    /// Atomically sets or clears the fault of the process whose [`DISK_FAULT_VARIABLE`] is `path`.
    pub fn write_file(path: &Path, fault: Option<Self>) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        std::fs::write(&temporary_path, crate::serialize(&fault))?;
        std::fs::rename(temporary_path, path)
    }

    pub fn check_read(file: &File) -> io::Result<()> {
        loop {
            match Self::get_current() {
                Some(Self::HungRead) => std::thread::sleep(Duration::from_millis(20)),
                Some(Self::HungFile { inode }) if file.metadata()?.ino() == inode => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                Some(Self::FailedRead) => return Err(io::Error::from_raw_os_error(EIO)),
                Some(Self::UnreadableFile { inode }) if file.metadata()?.ino() == inode => {
                    return Err(io::Error::from_raw_os_error(EIO));
                }
                Some(Self::Slow { read_delay, .. }) => {
                    std::thread::sleep(read_delay);
                    return Ok(());
                }
                _ => return Ok(()),
            }
        }
    }

    pub fn check_range_read(file: &File, range: &std::ops::Range<u64>) -> io::Result<()> {
        match Self::get_current() {
            Some(Self::BadSector { inode, offset })
                if range.contains(&offset) && file.metadata()?.ino() == inode =>
            {
                Err(io::Error::from_raw_os_error(EIO))
            }
            _ => Self::check_read(file),
        }
    }

    pub fn check_segment_read(file: &File) -> io::Result<()> {
        match Self::get_current() {
            Some(Self::UnreadableSegments) => Err(io::Error::from_raw_os_error(EIO)),
            _ => Self::check_read(file),
        }
    }

    pub fn delay_partition_write() {
        while Self::get_current() == Some(Self::HungPartitionWrite) {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    pub fn check_creation() -> io::Result<()> {
        match Self::get_current() {
            Some(Self::NoInodes) => {
                Err(io::Error::new(io::ErrorKind::StorageFull, "injected lack of inodes"))
            }
            _ => Ok(()),
        }
    }

    pub fn check_write() -> io::Result<()> {
        Self::check_allocation(1, 0).and_then(|()| Self::check_device_write())
    }

    /// The part of [`Self::check_write`] that freed space avoids. The file system has released `freed_bytes` for this
    /// write of `byte_count` bytes.
    pub fn check_allocation(byte_count: u64, freed_bytes: u64) -> io::Result<()> {
        match Self::get_current() {
            Some(Self::FullUntilFreed) if freed_bytes < byte_count => {
                Err(io::Error::new(io::ErrorKind::StorageFull, "injected full disk"))
            }
            _ => Ok(()),
        }
    }

    pub fn check_device_write() -> io::Result<()> {
        match Self::get_current() {
            Some(Self::Full) => Err(io::Error::new(io::ErrorKind::StorageFull, "injected full disk")),
            Some(Self::FailedWrite) => Err(io::Error::from_raw_os_error(EIO)),
            _ => Ok(()),
        }
    }

    pub fn check_sync() -> io::Result<()> {
        match Self::get_current() {
            Some(Self::FailedSync | Self::FailedWrite) => Err(io::Error::other("injected I/O error")),
            Some(Self::Slow { sync_delay, .. }) => {
                std::thread::sleep(sync_delay);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
