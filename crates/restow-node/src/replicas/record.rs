//! One file per local replica, with which a node reopens its replicas while the directory is unreachable.
//!
//! The directory has the same facts, so a lost or damaged record only delays its replica.

use std::path::{Path, PathBuf};

use restow_protocol::{read_json_file, write_private_json_file};
use restow_state::container::ContainerDefinition;
use restow_state::directory::Assignment;
use restow_types::{ContainerKey, ContentHash, Error, GroupId, Result, serialize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub assignment: Assignment,
    /// Present for a container that this node holds.
    pub definition: Option<ContainerDefinition>,
}

impl ReplicaRecord {
    pub fn read_all(directory: &Path) -> Result<Vec<Self>> {
        let describe = |error| Error::internal(format!("cannot list {}: {error}", directory.display()));
        let mut records = Vec::new();
        for entry in std::fs::read_dir(directory).map_err(describe)? {
            let path = entry.map_err(describe)?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                match read_json_file::<ChecksummedRecord>(&path) {
                    Ok(stored) if stored.checksum == stored.record.compute_checksum() => {
                        records.push(stored.record)
                    }
                    _ => tracing::warn!(
                        "{} is damaged; the replica opens once the directory answers",
                        path.display()
                    ),
                }
            }
        }
        Ok(records)
    }

    pub async fn write(&self, directory: &Path) -> Result<()> {
        let (path, stored) = (
            get_path(self.assignment.group, directory),
            ChecksummedRecord { checksum: self.compute_checksum(), record: self.clone() },
        );
        tokio::task::spawn_blocking(move || write_private_json_file(&path, &stored))
            .await
            .map_err(Error::internal)?
    }

    pub async fn remove(group: GroupId, directory: &Path) -> Result<()> {
        let path = get_path(group, directory);
        match tokio::fs::remove_file(&path).await {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(Error::internal(format!("cannot delete {}: {error}", path.display())))
            }
            _ => Ok(()),
        }
    }

    fn compute_checksum(&self) -> String {
        ContentHash::compute(&serialize(self)).to_string()
    }
}

fn get_path(group: GroupId, directory: &Path) -> PathBuf {
    directory.join(match group {
        GroupId::Directory => "directory.json".to_owned(),
        GroupId::Table(table) => format!("table-{table}-log.json"),
        GroupId::Container(ContainerKey { table, container }) => {
            format!("table-{table}-container-{container}.json")
        }
    })
}

/// A replica's first state derives from its record, so a flipped digit would fork it from its peers.
#[derive(Serialize, Deserialize)]
struct ChecksummedRecord {
    checksum: String,
    record: ReplicaRecord,
}
