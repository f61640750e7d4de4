//! Versioned JSON files in which a flipped digit must not pass for another value.

use std::path::Path;

use restow_types::{
    ContentHash, Error, ErrorKind, Record, Result, check_record_version, read_as_version, serialize,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{read_json_file, write_private_json_file};

#[derive(Serialize, Deserialize)]
struct Checksummed<T> {
    #[serde(skip_deserializing)]
    format_version: u8,
    checksum: String,
    /// The alias is the name in a replica's record of version 1.
    #[serde(alias = "record")]
    contents: T,
}

/// The fields that every version of a file keeps. Version 1 has its number in `contents`, or nowhere.
#[derive(Deserialize)]
struct VersionFields {
    format_version: Option<u64>,
    contents: Option<Box<VersionFields>>,
}

fn compute_checksum(contents: &impl Serialize) -> String {
    ContentHash::compute(&serialize(contents)).to_string()
}

/// Replaces `path` atomically and durably.
pub fn write_checksummed_file<T: Record>(path: &Path, contents: &T) -> Result<()> {
    let checksum = compute_checksum(contents);
    write_private_json_file(path, &Checksummed { format_version: T::VERSION, checksum, contents })
}

/// Fails with `InvalidInput` if the file has a later format version, and otherwise with `Corruption`.
///
/// The version comes first, because the checksum of an unknown version cannot be computed. It is outside the
/// checksum, so it counts as corrupt if the contents are those of a known version.
pub fn read_checksummed_file<T: Record>(path: &Path) -> Result<T> {
    let fields: VersionFields = read_stored_json(path)?;
    let version = fields.format_version.max(fields.contents.and_then(|it| it.format_version)).unwrap_or(1);
    check_record_version::<T>(version).map_err(|error| {
        let error = error.with_context(path.display());
        match read_contents::<T>(path) {
            Ok(_) => error
                .with_context("format_version does not match the contents")
                .with_kind(ErrorKind::Corruption),
            Err(_) => error,
        }
    })?;
    read_as_version(T::get_storage_format(version as u8), || {
        if version == 1 { read_contents::<T::V1>(path).map(Into::into) } else { read_contents(path) }
    })
}

fn read_contents<T: Serialize + DeserializeOwned>(path: &Path) -> Result<T> {
    let Checksummed { checksum, contents, .. } = read_stored_json(path)?;
    if checksum != compute_checksum(&contents) {
        return Err(Error::corruption(format!("{} fails its checksum", path.display())));
    }
    Ok(contents)
}

fn read_stored_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_file(path).map_err(|error| error.with_kind(ErrorKind::Corruption))
}
