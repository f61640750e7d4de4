//! `INSERT INTO`, which appends the rows of a query as one commit.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::datatypes::Schema;
use datafusion::sql::sqlparser::ast::{Insert, ObjectName, Query, TableObject};
use restow_types::{Column, Error, Result, TableSchema};

use crate::column_values::convert_to_column;
use crate::general::Destination;
use crate::insert_values::assign_column_types;
use crate::parse::{get_single_identifier, get_table_name};
use crate::query::QueryContext;
use crate::{SessionZone, prepare_stored_query};

pub(crate) async fn insert_rows(insert: &Insert, context: &Arc<QueryContext>) -> Result<()> {
    let (name, source) = recognize_insert(insert).ok_or_else(|| {
        Error::invalid_input("the only supported form of INSERT is INSERT INTO name [(column, ...)] followed by VALUES or a query")
    })?;
    let name = get_table_name(name)?;
    let table = context.run_until_deadline(context.database.open_writer(name)).await?;
    let columns = table.get_schema().columns.clone();
    let targets = list_targets(&insert.columns, table.get_schema())?;
    let source = assign_column_types(source.clone(), &targets);
    context.destination.get_or_init(|| Destination::Columns { targets: targets.clone(), columns });
    let plan = prepare_stored_query(&source, context).await?;
    let value_count = plan.schema.fields().len();
    if value_count != targets.len() {
        return Err(Error::invalid_input(format!(
            "INSERT has {value_count} values in a row, for {} columns of table {name:?}; list the columns after its name",
            targets.len()
        )));
    }
    let (_, rows) = plan.start_storing(context).await?;
    let (version, row_count) = table.append_rows(rows).await?;
    context.record_insertion(version, row_count);
    Ok(())
}

/// Returns rows with all of `columns`. `values` has an array for each of `targets`, and the other columns are null.
pub(crate) fn convert_values(
    values: &[ArrayRef],
    row_count: usize,
    targets: &[Column],
    columns: &[Column],
    zone: Option<&SessionZone>,
) -> Result<RecordBatch> {
    let convert_column = |column: &Column| match targets.iter().position(|target| target.id == column.id) {
        Some(index) => convert_to_column(&values[index], column, zone)
            .map_err(|error| error.with_context(format_args!("column {:?}", column.name))),
        None => Ok(new_null_array(column.to_arrow().data_type(), row_count)),
    };
    let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().map(Column::to_arrow))));
    Ok(RecordBatch::try_new(schema, columns.iter().map(convert_column).collect::<Result<_>>()?)?)
}

/// Returns the table and the query, unless the statement has any other clause.
pub(crate) fn recognize_insert(insert: &Insert) -> Option<(&ObjectName, &Query)> {
    let (TableObject::TableName(name), Some(source)) = (&insert.table, &insert.source) else { return None };
    let names: Vec<_> = insert.columns.iter().map(ToString::to_string).collect();
    let column_list = if names.is_empty() { String::new() } else { format!("({}) ", names.join(", ")) };
    (insert.to_string() == format!("INSERT INTO {name} {column_list}{source}")).then_some((name, source))
}

/// Returns the columns that `names` list, or all if there are no names.
pub(crate) fn list_targets(names: &[ObjectName], schema: &TableSchema) -> Result<Vec<Column>> {
    let mut targets: Vec<Column> = Vec::new();
    for name in names {
        let text = get_single_identifier(name).map_or_else(|| name.to_string(), |name| name.value.clone());
        let column = schema.find_column(&text)?;
        if targets.iter().any(|target| target.id == column.id) {
            return Err(Error::invalid_input(format!("INSERT lists the column {name} twice; remove one")));
        }
        targets.push(column.clone());
    }
    Ok(if names.is_empty() { schema.columns.clone() } else { targets })
}
