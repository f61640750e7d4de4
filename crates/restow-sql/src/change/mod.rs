//! `DELETE`, `UPDATE` and `MERGE`. Each runs one query for each of its actions, and commits all their results at once.

mod actions;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::sql::sqlparser::ast::{Expr, Statement, Value};
use futures::{StreamExt, TryStreamExt, future, stream};
use restow_format::RowIdBitmap;
use restow_types::{Column, Error, ErrorKind, Result, TableVersion};

pub(crate) use self::actions::find_changed_table;
use self::actions::{Action, list_actions};
use crate::insert::convert_values;
use crate::insert_values::assign_column_types;
use crate::parse::get_table_name;
use crate::query::QueryContext;
use crate::{SqlResult, TableEditor, general, prepare_stored_query, start_query};

/// A change conflicts only if it has lost its turn, as in a failover, or a container has expired. It then runs again.
pub const MAX_CHANGE_ATTEMPT_COUNT: usize = 5;

/// What the actions of a statement have changed so far.
#[derive(Default)]
struct ChangedRows {
    deleted_rows: RowIdBitmap,
    inserted_count: u64,
}

impl ChangedRows {
    fn add_deleted_rows(&mut self, row_ids: &ArrayRef, allows_repeats: bool) -> Result<()> {
        let mut row_ids =
            Vec::from_iter(row_ids.as_primitive::<Int64Type>().values().iter().map(|id| *id as u64));
        row_ids.sort_unstable();
        let expected_count = self.deleted_rows.len() + row_ids.len() as u64;
        row_ids.dedup();
        self.deleted_rows |= RowIdBitmap::from_sorted_iter(row_ids).map_err(Error::internal)?;
        if !allows_repeats && self.deleted_rows.len() != expected_count {
            return Err(Error::invalid_input(
                "the statement would change a row twice, since several rows of its source match it; remove the source's \
                 duplicates",
            ));
        }
        Ok(())
    }
}

/// Returns the statement's result, which is its row count.
pub(crate) async fn change_rows(statement: &Statement, context: &Arc<QueryContext>) -> Result<RecordBatch> {
    let name = get_table_name(find_changed_table(statement)?.expect("the statement is a change"))?;
    let mut attempt_count = 1;
    loop {
        match run_attempt(statement, name, context).await {
            Err(error) if error.kind == ErrorKind::Conflict && attempt_count < MAX_CHANGE_ATTEMPT_COUNT => {
                attempt_count += 1;
            }
            result => {
                let (version, row_count) = result?;
                context.record_insertion(version, row_count);
                return create_count_batch(context);
            }
        }
    }
}

pub(crate) fn create_count_batch(context: &QueryContext) -> Result<RecordBatch> {
    let counts: ArrayRef = Arc::new(Int64Array::from(vec![context.get_inserted_row_count() as i64]));
    Ok(RecordBatch::try_from_iter_with_nullable([("row_count", counts, true)])?)
}

async fn run_attempt(
    statement: &Statement,
    name: &str,
    context: &Arc<QueryContext>,
) -> Result<(TableVersion, u64)> {
    let mut editor = context.run_until_deadline(context.database.open_editor(name)).await?;
    match run_actions(statement, editor.as_mut(), context).await {
        Ok(ChangedRows { deleted_rows, inserted_count }) => {
            let row_count = deleted_rows.len() + inserted_count;
            editor.commit(deleted_rows, row_count).await
        }
        Err(error) => {
            editor.abort().await;
            Err(error)
        }
    }
}

async fn run_actions(
    statement: &Statement,
    editor: &mut dyn TableEditor,
    context: &Arc<QueryContext>,
) -> Result<ChangedRows> {
    let columns = editor.get_schema().columns.clone();
    let actions = list_actions(statement, editor.get_schema())?;
    let allows_repeats = matches!(statement, Statement::Delete(_));
    let results = stream::iter(actions).then(|action| start_action(action, context)).try_flatten();
    let mut changed = ChangedRows::default();
    let zone = context.options.get_time_zone();
    let added_rows = results.try_filter_map(|(action, batch)| {
        let mut convert_batch = || {
            let (row_ids, values) = batch.columns().split_at(action.deletes_rows.into());
            match row_ids {
                [row_ids] => changed.add_deleted_rows(row_ids, allows_repeats)?,
                _ => changed.inserted_count += batch.num_rows() as u64,
            }
            let convert =
                |targets: &Vec<Column>| convert_values(values, batch.num_rows(), targets, &columns, zone);
            action.targets.as_ref().map(convert).transpose()
        };
        future::ready(convert_batch())
    });
    editor.add_rows(added_rows.boxed()).await?;
    Ok(changed)
}

async fn start_action(
    action: Action,
    context: &Arc<QueryContext>,
) -> Result<stream::BoxStream<'static, Result<(Arc<Action>, RecordBatch)>>> {
    let (schema, batches) = match &action.targets {
        None => {
            let (plan, batches) =
                context.run_until_deadline(start_query(&action.query, context, None)).await?;
            (plan.get_schema(), batches)
        }
        Some(targets) => {
            let row_id = action.deletes_rows.then(Column::for_row_id);
            let targets = Vec::from_iter(row_id.into_iter().chain(targets.iter().cloned()));
            let query = assign_column_types(action.query.clone(), &targets);
            prepare_stored_query(&query, context).await?.execute_for_columns(&targets)?
        }
    };
    let action = Arc::new(action);
    Ok(SqlResult::new(schema, batches, context.clone()).map_ok(move |batch| (action.clone(), batch)).boxed())
}

/// Returns the names of placeholders with their types. One that is assigned to a column has that column's.
pub(crate) async fn infer_change_types(
    statement: &Statement,
    context: &Arc<QueryContext>,
) -> Result<Vec<(String, Option<DataType>)>> {
    let Some(name) = find_changed_table(statement)? else { return Ok(Vec::new()) };
    let table = context.open_table(get_table_name(name)?).await?;
    let mut types = Vec::new();
    for action in list_actions(statement, table.get_schema())? {
        for (value, column) in action.values.iter().zip(action.targets.iter().flatten()) {
            if let Expr::Value(value) = value
                && let Value::Placeholder(name) = &value.value
            {
                types.push((name.clone(), Some(column.to_arrow().data_type().clone())));
            }
        }
        types.extend(general::infer_parameter_types(&action.query, context).await?);
    }
    Ok(types)
}
