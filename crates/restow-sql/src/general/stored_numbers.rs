//! Converts the results that a statement stores, where the type of a number is not a declared one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, Schema, SchemaRef};
use futures::StreamExt;
use restow_types::{Column, Error, Result};
use serde::{Deserialize, Serialize};

use super::number_origins::Origin;
use super::{GeneralPlan, cast_values, convert_batch};
use crate::insert::convert_values;
use crate::query::QueryContext;
use crate::{BatchStream, SessionZone, SqlResult, StoredRows};

/// Below this, a `DOUBLE` rounds to the next integer only from within a thousandth of it.
const MIN_SPARSE_MAGNITUDE: f64 = 1e13;

/// Where a statement stores the result of its query.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Destination {
    NewTable,
    /// `targets` has one of the table's `columns` for each of the result.
    Columns {
        targets: Vec<Column>,
        columns: Vec<Column>,
    },
}

/// Converts the rows of a plan for a [`Destination`], in the client or on a node.
pub(super) struct StoredConversion {
    result_schema: SchemaRef,
    /// That of the result, with the types that its numbers are stored from.
    schema: SchemaRef,
    destination: Destination,
    zone: Option<SessionZone>,
}

/// Without `targets`, an inferred decimal becomes a `DOUBLE`, since its scale would round a new table's later rows. With them,
/// a fraction becomes an integer or text as the decimal that it stands for.
fn choose_types(schema: &Schema, origins: &[Origin], targets: Option<&[Column]>) -> SchemaRef {
    let choose_type = |index: usize, field: &Field, origin: Origin| {
        let Some(targets) = targets else {
            return (origin == Origin::Inferred && field.data_type().is_decimal())
                .then_some(DataType::Float64);
        };
        let target = targets[index].column_type.to_arrow();
        if let (Origin::Truncated { scale }, &DataType::Decimal128(precision, _)) =
            (origin, field.data_type())
        {
            return target.is_string().then_some(DataType::Decimal128(precision, scale));
        }
        let needs_decimal = target.is_integer() || target.is_string() && origin.is_padded();
        origin.get_decimal_type().filter(|_| needs_decimal && *field.data_type() == DataType::Float64)
    };
    let fields = schema.fields().iter().zip(origins).enumerate().map(|(index, (field, origin))| {
        let data_type = choose_type(index, field, *origin).unwrap_or_else(|| field.data_type().clone());
        field.as_ref().clone().with_data_type(data_type)
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

fn convert_numbers(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    if batch.schema_ref() == schema {
        return Ok(batch);
    }
    let columns =
        batch.columns().iter().zip(schema.fields()).map(|(values, field)| convert_column(values, field));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
}

impl StoredConversion {
    pub fn new(result_schema: &SchemaRef, origins: &[Origin], context: &QueryContext) -> Result<Arc<Self>> {
        let destination = context.destination.get();
        let destination = destination.ok_or_else(|| Error::invalid_input("the statement stores no rows"))?;
        let targets = match destination {
            Destination::NewTable => None,
            Destination::Columns { targets, .. } if targets.len() == origins.len() => Some(&targets[..]),
            Destination::Columns { targets, .. } => {
                return Err(Error::invalid_input(format!(
                    "the query has {} columns, expected {}",
                    origins.len(),
                    targets.len()
                )));
            }
        };
        Ok(Arc::new(Self {
            result_schema: result_schema.clone(),
            schema: choose_types(result_schema, origins, targets),
            destination: destination.clone(),
            zone: context.options.get_time_zone().cloned(),
        }))
    }

    pub fn convert_rows(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let rows = convert_numbers(convert_batch(rows, &self.result_schema)?, &self.schema)?;
        let Destination::Columns { targets, columns } = &self.destination else { return Ok(rows) };
        convert_values(rows.columns(), rows.num_rows(), targets, columns, self.zone.as_ref())
    }
}

impl GeneralPlan {
    /// Returns the rows for the destination of `context`, and the schema that a new table gets.
    pub async fn start_storing(&self, context: &Arc<QueryContext>) -> Result<(SchemaRef, StoredRows)> {
        let conversion = StoredConversion::new(&self.schema, &self.origins, context)?;
        let mut rows = match self.distributable.clone() {
            Some(plan) => context.run_until_deadline(Box::pin(plan.start_storing(self.root.clone()))).await?,
            None => self.execute()?.into(),
        };
        let schema = conversion.schema.clone();
        let batches = rows.batches.map(move |batch| conversion.convert_rows(&batch?));
        rows.batches = SqlResult::new(schema.clone(), batches.boxed(), context.clone()).boxed();
        Ok((schema, rows))
    }

    /// Returns the rows with the types from which the columns `targets` take their values.
    pub fn execute_for_columns(&self, targets: &[Column]) -> Result<(SchemaRef, BatchStream)> {
        let schema = choose_types(&self.schema, &self.origins, Some(targets));
        Ok((schema.clone(), self.execute()?.map(move |batch| convert_numbers(batch?, &schema)).boxed()))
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
