//! The calling side of a connection.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use restow_types::{Error, ErrorKind, deserialize};
use tokio::sync::{Semaphore, SetOnce, oneshot};
use tokio::time::Instant;

use super::activity::ActivityFlag;
use super::delegation::encode_request;
use super::frame::{Frame, FrameKind, FrameReader};
use super::handshake::Stream;
use super::outbox::{Delivery, Outbox};
use super::{HEARTBEAT_INTERVAL, IDLE_TIMEOUT, MAX_CALLS_IN_FLIGHT, create_heartbeat_timer};
use crate::messages::compute_method_id;
use crate::{CallError, Congestion, HandlerError, Request};

/// A node that owes a handshake, a response or a heartbeat and sends nothing for this long is disconnected.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// A live node sends a heartbeat within less than this.
const SUSPICION_DELAY: Duration = Duration::from_millis(750);
/// A live node stops reading while its memory for requests is full.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Connection {
    outbox: Outbox,
    /// The callers that wait for a response, by call id. `None` after the connection has failed.
    waiters: Mutex<Option<HashMap<u64, Waiter>>>,
    next_call_id: AtomicU64,
    response_count: AtomicU64,
    call_slots: Semaphore,
    /// Whether a frame was queued since the last tick in which the node sent something.
    expects_heartbeat: AtomicBool,
    /// Whether a frame was queued since the last tick.
    has_sent: ActivityFlag,
    /// Whether the handshake succeeded.
    is_established: SetOnce<bool>,
    failure: SetOnce<(Error, Instant)>,
    /// Learns the transit delay of each response.
    congestion: Option<Arc<Congestion>>,
}

struct Waiter {
    sender: oneshot::Sender<(Vec<Bytes>, Frame)>,
    /// The parts of the response's message that have arrived.
    parts: Vec<Bytes>,
    send_time: std::time::Instant,
}

impl Connection {
    /// Creates a connection that queues frames until [`Self::run`] has established it.
    pub fn new(congestion: Option<Arc<Congestion>>) -> Self {
        Self {
            outbox: Outbox::new(),
            waiters: Mutex::new(Some(HashMap::new())),
            next_call_id: AtomicU64::new(0),
            response_count: AtomicU64::new(0),
            call_slots: Semaphore::new(MAX_CALLS_IN_FLIGHT),
            expects_heartbeat: AtomicBool::new(false),
            has_sent: ActivityFlag::default(),
            is_established: SetOnce::new(),
            failure: SetOnce::new(),
            congestion,
        }
    }

    /// Connects, and transfers frames until the connection fails. Returns the cause for [`Self::close`].
    ///
    /// It calls `on_suspicion` when a heartbeat is overdue, well before the connection times out.
    /// After each `IDLE_TIMEOUT` without use it calls `try_retire`, and returns `None` if that succeeds.
    pub async fn run(
        &self,
        connect: impl Future<Output = Result<Stream, Error>>,
        on_suspicion: impl Fn(),
        try_retire: impl Fn() -> bool,
        get_timeout_factor: impl Fn() -> u32,
    ) -> Option<Error> {
        let has_received = ActivityFlag::default();
        let transfer = async {
            let Stream { reader: read_half, writer: write_half } = connect.await?;
            has_received.set();
            let _ = self.is_established.set(true);
            tokio::select! {
                biased;
                result = self.outbox.write_frames(write_half, WRITE_STALL_TIMEOUT) => result,
                result = self.read_responses(FrameReader::new(read_half, &has_received)) => result,
            }
            .map_err(Error::unavailable)
        };
        tokio::select! {
            biased;
            Err(error) = transfer => Some(error),
            error = self.monitor_node(&has_received, on_suspicion, try_retire, get_timeout_factor) => error,
        }
    }

    /// Fails every current and future call with `cause`.
    pub fn close(&self, cause: Error) {
        let _ = self.failure.set((cause, Instant::now()));
        let _ = self.is_established.set(false);
        self.outbox.close();
        self.waiters.lock().take();
    }

    pub fn get_response_count(&self) -> u64 {
        self.response_count.load(Ordering::Relaxed)
    }

    pub fn get_failure_time(&self) -> Option<Instant> {
        self.failure.get().map(|(_, time)| *time)
    }

    pub async fn wait_until_established(&self) -> Result<(), CallError> {
        if *self.is_established.wait().await && !self.failure.initialized() {
            return Ok(());
        }
        Err(self.create_unreachable_error())
    }

    fn get_failure(&self) -> Error {
        self.failure
            .get()
            .map_or_else(|| Error::unavailable("the connection is closed"), |(cause, _)| cause.clone())
    }

    fn create_unreachable_error(&self) -> CallError {
        match self.get_failure() {
            error if error.kind == ErrorKind::Unavailable => CallError::Unreachable(error),
            error => CallError::Failed(error),
        }
    }

    pub async fn call<R: Request>(
        &self,
        request: &R,
        payload: Bytes,
    ) -> Result<(R::Response, Bytes), CallError> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let method_id = const { compute_method_id(R::METHOD) };
        let (kind, message) = encode_request(request);
        let frame = Frame { kind, call_id, method_id, message, payload };
        frame.check_limits().map_err(CallError::Failed)?;

        let _call_slot = self.call_slots.acquire().await;
        let permit = self.outbox.reserve(&frame).await.ok_or_else(|| self.create_unreachable_error())?;
        let (sender, receiver) = oneshot::channel();
        let delivery = {
            let mut waiters = self.waiters.lock();
            let waiters = waiters.as_mut().ok_or_else(|| self.create_unreachable_error())?;
            waiters
                .insert(call_id, Waiter { sender, parts: Vec::new(), send_time: std::time::Instant::now() });
            Delivery::choose(waiters.len() == 1, &frame)
        };
        let cancel_guard = CancelGuard { connection: self, call_id };
        self.outbox.push(&frame, permit, delivery);
        self.has_sent.set();
        drop(frame);

        let (parts, mut response) = receiver.await.map_err(|_| {
            let kind = if R::IS_READ_ONLY { ErrorKind::Unavailable } else { ErrorKind::OutcomeUnknown };
            CallError::ConnectionLost(self.get_failure().with_kind(kind))
        })?;
        std::mem::forget(cancel_guard);
        let report_undecodable = |error: Error| CallError::Failed(error.with_kind(ErrorKind::Internal));
        if response.kind == FrameKind::Failure {
            return Err(deserialize::<HandlerError>(&response.message).map_err(report_undecodable)?.into());
        }
        if !parts.is_empty() {
            let mut message =
                Vec::with_capacity(parts.iter().map(Bytes::len).sum::<usize>() + response.message.len());
            parts.into_iter().for_each(|part| message.extend_from_slice(&part));
            message.append(&mut response.message);
            response.message = message;
        }
        Ok((deserialize(&response.message).map_err(report_undecodable)?, response.payload))
    }

    /// Queues `message` if the queue has capacity, and returns whether it did.
    pub fn send_consensus_message(&self, message: Bytes, delivery: Delivery) -> bool {
        let frame = Frame { payload: message, ..Frame::new(FrameKind::Consensus, 0) };
        self.expect_heartbeat();
        frame.check_limits().is_ok() && self.outbox.try_push(&frame, delivery)
    }

    fn remove_waiter(&self, call_id: u64) -> Option<Waiter> {
        self.waiters.lock().as_mut()?.remove(&call_id)
    }

    async fn read_responses(&self, mut reader: FrameReader<'_>) -> io::Result<()> {
        loop {
            let header = reader.read_header().await?;
            let frame = reader.read_body(header).await?;
            match frame.kind {
                FrameKind::Response | FrameKind::Failure => {
                    self.response_count.fetch_add(1, Ordering::Relaxed);
                    if let Some(waiter) = self.remove_waiter(frame.call_id) {
                        if let Some(congestion) = &self.congestion {
                            congestion.record_response(waiter.send_time, frame.get_node_time());
                        }
                        let _ = waiter.sender.send((waiter.parts, frame));
                    }
                }
                FrameKind::ResponsePart => {
                    self.response_count.fetch_add(1, Ordering::Relaxed);
                    if let Some(waiter) =
                        self.waiters.lock().as_mut().and_then(|it| it.get_mut(&frame.call_id))
                    {
                        waiter.parts.push(frame.payload);
                    }
                }
                FrameKind::Heartbeat => _ = self.response_count.fetch_add(1, Ordering::Relaxed),
                kind => return Err(io::Error::other(format!("a node sent a frame of kind {kind:?}"))),
            }
        }
    }

    fn expect_heartbeat(&self) {
        self.expects_heartbeat.store(true, Ordering::Relaxed);
        self.has_sent.set();
    }

    pub fn count_running_calls(&self) -> usize {
        self.waiters.lock().as_ref().map_or(0, HashMap::len)
    }

    /// Returns whether the node owes a handshake, a response or a heartbeat.
    pub fn is_waiting(&self) -> bool {
        !self.is_established.initialized()
            || self.expects_heartbeat.load(Ordering::Relaxed)
            || self.count_running_calls() > 0
    }

    /// Returns an error once the node is unresponsive, or `None` once the connection is retired.
    async fn monitor_node(
        &self,
        has_received: &ActivityFlag,
        on_suspicion: impl Fn(),
        try_retire: impl Fn() -> bool,
        get_timeout_factor: impl Fn() -> u32,
    ) -> Option<Error> {
        loop {
            let mut timer = create_heartbeat_timer();
            let mut unresponsive_time = Duration::ZERO;
            loop {
                timer.tick().await;
                self.has_sent.take();
                if has_received.take() {
                    self.expects_heartbeat.store(false, Ordering::Relaxed);
                    unresponsive_time = Duration::ZERO;
                } else {
                    unresponsive_time += HEARTBEAT_INTERVAL;
                }
                if !self.is_waiting() {
                    break;
                } else if unresponsive_time >= UNRESPONSIVE_TIMEOUT
                    && unresponsive_time >= UNRESPONSIVE_TIMEOUT * get_timeout_factor()
                {
                    return Some(Error::unavailable(format!("no response for {unresponsive_time:?}")));
                } else if unresponsive_time >= SUSPICION_DELAY {
                    on_suspicion();
                }
            }
            while tokio::time::timeout(IDLE_TIMEOUT, self.has_sent.wait_for_activity()).await.is_err() {
                if try_retire() {
                    return None;
                }
            }
        }
    }
}

/// Cancels a call whose future is dropped.
struct CancelGuard<'a> {
    connection: &'a Connection,
    call_id: u64,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        if self.connection.remove_waiter(self.call_id).is_some() {
            // Without this, a caller that hedges and cancels every call would never detect a paused node.
            self.connection.expect_heartbeat();
            self.connection.outbox.try_push(&Frame::new(FrameKind::Cancel, self.call_id), Delivery::Batched);
        }
    }
}
