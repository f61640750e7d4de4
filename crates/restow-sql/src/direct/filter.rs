//! Translates a `WHERE` clause of comparisons with literals and program calls.

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};
use restow_scan::{ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH};
use restow_types::{Column, ColumnType, Value};

use super::Scope;
use super::syntax::recognize_call;
use crate::constant::Constant;

/// Leaves room for the levels that a leaf and the scan's own conjunction add.
const MAX_FILTER_DEPTH: usize = MAX_EXPRESSION_DEPTH - 8;

impl Scope<'_> {
    /// Returns the operands of a chain of `operator`, which is `AND` or `OR`.
    pub(super) fn convert_chain(
        &self,
        chain: &Expr,
        operator: &BinaryOperator,
        depth: usize,
    ) -> Option<Vec<Expression>> {
        let mut operands = Vec::new();
        for expr in flatten_chain(chain, operator) {
            match self.convert_predicate(expr, depth + 1)? {
                Expression::And(bounds) if *operator == BinaryOperator::And => operands.extend(bounds),
                operand => operands.push(operand),
            }
        }
        Some(operands)
    }

    fn convert_predicate(&self, expr: &Expr, depth: usize) -> Option<Expression> {
        if depth > MAX_FILTER_DEPTH {
            return None;
        }
        let negate_if = |negated: bool, predicate: Expression| if negated { !predicate } else { predicate };
        let test_null =
            |input| Some(Expression::IsNull(Box::new(Expression::Column(self.resolve_column(input)?.id))));
        Some(match expr {
            Expr::Nested(inner) => self.convert_predicate(inner, depth)?,
            Expr::BinaryOp { op: op @ BinaryOperator::And, .. } => {
                Expression::And(self.convert_chain(expr, op, depth)?)
            }
            Expr::BinaryOp { op: op @ BinaryOperator::Or, .. } => {
                Expression::Or(self.convert_chain(expr, op, depth)?)
            }
            Expr::BinaryOp { left, op, right } => {
                let operator = convert_operator(op)?;
                match self.resolve_column(left) {
                    Some(column) => self.compare_with_literal(column, operator, right)?,
                    None => self.compare_with_literal(
                        self.resolve_column(right)?,
                        operator.swap_operands(),
                        left,
                    )?,
                }
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => !self.convert_predicate(expr, depth + 1)?,
            Expr::IsNull(input) => test_null(input)?,
            Expr::IsNotNull(input) => !test_null(input)?,
            Expr::Between { expr, negated, low, high } => {
                let column = self.resolve_column(expr)?;
                let lower_bound =
                    self.compare_with_literal(column, ComparisonOperator::GreaterOrEqual, low)?;
                let upper_bound = self.compare_with_literal(column, ComparisonOperator::LessOrEqual, high)?;
                negate_if(*negated, Expression::And(vec![lower_bound, upper_bound]))
            }
            Expr::InList { expr, list, negated } => {
                negate_if(*negated, self.convert_in_list(self.resolve_column(expr)?, list)?)
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char: None } => {
                let column =
                    self.resolve_column(expr).filter(|column| column.column_type == ColumnType::String)?;
                let Constant::Text(pattern) = self.parse_literal(pattern)? else { return None };
                let input = Box::new(Expression::Column(column.id));
                negate_if(*negated, Expression::Like { input, pattern, ignore_case: false })
            }
            Expr::Function(function) => self.convert_program_call(function)?,
            _ => {
                let column =
                    self.resolve_column(expr).filter(|column| column.column_type == ColumnType::Boolean)?;
                Expression::compare_column(column, ComparisonOperator::Equal, Value::Boolean(true))
            }
        })
    }

    fn compare_with_literal(
        &self,
        column: &Column,
        operator: ComparisonOperator,
        literal: &Expr,
    ) -> Option<Expression> {
        let (operator, value) = self
            .convert_constant(&self.parse_constant(literal)?, &column.column_type)?
            .bind_comparison(operator, &column.column_type)?;
        Some(Expression::compare_column(column, operator, value))
    }

    fn convert_in_list(&self, column: &Column, list: &[Expr]) -> Option<Expression> {
        let items = self.parse_list(list)?;
        let mut values = Vec::with_capacity(items.len());
        for item in items.iter() {
            values.extend(
                self.convert_constant(item, &column.column_type)?
                    .find_equal_value(&column.column_type)?
                    .map(Some),
            );
        }
        if values.is_empty() {
            let (operator, value) = self
                .convert_constant(items.first()?, &column.column_type)?
                .bind_comparison(ComparisonOperator::Equal, &column.column_type)?;
            return Some(Expression::compare_column(column, operator, value));
        }
        Some(Expression::InList { input: Box::new(Expression::Column(column.id)), values })
    }

    fn convert_program_call(&self, function: &ast::Function) -> Option<Expression> {
        let (name, arguments) = recognize_call(function)?;
        let (program_index, program) = self.table.query.options.find_program(name)?;
        let mut expressions = Vec::new();
        let mut types = Vec::new();
        for argument in arguments {
            let (expression, column_type) = self.convert_program_argument(argument?)?;
            expressions.push(expression);
            types.push(column_type.to_arrow());
        }
        program.check_arguments(&types).ok()?;
        Some(Expression::Program { program_index, arguments: expressions })
    }

    /// A literal gets the type that DataFusion gives it.
    fn convert_program_argument(&self, argument: &Expr) -> Option<(Expression, ColumnType)> {
        if let Some(column) = self.resolve_column(argument) {
            return Some((Expression::Column(column.id), column.column_type.clone()));
        }
        let (value, column_type) = match self.parse_literal(argument)? {
            Constant::Boolean(value) => (Value::Boolean(value), ColumnType::Boolean),
            Constant::Text(text) => (Value::Bytes(text.into()), ColumnType::String),
            Constant::Number(text) if text.contains(['.', 'e', 'E']) => {
                (Value::Float(text.parse().ok()?), ColumnType::Float64)
            }
            Constant::Number(text) => (Value::Int(text.parse().ok()?), ColumnType::Int64),
            Constant::Instant(_) => return None,
        };
        Some((Expression::Literal { value: Some(value), column_type: column_type.clone() }, column_type))
    }
}

/// Returns the operands of a chain of `operator`, from left to right.
pub(super) fn flatten_chain<'a>(chain: &'a Expr, operator: &BinaryOperator) -> Vec<&'a Expr> {
    let mut operands = Vec::new();
    let mut pending = vec![chain];
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::BinaryOp { left, op, right } if op == operator => pending.extend([&**right, &**left]),
            Expr::Nested(inner) => pending.push(inner),
            _ => operands.push(expr),
        }
    }
    operands
}

pub(super) fn convert_operator(operator: &BinaryOperator) -> Option<ComparisonOperator> {
    Some(match operator {
        BinaryOperator::Eq => ComparisonOperator::Equal,
        BinaryOperator::NotEq => ComparisonOperator::NotEqual,
        BinaryOperator::Lt => ComparisonOperator::Less,
        BinaryOperator::LtEq => ComparisonOperator::LessOrEqual,
        BinaryOperator::Gt => ComparisonOperator::Greater,
        BinaryOperator::GtEq => ComparisonOperator::GreaterOrEqual,
        _ => return None,
    })
}
