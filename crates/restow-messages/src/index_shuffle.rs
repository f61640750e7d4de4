//! The request with which a node builds partitions of a global index from the containers.

use restow_types::{ContainerId, GlobalIndexId, Lineage, TableId, TableVersion};
use serde::{Deserialize, Serialize};

use super::index_feed::{ExtractionCursor, ExtractionTarget, RowSource};
use super::query::ManifestReference;
use crate::{Access, Channel, Request};

/// The first build of one index, or an extension of its coverage, in which all its nodes ask the same replicas for the same containers, the newest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShuffleId {
    pub lineage: Lineage,
    pub index: GlobalIndexId,
    /// The table version that created the index, or that extended it.
    pub version: TableVersion,
}

/// Reads the rows of some cells from the receiver's replicas of `sources`, in that order, until the response is full.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShuffleRows {
    pub table: TableId,
    /// With this, the receiver splits each page once, for all the cells of the index.
    pub shuffle: Option<ShuffleId>,
    pub target: ExtractionTarget,
    pub sources: Vec<RowSource>,
    /// The position in the first of `sources`.
    pub cursor: ExtractionCursor,
    /// The response ends with the page that brings it to this size.
    pub max_bytes: usize,
    /// The receiver need not buffer later containers for the caller.
    pub newest_needed_container: ContainerId,
}

/// It has no rows if the receiver is still extracting them, or waits for other nodes to read the earlier pages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShuffledRows {
    /// For each page, the payload has one batch from `page_payload` for each cell. These are their lengths.
    pub batch_lengths: Vec<usize>,
    pub finished_source_count: usize,
    /// Where the last page ended, if not at the end of its source. A first page may be of another version of its
    /// container than the requested one.
    pub position: Option<(ManifestReference, ExtractionCursor)>,
}

impl Request for ShuffleRows {
    const METHOD: &'static str = "index.shuffle_rows";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ShuffledRows;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
