//! The table version that a query reads.

use std::sync::Arc;

use restow_protocol::messages::query::{ManifestReference, ScanTask};
use restow_scan::{DeletedRows, ScanCursor, Stripe};
use restow_types::table::DeletionView;
use restow_types::{ContainerId, ReadView, Result, TableSchema, TableVersion};

use super::predicted_table::WitnessSlot;
use crate::{Client, ContainerEntry, TableCut, TableSnapshot};

/// The current version of a table, or an earlier one read through the current layout.
#[derive(Clone, Debug)]
pub struct TableView {
    snapshot: Arc<TableSnapshot>,
    cut: Option<Arc<TableCut>>,
    deletions: Option<DeletionView>,
    /// Present if the version is yet to be confirmed.
    pub(super) witness_slot: Option<Arc<WitnessSlot>>,
}

impl Client {
    /// Reads the table's current version, or `at_version`. A future version is `InvalidInput`.
    pub async fn get_table_view(&self, name: &str, at_version: Option<TableVersion>) -> Result<TableView> {
        let Some(version) = at_version else { return Ok(self.get_table_snapshot(name).await?.into()) };
        let (snapshot, mut cut) = Box::pin(self.get_table_cut(name, version)).await?;
        // The current layout need not have their values.
        for column in &snapshot.schema.dropped_columns {
            Arc::make_mut(&mut cut.schema).drop_column(column.id);
        }
        let deletions = snapshot.get_earlier_deletion_view(&cut);
        Ok(TableView { snapshot, cut: Some(Arc::new(cut)), deletions, witness_slot: None })
    }
}

/// Iterates over the containers of `snapshot`, each with the number of its rows that are not among `deleted_rows`.
pub fn count_live_rows(
    snapshot: &TableSnapshot,
    deleted_rows: &DeletedRows,
) -> impl Iterator<Item = (ContainerId, u64)> {
    snapshot.containers.iter().map(|entry| {
        let id = entry.definition.id;
        let offsets = entry.publication.get_next_offset();
        (
            id,
            offsets
                - deleted_rows
                    .count_rows(id.get_first_row_id() as u64..id.get_first_row_id() as u64 + offsets),
        )
    })
}

impl From<Arc<TableSnapshot>> for TableView {
    fn from(snapshot: Arc<TableSnapshot>) -> Self {
        Self { deletions: snapshot.get_deletion_view(), snapshot, cut: None, witness_slot: None }
    }
}

impl TableView {
    /// Returns a view whose deleted rows are only those of the latest purge. It is not for queries.
    pub(crate) fn for_purged_rows(snapshot: Arc<TableSnapshot>) -> Self {
        Self { deletions: snapshot.get_purged_view(), ..snapshot.into() }
    }

    pub fn get_version(&self) -> TableVersion {
        self.cut.as_ref().map_or(self.snapshot.version, |cut| cut.version)
    }

    pub fn get_schema(&self) -> &Arc<TableSchema> {
        self.cut.as_ref().map_or(&self.snapshot.schema, |cut| &cut.schema)
    }

    /// Returns the snapshot whose layout is read. It is newer than an earlier version's view.
    pub fn get_snapshot(&self) -> &Arc<TableSnapshot> {
        &self.snapshot
    }

    pub fn get_deletion_view(&self) -> Option<DeletionView> {
        self.deletions
    }

    /// The counts include deleted rows.
    pub fn iter_row_counts(&self) -> impl Iterator<Item = (ContainerId, u64)> {
        self.snapshot.containers.iter().map(|entry| (entry.definition.id, self.get_row_count(entry)))
    }

    pub fn to_read_view(&self) -> ReadView {
        if self.cut.is_none() {
            return self.snapshot.to_read_view();
        }
        let sets = self.snapshot.containers.iter().map(|entry| entry.list_row_ids(self.get_row_count(entry)));
        let row_ids = Vec::from_iter(sets).iter().collect();
        ReadView {
            lineage: self.snapshot.lineage,
            version: self.get_version(),
            row_ids,
            deletions: self.deletions,
        }
    }

    pub(super) fn get_row_count(&self, entry: &ContainerEntry) -> u64 {
        let get_earlier_row_count = |cut: &Arc<TableCut>| cut.get_position(entry.definition.id).row_count;
        self.cut.as_ref().map_or(entry.publication.statistics.row_count, get_earlier_row_count)
    }

    /// Returns the entry of a container that [`Self::create_task`] was called with.
    pub(super) fn get_entry(&self, task: &ScanTask) -> &ContainerEntry {
        &self.snapshot.containers[task.manifest.container.0 as usize]
    }

    pub(super) fn create_task(&self, entry: &ContainerEntry) -> ScanTask {
        let publication = &entry.publication;
        let row_count = self.get_row_count(entry);
        ScanTask {
            manifest: ManifestReference::for_published_version(entry),
            stripe: Stripe::WHOLE,
            cursor: ScanCursor::default(),
            row_count_limit: (row_count < publication.statistics.row_count).then_some(row_count),
            deletions: self.deletions,
        }
    }
}
