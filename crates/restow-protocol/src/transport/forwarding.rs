//! A connection that passes through a third node, because the direct link is cut.
//!
//! The caller opens an ordinary connection to the forwarder and names the target. The forwarder opens an ordinary
//! connection to the target, and from then on only copies bytes. Caller and target then run the handshake again,
//! end to end, so the target checks the caller's own token. Each hop has TLS where a direct connection would.

use std::io;

use restow_types::{Error, ErrorKind, NodeId, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::connection_thread::THREAD_REQUEST;
use super::handshake::{self, Protocol, Stream};
use super::server::HANDSHAKE_TIMEOUT;
use super::{Credentials, ServerIdentity};
use crate::Router;
use crate::peers::Peer;

/// These take the position of the first frame's kind. The target's id follows the first, and a handshake the second.
const FORWARD: u8 = 0xf0;
const FORWARDED: u8 = 0xf1;

/// Connects to `target`, directly or through `forwarder`.
pub(crate) async fn open_stream(
    target: &Peer,
    forwarder: Option<&Peer>,
    credentials: &Credentials,
    requests_thread: bool,
) -> Result<Stream> {
    loop {
        let token = credentials.tokens.get_token();
        match try_open_stream(target, forwarder, credentials, requests_thread).await {
            Err(error)
                if error.kind == ErrorKind::PermissionDenied && credentials.tokens.replace_token(&token) => {}
            result => return result,
        }
    }
}

async fn try_open_stream(
    target: &Peer,
    forwarder: Option<&Peer>,
    credentials: &Credentials,
    requests_thread: bool,
) -> Result<Stream> {
    let addresses = forwarder.unwrap_or(target).resolve_address().await?;
    let first_hop = &forwarder.unwrap_or(target).entry;
    let target = &target.entry;
    let prefix = if requests_thread && forwarder.is_none() { &[THREAD_REQUEST][..] } else { &[] };
    let mut stream = handshake::connect(&addresses, first_hop.id, credentials, prefix).await?;
    if forwarder.is_some() {
        let request = [&[FORWARD][..], &target.id.0.to_le_bytes()].concat();
        stream.writer.write_all(&request).await.map_err(Error::unavailable)?;
        let result = handshake::authenticate_server(&mut stream, target.id, credentials).await;
        result.map_err(|error| Error::unavailable(format!("through node {}: {error}", first_hop.name)))??;
    }
    Ok(stream)
}

/// Waits for the first byte after the handshake. Returns the stream to serve and its caller, or `None` after
/// forwarding the connection until it has closed.
pub(super) async fn resolve_forwarding(
    mut stream: Stream,
    protocol: Protocol,
    identity: &ServerIdentity,
    router: &Router,
    idle_timeout: std::time::Duration,
) -> io::Result<Option<(Stream, Protocol)>> {
    let Protocol::Restow(caller) = &protocol else { return Ok(Some((stream, protocol))) };
    let first_byte = tokio::select! {
        biased;
        () = identity.authenticator.wait_for_revocation(caller) => return Ok(None),
        result = timeout(idle_timeout, stream.reader.read_u8()) => result??,
    };
    match (first_byte, &router.forwarding_pool) {
        (FORWARD, Some(pool)) => {
            let connect = async {
                let target = NodeId(stream.reader.read_u32_le().await?);
                let peer = pool.peers.find_peer(target).ok_or(io::ErrorKind::NotFound)?;
                let outgoing = open_stream(&peer, None, &pool.peers.credentials, false).await;
                let mut outgoing = outgoing.map_err(io::Error::other)?;
                outgoing.writer.write_u8(FORWARDED).await?;
                io::Result::Ok(outgoing)
            };
            let mut outgoing = timeout(HANDSHAKE_TIMEOUT, connect).await??;
            tokio::select! {
                biased;
                () = identity.authenticator.wait_for_revocation(caller) => Ok(None),
                result = tokio::io::copy(&mut stream.reader, &mut outgoing.writer) => result.map(|_| None),
                result = tokio::io::copy(&mut outgoing.reader, &mut stream.writer) => result.map(|_| None),
            }
        }
        (FORWARDED, Some(pool)) if caller.node.is_some() => {
            let (stream, protocol) =
                timeout(HANDSHAKE_TIMEOUT, handshake::identify_peer(stream, identity)).await??;
            let Protocol::Restow(caller) = &protocol else { return Err(io::ErrorKind::Unsupported.into()) };
            // The link is probably cut in this direction too.
            if let Some(peer) = caller.node.and_then(|node| pool.peers.find_needed_peer(node)) {
                pool.peers.probe_node(peer.entry.id);
            }
            Ok(Some((stream, protocol)))
        }
        _ => {
            stream.reader = Box::new(AsyncReadExt::chain(io::Cursor::new([first_byte]), stream.reader));
            Ok(Some((stream, protocol)))
        }
    }
}
