//! Lets the tokens of a gateway share connections.
//!
//! A connection has the rights of the token of its handshake. A delegated request proves another token instead, so the
//! node checks its rights and its revocation, and queues it, as that token's. The proof is the client key, which a
//! node also learns in a handshake, and is sent only to a node that has authenticated itself.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use futures::FutureExt;
use parking_lot::Mutex;
use restow_types::{Error, Result, TokenId, serialize};

use super::frame::{Frame, FrameKind};
use crate::messages::token::DescribeCaller;
use crate::security::{TokenRejection, is_client_key_valid};
use crate::{Authenticator, Caller, Channel, Request, Token};

const PROOF_BYTES: usize = 8 + 32;

tokio::task_local! {
    static CURRENT_DELEGATE: Delegate;
}

/// The token for which scans are sent.
#[derive(Clone, Copy)]
pub struct Delegate {
    id: TokenId,
    client_key: [u8; 32],
}

impl Delegate {
    pub fn new(token: &Token) -> Self {
        Self { id: token.get_id(), client_key: token.compute_client_key() }
    }

    /// Delegates the scans and the [`DescribeCaller`] requests that `function` sends on this thread. Other requests,
    /// such as version reads, can serve several tokens at once, and so remain those of the connection.
    pub fn call_function<T>(self, function: impl FnOnce() -> T) -> T {
        CURRENT_DELEGATE.sync_scope(self, function)
    }

    /// Like [`Self::call_function`], for each poll of `future`.
    pub fn poll_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT_DELEGATE.scope(self, future)
    }
}

/// Returns the kind and the message of the frame of `request`.
pub(super) fn encode_request<R: Request>(request: &R) -> (FrameKind, Vec<u8>) {
    let mut message = serialize(request);
    let is_delegable = R::METHOD == DescribeCaller::METHOD
        || matches!(request.get_channel(), Channel::Scan | Channel::SingleScan);
    let Some(delegate) = is_delegable.then(|| CURRENT_DELEGATE.try_get().ok()).flatten() else {
        return (FrameKind::Request, message);
    };
    message.put_u64_le(delegate.id.0);
    message.put_slice(&delegate.client_key);
    (FrameKind::DelegatedRequest, message)
}

/// Returns who has sent `frame` on the connection of `peer`, and removes the proof from its message.
pub(super) fn authenticate_request(
    frame: &mut Frame,
    peer: &Arc<Caller>,
    authenticator: &Authenticator,
) -> Result<Arc<Caller>> {
    if frame.kind != FrameKind::DelegatedRequest {
        return Ok(Arc::clone(peer));
    }
    let proof_offset = frame.message.len().checked_sub(PROOF_BYTES);
    let proof_offset =
        proof_offset.ok_or_else(|| Error::invalid_input("the delegated request has no token"))?;
    let mut proof = &frame.message[proof_offset..];
    let id = TokenId(proof.get_u64_le());
    let client_key = std::array::from_fn(|index| proof[index]);
    frame.message.truncate(proof_offset);
    // The first poll makes the node read a token that it does not know yet, so the caller's retry finds it.
    let (mut caller, verifier) =
        authenticator.find_client(id).now_or_never().ok_or(TokenRejection::NotYetKnown)??;
    if !is_client_key_valid(&client_key, &verifier) {
        return Err(TokenRejection::Invalid.into());
    }
    caller.connection_id = peer.connection_id;
    Ok(Arc::new(caller))
}

/// Tokens with equal rights, of which the first is used for handshakes. It is never empty.
#[derive(Clone)]
pub(super) struct HandshakeTokens(Arc<Mutex<VecDeque<Token>>>);

impl HandshakeTokens {
    pub fn new(token: Token) -> Self {
        Self(Arc::new(Mutex::new([token].into())))
    }

    pub fn get_token(&self) -> Token {
        self.0.lock()[0].clone()
    }

    pub fn add_token(&self, token: Token) {
        let mut tokens = self.0.lock();
        if tokens.iter().all(|known| known.0 != token.0) {
            tokens.push_back(token);
        }
    }

    /// Returns whether another token has replaced `rejected`.
    pub fn replace_token(&self, rejected: &Token) -> bool {
        let mut tokens = self.0.lock();
        if tokens.len() > 1 && tokens[0].0 == rejected.0 {
            tokens.pop_front();
        }
        tokens[0].0 != rejected.0
    }
}
