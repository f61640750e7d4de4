//! Runs some of DataFusion's functions without their simplifications, with corrections, and never on zero rows.

use std::sync::Arc;

use arrow::array::{AsArray, new_empty_array};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use super::corrections::{CORRECTED_FUNCTIONS, invoke_corrected};
use super::series::get_series_type;
use super::text::count_characters;

/// `regexp_like` becomes a `LIKE` that loses backslashes, and `log(x, x)` becomes 1 even for a negative `x`.
/// Rounding a constant decimal for zero rows panics. `character_length` is slow unless all text is ASCII.
const FAULTY_FUNCTIONS: [&str; 8] =
    ["character_length", "ceil", "floor", "log", "power", "regexp_like", "round", "trunc"];

#[derive(Debug, PartialEq, Eq, Hash)]
struct Wrapper(Arc<ScalarUDF>);

pub(in crate::general) fn wrap_faulty_function(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let is_faulty = FAULTY_FUNCTIONS.iter().chain(&CORRECTED_FUNCTIONS).any(|name| *name == function.name());
    if is_faulty { Arc::new(Wrapper(function).into()) } else { function }
}

impl ScalarUDFImpl for Wrapper {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types = Vec::from_iter(call.arg_fields.iter().map(|field| field.data_type().clone()));
        match get_series_type(&types).filter(|_| matches!(self.name(), "generate_series" | "range")) {
            Some(data_type) => Ok(Field::new(self.name(), data_type, true).into()),
            None => self.0.return_field_from_args(call),
        }
    }

    /// A comparison of a year becomes a range of the column, which lets a scan skip data.
    fn preimage(
        &self,
        arguments: &[Expr],
        literal: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        match self.name() {
            "date_part" => self.0.preimage(arguments, literal, context),
            _ => Ok(PreimageResult::None),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if call.number_rows == 0 {
            return Ok(new_empty_array(call.return_type()).into());
        }
        if let ("character_length", [ColumnarValue::Array(array)]) = (self.name(), &call.args[..])
            && let Some(strings) = array.as_string_opt()
        {
            return Ok(ColumnarValue::Array(Arc::new(count_characters(strings))));
        }
        invoke_corrected(&self.0, call)
    }
}
