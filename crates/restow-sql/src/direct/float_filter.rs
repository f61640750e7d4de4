//! Translates comparisons of `DOUBLE` arithmetic, such as a distance, whose literals differ in every run.
//!
//! The general planner takes four times as long for one of them as the rest of a short query does. With a `DOUBLE`
//! operand in every operation there is no coercion to decide, so the result is the same expression.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Function, UnaryOperator};
use restow_scan::{
    ArithmeticOperator, ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH, NumericFunction,
};
use restow_types::{ColumnType, Value};

use super::Scope;
use super::filter::convert_operator;
use super::syntax::recognize_call;
use crate::constant::Constant;
use crate::general::create_double_call;

const MAX_DEPTH: usize = MAX_EXPRESSION_DEPTH / 2;
/// A longer integer may not be an exact `DOUBLE`.
const MAX_INTEGER_DIGITS: usize = 15;

enum Operand {
    /// A number in the text. Beside another one, it may be an integer or a decimal.
    Literal(f64),
    /// A `DOUBLE` that depends on no column.
    Constant(f64),
    Computed(Expression),
}

impl Operand {
    fn find_value(&self) -> Option<f64> {
        if let Self::Literal(value) | Self::Constant(value) = self { Some(*value) } else { None }
    }

    fn into_expression(self) -> Expression {
        match self {
            Self::Literal(value) | Self::Constant(value) => {
                Expression::Literal { value: Some(Value::Float(value)), column_type: ColumnType::Float64 }
            }
            Self::Computed(expression) => expression,
        }
    }
}

impl Scope<'_> {
    /// Returns the conjuncts that `conjunct` stands for, if it compares such values. The query has no programs.
    pub(super) fn convert_float_conjunct(&self, conjunct: &Expr) -> Option<Vec<Expression>> {
        let compare = |left: &Expr, operator, right: &Expr| {
            let [left, right] = [self.convert_operand(left, 0)?, self.convert_operand(right, 0)?];
            left.find_value().zip(right.find_value()).is_none().then(|| Expression::Compare {
                operator,
                left: left.into_expression().into(),
                right: right.into_expression().into(),
            })
        };
        match conjunct {
            Expr::BinaryOp { left, op, right } => Some(vec![compare(left, convert_operator(op)?, right)?]),
            Expr::Between { expr, negated: false, low, high } => Some(vec![
                compare(expr, ComparisonOperator::GreaterOrEqual, low)?,
                compare(expr, ComparisonOperator::LessOrEqual, high)?,
            ]),
            _ => None,
        }
    }

    fn convert_operand(&self, expr: &Expr, depth: usize) -> Option<Operand> {
        if depth > MAX_DEPTH {
            return None;
        }
        if let Some(column) = self.resolve_column(expr) {
            let is_double = column.column_type == ColumnType::Float64;
            return is_double.then_some(Operand::Computed(Expression::Column(column.id)));
        }
        if let Some(constant) = self.parse_literal(expr) {
            return parse_number(&constant).map(Operand::Literal);
        }
        match expr {
            Expr::Nested(inner) => self.convert_operand(inner, depth + 1),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                apply_kernel(NumericFunction::Negate, self.convert_operand(expr, depth + 1)?)
            }
            Expr::BinaryOp { left, op, right } => combine_operands(
                self.convert_operand(left, depth + 1)?,
                op,
                self.convert_operand(right, depth + 1)?,
            ),
            Expr::Function(function) => self.convert_function(function, depth),
            _ => None,
        }
    }

    fn convert_function(&self, function: &Function, depth: usize) -> Option<Operand> {
        let (name, arguments) = recognize_call(function)?;
        let name = name.to_ascii_lowercase();
        let operands = arguments.into_iter().map(|argument| self.convert_operand(argument?, depth + 1));
        let mut operands: Vec<_> = operands.collect::<Option<_>>()?;
        if let [operand] = &operands[..]
            && let Some(value) = operand.find_value()
        {
            return Some(Operand::Constant(match name.as_str() {
                "radians" => value.to_radians(),
                "sin" => value.sin(),
                "cos" => value.cos(),
                _ => return None,
            }));
        }
        match (name.as_str(), &operands[..]) {
            ("abs", [_]) => apply_kernel(NumericFunction::Abs, operands.pop()?),
            (
                "acos" | "asin" | "atan" | "cos" | "degrees" | "exp" | "ln" | "radians" | "sin" | "sqrt"
                | "tan",
                [_],
            )
            | ("atan2" | "power", [Operand::Computed(_), _] | [_, Operand::Computed(_)]) => {
                create_double_call(name, operands.into_iter().map(Operand::into_expression).collect())
                    .map(Operand::Computed)
            }
            _ => None,
        }
    }
}

/// Declines a negative zero, which is positive if it is an integer.
fn parse_number(constant: &Constant) -> Option<f64> {
    let Constant::Number(text) = constant else { return None };
    let is_exact = text.contains(['.', 'e', 'E']) || text.len() <= MAX_INTEGER_DIGITS;
    text.parse().ok().filter(|value: &f64| is_exact && (value.is_normal() || value.to_bits() == 0))
}

fn apply_kernel(function: NumericFunction, operand: Operand) -> Option<Operand> {
    let Operand::Computed(input) = operand else { return None };
    Some(Operand::Computed(Expression::Function { function, input: input.into() }))
}

fn combine_operands(left: Operand, operator: &BinaryOperator, right: Operand) -> Option<Operand> {
    let (operator, apply): (_, fn(f64, f64) -> f64) = match operator {
        BinaryOperator::Plus => (ArithmeticOperator::Add, |left, right| left + right),
        BinaryOperator::Minus => (ArithmeticOperator::Subtract, |left, right| left - right),
        BinaryOperator::Multiply => (ArithmeticOperator::Multiply, |left, right| left * right),
        BinaryOperator::Divide => (ArithmeticOperator::Divide, |left, right| left / right),
        _ => return None,
    };
    if let (Operand::Literal(_), Operand::Literal(_)) = (&left, &right) {
        return None;
    }
    Some(match left.find_value().zip(right.find_value()) {
        Some((left, right)) => Operand::Constant(apply(left, right)),
        None => Operand::Computed(Expression::Arithmetic {
            operator,
            left: left.into_expression().into(),
            right: right.into_expression().into(),
        }),
    })
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};
    use datafusion::sql::sqlparser::ast::Statement;
    use restow_types::TableSchema;

    use super::*;
    use crate::SqlOptions;
    use crate::direct::{SimpleSelect, TemplateQuery};
    use crate::general::convert_filter;
    use crate::parse::parse_statement;
    use crate::query::QueryContext;
    use crate::test_database::EmptyDatabase;

    /// Returns the translation of `filter` by this module, and that by the general planner.
    async fn translate_filter(filter: &str) -> [Option<Vec<Expression>>; 2] {
        let types = [DataType::Float64, DataType::Float64, DataType::Float32, DataType::Int64];
        let fields =
            ["x", "y", "real", "count"].into_iter().zip(types).map(|(name, it)| Field::new(name, it, true));
        let database = EmptyDatabase(TableSchema::from_arrow(&Schema::new(Vec::from_iter(fields))).unwrap());
        let table =
            QueryContext::new(Box::new(database), &SqlOptions::default()).open_table("t").await.unwrap();
        let statement = format!("SELECT 1 FROM t WHERE {filter}");
        let TemplateQuery { query, literals } = TemplateQuery::parse(&statement, &[]).unwrap();
        let conjunct = SimpleSelect::recognize_query(&query).unwrap().filter.unwrap();
        let direct =
            Scope { table: &table, qualifier: "t", literals: &literals }.convert_float_conjunct(conjunct);
        let (Statement::Query(query), _) = parse_statement(&statement).unwrap() else {
            panic!("{statement}")
        };
        [direct, convert_filter(&query, &table).map(|filter| filter.conjuncts)]
    }

    #[tokio::test]
    async fn double_arithmetic_becomes_the_expression_of_the_general_planner() {
        let functions =
            ["acos", "asin", "atan", "cos", "degrees", "exp", "ln", "radians", "sin", "sqrt", "tan", "abs"];
        let calls = functions.map(|name| format!("{name}(x - 0.1) >= y"));
        let filters = [
            "power((x - 123.456789) * 0.987654, 2) + power(y - (-12.5), 2) < 4.000000e-06",
            "(x - 3) * (x - 3) + t.y / 7 <= 0.3",
            "-x * 2.5 BETWEEN -1 AND 17.25",
            "atan2(x, 1e-3) <> POWER(2, y)",
            "6371 * acos(sin(radians(48.137)) * sin(radians(x)) + cos(radians(48.137)) * cos(radians(y))) < 25",
            "x * (1 - cos(0.7) / 3) > 0",
        ];
        for filter in filters.into_iter().chain(calls.iter().map(String::as_str)) {
            let [direct, general] = translate_filter(filter).await;
            assert!(direct.is_some(), "{filter}");
            assert_eq!(direct, general, "{filter}");
        }
    }

    #[tokio::test]
    async fn an_operand_that_may_have_another_type_is_declined() {
        for filter in [
            "x * (1 / 2) < 1",
            "x * (0.1 + 0.2) < 1",
            "x * count < 1",
            "real * 0.1 < 1",
            "x / -0 < 1",
            "x + 9007199254740993 < 1",
            "x + '1' < 2",
            "x * abs(-3) < 1",
            "cos(1) < 2",
        ] {
            assert_eq!(translate_filter(filter).await[0], None, "{filter}");
        }
    }
}
