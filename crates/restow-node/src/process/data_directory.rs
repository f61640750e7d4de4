//! The lock, the identity and the layout of a node's data directory.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use restow_protocol::{
    AccessSnapshot, ClusterConfig, read_checksummed_file, read_json_file, write_checksummed_file,
};
use restow_types::{Error, ErrorKind, NodeId, Record, Result, STORAGE_FORMAT_VERSION};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// A killed predecessor holds the lock until the kernel has closed its files.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub const FOUNDER_MISMATCH_MESSAGE: &str = "the node ids or racks in --config differ from those that the cluster \
    was created with; restore them, and mark each node that was added later with \"joined\": true";

/// These fields never change, so that every release can report the version of a directory that it cannot open.
#[derive(Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    cluster_id: String,
    node_id: NodeId,
    /// The rack of each founder.
    racks: BTreeMap<NodeId, Option<String>>,
}

impl Identity {
    fn new(config: &ClusterConfig, node_id: NodeId) -> Self {
        Self {
            format_version: STORAGE_FORMAT_VERSION.into(),
            cluster_id: config.cluster_id.clone(),
            node_id,
            racks: config.cluster.get_founder_racks(),
        }
    }
}

/// Describes what is wrong with a running node's identity file. It rewrites a corrupt one, but not that of another
/// node, whose data the directory may now hold.
pub fn verify_identity(node: &crate::Node) -> Result<Option<String>> {
    let path = node.container_directory.with_file_name("identity.json");
    let expected = Identity::new(&node.config, node.id);
    if let Ok(found) = read_checksummed_file(&path) {
        let describe = |error| format!("identity.json would stop the node's next start: {error}");
        return Ok(check_identity(&found, &expected).err().map(describe));
    }
    write_checksummed_file(&path, &expected)?;
    Ok(Some("identity.json was corrupt or missing; it has now been rewritten".to_owned()))
}

impl Record for Identity {
    const NAME: &'static str = "the data directory";
    type V1 = Self;
}

/// It lies among the Raft logs, so that a new `id` shows that they are gone.
#[derive(Serialize, Deserialize)]
struct DiskIdentity {
    id: u64,
}

impl Record for DiskIdentity {
    const NAME: &'static str = "the disk's id";
    type V1 = Self;
}

/// Marks the id of a disk that format version 1 has written. The directory has no earlier id of that node, so a new
/// id does not show that the Raft logs are gone. A random id has these bits with a probability of 2^-32.
const UPGRADED_DISK_MASK: u64 = 0xffff_ffff << 32;

pub fn is_upgraded_disk(disk_id: u64) -> bool {
    disk_id & UPGRADED_DISK_MASK == UPGRADED_DISK_MASK
}

pub struct DataDirectory {
    pub disk_id: u64,
    pub log_directory: PathBuf,
    pub container_directory: PathBuf,
    pub replica_record_directory: PathBuf,
    /// Created with its first file. Everything in it can be computed again.
    pub partition_directory: PathBuf,
    pub topology_file: PathBuf,
    pub access_file: PathBuf,
    pub dropped_tables_file: PathBuf,
    pub history_file: PathBuf,
    pub known_commits_file: PathBuf,
    pub segment_directory: PathBuf,
    pub quarantine_directory: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Locks `path`, and initializes it if it is missing or empty. Rejects the data of another node.
    ///
    /// An error of kind `InvalidInput` is final, and any other ends once the disk works.
    pub fn open(path: &Path, config: &ClusterConfig, node_id: NodeId) -> Result<Self> {
        let describe = |error: std::io::Error| {
            let is_transient =
                [Errno::NOSPC, Errno::DQUOT, Errno::IO].map(Some).contains(&Errno::from_io_error(&error));
            let kind = if is_transient { ErrorKind::Unavailable } else { ErrorKind::InvalidInput };
            Error::new(kind, format!("cannot use --data-dir {}: {error}", path.display()))
        };
        let mut directory = Self {
            disk_id: rand::random(),
            log_directory: path.join("raft"),
            container_directory: path.join("containers"),
            replica_record_directory: path.join("replicas"),
            partition_directory: path.join("partitions"),
            topology_file: path.join("topology.json"),
            access_file: path.join("access.json"),
            dropped_tables_file: path.join("dropped_tables.json"),
            history_file: path.join("incarnations.json"),
            known_commits_file: path.join("known-commits.json"),
            segment_directory: path.join("tables"),
            quarantine_directory: path.join("quarantine"),
            _lock: lock_directory(path).map_err(describe)?,
        };
        let expected = Identity::new(config, node_id);
        let identity_path = path.join("identity.json");
        let mut stored_version = None;
        if identity_path.exists() {
            let stored: Identity = read_checksummed_file(&identity_path).map_err(|error| match error.kind {
                ErrorKind::InvalidInput => error,
                _ => describe(std::io::Error::other(format!(
                    "identity.json is corrupt; if the directory belongs to the node with id {node_id} of this \
                     cluster, delete that file and start the node again"
                ))),
            })?;
            check_identity(&stored, &expected).map_err(describe)?;
            stored_version = Some(stored.format_version);
        }
        let disk_path = directory.log_directory.join("disk.json");
        let has_logs =
            fs::read_dir(&directory.log_directory).is_ok_and(|mut entries| entries.next().is_some());
        if stored_version == Some(1) && has_logs {
            write_checksummed_file(&disk_path, &DiskIdentity { id: directory.disk_id | UPGRADED_DISK_MASK })?;
        }
        if stored_version != Some(expected.format_version) {
            // In version 1 this file had no checksum. The other records are converted as they are read.
            if let Ok(access) = read_json_file::<AccessSnapshot>(&directory.access_file) {
                write_checksummed_file(&directory.access_file, &access)?;
            }
            // Version 3 kept the positions of table logs there.
            _ = fs::remove_file(path.join("table-logs.json"));
            write_checksummed_file(&identity_path, &expected)?;
        }
        let subdirectories =
            [&directory.log_directory, &directory.container_directory, &directory.replica_record_directory];
        subdirectories.into_iter().try_for_each(fs::create_dir_all).map_err(describe)?;
        delete_temporary_files(path);
        subdirectories.into_iter().for_each(|subdirectory| delete_temporary_files(subdirectory));
        match read_checksummed_file(&disk_path) {
            Ok(DiskIdentity { id }) => directory.disk_id = id,
            Err(error) if error.kind == ErrorKind::InvalidInput => return Err(error),
            Err(_) => write_checksummed_file(&disk_path, &DiskIdentity { id: directory.disk_id })?,
        }
        // The new directory entries must be as durable as the commits stored under them.
        for synced in [path.to_owned(), path.join("..")] {
            File::open(synced).and_then(|file| file.sync_all()).map_err(describe)?;
        }
        Ok(directory)
    }

    /// Makes the directory treat the logs that this disk lacks from now on as those of a lost disk.
    pub fn renew_disk_id(&mut self) -> Result<()> {
        self.disk_id = rand::random();
        write_checksummed_file(&self.log_directory.join("disk.json"), &DiskIdentity { id: self.disk_id })
    }
}

/// Deletes the files that a killed process had yet to rename. Table logs and partitions delete their own.
fn delete_temporary_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_random =
            |suffix: &str| suffix.len() == 6 && suffix.chars().all(|it| it.is_ascii_alphanumeric());
        if (name.strip_prefix(".tmp").is_some_and(is_random) || name.ends_with(".restow.tmp"))
            && let Err(error) = fs::remove_file(entry.path())
        {
            tracing::warn!("cannot delete the temporary file {}: {error}", entry.path().display());
        }
    }
}

/// Keeps other users from every file under `path`. A volume can belong to another user, who then decides.
fn restrict_access(path: &Path) {
    if let Err(error) = fs::set_permissions(path, fs::Permissions::from_mode(0o700)) {
        tracing::warn!("cannot make --data-dir {} private: {error}", path.display());
    }
}

fn lock_directory(path: &Path) -> std::io::Result<File> {
    fs::create_dir_all(path)?;
    restrict_access(path);
    let lock = File::create(path.join("lock"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            Err(TryLockError::WouldBlock) => {
                return Err(std::io::Error::other("another node process is using it"));
            }
        }
    }
}

fn check_identity(found: &Identity, expected: &Identity) -> std::io::Result<()> {
    let problem = if found.cluster_id != expected.cluster_id {
        format!("it belongs to cluster {}, not {}", found.cluster_id, expected.cluster_id)
    } else if found.node_id != expected.node_id {
        format!("it belongs to the node with id {}, not {}", found.node_id, expected.node_id)
    } else if found.racks != expected.racks {
        FOUNDER_MISMATCH_MESSAGE.to_owned()
    } else {
        return Ok(());
    };
    Err(std::io::Error::other(problem))
}
