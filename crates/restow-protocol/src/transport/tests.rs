//! The server's limits, tested with frames that [`super::Connection`] never sends.

use std::sync::Arc;

use bytes::Bytes;
use restow_types::{ErrorKind, NodeId, Result, deserialize, serialize};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use super::activity::ActivityFlag;
use super::frame::{Frame, FrameKind, FrameReader};
use super::handshake::Stream;
use super::server::RESPONSE_QUEUE_TIMEOUT;
use super::{
    Credentials, HEARTBEAT_INTERVAL, IDLE_TIMEOUT, MAX_CALLS_IN_FLIGHT, ServerIdentity, handshake, serve,
};
use crate::messages::compute_method_id;
use crate::{
    Access, AccessSnapshot, Authenticated, ClusterConfig, ConnectionPool, HandlerError, NodeEntry, Request,
    Router,
};

/// Returns a payload of this size, or never responds.
#[derive(Serialize, Deserialize)]
struct Read(Option<usize>);

impl Request for Read {
    const METHOD: &'static str = "read";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

async fn connect_to_new_server() -> Stream {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let config = ClusterConfig::generate(Vec::new()).unwrap();
    let identity = ServerIdentity::new(&config, NodeId(1), AccessSnapshot::default()).unwrap();
    let credentials = Credentials::for_client(&config.cluster);
    let mut router = Router::default();
    router.register_with_payload(&Arc::new(Bytes::from(vec![0; 16 << 20])), async |data, Read(length), _| {
        match length {
            Some(length) => Result::<_>::Ok(((), data.slice(..length))),
            None => std::future::pending().await,
        }
    });
    tokio::spawn(serve(listener, identity, router));
    handshake::connect(&[address.parse().unwrap()], NodeId(1), &credentials, &[]).await.unwrap()
}

fn encode_requests(call_ids: impl IntoIterator<Item = u64>, message: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for call_id in call_ids {
        let method_id = compute_method_id(Read::METHOD);
        Frame { method_id, message: message.to_vec(), ..Frame::new(FrameKind::Request, call_id) }
            .encode_prefix(&mut bytes);
    }
    bytes
}

/// Returns the error kind of each of the next `count` responses, or `None` for a success.
async fn read_outcomes(stream: Stream, count: usize) -> Vec<Option<ErrorKind>> {
    let has_received = ActivityFlag::default();
    let mut reader = FrameReader::new(stream.reader, &has_received);
    let mut outcomes = Vec::new();
    while outcomes.len() < count {
        let header = reader.read_header().await.unwrap();
        let frame = reader.read_body(header).await.unwrap();
        match (frame.kind, deserialize(&frame.message)) {
            (FrameKind::Failure, Ok(HandlerError::Failed(error))) => outcomes.push(Some(error.kind)),
            (FrameKind::Response, _) => outcomes.push(None),
            (kind, _) => assert_eq!(kind, FrameKind::Heartbeat),
        }
    }
    outcomes
}

#[tokio::test]
async fn an_invalid_header_closes_the_connection() {
    // The kind, the message length and the payload length.
    for range in [0..1, 13..17, 17..21] {
        let mut stream = connect_to_new_server().await;
        let mut header = encode_requests([0], &[]);
        header[range].fill(0xff);
        stream.writer.write_all(&header).await.unwrap();
        stream.reader.read_to_end(&mut Vec::new()).await.unwrap();
    }
}

#[tokio::test]
async fn an_undecodable_message_and_a_repeated_call_id_are_rejected() {
    let mut stream = connect_to_new_server().await;
    stream.writer.write_all(&encode_requests([0], &[0xff; 20])).await.unwrap();
    stream.writer.write_all(&encode_requests([1, 1], &serialize(&Read(None)))).await.unwrap();
    assert_eq!(read_outcomes(stream, 2).await, [Some(ErrorKind::InvalidInput); 2]);
}

#[tokio::test]
async fn calls_past_the_limit_are_rejected() {
    let mut stream = connect_to_new_server().await;
    stream
        .writer
        .write_all(&encode_requests(0..MAX_CALLS_IN_FLIGHT as u64 + 3, &serialize(&Read(None))))
        .await
        .unwrap();
    assert_eq!(read_outcomes(stream, 3).await, [Some(ErrorKind::Overloaded); 3]);
}

#[tokio::test]
async fn responses_that_the_caller_does_not_read_are_released() {
    let mut stream = connect_to_new_server().await;
    stream.writer.write_all(&encode_requests(0..16, &serialize(&Read(Some(16 << 20))))).await.unwrap();
    // The server runs on this thread, so its timers expire before this longer one.
    let mut reader = BufReader::new(stream.reader);
    reader.fill_buf().await.unwrap();
    stream.reader = Box::new(reader);
    tokio::time::sleep(RESPONSE_QUEUE_TIMEOUT * 3 / 2).await;
    let outcomes = read_outcomes(stream, 16).await;
    let rejected_count = outcomes.iter().filter(|outcome| **outcome == Some(ErrorKind::Overloaded)).count();
    assert!((12..16).contains(&rejected_count), "{outcomes:?}");
}

#[derive(Serialize, Deserialize)]
struct GetConnectionId;

impl Request for GetConnectionId {
    const METHOD: &'static str = "get_connection_id";
    const IS_READ_ONLY: bool = true;
    type Response = u64;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

#[tokio::test]
async fn an_idle_connection_is_replaced_without_a_failure() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = NodeEntry {
        id: NodeId(1),
        address: listener.local_addr().unwrap().to_string(),
        ..NodeEntry::default()
    };
    let config = ClusterConfig::generate(Vec::new()).unwrap();
    let mut router = Router::default();
    router.register(&Arc::new(()), async |_, input: Authenticated<GetConnectionId>| {
        Result::<_>::Ok(input.caller.connection_id)
    });
    tokio::spawn(serve(
        listener,
        ServerIdentity::new(&config, node.id, AccessSnapshot::default()).unwrap(),
        router,
    ));
    let pool = ConnectionPool::new(Credentials::for_client(&config.cluster), std::slice::from_ref(&node));

    let first_id = pool.call(node.id, &GetConnectionId).await.unwrap();
    assert_eq!(pool.call(node.id, &GetConnectionId).await, Ok(first_id));
    while pool.call(node.id, &GetConnectionId).await.unwrap() == first_id {
        tokio::time::sleep(IDLE_TIMEOUT + 4 * HEARTBEAT_INTERVAL).await;
        assert!(!pool.is_suspected(node.id));
    }
}

#[tokio::test]
async fn a_response_replaces_the_heartbeat() {
    let mut stream = connect_to_new_server().await;
    stream.writer.write_all(&encode_requests([0], &serialize(&Read(Some(0))))).await.unwrap();
    let has_received = ActivityFlag::default();
    let mut reader = FrameReader::new(stream.reader, &has_received);
    loop {
        let header = reader.read_header().await.unwrap();
        if reader.read_body(header).await.unwrap().kind == FrameKind::Response {
            break;
        }
    }
    assert!(tokio::time::timeout(4 * HEARTBEAT_INTERVAL, reader.read_header()).await.is_err());
}
