//! Requests about changes, which delete and update rows. A change itself commits as an append does.

use restow_types::{BlockId, ContainerVersion, TableId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

use crate::query::ManifestReference;
use crate::{Access, Channel, Request, Right};

/// A claim ends this long after its claimant's last request.
pub const CHANGE_TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a claimant renews its claim.
pub const CHANGE_TURN_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Queues for the table's turn at its log's leader. Turns save work; the offsets of changes decide which commit.
///
/// A turn ends with the next change that is published.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClaimChangeTurn {
    pub table: TableId,
    /// Random, and the same in each request for one turn.
    pub claimant: u64,
}

impl Request for ClaimChangeTurn {
    const METHOD: &'static str = "table.claim_change_turn";
    /// It submits no commit of rows.
    const IS_READ_ONLY: bool = true;
    /// The number of changes that the table has had. After `None`, ask again at once.
    type Response = Option<u64>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Renews a claim, or ends it. It never starts one.
#[derive(Debug, Serialize, Deserialize)]
pub struct UpdateChangeTurn {
    pub table: TableId,
    pub claimant: u64,
    pub is_ended: bool,
}

impl Request for UpdateChangeTurn {
    const METHOD: &'static str = "table.update_change_turn";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Editor)
    }
}

/// Reads the deletion blocks that a version of a holder has, in order. Any replica that has the version answers.
///
/// The response's payload is a serialized `Vec<(ContainerVersion, Bytes)>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDeletions {
    pub table: TableId,
    pub manifest: ManifestReference,
    pub first_version: ContainerVersion,
    /// The blocks of `first_version` that earlier responses have returned.
    pub skipped_count: usize,
    /// The stored blocks to leave out, because no replica has them intact.
    pub lost_blocks: Vec<BlockId>,
}

impl Request for ReadDeletions {
    const METHOD: &'static str = "query.read_deletions";
    const IS_READ_ONLY: bool = true;
    /// Queries wait for it, so it stays apart from the transfers of builds and repairs.
    const CHANNEL: Channel = Channel::Scan;
    /// Whether no block follows those of the payload.
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}
