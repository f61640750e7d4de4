//! Bounds what each group may lose, before the recovery changes it.
//!
//! A recovered table log has forgotten what it had published, and its containers then need no force. So a container is
//! judged by its replicas, and is compared with its table's log only while that log is known to be complete.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use futures::{StreamExt, stream};
use restow_protocol::messages::recovery::{
    AppliedContainer, DirectoryCopy, FindForkBase, FindLostBlocks, GroupLoss, LostBlock, ReadFencedTable,
    StoredReplica,
};
use restow_state::directory::Placement;
use restow_state::table::{ContainerPosition, TableSnapshot};
use restow_types::{BlockId, ContainerId, ContainerKey, Error, GroupId, NodeId, TableId};

use super::inventory::Inventories;
use super::plan::Plan;
use crate::Node;
use crate::node::CALL_TIMEOUT;

const MAX_CONCURRENT_TABLES: usize = 32;

/// The losses of all rounds of one recovery.
#[derive(Default)]
pub(super) struct LossEstimate {
    pub groups: BTreeMap<GroupId, GroupLoss>,
    /// See [`RecoveryReport::repeated_deletions`](restow_protocol::messages::recovery::RecoveryReport).
    pub repeated_deletions: BTreeMap<String, u64>,
    /// The tables whose logs may have lost publications, or were unavailable. Each has an entry in `groups`.
    stale_tables: BTreeSet<TableId>,
    /// Whether a round has seen all the directory's groups. A later group without replicas is new, not lost.
    has_listed_groups: bool,
    /// The containers whose blocks have been read.
    checked_containers: BTreeSet<ContainerKey>,
}

/// The state of the cluster in one round.
pub(super) struct Survey<'a> {
    node: &'a Node,
    pub plan: &'a Plan,
    pub placements: &'a BTreeMap<GroupId, Placement>,
    pub replicas: BTreeMap<GroupId, Vec<(NodeId, &'a StoredReplica)>>,
    table_names: BTreeMap<TableId, &'a str>,
    inventories: &'a Inventories,
}

impl<'a> Survey<'a> {
    pub fn new(
        node: &'a Node,
        plan: &'a Plan,
        placements: &'a BTreeMap<GroupId, Placement>,
        inventories: &'a Inventories,
    ) -> Self {
        let mut replicas: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut table_names = BTreeMap::new();
        for (node, inventory) in inventories {
            for replica in &inventory.replicas {
                let group = replica.assignment.group;
                // A node deletes such a container as soon as the table's log is available.
                let has_moved = placements.get(&group).is_some_and(|it| !it.list_holders().contains(node));
                if !(group.is_container() && has_moved) {
                    replicas.entry(group).or_default().push((*node, replica));
                }
                table_names.extend(replica.assignment.table.iter().map(|it| (it.id, it.name.as_str())));
            }
        }
        Self { node, plan, placements, replicas, table_names, inventories }
    }

    pub fn get_replicas(&self, group: GroupId) -> &[(NodeId, &'a StoredReplica)] {
        self.replicas.get(&group).map_or(&[], Vec::as_slice)
    }

    /// A container that waits for the recovery of a log may then recover by itself.
    fn needs_force(&self, group: GroupId) -> bool {
        let is_planned = |group| self.plan.groups.contains_key(&group);
        let GroupId::Container(key) = group else { return is_planned(group) };
        is_planned(group) && !is_planned(GroupId::Directory) && !is_planned(GroupId::Table(key.table))
    }

    /// Returns whether the group may have acknowledged a commit that no intact replica has.
    pub fn is_suspect(&self, group: GroupId) -> bool {
        let voters = self.placements.get(&group).map_or(&[][..], |placement| &placement.replicas);
        let intact = self.get_replicas(group).iter().filter(|(node, it)| {
            it.is_intact && voters.contains(node) && it.applied.is_none_or(|it| !it.has_missing_blocks)
        });
        self.needs_force(group) || intact.count() < voters.len().div_ceil(2).max(1)
    }

    /// Returns the nodes with an unreadable file, for each container that cannot continue without those files.
    pub fn list_unreadable_files(&self) -> BTreeMap<ContainerKey, Vec<NodeId>> {
        let find_nodes = |(group, replicas): (&GroupId, &Vec<(NodeId, &StoredReplica)>)| {
            let GroupId::Container(key) = *group else { return None };
            let nodes =
                Vec::from_iter(replicas.iter().filter(|(_, it)| it.is_unreadable).map(|(node, _)| *node));
            (!nodes.is_empty() && self.is_suspect(*group)).then_some((key, nodes))
        };
        self.replicas.iter().filter_map(find_nodes).collect()
    }

    pub fn get_table_name(&self, table: TableId) -> String {
        let name = self.node.authenticator.get_table_name(table).filter(|name| !name.is_empty());
        name.or_else(|| Some((*self.table_names.get(&table)?).to_owned()))
            .unwrap_or_else(|| table.to_string())
    }

    /// Returns the node that the group continues from, and what it has applied if the group is a container.
    fn find_source(&self, group: GroupId) -> (Option<NodeId>, Option<AppliedContainer>) {
        let planned = self.plan.groups.get(&group).map(|plan| plan.source);
        let replicas =
            self.get_replicas(group).iter().filter(|(node, _)| planned.is_none_or(|it| it == *node));
        let best = replicas.max_by_key(|(_, it)| (it.applied.map(|it| it.log_position), it.is_intact));
        (planned.or(best.map(|(node, _)| *node)), best.and_then(|(_, replica)| replica.applied))
    }

    pub fn describe_group(&self, group: GroupId) -> GroupLoss {
        let (source, applied) = self.find_source(group);
        // A missing block can hold any of the rows.
        let applied = applied.filter(|applied| !applied.has_missing_blocks);
        GroupLoss {
            group,
            table_name: group.get_table().map(|table| self.get_table_name(table)).unwrap_or_default(),
            source,
            kept: applied.map(|applied| applied.position),
            published: None,
            // The rows of a sealed container are final.
            max_lost_row_count: applied.is_some_and(|applied| applied.is_sealed).then_some(0),
            loses_deletions: false,
            lost_blocks: Vec::new(),
            dropping_nodes: Vec::new(),
        }
    }

    /// Describes the tables that the directory's recovery drops, although most replicas of their logs still exist.
    fn list_repeated_drops(&self) -> Vec<GroupLoss> {
        let describe_drop = |(&group, placement): (&GroupId, &Placement)| {
            let GroupId::Table(table) = group else { return None };
            let knows_drop = |copy: &DirectoryCopy| copy.dropped_tables.contains(&table);
            let nodes =
                self.inventories.iter().filter(|(_, it)| it.directory_copy.as_ref().is_some_and(knows_drop));
            let dropping_nodes = Vec::from_iter(nodes.map(|(node, _)| *node));
            (!dropping_nodes.is_empty() && self.get_replicas(group).len() > placement.replicas.len() / 2)
                .then(|| GroupLoss { dropping_nodes, ..self.describe_group(group) })
        };
        let placements =
            self.placements.iter().filter(|_| self.plan.groups.contains_key(&GroupId::Directory));
        placements.filter_map(describe_drop).collect()
    }

    /// Returns `None` if the log is unavailable, and `Some(None)` if the table has been dropped.
    pub async fn read_table(&self, table: TableId) -> Option<Option<TableSnapshot>> {
        let group = GroupId::Table(table);
        let replicas = self.placements.get(&group)?.list_holders();
        let deadline = Instant::now() + CALL_TIMEOUT;
        Some(self.node.pool.call_leader(group, &replicas, &ReadFencedTable { table }, deadline).await.ok()?.0)
    }
}

impl LossEstimate {
    /// Adds the groups that no earlier round has described.
    ///
    /// With `can_defer_reads`, another survey follows before any table changes, and reads the unavailable logs again.
    pub async fn add_survey(&mut self, survey: &Survey<'_>, can_defer_reads: bool) {
        let groups = BTreeSet::from_iter(survey.placements.keys().chain(survey.plan.groups.keys()).copied());
        let mut suspects =
            BTreeSet::from_iter(groups.iter().copied().filter(|group| survey.is_suspect(*group)));
        suspects.retain(|group| !self.has_listed_groups || survey.needs_force(*group));
        self.has_listed_groups |= !survey.plan.groups.contains_key(&GroupId::Directory);
        self.stale_tables
            .extend(suspects.iter().filter(|it| !it.is_container()).filter_map(|it| it.get_table()));
        let tables = BTreeSet::from_iter(groups.iter().filter_map(|group| group.get_table()));
        let reads = (&tables - &self.stale_tables)
            .into_iter()
            .map(|it| async move { (it, survey.read_table(it).await) });
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_TABLES);
        while let Some((table, snapshot)) = reads.next().await {
            let Some(snapshot) = snapshot else {
                if !can_defer_reads {
                    // Only the log can name a container that has neither a replica nor a placement.
                    suspects.insert(GroupId::Table(table));
                    self.stale_tables.insert(table);
                }
                continue;
            };
            if let Some(snapshot) = snapshot {
                self.compare_with_log(survey, &snapshot).await;
            }
            suspects.retain(|group| group.get_table() != Some(table));
        }
        for group in suspects {
            let loss = survey.describe_group(group);
            if loss.max_lost_row_count != Some(0) || survey.plan.groups.contains_key(&group) {
                self.groups.entry(group).or_insert(loss);
            }
        }
        for (group, plan) in survey.plan.groups.iter().filter(|(group, _)| survey.needs_force(**group)) {
            let loss = self.groups.entry(*group).or_insert_with(|| survey.describe_group(*group));
            loss.source = Some(plan.source);
        }
        // Until the directory's recovery, this node can know a table by an earlier name.
        for loss in self.groups.values_mut() {
            let table =
                loss.group.get_table().filter(|id| survey.placements.contains_key(&GroupId::Table(*id)));
            if let Some(table) = table {
                loss.table_name = survey.get_table_name(table);
            }
        }
        self.groups.extend(survey.list_repeated_drops().into_iter().map(|loss| (loss.group, loss)));
    }

    /// Adds the blocks that no replica has intact, in the containers where a read has failed. Returns why a
    /// container could not be checked.
    pub async fn add_lost_blocks(&mut self, survey: &Survey<'_>) -> Vec<Error> {
        let mut failures = Vec::new();
        for (&group, replicas) in &survey.replicas {
            let GroupId::Container(key) = group else { continue };
            let mut states = replicas.iter().filter_map(|(_, replica)| replica.applied);
            let is_due = states.any(|it| it.has_missing_blocks || it.has_suspect_blocks)
                && !self.checked_containers.contains(&key);
            let (true, (Some(source), Some(applied))) = (is_due, survey.find_source(group)) else { continue };
            let request = FindLostBlocks { key, holders: replicas.iter().map(|(node, _)| *node).collect() };
            match survey.node.pool.call(source, &request).await {
                Ok(blocks) => {
                    self.checked_containers.insert(key);
                    self.record_lost_blocks(survey.describe_group(group), applied.position, blocks);
                }
                Err(error) => failures.push(
                    Error::from(error).with_context(format_args!("cannot check the blocks of {group}")),
                ),
            }
        }
        failures
    }

    /// Returns the blocks of deleted row ids that `table` has lost.
    pub fn list_lost_deletion_blocks(&self, table: TableId) -> BTreeMap<ContainerId, Vec<BlockId>> {
        let list_blocks = |loss: &GroupLoss| {
            let GroupId::Container(key) = loss.group else { return None };
            let blocks = loss.lost_blocks.iter().filter(|block| key.table == table && block.row_count == 0);
            let ids = Vec::from_iter(blocks.map(|block| block.id));
            (!ids.is_empty()).then_some((key.container, ids))
        };
        self.groups.values().filter_map(list_blocks).collect()
    }

    fn record_lost_blocks(&mut self, loss: GroupLoss, applied: ContainerPosition, blocks: Vec<LostBlock>) {
        if blocks.is_empty() {
            return;
        }
        let row_count: u64 = blocks.iter().map(|block| block.row_count).sum();
        let current =
            GroupLoss { kept: Some(applied), published: Some(applied), max_lost_row_count: Some(0), ..loss };
        let loss = self.groups.entry(current.group).or_insert(current);
        let max_row_count = loss.published.map_or(u64::MAX, |published| published.row_count);
        loss.max_lost_row_count = loss.max_lost_row_count.map(|count| (count + row_count).min(max_row_count));
        loss.kept.iter_mut().for_each(|kept| kept.row_count = kept.row_count.saturating_sub(row_count));
        loss.loses_deletions |= blocks.iter().any(|block| block.row_count == 0);
        loss.lost_blocks = blocks;
    }

    async fn compare_with_log(&mut self, survey: &Survey<'_>, snapshot: &TableSnapshot) {
        for entry in Vec::from_iter(snapshot.containers.iter().filter(|entry| !entry.needs_placement())) {
            let key = snapshot.get_container_key(entry.definition.id);
            let group = GroupId::Container(key);
            let is_planned = survey.plan.groups.contains_key(&group);
            if self.groups.contains_key(&group) || !(is_planned || survey.is_suspect(group)) {
                continue;
            }
            let version = entry.publication.version;
            let published = ContainerPosition { version, row_count: entry.publication.statistics.row_count };
            let mut loss = survey.describe_group(group);
            if let (true, Some(source), Some(kept)) = (is_planned, loss.source, &mut loss.kept) {
                // Without an answer, no position is known to be shared.
                let base = survey
                    .node
                    .pool
                    .call(source, &FindForkBase { key })
                    .await
                    .unwrap_or(Some(Default::default()));
                *kept = base
                    .filter(|base| base.row_count < kept.row_count || kept.version >= version)
                    .unwrap_or(*kept);
            }
            let kept = loss.kept.unwrap_or_default();
            loss.loses_deletions = entry.get_deletion_position().is_some_and(|it| it.version > kept.version);
            if is_planned || kept.version < version {
                let max_lost_row_count = Some(published.row_count.saturating_sub(kept.row_count));
                self.groups
                    .insert(group, GroupLoss { published: Some(published), max_lost_row_count, ..loss });
            }
        }
    }
}
