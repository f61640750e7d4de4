//! One version of a table, as the table log and clients hold it.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    ContainerId, ContainerKey, ContainerVersion, ContentHash, Error, ErrorCode, GlobalIndexes,
    GlobalIndexesDelta, Lineage, NodeId, Result, RowIdSet, Statistics, StoredSize, TableId, TableLayout,
    TableSchema, TableVersion,
};

use super::{AppendedRows, ContainerList, DeletionSummary, PublishedAppend, Purge, RecentAppends};
use crate::container::{ContainerDefinition, SourceAppend};

pub const MAX_WRITE_STREAMS: u32 = 1024;
const MIN_RETENTION_MS: u64 = 1000;
/// With `container_rows` unset, no container is smaller.
pub const MIN_AUTOMATIC_ROWS: u64 = 50_000_000;

/// The first two settings are fixed when a table is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableOptions {
    /// The number of containers that take appends at one time. The default is [`Self::AUTOMATIC_WRITE_STREAMS`].
    pub write_streams: u32,
    /// The append that brings a container to this many rows seals it. The default is
    /// [`Self::AUTOMATIC_CONTAINER_ROWS`].
    pub container_rows: u64,
    /// A container expires this long after its seal. `None` keeps every row.
    pub retention_ms: Option<u64>,
    /// Whether a restore is still filling the table. Clients then neither query nor change it.
    pub is_restoring: bool,
}

impl Default for TableOptions {
    fn default() -> Self {
        Self {
            write_streams: Self::AUTOMATIC_WRITE_STREAMS,
            container_rows: Self::AUTOMATIC_CONTAINER_ROWS,
            retention_ms: None,
            is_restoring: false,
        }
    }
}

impl TableOptions {
    /// The value of `container_rows` that lets the size of containers follow the ingest rate.
    pub const AUTOMATIC_CONTAINER_ROWS: u64 = 0;
    /// The value of `write_streams` that lets the number of streams follow the load.
    pub const AUTOMATIC_WRITE_STREAMS: u32 = 0;

    /// Returns the value of `write_streams` for the count that a user has given, if any.
    pub fn convert_write_streams(count: Option<u32>) -> Result<u32> {
        match count {
            None => Ok(Self::AUTOMATIC_WRITE_STREAMS),
            Some(count @ 1..=MAX_WRITE_STREAMS) => Ok(count),
            Some(count) => Err(Error::invalid_input(format!(
                "write_streams is {count}; it must be from 1 to {MAX_WRITE_STREAMS}, or unset to follow the load"
            ))),
        }
    }

    /// No append seals a container with fewer rows.
    pub fn get_min_container_rows(&self) -> u64 {
        match self.container_rows {
            Self::AUTOMATIC_CONTAINER_ROWS => MIN_AUTOMATIC_ROWS,
            row_count => row_count,
        }
    }

    pub fn validate(&self) -> Result<()> {
        Self::convert_write_streams(Some(self.get_initial_stream_count()))?;
        if let Some(retention_ms @ ..MIN_RETENTION_MS) = self.retention_ms {
            return Err(Error::invalid_input(format!(
                "retention is {retention_ms} ms; it must be at least '1s', or 'none' to keep every row"
            )));
        }
        Ok(())
    }
}

/// What the table log records about a container version. The default describes an empty container.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Publication {
    pub version: ContainerVersion,
    /// The term of the log entry that made `version`.
    pub term: u64,
    pub manifest_hash: ContentHash,
    pub statistics: Statistics,
    pub is_sealed: bool,
    pub size: StoredSize,
    /// The deleted rows that no block holds any more. `statistics` count them as rows of nulls.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub purged_row_count: u64,
    /// In order of version. The table log takes them out, so they are empty in a [`ContainerEntry`].
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub source_appends: Vec<SourceAppend>,
    /// The table log moves these to [`TableSnapshot::recent_appends`].
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub appended_rows: Option<Box<AppendedRows>>,
    /// Present if the container holds deletions. `statistics` describe the stored rows, deleted ones included.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub deletions: Option<Box<DeletionSummary>>,
}

impl Publication {
    /// Returns the row offset that the next appended row gets. No offset is used twice.
    pub fn get_next_offset(&self) -> u64 {
        self.statistics.row_count
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContainerEntry {
    pub definition: ContainerDefinition,
    /// The number of a fixed write stream, or else of a [`HashRange`](super::HashRange).
    pub stream: u32,
    /// Empty until the directory has placed the container.
    pub replicas: Vec<NodeId>,
    pub publication: Publication,
    /// The table version that last changed this entry.
    pub changed_at: TableVersion,
}

impl ContainerEntry {
    /// Returns the ids of the offsets below `end_offset`, and of all later offsets if no row can ever follow them.
    pub fn list_row_ids(&self, end_offset: u64) -> RowIdSet {
        let is_final = self.publication.is_sealed && end_offset == self.publication.get_next_offset();
        RowIdSet::for_container(self.definition.id, 0..if is_final { u64::MAX } else { end_offset })
    }

    /// Returns whether a container's state with these values has yet to follow this entry's seal.
    pub fn is_sealed_against(&self, is_sealed: bool, row_count: u64) -> bool {
        self.publication.is_sealed && !(is_sealed && row_count == self.publication.statistics.row_count)
    }

    pub fn needs_placement(&self) -> bool {
        self.replicas.is_empty()
    }
}

/// A lineage that an incarnation has ended. A lost history may have continued it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestor {
    pub lineage: Lineage,
    /// The last version that the next lineage has inherited.
    pub version: TableVersion,
    /// The ids that were free in that version, and so can name other rows in the next lineage.
    pub free_row_ids: RowIdSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableSnapshot {
    pub id: TableId,
    pub lineage: Lineage,
    pub version: TableVersion,
    pub options: TableOptions,
    pub schema: Arc<TableSchema>,
    /// The table version that last changed `schema` or the table's name.
    pub schema_version: TableVersion,
    /// The table version in which the latest rename began, or 0. A name that the directory has confirmed after this
    /// value was read stays valid until the value changes.
    pub name_version: TableVersion,
    /// The layout that new rows get, and the table version that last changed it.
    pub layout: Arc<TableLayout>,
    pub layout_version: TableVersion,
    pub global_indexes: Arc<GlobalIndexes>,
    pub containers: ContainerList,
    /// The table version in which a container last expired, or 0.
    pub expiry_version: TableVersion,
    /// The lineages that incarnations have ended since the last forced recovery, oldest first.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub ancestors: Vec<Ancestor>,
    /// The latest that has begun.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub purge: Option<Purge>,
    #[serde(skip)]
    pub recent_appends: RecentAppends,
}

/// Turns a snapshot of one version into a snapshot of a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDelta {
    /// The delta applies only to a snapshot of this lineage. Any other must be read again, whole.
    pub lineage: Lineage,
    pub version: TableVersion,
    pub options: TableOptions,
    /// The changed schema, with the version that changed it.
    pub schema: Option<(TableVersion, Arc<TableSchema>)>,
    pub name_version: TableVersion,
    pub layout: Option<(TableVersion, Arc<TableLayout>)>,
    pub global_indexes: Option<GlobalIndexesDelta>,
    /// The changed and the new entries, by id.
    pub containers: Vec<Arc<ContainerEntry>>,
    pub expiry_version: TableVersion,
    pub purge: Option<Purge>,
    /// If a container has expired, the ids of those that have not, as sorted ranges.
    pub live_ids: Option<Vec<Range<u32>>>,
    /// The newest first. Only nodes get them.
    pub appends: Vec<Arc<PublishedAppend>>,
}

impl TableSnapshot {
    /// Creates version 0, without containers.
    pub fn new(id: TableId, schema: Arc<TableSchema>, options: TableOptions) -> Self {
        let version = TableVersion(0);
        Self {
            id,
            lineage: Lineage::default(),
            version,
            options,
            schema,
            schema_version: version,
            name_version: version,
            layout: Arc::default(),
            layout_version: version,
            global_indexes: Arc::default(),
            containers: ContainerList::default(),
            expiry_version: version,
            purge: None,
            ancestors: Vec::new(),
            recent_appends: RecentAppends::default(),
        }
    }

    /// Returns whether `other` is a version of this lineage, or one that this lineage has inherited.
    pub fn shares_history_with(&self, other: &Self) -> bool {
        self.lineage == other.lineage
            || self.find_ancestor(other.lineage).is_some_and(|ancestor| other.version <= ancestor.version)
    }

    pub fn find_ancestor(&self, lineage: Lineage) -> Option<&Ancestor> {
        self.ancestors.iter().find(|ancestor| ancestor.lineage == lineage)
    }

    /// Starts `lineage`, which inherits every version so far.
    pub fn branch_lineage(&mut self, lineage: Lineage) {
        let open_entries = self.containers.iter().filter(|entry| !entry.publication.is_sealed);
        let mut sets = Vec::from_iter(open_entries.map(|entry| {
            RowIdSet::for_container(entry.definition.id, entry.publication.get_next_offset()..u64::MAX)
        }));
        let next_container = ContainerId(self.containers.get_id_count() as u32);
        sets.push(std::iter::once(next_container.get_first_row_id() as u64..u64::MAX).collect());
        let lineage = std::mem::replace(&mut self.lineage, lineage);
        self.ancestors.push(Ancestor { lineage, version: self.version, free_row_ids: sets.iter().collect() });
    }

    /// Returns the first of the lineages that only incarnations separate from this one.
    pub fn get_root_lineage(&self) -> Lineage {
        self.ancestors.first().map_or(self.lineage, |ancestor| ancestor.lineage)
    }

    /// Identifies the table's rows and columns. A reorganization or a seal keeps the hash, and no later version returns
    /// to an earlier one's.
    pub fn compute_contents_hash(&self) -> ContentHash {
        let row_counts =
            self.containers.iter().map(|it| (it.definition.id, it.publication.statistics.row_count));
        let row_counts = Vec::from_iter(row_counts.filter(|(_, row_count)| *row_count > 0));
        // Without it, rows that come and expire would leave no trace.
        let expired_count = self.containers.get_id_count() - self.containers.count_entries();
        ContentHash::compute(&crate::serialize(&(
            self.lineage,
            self.schema_version,
            expired_count,
            row_counts,
            self.containers.compute_totals().deletion_position,
        )))
    }

    /// Returns `None` for a container that does not exist yet, or has expired.
    pub fn get_container(&self, id: ContainerId) -> Option<&Arc<ContainerEntry>> {
        self.containers.get(id)
    }

    /// Fails with `VersionExpired` if a container has expired, or a purge has begun, since `version`.
    pub fn check_unexpired(&self, version: TableVersion) -> Result<()> {
        if let Some(purge) = self.purge.filter(|_| self.is_purged_since(version)) {
            return Err(Error::version_expired(format!(
                "version expired: deleted rows have been purged since version {version}; read version {} or a later \
                 one",
                purge.version
            )));
        }
        if version < self.expiry_version {
            return Err(Error::version_expired(format!(
                "version expired: a container has passed the table's retention since version {version}; read \
                 version {} or a later one",
                self.expiry_version
            )));
        }
        Ok(())
    }

    pub fn create_missing_container_error(&self, id: ContainerId) -> Error {
        Error::invalid_input(format!("table {} has no container {id}, or it has expired", self.id))
    }

    pub fn get_container_key(&self, container: ContainerId) -> ContainerKey {
        ContainerKey { table: self.id, container }
    }

    pub fn sum_sizes(&self) -> StoredSize {
        self.containers.compute_totals().size
    }

    /// Counts the stored rows, deleted ones included.
    pub fn get_row_count(&self) -> u64 {
        self.containers.compute_totals().row_count
    }

    /// Returns the changes after `known_version`.
    pub fn get_delta(&self, known_version: TableVersion) -> TableDelta {
        TableDelta {
            lineage: self.lineage,
            version: self.version,
            options: self.options,
            layout: (self.layout_version > known_version).then(|| (self.layout_version, self.layout.clone())),
            global_indexes: self.global_indexes.get_delta(known_version),
            schema: (self.schema_version > known_version).then(|| (self.schema_version, self.schema.clone())),
            name_version: self.name_version,
            containers: self.containers.iter_changed_after(known_version).cloned().collect(),
            expiry_version: self.expiry_version,
            purge: self.purge,
            live_ids: (self.expiry_version > known_version).then(|| self.containers.list_id_ranges()),
            appends: self.recent_appends.iter_after(known_version).cloned().collect(),
        }
    }

    /// Applies a delta that was requested for this version or an earlier one. An older delta has no effect.
    ///
    /// # Panics
    /// If `delta` is of another lineage.
    pub fn apply_delta(&mut self, delta: TableDelta) {
        assert_eq!(delta.lineage, self.lineage, "a snapshot of another lineage must be replaced");
        if delta.version <= self.version {
            return;
        }
        for append in delta.appends.into_iter().rev().filter(|append| append.version > self.version) {
            self.recent_appends.add_append(append);
        }
        self.version = delta.version;
        self.options = delta.options;
        self.name_version = delta.name_version;
        if let Some(schema) = delta.schema {
            (self.schema_version, self.schema) = schema;
        }
        if let Some(indexes) = delta.global_indexes {
            self.global_indexes = Arc::new(indexes.apply_to(&self.global_indexes));
        }
        if let Some(layout) = delta.layout {
            (self.layout_version, self.layout) = layout;
        }
        delta.containers.into_iter().for_each(|entry| self.containers.insert(entry));
        self.expiry_version = delta.expiry_version;
        self.purge = delta.purge;
        if let Some(live_ids) = delta.live_ids {
            self.containers.retain_ids(&live_ids);
        }
    }
}

/// What a table's log answers to a change after the table's drop.
pub fn create_dropped_table_error(table: TableId) -> Error {
    Error::invalid_input(format!("table {table} has been dropped")).with_code(ErrorCode::TableDropped)
}

pub fn create_expired_container_error(container: ContainerId) -> Error {
    Error::invalid_input(format!("container {container} has passed the table's retention"))
        .with_code(ErrorCode::ContainerExpired)
}

pub fn create_changed_table_error() -> Error {
    Error::conflict(
        "conflict: the table has changed since the statement read it, so it was not replaced; pause its writers and \
         run the statement again",
    )
    .with_code(ErrorCode::TableChanged)
}
