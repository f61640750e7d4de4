//! Evaluates literals, and timestamps that are offset by an interval.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Interval, UnaryOperator, Value,
};

use super::Scope;
use super::syntax::recognize_call;
use crate::sql::constant::{Constant, get_interval_nanoseconds};

impl Scope<'_> {
    pub(super) fn parse_constant(&self, expr: &Expr) -> Option<Constant> {
        let Expr::BinaryOp { left, op, right } = expr else {
            return parse_literal(expr).or_else(|| self.parse_timestamp(expr));
        };
        let (Constant::Instant(instant), Expr::Interval(interval)) = (self.parse_timestamp(left)?, &**right)
        else {
            return None;
        };
        match op {
            BinaryOperator::Plus => Some(Constant::Instant(instant + parse_interval(interval)?)),
            BinaryOperator::Minus => Some(Constant::Instant(instant - parse_interval(interval)?)),
            _ => None,
        }
    }

    fn parse_timestamp(&self, expr: &Expr) -> Option<Constant> {
        if let Expr::Function(function) = expr {
            let ((name, arguments), query) = (recognize_call(function)?, &self.table.query);
            let is_now = name.eq_ignore_ascii_case("now") && query.options.find_program(name).is_none();
            return (is_now && arguments.is_empty()).then(|| Constant::from_time(query.started_at));
        }
        match recognize_typed_string(expr)? {
            (DataType::Timestamp(None, _), text) => Constant::parse_instant(text),
            _ => None,
        }
    }
}

/// Parses a number, a string, a boolean or a date.
pub(super) fn parse_literal(expr: &Expr) -> Option<Constant> {
    match expr {
        Expr::Value(value) => match &value.value {
            Value::Number(text, _) => Some(Constant::Number(text.clone())),
            Value::SingleQuotedString(text) => Some(Constant::Text(text.clone())),
            Value::Boolean(value) => Some(Constant::Boolean(*value)),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(**expr, Expr::Value(_)) => {
            let Constant::Number(text) = parse_literal(expr)? else { return None };
            Some(Constant::Number(format!("-{text}")))
        }
        _ => match recognize_typed_string(expr)? {
            (DataType::Date, text) if text.len() == "YYYY-MM-DD".len() => Constant::parse_instant(text),
            _ => None,
        },
    }
}

/// Recognizes `type 'text'`, `'text'::type` and `CAST('text' AS type)`.
fn recognize_typed_string(expr: &Expr) -> Option<(&DataType, &str)> {
    let (data_type, value) = match expr {
        Expr::TypedString(typed) => (&typed.data_type, &typed.value),
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
            let Expr::Value(value) = &**expr else { return None };
            (data_type, value)
        }
        _ => return None,
    };
    let Value::SingleQuotedString(text) = &value.value else { return None };
    Some((data_type, text))
}

/// Returns the nanoseconds in `INTERVAL '3 days'` or `INTERVAL 3 DAY`.
fn parse_interval(interval: &Interval) -> Option<i128> {
    let Interval {
        value,
        leading_field,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    } = interval
    else {
        return None;
    };
    let (Constant::Text(amount) | Constant::Number(amount)) = parse_literal(value)? else { return None };
    let text = match leading_field {
        Some(unit) => format!("{amount} {unit}"),
        None => amount,
    };
    get_interval_nanoseconds(parse_interval_month_day_nano(&text).ok()?).map(i128::from)
}
