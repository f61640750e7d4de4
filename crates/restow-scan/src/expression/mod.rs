//! Typed scalar expressions over the columns of one row.

pub(crate) mod compile;
pub(crate) mod evaluate;
mod float_tree;
pub(crate) mod function;
mod kernels;
pub(crate) mod lookup;

use std::cell::Cell;
use std::sync::Arc;

use restow_types::{Column, ColumnId, ColumnType, Value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::function::WorkBudget;
use crate::{LookupColumn, LookupKeys, Region, SortKey};

/// The greatest nesting depth of an expression.
pub const MAX_EXPRESSION_DEPTH: usize = 64;

/// An expression in SQL's three-valued logic, with the comparison order of invariant I7.
///
/// Nothing is coerced: the operands of a comparison or of arithmetic must have the same type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Expression {
    /// A column listed in [`crate::ScanPlan::columns`], or [`ColumnId::ROW_ID`].
    Column(ColumnId),
    /// A constant; `None` is null.
    Literal {
        value: Option<Value>,
        column_type: ColumnType,
    },
    Compare {
        operator: ComparisonOperator,
        left: Box<Self>,
        right: Box<Self>,
    },
    /// True if there are no operands.
    And(Vec<Self>),
    /// False if there are no operands.
    Or(Vec<Self>),
    Not(Box<Self>),
    IsNull(Box<Self>),
    /// `input IN (values)`, where each value has the type of `input` and `None` is null.
    InList {
        input: Box<Self>,
        values: Vec<Option<Value>>,
    },
    /// Tests a string or binary value.
    StartsWith {
        input: Box<Self>,
        prefix: Vec<u8>,
    },
    /// SQL `LIKE` or `ILIKE` on a string, with a backslash as the escape character.
    Like {
        input: Box<Self>,
        pattern: String,
        ignore_case: bool,
    },
    /// Arithmetic on integers or floats. On integers it fails on overflow and on a zero divisor.
    Arithmetic {
        operator: ArithmeticOperator,
        left: Box<Self>,
        right: Box<Self>,
    },
    Function {
        function: NumericFunction,
        input: Box<Self>,
    },
    /// A cast between integer, float and decimal types. It fails on a value that is out of range.
    Cast {
        input: Box<Self>,
        column_type: ColumnType,
    },
    /// The greatest `origin + n * width` that is not above the timestamp `input`. `origin` and `width` are
    /// in the unit of `input`.
    TimeBucket {
        input: Box<Self>,
        width: i64,
        origin: i64,
    },
    /// Tests a longitude and a latitude, both `Float64`. It prunes nothing by itself.
    InRegion {
        lon: Box<Self>,
        lat: Box<Self>,
        region: Region,
    },
    /// Calls the filter program at `program_index` in the list given to [`crate::CompiledScan::new`].
    /// The result is null if an argument is null.
    Program {
        program_index: u32,
        arguments: Vec<Self>,
    },
    /// The value of the first branch whose condition is true, or else `otherwise`. A condition or a value is evaluated
    /// only on the rows that reach it.
    Case {
        branches: Vec<(Self, Self)>,
        otherwise: Box<Self>,
    },
    /// Calls the function that the installed [`crate::FunctionCompiler`] derives from `definition`.
    Call {
        definition: Vec<u8>,
        arguments: Vec<Self>,
    },
    /// The element of `values` at the position at which `keys` equal `inputs`, or null if there is none. `keys` has one
    /// column per input. Null equals null, and no combination of keys may repeat.
    Lookup {
        inputs: Vec<Self>,
        keys: Arc<LookupKeys>,
        values: Arc<LookupColumn>,
    },
    /// `sort_keys` and then `value` in Arrow's row format, whose bytes sort like the keys. The least of these
    /// binary values thus holds the `value` of the first row.
    EncodeRow {
        sort_keys: Vec<SortKey>,
        value: Box<Self>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ComparisonOperator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl ComparisonOperator {
    /// Returns the operator that gives the same result with the operands exchanged.
    pub fn swap_operands(self) -> Self {
        match self {
            Self::Equal | Self::NotEqual => self,
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArithmeticOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// A function whose result has the type of its argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NumericFunction {
    /// For signed integers and floats. It fails on the least value of an integer type.
    Negate,
    /// For integers and floats. It fails on the least value of a signed integer type.
    Abs,
    /// For floats.
    Floor,
    /// For floats.
    Ceil,
}

impl Expression {
    /// Returns `column operator value`, where `value` has the type of `column`.
    pub fn compare_column(column: &Column, operator: ComparisonOperator, value: Value) -> Self {
        let literal = Self::Literal { value: Some(value), column_type: column.column_type.clone() };
        Self::Compare { operator, left: Box::new(Self::Column(column.id)), right: Box::new(literal) }
    }

    pub fn list_operands(&self) -> Vec<&Self> {
        match self {
            Self::Column(_) | Self::Literal { .. } => Vec::new(),
            Self::Compare { left, right, .. }
            | Self::Arithmetic { left, right, .. }
            | Self::InRegion { lon: left, lat: right, .. } => vec![left, right],
            Self::And(operands)
            | Self::Or(operands)
            | Self::Program { arguments: operands, .. }
            | Self::Call { arguments: operands, .. }
            | Self::Lookup { inputs: operands, .. } => operands.iter().collect(),
            Self::Not(input)
            | Self::IsNull(input)
            | Self::InList { input, .. }
            | Self::StartsWith { input, .. }
            | Self::Like { input, .. }
            | Self::Function { input, .. }
            | Self::Cast { input, .. }
            | Self::TimeBucket { input, .. } => vec![input],
            Self::Case { branches, otherwise } => branches
                .iter()
                .flat_map(|(condition, value)| [condition, value])
                .chain([&**otherwise])
                .collect(),
            Self::EncodeRow { sort_keys, value } => {
                sort_keys.iter().map(|key| &key.expression).chain([&**value]).collect()
            }
        }
    }

    pub fn from_boolean(value: bool) -> Self {
        Self::Literal { value: Some(Value::Boolean(value)), column_type: ColumnType::Boolean }
    }
}

impl std::ops::Not for Expression {
    type Output = Self;

    fn not(self) -> Self {
        Self::Not(Box::new(self))
    }
}

impl Serialize for Expression {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Rejects input nested deeper than [`MAX_EXPRESSION_DEPTH`], which would otherwise overflow the stack.
impl<'de> Deserialize<'de> for Expression {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
        let depth = DEPTH.get();
        if depth >= MAX_EXPRESSION_DEPTH {
            return Err(serde::de::Error::custom("an expression is nested too deeply"));
        }
        DEPTH.set(depth + 1);
        let result = Self::deserialize(deserializer);
        DEPTH.set(depth);
        result
    }
}
