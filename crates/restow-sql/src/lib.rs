//! Plans and runs SQL statements on a [`Database`]. Start with [`run_statement`].
//!
//! A query is planned by `direct` if it is one scan, and otherwise by DataFusion in `general`. Both
//! produce `Scan`s. `catalog` runs the statements that create, change and list tables.

mod bounded_dialect;
mod catalog;
mod change;
mod column_values;
mod constant;
mod database;
mod description;
mod direct;
mod exchange;
mod expansion;
mod explain;
mod general;
mod insert;
mod insert_values;
mod memory_table;
mod options;
mod ordered_scan;
mod parameters;
mod parse;
#[cfg(test)]
mod planning_time;
mod postgres;
mod query;
mod result;
mod scan;
mod session_zone;
mod sort;
mod stack;
mod statement_list;
mod table_definition;
mod target_references;
#[cfg(test)]
mod test_database;
mod time_bucket;
mod time_zone;
mod tokens;
mod work_limits;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{Query, Statement};
use futures::{StreamExt, TryStreamExt, future, stream};
use restow_scheduler::leave_caller_thread;
use restow_types::{Error, ErrorKind, Result};

pub use self::change::MAX_CHANGE_ATTEMPT_COUNT;
pub use self::column_values::convert_to_column;
pub use self::database::{
    BatchStream, Database, PendingChange, RunningScan, StoredRows, TableEditor, TableReader, TableWriter,
    run_until_deadline,
};
pub use self::description::{StatementDescription, describe_statement};
use self::direct::{DirectPlan, Literal, SimpleSelect, TemplateQuery};
pub use self::exchange::{
    ExchangeJob, ExchangeOptions, StageDescription, StageInput, StageScan, StageStatistics,
};
pub use self::expansion::QueryLog;
use self::expansion::views::{self, Relation, open_relation};
use self::general::GeneralPlan;
pub use self::general::{
    MAX_QUERY_MEMORY_BYTES, Partitioning, QueryMemory, SharedMemory, StageOperators, WorkerLimits,
    WorkerPlan, cast_values, hash_columns, install_scan_functions, measure_batch, parse_predicate,
};
pub use self::options::SqlOptions;
pub use self::parameters::SqlParameter;
pub use self::postgres::{
    Command, CopyEncoding, CopyFormat, IsolationLevel, POSTGRES_TYPES, PostgresSession, PostgresType,
    SCHEMA_NAME, SERVER_VERSION, TransactionModes, TypeEntry, oids,
};
use self::query::{QueryContext, QueryTable};
pub use self::result::{SqlResult, SqlStatistics};
pub use self::session_zone::SessionZone;
pub use self::statement_list::{is_query, split_statements};
pub use self::work_limits::{get_merge_limit_bytes, get_spill_budget, inherit_work_limits};

const PLAN_COLUMNS: [&str; 1] = ["plan"];
const TABLE_LIST_COLUMNS: [&str; 1] = ["table_name"];
const DEFINITION_COLUMNS: [&str; 1] = ["statement"];
const COLUMN_LIST_COLUMNS: [&str; 2] = ["column_name", "data_type"];

enum Plan {
    Direct(DirectPlan),
    General(GeneralPlan),
}

#[expect(clippy::large_enum_variant, reason = "nearly every value is the large variant")]
enum DirectStart {
    Started(DirectPlan, BatchStream),
    /// Has the table if it was opened, which the general planner must reuse.
    Declined(Option<Arc<QueryTable>>),
}

/// Runs one statement. A query reads one version of each table that it names.
pub async fn run_statement(
    database: Box<dyn Database>,
    statement: &str,
    options: &SqlOptions,
) -> Result<SqlResult> {
    let context = QueryContext::new(database, options);
    let limits = context.limits.clone();
    let start = pin!(start_statement(statement, context));
    limits.poll_future(start).await
}

async fn start_statement(statement: &str, context: Arc<QueryContext>) -> Result<SqlResult> {
    let mut table = None;
    let parameters = &context.options.parameters;
    if !expansion::may_need_expansion(statement, &context)
        && let Some(template) = direct::extract_literals(statement, parameters)
    {
        let max_depth = template.max_depth;
        let start = pin!(async {
            let Some(TemplateQuery { query, literals }) = TemplateQuery::from_template(template) else {
                return Ok(DirectStart::Declined(None));
            };
            context.run_until_deadline(pin!(start_directly(&query, &literals, &context))).await
        });
        match stack::poll_with_depth(max_depth, start).await? {
            DirectStart::Started(plan, batches) => {
                return Ok(SqlResult::new(plan.schema, batches, context.clone()));
            }
            DirectStart::Declined(opened_table) => table = opened_table,
        }
    }
    // Its future is large, and would otherwise be copied by every query.
    stack::poll_statement(statement, &context, Box::pin(parse_and_run(statement, context.clone(), table)))
        .await
}

async fn parse_and_run(
    statement: &str,
    context: Arc<QueryContext>,
    table: Option<Arc<QueryTable>>,
) -> Result<SqlResult> {
    context.record_statement(statement);
    let text = statement;
    let mut statement =
        parameters::bind_parameters(parse::parse_statement(statement)?, &context.options.parameters)?;
    expansion::expand_statement(&mut statement, &context)?;
    match statement {
        Statement::Query(query) => {
            let (plan, batches) = context.run_until_deadline(start_query(&query, &context, table)).await?;
            Ok(SqlResult::new(plan.get_schema(), batches, context))
        }
        Statement::Explain { analyze, statement, format: None, options: None, .. } => {
            let Statement::Query(query) = *statement else {
                return Err(Error::invalid_input("EXPLAIN applies only to a SELECT"));
            };
            leave_caller_thread().await;
            let lines =
                context.run_until_deadline(Box::pin(explain_query(&query, analyze, &context))).await?;
            Ok(SqlResult::from_batch(create_text_batch(PLAN_COLUMNS, [lines])?, context))
        }
        Statement::CreateView(_) if context.options.at_version.is_none() => {
            leave_caller_thread().await;
            Box::pin(views::create_view(text, &context)).await?;
            Ok(SqlResult::from_batch(RecordBatch::new_empty(Arc::new(Schema::empty())), context))
        }
        statement => {
            let batch = Box::pin(catalog::execute_statement(statement, &context)).await?;
            Ok(SqlResult::from_batch(batch, context))
        }
    }
}

impl Plan {
    fn get_schema(&self) -> SchemaRef {
        match self {
            Self::Direct(plan) => plan.schema.clone(),
            Self::General(plan) => plan.schema.clone(),
        }
    }

    fn describe_plan(&self) -> Vec<String> {
        match self {
            Self::Direct(plan) => plan.describe_plan(),
            Self::General(plan) => plan.describe_plan(),
        }
    }
}

/// Also returns the table that it opened, which the general planner must reuse.
async fn plan_directly(
    query: &Query,
    literals: &[Literal],
    context: &Arc<QueryContext>,
) -> Result<(Option<DirectPlan>, Option<Arc<QueryTable>>)> {
    let Some(select) = SimpleSelect::recognize_query(query) else { return Ok((None, None)) };
    let Relation::Table(table) = open_relation(select.table_name, context).await? else {
        return Ok((None, None));
    };
    Ok((direct::plan_select(&select, literals, &table), Some(table)))
}

/// Runs a query whose scan also reads the version, which saves a round trip.
async fn start_without_version(
    query: &Query,
    literals: &[Literal],
    context: &Arc<QueryContext>,
) -> Result<Option<DirectStart>> {
    let SqlOptions { at_version: None, no_pushdown: false, no_index: false, .. } = context.options else {
        return Ok(None);
    };
    let Some(select) = SimpleSelect::recognize_query(query) else { return Ok(None) };
    let name = select.table_name;
    if context.is_expanded() {
        return Ok(None);
    }
    let Some(reader) = context.database.open_unversioned_table(name).await else { return Ok(None) };
    let table = Arc::new(QueryTable { query: context.clone(), name: name.to_owned(), reader });
    let Some(plan) = direct::plan_select(&select, literals, &table) else {
        return Ok(Some(DirectStart::Declined(None)));
    };
    let start_scan = async {
        let Some(mut batches) = plan.execute().await? else { return Ok(None) };
        Result::<_>::Ok(Some(stream::iter(batches.try_next().await?.map(Ok)).chain(batches).boxed()))
    };
    match (start_scan.await, table.reader.get_version()) {
        (Ok(Some(batches)), Some(version)) => {
            context.record_version(version);
            Ok(Some(DirectStart::Started(plan, batches)))
        }
        (Ok(None), Some(version)) if table.get_row_count() > 0 => {
            context.record_version(version);
            Ok(Some(DirectStart::Declined(Some(table))))
        }
        (Err(error), version) if version.is_some() || error.kind == ErrorKind::Overloaded => Err(error),
        // Any other failure may be due to an outdated schema.
        _ => Ok(None),
    }
}

async fn start_directly(
    query: &Query,
    literals: &[Literal],
    context: &Arc<QueryContext>,
) -> Result<DirectStart> {
    if let Some(start) = start_without_version(query, literals, context).await? {
        return Ok(start);
    }
    let (plan, table) = plan_directly(query, literals, context).await?;
    let Some(plan) = plan else { return Ok(DirectStart::Declined(table)) };
    Ok(plan
        .execute()
        .await?
        .map_or(DirectStart::Declined(table), |batches| DirectStart::Started(plan, batches)))
}

/// `table` is given if the direct planner has opened it and declined already.
async fn start_query(
    query: &Query,
    context: &Arc<QueryContext>,
    mut table: Option<Arc<QueryTable>>,
) -> Result<(Plan, BatchStream)> {
    if table.is_none() {
        match start_directly(query, &[], context).await? {
            DirectStart::Started(plan, batches) => return Ok((Plan::Direct(plan), batches)),
            DirectStart::Declined(opened_table) => table = opened_table,
        }
    }
    leave_caller_thread().await;
    let plan = Box::pin(general::prepare_query(query, context, table)).await?;
    let batches = plan.execute()?;
    Ok((Plan::General(plan), batches))
}

/// Plans a query whose rows are stored. Only the general planner knows the origins of their numbers.
async fn prepare_stored_query(query: &Query, context: &Arc<QueryContext>) -> Result<GeneralPlan> {
    leave_caller_thread().await;
    context.run_until_deadline(Box::pin(general::prepare_query(query, context, None))).await
}

async fn explain_query(query: &Query, analyze: bool, context: &Arc<QueryContext>) -> Result<Vec<String>> {
    if !analyze {
        return Ok(match plan_directly(query, &[], context).await? {
            (Some(plan), _) => plan.describe_plan(),
            (None, table) => general::plan_query(query, context, table).await?.describe_plan(),
        });
    }
    context.is_analyzed.store(true, Ordering::Relaxed);
    let started_at = Instant::now();
    let (plan, batches) = start_query(query, context, None).await?;
    let row_count = batches.try_fold(0, |count, batch| future::ok(count + batch.num_rows())).await?;
    let peak_bytes = context.limits.get_memory().get_peak_bytes();
    let mut lines = plan.describe_plan();
    lines.push(format!(
        "Result: rows_returned={row_count} peak_memory_bytes={peak_bytes} elapsed={:.1?}",
        started_at.elapsed()
    ));
    Ok(lines)
}

/// Returns the schema of a statement that has rows but is not a query.
fn get_text_schema(statement: &Statement) -> Option<SchemaRef> {
    match statement {
        Statement::Explain { .. } => Some(create_text_schema(&PLAN_COLUMNS)),
        Statement::ShowTables { .. } => Some(create_text_schema(&TABLE_LIST_COLUMNS)),
        Statement::ShowCreate { .. } => Some(create_text_schema(&DEFINITION_COLUMNS)),
        Statement::ExplainTable { .. } => Some(create_text_schema(&COLUMN_LIST_COLUMNS)),
        _ => None,
    }
}

fn create_text_schema(names: &[&str]) -> SchemaRef {
    Arc::new(Schema::new(Vec::from_iter(names.iter().map(|name| Field::new(*name, DataType::Utf8, true)))))
}

fn create_text_batch<const N: usize>(names: [&str; N], columns: [Vec<String>; N]) -> Result<RecordBatch> {
    let columns = columns.map(|values| Arc::new(StringArray::from(values)) as ArrayRef);
    Ok(RecordBatch::try_new(create_text_schema(&names), columns.into())?)
}
