//! Gives up the blocks of a container that no replica has intact, and keeps its other rows.
//!
//! A container's rows are a prefix of its row offsets, so it cannot lose some of them. Instead one append copies the
//! others, and the container expires in the command that publishes that append. No reader sees a row twice, or misses one.

use restow_types::{ContainerId, Result};

use super::{CHANGE_SOURCE, TableState};
use crate::container::{AppendRecord, CommitId};

impl TableState {
    /// Returns the id of the append that replaces `container`, until that has expired.
    pub fn get_salvage_append_id(&self, container: ContainerId) -> Option<&String> {
        self.salvages.get(&container)
    }

    pub(super) fn start_salvage(&mut self, container: ContainerId, append_id: String) -> Result<()> {
        if self.snapshot.get_container(container).is_some() {
            self.check_early_seal(container)?;
            self.seal_container(container);
            self.salvages.entry(container).or_insert(append_id);
        }
        Ok(())
    }

    /// Records the ids of published appends, and expires the containers that they replace.
    pub(super) fn record_appends(&mut self, appends: impl IntoIterator<Item = AppendRecord>) {
        let table_version = self.snapshot.version;
        for append in appends {
            self.append_ids.record_append(append, table_version);
            let salvage = self.salvages.iter().find(|(_, id)| {
                [id, CHANGE_SOURCE]
                    .into_iter()
                    .any(|routing_key| CommitId::for_append(routing_key, id) == append.id)
            });
            if let Some((&container, _)) = salvage {
                self.release_container(container);
            }
        }
    }
}
