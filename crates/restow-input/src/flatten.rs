//! Replaces each struct column by a column for each of its fields.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{Field, Schema};
use restow_types::Result;

use crate::InputFile;

/// Joins the name of a struct and that of its field. Unlike a point, it needs no quotes in SQL.
pub(crate) const NAME_SEPARATOR: char = '_';

pub(crate) fn flatten_structs(file: InputFile) -> Result<InputFile> {
    let schema = flatten_batch(RecordBatch::new_empty(file.schema.clone()))?.schema();
    Ok(file.map_batches(schema, flatten_batch))
}

fn flatten_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let mut columns = Vec::new();
    for (field, values) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        add_column(Field::clone(field), values.clone(), &mut columns)?;
    }
    let (fields, arrays): (Vec<_>, _) = columns.into_iter().unzip();
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)?)
}

fn add_column(field: Field, values: ArrayRef, columns: &mut Vec<(Field, ArrayRef)>) -> Result<()> {
    let Some(structs) = values.as_struct_opt() else {
        columns.push((field.with_nullable(true), values));
        return Ok(());
    };
    for (child, child_values) in structs.fields().iter().zip(structs.columns()) {
        let name = format!("{}{NAME_SEPARATOR}{}", field.name(), child.name());
        // The fields of a null struct can have any values.
        let child_values = if structs.null_count() == 0 {
            child_values.clone()
        } else {
            nullif(child_values, &is_null(structs)?)?
        };
        add_column(Field::clone(child).with_name(name), child_values, columns)?;
    }
    Ok(())
}
