//! Replaces each subquery in an expression by columns of a join.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinType, Result, ScalarValue, Spans, plan_err};
use datafusion::functions::expr_fn::nullif;
use datafusion::functions_aggregate::expr_fn::{bool_or, count, first_value, max, min};
use datafusion::logical_expr::expr::SetQuantifier;
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, Subquery,
    binary_expr, case, lit, when,
};

use super::correlation::split_select_list;
use super::references::{get_subquery, list_outer_columns};
use super::{
    Rewriter, add_filter, complete_aggregate, join_plans, list_columns, needs_join, project_plan,
    reject_subquery,
};
use crate::general::functions::{SINGLE_VALUE, call_function};
use crate::general::volatility::contains_random;

/// The input of a node, with the joins that its subqueries have become so far.
pub(super) struct OuterRows {
    pub plan: LogicalPlan,
    /// Has at least the rows of `plan`, without those joins. Domains are computed from it.
    source: LogicalPlan,
}

/// Tests whether `subjects operator row` is true for any row of `subquery`. Without subjects, it is `EXISTS`.
struct Membership {
    subquery: LogicalPlan,
    subjects: Vec<Expr>,
    operator: Operator,
    is_negated: bool,
}

/// Makes a join's condition from the comparison, its subjects and the subquery's values.
type AdaptComparison = fn(Expr, &[Expr], &[Expr]) -> Expr;

impl OuterRows {
    pub fn new(plan: LogicalPlan) -> Self {
        Self { source: plan.clone(), plan }
    }

    fn join(&mut self, right: LogicalPlan, join_type: JoinType, condition: Option<Expr>) -> Result<()> {
        self.plan = join_plans(std::mem::take(&mut self.plan), right, join_type, condition)?;
        Ok(())
    }
}

impl Membership {
    fn from_expression(expr: &Expr) -> Result<Option<Self>> {
        let Some(subquery) = get_subquery(expr) else { return Ok(None) };
        let (subject, operator, is_negated) = match expr {
            Expr::Exists(node) => {
                let subquery = keep_existence(&subquery.subquery).clone();
                return Ok(Some(Self {
                    subquery,
                    subjects: Vec::new(),
                    operator: Operator::Eq,
                    is_negated: node.negated,
                }));
            }
            Expr::InSubquery(node) => (&node.expr, Some(Operator::Eq), node.negated),
            Expr::SetComparison(node) if node.quantifier == SetQuantifier::Any => {
                (&node.expr, Some(node.op), false)
            }
            Expr::SetComparison(node) => (&node.expr, node.op.negate(), true),
            _ => return Ok(None),
        };
        let column_count = subquery.subquery.schema().fields().len();
        let subjects = match &**subject {
            Expr::ScalarFunction(row) if column_count > 1 && row.name() == "struct" => row.args.clone(),
            subject => vec![subject.clone()],
        };
        if subjects.len() != column_count {
            return plan_err!(
                "a subquery has {column_count} columns, but is compared with {} values",
                subjects.len()
            );
        }
        match operator {
            Some(operator) if column_count == 1 || operator == Operator::Eq => Ok(Some(Self {
                subquery: subquery.subquery.as_ref().clone(),
                subjects,
                operator,
                is_negated,
            })),
            _ => reject_subquery("this operator before ANY or ALL"),
        }
    }

    /// Returns whether the least and the greatest value of the subquery decide the test.
    fn is_decided_by_extreme(&self, outer_schema: &DFSchema) -> bool {
        use Operator::{Gt, GtEq, Lt, LtEq, NotEq};
        matches!(self.operator, Lt | LtEq | Gt | GtEq | NotEq) && {
            let data_type = self.subquery.schema().field(0).data_type();
            // Beside another type, text is converted, and has another order.
            let is_compared_as_text =
                || self.subjects[0].get_type(outer_schema).is_ok_and(|it| it.is_string());
            data_type.is_numeric()
                || data_type.is_temporal()
                || data_type.is_string() && is_compared_as_text()
        }
    }
}

/// Returns whether any of `values` is null.
fn test_any_null(values: &[Expr]) -> Expr {
    disjunction(values.iter().cloned().map(Expr::is_null)).unwrap_or(lit(false))
}

impl Rewriter {
    /// Keeps the rows for which `conjunct` is true.
    pub(super) fn apply_conjunct(&mut self, rows: &mut OuterRows, conjunct: Expr) -> Result<()> {
        if let Some(test) = Membership::from_expression(&conjunct)?
            && !test.subjects.iter().any(needs_join)
            && !test.subjects.iter().any(contains_random)
            && !test.is_decided_by_extreme(rows.plan.schema())
            && if test.subjects.is_empty() {
                !list_outer_columns(&test.subquery).is_empty()
            } else {
                !test.is_negated
            }
        {
            let join_type = if test.is_negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
            return self.join_matches(rows, &test, join_type, |comparison, _, _| comparison);
        }
        let predicate = self.replace_subqueries(rows, conjunct)?;
        rows.plan = add_filter(std::mem::take(&mut rows.plan), [predicate])?;
        Ok(())
    }

    pub(super) fn replace_subqueries(&mut self, rows: &mut OuterRows, expr: Expr) -> Result<Expr> {
        let replace_subquery = |expr: Expr| {
            Ok(match (Membership::from_expression(&expr)?, &expr) {
                (Some(mut test), _) => {
                    self.evaluate_random_subjects(rows, &mut test)?;
                    let result = self.evaluate_membership(rows, &test)?;
                    Transformed::yes(if test.is_negated { !result } else { result })
                }
                (None, Expr::ScalarSubquery(node)) => {
                    Transformed::yes(self.evaluate_scalar(rows, &node.subquery)?)
                }
                _ => Transformed::no(expr),
            })
        };
        Ok(expr.transform_up(replace_subquery)?.data)
    }

    /// A join would draw a new value for each row of the subquery.
    fn evaluate_random_subjects(&mut self, rows: &mut OuterRows, test: &mut Membership) -> Result<()> {
        for subject in test.subjects.iter_mut().filter(|subject| contains_random(subject)) {
            let column = self.create_column();
            let mut outputs = list_columns(rows.plan.schema());
            outputs.push(std::mem::replace(subject, column.clone().into()).alias(column.name));
            rows.plan = project_plan(std::mem::take(&mut rows.plan), outputs)?;
        }
        Ok(())
    }

    /// Ignores `test.is_negated`.
    fn evaluate_membership(&mut self, rows: &mut OuterRows, test: &Membership) -> Result<Expr> {
        let subquery = &test.subquery;
        let [subject, other_subjects @ ..] = test.subjects.as_slice() else {
            if !list_outer_columns(subquery).is_empty() {
                return self.mark_matches(rows, test, |comparison, _, _| comparison);
            }
            let first_row =
                LogicalPlanBuilder::from(project_plan(subquery.clone(), [lit(true)])?).limit(0, Some(1))?;
            return Ok(self.evaluate_scalar(rows, &first_row.build()?)?.is_not_null());
        };
        let column = list_columns(subquery.schema()).swap_remove(0);
        let has_match = if test.is_decided_by_extreme(rows.plan.schema()) {
            let calls = match test.operator {
                Operator::Gt | Operator::GtEq => vec![min(column.clone())],
                Operator::Lt | Operator::LtEq => vec![max(column.clone())],
                _ => vec![min(column.clone()), max(column.clone())],
            };
            let mut comparisons = Vec::new();
            for call in calls {
                let input = if comparisons.is_empty() { subquery.clone() } else { self.copy_plan(subquery)? };
                let extreme = self.evaluate_scalar(rows, &aggregate_plan(input, vec![call])?)?;
                comparisons.push(binary_expr(subject.clone(), test.operator, extreme));
            }
            disjunction(comparisons).unwrap_or(lit(false))
        } else {
            self.mark_matches(rows, test, |comparison, _, _| comparison)?
        };
        let copy = self.copy_plan(subquery)?;
        let is_unknown = if other_subjects.is_empty() {
            // It is null if the subquery has no rows.
            let has_null =
                self.evaluate_scalar(rows, &aggregate_plan(copy, vec![bool_or(column.is_null())])?)?;
            case(has_null).when(lit(true), lit(true)).when(lit(false), subject.clone().is_null()).end()?
        } else {
            // Only a pair with a null is unknown. These equalities are keys by which a hash join finds such pairs.
            let has_one_null_side = self.mark_matches(rows, test, |comparison, subjects, values| {
                test_any_null(subjects).eq(!test_any_null(values)).and(comparison.is_null())
            })?;
            has_one_null_side.or(self.mark_matches(rows, test, |comparison, subjects, values| {
                let subject_key = nullif(test_any_null(subjects), lit(false));
                subject_key.eq(test_any_null(values)).and(comparison.is_null())
            })?)
        };
        when(has_match, lit(true)).when(is_unknown, lit(ScalarValue::Boolean(None))).otherwise(lit(false))
    }

    /// Returns whether the adapted comparison is true for any row of the subquery.
    fn mark_matches(
        &mut self,
        rows: &mut OuterRows,
        test: &Membership,
        adapt: AdaptComparison,
    ) -> Result<Expr> {
        self.join_matches(rows, test, JoinType::LeftMark, adapt)?;
        let schema = rows.plan.schema();
        Ok(Expr::from(schema.qualified_field(schema.fields().len() - 1)).is_true())
    }

    fn join_matches(
        &mut self,
        rows: &mut OuterRows,
        test: &Membership,
        join_type: JoinType,
        adapt: AdaptComparison,
    ) -> Result<()> {
        let (subquery, values) = if test.subjects.is_empty() {
            (test.subquery.clone(), Vec::new())
        } else {
            split_select_list(&test.subquery)
        };
        let correlation = self.correlate_rows(subquery, &rows.source)?;
        let input = self.create_join_input(correlation, values)?;
        let pairs = test.subjects.iter().cloned().zip(input.values.iter().cloned());
        let comparison =
            conjunction(pairs.map(|(subject, value)| binary_expr(subject, test.operator, value)));
        rows.join(
            input.rows,
            join_type,
            conjunction(
                input
                    .condition
                    .into_iter()
                    .chain(comparison.map(|it| adapt(it, &test.subjects, &input.values))),
            ),
        )
    }

    fn evaluate_scalar(&mut self, rows: &mut OuterRows, subquery: &LogicalPlan) -> Result<Expr> {
        if list_outer_columns(subquery).is_empty() {
            let subquery = Arc::new(subquery.clone());
            return Ok(Expr::ScalarSubquery(Subquery {
                subquery,
                outer_ref_columns: Vec::new(),
                spans: Spans::new(),
            }));
        }
        let (plan, mut values) = split_select_list(subquery);
        if values.len() != 1 {
            return plan_err!("a subquery that is used as a value has {} columns; select one", values.len());
        }
        let (node, value) = match plan {
            LogicalPlan::Aggregate(node) if node.group_expr.is_empty() => (node, values.remove(0)),
            _ => {
                let column = list_columns(subquery.schema()).swap_remove(0);
                let calls = vec![first_value(column, Vec::new()), count(lit(1i64))];
                let node = Aggregate::try_new(Arc::new(subquery.clone()), Vec::new(), calls)?;
                let value = call_function(SINGLE_VALUE, list_columns(&node.schema));
                (node, value)
            }
        };
        let complete_column = |expr: Expr| {
            let index = expr.try_as_col().and_then(|column| node.schema.maybe_index_of_column(column));
            Ok(match index {
                Some(index) => Transformed::yes(complete_aggregate(&node.aggr_expr[index], expr)),
                None => Transformed::no(expr),
            })
        };
        let value = value.transform_up(complete_column)?.data;
        let correlation = self.correlate_aggregate(node, &rows.source)?;
        let mut input = self.create_join_input(correlation, vec![value])?;
        rows.join(input.rows, JoinType::Left, input.condition)?;
        Ok(input.values.remove(0))
    }
}

fn aggregate_plan(input: LogicalPlan, calls: Vec<Expr>) -> Result<LogicalPlan> {
    Aggregate::try_new(Arc::new(input), Vec::new(), calls).map(LogicalPlan::Aggregate)
}

/// Skips the steps at the root of `plan` that do not affect whether it has rows.
fn keep_existence(plan: &LogicalPlan) -> &LogicalPlan {
    let is_skipped = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(_) => true,
        LogicalPlan::Limit(node) => matches!(
            (node.get_skip_type(), node.get_fetch_type()),
            (Ok(SkipType::Literal(0)), Ok(FetchType::Literal(None | Some(1..))))
        ),
        _ => false,
    };
    if is_skipped { keep_existence(plan.inputs()[0]) } else { plan }
}
