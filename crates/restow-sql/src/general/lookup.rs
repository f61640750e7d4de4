//! A function that looks its arguments up in a table that the query has computed while it was planned.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use restow_format::{build_array, get_array_value};
use restow_scan::{Expression, LookupColumn, LookupKeys, LookupTable, WorkBudget};
use restow_types::{ColumnType, Value};

use super::conversion::find_column_type;
use super::wrap_error;

/// The values of one column of a small table.
#[derive(Clone)]
pub(super) struct ValueList {
    pub column_type: ColumnType,
    pub values: Vec<Option<Value>>,
}

pub(super) struct Lookup {
    keys: Arc<LookupKeys>,
    results: Arc<LookupColumn>,
    result_field: FieldRef,
    table: LookupTable,
    signature: Signature,
}

impl ValueList {
    /// Returns `None` if no column can have the type of `array`.
    pub fn from_array(array: &ArrayRef) -> Option<Self> {
        let column_type = find_column_type(array.data_type())?;
        let array = convert_to_stored_type(array)?;
        let values = (0..array.len()).map(|row| get_array_value(&array, row).ok()).collect::<Option<_>>()?;
        Some(Self { column_type, values })
    }

    pub fn to_array(&self) -> Result<ArrayRef> {
        build_array(&self.column_type, self.values.iter().map(Option::as_ref)).map_err(wrap_error)
    }
}

/// Returns `None` if no column can have the type of `array`.
fn convert_to_stored_type(array: &ArrayRef) -> Option<ArrayRef> {
    cast(array, &find_column_type(array.data_type())?.to_arrow()).ok()
}

/// Returns `None` if no column can have the type of one of `keys`.
pub(super) fn create_lookup_keys(keys: &[ArrayRef]) -> Option<Arc<LookupKeys>> {
    LookupKeys::new(&keys.iter().map(convert_to_stored_type).collect::<Option<Vec<_>>>()?).ok().map(Arc::new)
}

/// Returns the element of `results` at the position at which `keys` equal `inputs`, or null. Null equals null. Returns `None`
/// if a combination of keys repeats. Without `is_nullable`, the caller ensures that every row finds a value.
pub(super) fn create_lookup_call(
    inputs: Vec<Expr>,
    keys: &Arc<LookupKeys>,
    results: &ArrayRef,
    is_nullable: bool,
) -> Option<Expr> {
    let result_field = Arc::new(Field::new("lookup", results.data_type().clone(), is_nullable));
    let results = Arc::new(LookupColumn::new(&convert_to_stored_type(results)?).ok()?);
    let table = LookupTable::new(keys.clone(), &results).ok()?;
    let signature = Signature::any(inputs.len(), Volatility::Immutable);
    Some(ScalarUDF::from(Lookup { keys: keys.clone(), results, result_field, table, signature }).call(inputs))
}

pub(super) fn find_lookup(call: &ScalarFunction) -> Option<&Lookup> {
    call.func.inner().downcast_ref()
}

impl Lookup {
    pub fn to_expression(&self, inputs: Vec<Expression>) -> Expression {
        Expression::Lookup { inputs, keys: self.keys.clone(), values: self.results.clone() }
    }
}

impl fmt::Debug for Lookup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Lookup({} rows)", self.results.get_row_count())
    }
}

impl PartialEq for Lookup {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for Lookup {}

impl Hash for Lookup {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.results.get_row_count().hash(state);
    }
}

impl ScalarUDFImpl for Lookup {
    fn name(&self) -> &str {
        "lookup"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(self.result_field.data_type().clone())
    }

    fn return_field_from_args(&self, _call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(self.result_field.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let convert_input = |(input, key): (ColumnarValue, &LookupColumn)| {
            Ok(cast(&input.into_array(call.number_rows)?, &key.column_type.to_arrow())?)
        };
        let inputs: Vec<_> =
            call.args.into_iter().zip(&self.keys.columns).map(convert_input).collect::<Result<_>>()?;
        let results = self.table.find_values(&inputs, &WorkBudget::unlimited()).map_err(wrap_error)?;
        Ok(ColumnarValue::Array(cast(&results, self.result_field.data_type())?))
    }
}
