//! Removes the labels that `syntax` has put around expressions.
//!
//! DataFusion's planner identifies an expression by its name, which leaves out casts, parentheses and the text of
//! subqueries. A label is a call that makes the name distinct, so `sum(x)` and `sum(CAST(x AS INT))` stay apart.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, cast, try_cast};

use super::arithmetic::parse_decimal_literal;
use super::common_type::get_text;
use super::expression::rewrite_nodes;
use super::functions::LABEL;
use super::number_origins::{APPROXIMATE_CAST, DECLARED_CAST, FRACTION_CAST, Origin, create_named_cast};

/// The label of a cast to `TIMESTAMP(6)` that was written without a precision.
pub(super) const DEFAULT_TIMESTAMP_LABEL: &str = "default precision";

/// The label of the cast that `syntax` has put around a number with an exponent, or around the text of a number with
/// trailing zeros.
pub(super) const NUMBER_LABEL: &str = "number";

/// Keeps each [`DEFAULT_TIMESTAMP_LABEL`], for [`resolve_default_precision`]. Names the casts to decimals and to
/// `DOUBLE`, which tells them from those that coercion adds later.
pub(super) fn remove_labels(plan: LogicalPlan) -> Result<LogicalPlan> {
    let name_cast = |node: &Cast, name| {
        Transformed::yes(create_named_cast(*node.expr.clone(), node.field.data_type().clone(), name))
    };
    rewrite_nodes(plan, remove_implicit_casts, |expr, _| {
        expr.transform_up(|expr| {
            Ok(match (get_label(&expr), &expr) {
                (Some((Expr::Cast(node), NUMBER_LABEL)), _) => {
                    match get_text(&node.expr).and_then(parse_decimal_literal) {
                        Some(decimal) => {
                            Transformed::yes(create_named_cast(decimal, DataType::Float64, FRACTION_CAST))
                        }
                        None => name_cast(node, APPROXIMATE_CAST),
                    }
                }
                (Some((operand, label)), _) if label != DEFAULT_TIMESTAMP_LABEL => {
                    Transformed::yes(operand.clone())
                }
                (_, Expr::Cast(node)) if Origin::for_type(node.field.data_type()) == Origin::Declared => {
                    name_cast(node, DECLARED_CAST)
                }
                _ => Transformed::no(expr),
            })
        })
    })
}

/// Undoes the planner's choice of types in `VALUES`. A written cast is inside a label, or is that of a string
/// to the type that the planner has then chosen, unless that is a decimal, which could round it.
fn remove_implicit_casts(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Values(node) = &mut plan {
        for value in node.values.iter_mut().flatten() {
            if let Expr::Cast(node) = value
                && (get_text(&node.expr).is_none() || node.field.data_type().is_decimal())
            {
                *value = *node.expr.clone();
            }
        }
    }
    Ok(Transformed::no(plan))
}

fn get_label(expr: &Expr) -> Option<(&Expr, &str)> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == LABEL => {
            Some((&call.args[0], call.args[1].as_literal()?.try_as_str()??))
        }
        _ => None,
    }
}

/// Returns the cast in `expr` if that has a label. The operand of the cast has its final type.
pub(super) fn resolve_default_precision(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (operand, _) = get_label(expr)?;
    Some(adapt_precision(operand, schema).unwrap_or_else(|| operand.clone()))
}

/// A timestamp keeps its nanoseconds.
fn adapt_precision(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (operand, create_cast): (_, fn(Expr, DataType) -> Expr) = match expr {
        Expr::Cast(node) => (&node.expr, cast),
        Expr::TryCast(node) => (&node.expr, try_cast),
        _ => return None,
    };
    let DataType::Timestamp(_, zone) = expr.get_type(schema).ok()? else { return None };
    matches!(operand.get_type(schema).ok()?, DataType::Timestamp(TimeUnit::Nanosecond, _))
        .then(|| create_cast(*operand.clone(), DataType::Timestamp(TimeUnit::Nanosecond, zone)))
}
