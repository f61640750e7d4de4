//! Remembers the partial groups of whole blocks, so that a repeated aggregate reads only new blocks and the edges of its
//! time range. See journal/cached-aggregates.md.
//!
//! An entry is a fact about immutable bytes, so nothing invalidates it. Its key has the block's hash and the plan without
//! its time bounds. It is stored and used only for a block whose every row is visible. If the block spans a bound, the entry has
//! the rows up to the next of a few fixed times, which are in its key, and a scan reads the rest.

use std::ops::RangeInclusive;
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
/// The times of a block are divided into at most this many intervals. A bound that moves into another one needs a new entry.
const MAX_INTERVAL_COUNT: u64 = 64;

/// The plan's hash, the block's hash, the `_row_id` of the block's local offset 0, and the rows of the block unless the entry
/// has all.
pub(crate) type GroupKey = (ContentHash, ContentHash, i64, Option<TimeRange>);
/// The rows with one of these values in a column.
pub(crate) type TimeRange = (ColumnId, RangeInclusive<i64>);

/// The rows of a block that are within the time bounds.
pub(crate) enum BoundedRows {
    All,
    /// The groups of `cached` can be reused. It is a part of `bounded`.
    Divided {
        cached: TimeRange,
        bounded: RangeInclusive<i64>,
    },
}

/// The groups of one block, as the columns of a page.
pub(crate) struct BlockGroups {
    pub columns: Vec<ArrayRef>,
    pub statistics: ScanStatistics,
}

/// An aggregation, divided into its comparisons of a time with a constant and everything else.
pub(crate) struct ReusableAggregation {
    pub hash: ContentHash,
    /// At most one for each column.
    time_bounds: Vec<TimeRange>,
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

/// Returns the values for which `value operator time` is true, if they are a range.
fn convert_bound(operator: ComparisonOperator, time: i64) -> Option<RangeInclusive<i64>> {
    Some(match operator {
        ComparisonOperator::Less => i64::MIN..=time.checked_sub(1)?,
        ComparisonOperator::LessOrEqual => i64::MIN..=time,
        ComparisonOperator::Greater => time.checked_add(1)?..=i64::MAX,
        ComparisonOperator::GreaterOrEqual => time..=i64::MAX,
        ComparisonOperator::Equal => time..=time,
        ComparisonOperator::NotEqual => return None,
    })
}

fn intersect_ranges(left: &RangeInclusive<i64>, right: &RangeInclusive<i64>) -> RangeInclusive<i64> {
    *left.start().max(right.start())..=*left.end().min(right.end())
}

/// Returns the whole intervals of `stored` that are within `bounded`, which is a part of it, if there are any.
fn select_intervals(
    stored: &RangeInclusive<i64>,
    bounded: &RangeInclusive<i64>,
) -> Option<RangeInclusive<i64>> {
    let width =
        i128::from((stored.end().abs_diff(*stored.start()) / MAX_INTERVAL_COUNT + 1).next_power_of_two());
    let round_down = |time: i128| time - time.rem_euclid(width);
    let (mut start, mut end) = (i128::from(*bounded.start()), i128::from(*bounded.end()));
    if bounded.start() > stored.start() {
        start = round_down(start + width - 1);
    }
    if bounded.end() < stored.end() {
        end = round_down(end + 1) - 1;
    }
    (start <= end).then_some(start as i64..=end as i64)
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
        let mut time_bounds: Vec<TimeRange> = Vec::new();
        conjuncts.retain(|conjunct| {
            if let Expression::Compare { operator, left, right } = conjunct
                && let (
                    Expression::Column(id),
                    Expression::Literal { value: Some(Value::Int(time)), column_type },
                ) = (&**left, &**right)
                && matches!(column_type, ColumnType::Timestamp { .. } | ColumnType::Date)
                && get_type(*id) == Some(column_type)
                && let Some(range) = convert_bound(*operator, *time)
            {
                match time_bounds.iter_mut().find(|(column, _)| column == id) {
                    Some((_, other)) => *other = intersect_ranges(other, &range),
                    None => time_bounds.push((*id, range)),
                }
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

    /// Returns `None` if no groups of the rows that `statistics` describe are cached.
    pub fn find_bounded_rows(&self, statistics: &Statistics) -> Option<BoundedRows> {
        let mut rows = BoundedRows::All;
        for (id, range) in &self.time_bounds {
            let column = statistics.get_column(*id)?;
            let (Some(Value::Int(min)), Some(Value::Int(max))) = (&column.min, &column.max) else {
                return None;
            };
            let stored = *min..=*max;
            let bounded = intersect_ranges(&stored, range);
            if column.null_count > 0 || bounded != stored {
                // Dividing a block tests its times twice, which would be much of the cost of a selective scan.
                if !self.is_unselective || !matches!(rows, BoundedRows::All) {
                    return None;
                }
                rows = BoundedRows::Divided { cached: (*id, select_intervals(&stored, &bounded)?), bounded };
            }
        }
        Some(rows)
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

    pub fn insert_groups(&self, key: GroupKey, groups: Arc<BlockGroups>) {
        self.0.insert(key, groups);
    }
}
