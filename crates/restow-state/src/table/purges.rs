//! When deleted rows may be purged, and whether that has been finished.
//!
//! A purge is first planned, and starts once the versions before it have been readable for a delay on the table's clock.

use restow_types::{ContainerId, TableVersion};
use serde::{Deserialize, Serialize};

use super::{Publication, Purge, TableState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PurgeStep {
    /// Plans to purge the rows that are deleted by now, unless there is a plan.
    Plan,
    /// Starts the planned purge, if it has this age.
    StartPlanned { min_age_ms: u64 },
    /// Starts to purge the rows that are deleted by now.
    Start,
    /// No node has a row of the purge with this version any more.
    Finish(TableVersion),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PurgeSchedule {
    /// With the first value of the clock after it was planned.
    pub plan: Option<(Purge, Option<u64>)>,
    finished_version: TableVersion,
}

impl TableState {
    pub(super) fn apply_purge_step(&mut self, step: PurgeStep) {
        match step {
            PurgeStep::Plan if self.purges.plan.is_none() => {
                self.purges.plan = self.describe_next_purge().map(|purge| (purge, None));
            }
            PurgeStep::StartPlanned { min_age_ms } if self.is_plan_due(min_age_ms) => {
                let purge = self.purges.plan.map(|(purge, _)| purge);
                self.start_purge(purge);
            }
            PurgeStep::Start => self.start_purge(self.describe_next_purge()),
            PurgeStep::Finish(version) => {
                let version = version.min(self.snapshot.purge.map_or(TableVersion(0), |purge| purge.version));
                self.purges.finished_version = self.purges.finished_version.max(version);
            }
            PurgeStep::Plan | PurgeStep::StartPlanned { .. } => {}
        }
    }

    /// Returns the step that the leader should propose, if purges start `delay_ms` after they are planned.
    pub fn find_due_purge_step(&self, delay_ms: u64) -> Option<PurgeStep> {
        if self.is_dropped || self.recovery.is_some() || self.snapshot.options.is_restoring {
            None
        } else if self.has_planned_purge() {
            self.is_plan_due(delay_ms).then_some(PurgeStep::StartPlanned { min_age_ms: delay_ms })
        } else {
            let may_be_due =
                self.get_change_count().is_some() || !self.snapshot.schema.dropped_columns.is_empty();
            may_be_due.then(|| self.describe_next_purge()).flatten().map(|_| PurgeStep::Plan)
        }
    }

    pub fn has_planned_purge(&self) -> bool {
        self.purges.plan.is_some()
    }

    pub fn has_unfinished_purge(&self) -> bool {
        !self.is_dropped
            && !self.snapshot.options.is_restoring
            && self.snapshot.is_purged_since(self.purges.finished_version)
    }

    /// A forced recovery of this log can have lost the start of a purge that a container has had.
    pub(super) fn recover_purge(&mut self, container: ContainerId, publication: &Publication) {
        let published =
            self.snapshot.get_container(container).map_or(0, |it| it.publication.purged_row_count);
        if self.recovery.is_some() && publication.purged_row_count > published {
            let version = TableVersion(self.snapshot.version.0 + 1);
            self.snapshot.purge = Some(Purge { version, ..self.snapshot.purge.unwrap_or_default() });
            self.purges.plan = None;
        }
    }

    /// Returns `None` unless a row has been deleted, or a column dropped, since the latest purge.
    fn describe_next_purge(&self) -> Option<Purge> {
        let latest = self.snapshot.purge.unwrap_or_default();
        let position = self.snapshot.get_deletion_view().map(|view| view.position).unwrap_or_default();
        let column_count = self.snapshot.schema.dropped_columns.len();
        (position > latest.position || column_count > latest.column_count).then_some(Purge {
            version: self.snapshot.version,
            position: position.max(latest.position),
            column_count,
        })
    }

    fn is_plan_due(&self, min_age_ms: u64) -> bool {
        matches!(self.purges.plan, Some((_, Some(time_ms))) if self.retention.clock_ms - time_ms >= min_age_ms)
    }

    fn start_purge(&mut self, purge: Option<Purge>) {
        if purge.is_some() {
            self.purges.plan = None;
            self.snapshot.purge = purge;
            self.snapshot.version.0 += 1;
        }
    }
}
