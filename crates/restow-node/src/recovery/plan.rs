//! Finds the groups that cannot prove that they hold every acknowledged commit, and the survivor to continue from.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use restow_protocol::messages::placement::{PreviewRecovery, RecoveryPreview, SurvivingReplica};
use restow_types::{Error, GroupId, NodeId, Result};

use super::Recovery;
use super::estimate::Survey;

/// The forced recovery of one group.
pub(super) struct GroupPlan {
    /// The survivor with the longest log.
    pub source: NodeId,
    pub replica: SurvivingReplica,
    pub other_survivors: Vec<NodeId>,
}

#[derive(Default)]
pub(super) struct Plan {
    pub groups: BTreeMap<GroupId, GroupPlan>,
    /// Whether a replica has yet to open, or to learn whether its group needs force.
    pub is_provisional: bool,
    /// The groups that are not planned, have no leader, and wait for a peer or a witness.
    pub waiting_groups: Vec<GroupId>,
    /// The replicas that are not open, and may have commits that the survivors lack.
    pub unexamined_replicas: Vec<(GroupId, NodeId, Error)>,
    pub unregistered_node: Option<NodeId>,
    /// It grows while emptied replicas copy the blocks that they need to elect a leader.
    pub leaderless_copy_count: u64,
}

impl Recovery<'_> {
    pub(super) async fn plan_groups(&self) -> Result<Plan> {
        let mut request = PreviewRecovery { lost_nodes: self.lost_nodes.to_vec(), groups: None };
        let previews = self.preview_nodes(&request).await?;
        // A replica that opens between the two previews is in neither.
        let had_unopened_replica = previews.iter().any(|preview| preview.has_unopened_replica);
        // A replica that has no trouble of its own can still have the longest log, or know a leader.
        request.groups = Some(previews.iter().flat_map(|it| &it.replicas).map(|it| it.group).collect());
        let previews = self.preview_nodes(&request).await?;

        let mut groups: BTreeMap<GroupId, Vec<(NodeId, SurvivingReplica)>> = BTreeMap::new();
        for (node, preview) in self.live_nodes.iter().zip(&previews) {
            for replica in &preview.replicas {
                groups.entry(replica.group).or_default().push((*node, replica.clone()));
            }
        }
        for group in previews.iter().flat_map(|preview| &preview.led_groups) {
            groups.remove(group);
        }
        let is_provisional =
            had_unopened_replica || previews.iter().any(|preview| preview.has_unopened_replica);
        let mut plan = Plan { is_provisional, ..Plan::default() };
        for (node, preview) in self.live_nodes.iter().zip(previews) {
            plan.leaderless_copy_count += preview.leaderless_copy_count;
            let replicas = preview.unexamined_replicas.into_iter();
            plan.unexamined_replicas.extend(replicas.map(|(group, error)| (group, *node, error)));
            plan.unregistered_node = plan.unregistered_node.or((!preview.is_registered).then_some(*node));
        }
        for (group, mut survivors) in groups {
            survivors.sort_by_key(|(_, replica)| replica.last_position);
            let best_position = survivors.last().map(|(_, replica)| replica.last_position);
            let is_stalled = survivors
                .iter()
                .any(|(_, replica)| replica.is_stalled || replica.min_log_position > best_position);
            let is_stalled = is_stalled || self.has_lost_membership(&survivors);
            if survivors.iter().any(|(_, replica)| replica.is_awaiting_peers) {
                plan.is_provisional = true;
                plan.waiting_groups.extend((!is_stalled).then_some(group));
            }
            if let Some((source, replica)) = survivors.pop().filter(|_| is_stalled) {
                let other_survivors = survivors.into_iter().map(|(node, _)| node).collect();
                plan.groups.insert(group, GroupPlan { source, replica, other_survivors });
            }
        }
        Ok(plan)
    }

    /// Fails while force on `group` could erase the commits of a replica that has yet to open.
    ///
    /// A table's log must learn how far its containers' replicas are, or their empty peers could continue without them.
    pub(super) fn check_examined(&self, plan: &Plan, survey: &Survey, group: GroupId) -> Result<()> {
        let get_name = |node| self.node.pool.get_node_name(node);
        if let Some(node) = plan.unregistered_node.filter(|_| group != GroupId::Directory) {
            let name = get_name(node);
            return Err(Error::unavailable(format!(
                "node {name:?} has yet to read its replicas from the directory"
            )));
        }
        let is_needed = |(other, node, _): &&(GroupId, NodeId, Error)| match *other {
            GroupId::Container(key) if group == GroupId::Table(key.table) => {
                survey.is_suspect(*other)
                    && survey.get_replicas(*other).iter().any(|(holder, _)| holder == node)
            }
            other => other == group,
        };
        let Some((other, node, error)) = plan.unexamined_replicas.iter().find(is_needed) else {
            return Ok(());
        };
        Err(Error::unavailable(format!(
            "node {:?} may have the latest commits of {other}, and has not opened that replica ({error}); if it never \
             can, stop the node and name it as lost",
            get_name(*node)
        )))
    }

    /// Returns whether every holder is lost or has an outdated membership, so that none can tell the others the current one.
    fn has_lost_membership(&self, survivors: &[(NodeId, SurvivingReplica)]) -> bool {
        let is_lost_or_surveyed = |holder: &NodeId| {
            self.lost_nodes.contains(holder) || survivors.iter().any(|(node, _)| node == holder)
        };
        survivors.iter().all(|(_, replica)| {
            replica
                .holders_after_moves
                .as_ref()
                .is_some_and(|holders| holders.iter().all(is_lost_or_surveyed))
        })
    }

    async fn preview_nodes(&self, request: &PreviewRecovery) -> Result<Vec<RecoveryPreview>> {
        let pool = &self.node.pool;
        let preview_node = async |node: &NodeId| {
            let context = || format!("cannot examine node {:?}", pool.get_node_name(*node));
            pool.call(*node, request).await.map_err(|error| Error::from(error).with_context(context()))
        };
        try_join_all(self.live_nodes.iter().map(preview_node)).await
    }
}
