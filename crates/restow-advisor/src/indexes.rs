//! Prices lookups, and chooses the indexes of some blocks within a space budget.

use restow_format::{get_index_key, normalize_index_definition};
use restow_types::{ColumnId, IndexDefinition, Result};

use crate::candidate::{SelectedQuery, Selection};
use crate::cost::{BLOCK_NS, PROBE_NS, Work, estimate_index_cost};
use crate::workload::Query;

pub(crate) const INDEX_ZONE_ROWS: f64 = 1024.0;
/// What an entry stores beyond the table's columns, apart from the row offset: its source block and zone.
const SOURCE_BYTES: f64 = 1.0;
/// An entry's share of the key column and the Bloom filter, if every key differs.
const UNIQUE_KEY_EXTRA_BYTES: f64 = 4.0;
/// Sorting by the key is not expected to shrink the other columns by more than this factor.
const MAX_COMPRESSION_GAIN: f64 = 4.0;
const MAX_CHOSEN_INDEX_COUNT: usize = 3;

fn get_key(definition: &IndexDefinition) -> Option<ColumnId> {
    get_index_key(definition).map(|(_, key)| key)
}

/// Prices a lookup that finds `key_rows` through one index block, over data zones of `zone_rows`.
pub(crate) fn estimate_lookup(
    definition: &IndexDefinition,
    query: &Query,
    key_rows: f64,
    matched_rows: f64,
    zone_rows: f64,
) -> Work {
    // A Bloom filter answers for absent keys, but not for empty ranges.
    let is_equality = get_key(definition).is_some_and(|key| query.is_equality_on(key));
    let search_chance = if is_equality { key_rows.min(1.0) } else { 1.0 };
    let index_zone_count = search_chance + key_rows / INDEX_ZONE_ROWS;
    let read_index = |column_count| {
        Work::from_nanoseconds(PROBE_NS + search_chance * BLOCK_NS)
            + Work::for_zones(index_zone_count, index_zone_count * INDEX_ZONE_ROWS, 0.0, (column_count, 0))
    };
    match definition {
        IndexDefinition::Covering { key, included }
            if query.shape.columns.iter().all(|column| column == key || included.contains(column)) =>
        {
            read_index(query.shape.columns.len())
        }
        // Each of the key's rows may be in a zone of its own. A layout that joins them prunes without the index.
        _ => {
            read_index(3)
                + Work::for_zones(key_rows, key_rows * zone_rows, matched_rows, query.count_columns())
        }
    }
}

/// An index that some selected blocks have, or could have.
#[derive(Clone)]
pub(crate) struct IndexOption {
    pub definition: IndexDefinition,
    /// Over all the selected rows.
    pub byte_count: f64,
    /// The share of the selected rows that have it now.
    pub covered_share: f64,
}

impl IndexOption {
    pub fn get_key(&self) -> Option<ColumnId> {
        get_key(&self.definition)
    }

    /// A rewrite builds the whole index again.
    pub fn estimate_cost(&self, selection: &Selection, is_rewrite: bool) -> f64 {
        let column_count = match &self.definition {
            IndexDefinition::Covering { included, .. } => included.len() + 2,
            _ => 1,
        };
        let share = if is_rewrite { 1.0 } else { 1.0 - self.covered_share };
        share * estimate_index_cost(selection.row_count, column_count, self.byte_count)
    }

    pub fn estimate_lookup(
        &self,
        selection: &Selection,
        query: &SelectedQuery,
        zone_rows: f64,
    ) -> Option<Work> {
        let key_rows = query.key_rows.iter().find(|(key, _)| Some(*key) == self.get_key())?.1;
        let lookup = estimate_lookup(&self.definition, query.query, key_rows, query.matched_rows, zone_rows);
        Some(lookup + Work::from_nanoseconds(PROBE_NS * (selection.get_index_block_count() - 1.0)))
    }
}

/// Lists the existing indexes, and for each key that queries look up a secondary and up to two covering ones.
pub(crate) fn list_index_options(selection: &Selection) -> Result<Vec<IndexOption>> {
    let mut options = selection.existing_indexes.clone();
    for key in selection.list_keys() {
        let lookups =
            || selection.queries.iter().filter(|query| query.key_rows.iter().any(|(id, _)| *id == key));
        let all_columns = lookups().flat_map(|query| query.query.shape.columns.clone()).collect();
        let heaviest = lookups().max_by(|left, right| left.query.weight.total_cmp(&right.query.weight));
        let column_lists =
            [all_columns].into_iter().chain(heaviest.map(|query| query.query.shape.columns.clone()));
        let covering = column_lists.map(|included| IndexDefinition::Covering { key, included });
        for definition in covering.chain([IndexDefinition::Secondary { key }]) {
            let definition = normalize_index_definition(&definition);
            if options.iter().all(|option| option.definition != definition) {
                let byte_count = selection.row_count * estimate_entry_bytes(selection, key, &definition)?;
                options.push(IndexOption { definition, byte_count, covered_share: 0.0 });
            }
        }
    }
    Ok(options)
}

fn get_value_bytes(selection: &Selection, column: ColumnId) -> f64 {
    selection.value_bytes.get(&column).copied().unwrap_or_default()
}

/// Returns the bytes per row of a secondary index on `key`.
pub(crate) fn estimate_secondary_bytes(selection: &Selection, key: ColumnId) -> f64 {
    (get_value_bytes(selection, key) + UNIQUE_KEY_EXTRA_BYTES) * selection.estimate_distinct_share(key)
        + SOURCE_BYTES
}

/// Starts from the sizes of the table's columns, and measures only if the budget depends on the difference.
fn estimate_entry_bytes(selection: &Selection, key: ColumnId, definition: &IndexDefinition) -> Result<f64> {
    let secondary_bytes = estimate_secondary_bytes(selection, key);
    let IndexDefinition::Covering { included, .. } = definition else { return Ok(secondary_bytes) };
    let included_bytes: f64 = included.iter().map(|column| get_value_bytes(selection, *column)).sum();
    let entry_bytes = secondary_bytes + included_bytes + selection.row_count.log2() / 8.0;
    let budget_share = entry_bytes * selection.row_count / selection.index_budget_bytes;
    if !(1.0..MAX_COMPRESSION_GAIN).contains(&budget_share) {
        return Ok(entry_bytes);
    }
    Ok(selection.measure_entry_bytes(key, definition)?.map_or(entry_bytes, |bytes| bytes + SOURCE_BYTES))
}

/// The indexes chosen for one order of the rows.
pub(crate) struct IndexChoice {
    pub indexes: Vec<IndexOption>,
    /// For each selected query, its cheapest access path.
    pub work: Vec<Work>,
}

/// Adds indexes greedily while `scan_weight` times the saving exceeds the cost, at most one for each key.
pub(crate) fn choose_indexes(
    selection: &Selection,
    options: &[IndexOption],
    (scans, zone_rows): (Vec<Work>, f64),
    is_rewrite: bool,
    scan_weight: f64,
) -> IndexChoice {
    let mut choice = IndexChoice { indexes: Vec::new(), work: scans };
    while choice.indexes.len() < MAX_CHOSEN_INDEX_COUNT {
        let evaluate_option = |option: &IndexOption| {
            let work: Vec<_> = (selection.queries.iter().zip(&choice.work))
                .map(|(query, work)| {
                    option
                        .estimate_lookup(selection, query, zone_rows)
                        .map_or(*work, |it| work.choose_cheaper(it))
                })
                .collect();
            let saving = selection.sum_work(&choice.work).nanoseconds - selection.sum_work(&work).nanoseconds;
            (saving * scan_weight - option.estimate_cost(selection, is_rewrite), option.clone(), work)
        };
        let candidates = options.iter().filter(|option| choice.can_add(selection, option));
        match candidates.map(evaluate_option).max_by(|left, right| left.0.total_cmp(&right.0)) {
            Some((benefit, option, work)) if benefit > 0.0 => {
                choice.indexes.push(option);
                choice.work = work;
            }
            _ => break,
        }
    }
    choice
}

impl IndexChoice {
    pub fn can_add(&self, selection: &Selection, option: &IndexOption) -> bool {
        let used_bytes: f64 = self.indexes.iter().map(|index| index.byte_count).sum();
        self.indexes.iter().all(|index| index.get_key() != option.get_key())
            && used_bytes + option.byte_count <= selection.index_budget_bytes
    }
}
