//! The log of the groups that concern each node, which the node reads in pages.

use restow_types::{ContainerKey, GroupId, NodeId, TableId};

use super::{Assignment, AssignmentCursor, AssignmentPage, DirectoryState, Placement, TableEntry};

const MAX_PAGE_ASSIGNMENTS: usize = 64;
const MAX_PAGE_RELEASES: usize = 16_384;

impl DirectoryState {
    /// Lists a group once for each version of its placement that includes `node` or has just ceased to, and once
    /// for its release.
    pub fn get_assignment_log(&self, node: NodeId) -> &[GroupId] {
        self.assignment_logs.get(&node).map_or(&[], Vec::as_slice)
    }

    pub(super) fn log_assignment(&mut self, group: GroupId, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.assignment_logs.entry(node).or_default().push(group));
    }

    pub(super) fn log_release(&mut self, key: ContainerKey) {
        if self.released_containers.insert(key) {
            self.release_log.push(key);
        }
    }

    /// Returns what `node` has not read at `cursor`. A replica that is behind `cursor` returns nothing.
    ///
    /// The state does not know its log position, so the caller sets that.
    pub fn create_assignment_page(&self, node: NodeId, cursor: AssignmentCursor) -> AssignmentPage {
        let unread_groups = self.get_assignment_log(node).get(cursor.group_count..).unwrap_or_default();
        let groups = &unread_groups[..unread_groups.len().min(MAX_PAGE_ASSIGNMENTS)];
        let dropped_tables = self.dropped_tables.get(cursor.dropped_table_count..).unwrap_or_default();
        let unread_releases = self.release_log.get(cursor.release_count..).unwrap_or_default();
        let releases = &unread_releases[..unread_releases.len().min(MAX_PAGE_RELEASES)];
        let has_table = |key: &ContainerKey| self.get_table(key.table).is_some_and(|table| !table.is_dropped);
        AssignmentPage {
            assignments: groups.iter().filter_map(|group| self.describe_assignment(*group)).collect(),
            dropped_tables: dropped_tables.to_vec(),
            drop_token_versions: (0..dropped_tables.len())
                .map(|offset| self.find_drop_token_version(cursor.dropped_table_count + offset))
                .collect(),
            released_containers: releases.iter().copied().filter(has_table).collect(),
            topology_delta: self.topology.get_delta(cursor.topology_version),
            incarnations: match self.incarnations.len() > cursor.incarnation_count {
                true => self.incarnations.clone(),
                false => Vec::new(),
            },
            position: Default::default(),
            next_cursor: AssignmentCursor {
                group_count: cursor.group_count + groups.len(),
                dropped_table_count: cursor.dropped_table_count + dropped_tables.len(),
                release_count: cursor.release_count + releases.len(),
                topology_version: cursor.topology_version.max(self.topology.version),
                incarnation_count: cursor.incarnation_count.max(self.incarnations.len()),
            },
            has_more: groups.len() < unread_groups.len() || releases.len() < unread_releases.len(),
        }
    }

    /// Returns the token list's version at the drop that has `index` in `dropped_tables`.
    fn find_drop_token_version(&self, index: usize) -> u64 {
        let first_change = self.drop_token_versions.range(index + 1..).next();
        first_change.map_or(self.tokens.get_version(), |(_, version)| *version)
    }

    /// Returns the nodes that hold the log of `table`.
    pub fn list_table_log_replicas(&self, table: TableId) -> Vec<NodeId> {
        self.get_placement(GroupId::Table(table)).map(Placement::list_holders).unwrap_or_default()
    }

    /// Returns `None` for a group that was dropped or released.
    fn describe_assignment(&self, group: GroupId) -> Option<Assignment> {
        let table = group.get_table();
        Some(Assignment {
            group,
            placement: self.get_placement(group)?.clone(),
            table: table.and_then(|table| self.get_table(table)).map(|entry| TableEntry {
                is_dropped: self.names.staged_tables.contains(&entry.id),
                ..entry.clone()
            }),
            table_log_replicas: table.map(|table| self.list_table_log_replicas(table)).unwrap_or_default(),
        })
    }
}
