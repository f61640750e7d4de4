//! The requests of a forced recovery. One node coordinates it, so that it outlasts the operator's connection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use restow_types::container::{AppendRecord, CommitId, ContainerDefinition};
use restow_types::directory::{Assignment, NodeInfo, Placement, RenameList, TokenDelta, Topology};
use restow_types::table::{ContainerPosition, DeletionView, Publication, TableSnapshot};
use restow_types::{
    BlockId, ColumnId, ColumnType, ContainerId, ContainerKey, ContainerVersion, Error, GroupId, LogPosition,
    NodeId, TableId,
};
use serde::{Deserialize, Serialize};

use crate::{Access, Channel, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryScope {
    /// Changes nothing, and estimates the loss.
    Estimate,
    /// Recovers only the directory and the table logs.
    Logs,
    Cluster,
}

/// Makes any node recover each group that cannot proceed without `lost_nodes` or without the data of emptied disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverCluster {
    pub scope: RecoveryScope,
    /// Every node that is neither lost nor removed.
    pub live_nodes: Vec<NodeId>,
    pub lost_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// The groups that need force or may lose anything: the directory, then table logs, then containers.
    pub groups: Vec<GroupLoss>,
    /// Why groups are still unavailable.
    pub failures: Vec<Error>,
    /// Whether the recovery has submitted a change.
    pub has_changes: bool,
    /// For each table's name, the rows whose lost deletions were still in a node's memory, and have been repeated.
    pub repeated_deletions: BTreeMap<String, u64>,
    /// The tables for which [`ReconcileTable`] has succeeded. A salvage in another could copy deleted rows.
    pub reconciled_tables: BTreeSet<TableId>,
}

/// What a group may lose, judged from the state before its recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupLoss {
    pub group: GroupId,
    /// Empty for the directory.
    pub table_name: String,
    /// The survivor from which the group continues, if it has one.
    pub source: Option<NodeId>,
    /// What the source of a container has applied, unless it lacks a block.
    pub kept: Option<ContainerPosition>,
    /// What the table's log has published for a container, unless that log may have lost entries.
    pub published: Option<ContainerPosition>,
    /// An upper bound on the acknowledged rows that a container loses, if one is known.
    pub max_lost_row_count: Option<u64>,
    /// Whether the container is known to lose a change, or a block of deleted row ids.
    pub loses_deletions: bool,
    /// The blocks of rows or of deleted row ids that no replica has intact. `kept` excludes their rows, and `max_lost_row_count` includes them.
    pub lost_blocks: Vec<LostBlock>,
    /// The nodes that know of a drop of the table, which the others still hold. The recovery repeats that drop.
    pub dropping_nodes: Vec<NodeId>,
}

impl Request for RecoverCluster {
    const METHOD: &'static str = "recovery.recover_cluster";
    const IS_READ_ONLY: bool = false;
    type Response = RecoveryReport;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Precedes [`RecoverCluster`]. A survivor that was down can lack the nodes that have joined since, and so can the caller.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExchangeNodes {
    /// The nodes that answer the caller. The receiver reads the topology from those that it lacks.
    pub nodes: Vec<NodeInfo>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct KnownNodes {
    /// The nodes of the receiver's configuration.
    pub configured: Vec<NodeInfo>,
    /// The nodes that have connected to the receiver since its start.
    pub connected: BTreeSet<NodeId>,
}

impl Request for ExchangeNodes {
    const METHOD: &'static str = "recovery.exchange_nodes";
    const IS_READ_ONLY: bool = true;
    type Response = KnownNodes;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Asks a node what it holds, and what it has learned from the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadInventory {
    /// Selects the replicas of one table, and leaves out [`NodeInventory::directory_copy`].
    pub table: Option<TableId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeInventory {
    pub replicas: Vec<StoredReplica>,
    pub directory_copy: Option<DirectoryCopy>,
}

/// A replica that has a record on the node's disk.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredReplica {
    /// Only the node's first replica of each table has the table's entry.
    pub assignment: Assignment,
    pub definition: Option<ContainerDefinition>,
    /// Whether nothing shows that the replica has lost an entry that it had acknowledged.
    pub is_intact: bool,
    pub is_sole_voter: bool,
    /// Whether I/O errors keep the file of a container from opening.
    pub is_unreadable: bool,
    /// Present for an open replica of a container.
    pub applied: Option<AppliedContainer>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppliedContainer {
    pub log_position: LogPosition,
    pub position: ContainerPosition,
    pub is_sealed: bool,
    /// Whether the container file lacks a block that `position` includes.
    pub has_missing_blocks: bool,
    /// Whether a block has failed a read since the replica opened.
    pub has_suspect_blocks: bool,
}

/// The parts of the directory that every node copies.
#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryCopy {
    /// Above every consecutive table id that the node knows.
    pub table_count: u32,
    pub dropped_tables: BTreeSet<TableId>,
    pub released_containers: BTreeSet<ContainerKey>,
    pub topology: Topology,
    pub renames: RenameList,
    pub token_version: u64,
    pub tokens: Option<TokenDelta>,
}

impl Request for ReadInventory {
    const METHOD: &'static str = "recovery.read_inventory";
    const IS_READ_ONLY: bool = true;
    type Response = NodeInventory;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// A linearizable read of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListPlacements;

impl Request for ListPlacements {
    const METHOD: &'static str = "directory.list_placements";
    const IS_READ_ONLY: bool = true;
    type Response = BTreeMap<GroupId, Placement>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// See `RecoveryCommand::MarkNodesLost` of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct MarkNodesLost {
    pub nodes: Vec<NodeId>,
}

impl Request for MarkNodesLost {
    const METHOD: &'static str = "directory.mark_nodes_lost";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// See `RecoveryCommand::ConfirmTable` of the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConfirmTable {
    pub table: TableId,
}

impl Request for ConfirmTable {
    const METHOD: &'static str = "directory.confirm_table";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes a table's log agree with the directory, discard the containers without a survivor, and repeat the lost
/// deletions. A log that is recovering does that by itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReconcileTable {
    pub table: TableId,
    pub live_nodes: Vec<NodeId>,
    /// The blocks of deleted row ids that no replica has intact.
    pub lost_blocks: BTreeMap<ContainerId, Vec<BlockId>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reconciliation {
    /// The log waits for this many containers, and its readers get `error`.
    Recovering { pending_count: usize, error: Error },
    /// With the number of rows that have been deleted again since the last such response.
    Complete { repeated_row_count: u64 },
}

impl Request for ReconcileTable {
    const METHOD: &'static str = "table.reconcile";
    const IS_READ_ONLY: bool = false;
    type Response = Reconciliation;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Asks a container's leader for what a recovered table log may have lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadContainerState {
    pub key: ContainerKey,
    /// A leader of an earlier term steps down.
    pub fence_term: u64,
    /// The log has the ids of the appends up to this version.
    pub published_version: ContainerVersion,
    /// Leaves out the later commits, which must be after [`ContainerStateReport::min_version`].
    pub max_version: Option<ContainerVersion>,
    /// The number of columns in the log's schema.
    pub column_count: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ContainerStateReport {
    pub publication: Publication,
    /// The leader's applied position, in its own term.
    pub position: LogPosition,
    /// This version has been published, or is so old that the ids of its appends may have been reused.
    pub min_version: ContainerVersion,
    pub appends: Vec<AppendRecord>,
    /// The blocks with the ids of earlier appends after the request's `published_version`.
    pub id_archives: Vec<BlockId>,
    /// The columns that live blocks store and that the log's schema lacks.
    pub lost_columns: BTreeMap<ColumnId, ColumnType>,
}

impl Request for ReadContainerState {
    const METHOD: &'static str = "container.read_state";
    const IS_READ_ONLY: bool = true;
    type Response = ContainerStateReport;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads one of [`ContainerStateReport::id_archives`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadIdArchive {
    pub key: ContainerKey,
    pub block: BlockId,
}

impl Request for ReadIdArchive {
    const METHOD: &'static str = "container.read_id_archive";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<AppendRecord>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Asks any replica about a block that no peer could supply.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchCorruptBlock {
    pub key: ContainerKey,
    pub block: BlockId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum BlockCondition {
    Intact,
    /// The replica lacks the block, or has not applied its commit.
    Missing,
    /// The payload is the stored bytes, and `checksum` that of the intact ones.
    Corrupt {
        checksum: u64,
    },
    /// Its reads have given I/O errors for the repair delay, on a disk that otherwise works.
    Unreadable,
}

impl Request for FetchCorruptBlock {
    const METHOD: &'static str = "container.fetch_corrupt_block";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = BlockCondition;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes a node replace a container file that I/O errors keep from opening with an empty one. It fails if the errors may
/// be transient and no other replica has the published version.
#[derive(Debug, Serialize, Deserialize)]
pub struct AbandonFile {
    pub key: ContainerKey,
}

impl Request for AbandonFile {
    const METHOD: &'static str = "container.abandon_file";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Returns the published appends that have one of `ids`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindRecordedAppends {
    pub table: TableId,
    pub ids: Vec<CommitId>,
}

impl Request for FindRecordedAppends {
    const METHOD: &'static str = "table.find_recorded_appends";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<AppendRecord>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Asks any replica for the last position that it is known to share with the published history, unless it has all of that.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindForkBase {
    pub key: ContainerKey,
}

impl Request for FindForkBase {
    const METHOD: &'static str = "container.find_fork_base";
    const IS_READ_ONLY: bool = true;
    type Response = Option<ContainerPosition>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes a replica read its live data blocks, and return those that none of `holders` has intact.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindLostBlocks {
    pub key: ContainerKey,
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LostBlock {
    pub id: BlockId,
    /// 0 exactly for a block of deleted row ids.
    pub row_count: u64,
}

/// Reads the current version of a table, even if that has yet to repeat its lost deletions.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFencedTable {
    pub table: TableId,
}

impl Request for ReadFencedTable {
    const METHOD: &'static str = "table.read_fenced";
    const IS_READ_ONLY: bool = true;
    /// `None` for a dropped table.
    type Response = Option<TableSnapshot>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes a container's leader commit and publish a change that only deletes the rows of `block`, which are published.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepeatDeletions {
    pub key: ContainerKey,
    /// Those of the change. They start at the table's number of changes.
    pub offsets: Range<u64>,
    pub block: Bytes,
}

impl Request for RepeatDeletions {
    const METHOD: &'static str = "container.repeat_deletions";
    const IS_READ_ONLY: bool = false;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Returns the latest versions of a table whose deleted rows the node has in memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListCachedDeletions {
    pub table: TableId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CachedDeletions {
    pub views: Vec<DeletionView>,
    /// Above the id of every container that has a deleted row in `views`.
    pub container_count: u32,
}

impl Request for ListCachedDeletions {
    const METHOD: &'static str = "recovery.list_cached_deletions";
    const IS_READ_ONLY: bool = true;
    type Response = CachedDeletions;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads a page of the ids of a version that [`ListCachedDeletions`] has returned. The payload is a deletion block, and
/// is empty after the last page.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadCachedDeletions {
    pub table: TableId,
    pub view: DeletionView,
    pub first_row_id: u64,
}

impl Request for ReadCachedDeletions {
    const METHOD: &'static str = "recovery.read_cached_deletions";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

impl Request for FindLostBlocks {
    const METHOD: &'static str = "container.find_lost_blocks";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<LostBlock>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Gives up the lost blocks of a container. See `RecoveryCommand::StartSalvage` of the table log.
#[derive(Debug, Serialize, Deserialize)]
pub struct SalvageContainer {
    pub key: ContainerKey,
    /// Without any, the container expires at once.
    pub has_intact_rows: bool,
}

impl Request for SalvageContainer {
    const METHOD: &'static str = "table.salvage_container";
    const IS_READ_ONLY: bool = false;
    /// The id and the routing key under which to append the intact rows, unless the container has expired.
    type Response = Option<String>;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Returns once a container that its table's log has sealed takes no more appends.
#[derive(Debug, Serialize, Deserialize)]
pub struct FollowSeal {
    pub key: ContainerKey,
}

impl Request for FollowSeal {
    const METHOD: &'static str = "container.follow_seal";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
