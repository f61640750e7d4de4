//! Rejects a recovery in which a lost history would replace the history that has continued from old disks.
//!
//! The recovery prefers the greatest log position and the tables that only the nodes know. That is right for a stale
//! survivor, but the positions and names of two histories do not compare.

use std::collections::{BTreeMap, BTreeSet};

use restow_state::directory::Placement;
use restow_types::{Error, GroupId, NodeId, Result, get_epoch};

use super::Recovery;
use super::estimate::Survey;

impl Survey<'_> {
    /// Returns the nodes whose replica of a diverged log has a later term than the one that a majority ends with.
    fn find_log_conflicts(&self) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        for (group, plan) in &self.plan.groups {
            if group.is_container() || !self.is_diverged(*group) {
                continue;
            }
            let voters = &plan.replica.voters;
            let terms = Vec::from_iter(voters.iter().filter_map(|voter| plan.last_terms.get(voter)));
            let has_majority = |term: &&&u64| terms.iter().filter(|it| it == term).count() > voters.len() / 2;
            let Some(&&majority_term) = terms.iter().find(has_majority) else { continue };
            // A later epoch comes from an interrupted recovery.
            if get_epoch(plan.replica.last_position.term) == get_epoch(majority_term) {
                nodes.extend(
                    plan.last_terms.iter().filter(|(_, term)| **term > majority_term).map(|it| *it.0),
                );
            }
        }
        nodes
    }

    /// Returns the nodes whose replica of a container has applied a later epoch than all its peers, which are a majority,
    /// while the table's log has diverged. Such a replica wins an election, and its snapshot replaces the peers' commits.
    fn find_container_conflicts(&self) -> BTreeSet<NodeId> {
        // Unlike `self.replicas`, this has the replicas that have moved.
        let mut containers: BTreeMap<GroupId, Vec<(NodeId, &Placement, u64)>> = BTreeMap::new();
        for (node, inventory) in self.inventories {
            for replica in &inventory.replicas {
                let Some(applied) = replica.applied else { continue };
                let entry = (*node, &replica.assignment.placement, get_epoch(applied.log_position.term));
                containers.entry(replica.assignment.group).or_default().push(entry);
            }
        }
        containers
            .retain(|group, _| group.get_table().is_some_and(|id| self.is_diverged(GroupId::Table(id))));
        let mut nodes = BTreeSet::new();
        for replicas in containers.values() {
            for (node, placement, epoch) in replicas {
                let peers = replicas
                    .iter()
                    .filter(|(peer, held, _)| peer != node && !held.has_other_origin(placement));
                let peer_epochs = Vec::from_iter(peers.map(|(.., peer_epoch)| peer_epoch));
                if peer_epochs.len() > placement.replicas.len() / 2
                    && peer_epochs.iter().all(|it| *it < epoch)
                {
                    nodes.insert(*node);
                }
            }
        }
        nodes
    }

    /// Returns whether a majority of the directory ends with the term of the survivor that it continues from.
    fn has_directory_majority(&self) -> bool {
        self.plan.groups.get(&GroupId::Directory).is_some_and(|plan| {
            let term = plan.replica.last_position.term;
            let voters = &plan.replica.voters;
            voters.iter().filter(|voter| plan.last_terms.get(voter) == Some(&term)).count() > voters.len() / 2
        })
    }

    /// Returns the nodes with a table that a diverged directory lacks, and whose name another table has there.
    fn find_name_conflicts(&self) -> BTreeSet<NodeId> {
        let Some(directory) = self.get_diverged_directory() else { return BTreeSet::new() };
        let copies = self.inventories.iter().filter_map(|(_, it)| it.directory_copy.as_ref());
        let dropped_tables = BTreeSet::from_iter(copies.flat_map(|copy| &copy.dropped_tables));
        let mut known_names = BTreeSet::new();
        let mut unknown_tables = Vec::new();
        for (node, inventory) in self.inventories {
            for table in inventory.replicas.iter().filter_map(|replica| replica.assignment.table.as_ref()) {
                if table.is_dropped || dropped_tables.contains(&table.id) {
                    continue;
                }
                let name = directory.renames.get_name(table.id).unwrap_or(&table.name).to_ascii_lowercase();
                if directory.container_counts.contains_key(&table.id) {
                    known_names.insert(name);
                } else {
                    unknown_tables.push((*node, name));
                }
            }
        }
        unknown_tables.into_iter().filter(|(_, name)| known_names.contains(name)).map(|it| it.0).collect()
    }
}

impl Recovery<'_> {
    /// Fails if the recovery would prefer what some nodes have of a lost history to the newer history.
    pub(super) fn check_history_conflicts(&self, survey: &Survey) -> Result<()> {
        let mut nodes = survey.find_log_conflicts();
        nodes.extend(survey.find_container_conflicts());
        // Without a majority, the directory's source may have the lost history itself.
        if survey.has_directory_majority() {
            nodes.extend(survey.find_name_conflicts());
        }
        if nodes.is_empty() {
            return Ok(());
        }
        Err(Error::invalid_input(format!(
            "nodes {:?} hold a lost history that would replace commits or table names of the history that a majority \
             has continued from old disks; stop these nodes and name them with --lost",
            Vec::from_iter(nodes.into_iter().map(|node| self.node.pool.get_node_name(node)))
        )))
    }
}
