//! Requests by which a table's write streams follow its load, and reads of their routes and source offsets.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use restow_types::table::TableSnapshot;
use restow_types::{ContainerId, ContainerKey, Lineage, NodeId, TableId, TableVersion};
use serde::{Deserialize, Serialize};

use crate::table::TableUpdate;
use crate::{Access, Request, Right};

/// What the appends to a write stream did during some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamLoad {
    /// Of the committed appends.
    pub append_count: u64,
    pub row_count: u64,
    /// Of the staged blocks.
    pub byte_count: u64,
    /// Summed over the appends: the time before their admission, and after it.
    pub queue_time: Duration,
    pub upload_time: Duration,
    /// The least and the greatest hash of their routing keys.
    pub key_hashes: Option<(u32, u32)>,
}

impl AddAssign for StreamLoad {
    fn add_assign(&mut self, other: Self) {
        self.append_count += other.append_count;
        self.row_count += other.row_count;
        self.byte_count += other.byte_count;
        self.queue_time += other.queue_time;
        self.upload_time += other.upload_time;
        let bounds = self.key_hashes.into_iter().chain(other.key_hashes);
        self.key_hashes = bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
    }
}

/// From a container's leader to the table log's. The response says whether the table log needs more reports.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportStreamLoad {
    pub key: ContainerKey,
    /// Since the previous report.
    pub load: StreamLoad,
}

impl Request for ReportStreamLoad {
    const METHOD: &'static str = "table.report_stream_load";
    const IS_READ_ONLY: bool = true;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Precedes a split or a merge, so that its seal discards no work: holds back new appends for a moment, and waits for
/// the open ones to be published. The response is false if the container should stay open for a large append.
#[derive(Debug, Serialize, Deserialize)]
pub struct DrainAppends {
    pub key: ContainerKey,
}

impl Request for DrainAppends {
    const METHOD: &'static str = "container.drain_appends";
    const IS_READ_ONLY: bool = true;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Splits the hash range `stream` into `part_count` streams now, or with 1 merges its streams. Later loads can undo it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeStreams {
    pub table: TableId,
    pub stream: u32,
    pub part_count: u32,
    /// The number of containers to place ahead of later seals.
    pub pending_count: u32,
}

impl Request for ChangeStreams {
    const METHOD: &'static str = "table.change_streams";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSourceOffsets {
    pub table: TableId,
    pub includes_snapshot: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SourceOffsets {
    /// The exclusive end of each source's offsets.
    pub ends: BTreeMap<String, u64>,
    /// The table version that has exactly those offsets.
    pub snapshot: Option<TableUpdate>,
}

impl Request for ReadSourceOffsets {
    const METHOD: &'static str = "table.read_source_offsets";
    const IS_READ_ONLY: bool = true;
    /// `None` for a dropped table.
    type Response = Option<SourceOffsets>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// A linearizable read of what an append needs to know of the current version.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAppendRoute {
    pub table: TableId,
    pub routing_key: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRoute {
    pub lineage: Lineage,
    /// The versions that last changed the table's name, its schema and its layout.
    pub definition_versions: [TableVersion; 3],
    /// The open container of the routing key.
    pub container: ContainerId,
    pub replicas: Vec<NodeId>,
}

impl AppendRoute {
    pub fn find(snapshot: &TableSnapshot, routing_key: &str) -> Option<Self> {
        let entry = snapshot.route_append(routing_key).filter(|_| !snapshot.options.is_restoring)?;
        Some(Self {
            lineage: snapshot.lineage,
            definition_versions: [snapshot.name_version, snapshot.schema_version, snapshot.layout_version],
            container: entry.definition.id,
            replicas: entry.replicas.clone(),
        })
    }

    /// Returns whether an append would encode the same blocks for the same table.
    pub fn has_same_definition(&self, other: &Self) -> bool {
        (self.lineage, self.definition_versions) == (other.lineage, other.definition_versions)
    }
}

impl Request for ReadAppendRoute {
    const METHOD: &'static str = "table.read_append_route";
    const IS_READ_ONLY: bool = true;
    /// `None` if the table takes no appends.
    type Response = Option<AppendRoute>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}
