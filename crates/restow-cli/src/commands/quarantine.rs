//! `restow export-quarantine`: saves the rows of a lost history, without a cluster.

use std::path::{Path, PathBuf};

use restow_client::{ExportedContainer, get_container_path};
use restow_format::ContainerFile;
use restow_node::{QuarantinedContainer, read_quarantine};
use restow_types::{Error, Result, TableVersion};
use serde::Serialize;
use serde_json::json;

use crate::output::{print_json, print_table};
use crate::report::add_error_field;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory that `restow status` names, on the machine of its node
    quarantine: PathBuf,
    /// Gets a directory table-ID for each table, with one file per container that has rows; must be missing or empty
    directory: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ExportedFile {
    table: String,
    row_count: u64,
    path: PathBuf,
    /// False if the file can have rows whose deletions are not in the quarantine.
    has_all_deletions: bool,
}

/// A container that cannot be read does not stop the others.
pub fn run(arguments: &Arguments) -> Result<()> {
    let containers = read_quarantine(&arguments.quarantine)?;
    if std::fs::read_dir(&arguments.directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(Error::invalid_input(format!("{} is not empty", arguments.directory.display())));
    }
    let mut files = Vec::new();
    let mut failures = Vec::new();
    for (key, container) in containers {
        match container.and_then(|container| export_container(container, &arguments.directory)) {
            Ok(file) => files.extend(file),
            Err(error) => failures.push(error.with_context(key)),
        }
    }
    let error = failures.into_iter().reduce(|earlier, error| error.with_context(earlier));
    if arguments.json {
        print_json(&add_error_field(json!({ "files": files }), error.as_ref()))?;
    } else {
        for file in files.iter().filter(|file| !file.has_all_deletions) {
            eprintln!(
                "warning: {} can have rows that were deleted, because the quarantine lacks the table's log or a \
                 container with their ids",
                file.path.display()
            );
        }
        let rows = files
            .into_iter()
            .map(|file| [file.table, file.row_count.to_string(), file.path.display().to_string()]);
        print_table(["TABLE", "ROWS", "FILE"], rows)?;
    }
    error.map_or(Ok(()), Err)
}

fn export_container(
    container: QuarantinedContainer,
    output_directory: &Path,
) -> Result<Option<ExportedFile>> {
    let QuarantinedContainer {
        key,
        table_name,
        table_options,
        schema,
        manifest,
        path,
        deleted_rows,
        has_all_deletions,
    } = container;
    let row_count = manifest.row_count - deleted_rows.len();
    if row_count == 0 {
        return Ok(None);
    }
    let directory = output_directory.join(format!("table-{}", key.table));
    std::fs::create_dir_all(&directory)
        .map_err(|error| Error::invalid_input(format!("cannot create {}: {error}", directory.display())))?;
    let output_path = get_container_path(&directory, key.container);
    let exported = ExportedContainer {
        table_version: TableVersion(0),
        table_options,
        schema,
        container: key.container,
        manifest,
        deleted_rows,
    };
    exported.write_file(&ContainerFile::open_read_only(&path)?, &output_path)?;
    Ok(Some(ExportedFile { table: table_name, row_count, path: output_path, has_all_deletions }))
}
