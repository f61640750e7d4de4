//! Gives constants the types of the values that they are compared with, before DataFusion coerces either.
//!
//! DataFusion would cast the other side instead: integers and decimals to floats, which rounds, floats to
//! decimals, which fails on NaN, and timestamps to nanoseconds, which overflows.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Volatility, binary_expr, cast, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::optimizer::{OptimizerConfig, OptimizerContext};
use datafusion::sql::sqlparser::ast;
use restow_format::build_array;
use restow_scan::ComparisonOperator;
use restow_types::{ColumnType, Value};

use super::expression::{COMPARISON_OPERATORS, convert_comparison_operator, rewrite_expressions};
use crate::sql::constant::{Constant, NANOSECONDS_PER_DAY, scale_number};

/// An `f64` preserves every decimal number of this many significant digits.
const MAX_EXACT_FLOAT_DIGITS: usize = 15;

struct Binder {
    simplifier: ExprSimplifier,
}

/// Turns each compared number that DataFusion would round to an `f64` into a string, which keeps its digits.
pub(super) fn quote_long_numbers(expr: &mut ast::Expr) {
    use ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let (subject, operands) = match expr {
        ast::Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
            match quote_long_number(left) {
                Some(_) => (right, vec![&mut **left]),
                None => (left, vec![&mut **right]),
            }
        }
        ast::Expr::Between { expr, low, high, .. } => (expr, vec![&mut **low, &mut **high]),
        ast::Expr::InList { expr, list, .. } => (expr, list.iter_mut().collect()),
        _ => return,
    };
    if matches!(**subject, ast::Expr::Value(_)) {
        return;
    }
    for operand in operands {
        if let Some(text) = quote_long_number(operand) {
            *operand = ast::Expr::value(ast::Value::SingleQuotedString(text));
        }
    }
}

fn quote_long_number(expr: &ast::Expr) -> Option<String> {
    let (sign, operand) = match expr {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => ("-", &**expr),
        _ => ("", expr),
    };
    let ast::Expr::Value(value) = operand else { return None };
    let ast::Value::Number(digits, _) = &value.value else { return None };
    let is_long = digits.len() > MAX_EXACT_FLOAT_DIGITS && digits.parse::<i64>().is_err();
    (is_long && digits.parse::<f64>().is_ok()).then(|| format!("{sign}{digits}"))
}

/// Returns a simplifier in which `now()` is the start of the query.
pub(super) fn create_simplifier(context: &OptimizerContext, schema: DFSchemaRef) -> ExprSimplifier {
    let builder = SimplifyContext::builder()
        .with_schema(schema)
        .with_config_options(context.options())
        .with_query_execution_start_time(context.query_execution_start_time());
    ExprSimplifier::new(builder.build())
}

pub(super) fn bind_constants(plan: LogicalPlan, context: &OptimizerContext) -> Result<LogicalPlan> {
    let binder = Binder { simplifier: create_simplifier(context, DFSchema::empty().into()) };
    rewrite_expressions(plan, |expr, schema| {
        expr.transform_up(|expr| {
            Ok(match binder.bind_expression(&expr, schema) {
                Some(bound) => Transformed::yes(bound),
                None => Transformed::no(expr),
            })
        })
    })
}

impl Binder {
    fn bind_expression(&self, expr: &Expr, schema: &DFSchema) -> Option<Expr> {
        match expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::Plus | Operator::Minus | Operator::Multiply),
                right,
            }) => {
                let convert = |literal, other: &Expr| {
                    convert_to_decimal(literal)
                        .filter(|_| other.get_type(schema).is_ok_and(|other| other.is_decimal()))
                };
                convert(right, left)
                    .map(|right| binary_expr(*left.clone(), *op, right))
                    .or_else(|| Some(binary_expr(convert(left, right)?, *op, *right.clone())))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.bind_comparison(left, convert_comparison_operator(*op)?, right, schema)
            }
            Expr::Between(Between { expr, negated, low, high }) => {
                let bind_limit = |operator, limit: &Expr| {
                    let unbound = || create_comparison(*expr.clone(), operator, limit.clone());
                    self.bind_comparison(expr, operator, limit, schema).or_else(unbound)
                };
                let lower_bound = bind_limit(ComparisonOperator::GreaterOrEqual, low)?;
                let range = lower_bound.and(bind_limit(ComparisonOperator::LessOrEqual, high)?);
                Some(if *negated { !range } else { range })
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
        let (left_type, right_type) = (left.get_type(schema).ok()?, right.get_type(schema).ok()?);
        match (is_constant(left), is_constant(right)) {
            (false, true) => self.compare_with_constant(left, &left_type, operator, right),
            (true, false) => self.compare_with_constant(right, &right_type, operator.swap_operands(), left),
            (true, true) if left_type.is_floating() && right_type.is_floating() => {
                let canonicalize = |side| {
                    create_literal(
                        self.evaluate_constant(side)?.find_equal_value(&ColumnType::Float64)??,
                        &ColumnType::Float64,
                    )
                };
                create_comparison(canonicalize(left)?, operator, canonicalize(right)?)
            }
            _ if left_type.is_floating() && right_type.is_decimal()
                || left_type.is_decimal() && right_type.is_floating() =>
            {
                create_comparison(
                    cast(left.clone(), DataType::Float64),
                    operator,
                    cast(right.clone(), DataType::Float64),
                )
            }
            _ => None,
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
        let (operator, value) = self.evaluate_constant(constant)?.bind_comparison(operator, &column_type)?;
        create_comparison(subject.clone(), operator, create_literal(value, &column_type)?)
    }

    fn bind_in_list(&self, InList { expr, list, negated }: &InList, schema: &DFSchema) -> Option<Expr> {
        let subject_type = expr.get_type(schema).ok().filter(|_| !is_constant(expr))?;
        let column_type = ColumnType::from_arrow(&subject_type)?;
        let mut items = Vec::new();
        for item in list {
            match self.evaluate_constant(item).and_then(|constant| constant.find_equal_value(&column_type)) {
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

    fn evaluate_constant(&self, expr: &Expr) -> Option<Constant> {
        match expr {
            Expr::Literal(value, _) => convert_scalar(value),
            // A cast would fail outside the years 1677 to 2262.
            Expr::Cast(cast)
                if matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _))
                    && let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = &*cast.expr =>
            {
                Constant::parse_instant(text)
            }
            _ if is_constant(expr) => {
                let coerced = self.simplifier.coerce(expr.clone(), &DFSchema::empty()).ok()?;
                convert_scalar(self.simplifier.simplify(coerced).ok()?.as_literal()?)
            }
            _ => None,
        }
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

/// Returns the decimal that a literal such as `1.10` was written as, without trailing zeros.
fn convert_to_decimal(literal: &Expr) -> Option<Expr> {
    let ScalarValue::Float64(Some(value)) = literal.as_literal()? else { return None };
    let text = value.to_string();
    let scale = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let precision = text.bytes().filter(u8::is_ascii_digit).count();
    let floor = scale_number(&text, scale as i64).filter(|floor| floor.is_exact)?;
    (precision <= usize::from(DECIMAL128_MAX_PRECISION))
        .then(|| lit(ScalarValue::Decimal128(Some(floor.value), precision as u8, scale as i8)))
}

fn create_literal(value: Value, column_type: &ColumnType) -> Option<Expr> {
    let array = build_array(column_type, [Some(&value)]).ok()?;
    ScalarValue::try_from_array(&array, 0).ok().map(lit)
}

fn create_comparison(left: Expr, operator: ComparisonOperator, right: Expr) -> Option<Expr> {
    let (operator, _) = COMPARISON_OPERATORS.into_iter().find(|(_, candidate)| *candidate == operator)?;
    Some(binary_expr(left, operator, right))
}
