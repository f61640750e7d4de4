//! Replaces the values of purged rows in what was learned from rows or queries: the split points of global indexes, and
//! the predicates of layouts.
//!
//! A constant stays if a remaining row of the searched blocks has the same value.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use restow_advisor::global::TableSample;
use restow_format::{DeletedRows, get_array_value};
use restow_partition::{compute_keys, compute_value_key};
use restow_protocol::messages::purge::DiscardWorkload;
use restow_protocol::messages::workload::SetTableLayout;
use restow_rewrite::{ContainerView, PurgedRows};
use restow_types::{
    ColumnId, ContainerId, Error, GlobalIndex, KdTreeLayout, KeyAxis, Result, SplitPoint, TableLayout, Value,
};

use crate::{Client, GlobalIndexChange, TableSnapshot};

const ZONES_PER_READ: usize = 64;
/// A node that does not answer also fails the purge's last step.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

/// Where a purge looks for the rows that have a constant.
pub(super) enum ConstantSearch {
    /// In the blocks that have one of these rows.
    PurgedBlocks(Vec<PurgedRows>),
    /// Other deleted rows have expired, so any constant that no remaining row has can be one of their values.
    AllBlocks(DeletedRows),
}

/// Which rows have a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum KeyUse {
    None,
    OnlyPurgedRows,
    RemainingRow,
}

/// The keys of a table's constants. That of a predicate's constant is its hash.
#[derive(Clone, Default)]
struct ConstantKeys(HashMap<KeyAxis, BTreeMap<i64, KeyUse>>);

fn get_hashed_axis(column: ColumnId) -> KeyAxis {
    KeyAxis { column, is_hashed: true }
}

fn get_bound_value(bound: &mut Bound<Value>) -> Option<&mut Value> {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => Some(value),
        Bound::Unbounded => None,
    }
}

impl ConstantKeys {
    fn new(snapshot: &TableSnapshot) -> Self {
        let mut keys = Self::default();
        let mut add_key = |axis, key| _ = keys.0.entry(axis).or_default().insert(key, KeyUse::None);
        let indexes = &snapshot.global_indexes.indexes;
        for index in indexes {
            for (position, axis) in index.definition.axes.iter().enumerate() {
                index.list_split_keys(position).into_iter().for_each(|key| add_key(*axis, key));
            }
        }
        let layouts =
            indexes.iter().flat_map(|index| &index.definition.order).chain(&snapshot.layout.kd_tree);
        for test in layouts.flat_map(|layout| &layout.predicates).flat_map(|predicate| &predicate.tests) {
            let axis = get_hashed_axis(test.column);
            for bound in test.ranges.iter().flat_map(|(start, end)| [start, end]) {
                if let Bound::Included(value) | Bound::Excluded(value) = bound {
                    add_key(axis, compute_value_key(axis, value));
                }
            }
        }
        keys
    }

    fn is_purged(&self, axis: KeyAxis, key: i64) -> bool {
        self.0.get(&axis).and_then(|keys| keys.get(&key)) == Some(&KeyUse::OnlyPurgedRows)
    }

    /// `other` has the same keys.
    fn merge(&mut self, other: &Self) {
        for (axis, keys) in &mut self.0 {
            for (key_use, other_use) in keys.values_mut().zip(other.0[axis].values()) {
                *key_use = (*key_use).max(*other_use);
            }
        }
    }

    /// Reads all blocks, or else those that have one of `purged_rows`.
    fn record_container(
        &mut self,
        view: &ContainerView,
        purged_rows: &PurgedRows,
        reads_all_blocks: bool,
    ) -> Result<()> {
        for (block, data) in view.manifest.iter_data_blocks() {
            if !reads_all_blocks && !purged_rows.overlaps_block(view, block)? {
                continue;
            }
            let reader = view.open_data_block(block)?;
            let row_id_base = purged_rows.container.get_first_row_id() + data.row_offset_base as i64;
            for zones in Vec::from_iter(0..reader.get_zone_count()).chunks(ZONES_PER_READ) {
                let read_column = |column| -> Result<Vec<Option<ArrayRef>>> {
                    let chunks =
                        reader.read_chunks(&Vec::from_iter(zones.iter().map(|zone| (*zone, column))))?;
                    chunks
                        .into_iter()
                        .map(|chunk| chunk.map(|chunk| chunk.decode_all()).transpose())
                        .collect()
                };
                let mark_remaining_rows = |(zone, offsets): (&usize, Option<ArrayRef>)| {
                    let offsets = match offsets {
                        Some(offsets) => offsets.as_primitive::<Int64Type>().values().clone(),
                        None => reader.get_zone_rows(*zone).map(|row| row as i64).collect(),
                    };
                    purged_rows.rows.create_live_filter(&offsets, row_id_base)
                };
                let masks =
                    Vec::from_iter(zones.iter().zip(read_column(ColumnId::ROW_ID)?).map(mark_remaining_rows));
                for (axis, keys) in &mut self.0 {
                    for (array, mask) in read_column(axis.column)?.into_iter().zip(&masks) {
                        let row_keys = array.map(|array| compute_keys(*axis, &array)).transpose()?;
                        for (key, is_remaining) in row_keys.iter().flatten().zip(mask.values()) {
                            if let Some(key_use) = keys.get_mut(key) {
                                *key_use = (*key_use).max(if is_remaining {
                                    KeyUse::RemainingRow
                                } else {
                                    KeyUse::OnlyPurgedRows
                                });
                            }
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn list_purged_columns(&self) -> Vec<ColumnId> {
        let axes = self.0.iter().filter(|(_, keys)| keys.values().any(|it| *it == KeyUse::OnlyPurgedRows));
        let mut columns = Vec::from_iter(axes.map(|(axis, _)| axis.column));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Replaces each purged number with the next sampled one. A range that this cannot keep is removed.
    fn replace_predicates(&self, layout: &mut KdTreeLayout, numbers: &BTreeMap<ColumnId, Vec<Value>>) {
        layout.retain_tests(|test| {
            let axis = get_hashed_axis(test.column);
            let numbers = numbers.get(&test.column).map_or(&[][..], Vec::as_slice);
            let was_empty = test.ranges.is_empty();
            test.ranges.retain_mut(|(start, end)| {
                let mut values = Vec::from_iter([start, end].into_iter().filter_map(get_bound_value));
                for value in
                    values.iter_mut().filter(|value| self.is_purged(axis, compute_value_key(axis, value)))
                {
                    let Some(next) = numbers.get(numbers.partition_point(|number| number <= *value)) else {
                        return false;
                    };
                    value.clone_from(next);
                }
                values.is_sorted()
            });
            was_empty || !test.ranges.is_empty()
        });
    }

    fn plan_index_change(
        &self,
        index: &GlobalIndex,
        sample: &TableSample,
        numbers: &BTreeMap<ColumnId, Vec<Value>>,
    ) -> Result<Option<GlobalIndexChange>> {
        let mut moved_points = Vec::new();
        for (position, axis) in index.definition.axes.iter().enumerate() {
            let sampled_keys = sample.get(&axis.column).map(|array| compute_keys(*axis, array));
            let mut sampled_keys = sampled_keys.transpose()?.unwrap_or_default();
            sampled_keys.sort_unstable();
            let moves = move_split_keys(
                &index.list_split_keys(position),
                |key| self.is_purged(*axis, key),
                &sampled_keys,
            );
            moved_points.extend(
                moves.into_iter().map(|(key, new_key)| (SplitPoint { axis: position, key }, new_key)),
            );
        }
        let mut order = index.definition.order.clone();
        order.iter_mut().for_each(|order| self.replace_predicates(order, numbers));
        Ok((!moved_points.is_empty() || order != index.definition.order).then(|| {
            let predicates = order.map(|order| order.predicates).unwrap_or_default();
            GlobalIndexChange::ReplaceConstants { index: index.id, moved_points, predicates }
        }))
    }
}

/// Returns each purged one of `keys` with its replacement, which keeps their order: the nearest of `sampled_keys`, or
/// else a point that depends only on the other keys. Both lists are sorted.
fn move_split_keys(keys: &[i64], is_purged: impl Fn(i64) -> bool, sampled_keys: &[i64]) -> Vec<(i64, i64)> {
    let mut moves = Vec::new();
    let mut lower = i64::MIN;
    for (position, &key) in keys.iter().enumerate() {
        if !is_purged(key) {
            lower = key;
            continue;
        }
        let later_keys = &keys[position + 1..];
        let upper = later_keys.first().copied().unwrap_or(i64::MAX);
        let candidates = sampled_keys[sampled_keys.partition_point(|it| *it <= lower)..]
            .iter()
            .take_while(|it| **it < upper);
        lower = candidates.copied().min_by_key(|it| it.abs_diff(key)).unwrap_or_else(|| {
            let purged_count = later_keys.iter().take_while(|it| is_purged(**it)).count();
            let end = later_keys.get(purged_count).map_or(i128::from(i64::MAX) + 1, |it| (*it).into());
            (i128::from(lower) + (end - i128::from(lower)) / (purged_count as i128 + 2)) as i64
        });
        moves.extend((lower != key).then_some((key, lower)));
    }
    moves
}

/// Returns the sorted values of each column of `sample`, apart from strings. Those could outgrow a layout's size limit.
fn list_numbers(sample: &TableSample) -> Result<BTreeMap<ColumnId, Vec<Value>>> {
    let list_values = |(column, array): (&ColumnId, &ArrayRef)| {
        let values = (0..array.len()).filter_map(|row| get_array_value(array, row).transpose());
        let mut values = values.collect::<Result<Vec<_>>>()?;
        values.retain(|value| !matches!(value, Value::Bytes(_)));
        values.sort_unstable();
        Ok((*column, values))
    };
    sample.iter().map(list_values).collect()
}

impl Client {
    /// It fails with `Conflict` if it must be repeated.
    pub(super) async fn replace_purged_constants(
        &self,
        snapshot: &Arc<TableSnapshot>,
        search: ConstantSearch,
        concurrency: usize,
    ) -> Result<()> {
        let table = snapshot.id;
        let keys = match search {
            ConstantSearch::PurgedBlocks(mut containers) => {
                containers.retain(|rows| rows.count_rows() > 0);
                if containers.is_empty() {
                    return Ok(());
                }
                self.find_purged_keys(snapshot, containers, false, concurrency).await?
            }
            ConstantSearch::AllBlocks(rows) => {
                let entries = snapshot.containers.iter().filter(|it| it.publication.get_next_offset() > 0);
                let containers = Vec::from_iter(
                    entries.map(|it| PurgedRows { container: it.definition.id, rows: rows.clone() }),
                );
                let mut keys = self.find_purged_keys(snapshot, containers, true, concurrency).await?;
                for key_use in keys.0.values_mut().flat_map(BTreeMap::values_mut) {
                    *key_use = (*key_use).max(KeyUse::OnlyPurgedRows);
                }
                keys
            }
        };
        let columns = keys.list_purged_columns();
        let sample = if columns.is_empty() {
            TableSample::default()
        } else {
            self.sample_table(snapshot, &columns).await?
        };
        let numbers = list_numbers(&sample)?;

        let pool = self.get_pool();
        let request = DiscardWorkload { table };
        let nodes = pool.list_nodes().into_iter().filter(|node| !pool.is_removed(node.id));
        join_all(Vec::from_iter(
            nodes.map(|node| tokio::time::timeout(DISCARD_TIMEOUT, pool.call(node.id, &request))),
        ))
        .await;
        // Even an equal layout makes that of a review conflict, if the review has read the discarded queries.
        let mut layout = TableLayout::clone(&snapshot.layout);
        layout.kd_tree.iter_mut().for_each(|kd_tree| keys.replace_predicates(kd_tree, &numbers));
        while layout.check_size().is_err()
            && layout.kd_tree.as_mut().and_then(|it| it.predicates.pop()).is_some()
        {}
        let request = SetTableLayout { table, layout, base_version: snapshot.version };
        self.get_table_handle(table)?.call_leader(&request, self.get_call_deadline()).await?;

        let indexes = &snapshot.global_indexes.indexes;
        let changes =
            indexes.iter().filter_map(|index| keys.plan_index_change(index, &sample, &numbers).transpose());
        let changes = changes.collect::<Result<Vec<_>>>()?;
        if changes.is_empty() {
            return Ok(());
        }
        // A partition can be replaced only while it serves, and a retiring one keeps its cell until then.
        if indexes.iter().flat_map(|index| &index.partitions).any(|partition| !partition.is_readable()) {
            self.activate_global_indexes(table).await?;
            return Err(Error::conflict(
                "the global indexes have changed since their split points were read",
            ));
        }
        self.change_global_indexes(table, snapshot.version, changes).await.map(drop)
    }

    async fn find_purged_keys(
        &self,
        snapshot: &Arc<TableSnapshot>,
        containers: Vec<PurgedRows>,
        reads_all_blocks: bool,
        concurrency: usize,
    ) -> Result<ConstantKeys> {
        let mut all_keys = ConstantKeys::new(snapshot);
        if all_keys.0.is_empty() {
            return Ok(all_keys);
        }
        let reads = Vec::from_iter(containers.into_iter().map(|rows| async move {
            let version = snapshot.containers[rows.container.0 as usize].publication.version;
            let base = self.open_container(snapshot, rows.container, version).await?;
            let mut keys = ConstantKeys::new(snapshot);
            let read_keys =
                move || keys.record_container(&base.get_view(), &rows, reads_all_blocks).map(|()| keys);
            self.run_until_deadline(self.choose_rewrite_threads().run_job(read_keys)).await
        }));
        let mut results = stream::iter(reads).buffer_unordered(concurrency);
        while let Some(keys) = results.try_next().await? {
            all_keys.merge(&keys);
        }
        Ok(all_keys)
    }

    /// Follows the rewrites. It ends the changes of partitions, whose retiring cells can have purged split points, and
    /// computes the bounds of the rows that only primary copies hold.
    pub(super) async fn finish_index_changes(&self, snapshot: &TableSnapshot) -> Result<()> {
        let indexes = &snapshot.global_indexes;
        if snapshot.purge.is_none() {
            return Ok(());
        }
        let plan_change = |index: &GlobalIndex| {
            let (last, _) = index.primary_only_rows.as_ref()?.row_ids.iter_container_ranges().last()?;
            Some(GlobalIndexChange::SetSecondaryCoverage {
                index: index.id,
                first_container: ContainerId(last.0 + 1),
            })
        };
        let changes = Vec::from_iter(indexes.indexes.iter().filter_map(plan_change));
        if !changes.is_empty() {
            self.change_global_indexes(snapshot.id, snapshot.version, changes).await?;
        }
        if indexes.iter_partitions().any(|(_, partition)| !partition.is_readable()) {
            self.activate_global_indexes(snapshot.id).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purged_split_key_moves_to_the_nearest_sampled_key_between_its_neighbors() {
        assert_eq!(move_split_keys(&[10, 20, 30], |key| key == 20, &[9, 10, 14, 23, 30]), [(20, 23)]);
        assert_eq!(move_split_keys(&[10, 20, 40], |key| key == 20, &[10, 40]), [(20, 25)]);
        assert_eq!(move_split_keys(&[10, 11, 12], |key| key == 11, &[]), []);
    }

    #[test]
    fn moved_split_keys_keep_their_order() {
        let keys = [i64::MIN + 1, -5, 0, 1, 2, 9, i64::MAX];
        for purged_set in 0..1 << keys.len() {
            let is_purged = |key| purged_set >> keys.binary_search(&key).unwrap() & 1 == 1;
            for sampled_keys in [&[][..], &[-7, 3, 4, 100]] {
                let moves = BTreeMap::from_iter(move_split_keys(&keys, is_purged, sampled_keys));
                let new_keys = [i64::MIN].into_iter().chain(keys.map(|key| *moves.get(&key).unwrap_or(&key)));
                assert!(new_keys.is_sorted_by(|lower, upper| lower < upper), "{moves:?}");
            }
        }
    }
}
