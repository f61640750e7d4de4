//! Export of a container version to a container file, and import of such a file into any table.
//!
//! An import is an append, which keeps the order of the rows, and then a reorganization that restores their
//! layout. So the nodes verify it like any other upload.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use restow_format::{
    BlockStore, ContainerFile, DeletedRows, RowIdBitmap, decode_deletion_block, encode_deletion_blocks,
};
use restow_rewrite::{
    ContainerView, PurgedRows, RewriteOptions, plan_copy, read_block, read_rows_by_id, verify_committed_block,
};
use restow_types::{
    BlockContent, BlockId, ColumnId, ContainerId, ContainerVersion, Error, Manifest, Result, TableSchema,
    TableVersion, deserialize, read_as_version, serialize,
};
use serde::{Deserialize, Serialize};

use super::run_blocking;
use crate::{
    AppendOptions, Client, ContainerSnapshot, Receipt, ReorganizationRequest, TableOptions, TableSnapshot,
};

/// Tells the checkpoint of an exported file from a replica's.
const EXPORT_MAGIC: &[u8] = b"restow export ";
/// Follows `EXPORT_MAGIC`, and ends with a line feed.
const EXPORT_VERSION: &str = "3";

/// The checkpoint of an exported container file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedContainer {
    pub table_version: TableVersion,
    pub table_options: TableOptions,
    pub schema: Arc<TableSchema>,
    pub container: ContainerId,
    pub manifest: Arc<Manifest>,
    /// The ids of the rows of `manifest` that are no part of the table version. Their blocks follow the other fields.
    #[serde(skip)]
    pub deleted_rows: RowIdBitmap,
}

#[derive(Clone, Debug)]
pub struct ImportOutcome {
    pub append: Receipt,
    /// `None` if the file has no layout to restore. After an error the rows are imported, in arrival order.
    pub layout: Option<Result<Receipt>>,
}

impl ExportedContainer {
    /// Returns `None` for the file of a replica, and for an export that did not finish.
    pub fn read(file: &ContainerFile) -> Result<Option<Self>> {
        let checkpoint = file.read_checkpoint()?;
        let Some(rest) = checkpoint.strip_prefix(EXPORT_MAGIC) else { return Ok(None) };
        let mut parts = rest.splitn(2, |byte| *byte == b'\n');
        let version = String::from_utf8_lossy(parts.next().unwrap_or_default());
        // Version 2 only adds kinds of blocks, and version 3 the deleted rows.
        if !["1", "2", EXPORT_VERSION].contains(&&*version) {
            return Err(Error::invalid_input(format!(
                "the export has format version {version:.8}, and this program reads up to version {EXPORT_VERSION}; \
                 use the release that wrote it"
            )));
        }
        let bytes = parts.next().unwrap_or_default();
        let (mut exported, deletion_blocks): (Self, Vec<Bytes>) = if version == EXPORT_VERSION {
            deserialize(bytes)?
        } else {
            (read_as_version(3, || deserialize(bytes))?, Vec::new())
        };
        for block in deletion_blocks {
            exported.deleted_rows |= decode_deletion_block(&block)?;
        }
        exported.schema.validate()?;
        Ok(Some(exported))
    }

    /// Writes the blocks of the manifest from `store` to `path`, and returns their bytes.
    ///
    /// The file appears at `path` only once it is complete and durable.
    pub fn write_file(&self, store: &dyn BlockStore, path: &Path) -> Result<u64> {
        let describe_failure =
            |cause| Error::invalid_input(format!("cannot write {}: {cause}", path.display()));
        let partial_path = tempfile::TempPath::try_from_path(path.with_added_extension("partial"))
            .map_err(describe_failure)?;
        let file = ContainerFile::create(&partial_path, Default::default())?;
        for block in &self.manifest.blocks {
            let block_source = store.open_block(block)?;
            file.write_block(block.id, &read_block(block_source.as_ref(), &block.fingerprint)?.bytes)?;
        }
        let deletion_blocks =
            encode_deletion_blocks(self.deleted_rows.clone())?.into_iter().map(|block| block.bytes);
        let contents = serialize(&(self, Vec::from_iter(deletion_blocks)));
        file.write_checkpoint([EXPORT_MAGIC, EXPORT_VERSION.as_bytes(), b"\n", &contents].concat().into())?;
        partial_path.persist(path).map_err(|error| describe_failure(error.error))?;
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        std::fs::File::open(directory.unwrap_or(Path::new(".")))
            .and_then(|directory| directory.sync_all())
            .map_err(describe_failure)?;
        Ok(self.manifest.blocks.iter().map(|block| block.fingerprint.length).sum())
    }

    pub fn open_file(path: &Path) -> Result<(Self, ContainerFile)> {
        let file = ContainerFile::open_read_only(path)?;
        let exported = Self::read(&file)?.ok_or_else(|| {
            Error::invalid_input(format!(
                "{} is not a complete export (a replica's own file lacks the schema and the latest commits); \
                 write it with `restow export`",
                path.display()
            ))
        })?;
        Ok((exported, file))
    }
}

/// An open exported file.
pub(super) struct ExportedFile {
    pub exported: ExportedContainer,
    file: ContainerFile,
}

impl ExportedFile {
    /// Checks the hash, the statistics and the index entries of every block.
    pub fn open_verified(path: &Path) -> Result<Self> {
        let (exported, file) = ExportedContainer::open_file(path)?;
        let source = Self { exported, file };
        let view = source.get_view();
        view.manifest.blocks.iter().try_for_each(|block| verify_committed_block(&view, block))?;
        Ok(source)
    }

    pub fn get_view(&self) -> ContainerView<'_> {
        ContainerView { schema: &self.exported.schema, manifest: &self.exported.manifest, store: &self.file }
    }
}

impl Client {
    /// Writes `container` at its version in `table` to `path`, and returns the bytes of its blocks.
    ///
    /// The file appears at `path` only once it is complete and durable.
    pub async fn export_container(
        &self,
        table: &Arc<TableSnapshot>,
        container: ContainerId,
        path: PathBuf,
    ) -> Result<u64> {
        let deleted_rows = self.load_deleted_rows(&table.clone().into()).await?;
        self.export_with_deletions(table, container, &deleted_rows, path).await
    }

    pub(super) async fn export_with_deletions(
        &self,
        table: &Arc<TableSnapshot>,
        container: ContainerId,
        deleted_rows: &DeletedRows,
        path: PathBuf,
    ) -> Result<u64> {
        let entry = table.get_container(container).ok_or_else(|| {
            Error::invalid_input(format!(
                "the table has no container {container}; `restow inspect` lists them"
            ))
        })?;
        let source = self.open_container(table, container, entry.publication.version).await?;
        let exported = ExportedContainer {
            table_version: table.version,
            table_options: table.options,
            schema: table.schema.clone(),
            container,
            manifest: source.manifest.clone(),
            deleted_rows: deleted_rows.list_rows(container.get_row_ids()),
        };
        let write_file = move || exported.write_file(source.get_view().store, &path);
        self.run_until_deadline(run_blocking(write_file)).await
    }

    /// Appends the rows of the exported file at `path` atomically, then restores its layout and indexes.
    pub async fn import_container(
        &self,
        table: &str,
        path: PathBuf,
        options: &AppendOptions,
    ) -> Result<ImportOutcome> {
        let read_file = move || {
            let source = ExportedFile::open_verified(&path)?;
            let ExportedContainer { container, deleted_rows, .. } = &source.exported;
            let rows = read_rows_by_id(
                &source.get_view(),
                *container,
                deleted_rows.into(),
                &RewriteOptions::default(),
            )?;
            let schema = source.exported.schema.to_arrow();
            let rows = rows.map(move |batch| restow_nested::decode_rows(&batch?, &schema));
            Ok((has_layout(&source.get_view())?, source, rows))
        };
        let (has_layout, source, rows) = self.run_until_deadline(run_blocking(read_file)).await?;
        let append = self.append_reader(table, rows, options).await?;
        let layout = match has_layout {
            true => Some(self.restore_layout(table, &options.id, append, source).await),
            false => None,
        };
        Ok(ImportOutcome { append, layout })
    }

    async fn restore_layout(
        &self,
        table: &str,
        id: &str,
        append: Receipt,
        mut source: ExportedFile,
    ) -> Result<Receipt> {
        if !source.exported.deleted_rows.is_empty() {
            return Err(Error::invalid_input("the blocks of the file have deleted rows"));
        }
        let table = self.get_table_snapshot(table).await?;
        if !table.schema.columns.starts_with(&source.exported.schema.columns) {
            return Err(Error::invalid_input("the table's columns are not in the order of the file's"));
        }
        let previous_version = ContainerVersion(append.container_version.0 - 1);
        let previous = self.get_manifest(&table, append.container, previous_version).await?;
        let base = self.open_container(&table, append.container, append.container_version).await?;
        let ids = base.manifest.blocks.iter().map(|block| block.id);
        let appended_blocks: Vec<_> = ids.filter(|id| previous.find_block(*id).is_none()).collect();

        for block in &mut Arc::make_mut(&mut source.exported.manifest).blocks {
            if let BlockContent::Data(data) = &mut Arc::make_mut(block).content {
                data.row_offset_base += previous.row_count;
            }
        }
        self.copy_layout(&base, id, appended_blocks, Arc::new(source), PurgedRows::default()).await
    }

    /// Replaces `appended_blocks`, which hold the rows of `source`, with the blocks and indexes of `source`.
    pub(super) async fn copy_layout(
        &self,
        base: &ContainerSnapshot,
        id: &str,
        appended_blocks: Vec<BlockId>,
        source: Arc<ExportedFile>,
        purged_rows: PurgedRows,
    ) -> Result<Receipt> {
        let request = ReorganizationRequest {
            id: format!("{id}/layout"),
            request_digest: base.manifest.version.0.into(),
            base_version: base.manifest.version,
            reserved_blocks: appended_blocks.clone(),
            description: format!("restore the layout of import {id}"),
        };
        let outcome = self.rewrite_container(base, request, appended_blocks, move |_, sink| {
            let view = source.get_view();
            plan_copy(&view)?.map_or(Ok(()), |plan| {
                plan.without_rows(purged_rows).execute(&view, &RewriteOptions::default(), sink)
            })
        });
        outcome.await.result
    }
}

/// Returns whether the container has an index, or a block whose rows may not be in arrival order.
fn has_layout(view: &ContainerView) -> Result<bool> {
    for block in &view.manifest.blocks {
        if block.as_index().is_some()
            || view.open_data_block(block)?.get_column_type(ColumnId::ROW_ID).is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}
