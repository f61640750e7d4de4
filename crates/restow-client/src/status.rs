//! The health of each node.

use futures::future::join_all;
use restow_protocol::NodeEntry;
use restow_protocol::messages::node::{GetNodeStatus, NodeStatus};
use restow_types::Result;

use crate::Client;

#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: NodeEntry,
    /// The error says why the node did not answer.
    pub status: Result<NodeStatus>,
}

impl Client {
    /// Asks every node for its status, in the order of the cluster file. It needs no leader or majority.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        let reports = self.shared.nodes.iter().map(|node| async move {
            let call = async { Ok(self.shared.pool.call(node.id, &GetNodeStatus).await?) };
            NodeReport { node: node.clone(), status: self.run_until_deadline(call).await }
        });
        join_all(reports).await
    }
}
