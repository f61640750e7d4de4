//! Moves the replicas of a lost history to `quarantine/ID`, and deletes what the node has copied from that history.
//!
//! It runs at a start, before any replica opens, so that no cache in memory keeps a part of that history. Every step is
//! idempotent, and a replica's record goes last. The directory then assigns the replicas again, as after a lost disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use restow_consensus::Consensus;
use restow_protocol::{read_checksummed_file, write_checksummed_file};
use restow_types::directory::{
    DirectoryBranch, HistoryDifference, Incarnation, IncarnationLists, TableBranch, Topology,
};
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, TableId, get_epoch, serialize_record};
use tokio::task::block_in_place;

use super::KnownCommits;
use crate::container::{get_container_file_name, run_blocking};
use crate::process::data_directory::DataDirectory;
use crate::replicas::record::{ReplicaRecord, get_record_path};

const LISTING_INTERVAL: Duration = Duration::from_secs(1);

/// The earliest branch of each log among the incarnations in which a node took no part.
#[derive(Default)]
pub struct BranchLimits {
    /// The first of those incarnations.
    id: Option<u64>,
    pub directory: Option<DirectoryBranch>,
    pub tables: BTreeMap<TableId, TableBranch>,
    /// A replica of these can belong to a majority that the recovery has replaced.
    forced_logs: BTreeSet<GroupId>,
    /// Whether the node has an incarnation that the newer history lacks.
    pub has_lost_incarnation: bool,
}

impl BranchLimits {
    /// Returns the limits of a node whose lists change from `old` to `new`.
    pub fn new(old: &IncarnationLists, new: &IncarnationLists, node: NodeId, run_ids: &[u64]) -> Self {
        let has_taken_part =
            |it: &Incarnation| it.participants.get(&node).is_some_and(|run| run_ids.contains(run));
        let shared = HistoryDifference::new(&old.directory, &new.directory);
        let tables = old.compare_tables(new);
        let mut limits = Self { has_lost_incarnation: !shared.own.is_empty(), ..Self::default() };
        let is_shared = |log: GroupId| log.get_table().is_none_or(|table| !tables.contains_key(&table));
        limits.add_difference(&shared, has_taken_part, is_shared);
        for (table, difference) in &tables {
            limits.add_difference(difference, has_taken_part, |log| log == GroupId::Table(*table));
        }
        limits
    }

    fn add_difference(
        &mut self,
        difference: &HistoryDifference,
        has_taken_part: impl Fn(&Incarnation) -> bool,
        is_selected: impl Fn(GroupId) -> bool,
    ) {
        self.id = self.id.or(difference.missed.first().map(|incarnation| incarnation.id));
        for incarnation in difference.missed.iter().filter(|it| !has_taken_part(it)) {
            self.add_branches(incarnation, &is_selected);
            if incarnation.is_forced {
                let tables = incarnation.tables.keys().copied().map(GroupId::Table);
                let logs = tables.chain(incarnation.directory.map(|_| GroupId::Directory));
                self.forced_logs.extend(logs.filter(|log| is_selected(*log)));
            }
        }
        // Positions compare only up to the node's own first branch.
        for incarnation in &difference.own {
            let tables = BTreeSet::from_iter(self.tables.keys().copied());
            self.add_branches(incarnation, |log| {
                is_selected(log) && log.get_table().is_none_or(|it| tables.contains(&it))
            });
        }
    }

    fn add_branches(&mut self, incarnation: &Incarnation, is_selected: impl Fn(GroupId) -> bool) {
        let branch = incarnation.directory.filter(|_| is_selected(GroupId::Directory));
        self.directory = self.directory.into_iter().chain(branch).min_by_key(|it| it.position);
        for (table, branch) in
            incarnation.tables.iter().filter(|(table, _)| is_selected(GroupId::Table(**table)))
        {
            let limit = self.tables.entry(*table).or_insert(*branch);
            limit.position = limit.position.min(branch.position);
            limit.max_epoch = limit.max_epoch.min(branch.max_epoch);
            limit.first_open_container = limit.first_open_container.min(branch.first_open_container);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.directory.is_none() && self.tables.is_empty()
    }

    pub fn get_position(&self, log: GroupId) -> Option<LogPosition> {
        match log.get_table() {
            Some(table) => self.tables.get(&table).map(|branch| branch.position),
            None => self.directory.map(|branch| branch.position),
        }
    }
}

/// Returns the replicas that must not join the newer history.
pub async fn list_lost_replicas(
    record_directory: &Path,
    consensus: &Consensus,
    limits: &BranchLimits,
    lost_logs: &BTreeSet<GroupId>,
) -> Result<BTreeSet<GroupId>> {
    let directory = record_directory.to_owned();
    let mut groups = BTreeSet::new();
    for record in run_blocking(move || ReplicaRecord::read_all(&directory)).await? {
        let group = record.assignment.group;
        let log = group.get_table().map_or(GroupId::Directory, GroupId::Table);
        let has_lost_placement =
            limits.directory.is_some_and(|it| record.directory_position > Some(it.position));
        let has_lost_entry = match (group, limits.get_position(log)) {
            (_, None) => false,
            (GroupId::Container(key), Some(_)) => {
                let limit = limits.tables[&key.table];
                (lost_logs.contains(&log) && key.container >= limit.first_open_container)
                    || get_epoch(consensus.load_group(group).await?.header.term) > limit.max_epoch
            }
            // An entry that has not committed can still win an election, or have the position of a newer one.
            (_, Some(limit)) => {
                let stored = consensus.load_group(group).await?;
                lost_logs.contains(&log)
                    || stored.get_position(stored.header.last_index) > limit
                    || (limits.forced_logs.contains(&log) && stored.header.last_index > 0)
            }
        };
        if has_lost_placement || has_lost_entry {
            groups.insert(group);
        }
    }
    Ok(groups)
}

/// Runs this program again with the same arguments and process id.
pub fn restart_process() -> ! {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error = match std::env::current_exe() {
        Ok(path) => std::process::Command::new(path).arg0(name).args(arguments).exec(),
        Err(error) => error,
    };
    eprintln!("the node has a lost history, and cannot restart to quarantine it; start it again: {error}");
    std::process::exit(1)
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(super) fn get_log_path(group: GroupId, quarantine: &Path) -> PathBuf {
    get_record_path(group, quarantine).with_extension("raft")
}

fn describe_failure(error: io::Error) -> Error {
    Error::unavailable(format!("cannot quarantine the node's lost history: {error}"))
}

/// Copies the record and the Raft log of `group`, unless an interrupted attempt has done so.
async fn copy_replica(
    group: GroupId,
    data: &DataDirectory,
    consensus: &Consensus,
    target: &Path,
) -> Result<()> {
    let record_path = get_record_path(group, target);
    if record_path.exists() {
        return Ok(());
    }
    let log = serialize_record(&consensus.load_group(group).await?);
    block_in_place(|| {
        let Some(record) = ReplicaRecord::read(group, &data.replica_record_directory)? else { return Ok(()) };
        let path = get_log_path(group, target);
        let sync_log = || std::fs::File::open(&path)?.sync_all();
        std::fs::write(&path, log).and_then(|()| sync_log()).map_err(describe_failure)?;
        write_checksummed_file(&record_path, &record)
    })
}

/// Deletes the copies of the directory. The node keeps the addresses that it needs to find its peers.
fn forget_directory(data: &DataDirectory, branch: DirectoryBranch) -> Result<()> {
    for path in [&data.access_file, &data.dropped_tables_file] {
        ignore_missing_file(std::fs::remove_file(path)).map_err(describe_failure)?;
    }
    let mut topology: Topology = read_checksummed_file(&data.topology_file).unwrap_or_default();
    topology.forget_changes_after(branch.versions.topology);
    write_checksummed_file(&data.topology_file, &topology)
}

pub async fn remove_lost_history(
    data: &mut DataDirectory,
    consensus: &Consensus,
    limits: &BranchLimits,
    lost_logs: &BTreeSet<GroupId>,
) -> Result<()> {
    let groups = list_lost_replicas(&data.replica_record_directory, consensus, limits, lost_logs).await?;
    let target = data.quarantine_directory.join(format!("{:016x}", limits.id.unwrap_or(0)));
    // Otherwise only logs start again, and have no commit that is known to be lost.
    if !lost_logs.is_empty() || groups.iter().any(|group| group.is_container()) {
        tracing::error!(
            "this node has commits that the cluster has lost; moving them to {}",
            target.display()
        );
        std::fs::create_dir_all(&target).map_err(describe_failure)?;
        // A table's log has the names of its columns.
        let logs = groups.iter().filter_map(|group| group.get_table()).map(GroupId::Table);
        for group in BTreeSet::from_iter(logs.chain(groups.iter().copied())) {
            copy_replica(group, data, consensus, &target).await?;
        }
        // Partitions have rows under row ids that the newer history uses again.
        ignore_missing_file(std::fs::remove_dir_all(&data.partition_directory)).map_err(describe_failure)?;
    }
    if groups.iter().any(|group| !group.is_container()) {
        data.renew_disk_id()?;
    }
    for &group in &groups {
        let result = match group {
            GroupId::Directory => Ok(()),
            GroupId::Table(table) => std::fs::remove_dir_all(data.segment_directory.join(table.to_string())),
            GroupId::Container(key) => {
                let name = get_container_file_name(key);
                std::fs::rename(data.container_directory.join(&name), target.join(name))
            }
        };
        ignore_missing_file(result).map_err(describe_failure)?;
        consensus.remove_group(group).await?;
    }
    let sync_directories = |paths: &[&PathBuf]| {
        let sync_directory =
            |path: &&PathBuf| ignore_missing_file(std::fs::File::open(path).and_then(|it| it.sync_all()));
        paths.iter().try_for_each(sync_directory).map_err(describe_failure)
    };
    sync_directories(&[&target, &data.quarantine_directory, &data.container_directory])?;
    for &group in &groups {
        ReplicaRecord::remove(group, &data.replica_record_directory).await?;
    }
    sync_directories(&[&data.replica_record_directory])?;
    if let Some(branch) = limits.directory.filter(|_| lost_logs.contains(&GroupId::Directory)) {
        forget_directory(data, branch)?;
    }
    KnownCommits::forget_logs(&data.known_commits_file, lost_logs)
}

/// The descriptions of a node's quarantines, which stay until the operator deletes their directories.
#[derive(Default)]
pub struct Quarantines(Mutex<Vec<String>>);

impl Quarantines {
    pub fn list_descriptions(&self) -> Vec<String> {
        self.0.lock().clone()
    }

    pub fn watch_directory(self: &Arc<Self>, directory: PathBuf) {
        let paths = std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
        let mut quarantines = Vec::from_iter(paths.map(|path| (describe_quarantine(&path), path)));
        let list = Arc::clone(self);
        let update_descriptions = move |quarantines: &[(String, PathBuf)]| {
            *list.0.lock() = quarantines.iter().map(|(description, _)| description.clone()).collect();
        };
        update_descriptions(&quarantines);
        tokio::spawn(async move {
            while !quarantines.is_empty() {
                tokio::time::sleep(LISTING_INTERVAL).await;
                block_in_place(|| quarantines.retain(|(_, path)| path.exists()));
                update_descriptions(&quarantines);
            }
        });
    }
}

fn describe_quarantine(path: &Path) -> String {
    let records = ReplicaRecord::read_all(path).unwrap_or_default();
    let containers = Vec::from_iter(records.iter().filter(|record| record.assignment.group.is_container()));
    let tables =
        BTreeSet::from_iter(containers.iter().flat_map(|it| &it.assignment.table).map(|it| &it.name));
    let path = path.display();
    let contents = match containers.len() {
        0 => "it has no container".to_owned(),
        count => format!(
            "it has {count} containers of tables {:?}; save their rows with `restow export-quarantine {path} DIR`",
            Vec::from_iter(tables)
        ),
    };
    format!(
        "the cluster has lost commits that this node knew, and the node has quarantined them in {path}; {contents}; \
         delete that directory to end this message"
    )
}
