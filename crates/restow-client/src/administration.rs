//! Drains and removes nodes, and forces the recovery of groups that have lost a majority.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use restow_protocol::messages::directory::ListTables;
use restow_protocol::messages::placement::{
    ClusterDescription, DescribeCluster, ForceRecovery, PreviewRecovery, SetNodeState, SurvivingReplica,
};
use restow_state::directory::NodeState;
use restow_state::table::ContainerPosition;
use restow_types::{ContainerKey, Error, GroupId, NodeId, Result};

use crate::Client;

/// The forced recovery of one group.
#[derive(Clone, Debug)]
pub struct RecoveryPlan {
    /// The survivor with the longest log.
    pub source: NodeId,
    pub replica: SurvivingReplica,
    pub other_survivors: Vec<NodeId>,
}

impl Client {
    pub async fn describe_cluster(&self) -> Result<ClusterDescription> {
        self.call_directory(&DescribeCluster).await
    }

    /// Finds a node by name. It needs no leader or majority.
    pub async fn find_node(&self, name: &str) -> Result<NodeId> {
        let pool = self.get_pool();
        pool.refresh_topology().await;
        let nodes = pool.list_nodes().into_iter().filter(|node| node.name == name);
        let node = nodes.min_by_key(|node| pool.is_removed(node.id)).map(|node| node.id);
        node.ok_or_else(|| {
            Error::invalid_input(format!("no node is named {name:?}; `restow status` lists them"))
        })
    }

    /// Fails with `InvalidInput` if fewer than three active nodes would remain, or a removed node would hold replicas.
    pub async fn set_node_state(&self, node: NodeId, state: NodeState) -> Result<()> {
        self.call_directory(&SetNodeState { node, state }).await
    }

    /// Plans the recovery of each group that cannot proceed without `lost_nodes`, in the order to carry them out.
    ///
    /// Every other node must answer, because it could hold later commits, and no lost node may.
    pub async fn plan_forced_recovery(&self, lost_nodes: &[NodeId]) -> Result<Vec<RecoveryPlan>> {
        let mut live_nodes = Vec::new();
        for report in self.get_status().await.into_iter().filter(|report| !report.is_removed) {
            let (id, name) = (report.node.id, &report.node.name);
            match (lost_nodes.contains(&id), report.status) {
                (true, Ok(_)) => {
                    return Err(Error::invalid_input(format!("node {name:?} answers, so it is not lost")));
                }
                (true, Err(_)) => {}
                (false, Ok(status)) => live_nodes.push((id, status.replicas)),
                (false, Err(error)) => {
                    return Err(error.with_context(format_args!("start node {name:?}, or name it as lost")));
                }
            }
        }
        let request = &PreviewRecovery { lost_nodes: lost_nodes.to_vec() };
        let previews = live_nodes.iter().map(|(node, _)| async move {
            Ok::<_, Error>((*node, self.get_pool().call(*node, request).await?))
        });
        let stuck_replicas = self.run_until_deadline(try_join_all(previews)).await?;
        let mut groups: BTreeMap<GroupId, Vec<(NodeId, SurvivingReplica)>> = BTreeMap::new();
        for (node, replicas) in stuck_replicas {
            replicas
                .into_iter()
                .for_each(|replica| groups.entry(replica.group).or_default().push((node, replica)));
        }
        // A replica that has a leader, or whose membership has moved on, proves that its group needs no force.
        for (node, replicas) in &live_nodes {
            for replica in replicas.iter().filter(|replica| replica.is_leader) {
                if groups
                    .get(&replica.group)
                    .is_some_and(|stuck| stuck.iter().all(|(other, _)| other != node))
                {
                    groups.remove(&replica.group);
                }
            }
        }
        let mut plans = Vec::new();
        for mut survivors in groups.into_values() {
            survivors.sort_by_key(|(_, replica)| replica.last_position);
            if let Some((source, replica)) = survivors.pop() {
                let other_survivors = survivors.into_iter().map(|(node, _)| node).collect();
                plans.push(RecoveryPlan { source, replica, other_survivors });
            }
        }
        Ok(plans)
    }

    /// Returns the name of a container's table, and what the table log has published for the container.
    pub async fn find_published_position(&self, key: ContainerKey) -> Result<(String, ContainerPosition)> {
        let location =
            self.call_directory(&ListTables).await?.into_iter().find(|location| location.id == key.table);
        let name = location.ok_or_else(|| Error::invalid_input(format!("{key} has been dropped")))?.name;
        let snapshot = self.get_table_snapshot(&name).await?;
        let publication =
            snapshot.get_container(key.container).map(|entry| entry.publication.clone()).unwrap_or_default();
        Ok((
            name,
            ContainerPosition { version: publication.version, row_count: publication.statistics.row_count },
        ))
    }

    /// Carries out `plan`. The group loses every commit that its source lacks.
    pub async fn force_recovery(&self, plan: &RecoveryPlan) -> Result<()> {
        let request = ForceRecovery {
            group: plan.replica.group,
            expected_last_position: plan.replica.last_position,
            other_survivors: plan.other_survivors.clone(),
        };
        self.run_until_deadline(async { Ok(self.get_pool().call(plan.source, &request).await?) }).await
    }
}
