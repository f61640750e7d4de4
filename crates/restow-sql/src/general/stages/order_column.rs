//! The column that stands for the order of rows on the nodes (invariant I7).
//!
//! In the client, the order that `row_order` enforces is the order of a stream. An exchange has none, so where the order
//! can show, each row carries a unique value that sorts as the client's stream would: the `_row_id` of a scanned row,
//! the least value among the rows of a group, and an encoded tuple after a join, a sort or a union.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr, Volatility,
};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;

use crate::general::floats::canonicalize_array;

/// Its capital letters keep it apart from the names in a query.
const NAME_PREFIX: &str = "RowOrder";

#[derive(Debug, PartialEq, Eq, Hash)]
struct EncodeOrder {
    signature: Signature,
    options: Vec<SortOptions>,
}

pub(super) fn create_order_name(number: usize) -> String {
    format!("{NAME_PREFIX}{number}")
}

/// Returns whether `key` leaves no ties.
pub(in crate::general) fn is_order_column(key: &PhysicalSortExpr) -> bool {
    key.expr.downcast_ref::<Column>().is_some_and(|column| column.name().starts_with(NAME_PREFIX))
}

/// Returns a value that sorts by `left` and then by `right`. The null of an unmatched row is last.
pub(super) fn pair_orders(left: Expr, right: Expr) -> Expr {
    encode_order([left, right].map(|value| value.sort(true, false)))
}

/// Returns a value that sorts as `keys` do. None of them is nested.
pub(super) fn encode_order(keys: impl IntoIterator<Item = SortExpr>) -> Expr {
    let convert_key =
        |key: SortExpr| (key.expr, SortOptions { descending: !key.asc, nulls_first: key.nulls_first });
    let (values, options) = keys.into_iter().map(convert_key).unzip();
    ScalarUDF::from(EncodeOrder { signature: Signature::variadic_any(Volatility::Immutable), options })
        .call(values)
}

impl ScalarUDFImpl for EncodeOrder {
    fn name(&self) -> &str {
        "encode_order"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = ColumnarValue::values_to_arrays(&call.args)?;
        let columns: Vec<_> = columns.iter().map(canonicalize_array).collect::<Result<_>>()?;
        let fields = (columns.iter().zip(&self.options))
            .map(|(column, options)| SortField::new_with_options(column.data_type().clone(), *options));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
        Ok(ColumnarValue::Array(Arc::new(rows.try_into_binary()?)))
    }
}
