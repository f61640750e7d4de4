//! Lets the retry of an append name the columns as its first attempt did, although they have been renamed or dropped since.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::{Fields, SchemaRef};
use restow_protocol::messages::table::ReadSchemas;
use restow_types::{Column, Error, Result, TableId, TableSchema, TableVersion};
use tempfile::NamedTempFile;

use super::AppendOptions;
use crate::{Client, TableSnapshot};

impl Client {
    /// Calls `open`, on a thread that may block, with the schema of the table that `target` appends to. For a retry it
    /// also tries the schemas of the first attempt, and returns the file whose `get_schema` matches the most columns.
    pub async fn open_append_file<T: Send + 'static>(
        &self,
        path: PathBuf,
        target: Option<(&TableSnapshot, &AppendOptions)>,
        open: impl Fn(&Path, Option<&TableSchema>) -> Result<T> + Send + 'static,
        get_schema: fn(&T) -> &SchemaRef,
    ) -> Result<T> {
        let earlier_schemas = match target {
            Some((table, options)) => self.list_earlier_schemas(table, options).await?,
            None => Vec::new(),
        };
        let current_schema = target.map(|(table, _)| table.schema.clone());
        let task = tokio::task::spawn_blocking(move || {
            let Some(column_count) = earlier_schemas.first().map(|schema| schema.columns.len()) else {
                return open(&path, current_schema.as_deref());
            };
            let copy = copy_pipe(&path).map_err(|error| {
                Error::invalid_input(format!("cannot copy {} to a temporary file: {error}", path.display()))
            })?;
            let path = copy.as_ref().map_or(path.as_path(), NamedTempFile::path);
            let count_matches = |schema: &TableSchema, fields: &Fields| {
                let has_field = |column: &&Column| {
                    fields.iter().any(|field| field.name().eq_ignore_ascii_case(&column.name))
                };
                schema.columns.iter().take(column_count).filter(has_field).count()
            };
            // JSON Lines takes its fields from the schema that it is opened with, so its own keys decide a tie.
            let own_fields =
                open(path, None).map(|file| get_schema(&file).fields().clone()).unwrap_or_default();
            let open_candidate = |schema: &Arc<TableSchema>| {
                let file = open(path, Some(schema))?;
                Ok((
                    [get_schema(&file).fields(), &own_fields].map(|fields| count_matches(schema, fields)),
                    file,
                ))
            };
            // The first candidate wins a tie. If none opens, the error is that of the current schema.
            let candidates = earlier_schemas.iter().chain(&current_schema).map(open_candidate);
            let best = candidates.reduce(|best: Result<([usize; 2], T)>, next| match (&best, &next) {
                (Ok((best_count, _)), Ok((next_count, _))) if best_count >= next_count => best,
                (Ok(_), Err(_)) => best,
                _ => next,
            });
            best.expect("earlier_schemas is not empty").map(|(_, file)| file)
        });
        self.run_until_deadline(async { task.await.map_err(Error::internal)? }).await
    }

    /// If the append has committed, returns the schema of its commit, and then those before it that had other names than
    /// today's. Returns nothing if that is only today's schema.
    pub(super) async fn list_earlier_schemas(
        &self,
        table: &TableSnapshot,
        options: &AppendOptions,
    ) -> Result<Vec<Arc<TableSchema>>> {
        if table.schema_version == TableVersion(0) {
            return Ok(Vec::new());
        }
        let Some(receipt) = self.find_append(table, options, None).await? else { return Ok(Vec::new()) };
        let schemas = self.read_schemas(table.id, receipt.version).await?.into_iter();
        let schemas =
            schemas.filter(|schema| schema.count_column_ids() <= table.schema.count_column_ids()).enumerate();
        let schemas = schemas
            .filter(|(index, schema)| *index == 0 || !table.schema.columns.starts_with(&schema.columns));
        let schemas = Vec::from_iter(schemas.map(|(_, schema)| schema));
        Ok(if matches!(&schemas[..], [schema] if *schema == table.schema) { Vec::new() } else { schemas })
    }

    /// Returns the schema of `version`, and then the few before it.
    pub(super) async fn read_schemas(
        &self,
        table: TableId,
        version: TableVersion,
    ) -> Result<Vec<Arc<TableSchema>>> {
        let handle = self.get_table_handle(table)?;
        let schemas = handle.call_leader(&ReadSchemas { table, version }, self.get_call_deadline()).await?;
        schemas.ok_or_else(|| handle.create_dropped_error())
    }
}

/// Copies `path` to a temporary file if it can be read only once. An open file stays readable after its deletion.
fn copy_pipe(path: &Path) -> io::Result<Option<NamedTempFile>> {
    if !path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir()) {
        return Ok(None);
    }
    let mut copy = NamedTempFile::with_suffix(path.file_name().unwrap_or_default())?;
    io::copy(&mut File::open(path)?, copy.as_file_mut())?;
    Ok(Some(copy))
}
