//! Gives the binary operators the precedence that they have in PostgreSQL.
//!
//! The parser binds `^` more loosely than `+`, `||` as tightly as `*`, and `&` more tightly than `|`.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

use super::take_expression;

/// Operators of this precedence and above are regrouped.
const OTHER: u8 = 4;
/// The precedence of comparisons and of tests such as `IS NULL`.
pub(super) const PREDICATE: u8 = 3;

/// An operator with a greater precedence binds more tightly.
pub(super) fn get_precedence(operator: &BinaryOperator) -> u8 {
    use BinaryOperator::*;
    match operator {
        BitwiseXor | PGExp => 7,
        Multiply | Divide | Modulo => 6,
        Plus | Minus => 5,
        StringConcat | BitwiseAnd | BitwiseOr | PGBitwiseXor | PGBitwiseShiftLeft | PGBitwiseShiftRight => {
            OTHER
        }
        Arrow | LongArrow | PGOverlap => OTHER,
        And => 2,
        Or => 1,
        _ => PREDICATE,
    }
}

/// Returns the precedence of the root of `expr`, or the greatest one if that never needs parentheses.
pub(super) fn get_operation_precedence(expr: &Expr) -> u8 {
    use Expr::*;
    match expr {
        BinaryOp { op, .. } => get_precedence(op),
        UnaryOp { op: UnaryOperator::Not, .. } => PREDICATE - 1,
        IsNull(_)
        | IsNotNull(_)
        | IsTrue(_)
        | IsNotTrue(_)
        | IsFalse(_)
        | IsNotFalse(_)
        | IsUnknown(_)
        | IsNotUnknown(_)
        | IsDistinctFrom(..)
        | IsNotDistinctFrom(..)
        | InList { .. }
        | Between { .. }
        | Like { .. }
        | ILike { .. }
        | SimilarTo { .. } => PREDICATE,
        _ => u8::MAX,
    }
}

/// Regroups the chain of operators without parentheses at `expr`. All of them are left-associative.
pub(super) fn regroup_operators(expr: &mut Expr) {
    if !matches!(expr, Expr::BinaryOp { op, .. } if get_precedence(op) >= OTHER) {
        return;
    }
    let mut pending = Vec::new();
    let last_operand = shift_operands(take_expression(expr), &mut pending);
    *expr = reduce_operands(&mut pending, last_operand, OTHER);
}

/// Pushes each operand of `expr` with the operator after it, and returns the last operand.
fn shift_operands(expr: Expr, pending: &mut Vec<(Expr, BinaryOperator)>) -> Expr {
    match expr {
        Expr::BinaryOp { left, op, right } if get_precedence(&op) >= OTHER => {
            let left = shift_operands(*left, pending);
            let left = reduce_operands(pending, left, get_precedence(&op));
            pending.push((left, if op == BinaryOperator::BitwiseXor { BinaryOperator::PGExp } else { op }));
            shift_operands(*right, pending)
        }
        operand => operand,
    }
}

fn reduce_operands(pending: &mut Vec<(Expr, BinaryOperator)>, mut right: Expr, min_precedence: u8) -> Expr {
    while let Some((left, op)) = pending.pop_if(|(_, op)| get_precedence(op) >= min_precedence) {
        right = Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    }
    right
}
