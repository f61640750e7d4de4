//! Requests to the directory. All but [`ReadAssignments`] and [`AnnounceChange`] go to its leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use restow_types::directory::{
    Announcement, AssignmentCursor, AssignmentPage, NodeInfo, Placement, RequestId,
};
use restow_types::table::TableOptions;
use restow_types::{ContainerId, ContainerKey, ContentHash, GroupId, NodeId, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use crate::{Access, Request, Right};

/// Where the log of a table is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLocation {
    pub id: TableId,
    pub name: String,
    pub replicas: Vec<NodeId>,
}

/// Returns the `base_count` of a new [`RequestId`].
#[derive(Debug, Serialize, Deserialize)]
pub struct CountRequests;

impl Request for CountRequests {
    const METHOD: &'static str = "directory.count_requests";
    const IS_READ_ONLY: bool = true;
    type Response = u64;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Fails with `InvalidInput` if the name is in use, unless the table is staged.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateTable {
    pub name: String,
    pub schema: TableSchema,
    pub options: TableOptions,
    pub request_id: RequestId,
    /// Identifies the new table. A staged table with this id and name is returned instead of a new one.
    pub creation_id: u128,
    /// Leaves the table without its name until [`PublishTable`]. The caller must send [`RenewStagedTable`].
    pub is_staged: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CreateTableResponse {
    pub location: TableLocation,
    /// Whether the table has been dropped since the first copy of the request created it.
    pub is_dropped: bool,
}

impl Request for CreateTable {
    const METHOD: &'static str = "directory.create_table";
    const IS_READ_ONLY: bool = false;
    type Response = CreateTableResponse;

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// The caller also needs the admin right on `new_name`.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenameTable {
    pub name: String,
    pub new_name: String,
    pub request_id: RequestId,
}

impl Request for RenameTable {
    const METHOD: &'static str = "directory.rename_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// Drops the table that has `name`. With `table`, any other table counts as missing.
#[derive(Debug, Serialize, Deserialize)]
pub struct DropNamedTable {
    pub name: String,
    pub table: Option<TableId>,
    pub request_id: RequestId,
}

impl Request for DropNamedTable {
    const METHOD: &'static str = "directory.drop_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// Gives a staged table its name. With `replaces`, a table that has the name is dropped in the same step.
#[derive(Debug, Serialize, Deserialize)]
pub struct PublishTable {
    pub table: TableId,
    pub name: String,
    pub replaces: bool,
    /// The table that had the name, and its contents hash, if the new rows were computed from it. The request then
    /// fails with `Conflict` unless both still hold.
    pub source: Option<(TableId, restow_types::ContentHash)>,
    pub request_id: RequestId,
}

impl Request for PublishTable {
    const METHOD: &'static str = "directory.publish_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// Finds the latest published table whose `creation_id` has `commit_digest` as its upper half, even if it has been
/// renamed or dropped since.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindPublishedTable {
    /// The name that the retry publishes under.
    pub name: String,
    pub commit_digest: u64,
}

impl Request for FindPublishedTable {
    const METHOD: &'static str = "directory.find_published_table";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableId>;

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// Lists the staged tables older than `table` whose `creation_id` has the same upper half.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListEarlierAttempts {
    pub table: TableId,
}

impl Request for ListEarlierAttempts {
    const METHOD: &'static str = "directory.list_earlier_attempts";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<TableId>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Admin)
    }
}

/// Keeps a staged table from being discarded. Returns the time until the next renewal is due.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenewStagedTable {
    pub table: TableId,
}

impl Request for RenewStagedTable {
    const METHOD: &'static str = "directory.renew_staged_table";
    const IS_READ_ONLY: bool = true;
    type Response = Duration;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Admin)
    }
}

/// Drops a table if it is still staged.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardTable {
    pub table: TableId,
}

impl Request for DiscardTable {
    const METHOD: &'static str = "directory.discard_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Admin)
    }
}

/// Waits while the table is being renamed, replaced or dropped.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindTable {
    pub name: String,
}

impl Request for FindTable {
    const METHOD: &'static str = "directory.find_table";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableLocation>;

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Reader)
    }
}

/// Lists the tables that the caller can read.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListTables;

impl Request for ListTables {
    const METHOD: &'static str = "directory.list_tables";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<TableLocation>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RegisterNode {
    pub info: NodeInfo,
    pub boot_nonce: u64,
    /// Random, and new whenever the node's Raft logs are gone.
    pub disk_id: u64,
    /// `ClusterFile::hash_founders` of the node's configuration.
    pub founder_hash: ContentHash,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Registration {
    /// The length of the node's assignment log.
    pub assignment_count: usize,
    pub logs_of_earlier_disks: BTreeSet<GroupId>,
}

impl Request for RegisterNode {
    const METHOD: &'static str = "directory.register_node";
    const IS_READ_ONLY: bool = false;
    type Response = Registration;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Returns whether a majority of a new container's replicas would be on nodes that answer and have disk space.
#[derive(Debug, Serialize, Deserialize)]
pub struct CanPlaceContainer;

impl Request for CanPlaceContainer {
    const METHOD: &'static str = "directory.can_place_container";
    const IS_READ_ONLY: bool = true;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// A linearizable read of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListContainers {
    pub table: TableId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryContainers {
    pub placements: BTreeMap<ContainerId, Placement>,
    pub released_containers: BTreeSet<ContainerId>,
    /// The nodes that the operator has declared lost, and that have not started since.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Whether the table's restore, if it had one, is known to be complete.
    pub is_confirmed: bool,
}

impl DirectoryContainers {
    /// Returns the number after the greatest container id that the directory has seen.
    pub fn count_container_ids(&self) -> u32 {
        self.placements.keys().chain(&self.released_containers).map(|id| id.0 + 1).max().unwrap_or(0)
    }
}

impl Request for ListContainers {
    const METHOD: &'static str = "directory.list_containers";
    const IS_READ_ONLY: bool = true;
    type Response = DirectoryContainers;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Chooses the replicas of containers that have none. Returns the placement of each container, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlaceContainers {
    pub table: TableId,
    /// Each with the nodes of the run that it can continue.
    pub containers: Vec<(ContainerId, Vec<NodeId>)>,
}

impl Request for PlaceContainers {
    const METHOD: &'static str = "directory.place_containers";
    const IS_READ_ONLY: bool = false;
    type Response = Vec<Placement>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Releases the name of a table whose log has committed its drop.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReleaseTable {
    pub table: TableId,
}

impl Request for ReleaseTable {
    const METHOD: &'static str = "directory.release_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads the entries after `cursor`. Any replica answers, since a stale one only returns them later.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAssignments {
    pub node: NodeId,
    pub cursor: AssignmentCursor,
}

impl Request for ReadAssignments {
    const METHOD: &'static str = "directory.read_assignments";
    const IS_READ_ONLY: bool = true;
    type Response = AssignmentPage;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// From a replica of the directory to a node: it should read a change from `source`.
#[derive(Debug, Serialize, Deserialize)]
pub struct AnnounceChange {
    pub source: NodeId,
    pub announcement: Announcement,
}

impl Request for AnnounceChange {
    const METHOD: &'static str = "node.announce_change";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reports [`Placement::weight`] of some of a table's containers.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetContainerWeights {
    pub table: TableId,
    pub weights: Vec<(ContainerId, u32)>,
}

impl Request for SetContainerWeights {
    const METHOD: &'static str = "directory.set_container_weights";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes the nodes delete a container that its table's log has expired.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReleaseContainer {
    pub key: ContainerKey,
}

impl Request for ReleaseContainer {
    const METHOD: &'static str = "directory.release_container";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
