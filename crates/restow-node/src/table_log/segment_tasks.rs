//! Writes a table log's segments on its leader, and copies, verifies and deletes them on every replica.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use restow_protocol::messages::table::{CopySegment, ReadSegment, ReadSegmentResponse, VerifyLogs};
use restow_protocol::{Attempt, Backoff, CallError, FailoverPolicy, HandlerError};
use restow_state::table::{RunInput, Segment, SegmentContents, TableCommand, TableState};
use restow_types::{Error, GroupId, NodeId, Result, TableId};

use super::observers::{report_positions, request_incarnations};
use super::segment_store::SegmentStore;
use super::{TableLog, TableLogService};
use crate::Node;
use crate::container::{MAX_FIRST_PASS_DELAY, run_blocking};
use crate::process::data_directory::verify_identity;
use crate::process::disk::WriteKind;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
const TRANSFER_PIECE_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_COPIES: usize = 4;

/// One replica of a table's log, with its segments.
pub(super) struct SegmentedLog {
    pub node: Arc<Node>,
    pub table: TableId,
    pub log: Arc<TableLog>,
    pub store: Arc<SegmentStore>,
    pub stream_loads: super::streams::ReportedLoads,
    pub slow_leader_reports: super::slow_leader::SlowLeaderReports,
    /// Held while lost deletions are repeated.
    pub repetition_lock: tokio::sync::Mutex<()>,
}

impl SegmentedLog {
    /// Runs until the replica is removed.
    pub async fn run_tasks(self: Arc<Self>) {
        tokio::select! {
            _ = self.write_segments() => {}
            _ = self.delete_garbage() => {}
            () = self.copy_missing_segments() => {}
            () = self.scrub_segments() => {}
            _ = report_positions(&self.node, &self.log) => {}
            _ = request_incarnations(&self.node, &self.log) => {}
        }
    }

    async fn write_segments(&self) -> Result<()> {
        let is_due = |state: &TableState| {
            !state.is_dropped() && (state.get_append_ids().needs_run() || state.get_history().needs_segment())
        };
        let mut backoff = RETRY_BACKOFF;
        loop {
            self.log.wait_until_leader().await?;
            self.log.wait_until(is_due).await?;
            match self.write_next_segment().await {
                Ok(()) => backoff.reset_delay(),
                Err(error) => {
                    if !matches!(error, HandlerError::NotLeader { .. }) {
                        tracing::warn!("cannot add a segment to the log of table {}: {error:?}", self.table);
                    }
                    backoff.wait_before_retry().await;
                }
            }
        }
    }

    async fn write_next_segment(&self) -> Result<(), HandlerError> {
        self.log.check_leadership()?;
        let (generation, first_version, run, page) = self.log.read_applied(|state| {
            let run = state.get_append_ids().plan_run();
            let page = state.get_history().plan_segment();
            (state.get_segment_generation(), state.get_first_retry_version(), run, page)
        });
        let store = self.store.clone();
        let (segment, contents) = match (run, page) {
            (Some((contents, input)), _) => {
                if let RunInput::Runs(segments) = &input {
                    self.node
                        .disk
                        .check_write(WriteKind::Append, segments.iter().map(Segment::get_length).sum())?;
                }
                (run_blocking(move || store.write_run(generation, input, first_version)).await?, contents)
            }
            (None, Some(page)) => {
                let contents = SegmentContents::History { last_version: page.get_last_version() };
                (run_blocking(move || store.write_history_page(generation, &page)).await?, contents)
            }
            (None, None) => return Ok(()),
        };
        self.replicate_segment(segment).await?;
        self.log.propose(&TableCommand::AddSegment { segment, contents }).await.map(drop)
    }

    /// Waits until a majority has the segment. Otherwise its entry would delay every publication after it.
    async fn replicate_segment(&self, segment: Segment) -> Result<()> {
        let membership = self.log.get_group().get_status().membership;
        let start_copy = |peer: NodeId| {
            let pool = self.node.pool.clone();
            let request = CopySegment { table: self.table, segment, source: self.node.id };
            let copy = tokio::spawn(async move { pool.call(peer, &request).await });
            membership.is_voter(peer).then_some(copy)
        };
        let mut copies: FuturesUnordered<_> = self.list_peers().into_iter().filter_map(start_copy).collect();
        let mut remaining_count = membership.voters.len() / 2;
        let mut failure = Error::unavailable("the log has too few voters");
        while remaining_count > 0 {
            match copies.next().await.ok_or_else(|| failure.clone())?.map_err(Error::internal)? {
                Ok(()) => remaining_count -= 1,
                Err(error) => failure = error.into(),
            }
        }
        Ok(())
    }

    fn list_peers(&self) -> Vec<NodeId> {
        let nodes = self.log.get_group().get_status().membership.get_nodes();
        nodes.into_iter().filter(|node| *node != self.node.id).collect()
    }

    /// Also queues a copy of each segment that the state names and the disk has lost.
    async fn delete_garbage(&self) -> Result<()> {
        loop {
            let (generation, segments): (_, Vec<_>) = self
                .log
                .read_applied(|state| (state.get_segment_generation(), state.iter_segments().collect()));
            self.store.require_segments(None, segments.iter().copied());
            let store = self.store.clone();
            if let Err(error) = run_blocking(move || store.delete_garbage(generation, &segments)).await {
                tracing::warn!("cannot delete a segment of the log of table {}: {error}", self.table);
            }
            self.log.wait_until(|state| state.get_segment_generation() != generation).await?;
        }
    }

    async fn copy_missing_segments(&self) {
        let mut backoff = RETRY_BACKOFF;
        loop {
            self.store.has_missing_segment.notified().await;
            let copy_segment = |(segment, source): (_, Option<NodeId>)| async move {
                let mut result = self.copy_segment(segment, source).await;
                if source.is_none() && matches!(result, Ok(true)) {
                    result = self.verify_replacement(segment).await.map(|()| true);
                }
                self.store.finish_copy(segment, matches!(result, Ok(false)));
                result.err()
            };
            let copies = stream::iter(self.store.list_missing_segments()).map(copy_segment);
            let copies = copies.buffer_unordered(MAX_CONCURRENT_COPIES);
            if let Some(error) = copies.fold(None, |first, error| async { first.or(error) }).await {
                if backoff.has_reached_max_delay() {
                    tracing::warn!("cannot copy a segment of the log of table {}: {error}", self.table);
                }
                backoff.wait_before_retry().await;
                let segments: Vec<_> = self.log.read_applied(|state| state.iter_segments().collect());
                self.store.require_segments(None, segments);
            } else {
                backoff.reset_delay();
            }
            self.log.get_group().notify_payload_arrived();
        }
    }

    /// If the new copy of a lost segment is unreadable too, the replica hands over its leadership and moves.
    async fn verify_replacement(&self, segment: Segment) -> Result<()> {
        let store = self.store.clone();
        let result = run_blocking(move || store.verify_segment(segment)).await;
        let result =
            if self.log.read_applied(|it| it.is_segment_garbage(&segment)) { Ok(()) } else { result };
        // Another segment may still be unreadable.
        if result.is_err() || self.store.list_lost_segments().is_empty() {
            self.node.disk.set_group_readable(GroupId::Table(self.table), result.is_ok());
        }
        result
    }

    /// Returns false if the segment is garbage.
    async fn copy_segment(&self, segment: Segment, source: Option<NodeId>) -> Result<bool> {
        let policy =
            FailoverPolicy { preferred_node: source, is_retryable: |_| true, ..FailoverPolicy::default() };
        let list_sources = |_| self.list_peers().into_iter().chain(source).collect();
        let download = |attempt: Attempt| self.download_segment(segment, attempt.node);
        Ok(self.node.pool.run_with_failover(policy, list_sources, download).await?.0)
    }

    async fn download_segment(&self, segment: Segment, peer: NodeId) -> Result<bool, CallError> {
        let store = self.store.clone();
        let mut writer = run_blocking(move || store.start_copy()).await.map_err(CallError::Failed)?;
        while writer.get_length() < segment.get_length() {
            let request = ReadSegment { table: self.table, segment, offset: writer.get_length() };
            let (ReadSegmentResponse::Found, bytes) =
                self.node.pool.call_with_payload(peer, &request, Bytes::new()).await?
            else {
                return Ok(false);
            };
            let write = move || writer.write_bytes(&bytes).map(|()| writer);
            writer = run_blocking(write).await.map_err(CallError::Failed)?;
        }
        let store = self.store.clone();
        run_blocking(move || store.add_file(segment, writer)).await.map_err(CallError::Failed)?;
        Ok(true)
    }

    async fn scrub_segments(&self) {
        let interval = self.node.config.scrub_interval;
        tokio::time::sleep(interval.min(MAX_FIRST_PASS_DELAY)).await;
        loop {
            self.verify_segments().await;
            tokio::time::sleep(interval).await;
        }
    }

    /// Queues a copy of each segment that is corrupt or missing, and returns their errors.
    async fn verify_segments(&self) -> Vec<Error> {
        let mut errors = Vec::new();
        for segment in self.log.read_applied(|state| Vec::from_iter(state.iter_segments())) {
            let store = self.store.clone();
            let result = run_blocking(move || store.verify_segment(segment)).await;
            errors.extend(
                result.err().filter(|_| !self.log.read_applied(|it| it.is_segment_garbage(&segment))),
            );
        }
        errors
    }
}

impl TableLogService {
    /// Describes the segments that this node's replica of the log of `table` has yet to restore.
    pub fn describe_loss(&self, table: TableId) -> Option<String> {
        let replica = self.get_replica(table).ok()?;
        let mut segments = replica.store.list_lost_segments();
        replica.log.read_applied(|state| segments.retain(|segment| !state.is_segment_garbage(segment)));
        let segment_count = segments.len();
        (segment_count > 0)
            .then(|| format!("{segment_count} segments are corrupt or missing, and are being copied"))
    }
}

pub(super) async fn handle_verify_logs(
    service: Arc<TableLogService>,
    request: VerifyLogs,
) -> Result<Vec<String>> {
    let mut problems = Vec::new();
    if !service.node.consensus.verify_log().await? {
        problems.push("the Raft log was corrupt; it has now been rewritten".to_owned());
    }
    let node = service.node.clone();
    problems.extend(run_blocking(move || verify_identity(&node)).await?);
    if let Ok(replica) = service.get_replica(request.table) {
        let describe = |error| format!("a segment of the table's log is being copied again: {error}");
        problems.extend(replica.verify_segments().await.into_iter().map(describe));
    }
    Ok(problems)
}

pub(super) async fn handle_copy_segment(
    service: Arc<TableLogService>,
    request: CopySegment,
) -> Result<(), HandlerError> {
    let replica = service.get_replica(request.table)?;
    replica.node.disk.check_stall()?;
    Ok(replica.copy_segment(request.segment, Some(request.source)).await.map(drop)?)
}

pub(super) async fn handle_read_segment(
    service: Arc<TableLogService>,
    ReadSegment { table, segment, offset }: ReadSegment,
    _payload: Bytes,
) -> Result<(ReadSegmentResponse, Bytes), HandlerError> {
    let replica = service.get_replica(table)?;
    if replica.log.read_applied(|state| state.is_segment_garbage(&segment)) {
        return Ok((ReadSegmentResponse::Garbage, Bytes::new()));
    }
    let length = segment.get_length().saturating_sub(offset).min(TRANSFER_PIECE_BYTES) as usize;
    let read_piece = move || replica.store.read_file(segment, |reader| reader.read_bytes(offset, length));
    Ok((ReadSegmentResponse::Found, run_blocking(read_piece).await?.into()))
}
