//! The temporary files of a query. They have no names, so the kernel frees them however the process ends.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Spill files leave this much of a node's disk free, which is more than its appends need.
const MIN_FREE_NODE_BYTES: u64 = 4 << 30;

/// Limits the total size of the open [`SpillFile`]s of one query.
#[derive(Debug)]
pub struct SpillBudget {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    /// A directory on a node's disk. `None` is the temporary directory.
    node_directory: Option<PathBuf>,
}

/// An append-only file in the directory of its budget. It has one writer, and any number of concurrent readers.
pub struct SpillFile {
    file: File,
    length: AtomicU64,
    budget: Arc<SpillBudget>,
}

impl SpillBudget {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: AtomicU64::new(0), node_directory: None })
    }

    /// Returns a budget that only the free space of `directory` limits.
    pub fn for_node(directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes: u64::MAX,
            used_bytes: AtomicU64::new(0),
            node_directory: Some(directory),
        })
    }

    fn reserve_bytes(&self, byte_count: u64) -> io::Result<()> {
        if let Some(directory) = &self.node_directory {
            let disk = rustix::fs::statvfs(directory)?;
            if disk.f_bavail * disk.f_frsize < MIN_FREE_NODE_BYTES + byte_count {
                let message =
                    format!("spilling would leave a node under {MIN_FREE_NODE_BYTES} bytes of free space");
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
            }
        }
        let add_bytes = |total: u64| total.checked_add(byte_count).filter(|total| *total <= self.limit_bytes);
        match self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes) {
            Ok(_) => Ok(()),
            Err(_) => Err(io::Error::new(
                io::ErrorKind::FileTooLarge,
                format!("the spilled data exceeds the query's limit of {} bytes", self.limit_bytes),
            )),
        }
    }

    fn release_bytes(&self, byte_count: u64) {
        self.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }
}

impl SpillFile {
    pub fn create(budget: Arc<SpillBudget>) -> io::Result<Self> {
        let file = budget.node_directory.as_ref().map_or_else(tempfile::tempfile, tempfile::tempfile_in)?;
        Ok(Self { file, length: AtomicU64::new(0), budget })
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    /// Returns the range of `bytes` in the file. Fails with `FileTooLarge` if they exceed the budget.
    pub fn append_bytes(&self, bytes: &[u8]) -> io::Result<Range<u64>> {
        let (start, byte_count) = (self.get_length(), bytes.len() as u64);
        self.budget.reserve_bytes(byte_count)?;
        self.file.write_all_at(bytes, start).inspect_err(|_| self.budget.release_bytes(byte_count))?;
        self.length.store(start + byte_count, Ordering::Release);
        Ok(start..start + byte_count)
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.budget.release_bytes(self.get_length());
    }
}
