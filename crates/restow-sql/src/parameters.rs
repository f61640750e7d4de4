//! Binds values to the placeholders of a statement.
//!
//! A value becomes one node of the syntax tree after parsing, so it is never read as SQL, and both planners prune
//! with it as they do with a literal.

use std::ops::ControlFlow;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use arrow::util::display::array_value_to_string;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, Distinct, ExactNumberInfo, Expr, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, OrderByKind, Query, Select, Statement, TimezoneInfo, UnaryOperator,
    Value, VisitMut, VisitorMut, visit_expressions_mut,
};
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use restow_types::{ColumnType, Error, Result};
use serde::{Deserialize, Serialize};

use super::constant::{Constant, has_zone};

const MAX_PARAMETER_COUNT: usize = 8192;
/// The limit of the strings in the bound statement. One value counts once for each placeholder that names it.
const MAX_BOUND_BYTES: usize = 4 << 20;
/// What an item of a list counts beside its own bytes.
const LIST_ITEM_BYTES: usize = 8;

/// The value of one placeholder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SqlParameter {
    Null,
    Boolean(bool),
    Integer(i128),
    Float(f64),
    Decimal {
        text: String,
        precision: u8,
        scale: i8,
    },
    String(String),
    Binary(Vec<u8>),
    /// `YYYY-MM-DD`.
    Date(String),
    /// RFC 3339. With an offset it is a `TIMESTAMPTZ`, and without one a `TIMESTAMP`.
    Timestamp(String),
    /// Such as `1 day 2 hours`.
    Interval(String),
    /// The items of `IN (?)` or of an array, which are not lists. Without a serialized form, untrusted bytes cannot nest it.
    #[serde(skip)]
    List(Vec<SqlParameter>),
}

impl SqlParameter {
    /// Converts the value at `row`, which must be below the length of `array`.
    pub fn from_array(array: &dyn Array, row: usize) -> Result<Self> {
        let value = array.slice(row, 1);
        if value.logical_null_count() > 0 {
            return Ok(Self::Null);
        }
        let column_type = ColumnType::from_arrow(value.data_type()).ok_or_else(|| {
            Error::invalid_input(format!("a parameter has type {}; use a column type", value.data_type()))
        })?;
        let value = cast(&value, &column_type.to_arrow()).map_err(Error::invalid_input)?;
        let format_value = || array_value_to_string(&value, 0).map_err(Error::invalid_input);
        Ok(match column_type {
            ColumnType::Boolean => Self::Boolean(value.as_boolean().value(0)),
            ColumnType::Float32 | ColumnType::Float64 => {
                Self::Float(cast(&value, &DataType::Float64)?.as_primitive::<Float64Type>().value(0))
            }
            ColumnType::Decimal { precision, scale } => {
                Self::Decimal { text: format_value()?, precision, scale }
            }
            ColumnType::String => Self::String(format_value()?),
            ColumnType::Binary => Self::Binary(value.as_binary::<i32>().value(0).to_vec()),
            ColumnType::Date => Self::Date(format_value()?),
            ColumnType::Timestamp { .. } => Self::Timestamp(format_value()?),
            _ => Self::Integer(format_value()?.parse().map_err(Error::internal)?),
        })
    }

    fn count_bytes(&self) -> usize {
        match self {
            Self::Decimal { text, .. }
            | Self::String(text)
            | Self::Date(text)
            | Self::Timestamp(text)
            | Self::Interval(text) => text.len(),
            Self::Binary(bytes) => bytes.len(),
            Self::List(items) => items.iter().map(|item| item.count_bytes() + LIST_ITEM_BYTES).sum(),
            Self::Null | Self::Boolean(_) | Self::Integer(_) | Self::Float(_) => 0,
        }
    }

    /// Returns the constant that the direct planner would read from [`Self::to_expression`], if it reads one.
    pub(crate) fn to_constant(&self) -> Option<Constant> {
        match self {
            Self::Boolean(value) => Some(Constant::Boolean(*value)),
            Self::Integer(value) => Some(Constant::Number(value.to_string())),
            Self::Float(value) if value.is_finite() => Some(Constant::Number(format_float(*value))),
            Self::String(text) => Some(Constant::Text(text.clone())),
            Self::Date(text) | Self::Timestamp(text) => Constant::parse_instant(text),
            _ => None,
        }
    }

    fn to_expression(&self) -> Result<Expr> {
        let create_string = |text: &str| Expr::value(Value::SingleQuotedString(text.to_owned()));
        let create_cast = |text: &str, data_type| Expr::Cast {
            kind: CastKind::Cast,
            expr: Box::new(create_string(text)),
            data_type,
            format: None,
        };
        let create_number = |text: String| match text.strip_prefix('-') {
            Some(digits) => Expr::UnaryOp {
                op: UnaryOperator::Minus,
                expr: Box::new(Expr::value(Value::Number(digits.to_owned(), false))),
            },
            None => Expr::value(Value::Number(text, false)),
        };
        Ok(match self {
            Self::List(items) => Expr::Array(ast::Array {
                elem: items.iter().map(Self::to_expression).collect::<Result<_>>()?,
                named: true,
            }),
            Self::Null => Expr::value(Value::Null),
            Self::Boolean(value) => Expr::value(Value::Boolean(*value)),
            Self::Integer(value) => create_number(value.to_string()),
            Self::Float(value) if value.is_finite() => create_number(format_float(*value)),
            Self::Float(value) => create_cast(&value.to_string(), ast::DataType::DoublePrecision),
            Self::Decimal { text, precision, scale } => {
                let size = ExactNumberInfo::PrecisionAndScale((*precision).into(), (*scale).into());
                create_cast(text, ast::DataType::Decimal(size))
            }
            Self::String(text) => create_string(text),
            Self::Binary(bytes) => {
                Expr::value(Value::HexStringLiteral(bytes.iter().map(|byte| format!("{byte:02x}")).collect()))
            }
            Self::Interval(text) => Expr::Interval(ast::Interval {
                value: Box::new(create_string(text)),
                leading_field: None,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }),
            Self::Date(text) => create_cast(text, ast::DataType::Date),
            Self::Timestamp(text) => {
                let zone = if has_zone(text) { TimezoneInfo::WithTimeZone } else { TimezoneInfo::None };
                create_cast(text, ast::DataType::Timestamp(None, zone))
            }
        })
    }
}

/// Makes `expr` null if it is a bound NaN. It precedes a conversion to a type that has no NaN, where that value can only
/// be the mark that pandas and NumPy give to a missing one.
pub(crate) fn replace_nan_parameter(expr: &mut Expr) {
    match expr {
        Expr::Nested(inner) => replace_nan_parameter(inner),
        // A written literal has a position in the statement.
        Expr::Cast { expr: operand, .. }
            if matches!(&**operand, Expr::Value(literal) if literal.span == Span::empty())
                && SqlParameter::Float(f64::NAN).to_expression().is_ok_and(|nan| nan == *expr) =>
        {
            *expr = Expr::value(Value::Null)
        }
        _ => {}
    }
}

/// Lists the operands that `expr` converts to a type other than a float.
fn list_converted_operands(expr: &mut Expr) -> Vec<&mut Expr> {
    use ast::DataType::{Double, DoublePrecision, Float, Float4, Float8, Real};
    match expr {
        Expr::Cast { data_type: Double(_) | DoublePrecision | Float(_) | Float4 | Float8 | Real, .. } => {
            Vec::new()
        }
        Expr::Cast { expr: operand, .. } => vec![operand],
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if matches!(&*name.to_string().to_ascii_lowercase(), "concat" | "concat_ws") =>
        {
            let arguments = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            arguments.collect()
        }
        _ => Vec::new(),
    }
}

/// Returns a number with an exponent, which SQL reads as a `DOUBLE`.
fn format_float(value: f64) -> String {
    // The shortest digits of a large float are those of another integer.
    let text = if (1e16..1e38).contains(&value.abs()) { format!("{value:.0}") } else { format!("{value:?}") };
    if text.contains('e') { text } else { text + "e0" }
}

pub(crate) fn parse_placeholder_number(name: &str) -> Result<usize> {
    let number = name.strip_prefix('$').and_then(|digits| digits.parse().ok());
    number.filter(|number| (1..=MAX_PARAMETER_COUNT).contains(number)).ok_or_else(|| {
        Error::invalid_input(format!("placeholder {name} is invalid; use ?, or $1 to ${MAX_PARAMETER_COUNT}"))
    })
}

/// Renames each `?` to `$N` in the order of the text, and returns the greatest number.
pub(crate) fn number_placeholders(tokens: &mut [TokenWithSpan]) -> Result<usize> {
    let mut unnumbered_count = 0;
    let mut max_number = 0;
    for token in tokens {
        match &mut token.token {
            Token::Placeholder(name) if name == "?" => {
                unnumbered_count += 1;
                *name = format!("${unnumbered_count}");
            }
            Token::Placeholder(name) => max_number = parse_placeholder_number(name)?.max(max_number),
            _ => {}
        }
    }
    if unnumbered_count > 0 && max_number > 0 {
        return Err(Error::invalid_input("the statement has both ? and $N placeholders; use one kind"));
    }
    Ok(max_number.max(unnumbered_count))
}

pub(crate) fn bind_parameters(
    (mut statement, parameter_count): (Statement, usize),
    parameters: &[SqlParameter],
) -> Result<Statement> {
    if parameters.len() != parameter_count {
        return Err(Error::invalid_input(format!(
            "the statement takes {parameter_count} parameters, but {} are bound",
            parameters.len()
        )));
    }
    if parameter_count == 0 {
        return Ok(statement);
    }
    let mut binder = Binder { parameters, byte_count: 0 };
    _ = statement.visit(&mut binder);
    visit_expressions(&mut statement, |expr| binder.bind_list(expr))?;
    visit_expressions(&mut statement, |expr| binder.bind_value(expr))?;
    Ok(statement)
}

fn visit_expressions(
    statement: &mut Statement,
    mut visit: impl FnMut(&mut Expr) -> Result<()>,
) -> Result<()> {
    let flow = visit_expressions_mut(statement, |expr| {
        visit(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    flow.break_value().map_or(Ok(()), Err)
}

struct Binder<'a> {
    parameters: &'a [SqlParameter],
    byte_count: usize,
}

impl<'a> Binder<'a> {
    fn find_parameter(&self, expr: &Expr) -> Result<Option<&'a SqlParameter>> {
        let Expr::Value(value) = expr else { return Ok(None) };
        let Value::Placeholder(name) = &value.value else { return Ok(None) };
        let parameter = self.parameters.get(parse_placeholder_number(name)? - 1);
        parameter.map(Some).ok_or_else(|| Error::invalid_input(format!("{name} is not bound")))
    }

    fn count_use(&mut self, parameter: &SqlParameter) -> Result<()> {
        self.byte_count += parameter.count_bytes();
        if self.byte_count > MAX_BOUND_BYTES {
            return Err(Error::invalid_input(format!("the bound values exceed {MAX_BOUND_BYTES} bytes")));
        }
        Ok(())
    }

    /// A bound integer is a value, and would otherwise be read as a position in the select list.
    fn cast_key(&self, key: &mut Expr) {
        match key {
            Expr::Nested(inner) => self.cast_key(inner),
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                sets.iter_mut().flatten().for_each(|key| self.cast_key(key))
            }
            _ if matches!(self.find_parameter(key), Ok(Some(SqlParameter::Integer(_)))) => {
                let data_type = ast::DataType::DoublePrecision;
                *key =
                    Expr::Cast { kind: CastKind::Cast, expr: Box::new(key.clone()), data_type, format: None };
            }
            _ => {}
        }
    }

    fn bind_list(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::InList { list, negated, .. } = expr
            && let [item] = &list[..]
            && let Some(parameter @ SqlParameter::List(items)) = self.find_parameter(item)?
        {
            self.count_use(parameter)?;
            *list = items.iter().map(SqlParameter::to_expression).collect::<Result<_>>()?;
            if items.is_empty() {
                *expr = Expr::value(Value::Boolean(*negated));
            }
        }
        Ok(())
    }

    fn bind_value(&mut self, expr: &mut Expr) -> Result<()> {
        if let Some(parameter) = self.find_parameter(expr)? {
            self.count_use(parameter)?;
            *expr = parameter.to_expression()?;
        }
        list_converted_operands(expr).into_iter().for_each(replace_nan_parameter);
        Ok(())
    }
}

impl VisitorMut for Binder<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
            keys.iter_mut().for_each(|key| self.cast_key(&mut key.expr));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(|key| self.cast_key(key));
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(|key| self.cast_key(key));
        }
        ControlFlow::Continue(())
    }
}
