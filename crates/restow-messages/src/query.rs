//! Reads of one container version, which any replica answers without a leader (invariant I2).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use restow_types::table::{ContainerEntry, DeletionView};
use restow_types::{
    BlockId, ContainerId, ContainerKey, ContainerVersion, ContentHash, Error, Lineage, Manifest, NodeId,
    PageOptions, Result, ScanCursor, ScanStatistics, Stripe, TableId, TableVersion, VoterLog,
};
use serde::{Deserialize, Serialize};

use crate::{Access, Channel, Request, Right};

/// The limit of [`ScanPage::tasks`].
pub const MAX_SCAN_TASKS: usize = 4096;
/// Only a scan of at most this many containers makes them hot, and goes to read caches.
pub const MAX_HOT_SCAN_TASKS: usize = 4;
/// A query whose pages have used this much CPU time is a long scan, which has its own queue.
pub const LONG_SCAN_SERVICE_TIME: Duration = Duration::from_millis(40);
/// The limit of [`ReadBlockRanges::ranges`].
pub const MAX_READ_RANGES: usize = 1 << 16;
/// The limit of the total length of [`ReadBlockRanges::ranges`].
pub const MAX_READ_BYTES: u64 = 64 << 20;

/// One version of a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestReference {
    pub container: ContainerId,
    pub version: ContainerVersion,
    /// The published hash. `None` only when a reorganization is planned against an earlier version, which the
    /// commit rule checks.
    pub hash: Option<ContentHash>,
}

impl ManifestReference {
    pub fn for_published_version(entry: &ContainerEntry) -> Self {
        let publication = &entry.publication;
        Self {
            container: entry.definition.id,
            version: publication.version,
            hash: Some(publication.manifest_hash),
        }
    }
}

/// The part of one container that remains to be scanned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanTask {
    pub manifest: ManifestReference,
    pub stripe: Stripe,
    pub cursor: ScanCursor,
    /// Hides the rows appended after an earlier table version.
    pub row_count_limit: Option<u64>,
    pub deletions: Option<DeletionView>,
}

/// Scans until a limit of `options` is reached. The response's payload is from `page_payload`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanPage {
    pub table: TableId,
    /// A serialized `restow_scan::ScanPlan`. The thread that scans decodes it, so a queued page stays small.
    pub plan: Bytes,
    /// The binary modules that the plan calls, by index.
    pub programs: Vec<Bytes>,
    pub tasks: Vec<ScanTask>,
    pub options: PageOptions,
    /// The CPU time that the query's earlier pages took. A node runs the least-served queries first.
    pub service_time: Duration,
    /// The number of nodes that the query asked at its start. Organizers decide on global indexes by it.
    pub fan_out: u32,
    /// How much longer the client waits. A node rejects a page that it cannot start in time.
    pub timeout: Option<Duration>,
    /// If not empty, the node scans its read cache, which it fills from these replicas of every task's container.
    pub read_cache_sources: Vec<NodeId>,
    /// The table version that the client assumes to be current. See [`ScanPageResponse::table_log`].
    pub assumed_version: Option<(Lineage, TableVersion)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The time that the node needs for the short queries that wait now. After a rejection it is the retry hint.
    pub queue_delay: Duration,
    /// For each task of a request with at most [`MAX_HOT_SCAN_TASKS`]: whether many scans read its container.
    pub is_hot: Vec<bool>,
    /// `None` while a thread for long scans is idle.
    pub long_scans: Option<LongScanLoad>,
}

/// What a new long scan of the caller would share a node with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LongScanLoad {
    /// The CPU time that long scans get in a second.
    pub core_count: f32,
    /// The caller's connection gets one part in this many.
    pub flow_count: u32,
    /// The pages between which the connection already divides its part.
    pub connection_page_count: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanPageResponse {
    /// For each task: where to resume, `None` if it is finished, or why this replica did not scan it.
    pub outcomes: Vec<Result<Option<ScanCursor>>>,
    pub statistics: ScanStatistics,
    pub service_time: Duration,
    pub load: NodeLoad,
    /// The node's response in a quorum read, if its replica of the table's log has [`ScanPage::assumed_version`].
    pub table_log: Option<VoterLog>,
}

impl Request for ScanPage {
    const METHOD: &'static str = "query.scan_page";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Scan;
    type Response = ScanPageResponse;

    fn get_channel(&self) -> Channel {
        if self.assumed_version.is_some() { Channel::SingleScan } else { Self::CHANNEL }
    }

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Lists the node's replicas of a table's containers. No log records those of a dropped table or an expired container.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHeldContainers {
    pub table: TableId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldContainers {
    pub containers: Vec<ContainerId>,
    /// Whether the node knows that the table has been dropped.
    pub is_table_dropped: bool,
}

impl Request for ListHeldContainers {
    const METHOD: &'static str = "query.list_held_containers";
    const IS_READ_ONLY: bool = true;
    type Response = HeldContainers;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadManifest {
    pub table: TableId,
    pub manifest: ManifestReference,
}

impl Request for ReadManifest {
    const METHOD: &'static str = "query.read_manifest";
    const IS_READ_ONLY: bool = true;
    type Response = Arc<Manifest>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Reads parts of a block of `version`. The response's payload is their concatenation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlockRanges {
    pub container: ContainerKey,
    pub version: ContainerVersion,
    pub block: BlockId,
    pub ranges: Vec<Range<u64>>,
}

impl ReadBlockRanges {
    /// Divides the response's payload into one buffer per range.
    pub fn split_payload(&self, mut payload: Bytes) -> Result<Vec<Bytes>> {
        let Self { ranges, block, .. } = self;
        let lengths =
            ranges.iter().map(|range| range.end.saturating_sub(range.start).min(MAX_READ_BYTES + 1));
        if payload.len() as u64 != lengths.clone().sum::<u64>() {
            let byte_count = payload.len();
            return Err(Error::internal(format!(
                "received {byte_count} bytes for {ranges:?} of block {block}"
            )));
        }
        Ok(lengths.map(|length| payload.split_to(length as usize)).collect())
    }
}

impl Request for ReadBlockRanges {
    const METHOD: &'static str = "query.read_block_ranges";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.container.table, Right::Reader)
    }
}
