//! The latest commits of the directory and of table logs that this node has heard of.
//!
//! They show that a log has lost commits even if all its disks are old copies. The file follows within a second or two;
//! other nodes have the same facts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use restow_protocol::messages::table::TableLogPosition;
use restow_protocol::{read_checksummed_file, write_checksummed_file};
use restow_types::{ContainerId, ContainerKey, GroupId, LogPosition, Record, Result, TableId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::container::run_blocking;

const WRITE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredCommits {
    directory: LogPosition,
    tables: BTreeMap<TableId, LogPosition>,
    /// The ids of the containers that the directory had released by `directory`, as sorted ranges that do not touch.
    /// A forced recovery keeps them expired.
    released_containers: BTreeMap<TableId, Vec<Range<u32>>>,
}

/// Returns whether `id` is new.
fn insert_id(ranges: &mut Vec<Range<u32>>, id: u32) -> bool {
    let first = ranges.partition_point(|range| range.end < id);
    let adjacent = first..ranges.partition_point(|range| range.start <= id + 1);
    let is_new = !ranges[adjacent.clone()].iter().any(|range| range.contains(&id));
    let merged =
        ranges.drain(adjacent).fold(id..id + 1, |all, it| all.start.min(it.start)..all.end.max(it.end));
    ranges.insert(first, merged);
    is_new
}

impl Record for StoredCommits {
    const NAME: &'static str = "the list of known commits";
    type V1 = Self;
}

pub struct KnownCommits {
    path: PathBuf,
    commits: Mutex<StoredCommits>,
    has_change: Notify,
}

impl KnownCommits {
    pub fn open(path: PathBuf) -> Self {
        let commits = Mutex::new(read_checksummed_file(&path).unwrap_or_default());
        Self { path, commits, has_change: Notify::new() }
    }

    /// Removes what the file at `path` has of `logs`.
    pub(super) fn forget_logs(path: &Path, logs: &BTreeSet<GroupId>) -> Result<()> {
        let mut commits: StoredCommits = read_checksummed_file(path).unwrap_or_default();
        commits.tables.retain(|table, _| !logs.contains(&GroupId::Table(*table)));
        if logs.contains(&GroupId::Directory) {
            commits = StoredCommits { tables: commits.tables, ..StoredCommits::default() };
        }
        write_checksummed_file(path, &commits)
    }

    pub fn get_position(&self, log: GroupId) -> LogPosition {
        let commits = self.commits.lock();
        log.get_table()
            .map_or(commits.directory, |table| commits.tables.get(&table).copied().unwrap_or_default())
    }

    pub fn list_released_containers(&self) -> BTreeSet<ContainerKey> {
        let tables = self.commits.lock().released_containers.clone();
        let list_keys = |(table, ranges): (TableId, Vec<Range<u32>>)| {
            ranges.into_iter().flatten().map(move |id| ContainerKey { table, container: ContainerId(id) })
        };
        tables.into_iter().flat_map(list_keys).collect()
    }

    /// The position reaches the file only with the next change, so this suits the path of an append.
    pub fn record_in_memory(&self, TableLogPosition { table, position }: TableLogPosition) {
        let mut commits = self.commits.lock();
        let known = commits.tables.entry(table).or_default();
        *known = position.max(*known);
    }

    pub fn record_table_position(&self, position: TableLogPosition) {
        self.record_in_memory(position);
        self.has_change.notify_one();
    }

    /// Called before the node acts on what it has read from the directory at `position`.
    pub fn record_directory_position(&self, position: LogPosition, released_containers: &[ContainerKey]) {
        let mut commits = self.commits.lock();
        let mut has_change = position > commits.directory;
        commits.directory = position.max(commits.directory);
        for key in released_containers {
            has_change |=
                insert_id(commits.released_containers.entry(key.table).or_default(), key.container.0);
        }
        if has_change {
            self.has_change.notify_one();
        }
    }

    pub fn forget_dropped_table(&self, table: TableId) {
        let mut commits = self.commits.lock();
        commits.tables.remove(&table);
        commits.released_containers.remove(&table);
        self.has_change.notify_one();
    }

    /// Runs forever.
    pub async fn store_changes(&self) {
        loop {
            self.has_change.notified().await;
            let commits = self.commits.lock().clone();
            let path = self.path.clone();
            if let Err(error) = run_blocking(move || write_checksummed_file(&path, &commits)).await {
                tracing::debug!("cannot store the known commits: {error}");
            }
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_merge_into_ranges_in_any_order() {
        let mut ranges = Vec::new();
        let are_new = [5, 0, 2, 5, 9, 1, 4, 0, 6].map(|id| insert_id(&mut ranges, id));
        assert_eq!(are_new, [true, true, true, false, true, true, true, false, true]);
        assert_eq!(ranges, [0..3, 4..7, 9..10]);
    }
}
