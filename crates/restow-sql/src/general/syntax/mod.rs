//! Rewrites the expressions of a syntax tree that DataFusion's planner would misread or reject.

mod aggregates;
mod comparisons;
mod grouping;
mod intervals;
mod numbers;
mod order;
mod precedence;
mod row_markers;
mod scope_columns;
pub(super) mod scopes;

use std::collections::HashMap;

use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, GroupByExpr, Ident, OrderByKind, Query, Select, SelectFlavor, SelectItem, SetExpr,
    TimezoneInfo, UnaryOperator, Value,
};
use restow_types::Result;

use self::precedence::{PREDICATE, get_operation_precedence, get_precedence};
use super::functions::{COMPARE_VALUES, LABEL, LIKE_PATTERN, has_nanoseconds};
use super::json_functions::{CAST_TO_JSON, JSON_TEXT, JSON_VALUE, TRY_CAST_TO_JSON};
use super::labels::{DEFAULT_TIMESTAMP_LABEL, NUMBER_LABEL};
use super::session::SESSION;
use crate::constant::has_zone;
use crate::parse::get_single_identifier;

const RANKING_FUNCTIONS: [&str; 4] = ["dense_rank", "ntile", "rank", "row_number"];

#[derive(Default)]
pub(super) struct ExpressionRewriter {
    /// The number of each distinct subquery, by its text.
    subquery_numbers: HashMap<String, usize>,
}

/// Runs before the expressions of `query` are rewritten.
pub(super) fn prepare_query(query: &mut Query) {
    if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
        keys.iter_mut().for_each(|key| order::remove_parentheses(&mut key.expr));
    }
    let mut pending = vec![&mut *query.body];
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::SetOperation { left, right, .. } => pending.extend([&mut **left, &mut **right]),
            SetExpr::Values(values) => {
                values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(numbers::keep_written_form)
            }
            _ => {}
        }
    }
}

/// Runs before the expressions of `select` are rewritten, and after its outputs have been named.
pub(super) fn prepare_select(select: &mut Select) {
    // The planner would give `FROM t` no columns.
    if select.flavor == SelectFlavor::FromFirstNoSelect {
        select.flavor = SelectFlavor::Standard;
        select.projection.push(SelectItem::Wildcard(Default::default()));
    }
    for item in &mut select.projection {
        if let SelectItem::ExprWithAlias { expr, .. } = item {
            numbers::keep_written_form(expr);
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        keys.iter_mut().for_each(order::remove_parentheses);
    }
}

pub(super) fn is_random_call(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    get_single_identifier(&call.name)
        .and_then(|name| SESSION.scalar_functions().get(&name.value.to_ascii_lowercase()))
        .is_some_and(|function| function.signature().volatility == Volatility::Volatile)
}

impl ExpressionRewriter {
    /// Runs before the operands of `expr` are rewritten.
    pub fn enter_expression(&mut self, expr: &mut Expr) {
        precedence::regroup_operators(expr);
        comparisons::expand_comparison(expr);
        grouping::expand_grouping_sets(expr);
        numbers::quote_long_numbers(expr);
        numbers::cast_approximate_operands(expr);
        numbers::cast_padded_operands(expr);
        // The planner would read the text as a local time.
        if let Expr::AtTimeZone { timestamp, .. } = expr
            && let Expr::Value(literal) = skip_parentheses(timestamp)
            && let Some(text) = get_text(&literal.value).filter(|text| has_zone(text))
        {
            **timestamp = create_cast(text.to_owned(), DataType::Timestamp(None, TimezoneInfo::WithTimeZone));
        }
    }

    /// Runs after the operands of `expr` have been rewritten.
    pub fn leave_expression(&mut self, expr: &mut Expr) -> Result<()> {
        label_predicate_operands(expr);
        match expr {
            // DataFusion would plan the elements without the columns of outer queries.
            Expr::Array(array) => *expr = create_call("make_array", std::mem::take(&mut array.elem)),
            // The planner's hook sees only calls.
            Expr::Case { conditions, else_result, .. } => {
                let mut results =
                    conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref());
                if results.any(
                    |result| matches!(result, Expr::Value(literal) if get_text(&literal.value).is_some()),
                ) {
                    add_label(expr, String::new());
                }
            }
            Expr::Interval(interval) => intervals::normalize_amount(interval),
            // DataFusion would put the sign before the text, where it negates only the first field.
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand }
                if matches!(**operand, Expr::Interval(_)) =>
            {
                **operand = Expr::Nested(Box::new(take_expression(operand)));
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => label_parentheses(operand, PREDICATE),
            Expr::Value(_) => numbers::keep_all_digits(expr),
            Expr::TypedString(literal) => {
                set_default_precision(&mut literal.data_type, get_text(&literal.value.value));
                if let DataType::Dec(_) | DataType::Decimal(_) | DataType::Numeric(_) = literal.data_type {
                    let label = literal.data_type.to_string();
                    add_label(expr, label);
                }
            }
            Expr::Cast { expr: operand, data_type: DataType::JSON | DataType::JSONB, kind, .. } => {
                let is_strict = matches!(kind, CastKind::Cast | CastKind::DoubleColon);
                let name = if is_strict { CAST_TO_JSON } else { TRY_CAST_TO_JSON };
                *expr = create_call(name, vec![take_expression(operand)]);
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::Arrow | BinaryOperator::LongArrow), right } => {
                let name = if *op == BinaryOperator::Arrow { JSON_VALUE } else { JSON_TEXT };
                *expr = create_call(name, vec![take_expression(left), take_expression(right)]);
            }
            Expr::BinaryOp { left, op: BinaryOperator::PGOverlap, right } => {
                *expr = create_call("array_has_any", vec![take_expression(left), take_expression(right)]);
            }
            Expr::Cast { data_type, .. } if *data_type == numbers::NUMBER_TYPE => {
                *data_type = DataType::DoublePrecision;
                add_label(expr, NUMBER_LABEL.to_owned());
            }
            Expr::Cast { expr: operand, data_type, .. } => {
                numbers::convert_to_decimal(operand, data_type);
                let text =
                    if let Expr::Value(literal) = &**operand { get_text(&literal.value) } else { None };
                let is_default = set_default_precision(data_type, text) && text.is_none();
                let label =
                    if is_default { DEFAULT_TIMESTAMP_LABEL.to_owned() } else { data_type.to_string() };
                add_label(expr, label);
            }
            // DataFusion's ranks are unsigned, so arithmetic on them would give decimals.
            Expr::Function(call)
                if call.over.is_some() && RANKING_FUNCTIONS.contains(&&*call.name.to_string()) =>
            {
                let operand = Box::new(take_expression(expr));
                *expr = Expr::Cast {
                    kind: CastKind::Cast,
                    expr: operand,
                    data_type: DataType::BigInt(None),
                    format: None,
                };
            }
            Expr::Function(call) => aggregates::rewrite_call(call)?,
            // A call that is created any earlier would get its name in lowercase.
            Expr::BinaryOp { left, op: BinaryOperator::Custom(name), right } if name == COMPARE_VALUES => {
                *expr = create_call(COMPARE_VALUES, vec![take_expression(left), take_expression(right)])
            }
            Expr::BinaryOp { left, op, right } => {
                label_parentheses(left, get_precedence(op));
                label_parentheses(right, get_precedence(op) + 1);
            }
            Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
                if let Some(escape) = escape_char.take() {
                    **pattern = create_call(LIKE_PATTERN, vec![take_expression(pattern), *escape]);
                }
            }
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => {
                // The planner must see the subquery itself.
                if remove_subquery_label(right) {
                    self.label_subquery(expr);
                } else {
                    comparisons::convert_any_to_all(expr);
                }
            }
            Expr::InSubquery { expr: subject, .. } => {
                comparisons::add_tuple_prefix(subject);
                self.label_subquery(expr)
            }
            Expr::Subquery(_) | Expr::Exists { .. } => self.label_subquery(expr),
            _ => {}
        }
        Ok(())
    }

    fn label_subquery(&mut self, expr: &mut Expr) {
        let next_number = self.subquery_numbers.len();
        let number = *self.subquery_numbers.entry(expr.to_string()).or_insert(next_number);
        add_label(expr, number.to_string());
    }
}

/// Gives a `TIMESTAMP` without a precision microseconds, unless the literal `text` has more digits, and returns
/// whether `data_type` was one. DataFusion would use nanoseconds, which end in the year 2262.
fn set_default_precision(data_type: &mut DataType, text: Option<&str>) -> bool {
    let DataType::Timestamp(precision @ None, _) = data_type else { return false };
    *precision = Some(if text.is_some_and(has_nanoseconds) { 9 } else { 6 });
    true
}

fn get_text(value: &Value) -> Option<&str> {
    if let Value::SingleQuotedString(text) = value { Some(text) } else { None }
}

/// Labels an operation whose precedence is below `min_precedence`, so that it needs its parentheses.
fn label_parentheses(operand: &mut Expr, min_precedence: u8) {
    if get_operation_precedence(skip_parentheses(operand)) < min_precedence {
        add_label(operand, String::new());
    }
}

fn label_predicate_operands(expr: &mut Expr) {
    use Expr::*;
    let operands: Vec<&mut Expr> = match expr {
        IsNull(operand)
        | IsNotNull(operand)
        | IsTrue(operand)
        | IsNotTrue(operand)
        | IsFalse(operand)
        | IsNotFalse(operand)
        | IsUnknown(operand)
        | IsNotUnknown(operand)
        | InList { expr: operand, .. } => vec![operand],
        IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => vec![left, right],
        Between { expr, low, high, .. } => vec![expr, low, high],
        _ => return,
    };
    operands.into_iter().for_each(|operand| label_parentheses(operand, PREDICATE + 1));
}

fn skip_parentheses(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn add_label(expr: &mut Expr, label: String) {
    *expr = create_call(LABEL, vec![take_expression(expr), Expr::value(Value::SingleQuotedString(label))]);
}

/// Returns whether `expr` was a labeled subquery.
fn remove_subquery_label(expr: &mut Expr) -> bool {
    if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
        && name.0.first().and_then(|part| part.as_ident()).is_some_and(|name| name.value == LABEL)
        && let FunctionArg::Unnamed(FunctionArgExpr::Expr(subquery @ Expr::Subquery(_))) = &mut list.args[0]
    {
        *expr = take_expression(subquery);
        return true;
    }
    false
}

fn take_expression(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

fn quote_name(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

fn create_call(name: &str, arguments: Vec<Expr>) -> Expr {
    let args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)));
    let list = FunctionArgumentList { duplicate_treatment: None, args: args.collect(), clauses: Vec::new() };
    Expr::Function(Function {
        name: quote_name(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(list),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

fn create_cast(text: String, data_type: DataType) -> Expr {
    let expr = Box::new(Expr::value(Value::SingleQuotedString(text)));
    Expr::Cast { kind: CastKind::Cast, expr, data_type, format: None }
}

fn create_operation(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Box::new(Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }))
}

/// Joins `operands` by `AND` or `OR` in a balanced tree. Returns `None` if there are none.
fn connect_operands(mut operands: Vec<Expr>, op: &BinaryOperator) -> Option<Expr> {
    if operands.len() <= 1 {
        return operands.pop();
    }
    let right = operands.split_off(operands.len() / 2);
    Some(create_operation(connect_operands(operands, op)?, op.clone(), connect_operands(right, op)?))
}
