//! One file per local replica, with which a node reopens its replicas while the directory is unreachable.
//!
//! The directory has the same facts, so a lost or corrupt record only delays its replica.

use std::path::{Path, PathBuf};

use restow_protocol::{read_checksummed_file, write_checksummed_file};
use restow_state::container::ContainerDefinition;
use restow_state::directory::Assignment;
use restow_state::v1;
use restow_types::{ContainerKey, DiskFault, Error, ErrorKind, GroupId, LogPosition, Record, Result};
use serde::{Deserialize, Serialize};

/// A replica's first state derives from its record, so a flipped digit would fork it from its peers.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub assignment: Assignment,
    /// Present for a container that this node holds.
    pub definition: Option<ContainerDefinition>,
    /// The disk on which the replica began, unless it may have begun on an unknown earlier one.
    pub first_disk_id: Option<u64>,
    /// The placement depends on no later entry of the directory. The checksum of an earlier format covers no such field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_position: Option<LogPosition>,
}

impl Record for ReplicaRecord {
    const NAME: &'static str = "the replica's record";
    type V1 = ReplicaRecordV1;
}

impl ReplicaRecord {
    pub fn read_all(directory: &Path) -> Result<Vec<Self>> {
        let describe = |error| Error::internal(format!("cannot list {}: {error}", directory.display()));
        let mut records = Vec::new();
        for entry in std::fs::read_dir(directory).map_err(describe)? {
            let path = entry.map_err(describe)?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                match read_checksummed_file(&path) {
                    Ok(record) => records.push(record),
                    Err(error) if error.kind == ErrorKind::InvalidInput => return Err(error),
                    Err(error) => tracing::warn!("{error}; the replica opens once the directory answers"),
                }
            }
        }
        Ok(records)
    }

    /// Returns `None` if the replica has no record yet, or a corrupt one.
    pub fn read(group: GroupId, directory: &Path) -> Result<Option<Self>> {
        let path = get_record_path(group, directory);
        let describe = |error| Error::unavailable(format!("cannot read {}: {error}", path.display()));
        match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            result => result.map(|_| read_checksummed_file(&path).ok()).map_err(describe),
        }
    }

    pub async fn write(&self, directory: &Path) -> Result<()> {
        let path = get_record_path(self.assignment.group, directory);
        DiskFault::check_creation().and_then(|()| DiskFault::check_write()).map_err(Error::unavailable)?;
        let record = self.clone();
        tokio::task::spawn_blocking(move || write_checksummed_file(&path, &record))
            .await
            .map_err(Error::internal)?
    }

    pub async fn remove(group: GroupId, directory: &Path) -> Result<()> {
        let path = get_record_path(group, directory);
        match tokio::fs::remove_file(&path).await {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(Error::internal(format!("cannot delete {}: {error}", path.display())))
            }
            _ => Ok(()),
        }
    }
}

pub fn get_record_path(group: GroupId, directory: &Path) -> PathBuf {
    directory.join(match group {
        GroupId::Directory => "directory.json".to_owned(),
        GroupId::Table(table) => format!("table-{table}-log.json"),
        GroupId::Container(ContainerKey { table, container }) => {
            format!("table-{table}-container-{container}.json")
        }
    })
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaRecordV1 {
    assignment: v1::directory::Assignment,
    definition: Option<v1::container::ContainerDefinition>,
}

impl From<ReplicaRecordV1> for ReplicaRecord {
    fn from(old: ReplicaRecordV1) -> Self {
        Self {
            assignment: old.assignment.into(),
            definition: old.definition.map(Into::into),
            first_disk_id: None,
            directory_position: None,
        }
    }
}
