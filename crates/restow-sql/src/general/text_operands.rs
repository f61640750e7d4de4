//! Chooses the type in which text is read as a number. DataFusion would round it to the scale of a decimal beside it.
//!
//! A text literal becomes the number that it spells. For other text, the numbers beside it get a type with room for its
//! digits where that is possible, and the cast that coercion adds fails if it would drop one.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use super::arithmetic::{MAX_INTEGER_SCALE, parse_decimal_literal};
use super::common_type::get_text;
use super::functions::{MAX_EXACT_DIGITS, count_digits};
use super::leaf_types::{TypeRule, contains_type, convert_leaves};
use super::number_origins::{Origin, Origins};

/// What the operands with a common type are for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Usage {
    /// They are only compared, so their type does not show.
    Comparison,
    /// Any of them can be the result.
    Alternatives,
}

/// Returns the exact value of `text`, if it is a number without an exponent that a decimal holds.
pub(super) fn parse_exact_number(text: &str) -> Option<Expr> {
    match text.parse::<i64>() {
        Ok(integer) => Some(lit(integer)),
        Err(_) if text.contains(char::is_alphabetic) => None,
        Err(_) => parse_decimal_literal(text),
    }
}

/// Applies [`convert_numbers_beside_text`] to the operands of one expression.
pub(super) fn convert_operands_beside_text(
    operands: &mut [&mut Expr],
    schema: &DFSchema,
    origins: &Origins,
    usage: Usage,
) {
    let operands = operands.iter_mut().map(|operand| (&mut **operand, schema, origins));
    convert_numbers_beside_text(&mut Vec::from_iter(operands), usage);
}

/// Changes nothing unless `operands` include text, and their common type could be a decimal.
pub(super) fn convert_numbers_beside_text(operands: &mut [(&mut Expr, &DFSchema, &Origins)], usage: Usage) {
    let types = list_types(operands);
    let has_type = |is_match| types.iter().any(|data_type| contains_type(data_type, is_match));
    if !has_type(DataType::is_string) || !has_type(has_fraction) {
        return;
    }
    let origins = Vec::from_iter(
        operands.iter().map(|(operand, schema, origins)| origins.find_origin(operand, schema)),
    );
    let is_inferred = matches!(origins.iter().max(), Some(Origin::Fraction { .. } | Origin::Inferred));
    if !is_inferred && !has_type(DataType::is_decimal) {
        return;
    }
    // A `DOUBLE` keeps the digits of a short declared decimal, too.
    let is_short = |(data_type, origin): (&DataType, &Origin)| {
        *origin != Origin::Declared || matches!(data_type, DataType::Decimal128(..=MAX_EXACT_DIGITS, _))
    };
    let needs_double = is_inferred
        || usage == Usage::Alternatives
            && origins.contains(&Origin::Inferred)
            && types.iter().zip(&origins).all(is_short);
    let has_exact_number = has_type(DataType::is_integer) || has_type(DataType::is_decimal);
    for (operand, ..) in operands.iter_mut().filter(|_| has_exact_number) {
        if let Some(number) = get_text(operand).map(str::trim_ascii).and_then(parse_exact_number) {
            **operand = number;
        }
    }
    let choose_type: TypeRule = match usage {
        _ if needs_double => choose_double,
        Usage::Comparison => choose_wide_decimal,
        Usage::Alternatives => return,
    };
    let types = list_types(operands);
    convert_leaves(operands.iter_mut().map(|(operand, ..)| &mut **operand), &types, choose_type);
}

fn has_text(all_types: &[&DataType]) -> bool {
    all_types.iter().any(|data_type| contains_type(data_type, DataType::is_string))
}

fn choose_double(data_type: &DataType, all_types: &[&DataType]) -> Option<DataType> {
    let is_exact = data_type.is_integer() || data_type.is_decimal();
    (is_exact && has_text(all_types) && all_types.iter().copied().any(has_fraction))
        .then_some(DataType::Float64)
}

/// Leaves room for the integer digits of every type, and for those of a 64-bit integer.
fn choose_wide_decimal(data_type: &DataType, all_types: &[&DataType]) -> Option<DataType> {
    let DataType::Decimal128(_, scale) = data_type else { return None };
    let integer_digits = all_types.iter().filter_map(|other| Some(count_digits(other)?.0)).max()?;
    let max_scale = (i16::from(DECIMAL128_MAX_PRECISION) - integer_digits).min(MAX_INTEGER_SCALE.into());
    has_text(all_types)
        .then_some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, (*scale).max(max_scale as i8)))
}

/// An invalid operand, which a later stage rejects, has the type of a null.
fn list_types(operands: &[(&mut Expr, &DFSchema, &Origins)]) -> Vec<DataType> {
    operands.iter().map(|(operand, schema, _)| operand.get_type(*schema).unwrap_or(DataType::Null)).collect()
}

fn has_fraction(data_type: &DataType) -> bool {
    data_type.is_decimal() || data_type.is_floating()
}
