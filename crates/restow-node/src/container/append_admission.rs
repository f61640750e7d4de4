//! Holds back the appends that the container cannot take yet, before they send any block.
//!
//! | An append waits while the open ones | Because |
//! |---|---|
//! | Would fill the container | It would be uploaded again to the successor. |
//! | Have more bytes than the leader handles in about half a second | All would be slow, and none faster. |
//! | Are being drained for a split or a merge | The seal would discard it. |
//!
//! It also waits while the upkeep of the table's global indexes is overloaded, since queries would wait for its rows.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::HandlerError;
use restow_protocol::messages::container::{AppendPurpose, AppendSize};
use restow_protocol::messages::streams::{DrainAppends, StreamLoad};
use restow_scheduler::get_core_count;
use restow_state::container::CommitReceipt;
use tokio::sync::{MutexGuard, Notify};

use super::ContainerService;
use super::leadership::Leadership;

/// An upload is expected to commit within this time. A slower one holds back no other.
const EXPECTED_UPLOAD_TIME: Duration = Duration::from_secs(2);
static WINDOW_BYTES: LazyLock<u64> = LazyLock::new(|| (8 << 20) * get_core_count() as u64);
/// Of the appends that have rows to send. Enough for small ones to share syncs and publications.
const MAX_ADMITTED_COUNT: u64 = 512;
/// After this long the client opens again, which also finds a new leader.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);
/// When a client should return after that timeout.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// An upload can stall or be aborted without a notification.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The time from the end of a drain within which the seal is expected.
const SEAL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A split or a merge is put off if open appends would have to send more than this again.
const MAX_DISCARDED_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct AppendAdmission {
    /// Its holder is the next to open an upload.
    queue: tokio::sync::Mutex<()>,
    pub queued_count: AtomicU32,
    /// The open uploads that wait only for the table log.
    pub log_wait_count: AtomicU32,
    has_commit: Notify,
    /// Stands in for the size of an append that states none.
    latest_size: Mutex<Option<AppendSize>>,
    drain_deadline: Mutex<Option<Instant>>,
    /// Since the last report.
    pub load: Mutex<StreamLoad>,
    pub has_append: Notify,
}

/// Counts an append until it is dropped.
pub(super) struct CountGuard<'a>(&'a AtomicU32);

impl<'a> CountGuard<'a> {
    pub fn new(count: &'a AtomicU32) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl AppendAdmission {
    pub fn record_append(&self, CommitReceipt { row_count, byte_count, .. }: CommitReceipt) {
        *self.latest_size.lock() = Some(AppendSize { row_count, byte_count });
        *self.load.lock() += StreamLoad { append_count: 1, row_count, ..StreamLoad::default() };
        self.has_commit.notify_waiters();
    }

    pub fn record_block(&self, append: &AppendPurpose, byte_count: u64) {
        let key_hashes = Some((append.key_hash, append.key_hash));
        *self.load.lock() += StreamLoad { byte_count, key_hashes, ..StreamLoad::default() };
        self.has_append.notify_one();
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let commit = self.has_commit.notified();
            if condition() {
                return;
            }
            _ = tokio::time::timeout(POLL_INTERVAL, commit).await;
        }
    }
}

pub(super) async fn handle_drain_appends(
    service: Arc<ContainerService>,
    DrainAppends { key }: DrainAppends,
) -> Result<bool, HandlerError> {
    let leadership = service.get_leadership(key).await?;
    let Leadership { admission, uploads, replica, .. } = &*leadership;
    let staged_bytes: u64 =
        uploads.lock().iter_appends(Instant::now()).map(|it| it.staged_size.byte_count).sum();
    if staged_bytes > MAX_DISCARDED_BYTES || replica.storage.state.read().is_seal_deferred() {
        return Ok(false);
    }
    *admission.drain_deadline.lock() = Some(Instant::now() + DRAIN_TIMEOUT + SEAL_TIMEOUT);
    let is_drained = || uploads.lock().iter_appends(Instant::now()).all(|it| it.is_stalled);
    _ = tokio::time::timeout(DRAIN_TIMEOUT, admission.wait_until(is_drained)).await;
    *admission.drain_deadline.lock() = Some(Instant::now() + SEAL_TIMEOUT);
    let version = replica.storage.state.read().get_version();
    leadership.publish_version(version).await?;
    Ok(true)
}

impl Leadership {
    /// Waits, in arrival order, until the container is sealed or can take one more append. The caller opens its upload
    /// before it drops the guard. Returns `None` after the timeout.
    pub async fn wait_for_admission(&self, append: &AppendPurpose) -> Option<MutexGuard<'_, ()>> {
        let admission = &self.admission;
        admission.record_block(append, 0);
        let wait_for_capacity = async {
            let _queue_guard = CountGuard::new(&admission.queued_count);
            let guard = admission.queue.lock().await;
            let window_bytes =
                self.replica.find_index_admission_limit().unwrap_or(u64::MAX).min(*WINDOW_BYTES);
            admission.wait_until(|| self.can_admit_append(window_bytes)).await;
            if !self.replica.storage.state.read().is_sealed() {
                self.replica.wait_for_index_capacity().await;
                // A drain can have begun meanwhile.
                admission.wait_until(|| self.can_admit_append(window_bytes)).await;
            }
            guard
        };
        tokio::time::timeout(ADMISSION_TIMEOUT, wait_for_capacity).await.ok()
    }

    fn can_admit_append(&self, window_bytes: u64) -> bool {
        let now = Instant::now();
        let uploads = self.uploads.lock();
        let state = self.replica.storage.state.read();
        if state.is_sealed() || self.early_seal.initialized() {
            return true;
        }
        if self.admission.drain_deadline.lock().is_some_and(|deadline| now < deadline) {
            return false;
        }
        let definition = state.get_definition();
        let free_row_count = definition.row_limit.saturating_sub(state.get_next_offset()).max(1);
        // A stream that has not sealed yet has no backlog from a seal.
        let guessed_row_count = definition.predecessor.map_or(0, |_| free_row_count);
        let default_size = self
            .admission
            .latest_size
            .lock()
            .unwrap_or(AppendSize { row_count: guessed_row_count, byte_count: 0 });
        // A guess can be far too high, so one alone holds back nobody.
        let guessed_size =
            AppendSize { row_count: default_size.row_count.min(free_row_count - 1), ..default_size };
        let mut count = 0;
        let mut total = AppendSize::default();
        let recent_appends = uploads.iter_appends(now).take_while(|it| it.age < EXPECTED_UPLOAD_TIME);
        for append in recent_appends.filter(|it| !it.is_stalled) {
            let size = append.min_size.unwrap_or(guessed_size);
            count += u64::from(append.min_size.is_some() || append.staged_size.byte_count > 0);
            total.row_count =
                total.row_count.saturating_add(size.row_count.max(append.staged_size.row_count));
            // One large append leaves room for others.
            total.byte_count +=
                size.byte_count.max(append.staged_size.byte_count).min(window_bytes.div_ceil(2));
        }
        let has_rows = state.is_seal_deferred() || total.row_count < free_row_count;
        has_rows && total.byte_count < window_bytes && count < MAX_ADMITTED_COUNT
    }
}
