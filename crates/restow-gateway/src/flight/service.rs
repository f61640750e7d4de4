//! The Flight SQL methods. For a statement with rows, `GetFlightInfo` plans for the schema, and `DoGet` runs it.
//!
//! `GetFlightInfo` runs any other statement itself, because a driver reports success after that call, and may call
//! `DoGet` never or several times.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{
    ActionClosePreparedStatementRequest, ActionCreatePreparedStatementRequest,
    ActionCreatePreparedStatementResult, CommandGetCatalogs, CommandGetDbSchemas, CommandGetSqlInfo,
    CommandGetTableTypes, CommandGetTables, CommandPreparedStatementQuery, CommandPreparedStatementUpdate,
    CommandStatementIngest, CommandStatementQuery, CommandStatementUpdate, DoPutPreparedStatementResult,
    ProstMessageExt, TicketStatementQuery,
};
use arrow_flight::{
    Action, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse, Ticket,
};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use prost::Message;
use restow_client::{Error, Result, SqlOptions, StatementCommit};
use tonic::{Request, Response, Status, Streaming};

use super::results::{MessageStream, encode_batches, start_result};
use super::statement::{Statement, encode_schema, hash_schema};
use super::upload::Binding;
use super::{catalog, convert_error, id_header, upload};
use crate::caller::Caller;
use crate::clients::find_token;
use crate::queries::QueryRegistry;

type Reply<T> = Result<Response<T>, Status>;
type Upload = Request<PeekableFlightDataStream>;

pub(super) struct SqlService {
    pub queries: Arc<QueryRegistry>,
    pub options: SqlOptions,
}

/// Marks a `GetSchema` call, which runs nothing.
#[derive(Clone)]
pub(super) struct SchemaRequest;

impl SqlService {
    async fn get_statement_info(
        &self,
        statement_handle: Bytes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let mut statement = Statement::from_handle(&statement_handle).map_err(convert_error)?;
        let description = statement.describe(get_caller(&request)?, self).await.map_err(convert_error)?;
        if let Some(schema) = description.schema {
            statement.schema_hash = Some(hash_schema(&schema));
            let statement_handle = statement.to_handle().map_err(convert_error)?;
            return create_flight_info(TicketStatementQuery { statement_handle }, &schema, request);
        }
        if request.extensions().get::<SchemaRequest>().is_none() {
            statement
                .execute_update(get_caller(&request)?, self, get_id(&request)?)
                .await
                .map_err(convert_error)?;
        }
        // The empty handle stands for an empty result.
        create_flight_info(TicketStatementQuery { statement_handle: Bytes::new() }, &Schema::empty(), request)
    }
}

fn get_caller<T>(request: &Request<T>) -> Result<Arc<Caller>, Status> {
    request.extensions().get().cloned().ok_or_else(|| Status::unauthenticated("the call has no token"))
}

fn get_id<T>(request: &Request<T>) -> Result<Option<String>, Status> {
    id_header::get_header_id(request).map_err(convert_error)
}

fn create_flight_info(
    command: impl ProstMessageExt,
    schema: &Schema,
    request: Request<FlightDescriptor>,
) -> Reply<FlightInfo> {
    let schema = encode_schema(schema).map_err(convert_error)?;
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(command.as_any().encode_to_vec()));
    let mut descriptor = request.into_inner();
    // The ticket holds the statement already, and a second copy could exceed the caller's message limit.
    descriptor.cmd.clear();
    Ok(Response::new(FlightInfo {
        schema,
        ..FlightInfo::new().with_endpoint(endpoint).with_descriptor(descriptor)
    }))
}

fn send_batch(batch: Result<RecordBatch>) -> Reply<MessageStream> {
    let batch = batch.map_err(convert_error)?;
    Ok(Response::new(encode_batches(batch.schema(), stream::iter([Ok(batch)]))))
}

/// Returns `None` if zero rows of parameters are bound.
async fn bind_statement(handle: &[u8], request: Upload) -> Result<Option<Statement>> {
    let mut statement = Statement::from_handle(handle)?;
    match upload::read_parameters(request.into_inner()).await? {
        Binding::Unchanged => {}
        Binding::NoRows => return Ok(None),
        Binding::Row(parameters) => statement.parameters = parameters,
    }
    Ok(Some(statement))
}

#[tonic::async_trait]
impl FlightSqlService for SqlService {
    type FlightService = Self;

    /// Returns the password of a Basic header as the bearer token of later calls.
    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<BoxStream<'static, Result<HandshakeResponse, Status>>> {
        let token = find_token(&request.into_parts().0.into_headers());
        let header = token.and_then(|token| format!("Bearer {}", token.0).parse().ok());
        let header = header.ok_or_else(|| Status::unauthenticated("the call has no token"))?;
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let statement_handle = Statement::new(command.query).to_handle().map_err(convert_error)?;
        self.get_statement_info(statement_handle, request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.get_statement_info(command.prepared_statement_handle, request).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<MessageStream> {
        if ticket.statement_handle.is_empty() {
            return Ok(Response::new(encode_batches(Schema::empty().into(), stream::empty())));
        }
        let statement = Statement::from_handle(&ticket.statement_handle).map_err(convert_error)?;
        statement
            .execute(get_caller(&request)?, self, get_id(&request)?, start_result)
            .await
            .map(Response::new)
            .map_err(convert_error)
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        let caller = get_caller(&request)?;
        Statement::new(command.query)
            .execute_update(caller, self, get_id(&request)?)
            .await
            .map_err(convert_error)
    }

    async fn do_put_statement_ingest(
        &self,
        command: CommandStatementIngest,
        request: Upload,
    ) -> Result<i64, Status> {
        let caller = get_caller(&request)?;
        let text = format!("Ingest into {:?}", command.table);
        let query = self.queries.register_query(caller, &text, StatementCommit::new(None));
        let result = query.supervise_operation(upload::ingest_rows(&query, command, request)).await;
        result.inspect(|row_count| query.record_change(*row_count as u64, 0)).map_err(convert_error)
    }

    async fn do_action_create_prepared_statement(
        &self,
        command: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        Statement::new(command.query).prepare(get_caller(&request)?, self).await.map_err(convert_error)
    }

    async fn do_action_close_prepared_statement(
        &self,
        _: ActionClosePreparedStatementRequest,
        _: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Upload,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let statement = bind_statement(&command.prepared_statement_handle, request).await;
        let create_error = || Error::invalid_input("no row of parameters is bound; bind one");
        let handle = statement
            .and_then(|statement| statement.ok_or_else(create_error)?.to_handle())
            .map_err(convert_error)?;
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) })
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        let caller = get_caller(&request)?;
        let id = get_id(&request)?;
        let statement =
            bind_statement(&command.prepared_statement_handle, request).await.map_err(convert_error)?;
        let Some(statement) = statement else { return Ok(0) };
        statement.execute_update(caller, self, id).await.map_err(convert_error)
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        create_flight_info(command, &command.into_builder().schema(), request)
    }

    async fn do_get_catalogs(&self, command: CommandGetCatalogs, _: Request<Ticket>) -> Reply<MessageStream> {
        send_batch(catalog::list_catalogs(command))
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        create_flight_info(command.clone(), &command.into_builder().schema(), request)
    }

    async fn do_get_schemas(&self, command: CommandGetDbSchemas, _: Request<Ticket>) -> Reply<MessageStream> {
        send_batch(catalog::list_schemas(command))
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        create_flight_info(command.clone(), &command.into_builder().schema(), request)
    }

    async fn do_get_tables(
        &self,
        command: CommandGetTables,
        request: Request<Ticket>,
    ) -> Reply<MessageStream> {
        send_batch(catalog::list_tables(&get_caller(&request)?, self, command).await)
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        create_flight_info(command, &command.into_builder().schema(), request)
    }

    async fn do_get_table_types(
        &self,
        command: CommandGetTableTypes,
        _: Request<Ticket>,
    ) -> Reply<MessageStream> {
        send_batch(catalog::list_table_types(command))
    }

    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        id_header::record_database_key(&request);
        create_flight_info(command, SqlInfoDataBuilder::schema(), request)
    }

    async fn do_get_sql_info(&self, command: CommandGetSqlInfo, _: Request<Ticket>) -> Reply<MessageStream> {
        send_batch(catalog::get_sql_info(command))
    }
}
