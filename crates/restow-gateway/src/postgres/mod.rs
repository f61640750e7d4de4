//! PostgreSQL's protocol. docs/postgresql.md is the manual.
//!
//! This file starts a connection. `session` then follows its messages, `execution` runs their statements within a
//! `transaction`, and a `cursor` yields the rows, which `encoding` formats. pgwire encodes and decodes the messages.

mod copy_input;
mod cursor;
mod decoding;
mod encoding;
mod error;
mod execution;
mod prepared;
mod session;
mod settings;
mod transaction;
mod wire;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup,
};
use pgwire::messages::{PgWireFrontendMessage as Message, SslNegotiationMetaMessage as Negotiation};
use restow_client::{ErrorKind, SqlOptions};
use restow_sql::PostgresSession;
use tokio_rustls::TlsAcceptor;

use self::error::{PostgresError, Result, states};
use self::session::Session;
use self::wire::Wire;
use crate::caller::Caller;
use crate::clients::{ClientCache, parse_token};
use crate::listener::ByteStream;
use crate::queries::{QueryRegistry, RunningQuery, create_cancellation_error};

/// A connection that has sent no valid token is closed after this long.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct PostgresServer {
    clients: Arc<ClientCache>,
    queries: Arc<QueryRegistry>,
    options: SqlOptions,
    /// If present, TLS is required.
    acceptor: Option<TlsAcceptor>,
    /// The statement that each connection is running, by its random process id and secret key.
    running_queries: Mutex<HashMap<CancelKey, Arc<QuerySlot>>>,
}

type CancelKey = (i32, i32);
type QuerySlot = Mutex<Weak<RunningQuery>>;

/// Removes a connection from [`PostgresServer::running_queries`].
struct Registration<'a>(&'a PostgresServer, CancelKey);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.running_queries.lock().remove(&self.1);
    }
}

impl PostgresServer {
    pub fn new(
        clients: Arc<ClientCache>,
        queries: Arc<QueryRegistry>,
        options: SqlOptions,
        acceptor: Option<TlsAcceptor>,
    ) -> Self {
        Self { clients, queries, options, acceptor, running_queries: Mutex::default() }
    }

    pub async fn serve_connection(self: Arc<Self>, stream: Box<dyn ByteStream>) -> io::Result<()> {
        let mut wire = Wire::new(stream, self.queries.clone());
        if let Err(error) = self.run_session(&mut wire).await {
            wire.close_with_error(&error).await?;
        }
        Ok(())
    }

    async fn run_session(&self, wire: &mut Wire) -> Result<()> {
        let key = (rand::random_range(1..i32::MAX), rand::random());
        let start = tokio::time::timeout(AUTHENTICATION_TIMEOUT, self.authenticate(wire, key.0)).await;
        let create_error =
            |_| PostgresError::new(states::CONNECTION_FAILURE, "the authentication has timed out");
        let Some((caller, settings)) = start.map_err(create_error)?? else { return Ok(()) };
        let slot = self.running_queries.lock().entry(key).or_default().clone();
        let _registration = Registration(self, key);
        wire.write_message(&Authentication::Ok)?;
        wire.write_message(&BackendKeyData::new(key.0, SecretKey::I32(key.1)))?;
        Session::new(self, wire, caller, settings, slot).serve_messages().await
    }

    /// Returns `None` if the client only cancels a query, or leaves.
    async fn authenticate(
        &self,
        wire: &mut Wire,
        process_id: i32,
    ) -> Result<Option<(Arc<Caller>, PostgresSession)>> {
        let Some(startup) = self.read_startup(wire).await? else { return Ok(None) };
        let extensions =
            Vec::from_iter(startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned());
        if startup.protocol_number_minor > 0 || !extensions.is_empty() {
            wire.write_message(&NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions))?;
        }
        wire.write_message(&Authentication::CleartextPassword)?;
        wire.flush().await?;
        wire.context.awaiting_frontend_startup = false;
        wire.context.authentication_in_progress = true;
        let password = match wire.read_message().await? {
            Some(Message::PasswordMessageFamily(message)) => message.into_password()?.password,
            Some(_) => {
                return Err(PostgresError::new(states::PROTOCOL_VIOLATION, "expected a password message"));
            }
            // psql disconnects to prompt for the password.
            None => return Ok(None),
        };
        wire.context.authentication_in_progress = false;
        let token = parse_token(&password)
            .ok_or_else(|| PostgresError::new(states::INVALID_PASSWORD, "the password must be a token"))?;
        let caller = self.clients.authenticate_token(token).await.map_err(|error| match error.kind {
            ErrorKind::PermissionDenied => PostgresError::new(states::INVALID_PASSWORD, error),
            _ => error.into(),
        })?;
        let settings = settings::create_settings(&caller.identity.user, process_id, &startup.parameters)?;
        Ok(Some((caller, settings)))
    }

    async fn read_startup(&self, wire: &mut Wire) -> Result<Option<Startup>> {
        let mut needs_tls = self.acceptor.is_some();
        loop {
            match wire.read_message().await? {
                Some(Message::SslNegotiation(Negotiation::PostgresSsl(_)))
                    if let Some(acceptor) = &self.acceptor =>
                {
                    wire.write_message(&SslResponse::Accept)?;
                    wire.start_tls(acceptor).await?;
                    wire.context.awaiting_frontend_ssl = false;
                    needs_tls = false;
                }
                Some(Message::SslNegotiation(Negotiation::PostgresSsl(_))) => {
                    wire.write_message(&SslResponse::Refuse)?
                }
                Some(Message::SslNegotiation(Negotiation::PostgresGss(_))) => {
                    wire.write_message(&GssEncResponse::Refuse)?
                }
                Some(Message::SslNegotiation(Negotiation::None)) => {
                    wire.context.awaiting_frontend_ssl = false
                }
                Some(Message::CancelRequest(request)) => {
                    let key = (request.pid, request.secret_key.as_i32().unwrap_or_default());
                    let query = self.running_queries.lock().get(&key).and_then(|slot| slot.lock().upgrade());
                    query.inspect(|query| {
                        _ = query.try_cancel(create_cancellation_error("the client cancelled the query"))
                    });
                    return Ok(None);
                }
                Some(Message::Startup(_)) if needs_tls => {
                    return Err(PostgresError::new(
                        states::INVALID_AUTHORIZATION,
                        "the gateway requires TLS; connect with sslmode=verify-full",
                    ));
                }
                Some(Message::Startup(startup)) => return Ok(Some(startup)),
                _ => return Ok(None),
            }
            wire.flush().await?;
        }
    }
}
