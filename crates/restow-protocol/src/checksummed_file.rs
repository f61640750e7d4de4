//! JSON files in which a flipped digit must not pass for another value.

use std::path::Path;

use restow_types::{ContentHash, Error, Result, serialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{read_json_file, write_private_json_file};

#[derive(Serialize, Deserialize)]
struct Checksummed<T> {
    checksum: String,
    contents: T,
}

fn compute_checksum(contents: &impl Serialize) -> String {
    ContentHash::compute(&serialize(contents)).to_string()
}

/// Replaces `path` atomically and durably.
pub fn write_checksummed_file(path: &Path, contents: &impl Serialize) -> Result<()> {
    write_private_json_file(path, &Checksummed { checksum: compute_checksum(contents), contents })
}

pub fn read_checksummed_file<T: Serialize + DeserializeOwned>(path: &Path) -> Result<T> {
    let Checksummed { checksum, contents } = read_json_file(path)?;
    if checksum != compute_checksum(&contents) {
        return Err(Error::corruption(format!("{} fails its checksum", path.display())));
    }
    Ok(contents)
}
