//! Converts the results that a statement stores, where the type of a number is not a declared one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, Schema, SchemaRef};
use futures::StreamExt;
use restow_types::{Column, Error, Result};

use super::number_origins::Origin;
use super::{GeneralPlan, cast_values};
use crate::BatchStream;

/// Below this, a `DOUBLE` rounds to the next integer only from within a thousandth of it.
const MIN_SPARSE_MAGNITUDE: f64 = 1e13;

impl GeneralPlan {
    /// Returns the rows for a new table. An inferred decimal becomes a `DOUBLE`, since its scale would round later rows.
    pub fn execute_for_new_table(&self) -> Result<(SchemaRef, BatchStream)> {
        self.execute_with_types(|_, field, origin| {
            (origin == Origin::Inferred && field.data_type().is_decimal()).then_some(DataType::Float64)
        })
    }

    /// Returns the rows for the columns `targets`. A fraction becomes an integer or text as the decimal that it stands for.
    pub fn execute_for_columns(&self, targets: &[Column]) -> Result<(SchemaRef, BatchStream)> {
        self.execute_with_types(|index, field, origin| {
            let target = targets[index].column_type.to_arrow();
            if let (Origin::Truncated { scale }, &DataType::Decimal128(precision, _)) =
                (origin, field.data_type())
            {
                return target.is_string().then_some(DataType::Decimal128(precision, scale));
            }
            let needs_decimal = target.is_integer() || target.is_string() && origin.is_padded();
            origin.get_decimal_type().filter(|_| needs_decimal && *field.data_type() == DataType::Float64)
        })
    }

    /// `choose_type` takes the index of a column, and returns `None` to keep its type.
    fn execute_with_types(
        &self,
        choose_type: impl Fn(usize, &Field, Origin) -> Option<DataType>,
    ) -> Result<(SchemaRef, BatchStream)> {
        let fields =
            self.schema.fields().iter().zip(&self.origins).enumerate().map(|(index, (field, origin))| {
                let data_type =
                    choose_type(index, field, *origin).unwrap_or_else(|| field.data_type().clone());
                field.as_ref().clone().with_data_type(data_type)
            });
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        if schema == self.schema {
            return Ok((schema, self.execute()?));
        }
        let result_schema = schema.clone();
        let convert_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let columns = batch.columns().iter().zip(schema.fields());
            let columns = columns.map(|(values, field)| convert_column(values, field));
            Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
        };
        Ok((result_schema, self.execute()?.map(convert_batch).boxed()))
    }
}

/// Rejects a decimal that is so large that its `DOUBLE` has another integer part.
fn convert_column(values: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    if values.data_type() == field.data_type() {
        return Ok(values.clone());
    }
    let converted = cast_values(values, field.data_type(), None)?;
    let (Some(decimals), Some(floats)) =
        (values.as_primitive_opt::<Decimal128Type>(), converted.as_primitive_opt::<Float64Type>())
    else {
        return Ok(converted);
    };
    let unit = 10i128.pow(decimals.scale().max(0) as u32);
    let is_changed = |(digits, float): (Option<i128>, &f64)| {
        digits.is_some_and(|digits| float.abs() >= MIN_SPARSE_MAGNITUDE && *float as i128 != digits / unit)
    };
    match decimals.iter().zip(floats.values()).position(is_changed) {
        Some(row) => Err(Error::invalid_input(format!(
            "column {:?} would be a DOUBLE, which changes the value {}; cast it to DECIMAL(38, {}) or to DOUBLE",
            field.name(),
            decimals.value_as_string(row),
            decimals.scale()
        ))),
        None => Ok(converted),
    }
}
