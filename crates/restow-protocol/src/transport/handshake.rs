//! Challenge-response authentication of a new connection. The token itself is never sent.
//!
//! The server sends [`MAGIC`] and a nonce. The caller sends its node id (0 for a client), the id of the node
//! that it expects, and a keyed hash of the nonce and both ids. The server answers with one status byte. All
//! sizes are fixed, so an unauthenticated peer causes no allocation.

use std::io;

use bytes::{Buf, BufMut};
use restow_types::{Error, NodeId, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::Token;

/// The last byte is the protocol version.
const MAGIC: [u8; 8] = *b"RESTOW\x00\x01";
const NONCE_BYTES: usize = 16;
const ID_PAIR_BYTES: usize = 8;

const ACCEPTED: u8 = 0;
const WRONG_TOKEN: u8 = 1;
const WRONG_NODE: u8 = 2;

/// How a caller authenticates.
#[derive(Clone, Debug)]
pub enum Credentials {
    Client { token: Token },
    Node { id: NodeId, node_token: Token },
}

/// What a server checks callers against. Clients never get `node_token`, so they cannot take part in
/// consensus or publish versions.
#[derive(Clone, Debug)]
pub struct ServerIdentity {
    pub id: NodeId,
    pub token: Token,
    pub node_token: Token,
}

fn compute_proof(token: &Token, nonce: &[u8], id_pair: &[u8]) -> blake3::Hash {
    let key = blake3::derive_key("restow connection handshake 1", token.0.as_bytes());
    blake3::Hasher::new_keyed(&key).update(nonce).update(id_pair).finalize()
}

/// Connects to node `target` at `address` and authenticates.
pub async fn connect(address: &str, target: NodeId, credentials: &Credentials) -> Result<TcpStream> {
    let (caller, token) = match credentials {
        Credentials::Client { token } => (0, token),
        Credentials::Node { id, node_token } => (id.0, node_token),
    };
    let exchange = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut challenge = [0; MAGIC.len() + NONCE_BYTES];
        stream.read_exact(&mut challenge).await?;
        let nonce = challenge
            .strip_prefix(&MAGIC)
            .ok_or_else(|| io::Error::other("the peer does not speak this version of the Restow protocol"))?;
        let mut response = Vec::new();
        response.put_u32_le(caller);
        response.put_u32_le(target.0);
        let proof = compute_proof(token, nonce, &response);
        response.put_slice(proof.as_bytes());
        stream.write_all(&response).await?;
        io::Result::Ok((stream.read_u8().await?, stream))
    };
    match exchange.await.map_err(Error::unavailable)? {
        (ACCEPTED, stream) => Ok(stream),
        (WRONG_TOKEN, _) => {
            Err(Error::permission_denied("the token is wrong; use this cluster's cluster.json"))
        }
        _ => Err(Error::unavailable(format!("the node at this address does not have id {target}"))),
    }
}

/// Authenticates an accepted connection. Returns the caller's id if it is a node.
pub async fn authenticate_caller(
    stream: &mut TcpStream,
    identity: &ServerIdentity,
) -> io::Result<Option<NodeId>> {
    stream.set_nodelay(true)?;
    let nonce: [u8; NONCE_BYTES] = rand::random();
    stream.write_all(&[&MAGIC[..], &nonce].concat()).await?;
    let mut response = [0; ID_PAIR_BYTES + blake3::OUT_LEN];
    stream.read_exact(&mut response).await?;
    let (id_pair, proof) = response.split_at(ID_PAIR_BYTES);
    let mut ids = id_pair;
    let caller = Some(NodeId(ids.get_u32_le())).filter(|id| id.0 != 0);
    let token = if caller.is_some() { &identity.node_token } else { &identity.token };
    // `blake3::Hash` compares in constant time.
    let (status, result) = if compute_proof(token, &nonce, id_pair) != *proof {
        (WRONG_TOKEN, Err(io::Error::other("the caller's token is wrong")))
    } else if NodeId(ids.get_u32_le()) != identity.id {
        (WRONG_NODE, Err(io::Error::other("the caller expects another node at this address")))
    } else {
        (ACCEPTED, Ok(caller))
    };
    stream.write_u8(status).await?;
    result
}
