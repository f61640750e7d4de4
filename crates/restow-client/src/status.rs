//! The health of each node.

use futures::future::join_all;
use restow_protocol::NodeEntry;
use restow_protocol::messages::node::{GetNodeStatus, NodeStatus};
use restow_types::Result;

use crate::Client;

#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: NodeEntry,
    /// Whether the operator has removed the node, which only the cluster file still lists.
    pub is_removed: bool,
    /// The error says why the node did not answer.
    pub status: Result<NodeStatus>,
}

impl Client {
    /// Asks every node for its status, starting with those of the cluster file, in its order. It needs no leader or majority.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        let pool = &self.shared.pool;
        pool.refresh_topology().await;
        let reports = pool.list_nodes().into_iter().map(|node| async move {
            let call = async { Ok(pool.call(node.id, &GetNodeStatus).await?) };
            let status = self.run_until_deadline(call).await;
            NodeReport { is_removed: pool.is_removed(node.id), node, status }
        });
        join_all(reports).await
    }
}
