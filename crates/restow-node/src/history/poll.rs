//! Asks the nodes what they know of some logs, before those continue without proof that they have every commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use restow_protocol::messages::history::{LogKnowledge, NodeKnowledge, ReadKnownCommits};
use restow_protocol::{CallError, Request};
use restow_types::directory::{Incarnation, IncarnationLists, Promise, TableBranch};
use restow_types::{Error, GroupId, NodeId, Result, TableId};
use tokio::time::{sleep, timeout};

use super::compute_min_fence_epoch;
use crate::Node;

pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
pub const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A replica that has not applied the log's last entries lacks their fences. Without this allowance, a late node that has
/// one of them would quarantine that container needlessly. Any value is safe.
const EPOCH_ALLOWANCE: u64 = 64;

/// What the nodes that have answered know.
pub struct Poll {
    pub nodes: BTreeMap<NodeId, NodeKnowledge>,
    /// This node's lists before it asked.
    pub known: Arc<IncarnationLists>,
}

impl Poll {
    pub async fn ask_nodes(
        node: &Node,
        nodes: &[NodeId],
        logs: Vec<GroupId>,
        answer_timeout: Duration,
    ) -> Self {
        let request = &ReadKnownCommits { logs };
        let ask_node = async |id: &NodeId| {
            Some((*id, timeout(answer_timeout, call_until_answered(node, *id, request)).await.ok()??))
        };
        let known = node.history.fence.get_incarnations();
        Self { nodes: join_all(nodes.iter().map(ask_node)).await.into_iter().flatten().collect(), known }
    }

    pub async fn ask_all_nodes(node: &Node, logs: Vec<GroupId>) -> Self {
        let nodes = Vec::from_iter(node.pool.list_nodes().into_iter().map(|entry| entry.id));
        Self::ask_nodes(node, &nodes, logs, ANSWER_TIMEOUT).await
    }

    pub fn merge_knowledge(&self, log: GroupId) -> LogKnowledge {
        let logs = self.nodes.values().filter_map(|node| node.logs.get(&log));
        LogKnowledge {
            position: logs.clone().map(|log| log.position).max().unwrap_or_default(),
            max_epoch: logs.map(|log| log.max_epoch).max().unwrap_or_default(),
        }
    }

    /// Fails unless all of `nodes` have answered.
    pub fn list_runs(&self, nodes: &[NodeId]) -> Result<BTreeMap<NodeId, u64>> {
        let get_run = |id: &NodeId| {
            let error = || Error::unavailable(format!("node {id} has not said which commits it knows"));
            Ok((*id, self.nodes.get(id).ok_or_else(error)?.run_id))
        };
        nodes.iter().map(get_run).collect()
    }

    pub fn create_incarnation(&self) -> Incarnation {
        Incarnation {
            id: rand::random(),
            unix_time_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            participants: self.nodes.iter().map(|(id, node)| (*id, node.run_id)).collect(),
            ..Incarnation::default()
        }
    }

    /// Iterates over the promises for `table` that are outstanding on nodes.
    pub fn iter_promises(&self, table: TableId) -> impl Iterator<Item = (NodeId, &Promise)> {
        self.nodes.iter().filter_map(move |(id, node)| Some((*id, node.promises.get(&table)?)))
    }

    /// The branch covers the epochs of the participants, which keep their replicas whatever those are.
    pub fn add_branch(&self, incarnation: &mut Incarnation, table: TableId, branch: TableBranch) {
        let max_epoch = branch.max_epoch.max(self.merge_knowledge(GroupId::Table(table)).max_epoch);
        // The first fence since the previous incarnation jumps to this epoch, and may not be applied yet.
        let max_epoch = max_epoch.max(compute_min_fence_epoch(&self.known, table));
        let previous_id = self.known.get_latest_id(table);
        incarnation
            .tables
            .insert(table, TableBranch { max_epoch: max_epoch + EPOCH_ALLOWANCE, previous_id, ..branch });
        for (_, promise) in self.iter_promises(table) {
            incarnation.superseded_ids.entry(table).or_default().extend(&promise.ids);
        }
    }
}

/// A local incarnation ends all connections, and a running node must not count as silent for that. `request` must be
/// idempotent.
pub async fn call_until_answered<R: Request>(node: &Node, id: NodeId, request: &R) -> Option<R::Response> {
    loop {
        match node.pool.call(id, request).await {
            Ok(response) => return Some(response),
            Err(CallError::Unreachable(_) | CallError::ConnectionLost(_))
                if !node.pool.is_port_closed(id).await =>
            {
                sleep(RETRY_DELAY).await
            }
            Err(_) => return None,
        }
    }
}
