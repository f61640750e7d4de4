//! Erases purged rows from this node's partitions of a table.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use restow_protocol::Backoff;
use restow_state::table::TableSnapshot;
use restow_types::{Error, Result};

use super::merge::SMALL_MERGE_DIVISOR;
use super::{GlobalIndexService, PartitionCopy};
use crate::container::run_blocking;

impl GlobalIndexService {
    /// Returns whether a segment had a row that is purged in `snapshot`, which is current.
    pub async fn purge_partitions(
        self: &Arc<Self>,
        snapshot: &TableSnapshot,
        mut backoff: Backoff,
    ) -> Result<bool> {
        let table = snapshot.id;
        let row_ids = snapshot.containers.list_row_ids();
        // A running fill can have read rows before they were purged. The read makes scans of earlier versions fail.
        let (follower, state) = loop {
            // A follower deletes its directory before it ends.
            let Some(follower) = self.find_follower(table) else { return Ok(false) };
            if let Ok(Some(state)) = follower.read_current_state().await {
                let is_filled = |copy: &Arc<PartitionCopy>| {
                    let expected = state.list_indexed_rows(copy).to_intersection(&row_ids);
                    copy.store.get_contents().get_coverage().contains_set(&expected)
                };
                if state.copies.values().all(is_filled) {
                    break (follower, state);
                }
            }
            backoff.wait_before_retry().await;
        };
        let mut has_purged = false;
        let purged_view = snapshot.get_purged_view();
        for copy in state.copies.values().filter(|_| purged_view.is_some()).cloned() {
            let rows = self.node.load_deleted_rows(table, purged_view).await?;
            let memory_bytes = self.build_bytes as u64 / SMALL_MERGE_DIVISOR;
            let result = self
                .run_write_job(&self.build_workers, move || copy.store.purge_rows(&rows, memory_bytes))
                .await;
            // Whatever a failure has discarded is filled again.
            follower.fill_wakeup.notify_one();
            has_purged |=
                result.map_err(|error| Error::unavailable(format!("cannot purge a partition: {error}")))?;
        }
        // The other files belong to running merges, and to partitions that have been removed.
        let mut earlier_files: Option<HashSet<PathBuf>> = None;
        loop {
            let directory = self.directory.join(table.to_string());
            let list_files = move || sync_and_list_files(&directory).map_err(Error::unavailable);
            let mut files = run_blocking(list_files).await?;
            for copy in self.find_state(table).iter().flat_map(|state| state.copies.values()) {
                copy.store.get_contents().iter_paths().for_each(|path| _ = files.remove(path));
            }
            files.retain(|path| earlier_files.as_ref().is_none_or(|earlier| earlier.contains(path)));
            if earlier_files.insert(files).is_empty() {
                return Ok(has_purged);
            }
            backoff.wait_before_retry().await;
        }
    }
}

/// Makes the deletions of files under `directory` durable, and returns the remaining files.
fn sync_and_list_files(directory: &Path) -> io::Result<HashSet<PathBuf>> {
    let list_files = || {
        std::fs::File::open(directory)?.sync_all()?;
        let mut files = HashSet::new();
        for entry in std::fs::read_dir(directory)? {
            match entry?.path() {
                path if path.is_dir() => files.extend(sync_and_list_files(&path)?),
                path => _ = files.insert(path),
            }
        }
        io::Result::Ok(files)
    };
    list_files().or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound { Ok(HashSet::new()) } else { Err(error) }
    })
}
