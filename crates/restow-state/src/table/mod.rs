//! The table log: the schema, and the published version of each container (invariants I1 and I2).

mod append_ids;
mod command;
mod container_size;
mod deletions;
mod global_indexes;
mod history;
mod lost_deletions;
mod migration;
mod preconditions;
mod publication;
mod purges;
mod recovery;
mod restore;
mod retention;
mod salvage;
mod seals;
mod segments;
mod source_offsets;
mod streams;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use restow_types::{
    Column, ContainerId, Error, Lineage, LogPosition, Result, TableId, TableSchema, TableVersion,
    WitnessRecord,
};

pub use append_ids::{AppendIds, RecordedAppend, RunInput};
pub use command::TableCommand;
pub use global_indexes::MAX_PARTITION_COPY_COUNT;
use history::PositionChange;
pub use history::{HistoryPage, PageLoader, TableHistory};
use lost_deletions::LostDeletions;
pub use lost_deletions::RepetitionStep;
use purges::PurgeSchedule;
pub use purges::PurgeStep;
pub use recovery::{RECOVERED_COLUMN_PREFIX, Recovery, RecoveryCommand, RecoveryStep, TableInventory};
pub use restow_types::table::*;
use retention::Retention;
pub use segments::SegmentContents;
use source_offsets::SourceOffsets;
pub use streams::StreamCommand;
use streams::Streams;

use crate::container::{AppendRecord, ContainerDefinition};

/// Every schema is kept, for reads of old versions.
const MAX_SCHEMA_CHANGES: usize = 4096;

/// What the table log knows of a container that clients never read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ContainerRecord {
    witness: WitnessRecord,
    /// The directory's version of the container's replicas.
    placement_version: u64,
    /// The table version of the latest publication.
    published_at: Option<TableVersion>,
}

/// Its size follows the live containers, and those that expired in the retry period.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableState {
    snapshot: TableSnapshot,
    is_dropped: bool,
    /// The number of containers that the table has had, with the pending ones.
    container_count: u32,
    container_records: BTreeMap<ContainerId, ContainerRecord>,
    history: TableHistory,
    append_ids: AppendIds,
    segment_generation: u64,
    /// The version that each schema change made, by request id.
    schema_changes: BTreeMap<u128, TableVersion>,
    retention: Retention,
    recovery: Option<Recovery>,
    /// See [`RecoveryCommand::StartSalvage`].
    salvages: BTreeMap<ContainerId, String>,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    streams: Streams,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    source_offsets: SourceOffsets,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    purges: PurgeSchedule,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    lost_deletions: LostDeletions,
    /// See [`RecoveryCommand::StartIncarnation`].
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    incarnation_id: Option<u64>,
}

impl TableState {
    /// Creates version 0, with one container per write stream, none of which has replicas yet.
    pub fn new(id: TableId, schema: TableSchema, options: TableOptions) -> Self {
        let version = TableVersion(0);
        let schema = Arc::new(schema);
        let mut state = Self {
            snapshot: TableSnapshot::new(id, schema.clone(), options),
            is_dropped: false,
            container_count: 0,
            container_records: BTreeMap::new(),
            history: TableHistory::new(vec![(version, schema)]),
            append_ids: AppendIds::default(),
            segment_generation: 0,
            schema_changes: BTreeMap::new(),
            retention: Retention::default(),
            recovery: None,
            salvages: BTreeMap::new(),
            streams: Streams::default(),
            source_offsets: SourceOffsets::default(),
            purges: PurgeSchedule::default(),
            lost_deletions: LostDeletions::default(),
            incarnation_id: None,
        };
        for stream in (0..options.get_initial_stream_count()).filter(|_| !options.is_restoring) {
            state.add_container(stream, None);
        }
        state
    }

    pub fn with_lineage(mut self, lineage: Lineage) -> Self {
        self.snapshot.lineage = lineage;
        self
    }

    /// Applies a committed log entry, and returns the first table version that includes its effect.
    pub fn apply(&mut self, command: TableCommand) -> Result<TableVersion> {
        if self.is_dropped && !matches!(command, TableCommand::Drop | TableCommand::DropUnchanged { .. }) {
            return Err(create_dropped_table_error(self.snapshot.id));
        }
        match command {
            TableCommand::Publish { container, publication, position, appends } => {
                let entry = self.snapshot.get_container(container);
                if entry.is_some_and(|it| {
                    it.is_sealed_against(publication.is_sealed, publication.statistics.row_count)
                }) {
                    return Err(Error::unavailable(format!("container {container} has been sealed; retry")));
                }
                return self.publish(container, publication, position, appends);
            }
            TableCommand::PublishDescendant { container, publication, base_hash, position, appends } => {
                if !self.is_descendant(container, publication.version, publication.manifest_hash, base_hash) {
                    return Err(Error::unavailable(format!(
                        "version {} of container {container} does not descend from the published one; retry",
                        publication.version
                    )));
                }
                return self.apply(TableCommand::Publish { container, publication, position, appends });
            }
            TableCommand::PublishV1 { container, publication, position } => {
                let version = self.publish(container, publication, position, Vec::new())?;
                self.require_import(self.get_container(container)?.stream);
                return Ok(version);
            }
            TableCommand::ImportAppends { container, appends, is_last_page } => {
                self.record_appends(appends);
                if is_last_page {
                    self.append_ids.pending_imports.remove(&container);
                }
            }
            TableCommand::AddSegment { segment, contents } => self.add_segment(segment, contents),
            TableCommand::Witness { container, update } => {
                let witness = &mut self.get_record_mut(container)?.witness;
                match update {
                    WitnessUpdate::FenceTerms => witness.fence_terms(),
                    WitnessUpdate::FenceTermsFrom { min_epoch } => witness.fence_terms_from(min_epoch),
                    // The proposer compares the term with the resulting record.
                    WitnessUpdate::PublishPosition(position) => _ = witness.publish_position(position),
                }
            }
            TableCommand::SetReplicas { container, replicas, placement_version } => {
                let has_changed = self.get_container(container)?.replicas != replicas;
                let recorded_version = &mut self.get_record_mut(container)?.placement_version;
                *recorded_version = placement_version.max(*recorded_version);
                if has_changed && *recorded_version == placement_version {
                    self.change_container(container, |entry| entry.replicas = replicas);
                }
            }
            TableCommand::Rewind { container, publication, fence_term, lineage } => {
                self.rewind_container(container, publication, fence_term, lineage)?;
            }
            TableCommand::Alter { change, request_id } => return self.alter_schema(change, request_id),
            TableCommand::AdvanceClock { start_ms, elapsed_ms } => {
                if self.advance_clock(start_ms, elapsed_ms) {
                    self.advance_retry_period();
                }
            }
            TableCommand::AdvanceClockV1 { start_ms, elapsed_ms } => {
                if self.has_sealed_container() {
                    self.advance_clock(start_ms, elapsed_ms);
                }
            }
            TableCommand::ConfirmRelease { container } => {
                _ = self.retention.unreleased_containers.remove(&container)
            }
            TableCommand::Restore(step) => self.apply_restore_step(step)?,
            TableCommand::SetLayout(layout) => {
                let layout = layout.without_dropped_columns(&self.snapshot.schema);
                layout.validate(&self.snapshot.schema)?;
                self.snapshot.version.0 += 1;
                (self.snapshot.layout, self.snapshot.layout_version) =
                    (Arc::new(layout), self.snapshot.version);
            }
            TableCommand::ChangeGlobalIndexes { request_id, base_version, changes, sample_version } => {
                return self.change_global_indexes(request_id, base_version, changes, sample_version);
            }
            TableCommand::InvalidateName => {
                self.snapshot.version.0 += 1;
                self.snapshot.schema_version = self.snapshot.version;
            }
            TableCommand::IfCurrent { base_version, command } => {
                return self.apply_if_current(base_version, *command);
            }
            TableCommand::Drop => self.is_dropped = true,
            TableCommand::DropUnchanged { contents_hash } => {
                if !self.is_dropped && self.snapshot.compute_contents_hash() != contents_hash {
                    return Err(create_changed_table_error());
                }
                self.is_dropped = true;
            }
            TableCommand::SealEarly { container } => {
                self.check_early_seal(container)?;
                self.seal_stalled_container(container)?;
            }
            TableCommand::Purge(step) => self.apply_purge_step(step),
            TableCommand::EnableChanges => self.enable_changes(),
            TableCommand::ChangeStreams(command) => self.apply_stream_command(command)?,
            TableCommand::StartRecovery { lineage, lost_nodes } => self.start_recovery(lineage, lost_nodes),
            TableCommand::Recover(command) => self.apply_recovery_command(command)?,
            TableCommand::ContinueRecovery { lineage, step } => {
                if lineage == self.snapshot.lineage {
                    self.apply_recovery_step(step);
                }
            }
        }
        Ok(self.snapshot.version)
    }

    pub fn get_snapshot(&self) -> &TableSnapshot {
        &self.snapshot
    }

    pub fn is_dropped(&self) -> bool {
        self.is_dropped
    }

    pub fn get_witness_record(&self, container: ContainerId) -> Result<WitnessRecord> {
        let record = self.container_records.get(&container);
        record
            .map(|record| record.witness)
            .ok_or_else(|| self.snapshot.create_missing_container_error(container))
    }

    pub fn get_history(&self) -> &TableHistory {
        &self.history
    }

    /// Also returns a pending container, and the last entry of one that has expired in the retry period.
    pub fn get_container(&self, id: ContainerId) -> Result<&Arc<ContainerEntry>> {
        let entry = self.snapshot.get_container(id).or_else(|| self.retention.expired_entries.get(&id));
        entry
            .or_else(|| self.find_pending_container(id))
            .ok_or_else(|| self.snapshot.create_missing_container_error(id))
    }

    fn get_record_mut(&mut self, id: ContainerId) -> Result<&mut ContainerRecord> {
        self.container_records.get_mut(&id).ok_or_else(|| self.snapshot.create_missing_container_error(id))
    }

    /// Returns the table version of the container's latest publication, which is at or after `publication`.
    fn publish(
        &mut self,
        container: ContainerId,
        publication: Publication,
        position: LogPosition,
        appends: Vec<AppendRecord>,
    ) -> Result<TableVersion> {
        let mut record = *self.get_record_mut(container)?;
        if !record.witness.publish_position(position) {
            return Err(record.witness.create_fenced_error(position));
        }
        let published = &self.get_container(container)?.publication;
        let is_expired = self.snapshot.get_container(container).is_none();
        if publication.version > published.version {
            self.check_opened(container)?;
            if is_expired {
                return Err(create_expired_container_error(container));
            }
            let published_version = published.version;
            self.add_publication(container, publication)?;
            record.published_at = Some(self.snapshot.version);
            self.record_appends(
                appends.into_iter().filter(|append| append.receipt.version > published_version),
            );
        } else if publication.version == published.version
            && publication.manifest_hash != published.manifest_hash
            && !is_expired
        {
            return Err(Error::corruption(format!(
                "version {} of container {container} is published with manifest hash {}, not {}",
                published.version, published.manifest_hash, publication.manifest_hash
            )));
        } else if publication.version == published.version && publication.is_sealed {
            // A forced recovery of this log has lost an early seal, or else the entry is sealed already.
            self.seal_container(container);
        }
        self.container_records.insert(container, record);
        Ok(record.published_at.unwrap_or(self.snapshot.version))
    }

    fn add_publication(&mut self, container: ContainerId, mut publication: Publication) -> Result<()> {
        let was_sealed = self.get_container(container)?.publication.is_sealed;
        // In a log of format version 1, a container whose forced recovery has lost its seal publishes as an open one.
        publication.is_sealed |= was_sealed;
        let is_new_seal = publication.is_sealed && !was_sealed;
        let appended_rows = self.take_appended_rows(container, &mut publication)?;
        let change = self.replace_publication(container, publication);
        self.history.record_publication(change);
        if let Some(rows) = appended_rows {
            let append = PublishedAppend { version: self.snapshot.version, container, rows };
            self.snapshot.recent_appends.add_append(Arc::new(append));
        }
        if is_new_seal {
            self.record_seal(container);
        }
        Ok(())
    }

    /// Starts the epoch of a forced recovery. Returns `false`, without an effect, unless the fence is `fence_term`.
    fn reset_witness(&mut self, id: ContainerId, fence_term: u64) -> Result<bool> {
        let witness = &mut self.get_record_mut(id)?.witness;
        let is_current = witness.fence_term == fence_term;
        if is_current {
            witness.fence_terms();
            witness.published = LogPosition::default();
        }
        Ok(is_current)
    }

    fn rewind_container(
        &mut self,
        id: ContainerId,
        mut publication: Publication,
        fence_term: u64,
        lineage: Lineage,
    ) -> Result<()> {
        if !self.reset_witness(id, fence_term)? {
            return Ok(());
        }
        let Some(ContainerEntry { publication: published, .. }) =
            self.snapshot.get_container(id).map(Arc::as_ref)
        else {
            return Ok(());
        };
        if publication.version <= published.version && publication.manifest_hash != published.manifest_hash {
            publication.is_sealed |= published.is_sealed;
            self.fence_withdrawn_deletions(id, publication.version);
            self.source_offsets.withdraw_container(id);
            let change = self.replace_publication(id, publication);
            self.replace_lineage(lineage);
            self.history.withdraw_versions(change);
            // Only a command of format version 1 lacks a lineage, and that format did not record the rewind.
            if lineage == Lineage::default() {
                self.require_import(self.get_container(id)?.stream);
            } else {
                self.history.record_rewind(change);
            }
            self.retire_row_ids(id);
        }
        Ok(())
    }

    fn replace_publication(
        &mut self,
        container: ContainerId,
        mut publication: Publication,
    ) -> PositionChange {
        self.recover_purge(container, &publication);
        self.record_source_appends(container, std::mem::take(&mut publication.source_appends));
        let position =
            ContainerPosition { version: publication.version, row_count: publication.get_next_offset() };
        self.change_container(container, |entry| entry.publication = publication);
        PositionChange { table_version: self.snapshot.version, container, position }
    }

    /// Changes the existing container `id`, in a new table version unless it is pending.
    fn change_container(&mut self, id: ContainerId, change: impl FnOnce(&mut ContainerEntry)) {
        if let Some(entry) = self.streams.pending_containers.iter_mut().find(|it| it.definition.id == id) {
            return change(Arc::make_mut(entry));
        }
        self.snapshot.version.0 += 1;
        if let Some(entry) = self.snapshot.containers.change_entry(id, self.snapshot.version) {
            change(entry);
        } else if let Some(entry) = self.retention.expired_entries.get_mut(&id) {
            change(Arc::make_mut(entry));
        }
    }

    /// Opens the first pending container, or else a new one, in the current table version.
    fn add_container(&mut self, stream: u32, predecessor: Option<ContainerId>) {
        let pending_entry = self.streams.pending_containers.pop_front().map(Arc::unwrap_or_clone);
        let entry = pending_entry.unwrap_or_else(|| self.create_container(predecessor));
        if let Some(recovery) = &mut self.recovery {
            recovery.pending_containers.insert(entry.definition.id);
        }
        let changed_at = self.snapshot.version;
        self.snapshot.containers.insert(Arc::new(ContainerEntry { stream, changed_at, ..entry }));
    }

    fn create_container(&mut self, predecessor: Option<ContainerId>) -> ContainerEntry {
        let id = ContainerId(self.container_count);
        self.container_count += 1;
        self.container_records.insert(id, ContainerRecord::default());
        ContainerEntry {
            definition: ContainerDefinition { id, row_limit: self.choose_row_limit(), predecessor },
            stream: 0,
            replicas: Vec::new(),
            publication: Publication::default(),
            changed_at: self.snapshot.version,
        }
    }

    fn alter_schema(&mut self, change: SchemaChange, request_id: u128) -> Result<TableVersion> {
        if let Some(version) = self.schema_changes.get(&request_id) {
            return Ok(*version);
        }
        if self.schema_changes.len() >= MAX_SCHEMA_CHANGES {
            return Err(Error::invalid_input(format!(
                "the table has had {MAX_SCHEMA_CHANGES} schema changes, which is the limit"
            )));
        }
        let mut schema = TableSchema::clone(&self.snapshot.schema);
        match change {
            SchemaChange::AddColumn { name, column_type, logical_type } => {
                let id = schema.get_next_column_id();
                schema.columns.push(Column { id, name, column_type, logical_type });
            }
            SchemaChange::RenameColumn { column, name } => {
                let renamed = schema.columns.iter_mut().find(|candidate| candidate.id == column);
                renamed.ok_or_else(|| Error::invalid_input(format!("no column has id {column}")))?.name =
                    name;
            }
            SchemaChange::DropColumns { columns } => {
                if let Some(id) = columns.into_iter().find(|id| !schema.drop_column(*id)) {
                    return Err(Error::invalid_input(format!("no column has id {id}")));
                }
                if schema.columns.is_empty() {
                    return Err(Error::invalid_input(
                        "cannot drop the last column of a table; use DROP TABLE",
                    ));
                }
            }
            SchemaChange::SetAutomaticStreams => self.set_automatic_streams()?,
            SchemaChange::SetRetention { retention_ms } => {
                let options = TableOptions { retention_ms, ..self.snapshot.options };
                options.validate()?;
                self.snapshot.options = options;
            }
        }
        schema.validate()?;
        self.snapshot.version.0 += 1;
        self.snapshot.schema = Arc::new(schema);
        self.snapshot.schema_version = self.snapshot.version;
        self.history.schemas.push((self.snapshot.version, self.snapshot.schema.clone()));
        self.schema_changes.insert(request_id, self.snapshot.version);
        let layout = self.snapshot.layout.without_dropped_columns(&self.snapshot.schema);
        if layout != *self.snapshot.layout {
            self.snapshot.layout = Arc::new(layout);
            self.snapshot.layout_version = self.snapshot.version;
        }
        self.remove_dropped_columns_from_indexes();
        Ok(self.snapshot.version)
    }
}
