//! Runs the statement of a portal.

use std::pin::pin;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::BytesMut;
use futures::TryStreamExt;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};
use pgwire::messages::response::TransactionStatus;
use restow_client::{
    ErrorKind, SqlOptions, SqlParameter, StatementCommit, StatementDescription, measure_batch,
};
use restow_sql::{Command, CopyEncoding, CopyFormat};

use super::cursor::Cursor;
use super::encoding::{BINARY_COPY_HEADER, BINARY_COPY_TRAILER, RowEncoder, RowLayout};
use super::error::{PostgresError, Result, states};
use super::prepared::{Portal, PortalState, PreparedStatement, has_same_types, resolve_formats};
use super::session::Session;
use super::settings::{self, IDEMPOTENCY_KEY};
use super::transaction::COMMITTED_NOTE;
use crate::queries::{Outcome, RunningQuery, create_cancellation_error};

/// These only add to the transaction, apart from the forms of `CREATE TABLE` that check the transaction themselves.
const DEFERRED_TAGS: [&str; 3] = ["INSERT", "CREATE TABLE", "DROP TABLE"];
const COUNTED_TAGS: [&str; 3] = ["DELETE", "MERGE", "UPDATE"];
/// A larger batch is encoded on the token's threads, since the connections to the nodes share this one.
const MAX_INLINE_BATCH_BYTES: usize = 256 << 10;

pub(super) enum Completion {
    Empty,
    /// The portal may have more rows.
    Suspended,
    Tag(String),
}

impl Session<'_> {
    pub async fn execute_portal(&mut self, portal: &mut Portal, max_row_count: u64) -> Result<Completion> {
        let statement = portal.statement.clone();
        if !matches!(
            statement.command,
            Command::Commit | Command::Rollback | Command::RollbackTo(_) | Command::Empty
        ) {
            self.check_transaction()?;
        }
        if let Command::Query { text, tag } = &statement.command {
            let schema = self.open_cursor(portal, text).await?.schema.clone();
            let described = statement.described_schema.lock().clone().unwrap_or_else(|| schema.clone());
            // Only the values of parameters can give the same columns other types.
            let is_convertible =
                !portal.parameters.is_empty() && described.fields().len() == schema.fields().len();
            if !is_convertible && !has_same_types(&described, &schema) {
                return Err(PostgresError::new(
                    states::FEATURE_NOT_SUPPORTED,
                    "cached plan must not change result type",
                ));
            }
            let layout = RowLayout::Message(resolve_formats(&portal.formats, schema.fields().len())?);
            let row_count =
                self.send_rows(portal, Some(self.create_encoder(described, layout)), max_row_count).await?;
            return Ok(match *tag {
                _ if row_count == max_row_count => Completion::Suspended,
                "SELECT" => Completion::Tag(format!("SELECT {row_count}")),
                _ => Completion::Tag(tag.to_string()),
            });
        }
        if !matches!(std::mem::replace(&mut portal.state, PortalState::Finished), PortalState::Ready) {
            return Err(PostgresError::new(states::INVALID_STATE, "the portal has already run"));
        }
        // Their futures are large, and a query needs none of them.
        let tag = Box::pin(self.run_command(&statement.command, portal)).await?;
        Ok(tag.map_or(Completion::Empty, Completion::Tag))
    }

    fn check_transaction(&self) -> Result<()> {
        if self.transaction.status == TransactionStatus::Error {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(PostgresError::new(states::FAILED_TRANSACTION, message));
        }
        Ok(())
    }

    /// Returns the tag, or `None` for an empty statement.
    async fn run_command(&mut self, command: &Command, portal: &mut Portal) -> Result<Option<String>> {
        let parameters = std::mem::take(&mut portal.parameters);
        let transaction = &mut self.transaction;
        let tag = match command {
            Command::Empty | Command::Query { .. } => return Ok(None),
            Command::Change { text, tag } => return self.run_change(text, tag, parameters).await.map(Some),
            Command::CopyFrom { table, columns, format } => {
                return Ok(Some(format!("COPY {}", self.receive_copy(table, columns, format).await?)));
            }
            Command::CopyTo { query, format } => {
                return Ok(Some(format!(
                    "COPY {}",
                    self.send_copy(query, parameters, portal.byte_count, format).await?
                )));
            }
            Command::Fetch { name, row_count, is_move } => {
                let row_count =
                    self.fetch_rows(name, *row_count, (!is_move).then_some(&portal.formats)).await?;
                return Ok(Some(format!("{} {row_count}", if *is_move { "MOVE" } else { "FETCH" })));
            }
            Command::Declare { name, query, is_binary, has_hold } => {
                if !has_hold {
                    transaction.check_block("DECLARE CURSOR")?;
                }
                let command = Command::Query { text: query.clone(), tag: "SELECT" };
                let mut cursor = Portal {
                    parameters,
                    byte_count: portal.byte_count,
                    formats: vec![(*is_binary).into()],
                    has_hold: *has_hold,
                    ..Portal::new(PreparedStatement::from_command(command, query.len(), Vec::new()))
                };
                self.open_cursor(&mut cursor, query).await?;
                self.store_portal(name, cursor).map(|()| "DECLARE CURSOR")?
            }
            Command::Close(Some(name)) => self.portals.remove(name).map(|_| "CLOSE CURSOR")?,
            Command::Close(None) => {
                self.portals.retain(|_| false);
                "CLOSE CURSOR ALL"
            }
            Command::Deallocate(Some(name)) => self.statements.remove(name).map(|_| "DEALLOCATE")?,
            Command::Deallocate(None) => {
                self.statements.retain(|_| false);
                "DEALLOCATE ALL"
            }
            Command::Begin(modes) => {
                if std::mem::replace(&mut transaction.status, TransactionStatus::Transaction)
                    != TransactionStatus::Idle
                {
                    self.wire.write_warning(&PostgresError::new(
                        states::ACTIVE_TRANSACTION,
                        "a transaction is already in progress",
                    ))?;
                }
                transaction.set_modes(*modes, false).map(|()| "BEGIN")?
            }
            Command::Commit if transaction.status != TransactionStatus::Error => {
                self.commit_transaction().await.map(|()| "COMMIT")?
            }
            Command::Commit | Command::Rollback => {
                let has_committed = transaction.has_committed;
                self.finish_transaction(false);
                if has_committed {
                    return Err(PostgresError::new(
                        states::INVALID_TERMINATION,
                        format!("cannot roll back: {COMMITTED_NOTE}"),
                    ));
                }
                "ROLLBACK"
            }
            Command::Savepoint(name) => transaction.add_savepoint(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => transaction.release_savepoint(name).map(|()| "RELEASE")?,
            Command::RollbackTo(name) => transaction.roll_back_to(name).map(|()| "ROLLBACK")?,
            Command::SetTransaction(modes) => transaction.set_modes(*modes, false).map(|()| "SET")?,
            Command::SetDefaultTransaction(modes) => transaction.set_modes(*modes, true).map(|()| "SET")?,
            Command::Set { name, value, is_local } => {
                let value =
                    value.as_deref().unwrap_or_else(|| settings::get_value(&self.initial_settings, name));
                transaction.set_value(name, value, *is_local).map(|()| "SET")?
            }
            Command::ResetAll => {
                transaction.reset_settings(&self.initial_settings);
                "RESET"
            }
            Command::DiscardAll => {
                transaction.reset_settings(&self.initial_settings);
                self.statements.retain(|_| false);
                self.portals.retain(|_| false);
                "DISCARD ALL"
            }
            Command::Ignored(tag) => tag,
        };
        Ok(Some(tag.to_owned()))
    }

    /// Every call of the cluster starts here.
    pub async fn register_query(
        &mut self,
        text: &str,
        commit: Arc<StatementCommit>,
    ) -> Result<Arc<RunningQuery>> {
        self.check_transaction()?;
        self.caller.verify_token().await.map_err(|error| match error.kind {
            ErrorKind::PermissionDenied => PostgresError::fatal(states::INVALID_AUTHORIZATION, error),
            _ => error.into(),
        })?;
        Ok(self.server.queries.register_query(self.caller.clone(), text, commit))
    }

    fn create_options(&self, query: &RunningQuery, parameters: Vec<SqlParameter>) -> SqlOptions {
        SqlOptions {
            session: Some(self.transaction.get_settings().clone()),
            ..query.create_options(&self.server.options, parameters)
        }
    }

    /// Awaits `operation`, which ends once `query` is cancelled. A cancel request, the statement timeout and a
    /// disconnection cancel it.
    pub async fn supervise<T>(
        &mut self,
        query: &Arc<RunningQuery>,
        operation: impl Future<Output = restow_client::Result<T>>,
    ) -> Result<T> {
        *self.running_query.lock() = Arc::downgrade(query);
        let mut operation = pin!(operation);
        let cause = tokio::select! {
            biased;
            () = wait_until(self.deadline) => "the query has exceeded statement_timeout",
            result = &mut operation => return Ok(result?),
            () = self.wire.wait_for_disconnection() => "the client has disconnected",
        };
        query.try_cancel(create_cancellation_error(cause));
        Ok(operation.await?)
    }

    pub async fn describe_text(
        &mut self,
        text: &str,
        parameters: Vec<SqlParameter>,
    ) -> Result<StatementDescription> {
        let query = self.register_query(text, StatementCommit::new(None)).await?;
        let client = self.transaction.attach_client(&self.caller.client);
        let options = self.create_options(&query, parameters);
        let text = text.to_owned();
        let description = self
            .supervise(&query, query.run_operation(async move { client.describe_sql(&text, &options).await }))
            .await?;
        query.record_outcome(Outcome::Described);
        Ok(description)
    }

    /// Starts the query of `portal`, unless it runs already.
    pub async fn open_cursor<'a>(&mut self, portal: &'a mut Portal, text: &str) -> Result<&'a mut Cursor> {
        if matches!(portal.state, PortalState::Ready) {
            portal.state = PortalState::Finished;
            let query = self.register_query(text, StatementCommit::new(None)).await?;
            // It runs with shared connections, so it must not commit anything, whatever its text.
            query.commit.try_cancel();
            let client = self.transaction.attach_client(&self.caller.client);
            let options = self.create_options(&query, portal.parameters.clone());
            let open =
                Cursor::open(query.clone(), client, text.to_owned(), options, text.len() + portal.byte_count);
            let cursor = self.supervise(&query, open).await?;
            portal.state = PortalState::Open(cursor);
        }
        match &mut portal.state {
            PortalState::Open(cursor) => Ok(cursor),
            _ => Err(PostgresError::new(states::INVALID_STATE, "the query of this cursor has failed")),
        }
    }

    fn create_encoder(&self, schema: SchemaRef, layout: RowLayout) -> Arc<RowEncoder> {
        Arc::new(RowEncoder { schema, layout, zone: self.transaction.get_settings().time_zone.clone() })
    }

    /// Returns the number of rows. Without `encoder`, it skips them.
    async fn send_rows(
        &mut self,
        portal: &mut Portal,
        encoder: Option<Arc<RowEncoder>>,
        max_row_count: u64,
    ) -> Result<u64> {
        // After an error, the cursor may have lost rows.
        let PortalState::Open(mut cursor) = std::mem::replace(&mut portal.state, PortalState::Finished)
        else {
            return Err(PostgresError::new(states::INVALID_STATE, "the cursor is not open"));
        };
        let mut row_count = 0;
        while row_count < max_row_count {
            let query = cursor.get_query();
            let read = cursor.read_rows(max_row_count - row_count);
            let batch = match &query {
                Some(query) => self.supervise(query, read).await?,
                None => read.await?,
            };
            let Some(batch) = batch else { break };
            row_count += batch.num_rows() as u64;
            let Some(encoder) = encoder.clone() else { continue };
            if measure_batch(&batch) <= MAX_INLINE_BATCH_BYTES {
                encoder.encode_rows(&batch, &mut self.wire.output)?;
            } else {
                let runtime = self.caller.lease_runtime()?;
                let encode = async move {
                    let mut output = BytesMut::with_capacity(2 * measure_batch(&batch));
                    encoder.encode_rows(&batch, &mut output).map(|()| output)
                };
                let output =
                    runtime.get_handle().spawn(encode).await.map_err(restow_client::Error::internal)??;
                self.wire.output.unsplit(output);
            }
            self.wire.flush_if_full().await?;
        }
        portal.state = PortalState::Open(cursor);
        Ok(row_count)
    }

    /// Without `formats`, it skips the rows.
    async fn fetch_rows(
        &mut self,
        name: &str,
        max_row_count: u64,
        formats: Option<&Vec<i16>>,
    ) -> Result<u64> {
        let mut portal = self.portals.remove(name)?;
        let fetch = async {
            let encoder = match (&portal.state, formats) {
                (PortalState::Open(cursor), Some(formats)) => {
                    let layout = RowLayout::Message(resolve_formats(formats, cursor.schema.fields().len())?);
                    Some(self.create_encoder(cursor.schema.clone(), layout))
                }
                _ => None,
            };
            self.send_rows(&mut portal, encoder, max_row_count).await
        };
        let result = fetch.await;
        self.store_portal(name, portal)?;
        result
    }

    async fn send_copy(
        &mut self,
        query: &str,
        parameters: Vec<SqlParameter>,
        byte_count: usize,
        format: &CopyFormat,
    ) -> Result<u64> {
        let mut portal = Portal {
            parameters,
            byte_count,
            ..Portal::new(PreparedStatement::from_command(Command::Empty, 0, Vec::new()))
        };
        let schema = self.open_cursor(&mut portal, query).await?.schema.clone();
        let is_binary = format.encoding == CopyEncoding::Binary;
        let column_count = schema.fields().len();
        let response =
            CopyOutResponse::new(is_binary.into(), column_count as i16, vec![is_binary.into(); column_count]);
        self.wire.write_message(&response)?;
        let encoder = self.create_encoder(schema, RowLayout::Copy(format.clone()));
        let mut row_count = 0;
        if is_binary {
            // Clients expect the header in the message of the first row, or of the trailer.
            row_count = self.send_binary_header(&mut portal, &encoder).await?;
        } else if format.has_header {
            encoder.encode_header(&mut self.wire.output)?;
        }
        row_count += self.send_rows(&mut portal, Some(encoder), u64::MAX).await?;
        if is_binary {
            let header = if row_count == 0 { BINARY_COPY_HEADER } else { &[] };
            self.wire.write_message(&CopyData::new([header, BINARY_COPY_TRAILER].concat().into()))?;
        }
        self.wire.write_message(&CopyDone::new())?;
        Ok(row_count)
    }

    /// Sends the header together with the first row, if there is one. Returns the number of rows.
    async fn send_binary_header(&mut self, portal: &mut Portal, encoder: &RowEncoder) -> Result<u64> {
        let Some(batch) =
            self.open_cursor(portal, "").await?.read_rows(1).await?.filter(|it| it.num_rows() > 0)
        else {
            return Ok(0);
        };
        let mut message = BytesMut::new();
        encoder.encode_rows(&batch, &mut message)?;
        self.wire
            .write_message(&CopyData::new([BINARY_COPY_HEADER, &message[5..]].concat().into()))
            .map(|()| 1)
    }

    /// Returns the tag.
    async fn run_change(&mut self, text: &str, tag: &str, parameters: Vec<SqlParameter>) -> Result<String> {
        let changes = self.transaction.begin_change(&self.caller, tag)?;
        if !DEFERRED_TAGS.contains(&tag) {
            changes.check_unchanged()?;
        }
        // The transaction's own commit has the key of deferred rows.
        let commit = match tag {
            "INSERT" => StatementCommit::new(None),
            _ if COUNTED_TAGS.contains(&tag) => changes.get_commit().copy_id(),
            _ => self.transaction.create_commit(),
        };
        let query = self.register_query(text, commit).await?;
        let client = self.transaction.attach_client(self.caller.get_writer());
        let options = self.create_options(&query, parameters);
        let text = text.to_owned();
        let task_query = query.clone();
        let run_statement = async move {
            let query = task_query;
            let result = client.sql_with_commit(&text, &options, &query.commit).await;
            let mut result = result.map_err(|error| add_retry_hint(&query.commit, error))?;
            while result.try_next().await?.is_some() {}
            query.record_change(result.get_inserted_row_count(), result.get_statistics().rows_scanned);
            Ok(result.get_inserted_row_count())
        };
        let mut may_have_committed = true;
        let operation = async {
            query.run_operation(run_statement).await.inspect_err(|error| {
                may_have_committed = matches!(error.kind, ErrorKind::OutcomeUnknown | ErrorKind::Internal)
            })
        };
        let result = self.supervise(&query, operation).await;
        if may_have_committed && query.commit.has_begun() {
            self.transaction.record_commit();
        }
        let row_count = result?;
        Ok(match tag {
            "INSERT" => format!("INSERT 0 {row_count}"),
            "CREATE TABLE" if row_count > 0 => format!("SELECT {row_count}"),
            _ if COUNTED_TAGS.contains(&tag) => format!("{tag} {row_count}"),
            _ => tag.to_owned(),
        })
    }

    pub async fn commit_implicit_transaction(&mut self) -> Result<()> {
        if self.transaction.status == TransactionStatus::Idle {
            self.commit_transaction().await
        } else {
            Ok(())
        }
    }

    async fn commit_transaction(&mut self) -> Result<()> {
        let mut result = Ok(());
        if let Some(changes) = self.transaction.take_changes() {
            let commit = async {
                let query = self.register_query("COMMIT", changes.get_commit().clone()).await?;
                let commit = async move {
                    changes
                        .commit_changes()
                        .await
                        .map_err(|error| add_retry_hint(changes.get_commit(), error))
                };
                self.supervise(&query, query.run_operation(commit))
                    .await
                    .map(|()| query.record_outcome(Outcome::Complete))
            };
            result = Box::pin(commit).await;
        }
        self.finish_transaction(result.is_ok());
        result
    }

    pub fn finish_transaction(&mut self, is_commit: bool) {
        self.transaction.finish(is_commit);
        self.portals.retain(|portal| portal.has_hold);
    }
}

fn add_retry_hint(commit: &StatementCommit, error: restow_client::Error) -> restow_client::Error {
    commit.add_retry_hint(error, &format!("the setting {IDEMPOTENCY_KEY} at "))
}

pub(super) async fn wait_until(deadline: Option<tokio::time::Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
