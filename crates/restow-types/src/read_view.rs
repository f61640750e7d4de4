//! The rows that one query reads.

use serde::{Deserialize, Serialize};

use crate::table::DeletionView;
use crate::{Lineage, RowIdSet, TableVersion};

/// The visible rows of one table version. Replies with equal views may be combined into one answer (invariant I12).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadView {
    /// The history in which `version` and `row_ids` have their meaning.
    pub lineage: Lineage,
    pub version: TableVersion,
    /// Within a lineage, a published row never changes, so these ids and `deletions` determine the rows.
    pub row_ids: RowIdSet,
    pub deletions: Option<DeletionView>,
}

impl ReadView {
    /// Returns whether the views can differ only in their row ids: a row that both name is visible in both or in neither.
    pub fn has_same_history(&self, other: &Self) -> bool {
        let Self { lineage, version: _, row_ids: _, deletions } = self;
        *lineage == other.lineage && *deletions == other.deletions
    }
}
