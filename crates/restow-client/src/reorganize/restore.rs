//! Restores a backup into a new table, which nobody can read or write until it is complete.
//! It is staged until it has all its rows, so the directory discards it if the client cannot.
//!
//! Each container is imported into the container with its id, so its rows get their old `_row_id`s. The copy of
//! the layout then proves that: a node commits it only if the file and the container hold the same values under
//! the same row ids (invariant I5). One change deletes the rows that the files list as deleted or lack, and
//! the copy of such a container's layout is a purge.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use restow_format::{BlockStreamWriter, DeletedRows, RowIdBitmap, StoredColumn, StreamOptions};
use restow_protocol::messages::directory::PublishTable;
use restow_protocol::messages::table::RestoreTable;
use restow_rewrite::{BlockSink, ContainerView, PurgedRows, RewriteOptions, visit_row_offsets};
use restow_types::directory::create_duplicate_name_error;
use restow_types::table::{CHANGE_SOURCE, RestoreStep, RestoredContainer};
use restow_types::{
    Column, ContainerId, ContainerVersion, Error, ErrorKind, Result, TableId, TableSchema, TableVersion,
};

use super::backup::{Backup, BackupSummary, CONCURRENT_CONTAINER_COUNT, get_container_path};
use super::container::upload_blocks;
use super::run_blocking;
use super::transfer::ExportedFile;
use crate::change::{ChangeTurn, RowChange};
use crate::staged_table::mark_unsubmitted;
use crate::{Client, ContainerSnapshot, SchemaChange, StatementCommit, TableOptions, TableSnapshot};

/// A node's merge of the appended blocks can conflict with the copy of the layout.
const MAX_LAYOUT_ATTEMPTS: usize = 5;
const PUBLICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct RestoredFile {
    container: ContainerId,
    byte_count: u64,
    /// The number of rows that the file lists as deleted.
    listed_count: u64,
    /// Those, and the purged ones.
    deleted_rows: RowIdBitmap,
}

/// Returns a column for each id. A dropped one gets a name that no other has.
fn list_stored_columns(schema: &TableSchema) -> Vec<Column> {
    let name_column = |column: &Column| Column {
        name: format!("dropped_{:032x}", rand::random::<u128>()),
        ..column.clone()
    };
    let mut columns =
        Vec::from_iter(schema.columns.iter().cloned().chain(schema.dropped_columns.iter().map(name_column)));
    columns.sort_by_key(|column| column.id);
    columns
}

fn report_incomplete_table(name: &str, cause: &Error) -> Error {
    Error::outcome_unknown(format!(
        "{cause}; the incomplete table {name:?} may remain, and rejects queries; drop it and restore again"
    ))
}

impl Client {
    /// Creates `table` from the backup in `directory`. Only `OutcomeUnknown` can leave a table behind.
    pub async fn restore_table(&self, name: &str, directory: &Path) -> Result<BackupSummary> {
        let backup = Backup::read(directory)?;
        let columns =
            list_stored_columns(&backup.schema).into_iter().take(backup.initial_column_count).collect();
        let options = TableOptions { is_restoring: true, ..backup.options };
        if !self.release_dropped_name(name).await.map_err(mark_unsubmitted)? {
            return Err(create_duplicate_name_error(name));
        }
        let commit = StatementCommit::new(None);
        let table = self
            .stage_table(name, TableSchema::new(columns), options, &commit)
            .await
            .map_err(mark_unsubmitted)?;
        let publish = async {
            let byte_count =
                self.fill_table(name, table, &backup, directory).await.map_err(mark_unsubmitted)?;
            let request_id = self.create_request_id().await?;
            self.call_directory(&PublishTable {
                table,
                name: name.to_owned(),
                replaces: false,
                source: None,
                request_id,
            })
            .await?;
            Ok(byte_count)
        };
        let result: Result<u64> = tokio::select! {
            result = publish => result,
            error = self.renew_staged_table(table) => Err(error),
        };
        let byte_count = match result {
            Ok(byte_count) => byte_count,
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                return Err(report_incomplete_table(name, &error));
            }
            Err(error) => {
                self.discard_staged_table(table).await;
                return Err(error);
            }
        };
        match self.finish_restore(table).await {
            Ok(version) => {
                let stored_count: u64 = backup.containers.iter().map(|container| container.row_count).sum();
                let row_count = stored_count.saturating_sub(backup.deleted_row_count);
                Ok(BackupSummary { version, row_count, byte_count })
            }
            // The table may be complete, and other clients may have appended to it since.
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => Err(error.with_context(format_args!(
                "table {name:?} has all its rows, but the last step is unconfirmed; if it rejects queries, drop it \
                 and restore again"
            ))),
            Err(error) => match self.drop_named_table(name, Some(table)).await {
                Ok(_) => Err(error),
                Err(_) => Err(report_incomplete_table(name, &error)),
            },
        }
    }

    async fn finish_restore(&self, table: TableId) -> Result<TableVersion> {
        let request = RestoreTable { table, step: RestoreStep::Finish };
        self.get_table_handle(table)?.call_leader(&request, self.get_call_deadline()).await
    }

    /// Returns the size of the backup's blocks.
    async fn fill_table(&self, name: &str, table: TableId, backup: &Backup, directory: &Path) -> Result<u64> {
        let handle = self.get_table_handle(table)?;
        // This waits for the log's first leader.
        self.refresh_table_snapshot(table).await?;
        let added_columns = list_stored_columns(&backup.schema).into_iter().skip(backup.initial_column_count);
        let additions = added_columns.map(|Column { name, column_type, logical_type, .. }| {
            SchemaChange::AddColumn { name, column_type, logical_type }
        });
        let columns = Vec::from_iter(backup.schema.dropped_columns.iter().map(|column| column.id));
        let drop = (!columns.is_empty()).then_some(SchemaChange::DropColumns { columns });
        for change in Vec::from_iter(additions.chain(drop)) {
            self.alter_snapshot(&*self.refresh_table_snapshot(table).await?, change).await?;
        }
        let mut definitions = Vec::from_iter(backup.containers.iter().map(|it| it.definition));
        // After a deferred seal, the open container of a stream can be full. Restoring it seals it.
        if backup.options.container_rows != TableOptions::AUTOMATIC_CONTAINER_ROWS {
            // A backup does not have the stream of an expired container.
            let containers = backup.containers.iter().filter(|it| !it.definition.is_expired);
            let last_containers = BTreeMap::from_iter(containers.map(|it| (it.definition.stream, it)));
            let full_containers =
                last_containers.values().filter(|it| it.row_count >= backup.options.container_rows);
            definitions.extend(full_containers.map(|it| it.definition));
        }
        if backup.deleted_row_count > 0 {
            // Its stream's last container may be sealed by its rows, and no seal of a restore adds a successor.
            let takes_changes = backup.options.create_stream_filter(CHANGE_SOURCE);
            let stream = (0..backup.options.get_initial_stream_count()).find(|stream| takes_changes(*stream));
            definitions.extend(stream.map(|stream| RestoredContainer { stream, is_expired: false }));
        }
        let offsets = RestoreStep::SetSourceOffsets(backup.source_offsets.clone());
        let offsets = Some(offsets).filter(|_| !backup.source_offsets.is_empty());
        for step in [RestoreStep::AddContainers(definitions)].into_iter().chain(offsets) {
            handle.call_leader(&RestoreTable { table, step }, self.get_call_deadline()).await?;
        }
        let snapshot = self.wait_for_placement(table).await?;

        let ids = (0..backup.containers.len() as u32).map(ContainerId);
        let ids: Vec<_> = ids.filter(|id| backup.containers[id.0 as usize].row_count > 0).collect();
        let files: Vec<RestoredFile> = stream::iter(ids)
            .map(|id| self.restore_container(&snapshot, backup, id, get_container_path(directory, id)))
            .buffer_unordered(CONCURRENT_CONTAINER_COUNT)
            .try_collect()
            .await?;
        let listed_count: u64 = files.iter().map(|file| file.listed_count).sum();
        if listed_count != backup.deleted_row_count {
            return Err(Error::corruption(format!(
                "the files list {listed_count} deleted rows, and the backup {}, so some belong to another backup",
                backup.deleted_row_count
            )));
        }
        let byte_count = files.iter().map(|file| file.byte_count).sum();
        let deleted_rows = files.iter().fold(RowIdBitmap::new(), |all, file| all | &file.deleted_rows);
        if deleted_rows.is_empty() {
            return Ok(byte_count);
        }
        let turn = ChangeTurn::claim(self, table).await?;
        let snapshot = self.refresh_table_snapshot(table).await?;
        let mut change = RowChange::new(self, name, snapshot, &StatementCommit::new(None), turn);
        change.upload_rows(stream::empty().boxed()).await?;
        let row_count = deleted_rows.len();
        change.commit_change(deleted_rows, row_count).await?;
        self.start_purge(table).await?;
        let layouts = Vec::from_iter(files.into_iter().filter(|file| !file.deleted_rows.is_empty()).map(
            |file| async move {
                let source = self
                    .open_backup_file(backup, file.container, get_container_path(directory, file.container))
                    .await?;
                self.restore_backup_layout(table, source, (&file.deleted_rows).into()).await
            },
        ));
        stream::iter(layouts).buffer_unordered(CONCURRENT_CONTAINER_COUNT).try_collect::<()>().await?;
        Ok(byte_count)
    }

    /// Appends the file's rows. Unless some are deleted, it also restores their layout.
    async fn restore_container(
        &self,
        snapshot: &Arc<TableSnapshot>,
        backup: &Backup,
        container: ContainerId,
        path: PathBuf,
    ) -> Result<RestoredFile> {
        let name = path.display().to_string();
        let restore = async {
            let source = self.open_backup_file(backup, container, path).await?;
            let exported = &source.exported;
            let deleted_rows =
                self.append_to_container(snapshot, container, source.clone()).await? | &exported.deleted_rows;
            if deleted_rows.is_empty() {
                self.restore_backup_layout(snapshot.id, source.clone(), DeletedRows::default()).await?;
            }
            let byte_count = exported.manifest.blocks.iter().map(|it| it.fingerprint.length).sum();
            Ok(RestoredFile {
                container,
                byte_count,
                listed_count: exported.deleted_rows.len(),
                deleted_rows,
            })
        };
        restore.await.map_err(|error: Error| error.with_context(name))
    }

    async fn open_backup_file(
        &self,
        backup: &Backup,
        container: ContainerId,
        path: PathBuf,
    ) -> Result<Arc<ExportedFile>> {
        let expected = &backup.containers[container.0 as usize];
        let source =
            self.run_until_deadline(run_blocking(move || ExportedFile::open_verified(&path))).await?;
        let exported = &source.exported;
        if (exported.container, exported.manifest.row_count) != (container, expected.row_count)
            || exported.manifest.hash.to_string() != expected.manifest_hash
            || exported.schema != backup.schema
        {
            return Err(Error::corruption("the file belongs to another backup or container"));
        }
        Ok(Arc::new(source))
    }

    async fn restore_backup_layout(
        &self,
        table: TableId,
        source: Arc<ExportedFile>,
        rows: DeletedRows,
    ) -> Result<()> {
        let purged_rows = PurgedRows { container: source.exported.container, rows };
        let mut attempt_count = 0;
        loop {
            let base = self.open_filled_container(table, purged_rows.container).await?;
            let blocks = base.manifest.blocks.iter().map(|block| block.id).collect();
            attempt_count += 1;
            let id = format!("restore-{attempt_count}");
            match self.copy_layout(&base, &id, blocks, source.clone(), purged_rows.clone()).await {
                Err(error) if error.kind == ErrorKind::Conflict && attempt_count < MAX_LAYOUT_ATTEMPTS => {}
                result => return result.map(drop),
            }
        }
    }

    /// Returns the ids of the purged rows, which it appends as nulls.
    async fn append_to_container(
        &self,
        snapshot: &Arc<TableSnapshot>,
        id: ContainerId,
        source: Arc<ExportedFile>,
    ) -> Result<RowIdBitmap> {
        let (sender, purged_rows) = tokio::sync::oneshot::channel();
        let base = self.open_container(snapshot, id, ContainerVersion(0)).await?;
        let mut upload = self.open_container_append(snapshot, id, &format!("restore/{id}")).await?;
        let write_blocks = move |_: &ContainerView, sink: &mut dyn BlockSink| {
            let columns = StoredColumn::list_from_schema(&source.exported.schema);
            let mut writer = BlockStreamWriter::new(columns, StreamOptions::default());
            let mut send_blocks = |blocks: Vec<_>| {
                blocks.into_iter().try_for_each(|block| sink.write_block(block, Vec::new()).map(drop))
            };
            let write_rows = |columns: &[_]| send_blocks(writer.write_batch(columns)?);
            _ = sender.send(visit_row_offsets(
                &source.get_view(),
                id,
                &RewriteOptions::default(),
                write_rows,
            )?);
            send_blocks(writer.flush_blocks()?)
        };
        self.run_until_deadline(upload_blocks(
            self.choose_rewrite_threads(),
            &mut upload,
            base,
            write_blocks,
        ))
        .await?;
        match upload.commit(Vec::new()).await {
            // Only this append can have sealed the container, so its retry has found an earlier attempt's commit.
            Err(error) if error.kind == ErrorKind::Conflict => {}
            result => _ = result?,
        }
        purged_rows.await.map_err(Error::internal)
    }

    /// Opens the container's latest version, once its append is published.
    async fn open_filled_container(&self, table: TableId, id: ContainerId) -> Result<ContainerSnapshot> {
        let deadline = self.get_call_deadline();
        while Instant::now() < deadline {
            let snapshot = self.refresh_table_snapshot(table).await?;
            match snapshot.get_container(id).map(|entry| entry.publication.version) {
                Some(version) if version.0 > 0 => return self.open_container(&snapshot, id, version).await,
                _ => tokio::time::sleep(PUBLICATION_POLL_INTERVAL).await,
            }
        }
        Err(Error::unavailable(format!("timed out waiting for the publication of container {id}")))
    }
}
