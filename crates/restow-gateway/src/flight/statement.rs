//! The handle of a statement. It holds the text and the bound values, so the gateway stores nothing for it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::sql::ActionCreatePreparedStatementResult;
use arrow_flight::{IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use futures::TryStreamExt;
use restow_client::{Error, Result, SqlParameter, SqlResult, StatementCommit, StatementDescription};
use restow_types::ContentHash;
use serde::{Deserialize, Serialize};

use super::id_header::ID_HINT;
use super::service::SqlService;
use crate::caller::Caller;
use crate::queries::{Outcome, RunningQuery};

/// gRPC clients reject messages of over 4 MiB by default.
const MAX_HANDLE_BYTES: usize = 3 << 20;

/// A handle grants nothing: the statement runs with the token of the call that presents it.
#[derive(Serialize, Deserialize)]
pub(super) struct Statement {
    text: String,
    pub parameters: Vec<SqlParameter>,
    /// In a ticket, the hash of the schema that the caller has been told.
    pub schema_hash: Option<ContentHash>,
}

impl Statement {
    pub fn new(text: String) -> Self {
        Self { text, parameters: Vec::new(), schema_hash: None }
    }

    pub fn from_handle(handle: &[u8]) -> Result<Self> {
        check_handle_size(handle)?;
        restow_types::deserialize(handle)
            .map_err(|_| Error::invalid_input("the statement handle is invalid; prepare the statement again"))
    }

    pub fn to_handle(&self) -> Result<Bytes> {
        let handle = restow_types::serialize(self);
        check_handle_size(&handle)?;
        Ok(handle.into())
    }

    /// Planning evaluates constants, so it has the limits of a query.
    pub async fn describe(&self, caller: Arc<Caller>, service: &SqlService) -> Result<StatementDescription> {
        let query = service.queries.register_query(caller, &self.text, StatementCommit::new(None));
        let options = query.create_options(&service.options, self.parameters.clone());
        let text = self.text.clone();
        let listed_query = query.clone();
        let describe = async move { listed_query.caller.client.describe_sql(&text, &options).await };
        let description = query.run_operation(describe).await?;
        query.record_outcome(Outcome::Described);
        Ok(description)
    }

    pub async fn prepare(
        &self,
        caller: Arc<Caller>,
        service: &SqlService,
    ) -> Result<ActionCreatePreparedStatementResult> {
        let description = self.describe(caller, service).await?;
        // A driver can bind nothing to the type Null.
        let create_field = |(data_type, number): (Option<DataType>, usize)| {
            Field::new(format!("${number}"), data_type.unwrap_or(DataType::Utf8), true)
        };
        let parameter_fields =
            Vec::from_iter(description.parameter_types.into_iter().zip(1..).map(create_field));
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: self.to_handle()?,
            dataset_schema: description.schema.as_deref().map(encode_schema).transpose()?.unwrap_or_default(),
            parameter_schema: encode_schema(&Schema::new(parameter_fields))?,
        })
    }

    /// Runs the statement and `consume` on the caller's threads, until the query is cancelled.
    pub async fn execute<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self,
        caller: Arc<Caller>,
        service: &SqlService,
        id: Option<String>,
        consume: impl FnOnce(SqlResult, Arc<RunningQuery>) -> F + Send + 'static,
    ) -> Result<T> {
        let query = service.queries.register_query(caller, &self.text, StatementCommit::new(id));
        let options = query.create_options(&service.options, self.parameters);
        let listed_query = query.clone();
        let run_query = async move {
            let query = listed_query;
            let client = query.caller.choose_client(&self.text);
            let result = client.sql_with_commit(&self.text, &options, &query.commit).await;
            let result = result.map_err(|error| query.commit.add_retry_hint(error, ID_HINT))?;
            if self.schema_hash.is_some_and(|hash| hash != hash_schema(result.get_schema())) {
                return Err(Error::conflict(
                    "the columns of a table have changed since the query was planned; run it again",
                ));
            }
            consume(result, query).await
        };
        query.run_operation(run_query).await
    }

    /// Discards any rows, and returns the number of rows inserted.
    pub async fn execute_update(
        self,
        caller: Arc<Caller>,
        service: &SqlService,
        id: Option<String>,
    ) -> Result<i64> {
        let count_rows = |mut result: SqlResult, query: Arc<RunningQuery>| async move {
            while result.try_next().await?.is_some() {}
            query.record_change(result.get_inserted_row_count(), result.get_statistics().rows_scanned);
            Ok(result.get_inserted_row_count() as i64)
        };
        self.execute(caller, service, id, count_rows).await
    }
}

fn check_handle_size(handle: &[u8]) -> Result<()> {
    if handle.len() > MAX_HANDLE_BYTES {
        return Err(Error::invalid_input(format!(
            "the statement and its parameters have {} bytes; the limit is {MAX_HANDLE_BYTES}",
            handle.len()
        )));
    }
    Ok(())
}

pub(super) fn hash_schema(schema: &Schema) -> ContentHash {
    let columns = schema.fields().iter().map(|field| (field.name(), field.data_type().to_string()));
    ContentHash::compute(&restow_types::serialize(&Vec::from_iter(columns)))
}

pub(super) fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()))?.0)
}
