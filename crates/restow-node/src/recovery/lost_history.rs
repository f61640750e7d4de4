//! Tells logs that have continued from old disks from stale survivors, for a recovery of the directory.
//!
//! What a node knows beyond a stale survivor is later than that survivor's state, and is adopted. What it knows beyond a
//! log that has continued from old disks is a *lost history*, which conflicts with the appends since.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use restow_protocol::messages::recovery::{AppliedTableLog, GroupLoss, NodeInventory, RemoveLostReplica};
use restow_types::{ContainerId, Error, GroupId, NodeId, Result, TableId};

use super::Recovery;
use super::estimate::Survey;

impl Survey<'_> {
    pub fn is_diverged(&self, group: GroupId) -> bool {
        self.get_replicas(group).iter().any(|(_, replica)| replica.is_diverged)
    }

    fn list_table_logs(&self, table: TableId) -> BTreeMap<NodeId, &AppliedTableLog> {
        let replicas = self.get_replicas(GroupId::Table(table)).iter();
        replicas.filter_map(|(node, replica)| Some((*node, replica.table_log.as_ref()?))).collect()
    }

    /// Returns the first container id that is of a lost history, for each table where that is certain.
    pub fn find_container_id_limits(&self) -> BTreeMap<TableId, ContainerId> {
        let plan = self.plan.groups.get(&GroupId::Directory).filter(|_| self.is_diverged(GroupId::Directory));
        let source = self.inventories.iter().find(|(node, _)| plan.is_some_and(|it| it.source == *node));
        let Some(copy) = source.and_then(|(_, it)| it.directory_copy.as_ref()) else {
            return BTreeMap::new();
        };
        // The table would reach a container that the directory has placed even without a recovery.
        let find_limit = |(&table, &placed_count): (&TableId, &u32)| {
            Some((table, ContainerId(self.count_current_containers(table)?.max(placed_count))))
        };
        copy.container_counts.iter().filter_map(find_limit).collect()
    }

    /// Returns the container count of a log that has taken appends since it lost commits, if a quorum proves that no
    /// later container has rows of that history. Without such appends, the lost rows conflict with nothing.
    fn count_current_containers(&self, table: TableId) -> Option<u32> {
        let group = GroupId::Table(table);
        let logs = self.list_table_logs(table);
        let plan = self.plan.groups.get(&group).filter(|_| self.is_diverged(group))?;
        let latest = logs.values().max_by_key(|log| log.position)?;
        // A commit that has stopped the log is among these, so every later term has begun after the loss.
        let commits = self.inventories.iter().flat_map(|(_, inventory)| &inventory.unconfirmed_commits);
        let lost_term = (commits.filter(|commit| commit.group == group).map(|commit| commit.position))
            .chain(logs.values().map(|log| log.position))
            .filter(|position| position.term < latest.position.term || *position > latest.position)
            .map(|position| position.term)
            .max()?;
        let is_current = |node| plan.last_terms.get(&node).is_some_and(|term| *term > lost_term);
        let mut appends = self.inventories.iter().filter_map(|(_, it)| it.append_positions.get(&table));
        let has_appends = appends.any(|position| position.term > lost_term);
        let is_complete = has_quorum(&logs, latest, |node, log| log.has_passed_gate && is_current(node));
        (has_appends && is_complete).then_some(latest.container_count)
    }

    /// Describes the tables that the directory's recovery drops although their logs may not know of that.
    pub fn list_repeated_drops(&self) -> Vec<GroupLoss> {
        let Some(plan) = self.plan.groups.get(&GroupId::Directory) else { return Vec::new() };
        let is_diverged = self.is_diverged(GroupId::Directory);
        let mut losses = Vec::new();
        for (&group, placement) in self.placements {
            let GroupId::Table(table) = group else { continue };
            let knows_drop = |inventory: &NodeInventory| {
                inventory.directory_copy.as_ref().is_some_and(|copy| copy.dropped_tables.contains(&table))
            };
            let nodes = self.inventories.iter().filter(|(_, it)| knows_drop(it)).map(|(node, _)| *node);
            let dropping_nodes = Vec::from_iter(nodes);
            if dropping_nodes.is_empty() {
                continue;
            }
            let logs = self.list_table_logs(table);
            // A drop commits in the table's log first, so stale replicas never form a quorum that votes.
            let has_continued = logs.values().max_by_key(|log| log.position).is_some_and(|latest| {
                !latest.is_dropped
                    && has_quorum(&logs, latest, |_, log| log.has_passed_gate && !log.is_dropped)
            });
            let needs_drop_confirmation =
                has_continued || (is_diverged && !dropping_nodes.contains(&plan.source));
            if needs_drop_confirmation || self.get_replicas(group).len() > placement.replicas.len() / 2 {
                losses.push(GroupLoss {
                    dropping_nodes,
                    needs_drop_confirmation,
                    ..self.describe_group(group)
                });
            }
        }
        losses
    }
}

/// Returns whether the replicas that satisfy `predicate` are a quorum in the membership of `latest`.
fn has_quorum(
    logs: &BTreeMap<NodeId, &AppliedTableLog>,
    latest: &AppliedTableLog,
    predicate: impl Fn(NodeId, &AppliedTableLog) -> bool,
) -> bool {
    let has_majority = |voters: &BTreeSet<NodeId>| {
        voters.iter().filter(|voter| logs.get(voter).is_some_and(|log| predicate(**voter, log))).count()
            > voters.len() / 2
    };
    !latest.voter_sets.is_empty() && latest.voter_sets.iter().all(has_majority)
}

impl Recovery<'_> {
    /// Removes the replicas of the containers that a recovered log has skipped. They would wait for their peers forever.
    pub(super) async fn remove_lost_replicas(&self, survey: &Survey<'_>) -> Result<()> {
        // Such a node has yet to learn which containers were released.
        if survey.plan.unregistered_node.is_some() {
            return Ok(());
        }
        let mut snapshots = BTreeMap::new();
        for (group, replicas) in
            survey.replicas.iter().filter(|(group, _)| !survey.placements.contains_key(group))
        {
            let GroupId::Container(key) = *group else { continue };
            let logs = survey.list_table_logs(key.table).into_values().filter(|log| log.has_passed_gate);
            let is_id_used =
                logs.map(|log| log.container_count).min().is_some_and(|count| key.container.0 < count);
            if !is_id_used || survey.is_diverged(GroupId::Table(key.table)) {
                continue;
            }
            if let Entry::Vacant(entry) = snapshots.entry(key.table) {
                entry.insert(survey.read_table(key.table).await.flatten());
            }
            if snapshots[&key.table].as_ref().is_some_and(|it| it.get_container(key.container).is_none()) {
                self.record_change();
                for (node, _) in replicas {
                    self.node.pool.call(*node, &RemoveLostReplica { key }).await?;
                }
            }
        }
        Ok(())
    }

    /// Fails if the recovery would drop a table with rows that may be later than its drop. A node cannot take back a
    /// drop, so the operator must give up either the table or the nodes that know the drop.
    pub(super) fn check_repeated_drops(&self, survey: &Survey) -> Result<()> {
        let mut losses = survey.list_repeated_drops();
        losses.retain(|loss| {
            let is_confirmed =
                self.confirmed_drops.iter().any(|name| name.eq_ignore_ascii_case(&loss.table_name));
            loss.needs_drop_confirmation && !is_confirmed
        });
        if losses.is_empty() {
            return Ok(());
        }
        let tables = Vec::from_iter(losses.iter().map(|loss| &loss.table_name));
        let nodes = losses.iter().flat_map(|loss| &loss.dropping_nodes);
        let nodes = BTreeSet::from_iter(nodes.map(|node| self.node.pool.get_node_name(*node)));
        Err(Error::invalid_input(format!(
            "nodes {:?} know of a drop of tables {tables:?}, which the directory has lost, and the tables may have taken \
             appends since; to keep the tables, stop these nodes and name them with --lost; to drop a table with all its \
             rows, pass --drop-table NAME; nothing has changed",
            Vec::from_iter(nodes)
        )))
    }
}
