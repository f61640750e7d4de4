//! What expires with time: sealed containers after the table's `retention_ms`, and after the retry period, append
//! ids and what is left of expired containers.
//!
//! Age is measured on the table's own clock, which adds up intervals that leaders have measured on their monotonic
//! clocks. It never runs faster than real time, so no wall clock can make data expire early.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use restow_types::{ContainerId, TableVersion};
use serde::{Deserialize, Serialize};

use super::{ContainerEntry, Publication, TableState};
use crate::container::COMMIT_ID_RETENTION_MS;

/// The precision with which the retry period ends.
const VERSION_TIME_INTERVAL_MS: u64 = 5 * 60 * 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Retention {
    pub clock_ms: u64,
    /// For each sealed container that has not expired, the first value of the clock after its seal.
    pub seal_times_ms: BTreeMap<ContainerId, Option<u64>>,
    /// The expired containers whose replicas the directory has yet to release.
    pub unreleased_containers: BTreeSet<ContainerId>,
    /// The last entry of each container that expired in the retry period, with its expiry as `changed_at`. Its
    /// replicas serve running queries for a while, and need the witness.
    pub expired_entries: BTreeMap<ContainerId, Arc<ContainerEntry>>,
    /// Versions, oldest first, each with a time at which it existed.
    pub version_times_ms: VecDeque<(TableVersion, u64)>,
    /// The versions before this one are older than the retry period.
    pub first_retry_version: TableVersion,
}

impl Retention {
    /// Keeps only the version of the entry's publication.
    pub fn add_expired_entry(&mut self, entry: ContainerEntry) {
        let publication =
            Publication { version: entry.publication.version, is_sealed: true, ..Publication::default() };
        self.expired_entries.insert(entry.definition.id, Arc::new(ContainerEntry { publication, ..entry }));
    }
}

impl TableState {
    /// Returns the table's clock, or `None` while nothing could expire.
    pub fn get_running_clock_ms(&self) -> Option<u64> {
        let Retention { seal_times_ms, expired_entries, .. } = &self.retention;
        let is_empty = seal_times_ms.is_empty()
            && expired_entries.is_empty()
            && self.append_ids.is_empty()
            && !self.has_planned_purge();
        let is_stopped = self.is_dropped || self.snapshot.options.is_restoring || is_empty;
        (!is_stopped).then_some(self.retention.clock_ms)
    }

    /// Returns whether the table has a sealed container, whose expiry needs a finer clock than the rest.
    pub fn has_sealed_container(&self) -> bool {
        !self.retention.seal_times_ms.is_empty()
    }

    pub fn get_unreleased_containers(&self) -> &BTreeSet<ContainerId> {
        &self.retention.unreleased_containers
    }

    /// The ids of the appends in earlier versions have expired.
    pub fn get_first_retry_version(&self) -> TableVersion {
        self.retention.first_retry_version
    }

    pub(super) fn start_retention_period(&mut self, container: ContainerId) {
        self.retention.seal_times_ms.insert(container, None);
    }

    /// Expires the containers that are too old. Returns false, without an effect, unless the clock is at `start_ms`.
    pub(super) fn advance_clock(&mut self, start_ms: u64, elapsed_ms: u64) -> bool {
        if self.get_running_clock_ms() != Some(start_ms) {
            return false;
        }
        let clock_ms = start_ms.saturating_add(elapsed_ms);
        let retention_ms = self.snapshot.options.retention_ms;
        self.retention.clock_ms = clock_ms;
        if let Some((_, plan_time_ms)) = &mut self.purges.plan {
            plan_time_ms.get_or_insert(clock_ms);
        }
        let due_containers =
            self.retention.seal_times_ms.iter_mut().filter_map(|(container, seal_time_ms)| {
                let age_ms = clock_ms - *seal_time_ms.get_or_insert(clock_ms);
                retention_ms.is_some_and(|retention_ms| age_ms >= retention_ms).then_some(*container)
            });
        for container in Vec::from_iter(due_containers) {
            // A holder outlasts the rows that it deletes. It never deletes rows of a later holder, so there is no cycle.
            let targets = self.list_deletion_targets(container);
            if !targets.is_empty() {
                // An idle write stream would keep its container open, and the holder's own rows, for ever.
                for target in targets {
                    if self.check_early_seal(target).is_ok() {
                        self.seal_container(target);
                    }
                }
                continue;
            }
            self.retention.seal_times_ms.remove(&container);
            self.expire_container(container);
            self.retention.unreleased_containers.insert(container);
        }
        true
    }

    /// Drops what only a retry could need, for the versions that are older than the retry period.
    pub(super) fn advance_retry_period(&mut self) {
        let Retention { clock_ms, version_times_ms, expired_entries, first_retry_version, .. } =
            &mut self.retention;
        let is_due = |&(version, time_ms): &(TableVersion, u64)| {
            version < self.snapshot.version && *clock_ms - time_ms >= VERSION_TIME_INTERVAL_MS
        };
        if version_times_ms.back().is_none_or(is_due) {
            version_times_ms.push_back((self.snapshot.version, *clock_ms));
        }
        while let Some((version, _)) =
            version_times_ms.pop_front_if(|(_, time_ms)| *clock_ms - *time_ms > COMMIT_ID_RETENTION_MS)
        {
            *first_retry_version = TableVersion(version.0 + 1);
            for (id, _) in expired_entries.extract_if(.., |_, entry| entry.changed_at <= version) {
                self.container_records.remove(&id);
            }
            let first_needed_version = self.snapshot.expiry_version.min(*first_retry_version);
            let has_dropped_history = self.history.drop_segments_before(first_needed_version);
            let has_dropped_run = self.append_ids.drop_ids_before(*first_retry_version);
            self.segment_generation += u64::from(has_dropped_history || has_dropped_run);
        }
    }

    /// Starts a table version without the container.
    pub(super) fn expire_container(&mut self, container: ContainerId) {
        self.change_container(container, |_| {});
        self.snapshot.expiry_version = self.snapshot.version;
        self.record_unpurged_expiry(container);
        self.append_ids.pending_imports.remove(&container);
        self.salvages.remove(&container);
        if let Some(entry) = self.snapshot.containers.remove(container) {
            self.retention.add_expired_entry(Arc::unwrap_or_clone(entry));
        }
    }
}
