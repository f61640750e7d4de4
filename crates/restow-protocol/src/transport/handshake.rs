//! Mutual authentication of a new connection, inside TLS unless both ends are on loopback.
//!
//! 1. The caller sends a hello: [`MAGIC`], its node id (0 for a client), the id of the node that it expects,
//!    its token's id and a nonce.
//! 2. The server sends a status, a nonce, and a keyed hash of all that, which shows that it holds the token's
//!    verifier.
//! 3. The caller sends its client key, masked with another keyed hash. The server unmasks it and checks its
//!    hash against the verifier.
//! 4. Two nodes compare their histories; see `history_fence`.
//!
//! This is the construction of SCRAM (RFC 5802), with the server's proof first, which is safe for random secrets.
//! The token is never sent, and a verifier does not suffice to authenticate. All sizes are fixed.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Once};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use restow_types::{Error, NodeId, Result, TokenId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::delegation::HandshakeTokens;
use super::history_fence::{HistoryFence, compare_histories};
use super::socket_limits::ClientConnections;
use crate::security::{AcceptedStream, ClientTls, ServerTls, TokenRejection, is_client_key_valid};
use crate::{AccessSnapshot, Authenticator, Caller, ClusterConfig, ClusterFile, Token};

/// Every release that changes a message has a new one. The hello's length and `OTHER_VERSION` never change.
const PROTOCOL_VERSION: u8 = 5;
/// A node of this version closes the connection of any other without a status.
const NO_MISMATCH_REPLY_VERSION: u8 = 2;
const MAGIC_BYTES: usize = 8;
const MAGIC: [u8; MAGIC_BYTES] = create_magic(PROTOCOL_VERSION);
const NONCE_BYTES: usize = 16;
// `MAGIC.len()` in an array length is a query cycle for rustc when it builds without incremental compilation.
const HELLO_BYTES: usize = MAGIC_BYTES + 4 + 4 + 8 + NONCE_BYTES;

const ACCEPTED: u8 = 0;
const INVALID_TOKEN: u8 = 1;
const UNKNOWN_TOKEN: u8 = 2;
const WRONG_NODE: u8 = 3;
const TLS_REQUIRED: u8 = 4;
/// The server's protocol version follows.
const OTHER_VERSION: u8 = 5;

const fn create_magic(version: u8) -> [u8; MAGIC_BYTES] {
    let mut magic = *b"RESTOW\0\0";
    magic[7] = version;
    magic
}

fn describe_version_mismatch(target: NodeId, version: u8) -> Error {
    Error::invalid_input(format!(
        "node {target} speaks protocol version {version}, and this program speaks version {PROTOCOL_VERSION}; run \
         the same release of Restow on every node and client"
    ))
}

pub type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

/// The two directions of a connection, with or without TLS.
pub struct Stream {
    pub reader: ReadHalf,
    pub writer: WriteHalf,
}

impl Stream {
    pub fn new(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: Box::new(reader), writer: Box::new(writer) }
    }

    /// Unlike those of [`Self::new`], these halves share no lock.
    fn from_tcp(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self { reader: Box::new(reader), writer: Box::new(writer) }
    }

    async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.writer.write_all(bytes).await?;
        self.writer.flush().await
    }

    async fn receive<const LENGTH: usize>(&mut self) -> io::Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.reader.read_exact(&mut bytes).await?;
        Ok(bytes)
    }
}

/// How a caller authenticates itself and the nodes.
#[derive(Clone)]
pub struct Credentials {
    node: Option<NodeId>,
    pub(super) tokens: HandshakeTokens,
    tls: ClientTls,
    history: Option<Arc<HistoryFence>>,
}

impl Credentials {
    pub fn for_client(cluster: &ClusterFile) -> Self {
        Self {
            node: None,
            tokens: HandshakeTokens::new(cluster.token.clone()),
            tls: ClientTls::new(&cluster.tls),
            history: None,
        }
    }

    /// Makes these credentials and their clones use `token` once their earlier tokens are revoked.
    pub fn add_token(&self, token: Token) {
        self.tokens.add_token(token);
    }

    pub(crate) fn is_node(&self, id: NodeId) -> bool {
        self.node == Some(id)
    }

    pub(crate) fn is_client(&self) -> bool {
        self.node.is_none()
    }

    /// Clients never get `node_token`, so they cannot take part in consensus or publish versions.
    pub fn for_node(config: &ClusterConfig, id: NodeId) -> Self {
        Self {
            node: Some(id),
            tokens: HandshakeTokens::new(config.node_token.clone()),
            ..Self::for_client(&config.cluster)
        }
    }

    /// Makes a node connect only to the nodes that have its history.
    pub fn with_history(self, history: &Arc<HistoryFence>) -> Self {
        Self { history: Some(Arc::clone(history)), ..self }
    }
}

/// What a server presents, and checks callers against.
pub struct ServerIdentity {
    id: NodeId,
    pub authenticator: Arc<Authenticator>,
    /// The nodes that have authenticated themselves.
    pub connected_nodes: Arc<Mutex<BTreeSet<NodeId>>>,
    pub(super) client_connections: ClientConnections,
    /// With it, the server accepts only the nodes that have its history.
    pub history: Option<Arc<HistoryFence>>,
    tls: ServerTls,
}

impl ServerIdentity {
    /// Creates the identity of node `id` of `config`, which knows the tokens in `snapshot`.
    pub fn new(config: &ClusterConfig, id: NodeId, snapshot: AccessSnapshot) -> Result<Self> {
        let entry = config.cluster.nodes.iter().find(|entry| entry.id == id);
        let host = entry.and_then(|entry| entry.split_address().ok()).map(|(host, _)| host);
        Ok(Self {
            id,
            authenticator: Arc::new(Authenticator::new(&config.cluster.token, &config.node_token, snapshot)),
            connected_nodes: Arc::default(),
            client_connections: ClientConnections::default(),
            history: None,
            tls: ServerTls::new(&config.ca_key, id, host.as_slice(), config.cluster.tls.tls_on_loopback)?,
        })
    }
}

fn hash_transcript(key: &[u8; 32], hello: &[u8], server_nonce: &[u8; NONCE_BYTES]) -> blake3::Hash {
    blake3::Hasher::new_keyed(key).update(hello).update(server_nonce).finalize()
}

fn apply_mask(bytes: [u8; 32], mask: blake3::Hash) -> [u8; 32] {
    std::array::from_fn(|index| bytes[index] ^ mask.as_bytes()[index])
}

/// Connects to node `target` at one of `addresses`, authenticates it, and then authenticates to it.
/// `prefix` is sent before TLS and the handshake.
pub async fn connect(
    addresses: &[SocketAddr],
    target: NodeId,
    credentials: &Credentials,
    prefix: &[u8],
) -> Result<Stream> {
    let mut stream = open_stream(addresses, target, credentials, prefix).await?;
    match authenticate_server(&mut stream, target, credentials).await {
        Ok(result) => result.map(|()| stream),
        Err(error)
            if error.kind() == io::ErrorKind::UnexpectedEof
                && Box::pin(has_no_mismatch_reply_version(addresses, target, credentials)).await =>
        {
            Err(describe_version_mismatch(target, NO_MISMATCH_REPLY_VERSION))
        }
        Err(error) => Err(Error::unavailable(error)),
    }
}

async fn open_stream(
    addresses: &[SocketAddr],
    target: NodeId,
    credentials: &Credentials,
    prefix: &[u8],
) -> Result<Stream> {
    let mut socket = TcpStream::connect(addresses).await.map_err(Error::unavailable)?;
    socket.set_nodelay(true).map_err(Error::unavailable)?;
    socket.write_all(prefix).await.map_err(Error::unavailable)?;
    Ok(if credentials.tls.is_required(&socket).map_err(Error::unavailable)? {
        Stream::new(credentials.tls.connect(socket, target).await?)
    } else {
        Stream::from_tcp(socket)
    })
}

/// Tells a node of [`NO_MISMATCH_REPLY_VERSION`] from one that has crashed, with a hello of that version for node 0.
async fn has_no_mismatch_reply_version(
    addresses: &[SocketAddr],
    target: NodeId,
    credentials: &Credentials,
) -> bool {
    let Ok(mut stream) = open_stream(addresses, target, credentials, &[]).await else { return false };
    stream.send(&create_probe_hello()).await.is_ok() && matches!(stream.receive().await, Ok([WRONG_NODE]))
}

/// Only a caller of a later version sends this hello, so it is no sign of a mismatch.
fn create_probe_hello() -> Vec<u8> {
    let mut hello = create_magic(NO_MISMATCH_REPLY_VERSION).to_vec();
    hello.resize(HELLO_BYTES, 0);
    hello
}

/// The inner error is a rejection by either side.
pub async fn authenticate_server(
    stream: &mut Stream,
    target: NodeId,
    credentials: &Credentials,
) -> io::Result<Result<()>> {
    let token = credentials.tokens.get_token();
    let mut hello = MAGIC.to_vec();
    hello.put_u32_le(credentials.node.map_or(0, |id| id.0));
    hello.put_u32_le(target.0);
    hello.put_u64_le(token.get_id().0);
    hello.put_slice(&rand::random::<[u8; NONCE_BYTES]>());
    stream.send(&hello).await?;
    let [status] = stream.receive().await?;
    if status == OTHER_VERSION {
        let [version] = stream.receive().await?;
        return Ok(Err(describe_version_mismatch(target, version)));
    }
    if status != ACCEPTED {
        return Ok(Err(describe_rejection(status, target)));
    }
    let nonce = stream.receive().await?;
    let server_proof = stream.receive::<32>().await?;
    let verifier = token.compute_verifier();
    // `blake3::Hash` compares in constant time.
    if hash_transcript(&verifier.server_key, &hello, &nonce) != server_proof {
        return Ok(Err(TokenRejection::Invalid.into()));
    }
    let mask = hash_transcript(&verifier.stored_key, &hello, &nonce);
    stream.send(&apply_mask(token.compute_client_key(), mask)).await?;
    if credentials.node.is_some() {
        compare_histories(stream, credentials.history.as_ref(), target).await?;
    }
    Ok(Ok(()))
}

fn describe_rejection(status: u8, target: NodeId) -> Error {
    match status {
        INVALID_TOKEN => TokenRejection::Invalid.into(),
        UNKNOWN_TOKEN => TokenRejection::NotYetKnown.into(),
        WRONG_NODE => Error::unavailable(format!("the node at this address does not have id {target}")),
        TLS_REQUIRED => Error::permission_denied(
            "the node requires TLS; set \"tls_on_loopback\": true in the cluster file",
        ),
        _ => Error::unavailable("the peer does not speak this version of the Restow protocol"),
    }
}

/// What an accepted connection speaks.
pub enum Protocol {
    Restow(Caller),
    /// Not authenticated yet.
    Http,
}

/// Authenticates an accepted connection, unless it begins like an HTTP request.
pub async fn accept(socket: TcpStream, identity: &ServerIdentity) -> io::Result<(Stream, Protocol)> {
    let stream = match identity.tls.accept(socket).await? {
        AcceptedStream::Tls(stream) => Stream::new(stream),
        AcceptedStream::Loopback(socket) => Stream::from_tcp(socket),
        AcceptedStream::Rejected(socket) => {
            let mut stream = Stream::from_tcp(socket);
            // Closing with unread bytes would reset the connection, and the caller could lose the status.
            if stream.receive::<HELLO_BYTES>().await?.starts_with(&MAGIC) {
                stream.send(&[TLS_REQUIRED]).await?;
            }
            return Err(io::Error::other("the caller does not use TLS"));
        }
    };
    identify_peer(stream, identity).await
}

pub async fn identify_peer(mut stream: Stream, identity: &ServerIdentity) -> io::Result<(Stream, Protocol)> {
    let [first_byte] = stream.receive().await?;
    // No standard HTTP method begins with the first letter of `MAGIC`.
    if first_byte != MAGIC[0] {
        stream.reader = Box::new(AsyncReadExt::chain(io::Cursor::new([first_byte]), stream.reader));
        return Ok((stream, Protocol::Http));
    }
    let caller = authenticate_caller(&mut stream, identity).await?;
    Ok((stream, Protocol::Restow(caller)))
}

async fn authenticate_caller(stream: &mut Stream, identity: &ServerIdentity) -> io::Result<Caller> {
    let authenticator = &identity.authenticator;
    let mut hello = [MAGIC[0]; HELLO_BYTES];
    stream.reader.read_exact(&mut hello[1..]).await?;
    let Some(mut fields) = hello.strip_prefix(&MAGIC) else {
        let version = hello[MAGIC.len() - 1];
        let cause =
            format!("a caller speaks protocol version {version}, and this node version {PROTOCOL_VERSION}");
        if hello.starts_with(&create_magic(version)) {
            if hello[..] != create_probe_hello() {
                static WARNING: Once = Once::new();
                WARNING
                    .call_once(|| tracing::warn!("{cause}; run the same release on every node and client"));
            }
            stream.send(&[OTHER_VERSION, PROTOCOL_VERSION]).await?;
        }
        return Err(io::Error::other(cause));
    };
    let node = NodeId(fields.get_u32_le());
    let target = NodeId(fields.get_u32_le());
    if target != identity.id {
        return reject(stream, WRONG_NODE, "the caller expects another node at this address").await;
    }
    if let (NodeId(0), Some(history)) = (node, &identity.history) {
        history.wait_for_first_peer().await;
    }
    let claim = match node {
        NodeId(0) => authenticator.find_client(TokenId(fields.get_u64_le())).await,
        node => Ok(authenticator.find_node(node)),
    };
    let (caller, verifier) = match claim {
        Ok(claim) => claim,
        Err(TokenRejection::Invalid) => return reject(stream, INVALID_TOKEN, "the token is revoked").await,
        Err(TokenRejection::NotYetKnown) => {
            return reject(stream, UNKNOWN_TOKEN, "the token is unknown").await;
        }
    };
    let nonce = rand::random();
    let server_proof = hash_transcript(&verifier.server_key, &hello, &nonce);
    stream.send(&[&[ACCEPTED][..], &nonce, server_proof.as_bytes()].concat()).await?;
    let client_key =
        apply_mask(stream.receive().await?, hash_transcript(&verifier.stored_key, &hello, &nonce));
    if !is_client_key_valid(&client_key, &verifier) {
        return Err(io::Error::other("the caller's token is wrong"));
    }
    if let Some(node) = caller.node {
        compare_histories(stream, identity.history.as_ref(), node).await?;
        identity.connected_nodes.lock().insert(node);
    }
    Ok(caller)
}

async fn reject<T>(stream: &mut Stream, status: u8, cause: &str) -> io::Result<T> {
    stream.send(&[status]).await?;
    Err(io::Error::other(cause))
}
