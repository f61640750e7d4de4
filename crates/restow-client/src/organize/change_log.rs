//! Records an organizer's changes as they commit, because an error, a deadline or a signal can cancel it at any time.

use std::sync::Arc;

use parking_lot::Mutex;
use restow_types::{Error, ErrorKind, Result, TableVersion};

use super::OrganizeStep;
use crate::GlobalIndexChange;

/// What one organizer has committed, or may have. Clones share the record.
#[derive(Clone, Default)]
pub struct OrganizeChangeLog(Arc<Mutex<LogState>>);

#[derive(Default)]
struct LogState {
    has_committed: bool,
    /// The submitted commits that are in flight, were cancelled in flight, or have ended with `OutcomeUnknown`.
    unresolved_count: u64,
    unreported_steps: Vec<OrganizeStep>,
    global_index_changes: Vec<(TableVersion, GlobalIndexChange)>,
}

impl OrganizeChangeLog {
    /// Returns each committed change of a global index, with the table version that it made.
    pub fn list_global_index_changes(&self) -> Vec<(TableVersion, GlobalIndexChange)> {
        self.0.lock().global_index_changes.clone()
    }

    /// Returns whether a commit was submitted that has neither succeeded nor certainly failed.
    pub fn has_unknown_outcome(&self) -> bool {
        self.0.lock().unresolved_count > 0
    }

    /// Gives `error` the kind `OutcomeUnknown` after a change, since every other kind says that nothing was committed.
    pub(super) fn convert_error(&self, error: Error) -> Error {
        let state = self.0.lock();
        match (state.has_committed, state.unresolved_count) {
            (true, _) => Error::outcome_unknown(format!("{error}; earlier changes have committed")),
            (false, 0) => error,
            (false, _) => Error::outcome_unknown(format!("{error}; a change may have committed")),
        }
    }

    /// Precedes each commit request.
    pub(crate) fn record_submission(&self) {
        self.0.lock().unresolved_count += 1;
    }

    /// Follows [`Self::record_submission`], unless the commit is cancelled.
    pub(crate) fn record_outcome<T>(&self, result: &Result<T>) {
        let is_unknown = result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown);
        let mut state = self.0.lock();
        state.has_committed |= result.is_ok();
        state.unresolved_count -= u64::from(!is_unknown);
    }

    pub(crate) fn add_global_index_changes(&self, version: TableVersion, changes: &[GlobalIndexChange]) {
        self.0.lock().global_index_changes.extend(changes.iter().map(|change| (version, change.clone())));
    }

    pub(super) fn add_step(&self, step: OrganizeStep) {
        self.0.lock().unreported_steps.push(step);
    }

    pub(super) fn take_steps(&self) -> Vec<OrganizeStep> {
        std::mem::take(&mut self.0.lock().unreported_steps)
    }
}
