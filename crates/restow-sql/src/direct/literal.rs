//! Evaluates literals, and timestamps that are offset by an interval.

use std::borrow::Cow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Interval, TimezoneInfo, UnaryOperator, Value,
};

use super::syntax::recognize_call;
use super::{Literal, Scope};
use crate::constant::{Constant, get_interval_nanoseconds, parse_interval};
use crate::parameters::parse_placeholder_number;

impl Scope<'_> {
    pub(super) fn parse_constant(&self, expr: &Expr) -> Option<Constant> {
        let Expr::BinaryOp { left, op, right } = expr else {
            return self.parse_literal(expr).or_else(|| self.parse_timestamp(expr));
        };
        let (Constant::Instant(instant), Expr::Interval(interval)) = (self.parse_timestamp(left)?, &**right)
        else {
            return None;
        };
        if self.find_local_zone().is_some() && !matches!(**left, Expr::Function(_)) {
            return None;
        }
        match op {
            BinaryOperator::Plus => Some(Constant::Instant(instant + self.parse_interval(interval)?)),
            BinaryOperator::Minus => Some(Constant::Instant(instant - self.parse_interval(interval)?)),
            _ => None,
        }
    }

    fn parse_timestamp(&self, expr: &Expr) -> Option<Constant> {
        if let Expr::Function(function) = expr {
            let ((name, arguments), query) = (recognize_call(function)?, &self.table.query);
            let is_now = name.eq_ignore_ascii_case("now") && query.options.find_program(name).is_none();
            return (is_now && arguments.is_empty()).then(|| Constant::from_time(query.started_at));
        }
        match self.recognize_typed_string(expr)? {
            (DataType::Timestamp(None, zone), text) => {
                self.parse_instant(&text, matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone))
            }
            _ => None,
        }
    }

    /// Parses a number, a string, a boolean or a date.
    pub(super) fn parse_literal(&self, expr: &Expr) -> Option<Constant> {
        match expr {
            Expr::Value(value) => self.convert_value(&value.value),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(**expr, Expr::Value(_)) => {
                let Constant::Number(text) = self.parse_literal(expr)? else { return None };
                Some(Constant::Number(format!("-{text}")))
            }
            _ => match self.recognize_typed_string(expr)? {
                (DataType::Date, text) if text.len() == "YYYY-MM-DD".len() => {
                    self.parse_instant(&text, false)
                }
                _ => None,
            },
        }
    }

    pub(super) fn find_literal(&self, placeholder: &str) -> Option<&Literal> {
        self.literals.get(parse_placeholder_number(placeholder).ok()? - 1)
    }

    pub(super) fn parse_list(&self, list: &[Expr]) -> Option<Cow<'_, [Constant]>> {
        if let [Expr::Value(value)] = list
            && let Value::Placeholder(name) = &value.value
            && let Literal::List(items) = self.find_literal(name)?
        {
            return Some(items.into());
        }
        list.iter().map(|item| self.parse_constant(item)).collect()
    }

    fn convert_value(&self, value: &Value) -> Option<Constant> {
        match value {
            Value::Number(text, _) => Some(Constant::Number(text.clone())),
            Value::SingleQuotedString(text) => Some(Constant::Text(text.clone())),
            Value::Boolean(value) => Some(Constant::Boolean(*value)),
            Value::Placeholder(name) => match self.find_literal(name)? {
                Literal::Scalar(constant) => Some(constant.clone()),
                Literal::List(_) => None,
            },
            _ => None,
        }
    }

    /// Recognizes `type 'text'`, `'text'::type` and `CAST('text' AS type)`.
    fn recognize_typed_string<'a>(&self, expr: &'a Expr) -> Option<(&'a DataType, String)> {
        let (data_type, value) = match expr {
            Expr::TypedString(typed) => (&typed.data_type, &typed.value),
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                let Expr::Value(value) = &**expr else { return None };
                (data_type, value)
            }
            _ => return None,
        };
        let Constant::Text(text) = self.convert_value(&value.value)? else { return None };
        Some((data_type, text))
    }

    /// Returns the nanoseconds in `INTERVAL '3 days'` or `INTERVAL 3 DAY`.
    fn parse_interval(&self, interval: &Interval) -> Option<i128> {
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
        let (Constant::Text(amount) | Constant::Number(amount)) = self.parse_literal(value)? else {
            return None;
        };
        let text = match leading_field {
            Some(unit) => format!("{} {unit}", amount.parse::<i64>().ok()?),
            None => amount,
        };
        // A local day can have 23 or 25 hours.
        get_interval_nanoseconds(
            parse_interval(&text).filter(|it| it.days == 0 || self.find_local_zone().is_none())?,
        )
        // The general planner decides on the precision of the sum.
        .filter(|length_ns| length_ns % 1000 == 0)
        .map(i128::from)
    }
}
