//! Reads the rows that a caller sends: the parameters of a statement, or a bulk ingest.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_flight::FlightData;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use arrow_flight::sql::server::PeekableFlightDataStream;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use restow_client::{
    AppendOptions, Error, ErrorCode, Result, Right, SqlParameter, StatementCommit, TableCreation,
    TableOptions, measure_batch,
};
use tonic::{Code, Request, Status};

use super::id_header::{ID_HINT, get_header_id};
use crate::queries::{INGEST_BYTES, RunningQuery};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

/// The size limit of a message does not bound the memory of compressed buffers.
fn reject_compression(message: FlightData) -> Result<FlightData, Status> {
    let header = arrow::ipc::root_as_message(&message.data_header).ok();
    let batch = header.and_then(|header| {
        header.header_as_record_batch().or_else(|| header.header_as_dictionary_batch()?.data())
    });
    if batch.is_some_and(|batch| batch.compression().is_some()) {
        return Err(Status::invalid_argument("compressed record batches are not accepted"));
    }
    Ok(message)
}

fn decode_messages(messages: PeekableFlightDataStream) -> BoxStream<'static, Result<DecodedPayload>> {
    // The first message can hold only the command.
    let messages = messages.try_filter(|message| future::ready(!message.data_header.is_empty()));
    let messages = messages.map(|message| message.and_then(reject_compression).map_err(FlightError::from));
    let convert_error = |error| match error {
        FlightError::Tonic(status) if status.code() == Code::ResourceExhausted => {
            Error::overloaded(status.message().trim_start_matches("Overloaded: "))
        }
        FlightError::Tonic(status) => Error::invalid_input(status.message()),
        error => Error::invalid_input(format!("cannot decode the uploaded rows: {error}")),
    };
    FlightDataDecoder::new(messages).map_ok(|message| message.payload).map_err(convert_error).boxed()
}

fn select_batches(
    payloads: BoxStream<'static, Result<DecodedPayload>>,
) -> BoxStream<'static, Result<RecordBatch>> {
    let select_batch = |payload| match payload {
        DecodedPayload::RecordBatch(batch) if batch.num_rows() > 0 => future::ok(Some(batch)),
        _ => future::ok(None),
    };
    payloads.try_filter_map(select_batch).boxed()
}

pub(super) enum Binding {
    /// The upload has no schema, so the values of an earlier call stay.
    Unchanged,
    NoRows,
    Row(Vec<SqlParameter>),
}

pub(super) async fn read_parameters(messages: PeekableFlightDataStream) -> Result<Binding> {
    let mut payloads = decode_messages(messages);
    let Some(DecodedPayload::Schema(schema)) = payloads.try_next().await? else {
        return Ok(Binding::Unchanged);
    };
    let mut batches = select_batches(payloads);
    let Some(batch) = batches.try_next().await? else {
        // ADBC sends a schema without columns both for an unbound statement and for an empty batch. It binds no
        // values, so a statement with placeholders is rejected.
        return Ok(if schema.fields().is_empty() { Binding::Row(Vec::new()) } else { Binding::NoRows });
    };
    if batch.num_rows() > 1 || batches.try_next().await?.is_some() {
        return Err(Error::invalid_input(
            "several rows of parameters are bound; execute the statement once for each",
        ));
    }
    let parameters = batch.columns().iter().map(|column| SqlParameter::from_array(column, 0));
    parameters.collect::<Result<_>>().map(Binding::Row)
}

/// Appends all rows as one commit, and returns their number.
pub(super) async fn ingest_rows(
    query: &RunningQuery,
    command: CommandStatementIngest,
    request: Request<PeekableFlightDataStream>,
) -> Result<i64> {
    let header_id = get_header_id(&request)?;
    let has_id = header_id.is_some() || command.options.get("id").is_some_and(|id| !id.is_empty());
    let options = convert_ingest_options(&command, header_id)?;
    let caller = &query.caller;
    let client = caller.get_writer();
    if !caller.identity.permissions.has_right(&command.table, Right::Appender) {
        // ADBC reports only EOF for a call that ends while it still sends.
        let messages = request.into_inner().try_for_each(|_| future::ok(()));
        _ = tokio::time::timeout(DISCARD_TIMEOUT, messages).await;
        return Err(Error::permission_denied(format!(
            "the token of user {:?} lacks the appender right on table {:?}; ask an admin for a token that has it",
            caller.identity.user, command.table
        )));
    }
    let _permit = caller.acquire_ingest_permit().await?;
    let mut payloads = decode_messages(request.into_inner());
    let Some(DecodedPayload::Schema(schema)) = payloads.try_next().await? else {
        return Err(Error::invalid_input("the ingest has no schema"));
    };
    let table = &command.table;
    let definition = command.table_definition_options.unwrap_or_default();
    let may_create = definition.if_not_exist() == TableNotExistOption::Create;
    // tonic ends a cancelled stream like a complete one. The server drops this call once it is pending.
    let end_input = async {
        tokio::task::yield_now().await;
        // The commit follows at once, so a later cancellation could not say that nothing was committed.
        query.commit.begin().err().map(Err)
    };
    let record_size = |batch: &RecordBatch| {
        query.memory.record_allocation(INGEST_BYTES as usize + 2 * measure_batch(batch))
    };
    let batches = select_batches(payloads)
        .inspect_ok(record_size)
        .chain(stream::once(end_input).filter_map(future::ready));
    let mode = definition.if_exists();
    let replaces = mode == TableExistsOption::Replace;
    let commit = StatementCommit::for_append(options.clone(), has_id);
    let replacement = StatementCommit::for_replacement(options, has_id);
    let ingest = async {
        let exists = client.find_table_snapshot(table).await?.is_some();
        if replaces && (exists || may_create) {
            return client
                .create_table_with_commit(
                    table,
                    &schema,
                    batches,
                    TableOptions::default(),
                    true,
                    &replacement,
                )
                .await
                .map_err(|error| replacement.add_retry_hint(error, ID_HINT));
        }
        let creates = if exists {
            mode == TableExistsOption::Fail
        } else {
            may_create && mode != TableExistsOption::Append
        };
        if creates {
            let result = client
                .create_table_with_commit(table, &schema, batches, TableOptions::default(), false, &commit)
                .await;
            return result.map_err(|error| match error.is_rejection(ErrorCode::TableExists) {
                true => Error::invalid_input(format!(
                    "table {table:?} already exists; use the mode append or replace"
                )),
                false => commit.add_retry_hint(error, ID_HINT),
            });
        }
        let creation = TableCreation::default();
        let append = async {
            if !exists && may_create && client.find_append_view(table, &commit).await?.is_none() {
                client
                    .find_or_create_append_table(table, &schema, TableOptions::default(), &creation)
                    .await?;
            }
            client.append_with_commit(table, batches, &commit).await
        };
        append.await.map_err(|error| commit.add_retry_hint(creation.add_note(error), ID_HINT))
    };
    Ok(ingest.await?.row_count as i64)
}

fn convert_ingest_options(
    command: &CommandStatementIngest,
    header_id: Option<String>,
) -> Result<AppendOptions> {
    let is_qualified = [&command.catalog, &command.schema].into_iter().flatten().any(|name| !name.is_empty());
    if command.temporary || command.transaction_id.is_some() || is_qualified {
        return Err(Error::invalid_input(
            "there are no temporary tables, transactions, catalogs or schemas; give only the table's name",
        ));
    }
    let mut options = header_id.map_or_else(AppendOptions::default, AppendOptions::with_id);
    for (name, value) in &command.options {
        match name.as_str() {
            "id" if value.is_empty() => {}
            "id" => options.id = value.clone(),
            "routing_key" => options.routing_key = Some(value.clone()),
            _ => {
                return Err(Error::invalid_input(format!(
                    "the ingest option {name:?} is unknown; the options are id and routing_key"
                )));
            }
        }
    }
    Ok(options)
}
