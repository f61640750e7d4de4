//! Requests of clients about global indexes. Those between nodes are in [`super::index_feed`].

use std::time::Duration;

use bytes::Bytes;
use restow_types::table::{GlobalIndexChange, TableOutline};
use restow_types::{
    Column, GlobalIndexId, GlobalIndexesDelta, KeyCell, Lineage, NodeIndexReport, PartitionId,
    PartitionSample, ReadView, Result, RowIdSet, ScanStatistics, TableId, TableVersion, Value,
};
use serde::{Deserialize, Serialize};

use crate::{Access, Channel, Request, Right};

/// A scan through a global index returns at most this much. A larger one reads the containers, page by page.
pub const MAX_PARTITION_RESULT_BYTES: u64 = 16 << 20;
/// The limit of [`ScanPartitions::partitions`].
pub const MAX_SCANNED_PARTITIONS: usize = 256;

/// Any replica of the table's log answers from its own state, which may be stale. `None` is a dropped table.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadStaleOutline {
    pub table: TableId,
}

impl Request for ReadStaleOutline {
    const METHOD: &'static str = "table.read_stale_outline";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableOutline>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Like [`ReadStaleOutline`], to any node, so that a crowd of new clients does not connect to the table log's replicas.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelayStaleOutline {
    pub table: TableId,
}

impl Request for RelayStaleOutline {
    const METHOD: &'static str = "index.relay_stale_outline";
    const IS_READ_ONLY: bool = true;
    /// The client's queries use this connection too.
    const CHANNEL: Channel = Channel::Scan;
    type Response = Option<TableOutline>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// The rows that a scan of partitions reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RequestedRows {
    /// Those of a version that the node reads after the request has arrived (promise P3), if it has this schema.
    ///
    /// With `accepts_increments`, the reply sets its newest rows apart, since the query also asks other nodes.
    Current { schema_version: TableVersion, accepts_increments: bool },
    /// Those of a version that the query has already.
    Exactly(ReadView),
}

/// Scans whole partitions of one index. The response's payload is from `page_payload`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanPartitions {
    pub table: TableId,
    /// The lineage in which the partition ids and the row ids have their meaning.
    pub lineage: Lineage,
    pub partitions: Vec<PartitionId>,
    pub rows: RequestedRows,
    /// Whole containers that the client reads elsewhere.
    pub skipped_row_ids: RowIdSet,
    /// Sealed containers whose bounds the client has found to exclude the filter. A copy may lack them.
    pub pruned_row_ids: RowIdSet,
    /// Lets a copy that is still being built answer for the containers that it has.
    pub accepts_unbuilt_copies: bool,
    /// As in [`super::query::ScanPage`].
    pub plan: Bytes,
    pub programs: Vec<Bytes>,
    pub use_filter_cache: bool,
    pub timeout: Option<Duration>,
    /// Set if the client has another copy to ask. A scan that would wait longer for a thread is [`PartitionOutcome::Busy`].
    pub max_queue_delay: Option<Duration>,
    /// The version of the indexes that the client routes by. Newer ones are sent with a failure, and with any
    /// response if `accepts_indexes` is set.
    pub indexes_version: TableVersion,
    pub accepts_indexes: bool,
}

/// Some of a reply's row ids. The rest of the payload is the complete result for the other ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Increment {
    pub row_ids: RowIdSet,
    pub payload_length: usize,
}

/// What a reply covers: every row that is in one of `cells` and in `view`, except `uncovered_row_ids` (invariant I12).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionCoverage {
    pub cells: Vec<KeyCell>,
    pub view: ReadView,
    /// The payload ends with their results, in this order, which is that of their versions.
    pub increments: Vec<Increment>,
    /// Whole containers, of which the reply has no row. They include the request's `skipped_row_ids`.
    pub uncovered_row_ids: RowIdSet,
    pub statistics: ScanStatistics,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum PartitionOutcome {
    Scanned(PartitionCoverage),
    /// The result exceeds [`MAX_PARTITION_RESULT_BYTES`], or takes too long for one thread.
    TooLarge,
    /// The query needs containers too, so it must read a version and list them first.
    NeedsContainers,
    /// The table has been dropped, or has another schema or lineage. Read its version, and plan again.
    Outdated,
    /// The queue exceeds the request's `max_queue_delay`, and the node has done no work.
    Busy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanPartitionsResponse {
    pub outcome: Result<PartitionOutcome>,
    /// The changes since the request's `indexes_version`.
    pub indexes: Option<GlobalIndexesDelta>,
    /// As in [`super::query::NodeLoad`].
    pub queue_delay: Duration,
    /// The time spent on the version read and on the scan, which says nothing about the node's load.
    pub busy_time: Duration,
}

impl Request for ScanPartitions {
    const METHOD: &'static str = "query.scan_partitions";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Scan;
    type Response = ScanPartitionsResponse;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// The limits of the number and the serialized size of [`FindKeyContainers::keys`].
pub const MAX_SEARCHED_KEYS: usize = 256;
pub const MAX_SEARCHED_KEY_BYTES: usize = 16 << 10;

/// Finds the containers that have some keys of a partition that is being built, in one pass for all waiting lookups.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindKeyContainers {
    pub table: TableId,
    pub lineage: Lineage,
    pub index: GlobalIndexId,
    /// Values of the column of the index's first axis.
    pub keys: Vec<Value>,
    /// Whole, sealed containers.
    pub row_ids: RowIdSet,
    /// The rows that they store in the caller's version. A sealed container gains none, so an equal count means equal rows.
    pub row_count: u64,
}

impl Request for FindKeyContainers {
    const METHOD: &'static str = "index.find_key_containers";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Scan;
    /// `row_ids`, less the containers that have none of the keys.
    type Response = RowIdSet;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Commits all the changes or none. The leader of the table's log answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeGlobalIndexes {
    pub table: TableId,
    pub request_id: u64,
    pub base_version: TableVersion,
    pub changes: Vec<GlobalIndexChange>,
    /// The version from whose rows the new split points were chosen. No purge may have begun since.
    pub sample_version: TableVersion,
}

impl Request for ChangeGlobalIndexes {
    const METHOD: &'static str = "table.change_global_indexes";
    const IS_READ_ONLY: bool = false;
    type Response = TableVersion;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}

/// Asks the leader of the table's log for one of its few organizer leases. They save work; no promise needs them.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClaimOrganizerLease {
    pub table: TableId,
    /// Random, and the same in each request of one organizer.
    pub claimant: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseOutcome {
    /// The one primary holder also organizes the global indexes.
    Granted { is_primary: bool },
    /// The delay grows with the number of claimants, so that the leader's load does not.
    RetryAfter(Duration),
}

impl Request for ClaimOrganizerLease {
    const METHOD: &'static str = "table.claim_organizer_lease";
    /// It submits no commit.
    const IS_READ_ONLY: bool = true;
    type Response = LeaseOutcome;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}

/// A node that does not know `indexes_version` yet first reads it, and starts to build its partitions.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadIndexReport {
    pub table: TableId,
    /// `None` for a table without global indexes.
    pub indexes_version: Option<TableVersion>,
    /// Also returns the classes of queries, which hold all users' constants.
    pub lists_classes: bool,
}

impl Request for ReadIndexReport {
    const METHOD: &'static str = "index.read_report";
    const IS_READ_ONLY: bool = true;
    type Response = NodeIndexReport;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, if self.lists_classes { Right::Organizer } else { Right::Reader })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SamplePartition {
    pub table: TableId,
    pub partition: PartitionId,
}

impl Request for SamplePartition {
    const METHOD: &'static str = "index.sample_partition";
    const IS_READ_ONLY: bool = true;
    type Response = PartitionSample;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}

pub const ROWS_PER_SAMPLE_POINT: u64 = 16;
/// The limit of all the points of a [`SampleContainers`].
pub const MAX_SAMPLE_POINTS: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContainerSample {
    pub manifest: super::query::ManifestReference,
    /// Ascending positions among the stored rows. Each takes [`ROWS_PER_SAMPLE_POINT`] rows of its zone.
    pub points: Vec<u64>,
}

/// The response's payload is from `page_payload`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SampleContainers {
    pub table: TableId,
    pub columns: Vec<Column>,
    pub containers: Vec<ContainerSample>,
}

impl Request for SampleContainers {
    const METHOD: &'static str = "index.sample_containers";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    /// The number of containers before the first that failed. If that is the first of all, the call has its error.
    type Response = usize;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}
