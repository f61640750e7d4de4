use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use restow_protocol::messages::node::ProbePeer;
use restow_protocol::{
    AccessSnapshot, CallError, ClusterConfig, ConnectionPool, Credentials, NodeEntry, Router, ServerIdentity,
    serve,
};
use restow_types::{ErrorKind, NodeId, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::fixtures::{CONFIG, define_request, wait_until};

define_request!(Echo(()) -> (), read_only: true);
define_request!(NodeOnly(()) -> (), read_only: true, access: Node);

fn create_entry(id: u32, address: std::net::SocketAddr) -> NodeEntry {
    NodeEntry {
        id: NodeId(id),
        name: format!("node{id}"),
        address: address.to_string(),
        ..NodeEntry::default()
    }
}

/// Connections to its address are rejected for as long as it exists.
fn bind_closed_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket
}

/// Starts nodes with ids from 1, which also know `other_nodes`. Returns the entries of all.
async fn start_nodes(
    config: &ClusterConfig,
    node_count: u32,
    other_nodes: &[NodeEntry],
    create_router: impl Fn() -> Router,
) -> Vec<NodeEntry> {
    let mut listeners = Vec::new();
    let mut entries = Vec::new();
    for id in 1..=node_count {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        entries.push(create_entry(id, listener.local_addr().unwrap()));
        listeners.push(listener);
    }
    entries.extend_from_slice(other_nodes);
    for (listener, entry) in listeners.into_iter().zip(&entries) {
        let mut router = create_router();
        let pool = Arc::new(ConnectionPool::new(Credentials::for_node(config, entry.id), &entries));
        pool.register_forwarding(&mut router);
        router.register_with_payload(&pool, async |_, _: Echo, payload| Result::<_>::Ok(((), payload)));
        router.register(&pool, async |_, _: NodeOnly| Result::<_>::Ok(()));
        let identity = ServerIdentity::new(config, entry.id, AccessSnapshot::default()).unwrap();
        tokio::spawn(serve(listener, identity, router));
    }
    entries
}

#[tokio::test]
async fn a_forwarded_client_has_its_own_rights_and_not_those_of_the_forwarder() {
    for tls_on_loopback in [false, true] {
        let mut config = CONFIG.clone();
        config.cluster.tls.tls_on_loopback = tls_on_loopback;
        let mut entries = start_nodes(&config, 2, &[], Router::default).await;
        let closed_port = bind_closed_port();
        entries[1] = create_entry(2, closed_port.local_addr().unwrap());
        let pool = ConnectionPool::new(Credentials::for_client(&config.cluster), &entries);
        let target = NodeId(2);
        pool.call(target, &Echo(())).await.unwrap_err();
        wait_until(|| !pool.is_suspected(target) && pool.get_forwarder(target) == Some(NodeId(1))).await;

        let payload = Bytes::from_iter((0..5 << 20).map(|index: u32| (index % 251) as u8));
        assert!(pool.call_with_payload(target, &Echo(()), payload.clone()).await.unwrap().1 == payload);
        let result = pool.call(target, &NodeOnly(())).await;
        assert!(matches!(result, Err(CallError::Failed(error)) if error.kind == ErrorKind::PermissionDenied));
    }
}

#[tokio::test]
async fn many_dead_nodes_get_one_search_each_and_a_node_that_returns_behind_a_cut_link_gets_a_route() {
    static SEARCH_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    static POLL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let create_router = || {
        let mut router = Router::default();
        router.set_call_observer(|method, _, _| {
            SEARCH_CALL_COUNT.fetch_add(usize::from(method == "node.probe_peer"), Ordering::Relaxed);
            POLL_COUNT.fetch_add(usize::from(method == "node.list_reachable_peers"), Ordering::Relaxed);
        });
        router
    };
    let mut ports = Vec::from_iter((0..6).map(|_| bind_closed_port()));
    let dead_nodes =
        Vec::from_iter(ports.iter().zip(2..).map(|(port, id)| create_entry(id, port.local_addr().unwrap())));
    let mut entries = start_nodes(&CONFIG, 1, &dead_nodes, create_router).await;
    let cut_port = bind_closed_port();
    entries[6] = create_entry(7, cut_port.local_addr().unwrap());
    let pool = ConnectionPool::new(Credentials::for_client(&CONFIG.cluster), &entries);
    for node in &dead_nodes {
        pool.call(node.id, &Echo(())).await.unwrap_err();
    }
    let count_suspected = || dead_nodes.iter().filter(|node| pool.is_suspected(node.id)).count();
    wait_until(|| count_suspected() == 6 && POLL_COUNT.load(Ordering::Relaxed) > 0).await;
    // In four intervals of the check, repeated searches would make 24 calls. One that timed out is repeated once.
    let end_time = tokio::time::Instant::now() + Duration::from_millis(2800);
    wait_until(|| count_suspected() == 6 && tokio::time::Instant::now() > end_time).await;
    assert!(SEARCH_CALL_COUNT.load(Ordering::Relaxed) <= 12);

    let mut router = Router::default();
    Arc::new(ConnectionPool::new(Credentials::for_node(&CONFIG, NodeId(7)), &entries))
        .register_forwarding(&mut router);
    let identity = ServerIdentity::new(&CONFIG, NodeId(7), AccessSnapshot::default()).unwrap();
    tokio::spawn(serve(ports.pop().unwrap().listen(16).unwrap(), identity, router));
    wait_until(|| count_suspected() == 5 && pool.get_forwarder(NodeId(7)) == Some(NodeId(1))).await;
}

#[tokio::test]
async fn the_search_for_a_route_to_a_dead_node_does_not_spread_to_the_nodes_that_it_asks() {
    static PROBE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let create_router = || {
        let mut router = Router::default();
        router.set_call_observer(|method, _, _| {
            PROBE_COUNT.fetch_add(usize::from(method == "node.probe_peer"), Ordering::Relaxed);
        });
        router
    };
    let closed_port = bind_closed_port();
    let dead_node = create_entry(4, closed_port.local_addr().unwrap());
    let entries = start_nodes(&CONFIG, 3, std::slice::from_ref(&dead_node), create_router).await;
    let pool = ConnectionPool::new(Credentials::for_client(&CONFIG.cluster), &entries);
    pool.call(dead_node.id, &Echo(())).await.unwrap_err();
    wait_until(|| PROBE_COUNT.load(Ordering::Relaxed) >= 3).await;
    // Two intervals of the check.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert_eq!(PROBE_COUNT.load(Ordering::Relaxed), 3);
    assert_eq!(pool.get_forwarder(dead_node.id), None);
}

/// A saturated node does the same: it answers on its open connections, and completes no handshake in time.
#[tokio::test]
async fn a_node_that_completes_no_handshake_with_anyone_keeps_its_direct_route() {
    let target = NodeId(2);
    let target_address = start_nodes(&CONFIG, 2, &[], Router::default).await.remove(1).address;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_entry = create_entry(2, proxy.local_addr().unwrap());
    let entries = start_nodes(&CONFIG, 1, &[proxy_entry], Router::default).await;
    let pool = ConnectionPool::new(Credentials::for_client(&CONFIG.cluster), &entries);
    let pass_first_connection = async {
        let (mut incoming, _) = proxy.accept().await.unwrap();
        let mut outgoing = TcpStream::connect(target_address).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await });
    };
    let connect_nodes = async { while !pool.call(NodeId(1), &ProbePeer { node: target }).await.unwrap() {} };
    tokio::join!(pass_first_connection, connect_nodes);

    let call_target = async {
        loop {
            pool.call(target, &Echo(())).await.unwrap_err();
            assert_eq!(pool.get_forwarder(target), None);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    // Those of two calls, and of more than one check of the route.
    let mut held_connections = Vec::new();
    let hold_connections = async {
        while held_connections.len() < 6 {
            held_connections.push(proxy.accept().await.unwrap());
        }
    };
    tokio::select! {
        () = call_target => {}
        () = hold_connections => assert_eq!(pool.get_forwarder(target), None),
    }
}
