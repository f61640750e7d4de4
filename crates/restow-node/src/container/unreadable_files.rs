//! Replaces a container file that keeps giving I/O errors when it is opened, if its replica cannot move.
//!
//! The errors may end, and the file may be the only one with a commit. So it is renamed, never deleted, and only if
//! another replica has the published version intact or the operator has accepted the loss.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::messages::container::{GetReplicaStatus, VerifyReplica};
use restow_protocol::messages::placement::DescribeCluster;
use restow_protocol::messages::recovery::AbandonFile;
use restow_state::table::ContainerEntry;
use restow_types::{ContainerKey, Error, NodeId, Result};
use tokio::time::timeout;

use super::leadership::get_call_deadline;
use super::workers::run_blocking;
use super::{ContainerService, describe_file_error};
use crate::node::CALL_TIMEOUT;

const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub(super) struct UnreadableFile {
    first_error_time: Instant,
    /// A verification reads a whole container, so one that found problems is repeated only after the repair delay.
    failed_verification_time: Option<Instant>,
    /// Set by a forced recovery.
    is_abandoned: bool,
}

pub(super) type UnreadableFiles = Mutex<HashMap<ContainerKey, UnreadableFile>>;

impl ContainerService {
    pub fn is_file_unreadable(&self, key: ContainerKey) -> bool {
        self.unreadable_files.lock().contains_key(&key)
    }

    pub async fn may_have_file(&self, key: ContainerKey) -> bool {
        !matches!(tokio::fs::try_exists(self.get_file_path(key)).await, Ok(false))
    }

    /// Records that the file has failed to open with `error`. Returns that error unless it has renamed the file.
    pub(super) async fn rename_unreadable_file(&self, key: ContainerKey, error: Error) -> Result<()> {
        let first_error = UnreadableFile {
            first_error_time: Instant::now(),
            failed_verification_time: None,
            is_abandoned: false,
        };
        let file = *self.unreadable_files.lock().entry(key).or_insert(first_error);
        let wait_start_time = file.failed_verification_time.unwrap_or(file.first_error_time);
        let is_due = wait_start_time.elapsed() >= self.shared.node.config.repair_delay;
        if !(file.is_abandoned || (is_due && self.should_replace_file(key).await == Ok(true))) {
            return Err(error);
        }
        let path = self.get_file_path(key);
        run_blocking(move || rename_file(&path, "unreadable")).await?;
        tracing::error!("{error}; renamed the file, and copying {key} from its other replicas");
        self.shared.node.disk.update_status(|status| status.repaired_file_count += 1);
        Ok(())
    }

    async fn should_replace_file(&self, key: ContainerKey) -> Result<bool> {
        self.check_other_files().await?;
        let entry = self.read_published_entry(key).await?;
        Ok(!self.can_move_replica(key, &entry.replicas).await? && self.has_intact_peer(key, &entry).await)
    }

    pub(super) async fn check_other_files(&self) -> Result<()> {
        let node = self.shared.node.clone();
        run_blocking(move || {
            let name = node.pool.get_node_name(node.id);
            node.disk.can_write_and_read().then_some(()).ok_or_else(|| {
                Error::unavailable(format!(
                    "the disk of node {name:?} fails; repair it, or stop the node and name it as lost"
                ))
            })
        })
        .await
    }

    /// Fails while the table's log may lack a publication.
    async fn read_published_entry(&self, key: ContainerKey) -> Result<Arc<ContainerEntry>> {
        let snapshot = self.shared.node.get_table(key.table)?.read_snapshot(get_call_deadline()).await?;
        let entry = snapshot.get_container(key.container).cloned();
        entry.ok_or_else(|| Error::unavailable(format!("{key} has expired")))
    }

    /// A move needs a majority of open replicas, and a spare node.
    async fn can_move_replica(&self, key: ContainerKey, replicas: &[NodeId]) -> Result<bool> {
        let node = &self.shared.node;
        let request = &GetReplicaStatus { key };
        let statuses =
            join_all(replicas.iter().map(|it| timeout(CALL_TIMEOUT, node.pool.call(*it, request)))).await;
        let open_count = statuses.iter().filter(|status| matches!(status, Ok(Ok(_)))).count();
        let nodes = node.call_directory(&DescribeCluster).await?.nodes;
        let has_spare_node = nodes.iter().any(|it| it.keeps_replicas() && !replicas.contains(&it.info.id));
        Ok(open_count > replicas.len() / 2 && has_spare_node)
    }

    async fn has_intact_peer(&self, key: ContainerKey, entry: &ContainerEntry) -> bool {
        let node = &self.shared.node;
        let publication = &entry.publication;
        let request =
            VerifyReplica { key, version: publication.version, manifest_hash: publication.manifest_hash };
        for peer in entry.replicas.iter().filter(|peer| **peer != node.id) {
            let Ok(Ok(verification)) = timeout(VERIFICATION_TIMEOUT, node.pool.call(*peer, &request)).await
            else {
                continue;
            };
            if verification.problems.is_empty() {
                return true;
            }
            let mut files = self.unreadable_files.lock();
            files.entry(key).and_modify(|file| file.failed_verification_time = Some(Instant::now()));
        }
        false
    }
}

/// Never replaces a file that was renamed earlier.
fn rename_file(path: &Path, extension: &str) -> Result<()> {
    let mut targets = (1..).map(|number: u32| path.with_added_extension(format!("{extension}-{number}")));
    let target = targets.find(|target| !target.exists()).unwrap_or_default();
    std::fs::rename(path, target).map_err(|error| describe_file_error(path, error))
}

pub(super) async fn handle_abandon_file(
    service: Arc<ContainerService>,
    AbandonFile { key }: AbandonFile,
) -> Result<()> {
    let file = service.unreadable_files.lock().get(&key).copied();
    let Some(file) = file.filter(|file| !file.is_abandoned) else { return Ok(()) };
    service.check_other_files().await?;
    let node = &service.shared.node;
    let error_duration = file.first_error_time.elapsed();
    let repair_delay = node.config.repair_delay;
    let has_other_copy = async || match service.read_published_entry(key).await {
        Ok(entry) => file.failed_verification_time.is_none() && service.has_intact_peer(key, &entry).await,
        Err(_) => false,
    };
    if error_duration < repair_delay && !has_other_copy().await {
        return Err(Error::unavailable(format!(
            "{} on node {:?} has given I/O errors for {error_duration:.0?}, and may have the only copy of its rows; \
             repair the disk, or give the file up by repeating the command once the errors have lasted {repair_delay:?}",
            service.get_file_path(key).display(),
            node.pool.get_node_name(node.id)
        )));
    }
    service.unreadable_files.lock().entry(key).and_modify(|file| file.is_abandoned = true);
    Ok(())
}
