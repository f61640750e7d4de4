//! Seals. The append that fills a container seals it, and the table log seals one early if it cannot commit.
//!
//! Either way the table log alone decides a sealed container's rows, and has the ids of exactly their appends.

use restow_types::{ContainerId, Error, Result};

use super::TableState;

impl TableState {
    /// Fails unless the log has the rows and the id of every acknowledged append to `container` and its stream.
    pub fn check_early_seal(&self, container: ContainerId) -> Result<()> {
        self.check_recovered()?;
        self.check_opened(container)?;
        let predecessor = self.get_container(container)?.definition.predecessor;
        let needs_import =
            [container].into_iter().chain(predecessor).any(|id| self.append_ids.needs_import(id));
        if needs_import || self.snapshot.options.is_restoring {
            return Err(Error::unavailable(format!(
                "container {container} cannot be sealed early while its table is being upgraded or restored"
            )));
        }
        Ok(())
    }

    /// Seals an open container at its published version.
    pub(super) fn seal_container(&mut self, container: ContainerId) {
        if self.snapshot.get_container(container).is_some_and(|entry| !entry.publication.is_sealed) {
            self.change_container(container, |entry| entry.publication.is_sealed = true);
            self.record_seal(container);
        }
    }

    /// Starts the retention period of a container that was just sealed, and adds its successors.
    pub(super) fn record_seal(&mut self, container: ContainerId) {
        self.start_retention_period(container);
        let stream = self.snapshot.containers[container.0 as usize].stream;
        if !self.snapshot.options.is_restoring
            && !self.has_recovered_successor(container)
            && self.container_count <= ContainerId::MAX.0
        {
            self.add_successors(container, stream);
        }
    }
}
