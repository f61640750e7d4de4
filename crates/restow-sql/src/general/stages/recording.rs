//! Everything that the plan of a statement depends on, so that a node can derive the same plan without reading a table.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use bytes::Bytes;
use chrono::DateTime;
use datafusion::sql::sqlparser::ast::{Query, Statement};
use parking_lot::Mutex;
use restow_sandbox::Program;
use restow_scan::ScanPlan;
use restow_types::directory::ViewDefinition;
use restow_types::table::TableOptions;
use restow_types::{ContainerId, Error, Result, TableSchema, TableVersion, deserialize, serialize};
use serde::{Deserialize, Serialize};

use crate::exchange::ExchangeOptions;
use crate::expansion::expand_statement;
use crate::general::{Destination, measure_batch};
use crate::insert_values::assign_column_types;
use crate::query::{QueryContext, QueryTable};
use crate::{
    Database, PostgresSession, QueryMemory, RunningScan, SqlOptions, SqlParameter, StoredRows, TableReader,
    TableWriter, parameters, parse,
};

/// A statement whose subplans have larger results stays in the client, since every task carries them.
const MAX_SUBPLAN_BYTES: usize = 16 << 20;

/// Identifies a subplan by the branches and the steps of planning that lead to it, whatever their timing.
pub(in crate::general) type SubplanPath = Vec<u32>;

/// The results of the subplans of one statement. `None` is that of a subplan that was declined.
pub(in crate::general) struct SubplanLog {
    /// `None` if the statement stays in the client, in which case nothing is recorded.
    pub exchange_options: Option<ExchangeOptions>,
    is_replayed: bool,
    results: Mutex<BTreeMap<SubplanPath, Option<RecordBatch>>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RecordedTable {
    name: String,
    schema: TableSchema,
    row_count: u64,
}

#[derive(Serialize, Deserialize)]
enum RecordedParameter {
    Value(SqlParameter),
    List(Vec<SqlParameter>),
}

#[derive(Serialize, Deserialize)]
struct RecordedStatement {
    text: String,
    parameters: Vec<RecordedParameter>,
    programs: Vec<(String, Bytes)>,
    no_index: bool,
    session: Option<Arc<PostgresSession>>,
    views: Vec<ViewDefinition>,
    /// The value of `now()`, in nanoseconds.
    start_time: i64,
    tables: Vec<RecordedTable>,
    exchange_options: Option<ExchangeOptions>,
    /// Each result is an Arrow IPC stream.
    subplan_results: Vec<(SubplanPath, Option<Bytes>)>,
    /// Those of the client's stages.
    fingerprints: Vec<u64>,
    destination: Option<Destination>,
    stores_rows: bool,
}

/// What a node plans.
pub(super) struct ReplayedStatement {
    pub query: Box<Query>,
    pub context: Arc<QueryContext>,
    pub subplan_log: Arc<SubplanLog>,
    pub fingerprints: Vec<u64>,
    /// Whether the last stage converts its rows for the destination of `context`.
    pub stores_rows: bool,
}

struct RecordedDatabase(Vec<RecordedTable>);

impl SubplanLog {
    pub fn new(exchange_options: Option<ExchangeOptions>) -> Arc<Self> {
        Arc::new(Self { exchange_options, is_replayed: false, results: Mutex::default() })
    }

    /// In the client, runs `subplan` and records its result. On a node, returns that result.
    pub async fn resolve_subplan(
        &self,
        path: SubplanPath,
        subplan: impl Future<Output = datafusion::common::Result<Option<RecordBatch>>>,
    ) -> datafusion::common::Result<Option<RecordBatch>> {
        if self.is_replayed {
            let result = self.results.lock().get(&path).cloned();
            return result.ok_or_else(|| {
                datafusion::common::internal_datafusion_err!("subplan {path:?} has no result")
            });
        }
        let result = subplan.await?;
        if self.exchange_options.is_some() {
            assert!(self.results.lock().insert(path, result.clone()).is_none(), "two subplans have one path");
        }
        Ok(result)
    }
}

fn encode_batch(batch: &RecordBatch) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}

fn decode_batch(bytes: Bytes) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(Cursor::new(bytes), None)?.next();
    Ok(batch.ok_or_else(|| Error::invalid_input("the result of a subplan has no batch"))??)
}

/// Returns `None` if the results of the subplans are too large.
pub(super) fn record_statement(
    query: &QueryContext,
    tables: &[Arc<QueryTable>],
    subplan_log: &SubplanLog,
    fingerprints: Vec<u64>,
    stores_rows: bool,
) -> Result<Option<Bytes>> {
    let results = subplan_log.results.lock();
    if results.values().flatten().map(measure_batch).sum::<usize>() > MAX_SUBPLAN_BYTES {
        return Ok(None);
    }
    // An option that the plan depends on must be recorded, so each is named here.
    let SqlOptions {
        programs,
        no_index,
        parameters,
        session,
        query_log: _,
        no_pushdown: _,
        at_version: _,
        memory: _,
    } = &query.options;
    let record_parameter = |parameter: &SqlParameter| match parameter {
        SqlParameter::List(items) => RecordedParameter::List(items.clone()),
        value => RecordedParameter::Value(value.clone()),
    };
    let record_table = |table: &Arc<QueryTable>| RecordedTable {
        name: table.name.clone(),
        schema: table.get_schema().clone(),
        row_count: table.get_row_count(),
    };
    let record_result = |(path, batch): (&SubplanPath, &Option<RecordBatch>)| {
        Ok((path.clone(), batch.as_ref().map(encode_batch).transpose()?))
    };
    let statement = RecordedStatement {
        text: query.get_statement().to_owned(),
        parameters: parameters.iter().map(record_parameter).collect(),
        programs: programs
            .iter()
            .map(|(name, it)| (name.clone(), Bytes::copy_from_slice(it.get_binary())))
            .collect(),
        no_index: *no_index,
        session: session.clone(),
        views: query.views.lock().clone(),
        start_time: query.started_at.timestamp_nanos_opt().unwrap_or_default(),
        tables: tables.iter().map(record_table).collect(),
        exchange_options: subplan_log.exchange_options,
        subplan_results: results.iter().map(record_result).collect::<Result<_>>()?,
        fingerprints,
        destination: query.destination.get().cloned(),
        stores_rows,
    };
    Ok(Some(serialize(&statement).into()))
}

/// Returns the query whose rows `statement` returns or stores.
fn extract_query(statement: Statement) -> Option<Box<Query>> {
    match statement {
        Statement::Query(query) => Some(query),
        Statement::Explain { statement, .. } => extract_query(*statement),
        Statement::Insert(insert) => insert.source,
        Statement::CreateTable(table) => table.query,
        _ => None,
    }
}

/// Returns the text of the statement and its views, and a function that parses it. The text decides how much stack that needs.
pub(super) fn replay_statement(
    bytes: &[u8],
    memory: Arc<QueryMemory>,
) -> Result<(String, impl FnOnce() -> Result<ReplayedStatement>)> {
    let recorded: RecordedStatement = deserialize(bytes)?;
    let text = recorded.views.iter().fold(recorded.text.clone(), |text, view| text + &view.statement);
    let parse_query = move || {
        let replay_parameter = |parameter| match parameter {
            RecordedParameter::List(items) => SqlParameter::List(items),
            RecordedParameter::Value(value) => value,
        };
        let load_program = |(name, binary): (String, Bytes)| Ok((name, Program::load(&binary)?));
        let options = SqlOptions {
            programs: recorded.programs.into_iter().map(load_program).collect::<Result<_>>()?,
            parameters: recorded.parameters.into_iter().map(replay_parameter).collect(),
            no_index: recorded.no_index,
            session: recorded.session,
            memory: Some(memory),
            ..SqlOptions::default()
        };
        let mut statement =
            parameters::bind_parameters(parse::parse_statement(&recorded.text)?, &options.parameters)?;
        let replay_result =
            |(path, bytes): (_, Option<Bytes>)| Ok((path, bytes.map(decode_batch).transpose()?));
        let results = recorded.subplan_results.into_iter().map(replay_result).collect::<Result<_>>()?;
        let database = Box::new(RecordedDatabase(recorded.tables));
        let context = QueryContext::with_start_time(
            database,
            &options,
            DateTime::from_timestamp_nanos(recorded.start_time),
        );
        *context.views.lock() = recorded.views;
        expand_statement(&mut statement, &context)?;
        let mut query =
            extract_query(statement).ok_or_else(|| Error::invalid_input("the statement has no query"))?;
        if let Some(Destination::Columns { targets, .. }) =
            recorded.destination.map(|it| context.destination.get_or_init(|| it))
        {
            *query = assign_column_types(*query, targets);
        }
        Ok(ReplayedStatement {
            query,
            stores_rows: recorded.stores_rows,
            context,
            subplan_log: Arc::new(SubplanLog {
                exchange_options: recorded.exchange_options,
                is_replayed: true,
                results: Mutex::new(results),
            }),
            fingerprints: recorded.fingerprints,
        })
    };
    Ok((text, parse_query))
}

fn reject_operation<T>() -> Result<T> {
    Err(Error::invalid_input("a node plans only a query of the tables that its client has opened"))
}

#[async_trait]
impl Database for RecordedDatabase {
    fn get_deadline(&self) -> Option<Instant> {
        None
    }

    async fn open_table(&self, name: &str, _: Option<TableVersion>) -> Result<Box<dyn TableReader>> {
        let table = self.0.iter().find(|table| table.name.eq_ignore_ascii_case(name));
        table.map_or_else(reject_operation, |table| Ok(Box::new(table.clone()) as _))
    }

    async fn open_unversioned_table(&self, _: &str) -> Option<Box<dyn TableReader>> {
        None
    }

    async fn has_table(&self, _: &str) -> Result<bool> {
        reject_operation()
    }

    async fn list_tables(&self) -> Result<Vec<String>> {
        reject_operation()
    }

    async fn create_table(&self, _: &str, _: TableSchema, _: TableOptions, _: bool) -> Result<TableVersion> {
        reject_operation()
    }

    async fn open_writer(&self, _: &str) -> Result<Box<dyn TableWriter>> {
        reject_operation()
    }

    async fn rename_table(&self, _: &str, _: &str) -> Result<()> {
        reject_operation()
    }

    async fn create_table_with_rows(
        &self,
        _: &str,
        _: &Schema,
        _: StoredRows,
        _: TableOptions,
        _: bool,
    ) -> Result<(TableVersion, u64)> {
        reject_operation()
    }

    async fn drop_table(&self, _: &str, _: bool) -> Result<()> {
        reject_operation()
    }
}

impl TableReader for RecordedTable {
    fn get_version(&self) -> Option<TableVersion> {
        None
    }

    fn get_schema(&self) -> &TableSchema {
        &self.schema
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(std::iter::once((ContainerId(0), self.row_count)))
    }

    fn start_scan(&self, _: ScanPlan, _: Vec<Arc<Program>>, _: bool) -> Result<RunningScan> {
        reject_operation()
    }
}
