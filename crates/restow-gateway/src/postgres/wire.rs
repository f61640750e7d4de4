//! Reads and writes the messages of one connection, within limits.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use restow_client::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::error::{PostgresError, Result, states};
use crate::listener::ByteStream;
use crate::queries::QueryRegistry;
use crate::results::READ_TIMEOUT;

/// pgwire alone would accept 1 GiB. A statement has at most 1 MiB, and its parameters 4 MiB, or twice that as text.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The size of a read, of the input that is read ahead, of a write, and of a message while memory is short.
const BUFFER_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 4 << 10;
/// Closing a socket that has unread input resets the connection, which can discard the error before the client reads it.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Wire {
    stream: Box<dyn ByteStream>,
    queries: Arc<QueryRegistry>,
    input: BytesMut,
    pub output: BytesMut,
    pub context: DecodeContext,
}

impl Wire {
    pub fn new(stream: Box<dyn ByteStream>, queries: Arc<QueryRegistry>) -> Self {
        let context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        Self { stream, queries, input: BytesMut::new(), output: BytesMut::new(), context }
    }

    pub async fn start_tls(&mut self, acceptor: &TlsAcceptor) -> Result<()> {
        // It would pass for input that TLS has protected.
        if !self.input.is_empty() {
            return Err(PostgresError::fatal(
                states::PROTOCOL_VIOLATION,
                "unencrypted data follows the request for TLS",
            ));
        }
        self.flush().await?;
        let stream = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        self.stream = Box::new(acceptor.accept(stream).await?);
        Ok(())
    }

    /// Returns `None` once the client has disconnected. Dropping the future loses no input.
    pub async fn read_message(&mut self) -> Result<Option<PgWireFrontendMessage>> {
        loop {
            let message_bytes = self.check_next_message()?;
            if let Some(message) = PgWireFrontendMessage::decode(&mut self.input, &self.context)? {
                if message_bytes > BUFFER_BYTES {
                    // The message keeps the large allocation, and an idle connection does not.
                    self.input = BytesMut::from(&self.input[..]);
                }
                return Ok(Some(message));
            }
            if self.read_input(message_bytes.clamp(MIN_READ_BYTES, BUFFER_BYTES)).await? == 0 {
                return Ok(None);
            }
        }
    }

    /// Returns the stated length of the next message, or 0 if that is unknown.
    fn check_next_message(&self) -> Result<usize> {
        let Some(&[kind, ref length @ ..]) = self.input.first_chunk::<5>() else { return Ok(0) };
        if self.context.awaiting_frontend_startup {
            return Ok(0);
        }
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_MESSAGE_BYTES {
            let message = format!("a message has {length} bytes; the limit is {MAX_MESSAGE_BYTES}");
            return Err(PostgresError::fatal(states::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if length > BUFFER_BYTES && self.queries.is_short_of_memory() {
            let error = Error::overloaded("the gateway is near its --memory-limit; retry later");
            return Err(PostgresError { is_fatal: true, ..error.into() });
        }
        // pgwire would replace the invalid bytes of a statement.
        if let (b'Q' | b'P', Some(body)) = (kind, self.input.get(5..length + 1)) {
            let texts = body.split(|byte| *byte == 0).take(if kind == b'P' { 2 } else { 1 });
            if !body.contains(&0) || texts.into_iter().any(|text| str::from_utf8(text).is_err()) {
                return Err(PostgresError::fatal(
                    states::INVALID_CHARACTER,
                    "the statement is not terminated text in UTF-8",
                ));
            }
        }
        Ok(length)
    }

    async fn read_input(&mut self, byte_count: usize) -> io::Result<usize> {
        self.input.reserve(byte_count);
        self.stream.read_buf(&mut self.input).await
    }

    /// Never completes if the client has sent much more than the running statement.
    pub async fn wait_for_disconnection(&mut self) {
        while self.input.len() < BUFFER_BYTES {
            if !matches!(self.read_input(MIN_READ_BYTES).await, Ok(1..)) {
                return;
            }
        }
        std::future::pending().await
    }

    pub fn write_message(&mut self, message: &impl Message) -> Result<()> {
        let length = self.output.len();
        Ok(message.encode(&mut self.output).inspect_err(|_| self.output.truncate(length))?)
    }

    pub fn write_error(&mut self, error: &PostgresError) -> Result<()> {
        self.write_message(&ErrorResponse::new(error.list_fields(if error.is_fatal {
            "FATAL"
        } else {
            "ERROR"
        })))
    }

    pub fn write_warning(&mut self, warning: &PostgresError) -> Result<()> {
        self.write_message(&NoticeResponse::new(warning.list_fields("WARNING")))
    }

    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.output.len() < BUFFER_BYTES { Ok(()) } else { self.flush().await }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        let is_large = self.output.len() > BUFFER_BYTES;
        let write = async {
            self.stream.write_all_buf(&mut self.output).await?;
            self.stream.flush().await
        };
        timeout(READ_TIMEOUT, write).await??;
        if is_large {
            self.output = BytesMut::new();
        }
        Ok(())
    }

    pub async fn close_with_error(&mut self, error: &PostgresError) -> io::Result<()> {
        self.write_error(&PostgresError { is_fatal: true, ..error.clone() })
            .map_err(|_| io::ErrorKind::InvalidData)?;
        let close = async {
            self.flush().await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await
        };
        timeout(DISCARD_TIMEOUT, close).await?.map(drop)
    }
}
