//! Lets the small input of a join without keys prune the large one, as a table of geofences or of periods can.
//!
//! The comparisons between the two inputs become a filter of the large one's scan, with the small one's values as their
//! constants. The join stays, and gets only rows that can match.

use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, Operator, Projection};
use restow_scan::{ComparisonOperator, Expression};
use restow_types::Value;

use super::join::estimate_row_counts;
use super::{MAX_SMALL_ROW_COUNT, SubplanRunner, is_repeatable};
use crate::general::expression::convert_comparison_operator;
use crate::general::join_inference::can_fail;
use crate::general::lookup::ValueList;
use crate::general::pushdown::RowSource;

/// A scan tests the range of each of this many rows. More rows are represented by their hull.
const MAX_LISTED_ROWS: usize = 64;

/// `large_value operator small_value`.
struct Comparison<'a> {
    large_value: &'a Expr,
    operator: Operator,
    small_value: &'a Expr,
}

fn list_comparisons<'a>(filter: &'a Expr, large: &LogicalPlan, small: &LogicalPlan) -> Vec<Comparison<'a>> {
    let reads_only = |expr: &Expr, input: &LogicalPlan| {
        expr.any_column_refs()
            && !expr.is_volatile()
            && expr.column_refs().iter().all(|it| input.schema().has_column(it))
    };
    let convert_conjunct = |conjunct: &'a Expr| {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) = conjunct else {
            return None;
        };
        let orientations = [(left, *op, right), (right, op.swap()?, left)];
        let (large_value, operator, small_value) = orientations
            .into_iter()
            .find(|(first, _, second)| reads_only(first, large) && reads_only(second, small))?;
        (!can_fail(large_value)).then_some(Comparison { large_value, operator, small_value })
    };
    split_conjunction(filter).into_iter().filter_map(convert_conjunct).collect()
}

/// Returns a filter that every row passes that matches one of the rows of `bounds`.
fn create_filter(tests: &[(Expression, ComparisonOperator)], bounds: &[ValueList]) -> Expression {
    let compare_with = |get_bound: &dyn Fn(ComparisonOperator, &ValueList) -> Option<Value>| {
        let create_test = |((input, operator), list): (&(Expression, ComparisonOperator), &ValueList)| {
            // A comparison with null would match nothing too, but would not prune.
            let Some(value) = get_bound(*operator, list) else { return Expression::Or(Vec::new()) };
            let bound = Expression::Literal { value: Some(value), column_type: list.column_type.clone() };
            Expression::Compare { operator: *operator, left: input.clone().into(), right: bound.into() }
        };
        Expression::And(tests.iter().zip(bounds).map(create_test).collect())
    };
    let row_count = bounds[0].values.len();
    if (2..=MAX_LISTED_ROWS).contains(&row_count) {
        return Expression::Or(
            (0..row_count).map(|row| compare_with(&|_, list| list.values[row].clone())).collect(),
        );
    }
    compare_with(&|operator, list| {
        let is_lower_bound =
            matches!(operator, ComparisonOperator::Greater | ComparisonOperator::GreaterOrEqual);
        let values = list.values.iter().flatten();
        if is_lower_bound { values.min() } else { values.max() }.cloned()
    })
}

impl SubplanRunner<'_> {
    pub(super) async fn restrict_to_ranges(&self, join: &Join) -> Result<Option<LogicalPlan>> {
        use JoinType::{Inner, LeftSemi, Right, RightAnti, RightMark, RightSemi};
        let is_left_large = estimate_row_counts(&join.left).1 > estimate_row_counts(&join.right).1;
        let (large, small) =
            if is_left_large { (&join.left, &join.right) } else { (&join.right, &join.left) };
        let join_type = if is_left_large { join.join_type } else { join.join_type.swap() };
        let drops_unmatched_rows =
            matches!(join_type, Inner | LeftSemi | Right | RightSemi | RightAnti | RightMark);
        let Some(filter) = join.filter.as_ref().filter(|_| drops_unmatched_rows && !join.null_aware) else {
            return Ok(None);
        };
        let mut comparisons = list_comparisons(filter, large, small);
        let convert_value = |value: &Expr| RowSource::from_plan(large)?.converter.convert_expression(value);
        comparisons.retain(|comparison| convert_value(comparison.large_value).is_some());
        if comparisons.is_empty()
            || estimate_row_counts(large).1 <= MAX_SMALL_ROW_COUNT as u64
            || !is_repeatable(small)
        {
            return Ok(None);
        }
        let values =
            comparisons.iter().enumerate().map(|(index, it)| it.small_value.clone().alias(index.to_string()));
        let plan = LogicalPlan::Projection(Projection::try_new(values.collect(), small.clone())?);
        let Some(rows) = self.collect_plan(plan, MAX_SMALL_ROW_COUNT).await? else { return Ok(None) };
        let restrict_scan = || {
            let source = RowSource::from_plan(large)?;
            let bounds: Vec<_> = rows.columns().iter().map(ValueList::from_array).collect::<Option<_>>()?;
            let convert_test = |(comparison, list): (&Comparison, &ValueList)| {
                source
                    .converter
                    .get_column_type(comparison.large_value)
                    .filter(|it| *it == list.column_type)?;
                convert_value(comparison.large_value).zip(convert_comparison_operator(comparison.operator))
            };
            let tests: Vec<_> = comparisons.iter().zip(&bounds).map(convert_test).collect::<Option<_>>()?;
            let input =
                source.modify_scan(|provider| provider.scan.filters.push(create_filter(&tests, &bounds)))?;
            let (left, right) =
                if is_left_large { (input, Arc::clone(small)) } else { (Arc::clone(small), input) };
            Some(LogicalPlan::Join(Join { left, right, ..join.clone() }))
        };
        Ok(restrict_scan())
    }
}
