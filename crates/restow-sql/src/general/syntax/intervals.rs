//! Rewrites the amount of an interval literal that DataFusion would misread, such as `INTERVAL '1.5' DAY`.

use datafusion::sql::sqlparser::ast::{Expr, Interval, Value};

use crate::constant::parse_interval;

pub(super) fn normalize_amount(interval: &mut Interval) {
    let is_unsigned = matches!(*interval.value, Expr::Value(_));
    let mut amount = &mut *interval.value;
    while let Expr::UnaryOp { expr, .. } = amount {
        amount = expr;
    }
    let Expr::Value(literal) = amount else { return };
    match (&mut literal.value, &interval.leading_field) {
        // A float parameter has an exponent, which Arrow does not parse.
        (Value::Number(digits, _), _) if digits.contains(['e', 'E']) => {
            *digits = digits.parse::<f64>().map_or(digits.clone(), |number| number.to_string());
        }
        // The field is the least one that the interval has, and only seconds have a fraction.
        (Value::SingleQuotedString(text), Some(field))
            if !field.to_string().to_ascii_uppercase().contains("SECOND")
                && let Ok(number) = text.trim().parse::<f64>() =>
        {
            *text = number.trunc().to_string();
        }
        // Arrow would truncate a fraction of a year or a month.
        (Value::SingleQuotedString(text), None)
            if is_unsigned
                && text.contains('.')
                && text.contains(char::is_alphabetic)
                && let Some(value) = parse_interval(text) =>
        {
            let parts = [
                (value.months.into(), "months"),
                (value.days.into(), "days"),
                (value.nanoseconds, "nanoseconds"),
            ];
            let parts = parts.into_iter().filter(|(count, _)| *count != 0);
            let parts = Vec::from_iter(parts.map(|(count, unit)| format!("{count} {unit}")));
            *text = if parts.is_empty() { "0 months".to_owned() } else { parts.join(" ") };
        }
        _ => {}
    }
}
