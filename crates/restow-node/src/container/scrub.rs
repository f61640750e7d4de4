//! Finds corrupt bytes in container files, by a background scrub and from failed reads, and replaces them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use restow_format::BlockSource;
use restow_protocol::Backoff;
use restow_protocol::messages::container::ReportCorruption;
use restow_types::{BlockId, ErrorKind, GroupId, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::lost_blocks::Losses;
use super::workers::run_blocking;
use super::{ContainerReplica, ContainerService};

/// A node that has just started is busy with recovery.
pub(crate) const MAX_FIRST_PASS_DELAY: Duration = Duration::from_secs(600);
const MIN_SCRUB_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const MAX_SCRUB_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// The throttle counts a smaller read as this large, which bounds the rate of disk operations too.
const MIN_READ_COST_BYTES: u64 = 256 << 10;
/// The Raft log accepts no writes while it is read.
const MIN_LOG_SCRUB_INTERVAL: Duration = Duration::from_secs(60);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The stored blocks that failed a read, until they are found intact or replaced.
#[derive(Default)]
pub(super) struct SuspectBlocks {
    blocks: Mutex<BTreeSet<BlockId>>,
    /// Since when each block has failed every read.
    first_error_times: Mutex<BTreeMap<BlockId, Instant>>,
    has_blocks: Notify,
    report_count: AtomicU64,
    pub losses: Losses,
    /// Held during a repair of the file's path or metadata.
    repair_lock: tokio::sync::Mutex<()>,
}

impl SuspectBlocks {
    pub fn add_block(&self, id: BlockId) {
        self.blocks.lock().insert(id);
        self.report_count.fetch_add(1, Ordering::Relaxed);
        self.has_blocks.notify_one();
    }

    /// Records the result of a read or repair of the whole block, and returns for how long those have failed.
    pub fn record_read(&self, id: BlockId, is_ok: bool) -> Duration {
        let mut times = self.first_error_times.lock();
        if is_ok {
            times.remove(&id);
            return Duration::ZERO;
        }
        times.entry(id).or_insert_with(Instant::now).elapsed()
    }

    pub fn get_report_count(&self) -> u64 {
        self.report_count.load(Ordering::Relaxed)
    }
}

impl ContainerService {
    pub(super) async fn run_scrubs(self: Arc<Self>) {
        tokio::join!(self.scrub_replicas(), self.scrub_log(), self.watch_files());
    }

    async fn scrub_log(&self) {
        let node = &self.shared.node;
        let interval = node.config.scrub_interval.max(MIN_LOG_SCRUB_INTERVAL);
        // Nodes that start together must not stop their logs together.
        sleep(interval.min(MAX_FIRST_PASS_DELAY).mul_f64(rand::random_range(1.0..2.0))).await;
        loop {
            if let Err(error) = node.consensus.verify_log().await {
                tracing::warn!("cannot scrub the Raft log: {error}");
            }
            sleep(interval).await;
        }
    }

    /// Repairs the files that are lost, or whose metadata has failed an operation. Finding them reads no file.
    async fn watch_files(&self) {
        loop {
            sleep(FILE_CHECK_INTERVAL).await;
            let mut replicas = Vec::from_iter(self.replicas.read().values().cloned());
            let find_replicas = move || {
                replicas.retain(|replica| {
                    replica.check_file_loss() || replica.storage.file.has_corrupt_checkpoint()
                });
                Ok(replicas)
            };
            for replica in run_blocking(find_replicas).await.unwrap_or_default() {
                if let Err(error) = replica.repair_file().await {
                    tracing::debug!("{}: cannot repair the container file yet: {error}", replica.key);
                }
            }
        }
    }

    /// Reads every stored byte once per `scrub_interval`, at an even rate. Each pass starts at a random replica,
    /// so that a node that restarts more often than that still covers all of them.
    async fn scrub_replicas(&self) {
        let interval = self.shared.node.config.scrub_interval;
        sleep(interval.min(MAX_FIRST_PASS_DELAY)).await;
        loop {
            let start_time = Instant::now();
            let mut keys = Vec::new();
            let mut stored_bytes = 0;
            for (key, replica) in self.replicas.read().iter() {
                let usage = replica.storage.state.read().get_block_usage();
                stored_bytes += usage.live_bytes + usage.retained_bytes;
                keys.push(*key);
            }
            let bytes_per_second = (stored_bytes as f64 / interval.as_secs_f64().max(1e-3))
                .clamp(MIN_SCRUB_BYTES_PER_SECOND, MAX_SCRUB_BYTES_PER_SECOND);
            rand::seq::SliceRandom::shuffle(&mut keys[..], &mut rand::rng());
            for key in keys {
                let Ok(replica) = self.get_replica(key) else { continue };
                // A removed replica must not keep its deleted file open for the rest of its scrub.
                let mut status = replica.group.subscribe_to_status();
                tokio::select! {
                    () = replica.scrub_file(bytes_per_second) => {}
                    _ = status.wait_for(|_| false) => {}
                }
            }
            self.shared.node.disk.update_status(|status| status.scrub_pass_count += 1);
            sleep(interval.saturating_sub(start_time.elapsed()).max(MIN_RETRY_DELAY)).await;
        }
    }
}

impl ContainerReplica {
    async fn scrub_file(self: &Arc<Self>, bytes_per_second: f64) {
        let get_read_end_time = |byte_count: u64| {
            let cost_bytes = byte_count.max(MIN_READ_COST_BYTES);
            Instant::now() + Duration::from_secs_f64(cost_bytes as f64 / bytes_per_second)
        };
        let end_time = get_read_end_time(0);
        if let Err(error) = self.repair_file().await {
            tracing::error!("{}: cannot repair the container file: {error}", self.key);
        }
        sleep_until(end_time).await;
        for (id, length) in self.storage.file.list_blocks() {
            let Some(block) = self.storage.file.get_block(id) else { continue };
            let end_time = get_read_end_time(length);
            if run_blocking(move || block.check_disk_bytes()).await.is_err() {
                self.storage.suspect_blocks.add_block(id);
            }
            self.shared.node.disk.update_status(|status| status.scrubbed_bytes += length);
            sleep_until(end_time).await;
        }
    }

    /// Returns whether the file has been deleted, replaced or truncated since its last repair. It may block.
    fn check_file_loss(&self) -> bool {
        let is_lost = self.storage.file.is_lost().unwrap_or(false);
        self.storage.suspect_blocks.losses.is_file_lost.fetch_or(is_lost, Ordering::Relaxed) || is_lost
    }

    /// Makes the file one that a restart can open, and returns what was wrong with it.
    ///
    /// The extent table and the state are in memory, so only blocks need a peer.
    pub(super) async fn repair_file(self: &Arc<Self>) -> Result<Option<&'static str>> {
        let _guard = self.storage.suspect_blocks.repair_lock.lock().await;
        let replica = self.clone();
        let check_file = move || {
            let is_lost = replica.check_file_loss();
            if is_lost {
                replica.storage.file.restore_file()?;
            }
            Ok((is_lost, replica.storage.file.is_metadata_intact()))
        };
        let (is_lost, is_metadata_intact) = run_blocking(check_file).await?;
        if !is_metadata_intact {
            self.group.rewrite_checkpoint().await?;
            let storage = self.storage.clone();
            run_blocking(move || storage.file.rewrite_metadata()).await?;
        }
        let problem = if is_lost {
            if let Some(error) = self.repair_stored_blocks(|_| true).await.into_iter().find_map(Result::err) {
                return Err(error);
            }
            self.storage.suspect_blocks.losses.is_file_lost.store(false, Ordering::Relaxed);
            "the container file was deleted or truncated"
        } else if !is_metadata_intact {
            "the metadata of the container file was corrupt"
        } else {
            return Ok(None);
        };
        tracing::warn!("{}: {problem}, and is now repaired", self.key);
        self.shared.node.disk.update_status(|status| status.repaired_file_count += 1);
        Ok(Some(problem))
    }

    /// Reads the selected blocks of the state. Returns those that were replaced, and an error for each that is still
    /// corrupt or missing.
    pub(super) async fn repair_stored_blocks(
        &self,
        is_selected: impl Fn(BlockId) -> bool,
    ) -> Vec<Result<BlockId>> {
        let blocks =
            Vec::from_iter(self.storage.state.read().iter_stored_blocks().filter(|it| is_selected(it.0)));
        let mut results = Vec::new();
        for (id, hash) in blocks {
            match self.repair_block(id, hash).await {
                Ok(is_replaced) => results.extend(is_replaced.then_some(Ok(id))),
                Err(_) if self.storage.state.read().find_fingerprint(id).is_none() => {}
                Err(error) if error.kind == ErrorKind::VersionExpired => {}
                Err(error) => {
                    results.push(Err(error.with_context(format_args!("cannot replace block {id}"))))
                }
            }
        }
        results
    }

    /// Returns whether the uncommitted block is corrupt, and records that for the Raft group.
    async fn check_staged_block(&self, id: BlockId) -> bool {
        let block = self.storage.file.get_block(id);
        let disk = self.shared.node.disk.clone();
        let key = self.key;
        let read_block = move || {
            let Some(block) = block else { return Ok(()) };
            block.read_all().map(drop).inspect_err(|_| {
                // This read checks no checksum, so it fails only if the file does not return what was just written.
                let result = block.read_ranges(std::slice::from_ref(&(0..block.get_length())));
                if result.is_err_and(|error| error.kind == ErrorKind::Corruption) {
                    disk.set_group_readable(GroupId::Container(key), false);
                }
            })
        };
        let result = run_blocking(read_block).await;
        let is_corrupt = result.is_err_and(|error| error.kind == ErrorKind::Corruption);
        let mut corrupt_blocks = self.storage.suspect_blocks.losses.corrupt_staged_blocks.lock();
        if is_corrupt {
            corrupt_blocks.insert(id)
        } else {
            corrupt_blocks.remove(&id)
        };
        is_corrupt
    }

    /// Retries each block until a peer has supplied it or it is garbage.
    pub(super) async fn repair_suspect_blocks(&self) {
        let suspects = &self.storage.suspect_blocks;
        let disk = &self.shared.node.disk;
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            suspects.has_blocks.notified().await;
            let mut problem = None;
            let ids = std::mem::take(&mut *suspects.blocks.lock());
            for id in ids {
                let fingerprint = self.storage.state.read().find_fingerprint(id);
                let Some(fingerprint) = fingerprint else {
                    // It is replaced if it commits.
                    if self.check_staged_block(id).await {
                        suspects.add_block(id);
                    }
                    continue;
                };
                match self.repair_block(id, fingerprint.hash).await {
                    Err(error) if error.kind != ErrorKind::VersionExpired => {
                        suspects.record_read(id, false);
                        problem = Some(format!("block {id} is corrupt and cannot be replaced yet: {error}"));
                        suspects.add_block(id);
                    }
                    _ => _ = suspects.record_read(id, true),
                }
            }
            if problem.is_none() {
                backoff.reset_delay();
            }
            disk.update_status(|status| match problem {
                Some(problem) => drop(status.corruption.insert(self.key, problem)),
                None => drop(status.corruption.remove(&self.key)),
            });
            // It also limits the reads that false reports of a client can cause.
            backoff.wait_before_retry().await;
        }
    }
}

pub(super) async fn handle_report_corruption(
    service: Arc<ContainerService>,
    request: ReportCorruption,
) -> Result<()> {
    let replica = service.get_replica(request.key)?;
    replica.open_stored_block(request.block)?;
    replica.storage.suspect_blocks.add_block(request.block);
    Ok(())
}
