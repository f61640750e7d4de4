//! Erases purged rows from every file of this node: container files, partitions and the Raft log.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_protocol::Backoff;
use restow_protocol::messages::purge::ErasePurgedRows;
use restow_state::table::TableSnapshot;
use restow_types::{Error, GroupId, Result, TableId};
use tokio::sync::{Notify, Semaphore};

use super::ReplicaManager;
use crate::container::run_blocking;
use crate::node::CALL_TIMEOUT;

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));
/// One thread stores all checkpoints, and a request for one times out.
const CONCURRENT_CHECKPOINT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct ReplicaErasure {
    /// The last attempt that has erased this replica.
    attempt: AtomicU64,
    /// Ends the version retention of an expired container.
    pub removal: Notify,
}

impl ReplicaManager {
    pub(super) async fn erase_purged_rows(self: Arc<Self>, request: ErasePurgedRows) -> Result<bool> {
        let node = &self.node;
        let table = request.table;
        let snapshot = node.versions.get_handle(table).read_snapshot(Instant::now() + CALL_TIMEOUT).await?;
        let is_affected = |group: &GroupId| match group {
            GroupId::Container(key) => key.table == table && key.container.0 < request.container_count,
            _ => *group == GroupId::Table(table),
        };
        let mut replicas = Vec::from_iter(
            self.replicas
                .lock()
                .iter()
                .filter(|(group, _)| is_affected(group))
                .map(|(group, slot)| (*group, slot.erasure.clone())),
        );
        let groups = Vec::from_iter(replicas.iter().map(|(group, _)| *group));
        let purged_columns = snapshot.get_purged_columns();
        // From here on, this node commits no append with those columns.
        if let Some(handle) = node.get_table(table).ok().filter(|_| !purged_columns.is_empty()) {
            handle.read_header(Instant::now() + CALL_TIMEOUT).await?;
        }
        replicas.retain(|(_, erasure)| erasure.attempt.load(Ordering::Relaxed) != request.attempt);
        let permits = Semaphore::new(CONCURRENT_CHECKPOINT_COUNT);
        try_join_all(
            replicas
                .iter()
                .map(|(group, erasure)| self.erase_replica(*group, erasure, &request, &snapshot, &permits)),
        )
        .await?;
        for group in groups {
            if let GroupId::Container(key) = group
                && snapshot.get_container(key.container).is_some()
                && let Ok(replica) = self.containers.get_replica(key)
            {
                replica.check_purged_columns(purged_columns)?;
            }
        }
        let partitions = node.global_indexes.get().expect("the node has started its services");
        let has_purged_partition = partitions.purge_partitions(&snapshot, POLL_BACKOFF).await?;
        node.consensus.rewrite_log().await?;
        let directory = node.container_directory.clone();
        run_blocking(move || check_kept_files(&directory, table)).await?;
        Ok(has_purged_partition || !replicas.is_empty())
    }

    /// Waits until the replica is erased or removed.
    async fn erase_replica(
        &self,
        group: GroupId,
        erasure: &ReplicaErasure,
        request: &ErasePurgedRows,
        snapshot: &TableSnapshot,
        permits: &Semaphore,
    ) -> Result<()> {
        let is_expired = || {
            self.is_dropped(group)
                || matches!(group, GroupId::Container(key) if snapshot.get_container(key.container).is_none())
        };
        let mut backoff = POLL_BACKOFF;
        while self.replicas.lock().contains_key(&group) {
            if is_expired() && request.is_immediate {
                erasure.removal.notify_one();
            } else if !is_expired() {
                // The timeout lets the loop see that the replica has moved, expired or been opened again.
                let attempt =
                    tokio::time::timeout(CALL_TIMEOUT, self.wait_for_purged_state(group, request, snapshot));
                if let (Ok(Ok(())), Ok(replica)) = (attempt.await, self.get_open_replica(group)) {
                    let _permit = permits.acquire().await;
                    // A container file keeps the checkpoint before the latest.
                    let result = async {
                        replica.group.compact_log().await.and(replica.group.rewrite_checkpoint().await)
                    };
                    if result.await.is_ok() {
                        break;
                    }
                }
            }
            backoff.wait_before_retry().await;
        }
        erasure.attempt.store(request.attempt, Ordering::Relaxed);
        Ok(())
    }

    async fn wait_for_purged_state(
        &self,
        group: GroupId,
        request: &ErasePurgedRows,
        snapshot: &TableSnapshot,
    ) -> Result<()> {
        let GroupId::Container(key) = group else {
            return Ok(self.get_open_replica(group)?.group.wait_for_read_barrier().await.map(drop)?);
        };
        let version = snapshot.containers[key.container.0 as usize].publication.version;
        self.containers
            .get_replica(key)?
            .free_purged_blocks(version, request.is_immediate, POLL_BACKOFF)
            .await
    }
}

/// Fails if the node keeps a file for the operator that can have rows of `table`.
fn check_kept_files(container_directory: &Path, table: TableId) -> Result<()> {
    let describe_failure = |error| Error::unavailable(format!("cannot read the data directory: {error}"));
    let list_paths = |directory: &Path| match std::fs::read_dir(directory) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<PathBuf>>>(),
    };
    let is_renamed_replica = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(&format!("{table}-")) && (name.contains(".corrupt") || name.contains(".unreadable"))
    };
    // The removals of expired containers become durable.
    std::fs::File::open(container_directory).and_then(|it| it.sync_all()).map_err(describe_failure)?;
    let mut paths = list_paths(container_directory).map_err(describe_failure)?;
    paths.retain(is_renamed_replica);
    paths.extend(list_paths(&container_directory.with_file_name("quarantine")).map_err(describe_failure)?);
    paths.extend(
        Some(container_directory.with_file_name("raft").join("corrupt")).filter(|path| path.exists()),
    );
    paths.first().map_or(Ok(()), |path| {
        Err(Error::invalid_input(format!(
            "{} was set aside after a failure, and can have deleted rows; delete it, and purge again",
            path.display()
        )))
    })
}
