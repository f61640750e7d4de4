//! One version of a table without its containers. Its size does not depend on their number.

use std::sync::Arc;

use crate::{GlobalIndexes, Lineage, ReadView, RowIdSet, TableSchema, TableVersion};
use serde::{Deserialize, Serialize};

use super::{DeletionView, TableSnapshot};

/// What identifies a table version's rows, schema and global indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    pub lineage: Lineage,
    pub version: TableVersion,
    pub schema_version: TableVersion,
    pub name_version: TableVersion,
    pub indexes_version: TableVersion,
    /// Within a lineage, a published row never changes, so these ids and `deletions` determine the rows.
    pub row_ids: RowIdSet,
    pub deletions: Option<DeletionView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOutline {
    pub summary: VersionSummary,
    pub schema: Arc<TableSchema>,
    pub global_indexes: Arc<GlobalIndexes>,
}

impl VersionSummary {
    pub fn to_read_view(&self) -> ReadView {
        ReadView {
            lineage: self.lineage,
            version: self.version,
            row_ids: self.row_ids.clone(),
            deletions: self.deletions,
        }
    }
}

impl TableSnapshot {
    pub fn to_read_view(&self) -> ReadView {
        ReadView {
            lineage: self.lineage,
            version: self.version,
            row_ids: self.containers.list_row_ids(),
            deletions: self.get_deletion_view(),
        }
    }

    pub fn to_outline(&self) -> TableOutline {
        let summary = VersionSummary {
            lineage: self.lineage,
            version: self.version,
            schema_version: self.schema_version,
            name_version: self.name_version,
            indexes_version: self.global_indexes.changed_at,
            row_ids: self.containers.list_row_ids(),
            deletions: self.get_deletion_view(),
        };
        TableOutline { summary, schema: self.schema.clone(), global_indexes: self.global_indexes.clone() }
    }
}
