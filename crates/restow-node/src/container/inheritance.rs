//! Copies a sealed container's append ids to its successor, so that a retry finds them (invariant I6).

use std::sync::Arc;
use std::time::Instant;

use restow_protocol::messages::container::{AppendRecordPage, ReadAppendRecords};
use restow_state::container::ContainerCommand;
use restow_state::table::ContainerEntry;
use restow_types::{ContainerId, ContainerKey, ErrorKind, GroupId, Result};

use super::ContainerService;
use super::leadership::{Leadership, READINESS_TIMEOUT, get_call_deadline};

/// About half a megabyte.
const PAGE_RECORD_COUNT: usize = 8192;

impl Leadership {
    pub async fn inherit_commit_ids(&self) {
        let predecessor = {
            let state = self.replica.storage.state.read();
            state.get_definition().predecessor.filter(|_| !state.is_open())
        };
        if let Some(predecessor) = predecessor {
            self.retry_step("inherit commit ids", || self.copy_append_records(predecessor)).await;
        }
    }

    async fn copy_append_records(&self, predecessor: ContainerId) -> Result<()> {
        let node = &self.replica.shared.node;
        let key = ContainerKey { table: self.replica.key.table, container: predecessor };
        let entry = node.get_table(key.table)?.read_container_entry(predecessor, get_call_deadline()).await?;
        if entry.expired_at.is_some() {
            // Data retention has removed the predecessor's rows, and its ids go with them.
            let command = ContainerCommand::Inherit { records: Vec::new(), clock_ms: 0, is_last_page: true };
            self.propose_command(&command).await??;
            return Ok(());
        }
        let ContainerEntry { replicas, publication, .. } = &*entry;
        let (version, manifest_hash) = (publication.version, publication.manifest_hash);
        let mut request = ReadAppendRecords { key, version, manifest_hash, after: None };
        loop {
            let (AppendRecordPage { records, clock_ms, is_last_page }, _) = node
                .pool
                .call_leader(GroupId::Container(key), replicas, &request, get_call_deadline())
                .await?;
            request.after = records.last().map(|(id, _)| *id);
            self.propose_command(&ContainerCommand::Inherit { records, clock_ms, is_last_page }).await??;
            if is_last_page {
                return Ok(());
            }
        }
    }
}

pub(super) async fn handle_read_append_records(
    service: Arc<ContainerService>,
    request: ReadAppendRecords,
) -> Result<AppendRecordPage> {
    let replica = service.get_replica(request.key)?;
    // A seal in the replica's own state is no proof, because an unpublished commit can be lost.
    let deadline = Instant::now() + READINESS_TIMEOUT;
    let manifest = replica.wait_for_manifest(request.version, Some(request.manifest_hash), deadline).await;
    manifest.map_err(|error| error.with_kind(ErrorKind::Unavailable))?;
    let state = replica.storage.state.read();
    let records: Vec<_> = state.iter_append_records(request.after).take(PAGE_RECORD_COUNT).collect();
    Ok(AppendRecordPage {
        is_last_page: records.len() < PAGE_RECORD_COUNT,
        records,
        clock_ms: state.get_clock_ms(),
    })
}
