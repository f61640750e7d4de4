//! The comparison order of invariant I7, on Arrow arrays.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Datum, Scalar};
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use restow_types::Result;

use crate::ComparisonOperator;

/// Replaces -0.0 by 0.0 and every NaN by one positive NaN. Other types are returned unchanged.
///
/// Arrow compares, sorts and hashes floats by their bits, which is the order of I7 on canonical floats.
pub fn canonicalize_floats(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Float32 => Arc::new(
            array
                .as_primitive::<Float32Type>()
                .unary::<_, Float32Type>(|value| if value.is_nan() { f32::NAN } else { value + 0.0 }),
        ),
        DataType::Float64 => Arc::new(
            array
                .as_primitive::<Float64Type>()
                .unary::<_, Float64Type>(|value| if value.is_nan() { f64::NAN } else { value + 0.0 }),
        ),
        _ => array.clone(),
    }
}

/// Compares two arrays or scalars of one type.
pub fn compare_arrays(
    operator: ComparisonOperator,
    left: &dyn Datum,
    right: &dyn Datum,
) -> Result<BooleanArray> {
    let kernel = match operator {
        ComparisonOperator::Equal => cmp::eq,
        ComparisonOperator::NotEqual => cmp::neq,
        ComparisonOperator::Less => cmp::lt,
        ComparisonOperator::LessOrEqual => cmp::lt_eq,
        ComparisonOperator::Greater => cmp::gt,
        ComparisonOperator::GreaterOrEqual => cmp::gt_eq,
    };
    if left.get().0.data_type().is_floating() {
        return Ok(kernel(&*canonicalize_datum(left), &*canonicalize_datum(right))?);
    }
    Ok(kernel(left, right)?)
}

fn canonicalize_datum(datum: &dyn Datum) -> Box<dyn Datum> {
    let (array, is_scalar) = datum.get();
    let array = canonicalize_floats(&array.slice(0, array.len()));
    if is_scalar { Box::new(Scalar::new(array)) } else { Box::new(array) }
}
