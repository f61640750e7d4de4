//! The web console: static files, which are public, and a JSON API and metrics, which need a token.

mod api;
mod global_indexes;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use restow_client::{Error, ErrorKind};
use serde_json::json;
use tokio::sync::Semaphore;

use crate::caller::Caller;
use crate::clients::ClientCache;
use crate::listener::ByteStream;
use crate::queries::QueryRegistry;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection without an authenticated request is closed after this long. It gets a second to finish a response.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(9);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const API_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_API_REQUESTS: usize = 64;

const METRICS_PATH: &str = "/metrics";
const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";
/// The path, the content type and the content.
const FILES: [(&str, &str, &str); 15] = [
    ("/", "text/html; charset=utf-8", include_str!("../../assets/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../../assets/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../../assets/icon.svg")),
    ("/main.js", SCRIPT_TYPE, include_str!("../../assets/main.js")),
    ("/elements.js", SCRIPT_TYPE, include_str!("../../assets/elements.js")),
    ("/api.js", SCRIPT_TYPE, include_str!("../../assets/api.js")),
    ("/axis.js", SCRIPT_TYPE, include_str!("../../assets/axis.js")),
    ("/heat.js", SCRIPT_TYPE, include_str!("../../assets/heat.js")),
    ("/indexes.js", SCRIPT_TYPE, include_str!("../../assets/indexes.js")),
    ("/load.js", SCRIPT_TYPE, include_str!("../../assets/load.js")),
    ("/plot.js", SCRIPT_TYPE, include_str!("../../assets/plot.js")),
    ("/map.js", SCRIPT_TYPE, include_str!("../../assets/map.js")),
    ("/nodes.js", SCRIPT_TYPE, include_str!("../../assets/nodes.js")),
    ("/queries.js", SCRIPT_TYPE, include_str!("../../assets/queries.js")),
    ("/timeline.js", SCRIPT_TYPE, include_str!("../../assets/timeline.js")),
];

/// With Trusted Types required and no policy allowed, the browser parses no string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";
const COMMON_HEADERS: [(&str, &str); 4] = [
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-store"),
];

type Response = hyper::Response<Full<Bytes>>;

pub(crate) struct ConsoleServer {
    clients: Arc<ClientCache>,
    queries: Arc<QueryRegistry>,
    api_requests: Semaphore,
}

impl ConsoleServer {
    pub fn new(clients: Arc<ClientCache>, queries: Arc<QueryRegistry>) -> Self {
        Self { clients, queries, api_requests: Semaphore::new(MAX_CONCURRENT_API_REQUESTS) }
    }

    pub async fn serve_connection(self: Arc<Self>, stream: Box<dyn ByteStream>) -> io::Result<()> {
        let is_authenticated = AtomicBool::new(false);
        let service = service_fn(|request: Request<Incoming>| async {
            Ok::<_, Infallible>(self.route_request(request.into_parts().0, &is_authenticated).await)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = std::pin::pin!(connection);
        let result = match tokio::time::timeout(AUTHENTICATION_TIMEOUT, &mut connection).await {
            Ok(result) => result,
            Err(_) if is_authenticated.load(Ordering::Relaxed) => connection.await,
            Err(_) => {
                connection.as_mut().graceful_shutdown();
                tokio::time::timeout(SHUTDOWN_TIMEOUT, connection).await?
            }
        };
        result.map_err(io::Error::other)
    }

    async fn route_request(&self, request: Parts, is_authenticated: &AtomicBool) -> Response {
        let path = request.uri.path();
        let method = if path == "/api/cancel" { Method::POST } else { Method::GET };
        if request.method != method {
            return create_error_response(
                StatusCode::METHOD_NOT_ALLOWED,
                Error::invalid_input(format!("use {method}")),
            );
        }
        if let Some((_, content_type, content)) = FILES.into_iter().find(|file| file.0 == path) {
            return create_response(StatusCode::OK, content_type, content);
        }
        let Some(endpoint) = path.strip_prefix("/api/").or((path == METRICS_PATH).then_some(path)) else {
            return create_error_response(StatusCode::NOT_FOUND, Error::invalid_input("the console is at /"));
        };
        let caller = match self.clients.authenticate_caller(&request.headers).await {
            Ok(caller) => caller,
            Err(error) if error.kind == ErrorKind::PermissionDenied => {
                let mut response = create_error_response(StatusCode::UNAUTHORIZED, error);
                response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
                return response;
            }
            Err(error) => return create_error_response(get_status_code(error.kind), error),
        };
        is_authenticated.store(true, Ordering::Relaxed);
        if path == METRICS_PATH {
            return match self.encode_metrics(&caller) {
                Ok(text) => create_response(StatusCode::OK, prometheus::TEXT_FORMAT, text),
                Err(error) => create_error_response(get_status_code(error.kind), error),
            };
        }
        let client = caller.client.with_timeout(API_TIMEOUT);
        let answer = async {
            let _permit = self.api_requests.try_acquire().map_err(|_| {
                Error::overloaded(format!("{MAX_CONCURRENT_API_REQUESTS} requests are running; retry later"))
            })?;
            api::answer_request(
                &client,
                &caller,
                &self.queries,
                endpoint,
                request.uri.query().unwrap_or_default(),
            )
            .await
        };
        match client.run_until_deadline(answer).await {
            Ok(value) => create_response(StatusCode::OK, "application/json", value.to_string()),
            Err(error) => {
                let mut response = create_error_response(get_status_code(error.kind), error);
                // A balancer of connections can then send the retry to the gateway that has the query.
                if endpoint == "cancel" {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            }
        }
    }

    fn encode_metrics(&self, caller: &Caller) -> Result<String, Error> {
        if !caller.identity.permissions.can_monitor && !caller.identity.permissions.is_cluster_admin() {
            return Err(Error::permission_denied(format!(
                "the token of user {:?} lacks the permission to read metrics; ask an admin for a token that has it",
                caller.identity.user
            )));
        }
        self.queries.encode_metrics()
    }
}

fn get_status_code(kind: ErrorKind) -> StatusCode {
    match kind {
        ErrorKind::InvalidInput => StatusCode::BAD_REQUEST,
        ErrorKind::PermissionDenied => StatusCode::FORBIDDEN,
        ErrorKind::Conflict | ErrorKind::VersionExpired => StatusCode::CONFLICT,
        ErrorKind::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
        ErrorKind::Corruption | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

fn create_error_response(status: StatusCode, error: Error) -> Response {
    create_response(status, "application/json", json!({ "error": error }).to_string())
}

fn create_response(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    for (name, value) in COMMON_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
