//! Keeps the evaluation of expressions within the limits of the statement.
//!
//! DataFusion's kernels reserve no memory and cannot be interrupted. So every operation on strings, lists and structs
//! has its cost estimated before it runs. Operations on values of a fixed size are bounded by the size of a batch.

mod batches;
mod constant_lists;
mod cost;
mod functions;
pub(super) mod matches;
mod operators;
mod windows;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast};

pub(super) use self::batches::{bound_batches, coalesce_batches, get_output_bytes, measure_widest_row};
pub(super) use self::constant_lists::{bound_list_search, is_list_search};
use self::functions::bound_function;
pub(super) use self::functions::{bound_superlinear_function, expose_struct_fields};
use self::operators::{Operation, create_operator_function};
use self::windows::bound_window_function;
use super::expression::rewrite_expressions;
use crate::work_limits::reserve_memory;

/// Copying a smaller constant to a batch takes under 8 MiB.
const MIN_LARGE_CONSTANT_BYTES: usize = 1024;
/// Its copies in a batch fit in one array.
const MAX_COPIED_CONSTANT_BYTES: usize = 128 << 10;
/// A streaming operator takes this many rows at a time.
const BATCH_ROWS: usize = 8192;
/// As window functions, they read their whole frame for each row.
const FRAME_READING_AGGREGATES: [&str; 2] = ["median", "percentile_cont"];

/// No later stage may depend on the identity of a function, or on an operator on strings.
pub(super) fn bound_expressions(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_expressions(plan, |expr, schema| {
        expr.transform_up(|expr| bound_operation(expr, schema)?.transform_data(bound_subquery_arguments))?
            .transform_data(bound_constant)
    })
}

/// Bounds the operators that the optimizer will evaluate, because their operands are constants.
pub(super) fn bound_constant_operators(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_expressions(plan, |expr, schema| {
        expr.transform_up(|expr| match is_string_operator(&expr) && !expr.any_column_refs() {
            true => bound_operation(expr, schema),
            false => Ok(Transformed::no(expr)),
        })
    })
}

fn is_string_operator(expr: &Expr) -> bool {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch, StringConcat};
    match expr {
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch | StringConcat)
        }
        _ => matches!(expr, Expr::Like(_) | Expr::SimilarTo(_)),
    }
}

/// Returns the size of the values in `batch`, which does not depend on the buffers that hold them.
pub fn measure_batch(batch: &RecordBatch) -> usize {
    // An empty value still has an offset.
    let min_bytes = batch.num_rows() * size_of::<i32>();
    batch.columns().iter().map(|column| cost::measure_total_bytes(column).max(min_bytes)).sum()
}

fn has_variable_size(expr: &Expr, schema: &DFSchema) -> bool {
    let has_fixed_size = |data_type: DataType| {
        data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null)
    };
    !expr.get_type(schema).is_ok_and(has_fixed_size)
}

fn is_large_constant(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|value| value.size() >= MIN_LARGE_CONSTANT_BYTES)
}

fn call_operator(operation: Operation, result_type: DataType, operands: Vec<Expr>) -> Transformed<Expr> {
    Transformed::yes(bound_function(create_operator_function(operation, result_type)).call(operands))
}

pub(super) fn bound_operation(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    check_copied_constants(&expr)?;
    let can_be_large = |argument: &Expr| match argument {
        Expr::Literal(..) => is_large_constant(argument),
        _ => has_variable_size(argument, schema),
    };
    let is_unbounded = match &expr {
        Expr::ScalarFunction(call) => call.args.iter().any(can_be_large),
        Expr::WindowFunction(call) => {
            // DataFusion takes these results for sorted with nulls first, although a shrinking frame ends with its nulls.
            // It also reverses growing frames. The wrapper claims no order.
            let frame = &call.params.window_frame;
            let claims_order = matches!(call.fun.name(), "min" | "max")
                && frame.start_bound.is_unbounded() != frame.end_bound.is_unbounded();
            claims_order
                || has_variable_size(&expr, schema)
                || FRAME_READING_AGGREGATES.contains(&call.fun.name())
                || windows::skips_null_rows(
                    call.fun.name(),
                    call.params.null_treatment == Some(NullTreatment::IgnoreNulls),
                )
        }
        _ => is_string_operator(&expr),
    };
    Ok(match expr {
        Expr::ScalarFunction(mut call) if is_unbounded => {
            call.func = bound_function(call.func);
            Transformed::yes(Expr::ScalarFunction(call))
        }
        Expr::WindowFunction(mut call) if is_unbounded => {
            let is_ordered = call.params.order_by.iter().any(|key| key.expr.as_literal().is_none());
            call.fun = bound_window_function(call.fun, &call.params.window_frame, is_ordered);
            Transformed::yes(Expr::WindowFunction(call))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ Operator::StringConcat, right }) => {
            call_operator(Operation::Binary(op), left.get_type(schema)?, vec![*left, *right])
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_unbounded => {
            call_operator(Operation::Binary(op), DataType::Boolean, vec![*left, *right])
        }
        Expr::Like(like) if matches!(like.escape_char, None | Some('\\')) => {
            let operation = Operation::Like { is_negated: like.negated, ignores_case: like.case_insensitive };
            call_operator(operation, DataType::Boolean, vec![*like.expr, *like.pattern])
        }
        Expr::SimilarTo(like) if like.escape_char.is_none() => {
            let operation =
                Operation::SimilarTo { is_negated: like.negated, ignores_case: like.case_insensitive };
            call_operator(operation, DataType::Boolean, vec![*like.expr, *like.pattern])
        }
        Expr::Case(_) | Expr::Alias(_) => expr.map_children(bound_constant)?,
        _ => Transformed::no(expr),
    })
}

/// The constant arguments of an aggregate or a window function are copied to every row. They cannot be bounded by a
/// call, because some must stay literals.
fn check_copied_constants(expr: &Expr) -> Result<()> {
    let arguments = match expr {
        Expr::AggregateFunction(call) => &call.params.args,
        Expr::WindowFunction(call) => &call.params.args,
        _ => return Ok(()),
    };
    let constants = arguments.iter().filter(|argument| is_large_constant(argument));
    let byte_count: usize = constants.filter_map(Expr::as_literal).map(|value| value.size()).sum();
    if byte_count > MAX_COPIED_CONSTANT_BYTES {
        return plan_err!(
            "the constant arguments of an aggregate or a window function have {byte_count} bytes, and the limit is \
             {MAX_COPIED_CONSTANT_BYTES}"
        );
    }
    reserve_memory("the memory for the copies of a constant argument", byte_count * BATCH_ROWS).map(drop)
}

/// `expr` is in a position where a constant is copied to every row.
fn bound_constant(expr: Expr) -> Result<Transformed<Expr>> {
    if !is_large_constant(&expr) && !is_variable_subquery(&expr) {
        return Ok(Transformed::no(expr));
    }
    Ok(call_operator(Operation::Broadcast, expr.get_type(&DFSchema::empty())?, vec![expr]))
}

/// The value of such a subquery is a constant whose size is not known yet.
fn is_variable_subquery(expr: &Expr) -> bool {
    let mut operand = expr;
    while let Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) = operand {
        operand = expr;
    }
    matches!(operand, Expr::ScalarSubquery(_)) && has_variable_size(expr, &DFSchema::empty())
}

/// Bounds the subqueries among the arguments of an aggregate or a window function.
fn bound_subquery_arguments(mut expr: Expr) -> Result<Transformed<Expr>> {
    let arguments = match &mut expr {
        Expr::AggregateFunction(call) => &mut call.params.args,
        Expr::WindowFunction(call) => &mut call.params.args,
        _ => return Ok(Transformed::no(expr)),
    };
    let mut is_changed = false;
    for argument in arguments.iter_mut().filter(|argument| is_variable_subquery(argument)) {
        *argument = bound_constant(std::mem::take(argument))?.data;
        is_changed = true;
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}
