//! The meaning of a plan, computed one row at a time without any of the engine's code.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use restow_scan::*;
use restow_types::{ColumnId, ColumnType, TableSchema, Value};

use crate::fixture::{Container, Row};

/// The query must fail with `InvalidInput`.
#[derive(Debug)]
pub struct Failure;

type Evaluation = Result<Option<Value>, Failure>;

pub fn infer_type(expression: &Expression, schema: &TableSchema) -> ColumnType {
    match expression {
        Expression::Column(id) => {
            schema.get_column(*id).map_or(ColumnType::Int64, |column| column.column_type.clone())
        }
        Expression::Literal { column_type, .. } | Expression::Cast { column_type, .. } => column_type.clone(),
        Expression::Lookup { values, .. } => values.column_type.clone(),
        Expression::Arithmetic { left: input, .. }
        | Expression::Function { input, .. }
        | Expression::Case { otherwise: input, .. }
        | Expression::TimeBucket { input, .. } => infer_type(input, schema),
        _ => ColumnType::Boolean,
    }
}

/// Returns the least and the greatest value of an integer type.
pub fn get_integer_range(column_type: &ColumnType) -> Option<(i128, i128)> {
    let data_type = column_type.to_arrow();
    let value_count = 1i128 << (8 * data_type.primitive_width().filter(|_| data_type.is_integer())?);
    Some(if data_type.is_signed_integer() {
        (-value_count / 2, value_count / 2 - 1)
    } else {
        (0, value_count - 1)
    })
}

/// Wraps `value` into an integer type.
pub fn create_integer(value: i128, column_type: &ColumnType) -> Value {
    let (min, max) = get_integer_range(column_type).unwrap();
    let value = value.wrapping_sub(min).rem_euclid(max - min + 1) + min;
    if min < 0 { Value::Int(value as i64) } else { Value::UInt(value as u64) }
}

fn create_float(value: f64, column_type: &ColumnType) -> Value {
    Value::Float(if *column_type == ColumnType::Float32 { f64::from(value as f32) } else { value })
}

fn convert_to_integer(value: &Value) -> i128 {
    match value {
        Value::Int(value) => (*value).into(),
        Value::UInt(value) => (*value).into(),
        Value::Decimal(value) => *value,
        _ => panic!("{value:?} is not an integer"),
    }
}

fn create_checked_integer(value: i128, column_type: &ColumnType) -> Result<Value, Failure> {
    Some(create_integer(value, column_type))
        .filter(|result| convert_to_integer(result) == value)
        .ok_or(Failure)
}

/// Returns 0 if `expression` cannot fail, 1 if it can only overflow, 3 if it calls a program, and else 2.
fn get_stage(expression: &Expression, schema: &TableSchema) -> u8 {
    let range = get_integer_range(&infer_type(expression, schema));
    let can_fail = match (expression, range) {
        (Expression::Program { .. }, _) => return 3,
        (
            Expression::Arithmetic {
                operator: ArithmeticOperator::Divide | ArithmeticOperator::Remainder,
                right,
                ..
            },
            Some(_),
        ) => {
            !matches!(&**right, Expression::Literal { value: Some(value), .. } if ![0, -1].contains(&convert_to_integer(value)))
        }
        (Expression::Cast { input, .. }, Some((min, max))) => {
            get_integer_range(&infer_type(input, schema)).is_none_or(|input| input.0 < min || input.1 > max)
        }
        _ => false,
    };
    let can_overflow = range.is_some()
        && matches!(
            expression,
            Expression::Function { function: NumericFunction::Negate, .. }
                | Expression::Arithmetic {
                    operator: ArithmeticOperator::Add
                        | ArithmeticOperator::Subtract
                        | ArithmeticOperator::Multiply,
                    ..
                }
        );
    let is_signed_abs = matches!(
        (expression, range),
        (Expression::Function { function: NumericFunction::Abs, .. }, Some((..0, _)))
    );
    let own_stage = if can_fail { 2 } else { (can_overflow || is_signed_abs).into() };
    expression.list_operands().iter().map(|operand| get_stage(operand, schema)).fold(own_stage, u8::max)
}

fn flatten_operands(expression: &Expression, is_conjunction: bool) -> Vec<&Expression> {
    match (expression, is_conjunction) {
        (Expression::And(operands), true) | (Expression::Or(operands), false) => {
            operands.iter().flat_map(|operand| flatten_operands(operand, is_conjunction)).collect()
        }
        _ => vec![expression],
    }
}

fn matches_pattern(text: &[char], pattern: &[char]) -> bool {
    match (pattern, text) {
        ([], _) => text.is_empty(),
        (['%', rest @ ..], _) => (0..=text.len()).any(|skipped| matches_pattern(&text[skipped..], rest)),
        (_, []) => false,
        (['_', rest @ ..], [_, text @ ..]) => matches_pattern(text, rest),
        (['\\', expected, rest @ ..] | [expected, rest @ ..], [first, text @ ..]) => {
            first == expected && matches_pattern(text, rest)
        }
    }
}

#[derive(Clone, Copy)]
struct ModelRow<'a> {
    container: &'a Container,
    offset: usize,
}

impl ModelRow<'_> {
    fn get_value(self, column: ColumnId) -> Option<Value> {
        self.container.get_value(self.offset, column)
    }

    /// Evaluates the operands of `AND` or `OR` stage by stage, until one has a value that `is_deciding`.
    fn evaluate_stages(
        self,
        operands: &[&Expression],
        is_deciding: impl Fn(&Option<Value>) -> bool,
    ) -> Result<Row, Failure> {
        let mut values = Vec::new();
        for stage in 0..4 {
            for operand in
                operands.iter().filter(|operand| get_stage(operand, &self.container.schema) == stage)
            {
                values.push(self.evaluate(operand)?);
                if values.iter().any(&is_deciding) {
                    return Ok(values);
                }
            }
        }
        Ok(values)
    }

    fn passes_filter(self, filter: &Expression) -> Result<bool, Failure> {
        let is_rejected = |value: &Option<Value>| *value != Some(Value::Boolean(true));
        Ok(!self.evaluate_stages(&flatten_operands(filter, true), is_rejected)?.iter().any(is_rejected))
    }

    fn evaluate(self, expression: &Expression) -> Evaluation {
        match expression {
            Expression::Column(id) => Ok(self.get_value(*id)),
            Expression::Literal { value, .. } => Ok(value.clone()),
            Expression::IsNull(input) => Ok(Some(Value::Boolean(self.evaluate(input)?.is_none()))),
            Expression::Case { branches, otherwise } => {
                for (condition, value) in branches {
                    if self.evaluate(condition)? == Some(Value::Boolean(true)) {
                        return self.evaluate(value);
                    }
                }
                self.evaluate(otherwise)
            }
            Expression::Lookup { inputs, keys, values, .. } => {
                let inputs = inputs.iter().map(|input| self.evaluate(input)).collect::<Result<Row, _>>()?;
                let get_value = |column: &restow_scan::LookupColumn, row: usize| {
                    restow_format::get_array_value(column.decode_values().unwrap(), row).unwrap()
                };
                let is_match = |row: &usize| {
                    keys.columns.iter().map(|key| get_value(key, *row)).eq(inputs.iter().cloned())
                };
                Ok((0..values.get_row_count()).find(is_match).and_then(|row| get_value(values, row)))
            }
            Expression::And(_) | Expression::Or(_) => {
                let is_conjunction = matches!(expression, Expression::And(_));
                let deciding = Some(Value::Boolean(!is_conjunction));
                let values = self
                    .evaluate_stages(&flatten_operands(expression, is_conjunction), |value| {
                        *value == deciding
                    })?;
                let undecided = (!values.contains(&None)).then_some(Value::Boolean(is_conjunction));
                Ok(if values.contains(&deciding) { deciding } else { undecided })
            }
            _ => {
                let operands = expression.list_operands().into_iter().map(|operand| self.evaluate(operand));
                match operands.collect::<Result<Row, _>>()?.into_iter().collect::<Option<Vec<_>>>() {
                    Some(operands) => apply_operation(
                        expression,
                        &operands,
                        &infer_type(expression, &self.container.schema),
                    ),
                    None => Ok(None),
                }
            }
        }
    }
}

fn apply_operation(expression: &Expression, operands: &[Value], column_type: &ColumnType) -> Evaluation {
    use {ArithmeticOperator::*, ComparisonOperator::*, NumericFunction::*};
    let is_float = column_type.to_arrow().is_floating();
    Ok(Some(match (expression, operands) {
        (Expression::Compare { operator, .. }, [left, right]) => Value::Boolean(match operator {
            Equal => left == right,
            NotEqual => left != right,
            Less => left < right,
            LessOrEqual => left <= right,
            Greater => left > right,
            GreaterOrEqual => left >= right,
        }),
        (Expression::Not(_), [Value::Boolean(value)]) => Value::Boolean(!value),
        (Expression::InList { values, .. }, [value]) => match values.contains(&Some(value.clone())) {
            false if values.contains(&None) => return Ok(None),
            is_listed => Value::Boolean(is_listed),
        },
        (Expression::StartsWith { prefix, .. }, [Value::Bytes(bytes)]) => {
            Value::Boolean(bytes.starts_with(prefix))
        }
        (Expression::Like { pattern, ignore_case, .. }, [Value::Bytes(bytes)]) => {
            let list_characters = |text: &str| -> Vec<char> {
                if *ignore_case { text.to_lowercase().chars().collect() } else { text.chars().collect() }
            };
            Value::Boolean(matches_pattern(
                &list_characters(str::from_utf8(bytes).unwrap()),
                &list_characters(pattern),
            ))
        }
        (Expression::Arithmetic { operator, .. }, [Value::Float(left), Value::Float(right)]) => {
            let results = [left + right, left - right, left * right, left / right, left % right];
            create_float(results[*operator as usize], column_type)
        }
        (Expression::Arithmetic { operator, .. }, [left, right]) => {
            let (left, right) = (convert_to_integer(left), convert_to_integer(right));
            match operator {
                Add => create_checked_integer(left + right, column_type)?,
                Subtract => create_checked_integer(left - right, column_type)?,
                Multiply => create_checked_integer(left.checked_mul(right).ok_or(Failure)?, column_type)?,
                Divide => create_checked_integer(left.checked_div(right).ok_or(Failure)?, column_type)?,
                Remainder => create_integer(left.checked_rem(right).ok_or(Failure)?, column_type),
            }
        }
        (Expression::Function { function, .. }, [Value::Float(value)]) => {
            Value::Float([-value, value.abs(), value.floor(), value.ceil()][*function as usize])
        }
        (Expression::Function { function: Negate, .. }, [value]) => {
            create_checked_integer(-convert_to_integer(value), column_type)?
        }
        (Expression::Function { function: Abs, .. }, [value]) => {
            create_checked_integer(convert_to_integer(value).abs(), column_type)?
        }
        (Expression::Cast { .. }, [Value::Float(value)]) if is_float => create_float(*value, column_type),
        (Expression::Cast { .. }, [Value::Float(value)]) if value.is_nan() => return Err(Failure),
        (Expression::Cast { .. }, [Value::Float(value)]) => {
            create_checked_integer(*value as i128, column_type)?
        }
        (Expression::Cast { .. }, [value]) if is_float => {
            create_float(convert_to_integer(value) as f64, column_type)
        }
        (Expression::Cast { .. }, [value]) => create_checked_integer(convert_to_integer(value), column_type)?,
        (Expression::TimeBucket { width, origin, .. }, [Value::Int(time)]) => {
            Value::Int((time - origin).div_euclid(*width) * width + origin)
        }
        (Expression::Program { .. }, [Value::Int(value)]) => {
            Value::Boolean(100i64.checked_div(*value).ok_or(Failure)? > 3)
        }
        _ => panic!("the model cannot apply {expression:?} to {operands:?}"),
    }))
}

/// Shewchuk's algorithm, as in Python's `math.fsum`.
fn sum_floats(values: &[f64]) -> f64 {
    if values.iter().any(|value| !value.is_finite()) {
        return values.iter().filter(|value| !value.is_finite()).sum();
    }
    let add_exactly = |left: f64, right: f64| {
        let (large, small) = if left.abs() < right.abs() { (right, left) } else { (left, right) };
        (large + small, small - (large + small - large))
    };
    let mut partials: Vec<f64> = Vec::new();
    for mut value in values.iter().copied() {
        partials.retain_mut(|partial| {
            (value, *partial) = add_exactly(value, *partial);
            *partial != 0.0
        });
        partials.push(value);
    }
    let mut sum = 0.0;
    let mut error = 0.0;
    while error == 0.0
        && let Some(partial) = partials.pop()
    {
        (sum, error) = add_exactly(sum, partial);
    }
    let is_tie_broken = partials.last().is_some_and(|next| next.signum() == error.signum());
    if is_tie_broken && (sum + 2.0 * error) - sum == 2.0 * error { sum + 2.0 * error } else { sum }
}

fn canonicalize_value(value: Option<Value>) -> Option<Value> {
    match value {
        Some(Value::Float(value)) => Some(Value::Float(if value.is_nan() { f64::NAN } else { value + 0.0 })),
        other => other,
    }
}

fn compute_aggregate(aggregate: &Aggregate, rows: &[ModelRow]) -> Evaluation {
    let Some(argument) = &aggregate.argument else { return Ok(Some(Value::Int(rows.len() as i64))) };
    let values = rows.iter().map(|row| row.evaluate(argument)).collect::<Result<Row, _>>()?;
    let values: Vec<Value> = values.into_iter().flatten().collect();
    let count = values.len() as f64;
    let is_sum = aggregate.function == AggregateFunction::Sum;
    Ok(match (aggregate.function, values.first()) {
        (AggregateFunction::Count, _) => Some(Value::Int(values.len() as i64)),
        (AggregateFunction::CountDistinct, _) => Some(Value::Int(BTreeSet::from_iter(&values).len() as i64)),
        (_, None) => None,
        (AggregateFunction::Min, _) => values.into_iter().min(),
        (AggregateFunction::Max, _) => values.into_iter().max(),
        (_, Some(Value::Float(_))) => {
            let floats = values
                .iter()
                .filter_map(|value| if let Value::Float(value) = value { Some(*value) } else { None });
            Some(Value::Float(sum_floats(&floats.collect::<Vec<_>>()) / if is_sum { 1.0 } else { count }))
        }
        (_, Some(first)) => {
            let sum: i128 = values.iter().map(convert_to_integer).sum();
            Some(match (first, infer_type(argument, &rows[0].container.schema)) {
                (_, ColumnType::Decimal { scale, .. }) if !is_sum => {
                    Value::Float(sum as f64 / (10f64.powi(scale.into()) * count))
                }
                _ if !is_sum => Value::Float(sum as f64 / count),
                (Value::Int(_), _) => create_checked_integer(sum, &ColumnType::Int64)?,
                (Value::UInt(_), _) => create_checked_integer(sum, &ColumnType::UInt64)?,
                _ => Value::Decimal(sum),
            })
        }
    })
}

fn compare_rows(fields: &[SortField], left: &Row, right: &Row) -> Ordering {
    let orders = fields.iter().map(|key| match (&left[key.index], &right[key.index]) {
        (Some(left), Some(right)) => {
            if key.descending {
                right.cmp(left)
            } else {
                left.cmp(right)
            }
        }
        (left, right) if key.nulls_first => left.is_some().cmp(&right.is_some()),
        (left, right) => left.is_none().cmp(&right.is_none()),
    });
    orders.fold(Ordering::Equal, Ordering::then)
}

/// `containers` are sorted by id.
pub fn compute_result(
    containers: &[Container],
    plan: &ScanPlan,
    row_count_limit: Option<u64>,
    deleted_rows: &restow_scan::DeletedRows,
) -> Result<Vec<Row>, Failure> {
    let mut rows = Vec::new();
    for container in containers {
        for offset in 0..container.rows.len().min(row_count_limit.map_or(usize::MAX, |limit| limit as usize))
        {
            let row = ModelRow { container, offset };
            if !deleted_rows.contains_row(container.id.get_first_row_id() as u64 + offset as u64)
                && plan.filter.as_ref().map_or(Ok(true), |filter| row.passes_filter(filter))?
            {
                rows.push(row);
            }
        }
    }
    match &plan.output {
        ScanOutput::Rows { projection, top_k } => {
            if let Some(top_k) = top_k {
                let keys = &top_k.sort_keys;
                let add_keys = |row| {
                    Ok((
                        keys.iter()
                            .map(|key| ModelRow::evaluate(row, &key.expression))
                            .collect::<Result<Row, _>>()?,
                        row,
                    ))
                };
                let mut keyed_rows = rows.into_iter().map(add_keys).collect::<Result<Vec<_>, Failure>>()?;
                let fields: Vec<_> = (keys.iter().enumerate())
                    .map(|(index, key)| SortField {
                        index,
                        descending: key.descending,
                        nulls_first: key.nulls_first,
                    })
                    .collect();
                keyed_rows.sort_by(|left, right| compare_rows(&fields, &left.0, &right.0));
                rows = keyed_rows.into_iter().map(|(_, row)| row).take(top_k.row_count as usize).collect();
            }
            Ok(rows
                .iter()
                .map(|row| projection.iter().map(|column| row.get_value(*column)).collect())
                .collect())
        }
        ScanOutput::Aggregates { group_keys, aggregates, limit, .. } => {
            let mut groups: BTreeMap<Row, Vec<ModelRow>> = BTreeMap::new();
            groups.extend(group_keys.is_empty().then(Default::default));
            for row in rows {
                groups
                    .entry(group_keys.iter().map(|key| row.evaluate(key)).collect::<Result<_, _>>()?)
                    .or_default()
                    .push(row);
            }
            let finish_group = |(keys, rows): (Row, Vec<ModelRow>)| {
                let values = aggregates.iter().map(|aggregate| compute_aggregate(aggregate, &rows));
                keys.into_iter().map(Ok).chain(values).map(|value| value.map(canonicalize_value)).collect()
            };
            let mut rows = groups.into_iter().map(finish_group).collect::<Result<Vec<Row>, _>>()?;
            if let Some(limit) = limit {
                rows.sort_by(|left, right| compare_rows(&limit.sort_fields, left, right));
                rows.truncate(limit.row_count as usize);
            }
            Ok(rows)
        }
    }
}
