//! One upload on one leader. It ends with that leader's term, or when it expires.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use restow_protocol::ConnectionPool;
use restow_protocol::messages::container::{
    AbortUpload, CopyBlock, GetLeaderTerm, RENEWAL_INTERVAL, RenewUpload, WriteBlock,
};
use restow_types::{BlockId, ContainerKey, Error, GroupId, NodeId, Result, UploadId};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use super::PendingBlock;
use crate::Client;

/// Enough to overlap the transfer, the validation and the replication of consecutive blocks.
const MAX_CONCURRENT_WRITES: usize = 6;
/// An abort only frees the reservation early, so it is not worth a long wait.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
/// While a step waits for the leader, the other replicas are asked this often whether it has been replaced.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it aborts the upload in the background.
pub(super) struct Attempt {
    pool: Arc<ConnectionPool>,
    pub key: ContainerKey,
    pub leader: NodeId,
    pub upload: UploadId,
    pub sent_block_count: u32,
    pub open_time: Instant,
    writes: JoinSet<Result<()>>,
    renewal_task: JoinHandle<()>,
    /// Dropping it makes the renewal task abort the upload.
    renewal_guard: oneshot::Sender<()>,
}

impl Attempt {
    pub fn new(pool: Arc<ConnectionPool>, key: ContainerKey, leader: NodeId, upload: UploadId) -> Self {
        let (renewal_guard, mut guard_dropped) = oneshot::channel();
        let task_pool = pool.clone();
        let renewal_task = tokio::spawn(async move {
            while tokio::time::timeout(RENEWAL_INTERVAL, &mut guard_dropped).await.is_err() {
                // If the upload has ended, its next write or its commit reports that.
                let _ = task_pool.call(leader, &RenewUpload { key, upload }).await;
            }
            let _ = task_pool.call(leader, &AbortUpload { key, upload }).await;
        });
        Self {
            pool,
            key,
            leader,
            upload,
            sent_block_count: 0,
            open_time: Instant::now(),
            writes: JoinSet::new(),
            renewal_task,
            renewal_guard,
        }
    }

    /// Starts sending the next block, and adds its size to `bytes_written` once it is staged.
    ///
    /// `block` names the other blocks of its own upload under `original_upload`.
    pub async fn send_block(
        &mut self,
        block: &PendingBlock,
        bytes: Bytes,
        original_upload: UploadId,
        bytes_written: Arc<AtomicU64>,
    ) -> Result<()> {
        self.wait_for_writes(MAX_CONCURRENT_WRITES - 1).await?;
        let translate_id = |&id: &BlockId| {
            if id.upload == original_upload { BlockId { upload: self.upload, ..id } } else { id }
        };
        let request = WriteBlock {
            key: self.key,
            block: BlockId { upload: self.upload, index: self.sent_block_count },
            preceding_row_count: block.preceding_row_count,
            covered_blocks: block.covered_blocks.iter().map(translate_id).collect(),
        };
        let pool = self.pool.clone();
        let leader = self.leader;
        let source = block.source;
        let byte_count = source.map_or(bytes.len() as u64, |(_, size)| size.byte_count);
        self.writes.spawn(async move {
            match source {
                Some((source, _)) => pool.call(leader, &CopyBlock { write: request, source }).await?,
                None => pool.call_with_payload(leader, &request, bytes).await?.0,
            }
            bytes_written.fetch_add(byte_count, Ordering::Relaxed);
            Ok(())
        });
        self.sent_block_count += 1;
        Ok(())
    }

    /// Waits until at most `max_count` writes are in flight, and reports a failure of any that has ended.
    pub async fn wait_for_writes(&mut self, max_count: usize) -> Result<()> {
        loop {
            let is_over_limit = self.writes.len() > max_count;
            let write =
                if is_over_limit { self.writes.join_next().await } else { self.writes.try_join_next() };
            let Some(result) = write else { return Ok(()) };
            result.map_err(Error::internal)??;
        }
    }

    /// Stops renewing an upload that the leader has ended.
    pub fn finish(self) {
        self.renewal_task.abort();
    }

    pub async fn abort(self) {
        drop((self.writes, self.renewal_guard));
        let _ = tokio::time::timeout(ABORT_TIMEOUT, self.renewal_task).await;
    }
}

/// Completes once another of `replicas` than `leader` leads in a later term than `term`, which ends that term's uploads.
///
/// The transport gives up on an unresponsive leader only after 2 seconds, and never on one that is cut off from
/// its peers alone.
pub(super) fn wait_for_other_leader(
    client: &Client,
    key: ContainerKey,
    leader: NodeId,
    term: u64,
    replicas: &[NodeId],
) -> impl Future<Output = Error> + use<> {
    let shared = client.shared.clone();
    let followers = Vec::from_iter(replicas.iter().copied().filter(|node| *node != leader));
    async move {
        tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
        let poll_loop = poll_until_new_term(shared.pool.clone(), key, term, followers);
        shared.leader_polls.join_loop((key, leader, term), poll_loop).await;
        Error::unavailable(format!("{key} has a new leader; retry"))
    }
}

async fn poll_until_new_term(
    pool: Arc<ConnectionPool>,
    key: ContainerKey,
    term: u64,
    followers: Vec<NodeId>,
) {
    let pool = &pool;
    let poll_follower = |node: NodeId| async move {
        while !pool.call(node, &GetLeaderTerm { key }).await.is_ok_and(|new_term| new_term > term) {
            tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
        }
        pool.record_leader(GroupId::Container(key), node);
    };
    if followers.into_iter().map(poll_follower).collect::<FuturesUnordered<_>>().next().await.is_none() {
        std::future::pending().await
    }
}
