//! Converts a table log's stored types from earlier versions, under the rules in [`crate::v1`].

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_types::{
    ContainerId, GlobalIndexes, Lineage, Record, Result, TableId, TableLayout, TableSchema, TableVersion,
    deserialize,
};
use serde::Deserialize;

use super::history::PositionChange;
use super::retention::Retention;
use super::{
    AppendIds, ContainerEntry, ContainerList, ContainerPosition, ContainerRecord, Recovery, TableCommand,
    TableHistory, TableOptions, TableSnapshot, TableState,
};
use crate::v1::{convert_unchanged, table as v1};

impl Record for TableState {
    const NAME: &'static str = "the table log's state";
    type V1 = v1::TableState;

    fn deserialize_v2(body: &[u8]) -> Result<Self> {
        deserialize::<TableStateV2>(body).map(Into::into)
    }
}

/// A field has a current type only while that keeps its encoding.
#[derive(Deserialize)]
struct TableStateV2 {
    snapshot: TableSnapshotV2,
    is_dropped: bool,
    container_count: u32,
    container_records: BTreeMap<ContainerId, ContainerRecord>,
    history: TableHistory,
    append_ids: AppendIds,
    segment_generation: u64,
    schema_changes: BTreeMap<u128, TableVersion>,
    retention: Retention,
    recovery: Option<Recovery>,
}

#[derive(Deserialize)]
struct TableSnapshotV2 {
    id: TableId,
    lineage: Lineage,
    version: TableVersion,
    options: TableOptions,
    schema: Arc<TableSchema>,
    schema_version: TableVersion,
    layout: Arc<TableLayout>,
    layout_version: TableVersion,
    global_indexes: Arc<GlobalIndexes>,
    containers: ContainerList,
    expiry_version: TableVersion,
}

impl From<TableStateV2> for TableState {
    fn from(old: TableStateV2) -> Self {
        Self {
            snapshot: old.snapshot.into(),
            is_dropped: old.is_dropped,
            container_count: old.container_count,
            container_records: old.container_records,
            history: old.history,
            append_ids: old.append_ids,
            segment_generation: old.segment_generation,
            schema_changes: old.schema_changes,
            retention: old.retention,
            recovery: old.recovery,
            salvages: BTreeMap::new(),
            streams: Default::default(),
            source_offsets: Default::default(),
            purges: Default::default(),
            lost_deletions: Default::default(),
            incarnation_id: None,
        }
    }
}

impl From<TableSnapshotV2> for TableSnapshot {
    fn from(old: TableSnapshotV2) -> Self {
        Self {
            id: old.id,
            lineage: old.lineage,
            version: old.version,
            options: old.options,
            schema: old.schema,
            schema_version: old.schema_version,
            name_version: Default::default(),
            layout: old.layout,
            layout_version: old.layout_version,
            global_indexes: old.global_indexes,
            containers: old.containers,
            expiry_version: old.expiry_version,
            ancestors: Vec::new(),
            purge: None,
            recent_appends: Default::default(),
        }
    }
}

impl Record for TableCommand {
    const NAME: &'static str = "the table log's command";
    type V1 = v1::TableCommand;
}

impl From<v1::TableState> for TableState {
    fn from(mut old: v1::TableState) -> Self {
        let mut retention = Retention {
            clock_ms: old.retention.clock_ms,
            seal_times_ms: old.retention.seal_times_ms,
            unreleased_containers: old.retention.unreleased_containers,
            ..Retention::default()
        };
        let container_count = old.snapshot.containers.len() as u32;
        let mut expiry_version = Default::default();
        for entry in old.snapshot.containers.extract_if(.., |entry| entry.expired_at.is_some()) {
            let changed_at = entry.expired_at.unwrap_or_default();
            let mut entry = ContainerEntry { changed_at, ..entry.into() };
            let last_publication = old.publications[entry.definition.id.0 as usize].last();
            entry.publication.version =
                last_publication.map(|(_, position)| position.version).unwrap_or_default();
            retention.add_expired_entry(entry);
            expiry_version = changed_at.max(expiry_version);
        }

        let mut container_records = BTreeMap::new();
        let mut changes = Vec::new();
        for (index, publications) in old.publications.into_iter().enumerate() {
            let container = ContainerId(index as u32);
            let record = ContainerRecord {
                witness: old.witness_records[index],
                placement_version: old.placement_versions[index],
                published_at: publications.last().map(|(table_version, _)| *table_version),
            };
            container_records.insert(container, record);
            for (table_version, v1::ContainerPosition { version, row_count }) in publications {
                let position = ContainerPosition { version, row_count };
                changes.push(PositionChange { table_version, container, position });
            }
        }
        changes.sort_unstable_by_key(|change| change.table_version);
        let mut history = TableHistory::new(old.schemas);
        changes.into_iter().for_each(|change| history.record_publication(change));

        let mut state = Self {
            snapshot: TableSnapshot { expiry_version, ..old.snapshot.into() },
            is_dropped: old.is_dropped,
            container_count,
            container_records,
            history,
            append_ids: AppendIds::default(),
            segment_generation: 0,
            schema_changes: old.schema_changes,
            retention,
            recovery: None,
            salvages: BTreeMap::new(),
            streams: Default::default(),
            source_offsets: Default::default(),
            purges: Default::default(),
            lost_deletions: Default::default(),
            incarnation_id: None,
        };
        (0..state.snapshot.options.write_streams).for_each(|stream| state.require_import(stream));
        state
    }
}

impl From<v1::TableSnapshot> for TableSnapshot {
    fn from(old: v1::TableSnapshot) -> Self {
        let mut containers = ContainerList::default();
        old.containers.into_iter().for_each(|entry| containers.insert(Arc::new(entry.into())));
        Self {
            id: old.id,
            lineage: Lineage::default(),
            version: old.version,
            options: convert_unchanged(old.options),
            schema: old.schema,
            schema_version: old.schema_version,
            name_version: Default::default(),
            layout: Arc::new(old.layout.into()),
            layout_version: old.layout_version,
            global_indexes: Arc::default(),
            containers,
            expiry_version: Default::default(),
            ancestors: Vec::new(),
            purge: None,
            recent_appends: Default::default(),
        }
    }
}

impl From<v1::ContainerEntry> for ContainerEntry {
    fn from(old: v1::ContainerEntry) -> Self {
        Self {
            definition: old.definition.into(),
            stream: old.stream,
            replicas: old.replicas,
            publication: convert_unchanged(old.publication),
            changed_at: old.changed_at,
        }
    }
}

impl From<v1::TableLayout> for TableLayout {
    fn from(old: v1::TableLayout) -> Self {
        Self {
            first_row: old.first_row,
            kd_tree: convert_unchanged(old.kd_tree),
            indexes: old.indexes,
            max_index_percent: old.max_index_percent,
        }
    }
}

impl From<v1::TableCommand> for TableCommand {
    fn from(old: v1::TableCommand) -> Self {
        match old {
            v1::TableCommand::Rewind { container, publication, fence_term } => {
                let publication = convert_unchanged(publication);
                Self::Rewind { container, publication, fence_term, lineage: Lineage::default() }
            }
            v1::TableCommand::SetLayout(layout) => Self::SetLayout(layout.into()),
            unchanged => convert_unchanged(unchanged),
        }
    }
}
