//! Translates DataFusion's expressions into a scan's.
//!
//! An operation becomes one of the scan's own kernels if it has one, and otherwise a call of [`super::node_functions`].

use std::cell::Cell;

use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::{InList, ScalarFunction};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Like, Operator, SortExpr};
use restow_format::get_array_value;
use restow_scan::{
    ArithmeticOperator, ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH, NumericFunction, SortKey,
};
use restow_types::{ColumnId, ColumnType, LogicalType, Value, serialize};

use super::expression::convert_comparison_operator;
use super::floats::canonicalize_operands;
use super::functions::{BIN_TIME, CAST, TRUNCATE_TIME, find_epoch_nanoseconds};
use super::geography::find_region;
use super::lookup::find_lookup;
use super::node_functions::{Operation, Step, install_scan_functions};
use super::overflow::find_checked_operator;
use super::programs::get_program_name;
use super::pushdown::find_column;
use super::time_ranges::Truncation;
use crate::SqlOptions;
use crate::constant::get_interval_nanoseconds;
use crate::time_bucket::{convert_date_trunc, create_time_bucket};

const MAX_DEPTH: usize = MAX_EXPRESSION_DEPTH - 4;
/// The levels of `NOT (time >= start AND time < end)` below its root.
const TIME_RANGE_DEPTH: usize = 3;
/// A longer list of days or hours would use up the nodes of its plan.
const MAX_TIME_RANGE_COUNT: usize = 128;
/// Substituting the expressions of nested projections can multiply the size of an expression at each level.
const MAX_NODE_COUNT: usize = 4096;
/// A scan in the client copies a constant to a whole batch without reserving memory.
const MAX_COPIED_LITERAL_BYTES: usize = 4096;

/// Each method returns `None` for what a scan cannot evaluate with the same result as DataFusion.
pub(super) struct ExpressionConverter<'a> {
    schema: &'a DFSchema,
    /// The value of each field of `schema`, if a scan can compute it. That of an array is its stored bytes.
    columns: Vec<Option<Expression>>,
    options: &'a SqlOptions,
    /// The nodes of the expression that is being converted.
    node_count: Cell<usize>,
}

/// Returns the column type that a scan computes a value of `data_type` in.
pub(super) fn find_column_type(data_type: &DataType) -> Option<ColumnType> {
    ColumnType::from_arrow(data_type)
        .filter(|column_type| column_type.to_arrow() == *data_type || data_type.is_string())
}

fn count_nodes(expression: &Expression) -> usize {
    1 + expression.list_operands().into_iter().map(count_nodes).sum::<usize>()
}

/// Returns `condition IS TRUE`.
pub(super) fn test_for_true(condition: Expression) -> Expression {
    Expression::Case {
        branches: vec![(condition, Expression::from_boolean(true))],
        otherwise: Expression::from_boolean(false).into(),
    }
}

impl<'a> ExpressionConverter<'a> {
    /// `columns` has the stored column of each field of `schema`.
    pub fn new(schema: &'a DFSchema, columns: &[ColumnId], options: &'a SqlOptions) -> Self {
        install_scan_functions();
        let columns = columns.iter().map(|id| Some(Expression::Column(*id))).collect();
        Self { schema, columns, options, node_count: Cell::new(0) }
    }

    /// Returns the converter for the output of a projection, or with `exprs` as `None`, of an alias.
    pub fn project_columns(self, exprs: Option<&[Expr]>, schema: &'a DFSchema) -> Self {
        let convert_output = |expr: &Expr| match find_column(expr) {
            Some(column) => self.find_stored_value(column).cloned(),
            None => self.convert_expression(expr),
        };
        let columns = match exprs {
            Some(exprs) => exprs.iter().map(convert_output).collect(),
            None => self.columns,
        };
        Self { schema, columns, ..self }
    }

    /// `columns` has the value of each field of `schema`.
    pub fn replace_columns(self, columns: Vec<Option<Expression>>, schema: &'a DFSchema) -> Self {
        Self { schema, columns, ..self }
    }

    pub fn convert_expression(&self, expr: &Expr) -> Option<Expression> {
        self.node_count.set(0);
        self.convert_operand(expr, 0)
    }

    /// Unlike [`Self::convert_expression`], this also finds an array column.
    pub fn find_stored_value(&self, column: &Column) -> Option<&Expression> {
        self.columns.get(self.schema.maybe_index_of_column(column)?)?.as_ref()
    }

    pub fn convert_sort_keys(&self, keys: &[SortExpr]) -> Option<Vec<SortKey>> {
        let convert_key = |key: &SortExpr| {
            let expression = self.convert_expression(&key.expr)?;
            Some(SortKey { expression, descending: !key.asc, nulls_first: key.nulls_first })
        };
        keys.iter().map(convert_key).collect()
    }

    pub fn get_column_type(&self, expr: &Expr) -> Option<ColumnType> {
        find_column_type(&expr.get_type(self.schema).ok()?)
    }

    fn add_nodes(&self, count: usize) -> Option<()> {
        self.node_count.set(self.node_count.get() + count);
        (self.node_count.get() <= MAX_NODE_COUNT).then_some(())
    }

    /// Returns the column type of `left` if `right` has the same.
    fn get_common_type(&self, left: &Expr, right: &Expr) -> Option<ColumnType> {
        self.get_column_type(left).filter(|left_type| self.get_column_type(right).as_ref() == Some(left_type))
    }

    fn convert_literal(&self, scalar: &ScalarValue, expr: &Expr) -> Option<Expression> {
        Some(Expression::Literal { column_type: self.get_column_type(expr)?, value: convert_scalar(scalar)? })
    }

    /// For a position in which a scan does not copy a constant to every row, so that it may have any size.
    fn convert_uncopied_operand(&self, expr: &Expr, depth: usize) -> Option<Expression> {
        let Some(scalar) = expr.as_literal() else { return self.convert_operand(expr, depth) };
        self.add_nodes(1).filter(|()| depth <= MAX_DEPTH)?;
        self.convert_literal(scalar, expr)
    }

    /// Each guard tests only types and constants, so no operand is converted twice.
    fn convert_operand(&self, expr: &Expr, depth: usize) -> Option<Expression> {
        self.add_nodes(1).filter(|()| depth <= MAX_DEPTH)?;
        let convert = |operand: &Expr| self.convert_operand(operand, depth + 1).map(Box::new);
        let convert_all = |operands: &[Expr]| {
            operands.iter().map(|operand| Some(*convert(operand)?)).collect::<Option<_>>()
        };
        let negate_if = |negated: bool, predicate: Expression| if negated { !predicate } else { predicate };
        let has_number_type = |operand: &Expr| {
            self.get_column_type(operand).is_some_and(|number| is_integer_or_float(&number.to_arrow()))
        };
        Some(match expr {
            Expr::Alias(alias) => self.convert_operand(&alias.expr, depth)?,
            Expr::Column(column) => {
                self.get_column_type(expr)?;
                let value = self.find_stored_value(column)?;
                self.add_nodes(count_nodes(value))?;
                value.clone()
            }
            Expr::Literal(scalar, _) if scalar.size() > MAX_COPIED_LITERAL_BYTES => return None,
            Expr::Literal(scalar, _) => self.convert_literal(scalar, expr)?,
            Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => {
                let operands = split_binary(expr, *op).into_iter().map(|operand| Some(*convert(operand)?));
                let operands = operands.collect::<Option<_>>()?;
                if *op == Operator::And { Expression::And(operands) } else { Expression::Or(operands) }
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let Some(operator) = convert_comparison_operator(*op)
                    && let Some(range) =
                        (self.convert_time_range(left, operator, right, depth)).or_else(|| {
                            self.convert_time_range(right, operator.swap_operands(), left, depth)
                        }) =>
            {
                range
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let Some(operator) = convert_comparison_operator(*op)
                    && self.get_common_type(left, right).is_some() =>
            {
                let convert_side = |side: &Expr, other: &Expr| match other.any_column_refs() {
                    true => self.convert_uncopied_operand(side, depth + 1).map(Box::new),
                    false => convert(side),
                };
                Expression::Compare {
                    operator,
                    left: convert_side(left, right)?,
                    right: convert_side(right, left)?,
                }
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let Some(operator) = convert_arithmetic_operator(*op)
                    && has_number_type(left)
                    && self.get_common_type(left, right).is_some() =>
            {
                Expression::Arithmetic { operator, left: convert(left)?, right: convert(right)? }
            }
            Expr::Not(input) => Expression::Not(convert(input)?),
            Expr::IsNull(input) | Expr::IsUnknown(input) if self.get_column_type(input).is_some() => {
                Expression::IsNull(convert(input)?)
            }
            Expr::IsNotNull(input) | Expr::IsNotUnknown(input) => !*convert(&input.clone().is_null())?,
            Expr::IsTrue(input) => test_for_true(*convert(input)?),
            Expr::IsNotTrue(input) => !test_for_true(*convert(input)?),
            Expr::IsFalse(input) => test_for_true(!*convert(input)?),
            Expr::IsNotFalse(input) => !test_for_true(!*convert(input)?),
            Expr::InList(list) => negate_if(list.negated, self.convert_list(list, depth)?),
            Expr::Like(Like { negated, expr, pattern, escape_char: None | Some('\\'), case_insensitive }) => {
                self.get_column_type(expr).filter(|input_type| *input_type == ColumnType::String)?;
                let pattern = get_string_literal(pattern)?.to_owned();
                negate_if(
                    *negated,
                    Expression::Like { input: convert(expr)?, pattern, ignore_case: *case_insensitive },
                )
            }
            Expr::Case(case) => self.convert_case(case, self.get_column_type(expr)?, depth)?,
            Expr::Negative(input)
                if self
                    .get_column_type(input)
                    .is_some_and(|input_type| input_type.to_arrow().is_floating()) =>
            {
                Expression::Function { function: NumericFunction::Negate, input: convert(input)? }
            }
            Expr::Cast(cast) if self.get_common_type(expr, &cast.expr).is_some() => *convert(&cast.expr)?,
            // The scan takes its own cast to a decimal for one that can fail.
            Expr::Cast(cast)
                if self.is_numeric(expr)
                    && self.is_numeric(&cast.expr)
                    && !cast.field.data_type().is_decimal() =>
            {
                Expression::Cast { input: convert(&cast.expr)?, column_type: self.get_column_type(expr)? }
            }
            Expr::ScalarFunction(call) if let Some(name) = get_program_name(expr) => {
                let (program_index, _) = self.options.find_program(name)?;
                let arguments =
                    call.args.iter().map(|argument| self.convert_uncopied_operand(argument, depth + 1));
                Expression::Program { program_index, arguments: arguments.collect::<Option<_>>()? }
            }
            Expr::ScalarFunction(call) if let Some(operator) = find_checked_operator(call) => {
                Expression::Arithmetic {
                    operator,
                    left: convert(&call.args[0])?,
                    right: convert(&call.args[1])?,
                }
            }
            Expr::ScalarFunction(call) if let Some(region) = find_region(call) => Expression::InRegion {
                lon: convert(&call.args[0])?,
                lat: convert(&call.args[1])?,
                region: region.clone(),
            },
            Expr::ScalarFunction(call) if let Some(lookup) = find_lookup(call) => {
                lookup.to_expression(convert_all(&call.args)?)
            }
            Expr::ScalarFunction(call)
                if let ("nullif", [value, other]) = (call.name(), &call.args[..])
                    && let Some(column_type) = self.get_common_type(value, other) =>
            {
                let value = convert(value)?;
                let right = convert(other)?;
                self.add_nodes(count_nodes(&value))?;
                let is_equal =
                    Expression::Compare { operator: ComparisonOperator::Equal, left: value.clone(), right };
                Expression::Case {
                    branches: vec![(is_equal, Expression::Literal { value: None, column_type })],
                    otherwise: value,
                }
            }
            Expr::ScalarFunction(call) if let Some((mut kernel, input)) = self.find_kernel(call, expr) => {
                if let Expression::Function { input: placeholder, .. }
                | Expression::StartsWith { input: placeholder, .. }
                | Expression::TimeBucket { input: placeholder, .. } = &mut kernel
                {
                    *placeholder = convert(input)?;
                }
                kernel
            }
            _ => {
                self.get_column_type(expr)?;
                let mut steps = Vec::new();
                let mut arguments = Vec::new();
                self.append_operation(expr, depth, &mut steps, &mut arguments)?;
                Expression::Call { definition: serialize(&steps), arguments }
            }
        })
    }

    /// Returns `function operator constant` as a range of a column, if `function` truncates that column.
    fn convert_time_range(
        &self,
        function: &Expr,
        operator: ComparisonOperator,
        constant: &Expr,
        depth: usize,
    ) -> Option<Expression> {
        let scalar = constant.as_literal().filter(|_| depth + TIME_RANGE_DEPTH <= MAX_DEPTH)?;
        let convert_column = |input: &Expr| {
            let column = self.find_stored_value(input.try_as_col()?)?;
            matches!(column, Expression::Column(_))
                .then(|| Some((column.clone(), self.get_column_type(input)?)))?
        };
        let truncation = match function {
            Expr::ScalarFunction(call) if call.name() == CAST => {
                self.get_column_type(function).filter(|result_type| *result_type == ColumnType::Date)?;
                let (column, column_type) = convert_column(&call.args[0])?;
                Truncation::for_date_cast(column, column_type)?
            }
            Expr::ScalarFunction(call) => {
                let (column, column_type) = convert_column(call.args.get(1)?)?;
                match self.find_kernel(call, function) {
                    Some((Expression::TimeBucket { width, origin, .. }, _)) => {
                        Truncation::for_time_bucket(column, column_type, width, origin)
                    }
                    None if call.name() == TRUNCATE_TIME => Truncation::for_calendar_field(
                        get_string_literal(&call.args[0])?,
                        column,
                        column_type,
                    )?,
                    _ => return None,
                }
            }
            _ => return None,
        };
        self.get_common_type(function, constant)?;
        let range = truncation.convert_comparison(operator, &convert_scalar(scalar)??)?;
        self.add_nodes(count_nodes(&range)).map(|()| range)
    }

    fn is_numeric(&self, expr: &Expr) -> bool {
        match self.get_column_type(expr) {
            Some(ColumnType::Decimal { scale, .. }) => scale >= 0,
            column_type => column_type.is_some_and(|column_type| column_type.to_arrow().is_numeric()),
        }
    }

    fn convert_list(&self, InList { expr, list, .. }: &InList, depth: usize) -> Option<Expression> {
        let convert_range = |item| self.convert_time_range(expr, ComparisonOperator::Equal, item, depth + 1);
        if list.len() <= MAX_TIME_RANGE_COUNT
            && let Some(ranges) = list.iter().map(convert_range).collect()
        {
            return Some(Expression::Or(ranges));
        }
        let input_type = expr.get_type(self.schema).ok()?;
        let convert_item = |item: &Expr| {
            convert_scalar(item.as_literal().filter(|scalar| scalar.data_type() == input_type)?)
        };
        if let Some(values) = list.iter().map(convert_item).collect() {
            return Some(Expression::InList { input: self.convert_operand(expr, depth + 1)?.into(), values });
        }
        let comparisons =
            list.iter().map(|item| self.convert_operand(&Expr::clone(expr).eq(item.clone()), depth + 1));
        Some(Expression::Or(comparisons.collect::<Option<_>>()?))
    }

    fn convert_case(&self, case: &Case, column_type: ColumnType, depth: usize) -> Option<Expression> {
        let null = Expression::Literal { value: None, column_type };
        let convert_value = |value: &Expr| match value.as_literal() {
            Some(ScalarValue::Null) => Some(null.clone()),
            _ => self.convert_operand(value, depth + 1),
        };
        let convert_branch = |(condition, value): &(Box<Expr>, Box<Expr>)| {
            let condition = match &case.expr {
                Some(subject) => {
                    self.convert_operand(&Expr::clone(subject).eq(*condition.clone()), depth + 1)?
                }
                None => self.convert_operand(condition, depth + 1)?,
            };
            Some((condition, convert_value(value)?))
        };
        Some(Expression::Case {
            branches: case.when_then_expr.iter().map(convert_branch).collect::<Option<_>>()?,
            otherwise: case.else_expr.as_deref().map_or(Some(null.clone()), convert_value)?.into(),
        })
    }

    /// Returns the scan's kernel for `call`, with a placeholder for its input, and that input.
    fn find_kernel<'e>(&self, call: &'e ScalarFunction, expr: &Expr) -> Option<(Expression, &'e Expr)> {
        let placeholder = Expression::Column(ColumnId::ROW_ID);
        let result_type = self.get_column_type(expr)?;
        let data_type = result_type.to_arrow();
        let create_function = |function| Expression::Function { function, input: placeholder.clone().into() };
        let (kernel, input) = match (call.name(), call.args.as_slice()) {
            ("abs", [input]) if is_integer_or_float(&data_type) => {
                (create_function(NumericFunction::Abs), input)
            }
            ("floor", [input]) if data_type.is_floating() => (create_function(NumericFunction::Floor), input),
            ("ceil", [input]) if data_type.is_floating() => (create_function(NumericFunction::Ceil), input),
            ("starts_with", [input, prefix]) => {
                let prefix = get_string_literal(prefix)?.into();
                return Some((Expression::StartsWith { input: placeholder.into(), prefix }, input));
            }
            (TRUNCATE_TIME, [field, input]) => {
                (convert_date_trunc(get_string_literal(field)?, placeholder, &result_type)?, input)
            }
            (
                BIN_TIME,
                [Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(width)), _), input, origin @ ..],
            ) => {
                let origin_ns = match origin.first() {
                    None => 0,
                    Some(origin) => find_epoch_nanoseconds(origin.as_literal()?)?,
                };
                (
                    create_time_bucket(
                        placeholder,
                        &result_type,
                        get_interval_nanoseconds(*width)?,
                        origin_ns,
                    )?,
                    input,
                )
            }
            _ => return None,
        };
        (self.get_column_type(input)? == result_type).then_some((kernel, input))
    }

    /// Appends the steps for the operation at the root of `expr`. An operand that has a column type is an argument.
    fn append_operation(
        &self,
        expr: &Expr,
        depth: usize,
        steps: &mut Vec<Step>,
        arguments: &mut Vec<Expression>,
    ) -> Option<()> {
        self.add_nodes(1).filter(|()| depth <= MAX_DEPTH)?;
        let expr = canonicalize_operands(expr.clone().unalias(), self.schema).ok()?.data;
        let (operation, operands) = Operation::from_expr(&expr)?;
        for operand in operands {
            let data_type = operand.get_type(self.schema).ok()?;
            match (operand, find_column_type(&data_type)) {
                (Expr::Literal(value, _), _) => steps.push(Step::from_literal(value)?),
                (_, Some(column_type)) => {
                    steps.push(Step::Argument(arguments.len()));
                    arguments.push(self.convert_operand(operand, depth + 1)?);
                    if column_type.to_arrow() != data_type {
                        steps.push(Step::Operation(Operation::for_cast(&data_type, false)));
                    }
                }
                (Expr::Column(column), None) => {
                    let LogicalType::Array(element_type) =
                        LogicalType::from_arrow(&Field::new("", data_type, true))?
                    else {
                        return None;
                    };
                    steps.push(Step::ArrayArgument { index: arguments.len(), element_type });
                    arguments.push(self.find_stored_value(column)?.clone());
                }
                (_, None) => self.append_operation(operand, depth + 1, steps, arguments)?,
            }
        }
        steps.push(Step::Operation(operation));
        Some(())
    }
}

fn is_integer_or_float(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_floating()
}

fn convert_arithmetic_operator(operator: Operator) -> Option<ArithmeticOperator> {
    Some(match operator {
        Operator::Plus => ArithmeticOperator::Add,
        Operator::Minus => ArithmeticOperator::Subtract,
        Operator::Multiply => ArithmeticOperator::Multiply,
        Operator::Divide => ArithmeticOperator::Divide,
        Operator::Modulo => ArithmeticOperator::Remainder,
        _ => return None,
    })
}

/// The inner `None` is null.
fn convert_scalar(scalar: &ScalarValue) -> Option<Option<Value>> {
    let column_type = find_column_type(&scalar.data_type())?;
    get_array_value(&cast(&scalar.to_array().ok()?, &column_type.to_arrow()).ok()?, 0).ok()
}

fn get_string_literal(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}
