//! Decides which classes of queries have earned a global index, and how far back an index should cover the table.

use std::collections::BTreeMap;

use restow_types::table::TableSnapshot;
use restow_types::{ContainerId, FanOutClass, GlobalIndex, RowIdSet};

use super::fan_out::MAX_MATCHES;
use super::{CALL_SECONDS, INDEX_SCAN_SECONDS, MATCH_SECONDS_PER_ROW, can_serve_query};
use crate::workload::Query;

/// The CPU time of copying a row into an index and ordering it.
pub(super) const BUILD_SECONDS_PER_ROW: f64 = 200e-9;
/// A build starts with the newest rows, so it pays once it has this many times the rows that a query reads.
const FIRST_SLICES_FACTOR: f64 = 4.0;
/// Savings decay within hours, so a large table's never reach the cost of its index. This much on each node is 2% of
/// a core for as long as the queries last.
const MAX_REQUIRED_SECONDS_PER_NODE: f64 = 100.0;
/// An index covers all of a table with at most this many rows for each node, which it builds in about a minute.
const MAX_UNCONDITIONAL_ROWS_PER_NODE: u64 = 100_000_000;
/// Queries that ask fewer nodes earn an index only if it spreads their rows over this many, with this many on each.
const MIN_FAN_OUT: f64 = 3.5;
const MIN_SPREAD_NODE_COUNT: usize = 5;
const MIN_SPREAD_ROWS_PER_NODE: u64 = 1 << 18;
/// The examples of a class that are tested against the containers' bounds.
const MAX_REPLAYED_COUNT: usize = 64;

/// A class for which an index would have saved more than its cost.
pub struct IndexCandidate {
    /// Its examples are the queries that no index serves.
    pub class: FanOutClass,
    pub saved_seconds: f64,
    reach: Reach,
}

/// The containers whose bounds the examples of a class overlap.
struct Reach {
    first_container: ContainerId,
    mean_row_count: f64,
}

/// Returns whether a table is worth an index even for queries that ask few nodes.
pub fn is_worth_spreading(table: &TableSnapshot, node_count: usize) -> bool {
    node_count >= MIN_SPREAD_NODE_COUNT
        && table.get_row_count() >= node_count as u64 * MIN_SPREAD_ROWS_PER_NODE
}

/// Sums the nodes' records of each class.
pub fn sum_classes<'a>(classes: impl Iterator<Item = &'a FanOutClass>) -> Vec<FanOutClass> {
    let mut totals: BTreeMap<_, FanOutClass> = BTreeMap::new();
    for class in classes {
        let total = totals.entry(&class.tested_columns).or_default();
        total.tested_columns.clone_from(&class.tested_columns);
        total.query_count += class.query_count;
        total.request_count += class.request_count;
        total.cpu_seconds += class.cpu_seconds;
        total.rows_matched += class.rows_matched;
        total.examples.extend_from_slice(&class.examples);
    }
    totals.into_values().filter(|class| class.rows_matched <= class.query_count * MAX_MATCHES).collect()
}

/// Returns `class` with only the examples that `is_selected`, and what an index would have saved those.
fn select_examples(
    class: &FanOutClass,
    recurrence: f64,
    is_selected: impl Fn(&restow_types::QueryShape) -> bool,
) -> (FanOutClass, f64) {
    let mut selected = class.clone();
    selected.examples.retain(|query| is_selected(query));
    let saved_seconds = class.cpu_seconds + class.request_count * CALL_SECONDS
        - class.query_count * (CALL_SECONDS + INDEX_SCAN_SECONDS)
        - class.rows_matched * MATCH_SECONDS_PER_ROW;
    let share = selected.examples.len() as f64 / class.examples.len().max(1) as f64;
    (selected, saved_seconds * recurrence * share)
}

fn measure_reach(class: &FanOutClass, table: &TableSnapshot) -> Reach {
    let examples = class.examples.iter().step_by(class.examples.len().div_ceil(MAX_REPLAYED_COUNT).max(1));
    let queries =
        Vec::from_iter(examples.filter_map(|shape| Query::new(&table.schema, shape.clone(), 1.0, 0.0)));
    let mut reach = Reach { first_container: ContainerId::MAX, mean_row_count: 0.0 };
    for query in &queries {
        let chunks = table.containers.iter_chunks().filter(|chunk| query.may_match(chunk.get_statistics()));
        let entries = chunks.flat_map(|chunk| chunk.get_entries());
        for entry in entries.filter(|entry| query.may_match(&entry.publication.statistics)) {
            reach.first_container = reach.first_container.min(entry.definition.id);
            reach.mean_row_count += entry.publication.statistics.row_count as f64 / queries.len() as f64;
        }
    }
    reach
}

/// Returns the savings that justify indexing `row_count` rows.
fn compute_required_seconds(row_count: f64, node_count: usize) -> f64 {
    (row_count * BUILD_SECONDS_PER_ROW).min(node_count as f64 * MAX_REQUIRED_SECONDS_PER_NODE)
}

/// Returns the best first. `recurrence` multiplies the recorded queries.
pub fn list_candidates(
    classes: &[FanOutClass],
    table: &TableSnapshot,
    node_count: usize,
    recurrence: f64,
) -> Vec<IndexCandidate> {
    let row_count = table.get_row_count() as f64;
    let indexes = &table.global_indexes.indexes;
    let create_candidate = |class: &FanOutClass| {
        let (class, saved_seconds) = select_examples(class, recurrence, |query| {
            !indexes.iter().any(|index| can_serve_query(&index.definition, query))
        });
        let is_wide = class.request_count >= MIN_FAN_OUT * class.query_count;
        if saved_seconds <= 0.0 || !(is_wide || is_worth_spreading(table, node_count)) {
            return None;
        }
        let reach = measure_reach(&class, table);
        let first_row_count = row_count.min(FIRST_SLICES_FACTOR * reach.mean_row_count);
        (first_row_count > 0.0 && saved_seconds > compute_required_seconds(first_row_count, node_count))
            .then_some(IndexCandidate { class, saved_seconds, reach })
    };
    let mut candidates = Vec::from_iter(classes.iter().filter_map(create_candidate));
    candidates.sort_by(|left, right| right.saved_seconds.total_cmp(&left.saved_seconds));
    candidates
}

/// Returns the oldest container from which on the table has at most `row_count` rows.
pub fn find_first_container(table: &TableSnapshot, row_count: f64) -> ContainerId {
    let mut total = 0;
    let first_excess = table.containers.iter().rev().find(|entry| {
        total += entry.publication.statistics.row_count;
        total as f64 > row_count
    });
    first_excess.map_or(ContainerId(0), |entry| ContainerId(entry.definition.id.0 + 1))
}

/// Returns the rows of the containers that `excluded_row_ids` leave.
pub fn count_covered_rows(table: &TableSnapshot, excluded_row_ids: &RowIdSet) -> u64 {
    let entries = table.containers.iter();
    let covered =
        entries.filter(|it| !excluded_row_ids.contains_row(it.definition.id.get_first_row_id() as u64));
    covered.map(|entry| entry.publication.statistics.row_count).sum()
}

impl IndexCandidate {
    /// Returns the oldest container that its index should cover, or `None` if no useful part of the index fits.
    ///
    /// `max_share` is the space for its first copy, and `duplicated_share` that if it is to have a second, both relative to one
    /// copy of the whole table's index.
    pub fn choose_first_container(
        &self,
        table: &TableSnapshot,
        node_count: usize,
        max_share: f64,
        duplicated_share: f64,
    ) -> Option<ContainerId> {
        let row_count = table.get_row_count();
        // Each of its queries would still read the containers that it leaves out.
        let needs_all_rows = 2.0 * self.reach.mean_row_count > row_count as f64;
        let is_small = row_count <= node_count as u64 * MAX_UNCONDITIONAL_ROWS_PER_NODE;
        if needs_all_rows || (is_small && max_share >= 1.0) {
            return (max_share >= 1.0).then_some(ContainerId(0));
        }
        let fitting_row_count = duplicated_share * row_count as f64;
        (fitting_row_count >= 2.0 * self.reach.mean_row_count)
            .then(|| find_first_container(table, fitting_row_count).max(self.reach.first_container))
    }
}

/// Returns the container from which on `index` should cover the table, if queries of older ones have paid for that.
/// It grows to at most `max_row_count` rows, and at most doubles.
pub fn choose_extension(
    classes: &[FanOutClass],
    table: &TableSnapshot,
    index: &GlobalIndex,
    node_count: usize,
    recurrence: f64,
    max_row_count: f64,
) -> Option<ContainerId> {
    let covered_count = count_covered_rows(table, &index.excluded_row_ids) as f64;
    let min_container = find_first_container(table, max_row_count.min(2.0 * covered_count));
    let find_extension = |class: &FanOutClass| {
        let (class, saved_seconds) =
            select_examples(class, recurrence, |query| can_serve_query(&index.definition, query));
        let first_container = measure_reach(&class, table).first_container.max(min_container);
        let added = table.containers.iter().filter(|entry| {
            let id = entry.definition.id;
            id >= first_container && index.excluded_row_ids.contains_row(id.get_first_row_id() as u64)
        });
        let added_count: u64 = added.map(|entry| entry.publication.statistics.row_count).sum();
        (added_count > 0 && saved_seconds > compute_required_seconds(added_count as f64, node_count))
            .then_some(first_container)
    };
    classes.iter().filter_map(find_extension).min()
}
