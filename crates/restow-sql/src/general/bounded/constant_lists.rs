//! Keeps DataFusion from turning each element of a long constant list into an expression of `IN`.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{Array, ArrayRef, BooleanArray, make_comparator};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

use crate::general::floats::canonicalize_array;
use crate::general::wrap_error;
use crate::work_limits::{check_interruption, reserve_memory, try_add_expressions};

static NEXT_LIST_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Debug, PartialEq, Eq, Hash)]
struct ArrayHas(Arc<ScalarUDF>);

/// `SearchList(value, id)` is `array_has(elements, value)`. `id` gives the calls on different lists different names.
#[derive(Debug)]
struct SearchList {
    id: u64,
    elements: ArrayRef,
    /// Those of the elements that are not null.
    sorted_indices: Vec<u32>,
    signature: Signature,
}

/// DataFusion's planner calls its own `array_has` for `ANY` and `ALL`, so the session cannot replace it.
pub(in crate::general) fn bound_list_search(mut expr: Expr) -> Expr {
    if let Expr::ScalarFunction(call) = &mut expr
        && call.name() == "array_has"
        && !is_list_search(&call.func)
    {
        call.func = Arc::new(ArrayHas(call.func.clone()).into());
    }
    expr
}

/// Returns whether `function` is the result of [`bound_list_search`], which evaluates as `array_has` does.
pub(in crate::general) fn is_list_search(function: &ScalarUDF) -> bool {
    function.inner().is::<ArrayHas>()
}

fn create_search(elements: &ArrayRef, value: Expr) -> Result<Expr> {
    check_interruption().map_err(wrap_error)?;
    let byte_count = elements.get_buffer_memory_size() + elements.len() * size_of::<u32>();
    let _reservation = reserve_memory("the search of a list", byte_count)?;
    let elements = canonicalize_array(elements)?;
    let nulls = elements.logical_nulls();
    let is_valid = |index: &u32| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*index as usize));
    let mut sorted_indices = Vec::from_iter((0..elements.len() as u32).filter(is_valid));
    let compare = make_comparator(&elements, &elements, SortOptions::default())?;
    sorted_indices.sort_unstable_by(|left, right| compare(*left as usize, *right as usize));
    let id = NEXT_LIST_ID.fetch_add(1, Ordering::Relaxed);
    let search =
        SearchList { id, elements, sorted_indices, signature: Signature::any(2, Volatility::Immutable) };
    Ok(ScalarUDF::from(search).call(vec![value, lit(id)]))
}

impl ScalarUDFImpl for ArrayHas {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn simplify(&self, mut arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let elements = match arguments[0].as_literal() {
            Some(ScalarValue::List(list)) if list.is_valid(0) => Some(list.value(0)),
            Some(ScalarValue::LargeList(list)) if list.is_valid(0) => Some(list.value(0)),
            _ => None,
        };
        match elements {
            Some(elements) if !try_add_expressions(elements.len()) => {
                create_search(&elements, arguments.swap_remove(1)).map(ExprSimplifyResult::Simplified)
            }
            _ => self.0.simplify(arguments, context),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }
}

impl PartialEq for SearchList {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for SearchList {}

impl Hash for SearchList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl ScalarUDFImpl for SearchList {
    fn name(&self) -> &str {
        "SearchList"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = cast(&call.args[0].to_array(call.number_rows)?, self.elements.data_type())?;
        let values = canonicalize_array(&values)?;
        let compare = make_comparator(&self.elements, &values, SortOptions::default())?;
        let has_match =
            |row| self.sorted_indices.binary_search_by(|index| compare(*index as usize, row)).is_ok();
        let results = BooleanArray::new((0..values.len()).map(has_match).collect(), values.logical_nulls());
        Ok(ColumnarValue::Array(Arc::new(results)))
    }
}
