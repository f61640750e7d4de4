//! Requests to the leader of a table log. Reads are linearizable, and return `None` for a dropped table.

use std::sync::Arc;

use restow_types::container::{AppendRecord, CommitId};
use restow_types::table::{
    ContainerEntry, Publication, PublishedVersion, RestoreStep, SchemaChange, Segment, TableCut, TableDelta,
    TableSnapshot, WitnessUpdate,
};
use restow_types::{
    ContainerId, ContainerVersion, ContentHash, Lineage, LogPosition, NodeId, StoredSize, TableId,
    TableLayout, TableSchema, TableVersion, VoterLog, WitnessRecord,
};
use serde::{Deserialize, Serialize};

use crate::{Access, Channel, Request, Right};

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTable {
    pub table: TableId,
    /// The version that the caller holds. With one, the response is a delta.
    pub known_version: Option<TableVersion>,
    /// Allows the response [`TableUpdate::Relays`].
    pub accepts_relay: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TableUpdate {
    Snapshot(TableSnapshot),
    Delta(TableDelta),
    /// The leader has many readers. Send [`RelayTableRead`] to one of these nodes instead, by preference the first.
    Relays(Vec<NodeId>),
}

impl Request for ReadTable {
    const METHOD: &'static str = "table.read";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableUpdate>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Reads one replica of the table's log. A response is linearizable only if [`VoterLog::is_current`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadTableReplica {
    pub table: TableId,
    /// With a version, the response has the changes since it.
    pub known_version: Option<TableVersion>,
    /// Lets a replica that has many readers reject this one, to which the leader then names relays.
    pub accepts_relay: bool,
    /// Makes a follower first commit its entries with the other followers, because the leader is late.
    pub commits_with_peers: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReplicaRead {
    /// Its `last` may be the one at the request's arrival.
    pub log: VoterLog,
    /// Includes every entry up to `log.applied`.
    pub update: Option<TableUpdate>,
}

impl Request for ReadTableReplica {
    const METHOD: &'static str = "table.read_replica";
    const IS_READ_ONLY: bool = true;
    /// `None` if the caller must ask the leader.
    type Response = Option<ReplicaRead>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Tells the leader of the table's log that the voter `successor` answers the caller's version reads much sooner.
/// The leader passes it on to `successor` when it hands over.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportSlowLeader {
    pub table: TableId,
    pub successor: NodeId,
}

impl Request for ReportSlowLeader {
    const METHOD: &'static str = "table.report_slow_leader";
    /// It submits no commit.
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Like [`ReadTable`], to any node. It answers from a read that it starts after the request has arrived.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelayTableRead {
    pub table: TableId,
    pub known_version: Option<TableVersion>,
    /// Where a relay that knows no replica of the table's log looks for one.
    pub log_replicas: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RelayedUpdate {
    pub update: TableUpdate,
    /// The voters of the table's log, as far as the relay knows them.
    pub voters: Vec<NodeId>,
}

impl Request for RelayTableRead {
    const METHOD: &'static str = "table.relay_read";
    const IS_READ_ONLY: bool = true;
    type Response = Option<RelayedUpdate>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Reads what a node needs to know of a table. Its size does not depend on the number of containers.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTableHeader {
    pub table: TableId,
    /// The version of the header that the caller holds.
    pub known_version: Option<TableVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableHeader {
    pub lineage: Lineage,
    pub version: TableVersion,
    pub schema: Arc<TableSchema>,
    /// A response omits a layout that has not changed since the request's `known_version`.
    pub layout: Option<Arc<TableLayout>>,
    /// The sum over all containers.
    pub size: StoredSize,
    pub has_global_indexes: bool,
    /// See [`TableSnapshot::get_purged_columns`].
    pub purged_columns: Vec<restow_types::Column>,
}

impl TableHeader {
    pub fn new(snapshot: &TableSnapshot, known_version: Option<TableVersion>) -> Self {
        Self {
            lineage: snapshot.lineage,
            version: snapshot.version,
            schema: snapshot.schema.clone(),
            layout: (Some(snapshot.layout_version) > known_version).then(|| snapshot.layout.clone()),
            size: snapshot.sum_sizes(),
            has_global_indexes: !snapshot.global_indexes.indexes.is_empty(),
            purged_columns: snapshot.get_purged_columns().to_vec(),
        }
    }
}

impl Request for ReadTableHeader {
    const METHOD: &'static str = "table.read_header";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableHeader>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadContainerEntry {
    pub table: TableId,
    pub container: ContainerId,
}

impl Request for ReadContainerEntry {
    const METHOD: &'static str = "table.read_container_entry";
    const IS_READ_ONLY: bool = true;
    /// `InvalidInput` if the table lacks the container.
    type Response = Option<Arc<ContainerEntry>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Reports that appends to `container` make no progress. The leader seals it if most of its replicas cannot store them.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckOpenContainer {
    pub table: TableId,
    pub container: ContainerId,
}

impl Request for CheckOpenContainer {
    const METHOD: &'static str = "table.check_open_container";
    const IS_READ_ONLY: bool = false;
    /// Whether the container is sealed.
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Appender)
    }
}

/// Describes an earlier version. A future one is `InvalidInput`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTableCut {
    pub table: TableId,
    pub version: TableVersion,
}

impl Request for ReadTableCut {
    const METHOD: &'static str = "table.read_cut";
    const IS_READ_ONLY: bool = true;
    type Response = Option<TableCut>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Returns the schema of `version`, and then the few before it, newest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSchemas {
    pub table: TableId,
    pub version: TableVersion,
}

impl Request for ReadSchemas {
    const METHOD: &'static str = "table.read_schemas";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Vec<Arc<TableSchema>>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Returns `None` if `version` of `container` is not published. It also answers for a dropped table, whose
/// publications are final, until the table's log is deleted.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindTableVersion {
    pub table: TableId,
    pub container: ContainerId,
    pub version: ContainerVersion,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FoundTableVersion {
    /// The first table version that includes the container version.
    pub table_version: TableVersion,
    /// The container's latest published version and its manifest hash, unless the table log has forgotten it.
    pub latest: Option<(ContainerVersion, ContentHash)>,
}

impl Request for FindTableVersion {
    const METHOD: &'static str = "table.find_table_version";
    const IS_READ_ONLY: bool = true;
    type Response = Option<FoundTableVersion>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Lists the latest `limit` published container versions, oldest first. The node caps `limit`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListPublications {
    pub table: TableId,
    pub limit: usize,
}

impl Request for ListPublications {
    const METHOD: &'static str = "table.list_publications";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Vec<PublishedVersion>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Publishes a committed container version. `position` is the leader's applied position, in its own term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    pub table: TableId,
    pub container: ContainerId,
    pub publication: Publication,
    /// The manifest hash of a version that `publication` descends from, and that the leader expects to be published.
    pub base_hash: ContentHash,
    pub position: LogPosition,
    /// Includes every append that this publishes.
    pub appends: Vec<AppendRecord>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PublishResponse {
    Published {
        /// The first table version that includes the container version.
        version: TableVersion,
        /// Whether the container must send [`ImportAppends`].
        needs_import: bool,
        log_position: TableLogPosition,
    },
    /// The leader may acknowledge nothing more.
    Fenced(WitnessRecord),
    /// The container is sealed at this publication, and must discard its later commits.
    Sealed(Box<Publication>),
    /// The published version is not the request's base.
    OtherBase { record: WitnessRecord, version: ContainerVersion, manifest_hash: ContentHash },
}

impl Request for Publish {
    const METHOD: &'static str = "table.publish";
    const IS_READ_ONLY: bool = false;
    type Response = PublishResponse;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// A committed position of a table's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableLogPosition {
    pub table: TableId,
    pub position: LogPosition,
}

/// Makes a node outside a table's log store its position, or forget it once the table is dropped.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordLogPosition {
    pub position: TableLogPosition,
    pub is_dropped: bool,
}

impl Request for RecordLogPosition {
    const METHOD: &'static str = "table.record_log_position";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads and repairs a node's Raft log and its segments of the table's log, and returns what was wrong.
#[derive(Debug, Serialize, Deserialize)]
pub struct VerifyLogs {
    pub table: TableId,
}

impl Request for VerifyLogs {
    const METHOD: &'static str = "table.verify_logs";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<String>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Organizer)
    }
}

/// Looks up the ids of appends to `container` among the table's published appends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAppends {
    pub table: TableId,
    pub container: ContainerId,
    pub ids: Vec<CommitId>,
    /// Asks for the published end of this source too.
    pub source: Option<String>,
    /// The `table_version` of an earlier response. Any replica whose state is at least that new, and has the same name and
    /// none of the ids, answers without a read barrier.
    pub min_version: Option<(Lineage, TableVersion)>,
}

/// The lookup covers the earlier containers of the routing keys, and this one up to `published_version`.
#[derive(Debug, Serialize, Deserialize)]
pub struct FoundAppends {
    pub table_version: (Lineage, TableVersion),
    pub published_version: ContainerVersion,
    pub name_version: TableVersion,
    pub appends: Vec<AppendRecord>,
    pub source_end: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FindAppendsResponse {
    Checked(FoundAppends),
    /// This container of the stream has yet to send its last [`ImportAppends`].
    AwaitsImport(Arc<ContainerEntry>),
    /// The table has been dropped, and had published none of the appends.
    Dropped,
}

impl Request for FindAppends {
    const METHOD: &'static str = "table.find_appends";
    const IS_READ_ONLY: bool = true;
    type Response = Option<FindAppendsResponse>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// The requests of one node to one table log that arrived while its earlier ones were in flight.
#[derive(Debug, Serialize, Deserialize)]
pub struct Batch<R>(pub Vec<Arc<R>>);

pub trait BatchableRequest: Request + Clone {
    const BATCH_METHOD: &'static str;
}

impl BatchableRequest for Publish {
    const BATCH_METHOD: &'static str = "table.publish_batch";
}

impl BatchableRequest for FindAppends {
    const BATCH_METHOD: &'static str = "table.find_appends_batch";
}

impl<R: BatchableRequest> Request for Batch<R> {
    const METHOD: &'static str = R::BATCH_METHOD;
    const LABEL: &'static str = R::LABEL;
    const IS_READ_ONLY: bool = R::IS_READ_ONLY;
    /// `None` for a request that has failed, possibly with an effect. Sent alone, it gets its retries and its error.
    type Response = Vec<Option<R::Response>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// See `TableCommand::ImportAppends`. The response says whether to send the next page.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportAppends {
    pub table: TableId,
    pub container: ContainerId,
    pub appends: Vec<AppendRecord>,
    pub is_last_page: bool,
}

impl Request for ImportAppends {
    const METHOD: &'static str = "table.import_appends";
    const IS_READ_ONLY: bool = false;
    type Response = bool;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes any replica copy a segment, before the entry that names it is proposed.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopySegment {
    pub table: TableId,
    pub segment: Segment,
    pub source: NodeId,
}

impl Request for CopySegment {
    const METHOD: &'static str = "table.copy_segment";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads a piece of a segment from any replica.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSegment {
    pub table: TableId,
    pub segment: Segment,
    pub offset: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReadSegmentResponse {
    /// The payload is the piece.
    Found,
    /// No current or future state names the segment.
    Garbage,
}

impl Request for ReadSegment {
    const METHOD: &'static str = "table.read_segment";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ReadSegmentResponse;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Changes a container's witness record, and returns the record at or after that change.
#[derive(Debug, Serialize, Deserialize)]
pub struct UpdateWitness {
    pub table: TableId,
    pub container: ContainerId,
    pub update: WitnessUpdate,
}

impl Request for UpdateWitness {
    const METHOD: &'static str = "table.update_witness";
    const IS_READ_ONLY: bool = false;
    type Response = WitnessRecord;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AlterTable {
    pub table: TableId,
    pub change: SchemaChange,
    /// Random, and the same in each retry.
    pub request_id: u128,
    /// The request fails with `Conflict` if the table's schema or name has changed since this version.
    pub base_version: TableVersion,
}

impl Request for AlterTable {
    const METHOD: &'static str = "table.alter";
    const IS_READ_ONLY: bool = false;
    type Response = TableVersion;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Admin)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RestoreTable {
    pub table: TableId,
    pub step: RestoreStep,
}

impl Request for RestoreTable {
    const METHOD: &'static str = "table.restore";
    const IS_READ_ONLY: bool = false;
    type Response = TableVersion;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Admin)
    }
}

/// Starts a new name version unless one has started since `base_version`, and returns once no append that relies on
/// an earlier one can be published.
#[derive(Debug, Serialize, Deserialize)]
pub struct InvalidateName {
    pub table: TableId,
    pub base_version: TableVersion,
}

impl Request for InvalidateName {
    const METHOD: &'static str = "table.invalidate_name";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Commits in the table's log a drop that the directory has begun. The directory then releases the name.
#[derive(Debug, Serialize, Deserialize)]
pub struct DropTable {
    pub table: TableId,
    /// See `TableCommand::DropUnchanged`.
    pub contents_hash: Option<restow_types::ContentHash>,
}

impl Request for DropTable {
    const METHOD: &'static str = "table.drop";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// See `TableCommand::SetReplicas`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetReplicas {
    pub table: TableId,
    pub container: ContainerId,
    pub replicas: Vec<NodeId>,
    pub placement_version: u64,
}

impl Request for SetReplicas {
    const METHOD: &'static str = "table.set_replicas";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// See `TableCommand::Rewind`.
#[derive(Debug, Serialize, Deserialize)]
pub struct RewindContainer {
    pub table: TableId,
    pub container: ContainerId,
    pub publication: Publication,
    /// Takes the place of `publication` if the survivor's history may differ from the published one.
    pub fork: Option<Box<restow_types::table::ContainerFork>>,
    pub fence_term: u64,
}

impl Request for RewindContainer {
    const METHOD: &'static str = "table.rewind_container";
    const IS_READ_ONLY: bool = false;
    type Response = WitnessRecord;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
