//! Divides a table's index budget between its global indexes and those of its containers.
//!
//! Global indexes come first, since one replaces an index in every container. Container organizers use estimated sizes,
//! which need no request. The global review then fits the copies to what they leave, by the sizes that nodes report.

use restow_advisor::INDEX_BUDGET_MARGIN;
use restow_advisor::global::{MIN_COPY_COUNT, count_covered_rows};
use restow_types::{ColumnId, GlobalIndex, GlobalIndexDefinition, Result, TableLayout};

use crate::{Client, TableSnapshot};

const REPLICA_COUNT: f64 = 3.0;
/// Containers keep this part of the space that one copy of each global index leaves, for queries on other columns.
const MIN_CONTAINER_PART: f64 = 0.25;

/// Takes each column, `_row_id` included, to have the mean size. Returns one copy's size relative to the table's data.
fn estimate_share(snapshot: &TableSnapshot, definition: &GlobalIndexDefinition) -> f64 {
    (definition.columns.len() + 1) as f64 / snapshot.schema.columns.len() as f64
}

pub(super) fn estimate_bytes(snapshot: &TableSnapshot, definition: &GlobalIndexDefinition) -> f64 {
    snapshot.sum_sizes().data_bytes as f64 * estimate_share(snapshot, definition)
}

/// Returns the share of the table's rows that `index` covers.
pub(super) fn compute_covered_share(snapshot: &TableSnapshot, index: &GlobalIndex) -> f64 {
    match index.excluded_row_ids.is_empty() {
        true => 1.0,
        false => {
            count_covered_rows(snapshot, &index.excluded_row_ids) as f64
                / snapshot.get_row_count().max(1) as f64
        }
    }
}

pub(super) fn count_covered_containers(snapshot: &TableSnapshot, index: &GlobalIndex) -> usize {
    let first_row_ids = snapshot.containers.iter().map(|entry| entry.definition.id.get_first_row_id() as u64);
    first_row_ids.filter(|row_id| !index.excluded_row_ids.contains_row(*row_id)).count()
}

/// Returns the limit on the container indexes' size relative to the data, if all indexes have `max_index_share`.
pub(crate) fn limit_container_share(snapshot: &TableSnapshot, max_index_share: f64) -> f64 {
    let shares =
        snapshot.global_indexes.indexes.iter().map(|index| {
            estimate_share(snapshot, &index.definition) * compute_covered_share(snapshot, index)
        });
    let copy_share = shares.sum::<f64>() / REPLICA_COUNT;
    let min_share = MIN_CONTAINER_PART * (max_index_share - copy_share).max(0.0);
    (max_index_share - MIN_COPY_COUNT as f64 * copy_share).max(min_share)
}

/// Returns the bytes that the container indexes leave for all copies of global indexes.
pub(super) fn compute_copy_budget(snapshot: &TableSnapshot, max_index_share: f64) -> f64 {
    let size = snapshot.sum_sizes();
    REPLICA_COUNT * (max_index_share * size.data_bytes as f64 - size.index_bytes as f64)
}

/// Returns the bytes for one copy of each global index, once the containers have returned the space that they must.
pub(super) fn compute_first_copy_budget(snapshot: &TableSnapshot, max_index_share: f64) -> f64 {
    let total_bytes = REPLICA_COUNT * max_index_share * snapshot.sum_sizes().data_bytes as f64;
    compute_copy_budget(snapshot, max_index_share).max((1.0 - MIN_CONTAINER_PART) * total_bytes)
}

fn list_key_columns<'a>(indexes: impl Iterator<Item = &'a GlobalIndex>) -> Vec<ColumnId> {
    indexes.flat_map(|index| &index.definition.axes).map(|axis| axis.column).collect()
}

impl Client {
    /// Removes the learned k-d tree and indexes on the keys of the global indexes that are being built, and lowers the
    /// other indexes' limit. Queries that no global index serves can earn them again.
    pub(super) async fn limit_learned_indexes(
        &self,
        snapshot: &TableSnapshot,
        max_index_share: f64,
    ) -> Result<()> {
        let keys =
            list_key_columns(snapshot.global_indexes.indexes.iter().filter(|index| !index.is_readable()));
        if keys.is_empty() {
            return Ok(());
        }
        let mut layout = TableLayout::clone(&snapshot.layout);
        layout.kd_tree.take_if(|kd_tree| kd_tree.columns.first().is_some_and(|column| keys.contains(column)));
        layout.indexes.retain(|definition| {
            restow_format::get_index_key(definition).is_none_or(|(_, key)| !keys.contains(&key))
        });
        let max_percent = 100.0 * INDEX_BUDGET_MARGIN * limit_container_share(snapshot, max_index_share);
        layout.max_index_percent = layout.max_index_percent.min(max_percent as u32);
        if layout == *snapshot.layout {
            return Ok(());
        }
        self.set_table_layout(snapshot, layout).await
    }
}
