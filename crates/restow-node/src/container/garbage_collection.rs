//! Garbage collection (invariants I9 and I10).
//!
//! The leader decides, through the log, which versions have expired and which uploads are closed. Each
//! replica then frees what its own applied state shows to be garbage.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_state::container::{ContainerCommand, VersionAge};
use restow_types::{BlockId, ContainerVersion, Result};
use tokio::sync::Notify;

use super::ContainerReplica;
use super::leadership::Leadership;
use super::uploads::RESERVATION_TIMEOUT;
use super::workers::run_blocking;

/// How often a container with commit ids records its clock.
const CLOCK_INTERVAL: Duration = Duration::from_secs(3600);
const MIN_AGE_RECORD_DELAY: Duration = Duration::from_millis(100);

/// The periods of garbage collection, which scale with `version_retention`.
struct CollectionTiming {
    /// The retention plus slack for differences in clock rate.
    version_lifetime: Duration,
    /// Collections and sweeps are batched to one per interval.
    interval: Duration,
    upload_timeout: Duration,
    /// A leader that stops loses at most this much of each retention period.
    age_record_interval: Duration,
}

impl CollectionTiming {
    fn new(version_retention: Duration) -> Self {
        let slack = (version_retention / 30).max(Duration::from_secs(1));
        Self {
            // The limit keeps the sum with an `Instant` from overflowing.
            version_lifetime: version_retention
                .saturating_add(slack)
                .min(Duration::from_secs(u32::MAX.into())),
            interval: (version_retention / 10).clamp(Duration::from_millis(200), Duration::from_secs(10)),
            upload_timeout: version_retention.clamp(RESERVATION_TIMEOUT, Duration::from_secs(60)),
            age_record_interval: (version_retention / 30).max(Duration::from_millis(200)),
        }
    }

    /// A term that ends loses the time since its last record, so a young term records more often.
    fn get_age_record_delay(&self, term_age: Duration) -> Duration {
        (term_age / 4).clamp(MIN_AGE_RECORD_DELAY, self.age_record_interval)
    }
}

/// When each version may become the oldest readable one.
///
/// A new leader continues from the ages in the log, and starts a whole period for the versions without one.
#[derive(Default)]
pub(super) struct RetentionSchedule {
    /// Sorted by both fields.
    deadlines: VecDeque<(Instant, ContainerVersion)>,
    has_deadline: Arc<Notify>,
}

impl RetentionSchedule {
    /// `now` is at or after the publication of `version`.
    fn add_publication(&mut self, version: ContainerVersion, timing: &CollectionTiming, now: Instant) {
        let earliest_time = now + timing.version_lifetime;
        match self.deadlines.back_mut() {
            Some((_, last_version)) if *last_version >= version => {}
            Some((deadline, last_version)) if *deadline >= earliest_time => *last_version = version,
            _ => self.deadlines.push_back((earliest_time + timing.interval, version)),
        }
        self.has_deadline.notify_one();
    }

    /// `now` is at or after the proposal of `ages`. The time between the two is not counted (invariant I9).
    fn add_ages(&mut self, ages: &[VersionAge], timing: &CollectionTiming, now: Instant) {
        let get_remaining_time =
            |age_ms| timing.version_lifetime.saturating_sub(Duration::from_millis(age_ms));
        let recorded = ages.iter().map(|age| (now + get_remaining_time(age.age_ms), age.version));
        let mut deadlines: Vec<_> = self.deadlines.drain(..).chain(recorded).collect();
        deadlines.sort_unstable();
        deadlines.dedup_by(|later, earlier| later.1 <= earlier.1);
        self.deadlines = deadlines.into();
    }

    fn compute_ages(&self, timing: &CollectionTiming, now: Instant) -> Vec<VersionAge> {
        let compute_age = |&(deadline, version): &(Instant, ContainerVersion)| {
            let age = timing.version_lifetime.saturating_sub(deadline.saturating_duration_since(now));
            VersionAge { version, age_ms: age.as_millis() as u64 }
        };
        self.deadlines.iter().map(compute_age).collect()
    }
}

impl Leadership {
    pub async fn expire_versions(&self) {
        let schedule = &self.replica.retention_schedule;
        let ages = self.replica.storage.state.read().get_version_ages().to_vec();
        // So the time as a follower and in elections counts too, which can be most of a short run of the node.
        let arrival_time = *self.replica.storage.age_arrival_time.lock();
        schedule.lock().add_ages(&ages, &self.replica.get_collection_timing(), arrival_time);
        let has_deadline = schedule.lock().has_deadline.clone();
        loop {
            let Some((deadline, _)) = schedule.lock().deadlines.front().copied() else {
                has_deadline.notified().await;
                continue;
            };
            if !restow_types::InjectedBug::CollectEarly.is_active() {
                tokio::time::sleep_until(deadline.into()).await;
            }
            let Some((_, oldest_readable_version)) = schedule.lock().deadlines.front().copied() else {
                continue;
            };
            if oldest_readable_version > self.replica.storage.state.read().get_oldest_readable_version() {
                self.commit_command("expire versions", ContainerCommand::Collect { oldest_readable_version })
                    .await;
            }
            schedule.lock().deadlines.pop_front();
        }
    }

    /// Saves the progress of the retention periods in the log while they hold back blocks.
    pub async fn record_version_ages(&self) {
        let storage = &self.replica.storage;
        let timing = self.replica.get_collection_timing();
        let start_time = Instant::now();
        loop {
            storage.wait_for_state(|state| state.get_block_usage().retained_block_count > 0).await;
            tokio::time::sleep(timing.get_age_record_delay(start_time.elapsed())).await;
            let ages = self.replica.retention_schedule.lock().compute_ages(&timing, Instant::now());
            *storage.age_arrival_time.lock() = Instant::now();
            self.commit_command("record version ages", ContainerCommand::RecordVersionAges(ages)).await;
        }
    }

    /// Any command of this term closes the uploads of earlier terms, and a publication after it makes that final.
    pub async fn close_earlier_uploads(&self) {
        self.commit_command("close earlier uploads", ContainerCommand::CloseUploads(Vec::new())).await;
        self.retry_step("publish", || self.publish_version(ContainerVersion(0))).await;
        self.commit_command("free earlier uploads", ContainerCommand::FinalizeEarlierTerms).await;
    }

    /// Only commits advance the clock otherwise, so an idle container would keep its ids forever.
    pub async fn expire_commit_ids(&self) {
        loop {
            self.replica.storage.wait_for_state(|state| state.has_commit_ids()).await;
            tokio::time::sleep(CLOCK_INTERVAL).await;
            let command = ContainerCommand::AdvanceClock { clock_ms: self.get_clock_ms() };
            self.commit_command("expire commit ids", command).await;
        }
    }

    pub async fn close_abandoned_uploads(&self) {
        let timing = self.replica.get_collection_timing();
        loop {
            if self.uploads.lock().is_empty() {
                self.has_opened_upload.notified().await;
            }
            tokio::time::sleep(timing.interval).await;
            let uploads = self.uploads.lock().expire_uploads(timing.upload_timeout, Instant::now());
            let upload_count = uploads.len();
            if upload_count > 0 {
                self.commit_command("close uploads", ContainerCommand::CloseUploads(uploads)).await;
                self.uploads.lock().confirm_closed(upload_count);
            }
        }
    }

    pub async fn commit_command(&self, description: &str, command: ContainerCommand) {
        self.retry_step(description, || async { Ok(self.propose_command(&command).await??) }).await;
    }
}

impl ContainerReplica {
    fn get_collection_timing(&self) -> CollectionTiming {
        CollectionTiming::new(self.shared.node.config.version_retention)
    }

    /// Starts the retention period of the versions before `version`, which has been published.
    pub(super) fn schedule_expiry(&self, version: ContainerVersion) {
        self.retention_schedule.lock().add_publication(
            version,
            &self.get_collection_timing(),
            Instant::now(),
        );
    }

    /// An idle group elects no leader after a restart or a death, and only a leader expires commit ids.
    pub(super) async fn wake_for_commit_ids(&self) {
        loop {
            self.storage.wait_for_state(|state| state.has_commit_ids()).await;
            tokio::time::sleep(CLOCK_INTERVAL).await;
            self.group.wake();
        }
    }

    /// Keeps the file equal to the applied state: frees garbage, and fetches the blocks that it lacks.
    pub(super) async fn sweep_file(&self) {
        let timing = self.get_collection_timing();
        let mut changes = self.storage.changes.subscribe();
        let mut wake_time = Instant::now();
        loop {
            changes.mark_unchanged();
            let has_pending_work = self.sweep_once().await.unwrap_or_else(|error| {
                tracing::warn!("{}: cannot free garbage: {error}", self.key);
                true
            });
            if !has_pending_work {
                let _ = changes.changed().await;
            }
            tokio::time::sleep(timing.interval).await;
            if has_pending_work
                && wake_time.elapsed() >= timing.upload_timeout
                && self.leadership.borrow().is_none()
            {
                // If the leader of an idle group dies, nothing else would elect the one that collects.
                self.group.wake();
                wake_time = Instant::now();
            }
        }
    }

    /// Returns whether the file still differs from the live blocks.
    pub(super) async fn sweep_once(&self) -> Result<bool> {
        let stored_blocks = self.storage.file.list_blocks();
        let (garbage, retained_blocks, has_only_live_blocks) = {
            let state = self.storage.state.read();
            self.storage.missing_blocks.prune_known_garbage(&state);
            let stored_ids = || stored_blocks.iter().map(|(id, _)| *id);
            let garbage: Vec<BlockId> = stored_ids().filter(|id| state.is_block_garbage(*id)).collect();
            let retained_blocks: Vec<_> = state.iter_stored_blocks().collect();
            let is_live = |id| {
                state.get_block(id).is_some_and(|entry| entry.removed_at.is_none())
                    || state.find_id_archive(id).is_some()
                    || state.find_deletion_block(id).is_some()
            };
            (garbage, retained_blocks, stored_ids().all(is_live))
        };
        let has_all_blocks = self.storage.require_blocks(None, retained_blocks);
        if !garbage.is_empty() {
            // Without the checkpoint, a restart could return to a state that names the freed blocks.
            self.group.store_checkpoint().await?;
            let storage = self.storage.clone();
            run_blocking(move || storage.file.free_blocks(&garbage)).await?;
        }
        Ok(!has_only_live_blocks || !has_all_blocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_version_expires_before_its_retention_and_the_schedule_stays_small() {
        let retention = Duration::from_secs(1800);
        let timing = CollectionTiming::new(retention);
        let start = Instant::now();
        let get_publication_time = |version: u64| start + Duration::from_millis(7 * version);
        let mut schedule = RetentionSchedule::default();
        for version in 1..=100_000 {
            schedule.add_publication(ContainerVersion(version), &timing, get_publication_time(version));
        }
        assert!(schedule.deadlines.len() <= 71);
        assert_eq!(schedule.deadlines.back().unwrap().1, ContainerVersion(100_000));
        for (deadline, version) in schedule.deadlines {
            let age = deadline - get_publication_time(version.0);
            assert!(age > retention && age <= retention + Duration::from_secs(70), "{age:?}");
        }
    }

    #[test]
    fn a_term_of_any_length_records_most_of_its_time_in_few_commits() {
        let timing = CollectionTiming::new(Duration::from_secs(1800));
        for term_length in [1, 10, 59, 600].map(Duration::from_secs) {
            let get_next_time = |time: &Duration| Some(*time + timing.get_age_record_delay(*time));
            let times = std::iter::successors(Some(Duration::ZERO), get_next_time);
            let times = Vec::from_iter(times.take_while(|time| *time < term_length));
            assert!(times[times.len() - 1] >= term_length * 3 / 4 && times.len() < 50, "{times:?}");
        }
    }

    #[test]
    fn successive_leaders_add_up_their_terms_and_never_the_time_between_them() {
        let timing = CollectionTiming::new(Duration::from_secs(1800));
        let mut now = Instant::now();
        let mut ages = Vec::new();
        let mut term_count = 0;
        loop {
            let mut schedule = RetentionSchedule::default();
            schedule.add_publication(ContainerVersion(7), &timing, now);
            schedule.add_ages(&ages, &timing, now);
            now += Duration::from_secs(100);
            term_count += 1;
            if schedule.deadlines[0].0 <= now {
                break;
            }
            ages = schedule.compute_ages(&timing, now);
            now += Duration::from_secs(5000);
        }
        assert_eq!(term_count, 19);
    }
}
