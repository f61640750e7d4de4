//! Describes the parameters and the result of a statement without running it.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::sql::sqlparser::ast::{Expr, Insert, Query, SetExpr, Statement, Value};
use restow_types::Result;

use crate::change::infer_change_types;
use crate::direct::TemplateQuery;
use crate::expansion::{expand_statement, may_need_expansion};
use crate::insert::{list_targets, recognize_insert};
use crate::parameters::{bind_parameters, parse_placeholder_number};
use crate::query::QueryContext;
use crate::stack::poll_statement;
use crate::{Database, SqlOptions, SqlParameter, general, get_text_schema, parse, plan_directly};

#[derive(Clone, Debug)]
pub struct StatementDescription {
    /// The type that its context gives each parameter, such as that of the column that it is compared with. A value of
    /// any type can be bound. It is empty if `SqlOptions::parameters` has the values.
    pub parameter_types: Vec<Option<DataType>>,
    /// The schema of the result, for null parameters if there are no values. `None` for a statement without rows, or
    /// if it needs other values to be planned.
    pub schema: Option<SchemaRef>,
}

/// Parses a statement and plans a `SELECT`, without running either.
pub async fn describe_statement(
    database: Box<dyn Database>,
    statement: &str,
    options: &SqlOptions,
) -> Result<StatementDescription> {
    let context = QueryContext::new(database, options);
    let limits = context.limits.clone();
    poll_statement(
        statement,
        &context,
        limits.poll_future(Box::pin(create_description(statement, context.clone()))),
    )
    .await
}

async fn create_description(statement: &str, context: Arc<QueryContext>) -> Result<StatementDescription> {
    let options = &context.options;
    if !may_need_expansion(statement, &context)
        && let Some(TemplateQuery { query, literals }) = TemplateQuery::parse(statement, &options.parameters)
        && let (Some(plan), _) = plan_directly(&query, &literals, &context).await?
    {
        return Ok(StatementDescription { parameter_types: Vec::new(), schema: Some(plan.schema) });
    }
    let (statement, parameter_count) = parse::parse_statement(statement)?;
    let is_unbound = options.parameters.is_empty() && parameter_count > 0;
    let mut parameters = options.parameters.clone();
    let mut parameter_types = Vec::new();
    if is_unbound {
        parameters = vec![SqlParameter::Null; parameter_count];
        parameter_types = vec![None; parameter_count];
        // A statement that is invalid fails when it is planned or run.
        _ = Box::pin(infer_types(statement.clone(), &context, &mut parameter_types)).await;
    }
    let mut statement = bind_parameters((statement, parameter_count), &parameters)?;
    expand_statement(&mut statement, &context)?;
    let schema = match statement {
        Statement::Query(query) => match plan_directly(&query, &[], &context).await? {
            (Some(plan), _) => Some(plan.schema.clone()),
            (None, table) => match Box::pin(general::plan_query(&query, &context, table)).await {
                Ok(plan) => Some(plan.schema),
                Err(_) if is_unbound => None,
                Err(error) => return Err(error),
            },
        },
        statement => get_text_schema(&statement),
    };
    Ok(StatementDescription { parameter_types, schema })
}

async fn infer_types(
    mut statement: Statement,
    context: &Arc<QueryContext>,
    types: &mut [Option<DataType>],
) -> Result<()> {
    expand_statement(&mut statement, context)?;
    let query: Option<&Query> = match &statement {
        Statement::Query(query) => Some(query),
        Statement::CreateTable(create) => create.query.as_deref(),
        Statement::Insert(insert) => {
            infer_inserted_types(insert, context, types).await?;
            insert.source.as_deref()
        }
        Statement::Delete(_) | Statement::Update(_) | Statement::Merge(_) => {
            for (name, data_type) in infer_change_types(&statement, context).await? {
                if let Some(slot @ None) = types.get_mut(parse_placeholder_number(&name)? - 1) {
                    *slot = data_type;
                }
            }
            None
        }
        _ => None,
    };
    let Some(query) = query else { return Ok(()) };
    for (name, data_type) in general::infer_parameter_types(query, context).await? {
        if let Some(slot @ None) = types.get_mut(parse_placeholder_number(&name)? - 1) {
            *slot = data_type;
        }
    }
    Ok(())
}

/// A placeholder in `VALUES` has the type of its column.
async fn infer_inserted_types(
    insert: &Insert,
    context: &Arc<QueryContext>,
    types: &mut [Option<DataType>],
) -> Result<()> {
    let Some((name, source)) = recognize_insert(insert) else { return Ok(()) };
    let SetExpr::Values(values) = &*source.body else { return Ok(()) };
    let table = context.open_table(parse::get_table_name(name)?).await?;
    let columns = list_targets(&insert.columns, table.get_schema())?;
    for (expr, column) in values.rows.iter().flat_map(|row| row.iter().zip(&columns)) {
        if let Expr::Value(value) = expr
            && let Value::Placeholder(name) = &value.value
            && let Some(slot) = types.get_mut(parse_placeholder_number(name)? - 1)
        {
            *slot = Some(column.to_arrow().data_type().clone());
        }
    }
    Ok(())
}
