//! Keeps the table's learned layout, which appenders and leaders give to new rows.

use std::collections::BTreeSet;

use restow_advisor::{INDEX_BUDGET_MARGIN, Recommendation};
use restow_format::get_index_key;
use restow_protocol::messages::workload::SetTableLayout;
use restow_rewrite::LayoutChange;
use restow_types::{ColumnId, ErrorKind, IndexDefinition, KdTreeLayout, RangeTest, Result, TableLayout};

use crate::{Client, ContainerSnapshot, TableSnapshot};

/// A change of fewer rows than this, or than half its container, says too little to replace a layout.
const MIN_REPRESENTATIVE_ROWS: u64 = 1 << 17;
/// Every client receives each new layout, so a k-d tree on the same columns replaces it only after this many commits.
const MIN_LAYOUT_VERSION_COUNT: u64 = 1000;

impl Client {
    /// Adopts a committed change if it is the first, or if it concerns the newest rows of a write stream.
    pub(super) async fn learn_layout(
        &self,
        base: &ContainerSnapshot,
        recommendation: &Recommendation,
        max_index_share: f64,
    ) -> Result<()> {
        let snapshot = self.refresh_table_snapshot(base.table.id).await?;
        // A global index that was created during the change may serve its queries.
        if snapshot.global_indexes.indexes.len() > base.table.global_indexes.indexes.len() {
            return Ok(());
        }
        let change = &adapt_to_new_rows(recommendation.change.clone(), &snapshot.layout);
        let later_entries = snapshot.containers.iter().filter(|entry| entry.definition.id > base.id);
        let stream = snapshot.get_container(base.id).map(|entry| entry.stream);
        let shares_stream =
            |other| stream.is_some_and(|stream| snapshot.options.do_streams_overlap(stream, other));
        let is_newest = later_entries.filter(|entry| shares_stream(entry.stream)).count() <= 1
            && !recommendation.precedes_recent_rows;
        let is_representative =
            recommendation.row_count >= MIN_REPRESENTATIVE_ROWS.min(base.manifest.row_count / 2);
        let replaces = is_newest && is_representative;

        let mut layout = TableLayout::clone(&snapshot.layout);
        layout.indexes.retain(|definition| !is_newest || !change.dropped_indexes.contains(definition));
        let is_old = snapshot.version.0 >= snapshot.layout_version.0 + MIN_LAYOUT_VERSION_COUNT;
        if let Some(kd_tree) = change.kd_tree.as_ref()
            && (layout.kd_tree.as_ref()).is_none_or(|old| {
                replaces && (is_old || !old.has_same_columns(kd_tree) || old.zone_rows != kd_tree.zone_rows)
            })
        {
            layout.kd_tree = Some(kd_tree.clone());
        }
        if replaces || layout.indexes.is_empty() {
            // Rows that have seen few queries so far may repay only the secondary index on a key.
            let keep_covering = |definition: &IndexDefinition| {
                let is_superior = |other: &&IndexDefinition| matches!(other, IndexDefinition::Covering { key, .. } if definition.get_secondary_key() == Some(*key));
                layout.indexes.iter().find(is_superior).unwrap_or(definition).clone()
            };
            layout.indexes = change.indexes.iter().map(keep_covering).collect();
        }
        for definition in &change.indexes {
            let IndexDefinition::Covering { key, .. } = *definition else { continue };
            let inferior = layout.indexes.iter_mut().filter(|other| other.get_secondary_key() == Some(key));
            inferior.for_each(|other| other.clone_from(definition));
        }
        layout.max_index_percent = (100.0 * INDEX_BUDGET_MARGIN * max_index_share) as u32;
        self.update_layout(&snapshot, layout).await
    }

    /// Keeps leaders from adding an index again that is dropped by hand.
    pub(crate) async fn discard_index(
        &self,
        snapshot: &TableSnapshot,
        definition: &IndexDefinition,
    ) -> Result<()> {
        let mut layout = TableLayout::clone(&snapshot.layout);
        layout
            .indexes
            .retain(|other| !other.is_dropped_with(&restow_format::normalize_index_definition(definition)));
        self.update_layout(snapshot, layout).await
    }

    /// Makes new rows of `table` stay in arrival order and without indexes, until a layout is learned again.
    pub async fn discard_layout(&self, table: &str) -> Result<()> {
        self.update_layout(&*self.get_table_snapshot(table).await?, TableLayout::default()).await
    }

    async fn update_layout(&self, snapshot: &TableSnapshot, mut layout: TableLayout) -> Result<()> {
        if (&layout.kd_tree, &layout.indexes) == (&snapshot.layout.kd_tree, &snapshot.layout.indexes) {
            return Ok(());
        }
        // Organizers take over the rows before `first_row`, so it stays while leaders can go on with their work.
        let is_maintained = snapshot.layout.kd_tree.is_some()
            && (!snapshot.layout.indexes.is_empty() || layout.indexes.is_empty());
        let open_entry = snapshot.containers.iter().find(|entry| !entry.publication.is_sealed);
        if let Some(entry) = open_entry.filter(|_| !is_maintained) {
            layout.first_row = (entry.definition.id, entry.publication.statistics.row_count);
        }
        self.set_table_layout(snapshot, layout).await
    }

    /// Replaces the layout, including one that is newer than `snapshot`.
    pub(crate) async fn set_table_layout(&self, snapshot: &TableSnapshot, layout: TableLayout) -> Result<()> {
        let handle = self.get_table_handle(snapshot.id)?;
        let deadline = self.get_call_deadline();
        let mut request = SetTableLayout { table: snapshot.id, layout, base_version: snapshot.version };
        loop {
            match handle.call_leader(&request, deadline).await {
                Err(error) if error.kind == ErrorKind::Conflict => {
                    request.base_version = handle.read_snapshot(deadline).await?.version;
                }
                result => return result.map(drop),
            }
        }
    }
}

/// Returns the form of `change` that leaders can give to new rows. `layout` is what those get now.
///
/// A leader sorts each index by its key, and gives small blocks only secondary ones, so only the order of the data
/// serves a box there. An order for lookups is therefore exchanged with that of an index for boxes.
fn adapt_to_new_rows(mut change: LayoutChange, layout: &TableLayout) -> LayoutChange {
    let styles = std::mem::take(&mut change.index_styles);
    let get_cuts = |definition: &IndexDefinition| styles.get(definition)?.kd_tree.as_ref();
    let box_cuts = change.indexes.iter().filter_map(get_cuts).find(|cuts| list_lookup_keys(cuts).is_none());
    if let Some((keys, cuts)) = change.kd_tree.as_ref().and_then(list_lookup_keys).zip(box_cuts) {
        change.kd_tree = Some(cuts.clone());
        change.dropped_indexes.retain(|it| get_index_key(it).is_none_or(|(_, key)| !keys.contains(&key)));
        change.indexes.extend(keys.into_iter().map(|key| IndexDefinition::Secondary { key }));
    }
    // Such an index only unites blocks that were ordered one by one.
    let order = change.kd_tree.as_ref().or(layout.kd_tree.as_ref());
    change
        .indexes
        .retain(|it| get_cuts(it).zip(order).is_none_or(|(cuts, order)| !cuts.has_same_columns(order)));
    change
}

/// Returns `None` unless each predicate that `kd_tree` was made for has an equality, so that an index can serve it.
fn list_lookup_keys(kd_tree: &KdTreeLayout) -> Option<BTreeSet<ColumnId>> {
    let find_key = |tests: &[RangeTest]| {
        tests
            .iter()
            .find(|test| test.is_equality() && kd_tree.columns.contains(&test.column))
            .map(|it| it.column)
    };
    kd_tree.predicates.iter().map(|predicate| find_key(&predicate.tests)).collect()
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::Included;

    use restow_rewrite::IndexStyle;
    use restow_types::{Value, WeightedPredicate};

    use super::*;

    const KEY: ColumnId = ColumnId(1);
    const X: ColumnId = ColumnId(2);
    const Y: ColumnId = ColumnId(3);

    fn create_kd_tree(widths: &[(ColumnId, i64)]) -> KdTreeLayout {
        let create_test = |&(column, width): &(ColumnId, i64)| RangeTest {
            column,
            ranges: vec![(Included(Value::Int(0)), Included(Value::Int(width)))],
        };
        KdTreeLayout {
            columns: widths.iter().map(|(column, _)| *column).collect(),
            zone_rows: 1024,
            predicates: vec![WeightedPredicate {
                weight: 1,
                tests: widths.iter().map(create_test).collect(),
            }],
        }
    }

    fn create_change(kd_tree: Option<KdTreeLayout>, index_cuts: &KdTreeLayout) -> LayoutChange {
        let index = IndexDefinition::Covering { key: index_cuts.columns[0], included: vec![Y] };
        let style = IndexStyle { kd_tree: Some(index_cuts.clone()), ..IndexStyle::default() };
        LayoutChange {
            kd_tree,
            indexes: vec![index.clone()],
            index_styles: [(index, style)].into(),
            ..LayoutChange::default()
        }
    }

    #[test]
    fn new_rows_are_ordered_for_boxes_and_indexed_for_lookups() {
        let box_cuts = create_kd_tree(&[(X, 5), (Y, 5)]);
        let mut change = create_change(Some(create_kd_tree(&[(KEY, 0)])), &box_cuts);
        change.dropped_indexes.push(IndexDefinition::Covering { key: KEY, included: vec![X] });
        let adapted = adapt_to_new_rows(change, &TableLayout::default());
        assert_eq!(adapted.kd_tree, Some(box_cuts));
        assert_eq!(adapted.indexes, [IndexDefinition::Secondary { key: KEY }]);
        assert_eq!(adapted.dropped_indexes, []);
    }

    #[test]
    fn new_rows_get_no_index_in_their_own_order() {
        let box_cuts = create_kd_tree(&[(X, 5), (Y, 5)]);
        let change = create_change(None, &box_cuts);
        let layout = TableLayout { kd_tree: Some(box_cuts), ..TableLayout::default() };
        assert_eq!(adapt_to_new_rows(change, &layout).indexes, []);
    }

    #[test]
    fn an_index_for_a_key_with_a_range_is_kept() {
        let change = create_change(Some(create_kd_tree(&[(X, 0)])), &create_kd_tree(&[(KEY, 0), (Y, 5)]));
        let adapted = adapt_to_new_rows(change.clone(), &TableLayout::default());
        assert_eq!((adapted.kd_tree, adapted.indexes), (change.kd_tree, change.indexes));
    }
}
