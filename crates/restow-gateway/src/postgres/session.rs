//! Follows the messages of an authenticated connection: simple queries, and the extended protocol.

use std::sync::{Arc, Weak};

use arrow::datatypes::SchemaRef;
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::data::{FieldDescription, NoData, ParameterDescription, RowDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended, TARGET_TYPE_BYTE_PORTAL,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use restow_client::{SqlParameter, split_statements};
use restow_sql::{Command, PostgresSession, PostgresType, oids};
use tokio::time::Instant;

use super::decoding::{create_sample, decode_parameter, needs_type};
use super::error::{PostgresError, Result, states};
use super::execution::Completion;
use super::prepared::{Portal, PortalState, PreparedStatement, STATEMENT_BYTES, Store, resolve_formats};
use super::settings::{self, REPORTED_SETTINGS};
use super::transaction::{COMMITTED_NOTE, TransactionState};
use super::wire::Wire;
use super::{PostgresServer, QuerySlot};
use crate::caller::Caller;

/// Several statements are split on the connection's thread.
const MAX_QUERY_BYTES: usize = 1 << 20;

pub(super) struct Session<'a> {
    pub server: &'a PostgresServer,
    pub wire: &'a mut Wire,
    pub caller: Arc<Caller>,
    pub transaction: TransactionState,
    pub initial_settings: Arc<PostgresSession>,
    reported_settings: Option<Arc<PostgresSession>>,
    pub statements: Store<Arc<PreparedStatement>>,
    pub portals: Store<Portal>,
    /// What a cancel request cancels.
    pub running_query: Arc<QuerySlot>,
    /// When `statement_timeout` ends for the current message or statement.
    pub deadline: Option<Instant>,
}

impl<'a> Session<'a> {
    pub fn new(
        server: &'a PostgresServer,
        wire: &'a mut Wire,
        caller: Arc<Caller>,
        settings: PostgresSession,
        running_query: Arc<QuerySlot>,
    ) -> Self {
        let settings = Arc::new(settings);
        Self {
            server,
            wire,
            caller,
            transaction: TransactionState::new(settings.clone()),
            initial_settings: settings,
            reported_settings: None,
            statements: Store::new(
                "prepared statement",
                states::INVALID_STATEMENT_NAME,
                states::DUPLICATE_STATEMENT,
            ),
            portals: Store::new("cursor", states::INVALID_CURSOR_NAME, states::DUPLICATE_CURSOR),
            running_query,
            deadline: None,
        }
    }

    /// An error is fatal.
    pub async fn serve_messages(mut self) -> Result<()> {
        self.report_readiness().await?;
        // After an error in the extended protocol, everything up to the next `Sync` is discarded.
        let mut is_discarding = false;
        while let Some(message) = self.wire.read_message().await? {
            let ends_request = matches!(message, Message::Query(_) | Message::Sync(_));
            match message {
                Message::Terminate(_) => break,
                Message::Sync(_) => is_discarding = false,
                _ if is_discarding => continue,
                _ => {}
            }
            self.restart_timeout();
            let result = self.handle_message(message).await;
            *self.running_query.lock() = Weak::new();
            if let Err(error) = result {
                self.handle_error(error)?;
                is_discarding = !ends_request;
            }
            match (ends_request, is_discarding) {
                (true, _) => self.report_readiness().await?,
                (_, true) => self.wire.flush().await?,
                _ => self.wire.flush_if_full().await?,
            }
        }
        Ok(())
    }

    fn restart_timeout(&mut self) {
        let timeout = settings::get_statement_timeout(self.transaction.get_settings());
        self.deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    }

    async fn handle_message(&mut self, message: Message) -> Result<()> {
        match message {
            Message::Query(query) => self.run_simple_query(&query.query).await,
            Message::Parse(parse) => self.prepare_statement(parse),
            Message::Bind(bind) => self.bind_portal(bind).await,
            Message::Describe(describe) if describe.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                self.describe_statement(&describe.name.unwrap_or_default()).await
            }
            Message::Describe(describe) if describe.target_type == TARGET_TYPE_BYTE_PORTAL => {
                let name = describe.name.unwrap_or_default();
                let mut portal = self.portals.remove(&name)?;
                let result = self.describe_portal(&mut portal).await;
                self.store_portal(&name, portal)?;
                if result? { Ok(()) } else { self.wire.write_message(&NoData::new()) }
            }
            Message::Execute(execute) => {
                let name = execute.name.unwrap_or_default();
                let max_row_count =
                    u64::try_from(execute.max_rows).ok().filter(|count| *count > 0).unwrap_or(u64::MAX);
                let mut portal = self.portals.remove(&name)?;
                let result = self.execute_portal(&mut portal, max_row_count).await;
                self.store_portal(&name, portal)?;
                self.write_completion(result?)
            }
            Message::Close(close) => {
                let name = close.name.unwrap_or_default();
                match close.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name)),
                    _ => drop(self.portals.remove(&name)),
                }
                self.wire.write_message(&CloseComplete::new())
            }
            Message::Flush(_) => Ok(self.wire.flush().await?),
            Message::Sync(_) => self.commit_implicit_transaction().await,
            // They remain of a copy that has failed.
            Message::CopyData(_) | Message::CopyDone(_) | Message::CopyFail(_) => Ok(()),
            _ => Err(PostgresError::fatal(
                states::PROTOCOL_VIOLATION,
                "this message is not valid in a session",
            )),
        }
    }

    /// Returns a fatal error.
    fn handle_error(&mut self, mut error: PostgresError) -> Result<()> {
        if self.transaction.has_committed {
            error.message = format!("{}; {COMMITTED_NOTE}", error.message);
        }
        if error.is_fatal {
            return Err(error);
        }
        match self.transaction.status {
            TransactionStatus::Idle => self.finish_transaction(false),
            _ => self.transaction.status = TransactionStatus::Error,
        }
        self.wire.write_error(&error)
    }

    async fn report_readiness(&mut self) -> Result<()> {
        let current = self.transaction.get_settings().clone();
        let reported = self.reported_settings.replace(current.clone());
        if !reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, &current)) {
            for name in REPORTED_SETTINGS {
                let key = name.to_ascii_lowercase();
                let value = settings::get_value(&current, &key);
                if reported.as_ref().is_none_or(|reported| settings::get_value(reported, &key) != value) {
                    self.wire.write_message(&ParameterStatus::new(name.to_owned(), value.to_owned()))?;
                }
            }
        }
        self.wire.write_message(&ReadyForQuery::new(self.transaction.status))?;
        Ok(self.wire.flush().await?)
    }

    fn write_completion(&mut self, completion: Completion) -> Result<()> {
        match completion {
            Completion::Empty => self.wire.write_message(&EmptyQueryResponse::new()),
            Completion::Suspended => self.wire.write_message(&PortalSuspended::new()),
            Completion::Tag(tag) => self.wire.write_message(&CommandComplete::new(tag)),
        }
    }

    async fn run_simple_query(&mut self, text: &str) -> Result<()> {
        _ = self.portals.remove("");
        let texts = split_query(text)?;
        // As in PostgreSQL, a syntax error in a command keeps the earlier statements from running.
        let statements =
            texts.iter().map(|text| PreparedStatement::new(text, Vec::new())).collect::<Result<Vec<_>>>()?;
        for (statement, number) in statements.into_iter().zip(1..) {
            self.restart_timeout();
            let mut portal = Portal::new(statement);
            self.describe_portal(&mut portal).await?;
            let completion = self.execute_portal(&mut portal, u64::MAX).await?;
            if number == texts.len() {
                self.commit_implicit_transaction().await?;
            }
            self.write_completion(completion)?;
            self.wire.flush_if_full().await?;
        }
        Ok(())
    }

    fn prepare_statement(&mut self, Parse { name, query, mut type_oids, .. }: Parse) -> Result<()> {
        let name = name.unwrap_or_default();
        if name.is_empty() {
            _ = self.statements.remove(&name);
        }
        let [text] = &split_query(&query)?[..] else {
            return Err(PostgresError::new(
                states::SYNTAX_ERROR,
                "a prepared statement cannot have several commands",
            ));
        };
        type_oids.iter_mut().filter(|oid| **oid == oids::UNKNOWN).for_each(|oid| *oid = 0);
        let statement = PreparedStatement::new(text, type_oids)?;
        let byte_count = STATEMENT_BYTES + statement.byte_count;
        self.statements.insert(&name, statement, byte_count)?;
        self.wire.write_message(&ParseComplete::new())
    }

    async fn bind_portal(&mut self, bind: Bind) -> Result<()> {
        let statement = self.statements.get(&bind.statement_name.unwrap_or_default())?.clone();
        let formats = resolve_formats(&bind.parameter_format_codes, bind.parameters.len())?;
        let get_oid = |oids: &[u32], index: usize| oids.get(index).copied().unwrap_or(0);
        let values = || bind.parameters.iter().map(Option::as_deref).zip(&formats).enumerate();
        if statement.resolved_oids.get().is_none()
            && values().any(|(index, (value, is_binary))| {
                get_oid(&statement.declared_oids, index) == 0
                    && value.is_some_and(|value| *is_binary || needs_type(value))
            })
        {
            self.resolve_parameter_types(&statement).await?;
        }
        let oids = statement.resolved_oids.get().unwrap_or(&statement.declared_oids);
        let zone = &self.transaction.get_settings().time_zone;
        let parameters = values().map(|(index, (value, is_binary))| {
            value
                .map_or(Ok(SqlParameter::Null), |value| {
                    decode_parameter(value, get_oid(oids, index), *is_binary, zone)
                })
                .map_err(|error| PostgresError {
                    message: format!("parameter ${}: {}", index + 1, error.message),
                    ..error
                })
        });
        let portal = Portal {
            parameters: parameters.collect::<Result<_>>()?,
            byte_count: values()
                .map(|(_, (value, _))| size_of::<SqlParameter>() + value.map_or(0, <[u8]>::len))
                .sum(),
            formats: bind.result_column_format_codes,
            ..Portal::new(statement)
        };
        self.store_portal(&bind.portal_name.unwrap_or_default(), portal)?;
        self.wire.write_message(&BindComplete::new())
    }

    pub fn store_portal(&mut self, name: &str, portal: Portal) -> Result<()> {
        let byte_count = portal.count_bytes();
        self.portals.insert(name, portal, byte_count)
    }

    /// Gives each parameter without a declared type that of its context, or else text. Returns the columns of the result
    /// for null parameters.
    async fn resolve_parameter_types(&mut self, statement: &PreparedStatement) -> Result<Option<SchemaRef>> {
        let mut resolved_oids = statement.declared_oids.clone();
        let mut schema = None;
        if let Command::Query { text, .. }
        | Command::Change { text, .. }
        | Command::Declare { query: text, .. } = &statement.command
        {
            let description = self.describe_text(text, Vec::new()).await?;
            resolved_oids.resize(description.parameter_types.len(), 0);
            for (oid, data_type) in
                resolved_oids.iter_mut().zip(description.parameter_types).filter(|(oid, _)| **oid == 0)
            {
                *oid = data_type.map_or(oids::TEXT, |data_type| PostgresType::from_arrow(&data_type).oid);
            }
            schema = description.schema;
        }
        _ = statement.resolved_oids.set(resolved_oids);
        Ok(schema)
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let statement = self.statements.get(name)?.clone();
        let null_schema = self.resolve_parameter_types(&statement).await?;
        let oids = statement.resolved_oids.get().cloned().unwrap_or_default();
        let schema = match &statement.command {
            Command::Query { .. } if oids.is_empty() => null_schema,
            // A null would leave the types of expressions open.
            Command::Query { text, .. } => {
                match self.describe_text(text, oids.iter().copied().map(create_sample).collect()).await {
                    Ok(description) => description.schema,
                    Err(error) => Some(null_schema.ok_or(error)?),
                }
            }
            Command::Fetch { name, is_move: false, .. } => Some(self.get_cursor_schema(name)?),
            _ => None,
        };
        self.wire.write_message(&ParameterDescription::new(oids))?;
        let Some(schema) = schema else { return self.wire.write_message(&NoData::new()) };
        self.write_row_description(&schema, &[])?;
        *statement.described_schema.lock() = Some(schema);
        Ok(())
    }

    /// Starts a query, whose plan has the columns. Returns false, and writes nothing, for a statement without rows.
    async fn describe_portal(&mut self, portal: &mut Portal) -> Result<bool> {
        let statement = portal.statement.clone();
        let schema = match &statement.command {
            Command::Query { text, .. } => {
                let schema = self.open_cursor(portal, text).await?.schema.clone();
                *statement.described_schema.lock() = Some(schema.clone());
                schema
            }
            Command::Fetch { name, is_move: false, .. } => {
                if portal.formats.is_empty() {
                    portal.formats = self.portals.get(name)?.formats.clone();
                }
                self.get_cursor_schema(name)?
            }
            _ => return Ok(false),
        };
        self.write_row_description(&schema, &portal.formats).map(|()| true)
    }

    fn get_cursor_schema(&self, name: &str) -> Result<SchemaRef> {
        match &self.portals.get(name)?.state {
            PortalState::Open(cursor) => Ok(cursor.schema.clone()),
            _ => Err(PostgresError::new(states::INVALID_STATE, format!("cursor {name:?} is not open"))),
        }
    }

    fn write_row_description(&mut self, schema: &SchemaRef, formats: &[i16]) -> Result<()> {
        let formats = resolve_formats(formats, schema.fields().len())?;
        let fields = schema.fields().iter().zip(formats).map(|(field, is_binary)| {
            let it = PostgresType::from_field(field);
            FieldDescription::new(
                field.name().replace('\0', " "),
                0,
                0,
                it.oid,
                it.get_length(),
                it.modifier,
                is_binary.into(),
            )
        });
        self.wire.write_message(&RowDescription::new(fields.collect()))
    }
}

/// Returns at least one statement, which can be empty.
fn split_query(text: &str) -> Result<Vec<String>> {
    if text.len() > MAX_QUERY_BYTES {
        let message = format!("the query has {} bytes; the limit is {MAX_QUERY_BYTES}", text.len());
        return Err(PostgresError::new(states::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let trimmed =
        text.trim_end_matches(|character: char| character == ';' || character.is_ascii_whitespace());
    if !trimmed.contains(';') {
        return Ok(vec![trimmed.to_owned()]);
    }
    // An unterminated string is one statement, and running it reports the error.
    let texts = split_statements(&format!("{text}\n;"))
        .map(|texts| Vec::from_iter(texts.into_iter().map(str::to_owned)));
    Ok(texts.filter(|texts| !texts.is_empty()).unwrap_or_else(|| vec![text.to_owned()]))
}
