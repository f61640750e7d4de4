//! How a table log catches up with its containers after its own forced recovery.
//!
//! The lost entries can have published rows, added containers and columns, and recorded append ids. The log takes over
//! the containers that the nodes hold, and has no readable version until it has adopted the state of each (promise P3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use restow_types::directory::TableBranch;
use restow_types::{
    Column, ColumnId, ColumnType, ContainerId, Error, Lineage, LogPosition, NodeId, Result, TableSchema,
    get_epoch,
};
use serde::{Deserialize, Serialize};

use super::{
    ContainerFork, PositionChange, Publication, RepetitionStep, TableCommand, TableSnapshot, TableState,
};
use crate::container::ContainerDefinition;

/// With its id, it names a column whose `ADD COLUMN` was lost.
pub const RECOVERED_COLUMN_PREFIX: &str = "recovered_column_";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// The containers that may have versions which the log lacks. Each container that is added meanwhile joins them.
    pub pending_containers: BTreeSet<ContainerId>,
    /// Only a log of format version 2 fills it. The directory knows the lost nodes.
    pub lost_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// Commits together with a forced recovery of this log.
    Start {
        lineage: Lineage,
        inventory: TableInventory,
    },
    /// Removes a container that has no surviving replica, with its rows and their append ids. `lineage` replaces the
    /// table's if it had any.
    DiscardContainer {
        container: ContainerId,
        lineage: Lineage,
    },
    /// [`TableCommand::Rewind`] for a survivor whose history may differ from the published one.
    ReplaceHistory {
        container: ContainerId,
        fork: Box<ContainerFork>,
        fence_term: u64,
        lineage: Lineage,
    },
    /// Seals a container that has lost blocks. It expires together with the publication of the append that copies its
    /// other rows, whose id and routing key are the first `append_id` that was given for it.
    StartSalvage {
        container: ContainerId,
        append_id: String,
    },
    /// Expires a container that has lost all its blocks.
    ExpireContainer(ContainerId),
    RepeatDeletions(RepetitionStep),
    /// Precedes every read and command of the unforced incarnation `id`, because a lost history may have used the next
    /// versions and row ids of the current lineage. It makes no table version, and a repetition has no effect.
    StartIncarnation {
        id: u64,
        lineage: Lineage,
    },
}

/// What the directory and the nodes know of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableInventory {
    /// Above every container id that the directory has placed, or that a node has a deleted row id of.
    pub container_count: u32,
    /// The containers that have a replica, each with the latest position that one has applied.
    pub containers: BTreeMap<ContainerId, (ContainerDefinition, LogPosition)>,
    /// Whether a restore of the table is known to have filled every container.
    pub is_restored: bool,
    /// Whether a node has deleted row ids of the table in memory.
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    pub has_cached_deletions: bool,
}

/// Every step is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// No replica has any of the container's rows.
    ConfirmContainer(ContainerId),
    /// The directory has released the container, so a lost entry had expired it.
    ExpireContainer(ContainerId),
    /// Only in a log of format version 2. Ends the recovery, unless a container is pending.
    Finish { container_count: u32 },
    /// Publishes the state of a pending container, whose append ids the log has imported. A container that has a
    /// successor is sealed there.
    AdoptContainer {
        container: ContainerId,
        publication: Box<Publication>,
        position: LogPosition,
        /// The columns that its blocks store, if the schema may lack them.
        columns: BTreeMap<ColumnId, ColumnType>,
    },
    /// Ends the recovery, unless a container is pending, and gives each write stream an open container.
    Complete,
    /// [`Self::Complete`], which also seals the open containers of a table with several write streams. The stream of an
    /// adopted container can be a guess, and only a new one is sure to have greater row ids than its stream's rows.
    CompleteAndSeal,
}

/// Orders the types that containers report for one lost column. A container with only nulls in it reports `String`, or
/// `Float64` if a quad-tree shows that it is no string. Neither may replace the type that a data block stores.
fn rank_recovered_type(column_type: &ColumnType) -> u8 {
    match column_type {
        ColumnType::String => 0,
        ColumnType::Float64 => 1,
        _ => 2,
    }
}

impl TableState {
    pub fn get_recovery(&self) -> Option<&Recovery> {
        self.recovery.as_ref()
    }

    /// Fails with `Unavailable` while the current version may lack rows that were acknowledged.
    pub fn check_recovered(&self) -> Result<()> {
        let Some(recovery) = &self.recovery else { return Ok(()) };
        let subject = match recovery.pending_containers.first() {
            Some(container) => format!("container {container} to publish its rows again"),
            None => "the directory's list of its containers".to_owned(),
        };
        Err(Error::unavailable(format!(
            "after a forced recovery, the log of table {} waits for {subject}; if that persists, run `restow cluster \
             recover` again",
            self.snapshot.id
        )))
    }

    /// Fails with `Unavailable` for a command that relies on the schema, the rows or the append ids being complete.
    pub fn check_recovered_for(&self, command: &TableCommand) -> Result<()> {
        match command {
            TableCommand::Witness { .. }
            | TableCommand::SetReplicas { .. }
            | TableCommand::Rewind { .. }
            | TableCommand::Recover(RecoveryCommand::ReplaceHistory { .. })
            | TableCommand::InvalidateName
            | TableCommand::Drop => Ok(()),
            _ => self.check_recovered(),
        }
    }

    /// Describes the log for an incarnation that continues from the entry at `position`.
    pub fn describe_branch(&self, position: LogPosition) -> TableBranch {
        let witnesses = self.container_records.values().map(|record| record.witness);
        let open_entry = self.snapshot.containers.iter().find(|entry| !entry.publication.is_sealed);
        let open_entry = open_entry.or(self.streams.pending_containers.front());
        TableBranch {
            previous_id: None,
            position,
            max_epoch: witnesses.map(|it| get_epoch(it.fence_term.max(it.published.term))).max().unwrap_or(0),
            first_open_container: open_entry
                .map_or(ContainerId(self.container_count), |entry| entry.definition.id),
        }
    }

    /// Counts the expired containers too.
    pub fn get_container_count(&self) -> u32 {
        self.container_count
    }

    /// Returns whether the recovery has added a later container to the write stream of `container`.
    pub(super) fn has_recovered_successor(&self, container: ContainerId) -> bool {
        let TableSnapshot { containers, options, .. } = &self.snapshot;
        let find_last_id = |stream| {
            containers
                .iter()
                .rfind(|it| options.do_streams_overlap(it.stream, stream))
                .map(|it| it.definition.id)
        };
        self.recovery.is_some()
            && containers.get(container).and_then(|it| find_last_id(it.stream)) > Some(container)
    }

    pub(super) fn apply_recovery_command(&mut self, command: RecoveryCommand) -> Result<()> {
        match command {
            RecoveryCommand::Start { lineage, inventory } => self.adopt_inventory(lineage, inventory),
            RecoveryCommand::DiscardContainer { container, lineage } => {
                if self.snapshot.get_container(container).is_some() {
                    self.force_rewind(container, Publication::default(), lineage)?;
                    self.release_container(container);
                }
            }
            RecoveryCommand::ReplaceHistory { container, fork, fence_term, lineage } => {
                self.replace_history(container, *fork, fence_term, lineage)?
            }
            RecoveryCommand::StartSalvage { container, append_id } => {
                self.start_salvage(container, append_id)?
            }
            RecoveryCommand::ExpireContainer(container) => self.release_container(container),
            RecoveryCommand::RepeatDeletions(step) => self.apply_repetition_step(step),
            RecoveryCommand::StartIncarnation { id, lineage } => {
                if self.incarnation_id.replace(id) != Some(id) {
                    self.snapshot.branch_lineage(lineage);
                }
            }
        }
        Ok(())
    }

    pub fn get_incarnation_id(&self) -> Option<u64> {
        self.incarnation_id
    }

    /// Starts a lineage that inherits nothing, since earlier versions may have been withdrawn.
    pub(super) fn replace_lineage(&mut self, lineage: Lineage) {
        if std::mem::replace(&mut self.snapshot.lineage, lineage) != lineage {
            self.snapshot.ancestors.clear();
        }
    }

    /// Withdraws the versions after the fork and publishes the survivor's at once, so that no reader misses its rows.
    fn replace_history(
        &mut self,
        container: ContainerId,
        ContainerFork { base, publication, appends }: ContainerFork,
        fence_term: u64,
        lineage: Lineage,
    ) -> Result<()> {
        if !self.reset_witness(container, fence_term)? || self.snapshot.get_container(container).is_none() {
            return Ok(());
        }
        self.replace_lineage(lineage);
        self.snapshot.version.0 += 1;
        let change = PositionChange { table_version: self.snapshot.version, container, position: base };
        self.history.withdraw_versions(change);
        self.history.record_rewind(change);
        self.fence_withdrawn_deletions(container, base.version);
        self.source_offsets.withdraw_container(container);
        self.add_publication(container, publication)?;
        self.get_record_mut(container)?.published_at = Some(self.snapshot.version);
        self.record_appends(appends);
        self.retire_row_ids(container);
        Ok(())
    }

    fn adopt_inventory(&mut self, lineage: Lineage, inventory: TableInventory) {
        self.replace_lineage(lineage);
        self.snapshot.version.0 += 1;
        if inventory.has_cached_deletions {
            self.set_deletion_fence();
        }
        // A lost entry may have lengthened the retention, and an expiry cannot be undone.
        self.snapshot.options.retention_ms = None;
        // A container gets a successor only after the restore.
        let has_successor = inventory.containers.values().any(|(it, _)| it.predecessor.is_some());
        self.snapshot.options.is_restoring &= !(inventory.is_restored || has_successor);
        // Lost entries may have opened them.
        self.open_pending_containers();
        let stream_count = self.snapshot.options.get_initial_stream_count();
        for id in (self.container_count..inventory.container_count).map(ContainerId) {
            let definition = inventory.containers.get(&id).map(|(definition, _)| *definition);
            // Any stream will do without a predecessor, since the log finds the append ids of all streams.
            let predecessor = definition.and_then(|it| self.snapshot.get_container(it.predecessor?));
            let stream = predecessor.map_or(id.0, |entry| entry.stream) % stream_count;
            self.add_container(stream, None);
            match definition {
                Some(definition) => self.change_container(id, |entry| entry.definition = definition),
                None => self.expire_container(id),
            }
        }
        // Otherwise two empty replicas could recover through the witness without the one that has the rows.
        for (id, (_, position)) in &inventory.containers {
            if let Some(record) = self.container_records.get_mut(id) {
                _ = record.witness.publish_position(*position);
            }
        }
        let pending_containers = self.snapshot.containers.iter().map(|entry| entry.definition.id).collect();
        self.recovery = Some(Recovery { pending_containers, lost_nodes: Vec::new() });
    }

    fn force_rewind(
        &mut self,
        container: ContainerId,
        publication: Publication,
        lineage: Lineage,
    ) -> Result<()> {
        let fence_term = self.get_witness_record(container)?.fence_term;
        self.rewind_container(container, publication, fence_term, lineage)
    }

    /// Removes the container, and has the directory release its replicas.
    pub(super) fn release_container(&mut self, container: ContainerId) {
        if self.snapshot.get_container(container).is_some() {
            self.remove_container(container);
            self.retention.unreleased_containers.insert(container);
        }
    }

    fn remove_container(&mut self, container: ContainerId) {
        if let Some(recovery) = &mut self.recovery {
            recovery.pending_containers.remove(&container);
        }
        if self.snapshot.get_container(container).is_some() {
            self.seal_container(container);
            self.retention.seal_times_ms.remove(&container);
            self.expire_container(container);
        }
    }

    fn adopt_container(
        &mut self,
        container: ContainerId,
        publication: Publication,
        position: LogPosition,
    ) -> Result<()> {
        let Some(entry) = self.snapshot.get_container(container) else { return Ok(()) };
        let published = &entry.publication;
        if publication.version <= published.version && publication.manifest_hash != published.manifest_hash {
            // A lost entry had withdrawn the published version.
            self.force_rewind(container, publication, self.snapshot.lineage)?;
        } else if !entry.is_sealed_against(publication.is_sealed, publication.statistics.row_count) {
            self.publish(container, publication, position, Vec::new())?;
        }
        if self.has_recovered_successor(container) && !self.snapshot.options.is_restoring {
            self.seal_container(container);
        }
        Ok(())
    }

    /// Adds the columns whose `ADD COLUMN` was lost, so that no later column gets their ids. Their names are lost.
    fn add_lost_columns(&mut self, columns: &BTreeMap<ColumnId, ColumnType>) {
        let mut schema = TableSchema::clone(&self.snapshot.schema);
        let last_id = columns.keys().last().map_or(0, |id| id.0);
        for id in (schema.get_next_column_id().0..=last_id).map(ColumnId) {
            let mut name = format!("{RECOVERED_COLUMN_PREFIX}{id}");
            while schema.find_column(&name).is_ok() {
                name.push('_');
            }
            // The blocks of this container lack the column, so it is null in them under any type.
            let column_type = columns.get(&id).cloned().unwrap_or(ColumnType::String);
            schema.columns.push(Column::new(id, name, column_type));
        }
        for (id, column_type) in columns {
            let Some(index) = schema.find_position(*id) else { continue };
            let known_type = &mut schema.columns[index].column_type;
            if rank_recovered_type(column_type) >= rank_recovered_type(known_type) {
                *known_type = column_type.clone();
            }
        }
        if schema != *self.snapshot.schema {
            self.snapshot.version.0 += 1;
            self.snapshot.schema = Arc::new(schema);
            self.snapshot.schema_version = self.snapshot.version;
            self.history.schemas.push((self.snapshot.version, self.snapshot.schema.clone()));
        }
    }

    fn seal_write_streams(&mut self) {
        if self.snapshot.options.get_initial_stream_count() == 1 {
            return;
        }
        let entries =
            self.snapshot.containers.iter().filter(|it| !it.publication.is_sealed && !it.needs_placement());
        for container in Vec::from_iter(entries.map(|entry| entry.definition.id)) {
            if self.check_early_seal(container).is_ok() {
                self.snapshot.version.0 += 1;
                self.seal_container(container);
            }
        }
    }

    fn complete_recovery(&mut self) {
        self.recovery = None;
        // A forced directory can have lost a placement, and a node can still have deleted row ids of that container.
        let first_unused_id = ContainerId(if self.has_deletion_fence() { self.container_count } else { 0 });
        self.reopen_streams();
        // The lost entries may have published rows that their containers have lost too.
        let entries = (self.snapshot.iter_open_containers())
            .filter(|entry| !entry.needs_placement() || entry.definition.id < first_unused_id);
        for container in Vec::from_iter(entries.map(|entry| entry.definition.id)) {
            self.retire_row_ids(container);
        }
    }

    fn reopen_streams(&mut self) {
        if self.snapshot.options.has_automatic_streams() && !self.snapshot.options.is_restoring {
            return self.reset_streams();
        }
        for stream in 0..self.snapshot.options.write_streams {
            let last = self.snapshot.containers.iter().rfind(|entry| entry.stream == stream);
            if last.is_none_or(|entry| entry.publication.is_sealed) && !self.snapshot.options.is_restoring {
                let predecessor = last.map(|entry| entry.definition.id);
                self.snapshot.version.0 += 1;
                self.add_container(stream, predecessor);
            }
        }
    }

    /// Only in a log of format version 2.
    pub(super) fn start_recovery(&mut self, lineage: Lineage, mut lost_nodes: Vec<NodeId>) {
        let open_entries = self.snapshot.containers.iter().filter(|entry| !entry.publication.is_sealed);
        let pending_containers = open_entries.map(|entry| entry.definition.id).collect();
        lost_nodes.extend(self.recovery.take().into_iter().flat_map(|recovery| recovery.lost_nodes));
        self.replace_lineage(lineage);
        self.recovery = Some(Recovery { pending_containers, lost_nodes });
    }

    pub(super) fn apply_recovery_step(&mut self, step: RecoveryStep) {
        let Some(recovery) = &mut self.recovery else { return };
        match step {
            RecoveryStep::ConfirmContainer(container) => _ = recovery.pending_containers.remove(&container),
            RecoveryStep::ExpireContainer(container) => self.remove_container(container),
            RecoveryStep::AdoptContainer { container, publication, position, columns } => {
                if recovery.pending_containers.contains(&container) {
                    self.add_lost_columns(&columns);
                    // The container stays pending if its leader has been fenced since.
                    if self.adopt_container(container, *publication, position).is_ok() {
                        self.apply_recovery_step(RecoveryStep::ConfirmContainer(container));
                    }
                }
            }
            RecoveryStep::Finish { .. } | RecoveryStep::Complete | RecoveryStep::CompleteAndSeal
                if !recovery.pending_containers.is_empty() => {}
            RecoveryStep::Complete => self.complete_recovery(),
            RecoveryStep::CompleteAndSeal => {
                self.recovery = None;
                self.seal_write_streams();
                self.complete_recovery();
            }
            RecoveryStep::Finish { container_count } => {
                // An early seal that its container has not learned of is lost for good. Any seal adds its successor.
                let is_incomplete =
                    self.container_count < container_count && !self.snapshot.options.is_restoring;
                let open_entry = self.snapshot.containers.iter().find(|entry| !entry.publication.is_sealed);
                match open_entry.filter(|_| is_incomplete) {
                    Some(entry) => self.seal_container(entry.definition.id),
                    None => self.recovery = None,
                }
            }
        }
    }
}
