//! Lazily opened connections to the nodes of a cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use restow_scheduler::LoadConfig;
use restow_types::{Error, GroupId, NodeId};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::discovery::Discovery;
use crate::leader_search::LeaderSearches;
use crate::peers::{Peer, Peers};
use crate::table_handle::ScanCount;
use crate::transport::Connection;
use crate::{CallError, Channel, Congestion, Credentials, Delivery, NodeEntry, NodeLoads, Request};

const PORT_CHECK_TIMEOUT: Duration = Duration::from_millis(100);

/// One connection per node and [`Channel`], opened on demand and closed when it is idle.
///
/// A call has no timeout of its own: it waits while the node is alive, and fails within about 2 seconds once
/// the node is dead, paused or partitioned, or 8 if all nodes answer late. Dropping its future cancels it. While only the
/// direct link to a node is cut, its connections pass through another node.
pub struct ConnectionPool {
    pub(crate) peers: Arc<Peers>,
    pub(crate) discovery: Discovery,
    pub(crate) leader_hints: RwLock<HashMap<GroupId, NodeId>>,
    pub(crate) leader_searches: LeaderSearches,
    pub(crate) scan_count: ScanCount,
    pub(crate) loads: NodeLoads,
}

impl ConnectionPool {
    /// Must be called within a tokio runtime, on which the connections then run.
    pub fn new(credentials: Credentials, nodes: &[NodeEntry]) -> Self {
        Self {
            peers: Peers::new(credentials, nodes),
            discovery: Discovery::new(nodes),
            leader_hints: RwLock::default(),
            leader_searches: LeaderSearches::default(),
            scan_count: ScanCount::default(),
            loads: NodeLoads::new(LoadConfig::for_node_count(nodes.len())),
        }
    }

    pub async fn call<R: Request>(&self, node: NodeId, request: &R) -> Result<R::Response, CallError> {
        Ok(self.call_with_payload(node, request, Bytes::new()).await?.0)
    }

    /// Sends `payload` with the request, and returns the response's payload. Either may be empty.
    pub async fn call_with_payload<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        payload: Bytes,
    ) -> Result<(R::Response, Bytes), CallError> {
        self.connect(node, request.get_channel()).await?.call(request, payload).await
    }

    /// Counts a short scan as in flight until the guard is dropped. Version reads wait for more callers meanwhile.
    pub fn track_short_scan(&self) -> impl Drop {
        self.scan_count.add_scan()
    }

    pub fn get_congestion(&self) -> &Arc<Congestion> {
        &self.peers.congestion
    }

    /// Queues a one-way message without blocking, from any thread. Returns `false` if it was dropped because
    /// the connection has failed or is congested. `true` does not promise delivery.
    pub fn send_consensus_message(&self, node: NodeId, message: Bytes, delivery: Delivery) -> bool {
        self.peers.find_needed_peer(node).is_some_and(|peer| {
            self.peers.get_connection(&peer, Channel::Consensus).send_consensus_message(message, delivery)
        })
    }

    /// Makes each failure of a consensus connection call `handler`, which must not block. Only the first is kept.
    pub fn set_consensus_failure_handler(&self, handler: impl Fn(NodeId) + Send + Sync + 'static) {
        let _ = self.peers.consensus_failure_handler.set(Box::new(handler));
    }

    /// Returns whether the last connection to `node` failed or a ping is overdue, in which case other replicas are
    /// the better choice. Asking about a suspected node probes it in the background, so the suspicion ends when it is back.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.peers.find_needed_peer(node).is_none_or(|peer| self.peers.is_suspected(&peer))
    }

    /// Completes when a connection fails to a node that was not suspected for an earlier failure.
    pub async fn wait_for_new_failure(&self) {
        self.peers.new_failure.notified().await;
    }

    /// Returns whether the host of `node` rejects connections to its port, which means that its process has exited.
    pub async fn is_port_closed(&self, node: NodeId) -> bool {
        let Some(peer) = self.find_peer(node) else { return false };
        let result = timeout(PORT_CHECK_TIMEOUT, TcpStream::connect(&peer.entry.address)).await;
        matches!(result, Ok(Err(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused)
    }

    /// Returns the name of `node` or its id if it is unknown.
    pub fn get_node_name(&self, node: NodeId) -> String {
        self.find_peer(node).map_or_else(|| node.to_string(), |peer| peer.entry.name.clone())
    }

    pub(crate) fn find_peer(&self, node: NodeId) -> Option<Arc<Peer>> {
        self.peers.find_peer(node)
    }

    pub(crate) async fn connect(&self, node: NodeId, channel: Channel) -> Result<Arc<Connection>, CallError> {
        let peer = self.peers.find_needed_peer(node).ok_or_else(|| {
            CallError::Unreachable(Error::unavailable(format!("no known node has id {node}")))
        })?;
        let connection = self.peers.get_connection(&peer, channel);
        connection.wait_until_established().await?;
        Ok(connection)
    }
}
