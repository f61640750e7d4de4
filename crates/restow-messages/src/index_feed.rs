//! Requests between nodes that keep the partitions of global indexes current.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use restow_types::table::TableSnapshot;
use restow_types::{
    BlockId, Column, ContentHash, GlobalIndexId, KeyAxis, KeyCell, Lineage, NodeId, PartitionId, RowIdSet,
    SegmentHeader, TableId,
};
use serde::{Deserialize, Serialize};

use super::query::ManifestReference;
use crate::{Access, Channel, Request};

/// The limit of a list of [`RowSource`]s.
pub const MAX_ROW_SOURCES: usize = 1024;

/// Where to read some published rows of one container.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowSource {
    pub manifest: ManifestReference,
    pub replicas: Vec<NodeId>,
    /// For a sealed container, it can extend past the last row.
    pub row_offsets: Range<u64>,
    pub row_count: u64,
}

impl RowSource {
    /// Lists the sources of the rows of `snapshot` that are in `row_ids`, or the first of them.
    pub fn list_sources(snapshot: &TableSnapshot, row_ids: &RowIdSet) -> Vec<Self> {
        let row_ids = snapshot.containers.list_row_ids().to_intersection(row_ids);
        let sources = row_ids.iter_container_ranges().filter_map(|(container, row_offsets)| {
            let entry = snapshot.get_container(container)?;
            let end = row_offsets.end.min(entry.publication.statistics.row_count);
            Some(Self {
                manifest: ManifestReference::for_published_version(entry),
                replicas: entry.replicas.clone(),
                row_count: end.saturating_sub(row_offsets.start),
                row_offsets,
            })
        });
        sources.take(MAX_ROW_SOURCES).collect()
    }

    pub fn get_row_ids(&self) -> RowIdSet {
        RowIdSet::for_container(self.manifest.container, self.row_offsets.clone())
    }
}

/// The rows of some partitions of one index, in one batch. A batch for each would cost more than its few rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedPartitionRows {
    pub index: GlobalIndexId,
    /// In the order of the rows.
    pub row_counts: Vec<(PartitionId, u32)>,
    /// In the encoding of a page.
    pub payload: Bytes,
}

/// The rows of one data block for the partitions of one node. It names each partition, also one that gets no row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockPart {
    pub destination: NodeId,
    pub table: TableId,
    /// The lineage in which the ids of the indexes and the partitions have their meaning.
    pub lineage: Lineage,
    pub block_hash: ContentHash,
    /// An index can have several. A `_row_id` here is the row's offset in the block.
    pub batches: Vec<EncodedPartitionRows>,
}

impl BlockPart {
    pub fn sum_bytes(&self) -> usize {
        let get_bytes = |it: &EncodedPartitionRows| it.payload.len() + size_of_val(&it.row_counts[..]);
        size_of::<Self>() + self.batches.iter().map(get_bytes).sum::<usize>()
    }
}

/// The receiver keeps its own parts until their blocks are published, and forwards the others. It may drop any.
#[derive(Debug, Serialize, Deserialize)]
pub struct PushRows {
    pub parts: Vec<BlockPart>,
    /// Set for the parts of a large append. The receiver answers once it has ordered and encoded them.
    pub is_bulk: bool,
    /// Set while the sender's appends wait for congested nodes. Only then does the receiver poll those that it forwards to.
    pub has_waiting_appends: bool,
}

impl Request for PushRows {
    const METHOD: &'static str = "index.push_rows";
    /// It submits no commit.
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Append;
    /// Those of the receiver, and of the nodes to which it sends rows, that get new rows faster than they write them.
    type Response = Vec<NodeId>;

    fn get_channel(&self) -> Channel {
        if self.is_bulk { Channel::Bulk } else { Self::CHANNEL }
    }

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Some cells of one index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtractionTarget {
    pub axes: Vec<KeyAxis>,
    /// The first is `_row_id`.
    pub columns: Vec<Column>,
    pub cells: Vec<KeyCell>,
}

/// A position in a manifest. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExtractionCursor {
    pub block_index: usize,
    pub zone_index: usize,
}

/// Reads the rows of some cells from a replica of a container, until the response is full.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtractRows {
    pub table: TableId,
    pub manifest: ManifestReference,
    pub row_offsets: Range<u64>,
    pub targets: Arc<[ExtractionTarget]>,
    pub cursor: ExtractionCursor,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ExtractedRows {
    /// The payload has one batch for each target, in the encoding of a page, with the rows of one cell after another.
    /// Each item is a batch's length in bytes, and the row count of each cell.
    pub batches: Vec<(usize, Vec<u32>)>,
    pub next_cursor: Option<ExtractionCursor>,
}

impl Request for ExtractRows {
    const METHOD: &'static str = "index.extract_rows";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Append;
    type Response = ExtractedRows;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Lists the segments of a node's copy of a partition that have any of `row_ids`. The copy may lack some rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListSegments {
    pub table: TableId,
    pub lineage: Lineage,
    pub partition: PartitionId,
    pub row_ids: RowIdSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SegmentListing {
    /// The newest first. Older ones are left to a later listing if these have many blocks.
    pub headers: Vec<SegmentHeader>,
    /// The rows that the copy holds in no segment yet.
    pub tail_row_ids: RowIdSet,
    pub state: DonorState,
}

/// Whether a later listing of a copy will have the rows that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DonorState {
    Current,
    /// It is new in a first build, and has yet to take the slices that are finished.
    Joining,
    /// Its disk or its version reads fail.
    Stalled,
}

impl Request for ListSegments {
    const METHOD: &'static str = "index.list_segments";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = SegmentListing;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// A kind of a copy's maintenance. A copy runs one job of each kind at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaintenanceJob {
    Flush,
    /// A spill, or a merge that is smaller.
    Spill,
    Merge,
}

/// From a secondary copy that is about to run `job` on `row_ids`, to the primary. That finishes its own job of the kind,
/// runs a flush or a spill if it has yet to, and lists the outputs.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShareMaintenance {
    pub table: TableId,
    pub lineage: Lineage,
    pub partition: PartitionId,
    pub job: MaintenanceJob,
    pub row_ids: RowIdSet,
}

impl Request for ShareMaintenance {
    const METHOD: &'static str = "index.share_maintenance";
    /// It submits no commit.
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    /// Each segment, and whether it is buffered.
    type Response = Vec<(SegmentHeader, bool)>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// The response's payload is the block. It fails with `Unavailable` once the segment has been merged.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSegmentBlock {
    pub table: TableId,
    pub partition: PartitionId,
    /// The hash of the segment's manifest.
    pub segment: ContentHash,
    pub block: BlockId,
}

impl Request for ReadSegmentBlock {
    const METHOD: &'static str = "index.read_segment_block";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
