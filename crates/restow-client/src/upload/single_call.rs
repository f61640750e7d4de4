//! Sends an append of one small block with its commit. Whatever is unusual falls back to the separate calls of an upload.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use restow_protocol::messages::append_stages::AppendStage;
use restow_protocol::messages::container::{AppendUpload, CommitAppend, CommitAppendResponse};
use restow_protocol::{CallError, Request};
use restow_types::{ContainerKey, ErrorKind, GroupId, NodeId, Result};

use super::attempt::wait_for_other_leader;
use super::seal_watch::SealWatch;
use super::{Target, Upload, may_have_committed};

/// Enough for a redirect and a seal. Each call sends the block again.
const MAX_CALL_COUNT: u32 = 3;

impl Upload {
    /// Returns without a receipt if the caller must open an upload.
    pub(super) async fn try_single_call(&mut self, seal_watch: &mut SealWatch) -> Result<()> {
        let Target::Stream(routing_key) = &self.target else { unreachable!("only an append is unopened") };
        let routing_key = routing_key.clone();
        let pool = self.client.get_pool().clone();
        // It would overtake the appends that wait, and the leader would not admit it.
        while self.single_call_count < MAX_CALL_COUNT && !self.has_queued_appends() {
            let entry = self.find_open_container(&routing_key).await?;
            if self.sealed_container.is_some() {
                self.timer.finish_stage(AppendStage::Seal);
            }
            let Some(entry) = entry else { break };
            let container = entry.definition.id;
            let replicas = &entry.replicas;
            let key = self.snapshot.get_container_key(container);
            let group = GroupId::Container(key);
            // A table's first container is not placed in advance, so it may have no leader yet.
            let first_replica = replicas.first().copied().filter(|_| container.0 > 0);
            let Some(leader) = pool.find_likely_leader(group, first_replica) else { break };
            let other_leader = wait_for_other_leader(&self.client, key, leader, 0, replicas);
            self.single_call_count += 1;
            let result = tokio::select! {
                biased;
                result = self.send_single_call(key, leader) => result?,
                _ = other_leader => Ok(CommitAppendResponse::NotAdmitted),
                () = seal_watch.wait_for_seal(key) => Ok(CommitAppendResponse::Sealed),
            };
            match result {
                Ok(CommitAppendResponse::Committed { commit, stages }) => {
                    pool.record_leader(group, leader);
                    self.published = Some(commit);
                    self.backlog_entry.iter().for_each(|it| it.record_wait(Duration::ZERO, Instant::now()));
                    self.timer.finish_stage_around(AppendStage::Network, stages);
                    self.timer.trace.leader = Some(leader);
                    return Ok(());
                }
                Ok(CommitAppendResponse::Sealed) => {
                    self.sealed_container = Some(container);
                    continue;
                }
                Err(CallError::NotLeader { leader: Some(leader) }) => pool.record_leader(group, leader),
                Err(CallError::Failed(error))
                    if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) =>
                {
                    return Err(error);
                }
                Ok(CommitAppendResponse::NotAdmitted) | Err(_) => self.single_call_count = MAX_CALL_COUNT,
            }
            self.timer.finish_stage(AppendStage::Retry);
        }
        Ok(())
    }

    /// Cancelling it while the request is in flight leaves `may_be_submitted` set.
    async fn send_single_call(
        &mut self,
        key: ContainerKey,
        leader: NodeId,
    ) -> Result<Result<CommitAppendResponse, CallError>> {
        let [block] = &self.blocks[..] else { unreachable!("an unopened upload has one block") };
        let bytes = block.bytes.load_bytes().await?;
        let request = CommitAppend {
            upload: AppendUpload::SingleBlock(self.create_opening(key)),
            name_version: self.name_version,
            statement_digest: self.statement_digest,
            change: self.change,
        };
        let pool = self.client.get_pool();
        if let Err(error) = pool.wait_for_connection(leader, request.get_channel()).await {
            return Ok(Err(error));
        }
        self.timer.finish_stage(AppendStage::Connection);
        let was_submitted_earlier = std::mem::replace(&mut self.may_be_submitted, true);
        let result = pool.call_with_payload(leader, &request, bytes).await.map(|(response, _)| response);
        self.may_be_submitted = was_submitted_earlier || may_have_committed(&result);
        if matches!(result, Ok(CommitAppendResponse::Committed { .. })) {
            self.bytes_written.fetch_add(self.appended_size.byte_count, Ordering::Relaxed);
        }
        Ok(result)
    }
}
