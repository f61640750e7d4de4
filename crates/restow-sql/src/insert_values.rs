//! Converts each value of `INSERT ... VALUES` to the type of its column.
//!
//! The planner would first give the values of a column one common type, so one row could change another.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CastKind, DataType, ExactNumberInfo, Expr, Query, SelectItem, SetExpr, TimezoneInfo,
    UnaryOperator, Value, visit_expressions,
};
use restow_types::{Column, ColumnType, LogicalType, get_nanoseconds_per_unit};

use crate::parameters::replace_nan_parameter;

/// Returns `source` with the same rows, each converted to `targets` as if it were the only one.
pub(crate) fn assign_column_types(mut source: Query, targets: &[Column]) -> Query {
    let mut query = &mut source;
    // A later clause would see the converted values.
    while query.order_by.is_none() && query.pipe_operators.is_empty() {
        match &mut *query.body {
            SetExpr::Query(inner) => query = inner,
            SetExpr::Values(values) => {
                for (index, target) in targets.iter().enumerate() {
                    let column = values.rows.iter_mut().filter_map(|row| row.get_mut(index));
                    let mut values = Vec::from_iter(column);
                    values.iter_mut().for_each(|value| replace_missing_value(value, target));
                    convert_column(values, target);
                }
                break;
            }
            SetExpr::Select(select) => {
                let mut used_names = HashSet::new();
                let _ = visit_expressions(&*select, |expr| {
                    if let Expr::Identifier(name) = expr {
                        used_names.insert(name.value.to_lowercase());
                    }
                    ControlFlow::<()>::Continue(())
                });
                let has_filter = select.having.is_some() || select.qualify.is_some();
                for (item, target) in select.projection.iter_mut().zip(targets) {
                    // `HAVING` and `QUALIFY` would see the converted value.
                    if has_filter
                        && matches!(item, SelectItem::ExprWithAlias { alias, .. } if used_names.contains(&alias.value.to_lowercase()))
                    {
                        continue;
                    }
                    // The position of an item after a wildcard is unknown.
                    let (SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }) =
                        item
                    else {
                        break;
                    };
                    replace_missing_value(value, target);
                    // Only a cast keeps the trailing zeros of a number such as `1.50`.
                    if target.column_type == ColumnType::String
                        && get_number(value).is_some_and(|number| number.contains('.'))
                    {
                        add_cast(value, DataType::Text);
                    }
                }
                break;
            }
            _ => break,
        }
    }
    source
}

fn replace_missing_value(value: &mut Expr, target: &Column) {
    if !matches!(target.column_type, ColumnType::Float32 | ColumnType::Float64) {
        replace_nan_parameter(value);
    }
}

/// Literals become strings, which are parsed a batch at a time. A cast is planned for each row.
fn convert_column(mut values: Vec<&mut Expr>, target: &Column) {
    let column_type = &target.column_type;
    let data_type = match &target.logical_type {
        None => get_sql_type(column_type),
        Some(LogicalType::Json) => DataType::JSON,
        Some(LogicalType::Array(element_type)) => {
            DataType::Array(ArrayElemTypeDef::SquareBracket(get_sql_type(element_type).into(), None))
        }
    };
    if target.is_array() {
        // A cast would make an array of the number, where its text is rejected.
        for value in &mut values {
            if let Some(number) = get_number(value) {
                **value = Expr::value(Value::SingleQuotedString(number));
            }
        }
    }
    match values.iter().map(|value| convert_to_string(value, column_type)).collect::<Option<Vec<_>>>() {
        Some(strings) => values.into_iter().zip(strings).for_each(|(value, text)| *value = Expr::value(text)),
        None => values.into_iter().for_each(|value| add_cast(value, data_type.clone())),
    }
}

/// Returns a string or a null whose cast to `column_type` is that of `value`.
fn convert_to_string(value: &Expr, column_type: &ColumnType) -> Option<Value> {
    if let Expr::Value(literal) = value
        && matches!(literal.value, Value::Null | Value::SingleQuotedString(_))
    {
        return Some(literal.value.clone());
    }
    let number = get_number(value)?;
    let data_type = column_type.to_arrow();
    let text = match number.parse::<i128>() {
        Ok(integer) if data_type.is_numeric() || data_type.is_string() => integer.to_string(),
        _ if data_type.is_floating() || data_type.is_decimal() => number,
        _ => return None,
    };
    Some(Value::SingleQuotedString(text))
}

fn get_number(value: &Expr) -> Option<String> {
    let (sign, operand) = match value {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => ("-", &**expr),
        _ => ("", value),
    };
    let Expr::Value(literal) = operand else { return None };
    let Value::Number(digits, _) = &literal.value else { return None };
    Some(format!("{sign}{digits}"))
}

fn add_cast(value: &mut Expr, data_type: DataType) {
    let expr = Box::new(std::mem::replace(value, Expr::value(Value::Null)));
    *value = Expr::Cast { kind: CastKind::Cast, expr, data_type, format: None };
}

/// The cast to the column changes no value of the returned type that the column can hold.
fn get_sql_type(column_type: &ColumnType) -> DataType {
    use ColumnType::*;
    match column_type {
        Boolean => DataType::Boolean,
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 => DataType::BigInt(None),
        UInt64 => DataType::BigIntUnsigned(None),
        Float32 => DataType::Real,
        Float64 => DataType::DoublePrecision,
        Decimal { precision, scale: scale @ 0.. } => {
            DataType::Decimal(ExactNumberInfo::PrecisionAndScale((*precision).into(), (*scale).into()))
        }
        // SQL has no type with a negative scale.
        Decimal { .. } | String => DataType::Text,
        Binary => DataType::Bytea,
        Date => DataType::Date,
        Timestamp { unit, .. } => {
            let precision = 9 - get_nanoseconds_per_unit(*unit).ilog10();
            DataType::Timestamp(Some(precision.into()), TimezoneInfo::None)
        }
    }
}
