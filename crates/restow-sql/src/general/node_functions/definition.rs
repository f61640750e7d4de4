//! The serialized form of an operation of DataFusion, for [`restow_scan::Expression::Call`].
//!
//! A definition is a list of steps in postfix order. It has several operations only if a value between them has a
//! type that no column can have, such as an interval or a list.

use std::sync::Arc;

use arrow::array::{ArrayData, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Operator, ScalarUDF, Volatility, binary_expr, cast, try_cast,
};
use restow_nested::{decode_arrays, encode_arrays};
use restow_types::{ColumnType, Error, Result};
use serde::{Deserialize, Serialize};

use crate::general::bounded::is_list_search;
use crate::general::floats::CANONICAL;
use crate::general::session::SESSION;

/// Bounds the nesting of a type, and so the recursion of its parser.
const MAX_TYPE_NAME_BYTES: usize = 96;

const OPERATORS: [Operator; 23] = {
    use Operator::*;
    [
        Eq,
        NotEq,
        Lt,
        LtEq,
        Gt,
        GtEq,
        Plus,
        Minus,
        Multiply,
        Divide,
        Modulo,
        IsDistinctFrom,
        IsNotDistinctFrom,
        RegexMatch,
        RegexIMatch,
        RegexNotMatch,
        RegexNotIMatch,
        BitwiseAnd,
        BitwiseOr,
        BitwiseXor,
        BitwiseShiftRight,
        BitwiseShiftLeft,
        StringConcat,
    ]
};

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::general) enum Step {
    /// Pushes the argument of the call at this index.
    Argument(usize),
    /// Pushes the argument at this index, which is the stored form of an array.
    ArrayArgument { index: usize, element_type: ColumnType },
    /// Pushes a constant: the bytes of its Arrow value, the stored form of a list, or `None` for null.
    Literal { type_name: String, bytes: Option<Vec<u8>> },
    /// Pops its operands, and pushes its result.
    Operation(Operation),
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::general) enum Operation {
    /// An index into [`OPERATORS`].
    Binary(usize),
    Cast {
        type_name: String,
        is_try: bool,
    },
    Negative,
    IsNull,
    Function {
        name: String,
        operand_count: usize,
    },
}

/// Returns true if a null or a short value of this type is small.
pub(super) fn is_supported_type(data_type: &DataType) -> bool {
    match data_type {
        DataType::Decimal32(..) | DataType::Decimal64(..) | DataType::Float16 => false,
        DataType::List(item) => !item.data_type().is_nested() && is_supported_type(item.data_type()),
        DataType::Null
        | DataType::Boolean
        | DataType::Binary
        | DataType::LargeBinary
        | DataType::BinaryView => true,
        _ => data_type.is_primitive() || data_type.is_string(),
    }
}

fn parse_type(name: &str) -> Result<DataType> {
    let data_type =
        Some(name).filter(|name| name.len() <= MAX_TYPE_NAME_BYTES).and_then(|name| name.parse().ok());
    let data_type = data_type.filter(is_supported_type);
    let data_type = data_type
        .ok_or_else(|| Error::invalid_input(format!("a node does not support the type {name:.96}")))?;
    ColumnType::from_arrow(&data_type).map_or(Ok(()), |column_type| column_type.validate())?;
    Ok(data_type)
}

fn find_function(name: &str) -> Option<&'static Arc<ScalarUDF>> {
    let function =
        if name == CANONICAL.name() { Some(&*CANONICAL) } else { SESSION.scalar_functions().get(name) };
    function.filter(|function| function.signature().volatility != Volatility::Volatile)
}

impl Step {
    pub fn from_literal(value: &ScalarValue) -> Option<Self> {
        let data_type = value.data_type();
        let bytes = match value {
            _ if value.is_null() => None,
            ScalarValue::Boolean(value) => Some(vec![u8::from((*value)?)]),
            ScalarValue::Binary(bytes) => bytes.clone(),
            ScalarValue::List(list) => {
                ColumnType::from_arrow(&list.value_type()).filter(|it| it.to_arrow() == list.value_type())?;
                Some(encode_arrays(list).ok()?.value(0).to_vec())
            }
            _ if data_type.is_string() => Some(value.try_as_str()??.into()),
            _ => Some(
                value
                    .to_array()
                    .ok()?
                    .to_data()
                    .buffers()
                    .first()?
                    .get(..data_type.primitive_width()?)?
                    .to_vec(),
            ),
        };
        Some(Self::Literal { type_name: data_type.to_string(), bytes })
    }
}

pub(super) fn decode_literal(type_name: &str, bytes: Option<&[u8]>) -> Result<ScalarValue> {
    let data_type = parse_type(type_name)?;
    let value = match (&data_type, bytes) {
        (_, None) => ScalarValue::try_from(&data_type),
        (DataType::Binary, Some(bytes)) => Ok(ScalarValue::Binary(Some(bytes.to_vec()))),
        (DataType::List(item), Some(bytes)) => {
            Ok(ScalarValue::List(decode_arrays(&vec![bytes].into(), item.data_type())?.into()))
        }
        (_, Some(bytes)) if data_type.is_string() => {
            ScalarValue::from(str::from_utf8(bytes).map_err(Error::invalid_input)?).cast_to(&data_type)
        }
        (_, Some(bytes)) => {
            let data =
                ArrayData::builder(data_type).len(1).add_buffer(Buffer::from(bytes)).align_buffers(true);
            ScalarValue::try_from_array(&make_array(data.build()?), 0)
        }
    };
    value.map_err(Error::invalid_input)
}

impl Operation {
    /// Returns the operation at the root of `expr` and its operands, if a node can rebuild that operation.
    pub fn from_expr(expr: &Expr) -> Option<(Self, Vec<&Expr>)> {
        Some(match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                (Self::Binary(OPERATORS.iter().position(|operator| operator == op)?), vec![left, right])
            }
            Expr::Cast(cast) => (Self::for_cast(cast.field.data_type(), false), vec![&cast.expr]),
            Expr::TryCast(cast) => (Self::for_cast(cast.field.data_type(), true), vec![&cast.expr]),
            Expr::Negative(input) => (Self::Negative, vec![input]),
            Expr::IsNull(input) => (Self::IsNull, vec![input]),
            // A function with parameters of its own, such as a region, differs from the one that its name finds.
            Expr::ScalarFunction(call)
                if find_function(call.name()) == Some(&call.func) || is_list_search(&call.func) =>
            {
                (
                    Self::Function { name: call.name().to_owned(), operand_count: call.args.len() },
                    call.args.iter().collect(),
                )
            }
            _ => return None,
        })
    }

    pub fn for_cast(data_type: &DataType, is_try: bool) -> Self {
        Self::Cast { type_name: data_type.to_string(), is_try }
    }

    pub(super) fn get_operand_count(&self) -> usize {
        match self {
            Self::Binary(_) => 2,
            Self::Cast { .. } | Self::Negative | Self::IsNull => 1,
            Self::Function { operand_count, .. } => *operand_count,
        }
    }

    /// The inverse of [`Self::from_expr`]. `operands` has [`Self::get_operand_count`] elements.
    pub(super) fn to_expr(&self, mut operands: Vec<Expr>) -> Result<Expr> {
        let create_error = || Error::invalid_input(format!("a node does not support the operation {self:?}"));
        Ok(match self {
            Self::Binary(index) => binary_expr(
                operands.remove(0),
                *OPERATORS.get(*index).ok_or_else(create_error)?,
                operands.remove(0),
            ),
            Self::Cast { type_name, is_try: false } => cast(operands.remove(0), parse_type(type_name)?),
            Self::Cast { type_name, is_try: true } => try_cast(operands.remove(0), parse_type(type_name)?),
            Self::Negative => -operands.remove(0),
            Self::IsNull => operands.remove(0).is_null(),
            Self::Function { name, .. } => {
                find_function(name).filter(|_| !operands.is_empty()).ok_or_else(create_error)?.call(operands)
            }
        })
    }
}

/// Returns `definition` in SQL's syntax, with `arguments` in place.
pub(crate) fn describe_definition(definition: &[u8], arguments: &[String]) -> Result<String> {
    let mut stack: Vec<Expr> = Vec::new();
    for step in restow_types::deserialize::<Vec<Step>>(definition)? {
        let expr = match step {
            Step::Argument(index) | Step::ArrayArgument { index, .. } => {
                datafusion::common::Column::from_name(&arguments[index]).into()
            }
            Step::Literal { type_name, bytes } => {
                Expr::Literal(decode_literal(&type_name, bytes.as_deref())?, None)
            }
            Step::Operation(operation) => {
                operation.to_expr(stack.split_off(stack.len() - operation.get_operand_count()))?
            }
        };
        stack.push(expr);
    }
    Ok(stack.iter().map(Expr::to_string).collect())
}
