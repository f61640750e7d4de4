//! The column that stands for the order of rows on the nodes (invariant I7).
//!
//! In the client, the order that `row_order` enforces is the order of a stream. An exchange has none, so where the order
//! can show, each row carries a unique value that sorts as the client's stream would: the `_row_id` of a scanned row,
//! the least value among the rows of a group, and the pair of the values of a join's two rows.

use std::sync::{Arc, LazyLock};

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;

/// Its capital letters keep it apart from the names in a query.
const NAME_PREFIX: &str = "RowOrder";

static PAIR_ORDERS: LazyLock<ScalarUDF> =
    LazyLock::new(|| PairOrders(Signature::any(2, Volatility::Immutable)).into());

#[derive(Debug, PartialEq, Eq, Hash)]
struct PairOrders(Signature);

pub(super) fn create_order_name(number: usize) -> String {
    format!("{NAME_PREFIX}{number}")
}

/// Returns whether `key` leaves no ties.
pub(in crate::general) fn is_order_column(key: &PhysicalSortExpr) -> bool {
    key.expr.downcast_ref::<Column>().is_some_and(|column| column.name().starts_with(NAME_PREFIX))
}

/// Returns a value that sorts by `left` and then by `right`. The null of an unmatched row is last.
pub(super) fn pair_orders(left: Expr, right: Expr) -> Expr {
    PAIR_ORDERS.call(vec![left, right])
}

impl ScalarUDFImpl for PairOrders {
    fn name(&self) -> &str {
        "pair_orders"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = ColumnarValue::values_to_arrays(&call.args)?;
        let options = SortOptions { descending: false, nulls_first: false };
        let fields =
            columns.iter().map(|column| SortField::new_with_options(column.data_type().clone(), options));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
        Ok(ColumnarValue::Array(Arc::new(rows.try_into_binary()?)))
    }
}
