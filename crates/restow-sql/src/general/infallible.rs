//! The operations that no row can make fail. Any other is evaluated after the operands of `AND` and `OR` that cannot.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};

use super::calls::DOUBLE_FUNCTIONS;
use super::common_type::get_text;
use super::functions::{FOLD_CASE, MATCH_REAL, ROUND_FLOAT, WIDEN_REAL};

const INFALLIBLE_FUNCTIONS: [&str; 34] = [
    FOLD_CASE,
    MATCH_REAL,
    ROUND_FLOAT,
    WIDEN_REAL,
    "ascii",
    "bit_length",
    "btrim",
    "canonical",
    "character_length",
    "coalesce",
    "concat",
    "concat_ws",
    "contains",
    "ends_with",
    "greatest",
    "initcap",
    "isnan",
    "iszero",
    "least",
    "left",
    "levenshtein",
    "lower",
    "ltrim",
    "nullif",
    "octet_length",
    "replace",
    "reverse",
    "right",
    "rtrim",
    "signum",
    "starts_with",
    "strpos",
    "translate",
    "upper",
];
/// These have arguments outside their domains.
const PARTIAL_FUNCTIONS: [&str; 9] =
    ["acos", "acosh", "asin", "atanh", "ln", "log10", "log2", "power", "sqrt"];

/// Considers only the root of `expr`, whose operands have `operand_types`.
pub(super) fn is_infallible(expr: &Expr, operand_types: &[DataType], result_type: &DataType) -> bool {
    match expr {
        Expr::BinaryExpr(binary) => {
            use Operator::*;
            match binary.op {
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => true,
                BitwiseAnd | BitwiseOr | BitwiseXor | StringConcat => true,
                // The precision of the result is that of the greatest one, unless it has reached the limit.
                Plus | Minus | Multiply if let DataType::Decimal128(precision, _) = result_type => {
                    *precision < DECIMAL128_MAX_PRECISION
                }
                _ => result_type.is_floating(),
            }
        }
        Expr::Cast(_) => match (&operand_types[0], result_type) {
            // A cast that can round or fail has become a call.
            (source, DataType::Float64 | DataType::Decimal128(..)) => source.is_numeric(),
            (source, target) => source.is_string() && target.is_string(),
        },
        Expr::IsNull(_) => true,
        Expr::Negative(_) => result_type.is_floating() || result_type.is_decimal(),
        Expr::ScalarFunction(call) => {
            let get_integer = |argument: &Expr| match argument.as_literal() {
                Some(ScalarValue::Int64(value)) => *value,
                _ => None,
            };
            match (call.name(), &call.args[..]) {
                ("abs" | "ceil" | "floor" | "round" | "trunc", [_]) => result_type.is_floating(),
                ("regexp_like", [_, pattern, flags @ ..]) => {
                    get_text(pattern).is_some_and(|pattern| regex_syntax::parse(pattern).is_ok())
                        && flags.iter().all(|flags| get_text(flags) == Some("i"))
                }
                ("split_part", [_, _, index]) => get_integer(index).is_some_and(|index| index != 0),
                ("substr", [_, positions @ ..]) => {
                    positions.iter().all(|position| get_integer(position) >= Some(0))
                }
                (name, _) if DOUBLE_FUNCTIONS.contains(&name) => !PARTIAL_FUNCTIONS.contains(&name),
                (name, _) => INFALLIBLE_FUNCTIONS.contains(&name),
            }
        }
        _ => false,
    }
}
