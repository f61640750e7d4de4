//! Gives constants the types of the values that they are combined with, before DataFusion coerces either.
//!
//! DataFusion would cast the other side instead: integers and decimals to floats, which rounds, floats to
//! decimals, which fails on NaN, and timestamps to nanoseconds, which overflows.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, MaterializedCtePlan, Operator, Volatility,
    binary_expr, lit,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use restow_format::build_array;
use restow_scan::ComparisonOperator;
use restow_types::{ColumnType, Value};

use super::arithmetic::coerce_arithmetic;
use super::calls::correct_call;
use super::common_type::{unify_branches, unify_expression, unify_rows};
use super::expression::{COMPARISON_OPERATORS, convert_comparison_operator, rewrite_nodes};
use super::floats::canonicalize_operands;
use super::functions::replace_cast;
use super::geography::{expand_geography_call, mark_geography_conditions};
use super::number_origins::{Origin, Origins};
use super::optimizer::OptimizerState;
use super::overflow::check_overflow;
use super::recursive_types::choose_recursive_types;
use super::row_encoding::encode_ordered_operands;
use super::session_zone::{convert_parsed_time, parses_local_time, prepare_expression};
use super::volatility::{contains_random, retype_references};
use crate::SessionZone;
use crate::constant::{Constant, NANOSECONDS_PER_DAY};

/// A `DOUBLE` tells apart all decimals whose digits, read as an integer, are below this.
const MAX_DISTINCT_DIGITS: f64 = 1e15;

struct Binder {
    simplifier: ExprSimplifier,
    /// Those of the inputs of the node that is being bound.
    origins: RefCell<Origins>,
    time_zone: Option<SessionZone>,
}

/// Returns a simplifier in which `now()` is the start of the query.
pub(super) fn create_simplifier(context: &dyn OptimizerConfig, schema: DFSchemaRef) -> ExprSimplifier {
    let builder = SimplifyContext::builder()
        .with_schema(schema)
        .with_config_options(context.options())
        .with_query_execution_start_time(context.query_execution_start_time());
    ExprSimplifier::new(builder.build())
}

/// Also returns the origins of the outputs.
pub(super) fn bind_constants(
    plan: LogicalPlan,
    context: &OptimizerState,
) -> Result<(LogicalPlan, Vec<Origin>)> {
    let simplifier = create_simplifier(context, DFSchema::empty().into());
    let binder = Binder { simplifier, origins: RefCell::default(), time_zone: context.time_zone.clone() };
    let plan = binder.bind_plan(plan)?;
    let origins = binder.origins.borrow().list_outputs(&plan).to_vec();
    Ok((plan, origins))
}

/// Replaces the operations that DataFusion's constant folding would get wrong. `expr` has been coerced.
pub(super) fn prepare_for_folding(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        if let Some(call) = replace_cast(&expr, schema)?.or_else(|| encode_ordered_operands(&expr, schema)) {
            return Ok(Transformed::yes(call));
        }
        check_overflow(expr, schema)?.transform_data(|expr| {
            if expr.any_column_refs() {
                Ok(Transformed::no(expr))
            } else {
                canonicalize_operands(expr, schema)
            }
        })
    })
}

/// Coerces `expr` and folds its constants.
pub(super) fn simplify_expression(
    simplifier: &ExprSimplifier,
    expr: Expr,
    schema: &DFSchema,
) -> Result<Expr> {
    simplifier.simplify(prepare_for_folding(simplifier.coerce(expr, schema)?, schema)?.data)
}

impl Binder {
    fn bind_plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = plan.transform_down_with_subqueries(|node| self.bind_materialized_query(node))?.data;
        self.bind_nodes(plan.transform_up_with_subqueries(|node| self.bind_leaf(node))?.data)
    }

    fn bind_nodes(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let prepare_node = |node| {
            let mut node = unify_branches(node, &self.origins.borrow())?.data;
            mark_geography_conditions(&mut node);
            self.origins.replace_with(|origins| origins.for_inputs(&node.inputs()));
            // Its schema is recomputed, since the types of a work table below it may have changed.
            Ok(Transformed::yes(node))
        };
        rewrite_nodes(plan, prepare_node, |expr, schema| self.bind_tree(expr, schema))
    }

    /// Gives the references to a materialized `WITH` query the types that its columns will have.
    fn bind_materialized_query(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mut node)) = plan else {
            return Ok(Transformed::no(plan));
        };
        let bound = self.bind_plan(node.cte.as_ref().clone())?;
        // The references find these origins by the schema that they share.
        self.origins.borrow().list_outputs(&bound);
        node.continuation =
            retype_references(Arc::unwrap_or_clone(node.continuation), node.id, bound.schema())?.into();
        Ok(Transformed::yes(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(node))))
    }

    /// Gives their final types to the leaves whose types the planner has derived from expressions.
    fn bind_leaf(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Values(mut node) => {
                for value in node.values.iter_mut().flatten().filter(|value| value.as_literal().is_none()) {
                    let bound = self.bind_tree(std::mem::take(value), &DFSchema::empty())?.data;
                    // The result is not changed when all expressions are bound.
                    let origin = self.origins.borrow().find_origin(&bound, &DFSchema::empty());
                    *value =
                        self.evaluate_scalar(&bound).map_or(bound, |scalar| origin.create_constant(scalar));
                }
                unify_rows(node, &self.origins.borrow()).map(Transformed::yes)
            }
            LogicalPlan::RecursiveQuery(node) => {
                let origins = self.origins.borrow().for_inputs(&[]);
                let node = choose_recursive_types(node, &origins, |term| self.bind_nodes(term.clone()))?;
                Ok(Transformed::yes(LogicalPlan::RecursiveQuery(node)))
            }
            _ => Ok(Transformed::no(plan)),
        }
    }

    fn bind_tree(&self, expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
        let expanded = expr.transform_up(|expr| {
            let expansion = expand_geography_call(&expr, schema, |argument| self.evaluate_scalar(argument))?;
            Ok(expansion.map_or(Transformed::no(expr), Transformed::yes))
        })?;
        expanded.data.transform_up(|expr| self.coerce_expression(expr, schema).map(Transformed::yes))
    }

    /// Gives `expr` its final type. Its operands have theirs.
    fn coerce_expression(&self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        if let Expr::Between(Between { expr, negated, low, high }) = expr {
            let lower_bound = self.coerce_expression(expr.clone().gt_eq(*low), schema)?;
            let range = lower_bound.and(self.coerce_expression(expr.lt_eq(*high), schema)?);
            return Ok(if negated { !range } else { range });
        }
        // DataFusion's simplifier would turn a list of only a subquery into a subquery of any number of rows.
        if let Expr::InList(InList { expr: subject, list, negated }) = &expr
            && list.iter().any(|item| matches!(item, Expr::ScalarSubquery(_)))
            && (list.len() == 1 || !contains_random(subject))
        {
            let (subqueries, others): (Vec<_>, Vec<_>) =
                list.iter().cloned().partition(|item| matches!(item, Expr::ScalarSubquery(_)));
            let others = (!others.is_empty()).then(|| subject.clone().in_list(others, false));
            let tests =
                others.into_iter().chain(subqueries.into_iter().map(|item| Expr::eq(*subject.clone(), item)));
            let tests: Vec<_> =
                tests.map(|test| self.coerce_expression(test, schema)).collect::<Result<_>>()?;
            let test = tests.into_iter().reduce(Expr::or).unwrap_or_default();
            return Ok(if *negated { !test } else { test });
        }
        let mut expr = self.fold_step(self.fold_scale(expr));
        if let Some(zone) = &self.time_zone {
            expr = prepare_expression(expr, schema, zone);
        }
        let parsing_zone = self.time_zone.as_ref().filter(|_| parses_local_time(&expr));
        let mut expr = correct_call(&expr, schema, &self.origins.borrow())?.unwrap_or(expr);
        if let Some(zone) = parsing_zone {
            expr = convert_parsed_time(expr, zone);
        }
        let mut expr = self.bind_expression(&expr, schema).unwrap_or(expr);
        unify_expression(&mut expr, schema, &self.origins.borrow())?;
        // Only the type of these differs before and after DataFusion's coercion.
        if matches!(expr, Expr::Case(_)) {
            return Ok(TypeCoercionRewriter::new(schema).f_up(expr)?.data);
        }
        Ok(expr)
    }

    /// Evaluates the scale of `round` or `trunc`, on which the type of a decimal result depends.
    fn fold_scale(&self, mut expr: Expr) -> Expr {
        if let Expr::ScalarFunction(call) = &mut expr
            && matches!(call.name(), "round" | "trunc")
            && let [_, scale] = &mut call.args[..]
            && scale.as_literal().is_none()
            && let Some(value) = self.evaluate_scalar(scale).filter(|value| value.data_type().is_integer())
            && let Ok(value @ ScalarValue::Int64(Some(_))) = value.cast_to(&DataType::Int64)
        {
            *scale = lit(value);
        }
        expr
    }

    /// Evaluates the step of a series, on which the unit of its timestamps depends.
    fn fold_step(&self, mut expr: Expr) -> Expr {
        if let Expr::ScalarFunction(call) = &mut expr
            && matches!(call.name(), "generate_series" | "range")
            && let [_, _, step] = &mut call.args[..]
            && let Some(value @ ScalarValue::IntervalMonthDayNano(_)) = self.evaluate_scalar(step)
        {
            *step = lit(value);
        }
        expr
    }

    fn bind_expression(&self, expr: &Expr, schema: &DFSchema) -> Option<Expr> {
        match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                let evaluate = |constant: &Expr| self.evaluate_scalar(constant);
                coerce_arithmetic(left, *op, right, schema, &self.origins.borrow(), evaluate)
            }
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::IsDistinctFrom | Operator::IsNotDistinctFrom),
                right,
            }) => Some(match self.find_equal_literal(left, right, schema) {
                Some(right) => binary_expr(*left.clone(), *op, right),
                None => binary_expr(self.find_equal_literal(right, left, schema)?, *op, *right.clone()),
            }),
            Expr::ScalarFunction(call) if call.name() == "nullif" => {
                let [subject, constant] = call.args.as_slice() else { return None };
                Some(
                    call.func
                        .call(vec![subject.clone(), self.find_equal_literal(subject, constant, schema)?]),
                )
            }
            Expr::Case(case) => {
                let subject = case.expr.as_ref()?;
                let mut case = case.clone();
                for (value, _) in &mut case.when_then_expr {
                    if let Some(literal) = self.find_equal_literal(subject, value, schema) {
                        **value = literal;
                    }
                }
                Some(Expr::Case(case))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.bind_comparison(left, convert_comparison_operator(*op)?, right, schema)
            }
            Expr::InList(in_list) => self.bind_in_list(in_list, schema),
            _ => None,
        }
    }

    fn bind_comparison(
        &self,
        left: &Expr,
        operator: ComparisonOperator,
        right: &Expr,
        schema: &DFSchema,
    ) -> Option<Expr> {
        let left_type = left.get_type(schema).ok()?;
        let right_type = right.get_type(schema).ok()?;
        match (is_constant(left), is_constant(right)) {
            (false, true) if self.keeps_own_type(right, left, schema) => None,
            (true, false) if self.keeps_own_type(left, right, schema) => None,
            (false, true) => self.compare_with_constant(left, &left_type, operator, right),
            // A long number is quoted.
            (true, true) if left_type.is_numeric() && right_type.is_string() => {
                self.compare_with_constant(left, &left_type, operator, right)
            }
            (true, false) => self.compare_with_constant(right, &right_type, operator.swap_operands(), left),
            _ => None,
        }
    }

    /// Returns whether the type of `constant` decides if a comparison rounds, because `subject` has no declared one.
    fn keeps_own_type(&self, constant: &Expr, subject: &Expr, schema: &DFSchema) -> bool {
        let origins = self.origins.borrow();
        let constant_origin = origins.find_origin(constant, schema);
        constant_origin >= Origin::Real
            && subject.get_type(schema).is_ok_and(|data_type| data_type == DataType::Float64)
            && match origins.find_origin(subject, schema) {
                Origin::Fraction { .. } | Origin::Approximate => constant_origin == Origin::Real,
                origin => origin == Origin::Real,
            }
    }

    fn compare_with_constant(
        &self,
        subject: &Expr,
        subject_type: &DataType,
        operator: ComparisonOperator,
        constant: &Expr,
    ) -> Option<Expr> {
        let column_type = ColumnType::from_arrow(subject_type)?;
        let (operator, value) =
            self.evaluate_constant(constant, &column_type)?.bind_comparison(operator, &column_type)?;
        create_comparison(subject.clone(), operator, create_literal(value, &column_type)?)
    }

    fn bind_in_list(&self, InList { expr, list, negated }: &InList, schema: &DFSchema) -> Option<Expr> {
        let subject_type = expr.get_type(schema).ok().filter(|_| !is_constant(expr))?;
        let column_type = ColumnType::from_arrow(&subject_type)?;
        let mut items = Vec::new();
        for item in list {
            match self
                .evaluate_constant(item, &column_type)
                .filter(|_| !self.keeps_own_type(item, expr, schema))
                .and_then(|constant| constant.find_equal_value(&column_type))
            {
                Some(Some(value)) => items.push(create_literal(value, &column_type)?),
                Some(None) => {}
                None => items.push(item.clone()),
            }
        }
        if items.is_empty() {
            let operator = if *negated { ComparisonOperator::NotEqual } else { ComparisonOperator::Equal };
            return self.compare_with_constant(expr, &subject_type, operator, list.first()?);
        }
        Some(expr.clone().in_list(items, *negated))
    }

    fn evaluate_constant(&self, expr: &Expr, column_type: &ColumnType) -> Option<Constant> {
        match expr {
            Expr::Literal(value, _) => convert_scalar(value),
            // A cast would fail outside the years 1677 to 2262.
            Expr::Cast(cast)
                if matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _))
                    && let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = &*cast.expr =>
            {
                Constant::parse_instant(text)
            }
            _ => match self.evaluate_scalar(expr)? {
                ScalarValue::Float64(Some(value)) if !is_comparable_as_literal(value, column_type) => None,
                value => convert_scalar(&value),
            },
        }
    }

    fn evaluate_scalar(&self, expr: &Expr) -> Option<ScalarValue> {
        let constant = Some(expr).filter(|expr| is_constant(expr))?.clone();
        simplify_expression(&self.simplifier, constant, &DFSchema::empty()).ok()?.as_literal().cloned()
    }

    /// Returns `constant` in the type of `subject`, if a value of that type equals it.
    fn find_equal_literal(&self, subject: &Expr, constant: &Expr, schema: &DFSchema) -> Option<Expr> {
        if is_constant(subject) || self.keeps_own_type(constant, subject, schema) {
            return None;
        }
        let subject_type = subject.get_type(schema).ok()?;
        let column_type = ColumnType::from_arrow(&subject_type)?;
        create_literal(
            self.evaluate_constant(constant, &column_type)?.find_equal_value(&column_type)??,
            &column_type,
        )
    }
}

/// Returns whether a comparison with the shortest digits of `value` equals one in which both sides are `DOUBLE`s.
fn is_comparable_as_literal(value: f64, column_type: &ColumnType) -> bool {
    match column_type {
        _ if !value.is_finite() => true,
        ColumnType::Float64 => true,
        ColumnType::Float32 => f64::from(value as f32) == value,
        ColumnType::Decimal { scale, .. } => value.abs() * 10f64.powi((*scale).into()) < MAX_DISTINCT_DIGITS,
        _ => value.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64,
    }
}

fn is_constant(expr: &Expr) -> bool {
    let varies = expr.exists(|node| {
        Ok(match node {
            Expr::ScalarFunction(call) => call.func.signature().volatility == Volatility::Volatile,
            Expr::Literal(..)
            | Expr::BinaryExpr(_)
            | Expr::Cast(_)
            | Expr::TryCast(_)
            | Expr::Negative(_)
            | Expr::Alias(_)
            | Expr::Case(_) => false,
            _ => true,
        })
    });
    matches!(varies, Ok(false))
}

fn convert_scalar(scalar: &ScalarValue) -> Option<Constant> {
    let create_instant =
        |count: i64, unit_ns: i64| Constant::Instant(i128::from(count) * i128::from(unit_ns));
    Some(match scalar {
        _ if scalar.is_null() => return None,
        ScalarValue::Boolean(value) => Constant::Boolean((*value)?),
        // The shortest digits that identify an `f64` are those of the literal that it was parsed from.
        ScalarValue::Float64(value) => Constant::Number(format!("{:e}", (*value)?)),
        ScalarValue::Float32(value) => Constant::Number(format!("{:e}", f64::from((*value)?))),
        ScalarValue::Decimal128(value, _, scale) => {
            Constant::Number(format!("{}e{}", (*value)?, -i32::from(*scale)))
        }
        ScalarValue::Date32(days) => create_instant((*days)?.into(), NANOSECONDS_PER_DAY),
        ScalarValue::TimestampSecond(count, _) => create_instant((*count)?, 1_000_000_000),
        ScalarValue::TimestampMillisecond(count, _) => create_instant((*count)?, 1_000_000),
        ScalarValue::TimestampMicrosecond(count, _) => create_instant((*count)?, 1_000),
        ScalarValue::TimestampNanosecond(count, _) => create_instant((*count)?, 1),
        _ if scalar.data_type().is_integer() => Constant::Number(scalar.to_string()),
        _ => Constant::Text(scalar.try_as_str()??.to_owned()),
    })
}

fn create_literal(value: Value, column_type: &ColumnType) -> Option<Expr> {
    let array = build_array(column_type, [Some(&value)]).ok()?;
    ScalarValue::try_from_array(&array, 0).ok().map(lit)
}

fn create_comparison(left: Expr, operator: ComparisonOperator, right: Expr) -> Option<Expr> {
    let (operator, _) = COMPARISON_OPERATORS.into_iter().find(|(_, candidate)| *candidate == operator)?;
    Some(binary_expr(left, operator, right))
}
