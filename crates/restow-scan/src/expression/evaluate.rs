//! Evaluates checked expressions on decoded rows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, Datum, StringArray, UInt32Array,
    new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::{boolean, comparison, numeric};
use arrow::compute::{CastOptions, cast, cast_with_options, nullif, take};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type};
use arrow::error::ArrowError;
use restow_sandbox::Argument;
use restow_types::{Error, Result};

use super::compile::{Node, Operation, Stage};
use super::float_tree::evaluate_float_tree;
use super::kernels::{compute_infallible_arithmetic, widen_numbers};
use super::{ArithmeticOperator, NumericFunction};
use crate::columns::DecodedRows;
use crate::compare_arrays;

/// One value per row, or one value for all rows.
struct Operand {
    array: ArrayRef,
    is_constant: bool,
}

impl Datum for Operand {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.is_constant)
    }
}

impl Operand {
    fn into_array(self, row_count: usize) -> Result<ArrayRef> {
        if self.is_constant {
            return Ok(take(&self.array, &UInt32Array::from(vec![0; row_count]), None)?);
        }
        Ok(self.array)
    }
}

impl Node {
    /// Returns one value per row. Rows that `selection` clears cannot fail, and their values are arbitrary.
    pub fn evaluate_rows(&self, rows: &DecodedRows, selection: Option<&BooleanBuffer>) -> Result<ArrayRef> {
        self.evaluate_operand(rows, selection)?.into_array(rows.row_count)
    }

    fn evaluate_operand(&self, rows: &DecodedRows, selection: Option<&BooleanBuffer>) -> Result<Operand> {
        let array = match &self.operation {
            Operation::Column(slot) => rows.get_array(*slot)?.clone(),
            Operation::Literal(array) => return Ok(Operand { array: array.clone(), is_constant: true }),
            Operation::And => Arc::new(self.evaluate_connective(false, rows, selection)?),
            Operation::Or => Arc::new(self.evaluate_connective(true, rows, selection)?),
            Operation::InRegion(region) => {
                let evaluate_coordinate = |index: usize| self.operands[index].evaluate_rows(rows, selection);
                Arc::new(region.test_points(
                    evaluate_coordinate(0)?.as_primitive(),
                    evaluate_coordinate(1)?.as_primitive(),
                )?)
            }
            Operation::Program { program, filter } => {
                if selection.is_some_and(|selection| selection.count_set_bits() == 0) {
                    return Ok(Operand { array: new_null_array(&DataType::Boolean, 1), is_constant: true });
                }
                let arguments = self.evaluate_operands(rows, selection)?.into_iter().map(|operand| {
                    if operand.is_constant {
                        Argument::Constant(operand.array)
                    } else {
                        Argument::Column(operand.array)
                    }
                });
                let filter = filter.get_or_init(|| program.bind(&self.get_argument_types()));
                let filter = filter.as_ref().map_err(Error::clone)?;
                Arc::new(filter.evaluate(&arguments.collect::<Vec<_>>(), rows.row_count, selection)?)
            }
            Operation::Arithmetic(_) if let Some(array) = evaluate_float_tree(self, rows) => array,
            _ => {
                let mut operands = self.evaluate_operands(rows, selection)?;
                let is_numeric = matches!(
                    self.operation,
                    Operation::Arithmetic(_) | Operation::Function(_) | Operation::Cast
                );
                if let Some(selection) = selection.filter(|_| is_numeric && self.stage > Stage::Infallible) {
                    // Kernels skip a row in which an operand is null.
                    let first = operands.remove(0).into_array(rows.row_count)?;
                    let array = nullif(&first, &BooleanArray::new(!selection, None))?;
                    operands.insert(0, Operand { array, is_constant: false });
                }
                let is_constant = operands.iter().all(|operand| operand.is_constant);
                return Ok(Operand { array: self.apply_kernel(&operands)?, is_constant });
            }
        };
        Ok(Operand { array, is_constant: false })
    }

    fn evaluate_operands(
        &self,
        rows: &DecodedRows,
        selection: Option<&BooleanBuffer>,
    ) -> Result<Vec<Operand>> {
        self.operands.iter().map(|operand| operand.evaluate_operand(rows, selection)).collect()
    }

    /// Evaluates `AND` if `deciding_value` is false, and `OR` if it is true.
    fn evaluate_connective(
        &self,
        deciding_value: bool,
        rows: &DecodedRows,
        selection: Option<&BooleanBuffer>,
    ) -> Result<BooleanArray> {
        let combine = if deciding_value { boolean::or_kleene } else { boolean::and_kleene };
        let mut result = BooleanArray::new(create_mask(rows.row_count, !deciding_value), None);
        for operands in self.operands.chunk_by(|left, right| left.stage == right.stage) {
            let mut undecided = !&find_rows_with_value(&result, deciding_value);
            if let Some(selection) = selection {
                undecided &= selection;
            }
            for operand in operands {
                result = combine(&result, operand.evaluate_rows(rows, Some(&undecided))?.as_boolean())?;
            }
        }
        Ok(result)
    }

    fn apply_kernel(&self, operands: &[Operand]) -> Result<ArrayRef> {
        let input = &operands[0].array;
        Ok(match &self.operation {
            Operation::Compare(operator) => Arc::new(compare_arrays(*operator, &operands[0], &operands[1])?),
            Operation::InSet { set, has_null } => {
                let matches = set.filter_array(input)?;
                let nulls =
                    if *has_null { Some(NullBuffer::new(matches.clone())) } else { input.nulls().cloned() };
                Arc::new(BooleanArray::new(matches, nulls))
            }
            Operation::Not => Arc::new(boolean::not(input.as_boolean())?),
            Operation::IsNull => Arc::new(boolean::is_null(input)?),
            Operation::Like { pattern, ignore_case } => {
                Arc::new(evaluate_like(input.as_string(), pattern, *ignore_case)?)
            }
            Operation::Arithmetic(operator) => compute_arithmetic(*operator, &operands[0], &operands[1])?,
            Operation::Function(function) => {
                apply_function(*function, input).map_err(Error::invalid_input)?
            }
            Operation::Cast => {
                if let Some(result) = widen_numbers(input, &self.column_type.to_arrow()) {
                    return Ok(result);
                }
                let options = CastOptions { safe: false, ..CastOptions::default() };
                cast_with_options(input, &self.column_type.to_arrow(), &options)
                    .map_err(Error::invalid_input)?
            }
            Operation::TimeBucket { width, origin } => {
                let buckets = map_values::<Int64Type>(&cast(input, &DataType::Int64)?, |time| {
                    let offset = time.rem_euclid(*width) - origin;
                    time.saturating_sub(if offset < 0 { offset + width } else { offset })
                });
                cast(&buckets, input.data_type())?
            }
            Operation::Column(_)
            | Operation::Literal(_)
            | Operation::And
            | Operation::Or
            | Operation::InRegion(_)
            | Operation::Program { .. } => {
                return Err(Error::internal("the operation has no kernel"));
            }
        })
    }
}

/// Computes `left operator right` on operands of one type. Integer overflow and division by zero are errors.
pub fn compute_arithmetic(
    operator: ArithmeticOperator,
    left: &dyn Datum,
    right: &dyn Datum,
) -> Result<ArrayRef> {
    if let Some(result) = compute_infallible_arithmetic(operator, left, right) {
        return Ok(result);
    }
    let kernel = match operator {
        ArithmeticOperator::Add => numeric::add,
        ArithmeticOperator::Subtract => numeric::sub,
        ArithmeticOperator::Multiply => numeric::mul,
        ArithmeticOperator::Divide => numeric::div,
        ArithmeticOperator::Remainder => numeric::rem,
    };
    kernel(left, right).map_err(|error| match error {
        ArrowError::ArithmeticOverflow(cause) => Error::invalid_input(format!(
            "{} overflow in {}; cast an operand to DECIMAL(38, 0) or DOUBLE",
            left.get().0.data_type(),
            cause.trim_start_matches("Overflow happened on: ")
        )),
        error => Error::invalid_input(error),
    })
}

/// Returns the rows for which every one of `conjuncts`, which are sorted by stage, is true.
pub(crate) fn evaluate_conjuncts(conjuncts: &[Node], rows: &DecodedRows) -> Result<BooleanBuffer> {
    let mut matches = BooleanBuffer::new_set(rows.row_count);
    for (index, nodes) in conjuncts.chunk_by(|left, right| left.stage == right.stage).enumerate() {
        let selection = (index > 0).then(|| matches.clone());
        for node in nodes {
            matches &=
                &find_rows_with_value(node.evaluate_rows(rows, selection.as_ref())?.as_boolean(), true);
        }
    }
    Ok(matches)
}

fn create_mask(length: usize, value: bool) -> BooleanBuffer {
    if value { BooleanBuffer::new_set(length) } else { BooleanBuffer::new_unset(length) }
}

fn find_rows_with_value(array: &BooleanArray, value: bool) -> BooleanBuffer {
    let rows = if value { array.values().clone() } else { !array.values() };
    match array.nulls() {
        Some(nulls) => &rows & nulls.inner(),
        None => rows,
    }
}

pub(super) fn evaluate_like(input: &StringArray, pattern: &str, ignore_case: bool) -> Result<BooleanArray> {
    let kernel = if ignore_case { comparison::ilike } else { comparison::like };
    kernel(input, &StringArray::new_scalar(pattern))
        .map_err(|error| Error::invalid_input(format!("LIKE pattern {pattern:?}: {error}")))
}

fn map_values<T: ArrowPrimitiveType>(input: &ArrayRef, map: impl Fn(T::Native) -> T::Native) -> ArrayRef {
    Arc::new(input.as_primitive::<T>().unary::<_, T>(map))
}

fn apply_function(function: NumericFunction, input: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    macro_rules! compute_abs {
        ($arrow_type:ty) => {
            Arc::new(input.as_primitive::<$arrow_type>().try_unary::<_, $arrow_type, _>(|value| {
                value.checked_abs().ok_or_else(|| ArrowError::ArithmeticOverflow(format!("abs({value})")))
            })?)
        };
    }
    Ok(match (function, input.data_type()) {
        (NumericFunction::Negate, _) => numeric::neg(input)?,
        (NumericFunction::Abs, DataType::Int8) => compute_abs!(Int8Type),
        (NumericFunction::Abs, DataType::Int16) => compute_abs!(Int16Type),
        (NumericFunction::Abs, DataType::Int32) => compute_abs!(Int32Type),
        (NumericFunction::Abs, DataType::Int64) => compute_abs!(Int64Type),
        (NumericFunction::Abs, DataType::Float32) => map_values::<Float32Type>(input, f32::abs),
        (NumericFunction::Abs, _) => map_values::<Float64Type>(input, f64::abs),
        (NumericFunction::Floor, DataType::Float32) => map_values::<Float32Type>(input, f32::floor),
        (NumericFunction::Floor, _) => map_values::<Float64Type>(input, f64::floor),
        (NumericFunction::Ceil, DataType::Float32) => map_values::<Float32Type>(input, f32::ceil),
        (NumericFunction::Ceil, _) => map_values::<Float64Type>(input, f64::ceil),
    })
}
