//! Keeps the digits of numeric literals that do not fit an `f64`, their trailing zeros, and the type of those with an exponent.

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast;

use super::precedence::{PREDICATE, get_precedence};
use super::{create_cast, take_expression};
use crate::constant::scale_number;

/// An `f64` preserves every decimal number of this many significant digits.
const MAX_EXACT_FLOAT_DIGITS: usize = 15;
const SCALE_KEEPING_FUNCTIONS: [&str; 8] =
    ["abs", "coalesce", "concat", "concat_ws", "greatest", "least", "nullif", "sum"];

/// The type of the cast that keeps the form of a number, until that cast gets its label. No statement can name it.
pub(super) const NUMBER_TYPE: ast::DataType = ast::DataType::Unspecified;

/// Turns each compared number that neither an `f64` nor a decimal can hold into a string, which keeps its digits.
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
        ast::Expr::IsDistinctFrom(left, right) | ast::Expr::IsNotDistinctFrom(left, right) => {
            (left, vec![&mut **right])
        }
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
    get_long_number(expr).filter(|text| !fits_decimal(text) && !is_shortest_float(text))
}

/// Returns whether `text` has the significant digits of the shortest form of its `f64`.
fn is_shortest_float(text: &str) -> bool {
    let get_digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    text.parse::<f64>().is_ok_and(|float| get_digits(&format!("{float:e}")) == get_digits(text))
}

/// Applies [`cast_approximate_number`] to the operands that give `expr` its value. A compared number stays a literal.
pub(super) fn cast_approximate_operands(expr: &mut ast::Expr) {
    list_value_operands(expr).into_iter().for_each(cast_approximate_number);
}

fn list_value_operands(expr: &mut ast::Expr) -> Vec<&mut ast::Expr> {
    use ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments};
    match expr {
        Expr::BinaryOp { left, op, right } if get_precedence(op) > PREDICATE => vec![left, right],
        Expr::Case { conditions, else_result, .. } => {
            conditions.iter_mut().map(|branch| &mut branch.result).chain(else_result.as_deref_mut()).collect()
        }
        Expr::Dictionary(fields) => fields.iter_mut().map(|field| &mut *field.value).collect(),
        Expr::Array(array) => array.elem.iter_mut().collect(),
        Expr::Cast { expr, data_type, .. } if *data_type != NUMBER_TYPE => vec![expr],
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) => {
            let value_count = if name.to_string().eq_ignore_ascii_case("nullif") { 1 } else { usize::MAX };
            let values = list.args.iter_mut().take(value_count).filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => Vec::new(),
    }
}

/// Casts a number with an exponent, which a float parameter has too, so that it is not taken for a decimal.
fn cast_approximate_number(expr: &mut ast::Expr) {
    let mut operand = &*expr;
    while let ast::Expr::Nested(inner) | ast::Expr::UnaryOp { expr: inner, .. } = operand {
        operand = inner;
    }
    if let ast::Expr::Value(literal) = operand
        && matches!(&literal.value, ast::Value::Number(digits, _) if digits.contains(['e', 'E']))
    {
        let data_type = NUMBER_TYPE;
        let operand = Box::new(take_expression(expr));
        *expr = ast::Expr::Cast { kind: ast::CastKind::Cast, expr: operand, data_type, format: None };
    }
}

/// `expr` is the value of a column.
pub(super) fn keep_written_form(expr: &mut ast::Expr) {
    cast_approximate_number(expr);
    cast_padded_number(expr);
}

/// Applies [`cast_padded_number`] to the operands whose scale can show in the text of `expr`.
pub(super) fn cast_padded_operands(expr: &mut ast::Expr) {
    let keeps_scale = match expr {
        ast::Expr::BinaryOp { .. } | ast::Expr::Case { .. } => true,
        ast::Expr::Cast { expr, .. } => matches!(**expr, ast::Expr::Nested(_)),
        ast::Expr::Function(call) => {
            SCALE_KEEPING_FUNCTIONS.contains(&&*call.name.to_string().to_ascii_lowercase())
        }
        _ => false,
    };
    if keeps_scale {
        list_value_operands(expr).into_iter().for_each(cast_padded_number);
    }
}

/// Casts the text of a number such as `1.50`, whose `f64` would lose its scale.
fn cast_padded_number(expr: &mut ast::Expr) {
    match expr {
        ast::Expr::Nested(inner) | ast::Expr::UnaryOp { expr: inner, .. } => cast_padded_number(inner),
        ast::Expr::Value(literal) => {
            if let ast::Value::Number(digits, _) = &literal.value
                && digits.len() <= MAX_EXACT_FLOAT_DIGITS
                && fits_decimal(digits)
                && digits.ends_with('0')
                && count_fraction_digits(digits) > 1
            {
                *expr = create_cast(digits.clone(), NUMBER_TYPE);
            }
        }
        _ => {}
    }
}

fn fits_decimal(text: &str) -> bool {
    !text.contains(['e', 'E'])
        && text.bytes().filter(u8::is_ascii_digit).count() <= DECIMAL128_MAX_PRECISION.into()
}

fn get_long_number(expr: &ast::Expr) -> Option<String> {
    let (sign, operand) = match expr {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => ("-", &**expr),
        _ => ("", expr),
    };
    let ast::Expr::Value(value) = operand else { return None };
    let ast::Value::Number(digits, _) = &value.value else { return None };
    // An exponent can be outside the range of an `f64`.
    let is_long = (digits.len() > MAX_EXACT_FLOAT_DIGITS || digits.contains(['e', 'E']))
        && digits.parse::<i64>().is_err();
    (is_long && digits.parse::<f64>().is_ok()).then(|| format!("{sign}{digits}"))
}

/// Turns a number without an exponent into a decimal if an `f64` would change its digits.
pub(super) fn keep_all_digits(expr: &mut ast::Expr) {
    let Some(text) = get_long_number(expr).filter(|text| fits_decimal(text)) else { return };
    let scale = count_fraction_digits(&text);
    let Ok(float) = text.parse::<f64>() else { return };
    let is_exact = scale > 0 && scale_number(&float.to_string(), scale) == scale_number(&text, scale);
    if !is_exact && text.parse::<u64>().is_err() {
        *expr = create_decimal(text);
    }
}

/// Turns a number that is cast to text into a decimal, so that it keeps its trailing zeros.
pub(super) fn convert_to_decimal(operand: &mut ast::Expr, target: &ast::DataType) {
    use ast::DataType::{Char, String, Text, Varchar};
    let operand = match operand {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => &mut **expr,
        _ => operand,
    };
    if let (ast::Expr::Value(value), Text | Varchar(_) | Char(_) | String(_)) = (&*operand, target)
        && let ast::Value::Number(text, _) = &value.value
        && fits_decimal(text)
    {
        *operand = create_decimal(text.clone());
    }
}

fn count_fraction_digits(text: &str) -> i64 {
    text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as i64)
}

fn create_decimal(text: String) -> ast::Expr {
    let digit_count = text.trim_start_matches('0').bytes().filter(u8::is_ascii_digit).count();
    let size =
        ast::ExactNumberInfo::PrecisionAndScale(digit_count.max(1) as u64, count_fraction_digits(&text));
    create_cast(text, ast::DataType::Decimal(size))
}
