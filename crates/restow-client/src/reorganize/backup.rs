//! A backup of one table version: an export of each container, and `backup.json`, which is written last.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use restow_format::DeletedRows;
use restow_protocol::messages::streams::SourceOffsets;
use restow_protocol::messages::table::TableUpdate;
use restow_protocol::{read_checksummed_file, write_checksummed_file};
use restow_types::table::RestoredContainer;
use restow_types::{ContainerId, ContentHash, Error, ErrorKind, Record, Result, TableSchema, TableVersion};
use serde::{Deserialize, Serialize};

use super::backup_views::BackupViews;
use crate::{Client, ContainerEntry, TableOptions, TableSnapshot, count_live_rows};

pub(super) const BACKUP_FILE_NAME: &str = "backup.json";
pub(super) const CONCURRENT_CONTAINER_COUNT: usize = 4;

/// The contents of `backup.json`.
#[derive(Serialize, Deserialize)]
pub(super) struct Backup {
    format_version: u32,
    pub table_version: TableVersion,
    pub schema: Arc<TableSchema>,
    /// The columns that the table was created with, which every append must have.
    pub initial_column_count: usize,
    pub options: TableOptions,
    /// Indexed by container id.
    pub containers: Vec<BackupContainer>,
    /// Version 2 lacks it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub source_offsets: BTreeMap<String, u64>,
    /// The rows of the containers that their files list as deleted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub deleted_row_count: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub views: Option<BackupViews>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct BackupContainer {
    pub definition: RestoredContainer,
    /// A container without rows has no file.
    pub row_count: u64,
    pub manifest_hash: String,
}

/// The checksum of an earlier backup covers only the fields that it has.
fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// What a backup or a restore has copied.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BackupSummary {
    /// The version that was backed up, or the first complete version of the restored table.
    pub version: TableVersion,
    pub row_count: u64,
    /// The size of the blocks in the backup.
    pub byte_count: u64,
}

/// Returns the path of a container's file in the directory of an export or a backup.
pub fn get_container_path(directory: &Path, container: ContainerId) -> PathBuf {
    // Padding makes a shell's glob list the files in container order.
    directory.join(format!("container-{:07}.restow", container.0))
}

impl Record for Backup {
    const NAME: &'static str = "the backup";
    const VERSION: u8 = 3;
    type V1 = Self;

    fn get_storage_format(version: u8) -> u8 {
        version + 1
    }
}

impl Backup {
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(BACKUP_FILE_NAME);
        if !path.exists() {
            return Err(Error::invalid_input(format!(
                "{} has no {BACKUP_FILE_NAME}, so it is not a complete backup; write one with `restow backup`",
                directory.display()
            )));
        }
        let backup: Self = read_checksummed_file(&path)?;
        backup.schema.validate()?;
        Ok(backup)
    }
}

impl Client {
    /// Writes the current version of `table` to `directory`, which must hold neither a complete backup nor an export.
    pub async fn back_up_table(&self, table: &str, directory: &Path) -> Result<BackupSummary> {
        let (snapshot, first_version) = self.get_table_cut(table, TableVersion(0)).await?;
        let SourceOffsets { ends: source_offsets, snapshot } =
            self.read_source_offsets(snapshot.id, true).await?;
        let Some(TableUpdate::Snapshot(snapshot)) = snapshot else {
            return Err(Error::internal("the source offsets came without their snapshot"));
        };
        let snapshot = Arc::new(snapshot);
        self.get_pool()
            .discover_nodes(&Vec::from_iter(snapshot.containers.iter().flat_map(|it| it.replicas.clone())))
            .await;
        let views = self.back_up_views(table).await?;
        let output = self.open_backup_directory(directory).await?;

        let deleted_rows = self.load_deleted_rows(&snapshot.clone().into()).await?;
        let row_count = count_live_rows(&snapshot, &deleted_rows).map(|(_, count)| count).sum();
        let mut entries: Vec<_> = snapshot.containers.iter().cloned().collect();
        entries.retain(|entry| entry.publication.statistics.row_count > 0);
        // Only this version has the rows of an open container, so those are copied before it can expire.
        entries.sort_by_key(|entry| entry.publication.is_sealed);
        let mut containers: Vec<_> = (0..snapshot.containers.get_id_count() as u32)
            .map(|id| describe_container(snapshot.get_container(ContainerId(id)), &snapshot.options))
            .collect();
        let mut exports = stream::iter(entries)
            .map(|entry| self.back_up_container(snapshot.clone(), entry, &deleted_rows, directory))
            .buffer_unordered(CONCURRENT_CONTAINER_COUNT);
        let mut byte_count = 0;
        while let Some((container, manifest_hash, file_bytes)) = exports.try_next().await? {
            containers[container.0 as usize].manifest_hash = manifest_hash.to_string();
            byte_count += file_bytes;
        }

        let backup = Backup {
            format_version: Backup::VERSION.into(),
            table_version: snapshot.version,
            schema: snapshot.schema.clone(),
            initial_column_count: first_version.schema.count_column_ids(),
            options: snapshot.options,
            containers,
            source_offsets,
            deleted_row_count: snapshot.get_row_count() - row_count,
            views,
        };
        let backup_path = directory.join(BACKUP_FILE_NAME);
        let finish_backup =
            move || write_checksummed_file(&backup_path, &backup).inspect(|()| output.remove_backup_marker());
        super::run_blocking(finish_backup).await?;
        Ok(BackupSummary { version: snapshot.version, row_count, byte_count })
    }

    /// A sealed container has the same rows in every version, so if its version expires, a later one is copied.
    async fn back_up_container(
        &self,
        mut snapshot: Arc<TableSnapshot>,
        entry: Arc<ContainerEntry>,
        deleted_rows: &DeletedRows,
        directory: &Path,
    ) -> Result<(ContainerId, ContentHash, u64)> {
        let id = entry.definition.id;
        let mut publication = entry.publication.clone();
        loop {
            let error = match self
                .export_with_deletions(&snapshot, id, deleted_rows, get_container_path(directory, id))
                .await
            {
                Ok(byte_count) => return Ok((id, publication.manifest_hash, byte_count)),
                Err(error) if error.kind == ErrorKind::VersionExpired => error,
                Err(error) => return Err(error.with_context(format_args!("container {id}"))),
            };
            let latest = self.refresh_table_snapshot(snapshot.id).await?;
            let later = latest.get_container(id).map_or(&publication, |entry| &entry.publication);
            if later.version <= publication.version
                || later.statistics.row_count != publication.statistics.row_count
                || later.purged_row_count != publication.purged_row_count
                || latest.schema != snapshot.schema
            {
                return Err(error.with_context(format_args!("container {id}")));
            }
            publication = later.clone();
            snapshot = latest;
        }
    }
}

/// `entry` is `None` for an expired container.
fn describe_container(entry: Option<&Arc<ContainerEntry>>, options: &TableOptions) -> BackupContainer {
    BackupContainer {
        definition: RestoredContainer {
            // With automatic streams, the last container takes all appends after the restore.
            stream: entry.filter(|_| !options.has_automatic_streams()).map_or(0, |entry| entry.stream),
            is_expired: entry.is_none(),
        },
        row_count: entry.map_or(0, |entry| entry.publication.statistics.row_count),
        manifest_hash: String::new(),
    }
}
