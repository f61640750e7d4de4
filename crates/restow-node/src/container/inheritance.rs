//! Copies a sealed container's append ids to its successor, so that a retry finds them (invariant I6).

use std::sync::Arc;

use restow_protocol::messages::container::{AppendRecordPage, ReadAppendRecords};
use restow_state::container::{ContainerCommand, ContainerState};
use restow_types::{ContainerId, ContainerKey, Error, GroupId, Result};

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
        let snapshot = node.get_table(key.table)?.read_snapshot(get_call_deadline()).await?;
        let entry = snapshot.get_container(predecessor);
        let replicas = &entry.ok_or_else(|| Error::internal(format!("the table log lacks {key}")))?.replicas;
        let mut request = ReadAppendRecords { key, after: None };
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
    if !replica.storage.state.read().is_sealed() {
        replica.group.wake();
        tokio::time::timeout(READINESS_TIMEOUT, replica.storage.wait_for_state(ContainerState::is_sealed))
            .await
            .map_err(|_| {
                Error::unavailable(format!("this replica has not applied the seal of {}", request.key))
            })?;
    }
    let state = replica.storage.state.read();
    let records: Vec<_> = state.iter_append_records(request.after).take(PAGE_RECORD_COUNT).collect();
    Ok(AppendRecordPage {
        is_last_page: records.len() < PAGE_RECORD_COUNT,
        records,
        clock_ms: state.get_clock_ms(),
    })
}
