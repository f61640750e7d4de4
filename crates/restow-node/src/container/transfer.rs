//! Copies blocks between replicas, outside the Raft log (invariant I1).
//!
//! The leader pushes each block as it is staged. A push is only an optimization: a follower fetches the
//! blocks that an entry or a snapshot names and that it lacks, before it accepts that entry or snapshot.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use restow_format::EncodedBlock;
use restow_protocol::messages::container::{FetchBlock, FetchBlockResponse, PushBlock, TransferClass};
use restow_protocol::{Attempt, CallError, FailoverPolicy, Hedge};
use restow_state::container::ContainerState;
use restow_types::{BlockId, ContentHash, Error, ErrorKind, GroupId, NodeId, Result};
use tokio::sync::{Notify, Semaphore};

use super::disk_failure::may_accept_soon;
use super::replica::ReplicaStorage;
use super::workers::run_blocking;
use super::{ContainerReplica, ContainerService};
use crate::process::disk::WriteKind;
use crate::process::memory::MemoryUse;

/// A follower that is this far behind gets no more pushes, so it cannot hold the leader's memory.
const MAX_PUSH_BYTES_PER_NODE: usize = 256 << 20;
/// An entry can overtake the push of its last block. Waiting this long avoids copying that block twice.
const FETCH_DELAY: Duration = Duration::from_millis(20);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(200);
const FETCH_HEDGE_DELAY: Duration = Duration::from_secs(1);
const REPAIR_HEDGE_DELAY: Duration = Duration::from_secs(10);
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_FETCHES: usize = 4;

#[derive(Default)]
pub(super) struct PushBudgets(Mutex<HashMap<NodeId, Arc<Semaphore>>>);

impl PushBudgets {
    fn get_budget(&self, node: NodeId, capacity_bytes: usize) -> Arc<Semaphore> {
        self.0.lock().entry(node).or_insert_with(|| Arc::new(Semaphore::new(capacity_bytes))).clone()
    }
}

#[derive(Default)]
pub(super) struct MissingBlocks {
    /// The blocks to fetch, each with its hash and the node to ask first.
    queue: Mutex<BTreeMap<BlockId, (ContentHash, Option<NodeId>)>>,
    has_queued: Notify,
    /// The blocks that a peer has collected. This replica will too, so it need not hold them.
    known_garbage: Mutex<HashSet<BlockId>>,
}

impl MissingBlocks {
    pub fn is_fetching(&self) -> bool {
        !self.queue.lock().is_empty()
    }

    pub fn is_known_garbage(&self, id: BlockId) -> bool {
        self.known_garbage.lock().contains(&id)
    }

    pub fn add_known_garbage(&self, ids: impl IntoIterator<Item = BlockId>) {
        self.known_garbage.lock().extend(ids);
    }

    /// Drops the peers' answers that `state` now implies.
    pub fn prune_known_garbage(&self, state: &ContainerState) {
        self.known_garbage.lock().retain(|id| !state.is_block_garbage(*id));
    }
}

impl ReplicaStorage {
    /// Returns whether every block is durable here or is garbage, and queues a fetch of the others.
    ///
    /// An id identifies the bytes: the leader binds it to one hash, which each copy is checked against.
    pub fn require_blocks(
        &self,
        source: Option<NodeId>,
        blocks: impl IntoIterator<Item = (BlockId, ContentHash)>,
    ) -> bool {
        let mut has_all_blocks = true;
        for (id, hash) in blocks.into_iter().filter(|(id, _)| self.is_block_missing(*id)) {
            has_all_blocks = false;
            self.missing_blocks.queue.lock().insert(id, (hash, source));
            self.missing_blocks.has_queued.notify_one();
        }
        has_all_blocks
    }

    pub fn is_block_missing(&self, id: BlockId) -> bool {
        !self.file.is_block_durable(id)
            && !self.missing_blocks.is_known_garbage(id)
            && !self.state.read().is_block_garbage(id)
    }
}

impl ContainerReplica {
    /// Writes a block and syncs it. After a failure, the node rejects blocks until its disk works.
    pub(super) async fn store_block(&self, id: BlockId, bytes: Bytes, class: TransferClass) -> Result<()> {
        let storage = self.storage.clone();
        let disk = self.shared.node.disk.clone();
        let workers = &self.shared.workers;
        let permit = if class == TransferClass::Append {
            workers.write_budget.record_append(Instant::now());
            None
        } else {
            workers.write_budget.reserve_bytes(bytes.len(), Instant::now()).await
        };
        let piece_bytes = if permit.is_some() { workers.write_budget.config.piece_bytes } else { usize::MAX };
        let store = move || {
            let _write = disk.track_write();
            let result = storage.file.store_block_in_pieces(id, &bytes, piece_bytes);
            storage.changes.send_replace(());
            result.map_err(|error| {
                // Otherwise the block's upload was closed and freed meanwhile.
                if error.kind == ErrorKind::InvalidInput || storage.state.read().is_block_garbage(id) {
                    return error;
                }
                // Corrupt metadata affects only this file, and is about to be rewritten.
                if !storage.file.has_corrupt_checkpoint() {
                    disk.record_failure(&error);
                }
                error.with_kind(ErrorKind::Unavailable)
            })
        };
        match class {
            TransferClass::Repair => workers.run_for_transfer(class, store).await,
            // At a lower priority, the write would hold the file's locks while appends wait for them.
            TransferClass::Append | TransferClass::Reorganization => run_blocking(store).await,
        }
    }

    /// Starts pushing `block` to every other replica. The future completes when one voter has synced it or all
    /// have failed, so an upload runs at the speed of the fastest follower.
    ///
    /// It fails if none has the block and one has no room. The commit could then not complete, and its entry
    /// would block the later ones that free space.
    pub(super) fn push_block(
        &self,
        id: BlockId,
        block: &EncodedBlock,
        class: TransferClass,
    ) -> impl Future<Output = Result<()>> + use<> {
        let membership = self.group.get_status().membership;
        let mut pushes = FuturesUnordered::new();
        let mut has_skipped_voter = false;
        for peer in self.list_peers() {
            let capacity_bytes = MAX_PUSH_BYTES_PER_NODE
                .min(self.shared.node.memory_limit.get_share(MemoryUse::Pushes) as usize);
            let budget = self.shared.push_budgets.get_budget(peer, capacity_bytes);
            let Ok(permit) = budget.try_acquire_many_owned(block.bytes.len().min(capacity_bytes) as u32)
            else {
                has_skipped_voter |= membership.is_voter(peer);
                continue;
            };
            let request = PushBlock { key: self.key, block: id, hash: block.fingerprint.hash, class };
            let pool = self.shared.node.pool.clone();
            let bytes = block.bytes.clone();
            let push = tokio::spawn(async move {
                let _permit = permit;
                pool.call_with_payload(peer, &request, bytes).await
            });
            pushes.extend(membership.is_voter(peer).then_some(push));
        }
        async move {
            let mut outcome = Ok(());
            let mut may_succeed_soon = false;
            while let Some(result) = pushes.next().await {
                match result.map_err(Error::internal)? {
                    Ok(_) => return Ok(()),
                    Err(CallError::Failed(error))
                        if error.kind == ErrorKind::Overloaded && !has_skipped_voter =>
                    {
                        outcome = Err(error)
                    }
                    Err(error) => may_succeed_soon |= may_accept_soon(&error),
                }
            }
            outcome.map_err(
                |error| if may_succeed_soon { error.with_kind(ErrorKind::Unavailable) } else { error },
            )
        }
    }

    /// A failed fetch is not retried here. The entry, snapshot or sweep that still needs it queues it again.
    pub(super) async fn fetch_missing_blocks(&self) {
        let missing_blocks = &self.storage.missing_blocks;
        loop {
            missing_blocks.has_queued.notified().await;
            tokio::time::sleep(FETCH_DELAY).await;
            let queue = missing_blocks.queue.lock().clone();
            let queued_ids = queue.keys().copied().collect();
            let fetch_block = |(id, (hash, source))| async move {
                let result = self.fetch_block(id, hash, source).await;
                missing_blocks.queue.lock().remove(&id);
                result.err().map(|error| error.with_context(format_args!("cannot fetch block {id}")))
            };
            let fetches =
                futures::stream::iter(queue).map(fetch_block).buffer_unordered(MAX_CONCURRENT_FETCHES);
            if let Some(error) = fetches.fold(None, |first, error| async { first.or(error) }).await {
                tracing::debug!("{}: {error}", self.key);
                let is_rejected = error.kind == ErrorKind::Overloaded;
                if is_rejected && let Err(error) = self.free_garbage_of_peers(queued_ids).await {
                    tracing::debug!("{}: cannot free garbage: {error}", self.key);
                }
                tokio::time::sleep(if is_rejected { FULL_DISK_RETRY_DELAY } else { FETCH_RETRY_DELAY }).await;
            }
            self.group.notify_payload_arrived();
        }
    }

    async fn fetch_block(&self, id: BlockId, hash: ContentHash, source: Option<NodeId>) -> Result<()> {
        if !self.storage.is_block_missing(id) {
            return Ok(());
        }
        self.check_disk(WriteKind::Append, 0)?;
        // A replica that votes is not limited, because commits may be waiting for it.
        let is_non_voting = self.group.get_status().non_voting_reason.is_some();
        let class = if is_non_voting { TransferClass::Repair } else { TransferClass::Append };
        let download = match self.download_block(id, hash, source, class).await {
            Err(error) if error.kind == ErrorKind::Corruption => return self.copy_corrupt_block(id).await,
            Err(_) if self.storage.state.read().find_fingerprint(id).is_some() => {
                return self.copy_corrupt_block(id).await;
            }
            download => download?,
        };
        let Some(bytes) = download else {
            self.storage.missing_blocks.add_known_garbage([id]);
            return Ok(());
        };
        if is_non_voting {
            self.shared.repair_throttle.wait_for_budget(bytes.len()).await;
        }
        self.store_block(id, bytes, class).await?;
        if is_non_voting && self.group.get_status().leader.is_none() {
            self.shared.node.leaderless_copy_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Replaces the block with a peer's copy if its stored bytes are corrupt, and returns whether it did.
    pub async fn repair_block(&self, id: BlockId, hash: ContentHash) -> Result<bool> {
        let stored = self.open_stored_block(id)?;
        let disk = &self.shared.node.disk;
        let block = stored.clone();
        if run_blocking(move || block.check_disk_bytes()).await.is_ok() {
            disk.set_group_readable(GroupId::Container(self.key), true);
            return Ok(false);
        }
        let Some(bytes) = self.download_block(id, hash, None, TransferClass::Repair).await? else {
            return Ok(false);
        };
        let storage = self.storage.clone();
        let replace_block = move || {
            storage.file.repair_block(id, &bytes)?;
            storage.file.get_block(id).unwrap_or(stored).check_disk_bytes()
        };
        let result = run_blocking(replace_block).await;
        let is_garbage = self.storage.state.read().is_block_garbage(id);
        disk.set_group_readable(GroupId::Container(self.key), result.is_ok() || is_garbage);
        result?;
        tracing::warn!("{}: replaced corrupt block {id} with a copy from another replica", self.key);
        disk.update_status(|status| status.repaired_block_count += 1);
        Ok(true)
    }

    /// Asks `source` first, then the other peers. Returns `None` if the block is garbage. The error is `Corruption` if
    /// that was the answer of any peer.
    async fn download_block(
        &self,
        id: BlockId,
        hash: ContentHash,
        source: Option<NodeId>,
        class: TransferClass,
    ) -> Result<Option<Bytes>> {
        let pool = &self.shared.node.pool;
        // Commits can be waiting for a voter's fetch, from a peer whose disk may have stalled.
        let hedge = match class {
            TransferClass::Append => Hedge::WithinBudget(FETCH_HEDGE_DELAY),
            TransferClass::Reorganization | TransferClass::Repair => Hedge::WithinBudget(REPAIR_HEDGE_DELAY),
        };
        let policy = FailoverPolicy {
            preferred_node: source,
            hedge,
            is_retryable: |_| true,
            ..FailoverPolicy::default()
        };
        let request = &FetchBlock { key: self.key, block: id, class };
        let has_corrupt_copy = &AtomicBool::new(false);
        let fetch = |attempt: Attempt| async move {
            let result = pool.call_with_payload(attempt.node, request, Bytes::new()).await;
            if matches!(&result, Err(CallError::Failed(error)) if error.kind == ErrorKind::Corruption) {
                has_corrupt_copy.store(true, Ordering::Relaxed);
            }
            match result? {
                (FetchBlockResponse::Found, bytes) => {
                    let check = move || check_hash(id, hash, &bytes).map(|()| Some(bytes));
                    self.shared.workers.run_for_transfer(class, check).await.map_err(CallError::Failed)
                }
                (FetchBlockResponse::Garbage, _) => Ok(None),
            }
        };
        let list_sources = |_| self.list_peers().into_iter().chain(source).collect();
        match pool.run_with_failover(policy, list_sources, fetch).await {
            Err(error) if has_corrupt_copy.load(Ordering::Relaxed) => {
                Err(error.with_kind(ErrorKind::Corruption))
            }
            result => Ok(result?.0),
        }
    }

    pub(super) fn list_peers(&self) -> Vec<NodeId> {
        let nodes = self.group.get_status().membership.get_nodes();
        nodes.into_iter().filter(|node| *node != self.shared.node.id).collect()
    }
}

fn check_hash(id: BlockId, hash: ContentHash, bytes: &[u8]) -> Result<()> {
    if ContentHash::compute(bytes) != hash {
        return Err(Error::corruption(format!("the copy of block {id} does not have hash {hash}")));
    }
    Ok(())
}

pub(super) async fn handle_push_block(
    service: Arc<ContainerService>,
    request: PushBlock,
    bytes: Bytes,
) -> Result<((), Bytes)> {
    let replica = service.get_replica(request.key)?;
    replica.shared.node.disk.check_stall()?;
    replica.check_disk(WriteKind::Append, bytes.len() as u64)?;
    let PushBlock { block: id, hash, class, .. } = request;
    let byte_count = bytes.len();
    let check = move || check_hash(id, hash, &bytes).map(|()| bytes);
    let bytes = replica.shared.workers.run_hash(class, byte_count, check).await?;
    // A leader rejects its client only for `Overloaded`, so a failed write must report itself as that.
    let result = replica.store_block(id, bytes, class).await;
    result.map_err(|error| replica.check_disk(WriteKind::Append, 0).err().unwrap_or(error))?;
    if replica.storage.missing_blocks.queue.lock().contains_key(&id) {
        replica.group.notify_payload_arrived();
    }
    Ok(((), Bytes::new()))
}

pub(super) async fn handle_fetch_block(
    service: Arc<ContainerService>,
    request: FetchBlock,
    _payload: Bytes,
) -> Result<(FetchBlockResponse, Bytes)> {
    let replica = service.get_replica(request.key)?;
    replica.check_reads()?;
    let shared = replica.shared.clone();
    let class = request.class;
    let read_block = move || {
        let id = request.block;
        let storage = &replica.storage;
        let bytes = match replica.open_stored_block(id).and_then(|block| storage.read_block(id, &block)) {
            Err(_) if storage.state.read().is_block_garbage(id) => match storage.read_archived_block(id) {
                Err(error) if error.kind == ErrorKind::VersionExpired => {
                    return Ok((FetchBlockResponse::Garbage, Bytes::new()));
                }
                result => result,
            },
            result => result,
        };
        Ok((FetchBlockResponse::Found, bytes?))
    };
    shared.workers.run_for_transfer(class, read_block).await
}
