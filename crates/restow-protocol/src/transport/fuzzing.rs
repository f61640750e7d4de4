//! Runs both sides of a connection on given bytes, for the `connection` fuzz target.

use std::io::Cursor;
use std::sync::Arc;

use restow_types::NodeId;

use super::handshake::{Protocol, Stream, authenticate_server, identify_peer};
use super::server::serve_stream;
use super::{Credentials, ServerIdentity};
use crate::{Caller, Router};

/// Reads `input`, and discards what is written.
fn create_stream(input: &[u8]) -> Stream {
    Stream::new(tokio::io::join(Cursor::new(input.to_vec()), tokio::io::sink()))
}

/// Returns whether a server authenticates a caller that sends `input`.
pub async fn is_caller_accepted(input: &[u8], identity: &ServerIdentity) -> bool {
    matches!(identify_peer(create_stream(input), identity).await, Ok((_, Protocol::Restow(_))))
}

/// Returns whether a caller authenticates a server that sends `input`.
pub async fn is_server_accepted(input: &[u8], credentials: &Credentials) -> bool {
    matches!(authenticate_server(&mut create_stream(input), NodeId(1), credentials).await, Ok(Ok(())))
}

/// Serves `input` as the frames of an authenticated `caller`, until it ends or is invalid.
pub async fn serve_frames(input: &[u8], caller: Caller, identity: &ServerIdentity, router: Arc<Router>) {
    let _ = serve_stream(create_stream(input), Protocol::Restow(caller), identity, router).await;
}
