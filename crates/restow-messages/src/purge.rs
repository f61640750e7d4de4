//! Requests that erase deleted rows from the nodes' files. The rewrites in between commit as any reorganization does.

use restow_types::{TableId, TableVersion};
use serde::{Deserialize, Serialize};

use crate::{Access, Channel, Request, Right};

/// Lets reorganizations leave out the rows that are deleted by now, and so makes the earlier table versions unreadable.
#[derive(Debug, Serialize, Deserialize)]
pub struct StartPurge {
    pub table: TableId,
}

impl Request for StartPurge {
    const METHOD: &'static str = "table.start_purge";
    /// It changes no row, and can be repeated.
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Returns whether a container has expired with deleted rows, whose values no purge has removed from the table's constants.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindExpiredDeletions {
    pub table: TableId,
}

impl Request for FindExpiredDeletions {
    const METHOD: &'static str = "table.find_expired_deletions";
    const IS_READ_ONLY: bool = true;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Discards this node's record of a table's queries, so that no later layout has their constants.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardWorkload {
    pub table: TableId,
}

impl Request for DiscardWorkload {
    const METHOD: &'static str = "workload.discard";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Returns once no file of the node has a row that the table's published containers have purged. It has no time limit.
///
/// It fails with `Conflict` if a live block has a purged column, as after an append that began before the drop.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErasePurgedRows {
    pub table: TableId,
    /// Random, and the same in each request of one attempt.
    pub attempt: u64,
    /// The containers from this id on were opened after the purge began.
    pub container_count: u32,
    /// Whether to free replaced blocks and expired containers before the version retention has passed.
    pub is_immediate: bool,
}

impl Request for ErasePurgedRows {
    const METHOD: &'static str = "node.erase_purged_rows";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    /// Whether the node had anything new to erase, which another node may have copied before that.
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Records that every node has erased the rows of the purge with `version`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FinishPurge {
    pub table: TableId,
    pub version: TableVersion,
}

impl Request for FinishPurge {
    const METHOD: &'static str = "table.finish_purge";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    /// A client's word would let it keep the nodes from purging.
    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
