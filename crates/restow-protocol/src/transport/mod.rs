//! Multiplexed unary calls over TCP.
//!
//! After the handshake, each side of a connection has one reader and one writer, which sends every queued
//! frame in one system call. While a server is receiving or executing a connection's requests, it sends a
//! heartbeat after two silent ticks. A caller can thus tell a slow handler from a paused or partitioned
//! node without a per-call timeout. An idle connection sends nothing and runs no timer until [`IDLE_TIMEOUT`].

mod activity;
mod connection;
mod connection_thread;
mod delegation;
mod forwarding;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handshake;
mod handshake_queue;
mod history_fence;
mod outbox;
mod request_body;
mod request_budget;
mod response;
mod server;
mod socket_limits;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;
use std::time::Duration;

pub(crate) use connection::Connection;
pub use connection_thread::is_connection_thread;
pub use delegation::Delegate;
pub(crate) use forwarding::open_stream;
pub use frame::{MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES};
pub use handshake::{Credentials, ServerIdentity, Stream};
pub use history_fence::HistoryFence;
pub use outbox::Delivery;
pub(crate) use request_budget::RequestBudget;
pub(crate) use response::ResponseMessage;
pub use server::serve;
use tokio::time::{Instant, Interval, MissedTickBehavior};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The ticks of all connections fall on multiples of this, so that they wake a thread together.
const TICK_ALIGNMENT: Duration = Duration::from_millis(25);

/// A caller closes a connection that it has not used for this long, so that a node's connections follow its current
/// peers and not the size of the cluster. A node waits longer, for callers that have vanished.
const IDLE_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 3 } else { 60 });

/// A node disconnects a caller that for this long reads nothing of a response, or sends nothing of a large frame
/// that it has begun. That frees the memory that the caller holds.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The limit of concurrent calls on one connection. A caller waits at it, and a server rejects past it.
const MAX_CALLS_IN_FLIGHT: usize = 4096;

/// Missed ticks are not made up, so a pause of this process does not count as unresponsiveness of its peer.
fn create_heartbeat_timer() -> Interval {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let earliest_time = Instant::now() + HEARTBEAT_INTERVAL;
    let phase = earliest_time.duration_since(*ORIGIN).as_nanos() % TICK_ALIGNMENT.as_nanos();
    let first_time = earliest_time + TICK_ALIGNMENT - Duration::from_nanos(phase as u64);
    let mut timer = tokio::time::interval_at(first_time, HEARTBEAT_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}
