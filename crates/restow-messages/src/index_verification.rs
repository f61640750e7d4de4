//! Requests that compare the copies of partitions with the containers.

use restow_types::table::DeletionView;
use restow_types::{Lineage, PartitionId, RowIdSet, TableId};
use serde::{Deserialize, Serialize};

use super::index_feed::ExtractionTarget;
use super::query::ManifestReference;
use crate::{Access, Channel, Request, Right};

/// Does not depend on the order of the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowDigest {
    pub row_count: u64,
    /// The wrapping sum of each row's hash.
    pub hash_sum: u64,
}

impl std::ops::AddAssign for RowDigest {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

/// Returns, for each cell of `target`, the digest of one container's rows that have one of `row_ids`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DigestContainerCells {
    pub table: TableId,
    pub manifest: ManifestReference,
    pub row_ids: RowIdSet,
    pub target: ExtractionTarget,
    /// These rows do not count.
    pub purged_rows: Option<DeletionView>,
}

impl Request for DigestContainerCells {
    const METHOD: &'static str = "index.digest_container_cells";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = Vec<RowDigest>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}

/// Checks every block of a node's copy of a partition, and returns the digest of its rows that have one of `row_ids`.
///
/// The response is `None` while the copy lacks some of them. It fails with `Corruption` after discarding segments.
#[derive(Debug, Serialize, Deserialize)]
pub struct DigestPartitionCopy {
    pub table: TableId,
    pub lineage: Lineage,
    pub partition: PartitionId,
    pub row_ids: RowIdSet,
    /// These rows do not count.
    pub purged_rows: Option<DeletionView>,
    /// A copy with another digest is discarded, and is built again.
    pub expected: RowDigest,
}

impl Request for DigestPartitionCopy {
    const METHOD: &'static str = "index.digest_partition_copy";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = Option<RowDigest>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}
