//! Operators as functions, so that they can be bounded like those.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, LikeExpr, Literal, similar_to};

use super::cost::{LIKE, MATCH_REGEX};

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) enum Operation {
    /// `||` or a match with a regular expression.
    Binary(Operator),
    Like {
        is_negated: bool,
        ignores_case: bool,
    },
    SimilarTo {
        is_negated: bool,
        ignores_case: bool,
    },
    /// Returns its argument, a constant that is then copied to every row.
    Broadcast,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OperatorFunction {
    operation: Operation,
    result_type: DataType,
    signature: Signature,
}

pub(super) fn create_operator_function(operation: Operation, result_type: DataType) -> Arc<ScalarUDF> {
    let signature = Signature::variadic_any(Volatility::Immutable);
    Arc::new(OperatorFunction { operation, result_type, signature }.into())
}

impl ScalarUDFImpl for OperatorFunction {
    fn name(&self) -> &str {
        match self.operation {
            Operation::Binary(Operator::StringConcat) => "Concatenate",
            Operation::Binary(_) | Operation::SimilarTo { .. } => MATCH_REGEX,
            Operation::Like { .. } => LIKE,
            Operation::Broadcast => "Broadcast",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result_type.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut fields = Vec::new();
        let mut columns = Vec::new();
        let mut operands: Vec<Arc<dyn PhysicalExpr>> = Vec::new();
        for argument in call.args {
            operands.push(match argument {
                ColumnarValue::Scalar(value) => Arc::new(Literal::new(value)),
                ColumnarValue::Array(array) => {
                    fields.push(Field::new("operand", array.data_type().clone(), true));
                    columns.push(array);
                    Arc::new(Column::new("operand", columns.len() - 1))
                }
            });
        }
        let options = RecordBatchOptions::new().with_row_count(Some(call.number_rows));
        let rows = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)?;
        let left = operands[0].clone();
        match self.operation {
            Operation::Binary(operator) => {
                BinaryExpr::new(left, operator, operands[1].clone()).evaluate(&rows)
            }
            Operation::Like { is_negated, ignores_case } => {
                LikeExpr::new(is_negated, ignores_case, left, operands[1].clone()).evaluate(&rows)
            }
            Operation::SimilarTo { is_negated, ignores_case } => {
                similar_to(is_negated, ignores_case, left, operands[1].clone())?.evaluate(&rows)
            }
            Operation::Broadcast => left.evaluate(&rows),
        }
    }
}
