//! What a node reads from the directory: the groups that concern it, the dropped tables and the topology.

use restow_types::{ContainerKey, GroupId, NodeId, TableId};
use serde::{Deserialize, Serialize};

use super::{DirectoryState, Placement, TableEntry, Topology};

const MAX_PAGE_ASSIGNMENTS: usize = 64;

/// How much a node has read of the topology, of its assignment log and of the list of dropped tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentCursor {
    pub group_count: usize,
    pub dropped_table_count: usize,
    pub topology_version: u64,
}

/// The placement of a group that a node must hold, or has held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub group: GroupId,
    /// `None` for the directory.
    pub table: Option<TableEntry>,
    pub table_log_replicas: Vec<NodeId>,
    pub placement: Placement,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AssignmentPage {
    pub assignments: Vec<Assignment>,
    pub dropped_tables: Vec<TableId>,
    /// The containers that the node has held, and that data retention has removed.
    pub released_containers: Vec<ContainerKey>,
    pub topology_delta: Option<Topology>,
    pub next_cursor: AssignmentCursor,
    /// Whether the assignment log continues after `next_cursor`.
    pub has_more: bool,
}

impl DirectoryState {
    /// Lists a group once for each version of its placement that includes `node` or has just ceased to, and once
    /// for its release.
    pub fn get_assignment_log(&self, node: NodeId) -> &[GroupId] {
        self.assignment_logs.get(&node).map_or(&[], Vec::as_slice)
    }

    pub(super) fn log_assignment(&mut self, group: GroupId, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.assignment_logs.entry(node).or_default().push(group));
    }

    /// Returns what `node` has not read at `cursor`. A replica that is behind `cursor` returns nothing.
    pub fn create_assignment_page(&self, node: NodeId, cursor: AssignmentCursor) -> AssignmentPage {
        let unread_groups = self.get_assignment_log(node).get(cursor.group_count..).unwrap_or_default();
        let groups = &unread_groups[..unread_groups.len().min(MAX_PAGE_ASSIGNMENTS)];
        let dropped_tables = self.dropped_tables.get(cursor.dropped_table_count..).unwrap_or_default();
        let released_containers = groups.iter().filter_map(|group| match group {
            GroupId::Container(key) => self.released_containers.get(key).copied(),
            _ => None,
        });
        AssignmentPage {
            assignments: groups.iter().filter_map(|group| self.describe_assignment(*group)).collect(),
            dropped_tables: dropped_tables.to_vec(),
            released_containers: released_containers.collect(),
            topology_delta: self.topology.get_delta(cursor.topology_version),
            next_cursor: AssignmentCursor {
                group_count: cursor.group_count + groups.len(),
                dropped_table_count: cursor.dropped_table_count + dropped_tables.len(),
                topology_version: cursor.topology_version.max(self.topology.version),
            },
            has_more: groups.len() < unread_groups.len(),
        }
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
            table: table.and_then(|table| self.get_table(table)).cloned(),
            table_log_replicas: table.map(|table| self.list_table_log_replicas(table)).unwrap_or_default(),
        })
    }
}
