//! Requests by which a table's write streams follow its load, and reads of their routes and source offsets.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use restow_types::container::ContainerDefinition;
use restow_types::table::{ContainerEntry, TableOptions, TableSnapshot};
use restow_types::{
    ContainerKey, Error, Lineage, NodeId, Result, TableId, TableLayout, TableSchema, TableVersion,
};
use serde::{Deserialize, Serialize};

use crate::table::TableUpdate;
use crate::{Access, Request, Right};

/// The time that one [`ReportStreamLoad`] covers.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);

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

/// A linearizable read of what an append needs to know of the current version. Its cost does not grow with the table.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAppendRoute {
    pub table: TableId,
    /// Of the schema and the layout that the caller has.
    pub known_versions: Option<DefinitionVersions>,
}

/// While these are equal, an append encodes the same blocks for the same table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefinitionVersions {
    lineage: Lineage,
    name_version: TableVersion,
    schema_version: TableVersion,
    layout_version: TableVersion,
}

impl From<&TableSnapshot> for DefinitionVersions {
    fn from(snapshot: &TableSnapshot) -> Self {
        let TableSnapshot { lineage, name_version, schema_version, layout_version, .. } = *snapshot;
        Self { lineage, name_version, schema_version, layout_version }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AppendRoutes {
    version: TableVersion,
    options: TableOptions,
    definition_versions: DefinitionVersions,
    /// Omitted if the caller has them.
    definition: Option<(Arc<TableSchema>, Arc<TableLayout>)>,
    /// Each with its stream and its replicas.
    open_containers: Vec<(ContainerDefinition, u32, Vec<NodeId>)>,
    /// The likely leaders of the containers that open next.
    pub next_leaders: Vec<NodeId>,
}

impl AppendRoutes {
    pub fn new(snapshot: &TableSnapshot, request: &ReadAppendRoute, next_leaders: Vec<NodeId>) -> Self {
        let definition_versions = snapshot.into();
        let open_containers = snapshot.iter_open_containers();
        Self {
            version: snapshot.version,
            options: snapshot.options,
            definition_versions,
            definition: (request.known_versions != Some(definition_versions))
                .then(|| (snapshot.schema.clone(), snapshot.layout.clone())),
            open_containers: open_containers
                .map(|it| (it.definition, it.stream, it.replicas.clone()))
                .collect(),
            next_leaders,
        }
    }

    /// Returns the **append view** of the version: a snapshot that has only the open containers, as if they were empty,
    /// and no global index. `known` has the request's `known_versions`.
    pub fn into_view(self, table: TableId, known: Option<&TableSnapshot>) -> Result<TableSnapshot> {
        let Self { version, options, definition_versions, definition, open_containers, .. } = self;
        let known = known.filter(|known| definition_versions == (*known).into());
        let definition = definition.or_else(|| known.map(|it| (it.schema.clone(), it.layout.clone())));
        let (schema, layout) = definition
            .ok_or_else(|| Error::internal(format!("the routes of table {table} lack its schema")))?;
        let DefinitionVersions { lineage, name_version, schema_version, layout_version } =
            definition_versions;
        let mut view = TableSnapshot {
            lineage,
            version,
            name_version,
            schema_version,
            layout,
            layout_version,
            ..TableSnapshot::new(table, schema, options)
        };
        for (definition, stream, replicas) in open_containers {
            let publication = Default::default();
            let entry = ContainerEntry { definition, stream, replicas, publication, changed_at: version };
            view.containers.insert(Arc::new(entry));
        }
        Ok(view)
    }
}

impl Request for ReadAppendRoute {
    const METHOD: &'static str = "table.read_append_route";
    const IS_READ_ONLY: bool = true;
    /// `None` for a dropped table.
    type Response = Option<AppendRoutes>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}
