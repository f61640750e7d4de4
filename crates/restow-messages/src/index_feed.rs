//! Requests between nodes that keep the partitions of global indexes current.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use restow_types::table::{OutlineUpdate, TableSnapshot, VersionSummary};
use restow_types::{
    AppliedLog, BlockId, Column, ContentHash, GlobalIndexId, KeyAxis, KeyCell, Lineage, NodeId, PartitionId,
    RowIdSet, SegmentHeader, TableId,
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

    /// Removes the leading rows that are in `row_ids`. Returns whether any row id remains.
    pub fn remove_first_rows(&mut self, row_ids: &RowIdSet) -> bool {
        let remaining = self.get_row_ids().to_difference(row_ids);
        let Some((_, offsets)) = remaining.iter_container_ranges().next() else { return false };
        self.row_count = self.row_count.saturating_sub(offsets.start - self.row_offsets.start);
        self.row_offsets.start = offsets.start;
        true
    }

    pub fn get_row_ids(&self) -> RowIdSet {
        RowIdSet::for_container(self.manifest.container, self.row_offsets.clone())
    }
}

/// A linearizable read by the leader of the table's log. `None` is a dropped table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOutline {
    pub table: TableId,
    pub known: Option<VersionSummary>,
}

impl Request for ReadOutline {
    const METHOD: &'static str = "table.read_outline";
    const IS_READ_ONLY: bool = true;
    /// With the sources of the rows that `known` lacks.
    type Response = Option<(OutlineUpdate, Vec<RowSource>)>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// One replica's part of a quorum read. It answers once it has applied its whole log.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadReplicaOutline(pub ReadOutline);

impl Request for ReadReplicaOutline {
    const METHOD: &'static str = "table.read_replica_outline";
    const IS_READ_ONLY: bool = true;
    /// `None` if the caller must ask the leader.
    type Response = Option<(AppliedLog, (OutlineUpdate, Vec<RowSource>))>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// The leader of the table's log answers. The list is empty in another lineage.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRowSources {
    pub table: TableId,
    pub lineage: Lineage,
    pub row_ids: RowIdSet,
}

impl Request for ListRowSources {
    const METHOD: &'static str = "table.list_row_sources";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<RowSource>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// For each listed partition, all the rows of its cell that have one of `row_ids`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewRows {
    pub row_ids: RowIdSet,
    pub batches: Vec<EncodedPartitionRows>,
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

/// Like [`ReadOutline`], to a relay, which answers from a read that it starts after the request has arrived.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFeed {
    pub table: TableId,
    pub known: Option<VersionSummary>,
    pub partitions: Arc<[PartitionId]>,
}

impl Request for ReadFeed {
    const METHOD: &'static str = "index.read_feed";
    const IS_READ_ONLY: bool = true;
    /// With those of the rows that `known` lacks that the relay still has.
    type Response = Option<(OutlineUpdate, Vec<NewRows>)>;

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

/// Lists the segments of a node's copy of a partition, if it is built.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListSegments {
    pub table: TableId,
    pub lineage: Lineage,
    pub partition: PartitionId,
}

impl Request for ListSegments {
    const METHOD: &'static str = "index.list_segments";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = Vec<SegmentHeader>;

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
