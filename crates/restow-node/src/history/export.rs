//! Reads the containers of a quarantine, without a node.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use restow_consensus::{Checkpoint, StoredGroup};
use restow_format::{BlockKind, ContainerFile, DataBlockMetadata, RowIdBitmap, decode_deletion_block};
use restow_state::container::ContainerState;
use restow_state::directory::TableEntry;
use restow_state::table::{DeletionPosition, RECOVERED_COLUMN_PREFIX, TableOptions, TableState};
use restow_types::{
    Column, ColumnId, ColumnType, ContainerKey, ContainerVersion, Error, GroupId, Manifest, Record, Result,
    TableSchema, deserialize_record,
};

use super::quarantine::get_log_path;
use crate::container::{get_container_file_name, unpack_deletion_block};
use crate::replicas::record::ReplicaRecord;

pub struct QuarantinedContainer {
    pub key: ContainerKey,
    /// The table's name when the node got the replica.
    pub table_name: String,
    pub table_options: TableOptions,
    pub schema: Arc<TableSchema>,
    /// It includes the replica's last entries, which may not have committed.
    pub manifest: Arc<Manifest>,
    pub path: PathBuf,
    /// The rows of `manifest` that a deletion in any container of the quarantine names.
    pub deleted_rows: RowIdBitmap,
    /// False if a container that the quarantine lacks may hold deletions of these rows.
    pub has_all_deletions: bool,
}

/// What one container of a quarantine knows of its table's deletions.
struct KnownDeletions {
    /// The rows of any container that its own blocks name.
    row_ids: RowIdBitmap,
    /// The version of its latest deletion.
    version: Option<ContainerVersion>,
    /// The holders whose deletions name its rows, or `None` without the table's log.
    holders: Option<Vec<DeletionPosition>>,
}

fn read_deleted_rows(state: &ContainerState, file: &ContainerFile) -> Result<RowIdBitmap> {
    let mut row_ids = RowIdBitmap::new();
    for block in state.get_deletion_blocks() {
        let stored = file.get_block(block.id);
        let stored = stored
            .ok_or_else(|| Error::corruption(format!("the file lacks the deletion block {}", block.id)))?;
        for (_, bytes) in unpack_deletion_block(block, stored.read_all()?)? {
            row_ids |= decode_deletion_block(&bytes)?;
        }
    }
    Ok(row_ids)
}

/// Returns the state after every entry of the quarantined log of `group`. `apply` gets the term of each command.
fn replay_log<S: Record, C: Record>(
    directory: &Path,
    group: GroupId,
    initial_state: S,
    external_checkpoint: Option<Checkpoint>,
    apply: impl Fn(&mut S, u64, C),
) -> Result<S> {
    let path = get_log_path(group, directory);
    let log: StoredGroup = match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => StoredGroup::default(),
        result => deserialize_record(
            &result
                .map_err(|error| Error::invalid_input(format!("cannot read {}: {error}", path.display())))?,
        )?,
    };
    let is_in_log =
        |checkpoint: &Checkpoint| log.get_position(checkpoint.position.index) == checkpoint.position;
    let checkpoints = external_checkpoint.iter().chain(&log.checkpoint);
    let checkpoint = checkpoints.max_by_key(|checkpoint| (is_in_log(checkpoint), checkpoint.position));
    let mut state =
        checkpoint.map_or(Ok(initial_state), |checkpoint| deserialize_record(&checkpoint.state))?;
    let applied_index = checkpoint.map_or(0, |checkpoint| checkpoint.position.index);
    if checkpoint.map_or(log.header.start.index == 0, is_in_log) {
        let entries = log.entries.iter().skip((applied_index - log.header.start.index) as usize);
        for entry in entries.filter(|entry| !entry.is_membership && !entry.data.is_empty()) {
            apply(&mut state, entry.term, deserialize_record(&entry.data)?);
        }
    }
    Ok(state)
}

/// Adds the columns that the blocks store and `schema` lacks. Only the table's log has their names.
fn add_unnamed_columns(schema: &mut TableSchema, manifest: &Manifest, file: &ContainerFile) -> Result<()> {
    let named_count = schema.count_column_ids() as u32;
    for (block, data) in manifest.iter_data_blocks() {
        for id in data.statistics.columns.iter_ids().filter(|id| id.0 > named_count) {
            for id in (schema.get_next_column_id().0..=id.0).map(ColumnId) {
                let name = format!("{RECOVERED_COLUMN_PREFIX}{id}");
                schema.columns.push(Column::new(id, name, ColumnType::String));
            }
            let source = restow_format::BlockStore::open_block(file, block)?;
            let metadata = DataBlockMetadata::read(&*source, &block.fingerprint, BlockKind::Data)?;
            if let Some((column_type, index)) = metadata.get_column_type(id).zip(schema.find_position(id)) {
                schema.columns[index].column_type = column_type.clone();
            }
        }
    }
    Ok(())
}

fn read_container(
    directory: &Path,
    key: ContainerKey,
    table: TableEntry,
    state: ContainerState,
) -> Result<(QuarantinedContainer, KnownDeletions)> {
    let path = directory.join(get_container_file_name(key));
    let file = ContainerFile::open_read_only(&path)?;
    let bytes = file.read_checkpoint()?;
    let checkpoint = (!bytes.is_empty()).then(|| deserialize_record(&bytes)).transpose()?;
    let apply_commit = |state: &mut ContainerState, term, command| _ = state.apply(term, command);
    let state = replay_log(directory, GroupId::Container(key), state, checkpoint, apply_commit)?;
    let manifest: Arc<Manifest> = state.get_manifest(state.get_version())?.into();

    let log =
        TableState::new(table.id, table.initial_schema, table.options).with_lineage(table.initial_lineage);
    let log = replay_log(directory, GroupId::Table(key.table), log, None, |log, _, command| {
        _ = log.apply(command)
    })?;
    let mut schema = TableSchema::clone(&log.get_snapshot().schema);
    add_unnamed_columns(&mut schema, &manifest, &file)?;
    let table_options = TableOptions { is_restoring: false, ..table.options };
    let first_row_id = key.container.get_first_row_id() as u64;
    let holders = log.get_snapshot().iter_deletion_holders().filter(|entry| {
        entry.publication.deletions.as_ref().is_some_and(|it| it.targets.contains_row(first_row_id))
    });
    let has_log = get_log_path(GroupId::Table(key.table), directory).exists();
    let deletions = KnownDeletions {
        row_ids: read_deleted_rows(&state, &file)?,
        version: state.get_deletion_blocks().last().map(|block| *block.versions.end()),
        holders: has_log.then(|| holders.filter_map(|entry| entry.get_deletion_position()).collect()),
    };
    let container = QuarantinedContainer {
        key,
        table_name: table.name,
        table_options,
        schema: Arc::new(schema),
        manifest,
        path,
        deleted_rows: RowIdBitmap::new(),
        has_all_deletions: false,
    };
    Ok((container, deletions))
}

/// Returns each container of the quarantine in `directory`, or why it cannot be read.
pub fn read_quarantine(directory: &Path) -> Result<Vec<(ContainerKey, Result<QuarantinedContainer>)>> {
    let records = ReplicaRecord::read_all(directory).map_err(|error| Error::invalid_input(error.message))?;
    let is_quarantined = |record: &ReplicaRecord| get_log_path(record.assignment.group, directory).exists();
    if !records.iter().any(is_quarantined) {
        return Err(Error::invalid_input(format!(
            "{} has no quarantined replica; use a path that `restow status` names",
            directory.display()
        )));
    }
    let read_record = |ReplicaRecord { assignment, definition, .. }| {
        let GroupId::Container(key) = assignment.group else { return None };
        Some((key, read_container(directory, key, assignment.table?, ContainerState::new(definition?))))
    };
    let mut table_rows = BTreeMap::<_, RowIdBitmap>::new();
    let mut holder_versions = BTreeMap::new();
    let containers = BTreeMap::from_iter(records.into_iter().filter_map(read_record));
    for (key, (_, deletions)) in containers.iter().filter_map(|(key, it)| Some((key, it.as_ref().ok()?))) {
        *table_rows.entry(key.table).or_default() |= &deletions.row_ids;
        holder_versions.extend(deletions.version.map(|version| (*key, version)));
    }
    let subtract_rows = |(container, deletions): (QuarantinedContainer, KnownDeletions)| {
        let ContainerKey { table, container: id } = container.key;
        let mut deleted_rows = RowIdBitmap::new();
        deleted_rows.insert_range(
            id.get_first_row_id() as u64..id.get_first_row_id() as u64 + container.manifest.row_count,
        );
        deleted_rows &= &table_rows[&table];
        let is_known = |holder: &DeletionPosition| {
            holder_versions.get(&ContainerKey { table, container: holder.container }) >= Some(&holder.version)
        };
        let has_all_deletions = deletions.holders.is_some_and(|holders| holders.iter().all(is_known));
        QuarantinedContainer { deleted_rows, has_all_deletions, ..container }
    };
    Ok(containers.into_iter().map(|(key, result)| (key, result.map(subtract_rows))).collect())
}
