//! When deleted rows may be purged, and whether that has been finished.
//!
//! A purge is first planned, and starts once the versions before it have been readable for a delay on the table's clock.

use restow_types::{ContainerId, TableVersion};
use serde::{Deserialize, Serialize};

use super::{ContainerEntry, DeletionPosition, Publication, Purge, TableState};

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
    /// At or before that of the purge with `finished_version`.
    finished_position: DeletionPosition,
    /// The latest version in which a container has expired with deleted rows that no purge may have read.
    unpurged_expiry_version: TableVersion,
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
                let latest = self.snapshot.purge.unwrap_or_default();
                self.purges.finished_version = self.purges.finished_version.max(version.min(latest.version));
                if version >= latest.version {
                    self.purges.finished_position = latest.position;
                }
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

    /// Returns whether a split point or a layout can have the value of a deleted row that no container has any more.
    pub fn has_expired_deleted_rows(&self) -> bool {
        self.purges.unpurged_expiry_version > self.purges.finished_version
    }

    /// Precedes the removal of `container`, in the version that lacks it.
    pub(super) fn record_unpurged_expiry(&mut self, container: ContainerId) {
        let deletes_its_rows = |holder: &ContainerEntry| {
            let mut summaries = holder.publication.deletions.iter();
            holder.get_deletion_position() > Some(self.purges.finished_position)
                && summaries.any(|it| it.targets.contains_row(container.get_first_row_id() as u64))
        };
        if self.get_change_count().is_some()
            && self.snapshot.iter_deletion_holders().any(|it| deletes_its_rows(it))
        {
            self.purges.unpurged_expiry_version = self.snapshot.version;
        }
    }

    /// Removes the bounds from a late `publication` of the leader of `term` if it can have no effect, since they can be values of purged rows,
    /// and the log keeps even a rejected entry.
    pub fn remove_obsolete_bounds(&self, container: ContainerId, publication: &mut Publication, term: u64) {
        let is_obsolete = match self.snapshot.get_container(container) {
            Some(entry) => {
                // Only a rewind could make it acceptable again, and that fences `term`.
                self.get_witness_record(container).is_ok_and(|record| term <= record.published.term)
                    && (publication.version < entry.publication.version
                        || entry.is_sealed_against(publication.is_sealed, publication.statistics.row_count))
            }
            None => self.retention.expired_entries.contains_key(&container),
        };
        if is_obsolete && self.snapshot.purge.is_some() {
            publication.statistics.columns = Default::default();
            publication.appended_rows = None;
        }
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

    /// Returns `None` unless a row has been deleted, or a column dropped, or a deleted row has expired, since the latest purge.
    fn describe_next_purge(&self) -> Option<Purge> {
        let latest = self.snapshot.purge.unwrap_or_default();
        let position = self.snapshot.get_deletion_view().map(|view| view.position).unwrap_or_default();
        let column_count = self.snapshot.schema.dropped_columns.len();
        let has_expiry = self.purges.unpurged_expiry_version > latest.version;
        (position > latest.position || column_count > latest.column_count || has_expiry).then_some(Purge {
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
