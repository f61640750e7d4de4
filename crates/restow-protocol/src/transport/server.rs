//! The serving side of a connection.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use restow_scheduler::{is_continuing_job, start_continuable};
use restow_types::{Error, serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::activity::ActivityFlag;
use super::connection_thread::{read_thread_request, serve_on_thread};
use super::delegation::authenticate_request;
use super::forwarding::resolve_forwarding;
use super::frame::{Frame, FrameKind, FrameReader};
use super::handshake::{Protocol, Stream};
use super::handshake_queue::{HandshakeQueue, HandshakeTurn};
use super::outbox::{Delivery, Outbox};
use super::request_body::read_request_body;
use super::response::{LargeMessage, Part, ResponseMessage};
use super::socket_limits::{MAX_CONNECTIONS, limit_unsent_bytes};
use super::{
    IDLE_TIMEOUT, MAX_CALLS_IN_FLIGHT, STALL_TIMEOUT, ServerIdentity, create_heartbeat_timer, handshake,
};
use crate::router::Route;
use crate::{Authenticator, Caller, Channel, HandlerError, Router};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ABANDONMENT_TIMEOUT: Duration = IDLE_TIMEOUT.saturating_mul(10);
/// With a heartbeat in every tick, a node with a long queue sent several for each page; see journal/scaling.md.
const TICKS_PER_HEARTBEAT: u32 = 2;
/// The connection is not read while its running requests are this large. A larger request runs alone.
const MAX_RUNNING_REQUEST_BYTES: usize = 128 << 20;
/// A read-only response that does not fit the outbox for this long is replaced by `Overloaded`.
pub(super) const RESPONSE_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// The parts of a large response leave most of the outbox to the connection's other responses.
const MAX_QUEUED_PARTS: usize = 4;

/// Serves `listener` forever. Dropping the future closes every connection.
pub async fn serve(listener: TcpListener, identity: ServerIdentity, router: Router) {
    let identity = Arc::new(identity);
    let router = Arc::new(router);
    let mut queue = HandshakeQueue::new(listener);
    let mut connections = JoinSet::new();
    loop {
        let (socket, address, turn) = queue.accept_connection().await;
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTIONS {
            tracing::warn!("rejected {address}: the node has {MAX_CONNECTIONS} connections");
            continue;
        }
        let connection = serve_connection(socket, turn, Arc::clone(&identity), Arc::clone(&router));
        connections.spawn(connection.map(move |result| tracing::debug!("{address} closed: {result:?}")));
    }
}

async fn serve_connection(
    mut socket: TcpStream,
    turn: HandshakeTurn,
    identity: Arc<ServerIdentity>,
    router: Arc<Router>,
) -> io::Result<()> {
    limit_unsent_bytes(&socket)?;
    if timeout(HANDSHAKE_TIMEOUT, read_thread_request(&mut socket)).await?? {
        let thread_permits = router.connection_thread_permits.clone();
        return Box::pin(serve_on_thread(socket, thread_permits, |socket| {
            serve_socket(socket, turn, identity, router)
        }))
        .await;
    }
    serve_socket(socket, turn, identity, router).await
}

async fn serve_socket(
    socket: TcpStream,
    turn: HandshakeTurn,
    identity: Arc<ServerIdentity>,
    router: Arc<Router>,
) -> io::Result<()> {
    let (stream, protocol) = timeout(HANDSHAKE_TIMEOUT, handshake::accept(socket, &identity)).await??;
    drop(turn);
    let resolved = resolve_forwarding(stream, protocol, &identity, &router, ABANDONMENT_TIMEOUT).await?;
    let Some((stream, protocol)) = resolved else { return Ok(()) };
    serve_stream(stream, protocol, &identity, router).await
}

pub(super) async fn serve_stream(
    stream: Stream,
    protocol: Protocol,
    identity: &ServerIdentity,
    router: Arc<Router>,
) -> io::Result<()> {
    let Protocol::Restow(caller) = protocol else {
        let serve_http = router.http_handler.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        return serve_http(stream).await;
    };
    let _connection =
        caller.node.is_none().then(|| identity.client_connections.add_connection()).transpose()?;
    let read_half = stream.reader;
    let write_half = stream.writer;
    let session = Arc::new(Session {
        router,
        caller: Arc::new(caller),
        authenticator: Arc::clone(&identity.authenticator),
        outbox: Outbox::new(),
        running_calls: Mutex::default(),
        needs_heartbeat: ActivityFlag::default(),
        has_responded: AtomicBool::new(false),
        is_waiting_for_memory: AtomicBool::new(false),
        has_buffered_frames: AtomicBool::new(false),
        request_bytes: Arc::new(Semaphore::new(MAX_RUNNING_REQUEST_BYTES)),
        part_slots: Arc::new(Semaphore::new(MAX_QUEUED_PARTS)).into(),
    });
    let _close_guard = CloseGuard(&session);
    let mut heartbeats = pin!(session.send_heartbeats());
    let mut requests = pin!(session.read_requests(FrameReader::new(read_half, &session.needs_heartbeat)));
    // A task that wakes itself also wakes an idle thread. So the reader does not wake the heartbeats, which are polled
    // after it instead. They are polled before it too, since it can use up the task's budget.
    let serve_requests = poll_fn(|context| {
        let mut poll_heartbeats = |context: &mut Context| {
            heartbeats.as_mut().poll(context).map(|()| Err(io::Error::other("the caller is idle")))
        };
        if let result @ Poll::Ready(_) = poll_heartbeats(context) {
            return result;
        }
        match requests.as_mut().poll(context) {
            Poll::Pending => poll_heartbeats(context),
            result => result,
        }
    });
    tokio::select! {
        biased;
        // It comes first, so that a caller cannot postpone a revocation by keeping the connection busy.
        () = identity.authenticator.wait_for_revocation(&session.caller) => Err(io::Error::other("the token was revoked")),
        result = session.outbox.write_frames(write_half, STALL_TIMEOUT) => result,
        result = serve_requests => result,
    }
}

struct Session {
    router: Arc<Router>,
    caller: Arc<Caller>,
    authenticator: Arc<Authenticator>,
    outbox: Outbox,
    /// By call id. Only read-only calls have a handle.
    running_calls: Mutex<HashMap<u64, Option<AbortHandle>>>,
    request_bytes: Arc<Semaphore>,
    /// Locked while a large response is sent.
    part_slots: tokio::sync::Mutex<Arc<Semaphore>>,
    /// Whether bytes have arrived since the last response or heartbeat was queued.
    needs_heartbeat: ActivityFlag,
    /// Whether a response was queued since the last tick.
    has_responded: AtomicBool,
    is_waiting_for_memory: AtomicBool,
    /// Whether more frames have arrived behind the latest one.
    has_buffered_frames: AtomicBool,
}

/// A request's share of its connection's budget, and of the node's.
type RequestPermits = (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>);

impl Session {
    async fn read_requests(self: &Arc<Self>, mut reader: FrameReader<'_>) -> io::Result<()> {
        loop {
            // A caller that does not read its responses starts no more work.
            self.outbox.wait_for_capacity().await;
            let header = reader.read_header().await?;
            let permit_count = header.get_body_length().min(MAX_RUNNING_REQUEST_BYTES) as u32;
            let permit = Arc::clone(&self.request_bytes).acquire_many_owned(permit_count).await;
            let connection_permit = permit.map_err(io::Error::other)?;
            let (frame, node_permit) = match (&self.router.request_budget, self.caller.node) {
                (Some(budget), None) => {
                    read_request_body(&mut reader, header, budget, &self.is_waiting_for_memory).await?
                }
                _ => (reader.read_body(header).await?, None),
            };
            let permit = (connection_permit, node_permit);
            self.has_buffered_frames.store(reader.has_buffered_bytes(), Ordering::Relaxed);
            match (frame.kind, self.caller.node, &self.router.consensus_handler) {
                (FrameKind::Request | FrameKind::DelegatedRequest, ..) => {
                    let call_id = frame.call_id;
                    if let Err(error) = self.start_call(frame, permit) {
                        self.send_frame(create_failure_frame(call_id, error)).await;
                    }
                }
                (FrameKind::Cancel, ..) => {
                    let mut running_calls = self.running_calls.lock();
                    if let Some(Some(handle)) = running_calls.get(&frame.call_id) {
                        handle.abort();
                        running_calls.remove(&frame.call_id);
                    }
                }
                (FrameKind::Consensus, Some(sender), Some(handler)) => handler(sender, frame.payload),
                (kind, ..) => {
                    return Err(io::Error::other(format!("the caller sent a frame of kind {kind:?}")));
                }
            }
        }
    }

    fn start_call(self: &Arc<Self>, mut request: Frame, permit: RequestPermits) -> Result<(), Error> {
        let caller = authenticate_request(&mut request, &self.caller, &self.authenticator)?;
        let Frame { call_id, method_id, message, payload, .. } = request;
        let &Route { method, is_read_only, channel, ref handler } =
            self.router.find_route(method_id).ok_or_else(|| {
                Error::invalid_input(format!(
                    "no method has id {method_id:#x}; use a client of the node's version"
                ))
            })?;
        let (abort_handle, abort_registration) = AbortHandle::new_pair();
        {
            let mut running_calls = self.running_calls.lock();
            if running_calls.len() >= MAX_CALLS_IN_FLIGHT {
                return Err(Error::overloaded(format!(
                    "the connection has {MAX_CALLS_IN_FLIGHT} calls in flight; retry later"
                )));
            }
            if running_calls.contains_key(&call_id) {
                return Err(Error::invalid_input(format!("call id {call_id} is in use")));
            }
            running_calls.insert(call_id, is_read_only.then_some(abort_handle));
        }

        let handler = AssertUnwindSafe(handler(caller, message, payload)).catch_unwind();
        let session = Arc::clone(self);
        let call = async move {
            let start_time = Instant::now();
            let result = handler.await.unwrap_or_else(|_| {
                Err(Error::internal(format!("the handler of {method} panicked; see the node's log")).into())
            });
            drop(permit);
            if let Some(observe_call) = session.router.call_observer {
                observe_call(method, start_time.elapsed(), result.as_ref().err());
            }
            let result = match result {
                Ok((ResponseMessage::Whole(message), payload)) => Ok((message, payload)),
                Ok((ResponseMessage::Large(message), payload)) => {
                    Box::pin(session.send_parts(call_id, message)).await.map(|last_part| (last_part, payload))
                }
                Err(error) => Err(error),
            };
            let response = result.and_then(|(message, payload)| {
                let frame = Frame { message, payload, ..Frame::new(FrameKind::Response, call_id) };
                frame.check_limits()?;
                Ok(frame)
            });
            let mut response = response.unwrap_or_else(|error| create_failure_frame(call_id, error));
            response.set_node_time(start_time.elapsed());
            session.finish_call(response, is_read_only, channel).await;
        };
        let mut call = Abortable::new(call, abort_registration).map(drop).boxed();
        // A lone small read that never waits ends here, since a new task would wake an idle worker.
        let is_single_read =
            is_read_only && channel == Channel::Small && !self.has_buffered_frames.load(Ordering::Relaxed);
        if channel == Channel::Scan {
            start_continuable(call);
        } else if !is_single_read || (&mut call).now_or_never().is_none() {
            tokio::spawn(call);
        }
        Ok(())
    }

    /// Returns the last part, unsent.
    async fn send_parts(&self, call_id: u64, message: LargeMessage) -> Result<Vec<u8>, HandlerError> {
        let slots = self.part_slots.lock().await;
        let mut parts = message.start_encoding()?;
        loop {
            let bytes =
                match parts.recv().await.ok_or_else(|| Error::internal("cannot encode the response"))? {
                    Part::Next(bytes) => bytes,
                    Part::Last(bytes) => return Ok(bytes),
                };
            let _slot = Arc::clone(&slots).acquire_owned().await.map_err(Error::internal)?;
            let payload = Bytes::from_owner(QueuedPart { bytes, _slot });
            self.send_frame(Frame { payload, ..Frame::new(FrameKind::ResponsePart, call_id) }).await;
        }
    }

    /// The call stays in `running_calls` until its response fits, which bounds the waiting responses.
    async fn finish_call(&self, mut response: Frame, is_read_only: bool, channel: Channel) {
        let call_id = response.call_id;
        let mut permit = None;
        if is_read_only {
            match timeout(RESPONSE_QUEUE_TIMEOUT, self.outbox.reserve(&response)).await {
                Ok(reserved) => permit = reserved,
                Err(_) => {
                    let error = Error::overloaded("the connection's response queue is full; retry later");
                    response = create_failure_frame(call_id, error);
                }
            }
        }
        if permit.is_none() {
            permit = self.outbox.reserve(&response).await;
        }
        let is_only_call = {
            let mut running_calls = self.running_calls.lock();
            running_calls.remove(&call_id);
            running_calls.is_empty() && !self.has_buffered_frames.load(Ordering::Relaxed)
        };
        if let Some(permit) = permit {
            self.needs_heartbeat.take();
            self.has_responded.store(true, Ordering::Relaxed);
            // The payload is still in the cache of the core that made it.
            let delivery =
                if is_continuing_job() || (channel == Channel::Scan && !response.payload.is_empty()) {
                    Delivery::Immediate
                } else {
                    Delivery::choose(is_only_call, &response)
                };
            self.outbox.push(&response, permit, delivery);
        }
    }

    async fn send_frame(&self, frame: Frame) {
        if let Some(permit) = self.outbox.reserve(&frame).await {
            self.outbox.push(&frame, permit, Delivery::Batched);
        }
    }

    fn has_unanswered_request(&self) -> bool {
        self.is_waiting_for_memory.load(Ordering::Relaxed) || !self.running_calls.lock().is_empty()
    }

    /// Returns false once the connection has been idle for one to two times `ABANDONMENT_TIMEOUT`. A request that is
    /// answered in the poll that reads it does not end the wait, and so starts no timer.
    async fn wait_for_unanswered_bytes(&self) -> bool {
        // Only the reader makes this true, and the task polls it after the reader.
        let is_unanswered = || self.needs_heartbeat.is_set() || self.has_unanswered_request();
        loop {
            tokio::select! {
                biased;
                () = poll_fn(|_| if is_unanswered() { Poll::Ready(()) } else { Poll::Pending }) => return true,
                () = sleep(ABANDONMENT_TIMEOUT) => {}
            }
            if self.needs_heartbeat.wait_for_activity().now_or_never().is_none() {
                return false;
            }
        }
    }

    /// Returns once the connection is abandoned.
    async fn send_heartbeats(&self) {
        while self.wait_for_unanswered_bytes().await {
            self.has_responded.store(false, Ordering::Relaxed);
            let mut timer = create_heartbeat_timer();
            let mut ticks_since_send = 0;
            let mut is_heartbeat_due = false;
            loop {
                timer.tick().await;
                ticks_since_send += 1;
                if self.has_responded.swap(false, Ordering::Relaxed) {
                    ticks_since_send = 0;
                    is_heartbeat_due = false;
                }
                is_heartbeat_due |= self.needs_heartbeat.take() || self.has_unanswered_request();
                if !is_heartbeat_due {
                    break;
                } else if ticks_since_send >= TICKS_PER_HEARTBEAT {
                    self.outbox.try_push(&Frame::new(FrameKind::Heartbeat, 0), Delivery::Batched);
                    ticks_since_send = 0;
                    is_heartbeat_due = false;
                }
            }
        }
    }
}

/// Frees its slot once the outbox has written or discarded it.
struct QueuedPart {
    bytes: Vec<u8>,
    _slot: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for QueuedPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn create_failure_frame(call_id: u64, error: impl Into<HandlerError>) -> Frame {
    Frame { message: serialize(&error.into()), ..Frame::new(FrameKind::Failure, call_id) }
}

/// Aborts the read-only calls of a closed connection.
struct CloseGuard<'a>(&'a Session);

impl Drop for CloseGuard<'_> {
    fn drop(&mut self) {
        self.0.outbox.close();
        self.0.running_calls.lock().values().flatten().for_each(AbortHandle::abort);
    }
}
