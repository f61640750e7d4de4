//! Connects the files of partitions to the node's health, so that no query waits for a disk that hangs.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_scheduler::WorkerPool;
use restow_types::{Error, Result};
use tokio::time::timeout;

use super::GlobalIndexService;
use crate::container::ContainerReplica;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// Several times the duration of a page.
const IMPAIRED_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// After a fault of this duration, organizers replace the node's copies.
pub(super) const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);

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
