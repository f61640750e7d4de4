//! The free space and the health of the node's disk, and its file descriptors. `health` combines them.
//!
//! Blocks are rejected while a reserve is still free, so that the Raft log and the checkpoints that garbage
//! collection needs are not what fills the disk. Another program can take that reserve, so the node also holds a
//! ballast file, which it frees when that happens.

mod descriptors;
mod health;
mod reads;
mod stall;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_consensus::Consensus;
use restow_protocol::messages::node::DiskStatus;
use restow_types::{DiskFault, Error, GroupId, Result};

use self::descriptors::DescriptorCounter;
pub use self::reads::READ_TIMEOUT;
use self::reads::ReadMonitor;
use self::stall::StallDetector;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BALLAST_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug)]
pub enum WriteKind {
    Append,
    Reorganization,
}

impl WriteKind {
    /// Returns the space that such a write must leave free. Reorganizations are rejected first.
    fn get_reserved_bytes(self, total_bytes: u64) -> u64 {
        match self {
            Self::Append => (total_bytes / 50).clamp(8 << 20, 256 << 20),
            Self::Reorganization => (total_bytes / 10).clamp(12 << 20, 2 << 30),
        }
    }

    fn get_reserved_inode_count(self) -> u64 {
        match self {
            Self::Append => 16,
            Self::Reorganization => 64,
        }
    }
}

#[derive(Default)]
struct Space {
    free_bytes: u64,
    total_bytes: u64,
    /// It differs from `free_bytes` only under `DiskFault::Capacity`, which leaves the Raft log out.
    free_log_bytes: u64,
    free_inode_count: u64,
}

pub struct Disk {
    node_name: String,
    consensus: Consensus,
    container_directory: PathBuf,
    /// Why a write or a sync failed. It rejects blocks until a trial write has been synced.
    failure: Mutex<Option<String>>,
    /// Since when writes or reads have been failing.
    failure_time: Mutex<Option<Instant>>,
    stall_detector: StallDetector,
    read_monitor: ReadMonitor,
    descriptors: DescriptorCounter,
    /// The replicas with data that a repair did not make readable, each with the time of that repair.
    unreadable_groups: Mutex<BTreeMap<GroupId, Instant>>,
    /// The counters and the unrepaired corruption. The other fields are computed on demand.
    status: Mutex<DiskStatus>,
}

impl Disk {
    /// Starts the threads that manage the ballast and detect the start and the end of failures.
    pub fn start(node_name: String, container_directory: PathBuf, consensus: Consensus) -> Result<Arc<Self>> {
        restow_format::raise_open_file_limit();
        let disk = Arc::new(Self {
            node_name,
            consensus,
            container_directory,
            failure: Mutex::default(),
            failure_time: Mutex::default(),
            stall_detector: StallDetector::default(),
            read_monitor: ReadMonitor::default(),
            descriptors: DescriptorCounter::default(),
            unreadable_groups: Mutex::default(),
            status: Mutex::default(),
        });
        for (name, run) in
            [("disk-monitor", Self::run_monitor as fn(&Self)), ("disk-reader", Self::run_read_trials)]
        {
            let disk = disk.clone();
            std::thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || run(&disk))
                .map_err(Error::internal)?;
        }
        tokio::spawn(disk.clone().detect_stalls());
        Ok(disk)
    }

    /// Fails with `Overloaded` unless the disk works and has room for `byte_count` bytes of blocks.
    pub fn check_write(&self, kind: WriteKind, byte_count: u64) -> Result<()> {
        let name = &self.node_name;
        let Space { free_bytes, total_bytes, free_inode_count, .. } =
            self.measure_space().map_err(|error| {
                Error::overloaded(format!("node {name} cannot read the free space of its disk: {error}"))
            })?;
        let reserved_bytes = kind.get_reserved_bytes(total_bytes);
        if free_bytes < reserved_bytes.saturating_add(byte_count) {
            return Err(Error::overloaded(format!(
                "the disk of node {name} is full: {free_bytes} bytes are free, and a write of {byte_count} bytes \
                 must leave {reserved_bytes}; free disk space and retry"
            )));
        }
        let reserved_inode_count = kind.get_reserved_inode_count();
        if free_inode_count < reserved_inode_count {
            return Err(Error::overloaded(format!(
                "the disk of node {name} is full: {free_inode_count} inodes are free, and a write must leave \
                 {reserved_inode_count}; delete files and retry"
            )));
        }
        match self.find_write_failure() {
            Some(cause) => Err(Error::overloaded(format!(
                "the disk of node {name} is failing: {cause}; writes resume once it works"
            ))),
            None => Ok(()),
        }
    }

    fn find_write_failure(&self) -> Option<String> {
        self.failure.lock().clone().or_else(|| self.consensus.get_log_failure())
    }

    pub fn record_failure(&self, error: &Error) {
        if self.failure.lock().replace(error.message.clone()).is_none() {
            tracing::error!("rejecting blocks until the disk works: {error}");
        }
    }

    pub fn update_status(&self, update: impl FnOnce(&mut DiskStatus)) {
        update(&mut self.status.lock());
    }

    pub fn get_status(&self) -> DiskStatus {
        let Space { free_bytes, total_bytes, .. } = self.measure_space().unwrap_or_default();
        let write_rejection = self.check_write(WriteKind::Append, 0).err().map(|error| error.message);
        DiskStatus {
            free_bytes,
            total_bytes,
            write_rejection,
            impairment: self.find_impairment(),
            stall_duration: self.get_stall_duration(),
            ..self.status.lock().clone()
        }
    }

    fn measure_space(&self) -> io::Result<Space> {
        let disk = rustix::fs::statvfs(&self.container_directory)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        let space = Space {
            free_bytes,
            total_bytes: disk.f_blocks.saturating_mul(disk.f_frsize),
            free_log_bytes: free_bytes,
            // A file system that allocates inodes on demand reports none.
            free_inode_count: if disk.f_files == 0 { u64::MAX } else { disk.f_favail },
        };
        Ok(match DiskFault::get_current() {
            Some(DiskFault::Full | DiskFault::FullUntilFreed) => {
                Space { free_bytes: 0, free_log_bytes: 0, ..space }
            }
            Some(DiskFault::FreeSpace(free_bytes)) => {
                Space { free_bytes, free_log_bytes: free_bytes, ..space }
            }
            Some(DiskFault::NoInodes) => Space { free_inode_count: 0, ..space },
            Some(DiskFault::Capacity(total_bytes)) => {
                let entries = std::fs::read_dir(&self.container_directory)?;
                let sizes = entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * 512));
                Space { free_bytes: total_bytes.saturating_sub(sizes.sum()), total_bytes, ..space }
            }
            _ => space,
        })
    }

    fn run_monitor(&self) {
        let mut ballast = None;
        let mut count_time = Instant::now();
        loop {
            if Instant::now() >= count_time {
                count_time = self.descriptors.count_descriptors();
            }
            if let Ok(Space { free_bytes, total_bytes, .. }) = self.measure_space() {
                let reserved_bytes = WriteKind::Append.get_reserved_bytes(total_bytes);
                // Half of the reserve, so that freeing it admits no blocks.
                let ballast_bytes = (reserved_bytes / 2).min(MAX_BALLAST_BYTES);
                if free_bytes < ballast_bytes / 2 && ballast.take().is_some() {
                    tracing::error!(
                        "the disk is full; freed a ballast of {ballast_bytes} bytes for the Raft log"
                    );
                } else if ballast.is_none() && free_bytes >= reserved_bytes {
                    ballast = self.allocate_ballast(ballast_bytes).ok();
                }
            }
            if self.failure.lock().is_some() && self.try_synced_write().is_ok() {
                *self.failure.lock() = None;
                tracing::info!("the disk works again");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// The file has no name, so a node that restarts on a full disk finds its space free.
    fn allocate_ballast(&self, byte_count: u64) -> io::Result<File> {
        let file = tempfile::tempfile_in(&self.container_directory)?;
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, byte_count)?;
        Ok(file)
    }

    fn try_synced_write(&self) -> io::Result<File> {
        DiskFault::check_creation().and_then(|()| DiskFault::check_write())?;
        let mut file = tempfile::tempfile_in(&self.container_directory)?;
        file.write_all(&[1; 4096])?;
        DiskFault::check_sync()?;
        file.sync_data().map(|()| file)
    }
}
