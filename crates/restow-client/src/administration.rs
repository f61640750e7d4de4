//! Describes, drains and removes nodes.

use futures::future::join_all;
use restow_protocol::messages::placement::{
    ClusterDescription, DescribeCluster, ListRetainedContainers, SetNodeState,
};
use restow_types::directory::NodeState;
use restow_types::{Error, NodeId, Result};

use crate::Client;

impl Client {
    pub async fn describe_cluster(&self) -> Result<ClusterDescription> {
        self.call_directory(&DescribeCluster).await
    }

    /// Finds a node by name. It needs no leader or majority.
    pub async fn find_node(&self, name: &str) -> Result<NodeId> {
        let pool = self.get_pool();
        pool.refresh_topology().await;
        let find_known_node = || {
            let nodes = pool.list_nodes().into_iter().filter(|node| node.name == name);
            nodes.min_by_key(|node| pool.is_removed(node.id)).map(|node| node.id)
        };
        // A refresh does not wait for a slow or distant node.
        if pool.subscribe_to_topology().borrow().version == 0 || find_known_node().is_none() {
            self.get_status().await;
        }
        let node = find_known_node();
        node.ok_or_else(|| {
            Error::invalid_input(format!("no node is named {name:?}; `restow status` lists them"))
        })
    }

    /// Counts the dropped and expired containers that running queries may still read, and that only `node` has among
    /// the nodes that answer and are active.
    pub async fn count_last_retained_replicas(&self, node: NodeId) -> Result<usize> {
        let pool = self.get_pool();
        let mut keys = pool.call(node, &ListRetainedContainers).await.unwrap_or_default();
        if keys.is_empty() {
            return Ok(0);
        }
        let mut others = self.describe_cluster().await?.nodes;
        others.retain(|other| other.info.id != node && other.state == NodeState::Active);
        let lists =
            join_all(others.iter().map(|other| pool.call(other.info.id, &ListRetainedContainers))).await;
        lists.iter().flatten().flatten().for_each(|key| _ = keys.remove(key));
        Ok(keys.len())
    }

    /// Fails with `InvalidInput` if fewer than three active nodes would remain, or a removed node would hold replicas.
    pub async fn set_node_state(&self, node: NodeId, state: NodeState) -> Result<()> {
        self.call_directory(&SetNodeState { node, state, request_id: self.create_request_id().await? }).await
    }
}
