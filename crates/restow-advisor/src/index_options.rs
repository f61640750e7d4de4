//! Lists the indexes that some blocks could have, with their sizes and what each query would read through them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use restow_format::{get_index_key, normalize_index_definition};
use restow_rewrite::IndexStyle;
use restow_types::{ColumnId, IndexDefinition, KdTreeLayout, TableSchema};

use crate::cost::{BLOCK_NS, PROBE_NS, SOURCE_CHUNK_NS, Work, count_distinct_draws, estimate_write_cost};
use crate::order_profile::{KeySpread, KeySpreads, OrderProfile, POSITION_BYTES};
use crate::orders::{BLOCK_ROWS, Order, SMALL_ZONE_ROWS};
use crate::replay::{ExistingIndex, Matches, Overlap};
use crate::workload::Query;

/// A copy in an order for more groups of queries than this would have most columns, and serve none well.
const MAX_COPY_GROUP_COUNT: usize = 2;
/// A covering index is tried for this many of its queries' lists of columns, alone and together.
const MAX_COLUMN_LIST_COUNT: usize = 4;
/// The deltas of `n` sorted 32-bit hashes take this many bits, less the logarithm of `n`. The longest sets the width.
const SORTED_HASH_BITS: f64 = 36.0;

/// Returns whether `definition` stores every column that `query` reads.
pub(crate) fn is_covered(definition: &IndexDefinition, query: &Query) -> bool {
    let IndexDefinition::Covering { key, included } = definition else { return false };
    query.shape.columns.iter().all(|column| column == key || included.contains(column))
}

/// Prices reading the data zones in which an index has found `key_rows`. `scan` is what the bounds of the data
/// leave to the query, among `total`.
pub(crate) fn estimate_source_reads(
    query: &Query,
    (key_rows, spread): (f64, KeySpread),
    matched_rows: f64,
    (scan, total): (Overlap, Overlap),
) -> Work {
    let found_rows = (key_rows * scan.zone_count / total.zone_count.max(1.0)).max(matched_rows);
    let zone_count =
        count_distinct_draws((found_rows * spread.zones_per_row).max(found_rows.min(1.0)), scan.zone_count);
    let block_count = count_distinct_draws(zone_count, scan.block_count);
    let row_count = zone_count * total.row_count / total.zone_count.max(1.0);
    let value_ns = SOURCE_CHUNK_NS * zone_count * query.shape.columns.len() as f64;
    let row_reads = Work { nanoseconds: BLOCK_NS * block_count + value_ns, rows_scanned: found_rows };
    row_reads.choose_cheaper(Overlap { block_count, zone_count, row_count }.price_scan(query, matched_rows))
}

/// How one query would use an index.
#[derive(Clone, Copy)]
enum IndexUse {
    /// The whole cost.
    Answer(Work),
    /// The cost of reading the entries, after which the query reads data zones.
    Search(Work),
}

#[derive(Clone)]
pub(crate) struct IndexOption {
    pub definition: IndexDefinition,
    pub style: Arc<IndexStyle>,
    /// Over all the rows. See [`Self::to_sized`] for a new secondary index.
    pub byte_count: f64,
    /// The share of the rows for which it must be written.
    pub missing_share: f64,
    /// One for each query. Like `style`, the copies of an option for each order of the data share it.
    uses: Arc<[Option<IndexUse>]>,
}

impl IndexOption {
    /// The rows that lack the index, of `row_count`, are expected to cost as much each as those that have it.
    pub fn from_existing(definition: &IndexDefinition, index: &ExistingIndex, row_count: f64) -> Self {
        let scale = (row_count / index.covered_rows).max(1.0);
        Self {
            definition: definition.clone(),
            style: Arc::default(),
            byte_count: index.byte_count * scale,
            missing_share: 1.0 - 1.0 / scale,
            uses: index.work.iter().map(|work| work.map(|work| IndexUse::Answer(work * scale))).collect(),
        }
    }

    /// Returns the option of building this index only for the rows that `existing` does not cover.
    pub fn to_completion(&self, existing: &Self) -> Self {
        let add_existing = |(new, existing_use): (&Option<IndexUse>, &Option<IndexUse>)| {
            let Some(IndexUse::Answer(work)) = existing_use else { return None };
            let work = *work * (1.0 - existing.missing_share);
            new.map(|new| match new {
                IndexUse::Answer(new) => IndexUse::Answer(new + work),
                IndexUse::Search(new) => IndexUse::Search(new + work),
            })
        };
        let uses = self.uses.iter().zip(&*existing.uses).map(add_existing).collect();
        Self { missing_share: existing.missing_share, uses, ..self.clone() }
    }

    /// Adds the sources to the size of a new secondary index on `row_count` rows, since they depend on the order of
    /// the data.
    pub fn to_sized(&self, spreads: &KeySpreads, row_count: f64) -> Self {
        let key = self.definition.get_secondary_key();
        let source_bytes = key.map_or(0.0, |key| spreads.get_spread(key).get_source_bytes());
        Self { byte_count: self.byte_count + source_bytes * row_count, ..self.clone() }
    }

    pub fn covers_most_rows(&self) -> bool {
        self.missing_share < 0.5
    }

    pub fn get_key(&self) -> Option<ColumnId> {
        get_index_key(&self.definition).map(|(_, key)| key)
    }

    pub fn estimate_write_cost(&self, row_count: f64) -> f64 {
        let column_count = match &self.definition {
            IndexDefinition::Covering { included, .. } => included.len() + 4,
            _ => 3,
        };
        self.missing_share * estimate_write_cost(row_count, column_count, self.byte_count)
    }

    /// Prices the query at `position`. `data` is what it would scan in the data blocks, and their size.
    pub fn price_query(
        &self,
        position: usize,
        query: &Query,
        matches: &Matches,
        data: (Overlap, Overlap),
        spreads: &KeySpreads,
    ) -> Option<Work> {
        Some(match self.uses[position]? {
            IndexUse::Answer(work) => work,
            IndexUse::Search(work) => {
                let key = self.get_key()?;
                let key_rows = (matches.count_key_rows(key), spreads.get_spread(key));
                work + estimate_source_reads(query, key_rows, matches.row_count, data)
            }
        })
    }
}

pub(crate) struct IndexPlanner<'a> {
    pub schema: &'a TableSchema,
    pub queries: &'a [Query],
    pub matches: &'a [Matches],
    pub row_count: f64,
}

impl IndexPlanner<'_> {
    /// Returns the covering indexes in `order`, and for an order of one group the secondary indexes on its key.
    pub fn list_options(&self, order: &Order, profile: &OrderProfile) -> Vec<IndexOption> {
        if order.keys.len() > MAX_COPY_GROUP_COUNT {
            return Vec::new();
        }
        let key = order.keys[0];
        let mut options = Vec::new();
        for columns in self.list_column_lists(order) {
            let kd_tree_columns: Vec<_> =
                order.kd_tree.columns.iter().copied().filter(|id| columns.contains(id)).collect();
            let entry_bytes = profile.sum_covering_bytes(columns.iter());
            let definition = normalize_index_definition(&IndexDefinition::Covering {
                key,
                included: Vec::from_iter(columns),
            });
            let kd_tree = (kd_tree_columns != [key])
                .then(|| KdTreeLayout { columns: kd_tree_columns, ..order.kd_tree.clone() });
            options.push(self.create_option(order, definition, kd_tree, entry_bytes));
        }
        if order.keys.len() == 1 {
            let key_bytes = profile.column_bytes[&key];
            options.push(self.create_option(order, IndexDefinition::Secondary { key }, None, key_bytes));
            let has_bytes = self.schema.get_column(key).is_some_and(|column| column.column_type.has_bytes());
            let hash_bytes = (SORTED_HASH_BITS - self.row_count.log2()) / 8.0;
            if has_bytes && hash_bytes < key_bytes {
                options.push(self.create_option(order, IndexDefinition::Hash { key }, None, hash_bytes));
            }
        }
        options
    }

    /// Returns the heaviest lists of columns that the order's queries read, and unions of them. Each has the keys.
    fn list_column_lists(&self, order: &Order) -> BTreeSet<BTreeSet<ColumnId>> {
        let mut weights: BTreeMap<&[ColumnId], f64> = BTreeMap::new();
        for query in order.query_positions.iter().map(|position| &self.queries[*position]) {
            *weights.entry(&query.shape.columns).or_default() += query.weight;
        }
        let mut lists = Vec::from_iter(weights);
        lists.sort_by(|left, right| right.1.total_cmp(&left.1));
        let join_lists = |subset: usize| {
            // The last bit stands for all the lighter lists too.
            let lists = lists
                .iter()
                .enumerate()
                .filter(|(index, _)| subset >> index.min(&MAX_COLUMN_LIST_COUNT) & 1 == 1);
            lists.flat_map(|(_, (columns, _))| *columns).chain(&order.keys).copied().collect()
        };
        (1..1 << lists.len().min(MAX_COLUMN_LIST_COUNT + 1)).map(join_lists).collect()
    }

    fn create_option(
        &self,
        order: &Order,
        definition: IndexDefinition,
        kd_tree: Option<KdTreeLayout>,
        entry_bytes: f64,
    ) -> IndexOption {
        let key = order.keys[0];
        let has_parts = self.row_count > 1.5 * BLOCK_ROWS;
        let is_sorted = kd_tree.is_none() && !matches!(definition, IndexDefinition::Hash { .. });
        let find_use = |(position, (query, matches)): (usize, (&Query, &Matches))| {
            let key_set = query.find_set(key);
            // A Bloom filter answers for absent keys, but not for empty ranges.
            let search_share =
                if query.is_equality_on(key) { matches.count_key_rows(key).min(1.0) } else { 1.0 };
            let probe = Work::from_nanoseconds(PROBE_NS);
            if is_covered(&definition, query) && (key_set.is_some() || (has_parts && !query.sets.is_empty()))
            {
                let overlap = order.predict_overlap(position, matches, self.row_count, SMALL_ZONE_ROWS);
                return Some(IndexUse::Answer(
                    probe + overlap.price_scan(query, matches.row_count) * search_share,
                ));
            }
            let key_set =
                key_set.filter(|_| order.keys.len() == 1 && (is_sorted || query.is_equality_on(key)))?;
            let range_count = key_set.get_ranges().len() as f64 * query.get_range_factor();
            let zone_count = count_distinct_draws(range_count, self.row_count / SMALL_ZONE_ROWS as f64)
                + matches.count_key_rows(key) / SMALL_ZONE_ROWS as f64;
            let block_count = count_distinct_draws(range_count, (self.row_count / BLOCK_ROWS).max(1.0));
            let search = Work::from_nanoseconds(BLOCK_NS * block_count)
                + Work::for_entries(query, zone_count, zone_count * SMALL_ZONE_ROWS as f64);
            Some(IndexUse::Search(probe + search * search_share))
        };
        let uses: Arc<[_]> = self.queries.iter().zip(self.matches).enumerate().map(find_use).collect();
        // Only a query that the index does not cover follows an entry to its row.
        let omits_positions = !uses.iter().any(|it| matches!(it, Some(IndexUse::Search(_))));
        let is_secondary = definition.get_secondary_key().is_some();
        let byte_count = (entry_bytes + if omits_positions || is_secondary { 0.0 } else { POSITION_BYTES })
            * self.row_count;
        IndexOption {
            definition,
            style: Arc::new(IndexStyle { kd_tree, omits_positions }),
            byte_count,
            missing_share: 1.0,
            uses,
        }
    }
}
