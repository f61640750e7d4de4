//! Connects the files of partitions to the node's health, so that no query waits for a disk that hangs.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_scheduler::WorkerPool;
use restow_types::{Error, Result};
use tokio::time::timeout;

use super::GlobalIndexService;
use crate::container::ContainerReplica;
use crate::process::disk::WriteKind;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// Several times the duration of a page.
const IMPAIRED_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// After a fault of this duration, organizers replace the node's copies.
pub(super) const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);
/// For this long after the disk has rejected a fill, the node takes new copies only with this many spare bytes.
/// Otherwise a node just above its reserve would get back the copies that were moved off it.
const FILL_REJECTION_PERIOD: Duration = Duration::from_secs(60);
const SPARE_BYTES_AFTER_REJECTION: u64 = 1 << 30;

/// Returns the output of `future`, or the first error of `check`, which runs only while `future` is pending.
pub async fn run_while_ok<T>(future: impl Future<Output = T>, check: impl Fn() -> Result<()>) -> Result<T> {
    let mut future = pin!(future);
    loop {
        match timeout(CHECK_INTERVAL, &mut future).await {
            Ok(output) => return Ok(output),
            Err(_) => check()?,
        }
    }
}

impl GlobalIndexService {
    pub fn check_disk_reads(&self) -> Result<()> {
        self.node.disk.check_reads()
    }

    /// Fails with `Unavailable` while the disk blocks writes, or fails or blocks reads.
    pub(super) fn check_disk(&self) -> Result<()> {
        self.node.disk.check_stall().and_then(|()| self.node.disk.check_reads())
    }

    /// Fails with `Overloaded` unless the disk has room for `byte_count` bytes of a fill.
    pub(super) fn check_fill_write(&self, byte_count: u64) -> Result<()> {
        let result = self.node.disk.check_write(WriteKind::Reorganization, byte_count);
        result.inspect_err(|_| *self.fill_rejection_time.lock() = Some(Instant::now()))
    }

    pub(super) fn is_above_reserve(&self) -> bool {
        self.node.disk.check_write(WriteKind::Reorganization, 0).is_ok()
    }

    pub(super) fn has_space_for_copies(&self) -> bool {
        let has_recent_rejection =
            self.fill_rejection_time.lock().is_some_and(|time| time.elapsed() < FILL_REJECTION_PERIOD);
        let spare_bytes = if has_recent_rejection { SPARE_BYTES_AFTER_REJECTION } else { 0 };
        self.node.disk.check_write(WriteKind::Reorganization, spare_bytes).is_ok()
    }

    pub(super) fn check_disk_failure_duration(&self) -> Result<()> {
        if restow_partition::has_hung_write() {
            let node = self.node.id;
            return Err(Error::unavailable(format!("the disk of node {node} blocks the write of a segment")));
        }
        let disk = &self.node.disk;
        match disk.get_stall_duration().max(disk.get_failure_duration()) {
            Some(duration) if duration >= REPLACEMENT_DELAY => Err(Error::unavailable(format!(
                "the disk of node {} has been failing for {duration:.1?}",
                self.node.id
            ))),
            _ => Ok(()),
        }
    }

    /// Runs a job that reads `replica`, and fails with `Unavailable` if that file hangs. While any file of the node
    /// hangs, the job has [`IMPAIRED_READ_TIMEOUT`], since its file may be the next, or every worker may be blocked.
    pub(super) async fn run_read_job<T: Send + 'static>(
        &self,
        workers: &WorkerPool,
        replica: Arc<ContainerReplica>,
        job: impl FnOnce(&ContainerReplica) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        replica.check_reads()?;
        let start_time = Instant::now();
        let check_progress = || {
            replica.check_reads()?;
            match start_time.elapsed() >= IMPAIRED_READ_TIMEOUT && self.node.disk.has_hung_container_read() {
                true => self.check_disk_reads(),
                false => Ok(()),
            }
        };
        let job_replica = replica.clone();
        run_while_ok(workers.run_job(move || job(&job_replica)), check_progress).await?
    }

    /// Runs a job that writes segments. It can be slow on a healthy disk, so only trials decide whether that has stalled.
    pub(super) async fn run_write_job<T: Send + 'static>(
        &self,
        workers: &WorkerPool,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut job = pin!(workers.run_job(job));
        loop {
            match timeout(TRIAL_INTERVAL, &mut job).await {
                Ok(result) => return result,
                Err(_) => _ = self.node.disk.request_trial(),
            }
        }
    }
}
