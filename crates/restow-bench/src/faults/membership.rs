//! Replaces nodes, so that replicas move while other faults happen.

use restow_client::NodeState;
use restow_types::Result;
use tokio::task::JoinSet;

use super::final_check::retry_until_recovery;
use super::injection::Injector;

pub(super) struct Departure {
    node: usize,
    /// Retries through the episode's other faults.
    drain_request: JoinSet<Result<()>>,
}

impl Injector<'_> {
    pub async fn start_departure(&mut self, node: usize, is_destroyed: bool) -> Result<()> {
        if is_destroyed {
            self.cluster.destroy_node(node)?;
        }
        self.cluster.add_node().await?;
        let nodes = self.cluster.processes.get_nodes();
        self.load.cluster_file.lock().nodes = nodes.to_vec();
        let (client, id) = (self.operator.client.clone(), nodes[node].id);
        let mut drain_request = JoinSet::new();
        // The replicas of a destroyed node start to move without a request.
        if !is_destroyed {
            drain_request.spawn(async move {
                retry_until_recovery(|| client.set_node_state(id, NodeState::Draining)).await
            });
        }
        self.departure = Some(Departure { node, drain_request });
        Ok(())
    }

    /// Waits until the departing node holds no replica, and removes it.
    pub async fn finish_departure(&mut self) -> Result<()> {
        let Some(Departure { node, drain_request }) = self.departure.take() else { return Ok(()) };
        drain_request.join_all().await.into_iter().collect::<Result<()>>()?;
        let id = self.cluster.processes.get_nodes()[node].id;
        // A group that has no spare node waits for a dead one until it is drained.
        for state in [NodeState::Draining, NodeState::Removed] {
            retry_until_recovery(|| self.operator.client.set_node_state(id, state)).await?;
        }
        self.cluster.destroy_node(node)
    }
}
