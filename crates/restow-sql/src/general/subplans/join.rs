//! Pushes the small input of a join into the scan of the large one.
//!
//! The keys of the small input become a filter, which prunes. If each key is unique, its other columns become lookups,
//! and the join disappears, so that a grouping or a top-k above it can be pushed down too. Of too many keys, only the range
//! becomes a filter.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::functions_aggregate::expr_fn::{max, min};
use datafusion::logical_expr::{
    Aggregate, AsOfJoin, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Projection, Sort,
};
use restow_scan::{ComparisonOperator, Expression, LookupColumn, LookupKeys};
use restow_types::{ColumnType, Value};

use super::{SubplanRunner, is_repeatable};
use crate::general::bounded::measure_widest_row;
use crate::general::conversion::test_for_true;
use crate::general::lookup::{ValueList, create_lookup_call, create_lookup_keys};
use crate::general::provider::ScanProvider;
use crate::general::pushdown::{RowSource, push_node};

/// Each page of the scan carries the keys, and a node sorts or hashes them for each page.
pub(in crate::general) const MAX_SMALL_ROW_COUNT: usize = 100_000;
/// Fewer keys stay a list, which the advisor takes for a lookup.
const MIN_RANGE_KEY_COUNT: usize = 128;
/// The range of too many keys is computed if the large table has this many times the rows of the small one.
const MIN_RANGE_TABLE_RATIO: u64 = 4;
/// A lookup copies its value to a whole batch at once.
const MAX_LOOKUP_ROW_BYTES: usize = 4096;

/// What a join does with a row of its large input.
#[derive(Clone, Copy, PartialEq)]
enum JoinRole {
    Inner,
    /// An unmatched row is padded with nulls.
    Preserved,
    /// An unmatched row is dropped, but the join must still see every row of the small input.
    Probed,
    Semi,
    Anti,
    Mark,
}

struct JoinInputs<'a> {
    join: &'a Join,
    role: JoinRole,
    is_left_large: bool,
    large: &'a LogicalPlan,
    small: &'a LogicalPlan,
    large_keys: Vec<Expr>,
    small_keys: Vec<Expr>,
}

/// Returns the rows that the scans of `plan` are expected to return, and the rows of their tables.
pub(super) fn estimate_row_counts(plan: &LogicalPlan) -> (u64, u64) {
    let counts = plan.inputs().into_iter().map(estimate_row_counts);
    let own_counts = ScanProvider::find_in_plan(plan)
        .map(|scan| (scan.estimate_row_count(), scan.scan.table.get_row_count()));
    counts.chain(own_counts).fold((0, 0), |total, counts| (total.0 + counts.0, total.1 + counts.1))
}

impl JoinRole {
    fn can_remove_rows(self) -> bool {
        matches!(self, Self::Inner | Self::Probed | Self::Semi)
    }
}

impl<'a> JoinInputs<'a> {
    fn new(join: &'a Join, is_left_large: bool) -> Option<Self> {
        let role = match if is_left_large { join.join_type } else { join.join_type.swap() } {
            JoinType::Inner => JoinRole::Inner,
            JoinType::Left => JoinRole::Preserved,
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => {
                JoinRole::Probed
            }
            JoinType::LeftSemi => JoinRole::Semi,
            JoinType::LeftAnti => JoinRole::Anti,
            JoinType::LeftMark => JoinRole::Mark,
            JoinType::Full => return None,
        };
        let orient = |left, right| if is_left_large { (left, right) } else { (right, left) };
        let (large, small) = orient(&*join.left, &*join.right);
        let keys = join
            .on
            .iter()
            .cloned()
            .map(|(left, right)| if is_left_large { (left, right) } else { (right, left) });
        let (large_keys, small_keys) = keys.unzip();
        let has_plain_keys = !join.on.is_empty()
            && join.null_equality == NullEquality::NullEqualsNothing
            && (!join.null_aware || role == JoinRole::Anti && join.on.len() == 1);
        let (large_count, large_table_count) = estimate_row_counts(large);
        let (small_count, small_table_count) = estimate_row_counts(small);
        // A join in the small input has been declined already, so its result is not known to be small.
        let has_join = small.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).unwrap_or(true);
        let is_smaller = small_count <= large_count || small_table_count < large_table_count;
        (has_plain_keys
            && (role.can_remove_rows() || join.filter.is_none())
            && is_smaller
            && !has_join
            && is_repeatable(small))
        .then_some(Self { join, role, is_left_large, large, small, large_keys, small_keys })
    }

    /// Returns the keys of the small input, and then its columns if the join returns them.
    fn create_small_plan(&self, is_order_needed: bool) -> Result<LogicalPlan> {
        let has_columns = matches!(self.role, JoinRole::Inner | JoinRole::Preserved);
        let columns = self.small.schema().columns().into_iter().filter(|_| has_columns).map(Expr::Column);
        let exprs = self.small_keys.iter().cloned().chain(columns).enumerate();
        let exprs = exprs.map(|(index, expr)| expr.alias(index.to_string())).collect();
        let plan = LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(self.small.clone()))?);
        if is_order_needed && has_columns && !self.is_left_large {
            // A limit makes its input keep its order.
            return LogicalPlanBuilder::from(plan).limit(0, Some(MAX_SMALL_ROW_COUNT + 1))?.build();
        }
        Ok(plan)
    }

    fn rewrite_join(
        &self,
        source: &RowSource,
        small_rows: &RecordBatch,
        is_order_needed: bool,
    ) -> Option<LogicalPlan> {
        let key_count = self.large_keys.len();
        let key_nulls = small_rows.columns()[..key_count].iter().filter_map(Array::logical_nulls);
        let has_keys = key_nulls
            .fold(BooleanBuffer::new_set(small_rows.num_rows()), |valid, nulls| &valid & nulls.inner());
        let rows = filter_record_batch(small_rows, &BooleanArray::new(has_keys, None)).ok()?;
        let keys: Arc<[_]> =
            rows.columns()[..key_count].iter().map(ValueList::from_array).collect::<Option<_>>()?;
        let inputs: Vec<_> = self
            .large_keys
            .iter()
            .map(|key| source.converter.convert_expression(key))
            .collect::<Option<_>>()?;
        let has_equal_types =
            self.large_keys.iter().zip(&*keys).all(|(input, key)| {
                source.converter.get_column_type(input).as_ref() == Some(&key.column_type)
            });
        let distinct_keys = remove_duplicates(&keys);
        let is_matched = test_keys(inputs, &distinct_keys)?;
        // A key that can fail must not be evaluated before a filter that guards it.
        let scan = &source.provider.scan;
        if !has_equal_types
            || scan.can_filters_fail(std::slice::from_ref(&is_matched))
                && scan.can_filters_fail(&scan.filters)
        {
            return None;
        }
        let add_filter =
            |filter: Expression| source.modify_scan(|provider| provider.scan.filters.push(filter));
        let replacement = match (self.role, &self.join.filter) {
            (JoinRole::Semi, None) => return Some(Arc::unwrap_or_clone(add_filter(is_matched)?)),
            (JoinRole::Anti, _) => {
                let filter = match self.join.null_aware && small_rows.num_rows() > 0 {
                    true if rows.num_rows() < small_rows.num_rows() => Expression::from_boolean(false),
                    true => !is_matched,
                    false => !test_for_true(is_matched),
                };
                return Some(Arc::unwrap_or_clone(add_filter(filter)?));
            }
            (JoinRole::Mark, _) => {
                let marks: ArrayRef = Arc::new(BooleanArray::from(vec![true; distinct_keys[0].values.len()]));
                let mark =
                    create_lookup_call(self.large_keys.clone(), &pack_keys(&distinct_keys)?, &marks, true)?
                        .is_not_null();
                return self.project_columns(Arc::new(self.large.clone()), vec![mark], true);
            }
            (JoinRole::Preserved, _) => Arc::new(self.large.clone()),
            _ => add_filter(is_matched)?,
        };
        if matches!(self.role, JoinRole::Inner | JoinRole::Preserved)
            && distinct_keys[0].values.len() == rows.num_rows()
            && measure_widest_row(&rows) <= MAX_LOOKUP_ROW_BYTES
            && let Some(keys) = create_lookup_keys(&rows.columns()[..key_count])
            && let Some(lookups) = (rows.columns()[key_count..].iter().zip(self.small.schema().fields()))
                .map(|(column, field)| {
                    create_lookup_call(
                        self.large_keys.clone(),
                        &keys,
                        column,
                        field.is_nullable() || self.role == JoinRole::Preserved,
                    )
                })
                .collect()
        {
            // The rows of a join are in the order of its left input. A grouping or a top-k absorbs this sort.
            let mut input = replacement;
            if is_order_needed && !self.is_left_large {
                let positions: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..rows.num_rows() as u32));
                let position = create_lookup_call(self.large_keys.clone(), &keys, &positions, true)?;
                input = Arc::new(LogicalPlan::Sort(Sort {
                    expr: vec![position.sort(true, false)],
                    input,
                    fetch: None,
                }));
            }
            let plan = self.project_columns(input, lookups, self.is_left_large)?;
            let Some(predicate) = &self.join.filter else { return Some(plan) };
            let filter = LogicalPlan::Filter(Filter::try_new(predicate.clone(), Arc::new(plan)).ok()?);
            return Some(push_node(&filter).unwrap_or(filter));
        }
        Some(self.replace_large_input(replacement))
    }

    fn replace_large_input(&self, input: Arc<LogicalPlan>) -> LogicalPlan {
        let mut join = self.join.clone();
        *(if self.is_left_large { &mut join.left } else { &mut join.right }) = input;
        LogicalPlan::Join(join)
    }

    /// `bounds` has one row, with the least and the greatest value of each key of the small input.
    fn restrict_keys(&self, bounds: &RecordBatch) -> Option<LogicalPlan> {
        let source = RowSource::from_plan(self.large)?;
        let test_key = |(key, bounds): (&Expr, &[ArrayRef; 2])| {
            let input =
                source.converter.convert_expression(key).filter(|it| matches!(it, Expression::Column(_)))?;
            let column_type = source.converter.get_column_type(key)?;
            let [min, max] = bounds.each_ref().map(|bound| {
                ValueList::from_array(bound).filter(|list| list.column_type == column_type)?.values.pop()?
            });
            Some(test_range(&input, &column_type, [min?, max?]))
        };
        let tests =
            Vec::from_iter(self.large_keys.iter().zip(bounds.columns().as_chunks().0).filter_map(test_key));
        let input = source.modify_scan(|provider| provider.scan.filters.extend(tests))?;
        Some(self.replace_large_input(input))
    }

    /// Returns the columns of `input` and `others`, with the names of the join's output.
    fn project_columns(
        &self,
        input: Arc<LogicalPlan>,
        others: Vec<Expr>,
        is_input_first: bool,
    ) -> Option<LogicalPlan> {
        let columns: Vec<_> = input.schema().columns().into_iter().map(Expr::Column).collect();
        let exprs = if is_input_first { [columns, others] } else { [others, columns] }.concat();
        let name_column = |(expr, name): (Expr, datafusion::common::Column)| match expr {
            Expr::Column(column) if column == name => Expr::Column(column),
            expr => expr.alias_qualified(name.relation, name.name),
        };
        let exprs = exprs.into_iter().zip(self.join.schema.columns()).map(name_column).collect();
        Some(LogicalPlan::Projection(Projection::try_new(exprs, input).ok()?))
    }
}

fn remove_duplicates(keys: &[ValueList]) -> Vec<ValueList> {
    let get_row = |row: usize| keys.iter().map(move |key| &key.values[row]);
    let mut rows: Vec<_> = (0..keys[0].values.len()).collect();
    rows.sort_unstable_by(|left, right| get_row(*left).cmp(get_row(*right)));
    rows.dedup_by(|left, right| get_row(*left).eq(get_row(*right)));
    let select_rows = |key: &ValueList| ValueList {
        column_type: key.column_type.clone(),
        values: rows.iter().map(|row| key.values[*row].clone()).collect(),
    };
    keys.iter().map(select_rows).collect()
}

fn pack_keys(keys: &[ValueList]) -> Option<Arc<LookupKeys>> {
    create_lookup_keys(&keys.iter().map(ValueList::to_array).collect::<Result<Vec<_>>>().ok()?)
}

/// Returns `input BETWEEN min AND max`.
fn test_range(input: &Expression, column_type: &ColumnType, [min, max]: [Value; 2]) -> Expression {
    let compare_with = |(operator, value)| {
        let bound = Expression::Literal { value: Some(value), column_type: column_type.clone() };
        Expression::Compare { operator, left: input.clone().into(), right: bound.into() }
    };
    let bounds = [(ComparisonOperator::GreaterOrEqual, min), (ComparisonOperator::LessOrEqual, max)];
    Expression::And(bounds.map(compare_with).into())
}

/// Returns `inputs IN keys`. With several keys, the list of each one prunes, and a lookup tests their combination.
fn test_keys(inputs: Vec<Expression>, keys: &[ValueList]) -> Option<Expression> {
    let test_key = |(input, key): (&Expression, &ValueList)| {
        let ValueList { column_type, values } = remove_duplicates(std::slice::from_ref(key)).swap_remove(0);
        match &values[..] {
            // The ids of a whole table are often consecutive. A range costs no page a setup, and no row a search.
            [Some(first @ Value::Int(min)), .., Some(last @ Value::Int(max))]
                if values.len() >= MIN_RANGE_KEY_COUNT && max.abs_diff(*min) < values.len() as u64 =>
            {
                test_range(input, &column_type, [first.clone(), last.clone()])
            }
            _ => Expression::InList { input: input.clone().into(), values },
        }
    };
    let mut tests: Vec<_> = inputs.iter().zip(keys).map(test_key).collect();
    if keys.len() == 1 {
        return tests.pop();
    }
    let marks: ArrayRef = Arc::new(BooleanArray::from(vec![true; keys[0].values.len()]));
    tests.push(Expression::Lookup {
        inputs,
        keys: pack_keys(keys)?,
        values: LookupColumn::new(&marks).ok()?.into(),
    });
    Some(Expression::And(tests))
}

impl SubplanRunner<'_> {
    /// Only the right rows that have the keys of a left row can match, as in a left join.
    pub(super) async fn restrict_asof_input(&self, node: &AsOfJoin) -> Result<Option<LogicalPlan>> {
        let AsOfJoin { left, right, on, join_constraint, .. } = node.clone();
        let join = Join::try_new(
            left,
            right,
            on,
            None,
            JoinType::Left,
            join_constraint,
            NullEquality::NullEqualsNothing,
            false,
        )?;
        let Some(inputs) = JoinInputs::new(&join, false) else { return Ok(None) };
        Ok(match self.push_small_input(inputs, false).await? {
            Some(LogicalPlan::Join(Join { right, .. })) => {
                Some(LogicalPlan::AsOfJoin(AsOfJoin { right, ..node.clone() }))
            }
            _ => None,
        })
    }

    pub(super) async fn rewrite_join(
        &self,
        join: &Join,
        is_order_needed: bool,
    ) -> Result<Option<LogicalPlan>> {
        let candidates =
            [true, false].into_iter().filter_map(|is_left_large| JoinInputs::new(join, is_left_large));
        let candidates = candidates.filter(|inputs| {
            RowSource::from_plan(inputs.large).is_some_and(|source| {
                inputs.large_keys.iter().all(|key| source.converter.convert_expression(key).is_some())
            })
        });
        let Some(inputs) = candidates.min_by_key(|inputs| {
            let (row_count, table_row_count) = estimate_row_counts(inputs.small);
            (table_row_count, row_count)
        }) else {
            return Ok(None);
        };
        self.push_small_input(inputs, is_order_needed).await
    }

    async fn push_small_input(
        &self,
        inputs: JoinInputs<'_>,
        is_order_needed: bool,
    ) -> Result<Option<LogicalPlan>> {
        let is_whole_large_table = |source: RowSource| {
            source.provider.scan.filters.is_empty()
                && source.provider.estimate_row_count() > 2 * MAX_SMALL_ROW_COUNT as u64
        };
        if RowSource::from_plan(inputs.large).is_none()
            || RowSource::from_plan(inputs.small).is_some_and(is_whole_large_table)
        {
            return Ok(None);
        }
        let Some(small_rows) =
            self.collect_plan(inputs.create_small_plan(is_order_needed)?, MAX_SMALL_ROW_COUNT).await?
        else {
            return self.push_key_range(&inputs).await;
        };
        Ok(RowSource::from_plan(inputs.large)
            .and_then(|source| inputs.rewrite_join(&source, &small_rows, is_order_needed)))
    }

    /// It takes another scan of the small input, so that input must be a filtered scan of a far smaller table.
    async fn push_key_range(&self, inputs: &JoinInputs<'_>) -> Result<Option<LogicalPlan>> {
        let is_filtered = |source: RowSource| !source.provider.scan.filters.is_empty();
        if !inputs.role.can_remove_rows()
            || !RowSource::from_plan(inputs.small).is_some_and(is_filtered)
            || estimate_row_counts(inputs.small).1 * MIN_RANGE_TABLE_RATIO
                > estimate_row_counts(inputs.large).1
        {
            return Ok(None);
        }
        let bounds = inputs.small_keys.iter().flat_map(|key| [min(key.clone()), max(key.clone())]);
        let bounds = bounds.enumerate().map(|(index, bound)| bound.alias(index.to_string())).collect();
        let node = Aggregate::try_new(Arc::new(inputs.small.clone()), Vec::new(), bounds);
        let Some(plan) = node.ok().and_then(|node| push_node(&LogicalPlan::Aggregate(node))) else {
            return Ok(None);
        };
        Ok(self.collect_plan(plan, 1).await?.and_then(|bounds| inputs.restrict_keys(&bounds)))
    }
}
