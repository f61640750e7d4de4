//! Data retention: a sealed container expires once it is older than the table's `retention_ms`.
//!
//! Age is measured on the table's own clock, which adds up intervals that leaders have measured on their monotonic
//! clocks. It never runs faster than real time, so no wall clock can make data expire early.

use std::collections::{BTreeMap, BTreeSet};

use restow_types::ContainerId;
use serde::{Deserialize, Serialize};

use super::{Publication, TableState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Retention {
    clock_ms: u64,
    /// For each sealed container that has not expired, the first value of the clock after its seal.
    seal_times_ms: BTreeMap<ContainerId, Option<u64>>,
    /// The expired containers whose replicas the directory has yet to release.
    pub unreleased_containers: BTreeSet<ContainerId>,
}

impl Retention {
    pub fn record_seal(&mut self, container: ContainerId) {
        self.seal_times_ms.insert(container, None);
    }
}

impl TableState {
    /// Returns the table's clock, or `None` while it has no container that could expire.
    pub fn get_running_clock_ms(&self) -> Option<u64> {
        let is_stopped =
            self.is_dropped || self.snapshot.options.is_restoring || self.retention.seal_times_ms.is_empty();
        (!is_stopped).then_some(self.retention.clock_ms)
    }

    pub fn get_unreleased_containers(&self) -> &BTreeSet<ContainerId> {
        &self.retention.unreleased_containers
    }

    pub(super) fn advance_clock(&mut self, start_ms: u64, elapsed_ms: u64) {
        if self.get_running_clock_ms() != Some(start_ms) {
            return;
        }
        let (clock_ms, retention_ms) =
            (start_ms.saturating_add(elapsed_ms), self.snapshot.options.retention_ms);
        self.retention.clock_ms = clock_ms;
        let expired = self.retention.seal_times_ms.extract_if(.., |_, seal_time_ms| {
            let age_ms = clock_ms - *seal_time_ms.get_or_insert(clock_ms);
            retention_ms.is_some_and(|retention_ms| age_ms >= retention_ms)
        });
        for (container, _) in expired.collect::<Vec<_>>() {
            self.expire_container(container);
            self.retention.unreleased_containers.insert(container);
        }
    }

    /// Starts a table version in which the container is sealed and empty.
    pub(super) fn expire_container(&mut self, container: ContainerId) {
        let entry = self.change_container(container);
        entry.publication = Publication { is_sealed: true, ..Publication::default() };
        entry.expired_at = Some(entry.changed_at);
    }
}
