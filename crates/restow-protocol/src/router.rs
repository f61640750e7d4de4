//! Maps methods to their handlers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use restow_types::{Error, NodeId, deserialize};
use tokio::sync::Semaphore;

use crate::messages::compute_method_id;
use crate::transport::{RequestBudget, ResponseMessage};
use crate::{Caller, Channel, ConnectionPool, HandlerError, Request, Stream};

/// A decoded list can take 32 times the bytes of its encoding, and its length is checked only afterwards.
const MAX_CLIENT_MESSAGE_BYTES: usize = 8 << 20;

/// Resolves to the encoded response and its payload.
type HandlerFuture = BoxFuture<'static, Result<(ResponseMessage, Bytes), HandlerError>>;

pub(crate) struct Route {
    pub method: &'static str,
    pub is_read_only: bool,
    pub channel: Channel,
    /// Takes the caller, the encoded request and its payload.
    pub handler: Box<Handler>,
}

type Handler = dyn Fn(Arc<Caller>, Vec<u8>, Bytes) -> HandlerFuture + Send + Sync;
type HttpHandler = dyn Fn(Stream) -> BoxFuture<'static, std::io::Result<()>> + Send + Sync;

/// A handler that needs its caller takes this in place of the request.
pub struct Authenticated<R> {
    pub caller: Arc<Caller>,
    pub request: R,
}

/// What a handler takes: a [`Request`], or an [`Authenticated`] one.
pub trait HandlerInput: Send + 'static {
    type Request: Request;

    fn new(caller: Arc<Caller>, request: Self::Request) -> Self;
}

impl<R: Request> HandlerInput for R {
    type Request = R;

    fn new(_: Arc<Caller>, request: R) -> Self {
        request
    }
}

impl<R: Request> HandlerInput for Authenticated<R> {
    type Request = R;

    fn new(caller: Arc<Caller>, request: R) -> Self {
        Self { caller, request }
    }
}

/// Takes the method, the duration and the failure of a call that has ended.
type CallObserver = fn(&'static str, Duration, Option<&HandlerError>);

type Response<I> = <<I as HandlerInput>::Request as Request>::Response;

/// The handlers of one node.
///
/// Each call runs as a task on the tokio runtime, so a handler moves disk access and long computations to
/// other threads. A call of [`Channel::Scan`] starts on its connection's task and ends on its job's thread. A handler that panics fails its own call with `Internal`.
#[derive(Default)]
pub struct Router {
    routes: HashMap<u32, Route>,
    pub(crate) request_budget: Option<RequestBudget>,
    pub(crate) forwarding_pool: Option<Arc<ConnectionPool>>,
    pub(crate) connection_thread_permits: Option<Arc<Semaphore>>,
    pub(crate) call_observer: Option<CallObserver>,
    pub(crate) http_handler: Option<Box<HttpHandler>>,
    pub(crate) consensus_handler: Option<Box<dyn Fn(NodeId, Bytes) + Send + Sync>>,
}

impl Router {
    /// Registers a handler such as `async fn handle(self: Arc<Self>, request: R) -> Result<R::Response>`.
    pub fn register<S, I, E, F>(
        &mut self,
        service: &Arc<S>,
        handler: impl Fn(Arc<S>, I) -> F + Copy + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        I: HandlerInput,
        E: Into<HandlerError>,
        F: Future<Output = Result<Response<I>, E>> + Send + 'static,
    {
        self.register_with_payload(service, move |service, request, _| {
            handler(service, request).map(|result| result.map(|response| (response, Bytes::new())))
        });
    }

    /// Registers a handler that takes the request's payload and returns the response's. Either may be empty.
    pub fn register_with_payload<S, I, E, F>(
        &mut self,
        service: &Arc<S>,
        handler: impl Fn(Arc<S>, I, Bytes) -> F + Copy + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        I: HandlerInput,
        E: Into<HandlerError>,
        F: Future<Output = Result<(Response<I>, Bytes), E>> + Send + 'static,
    {
        let service = Arc::clone(service);
        let handler = Box::new(move |caller: Arc<Caller>, message: Vec<u8>, payload| {
            let service = Arc::clone(&service);
            async move {
                check_message_size(&caller, &message)?;
                let request: I::Request = deserialize(&message)?;
                drop(message);
                caller.confirm_access(request.get_required_access()).await?;
                let request = I::new(caller, request);
                let (response, payload) = handler(service, request, payload).await.map_err(Into::into)?;
                Ok((ResponseMessage::new(response), payload))
            }
            .boxed()
        });
        let route = Route {
            method: I::Request::LABEL,
            is_read_only: I::Request::IS_READ_ONLY,
            channel: I::Request::CHANNEL,
            handler,
        };
        if let Some(previous) = self.routes.insert(compute_method_id(I::Request::METHOD), route) {
            panic!("methods {:?} and {:?} have the same id; rename one", previous.method, I::Request::METHOD);
        }
    }

    /// Sets the receiver of [`crate::ConnectionPool::send_consensus_message`]. `handler` gets the sender and the
    /// message, in the order of sending, and must not block.
    pub fn set_consensus_handler(&mut self, handler: impl Fn(NodeId, Bytes) + Send + Sync + 'static) {
        self.consensus_handler = Some(Box::new(handler));
    }

    pub fn set_call_observer(&mut self, observer: CallObserver) {
        self.call_observer = Some(observer);
    }

    /// Sets the server of connections that begin like HTTP. They have TLS where it is required, but no token.
    pub fn set_http_handler<F>(&mut self, handler: impl Fn(Stream) -> F + Send + Sync + 'static)
    where
        F: Future<Output = std::io::Result<()>> + Send + 'static,
    {
        self.http_handler = Some(Box::new(move |stream| handler(stream).boxed()));
    }

    /// Limits the total size of clients' running requests. A connection is not read while its next one does not fit.
    pub fn set_request_budget(&mut self, capacity_bytes: u64) {
        self.request_budget = Some(RequestBudget::new(capacity_bytes));
    }

    /// Lets `count` connections of [`Channel::SingleScan`] have a thread each. By default none has.
    pub fn set_connection_thread_count(&mut self, count: usize) {
        self.connection_thread_permits = Some(Arc::new(Semaphore::new(count)));
    }

    pub(crate) fn find_route(&self, method_id: u32) -> Option<&Route> {
        self.routes.get(&method_id)
    }
}

fn check_message_size(caller: &Caller, message: &[u8]) -> Result<(), Error> {
    if caller.node.is_none() && message.len() > MAX_CLIENT_MESSAGE_BYTES {
        return Err(Error::invalid_input(format!(
            "the request has {} bytes; the limit is {MAX_CLIENT_MESSAGE_BYTES}",
            message.len()
        )));
    }
    Ok(())
}
