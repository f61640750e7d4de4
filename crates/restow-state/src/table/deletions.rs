//! The table log's rules that keep a deleted row from returning, and a deletion from hitting another row.

use restow_types::ContainerId;

use super::{CHANGE_SOURCE, ContainerEntry, TableState};

impl TableState {
    /// Returns the number of published changes, or `None` before [`TableCommand::EnableChanges`](super::TableCommand).
    pub fn get_change_count(&self) -> Option<u64> {
        self.find_source_end(CHANGE_SOURCE)
    }

    pub(super) fn enable_changes(&mut self) {
        if self.get_change_count().is_none() {
            self.source_offsets.restore_ends([(CHANGE_SOURCE.to_owned(), 0)].into());
        }
    }

    /// Seals a container that may have lost rows. Their ids may be in a deletion, so no other row must get them.
    pub(super) fn retire_row_ids(&mut self, container: ContainerId) {
        if self.get_change_count().is_some() && !self.snapshot.options.is_restoring {
            self.seal_container(container);
        }
    }

    /// Returns the other containers whose rows would return if `holder` expired.
    pub(super) fn list_deletion_targets(&self, holder: ContainerId) -> Vec<ContainerId> {
        let entry = self.snapshot.get_container(holder);
        let Some(summary) = entry.and_then(|entry| entry.publication.deletions.as_ref()) else {
            return Vec::new();
        };
        let is_target = |entry: &ContainerEntry| {
            entry.definition.id != holder
                && summary.targets.contains_row(entry.definition.id.get_first_row_id() as u64)
        };
        self.snapshot
            .containers
            .iter()
            .filter(|entry| is_target(entry))
            .map(|entry| entry.definition.id)
            .collect()
    }
}
