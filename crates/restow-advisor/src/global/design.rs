//! Designs a global index for a class of queries, from a sample of the table's rows.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use arrow::array::ArrayRef;
use rand::Rng;
use restow_format::get_array_value;
use restow_partition::{compute_keys, compute_region, compute_value_key};
use restow_types::table::{GlobalIndexChange, PartitionTreeNode};
use restow_types::{
    ColumnId, FanOutClass, GlobalIndexDefinition, GlobalIndexes, KdTreeLayout, KeyAxis, KeyCell, KeyRegion,
    MAX_KD_TREE_COLUMNS, NodeId, PartitionSample, QueryShape, RangeTest, Result, SplitPoint, Value,
    WeightedPredicate,
};

use super::arrival::follows_arrival;
use super::tree::{CellTree, choose_median_split, restrict_sample};
use super::{CALL_SECONDS, INDEX_SCAN_SECONDS, MATCH_SECONDS_PER_ROW};

/// Several partitions on each node let copies even out the load. More would make queries cross more cells.
const PARTITIONS_PER_NODE: usize = 3;
/// A first build connects each of its nodes to each source. It uses no more nodes than give a pair this many rows, so
/// that its calls grow with its bytes. A small cluster uses all its nodes.
const MIN_ROWS_PER_NODE_PAIR: u64 = 1 << 13;
const ALWAYS_USED_NODE_COUNT: usize = 16;
pub(super) const MIN_PARTITION_ROWS: u64 = 1 << 12;
/// A column that fewer of the class's queries read is left out.
const MIN_COLUMN_SHARE: f64 = 0.03;
/// An index that does not halve the nodes of a query must leave it at most this many.
const MAX_NARROW_FAN_OUT: f64 = 2.0;
const MAX_ORDER_PREDICATES: usize = 32;
const ORDER_ZONE_ROWS: u32 = 1024;

/// The same rows of some columns, in the order of their `_row_id`s.
pub type TableSample = BTreeMap<ColumnId, ArrayRef>;

pub struct IndexDesign {
    pub definition: GlobalIndexDefinition,
    tree: CellTree,
}

fn find_region(axes: &[KeyAxis], query: &QueryShape) -> Option<KeyRegion> {
    compute_region(axes, |id| query.tests.iter().find(|test| test.column == id).map(|test| &test.ranges[..]))
}

pub fn can_serve_query(definition: &GlobalIndexDefinition, query: &QueryShape) -> bool {
    query.columns.iter().all(|id| definition.columns.contains(id))
        && find_region(&definition.axes, query).is_some()
}

/// Returns the index through which the queries of `class` would ask the fewest nodes, if that at least halves their nodes
/// or their CPU time.
///
/// `sample` has the class's tested columns.
pub fn design_index(
    class: &FanOutClass,
    sample: &TableSample,
    indexes: &GlobalIndexes,
    row_count: u64,
    node_count: usize,
    random: &mut impl Rng,
) -> Result<Option<IndexDesign>> {
    let mut usable_axes = Vec::new();
    for (column, values) in sample {
        let tests =
            class.examples.iter().flat_map(|query| &query.tests).filter(|test| test.column == *column);
        let axis = KeyAxis { column: *column, is_hashed: tests.clone().all(RangeTest::is_equality) };
        if axis.is_hashed || !follows_arrival(&compute_keys(axis, values)?) {
            usable_axes.push(axis);
        }
    }
    usable_axes.truncate(MAX_KD_TREE_COLUMNS);
    let hashed_axes = usable_axes.iter().filter(|axis| axis.is_hashed).map(|axis| vec![*axis]);
    let leaf_count = count_partitions(row_count, node_count);
    let mut best: Option<(f64, Vec<KeyAxis>, CellTree)> = None;
    for axes in hashed_axes.chain([usable_axes.clone()]).filter(|axes| !axes.is_empty()) {
        let queries = Vec::from_iter(class.examples.iter().filter_map(|query| find_region(&axes, query)));
        let tree = CellTree::new(create_key_sample(&axes, sample, queries.clone())?, leaf_count);
        let cost = estimate_node_count(&tree, &queries, node_count);
        let fan_out = class.request_count / class.query_count;
        let seconds = class.query_count * cost * (CALL_SECONDS + INDEX_SCAN_SECONDS)
            + class.rows_matched * MATCH_SECONDS_PER_ROW;
        let is_cheaper = cost <= MAX_NARROW_FAN_OUT
            && 2.0 * seconds <= class.cpu_seconds + class.request_count * CALL_SECONDS;
        if (2.0 * cost <= fan_out || is_cheaper) && best.as_ref().is_none_or(|best| cost < best.0) {
            best = Some((cost, axes, tree));
        }
    }
    let Some((_, axes, tree)) = best else { return Ok(None) };
    let order =
        (!axes.iter().all(|axis| axis.is_hashed)).then(|| create_order(class, sample, random)).transpose()?;
    let mut columns = choose_columns(&class.examples);
    columns.extend(&class.tested_columns);
    // The new index replaces one with the same keys, so it must serve that one's queries too.
    let replaced = indexes.indexes.iter().filter(|index| index.definition.axes == axes);
    columns.extend(replaced.flat_map(|index| &index.definition.columns));
    columns.sort_unstable();
    columns.dedup();
    Ok(Some(IndexDesign { definition: GlobalIndexDefinition { axes, columns, order }, tree }))
}

impl IndexDesign {
    pub fn count_partitions(&self) -> usize {
        self.tree.leaves.len()
    }

    /// Designs an index with the given keys and columns. `sample` has the columns of `axes`.
    pub fn for_definition(
        definition: GlobalIndexDefinition,
        sample: &TableSample,
        row_count: u64,
        node_count: usize,
    ) -> Result<Self> {
        let sample = create_key_sample(&definition.axes, sample, Vec::new())?;
        Ok(Self { definition, tree: CellTree::new(sample, count_partitions(row_count, node_count)) })
    }
}

/// Gives each partition one of `nodes`, and neighbours the same one. Further copies are made from the first.
///
/// An index that needs only some of `nodes` takes the first. They become the last, for the next index.
pub fn place_index(design: IndexDesign, nodes: &mut [NodeId]) -> GlobalIndexChange {
    let leaf_count = design.tree.leaves.len();
    let node_count = leaf_count.div_ceil(PARTITIONS_PER_NODE).max(ALWAYS_USED_NODE_COUNT).min(nodes.len());
    nodes.rotate_left(node_count);
    let mut nodes = nodes[nodes.len() - node_count..].to_vec();
    nodes.sort_unstable();
    let mut leaf_indexes = 0..;
    let tree = design.tree.nodes.into_iter().map(|point| match point {
        Some(point) => PartitionTreeNode::Split(point),
        None => {
            PartitionTreeNode::Leaf(vec![nodes[leaf_indexes.next().unwrap_or(0) * nodes.len() / leaf_count]])
        }
    });
    GlobalIndexChange::Create { definition: design.definition, tree: tree.collect() }
}

/// Puts the nodes with the fewest copies of `indexes` first.
pub fn order_by_copy_count(nodes: &mut [NodeId], indexes: &GlobalIndexes) {
    let mut copy_counts = BTreeMap::from_iter(nodes.iter().map(|node| (*node, 0)));
    for node in indexes.iter_partitions().flat_map(|(_, partition)| &partition.nodes) {
        copy_counts.entry(*node).and_modify(|count| *count += 1);
    }
    // Neighbouring ids often share a host or a rack.
    nodes.sort_by_key(|node| (copy_counts[node], node.0.wrapping_mul(0x9E37_79B9)));
}

pub(super) fn count_partitions(row_count: u64, node_count: usize) -> usize {
    let node_count =
        node_count.min(((row_count / MIN_ROWS_PER_NODE_PAIR).isqrt() as usize).max(ALWAYS_USED_NODE_COUNT));
    (node_count * PARTITIONS_PER_NODE).min((row_count / MIN_PARTITION_ROWS) as usize).max(2)
}

/// Returns a split of `cell` into halves with about equal numbers of the rows of a sample of the whole table.
pub fn choose_table_sample_split(
    axes: &[KeyAxis],
    cell: &KeyCell,
    sample: &TableSample,
) -> Result<Option<SplitPoint>> {
    let sample = create_key_sample(axes, sample, Vec::new())?;
    let sample = (0..axes.len()).fold(sample, |sample, axis| restrict_sample(&sample, cell, axis));
    Ok(choose_median_split(cell, &sample))
}

fn create_key_sample(
    axes: &[KeyAxis],
    sample: &TableSample,
    queries: Vec<KeyRegion>,
) -> Result<PartitionSample> {
    let keys = axes.iter().map(|axis| compute_keys(*axis, &sample[&axis.column])).collect::<Result<_>>()?;
    Ok(PartitionSample { keys, queries })
}

/// Returns the mean number of nodes that a query asks. An oversized cell counts as the nodes that it should fill.
fn estimate_node_count(tree: &CellTree, queries: &[KeyRegion], node_count: usize) -> f64 {
    let rows_per_node =
        tree.leaves.iter().map(|(_, row_count)| row_count).sum::<usize>() as f64 / node_count as f64;
    let estimate_query = |query: &KeyRegion| {
        let leaves = tree.leaves.iter().filter(|(cell, _)| query.overlaps_cell(cell));
        leaves.map(|(_, row_count)| (*row_count as f64 / rows_per_node).sqrt().max(1.0)).sum::<f64>()
    };
    // Without queries this is NaN, which passes no limit.
    queries.iter().map(estimate_query).sum::<f64>() / queries.len() as f64
}

fn choose_columns(queries: &[Arc<QueryShape>]) -> Vec<ColumnId> {
    let mut counts: BTreeMap<ColumnId, usize> = BTreeMap::new();
    queries.iter().flat_map(|query| &query.columns).for_each(|id| *counts.entry(*id).or_default() += 1);
    counts.retain(|_, count| *count as f64 >= MIN_COLUMN_SHARE * queries.len() as f64);
    counts.into_keys().collect()
}

/// Returns `None` for NaN too, which follows all numbers.
fn convert_number(value: &Value) -> Option<f64> {
    match value {
        Value::Int(value) => Some(*value as f64),
        Value::UInt(value) => Some(*value as f64),
        Value::Decimal(value) => Some(*value as f64),
        Value::Float(value) => Some(*value).filter(|value| !value.is_nan()),
        Value::Boolean(_) | Value::Bytes(_) => None,
    }
}

/// Returns the power of two that is nearest to the width of a range of numbers, if it has both ends.
fn measure_window(start: &Bound<Value>, end: &Bound<Value>) -> Option<f64> {
    let (Bound::Included(start) | Bound::Excluded(start), Bound::Included(end) | Bound::Excluded(end)) =
        (start, end)
    else {
        return None;
    };
    Some((convert_number(end)? - convert_number(start)?).log2().round().exp2())
        .filter(|width| width.is_normal())
}

/// Returns an order for queries like those of `class`. Every reader receives it, so each test is replaced by a range
/// between sampled values, at a random position. It is about as wide as a window of numbers, which keeps the shape of
/// a box, and passes about as many rows as any other test.
fn create_order(class: &FanOutClass, sample: &TableSample, random: &mut impl Rng) -> Result<KdTreeLayout> {
    let mut sorted_columns = BTreeMap::new();
    for (column, array) in sample.iter().take(MAX_KD_TREE_COLUMNS) {
        let values = (0..array.len()).filter_map(|row| get_array_value(array, row).transpose());
        let mut values = values.collect::<Result<Vec<_>>>()?;
        values.retain(
            |value| !matches!(value, Value::Bytes(bytes) if bytes.len() > restow_format::MAX_BOUND_BYTES),
        );
        values.sort_unstable();
        sorted_columns.insert(*column, values);
    }
    let mut replace_test = |test: &RangeTest| {
        let values = sorted_columns.get(&test.column).filter(|values| !values.is_empty())?;
        let axis = KeyAxis { column: test.column, is_hashed: false };
        let find_rank = |bound: &Bound<Value>, unbounded_rank| match bound {
            Bound::Included(value) | Bound::Excluded(value) => values
                .partition_point(|other| compute_value_key(axis, other) < compute_value_key(axis, value)),
            Bound::Unbounded => unbounded_rank,
        };
        let (start, end) = test.ranges.first()?;
        let (first, last) = match measure_window(start, end) {
            Some(width) => {
                let get_number = |value: &Value| convert_number(value).unwrap_or(f64::INFINITY);
                let max_start = get_number(values.last()?) - width;
                let first =
                    random.random_range(0..values.partition_point(|it| get_number(it) <= max_start).max(1));
                let max_end = get_number(&values[first]) + width;
                (first, values.partition_point(|it| get_number(it) <= max_end).max(first + 1) - 1)
            }
            None => {
                let width = find_rank(end, values.len()).saturating_sub(find_rank(start, 0));
                let width = (1 << width.max(1).ilog2()).min(values.len() - 1);
                let first = random.random_range(0..values.len() - width);
                (first, first + width)
            }
        };
        let range = (Bound::Included(values[first].clone()), Bound::Included(values[last].clone()));
        Some(RangeTest { column: test.column, ranges: vec![range] })
    };
    let queries = class.examples.iter().step_by(class.examples.len().div_ceil(MAX_ORDER_PREDICATES).max(1));
    let predicates = queries.map(|query| WeightedPredicate {
        weight: 1,
        tests: query.tests.iter().filter_map(&mut replace_test).collect(),
    });
    let predicates = predicates.collect();
    Ok(KdTreeLayout { columns: sorted_columns.into_keys().collect(), zone_rows: ORDER_ZONE_ROWS, predicates })
}
