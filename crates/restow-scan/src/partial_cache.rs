//! Remembers the partial groups of whole blocks, so that a repeated aggregate reads only new blocks and the edges of its
//! time range. See journal/cached-aggregates.md.
//!
//! An entry is a fact about immutable bytes, so nothing invalidates it. Its key has the block's hash and the plan without
//! its time bounds. It is stored and used only for a block whose every row is visible and within those bounds.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::ArrayRef;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_types::{ColumnId, ColumnType, ContentHash, ScanStatistics, Statistics, Value, serialize};

use crate::{AggregateFunction, ComparisonOperator, Expression, ScanOutput, ScanPlan};

const CAPACITY_BYTES: u64 = 32 << 20;
/// What an entry and each of its arrays take apart from their values.
const OVERHEAD_BYTES: u64 = 200;
/// A block with fewer rows to scan costs little more than its entry.
pub(crate) const MIN_CACHED_ROWS: u64 = 16 << 10;
/// With more bytes of groups for each scanned row, merging them costs a good part of scanning the rows.
const MAX_BYTES_PER_ROW: f64 = 0.5;
/// Each page would hash a larger plan.
const MAX_PLAN_BYTES: usize = 16 << 10;

/// The plan's hash, the block's hash, and the `_row_id` of the block's local offset 0.
pub(crate) type GroupKey = (ContentHash, ContentHash, i64);

/// The groups of one block, as the columns of a page.
pub(crate) struct BlockGroups {
    pub columns: Vec<ArrayRef>,
    pub statistics: ScanStatistics,
}

/// An aggregation, divided into its comparisons of a time with a constant and everything else.
pub(crate) struct ReusableAggregation {
    pub hash: ContentHash,
    time_bounds: Vec<(ColumnId, ComparisonOperator, Value)>,
    /// Whether the other conjuncts read only strings and booleans, which seldom let a scan skip most of its rows.
    pub is_unselective: bool,
}

#[derive(Clone)]
struct EntryWeighter;

pub(crate) struct PartialCache(Cache<GroupKey, Arc<BlockGroups>, EntryWeighter>);

fn list_conjuncts<'a>(filter: &'a Expression, conjuncts: &mut Vec<&'a Expression>) {
    match filter {
        Expression::And(operands) => operands.iter().for_each(|operand| list_conjuncts(operand, conjuncts)),
        _ => conjuncts.push(filter),
    }
}

impl ReusableAggregation {
    /// Returns `None` for a plan whose groups are not cached. `plan` is valid, and calls no program.
    pub fn new(plan: &ScanPlan) -> Option<Self> {
        let ScanOutput::Aggregates { group_keys, aggregates, unnest, .. } = &plan.output else { return None };
        if !plan.use_pruning || aggregates.iter().any(|it| it.function == AggregateFunction::CountDistinct) {
            return None;
        }
        let get_type =
            |id: ColumnId| plan.columns.iter().find(|column| column.id == id).map(|it| &it.column_type);
        let mut conjuncts = Vec::new();
        plan.filter.iter().for_each(|filter| list_conjuncts(filter, &mut conjuncts));
        let mut time_bounds = Vec::new();
        conjuncts.retain(|conjunct| {
            if let Expression::Compare { operator, left, right } = conjunct
                && let (Expression::Column(id), Expression::Literal { value: Some(value), column_type }) =
                    (&**left, &**right)
                && matches!(column_type, ColumnType::Timestamp { .. } | ColumnType::Date)
                && get_type(*id) == Some(column_type)
            {
                time_bounds.push((*id, *operator, value.clone()));
                return false;
            }
            true
        });
        let mut is_unselective = true;
        let mut pending = conjuncts.clone();
        while let Some(expression) = pending.pop() {
            if let Expression::Column(id) = expression {
                is_unselective &= matches!(get_type(*id), Some(ColumnType::String | ColumnType::Boolean));
            }
            pending.extend(expression.list_operands());
        }
        let columns = Vec::from_iter(plan.columns.iter().map(|column| (column.id, &column.column_type)));
        let identity = serialize(&(columns, conjuncts, group_keys, aggregates, unnest));
        (identity.len() <= MAX_PLAN_BYTES).then(|| Self {
            hash: ContentHash::compute(&identity),
            time_bounds,
            is_unselective,
        })
    }

    /// Returns whether every row that `statistics` describe is within the time bounds.
    pub fn includes_all_rows(&self, statistics: &Statistics) -> bool {
        self.time_bounds.iter().all(|(id, operator, bound)| {
            let is_within = |value: &Option<Value>| {
                value.as_ref().is_some_and(|value| match (operator, value.cmp(bound)) {
                    (ComparisonOperator::Less, order) => order.is_lt(),
                    (ComparisonOperator::LessOrEqual, order) => order.is_le(),
                    (ComparisonOperator::Greater, order) => order.is_gt(),
                    (ComparisonOperator::GreaterOrEqual, order) => order.is_ge(),
                    (ComparisonOperator::Equal, order) => order == Ordering::Equal,
                    (ComparisonOperator::NotEqual, _) => false,
                })
            };
            statistics
                .get_column(*id)
                .is_some_and(|it| it.null_count == 0 && is_within(&it.min) && is_within(&it.max))
        })
    }
}

impl BlockGroups {
    fn count_bytes(&self) -> u64 {
        self.columns.iter().map(|column| column.get_buffer_memory_size() as u64).sum()
    }

    /// Returns whether the groups are few enough to be merged for each block.
    pub fn is_small(&self) -> bool {
        self.count_bytes() as f64
            <= MAX_BYTES_PER_ROW * self.statistics.rows_scanned.max(MIN_CACHED_ROWS) as f64
    }
}

impl Weighter<GroupKey, Arc<BlockGroups>> for EntryWeighter {
    fn weight(&self, _: &GroupKey, groups: &Arc<BlockGroups>) -> u64 {
        OVERHEAD_BYTES * (1 + groups.columns.len() as u64) + groups.count_bytes()
    }
}

impl PartialCache {
    pub fn new() -> Self {
        Self(Cache::with_weighter((CAPACITY_BYTES / 2048) as usize, CAPACITY_BYTES, EntryWeighter))
    }

    pub fn get_groups(&self, key: &GroupKey) -> Option<Arc<BlockGroups>> {
        self.0.get(key)
    }

    pub fn insert_groups(&self, key: GroupKey, groups: BlockGroups) {
        self.0.insert(key, Arc::new(groups));
    }
}
