//! Fences a table that may have lost deletions, until the log's leader has repeated those that a node has in memory.
//!
//! The command that loses them also sets the fence, so no version with a returned row is ever read (promise P6).

use restow_types::{ContainerId, ContainerVersion, Error, Lineage, Result};
use serde::{Deserialize, Serialize};

use super::TableState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RepetitionStep {
    /// Precedes the changes that delete `row_count` rows again. It also sets the fence.
    Start { row_count: u64 },
    /// Removes the fence, unless a further loss has replaced `lineage`.
    Finish { lineage: Lineage },
    /// A recovery has reported the repeated rows.
    ClearRowCount,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct LostDeletions {
    /// Present while the table is fenced, with the number of rows that have returned.
    fence: Option<u64>,
    unreported_row_count: u64,
}

impl TableState {
    pub fn has_deletion_fence(&self) -> bool {
        self.lost_deletions.fence.is_some()
    }

    /// Returns the number of rows that have been deleted again since [`RepetitionStep::ClearRowCount`].
    pub fn get_repeated_row_count(&self) -> u64 {
        self.lost_deletions.unreported_row_count
    }

    /// Returns whether [`Self::check_readable`] succeeds.
    pub fn is_readable(&self) -> bool {
        self.recovery.is_none() && !self.has_deletion_fence()
    }

    /// Fails with `Unavailable` while the current version may lack acknowledged rows, or have deleted ones.
    pub fn check_readable(&self) -> Result<()> {
        self.check_recovered()?;
        if !self.has_deletion_fence() {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "after a forced recovery, table {} is repeating its lost deletions; if that persists, run `restow cluster \
             recover --accept-data-loss` again",
            self.snapshot.id
        )))
    }

    pub(super) fn set_deletion_fence(&mut self) {
        self.lost_deletions.fence.get_or_insert(0);
        // The entry that had enabled them can be lost.
        self.enable_changes();
    }

    /// Precedes the withdrawal of the versions of `container` after `kept_version`.
    pub(super) fn fence_withdrawn_deletions(
        &mut self,
        container: ContainerId,
        kept_version: ContainerVersion,
    ) {
        let position = self.snapshot.get_container(container).and_then(|entry| entry.get_deletion_position());
        if position.is_some_and(|position| position.version > kept_version) {
            self.set_deletion_fence();
        }
    }

    pub(super) fn apply_repetition_step(&mut self, step: RepetitionStep) {
        match step {
            RepetitionStep::Start { row_count } => {
                self.set_deletion_fence();
                // An interrupted attempt may have deleted some of its rows.
                self.lost_deletions.fence = self.lost_deletions.fence.max(Some(row_count));
            }
            RepetitionStep::Finish { lineage } if lineage == self.snapshot.lineage => {
                if let Some(row_count @ 1..) = self.lost_deletions.fence.take() {
                    self.lost_deletions.unreported_row_count += row_count;
                    // The versions since the lost deletions have their rows.
                    self.snapshot.version.0 += 1;
                    self.snapshot.expiry_version = self.snapshot.version;
                }
            }
            RepetitionStep::Finish { .. } => {}
            RepetitionStep::ClearRowCount => self.lost_deletions.unreported_row_count = 0,
        }
    }
}
