//! The scalar functions that plans are rewritten to call, and those that replace DataFusion's own.
//!
//! A function has no state but its name, so a node can find it by that. An internal name has a capital letter,
//! which keeps it apart from the names in a query.

mod casts;
mod corrections;
mod distant_dates;
mod numbers;
mod patterns;
mod series;
mod text;
mod time;
mod time_conversions;
mod wrapper;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use self::casts::cast_exactly;
pub(super) use self::casts::{
    CAST, MAX_EXACT_DIGITS, cast_strictly, count_digits, parses_arrays, replace_cast,
};
pub(super) use self::numbers::{
    DECIMAL_DIVIDE, DECIMAL_REMAINDER, FORMAT_ROUNDED, MATCH_REAL, ROUND_FLOAT, TO_WIDE_INTEGER,
    WIDE_INTEGER, WIDE_OPERATORS, WIDEN_REAL, widen_real,
};
pub(super) use self::patterns::{FOLD_CASE, LIKE_PATTERN, REPLACEMENT_PATTERN, TIME_PATTERN};
pub(super) use self::time::{
    ADD_INTERVAL, BIN_TIME, Calendar, EPOCH_NANOSECONDS, INTERVAL_LENGTH, INTERVAL_SECONDS, SCALE_INTERVAL,
    TO_INTERVAL, TRUNCATE_TIME, find_epoch_nanoseconds, get_counts, has_nanoseconds, normalize_intervals,
};
pub(super) use self::time_conversions::{
    FORMAT_TIME, FROM_LOCAL_TIME, PARSE_TIME, TO_LOCAL_TIME, convert_from_local_times, convert_to_local_times,
};
pub(super) use self::wrapper::wrap_faulty_function;
use super::floats::canonicalize_array;
use super::row_encoding::encode_rows;
use super::session::SESSION;

/// `CompareValues(left, right)` is 0, 1 or 2 for a `left` that is less, equal or greater.
pub(super) const COMPARE_VALUES: &str = "CompareValues";
/// `Label(value, text)` is `value`. See `labels`.
pub(super) const LABEL: &str = "Label";
/// `SingleValue(value, row_count)` is the `value` of a scalar subquery.
pub(super) const SINGLE_VALUE: &str = "SingleValue";

type TypeRule = fn(&[DataType]) -> Result<DataType>;
/// Takes arrays of one length, and the type of the result.
type Kernel = fn(&[ArrayRef], &DataType) -> Result<ArrayRef>;

/// Its arguments are not coerced.
#[derive(Debug)]
struct Function {
    name: &'static str,
    signature: Signature,
    get_type: TypeRule,
    kernel: Kernel,
}

pub(super) fn create_functions() -> Vec<Arc<ScalarUDF>> {
    let mut functions = vec![
        define_function(LABEL, get_first_type, |arguments, _| Ok(arguments[0].clone())),
        define_function(COMPARE_VALUES, |_| Ok(DataType::Int64), compare_values),
        define_function(SINGLE_VALUE, get_first_type, check_single_value),
    ];
    functions.extend(casts::create_functions());
    functions.extend(numbers::create_functions());
    functions.extend(patterns::create_functions());
    functions.extend(time::create_functions());
    functions.extend(time_conversions::create_functions());
    functions.extend(super::json_functions::create_functions());
    functions.extend(super::scalar_functions::create_functions());
    functions.extend(super::session_zone::create_functions());
    functions
}

/// `name` is that of a function of the session.
pub(super) fn call_function(name: &str, arguments: Vec<Expr>) -> Expr {
    SESSION.scalar_functions()[name].call(arguments)
}

pub(super) fn define_function(name: &'static str, get_type: TypeRule, kernel: Kernel) -> Arc<ScalarUDF> {
    Arc::new(
        Function { name, signature: Signature::variadic_any(Volatility::Immutable), get_type, kernel }.into(),
    )
}

fn apply_kernel(
    kernel: Kernel,
    arguments: &[ColumnarValue],
    result_type: &DataType,
) -> Result<ColumnarValue> {
    let is_constant = arguments.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
    let result = kernel(&ColumnarValue::values_to_arrays(arguments)?, result_type)?;
    Ok(if is_constant { ScalarValue::try_from_array(&result, 0)?.into() } else { result.into() })
}

fn get_first_type(types: &[DataType]) -> Result<DataType> {
    Ok(types[0].clone())
}

fn compare_values(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let [left_type, right_type] = [0, 1].map(|index| arguments[index].data_type());
    let Some(data_type) = comparison_coercion(left_type, right_type) else {
        return exec_err!("cannot compare a value of type {left_type} with one of type {right_type}");
    };
    let encode = |values: &ArrayRef| encode_rows(&canonicalize_array(&cast_exactly(values, &data_type)?)?);
    let [left, right] = [encode(&arguments[0])?, encode(&arguments[1])?];
    let orders = left.iter().zip(&right).map(|(left, right)| Some(left?.cmp(right?) as i64 + 1));
    Ok(Arc::new(if data_type.is_null() { Int64Array::new_null(left.len()) } else { orders.collect() }))
}

fn check_single_value(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    match arrow::compute::max(arguments[1].as_primitive::<Int64Type>()) {
        Some(row_count @ 2..) => {
            exec_err!(
                "a subquery that is used as a value returned {row_count} rows; aggregate them, or add LIMIT 1"
            )
        }
        _ => Ok(arguments[0].clone()),
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        (self.get_type)(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        apply_kernel(self.kernel, &call.args, call.return_type())
    }
}
