//! Where a table's deletions are. See journal/deletions.md.
//!
//! A **change** is an append that can also delete rows, by their ids. All changes of a table have one source, whose offsets
//! put them in one order and whose name routes them to one write stream. The containers that took them are the
//! **holders** of the deleted ids, and the table log has only a summary of each.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ContainerEntry, TableCut, TableSnapshot};
use crate::{Column, ContainerId, ContainerVersion, Lineage, RowIdSet, TableVersion};

/// The source and the routing key of every change. Its end offset is the number of changes that the table has had.
pub const CHANGE_SOURCE: &str = "\0changes";

/// The deletions that one holder has committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionSummary {
    /// That of the latest.
    pub version: ContainerVersion,
    /// All the ids of each container that has a deleted row.
    pub targets: RowIdSet,
}

/// A holder opens only once the earlier ones are sealed, so positions are in the order of their commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeletionPosition {
    pub container: ContainerId,
    pub version: ContainerVersion,
}

/// Names the deleted rows of a table version: those of every holder that it has, up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionView {
    pub lineage: Lineage,
    /// See [`TableSnapshot::expiry_version`]. It determines which holders the version has.
    pub expiry_version: TableVersion,
    pub position: DeletionPosition,
}

impl ContainerEntry {
    /// Returns the position of the latest deletion that this container holds.
    pub fn get_deletion_position(&self) -> Option<DeletionPosition> {
        let version = self.publication.deletions.as_ref()?.version;
        Some(DeletionPosition { container: self.definition.id, version })
    }
}

impl TableSnapshot {
    /// Returns `None` if this version has no deleted row.
    pub fn get_deletion_view(&self) -> Option<DeletionView> {
        self.containers.compute_totals().deletion_position.map(|position| self.create_deletion_view(position))
    }

    /// The same for an earlier version, since which no container has expired.
    pub fn get_earlier_deletion_view(&self, cut: &TableCut) -> Option<DeletionView> {
        let mut positions = self.iter_deletion_holders().rev().filter_map(|entry| {
            let last = entry.get_deletion_position()?;
            Some(DeletionPosition {
                version: last.version.min(cut.containers.get(&last.container)?.version),
                ..last
            })
        });
        positions.next().map(|position| self.create_deletion_view(position))
    }

    /// Iterates in the order of their positions.
    pub fn iter_deletion_holders(&self) -> impl DoubleEndedIterator<Item = &Arc<ContainerEntry>> {
        self.containers.iter().filter(|entry| entry.publication.deletions.is_some())
    }

    fn create_deletion_view(&self, position: DeletionPosition) -> DeletionView {
        DeletionView { lineage: self.lineage, expiry_version: self.expiry_version, position }
    }
}

/// Rows that were deleted up to `position` may be missing from any later container version and from any partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Purge {
    /// A table version that has those deletions. No earlier one can be read through a later layout.
    pub version: TableVersion,
    pub position: DeletionPosition,
    /// It also erases this many of the schema's first dropped columns.
    pub column_count: usize,
}

impl TableSnapshot {
    /// Returns the dropped columns that no new block may have values of.
    pub fn get_purged_columns(&self) -> &[Column] {
        &self.schema.dropped_columns[..self.purge.map_or(0, |purge| purge.column_count)]
    }

    /// Returns the rows that a reorganization may leave out.
    pub fn get_purged_view(&self) -> Option<DeletionView> {
        let position = self.purge?.position;
        // A forced recovery or an expiry can have removed the latest deletions.
        self.get_deletion_view().map(|view| DeletionView { position: view.position.min(position), ..view })
    }

    /// Returns whether rows of `version` may have been purged.
    pub fn is_purged_since(&self, version: TableVersion) -> bool {
        self.purge.is_some_and(|purge| version < purge.version)
    }
}
