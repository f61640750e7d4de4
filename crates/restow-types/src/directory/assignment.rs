//! What a node reads from the directory: the groups that concern it, the dropped tables and the topology.

use serde::{Deserialize, Serialize};

use super::{Incarnation, Placement, TableEntry, Topology};
use crate::{ContainerKey, GroupId, LogPosition, NodeId, TableId};

/// What a node should read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// Its assignments, the dropped tables or the topology have changed.
    pub has_assignments: bool,
    /// The tokens or the table names have changed.
    pub has_access: bool,
}

/// How much a node has read of the topology, of its assignment log and of the lists of drops and releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentCursor {
    pub group_count: usize,
    pub dropped_table_count: usize,
    pub release_count: usize,
    pub topology_version: u64,
    pub incarnation_count: usize,
}

/// The placement of a group that a node must hold, or has held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub group: GroupId,
    /// `None` for the directory. Here [`TableEntry::is_dropped`] marks a staged table, which may never get its name.
    pub table: Option<TableEntry>,
    pub table_log_replicas: Vec<NodeId>,
    pub placement: Placement,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AssignmentPage {
    pub assignments: Vec<Assignment>,
    pub dropped_tables: Vec<TableId>,
    /// The token list's version at the drop of each of `dropped_tables`.
    pub drop_token_versions: Vec<u64>,
    /// The containers that data retention has removed. Every node reads all, since any can be the one that survives.
    pub released_containers: Vec<ContainerKey>,
    pub topology_delta: Option<Topology>,
    /// The whole list if it is longer than the cursor's, and otherwise empty.
    pub incarnations: Vec<Incarnation>,
    /// The page depends on no later entry of the directory.
    pub position: LogPosition,
    pub next_cursor: AssignmentCursor,
    /// Whether the assignment log or the list of releases continues after `next_cursor`.
    pub has_more: bool,
}
