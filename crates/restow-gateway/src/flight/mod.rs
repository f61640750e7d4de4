//! Arrow Flight SQL over HTTP/2. Every call that reads or changes anything is authenticated here, before its body is decoded.

mod catalog;
mod final_calls;
mod id_header;
mod results;
mod service;
mod statement;
mod upload;
mod write_batching;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use http_body_util::{BodyStream, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use restow_client::{Error, ErrorKind, SqlOptions};
use tonic::body::Body;
use tonic::{Code, Status};

use self::final_calls::recognize_final_call;
use self::id_header::DatabaseKey;
use self::service::{SchemaRequest, SqlService};
pub use self::write_batching::BatchedStream;
use crate::clients::ClientCache;
use crate::listener::ByteStream;
use crate::queries::QueryRegistry;

const GET_SCHEMA_PATH: &str = "/arrow.flight.protocol.FlightService/GetSchema";
const GET_FLIGHT_INFO_PATH: &str = "/arrow.flight.protocol.FlightService/GetFlightInfo";
const MAX_REQUEST_MESSAGE_BYTES: usize = 64 << 20;
/// ADBC sends every value that a header has had on a cursor. This is room for about 3,000 idempotency keys.
const MAX_REQUEST_HEADER_BYTES: u32 = 256 << 10;
const MAX_CALLS_PER_CONNECTION: u32 = 64;
/// An ingest that waits for its turn holds one window, so a small gateway has smaller ones.
const MAX_WINDOW_BYTES: u64 = 4 << 20;
const WINDOW_SHARE_DIVISOR: u64 = 512;
/// While memory is short, a call may send this much, which is enough for an ordinary statement.
const MAX_BODY_BYTES_IN_SHORTAGE: usize = 64 << 10;
/// A connection without an authenticated call is closed after this long.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Finds a caller whose machine has gone, and so cancels its queries.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// A status travels in a header, and gRPC clients reject more than 8 KiB of those. Escaping can triple its size.
const MAX_STATUS_MESSAGE_BYTES: usize = 2000;

pub(crate) struct FlightServer {
    clients: Arc<ClientCache>,
    queries: Arc<QueryRegistry>,
    service: TowerToHyperService<FlightServiceServer<SqlService>>,
}

impl FlightServer {
    pub fn new(clients: Arc<ClientCache>, queries: Arc<QueryRegistry>, options: SqlOptions) -> Self {
        let service = FlightServiceServer::new(SqlService { queries: queries.clone(), options });
        let service = TowerToHyperService::new(service.max_decoding_message_size(MAX_REQUEST_MESSAGE_BYTES));
        Self { clients, queries, service }
    }

    pub async fn serve_connection(self: Arc<Self>, stream: Box<dyn ByteStream>) -> io::Result<()> {
        let stream = BatchedStream::new(stream);
        let is_authenticated = Arc::new(AtomicBool::new(false));
        let flag = is_authenticated.clone();
        let window_bytes =
            (self.queries.get_limit_bytes() / WINDOW_SHARE_DIVISOR).min(MAX_WINDOW_BYTES) as u32;
        let database_key = DatabaseKey::default();
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(database_key.clone());
            self.clone().serve_call(request, flag.clone())
        });
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .max_header_list_size(MAX_REQUEST_HEADER_BYTES)
            .initial_stream_window_size(window_bytes)
            // Waiting ingests must not fill it, or the running ones on their connection would stall.
            .initial_connection_window_size(MAX_CALLS_PER_CONNECTION * window_bytes)
            .max_send_buf_size(window_bytes as usize)
            .serve_connection(TokioIo::new(stream.clone()), service);
        let mut connection = std::pin::pin!(stream.run_connection(connection));
        match tokio::time::timeout(AUTHENTICATION_TIMEOUT, &mut connection).await {
            Ok(result) => result,
            Err(_) if is_authenticated.load(Ordering::Relaxed) => connection.await,
            Err(_) => Ok(()),
        }
    }

    async fn serve_call(
        self: Arc<Self>,
        request: Request<Incoming>,
        is_authenticated: Arc<AtomicBool>,
    ) -> Result<Response<Body>, Infallible> {
        let mut request = request.map(|body| BodyStream::new(body).boxed());
        if is_authenticated.load(Ordering::Relaxed)
            && let Some(message) = recognize_final_call(&mut request).await
        {
            return self.service.call(request.map(|_| Body::new(Full::new(message)))).await;
        }
        let caller = match self.clients.authenticate_caller(request.headers()).await {
            Ok(caller) => caller,
            Err(error) if error.kind == ErrorKind::PermissionDenied => {
                return Ok(Status::unauthenticated(error.message).into_http());
            }
            Err(error) => return Ok(convert_error(error).into_http()),
        };
        is_authenticated.store(true, Ordering::Relaxed);
        request.extensions_mut().insert(caller);
        // The library has no hook for GetSchema. Both calls take a descriptor, and return the schema as field 1.
        if request.uri().path() == GET_SCHEMA_PATH {
            *request.uri_mut() = Uri::from_static(GET_FLIGHT_INFO_PATH);
            request.extensions_mut().insert(SchemaRequest);
        }
        // tonic reports a cancelled request stream as a complete one, which would commit part of an ingest.
        let convert_body_error =
            |error: hyper::Error| Status::aborted(format!("the request is incomplete: {error}"));
        let queries = self.queries.clone();
        let mut body_bytes = 0;
        // A message is buffered whole before its query is registered.
        let check_memory = move |frame: Frame<Bytes>| {
            body_bytes += frame.data_ref().map_or(0, Bytes::len);
            future::ready(match body_bytes > MAX_BODY_BYTES_IN_SHORTAGE && queries.is_short_of_memory() {
                true => Err(convert_error(Error::overloaded(
                    "the gateway is near its --memory-limit; retry later",
                ))),
                false => Ok(frame),
            })
        };
        let request = request
            .map(|body| Body::new(StreamBody::new(body.map_err(convert_body_error).and_then(check_memory))));
        self.service.call(request).await
    }
}

/// The message starts with the kind, because several kinds share a code.
fn convert_error(error: Error) -> Status {
    let code = match error.kind {
        ErrorKind::InvalidInput => Code::InvalidArgument,
        ErrorKind::Conflict | ErrorKind::VersionExpired => Code::Aborted,
        ErrorKind::Overloaded => Code::ResourceExhausted,
        ErrorKind::Unavailable => Code::Unavailable,
        ErrorKind::OutcomeUnknown => Code::Unknown,
        ErrorKind::PermissionDenied => Code::PermissionDenied,
        ErrorKind::Corruption => Code::DataLoss,
        ErrorKind::Internal => Code::Internal,
    };
    let message = &error.message[..error.message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES)];
    Status::new(code, format!("{:?}: {message}", error.kind))
}
